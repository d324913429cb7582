//! An undo stands against a witness that has heard only part of a source, or has lost what it had heard.

use floodline_api::{ErasureId, ErasureState};
use floodline_disk::Table;
use floodline_membership::erasures::Step;
use serde_json::json;

use super::tests::{EAST, NORTH, SOUTH, TRUCK, ordered, valley};
use crate::gossip::state::{NoticeKey, Topic};
use crate::storage::rows::{Rows, decode};
use crate::testbed::{Testbed, copy_of};
use crate::{Consignment, Millis, Source};

fn state(bed: &Testbed, device: usize, id: ErasureId) -> ErasureState {
    bed.devices[device].membership.erasures.get(id).unwrap().state()
}

fn is_row_of(step: Step, table: Table, key: &[u8]) -> bool {
    table == Table::Notices && matches!(decode::<NoticeKey>(key), Some((Topic::Erasure(_, it), _)) if it == step)
}

#[track_caller]
fn assert_undo_stands(bed: &mut Testbed, id: ErasureId) {
    bed.tour();
    assert_eq!([NORTH, SOUTH, EAST, TRUCK].map(|device| state(bed, device, id)), [ErasureState::Undone; 4]);
}

#[test]
fn a_confirmation_is_neither_witnessed_nor_passed_on_before_the_rest_of_its_drive_is_read() {
    let (mut bed, _, id) = ordered();
    bed.confirm(SOUTH, id).unwrap();
    let first_box = bed.fill_drive(SOUTH);
    bed.undo(SOUTH, id).unwrap();
    let boxes = [first_box, bed.fill_drive(SOUTH)];
    bed.stay_linked(TRUCK, EAST);
    bed.wait(Millis::seconds(10));
    for after_segments in [false, true] {
        for freight in boxes.clone() {
            let consignment = Consignment { freight, source: Source::Trusted, after_segments, last_box: [1; 16] };
            bed.devices[EAST].unload(&consignment);
            bed.wait(Millis::seconds(2));
        }
    }
    bed.devices[EAST].finish_unloading(Some(&[[1; 16]]));
    bed.wait(Millis::seconds(1));
    assert_eq!([EAST, TRUCK].map(|device| state(&bed, device, id)), [ErasureState::Undone; 2]);
}

#[test]
fn only_a_whole_drive_makes_its_taker_a_witness() {
    let (mut bed, _, id) = ordered();
    bed.confirm(SOUTH, id).unwrap();
    let freight = bed.fill_drive(SOUTH);
    let consignment = Consignment { freight, source: Source::Trusted, after_segments: true, last_box: [1; 16] };
    bed.devices[EAST].unload(&consignment);
    bed.devices[EAST].finish_unloading(None);
    bed.skip(Millis::hours(1));
    assert_eq!(state(&bed, EAST, id), ErasureState::Confirmed);
    bed.devices[EAST].finish_unloading(Some(&[[1; 16]]));
    bed.wait(Millis::seconds(1));
    assert_eq!(state(&bed, EAST, id), ErasureState::Final);
}

#[test]
fn a_contact_that_is_cut_after_the_confirmation_makes_no_witness() {
    let (mut bed, _, id) = ordered();
    (0..40).for_each(|seed| _ = bed.create(SOUTH, json!({"place": crate::testbed::noise(seed, 40)})));
    bed.confirm(SOUTH, id).unwrap();
    let has_heard = |devices: &[crate::Replica]| {
        devices[TRUCK].membership.erasures.get(id).unwrap().state() != ErasureState::Ordered
    };
    bed.meet_until(TRUCK, SOUTH, has_heard);
    bed.skip(Millis::hours(1));
    assert_eq!(state(&bed, TRUCK, id), ErasureState::Confirmed);
    bed.meet(TRUCK, SOUTH);
    assert_eq!(state(&bed, TRUCK, id), ErasureState::Final);
}

