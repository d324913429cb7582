//! The catalogue's rows for one kind of record, stored by column.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Description, Facets, Place, SortKey, Stem, Window, is_unspaced, relatives_in, stems};
use floodline_context::rows::fingerprint;
use floodline_names::{Lookalikes, Sex};
use floodline_record::RecordId;
use serde::{Deserialize, Serialize};

use super::texts::{Needle, Texts};

/// Each place has a bit for so many words of a filter. Any further words count when a record is read.
const MAX_NEEDLES: usize = u8::BITS as usize;

/// An age and a sex.
type Traits = (Option<(u32, u32)>, Option<Sex>);

struct Row {
    record: RecordId,
    place: u32,
    traits: u32,
    /// Its text begins with its sort key. Its names follow, unless they are the same.
    key_bytes: u16,
    /// Its name has not been read, so it passes every filter.
    is_unnamed: bool,
}

/// A row as it is added, and as it is stored.
#[derive(Serialize, Deserialize)]
pub(super) struct NewRow<'a> {
    pub record: RecordId,
    place: u32,
    /// Only if no earlier row has that place.
    new_place: Option<Box<NewPlace>>,
    age: Option<(u32, u32)>,
    /// As it was written.
    sex: &'a str,
    key_bytes: u16,
    is_unnamed: bool,
    text: &'a str,
    stems: Vec<Stem>,
    relatives: &'a str,
    unspaced: &'a str,
}

#[derive(Serialize, Deserialize)]
struct NewPlace {
    id: u64,
    camp: String,
    text: String,
    stems: Vec<Stem>,
}

#[derive(Default)]
pub(super) struct Table {
    rows: Vec<Row>,
    /// One for each row.
    texts: Texts,
    /// Many rows share a place, so each distinct list of places has one text, and the key of its camp.
    places: Texts,
    camps: Vec<Box<str>>,
    place_numbers: BTreeMap<u64, u32>,
    traits_numbers: BTreeMap<Traits, u32>,
    relatives: Lookalikes<u32>,
    /// The rows that are described in a script with no spaces, whose words have no stems.
    unspaced: Vec<(u32, Box<str>)>,
}

/// The least few of many values.
struct Least<T> {
    count: usize,
    kept: BTreeSet<T>,
    /// The greatest that is kept, once there are enough.
    bound: Option<T>,
}

impl<T: Ord + Copy> Least<T> {
    fn new(count: usize) -> Self {
        Self { count, kept: BTreeSet::new(), bound: None }
    }

    fn insert(&mut self, value: T) {
        self.kept.insert(value);
        if self.kept.len() > self.count {
            self.kept.pop_last();
            self.bound = self.kept.last().copied();
        }
    }
}

/// Sorts as a `SortKey` does. Its first bytes come first as a number, which decides most comparisons.
type Rank<'a> = (u16, &'a [u8], RecordId);

#[inline]
fn rank(text: &[u8], record: RecordId) -> Rank<'_> {
    (u16::from_be_bytes([0, 1].map(|at| text.get(at).copied().unwrap_or(0))), text, record)
}

impl Table {
    /// It must be pushed before another is made. `text` is room for the row's text.
    pub fn row_for<'a>(&self, record: RecordId, facets: &'a Facets, text: &'a mut String) -> NewRow<'a> {
        let Facets { key, names, places, description, stems: own_stems } = facets;
        let id = u64::from_le_bytes(fingerprint(&Vec::from_iter(places.iter().map(|it| (&it.name, &it.camp)))));
        let known = self.place_numbers.get(&id).copied();
        let new_place = known.is_none().then(|| {
            let first = places.first().cloned().unwrap_or_else(Place::default);
            Box::new(NewPlace { id, camp: first.key().0, text: Window::fold_places(places), stems: stems(&first.name) })
        });
        *text = [key, names.as_deref().filter(|names| names != key).unwrap_or_default()].concat();
        NewRow {
            record,
            place: known.unwrap_or(self.places.len() as u32),
            new_place,
            age: description.age,
            sex: &description.sex,
            key_bytes: u16::try_from(key.len()).expect("each part of a key is cut short"),
            is_unnamed: names.is_none(),
            text,
            stems: own_stems.clone(),
            relatives: &description.relatives,
            unspaced: if description.words.contains(is_unspaced) { &description.words } else { "" },
        }
    }

    pub fn push(&mut self, row: NewRow) {
        let NewRow { record, place, new_place, age, sex, key_bytes, is_unnamed, text, stems, relatives, unspaced } =
            row;
        if let Some(new) = new_place {
            self.camps.push(new.camp.into());
            self.place_numbers.insert(new.id, self.places.push(&new.text, new.stems));
        }
        let next_traits = self.traits_numbers.len() as u32;
        let traits = *self.traits_numbers.entry((age, Sex::parse(sex))).or_insert(next_traits);
        self.rows.push(Row { record, place, traits, key_bytes, is_unnamed });
        let number = self.texts.push(text, stems);
        relatives_in(relatives).for_each(|name| self.relatives.add(name, number));
        if !unspaced.is_empty() {
            self.unspaced.push((number, unspaced.into()));
        }
    }

