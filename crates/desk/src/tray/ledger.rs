//! The latest version of each draft that the tray has heard of. It outlasts the draft's contents, so that a repeat or a
//! late request is known for what it is.

use serde::{Deserialize, Serialize};

use crate::problem::Outcome;
use crate::rows::Rows;

/// A draft that is sent again counts once, unless this many others have arrived in between.
pub const DRAFTS_REMEMBERED: u64 = 50_000;

/// Followed by a draft's id: a `Latest`.
pub const LATEST: &str = "tray/latest/";
/// Followed by a slot of a ring buffer: the draft to forget when that slot is next used.
const RING: &str = "tray/ring/";
/// How many slots have ever been used.
const COUNT: &str = "tray/count";
/// Followed by the `Latest::words` of a request that arrived before drafts had versions. The ring forgets these too.
const ARRIVED: &str = "tray/arrived/";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Latest {
    pub version: u32,
    /// Staff have dealt with that version, or it is a withdrawal. Otherwise it is waiting, refused or lost.
    pub is_closed: bool,
    /// The fingerprint of all that the version said. It is empty if the ledger did not have the draft when staff dealt with it.
    pub words: String,
    /// The `words` of the last version that staff accepted.
    pub accepted: Option<String>,
}

impl Latest {
    /// Whether the version with this number has no place in the tray any more.
    pub fn closes(&self, number: u32) -> bool {
        (self.version, self.is_closed) > (number, false)
    }

    pub fn merge(self, other: Self) -> Self {
        let is_later = (self.version, self.is_closed) >= (other.version, other.is_closed);
        let (later, earlier) = if is_later { (self, other) } else { (other, self) };
        Self { accepted: later.accepted.or(earlier.accepted), ..later }
    }
}

pub fn get(rows: &Rows, draft: &str) -> Option<Latest> {
    rows.get(&format!("{LATEST}{draft}"))
}

pub fn arrived_before_versions(rows: &Rows, words: &str) -> bool {
    rows.get::<bool>(&format!("{ARRIVED}{words}")).is_some()
}

pub fn put(rows: &mut Rows, draft: &str, latest: &Latest) -> Outcome<()> {
    if get(rows, draft).is_none() {
        let count = rows.get::<u64>(COUNT).unwrap_or(0) + 1;
        let slot = format!("{RING}{}", count % DRAFTS_REMEMBERED);
        if let Some(oldest) = rows.get::<String>(&slot) {
            rows.delete(&format!("{LATEST}{oldest}"));
            rows.delete(&format!("{ARRIVED}{oldest}"));
        }
        rows.put(&slot, &draft)?;
        rows.put(COUNT, &count)?;
    }
    rows.put(&format!("{LATEST}{draft}"), latest)
}
