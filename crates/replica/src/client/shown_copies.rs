//! What a device remembers of the neighbours' copies that it has just shown.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use floodline_api::Reply;
use floodline_record::{Body, Record, RecordId, Slot, UpdateId};

use crate::context::Context;
use crate::link::message::Answer;
use crate::member::{Cache, LocalView, Pinning};
use crate::version::HighWaterMarks;

/// The most fields in all glimpses together. The latest is kept whatever its size.
const MAX_FIELDS: usize = 512;
/// The most writers, records and texts that are remembered to have been shown. Each takes about 200 KB.
const MAX_REMEMBERED: usize = 8192;

pub(super) struct ShownCopy {
    id: RecordId,
    pub record: Record,
    /// No guests were left out of it.
    pub is_whole: bool,
}

/// The copies shown last, the latest first. They say what an edit replaces, if the cache has no lease of its record.
#[derive(Default)]
pub(super) struct ShownCopies {
    copies: VecDeque<ShownCopy>,
    /// Each writer's last update that had a value in any copy, including the copies that are no longer kept.
    writers: HighWaterMarks,
    /// The records whose last copy had no amounts.
    without_amounts: BTreeSet<RecordId>,
    /// The updates whose bodies have been shown.
    texts: Recent<UpdateId>,
    /// The updates that had values in a whole copy, but no long one.
    without_texts: Recent<UpdateId>,
    /// The short values of any other update in a copy, each as a hash of that update and its field.
    short_values: Recent<u64>,
}

fn value_hash(by: UpdateId, field: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one((by.to_key(), field))
}

/// What was added last: at least `MAX_REMEMBERED` items, and at most twice as many.
#[derive(Default)]
struct Recent<T> {
    newer: BTreeSet<T>,
    older: BTreeSet<T>,
}

impl<T: Ord> Recent<T> {
    fn add(&mut self, update: T) {
        if self.newer.insert(update) && self.newer.len() == MAX_REMEMBERED {
            self.older = std::mem::take(&mut self.newer);
        }
    }

    fn has(&self, update: T) -> bool {
        self.newer.contains(&update) || self.older.contains(&update)
    }
}

impl ShownCopies {
    fn add(&mut self, shown_copy: ShownCopy) {
        if self.writers.len() > MAX_REMEMBERED {
            self.writers = HighWaterMarks::default();
        }
        if self.without_amounts.len() > MAX_REMEMBERED {
            self.without_amounts.clear();
        }
        if !shown_copy.record.has_amounts() {
            self.without_amounts.insert(shown_copy.id);
        } else {
            self.without_amounts.remove(&shown_copy.id);
        }
        let texts = shown_copy.record.bodies();
        for (name, field) in &shown_copy.record.fields {
            for value in &field.values {
                self.writers.add(value.by);
                if shown_copy.is_whole && !texts.contains_key(&value.by) {
                    self.without_texts.add(value.by);
                } else if matches!(value.slot, Slot::Short(_)) {
                    self.short_values.add(value_hash(value.by, name));
                }
            }
        }
        self.take(shown_copy.id);
        self.copies.push_front(shown_copy);
        let mut fields = 0;
        self.copies.retain(|ShownCopy { record, .. }| {
            let fits = fields < MAX_FIELDS;
            fields += 1 + record.fields.len();
            fits
        });
    }

    pub fn has(&self, id: RecordId) -> bool {
        self.copies.iter().any(|shown_copy| shown_copy.id == id)
    }

    pub fn take(&mut self, id: RecordId) -> Option<ShownCopy> {
        self.copies.remove(self.copies.iter().position(|shown_copy| shown_copy.id == id)?)
    }

    pub fn may_have_shown_amounts(&self, id: RecordId) -> bool {
        !self.without_amounts.contains(&id)
    }

    /// Whether that update is in the past of a copy that was shown.
    pub fn have_shown(&self, update: UpdateId) -> bool {
        self.writers.has(update)
    }

    /// A text that the device has forgotten showing counts as unread.
    pub fn have_shown_text(&self, update: UpdateId) -> bool {
        self.texts.has(update)
    }

    /// Whether an update that was shown in a neighbour's copy is sure to have no unread text in that field.
    pub fn have_shown_value(&self, update: UpdateId, field: &str) -> bool {
        self.texts.has(update) || self.without_texts.has(update) || self.short_values.has(value_hash(update, field))
    }

    pub fn note_texts(&mut self, bodies: &BTreeMap<UpdateId, Body>) {
        bodies.keys().for_each(|&by| self.texts.add(by));
    }

    /// Keeps those of the copies that the reply shows, and returns their records.
    pub(super) fn note_shown(
        &mut self,
        cx: &mut Context,
        cache: &mut Cache,
        mut shown_copies: Vec<ShownCopy>,
        reply: &Reply,
    ) -> Vec<RecordId> {
        let shown: BTreeSet<_> = match reply {
            Reply::Reading(reading) => reading.view().map(|view| view.id).into_iter().collect(),
            Reply::Found(found) => found.hits.iter().filter_map(|hit| Some(hit.summary.as_ref()?.id)).collect(),
            Reply::Listing(listing) => listing.records.iter().map(|view| view.id).collect(),
            _ => return Vec::new(),
        };
        shown_copies.retain(|shown_copy| shown.contains(&shown_copy.id));
        let mut leased = Vec::new();
        for id in shown {
            if cache.pinning(id) == Some(Pinning::Lent) && shown_copies.iter().all(|shown_copy| shown_copy.id != id) {
                // It came from the lease, so no answer has renewed that.
                leased.push(id);
                shown_copies.extend(cache.get(&*cx.disk, id).map(|record| ShownCopy { id, record, is_whole: true }));
            }
        }
        cache.renew_latest_first(cx, leased.into_iter().rev());
        let records = shown_copies.iter().map(|shown_copy| shown_copy.id).collect();
        shown_copies.into_iter().for_each(|shown_copy| self.add(shown_copy));
        records
    }
}

impl LocalView<'_> {
    /// The copies in a hub's answer, of records that the cache does not keep.
    pub(super) fn shown_copies_in(&self, answer: &Answer) -> Vec<ShownCopy> {
        let unkept = answer.copies().into_iter().filter(|(id, ..)| self.has_cache() && !self.cache.keeps(*id));
        unkept.map(|(id, record, is_whole)| ShownCopy { id, record: record.clone(), is_whole }).collect()
    }
}
