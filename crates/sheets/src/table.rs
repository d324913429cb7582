//! A file's cells, before anything is known of what they mean.

use crate::cell::{Cell, Kind};
use crate::text::{normalise, one_line};
use crate::{Flaw, MAX_FILE_BYTES, MAX_ROWS, Unreadable};

/// Normalised text has no control characters, so this one can separate cells.
const SEPARATOR: char = '\x1f';
/// A remark quotes this much of a row.
const MAX_QUOTED_CHARS: usize = 80;

/// One row. Its cells share one allocation, which keeps a large table near the size of its file.
#[derive(Clone, Debug)]
pub struct RawRow {
    /// Where the row begins in a text file, or its number in a workbook. The first is 1.
    pub line: u64,
    pub flaw: Option<Flaw>,
    cells: Box<str>,
    /// The few cells that are not plain text, by column.
    kinds: Box<[(usize, Kind)]>,
}

impl RawRow {
    pub fn new(line: u64, cells: impl IntoIterator<Item = impl AsRef<str>>, flaw: Option<Flaw>) -> Self {
        Self::of(line, cells.into_iter().map(|text| (text, Kind::Text)), flaw)
    }

    pub fn of(line: u64, cells: impl IntoIterator<Item = (impl AsRef<str>, Kind)>, flaw: Option<Flaw>) -> Self {
        let (mut joined, mut kinds) = (String::new(), Vec::new());
        for (at, (text, kind)) in cells.into_iter().enumerate() {
            let text = if text.as_ref().is_empty() { String::new() } else { normalise(text.as_ref()) };
            kinds.extend((kind != Kind::Text && !text.is_empty()).then_some((at, kind)));
            joined += &text;
            joined.push(SEPARATOR);
        }
        Self { line, flaw, cells: joined.trim_end_matches(SEPARATOR).into(), kinds: kinds.into() }
    }

    pub fn flawed(line: u64, flaw: Flaw) -> Self {
        Self { line, flaw: Some(flaw), cells: "".into(), kinds: [].into() }
    }

    /// The cells, as far as the last that is not blank.
    pub fn cells(&self) -> impl Iterator<Item = &str> {
        self.cells.split_terminator(SEPARATOR)
    }

    pub fn cell(&self, at: usize) -> &str {
        self.cells().nth(at).unwrap_or_default()
    }

    /// The cells that are not blank, after their columns.
    pub fn filled(&self) -> impl Iterator<Item = (usize, &str)> {
        self.cells().enumerate().filter(|(_, cell)| !cell.is_empty())
    }

    pub fn kind(&self, at: usize) -> Kind {
        self.kinds.binary_search_by_key(&at, |(at, _)| *at).map_or(Kind::Text, |nth| self.kinds[nth].1)
    }

    pub fn typed(&self) -> impl Iterator<Item = Cell<'_>> {
        self.cells().enumerate().map(|(at, text)| Cell { text, kind: self.kind(at) })
    }

    /// Blank unless the cell has a value.
    pub fn value(&self, at: usize) -> &str {
        Cell { text: self.cell(at), kind: self.kind(at) }.value()
    }

    pub fn set_kinds(&mut self, kinds: Vec<Kind>) {
        self.kinds = kinds.into_iter().enumerate().filter(|(_, kind)| *kind != Kind::Text).collect();
    }

    /// All of its cells on one line.
    pub fn text(&self) -> String {
        one_line(&self.filled().map(|(_, cell)| cell).collect::<Vec<_>>().join(", "))
    }

    /// Enough of the row for a person to know it by.
    pub fn quotation(&self) -> String {
        let text = self.text();
        text.char_indices().nth(MAX_QUOTED_CHARS).map_or(text.clone(), |(end, _)| format!("{}…", &text[..end]))
    }

    pub fn bytes(&self) -> usize {
        self.cells.len() + size_of_val(&*self.kinds)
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
    pub is_workbook: bool,
    /// Its serial numbers count days from 1904, and not from 1900.
    pub counts_from_1904: bool,
    /// Each of these is in order.
    pub hidden_lines: Vec<u64>,
    pub hidden_columns: Vec<usize>,
    /// The lines of the rows that have a blank line above them.
    pub after_blanks: Vec<u64>,
    last_line: u64,
    bytes: usize,
}

impl Table {
    pub fn push(&mut self, row: RawRow, last_line: u64) -> Result<(), Unreadable> {
        self.bytes += row.bytes();
        if self.bytes > MAX_FILE_BYTES || self.rows.len() > MAX_ROWS {
            return Err(Unreadable::TooLarge);
        }
        if row.flaw.is_some() || !row.cells.is_empty() {
            self.after_blanks.extend((row.line > self.last_line + 1).then_some(row.line));
            self.last_line = last_line;
            self.rows.push(row);
        }
        Ok(())
    }
}
