//! Which of several clocks to believe.

use floodline_api::CLOCKS_AGREE_WITHIN_S;
use floodline_fleet::Role;
use floodline_record::Timestamp;
use serde::{Deserialize, Serialize};

use super::LONGEST_DOWNTIME_S;
use crate::Millis;

/// What a clock would have read when this device's running time was zero. It changes only when that clock is set or
/// this device is switched off, so two clocks can be compared however far apart they were measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Origin(i64);

impl Origin {
    pub fn of(wall: Timestamp, running: Millis) -> Self {
        Self(wall.0.saturating_sub_unsigned(running.as_seconds()))
    }

    pub fn since(self, other: Self) -> i64 {
        self.0.saturating_sub(other.0)
    }

    pub fn plus(self, seconds: i64) -> Self {
        Self(self.0.saturating_add(seconds))
    }

    pub fn agrees_with(self, other: Self) -> bool {
        self.0.abs_diff(other.0) <= CLOCKS_AGREE_WITHIN_S as u64
    }
}

#[derive(Clone, Copy)]
pub(super) struct Witness {
    pub origin: Origin,
    weight: usize,
}

impl Witness {
    /// A shelter's clock weighs double, since staff see it all day.
    pub fn clock(origin: Origin, role: Role) -> Self {
        Self { origin, weight: if role == Role::Shelter { 2 } else { 1 } }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Verdict {
    pub best: Origin,
    pub earliest: Origin,
    pub latest: Origin,
    /// How far the device's own clock is from the furthest rival that it does not outweigh.
    pub own_error_s: u64,
    /// A peer agrees with the device's own clock, and together they outweigh every rival.
    pub is_confirmed: bool,
}

impl Verdict {
    pub fn unopposed(own: Origin) -> Self {
        Self { best: own, earliest: own, latest: own, own_error_s: 0, is_confirmed: false }
    }
}

/// Witnesses that agree with the first of them.
struct Group {
    origin: Origin,
    count: usize,
    weight: usize,
}

/// The heaviest group gives the best estimate, and the device's own clock wins a tie. Every group that is as heavy or
/// as numerous widens the range. A witness that reads earlier than `floor` has no vote.
pub(super) fn decide(own: Witness, remembered: Origin, peers: impl Iterator<Item = Witness>, floor: Origin) -> Verdict {
    // The remembered time came from the device's own clock, so it can dispute that clock but not confirm it.
    let memory = (!remembered.agrees_with(own.origin)).then_some(Witness { origin: remembered, weight: 1 });
    let peers = Vec::from_iter(peers.filter(|peer| peer.origin >= floor));
    let mut groups = Vec::<Group>::new();
    for Witness { origin, weight } in [&own].into_iter().chain(&peers).chain(&memory).filter(|it| it.origin >= floor) {
        match groups.iter_mut().find(|group| group.origin.agrees_with(*origin)) {
            Some(group) => (group.count, group.weight) = (group.count + 1, group.weight + weight),
            None => groups.push(Group { origin: *origin, count: 1, weight: *weight }),
        }
    }
    let error_against = |origin: Origin| origin.since(own.origin).unsigned_abs();
    if own.origin < floor && peers.is_empty() {
        // Nothing has measured the time for which the device was switched off.
        let best = remembered.max(floor);
        let (latest, own_error_s) = (best.plus(LONGEST_DOWNTIME_S), error_against(best));
        return Verdict { best, earliest: best, latest, own_error_s, is_confirmed: false };
    }
    let leader = groups.iter().rev().max_by_key(|group| group.weight).expect("the own clock or a peer has a vote");
    let standing = || groups.iter().filter(|group| group.weight >= leader.weight || group.count >= leader.count);
    let ours = groups.iter().find(|group| group.origin == own.origin);
    let is_a_rival = |group: &&Group| {
        ours.is_none_or(|ours| group.weight >= ours.weight || (ours.count == 1 && group.origin.agrees_with(remembered)))
    };
    let own_error_s = groups.iter().filter(is_a_rival).map(|group| error_against(group.origin)).max().unwrap_or(0);
    Verdict {
        best: leader.origin,
        earliest: standing().map(|group| group.origin).fold(leader.origin, Origin::min),
        latest: standing().map(|group| group.origin).fold(leader.origin, Origin::max),
        own_error_s,
        is_confirmed: own_error_s == 0 && ours.is_some_and(|ours| ours.count > 1),
    }
}
