//! The sheets of an `.xlsx` workbook, as tables of text.

use std::fmt::Display;
use std::io::{self, Cursor, Read};

use calamine::{DataRef, Reader, SheetType, SheetVisible, Xlsx};

use crate::csv::without_guard;
use crate::table::{Merge, RawRow, Table};
use crate::{Flaw, MAX_COLUMNS, MAX_FILE_BYTES, MAX_ROW_BYTES, Unreadable};

/// How every ZIP archive, and so every workbook, begins.
pub const SIGNATURE: &[u8] = b"PK\x03\x04";

pub struct Workbook<'a>(Xlsx<Cursor<&'a [u8]>>);

fn unreadable(error: impl Display) -> Unreadable {
    Unreadable::BadWorkbook(error.to_string())
}

impl<'a> Workbook<'a> {
    pub fn open(file: &'a [u8]) -> Result<Self, Unreadable> {
        // The library holds whole parts in memory, and an archive can understate their sizes, so they are measured first.
        let (mut archive, mut room) =
            (zip::ZipArchive::new(Cursor::new(file)).map_err(unreadable)?, MAX_FILE_BYTES as u64);
        for part in 0..archive.len() {
            let part = archive.by_index(part).map_err(unreadable)?;
            let bytes = io::copy(&mut part.take(room + 1), &mut io::sink()).map_err(unreadable)?;
            room = room.checked_sub(bytes).ok_or(Unreadable::TooLarge)?;
        }
        Xlsx::new(Cursor::new(file)).map(Self).map_err(unreadable)
    }

    /// The sheets that a person sees, other than charts.
    pub fn sheet_names(&self) -> Vec<String> {
        let sheets = self.0.sheets_metadata().iter();
        let shown = sheets.filter(|sheet| sheet.visible == SheetVisible::Visible && sheet.typ == SheetType::WorkSheet);
        shown.map(|sheet| sheet.name.clone()).collect()
    }

    /// Reads at most `most` rows of a sheet. A formula gives the value that was saved with it.
    pub fn table(&mut self, name: &str, most: usize) -> Result<Table, Unreadable> {
        let ranges = self.0.merge_cells_by_sheet_name(name).map_err(unreadable)?;
        let mut reader = self.0.worksheet_cells_reader(name).map_err(unreadable)?;
        let (mut table, mut cells, mut number, mut bytes) = (Table::default(), Vec::<String>::new(), 0, 0);
        table.merges.extend(ranges.iter().map(|range| Merge {
            first_line: u64::from(range.start.0) + 1,
            last_line: u64::from(range.end.0) + 1,
            first_column: range.start.1 as usize,
            last_column: range.end.1 as usize,
        }));
        loop {
            let cell = reader.next_cell().map_err(unreadable)?;
            if cell.as_ref().is_none_or(|cell| cell.get_position().0 != number) {
                let flaw = (std::mem::take(&mut bytes) > MAX_ROW_BYTES).then_some(Flaw::TooLong);
                table.push(RawRow::new(u64::from(number) + 1, cells.drain(..), flaw))?;
            }
            let Some(cell) = cell.filter(|_| table.rows.len() < most) else { return Ok(table) };
            let (text, column) = (text_of(cell.get_value()), cell.get_position().1 as usize);
            (number, bytes) = (cell.get_position().0, bytes + text.len());
            if !text.is_empty() && bytes <= MAX_ROW_BYTES {
                if column >= MAX_COLUMNS {
                    return Err(Unreadable::TooLarge);
                }
                cells.resize(cells.len().max(column + 1), String::new());
                cells[column] = text;
            }
        }
    }
}

/// Dates are written in ISO 8601, so a workbook's dates are never in doubt.
fn text_of(value: &DataRef) -> String {
    match value {
        DataRef::Empty => String::new(),
        DataRef::Int(number) => number.to_string(),
        // A spreadsheet shows 15 digits, which hides the rounding errors of its formulas.
        DataRef::Float(number) => format!("{number:.14e}").parse().unwrap_or(*number).to_string(),
        DataRef::Bool(is_true) => is_true.to_string(),
        DataRef::SharedString(text) => without_guard(text).into(),
        DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => without_guard(text).into(),
        DataRef::DateTime(time) => match time.to_ymd_hms_milli() {
            (_, _, _, hour, minute, ..) if time.as_f64() < 1.0 => format!("{hour:02}:{minute:02}"),
            (year, month, day, 0, 0, 0, _) => format!("{year:04}-{month:02}-{day:02}"),
            (year, month, day, hour, minute, second, _) => {
                format!("{year:04}-{month:02}-{day:02} {hour:02}:{minute:02}:{second:02}")
            }
        },
        DataRef::Error(error) => error.to_string(),
    }
}
