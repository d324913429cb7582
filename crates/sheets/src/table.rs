//! A file's cells, before anything is known of what they mean.

use crate::text::normalise;
use crate::{Flaw, MAX_FILE_BYTES, MAX_ROWS, Unreadable};

/// Normalised text has no control characters, so this one can separate cells.
const SEPARATOR: char = '\x1f';

/// One row. Its cells share one allocation, which keeps a large table near the size of its file.
#[derive(Clone, Debug)]
pub struct RawRow {
    /// Where the row begins in a text file, or its number in a workbook. The first is 1.
    pub line: u64,
    pub flaw: Option<Flaw>,
    cells: Box<str>,
}

impl RawRow {
    pub fn new(line: u64, cells: impl IntoIterator<Item = impl AsRef<str>>, flaw: Option<Flaw>) -> Self {
        let mut joined = String::new();
        for cell in cells {
            joined += &normalise(cell.as_ref());
            joined.push(SEPARATOR);
        }
        Self { line, flaw, cells: joined.trim_end_matches(SEPARATOR).into() }
    }

    pub fn flawed(line: u64, flaw: Flaw) -> Self {
        Self { line, flaw: Some(flaw), cells: "".into() }
    }

    /// The cells, as far as the last that is not blank.
    pub fn cells(&self) -> impl Iterator<Item = &str> {
        self.cells.split_terminator(SEPARATOR)
    }

    pub fn cell(&self, at: usize) -> &str {
        self.cells().nth(at).unwrap_or_default()
    }

    pub fn bytes(&self) -> usize {
        self.cells.len()
    }

    pub fn width(&self) -> usize {
        self.cells().count()
    }
}

/// A range of a workbook's cells that are merged. Lines count from 1, and columns from 0.
#[derive(Clone, Copy, Debug)]
pub struct Merge {
    pub first_line: u64,
    pub last_line: u64,
    pub first_column: usize,
    pub last_column: usize,
}

/// The rows that are not blank, within the bounds on a file's size.
#[derive(Debug, Default)]
pub struct Table {
    pub rows: Vec<RawRow>,
    pub merges: Vec<Merge>,
    bytes: usize,
}

impl Table {
    pub fn push(&mut self, row: RawRow) -> Result<(), Unreadable> {
        self.bytes += row.cells.len();
        if self.bytes > MAX_FILE_BYTES || self.rows.len() > MAX_ROWS {
            return Err(Unreadable::TooLarge);
        }
        if row.flaw.is_some() || !row.cells.is_empty() {
            self.rows.push(row);
        }
        Ok(())
    }
}
