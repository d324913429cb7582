//! Old copies of the fleet's key, enrolments that fail half way, and the small files that a device cannot do without.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;

use floodline_fleet::{Applicant, Authority, Fleet, Role, later_camp_number};
use floodline_node::{Folder, random, stamped};

use crate::site::{Site, radio, until};

#[test]
fn an_old_copy_of_the_key_gives_no_number_twice() {
    let site = Site::with(&["north,shelter,North"]);
    fs::copy(site.path("fleet.key"), site.path("safe.key")).unwrap();
    let [one, other] = ["one", "other --fleet safe.key"].map(|line| site.json("", &format!("enrol {line}")));
    assert_ne!(one[0]["device"], other[0]["device"]);
}

#[test]
fn copies_of_the_key_agree_on_the_numbers_of_the_camps_that_they_add() {
    let mut site = Site::with(&["north,shelter,North"]);
    fs::copy(site.path("fleet.key"), site.path("safe.key")).unwrap();
    site.run("", "enrol west --role shelter --camp West");
    site.run("", "enrol east --role shelter --camp East --fleet safe.key");
    site.run("", "enrol west-1 --camp West --fleet safe.key");
    site.run("", "fleet catch-up devices/west-1");
    site.run("", "enrol east-1 --camp East");

    let fleet = stamped::read::<Authority>(&site.path("fleet.key"), "fleet key").unwrap().fleet;
    let number = |name| fleet.member_named(name).unwrap().camp;
    assert_ne!(number("west"), number("east"));
    assert_eq!([number("west"), number("east")], [number("west-1"), number("east-1")]);
    site.serve("east-1");
    let status = site.json("east-1", "status");
    let mut camps: Vec<_> = status["news"].as_array().unwrap().iter().map(|it| it["camp"].as_str().unwrap()).collect();
    camps.sort();
    assert_eq!((status["camp"].as_str(), camps), (Some("East"), vec!["East", "North", "West"]));
}

#[test]
fn a_camp_that_an_earlier_release_added_keeps_its_number() {
    let site = Site::with(&["north,shelter,North"]);
    let mut earlier: Authority = stamped::read(&site.path("fleet.key"), "fleet key").unwrap();
    // Earlier releases counted up, as is still done for the founders.
    earlier.fleet.founders = 0;
    let applicant = Applicant { name: "east".into(), role: Role::Shelter, camp: Some("East".into()), seed: random() };
    Folder::create(site.path("devices/east"), &earlier.enrol([applicant]).remove(0), 64_000_000).unwrap();
    site.run("", "enrol west --role shelter --camp West");
    site.run("", "fleet catch-up devices/east");
    site.run("", "enrol east-1 --camp East");
    site.run("", "enrol west-1 --camp West");

    let fleet = stamped::read::<Authority>(&site.path("fleet.key"), "fleet key").unwrap().fleet;
    for (camp, devices) in [("East", ["east", "east-1"]), ("West", ["west", "west-1"])] {
        let [first, second] = devices.map(|name| fleet.member_named(name).unwrap().camp.unwrap());
        assert_eq!((first, fleet.camp_name(first).unwrap().as_str()), (second, camp));
    }
}

