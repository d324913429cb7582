use floodline_record::Timestamp;

use super::*;
use crate::version::Stream;

const HOUR: Millis = Millis::hours(1);

fn position(incarnation: u32, n: u32) -> Position {
    Position { stream: Stream(Writer { incarnation, ..Writer::default() }), n }
}

fn reopened(cx: &Context) -> Waits<Position> {
    Waits::open(&*cx.disk, "test")
}

#[test]
fn a_wait_goes_on_after_a_restart_until_it_is_ended() {
    let cx = &mut Context::in_memory();
    Wait::open(&*cx.disk, "test").begin(cx);
    cx.now = HOUR;
    let mut wait = Wait::open(&*cx.disk, "test");
    wait.begin(cx);
    assert_eq!(wait.waited(cx), HOUR);
    wait.end(cx);
    assert_eq!(Wait::open(&*cx.disk, "test").since(), None);
}

#[test]
fn a_backlog_takes_one_range_and_later_subjects_have_their_own_start() {
    let cx = &mut Context::in_memory();
    reopened(cx).keep_only(cx, (1..=10_000).map(|n| position(0, 2 * n)));
    assert!(cx.disk.get(Table::State, &key("test")).unwrap().len() < 32);
    cx.now = HOUR;
    reopened(cx).keep_only(cx, [position(0, 20_000), position(0, 20_001), position(1, 1)]);
    let since = [(0, 2), (0, 20_000), (0, 20_001), (0, 20_002), (1, 1)]
        .map(|(stream, n)| reopened(cx).since(position(stream, n)).map(|since| cx.elapsed() - since));
    assert_eq!(since, [None, Some(HOUR), Some(Millis(0)), None, Some(Millis(0))]);
}

#[test]
fn waits_that_are_not_named_go_on_but_never_crowd_out_those_that_are() {
    let cx = &mut Context::in_memory();
    for stream in 0..500 {
        reopened(cx).include(cx, [position(0, 1), position(stream, 1)]);
        cx.now = cx.now + HOUR;
    }
    reopened(cx).include(cx, []);
    let hours = [0, 1, 498, 499].map(|stream| reopened(cx).waited(position(stream, 1), cx.elapsed()).0 / HOUR.0);
    assert_eq!(hours, [500, 0, 2, 1]);
}

#[test]
fn time_switched_off_counts_once_and_a_clock_that_goes_back_takes_nothing_away() {
    let disk = &mut *Context::in_memory().disk;
    let mut start_at = |running, hour: i64| {
        let (running, wall) = (Millis::hours(running), Timestamp(hour * 3600));
        let downtime = Downtime::open(disk, running, wall);
        downtime.save(disk, running, wall);
        (downtime.after(running) - Elapsed::default()).0 / HOUR.0
    };
    assert_eq!(
        [(0, 100), (0, 110), (3, 124), (3, 0), (3, 1)].map(|(run, hour)| start_at(run, hour)),
        [0, 10, 24, 24, 25]
    );
}

#[test]
fn putting_a_slow_clock_right_adds_no_time() {
    let disk = &mut *Context::in_memory().disk;
    let start_at = |hour: i64| {
        let downtime = Downtime::open(disk, Millis(0), Timestamp(hour * 3600));
        downtime.save(disk, Millis(0), Timestamp(hour * 3600));
        (downtime.after(Millis(0)) - Elapsed::default()).0 / HOUR.0
    };
    assert_eq!([9000, 0, 2, 0, 9003, 9004, 0, 9002].map(start_at), [0, 0, 2, 2, 3, 4, 4, 4]);
}
