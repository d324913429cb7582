//! A table whose columns have been found, with the rows that are not data set aside.

use jiff::ZonedDateTime;

use crate::columns::{Column, Header, Heading, Holds, Layout, MAX_PREAMBLE, Usage, is_hashtag_row};
use crate::count::{DecimalMark, Number};
use crate::date::{self, DateOrder, Period};
use crate::merged::{FillDown, join_headings};
use crate::sex::{self, Sex};
use crate::table::{RawRow, Table};
use crate::text::{comparable, words};
use crate::workbook::{self, Workbook};
use crate::{Answers, Flaw, MAX_FILE_BYTES, Question, Unreadable, csv};

/// What people write for "the same as in the row above".
const DITTO_MARKS: [&str; 12] =
    ["\"", "''", "“", "”", "„", "〃", ",,", "ditto", "-do-", "idem", "ídem", "same as above"];
const TOTAL_WORDS: &str =
    "total totals subtotal totales totaux totale summe gesamt jumlah итого всего المجموع 合计 合計";
/// Words that go with one of those, and name no guest or item.
const WORDS_BESIDE_A_TOTAL: &str = "sum grand sub sous general geral all of number items stock guests people";
/// Bounds the work for a file in which every item's name has the word "total".
const MAX_ROWS_SUMMED: usize = 500;
const ERROR_VALUES: [&str; 7] = ["#REF!", "#N/A", "#VALUE!", "#NAME?", "#DIV/0!", "#NUM!", "#NULL!"];

#[derive(Debug)]
pub struct Sheet {
    columns: &'static [Column],
    layout: Layout,
    rows: Vec<RawRow>,
    not_data: Vec<u64>,
    now: ZonedDateTime,
    /// The person's answers, and those that the file itself gives.
    answers: Answers,
    unread_sheets: Vec<String>,
}

/// Finds these columns in a file. `now` gives the time zone of times that have none, and the year of dates that have none.
pub fn read(
    file: &[u8],
    columns: &'static [Column],
    answers: &Answers,
    now: &ZonedDateTime,
) -> Result<Sheet, Unreadable> {
    if file.len() > MAX_FILE_BYTES {
        return Err(Unreadable::TooLarge);
    }
    if file.starts_with(workbook::SIGNATURE) {
        return read_workbook(file, columns, answers, now);
    }
    let (text, _, has_bad_bytes) = encoding_rs::UTF_8.decode(file);
    if text.lines().next().is_some_and(|line| line.contains('\0')) {
        return Err(Unreadable::NotText);
    }
    if !text.contains(char::is_alphanumeric) {
        return Err(Unreadable::Empty);
    }
    // The delimiter is the one that reveals the most wanted columns, or else the most columns.
    let score = |delimiter: &u8| {
        let top = csv::split(&text, *delimiter, has_bad_bytes, MAX_PREAMBLE).ok()?;
        layout_of(&top, columns, answers).ok().map(|layout| (layout.positions.len(), layout.headings.len()))
    };
    let delimiter = csv::DELIMITERS.into_iter().rev().max_by_key(score).expect("there are delimiters");
    let table = csv::split(&text, delimiter, has_bad_bytes, usize::MAX)?;
    let sheet = Sheet::new(table, columns, answers, now, delimiter == b',')?;
    if has_bad_bytes && !sheet.layout.is_plausible() { Err(Unreadable::NotText) } else { Ok(sheet) }
}

fn layout_of(table: &Table, columns: &[Column], answers: &Answers) -> Result<Layout, Unreadable> {
    let header = Header::find(&table.rows, columns, answers);
    let data = &table.rows[header.rows..];
    Layout::new(&header, &data[..data.len().min(MAX_PREAMBLE)], columns, answers)
}

