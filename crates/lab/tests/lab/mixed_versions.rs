//! Fleets in which some devices speak a later wire version than the rest.

use floodline_api::{DeviceId, Reply, Request};
use floodline_lab::hostile::{self, Draw};
use floodline_lab::{Simulator, Story, Time};
use floodline_replica::Wire;

use crate::promises::assert_ends_well;

#[test]
fn everything_crosses_between_versions_by_link_and_by_drive() {
    assert_ends_well(include_str!("../stories/mixed-versions.story"), &Simulator);
}

#[test]
fn worlds_of_mixed_versions_keep_every_promise() {
    let mixed = Draw { mixed_versions: true, ..Draw::default() };
    for (seeds, draw) in [(0..12, Draw { erasures: true, ..mixed }), (0..3, Draw { districts: true, ..mixed })] {
        assert_eq!(hostile::trial(seeds, draw, || {}).unwrap().failures, Default::default());
    }
}

#[test]
fn a_device_runs_the_next_release_from_its_next_start() {
    let story = "camp north s0 h0 h1\nupgrade s0\nwait 1m\nupgrade h0 h1\ncrash h0 5s\nwait 2m";
    let mut valley = story.parse::<Story>().unwrap().begin(&Simulator).unwrap();
    valley.run_until(Time::minutes(2)).unwrap();
    let answer = valley.ask(DeviceId(1), Request::Status).unwrap().unwrap();
    let Ok(Reply::Status(status)) = answer.result else { panic!("no status") };
    let mut links = Vec::from_iter(status.neighbours.iter().map(|it| (&*it.name, it.wire_version)));
    links.sort();
    assert_eq!(links, [("h0", Wire::REHEARSAL.0), ("h1", Wire::BASE.0)]);
}
