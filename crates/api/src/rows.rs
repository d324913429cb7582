//! The cells of an imported guest or supply, and the digests by which an export or an earlier import is known to have had them.

use std::fmt;
use std::ops::{Index, IndexMut};

use crate::fingerprint;

/// Begins the name of each mark that an import leaves on a guest or a supply.
pub const IMPORTED: &str = "imported";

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

/// The key and the digests of the row that one of an import's marks stands for. The first importer wrote no keys.
pub fn row_in_mark<'a>(field: &'a str, mark: &serde_json::Value) -> Option<(Option<&'a str>, Digests)> {
    Some((field.rsplit('/').next().filter(|key| key.contains('.')), Digests::parse(mark[0].as_str()?)?))
}
