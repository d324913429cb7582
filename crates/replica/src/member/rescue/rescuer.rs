//! The rescuer's part: working out a refresh for a peer's cache from this device's log.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodline_disk::Disk;
use floodline_record::{DeviceId, Record, RecordId, Update};

use super::chunks::{self, Sending};
use crate::LinkId;
use crate::context::Context;
use crate::hub::subscription;
use crate::index::MAX_ABOUT_DEPTH;
use crate::link::Links;
use crate::link::message::{Contents, Refresh, RefreshRequest, Subscribe, SyncMessage};
use crate::log::indexed::IndexedLog;
use crate::log::{Base, Sieve, Sifting, Sought};
use crate::member::{FIRM_LEASES, Missed};
use crate::storage::log_holes::Holes;
use crate::storage::rows::encode;
use crate::sync::Exchanges;
use crate::version::{HighWaterMarks, VersionVector};
use crate::workers::Pace;

/// The most of its log that a device reads through for one cache.
const MAX_READ_BYTES: u64 = 24 << 20;
/// The longest refresh for a peer that cannot take it in chunks.
const MAX_WHOLE_BYTES: usize = 2 << 20;
/// Copies of more than the firm leases are sent only within this, so that a refresh still fits in one pass.
const MAX_BYTES_WITH_LEASES: usize = 512 << 10;
/// A record's edits are replayed up to this size even if a copy would be shorter, since a copy hides the amounts that
/// the member may one day have to write again.
const ALWAYS_REPLAYED_BYTES: usize = 4 << 10;

/// What a device owes a peer that has asked to be rescued.
#[derive(Default)]
pub(crate) struct RescueDue {
    /// It waits here until the camp's hub has had its summaries.
    request: Option<Box<RefreshRequest>>,
    /// The log is read in steps meanwhile, if there is much of it to read.
    sieve: Option<Sieve>,
    pace: Pace,
    pub chunks: Sending,
}

impl RescueDue {
    pub fn take_request(&mut self, disk: &dyn Disk, log: &IndexedLog, request: Box<RefreshRequest>) {
        let (cache, recent) = (&request.cache, recent_base(disk, log));
        let all = || cache.records().chain(cache.lent.iter().copied());
        let is_recent = log.peer_meets(&cache.vector, &recent.vector);
        let may_replay = is_recent && subscription::includes(log, cache);
        let copied = if may_replay { cache.inexact.clone() } else { all().collect() };
        let is_remade = |&id: &RecordId| !recent.may_have_updates_to(id) && log.index().exact(disk, log, id).is_none();
        let (updated, remade) = (all().filter(|_| is_recent).collect(), copied.into_iter().filter(is_remade).collect());
        let had = &HighWaterMarks::default();
        let sought =
            [(&cache.vector, &updated), (&recent.vector, &remade)].map(|(cut, records)| Sought { cut, records, had });
        let sought = Vec::from_iter(sought.into_iter().filter(|it| !it.records.is_empty()));
        self.sieve = sought.iter().any(|&it| log.steps_to_sift(it) > 0).then(|| log.sieve(&sought, Default::default()));
        self.request = Some(request);
    }

    pub fn is_at_work(&self) -> bool {
        self.sieve.is_some() || self.chunks.has_more()
    }

