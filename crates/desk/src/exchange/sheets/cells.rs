//! The cells of a guest or a supply, and the digests by which an export or an earlier import is known to have had them.

use std::fmt;
use std::ops::{Index, IndexMut};

use floodline_sheets::{is_resaved, pairs_taken_for};

use crate::ids::fingerprint;

/// New ones go last, because their digests are stored in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cell {
    Id,
    Place,
    /// A guest's name, or a supply's item.
    Name,
    Age,
    Sex,
    Bed,
    /// All of the notes, as one text.
    Notes,
    Unit,
    Quantity,
    Updated,
}

use Cell::*;

const ALL: [Cell; 10] = [Id, Place, Name, Age, Sex, Bed, Notes, Unit, Quantity, Updated];
/// The parts of a guest's value.
pub const GUEST_PARTS: [(Cell, &str); 4] = [(Name, "name"), (Age, "age"), (Sex, "sex"), (Bed, "bed")];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cells<T>([T; ALL.len()]);

impl<T> Index<Cell> for Cells<T> {
    type Output = T;

    fn index(&self, cell: Cell) -> &T {
        &self.0[cell as usize]
    }
}

impl<T> IndexMut<Cell> for Cells<T> {
    fn index_mut(&mut self, cell: Cell) -> &mut T {
        &mut self.0[cell as usize]
    }
}

/// 32 bits for each cell, which keeps a row's digests short enough to travel in a summary. A blank cell's is zero.
pub type Digests = Cells<u32>;

/// A number's leading zeros do not count, because spreadsheets drop them.
pub fn digest(text: &str) -> u32 {
    let number = text.parse::<u64>().map(|number| number.to_string());
    if text.is_empty() { 0 } else { from_hex(&fingerprint([number.as_deref().unwrap_or(text)])).unwrap_or_default() }
}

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

fn from_hex(text: &str) -> Option<u32> {
    u32::from_str_radix(text.get(..8)?, 16).ok()
}

impl Cells<String> {
    pub fn digests(&self) -> Digests {
        Cells(ALL.map(|cell| digest(&self[cell])))
    }
}

impl Digests {
    /// Reads what `Display` wrote, and the form beginning with `v` that is in older records and exports. That has
    /// a guest's or a supply's cells only, and in it a short cell stands for itself.
    pub fn parse(text: &str) -> Option<Self> {
        let (form, parts) = text.split_at_checked(1)?;
        let (parts, mut digests) = (parts.split('.').collect::<Vec<_>>(), Self::default());
        let cells: &[Cell] = match (form, parts.len()) {
            ("w", 10) => &ALL,
            ("v", 7) => &ALL[..7],
            ("v", 6) => &[Place, Name, Unit, Quantity, Notes, Updated],
            _ => return None,
        };
        for (&cell, part) in cells.iter().zip(parts) {
            let is_plain = part.is_empty() || (form == "v" && part.len() <= 8);
            digests[cell] = if is_plain { digest(part) } else { from_hex(part)? };
        }
        Some(digests)
    }
}

impl fmt::Display for Digests {
    /// The letter keeps a spreadsheet from taking it for a number.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "w{}", self.0.map(|it| if it == 0 { String::new() } else { format!("{it:08x}") }).join("."))
    }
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
