//! A copy of a write that its writer's hub, or another holder, is likely to place first.
//!
//! Several devices hold a waiting write, and each further position that it gets is sent to the whole province. When a
//! segment brings the write, its carrier therefore keeps the body as a bundle of that segment, and does not place it again.
//! The carrier still holds the write whole, and gives a receipt for it like any other holder.
//!
//! A *stray* is such a copy that a phone kept for one camp and has brought to another. When a crew goes home, every one of
//! its camps gets the same strays, so a hub leaves them for a while to those who had them from their writers.
//! See journal/strays.md.

use std::collections::BTreeSet;
use std::sync::Arc;

use floodline_disk::Disk;
use floodline_fleet::CampId;
use floodline_record::{DeviceId, UpdateId};

use super::turns::FEW_WRITES;
use super::waiting::list_kept;
use super::{Hub, Waiting};
use crate::LinkId;
use crate::bodies::{BodyStore, Bundle, Provenance};
use crate::context::Context;
use crate::custody::holdings::Lane;
use crate::link::Links;
use crate::log::{Handed, Log, Segment};
use crate::membership::Membership;
use crate::storage::budget::{Budget, Use};
use crate::storage::rows::encode;
use crate::timers::Timer;
use crate::version::{Position, Span};

/// Bounds a hub's memory of what one member has brought.
const MAX_BROUGHT: usize = 1 << 17;

/// Other devices' writes that a member has from elsewhere, and has been asked for.
#[derive(Default)]
pub(super) struct Brought {
    due: BTreeSet<UpdateId>,
    /// With those that have come.
    count: usize,
}

impl Hub {
    /// A member is being asked for a write that it did not get from this hub: one that it listed as waiting when it joined,
    /// or one whose position another camp gave.
    pub(super) fn note_brought(&mut self, member: LinkId, write: UpdateId) {
        let member = self.members.get_mut(&member).filter(|it| it.device != write.writer.device);
        if let Some(brought) = member.map(|it| &mut it.brought).filter(|it| it.due.len() < MAX_BROUGHT) {
            brought.count += usize::from(brought.due.insert(write));
        }
    }

    /// Whether a write that has come is a stray: this member has brought it among many, and its writer is elsewhere, and so
    /// has another hub to place it.
    pub(super) fn take_if_stray(
        &mut self,
        from: LinkId,
        write: UpdateId,
        membership: &Membership,
        camp: Option<CampId>,
    ) -> bool {
        let writer = write.writer.device;
        self.members.get_mut(&from).is_some_and(|it| it.brought.due.remove(&write) && it.brought.count > FEW_WRITES)
            && membership.is_divided()
            && self.link_to(writer).is_none()
            && membership.camp_of(writer) != camp
    }
}

impl Waiting {
    /// A phone has become a hub, as each does for a while when its camp scatters. What it kept of posted phones' writes
    /// are strays, except for those that their writers now hand in again.
    pub(super) fn defer_strays(&mut self, cx: &Context, membership: &Membership, me: DeviceId) {
        let is_posted = |id: UpdateId| membership.camp_of(id.writer.device) != membership.camp_of(me);
        let kept = self.unplaced().filter(|&(id, wait)| is_posted(id) && !wait.is_due);
        let strays = Vec::from_iter(kept.map(|(id, _)| id));
        if membership.is_divided() && strays.len() > FEW_WRITES {
            strays.into_iter().for_each(|id| self.note_stray(cx, id, me));
        }
    }

    /// Frees the writes that have been left long enough. Returns the segments and cores that have newly deferred writes, and
    /// came before them.
    pub(crate) fn review_deferrals(&mut self, cx: &mut Context, log: &Log, links: &mut Links) -> Vec<Arc<Segment>> {
        let (ended, unlocated) = self.end_deferrals(cx.now);
        if !ended.is_empty() {
            cx.timers.set(Timer::Review, cx.now);
            links.upstream.into_iter().for_each(|hub| list_kept(cx, links, hub, &Vec::from_iter(ended.clone())));
        }
        let positions = log.positions_of(&*cx.disk, &unlocated).into_iter();
        let items = BTreeSet::from_iter(positions.filter_map(|(.., position)| Some(log.holder_of(position)?.0)));
        items.into_iter().filter_map(|offset| log.contents(&*cx.disk, offset)).collect()
    }

