//! Keeping each record whole at three shelters, when its bodies were written in different districts.
//!
//! Edits' bodies spread only within their district. So the shelters that hold a record's *first* body, which is its
//! create's if that is still current, ask for the others. That body is lasting, so there are at least three of them.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::DistrictId;
use floodline_record::{RecordId, Update, UpdateId};

use crate::Millis;
use crate::bodies::{BodyStore, FetchRequests};
use crate::context::Context;
use crate::log::indexed::IndexedLog;
use crate::storage::rows::{Rows, decode, encode};

const PREFIX: &[u8] = b"completing ";
/// Bodies from one district arrive unasked, though a heavy bundle first rests for up to three days.
const SPREADS_WITHIN: Millis = Millis::hours(5 * 24);
/// Each review reads the records that have changed, so a busy record is read only this often.
const REVIEW_EVERY: Millis = Millis::hours(1);

enum State {
    Changed,
    /// From that time on, this shelter asks for the rest if it holds that first body.
    Due(Millis, UpdateId),
}

/// The records that may lack a body. A row for each outlasts a restart, after which all are looked at again.
#[derive(Default)]
pub(super) struct Completion {
    records: BTreeMap<RecordId, State>,
    reviewed: Option<Millis>,
}

fn key(record: RecordId) -> Vec<u8> {
    [PREFIX, &encode(&record)].concat()
}

impl Completion {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut records = BTreeMap::new();
        disk.each(Table::State, PREFIX, |key, _: Millis| records.extend(decode(key).map(|id| (id, State::Changed))));
        Self { records, reviewed: None }
    }

    pub fn note(&mut self, cx: &mut Context, log: &IndexedLog, update: &Update) {
        let record = update.record();
        if update.body.is_some() && (!update.is_create() || log.is_early(record)) {
            cx.disk.save(Table::State, &key(record), &cx.now);
            self.records.insert(record, State::Changed);
        } else if let Some(state) = self.records.get_mut(&record) {
            // It may have replaced the first body.
            *state = State::Changed;
        }
    }

    /// A body has come, and may be the first of a record that was passed over for want of it.
    pub fn note_body(&mut self, cx: &mut Context, record: RecordId) {
        if self.records.insert(record, State::Changed).is_none() {
            cx.disk.save(Table::State, &key(record), &cx.now);
        }
    }

    pub fn review(
        &mut self,
        cx: &mut Context,
        log: &IndexedLog,
        body_store: &BodyStore,
        fetch_requests: &mut FetchRequests,
        home: Option<DistrictId>,
        origin: impl Fn(UpdateId) -> Option<DistrictId>,
    ) {
        if self.reviewed.is_some_and(|last| cx.now - last < REVIEW_EVERY) {
            return;
        }
        self.reviewed = Some(cx.now);
        self.records.retain(|&record, state| {
            let due = match *state {
                State::Changed => assess(&*cx.disk, log, body_store, record, home, &origin),
                State::Due(from, first) => Some((from, first)),
            };
            let is_pending = due.is_some_and(|(from, first)| {
                *state = State::Due(from, first);
                let has_first = cx.now >= from && body_store.has_body(&*cx.disk, first);
                let asks = has_first && fetch_requests.has_few();
                if asks && assess(&*cx.disk, log, body_store, record, home, &origin).is_some() {
                    fetch_requests.request_fetch(cx, record);
                }
                // A first body that comes later still is noted when it does.
                let has_waited_in_vain = !has_first && from > Millis(0) && cx.now >= from;
                !asks && !has_waited_in_vain
            });
            if !is_pending {
                cx.disk.delete(Table::State, &key(record));
            }
            is_pending
        });
    }
}

/// When to ask for the rest of a record, and its first body. Nothing if this shelter will never have to.
fn assess(
    disk: &dyn Disk,
    log: &IndexedLog,
    body_store: &BodyStore,
    record: RecordId,
    home: Option<DistrictId>,
    origin: impl Fn(UpdateId) -> Option<DistrictId>,
) -> Option<(Millis, UpdateId)> {
    let bodies = log.index().get(disk, record)?.bodies();
    let first = if bodies.contains_key(&record) { record } else { *bodies.keys().next()? };
    if bodies.keys().all(|&id| id == first || body_store.has_body(disk, id)) {
        return None;
    }
    if bodies.keys().map(|&id| origin(id)).collect::<BTreeSet<_>>().len() > 1 {
        return Some((Millis(0), first));
    }
    let last_edit: Millis = disk.load(Table::State, &key(record))?;
    // A first body from this district may be on its way here, behind its summary.
    (body_store.has_body(disk, first) || origin(first) == home).then_some((last_edit + SPREADS_WITHIN, first))
}
