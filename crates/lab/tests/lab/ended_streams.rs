//! A contact does not pay for the streams of hubs' earlier runs.

use floodline_api::{Reply, Request};
use floodline_lab::{Simulator, Story, Time};

const FLEET: &str =
    "camp north s0\ncamp south s1\ncamp east s2\nalone t0 t1\nwait 1m\ncreate s0 water supply quantity=0";

/// The laptop restarts that often, a truck takes its news south, and days go by.
fn after_restarts(restarts: usize) -> String {
    let run = "crash s0 5s\nwait 1m\nedit s0 water quantity+=1\nwait 1m\n".repeat(restarts);
    format!("{FLEET}\n{run}{}wait 4d\n", "pass t0 north\npass t0 south\n".repeat(3))
}

/// The bookkeeping that the truck counts in a later pass, in which the south has one new sighting.
fn bookkeeping_of_a_pass(restarts: usize) -> u64 {
    let story = format!("{}create s1 ana sighting name=Ana_Ruiz\nwait 1d\npass t0 south", after_restarts(restarts));
    let mut valley = story.parse::<Story>().unwrap().begin(&Simulator).unwrap();
    let [before, after] = [4 * 24 + 20, 7 * 24].map(|hour| {
        valley.run_until(Time::hours(hour)).unwrap();
        match valley.ask(valley.device("t0").unwrap(), Request::Status).unwrap().unwrap().result {
            Ok(Reply::Status(status)) => status.contact_traffic,
            other => panic!("no status: {other:?}"),
        }
    });
    assert_eq!(after.updates, before.updates + 1);
    after.bookkeeping - before.bookkeeping
}

#[test]
fn a_pass_costs_the_same_however_often_a_hub_restarted_last_week() {
    let (few, many) = (bookkeeping_of_a_pass(80), bookkeeping_of_a_pass(240));
    assert!(many < few + 50, "{few} bytes after 80 restarts, and {many} after 240");
}

#[test]
fn a_peer_that_lacks_the_quiet_streams_gives_and_takes_everything_in_one_pass() {
    let story = format!(
        "{}create s2 ana sighting name=Ana_Ruiz
         wait 1m
         pass t0 east
         expect s2 shows water quantity 80
         pass t1 east
         pass t1 south
         expect s1 finds Ana Ruiz
         pass t0 north
         expect s0 finds Ana Ruiz
         heal",
        after_restarts(80)
    );
    let ending = story.parse::<Story>().unwrap().play(&Simulator).unwrap();
    assert!(ending.is_happy(), "{ending}");
}
