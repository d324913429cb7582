//! A device's folder when its drive fills or goes, when its files do not belong together, and after an upgrade.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use crate::site::{Site, radio, until};

fn files_of(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn copy_files(from: &Path, to: &Path, prefix: &str) {
    for (path, bytes) in files_of(from) {
        let name = path.file_name().unwrap().to_str().unwrap();
        if name.starts_with(prefix) {
            fs::write(to.join(name), bytes).unwrap();
        }
    }
}

/// The program of commit 0d8df1a made those of format 7, and that of commit 83838f7 made those of format 8. Each logged
/// Ana Ruiz and was stopped, and then logged Bo Chen and was killed.
fn old_folder(format: u8, device: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/format-{format}")).join(device)
}

#[test]
fn a_folder_of_format_7_keeps_all_its_data_and_becomes_one_that_the_old_program_refuses() {
    check_upgrade(7, [("desk", ["1-c7f00ffc-1", "1-251ee24e-2"]), ("phone", ["2-85cf86d2-1", "2-cb457dec-2"])]);
}

#[test]
fn a_folder_of_format_8_keeps_all_its_data_and_becomes_one_that_the_old_program_refuses() {
    check_upgrade(8, [("desk", ["1-ac82c3ed-1", "1-20d33e73-2"]), ("phone", ["2-a74ce780-1", "2-a6168b98-2"])]);
}

fn check_upgrade(old_format: u8, devices: [(&str, [&str; 2]); 2]) {
    let mut site = Site::with(&["other,handheld,North"]);
    for (device, records) in devices {
        let folder = site.path(&format!("devices/{device}"));
        site.configure(device, "discovery = false");
        copy_files(&old_folder(old_format, device), &folder, "");
        let format = || fs::read(folder.join("store.db")).unwrap()[63];
        site.shows(device, "verify", &["Sound"]);
        assert_eq!(format(), old_format);
        site.serve(device);
        for (record, name) in records.into_iter().zip(["Ana Ruiz", "Bo Chen"]) {
            site.shows(device, &format!("read {record}"), &[name, "left the mill by boat"]);
        }
        site.run(device, "sighting 'Ife Okoro'");
        assert!(site.finds(device, "Ana Ruiz") && !site.log(device).contains("repaired"));
        site.signal(device, "TERM");
        assert_eq!(format(), 17);
    }
}

#[test]
fn a_store_of_another_fleet_or_device_is_refused() {
    let rows = ["desk,shelter,North", "phone,handheld,North"];
    let (mut drill, site) = (Site::with(&rows), Site::with(&rows));
    drill.serve("desk");
    drill.signal("desk", "TERM");
    let used = drill.path("devices/desk");
    for (store, site, device) in
        [(&used, &site, "desk"), (&used, &drill, "phone"), (&old_folder(7, "phone"), &site, "phone")]
    {
        copy_files(store, &site.path(&format!("devices/{device}")), "store");
        site.refuses(device, "verify", "belongs to another fleet or another device");
        site.refuses(device, "serve", "belongs to another fleet or another device");
    }
}

#[test]
fn verify_changes_nothing_and_passes_no_folder_that_cannot_be_served() {
    let mut site = Site::with(&["desk,shelter,North"]);
    let folder = site.path("devices/desk");
    site.serve("desk");
    site.run("desk", "sighting 'Ana Ruiz'");
    site.signal("desk", "KILL");
    let before = files_of(&folder);
    site.shows("desk", "verify", &["Sound"]);
    for name in ["delegation", "words.toml"] {
        fs::write(folder.join(name), "damaged").unwrap();
        site.refuses("desk", "verify", name);
        fs::remove_file(folder.join(name)).unwrap();
    }
    fs::rename(folder.join("store.db"), site.path("aside")).unwrap();
    for line in ["verify", "verify --repair", "serve"] {
        site.refuses("desk", line, "store.db is missing");
    }
    fs::rename(site.path("aside"), folder.join("store.db")).unwrap();
    fs::remove_file(folder.join("addresses.draft")).unwrap();
    assert!(files_of(&folder) == before);

    site.serve("desk");
    assert!(site.finds("desk", "Ana Ruiz"));
    site.signal("desk", "TERM");
    fs::remove_file(folder.join("store.db")).unwrap();
    site.refuses("desk", "verify", "store.db is missing");
}

/// Serves with no file allowed to pass this many sectors, and returns the process's id.
pub fn serve_limited(site: &mut Site, device: &str, sectors: &str) -> String {
    let script = format!("echo $$ > pid; trap '' XFSZ; ulimit -S -f {sectors}; exec \"$0\" serve");
    let mut limited = Command::new("sh");
    limited.args(["-c", &script, &crate::site::program()]).current_dir(site.path(""));
    limited.env("FLOODLINE_DATA", format!("devices/{device}"));
    site.serve_by(device, limited);
    fs::read_to_string(site.path("pid")).unwrap().trim().into()
}

#[cfg(target_os = "linux")]
pub fn limit_files(pid: &str, bytes: u64) {
    rlimit::prlimit(pid.parse().unwrap(), rlimit::Resource::FSIZE, Some((bytes, rlimit::INFINITY)), None).unwrap();
}

#[cfg(target_os = "linux")]
#[test]
fn a_full_drive_fails_only_writes_even_after_a_restart() {
    let mut site = Site::with(&["desk,shelter,North", "phone,handheld,North"]);
    for device in ["desk", "phone"] {
        let pid = serve_limited(&mut site, device, "unlimited");
        let record = site.write(device, "sighting 'Ana Ruiz'");
        let answers = |site: &Site| {
            site.refuses(device, "sighting 'Bo Chen'", "the disk is full");
            if device == "desk" {
                site.run(device, "held-back");
            }
            for _ in 0..3 {
                site.shows(device, &format!("read {record}"), &["Ana Ruiz"]);
                assert!(site.finds(device, "Ana Ruiz") && !site.finds(device, "Bo Chen"));
                site.run(device, "status");
            }
        };
        // The log's commits start at this byte.
        limit_files(&pid, 12_288);
        answers(&site);
        assert!(site.signal(device, "TERM").success());
        // It says that the device has shown more than its store knows.
        let flag = site.path(&format!("devices/{device}/store-unsaved"));
        let is_raised = || flag.metadata().unwrap().len() == 0;
        assert!(is_raised());

        let pid = serve_limited(&mut site, device, "12");
        answers(&site);
        limit_files(&pid, rlimit::INFINITY);
        until("it writes again", || site.attempt(device, "sighting 'Ife Okoro'").is_ok());
        assert!(site.finds(device, "Ana Ruiz") && site.finds(device, "Ife Okoro") && !is_raised());
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_device_whose_drive_is_full_can_be_backed_up() {
    let mut site = Site::with(&["north,shelter,North", "south,shelter,South"]);
    let pid = serve_limited(&mut site, "north", "unlimited");
    let text = "She is asking for her brother. ".repeat(20);
    let record = site.write("north", &format!("sighting 'Ana Ruiz' --text '{text}'"));
    limit_files(&pid, 12_288);
    site.refuses("north", "sighting 'Bo Chen'", "the disk is full");
    fs::create_dir(site.path("usb")).unwrap();
    // The device tries its disk again now and then, and a command that meets that moment fails.
    until("the drive is filled", || site.attempt("north", "drive fill usb").is_ok());
    site.serve("south");
    site.run("south", "drive take usb");
    site.shows("south", &format!("read {record}"), &["Ana Ruiz", "asking for her brother"]);
}

#[cfg(target_os = "linux")]
#[test]
fn a_device_whose_drive_is_full_hands_its_writes_on() {
    let mut site = Site::with(&["desk,shelter,North", "phone,handheld,North"]);
    site.tune(&["desk", "phone"], radio());
    let pid = serve_limited(&mut site, "phone", "unlimited");
    site.run("phone", "sighting 'Ana Ruiz'");
    limit_files(&pid, 12_288);
    site.refuses("phone", "sighting 'Bo Chen'", "the disk is full");
    site.serve("desk");
    let deadline = Instant::now() + Duration::from_secs(20);
    until("the write arrives or is late", || site.finds("desk", "Ana Ruiz") || Instant::now() > deadline);
    let has_arrived = site.finds("desk", "Ana Ruiz");

    // Nothing but the full drive was in its way.
    limit_files(&pid, rlimit::INFINITY);
    until("the write arrives", || site.finds("desk", "Ana Ruiz"));
    assert!(has_arrived, "the write stayed on the full drive");
}

#[cfg(target_os = "linux")]
#[test]
fn writes_that_a_full_drive_refused_are_still_counted_once_it_has_room() {
    let mut site = Site::with(&["desk,shelter,North"]);
    let pid = serve_limited(&mut site, "desk", "unlimited");
    site.run("desk", "sighting 'Ana Ruiz'");
    limit_files(&pid, 12_288);
    (0..2).for_each(|_| site.refuses("desk", "sighting 'Bo Chen'", "the disk is full"));
    limit_files(&pid, rlimit::INFINITY);
    until("the shelter takes writes", || site.json("desk", "status")["duty"] != "read_only");
    assert_eq!(site.json("desk", "status")["refused_writes"], 2);
}

#[cfg(target_os = "linux")]
#[test]
fn a_shelter_on_a_full_drive_tells_a_volunteer_so_and_keeps_the_code_good() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.tune(&["desk", "ana"], radio());
    site.run("", "delegate desk");
    let pid = serve_limited(&mut site, "desk", "unlimited");
    site.run("desk", "sighting 'Ana Ruiz'");
    limit_files(&pid, 12_288);
    site.refuses("desk", "sighting 'Bo Chen'", "the disk is full");
    let code = site.json("desk", "invite")["code"].as_str().unwrap().to_owned();
    let join = format!("join {code} --name Ana --at {}", site.addresses("desk").links.unwrap());
    site.refuses("ana", &join, "the shelter's disk is full");

    limit_files(&pid, rlimit::INFINITY);
    until("the shelter takes writes", || site.json("desk", "status")["duty"] != "read_only");
    site.shows("ana", &join, &["Joined"]);
}

#[cfg(target_os = "linux")]
#[test]
fn a_revocation_that_is_heard_on_a_full_drive_outlives_a_restart() {
    let mut site = Site::with(&["desk,shelter,North", "phone,handheld,North", "stolen,truck,"]);
    site.tune(&["desk", "phone"], radio());
    let pid = serve_limited(&mut site, "phone", "unlimited");
    site.run("phone", "sighting 'Ana Ruiz'");
    limit_files(&pid, 12_288);
    site.refuses("phone", "sighting 'Bo Chen'", "the disk is full");
    site.serve("desk");
    site.run("desk", "revoke stolen --yes");
    site.signal("desk", "TERM");
    // It dials again only after a while, unless it is restarted.
    site.signal("phone", "KILL");
    serve_limited(&mut site, "phone", "12");
    site.serve("desk");
    let has_heard =
        |site: &Site| site.attempt("phone", "devices").is_ok_and(|list| list.to_lowercase().contains("revoked"));
    until("it hears", || has_heard(&site));
    site.signal("desk", "KILL");

    for sectors in ["12", "unlimited", "unlimited"] {
        site.signal("phone", "KILL");
        serve_limited(&mut site, "phone", sectors);
        until("it remembers", || has_heard(&site));
    }
    assert_eq!(site.revoked("phone"), ["stolen"]);
}

#[cfg(target_os = "linux")]
#[test]
fn an_annulment_that_is_heard_on_a_full_drive_outlives_a_restart() {
    let mut site = Site::with(&["desk,shelter,North", "phone,handheld,North", "mistaken,truck,"]);
    site.tune(&["desk", "phone"], radio());
    let pid = serve_limited(&mut site, "phone", "unlimited");
    site.run("phone", "sighting 'Ana Ruiz'");
    limit_files(&pid, 12_288);
    site.refuses("phone", "sighting 'Bo Chen'", "the disk is full");
    let says_revoked =
        |site: &Site| site.attempt("phone", "devices").ok().map(|it| it.to_lowercase().contains("revoked"));
    for (ruling, is_revoked) in [("revoke", true), ("reinstate", false)] {
        site.serve("desk");
        site.run("desk", &format!("{ruling} mistaken --yes"));
        site.signal("desk", "TERM");
        // It dials again only after a while, unless it is restarted.
        site.signal("phone", "KILL");
        serve_limited(&mut site, "phone", "12");
        site.serve("desk");
        until("it hears", || says_revoked(&site) == Some(is_revoked));
        site.signal("desk", "KILL");
    }

    for sectors in ["12", "unlimited"] {
        site.signal("phone", "KILL");
        serve_limited(&mut site, "phone", sectors);
        until("it answers", || says_revoked(&site).is_some());
        assert!(site.revoked("phone").is_empty());
    }
}

/// The damage is more than parity can mend, and takes no row.
#[cfg(target_os = "linux")]
#[test]
fn a_device_that_has_no_room_for_its_repair_serves_reads() {
    let mut site = Site::with(&["phone,handheld,North"]);
    site.serve("phone");
    let record = site.write("phone", "sighting 'Ana Ruiz'");
    site.signal("phone", "TERM");
    let path = site.path("devices/phone/store.db");
    let mut bytes = fs::read(&path).unwrap();
    bytes[8 << 10..24 << 10].fill(0xaa);
    // The root of a table that is empty.
    bytes[3 << 10..4 << 10].fill(0xaa);
    fs::write(path, bytes).unwrap();

    serve_limited(&mut site, "phone", "12");
    site.shows("phone", &format!("read {record}"), &["Ana Ruiz"]);
}

/// The damage takes a write, and strands the hand-out after it.
#[cfg(target_os = "linux")]
#[test]
fn a_device_that_has_no_room_for_its_repair_can_be_told_to_carry_on() {
    let mut site = Site::with(&["it,shelter,North"]);
    site.serve("it");
    let rice = site.write("it", "supply create rice 100");
    site.write("it", "sighting 'Lost Forever'");
    site.write("it", &format!("supply hand-out {rice} 30"));
    site.signal("it", "TERM");
    site.spoil_text("it", "Lost Forever");

    serve_limited(&mut site, "it", "12");
    site.refuses("it", &format!("read {rice} --new-session"), "catching up");
    site.run("it", "carry-on --new-session");
    site.shows("it", &format!("read {rice}"), &["rice", "100"]);
}

#[cfg(target_os = "linux")]
#[test]
fn a_shelter_that_has_no_room_for_its_repair_shows_the_records_that_its_camp_says_were_spared() {
    let mut site = Site::with(&["desk,shelter,North", "phone,handheld,North"]);
    site.tune(&["desk", "phone"], radio());
    site.serve("desk");
    site.serve("phone");
    let [spared, edited] = ["Bo Chen", "Ana Ruiz"].map(|name| site.write("phone", &format!("sighting '{name}'")));
    site.run("phone", &format!("edit {edited} --set place=LostForever"));
    let read = |site: &Site, record: &str| site.attempt("desk", &format!("read {record} --new-session"));
    until("the desk shows the edit", || read(&site, &edited).is_ok_and(|shown| shown.contains("LostForever")));
    until("the phone keeps it", || site.json("phone", "status")["entries"] == 3);
    site.signal("desk", "TERM");
    site.spoil_text("desk", "LostForever");

    serve_limited(&mut site, "desk", "12");
    until("the spared record is shown", || read(&site, &spared).is_ok_and(|shown| shown.contains("Bo Chen")));
    assert!(read(&site, &edited).is_err_and(|said| said.contains("catching up")));
}

/// Damage has taken a write, and stranded a hand-out of 30 from the 100 of the supply that is returned.
fn after_a_lost_write() -> (Site, String) {
    let mut site = Site::with(&["it,shelter,North"]);
    site.serve("it");
    let rice = site.write("it", "supply create rice 100");
    site.write("it", "sighting 'Lost Forever'");
    site.write("it", &format!("supply hand-out {rice} 30"));
    site.signal("it", "TERM");
    site.spoil_text("it", "Lost Forever");

    site.serve("it");
    site.refuses("it", &format!("read {rice}"), "catching up");
    (site, rice)
}

#[test]
fn a_session_that_made_a_lost_write_can_carry_on() {
    let (site, rice) = after_a_lost_write();
    site.run("it", "carry-on");
    site.shows("it", &format!("read {rice}"), &["rice", "100"]);
}

#[test]
fn a_command_writes_to_a_record_that_a_repaired_device_does_not_show_yet() {
    let (site, rice) = after_a_lost_write();
    site.run("it", &format!("supply hand-out {rice} 5 --new-session"));
    site.run("it", "stranded --write-again");
    site.shows("it", &format!("read {rice}"), &["rice", "65"]);
}

#[cfg(target_os = "linux")]
#[test]
fn a_device_that_has_no_room_for_its_repair_hands_its_writes_on_and_finishes_once_there_is_room() {
    for role in ["handheld", "shelter"] {
        let mut site = Site::with(&[&format!("it,{role},North"), "desk,shelter,South"]);
        site.tune(&["it", "desk"], radio());
        site.serve("it");
        let record = site.write("it", "sighting 'Ana Ruiz'");
        until("it is placed", || site.json("it", "status")["entries"] == 1);
        site.signal("it", "TERM");
        let path = site.path("devices/it/store.db");
        let mut bytes = fs::read(&path).unwrap();
        // The parity, and the root of a table that is empty, whichever size the pages are.
        let page = usize::from(u16::from_be_bytes([bytes[16], bytes[17]]));
        bytes[3 * page..4 * page].fill(0xaa);
        if page == 1 << 10 {
            bytes[8 << 10..24 << 10].fill(0xaa);
        }
        fs::write(path, bytes).unwrap();
        if role == "shelter" {
            // A large store is not read through when it is opened, so its repair is begun here.
            fs::write(site.path("devices/it/store-repaired.draft"), "").unwrap();
        }

        let pid = serve_limited(&mut site, "it", "12");
        site.shows("it", &format!("read {record}"), &["Ana Ruiz"]);
        assert!(site.finds("it", "Ana Ruiz"));
        site.refuses("it", "sighting 'Bo Chen'", "its repair needs more room");
        site.serve("desk");
        until("the write arrives", || site.finds("desk", "Ana Ruiz"));

        limit_files(&pid, rlimit::INFINITY);
        until("it writes again", || site.attempt("it", "sighting 'Ife Okoro'").is_ok());
        until("it has both", || site.finds("it", "Ana Ruiz") && site.finds("it", "Ife Okoro"));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn no_store_is_made_beneath_a_drive_that_has_gone() {
    let mut site = Site::with(&["desk,shelter,North"]);
    let (pid, folder) = (serve_limited(&mut site, "desk", "unlimited"), site.path("devices/desk"));
    site.run("desk", "sighting 'Ana Ruiz'");
    fs::rename(&folder, site.path("unplugged")).unwrap();
    // Only so that commands still find the device.
    fs::create_dir(&folder).unwrap();
    copy_files(&site.path("unplugged"), &folder, "");
    floodline_store::erase(&folder).unwrap();
    limit_files(&pid, 12_288);
    assert!(site.attempt("desk", "sighting 'Bo Chen'").is_err());
    limit_files(&pid, rlimit::INFINITY);
    until("it says so", || site.attempt("desk", "status --new-session").is_err_and(|said| said.contains("has gone")));
    assert!(!folder.join("store.db").exists());
}

#[test]
fn a_capacity_below_what_the_store_holds_is_refused() {
    let site = Site::with(&["desk,shelter,North"]);
    let mut store = site.folder("desk").store().unwrap();
    floodline_disk::Disk::put(&mut store, floodline_disk::Table::Answers, b"filler", &vec![1; 2_000_000]);
    store.close().unwrap();
    fs::write(site.path("devices/desk/floodline.toml"), "capacity = 1500000").unwrap();
    site.refuses("desk", "serve", "too small: give the device at least 3");
}

#[test]
fn a_visitor_cannot_become_staff_once_damage_has_taken_the_list() {
    let mut site = Site::with(&["desk,shelter,North"]);
    let signs_in = |site: &Site, name: &str| {
        let (address, form) = (site.addresses("desk").api.unwrap(), format!("name={name}&password=correct+horse"));
        let (mut stream, mut reply) = (TcpStream::connect(address).unwrap(), String::new());
        let head = format!("Host: {address}\r\nOrigin: http://{address}\r\nContent-Length: {}", form.len());
        let kind = "Content-Type: application/x-www-form-urlencoded\r\nConnection: close";
        write!(stream, "POST /sign-in HTTP/1.1\r\n{head}\r\n{kind}\r\n\r\n{form}").unwrap();
        stream.read_to_string(&mut reply).unwrap();
        reply.starts_with("HTTP/1.1 303")
    };
    site.serve("desk");
    assert!(signs_in(&site, "Marisol"));
    site.signal("desk", "TERM");
    fs::File::options().write(true).open(site.path("devices/desk/store.db")).unwrap().set_len(4096).unwrap();
    site.serve("desk");
    assert!(!signs_in(&site, "Stranger"));
    site.shows("desk", "status", &["PERHAPS LOST"]);
}

/// That is, by way of a draft that is synced. No test here can cut the power, so this one blocks the draft.
#[test]
fn the_settings_are_written_as_the_key_is() {
    let site = Site::with(&["desk,shelter,North"]);
    fs::create_dir_all(site.path("devices/phone/floodline.draft")).unwrap();
    let made =
        floodline_node::Folder::create(site.path("devices/phone"), &site.folder("desk").enrolment().unwrap(), 1 << 22);
    assert!(made.unwrap_err().to_string().contains("floodline.toml"));
}

#[cfg(unix)]
#[test]
fn answered_writes_outlive_a_file_sync_program_that_brings_back_older_files() {
    let mut site = Site::with(&["it,shelter,North"]);
    site.serve("it");
    let (folder, older) = (site.path("devices/it"), site.path("older"));
    site.run("it", "status");
    fs::create_dir(&older).unwrap();
    copy_files(&folder, &older, "store.");
    site.run("it", "sighting 'Ana Ruiz'");
    for name in ["store.db", "store.db-wal", "store.mark"] {
        fs::rename(older.join(name), folder.join(name)).unwrap();
    }
    until("it writes again", || site.attempt("it", "sighting 'Bo Chen'").is_ok());
    site.signal("it", "KILL");
    site.serve("it");
    until("it has both", || site.finds("it", "Ana Ruiz") && site.finds("it", "Bo Chen"));
}
