//! Giving out the app, inviting and ruling on phones, and using drives, all from the desk.

use std::fs;
use std::process::Command;

use floodline_node::Folder;

use crate::browser::Browser;
use crate::laptop::{Laptop, PASSWORD};
use crate::plain::agent;

#[test]
fn a_shelter_serves_only_the_listed_releases_and_only_while_they_match_their_checksums() {
    let mut shelter = Laptop::start();
    assert!(shelter.page("/invite").text().contains("name a folder of them"));
    let (folder, app) = (shelter.scratch.path().join("releases"), "floodline-9.9.9-android-arm64.apk");
    let contents: String = (0..100_000).map(|number| number.to_string()).collect();
    fs::create_dir(&folder).unwrap();
    [app, "unlisted"].iter().for_each(|name| fs::write(folder.join(name), &contents).unwrap());
    let sums =
        String::from_utf8(Command::new("sha256sum").arg(app).current_dir(&folder).output().unwrap().stdout).unwrap();
    fs::write(folder.join("SHA256SUMS"), &sums).unwrap();
    shelter.start_again_with(&format!("releases = '{}'", folder.display()));

    let public = |name: &str| {
        let mut response = agent().get(format!("{}/get{name}", shelter.url)).call().unwrap();
        (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
    };
    let (_, page) = public("");
    assert!(page.contains(&format!("/get/{app}")) && page.contains(&sums[..64]));
    assert!(page.contains("has never run on a real phone"));
    assert!(public(&format!("/{app}")) == (200, contents.clone()));
    assert_eq!(public("/SHA256SUMS"), (200, sums));
    assert_eq!(["/unlisted", "/..%2Ffleet.key"].map(|name| public(name).0), [404; 2]);

    fs::write(folder.join(app), &contents[..1000]).unwrap();
    assert_eq!(public(&format!("/{app}")).0, 503);
    assert!(public("").1.contains("does not match its checksum"));
}

#[test]
fn staff_invite_two_phones_and_revoke_one_and_declare_the_other_lost() {
    let shelter = Laptop::start();
    for page in ["devices", "devices/1", "invite", "drive"] {
        assert_eq!(agent().get(format!("{}/{page}", shelter.url)).call().unwrap().status(), 303, "{page}");
    }
    assert!(shelter.page("/invite").text().contains("may not enrol phones"));
    shelter.says(&["delegate", "desk"]);
    let desk = shelter.sign_in(Browser::laptop());
    desk.press_within("//nav", "Devices");
    desk.press("Invite");
    desk.fill(&[("Phones", "5"), ("Your own password", "a wrong guess")]);
    desk.press("Make a code");
    desk.sees("do not go together");
    desk.fill(&[("Your own password", PASSWORD)]);
    desk.press("Make a code");
    desk.sees("It admits 5 more phones");

    let link = desk.run("return document.querySelector('#invitations .qr').getAttribute('aria-label')");
    let at = Folder::open(shelter.folder()).unwrap().addresses().unwrap().links.unwrap().to_string();
    let join = |name| shelter.run(&["join", link.as_str().unwrap(), "--name", name, "--data", name, "--at", &at]);
    assert!(["Ife", "Bo"].map(join).iter().all(|output| output.status.success()));
    desk.sees("It admits 3 more phones");
    desk.sees("2 phones have joined");
    // The form's answer loads the page again, which would undo a visit to another page that came before it.
    desk.run("window.isOld = true");
    desk.press("End this invitation");
    crate::until("the page has loaded again", || desk.run("return !window.isOld") == true);
    crate::until("the code has gone", || !shelter.page("/invite").text().contains("It admits"));
    assert!(!join("Late").status.success());

    for (name, ruling, outcome) in [("Ife", "Revoke it", "has been revoked"), ("Bo", "Declare it", "declared lost")] {
        desk.go(&format!("{}/devices", shelter.url));
        desk.press(name);
        desk.press(ruling);
        desk.fill(&[("Your own password", PASSWORD)]);
        desk.press("Tell every device");
        desk.agree();
        desk.sees(outcome);
    }
    for (state, name) in [("revoked", "Ife"), ("lost", "Bo"), ("active", "desk")] {
        let listed = shelter.page(&format!("/devices?device_state={state}")).text();
        assert!(listed.contains("1 device") && listed.contains(name), "{listed}");
    }
}

#[test]
fn staff_fill_a_drive_at_one_desk_and_take_it_in_at_another() {
    let (north, south) = Laptop::two_camps();
    let drive = north.scratch.path().join("usb stick");
    north.report(&[("name", "Ana Ruiz")]);
    let transfer = |desk: &Browser, shelter: &Laptop, button: &str, outcome: &str| {
        desk.go(&format!("{}/drive", shelter.url));
        desk.fill(&[("The drive", drive.to_str().unwrap())]);
        desk.press(button);
        desk.sees(outcome);
    };
    let desk = north.sign_in(Browser::laptop());
    transfer(&desk, &north, "Fill the drive", "plug the drive in");
    fs::create_dir(&drive).unwrap();
    transfer(&desk, &north, "Fill the drive", "can be unplugged");

    let desk = south.sign_in(desk);
    transfer(&desk, &south, "Take in the drive", "Finished. Took in");
    assert!(south.lists_as_missing("Ana Ruiz"));
    fs::write(drive.join("floodline-drive/000001.box"), "rubbish").unwrap();
    transfer(&desk, &south, "Take in the drive", "the drive is damaged");
    desk.lacks("Finished.");
}

#[test]
fn a_phone_that_was_declared_lost_and_is_in_range_says_so_and_so_does_the_desk() {
    let (laptop, phone) = Laptop::with_phone();
    crate::until("the phone is in range", || laptop.page("/devices?name=phone").text().contains("In range"));
    assert!(!phone.says(&["status"]).contains("DECLARED LOST"));
    laptop.says(&["lost", "phone", "--yes"]);
    crate::until("the phone has heard", || phone.says(&["status"]).contains("DECLARED LOST"));
    crate::until("the desk says what to do", || laptop.page("/devices").text().contains("though declared lost"));
}
