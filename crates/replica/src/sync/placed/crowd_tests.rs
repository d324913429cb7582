//! What it costs to confirm a crowd's positions, in counts that are the same on any machine.

use floodline_fleet::Role::Handheld;
use floodline_record::UpdateId;
use serde_json::json;

use super::attestation::MAX_ATTESTED;
use crate::Millis;
use crate::camp::election::Duty;
use crate::link::message::SyncMessage;
use crate::meter::{Meter, Work};
use crate::testbed::Testbed;
use crate::version::Position;

const WRITES: usize = 3200;
/// The writes that are sealed together.
const SEGMENT: usize = 200;
/// A disk of this size has outlines for under a third of those writes.
const CAPACITY: u64 = 4_000_000;

/// A camp with no laptop, in which no write is ever marked. The members' writes are mixed throughout its log.
struct Camp {
    bed: Testbed,
    hub: usize,
    keepers: Vec<usize>,
    members: Vec<usize>,
    meters: Vec<Meter>,
}

impl Camp {
    fn new(members: usize) -> Self {
        let mut bed = Testbed::new(&vec![Handheld; 3 + members]);
        bed.gather();
        bed.wait(Millis::minutes(2));
        let hub = bed.devices.iter().position(|it| it.duty == Duty::Hub).unwrap();
        let (keepers, members): (Vec<_>, Vec<_>) =
            (0..bed.devices.len()).filter(|&it| it != hub).partition(|&it| bed.devices[it].keeper);
        for n in 0..WRITES {
            bed.create(members[n % members.len()], json!({"name": format!("Guest {n}")}));
            if (n + 1) % SEGMENT == 0 {
                bed.devices[hub].seal_all();
            }
        }
        bed.wait(Millis::minutes(1));
        for &phone in keepers.iter().chain([&hub]) {
            bed.shrink_disk(phone, CAPACITY, 70);
            bed.devices[phone].log.close_segments();
        }
        let meters = Vec::from_iter(bed.devices.iter().map(|_| Meter::counting()));
        bed.devices.iter_mut().zip(&meters).for_each(|(phone, meter)| phone.cx.meter = meter.clone());
        Self { bed, hub, keepers, members, meters }
    }

    /// The summaries that the hub and its keepers have decoded, and the positions that the keepers have looked up.
    fn take_work(&self) -> [usize; 2] {
        let by_keepers = |work| self.keepers.iter().map(|&it| self.meters[it].take(work)).sum::<usize>();
        [by_keepers(Work::Decoding) + self.meters[self.hub].take(Work::Decoding), by_keepers(Work::Position)]
    }

    /// Each member leaves and joins again, a second after the one before.
    fn return_in_turn(&mut self) {
        for &member in &self.members {
            self.bed.devices[member].hang_up_all();
            self.bed.wait(Millis::seconds(1));
        }
        self.bed.wait(Millis::minutes(1));
        assert_eq!(self.bed.devices[self.hub].hub.awaited().count(), WRITES);
    }

    /// Leaves each member with only its hub's word for its positions, as release 0.3.0 did until a write was marked.
    fn forget_confirmations(&mut self) {
        let teller = self.bed.devices[self.hub].me.device;
        for &member in &self.members {
            let phone = &mut self.bed.devices[member];
            for write in phone.outbox.awaited() {
                // A write remembers only its last few positions.
                let others = (1..=8).map(|n| Position { n: u32::MAX - n, ..write.position });
                for position in others.chain([write.position]) {
                    phone.outbox.note_taken(&mut *phone.cx.disk, write.id, Some(position), Some(teller), Millis(0));
                }
            }
        }
    }

    fn unconfirmed(&self) -> usize {
        let awaited = self.bed.devices.iter().flat_map(|phone| phone.outbox.awaited());
        awaited.filter(|write| write.teller.is_some()).count()
    }
}

#[test]
fn a_crowd_that_returns_has_no_position_asked_about_again() {
    let mut camp = Camp::new(8);
    assert_eq!(camp.unconfirmed(), 0);
    camp.return_in_turn();
    assert_eq!(camp.take_work()[1], 0);
}

#[test]
fn unconfirmed_positions_cost_one_question_each_and_one_reading_of_the_log_however_many_phones_have_them() {
    for members in [4, 20] {
        let mut camp = Camp::new(members);
        // That brings every cache up to date, so the hub has no other reason to read its log afterwards.
        camp.return_in_turn();
        camp.bed.devices.iter().for_each(|phone| phone.log.close_segments());
        camp.take_work();
        camp.forget_confirmations();
        assert_eq!(camp.unconfirmed(), WRITES);
        camp.return_in_turn();
        let [decoded, asked] = camp.take_work();
        assert_eq!((camp.unconfirmed(), asked), (0, WRITES), "with {members} members");
        assert!(
            decoded <= 3 * WRITES + SEGMENT,
            "with {members} members, three logs of {WRITES} had {decoded} summaries decoded"
        );
    }
}

#[test]
fn a_keepers_own_write_does_not_wait_behind_its_hubs_questions() {
    let mut camp = Camp::new(4);
    let (keeper, stream) = (camp.keepers[0], camp.bed.devices[camp.hub].stream);
    // A hub of release 0.3.0 asks about everything at once, by writer, and then asks again.
    let mut positions = Vec::from_iter((1..=WRITES as u32).map(|n| Position { stream, n }));
    positions.sort_by_key(|position| position.n % 200);
    let phone = &mut camp.bed.devices[keeper];
    for question in positions.repeat(20).chunks(MAX_ATTESTED) {
        phone.dispatch(phone.links.upstream.unwrap(), SyncMessage::Attest(question.to_vec()).into()).unwrap();
    }
    phone.poll().unwrap();
    let [decoded, _] = camp.take_work();
    assert!(decoded < WRITES * 3 / 4, "{decoded} summaries were decoded in one step");

    let write: UpdateId = camp.bed.create(keeper, json!({"name": "Ana Ruiz"}));
    camp.bed.wait(Millis::seconds(1));
    assert!(camp.bed.devices[camp.hub].log.heads().has(write));
    camp.bed.wait(Millis::seconds(10));
    assert!(camp.take_work()[1] <= WRITES, "positions were looked up again");
}

#[test]
fn a_keeper_that_does_not_answer_is_replaced_as_a_witness() {
    let mut camp = Camp::new(4);
    camp.forget_confirmations();
    camp.members.iter().for_each(|&member| camp.bed.devices[member].hang_up_all());
    // Its segments can no longer be read, so it has nothing to say of any position.
    for &keeper in &camp.keepers[..1] {
        let phone = &mut camp.bed.devices[keeper];
        let segments = Vec::from_iter(phone.log.items_from(0).map(|(offset, _)| offset));
        phone.log.drop_segments(&mut phone.cx, &crate::testbed::released(&segments));
    }
    camp.bed.wait(Millis::minutes(1));
    assert_eq!(camp.unconfirmed(), 0);
}
