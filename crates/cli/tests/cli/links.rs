//! Reaching other devices on awkward networks, and saying why a link cannot be made.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::time::Duration;

use serde_json::json;

use crate::site::{Site, in_own_network, radio, until};

#[test]
fn status_names_a_peer_that_does_not_answer() {
    let (mut site, deaf) = (Site::with(&["desk,shelter,North"]), UdpSocket::bind("127.0.0.1:0").unwrap());
    let peer = deaf.local_addr().unwrap().to_string();
    site.configure("desk", &format!("discovery = false\npeers = ['{peer}']"));
    site.serve("desk");
    let expected = json!([{"peer": peer, "cause": "no_answer", "detail": null}]);
    until("it is named", || site.json("desk", "status")["failed_links"] == expected);
    site.shows("desk", "status", &[&format!("{peer}: nothing answers there")]);
}

#[test]
fn status_names_each_thin_link_while_it_is_down() {
    let mut site = Site::with(&["north,shelter,North", "south,shelter,South"]);
    site.configure("south", "discovery = false");
    site.serve("south");
    let south = site.addresses("south").links.unwrap().to_string();
    let links = format!("{{ peer = '{south}', bits_per_s = 64000 }}, {{ serial = 'no-modem', bits_per_s = 1200 }}");
    site.configure("north", &format!("discovery = false\nthin_links = [{links}]"));
    site.serve("north");
    let down = |site: &Site| {
        let status = site.json("north", "status");
        Vec::from_iter(status["failed_links"].as_array().unwrap().iter().map(|link| link["peer"].clone()))
    };
    until("one link is up", || site.is_linked("north", "south") && down(&site) == ["no-modem"]);
    site.shows("north", "status", &["no-modem: this thin link is down"]);
    site.signal("south", "TERM");
    until("both are down", || down(&site) == [&south, "no-modem"]);
}

#[test]
fn a_peer_is_reached_by_an_address_that_it_would_not_answer_from() {
    if !in_own_network("true") {
        return;
    }
    let mut site = Site::with(&["north,shelter,North", "base,shelter,Base"]);
    site.configure("base", "discovery = false");
    site.serve_by("base", site.command("base", "serve --links [::]:7351"));
    // A peer that does not answer at all shows when the other would have been reported.
    site.configure("north", "discovery = false\npeers = ['127.0.0.2:7351', '127.0.0.2:9']");
    site.serve("north");
    let expected = json!([{"peer": "127.0.0.2:9", "cause": "no_answer", "detail": null}]);
    until("only the deaf peer is named", || site.json("north", "status")["failed_links"] == expected);
}

/// Starts a camp's hub, and then a second laptop that joins it.
fn serve_as_member(site: &mut Site, [hub, member]: [&str; 2], port: u16, settings: &str) {
    let radio = format!("discovery_port = {}", radio());
    site.configure(hub, &radio);
    site.serve(hub);
    until("it is the hub", || site.json(hub, "status")["duty"] == "hub");
    site.configure(member, &format!("{radio}\n{settings}"));
    site.serve_by(member, site.command(member, &format!("serve --links 127.0.0.1:{port}")));
    until("it has joined", || site.is_linked(hub, member) && site.json(member, "status")["duty"] != "hub");
}

