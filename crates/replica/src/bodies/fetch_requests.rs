//! What this device has sent for, on behalf of its users and its camp.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::{Digest, RecordId, UpdateId};
use serde::{Deserialize, Serialize};

use super::answers::OUTLASTS_NEWS_FOR;
use super::bulk_fetch::BulkFetch;
use super::fetch_ledger::{Ask, FetchLedger};
use super::report;
use crate::bodies::BodyReader;
use crate::context::Context;
use crate::gossip::state::{Asks, Inquiry};
use crate::link::message::Load;
use crate::storage::rows::{Rows, encode};
use crate::storage::trailing::Trailing;
use crate::timers::Timer;
use crate::{LinkId, Millis};

const KEY: &[u8] = b"wishes";
/// A body may be gone for good, with a writer lost before custody, so no fetch goes on for ever.
pub(crate) const GIVE_UP_AFTER: Millis = Millis::hours(14 * 24);
/// These bound the one notice in which a device's requests spread to every carrier.
const MAX_FETCH_REQUESTS: usize = 1024;
const MAX_BODIES: usize = 4096;
const MAX_INQUIRIES: usize = 16;
/// With this many out, the rest are kept for what somebody is waiting for.
const MAX_UNHURRIED_INQUIRIES: usize = 4;
/// A list of this many unhurried asks takes more than the rest of its notice. It is replaced only this often.
const LONG_LIST: usize = 16;
const LIST_LASTS: Millis = Millis::hours(24);
/// In a contact that goes on, what was asked for in vain is asked for again this often.
const ASK_AGAIN_EVERY: Millis = Millis::minutes(25);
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
    /// Gathers until there is a contact.
    draft: Inquiry,
    /// The records that a shelter has found too large to send here, each with its size and when. The latest are last.
    refused: Trailing<Vec<(RecordId, u64, Millis)>>,
    /// The records that this shelter must complete, though nobody is waiting for them.
    #[serde(skip)]
    completing: BTreeSet<RecordId>,
    /// Those of `bodies` that only those records lack, or that only an archive needs.
    #[serde(skip)]
    unhurried: BTreeSet<UpdateId>,
    /// When the draft was last closed, unless somebody has asked for more since.
    #[serde(skip)]
    closed: Option<Millis>,
    /// The last inquiry that was made in the middle of some contacts, and those contacts. No other carrier has it.
    #[serde(skip)]
    extensible: Option<(u32, Vec<LinkId>)>,
    /// The names that a shelter has lately answered, and when.
    #[serde(skip)]
    answered: BTreeMap<String, Millis>,
    /// The reports for other devices that have been taken in here too.
    #[serde(skip)]
    pub(super) shared: BTreeSet<Load>,
    /// When the notice was last published, and what somebody was waiting for then.
    #[serde(skip)]
    published: Option<(Millis, Asks)>,
    /// The bodies of those records that the last review found in the hold. Reading one again would mean opening its bundle.
    #[serde(skip)]
    read_in_hold: BTreeMap<UpdateId, Digest>,
    #[serde(skip)]
    ledger: FetchLedger,
    #[serde(skip)]
    bulk: BulkFetch,
}

#[derive(Default)]
pub(super) struct Reviewed {
    /// All the bodies of the records that were requested.
    pub needed: Vec<UpdateId>,
    /// The records that are whole only while this device carries some bundles, each with its bodies in those.
    pub carried: Vec<(RecordId, Vec<UpdateId>)>,
}

impl FetchRequests {
    pub fn open(disk: &dyn Disk) -> Self {
        Self {
            ledger: FetchLedger::open(disk),
            bulk: BulkFetch::open(disk),
            ..disk.load(Table::State, KEY).unwrap_or_default()
        }
    }

    pub fn asks(&self) -> Asks {
        let inquiries = self.inquiries.iter().map(|(&number, (inquiry, _))| (number, inquiry.clone()));
        Asks { bodies: self.bodies.keys().copied().collect(), inquiries: inquiries.collect() }
    }

