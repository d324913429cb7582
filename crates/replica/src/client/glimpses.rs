//! What a device remembers of the neighbours' copies that it has just shown.

use std::collections::{BTreeSet, VecDeque};

use floodline_api::Reply;
use floodline_record::{Record, RecordId};

use crate::Replica;
use crate::link::message::Answer;
use crate::member::Grip;

/// The most fields in all glimpses together. The latest is kept whatever its size.
const MAX_FIELDS: usize = 512;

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
        for id in shown {
            if self.pocket.grip(id) == Some(Grip::Lent) && glimpses.iter().all(|&(other, _)| other != id) {
                // It came from the loan, so no answer has renewed that.
                self.renew_loan(id);
                glimpses.extend(self.pocket.get(&*self.disk, id).map(|record| (id, record)));
            }
        }
        for (id, record) in glimpses {
            self.shown.add(&mut *self.disk, id);
            self.clients.glimpses.add((id, record));
        }
    }
}
