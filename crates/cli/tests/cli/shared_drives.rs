//! Drives that go round several devices after rulings or damage, and the fleet's key on a drive.

use std::fs;

use crate::site::{Site, radio, until};

#[test]
fn a_drive_that_two_readmitted_volunteers_have_filled_is_taken_whole() {
    let mut site = Site::with(&["north,shelter,North", "south,shelter,South", "east,shelter,East"]);
    let (camp, phones) = (radio(), ["ife", "omar"]);
    site.tune(&["south", "ife", "omar"], camp);
    site.run("", "delegate north");
    ["north", "south", "east"].into_iter().for_each(|shelter| site.serve(shelter));
    phones.iter().for_each(|phone| drop(site.run(phone, &format!("{} --name {phone}", site.invite("north")))));
    site.signal("north", "KILL");
    site.run("south", "revoke north --yes");
    site.plug_in("usb");
    let records = phones.map(|phone| {
        site.serve(phone);
        until("the volunteer has been turned away", || site.revoked("south").contains(&phone.into()));
        site.run("south", &format!("reinstate {phone} --yes"));
        until("the volunteer is back", || site.attempt(phone, "sighting Marker").is_ok());
        let marker = site.sighting(phone, "Marker");
        until("the shelter hears the volunteer", || site.has_whole("south", &marker));
        site.signal(phone, "TERM");
        site.configure(phone, "discovery = false");
        site.serve(phone);
        let record = site.sighting(phone, "Ana Ruiz");
        site.run(phone, "drive fill usb");
        record
    });
    // The second has heard of no ruling.
    for shelter in ["south", "east"] {
        site.run(shelter, "drive take usb");
        until("both reports are there", || records.iter().all(|record| site.has_whole(shelter, record)));
    }
}

#[test]
fn a_new_laptop_needs_the_fleets_key_only_once_for_a_drive() {
    let mut site = Site::with(&["north,shelter,North", "stolen,handheld,North"]);
    site.plug_in("usb");
    site.enrol_late_shelter("later", "East");
    site.configure("later", "discovery = false");
    ["north", "later"].into_iter().for_each(|shelter| site.serve(shelter));
    site.run("north", "revoke stolen --yes");
    site.sighting("north", "Ana Ruiz");
    site.run("north", "drive fill usb");
    site.run("later", "drive take usb --fleet fleet.key");
    site.empty("later");
    site.refuses("later", "drive take usb --fleet missing.key --new-session", "cannot open");
    site.run("later", "drive take usb --fleet fleet.key --new-session");
    site.run("later", "drive take usb --fleet missing.key");

    site.run("later", "drive fill usb");
    site.run("north", "drive take usb");
    let news = site.sighting("north", "Bo Chen");
    site.run("north", "drive fill usb");
    site.run("later", "drive take usb --fleet missing.key");
    assert!(site.has_whole("later", &news));
}

#[test]
fn a_drive_that_is_filled_again_after_damage_restores_the_staff() {
    let mut site = Site::with(&["north,shelter,North"]);
    let drive = site.plug_in("usb");
    site.serve("north");
    site.with_password("north", "staff Amy", "high ground").unwrap();
    site.run("north", "drive fill usb");
    let boxes = fs::read_dir(&drive).unwrap().count() / 2;
    site.sighting("north", "Ana Ruiz");
    site.run("north", "drive fill usb");
    for name in [format!("{:06}.box", boxes + 1), format!("{:06}-list", boxes + 1)] {
        fs::write(drive.join(name), [0; 100]).unwrap();
    }
    site.run("north", "drive fill usb");
    site.empty("north");
    let report = site.command("north", "drive take usb --json").output().unwrap().stdout;
    assert!(String::from_utf8_lossy(&report).contains(r#""staff":1"#), "{}", String::from_utf8_lossy(&report));
}

#[test]
fn a_link_to_the_fleets_key_stays_a_link() {
    let site = Site::with(&["north,shelter,North"]);
    fs::create_dir(site.path("stick")).unwrap();
    fs::rename(site.path("fleet.key"), site.path("stick/fleet.key")).unwrap();
    std::os::unix::fs::symlink("stick/fleet.key", site.path("fleet.key")).unwrap();
    let first = site.json("", "enrol one --camp North");
    assert!(site.path("fleet.key").is_symlink());
    assert_ne!(first[0]["device"], site.json("", "enrol two --camp North --fleet stick/fleet.key")[0]["device"]);
}

#[test]
fn a_desk_that_was_left_in_a_locked_box_is_not_skipped_once_its_laptop_is_lost() {
    let mut site = Site::with(&["old,shelter,North", "stolen,handheld,North"]);
    site.plug_in("usb");
    site.enrol_late_shelter("new", "North");
    site.configure("new", "discovery = false");
    ["old", "new"].into_iter().for_each(|shelter| site.serve(shelter));
    site.run("old", "revoke stolen --yes");
    site.api("old").submit("/waiting", [("key", &*floodline_client::fresh_key()), ("name", "Lina Haddad")]).unwrap();
    site.run("old", "drive fill usb");
    site.shows("new", "drive take usb --fleet fleet.key", &["declare it lost"]);
    site.run("new", "drive take usb --fleet missing.key");
    site.run("new", "lost old --yes");
    site.refuses("new", "drive take usb --fleet missing.key", "cannot open");
    assert_eq!(site.json("new", "drive take usb --fleet fleet.key")["standing_searches"], 1);
}