/// Reads the sheet that the person has named, or else the only one that has the required columns.
fn read_workbook(
    file: &[u8],
    columns: &'static [Column],
    answers: &Answers,
    now: &ZonedDateTime,
) -> Result<Sheet, Unreadable> {
    let mut workbook = Workbook::open(file)?;
    let (mut filled, mut plausible) = (Vec::new(), Vec::new());
    for name in workbook.sheet_names() {
        let mut top = workbook.table(&name, MAX_PREAMBLE)?;
        join_headings(&mut top, columns, answers);
        if layout_of(&top, columns, answers).is_ok_and(|layout| layout.is_plausible()) {
            plausible.push(name.clone());
        }
        if !top.rows.is_empty() {
            filled.push(name);
        }
    }
    let names = match &answers.sheet {
        Some(name) if filled.contains(name) => vec![name.clone()],
        Some(name) => return Err(Unreadable::NoSuch(name.clone())),
        None if plausible.is_empty() => filled.clone(),
        None => plausible,
    };
    let name = names.first().ok_or(Unreadable::Empty)?.clone();
    let mut sheet = Sheet::new(workbook.table(&name, usize::MAX)?, columns, answers, now, false)?;
    if names.len() > 1 {
        sheet.layout.questions = vec![Question::Sheet { names }];
    }
    filled.retain(|other| *other != name);
    (sheet.answers.sheet, sheet.unread_sheets) = (Some(name), filled);
    Ok(sheet)
}

impl Sheet {
    fn new(
        mut table: Table,
        columns: &'static [Column],
        answers: &Answers,
        now: &ZonedDateTime,
        has_commas: bool,
    ) -> Result<Self, Unreadable> {
        if table.rows.is_empty() {
            return Err(Unreadable::Empty);
        }
        join_headings(&mut table, columns, answers);
        let (layout, header) = (layout_of(&table, columns, answers)?, Header::find(&table.rows, columns, answers));
        let not_data = table.rows[..header.rows].iter().filter(|row| !header.has(row)).map(|row| row.line).collect();
        let (first, now, answers) = (header.rows, now.clone(), answers.clone());
        let mut sheet = Self { columns, layout, rows: Vec::new(), not_data, now, answers, unread_sheets: Vec::new() };
        let (mut other_table, mut merged, mut bytes) = (None, FillDown::new(table.merges), 0);
        for row in table.rows.into_iter().skip(first) {
            let (mut row, shared) = merged.fill(row);
            match sheet.layout.repeats_headings(&row, columns) {
                Some(has_same_columns) => other_table = (!has_same_columns).then_some(row.line),
                None if is_hashtag_row(&row) || sheet.is_a_total(&row) => {}
                None => {
                    row = sheet.without_ditto_marks(row);
                    row.flaw =
                        row.flaw.or(other_table.map(|line| Flaw::OtherTable { line })).or(sheet.flaw(&row, &shared));
                    // Merged cells and ditto marks can make the rows far larger than the file.
                    bytes += row.bytes();
                    if bytes > MAX_FILE_BYTES {
                        return Err(Unreadable::TooLarge);
                    }
                    sheet.rows.push(row);
                    continue;
                }
            }
            sheet.not_data.push(row.line);
        }
        sheet.settle_conventions(has_commas);
        Ok(sheet)
    }