    /// The waiting writes that a segment or a core has, and that need no other position.
    pub(super) fn find_in(
        &mut self,
        disk: &dyn Disk,
        membership: &Membership,
        segment: &Segment,
        is_left_there: impl Fn(UpdateId, Position) -> bool,
    ) -> Vec<(Position, Handed)> {
        let (stream, mut found) = (segment.span.stream, Vec::new());
        // Receipts for a position in a forked stream may be for another write.
        let is_sound = (segment.cut.is_empty() || segment.is_core()) && !membership.forked.contains(&stream);
        let is_backlog = self.len() > FEW_WRITES;
        for (n, update) in segment.entries().filter(|_| is_sound) {
            let (id, position) = (update.id, Position { stream, n });
            // A core earns no receipts. A camp's few writes are quicker placed than its receipts are sent for.
            let takes_core = || !self.is_due(id) && (is_backlog || self.is_carried(id));
            let is_open = if segment.cut.is_empty() { self.has(id) } else { self.has_unplaced(id) && takes_core() };
            match (is_open && (!self.is_from_its_writer(id) || is_left_there(id, position)))
                .then(|| self.load(disk, id))
                .flatten()
            {
                Some(handed) if update.is_copy_of(&handed.write.update) => found.push((position, handed)),
                // Its writer has signed two updates with one id, and only a position for each can show that.
                Some(_) if self.has_unplaced(id) => self.make_due(id),
                _ => {}
            }
        }
        found
    }

    /// Moves into bundles as many as there is room for of the writes that were `found` in a segment, if that is whole.
    pub(super) fn store(
        &mut self,
        cx: &mut Context,
        (log, membership): (&Log, &Membership),
        body_store: &mut BodyStore,
        budget: Budget,
        segment: &Segment,
        found: &[(Position, Handed)],
    ) -> BTreeSet<UpdateId> {
        let (mut stored, mut moved) = (BTreeSet::new(), 0);
        let writes: Vec<_> = found
            .iter()
            .map(|(position, handed)| (position.n, &handed.write))
            .take_while(|(_, write)| {
                moved += write.bytes();
                segment.cut.is_empty() && moved <= budget.movable_bytes() && budget.fits(Use::Carry, moved)
            })
            .collect();
        for run in writes.chunk_by(|(one, _), (next, _)| one + 1 == *next) {
            let span = Span { stream: segment.span.stream, first: run[0].0, last: run[run.len() - 1].0 };
            let bodies =
                run.iter().filter_map(|(n, it)| Some((*n, Lane::of(&it.update), it.update.id, it.body.as_ref()?)));
            let verified = Bundle::wrap(span, &Vec::from_iter(bodies)).into_iter().map(|bundle| {
                let (range, bytes) = (bundle.body_range, encode(&bundle));
                Some((range, BodyStore::verify(&*cx.disk, log, membership, range, &bytes).ok()?, bytes))
            });
            let Some(bundles) = verified.collect::<Option<Vec<_>>>() else { continue };
            for (range, bodies, bytes) in bundles {
                if !body_store.held().covers(range) {
                    body_store.store_bundle(&mut *cx.disk, range, &bytes, &bodies, Provenance::Spare, cx.now);
                }
            }
            for (_, write) in run {
                self.remove_duplicate(&mut *cx.disk, write.update.id);
                stored.insert(write.update.id);
            }
        }
        stored
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Handheld, Shelter, Truck};
    use serde_json::json;

