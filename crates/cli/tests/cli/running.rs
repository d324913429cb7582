//! The running process outlasts trouble with its log, its interfaces and its name server.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};

use crate::site::{Site, in_own_network, radio, until};

/// Has the device log that it dropped a peer, and waits until it has hung up.
fn send_garbage(links: SocketAddr) {
    let mut stream = TcpStream::connect(links).unwrap();
    stream.set_read_timeout(Some(std::time::Duration::from_secs(90))).unwrap();
    stream.write_all(&[0x55; 64]).unwrap();
    let ended = stream.read_to_end(&mut Vec::new());
    assert!(!ended.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock), "the device has hung");
}

fn assert_works_with_log(log: impl Into<Stdio>) {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve_logging_to("desk", "serve", log);
    send_garbage(site.addresses("desk").links.unwrap());
    site.write("desk", "sighting 'Ana Ruiz'");
    assert!(site.finds("desk", "Ana Ruiz") && site.signal("desk", "TERM").success());
}

#[test]
fn a_log_on_a_full_drive_stops_nothing() {
    assert_works_with_log(File::options().write(true).open("/dev/full").unwrap());
}

#[test]
fn a_closed_log_stops_nothing() {
    assert_works_with_log(std::io::pipe().unwrap().1);
}

#[test]
fn a_log_that_nobody_reads_stops_nothing() {
    let (mut log, _unread) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(&[0]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    assert_works_with_log(std::os::fd::OwnedFd::from(log));
}

#[test]
fn a_stranger_cannot_fill_the_log() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve("desk");
    let began = std::time::Instant::now();
    (0..400).for_each(|_| send_garbage(site.addresses("desk").links.unwrap()));
    assert!(site.signal("desk", "TERM").success());
    let (lines, minutes) = (site.log("desk").matches("dropped a peer").count(), began.elapsed().as_secs() / 60 + 1);
    assert!((1..=60 * minutes).contains(&(lines as u64)), "{lines} lines");
    assert!(site.log("desk").contains("stopped"));
}

#[test]
fn a_fixed_peer_is_kept_while_its_beacon_is_late() {
    let mut site = Site::with(&["desk,shelter,North", "phone,handheld,North"]);
    site.serve("desk");
    site.configure("phone", &format!("discovery = false\npeers = ['{}']", site.addresses("desk").links.unwrap()));
    site.serve("phone");
    until("the desk answers", || site.json("phone", "search Ana")["coverage"]["scope"] == "all_arrived");
    site.notify("desk", "STOP");
    let open_s = || site.json("phone", "status")["neighbours"][0]["open_s"].as_u64().expect("it has hung up");
    let before = open_s();
    until("the link has outlasted the silence of a radio", || open_s() >= before + 8);
}

#[test]
fn a_fixed_peer_on_the_same_network_is_soon_missed() {
    let (mut site, radio) = (Site::with(&["desk,shelter,North", "phone,handheld,North"]), radio());
    site.tune(&["desk"], radio);
    site.serve("desk");
    let desk = site.addresses("desk").links.unwrap();
    site.configure("phone", &format!("discovery_port = {radio}\npeers = ['{desk}']"));
    site.serve("phone");
    let open_s = || site.json("phone", "status")["neighbours"][0]["open_s"].as_u64();
    until("it has had time to hear a broadcast", || open_s() >= Some(3));
    site.notify("desk", "STOP");
    let before = open_s().unwrap_or(0);
    until("the phone has left", || {
        open_s().inspect(|&now| assert!(now < before + 60, "it is still waiting")).is_none()
    });
}

#[test]
fn an_interface_that_has_stopped_sending_does_not_silence_the_others() {
    let stuck = "ip link add usb0 type veth peer name far; ip address add 10.0.0.1/24 dev usb0
        ip link set far up; ip link set usb0 arp off up; tc qdisc add dev usb0 root tbf rate 8bit burst 1600 limit 1500000";
    if !in_own_network(stuck) {
        return;
    }
    let (mut site, radio) = (Site::with(&["desk,shelter,North", "phone,handheld,North"]), radio());
    // Asking these once a second soon queues more than a socket may.
    let peers: Vec<_> = (2..250).map(|host| format!("10.0.0.{host}:7351")).collect();
    site.configure("desk", &format!("discovery_port = {radio}\npeers = {peers:?}"));
    site.serve_by("desk", site.command("desk", "serve --links 0.0.0.0:0"));
    until("the queue is long", || {
        let statistics = Command::new("tc").args(["-s", "-j", "qdisc", "show", "dev", "usb0"]).output().unwrap().stdout;
        serde_json::from_slice::<serde_json::Value>(&statistics).unwrap()[0]["qlen"].as_u64() > Some(1000)
    });
    site.tune(&["phone"], radio);
    site.serve("phone");
    site.write("phone", "sighting 'Ana Ruiz'");
    until("the desk has the sighting", || site.finds("desk", "Ana Ruiz"));
}

#[test]
fn a_silent_name_server_does_not_hold_up_passwords() {
    let resolver = "file=$(mktemp); printf 'nameserver 127.0.0.1\\noptions timeout:30 attempts:5\\n' > $file
        mount --bind $file /etc/resolv.conf; rm $file";
    if !in_own_network(resolver) {
        return;
    }
    let (mut site, deaf) = (Site::with(&["desk,shelter,North"]), UdpSocket::bind("127.0.0.1:53").unwrap());
    let peers: Vec<_> = (0..20).map(|camp| format!("camp{camp}.example.org:7351")).collect();
    site.configure("desk", &format!("discovery = false\npeers = {peers:?}"));
    site.serve("desk");
    deaf.set_read_timeout(Some(std::time::Duration::from_secs(90))).unwrap();
    deaf.recv(&mut [0; 512]).unwrap();
    let mut adding = site.command("desk", "staff amy").stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    writeln!(adding.stdin.take().unwrap(), "a long password").unwrap();
    until("the account is made", || adding.try_wait().unwrap().is_some());
    assert!(adding.wait().unwrap().success());
}

#[test]
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn a_shelter_does_not_double_its_memory_with_huge_pages() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve("desk");
    let read = |file| std::fs::read_to_string(format!("/proc/{}/{file}", site.process_id("desk"))).unwrap();
    // `hg` marks memory that has asked for huge pages. mimalloc's does, but a release's static program uses musl's allocator.
    let asks_for_them = read("smaps").lines().any(|line| line.starts_with("VmFlags: rd wr mr") && line.contains(" hg"));
    let status = read("status");
    assert!(!asks_for_them || status.contains("THP_enabled:\t0"), "{status}");
}
