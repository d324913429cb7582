//! Where the next retry key goes in the ring of recent ones.
//!
//! The ring's length suits the disk, whose capacity a person may change. So the ring stores where it has got to, and takes
//! on a new length only where it wraps around. Each key then leaves in its turn, and none early.

use floodline_disk::{Disk, Table};
use serde::{Deserialize, Serialize};

use crate::storage::rows::Rows;
use crate::storage::trailing::Trailing;

/// How many keys have been put in the ring, and then the [`Ring`]. A repair restarts the count of writes, but not this.
const KEY: &[u8] = b"count";

#[derive(Serialize, Deserialize)]
pub(super) struct Ring {
    #[serde(skip)]
    pub count: u64,
    next: u32,
    /// The length of the last whole lap. A key that leaves the ring has had at least so many later ones.
    pub lap: u32,
    /// How many answers have gone on to the pages of old ones.
    pub answers_kept: u64,
}

fn wanted_length(disk: &dyn Disk) -> u32 {
    (disk.capacity() / 8192).clamp(64, 1 << 20) as u32
}

fn slot_key(slot: u32) -> Vec<u8> {
    [&b"n"[..], &slot.to_be_bytes()].concat()
}

impl Ring {
    pub fn count(disk: &dyn Disk) -> u64 {
        disk.load(Table::Retries, KEY).unwrap_or_default()
    }

    pub fn load(disk: &dyn Disk) -> Self {
        let (count, Trailing(ring)) = disk.load(Table::Retries, KEY).unwrap_or((0, Trailing(None)));
        Self { count, ..ring.unwrap_or_else(|| Self::of_slots(disk, count)) }
    }

    /// Up to format 15 the row had only the count, and the slots that are in use say how long the ring was.
    fn of_slots(disk: &dyn Disk, count: u64) -> Self {
        let (mut used, mut most) = (0, wanted_length(disk));
        while used < most {
            let middle = used.midpoint(most);
            if disk.get(Table::Retries, &slot_key(middle)).is_some() { used = middle + 1 } else { most = middle }
        }
        let has_wrapped = used > 0 && (count > used.into() || used == wanted_length(disk));
        let next = if has_wrapped { (count % u64::from(used)) as u32 } else { used };
        Self { count, next, lap: used, answers_kept: 0 }
    }

    /// The key of the slot whose turn it is.
    pub fn slot(&self) -> Vec<u8> {
        slot_key(self.next)
    }

    /// That slot has been filled. If the ring has shrunk, the slots beyond its end keep their keys.
    pub fn advance(mut self, disk: &mut dyn Disk) {
        self.next += 1;
        if self.next >= wanted_length(disk) {
            (self.lap, self.next) = (self.next, 0);
        }
        disk.save(Table::Retries, KEY, &(self.count + 1, Trailing(Some(self))));
    }
}
