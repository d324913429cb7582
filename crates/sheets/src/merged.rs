//! Merged cells. A file has the text of a merged range only in its first cell, while a person reads it in all of them.

use std::collections::BTreeMap;

use crate::MAX_COLUMNS;
use crate::cell::{Cell, Kind};
use crate::columns::{Column, is_hashtag_row, named_column};
use crate::header::{Header, MAX_PREAMBLE};
use crate::table::{Merge, RawRow, Table};

/// Makes one row of headings that take several. "Name" over "First" and "Last" becomes `Name/First` and `Name/Last`,
/// which is how form tools write a group.
pub fn join_headings(table: &mut Table, header: Header, columns: &[Column]) -> Header {
    let Some(mut at) = header.headings else { return header };
    let line = table.rows[at].line;
    let top =
        Top { merges: table.merges.iter().filter(|it| it.first_line <= line + 1).take(MAX_COLUMNS).collect(), columns };
    let rows = &mut table.rows;
    while at > 0 && top.heads_the_headings(&rows[at - 1], &rows[at]) {
        at -= 1;
        top.join(rows, at);
    }
    for _ in 0..MAX_PREAMBLE {
        if !rows.get(at + 1).is_some_and(|lower| top.continues_the_headings(&rows[at], lower)) {
            break;
        }
        top.join(rows, at);
    }
    // One heading over two columns of data names both, so the person is asked which is meant.
    rows[at] = RawRow::new(rows[at].line, top.spread(rows, at), rows[at].flaw);
    Header::from(rows, at, columns)
}

/// The merged ranges that can be part of the headings.
struct Top<'a> {
    merges: Vec<&'a Merge>,
    columns: &'a [Column],
}

impl Top<'_> {
    fn merged_across(&self, row: &RawRow) -> impl Iterator<Item = &Merge> {
        self.merges.iter().copied().filter(|it| it.first_line == row.line && it.last_column > it.first_column)
    }

    fn is_merged_down(&self, upper: &RawRow, lower: &RawRow) -> bool {
        let mut down = self.merges.iter().filter(|it| it.first_line == upper.line && it.last_line >= lower.line);
        down.any(|it| !upper.cell(it.first_column).is_empty())
    }

    /// The column of the heading that stands over this one. A CSV file has lost its merges, so there it is the nearest to
    /// the left.
    fn source(&self, row: &RawRow, at: usize) -> usize {
        if self.merges.is_empty() {
            let filled = row.cells().take(at + 1).enumerate().filter(|(_, cell)| !cell.is_empty());
            return filled.last().map_or(at, |(at, _)| at);
        }
        let merge = self.merged_across(row).find(|it| (it.first_column..=it.last_column).contains(&at));
        merge.map_or(at, |it| it.first_column)
    }

    /// A title is merged too, but it is as wide as the table or names no column.
    fn heads_the_headings(&self, upper: &RawRow, headings: &RawRow) -> bool {
        let is_a_group = |it: &Merge| {
            it.last_column - it.first_column + 1 < headings.width()
                && named_column(upper.cell(it.first_column), self.columns).is_some()
        };
        self.is_merged_down(upper, headings) || self.merged_across(upper).any(is_a_group)
    }

    /// Whether the row under the headings only divides some of them into parts, and so is not data.
    fn continues_the_headings(&self, headings: &RawRow, lower: &RawRow) -> bool {
        let source = |at| self.source(headings, at);
        let filled = || lower.cells().enumerate().filter(|(_, cell)| !cell.is_empty());
        let is_a_part = |at| source(at) != at || (source(at + 1) == at && !lower.cell(at + 1).is_empty());
        let names_a_part = |(at, cell)| {
            source(at) != at && named_column(&format!("{}/{cell}", headings.cell(source(at))), self.columns).is_some()
        };
        let has_only_parts = || filled().all(|(at, _)| is_a_part(at)) && filled().any(names_a_part);
        lower.flaw.is_none()
            && !is_hashtag_row(lower, self.columns)
            && (self.is_merged_down(headings, lower) || has_only_parts())
    }

    /// A row's cells, with each merged one repeated over those of its columns that have something further down.
    fn spread(&self, rows: &[RawRow], at: usize) -> Vec<String> {
        let (row, below) = (&rows[at], &rows[at + 1..rows.len().min(at + 1 + MAX_PREAMBLE)]);
        let is_in_use = |at| !self.merges.is_empty() && below.iter().any(|row| !row.cell(at).is_empty());
        let cell = |at| match row.cell(at) {
            "" if is_in_use(at) => row.cell(self.source(row, at)),
            own => own,
        };
        (0..below.iter().map(RawRow::width).fold(row.width(), usize::max)).map(|at| cell(at).into()).collect()
    }

    fn join(&self, rows: &mut Vec<RawRow>, at: usize) {
        let (mut cells, parts) = (self.spread(rows, at), self.spread(rows, at + 1));
        cells.resize(cells.len().max(parts.len()), String::new());
        for (column, part) in parts.into_iter().enumerate().filter(|(_, part)| !part.is_empty()) {
            let group = rows[at].cell(self.source(&rows[at], column));
            cells[column] = if group.is_empty() { part } else { format!("{group}/{part}") };
        }
        rows[at] = RawRow::new(rows[at].line, cells, rows[at].flaw);
        rows.remove(at + 1);
    }
}

/// Gives each row the cells that are merged down into it. The rows must come in order.
pub struct FillDown {
    /// The ranges that have not begun, with the first to begin at the end.
    waiting: Vec<Merge>,
    /// For each column that is in a range: its last line, its text and its kind.
    open: BTreeMap<usize, (u64, String, Kind)>,
}

impl FillDown {
    pub fn new(mut merges: Vec<Merge>) -> Self {
        merges.sort_by_key(|it| std::cmp::Reverse(it.first_line));
        Self { waiting: merges, open: BTreeMap::new() }
    }

    /// The filled row, and the columns that it shares with a row above.
    pub fn fill(&mut self, row: RawRow) -> (RawRow, Vec<usize>) {
        self.open.retain(|_, (last_line, ..)| *last_line >= row.line);
        let shared: Vec<_> = self.open.keys().copied().filter(|&at| row.cell(at).is_empty()).collect();
        while let Some(merge) = self.waiting.pop_if(|it| it.first_line <= row.line) {
            let text = row.cell(merge.first_column);
            if merge.first_line == row.line && !text.is_empty() {
                self.open.insert(merge.first_column, (merge.last_line, text.into(), row.kind(merge.first_column)));
            }
        }
        let Some(last) = shared.last() else { return (row, shared) };
        let mut cells: Vec<_> = row.typed().map(|Cell { text, kind }| (text, kind)).collect();
        cells.resize(cells.len().max(last + 1), Default::default());
        shared.iter().for_each(|at| cells[*at] = (&self.open[at].1, self.open[at].2));
        (RawRow::of(row.line, cells, row.flaw), shared)
    }
}
