//! An exchange: what two devices that keep logs send each other, and in what order.
//!
//! A contact can end at any byte. Asks and their answers are small, and go first. Then summaries, then receipts,
//! then bodies. `next_bulk` has that order, and the little that may jump it in an overloaded valley.

mod allowance;
mod annexes;
mod blocked;
mod bodies;
mod carrying;
mod deltas;
mod drafts;
pub(crate) mod drive_rounds;
pub(crate) mod drives;
pub(crate) mod false_bundles;
pub(crate) mod handover;
mod handover_queue;
mod leaving_first;
mod memory_relay;
mod overtaking;
mod pieces;
pub(crate) mod placed;
mod rate;
mod ration;
mod sealed_writes;
mod short_forms;
mod stale_offers;
mod summaries;
mod table;
pub(crate) mod transit;
mod turns;
mod unasked;
mod vouching;

use std::collections::{BTreeSet, VecDeque};

use floodline_disk::Disk;
use floodline_fleet::Role;
use floodline_record::UpdateId;

pub(crate) use self::allowance::Allowance;
use self::annexes::Annexes;
use self::blocked::Unblocking;
use self::bodies::Loading;
pub(crate) use self::carrying::IdRuns;
pub(crate) use self::deltas::PastLinks;
use self::leaving_first::CampsNews;
pub(crate) use self::memory_relay::{MemoryRelay, memory_allowance, segment_allowance};
pub(crate) use self::pieces::Partials;
use self::pieces::{Incoming, Outgoing};
use self::ration::Ration;
pub(crate) use self::sealed_writes::SealedWrites;
use self::short_forms::ShortForms;
pub(crate) use self::short_forms::Shortened;
use self::stale_offers::OwedReceipts;
use self::summaries::{Feeding, Following};
pub(crate) use self::table::Exchanges;
use self::vouching::{Voucher, voucher};
use crate::bodies::{BodyStore, is_due_somewhere};
use crate::camp::election;
use crate::custody::copies::Copying;
use crate::districts::Scope;
use crate::gossip::state::{NoticeKey, Topic, Versions};
use crate::headquarters::{self, HINT_UNLESS_SEALED_WITHIN, HintsSent};
use crate::hub::intake::can_place_now;
use crate::hub::{Waiting, signer};
use crate::link::fault::Fault;
use crate::link::message::{Bond, Load, Message, SyncMessage, Urgency};
use crate::link::{Links, Shared};
use crate::log::write_proofs::{Need, Pasts};
use crate::log::{Base, Deltas, Handed, Log, Opening};
use crate::member::rescue::{self, RescueDue};
use crate::member::{Outbox, STUCK_AFTER};
use crate::repair::Giver;
use crate::sync::transit::{Elsewhere, Relaying, Transit};
use crate::thin::neighbours;
use crate::timers::Timer;
use crate::version::{Position, Span, Stream, VersionVector};
use crate::{LinkClass, LinkId, Millis, Replica, districts};

/// After this many contacts in a row have ended before their summaries did, the next lets notices and
/// a few bodies go first. Otherwise an overloaded camp would never hear that it can let anything go.
const MAX_STARVED_CONTACTS: u32 = 3;

/// A contact that has lasted this long can spare a moment for the notices, however many summaries are left.
const NOTICES_AFTER: Millis = Millis::seconds(5);

/// Any member can sign notices of any length, so only this much of them goes ahead of a backlog of summaries.
const MAX_EARLY_NOTICE_BYTES: usize = 2 << 20;

/// Receipts are compressed together up to about this size. A cut contact wastes the batch that was on its way.
const RECEIPT_BATCH_BYTES: usize = 32 << 10;

/// A vehicle gives the hub this long before it takes summaries from a member, which has mostly the same ones.
const HUB_FIRST: Millis = Millis::seconds(10);

/// A shelter that is taking a vehicle's writes is heard from this often, even on a crowded radio.
const SHELTER_HEARD_WITHIN: Millis = Millis::seconds(20);

/// The longest that a device listens for a hub before it becomes one (`search_for_hub`), and time to link to it.
const HUB_FOUND_WITHIN: Millis = Millis::seconds(30);

/// Stuck writes are compressed together up to about this size. A cut contact wastes the batch that was on its way.
const BATCH_BYTES: u64 = 24 << 10;

/// The writers of a batch learn this soon that it is pledged. Whatever they have not heard that of is placed again.
const SEAL_BATCHES_AFTER: Millis = Millis::seconds(3);

/// A writer hands over this many stuck writes even to a peer that cannot place them yet. Every peer that is given such a
/// write keeps it and positions it in the end, so a longer backlog waits for one that can.
const FEW_WRITES: usize = 16;

/// So that the list of the waiting writes that a peer keeps already is one message.
const MAX_KEPT_LISTED: usize = 1 << 14;

/// A write that must be handed over whole.
enum Stuck {
    /// By its number in the outbox.
    Own(u64),
    /// The same, for one that had no position. It may be given one before its turn comes.
    Unplaced(u64),
    Waiting(UpdateId),
    InTransit(UpdateId),
}

pub(crate) struct Exchange {
    pub bond: Bond,
    /// If the link is thin.
    class: Option<LinkClass>,
    /// One of its ends is a headquarters.
    pub is_via_headquarters: bool,
    hints_sent: HintsSent,
    /// The rest of the day's budget is kept for summaries and answers, so no bundle crosses.
    pub is_thrifty: bool,
    /// An ask has crossed a thin link, where it may have waited behind an offer that was declined for want of it.
    pub has_new_asks: bool,
    /// The peer is a shelter that has asked for every bundle.
    pub wants_everything: bool,
    shared: Shared,
    /// The segments of the log that go to this peer whole.
    pub scope: Scope,
    /// This device has opened its side. Until then the peer sends no bulk.
    joined: bool,
    /// What the peer has on its disk, as far as it has said.
    pub confirmed: VersionVector,
    /// Some of that, the peer read and did not keep.
    pub has_holes: bool,
    /// What a keeper has been told that this hub has sealed.
    pub sealed: VersionVector,
    /// What the peer had when it was last asked to rescue the cache.
    pub pleaded_at: Option<VersionVector>,
    pub rescue: RescueDue,
    /// No bulk is sent until then.
    pub yields_until: Millis,
    /// While the peer follows this log.
    feeding: Option<Feeding>,
    /// The peer follows this log, but has yet to say what it has.
    awaits_vector: bool,
    /// While this device follows the peer's log.
    following: Option<Following>,
    deltas: Deltas,
    short_forms: ShortForms,
    /// This device stopped following, for lack of this much room.
    paused: Option<u64>,
    /// The peer's versions of notices, once it has joined.
    pub their_notices: Option<Versions>,
    pub notices_due: BTreeSet<NoticeKey>,
    /// Some receipts were not made due, since they proved nothing new.
    pub has_receipts_withheld: bool,
    /// Receipts that the peer has asked for, though they are not meant for its district.
    proofs_wanted: BTreeSet<NoticeKey>,
    owed_receipts: OwedReceipts,
    drained: bool,
    pub peer_drained: bool,
    /// The peer has sent all that it can, but the log has yet to gain some of that, as from a thin link's batch.
    is_catching_up: bool,
    overdue: bool,
    is_peer_overdue: bool,
    camps_news: CampsNews,
    ration: Ration,
    annexes: Annexes,
    loading: Loading,
    /// Writes that have no position, and that the peer should hold too.
    pub waiting_due: VecDeque<UpdateId>,
    /// How many waiting writes had been taken in when the peer was last told of them, and those that it will carry.
    unplaced_listed: u64,
    carried_due: BTreeSet<UpdateId>,
    /// The streams for which this device has asked for the receipts of the peer's camp, and the other way round.
    pub receipts_asked: BTreeSet<Stream>,
    pub receipts_wanted: BTreeSet<Stream>,
    /// Something that the peer sent could not be used.
    has_skipped: bool,
    /// The ends of some streams are left for the next contact to compare.
    has_tips_left: bool,
    /// Feeding began while the entries that the peer has come for were still being sealed.
    awaits_seal: bool,
    /// Segments travel from one camp to another by this link.
    is_on_route: bool,
    /// A handheld or a drone that is behind skips ahead once it has had no segment for a while. A trickle of the old ones
    /// that were fetched for others would keep it from that, so it is given those only if this log has stalled.
    takes_from_transit: bool,
    /// This device has asked the peer for segments to carry in transit, and the other way round.
    has_asked_to_relay: bool,
    relaying: Option<Relaying>,
    /// It has had no room for one of those segments. Any that follow may depend on that one.
    has_refused_to_relay: bool,
    /// Known once the summaries are through.
    stuck: Option<VecDeque<Stuck>>,
    /// The writes with no position that the peer has said it keeps, and whether this device has said the same.
    kept_by_peer: BTreeSet<UpdateId>,
    has_listed_kept: bool,
    /// When the peer last sent a batch with anything new in it.
    last_batch: Option<Millis>,
    unblocking: Unblocking,
    /// Writes that go ahead of a flood of summaries.
    overtakers: VecDeque<Handed>,
    /// The bytes of notices that have gone ahead of summaries.
    early_notice_bytes: usize,
    /// The rows of pasts for the segments that the peer has been sent.
    pasts_due: VecDeque<Span>,
    /// Those that guard against a third loss. They wait until no body is left to cross.
    pasts_spare: VecDeque<Span>,
    outgoing: Option<Outgoing>,
    /// How many pieces of loads the link has had room for.
    pub pieces_sent: u64,
    incoming: Option<Incoming>,
    /// A segment that has all come.
    verifying: Option<(Incoming, Opening)>,
    /// Bytes of pieces that are not yet counted as useful or not.
    pub uncharged: u64,
}

