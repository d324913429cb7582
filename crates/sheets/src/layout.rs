//! Where the wanted columns are in a file, and the doubts about that which a person must settle.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::columns::{Column, Fit, Holds, Label, Need, named_column};
use crate::forms::Form;
use crate::header::{Header, MAX_PREAMBLE};
use crate::table::{RawRow, Table};
use crate::text::{comparable, one_line};
use crate::{Answers, Question, Unreadable};

/// A longer heading is cut, since it is repeated in every row's notes.
const MAX_HEADING_CHARS: usize = 100;

/// One of the file's columns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heading {
    /// Its heading, or else its hashtag, or else its number.
    pub text: String,
    pub usage: Usage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Usage {
    /// It is the wanted column with this name, and perhaps others too: see [`Sheet::positions`](crate::Sheet::positions).
    As(String),
    /// It is none of the wanted columns.
    Other,
    /// It is a form tool's record of the submission, such as `_uuid`.
    FormMetadata,
    /// The caller has nowhere to keep it.
    Unused,
}

#[derive(Clone, Debug)]
pub struct Layout {
    pub headings: Vec<Heading>,
    pub positions: BTreeMap<&'static str, usize>,
    /// Those of the `positions` for which another column stands in.
    pub stood_in_for: Vec<&'static str>,
    pub questions: Vec<Question>,
    pub form: Form,
    /// Unused columns that seem to name further people of the row, as `member[2]/name` does.
    pub further_people: Vec<usize>,
    labels: Vec<Label>,
}

impl Layout {
    pub fn new(table: &Table, header: Header, columns: &[Column], answers: &Answers) -> Result<Self, Unreadable> {
        let data = &table.rows[header.rows()..];
        let [headings, hashtags] = [header.headings, header.hashtags].map(|at| at.map(|at| &table.rows[at]));
        // In CSV, a cell beyond the headings shows that a comma has split another. In a workbook it is just a cell.
        let unheaded = data.iter().take(if table.is_workbook { usize::MAX } else { usize::from(header.rows() == 0) });
        let width = headings.into_iter().chain(hashtags).chain(unheaded).map(RawRow::width).max().unwrap_or(0);
        let [headings, hashtags] = [headings, hashtags]
            .map(|row| Vec::from_iter((0..width).map(|at| row.map(|row| one_line(row.cell(at))).unwrap_or_default())));

        let form = Form::new(&headings);
        let heading = |at: usize| {
            let text = [&headings[at], &hashtags[at]].into_iter().find(|text| !text.is_empty());
            let text = text.map_or_else(|| (at + 1).to_string(), |text| text.chars().take(MAX_HEADING_CHARS).collect());
            Heading { text, usage: if form.metadata.contains(&at) { Usage::FormMetadata } else { Usage::Other } }
        };
        let mut layout = Self {
            headings: (0..width).map(heading).collect(),
            labels: headings.iter().zip(&hashtags).map(|(heading, hashtag)| Label::new(heading, hashtag)).collect(),
            positions: BTreeMap::new(),
            stood_in_for: Vec::new(),
            questions: Vec::new(),
            further_people: Vec::new(),
            form,
        };
        for (name, answer) in &answers.columns {
            let column = columns.iter().find(|it| it.name == name).ok_or_else(|| Unreadable::NoSuch(name.clone()))?;
            if !answer.is_empty() {
                let at = layout.position_of(answer).ok_or_else(|| Unreadable::NoSuch(answer.clone()))?;
                layout.take(column, at);
            } else if column.is_required() {
                layout.ask(column, &[]);
            }
        }
        let open: Vec<_> = columns.iter().filter(|column| !answers.columns.contains_key(column.name)).collect();
        let contested = layout.match_columns(columns, &open, data);
        layout.let_stand_in(columns, &contested);
        layout.look_for_names(columns, &open, data);
        layout.look_for_signs(columns, &open, data);
        Ok(layout)
    }

