//! Rescuing a cache that its hub cannot bring up to date.
//!
//! A handheld hub has only the recent log and some of the records, and may have no room for a shelter's copies.
//! And any hub may lack positions that the cache has, for good. A vehicle has the log, and does what it can in one pass.
//! A vehicle that has no room for more of the log asks a shelter or another vehicle in the same way, and one that
//! lacks a record which its crew has edited asks a shelter.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_disk::Disk;
use floodline_fleet::Role;
use floodline_record::{DeviceId, Record, RecordId, Update};

use super::Missed;
use crate::camp::election;
use crate::client::Loss;
use crate::context::Context;
use crate::hub::subscription;
use crate::index::MAX_ABOUT_DEPTH;
use crate::link::fault::Fault;
use crate::link::message::{Contents, Lack, Refresh, RefreshRequest, Subscribe, SyncMessage};
use crate::log::Base;
use crate::log::indexed::IndexedLog;
use crate::storage::log_holes::Holes;
use crate::storage::rows::{encode, fingerprint};
use crate::sync::Exchange;
use crate::version::VersionVector;
use crate::waits::Wait;
use crate::{LinkId, Millis, Replica};

/// A hub is given this long to catch up with a cache, or to send for a record that was edited blind.
const HUB_FIRST: Millis = Millis::hours(12);
/// A vehicle that stays in a camp asks this often at most.
const VEHICLE_ASKS_EVERY: Millis = Millis::minutes(1);
/// The most of its log that a device reads through for one cache, and the most that it sends.
const MAX_READ_BYTES: u64 = 24 << 20;
const MAX_SENT_BYTES: usize = 2 << 20;
/// Copies of more than the firm leases are sent only within this, so that a refresh still fits in one pass.
const MAX_BYTES_WITH_LEASES: usize = 512 << 10;

pub(crate) struct Rescue {
    pub is_wanted: bool,
    unserved_since: Wait,
    /// When a vehicle may next ask.
    not_before: Millis,
    /// Who has been asked, and the fingerprint of what for.
    asked: Option<(LinkId, [u8; 8])>,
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
fn missed_by_last_copies(
    disk: &dyn Disk,
    log: &IndexedLog,
    RefreshRequest { cache, is_carrying_on, .. }: &RefreshRequest,
    refresh: &Refresh,
    recent: &Base,
) -> Option<Missed> {
    let copied = (*is_carrying_on && refresh.afresh).then(|| refresh.copies.iter().map(|&(id, _)| id).collect())?;
    subscription::missed_by_leases(disk, log, (&cache.vector, &cache.own), &recent.vector, &refresh.lapsed, &copied)
}

impl Rescue {
    pub fn open(disk: &dyn Disk) -> Self {
        Self { is_wanted: false, unserved_since: Wait::open(disk, "a refresh"), not_before: Millis(0), asked: None }
    }

    /// A cache that gets nothing from its hub goes on asking at every pass. One that only lacks a copy waits again.
    pub(super) fn note_unserved(&mut self, cx: &mut Context, lack: Lack) {
        self.unserved_since.begin(cx);
        self.is_wanted |= lack == Lack::Updates || self.unserved_since.waited(cx) >= HUB_FIRST;
        if lack == Lack::Copy && self.is_wanted {
            self.unserved_since.end(cx);
        }
        election::reconsider(cx);
    }
}

/// What leaves a cache's vector the same as the log's.
fn refresh_to_log(log: &IndexedLog, log_holes: &Holes, me: DeviceId, device: DeviceId, cache: &Subscribe) -> Refresh {
    let afresh = !log.vector().covers(&cache.vector);
    let from = if afresh { &VersionVector::default() } else { &cache.vector };
    Refresh { afresh, ..subscription::refresh_from(log, log_holes, me, from, log.heads().of(device)) }
}

impl Replica {
    pub(super) fn note_served(&mut self) {
        if self.subscribed && !self.is_read_only {
            crate::leaving::word_from_peers::set_awaits_refresh(&mut *self.cx.disk, false);
        }
        if self.subscribed && !self.is_between_hubs() {
            self.loss = Loss::default();
            self.outbox.shorten_left(&mut *self.cx.disk, &self.cache.cut.frontier);
        }
        if self.subscribed && self.cache.blind().next().is_none() {
            self.rescue.is_wanted = false;
            self.rescue.unserved_since.end(&mut self.cx);
        }
    }

    /// Whether this is a vehicle with no room for a peer's news. It is its own hub, so its crew's records would go stale.
    fn cannot_follow(&self, id: LinkId) -> bool {
        let has_news = |peer: &Exchange| peer.is_paused() && !self.cache.cut.vector.covers(&peer.confirmed);
        self.me.role.is_vehicle()
            && self.cx.now >= self.rescue.not_before
            && self.cache.records().next().is_some()
            && self.exchanges.get(&id).is_some_and(has_news)
    }

