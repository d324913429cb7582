//! The order and the filter of a list that people read.
//!
//! A device stores records in the order of their ids, and one request reads only part of its table. So each reply has
//! the best records of its part, and the client keeps the best of all the replies. Both use the rules here.

use floodline_names::fold;
use serde::{Deserialize, Serialize};

use crate::description::own_stems;
use crate::{ALIAS, CAMP, Description, KEPT, Kind, PLACE, Place, RESTORED, RecordId, RecordView, SOURCE_DATE, Stem};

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
    /// `order` is as `Fit::order` gives it.
    pub fn of_fit((evidence, years): (u8, u8), record: RecordId) -> Self {
        Self { text: format!("{evidence:03}{years:03}"), record }
    }

    /// How much of a key's text is its camp. Readers in that camp leave it out, so that their own places come first.
    pub fn camp_bytes(text: &[u8]) -> usize {
        text.iter().position(|&byte| char::from(byte) == SEPARATOR).unwrap_or(0)
    }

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

    pub fn description(&self) -> Option<&Description> {
        self.description.as_ref()
    }

    pub fn filter_words(&self) -> impl Iterator<Item = &str> {
        self.filter.split_terminator(' ')
    }

    /// `camp` is as `Place::key` gives it.
    pub fn is_home_camp(&self, camp: &str) -> bool {
        camp == self.home_camp
    }

    /// Whether a record's key, or its passing the filter, can depend on this field.
    pub fn reads(&self, kind: Option<Kind>, field: &str) -> bool {
        if self.description.is_some() {
            Facets::reads(field)
        } else if self.filter.is_empty() && !is_listed_by_place(kind) {
            field == "name"
        } else {
            is_filtered(field)
        }
    }

    /// The key of a record's summary, if the record is in the window.
    pub fn key(&self, summary: &RecordView) -> Option<SortKey> {
        let key = if let Some(description) = &self.description {
            SortKey::of_fit(description.fit(summary)?.order(), summary.id)
        } else {
            let mut text = key_text(summary);
            if is_listed_by_place(summary.kind) && self.is_home_camp(&Place::of(summary).key().0) {
                text.drain(..SortKey::camp_bytes(text.as_bytes()));
            }
            SortKey { text, record: summary.id }
        };
        let is_between =
            self.after.as_ref().is_none_or(|it| key > *it) && self.before.as_ref().is_none_or(|it| key < *it);
        (is_between && self.may_fit(summary)).then_some(key)
    }

    /// Whether a record passes the filter, by any of its concurrent values. An item with a long name passes until that
    /// name has been read.
    pub fn may_fit(&self, view: &RecordView) -> bool {
        if self.filter.is_empty() {
            return true;
        }
        let Some(names) = fold_names(view) else { return true };
        // "alsayed" finds "Al-Sayed", and the reverse.
        let texts = [names, Self::fold_places(&Place::all(view))].map(|text| text.replace(' ', ""));
        self.filter_words().all(|word| texts.iter().any(|letters| letters.contains(word)))
    }

    /// A record's places, as a filter reads them.
    pub fn fold_places(places: &[Place]) -> String {
        fold(&Vec::from_iter(places.iter().map(Place::to_string)).join(" "))
    }
}

/// All that any window reads of one record, for an index to keep.
pub struct Facets {
    /// The text of its key, for a reader in another camp.
    pub key: String,
    /// Its names and its item, folded. Nothing if it passes every filter.
    pub names: Option<String>,
    pub places: Vec<Place>,
    pub description: Description,
    /// What a description's words are looked for among, besides the stems of its first place.
    pub stems: Vec<Stem>,
}

impl Facets {
    /// Whether they can depend on this field.
    pub fn reads(field: &str) -> bool {
        Description::FIELDS.contains(&field) || is_filtered(field)
    }

    pub fn of(summary: &RecordView) -> Self {
        let description = Description::of(summary);
        let stems = own_stems(summary, &description.words);
        Self { key: key_text(summary), names: fold_names(summary), places: Place::all(summary), description, stems }
    }
}

fn is_filtered(field: &str) -> bool {
    let field = field.strip_prefix(KEPT).or_else(|| field.strip_prefix(RESTORED)).unwrap_or(field);
    ["name", ITEM, PLACE, CAMP, SOURCE_DATE].contains(&field) || field.starts_with(ALIAS)
}

fn key_text(summary: &RecordView) -> String {
    let cut = |mut part: String| {
        part.truncate(part.char_indices().nth(MAX_PART_CHARS).map_or(part.len(), |(end, _)| end));
        part
    };
    let first = |field| cut(texts(summary, field).next().map(|text| fold(&text)).unwrap_or_default());
    if !is_listed_by_place(summary.kind) {
        return first("name");
    }
    let (camp, name) = Place::of(summary).key();
    // Places whose names differ but fold alike must not have their rows mixed.
    [cut(format!(" {}", fold(&camp))), cut(fold(&name)), cut(name + &camp), first(ITEM)].join(&SEPARATOR.to_string())
}

fn fold_names(view: &RecordView) -> Option<String> {
    let named = view.fields.keys().filter(|field| *field == "name" || *field == ITEM || field.starts_with(ALIAS));
    let names = Vec::from_iter(named.flat_map(|field| texts(view, field)));
    view.pending.iter().all(|field| field != ITEM).then(|| fold(&names.join(" ")))
}

fn is_listed_by_place(kind: Option<Kind>) -> bool {
    matches!(kind, Some(Kind::Roster | Kind::Supply))
}

fn texts<'a>(view: &'a RecordView, field: &str) -> impl Iterator<Item = String> + use<'a> {
    view.values(field).map(|it| it.value.as_str().map_or_else(|| it.value.to_string(), String::from))
}
