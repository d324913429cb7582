//! Which of a stream's bodies travel together.

use floodline_record::Update;
use serde::{Deserialize, Serialize};

/// The bodies of creates and of edits travel apart. A create's stays at a few shelters. Edits' bodies
/// spread to them all, so that whoever holds a record's create has the record whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    Creates,
    Edits,
    /// Spare copies of the edits' bodies that were still current when a shelter looked. Custody never rests on them.
    Remains,
}

impl Lane {
    /// Each update is in one of these.
    pub const BOTH: [Lane; 2] = [Lane::Creates, Lane::Edits];
    pub const ALL: [Lane; 3] = [Lane::Creates, Lane::Edits, Lane::Remains];

    pub fn of(update: &Update) -> Self {
        if update.is_create() { Self::Creates } else { Self::Edits }
    }

    pub fn carries(self, update: &Update) -> bool {
        update.body.is_some() && update.is_create() == (self == Self::Creates)
    }
}
