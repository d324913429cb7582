//! An operation ends: its archive is whole, and no key is destroyed while that could lose a report.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use serde_json::{Value, json};

use crate::site::{Site, radio, until};

const PASSPHRASE: &str = "high ground at last";
const PHOTO: &str = "data:image/jpeg;base64,/9j/2gACYSBwaWN0dXJlIG9mIGhlciBieSB0aGUgcml2ZXIgYmFua//Z";
const MESSAGE: &str = "Tell her that the children are with their aunt, and are well";

impl Site {
    fn archive(&self, device: &str, line: &str) -> Result<(), String> {
        self.with_password(device, line, PASSPHRASE)
    }

    fn create(&self, device: &str, kind: &str, fields: Value) -> String {
        let url = format!("http://{}", self.addresses(device).api.unwrap());
        let client = floodline_client::Client::new(&url, &self.folder(device).token().unwrap());
        let written: Value = client.post("/v1/records", &json!({"kind": kind, "fields": fields})).unwrap();
        written["record"].as_str().unwrap().into()
    }

    /// It uses nothing of Floodline's.
    fn lines_of(&self, archive: &str) -> Vec<Value> {
        let (bytes, mut text) = (fs::read(self.path(archive)).unwrap(), String::new());
        let mut identity = age::scrypt::Identity::new(PASSPHRASE.to_owned().into());
        identity.set_max_work_factor(22);
        let decryptor = age::Decryptor::new(&bytes[..]).unwrap();
        decryptor.decrypt([&identity as _].into_iter()).unwrap().read_to_string(&mut text).unwrap();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[track_caller]
    fn assert_destroyed(&self, device: &str) {
        let files = fs::read_dir(self.path(&format!("devices/{device}"))).unwrap();
        let names = Vec::from_iter(files.map(|file| file.unwrap().file_name().into_string().unwrap()));
        assert!(!names.iter().any(|it| it.contains("key") || it.contains("store") || it == "fleet"), "{names:?}");
    }
}

#[test]
fn an_archive_is_whole_and_only_the_fleets_ruling_lets_it_stand_for_other_devices() {
    let mut site = Site::with(&["desk,shelter,North", "phone,handheld,North"]);
    site.tune(&["desk", "phone"], radio());
    site.serve("desk");
    let fields = json!({"name": "Ana Ruiz", "photo": PHOTO, "do_not_disclose": true, "message/1": MESSAGE});
    let report = site.create("desk", "person", fields);
    let roster = site.create("desk", "roster", json!({"name": "Mill school", "guest/1": {"name": "Bo Chen"}}));
    site.run("desk", &format!("edit {roster} --unset guest/1"));
    let erased = site.write("desk", "sighting 'Zubeida Quillfeather'");
    let erasure = site.json("desk", &format!("erase {erased} --yes"))["id"].as_str().unwrap().to_owned();

    site.archive("desk", "archive write early.age").unwrap();
    let lines = site.lines_of("early.age");
    let record = |id: &str| &lines.iter().find(|line| line["record"]["id"] == id).unwrap()["record"];
    let value = |field: &str| &record(&report)["fields"][field][0]["value"];
    assert_eq!(
        [value("photo"), value("message/1"), value("do_not_disclose")],
        [&json!(PHOTO), &json!(MESSAGE), &json!(true)]
    );
    assert_eq!(record(&roster)["left_as"]["guest/1"][0]["name"], "Bo Chen");
    assert!(!json!(lines).to_string().contains("Quillfeather"));
    assert!(site.archive("desk", "archive write early.age").unwrap_err().contains("already exists"));
    assert!(site.archive("", "fleet end early.age --yes").unwrap_err().contains("awaits a decision"));

    site.run("desk", &format!("erasures confirm {erasure} --with-fleet-key --yes"));
    site.archive("desk", "archive write first.age").unwrap();
    site.archive("", "fleet end first.age --yes").unwrap();
    site.refuses("desk", "destroy-key --ended operation.ended --yes", "in use");
    site.signal("desk", "TERM");
    site.refuses("desk", "destroy-key --yes", "still count on its copies");

    // The phone has been out of range.
    site.serve("phone");
    site.write("phone", "sighting 'Cy Dunn'");
    site.signal("phone", "KILL");
    site.refuses("phone", "destroy-key --yes", "three other");
    site.refuses("phone", "destroy-key --ended operation.ended --yes", "that the archive lacks");
    ["desk", "phone"].into_iter().for_each(|device| site.serve(device));
    until("the sighting arrives", || site.finds("desk", "Cy Dunn"));
    site.archive("desk", "archive write last.age").unwrap();
    site.archive("", "fleet end last.age --yes").unwrap();
    for device in ["phone", "desk"] {
        site.signal(device, "TERM");
        site.refuses(device, "destroy-key --ended operation.ended", "--yes");
        site.run(device, "destroy-key --ended operation.ended --yes");
        site.assert_destroyed(device);
    }
}

#[test]
fn a_damaged_archive_or_another_fleets_ruling_ends_nothing() {
    let (mut site, mut other) = (Site::with(&["desk,shelter,North"]), Site::with(&["desk,shelter,North"]));
    other.serve("desk");
    other.archive("desk", "archive write all.age").unwrap();
    other.archive("", "fleet end all.age --yes").unwrap();
    let bytes = fs::read(other.path("all.age")).unwrap();
    fs::write(site.path("all.age"), &bytes).unwrap();
    fs::write(site.path("cut.age"), &bytes[..bytes.len() - 1]).unwrap();
    site.archive("", "archive verify all.age").unwrap();
    for (line, complaint) in [
        ("archive verify cut.age", "cut short"),
        ("archive verify fleet.key", "not an archive"),
        ("fleet end all.age --yes", "another fleet"),
        ("fleet end all.age --yes --out fleet.key", "is another file"),
    ] {
        let said = site.archive("", line).unwrap_err();
        assert!(said.contains(complaint), "{line}: {said}");
    }
    assert!(site.with_password("", "archive verify all.age", "low ground").unwrap_err().contains("not the passphrase"));
    fs::copy(other.path("operation.ended"), site.path("operation.ended")).unwrap();
    site.refuses("desk", "destroy-key --ended operation.ended --yes", "not made with this fleet's key");
    site.serve("desk");
}

#[test]
fn a_phone_destroys_its_key_once_three_others_hold_its_report() {
    let devices = ["desk", "spare", "third", "phone"];
    let mut site = Site::with(&["desk,shelter,North", "spare,truck,", "third,truck,", "phone,handheld,North"]);
    site.tune(&devices, radio());
    devices.into_iter().for_each(|device| site.serve(device));
    let sighting = site.write("phone", &format!("sighting 'Cy Dunn' --set 'text={MESSAGE}'"));
    until("the phone may go", || {
        until("its write is lasting", || site.json("phone", "status")["not_lasting"] == 0);
        site.signal("phone", "TERM");
        let is_gone = site.attempt("phone", "destroy-key --yes").is_ok();
        if !is_gone {
            site.serve("phone");
            until("it has a hub", || site.json("phone", "status")["neighbours"] != json!([]));
        }
        is_gone
    });
    site.assert_destroyed("phone");
    site.shows("desk", &format!("read {sighting}"), &["children"]);
}

/// Each file's name and bytes.
fn files_of(site: &Site, device: &str) -> BTreeMap<String, Vec<u8>> {
    let files = fs::read_dir(site.path(&format!("devices/{device}"))).unwrap().map(Result::unwrap);
    files.map(|file| (file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap())).collect()
}

#[test]
fn a_store_that_is_missing_or_has_another_name_keeps_the_key_and_a_refusal_changes_nothing() {
    let mut site = Site::with(&["desk,shelter,North", "phone,handheld,North", "old,handheld,North"]);
    site.serve("phone");
    let sighting = site.write("phone", "sighting 'Cy Dunn'");
    site.signal("phone", "TERM");
    site.refuses("phone", "destroy-key --yes", &sighting);
    fs::rename(site.path("devices/phone/store.db"), site.path("devices/phone/store.conflict.db")).unwrap();
    site.refuses("phone", "destroy-key --yes", "store.db is missing");
    for name in ["store.mark", "store.db-wal"] {
        let _ = fs::remove_file(site.path("devices/phone").join(name));
    }
    site.refuses("phone", "destroy-key --yes", "store.conflict.db is a store under another name");

    let release = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/format-14/phone");
    crate::upgrades::copy_files(&release, &site.path("devices/old"));
    let before = files_of(&site, "old");
    site.refuses("old", "destroy-key --yes", "three other");
    assert!(files_of(&site, "old") == before, "the earlier release can no longer open the folder");
}

#[test]
fn a_destruction_that_was_killed_is_finished_by_repeating_the_command() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve("desk");
    site.write("desk", "sighting 'Cy Dunn'");
    site.run("desk", "export people --min-entry-date 1970-01-01T00:00:00Z");
    site.signal("desk", "TERM");
    let path = |name| site.path("devices/desk").join(name);
    assert!(path("pfif-dates").exists());
    // The fleet's key can still open the store of a folder that has merely lost its keys.
    fs::remove_file(path("spare.key")).unwrap();
    fs::rename(path("device.key"), site.path("aside")).unwrap();
    site.refuses("desk", "destroy-key --yes", "not a device's data folder");
    assert!(path("store.db").exists());

