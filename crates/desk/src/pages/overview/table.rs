//! A table that is both shown on a page and exported as CSV, so that the two cannot differ.

use floodline_api::Coordinates;
use floodline_ferry::export::csv_line_with_position;
use floodline_sheets::csv_line;
use maud::{Markup, html};

use crate::pages::icons::icon;
use crate::words::{ago, term};

/// A province has thousands of rows. The file has them all.
const ROWS_SHOWN: usize = 300;

pub enum Cell {
    Text(String),
    Number(Option<i64>),
    /// In seconds. The file gives hours.
    Age(Option<u64>),
}

pub struct Row {
    pub cells: Vec<Cell>,
    /// Only the file has it.
    pub position: Option<Coordinates>,
}

impl<const N: usize> From<[Cell; N]> for Row {
    fn from(cells: [Cell; N]) -> Self {
        Self { cells: cells.into(), position: None }
    }
}

pub struct Table {
    pub file: &'static str,
    pub title: String,
    pub note: String,
    /// The file's headings, which are also the keys of the page's wording.
    pub columns: &'static [&'static str],
    pub rows: Vec<Row>,
}

impl Cell {
    pub fn text(text: &str) -> Self {
        Self::Text(text.into())
    }

    pub fn count(count: impl TryInto<i64>) -> Self {
        Self::Number(count.try_into().ok())
    }

    /// A narrow screen shows the `label` over the cell, in place of the table's headings.
    fn show(&self, label: String) -> Markup {
        html! { @match self {
            Self::Text(text) => td.text data-label=(label) { bdi { (text) } },
            Self::Number(Some(number)) => td data-label=(label) { (number) },
            Self::Age(Some(seconds)) => td data-label=(label) { (ago(*seconds)) },
            Self::Number(None) | Self::Age(None) => td.pending data-label=(label) { (say!("overview.unknown")) },
        } }
    }

    fn for_file(&self) -> String {
        match self {
            Self::Text(text) => text.clone(),
            Self::Number(Some(number)) => number.to_string(),
            Self::Age(Some(seconds)) => format!("{:.1}", *seconds as f64 / 3600.0),
            Self::Number(None) | Self::Age(None) => String::new(),
        }
    }
}

impl Table {
    pub fn show(&self) -> Markup {
        // A fleet of one district has nothing in the column of districts.
        let is_blank = |row: &Row, column: usize| matches!(&row.cells[column], Cell::Text(text) if text.is_empty());
        let columns =
            Vec::from_iter((0..self.columns.len()).filter(|&it| !self.rows.iter().all(|row| is_blank(row, it))));
        html! {
            section.card.listing {
                div.heading {
                    h2 { (self.title) }
                    a.button href={ "/overview/" (self.file) } { (icon("download")) (say!("overview.csv")) }
                }
                @if self.rows.is_empty() { p { (say!("overview.none")) } } @else {
                    div.scroller tabindex="0" role="group" aria-label=(self.title) { table {
                        thead { tr { @for &at in &columns { th { (term("overview_column", self.columns[at])) } } } }
                        tbody { @for row in self.rows.iter().take(ROWS_SHOWN) {
                            tr { @for &at in &columns { (row.cells[at].show(term("overview_column", self.columns[at]))) } }
                        } }
                    } }
                }
                @if self.rows.len() > ROWS_SHOWN { p.notice { (say!("overview.more_rows", count = self.rows.len() - ROWS_SHOWN)) } }
                p.aside { (self.note) }
            }
        }
    }

    pub fn csv(&self) -> String {
        let has_positions = self.rows.iter().any(|row| row.position.is_some());
        let mut text = csv_line(self.columns.iter().chain(["latitude", "longitude"].iter().filter(|_| has_positions)));
        for row in &self.rows {
            let cells = Vec::from_iter(row.cells.iter().map(Cell::for_file));
            text += &if has_positions { csv_line_with_position(&cells, row.position) } else { csv_line(cells) };
        }
        text
    }
}
