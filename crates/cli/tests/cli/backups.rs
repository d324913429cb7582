//! What a backup has, what a restore brings back, and drives that cannot be trusted.

use std::fs;
use std::io::Read;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use floodline_api::{Doubt, Reply, Request};
use floodline_client::Client;
use floodline_disk::{Disk, Table};
use serde_json::{Value, json};

use crate::site::{Site, radio, until};

const PROSE: &str = "Walking towards the school with her daughter and a blue rucksack; both unhurt.";

impl Site {
    pub fn plug_in(&self, drive: &str) -> PathBuf {
        fs::create_dir(self.path(drive)).unwrap();
        self.path(drive).join("floodline-drive")
    }

    pub fn sighting(&self, device: &str, name: &str) -> String {
        self.write(device, &format!("sighting '{name}' --text '{PROSE}'"))
    }

    pub fn has_whole(&self, device: &str, record: &str) -> bool {
        let read = self.attempt(device, &format!("read {record} --json"));
        read.is_ok_and(|read| read.contains(r#""availability":"whole""#))
    }

    /// Starts the device again with an empty store.
    pub fn empty(&mut self, device: &str) {
        self.signal(device, "KILL");
        floodline_store::erase(self.folder(device).path()).unwrap();
        self.serve(device);
    }

    fn bytes_held(&self, device: &str) -> u64 {
        self.json(device, "status")["disk"].as_object().unwrap().values().filter_map(Value::as_u64).sum()
    }

    pub fn api(&self, device: &str) -> Client {
        Client::new(&format!("http://{}", self.addresses(device).api.unwrap()), &self.folder(device).token().unwrap())
    }

    pub fn page(&self, device: &str, path: &str) -> String {
        let mut page = String::new();
        self.api(device).download(path).unwrap().read_to_string(&mut page).unwrap();
        page
    }
}

/// Text that hardly compresses.
fn noise(seed: usize, bytes: usize) -> String {
    let mut random = vec![0; bytes];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut random);
    random.into_iter().map(|byte| char::from(b'a' + byte % 26)).collect()
}

#[test]
fn a_drive_from_before_boxes_were_signed_is_taken_and_added_to() {
    let old = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cli/old-drive");
    let mut site = Site::with(&["north,shelter,North"]);
    let drive = site.plug_in("usb");
    fs::create_dir(&drive).unwrap();
    for name in ["fleet", "device.key"] {
        fs::copy(old.join(name), site.path("devices/north").join(name)).unwrap();
    }
    for name in ["000001.box", "000002.box"] {
        fs::copy(old.join(name), drive.join(name)).unwrap();
    }
    let record = fs::read_to_string(old.join("record")).unwrap();
    site.serve("north");
    site.run("north", "drive take usb");
    site.shows("north", &format!("read {record}"), &[PROSE, "reunited"]);

    let later = site.sighting("north", "Bo Chen");
    site.run("north", "drive fill usb");
    site.empty("north");
    site.run("north", "drive take usb");
    assert!(site.has_whole("north", &record) && site.has_whole("north", &later));

    // After a revocation, nobody vouches for the unsigned boxes. So the signed ones must not rely on them.
    for name in ["000001.box", "000002.box"] {
        fs::remove_file(drive.join(name)).unwrap();
    }
    site.empty("north");
    site.refuses("north", "drive take usb", "2 unreadable files");
    assert!(site.has_whole("north", &record) && site.has_whole("north", &later));
}

#[test]
fn a_drive_has_the_writes_that_wait_in_an_outbox_or_at_a_hub() {
    let mut site =
        Site::with(&["north,shelter,North", "south,shelter,South", "east,shelter,East", "phone,handheld,South"]);
    for drive in ["from-north", "from-phone", "news"] {
        site.plug_in(drive);
    }
    site.tune(&["south", "phone"], radio());
    let north_radio = radio();
    site.tune(&["north"], north_radio);
    ["north", "south", "east", "phone"].into_iter().for_each(|device| site.serve(device));
    let seen = site.sighting("south", "Ife Okafor");
    until("the phone has shown South's news", || site.has_whole("phone", &seen));
    site.run("south", "drive fill news");
    site.signal("south", "TERM");
    site.signal("phone", "TERM");

    // East has the news and no radio, and North has the phone and not the news.
    site.tune(&["phone"], north_radio);
    site.serve("phone");
    let record = site.write("phone", &format!("sighting 'Ana Ruiz' --text {}", noise(0, 3000)));
    site.run("phone", "drive fill from-phone");
    site.run("east", "drive take news");
    site.run("east", "drive take from-phone");
    until("the phone's drive has brought it", || site.has_whole("east", &record));

    until("North holds the write", || site.bytes_held("north") > 1800);
    site.signal("phone", "KILL");
    site.run("north", "drive fill from-north");
    site.empty("north");
    site.run("north", "drive take news");
    site.run("north", "drive take from-north");
    until("North's backup has brought it", || site.has_whole("north", &record));
}

#[test]
fn a_fill_never_writes_over_a_box_that_it_cannot_read() {
    let mut site = Site::with(&["north,shelter,North", "south,shelter,South"]);
    let first = site.plug_in("usb").join("000001.box");
    ["north", "south"].into_iter().for_each(|shelter| site.serve(shelter));
    let record = site.sighting("north", "Ana Ruiz");
    site.run("north", "drive fill usb");
    let sound = fs::read(&first).unwrap();
    fs::write(&first, &sound[1..]).unwrap();

    site.sighting("south", "Bo Chen");
    site.run("south", "drive fill usb");
    assert_eq!(fs::read(&first).unwrap(), sound[1..]);
    site.empty("north");
    site.refuses("north", "drive take usb", "the drive is damaged");
    fs::write(&first, sound).unwrap();
    site.run("north", "drive take usb");
    assert!(site.has_whole("north", &record));
}

#[test]
fn links_and_odd_files_on_a_drive_do_no_harm() {
    let mut site = Site::with(&["north,shelter,North"]);
    let (drive, precious) = (site.plug_in("usb"), site.path("precious"));
    site.serve("north");
    site.run("north", "drive fill usb");
    fs::write(&precious, "untouched").unwrap();
    for number in 1..5 {
        symlink(&precious, drive.join(format!("{number:06}.draft"))).unwrap();
    }
    symlink(&precious, drive.join("000003.box")).unwrap();
    fs::File::create(drive.join("000004.box")).unwrap().set_len(1 << 30).unwrap();
    fs::write(drive.join("020000.box"), "").unwrap();
    let record = site.sighting("north", "Ana Ruiz");
    site.run("north", "drive fill usb");
    assert_eq!(fs::read_to_string(&precious).unwrap(), "untouched");
    assert!(fs::read_dir(&drive).unwrap().count() < 20);

    // Reading this would never end.
    assert!(std::process::Command::new("mkfifo").arg(drive.join("000005.box")).status().unwrap().success());
    site.empty("north");
    site.refuses("north", "drive take usb", "the drive is damaged");
    assert!(site.has_whole("north", &record));

    symlink(site.path("devices/north"), site.plug_in("linked")).unwrap();
    site.refuses("north", "drive fill linked", "cannot use the drive");
}

#[test]
fn a_shelter_works_at_once_after_taking_a_drive_that_lacks_what_it_had_pledged() {
    let mut site = Site::with(&["north,shelter,North"]);
    let drive = site.plug_in("usb");
    site.serve("north");
    let records = ["Ana Ruiz", "Bo Chen", "Ife Okafor"].map(|name| {
        let record = site.sighting("north", name);
        site.run("north", "drive fill usb");
        record
    });
    fs::write(drive.join("000002.box"), "damaged").unwrap();
    site.empty("north");
    site.refuses("north", "drive take usb", "the drive is damaged");
    site.refuses("north", &format!("read {}", records[0]), "catching up");
    site.shows("north", &format!("read {} --new-session", records[0]), &[PROSE]);
    site.sighting("north", "Luis Vega");
}

#[test]
fn what_comes_from_a_drive_is_copied_to_the_camp() {
    let mut site = Site::with(&["north,shelter,North", "one,handheld,North", "two,handheld,North"]);
    site.plug_in("usb");
    site.tune(&["north", "one", "two"], radio());
    site.serve("north");
    site.write("north", &format!("sighting 'Ana Ruiz' --text {}", noise(0, 20_000)));
    site.run("north", "drive fill usb");
    site.empty("north");
    site.run("north", "drive take usb");
    ["one", "two"].into_iter().for_each(|phone| site.serve(phone));
    until("both phones have its text", || site.bytes_held("one") > 10_000 && site.bytes_held("two") > 10_000);
}

#[test]
fn a_restore_brings_back_all_that_fitted() {
    let mut site = Site::with(&["north,shelter,North,12 MB", "phone,handheld,North"]);
    site.plug_in("usb");
    site.tune(&["north", "phone"], radio());
    ["north", "phone"].into_iter().for_each(|device| site.serve(device));
    let (phone, mut records) = (site.api("phone"), Vec::new());
    while site.json("north", "status")["room_bytes"].as_u64().unwrap() > 3_300_000 {
        let fields = json!({"name": format!("Person {}", records.len()), "text": noise(records.len(), 30_000)});
        let written: Value = phone.post("/v1/records", &json!({"kind": "person", "fields": fields})).unwrap();
        let record = written["record"].as_str().unwrap().to_owned();
        until("the shelter has it", || site.has_whole("north", &record));
        records.push(record);
    }
    site.run("north", "drive fill usb");
    site.signal("phone", "KILL");
    site.empty("north");
    site.run("north", "drive take usb");
    assert!(records.iter().all(|record| site.has_whole("north", record)));
}

#[test]
fn a_take_that_has_no_room_fails() {
    let mut site = Site::with(&["north,shelter,North", "south,shelter,South,1 MB"]);
    site.plug_in("usb");
    ["north", "south"].into_iter().for_each(|shelter| site.serve(shelter));
    for number in 0..60 {
        site.write("north", &format!("sighting 'Person {number}' --text {}", noise(number, 30_000)));
    }
    site.run("north", "drive fill usb");
    site.refuses("south", "drive take usb", "no room");
}

#[test]
fn standing_searches_come_back_once_and_pass_to_a_replacement() {
    let mut site = Site::with(&["north,shelter,North", "spare,shelter,North", "south,shelter,South"]);
    site.plug_in("usb");
    ["north", "spare", "south"].into_iter().for_each(|shelter| site.serve(shelter));
    site.api("north").submit("/staff", [("name", "Marta"), ("password", "a long password")]).unwrap();
    site.api("north").submit("/waiting", [("name", "Ana Ruiz"), ("contact", "Her brother, tent 4")]).unwrap();
    site.run("north", "drive fill usb");
    assert!(site.json("north", "drive fill usb")["added_bytes"] == 0);

    site.empty("north");
    let taken = site.json("north", "drive take usb");
    assert!(taken["standing_searches"] == 1 && taken["staff"] == 1, "{taken}");
    crate::site::until("the search is listed", || site.page("north", "/waiting").contains("Ana Ruiz"));
    let page = site.page("north", "/waiting");
    assert!(site.page("north", "/staff").contains("Marta"));
    let stop = page.split('"').find(|text| text.starts_with("/waiting/") && text.ends_with("/stop")).unwrap();
    site.api("north").submit(stop, []).unwrap();
    assert!(site.json("north", "drive take usb")["standing_searches"] == 0, "a stopped search came back");

    site.shows("spare", "drive take usb", &["standing searches of north"]);
    for (shelter, searches) in [("spare", 1), ("south", 0)] {
        site.run(shelter, "lost north --yes");
        let taken = site.json(shelter, "drive take usb");
        assert!(taken["standing_searches"] == searches && taken["staff"] == 0, "{taken}");
    }
}

#[test]
fn a_revoked_device_neither_writes_nor_rules_by_drive() {
    let mut site =
        Site::with(&["north,shelter,North", "stolen,shelter,South", "east,shelter,East", "phone,handheld,North"]);
    for drive in ["before", "honest", "after"] {
        site.plug_in(drive);
    }
    ["north", "stolen", "east"].into_iter().for_each(|shelter| site.serve(shelter));
    let accepted = site.sighting("stolen", "Ana Ruiz");
    site.run("stolen", "drive fill before");
    site.run("east", "drive take before");
    site.run("east", "drive fill honest");
    let backed_up = site.sighting("stolen", "Bo Chen");
    site.run("stolen", "drive fill before");

    site.run("north", "revoke stolen --yes");
    let forged = site.sighting("stolen", "Ife Okafor");
    site.run("stolen", "revoke phone --yes");
    site.run("stolen", "drive fill after");
    site.refuses("north", "drive take after", "only a revoked device vouches");
    site.run("north", "drive take honest");
    assert!(site.has_whole("north", &accepted) && !site.has_whole("north", &backed_up));
    site.run("north", "drive take before --trust-revoked");
    assert!(site.has_whole("north", &backed_up) && !site.has_whole("north", &forged));

    site.signal("north", "TERM");
    site.tune(&["north", "phone"], radio());
    ["north", "phone"].into_iter().for_each(|device| site.serve(device));
    until("the phone is still served", || site.finds("phone", "Ana Ruiz"));
}

/// Each round, every device writes, one of them is killed and started again, and another fills a drive of its own
/// while the rest go on working.
#[test]
fn drives_that_are_filled_in_a_busy_camp_restore_every_field() {
    const CAMP: [&str; 5] = ["north", "one", "two", "truck", "drone"];
    let rows = ["north,shelter,North", "one,handheld,North", "two,handheld,North", "truck,truck,", "drone,drone,"];
    let mut site = Site::with(&[&rows[..], &["fresh,shelter,East"]].concat());
    site.tune(&CAMP, radio());
    CAMP.into_iter().chain(["fresh"]).for_each(|device| site.serve(device));
    until("the phones keep the log", || {
        ["one", "two"].iter().all(|phone| site.json(phone, "status")["duty"] == "keeper")
    });
    let mut written = Vec::new();
    for (round, filler) in CAMP.into_iter().enumerate() {
        let victim = CAMP[(round + 2) % CAMP.len()];
        site.signal(victim, "KILL");
        site.serve(victim);
        site.plug_in(filler);
        let write = |device: &'static str, number: usize| {
            let fields = json!({"name": format!("{device} {round} {number}"), "text": noise(number, 2000 + round)});
            let reply: Value =
                site.api(device).post("/v1/records", &json!({"kind": "person", "fields": fields})).unwrap();
            (reply["record"].as_str().unwrap().to_owned(), fields)
        };
        written.extend((0..5).map(|number| write(filler, number)));
        std::thread::scope(|scope| {
            for device in CAMP {
                scope.spawn(move || (5..15).for_each(|number| drop(write(device, number))));
            }
            site.run(filler, &format!("drive fill {filler}"));
        });
    }