    /// The first `count` keys in the window, going by the rows, among the records after `after`. Every record in the
    /// window has a row whose key is no later than its true one.
    pub fn first(&mut self, window: &Window, after: Option<RecordId>, count: usize) -> Vec<SortKey> {
        let evidence = window.description().map(|description| (description, self.evidence(description)));
        let needles = Vec::from_iter(window.filter_words().take(MAX_NEEDLES).map(Needle::new));
        // The words that a row at each place must have itself, and their signature.
        let lacking = |place| {
            let lacking = needles.iter().enumerate().filter(|(_, needle)| !self.places.contains(place, needle));
            lacking.fold((0u8, 0), |(bits, signature), (at, needle)| (bits | 1 << at, signature | needle.signature))
        };
        let lacking = Vec::from_iter((0..self.places.len()).map(lacking));
        let has_words = |number, words: u8| {
            needles.iter().enumerate().all(|(at, needle)| words >> at & 1 == 0 || self.texts.contains(number, needle))
        };
        let passing = self.rows.iter().enumerate().filter(|&(number, row)| {
            let (words, signature) = lacking[row.place as usize];
            let passes = words == 0 || (self.texts.may_contain(number, signature) && has_words(number, words));
            (passes || row.is_unnamed) && Some(row.record) > after
        });
        match evidence {
            Some((description, evidence)) => self.best_fits(description, &evidence, passing, count),
            None => self.first_by_key(window, passing, count),
        }
    }

    fn first_by_key<'a>(
        &self,
        window: &Window,
        passing: impl Iterator<Item = (usize, &'a Row)>,
        count: usize,
    ) -> Vec<SortKey> {
        let is_at_home = Vec::from_iter(self.camps.iter().map(|camp| window.is_home_camp(camp)));
        let [after, before] =
            [&window.after, &window.before].map(|key| key.as_ref().map(|it| rank(it.text.as_bytes(), it.record)));
        let mut least = Least { bound: before, ..Least::new(count) };
        for (number, row) in passing {
            let key = &self.texts.get(number)[..usize::from(row.key_bytes)];
            let key = if is_at_home[row.place as usize] { &key[SortKey::camp_bytes(key)..] } else { key };
            let rank = rank(key, row.record);
            if least.bound.is_none_or(|bound| rank < bound) && Some(rank) > after {
                least.insert(rank);
            }
        }
        let key = |(_, text, record)| SortKey { text: String::from_utf8_lossy(text).into(), record };
        least.kept.into_iter().map(key).collect()
    }

    fn best_fits<'a>(
        &self,
        description: &Description,
        evidence: &Evidence,
        passing: impl Iterator<Item = (usize, &'a Row)>,
        count: usize,
    ) -> Vec<SortKey> {
        let mut years_apart = vec![None; self.traits_numbers.len()];
        for (&(age, sex), &number) in &self.traits_numbers {
            years_apart[number as usize] = description.years_from(age, sex);
        }
        let mut least = Least::new(count);
        for (number, row) in passing {
            let words = usize::from(evidence.in_rows[number]) + usize::from(evidence.in_places[row.place as usize]);
            let order = years_apart[row.traits as usize]
                .and_then(|years| description.order(years, words, evidence.shares_a_relative[number]));
            if let Some(rank) = order.map(|order| (order, row.record))
                && least.bound.is_none_or(|bound| rank < bound)
            {
                least.insert(rank);
            }
        }
        least.kept.into_iter().map(|(order, record)| SortKey::of_fit(order, record)).collect()
    }

    fn evidence(&mut self, description: &Description) -> Evidence {
        let (mut in_rows, mut in_places) = (vec![0u8; self.rows.len()], vec![0u8; self.places.len()]);
        let mut used = BTreeSet::new();
        for word in description.each_word() {
            let stem = stems(word).first().copied().filter(|stem| !used.contains(stem));
            let mut rows = stem.map_or(Vec::new(), |stem| self.texts.with_stem(stem).to_vec());
            if word.contains(is_unspaced) {
                rows.extend(self.unspaced.iter().filter(|(_, text)| text.contains(word)).map(|&(row, _)| row));
                rows.sort();
            } else {
                used.extend(stem);
            }
            rows.dedup();
            let mut places = stem.map_or(Vec::new(), |stem| self.places.with_stem(stem).to_vec());
            places.dedup();
            rows.retain(|&row| places.binary_search(&self.rows[row as usize].place).is_err());
            for (counts, numbers) in [(&mut in_rows, rows), (&mut in_places, places)] {
                numbers.into_iter().for_each(|at| counts[at as usize] = counts[at as usize].saturating_add(1));
            }
        }
        let mut shares_a_relative = vec![false; self.rows.len()];
        for name in relatives_in(&description.relatives) {
            self.relatives.of(name).into_iter().for_each(|(&row, _)| shares_a_relative[row as usize] = true);
        }
        Evidence { in_rows, in_places, shares_a_relative }
    }
}

/// What the rows have in common with one description.
struct Evidence {
    /// How many of its words each place has.
    in_places: Vec<u8>,
    /// How many further ones each row has.
    in_rows: Vec<u8>,
    shares_a_relative: Vec<bool>,
}
