//! The id that the store gave to each of the scenario's records.

use std::collections::HashMap;
use std::sync::OnceLock;

use floodline_api::RecordId;

use crate::scenario::{Event, Op};
use crate::{LabError, Time};

/// A person who has not managed to make a record in this long gives up.
///
/// This is what lets camps run on clocks of their own. A camp that needs another's record waits out this
/// span in scenario time, and only then waits for that camp's thread, which by then is surely behind it.
pub const PATIENCE: Time = Time::minutes(2);

pub struct Label {
    /// Holds `None` if the create was skipped or refused.
    id: OnceLock<Option<RecordId>>,
    pub creator: usize,
    /// It is decided before this time.
    pub due: Time,
}

impl Label {
    pub fn is_decided(&self) -> bool {
        self.id.get().is_some()
    }

    pub fn id(&self) -> Option<RecordId> {
        self.id.get().copied().flatten()
    }

    /// Only the first decision counts.
    pub fn decide(&self, id: Option<RecordId>) {
        self.id.get_or_init(|| id);
    }
}

#[derive(Default)]
pub struct Labels(HashMap<String, Label>);

impl Labels {
    pub fn get(&self, label: &str) -> Option<&Label> {
        self.0.get(label)
    }

    pub fn ids(&self) -> Vec<RecordId> {
        self.0.values().filter_map(Label::id).collect()
    }

    /// For a label that `admit` has checked.
    pub fn known(&self, label: &str) -> &Label {
        &self.0[label]
    }

    /// Checks the label that an event needs, and notes the one that it makes.
    pub fn admit(&mut self, device: usize, event: &Event) -> Result<(), LabError> {
        let invalid = |problem: String| LabError::Scenario(format!("the event at {} {problem}", event.t));
        let mut start = event.t;
        if let Some(needed) = event.op.needs() {
            let missing = || invalid(format!("refers to record {needed:?}, which no earlier event creates"));
            start = start.max(self.get(needed).ok_or_else(missing)?.due);
        }
        if let Op::Create { record, .. } = &event.op {
            let due = if event.t < Time::ZERO { Time::ZERO } else { start + PATIENCE };
            if self.0.insert(record.clone(), Label { id: OnceLock::new(), creator: device, due }).is_some() {
                return Err(invalid(format!("creates record {record:?} a second time")));
            }
        }
        Ok(())
    }
}