    // A drive's writes may depend on what only another drive has.
    for filler in CAMP {
        let _may_be_early = site.attempt("fresh", &format!("drive take {filler}"));
    }
    CAMP.into_iter().for_each(|filler| drop(site.run("fresh", &format!("drive take {filler}"))));
    for (record, fields) in written {
        until("it is whole", || site.has_whole("fresh", &record));
        let read = site.json("fresh", &format!("read {record}"));
        assert!(["name", "text"].iter().all(|field| read["fields"][field][0]["value"] == fields[field]), "{read}");
    }
}

#[test]
fn a_drive_that_is_filled_after_a_revocation_is_closed_to_the_revoked() {
    let mut site = Site::with(&["north,shelter,North", "south,shelter,South", "stolen,truck,"]);
    site.plug_in("usb");
    site.enrol_late_shelter("later", "East");
    site.configure("later", "discovery = false");
    ["north", "south", "stolen", "later"].into_iter().for_each(|device| site.serve(device));
    site.run("north", "revoke stolen --yes");
    let record = site.sighting("north", "Ana Ruiz");
    site.run("north", "drive fill usb");
    assert!(site.json("north", "drive fill usb")["added_bytes"] == 0);

    for device in ["stolen", "later"] {
        site.refuses(device, "drive take usb --trust-revoked --fleet missing.key", "cannot open 1 file");
        assert!(site.json(device, "status")["entries"] == 0);
    }
    site.refuses("stolen", "drive take usb --fleet fleet.key", "cannot open 1 file");
    site.run("later", "drive take usb --fleet fleet.key");
    site.run("south", "drive take usb --fleet missing.key");
    assert!(site.has_whole("later", &record) && site.has_whole("south", &record));
}