    /// Whether the notice should be brought up to date now. Every carrier on the way takes each version whole, so a long
    /// list of unhurried asks is left as it is for a while, unless the others have changed.
    pub(super) fn take_turn_to_publish(&mut self, cx: &mut Context) -> bool {
        let mut awaited = self.asks();
        awaited.bodies.retain(|body| !self.unhurried.contains(body));
        match &self.published {
            Some((when, last))
                if *last == awaited && self.unhurried.len() >= LONG_LIST && cx.now - *when < LIST_LASTS =>
            {
                cx.timers.set(Timer::PublishAsks, *when + LIST_LASTS);
                false
            }
            _ => {
                self.published = (self.unhurried.len() >= LONG_LIST).then_some((cx.now, awaited));
                true
            }
        }
    }

    pub fn wanted_since(&self, record: RecordId) -> Option<Millis> {
        self.whole.get(&record).copied()
    }

    /// The records that are no longer asked for, though they have not come.
    pub fn given_up(&self) -> Vec<RecordId> {
        self.ledger.given_up().collect()
    }

    /// The names that are no longer sent out, though no shelter has answered.
    pub fn names_given_up(&self) -> Vec<String> {
        self.ledger.names_given_up().cloned().collect()
    }

    /// A peer is in range that could bring an answer.
    pub fn note_contact(&mut self, now: Millis) {
        self.ledger.note_contact(now);
    }

    pub fn is_unhurried(&self, body: UpdateId) -> bool {
        self.unhurried.contains(&body)
    }

    /// Whether a shelter has said that the record is larger than this device can be sent.
    pub fn is_refused(&self, disk: &dyn Disk, record: RecordId) -> bool {
        self.refused.0.iter().flatten().any(|&(id, bytes, _)| id == record && !report::can_come_alone(disk, bytes))
    }

    /// A report has left out a record of that size. It is asked for by itself, or else refused.
    pub(super) fn note_oversized(&mut self, cx: &mut Context, record: RecordId, bytes: u64) {
        let alone = Inquiry { records: [record].into(), ..Inquiry::default() };
        if !report::can_come_alone(&*cx.disk, bytes) {
            let refused = self.refused.0.get_or_insert_default();
            refused.retain(|&(other, ..)| other != record);
            refused.push((record, bytes, cx.now));
            refused.drain(..refused.len().saturating_sub(MAX_INQUIRY_RECORDS));
            self.whole.remove(&record);
        } else if self.inquiries.len() < MAX_INQUIRIES && self.inquiries.values().all(|(other, _)| *other != alone) {
            self.inquiries.insert(report::number_for_inquiry(cx), (alone, cx.now));
        }
    }

    /// Replaces the records that this shelter must complete.
    pub(crate) fn complete(&mut self, cx: &mut Context, records: BTreeSet<RecordId>) {
        if records != self.completing {
            self.completing = records;
            cx.timers.set(Timer::PublishAsks, cx.now);
        }
    }

