//! Shelters that are joined by a thin link, over TCP or over pseudo-terminals that stand in for radio modems.

use std::fs::File;
use std::io::{Read, Write};
use std::time::Duration;

use nix::sys::termios::{SetArg, cfmakeraw, tcgetattr, tcsetattr};

use crate::site::{Site, until};

const BITS_PER_S: u32 = 38_400;

fn two_shelters() -> Site {
    Site::with(&["north,shelter,North", "south,shelter,South"])
}

fn exchange_sightings(site: &Site, from_north: &str, from_south: &str) {
    site.write("north", &format!("sighting '{from_north}'"));
    site.write("south", &format!("sighting '{from_south}'"));
    until("each has the other's news", || site.finds("south", from_north) && site.finds("north", from_south));
}

/// Carries bytes in packets of up to 32. Of every 20 packets, it loses one and corrupts another.
fn relay_badly(mut from: File, mut to: File) {
    let mut packet = [0; 32];
    for count in 0.. {
        let Ok(length @ 1..) = from.read(&mut packet) else { return };
        std::thread::sleep(Duration::from_secs(8 * length as u64) / BITS_PER_S);
        packet[length / 2] ^= u8::from(count % 20 == 13);
        if count % 20 != 3 && to.write_all(&packet[..length]).is_err() {
            return;
        }
    }
}

#[test]
fn sightings_cross_a_thin_link_over_tcp_that_one_end_lists() {
    let mut site = two_shelters();
    site.serve("south");
    let peer = site.addresses("south").links.unwrap();
    let link = format!("{{ peer = '{peer}', bits_per_s = {BITS_PER_S}, daily_budget = '200 MB' }}");
    site.configure("north", &format!("discovery = false\nthin_links = [{link}]"));
    site.serve("north");
    exchange_sightings(&site, "Ana Ruiz", "Bo Chen");
}

#[test]
fn sightings_cross_a_serial_line_that_loses_and_corrupts_bytes_even_after_a_crash() {
    let mut site = two_shelters();
    let [(north, _north_line), (south, _south_line)] = ["north", "south"].map(|shelter| {
        let terminal = nix::pty::openpty(None, None).unwrap();
        let mut modes = tcgetattr(&terminal.slave).unwrap();
        cfmakeraw(&mut modes);
        tcsetattr(&terminal.slave, SetArg::TCSANOW, &modes).unwrap();
        let path = nix::unistd::ttyname(&terminal.slave).unwrap();
        let link = format!("{{ serial = {path:?}, bits_per_s = {BITS_PER_S} }}");
        site.configure(shelter, &format!("discovery = false\nthin_links = [{link}]"));
        site.serve(shelter);
        (File::from(terminal.master), terminal.slave)
    });
    for (from, to) in [(north.try_clone().unwrap(), south.try_clone().unwrap()), (south, north)] {
        std::thread::spawn(move || relay_badly(from, to));
    }
    exchange_sightings(&site, "Ana Ruiz", "Bo Chen");
    site.signal("south", "KILL");
    site.serve("south");
    exchange_sightings(&site, "Dmitri Volkov", "Efua Mensah");
}

#[test]
fn a_thin_link_that_cannot_work_is_refused_at_the_start() {
    let site = Site::with(&["desk,shelter,North", "phone,handheld,North"]);
    for (device, keys, words) in [
        ("desk", "bits_per_s = 300", "either `peer` or `serial`"),
        ("desk", "serial = 'modem'", "bits_per_s"),
        ("desk", "serial = 'modem', bits_per_s = 0", "at least 50"),
        ("desk", "serial = 'modem', bits_per_s = 300, daily_budget = '1 kB'", "at least 108 kB"),
        ("desk", "peer = 'localhost', bits_per_s = 300", "localhost:7351"),
        ("phone", "serial = 'modem', bits_per_s = 300", "only a shelter"),
    ] {
        site.configure(device, &format!("discovery = false\nthin_links = [{{ {keys} }}]"));
        site.refuses(device, "serve", words);
    }
}
