//! What each row under the headings is: data, data with a flaw, or something else that gets a remark.

use std::collections::{BTreeMap, BTreeSet};

use crate::cell::{Cell, Fault, Kind, is_a_dash};
use crate::columns::{Column, Holds, is_hashtag_row};
use crate::header::MAX_PREAMBLE;
use crate::layout::{Layout, Usage};
use crate::merged::FillDown;
use crate::table::{RawRow, Table};
use crate::text::{comparable, is_a_label, words};
use crate::{DATA, Flaw, MAX_FILE_BYTES, MAX_NOTES_BYTES, Remark, SKIP, Unreadable};

/// What people write for "the same as in the row above".
const DITTO_MARKS: [&str; 12] =
    ["\"", "''", "“", "”", "„", "〃", ",,", "ditto", "-do-", "idem", "ídem", "same as above"];
const TOTAL_WORDS: &str =
    "total totals subtotal totales totaux totale summe gesamt jumlah итого всего المجموع 合计 合計";
/// Words that go with one of those, and name no guest or item.
const WORDS_BESIDE_A_TOTAL: &str = "sum grand sub sous general geral all of number items stock guests people";
/// A title may consist of these words. Those that are also common names, such as Ward, Hall and North, are not here.
const TITLE_WORDS: &str = "and of the list names guests residents evacuees people persons men women children adults \
    families family boys girls elderly staff volunteers new arrivals others section group block floor room tent zone \
    ground first second third upper lower continued";
/// Bounds the work for a file in which every item's name has the word "total".
const MAX_ROWS_SUMMED: usize = 500;
/// More rows than this under the last blank line are taken for more of the table.
const MAX_FOOTER_ROWS: usize = 4;
/// About what a note takes in the importer's memory, besides its text and three copies of its heading.
const NOTE_OVERHEAD_BYTES: usize = 100;

/// Every row is in `rows` or in `not_data`.
#[derive(Debug, Default)]
pub struct Sifted {
    pub rows: Vec<RawRow>,
    /// Each of these lines has a remark.
    pub not_data: Vec<u64>,
    pub remarks: Vec<(u64, Remark)>,
    /// The whole text of those of `not_data` that are neither this table's headings nor a repeat of a row.
    pub titles: Vec<String>,
    /// Those of `not_data` that the person has said to skip, each with its `cell_in_doubt`.
    pub skipped: Vec<(u64, String)>,
}

impl Sifted {
    pub fn pass_over_title(&mut self, row: &RawRow) {
        self.titles.push(row.text());
        self.pass_over(row.line, Remark::NotData(row.quotation()));
    }

