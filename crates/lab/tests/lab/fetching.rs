//! A small device's fetch ends in the record or a refusal.

use floodline_api::{Reading, Refusal, Reply, Request};
use floodline_lab::{Simulator, Story};

/// What a truck of 1 MB says of a sighting that it has fetched, which is about a roster with that many edits.
fn fetched_sighting(edits: usize) -> Result<Reply, Refusal> {
    let story = format!(
        "camp north s0\nalone t0\ncapacity 1MB t0\nwait 1m\ncreate s0 stadium roster place=Stadium
         repeat {edits}\nedit s0 stadium bed/$-*100=~30\nwait 10ms\nend
         read s0 stadium\ncreate s0 ana sighting name=Ana_Ruiz about=stadium\npass t0 north\nfetch t0 ana
         repeat 3\npass t0 north\nwait 6h\nend"
    );
    let mut valley = story.parse::<Story>().unwrap().begin(&Simulator).unwrap();
    valley.run_until(floodline_lab::Time::minutes(18 * 60)).unwrap();
    let (truck, sighting) = (valley.device("t0").unwrap(), valley.record("ana").unwrap());
    valley.ask(truck, Request::Fetch(sighting)).unwrap().unwrap().result
}

#[test]
fn a_sighting_is_shown_or_refused_whatever_the_size_of_its_subject() {
    let is_shown = [15, 19, 21, 23, 25, 27, 29, 31, 35].map(|edits| match fetched_sighting(edits) {
        Ok(Reply::Reading(Reading::Whole(_))) => true,
        Err(Refusal::TooLarge(_)) => false,
        other => panic!("with {edits} edits, the fetch has not ended: {other:?}"),
    });
    assert!(matches!(is_shown, [true, true, true, false, .., false]), "{is_shown:?}");
}