#[test]
fn a_thiefs_box_is_refused_even_if_it_comes_before_the_revocation() {
    let mut site = Site::with(&["north,shelter,North", "stolen,shelter,South", "east,shelter,East", "phone,handheld,"]);
    site.plug_in("usb");
    ["north", "stolen", "east"].into_iter().for_each(|shelter| site.serve(shelter));
    site.run("north", "revoke stolen --yes");
    let forged = site.sighting("stolen", "Ana Ruiz");
    site.run("stolen", "revoke phone --yes");
    ["stolen", "north"].into_iter().for_each(|shelter| drop(site.run(shelter, "drive fill usb")));
    site.refuses("east", "drive take usb", "only a revoked device vouches");
    assert!(!site.has_whole("east", &forged) && site.revoked("east") == ["stolen"]);
}

#[test]
fn a_thiefs_box_waits_while_its_revocation_is_in_a_locked_one() {
    let mut site = Site::with(&["north,shelter,North", "stolen,shelter,South"]);
    site.plug_in("usb");
    site.enrol_late_shelter("later", "East");
    site.configure("later", "discovery = false");
    ["north", "stolen", "later"].into_iter().for_each(|shelter| site.serve(shelter));
    site.run("north", "revoke stolen --yes");
    let [forged, honest] = ["stolen", "north"].map(|shelter| site.sighting(shelter, "Ana Ruiz"));
    ["stolen", "north"].into_iter().for_each(|shelter| drop(site.run(shelter, "drive fill usb")));
    site.refuses("later", "drive take usb --fleet missing.key", "cannot open");
    assert!(!site.has_whole("later", &forged));
    site.refuses("later", "drive take usb --fleet fleet.key", "only a revoked device vouches");
    assert!(!site.has_whole("later", &forged) && site.has_whole("later", &honest));
}

