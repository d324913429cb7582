//! This device's writes that have been written again.
//!
//! Such a write waits for something lost, so it never gets a receipt. What it said now depends on its stand-in, which is
//! counted on the device that wrote that. The original is kept in case its past turns up, but is no longer at risk.

use std::collections::BTreeSet;

use floodline_api::Stage;
use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, Record, UpdateId, original_in};

use crate::link::message::Query;
use crate::member::{Outbox, Settled};
use crate::storage::rows::Rows;
use crate::version::HighWaterMarks;

/// A stand-in for `original` that a record has from a device that `may_rule`. A handheld keeps no log, and learns of a
/// shelter's ruling only from its copy of the record.
pub(super) fn stand_in_within(
    record: &Record,
    original: UpdateId,
    may_rule: impl Fn(DeviceId) -> bool,
) -> Option<UpdateId> {
    let markers = record.fields.iter().filter(|(name, _)| original_in(name) == Some(original));
    markers.flat_map(|(_, field)| &field.values).map(|value| value.by).find(|by| may_rule(by.writer.device))
}

/// The outbox's numbers of the writes that have a stand-in. `included` has the device's own writes that are in its view.
pub(super) fn numbers(
    disk: &dyn Disk,
    outbox: &Outbox,
    included: &HighWaterMarks,
    stand_in_for: impl Fn(UpdateId) -> Option<UpdateId>,
) -> BTreeSet<u64> {
    let is_rewritten = |original: &UpdateId| {
        // Later damage may have taken a stand-in of the device's own.
        let exists = |id| outbox.get(id).is_some() || included.has(id) || Settled::has(disk, id);
        stand_in_for(*original).is_some_and(|id| id.writer.device != original.writer.device || exists(id))
    };
    let unshown = outbox.salvaged_unshown().chain(outbox.written_off().map(|(id, _)| id));
    unshown.filter(is_rewritten).filter_map(|id| Some(outbox.get(id)?.number)).collect()
}

fn stage_key(original: UpdateId) -> Vec<u8> {
    [&b"stage of stand-in "[..], &original.to_key()].concat()
}

/// The furthest that a hub has said that another device's stand-in for this write has got.
pub(super) fn noted_stage(disk: &dyn Disk, original: UpdateId) -> Stage {
    disk.load(Table::State, &stage_key(original)).unwrap_or(Stage::Saved)
}

/// What to ask a hub, if another device has written `original` again, and its stand-in is not known to be lasting.
pub(crate) fn stage_query(disk: &dyn Disk, original: UpdateId, stand_in: Option<UpdateId>) -> Option<Query> {
    let stand_in = stand_in.filter(|it| it.writer.device != original.writer.device)?;
    (noted_stage(disk, original) < Stage::Lasting).then_some(Query::Stage { original, stand_in })
}

