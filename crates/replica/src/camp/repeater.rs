//! When a member acts as a repeater for its hub.
//!
//! A repeater sends its hub's beacon as its own, and whoever dials it is put through to the hub (`link/tunnel.rs`). So a
//! camp has one hub however many hops wide it is, and a vehicle that hears any phone reaches that hub.
//!
//! Beacons cost every listener, so a member repeats only while it has a reason to:
//!
//! - Somebody is linked through it.
//! - It hears a vehicle or a hub that has no link to its own hub. That one's beacon says so once it has, which stops
//!   the other members from starting.
//! - It hears a revoked hub that its own does not, whose members have to be told.
//! - Its camp is too small to put a write on three disks.
//! - It hears a member of a hub that has no link to its own. Every member announces its [`HubTag`] for that purpose.
//! - It has just joined, or has long been quiet.

use floodline_fleet::Role;
use rand_chacha::rand_core::RngCore;

use crate::camp::beacon::Beacon;
use crate::camp::discovery::{Hearing, Neighbour};
use crate::camp::election::Duty;
use crate::context::Context;
use crate::custody::copies::FRESH_FOR;
use crate::hub::PARKED_AFTER;
use crate::link::{LOCAL, Links, Tunnels};
use crate::log::indexed::IndexedLog;
use crate::member::Outbox;
use crate::membership::Membership;
use crate::timers::Timer;
use crate::{Action, Address, HubTag, Millis};

/// A relayed beacon goes no further, so that a loop of relays dies out.
const MAX_HOPS: u8 = 16;
/// A neighbour that can hear the hub is left to dial it for this long, and for a random part of the second span.
const FIRST_CALL: (Millis, Millis) = (Millis(500), Millis(1000));
/// A call lasts this long. If the neighbour is still not served, the next comes after a pause that doubles.
const CALL_FOR: Millis = Millis::seconds(8);
const CALL_AGAIN: (Millis, Millis) = (Millis::seconds(5), Millis::minutes(10));
/// The longest pause for a neighbour that cannot put a write on three disks without this camp. It may have been hung
/// during the earlier calls, and may write as soon as it wakes.
const CALL_NEEDY_AGAIN: Millis = Millis::minutes(1);
/// With more repeaters than this in earshot, a member is ever less likely to add to them.
const ENOUGH_REPEATERS: u64 = 3;
/// An announcement lasts this long.
const ANNOUNCE_FOR: Millis = Millis::seconds(3);
/// The pause before a member's first announcement, and how much longer each later one is.
const FIRST_ANNOUNCEMENT: Millis = Millis::seconds(8);
const ANNOUNCEMENT_BACKOFF: u64 = 8;
/// The longest pause under a handheld hub, and under a shelter, which others are more likely to be looking for.
const LONGEST_QUIET: (Millis, Millis) = (Millis::hours(2), Millis::hours(24));
/// Two hubs are left to find each other for this long, and for a random part of it again, before their members act.
const STRANGER_WAIT: Millis = Millis::seconds(10);
/// While a member of an unlinked hub is heard, announcements are this far apart.
const STRANGER_AGAIN: Millis = Millis::minutes(3);
/// A hub that takes longer than this to answer may be asleep, and a vehicle's pass cannot wait for it.
pub(crate) const HUB_ANSWERS_WITHIN: Millis = Millis::seconds(1);

/// When a neighbour that has no link to the hub is next called, and how often it has been.
#[derive(Clone, Copy)]
pub(crate) struct Call {
    at: Millis,
    count: u32,
}

impl Call {
    /// Whether a whole pause has passed since the first call that came with a dial.
    pub fn is_in_vain(self) -> bool {
        self.count > 2
    }
}

#[derive(Default)]
pub(crate) struct Repeating {
    until: Millis,
    /// When the next announcement is due, and the pause that it follows.
    announcement: Option<(Millis, Millis)>,
    /// When the next one is due for the sake of another hub's member.
    for_stranger: Option<Millis>,
}

fn is_unserved(other: &Beacon, hub: &Beacon) -> bool {
    other.device != hub.device && !other.linked.contains(&hub.device) && !hub.linked.contains(&other.device)
}

fn random_part_of(cx: &mut Context, span: Millis) -> Millis {
    Millis(cx.rng.next_u64() % span.0.max(1))
}

impl Repeating {
    fn repeat_for(&mut self, now: Millis, span: Millis) {
        self.until = self.until.max(now + span);
    }

