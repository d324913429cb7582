//! Keeping members' caches up to date.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_disk::Disk;
use floodline_record::{DeviceId, Record, RecordId, Update, UpdateId};

use super::replays::Reader;
use super::{Hub, Member};
use crate::context::Context;
use crate::link::fault::Fault;
use crate::link::message::{Lack, Refresh, Subscribe, ToMember};
use crate::link::{LOCAL, Links};
use crate::log::Sought;
use crate::log::indexed::IndexedLog;
use crate::member::{FIRM_LEASES, Missed, rescue, with_subjects};
use crate::storage::log_holes::Holes;
use crate::storage::rows::encode;
use crate::timers::Timer;
use crate::version::{HighWaterMarks, VersionVector};
use crate::{LinkId, Millis, Replica};

/// A cache that lacks more updates than this is sent copies instead.
const MAX_REPLAYED: usize = 8192;
/// A cache that can only be sent copies of everything keeps this many of its leases.
const MAX_RESENT_LEASES: usize = 1024;
/// What a hub says of leases that it cannot copy must fit in one message.
const MAX_MISSED_BYTES: usize = 1 << 20;
/// An idle member is refreshed when this much has gathered for it, or at the hub's next tidying.
const MAX_GATHERED_WEIGHT: usize = 128 << 10;
/// A handheld hub has no memory for more than this, for all its members together.
const MAX_GATHERED_FOR_ALL: usize = 640 << 10;
/// One for which none have gathered is refreshed this seldom, only so that it stays above the floor.
const IDLE_REFRESH: Millis = Millis::hours(6);
/// A cache that is ahead of the log waits this long for keepers to bring the rest.
const AFRESH_AFTER: Millis = Millis::minutes(2);
/// One look at the parked subscriptions does for all the writes that are placed in this long.
const RETRY_PARKED_AFTER: Millis = Millis::seconds(2);
/// Bounds the memory for the records that all members' caches follow.
pub(super) const MAX_WATCHED: usize = 1 << 20;
/// The leases that a shelter, or a smaller hub, feeds before it holds members to even shares. They take its memory, and
/// all of them are named over the camp's radio when the hub changes.
const MAX_LENT: (usize, usize) = (1 << 17, 1 << 15);

pub(super) enum Subscription {
    None,
    /// The member has seen more than this log has, or less than its floor. It reads from its cache meanwhile.
    Parked(Subscribe),
    Live(Feed),
}

#[derive(Default)]
pub(super) struct Feed {
    /// What the cache has, once it has every refresh sent so far.
    pub vector: VersionVector,
    heads: HighWaterMarks,
    /// How many edits the hub had noted when its log last had no more than that.
    edits_noted: Option<u64>,
    afresh: bool,
    refreshed: Millis,
    gathered: Vec<Arc<Update>>,
    weight: usize,
    /// Watched records that the member may return, each with the last answer that had a copy.
    pub lent: BTreeMap<RecordId, u64>,
    lapsed: Vec<RecordId>,
    /// Records of which the member needs a copy.
    owed: BTreeSet<RecordId>,
    /// The same, but this device has none to give.
    lacking: BTreeSet<RecordId>,
}

/// Whether the log has all that a cache has. It may have the member's own writes at other positions than the
/// cache's, which were lost or are far away.
pub(crate) fn includes(log: &IndexedLog, Subscribe { vector, frontier, own, .. }: &Subscribe) -> bool {
    log.meets(vector) || (log.meets(frontier) && log.heads().covers(own))
}

/// The updates to a cache's records at positions that it lacks, but for those that it `has` from other positions.
/// Nothing if some of those positions are below `floor`, or the log cannot tell.
pub(crate) fn missed(
    disk: &dyn Disk,
    log: &IndexedLog,
    subscribe: &Subscribe,
    has: &HighWaterMarks,
    floor: &VersionVector,
) -> Option<Vec<Update>> {
    missed_by_each(disk, log, &[Sought { cut: &subscribe.vector, records: &followed_by(subscribe), had: has }], floor)
        .remove(0)
}

/// A cache's own records and its leases.
pub(crate) fn followed_by(cache: &Subscribe) -> BTreeSet<RecordId> {
    cache.records().chain(cache.lent.iter().copied()).collect()
}

