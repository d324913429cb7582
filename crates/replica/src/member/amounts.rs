//! The last amounts that were added to a handheld's own records, one by one.
//!
//! A record keeps only their sum. If a flood leaves the handheld with the last copy of some, it must write just those
//! again, each naming its original, or another survivor or a late carrier would make them count twice.

use floodline_disk::{Disk, Table};
use floodline_record::{Kind, Original, Record, RecordId, Timestamp, Update, UpdateId};
use serde::{Deserialize, Serialize};

use crate::storage::rows::Rows;

/// An edit to a record that has counts.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NotedEdit {
    pub id: UpdateId,
    at: Timestamp,
    /// Its writer's edit before it to the same record.
    previous: Option<UpdateId>,
    pub amounts: Vec<(Box<str>, i64)>,
}

/// What a cache's copy has, and another copy of the record lacks.
#[derive(Default)]
pub(crate) struct LostEdits {
    pub edits: Vec<NotedEdit>,
    /// There are no others.
    pub are_all: bool,
}

/// It is beside the record's bodies, and goes with them.
fn key(id: RecordId) -> Vec<u8> {
    [&id.to_key()[..], b"+"].concat()
}

impl NotedEdit {
    pub fn original(&self) -> Original {
        Original { id: self.id, at: self.at, amounts: self.amounts.clone(), absorbed: Vec::new() }
    }
}

/// Call it before `update` is applied to `record`.
pub(super) fn noted(record: &Record, update: &Update) -> Option<NotedEdit> {
    let Original { id, at, amounts, .. } = Original::of(update);
    let has_counts = !amounts.is_empty() || record.origin.is_some_and(|origin| origin.kind == Kind::Supply);
    let previous = record.last_edits()?.iter().copied().find(|last| last.writer == update.id.writer);
    (has_counts && !update.is_create()).then_some(NotedEdit { id, at, previous, amounts })
}

pub(super) fn save(disk: &mut dyn Disk, id: RecordId, new: Vec<NotedEdit>) {
    if !new.is_empty() {
        let mut edits: Vec<NotedEdit> = disk.load(Table::CacheBodies, &key(id)).unwrap_or_default();
        edits.extend(new);
        // About 4 KB, on a disk of 64 MB.
        let most = (disk.capacity() >> 19).clamp(8, 128) as usize;
        disk.save(Table::CacheBodies, &key(id), &edits[edits.len().saturating_sub(most)..]);
    }
}

impl LostEdits {
    /// The cache's journal must have been folded.
    pub fn between(disk: &dyn Disk, id: RecordId, ours: &Record, theirs: &Record) -> Self {
        let (Some(lasts), Some(_)) = (ours.last_edits(), theirs.last_edits()) else { return Self::default() };
        let noted: Vec<NotedEdit> = disk.load(Table::CacheBodies, &key(id)).unwrap_or_default();
        let are_all = ours.horizons().all(|earliest| theirs.includes(id, earliest) != Some(false));
        let mut lost = Self { edits: Vec::new(), are_all };
        for &last in lasts {
            let mut next = Some(last);
            while let Some(edit) = next.filter(|&edit| theirs.includes(id, edit) == Some(false)) {
                let found = noted.iter().find(|noted| noted.id == edit);
                lost.are_all &= found.is_some();
                lost.edits.extend(found.cloned());
                next = found.and_then(|noted| noted.previous).filter(|previous| previous.seq < edit.seq);
            }
        }
        lost
    }
}
