//! The tail of a cache: its newest positions, while fewer than three disks have them.
//!
//! They may be lost, and what the device shows may depend on any update in them. A copy of a record from a log that
//! lacks them is still good if they hold no edit to it, so a hub lists the edits that it could not get onto three disks.

use std::collections::VecDeque;
use std::sync::Arc;

use floodline_record::{RecordId, Update, UpdateId};
use serde::{Deserialize, Serialize};

use crate::custody::COPIES;
use crate::link::message::Refresh;
use crate::log::Log;
use crate::version::VersionVector;

/// A tail starts again when it has more than this.
const MAX_EDITS: usize = 64;

pub(crate) type Edits = Vec<(UpdateId, RecordId)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Tail {
    base: VersionVector,
    /// Every edit that the cache's vector includes and `base` does not, to any record.
    edits: Edits,
}

impl Tail {
    /// The tail that a cache at `vector` will have once it has taken `refresh`.
    pub fn after(tail: Option<Self>, vector: &VersionVector, refresh: &Refresh) -> Option<Self> {
        let mut tail = tail.filter(|_| !refresh.afresh && refresh.witnesses.len() < COPIES);
        let Some(edits) = &refresh.edits else {
            for &(stream, n, _) in &refresh.grown {
                tail.as_mut()?.base.raise(stream, n);
            }
            return tail;
        };
        let tail = tail.filter(|tail| tail.edits.len() + edits.len() <= MAX_EDITS);
        let mut tail = tail.unwrap_or_else(|| Self { base: vector.clone(), edits: Vec::new() });
        tail.edits.extend(edits);
        Some(tail)
    }

    /// Every edit that the cache may have from places that a log lacks. Nothing if the tail does not reach back so far.
    pub fn edits_beyond(&self, log: &Log) -> Option<impl Iterator<Item = UpdateId>> {
        log.meets(&self.base).then(|| self.edits.iter().map(|&(id, _)| id))
    }

    /// Whether a log has every edit to a record that the cache's vector includes.
    pub fn adds_nothing_to(&self, record: RecordId, log: &Log) -> bool {
        log.meets(&self.base) && self.edits.iter().all(|&(id, to)| to != record || log.heads().has(id))
    }
}

/// The last edits that a hub's log has gained.
#[derive(Default)]
pub(crate) struct RecentEdits {
    last: VecDeque<(UpdateId, RecordId)>,
    pub count: u64,
    /// The log's vector and the count at two moments, for a cache that subscribes from a little behind.
    marks: VecDeque<(VersionVector, u64)>,
}

impl RecentEdits {
    pub fn note(&mut self, updates: &[&Arc<Update>], log: &VersionVector) {
        for edit in updates.iter().filter(|update| !update.is_create()) {
            if self.last.len() == MAX_EDITS {
                self.last.pop_front();
            }
            self.last.push_back((edit.id, edit.record()));
            self.count += 1;
        }
        if self.marks.back().is_none_or(|&(_, then)| self.count - then >= MAX_EDITS as u64 / 2) {
            self.marks.drain(..self.marks.len().saturating_sub(1));
            self.marks.push_back((log.clone(), self.count));
        }
    }

    /// A count since which are all the edits that `vector` lacks.
    pub fn count_before(&self, vector: &VersionVector) -> Option<u64> {
        self.marks.iter().rfind(|(mark, _)| vector.covers(mark)).map(|&(_, count)| count)
    }

    /// The log has gained edits that were not noted.
    pub fn note_gap(&mut self) {
        self.marks.clear();
    }

    /// Those since there were `count`, unless some are forgotten.
    pub fn since(&self, count: u64) -> Option<Edits> {
        let older = self.last.len().checked_sub(usize::try_from(self.count - count).ok()?)?;
        Some(self.last.range(older..).copied().collect())
    }
}
