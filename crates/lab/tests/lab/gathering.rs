//! Many phones come back in range at once, as they do when an access point restarts.

use floodline_api::{Reply, Request, Status};
use floodline_lab::{Simulator, Story, Time, Valley};

const PHONES: usize = 200;

/// Every phone is alone for long enough to become a hub, logs a sighting, and returns after 3 minutes.
/// The simulator charges nothing for packet headers or repeated beacons, so its radio is a third of a real 250 kbps.
fn gathering(laptop: &str, more_fields: &str) -> Valley {
    let phones: Vec<_> = (0..PHONES).map(|n| format!("h{n}")).collect();
    let story = format!(
        "radio 10KB\nlatency 20ms\ncamp north {laptop} {}\nwait 2m
         repeat {PHONES}\nmove h$\nend\nwait 50s
         repeat {PHONES}\ncreate h$ r$ sighting name=Guest_$ status=alive {more_fields}\nend\nwait 10s
         repeat {PHONES}\nmove h$ north\nend\nwait 5m",
        phones.join(" ")
    );
    story.parse::<Story>().unwrap().begin(&Simulator).unwrap()
}

fn status(valley: &mut Valley, device: &str) -> Status {
    let response = valley.ask(valley.device(device).unwrap(), Request::Status).unwrap().unwrap();
    let Ok(Reply::Status(status)) = response.result else { panic!("{device} gives no status") };
    *status
}

/// The phones' statuses 2 minutes after their return.
fn phones_after_gathering(laptop: &str, more_fields: &str) -> Vec<Status> {
    let mut valley = gathering(laptop, more_fields);
    valley.run_until(Time::minutes(5)).unwrap();
    (0..PHONES).map(|n| status(&mut valley, &format!("h{n}"))).collect()
}

/// How many phones have had a link to another hub, other than to become its member.
fn linked_as_hubs(phones: &[Status]) -> usize {
    phones.iter().filter(|phone| !phone.recent_contacts.is_empty()).count()
}

fn hubs(phones: &[Status]) -> usize {
    phones.iter().filter(|phone| phone.duty == "hub").count()
}

#[test]
fn two_hundred_phones_that_return_together_join_their_laptop_and_are_custodied_in_two_minutes() {
    let phones = phones_after_gathering("s0", "");
    let uncustodied: u64 = phones.iter().map(|phone| phone.uncustodied).sum();
    assert_eq!((hubs(&phones), linked_as_hubs(&phones), uncustodied), (0, 0, 0));
}

#[test]
fn two_hundred_phones_that_return_together_to_a_camp_with_no_laptop_agree_on_one_hub() {
    let phones = phones_after_gathering("", "");
    assert_eq!((hubs(&phones), linked_as_hubs(&phones)), (1, 0));
}

/// The keepers have every bundle already, so the laptop's copy is the last that each write needs.
#[test]
fn a_crowd_hears_at_once_that_a_laptop_which_has_come_back_holds_its_writes() {
    let phones: Vec<_> = (0..PHONES).map(|n| format!("h{n}")).collect();
    let edits = format!("repeat {PHONES}\nedit h$ r$ quantity+=1\nend\nwait 100ms\n").repeat(20);
    let story = format!(
        "charged\nradio 250KB\nlatency 5ms\ncamp north s0 {}\nwait 2m
         repeat {PHONES}\nmove h$\nend\nwait 50s
         repeat {PHONES}\ncreate h$ r$ sighting name=Guest_$ status=alive\nend\nwait 1s\n{edits}wait 7s
         repeat {PHONES}\nmove h$ north\nend\npower s0 2m\nwait 5m",
        phones.join(" ")
    );
    let mut valley = story.parse::<Story>().unwrap().begin(&Simulator).unwrap();
    valley.run_until(Time::minutes(5) + Time::seconds(1)).unwrap();
    while status(&mut valley, "s0").neighbours.len() < PHONES {
        assert!(valley.now() < Time::minutes(7), "the crowd has not joined its laptop");
        valley.run_until(valley.now() + Time::seconds(1)).unwrap();
    }
    valley.run_until(valley.now() + Time::seconds(20)).unwrap();
    assert_eq!(phones.iter().map(|phone| status(&mut valley, phone).uncustodied).sum::<u64>(), 0);
}

#[test]
#[should_panic(expected = "their writes are late")]
fn known_bug_two_hundred_long_sightings_that_return_together_are_custodied_in_two_minutes() {
    let phones = phones_after_gathering("s0", "text=~3000");
    assert!(phones.iter().all(|phone| phone.uncustodied == 0), "their writes are late");
}