    /// Takes or asks about each of the `open` columns. Returns those for which the file has a heading that fits well,
    /// and still is in doubt.
    fn match_columns(&mut self, columns: &[Column], open: &[&Column], data: &[RawRow]) -> Vec<&'static str> {
        let free = self.unused().filter(|&at| !holds_gps_points(data, at));
        // A file's column can only be the wanted one that it fits best: "first name" is not also a possible "name".
        let best_fit = |at: usize| Some((columns.iter().filter_map(|it| it.fit(&self.labels[at])).min()?, at));
        let best: Vec<_> = free.filter_map(best_fit).collect();
        let names = columns.iter().filter(|it| it.holds == Holds::Name);
        let name_fits =
            names.flat_map(|it| self.labels.iter().filter_map(|label| Some((it.fit(label)?, &label.group))));
        let own_group = name_fits.min_by_key(|(fit, _)| *fit).map(|(_, group)| group.clone()).unwrap_or_default();
        let mut contested = Vec::new();
        for column in open {
            let is_its = |&(fit, at): &(Fit, usize)| {
                self.headings[at].usage == Usage::Other && column.fit(&self.labels[at]) == Some(fit)
            };
            let in_context = |(fit, at): (Fit, usize)| {
                let is_apart = fit == Fit::InAGroup && column.may_be_changed_by(&self.labels[at].group, &own_group);
                (if is_apart { Fit::InAnotherGroup } else { fit }, at)
            };
            let fits: Vec<_> = best.iter().copied().filter(is_its).map(in_context).collect();
            let surest = fits.iter().map(|(fit, _)| *fit).min().unwrap_or(Fit::Possible);
            let with = |least: Fit| Vec::from_iter(fits.iter().filter(|(fit, _)| *fit <= least).map(|(_, at)| *at));
            let mut candidates = with(surest);
            if let [only] = candidates[..]
                && fits.len() > 1
                && surest < Fit::Possible
                && !is_filled(data, only)
            {
                // An empty column does not win over one that has the data.
                candidates.extend(with(Fit::InAnotherGroup).into_iter().filter(|&at| is_filled(data, at)));
            }
            if column.protects {
                let is_a_rival = |&at: &usize| candidates.contains(&at) || is_filled(data, at);
                candidates = with(Fit::Possible).into_iter().filter(is_a_rival).collect();
            }
            let is_telling =
                |&at: &usize| column.telling.is_some_and(|is_it| data.iter().any(|row| is_it(row.cell(at))));
            match (&candidates[..], column.need) {
                (&[only], _) if surest < Fit::InAnotherGroup => self.take(column, only),
                // Whichever is meant, all are kept as they are.
                (_, Need::Optional) if column.holds == Holds::Words => {}
                (_, Need::Optional) if surest == Fit::Possible && !candidates.iter().any(is_telling) => {}
                ([], Need::Important) => {}
                _ => {
                    contested.extend((surest < Fit::Possible).then_some(column.name));
                    self.ask(column, &candidates);
                }
            }
        }
        contested
    }

    fn let_stand_in(&mut self, columns: &[Column], contested: &[&str]) {
        for column in columns {
            let Need::RequiredOr(other) = column.need else { continue };
            let is_lacking = !self.positions.contains_key(column.name) && !contested.contains(&column.name);
            if let Some(&at) = self.positions.get(other).filter(|_| is_lacking) {
                self.positions.insert(column.name, at);
                self.stood_in_for.push(column.name);
                self.questions.retain(|question| !question.is_about(column.name));
            }
        }
    }

    /// A name that is kept as a note cannot be searched for. So this asks about any unused column that may have the rest
    /// of a person's name, or the name of a further person.
    fn look_for_names(&mut self, columns: &[Column], open: &[&Column], data: &[RawRow]) {
        let names = || columns.iter().filter(|it| it.holds == Holds::Name);
        let used = || names().filter_map(|it| self.positions.get(it.name).copied());
        let (Some(first), Some(last)) = (used().min(), used().max()) else { return };
        let is_a_name = |at: usize| names().any(|it| it.is_mentioned_in(&self.labels[at]));
        let is_further = |&at: &usize| is_a_name(at) && self.labels[at].is_one_of_several() && is_filled(data, at);
        let further: Vec<_> = self.unused().filter(is_further).collect();

        let whole = names().find(|it| it.is_required());
        let is_whole = whole.is_some_and(|it| used().any(|at| self.headings[at].usage == Usage::As(it.name.into())));
        let is_one_word = |cell: &str| !cell.contains(' ');
        let is_words =
            |cell: &str| cell.len() > 2 && cell.contains(char::is_alphabetic) && !cell.contains(char::is_numeric);
        let may_be_a_part = |&at: &usize| {
            let is_beside = (first.saturating_sub(1)..=last + 1).contains(&at) && holds_mostly(data, at, is_words);
            match (first == last, is_whole) {
                (true, false) => is_beside || (is_a_name(at) && is_filled(data, at)),
                (true, true) => {
                    is_beside && (is_a_name(at) || self.labels[at].is_blank()) && holds_mostly(data, first, is_one_word)
                }
                (false, _) => {
                    is_beside
                        && is_a_name(at)
                        && (!self.labels[at].is_of_somebody_else() || (first..last).contains(&at))
                }
            }
        };
        let parts: Vec<_> = self.unused().filter(may_be_a_part).collect();
        let is_a_stand_in = |it: &Column| whole.is_some_and(|whole| whole.need == Need::RequiredOr(it.name));
        let mut vacant: Vec<_> = open.iter().filter(|it| it.holds == Holds::Name && !self.is_settled(it)).collect();
        vacant.sort_by_key(|it| (it.need != Need::Important, is_a_stand_in(it)));
        vacant.into_iter().take(parts.len().min(2)).for_each(|column| self.ask(column, &parts));
        // Once the person has said where the rest of the name is, or that there is none, they have seen those columns.
        if names().any(|it| it.need == Need::Important && open.iter().all(|open| open.name != it.name)) {
            self.questions.retain(|it| !names().any(|name| name.need == Need::Optional && it.is_about(name.name)));
        }
        if let Some(whole) = open.iter().find(|it| it.holds == Holds::Name && it.is_required())
            && let Some(&at) = self.positions.get(whole.name)
            && further.iter().any(|at| !parts.contains(at))
        {
            self.ask(whole, &[&[at][..], &further].concat());
        }
        self.further_people = further;
    }

    /// No list has every heading. So this asks about each unused column that has a stem or a revealing cell of a wanted
    /// one, unless the person is asked about it anyway, or has been.
    fn look_for_signs(&mut self, columns: &[Column], open: &[&Column], data: &[RawRow]) {
        let is_asked = |it: &&Column| {
            let is_declined = !self.positions.contains_key(it.name) && open.iter().all(|open| open.name != it.name);
            is_declined || self.questions.iter().any(|question| question.is_about(it.name))
        };
        let is_seen = |at: usize| columns.iter().filter(is_asked).any(|it| it.fit(&self.labels[at]).is_some());
        let unseen: Vec<_> = self.unused().filter(|&at| !is_seen(at)).collect();
        for column in open {
            let taken = self.positions.get(column.name).copied();
            if self.is_settled(column) && !(column.protects && taken.is_some()) {
                continue;
            }
            let sign = |&at: &usize| match &self.labels[at] {
                label if !column.protects && label.is_of_somebody_else() => None,
                label if column.has_a_stem_in(label) => Some((at, column.telling.unwrap_or(|_| true))),
                _ => Some((at, column.revealing?)),
            };
            let (signs, mut found): (BTreeMap<_, _>, _) = (unseen.iter().filter_map(sign).collect(), BTreeSet::new());
            for (at, cell) in data.iter().take_while(|_| !signs.is_empty()).flat_map(RawRow::filled) {
                if !found.contains(&at) && signs.get(&at).is_some_and(|is_a_sign| is_a_sign(cell)) {
                    found.insert(at);
                }
            }
            if !found.is_empty() {
                self.ask(column, &Vec::from_iter(taken.into_iter().chain(found)));
            }
        }
    }

    fn is_settled(&self, column: &Column) -> bool {
        self.positions.contains_key(column.name) || self.questions.iter().any(|it| it.is_about(column.name))
    }

    fn unused(&self) -> impl Iterator<Item = usize> {
        (0..self.headings.len()).filter(|&at| self.headings[at].usage == Usage::Other)
    }

    /// The column that an answer names, by its number or else by its heading.
    fn position_of(&self, answer: &str) -> Option<usize> {
        let by_number = answer.parse::<usize>().ok().and_then(|number| number.checked_sub(1));
        let by_heading = || self.headings.iter().position(|heading| comparable(&heading.text) == comparable(answer));
        by_number.filter(|&at| at < self.headings.len()).or_else(by_heading)
    }

    fn take(&mut self, column: &Column, at: usize) {
        self.positions.insert(column.name, at);
        self.headings[at].usage = Usage::As(column.name.into());
    }

    fn ask(&mut self, column: &Column, candidates: &[usize]) {
        let candidates = candidates.iter().map(|&at| self.headings[at].text.clone()).collect();
        self.questions.push(Question::Column { column: column.name.into(), candidates });
    }

    /// Whether every required column is there, or might be.
    pub fn is_plausible(&self) -> bool {
        !self.questions.iter().any(|it| matches!(it, Question::Column { candidates, .. } if candidates.is_empty()))
    }

    /// Whether a row among the data is a row of headings, and if so, whether it has the same columns in the same places.
    pub fn repeats_headings(&self, row: &RawRow, columns: &[Column]) -> Option<bool> {
        let is_own = |at: usize, cell: &str| {
            let is_its_column =
                || named_column(cell, columns).is_some_and(|name| self.positions.get(name) == Some(&at));
            self.headings.get(at).is_some_and(|it| it.text == one_line(cell)) || is_its_column()
        };
        let is_a_heading =
            |cell: &str| self.headings.iter().any(|it| it.text == cell) || named_column(cell, columns).is_some();
        let has_letters = |(_, cell): &(usize, &str)| cell.contains(char::is_alphabetic);
        // A row of data is ruled out by its required cells, before the others are looked at.
        let required = columns.iter().filter(|it| it.is_required()).filter_map(|it| self.positions.get(it.name));
        let mut required = required.map(|&at| (at, row.cell(at))).peekable();
        let has_heading = |at: usize| row.cells().any(|cell| cell == self.headings[at].text);
        if required.peek().is_some() && !required.all(|(at, cell)| is_a_heading(cell) || has_heading(at)) {
            return None;
        }
        let headings: Vec<_> = row.filled().filter(has_letters).filter(|(_, cell)| is_a_heading(cell)).collect();
        let is_same = headings.iter().all(|&(at, cell)| is_own(at, cell));
        (headings.len() > 1 || (is_same && headings.len() == 1 && row.filled().count() == 1)).then_some(is_same)
    }
}

fn is_filled(data: &[RawRow], at: usize) -> bool {
    data.iter().any(|row| !row.cell(at).is_empty())
}

/// Whether that is true of a column's cell in most of the first rows.
fn holds_mostly(data: &[RawRow], at: usize, is_so: impl Fn(&str) -> bool) -> bool {
    let sample = &data[..data.len().min(MAX_PREAMBLE)];
    sample.iter().filter(|row| is_so(row.cell(at))).count() * 2 > sample.len()
}

/// Forms record a position as a latitude, a longitude and perhaps more numbers, often under the heading `location`.
fn holds_gps_points(data: &[RawRow], at: usize) -> bool {
    let is_a_point = |cell: &str| {
        let numbers: Vec<_> = cell.split([' ', ',']).filter(|part| !part.is_empty()).collect();
        numbers.iter().all(|it| it.parse::<f64>().is_ok()) && numbers.iter().filter(|it| it.contains('.')).count() >= 2
    };
    let mut cells = data.iter().take(MAX_PREAMBLE).map(|row| row.cell(at)).filter(|cell| !cell.is_empty()).peekable();
    cells.peek().is_some() && cells.all(is_a_point)
}
