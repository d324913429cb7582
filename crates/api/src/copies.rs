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
const OF_NOTES: char = 'u';
/// The kinds of key that pair two guests. A name pairs nobody: it finds a guest's namesakes.
const BY_STRENGTH: [char; 5] = [OF_A_ROW, OF_CELLS, OF_NOTES, OF_A_BED, OF_A_FIELD];

/// Copies are always in one camp, since two camps may each load the same list for a "Gym" of their own.
fn key(kind: char, camp: &str, what: &str) -> String {
    let camp = String::from_iter(camp.chars().filter(|it| it.is_alphanumeric()).flat_map(char::to_lowercase));
    format!("{kind}{}", &fingerprint([&*camp, what])[..16])
}

/// Stand for a row of one file, and for equal rows of two versions of a file.
pub fn row_keys(camp: &str, guest: &str, row: Option<&str>, digests: &Digests) -> Vec<String> {
    row.into_iter().chain([&*format!("{digests} {guest}")]).map(|row| key(OF_A_ROW, camp, row)).collect()
}

/// What one guest's rows may have in common with a copy's. A guest's field has its name from their place, name, age and
/// id. With no age, another bed or note may be another person's.
fn guest_keys(camp: &str, guest: &str, first: &Digests, rows: &[&Digests]) -> Vec<String> {
    let has_an_age = rows.iter().any(|digests| digests[Cell::Age] != 0);
    let details = (!has_an_age).then_some([Cell::Bed, Cell::Notes].map(|cell| first[cell]));
    let mut keys = vec![key(OF_A_FIELD, camp, &format!("{guest} {} {details:?}", first[Cell::Sex]))];
    for row in rows {
        let with = |cell| [Cell::Id, Cell::Place, Cell::Name, Cell::Age, Cell::Sex, cell].map(|cell| row[cell]);
        let (bed, notes) = (format!("{:?}", with(Cell::Bed)), format!("{:?}", with(Cell::Notes)));
        keys.push(key(OF_CELLS, camp, &format!("{bed} {}", row[Cell::Notes])));
        keys.extend((has_an_age && row[Cell::Notes] != 0).then(|| key(OF_NOTES, camp, &notes)));
        keys.extend(has_an_age.then(|| key(OF_A_BED, camp, &bed)));
    }
    keys
}

/// All the keys that a guest of this roster in that camp may share with a copy. A guest who was never imported has none.
pub fn copy_keys(roster: &RecordView, camp: &str, entry: &EntryId) -> BTreeSet<String> {
    let (Some(guest), Some(field), prefix) = (&entry.guest, entry.guest_field(), entry.mark(IMPORTED)) else {
        return BTreeSet::new();
    };
    let marks = roster.fields.range(prefix.clone()..).take_while(|(field, _)| field.starts_with(&prefix));
    let marks = marks.flat_map(|(field, marks)| marks.iter().map(move |mark| (field, mark)));
    let rows = Vec::from_iter(marks.filter_map(|(field, mark)| Some((row_in_mark(field, &mark.value)?, mark))));
    let Some(((first_row, _), made)) = rows.iter().min_by_key(|(_, mark)| (mark.at, mark.by)) else {
        return BTreeSet::new();
    };
    let digests = Vec::from_iter(rows.iter().map(|((_, digests), _)| digests));
    let file = first_row.and_then(|row| row.split('.').next()).unwrap_or_default();
    let arrival = format!("{:010x}{:08x}{}", made.at, made.by.map_or(0, |by| by.seq), &fingerprint([file])[..8]);
    let values = roster.values(&field).map(|it| &it.value).chain(roster.left_as.get(&field).into_iter().flatten());
    let names = values.filter_map(|it| it["name"].as_str()).map(str::to_lowercase);
    let person = [Cell::Id, Cell::Age, Cell::Sex].map(|cell| digests[0][cell]);
    let names = names.chain([digests[0][Cell::Name].to_string()]);
    let of_names = names.map(|name| key(OF_A_NAME, "", &format!("{name} {person:?}")) + &arrival);
    let of_rows = rows.iter().flat_map(|((row, digests), _)| row_keys(camp, guest, *row, digests));
    of_rows.chain(of_names).chain(guest_keys(camp, guest, digests[0], &digests)).collect()
}

pub fn is_a_copy_key(trace: &str) -> bool {
    trace.starts_with(BY_STRENGTH) || trace.starts_with(OF_A_NAME)
}

pub fn is_a_row_key(key: &str) -> bool {
    key.starts_with(OF_A_ROW)
}

/// A guest's name, as a key for it has it, and the import that made the guest.
struct Arrival<'a> {
    name: &'a str,
    when: &'a str,
    file: &'a str,
}

