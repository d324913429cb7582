//! The measurement of a province's news at one shelter and one handheld, on a tiny province.

use floodline_lab::intake::{Intake, Names};
use floodline_lab::{Processes, Settings, find_program};

#[test]
fn real_devices_take_in_every_core_across_restarts_and_the_shelter_finds_the_names() {
    let host = Processes::new(&find_program().unwrap(), &std::env::temp_dir(), false).unwrap();
    let names = Names::default();
    let intake = Intake { districts: 2, camps_a_district: 2, existing: 160, peak_updates_a_day: 1600, days: 2, names };
    let mut days = Vec::new();
    intake.play(&host, &Settings { threads: 1, ..Settings::default() }, |day| days.push(day)).unwrap();
    let last = &days[2];
    assert!(last.shelter_updates.min(last.handheld_updates) >= 160 + 2 * 1600, "{last:?}");
    assert_eq!((last.searches, last.missed), (24, 0));
}
