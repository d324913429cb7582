//! Ten times the backlog, or ten times the members, costs about ten times the work, and no step grows with either.

use std::time::Duration;

use floodline_api::{Reply, Request, Scope, Search};
use floodline_disk::Table;
use floodline_fleet::Role::{self, Handheld, Shelter, Truck};
use serde_json::{Value, json};

use crate::custody::Standing;
use crate::meter::{Reading, Work};
use crate::testbed::{Testbed, noise};
use crate::{Millis, Workers};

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

/// Each has 30 short answers that hardly compress, so that about 75 fill a segment.
fn fill_in_forms(bed: &mut Testbed, device: usize, count: usize) {
    let first = bed.devices[device].log.vector().total() as usize;
    for form in first..first + count {
        bed.create(device, Value::from_iter((0..30).map(|n| (format!("answer{n}"), noise(30 * form + n, 32)))));
    }
}

fn seal(bed: &mut Testbed, device: usize) {
    bed.devices[device].seal_all();
    wait_until(bed, |bed| bed.devices[device].log.loose_spans().next().is_none());
}

#[track_caller]
fn assert_steps_are_within(bed: &Testbed, device: usize, milliseconds: u64) -> Reading {
    let work = bed.work(device);
    assert!(work.worst.work.cost() <= Duration::from_millis(milliseconds), "the worst step: {}", work.worst);
    work
}

fn segments(bed: &Testbed, device: usize) -> Vec<Vec<u8>> {
    let mut segments = Vec::new();
    bed.devices[device].cx.disk.scan(Table::Segments, &[], &mut |_, row| {
        segments.push(row.to_vec());
        true
    });
    segments
}

#[test]
fn a_laptop_and_its_keepers_seal_bulky_entries_in_short_steps_and_make_the_same_bytes() {
    let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
    bed.devices[DESK].cx.workers = Workers::simulated();
    bed.gather();
    wait_until(&mut bed, |bed| bed.devices[1].keeper && bed.devices[2].keeper);
    fill_in_forms(&mut bed, DESK, 600);
    wait_until(&mut bed, |bed| bed.devices.iter().all(|it| it.log.vector().total() == 600));
    take_work(&bed);
    bed.devices[DESK].seal_all();
    // These are no part of the seal, though it has yet to code anything.
    check_in(&mut bed, DESK, 2);
    wait_until(&mut bed, |bed| bed.devices.iter().all(|it| it.log.loose_spans().count() == 2));
    bed.wait(Millis::seconds(10));
    assert_eq!(assert_steps_are_within(&bed, DESK, 20).all[Work::Decoding], 0);
    let keeper = assert_steps_are_within(&bed, 1, 60);
    assert!(keeper.all.cost() > Duration::from_millis(300), "{}", keeper.all);
    assert!(segments(&bed, DESK).len() > 5 && segments(&bed, DESK) == segments(&bed, 1));
}

#[test]
fn a_truck_is_not_told_that_it_has_everything_while_a_worker_is_sealing() {
    let mut bed = Testbed::new(&[Shelter, Truck]);
    fill_in_forms(&mut bed, DESK, 400);
    let (queue, held) = std::sync::mpsc::channel();
    bed.devices[DESK].cx.workers = Workers::new(move |work| queue.send(work).unwrap());
    bed.stay_linked(1, DESK);
    bed.wait(Millis::seconds(3));
    check_in(&mut bed, DESK, 1);
    let is_drained = |bed: &Testbed| bed.devices[1].exchanges.values().any(|exchange| exchange.is_drained());
    assert_eq!(
        (bed.devices[DESK].log.loose_spans().count(), bed.devices[1].log.vector().total(), is_drained(&bed)),
        (401, 0, false)
    );

    bed.devices[DESK].cx.workers = Workers::default();
    held.try_recv().unwrap()();
    wait_until(&mut bed, is_drained);
    assert!(bed.devices[1].log.vector().total() >= 400);
}

