//! Making room: what a device lets go of, and when. [`Budget`] says what fits.

use floodline_custody::body_store::{Manifest, is_light, spreads};
use floodline_disk::Table;
use floodline_fleet::{Claims, Role};

use crate::camp::election;
use crate::custody::copies::Copying;
use crate::custody::holdings::BodyRange;
use crate::custody::release::{Grounds, Release, permit};
use crate::custody::{COPIES, Holders, is_bar_lowered, volumes};
use crate::link::message::{Load, Offer, ToHub, Urgency};
use crate::storage::budget::Budget;
pub(crate) use crate::storage::budget::{Room, Use};
use crate::timers::Timer;
use crate::{Millis, Replica};

const EMPTY_BUNDLE_BYTES: u64 = 32;
/// The most of a handheld's disk that bundles on their way from one vehicle to another can claim.
const PASSING_THROUGH: u64 = 5;
/// What a small device could get again, in the order in which it is given up: the most of the disk that each
/// may take, and the least that it is squeezed to. Segments go last, because a vehicle that lacks one which this
/// device has dropped can be given nothing that came after it, not even the camp's own news.
/// Names keep room for all that one full pass can bring, or some would be forgotten before anyone could search.
const SHARES: [(Table, u64, u64); 3] = [(Table::Records, 14, 3), (Table::Names, 16, 10), (Table::Segments, 38, 0)];
/// Looking for something to let go takes a walk through every bundle and segment. A device that has just looked in vain
/// does not look again for each of the loads that it refuses in this long, unless it has stored something meanwhile.
const LOOK_EVERY: Millis = Millis::seconds(1);

/// A time when a device let go of all that it could.
#[derive(Clone, Copy)]
pub(crate) struct Eviction {
    at: Millis,
    /// The size of the load that it was making room for.
    load: u64,
    /// What was free afterwards.
    free: u64,
}

/// Why a bundle is not spare.
#[derive(PartialEq)]
enum Needed {
    /// It has too few holders to go, however short of room the device is.
    UntilMoreReceipts,
    ForNow,
}

/// The one rule for which bundles a device does not keep, given each one's size. Eviction and admission both ask it,
/// since a device that accepted what it evicts would be sent the same bundles for ever.
///
/// Unless room is `low`, a keeper holds on to its camp's bodies while it has their summaries, so that the camp can read
/// them, and a vehicle holds on to those that it spreads.
fn spare_bundles(device: &Replica, low: bool) -> impl Fn(BodyRange, u32) -> Result<Release<BodyRange>, Needed> {
    let Replica { membership, gossip, log, keeper, .. } = device;
    let role = device.me.role;
    let keeps_all = role == Role::Shelter || (!low && device.room == Room::Ample && is_bar_lowered(membership));
    move |body_range, bytes| {
        let is_useful = || match role.is_vehicle() {
            true => spreads(body_range, bytes),
            false => *keeper && !log.floor().has(body_range.span),
        };
        if keeps_all || (!low && is_useful()) {
            return Err(Needed::ForNow);
        }
        let holders = Holders::sufficient(membership, gossip.holders(body_range));
        let release = permit(body_range, Grounds::Pledged(role, &holders)).ok_or(Needed::UntilMoreReceipts)?;
        match holders.is_spread() {
            false if role.is_vehicle() => Err(Needed::UntilMoreReceipts),
            false if !low => Err(Needed::ForNow),
            _ => Ok(release),
        }
    }
}

/// Whether the device would evict this load as soon as it had stored it.
pub(crate) fn would_evict(device: &Replica, offer: Offer) -> bool {
    let Load::Bundle(body_range) = offer.load else { return false };
    // A phone that has room may pass a bundle on before it next makes room.
    let may_pass_on = device.me.role == Role::Handheld && !device.is_full();
    !may_pass_on && spare_bundles(device, device.budget().is_low())(body_range, offer.bytes).is_ok()
}

impl Replica {
    pub(crate) fn budget(&self) -> Budget {
        let promised = if self.has_cache() { self.outbox.beyond_bytes() } else { 0 };
        let budget = Budget::of(&*self.cx.disk)
            .with_transit(self.transit.droppable_bytes(), self.transit.pinned_bytes())
            .owing(promised, self.log.index().owed_bytes());
        // Own writes that have no position cannot enter the cache yet, and trucks will take the borrowed copies on.
        let budget = budget.lending_if(|| {
            let is_firm = |it: &&Claims| it.role > self.me.role.max(Role::Drone) && !self.membership.is_lost(it.device);
            let mut firm = self.membership.certificates().map(|it| &it.claims).filter(is_firm);
            self.outbox.unplaced().next().is_some() && firm.nth(COPIES - 1).is_some()
        });
        if self.me.role == Role::Handheld { budget.on_a_handheld() } else { budget }
    }

