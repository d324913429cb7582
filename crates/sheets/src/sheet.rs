//! A table whose columns have been found, with the rows that are not data set aside.

use std::collections::BTreeMap;

use jiff::ZonedDateTime;

use crate::cell::{Fault, Kind};
use crate::columns::{Column, Holds};
use crate::count::{DecimalMark, Number};
use crate::date::{self, DateOrder, Period, YearFirst};
use crate::header::{Header, MAX_PREAMBLE};
use crate::layout::{Heading, Layout, Usage};
use crate::merged::join_headings;
use crate::sex::{self, Sex};
use crate::sift::{Sifted, cell_in_doubt, sift};
use crate::table::{RawRow, Table};
use crate::text::comparable;
use crate::workbook::Workbook;
use crate::{Answers, Flaw, MAX_FILE_BYTES, Question, Remark, Unreadable, container, csv};

/// This many lines under the headings are offered in their place.
const LINES_OFFERED: usize = 5;
const HALF_A_YEAR: jiff::SignedDuration = jiff::SignedDuration::from_hours(182 * 24);

#[derive(Debug)]
pub struct Sheet {
    columns: &'static [Column],
    layout: Layout,
    sifted: Sifted,
    top: Vec<(u64, String)>,
    now: ZonedDateTime,
    earliest_now: Option<i64>,
    counts_from_1904: bool,
    /// The person's answers, and those that the file itself gives.
    answers: Answers,
    unread_sheets: Vec<String>,
    has_comments: bool,
    is_literal: bool,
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
    container::check(file)?;
    if file.starts_with(container::ZIP) {
        return read_workbook(file, columns, answers, now);
    }
    let (text, _, has_bad_bytes) = encoding_rs::UTF_8.decode(file);
    if text.lines().next().is_some_and(|line| line.contains('\0')) {
        return Err(Unreadable::NotText);
    }
    if !text.contains(char::is_alphanumeric) {
        return Err(Unreadable::Empty);
    }
    // The delimiter is the one that reveals the most wanted columns, or else the most columns. Answers that give numbers
    // would fit any, so they have no say.
    let mut by_heading = Answers { columns: answers.columns.clone(), ..Answers::default() };
    by_heading.columns.retain(|_, answer| !answer.is_empty() && answer.parse::<usize>().is_err());
    let score = |delimiter: &u8| {
        let top = csv::split(&text, *delimiter, has_bad_bytes, rows_to_sample(answers)).ok()?;
        layout_of(top, columns, &by_heading).ok().map(|layout| (layout.positions.len(), layout.headings.len()))
    };
    let delimiter = csv::DELIMITERS.into_iter().rev().max_by_key(score).expect("there are delimiters");
    let table = csv::split(&text, delimiter, has_bad_bytes, usize::MAX)?;
    let sheet = Sheet::new(table, columns, answers, now, delimiter == b',')?;
    if has_bad_bytes && !sheet.layout.is_plausible() { Err(Unreadable::NotText) } else { Ok(sheet) }
}

fn rows_to_sample(answers: &Answers) -> usize {
    MAX_PREAMBLE.max(answers.headings.unwrap_or(0) as usize)
}

fn layout_of(mut table: Table, columns: &[Column], answers: &Answers) -> Result<Layout, Unreadable> {
    let header = Header::find(&table.rows, columns, answers)?;
    let header = join_headings(&mut table, header, columns);
    Layout::new(&table, header, columns, answers)
}

