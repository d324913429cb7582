//! Finding somebody by what they are like, since a small child or an unconscious person gives no name.

use std::collections::BTreeSet;

use floodline_names::{Agreement, Sex, compare, fold, parse_age};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{Place, RecordView};

/// What somebody can be recognised by. It is a list that holds one text, because a summary has room for a longer list than text.
pub const LOOKS: &str = "looks";
/// The names of their relatives, with commas between them, in a list of the same kind.
pub const RELATIVES: &str = "relatives";
/// True of a child, or of somebody who needs care, who is with none of their family.
pub const UNACCOMPANIED: &str = "unaccompanied";

/// A shared relative counts as much as this many shared words, since most words are only colours and clothes.
const RELATIVE_IN_WORDS: usize = 4;
/// Words are compared by this many of their first letters, so that "sandal" finds "sandals".
const STEM_LETTERS: usize = 5;
/// In most languages, the shorter words are articles and prepositions.
const MIN_WORD_LETTERS: usize = 3;

/// Whatever is not known is left empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Description {
    pub age: Option<(u32, u32)>,
    pub sex: String,
    pub relatives: String,
    pub words: String,
}

/// How well a record fits a description.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Fit {
    pub years_apart: Option<u32>,
    pub shares_a_relative: bool,
    /// Those of the description's words that the record has.
    pub words: Vec<String>,
}

impl Fit {
    /// Sorts the best fit first.
    pub fn order(&self) -> (u8, u8) {
        order(self.years_apart, self.words.len(), self.shares_a_relative)
    }
}

#[inline]
fn order(years_apart: Option<u32>, words: usize, shares_a_relative: bool) -> (u8, u8) {
    let evidence = words + RELATIVE_IN_WORDS * usize::from(shares_a_relative);
    let small = |number: usize| u8::try_from(number).unwrap_or(u8::MAX);
    (u8::MAX - small(evidence), years_apart.map_or(u8::MAX, |years| small(years as usize)))
}

/// The text of a value such as `LOOKS`, whether or not it is in a list.
pub fn brief_text(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        Value::Array(parts) => parts.iter().map(brief_text).collect::<Vec<_>>().join(", "),
        other => other.to_string(),
    }
}

/// The names in a text of `RELATIVES`.
pub fn relatives_in(text: &str) -> impl Iterator<Item = &str> {
    text.split([',', ';', '،', '，', '、']).map(str::trim).filter(|name| !name.is_empty())
}

/// The first letters of a folded word, packed into a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stem(u64);

/// The stems of a record's names, and of the text that describes its person.
pub(crate) fn own_stems(view: &RecordView, text: &str) -> Vec<Stem> {
    view.values("name").flat_map(|name| stems(&brief_text(&name.value))).chain(stems(text)).collect()
}

pub fn stems(text: &str) -> Vec<Stem> {
    let stem = |word: &str| {
        let singular = word.strip_suffix('s').filter(|rest| !rest.ends_with('s'));
        Stem(singular.unwrap_or(word).bytes().take(STEM_LETTERS).fold(0, |stem, letter| stem << 8 | u64::from(letter)))
    };
    fold(text).split(' ').filter(|word| word.len() >= MIN_WORD_LETTERS).map(stem).collect()
}

/// Thai, Lao, Burmese, Khmer, Japanese and Chinese are written with no spaces between words.
pub fn is_unspaced(letter: char) -> bool {
    matches!(letter, '\u{e00}'..='\u{eff}' | '\u{1000}'..='\u{109f}' | '\u{1780}'..='\u{17ff}' | '\u{3040}'..='\u{9fff}')
}

impl Description {
    /// The fields that a fit depends on, besides the place. The last two are seldom short enough to be in a summary.
    pub const FIELDS: [&str; 7] = ["name", "age", "sex", RELATIVES, LOOKS, "description", "text"];