#[test]
fn fillers_that_have_revoked_each_other_wait_for_a_persons_ruling() {
    let mut site = Site::with(&["north,shelter,North", "stolen,shelter,South", "east,shelter,East"]);
    site.plug_in("usb");
    ["north", "stolen", "east"].into_iter().for_each(|shelter| site.serve(shelter));
    let [forged, honest] = [("stolen", "north"), ("north", "stolen")].map(|(shelter, other)| {
        let record = site.sighting(shelter, "Ana Ruiz");
        site.run(shelter, &format!("revoke {other} --yes"));
        site.run(shelter, "drive fill usb");
        record
    });
    site.refuses("east", "drive take usb", "accuse each other");
    assert!(!site.has_whole("east", &forged) && site.revoked("east").is_empty());
    site.run("east", "revoke stolen --yes");
    site.refuses("east", "drive take usb", "only a revoked device vouches");
    assert!(!site.has_whole("east", &forged) && site.has_whole("east", &honest));
    assert_eq!(site.revoked("east"), ["stolen"]);
}

#[test]
fn annulled_revocations_do_not_set_a_drives_fillers_against_each_other() {
    let shelters = ["north", "east", "stolen", "south"];
    let mut site =
        Site::with(&["north,shelter,North", "east,shelter,East", "stolen,shelter,West", "south,shelter,South"]);
    shelters.into_iter().for_each(|shelter| site.serve(shelter));
    site.plug_in("usb");
    let records = [("north", "east"), ("east", "north")].map(|(shelter, other)| {
        // Each hears of the thief's ruling on the other, on a drive of its own.
        site.empty("stolen");
        site.run("stolen", &format!("revoke {other} --yes"));
        site.plug_in(shelter);
        site.run("stolen", &format!("drive fill {shelter}"));
        site.run(shelter, &format!("drive take {shelter}"));
        site.run(shelter, "revoke stolen --yes");
        site.run(shelter, "reinstate stolen --its-victims --yes");
        let record = site.sighting(shelter, "Ana Ruiz");
        site.run(shelter, "drive fill usb");
        record
    });
    site.run("south", "drive take usb");
    assert!(records.iter().all(|record| site.has_whole("south", record)));
    assert_eq!(site.revoked("south"), ["stolen"]);
}