#[test]
fn a_member_that_cannot_be_dialled_links_its_hub_to_the_peer_that_it_lists() {
    // As behind NAT, no connection reaches the laptop that lists the peer.
    let nat = "ip rule add priority 10 ipproto tcp dport 7361 prohibit
        ip rule add priority 20 lookup local; ip rule del priority 0";
    if !in_own_network(nat) {
        return;
    }
    for is_hub in [true, false] {
        let devices = ["north,shelter,North", "dish,shelter,North", "south,shelter,South", "base,shelter,South"];
        let mut site = Site::with(&devices);
        serve_as_member(&mut site, ["north", "dish"], 7361, "peers = ['127.0.0.1:7362']");
        // More than a relayed link may send without an acknowledgement.
        let text =
            |seed: u32| String::from_iter((0..900).map(|n| blake3::hash(format!("{seed} {n}").as_bytes()).to_string()));
        let records =
            Vec::from_iter((0..12).map(|n| site.write("north", &format!("sighting Ana --set text={}", text(n)))));
        if is_hub {
            site.configure("base", "discovery = false");
            site.serve_by("base", site.command("base", "serve --links 127.0.0.1:7362"));
        } else {
            serve_as_member(&mut site, ["south", "base"], 7362, "");
        }
        for record in records {
            let read = || site.attempt("base", &format!("--json read {record}"));
            until("it has crossed", || read().is_ok_and(|reading| reading.contains("\"whole\"")));
        }
    }
}

#[test]
fn status_names_interfaces_that_the_device_does_not_have() {
    let mut site = Site::with(&["desk,shelter,North"]);
    let settings = format!("api = '127.0.0.1:0'\nlinks = '127.0.0.1:0'\ndiscovery_port = {}\n", radio());
    std::fs::write(site.path("devices/desk/floodline.toml"), settings + "interfaces = ['absent0']").unwrap();
    site.serve("desk");
    site.shows("desk", "status", &["absent0: no such network interface"]);
}

#[test]
fn status_says_that_the_device_is_on_no_network_until_it_joins_one() {
    if !in_own_network("ip link add wlan0 type veth peer name router") {
        return;
    }
    let mut site = Site::with(&["desk,shelter,North"]);
    std::fs::write(site.path("devices/desk/floodline.toml"), "").unwrap();
    site.serve("desk");
    until("discovery has failed", || site.run("desk", "status").contains("this device: it is on no local network"));
    let joining = "ip link set router up && ip link set wlan0 up && ip address add 10.0.0.1/24 dev wlan0";
    assert!(std::process::Command::new("sh").args(["-c", joining]).status().unwrap().success());
    until("the failure is gone", || site.json("desk", "status")["failed_links"] == json!([]));
}

#[test]
fn a_peer_in_brackets_with_an_interfaces_name_is_reached() {
    if !in_own_network("ip address add fe80::9/64 dev lo nodad") {
        return;
    }
    let mut site = Site::with(&["desk,shelter,North", "phone,handheld,North"]);
    site.serve_by("desk", site.command("desk", "serve --links [::]:7351"));
    site.configure("phone", "discovery = false\npeers = ['[fe80::9%lo]:7351']");
    site.serve_by("phone", site.command("phone", "serve --links [::]:0"));
    until("they are linked", || site.is_linked("desk", "phone"));
    assert_eq!(site.json("phone", "status")["failed_links"], json!([]));
}

#[test]
fn announcements_go_to_an_address_that_every_netmask_accepts() {
    let wifi = "ip link add wlan0 type veth peer name far; ip address add 192.168.1.10/16 dev wlan0
        ip link set far up; ip link set wlan0 up";
    if !in_own_network(wifi) {
        return;
    }
    let mut site = Site::with(&["desk,shelter,North"]);
    std::fs::write(site.path("devices/desk/floodline.toml"), "interfaces = ['wlan0']").unwrap();
    let listener = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::DGRAM, None).unwrap();
    listener.set_reuse_port(true).unwrap();
    listener.bind(&std::net::SocketAddr::from(([255; 4], 7352)).into()).unwrap();
    listener.set_read_timeout(Some(Duration::from_secs(90))).unwrap();
    site.serve("desk");
    let (_, sender) = UdpSocket::from(listener).recv_from(&mut [0; 512]).unwrap();
    assert_eq!(sender.to_string(), "192.168.1.10:7351");
}

