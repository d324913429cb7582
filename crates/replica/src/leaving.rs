//! Whether a device may leave its fleet for good, taking every copy that it holds with it.
//!
//! Both answers walk the whole inventory. Unlike eviction, a shelter may count on other shelters here. So that two which
//! leave cannot each count on the other, a shelter or a vehicle must first have been declared lost, which voids its receipts.

use std::collections::BTreeSet;

use floodline_fleet::{Claims, Role};
use floodline_record::UpdateId;
use serde::{Deserialize, Serialize};

use crate::audit::Contents;
use crate::client::StrandedWrites;
use crate::custody::holdings::{BodyRange, Lane};
use crate::custody::{Holders, Standing};
use crate::inventory::{CopyKind, Inventory, Label, Listed, Location};
use crate::member::Outbox;
use crate::version::HighWaterMarks;

/// Which updates an archive accounts for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Archived {
    /// The last update of each writer. Its earlier ones are in the archive too.
    pub through: Vec<UpdateId>,
    /// Writes that no log has, and that the archive lists one by one.
    pub singly: BTreeSet<UpdateId>,
    /// The updates whose texts it lacks.
    pub missing_texts: BTreeSet<UpdateId>,
}

pub struct Leaving<'a> {
    pub(crate) me: &'a Claims,
    pub(crate) inventory: Inventory<'a>,
    pub(crate) outbox: &'a Outbox,
    pub(crate) stranded: StrandedWrites<'a>,
}

