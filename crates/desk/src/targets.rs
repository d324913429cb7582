//! The record that an edit is for. An id in an address or a form can be any record's, so each edit says what it expects.

use floodline_api::{Kind, RecordId, RecordView};

use crate::device::Device;
use crate::entry::{Entry, EntryId};
use crate::problem::{Outcome, Problem};

pub struct Target {
    record: RecordId,
    /// What the record must be, unless the caller has read it already.
    kinds: Option<&'static [Kind]>,
}

impl Target {
    pub fn supply(record: RecordId) -> Self {
        Self { record, kinds: Some(&[Kind::Supply]) }
    }

    /// A device that cannot read the record can still write to it. If that puts a guest on anything but a roster, no
    /// page takes it for one.
    pub async fn check(self, device: &Device) -> Outcome<RecordId> {
        if let Some(kinds) = self.kinds
            && let Ok(Some(RecordView { kind: Some(kind), .. })) = device.unscreened().read(self.record).await
            && !kinds.contains(&kind)
        {
            return Err(Problem::not_here());
        }
        Ok(self.record)
    }
}

impl From<&EntryId> for Target {
    fn from(entry: &EntryId) -> Self {
        let kinds: &[_] = if entry.guest.is_some() { &[Kind::Roster] } else { &[Kind::Person, Kind::Sighting] };
        Self { record: entry.record, kinds: Some(kinds) }
    }
}

/// Only a record of the right kind gives an entry.
impl From<&Entry> for Target {
    fn from(entry: &Entry) -> Self {
        Self { record: entry.id.record, kinds: None }
    }
}

/// For an edit that has been made from this view, and so suits its kind.
impl From<&RecordView> for Target {
    fn from(view: &RecordView) -> Self {
        Self { record: view.id, kinds: None }
    }
}
