//! Which of a file's columns is which, going by its headings and HXL hashtags.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::table::RawRow;
use crate::text::{comparable, one_line, words};
use crate::{Answers, Question, Unreadable};

/// Headings must be within this many rows of the top, as HXL requires.
pub const MAX_PREAMBLE: usize = 25;
/// A longer heading is cut, since it is repeated in every row's notes.
const MAX_HEADING_CHARS: usize = 100;
/// Words that do not change what a heading or a hashtag means.
const NEUTRAL_WORDS: &str = "the of in s de del du label text en es fr pt ar ru uk zh hi bn ne sw";
const UNITS_OF_TIME: [&str; 6] = ["months", "month", "meses", "mois", "weeks", "days"];
/// A form's group with one of these words is about somebody other than the row's subject, as in `reporter/name`.
const OTHER_PEOPLE: &str = "reporter enumerator interviewer respondent informant caregiver carer guardian parent mother \
    father spouse contact head hoh kin relative staff volunteer focal";
/// A file with one of these columns is an export from KoboToolbox or ODK.
const FORM_MARKERS: &str = "_id _uuid _index _submission_time submissiondate meta-instanceid meta/instanceid";
/// What those tools record of each submission, besides the columns that begin with an underscore.
const FORM_METADATA: &str = "start end today deviceid username submissiondate key parent_key submitterid submittername \
    attachmentspresent attachmentsexpected reviewstate edits formversion meta-instanceid meta-instancename \
    meta/instanceid meta/instancename meta/rootuuid";
/// How KoboToolbox's and ODK's headings for the review of a submission begin, and their words for one that has failed it.
const REVIEW_HEADINGS: [&str; 2] = ["validationstatus", "reviewstate"];
const REJECTIONS: [&str; 2] = ["notapproved", "rejected"];

/// A column that the caller wants. Lists of words are in lower case and have no accents.
#[derive(Clone, Copy, Debug)]
pub struct Column {
    /// What the caller calls it. It is also one of its headings.
    pub name: &'static str,
    pub need: Need,
    pub holds: Holds,
    /// HXL hashtags with the attributes that they must have. The first is preferred to any other.
    pub hashtags: &'static [&'static str],
    /// Headings that are as good as `name`. If a file has two, the person is asked.
    pub headings: &'static [&'static str],
    /// Headings that count only if the file has none of those.
    pub synonyms: &'static [&'static str],
    /// Further words or attributes that leave the meaning as it is, as "years" does for an age. With any others, as in
    /// "quantity needed" or `#date+expiry`, the file's column only might be this one.
    pub qualifiers: &'static [&'static str],
    /// For a required column: a cell that is merged down several rows holds for each, as a place does. A merged name or
    /// count would be doubled by that, so its later rows are flawed. Cells of other columns always hold for each row.
    pub spans_rows: bool,
}

impl Column {
    /// A column of text that is known only by its name.
    pub const fn new(name: &'static str, need: Need) -> Self {
        Self {
            name,
            need,
            holds: Holds::Text,
            hashtags: &[],
            headings: &[],
            synonyms: &[],
            qualifiers: &[],
            spans_rows: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Every row must have a value.
    Required,
    /// The same, but if the file does not plainly have it, the column with this name stands in for it.
    RequiredOr(&'static str),
    /// The file may lack it, but missing it would do harm, so a column that might be it is asked about.
    Important,
    /// A column that only might be it is left unused.
    Optional,
}

/// What a column's cells are read as, and so which questions they can raise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holds {
    Text,
    Count,
    Date,
    Sex,
}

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
    /// It is the wanted column with this name.
    As(String),
    /// It is none of the wanted columns.
    Other,
    /// It is a form tool's record of the submission, such as `_uuid`.
    FormMetadata,
}

/// How surely a file's column is a wanted one. The surest is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fit {
    FirstHashtag,
    Hashtag,
    Heading,
    Synonym,
    /// A form tool has put the name of a group before the heading, as in `intake/full_name`.
    InAGroup,
    Possible,
}

impl Column {
    pub(crate) fn is_required(&self) -> bool {
        matches!(self.need, Need::Required | Need::RequiredOr(_))
    }

    fn is_neutral(&self, word: &str) -> bool {
        self.qualifiers.contains(&word) || NEUTRAL_WORDS.split(' ').any(|neutral| neutral == word)
    }

