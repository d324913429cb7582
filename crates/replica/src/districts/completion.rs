//! Keeping each record whole at three shelters, when its bodies have come to rest at different ones.
//!
//! Edits' bodies come unasked, in bundles or addenda, but only where passes and disks have room to spare. So the shelters that
//! hold a record's *first* body, which is its create's if that is still current, ask for the others. That body is lasting,
//! so there are at least three of them. A shelter keeps that duty until the record is whole.
//!
//! A shelter cannot tell a lost addendum from one that is waiting at a full border, where asks and their answers would only
//! take its room. So at first it asks for just a few such records at a time. Answers cross only a border that has room to
//! spare, so each one lets the shelter ask for one more, and each addendum that comes halves that allowance.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::DistrictId;
use floodline_record::{Digest, RecordId, Update, UpdateId};
use serde::{Deserialize, Serialize};

use crate::Millis;
use crate::bodies::{Answers, BodyStore};
use crate::context::Context;
use crate::log::indexed::IndexedLog;
use crate::storage::rows::{Rows, decode, encode};
use crate::waits::Elapsed;

const PREFIX: &[u8] = b"completing ";
const TURNS: &[u8] = b"turns of completion";
const SURVEY: &[u8] = b"survey for completion";
/// Most bodies arrive unasked this soon after their summaries. An ask that overtakes one takes only the room that is left.
const ASK_AFTER: Millis = Millis::hours(48);
/// A first body is looked for during this long after that. One that comes later still is noted when it does.
const FIRST_COMES_WITHIN: Millis = Millis::hours(3 * 24);
/// Each review reads the records that have changed, so a busy record is read only this often.
const REVIEW_EVERY: Millis = Millis::hours(1);
/// The most records that are asked for at once. It bounds the notice that every carrier on the way must take.
const MAX_TURNS: usize = 256;
/// The same for the records whose addenda may only be late, which is for this long after they are due.
const FEW_TURNS: usize = 16;
const ADDENDA_COME_WITHIN: Millis = Millis::hours(10 * 24);
/// A body may be gone for good, so after this long its record goes to the back of the queue.
const TURN_LASTS: Millis = Millis::hours(14 * 24);
/// One step of the survey reads this much of the index, which takes some tens of milliseconds.
const SURVEY_BYTES: usize = 2 << 20;

enum State {
    Changed,
    Due(Due),
}

/// This shelter asks for the rest of a record if it holds the `first` body. At home, it does so only `from` that time on.
#[derive(Clone, Copy)]
struct Due {
    first: UpdateId,
    from: Millis,
    /// When it stops looking for that body.
    until: Millis,
    /// The record is of this district, to which its texts are sent unasked.
    is_at_home: bool,
    /// The record's district, if addenda are enough to make the record whole at three shelters there.
    gathers_in: Option<DistrictId>,
}

/// The one of a record's current `bodies` whose shelters are to have the record whole.
pub(crate) fn first_body(record: RecordId, bodies: &BTreeMap<UpdateId, Digest>) -> Option<UpdateId> {
    if bodies.contains_key(&record) { Some(record) } else { bodies.keys().next().copied() }
}

/// One walk through the whole index. It finds the records that were never noted, such as those from before the division.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Survey {
    After(Option<RecordId>),
    Finished,
}

impl Default for Survey {
    fn default() -> Self {
        Self::After(None)
    }
}

/// What a review goes by.
#[derive(Clone, Copy)]
pub(super) struct Sources<'a> {
    pub log: &'a IndexedLog,
    pub body_store: &'a BodyStore,
    pub answers: &'a Answers,
    /// `None` in a fleet of one district.
    pub home: Option<DistrictId>,
    /// The district in which a body was placed.
    pub origin: &'a dyn Fn(UpdateId) -> Option<DistrictId>,
    /// Whether a district has shelters at three sites.
    pub has_three_sites: &'a dyn Fn(DistrictId) -> bool,
    /// How long addenda are taking to get here. Asking for what is in that backlog would only lengthen it.
    pub lag: Millis,
}

#[derive(Default)]
pub(crate) struct Completion {
    /// The records that may lack a body. Each has a row with the time from which it is due, which orders the queue.
    /// After a restart, all are looked at again.
    records: BTreeMap<RecordId, State>,
    /// Those that are being asked for, and since when.
    turns: BTreeMap<RecordId, Elapsed>,
    survey: Survey,
    reviewed: Option<Millis>,
    /// How many more than `FEW_TURNS` it may ask for.
    earned_turns: usize,
    /// The district that this shelter was in at the last review.
    home: Option<DistrictId>,
}

fn key(record: RecordId) -> Vec<u8> {
    [PREFIX, &encode(&record)].concat()
}