impl Exchange {
    /// The peer has sent an ask, so it may want now what it has been offered before.
    pub fn note_new_ask(&mut self) {
        self.has_new_asks |= self.bond == Bond::Thin;
        if self.peer_drained {
            self.loading.offer_answers_again();
        }
    }

    /// Whether the link stays up while camps write. Vehicles carry the same segments, so it must not make them tiny.
    pub fn is_paced(&self) -> bool {
        self.bond == Bond::Thin || self.is_via_headquarters
    }

    /// Whether what it brings waits for this device's next seal. A headquarters' backlog does not, as a vehicle's does not.
    fn batches_segments(&self) -> bool {
        self.bond == Bond::Thin || (self.is_via_headquarters && self.peer_drained)
    }

    /// The link is metered, and this many more bytes may cross before the rest of the budget is kept for news.
    pub fn set_allowance(&mut self, bytes: u64) {
        if std::mem::replace(&mut self.is_thrifty, bytes == 0) != self.is_thrifty {
            self.loading.start_afresh();
        }
        self.loading.set_allowance(bytes.saturating_sub(self.outgoing.as_ref().map_or(0, Outgoing::bytes_left) as u64));
    }

    /// Whether summaries are left to cross a link that may be too short for them.
    pub fn is_kept_for_summaries(&self) -> bool {
        self.ration.is_in_force()
    }

    pub fn is_paused(&self) -> bool {
        self.paused.is_some()
    }

    /// The positions that the peer has, in any form.
    fn needless(&self, log: &Log) -> VersionVector {
        let mut positions = self.confirmed.clone();
        for (stream, n) in log.vector().beyond(&self.confirmed).iter() {
            if log.cuts().is_within(&self.confirmed, Position { stream, n }) {
                positions.raise(stream, n);
            }
        }
        positions
    }

    /// The positions whose summaries the peer holds, or has let go of because they were safe.
    fn logged(&self) -> VersionVector {
        if self.has_holes { VersionVector::default() } else { self.annexes.before_cores(self.confirmed.clone()) }
    }

    /// The size of a message that has just been chosen, with the rest of the load that it begins.
    fn bytes_begun_by(&self, message: &Message) -> u64 {
        (crate::storage::rows::encode(message).len() + self.outgoing.as_ref().map_or(0, Outgoing::bytes_left)) as u64
    }

    fn knows_what_peer_has(&self) -> bool {
        self.their_notices.is_some() && !self.awaits_vector
    }

    pub fn is_joined(&self) -> bool {
        self.joined
    }

    /// Whether the peer has these summaries or has been sent them. An edition will do, if this log can supply the segment.
    pub fn peer_has(&self, log: &Log, span: Span) -> bool {
        let mut vectors = [&self.confirmed].into_iter().chain(self.feeding.as_ref().map(Feeding::sent));
        vectors.any(|theirs| theirs.has(span) || (log.cuts().is_within(theirs, span.end()) && log.retains(span)))
    }

    /// Whether the peer would be sent these summaries whole, or the log no longer has them to send.
    pub fn shares_segment(&self, log: &Log, span: Span) -> bool {
        if self.scope.sends_all_whole() {
            return true;
        }
        let mut segments = log.segments_in(span).peekable();
        segments.peek().is_none() || segments.any(|(offset, segment)| self.scope.sends_whole(offset, segment))
    }

    /// Whether the peer can be expected to have the whole segment with that position.
    fn peer_has_segment(&self, log: &Log, position: Position) -> bool {
        self.feeding.as_ref().map_or(&self.confirmed, Feeding::sent).has(position.into())
            && !self.annexes.is_lacked(position)
            && log.segments_in(position.into()).any(|(offset, segment)| self.scope.sends_whole(offset, segment))
    }

    pub fn is_drained(&self) -> bool {
        self.drained && self.peer_drained
    }

    /// Whether the peer has brought all its summaries, or contacts have lately been too short to wait for that.
    pub fn has_had_its_chance(&self) -> bool {
        self.peer_drained || self.overdue
    }

    /// The next segment in transit that the peer's log can take.
    fn next_in_transit(&self, transit: &Transit) -> Option<Span> {
        transit.next_segment(self.feeding.as_ref().filter(|_| self.takes_from_transit)?.sent())
    }

    fn has_pasts_due(&self) -> bool {
        !self.pasts_due.is_empty() || (!self.pasts_spare.is_empty() && self.loading.is_through())
    }

    fn take_due_pasts(&mut self) -> Option<(Span, Need)> {
        let due = self.pasts_due.pop_front().map(|span| (span, Need::AfterSegments));
        due.or_else(|| Some((self.pasts_spare.pop_front_if(|_| self.loading.is_through())?, Need::AfterBodies)))
    }

    /// Lists every waiting write, once in a contact, when the peer sends one of them again. A backlog that nobody can
    /// place would otherwise fill every pass, and keep out what it waits for.
    fn answer_repeats(&mut self, writes: &[Handed], waiting: &Waiting) -> Option<Message> {
        // A link within a camp lasts, so the list would go stale, and each write crosses it only once.
        let is_due = self.bond != Bond::Camp
            && !self.has_listed_kept
            && writes.iter().any(|handed| waiting.has_unplaced(handed.write.update.id));
        self.has_listed_kept |= is_due;
        is_due.then(|| {
            Message::from(SyncMessage::Keeping(waiting.unplaced_ids().take(MAX_KEPT_LISTED).collect())).packed()
        })
    }

    fn has_stuck_due(&self) -> bool {
        self.stuck.as_ref().is_some_and(|stuck| !stuck.is_empty())
    }

    fn has_leftovers_due(&self) -> bool {
        self.has_stuck_due() || (self.unblocking.has_more() && self.loading.has_nothing_to_send())
    }
}

fn is_linked_to_a_shelter(now: Millis, links: &Links) -> bool {
    let mut answering = links.values().filter(|link| now - link.last_heard < SHELTER_HEARD_WITHIN);
    answering.any(|link| link.peer.as_ref().is_some_and(|it| it.bond == Bond::Far && it.role == Role::Shelter))
}

impl Exchanges {
    fn next_pasts(&mut self, disk: &dyn Disk, id: LinkId) -> Option<Message> {
        let exchange = self.get_mut(&id)?;
        std::iter::from_fn(|| exchange.take_due_pasts())
            .find_map(|(span, need)| Some(SyncMessage::Pasts(span, Pasts::load(disk, span)?, need)))
            .map(|it| Message::from(it).packed())
    }

