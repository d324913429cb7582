//! The order and the filter of a list that people read.
//!
//! A device stores records in the order of their ids, and one request reads only part of its table. So each reply has
//! the best records of its part, and the client keeps the best of all the replies. Both use the rules here.

use floodline_names::fold;
use serde::{Deserialize, Serialize};

use crate::{ALIAS, CAMP, Description, KEPT, Kind, PLACE, Place, RESTORED, RecordId, RecordView, SOURCE_DATE};

/// The field that names a supply.
pub const ITEM: &str = "item";
/// Each part of a key is cut to this length, which bounds the size of a request.
const MAX_PART_CHARS: usize = 60;
/// Ends each part of a key. It sorts before every letter, and before the space between words.
const SEPARATOR: char = '\u{1}';

/// Where a record comes in its list. People are in the order of their names. Rosters and supplies are in the order of
/// their camps, places and items.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SortKey {
    pub text: String,
    pub record: RecordId,
}

impl SortKey {
    /// Whether two rosters or supplies are at the same place.
    pub fn shares_a_place_with(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|key| key.text.rsplit_once(SEPARATOR).map(|(place, _)| place));
        ours.is_some() && ours == theirs
    }
}

/// A stretch of a sorted and filtered list.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// Folded words, each of which must occur in a record's names, places or item.
    filter: String,
    /// The reader's camp, whose rosters and supplies come first.
    home_camp: String,
    /// If given, the list has only the people who fit it, the best first.
    description: Option<Description>,
    pub after: Option<SortKey>,
    pub before: Option<SortKey>,
}

impl Window {
    pub fn new(filter: &str, home_camp: &str) -> Self {
        Self { filter: fold(filter), home_camp: home_camp.to_lowercase(), ..Self::default() }
    }

    pub fn best_fits(self, description: Description) -> Self {
        Self { description: Some(description), ..self }
    }

    /// Whether a record's key, or its passing the filter, can depend on this field.
    pub fn reads(&self, kind: Option<Kind>, field: &str) -> bool {
        if self.description.is_some() && Description::FIELDS.contains(&field) {
            return true;
        }
        if self.filter.is_empty() && self.description.is_none() && !is_listed_by_place(kind) {
            return field == "name";
        }
        let field = field.strip_prefix(KEPT).or_else(|| field.strip_prefix(RESTORED)).unwrap_or(field);
        ["name", ITEM, PLACE, CAMP, SOURCE_DATE].contains(&field) || field.starts_with(ALIAS)
    }

    /// The key of a record's summary, if the record is in the window.
    pub fn key(&self, summary: &RecordView) -> Option<SortKey> {
        let cut = |part: String| part.chars().take(MAX_PART_CHARS).collect::<String>();
        let first = |field| cut(texts(summary, field).next().map(|text| fold(&text)).unwrap_or_default());
        let text = if let Some(description) = &self.description {
            let (evidence, years) = description.fit(summary)?.order();
            format!("{evidence:03}{years:03}")
        } else if is_listed_by_place(summary.kind) {
            let (camp, name) = Place::of(summary).key();
            let folded_camp = if camp == self.home_camp { String::new() } else { format!(" {}", fold(&camp)) };
            // Places whose names differ but fold alike must not have their rows mixed.
            [cut(folded_camp), cut(fold(&name)), cut(name + &camp), first(ITEM)].join(&SEPARATOR.to_string())
        } else {
            first("name")
        };
        let key = SortKey { text, record: summary.id };
        let is_between =
            self.after.as_ref().is_none_or(|it| key > *it) && self.before.as_ref().is_none_or(|it| key < *it);
        (is_between && self.may_fit(summary)).then_some(key)
    }

    /// Whether a record passes the filter, by any of its concurrent values. An item with a long name passes until that
    /// name has been read.
    pub fn may_fit(&self, view: &RecordView) -> bool {
        if self.filter.is_empty() || view.pending.iter().any(|field| field == ITEM) {
            return true;
        }
        let named = view.fields.keys().filter(|field| *field == "name" || *field == ITEM || field.starts_with(ALIAS));
        let places = Place::all(view).into_iter().map(|place| place.to_string());
        let text = fold(&named.flat_map(|field| texts(view, field)).chain(places).collect::<Vec<_>>().join(" "));
        // "alsayed" finds "Al-Sayed", and the reverse.
        let letters = text.replace(' ', "");
        self.filter.split(' ').all(|word| letters.contains(word))
    }
}

fn is_listed_by_place(kind: Option<Kind>) -> bool {
    matches!(kind, Some(Kind::Roster | Kind::Supply))
}

fn texts<'a>(view: &'a RecordView, field: &str) -> impl Iterator<Item = String> + use<'a> {
    view.values(field).map(|it| it.value.as_str().map_or_else(|| it.value.to_string(), String::from))
}
