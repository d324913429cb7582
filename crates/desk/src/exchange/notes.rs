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
const KEY_DIGITS: usize = HEADING_DIGITS + PART_DIGITS;
/// It follows the key of a part that was typed in the column of notes itself.
/// After it comes the layout of that sheet, since a sheet with other columns has a column of notes of its own.
const TYPED: char = 'n';
/// It follows the key of a part from before the upgrade, which may be any sheet's or the desk's. The key of a part with
/// no heading means the same if it has no layout.
const GUESSED: char = 'g';
/// The heading that such a part is given when a sheet would replace it.
const EARLIER: &str = "earlier";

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
#[derive(Default)]
pub struct Merged {
    pub notes: String,
    /// A sheet's row takes away some note that it once brought.
    pub replaces: bool,
    /// The notes with no heading that the row's blank cell leaves, since a sheet with other columns brought them.
    pub not_cleared: String,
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
        return Merged { keeps_others: keeps_others && notes != row.get("notes"), notes, ..Merged::default() };
    }

    let (columns, stored): (BTreeSet<_>, _) = (row.note_headings().collect(), said.clone().unwrap_or_default());
    let typed_in = |layout: String| format!("{TYPED}{layout}");
    let (layout, former) = (typed_in(row.layout()), row.former_layouts().map(typed_in));
    let was_typed = |part: &&Part| columns.contains("") && stored.contains(&format!("{}{layout}", part.key));
    let others = new.iter().chain(old.iter().filter(was_typed)).map(|part| part.heading);
    let headings: BTreeSet<_> = columns.iter().copied().chain(others).collect();
    let mut said = said.unwrap_or_else(|| guess(&old, &headings, was_in_file));
    let (mut kept, mut added): (Vec<_>, Vec<_>) = (old.iter().collect(), Vec::new());
    let (mut loose, mut earlier, mut merged) = (Vec::new(), Vec::new(), Merged::default());
    for heading in headings {
        let (prefix, is_plain) = (heading_key(heading), heading.is_empty());
        let now: BTreeSet<_> = new.iter().filter(|it| it.heading == heading).map(|it| it.key.clone()).collect();
        let is_cleared = now.is_empty() && columns.contains(heading);
        let is_guessed = |key: &String| key.ends_with(GUESSED) || (is_plain && key.len() == KEY_DIGITS);
        let mut take = |wanted: &dyn Fn(&String) -> bool| -> BTreeSet<String> {
            let keys = said.extract_if(.., |key| key.starts_with(&prefix) && wanted(key));
            keys.map(|key| key.chars().take(KEY_DIGITS).collect()).collect()
        };
        let mut before = take(&|key| !is_guessed(key) && (!is_plain || key.ends_with(&layout)));
        let mut guessed = take(&|key| is_guessed(key) && (is_cleared || !now.is_empty()));
        // A sheet that has gained dates or ids may be the one that brought a note, or another.
        let may_be_its_own = |key: &String| former.iter().any(|it| key.ends_with(it));
        if is_plain && !now.is_empty() && before.is_empty() {
            guessed.extend(take(&|key| may_be_its_own(key) && now.iter().all(|it| !key.starts_with(it))));
        }
        before.extend(guessed.intersection(&now).cloned());
        // Keys are short, so a changed cell can have the key that it had before.
        let is_repeated = |part: &Part| new.iter().any(|it| it.key == part.key && it.text == part.text);
        let has_lookalike = old.iter().any(|part| now.contains(&part.key) && !is_repeated(part));
        if before != now || has_lookalike || (is_cleared && !guessed.is_empty()) {
            for part in kept.extract_if(.., |part| part.heading == heading).collect::<Vec<_>>() {
                match () {
                    _ if is_repeated(part) => continue,
                    _ if before.contains(&part.key) => {
                        merged.replaces = true;
                        continue;
                    }
                    _ if guessed.contains(&part.key) => earlier.push(format!("{EARLIER}: {}", part.text)),
                    _ if part.text.contains(": ") => kept.push(part),
                    // Text with no heading of its own goes first, where it is not taken for the rest of another cell.
                    _ => loose.push(part),
                }
                merged.keeps_others = true;
            }
            added.push(heading);
        } else if is_plain && now.is_empty() {
            let is_a_sheets = |part: &&Part| part.heading.is_empty() && said.iter().any(|it| it.starts_with(&part.key));
            merged.not_cleared = joined(old.iter().filter(is_a_sheets));
        }
        let is_typed = is_plain || !columns.contains(heading);
        said.extend(now.into_iter().map(|key| if is_typed { key + &layout } else { key }));
    }
    let all = kept.into_iter().chain(new.iter().filter(|part| added.contains(&part.heading)));
    let (first, rest): (Vec<_>, Vec<_>) = all.partition(|part| part.heading.is_empty());
    let first = loose.into_iter().chain(first).map(|part| part.text);
    let all: Vec<_> = first.chain(earlier.iter().map(String::as_str)).chain(rest.iter().map(|it| it.text)).collect();
    let is_the_same = BTreeSet::from_iter(&all) == old.iter().map(|part| &part.text).collect();
    merged.notes = if is_the_same { present.into() } else { all.join("; ") };
    merged.keeps_others &= !is_the_same;
    merged.said = (said != stored).then(|| vec![Vec::from_iter(said).join(" ")].into());
    merged
}

/// The keys for notes that an earlier release imported. It kept only a digest of the last row's notes, which shows that
/// those were a sheet's. Any other note with a heading may be a sheet's or the desk's.
fn guess(old: &[Part], headings: &BTreeSet<&str>, was_in_file: impl Fn(&str) -> bool) -> BTreeSet<String> {
    let covered = old.iter().filter(|part| headings.contains(part.heading)).collect();
    let cells = old.chunk_by(|one, next| one.heading == next.heading).map(Vec::from_iter);
    let mut rows = [covered, Vec::from_iter(old)].into_iter().chain(cells);
    let last_row = rows.find(|parts| was_in_file(&joined(parts.iter().copied()))).unwrap_or_default();
    let mut keys: BTreeSet<_> = last_row.iter().map(|part| part.key.clone()).collect();
    let others = old.iter().filter(|part| !part.heading.is_empty() && !keys.contains(&part.key));
    keys.extend(others.map(|part| format!("{}{GUESSED}", part.key)).collect::<Vec<_>>());
    keys
}