/// As `missed`, for several caches in one reading of the log.
fn missed_by_each(
    disk: &dyn Disk,
    log: &IndexedLog,
    caches: &[Sought],
    floor: &VersionVector,
) -> Vec<Option<Vec<Update>>> {
    let are_readable = Vec::from_iter(caches.iter().map(|cache| log.peer_meets(cache.cut, floor)));
    let caches = || caches.iter().zip(&are_readable).map(|(cache, is_readable)| is_readable.then_some(*cache));
    let sought = Vec::from_iter(caches().flatten().filter(|cache| !cache.records.is_empty()));
    let mut found = log.missed_by_each(disk, &sought, |_| true).into_iter();
    caches().map(|cache| if cache?.records.is_empty() { Some(Vec::new()) } else { found.next()? }).collect()
}

/// What a cache at that vector needs in order to keep `leases` of which it is sent no copies, and to tell which of
/// the amounts in the `compared` records are lost.
pub(crate) fn missed_by_leases(
    disk: &dyn Disk,
    log: &IndexedLog,
    (vector, own): (&VersionVector, &HighWaterMarks),
    floor: &VersionVector,
    leases: &[RecordId],
    compared: &BTreeSet<RecordId>,
) -> Option<Missed> {
    let leases: BTreeSet<_> = leases.iter().copied().collect();
    let records = Some(&leases | compared).filter(|records| !records.is_empty())?;
    let matters = |it: &Update| leases.contains(&it.record()) || it.changes.iter().any(|change| change.is_amount());
    let since = || log.missed(disk, vector, &records, own, matters);
    let room = MAX_MISSED_BYTES.checked_sub(encode(log.heads()).len())?;
    let updates = log.peer_meets(vector, floor).then(since).flatten().filter(|updates| encode(updates).len() <= room);
    Some(Missed { heads: log.heads().clone(), updates })
}

impl Hub {
    pub(super) fn subscription(&mut self, id: LinkId) -> Result<&mut Subscription, Fault> {
        self.members.get_mut(&id).map(|member| &mut member.subscription).ok_or(Fault::OutOfTurn)
    }

    fn park(&mut self, id: LinkId, subscribe: Subscribe, now: Millis) {
        self.parked.entry(id).or_insert(now);
        self.members.entry(id).and_modify(|member| member.subscription = Subscription::Parked(subscribe));
    }

    /// The caller must try the subscription, which puts it back.
    fn unpark(&mut self, id: LinkId) -> Option<Subscribe> {
        let slot = self.subscription(id).ok().filter(|it| matches!(it, Subscription::Parked(_)))?;
        let Subscription::Parked(parked) = std::mem::replace(slot, Subscription::None) else { return None };
        Some(parked)
    }

    pub(super) fn watch(&mut self, id: LinkId, record: RecordId) -> Result<(), Fault> {
        let crowded = self.watchers.len() >= MAX_WATCHED;
        match self.subscription(id)? {
            Subscription::Parked(parked) if parked.inexact.len() < MAX_WATCHED => parked.inexact.push(record),
            Subscription::Live(feed) if !crowded => {
                feed.owed.insert(record);
                feed.lent.remove(&record);
                self.watchers.insert((record, id));
            }
            _ => return Err(Fault::Overloaded),
        }
        Ok(())
    }

    pub(super) fn take_back(&mut self, id: LinkId, mut leases: Vec<(RecordId, u64)>) -> Result<(), Fault> {
        if let Subscription::Live(feed) = self.subscription(id)? {
            leases
                .retain(|(record, answer)| feed.lent.get(record) == Some(answer) && feed.lent.remove(record).is_some());
            leases.into_iter().for_each(|(record, _)| self.watchers.remove(&(record, id)));
        }
        Ok(())
    }

    /// An edit can get here before its record's create, and so before the creator has asked for that to be watched.
    fn unwatching_creator(&self, log: &IndexedLog, record: RecordId) -> Option<LinkId> {
        let id = log.is_early(record).then(|| self.link_to(record.writer.device))??;
        (!self.watchers.contains(&(record, id))).then_some(id)
    }

