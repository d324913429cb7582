//! A pass in real time.
#![cfg(target_os = "linux")]

use std::time::Duration;

use floodline_lab::real_time::{Crowd, Pass, Radio};
use floodline_lab::{Processes, Settings, find_program};

#[test]
fn a_lossy_pass_carries_news_and_no_more_than_its_rate_allows() {
    check_a_lossy_pass(2);
}

/// What the truck brings is then on too few disks, and the camp's phones must still leave it to their laptop.
#[test]
fn a_camp_meets_a_truck_as_one_in_a_fleet_of_two_shelters() {
    check_a_lossy_pass(1);
}

/// An ordinary device takes 1,024 links. What they cost is for `floodline-lab crowd` to say.
#[test]
fn a_headquarters_gives_its_news_to_more_devices_than_a_hub_takes() {
    let host = Processes::new(&find_program().unwrap(), &std::env::temp_dir(), false).unwrap();
    let crowd = Crowd { devices: 1100, within: Duration::from_secs(5), records: 5, writers: 2 };
    let report = crowd.measure(&host, &Settings { threads: 2, ..Settings::default() }, |_| {}).unwrap();
    assert!(report.linked > 1024, "{report}");
}

/// How soon and how full are for `floodline-lab pass` to say: a busy computer must not fail this.
fn check_a_lossy_pass(min_far_camps: usize) {
    let radio = Radio { bits_per_s: 1e6, round_trip: Duration::from_millis(100), loss: 0.01 };
    let pass = Pass {
        radio,
        lasts: Duration::from_secs(6),
        camp_devices: 4,
        existing: 100,
        far_writers: 3,
        min_far_camps,
        backlog: None,
    };
    let host = Processes::new(&find_program().unwrap(), &std::env::temp_dir(), false).unwrap();
    let report = pass.measure(&host, &Settings::default(), |_| {}).unwrap();
    assert!(0 < report.useful_bytes && report.useful_bytes < report.aired_bytes, "{report}");
    assert!(report.aired_bytes <= report.room_bytes, "{report}");
    assert!(report.first_useful_s > Some(0.2), "two round trips cannot be beaten: {report}");
    assert_eq!(report.most_links, 1, "the camp must meet the truck as one");
}
