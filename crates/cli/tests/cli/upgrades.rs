//! Folders and drives that earlier releases wrote open with everything in them. `tests/releases/README.md` describes them.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use crate::site::{Site, radio, until};

const FIRST_ENCRYPTED: u32 = 15;

/// A copy of the fleet that one release left.
struct Upgraded {
    site: Site,
    release: PathBuf,
}

pub fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
    }
}

/// Each value of a field, with the update that set it.
fn values(reading: &Value, field: &str) -> Vec<[Value; 2]> {
    let values = reading["fields"][field].as_array().into_iter().flatten();
    values.map(|value| [value["value"].clone(), value["by"].clone()]).collect()
}

fn name_of(reading: &Value) -> Option<&str> {
    ["name", "item"].iter().find_map(|field| reading["fields"][field][0]["value"].as_str())
}

impl Upgraded {
    fn from(format: u32) -> Self {
        let release = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/releases/format-{format}"));
        let site = Site::with(&["other,handheld,North"]);
        for device in ["desk", "phone", "far"] {
            copy_files(&release.join(device), &site.path(&format!("devices/{device}")));
            site.configure(device, "discovery = false");
        }
        copy_files(&release.join("drive"), &site.plug_in("usb"));
        Self { site, release }
    }

    /// What the earlier release answered when each record was read on this device.
    fn readings_at(&self, device: &str) -> Vec<Value> {
        let lines = fs::read_to_string(self.release.join(format!("{device}.jsonl"))).unwrap();
        let readings: Vec<_> = lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert!(readings.len() >= 10);
        readings
    }

    fn id_of(&self, name: &str) -> String {
        let reading = self.readings_at("phone").into_iter().find(|reading| name_of(reading) == Some(name)).unwrap();
        reading["id"].as_str().unwrap().into()
    }

    /// `device` shows every record as the earlier release showed it on `shown_at`.
    fn assert_shows(&self, device: &str, shown_at: &str) {
        for old in self.readings_at(shown_at) {
            let new = self.site.json(device, &format!("read {}", old["id"].as_str().unwrap()));
            for key in ["availability", "kind", "about", "version"] {
                assert_eq!(new[key], old[key], "{key} at {device} of {old}");
            }
            for field in old["fields"].as_object().unwrap().keys() {
                assert_eq!(values(&new, field), values(&old, field), "{field} at {device} of {old}");
            }
        }
        for name in ["Ana Ruiz", "Bo Chen", "Ife Okoro", "Omar Haddad", "Graciela Montenegro"] {
            assert!(self.site.finds(device, name), "{device} does not find {name}");
        }
        assert_eq!(values(&self.site.json(device, &format!("read {}", self.id_of("Ana Ruiz"))), "status").len(), 2);
    }
}

fn check_folders(format: u32) {
    let mut fleet = Upgraded::from(format);
    for device in ["desk", "phone"] {
        let secrets =
            crate::secrets::Secrets::of(&fleet.site, device, &["Ruiz", "Haddad", "Church hall", "Tomas Berg"]);
        let is_in_clear = |name: &&str| secrets.found().contains(&name.to_string());
        assert!(["device.key", "fleet", "store.db"].iter().all(|name| is_in_clear(name) == (format < FIRST_ENCRYPTED)));
        fleet.site.shows(device, "verify", &["Sound"]);
        // The second start finds the migrations done.
        for signal in ["KILL", "TERM"] {
            fleet.site.serve(device);
            fleet.assert_shows(device, device);
            assert!(!fleet.site.log(device).contains("repaired"));
            fleet.site.signal(device, signal);
            secrets.assert_hidden();
        }
    }

    // The phone's unsent writes reach the desk, and each amount counts once.
    let (sighting, rice, Upgraded { mut site, .. }) = (fleet.id_of("Li Wei"), fleet.id_of("rice"), fleet);
    site.tune(&["desk", "phone"], radio());
    site.serve("desk");
    site.serve("phone");
    site.run("desk", &format!("supply hand-out {rice} 8"));
    for device in ["desk", "phone"] {
        let count = || site.json(device, &format!("read {rice}"))["fields"]["quantity"][0]["value"].clone();
        until("the count has all four hand-outs", || count() == json!(100 - 10 - 5 - 7 - 8));
        until("the sighting is whole", || site.has_whole(device, &sighting));
    }
}

fn check_drive(format: u32) {
    let mut fleet = Upgraded::from(format);
    fleet.site.serve("far");
    fleet.site.run("far", "drive take usb");
    fleet.assert_shows("far", "desk");
}

#[test]
fn folders_of_format_7_open_whole() {
    check_folders(7);
}

#[test]
fn folders_of_format_9_open_whole() {
    check_folders(9);
}

#[test]
fn folders_of_format_11_open_whole() {
    check_folders(11);
}

#[test]
fn folders_of_format_12_open_whole() {
    check_folders(12);
}

#[test]
fn folders_of_format_13_open_whole() {
    check_folders(13);
}

#[test]
fn folders_of_format_14_open_whole() {
    check_folders(14);
}

#[test]
fn folders_of_format_15_open_whole() {
    check_folders(15);
}

#[test]
fn a_drive_of_format_15_is_taken_whole() {
    check_drive(15);
}

