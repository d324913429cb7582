//! The cells of a guest or a supply, and what a spreadsheet makes of them.

use std::fmt;

use floodline_api::rows::Cell::*;
pub use floodline_api::rows::{Cell, Cells, Digests, digest};
use floodline_sheets::{is_resaved, pairs_taken_for};

/// The parts of a guest's value.
pub const GUEST_PARTS: [(Cell, &str); 4] = [(Name, "name"), (Age, "age"), (Sex, "sex"), (Bed, "bed")];

/// A note's heading, if it has one, and its cell.
pub fn note_parts(note: &str) -> (&str, &str) {
    note.rsplit_once(": ").unwrap_or(("", note))
}

/// Whether a note is an earlier one as a spreadsheet would write it back.
pub fn is_same_note(earlier: &str, later: &str) -> bool {
    let [(earlier_heading, earlier), (heading, later)] = [earlier, later].map(note_parts);
    earlier_heading == heading && is_resaved(earlier, later)
}

/// Whether `later` is plainly a date, and the one that a spreadsheet makes of an age or a bed such as 7-8.
pub fn has_become_a_date(earlier: &str, later: &str) -> bool {
    let has_a_year = || later.split(['-', '/', '.']).any(|number| number.len() == 4);
    (later.contains(char::is_alphabetic) || has_a_year()) && pairs_taken_for(later).iter().any(|pair| pair == earlier)
}

/// An exported row's `version`: what the row said, how many updates its record had, and which fleet exported it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    pub digests: Digests,
    pub updates: Option<u32>,
    pub fleet: String,
}

impl Version {
    pub fn parse(text: &str) -> Option<Self> {
        let mut parts = text.split('-');
        Some(Self {
            digests: Digests::parse(parts.next()?)?,
            updates: parts.next().and_then(|updates| updates.parse().ok()),
            fleet: parts.next().and_then(|origin| origin.split('.').next()).unwrap_or_default().into(),
        })
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", self.digests, self.updates.unwrap_or_default(), self.fleet)
    }
}

/// What this fleet's own export had in a row. That has been read here before, or has a mark that says it has not.
pub struct Exported(Digests);

impl Exported {
    pub fn of(row: floodline_sheets::Row, fleet: &str) -> Option<Self> {
        let version = Version::parse(row.wanted().find(|(column, _)| *column == "version")?.1)?;
        (version.fleet == fleet).then_some(Self(version.digests))
    }

    pub fn is_a_version(cell: &str) -> bool {
        Version::parse(cell).is_some()
    }

    pub fn had(&self, column: &str, text: &str) -> bool {
        let cells = GUEST_PARTS.into_iter().chain([(Id, "id"), (Place, "place"), (Notes, "notes")]);
        // An export writes these, and an import does not store them.
        ["disputed", "unread"].contains(&column)
            || cells
                .filter(|it| it.1 == column)
                .any(|(cell, _)| self.0[cell] == digest(&floodline_sheets::one_line(text)))
    }
}
