//! Reads a table as people, spreadsheets and form tools write it: CSV or `.xlsx`, with headings, HXL hashtags or both.
//!
//! The caller describes the [`Column`]s that it wants, and [`read`] finds them. Text is normalised once, on the way in.
//! Nothing is guessed: whatever could mean two things becomes a [`Question`], and the file is read again with the
//! person's [`Answers`]. This crate knows nothing of records or devices.

mod columns;
mod count;
mod csv;
mod date;
mod merged;
mod sex;
mod sheet;
mod table;
mod text;
mod workbook;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use crate::columns::{Column, Heading, Holds, Need, Usage};
pub use crate::count::DecimalMark;
pub use crate::csv::csv_line;
pub use crate::date::{DateOrder, Period};
pub use crate::sex::Sex;
pub use crate::sheet::{Row, Sheet, read};
pub use crate::text::{ascii_digits, comparable, normalise, one_line};

/// The largest file, and the most that a workbook may unpack to. A sheet is held in memory while it is read.
pub const MAX_FILE_BYTES: usize = 128 << 20;
/// With `MAX_FILE_BYTES`, this bounds the memory that a sheet of very short rows can take.
pub const MAX_ROWS: usize = 300_000;
/// No write to a record may be larger, so neither need a row be.
const MAX_ROW_BYTES: usize = 64 << 10;
/// Long survey forms have several hundred columns.
const MAX_COLUMNS: usize = 2000;

/// What a person has said about a file, in answer to its [`Question`]s or to correct how it was read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Answers {
    /// For a [`Column::name`]: the heading of the file's column, or its number from 1, or empty text for none.
    pub columns: BTreeMap<String, String>,
    /// The name of the workbook's sheet to read.
    pub sheet: Option<String>,
    pub dates: Option<DateOrder>,
    pub decimal: Option<DecimalMark>,
    /// What `M` stands for in a column of sexes.
    pub m_is: Option<Sex>,
}

/// Something that could be read in two ways. The rows must not be used until it has been answered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(tag = "about", rename_all = "snake_case")]
pub enum Question {
    /// No column, or more than one, is plainly this one. `candidates` are the headings that might be.
    #[error("{}", describe_column_question(column, candidates))]
    Column { column: String, candidates: Vec<String> },
    #[error("several of the workbook's sheets could be meant: {}", names.join(", "))]
    Sheet { names: Vec<String> },
    #[error("line {line}: in {cell:?}, either the day or the month could come first")]
    Dates { line: u64, cell: String },
    #[error("line {line}: the mark in {cell:?} could separate thousands or decimals")]
    Decimal { line: u64, cell: String },
    #[error("line {line}: \"M\" could stand for male, or for mujer (woman)")]
    MIs { line: u64 },
}

fn describe_column_question(column: &str, candidates: &[String]) -> String {
    match candidates {
        [] => format!("no column has the heading {column:?}"),
        _ => format!("it is not clear which column is {column:?}: it could be {candidates:?}"),
    }
}

/// Why none of a file can be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("it is empty")]
    Empty,
    #[error("it is neither UTF-8 text nor an .xlsx workbook: save it as \"CSV UTF-8\" or as .xlsx")]
    NotText,
    #[error("it cannot be read as an .xlsx workbook ({0}): save it as \"CSV UTF-8\" or as .xlsx")]
    BadWorkbook(String),
    #[error("it has more than {MAX_ROWS} rows, {MAX_COLUMNS} columns or {} MB: split it", MAX_FILE_BYTES >> 20)]
    TooLarge,
    #[error("very many of its quotation marks are never closed: save it again from a spreadsheet")]
    StrayQuotes,
    /// An answer names a column or a sheet that the file does not have, or a column that is not wanted.
    #[error("there is no column or sheet called {0:?}")]
    NoSuch(String),
}

/// Why one row cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("it is longer than 64 KB, or has more than {MAX_COLUMNS} cells")]
    TooLong,
    #[error("it has a quotation mark that is never closed")]
    StrayQuote,
    #[error("a quotation mark makes one cell of everything up to line {last_line}, which looks like further rows")]
    SwallowsRows { last_line: u64 },
    #[error("it is not UTF-8 text: save the file as \"CSV UTF-8\"")]
    NotUtf8,
    #[error("it has more cells than there are headings: put quotation marks round any cell that has a comma in it")]
    ExtraCells,
    #[error("it is in a second table, which has other headings on line {line}: save that table as a file of its own")]
    OtherTable { line: u64 },
    #[error("it has no {0}")]
    Lacks(&'static str),
    #[error("its {0} is a spreadsheet's error, such as #REF!")]
    ErrorValue(&'static str),
    #[error("its {0} is merged with the cell above, so it may be part of that row: unmerge the cells")]
    Merged(&'static str),
    #[error("the form tool has it marked as not approved, or as rejected")]
    Rejected,
}
