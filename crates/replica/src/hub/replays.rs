//! Finding what members' caches have missed, in steps, when that would take too long to do at once.
//!
//! A *reading* sifts the log for several members together. A shelter need not read its log for a cache that is far behind: it
//! *compares* the cache's records with its index, and sends copies of those that have changed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_record::{DeviceId, RecordId};

use crate::context::Context;
use crate::link::LOCAL;
use crate::link::message::{Query, Subscribe};
use crate::log::indexed::IndexedLog;
use crate::log::{Offset, Sieve, Sifted, Sifting, Sought};
use crate::timers::Timer;
use crate::version::{HighWaterMarks, VersionVector};
use crate::workers::Pace;
use crate::{LinkId, Millis};

/// A cache that lacks more positions than this may have to wait, and share one reading of the log with others.
const LONG_REPLAY: u64 = 2048;
/// The pause after such a reading is a millisecond for this many positions, which is twice what a phone takes over them.
const POSITIONS_PER_PAUSED_MS: u64 = 20;
const LONGEST_PAUSE: Millis = Millis::seconds(2);
/// A cache is far behind if a reading would take more steps than this, which is about a second. Updates are shorter than
/// copies, so a nearer cache is sent those.
const FAR_BEHIND: u64 = 50;
/// One step of a comparison reads about this many items, or this many small records.
const ROWS_A_STEP: usize = 1024;
/// A member's further queries are answered at once, with nothing.
const MAX_HELD_QUERIES: usize = 64;

/// When a camp changes hubs its members all subscribe within seconds, and a reading for each would leave the hub no time for
/// anything else. So there is one at a time, with a pause after it.
#[derive(Default)]
pub(crate) struct Replays {
    /// The members that wait for the next reading.
    pub(super) queued: BTreeSet<LinkId>,
    paused_until: Millis,
    reading: Option<Reading>,
    comparisons: BTreeMap<LinkId, Comparison>,
    pace: Pace,
    /// What members have asked meanwhile, with each request's number.
    held: BTreeMap<LinkId, Vec<(u64, Query)>>,
}

struct Reading {
    members: BTreeSet<LinkId>,
    sieve: Sieve,
    /// The most positions that any of them lacks.
    lag: u64,
}

struct Comparison {
    cache: VersionVector,
    /// The cache has all that the log had of its other records when the comparison began, and all that it had itself.
    through: VersionVector,
    changed: Vec<RecordId>,
    /// The updates that the cache certainly has, and the first item that has yet to be added to them.
    had: HighWaterMarks,
    next_item: Option<Offset>,
    unread: Vec<RecordId>,
}

/// Members that can be served now, for as long as this is kept.
pub(super) struct Prepared {
    pub members: BTreeSet<LinkId>,
    _sifted: Option<Arc<Sifted>>,
}

/// How many of the log's positions a cache lacks.
fn lag(log: &IndexedLog, cache: &VersionVector) -> u64 {
    log.vector().iter().map(|(stream, n)| u64::from(n.saturating_sub(cache.get(stream)))).sum()
}

impl Comparison {
    fn new(log: &IndexedLog, cache: &Subscribe, records: &BTreeSet<RecordId>) -> Self {
        let mut through = cache.vector.clone();
        through.merge(log.vector());
        let (had, unread) = (cache.own.clone(), records.iter().copied().collect());
        Self { cache: cache.vector.clone(), through, changed: Vec::new(), had, next_item: Some(0), unread }
    }

    fn is_finished(&self) -> bool {
        self.unread.is_empty()
    }

    fn step(&mut self, cx: &Context, log: &IndexedLog) {
        if let Some(from) = self.next_item {
            self.next_item = log.add_heads_within(&*cx.disk, &self.cache, from, ROWS_A_STEP, &mut self.had);
        }
        let mut effort = 0;
        while effort < ROWS_A_STEP
            && let Some(id) = self.unread.pop_if(|_| self.next_item.is_none())
        {
            let record = log.index().exact(&*cx.disk, log, id);
            effort += 1 + record.as_ref().map_or(0, |record| record.fields.len() / 16);
            // A record has the id of its create.
            let has_create = self.had.has(id) || !log.heads().has(id);
            let edits = record.as_ref().and_then(|record| record.every_last_edit());
            if !has_create || !edits.is_some_and(|edits| edits.iter().all(|&edit| self.had.has(edit))) {
                self.changed.push(id);
            }
        }
    }
}

impl Replays {
    /// Returns whether the next look at the parked subscriptions has been put off until the pause ends.
    pub fn put_off(&mut self, cx: &mut Context) -> bool {
        (cx.now < self.paused_until).then(|| cx.timers.set(Timer::Parked, self.paused_until)).is_some()
    }

    /// Returns whether the member has been queued.
    pub(super) fn defer(&mut self, cx: &mut Context, log: &IndexedLog, id: LinkId, cache: &Subscribe) -> bool {
        let is_long = || self.queued.contains(&id) || lag(log, &cache.vector) > LONG_REPLAY;
        let must_wait = id != LOCAL && is_long() && self.put_off(cx);
        self.queued.extend(must_wait.then_some(id));
        must_wait
    }

    pub(super) fn is_at_work_for(&self, id: LinkId) -> bool {
        self.reading.as_ref().is_some_and(|reading| reading.members.contains(&id))
            || self.comparisons.get(&id).is_some_and(|comparison| !comparison.is_finished())
    }

