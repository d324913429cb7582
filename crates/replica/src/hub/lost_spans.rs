//! Telling a member that a part of the log which it has shown seems lost with every disk that had it.
//!
//! Its cache would otherwise wait for ever for positions that no log has. Nobody can prove that no carrier has them, so
//! it takes the absence of all their witnesses, and a long wait. Even then nothing is shown out of order: the member
//! only offers its person the choice of carrying on.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use super::subscription::Subscription;
use crate::camp::election::Duty;
use crate::context::Context;
use crate::custody::COPIES;
use crate::gossip::state::GossipState;
use crate::hub::Hub;
use crate::link::Links;
use crate::link::message::ToMember;
use crate::log::indexed::IndexedLog;
use crate::membership::Membership;
use crate::storage::rows::Rows;
use crate::version::{Span, Stream, VersionVector};
use crate::{LinkId, Millis, waits};

const KEY: &[u8] = b"forsaken";
const AWAITED: &str = "what members have shown";
/// Time for a vehicle to bring positions that seem lost, before they are given up.
const GRACE: Millis = Millis::hours(24);
/// With fewer than three witnesses, one or two absences are enough, so they prove less.
const LONG_GRACE: Millis = Millis::hours(7 * 24);
/// A camp that is cut off cannot tell what the carriers have.
const LEAST_CONTACTS: u32 = 4;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Absence {
    since: Millis,
    /// Contacts since then that brought all that their peers had.
    contacts: u32,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LostSpans {
    /// Streams of which something is awaited, and none of whose witnesses can bring it.
    absent: BTreeMap<Stream, Absence>,
    vector: VersionVector,
    /// How much of those streams is awaited. It has a row of its own.
    #[serde(skip)]
    awaited: VersionVector,
}

impl LostSpans {
    pub fn open(disk: &dyn Disk) -> Self {
        Self {
            awaited: waits::load(disk, AWAITED).unwrap_or_default(),
            ..disk.load(Table::State, KEY).unwrap_or_default()
        }
    }

    pub fn note_contact(&mut self, disk: &mut dyn Disk) {
        if !self.absent.is_empty() {
            self.absent.values_mut().for_each(|absence| absence.contacts += 1);
            disk.save(Table::State, KEY, self);
        }
    }

    /// Whether the log has all of `needs` that is still worth waiting for.
    pub(super) fn meets(&self, log: &IndexedLog, needs: &VersionVector) -> bool {
        needs.iter().all(|(stream, n)| n <= log.known(stream).max(self.vector.get(stream)))
    }

    /// A cache is never taken back over what its device has shown. That is for a person to ask.
    pub(super) fn tell_of_loss(
        &self,
        cx: &mut Context,
        log: &IndexedLog,
        duty: Duty,
        links: &mut Links,
        member: LinkId,
        cache: &VersionVector,
    ) {
        let ahead = cache.iter().map(|(stream, last)| Span { stream, first: log.known(stream) + 1, last });
        let lost: Vec<_> = ahead.filter(|span| span.first <= span.last).collect();
        if duty.is_sequencing() && !lost.is_empty() && self.meets(log, cache) {
            links.send(cx, member, ToMember::LostSpans(lost));
        }
    }

    /// Returns whether it has given up on any more positions.
    pub(crate) fn review(
        &mut self,
        cx: &mut Context,
        membership: &Membership,
        gossip: &GossipState,
        log: &IndexedLog,
        duty: Duty,
        hub: &Hub,
    ) -> bool {
        let parked = hub.members.values().filter_map(|member| match &member.subscription {
            Subscription::Parked(parked) => Some((&parked.vector, &parked.witnesses[..])),
            _ => None,
        });
        let (mut absent, mut lost) = (BTreeMap::new(), VersionVector::default());
        let (awaited_before, mut named) = (self.awaited.clone(), VersionVector::default());
        for (needs, witnesses) in parked.filter(|_| duty.is_sequencing()) {
            named.merge(needs);
            if self.meets(log, needs) || witnesses.iter().any(|&witness| hub.may_yet_bring(membership, witness)) {
                continue;
            }
            let grace = if witnesses.len() >= COPIES { GRACE } else { LONG_GRACE };
            for (stream, n) in needs
                .beyond(log.vector())
                .iter()
                .filter(|&(stream, _)| !is_on_its_way(gossip, hub, membership, log, stream))
            {
                let absence = *self.absent.get(&stream).unwrap_or(&Absence { since: cx.now, contacts: 0 });
                absent.insert(stream, absence);
                self.awaited.raise(stream, n);
                if cx.now - absence.since >= grace && absence.contacts >= LEAST_CONTACTS {
                    lost.raise(stream, n);
                }
            }
        }
        // The wait goes on while the member that named a stream is switched off.
        absent.extend(self.absent.iter().filter(|&(&stream, _)| {
            let known = log.known(stream).max(self.vector.get(stream));
            (named.get(stream)..self.awaited.get(stream)).contains(&known)
                && !is_on_its_way(gossip, hub, membership, log, stream)
        }));
        self.awaited.retain(|stream, _| absent.contains_key(&stream));
        if self.awaited != awaited_before {
            waits::store(cx, AWAITED, Some(&self.awaited));
        }
        if absent != self.absent || !lost.is_empty() {
            self.absent = absent;
            self.vector.merge(&lost);
            cx.disk.save(Table::State, KEY, self);
        }
        if !lost.is_empty() {
            tracing::warn!(streams = lost.len(), "updates that a member has shown seem lost with all their holders");
        }
        !lost.is_empty()
    }
}

impl Hub {
    /// A witness that is here would have brought it by now.
    fn may_yet_bring(&self, membership: &Membership, witness: DeviceId) -> bool {
        !membership.is_lost(witness) && self.members.values().all(|member| member.device != witness)
    }
}

/// Whether some receipt speaks of more of a stream than the log has.
fn is_on_its_way(gossip: &GossipState, hub: &Hub, membership: &Membership, log: &IndexedLog, stream: Stream) -> bool {
    let mut pledges = gossip.holdings().iter().filter(|&(&holder, _)| hub.may_yet_bring(membership, holder));
    pledges.any(|(_, holdings)| {
        holdings.within(stream).body_ranges().any(|body_range| body_range.span.last > log.known(stream))
    })
}
