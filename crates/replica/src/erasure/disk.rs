//! The one place where erased texts are destroyed: every row passes through it on its way to the disk.
//!
//! So no peer, drive, repair or old backup can store such a text again, whichever part of the replica takes it in. A text
//! that is pledged becomes a *tombstone*, an empty body that stands in its place. The write keeps its signature, its
//! position and its receipts, and the other texts of its bundle are untouched. A copy that nobody counts on is dropped.

use floodline_api::MESSAGE;
use floodline_disk::{Disk, DiskError, Table};
use floodline_membership::condemned::{Condemned, SharedCondemned};
use floodline_record::{Body, Record, RecordId, Update, UpdateId};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::bodies::{Bundle, addenda, claimed_update};
use crate::custody::copies::SecondCopies;
use crate::hub::Waiting;
use crate::inventory::{CopyKind, SharedKey};
use crate::link::message::Load;
use crate::log::{Entry, Handed, Write};
use crate::member::{Cache, Pinning};
use crate::storage::rows::{decode, encode};
use crate::storage::stored_write::StoredWrite;

/// What is stored in place of a row.
pub(super) enum Remains {
    Row(Vec<u8>),
    Nothing,
}

fn rewritten<T: Serialize + DeserializeOwned>(row: &[u8], change: impl FnOnce(&mut T) -> bool) -> Option<Remains> {
    let mut value = decode(row)?;
    change(&mut value).then(|| Remains::Row(encode(&value)))
}

fn entomb(condemned: &Condemned, write: &mut Write) -> bool {
    let is_due = write.body.as_ref().is_some_and(|it| !it.is_tombstone()) && condemned.takes_text_of(&write.update);
    if is_due {
        write.body = Some(Body::TOMBSTONE);
    }
    is_due
}

/// A text that travels with its writer's proof says whose it is, even to a device that lacks its summary.
fn takes_sent_text(condemned: &Condemned, id: UpdateId, claimed: Option<Update>) -> bool {
    condemned.takes_text(id) || claimed.is_some_and(|update| condemned.takes_text_of(&update))
}

fn remains_of_copy(condemned: &Condemned, kind: CopyKind, key: &[u8], row: &[u8]) -> Option<Remains> {
    let entomb_handed = |handed: &mut Handed| entomb(condemned, &mut handed.write);
    match kind {
        CopyKind::OwnWrite => StoredWrite::rewritten(row, entomb_handed).map(Remains::Row),
        CopyKind::WriteInTransit => rewritten(row, entomb_handed),
        CopyKind::SecondCopy => SecondCopies::rewritten(row, entomb_handed).map(Remains::Row),
        CopyKind::WaitingWrite => Waiting::rewritten(row, entomb_handed).map(Remains::Row),
        CopyKind::LooseEntry => rewritten(row, |entry: &mut Entry| entomb(condemned, &mut entry.write)),
        CopyKind::Bundle | CopyKind::BundleInTransit => {
            rewritten(row, |bundle: &mut Bundle| bundle.entomb(|id| condemned.takes_text(id)))
        }
        CopyKind::Text => {
            let Some(Load::Body(id)) = decode(key) else { return None };
            takes_sent_text(condemned, id, claimed_update(row)).then_some(Remains::Nothing)
        }
        // Their writers have signed these summaries, and later writes depend on them.
        CopyKind::Segment | CopyKind::SegmentInTransit => None,
    }
}

/// Nothing if the row has nothing of an erased person's.
pub(super) fn remains(condemned: &Condemned, table: Table, key: &[u8], row: &[u8]) -> Option<Remains> {
    if let Some(kind) = CopyKind::of_row(table, key) {
        return remains_of_copy(condemned, kind, key, row);
    }
    let record = || RecordId::from_key(key).filter(|&record| condemned.touches(record));
    match table {
        Table::Cache => {
            // Any record may have a copy of a message from an erased person's page.
            let has_a_message = || row.windows(MESSAGE.len()).any(|bytes| bytes == MESSAGE.as_bytes());
            let id = record().or_else(|| RecordId::from_key(key).filter(|_| has_a_message()))?;
            rewritten(row, |(_, copy): &mut (Pinning, Record)| condemned.strip(id, copy))
        }
        Table::CacheJournal => Cache::page_with(row, |update| condemned.stripped(update)).map(Remains::Row),
        Table::CacheBodies => {
            let text = UpdateId::from_key(key.get(12..)?).filter(|_| key.len() == 24);
            let record = record()?;
            (condemned.takes_record(record) || text.is_some_and(|id| condemned.takes_text(id)))
                .then_some(Remains::Nothing)
        }
        Table::Answers => {
            let is_an_addendum = matches!(SharedKey::parse(key)?, SharedKey::Addendum(_));
            (is_an_addendum && addenda::texts_in(row).any(|(id, update)| takes_sent_text(condemned, id, update)))
                .then_some(Remains::Nothing)
        }
        // The index strips each update that it takes in.
        Table::Records | Table::Names => None,
        // These are copies, and were dealt with above.
        Table::Outbox | Table::Waiting | Table::Loose | Table::Segments | Table::Bundles => None,
        // Parity is made from rows as they are stored.
        Table::Parity => None,
        Table::State | Table::Retries | Table::Items | Table::Manifest | Table::BodyIndex => None,
        Table::Notices | Table::Pasts | Table::Desk => None,
    }
}

pub(crate) struct ErasingDisk {
    disk: Box<dyn Disk>,
    condemned: SharedCondemned,
    /// Its progress when it was last saved. A disk that takes no writes has none.
    saved: Option<(usize, usize, bool)>,
}

impl ErasingDisk {
    pub fn over(disk: Box<dyn Disk>, condemned: &SharedCondemned, is_read_only: bool) -> Box<dyn Disk> {
        Box::new(Self { disk, condemned: condemned.clone(), saved: (!is_read_only).then(|| condemned.progress()) })
    }
}

impl Disk for ErasingDisk {
    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        let remains =
            Some(self.condemned.get()).filter(|it| !it.is_empty()).and_then(|it| remains(&it, table, key, value));
        match remains {
            None => self.disk.put(table, key, value),
            Some(Remains::Row(row)) => self.disk.put(table, key, &row),
            Some(Remains::Nothing) => self.disk.delete(table, key),
        }
    }

    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        self.disk.get(table, key)
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.disk.scan(table, from, visit);
    }

    fn report_undecodable(&self, table: Table, key: &[u8]) {
        self.disk.report_undecodable(table, key);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.disk.delete(table, key);
    }

    /// What is condemned is derived from notices and summaries, so it is saved in the same commit as they are.
    fn commit(&mut self) -> Result<(), DiskError> {
        let progress = self.condemned.progress();
        if self.saved.as_mut().is_some_and(|saved| std::mem::replace(saved, progress) != progress) {
            self.condemned.get().save(&mut *self.disk);
        }
        self.disk.commit()
    }

    fn wipe_freed_space(&mut self) {
        self.disk.wipe_freed_space();
    }

    fn bytes(&self, table: Table) -> u64 {
        self.disk.bytes(table)
    }

    fn capacity(&self) -> u64 {
        self.disk.capacity()
    }

    fn room(&self) -> u64 {
        self.disk.room()
    }
}
