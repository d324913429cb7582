//! A USB drive as a carrier and as a backup.

use std::fs;

use floodline_client::Client;
use floodline_node::{Bookmark, Consignment, Loaded, Source, Unloaded};

use crate::site::{Site, until};

const PROSE: &str = "Walking towards the school with her daughter and a blue rucksack; both unhurt.";

fn with_drive(devices: &[&str]) -> Site {
    let site = Site::with(devices);
    fs::create_dir(site.path("usb")).unwrap();
    site
}

#[test]
fn a_drive_carries_between_shelters_and_is_safe_to_repeat() {
    let mut site = with_drive(&["north,shelter,North", "south,shelter,South", "east,shelter,East"]);
    ["north", "south", "east"].into_iter().for_each(|shelter| site.serve(shelter));
    site.refuses("south", "drive take usb", "nothing of Floodline's");
    site.refuses("south", "drive take elsewhere", "plug the drive in");
    let record = site.write("north", &format!("sighting 'Ana Ruiz' --text '{PROSE}'"));
    site.run("north", "drive fill usb");
    let first_box = fs::read(site.path("usb/floodline-drive/000001.box")).unwrap();
    assert!(!first_box.windows(4).any(|window| window == b"Ruiz" || window == b"ruck"));

    assert!(site.json("south", "drive take usb")["new"] != 0);
    assert!(site.json("south", "drive take usb")["new"] == 0);
    until("she is found", || site.finds("south", "Ana Ruiz"));
    site.write("south", &format!("edit {record} --set status=reunited"));
    site.run("south", "drive fill usb");
    assert!(site.json("south", "drive fill usb")["added_bytes"] == 0);

    site.run("east", "drive take usb");
    until("the third shelter has both", || site.run("east", &format!("read {record}")).contains("reunited"));
    site.shows("east", &format!("read {record}"), &[PROSE]);
}

#[test]
fn a_wiped_shelter_is_restored_from_its_drive_and_cannot_harm_it_first() {
    let mut site = with_drive(&["north,shelter,North"]);
    site.serve("north");
    let record = site.write("north", &format!("sighting 'Ana Ruiz' --text '{PROSE}'"));
    site.run("north", "drive fill usb");
    site.signal("north", "KILL");
    floodline_store::erase(site.folder("north").path()).unwrap();
    site.serve("north");
    site.refuses("north", &format!("read {record}"), "catching up");

    site.run("north", "drive fill usb");
    site.run("north", "drive take usb");
    until("it has caught up", || site.finds("north", "Ana Ruiz"));
    site.shows("north", &format!("read {record}"), &[PROSE]);
    assert_ne!(site.write("north", "sighting 'Bo Chen'"), record);
}

#[test]
fn a_damaged_drive_gives_what_is_sound_and_is_mended_by_filling_it_again() {
    let mut site = with_drive(&["north,shelter,North", "south,shelter,South"]);
    ["north", "south"].into_iter().for_each(|shelter| site.serve(shelter));
    let names = ["Ana Ruiz", "Bo Chen", "Ife Okafor"];
    for name in names {
        site.write("north", &format!("sighting '{name}'"));
        site.run("north", "drive fill usb");
    }
    let second = site.path("usb/floodline-drive/000002.box");
    let mut bytes = fs::read(&second).unwrap();
    bytes[100] ^= 1;
    fs::write(&second, bytes).unwrap();

    site.refuses("south", "drive take usb", "the drive is damaged");
    until("what came before the damage is found", || site.finds("south", names[0]));
    assert!(!site.finds("south", names[2]), "it is shown ahead of what it depends on");
    assert!(site.json("north", "drive fill usb")["damaged_files"] == 1);
    site.run("south", "drive take usb");
    until("all are found", || names.iter().all(|name| site.finds("south", name)));
}