    pub fn pass_over(&mut self, line: u64, why: Remark) {
        self.not_data.push(line);
        self.remarks.push((line, why));
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Total {
    No,
    Perhaps,
    Yes,
}

fn is_a_total_word(word: &str) -> bool {
    TOTAL_WORDS.split(' ').any(|known| known == word)
}

/// The cell by which a person is asked whether this row is data.
pub fn cell_in_doubt(row: &RawRow) -> Option<&str> {
    row.flaw.filter(|flaw| flaw.is_a_doubt()).and_then(|_| naming_cell(row))
}

/// The cell that stands for its row in a question and in the answer.
fn naming_cell(row: &RawRow) -> Option<&str> {
    let says_total = |cell: &&str| words(cell).iter().any(|word| is_a_total_word(word));
    row.cells().find(says_total).or_else(|| row.cells().find(|cell| !cell.is_empty()))
}

struct Sieve<'a> {
    columns: &'static [Column],
    layout: &'a Layout,
    /// The wanted columns that the file has, after their positions.
    wanted: Vec<(usize, &'static Column)>,
    /// What each of the file's columns holds, unless it is not imported.
    holds: Vec<Option<Holds>>,
    /// The columns that have a "+", and in which a dash is therefore a minus.
    signed: BTreeSet<usize>,
    /// The columns whose first cells are words in capitals, among which "NA" is a name.
    in_capitals: BTreeSet<usize>,
    /// The position among the rows of the first with each submission's id and required cells.
    submissions: BTreeMap<Vec<String>, usize>,
    /// For each column: the first line with a placeholder, its text, and how many there are.
    placeholders: BTreeMap<usize, (u64, String, u64)>,
    means: &'a BTreeMap<String, String>,
    sifted: Sifted,
}

/// Goes on from `sifted`, which accounts for the titles. `table` has only the rows under the headings.
pub fn sift(
    table: Table,
    layout: &Layout,
    columns: &'static [Column],
    means: &BTreeMap<String, String>,
    sifted: Sifted,
) -> Result<Sifted, Unreadable> {
    let wanted: Vec<_> = columns.iter().filter_map(|it| Some((*layout.positions.get(it.name)?, it))).collect();
    let holds = layout.headings.iter().enumerate().map(|(at, heading)| {
        let own = wanted.iter().find(|it| it.0 == at).map(|it| it.1.holds);
        own.or((heading.usage == Usage::Other).then_some(Holds::Words))
    });
    let signed =
        table.rows.iter().flat_map(RawRow::filled).filter(|(_, cell)| *cell == "+").map(|(at, _)| at).collect();
    let is_in_capitals = |&at: &usize| {
        let cells = table.rows.iter().take(MAX_PREAMBLE).map(|row| row.cell(at));
        let mut words = cells.filter(|cell| cell.matches(char::is_alphabetic).count() > 2).peekable();
        words.peek().is_some()
            && words.all(|word| word.contains(char::is_uppercase) && !word.contains(char::is_lowercase))
    };
    let in_capitals = wanted.iter().map(|(at, _)| *at).filter(is_in_capitals).collect();
    let (holds, (submissions, placeholders)) = (holds.collect(), Default::default());
    let mut sieve =
        Sieve { columns, layout, wanted, holds, signed, in_capitals, submissions, placeholders, means, sifted };
    let titles = sieve.merged_titles(&table);
    let (mut other_table, mut merged, mut bytes, mut notes_bytes) = (None, FillDown::new(table.merges), 0, 0);
    for row in table.rows {
        let is_a_title = titles.contains(&row.line) && row.filled().count() == 1;
        let (row, shared) = merged.fill(row);
        let repeats_headings = layout.repeats_headings(&row, columns);
        if let Some(has_same_columns) = repeats_headings {
            other_table = (!has_same_columns).then_some(row.line);
        }
        let total = sieve.total(&row);
        let is_not_data = is_a_title || (row.flaw.is_none() && (total == Total::Yes || sieve.is_not_data(&row)));
        if repeats_headings.is_some() || (is_not_data && sieve.answer(&row) != Some(true)) {
            if repeats_headings == Some(true) || is_hashtag_row(&row, columns) {
                sieve.sifted.pass_over(row.line, Remark::NotData(row.quotation()));
            } else {
                sieve.sifted.pass_over_title(&row);
            }
            continue;
        }
        let mut row = sieve.classified(sieve.without_ditto_marks(row));
        row.flaw = row.flaw.or(other_table.map(|line| Flaw::OtherTable { line })).or_else(|| sieve.flaw(&row, &shared));
        row.flaw = row.flaw.or((total == Total::Perhaps).then_some(Flaw::MayBeATotal));
        // Merged cells and ditto marks can make the rows far larger than the file.
        bytes += row.bytes();
        let notes = row.filled().filter_map(|(at, _)| layout.headings.get(at)).filter(|it| it.usage == Usage::Other);
        notes_bytes += notes.map(|heading| NOTE_OVERHEAD_BYTES + 3 * heading.text.len()).sum::<usize>();
        if bytes > MAX_FILE_BYTES {
            return Err(Unreadable::TooLarge);
        } else if notes_bytes > MAX_NOTES_BYTES {
            return Err(Unreadable::TooManyNotes);
        }
        let is_hidden = table.hidden_lines.binary_search(&row.line).is_ok();
        sieve.keep(row, is_hidden);
    }
    sieve.doubt_section_titles();
    sieve.doubt_the_footer(&table.after_blanks);
    sieve.settle_doubts();
    for (at, (line, text, count)) in sieve.placeholders {
        let heading = layout.headings[at].text.clone();
        sieve.sifted.remarks.push((line, Remark::Placeholders { heading, text, count }));
    }
    Ok(sieve.sifted)
}

impl Sieve<'_> {
    fn required(&self) -> impl Iterator<Item = (usize, &'static Column)> {
        self.wanted.iter().copied().filter(|(_, column)| column.is_required())
    }

    fn names<'a>(&self, row: &'a RawRow) -> impl Iterator<Item = (usize, &'a str)> {
        row.filled().filter(|(at, _)| self.holds.get(*at) == Some(&Some(Holds::Name)))
    }

