//! Reads a table as people, spreadsheets and form tools write it: CSV or `.xlsx`, with headings, HXL hashtags or both.
//!
//! The caller describes the [`Column`]s that it wants, and [`read`] finds them. Text is normalised once, on the way in.
//! Nothing is guessed: whatever could mean two things becomes a [`Question`], and the file is read again with the
//! person's [`Answers`]. This crate knows nothing of records or devices.

mod cell;
mod columns;
mod container;
mod count;
mod csv;
mod date;
mod forms;
mod header;
mod layout;
mod merged;
mod resaved;
mod sex;
mod sheet;
mod sift;
mod table;
mod text;
mod workbook;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use crate::cell::{Fault, is_a_placeholder};
pub use crate::columns::{Column, Holds, Need};
pub use crate::count::DecimalMark;
pub use crate::csv::{UNDECODED, csv_line};
pub use crate::date::{DateOrder, Period, is_part_of_a_date};
pub use crate::layout::{Heading, Usage};
pub use crate::resaved::{any_spelling, is_resaved, pairs_taken_for};
pub use crate::sex::Sex;
pub use crate::sheet::{Row, Sheet, read};
pub use crate::text::{ascii_digits, comparable, normalise, one_line};

/// The largest file, and the most that a workbook may unpack to. A sheet is held in memory while it is read.
pub const MAX_FILE_BYTES: usize = 128 << 20;
/// With `MAX_FILE_BYTES`, this bounds the memory that a sheet of very short rows can take.
pub const MAX_ROWS: usize = 300_000;
/// No write to a record may be larger, so neither need a row be.
const MAX_ROW_BYTES: usize = 64 << 10;
/// The most memory that a sheet's notes may take besides their text, which allows about two million of them.
const MAX_NOTES_BYTES: usize = 256 << 20;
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
    /// The line of the headings, or 0 if the file has none.
    pub headings: Option<u64>,
    pub dates: Option<DateOrder>,
    pub decimal: Option<DecimalMark>,
    /// What `M` stands for in a column of sexes.
    pub m_is: Option<Sex>,
    /// What cells mean, by their `comparable` texts. [`DATA`] and [`SKIP`] say whether a row that has the cell, and may be a
    /// title, a total or a signature, is data. Any other word is the caller's: see [`Row::meaning`].
    pub means: BTreeMap<String, String>,
}

pub const DATA: &str = "data";
pub const SKIP: &str = "skip";

/// Something that could be read in two ways. The rows must not be used until it has been answered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(tag = "about", rename_all = "snake_case")]
pub enum Question {
    /// No column, or more than one, is plainly this one. `candidates` are the headings that might be.
    #[error("{}", describe_column_question(column, candidates))]
    Column { column: String, candidates: Vec<String> },
    #[error("several of the workbook's sheets could be meant: {}", names.join(", "))]
    Sheet { names: Vec<String> },
    #[error("line {line}: {text:?} could be the headings, or a row of data")]
    Headings { line: u64, text: String },
    #[error("line {line}: in {cell:?}, either the day or the month could come first")]
    Dates { line: u64, cell: String },
    #[error("line {line}: the mark in {cell:?} could separate thousands or decimals")]
    Decimal { line: u64, cell: String },
    #[error("line {line}: \"M\" could stand for male, or for mujer (woman)")]
    MIs { line: u64 },
}

impl Question {
    /// Whether it asks where this column is.
    pub fn is_about(&self, name: &str) -> bool {
        matches!(self, Self::Column { column, .. } if column == name)
    }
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
    #[error(
        "it has too many cells outside the columns that are used: delete the columns that are not needed, or split it"
    )]
    TooManyNotes,
    #[error("it has too many styles, sheets or merged cells: save the sheet as \"CSV UTF-8\"")]
    TooComplex,
    #[error("it has a password: save a copy without one")]
    Password,
    #[error("its format is {0}: save the table as \"CSV UTF-8\" or as .xlsx")]
    OtherFormat(&'static str),
    #[error("line {line} may have the headings, but {flaw}")]
    Headings { line: u64, flaw: Flaw },
    /// An answer puts the headings on this line.
    #[error("no row begins on line {0}")]
    NoSuchLine(u64),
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
    #[error("its {0} {fault}", fault = Fault::Uncalculated)]
    Uncalculated(&'static str),
    #[error("its {0} {fault}", fault = Fault::Struck)]
    Struck(&'static str),
    /// The first column is 1.
    #[error("it has a cell in column {}, far from the table: delete that cell", column_letters(*column))]
    FarCell { column: usize },
    #[error("it is the submission of line {line} again, with other answers: delete the wrong one")]
    SentAgain { line: u64 },
    #[error("it has a label, such as \"Prepared by:\": delete the row, or the colon if the row is data")]
    Labelled,
    #[error("it has only one cell, so it may be the title of the rows under it: delete it, or fill in another cell")]
    MayBeATitle,
    #[error("it stands apart under the table, so it may be a signature: delete it, or the blank line above it")]
    MayBeAFooter,
    #[error("it has the word \"total\" and the sum of the rows above it, so it may be their total")]
    MayBeATotal,
}

impl Flaw {
    /// Whether it is only a doubt that the row is data, which [`Answers::means`] settles.
    pub fn is_a_doubt(self) -> bool {
        matches!(self, Self::Labelled | Self::MayBeATitle | Self::MayBeAFooter | Self::MayBeATotal)
    }
}

/// What a spreadsheet calls the column with this number, from 1.
pub fn column_letters(number: usize) -> String {
    match number.checked_sub(1) {
        Some(at) => format!("{}{}", column_letters(at / 26), char::from(b'A' + (at % 26) as u8)),
        None => String::new(),
    }
}

/// What a person should know of a line, though it does not stop the import.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Remark {
    #[error("is taken for a title, a total or headings, and is not used: {0:?}")]
    NotData(String),
    #[error("is taken for the headings: {0:?}")]
    TakenForHeadings(String),
    #[error("is the submission of line {line} again, and is not used")]
    SentTwice { line: u64 },
    #[error("is hidden in the workbook, and is used like the others")]
    HiddenRow,
    #[error("heads the hidden column {0:?}, which is used like the others")]
    HiddenColumn(String),
    #[error("heads the column {0:?}, which may name further people")]
    FurtherPeople(String),
    /// The line has the first of `count` placeholders in that column.
    #[error("has {text:?} under {heading:?}, which is read as blank ({count} in all)")]
    Placeholders { heading: String, text: String, count: u64 },
    /// The cell is in none of the wanted columns, so the rest of its row can be used.
    #[error("has a cell under {heading:?} that {fault}")]
    FaultyCell { heading: String, fault: Fault },
}
