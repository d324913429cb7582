//! Writes that are held back for want of something that they depend on: saying so, and noting rulings on them.
//!
//! They are kept and carried like any others, for as long as it takes. Only a person can have them written again.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_api::HeldBack;
use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, Update, UpdateId, Writer};

use super::waiting::Wait;
use crate::client::authority::is_trusted_shelter;
use crate::context::Context;
use crate::hub::{Hub, Waiting, intake};
use crate::link::message::ToMember;
use crate::link::{LOCAL, Links};
use crate::log::Handed;
use crate::log::indexed::IndexedLog;
use crate::membership::Membership;
use crate::storage::rows::Rows;
use crate::version::Stream;

const KEY: &[u8] = b"stand-in ";
/// A notice names this many devices at most.
pub(crate) const MAX_NAMED: usize = 8;

/// For each write that has been written again, the first stand-in that this device's log had.
#[derive(Default)]
pub(crate) struct StandIns(BTreeMap<UpdateId, UpdateId>);

impl StandIns {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut stand_ins = BTreeMap::new();
        disk.each(Table::State, KEY, |key, id: UpdateId| stand_ins.extend(UpdateId::from_key(key).zip(Some(id))));
        Self(stand_ins)
    }

    pub fn get(&self, original: UpdateId) -> Option<UpdateId> {
        self.0.get(&original).copied()
    }

    pub fn note(&mut self, disk: &mut dyn Disk, original: UpdateId, stand_in: UpdateId) {
        if let Entry::Vacant(entry) = self.0.entry(original) {
            entry.insert(stand_in);
            disk.save(Table::State, &[KEY, &original.to_key()].concat(), &stand_in);
        }
    }

    /// Any device can write a marker, so only a shelter's or the original's own device's counts as a ruling.
    pub(crate) fn note_rulings(&mut self, disk: &mut dyn Disk, membership: &Membership, updates: &[&Arc<Update>]) {
        for update in updates {
            let device = update.id.writer.device;
            for original in update.stands_for() {
                if device == original.writer.device || is_trusted_shelter(membership, device) {
                    self.note(disk, original, update.stand_in_for(original));
                }
            }
        }
    }
}

fn is_held_back(log: &IndexedLog, id: UpdateId, wait: &Wait) -> bool {
    !log.heads().has(id) && !intake::has_past_of(log, id, wait)
}

impl Hub {
    /// A phone that has come from another district may wait days, and cannot tell what its new camp lacks.
    /// So each member is told whenever its notice changes or ends.
    pub(crate) fn tell_of_held_back(
        &mut self,
        cx: &mut Context,
        links: &mut Links,
        changed: Option<BTreeSet<DeviceId>>,
        notice_for: impl Fn(DeviceId) -> Option<HeldBack>,
    ) {
        let due: Vec<_> = match changed {
            Some(devices) => devices.into_iter().filter_map(|device| self.link_to(device)).collect(),
            None => self.members.keys().copied().collect(),
        };
        for link in due.into_iter().filter(|&link| link != LOCAL) {
            let Some(member) = self.members.get_mut(&link) else { continue };
            let notice = notice_for(member.device);
            if member.told_of_held_back != notice {
                member.told_of_held_back.clone_from(&notice);
                links.send(cx, link, ToMember::HeldBack(notice));
            }
        }
    }

    pub(crate) fn has_told_of_held_back(&self) -> bool {
        self.members.values().any(|member| member.told_of_held_back.is_some())
    }
}

impl Waiting {
    /// A deferral only puts off placing a write. A write that is deferred is held back like any other.
    fn held_back_waits(&self, log: &IndexedLog) -> impl Iterator<Item = (UpdateId, &Wait)> {
        self.unplaced_or_deferred().filter(|&(id, wait)| is_held_back(log, id, wait))
    }

    /// In the order of their writers, and then their own.
    pub(crate) fn held_back_writes(&self, log: &IndexedLog) -> impl Iterator<Item = UpdateId> {
        self.held_back_waits(log).map(|(id, _)| id)
    }

    /// Those that mark somebody "do not disclose", and have not been written again.
    pub(crate) fn held_back_with_marks(
        &self,
        disk: &dyn Disk,
        log: &IndexedLog,
        stand_ins: &StandIns,
    ) -> impl Iterator<Item = Handed> {
        let marking = self.held_back_waits(log).filter(|&(id, wait)| wait.has_mark && stand_ins.get(id).is_none());
        marking.filter_map(|(id, _)| self.load(disk, id))
    }