    fn next_relayed(
        &mut self,
        disk: &dyn Disk,
        (log, transit): (&Log, &Transit),
        voucher: Voucher,
        (id, peer): (LinkId, &crate::link::Peer),
    ) -> Option<Message> {
        let (span, bytes, offset) = self.get_mut(&id)?.relaying.as_mut()?.next(disk, log, transit)?;
        let bytes = self[&id].for_peer(voucher, peer, None, bytes);
        self.start_load(id, Load::Relayed(span), bytes, offset)
    }

    fn say_summaries_sent(&mut self, id: LinkId) -> Option<Message> {
        let exchange = self.get_mut(&id).filter(|exchange| exchange.knows_what_peer_has())?;
        exchange.ration.finish_sending().then(|| SyncMessage::SummariesSent.into())
    }

    /// Whether a peer on a rationed link has summaries left for this device.
    pub(crate) fn expect_summaries(&self, now: Millis, links: &Links) -> bool {
        self.iter().any(|(&id, it)| it.ration.is_receiving_summaries() && links.is_heard_lately(now, id))
    }

    /// No poll need follow the last of a backlog, since a peer that has no room confirms nothing.
    fn say_drained(&mut self, id: LinkId) -> Option<Message> {
        let exchange = self.get_mut(&id).filter(|exchange| !exchange.drained && exchange.knows_what_peer_has())?;
        exchange.drained = true;
        Some(SyncMessage::Drained.into())
    }
}

impl Replica {
    /// Gets everything that a contact could take into the form in which it travels.
    pub(crate) fn prepare_for_contact(&mut self, bond: Bond) {
        if bond != Bond::Camp {
            self.fetch_requests.note_contact(self.cx.now);
        }
        if bond == Bond::Far {
            self.seal_all();
            self.sealer.hurry(crate::camp::sealer::parts!(self));
            self.close_inquiry();
        } else if bond == Bond::Thin
            || self.duty.is_without_hub(self.cx.now, &self.membership, &self.outbox, &self.hearing, &self.links)
        {
            self.seal_all();
            self.sealer.hurry(crate::camp::sealer::parts!(self));
        }
        self.publish_holdings();
    }

    pub(crate) fn start_exchange(&mut self, id: LinkId, shared: Shared) {
        let Some(bond) = self.links.peer(id).map(|peer| peer.bond).filter(|_| !self.exchanges.contains_key(&id)) else {
            return;
        };
        let is_stop = self.me.role.is_vehicle() && self.links.peer(id).is_some_and(|peer| peer.role == Role::Shelter);
        // A phone drops cores without knowing who has them, so one that links two districts must fetch them again.
        let walks = || self.links.upstream == Some(id) && self.scores.reach(self.cx.now).iter().nth(1).is_some();
        // Among few shelters, one that has filled up never gets its room back.
        let is_walk =
            (self.districts.is_divided() || self.membership.has_few_shelters()) && (self.hub.is_walker(id) || walks());
        if is_walk && self.hub.is_walker(id) && !self.hub.is_keeper(id) {
            // Like a vehicle, it can carry only what is sealed.
            self.prepare_for_contact(Bond::Far);
        } else if self.hub.is_walker(id) {
            self.fetch_requests.note_contact(self.cx.now);
            self.close_inquiry();
        }
        let is_on_route = is_stop || is_walk || (bond == Bond::Far && !self.links.is_on_foot(self.me.role, id));
        let is_firm = self.links.peer(id).is_some_and(|peer| peer.role >= Role::Truck);
        let overdue = bond == Bond::Far && self.starved_contacts >= MAX_STARVED_CONTACTS;
        let is_rationed = bond == Bond::Far && self.districts.is_divided() && self.links[&id].affiliation.is_some();
        let is_via_headquarters = self.links.peer(id).is_some_and(|peer| self.districts.is_via_headquarters(peer));
        let model_bytes = self.exchanges.model_bytes_for(self.me.role, bond, bond == Bond::Thin || is_via_headquarters);
        let exchange = Exchange {
            bond,
            class: self.links.class(id),
            is_via_headquarters,
            hints_sent: HintsSent::default(),
            is_thrifty: false,
            has_new_asks: false,
            wants_everything: false,
            shared,
            scope: self.stays.scope(&self.districts, self.links.peer(id)),
            joined: false,
            confirmed: VersionVector::default(),
            has_holes: false,
            sealed: VersionVector::default(),
            pleaded_at: None,
            rescue: RescueDue::default(),
            yields_until: Millis(0),
            feeding: None,
            awaits_vector: false,
            following: None,
            deltas: self.past_links.open(self.links.peer(id), model_bytes),
            short_forms: ShortForms::new(self.links[&id].wire(), is_rationed && model_bytes > 0),
            paused: None,
            their_notices: None,
            notices_due: BTreeSet::new(),
            has_receipts_withheld: false,
            proofs_wanted: BTreeSet::new(),
            owed_receipts: OwedReceipts::default(),
            drained: false,
            peer_drained: false,
            is_catching_up: false,
            overdue,
            is_peer_overdue: false,
            camps_news: CampsNews::default(),
            ration: if is_rationed { Ration::new(overdue) } else { Ration::lifted() },
            annexes: Annexes::default(),
            loading: Loading::default(),
            waiting_due: VecDeque::new(),
            unplaced_listed: 0,
            carried_due: BTreeSet::new(),
            receipts_asked: BTreeSet::new(),
            receipts_wanted: BTreeSet::new(),
            has_skipped: false,
            has_tips_left: false,
            awaits_seal: false,
            is_on_route,
            takes_from_transit: is_on_route && (is_firm || self.transit.needs.is_stalled(self.cx.now)),
            has_asked_to_relay: false,
            relaying: None,
            has_refused_to_relay: false,
            stuck: None,
            kept_by_peer: BTreeSet::new(),
            has_listed_kept: false,
            last_batch: None,
            unblocking: Unblocking::default(),
            overtakers: VecDeque::new(),
            early_notice_bytes: 0,
            pasts_due: VecDeque::new(),
            pasts_spare: VecDeque::new(),
            outgoing: None,
            pieces_sent: 0,
            incoming: None,
            verifying: None,
            uncharged: 0,
        };
        self.exchanges.insert(id, exchange);
        if bond != Bond::Aside || !self.me.role.is_vehicle() {
            self.join_exchange(id);
        }
        self.links.peer(id).into_iter().for_each(|peer| self.waiting.turns.note_heard(peer.device, self.cx.now));
        self.pass_on_waiting();
        self.hub.health_check_soon(&mut self.cx, self.me.role, &self.exchanges);
        self.cx.timers.set(Timer::Tidy, self.cx.now + crate::TIDY_EVERY);
    }

    fn join_exchange(&mut self, id: LinkId) {
        let versions = self.districts.versions(&self.gossip, self.links.peer(id));
        let Some(exchange) = self.exchanges.get_mut(&id) else { return };
        let (bond, same_gossip) = (exchange.bond, exchange.shared.gossip.as_ref() == Some(&versions));
        (exchange.joined, exchange.notices_due) = (true, self.gossip.versions(false).into_keys().collect());
        let mut follow = self.should_follow(id).then(|| self.follow(id));
        let omitted = follow.as_mut().and_then(|follow| self.log.abridge(follow.vector.as_mut()?, self.cx.wall));
        let answers = self.list_answers(id);
        let has_unplaced = bond == Bond::Aside && self.links[&id].wire() >= turns::SINCE && self.has_stuck_writes();
        let overdue = self.exchanges[&id].overdue || has_unplaced;
        let wants_everything = (self.holds_everything || self.districts.is_headquarters()) && bond != Bond::Thin;
        self.send(
            id,
            SyncMessage::Join {
                follow,
                omitted,
                versions: (!same_gossip).then_some(versions),
                answers,
                overdue,
                wants_everything,
            },
        );
        self.districts.review_scoping_soon(&mut self.cx);
        if bond == Bond::Aside {
            let opened = self.links.get(&id).map_or(self.cx.now, |link| link.opened);
            self.cx.timers.set(Timer::Follow(id), self.cx.now.max(opened + HUB_FIRST));
        }
    }