    pub fn is_at_work(&self) -> bool {
        self.reading.is_some() || !self.comparisons.values().all(Comparison::is_finished)
    }

    /// Returns whether the query will be answered later, once the member's subscription has been tried.
    pub(super) fn hold(&mut self, id: LinkId, number: u64, query: &Query) -> bool {
        let is_busy = self.is_at_work_for(id) || self.queued.contains(&id);
        let must_wait = self.held.get(&id).map_or(is_busy, |held| held.len() < MAX_HELD_QUERIES);
        if must_wait {
            self.held.entry(id).or_default().push((number, query.clone()));
        }
        must_wait
    }

    pub(super) fn take_answerable(&mut self) -> Vec<(LinkId, Vec<(u64, Query)>)> {
        let ids = Vec::from_iter(
            self.held.keys().filter(|&&id| !self.is_at_work_for(id) && !self.queued.contains(&id)).copied(),
        );
        ids.iter().filter_map(|id| self.held.remove_entry(id)).collect()
    }

    pub(super) fn dismiss(&mut self, id: LinkId) {
        self.forget(id);
        self.held.remove(&id);
    }

    /// The updates that a cache needs are beyond this.
    pub(super) fn cut_of<'a>(&'a self, id: LinkId, cache: &'a Subscribe) -> &'a VersionVector {
        self.comparisons.get(&id).map_or(&cache.vector, |comparison| &comparison.through)
    }

    /// The member is being served. Returns the records of which it needs copies, besides those updates.
    pub(super) fn forget(&mut self, id: LinkId) -> Vec<RecordId> {
        self.queued.remove(&id);
        self.reading.iter_mut().for_each(|reading| _ = reading.members.remove(&id));
        self.reading.take_if(|reading| reading.members.is_empty());
        self.comparisons.remove(&id).map(|comparison| comparison.changed).unwrap_or_default()
    }

    /// Sets to work for those of these members that cannot be served in one step, and returns them.
    pub(super) fn prepare(&mut self, cx: &mut Context, log: &IndexedLog, readers: &[Reader]) -> BTreeSet<LinkId> {
        let (mut far, mut long, mut longest_lag) = (Vec::new(), Vec::new(), 0);
        for reader @ Reader { id, cache, records, may_replay, .. } in readers {
            let cut = if *may_replay { self.cut_of(*id, cache).clone() } else { cache.vector.clone() };
            match log.steps_to_sift(Sought { cut: &cut, records, had: &cache.own }) {
                0 => longest_lag = longest_lag.max(lag(log, &cut)),
                FAR_BEHIND.. if *may_replay && log.index().is_complete() => far.push(reader),
                _ => long.push((reader, cut)),
            }
        }
        self.pause(cx, longest_lag);
        self.comparisons.extend(far.iter().map(|it| (it.id, Comparison::new(log, it.cache, &it.records))));
        let members = BTreeSet::from_iter(long.iter().map(|(reader, _)| reader.id));
        if self.reading.is_some() {
            self.queued.extend(&members);
        } else if let Some(lag) = long.iter().map(|(_, cut)| lag(log, cut)).max() {
            let sought = long.iter().map(|(it, cut)| Sought { cut, records: &it.records, had: &it.cache.own });
            let sieve = log.sieve(&Vec::from_iter(sought), long.iter().map(|(it, _)| it.device).collect());
            self.reading = Some(Reading { members: members.clone(), sieve, lag });
        }
        far.iter().map(|reader| reader.id).chain(members).collect()
    }

    fn pause(&mut self, cx: &Context, lag: u64) {
        if lag > LONG_REPLAY {
            self.paused_until = cx.now + Millis(lag / POSITIONS_PER_PAUSED_MS).min(LONGEST_PAUSE);
        }
    }

    /// Takes a step if one is due, or if the caller `is_urgent`.
    pub(super) fn go_on(&mut self, cx: &mut Context, log: &IndexedLog, is_urgent: bool) -> Option<Prepared> {
        if !self.is_at_work() {
            // A reading ends early if its members have all left.
            if !self.queued.is_empty() {
                cx.timers.set(Timer::Parked, self.paused_until.max(cx.now));
            }
            return None;
        } else if !is_urgent && !self.pace.is_due(cx) {
            return None;
        }
        let _part = crate::meter::part(&Timer::Parked);
        if let Some((&id, comparison)) = self.comparisons.iter_mut().find(|(_, it)| !it.is_finished()) {
            comparison.step(cx, log);
            self.pace.note_step(cx);
            return comparison.is_finished().then(|| Prepared { members: [id].into(), _sifted: None });
        }
        let sifting = log.sift(&*cx.disk, &mut self.reading.as_mut()?.sieve, &cx.workers);
        if sifting != Sifting::Waiting {
            self.pace.note_step(cx);
        }
        let Reading { members, sieve, lag } = self.reading.take_if(|_| sifting == Sifting::Finished)?;
        self.pause(cx, lag);
        Some(Prepared { members, _sifted: Some(log.rely_on(sieve)) })
    }
}

/// A member whose subscription needs the log to be read.
pub(super) struct Reader<'a> {
    pub id: LinkId,
    pub device: DeviceId,
    pub cache: &'a Subscribe,
    pub records: BTreeSet<RecordId>,
    /// It can be sent updates. Otherwise the log is read only for its leases.
    pub may_replay: bool,
}
