//! A shortcut for simulations: one copy of every update for all the devices in a process, in place of an index on each.
//!
//! Indexing costs updates times devices, which a province cannot afford. A *pooled* index stores nothing. It knows only how
//! far its log has got with each writer, and merges a record from the pool when that record is read. So it reads exactly
//! what a real index would, but it has no names, lists or marks. See journal/pooled-indexes.md.

mod namesakes;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::sync::{Arc, RwLock};

use floodline_context::version::HighWaterMarks;
use floodline_record::{Digest, Record, RecordId, Update};
use foldhash::fast::FixedState;
use hashbrown::HashMap;

pub use self::namesakes::Namesakes;

const UNPOISONED: &str = "no thread panics while it changes the pool";
/// A record with fewer updates is merged afresh at each read.
const FEWEST_TO_KEEP: usize = 4;
/// The records that one device keeps merged have at most this many fields, at about 200 bytes each, besides the latest.
const MOST_KEPT_FIELDS: usize = 1 << 13;

/// All who share one must be of one fleet.
pub struct Pool {
    updates: RwLock<Updates>,
    /// In a divided fleet some logs have an update with its digest, and some without. The pool must not depend on which
    /// came first, so it keeps none.
    omits_digests: bool,
    pub namesakes: Namesakes,
}

#[derive(Default)]
struct Updates {
    heads: HighWaterMarks,
    /// Each log adds an update after all that it depends on, so each list is in a causal order.
    by_record: HashMap<RecordId, Vec<Arc<Update>>, FixedState>,
}

impl Pool {
    /// `reported` has the name in each missing-person report that exists or will be made, the earliest first.
    pub fn new(is_divided: bool, reported: Vec<String>) -> Self {
        Self { updates: RwLock::default(), omits_digests: is_divided, namesakes: Namesakes::new(reported) }
    }

    /// The host must add the updates that are on the disks before any device starts. Devices add the rest.
    pub fn add(&self, updates: &[&Arc<Update>]) {
        let has_all = |pooled: &Updates| updates.iter().all(|update| pooled.heads.has(update.id));
        if has_all(&self.updates.read().expect(UNPOISONED)) {
            return;
        }
        let pooled = &mut *self.updates.write().expect(UNPOISONED);
        for &update in updates {
            if !pooled.heads.has(update.id) {
                pooled.heads.add(update.id);
                self.namesakes.note(update);
                let list = pooled.by_record.entry(update.record()).or_insert_with(|| Vec::with_capacity(1));
                list.push(self.common_form(update));
            }
        }
    }

    /// Advice depends on the order of one log, so it is left out.
    fn common_form(&self, update: &Arc<Update>) -> Arc<Update> {
        let mut update = update.split_advice().map_or_else(|| update.clone(), |(signed, _)| Arc::new(signed));
        if self.omits_digests && update.body.is_some_and(|digest| digest != Digest::OMITTED) {
            Arc::make_mut(&mut update).body = Some(Digest::OMITTED);
        }
        update
    }
}

/// What one device has of a pool.
pub(super) struct Pooled {
    pub pool: Arc<Pool>,
    heads: HighWaterMarks,
    kept: RefCell<Kept>,
}

#[derive(Default)]
struct Kept {
    records: HashMap<RecordId, Merged, FixedState>,
    fields: usize,
    reads: u64,
}

/// A record as it was at its last read.
#[derive(Default)]
struct Merged {
    record: Record,
    /// How many updates the pool then had for it, and those of them that this device lacked.
    listed: usize,
    lacking: Vec<Arc<Update>>,
    read: u64,
}

impl Pooled {
    /// The pool must have every update within `heads`.
    pub fn new(pool: Arc<Pool>, heads: HighWaterMarks) -> Self {
        Self { pool, heads, kept: RefCell::default() }
    }

    pub fn merge(&mut self, updates: &[&Arc<Update>]) {
        self.pool.add(updates);
        updates.iter().for_each(|update| self.heads.add(update.id));
    }

    pub fn get(&self, id: RecordId) -> Option<Record> {
        let kept = &mut *self.kept.borrow_mut();
        let mut merged = kept.take(id);
        if let Some(list) = self.pool.updates.read().expect(UNPOISONED).by_record.get(&id) {
            merged.lacking.extend_from_slice(&list[merged.listed..]);
            merged.listed = list.len();
        }
        merged.lacking.extract_if(.., |update| self.heads.has(update.id)).for_each(|it| merged.record.apply(&it));
        let record = Some(merged.record.clone()).filter(|record| record.version.updates > 0);
        if merged.listed >= FEWEST_TO_KEEP {
            kept.put(id, merged);
        }
        record
    }
}

impl Merged {
    fn fields(&self) -> usize {
        1 + self.record.fields.len()
    }
}

impl Kept {
    fn take(&mut self, id: RecordId) -> Merged {
        self.records.remove(&id).inspect(|merged| self.fields -= merged.fields()).unwrap_or_default()
    }

    fn put(&mut self, id: RecordId, merged: Merged) {
        if self.fields > MOST_KEPT_FIELDS {
            let mut reads = Vec::from_iter(self.records.values().map(|merged| merged.read));
            let median = *reads.select_nth_unstable(self.records.len() / 2).1;
            self.records.retain(|_, merged| merged.read > median);
            self.fields = self.records.values().map(Merged::fields).sum();
        }
        self.reads += 1;
        self.fields += merged.fields();
        self.records.insert(id, Merged { read: self.reads, ..merged });
    }
}
