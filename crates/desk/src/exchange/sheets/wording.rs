//! What the reader finds, in the desk's own words, which can be translated.

use floodline_sheets::{Flaw, MAX_FILE_BYTES, MAX_ROWS, Question, Unreadable};

use super::cells::{Cell, Cells};

pub fn flaw(flaw: Flaw) -> String {
    match flaw {
        Flaw::TooLong => say!("exchange.row_too_long"),
        Flaw::StrayQuote => say!("exchange.stray_quote"),
        Flaw::SwallowsRows { last_line } => say!("exchange.swallowed_rows", last = last_line),
        Flaw::NotUtf8 => say!("exchange.not_utf8"),
        Flaw::ExtraCells => say!("exchange.extra_cells"),
        Flaw::OtherTable { line } => say!("exchange.other_table", line = line),
        Flaw::Lacks(column) => say!("exchange.lacks", field = column),
        Flaw::ErrorValue(column) => say!("exchange.error_value", field = column),
        Flaw::Merged(column) => say!("exchange.merged_cell", field = column),
        Flaw::Rejected => say!("exchange.rejected"),
    }
}

pub fn unreadable(cause: Unreadable) -> String {
    match cause {
        Unreadable::Empty => say!("exchange.empty_file"),
        Unreadable::NotText => say!("exchange.not_text"),
        Unreadable::BadWorkbook(reason) => say!("exchange.bad_workbook", reason = reason),
        Unreadable::TooLarge => say!("exchange.sheet_too_large", rows = MAX_ROWS, megabytes = MAX_FILE_BYTES >> 20),
        Unreadable::StrayQuotes => say!("exchange.stray_quotes"),
        Unreadable::NoSuch(name) => say!("exchange.no_such_column", name = name),
    }
}

pub fn question(question: &Question) -> String {
    match question {
        Question::Column { column, candidates } if candidates.is_empty() => {
            say!("exchange.ask_for_column", column = column)
        }
        Question::Column { column, candidates } => {
            say!("exchange.ask_which_column", column = column, headings = candidates.join(", "))
        }
        Question::Sheet { names } => say!("exchange.ask_sheet", names = names.join(", ")),
        Question::Dates { line, cell } => say!("exchange.ask_dates", line = line, cell = cell),
        Question::Decimal { line, cell } => say!("exchange.ask_decimal", line = line, cell = cell),
        Question::MIs { line } => say!("exchange.ask_m_is", line = line),
    }
}

/// A guest or a supply in a few words, such as `Ana Ruiz, 34, f, bed 2`.
pub fn summary(texts: &Cells<String>) -> String {
    let bed = if texts[Cell::Bed].is_empty() { String::new() } else { say!("exchange.in_bed", bed = texts[Cell::Bed]) };
    let stock = format!("{} {}", texts[Cell::Quantity], texts[Cell::Unit]);
    let parts = [&*texts[Cell::Name], &texts[Cell::Age], &texts[Cell::Sex], &bed, stock.trim()];
    parts.into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join(", ")
}
