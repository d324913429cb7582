//! The beacons that this device can hear, and how dialling each has gone.
//!
//! A beacon proves nothing. It may be a replay, its sender may have hung, or the radio may carry only one way. So an
//! address that has failed is *doubted*: it is still dialled now and then, but no decision waits for it.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{FailedLink, LinkFailure};
use floodline_fleet::Claims;
use floodline_record::DeviceId;

use crate::camp::beacon::{Beacon, Unreadable};
use crate::camp::election;
use crate::camp::election::Duty;
use crate::camp::repeater::Call;
use crate::context::Context;
use crate::link::fault::Fault;
use crate::link::{Link, Links};
use crate::membership::Membership;
use crate::timers::Timer;
use crate::{Action, Address, Heard, HubTag, LinkId, Millis, Release};

/// Bounds the work and memory that a crowd of beacons can cause.
const MAX_HEARD: usize = 256;
/// An address that has failed this often in a row is doubted.
const MAX_FAILURES: u32 = 4;
/// A dial that has had no answer in this long is not counted on. If it then fails, its address is doubted at once.
pub(crate) const ANSWER_WITHIN: Millis = Millis::seconds(3);
/// A link that lasts this long was no failure.
const SOUND_AFTER: Millis = Millis::seconds(5);
/// The wait before dialling a doubted device that answers and then hangs up, and at most, one that does not answer.
const AFTER_REFUSAL: Millis = Millis::seconds(60);
const AFTER_SILENCE: Millis = Millis::seconds(30);
/// A vehicle is often heard before it can be reached, and its pass is short. So it is tried every second, this often.
const PASSING_TRIES: u32 = 60;
/// Of two hubs, the one with the lower number dials too if no link has come in this long: it may be behind NAT. It is
/// longer than a dial is given to connect.
pub(crate) const SECOND_DIALLER_WAITS: Millis = Millis::seconds(5);
/// A device that is still wanted has been dialled again by then, even after a refusal.
const REPORT_FAILURE_FOR: Millis = Millis::seconds(90);

/// How a dial went wrong.
#[derive(Clone, Copy)]
struct Failure {
    at: Millis,
    was_answered: bool,
    /// Why this device hung up, if it did.
    fault: Option<Fault>,
}

pub(crate) struct Neighbour {
    pub beacon: Beacon,
    pub since: Millis,
    failures: u32,
    last_failure: Option<Failure>,
    pub next_try: Millis,
    /// While its sender has no link to this member's hub.
    pub call: Option<Call>,
}

impl Neighbour {
    pub fn is_doubted(&self) -> bool {
        self.failures >= MAX_FAILURES
    }

    pub fn has_failed(&self) -> bool {
        self.failures > 0
    }
}

#[derive(Default)]
pub(crate) struct Hearing {
    pub neighbours: BTreeMap<Address, Neighbour>,
    /// The devices in range that this program cannot link to, each with its wire version.
    other_versions: BTreeSet<(DeviceId, u8)>,
    /// The neighbours that this device's settings list. It dials those whatever its duty.
    pub listed: BTreeSet<Address>,
    /// The day's budget for links to a headquarters is spent.
    pub ignores_headquarters: bool,
    pub announced: Option<Beacon>,
    /// Those that devices in range have announced.
    pub memberships: BTreeSet<HubTag>,
    /// The hub whose membership this device announces.
    pub announced_hub: Option<DeviceId>,
}

