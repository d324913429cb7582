//! Which updates a log has had, by writer, so that one with several positions is applied once.
//!
//! Every start of every device makes a writer, so a handheld forgets the old ones. Numbers go on counting from
//! one writer of a device to the next, so one number for each device says which updates it can still be sure of.
//! Of the rest it never guesses: it gives up its copy of their record, and a shelter sends another.

use std::collections::BTreeMap;

use floodline_context::version::{HighWaterMarks, Prefixes};
use floodline_record::{DeviceId, UpdateId, Writer};
use serde::{Deserialize, Serialize};

/// How many of each device's latest writers a handheld remembers below its floor.
const REMEMBERED: usize = 8;
/// In a fleet of over 8,000 devices it remembers fewer of each, down to two, to keep to about this many.
const REMEMBERED_IN_ALL: usize = 1 << 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Writers {
    pub heads: HighWaterMarks,
    /// For each device, the highest number that a forgotten writer had reached.
    horizons: Prefixes<DeviceId>,
}

impl Writers {
    /// Whether this may be a forgotten writer's update. If not, `heads` tells whether the log has had it.
    pub fn is_unsure_of(&self, id: UpdateId) -> bool {
        id.seq <= self.horizons.get(id.writer.device) && !self.heads.has(id)
    }

    pub fn has_forgotten_any(&self) -> bool {
        !self.horizons.is_empty()
    }

    pub fn may_have(&self, id: UpdateId) -> bool {
        self.heads.has(id) || self.is_unsure_of(id)
    }

    /// For each device, a number that none of its updates here is above.
    pub fn highest(&self) -> Prefixes<DeviceId> {
        let mut highest = self.horizons.clone();
        self.heads.iter().for_each(|(writer, seq)| highest.raise(writer.device, seq));
        highest
    }

    pub fn merge(&mut self, other: &Self) {
        self.heads.merge(&other.heads);
        self.horizons.merge(&other.horizons);
    }

    /// Forgets all but each other device's latest writers, here and in `whole`, which includes these. Those are its writers
    /// with the highest numbers, and the one that `came_last`, since a device that has lost its disk goes on from a low number.
    pub fn forget_old(&mut self, whole: &mut Self, own: DeviceId, came_last: &BTreeMap<DeviceId, Writer>) {
        let mut lasts: Vec<_> = self.heads.lasts().collect();
        lasts.retain(|last| last.writer.device != own);
        let came_earlier = |writer: Writer| came_last.get(&writer.device) != Some(&writer);
        lasts.sort_by_key(|last| (last.writer.device, came_earlier(last.writer), std::cmp::Reverse(last.seq)));
        let devices = lasts.chunk_by(|one, next| one.writer.device == next.writer.device);
        let remembered = (REMEMBERED_IN_ALL / devices.clone().count().max(1)).clamp(2, REMEMBERED);
        let old: HighWaterMarks =
            devices.flat_map(|lasts| lasts.iter().skip(remembered)).map(|id| (id.writer, id.seq)).collect();
        for writers in [self, whole] {
            old.iter().for_each(|(writer, seq)| writers.horizons.raise(writer.device, seq));
            writers.heads.retain(|writer, seq| seq > old.get(writer));
        }
    }
}