    /// `sure` if `found` has the words of `known` and only neutral ones besides, and `Possible` if it has others too.
    fn fit_of_words(&self, known: &[&str], found: &[String], sure: Fit) -> Option<Fit> {
        let has_all = known.iter().all(|word| found.iter().any(|it| it == word));
        let is_plain = found.iter().all(|word| known.contains(&&**word) || self.is_neutral(word));
        has_all.then_some(if is_plain { sure } else { Fit::Possible })
    }

    fn fit_of_heading(&self, heading: &[String]) -> Option<Fit> {
        let headings = [self.name].into_iter().chain(self.headings.iter().copied()).map(|it| (it, Fit::Heading));
        let known = headings.chain(self.synonyms.iter().map(|&it| (it, Fit::Synonym)));
        let fit =
            |(known, sure): (&str, Fit)| self.fit_of_words(&known.split([' ', '_']).collect::<Vec<_>>(), heading, sure);
        // Every row of data is tried as a row of headings, so the first word is checked before anything is split.
        known.filter(|(known, _)| heading.iter().any(|word| known.starts_with(word))).filter_map(fit).min()
    }

    fn fit_of_hashtag(&self, hashtag: &[String]) -> Option<Fit> {
        let fit = |(nth, known): (usize, &&str)| {
            let sure = if nth == 0 { Fit::FirstHashtag } else { Fit::Hashtag };
            self.fit_of_words(&known.split('+').collect::<Vec<_>>(), hashtag, sure)
        };
        self.hashtags.iter().enumerate().filter_map(fit).min()
    }

    /// Whether a heading says more than this column's hashtags can, as "Age in months" does over `#beneficiary+age`.
    fn has_other_unit(&self, heading: &[String]) -> bool {
        let is_own = |word: &String| self.headings.iter().any(|own| own.split(' ').any(|it| it == word));
        self.holds == Holds::Text && heading.iter().any(|word| UNITS_OF_TIME.contains(&&**word) && !is_own(word))
    }

    fn fit(&self, label: &Label) -> Option<Fit> {
        let in_a_group = self.fit_of_heading(&label.last_part).map(|fit| fit.max(Fit::InAGroup));
        let by_heading = self.fit_of_heading(&label.words).into_iter().chain(in_a_group).min();
        match (label.hashtag.is_empty(), self.fit_of_hashtag(&label.hashtag)) {
            (true, _) => by_heading,
            // A hashtag that says something else casts doubt on the heading.
            (false, Some(_)) if self.need == Need::Important && self.has_other_unit(&label.words) => {
                Some(Fit::Possible)
            }
            (false, by_hashtag) => by_hashtag.or(by_heading.map(|_| Fit::Possible)),
        }
    }
}

/// Whether a heading is plainly that of one of the columns.
pub fn names_a_column(heading: &str, columns: &[Column]) -> bool {
    let label = Label::new(heading, "");
    columns.iter().any(|column| column.fit(&label).is_some_and(|fit| fit < Fit::Possible))
}

/// A heading and its hashtag, taken apart for matching.
struct Label {
    words: Vec<String>,
    /// The words after the last group's name, in a form's export.
    last_part: Vec<String>,
    /// The tag and its attributes, less those that name a language (`+i_`) or a vocabulary (`+v_`).
    hashtag: Vec<String>,
}

impl Label {
    fn new(heading: &str, hashtag: &str) -> Self {
        // Kobo joins groups with a slash and ODK with a hyphen. Without a space, they are seldom ordinary punctuation.
        let is_a_group = |groups: &str| {
            let is_somebody_else = |word: &String| OTHER_PEOPLE.split_whitespace().any(|other| other == word);
            !groups.ends_with(' ') && !words(groups).iter().any(is_somebody_else)
        };
        let last_part = heading.rsplit_once(['/', '-']).filter(|(groups, _)| is_a_group(groups)).map(|parts| parts.1);
        let parts =
            hashtag.split('+').map(comparable).filter(|part| !part.starts_with("i_") && !part.starts_with("v_"));
        Self {
            words: words(&split_camel_case(heading)),
            last_part: last_part.map(words).unwrap_or_default(),
            hashtag: if is_hashtag(hashtag) { parts.collect() } else { Vec::new() },
        }
    }
}

fn split_camel_case(heading: &str) -> String {
    let mut spaced = String::new();
    for letter in heading.chars() {
        if letter.is_uppercase() && spaced.ends_with(char::is_lowercase) {
            spaced.push(' ');
        }
        spaced.push(letter);
    }
    spaced
}

