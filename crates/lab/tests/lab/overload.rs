//! A camp whose phones write faster than its radio can carry.

use std::fmt::Write;

use floodline_api::{Reply, Request, Status};
use floodline_lab::{Simulator, Story, Time, Valley};

fn status(valley: &mut Valley, device: &str) -> Box<Status> {
    let device = valley.device(device).unwrap();
    match valley.ask(device, Request::Status).unwrap().unwrap().result {
        Ok(Reply::Status(status)) => status,
        other => panic!("not a status: {other:?}"),
    }
}

/// Six phones make 9,000 writes in 30 seconds, on a radio that needs minutes to carry them.
#[test]
fn a_hub_goes_on_placing_writes_until_it_has_them_all() {
    const WRITES: u64 = 9000;
    let mut story = "radio 30KB\ncamp north s0 h0 h1 h2 h3 h4 h5\ncamp south s1\nwait 1m\nrepeat 1500\n".to_owned();
    (0..6).for_each(|phone| _ = writeln!(story, "create h{phone} r{phone}.$ sighting status=seen text=~300"));
    story += "wait 20ms\nend\nwait 30m";
    let mut valley = story.parse::<Story>().unwrap().begin(&Simulator).unwrap();
    let (mut placed, mut second) = (0, 60);
    while placed < WRITES {
        second += 20;
        valley.run_until(Time::seconds(second)).unwrap();
        let hub = status(&mut valley, "s0");
        assert_eq!(hub.held_back, None, "at {second} s, though no write lacks any news");
        let before = std::mem::replace(&mut placed, hub.entries);
        assert!(placed > before, "at {second} s, the hub had placed nothing for 20 s, and had {placed} of {WRITES}");
    }
    valley.run_until(Time::seconds(second + 300)).unwrap();
    (0..6).for_each(|phone| assert_eq!(status(&mut valley, &format!("h{phone}")).uncustodied, 0));
}
