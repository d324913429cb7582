//! Sharing a relay's room among those whose answers it carries, so that no asker can block a road.
//!
//! An answer stays until another needs its room. It then goes if it has had its turn, or if its asker has far more than the
//! other's. Its holders offer it again for as long as it is asked for. See journal/relayed-answers.md.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use floodline_disk::Disk;
use floodline_fleet::Claims;
use floodline_record::DeviceId;

use super::answers::is_worth_answering;
use super::{Answers, BodyReader};
use crate::Millis;
use crate::custody::release::{Grounds, Release, permit};
use crate::gossip::state::GossipState;
use crate::link::message::{Load, Offer};
use crate::waits::Elapsed;

/// The percentage of a phone's or a vehicle's disk that other devices' answers may take.
pub(super) const RELAYED_SHARE: u64 = 25;
/// An answer that no peer has taken in this long is probably not on the way to its asker. Most camps are passed daily.
const TURN_LASTS: Millis = Millis::hours(48);
/// A flow gives up an answer that has not had its turn only to one with this many times less, since that wastes a trip.
const FAR_MORE: u64 = 4;

/// One asker's answers of one priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Flow {
    /// This device's own.
    Own,
    /// An answer that several ask for belongs to the least of their flows, so that a large one cannot hold it up.
    Other { is_unhurried: bool, asks: usize, asker: DeviceId },
}

#[derive(Clone, Copy, Default)]
struct Usage {
    bytes: u64,
    /// The part of that which may not be dropped, for want of a proof of custody.
    pinned: u64,
}

struct Droppable {
    release: Release<Load>,
    bytes: u64,
    /// `None` once nobody asks for it.
    flow: Option<Flow>,
    has_had_its_turn: bool,
}

/// The relayed answers at one moment.
pub(crate) struct RelayShare {
    /// For each answer that is asked for, its flow, and whether it has had a turn here already.
    asked: BTreeMap<Load, (Flow, bool)>,
    usage: BTreeMap<Flow, Usage>,
    /// The first to go are first.
    droppable: Vec<Droppable>,
    coming: u64,
}

fn flows(held: BodyReader, gossip: &GossipState, me: DeviceId) -> BTreeMap<Load, (Flow, bool)> {
    let mut flows = Vec::new();
    let is_heard = |asker| asker == me || is_worth_answering(gossip, held.membership, asker);
    let askers = gossip.asks().iter().filter(|(_, asks)| !asks.bodies.is_empty() || !asks.inquiries.is_empty());
    for (&asker, asks) in askers.filter(|&(&asker, _)| is_heard(asker)) {
        let terms = gossip.terms_of_asks(asker);
        let unhurried = (0..asks.bodies.len()).filter(|&index| terms.is_unhurried(index)).count();
        let bodies = asks.bodies.iter().enumerate().map(|(index, &id)| (Load::Body(id), terms.is_unhurried(index)));
        for (load, is_unhurried) in bodies.chain(asks.inquiries.keys().map(|&it| (Load::Report(asker, it), false))) {
            let asks = if is_unhurried { unhurried } else { asks.bodies.len() - unhurried };
            flows.push((load, if asker == me { Flow::Own } else { Flow::Other { is_unhurried, asks, asker } }));
        }
    }
    // Each asker's loads are in order already, which this sort makes use of.
    flows.sort();
    flows.dedup_by_key(|(load, _)| *load);
    flows.into_iter().map(|(load, least)| (load, (least, held.answers.displaced.contains(&load)))).collect()
}

/// Answers that nobody is waiting for count for more, so that they get less of the room.
fn weight(flow: Flow, bytes: u64) -> u64 {
    match flow {
        Flow::Own => 0,
        Flow::Other { is_unhurried: false, .. } => bytes,
        Flow::Other { is_unhurried: true, .. } => FAR_MORE * FAR_MORE * bytes,
    }
}

fn is_pinned(offer: Offer) -> bool {
    matches!(offer.load, Load::Body(_)) && offer.copies == 0
}