    use super::*;
    use crate::Millis;
    use crate::hub::turns::{DEFERRALS_END_EVERY, LONG_DEFERRAL, ROUND_TRIP};
    use crate::link::LOCAL;
    use crate::link::message::SyncMessage;
    use crate::testbed::{Testbed, noise};

    const PHONE: usize = 0;
    const HUB: usize = 1;
    const CARRIER: usize = 2;
    const OTHER_TRUCK: usize = 3;

    /// A shelter that has a writer's first write is joined by a phone that holds `count` later ones.
    fn joined_by_a_holder_of(count: usize) -> (Testbed, Vec<Handed>) {
        const WRITER: usize = 2;
        let mut bed = Testbed::divided(&[(Handheld, Some(0)), (Shelter, Some(0)), (Handheld, Some(1))]);
        bed.create(WRITER, json!({"status": "missing"}));
        bed.meet(HUB, WRITER);
        let writes = Vec::from_iter((0..count).map(|age| bed.create(WRITER, json!({"age": age}))));
        let writer = bed.devices.pop().unwrap();
        let writes = Vec::from_iter(writes.iter().map(|&id| writer.outbox.handed(&*writer.cx.disk, id).unwrap()));
        bed.gather();
        bed.wait(Millis::minutes(1));
        let phone = &mut bed.devices[PHONE];
        writes.iter().for_each(|handed| phone.waiting.put(&mut *phone.cx.disk, handed.clone(), None));
        let listed = SyncMessage::Keeping(phone.waiting.unplaced_ids().collect());
        phone.send(phone.links.upstream.unwrap(), listed);
        bed.wait(Millis::seconds(20));
        (bed, writes)
    }

    fn count_placed(bed: &Testbed) -> usize {
        bed.devices[HUB].log.vector().get(bed.devices[HUB].stream) as usize
    }

    #[test]
    fn a_hub_places_a_few_writes_that_a_phone_has_brought_at_once() {
        assert_eq!(count_placed(&joined_by_a_holder_of(FEW_WRITES).0), FEW_WRITES);
    }

    #[test]
    fn a_hub_keeps_many_strays_and_places_them_when_its_turn_comes() {
        let (mut bed, writes) = joined_by_a_holder_of(FEW_WRITES + 1);
        assert!(writes.iter().all(|it| bed.devices[HUB].waiting.has_unplaced(it.write.update.id)));
        bed.scatter();
        bed.skip(LONG_DEFERRAL.0 - DEFERRALS_END_EVERY - Millis::hours(1));
        assert_eq!(count_placed(&bed), 0);
        bed.skip(LONG_DEFERRAL.1 - LONG_DEFERRAL.0 + DEFERRALS_END_EVERY + Millis::hours(2));
        assert_eq!(count_placed(&bed), writes.len());
    }

    #[test]
    fn a_phone_that_becomes_its_own_hub_leaves_the_strays_that_it_kept() {
        let (mut bed, writes) = joined_by_a_holder_of(FEW_WRITES + 1);
        bed.scatter();
        bed.restart(PHONE, false);
        bed.wait(Millis::minutes(2));
        let phone = &bed.devices[PHONE];
        assert!(phone.duty.is_sequencing() && phone.log.meets(&writes[0].needs));
        assert_eq!((phone.log.vector().get(phone.stream), phone.waiting.len()), (0, writes.len()));
    }

    #[test]
    fn a_lone_phones_waiting_writes_all_get_positions_when_it_finds_a_hub() {
        const WRITER: usize = 2;
        let mut bed = Testbed::divided(&[(Handheld, Some(0)), (Shelter, Some(0)), (Handheld, Some(1))]);
        bed.create(WRITER, json!({"status": "missing"}));
        bed.meet(HUB, WRITER);
        let writes = Vec::from_iter((0..FEW_WRITES).map(|age| bed.create(WRITER, json!({"age": age}))));
        let writer = bed.devices.pop().unwrap();
        for &id in &writes {
            bed.devices[PHONE].take_waiting(LOCAL, writer.outbox.handed(&*writer.cx.disk, id).unwrap()).unwrap();
        }
        bed.gather();
        bed.wait(Millis::minutes(3));
        assert!(writes.iter().all(|&id| bed.devices[HUB].log.heads().has(id)));
    }

