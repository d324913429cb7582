//! What somebody without a password can do to a running desk.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Stdio;
use std::time::Duration;

use base64::Engine;
use floodline_api::{Request, Search, Session};
use floodline_client::Client;

use crate::site::{Site, in_own_network};

pub const AMY: &str = "name=amy&password=high+ground";

fn desk() -> (Site, SocketAddr) {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve("desk");
    let api = site.addresses("desk").api.unwrap();
    (site, api)
}

pub fn add_amy(site: &Site) {
    let mut adding = site.command("desk", "staff amy").stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    writeln!(adding.stdin.take().unwrap(), "high ground").unwrap();
    assert!(adding.wait().unwrap().success());
}

/// Sends a request as a browser would, and returns all of the reply.
pub fn browse(to: SocketAddr, route: &str, cookie: &str, form: &str) -> String {
    let mut stream = TcpStream::connect(to).unwrap();
    let head = format!("Host: {to}\r\nOrigin: http://{to}\r\nCookie: {cookie}\r\nConnection: close");
    let body =
        format!("Content-Type: application/x-www-form-urlencoded\r\nContent-Length: {}\r\n\r\n{form}", form.len());
    stream.write_all(format!("{route} HTTP/1.1\r\n{head}\r\n{body}").as_bytes()).unwrap();
    let mut reply = Vec::new();
    _ = stream.read_to_end(&mut reply);
    String::from_utf8_lossy(&reply).into()
}

pub fn sign_in(to: SocketAddr, form: &str) -> Option<String> {
    let reply = browse(to, "POST /sign-in", "", form);
    let mut cookies = reply.lines().filter_map(|line| line.strip_prefix("set-cookie: ")?.split(';').next());
    cookies.find(|cookie| cookie.starts_with("floodline-staff")).map(String::from)
}

pub fn is_staff(to: SocketAddr, cookie: &str) -> bool {
    browse(to, "GET /staff", cookie, "").starts_with("HTTP/1.1 200")
}

#[test]
fn nobody_becomes_staff_by_being_first_at_a_desk_that_has_records() {
    let (site, api) = desk();
    site.write("desk", "sighting 'Ana Ruiz'");
    assert_eq!(sign_in(api, AMY), None);
    add_amy(&site);
    assert!(is_staff(api, &sign_in(api, AMY).unwrap()));
}

#[test]
fn a_desk_that_was_left_signed_in_gives_no_new_password() {
    let (site, api) = desk();
    add_amy(&site);
    let cookie = sign_in(api, AMY).unwrap();
    for (own, is_made) in [("a+guess", false), ("high+ground", true)] {
        for account in ["name=bo&password=another+one", "name=amy&password=another+one"] {
            browse(api, "POST /staff", &cookie, &format!("{account}&own_password={own}"));
            assert_eq!(sign_in(api, account).is_some(), is_made, "{account}");
        }
    }
}

#[test]
fn staff_rights_do_not_cross_the_network() {
    if !in_own_network("ip address add 10.9.0.1/32 dev lo") {
        return;
    }
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve_by("desk", site.command("desk", "serve --api 0.0.0.0:7350"));
    add_amy(&site);
    let [own, wifi] = ["127.0.0.1:7350", "10.9.0.1:7350"].map(|address| address.parse().unwrap());
    let cookie = sign_in(own, AMY).unwrap();
    assert!(is_staff(own, &cookie) && !is_staff(wifi, &cookie));
    assert_eq!(sign_in(wifi, AMY), None);
    assert!(!browse(wifi, "GET /sign-in", "", "").contains(r#"type="password""#));
}

#[test]
fn a_sign_in_is_small() {
    let (_site, api) = desk();
    assert!(browse(api, "POST /sign-in", "", &"a".repeat(17 << 10)).starts_with("HTTP/1.1 413"));
}

#[test]
fn the_oldest_idle_connections_give_way() {
    let (site, api) = desk();
    rlimit::increase_nofile_limit(4096).unwrap();
    let mut idle: Vec<_> = (0..1100).map(|_| TcpStream::connect(api).unwrap()).collect();
    site.run("desk", "status");
    idle[0].set_read_timeout(Some(Duration::from_secs(90))).unwrap();
    assert_eq!(idle[0].read(&mut [0]).unwrap(), 0);
}

#[test]
fn without_a_token_the_api_answers_to_no_host_name() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.configure("desk", "discovery = false\nrequire_token = false");
    site.serve("desk");
    for (host, status) in [("127.0.0.1:7350", "200"), ("evil.example", "403")] {
        let mut stream = TcpStream::connect(site.addresses("desk").api.unwrap()).unwrap();
        write!(stream, "GET /v1/status HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n").unwrap();
        assert_eq!(&std::io::read_to_string(stream).unwrap()[9..12], status);
    }
}

#[test]
fn a_forged_session_token_changes_nothing_on_the_device() {
    let (site, api) = desk();
    let mut client = Client::new(&format!("http://{api}"), &site.folder("desk").token().unwrap());
    // Device 1, with no frontier, which claims to have seen 100 streams.
    let streams = (0..100).flat_map(|incarnation| [100, incarnation, 0, 0, 0, 1]);
    let forged: Vec<u8> = [1, 0, 100].into_iter().chain(streams).chain([0; 4]).collect();
    let search = Request::Search(Search { name: "Ana".into(), limit: 1, ..Search::default() });
    client.session = Some(Session(base64::engine::general_purpose::URL_SAFE_NO_PAD.encode(forged)));
    assert!(client.ask(&search).unwrap().result.is_ok());
    client.session = None;
    assert!(client.ask(&search).unwrap().session.0.len() < 100);
}
