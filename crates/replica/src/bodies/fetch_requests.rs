//! What this device has sent for, on behalf of its users and its camp.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::{Digest, RecordId, UpdateId};
use rand_chacha::rand_core::RngCore;
use serde::{Deserialize, Serialize};

use super::answers::OUTLASTS_NEWS_FOR;
use crate::Millis;
use crate::bodies::BodyReader;
use crate::context::Context;
use crate::gossip::state::{Asks, Inquiry};
use crate::link::message::Load;
use crate::storage::rows::{Rows, encode};
use crate::timers::Timer;

const KEY: &[u8] = b"wishes";
/// A body may be gone for good, with a writer lost before custody, so nothing is asked for for ever.
pub(crate) const GIVE_UP_AFTER: Millis = Millis::hours(14 * 24);
/// These bound the one notice in which a device's requests spread to every carrier.
const MAX_FETCH_REQUESTS: usize = 1024;
const MAX_INQUIRIES: usize = 16;
/// With this many out, the rest are kept for what somebody is waiting for.
const MAX_UNHURRIED_INQUIRIES: usize = 4;
pub(super) const MAX_INQUIRY_RECORDS: usize = 256;
pub(super) const MAX_INQUIRY_NAMES: usize = 32;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct FetchRequests {
    /// Records that are wanted whole, and since when.
    whole: BTreeMap<RecordId, Millis>,
    /// The bodies that those records lack.
    pub(super) bodies: BTreeMap<UpdateId, Digest>,
    /// The bodies that have come lately, the latest last, each with when.
    pub(super) granted: Vec<(UpdateId, Millis)>,
    pub(super) inquiries: BTreeMap<u32, (Inquiry, Millis)>,
    /// Gathers until the next contact.
    draft: Inquiry,
    /// The names that a shelter has lately answered, and when.
    #[serde(skip)]
    answered: BTreeMap<String, Millis>,
    /// The reports for other devices that have been taken in here too.
    #[serde(skip)]
    pub(super) shared: BTreeSet<Load>,
}

impl FetchRequests {
    pub fn open(disk: &dyn Disk) -> Self {
        disk.load(Table::State, KEY).unwrap_or_default()
    }

    pub fn asks(&self) -> Asks {
        let inquiries = self.inquiries.iter().map(|(&number, (inquiry, _))| (number, inquiry.clone()));
        Asks { bodies: self.bodies.keys().copied().collect(), inquiries: inquiries.collect() }
    }

    pub fn wanted_since(&self, record: RecordId) -> Option<Millis> {
        self.whole.get(&record).copied()
    }

    pub fn is_answered(&self, name: &str, now: Millis) -> bool {
        self.answered.get(name).is_some_and(|&when| now - when < OUTLASTS_NEWS_FOR)
    }

    pub(super) fn note_answered(&mut self, name: &str, now: Millis) {
        self.answered.retain(|_, when| now - *when < OUTLASTS_NEWS_FOR);
        if self.answered.len() < MAX_FETCH_REQUESTS {
            self.answered.insert(name.into(), now);
        }
    }

    /// Whether one of this device's own inquiries has a name or a record of the other's.
    pub(super) fn overlaps(&self, other: &Inquiry) -> bool {
        let mut own = self.inquiries.values().map(|(inquiry, _)| inquiry);
        own.any(|own| !own.names.is_disjoint(&other.names) || !own.records.is_disjoint(&other.records))
    }

    /// Whether the next inquiry could take a record that nobody is waiting for.
    pub fn has_room_to_spare(&self) -> bool {
        self.inquiries.len() < MAX_UNHURRIED_INQUIRIES && self.draft.records.len() < MAX_INQUIRY_RECORDS
    }

    /// Whether a record that nobody is waiting for may be wished for, and still leave most of the room to people's wishes.
    pub fn has_few(&self) -> bool {
        self.whole.len() < MAX_FETCH_REQUESTS / 4
    }

    /// How many more records one command may send for, and still leave room for single requests.
    pub fn room_for_a_batch(&self) -> usize {
        (MAX_FETCH_REQUESTS * 3 / 4).saturating_sub(self.whole.len())
    }