    fs::rename(site.path("aside"), path("destroyed.key")).unwrap();
    site.run("desk", "destroy-key --yes");
    site.assert_destroyed("desk");
    assert!(!path("pfif-dates").exists());
}

#[test]
fn a_shelter_keeps_its_key_while_the_archive_lacks_its_erasure() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve("desk");
    let sighting = site.write("desk", "sighting 'Cy Dunn'");
    site.archive("desk", "archive write all.age").unwrap();
    site.archive("", "fleet end all.age --yes").unwrap();
    let erasure = site.json("desk", &format!("erase {sighting} --yes"))["id"].as_str().unwrap().to_owned();
    site.run("desk", &format!("erasures confirm {erasure} --with-fleet-key --yes"));
    site.signal("desk", "TERM");
    site.refuses("desk", "destroy-key --ended operation.ended --yes", &format!("erasure {erasure}"));
}

#[test]
fn no_archive_is_written_if_an_erasure_is_undone_meanwhile() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve("desk");
    let roster = site.create("desk", "roster", json!({"name": "Mill school", "guest/1": {"name": "Bo Chen"}}));
    let erasure = site.json("desk", &format!("erase {roster}.1 --yes"))["id"].as_str().unwrap().to_owned();
    let (proxy, api) = (TcpListener::bind("127.0.0.1:0").unwrap(), site.addresses("desk").api.unwrap());
    let line = format!("archive write all.age --url http://{}", proxy.local_addr().unwrap());
    let undo = Arc::new(Mutex::new(Some(site.command("desk", &format!("erasures undo {erasure} --yes")))));
    // It has the erasure undone once the records have been read.
    std::thread::spawn(move || {
        for mut client in proxy.incoming().map(Result::unwrap) {
            let (mut device, undo) = (TcpStream::connect(api).unwrap(), undo.clone());
            let (mut from, mut to) = (device.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            std::thread::spawn(move || {
                let mut bytes = [0; 4096];
                while let Ok(length @ 1..) = client.read(&mut bytes) {
                    if let Some(mut undo) = undo.lock().unwrap().take_if(|_| bytes.starts_with(b"GET /v1/held-back")) {
                        assert!(undo.output().unwrap().status.success());
                    }
                    device.write_all(&bytes[..length]).unwrap();
                }
            });
        }
    });
    assert!(site.archive("desk", &line).unwrap_err().contains("the erasures changed meanwhile"));
    site.archive("desk", "archive write all.age").unwrap();
    assert!(json!(site.lines_of("all.age")).to_string().contains("Bo Chen"));
}

