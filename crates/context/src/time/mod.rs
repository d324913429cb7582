//! The device's one estimate of the time of day, from its own clock, its peers' clocks and the time that it remembers.
//!
//! Ages, expiry and the order of news use the estimate. Writes are still stamped by the device's own clock, and
//! [`ClockDoubts`] tells readers how far those stamps may be out. Nothing here decides what a replica keeps.

mod doubts;
#[cfg(test)]
mod tests;
mod vote;

use std::collections::BTreeMap;

use floodline_api::{CLOCKS_AGREE_WITHIN_S, TimeEstimate};
use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::{DeviceId, Timestamp};
use serde::{Deserialize, Serialize};

pub use self::doubts::ClockDoubts;
use self::vote::{Origin, Verdict, Witness};
use crate::Millis;
use crate::rows::Rows;
use crate::trailing::Trailing;

/// The row with the running time, followed by what was known of the time of day at that moment.
pub const CLOCK: &[u8] = b"clock";
/// The coordinator's computer may have been in the wrong time zone when it founded the fleet.
pub const FOUNDING_SLACK_S: i64 = 26 * 3600;
/// A clock that says that its device was switched off for longer than this is doubted until a peer agrees with it.
const LONGEST_DOWNTIME_S: i64 = 30 * 86_400;
/// A peer's clock may have been set since it was measured, so an older measurement is dropped.
const MEASUREMENTS_LAST: Millis = Millis::hours(7 * 24);
const MAX_MEASUREMENTS: usize = 16;
/// The vote is taken again when the device's own clock has moved this far against its running time.
const JUMP_S: u64 = 60;

/// What a device tells a peer of its clock when they meet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReading {
    wall: Timestamp,
    /// The clock disagrees with the time that its device remembers. It can then confirm a clock, but not dispute one.
    has_jumped: bool,
}

struct Measurement {
    clock: Witness,
    has_jumped: bool,
    at: Millis,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Saved {
    own: Origin,
    /// The last time that nothing disputed, carried forward by running time and by believable downtime.
    remembered: Origin,
    /// The number of the device's latest write when a peer last confirmed its clock.
    confirmed_seq: u32,
}

pub struct Timekeeper {
    role: Role,
    /// No right clock reads earlier than this.
    not_before: i64,
    wall: Timestamp,
    running: Millis,
    state: Saved,
    peers: BTreeMap<DeviceId, Measurement>,
    verdict: Verdict,
}

impl Timekeeper {
    pub fn open(disk: &dyn Disk, role: Role, founded: Timestamp, running: Millis, wall: Timestamp) -> Self {
        let own = Origin::of(wall, running);
        let saved = disk.load(Table::State, CLOCK).and_then(|(_, saved): (Millis, Trailing<Saved>)| saved.0);
        let saved = saved.unwrap_or(Saved { own, remembered: own, confirmed_seq: 0 });
        let downtime = Some(own.since(saved.own)).filter(|gap| (0..=LONGEST_DOWNTIME_S).contains(gap));
        let mut keeper = Self {
            role,
            not_before: founded.0.saturating_sub(FOUNDING_SLACK_S),
            wall,
            running,
            state: Saved { own, remembered: saved.remembered.plus(downtime.unwrap_or(0)), ..saved },
            peers: BTreeMap::new(),
            verdict: Verdict::unopposed(own),
        };
        keeper.review();
        keeper
    }

    /// Saves the running time as of the last tick, with the estimate.
    pub fn save(&self, disk: &mut dyn Disk) {
        disk.save(Table::State, CLOCK, &(self.running, Trailing(Some(self.state))));
    }

    pub fn tick(&mut self, running: Millis, wall: Timestamp) {
        (self.running, self.wall) = (running, wall);
        let measured = self.peers.len();
        self.peers.retain(|_, measurement| running - measurement.at < MEASUREMENTS_LAST);
        if self.peers.len() < measured || Origin::of(wall, running).since(self.state.own).unsigned_abs() > JUMP_S {
            self.review();
        }
    }

    pub fn reading(&self) -> ClockReading {
        ClockReading { wall: self.wall, has_jumped: !self.state.own.agrees_with(self.state.remembered) }
    }

    /// Takes note of a peer's clock, in place of any earlier measurement of it.
    pub fn measure(&mut self, peer: DeviceId, role: Role, ClockReading { wall, has_jumped }: ClockReading) {
        let clock = Witness::clock(Origin::of(wall, self.running), role);
        self.peers.insert(peer, Measurement { clock, has_jumped, at: self.running });
        if self.peers.len() > MAX_MEASUREMENTS
            && let Some((&oldest, _)) = self.peers.iter().min_by_key(|(_, it)| it.at)
        {
            self.peers.remove(&oldest);
        }
        self.review();
    }

    pub fn estimate(&self) -> TimeEstimate {
        let Verdict { best, earliest, latest, .. } = self.verdict;
        let at = |origin: Origin| self.wall.0.saturating_add(origin.since(self.state.own));
        TimeEstimate { clock: self.wall.0, best: at(best), earliest: at(earliest), latest: at(latest) }
    }

    /// What the device must now publish about its own stamps, if that is not what it has `published`.
    /// `latest_seq` is the number of its latest write.
    pub fn revise(&mut self, published: Option<&ClockDoubts>, latest_seq: u32) -> Option<ClockDoubts> {
        if self.verdict.is_confirmed {
            self.state.confirmed_seq = latest_seq;
            return published?.ended_at(latest_seq);
        }
        let (first, seconds) = (self.state.confirmed_seq.saturating_add(1), self.verdict.own_error_s);
        if seconds <= CLOCKS_AGREE_WITHIN_S as u64 || latest_seq < first {
            return None;
        }
        published.unwrap_or(&ClockDoubts::default()).raised_from(first, seconds)
    }

    fn review(&mut self) {
        let own = Origin::of(self.wall, self.running);
        let floor = Origin::of(Timestamp(self.not_before), self.running);
        let counts = |it: &&Measurement| !it.has_jumped || it.clock.origin.agrees_with(own);
        let peers = self.peers.values().filter(counts).map(|it| it.clock);
        self.verdict = vote::decide(Witness::clock(own, self.role), self.state.remembered, peers, floor);
        self.state.own = own;
        if self.verdict.earliest == self.verdict.latest {
            self.state.remembered = self.verdict.best;
        }
    }
}
