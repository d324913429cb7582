//! What the reader finds, in the desk's own words, which can be translated.

use floodline_sheets::{Fault, Flaw, MAX_FILE_BYTES, MAX_ROWS, Question, Remark, Unreadable, column_letters};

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
        Flaw::ErrorValue(column) => fault(Fault::Error, column),
        Flaw::Merged(column) => say!("exchange.merged_cell", field = column),
        Flaw::Rejected => say!("exchange.rejected"),
        Flaw::Uncalculated(column) => fault(Fault::Uncalculated, column),
        Flaw::Struck(column) => fault(Fault::Struck, column),
        Flaw::FarCell { column } => say!("exchange.far_cell", column = column_letters(column)),
        Flaw::SentAgain { line } => say!("exchange.sent_again", line = line),
        Flaw::Labelled => say!("exchange.labelled"),
        Flaw::MayBeATitle => say!("exchange.may_be_a_title"),
        Flaw::MayBeATotal => say!("exchange.may_be_a_total"),
        Flaw::MayBeAFooter => say!("exchange.may_be_a_footer"),
    }
}

fn fault(fault: Fault, column: &str) -> String {
    match fault {
        Fault::Error => say!("exchange.error_value", field = column),
        Fault::Uncalculated => say!("exchange.uncalculated", field = column),
        Fault::Struck => say!("exchange.struck", field = column),
    }
}

pub fn remark(remark: &Remark) -> String {
    match remark {
        Remark::NotData(text) => say!("exchange.not_data", text = text),
        Remark::TakenForHeadings(text) => say!("exchange.taken_for_headings", text = text),
        Remark::SentTwice { line } => say!("exchange.sent_twice", line = line),
        Remark::HiddenRow => say!("exchange.hidden_row"),
        Remark::HiddenColumn(heading) => say!("exchange.hidden_column", heading = heading),
        Remark::FurtherPeople(heading) => say!("exchange.further_people", heading = heading),
        Remark::Placeholders { heading, text, count } => {
            say!("exchange.placeholders", heading = heading, text = text, count = count)
        }
        Remark::FaultyCell { heading, fault: why } => {
            say!("exchange.cell_left_out", reason = fault(*why, &format!("“{heading}”")))
        }
    }
}

pub fn unreadable(cause: Unreadable) -> String {
    match cause {
        Unreadable::Empty => say!("exchange.empty_file"),
        Unreadable::NotText => say!("exchange.not_text"),
        Unreadable::BadWorkbook(reason) => say!("exchange.bad_workbook", reason = reason),
        Unreadable::TooLarge => say!("exchange.sheet_too_large", rows = MAX_ROWS, megabytes = MAX_FILE_BYTES >> 20),
        Unreadable::TooManyNotes => say!("exchange.too_many_notes"),
        Unreadable::TooComplex => say!("exchange.too_complex"),
        Unreadable::Password => say!("exchange.password"),
        Unreadable::OtherFormat(format) => say!("exchange.other_format", format = format),
        Unreadable::Headings { line, flaw: why } => say!("exchange.bad_headings", line = line, reason = flaw(why)),
        Unreadable::NoSuchLine(line) => say!("exchange.no_such_line", line = line),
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
        Question::Headings { line, text } => say!("exchange.ask_headings", line = line, text = text),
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