    /// The lines on which a cell is merged across columns that are not all parts of one name.
    fn merged_titles(&self, table: &Table) -> BTreeSet<u64> {
        let across = table.merges.iter().filter(|it| it.last_column > it.first_column);
        let is_no_name = |at| self.holds.get(at) != Some(&Some(Holds::Name));
        let is_headed = |at: usize| self.layout.headings.get(at).is_some_and(|it| it.text != (at + 1).to_string());
        let spans = |first, last: usize| (first..=last.min(self.holds.len())).any(|at| is_no_name(at) && is_headed(at));
        across.filter(|it| spans(it.first_column, it.last_column)).map(|it| it.first_line).collect()
    }

    fn is_not_data(&self, row: &RawRow) -> bool {
        let mut filled = row.filled();
        let is_a_remark = filled.next().is_some_and(|(_, cell)| is_a_label(cell)) && filled.next().is_none();
        (is_a_remark && self.required().count() > 1 && row.cells().any(|it| it.ends_with([':', '：'])))
            || is_hashtag_row(row, self.columns)
    }

    /// A row is a total if one of its required cells says only that, or a person's name says it. One with further words must
    /// also be the sum of the rows since the last total or title. That can be chance, as for "Colgate Total", unless the
    /// row lacks a required cell, or begins with the word and sums several rows.
    fn total(&self, row: &RawRow) -> Total {
        let is_plain = |word: &String| {
            is_a_total_word(word) || WORDS_BESIDE_A_TOTAL.split(' ').any(|it| it == word) || word.parse::<u64>().is_ok()
        };
        let rows_summed = || {
            let (at, _) = *self.wanted.iter().find(|(_, column)| column.holds == Holds::Count)?;
            let count = |row: &RawRow| row.cell(at).replace([',', '.', ' '], "").parse::<i64>().ok();
            let is_in_section =
                |it: &&RawRow| Some(&it.line) > self.sifted.not_data.last() && it.flaw != Some(Flaw::MayBeATotal);
            let above = self.sifted.rows.iter().rev().take_while(is_in_section).take(MAX_ROWS_SUMMED).filter_map(count);
            (count(row)? == above.clone().fold(0, i64::saturating_add)).then(|| above.count())
        };
        let says_total = |at: usize| {
            let (words, is_a_name) = (words(row.cell(at)), self.holds.get(at) == Some(&Some(Holds::Name)));
            let Some(nth) = words.iter().position(|word| is_a_total_word(word)) else { return Total::No };
            if words.iter().all(is_plain) || (is_a_name && nth == 0) {
                return Total::Yes;
            }
            match rows_summed() {
                None | Some(0) => Total::No,
                Some(2..) if nth == 0 => Total::Yes,
                Some(_) if self.required().any(|(at, _)| row.cell(at).is_empty()) => Total::Yes,
                Some(_) => Total::Perhaps,
            }
        };
        let cells = self.required().map(|(at, _)| at).chain(row.filled().next().map(|(at, _)| at));
        cells.map(says_total).max().unwrap_or(Total::No)
    }

    fn without_ditto_marks(&self, row: RawRow) -> RawRow {
        let is_ditto = |cell: &str| !cell.is_empty() && cell.len() < 16 && DITTO_MARKS.contains(&&*comparable(cell));
        if !row.cells().any(is_ditto) {
            return row;
        }
        let above =
            self.sifted.rows.last().into_iter().flat_map(RawRow::typed).chain(std::iter::repeat(Cell::default()));
        let cells = row.typed().zip(above).map(|(cell, above)| if is_ditto(cell.text) { above } else { cell });
        RawRow::of(row.line, cells.map(|cell| (cell.text, cell.kind)), row.flaw)
    }

    fn classified(&self, mut row: RawRow) -> RawRow {
        let kind = |(at, cell): (usize, Cell)| {
            let case = |text: &str| [text.contains(char::is_lowercase), text.contains(char::is_uppercase)];
            let could_be_a_name = || {
                let mut rest = self.names(&row).filter(|(_, other)| *other != cell.text);
                rest.any(|(_, other)| case(other) == case(cell.text))
                    || (cell.text == "NA" && self.in_capitals.contains(&at))
            };
            match self.holds.get(at).copied().flatten() {
                Some(holds) if !(is_a_dash(cell.text) && self.signed.contains(&at)) => {
                    cell.kind_in(holds, could_be_a_name)
                }
                _ => cell.kind,
            }
        };
        let kinds: Vec<_> = row.typed().enumerate().map(kind).collect();
        row.set_kinds(kinds);
        row
    }