/// Reads the sheet that the person has named, or else the only one that has the required columns.
fn read_workbook(
    file: &[u8],
    columns: &'static [Column],
    answers: &Answers,
    now: &ZonedDateTime,
) -> Result<Sheet, Unreadable> {
    let mut workbook = Workbook::open(file)?;
    let ([shown, hidden], mut filled, mut plausible) = (workbook.sheet_names(), Vec::new(), Vec::new());
    for name in shown {
        let top = workbook.table(&name, rows_to_sample(answers))?;
        if !top.rows.is_empty() {
            plausible.extend(layout_of(top, columns, answers).is_ok_and(|it| it.is_plausible()).then(|| name.clone()));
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
    sheet.has_comments = workbook.has_comments();
    filled.retain(|other| *other != name);
    (sheet.answers.sheet, sheet.unread_sheets) = (Some(name), [filled, hidden].concat());
    Ok(sheet)
}

impl Sheet {
    /// Says that the time is in doubt, and may be as early as this many seconds since 1970.
    pub fn with_earliest_now(self, seconds: i64) -> Self {
        Self { earliest_now: Some(seconds), ..self }
    }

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
        let header = Header::find(&table.rows, columns, answers)?;
        let line = header.first().map_or(0, |at| table.rows[at].line);
        let offered =
            table.rows.iter().take(header.rows() + LINES_OFFERED).skip(header.rows().saturating_sub(MAX_PREAMBLE));
        let top = offered.map(|row| (row.line, row.quotation())).collect();
        let header = join_headings(&mut table, header, columns);
        let (mut layout, mut sifted) = (Layout::new(&table, header, columns, answers)?, Sifted::default());
        let is_assumed = header.is_assumed(&table.rows, columns, answers);
        for (at, row) in table.rows[..header.rows()].iter().enumerate() {
            match row.flaw {
                Some(Flaw::NotUtf8) if header.has(at) => return Err(Unreadable::NotText),
                Some(flaw) if flaw != Flaw::NotUtf8 || is_assumed => {
                    return Err(Unreadable::Headings { line: row.line, flaw });
                }
                _ if !header.has(at) => sifted.pass_over_title(row),
                _ if header.is_in_doubt(&table.rows, columns, answers) => {
                    layout.questions.insert(0, Question::Headings { line, text: row.quotation() });
                }
                _ => sifted.remarks.extend(is_assumed.then(|| (line, Remark::TakenForHeadings(row.quotation())))),
            }
        }
        table.rows.drain(..header.rows());
        let is_read = |at: &&usize| layout.positions.values().any(|own| own == *at);
        let heading = |at: &usize| layout.headings[*at].text.clone();
        let hidden = table.hidden_columns.iter().filter(is_read).map(heading).map(Remark::HiddenColumn);
        let further = layout.further_people.iter().map(heading).map(Remark::FurtherPeople);
        sifted.remarks.extend(hidden.chain(further).map(|remark| (line.max(1), remark)));

        let (rows, counts_from_1904) = (sifted.not_data.len() + table.rows.len(), table.counts_from_1904);
        let sifted = sift(table, &layout, columns, &answers.means, sifted)?;
        assert_eq!(sifted.rows.len() + sifted.not_data.len(), rows, "every row is handed over or has a remark");
        let (answers, now) = (Answers { headings: Some(line), ..answers.clone() }, now.clone());
        let mut sheet = Self {
            earliest_now: None,
            columns,
            layout,
            sifted,
            top,
            now,
            counts_from_1904,
            answers,
            unread_sheets: Vec::new(),
            has_comments: false,
            is_literal: false,
        };
        sheet.settle_conventions(has_commas);
        Ok(sheet)
    }

    /// The line and the text of each cell in the columns that hold this, in the rows that can be used. A workbook's
    /// numbers are not among them, since no convention bears on those.
    fn cells_holding(&self, holds: Holds) -> impl Iterator<Item = (u64, &str)> + Clone {
        let columns = self.columns.iter().filter(move |column| column.holds == holds);
        let positions = columns.filter_map(|column| self.layout.positions.get(column.name));
        positions.flat_map(|&at| {
            let rows = self.sifted.rows.iter().filter(move |it| it.flaw.is_none() && it.kind(at) == Kind::Text);
            rows.map(move |it| (it.line, it.cell(at)))
        })
    }

    /// A cell that is likely to have its year first, unless another cell shows that the file does not write dates so.
    fn doubt_of_year<'a>(&self, cells: impl Iterator<Item = (u64, &'a str)>) -> Option<(u64, String)> {
        let mut doubt = None;
        // A year of four digits leaves no doubt of where it is.
        let has_a_long_number = |cell: &str| cell.split(|it: char| !it.is_numeric()).any(|it| it.chars().count() > 3);
        for (line, cell) in cells.filter(|(_, cell)| cell.contains(char::is_numeric) && !has_a_long_number(cell)) {
            match date::year_first(date::among_words(cell, &self.now).unwrap_or(cell), &self.now) {
                YearFirst::RuledOut => return None,
                YearFirst::Likely => doubt = doubt.or_else(|| Some((line, cell.into()))),
                YearFirst::Unknown => {}
            }
        }
        doubt
    }

    /// Works out how the file writes dates, numbers and sexes, and asks wherever it does not show that.
    fn settle_conventions(&mut self, has_commas: bool) {
        let mut questions = Vec::new();
        let orders = [DateOrder::DayFirst, DateOrder::MonthFirst];
        let dates = self.answers.dates.or_else(|| {
            let read = |cell: &str, order| {
                let whole = date::read(cell, order, &self.now);
                whole.or_else(|| date::read(date::among_words(cell, &self.now)?, order, &self.now))
            };
            let cells = self.cells_holding(Holds::Date).chain(self.cells_holding(Holds::Status));
            let shown = self.doubt_of_year(cells.clone()).map_or_else(|| convention(cells, orders, read), Err);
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

    /// The same rows with placeholders and errors as text, and numbers without their formats. Release 0.2.0 read files so,
    /// and what it has stored is known again by these cells.
    pub fn literal(&self) -> Self {
        let required =
            self.columns.iter().filter(|it| it.is_required()).filter_map(|it| self.layout.positions.get(it.name));
        let literal = |row: &RawRow| {
            let cells = row.typed().map(|cell| match cell.kind {
                Kind::Number(number) => number.to_string(),
                Kind::Faulty(Fault::Uncalculated) => String::new(),
                _ => cell.text.into(),
            });
            let mut plain = if row.typed().all(|it| it.kind == Kind::Text) {
                row.clone()
            } else {
                RawRow::new(row.line, cells, row.flaw)
            };
            let is_filled = |&at: &usize| !plain.cell(at).is_empty() && row.kind(at) != Kind::Faulty(Fault::Error);
            let is_of_a_cell = matches!(
                row.flaw,
                Some(Flaw::Lacks(_) | Flaw::ErrorValue(_) | Flaw::Uncalculated(_) | Flaw::Struck(_))
            );
            let is_a_doubt = row.flaw.is_some_and(|it| it.is_a_doubt() || matches!(it, Flaw::SentAgain { .. }));
            if (is_of_a_cell || is_a_doubt) && required.clone().all(is_filled) {
                plain.flaw = None;
            }
            plain
        };
        Self {
            columns: self.columns,
            layout: self.layout.clone(),
            sifted: Sifted { rows: self.sifted.rows.iter().map(literal).collect(), ..Sifted::default() },
            top: Vec::new(),
            now: self.now.clone(),
            earliest_now: self.earliest_now,
            counts_from_1904: false,
            answers: self.answers.clone(),
            unread_sheets: Vec::new(),
            has_comments: false,
            is_literal: true,
        }
    }

    /// Whether every row is sound, and each of its cells is plain text.
    pub fn is_plain(&self) -> bool {
        let is_plain = |row: &RawRow| row.flaw.is_none() && row.typed().all(|cell| cell.kind == Kind::Text);
        !self.counts_from_1904 && self.sifted.rows.iter().all(is_plain)
    }

    /// What must be answered before the rows can be used.
    pub fn questions(&self) -> &[Question] {
        &self.layout.questions
    }

    /// The file's columns in order, and what each is taken for.
    pub fn headings(&self) -> &[Heading] {
        &self.layout.headings
    }

    /// The person's answers, with the sheet, the line of headings and the conventions that the file itself has settled.
    pub fn answers(&self) -> &Answers {
        &self.answers
    }

    /// Where each wanted column is, from 0, unless another stands in for it. Several can be in one place. Given with the
    /// rest of [`Self::answers`], these make the file read exactly as it has been.
    pub fn positions(&self) -> BTreeMap<String, usize> {
        let own = self.layout.positions.iter().filter(|(name, _)| !self.layout.stood_in_for.contains(name));
        own.map(|(&name, &at)| (name.into(), at)).collect()
    }

    /// The first lines and how they begin, for a person to choose the headings from.
    pub fn top(&self) -> &[(u64, String)] {
        &self.top
    }

    /// What the person should know, by line. Every row or cell that is passed over is here, unless its row has a flaw.
    pub fn remarks(&self) -> &[(u64, Remark)] {
        &self.sifted.remarks
    }

    /// The lines of titles, totals, repeated headings and repeated submissions.
    pub fn lines_that_are_not_data(&self) -> &[u64] {
        &self.sifted.not_data
    }

    /// Those of them that were in doubt, and that the person has said to skip, each with its [`Row::cell_in_doubt`].
    pub fn skipped(&self) -> &[(u64, String)] {
        &self.sifted.skipped
    }

    /// The whole text of each title, total and footnote, and of any second table's headings.
    pub fn titles(&self) -> &[String] {
        &self.sifted.titles
    }

    /// Whether some cell of its workbook has a comment. Comments are not read.
    pub fn has_comments(&self) -> bool {
        self.has_comments
    }

    /// A workbook's other sheets that are not empty.
    pub fn unread_sheets(&self) -> &[String] {
        &self.unread_sheets
    }

    /// Whether the caller asked for this column.
    pub fn wants(&self, column: &str) -> bool {
        self.columns.iter().any(|it| it.name == column)
    }

    pub fn has(&self, column: &str) -> bool {
        self.layout.positions.contains_key(column)
    }

    /// # Panics
    /// If there are questions, since the rows could then be misread.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = Row<'_>> {
        assert!(self.questions().is_empty(), "a sheet's questions must be answered before its rows are used");
        self.sifted.rows.iter().map(|raw| Row { sheet: self, raw })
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

    /// What [`Sheet::with_earliest_now`] was given.
    pub fn earliest_now(self) -> Option<i64> {
        self.sheet.earliest_now
    }

    /// Whether it is a row of [`Sheet::literal`].
    pub fn is_literal(self) -> bool {
        self.sheet.is_literal
    }

    /// Why the row must not be used, if it must not.
    pub fn flaw(self) -> Option<Flaw> {
        self.raw.flaw
    }

    /// If the row's flaw is only a doubt that it is data: the cell that names it in [`Answers::means`].
    pub fn cell_in_doubt(self) -> Option<&'a str> {
        cell_in_doubt(self.raw)
    }

    fn position(self, column: &str) -> Option<usize> {
        debug_assert!(self.sheet.columns.iter().any(|it| it.name == column), "{column} was not asked for");
        self.sheet.layout.positions.get(column).copied()
    }

    /// The file's heading for a wanted column, if it has that column.
    pub fn heading(self, column: &str) -> Option<&'a str> {
        self.position(column).map(|at| &*self.sheet.layout.headings[at].text)
    }

    /// Whether one of the file's columns serves as both of these.
    pub fn is_one_column(self, [first, second]: [&str; 2]) -> bool {
        self.position(first).is_some() && self.position(first) == self.position(second)
    }

    /// A cell's normalised text, which may have several lines. A placeholder such as "n/a" is blank.
    pub fn text(self, column: &str) -> &'a str {
        self.position(column).map_or("", |at| self.raw.value(at))
    }

    /// What the person has said that the cell means.
    pub fn meaning(self, column: &str) -> Option<&'a str> {
        self.sheet.answers.means.get(&comparable(self.text(column))).map(String::as_str)
    }

    /// As [`Self::text`], but with a placeholder as it is written.
    pub fn written(self, column: &str) -> &'a str {
        self.position(column).map_or("", |at| self.raw.cell(at))
    }

    /// The value of a workbook's number, if its text has a fraction or a format.
    pub fn formatted_number(self, column: &str) -> Option<f64> {
        if let Kind::Number(number) = self.raw.kind(self.position(column)?) { Some(number) } else { None }
    }

    /// Nothing unless the cell is a whole number.
    pub fn count(self, column: &str) -> Option<i64> {
        if let Some(number) = self.formatted_number(column) {
            return number.to_string().parse().ok();
        }
        let marks = self.sheet.answers.decimal.into_iter().chain([DecimalMark::Point, DecimalMark::Comma]);
        marks.into_iter().find_map(|mark| Number::read(self.text(column), mark))?.whole()
    }

    pub fn date(self, column: &str) -> Option<Period> {
        self.date_as_of(column, &self.sheet.now)
    }

    /// A date that may be a plan. With no year, it is the nearest such day, before today or after it.
    pub fn nearest_date(self, column: &str) -> Option<Period> {
        self.date_as_of(column, &self.half_a_year_on()?)
    }

    /// A date among a cell's words, as in "Discharged 14 Jan": as [`Self::date`] would read it, and as [`Self::nearest_date`] would.
    pub fn date_among_words(self, column: &str) -> [Option<Period>; 2] {
        let text = date::among_words(self.text(column), &self.sheet.now);
        [Some(self.sheet.now.clone()), self.half_a_year_on()].map(|now| self.read_date(text?, &now?))
    }

    fn half_a_year_on(self) -> Option<ZonedDateTime> {
        let then = self.sheet.now.timestamp().checked_add(HALF_A_YEAR).ok()?;
        Some(ZonedDateTime::new(then, self.sheet.now.time_zone().clone()))
    }

    fn date_as_of(self, column: &str, now: &ZonedDateTime) -> Option<Period> {
        let serial = self.sheet.counts_from_1904.then(|| date::serial_from_1904(self.text(column))).flatten();
        self.read_date(serial.as_deref().unwrap_or(self.text(column)), now)
    }

    fn read_date(self, text: &str, now: &ZonedDateTime) -> Option<Period> {
        let mut orders = self.sheet.answers.dates.into_iter().chain([DateOrder::DayFirst, DateOrder::MonthFirst]);
        orders.find_map(|order| date::read(text, order, now))
    }

    pub fn sex(self, column: &str) -> Option<Sex> {
        sex::read(self.text(column), self.sheet.answers.m_is)
    }

    /// The name and the value of each wanted column that has one.
    pub fn wanted(self) -> impl Iterator<Item = (&'static str, &'a str)> {
        self.sheet.columns.iter().map(move |it| (it.name, self.text(it.name))).filter(|(_, cell)| !cell.is_empty())
    }

    /// The heading and the value of each cell that has one, and is in none of the wanted columns.
    pub fn others(self) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.cells().filter(|(heading, _)| heading.usage == Usage::Other).map(|(heading, cell)| (&*heading.text, cell))
    }

    /// Every cell that has a value, after its heading.
    pub fn cells(self) -> impl Iterator<Item = (&'a Heading, &'a str)> {
        self.sheet.headings().iter().zip(self.raw.typed().map(|it| it.value())).filter(|(_, cell)| !cell.is_empty())
    }

    /// The headings of the cells that cannot be read. Unlike blank cells, they do not say that there is nothing.
    pub fn unreadable(self) -> impl Iterator<Item = &'a str> {
        let cells = self.sheet.headings().iter().zip(self.raw.typed());
        cells.filter(|(_, cell)| matches!(cell.kind, Kind::Faulty(_))).map(|(heading, _)| &*heading.text)
    }
}