    fn should_follow(&self, id: LinkId) -> bool {
        match self.exchanges.get(&id).map(|exchange| exchange.bond) {
            Some(Bond::Far | Bond::Thin) => true,
            // An orphan may be the last copy, and cannot be offered until the log has caught up with it.
            Some(Bond::Camp) => self.links.upstream != Some(id) || self.keeper || !self.orphans.is_empty(),
            Some(Bond::Aside) if self.me.role.is_vehicle() => {
                !self.exchanges.is_busy_with_a_hub(self.cx.now, &self.links)
                    || self.links.get(&id).is_some_and(|link| self.cx.now - link.opened >= HUB_FIRST)
            }
            Some(Bond::Aside) => self.me.role == Role::Shelter || self.could_stop_a_gap(),
            Some(Bond::Handover) | None => false,
        }
    }

    /// Returns whether nothing was left to do.
    pub(crate) fn end_exchange(&mut self, id: LinkId) -> bool {
        self.keep_partial(id);
        self.sound_blockage(id);
        self.hub.forget_far_receipts(id);
        let Some(mut exchange) = self.exchanges.remove(&id) else { return false };
        exchange.ration.finish_receiving(&mut self.cx);
        let peer = self.links.peer(id).map(|peer| (peer.device, peer.role));
        if let Some(peer) = peer.filter(|_| exchange.is_on_route && self.me.role != Role::Shelter) {
            self.transit.needs.note_source(peer.0, exchange.peer_drained);
            // A contact that ended early may not have shown what the peer has, or what it wants for others.
            if exchange.feeding.is_some() || !exchange.confirmed.is_empty() {
                let others = exchange.relaying.take().into_iter().flat_map(Relaying::into_needs).collect();
                self.transit.needs.note_contact(peer, exchange.needless(&self.log), others, &self.log, self.cx.now);
                self.transit.note_log(&mut *self.cx.disk, peer.0, &exchange.logged());
            }
            let elsewhere =
                Elsewhere::new(self.me.device, &self.membership, &self.gossip, self.log_holes.sound_vector(&self.log));
            self.transit.review_custody(&elsewhere.beside(&self.log, &self.sheltered));
            let (gossip, membership, waiting) =
                (&self.gossip, &self.membership, Vec::from_iter(self.transit.needs.peers()));
            let has_arrived = |body_range| !is_due_somewhere(body_range, gossip, membership, &waiting);
            self.transit.review(&mut *self.cx.disk, &self.log, self.cx.now, has_arrived);
        }
        if exchange.bond == Bond::Far {
            // Another phone that is a hub for a moment, during an election, brings no news.
            if exchange.peer_drained && self.links.peer(id).is_some_and(|peer| peer.role > Role::Handheld) {
                self.entrusted.note_news(&mut self.cx);
            }
            self.placed_since.keep_only(&mut self.cx, self.outbox.awaited().iter().map(|write| write.position));
            if exchange.peer_drained && exchange.paused.is_none() {
                self.lost_spans.note_contact(&mut *self.cx.disk);
                self.backlog.note_caught_up(&mut self.cx, peer.map(|(device, _)| device), self.room);
            }
            let is_firm = self.links.peer(id).is_some_and(|peer| peer.role >= Role::Truck);
            if exchange.peer_drained && is_firm && !exchange.scope.is_foreign() {
                self.log_reset.sound_floor(
                    &mut self.cx,
                    &self.membership,
                    &self.gossip,
                    &self.log,
                    &exchange.confirmed,
                );
            }
            if let Some(peer) = self.links.peer(id).filter(|_| exchange.is_drained() && !exchange.has_tips_left) {
                let budget = self.budget();
                crate::log::forks::Tips::note_level(&mut *self.cx.disk, budget, &self.me, &self.log, peer);
            }
            let starved = !exchange.is_drained() && !exchange.overdue;
            self.starved_contacts = if starved { self.starved_contacts + 1 } else { 0 };
            self.cx.timers.set(Timer::MakeRoom, self.cx.now + Millis::seconds(1));
        }
        self.exchanges.invalidate_offers();
        let is_done = exchange.is_drained() && exchange.loading.backlog_bytes() == 0;
        self.past_links.close(self.me.role, peer.map(|(device, _)| device), exchange);
        is_done
    }

