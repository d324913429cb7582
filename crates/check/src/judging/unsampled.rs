//! Whether a shelter lacks some of a device's past that is outside the sample.
//!
//! It says so only on evidence that a full history would have too, so a sample excuses no more than a full history does.

use std::collections::BTreeSet;
use std::time::Duration;

use floodline_api::{DeviceId, RecordId, UpdateId};
use foldhash::HashMap;

use crate::history::{Owed, Unsampled};

pub struct UnsampledPasts<'h> {
    unsampled: &'h Unsampled,
    /// For each record in some device's past, its updates and the rows that have them.
    updates: HashMap<RecordId, Vec<(UpdateId, u64)>>,
}

impl<'h> UnsampledPasts<'h> {
    pub fn new(unsampled: &'h Unsampled) -> Self {
        let owed = unsampled.pasts.values().flat_map(|past| past.keys());
        let mut updates: HashMap<_, _> = owed.map(|&(record, _)| (record, Vec::new())).collect();
        for (&row, summaries) in &unsampled.rows {
            for &(record, update) in summaries {
                updates.entry(record).and_modify(|updates| updates.push((update, row)));
            }
        }
        Self { unsampled, updates }
    }

    /// Something that `device` wrote or showed in the time `learnt`, and that had never been on the shelter's disk by `then`.
    pub fn find_lacking(
        &self,
        (device, learnt): (DeviceId, std::ops::Range<Duration>),
        (shelter, then): (DeviceId, Duration),
    ) -> Option<(RecordId, Owed)> {
        let (past, gains) = (self.unsampled.pasts.get(&device)?, self.unsampled.gains.get(&shelter)?);
        let is_lacking = |&(&(record, owed), shown): &(&(RecordId, Owed), &Duration)| {
            let held = self.updates[&record].iter().filter(|(_, row)| gains.get(row).is_some_and(|&at| at <= then));
            let mut held = held.map(|&(update, _)| update);
            // The edit that follows a read must not stand in for an update that the read showed.
            let came_later = |update: &UpdateId| {
                let written = past.get(&(record, Owed::Update(*update)));
                update.writer.device == device && *update != record && written.is_some_and(|at| at >= shown)
            };
            match owed {
                Owed::Update(update) => !held.any(|it| it == update),
                Owed::AtLeast(count) => BTreeSet::from_iter(held.filter(|it| !came_later(it))).len() < count as usize,
            }
        };
        past.iter().filter(|(_, at)| learnt.contains(at)).find(is_lacking).map(|(&owed, _)| owed)
    }
}