/// A socket that is closed with unread input is reset, which cuts a long reply short.
#[test]
fn a_request_is_read_whole_before_it_is_answered_even_if_its_body_is_not_needed() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve("desk");
    let (api, token) = (site.addresses("desk").api.unwrap(), site.folder("desk").token().unwrap());
    for route in ["roll/devices", "roll/rulings", "freight/readers", "marks/accept"] {
        let mut stream = BufReader::new(TcpStream::connect(api).unwrap());
        let headers = "Expect: 100-continue\r\nConnection: close\r\nContent-Length: 4";
        let head =
            format!("POST /v1/{route} HTTP/1.1\r\nHost: {api}\r\nAuthorization: Bearer {token}\r\n{headers}\r\n\r\n");
        stream.get_mut().write_all(head.as_bytes()).unwrap();
        let mut first_line = String::new();
        stream.read_line(&mut first_line).unwrap();
        assert_eq!(first_line.trim(), "HTTP/1.1 100 Continue", "{route}");

        stream.get_mut().write_all(b"null").unwrap();
        let mut rest = Vec::new();
        stream.read_to_end(&mut rest).unwrap();
        assert!(String::from_utf8_lossy(&rest).contains("HTTP/1.1 200"), "{route}");
    }
}

#[test]
fn a_headquarters_is_given_bodies_that_are_lasting_without_it_only_if_it_asks() {
    let mut site =
        Site::with(&["north,shelter,North", "south,shelter,South", "east,shelter,East", "base,shelter,Base"]);
    site.serve("north");
    let settings = format!("discovery = false\npeers = ['{}']", site.addresses("north").links.unwrap());
    ["south", "east", "base"].into_iter().for_each(|shelter| site.configure(shelter, &settings));
    site.serve("south");
    site.serve("east");
    let notes = "She was seen at the bridge with her two sons. ".repeat(10);
    let record = site.write("north", &format!("sighting 'Ana Ruiz' --text '{notes}'"));
    site.run("north", &format!("stage {record} --until lasting --wait 90"));
    let is_whole = |site: &Site| site.run("base", &format!("read {record} --json")).contains("her two sons");

    site.serve("base");
    until("it has the summary", || site.finds("base", "Ana Ruiz"));
    assert!(!is_whole(&site));
    site.signal("base", "TERM");
    site.configure("base", &format!("{settings}\nhold_everything = true"));
    site.serve("base");
    until("it has the body", || is_whole(&site));
}

/// Two devices share a network that silently drops any packet of over 1,460 bytes.
#[cfg(target_os = "linux")]
const NARROW_MESH: &str = r#"mount -t tmpfs mesh /run; ip netns add desk; ip netns add phone; n=0
    ip link add wlan0 netns desk type veth peer name wlan0 netns phone
    for device in desk phone; do
        n=$((n + 1)); nsenter --net=/run/netns/$device sh -ec "
            ip link set lo up; ip link set wlan0 gso_max_segs 1 up; ip address add 10.0.0.$n/24 brd + dev wlan0
            nft 'add table mesh; add chain mesh in { type filter hook input priority 0; }
                add rule mesh in iifname wlan0 meta length > 1460 drop'"
    done"#;

#[cfg(target_os = "linux")]
#[test]
fn a_long_sighting_crosses_a_camps_network_that_drops_large_packets() {
    if !crate::site::in_own_network(NARROW_MESH) {
        return;
    }
    let mut site = Site::with(&["desk,shelter,North", "phone,handheld,North"]);
    site.apart = vec!["desk", "phone"];
    for device in ["desk", "phone"] {
        std::fs::write(site.path(&format!("devices/{device}/floodline.toml")), "api = '127.0.0.1:0'").unwrap();
        site.serve(device);
    }
    let text = String::from_iter((1..600_u32).map(|n| format!("{:x} ", n.wrapping_pow(7))));
    site.write("phone", &format!("sighting 'Ana Ruiz' --text '{text}'"));
    until("it has crossed", || site.finds("desk", "Ana Ruiz"));
}