    pub fn withdraw_fetch(&mut self, id: RecordId) {
        self.whole.remove(&id);
    }

    pub fn inquire_after_record(&mut self, id: RecordId) {
        let asked = self.inquiries.values().any(|(inquiry, _)| inquiry.records.contains(&id));
        if !asked && self.draft.records.len() < MAX_INQUIRY_RECORDS {
            self.draft.records.insert(id);
        }
    }

    pub(crate) fn request_fetch(&mut self, cx: &mut Context, id: RecordId) {
        if self.whole.len() >= MAX_FETCH_REQUESTS {
            let oldest = self.whole.iter().min_by_key(|&(_, since)| since).map(|(&id, _)| id);
            self.whole.retain(|&id, _| Some(id) != oldest);
        }
        self.whole.entry(id).or_insert(cx.now);
        cx.timers.set(Timer::PublishAsks, cx.now);
    }

    pub(super) fn close_draft(&mut self, cx: &mut Context) -> bool {
        let closes = self.draft != Inquiry::default() && self.inquiries.len() < MAX_INQUIRIES;
        if closes {
            // A random number, so that a device with an old disk does not take an old report for a new one.
            self.inquiries.insert(cx.rng.next_u32(), (std::mem::take(&mut self.draft), cx.now));
        }
        closes
    }

    /// Returns whether the search will go out. It will not if too many are out already.
    pub(crate) fn inquire_after_name(&mut self, cx: &mut Context, name: &str) -> bool {
        self.answered.remove(name);
        if self.inquiries.values().any(|(inquiry, _)| inquiry.names.contains(name)) {
            return true;
        }
        if self.draft.names.len() >= MAX_INQUIRY_NAMES {
            self.close_draft(cx);
        }
        if self.draft.names.len() < MAX_INQUIRY_NAMES {
            self.draft.names.insert(name.into());
        }
        // The family has gone away, so the search must outlast a restart.
        cx.timers.set(Timer::PublishAsks, cx.now);
        self.draft.names.contains(name)
    }

    /// More has arrived, so some wishes may have come true, or become more exact.
    pub(crate) fn review_soon(&mut self, cx: &mut Context) {
        if !self.whole.is_empty() || !self.inquiries.is_empty() {
            cx.timers.set(Timer::PublishAsks, cx.now + Millis(500));
        }
    }

    /// Drops the requests that are fulfilled or too old. Returns all the bodies of the records that were requested.
    pub(crate) fn review(&mut self, held: BodyReader, now: Millis) -> Vec<UpdateId> {
        let (mut needed, mut bodies, mut fulfilled) = (Vec::new(), BTreeMap::new(), BTreeSet::new());
        self.whole.retain(|_, since| now - *since < GIVE_UP_AFTER);
        self.inquiries.retain(|_, (_, since)| now - *since < GIVE_UP_AFTER);
        for id in self.whole.keys().copied().collect::<Vec<_>>() {
            let Some(record) = held.log.index().showable(held.disk, held.log, id) else {
                if !held.log.index().is_complete() && held.log.writers().may_have(id) {
                    self.inquire_after_record(id);
                }
                continue;
            };
            let mut lacking = record.bodies();
            needed.extend(lacking.keys());
            lacking.retain(|&id, &mut digest| held.get(id, digest).is_none());
            fulfilled.extend((lacking.is_empty() && record.origin.is_some()).then_some(id));
            bodies.extend(lacking);
        }
        self.whole.retain(|id, _| !fulfilled.contains(id));
        let Self { bodies: wished, granted, .. } = self;
        granted.retain(|&(id, when)| now - when < OUTLASTS_NEWS_FOR && held.answers.has_body(id));
        let come = wished.keys().filter(|&&id| !bodies.contains_key(&id) && held.answers.has_body(id));
        granted.extend(come.map(|&id| (id, now)));
        *wished = bodies;
        needed
    }

    pub(crate) fn save_if_changed(&self, disk: &mut dyn Disk) {
        if disk.get(Table::State, KEY) != Some(encode(self)) {
            disk.save(Table::State, KEY, self);
        }
    }
}