#[test]
fn a_witness_that_has_forgotten_the_undo_leaves_the_erasure_to_others() {
    for loss in ["wipe", "older disk", "repair"] {
        let (mut bed, _, id) = ordered();
        let older_disk = copy_of(&*bed.devices[TRUCK].cx.disk);
        bed.undo(NORTH, id).unwrap();
        [NORTH, EAST].into_iter().for_each(|shelter| bed.meet(TRUCK, shelter));
        bed.confirm(SOUTH, id).unwrap();
        bed.mementos.clear();
        match loss {
            "wipe" => bed.wipe(TRUCK),
            "repair" => bed.repair(TRUCK, |table, key| is_row_of(Step::Undone, table, key)),
            _ => {
                bed.devices[TRUCK].cx.disk = older_disk;
                bed.restart(TRUCK, false);
            }
        }
        bed.meet(TRUCK, SOUTH);
        assert_eq!(state(&bed, TRUCK, id), ErasureState::Confirmed, "{loss}");
        assert_undo_stands(&mut bed, id);
    }
}

#[test]
fn an_orderer_that_has_lost_its_own_undo_is_no_witness_even_after_a_restart() {
    for loss in ["wipe", "older disk", "repair"] {
        let (mut bed, _, id) = ordered();
        let older_disk = copy_of(&*bed.devices[NORTH].cx.disk);
        bed.undo(NORTH, id).unwrap();
        [NORTH, EAST].into_iter().for_each(|shelter| bed.meet(TRUCK, shelter));
        bed.confirm(SOUTH, id).unwrap();
        match loss {
            "wipe" => bed.wipe(NORTH),
            "repair" => {
                bed.mementos.clear();
                bed.repair(NORTH, |table, key| is_row_of(Step::Undone, table, key));
            }
            _ => {
                bed.devices[NORTH].cx.disk = older_disk;
                bed.restart(NORTH, false);
            }
        }
        for _ in 0..2 {
            bed.wait(Millis::minutes(1));
            bed.meet(NORTH, SOUTH);
            assert_eq!(state(&bed, NORTH, id), ErasureState::Confirmed, "{loss}");
            bed.restart(NORTH, false);
        }
        bed.wait(Millis::minutes(1));
        assert_undo_stands(&mut bed, id);
    }
}

#[test]
fn an_undo_replaces_the_confirmation_on_the_disk() {
    let (mut bed, _, id) = ordered();
    bed.confirm(SOUTH, id).unwrap();
    bed.undo(NORTH, id).unwrap();
    bed.meet(NORTH, SOUTH);
    for device in [NORTH, SOUTH] {
        let keys = bed.devices[device].cx.disk.keys(Table::Notices, &[]);
        let rows = |step| keys.iter().filter(|key| is_row_of(step, Table::Notices, key)).count();
        assert_eq!((rows(Step::Confirmed), rows(Step::Undone)), (0, 1));
    }
}

#[test]
fn devices_that_have_all_restarted_still_make_an_erasure_final() {
    for (second, by_drive) in [(NORTH, false), (NORTH, true), (EAST, false)] {
        let (mut bed, _, id) = ordered();
        bed.confirm(SOUTH, id).unwrap();
        (NORTH..=TRUCK).for_each(|device| bed.restart(device, false));
        bed.wait(Millis::minutes(1));
        if by_drive {
            let drive = bed.fill_drive(SOUTH);
            bed.take_drive(second, &drive, Source::Trusted);
            bed.wait(Millis::seconds(1));
        } else {
            [SOUTH, second].into_iter().for_each(|shelter| bed.meet(TRUCK, shelter));
        }
        assert_eq!(state(&bed, second, id), ErasureState::Final);
    }
}

#[test]
fn a_shelter_that_was_wiped_witnesses_its_later_orders() {
    let mut bed = valley();
    let ana = bed.create(NORTH, json!({"name": "Ana Ruiz"}));
    bed.meet(NORTH, SOUTH);
    bed.wipe(NORTH);
    bed.meet(NORTH, SOUTH);
    let id = bed.erase(NORTH, &[ana.into()]);
    bed.meet(NORTH, SOUTH);
    bed.confirm(SOUTH, id).unwrap();
    bed.meet(NORTH, SOUTH);
    assert_eq!(state(&bed, SOUTH, id), ErasureState::Final);
}
