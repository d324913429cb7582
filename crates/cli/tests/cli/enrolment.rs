//! The coordinator's commands, and volunteers joining at a shelter.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::site::{Site, radio, until};

#[test]
fn a_file_with_mistakes_enrols_nobody_and_names_each_line() {
    let site = Site::with(&["desk,shelter,North"]);
    let rows =
        "Name,Role,Camp\ngood,handheld,North\nDESK,handheld,\nx,boat,\n../up,truck,\ny,shelter,\nz,handheld,north\n";
    fs::write(site.path("more.csv"), rows).unwrap();
    let complaint = site.attempt("", "enrol --csv more.csv").unwrap_err();
    assert!(
        (3..=7).all(|line| complaint.contains(&format!("line {line}:"))) && !complaint.contains("line 2"),
        "{complaint}"
    );
    site.shows("", "fleet list", &["1 device\n"]);
    site.refuses("", "fleet create Again", "already exists");
    site.refuses("", "enrol phone --fleet missing.key", "fleet create");
}

#[test]
fn keys_are_readable_only_by_their_owner_even_after_a_careless_copy() {
    let mut site = Site::with(&["desk,shelter,North"]);
    let others_may = |site: &Site, file| site.path(file).metadata().unwrap().permissions().mode() & 0o077 != 0;
    assert!(!others_may(&site, "fleet.key") && !others_may(&site, "devices/desk/device.key"));
    fs::write(site.path("devices/desk/token"), "copied-with-the-folder").unwrap();
    for file in ["devices/desk/device.key", "devices/desk/token"] {
        fs::set_permissions(site.path(file), fs::Permissions::from_mode(0o644)).unwrap();
    }
    site.serve("desk");
    assert!(
        ["devices/desk/device.key", "devices/desk/token", "devices/desk/store.db"]
            .iter()
            .all(|file| !others_may(&site, file))
    );
}

#[test]
fn a_code_admits_one_volunteer_once() {
    let mut site = Site::with(&["desk,shelter,North", "phone,handheld,North"]);
    site.tune(&["desk", "ana", "late"], radio());
    site.serve("desk");
    site.refuses("desk", "invite", "floodline delegate");
    site.refuses("", "delegate phone", "shelters");
    site.run("", "delegate desk");
    site.refuses("late", "join 0000-0000-0000 --name Late", "no shelter here is giving out codes");

    let invite = |line| site.json("desk", line)["code"].as_str().unwrap().to_owned();
    let (code, brief) = (invite("invite"), invite("invite --lasts 1s"));
    let brief_ends = std::time::Instant::now() + std::time::Duration::from_secs(1);
    site.refuses("late", "join 0000-0000-0000 --name Late", "no shelter here knows that code");
    site.refuses("phone", &format!("join {code} --name Ana"), "already belongs to a device");
    site.shows("ana", &format!("join {} --name Ana", code.to_lowercase()), &["Joined Valley"]);
    let at = site.addresses("desk").links.unwrap();
    site.refuses("late", &format!("join {code} --name Late --at {at}"), "already been used");
    until("the brief code's second is up", || std::time::Instant::now() > brief_ends);
    site.refuses("late", &format!("join {brief} --name Late"), "expired");

    // Her phone has made no key agreement for each device of the fleet.
    let fleet_bytes = |device: &str| std::fs::metadata(site.path(&format!("devices/{device}/fleet"))).unwrap().len();
    assert!(fleet_bytes("ana") + 2 * 32 <= fleet_bytes("desk"));
    site.serve("ana");
    site.write("ana", "sighting 'Bo Chen'");
    until("the shelter has her sighting", || site.finds("desk", "Bo Chen"));
}

#[test]
fn revoking_a_shelter_shuts_out_the_volunteers_that_it_enrols() {
    let mut site = Site::with(&["north,shelter,North", "stolen,shelter,South"]);
    site.run("", "delegate stolen");
    site.tune(&["north", "accomplice"], radio());
    site.serve("north");
    site.serve("stolen");
    site.run("north", "revoke stolen --yes");
    let code = site.json("stolen", "invite")["code"].as_str().unwrap().to_owned();
    site.run("accomplice", &format!("join {code} --name Accomplice --at {}", site.addresses("stolen").links.unwrap()));

    site.write("north", "sighting 'Ana Ruiz'");
    site.serve("accomplice");
    until("the shelter has turned it away", || site.log("north").contains("revoked"));
    assert!(!site.finds("accomplice", "Ana Ruiz"));
}

