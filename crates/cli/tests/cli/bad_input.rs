//! Each mistake and mishap gets an error that says what to do, and costs nothing that was acknowledged.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::process::Command;

use floodline_client::{Call, Client};

use crate::site::{Site, radio, until};

/// Text that does not compress.
fn noise(bytes: usize) -> String {
    (0..bytes / 32).map(|_| format!("{:032x}", u128::from_le_bytes(floodline_node::random()))).collect()
}

#[test]
fn bad_records_and_unknown_ids() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve("desk");
    site.refuses("desk", "read 12", "one looks like");
    site.shows("desk", "read 9-00000000-1", &["Unavailable here"]);
    site.refuses("desk", "stage 9-00000000-1", "ask the device that did");
    site.refuses("desk", &format!("sighting Ana --text {} --json", noise(100_000)), r#""error":"too_large""#);
    site.refuses("desk", "sighting Ana --set age:=old", "not JSON");
    let record = site.write("desk", "sighting Ana");
    site.refuses("desk", &format!("edit {record} --json"), r#""error":"invalid""#);
    site.refuses("desk", "status --token wrong", "the file `token`");
    site.refuses("desk", &format!("roster check-in {record} Bo"), "is a sighting, not a roster");
    site.refuses("desk", &format!("supply receive {record} 5"), "is a sighting, not a supply");
    site.refuses("desk", "import rosters devices", "is a folder");
    site.run("desk", &format!("status --url {}", site.addresses("desk").api.unwrap()));

    let client =
        Client::new(&format!("http://{}", site.addresses("desk").api.unwrap()), &site.folder("desk").token().unwrap());
    let oversized = format!(r#"{{"kind": "person", "fields": {{"name": "{}"}}}}"#, "a".repeat(530_000));
    for (method, path, body, error) in [
        ("POST", "/v1/records", "{", "invalid"),
        ("POST", "/v1/records", r#"{"kind": "boat", "fields": {}}"#, "invalid"),
        ("POST", "/v1/records", r#"{"kind": "person", "feilds": {}}"#, "invalid"),
        ("POST", "/v1/records", &"[".repeat(100_000), "invalid"),
        ("POST", "/v1/records", &oversized, "too_large"),
        ("GET", "/v1/records/nonsense", "", "invalid"),
        ("GET", "/v1/records?kind=person&limit=-1", "", "invalid"),
        ("DELETE", "/v1/records", "", "no_such_route"),
        ("GET", "/v1/boats", "", "no_such_route"),
        ("POST", "/v1/freight/unload", "\x05\x01", "invalid"),
    ] {
        let answer = client.call(Call { method, path: path.into(), body: body.into() }).unwrap();
        let answer: serde_json::Value = serde_json::from_slice(&answer).unwrap();
        assert!(answer["error"] == error && answer["message"].is_string(), "{method} {path} {body:.40}: {answer}");
    }
    site.shows("desk", &format!("read {record}"), &["Ana"]);
}

#[test]
fn bad_folders_settings_and_ports() {
    let mut site = Site::with(&["desk,shelter,North", "phone,handheld,North"]);
    site.refuses("nobody", "serve", "floodline enrol");
    site.serve("desk");
    site.refuses("desk", "serve", "is in use: stop the floodline");
    site.refuses("desk", "verify", "is in use");

    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    for key in ["api", "links"] {
        site.refuses("phone", &format!("serve --{key} {}", taken.local_addr().unwrap()), &format!("set `{key}`"));
    }
    for (lines, complaint) in
        [("discovry = false", "unknown field `discovry`"), ("peers = ['base']", "base:7351"), ("=", "line 5")]
    {
        site.configure("phone", lines);
        site.refuses("phone", "serve", complaint);
    }
    site.configure("phone", "discovery = false");
    let key = site.path("devices/phone/device.key");
    fs::write(&key, &fs::read(&key).unwrap()[..50]).unwrap();
    site.refuses("phone", "serve", "device.key is damaged");
    site.run("desk", "status");
}

#[test]
fn a_handheld_that_fills_up_refuses_writes_and_keeps_the_rest() {
    let mut site = Site::with(&["phone,handheld,North,2 MB"]);
    site.serve("phone");
    let (records, complaint) = write_until_refused(&site, "phone");
    assert!(complaint.contains("this device is full"), "{complaint}");
    let files = fs::read_dir(site.path("devices/phone")).unwrap();
    assert!(files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>() <= 2_000_000);
    site.signal("phone", "KILL");
    site.serve("phone");
    assert_all_whole(&site, "phone", &records);
}

/// A commit needs its old and its new pages at once, which a full disk cannot give to a whole outbox.
#[test]
fn a_full_handheld_whose_writes_all_settle_at_once_goes_on_answering() {
    let mut site = Site::with(&["phone,handheld,Marsh,3 MB", "n,shelter,North", "e,shelter,East", "s,shelter,South"]);
    site.tune(&["phone", "n", "e", "s"], radio());
    site.serve("phone");
    let (records, _) = write_until_refused(&site, "phone");
    ["n", "e", "s"].iter().for_each(|shelter| site.serve(shelter));
    until("they are all lasting", || site.json("phone", "status")["not_lasting"] == 0);
    assert_all_whole(&site, "phone", &records);
}

fn write_until_refused(site: &Site, device: &str) -> (Vec<String>, String) {
    let mut records = Vec::new();
    loop {
        match site.attempt(device, &format!("sighting Ana --text {} --json", noise(30_000))) {
            Ok(written) => records.push(written.split('"').nth(3).unwrap().to_owned()),
            Err(complaint) => break (records, complaint),
        }
        assert!(records.len() < 500, "it never fills");
    }
}

fn assert_all_whole(site: &Site, device: &str, records: &[String]) {
    assert!(records.len() > 5);
    for record in records {
        assert_eq!(site.json(device, &format!("read {record}"))["availability"], "whole");
    }
}

#[test]
fn a_drive_that_fills_up_below_the_cap_fails_writes_and_keeps_the_rest() {
    let mut site = Site::with(&["desk,shelter,North"]);
    // The limit on a file's size stands in for a full drive, which would take root to make.
    let mut limited = Command::new("sh");
    limited.args(["-c", "trap '' XFSZ; ulimit -f 4000; exec \"$0\" serve --data \"$1\"", &crate::site::program()]);
    limited.arg(site.path("devices/desk"));
    site.serve_by("desk", limited);
    let (records, complaint) = write_until_refused(&site, "desk");
    assert!(complaint.contains("the disk is full"), "{complaint}");
    assert!(site.signal("desk", "TERM").success());
    site.serve("desk");
    assert_all_whole(&site, "desk", &records);
}

#[test]
fn a_damaged_store_is_found_by_verify_and_repaired_by_serve() {
    let mut site = Site::with(&["phone,handheld,North"]);
    site.serve("phone");
    let texts = [(); 8].map(|()| noise(2000));
    let records = texts.each_ref().map(|text| site.write("phone", &format!("sighting Ana --text {text}")));
    site.signal("phone", "TERM");
    let path = site.path("devices/phone/store.db");
    let mut bytes = fs::read(&path).unwrap();
    bytes[30] ^= 1;
    fs::write(&path, bytes).unwrap();
    site.refuses("phone", "verify", "--repair");
    site.serve("phone");
    assert!(site.log("phone").contains("the store is repaired"));
    // It may say that it is catching up, but its first answer must be the whole truth.
    for (record, text) in records.iter().zip(&texts) {
        until("it has caught up", || match site.attempt("phone", &format!("read {record} --json")) {
            Ok(reading) => {
                assert!(reading.contains(r#""availability":"whole""#) && reading.contains(text), "{reading}");
                true
            }
            Err(complaint) => {
                assert!(complaint.contains("catching_up"), "{complaint}");
                false
            }
        });
    }
}

#[test]
fn garbled_stalling_and_foreign_peers_hold_nobody_up() {
    let mut site = Site::with(&["desk,shelter,North", "phone,handheld,North"]);
    site.run("", "fleet create Another --fleet another.key");
    site.run("", "enrol stranger --role shelter --camp North --fleet another.key");
    site.tune(&["desk", "phone", "stranger"], radio());
    site.serve("desk");
    site.serve("stranger");
    let links = site.addresses("desk").links.unwrap();
    let (older, newer) = (floodline_node::Wire::BASE.0 - 1, floodline_node::WIRE_VERSION + 1);
    for first in [1, older, newer, 0xe1] {
        let mut peer = TcpStream::connect(links).unwrap();
        let _ = peer.write_all(&[&[first], &[0x10, 0][..], noise(100_000).as_bytes()].concat());
        let _ = peer.read_to_end(&mut Vec::new());
        UdpSocket::bind("127.0.0.1:0").unwrap().send_to(noise(first as usize * 4).as_bytes(), links).unwrap();
    }
    let stall = |number: usize| {
        TcpStream::connect(links).and_then(|mut peer| peer.write_all(&[1][..number % 2]).map(|()| peer))
    };
    let _stalling: Vec<_> = (0..600).map(stall).collect();

    site.serve("phone");
    site.write("phone", "sighting 'Ana Ruiz'");
    until("the honest phone gets through", || site.finds("desk", "Ana Ruiz"));
    until("the log explains", || {
        ["another fleet", &format!("wire version {older}")].iter().all(|words| site.log("desk").contains(words))
    });
    assert!(!site.finds("stranger", "Ana Ruiz"));
}