    fn announce_if_due(&mut self, cx: &mut Context, hub: &Beacon) {
        let pause = match self.announcement {
            None => FIRST_ANNOUNCEMENT,
            Some((due, _)) if cx.now < due => return cx.timers.set(Timer::Duty, due),
            Some((_, pause)) => {
                self.repeat_for(cx.now, ANNOUNCE_FOR);
                match hub.role {
                    Role::Shelter => LONGEST_QUIET.1,
                    _ => Millis(pause.0 * ANNOUNCEMENT_BACKOFF).min(LONGEST_QUIET.0),
                }
            }
        };
        let due = cx.now + Millis(pause.0 / 2) + random_part_of(cx, pause);
        self.announcement = Some((due, pause));
        cx.timers.set(Timer::Duty, due);
    }

    pub(crate) fn repeated_beacon(
        &self,
        now: Millis,
        membership: &Membership,
        duty: Duty,
        hearing: &Hearing,
        links: &Links,
        tunnels: &Tunnels,
    ) -> Option<Beacon> {
        let hub = hearing.repeatable(duty, links)?;
        let shuns = hearing.revoked_in_range(membership).filter(|it| it.attended).map(|it| it.device).or(hub.shuns);
        let is_needed = hub.short_handed || shuns != hub.shuns || now < self.until || tunnels.has_pipes();
        is_needed.then(|| Beacon { hops: hub.hops + 1, shuns, ..hub.clone() })
    }

    fn announce_to_strangers(
        &mut self,
        cx: &mut Context,
        membership: &Membership,
        duty: Duty,
        hearing: &Hearing,
        links: &Links,
    ) {
        if !hearing.hears_another_hubs_member(membership, duty, links) {
            self.for_stranger = None;
            return;
        }
        let due = match self.for_stranger {
            None => cx.now + STRANGER_WAIT + random_part_of(cx, STRANGER_WAIT),
            Some(due) if cx.now < due => due,
            Some(_) => {
                self.repeat_for(cx.now, ANNOUNCE_FOR);
                cx.now + STRANGER_AGAIN
            }
        };
        self.for_stranger = Some(due);
        cx.timers.set(Timer::Duty, due);
    }

    /// Offers a neighbour the way to the hub. Returns when to do so again, and whether to dial it for the hub.
    fn call(
        &mut self,
        cx: &mut Context,
        membership: &Membership,
        hearing: &Hearing,
        address: Address,
        count: u32,
        hub: &Beacon,
    ) -> (Call, bool) {
        let repeaters =
            hearing.audible(membership).filter(|(_, it)| it.beacon.device == hub.device && it.beacon.hops > 0).count();
        // The other repeaters cannot reach a neighbour that only this device lists.
        let is_listed = hearing.listed.contains(&address);
        if cx.rng.next_u64() % (repeaters as u64 + 1) > ENOUGH_REPEATERS && !is_listed {
            return (Call { at: cx.now + FIRST_CALL.1 + random_part_of(cx, CALL_AGAIN.0), count }, false);
        }
        self.repeat_for(cx.now, CALL_FOR);
        // If the neighbour is a repeater too, neither hub can hear the other's beacon, so one of the two must dial.
        let is_ours_to_dial = |heard: &Neighbour| heard.beacon.hops > 0 && heard.beacon.device < hub.device;
        let must_dial = count > 0 && (is_listed || hearing.neighbours.get(&address).is_some_and(is_ours_to_dial));
        let is_needy = |heard: &Neighbour| is_listed || heard.beacon.short_handed || heard.beacon.role.is_vehicle();
        let longest =
            if hearing.neighbours.get(&address).is_some_and(is_needy) { CALL_NEEDY_AGAIN } else { CALL_AGAIN.1 };
        let pause = Millis(CALL_AGAIN.0.0 << count.min(16)).min(longest);
        (Call { at: cx.now + pause + random_part_of(cx, FIRST_CALL.1), count: count + 1 }, must_dial)
    }

    pub(crate) fn stop(&mut self, cx: &mut Context, hearing: &mut Hearing, links: &mut Links, tunnels: &mut Tunnels) {
        tunnels.close_pipes(cx, links);
        *self = Self::default();
        hearing.neighbours.values_mut().for_each(|heard| heard.call = None);
    }

