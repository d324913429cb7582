//! What a device remembers of the neighbours' copies that it has shown.

use std::collections::{BTreeSet, VecDeque};

use floodline_api::Reply;
use floodline_disk::{Disk, Table};
use floodline_record::{Record, RecordId};
use serde::{Deserialize, Serialize};

use crate::Replica;
use crate::link::message::Answer;
use crate::member::Grip;
use crate::rows::{Rows, fingerprint};

/// The most fields in all glimpses together. The latest is kept whatever its size.
const MAX_FIELDS: usize = 512;
const SHOWN: &[u8] = b"shown ";
const SHOWN_COUNT: &[u8] = b"shown";

type Glimpse = (RecordId, Record);

/// The copies shown last, the latest first. They say what an edit replaces, if the pocket has no loan of its record.
#[derive(Default)]
pub(super) struct Glimpses(VecDeque<Glimpse>);

impl Glimpses {
    fn add(&mut self, glimpse: Glimpse) {
        self.take(glimpse.0);
        self.0.push_front(glimpse);
        let mut fields = 0;
        self.0.retain(|(_, record)| {
            let fits = fields < MAX_FIELDS;
            fields += 1 + record.fields.len();
            fits
        });
    }

    pub fn take(&mut self, id: RecordId) -> Option<Record> {
        self.0.remove(self.0.iter().position(|(other, _)| *other == id)?).map(|(_, record)| record)
    }
}

/// Every record that this device has ever shown without keeping it, as fingerprints in 256 rows.
/// A row that is full counts as having all of its records, which errs towards "unavailable here".
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Shown {
    pub count: u32,
    /// An earlier disk had rows that this one lacks, so any record may have been shown.
    incomplete: bool,
}

impl Shown {
    pub fn open(disk: &dyn Disk) -> Self {
        disk.load(Table::State, SHOWN_COUNT).unwrap_or_default()
    }

    /// The row's key and contents, unless they stand for the record already.
    fn row_without(disk: &dyn Disk, id: RecordId) -> Option<(Vec<u8>, Vec<[u8; 4]>)> {
        let [row, a, b, c, d, ..] = fingerprint(&id);
        let key = [SHOWN, &[row]].concat();
        let mut marks: Vec<[u8; 4]> = disk.load(Table::State, &key).unwrap_or_default();
        let most = (disk.capacity() >> 17).max(4) as usize;
        (marks.len() < most && !marks.contains(&[a, b, c, d])).then(|| {
            marks.push([a, b, c, d]);
            (key, marks)
        })
    }

    pub fn has(disk: &dyn Disk, id: RecordId) -> bool {
        Self::row_without(disk, id).is_none()
    }

    pub fn may_have(&self, disk: &dyn Disk, id: RecordId) -> bool {
        self.incomplete || Self::has(disk, id)
    }

    pub fn note_incomplete(&mut self, disk: &mut dyn Disk) {
        if !std::mem::replace(&mut self.incomplete, true) {
            disk.save(Table::State, SHOWN_COUNT, self);
        }
    }

    pub fn add(&mut self, disk: &mut dyn Disk, id: RecordId) {
        if let Some((key, marks)) = Self::row_without(disk, id) {
            self.count += 1;
            disk.save(Table::State, &key, &marks);
            disk.save(Table::State, SHOWN_COUNT, self);
        }
    }
}

impl Replica {
    /// The copies in a hub's answer, of records that the pocket does not keep.
    pub(super) fn glimpses_in(&self, answer: &Answer) -> Vec<Glimpse> {
        let unkept = answer.copies().into_iter().filter(|(id, ..)| self.has_pocket() && !self.keeps(*id));
        unkept.map(|(id, record, _)| (id, record.clone())).collect()
    }

    pub(super) fn note_shown(&mut self, mut glimpses: Vec<Glimpse>, reply: &Reply) {
        let shown: BTreeSet<_> = match reply {
            Reply::Reading(reading) => reading.view().map(|view| view.id).into_iter().collect(),
            Reply::Found(found) => found.hits.iter().filter_map(|hit| Some(hit.summary.as_ref()?.id)).collect(),
            Reply::Listing(listing) => listing.records.iter().map(|view| view.id).collect(),
            _ => return,
        };
        glimpses.retain(|(id, _)| shown.contains(id));
        let lent = shown.into_iter().filter(|&id| self.pocket.grip(id) == Some(Grip::Lent));
        for id in lent.chain(glimpses.iter().map(|&(id, _)| id)) {
            self.shown.add(&mut *self.disk, id);
        }
        glimpses.into_iter().for_each(|glimpse| self.clients.glimpses.add(glimpse));
    }
}
