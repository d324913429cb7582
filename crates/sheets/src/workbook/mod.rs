//! The sheets of an `.xlsx` workbook, as a person sees them and with their own types.

mod format;
mod survey;

use std::borrow::Cow;
use std::fmt::Display;
use std::io::Cursor;

use calamine::{DataRef, Reader, SheetType, SheetVisible, Style, Xlsx};

use self::survey::Survey;
use crate::cell::{Fault, Kind};
use crate::csv::without_guard;
use crate::table::{Merge, RawRow, Table};
use crate::{Flaw, MAX_COLUMNS, MAX_FILE_BYTES, MAX_ROW_BYTES, Unreadable};

/// Spreadsheets allow no longer number format.
const MAX_FORMAT_BYTES: usize = 255;

pub struct Workbook<'a> {
    xlsx: Xlsx<Cursor<&'a [u8]>>,
    survey: Survey,
    /// How many more bytes may be copied out of it. Any number of cells can share one long text.
    room: usize,
}

fn unreadable(error: impl Display) -> Unreadable {
    Unreadable::BadWorkbook(error.to_string())
}

impl<'a> Workbook<'a> {
    pub fn open(file: &'a [u8]) -> Result<Self, Unreadable> {
        let survey = Survey::of(file)?;
        Ok(Self { xlsx: Xlsx::new(Cursor::new(file)).map_err(unreadable)?, survey, room: MAX_FILE_BYTES })
    }

    pub fn has_comments(&self) -> bool {
        self.survey.has_comments
    }

    /// The sheets that a person sees, and the hidden ones that have cells. Charts are in neither.
    pub fn sheet_names(&self) -> [Vec<String>; 2] {
        let sheets = self.xlsx.sheets_metadata().iter().filter(|sheet| sheet.typ == SheetType::WorkSheet);
        let (shown, mut hidden): (Vec<_>, Vec<_>) = sheets.partition(|sheet| sheet.visible == SheetVisible::Visible);
        hidden.retain(|sheet| self.survey.notes(&sheet.name).is_some_and(|notes| notes.has_cells));
        [shown, hidden].map(|sheets| sheets.into_iter().map(|sheet| sheet.name.clone()).collect())
    }

    /// Reads at most `most` rows of a sheet. A formula gives the value that was saved with it.
    pub fn table(&mut self, name: &str, most: usize) -> Result<Table, Unreadable> {
        let ranges = self.xlsx.merge_cells_by_sheet_name(name).map_err(unreadable)?;
        let notes = self.survey.notes(name).ok_or_else(|| unreadable("a sheet is not XML in UTF-8"))?;
        let mut table = Table::default();
        (table.is_workbook, table.counts_from_1904) = (true, self.xlsx.has_1904_epoch());
        table.hidden_lines.extend(&notes.hidden_lines);
        table.hidden_columns.extend(&notes.hidden_columns);
        table.merges.extend(ranges.iter().map(|range| Merge {
            first_line: u64::from(range.start.0) + 1,
            last_line: u64::from(range.end.0) + 1,
            first_column: range.start.1 as usize,
            last_column: range.end.1 as usize,
        }));
        let mut reader = self.xlsx.worksheet_cells_reader(name).map_err(unreadable)?;
        let (mut cells, mut number, mut bytes, mut flaw) = (Vec::<(String, Kind)>::new(), 0, 0_usize, None);
        loop {
            let cell = reader.next_cell_with_style_id().map_err(unreadable)?;
            if cell.as_ref().is_none_or(|(cell, _)| cell.get_position().0 != number) {
                let copied = std::mem::take(&mut bytes).min(MAX_ROW_BYTES) + cells.len();
                self.room = self.room.checked_sub(copied).ok_or(Unreadable::TooLarge)?;
                let line = u64::from(number) + 1;
                table.push(RawRow::of(line, cells.drain(..), flaw.take()), line)?;
            }
            let Some((cell, style)) = cell.filter(|_| table.rows.len() < most) else { return Ok(table) };
            let (text, kind) = match (
                read(cell.get_value(), reader.styles().get(style)),
                self.survey.fault(notes, cell.get_position()),
            ) {
                (_, Some(Fault::Uncalculated)) => ("=".into(), Kind::Faulty(Fault::Uncalculated)),
                ((text, kind), fault) => (text, fault.map_or(kind, Kind::Faulty)),
            };
            let column = cell.get_position().1 as usize;
            (number, bytes) = (cell.get_position().0, bytes.saturating_add(text.len()));
            if bytes > MAX_ROW_BYTES {
                flaw = Some(Flaw::TooLong);
            } else if column >= MAX_COLUMNS && !text.trim().is_empty() {
                flaw = Some(Flaw::FarCell { column: column + 1 });
            } else if !text.trim().is_empty() {
                cells.resize(cells.len().max(column + 1), Default::default());
                cells[column] = (without_guard(&text).into(), kind);
            }
        }
    }
}

fn read<'a>(value: &'a DataRef, style: Option<&Style>) -> (Cow<'a, str>, Kind) {
    let code = style.and_then(|it| it.number_format.as_ref()).map(|it| &*it.format_code);
    let text = text_of(value, code.filter(|code| code.len() <= MAX_FORMAT_BYTES).unwrap_or_default());
    let kind = match *value {
        _ if style.and_then(|it| it.font.as_ref()).is_some_and(|font| font.strikethrough) => {
            Kind::Faulty(Fault::Struck)
        }
        DataRef::Error(_) => Kind::Faulty(Fault::Error),
        DataRef::Float(number) if text != (number as i64).to_string() => {
            Kind::Number(format::show(number, "").parse().unwrap_or(number))
        }
        _ => Kind::Text,
    };
    (text, kind)
}

/// Dates are written in ISO 8601, so a workbook's dates are never in doubt.
fn text_of<'a>(value: &'a DataRef, format: &str) -> Cow<'a, str> {
    Cow::Owned(match value {
        DataRef::Empty => String::new(),
        DataRef::Int(number) => number.to_string(),
        DataRef::Float(number) => format::show(*number, format),
        DataRef::Bool(is_true) => is_true.to_string(),
        DataRef::SharedString(text) => return Cow::Borrowed(text),
        DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => return text.into(),
        DataRef::DateTime(time) => match time.to_ymd_hms_milli() {
            (_, _, _, hour, minute, ..) if time.as_f64() < 1.0 => format!("{hour:02}:{minute:02}"),
            (year, month, day, 0, 0, 0, _) => format!("{year:04}-{month:02}-{day:02}"),
            (year, month, day, hour, minute, second, _) => {
                format!("{year:04}-{month:02}-{day:02} {hour:02}:{minute:02}:{second:02}")
            }
        },
        DataRef::Error(error) => error.to_string(),
    })
}