    pub(crate) fn trade(&mut self, id: LinkId, message: SyncMessage) -> Result<(), Fault> {
        if matches!(message, SyncMessage::Join { .. }) && self.links.upstream == Some(id) {
            self.start_exchange(id, Shared::default());
        }
        let shows_progress = matches!(message, SyncMessage::Have(_) | SyncMessage::Drained);
        // This device's own news usually comes before what it fetches for others.
        let asks_first = || self.links.peer(id).is_some_and(|peer| self.transit.needs.asks_first(peer.device));
        let is_time_to_ask =
            matches!(message, SyncMessage::Drained) || (matches!(message, SyncMessage::Join { .. }) && asks_first());
        let exchange = self.exchanges.get_mut(&id).ok_or(Fault::OutOfTurn)?;
        match message {
            SyncMessage::Join { mut follow, omitted, versions, answers, overdue, wants_everything } => {
                exchange.wants_everything =
                    wants_everything && self.links.peer(id).is_some_and(|peer| peer.role == Role::Shelter);
                exchange.is_peer_overdue = overdue;
                if let Some((vector, omitted)) = follow.as_mut().and_then(|follow| follow.vector.as_mut()).zip(omitted)
                {
                    exchange.awaits_vector = !self.log.restore(vector, omitted);
                }
                exchange.loading.compare_answers(answers);
                exchange.their_notices =
                    Some(versions.or_else(|| exchange.shared.gossip.take()).ok_or(Fault::OutOfTurn)?);
                self.remind_of_pledge(id);
                match follow {
                    Some(_) if self.exchanges[&id].awaits_vector => self.send(id, SyncMessage::SendWholeVector),
                    Some(follow) => self.start_feeding(id, follow)?,
                    None => {}
                }
            }
            SyncMessage::Recall(versions) => {
                exchange.their_notices = Some(versions);
                exchange.notices_due = self.gossip.versions(false).into_keys().collect();
            }
            SyncMessage::Unsettled(body_ranges, versions) => {
                exchange.proofs_wanted = districts::proofs(&self.gossip, &self.membership, &body_ranges);
                exchange.proofs_wanted.retain(|&pin| versions.get(&pin) < Some(&self.gossip.version(pin)));
                exchange.notices_due.extend(&exchange.proofs_wanted);
            }
            SyncMessage::Follow(follow) => {
                exchange.awaits_vector = false;
                self.start_feeding(id, follow)?;
            }
            SyncMessage::Unfollow => (exchange.feeding, exchange.awaits_vector) = (None, false),
            SyncMessage::SendWholeVector if exchange.following.is_some() => {
                let follow = self.follow(id);
                self.send(id, SyncMessage::Follow(follow));
            }
            SyncMessage::SendWholeVector => {}
            SyncMessage::Have(grown) => {
                self.exchanges.note_confirmed(&mut self.hub, id, &grown)?;
                if let Some(peer) = self.links.peer(id).filter(|peer| peer.bond == Bond::Thin) {
                    let budget = self.budget();
                    neighbours::note_had(&mut *self.cx.disk, budget, peer.device, &grown);
                }
            }
            SyncMessage::Forgotten(_) if self.links.peer(id).is_none_or(|peer| peer.role != Role::Shelter) => {
                return Err(Fault::OutOfTurn);
            }
            SyncMessage::Forgotten(positions) => {
                self.past.learn_of_past(&mut self.cx, self.me.role, &self.log, &positions);
                self.witness.note_loss(&mut *self.cx.disk, &self.membership);
                self.send(id, SyncMessage::Reminded);
            }
            SyncMessage::Reminded => {
                neighbours::note_reminded(&mut *self.cx.disk, self.links.peer(id).ok_or(Fault::OutOfTurn)?.device);
            }
            SyncMessage::SummariesSent => exchange.ration.finish_receiving(&mut self.cx),
            SyncMessage::Drained => {
                exchange.ration.finish_receiving(&mut self.cx);
                exchange.peer_drained = true;
                exchange.loading.look_again();
                let is_on_route = exchange.is_on_route;
                // Any device on a route may be its only link. A full one may not even follow, and so refuses nothing.
                if is_on_route && self.is_full() {
                    self.transit.needs.note_stall(self.cx.now);
                }
                let unshown = self.log.heads().of(self.me.device).beyond(self.local().heads());
                if !self.outbox.write_cursor.written.covers(&unshown) {
                    // The records that it wrote on a lost disk get their room before the bodies that are offered next.
                    self.refresh_members(true);
                }
                self.settle_past(Giver::Peer(id));
                self.witness.note_drained(&self.exchanges);
                let is_catching_up = (self.exchanges.is_thin(id) || self.waits_after_repair())
                    && !self.exchanges.has_caught_up_with(&self.log, id);
                self.exchanges.entry(id).and_modify(|exchange| exchange.is_catching_up = is_catching_up);
                self.hub.ask_for_receipts_soon(&mut self.cx, &self.links, id);
                election::reconsider(&mut self.cx);
            }
            SyncMessage::Base(base, holes, rest) => self.take_base(id, Base::with_trailer((*base, rest)), &holes)?,
            SyncMessage::Entry(mut entry) => self.take_entry(id, &mut entry)?,
            SyncMessage::Sealed(through) if self.links.upstream == Some(id) => {
                self.sealer.seal(crate::camp::sealer::parts!(self), &through)
            }
            SyncMessage::Sealed(through) if exchange.is_via_headquarters => {
                self.rounds.favour(self.cx.now, id);
                self.hints.hurry_positions(&mut self.cx, &mut self.links, &through)
            }
            SyncMessage::Hints(hints) if exchange.is_via_headquarters => self.hints.take(&self.log, id, hints),
            // The sender may have a map that lists a headquarters which this device's does not.
            SyncMessage::Sealed(_) | SyncMessage::Hints(_) if exchange.bond == Bond::Far => {}
            SyncMessage::Sealed(_) | SyncMessage::Hints(_) => return Err(Fault::OutOfTurn),
            SyncMessage::Waiting(handed) if handed.write.lacks_its_body() => self.place_bare(*handed)?,
            SyncMessage::Waiting(handed) => {
                let keeping = exchange.answer_repeats(std::slice::from_ref(&*handed), &self.waiting);
                keeping.into_iter().for_each(|keeping| self.send(id, keeping));
                self.take_waiting(id, *handed)?;
            }
            SyncMessage::Stuck(writes) => {
                // A member that only repeats what is kept here does not hold on to its turn.
                if !writes.iter().all(|handed| self.waiting.has_unplaced(handed.write.update.id)) {
                    exchange.last_batch = Some(self.cx.now);
                }
                let keeping = exchange.answer_repeats(&writes, &self.waiting);
                keeping.into_iter().for_each(|keeping| self.send(id, keeping));
                self.waiting.turns.entrust(writes.iter().map(|handed| handed.write.update.id));
                for handed in writes {
                    if !self.take_handed(id, handed.clone())? && self.me.role.is_vehicle() {
                        let allowance = self.budget().for_transit().total;
                        self.transit.put_write(&mut *self.cx.disk, &handed, allowance, self.cx.now);
                    }
                }
                let is_arriving =
                    |link: &&crate::link::Link| link.peer.as_ref().is_some_and(|it| it.role == Role::Handheld);
                if !self.links.get(&id).filter(is_arriving).is_some_and(|link| self.can_keep_writes_from(link)) {
                    self.cx.timers.set(Timer::Seal, self.cx.now + SEAL_BATCHES_AFTER);
                }
            }
            SyncMessage::Keeping(writes) if self.hub.has_member(id) => {
                self.hub.note_kept(&mut self.cx, &mut self.links, &self.waiting, id, writes)
            }
            SyncMessage::Keeping(writes) => {
                exchange.kept_by_peer = writes.into_iter().collect();
                exchange.waiting_due.retain(|write| !exchange.kept_by_peer.contains(write));
            }
            SyncMessage::Relay(request) => {
                exchange.relaying = Some(Relaying::new(request, exchange.confirmed.clone(), !exchange.drained)?)
            }
            SyncMessage::StopRelaying => exchange.relaying.iter_mut().for_each(Relaying::stop),
            SyncMessage::Pasts(span, row, need) => self.take_pasts(id, span, &row, need)?,
            SyncMessage::Blocked(writes) => {
                self.waiting.turns.entrust(writes.iter().copied());
                blocked::answer_blocked(&mut self.cx, &self.log, &self.waiting, &mut self.links, id, writes)
            }
            SyncMessage::Lacking(writes) => exchange.unblocking.take_want(writes),
            // A log with holes has read summaries that it did not keep, and that may be nowhere safe.
            SyncMessage::SecondCopies(_) if self.log_holes.has_any() => {}
            SyncMessage::SecondCopies(writes) => {
                let (holder, nothing) = (self.links.peer(id).ok_or(Fault::OutOfTurn)?.device, VersionVector::default());
                self.sheltered.find(&self.gossip, &self.membership, &self.log);
                let elsewhere = Elsewhere::new(holder, &self.membership, &self.gossip, &nothing);
                let reached = |it: crate::custody::holdings::BodyRange| {
                    elsewhere.reached(
                        it,
                        self.me.device,
                        self.sheltered.has_segment(&self.gossip, &self.membership, it.span),
                    )
                };
                let is_divided = self.membership.is_divided();
                let progress =
                    crate::custody::copies::Progress::of(&*self.cx.disk, &self.log, is_divided, writes, reached);
                self.send_packed(id, SyncMessage::SecondCopyProgress(progress));
            }
            SyncMessage::SecondCopyProgress(_)
                if self.links.peer(id).is_none_or(|peer| peer.role == Role::Handheld) =>
            {
                return Err(Fault::OutOfTurn);
            }
            SyncMessage::SecondCopyProgress(progress) => {
                exchange.unblocking.take_progress(&mut self.cx, &mut self.second_copies, &progress);
                if let (Some(hub), untraced @ [_, ..]) = (self.links.upstream, &progress.untraced()[..]) {
                    self.send_packed(hub, Copying::AreCustodied(self.me.device, untraced.to_vec()));
                }
            }
            SyncMessage::Carrying(mut writes) => {
                let disk = &*self.cx.disk;
                let is_logged =
                    |it| BodyStore::place_of(disk, it).is_some_and(|position| self.log.retains(position.into()));
                let bodiless = transit::bodiless_in_log(disk, &self.log, &writes);
                writes.retain(|&it| {
                    self.outbox.get(it).is_some()
                        || bodiless.contains(&it)
                        || (self.body_store.has_body(disk, it) && is_logged(it))
                        || self.waiting.load(disk, it).is_some()
                        || self.second_copies.is_whole(disk, it)
                });
                self.send_packed(id, SyncMessage::Holding(writes));
            }
            SyncMessage::Holding(writes) => {
                let peer = self.links.peer(id).ok_or(Fault::OutOfTurn)?.device;
                self.transit.note_holder(&mut *self.cx.disk, peer, &BTreeSet::from_iter(writes));
                let elsewhere = Elsewhere::new(self.me.device, &self.membership, &self.gossip, self.log.vector());
                self.transit.drop_custodied_writes(&mut *self.cx.disk, &elsewhere);
            }
            SyncMessage::WantPart(rest, most_bytes) => {
                exchange.loading.cut_part(&*self.cx.disk, &self.log, &self.membership, rest, most_bytes)?
            }
            SyncMessage::Placed(write, position) => self.take_placed(id, write, position)?,
            SyncMessage::Tips(tips) => {
                self.send(id, SyncMessage::TipsCompared(Box::new(tips.compare(&*self.cx.disk, &self.log)?)))
            }
            SyncMessage::TipsCompared(compared) => {
                exchange.has_tips_left |= compared.has_stopped_early();
                let (budget, peer) = (self.budget(), self.links.peer(id).ok_or(Fault::OutOfTurn)?);
                compared.take(&mut self.cx, budget, &self.membership, &self.log, peer)?
            }
            SyncMessage::Attest(positions) => self.questions.take(id, positions)?,
            SyncMessage::Attestation(it) if it.witness == self.me.device => return Err(Fault::Forged),
            SyncMessage::Attestation(it) => self.hub.doubts().take_answer(&self.cx, &self.membership, id, it)?,
            SyncMessage::Piece(piece) => self.take_piece(id, piece)?,
            SyncMessage::Offer { offers, early } => exchange.loading.take_offer(offers, early)?,
            SyncMessage::Unasked(offer) if exchange.bond == Bond::Far => exchange.loading.expect_unasked(offer)?,
            SyncMessage::Unasked(_) => return Err(Fault::OutOfTurn),
            SyncMessage::Push(message) => exchange.loading.pushing.receive(message)?,
            SyncMessage::Want(wanted, had) => {
                let peer = self.links.peer(id).ok_or(Fault::OutOfTurn)?;
                for load in exchange.loading.take_want(&wanted, &had)? {
                    self.peer_copies.note(self.cx.now, peer.device, load);
                    self.addenda.note_peer_has(peer.device, load, |to| {
                        self.pushes.hop_to(to, peer, Some(&exchange.loading.pushing))
                    });
                }
            }
            SyncMessage::WantSegments(spans) => exchange.loading.enclose(&self.log, &self.memory_relay, &spans)?,
            SyncMessage::OfferAfresh => {
                exchange.loading.start_afresh();
                // A vehicle does not say how full it is, but asks for offers afresh when it has made room.
                if let Some(device) = self.links.peer(id).filter(|peer| peer.role.is_vehicle()).map(|peer| peer.device)
                {
                    self.hub.relay.note_room(id, device);
                    self.hub.relay.review_soon(&mut self.cx);
                }
            }
            SyncMessage::Disproof(disproof) => {
                self.transit.take_disproof(&mut *self.cx.disk, &self.membership, &disproof)
            }
            SyncMessage::Got(load) => self.note_got(id, load),
            SyncMessage::Stale(request) => exchange.rescue.take_request(&*self.cx.disk, &self.log, request),
            SyncMessage::Refresh(refresh) => self.take_rescue(id, *refresh)?,
            SyncMessage::RefreshInChunks(list) => {
                let whole = self.rescue.take_list(&mut self.cx, &mut self.links, id, list)?;
                whole.map_or(Ok(()), |refresh| self.take_rescue(id, refresh))?
            }
            SyncMessage::WantChunks(runs) => exchange.rescue.chunks.take_want(&runs),
            SyncMessage::Chunks(chunks) => {
                self.rescue.take_chunks(id, chunks)?.map_or(Ok(()), |refresh| self.take_rescue(id, refresh))?
            }
            SyncMessage::Unplaced(writes) => carrying::answer_unplaced(
                &mut self.cx,
                &self.log,
                &mut self.waiting,
                self.room,
                &mut self.links,
                id,
                &writes,
            ),
            SyncMessage::WillCarry(writes) => self.exchanges.queue_carried(&self.waiting, id, &writes),
            SyncMessage::Carried(writes) => writes.into_iter().try_for_each(|it| self.take_carried(id, it))?,
            // One that cannot be placed yet is not kept, since it will come in its segment after all that it depends on.
            SyncMessage::Overtaking(handed) => {
                if !self.log.heads().has(handed.write.update.id) && can_place_now(&self.duty, &self.log, &handed) {
                    self.waiting.turns.entrust([handed.write.update.id]);
                    self.take_waiting(id, *handed)?;
                }
            }
            SyncMessage::WantReceipts(streams) => self.hub.share_receipts(
                signer!(self),
                &mut self.cx,
                &mut self.links,
                &mut self.exchanges,
                id,
                streams,
            )?,
            SyncMessage::Receipt(receipt) => {
                self.hub.take_far_receipt(&self.membership, &self.exchanges, id, receipt)?
            }
            SyncMessage::Withdrawn(load) => {
                exchange.loading.stop_expecting(load);
                if let (Load::Addendum(address), Some(peer)) = (load, self.links.peer(id))
                    && self.peer_copies.forget(peer.device, load)
                {
                    self.addenda.stop_counting_on(peer.device, |it| it == address);
                    exchange.loading.offer_again(load);
                }
            }
        }
        if let Some(source) = self.links.peer(id).map(|peer| peer.device).filter(|_| is_time_to_ask)
            && self.exchanges.get(&id).is_some_and(|exchange| exchange.is_on_route)
        {
            // The receipts that have just come may make room for more.
            let logged = self.log_holes.sound_vector(&self.log);
            let elsewhere = Elsewhere::new(self.me.device, &self.membership, &self.gossip, logged);
            self.transit.review_custody(&elsewhere.beside(&self.log, &self.sheltered));
            let allowance = self.budget().for_transit().total;
            if let Some(mut request) = self.transit.request(source, &self.log, allowance, self.cx.now) {
                let partial = self.partials.segments(Load::Relayed).into_iter();
                request.partial = partial.map(|(span, prefix)| (span, prefix.length)).collect();
                self.exchanges.entry(id).and_modify(|exchange| exchange.has_asked_to_relay = true);
                self.send(id, SyncMessage::Relay(request));
            }
        }
        if let Some(exchange) = self.exchanges.get(&id).filter(|it| shows_progress && it.is_on_route && it.peer_drained)
            && let Some(peer) = self.links.peer(id).map(|peer| (peer.device, peer.role))
            && self.me.role != Role::Shelter
            && exchange.feeding.is_some()
        {
            self.transit.save_need(&mut self.cx, peer, exchange.needless(&self.log), &self.log);
            self.transit.note_log(&mut *self.cx.disk, peer.0, &exchange.logged());
        }
        Ok(())
    }