    /// As [`BulkFetch::replace`]. A person has asked, so the notice is brought up to date at once.
    pub(super) fn fetch_in_bulk(&mut self, held: BodyReader, records: &[RecordId], now: Millis) -> usize {
        self.published = None;
        self.bulk.replace(held, records, now)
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

    /// How many more records one command may send for, and still leave room for single requests.
    pub fn room_for_a_batch(&self) -> usize {
        (MAX_FETCH_REQUESTS * 3 / 4).saturating_sub(self.whole.len())
    }

    pub fn withdraw_fetch(&mut self, id: RecordId) {
        self.whole.remove(&id);
        self.ledger.forget(id);
    }

    pub fn inquire_after_record(&mut self, id: RecordId) {
        let asked = self.inquiries.values().any(|(inquiry, _)| inquiry.records.contains(&id));
        if !asked && self.draft.records.len() < MAX_INQUIRY_RECORDS {
            self.draft.records.insert(id);
        }
    }

    pub(crate) fn request_fetch(&mut self, cx: &mut Context, id: RecordId) {
        let is_new = !self.whole.contains_key(&id);
        if is_new {
            self.closed = None;
        }
        self.ledger.renew(id, cx.now);
        if is_new
            && self.whole.len() >= MAX_FETCH_REQUESTS
            && let Some((&oldest, _)) =
                self.whole.iter().min_by_key(|&(&id, since)| (self.ledger.last_asked(id), since))
        {
            self.whole.remove(&oldest);
            self.ledger.enqueue(oldest, cx.disk.capacity(), cx.now);
        }
        self.whole.entry(id).or_insert(cx.now);
        cx.timers.set(Timer::PublishAsks, cx.now);
    }

    pub(super) fn close_draft(&mut self, cx: &mut Context) -> bool {
        let closes = self.draft != Inquiry::default() && self.inquiries.len() < MAX_INQUIRIES;
        if closes {
            self.inquiries.insert(report::number_for_inquiry(cx), (std::mem::take(&mut self.draft), cx.now));
            self.closed = Some(cx.now);
        }
        self.extensible = None;
        closes
    }

    /// Sends the draft out by the `contacts` that are open already, since no other may begin for hours.
    pub(super) fn close_draft_for(&mut self, cx: &mut Context, contacts: Vec<LinkId>) {
        let is_due = self.closed.is_none_or(|closed| cx.now - closed >= ASK_AGAIN_EVERY);
        if contacts.is_empty() || !is_due || self.draft == Inquiry::default() {
            return;
        }
        // A vehicle may stay for hours in a camp with no shelter, and one inquiry for each search would use them all up.
        let last = self.extensible.take().filter(|(_, then)| *then == contacts && self.inquiries.len() > 1);
        if let Some((number, _)) = last
            && let Some((last, _)) = self.inquiries.get(&number)
            && last.records.len() + self.draft.records.len() <= MAX_INQUIRY_RECORDS
            && last.names.len() + self.draft.names.len() <= MAX_INQUIRY_NAMES
        {
            self.draft.records.extend(&last.records);
            self.draft.names.extend(last.names.iter().cloned());
            self.inquiries.remove(&number);
        }
        if self.inquiries.len() < MAX_INQUIRIES {
            let number = report::number_for_inquiry(cx);
            self.inquiries.insert(number, (std::mem::take(&mut self.draft), cx.now));
            (self.closed, self.extensible) = (Some(cx.now), Some((number, contacts)));
        }
    }

    /// Returns whether the search will go out. It will not if too many are out already.
    pub(crate) fn inquire_after_name(&mut self, cx: &mut Context, name: &str) -> bool {
        self.closed = None;
        self.inquire_again(cx, name)
    }

    /// The same, but a contact that is open does not take it at once. Its shelter may only give the same report again.
    pub(super) fn inquire_again(&mut self, cx: &mut Context, name: &str) -> bool {
        self.answered.remove(name);
        self.ledger.forget_name(name);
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
        let has_records =
            self.whole.len() + self.completing.len() + self.ledger.queued() > 0 || self.ledger.has_given_up();
        if has_records
            || !self.bulk.texts().is_empty()
            || !self.inquiries.is_empty()
            || self.draft != Inquiry::default()
        {
            cx.timers.set(Timer::PublishAsks, cx.now + Millis(500));
        }
    }

    /// Whether a fetch is waiting for room in the notice that it could now have.
    pub(super) fn can_dequeue(&self) -> bool {
        self.whole.len() < MAX_FETCH_REQUESTS && self.ledger.queued() > 0
    }

    /// Gives up the requests whose time is up, and gives the room in the notice to those that are queued.
    fn rotate(&mut self, held: BodyReader, now: Millis) {
        let out = self.whole.keys().copied().map(Ask::Fetch).chain(self.inquiries.keys().copied().map(Ask::Inquiry));
        for ask in self.ledger.overdue(out, now) {
            match ask {
                Ask::Fetch(record) => {
                    self.whole.remove(&record);
                    self.ledger.give_up(record, now);
                }
                Ask::Inquiry(number) => {
                    let names = self.inquiries.remove(&number).into_iter().flat_map(|(inquiry, _)| inquiry.names);
                    self.ledger.give_up_names(names, now);
                }
            }
        }
        let is_here = |&id: &UpdateId| held.answers.has_body(id) || held.body_store.has_body(held.disk, id);
        self.ledger.review_given_up(now, |id| {
            let record = held.log.index().showable(held.disk, held.log, id);
            record.is_some_and(|record| record.origin.is_some() && record.bodies().keys().all(is_here))
        });
        while self.can_dequeue() {
            self.whole.extend(self.ledger.dequeue().map(|record| (record, now)));
        }
    }

    /// Drops the requests that are fulfilled or overdue, and works out which bodies the others lack.
    pub(super) fn review(&mut self, held: BodyReader, role: Role, now: Millis) -> Reviewed {
        let (mut reviewed, mut awaited, mut unhurried) = (Reviewed::default(), Vec::new(), Vec::new());
        self.rotate(held, now);
        let read_before = std::mem::take(&mut self.read_in_hold);
        self.refused.0.iter_mut().for_each(|refused| refused.retain(|&(.., when)| now - when < GIVE_UP_AFTER));
        for id in BTreeSet::from_iter(self.whole.keys().chain(&self.completing).copied()) {
            let Some(record) = held.log.index().showable(held.disk, held.log, id) else {
                if !held.log.index().is_complete() && held.log.writers().may_have(id) {
                    self.inquire_after_record(id);
                }
                continue;
            };
            let mut lacking = record.bodies();
            reviewed.needed.extend(lacking.keys());
            let is_carried = |&id: &UpdateId| role != Role::Shelter && !held.answers.has_body(id);
            let carried = Vec::from_iter(lacking.keys().copied().filter(is_carried));
            lacking.retain(|&id, &mut digest| {
                let in_hold = held.body_store.has_body(held.disk, id);
                let is_here = (in_hold && read_before.get(&id) == Some(&digest)) || held.get(id, digest).is_some();
                self.read_in_hold.extend((is_here && in_hold).then_some((id, digest)));
                !is_here
            });
            if lacking.is_empty() && record.origin.is_some() {
                if carried.is_empty() {
                    self.withdraw_fetch(id);
                } else {
                    reviewed.carried.push((id, carried));
                }
            }
            let wanted = if self.whole.contains_key(&id) { &mut awaited } else { &mut unhurried };
            wanted.extend(lacking.into_iter().enumerate());
        }
        // Records take turns, so that one large roster cannot fill the notice.
        let [mut bodies, mut unhurried] = [awaited, unhurried].map(|mut wanted| {
            wanted.sort_by_key(|&(turn, _)| turn);
            BTreeMap::from_iter(wanted.into_iter().take(MAX_BODIES).map(|(_, body)| body))
        });
        self.bulk.review(held, now);
        unhurried.extend(self.bulk.texts().iter().filter(|(text, _)| !bodies.contains_key(text)));
        self.unhurried = unhurried.keys().copied().collect();
        bodies.append(&mut unhurried);
        let Self { bodies: wished, granted, .. } = self;
        granted.retain(|&(id, _)| held.answers.has_body(id));
        granted.drain(..granted.len().saturating_sub(MAX_BODIES));
        let come = wished.keys().filter(|&&id| !bodies.contains_key(&id) && held.answers.has_body(id));
        granted.extend(come.map(|&id| (id, now)));
        *wished = bodies;
        reviewed
    }

    pub(crate) fn save_if_changed(&mut self, disk: &mut dyn Disk) {
        self.ledger.save_if_changed(disk);
        self.bulk.save_if_changed(disk);
        if disk.get(Table::State, KEY) != Some(encode(self)) {
            disk.save(Table::State, KEY, self);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testbed::Testbed;

    #[test]
    fn a_long_list_of_unhurried_asks_is_replaced_once_a_day_unless_somebody_is_waiting() {
        let mut bed = Testbed::new(&[Role::Shelter]);
        let (cx, mut requests) = (&mut bed.devices[0].cx, FetchRequests::default());
        let body = |seq| UpdateId { seq, ..UpdateId::default() };
        requests.unhurried = (1..=200).map(body).collect();
        assert_eq!([(); 2].map(|()| requests.take_turn_to_publish(cx)), [true, false]);
        requests.bodies.insert(body(999), Digest::OMITTED);
        assert_eq!([(); 2].map(|()| requests.take_turn_to_publish(cx)), [true, false]);
        cx.now = cx.now + LIST_LASTS;
        assert_eq!([(); 2].map(|()| requests.take_turn_to_publish(cx)), [true, false]);
        requests.unhurried.clear();
        assert!(requests.take_turn_to_publish(cx));
    }
}