    /// Copies of records that the index lacks, made from the log. That is slow, so it is done only for the records that
    /// a member created on a disk that it has lost, and for those that a vehicle's crew edits: it has no other hub.
    fn remake_for(
        &self,
        disk: &dyn Disk,
        log: &IndexedLog,
        id: LinkId,
        lacking: &[RecordId],
    ) -> Vec<(RecordId, Record)> {
        let Member { device, role, .. } = self.members[&id];
        let own: BTreeSet<_> =
            lacking.iter().copied().filter(|it| it.writer.device == device || role.is_vehicle()).collect();
        if own.is_empty() {
            return Vec::new();
        }
        let recent = rescue::recent_base(disk, log);
        let found = log.remake(disk, own.clone(), &recent);
        own.into_iter().filter_map(|record| with_subjects(&found, record)).flatten().collect()
    }

    /// A copy would hide the first edits in it, and a member may one day have to write those again one by one.
    pub(super) fn watch_new(
        &mut self,
        cx: &mut Context,
        log: &IndexedLog,
        links: &mut Links,
        id: LinkId,
        record: RecordId,
    ) -> Result<(), Fault> {
        self.watch(id, record)?;
        let is_unheard_of = !log.is_early(record) && !log.writers().may_have(record);
        if is_unheard_of && let Subscription::Live(feed) = self.subscription(id)? {
            feed.owed.remove(&record);
            links.send(cx, id, ToMember::Confirmed(record));
        }
        Ok(())
    }
}

/// What brings an empty cache from that vector to the log's.
pub(crate) fn refresh_from(
    log: &IndexedLog,
    log_holes: &Holes,
    me: DeviceId,
    vector: &VersionVector,
    heads: HighWaterMarks,
) -> Refresh {
    let grown = log.vector().beyond(vector);
    Refresh {
        grown: grown.iter().map(|(stream, n)| (stream, n, log.last_written(stream))).collect(),
        frontier: log.frontier().clone(),
        witnesses: (!log_holes.has_any()).then_some(me).into_iter().collect(),
        heads,
        ..Refresh::default()
    }
}

/// Whether the log can tell which of a member's writes it has. Placing the others again will settle that.
fn is_sure_of(cx: &mut Context, log: &IndexedLog, links: &mut Links, id: LinkId, writes: &[UpdateId]) -> bool {
    let unsure: Vec<_> = writes.iter().copied().filter(|&write| log.writers().is_unsure_of(write)).collect();
    let is_sure = unsure.is_empty();
    if !is_sure {
        links.send(cx, id, ToMember::Resend(unsure));
    }
    is_sure
}

impl Replica {
    pub(super) fn subscribe(&mut self, id: LinkId, subscribe: Subscribe) -> Result<(), Fault> {
        if self.hub.watchers.len() + subscribe.records().count() + subscribe.lent.len() > MAX_WATCHED {
            return Err(Fault::Overloaded);
        }
        let Subscription::None = self.hub.subscription(id)? else { return Err(Fault::OutOfTurn) };
        let fingerprint = crate::storage::rows::fingerprint(&subscribe);
        self.hub.members.entry(id).and_modify(|member| member.subscribed_with = fingerprint);
        self.send(id, ToMember::Subscribed(fingerprint));
        if self.hub.replays.defer(&mut self.cx, &self.log, id, &subscribe) {
            self.hub.park(id, subscribe, self.cx.now);
        } else {
            self.try_subscriptions(vec![(id, subscribe)]);
        }
        if !self.waiting.is_empty() {
            self.waiting.runs.note_change(self.hub.members[&id].device);
            self.districts.tell_of_held_back_soon(&mut self.cx);
        }
        Ok(())
    }

