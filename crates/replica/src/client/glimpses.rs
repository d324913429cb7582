//! What a device remembers of the neighbours' copies that it has just shown.

use std::collections::{BTreeSet, VecDeque};

use floodline_api::Reply;
use floodline_record::{Record, RecordId, UpdateId};

use crate::Replica;
use crate::link::message::Answer;
use crate::member::Grip;
use crate::version::Heads;

/// The most fields in all glimpses together. The latest is kept whatever its size.
const MAX_FIELDS: usize = 512;
/// The most writers, and the most records, that are remembered to have been shown. Each takes about 200 KB.
const MAX_REMEMBERED: usize = 8192;

pub(super) struct Glimpse {
    id: RecordId,
    pub record: Record,
    /// No guests were left out of it.
    pub is_whole: bool,
}

/// The copies shown last, the latest first. They say what an edit replaces, if the pocket has no loan of its record.
#[derive(Default)]
pub(super) struct Glimpses {
    copies: VecDeque<Glimpse>,
    /// Each writer's last update that had a value in any copy, including the copies that are no longer kept.
    writers: Heads,
    /// The records whose last copy had no amounts.
    without_amounts: BTreeSet<RecordId>,
}

impl Glimpses {
    fn add(&mut self, glimpse: Glimpse) {
        if self.writers.len() > MAX_REMEMBERED {
            self.writers = Heads::default();
        }
        if self.without_amounts.len() > MAX_REMEMBERED {
            self.without_amounts.clear();
        }
        if glimpse.record.fields.values().all(|field| field.added == 0) {
            self.without_amounts.insert(glimpse.id);
        } else {
            self.without_amounts.remove(&glimpse.id);
        }
        glimpse.record.fields.values().flat_map(|field| &field.values).for_each(|value| self.writers.add(value.by));
        self.take(glimpse.id);
        self.copies.push_front(glimpse);
        let mut fields = 0;
        self.copies.retain(|Glimpse { record, .. }| {
            let fits = fields < MAX_FIELDS;
            fields += 1 + record.fields.len();
            fits
        });
    }

    pub fn take(&mut self, id: RecordId) -> Option<Glimpse> {
        self.copies.remove(self.copies.iter().position(|glimpse| glimpse.id == id)?)
    }

    pub fn may_have_shown_amounts(&self, id: RecordId) -> bool {
        !self.without_amounts.contains(&id)
    }

    /// Whether that update is in the past of a copy that was shown.
    pub fn have_shown(&self, update: UpdateId) -> bool {
        self.writers.has(update)
    }
}

impl Replica {
    /// The copies in a hub's answer, of records that the pocket does not keep.
    pub(super) fn glimpses_in(&self, answer: &Answer) -> Vec<Glimpse> {
        let unkept = answer.copies().into_iter().filter(|(id, ..)| self.has_pocket() && !self.pocket.keeps(*id));
        unkept.map(|(id, record, is_whole)| Glimpse { id, record: record.clone(), is_whole }).collect()
    }

    pub(super) fn note_shown(&mut self, mut glimpses: Vec<Glimpse>, reply: &Reply) {
        let shown: BTreeSet<_> = match reply {
            Reply::Reading(reading) => reading.view().map(|view| view.id).into_iter().collect(),
            Reply::Found(found) => found.hits.iter().filter_map(|hit| Some(hit.summary.as_ref()?.id)).collect(),
            Reply::Listing(listing) => listing.records.iter().map(|view| view.id).collect(),
            _ => return,
        };
        glimpses.retain(|glimpse| shown.contains(&glimpse.id));
        for id in shown {
            if self.pocket.grip(id) == Some(Grip::Lent) && glimpses.iter().all(|glimpse| glimpse.id != id) {
                // It came from the loan, so no answer has renewed that.
                self.pocket.renew_loan(&mut self.cx, id);
                glimpses.extend(self.pocket.get(&*self.cx.disk, id).map(|record| Glimpse {
                    id,
                    record,
                    is_whole: true,
                }));
            }
        }
        for glimpse in glimpses {
            self.recorder().note_unkept(glimpse.id);
            self.clients.glimpses.add(glimpse);
        }
    }
}
