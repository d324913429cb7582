//! A feed of what has changed on this device, for a part that must keep up with the records without reading them all.

use std::sync::Arc;

use floodline_api::{Kind, RecordId};
use floodline_record::{Action, Update};
use serde_json::Value;

/// The feed keeps a bounded number of messages for a follower that is busy, so this bounds its memory, to about 100 MB.
const WRITES_A_MESSAGE: usize = 256;

/// One message of the feed.
#[derive(Clone, Debug)]
pub enum Changes {
    /// These writes have become visible. On a device that keeps only some records, the list may be incomplete.
    Written(Arc<[Change]>),
    /// A backup of the desk's own rows has been restored.
    DeskRestored,
    /// An erasure has been ordered, confirmed or undone.
    Erasures,
    /// The store has failed, and is being opened again. It may then show writes of which the feed never told.
    Missed,
}

impl Changes {
    /// There is a message even for no updates, since a device that keeps only some records may still have news.
    pub(crate) fn written(updates: &[Arc<Update>]) -> impl Iterator<Item = Self> {
        let batches = updates.chunks(WRITES_A_MESSAGE).chain(updates.is_empty().then_some(updates));
        batches.map(|batch| Self::Written(batch.iter().cloned().map(Change::from).collect()))
    }
}

/// What one write did. It says where to look, and only a read says what the record now is.
#[derive(Clone, Debug)]
pub struct Change(Arc<Update>);

impl From<Arc<Update>> for Change {
    fn from(update: Arc<Update>) -> Self {
        Self(update)
    }
}

impl Change {
    pub fn record(&self) -> RecordId {
        self.0.record()
    }

    /// The record's kind, if this write created it.
    pub fn created(&self) -> Option<Kind> {
        self.0.origin().map(|origin| origin.kind)
    }

    /// The record that a new record refers to.
    pub fn about(&self) -> Option<RecordId> {
        Some(self.0.origin()?.about?.record)
    }

    pub fn fields(&self) -> impl Iterator<Item = &str> {
        self.0.changes.iter().map(|change| &*change.field)
    }

    /// The value that it gave a field, unless that is long.
    pub fn value(&self, field: &str) -> Option<Value> {
        match &self.0.changes.iter().find(|change| *change.field == *field)?.action {
            Action::Set(json) => Some(json.parse()),
            _ => None,
        }
    }

    /// The names of people that it wrote, each with its field.
    pub fn names(&self) -> impl Iterator<Item = (&str, String)> {
        self.0.names()
    }
}
