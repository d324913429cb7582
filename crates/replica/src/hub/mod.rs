//! A hub's work for its camp: placing writes, appointing keepers, relaying receipts, and answering questions.

mod admission;
pub(crate) mod asking_writers;
#[cfg(test)]
mod backlog_tests;
#[cfg(test)]
mod copied_tests;
mod copying;
mod entrusted;
mod evidence;
mod far_receipts;
mod holding_back;
pub(crate) mod intake;
mod keepers;
mod last_copies;
mod lost_spans;
mod other_positions;
mod own_bodies;
mod own_receipts;
mod parts;
mod placed_elsewhere;
pub(crate) mod questions;
mod refused;
mod replays;
mod runs;
#[cfg(test)]
mod scaling_tests;
mod second_holders;
pub(crate) mod subscription;
#[cfg(test)]
mod turn_tests;
mod turns;
mod unshown;
mod waiting;
mod watchers;
pub(crate) mod watching;
mod whole_copies;
mod written;

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::Disk;
use floodline_fleet::{Claims, Role};
use floodline_record::{DeviceId, UpdateId};

use self::admission::Admission;
use self::asking_writers::AskedOfWriter;
pub(crate) use self::copying::PARKED_AFTER;
pub(crate) use self::entrusted::Entrusted;
use self::evidence::Ledger;
use self::far_receipts::FarReceipts;
use self::holding_back::Unreleased;
use self::keepers::HealthCheck;
pub(crate) use self::lost_spans::LostSpans;
use self::own_bodies::AwaitedBodies;
pub(crate) use self::own_receipts::{ReceiptSigner, signer};
use self::parts::Outgoing;
use self::replays::Replays;
use self::subscription::Subscription;
pub(crate) use self::unshown::{MAX_NAMED, StandIns};
pub(crate) use self::waiting::Waiting;
use self::watchers::Watchers;
use self::whole_copies::WholeCopies;
use self::written::{Gap, GapQueue};
use crate::camp::election;
use crate::camp::sealing::LEAN_SEAL;
use crate::context::Context;
use crate::custody::copies::{CROWD, Relay};
use crate::custody::holdings::BodyRange;
use crate::link::fault::Fault;
use crate::link::message::{ToHub, ToMember};
use crate::link::{LOCAL, Shared};
use crate::log::Chain;
use crate::member::RecentEdits;
use crate::storage::eviction::Room;
use crate::timers::Timer;
use crate::version::{HighWaterMarks, Position, VersionVector};
use crate::views::body_reader;
use crate::{LinkId, Millis, Replica};

/// How long a hub waits for devices that already have a log, before it appoints others.
const APPOINT_DELAY: Millis = Millis::seconds(2);

/// A member that makes its hub queue more than this loses its link.
const MAX_HELD_BACK: usize = 4096;

#[derive(Default)]
pub(crate) struct Hub {
    members: BTreeMap<LinkId, Member>,
    /// Each member's link, by its device.
    member_links: BTreeMap<DeviceId, LinkId>,
    pub keepers: BTreeSet<LinkId>,
    watchers: Watchers,
    recent_edits: RecentEdits,
    gaps: GapQueue,
    unreleased: Unreleased,
    whole_copies: WholeCopies,
    /// Members whose subscription waits for this log to catch up with their cache, and since when.
    parked: BTreeMap<LinkId, Millis>,
    pub replays: Replays,
    admission: Admission,
    /// The peers that have been given the waiting writes.
    holding_waiting: BTreeSet<LinkId>,
    ledger: Ledger,
    far_receipts: FarReceipts,
    /// What devices outside the camp have said that they have.
    pub exported: VersionVector,
    health_check: HealthCheck,
    pub relay: Relay,
    /// The head of this run's stream.
    chain: Chain,
    /// By then a new hub has heard from its members what they hold.
    pub informed: Millis,
}

/// A member of the camp, as its hub knows it. A device with no other hub is a member of its own.
struct Member {
    device: DeviceId,
    role: Role,
    holds_data: bool,
    room: Room,
    /// What was free on its disk when it joined.
    free_mb: u32,
    /// The rank and bytes of the smallest unpledged copy that it has refused since it last reported a change of room.
    smallest_refused: Option<(crate::custody::copies::Rank, u64)>,
    /// Its earlier runs whose last writes are no longer on its disk.
    forgotten: BTreeSet<floodline_record::Writer>,
    walker: bool,
    subscription: Subscription,
    /// The fingerprint of the message with which it subscribed.
    subscribed_with: [u8; 8],
    /// The notice that it was last sent of its own held-back writes.
    told_of_held_back: Option<floodline_api::HeldBack>,
    outgoing: Outgoing,
    /// This device's own writes that it has been sent, for want of any other log.
    last_copies: HighWaterMarks,
    /// The bodies that it has asked for, and that this device has had to send for.
    awaited_bodies: AwaitedBodies,
    asked: AskedOfWriter,
    /// Its forgotten writes whose records the log could not name.
    gap: Option<Gap>,
    /// Its writes that were refused for lack of room.
    refused: Vec<UpdateId>,
    brought: placed_elsewhere::Brought,
}

