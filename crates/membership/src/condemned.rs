//! What final erasures destroy: the one rule for which fields, and which texts, are an erased person's.

use std::collections::BTreeSet;
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use floodline_api::{EntryId, IMPORT_KEY, WITHHELD};
use floodline_context::rows::Rows;
use floodline_disk::{Disk, Table};
use floodline_record::{
    AGAIN, Action, Change, Field, Record, RecordId, Slot, Update, UpdateId, departed_guest, is_note,
};
use serde::{Deserialize, Serialize};

const KEY: &[u8] = b"condemned";

/// Whether an erased entry keeps this field, if its value is short. These say which entries are the person's, and whom a
/// mark of "do not disclose" covers. Without them an erasure would change what is shown of other people.
fn outlasts_erasure(record: RecordId, field: &str) -> bool {
    EntryId::with_mark(record, field, WITHHELD).is_some()
        || EntryId::linked_by(record, field).is_some()
        || [IMPORT_KEY, "age", "sex"].contains(&field)
}

/// It only grows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Condemned {
    entries: BTreeSet<EntryId>,
    /// The edits that are known to have only those entries' texts. A bundle names a text by its update's id alone.
    edits: BTreeSet<UpdateId>,
    /// No row of this disk has any of them.
    is_destroyed: bool,
}

impl Condemned {
    pub fn load(disk: &dyn Disk) -> Self {
        disk.load(Table::State, KEY).unwrap_or_default()
    }

    pub fn save(&self, disk: &mut dyn Disk) {
        disk.save(Table::State, KEY, self);
    }

    /// Keeps it through a repair, which may have lost the notices that it came from. The rows are then swept again.
    pub fn salvage(self, disk: &mut dyn Disk) {
        if !self.is_empty() {
            Self { is_destroyed: false, ..self }.save(disk);
        }
    }

