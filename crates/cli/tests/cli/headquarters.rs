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

/// Each camp is a namespace behind a router of its own, which translates addresses and ports. Both camps have one private
/// address, to which the headquarters has no route.
#[cfg(target_os = "linux")]
const BEHIND_NAT: &str = r#"mount -t tmpfs nat /run; ip address add 192.0.2.1/32 dev lo; n=0
    for camp in north south; do
        n=$((n + 1)); ip netns add $camp; ip netns add $camp-router
        ip link add $camp up type veth peer name wan netns $camp-router; ip address add 198.51.$n.1/24 dev $camp
        nsenter --net=/run/netns/$camp-router sh -ec "
            ip link add lan up type veth peer name wlan0 netns $camp; ip address add 10.0.0.1/24 dev lan
            ip link set wan up; ip address add 198.51.$n.2/24 dev wan; ip route add default via 198.51.$n.1
            echo 1 > /proc/sys/net/ipv4/ip_forward
            nft 'add table nat; add chain nat out { type nat hook postrouting priority 100; }
                add rule nat out oifname wan masquerade fully-random'"
        nsenter --net=/run/netns/$camp sh -ec "
            ip link set lo up; ip link set wlan0 up; ip address add 10.0.0.2/24 dev wlan0; ip route add default via 10.0.0.1"
    done"#;

/// In a fleet of 40 shelters the routine seals are half an hour apart, so only the searches can bring these sightings.
#[cfg(target_os = "linux")]
#[test]
fn two_busy_shelters_behind_nat_find_and_open_each_others_sightings() {
    if !crate::site::in_own_network(BEHIND_NAT) {
        return;
    }
    let others = Vec::from_iter((0..38).map(|n| format!("desk-{n},shelter,Camp {n}")));
    let camps = ["north,shelter,North", "south,shelter,South"];
    let mut site = Site::with(&Vec::from_iter(camps.into_iter().chain(others.iter().map(String::as_str))));
    site.run("", "enrol base --headquarters 192.0.2.1:7351");
    listen_at(&mut site, "base", "192.0.2.1:7351");
    site.apart = vec!["north", "south"];
    ["north", "south"].into_iter().for_each(|camp| listen_at(&mut site, camp, "0.0.0.0:7351"));
    let names = ["Grace Achebe", "Ana Ruiz", "Moses Okello", "Tomas Lindqvist", "Priya Nair", "Chen Wei"];
    for (name, [here, there]) in names.into_iter().zip([["north", "south"], ["south", "north"]].into_iter().cycle()) {
        site.write(there, "sighting 'Luis Vega'");
        let began = std::time::Instant::now();
        let record = site.write(here, &format!("sighting '{name}' --text '{}'", "Seen at the bridge. ".repeat(20)));
        until("it has crossed", || site.finds(there, name));
        let found = began.elapsed();
        site.shows(there, &format!("fetch {record} --wait 90"), &["at the bridge"]);
        println!("{there} found {name} after {found:.1?}, and opened it after {:.1?}", began.elapsed());
    }
}