impl Member {
    fn is_full(&self) -> bool {
        self.room == Room::Full
    }

    fn new(device: DeviceId, role: Role) -> Self {
        Self {
            device,
            role,
            holds_data: false,
            room: Room::default(),
            free_mb: 0,
            smallest_refused: None,
            forgotten: BTreeSet::new(),
            walker: false,
            subscription: Subscription::None,
            subscribed_with: [0; 8],
            told_of_held_back: None,
            outgoing: Outgoing::default(),
            last_copies: HighWaterMarks::default(),
            awaited_bodies: AwaitedBodies::default(),
            asked: AskedOfWriter::default(),
            gap: None,
            refused: Vec::new(),
            brought: Default::default(),
        }
    }
}

impl Hub {
    fn neighbours(&self) -> impl Iterator<Item = (LinkId, &Member)> {
        self.members.iter().map(|(&id, member)| (id, member)).filter(|&(id, _)| id != LOCAL)
    }

    /// The writes whose writers have yet to be told that they are settled.
    pub fn awaited(&self) -> impl Iterator<Item = BodyRange> {
        self.ledger.awaited()
    }

    pub fn has_members(&self) -> bool {
        self.neighbours().next().is_some()
    }

    pub fn has_member(&self, id: LinkId) -> bool {
        self.members.contains_key(&id)
    }

    /// Whether a member that is about to be sent an entry has its body already.
    pub fn take_relayed(&mut self, id: LinkId, write: UpdateId) -> bool {
        self.whole_copies.take(write, id)
    }

    pub fn is_keeper(&self, id: LinkId) -> bool {
        self.keepers.contains(&id)
    }

    pub fn is_steady_keeper(&self, device: DeviceId) -> bool {
        self.keepers.iter().map(|id| &self.members[id]).any(|keeper| keeper.device == device && !keeper.is_full())
    }

    pub fn is_carrier(&self, id: LinkId) -> bool {
        self.is_keeper(id) && self.is_walker(id)
    }

    /// Whether a member goes where this hub's other carriers do not. One that is full is no keeper.
    pub fn is_walker(&self, id: LinkId) -> bool {
        self.members.get(&id).is_some_and(|member| member.walker)
    }

    pub(crate) fn admit_self(&mut self, me: &Claims) {
        self.add_member(LOCAL, Member::new(me.device, me.role));
    }

    fn add_member(&mut self, id: LinkId, member: Member) {
        self.member_links.insert(member.device, id);
        self.members.insert(id, member);
    }

    fn link_to(&self, device: DeviceId) -> Option<LinkId> {
        self.member_links.get(&device).copied()
    }

    pub(crate) fn dismiss_member(&mut self, cx: &mut Context, id: LinkId) {
        self.relay.forget(id);
        self.relay.review_soon(cx);
        let Some(member) = self.members.remove(&id) else { return };
        self.watchers.forget(id);
        self.admission.forget(id);
        self.member_links.remove(&member.device);
        self.unreleased.forget(id);
        self.whole_copies.forget(id);
        self.parked.remove(&id);
        self.replays.dismiss(id);
        self.ledger.forget(id, member.device);
        if member.holds_data {
            // The camp may be a copy short now.
            cx.timers.set(Timer::Recount, cx.now + evidence::ROUNDUP_DELAY);
        }
        if self.keepers.remove(&id) {
            self.health_check.doubt(member.device, cx.now);
            cx.timers.set(Timer::Appoint, cx.now + APPOINT_DELAY);
        }
    }

    pub fn has_room_at(&self, link: LinkId) -> bool {
        self.members.get(&link).is_none_or(|member| !member.is_full())
    }
}

impl Replica {
    pub(crate) fn took_office(&mut self) {
        if self.me.role == Role::Handheld {
            self.waiting.defer_strays(&self.cx, &self.membership, self.me.device);
        }
        self.hand_in();
        self.ask_again();
        self.place_waiting();
        self.hub.informed = self.cx.now + evidence::ROUNDUP_DELAY;
        self.cx.timers.set(Timer::Roundup, self.hub.informed);
        self.cx.timers.set(Timer::Tidy, self.cx.now + crate::TIDY_EVERY);
    }