pub(super) fn note_stage(disk: &mut dyn Disk, original: UpdateId, stage: Stage) {
    if stage > noted_stage(disk, original) {
        disk.save(Table::State, &stage_key(original), &stage);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use floodline_api::{RecordId, Refusal, Reply, Request, Status};
    use floodline_fleet::Role::{Handheld, Shelter};
    use serde_json::json;

    use super::*;
    use crate::Millis;
    use crate::testbed::Testbed;

    const DESK: usize = 0;
    const PHONE: usize = 1;

    fn settle(bed: &mut Testbed) {
        bed.gather();
        bed.wait(Millis::minutes(2));
        bed.scatter();
        bed.wait(Millis::minutes(1));
    }

    fn status(bed: &mut Testbed) -> Box<Status> {
        let Reply::Status(status) = bed.ask(PHONE, Request::Status) else { panic!("no status") };
        status
    }

    /// After a repair, only a hub can say whether the phone's earlier writes to a record are safe.
    fn release(bed: &mut Testbed, record: RecordId) -> Result<Reply, Refusal> {
        bed.gather();
        bed.wait(Millis::minutes(1));
        let reply = bed.try_to_ask(PHONE, Request::Release(record));
        bed.scatter();
        bed.wait(Millis::minutes(1));
        reply
    }

    /// The phone's hand-out and sighting follow a write that damage has taken. Returns the supply and the hand-out.
    fn with_two_stranded_writes() -> (Testbed, RecordId, UpdateId) {
        let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
        let rice = bed.create(PHONE, json!({"quantity": 120}));
        settle(&mut bed);
        let lost = bed.create(PHONE, json!({"name": "Lost One"}));
        let hand_out = bed.edit(PHONE, rice, json!({"add": {"quantity": -30}})).update;
        bed.create(PHONE, json!({"name": "Ana Ruiz"}));
        let row = bed.devices[PHONE].outbox.get(lost).unwrap().number.to_be_bytes();
        let other_copies = [Table::Parity, Table::Loose, Table::Segments, Table::Pasts];
        bed.repair(PHONE, |table, key| other_copies.contains(&table) || (table == Table::Outbox && key == row));
        settle(&mut bed);
        let status = status(&mut bed);
        assert_eq!((status.uncustodied, status.stranded), (2, 2));
        assert_eq!(release(&mut bed, rice), Err(Refusal::NotCustodied));
        (bed, rice, hand_out)
    }

    fn write_again(bed: &mut Testbed, device: usize, listing: Request) {
        let Reply::Stranded(listed) = bed.ask(device, listing) else { panic!("no list") };
        assert_eq!(listed.writes.len(), 2);
        listed.writes.into_iter().for_each(|write| drop(bed.ask(device, write.into_request(&BTreeMap::new()))));
    }

    fn assert_nothing_is_unsafe(bed: &mut Testbed, rice: RecordId) {
        bed.restart(PHONE, false);
        let status = status(bed);
        let unsafe_writes = (status.uncustodied, status.oldest_uncustodied_s, status.not_lasting, status.stranded);
        assert_eq!(unsafe_writes, (0, None, 0, 0));
        assert_eq!(release(bed, rice), Ok(Reply::Done));
    }

    #[test]
    fn a_write_that_its_device_has_written_again_is_as_safe_as_its_stand_in() {
        let (mut bed, rice, hand_out) = with_two_stranded_writes();
        write_again(&mut bed, PHONE, Request::Stranded { from: 0 });
        assert_eq!(status(&mut bed).uncustodied, 2, "the stand-ins are on one disk");
        assert_eq!(bed.ask(PHONE, Request::Stage(hand_out)), Reply::Stage(Stage::Saved));
        settle(&mut bed);
        assert_eq!(bed.ask(PHONE, Request::Stage(hand_out)), Reply::Stage(Stage::Lasting));
        assert_nothing_is_unsafe(&mut bed, rice);
    }

    #[test]
    fn a_write_that_a_shelter_has_written_again_stops_counting_on_its_device() {
        let (mut bed, rice, _) = with_two_stranded_writes();
        write_again(&mut bed, DESK, Request::HeldBack { from: 0 });
        settle(&mut bed);
        assert_nothing_is_unsafe(&mut bed, rice);
    }

    #[test]
    fn a_write_that_a_shelter_has_written_again_has_its_stand_ins_stage() {
        let (mut bed, _, hand_out) = with_two_stranded_writes();
        write_again(&mut bed, DESK, Request::HeldBack { from: 0 });
        settle(&mut bed);
        assert_eq!(bed.ask(PHONE, Request::Stage(hand_out)), Reply::Stage(Stage::Lasting), "it is still called saved");
        bed.scatter();
        bed.restart(PHONE, false);
        assert_eq!(bed.ask(PHONE, Request::Stage(hand_out)), Reply::Stage(Stage::Lasting));
    }

    #[test]
    fn only_a_marker_from_a_device_that_may_rule_names_a_stand_in() {
        let id =
            |device| UpdateId { writer: floodline_record::Writer { device: DeviceId(device), incarnation: 1 }, seq: 1 };
        let (original, stand_in, mut record) = (id(1), id(2), Record::default());
        let draft =
            floodline_record::Draft { set: [(format!("again/{original}"), json!(1))].into(), ..Default::default() };
        let target = floodline_record::Target::Edit(id(3));
        record.apply(&draft.into_update(stand_in, Default::default(), target, &record).unwrap().0);
        assert_eq!(stand_in_within(&record, original, |_| true), Some(stand_in));
        assert_eq!(stand_in_within(&record, original, |_| false), None);
        assert_eq!(stand_in_within(&record, id(3), |_| true), None);
    }
}