#[test]
fn an_older_backup_of_the_desk_does_not_pass_for_a_damaged_later_one() {
    let mut site = Site::with(&["north,shelter,North"]);
    let drive = site.plug_in("usb");
    site.serve("north");
    site.run("north", "drive fill usb");
    site.api("north").submit("/staff", [("name", "Marta"), ("password", "a long password")]).unwrap();
    for name in ["Ana Ruiz", "Bo Chen"] {
        site.api("north").submit("/waiting", [("name", name), ("contact", "Tent 4")]).unwrap();
        site.run("north", "drive fill usb");
    }
    let files = fs::read_dir(drive).unwrap().map(|file| file.unwrap().path());
    fs::write(files.filter(|path| path.extension().is_some_and(|it| it == "box")).max().unwrap(), "damaged").unwrap();
    site.empty("north");
    site.refuses("north", "drive take usb", "the drive is damaged");
    crate::site::until("the search is listed", || site.page("north", "/waiting").contains("Ana Ruiz"));
    assert!(!site.page("north", "/staff").contains("Marta"));
}

#[test]
fn an_older_copy_of_a_store_gets_later_standing_searches_back() {
    let mut site = Site::with(&["north,shelter,North"]);
    site.plug_in("usb");
    site.serve("north");
    let wait_for = |site: &Site, name| {
        site.api("north").submit("/waiting", [("name", name), ("contact", "Tent 4")]).unwrap();
        site.run("north", "drive fill usb");
    };
    wait_for(&site, "Ana Ruiz");
    site.signal("north", "TERM");
    let copied =
        std::process::Command::new("cp").arg("-r").arg(site.path("devices/north")).arg(site.path("old")).status();
    assert!(copied.unwrap().success());
    site.serve("north");
    wait_for(&site, "Bo Chen");

    site.signal("north", "TERM");
    fs::remove_dir_all(site.path("devices/north")).unwrap();
    fs::rename(site.path("old"), site.path("devices/north")).unwrap();
    site.serve("north");
    wait_for(&site, "Ife Okafor");
    assert!(site.json("north", "drive take usb")["standing_searches"] == 1);
}