    /// Takes a step if one is due. Returns whether the refresh can now be worked out without decoding much.
    fn sift(&mut self, cx: &mut Context, log: &IndexedLog) -> bool {
        let Some(sieve) = &mut self.sieve else { return true };
        let sifting = if self.pace.is_due(cx) { log.sift(&*cx.disk, sieve, &cx.workers) } else { Sifting::Waiting };
        if sifting == Sifting::Unfinished {
            self.pace.note_step(cx);
        }
        sifting == Sifting::Finished
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Rescuer<'a> {
    pub disk: &'a dyn Disk,
    pub me: DeviceId,
    pub log: &'a IndexedLog,
    pub log_holes: &'a Holes,
}

/// Answers the peer's request, if it has made one and its turn has come. The peer is told nothing if this log cannot help.
pub(crate) fn answer_when_free(
    cx: &mut Context,
    (me, log, log_holes): (DeviceId, &IndexedLog, &Holes),
    links: &mut Links,
    exchanges: &mut Exchanges,
    id: LinkId,
) -> Option<()> {
    // A cache that got ahead of its hub could be neither answered nor have its writes placed there.
    let due = exchanges.get_mut(&id).map(|exchange| &mut exchange.rescue).filter(|due| due.request.is_some())?;
    if !due.sift(cx, log) || exchanges.is_busy_with_a_hub(cx.now, links) {
        return None;
    }
    let due = &mut exchanges.get_mut(&id)?.rescue;
    let _sifted = due.sieve.take().map(|sieve| log.rely_on(sieve));
    let rescuer = Rescuer { disk: &*cx.disk, me, log, log_holes };
    let mut answer = rescuer.refresh_for(links.peer(id)?.device, &*due.request.take()?)?;
    // Each record's updates stay in order. Side by side, they make the same chunks however far the log has grown.
    answer.0.updates.sort_by_key(|update| update.record());
    let bytes = encode(&answer);
    let message = if bytes.len() > chunks::BATCH_BYTES && links.get(&id)?.wire() >= chunks::SINCE {
        SyncMessage::RefreshInChunks(due.chunks.start(bytes)?)
    } else {
        (bytes.len() <= MAX_WHOLE_BYTES).then(|| SyncMessage::Refresh(Box::new(answer)))?
    };
    links.send(cx, id, message);
    Some(())
}

/// The index's copies of the records whose edits would take more bytes.
fn shorter_copies(disk: &dyn Disk, log: &IndexedLog, updates: &[Update]) -> BTreeMap<RecordId, Record> {
    let mut sizes = BTreeMap::<_, usize>::new();
    updates.iter().for_each(|update| *sizes.entry(update.record()).or_default() += encode(update).len());
    // A cache that lacks a record's create may lack its subject too.
    updates.iter().filter(|update| update.origin().is_some()).for_each(|update| _ = sizes.remove(&update.record()));
    let shorter = |(id, bytes)| Some((id, log.index().exact(disk, log, id).filter(|copy| encode(copy).len() < bytes)?));
    sizes.into_iter().filter(|&(_, bytes)| bytes > ALWAYS_REPLAYED_BYTES).filter_map(shorter).collect()
}

/// The part of the log that is too far back to read through for one cache.
pub(crate) fn recent_base(disk: &dyn Disk, log: &IndexedLog) -> Base {
    log.base_before(disk, log.prefix(MAX_READ_BYTES, |_| true, |_| true))
}

/// Whether a cache may have one of these updates from a position that the log lacks, and so would apply it twice.
fn may_repeat(disk: &dyn Disk, log: &IndexedLog, updates: &[Update], contents: &Contents, recent: &Base) -> bool {
    let mut due = BTreeMap::<_, u32>::new();
    updates.iter().for_each(|update| *due.entry(update.record()).or_default() += 1);
    // A copy that would end with as many updates as the log has can have none from those positions.
    let unnamed = contents.unnamed.iter().filter_map(|&(id, had)| Some((id, had.saturating_add(*due.get(&id)?))));
    let unnamed: BTreeMap<_, _> = unnamed.collect();
    let remade = log.remake(disk, unnamed.keys().copied().collect(), recent);
    unnamed.iter().any(|(id, &count)| remade.get(id).is_none_or(|record| record.version.updates != count))
        || updates.iter().any(|it| !it.is_create() && it.id.seq <= contents.horizons.get(it.id.writer.device))
}

/// The copies that a cache needs, and that would be the same if the log had the positions that it lacks.
fn copies_alongside(
    disk: &dyn Disk,
    log: &IndexedLog,
    RefreshRequest { cache, tail, .. }: &RefreshRequest,
    recent: &Base,
) -> BTreeMap<RecordId, Record> {
    let Some(tail) = tail else { return BTreeMap::new() };
    let found = log.remake(disk, cache.inexact.iter().copied().collect(), recent);
    let is_exact = |(id, copy): &(_, Record)| copy.has_create() && tail.adds_nothing_to(*id, log);
    let groups = cache.inexact.iter().filter_map(|&id| {
        let mut group = with_subjects(&found, id)?;
        group.retain(|(id, _)| !cache.exact.contains(id) && !cache.lent.contains(id));
        group.iter().all(is_exact).then_some(group)
    });
    groups.flatten().collect()
}

/// What a device that is carrying on needs besides the refresh, in order to tell what only it has.
pub(super) fn missed_by_last_copies(
    disk: &dyn Disk,
    log: &IndexedLog,
    RefreshRequest { cache, is_carrying_on, .. }: &RefreshRequest,
    refresh: &Refresh,
    recent: &Base,
) -> Option<Missed> {
    let copied = (*is_carrying_on && refresh.afresh).then(|| refresh.copies.iter().map(|&(id, _)| id).collect())?;
    subscription::missed_by_leases(disk, log, (&cache.vector, &cache.own), &recent.vector, &refresh.lapsed, &copied)
}

/// What leaves a cache's vector the same as the log's.
fn refresh_to_log(log: &IndexedLog, log_holes: &Holes, me: DeviceId, device: DeviceId, cache: &Subscribe) -> Refresh {
    let afresh = !log.vector().covers(&cache.vector);
    let from = if afresh { &VersionVector::default() } else { &cache.vector };
    Refresh { afresh, ..subscription::refresh_from(log, log_holes, me, from, log.heads().of(device)) }
}

impl Rescuer<'_> {
    fn refresh_for(&self, device: DeviceId, request: &RefreshRequest) -> Option<(Refresh, Option<Missed>)> {
        if request.cache.beyond.iter().any(|&write| self.log.writers().is_unsure_of(write)) {
            return None;
        }
        let recent = recent_base(self.disk, self.log);
        let refresh = (self.catch_up(device, &request.cache, &recent))
            .or_else(|| self.start_afresh(device, &request.cache, &recent))
            .or_else(|| self.go_on_alongside(device, request, &recent))?;
        let missed = missed_by_last_copies(self.disk, self.log, request, &refresh, &recent);
        Some((refresh, missed))
    }