    /// Whether there is room as things are.
    pub(crate) fn fits(&self, what: Use, bytes: u64) -> bool {
        self.budget().fits(what, bytes)
    }

    /// Gives up parity until `bytes` more would leave the cache its room.
    pub(crate) fn trim_parity(&mut self, bytes: u64) {
        while !self.budget().has_room_beside_parity(bytes) && self.outbox.parity.give_up_a_stripe(&mut *self.cx.disk) {}
    }

    /// Evicts what it may, if `bytes` would not fit otherwise. Returns whether they fit then.
    ///
    /// That can drop bundles, raise the log's floor and refresh members, so whatever the caller had found out about
    /// those must be checked again.
    pub(crate) fn make_room_for(&mut self, what: Use, bytes: u64) -> bool {
        if what != Use::Spare && !self.fits(what, bytes) && self.log.index().owed_bytes() > 0 {
            // What the index owes is only an estimate, and a generous one.
            self.log.fold_all(&mut self.cx);
        }
        let has_looked = self.last_eviction.is_some_and(|last| {
            let is_recent = self.cx.now - last.at < LOOK_EVERY && self.cx.disk.room() >= last.free;
            let budget = self.budget();
            (last.at == self.cx.now || is_recent) && budget.shortfall(last.load) >= budget.shortfall(bytes)
        });
        if what != Use::Spare && !self.fits(what, bytes) && !has_looked {
            self.evict(true, bytes);
        }
        while matches!(what, Use::OwnWrite | Use::SecondCopy)
            && !self.fits(what, bytes)
            && self.outbox.compress_next(&mut *self.cx.disk)
        {}
        // The index can be built again, and a sighting that is refused cannot.
        for (table, least) in [(Table::Records, 0), (Table::Names, self.budget().least_names())] {
            while what == Use::OwnWrite && self.me.role != Role::Shelter && self.budget().is_too_full_to_write(bytes) {
                let used = self.cx.disk.bytes(table);
                self.shrink(table, used.saturating_sub(bytes + self.budget().share(1)).max(least), true);
                if self.cx.disk.bytes(table) >= used {
                    break;
                }
            }
        }
        if what == Use::OwnWrite && self.budget().is_too_full_to_write(bytes) {
            self.answers.drop_reports(&mut *self.cx.disk);
        }
        let fits = self.fits(what, bytes);
        if fits && what == Use::OwnWrite {
            // It counted on the room that parity takes.
            self.trim_parity(bytes);
            if self.room == Room::Ample && !self.fits(Use::Spare, bytes) && is_bar_lowered(&self.membership) {
                self.set_room(Room::Tight);
            }
        }
        fits
    }

    /// The same for a load that a peer offers, on top of those that are `expected` already.
    pub(crate) fn make_room_for_offer(&mut self, offer: Offer, expected: u64) -> bool {
        let bytes = u64::from(offer.bytes);
        match offer.urgency {
            // It is for the records that this device and its camp have written.
            _ if matches!(offer.load, Load::Report(asker, _) if asker == self.me.device) => {
                self.make_room_for(Use::Refresh, bytes)
            }
            // Without a lot's empty bundle, no receipt can be given for its updates that have no body.
            _ if bytes <= EMPTY_BUNDLE_BYTES => self.make_room_for(Use::Notice, bytes),
            Urgency::Spread if self.can_pass_through(offer, bytes + expected) => true,
            Urgency::Spare | Urgency::Spread => self.fits(Use::Spare, bytes + expected),
            _ => self.make_room_for(Use::Carry, bytes + expected),
        }
    }

    /// A busy handheld hub never has room for spare copies, and may be the only way from one route to another.
    /// Light bundles of edits have a share of their own, since a few heavy bundles would keep hundreds of them out.
    fn can_pass_through(&self, offer: Offer, bytes: u64) -> bool {
        let is_edits = matches!(offer.load, Load::Bundle(body_range) if is_light(body_range, offer.bytes));
        let alike = self.body_store.bundles.iter().filter(|&(&at, it)| is_light(at, it.bytes) == is_edits);
        let passing = alike.map(|(_, it)| it).filter(|manifest| manifest.is_passing_through(self.cx.now));
        let budget = self.budget();
        self.me.role == Role::Handheld
            && budget.stays_below_full(bytes)
            && passing.map(|manifest| u64::from(manifest.bytes)).sum::<u64>() + bytes <= budget.share(PASSING_THROUGH)
    }