    #[test]
    fn a_carried_write_that_a_core_shows_is_placed_again_only_if_its_camp_stays_silent() {
        const OLD_HUB: usize = 3;
        const TRUNK: usize = 4;
        for is_camp_heard in [true, false] {
            let cast = [(Handheld, Some(1)), (Shelter, Some(0)), (Truck, Some(0)), (Shelter, Some(1)), (Truck, None)];
            // A district with fewer than three shelters would export its segments.
            let mut bed = Testbed::divided(&[&cast[..], &[0, 0, 1, 1].map(|it| (Shelter, Some(it)))].concat());
            bed.create(PHONE, json!({"status": "missing"}));
            let write = bed.create(PHONE, json!({"text": noise(1, 2000)}));
            let handed = bed.devices[PHONE].outbox.handed(&*bed.devices[PHONE].cx.disk, write).unwrap();
            for holder in [HUB, CARRIER] {
                bed.devices[holder].take_waiting(LOCAL, handed.clone()).unwrap();
            }
            bed.devices[CARRIER].waiting.note_carried(write);
            for (one, other) in [(PHONE, OLD_HUB), (TRUNK, OLD_HUB), (TRUNK, CARRIER), (TRUNK, HUB)] {
                bed.meet(one, other);
            }
            let placed = |bed: &Testbed| bed.devices[CARRIER].log.vector().get(bed.devices[CARRIER].stream);
            assert!(bed.devices[CARRIER].log.heads().has(write));
            assert_eq!(placed(&bed), 0);

            if is_camp_heard {
                bed.meet(CARRIER, HUB);
            }
            bed.skip(ROUND_TRIP + Millis::hours(1));
            assert_eq!(placed(&bed), u32::from(!is_camp_heard));
            assert!(bed.devices[CARRIER].waiting.is_empty());
        }
    }

    #[test]
    fn a_carrier_places_a_write_only_if_its_past_comes_without_it_and_holds_it_whole_either_way() {
        for (source, placed_by_carrier) in [(HUB, 0), (OTHER_TRUCK, 1)] {
            let mut bed = Testbed::divided(&[Handheld, Shelter, Truck, Truck].map(|role| (role, Some(0))));
            bed.create(PHONE, json!({"status": "missing"}));
            bed.meet(OTHER_TRUCK, PHONE);
            let write = bed.create(PHONE, json!({"text": noise(1, 2000)}));
            let handed = bed.devices[PHONE].outbox.handed(&*bed.devices[PHONE].cx.disk, write).unwrap();
            bed.devices[HUB].take_waiting(LOCAL, handed).unwrap();
            bed.meet(CARRIER, HUB);
            assert!(bed.devices[CARRIER].waiting.has_unplaced(write));
            // A hub with no keepers hands the write over as a third copy. One with keepers asks for it to be carried.
            bed.devices[CARRIER].waiting.note_carried(write);

            // Other news comes between the write's past and the hub's segment that has the write.
            (0..600).for_each(|n| _ = bed.create(OTHER_TRUCK, json!({"place": noise(n, 40)})));
            bed.meet(OTHER_TRUCK, if source == HUB { HUB } else { CARRIER });
            bed.meet(CARRIER, source);

            let carrier = &bed.devices[CARRIER];
            assert_eq!(carrier.log.vector().get(carrier.stream), placed_by_carrier);
            bed.restart(CARRIER, false);
            let carrier = &bed.devices[CARRIER];
            assert!(carrier.waiting.is_empty() && carrier.body_store.has_body(&*carrier.cx.disk, write));
        }
    }
}