    /// Whether the log has all that a cache has, or at least, after a while, all that its device has shown.
    fn could_serve(&self, id: LinkId, subscribe: &Subscribe) -> bool {
        let has_waited = self.hub.parked.get(&id).is_some_and(|&since| self.cx.now - since >= AFRESH_AFTER);
        // A full vehicle's cache is ahead of its log because a peer has brought it up to date.
        let stays_behind = self.me.role.is_vehicle() && self.is_full();
        // A device that cannot show what it has edited is not kept waiting by a shelter, which has a copy of everything.
        let is_urgent = self.log.index().is_complete() && !subscribe.inexact.is_empty();
        let is_due = ((has_waited || is_urgent) && !stays_behind && !self.log.vector().is_empty())
            || self.lost_spans.meets(&self.log, &subscribe.vector);
        let is_ready = is_due && self.duty.is_sequencing() && !self.past.is_behind(self.log.vector());
        includes(&self.log, subscribe)
            || (is_ready && subscribe.past.as_ref().is_some_and(|past| past.is_in(&self.log)))
    }

    /// Those that need a long reading of the log stay parked until `go_on_replaying` has done that.
    fn try_subscriptions(&mut self, subscriptions: Vec<(LinkId, Subscribe)>) {
        let (mut verdicts, mut readers) = (Vec::new(), Vec::new());
        for &(id, ref cache) in &subscriptions {
            self.hub.replays.queued.remove(&id);
            let is_sure = is_sure_of(&mut self.cx, &self.log, &mut self.links, id, &cache.beyond);
            let may_replay = is_sure && includes(&self.log, cache);
            verdicts.push(is_sure);
            let may_lapse = || {
                cache.lent.len() > if self.log.index().is_complete() { MAX_RESENT_LEASES } else { 0 }
                    || self.lost_spans.meets(&self.log, &cache.vector)
            };
            let needs_log = may_replay || (is_sure && may_lapse() && self.could_serve(id, cache));
            if needs_log && self.log.peer_meets(&cache.vector, self.log.floor()) {
                let device = self.hub.members[&id].device;
                readers.push(Reader { id, device, cache, records: followed_by(cache), may_replay });
            }
        }
        let waiting = self.hub.replays.prepare(&mut self.cx, &self.log, &readers);
        readers.retain(|reader| reader.may_replay && !waiting.contains(&reader.id));
        let sought = readers.iter().map(|Reader { id, cache, records, .. }| Sought {
            cut: self.hub.replays.cut_of(*id, cache),
            records,
            had: &cache.own,
        });
        let found = missed_by_each(&*self.cx.disk, &self.log, &Vec::from_iter(sought), self.log.floor());
        let mut found = BTreeMap::from_iter(readers.into_iter().map(|reader| reader.id).zip(found));
        for ((id, subscribe), is_sure) in subscriptions.into_iter().zip(verdicts) {
            if !waiting.contains(&id) {
                self.try_subscription(id, subscribe, is_sure, found.remove(&id).flatten());
            } else {
                self.hub.park(id, subscribe, self.cx.now);
            }
        }
    }

    /// Takes the next step for the members that wait for a reading of the log, or all the steps if it `is_urgent`.
    pub(crate) fn go_on_replaying(&mut self, is_urgent: bool) {
        loop {
            if let Some(prepared) = self.hub.replays.go_on(&mut self.cx, &self.log, is_urgent) {
                let due = prepared.members.iter().filter_map(|&id| Some((id, self.hub.unpark(id)?))).collect();
                self.try_subscriptions(due);
            }
            if !is_urgent || !self.hub.replays.is_at_work() {
                break;
            }
        }
        for (id, queries) in self.hub.replays.take_answerable() {
            if let Err(fault) = queries.iter().try_for_each(|(number, query)| self.query(id, *number, query)) {
                self.drop_link(id, fault);
            }
        }
    }