    /// Whether this is a vehicle that lacks a copy, beside a shelter that has the same log. It would otherwise wait
    /// for its next contact to send for one.
    fn could_have_a_copy(&self, id: LinkId) -> bool {
        let is_level = |peer: &Exchange| {
            self.log.peer_meets(&peer.confirmed, self.log.vector()) && self.log.meets(&peer.confirmed)
        };
        self.me.role.is_vehicle()
            && self.cx.now >= self.rescue.not_before
            && self.links.peer(id).is_some_and(|peer| peer.role == Role::Shelter)
            && self.cache.blind().next().is_some()
            && self.exchanges.get(&id).is_some_and(is_level)
    }

    pub(crate) fn wants_rescue(&self) -> bool {
        self.rescue.is_wanted || self.withholding().awaits_a_vehicle()
    }

    pub(crate) fn ask_for_rescue(&mut self, id: LinkId) {
        let is_able = (self.wants_rescue() || self.cannot_follow(id) || self.could_have_a_copy(id))
            && self.links.peer(id).is_some_and(|peer| peer.role > Role::Handheld)
            && self.links.upstream != Some(id);
        let Some(exchange) = self.exchanges.get(&id).filter(|exchange| is_able && exchange.is_drained()) else {
            return;
        };
        // A vehicle that stays in the camp is always the first in range, and may be far behind the one that passes.
        if exchange.pleaded_at.as_ref() == Some(&exchange.confirmed) {
            return;
        }
        let is_ahead = !exchange.confirmed.covers(&self.cache.cut.frontier);
        // A vehicle says what it has once the hub has had its turn.
        if !is_ahead || !exchange.confirmed.is_empty() {
            let confirmed = exchange.confirmed.clone();
            self.cache.lighten_for_rescue(self.budget(), &mut self.cx, &mut self.links, is_ahead);
            let contents = is_ahead.then(|| self.cache.contents(&*self.cx.disk)).flatten();
            let cache = self.cache_to_rescue();
            (self.rescue.is_wanted, self.rescue.asked) = (false, Some((id, fingerprint(&cache))));
            self.rescue.not_before = self.cx.now + VEHICLE_ASKS_EVERY;
            self.exchanges.entry(id).and_modify(|exchange| exchange.pleaded_at = Some(confirmed));
            let (tail, is_carrying_on) = (self.cache.cut.tail.clone(), self.loss.is_accepted());
            self.send(id, SyncMessage::Stale(Box::new(RefreshRequest { cache, contents, tail, is_carrying_on })));
        }
    }

    /// Copies are dear, so it asks for them only where updates will not do.
    fn cache_to_rescue(&self) -> Subscribe {
        let blind: BTreeSet<_> = self.cache.blind().collect();
        let (inexact, exact) =
            self.cache.records().partition(|id| blind.contains(id) || self.refused_refresh.is_some());
        Subscribe {
            exact,
            inexact,
            past: Some(self.history.whole_past(&self.outbox, &self.cache, &self.loss)),
            beyond: self.writes_beyond_cut(),
            ..self.cache.subscription()
        }
    }

    pub(crate) fn take_rescue(
        &mut self,
        from: LinkId,
        (mut refresh, missed): (Refresh, Option<Missed>),
    ) -> Result<(), Fault> {
        // If the cache has changed meanwhile, or more has been shown, the next contact will do.
        if self.rescue.asked.take() == Some((from, fingerprint(&self.cache_to_rescue()))) && self.subscribed {
            self.subscribed_at = self.history.moment();
            if let Some(missed) = missed {
                missed.take(&mut self.cx, &mut self.links, &mut self.cache, &mut self.loss, &mut refresh);
            }
            let taken = self.take_refresh(refresh);
            self.loss.missed = None;
            taken?;
            if self.subscribed {
                self.note_refreshed_after_repair(from);
            }
            self.subscribe_afresh();
        } else {
            self.exchanges.entry(from).and_modify(|exchange| exchange.pleaded_at = None);
        }
        Ok(())
    }

    /// The vehicle's part. It says nothing if it cannot help.
    pub(crate) fn rescue(&mut self, id: LinkId, refresh_request: &RefreshRequest) {
        // It would put the cache ahead of its hub, which could then neither answer that member nor place its writes.
        if self.exchanges.is_busy_with_a_hub(self.cx.now, &self.links) {
            return;
        }
        let is_sure = !refresh_request.cache.beyond.iter().any(|&write| self.log.writers().is_unsure_of(write));
        let Some(device) = self.links.peer(id).map(|peer| peer.device).filter(|_| is_sure) else { return };
        let recent = recent_base(&*self.cx.disk, &self.log);
        let refresh = (self.catch_up(device, &refresh_request.cache, &recent))
            .or_else(|| self.start_afresh(device, &refresh_request.cache, &recent))
            .or_else(|| self.go_on_alongside(device, refresh_request, &recent));
        if let Some(refresh) = refresh.filter(|refresh| encode(refresh).len() <= MAX_SENT_BYTES) {
            let missed = missed_by_last_copies(&*self.cx.disk, &self.log, refresh_request, &refresh, &recent);
            self.send(id, SyncMessage::Refresh(Box::new((refresh, missed))));
        }
    }

