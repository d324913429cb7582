//! What release 0.3.0 locked, erased and archived opens whole. `tests/releases/README.md` describes it.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use crate::site::{Site, until};
use crate::strangers::{browse, sign_in};
use crate::upgrades::copy_files;

/// That release was given it with decomposed accents, and for a passphrase with a byte-order mark.
const PASSWORD: &str = "el río creció";

fn release() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/locked-15")
}

fn upgraded() -> Site {
    let site = Site::with(&["other,handheld,North"]);
    for device in ["desk", "far"] {
        copy_files(&release().join(device), &site.path(&format!("devices/{device}")));
        site.configure(device, "discovery = false");
    }
    copy_files(&release().join("drive"), &site.plug_in("usb"));
    for file in ["decided.age", "undecided.age", "operation.ended", "fleet.key"] {
        fs::copy(release().join(file), site.path(file)).unwrap();
    }
    site
}

fn unlock(site: &mut Site, name: &str) {
    site.serve_logging_to("desk", "serve", std::process::Stdio::null());
    assert_eq!(site.json("desk", "status")["duty"], "locked");
    site.with_password("desk", &format!("unlock {name}"), PASSWORD).unwrap();
}

/// Each erasure in a log, with its state and its entries.
fn outline(log: &Value) -> Vec<Value> {
    let mut rows =
        Vec::from_iter(log.as_array().unwrap().iter().map(|it| json!([it["id"], it["state"], it["entries"]])));
    rows.sort_by_key(Value::to_string);
    rows
}

fn assert_shows_records_and_erasures(site: &Site, device: &str) {
    for line in fs::read_to_string(release().join("desk.jsonl")).unwrap().lines() {
        let (id, old): (String, Value) = serde_json::from_str(line).unwrap();
        let printed = site.command(device, &format!("read {id} --json")).output().unwrap().stdout;
        let new: Value = serde_json::from_slice(&printed).unwrap();
        for key in ["availability", "kind", "version"] {
            assert_eq!(new[key], old[key], "{key} of {id} at {device}");
        }
        for (field, values) in old["fields"].as_object().into_iter().flatten() {
            assert_eq!(new["fields"][field][0]["value"], values[0]["value"], "{field} of {id} at {device}");
        }
    }
    let names = ["Ana Ruiz", "Bo Chen", "Ife Okoro", "Cy Dunn", "Zubeida Quillfeather", "Wendeline Oxbarrow"];
    assert_eq!(names.map(|name| site.finds(device, name)), [true, true, true, false, false, false]);
    let old = serde_json::from_slice(&fs::read(release().join("erasures.json")).unwrap()).unwrap();
    assert_eq!(outline(&site.json(device, "erasures")), outline(&old));
}

fn assert_has_staff_and_tray(site: &Site) {
    let api = site.addresses("desk").api.unwrap();
    let opens = |name: &str| {
        let cookie = sign_in(api, &format!("name={name}&password=el+r%C3%ADo+creci%C3%B3")).expect(name);
        ["/sighting", "/missing", "/staff"]
            .map(|page| browse(api, &format!("GET {page}"), &cookie, "").contains("200 OK"))
    };
    let roles = ["Val", "Jose%CC%81", "Jos%C3%A9", "Amy"].map(opens);
    assert_eq!(roles, [[true, false, false], [true, true, false], [true, true, false], [true; 3]]);
    until("the tray has the draft", || site.page("desk", "/tray").contains("Tomas Berg"));
}

#[test]
fn a_locked_folder_opens_with_its_staff_its_tray_and_its_erasures() {
    let mut site = upgraded();
    site.with_password("desk", "verify --unlock-as Amy", PASSWORD).unwrap();
    for name in ["Amy", "José"] {
        unlock(&mut site, name);
        assert_shows_records_and_erasures(&site, "desk");
        assert_has_staff_and_tray(&site);
        site.signal("desk", "KILL");
    }
    assert!(site.with_password("desk", "verify --unlock-as Val", PASSWORD).is_err());

    unlock(&mut site, "Amy");
    let log = site.json("desk", "erasures");
    let pending = log.as_array().unwrap().iter().find(|it| it["state"] == "ordered").unwrap();
    site.run("desk", &format!("erasures undo {} --yes", pending["id"].as_str().unwrap()));
    site.shows("desk", &format!("read {}", pending["entries"][0]["entry"].as_str().unwrap()), &["small brown dog"]);
}

#[test]
fn its_drive_restores_it_and_is_taken_whole_at_another_shelter() {
    let mut site = upgraded();
    site.serve("far");
    site.run("far", "drive take usb");
    assert_shows_records_and_erasures(&site, "far");

    floodline_store::erase(site.folder("desk").path()).unwrap();
    unlock(&mut site, "Amy");
    site.with_password("desk", "drive take usb --unlock-as Amy", PASSWORD).unwrap();
    assert_shows_records_and_erasures(&site, "desk");
    assert_has_staff_and_tray(&site);
}

#[test]
fn its_archives_its_fleet_key_and_its_ruling_still_end_the_operation() {
    let site = upgraded();
    let end = |archive: &str| {
        let mut command = site.command("", &format!("fleet end {archive} --yes --out again.ended"));
        command.env("FLOODLINE_PASSPHRASE", PASSWORD);
        site.typing(command, PASSWORD)
    };
    assert!(end("undecided.age").unwrap_err().contains("awaits a decision"));
    end("decided.age").unwrap();
    let [old, new] = ["operation.ended", "again.ended"].map(|name| fs::read(site.path(name)).unwrap());
    assert!(new.starts_with(&old[..old.len() - 32]), "that release cannot read the new ruling");
    site.run("far", "destroy-key --ended operation.ended --yes");
}
