//! The columns that a caller wants, and how well a heading or an HXL hashtag fits each.

use crate::table::RawRow;
use crate::text::{comparable, words};

/// Words that do not change what a heading or a hashtag means.
const NEUTRAL_WORDS: &str = "the of in s de del du label text en es fr pt ar ru uk zh hi bn ne sw";
const UNITS_OF_TIME: [&str; 6] = ["months", "month", "meses", "mois", "weeks", "days"];
/// A form's group with one of these words is about somebody other than the row's subject, as in `reporter/name`.
const OTHER_PEOPLE: &str = "reporter enumerator interviewer respondent informant caregiver carer guardian parent mother \
    father spouse contact head hoh kin relative staff volunteer focal";
/// Names of a form's groups that say nothing of what is in them. Any other may, as "birth" does in `birth/place`.
const PLAIN_GROUPS: &str = "group grp section page part form data details info information general basic personal \
    demographics intake registration guest person beneficiary individual name";
/// Common tags of HXL's core vocabulary. Those of the wanted columns are known too.
const CORE_HASHTAGS: &str = "#adm1 #adm2 #adm3 #adm4 #adm5 #country #region #geo #loc #affected #beneficiary #inneed \
    #population #reached #targeted #activity #contact #item #org #sector #date #description #group #indicator #meta #status";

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
    /// For an optional column: whether a cell is one that must not be missed. A column that only might be this one is
    /// asked about if it has such a cell.
    pub telling: Option<fn(&str) -> bool>,
    /// Whether a cell belongs in this column, whatever its heading. An unused column that has one is asked about.
    pub revealing: Option<fn(&str) -> bool>,
    /// How words or phrases begin that suggest this column, in any language. An unused column that has one in its heading
    /// is asked about, and never taken.
    pub stems: &'static [&'static str],
    /// A cell of it can keep somebody safe. So a column that fits well does not win, unasked, over another that might be it.
    pub protects: bool,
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
            telling: None,
            revealing: None,
            stems: &[],
            protects: false,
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
    /// Anything that somebody may say, in which "none" is an answer. Columns that are not wanted hold this too.
    Words,
    /// All or part of a person's name.
    Name,
    Place,
    Count,
    Date,
    /// Words that may have a date among them.
    Status,
    Sex,
}

/// How surely a file's column is a wanted one. The surest is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fit {
    FirstHashtag,
    Hashtag,
    Heading,
    Synonym,
    /// A form tool has put the name of a group before the heading, as in `intake/full_name`.
    InAGroup,
    /// The same, but the group may change the meaning, as in `birth/place`.
    InAnotherGroup,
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
        matches!(self.holds, Holds::Text | Holds::Status)
            && heading.iter().any(|word| UNITS_OF_TIME.contains(&&**word) && !is_own(word))
    }

    /// Whether a heading in this group may mean something else than it does in `own`, the group of the person's name.
    pub(crate) fn may_be_changed_by(&self, group: &[String], own: &[String]) -> bool {
        let is_its_own =
            |word: &str| word == self.name || self.headings.contains(&word) || self.synonyms.contains(&word);
        let is_plain = |word: &String| {
            own.contains(word)
                || is_among(PLAIN_GROUPS, word)
                || word.contains(char::is_numeric)
                || self.is_neutral(word)
                || is_its_own(word)
        };
        self.holds != Holds::Name && !group.iter().all(is_plain)
    }

    /// Whether a heading has this column's words among others, perhaps in the plural.
    pub(crate) fn is_mentioned_in(&self, label: &Label) -> bool {
        let stem = |word: &String| word.trim_end_matches(char::is_numeric).trim_end_matches('s').to_owned();
        self.fit(label).or_else(|| self.fit_of_heading(&Vec::from_iter(label.words.iter().map(stem)))).is_some()
    }

    pub(crate) fn has_a_stem_in(&self, label: &Label) -> bool {
        let words = format!(" {} {} ", label.words.join(" "), label.hashtag.join(" ").replace('#', ""));
        self.stems.iter().any(|stem| words.contains(&if stem.is_ascii() { format!(" {stem}") } else { (*stem).into() }))
    }

    pub(crate) fn fit(&self, label: &Label) -> Option<Fit> {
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

/// The column that a heading is plainly that of.
pub fn named_column(heading: &str, columns: &[Column]) -> Option<&'static str> {
    let label = Label::new(heading, "");
    let fits = columns.iter().filter_map(|column| Some((column.fit(&label)?, column.name)));
    fits.filter(|(fit, _)| *fit < Fit::Possible).min_by_key(|(fit, _)| *fit).map(|(_, name)| name)
}