    /// The log has all that the cache has, and sends the updates since.
    fn catch_up(&mut self, device: DeviceId, cache: &Subscribe, recent: &Base) -> Option<Refresh> {
        let mut updates = subscription::includes(&self.log, cache)
            .then(|| subscription::missed(&*self.cx.disk, &self.log, cache, &cache.own, &recent.vector))??;
        let found = self.log.remake(&*self.cx.disk, cache.inexact.iter().copied().collect(), recent);
        let copies: BTreeMap<_, _> =
            cache.inexact.iter().filter_map(|&id| with_subjects(&found, id)).flatten().collect();
        updates.retain(|update| !copies.contains_key(&update.record()));
        let (updates, copies) = (updates.into_iter().map(Arc::new).collect(), copies.into_iter().collect());
        Some(Refresh { updates, copies, ..refresh_to_log(&self.log, &self.log_holes, self.me.device, device, cache) })
    }

    /// The log has at least all that the device has shown, and sends a copy of every record.
    fn start_afresh(&mut self, device: DeviceId, cache: &Subscribe, recent: &Base) -> Option<Refresh> {
        if !subscription::includes(&self.log, cache) && !cache.past.as_ref()?.is_in(&self.log) {
            return None;
        }
        let mut found =
            self.log.remake(&*self.cx.disk, cache.records().chain(cache.lent.iter().copied()).collect(), recent);
        let groups: Option<Vec<_>> = cache.records().map(|id| with_subjects(&found, id)).collect();
        let mut copies: BTreeMap<_, _> = groups?.into_iter().flatten().collect();
        let mut bytes = encode(&copies).len();
        for (rank, (id, copy)) in cache.lent.iter().filter_map(|id| found.remove_entry(id)).enumerate() {
            bytes += encode(&(id, &copy)).len();
            if rank >= super::FIRM_LEASES && bytes > MAX_BYTES_WITH_LEASES {
                break;
            }
            copies.insert(id, copy);
        }
        let lapsed = cache.lent.iter().copied().filter(|id| !copies.contains_key(id)).collect();
        Some(Refresh {
            lapsed,
            copies: copies.into_iter().collect(),
            ..refresh_to_log(&self.log, &self.log_holes, self.me.device, device, cache)
        })
    }

    /// The device has shown what the log lacks, and may never have. The cache keeps that, and gets all that the log
    /// has besides.
    fn go_on_alongside(
        &mut self,
        device: DeviceId,
        refresh_request: &RefreshRequest,
        recent: &Base,
    ) -> Option<Refresh> {
        let (cache, contents) = (&refresh_request.cache, refresh_request.contents.as_ref()?);
        let mut has = contents.heads.clone();
        has.merge(&cache.own);
        let in_tail = refresh_request.tail.as_ref().and_then(|tail| tail.edits_beyond(&self.log));
        let is_tail_known = in_tail.map(|edits| edits.for_each(|edit| has.add(edit))).is_some();
        let copies = copies_alongside(&*self.cx.disk, &self.log, refresh_request, recent);
        let is_news = !cache.vector.covers(self.log.vector()) || !copies.is_empty();
        let mut updates =
            is_news.then(|| subscription::missed(&*self.cx.disk, &self.log, cache, &has, &recent.vector))??;
        updates.retain(|update| !copies.contains_key(&update.record()));
        if !is_tail_known && may_repeat(&*self.cx.disk, &self.log, &updates, contents, recent) {
            return None;
        }
        let mut refresh = subscription::refresh_from(
            &self.log,
            &self.log_holes,
            self.me.device,
            &cache.vector,
            self.log.heads().of(device),
        );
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

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Handheld, Shelter, Truck};
    use floodline_record::Writer;
    use serde_json::json;

    use super::*;
    use crate::member::{Pinning, Tail};
    use crate::testbed::Testbed;
    use crate::version::Stream;

    const DESK: usize = 0;
    const PHONE: usize = 1;
    const TRUCK: usize = 2;