    /// What a report or a sighting says of its person.
    pub fn of(view: &RecordView) -> Self {
        let all = |field| view.values(field).map(|it| brief_text(&it.value)).collect::<Vec<_>>();
        let ages = all("age").into_iter().filter_map(|age| parse_age(&age));
        Self {
            age: ages.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1))),
            sex: all("sex").join(" "),
            relatives: all(RELATIVES).join(", "),
            words: [LOOKS, "description", "text"].map(all).concat().join(" "),
        }
    }

    /// Nothing if this age or sex rules a person out. Otherwise how far apart the ages are, if both are known.
    pub fn years_from(&self, age: Option<(u32, u32)>, sex: Option<Sex>) -> Option<Option<u32>> {
        let is_same_sex = Sex::parse(&self.sex).zip(sex).map(|(one, other)| one == other);
        let ages = self.age.zip(age);
        let years_apart = ages.map(|(one, other)| one.0.saturating_sub(other.1).max(other.0.saturating_sub(one.1)));
        // A guess is two years out at most for an infant, and twelve for an adult.
        let most_apart = ages.map(|(one, other)| (2 + one.0.min(other.0) / 4).min(12));
        (is_same_sex != Some(false) && years_apart <= most_apart).then_some(years_apart)
    }

    /// The `Fit::order` of a person who is not ruled out. Nothing if nothing that was described fits them.
    #[inline]
    pub fn order(&self, years_apart: Option<u32>, words: usize, shares_a_relative: bool) -> Option<(u8, u8)> {
        let is_only_by_sex = self.age.is_none() && self.relatives.is_empty() && self.words.is_empty();
        (is_only_by_sex || years_apart.is_some() || words > 0 || shares_a_relative)
            .then(|| order(years_apart, words, shares_a_relative))
    }

    /// Nothing if age or sex rules the record out, or if nothing that was described fits it.
    pub fn fit(&self, view: &RecordView) -> Option<Fit> {
        let theirs = Self::of(view);
        let is_theirs =
            |ours: &str| relatives_in(&theirs.relatives).any(|name| compare(ours, name) > Agreement::Different);
        let fit = Fit {
            years_apart: self.years_from(theirs.age, Sex::parse(&theirs.sex))?,
            shares_a_relative: relatives_in(&self.relatives).any(is_theirs),
            words: self.words_in(view, &theirs.words),
        };
        self.order(fit.years_apart, fit.words.len(), fit.shares_a_relative).map(|_| fit)
    }

    pub fn each_word(&self) -> impl Iterator<Item = &str> {
        self.words.split(|it: char| it.is_whitespace() || it.is_ascii_punctuation() || "،，、。；".contains(it))
    }

    fn words_in(&self, view: &RecordView, text: &str) -> Vec<String> {
        if self.words.is_empty() {
            return Vec::new();
        }
        let mut unused: BTreeSet<_> = own_stems(view, text).into_iter().chain(stems(&Place::of(view).name)).collect();
        let is_shared = |word: &&str| match word.contains(is_unspaced) {
            true if text.contains(word) => true,
            _ => stems(word).first().is_some_and(|stem| unused.remove(stem)),
        };
        self.each_word().filter(is_shared).map(String::from).collect()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::ValueView;

    fn record(fields: Value) -> RecordView {
        let fields = fields.as_object().unwrap().clone().into_iter();
        let fields = fields.map(|(field, value)| (field, vec![ValueView { value, ..ValueView::default() }]));
        RecordView { fields: fields.collect(), ..RecordView::default() }
    }

    #[test]
    fn words_are_found_in_the_plural_and_in_scripts_with_no_spaces() {
        for (looks, words, shared) in [
            ("red dress, glasses", "dresses glass", 2),
            ("穿黄色凉鞋，下巴有疤", "凉鞋，疤，帽子", 2),
            ("รองเท้าสีเหลือง", "สีเหลือง", 1),
        ] {
            let description = Description { words: words.into(), ..Description::default() };
            let fit = description.fit(&record(json!({LOOKS: [looks]})));
            assert_eq!(fit.map(|fit| fit.words.len()), Some(shared), "{words}");
        }
    }

    #[test]
    fn words_and_relatives_rank_the_children_whom_age_and_sex_allow() {
        let child = json!({"age": "18 months", "sex": "f", LOOKS: ["Yellow sandals, scar"], RELATIVES: ["Amina"]});
        let fit = |report| Description::of(&record(child.clone())).fit(&record(report));
        let by_words = fit(json!({"age": 2, LOOKS: ["a yellow sandal"]})).unwrap();
        let by_mother = fit(json!({RELATIVES: ["Omar Said; Aminah Said"]})).unwrap();
        let by_age = fit(json!({"age": 1, "sex": "female"})).unwrap();
        assert_eq!(by_words.words, ["Yellow", "sandals"]);
        assert!(by_mother.order() < by_words.order() && by_words.order() < by_age.order());
        for stranger in [json!({"age": 9, LOOKS: ["scar"]}), json!({"age": 1, "sex": "m"}), json!({"sex": "f"})] {
            assert_eq!(fit(stranger), None);
        }
    }
}
