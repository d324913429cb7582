//! How far the list of recent changes reaches, and that no record is shown older where it does not.

use floodline_api::Request;
use floodline_disk::Table;
use floodline_fleet::Role::{Handheld, Shelter};
use serde_json::json;

use crate::Millis;
use crate::storage::rows::Rows;
use crate::testbed::Testbed;

const DAMAGED: usize = 0;
const DESK: usize = 1;
const PASSES: usize = 4;

/// Each pass brings a shelter the edits of 60 more records, and a new record. Damage then takes all that came from
/// `first_lost` on. Returns how many edited records of each pass it shows, and whether it shows one that nobody edited.
fn shown_after_losing_passes(capacity: u64, first_lost: usize) -> (Vec<usize>, bool) {
    let mut bed = Testbed::new(&[Shelter, Shelter]);
    bed.devices[DAMAGED].cx.disk = Box::new(floodline_disk::MemoryDisk::new(capacity));
    bed.restart(DAMAGED, false);
    bed.wait(Millis::minutes(1));
    let untouched = bed.create(DESK, json!({ "name": "Bo Chen" }));
    let records = Vec::from_iter((0..PASSES * 60).map(|_| bed.create(DESK, json!({ "status": "missing" }))));
    bed.meet(DAMAGED, DESK);
    let (mut spared, mut new) = (Vec::new(), Vec::new());
    for (pass, edited) in records.chunks(60).enumerate() {
        if pass == first_lost {
            spared = bed.devices[DAMAGED].cx.disk.keys(Table::Segments, &[]);
        }
        for &record in edited {
            bed.edit(DESK, record, json!({ "set": { "status": "alive" } }));
        }
        new.push(bed.create(DESK, json!({ "name": "Li Wei" })));
        bed.meet(DAMAGED, DESK);
        bed.read(DAMAGED, new[pass]).unwrap();
    }
    bed.repair(DAMAGED, |table, key| table == Table::Segments && !spared.iter().any(|it| it == key));
    bed.wait(Millis::minutes(1));
    for &lost in &new[first_lost..] {
        assert_eq!(bed.try_to_ask(DAMAGED, Request::Read(lost)), Err(floodline_api::Refusal::CatchingUp));
    }
    let shown = records.chunks(60).map(|edited| edited.iter().filter_map(|&id| bed.shown(DAMAGED, id)).count());
    (shown.collect(), bed.shown(DAMAGED, untouched).is_some())
}

#[test]
fn a_shelter_that_loses_several_passes_withholds_just_the_records_that_they_changed() {
    assert_eq!(shown_after_losing_passes(1 << 30, 1), (vec![60, 0, 0, 0], true));
}

/// This disk's pages have room for two passes.
#[test]
fn a_shelter_that_loses_more_than_its_list_reaches_shows_nothing_older() {
    assert_eq!(shown_after_losing_passes(2_500_000, 2), (vec![60, 60, 0, 0], true));
    assert_eq!(shown_after_losing_passes(2_500_000, 1).0[1..], [0, 0, 0]);
}

#[test]
fn a_repaired_phone_withholds_the_record_that_it_released_and_shows_the_one_that_it_kept() {
    const GONE_DESK: usize = 2;
    let mut bed = Testbed::new(&[Handheld, Shelter, Shelter]);
    let [kept, released] = ["Bo Chen", "Ana Ruiz"].map(|name| bed.create(DAMAGED, json!({ "name": name })));
    for desk in [DESK, GONE_DESK, DESK, GONE_DESK] {
        bed.meet(DAMAGED, desk);
    }
    bed.ask(DAMAGED, Request::Release(released));
    bed.edit(GONE_DESK, released, json!({ "set": { "status": "alive" } }));
    bed.meet(DAMAGED, GONE_DESK);
    assert_eq!(bed.read(DAMAGED, released).unwrap().version.updates, 2);
    let edit = bed.devices[DAMAGED].cx.disk.keys(Table::Segments, &[]).pop().unwrap();
    bed.repair(DAMAGED, |table, key| table == Table::CacheJournal || (table == Table::Segments && key == edit));
    bed.wait(Millis::minutes(1));
    bed.meet(DAMAGED, DESK);
    assert_eq!([kept, released].map(|id| bed.shown(DAMAGED, id).is_some()), [true, false]);
}

/// The second edit arrives after the last reply of its run, so only the log can tell the next run of it.
#[test]
fn a_shelter_that_has_restarted_since_still_withholds_just_the_records_that_the_lost_edits_were_to() {
    for replies_again in [false, true] {
        let mut bed = Testbed::new(&[Shelter, Shelter]);
        let records = ["Bo Chen", "Li Wei", "Ana Ruiz"].map(|name| bed.create(DESK, json!({ "name": name })));
        bed.meet(DAMAGED, DESK);
        let spared = bed.devices[DAMAGED].cx.disk.keys(Table::Segments, &[]);
        bed.edit(DESK, records[1], json!({ "set": { "status": "alive" } }));
        bed.meet(DAMAGED, DESK);
        bed.read(DAMAGED, records[1]).unwrap();
        bed.edit(DESK, records[2], json!({ "set": { "status": "alive" } }));
        bed.meet(DAMAGED, DESK);
        for _ in 0..2 {
            bed.restart(DAMAGED, false);
            bed.wait(Millis::minutes(1));
        }
        if replies_again {
            assert_eq!(bed.read(DAMAGED, records[2]).unwrap().version.updates, 2);
        }
        bed.repair(DAMAGED, |table, key| table == Table::Segments && !spared.iter().any(|it| it == key));
        bed.wait(Millis::minutes(1));
        assert_eq!(records.map(|id| bed.shown(DAMAGED, id).is_some()), [true, false, false], "{replies_again}");
    }
}
