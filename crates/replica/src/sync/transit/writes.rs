//! Whole writes that a vehicle carries because it has no room to give them positions.
//!
//! Such a copy may be the only one outside its writer's phone. A position is no proof of custody, since the one device that
//! gave it can be lost. So the carrier asks each peer which of the writes it holds, and gives them to every shelter that
//! lacks them, until three other devices have them.

use std::collections::BTreeSet;

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::{DeviceId, UpdateId};
use serde::{Deserialize, Serialize};

use super::{Elsewhere, Key, Transit};
use crate::Millis;
use crate::custody::Holders;
use crate::custody::holdings::{BodyRange, Lane};
use crate::log::{Handed, Log};
use crate::storage::rows::{Rows, decode, encode};
use crate::version::Position;

/// Where else a carried write is.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Whereabouts {
    /// Its latest position, by which receipts speak of it.
    placed: Option<BodyRange>,
    /// The peers that had it whole when they were last met.
    holders: BTreeSet<DeviceId>,
}

impl Whereabouts {
    fn all_holders(&self, elsewhere: &Elsewhere) -> Vec<DeviceId> {
        let pledgers = self.placed.into_iter().flat_map(|placed| elsewhere.holders(placed));
        pledgers.chain(self.holders.iter().copied()).collect()
    }
}

/// Those of these writes that the log holds whole, because they have no body.
pub(crate) fn bodiless_in_log(disk: &dyn Disk, log: &Log, writes: &[UpdateId]) -> BTreeSet<UpdateId> {
    let found = log.stubs_of(disk, BTreeSet::from_iter(writes.iter().copied().filter(|&id| log.heads().has(id))));
    found.into_iter().filter(|&(at, stub)| stub.body.is_none() && log.retains(at.into())).map(|(_, it)| it.id).collect()
}

impl Transit {
    /// Keeps a verified write for the next shelter to place, unless writes would then take over half of the `allowance`.
    /// They cannot be dropped, so the rest of the room that they borrow from the crew must stay within reach.
    pub fn put_write(&mut self, disk: &mut dyn Disk, handed: &Handed, allowance: u64, now: Millis) {
        let (id, row) = (handed.write.update.id, encode(handed));
        let is_known = [Key::Write(id), Key::Placed(id)].iter().any(|key| self.rows.contains_key(key));
        if !is_known && self.write_bytes + row.len() as u64 <= allowance / 2 {
            self.put(disk, Key::Write(id), &row, now);
        }
    }

    /// In each writer's order.
    pub fn writes(&self) -> impl Iterator<Item = UpdateId> {
        self.rows.keys().filter_map(|key| if let Key::Write(id) = key { Some(*id) } else { None })
    }

    /// Those that the peer should be given. Once a shelter has a write, any device will do as a further holder.
    pub fn writes_for(&self, (peer, role): (DeviceId, Role), elsewhere: &Elsewhere) -> Vec<UpdateId> {
        let is_due = |id: &UpdateId| {
            let Some(it) = self.whereabouts.get(id).filter(|it| it.placed.is_some()) else {
                return role >= Role::Truck;
            };
            let is_sheltered = || !Holders::new(elsewhere.membership, it.holders.iter().copied()).sites().is_empty();
            (role == Role::Shelter || is_sheltered()) && !it.all_holders(elsewhere).contains(&peer)
        };
        self.writes().filter(is_due).collect()
    }

    pub fn write(&self, disk: &dyn Disk, id: UpdateId) -> Option<Handed> {
        decode(&self.get(disk, Key::Write(id))?)
    }

    fn update_whereabouts(&mut self, disk: &mut dyn Disk, id: UpdateId, change: impl FnOnce(&mut Whereabouts)) {
        let whereabouts = self.whereabouts.entry(id).or_default();
        let before = whereabouts.clone();
        change(whereabouts);
        if *whereabouts != before {
            disk.save(Table::Answers, &Key::Whereabouts(id).bytes(), whereabouts);
        }
    }

    pub fn note_placed(&mut self, disk: &mut dyn Disk, id: UpdateId, position: Position, now: Millis) {
        if let Some(handed) = self.write(disk, id) {
            let placed = BodyRange { lane: Lane::of(&handed.write.update), span: position.into() };
            self.update_whereabouts(disk, id, |it| it.placed = Some(placed));
            self.put(disk, Key::Placed(id), &encode(&position), now);
        }
    }

    /// A peer has said which of the writes it holds whole. That is fewer than before if it has lost its disk.
    pub fn note_holder(&mut self, disk: &mut dyn Disk, peer: DeviceId, held: &BTreeSet<UpdateId>) {
        for id in Vec::from_iter(self.writes()) {
            self.update_whereabouts(disk, id, |it| {
                it.holders.remove(&peer);
                it.holders.extend(held.contains(&id).then_some(peer));
            });
        }
    }