    /// Whether there is room for what is only nice to have.
    pub(crate) fn has_room_to_spare(&self) -> bool {
        self.budget().has_room_to_spare()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.room == Room::Full
    }

    pub(crate) fn refuse_carry(&mut self) {
        self.tally.refusals.note_carries(1);
        self.set_room(Room::Full);
        self.cx.timers.set(Timer::MakeRoom, self.cx.now + Millis::minutes(1));
    }

    fn set_room(&mut self, room: Room) {
        let before = std::mem::replace(&mut self.room, room);
        if before != room {
            self.links.tell_hub(&mut self.cx, ToHub::Room(room));
            election::reconsider(&mut self.cx);
            if before == Room::Ample && is_bar_lowered(&self.membership) {
                // The hub has forgotten the writes that it proved to be settled, and that stayed here all the same.
                self.await_again();
            }
        }
    }

    pub(crate) fn make_room(&mut self) {
        self.evict(self.budget().is_low(), 0);
        self.set_room(self.budget().room(self.room));
        if self.is_full() {
            self.restore_own_writes();
            let in_log = |writes: &_| self.log.positions_of(&*self.cx.disk, writes);
            let spread = self.hub.take_refused_and_spread(&self.gossip, &self.membership, in_log);
            spread
                .into_iter()
                .for_each(|(member, id, lane, position)| self.report_placed(Some(member), id, lane, position));
        }
        if self.second_copies.take_regained_room(self.budget())
            && let Some(hub) = self.links.upstream
        {
            self.send(hub, Copying::RoomForSeconds);
        }
        self.publish_anchor();
        let resumable: Vec<_> = self.exchanges.keys().copied().filter(|&id| self.may_resume(id)).collect();
        resumable.into_iter().for_each(|id| self.review_following(id));
        if !self.is_full() {
            self.hub.invite_refused(&mut self.cx, &mut self.links);
            self.invite_offers();
        }
    }

    /// Lets go of what is safe elsewhere: all of it if room is `low`. It tries to make room for a `load` of that size.
    fn evict(&mut self, low: bool, load: u64) {
        self.drop_answers(low);
        if self.me.role != Role::Shelter {
            self.evict_bundles(low);
            for (table, most, least) in SHARES {
                let (used, budget) = (self.cx.disk.bytes(table), self.budget());
                let budget = if table == Table::Segments { budget.without_log_share() } else { budget };
                let squeezed = match budget.shortfall(load) {
                    0 => u64::MAX,
                    short => budget.share(least).max(used.saturating_sub(short.saturating_add(budget.share(1)))),
                };
                let limit = squeezed.min(budget.share(most));
                if used > limit && !self.shrink(table, limit / 10 * 9, low) {
                    // What comes later in the list is worth more than what is left of this.
                    self.cx.timers.set(Timer::MakeRoom, self.cx.now + Millis(1));
                    break;
                }
            }
            self.drop_relieved_waiting();
            if self.me.role == Role::Handheld
                && volumes::review_old(
                    &mut *self.cx.disk,
                    &self.membership,
                    &mut self.gossip,
                    &self.log,
                    &self.log_holes,
                    &self.body_store,
                    &self.hub,
                )
            {
                self.ask_for_volumes();
            }
        }
        self.last_eviction = low.then(|| Eviction { at: self.cx.now, load, free: self.cx.disk.room() });
    }

    /// Returns whether it has finished.
    fn shrink(&mut self, table: Table, bytes: u64, low: bool) -> bool {
        let role = self.me.role;
        let local = |id: floodline_record::RecordId| self.membership.camp_of(id.writer.device) == self.me.camp;
        match table {
            Table::Records => {
                return self.log.trim_records(&mut self.cx, bytes, local);
            }
            Table::Names => self.log.trim_names(&mut *self.cx.disk, bytes, local),
            _ if role == Role::Truck && !low => {}
            _ => {
                // Members whose caches are behind would have to be sent copies of everything once the floor passed them.
                self.refresh_members(true);
                let excess = self.cx.disk.bytes(Table::Segments).saturating_sub(bytes);
                let spare = self.sheltered.spare_segments(
                    self.me.role,
                    &self.membership,
                    &self.gossip,
                    &self.log,
                    &self.body_store,
                    excess,
                );
                self.log.drop_segments(&mut self.cx, &spare);
            }
        }
        true
    }