fn is_among(list: &str, word: &str) -> bool {
    list.split_whitespace().any(|listed| listed == word)
}

/// A heading and its hashtag, taken apart for matching.
#[derive(Clone, Debug)]
pub(crate) struct Label {
    words: Vec<String>,
    /// The words after the last group's name, in a form's export.
    last_part: Vec<String>,
    /// The words of the groups' names.
    pub group: Vec<String>,
    /// The tag and its attributes, less those that name a language (`+i_`) or a vocabulary (`+v_`).
    hashtag: Vec<String>,
}

impl Label {
    pub fn new(heading: &str, hashtag: &str) -> Self {
        // Kobo joins groups with a slash and ODK with a hyphen. Without a space, they are seldom ordinary punctuation.
        let is_a_group = |groups: &str| {
            let is_somebody_else = |word: &String| is_among(OTHER_PEOPLE, word);
            !groups.ends_with(' ') && !words(groups).iter().any(is_somebody_else)
        };
        let (group, last_part) =
            heading.rsplit_once(['/', '-']).filter(|(groups, _)| is_a_group(groups)).unwrap_or_default();
        let parts =
            hashtag.split('+').map(comparable).filter(|part| !part.starts_with("i_") && !part.starts_with("v_"));
        Self {
            words: without_choices(words(&split_camel_case(heading))),
            last_part: without_choices(words(last_part)),
            group: words(group),
            hashtag: if is_hashtag(hashtag) { parts.collect() } else { Vec::new() },
        }
    }

    pub fn is_blank(&self) -> bool {
        self.words.is_empty() && self.hashtag.is_empty()
    }

    /// Whether it is numbered, as `member[2]/name` is, and is not plainly about a contact or an enumerator. A number at
    /// the start is that of a form's question.
    pub fn is_one_of_several(&self) -> bool {
        let is_numbered = |word: &String| word.trim_start_matches(char::is_alphabetic).parse::<u8>().is_ok();
        let is_a_question_number = |word: &&String| is_numbered(word) && word.matches(char::is_alphabetic).count() < 2;
        self.words.iter().skip_while(is_a_question_number).any(|word| is_numbered(word) && !word.starts_with("adm"))
            && !self.is_of_somebody_else()
    }

    pub fn is_of_somebody_else(&self) -> bool {
        self.words.iter().any(|word| is_among(OTHER_PEOPLE, word))
    }
}

/// "Yes/no" in a heading only lists the answers, whereas "no" alone turns its meaning round.
fn without_choices(mut words: Vec<String>) -> Vec<String> {
    for choices in [["yes", "no"], ["y", "n"]] {
        if choices.iter().all(|choice| words.iter().any(|word| word == choice)) && words.len() > choices.len() {
            for choice in choices {
                words.iter().rposition(|word| word == choice).map(|last| words.remove(last));
            }
        }
    }
    words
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
    let is_allowed = |letter: char| letter.is_alphanumeric() || matches!(letter, '_' | '-');
    let is_name = |part: &str| !part.is_empty() && part.chars().all(is_allowed);
    let tag = cell.strip_prefix('#').filter(|rest| rest.starts_with(|letter: char| letter.is_ascii_alphabetic()));
    tag.is_some_and(|tag| tag.split('+').map(str::trim).all(is_name))
}

/// A row is one of hashtags if it tags a required column, or if half of its cells are hashtags and HXL knows one of those.
/// So a typed reminder or a faulty tag does not spoil the row, and beds called #B2 and #A12 do not make one.
pub fn is_hashtag_row(row: &RawRow, columns: &[Column]) -> bool {
    let hashtags: Vec<_> =
        row.cells().filter(|cell| is_hashtag(cell)).map(|cell| Label::new("", cell).hashtag).collect();
    let tags_a_required_column = |hashtag: &Vec<String>| {
        columns.iter().any(|it| it.is_required() && it.fit_of_hashtag(hashtag).is_some_and(|fit| fit < Fit::Possible))
    };
    let is_known = |hashtag: &Vec<String>| {
        let own = columns.iter().flat_map(|column| column.hashtags).filter_map(|known| known.split('+').next());
        own.chain(CORE_HASHTAGS.split(' ')).any(|known| known == hashtag[0])
    };
    hashtags.iter().any(tags_a_required_column)
        || (hashtags.len() >= 2 && hashtags.len() * 2 >= row.filled().count() && hashtags.iter().any(is_known))
}
