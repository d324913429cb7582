//! Pushing over one link. Each end tells the other its delays, and then offers its labels, the best first.
//!
//! The bodies that the peer wants from one offer cross as one load, since prose compresses far better in bulk. That load
//! takes its turn among the bundles.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};

use floodline_disk::Table;
use floodline_fleet::{CampId, Role};
use floodline_record::{MAX_WRITE_BYTES, UpdateId, deflate, inflate};
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use rand_chacha::rand_core::RngCore;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::delays::Advert;
use super::policy::Choice;
use super::store::Label;
use super::{Parts, PushPolicy, Pushes};
use crate::Millis;
use crate::bodies::BodyStore;
use crate::bodies::sent_body::SentBody;
use crate::link::Peer;
use crate::link::fault::Fault;
use crate::link::message::{Bond, Load, Offer, Urgency};
use crate::log::Checkpoints;
use crate::storage::eviction::Use;
use crate::storage::rows::{decode, encode};
use crate::sync::Allowance;
use crate::version::Position;

/// An offer is closed at this many labels, or bytes of bodies. A cut contact wastes the batch that was on its way.
const BATCH_LABELS: usize = 64;
const BATCH_BYTES: u64 = 64 << 10;
/// A fast link may have batches of up to this many times that size, since only one is agreed in each round trip.
const MAX_SCALE: u64 = 8;
const MAX_LABELS: usize = MAX_SCALE as usize * BATCH_LABELS;
/// Sizes are offered in this unit, so that a typical one takes one byte.
const BLOCK_BYTES: u32 = 64;
/// Pressing bodies may go ahead of summaries, in each direction, with one byte in this many of those that have crossed.
/// Otherwise none would move in a district whose passes are full of summaries.
const EARLY_SHARE: u64 = 10;
/// A smaller batch would compress too badly to be worth sending early.
const LEAST_EARLY_BYTES: u64 = 4 << 10;
/// The most that a batch of the usual size may be before compression. A body that would take it further is left out.
const MAX_UNPACKED_BYTES: usize = 16 * MAX_WRITE_BYTES;
/// This many batches are agreed ahead, so that the link is not idle while the next offer is answered.
const BATCHES_AHEAD: usize = 3;
/// An honest peer has a few messages and batches outstanding at most.
const MAX_OUTSTANDING: usize = 16;
/// Over a link that stays up, delays are told again this often, so that they do not age at the other end.
const ADVERTISE_EVERY: Millis = Millis::hours(6);
/// A pressing batch ranks with the delivery of a bundle of this many hours' age, so a backlog of bundles overtakes it.
const PRESSING_AS_OF_AGE: u8 = 12;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PushMessage {
    Delays(Advert),
    Offer {
        batch: u32,
        is_pressing: bool,
        labels: Vec<Offered>,
    },
    /// One for each label of the last offer.
    Replies(Vec<Reply>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Offered {
    id: UpdateId,
    camp: CampId,
    doubt: u8,
    best_delay: u8,
    copies: u8,
    hand_overs: u8,
    /// Counted down by its holders, so that no two clocks need agree.
    hours_left: u8,
    /// The body's size on disk, rounded up.
    blocks: u16,
}

impl Offered {
    fn bytes(&self) -> u32 {
        u32::from(self.blocks) * BLOCK_BYTES
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Reply {
    Declined,
    /// I had the label.
    Held,
    /// The camp has it already.
    Delivered,
    /// I had the body, and have taken the label.
    Taken,
    /// Send me the body.
    Wanted,
}

/// One body of a batch.
#[derive(Serialize, Deserialize)]
struct PushedBody {
    /// Where its update was placed. Only a divided fleet has use for it.
    position: Option<Position>,
    /// Which of the batch's bodies it is.
    index: usize,
    /// Where the proof that was left out ends, if that is not at the end of its run.
    checkpoints: Checkpoints,
    /// An encoded [`SentBody`].
    sent: ByteBuf,
}

/// The labels whose bodies are to cross together.
struct Batch {
    is_pressing: bool,
    labels: Vec<Offered>,
}

impl Batch {
    /// In the order in which they are sent, each with its size.
    fn bodies(&self) -> BTreeMap<UpdateId, u32> {
        self.labels.iter().map(|it| (it.id, it.bytes())).collect()
    }

    fn max_unpacked_bytes(&self) -> usize {
        let bytes: u64 = self.labels.iter().map(|it| u64::from(it.bytes())).sum();
        MAX_UNPACKED_BYTES * (bytes / BATCH_BYTES).clamp(1, MAX_SCALE) as usize
    }

    fn offer(&self, number: u32) -> Offer {
        let (urgency, age) =
            if self.is_pressing { (Urgency::Delivery, PRESSING_AS_OF_AGE) } else { (Urgency::Spare, 0) };
        Offer {
            urgency,
            load: Load::Pushed(number),
            bytes: self.labels.iter().map(|it| it.bytes()).sum(),
            age,
            copies: 0,
        }
    }
}

#[derive(Default)]
pub(crate) struct PushLink {
    inbox: VecDeque<PushMessage>,
    advertised: Option<Millis>,
    pub(super) peer_delays: Option<Advert>,
    /// The peer is a member of this hub, and has said that it walks between camps.
    pub(super) is_with_a_walker: bool,
    pub is_to_own_hub: bool,
    /// The labels that have yet to be offered, by priority. It has all that had been added up to `queued_through`.
    queue: BinaryHeap<(i16, UpdateId, CampId)>,
    queued_through: u64,
    last_batch: u32,
    unanswered: Option<Batch>,
    /// The batches that have been agreed and have not arrived, in each direction.
    outgoing: BTreeMap<u32, Batch>,
    incoming: BTreeMap<u32, Batch>,
    /// Those of the outgoing batches that have been packed.
    sent: BTreeSet<u32>,
    /// The size of all the batches that the peer has wanted.
    wanted_bytes: u64,
}

/// How far an exchange has got.
#[derive(Clone, Copy)]
pub(crate) enum Phase {
    /// About this many bytes have crossed, and there are summaries left.
    Summaries { crossed: u64 },
    /// The link has room for batches of this many times the usual size.
    Bodies { scale: u64 },
}

impl Phase {
    fn scale(self) -> u64 {
        match self {
            Self::Summaries { .. } => 1,
            Self::Bodies { scale } => scale.min(MAX_SCALE),
        }
    }
}

impl PushLink {
    pub fn receive(&mut self, message: PushMessage) -> Result<(), Fault> {
        let is_too_long = match &message {
            PushMessage::Delays(advert) => advert.is_too_long(),
            PushMessage::Offer { labels, .. } => labels.len() > MAX_LABELS,
            PushMessage::Replies(replies) => replies.len() > MAX_LABELS,
        };
        if is_too_long || self.inbox.len() + self.incoming.len() >= MAX_OUTSTANDING {
            return Err(Fault::Overloaded);
        }
        self.inbox.push_back(message);
        Ok(())
    }

    /// The batch to send next.
    pub fn next_batch(&self) -> Option<Offer> {
        let unsent = self.outgoing.iter().filter(|(number, _)| !self.sent.contains(number));
        unsent.min_by_key(|(_, batch)| !batch.is_pressing).map(|(&number, batch)| batch.offer(number))
    }

    pub fn note_sent(&mut self, number: u32) {
        self.sent.insert(number);
    }

    /// The batches that are on their way here.
    pub fn expected(&self) -> impl Iterator<Item = Offer> {
        self.incoming.iter().map(|(&number, batch)| batch.offer(number))
    }

    /// The bytes in both directions that are worth a vehicle's staying for.
    pub fn pressing_bytes(&self) -> u64 {
        let pressing = self.outgoing.iter().chain(&self.incoming).filter(|(_, batch)| batch.is_pressing);
        pressing.map(|(&number, batch)| u64::from(batch.offer(number).bytes)).sum()
    }

    /// The bytes in both directions that have been offered or agreed, and have not crossed.
    pub fn agreed_bytes(&self) -> u64 {
        let batches = self.outgoing.values().chain(self.incoming.values()).chain(&self.unanswered);
        batches.flat_map(|batch| &batch.labels).map(|it| u64::from(it.bytes())).sum()
    }

    /// Whether the peer has told delays that have yet to be learnt from.
    pub fn has_new_delays(&self) -> bool {
        self.inbox.iter().any(|message| matches!(message, PushMessage::Delays(_)))
    }

    fn is_advert_due(&self, now: Millis) -> bool {
        self.advertised.is_none_or(|then| now - then >= ADVERTISE_EVERY)
    }

    /// How many bytes of bodies the next offer may name.
    fn allowance(&self, phase: Phase) -> u64 {
        match phase {
            Phase::Summaries { crossed } => (crossed / EARLY_SHARE).saturating_sub(self.wanted_bytes).min(BATCH_BYTES),
            Phase::Bodies { .. } => BATCH_BYTES * phase.scale(),
        }
    }

    fn may_offer(&self, phase: Phase) -> bool {
        let Some(&(priority, ..)) = self.queue.peek() else { return false };
        let ahead = self.outgoing.values().filter(|it| it.is_pressing || priority <= 0).count();
        let has_turn =
            matches!(phase, Phase::Bodies { .. }) || (priority > 0 && self.allowance(phase) >= LEAST_EARLY_BYTES);
        self.unanswered.is_none() && ahead < BATCHES_AHEAD && has_turn
    }
}

impl Pushes {
    /// Whether `advance` has anything to do.
    pub fn is_due(&self, link: &PushLink, phase: Phase, now: Millis) -> bool {
        let has_offers = link.queued_through < self.labels.last_change() || link.may_offer(phase);
        !link.inbox.is_empty() || link.is_advert_due(now) || (link.peer_delays.is_some() && has_offers)
    }

    /// Acts on what the peer has said, and returns what to say to it.
    pub fn advance(
        &mut self,
        parts: &mut Parts,
        (link, metered): (&mut PushLink, &mut Allowance),
        peer: &Peer,
        phase: Phase,
    ) -> Vec<PushMessage> {
        let mut messages = Vec::new();
        if link.is_advert_due(parts.cx.now) {
            link.advertised = Some(parts.cx.now);
            let has_walked = link.is_to_own_hub && self.walks.are_recent(parts.cx.now);
            if self.policy != PushPolicy::Off && (peer.bond == Bond::Far || has_walked) {
                if has_walked && !self.is_walker(parts.cx.now) {
                    self.delays.forget();
                }
                messages.push(PushMessage::Delays(self.advert(parts)));
            }
            if peer.bond != Bond::Far && peer.role == Role::Shelter {
                // A shelter that is not its camp's hub carries nothing, but takes delivery.
                link.peer_delays.get_or_insert_default();
            }
        }
        while let Some(message) = link.inbox.pop_front() {
            match message {
                PushMessage::Delays(advert) => {
                    if peer.bond == Bond::Camp {
                        link.is_with_a_walker = !link.is_to_own_hub;
                        messages.extend(link.is_with_a_walker.then(|| PushMessage::Delays(self.advert(parts))));
                        (link.queued_through, link.queue) = Default::default();
                    }
                    link.peer_delays = Some(self.learn(parts, peer, &advert));
                }
                PushMessage::Offer { batch: number, is_pressing, labels } => {
                    let expected = link.expected().map(|it| u64::from(it.bytes)).sum();
                    let (replies, labels) = self.reply(parts, labels, expected, metered);
                    messages.push(PushMessage::Replies(replies));
                    if !labels.is_empty() {
                        link.incoming.insert(number, Batch { is_pressing, labels });
                    }
                }
                PushMessage::Replies(replies) => self.take_replies(parts, link, peer, &replies),
            }
        }
        self.queue_changes(parts, link, peer);
        messages.extend(self.next_offer(parts, link, metered, phase));
        messages
    }

    fn queue_changes(&mut self, parts: &mut Parts, link: &mut PushLink, peer: &Peer) {
        let Some(theirs) = link.peer_delays.as_ref().filter(|_| link.queued_through < self.labels.last_change()) else {
            return;
        };
        let (own, peer_camp) = (self.advert(parts), parts.camp_served_by(peer.device));
        // A carrier has hundreds of thousands of labels, for a few dozen camps.
        let mut delays = HashMap::<_, _, FixedState>::default();
        let mut queue = Vec::new();
        for (id, addressed) in self.labels.changed_since(link.queued_through) {
            for &label in
                addressed.labels.iter().filter(|it| !it.is_delivered && !addressed.is_held_by(peer.device, it.camp))
            {
                let priority = if peer_camp == Some(label.camp) {
                    Some(i16::MAX - i16::from(label.doubt))
                } else if peer.bond == Bond::Far || link.is_with_a_walker || link.is_to_own_hub {
                    let is_random = matches!(self.policy, PushPolicy::Random { .. });
                    let [own_delay, peer_delay] = *delays.entry(label.camp).or_insert_with(|| {
                        [&own, theirs].map(|it| it.delay(label.camp, parts.districts.of_camp(label.camp)))
                    });
                    let draw = if is_random { (parts.cx.rng.next_u32() % 100) as u8 } else { 0 };
                    // A phone has no room for copies that only might help, and its hub would hand them back.
                    let may_help = peer.bond == Bond::Far || peer_delay < own_delay;
                    self.policy.priority(&Choice { label, own_delay, peer_delay, draw }).filter(|_| may_help)
                } else {
                    None
                };
                queue.extend(priority.map(|priority| (priority, id, label.camp)));
            }
        }
        link.queue.append(&mut queue.into());
        link.queued_through = self.labels.last_change();
    }

    fn next_offer(
        &self,
        parts: &Parts,
        link: &mut PushLink,
        metered: &mut Allowance,
        phase: Phase,
    ) -> Option<PushMessage> {
        let (mut labels, mut listed, mut bytes, mut is_pressing) = (Vec::new(), BTreeSet::new(), 0, false);
        let most_labels = BATCH_LABELS * phase.scale() as usize;
        while link.may_offer(phase) && labels.len() < most_labels && bytes < link.allowance(phase) {
            let &(priority, id, camp) = link.queue.peek()?;
            if !labels.is_empty() && is_pressing != (priority > 0) {
                break;
            }
            is_pressing = priority > 0;
            link.queue.pop();
            let hours_left = self.labels.of(id).map_or(0, |it| hours_until(it.expires, parts.cx.now));
            if let Some(Label { doubt, best_delay, copies, hand_overs, is_delivered: false, .. }) =
                self.labels.get(id, camp)
                && let Some(size) = parts.answers.body_bytes(id)
                && hours_left > 0
                && listed.insert((id, camp))
                && metered.take(size)
            {
                let theirs = link.peer_delays.as_ref()?.delay(camp, parts.districts.of_camp(camp));
                let (best_delay, blocks) =
                    (best_delay.min(theirs), size.div_ceil(BLOCK_BYTES).try_into().unwrap_or(u16::MAX));
                labels.push(Offered {
                    id,
                    camp,
                    doubt,
                    best_delay,
                    copies: copies / 2,
                    hand_overs: hand_overs.saturating_add(1),
                    hours_left,
                    blocks,
                });
                bytes += u64::from(size);
            }
        }
        if labels.is_empty() {
            return None;
        }
        link.last_batch += 1;
        link.unanswered = Some(Batch { is_pressing, labels: labels.clone() });
        Some(PushMessage::Offer { batch: link.last_batch, is_pressing, labels })
    }

    /// Returns the replies to an offer, and the labels whose bodies are wanted on top of the bytes that are `expected`.
    fn reply(
        &mut self,
        parts: &mut Parts,
        offer: Vec<Offered>,
        mut expected: u64,
        metered: &mut Allowance,
    ) -> (Vec<Reply>, Vec<Offered>) {
        let (mut replies, mut wanted) = (Vec::new(), Vec::new());
        let own_camp = parts.camp_served_by(parts.me.device);
        for offered @ Offered { id, camp, .. } in offer {
            let (is_ours, bytes) = (own_camp == Some(camp), u64::from(offered.bytes()));
            let reply = match self.labels.get(id, camp) {
                Some(label) if label.is_delivered => Reply::Delivered,
                Some(_) => {
                    self.note_handed(
                        parts,
                        Offered { copies: 0, hand_overs: offered.hand_overs.saturating_sub(1), ..offered },
                        false,
                    );
                    Reply::Held
                }
                _ if !(is_ours || self.labels.would_add(id, camp)) => Reply::Declined,
                _ if !self.has_room(parts, expected + bytes) => Reply::Declined,
                _ if self.take_label(parts, offered, false) => {
                    if is_ours {
                        Reply::Delivered
                    } else {
                        Reply::Taken
                    }
                }
                _ if metered.take(offered.bytes()) => Reply::Wanted,
                _ => Reply::Declined,
            };
            expected += if matches!(reply, Reply::Taken | Reply::Wanted) { bytes } else { 0 };
            wanted.extend((reply == Reply::Wanted).then_some(offered));
            replies.push(reply);
        }
        (replies, wanted)
    }

    /// A phone's disk is for its camp, so spare copies may take only a tenth of it.
    fn has_room(&self, parts: &Parts, bytes: u64) -> bool {
        let is_within_share = parts.cx.disk.bytes(Table::Answers) + bytes <= parts.budget.share(10);
        parts.budget.fits(Use::Spare, bytes) && (parts.me.role != Role::Handheld || is_within_share)
    }

    /// Returns whether the body is here, without which the label is not taken.
    fn take_label(&mut self, parts: &mut Parts, offered: Offered, has_just_come: bool) -> bool {
        let Offered { id, camp, doubt, best_delay, copies, hand_overs, hours_left, .. } = offered;
        let is_delivered = parts.camp_served_by(parts.me.device) == Some(camp);
        let label = Label { camp, doubt, best_delay, copies, hand_overs, is_delivered };
        self.address(parts, id, label, Millis::hours(hours_left.into()), has_just_come)
    }

    fn take_replies(&mut self, parts: &mut Parts, link: &mut PushLink, peer: &Peer, replies: &[Reply]) {
        let Some(mut batch) = link.unanswered.take() else { return };
        for (offered, reply) in std::mem::take(&mut batch.labels).into_iter().zip(replies) {
            match reply {
                Reply::Declined => {}
                Reply::Held => self.labels.note_held_by(offered.id, offered.camp, peer.device),
                Reply::Delivered => self.note_handed(parts, offered, true),
                Reply::Taken => {
                    self.note_handed(parts, offered, parts.camp_served_by(peer.device) == Some(offered.camp))
                }
                Reply::Wanted => batch.labels.push(offered),
            }
        }
        if !batch.labels.is_empty() {
            link.wanted_bytes += u64::from(batch.offer(link.last_batch).bytes);
            link.outgoing.insert(link.last_batch, batch);
        }
    }

    fn note_handed(&mut self, parts: &mut Parts, offered: Offered, is_delivered: bool) {
        self.labels.update(&mut *parts.cx.disk, offered.id, offered.camp, |label| {
            label.best_delay = label.best_delay.min(offered.best_delay);
            label.copies = label.copies.saturating_sub(offered.copies);
            label.hand_overs = label.hand_overs.max(offered.hand_overs);
            label.is_delivered |= is_delivered;
        });
    }

    /// The bytes of a batch. A body that has been dropped since it was offered is left out. `peer_has` says whether the
    /// peer has the segment at a position.
    pub fn pack(&self, parts: &Parts, link: &PushLink, number: u32, peer_has: impl Fn(Position) -> bool) -> Vec<u8> {
        let (disk, mut room) = (&*parts.cx.disk, link.outgoing[&number].max_unpacked_bytes() - 1);
        let bodies = link.outgoing[&number].bodies().into_keys().enumerate().filter_map(|(index, id)| {
            let position = || self.labels.of(id)?.position.or_else(|| BodyStore::place_of(disk, id));
            let (position, sent) =
                (parts.districts.is_divided().then(position).flatten(), parts.answers.body(disk, id)?);
            let (sent, checkpoints) = match position.filter(|&position| peer_has(position)) {
                Some(position) => sent.without_proof(disk, parts.log, position),
                None => (sent, Checkpoints::default()),
            };
            let pushed = PushedBody { position, index, checkpoints, sent: ByteBuf::from(encode(&sent)) };
            room = room.checked_sub(encode(&pushed).len())?;
            Some(pushed)
        });
        let mut bodies: Vec<_> = bodies.collect();
        // The receiver then opens each segment only once.
        bodies.sort_by_key(|it| it.position);
        deflate(&encode(&bodies))
    }

    pub fn unpack(&mut self, parts: &mut Parts, link: &mut PushLink, number: u32, bytes: &[u8]) -> Result<(), Fault> {
        let batch = link.incoming.remove(&number).ok_or(Fault::OutOfTurn)?;
        let unpacked = inflate(bytes, batch.max_unpacked_bytes()).map_err(|_| Fault::Garbled)?;
        let bodies: Vec<PushedBody> = decode(&unpacked).ok_or(Fault::Garbled)?;
        let (mut agreed, mut taken) = (BTreeMap::from_iter(batch.bodies().into_iter().enumerate()), 0);
        for PushedBody { position, index, checkpoints, sent } in bodies {
            let ((id, most), sent) = agreed.remove(&index).zip(decode::<SentBody>(&sent)).ok_or(Fault::Garbled)?;
            taken += u64::from(most);
            if !parts.budget.fits(Use::Spare, taken) {
                break;
            }
            let sent = sent.with_proof_at(&*parts.cx.disk, parts.log, parts.membership, position, &checkpoints);
            let has_just_come =
                parts.answers.keep_pushed(&mut *parts.cx.disk, parts.log, parts.membership, id, sent, most);
            for &offered in batch.labels.iter().filter(|it| it.id == id) {
                self.take_label(parts, offered, has_just_come);
            }
            self.labels.note_position(id, position);
        }
        Ok(())
    }

    /// The peer has a batch on its disk.
    pub fn note_got(&mut self, parts: &mut Parts, link: &mut PushLink, peer: &Peer, number: u32) {
        link.sent.remove(&number);
        for offered in link.outgoing.remove(&number).into_iter().flat_map(|batch| batch.labels) {
            self.note_handed(parts, offered, parts.camp_served_by(peer.device) == Some(offered.camp));
        }
    }
}

fn hours_until(then: Millis, now: Millis) -> u8 {
    ((then - now).0 / Millis::hours(1).0).try_into().unwrap_or(u8::MAX)
}

#[cfg(test)]
mod golden {
    use super::*;

    #[test]
    fn a_pushed_body_keeps_its_layout() {
        floodline_golden::assert_layout::<Vec<PushedBody>>("pushed-bodies");
        floodline_golden::assert_layout::<SentBody>("sent-body");
    }
}
