//! Setting up a headquarters, and how the fleet comes to use it.

use std::fs;

use crate::ports::unused_address;
use crate::site::{Site, radio, until};

/// Enrols it as if the other devices had set out, and starts it.
fn found(site: &mut Site, name: &str) -> String {
    let address = unused_address();
    site.run("", &format!("enrol {name} --headquarters {address} --out late"));
    fs::rename(site.path("late").join(name), site.path("devices").join(name)).unwrap();
    listen_at(site, name, &address);
    address
}

fn listen_at(site: &mut Site, name: &str, address: &str) {
    let settings = format!("api = '127.0.0.1:0'\nlinks = '{address}'\ndiscovery = false");
    fs::write(site.path(&format!("devices/{name}/floodline.toml")), settings).unwrap();
    site.serve(name);
}

#[test]
fn the_address_spreads_from_one_device_and_a_lone_phone_then_uses_it() {
    let mut site = Site::with(&["north,shelter,North", "phone,handheld,North", "south,shelter,South"]);
    found(&mut site, "base");
    for shelter in ["north", "south"] {
        fs::copy(site.path("devices/base/districts"), site.path(&format!("devices/{shelter}/districts"))).unwrap();
    }
    site.tune(&["north", "phone"], radio());
    ["north", "phone", "south"].into_iter().for_each(|device| site.serve(device));
    site.write("phone", "sighting 'Grace Achebe'");
    until("it has crossed", || site.finds("south", "Grace Achebe"));

    site.signal("north", "TERM");
    let record = site.write("phone", &format!("sighting 'Ana Ruiz' --text '{}'", "She was at the bridge. ".repeat(20)));
    until("the phone has dialled", || site.finds("south", "Ana Ruiz"));
    site.shows("south", &format!("fetch {record} --wait 90"), &["at the bridge"]);
}

#[test]
fn a_headquarters_that_has_moved_is_found_and_its_silence_is_no_failure() {
    let mut site = Site::with(&["north,shelter,North"]);
    found(&mut site, "base");
    site.signal("base", "TERM");
    let address = unused_address();
    site.run("", &format!("fleet headquarters base {address} --to devices/north"));
    site.serve("north");
    site.write("north", "sighting 'Ana Ruiz'");
    assert_eq!(site.json("north", "status")["failed_links"], serde_json::json!([]));
    listen_at(&mut site, "base", &address);
    until("it has the sighting", || site.finds("base", "Ana Ruiz"));
}

#[test]
fn a_headquarters_needs_no_district_and_mistakes_change_nothing() {
    let site = Site::with(&["north,shelter,North", "south,shelter,South"]);
    site.refuses("", "enrol base --headquarters base.invalid", "base.example.org:7351");
    site.refuses("", "enrol North --headquarters base.invalid:7351", "pick another name");
    site.refuses("", "fleet headquarters north base.invalid:7351", "no headquarters is called");
    site.run("", "enrol base --headquarters base.invalid:7351");
    assert!(site.path("devices/south/districts").exists());
    fs::write(site.path("camps.csv"), "camp,district\nNorth,Hills\nSouth,Coast").unwrap();
    site.run("", "fleet divide camps.csv");
    site.run("", "enrol standby --headquarters standby.invalid:7351");
    site.run("", "enrol east --role shelter --camp East --district Coast");
    site.run("", "fleet headquarters base --withdraw");
    let map = floodline_node::Folder::read_map(&site.path("")).unwrap();
    let addresses = Vec::from_iter(map.headquarters().iter().flat_map(|(_, addresses)| addresses));
    assert!(map.is_divided() && addresses == ["standby.invalid:7351"], "{map:?}");
}
