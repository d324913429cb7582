//! Rescuing a cache that its hub cannot bring up to date.
//!
//! A handheld hub has only the recent log and some of the records, and may have no room for a shelter's copies.
//! And any hub may lack positions that the cache has, for good. A vehicle has the log, and sends a refresh that may take several passes.
//! A vehicle that has no room for more of the log asks a shelter or another vehicle in the same way, and one that
//! lacks a record which its crew has edited asks a shelter.

pub(crate) mod chunks;
mod rescuer;

use std::collections::BTreeSet;

use self::chunks::Receiving;
pub(crate) use self::rescuer::{RescueDue, answer_when_free, recent_base, with_subjects};
use super::Missed;
use crate::camp::election;
use crate::client::Loss;
use crate::context::Context;
use crate::link::Links;
use crate::link::fault::Fault;
use crate::link::message::{Lack, Refresh, RefreshRequest, Subscribe, SyncMessage};
use crate::storage::rows::{decode, fingerprint};
use crate::sync::Exchange;
use crate::waits::Wait;
use crate::{LinkId, Millis, Replica};
use floodline_fleet::Role;

/// A hub is given this long to catch up with a cache, or to send for a record that was edited blind.
const HUB_FIRST: Millis = Millis::hours(12);
/// A vehicle that stays in a camp asks this often at most.
const VEHICLE_ASKS_EVERY: Millis = Millis::minutes(1);

/// The refresh, if that was the last of it.
type Taken = Result<Option<(Refresh, Option<Missed>)>, Fault>;

pub(crate) struct Rescue {
    pub is_wanted: bool,
    unserved_since: Wait,
    /// When a vehicle may next ask.
    not_before: Millis,
    /// Who has been asked, and the fingerprint of what for.
    asked: Option<(LinkId, [u8; 8])>,
    chunks: Receiving,
}

impl Rescue {
    pub fn open(disk: &dyn floodline_disk::Disk) -> Self {
        let unserved_since = Wait::open(disk, "a refresh");
        Self { is_wanted: false, unserved_since, not_before: Millis(0), asked: None, chunks: Receiving::default() }
    }

    fn is_awaiting(&self, id: LinkId) -> bool {
        self.asked.is_some_and(|(asked, _)| asked == id)
    }

    /// Whether part of a refresh has come, and no peer in range has been asked for the rest.
    fn is_interrupted(&self, links: &Links) -> bool {
        self.chunks.is_begun() && self.asked.is_none_or(|(id, _)| !links.contains_key(&id))
    }

    /// Takes the list of a refresh's chunks, and asks for those that earlier contacts have not brought.
    pub fn take_list(&mut self, cx: &mut Context, links: &mut Links, from: LinkId, list: Vec<chunks::Id>) -> Taken {
        if !self.is_awaiting(from) {
            return Ok(None);
        }
        links.send(cx, from, SyncMessage::WantChunks(self.chunks.start(from, list)?));
        self.take_chunks(from, Vec::new())
    }

    pub fn take_chunks(&mut self, from: LinkId, chunks: Vec<serde_bytes::ByteBuf>) -> Taken {
        let whole = self.chunks.take(from, chunks)?;
        whole.map(|bytes| decode(&bytes).ok_or(Fault::Garbled)).transpose()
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
            self.rescue.chunks = Receiving::default();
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
        self.rescue.is_wanted || self.rescue.is_interrupted(&self.links) || self.withholding().awaits_a_vehicle()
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
            self.send_packed(
                id,
                SyncMessage::Stale(Box::new(RefreshRequest { cache, contents, tail, is_carrying_on })),
            );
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
        // If the cache has changed meanwhile, or more has been shown, it asks again. The chunks that it has will mostly do.
        let asked = self.rescue.asked.take_if(|(asked, _)| *asked == from);
        if asked == Some((from, fingerprint(&self.cache_to_rescue()))) && self.subscribed {
            self.rescue.chunks = Receiving::default();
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
            if !self.subscribed {
                self.rescue.chunks = Receiving::default();
            }
            self.exchanges.entry(from).and_modify(|exchange| exchange.pleaded_at = None);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Handheld, Shelter, Truck};
    use floodline_record::Writer;
    use serde_json::json;

    use floodline_record::Record;

    use super::rescuer::{Rescuer, missed_by_last_copies};
    use super::*;
    use crate::hub::subscription;
    use crate::member::{Pinning, Tail};
    use crate::testbed::Testbed;
    use crate::version::{Stream, VersionVector};

    const DESK: usize = 0;
    const PHONE: usize = 1;
    const TRUCK: usize = 2;

    fn rescuer(device: &Replica) -> Rescuer<'_> {
        Rescuer { disk: &*device.cx.disk, me: device.me.device, log: &device.log, log_holes: &device.log_holes }
    }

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
        rescuer(truck).go_on_alongside(device, &refresh_request, &recent).map(|refresh| refresh.updates.len())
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
            let refresh = rescuer(truck).start_afresh(phone.me.device, &request.cache, &recent).unwrap();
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