/// A phone that keeps no log is away while its hub gains that many forms, and while one of its two sightings is edited.
/// Returns the hub's work when it comes back.
fn work_of_serving_a_phone(hub: Role, forms: usize, worst_step_ms: u64) -> Reading {
    let mut bed = Testbed::new(&[hub, Handheld, Handheld, Handheld]);
    bed.gather();
    bed.wait(Millis::minutes(2));
    let hub = bed.devices.iter().position(|it| it.duty.is_sequencing()).unwrap();
    let phone = (0..4).find(|&it| it != hub && !bed.devices[it].keeper).unwrap();
    let [edited, untouched] = ["Ana Ruiz", "Ben Okafor"].map(|name| bed.create(phone, json!({"name": name})));
    bed.wait(Millis::seconds(10));
    bed.scatter();
    for half in 0..2 {
        fill_in_forms(&mut bed, hub, forms / 2);
        bed.edit(hub, edited, json!({"set": {"age": half}}));
    }
    seal(&mut bed, hub);
    bed.work(hub);
    bed.gather();
    wait_until(&mut bed, |bed| bed.devices[phone].cache.cut.vector.total() >= forms as u64 + 4);
    let work = assert_steps_are_within(&bed, hub, worst_step_ms);
    let kept = |record| bed.devices[phone].cache.get(&*bed.devices[phone].cx.disk, record).unwrap();
    assert_eq!(
        kept(edited).version,
        bed.devices[hub].log.index().get(&*bed.devices[hub].cx.disk, edited).unwrap().version
    );
    assert_eq!([edited, untouched].map(|record| kept(record).version.updates), [3, 1]);
    work
}

#[test]
fn a_laptop_answers_a_phone_that_is_far_behind_from_its_index() {
    let work = work_of_serving_a_phone(Shelter, 1600, 50);
    assert!(work.all[Work::Decoding] < 400, "{}", work.all);
}

#[test]
fn a_hub_reads_its_log_for_a_phone_one_segment_at_a_time() {
    for hub in [Shelter, Handheld] {
        assert!(work_of_serving_a_phone(hub, 700, 50).all[Work::Decoding] >= 700);
    }
}

#[test]
fn a_search_that_comes_while_the_log_is_being_read_for_its_phone_is_answered_by_the_hub() {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    bed.create(1, json!({"name": "Ana Ruiz"}));
    bed.gather();
    bed.wait(Millis::seconds(30));
    bed.scatter();
    fill_in_forms(&mut bed, DESK, 300);
    seal(&mut bed, DESK);
    bed.gather();
    let is_at_work = |_| {
        bed.wait(Millis(10));
        bed.devices[DESK].hub.replays.is_at_work()
    };
    assert!((0..10_000).any(is_at_work));
    let search = Search { name: "Ana Ruiz".into(), limit: 5, ..Search::default() };
    let Reply::Found(found) = bed.ask(1, Request::Search(search)) else { panic!("not a search's reply") };
    assert_eq!(found.coverage.scope, Scope::AllArrived);
}

#[test]
fn a_truck_reads_its_log_for_a_stale_phone_in_short_steps() {
    use crate::link::message::{RefreshRequest, SyncMessage};
    let (mut bed, truck, phone) = (Testbed::new(&[Shelter, Truck, Handheld]), 1, 2);
    bed.create(phone, json!({"name": "Ana Ruiz"}));
    bed.meet(phone, DESK);
    let stale = bed.devices[phone].cache.subscription();
    fill_in_forms(&mut bed, DESK, 600);
    bed.meet(truck, DESK);
    let contact = bed.connect(phone, truck);
    bed.run(contact, Millis::seconds(30), |_| false);
    take_work(&bed);
    let request = RefreshRequest { cache: stale, contents: None, tail: None, is_carrying_on: false };
    bed.devices[phone].send(contact.0[0].1, SyncMessage::Stale(Box::new(request)));
    bed.run(contact, Millis::seconds(10), |_| false);
    let work = bed.work(truck);
    assert!(work.all[Work::Coded] >= 600, "the truck has not read its log: {}", work.all);
    assert!(work.worst.work.cost() * 3 < work.all.cost(), "the worst step: {}, of {}", work.worst, work.all);
}