    pub fn drop_custodied_writes(&mut self, disk: &mut dyn Disk, elsewhere: &Elsewhere) {
        let release = |(&id, it): (&UpdateId, &Whereabouts)| {
            elsewhere.release(Key::Write(id), it.all_holders(elsewhere).into_iter())
        };
        for release in Vec::from_iter(self.whereabouts.iter().filter_map(release)) {
            self.remove(disk, release);
        }
    }

    /// Takes out the positions that have been given to that device's writes. Until it hears of them, it would hand in the
    /// same writes at every pass, and never its later ones.
    pub fn take_positions(&mut self, disk: &mut dyn Disk, writer: DeviceId) -> Vec<(UpdateId, Position)> {
        let its_own = self.rows.iter().filter_map(|(key, row)| match key {
            Key::Placed(id) if id.writer.device == writer => Some((*id, row.retention.release()?)),
            _ => None,
        });
        let notes: Vec<_> = its_own.collect();
        let take = |(id, release)| {
            let position = self.get(disk, Key::Placed(id)).and_then(|row| decode(&row));
            self.remove(disk, release);
            Some((id, position?))
        };
        notes.into_iter().filter_map(take).collect()
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Handheld, Shelter, Truck};
    use serde_json::json;

    use super::*;
    use crate::testbed::{Testbed, noise};

    const PHONE: usize = 0;
    const CARRIER: usize = 1;
    const OTHER_TRUCK: usize = 2;
    const SHELTERS: [usize; 2] = [3, 4];

    #[test]
    fn a_write_outlives_the_truck_that_placed_it_and_goes_once_three_other_devices_have_it() {
        let mut bed = Testbed::new(&[Handheld, Truck, Truck, Shelter, Shelter]);
        let id = bed.create(PHONE, json!({"name": "Ana Ruiz", "text": noise(1, 3000)}));
        let handed = bed.devices[PHONE].outbox.handed(&*bed.devices[PHONE].cx.disk, id).unwrap();
        let carrier = &mut bed.devices[CARRIER];
        carrier.transit.put_write(&mut *carrier.cx.disk, &handed, u64::MAX, Millis(0));
        let is_carried = |bed: &Testbed| bed.devices[CARRIER].transit.writes().eq([id]);

        for peer in [OTHER_TRUCK, SHELTERS[0], SHELTERS[0]] {
            bed.meet(CARRIER, peer);
            bed.restart(CARRIER, false);
            bed.wait(Millis::minutes(1));
            assert!(bed.devices[peer].body_store.has_body(&*bed.devices[peer].cx.disk, id));
            assert!(is_carried(&bed), "it was dropped after meeting device {peer}");
        }
        bed.meet(CARRIER, OTHER_TRUCK);
        bed.meet(CARRIER, PHONE);
        assert!(!is_carried(&bed));
    }

    #[test]
    fn a_write_with_no_body_goes_once_a_phone_has_become_its_third_holder() {
        let (mut bed, shelter, other_phone) = (Testbed::new(&[Handheld, Truck, Shelter, Handheld]), 2, 3);
        let id = bed.create(PHONE, json!({"name": "Ana Ruiz"}));
        let handed = bed.devices[PHONE].outbox.handed(&*bed.devices[PHONE].cx.disk, id).unwrap();
        let carrier = &mut bed.devices[CARRIER];
        carrier.transit.put_write(&mut *carrier.cx.disk, &handed, u64::MAX, Millis(0));
        bed.shrink_disk(CARRIER, 1_000_000, 2);
        for peer in [shelter, shelter, PHONE, other_phone] {
            assert!(bed.devices[CARRIER].transit.writes().eq([id]));
            bed.meet(CARRIER, peer);
        }
        bed.meet(CARRIER, other_phone);
        assert_eq!(bed.devices[CARRIER].transit.writes().count(), 0);
    }

    #[test]
    fn a_phone_with_room_becomes_the_third_holder_of_a_delivered_write() {
        let (mut bed, shelter, other_phone) = (Testbed::new(&[Handheld, Truck, Shelter, Handheld]), 2, 3);
        let id = bed.create(PHONE, json!({"name": "Ana Ruiz", "text": noise(1, 3000)}));
        let handed = bed.devices[PHONE].outbox.handed(&*bed.devices[PHONE].cx.disk, id).unwrap();
        let position = Position { stream: bed.devices[shelter].stream, n: 1 };
        let [shelter, other_phone] = [shelter, other_phone].map(|device| bed.devices[device].me.device);
        let crate::Replica { transit, cx, me, membership, gossip, log, .. } = &mut bed.devices[CARRIER];
        let elsewhere = Elsewhere::new(me.device, membership, gossip, log.vector());
        transit.put_write(&mut *cx.disk, &handed, u64::MAX, Millis(0));
        assert_eq!(transit.writes_for((other_phone, Handheld), &elsewhere), []);
        transit.note_placed(&mut *cx.disk, id, position, Millis(0));
        transit.note_holder(&mut *cx.disk, shelter, &[id].into());
        assert_eq!(transit.writes_for((other_phone, Handheld), &elsewhere), [id]);
    }
}