    pub(crate) fn admit_member(&mut self, id: LinkId, holds_data: bool, room: Room, free_mb: u32) {
        let Some(peer) = self.links.peer(id) else { return };
        let (device, role, own, reach) = (peer.device, peer.role, self.scores.reach(self.cx.now), peer.reach.clone());
        // A phone with a log from another district may be the only link to it, even if its scores do not show that.
        let is_from_abroad = holds_data
            && (self.links[&id].has_moved || peer.district.is_some_and(|its| Some(its) != self.districts.own()));
        let walker =
            is_from_abroad || reach.iter().any(|(camp, score)| Some(camp) != self.me.camp && score > own.to(camp));
        // A device that has started again may be heard from before its old link is known to be dead.
        self.hub.link_to(device).into_iter().for_each(|stale| self.hang_up(stale));
        if !self.links.contains_key(&id) {
            // It came through the old link, as it can if one folder runs on two devices. Nothing would ever dismiss a
            // member that has no link, and as a keeper it would hold back every other member's answers.
            return;
        }
        self.hub.add_member(id, Member { holds_data, room, free_mb, walker, ..Member::new(device, role) });
        self.send(id, ToMember::Remember(self.log.heads().of(device)));
        // It would otherwise hand in again all that it has no position for. The latest go first, since an answer
        // for one that it has already sent lets it send the next.
        for (write, _) in Vec::from_iter(self.waiting.unplaced_from(device)).into_iter().rev() {
            self.links.send(&mut self.cx, id, ToMember::Taken(write, None));
        }
        self.waiting.note_writer_here(&mut self.cx, device);
        if walker {
            self.scores.learn(&reach, self.cx.now);
        }
        if holds_data
            || walker
            || role == Role::Shelter
            || self.hub.depend_on_one_shelter(&self.membership, self.me.device, &self.hub.keepers)
        {
            self.appoint(false);
        }
        // A walker that is too full to keep a log can still carry news across a border in transit.
        if holds_data || (walker && self.districts.is_divided()) {
            self.start_exchange(id, Shared::default());
        }
        if holds_data && !walker && !self.hub.is_keeper(id) {
            self.hub.admission.enter(&mut self.cx, &mut self.links, id);
        }
        self.question_empty_pledgers();
        asking_writers::ask_writers_soon(&mut self.cx, &self.gossip);
        if !self.hub.is_keeper(id) {
            self.send(id, ToMember::Appoint(false));
        }
        if !self.hub.is_keeper(id) || self.hub.health_check.doubts(device, self.cx.now) {
            self.cx.timers.set(Timer::Appoint, self.cx.now + APPOINT_DELAY);
        }
        election::reconsider(&mut self.cx);
    }

    /// A member that has pledged something, and now has no log, has lost its disk. Others count on that receipt until
    /// the member takes it back, and only an exchange would remind it to.
    pub(crate) fn question_empty_pledgers(&mut self) {
        let has_pledged = |device| self.gossip.holdings().get(&device).is_some_and(|it| it.streams().next().is_some());
        let empty = self.hub.neighbours().filter(|(_, member)| !member.holds_data && has_pledged(member.device));
        for id in empty.map(|(id, _)| id).collect::<Vec<_>>() {
            self.hub.members.entry(id).and_modify(|member| member.holds_data = true);
            self.start_exchange(id, Shared::default());
        }
    }

    pub(crate) fn serve(&mut self, id: LinkId, message: ToHub) -> Result<(), Fault> {
        let member = self.hub.members.get_mut(&id).ok_or(Fault::OutOfTurn)?;
        if self.hub.unreleased.count_for(id) > MAX_HELD_BACK {
            return Err(Fault::Overloaded);
        }
        match message {
            ToHub::Hand(handed) => self.take_write(id, *handed)?,
            ToHub::Await(writes) => self.hub.await_writes(&mut self.cx, id, writes),
            ToHub::Subscribe(subscribe) => self.subscribe(id, subscribe)?,
            ToHub::Watch(record) => self.hub.watch(id, record)?,
            ToHub::WatchNew(record) => self.hub.watch_new(&mut self.cx, &self.log, &mut self.links, id, record)?,
            ToHub::Return(leases) => self.hub.take_back(id, leases)?,
            ToHub::Fetch(record) => self.fetch_requests.request_fetch(&mut self.cx, record),
            ToHub::Query(number, query) => self.query(id, number, &query)?,
            ToHub::NextPart { wants_the_rest } => {
                self.hub.send_next_part(&mut self.cx, &mut self.links, id, wants_the_rest)
            }
            ToHub::ListWritten(listed) => {
                let writes = |disk: &dyn Disk| self.log.positions_of_writes(disk, member.device, &listed, |_| true);
                self.scoping.send_for_receipts(&mut self.cx, &self.gossip, &self.membership, writes);
                self.hub.list_written(&mut self.cx, self.me.device, &self.log, &mut self.links, id, &listed)
            }
            ToHub::SendBodies(wanted) => {
                let (answer, to_fetch) = self.hub.find_own_bodies(body_reader!(self), id, &wanted)?;
                to_fetch.into_iter().for_each(|record| self.fetch_requests.request_fetch(&mut self.cx, record));
                self.send(id, answer);
            }
            ToHub::Bodies(mut bodies) => {
                self.hub.sift_asked_bodies(id, &mut bodies);
                for (write, (body, proof)) in bodies {
                    self.keep_as_answer(write, body, proof);
                }
                asking_writers::ask_writers_soon(&mut self.cx, &self.gossip);
            }
            ToHub::Receipt(receipt) => {
                if let Some(stream) = self.hub.check_receipt(&self.membership, &self.log, id, &receipt)? {
                    self.exchanges.pass_on_receipt(&mut self.cx, &mut self.links, stream, &receipt);
                    self.hub.take_receipt(&mut self.cx, &mut self.body_store, stream, receipt);
                }
            }
            ToHub::MoreReceipts => self.hub.note_more_receipts(&mut self.cx, &mut self.links, &mut self.exchanges, id),
            ToHub::Room(room) => {
                (member.room, member.smallest_refused) = (room, None);
                if !member.is_full() {
                    self.hub.relay.note_room(id, member.device);
                }
                self.hub.relay.review_soon(&mut self.cx);
                self.cx.timers.set(Timer::Appoint, self.cx.now);
                election::reconsider(&mut self.cx);
            }
        }
        Ok(())
    }