fn is_hashtag(cell: &str) -> bool {
    let is_name = |part: &str| {
        part.starts_with(|letter: char| letter.is_ascii_alphabetic())
            && part.chars().all(|letter| letter.is_ascii_alphanumeric() || letter == '_')
    };
    cell.strip_prefix('#').is_some_and(|rest| rest.split('+').map(str::trim).all(is_name))
}

/// A row is one of hashtags even if somebody has typed something else in a few of its cells.
pub fn is_hashtag_row(row: &RawRow) -> bool {
    let hashtags = row.cells().filter(|cell| is_hashtag(cell)).count();
    hashtags >= 2 && hashtags * 2 >= row.cells().filter(|cell| !cell.is_empty()).count()
}

/// The rows at the top of a table that name its columns.
pub struct Header<'a> {
    headings: Option<&'a RawRow>,
    hashtags: Option<&'a RawRow>,
    /// How many of the table's rows come before the first of data.
    pub rows: usize,
}

impl<'a> Header<'a> {
    /// The headings are the row that names the most wanted columns, or else the first of the widest.
    pub fn find(rows: &'a [RawRow], columns: &[Column], answers: &Answers) -> Self {
        let top = &rows[..rows.len().min(MAX_PREAMBLE)];
        let hashtags = top.iter().position(is_hashtag_row);
        let score = |row: &RawRow| {
            let is_named = |cell: &&str| {
                let is_answer = answers.columns.values().any(|answer| comparable(answer) == comparable(cell));
                is_answer || names_a_column(cell, columns)
            };
            let filled = || row.cells().filter(|cell| !cell.is_empty());
            // A title or a row of data can have one such cell by chance.
            let named = Some(filled().filter(is_named).count()).filter(|&named| named >= 2);
            (named, named.is_none().then(|| filled().count()))
        };
        let above = top[..hashtags.unwrap_or(top.len())].iter().enumerate();
        let headings = above.rev().max_by_key(|(_, row)| score(row)).map(|(at, _)| at);
        let rows = hashtags.or(headings).map_or(0, |last| last + 1);
        Self { headings: headings.map(|at| &top[at]), hashtags: hashtags.map(|at| &top[at]), rows }
    }

    /// The line of the headings, unless there are only hashtags.
    pub fn line(&self) -> Option<u64> {
        self.headings.map(|row| row.line)
    }

    pub fn has(&self, row: &RawRow) -> bool {
        [self.headings, self.hashtags].into_iter().flatten().any(|own| own.line == row.line)
    }
}

/// Where the wanted columns are in a file.
#[derive(Debug)]
pub struct Layout {
    pub headings: Vec<Heading>,
    pub positions: BTreeMap<&'static str, usize>,
    pub questions: Vec<Question>,
    /// The columns in which a form tool records the review of each submission.
    reviews: Vec<usize>,
}

