//! Thin links: slow links between two shelters that are always up, such as LoRa, HF radio or a satellite messenger.
//!
//! The host opens one and declares its [`LinkClass`]. No beacon crosses it, and it plays no part in custody. It carries
//! summaries in order, and then asks and the bodies that somebody is waiting for. Vehicles bring everything else.
//! See journal/thin-links.md.

mod batch;
#[cfg(test)]
mod fault_tests;
pub(crate) mod neighbours;
mod pacer;
#[cfg(test)]
mod resuming_tests;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub(crate) use self::batch::{Batch, SealPace};
pub(crate) use self::pacer::{Debts, Pacer};
use crate::Millis;

const SECONDS_PER_DAY: u64 = 24 * 60 * 60;
/// The opening messages list every stream and every notice. This allows for a few thousand of them.
const GREETING_BYTES: u64 = 32 << 10;
/// A frame takes about this long to cross, which is how long a short message may have to wait behind it.
const FRAME_SECONDS: u64 = 8;
/// A frame costs about 22 bytes, so smaller ones than this would waste over a tenth of the link.
const LEAST_FRAME_BYTES: u64 = 256;
/// Every shelter's segments cross every link of a chain, and a segment has up to 2 KB of signatures. If the link can carry
/// this much for each shelter between two seals, signatures take at most an eighth of it.
const BYTES_PER_SEAL: u64 = 16 << 10;
/// Vehicles carry the same segments, so even a fast link must not make them tiny. A vehicle comes every few hours and
/// causes a seal, so a longer interval would save nothing.
const SEAL_EVERY: (Millis, Millis) = (Millis::minutes(60), Millis::hours(5));

/// What a thin link can carry. Both figures count the two directions together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkClass {
    pub bits_per_s: u32,
    pub bytes_per_day: Option<u64>,
}

impl LinkClass {
    /// The bits a second that may be used. A daily budget is spread evenly over the day, so it is only a lower rate.
    pub fn usable_bits_per_s(self) -> u64 {
        let budgeted = self.bytes_per_day.map_or(u64::MAX, |bytes| bytes / (SECONDS_PER_DAY / 8));
        budgeted.min(self.bits_per_s.into())
    }

    /// How long that many bytes take to cross. Every other figure of a thin link follows from this.
    pub(crate) fn time_for(self, bytes: u64) -> Millis {
        Millis(bytes.saturating_mul(8000).div_ceil(self.usable_bits_per_s().max(1)))
    }

    pub(crate) fn greeting_time(self) -> Millis {
        self.time_for(GREETING_BYTES)
    }

    pub(crate) fn frame_bytes(self) -> usize {
        (self.usable_bits_per_s() * FRAME_SECONDS / 8).max(LEAST_FRAME_BYTES) as usize
    }

    pub(crate) fn seal_every(self, shelters: usize) -> Millis {
        self.time_for(BYTES_PER_SEAL * shelters as u64).clamp(SEAL_EVERY.0, SEAL_EVERY.1)
    }
}