#[test]
fn a_laptop_and_a_phone_that_release_0_3_0_stranded_send_all_their_writes() {
    let release = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/stranded-15");
    let (mut site, devices) = (Site::with(&["other,handheld,North"]), ["desk", "phone", "far"]);
    for device in devices {
        copy_files(&release.join(device), &site.path(&format!("devices/{device}")));
        site.configure(device, "discovery = false");
    }
    site.tune(&["desk", "phone"], radio());
    devices.iter().for_each(|device| site.serve(device));
    let [later, edited] = ["later", "edited"].map(|name| fs::read_to_string(release.join(name)).unwrap());
    let assert_has_all = |site: &Site, device| {
        later.lines().for_each(|id| until("a later sighting is whole", || site.has_whole(device, id)));
        for id in edited.lines() {
            let places = || values(&site.json(device, &format!("read {id}")), "place");
            until("the edit is shown", || places().iter().map(|[value, _]| value).eq([&json!(9)]));
        }
        assert_eq!(site.json(device, "status").get("forks"), None);
    };
    assert_eq!((later.lines().count(), edited.lines().count()), (5, 2));
    assert_has_all(&site, "desk");
    site.plug_in("usb");
    site.run("desk", "drive fill usb");
    site.run("far", "drive take usb");
    assert_has_all(&site, "far");
}

#[test]
fn a_drive_of_format_14_is_taken_whole() {
    check_drive(14);
}

#[test]
fn a_desk_of_format_14_keeps_its_mark_twins_tray_and_saved_search_in_its_folder_and_on_its_drive() {
    check_desk(14);
}

#[test]
fn a_desk_of_format_15_keeps_its_mark_twins_tray_and_saved_search_in_its_folder_and_on_its_drive() {
    check_desk(15);
}

fn check_desk(format: u32) {
    for is_restored in [false, true] {
        let Upgraded { mut site, .. } = Upgraded::from(format);
        if is_restored {
            floodline_store::erase(site.folder("desk").path()).unwrap();
        }
        site.serve("desk");
        if is_restored {
            site.run("desk", "drive take usb");
        }
        let kiosk =
            |name| crate::strangers::browse(site.addresses("desk").api.unwrap(), &format!("GET /?q={name}"), "", "");
        until("the kiosk gives places", || kiosk("Omar+Haddad").contains("Church hall"));
        assert_eq!(kiosk("Omar+Haddad").matches("Church hall").count(), 1, "his twin is shown too");
        assert!(site.finds("desk", "Lucia Ferreira") && !kiosk("Lucia+Ferreira").contains("Clinic"));
        until("the tray has the draft", || site.page("desk", "/tray").contains("Tomas Berg"));
        assert!(site.page("desk", "/waiting").contains("Her brother, tent 4"));
    }
}

#[test]
fn a_drive_of_format_7_is_taken_whole() {
    check_drive(7);
}

#[test]
fn a_drive_of_format_9_is_taken_whole() {
    check_drive(9);
}

#[test]
fn a_drive_of_format_11_is_taken_whole() {
    check_drive(11);
}

#[test]
fn a_drive_of_format_12_is_taken_whole() {
    check_drive(12);
}

#[test]
fn a_drive_of_format_13_is_taken_whole() {
    check_drive(13);
}

/// The damage is more than can be mended in place, and takes no row.
#[test]
fn an_old_folder_that_needs_a_repair_at_its_first_start_opens_whole() {
    for format in [7, 9, 11] {
        let mut fleet = Upgraded::from(format);
        let path = fleet.site.path("devices/desk/store.db");
        let mut bytes = fs::read(&path).unwrap();
        bytes.last_chunk_mut::<2>().unwrap().iter_mut().for_each(|byte| *byte ^= 0xff);
        fs::write(path, bytes).unwrap();
        fleet.site.refuses("desk", "verify", "damaged");
        fleet.site.run("desk", "verify --repair");
        fleet.site.serve("desk");
        until("it has rebuilt its index", || fleet.site.json("desk", "status")["catching_up"] == false);
        fleet.assert_shows("desk", "desk");
    }
}

/// A full XFS drive refuses even an empty file, as this one does once it has no inodes left.
#[cfg(target_os = "linux")]
#[test]
fn a_device_that_is_upgraded_on_a_drive_that_takes_no_new_file_answers_reads() {
    use crate::store::{limit_files, serve_limited};
    use std::process::Command;

    if !crate::site::in_own_network("") {
        return;
    }
    let mut fleet = Upgraded::from(11);
    // The release had these two files as well.
    let script =
        "mv devices/desk aside; mkdir devices/desk; cp devices/other/token aside; echo {} >aside/addresses.json
        mount -t tmpfs -o nr_inodes=64,mode=700 tmpfs devices/desk; cp -p aside/* devices/desk";
    assert!(Command::new("sh").args(["-ec", script]).current_dir(fleet.site.path("")).status().unwrap().success());
    let folder = fleet.site.path("devices/desk");
    fs::write(folder.join("floodline.toml"), "discovery = false").unwrap();
    assert!((0..).map_while(|number| fs::File::create(folder.join(format!("filler-{number}"))).ok()).count() > 8);
    serve_limited(&mut fleet.site, "desk", "12");
    fleet.assert_shows("desk", "desk");
    fleet.site.signal("desk", "KILL");
    assert!(floodline_store::is_notched(&folder).unwrap(), "nothing says that records were shown");

    let pid = serve_limited(&mut fleet.site, "desk", "12");
    (0..8).for_each(|number| fs::remove_file(folder.join(format!("filler-{number}"))).unwrap());
    limit_files(&pid, rlimit::INFINITY);
    until("it writes again", || fleet.site.attempt("desk", "sighting 'Ife Okoro'").is_ok());
    assert!(!floodline_store::is_notched(&folder).unwrap());
    assert!(Command::new("umount").arg("-l").arg(folder).status().unwrap().success());
}