    fn required_cells<'a>(&self, row: &'a RawRow) -> impl Iterator<Item = (&'static str, &'a str)> {
        let required = self.columns.iter().filter(|column| column.is_required());
        required.filter_map(|column| Some((column.name, row.cell(*self.layout.positions.get(column.name)?))))
    }

    /// A row is a total if one of its required cells says only that. So is one such as "Total food", if it is the sum of
    /// the rows since the last line that was not data.
    fn is_a_total(&self, row: &RawRow) -> bool {
        let is_among = |list: &str, word: &str| list.split(' ').any(|known| known == word);
        let is_plain = |word: &String| {
            is_among(TOTAL_WORDS, word) || is_among(WORDS_BESIDE_A_TOTAL, word) || word.parse::<u64>().is_ok()
        };
        let is_the_sum = || {
            let column = self.columns.iter().find(|column| column.holds == Holds::Count)?;
            let at = *self.layout.positions.get(column.name)?;
            let count = |row: &RawRow| row.cell(at).replace([',', '.', ' '], "").parse::<i64>().ok();
            let above = self.rows.iter().rev().take_while(|it| Some(&it.line) > self.not_data.last());
            Some(count(row)? == above.take(MAX_ROWS_SUMMED).filter_map(count).fold(0, i64::saturating_add))
        };
        let says_total = |cell: &str| {
            let words = words(cell);
            words.iter().any(|word| is_among(TOTAL_WORDS, word))
                && (words.iter().all(is_plain) || is_the_sum() == Some(true))
        };
        let first = row.cells().find(|cell| !cell.is_empty());
        self.required_cells(row).map(|(_, cell)| cell).chain(first).any(says_total)
    }

    fn without_ditto_marks(&self, row: RawRow) -> RawRow {
        let is_ditto = |cell: &str| cell.len() < 16 && DITTO_MARKS.contains(&&*comparable(cell));
        if !row.cells().any(is_ditto) {
            return row;
        }
        let above = |at| self.rows.last().map_or("", |above| above.cell(at));
        let cells = row.cells().enumerate().map(|(at, cell)| if is_ditto(cell) { above(at) } else { cell });
        RawRow::new(row.line, cells, row.flaw)
    }

    /// `shared` are the columns in which the row is merged with the one above.
    fn flaw(&self, row: &RawRow, shared: &[usize]) -> Option<Flaw> {
        if row.width() > self.layout.headings.len() {
            return Some(Flaw::ExtraCells);
        }
        if self.layout.is_rejected(row) {
            return Some(Flaw::Rejected);
        }
        let is_shared = |it: &&Column| self.layout.positions.get(it.name).is_some_and(|at| shared.contains(at));
        if let Some(column) = self.columns.iter().filter(|it| it.is_required() && !it.spans_rows).find(is_shared) {
            return Some(Flaw::Merged(column.name));
        }
        self.required_cells(row).find_map(|(name, cell)| match cell {
            "" => Some(Flaw::Lacks(name)),
            _ => ERROR_VALUES.contains(&cell).then_some(Flaw::ErrorValue(name)),
        })
    }

    /// The line and the text of each cell in the columns that hold this, in the rows that can be used.
    fn cells_holding(&self, holds: Holds) -> impl Iterator<Item = (u64, &str)> + Clone {
        let columns = self.columns.iter().filter(move |column| column.holds == holds);
        let positions = columns.filter_map(|column| self.layout.positions.get(column.name));
        positions.flat_map(|&at| self.rows.iter().filter(|it| it.flaw.is_none()).map(move |it| (it.line, it.cell(at))))
    }

    /// Works out how the file writes dates, numbers and sexes, and asks wherever it does not show that.
    fn settle_conventions(&mut self, has_commas: bool) {
        let mut questions = Vec::new();
        let orders = [DateOrder::DayFirst, DateOrder::MonthFirst];
        let dates = self.answers.dates.or_else(|| {
            let shown = convention(self.cells_holding(Holds::Date), orders, |cell, it| date::read(cell, it, &self.now));
            shown.map_err(|(line, cell)| questions.push(Question::Dates { line, cell })).ok().flatten()
        });
        let decimal = self.answers.decimal.or_else(|| {
            // Where the decimal mark is a comma, spreadsheets separate cells with semicolons.
            let read = |cell: &str, mark| {
                let is_ruled_out = has_commas && mark == DecimalMark::Comma && !cell.contains('.');
                Number::read(cell, mark).filter(|_| !is_ruled_out || Number::read(cell, DecimalMark::Point).is_none())
            };
            let cells = self.cells_holding(Holds::Count).filter(|(_, cell)| cell.contains(['.', ',']));
            let shown = convention(cells, [DecimalMark::Point, DecimalMark::Comma], read);
            shown.map_err(|(line, cell)| questions.push(Question::Decimal { line, cell })).ok().flatten()
        });
        let m_is = self.answers.m_is.or_else(|| {
            let sexes = self.cells_holding(Holds::Sex);
            let (line, _) = sexes.clone().find(|(_, cell)| sex::is_m(cell))?;
            let column = self.columns.iter().find(|column| column.holds == Holds::Sex)?;
            let heading = &self.layout.headings[self.layout.positions[column.name]].text;
            let meaning = sex::meaning_of_m(sexes.map(|(_, cell)| cell), heading);
            questions.extend(meaning.is_none().then_some(Question::MIs { line }));
            meaning
        });
        (self.answers.dates, self.answers.decimal, self.answers.m_is) = (dates, decimal, m_is);
        self.layout.questions.extend(questions);
    }

    /// What must be answered before the rows can be used.
    pub fn questions(&self) -> &[Question] {
        &self.layout.questions
    }

    /// The file's columns in order, and what each is taken for.
    pub fn headings(&self) -> &[Heading] {
        &self.layout.headings
    }

    /// The person's answers, with the sheet and the conventions that the file itself has settled.
    pub fn answers(&self) -> &Answers {
        &self.answers
    }

    /// The lines of titles, totals and repeated headings.
    pub fn lines_that_are_not_data(&self) -> &[u64] {
        &self.not_data
    }

    /// A workbook's other sheets that are not empty.
    pub fn unread_sheets(&self) -> &[String] {
        &self.unread_sheets
    }

    pub fn has(&self, column: &str) -> bool {
        self.layout.positions.contains_key(column)
    }

    /// # Panics
    /// If there are questions, since the rows could then be misread.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = Row<'_>> {
        assert!(self.questions().is_empty(), "a sheet's questions must be answered before its rows are used");
        self.rows.iter().map(|raw| Row { sheet: self, raw })
    }
}