#[test]
fn a_device_that_is_enrolled_later_is_accepted_by_those_that_never_heard_of_it() {
    let mut site = Site::with(&["north,shelter,North"]);
    site.enrol_late_shelter("east", "East");
    site.run("", "enrol phone --camp East");
    site.tune(&["east", "phone"], radio());
    site.serve("east");
    site.serve("phone");
    site.write("phone", "sighting 'Ana Ruiz'");
    until("its own camp has it", || site.finds("east", "Ana Ruiz"));
    site.configure("north", &format!("discovery = false\npeers = ['{}']", site.addresses("east").links.unwrap()));
    site.serve("north");
    until("the far camp has it", || site.finds("north", "Ana Ruiz"));
}

/// Each device's name and camp in a new fleet that is enrolled from this file, or else the complaint.
fn enrol_from(text: &str) -> Result<Vec<String>, String> {
    let site = Site::with(&["unused,truck,"]);
    std::fs::write(site.path("list"), text).unwrap();
    site.run("", "fleet create Another --fleet other.key");
    site.attempt("", "enrol --csv list --fleet other.key")?;
    let devices = site.json("", "fleet list --fleet other.key");
    let text_of = |value: &serde_json::Value| value.as_str().unwrap().to_owned();
    Ok(devices.as_array().unwrap().iter().map(|it| text_of(&it["name"]) + " of " + &text_of(&it["camp"])).collect())
}

#[test]
fn a_list_of_devices_means_the_same_however_a_spreadsheet_saves_it() {
    let plain = "name,role,camp\ndesk,shelter,North Bank\nphone,handheld,North Bank\n";
    for saved in [
        plain.to_owned(),
        plain.replace(',', ";"),
        plain.replacen('\n', "\n#meta+name,#meta+role,#loc+camp\n", 1),
        plain.replace(',', "\t"),
        format!("\u{feff}{},,\r\n", plain.replace('\n', "\r\n")),
        format!("Our devices,,\n{}", plain.replace("name", "Device name")),
        plain.replacen("North Bank", "North\u{a0}Bank", 1),
    ] {
        assert_eq!(enrol_from(&saved).unwrap(), ["desk of North Bank", "phone of North Bank"], "{saved:?}");
    }
}

#[test]
fn a_row_that_could_be_misread_is_refused_by_its_own_line() {
    for (row, cause) in [("desk,shelter,School, east", "more cells"), ("phone,mobile,North", "a role is")] {
        let complaint = enrol_from(&format!("name,role,camp\r\none,handheld,North\r\n{row}\r\n")).unwrap_err();
        assert!(complaint.contains("line 3:") && complaint.contains(cause), "{complaint}");
    }
}

#[test]
fn a_column_of_capacities_is_used_or_asked_about_and_never_passed_over() {
    let site = Site::with(&["unused,truck,"]);
    std::fs::write(site.path("list"), "name,role,Capacity (MB)\nphone,handheld,16\n").unwrap();
    site.refuses("", "enrol --csv list", "Capacity (MB)");
    std::fs::write(site.path("list"), "name,role,Disk capacity\nphone,handheld,16 MB\n").unwrap();
    site.run("", "enrol --csv list");
    assert_eq!(site.folder("phone").config().unwrap().capacity, Some(bytesize::ByteSize::mb(16)));
}

#[test]
fn a_list_that_could_mean_two_things_enrols_nobody() {
    for (list, cause) in [
        ("name,role,camp\nt1,truck,N/A\n", "would become a camp"),
        ("name,role,location\nphone,handheld,North\n", "could be the camp"),
        ("Name,Device,Role,Camp\nAna Ruiz,phone-1,handheld,North\n", "not clear which column"),
        ("name,role,camp,capacity\nphone,handheld,North,1.500 MB\n", "thousands or decimals"),
    ] {
        let complaint = enrol_from(list).unwrap_err();
        assert!(complaint.contains(cause), "{complaint}");
    }
}
