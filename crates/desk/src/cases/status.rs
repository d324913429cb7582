//! Telling a camp that has only seen or sheltered somebody what has become of them since.
//!
//! The camp is told whenever the person's status differs from the last that it knew: that of its own latest entry, or the
//! last that its staff marked as read. A camp that has a report of the person is told on the family's card instead.

use std::sync::Arc;

use floodline_api::{Edit, EntryId, READ, RecordView};

use super::notices::{Content, Notice, Reader, Signature, camps_of, is_same_camp};
use super::{Case, marks};
use crate::entry::{CHECKED_OUT, Entry, Source};
use crate::fields::{setting, text};
use crate::news::Person;
use crate::presence::PRESENCE_NOTES;

/// Follows `READ`, and is followed by a part of the write's key: a list that holds the status that the writer's camp has read.
const STATUS: &str = "status-";

/// A check-in or a check-out is no news to a camp that has seen somebody alive.
fn gist(status: &str) -> &str {
    match status {
        "sheltered" | "found" | CHECKED_OUT => "alive",
        "unknown" => "missing",
        other => other,
    }
}

/// Whether writing this field can change an entry's status.
pub fn concerns(entry: &EntryId, field: &str) -> bool {
    ["status"].into_iter().chain(PRESENCE_NOTES).any(|name| field == entry.mark(name))
}

/// Whether a device other than the record's maker has written its status.
pub fn is_changed_elsewhere(view: &RecordView) -> bool {
    view.values("status").filter_map(|it| it.by).any(|by| by.writer.device != view.id.writer.device)
}

pub fn marking_as_read(entry: &EntryId, status: &str, key: &str) -> Edit {
    setting(entry.mark(&format!("{READ}{STATUS}{}", &crate::ids::fingerprint([key])[..6])), vec![status])
}

impl Case {
    pub fn changed_status(&self, person: &Person, reader: &Reader) -> Option<Notice> {
        let is_ours = |(entry, view): &&(Entry, Arc<RecordView>)| {
            camps_of(entry, view).iter().flatten().any(|camp| is_same_camp(camp, reader.camp))
        };
        let ours = || self.0.iter().filter(is_ours);
        if ours().any(|(entry, _)| entry.source == Source::Report) {
            return None;
        }
        let (own, _) = ours().min_by_key(|(entry, _)| &entry.id)?;
        let was_written_here = |(_, view): &&(Entry, Arc<RecordView>)| {
            let writers = view.values("status").filter_map(|it| it.by).map(|by| by.writer.device);
            !is_changed_elsewhere(view) || { writers }.all(|device| device == reader.device)
        };
        let written = ours().filter(was_written_here).map(|(entry, _)| (entry.at, entry.status().to_owned()));
        // The case has the latest news first, and the last of equal times is taken.
        let written = Vec::from_iter(written).into_iter().rev();
        let receipts = ours().flat_map(|(entry, view)| marks(view, &entry.id, &format!("{READ}{STATUS}")));
        let receipts = receipts.filter(|(_, it)| it.camp.as_ref().is_some_and(|camp| is_same_camp(camp, reader.camp)));
        let mut receipts = Vec::from_iter(receipts.map(|(_, receipt)| receipt));
        receipts.sort_by_key(|receipt| (receipt.at, receipt.by));
        let read = receipts.last().map(|receipt| (receipt.at, text(&receipt.value[0])));
        let known = written.chain(read).max_by_key(|(at, _)| *at).map(|(_, status)| status);
        if known.is_some_and(|known| gist(&known) == gist(person.status())) {
            return None;
        }
        let latest = &person.latest()[0];
        Some(Notice {
            entry: own.id.clone(),
            content: Content::Status(person.status().into()),
            from: Signature { by: latest.id.record, at: latest.at, ..Signature::default() },
            to: vec![Some(reader.camp.into())],
            reads: Vec::new(),
        })
    }
}