    pub(crate) fn guests_of(&self, roster: RecordId) -> impl Iterator<Item = &EntryId> {
        let entries = self.entries.range(EntryId::from(roster)..).take_while(move |entry| entry.record == roster);
        entries.filter(|entry| entry.guest.is_some())
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn entries(&self) -> impl Iterator<Item = &EntryId> {
        self.entries.iter()
    }

    pub fn records(&self) -> BTreeSet<RecordId> {
        self.entries.iter().map(|entry| entry.record).collect()
    }

    /// Whether the record is an erased person's, or a roster with an erased guest.
    pub fn touches(&self, record: RecordId) -> bool {
        self.entries.range(EntryId::from(record)..).next().is_some_and(|entry| entry.record == record)
    }

    pub fn takes(&self, entry: &EntryId) -> bool {
        self.entries.contains(entry) || self.takes_record(entry.record)
    }

    pub fn takes_record(&self, record: RecordId) -> bool {
        self.entries.contains(&record.into())
    }

    /// The merge's own bookkeeping stays, so that a roster's other guests go on merging as they do on every other device.
    pub fn takes_field(&self, record: RecordId, field: &str) -> bool {
        let field = departed_guest(field).unwrap_or(field);
        self.touches(record)
            && !(is_note(field) || field.starts_with(AGAIN))
            && self.takes(&EntryId::owning(record, field))
    }

    /// Whether an index or a cache loses a field that has only short values. A message goes with the entry from whose page
    /// it was sent, wherever its copies are.
    fn strips_short(&self, record: RecordId, field: &str) -> bool {
        let is_theirs =
            || self.touches(record) && EntryId::possible_owners(record, field).skip(1).any(|it| self.takes(&it));
        ((self.takes_field(record, field) || is_theirs()) && !outlasts_erasure(record, field))
            || EntryId::sending(field).is_some_and(|subject| self.takes(&subject))
    }

    /// A text has one digest for all its values. So one that also has another guest's value cannot be destroyed.
    pub fn takes_text_of(&self, update: &Update) -> bool {
        let record = update.record();
        let mut long = update.changes.iter().filter(|change| matches!(change.action, Action::SetLong(_)));
        update.body.is_some()
            && self.touches(record)
            && (self.takes_record(record) || long.all(|change| self.takes_field(record, &change.field)))
    }

    /// As far as the summaries that have been noted tell. A create's id is its record's, and needs no summary.
    pub fn takes_text(&self, id: UpdateId) -> bool {
        self.takes_record(id) || self.edits.contains(&id)
    }

    /// The edits and the creates whose texts are destroyed.
    pub fn texts(&self) -> impl Iterator<Item = UpdateId> {
        let creates = self.entries.iter().filter(|entry| entry.guest.is_none()).map(|entry| entry.record);
        self.edits.iter().copied().chain(creates)
    }

    /// The update as an index or a cache may have it, unless that is all of it.
    pub fn stripped(&self, update: &Update) -> Option<Update> {
        let record = update.record();
        let is_stripped = |change: &Change| match change.action {
            Action::SetLong(_) => self.takes_field(record, &change.field),
            _ => self.strips_short(record, &change.field),
        };
        if self.is_empty() || !update.changes.iter().any(is_stripped) {
            return None;
        }
        let mut stripped = update.clone();
        let has_others_texts = !self.takes_text_of(update);
        stripped.changes.retain_mut(|change| {
            !is_stripped(change)
                || match &mut change.action {
                    // A long value is found by its number in the text, so those of other guests must keep theirs.
                    Action::SetLong(headline) if has_others_texts => {
                        *headline = None;
                        true
                    }
                    _ => false,
                }
        });
        Some(stripped).filter(|stripped| stripped != update)
    }

    /// Returns whether the record had anything to lose.
    pub fn strip(&self, id: RecordId, record: &mut Record) -> bool {
        let is_stripped = |name: &str, field: &Field| {
            let is_long = field.values.iter().any(|value| matches!(value.slot, Slot::Long { .. }));
            self.strips_short(id, name) || (is_long && self.takes_field(id, name))
        };
        let fields = record.fields.iter().filter(|(name, field)| !self.is_empty() && is_stripped(name, field));
        let stripped = BTreeSet::from_iter(fields.map(|(name, _)| name.to_string()));
        record.abridge(|field| !stripped.contains(field));
        !stripped.is_empty()
    }
}

/// One device's [`Condemned`], which its disk and its checks of signed copies share.
#[derive(Clone, Default)]
pub struct SharedCondemned(Arc<RwLock<Condemned>>);

impl SharedCondemned {
    pub fn open(disk: &dyn Disk) -> Self {
        Self(Arc::new(RwLock::new(Condemned::load(disk))))
    }

    pub fn get(&self) -> RwLockReadGuard<'_, Condemned> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn change(&self) -> RwLockWriteGuard<'_, Condemned> {
        self.0.write().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn add(&self, entry: &EntryId) {
        let condemned = &mut *self.change();
        condemned.is_destroyed &= !condemned.entries.insert(entry.clone());
    }

    /// Learns from genuine summaries which edits' texts are destroyed. Returns whether any is new.
    pub fn note<'a>(&self, updates: impl IntoIterator<Item = &'a Update>) -> bool {
        let condemned = &mut *self.change();
        let before = condemned.edits.len();
        for update in updates.into_iter().take(if condemned.is_empty() { 0 } else { usize::MAX }) {
            if condemned.takes_text_of(update) && !condemned.takes_text(update.id) {
                condemned.edits.insert(update.id);
                condemned.is_destroyed = false;
            }
        }
        condemned.edits.len() > before
    }

    /// How many entries and edits there are, and whether the entries have been destroyed on this disk.
    pub fn progress(&self) -> (usize, usize, bool) {
        let condemned = self.get();
        (condemned.entries.len(), condemned.edits.len(), condemned.is_destroyed || condemned.is_empty())
    }

    pub fn note_destroyed(&self) {
        self.change().is_destroyed = true;
    }
}
