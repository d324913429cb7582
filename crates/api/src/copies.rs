//! Which guests are copies of one imported row. Devices that import one file while they are apart each make a guest of it.

use std::collections::{BTreeMap, BTreeSet};

use crate::rows::{Cell, Digests, IMPORTED, row_in_mark};
use crate::{EntryId, RecordId, RecordView, fingerprint};

/// Each key begins with one of these, so that an erasure's traces tell what they stand for.
const OF_A_ROW: char = 'r';
const OF_A_FIELD: char = 'g';
const OF_A_NAME: char = 'n';
const OF_A_BED: char = 's';
const OF_CELLS: char = 't';

/// Copies are always in one camp, since two camps may each load the same list for a "Gym" of their own.
fn key(kind: char, camp: &str, what: &str) -> String {
    let camp = String::from_iter(camp.chars().filter(|it| it.is_alphanumeric()).flat_map(char::to_lowercase));
    format!("{kind}{}", &fingerprint([&*camp, what])[..16])
}

/// Stand for a row of one file, and for equal rows of two versions of a file.
pub fn row_keys(camp: &str, guest: &str, row: Option<&str>, digests: &Digests) -> Vec<String> {
    row.into_iter().chain([&*format!("{digests} {guest}")]).map(|row| key(OF_A_ROW, camp, row)).collect()
}

/// What one guest's rows have in common with any copy's, and with any namesake's. A guest's field has its name from their
/// place, name, age and id. With no age, another bed or note may be another person's.
fn guest_keys(camp: &str, guest: &str, rows: &[&Digests], names: impl Iterator<Item = String>) -> Vec<String> {
    let Some(first) = rows.first() else { return Vec::new() };
    let has_no_age = rows.iter().all(|digests| digests[Cell::Age] == 0);
    let details = has_no_age.then_some([Cell::Bed, Cell::Notes].map(|cell| first[cell]));
    let mut keys = vec![key(OF_A_FIELD, camp, &format!("{guest} {} {details:?}", first[Cell::Sex]))];
    let person = [Cell::Id, Cell::Age, Cell::Sex].map(|cell| first[cell]);
    let names = names.chain([first[Cell::Name].to_string()]);
    keys.extend(names.map(|name| key(OF_A_NAME, "", &format!("{name} {person:?}"))));
    for row in rows {
        let cells = [Cell::Id, Cell::Place, Cell::Name, Cell::Age, Cell::Sex, Cell::Bed].map(|cell| row[cell]);
        keys.extend((!has_no_age).then(|| key(OF_A_BED, camp, &format!("{cells:?}"))));
        keys.push(key(OF_CELLS, camp, &format!("{cells:?} {}", row[Cell::Notes])));
    }
    keys
}

/// All the keys that a guest of this roster in that camp may share with a copy. A guest who was never imported has none.
pub fn copy_keys(roster: &RecordView, camp: &str, entry: &EntryId) -> BTreeSet<String> {
    let (Some(guest), Some(field), prefix) = (&entry.guest, entry.guest_field(), entry.mark(IMPORTED)) else {
        return BTreeSet::new();
    };
    let marks = roster.fields.range(prefix.clone()..).take_while(|(field, _)| field.starts_with(&prefix));
    let rows = marks.flat_map(|(field, marks)| marks.iter().filter_map(|mark| row_in_mark(field, &mark.value)));
    let rows = Vec::from_iter(rows);
    let values = roster.values(&field).map(|it| &it.value).chain(roster.left_as.get(&field).into_iter().flatten());
    let names = values.filter_map(|it| it["name"].as_str()).map(str::to_lowercase);
    let of_rows = rows.iter().flat_map(|(row, digests)| row_keys(camp, guest, *row, digests));
    of_rows.chain(guest_keys(camp, guest, &Vec::from_iter(rows.iter().map(|(_, digests)| digests)), names)).collect()
}

pub fn is_a_copy_key(trace: &str) -> bool {
    trace.starts_with([OF_A_ROW, OF_A_FIELD, OF_A_NAME, OF_A_BED, OF_CELLS])
}

pub fn is_a_row_key(key: &str) -> bool {
    key.starts_with(OF_A_ROW)
}