    fn evict_bundles(&mut self, low: bool) {
        let (spare, mut releases) = (spare_bundles(self, low), Vec::new());
        self.body_store.judge(&self.membership, |body_range, bytes| {
            spare(body_range, bytes).map(|release| releases.push(release)) != Err(Needed::UntilMoreReceipts)
        });
        let must_stay = |manifest: &Manifest| manifest.is_passing_through(self.cx.now) && !self.is_full();
        releases.retain(|release| !must_stay(&self.body_store.bundles[&release.copy()]));
        drop(spare);
        self.body_store.evict(&mut *self.cx.disk, &self.log, &releases);
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Shelter, Truck};
    use floodline_record::{DeviceId, Writer};
    use serde_json::json;

    use super::*;
    use crate::bodies::{Bundle, Provenance};
    use crate::custody::holdings::{Holdings, Lane};
    use crate::gossip::state::{Notice, Topic};
    use crate::link::LOCAL;
    use crate::link::message::SyncMessage;
    use crate::meter::{self, Work};
    use crate::storage::rows::encode;
    use crate::testbed::{Testbed, noise};
    use crate::version::{Span, Stream};

    #[test]
    fn a_bundle_that_lacks_holders_is_judged_again_only_when_a_receipt_speaks_of_it() {
        let mut bed = Testbed::new(&[Role::Handheld, Shelter, Shelter, Shelter]);
        let body_range = |hub, n| {
            let stream = Stream(Writer { device: DeviceId(hub), incarnation: 0 });
            BodyRange { lane: Lane::Creates, span: Span { stream, first: n, last: n } }
        };
        let phone = &mut bed.devices[0];
        for it in (1..=50).flat_map(|hub| (1..=20).map(move |n| body_range(hub, n))) {
            let bytes = encode(&Bundle::new(it, &[]));
            phone.body_store.store_bundle(&mut *phone.cx.disk, it, &bytes, &[], Provenance::Charge, Millis(0));
        }
        let evict = |bed: &mut Testbed| {
            let ((), work) = meter::counting(|| bed.devices[0].evict_bundles(true));
            (work[Work::Item], bed.devices[0].body_store.bundles.len())
        };
        assert_eq!([(); 2].map(|()| evict(&mut bed)), [(1000, 1000), (0, 1000)]);
        for shelter in 1..=3 {
            let (signer, held) = (&bed.devices[shelter], Holdings::from_iter((5..=7).map(|n| body_range(9, n))));
            let pin = (Topic::Holdings(Default::default()), signer.me.device);
            let notice = Notice::sign(&signer.enrolment.secret, pin, 1, &held);
            bed.devices[0].take_notice(LOCAL, notice.into()).unwrap();
            let (work, left) = evict(&mut bed);
            assert!(work < 50 && left == if shelter < 3 { 1000 } else { 997 }, "{work} {left}");
        }
    }

    #[test]
    fn a_hub_that_has_written_until_it_is_full_still_finds_its_camps_people() {
        let mut bed = Testbed::new(&[Role::Handheld; 2]);
        bed.gather();
        bed.wait(Millis::minutes(3));
        let hub = bed.devices.iter().position(|it| it.hub.has_members()).unwrap();
        let ana = bed.create(1 - hub, json!({"name": "Ana Ruiz"}));
        bed.wait(Millis::minutes(2));
        let device = &mut bed.devices[hub];
        device.log.fold_all(&mut device.cx);
        bed.shrink_disk(hub, 4_000_000, 3);
        assert!(!bed.devices[hub].make_room_for(Use::OwnWrite, 1000));

        let search = floodline_api::Search { name: "Ana Ruiz".into(), limit: 5, ..Default::default() };
        let device = &bed.devices[hub];
        let (matches, _) = device.log.index().search(&*device.cx.disk, &device.log, &search);
        assert!(matches.iter().any(|found| found.record == ana));
    }

    #[test]
    fn a_device_declines_a_bundle_that_it_would_evict() {
        let mut bed = Testbed::new(&[Truck, Shelter, Shelter, Shelter]);
        bed.gather();
        bed.wait(Millis::minutes(2));
        bed.create(1, json!({"name": "Ana Ruiz", "text": noise(1, 3000)}));
        bed.wait(Millis::minutes(10));
        let (&body_range, _) = bed.devices[1].body_store.bundles.iter().find(|(_, it)| it.bytes > 2000).unwrap();
        let truck = &mut bed.devices[0];
        truck.make_room();
        assert!(truck.log.retains(body_range.span) && !truck.body_store.held().covers(body_range));
        let (link, offer) =
            (*truck.exchanges.keys().next().unwrap(), Offer::new(Urgency::Delivery, Load::Bundle(body_range), 3000));
        truck.dispatch(link, SyncMessage::Offer { offers: vec![offer], early: false }.into()).unwrap();
        truck.poll().unwrap();
        assert!(!truck.exchanges.expects_bundle_in(body_range.span));
    }
}
