//! Which guests are copies of one imported row. Devices that import one file while they are apart each make a guest of it.

use std::collections::{BTreeMap, BTreeSet};

use crate::rows::{Cell, Digests, IMPORTED, row_in_mark};
use crate::{EntryId, RecordId, RecordView, fingerprint};

/// Each key begins with one of these, so that an erasure's traces tell what they stand for.
const OF_A_ROW: char = 'r';
const OF_A_GUEST: char = 'g';
const OF_CELLS: char = 's';

/// Copies are always in one camp, since two camps may each load the same list for a "Gym" of their own.
fn key(kind: char, camp: &str, what: &str) -> String {
    let camp = String::from_iter(camp.chars().filter(|it| it.is_alphanumeric()).flat_map(char::to_lowercase));
    format!("{kind}{}", &fingerprint([&*camp, what])[..16])
}

/// Stand for a row of one file, and for equal rows of two versions of a file.
pub fn row_keys(camp: &str, guest: &str, row: Option<&str>, digests: &Digests) -> Vec<String> {
    row.into_iter().chain([&*format!("{digests} {guest}")]).map(|row| key(OF_A_ROW, camp, row)).collect()
}

/// Stands for the person and the bed on a row, whichever of several namesakes' fields it has got. It pairs nobody: see
/// [`copies_among`].
pub fn cells_key(camp: &str, digests: &Digests) -> String {
    let cells = [Cell::Id, Cell::Place, Cell::Name, Cell::Age, Cell::Sex, Cell::Bed].map(|cell| digests[cell]);
    key(OF_CELLS, camp, &format!("{cells:?}"))
}

/// What guests have in common whose rows differ only in a bed, a date or notes. A guest's field has its name from their
/// place, name, age and id. With no age, another bed or note may be a namesake's.
pub fn guest_key<'a>(camp: &str, guest: &str, mut rows: impl Iterator<Item = &'a Digests>) -> Option<String> {
    let first = rows.next()?;
    let has_no_age = first[Cell::Age] == 0 && rows.all(|digests| digests[Cell::Age] == 0);
    let details = has_no_age.then_some([Cell::Bed, Cell::Notes].map(|cell| first[cell]));
    Some(key(OF_A_GUEST, camp, &format!("{guest} {} {details:?}", first[Cell::Sex])))
}

/// All the keys that a guest of this roster in that camp may share with a copy. A guest who was never imported has none.
pub fn copy_keys(roster: &RecordView, camp: &str, entry: &EntryId) -> BTreeSet<String> {
    let (Some(guest), prefix) = (&entry.guest, entry.mark(IMPORTED)) else { return BTreeSet::new() };
    let marks = roster.fields.range(prefix.clone()..).take_while(|(field, _)| field.starts_with(&prefix));
    let rows = marks.flat_map(|(field, marks)| marks.iter().filter_map(|mark| row_in_mark(field, &mark.value)));
    let rows = Vec::from_iter(rows);
    let of_rows = rows.iter().flat_map(|(row, digests)| row_keys(camp, guest, *row, digests));
    let of_cells = rows.iter().map(|(_, digests)| cells_key(camp, digests));
    of_rows.chain(of_cells).chain(guest_key(camp, guest, rows.iter().map(|(_, digests)| digests))).collect()
}

pub fn is_a_copy_key(trace: &str) -> bool {
    trace.starts_with([OF_A_ROW, OF_A_GUEST, OF_CELLS])
}

/// Each two of these guests that are copies, in both orders, given their [`copy_keys`].
///
/// Namesakes of one age get their fields in the order of their rows, which can differ between two versions of a file. So
/// where a guest shares a row with somebody on another roster, only rows pair them with that roster's guests. A guest
/// whose row has another field on that roster is paired with nobody there, since the same field holds a namesake.
pub fn copies_among(guests: &BTreeMap<EntryId, BTreeSet<String>>) -> BTreeSet<(EntryId, EntryId)> {
    let mut bearers = BTreeMap::<_, Vec<_>>::new();
    for (guest, keys) in guests {
        keys.iter().for_each(|key| bearers.entry(key).or_default().push(guest));
    }
    let sharing = |kind: char| {
        let groups = bearers.iter().filter(move |(key, _)| key.starts_with(kind)).map(|(_, all)| all);
        let pairs = groups.flat_map(|all| all.iter().flat_map(move |&one| all.iter().map(move |&other| (one, other))));
        pairs.filter(|(one, other)| one.record != other.record)
    };
    let paired: BTreeSet<(&EntryId, RecordId)> = sharing(OF_A_ROW).map(|(one, other)| (one, other.record)).collect();
    let is_free = |&(one, other): &(&EntryId, &EntryId)| {
        !paired.contains(&(one, other.record)) && !paired.contains(&(other, one.record))
    };
    let across_fields = sharing(OF_CELLS).filter(is_free).filter(|(one, other)| one.guest != other.guest);
    let moved = BTreeSet::from_iter(across_fields.map(|(one, other)| (one, other.record)));
    let is_in_place = |&(one, other): &(&EntryId, &EntryId)| {
        !moved.contains(&(one, other.record)) && !moved.contains(&(other, one.record))
    };
    let pairs = sharing(OF_A_ROW).chain(sharing(OF_A_GUEST).filter(is_free).filter(is_in_place));
    pairs.map(|(one, other)| (one.clone(), other.clone())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn namesakes_whose_rows_changed_places_are_paired_by_their_rows_alone() {
        let guest = |(id, keys): (&str, &str)| (id.parse().unwrap(), keys.split(' ').map(String::from).collect());
        let [a, b, c, d] = ["1-0000000a-1.x", "1-0000000a-1.y", "2-0000000b-1.x", "2-0000000b-1.y"];
        let pairs = copies_among(&[(a, "gx r3"), (b, "gy r7"), (c, "gx r7"), (d, "gy r3")].map(guest).into());
        let pairs = Vec::from_iter(pairs.iter().map(|(one, other)| format!("{one} {other}")));
        assert_eq!(pairs, [(a, d), (b, c), (c, b), (d, a)].map(|(one, other)| format!("{one} {other}")));
    }
}