impl RelayShare {
    /// `is_kept` says whether this device has a use of its own for an answer.
    pub fn new(
        held: BodyReader,
        gossip: &GossipState,
        me: &Claims,
        now: Elapsed,
        is_kept: impl Fn(Load) -> bool,
        coming: impl IntoIterator<Item = Offer>,
    ) -> Self {
        let asked = flows(held, gossip, me.device);
        let (mut usage, mut droppable) = (BTreeMap::<_, Usage>::new(), Vec::new());
        for (load, bytes, passage) in held.answers.passages() {
            let flow = asked.get(&load).map(|&(flow, _)| flow);
            let custody_proof = passage.custody_proof.as_ref().filter(|it| it.still_holds(held.membership));
            let holders = custody_proof.map_or(&[][..], |it| &it.holders);
            let grounds = match load {
                Load::Body(_) if flow.is_none() => Grounds::Cached(me.role),
                Load::Body(_) => Grounds::Carried { membership: held.membership, carrier: me.device, holders },
                _ => Grounds::Derived,
            };
            let release = permit(load, grounds).filter(|_| flow != Some(Flow::Own) && !is_kept(load));
            if let Some(usage) = flow.map(|flow| usage.entry(flow).or_default()) {
                usage.bytes += bytes;
                usage.pinned += if release.is_none() { bytes } else { 0 };
            }
            let has_had_its_turn = passage.is_passed_on || now - passage.arrived >= TURN_LASTS;
            droppable.extend(release.map(|release| Droppable { release, bytes, flow, has_had_its_turn }));
        }
        droppable.sort_by_cached_key(|it| {
            it.flow.map(|flow| (!it.has_had_its_turn, Reverse(weight(flow, usage[&flow].bytes))))
        });
        let mut share = Self { asked, usage, droppable, coming: 0 };
        coming.into_iter().for_each(|offer| share.expect(offer));
        share
    }

    fn usage_of(&self, flow: Flow) -> Usage {
        self.usage.get(&flow).copied().unwrap_or_default()
    }

    /// An offer has been accepted. Anything but an answer is ignored.
    pub fn expect(&mut self, offer: Offer) {
        let Some(&(flow, _)) = self.asked.get(&offer.load) else { return };
        let (usage, bytes) = (self.usage.entry(flow).or_default(), u64::from(offer.bytes));
        usage.bytes += bytes;
        usage.pinned += if is_pinned(offer) { bytes } else { 0 };
        self.coming += bytes;
    }

    pub(super) fn coming(&self) -> u64 {
        self.coming
    }

    /// The room that must be left after an answer. A flow may pin only as much as it leaves to the others.
    pub(super) fn reserve_for(&self, offer: Offer) -> u64 {
        let flow = self.asked.get(&offer.load).filter(|&&(flow, _)| flow != Flow::Own && is_pinned(offer));
        flow.map_or(0, |&(flow, _)| self.usage_of(flow).pinned)
    }

    /// The indices of the answers that would make way for this one, and their bytes, which may be too few.
    pub(super) fn displaced_by(&self, offer: Offer) -> (Vec<usize>, u64) {
        let (mut displaced, mut freed, mut lost) = (Vec::new(), 0, BTreeMap::<_, u64>::new());
        let Some(&(flow, is_back)) = self.asked.get(&offer.load) else { return (displaced, freed) };
        let (used, bytes) = (self.usage_of(flow).bytes, u64::from(offer.bytes));
        // A flow that has nothing here is owed one answer, whatever its priority.
        let claim = if used == 0 { bytes.min(weight(flow, bytes)) } else { weight(flow, FAR_MORE * used + bytes) };
        for (index, it) in self.droppable.iter().enumerate() {
            if freed >= bytes {
                break;
            }
            let has_far_more = |other| {
                other != flow && weight(other, self.usage_of(other).bytes - lost.get(&it.flow).unwrap_or(&0)) > claim
            };
            if (it.has_had_its_turn && (!is_back || used == 0)) || it.flow.is_none_or(has_far_more) {
                displaced.push(index);
                freed += it.bytes;
                *lost.entry(it.flow).or_default() += it.bytes;
            }
        }
        (displaced, freed)
    }

    pub(super) fn drop_answers(&mut self, disk: &mut dyn Disk, answers: &mut Answers, displaced: &[usize]) {
        for &index in displaced.iter().rev() {
            let Droppable { release, bytes, flow, has_had_its_turn } = self.droppable.remove(index);
            answers.remove(disk, release);
            if let Some(usage) = flow.and_then(|flow| self.usage.get_mut(&flow)) {
                usage.bytes -= bytes;
                answers.displaced.extend(has_had_its_turn.then(|| release.copy()));
            }
        }
    }
}