impl Layout {
    /// `sample` is the first rows of data.
    pub fn new(header: &Header, sample: &[RawRow], columns: &[Column], answers: &Answers) -> Result<Self, Unreadable> {
        let cell = |row: Option<&RawRow>, at| row.map(|row| one_line(row.cell(at))).unwrap_or_default();
        let width = [header.headings, header.hashtags].into_iter().flatten().map(RawRow::width).max().unwrap_or(0);
        let named: Vec<_> = (0..width).map(|at| (cell(header.headings, at), cell(header.hashtags, at))).collect();
        let is_listed = |list: &str, heading: &str| list.split(' ').any(|known| known.eq_ignore_ascii_case(heading));
        let is_a_form = named.iter().any(|(heading, _)| is_listed(FORM_MARKERS, heading));

        let is_a_review = |at: &usize| REVIEW_HEADINGS.iter().any(|it| words(&named[*at].0).concat().starts_with(it));
        let reviews = (0..width).filter(is_a_review).collect();
        let mut layout = Self { headings: Vec::new(), positions: BTreeMap::new(), questions: Vec::new(), reviews };
        for (at, (heading, hashtag)) in named.iter().enumerate() {
            let text = [heading, hashtag].into_iter().find(|text| !text.is_empty());
            let text = text.map_or_else(|| (at + 1).to_string(), |text| text.chars().take(MAX_HEADING_CHARS).collect());
            let is_metadata = is_a_form && (heading.starts_with('_') || is_listed(FORM_METADATA, heading));
            layout.headings.push(Heading { text, usage: if is_metadata { Usage::FormMetadata } else { Usage::Other } });
        }
        for (name, answer) in &answers.columns {
            let column = columns.iter().find(|it| it.name == name).ok_or_else(|| Unreadable::NoSuch(name.clone()))?;
            if !answer.is_empty() {
                let at = layout.position_of(answer).ok_or_else(|| Unreadable::NoSuch(answer.clone()))?;
                layout.take(column, at);
            } else if column.is_required() {
                layout.ask(column, &[]);
            }
        }

        let is_free = |at: &usize| layout.headings[*at].usage == Usage::Other && !holds_gps_points(sample, *at);
        let free: Vec<_> = (0..width).filter(is_free).map(|at| (at, Label::new(&named[at].0, &named[at].1))).collect();
        // A file's column can only be the wanted one that it fits best: "first name" is not also a possible "name".
        let best: Vec<_> = free.iter().map(|(_, label)| columns.iter().filter_map(|it| it.fit(label)).min()).collect();
        let mut tied = Vec::new();
        for column in columns.iter().filter(|column| !answers.columns.contains_key(column.name)) {
            let fits = free.iter().zip(&best).filter_map(|((at, label), best)| {
                let fit = column.fit(label).filter(|fit| Some(fit) == best.as_ref())?;
                (layout.headings[*at].usage == Usage::Other).then_some((fit, *at))
            });
            let fits: Vec<_> = fits.collect();
            let surest = fits.iter().map(|(fit, _)| *fit).min();
            let candidates: Vec<_> = fits.iter().filter(|(fit, _)| Some(*fit) == surest).map(|(_, at)| *at).collect();
            tied.extend((candidates.len() > 1 && surest < Some(Fit::Possible)).then_some(column.name));
            match (&candidates[..], column.need) {
                (&[only], _) if surest < Some(Fit::Possible) => layout.take(column, only),
                (_, Need::Required | Need::RequiredOr(_)) | ([_, ..], Need::Important) => {
                    layout.ask(column, &candidates)
                }
                _ => {}
            }
        }
        for column in columns {
            let Need::RequiredOr(other) = column.need else { continue };
            let is_lacking = |name| !layout.positions.contains_key(name) && !tied.contains(&name);
            if let Some(&at) = layout.positions.get(other).filter(|_| is_lacking(column.name)) {
                layout.positions.insert(column.name, at);
                layout
                    .questions
                    .retain(|it| !matches!(it, Question::Column { column: name, .. } if name == column.name));
            }
        }
        Ok(layout)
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

    pub fn is_rejected(&self, row: &RawRow) -> bool {
        self.reviews.iter().any(|&at| REJECTIONS.iter().any(|it| words(row.cell(at)).concat().contains(it)))
    }

    /// Whether every required column is there, or might be.
    pub fn is_plausible(&self) -> bool {
        !self.questions.iter().any(|it| matches!(it, Question::Column { candidates, .. } if candidates.is_empty()))
    }

    /// Whether a row among the data is a row of headings, and if so, whether it has the same columns in the same places.
    pub fn repeats_headings(&self, row: &RawRow, columns: &[Column]) -> Option<bool> {
        let required = columns.iter().filter(|column| column.is_required());
        let (mut count, mut is_same) = (0, true);
        for (column, at) in required.filter_map(|column| Some((column, *self.positions.get(column.name)?))) {
            let label = Label::new(row.cell(at), "");
            let names = |column: &Column| column.fit(&label).is_some_and(|fit| fit < Fit::Possible);
            let is_own = row.cell(at) == self.headings[at].text || names(column);
            if !is_own && !columns.iter().any(names) {
                return None;
            }
            (count, is_same) = (count + 1, is_same && is_own);
        }
        (count >= 2).then_some(is_same)
    }
}

/// Forms record a position as a latitude, a longitude and perhaps more numbers, often under the heading `location`.
fn holds_gps_points(sample: &[RawRow], at: usize) -> bool {
    let is_a_point = |cell: &str| {
        let numbers: Vec<_> = cell.split([' ', ',']).filter(|part| !part.is_empty()).collect();
        numbers.iter().all(|it| it.parse::<f64>().is_ok()) && numbers.iter().filter(|it| it.contains('.')).count() >= 2
    };
    let mut cells = sample.iter().map(|row| row.cell(at)).filter(|cell| !cell.is_empty()).peekable();
    cells.peek().is_some() && cells.all(is_a_point)
}