#[test]
fn the_same_words_open_an_archive_a_fleet_key_and_a_folder_however_they_are_typed() {
    let (from_a_file, decomposed) = ("\u{feff}el río creció\r", "el ri\u{301}o crecio\u{301}");
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve("desk");
    site.with_password("desk", "archive write all.age", from_a_file).unwrap();
    site.with_password("desk", "protect José", from_a_file).unwrap();
    site.with_password("", "fleet passphrase", from_a_file).unwrap();
    site.signal("desk", "TERM");
    site.with_password("", "archive verify all.age", decomposed).unwrap();
    site.with_password("desk", "verify --unlock-as Jose\u{301}", decomposed).unwrap();
    for (typed, opens) in [(decomposed, true), (from_a_file, true), ("el rio crecio", false)] {
        let listed = site.command("", "fleet list").env("FLOODLINE_PASSPHRASE", typed).output().unwrap();
        assert_eq!(listed.status.success(), opens, "{typed}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn an_archive_is_written_where_there_are_no_hard_links_and_a_failure_gives_its_cause() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve("desk");
    let said = site.archive("desk", "archive write nowhere/all.age").unwrap_err();
    assert!(said.contains("cannot write nowhere/all.age: No such file"), "{said}");
    // These are the answers of exFAT by FUSE.
    let faults = "-f -o /dev/null -e inject=renameat2:error=EINVAL -e inject=link,linkat:error=EPERM";
    let mut write = std::process::Command::new("strace");
    write.args(faults.split(' ')).arg(crate::site::program()).args([
        "--data",
        "devices/desk",
        "archive",
        "write",
        "all.age",
    ]);
    write.current_dir(site.path("")).env("XDG_STATE_HOME", site.path("state"));
    site.typing(write, PASSPHRASE).unwrap();
    site.archive("", "archive verify all.age").unwrap();
}
