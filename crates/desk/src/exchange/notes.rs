//! Merging a sheet's notes into a guest's or a supply's, one column at a time.
//!
//! Notes are one text, of parts that `; ` separates. A part `heading: text` came from a column with that heading, and
//! the parts after it that have no heading are the rest of that cell. A record remembers each part that a sheet now
//! says, so a sheet takes away only what it once brought, and a cell that has not changed in the file changes nothing.

use std::collections::BTreeSet;

use floodline_api::{EntryId, RecordView};
use serde_json::Value;

use super::history::History;
use super::sheet::Row;
use crate::fields::{text, values_here};
use crate::fingerprint;

/// The mark that holds a key for each part that sheets have last said.
pub const SAID: &str = "imported/notes";
/// A key is the digest of a heading, followed by that of a part. They are short, so that many fit in a summary.
const HEADING_DIGITS: usize = 4;
const PART_DIGITS: usize = 4;
/// It follows the key of a part that only looks like a column's, and was typed in the column of notes itself.
/// After it comes the layout of that sheet, since a sheet with other columns has a column of notes of its own.
const TYPED: char = 'n';
/// It follows the key of a part from before the upgrade, which may be a column's or the desk's. Only a column replaces it.
const GUESSED: char = 'g';

struct Part<'a> {
    /// Its own, or that of the part which it follows. It is empty before the first.
    heading: &'a str,
    text: &'a str,
    key: String,
}

fn heading_key(heading: &str) -> String {
    fingerprint([heading])[..HEADING_DIGITS].into()
}

fn parts(notes: &str) -> Vec<Part<'_>> {
    let (mut heading, mut parts) = ("", Vec::new());
    for text in notes.split("; ").filter(|text| !text.is_empty()) {
        heading = text.split_once(": ").map_or(heading, |(own, _)| own);
        parts.push(Part { heading, text, key: heading_key(heading) + &fingerprint([text])[..PART_DIGITS] });
    }
    parts
}

fn joined<'a>(parts: impl IntoIterator<Item = &'a Part<'a>>) -> String {
    parts.into_iter().map(|part| part.text).collect::<Vec<_>>().join("; ")
}

/// What a row makes of some notes.
pub struct Merged {
    pub notes: String,
    /// Some of the notes that the row would replace were not from its file, and stay beside its own.
    pub keeps_others: bool,
    /// The new value of `SAID`, if that changes.
    pub said: Option<Value>,
}

/// The keys in a record's `SAID`. They are not known if an earlier release made the last import.
pub fn said<const N: usize>(view: &RecordView, id: &EntryId, history: &History<N>) -> Option<BTreeSet<String>> {
    let lists: Vec<_> = values_here(view, &id.mark(SAID)).iter().map(|said| text(&said.value[0])).collect();
    let is_known = !lists.is_empty() || !history.is_from_an_earlier_release();
    is_known.then(|| lists.iter().flat_map(|list| list.split_whitespace().map(String::from)).collect())
}

/// `was_in_file` says whether some notes are just what this row held when it was exported or last imported.
pub fn merge(row: &Row, present: &str, said: Option<BTreeSet<String>>, was_in_file: impl Fn(&str) -> bool) -> Merged {
    let (old, new) = (parts(present), parts(row.get("notes")));
    // An export has all of the notes in its one column, so it replaces them, unless they have changed since.
    if row.is_exported() {
        let keeps_others = !present.is_empty() && !was_in_file(present);
        let added = new.iter().filter(|part| old.iter().all(|it| it.text != part.text));
        let notes = if keeps_others { joined(old.iter().chain(added)) } else { row.get("notes").into() };
        return Merged { keeps_others: keeps_others && notes != row.get("notes"), notes, said: None };
    }

    let (columns, stored): (BTreeSet<_>, _) = (row.note_headings().collect(), said.clone().unwrap_or_default());
    let typed = |key: &str| format!("{key}{TYPED}{}", row.layout());
    let was_typed = |part: &&Part| columns.contains("") && stored.contains(&typed(&part.key));
    let others = new.iter().chain(old.iter().filter(was_typed)).map(|part| part.heading);
    let headings: BTreeSet<_> = columns.iter().copied().chain(others).collect();
    // An earlier release took every note with a heading for a sheet's.
    let mut said = said.unwrap_or_else(|| {
        let covered: Vec<_> = old.iter().filter(|part| headings.contains(part.heading)).collect();
        let is_from_the_file = was_in_file(&joined(covered.iter().copied()));
        let headed = old.iter().filter(|part| part.text.contains(": ")).map(|part| format!("{}{GUESSED}", part.key));
        covered.into_iter().filter(|_| is_from_the_file).map(|part| part.key.clone()).chain(headed).collect()
    });
    let (mut kept, mut added): (Vec<_>, Vec<_>) = (old.iter().collect(), Vec::new());
    let (mut loose, mut keeps_others) = (Vec::new(), false);
    for heading in headings {
        let prefix = heading_key(heading);
        let before = said.extract_if(.., |key| key.starts_with(&prefix));
        let before = before.filter(|key| columns.contains(heading) || !key.ends_with(GUESSED));
        let before: BTreeSet<String> =
            before.map(|key| key.chars().take(HEADING_DIGITS + PART_DIGITS).collect()).collect();
        let now: BTreeSet<_> = new.iter().filter(|it| it.heading == heading).map(|it| it.key.clone()).collect();
        if before != now {
            let cell = kept.extract_if(.., |part| part.heading == heading);
            let others: Vec<_> = cell.filter(|part| !before.contains(&part.key) && !now.contains(&part.key)).collect();
            keeps_others |= !others.is_empty();
            // Text with no heading of its own goes first, where it is not taken for the rest of another cell.
            let (headed, bare): (Vec<_>, Vec<_>) = others.into_iter().partition(|part| part.text.contains(": "));
            loose.extend(bare);
            kept.extend(headed);
            added.push(heading);
        }
        said.extend(now.into_iter().map(|key| if columns.contains(heading) { key } else { typed(&key) }));
    }
    let all = kept.into_iter().chain(new.iter().filter(|part| added.contains(&part.heading)));
    let (first, rest): (Vec<_>, Vec<_>) = all.partition(|part| part.heading.is_empty());
    let all: Vec<_> = loose.into_iter().chain(first).chain(rest).collect();
    let texts = |parts: &[&Part]| parts.iter().map(|part| part.text.to_owned()).collect::<BTreeSet<_>>();
    let is_the_same = texts(&all) == texts(&old.iter().collect::<Vec<_>>());
    Merged {
        notes: if is_the_same { present.into() } else { joined(all) },
        keeps_others: keeps_others && !is_the_same,
        said: (said != stored).then(|| vec![Vec::from_iter(said).join(" ")].into()),
    }
}
