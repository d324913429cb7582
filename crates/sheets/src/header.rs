//! Which rows at the top of a table name its columns.

use std::collections::BTreeSet;

use crate::columns::{Column, is_hashtag_row, named_column};
use crate::table::RawRow;
use crate::text::{comparable, is_a_label};
use crate::{Answers, Unreadable};

/// Headings must be within this many rows of the top, as HXL requires.
pub const MAX_PREAMBLE: usize = 25;

/// Positions among a table's rows.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub headings: Option<usize>,
    pub hashtags: Option<usize>,
}

/// How many different columns a row names. An answer that gives a column by its number says nothing of any heading.
fn count_named(row: &RawRow, columns: &[Column], answers: &Answers) -> usize {
    let given = || answers.columns.iter().filter(|(_, answer)| answer.parse::<usize>().is_err());
    let answered = |cell| given().find(|(_, answer)| comparable(answer) == comparable(cell)).map(|(name, _)| &**name);
    let named = row.filled().filter_map(|(_, cell)| answered(cell).or_else(|| named_column(cell, columns)));
    named.collect::<BTreeSet<_>>().len()
}

fn has_a_number(row: &RawRow) -> bool {
    row.cells().any(|cell| cell.contains(char::is_numeric) && !cell.contains(char::is_alphabetic))
}

impl Header {
    /// Unless the person has said, the headings are the row that names the most wanted columns, or else the first of the
    /// widest.
    pub fn find(rows: &[RawRow], columns: &[Column], answers: &Answers) -> Result<Self, Unreadable> {
        let top = &rows[..rows.len().min(MAX_PREAMBLE)];
        let widest = top.iter().map(|row| row.filled().count()).max().unwrap_or(0);
        let score = |row: &RawRow| match (count_named(row, columns, answers), row.filled().count()) {
            // A title can have one such cell by chance.
            (named, filled) if named > 1 || (named == 1 && filled * 2 > widest) => (named, 0),
            (_, filled) => (0, filled),
        };
        let first = match answers.headings {
            Some(0) => return Ok(Self { headings: None, hashtags: None }),
            Some(line) => rows.iter().position(|row| row.line == line).ok_or(Unreadable::NoSuchLine(line))?,
            None => {
                let above = top.iter().take_while(|row| !is_hashtag_row(row, columns)).map(score).enumerate();
                above.min_by_key(|&(_, score)| std::cmp::Reverse(score)).map_or(0, |(at, _)| at)
            }
        };
        Ok(Self::from(rows, first, columns))
    }

    /// The header that begins with this row. HXL allows further rows of headings above the hashtags, but no data.
    pub fn from(rows: &[RawRow], first: usize, columns: &[Column]) -> Self {
        let hashtags = (first..rows.len().min(first + 4)).find(|&at| is_hashtag_row(&rows[at], columns));
        let hashtags = hashtags.filter(|&at| !rows[..at].iter().skip(first + 1).any(has_a_number));
        Self { headings: (first < rows.len() && hashtags != Some(first)).then_some(first), hashtags }
    }

    pub fn first(self) -> Option<usize> {
        self.headings.or(self.hashtags)
    }

    /// How many of the table's rows come before the first of data.
    pub fn rows(self) -> usize {
        self.hashtags.or(self.headings).map_or(0, |last| last + 1)
    }

    pub fn has(self, at: usize) -> bool {
        [self.headings, self.hashtags].contains(&Some(at))
    }

    /// Whether nothing but its place in the file says that the row is one of headings.
    pub fn is_assumed(self, rows: &[RawRow], columns: &[Column], answers: &Answers) -> bool {
        let is_unknown = |at: usize| count_named(&rows[at], columns, answers) == 0;
        answers.headings.is_none() && self.hashtags.is_none() && self.headings.is_some_and(is_unknown)
    }

    /// Whether the row of headings, or one above it, could as well be data.
    pub fn is_in_doubt(self, rows: &[RawRow], columns: &[Column], answers: &Answers) -> bool {
        let Some(at) = self.headings.filter(|_| answers.headings.is_none() && self.hashtags.is_none()) else {
            return false;
        };
        let (row, named) = (&rows[at], count_named(&rows[at], columns, answers));
        let least = if named > 1 { row.filled().count() } else { 2 };
        let is_no_title = |above: &RawRow| above.filled().count() >= least && !above.cells().any(is_a_label);
        let recurs =
            |below: &RawRow| row.filled().any(|(at, cell)| below.cell(at) == cell) && !below.cells().eq(row.cells());
        let is_like_data = || has_a_number(row) || rows[at + 1..].iter().take(MAX_PREAMBLE).any(recurs);
        rows[..at].iter().any(is_no_title) || (named < 2 && is_like_data())
    }
}
