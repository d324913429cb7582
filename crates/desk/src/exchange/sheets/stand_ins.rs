//! The sighting that keeps the [`Facts`] of a row that is left out, if no entry has the row's name yet.
//!
//! It has no status and no place, and covers whoever is entered under that name later. It names its row by keys, so that
//! it can be withdrawn once the row has been imported after all.

use std::collections::BTreeSet;

use floodline_api::{Create, Edit, EntryId, IMPORT_KEY, Kind, MAX_LINKS_ASKED, RecordId, RecordView, Request, SAME};
use floodline_sheets::{Row, comparable};
use serde_json::Value;

use super::left_out::Facts;
use super::plan::Fields;
use super::rows;
use crate::device::Device;
use crate::entry::Entry;
use crate::exchange::BATCH;
use crate::ids::fingerprint;
use crate::problem::Outcome;
use crate::unread::{Clearing, Unread};

/// The digest of the unread text that a stand-in was made for.
const WAITS_FOR: &str = "imported/waits";
const WITHDRAWN: &str = "imported/withdrawn";

/// Names a row by its cells, which stay the same when a question about the file is answered.
pub fn key_of_cells(row: Row) -> EntryId {
    EntryId::imported_as(&import_key(rows::source(row)))
}

/// A stand-in has this as its import key, so that erasing it keeps the same row out.
fn import_key(source: [u32; 2]) -> String {
    fingerprint(["left out", &format!("{source:?}")])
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
    let own = [(IMPORT_KEY, import_key(facts.source)), (WAITS_FOR, facts.unread().digest().into())];
    let own = own.into_iter().filter(|_| !facts.row_keys.is_empty()).map(|(field, text)| (field.into(), text.into()));
    let fields = fields.chain(marks).chain(links).chain(own).collect();
    Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: None })
}

/// Whether a record is a stand-in that has been withdrawn, and has come to hold nothing else. Searches leave it out.
/// This is worked out on reading, since another desk may have put a death on it before hearing of the withdrawal.
pub fn is_spent(view: &RecordView, now: i64) -> bool {
    let is_empty =
        |entry: Entry| !entry.is_withheld() && !entry.has_news() && entry.links.keys().all(EntryId::is_a_key);
    view.fields.contains_key(WITHDRAWN)
        && Unread::all_of(view, &view.id.into()).is_empty()
        && Entry::new(view.id.into(), view, now).is_some_and(is_empty)
}

/// Ends the wait that each stand-in was made for, now that its row has been imported. Any other row's wait goes on.
pub async fn withdraw(device: &Device, row_keys: Vec<EntryId>) -> Outcome<()> {
    let mut records = BTreeSet::<RecordId>::new();
    for keys in row_keys.chunks(MAX_LINKS_ASKED) {
        records.extend(device.links(keys.to_vec()).await?.pairs.iter().map(|(_, entry)| entry.record));
    }
    let (mut edits, everything) = (Vec::new(), Clearing { all: true, ..Clearing::default() });
    for id in records.into_iter().map(EntryId::from) {
        let Some(view) = device.read(id.record).await?.filter(|it| !it.fields.contains_key(WITHDRAWN)) else {
            continue;
        };
        let own = Unread::all_of(&view, &id)
            .into_iter()
            .filter(|it| view.value(WAITS_FOR).is_some_and(|own| own == it.digest()));
        let mut set = Fields::from_iter(own.flat_map(|unread| unread.marks(&id, Some(&view), &everything).0));
        set.insert(WITHDRAWN.into(), true.into());
        edits.push(Request::Edit(id.record, Edit { set, seen: Some(Vec::new()), ..Edit::default() }));
    }
    for batch in edits.chunks(BATCH) {
        device.write_all(batch.to_vec()).await.into_iter().collect::<Outcome<Vec<_>>>()?;
    }
    Ok(())
}