#[test]
fn a_drive_has_the_writes_that_a_repair_has_set_aside() {
    let mut site = Site::with(&["north,shelter,North"]);
    for drive in ["earlier", "sealing", "later"] {
        site.plug_in(drive);
    }
    site.serve("north");
    site.sighting("north", "Ana Ruiz");
    site.run("north", "drive fill earlier");
    let behind_the_gap = site.sighting("north", "Bo Chen");
    site.run("north", "drive fill sealing");
    site.signal("north", "TERM");
    let mut store = site.folder("north").store().unwrap();
    let mut first = Vec::new();
    store.scan(Table::Segments, &[], &mut |key, _| {
        first = key.to_vec();
        false
    });
    store.delete(Table::Segments, &first);
    store.commit().unwrap();
    drop(store);
    site.folder("north").repair().unwrap();

    site.serve("north");
    site.run("north", "drive fill later");
    site.empty("north");
    ["earlier", "later"].into_iter().for_each(|drive| drop(site.run("north", &format!("drive take {drive}"))));
    until("it is back", || site.has_whole("north", &behind_the_gap));
}

#[test]
fn a_take_that_leaves_out_a_revoked_shelters_writes_may_lack_its_marks() {
    let mut site = Site::with(&["stolen,shelter,North", "south,shelter,South", "spare,shelter,North"]);
    for drive in ["news", "backup"] {
        site.plug_in(drive);
    }
    ["stolen", "south", "spare"].into_iter().for_each(|shelter| site.serve(shelter));
    let sighting = site.sighting("south", "Mariam Haddad");
    site.run("south", "drive fill news");
    site.run("stolen", "drive take news");
    site.run("stolen", &format!("edit {sighting} --set withheld=true"));
    site.run("stolen", "drive fill backup");

    site.run("spare", "revoke stolen --yes");
    site.refuses("spare", "drive take backup", "only a revoked device vouches");
    let doubt = || match site.api("spare").ask(&Request::Marks { known: None }).unwrap().result {
        Ok(Reply::Marks(marks)) => marks.doubt,
        other => panic!("{other:?}"),
    };
    assert!(site.has_whole("spare", &sighting));
    assert_eq!(doubt(), Some(Doubt::PartOfADrive));
    site.run("spare", "drive take backup --trust-revoked");
    assert_eq!(doubt(), None);
}
