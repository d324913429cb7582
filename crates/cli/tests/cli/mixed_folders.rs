//! A fleet is upgraded a device at a time, so a folder can have a key in clear beside a sealed fleet file.

use std::fs;
use std::path::Path;

use floodline_fleet::Fleet;
use floodline_node::stamped;

use crate::site::Site;
use crate::upgrades::copy_files;

/// The folders that release 0.2.0 left, of which none has been started since.
fn before_the_upgrade() -> Site {
    let release = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/format-14");
    let site = Site::with(&["other,handheld,North"]);
    for device in ["desk", "phone"] {
        copy_files(&release.join(device), &site.path(&format!("devices/{device}")));
        site.configure(device, "discovery = false");
    }
    site
}

/// `docs/troubleshooting.md` gives this remedy.
#[test]
fn a_damaged_fleet_file_is_replaced_by_that_of_a_device_that_was_upgraded_first() {
    let mut site = before_the_upgrade();
    site.serve("desk");
    site.signal("desk", "TERM");
    fs::copy(site.path("devices/desk/fleet"), site.path("devices/phone/fleet")).unwrap();
    site.serve("phone");
    assert!(site.finds("phone", "Ana Ruiz"));
}

#[test]
fn an_earlier_releases_key_is_put_back_in_a_folder_that_has_been_upgraded() {
    let mut site = before_the_upgrade();
    let [key, spare] = ["device.key", "spare.key"].map(|name| site.path("devices/desk").join(name));
    let old = fs::read(&key).unwrap();
    site.serve("desk");
    site.signal("desk", "TERM");
    fs::remove_file(spare).and_then(|()| fs::write(key, old)).unwrap();
    site.serve("desk");
    assert!(site.finds("desk", "Ana Ruiz"));
}

#[test]
fn a_new_shelter_is_made_known_to_an_earlier_releases_folder_in_a_form_that_it_reads() {
    let site = Site::with(&["north,shelter,North"]);
    let (path, enrolment) = (site.path("devices/north/fleet"), site.folder("north").enrolment().unwrap());
    stamped::write(&path, "fleet", &*enrolment.fleet).unwrap();
    stamped::write(&path.with_file_name("device.key"), "device key", &(enrolment.certificate, enrolment.secret))
        .unwrap();
    site.run("", "enrol east --role shelter --camp East");
    assert_eq!(stamped::read::<Fleet>(&path, "fleet").unwrap().members.len(), 2);
    site.shows("north", "verify", &["Sound"]);
}
