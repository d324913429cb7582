//! Reading and signing in need no free space.
#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::process::Command;

use crate::site::{Site, in_own_network, until};
use crate::store::{limit_files, serve_limited};
use crate::strangers::{AMY, add_amy, browse, is_staff, sign_in};

/// A full XFS drive refuses even an empty file, as this one does once it has no inodes left.
#[test]
fn a_drive_that_takes_no_new_file_still_answers_reads() {
    if !in_own_network("") {
        return;
    }
    let mut site = Site::with(&["desk,shelter,North"]);
    let script = "mv devices/desk aside; mkdir devices/desk
        mount -t tmpfs -o nr_inodes=64,mode=700 tmpfs devices/desk; cp -p aside/* devices/desk";
    assert!(Command::new("sh").args(["-ec", script]).current_dir(site.path("")).status().unwrap().success());
    let pid = serve_limited(&mut site, "desk", "unlimited");
    let record = site.write("desk", "sighting 'Ana Ruiz'");
    let fillers = (0..).map_while(|number| File::create(site.path(&format!("devices/desk/filler-{number}"))).ok());
    assert!(fillers.count() > 0);
    limit_files(&pid, 12_288);
    site.refuses("desk", "sighting 'Bo Chen'", "the disk is full");
    site.shows("desk", &format!("read {record}"), &["Ana Ruiz"]);
    assert!(site.finds("desk", "Ana Ruiz"));

    fs::remove_file(site.path("devices/desk/filler-0")).unwrap();
    limit_files(&pid, rlimit::INFINITY);
    until("it writes again", || site.attempt("desk", "sighting 'Ife Okoro'").is_ok());
    assert!(Command::new("umount").arg("-l").arg(site.path("devices/desk")).status().unwrap().success());
}

#[test]
fn staff_sign_in_and_out_on_a_full_drive() {
    let mut site = Site::with(&["desk,shelter,North"]);
    let pid = serve_limited(&mut site, "desk", "unlimited");
    let api = site.addresses("desk").api.unwrap();
    add_amy(&site);
    let earlier = sign_in(api, AMY).unwrap();
    limit_files(&pid, 12_288);
    let later = sign_in(api, AMY).expect("Amy signs in");
    site.refuses("desk", "sighting 'Bo Chen'", "the disk is full");
    assert_eq!(sign_in(api, "name=amy&password=low+ground"), None);
    browse(api, "POST /sign-out", &earlier, "");
    assert!(is_staff(api, &later) && !is_staff(api, &earlier));

    // Both are saved once there is room.
    limit_files(&pid, rlimit::INFINITY);
    until("it writes again", || site.attempt("desk", "sighting 'Ife Okoro'").is_ok());
    site.signal("desk", "KILL");
    site.serve("desk");
    let api = site.addresses("desk").api.unwrap();
    assert!(is_staff(api, &later) && !is_staff(api, &earlier));
    let log = site.run("desk", "access-log");
    assert!(log.matches("signed_in").count() == 2 && log.contains("wrong_password"), "{log}");
}

#[test]
fn a_sign_out_on_a_full_drive_outlasts_a_restart() {
    for sectors_after_the_restart in ["12", "unlimited"] {
        let mut site = Site::with(&["desk,shelter,North"]);
        let pid = serve_limited(&mut site, "desk", "unlimited");
        let api = site.addresses("desk").api.unwrap();
        add_amy(&site);
        let cookie = sign_in(api, AMY).unwrap();
        limit_files(&pid, 12_288);
        browse(api, "POST /sign-out", &cookie, "");
        site.signal("desk", "KILL");
        serve_limited(&mut site, "desk", sectors_after_the_restart);
        let api = site.addresses("desk").api.unwrap();
        assert!(is_staff(api, &sign_in(api, AMY).unwrap()) && !is_staff(api, &cookie));
    }
}