    /// Moves every exchange on, after whatever has happened.
    pub(crate) fn advance_exchanges(&mut self) {
        self.seal_for_parked_vehicles();
        for &keeper in self.hub.keepers.iter().filter(|_| self.districts.is_divided()) {
            self.exchanges.extend_drafts(&mut self.cx, &self.log, keeper);
        }
        while self.me.role.is_vehicle()
            && let Some(id) = self.exchanges.next_turn(&mut self.cx, &mut self.links)
        {
            self.join_exchange(id);
        }
        self.hints.review(&mut self.cx, &self.log);
        for id in self.rounds.take_due(&mut self.cx, self.districts.is_headquarters(), &self.exchanges) {
            self.stays.set_scope(&self.districts, &self.links, &mut self.exchanges, id);
            self.confirm(id);
            if let Some(exchange) = self.exchanges.get_mut(&id).filter(|it| it.is_via_headquarters && it.joined) {
                let next_seal = self.batch.next_seal(headquarters::seal_pace(&self.membership));
                if next_seal - self.cx.now > HINT_UNLESS_SEALED_WITHIN {
                    self.hints.take_loose(&*self.cx.disk, &self.log);
                }
                while let Some(hints) =
                    self.hints.next_for(id, &mut exchange.hints_sent, self.districts.is_headquarters())
                {
                    self.links.send(&mut self.cx, id, Message::from(hints).packed());
                }
            }
            if self.exchanges[&id].is_catching_up && self.exchanges.has_caught_up_with(&self.log, id) {
                self.exchanges.entry(id).and_modify(|exchange| exchange.is_catching_up = false);
                self.settle_past(Giver::Peer(id));
            }
            let has_waiting = !self.exchanges[&id].waiting_due.is_empty();
            let more = has_waiting
                || self.exchanges.next_item(&self.log, id).is_some()
                || self.exchanges[&id].next_in_transit(&self.transit).is_some()
                || self.exchanges[&id].next_in_batch(&self.log, &self.batch).is_some()
                || self.due_notice(id).is_some()
                || self.exchanges.has_annex_due(&self.log, id);
            let Some(exchange) =
                self.exchanges.get_mut(&id).filter(|exchange| exchange.joined && exchange.knows_what_peer_has())
            else {
                continue;
            };
            if exchange.has_new_asks && exchange.loading.has_nothing_to_send() && exchange.outgoing.is_none() {
                exchange.has_new_asks = false;
                exchange.loading.start_afresh();
            }
            if !exchange.drained && !more && exchange.outgoing.is_none() && !self.sealer.keeps_a_contact_waiting() {
                exchange.drained = true;
                exchange.ration.finish_sending();
                self.send(id, SyncMessage::Drained);
            }
            if !more {
                self.list_blocked(id);
            }
            self.find_stuck(id);
            self.exchanges.list_unplaced(
                &mut self.cx,
                self.me.role,
                &self.districts,
                &self.waiting,
                &mut self.links,
                id,
            );
            self.offer(id);
            self.answer_offer(id);
            self.invite_put_off(id);
            if !self.exchanges[&id].has_stuck_due() {
                self.ask_for_rescue(id);
            }
            let rescuer = (self.me.device, &self.log, &self.log_holes);
            rescue::answer_when_free(&mut self.cx, rescuer, &mut self.links, &mut self.exchanges, id);
            let exchange = &self.exchanges[&id];
            if self.cx.now < exchange.yields_until {
                self.cx.timers.set(Timer::Offer, exchange.yields_until);
            } else if more
                || exchange.outgoing.is_some()
                || exchange.loading.next_wanted().is_some()
                || exchange.loading.unasked.has_more()
                || !exchange.carried_due.is_empty()
                || exchange.has_pasts_due()
                || exchange.rescue.chunks.has_more()
                || exchange.relaying.as_ref().is_some_and(|relaying| !relaying.is_done())
                || exchange.has_leftovers_due()
            {
                self.links.sendable.insert(id);
            }
        }
    }