/// Any member of the fleet has the key to a drive, so the encryption is no guard against this.
#[test]
fn freight_that_has_been_altered_is_refused() {
    let mut site = with_drive(&["north,shelter,North", "south,shelter,South"]);
    let [north, south] = ["north", "south"].map(|shelter| {
        site.serve(shelter);
        let url = format!("http://{}", site.addresses(shelter).api.unwrap());
        Client::new(&url, &site.folder(shelter).token().unwrap())
    });
    let record = site.write("north", &format!("sighting 'Ana Ruiz' --text '{PROSE}'"));
    until("it has its place in the log", || site.json("north", "status")["entries"] == 1);
    let Loaded { freight, .. } = north.post_packed("/v1/freight/load", &Bookmark::default()).unwrap();
    let unload = |pieces: &[Vec<u8>]| {
        let freight = postcard::from_bytes(&postcard::to_stdvec(pieces).unwrap()).unwrap();
        let consignment = Consignment { freight, source: Source::Trusted, after_segments: true, last_box: [0; 16] };
        south.post_packed::<Unloaded>("/v1/freight/unload", &consignment).unwrap()
    };
    let flipped = |piece: &[u8], at: usize| [&piece[..at], &[piece[at] ^ 0x10], &piece[at + 1..]].concat();
    for piece in freight.iter().map(|piece| piece.bytes()) {
        // From the end, because a flip in a compression header may leave the contents as they were. It is then
        // rightly taken, and later ones are not looked at.
        let altered: Vec<_> = (0..piece.len()).rev().map(|at| flipped(piece, at)).collect();
        assert!(unload(&altered).refused as usize > altered.len() / 4);
        unload(&[piece.to_vec()]);
    }
    let [there, here] = ["north", "south"].map(|shelter| site.json(shelter, &format!("read {record}")));
    assert!(here["availability"] == "whole" && here["fields"] == there["fields"], "{here}");
    assert!(site.json("south", "status")["entries"] == 1);
}

#[test]
fn another_fleets_drive_is_left_alone() {
    let mut site = with_drive(&["north,shelter,North"]);
    site.run("", "fleet create Another --fleet another.key");
    site.run("", "enrol stranger --role shelter --camp North --fleet another.key");
    site.configure("stranger", "discovery = false");
    ["north", "stranger"].into_iter().for_each(|shelter| site.serve(shelter));
    site.write("north", "sighting 'Ana Ruiz'");
    site.run("north", "drive fill usb");
    site.refuses("stranger", "drive take usb", "another fleet");
    site.refuses("stranger", "drive fill usb", "another fleet");
}

#[test]
fn two_drives_are_taken_whole_however_a_copy_has_merged_and_renamed_them() {
    let renamings: [fn(&str) -> String; 6] = [
        |name| format!("floodline-drive/{}", name.replace("-list", "-list (2)").replace(".box", " (2).box")),
        |name| format!("floodline-drive/Copy of {name}"),
        |name| format!("floodline-drive/FILE{}.CHK", name.replace("00000", "").replace(['.', '-'], "")),
        |name| format!("FLOODLINE-DRIVE/{}", name.to_uppercase()),
        |name| format!("floodline-drive (2)/{name}"),
        |name| format!("floodline-drive/floodline-drive/{name}"),
    ];
    let mut site = with_drive(&["north,shelter,North", "south,shelter,South", "east,shelter,East"]);
    ["north", "south", "east"].into_iter().for_each(|shelter| site.serve(shelter));
    for (round, rename) in renamings.into_iter().enumerate() {
        let records = ["north", "south"].map(|shelter| {
            fs::create_dir(site.path(&format!("{shelter}{round}"))).unwrap();
            let record = site.write(shelter, &format!("sighting 'Ana Ruiz' --text '{PROSE}'"));
            site.run(shelter, &format!("drive fill {shelter}{round}"));
            record
        });
        for file in fs::read_dir(site.path(&format!("south{round}/floodline-drive"))).unwrap().map(Result::unwrap) {
            let copy = site.path(&format!("north{round}")).join(rename(file.file_name().to_str().unwrap()));
            fs::create_dir_all(copy.parent().unwrap()).unwrap();
            fs::copy(file.path(), copy).unwrap();
        }
        fs::write(site.path(&format!("north{round}/floodline-drive/._000001.box")), "A Mac leaves these").unwrap();
        site.run("east", &format!("drive take north{round}"));
        let is_whole = |record| site.attempt("east", &format!("read {record}")).is_ok_and(|it| it.contains(PROSE));
        until("it has both", || records.iter().all(is_whole));
    }
}