    fn try_subscription(&mut self, id: LinkId, mut subscribe: Subscribe, is_sure: bool, updates: Option<Vec<Update>>) {
        // A member that asks for a copy of a record may be unable to apply a stand-in that has no advice.
        let is_unusable = |update: &Update| {
            update.lacks_advice()
                && subscribe.inexact.contains(&update.record())
                && self.log.copy_with_subjects(&*self.cx.disk, update.record()).is_none()
        };
        let updates = updates.filter(|updates| !updates.iter().any(is_unusable));
        let (afresh, has_updates) = (!self.log.vector().covers(&subscribe.vector), updates.is_some());
        let is_ready = is_sure && self.could_serve(id, &subscribe);
        subscribe.needs_copies = is_ready && !has_updates;
        let has_copies =
            || subscribe.records().all(|record| self.log.copy_with_subjects(&*self.cx.disk, record).is_some());
        let subscription = if is_ready && (has_updates || has_copies()) {
            let Subscribe { vector, own, exact, inexact, mut lent, .. } = subscribe;
            let all: BTreeSet<_> = exact.into_iter().chain(inexact.iter().copied()).collect();
            lent.retain(|record| !all.contains(record));
            let mut feed = Feed { owed: inexact.into_iter().collect(), ..Feed::default() };
            feed.owed.extend(self.hub.replays.forget(id));
            feed.gathered = updates.into_iter().flatten().map(Arc::new).collect();
            if !has_updates {
                // Copies are the only way up from below the floor.
                // A member whose positions are lost compares each lease with the log's copy, to find its last copies.
                let has_lost_positions = !self.log.meets(&vector) && self.lost_spans.meets(&self.log, &vector);
                if !has_lost_positions {
                    feed.lapsed = lent.split_off(lent.len().min(MAX_RESENT_LEASES));
                }
                feed.lapsed.extend(
                    lent.extract_if(.., |record| self.log.copy_with_subjects(&*self.cx.disk, *record).is_none()),
                );
                feed.owed = all.iter().chain(&lent).copied().collect();
                let compared = if has_lost_positions { &feed.owed } else { &BTreeSet::new() };
                let (disk, floor) = (&*self.cx.disk, self.log.floor());
                let missed = missed_by_leases(disk, &self.log, (&vector, &own), floor, &feed.lapsed, compared);
                if let Some(missed) = missed.filter(|missed| has_lost_positions || missed.updates.is_some()) {
                    // The member returns those that it cannot keep.
                    lent.extend(&feed.lapsed);
                    self.send(id, ToMember::Missed(Box::new(missed)));
                }
            } else if feed.gathered.len() > MAX_REPLAYED && self.log.index().is_complete() {
                // From far behind, copies of the records that have changed are the shorter way.
                feed.owed.extend(feed.gathered.drain(..).map(|update| update.record()));
            }
            feed.lent = lent.into_iter().map(|record| (record, 0)).collect();
            let missed = crate::storage::migrations::records_missed_by_caches(&*self.cx.disk).into_iter();
            feed.owed.extend(missed.filter(|record| all.contains(record) || feed.lent.contains_key(record)));
            self.hub.watchers.extend(all.iter().chain(feed.lent.keys()).map(|&record| (record, id)));
            self.hub.parked.remove(&id);
            let edits = &self.hub.recent_edits;
            let noted = if vector.covers(self.log.vector()) { Some(edits.count) } else { edits.count_before(&vector) };
            feed.edits_noted = noted.filter(|_| !afresh);
            Subscription::Live(Feed { vector: if afresh { VersionVector::default() } else { vector }, afresh, ..feed })
        } else {
            let due = *self.hub.parked.entry(id).or_insert(self.cx.now) + AFRESH_AFTER;
            if self.cx.now < due {
                self.cx.timers.set(Timer::Parked, due);
            }
            if is_sure && !is_ready {
                self.lost_spans.tell_of_loss(
                    &mut self.cx,
                    &self.log,
                    self.duty,
                    &mut self.links,
                    id,
                    &subscribe.vector,
                );
            }
            Subscription::Parked(subscribe)
        };
        if let Ok(slot) = self.hub.subscription(id) {
            *slot = subscription;
            self.refresh(id);
            self.recall_if_crowded(id);
        }
    }

    /// The member says which leases end, since it may have edited any of them.
    pub(super) fn recall_if_crowded(&mut self, id: LinkId) {
        let lent = |member: &Member| match &member.subscription {
            Subscription::Live(feed) => feed.lent.len(),
            _ => 0,
        };
        let (members, most) = (&self.hub.members, if self.log.index().is_complete() { MAX_LENT.0 } else { MAX_LENT.1 });
        let share = (most / members.len().max(1)).max(FIRM_LEASES);
        if members.get(&id).is_some_and(|it| lent(it) > share) && members.values().map(lent).sum::<usize>() > most {
            self.tell(id, ToMember::Recall(share));
        }
    }

