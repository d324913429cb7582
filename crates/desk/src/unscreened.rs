//! Text that an earlier release imported without screening it. It waits as any [`Unread`] text does.
//!
//! An import now says in its own mark that it has screened its row. For an entry whose mark does not say so, the stored text
//! is screened when it is read. So nothing has to be migrated, and old records that arrive later are covered too.

use floodline_api::{EntryId, RecordView};
use serde_json::Value;

use crate::entry::NOTES;
use crate::exchange::{IMPORTED, is_understood_as_stored};
use crate::fields::text;
use crate::imported::DIGESTS;
use crate::presence::PRESENCE_NOTES;
use crate::unread::{Unread, Wait};

/// The code by which staff clear all such text, as if it had come in one import.
pub const EARLIER: &str = "earlier";
/// The value of an import's mark, or the last item of it, if the import screened its text.
pub const SCREENED: &str = "s";
/// The notes whose cells every release has read and acted on.
const READ_NOTES: [&str; 3] = ["notes/born", "notes/do not disclose", "notes/consent"];

/// The entry that this field shows to have been imported with no screening, if it does.
pub fn entry_marked_by(view: &RecordView, field: &str) -> Option<EntryId> {
    let id = (field == DIGESTS || field.contains(IMPORTED)).then(|| EntryId::owning(view.id, field))?;
    let name = field.strip_prefix(&id.mark(""))?;
    let is_old = |mark: &Value| match mark {
        Value::Array(list) => {
            list.first().is_some_and(Value::is_string) && list.last().is_some_and(|it| it != SCREENED)
        }
        // A list of people has its marks under a digest of each row's details.
        Value::Bool(true) => id.guest.is_none() && name.rsplit('/').next().is_some_and(is_hex),
        _ => false,
    };
    let is_a_mark = name == DIGESTS || name.starts_with(IMPORTED);
    (is_a_mark && view.values(field).any(|mark| is_old(&mark.value))).then_some(id)
}

fn is_hex(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

fn holds_free_text(name: &str) -> bool {
    let is_read = READ_NOTES.contains(&name) || PRESENCE_NOTES.iter().any(|note| name.starts_with(note));
    matches!(name, "text" | "description" | "place" | "contact") || (name.starts_with(NOTES) && !is_read)
}

/// What an entry says that nobody has screened, and that is not understood.
pub fn text_of(view: &RecordView, id: &EntryId) -> Option<Unread> {
    let own = id.mark("");
    let fields = || view.fields.range(own.clone()..).map(|it| it.0).take_while(|field| field.starts_with(&own));
    if id.guest.is_none() && view.kind == Some(floodline_api::Kind::Roster) {
        return None;
    }
    fields().find(|field| entry_marked_by(view, field).is_some())?;
    let wait = if view.fields.contains_key(DIGESTS) { Wait::Prose } else { Wait::Text };
    if view.pending.iter().any(|field| field.strip_prefix(&own).is_some_and(holds_free_text)) {
        return Some(Unread::earlier(id, wait, Vec::new()));
    }
    let mut texts = Vec::new();
    for (field, name) in fields().map(|field| (field, &field[own.len()..])) {
        if holds_free_text(name) || name == "name" {
            texts.extend(view.values(field).map(|it| (name, text(&it.value))));
        }
    }
    for guest in id.guest_field().iter().flat_map(|field| view.values(field)) {
        texts.extend(["name", "bed"].map(|part| (part, text(&guest.value[part]))));
        texts.extend(view.values("place").map(|place| ("place", text(&place.value))));
    }
    // A desk's PFIF export gives each place with its camp, as "Clinic (North)".
    let is_read = |name, text: &str| {
        wait == Wait::Prose && name == "place" && is_understood_as_stored(name, &text.replace(['(', ')'], ""))
    };
    texts.retain(|(name, text)| !is_read(*name, text) && !text.is_empty() && !is_understood_as_stored(name, text));
    (!texts.is_empty()).then(|| Unread::earlier(id, wait, texts))
}
