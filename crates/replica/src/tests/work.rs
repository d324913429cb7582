//! Ten times the backlog, or ten times the members, costs about ten times the work, and no step grows with either.

use std::time::Duration;

use floodline_fleet::Role::{self, Handheld, Shelter, Truck};
use serde_json::json;

use crate::Millis;
use crate::custody::Standing;
use crate::meter::Reading;
use crate::testbed::Testbed;

const DESK: usize = 0;

fn wait_until(bed: &mut Testbed, is_so: impl Fn(&Testbed) -> bool) {
    for _ in 0..600 {
        if is_so(bed) {
            return;
        }
        bed.wait(Millis::seconds(1));
    }
    panic!("ten minutes have passed");
}

fn check_in(bed: &mut Testbed, device: usize, count: usize) {
    (0..count).for_each(|n| _ = bed.create(device, json!({"name": format!("Guest {device} {n}"), "age": n % 90})));
}

fn take_work(bed: &Testbed) -> Vec<Reading> {
    (0..bed.devices.len()).map(|device| bed.work(device)).collect()
}

/// `large` has ten times the job that `small` has.
#[track_caller]
fn assert_is_linear(small: &[Reading], large: &[Reading]) {
    let [few, many] = [small, large].map(|run| run.iter().map(|it| it.all.cost()).sum::<Duration>());
    let listed = Vec::from_iter(small.iter().take(4).chain(large.iter().take(4)).map(|it| it.all.to_string()));
    assert!(many <= few * 13, "the work has grown from {few:?} to {many:?}: {listed:#?}");
}

/// Phones that have written alone all come back to their laptop.
fn work_of_returning(phones: usize, each: usize) -> Vec<Reading> {
    let mut bed = Testbed::new(&Vec::<Role>::from_iter([Shelter].into_iter().chain((0..phones).map(|_| Handheld))));
    (1..=phones).for_each(|phone| check_in(&mut bed, phone, each));
    take_work(&bed);
    bed.gather();
    wait_until(&mut bed, |bed| {
        bed.devices.iter().flat_map(|it| it.outbox.writes()).all(|it| it.standing() > Standing::Saved)
    });
    take_work(&bed)
}

#[test]
fn a_camps_work_grows_only_as_its_returning_writes_and_phones_do() {
    // An index stores nothing until it has gathered 512 updates, so a smaller job would seem cheaper than it is.
    let small = work_of_returning(3, 200);
    assert_is_linear(&small, &work_of_returning(3, 2000));
    assert_is_linear(&small, &work_of_returning(30, 200));
}

/// A truck takes a laptop's backlog to another laptop.
fn work_of_carrying(writes: usize) -> Vec<Reading> {
    let mut bed = Testbed::new(&[Shelter, Truck, Shelter]);
    check_in(&mut bed, DESK, writes);
    take_work(&bed);
    bed.meet(1, DESK);
    bed.meet(1, 2);
    assert_eq!(bed.devices[2].log.vector().total(), writes as u64);
    take_work(&bed)
}

#[test]
fn a_passes_work_grows_only_as_its_backlog_does() {
    assert_is_linear(&work_of_carrying(500), &work_of_carrying(5000));
}