    /// The next bulk for a link that has room. A transfer that has begun is always finished first.
    ///
    /// An ordinary pass then sends whole writes that cannot wait for a segment, summaries, notices, annexes, writers' proofs,
    /// relayed segments, and bodies, in that order. A few notices and the bodies that custody needs may go ahead of the summaries.
    /// A rationed pass gives notices and other bodies only their ration, and a thin link sends them only after all summaries.
    pub(crate) fn next_bulk(&mut self, id: LinkId) -> Option<Message> {
        if self.is_awaiting_seal(id) {
            return None;
        }
        let exchange =
            self.exchanges.get(&id).filter(|exchange| exchange.joined && self.links.has_compared_memberships(id))?;
        if self.cx.now < exchange.yields_until.max(exchange.annexes.paused_until) {
            return None;
        }
        if exchange.outgoing.is_some() {
            return self.exchanges.next_piece(id);
        }
        if exchange.loading.unasked.announced.is_some() {
            return self.next_load(id);
        }
        if exchange.rescue.chunks.has_more() {
            return self.exchanges.get_mut(&id)?.rescue.chunks.next_batch();
        }
        if exchange.bond == Bond::Thin {
            let wanted = exchange.loading.next_wanted();
            let first = self.next_summaries(id).or_else(|| self.exchanges.say_drained(id));
            if first.is_some() || self.cx.now < self.links.get(&id)?.pacer.as_ref()?.next_extra() {
                return first;
            }
            // Asks change all the time, and would leave no room for their answers if they went first.
            let extra = if wanted.is_some() { self.next_load(id) } else { self.next_notice(id) }?;
            let bytes = self.exchanges[&id].bytes_begun_by(&extra);
            self.links.get_mut(&id)?.pacer.as_mut()?.note_extra(self.cx.now, bytes);
            return Some(extra);
        }
        // A waiting write takes the room of twenty summaries, and cannot be shown yet. Only a phone's are in enough danger.
        let may_copy = self.me.role == Role::Handheld || !exchange.ration.is_in_force();
        if !exchange.waiting_due.is_empty() && may_copy {
            return self
                .waiting
                .next_waiting(&*self.cx.disk, (self.duty, &mut self.hub), &mut self.exchanges, id)
                .or_else(|| self.next_bulk(id));
        }
        if !exchange.carried_due.is_empty() && may_copy {
            return self.exchanges.next_carried(&*self.cx.disk, &mut self.waiting, id).or_else(|| self.next_bulk(id));
        }
        if !exchange.overtakers.is_empty() {
            return self.exchanges.next_overtaker(id);
        }
        let Exchange { owed_receipts, their_notices, .. } = self.exchanges.get_mut(&id)?;
        if let Some(receipt) = their_notices.as_mut().and_then(|theirs| owed_receipts.next(&self.gossip, theirs)) {
            return Some(receipt);
        }
        let exchange = &self.exchanges[&id];
        if exchange.ration.is_in_force() {
            let (link, is_overdue) = (self.links.get(&id)?, exchange.overdue);
            // A body that has long been at no shelter is worth more than news.
            let urgency = exchange.loading.next_wanted().map(|offer| offer.urgency);
            if urgency == Some(Urgency::Custody) {
                return self.next_load(id);
            }
            if exchange.ration.allows(link.sent + link.received) {
                // Asks change all the time, and would leave no room for their answers if they went first.
                let has_answer = urgency == Some(Urgency::Asked);
                let is_notices_turn = !has_answer && (is_overdue || self.has_asks_due(id));
                let notice = if is_notices_turn { self.next_notice(id) } else { None };
                let other = notice.or_else(|| self.next_load(id));
                if let Some(other) =
                    other.or_else(|| self.exchanges.next_carried(&*self.cx.disk, &mut self.waiting, id))
                {
                    let exchange = self.exchanges.get_mut(&id)?;
                    exchange.ration.spend(exchange.bytes_begun_by(&other));
                    return Some(other);
                }
            }
            if self.exchanges[&id].awaits_camps_news(&self.log) {
                return None;
            }
            let summaries = self.next_summaries(id).or_else(|| self.exchanges.say_summaries_sent(id));
            return summaries.or_else(|| self.exchanges.announce_unasked(id));
        }
        // Once the backlog is through, what is new is small, and a receipt should not wait behind it.
        let is_long = self.links.get(&id).is_some_and(|link| self.cx.now - link.opened >= NOTICES_AFTER);
        let may_be_early = exchange.early_notice_bytes < MAX_EARLY_NOTICE_BYTES;
        if (exchange.drained || (may_be_early && (is_long || exchange.overdue || self.has_asks_due(id))))
            && let Some(notice) = self.next_notice(id)
        {
            return Some(notice);
        }
        // What was sealed before a keeper had it is older than the loose entries, and due on three disks sooner.
        let loading = &self.exchanges.get(&id)?.loading;
        let is_due = loading.next_wanted().is_some_and(|offer| offer.urgency == Urgency::Custody);
        let jumps_the_queue =
            loading.is_early() || (is_due && !self.exchanges.has_segments_due(&self.log, &self.transit, id));
        let may_load = !self.exchanges.must_hold_loads(self.cx.now, &self.links, self.me.role, id);
        if !may_load {
            self.cx.timers.set(Timer::Offer, self.cx.now + turns::LOOK_AGAIN);
        }
        let first = if jumps_the_queue && may_load { self.next_load(id) } else { None };
        if self.exchanges[&id].awaits_camps_news(&self.log) {
            return first;
        }
        let backlog = first.or_else(|| self.next_summaries(id)).or_else(|| self.next_notice(id));
        let backlog = backlog
            .or_else(|| self.exchanges.next_annex(&mut self.cx, &self.log, id))
            .or_else(|| self.exchanges.say_drained(id))
            .or_else(|| self.exchanges.next_pasts(&*self.cx.disk, id));
        let backlog = backlog.or_else(|| {
            self.exchanges.next_relayed(
                &*self.cx.disk,
                (&self.log, &self.transit),
                voucher!(self),
                (id, self.links.peer(id)?),
            )
        });
        let wanted = backlog.or_else(|| self.next_leftover(id));
        if !may_load {
            return wanted;
        }
        wanted.or_else(|| self.next_load(id)).or_else(|| self.exchanges.announce_unasked(id))
    }