/// Each guest's keys that no other guest of the same roster could have got. Only these make two guests copies.
pub struct TellingKeys(BTreeMap<EntryId, BTreeSet<String>>);

impl TellingKeys {
    /// `guests` must have the [`copy_keys`] of every guest of each of its rosters, erased ones included.
    ///
    /// Namesakes of one age get their fields in the order of their rows, which can differ between two versions of a file.
    /// So a field tells nothing of a guest who has a namesake, unless their rows are alike in everything.
    pub fn of(guests: &BTreeMap<EntryId, BTreeSet<String>>) -> Self {
        let mut bearers = BTreeMap::<_, Vec<_>>::new();
        for (guest, keys) in guests {
            let shareable = keys.iter().filter(|key| key.starts_with([OF_A_NAME, OF_A_BED, OF_CELLS]));
            shareable.for_each(|key| bearers.entry((guest.record, key)).or_default().push(keys));
        }
        let cells =
            |keys: &BTreeSet<String>| Vec::from_iter(keys.iter().filter(|key| key.starts_with(OF_CELLS)).cloned());
        let shared = bearers.into_iter().filter(|(_, all)| all.len() > 1);
        let are_alike =
            BTreeMap::from_iter(shared.map(|(at, all)| (at, all.iter().all(|it| cells(it) == cells(all[0])))));
        let telling = |(guest, keys): (&EntryId, &BTreeSet<String>)| {
            let alike = |key: &String| are_alike.get(&(guest.record, key)).copied();
            let has_a_namesake = keys.iter().any(|key| key.starts_with(OF_A_NAME) && alike(key) == Some(false));
            let tells = |key: &&String| {
                !(key.starts_with(OF_A_NAME) || alike(key).is_some() || (has_a_namesake && key.starts_with(OF_A_FIELD)))
            };
            (guest.clone(), keys.iter().filter(tells).cloned().collect())
        };
        Self(guests.iter().map(telling).collect())
    }

    pub fn get(&self, guest: &EntryId) -> impl Iterator<Item = &String> + use<'_> {
        self.0.get(guest).into_iter().flatten()
    }

    /// Each two guests that are copies, in both orders. Where a guest shares a row with somebody on another roster, only
    /// rows pair them with that roster's guests.
    pub fn copies(&self) -> BTreeSet<(EntryId, EntryId)> {
        let mut bearers = BTreeMap::<_, Vec<_>>::new();
        for (guest, keys) in &self.0 {
            keys.iter().for_each(|key| bearers.entry(key).or_default().push(guest));
        }
        let sharing = |rows: bool| {
            let groups = bearers.iter().filter(move |(key, _)| is_a_row_key(key) == rows).map(|(_, all)| all);
            let pairs =
                groups.flat_map(|all| all.iter().flat_map(move |&one| all.iter().map(move |&other| (one, other))));
            pairs.filter(|(one, other)| one.record != other.record)
        };
        let paired: BTreeSet<(&EntryId, RecordId)> = sharing(true).map(|(one, other)| (one, other.record)).collect();
        let is_free = |&(one, other): &(&EntryId, &EntryId)| {
            !paired.contains(&(one, other.record)) && !paired.contains(&(other, one.record))
        };
        let pairs = sharing(true).chain(sharing(false).filter(is_free));
        pairs.map(|(one, other)| (one.clone(), other.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn namesakes_whose_rows_changed_places_are_paired_by_their_rows_alone() {
        let guest = |(id, keys): (&str, &str)| (id.parse().unwrap(), keys.split(' ').map(String::from).collect());
        let [a, b, c, d] = ["1-0000000a-1.x", "1-0000000a-1.y", "2-0000000b-1.x", "2-0000000b-1.y"];
        let pairs =
            TellingKeys::of(&[(a, "gx r3"), (b, "gy r7"), (c, "gx r7"), (d, "gy r3")].map(guest).into()).copies();
        let pairs = Vec::from_iter(pairs.iter().map(|(one, other)| format!("{one} {other}")));
        assert_eq!(pairs, [(a, d), (b, c), (c, b), (d, a)].map(|(one, other)| format!("{one} {other}")));
    }
}