    /// Each after those that it depends on, since a write that is written again can replace only what is there.
    /// Otherwise creates come first: an edit does not depend on a record that its writer was never shown.
    pub(crate) fn held_back_in_order(&self, log: &IndexedLog) -> Vec<UpdateId> {
        let mut left: BTreeMap<_, _> = self.held_back_waits(log).collect();
        let mut starts: Vec<_> = left.keys().copied().collect();
        starts.sort_by_key(|&id| (!self.is_create(id), id.writer.device, id.seq));
        let (mut ordered, mut path) = (Vec::new(), Vec::new());
        for start in starts {
            path.extend(left.remove_entry(&start));
            while let Some(&(id, wait)) = path.last() {
                let lasts =
                    wait.seen.updates.lasts().chain(wait.after).chain(wait.replaces.iter().copied()).chain([id]);
                let mut earlier = lasts.filter_map(|last| left.range(UpdateId { seq: 0, ..last }..=last).next_back());
                match earlier.next().map(|(&earlier, _)| earlier) {
                    Some(earlier) => path.extend(left.remove_entry(&earlier)),
                    None => ordered.extend(path.pop().map(|(id, _)| id)),
                }
            }
        }
        ordered
    }

    /// It leaves out the writes that have been written again, since what they said is now shown.
    pub(crate) fn held_back(
        &self,
        log: &IndexedLog,
        stand_ins: &StandIns,
        membership: &Membership,
    ) -> Option<HeldBack> {
        self.notice(self.runs.writers(None), log, stand_ins, membership)
    }

    /// The same notice, of one device's writes alone.
    pub(crate) fn held_back_from(
        &self,
        device: DeviceId,
        log: &IndexedLog,
        stand_ins: &StandIns,
        membership: &Membership,
    ) -> Option<HeldBack> {
        self.notice(self.runs.writers(Some(device)), log, stand_ins, membership)
    }

    pub(crate) fn note_updates(&mut self, updates: &[&Arc<Update>]) {
        self.runs.note_updates(updates.iter().map(|update| &***update));
    }

    /// The devices whose notices may have changed since the last call, or nothing if anybody's may have.
    pub(crate) fn take_changed(&mut self, log: &IndexedLog, own: Stream) -> Option<BTreeSet<DeviceId>> {
        self.runs.take_changed(log.vector().total() - u64::from(log.vector().get(own)))
    }

    /// The first and the last of a writer's held-back writes, and how many there are. Once one of its writes is held back,
    /// so are all its later ones.
    fn held_back_run(&self, log: &IndexedLog, writer: Writer) -> Option<(UpdateId, UpdateId, u64)> {
        let mut unplaced = self.unplaced_by(writer).enumerate();
        let (ready, (first, _)) = unplaced.find(|&(_, (id, wait))| is_held_back(log, id, wait))?;
        Some((first, self.unplaced_by(writer).next_back()?.0, self.runs.get(writer)?.count - ready as u64))
    }

