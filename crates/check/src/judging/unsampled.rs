//! Whether a shelter lacks some of a device's past that is outside the sample.
//!
//! It says so only on evidence that a full history would have too, so a sample excuses no more than a full history does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodline_api::{DeviceId, RecordId, UpdateId};
use foldhash::HashMap;

use super::ledger::digest;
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

    /// A past has all that each device learnt between `since` and `until`. This adds what the writers of those updates had.
    pub fn widen(&self, since: impl Fn(DeviceId) -> Duration, until: &mut BTreeMap<DeviceId, Duration>) {
        let mut left: BTreeSet<_> = until.keys().copied().collect();
        while let Some(device) = left.pop_first() {
            let learnt = since(device)..until[&device];
            let past = self.unsampled.pasts.get(&device).into_iter().flatten();
            for (key, _) in past.filter(|(_, at)| learnt.contains(at)) {
                if let (_, Owed::Update(UpdateId { writer, .. })) = *key
                    && let Some(written) = self.unsampled.pasts.get(&writer.device).and_then(|past| past.get(key))
                    && until.get(&writer.device) < Some(written)
                {
                    until.insert(writer.device, *written);
                    left.insert(writer.device);
                }
            }
        }
    }

    /// The versions of a record that some other shelter has had, and that have an update which is not in `held`.
    fn versions_beyond(&self, record: RecordId, held: &BTreeSet<UpdateId>) -> BTreeSet<Owed> {
        let mut versions = BTreeSet::new();
        for gains in self.unsampled.gains.values() {
            let gained = self.updates[&record].iter().filter_map(|(update, row)| Some((gains.get(row)?, *update)));
            let (mut had, mut sum, mut is_beyond) = (BTreeSet::new(), 0_u32, false);
            for (_, update) in BTreeSet::from_iter(gained) {
                if had.insert(update) {
                    sum = sum.wrapping_add(digest(update));
                    is_beyond |= !held.contains(&update);
                    versions.extend(is_beyond.then_some(Owed::Version(had.len() as u32, sum)));
                }
            }
        }
        versions
    }

    /// Something that `device` wrote or showed in the time `learnt`, and that had never been on the shelter's disk by `then`.
    pub fn find_lacking(
        &self,
        (device, learnt): (DeviceId, std::ops::Range<Duration>),
        (shelter, then): (DeviceId, Duration),
    ) -> Option<(RecordId, Owed)> {
        let (past, gains) = (self.unsampled.pasts.get(&device)?, self.unsampled.gains.get(&shelter)?);
        let mut beyond = BTreeMap::new();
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
                Owed::Version(..) => beyond
                    .entry(record)
                    .or_insert_with(|| self.versions_beyond(record, &held.collect()))
                    .contains(&owed),
                Owed::AtLeast(count) => BTreeSet::from_iter(held.filter(|it| !came_later(it))).len() < count as usize,
            }
        };
        past.iter().filter(|(_, at)| learnt.contains(at)).find(is_lacking).map(|(&owed, _)| owed)
    }
}
