//! What a camp's phones can count on while a laptop imports far more than the radio can carry in 2 minutes.
//!
//! Judging so many writes would take minutes, so these tests only ask the devices.

use std::fmt::Write;

use floodline_api::{Reading, Reply, Request, Search};
use floodline_lab::{Simulator, Story, Time, Valley};

const CAMPS: &str = "camp north s0 h0 h1 h2 h3 h4 h5\ncamp south s1\ncamp east s2\nwait 1m\n";

/// 18,000 reports of 2 KB in 36 seconds, with `between` after each 2,000. Its `$` counts from 0 to 8.
fn import(laptop: &str, between: &str) -> String {
    let mut story = String::new();
    for part in 0..9 {
        for batch in 0..20 {
            _ = writeln!(story, "repeat 100\ncreate {laptop} row{part}.{batch}.$ person text=~2000\nend\nwait 200ms");
        }
        _ = writeln!(story, "{}", between.replace('$', &part.to_string()));
    }
    story
}

fn play(story: &str, until: Time) -> Valley {
    let mut valley = story.parse::<Story>().unwrap().begin(&Simulator).unwrap();
    valley.run_until(until).unwrap();
    valley
}

fn ask(valley: &mut Valley, device: &str, request: Request) -> Option<Reply> {
    let device = valley.device(device).unwrap();
    valley.ask(device, request).unwrap()?.result.ok()
}

/// Loses the phone `h4` and the laptop 2 minutes after the import. Then another laptop comes to the camp.
fn assert_sightings_survive(story: &str, import_ends: i64) {
    let story = format!("{story}wait 121s\nlose h4\nlose s0\nmove s1 north\nwait 20m");
    let mut valley = play(&story, Time::seconds(import_ends + 121 + 19 * 60));
    let lost = (0..9).filter(|number| {
        let sighting = valley.record(&format!("seen{number}")).unwrap();
        !matches!(ask(&mut valley, "s1", Request::Read(sighting)), Some(Reply::Reading(Reading::Whole(_))))
    });
    assert_eq!(Vec::from_iter(lost), [0; 0], "these sightings were lost");
}

const SIGHTING: &str = "create h4 seen$ sighting name=Ana_Ruiz text=~3000";

#[test]
fn sightings_that_a_phone_logs_during_an_import_outlive_it_and_the_laptop() {
    assert_sightings_survive(&format!("{CAMPS}{}", import("s0", SIGHTING)), 96);
}

#[test]
fn so_do_sightings_that_it_brings_back_to_the_camp_during_an_import() {
    let away = format!("move h4\nwait 1m\nrepeat 9\n{SIGHTING}\nend\nwait 10m\n");
    assert_sightings_survive(&format!("{CAMPS}{away}{}move h4 north\n", import("s0", "")), 96 + 660);
}

#[test]
fn so_do_sightings_that_it_logs_just_before_a_restart() {
    let logs = format!("repeat 9\n{SIGHTING}\nend\nwait 1s\ncrash h4 1s\n");
    assert_sightings_survive(&format!("{CAMPS}{}{logs}", import("s0", "")), 97);
}

const GIVEN: [&str; 6] = ["Ana", "Kofi", "Mei", "Omar", "Ivana", "Tomas"];
const FAMILY: [&str; 10] = ["Ruiz", "Mensah", "Lin", "Haddad", "Horvat", "Berg", "Achebe", "Santos", "Novak", "Patel"];

/// A phone keeps what it has shown, so each search is for another sighting.
#[test]
fn a_phone_finds_what_the_camp_had_throughout_an_import_and_while_its_bodies_are_copied() {
    let name = |number: i64| format!("{} {}", GIVEN[number as usize % 6], FAMILY[number as usize / 6]);
    let sight = |number| format!("create h4 seen{number} sighting name={}\n", name(number).replace(' ', "_"));
    let earlier = (0..60).map(sight).collect::<String>() + "wait 10s\n";
    let mut valley = play(&format!("{CAMPS}{earlier}{}wait 10m", import("s0", "")), Time::seconds(70));
    let missed = (0..60).filter(|&number| {
        valley.run_until(Time::seconds(71 + 5 * number)).unwrap();
        let sighting = valley.record(&format!("seen{number}")).unwrap();
        let search = Search { name: name(number), limit: 1, ..Search::default() };
        let reply = ask(&mut valley, "h5", Request::Search(search));
        !matches!(reply, Some(Reply::Found(found)) if found.hits.iter().any(|hit| hit.record == sighting))
    });
    assert_eq!(Vec::from_iter(missed), [0; 0], "these searches found nothing");
}

#[test]
fn sightings_survive_when_the_import_is_on_the_camps_second_laptop() {
    let story = format!("{}{}", CAMPS.replace("north s0", "north s0 s9"), import("s9", SIGHTING));
    assert_sightings_survive(&story, 96);
}

#[test]
fn sightings_survive_when_the_import_has_filled_every_phone() {
    let camps = CAMPS.replace("wait 1m", "capacity 8MB h0 h1 h2 h3 h4 h5\nwait 1m");
    assert_sightings_survive(&format!("{camps}{}wait 10m\nrepeat 9\n{SIGHTING}\nend\n", import("s0", "")), 696);
}
