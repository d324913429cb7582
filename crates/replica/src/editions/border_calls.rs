//! How often border carriers call at a publisher.
//!
//! A district's news must reach its publisher before it can leave, so the publisher should be where the carriers call.
//! Whoever drew the map may not have known that, and roads change. Each listed publisher therefore announces a coarse *level*
//! of calls, and the highest level ranks first. See journal/full-passes.md.

use std::collections::VecDeque;

use floodline_disk::{Disk, Table};
use serde::{Deserialize, Serialize};

use crate::Millis;
use crate::storage::rows::Rows;

const KEY: &[u8] = b"border calls";
/// Calls are counted over this long, so that one day of bad weather does not move a district's publisher.
const COUNTED_FOR: Millis = Millis::hours(72);
/// A convoy, or a link that keeps dropping, is one call.
const CALLS_APART: Millis = Millis::hours(1);
/// Level 1 takes this many calls, and each further level twice as many. A change of publisher sends about a day of the
/// district's news twice, which one call a day does not repay.
const LEAST_CALLS: usize = 4;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct BorderCalls {
    calls: VecDeque<Millis>,
    level: u8,
}

fn level_of(calls: usize) -> u8 {
    (calls / LEAST_CALLS).checked_ilog2().map_or(0, |doublings| doublings as u8 + 1)
}

impl BorderCalls {
    pub fn open(disk: &dyn Disk) -> Self {
        disk.load(Table::State, KEY).unwrap_or_default()
    }

    pub fn level(&self) -> u8 {
        self.level
    }

    /// Brings the level up to date. `is_called` says whether a link to another district is open.
    pub fn review(&mut self, disk: &mut dyn Disk, now: Millis, is_called: bool) {
        let expired = self.calls.iter().take_while(|&&then| now - then >= COUNTED_FOR).count();
        let is_new = is_called && self.calls.back().is_none_or(|&last| now - last >= CALLS_APART);
        if expired > 0 || is_new {
            self.calls.drain(..expired);
            self.calls.extend(is_new.then_some(now));
            // A level is kept until the calls have halved, since every change is announced to the whole fleet.
            self.level = self.level.clamp(level_of(self.calls.len()), level_of(2 * self.calls.len()));
            disk.save(Table::State, KEY, self);
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;

    use super::*;

    /// The levels that are announced in twenty days, with a restart every hour.
    fn levels(is_called: impl Fn(u64) -> bool) -> Vec<u8> {
        let mut disk = MemoryDisk::new(1 << 20);
        let mut levels = Vec::from_iter((0..20 * 24).map(|hour| {
            let mut calls = BorderCalls::open(&disk);
            calls.review(&mut disk, Millis::hours(hour), is_called(hour));
            calls.level()
        }));
        levels.dedup();
        levels
    }

    #[test]
    fn a_level_follows_the_road_and_does_not_flap_at_a_threshold() {
        assert_eq!(levels(|hour| hour % 24 == 0), [0]);
        assert_eq!(levels(|hour| hour % 20 == 0), [0, 1]);
        assert_eq!(levels(|hour| hour % 6 == 0 && hour < 200), [0, 1, 2, 1, 0]);
    }
}