    pub(crate) fn review(
        &mut self,
        cx: &mut Context,
        membership: &Membership,
        duty: Duty,
        hearing: &mut Hearing,
        links: &mut Links,
        tunnels: &mut Tunnels,
    ) {
        let Some(hub) = hearing.repeatable(duty, links).cloned() else { return };
        self.announce_if_due(cx, &hub);
        self.announce_to_strangers(cx, membership, duty, hearing, links);
        let unserved = hearing.audible(membership).filter(|(_, heard)| is_unserved(&heard.beacon, &hub));
        let unserved: Vec<_> = unserved.map(|(address, heard)| (address, heard.call)).collect();
        hearing.neighbours.values_mut().for_each(|heard| heard.call = None);
        for (address, call) in unserved {
            let call = match call {
                None => Call { at: cx.now + FIRST_CALL.0 + random_part_of(cx, FIRST_CALL.1), count: 0 },
                Some(call) if call.at <= cx.now => {
                    // The neighbour may have no link to the hub because the hub has hung.
                    links.check_on_hub(cx);
                    let (next, must_dial) = self.call(cx, membership, hearing, address, call.count, &hub);
                    if must_dial {
                        let callee = hearing.neighbours.get(&address).map(|heard| heard.beacon.device);
                        tunnels.dial_for_hub(cx, links, address, callee);
                    }
                    next
                }
                Some(call) => call,
            };
            cx.timers.set(Timer::Duty, call.at);
            hearing.neighbours.entry(address).and_modify(|heard| heard.call = Some(call));
        }
        if cx.now < self.until {
            cx.timers.set(Timer::Duty, self.until);
        }
        if let Some(late) = links.upstream.and_then(|link| links.silent_from(link, HUB_ANSWERS_WITHIN))
            && cx.now < late
        {
            cx.timers.set(Timer::Duty, late);
        }
    }
}

/// While writes are fresh, the silence may only be a crowded radio, and sending them twice would crowd it more. A
/// vehicle that is parked will still be here afterwards.
fn can_wait_for_hub(now: Millis, hearing: &Hearing, membership: &Membership, outbox: &Outbox) -> bool {
    let mut vehicles = hearing.audible(membership).filter(|(_, heard)| heard.beacon.role.is_vehicle());
    vehicles.all(|(_, heard)| now - heard.since >= PARKED_AFTER)
        && outbox.writes().any(|own| own.made.is_some_and(|made| now - made < FRESH_FOR))
}

impl Hearing {
    /// The beacon of the hub that this device could put others through to.
    fn repeatable(&self, duty: Duty, links: &Links) -> Option<&Beacon> {
        duty.hub_beacon(self).filter(|hub| links.upstream.is_some_and(|link| link != LOCAL) && hub.hops < MAX_HOPS)
    }

    pub(crate) fn is_repeating(&self, duty: Duty, links: &Links) -> bool {
        self.repeatable(duty, links).is_some() && self.announced.as_ref().is_some_and(|beacon| beacon.hops > 0)
    }

    /// Whether some member in range has a hub that is neither this device's nor linked to it.
    pub(crate) fn hears_another_hubs_member(&self, membership: &Membership, duty: Duty, links: &Links) -> bool {
        let Some(hub) = self.repeatable(duty, links) else { return false };
        let is_known = |heard: &HubTag| {
            hub.linked.iter().chain([&hub.device]).any(|&known| HubTag::of(&membership.fleet, known) == *heard)
        };
        !self.memberships.iter().all(is_known)
    }

    pub(crate) fn announce_membership(&mut self, cx: &mut Context, membership: &Membership, duty: Duty, links: &Links) {
        let hub = self.repeatable(duty, links).map(|hub| hub.device);
        if std::mem::replace(&mut self.announced_hub, hub) != hub {
            cx.actions.push(Action::HubTag(hub.map(|hub| HubTag::of(&membership.fleet, hub))));
        }
    }
}

impl Duty {
    /// Whether this device has no hub, or one that is not answering, and so should give a vehicle what it has itself.
    pub(crate) fn is_without_hub(
        &self,
        now: Millis,
        membership: &Membership,
        outbox: &Outbox,
        hearing: &Hearing,
        links: &Links,
    ) -> bool {
        let is_absent = match *self {
            Duty::Searching { .. } => true,
            Duty::Member { link, .. } => {
                let is_late = links.get(&link).is_some_and(|it| !it.greeted && now - it.opened >= HUB_ANSWERS_WITHIN);
                is_late || links.is_silent(now, link, HUB_ANSWERS_WITHIN)
            }
            Duty::Hub | Duty::Carrier => false,
        };
        is_absent && !can_wait_for_hub(now, hearing, membership, outbox)
    }

    pub(crate) fn must_stand_in_for_hub(
        &self,
        now: Millis,
        membership: &Membership,
        log: &IndexedLog,
        outbox: &Outbox,
        hearing: &Hearing,
        links: &Links,
    ) -> bool {
        self.is_without_hub(now, membership, outbox, hearing, links)
            && (outbox.unplaced().next().is_some() || !log.vector().is_empty())
    }
}
