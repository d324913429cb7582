//! The sighting that keeps the [`Facts`] of a row that is left out, if no entry has the row's name yet.
//!
//! It has no status and no place, and covers whoever is entered under that name later. It names its row by keys, so that
//! it can be withdrawn once the row has been imported after all.

use std::collections::BTreeSet;

use floodline_api::{Create, Edit, EntryId, Kind, MAX_LINKS_ASKED, RecordId, Request, SAME};
use floodline_sheets::{Row, comparable};
use serde_json::Value;

use super::left_out::Facts;
use super::plan::Fields;
use super::rows;
use crate::device::Device;
use crate::entry::{EXPIRES, Entry, rfc_3339};
use crate::exchange::BATCH;
use crate::ids::fingerprint;
use crate::problem::Outcome;
use crate::unread::{Clearing, Unread};

/// Names a row by its cells, which stay the same when a question about the file is answered.
pub fn key_of_cells(row: Row) -> EntryId {
    EntryId::imported_as(&fingerprint(["left out", &format!("{:?}", rows::source(row))]))
}

/// Names a row by its person and its unread text, which stay the same when another cell is mended. The mended row then
/// waits for that text by itself.
pub fn key_of_text(row: Row, unread: &Unread) -> Option<EntryId> {
    let name = comparable(&rows::name(row).ok().filter(|_| !unread.texts.is_empty())?);
    Some(EntryId::imported_as(&fingerprint(["left out", &name, unread.digest()])))
}

pub fn create(facts: &Facts, marks: Fields) -> Request {
    let texts = [("name", &facts.name), ("age", &facts.age), ("sex", &facts.sex), ("text", &say!("exchange.stand_in"))];
    let texts = texts.map(|(field, text)| (field, Value::from(text.as_str()))).into_iter().filter(|it| it.1 != "");
    let fields = texts.chain(facts.mark().into_iter().filter(|_| facts.withholds)).map(|it| (it.0.into(), it.1));
    let links = facts.person.iter().chain(&facts.row_keys).map(|other| (format!("{SAME}{other}"), true.into()));
    let fields = fields.chain(marks).chain(links).collect();
    Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: None })
}

/// Ends the wait of the stand-ins for rows that have now been imported, and hides those that keep no mark.
pub async fn withdraw(device: &Device, row_keys: Vec<EntryId>) -> Outcome<()> {
    let mut records = BTreeSet::<RecordId>::new();
    for keys in row_keys.chunks(MAX_LINKS_ASKED) {
        records.extend(device.links(keys.to_vec()).await?.pairs.iter().map(|(_, entry)| entry.record));
    }
    let (mut edits, everything) = (Vec::new(), Clearing { all: true, ..Clearing::default() });
    for id in records.into_iter().map(EntryId::from) {
        let Some(view) = device.read(id.record).await? else { continue };
        let waiting = Unread::all_of(&view, &id);
        let marks = |unread: &Unread| unread.marks(&id, Some(&view), &everything).0;
        let mut set = Fields::from_iter(waiting.iter().flat_map(marks));
        // Another row may have been left out under this name since, and its wait must go on.
        if waiting.len() > 1 || set.is_empty() {
            continue;
        }
        if Entry::new(id.clone(), &view, device.now()).is_some_and(|it| !it.is_withheld() && !it.has_news()) {
            set.insert(EXPIRES.into(), rfc_3339(0).into());
        }
        edits.push(Request::Edit(id.record, Edit { set, seen: Some(Vec::new()), ..Edit::default() }));
    }
    for batch in edits.chunks(BATCH) {
        device.write_all(batch.to_vec()).await.into_iter().collect::<Outcome<Vec<_>>>()?;
    }
    Ok(())
}