impl Hearing {
    /// A link has ended. Decides when to dial its other end again.
    pub fn note_outcome(&mut self, link: &Link, me: &Claims, now: Millis) {
        let Some(address) = link.address else {
            let peer = link.certified.filter(|&(peer, role)| link.is_far() && (me.device < peer || role.is_vehicle()));
            let peer = peer.map(|(peer, _)| peer);
            let is_peer = |heard: &&mut Neighbour| Some(heard.beacon.device) == peer && heard.beacon.hops == 0;
            for heard in self.neighbours.values_mut().filter(is_peer).filter(|_| !me.role.is_vehicle()) {
                heard.next_try = heard.next_try.max(now + SECOND_DIALLER_WAITS);
            }
            return;
        };
        let Some(heard) = self.neighbours.get_mut(&address) else { return };
        let (lasted, was_answered) = (now - link.opened, link.certified.is_some());
        heard.failures = match heard.failures {
            _ if link.peer.is_some() && lasted >= SOUND_AFTER => 0,
            failures if !was_answered && lasted >= ANSWER_WITHIN => MAX_FAILURES.max(failures + 1),
            failures => failures + 1,
        };
        heard.last_failure = (!link.greeted || link.fault.is_some()).then_some(Failure {
            at: now,
            was_answered: link.received > 0,
            fault: link.fault,
        });
        let is_passing = (me.role.is_vehicle() || heard.beacon.role.is_vehicle()) && heard.failures < PASSING_TRIES;
        let wait = match heard.failures.checked_sub(MAX_FAILURES) {
            None => Millis(u64::from(heard.failures) * 500),
            Some(_) if was_answered => AFTER_REFUSAL,
            Some(_) if is_passing => Millis::seconds(1),
            Some(more) => Millis::seconds(1 << more.min(8)).min(AFTER_SILENCE),
        };
        heard.next_try = now + wait;
    }

    /// The devices in range that this one keeps failing to link to, apart from those that are `linked` some other way.
    pub fn failed_links(&self, now: Millis, membership: &Membership, linked: &BTreeSet<DeviceId>) -> Vec<FailedLink> {
        let mut latest = BTreeMap::new();
        for heard in self.neighbours.values().filter(|it| it.is_doubted() && !linked.contains(&it.beacon.device)) {
            let failure = heard.last_failure.filter(|failure| now - failure.at < REPORT_FAILURE_FOR);
            latest.extend(failure.map(|failure| (heard.beacon.device, failure)));
        }
        let dialled = latest.into_iter().map(|(device, failure)| {
            let (cause, detail) = match failure.fault {
                _ if !failure.was_answered => (LinkFailure::NoConnection, None),
                Some(fault) => (LinkFailure::Dropped, Some(fault.to_string())),
                None => (LinkFailure::Refused, None),
            };
            FailedLink { peer: Some(membership.name(device)), cause, detail }
        });
        let unreadable = self.other_versions.iter().map(|&(device, version)| FailedLink {
            peer: Some(membership.name(device)),
            cause: LinkFailure::OtherVersion,
            detail: Some(format!("it speaks wire version {version}, from before release 0.3.0")),
        });
        let listed = self.listed.iter().filter_map(|address| self.neighbours.get(address));
        let for_hub = listed.filter(|heard| heard.call.is_some_and(Call::is_in_vain)).map(|heard| FailedLink {
            peer: Some(membership.name(heard.beacon.device)),
            cause: LinkFailure::NoConnection,
            detail: None,
        });
        dialled.chain(for_hub).chain(unreadable).collect()
    }

    /// The neighbour that a link was dialled at, if its beacon is still heard.
    pub(crate) fn dialled_neighbour(&self, link: &Link) -> Option<&Neighbour> {
        self.neighbours.get(&link.address?)
    }

    /// The device at the other end of a link: the one that has proved itself, or the one that is about to.
    pub(crate) fn expected_peer(&self, now: Millis, link: &Link) -> Option<DeviceId> {
        let is_hopeful = |heard: &&Neighbour| !heard.has_failed() && now - link.opened < ANSWER_WITHIN;
        let dialled = || self.dialled_neighbour(link).filter(is_hopeful).map(|heard| heard.beacon.device);
        link.certified.map(|(device, _)| device).or_else(dialled)
    }

    /// How long a peer has been in range. Its beacon may have been heard under an earlier hub.
    pub(crate) fn stay(&self, now: Millis, links: &Links, id: LinkId) -> Millis {
        let Some(link) = links.get(&id) else { return Millis(0) };
        let is_its = |heard: &&Neighbour| link.peer.as_ref().is_some_and(|peer| peer.device == heard.beacon.device);
        now - self.neighbours.values().filter(is_its).map(|heard| heard.since).fold(link.opened, Millis::min)
    }

    /// The device has stopped answering, so every way to it is doubted.
    pub(crate) fn doubt(&mut self, device: DeviceId) {
        for heard in self.neighbours.values_mut().filter(|heard| heard.beacon.device == device) {
            heard.failures = heard.failures.max(MAX_FAILURES);
        }
    }