#[test]
fn a_camp_that_a_stale_key_has_given_a_second_number_is_still_one_camp() {
    let mut site = Site::with(&["north,shelter,North", "south,shelter,South"]);
    let mut earlier: Authority = stamped::read(&site.path("fleet.key"), "fleet key").unwrap();
    // Earlier releases counted up, as is still done for the founders.
    let founders = std::mem::take(&mut earlier.fleet.founders);
    let applicant = Applicant { name: "east".into(), role: Role::Shelter, camp: Some("East".into()), seed: random() };
    let mut enrolment = earlier.enrol([applicant]).remove(0);
    enrolment.fleet = Arc::new(Fleet { founders, ..earlier.fleet });
    Folder::create(site.path("devices/east"), &enrolment, 64_000_000).unwrap();
    site.enrol_late_shelter("east-1", "East");

    site.tune(&["north", "south", "east", "east-1"], radio());
    ["north", "east", "east-1"].into_iter().for_each(|shelter| site.serve(shelter));
    let record = site.sighting("north", "Ana Ruiz");
    site.run("north", &format!("stage {record} --until custodied --wait 90"));
    assert_eq!(
        site.json("north", &format!("stage {record}"))["stage"],
        "custodied",
        "two of its three shelters share a camp"
    );
    for shelter in ["north", "east", "east-1"] {
        until("each camp is listed once", || {
            let status = site.json(shelter, "status");
            let mut camps: Vec<_> =
                status["news"].as_array().unwrap().iter().map(|it| it["camp"].to_string()).collect();
            camps.sort();
            camps == [r#""East""#, r#""North""#, r#""South""#]
        });
    }
    site.serve("south");
    site.run("north", &format!("stage {record} --until lasting --wait 90"));
}

#[test]
fn a_founder_learns_the_names_of_camps_that_were_added_later() {
    let mut site = Site::with(&["north,shelter,North"]);
    site.enrol_late_shelter("west", "West");
    site.run("", "enrol hill-1 --camp Hill");
    site.tune(&["north", "west", "hill-1"], radio());
    ["north", "west", "hill-1"].into_iter().for_each(|device| site.serve(device));
    until("it names them", || {
        let news = site.json("north", "status")["news"].to_string();
        news.contains("\"West\"") && news.contains("\"Hill\"")
    });
}

#[test]
fn a_camp_whose_name_draws_anothers_number_gets_one_of_its_own() {
    let (mut site, mut drawn) = (Site::with(&["north,shelter,North"]), BTreeMap::new());
    let mut names = (0..).map(|n| format!("camp-{n}"));
    let clash = names.find_map(|name| drawn.insert(later_camp_number(&name), name.clone()).zip(Some(name)));
    let (first, second) = clash.unwrap();
    fs::copy(site.path("fleet.key"), site.path("old.key")).unwrap();
    site.run("", &format!("enrol one --camp {first}"));
    site.run("", &format!("enrol other --camp {second}"));
    site.run("", "fleet catch-up devices/other --fleet old.key");
    site.run("", &format!("enrol third --camp {second} --fleet old.key"));

    let devices = ["north", "one", "other", "third"];
    site.tune(&devices, radio());
    devices.into_iter().for_each(|device| site.serve(device));
    for device in ["north", "third"] {
        until("it names both camps", || {
            let news = site.json(device, "status")["news"].clone();
            let is_named = |camp: &String| news.to_string().contains(&format!("{camp:?}"));
            news.as_array().unwrap().len() == 3 && is_named(&first) && is_named(&second)
        });
    }
    assert_eq!(site.json("third", "status")["camp"], second);
}

#[test]
fn a_copy_from_before_the_first_enrolment_must_catch_up() {
    let mut site = Site::with(&["unused,truck,"]);
    site.run("", "fleet create Another --fleet new.key");
    for copy in ["safe.key", "moved.key"] {
        fs::copy(site.path("new.key"), site.path(copy)).unwrap();
    }
    site.run("", "enrol north --role shelter --camp North --fleet new.key");
    site.refuses("", "enrol phone --camp North --fleet safe.key", "fleet catch-up");
    site.refuses("", "fleet catch-up devices/unused --fleet safe.key", "another fleet");
    site.shows("", "fleet catch-up devices/north --fleet safe.key", &["1 more device"]);
    site.run("", "enrol phone --camp North --fleet safe.key");
    assert!(site.json("", "enrol spare --first --fleet moved.key")[0]["device"] == 1);

    site.tune(&["north", "phone"], radio());
    ["north", "phone"].into_iter().for_each(|device| site.serve(device));
    let record = site.sighting("phone", "Ana Ruiz");
    until("the shelter has it", || site.has_whole("north", &record));
}

#[test]
fn two_devices_that_already_have_one_number_are_reported_and_cost_no_data() {
    let mut site = Site::with(&["north,shelter,North", "south,shelter,South"]);
    let mut records = Vec::new();
    for (phone, shelter) in [("one", "north"), ("other", "south")] {
        // Earlier versions counted up, as is still done for the founders.
        let mut authority: Authority = stamped::read(&site.path("fleet.key"), "fleet key").unwrap();
        let founders = std::mem::take(&mut authority.fleet.founders);
        let applicant = Applicant { name: phone.into(), role: Role::Handheld, camp: None, seed: random() };
        let mut enrolment = authority.enrol([applicant]).remove(0);
        enrolment.fleet = Arc::new(Fleet { founders, ..authority.fleet });
        Folder::create(site.path(&format!("devices/{phone}")), &enrolment, 64_000_000).unwrap();

        site.tune(&[phone, shelter], radio());
        [shelter, phone].into_iter().for_each(|device| site.serve(device));
        let record = site.sighting(phone, "Ana Ruiz");
        until("its own shelter has it", || site.has_whole(shelter, &record));
        records.extend([record, site.sighting(shelter, "Bo Chen")]);
    }
    site.signal("south", "TERM");
    site.configure("south", &format!("discovery = false\npeers = ['{}']", site.addresses("north").links.unwrap()));
    site.serve("south");
    for shelter in ["north", "south"] {
        until("it has all four", || records.iter().all(|record| site.has_whole(shelter, record)));
        site.shows(shelter, "status", &["TWO DEVICES HAVE NUMBER 3: one or other"]);
    }
}

#[test]
fn an_enrolment_that_fails_half_way_can_be_repeated() {
    let site = Site::with(&["north,shelter,North"]);
    fs::write(site.path("more.csv"), "name,role,camp\none,handheld,North\ntwo,handheld,North\n").unwrap();
    let has_folders =
        |out: &str| ["one", "two"].iter().all(|name| Folder::open(site.path(&format!("{out}/{name}"))).is_ok());

    // The key cannot be saved while a folder has its draft's name.
    fs::copy(site.path("fleet.key"), site.path("other.key")).unwrap();
    fs::create_dir(site.path("other.draft")).unwrap();
    site.refuses("", "enrol --csv more.csv --out first --fleet other.key", "repeat the command");
    fs::remove_dir(site.path("other.draft")).unwrap();
    site.run("", "enrol --csv more.csv --out first --fleet other.key");
    assert!(has_folders("first"));

    // A link to nowhere passes for a free name, and a folder cannot be moved there.
    fs::create_dir(site.path("second")).unwrap();
    std::os::unix::fs::symlink("nowhere", site.path("second/two")).unwrap();
    site.refuses("", "enrol --csv more.csv --out second", "repeat the command");
    fs::remove_file(site.path("second/two")).unwrap();
    site.shows("", "enrol --csv more.csv --out second", &["Enrolled 2 devices"]);
    assert!(has_folders("second") && fs::read_dir(site.path("second")).unwrap().count() == 2);
    site.shows("", "fleet list", &["3 devices"]);
}

#[test]
fn a_founder_hears_of_later_shelters_from_its_camp() {
    let mut site = Site::with(&["north,shelter,North"]);
    for line in
        ["south --role shelter --camp South --out away", "east --role shelter --camp East --out away", "one", "two"]
    {
        site.run("", &format!("enrol {line}"));
    }
    site.tune(&["north", "one", "two"], radio());
    ["north", "one", "two"].into_iter().for_each(|device| site.serve(device));
    let record = site.sighting("north", "Ana Ruiz");
    site.run("north", &format!("stage {record} --until custodied"));
    assert!(site.json("north", &format!("stage {record}"))["stage"] == "custodied");
    site.shows("north", "devices", &["south", "east"]);
}

#[test]
fn a_shelter_knows_of_those_that_were_enrolled_before_its_folder_was_moved() {
    let mut site = Site::with(&["north,shelter,North"]);
    site.run("", "enrol south --role shelter --camp South");
    site.serve("north");
    site.shows("north", "devices", &["south"]);
}

#[test]
fn a_damaged_key_is_mended_from_its_spare() {
    let mut site = Site::with(&["north,shelter,North"]);
    site.serve("north");
    let record = site.sighting("north", "Ana Ruiz");
    for name in ["device.key", "spare.key", "device.key"] {
        site.signal("north", "TERM");
        fs::write(site.path("devices/north").join(name), "damaged").unwrap();
        site.serve("north");
        assert!(site.has_whole("north", &record));
    }
}

#[test]
fn verify_reports_a_damaged_key_or_map_and_mends_the_key() {
    let site = Site::with(&["north,shelter,North"]);
    site.run("north", "verify --repair");
    for name in ["device.key", "spare.key", "districts"] {
        site.run("north", "verify");
        fs::write(site.path("devices/north").join(name), "damaged").unwrap();
        site.refuses("north", "verify", name);
        if name != "districts" {
            site.run("north", "verify --repair");
        }
    }
}

#[test]
fn a_key_that_is_gone_or_cannot_be_read_is_taken_from_its_spare() {
    let mut site = Site::with(&["north,shelter,North"]);
    site.serve("north");
    let (record, key) = (site.sighting("north", "Ana Ruiz"), site.path("devices/north/device.key"));
    for is_unreadable in [false, true] {
        site.signal("north", "TERM");
        fs::remove_file(&key).unwrap();
        if is_unreadable {
            // Reading a folder fails, even for root.
            std::os::unix::fs::symlink(".", &key).unwrap();
        }
        site.run("north", "verify");
        site.serve("north");
        assert!(site.has_whole("north", &record) && key.is_file());
    }
}

#[test]
fn the_address_that_a_volunteer_joined_at_is_kept() {
    let mut site = Site::with(&["north,shelter,North"]);
    site.run("", "delegate north");
    site.serve("north");
    site.run("ana", &format!("{} --name Ana", site.invite("north")));
    assert_eq!(site.folder("ana").config().unwrap().peers, [site.addresses("north").links.unwrap().to_string()]);
}

#[test]
fn a_user_with_no_home_keeps_a_session() {
    let mut site = Site::with(&["north,shelter,North"]);
    site.serve("north");
    let homeless =
        |site: &Site, line| site.command("north", line).env("HOME", site.path("fleet.key/home")).output().unwrap();
    assert!(homeless(&site, "sighting 'Ana Ruiz'").status.success());
    site.empty("north");
    let search = homeless(&site, "search Ana");
    assert!(String::from_utf8_lossy(&search.stderr).contains("catching up"), "{search:?}");
}

#[test]
fn a_coordinator_in_the_wrong_time_zone_makes_no_clock_suspect() {
    let mut site = Site::with(&["north,shelter,North"]);
    let mut fleet = Fleet::clone(&site.folder("north").enrolment().unwrap().fleet);
    fleet.founded.0 += 8 * 3600;
    floodline_node::FleetFile::sealed(&fleet).write(&site.path("devices/north/fleet")).unwrap();
    site.serve("north");
    let record = site.sighting("north", "Ana Ruiz");
    assert!(site.json("north", &format!("read {record}"))["age"]["clock_suspect"] == false);
}