    fn notice(
        &self,
        writers: impl Iterator<Item = Writer>,
        log: &IndexedLog,
        stand_ins: &StandIns,
        membership: &Membership,
    ) -> Option<HeldBack> {
        let own = BTreeSet::from_iter(writers);
        let (mut left, mut met) = (Vec::from_iter(own.iter().copied()), own.clone());
        let (mut writes, mut awaited) = (0, BTreeSet::new());
        while let Some(writer) = left.pop() {
            let Some(((first, last, count), run)) = self.held_back_run(log, writer).zip(self.runs.get(writer)) else {
                continue;
            };
            if own.contains(&writer) {
                writes +=
                    count - stand_ins.0.range(first..=last).filter(|&(&id, _)| self.has_unplaced(id)).count() as u64;
            }
            let previous = UpdateId { seq: first.seq.saturating_sub(1), ..first };
            let follows_on = self.is_first(first) || log.heads().has(previous) || self.has_unplaced(previous);
            awaited.extend((!follows_on || u64::from(last.seq - first.seq) >= count).then_some(writer.device));
            let streams = run.past.base.iter().filter(|&(stream, n)| log.known(stream) < n);
            awaited.extend(streams.map(|(stream, _)| membership.signer_of(stream)));
            for past in run.past.updates.lasts().filter(|&past| !log.heads().has(past)) {
                match self.has_unplaced(past) {
                    // It also waits for all that the held-back writes in its past wait for.
                    true => left.extend(met.insert(past.writer).then_some(past.writer)),
                    false => _ = awaited.insert(past.writer.device),
                }
            }
        }
        let waits_for = awaited.into_iter().take(MAX_NAMED).map(|device| membership.name(device));
        (writes > 0).then(|| HeldBack { writes, waits_for: waits_for.collect() })
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::{Create, Kind};
    use floodline_fleet::Role::{Handheld, Shelter};
    use serde_json::json;

    use super::*;
    use crate::link::message::Answer;
    use crate::testbed::Testbed;

    #[test]
    fn a_marker_that_another_handheld_has_signed_is_no_ruling() {
        let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
        let original = UpdateId { writer: Writer { device: bed.devices[2].me.device, incarnation: 1 }, seq: 1 };
        let fields = [(format!("again/{original}"), json!(1))].into();
        // As a modified program would, since the API refuses it.
        let forged =
            bed.devices[1].create(Create { kind: Kind::Sighting, about: None, fields, key: None }, &Answer::Nothing);
        bed.meet(1, 0);
        assert!(bed.read(0, forged.unwrap().record).is_some());
        assert_eq!(bed.devices[0].stand_ins.get(original), None);
    }

    const NORTH: usize = 0;
    const SOUTH: usize = 1;
    const BASE: usize = 2;

    /// Gives the base one of the south's writes as a modified carrier could, with nothing that it depends on.
    fn hand_in_stripped(bed: &mut Testbed, id: UpdateId) {
        let south = &bed.devices[SOUTH];
        let (needs, witnesses, seen, after) = Default::default();
        let write = south.outbox.handed(&*south.cx.disk, id).unwrap().write;
        bed.devices[BASE].take_waiting(LOCAL, Handed { write, needs, witnesses, seen, after }).unwrap();
    }

    #[test]
    fn a_carrier_cannot_have_an_edit_placed_before_the_value_that_it_replaces() {
        let mut bed = Testbed::new(&[Shelter, Shelter, Shelter]);
        let ana = bed.create(NORTH, json!({"status": "missing"}));
        bed.meet(NORTH, BASE);
        bed.edit(NORTH, ana, json!({"set": {"status": "dead"}}));
        bed.meet(NORTH, SOUTH);
        let correction = bed.edit(SOUTH, ana, json!({"set": {"status": "alive"}})).update;

        hand_in_stripped(&mut bed, correction);
        assert_eq!(
            bed.devices[BASE]
                .waiting
                .held_back(&bed.devices[BASE].log, &bed.devices[BASE].stand_ins, &bed.devices[BASE].membership)
                .map(|held| held.waits_for),
            Some(vec!["shelter-0".into()])
        );
        bed.meet(NORTH, BASE);
        let [south, base] = [SOUTH, BASE].map(|shelter| bed.devices[shelter].local().own_copy(ana).unwrap().fields);
        assert_eq!(base, south);
    }

    #[test]
    fn a_carrier_cannot_have_a_write_placed_before_another_record_that_it_depends_on() {
        let mut bed = Testbed::new(&[Shelter, Shelter, Shelter]);
        let ana = bed.create(NORTH, json!({"status": "missing"}));
        bed.meet(NORTH, SOUTH);
        bed.read(SOUTH, ana).unwrap();
        let sighting = bed.create(SOUTH, json!({"status": "seen"}));
        hand_in_stripped(&mut bed, sighting);
        assert!(bed.read(BASE, sighting).is_none(), "it is shown without its past");
    }

    #[test]
    fn shelters_agree_though_a_device_signs_two_updates_under_one_id() {
        // The same seeds give the phone's copy the same key, and the same number for its run.
        let [mut bed, mut copy] = [(); 2].map(|()| Testbed::new(&[Shelter, Shelter, Handheld]));
        let ana = bed.create(2, json!({"status": "dead"}));
        assert_eq!(copy.create(2, json!({"status": "alive"})), ana);
        let [first, second] =
            [&bed, &copy].map(|it| it.devices[2].outbox.handed(&*it.devices[2].cx.disk, ana).unwrap());
        bed.devices[NORTH].take_waiting(LOCAL, first).unwrap();
        bed.devices[SOUTH].take_waiting(LOCAL, second).unwrap();
        bed.meet(NORTH, SOUTH);
        let [north, south] = [NORTH, SOUTH].map(|shelter| bed.devices[shelter].local().own_copy(ana).unwrap().fields);
        assert_eq!(north, south, "the shelters differ");
    }
}