    /// The listed peers whose disks take no writes. They may be unable to dial this device, as when it is behind NAT.
    pub(crate) fn listed_givers(&self, membership: &Membership) -> impl Iterator<Item = (Address, &Neighbour)> {
        let listed = self.listed.iter().filter_map(|&address| Some((address, self.neighbours.get(&address)?)));
        listed.filter(|(_, heard)| heard.beacon.is_read_only && !membership.is_revoked(heard.beacon.device))
    }

    /// All but the revoked, and those whose disks take no writes.
    pub(crate) fn audible(&self, membership: &Membership) -> impl Iterator<Item = (Address, &Neighbour)> {
        let heard = self.neighbours.iter().map(|(&address, neighbour)| (address, neighbour));
        let is_ignored = |device| self.ignores_headquarters && membership.is_headquarters(device);
        heard.filter(move |(_, Neighbour { beacon, .. })| {
            !beacon.is_read_only && !membership.is_revoked(beacon.device) && !is_ignored(beacon.device)
        })
    }

    /// The beacon of a revoked device, if any is heard, and if possible of one that has members.
    pub fn revoked_in_range(&self, membership: &Membership) -> Option<&Beacon> {
        let heard = self.neighbours.values().map(|heard| &heard.beacon);
        heard.filter(|hub| membership.is_revoked(hub.device)).min_by_key(|hub| !hub.attended)
    }

    /// The hubs that this device could join. A camp keeps its own hub while it reaches a headquarters, since the link may
    /// fail at any moment, and each of its devices would download the same news.
    pub fn hubs(&self, membership: &Membership, me: &Claims) -> impl Iterator<Item = (Address, &Neighbour)> {
        let is_near = |hub: &Beacon| !membership.is_headquarters(hub.device) || hub.camp == me.camp;
        self.audible(membership)
            .filter(move |(_, heard)| heard.beacon.admits(me.role, me.camp) && is_near(&heard.beacon))
    }

    pub(crate) fn listen(
        &mut self,
        cx: &mut Context,
        me: DeviceId,
        membership: &Membership,
        duty: Duty,
        links: &Links,
        heard: Vec<Heard>,
    ) {
        let mut before = std::mem::take(&mut self.neighbours);
        let (mut beacons, versions_before) = (Vec::new(), std::mem::take(&mut self.other_versions));
        self.listed = heard.iter().filter(|it| it.is_listed).map(|it| it.address).collect();
        for Heard { address, beacon, .. } in heard {
            match Beacon::open(&membership.fleet, &beacon) {
                Ok(beacon) if beacon.device != me => beacons.push((address, beacon)),
                Err(Unreadable::OtherVersion(device, version)) => _ = self.other_versions.insert((device, version)),
                _ => {}
            }
        }
        cx.actions.extend(versions_before.difference(&self.other_versions).map(|&(device, _)| Action::Absent(device)));
        for &(device, version) in self.other_versions.difference(&versions_before) {
            tracing::warn!(device = device.0, "ignored a device in range: {}", Fault::Version(version));
            cx.actions.push(Action::Present { device, release: Release::OtherWire(version), is_unprotected: false });
        }
        // If there are too many, those in use stay, and repeaters are the first to go.
        beacons.sort_by_key(|(address, beacon)| (!links.is_dialling(*address), beacon.hops));
        for (address, beacon) in beacons.into_iter().take(MAX_HEARD) {
            if membership.is_headquarters(beacon.device) && beacon.hops == 0 {
                self.listed.insert(address);
            }
            let known = before.remove(&address).filter(|known| known.beacon.device == beacon.device);
            if known.is_none() && beacon.role.is_vehicle() && duty == Duty::Hub {
                // It is about to dial, and sealing can be done while it does.
                cx.timers.set(Timer::Seal, cx.now);
            }
            if known.as_ref().is_none_or(|known| known.beacon.short_handed != beacon.short_handed) {
                links.note_other_way_to(cx, beacon.device);
            }
            let neighbour = match known {
                Some(known) => Neighbour { beacon, ..known },
                None => {
                    Neighbour { beacon, since: cx.now, failures: 0, last_failure: None, next_try: cx.now, call: None }
                }
            };
            self.neighbours.insert(address, neighbour);
        }
        election::reconsider(cx);
    }
}