    /// The log has grown, or copies have come, so parked subscriptions may be able to start.
    pub(crate) fn retry_parked(&mut self, copies_too: bool) {
        let mut due = Vec::new();
        for id in self.hub.parked.clone().into_keys() {
            let Some(Subscription::Parked(parked)) = self.hub.members.get(&id).map(|member| &member.subscription)
            else {
                continue;
            };
            if self.hub.replays.is_at_work_for(id) {
                continue;
            }
            let worth_trying = copies_too
                || (self.could_serve(id, parked)
                    && (!parked.needs_copies || parked.records().next().is_none())
                    && !self.hub.replays.defer(&mut self.cx, &self.log, id, parked));
            due.extend(worth_trying.then(|| self.hub.unpark(id)).flatten().map(|parked| (id, parked)));
        }
        self.try_subscriptions(due);
    }

    pub(crate) fn copies_arrived(&mut self, records: &[RecordId]) {
        for member in self.hub.members.values_mut() {
            if let Subscription::Live(feed) = &mut member.subscription {
                feed.owed.append(&mut feed.lacking);
            }
        }
        self.retry_parked(true);
        // A short disk may not keep them for long.
        self.refresh_members(false);
        self.hub.supplement_listings(&mut self.cx, &self.log, &mut self.links, records);
        self.cx.actions.push(crate::Action::News(Vec::new()));
    }

    /// A contact has begun. Asks shelters for the records that members need and this device lacks, and tells those
    /// members.
    pub(crate) fn inquire_for_members(&mut self) {
        self.retry_parked(true);
        let (mut lacking, mut unserved) = (BTreeSet::new(), Vec::new());
        for (&id, member) in &self.hub.members {
            match &member.subscription {
                Subscription::Live(feed) if !feed.lacking.is_empty() && !self.log.index().is_complete() => {
                    lacking.extend(&feed.lacking);
                    unserved.push((id, Lack::Copy));
                }
                Subscription::Parked(parked) if parked.needs_copies => {
                    lacking.extend(
                        parked
                            .records()
                            .filter(|&record| self.log.copy_with_subjects(&*self.cx.disk, record).is_none()),
                    );
                    unserved.push((id, Lack::Updates));
                }
                Subscription::Parked(_) => unserved.push((id, Lack::Past)),
                _ => {}
            }
        }
        lacking.into_iter().for_each(|record| self.fetch_requests.inquire_after_record(record));
        self.hub.inquire_after_gaps(&mut self.fetch_requests);
        unserved.into_iter().for_each(|(id, lack)| self.send(id, ToMember::Unserved(lack)));
    }