    /// The log has all that the cache has, and sends the updates since.
    fn catch_up(&self, device: DeviceId, cache: &Subscribe, recent: &Base) -> Option<Refresh> {
        let mut updates = subscription::includes(self.log, cache)
            .then(|| subscription::missed(self.disk, self.log, cache, &cache.own, &recent.vector))??;
        let found = self.log.remake(self.disk, cache.inexact.iter().copied().collect(), recent);
        let mut copies = shorter_copies(self.disk, self.log, &updates);
        copies.extend(cache.inexact.iter().filter_map(|&id| with_subjects(&found, id)).flatten());
        updates.retain(|update| !copies.contains_key(&update.record()));
        let (updates, copies) = (updates.into_iter().map(Arc::new).collect(), copies.into_iter().collect());
        Some(Refresh { updates, copies, ..refresh_to_log(self.log, self.log_holes, self.me, device, cache) })
    }

    /// The log has at least all that the device has shown, and sends a copy of every record.
    pub(super) fn start_afresh(&self, device: DeviceId, cache: &Subscribe, recent: &Base) -> Option<Refresh> {
        if !subscription::includes(self.log, cache) && !cache.past.as_ref()?.is_in(self.log) {
            return None;
        }
        let mut found = self.log.remake(self.disk, cache.records().chain(cache.lent.iter().copied()).collect(), recent);
        let groups: Option<Vec<_>> = cache.records().map(|id| with_subjects(&found, id)).collect();
        let mut copies: BTreeMap<_, _> = groups?.into_iter().flatten().collect();
        let mut bytes = encode(&copies).len();
        for (rank, (id, copy)) in cache.lent.iter().filter_map(|id| found.remove_entry(id)).enumerate() {
            bytes += encode(&(id, &copy)).len();
            if rank >= FIRM_LEASES && bytes > MAX_BYTES_WITH_LEASES {
                break;
            }
            copies.insert(id, copy);
        }
        let lapsed = cache.lent.iter().copied().filter(|id| !copies.contains_key(id)).collect();
        Some(Refresh {
            lapsed,
            copies: copies.into_iter().collect(),
            ..refresh_to_log(self.log, self.log_holes, self.me, device, cache)
        })
    }

    /// The device has shown what the log lacks, and may never have. The cache keeps that, and gets all that the log
    /// has besides.
    pub(super) fn go_on_alongside(
        &self,
        device: DeviceId,
        refresh_request: &RefreshRequest,
        recent: &Base,
    ) -> Option<Refresh> {
        let (cache, contents) = (&refresh_request.cache, refresh_request.contents.as_ref()?);
        let mut has = contents.heads.clone();
        has.merge(&cache.own);
        let in_tail = refresh_request.tail.as_ref().and_then(|tail| tail.edits_beyond(self.log));
        let is_tail_known = in_tail.map(|edits| edits.for_each(|edit| has.add(edit))).is_some();
        let copies = copies_alongside(self.disk, self.log, refresh_request, recent);
        let is_news = !cache.vector.covers(self.log.vector()) || !copies.is_empty();
        let mut updates = is_news.then(|| subscription::missed(self.disk, self.log, cache, &has, &recent.vector))??;
        updates.retain(|update| !copies.contains_key(&update.record()));
        if !is_tail_known && may_repeat(self.disk, self.log, &updates, contents, recent) {
            return None;
        }
        let mut refresh =
            subscription::refresh_from(self.log, self.log_holes, self.me, &cache.vector, self.log.heads().of(device));
        refresh.frontier.merge(&cache.frontier);
        // Only they can bring what the log lacks.
        refresh.witnesses.clone_from(&cache.witnesses);
        let (updates, copies) = (updates.into_iter().map(Arc::new).collect(), copies.into_iter().collect());
        Some(Refresh { updates, copies, ..refresh })
    }
}

/// A record may be shown only with what it is about.
pub(crate) fn with_subjects(found: &BTreeMap<RecordId, Record>, id: RecordId) -> Option<Vec<(RecordId, Record)>> {
    let ids = std::iter::successors(Some(id), |id| found.get(id)?.subject()).take(MAX_ABOUT_DEPTH + 1);
    ids.map(|id| Some((id, found.get(&id)?.clone()))).collect()
}