impl Completion {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut records = BTreeMap::new();
        disk.each(Table::State, PREFIX, |key, _: Millis| records.extend(decode(key).map(|id| (id, State::Changed))));
        let turns = disk.load(Table::State, TURNS).unwrap_or_default();
        Self { records, turns, survey: disk.load(Table::State, SURVEY).unwrap_or_default(), ..Self::default() }
    }

    pub fn note(&mut self, cx: &mut Context, log: &IndexedLog, update: &Update) {
        let record = update.record();
        if update.body.is_some() && (!update.is_create() || log.is_early(record)) {
            cx.disk.save(Table::State, &key(record), &(cx.now + ASK_AFTER));
            self.records.insert(record, State::Changed);
        } else if let Some(state) = self.records.get_mut(&record) {
            // It may have replaced the first body.
            *state = State::Changed;
        }
    }

    /// A body has come, and may be the first of a record that was passed over for want of it.
    pub fn note_body(&mut self, cx: &mut Context, record: RecordId) {
        self.note_due(cx, record, cx.now + ASK_AFTER);
    }

    fn note_due(&mut self, cx: &mut Context, record: RecordId, from: Millis) {
        if self.records.insert(record, State::Changed).is_none() {
            cx.disk.save(Table::State, &key(record), &from);
        }
    }

    /// A text that was asked for has come as an answer, ahead of any addendum.
    pub fn note_answer(&mut self) {
        self.earned_turns = (self.earned_turns + 1).min(MAX_TURNS - FEW_TURNS);
    }

    pub fn note_addendum(&mut self) {
        self.earned_turns /= 2;
    }

    /// The records to ask for.
    pub fn wanted(&self) -> BTreeSet<RecordId> {
        self.turns.keys().copied().collect()
    }

    fn survey_some(&mut self, cx: &mut Context, log: &IndexedLog) {
        let Survey::After(after) = self.survey else { return };
        let mut found = Vec::new();
        let next = log.index().each_after(&*cx.disk, after, SURVEY_BYTES, |id, record| {
            found.extend((record.bodies().len() > 1).then_some(id));
        });
        found.into_iter().for_each(|record| self.note_due(cx, record, cx.now));
        self.survey = if next.is_some() { Survey::After(next) } else { Survey::Finished };
        cx.disk.save(Table::State, SURVEY, &self.survey);
    }

    /// Returns the first bodies that should be sent to their records' districts.
    pub(super) fn review(&mut self, cx: &mut Context, held: Sources) -> Vec<(UpdateId, DistrictId)> {
        self.survey_some(cx, held.log);
        if self.reviewed.is_some_and(|last| cx.now - last < REVIEW_EVERY) {
            return Vec::new();
        }
        self.reviewed = Some(cx.now);
        if std::mem::replace(&mut self.home, held.home) != held.home {
            self.records.values_mut().for_each(|state| *state = State::Changed);
        }
        let (mut turns, mut queue, mut strays) = (BTreeMap::new(), Vec::new(), Vec::new());
        self.records.retain(|&record, state| {
            let turn = self.turns.get(&record).copied();
            let due = match *state {
                State::Due(due) if turn.is_none() => Some(due),
                _ => assess(&*cx.disk, held, record),
            };
            let is_pending = due.is_some_and(|due @ Due { first, from, until, is_at_home, gathers_in }| {
                if matches!(std::mem::replace(state, State::Due(due)), State::Changed) && !is_at_home {
                    strays.extend(gathers_in.map(|district| (first, district)));
                }
                if let Some(since) = turn.filter(|&since| cx.elapsed() - since < TURN_LASTS) {
                    turns.insert(record, since);
                    return true;
                }
                if is_at_home && cx.now < from + (held.lag - ASK_AFTER) {
                    return true;
                }
                let has_first = held.body_store.has_body(&*cx.disk, first);
                let may_be_late = gathers_in.is_some() && cx.now < from + ADDENDA_COME_WITHIN;
                queue.extend(has_first.then_some((may_be_late, from, record)));
                has_first || cx.now < until
            });
            if !is_pending {
                cx.disk.delete(Table::State, &key(record));
            }
            is_pending
        });
        queue.sort_unstable();
        for (may_be_late, _, record) in queue {
            if turns.len() >= if may_be_late { FEW_TURNS + self.earned_turns } else { MAX_TURNS } {
                break;
            } else if assess(&*cx.disk, held, record).is_some() {
                turns.insert(record, cx.elapsed());
                cx.disk.save(Table::State, &key(record), &cx.now);
            } else {
                self.records.remove(&record);
                cx.disk.delete(Table::State, &key(record));
            }
        }
        if turns != self.turns {
            self.turns = turns;
            cx.disk.save(Table::State, TURNS, &self.turns);
        }
        strays
    }
}

/// Nothing if this shelter will never have to ask for the rest of a record.
fn assess(disk: &dyn Disk, held: Sources, record: RecordId) -> Option<Due> {
    let Sources { log, body_store, answers, home, origin, has_three_sites, .. } = held;
    let bodies = log.index().get(disk, record)?.bodies();
    let first = first_body(record, &bodies)?;
    if bodies.keys().all(|&id| id == first || answers.has_body(id) || body_store.has_body(disk, id)) {
        return None;
    }
    let from: Millis = disk.load(Table::State, &key(record))?;
    let (is_at_home, gathers_in) = (origin(first) == home, origin(first).filter(|&it| has_three_sites(it)));
    let due = Due { first, from, until: from + FIRST_COMES_WITHIN, is_at_home, gathers_in };
    // A first body from this district may be on its way here, behind its summary.
    (body_store.has_body(disk, first) || due.is_at_home).then_some(due)
}