    /// The log has gained updates that it cannot give to feeds: it skipped them, or they may be repeats.
    pub(crate) fn restart_subscriptions(&mut self) {
        self.hub.recent_edits.note_gap();
        let live = self.hub.neighbours().filter(|(_, member)| matches!(member.subscription, Subscription::Live(_)));
        live.map(|(id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| self.hang_up(id));
        if self.links.upstream == Some(LOCAL) {
            self.attach(Some(LOCAL));
        }
    }

    pub(crate) fn feed_watchers(&mut self, updates: &[&Arc<Update>]) {
        self.hub.recent_edits.note(updates, self.log.vector());
        let share = MAX_GATHERED_FOR_ALL / self.hub.members.len().max(1);
        let limit = if self.log.index().is_complete() { MAX_GATHERED_WEIGHT } else { MAX_GATHERED_WEIGHT.min(share) };
        let mut due = BTreeSet::new();
        for update in updates {
            let creator = self.hub.unwatching_creator(&self.log, update.record());
            for id in self.hub.watchers.of(update.record()).chain(creator) {
                if let Some(Member { device, subscription: Subscription::Live(feed), .. }) =
                    self.hub.members.get_mut(&id)
                {
                    // A member that edited the record before this came cannot read its own edit until it has a copy.
                    let is_awaited = update.is_create() && update.id.writer.device != *device;
                    feed.gathered.push(Arc::clone(update));
                    feed.weight += update.weight();
                    due.extend((is_awaited || feed.weight >= limit).then_some(id));
                }
            }
        }
        due.into_iter().for_each(|id| self.refresh(id));
        // A member's own writes are part of its past, and are placed only after it has subscribed.
        let mut writers = updates.iter().filter_map(|update| self.hub.link_to(update.id.writer.device));
        if !self.hub.parked.is_empty() && writers.any(|id| self.hub.parked.contains_key(&id)) {
            self.cx.timers.set(Timer::Parked, self.cx.now + RETRY_PARKED_AFTER);
        }
    }

    /// Refreshes the members for which something has gathered, and the rest too if `all` or if it has been long.
    pub(crate) fn refresh_members(&mut self, all: bool) {
        let due = self.hub.members.iter().filter(|&(&id, member)| match &member.subscription {
            Subscription::Live(feed) if self.hub.unreleased.count_for(id) == 0 => {
                all || !feed.gathered.is_empty()
                    || !feed.owed.is_empty()
                    || self.cx.now - feed.refreshed >= IDLE_REFRESH
            }
            _ => false,
        });
        due.map(|(&id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| self.refresh(id));
    }

    pub(super) fn refresh(&mut self, id: LinkId) {
        let Ok(Subscription::Live(feed)) = self.hub.subscription(id) else { return };
        let (mut copies, mut lacking) = (BTreeMap::new(), Vec::new());
        let mut owed = std::mem::take(&mut feed.owed);
        // A record that was kept before its create came needs its subject now. A writer has its own record's already.
        let subjects = feed.gathered.iter().filter_map(|update| Some((update.id.writer.device, update.subject()?)));
        for (writer, subject) in subjects.collect::<Vec<_>>() {
            if writer != self.hub.members[&id].device || !self.hub.watchers.contains(&(subject, id)) {
                owed.insert(subject);
            }
        }
        for record in owed {
            match self.log.copy_with_subjects(&*self.cx.disk, record) {
                Some(group) => copies.extend(group),
                None => lacking.push(record),
            }
        }
        copies.extend(self.hub.remake_for(&*self.cx.disk, &self.log, id, &lacking));
        copies.values_mut().for_each(|copy| self.log.vouch_for_editors(copy));
        self.hub.watchers.extend(copies.keys().map(|&record| (record, id)));
        let Some(member) = self.hub.members.get_mut(&id) else { return };
        let Subscription::Live(feed) = &mut member.subscription else { return };
        feed.lacking.extend(lacking);
        feed.lacking.retain(|record| !copies.contains_key(record));
        feed.lent.retain(|record, _| !copies.contains_key(record));
        feed.gathered.retain(|update| !copies.contains_key(&update.record()));
        (feed.refreshed, feed.weight) = (self.cx.now, 0);
        let device = member.device;
        let heads = self.log.heads().of(device).beyond(&feed.heads);
        let is_news = !feed.vector.covers(self.log.vector()) || !heads.is_empty();
        if !is_news && copies.is_empty() && feed.lapsed.is_empty() && !feed.afresh {
            return;
        }
        let before = std::mem::replace(&mut feed.vector, self.log.vector().clone());
        feed.heads.merge(&heads);
        let noted = feed.edits_noted.replace(self.hub.recent_edits.count).filter(|_| id != LOCAL);
        let mut refresh = Refresh {
            edits: noted.and_then(|count| self.hub.recent_edits.since(count)),
            lapsed: std::mem::take(&mut feed.lapsed),
            afresh: std::mem::take(&mut feed.afresh),
            updates: std::mem::take(&mut feed.gathered),
            copies: copies.into_iter().collect(),
            ..refresh_from(&self.log, &self.log_holes, self.me.device, &before, heads)
        };
        if id == LOCAL {
            refresh.frontier = self.log.basis().clone();
        }
        let has_others_writes =
            !refresh.copies.is_empty() || refresh.updates.iter().any(|update| update.id.writer.device != device);
        if has_others_writes && !self.has_cache() {
            self.hub.send_last_copies(&mut self.cx, &self.outbox, &mut self.links, &self.exchanges, id, &refresh);
        }
        self.tell(id, ToMember::Refresh(refresh));
    }
}