    /// A write is stuck if it has no position, or one that a peer with room for it could not be brought up to.
    fn find_stuck(&mut self, id: LinkId) {
        let exchange = &self.exchanges[&id];
        if exchange.stuck.is_some() || matches!(exchange.bond, Bond::Camp | Bond::Thin) || !exchange.is_drained() {
            return;
        }
        // A member would only pass a vehicle's writes on to its laptop, which is being given them too.
        if exchange.bond == Bond::Aside && self.me.role.is_vehicle() && is_linked_to_a_shelter(self.cx.now, &self.links)
        {
            return;
        }
        let Some((device, role)) = self.links.peer(id).map(|peer| (peer.device, peer.role)) else { return };
        let sent = exchange.feeding.as_ref().filter(|_| self.duty.is_sequencing()).map(Feeding::sent);
        let unsettled = self.outbox.unsettled();
        let last_placed = unsettled.values().map_while(|&placed| placed).last();
        let is_on_another_carrier = |(position, when): (Position, Millis)| {
            let has_it = exchange.confirmed.has(position.into())
                || exchange.feeding.as_ref().is_none_or(|it| it.sent().has(position.into()));
            !has_it && self.cx.now - when < STUCK_AFTER
        };
        let must_wait =
            last_placed.is_some_and(is_on_another_carrier) && self.outbox.unplaced().nth(FEW_WRITES).is_some();
        let is_stuck = |placed: Option<(Position, Millis)>| match placed {
            // One that another carrier has only just placed will come round.
            Some((position, _)) if sent.is_none_or(|sent| sent.has(position.into())) || self.log.is_loose(position) => {
                false
            }
            Some((position, when)) => {
                let in_this_run = self.cx.now - when.max(self.started);
                self.placed_since.waited(position, self.cx.elapsed()).max(in_this_run) >= STUCK_AFTER
                    || !self.gossip.speaks_of(position, self.me.device)
            }
            None => self.has_stuck_writes() && !must_wait,
        };
        let elsewhere = Elsewhere::new(self.me.device, &self.membership, &self.gossip, self.log.vector());
        let carried = self.transit.writes_for((device, role), &elsewhere);
        let stuck = unsettled.into_iter().filter(|&(_, position)| is_stuck(position));
        let stuck = stuck
            .map(|(number, position)| if position.is_some() { Stuck::Own(number) } else { Stuck::Unplaced(number) })
            .chain(self.waiting.stuck_waiting(self.cx.elapsed(), &self.duty, &self.hearing).map(Stuck::Waiting))
            .chain(carried.into_iter().map(Stuck::InTransit))
            .collect();
        if self.me.role.is_vehicle() && exchange.paused.is_some() {
            self.exchanges.pass_waiting_ahead(&self.waiting, id);
        }
        self.exchanges.entry(id).and_modify(|exchange| exchange.stuck = Some(stuck));
        if self.transit.writes().next().is_some() {
            self.send_packed(id, SyncMessage::Carrying(self.transit.writes().take(MAX_KEPT_LISTED).collect()));
        }
        for (write, position) in self.transit.take_positions(&mut *self.cx.disk, device) {
            self.send(id, SyncMessage::Placed(write, position));
        }
    }

    /// Stuck and blocked writes go to whoever passes, to be placed there. Stuck ones may be on no other disk, so they go
    /// ahead of bundles.
    fn next_leftover(&mut self, id: LinkId) -> Option<Message> {
        let exchange = self.exchanges.get_mut(&id).filter(|exchange| exchange.has_leftovers_due())?;
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES
            && let Some(stuck) = exchange.stuck.as_mut().and_then(VecDeque::pop_front)
        {
            let handed = match stuck {
                Stuck::Unplaced(number) if !self.outbox.is_unplaced(number) => None,
                Stuck::Own(number) | Stuck::Unplaced(number) => Outbox::row(&*self.cx.disk, number),
                Stuck::Waiting(write) => self.waiting.load(&*self.cx.disk, write),
                Stuck::InTransit(write) => self.transit.write(&*self.cx.disk, write),
            };
            let handed = handed.filter(|handed| !exchange.kept_by_peer.contains(&handed.write.update.id));
            bytes += handed.as_ref().map_or(0, |handed| handed.write.bytes());
            batch.extend(handed);
        }
        if !batch.is_empty() {
            return Some(Message::from(SyncMessage::Stuck(batch)).packed());
        }
        let handed = Box::new(exchange.has_leftovers_due().then(|| self.next_blocked(id))??);
        Some(SyncMessage::Waiting(handed).into())
    }

    fn due_notice(&mut self, id: LinkId) -> Option<NoticeKey> {
        // A handheld and a vehicle have everyone else's through the hub, which is in the same contact.
        let peer = self.links.peer(id)?;
        let only_own = peer.bond == Bond::Aside && peer.role != Role::Shelter && self.me.role != Role::Shelter;
        let exchange = self.exchanges.get_mut(&id)?;
        let theirs = exchange.their_notices.as_ref()?;
        while let Some(&pin) = exchange.notices_due.first() {
            let is_news = self.gossip.get(pin).is_some_and(|notice| Some(&notice.version) > theirs.get(&pin));
            let is_wanted = || {
                theirs.contains_key(&pin)
                    || exchange.proofs_wanted.contains(&pin)
                    || self.districts.forwards(&self.gossip, pin, peer)
            };
            let suits_link = exchange.bond != Bond::Thin || matches!(pin.0, Topic::Asks | Topic::Found);
            if is_news && suits_link && (pin.1 == self.me.device || (!only_own && is_wanted())) {
                return Some(pin);
            }
            exchange.notices_due.remove(&pin);
        }
        None
    }

    fn has_asks_due(&mut self, id: LinkId) -> bool {
        !self.exchanges.is_thin(id) && self.due_notice(id).is_some_and(|(topic, _)| topic == Topic::Asks)
    }

    fn next_notice(&mut self, id: LinkId) -> Option<Message> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while let Some(pin) = self.due_notice(id) {
            let notice = self.gossip.get(pin)?.clone();
            let exchange = self.exchanges.get_mut(&id)?;
            exchange.their_notices.as_mut()?.insert(pin, notice.version);
            exchange.has_new_asks |= exchange.bond == Bond::Thin;
            exchange.early_notice_bytes += if exchange.drained { 0 } else { notice.bytes() };
            bytes += notice.bytes();
            batch.push(notice);
            let may_batch = exchange.bond == Bond::Far && matches!(pin.0, Topic::Holdings(_));
            if !may_batch || bytes >= RECEIPT_BATCH_BYTES {
                break;
            }
        }
        if batch.len() > 1 { Some(Message::Notices(batch).packed()) } else { batch.pop().map(Message::Notice) }
    }

    /// Bytes that are known to be left to exchange on a link.
    pub(crate) fn backlog_bytes(&self, id: LinkId) -> u64 {
        /// About what a summary takes in a segment.
        const ENTRY_BYTES: u64 = 18;
        let Some(exchange) = self.exchanges.get(&id) else { return 0 };
        let lead = |a: &VersionVector, b: &VersionVector| {
            a.iter().map(|(s, n)| u64::from(n.saturating_sub(b.get(s)))).sum::<u64>()
        };
        // A log may count entries that it no longer has, or that follow those. Staying longer will not bring them.
        let outbound = exchange.feeding.as_ref().map_or(0, |feeding| {
            let is_through = feeding.is_idle(self.log.version()) && self.log.loose_spans().next().is_none();
            lead(if is_through { feeding.sent() } else { self.log.vector() }, &exchange.confirmed)
        });
        // In a divided fleet, a peer may have segments that it will never send here.
        let may_go_on = !self.districts.is_divided() && self.links.is_heard_lately(self.cx.now, id);
        let is_coming = !exchange.peer_drained || exchange.incoming.is_some() || may_go_on;
        let inbound =
            if exchange.following.is_some() && is_coming { lead(&exchange.confirmed, self.log.vector()) } else { 0 };
        let entries = (outbound + inbound).max(self.has_yet_to_compare_logs(id).into());
        entries * ENTRY_BYTES + exchange.loading.backlog_bytes() + exchange.rescue.chunks.bytes_left()
    }

    /// Whether this vehicle cannot yet tell what a new peer lacks. A phone with no hub takes news only once it has found
    /// one or become one, which it does within `HUB_FOUND_WITHIN`, or not at all.
    fn has_yet_to_compare_logs(&self, id: LinkId) -> bool {
        let is_new = self.links.get(&id).is_some_and(|link| self.cx.now - link.opened < HUB_FOUND_WITHIN);
        let is_in_a_camp = |id| self.links.peer(id).is_some_and(|peer| !peer.role.is_vehicle());
        let has_compared = |it: &Exchange| it.bond == Bond::Far && it.their_notices.is_some();
        let has_met_a_hub = self.exchanges.iter().any(|(&other, it)| is_in_a_camp(other) && has_compared(it));
        self.me.role.is_vehicle() && is_new && is_in_a_camp(id) && !has_met_a_hub
    }
}
