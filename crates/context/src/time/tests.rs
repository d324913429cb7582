use floodline_disk::MemoryDisk;
use floodline_fleet::Role::{Handheld, Shelter, Truck};

use super::*;

const NOW: i64 = 1_800_000_000;
const DAY: i64 = 86_400;
const YEARS: i64 = 15 * 365 * DAY;

fn start(disk: &mut MemoryDisk, role: Role, out_by: i64) -> Timekeeper {
    let keeper = Timekeeper::open(disk, role, Timestamp(NOW - 100 * DAY), Millis(0), Timestamp(NOW + out_by));
    keeper.save(disk);
    keeper
}

fn fresh(role: Role, out_by: i64) -> Timekeeper {
    start(&mut MemoryDisk::new(1 << 20), role, out_by)
}

/// A laptop whose clock was right at its last start.
fn restarted(out_by: i64) -> Timekeeper {
    let mut disk = MemoryDisk::new(1 << 20);
    start(&mut disk, Shelter, 0);
    start(&mut disk, Shelter, out_by)
}

fn meet(keeper: &mut Timekeeper, number: u32, peer: &Timekeeper) {
    keeper.measure(DeviceId(number), peer.role, peer.reading());
}

/// The earliest, the best and the latest time, from the true one.
fn range(keeper: &Timekeeper) -> [i64; 3] {
    let estimate = keeper.estimate();
    [estimate.earliest, estimate.best, estimate.latest].map(|time| time - NOW)
}

#[test]
fn a_week_switched_off_is_believed_and_fifteen_years_are_doubted_until_a_peer_decides() {
    assert_eq!(range(&restarted(7 * DAY)), [7 * DAY; 3]);
    for (peer, expected) in [(fresh(Truck, 0), 0), (restarted(YEARS), YEARS)] {
        let mut laptop = restarted(YEARS);
        assert_eq!(range(&laptop), [0, YEARS, YEARS]);
        meet(&mut laptop, 2, &peer);
        meet(&mut laptop, 3, &peer);
        assert_eq!(range(&laptop), [expected; 3]);
    }
}

#[test]
fn a_doubt_outlasts_a_restart_and_ends_when_the_clock_is_put_right() {
    let mut disk = MemoryDisk::new(1 << 20);
    let ranges = [0, YEARS, YEARS + DAY, DAY].map(|out_by| range(&start(&mut disk, Shelter, out_by)));
    assert_eq!(ranges[2..], [[DAY, YEARS + DAY, YEARS + DAY], [DAY; 3]]);
}

#[test]
fn a_clock_from_before_the_fleet_has_no_vote() {
    let mut laptop = restarted(-NOW);
    assert_eq!(range(&laptop), [0, 0, LONGEST_DOWNTIME_S]);
    meet(&mut laptop, 2, &fresh(Handheld, 0));
    meet(&mut laptop, 3, &fresh(Shelter, -NOW));
    assert_eq!(range(&laptop), [0; 3]);
}

#[test]
fn a_jump_is_noticed_while_running_and_does_not_unsettle_a_peer() {
    let (mut north, mut south) = (fresh(Shelter, 0), fresh(Shelter, 0));
    meet(&mut south, 1, &north);
    south.tick(Millis(0), Timestamp(NOW + YEARS));
    meet(&mut north, 2, &south);
    assert_eq!([range(&north), range(&south)], [[0; 3]; 2]);
}

#[test]
fn one_phone_widens_a_laptops_range_until_it_is_outvoted_but_never_moves_its_time() {
    let mut laptop = fresh(Shelter, 0);
    meet(&mut laptop, 2, &fresh(Handheld, YEARS));
    assert_eq!((range(&laptop), laptop.revise(None, 5)), ([0, 0, YEARS], None));
    meet(&mut laptop, 3, &fresh(Handheld, 3600));
    assert_eq!(range(&laptop), [0; 3]);
}

#[test]
fn only_the_writes_between_two_confirmations_are_doubted() {
    let mut phone = fresh(Handheld, 0);
    meet(&mut phone, 1, &fresh(Shelter, 0));
    assert_eq!(phone.revise(None, 3), None);
    phone.tick(Millis(0), Timestamp(NOW - 2 * DAY));
    assert_eq!(phone.revise(None, 3), None, "it has stamped nothing wrongly yet");
    let open = phone.revise(None, 4).unwrap();
    assert_eq!(phone.revise(Some(&open), 5), None);
    phone.tick(Millis(0), Timestamp(NOW));
    let ended = phone.revise(Some(&open), 5).unwrap();
    assert_eq!([3, 4, 5, 6].map(|seq| ended.of_write(seq)), [None, Some(2 * DAY as u64), Some(2 * DAY as u64), None]);
}

#[test]
fn joining_old_spans_loses_no_doubt() {
    let add = |doubts: ClockDoubts, n: u32| doubts.raised_from(10 * n, YEARS as u64)?.ended_at(10 * n + 1);
    let doubts = (1..=30).try_fold(ClockDoubts::default(), add).unwrap();
    assert!((1..=30).all(|n| doubts.of_write(10 * n).is_some()) && doubts.of_write(295).is_none());
}