/// Which of two conventions the cells are written in, going by those that make sense in only one. It is nothing if no
/// cell depends on it. The error is a cell that does, where the others do not show the convention or show both.
fn convention<'a, C: Copy, T: PartialEq>(
    cells: impl Iterator<Item = (u64, &'a str)>,
    conventions: [C; 2],
    read: impl Fn(&str, C) -> Option<T>,
) -> Result<Option<C>, (u64, String)> {
    let (mut is_shown, mut in_doubt) = ([false; 2], None);
    for (line, cell) in cells {
        match conventions.map(|convention| read(cell, convention)) {
            [Some(a), Some(b)] if a != b => in_doubt = in_doubt.or(Some((line, cell))),
            [Some(_), None] => is_shown[0] = true,
            [None, Some(_)] => is_shown[1] = true,
            _ => {}
        }
    }
    match (is_shown, in_doubt) {
        ([true, false], _) => Ok(Some(conventions[0])),
        ([false, true], _) => Ok(Some(conventions[1])),
        (_, None) => Ok(None),
        (_, Some((line, cell))) => Err((line, cell.into())),
    }
}

/// One row of data. A column that the file lacks reads as blank.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    sheet: &'a Sheet,
    raw: &'a RawRow,
}

impl<'a> Row<'a> {
    pub fn line(self) -> u64 {
        self.raw.line
    }

    /// Why the row must not be used, if it must not.
    pub fn flaw(self) -> Option<Flaw> {
        self.raw.flaw
    }

    /// A cell's normalised text, which may have several lines.
    pub fn text(self, column: &str) -> &'a str {
        debug_assert!(self.sheet.columns.iter().any(|it| it.name == column), "{column} was not asked for");
        self.sheet.layout.positions.get(column).map_or("", |&at| self.raw.cell(at))
    }

    /// Nothing unless the cell is a whole number.
    pub fn count(self, column: &str) -> Option<i64> {
        let marks = self.sheet.answers.decimal.into_iter().chain([DecimalMark::Point, DecimalMark::Comma]);
        marks.into_iter().find_map(|mark| Number::read(self.text(column), mark))?.whole()
    }

    pub fn date(self, column: &str) -> Option<Period> {
        let mut orders = self.sheet.answers.dates.into_iter().chain([DateOrder::DayFirst, DateOrder::MonthFirst]);
        orders.find_map(|order| date::read(self.text(column), order, &self.sheet.now))
    }

    pub fn sex(self, column: &str) -> Option<Sex> {
        sex::read(self.text(column), self.sheet.answers.m_is)
    }

    /// The heading and the text of each cell that is in none of the wanted columns, blank or not.
    pub fn others(self) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.cells().filter(|(heading, _)| heading.usage == Usage::Other).map(|(heading, cell)| (&*heading.text, cell))
    }

    /// Every cell, blank or not, after its heading.
    pub fn cells(self) -> impl Iterator<Item = (&'a Heading, &'a str)> {
        self.sheet.headings().iter().zip(self.raw.cells().chain(std::iter::repeat("")))
    }
}