    /// `shared` are the columns in which the row is merged with the one above.
    fn flaw(&self, row: &RawRow, shared: &[usize]) -> Option<Flaw> {
        if row.width() > self.layout.headings.len() {
            return Some(Flaw::ExtraCells);
        } else if self.layout.form.is_rejected(row) {
            return Some(Flaw::Rejected);
        } else if let Some((_, column)) = self.required().find(|(at, it)| !it.spans_rows && shared.contains(at)) {
            return Some(Flaw::Merged(column.name));
        }
        let faulty = self.wanted.iter().find_map(|&(at, column)| match row.kind(at) {
            Kind::Faulty(Fault::Error) => Some(Flaw::ErrorValue(column.name)),
            Kind::Faulty(Fault::Uncalculated) => Some(Flaw::Uncalculated(column.name)),
            Kind::Faulty(Fault::Struck) => Some(Flaw::Struck(column.name)),
            _ => None,
        });
        let lacking = || self.required().find(|&(at, _)| row.value(at).is_empty()).map(|(_, it)| Flaw::Lacks(it.name));
        let begins_with_a_label = || row.filled().next().is_some_and(|(_, cell)| cell.ends_with([':', '：']));
        let is_labelled = || begins_with_a_label() || self.names(row).any(|(_, name)| is_a_label(name));
        faulty.or_else(lacking).or_else(|| is_labelled().then_some(Flaw::Labelled))
    }

    fn keep(&mut self, mut row: RawRow, is_hidden: bool) {
        if let Some(id) = self.layout.form.identity.filter(|&at| row.flaw.is_none() && !row.cell(at).is_empty()) {
            // The members of one household share its submission's id, so their names count too.
            let key = self.required().map(|(at, _)| at).chain(self.names(&row).map(|(at, _)| at)).chain([id]);
            let key = key.map(|at| row.cell(at).to_owned()).collect();
            let first = *self.submissions.entry(key).or_insert(self.sifted.rows.len());
            if let Some(first) = self.sifted.rows.get(first) {
                let is_an_answer = |(at, _): &(usize, &str)| self.holds[*at].is_some();
                if first.filled().filter(is_an_answer).eq(row.filled().filter(is_an_answer)) {
                    return self.sifted.pass_over(row.line, Remark::SentTwice { line: first.line });
                }
                row.flaw = Some(Flaw::SentAgain { line: first.line });
            }
        }
        if row.flaw.is_none() {
            self.sifted.remarks.extend(is_hidden.then_some((row.line, Remark::HiddenRow)));
            for (at, cell) in row.typed().enumerate().filter(|(at, _)| self.holds[*at].is_some()) {
                match cell.kind {
                    Kind::Placeholder => {
                        self.placeholders.entry(at).or_insert_with(|| (row.line, cell.text.into(), 0)).2 += 1
                    }
                    Kind::Faulty(fault) => {
                        let heading = self.layout.headings[at].text.clone();
                        self.sifted.remarks.push((row.line, Remark::FaultyCell { heading, fault }));
                    }
                    Kind::Text | Kind::Number(_) => {}
                }
            }
        }
        self.sifted.rows.push(row);
    }

    /// Whether the person has said that this row is data.
    fn answer(&self, row: &RawRow) -> Option<bool> {
        let meaning = self.means.get(&comparable(naming_cell(row)?));
        meaning.filter(|it| [DATA, SKIP].contains(&it.as_str())).map(|it| it == DATA)
    }

    fn settle_doubts(&mut self) {
        for mut row in std::mem::take(&mut self.sifted.rows) {
            match row.flaw.filter(|flaw| flaw.is_a_doubt()).and_then(|_| self.answer(&row)) {
                Some(false) => {
                    self.sifted.skipped.extend(cell_in_doubt(&row).map(|cell| (row.line, cell.into())));
                    self.sifted.pass_over_title(&row);
                }
                answer => {
                    row.flaw = row.flaw.filter(|_| answer.is_none());
                    self.sifted.rows.push(row);
                }
            }
        }
        self.sifted.not_data.sort_unstable();
    }