    pub(crate) fn release_held_back(&mut self) {
        let is_pledged_elsewhere = |position: Position| {
            // Two other devices have vouched for a core, and no receipt speaks of it.
            (self.membership.is_divided() && !self.log.retains(position.into()))
                || self.log.cuts().is_of_editions(position.stream)
                || BodyRange::both(position).iter().any(|&it| self.gossip.holders_of(&self.membership, it).has_firm())
                // Its members have their own writes still, and would hand them to its successor.
                || (position.stream == self.stream && self.outbox.are_copied_through(&*self.cx.disk, position))
        };
        for (id, message) in self.hub.take_releasable(self.me.role, &self.log, &self.exchanges, is_pledged_elsewhere) {
            if let Err(fault) = self.hub.deliver(&mut self.cx, &mut self.links, id, message) {
                self.drop_link(id, fault);
            }
        }
    }

    /// Sends a member something that rests on the log as it is now.
    ///
    /// A member keeps no log, and its next write will depend on whatever it is shown. Were that lost with
    /// two devices, the write could never be shown. So it is shown only what is on three disks.
    pub(super) fn tell(&mut self, id: LinkId, message: ToMember) {
        if id == LOCAL {
            self.send(id, message);
        } else if self.hub.has_member(id) {
            let is_awaited = matches!(message, ToMember::Answer(_));
            self.hub.unreleased.push(id, self.log.frontier(), message);
            if is_awaited
                && self.hub.keepers.iter().any(|&keeper| self.backlog_bytes(keeper) > holding_back::BUSY_BYTES)
            {
                // A client is waiting. Loose entries go with their bodies and after older ones, but segments go first.
                self.cx.timers.set(Timer::Seal, self.last_seal + LEAN_SEAL);
            } else if self.hub.members.len() > CROWD && self.hub.unreleased.are_keepers_far_behind() {
                self.cx.timers.set(Timer::Seal, self.last_seal + holding_back::SEAL_WHEN_FAR_BEHIND);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use floodline_fleet::Role::{Handheld, Shelter};

    use super::*;
    use crate::custody::holdings::Holdings;
    use crate::gossip::state::{Notice, Topic};
    use crate::testbed::Testbed;
    use crate::version::Position;

    #[test]
    fn a_wiped_handheld_takes_back_its_receipt_as_soon_as_it_joins() {
        let mut bed = Testbed::new(&[Shelter, Handheld, Handheld, Handheld, Handheld]);
        let wiped = &bed.devices[4];
        let body_ranges = BodyRange::both(Position { stream: wiped.stream, n: 1 });
        let pin = (Topic::Holdings(Default::default()), wiped.me.device);
        let receipt = Notice::sign(&wiped.enrolment.secret, pin, 1, &Holdings::from_iter(body_ranges));
        bed.devices[0].take_notice(LOCAL, Arc::new(receipt)).unwrap();
        assert_eq!(bed.devices[0].gossip.holders_of(&bed.devices[0].membership, body_ranges[0]).count(), 1);
        bed.gather();
        bed.wait(Millis::minutes(1));
        assert_eq!(bed.devices[0].gossip.holders_of(&bed.devices[0].membership, body_ranges[0]).count(), 0);
    }
}