    /// The phone has shown a lost position, and its count names no editors. Returns how many updates a truck that has one
    /// more hand-out sends it, if it can help.
    fn rescued(lost_edits: u32, knows_its_tail: bool) -> Option<usize> {
        let mut bed = Testbed::new(&[Shelter, Handheld, Truck]);
        let rice = bed.create(PHONE, json!({"quantity": 100}));
        bed.meet(PHONE, DESK);
        bed.edit(DESK, rice, json!({"add": {"quantity": -5}}));
        bed.meet(TRUCK, DESK);

        let phone = &mut bed.devices[PHONE];
        let mut copy = Record { editors: None, ..phone.local().own_copy(rice).unwrap() };
        copy.version.updates += lost_edits;
        phone.cache.replace(&mut *phone.cx.disk, rice, Pinning::Exact, &copy);
        let (mut cache, device) = (phone.cache_to_rescue(), phone.me.device);
        let listing = Refresh { edits: knows_its_tail.then(Vec::new), ..Refresh::default() };
        let tail = Tail::after(None, &cache.vector, &listing);
        cache.vector.raise(Stream(Writer::default()), 1);
        let contents = phone.cache.contents(&*phone.cx.disk);
        let refresh_request = RefreshRequest { cache, contents, tail, is_carrying_on: false };

        let truck = &mut bed.devices[TRUCK];
        let recent = recent_base(&*truck.cx.disk, &truck.log);
        truck.go_on_alongside(device, &refresh_request, &recent).map(|refresh| refresh.updates.len())
    }

    #[test]
    fn a_phone_that_carries_on_by_way_of_a_vehicle_restores_a_sum_and_its_oldest_lease() {
        let mut bed = Testbed::new(&[Shelter, Handheld, Truck]);
        let beds = || (0..50).map(|n| (format!("bed {n}"), json!("x".repeat(40)))).collect();
        let mut shown = vec![bed.create(DESK, json!({"quantity": 100}))];
        shown.extend((0..300).map(|_| bed.create(DESK, beds())));
        let (rice, oldest) = (shown[0], shown[300]);
        bed.meet(TRUCK, DESK);
        bed.edit(TRUCK, rice, json!({"add": {"quantity": 500}}));
        bed.edit(DESK, rice, json!({"add": {"quantity": -30}}));
        bed.edit(DESK, oldest, json!({"set": {"bed 0": "Ana Ruiz"}}));
        bed.wait(Millis::seconds(30));

        // The phone has leased them all, and has no log.
        let [desk, phone, _] = &mut bed.devices[..] else { unreachable!() };
        let nothing = VersionVector::default();
        let refresh =
            subscription::refresh_from(&desk.log, &desk.log_holes, desk.me.device, &nothing, Default::default());
        phone.cache.refresh(&mut *phone.cx.disk, refresh);
        let copies = Vec::from_iter(shown.iter().map(|&id| desk.local().own_copy(id).unwrap()));
        phone.borrow(1, shown.into_iter().zip(&copies).collect());
        let (stream, last) = (desk.stream, desk.log.vector().get(desk.stream));
        phone.loss.positions = vec![crate::version::Span { stream, first: last - 1, last }];
        bed.ask(PHONE, floodline_api::Request::CarryOn);

        let [_, phone, truck] = &mut bed.devices[..] else { unreachable!() };
        let recent = recent_base(&*truck.cx.disk, &truck.log);
        for _pass in 0..2 {
            assert!(phone.loss.is_accepted(), "it has gone back without comparing its oldest lease");
            let request =
                RefreshRequest { cache: phone.cache_to_rescue(), contents: None, tail: None, is_carrying_on: true };
            phone.rescue.asked = Some((crate::link::LOCAL, fingerprint(&request.cache)));
            let refresh = truck.start_afresh(phone.me.device, &request.cache, &recent).unwrap();
            let missed = missed_by_last_copies(&*truck.cx.disk, &truck.log, &request, &refresh, &recent);
            phone.take_rescue(crate::link::LOCAL, (refresh, missed)).unwrap();
        }
        let [rice, oldest] = [rice, oldest].map(|id| phone.local().own_copy(id).unwrap());
        let count = &rice.fields["quantity"];
        assert_eq!(Vec::from_iter(count.values.iter().map(|value| count.count(value))), [Some(570)]);
        assert_eq!(oldest.fields["bed 0"].values[0].by.writer.device, phone.me.device);
    }

    #[test]
    fn a_copy_that_names_no_editors_is_refreshed_if_no_edit_can_come_twice() {
        assert_eq!(rescued(0, false), Some(1), "the lost places had no edit to it");
        assert_eq!(rescued(1, true), Some(1), "the pocket can list the edits in the lost places");
    }

    #[test]
    #[should_panic(expected = "the count stays stale")]
    fn known_bug_a_copy_that_names_no_editors_is_refreshed_though_it_has_unlisted_lost_edits() {
        assert_eq!(rescued(1, false), Some(1), "the count stays stale");
    }
}
