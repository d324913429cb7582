//! Which records may read differently than they did, for a host that keeps something derived from all of them.
//!
//! A record changes with an update, but also when one of its texts arrives or leaves, which no update tells. Texts come by
//! many routes, and each ends in a row. So this watches the disk.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, PoisonError};

use floodline_api::Reply;
use floodline_disk::{Disk, DiskError, Table};
use floodline_record::UpdateId;

use crate::Action;
use crate::inventory::SharedKey;
use crate::link::message::Load;

/// They take about 20 MB.
const MAX_TOUCHED: usize = 1_000_000;

/// What has happened since the host last asked.
#[derive(Debug, Default)]
pub struct Touched {
    /// The records that have been written to, and the updates whose texts have been stored or dropped.
    pub ids: BTreeSet<UpdateId>,
    /// Something has been destroyed, perhaps for an erasure that became final some time before.
    pub has_destroyed: bool,
}

/// It notes nothing until it is first asked.
#[derive(Clone, Default)]
pub struct Touches(Arc<Mutex<Option<Touched>>>);

impl Touches {
    /// Nothing if any record may have changed: at the first call, after the store has been opened again, and after
    /// too many changes to list.
    pub fn take(&self) -> Option<Touched> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).replace(Touched::default())
    }

    fn change(&self, change: impl FnOnce(&mut Touched)) {
        let mut touched = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(touched) = &mut *touched {
            change(touched);
        }
        touched.take_if(|touched| touched.ids.len() > MAX_TOUCHED);
    }

    /// The host must show it each action. A device's own write is visible before it is news.
    pub fn note(&self, action: &Action) {
        match action {
            Action::News(updates) => self.change(|touched| touched.ids.extend(updates.iter().map(|it| it.record()))),
            Action::Respond { response, .. } => {
                if let Ok(Reply::Written(written)) = &response.result {
                    self.change(|touched| _ = touched.ids.insert(written.record));
                }
            }
            _ => {}
        }
    }

    /// The disk to open a replica on. It may differ in any way from the last.
    pub fn watch(&self, disk: Box<dyn Disk>) -> Box<dyn Disk> {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = None;
        Box::new(WatchedDisk { disk, touches: self.clone() })
    }

    fn note_row(&self, table: Table, key: &[u8]) {
        let text = || match table {
            Table::BodyIndex => UpdateId::from_key(key),
            _ => match SharedKey::parse(key)? {
                SharedKey::Answer(Load::Body(id)) => Some(id),
                _ => None,
            },
        };
        if matches!(table, Table::BodyIndex | Table::Answers) {
            self.change(|touched| touched.ids.extend(text()));
        }
    }
}

struct WatchedDisk {
    disk: Box<dyn Disk>,
    touches: Touches,
}

#[deny(clippy::missing_trait_methods)]
impl Disk for WatchedDisk {
    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.touches.note_row(table, key);
        self.disk.put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.touches.note_row(table, key);
        self.disk.delete(table, key);
    }

    fn wipe_freed_space(&mut self) {
        self.touches.change(|touched| touched.has_destroyed = true);
        self.disk.wipe_freed_space();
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

    fn commit(&mut self) -> Result<(), DiskError> {
        self.disk.commit()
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