impl Leaving<'_> {
    /// What an archive that is begun now has as [`Archived::through`]. Nothing if a repair has left holes in the log.
    pub fn through(&self) -> Option<Vec<UpdateId>> {
        (!self.inventory.holes.has_any()).then(|| self.inventory.log.heads().lasts().collect())
    }

    /// Whether other devices may still let go of their copies because this one has given a receipt.
    pub fn is_counted_on(&self) -> bool {
        self.me.role != Role::Handheld && !self.inventory.membership.is_lost(self.me.device)
    }

    /// Other devices may have cut their bundles differently, so it goes by stretches that the same devices hold.
    fn is_held_by_three_others(&self, mut rest: BodyRange) -> bool {
        let Inventory { gossip, membership, .. } = self.inventory;
        // A handheld may leave without being declared lost.
        let counts =
            |device| device != self.me.device && membership.get(device).is_some_and(|it| it.role != Role::Handheld);
        let others = || gossip.holdings().iter().filter(|&(&device, _)| counts(device));
        loop {
            let mut alike = rest;
            alike.span.last = others().map(|(_, held)| held.alike_until(rest)).fold(rest.span.last, u32::min);
            let holders = others().filter(|(_, held)| held.covers(alike)).map(|(&device, _)| device);
            if !Holders::new(membership, holders).is_custodied() {
                return false;
            } else if alike == rest {
                return true;
            }
            rest.span.first = alike.span.last + 1;
        }
    }

    /// How many of its copies are not known to be on three other shelters or vehicles, one of them a shelter.
    pub fn copies_not_held_elsewhere(&self) -> u64 {
        let is_safe = |Listed { location, label, .. }: &Listed| match *label {
            Label::Summaries(span) => BodyRange::both(span).into_iter().all(|it| self.is_held_by_three_others(it)),
            // These were made from copies that others answer for.
            Label::Core(_) | Label::Text(_) | Label::Bundle(BodyRange { lane: Lane::Remains, .. }) => true,
            Label::Bundle(body_range) => self.is_held_by_three_others(body_range),
            // Another device's write is dropped as soon as it is known to be safe.
            Label::Write { id, .. } => {
                let is_settled = self.outbox.get(id).is_some_and(|own| own.standing() == Standing::Settled);
                (location.kind == CopyKind::OwnWrite && is_settled) || self.stranded.stand_in_for(id).is_some()
            }
        };
        self.inventory.list().iter().filter(|copy| !is_safe(copy)).count() as u64
    }

    /// How many of its copies have an update or a text that the archive lacks.
    pub fn copies_not_in(&self, archived: &Archived) -> u64 {
        let mut heads = HighWaterMarks::default();
        archived.through.iter().for_each(|&last| heads.add(last));
        let has = |id| {
            heads.has(id)
                || archived.singly.contains(&id)
                || self.stranded.stand_in_for(id).is_some_and(|it| heads.has(it))
        };
        let has_all = |Contents { summaries, bodies, .. }| {
            summaries.iter().all(|update| has(update.id))
                && bodies.iter().all(|(id, _)| has(*id) && !archived.missing_texts.contains(id))
        };
        let (mut from, mut lacked) = (Location::START, 0);
        while let Some((at, content)) = self.inventory.next(from) {
            lacked += u64::from(!Contents::of(content).is_some_and(has_all));
            from = at.successor();
        }
        lacked
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::Request;
    use floodline_fleet::Role::{Handheld, Shelter, Truck};
    use serde_json::json;

    use super::*;
    use crate::testbed::{Testbed, noise};

    const TRUCK: usize = 4;
    const PHONE: usize = 5;

    fn valley() -> Testbed {
        Testbed::divided(&[Shelter, Shelter, Shelter, Shelter, Truck, Handheld].map(|role| (role, Some(0))))
    }

    fn tour(bed: &mut Testbed) {
        [PHONE, 0, 1, 2, 3].repeat(3).into_iter().for_each(|stop| bed.meet(TRUCK, stop));
    }

    /// The command asks a device that has been stopped.
    fn may_leave(bed: &mut Testbed, device: usize) -> bool {
        bed.restart(device, false);
        let leaving = bed.devices[device].leaving();
        let may_leave = !leaving.is_counted_on() && leaving.copies_not_held_elsewhere() == 0;
        bed.wait(crate::Millis::minutes(1));
        may_leave
    }

    fn declare_lost(bed: &mut Testbed, device: usize) {
        let device = bed.devices[device].me.device;
        bed.ask(0, Request::DeclareLost(device));
        tour(bed);
    }

    #[test]
    fn a_phone_may_leave_only_once_its_writes_are_on_three_other_devices() {
        let mut bed = valley();
        bed.create(PHONE, json!({"text": noise(1, 900)}));
        assert!(!may_leave(&mut bed, PHONE));
        bed.meet(TRUCK, PHONE);
        bed.meet(TRUCK, 0);
        bed.meet(TRUCK, PHONE);
        assert!(!may_leave(&mut bed, PHONE), "it has counted itself");
        tour(&mut bed);
        assert!(may_leave(&mut bed, PHONE));
    }

    #[test]
    fn shelters_that_leave_never_count_on_each_other() {
        let mut bed = valley();
        bed.create(3, json!({"text": noise(1, 900)}));
        tour(&mut bed);
        assert!(!may_leave(&mut bed, 3), "others still count on its receipts");
        declare_lost(&mut bed, 3);
        assert!(may_leave(&mut bed, 3));
        declare_lost(&mut bed, TRUCK);
        declare_lost(&mut bed, 2);
        assert!(!may_leave(&mut bed, 2), "only two others are left");
    }

    #[test]
    fn an_archive_covers_a_device_only_if_it_has_every_write_and_text() {
        let mut bed = valley();
        let record = bed.create(PHONE, json!({"text": noise(1, 900)}));
        let archive =
            |bed: &Testbed| Archived { through: bed.devices[0].leaving().through().unwrap(), ..Archived::default() };
        let lacked = |bed: &Testbed, archived: &Archived| {
            Vec::from_iter(bed.devices.iter().map(|device| device.leaving().copies_not_in(archived) > 0))
        };
        assert_eq!(lacked(&bed, &archive(&bed)), [false, false, false, false, false, true]);
        tour(&mut bed);
        let whole = archive(&bed);
        assert_eq!(lacked(&bed, &whole), [false; 6]);
        let with_a_gap = lacked(&bed, &Archived { missing_texts: [record].into(), ..whole.clone() });
        assert!(with_a_gap.iter().filter(|&&lacks| lacks).count() >= 3, "{with_a_gap:?}");
        bed.edit(2, record, json!({"set": {"place": "Mill"}}));
        assert_eq!(lacked(&bed, &whole), [false, false, true, false, false, false]);
    }
}