    /// CSV has lost the merges that show a title. But a list that begins with a lone cell, and has fuller rows under each
    /// of several such cells, may be in sections. Elsewhere, one that has rows under it is doubted if all the rest
    /// are much fuller. So is any lone name with a digit in it among fuller rows, such as "Page 1 of 2".
    fn doubt_section_titles(&mut self) {
        self.doubt_names_that_read_as_titles();
        let filled: Vec<_> = self.sifted.rows.iter().map(|row| row.filled().count()).collect();
        let lone: Vec<_> = (0..filled.len()).filter(|&at| filled[at] == 1).collect();
        let heads_a_row = |at: &usize| filled.get(at + 1) > Some(&1);
        let is_in_sections = matches!(lone[..], [0, _, ..]) && lone.iter().all(heads_a_row);
        let stands_out = filled.len() > 2 && !filled.contains(&2);
        for &at in lone.iter().filter(|_| lone.len() * 2 <= filled.len()) {
            let has_a_digit = self.names(&self.sifted.rows[at]).any(|(_, name)| name.contains(char::is_numeric));
            if is_in_sections || has_a_digit || (stands_out && heads_a_row(&at)) {
                self.sifted.rows[at].flaw.get_or_insert(Flaw::MayBeATitle);
            }
        }
    }

    /// In a list of one or two columns, a title has the shape of any other row. So a lone name is doubted if it is one of a
    /// few in capitals, or if it has only the words of a title.
    fn doubt_names_that_read_as_titles(&mut self) {
        let is_in_capitals =
            |name: &str| name.matches(char::is_uppercase).count() > 2 && !name.contains(char::is_lowercase);
        let names = || self.sifted.rows.iter().filter_map(|row| self.names(row).next()).map(|(_, name)| name);
        let capitals_stand_out = names().filter(|name| is_in_capitals(name)).count() * 3
            <= names().filter(|name| name.contains(char::is_lowercase)).count();
        let is_listed = |word: &String| TITLE_WORDS.split_whitespace().any(|it| it == word);
        let reads_as_a_title = |row: &RawRow| {
            row.filled().count() == 1
                && self.names(row).any(|(_, name)| {
                    let words = words(name);
                    (capitals_stand_out && is_in_capitals(name))
                        || (words.first().is_some_and(is_listed)
                            && words.iter().all(|it| is_listed(it) || it.len() == 1))
                })
        };
        // The last row heads nothing.
        let rows = 0..self.sifted.rows.len().saturating_sub(1);
        for at in Vec::from_iter(rows.filter(|&at| reads_as_a_title(&self.sifted.rows[at]))) {
            self.sifted.rows[at].flaw.get_or_insert(Flaw::MayBeATitle);
        }
    }

    /// A few rows under the table's only blank line may be signatures, in any language. One is doubted if it has nothing
    /// that fits in the columns that every row above has filled, and no required cell in common with them.
    fn doubt_the_footer(&mut self, after_blanks: &[u64]) {
        let Some(first) = self.sifted.rows.first() else { return };
        let Some(gap) = after_blanks.iter().find(|&&line| line > first.line) else { return };
        let required: Vec<_> = self.required().map(|(at, _)| at).collect();
        let above = self.sifted.rows.partition_point(|row| row.line < *gap);
        let (body, footer) = self.sifted.rows.split_at_mut(above);
        if footer.len() > MAX_FOOTER_ROWS {
            return;
        }
        let body = || body.iter().filter(|row| row.flaw.is_none());
        let optional = self.wanted.iter().map(|(at, _)| *at).filter(|at| !required.contains(at));
        let usual: Vec<_> = optional.filter(|&at| body().all(|row| !row.cell(at).is_empty())).collect();
        let has_digits = |row: &RawRow, at| row.cell(at).contains(char::is_numeric);
        for row in footer.iter_mut().filter(|_| !usual.is_empty() && body().next().is_some()) {
            let is_familiar = body().any(|above| required.iter().any(|&at| above.cell(at) == row.cell(at)));
            if !is_familiar
                && usual
                    .iter()
                    .all(|&at| row.cell(at).is_empty() || (!has_digits(row, at) && body().all(|it| has_digits(it, at))))
            {
                row.flaw.get_or_insert(Flaw::MayBeAFooter);
            }
        }
    }
}