impl<'a> Arrival<'a> {
    fn in_key(key: &'a str) -> Option<Self> {
        let (name, rest) = key.strip_prefix(OF_A_NAME)?.split_at_checked(16)?;
        let (when, file) = rest.split_at_checked(18).unwrap_or_default();
        Some(Self { name, when, file })
    }
}

#[derive(Default)]
struct Telling {
    keys: BTreeSet<String>,
    has_a_namesake: bool,
    has_notes: bool,
}

/// Each guest's keys that no other guest of the same roster could have got. Only these make two guests copies.
pub struct TellingKeys(BTreeMap<EntryId, Telling>);

impl TellingKeys {
    /// `guests` must have the [`copy_keys`] of every guest of each of its rosters, erased ones included.
    ///
    /// Namesakes of one age get their fields in the order of their rows, which can differ between two versions of a file.
    /// So a field tells nothing of a guest who came with a namesake or after one, unless their rows are alike in
    /// everything. A namesake who comes later changes nothing, or they would part two copies that were one person.
    pub fn of(guests: &BTreeMap<EntryId, BTreeSet<String>>) -> Self {
        let (mut bearers, mut named) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, Vec<_>>::new());
        for (guest, key) in guests.iter().flat_map(|(guest, keys)| keys.iter().map(move |key| (guest, key))) {
            match Arrival::in_key(key) {
                Some(arrival) => named.entry((guest.record, arrival.name)).or_default().push((guest, arrival)),
                None => *bearers.entry((guest.record, key)).or_default() += 1,
            }
        }
        let cells = |guest: &EntryId| guests[guest].iter().filter(|key| key.starts_with(OF_CELLS));
        let (mut namesakes, mut in_any_field) = (BTreeSet::new(), BTreeSet::new());
        for all in named.values_mut().filter(|all| !all.iter().all(|(it, _)| cells(it).eq(cells(all[0].0)))) {
            all.sort_by_key(|(_, arrival)| arrival.when);
            let first = &all[0].1;
            let came_alone = all[1..].iter().all(|(_, other)| other.when > first.when && other.file != first.file);
            namesakes.extend(all.iter().map(|(guest, _)| *guest));
            in_any_field.extend(all.iter().skip(came_alone.into()).map(|(guest, _)| *guest));
        }
        let telling = |(guest, keys): (&EntryId, &BTreeSet<String>)| {
            let tells = |key: &&String| match key.chars().next() {
                Some(OF_A_ROW) => true,
                Some(OF_A_FIELD) => !in_any_field.contains(guest),
                _ => bearers.get(&(guest.record, *key)) == Some(&1),
            };
            let (has_a_namesake, has_notes) =
                (namesakes.contains(guest), keys.iter().any(|it| it.starts_with(OF_NOTES)));
            (guest.clone(), Telling { keys: keys.iter().filter(tells).cloned().collect(), has_a_namesake, has_notes })
        };
        Self(guests.iter().map(telling).collect())
    }

    pub fn get(&self, guest: &EntryId) -> impl Iterator<Item = &String> + use<'_> {
        self.0.get(guest).into_iter().flat_map(|it| &it.keys)
    }

    /// Each two guests that are copies, in both orders. A guest whom one kind of key pairs with somebody on another roster
    /// is paired there by no weaker kind. Beds change hands, so a bed does not pair namesakes who have different notes.
    pub fn copies(&self) -> BTreeSet<(EntryId, EntryId)> {
        let mut bearers = BTreeMap::<_, Vec<_>>::new();
        for (guest, telling) in &self.0 {
            telling.keys.iter().for_each(|key| bearers.entry(key).or_default().push(guest));
        }
        bearers.retain(|_, all| all.len() > 1);
        let (mut copies, mut paired) = (BTreeSet::new(), BTreeSet::<(&EntryId, RecordId)>::new());
        for kind in BY_STRENGTH {
            let may_pair = |&(one, other): &(&EntryId, &EntryId)| {
                let both = [&self.0[one], &self.0[other]];
                let is_in_doubt = both.iter().any(|it| it.has_a_namesake) && both.iter().all(|it| it.has_notes);
                let is_taken = paired.contains(&(one, other.record)) || paired.contains(&(other, one.record));
                one.record != other.record && !is_taken && !(kind == OF_A_BED && is_in_doubt)
            };
            let groups = bearers.iter().filter(|(key, _)| key.starts_with(kind)).map(|(_, all)| all);
            let pairs = groups.flat_map(|all| all.iter().flat_map(|&one| all.iter().map(move |&other| (one, other))));
            let pairs = Vec::from_iter(pairs.filter(may_pair));
            paired.extend(pairs.iter().map(|&(one, other)| (one, other.record)));
            copies.extend(pairs.into_iter().map(|(one, other)| (one.clone(), other.clone())));
        }
        copies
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
