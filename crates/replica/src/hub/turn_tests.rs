//! Whole replicas of a divided fleet, of which just one gives a backlog its positions.

use floodline_fleet::Role::{Handheld, Shelter, Truck};
use serde_json::json;

use super::turns::{DEFERRALS_END_EVERY, FEW_WRITES, LONG_DEFERRAL};
use crate::Millis;
use crate::link::LOCAL;
use crate::log::Handed;
use crate::testbed::{Testbed, noise};

const WRITER: usize = 0;
const HOLDER: usize = 1;
const TRUNK: usize = 2;
/// The writer's district.
const ABROAD: [usize; 3] = [3, 4, 5];
const TRUCK_ABROAD: usize = 6;
const BACKLOG: usize = FEW_WRITES + 10;

/// A shelter holds a backlog of another district's phone. The trunk truck has the backlog's past, and none of the backlog.
fn holding_a_backlog() -> (Testbed, Vec<Handed>) {
    let (home, abroad) = ((Shelter, Some(0)), (Shelter, Some(1)));
    let cast = [(Handheld, Some(1)), home, (Truck, None), abroad, abroad, abroad, (Truck, Some(1)), home, home];
    let mut bed = Testbed::divided(&cast);
    bed.create(WRITER, json!({"status": "missing"}));
    bed.meet(TRUNK, WRITER);
    let writes = Vec::from_iter((0..BACKLOG).map(|n| bed.create(WRITER, json!({"text": noise(n, 200)}))));
    let writer = &bed.devices[WRITER];
    let writes = Vec::from_iter(writes.iter().map(|&id| writer.outbox.handed(&*writer.cx.disk, id).unwrap()));
    writes.iter().for_each(|handed| bed.devices[HOLDER].take_waiting(LOCAL, handed.clone()).unwrap());
    (bed, writes)
}

fn count_placed(bed: &Testbed, device: usize) -> usize {
    let log = &bed.devices[device].log;
    let own = log.vector().iter().filter(|(stream, _)| stream.0.device == bed.devices[device].me.device);
    own.map(|(_, n)| n as usize).sum()
}

#[test]
fn a_holder_places_an_absent_writers_backlog_only_in_its_turn_though_it_restarts_daily() {
    let (mut bed, writes) = holding_a_backlog();
    bed.meet(TRUNK, HOLDER);
    assert!(bed.devices[HOLDER].log.meets(&writes[0].needs));
    let mut waited = Millis(0);
    while count_placed(&bed, HOLDER) == 0 {
        assert!(waited <= LONG_DEFERRAL.1 + Millis::hours(24), "its turn never came");
        bed.restart(HOLDER, false);
        bed.skip(Millis::hours(24));
        waited = waited + Millis::hours(24);
    }
    assert!(waited + DEFERRALS_END_EVERY >= LONG_DEFERRAL.0, "it waited {waited:?}");
    assert_eq!(count_placed(&bed, HOLDER), BACKLOG);
}

#[test]
fn a_holder_lets_go_of_a_backlog_that_is_lasting_abroad_and_never_places_it() {
    let (mut bed, _) = holding_a_backlog();
    bed.meet(TRUNK, HOLDER);
    for _ in 0..3 {
        [WRITER].into_iter().chain(ABROAD).for_each(|stop| bed.meet(TRUCK_ABROAD, stop));
        [ABROAD[0], HOLDER].into_iter().for_each(|stop| bed.meet(TRUNK, stop));
        bed.skip(Millis::hours(2));
    }
    assert!(bed.devices[HOLDER].waiting.is_empty());
    bed.skip(LONG_DEFERRAL.1 + Millis::hours(1));
    assert_eq!(count_placed(&bed, HOLDER), 0);
}

#[test]
fn a_holder_places_a_backlog_that_a_core_shows_if_no_receipts_ever_come() {
    let (mut bed, _) = holding_a_backlog();
    [WRITER, ABROAD[0]].into_iter().for_each(|stop| bed.meet(TRUCK_ABROAD, stop));
    [ABROAD[0], HOLDER].into_iter().for_each(|stop| bed.meet(TRUNK, stop));
    assert_eq!(bed.devices[HOLDER].waiting.placed().count(), BACKLOG);
    bed.skip(LONG_DEFERRAL.0 - Millis::hours(1));
    assert_eq!(count_placed(&bed, HOLDER), 0);
    bed.skip(LONG_DEFERRAL.1 - LONG_DEFERRAL.0 + Millis::hours(3));
    assert_eq!(count_placed(&bed, HOLDER), BACKLOG);
}
