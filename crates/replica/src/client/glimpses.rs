//! What a device remembers of the neighbours' copies that it has shown, and does not keep.

use std::collections::VecDeque;

use floodline_api::{Reading, Reply};
use floodline_disk::{Disk, Table};
use floodline_record::{Record, RecordId};
use serde::{Deserialize, Serialize};

use crate::Replica;
use crate::hub::GLIMPSES;
use crate::link::message::Answer;
use crate::member::Grip;
use crate::room::Use;
use crate::rows::{Rows, encode, fingerprint};

/// The most fields in all glimpses together. The latest is kept whatever its size.
const MAX_FIELDS: usize = 512;
const SHOWN: &[u8] = b"shown ";
const SHOWN_COUNT: &[u8] = b"shown";

#[derive(Clone)]
pub(super) struct Glimpse {
    id: RecordId,
    pub record: Record,
    /// The total of the pocket's vector when it came. None if it is only a search's headline.
    exact_at: Option<u64>,
}

/// The copies shown last, the latest first. An edit usually follows a read, and the hub may be gone by then.
#[derive(Default)]
pub(super) struct Glimpses(VecDeque<Glimpse>);

impl Glimpses {
    fn add(&mut self, glimpse: Glimpse) {
        self.take(glimpse.id);
        self.0.push_front(glimpse);
        let mut fields = 0;
        self.0.retain(|glimpse| {
            let fits = fields < MAX_FIELDS;
            fields += 1 + glimpse.record.fields.len();
            fits
        });
    }

    pub fn take(&mut self, id: RecordId) -> Option<Glimpse> {
        self.0.remove(self.0.iter().position(|glimpse| glimpse.id == id)?)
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
    pub(super) fn glimpses_in(&self, asked: Option<RecordId>, answer: &Answer) -> Vec<Glimpse> {
        let now = self.pocket.cut.vector.total();
        let unkept = answer.copies(asked).into_iter().filter(|(id, ..)| self.has_pocket() && !self.keeps(*id));
        unkept
            .map(|(id, record, whole)| Glimpse { id, record: record.clone(), exact_at: whole.then_some(now) })
            .collect()
    }

    /// The last few glimpses that are exact.
    pub(crate) fn glimpsed(&self) -> Vec<RecordId> {
        let now = Some(self.pocket.cut.vector.total());
        self.clients
            .glimpses
            .0
            .iter()
            .filter(|glimpse| glimpse.exact_at == now)
            .take(GLIMPSES.0)
            .map(|glimpse| glimpse.id)
            .collect()
    }

    /// The pocket has moved on from the total `before`, and these records have not.
    pub(crate) fn renew_glimpses(&mut self, before: u64, unchanged: &[RecordId]) {
        let now = self.pocket.cut.vector.total();
        let exact = self.clients.glimpses.0.iter_mut().filter(|glimpse| glimpse.exact_at == Some(before));
        exact.filter(|glimpse| unchanged.contains(&glimpse.id)).for_each(|glimpse| glimpse.exact_at = Some(now));
    }

    pub(super) fn note_shown(&mut self, glimpses: Vec<Glimpse>, reply: &Reply) {
        for glimpse in glimpses {
            let is_shown = match reply {
                Reply::Reading(Reading::Whole(view) | Reading::Partial(view)) => view.id == glimpse.id,
                Reply::Found(found) => found.hits.iter().any(|hit| hit.record == glimpse.id && hit.summary.is_some()),
                Reply::Listing(listing) => listing.records.iter().any(|view| view.id == glimpse.id),
                _ => false,
            };
            if is_shown {
                self.shown.add(&mut *self.disk, glimpse.id);
            }
            if is_shown || matches!(reply, Reply::Reading(_)) {
                self.clients.glimpses.add(glimpse);
            }
        }
    }

    /// A record and its subjects, if nothing newer than their glimpses can have been shown. The record is last.
    fn exact_glimpses(&self, id: RecordId) -> Option<Vec<(RecordId, Record)>> {
        let (mut copies, mut next) = (Vec::new(), Some(id));
        while let Some(id) = next.filter(|&id| !self.keeps(id) && copies.iter().all(|&(other, _)| other != id)) {
            let glimpse = self.clients.glimpses.0.iter().find(|glimpse| glimpse.id == id)?;
            let record = (glimpse.exact_at == Some(self.pocket.cut.vector.total())).then_some(&glimpse.record)?;
            next = record.origin.and_then(|origin| origin.about).filter(|about| about.seen).map(|about| about.record);
            copies.insert(0, (id, record.clone()));
        }
        Some(copies)
    }

    /// What stands in for a hub that has not answered a read.
    pub(super) fn answer_from_glimpses(&self, id: RecordId) -> Answer {
        let record = self.exact_glimpses(id).and_then(|mut copies| copies.pop()).map(|(_, record)| record);
        Answer::Copy { record, subjects: Vec::new(), bodies: Default::default() }
    }

    /// A write is about to rest on this record, and no hub has sent a copy to keep.
    pub(super) fn keep_glimpse(&mut self, id: RecordId) {
        let copies = self.exact_glimpses(id).unwrap_or_default();
        // A blind copy has news of its own waiting in the journal.
        let is_new = !copies.is_empty() && copies.iter().all(|&(id, _)| self.pocket.grip(id).is_none());
        if is_new && self.has_room(Use::OwnWrite, encode(&copies).len() as u64) {
            copies.iter().for_each(|(id, record)| self.keep(*id, Grip::Unconfirmed, record));
        }
    }
}
