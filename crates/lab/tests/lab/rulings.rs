//! It is after a flood, when a shelter may well be catching up, that devices must be declared lost or revoked.

use floodline_api::{Refusal, Reply, Request};
use floodline_lab::{Simulator, Story, Time};

#[test]
fn a_shelter_that_is_catching_up_still_rules_and_is_heard() {
    let story = "camp north s0
                 camp south s1 h0 h1
                 alone t0
                 wait 1m
                 create s0 ana person name=Ana_Ruiz
                 wait 10s
                 wipe s0 1s
                 wait 10m
                 pass t0 north
                 pass t0 south";
    let mut valley = story.parse::<Story>().unwrap().begin(&Simulator).unwrap();
    valley.run_until(valley.now() + Time::minutes(2)).unwrap();
    let [s0, s1, h0, h1] = ["s0", "s1", "h0", "h1"].map(|name| valley.device(name).unwrap());
    let read = Request::Read(valley.record("ana").unwrap());

    let mut ask = |request| valley.ask(s0, request).unwrap().unwrap().result;
    assert_eq!(ask(read.clone()), Err(Refusal::CatchingUp));
    assert_eq!(ask(Request::DeclareLost(h0)), Ok(Reply::Done));
    assert_eq!(ask(Request::Revoke(h1)), Ok(Reply::Done));
    assert_eq!(ask(read), Err(Refusal::CatchingUp));

    valley.run_until(valley.now() + Time::minutes(15)).unwrap();
    let Ok(Reply::Status(status)) = valley.ask(s1, Request::Status).unwrap().unwrap().result else { panic!() };
    let linked: Vec<_> = status.neighbours.iter().map(|neighbour| neighbour.name.as_str()).collect();
    assert_eq!(linked, ["h0"]);
}
