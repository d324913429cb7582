//! Relatives outside search through `floodline web`.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Child;
use std::sync::Arc;

use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use crate::scopes::token;
use crate::site::{Site, until};

const HOST: &str = "find.test";

struct Web(Child, SocketAddr);

impl Drop for Web {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A running shelter, and the start of a command for its site.
fn shelter() -> (Site, String) {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve("desk");
    let (api, token) = (site.addresses("desk").api.unwrap(), token(&site, "desk", "search"));
    (site, format!("web --listen 127.0.0.1:0 --url {api} --token {token}"))
}

/// It is given no data folder.
fn start(site: &Site, line: &str) -> Web {
    let log = fs::File::create(site.path("web.log")).unwrap();
    let mut web = Web(site.command("none", line).stderr(log).spawn().unwrap(), ([127, 0, 0, 1], 0).into());
    until("the site has started", || {
        assert!(web.0.try_wait().unwrap().is_none(), "{}", site.log("web"));
        site.log("web").ends_with('\n')
    });
    web.1 = site.log("web").split("address=").nth(1).unwrap().trim().parse().unwrap();
    web
}

fn send(mut stream: impl Read + Write, route: &str, headers: &str, form: &str) -> String {
    let kind = "Content-Type: application/x-www-form-urlencoded";
    let head =
        format!("{route} HTTP/1.1\r\n{headers}\r\n{kind}\r\nContent-Length: {}\r\nConnection: close", form.len());
    stream.write_all(format!("{head}\r\n\r\n{form}").as_bytes()).unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).unwrap();
    reply
}

fn status(reply: &str) -> &str {
    &reply[9..12]
}

#[test]
fn the_site_tells_over_https_only_what_the_kiosk_would() {
    let (mut site, line) = shelter();
    for person in [
        "'Ana Ruiz' --age 34 --place '<b>Hall'",
        "'Bo Chen' --age 7 --place Hall",
        "'Cy Diaz' --age 50 --place Hall --status dead",
    ] {
        site.write("desk", &format!("sighting {person}"));
    }
    let made = rcgen::generate_simple_self_signed([HOST.into()]).unwrap();
    fs::write(site.path("chain.pem"), made.cert.pem()).unwrap();
    fs::write(site.path("key.pem"), made.signing_key.serialize_pem()).unwrap();
    let line = format!("{line} --certificate chain.pem --key key.pem");
    site.refuses("none", &format!("{line} --host other.test"), "not for the name");
    let web = start(&site, &format!("{line} --host {HOST} --searches-per-minute 7"));

    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    #[allow(deprecated, reason = "the only provider that is built is ring, as in the program")]
    let config = Arc::new(ClientConfig::builder().with_root_certificates(roots).with_no_client_auth());
    let ask = |route: &str, headers: &str, form: &str| {
        let tls = ClientConnection::new(config.clone(), HOST.try_into().unwrap()).unwrap();
        send(StreamOwned::new(tls, TcpStream::connect(web.1).unwrap()), route, headers, form)
    };
    let host = format!("Host: {HOST}");
    let search = |name: &str| ask("POST /", &host, &format!("name={name}"));
    let results = |name: &str| search(name).split_once("id=\"results\"").unwrap().1.to_owned();

    assert!(results("ana+ruis").contains("&lt;b&gt;Hall"));
    assert_eq!(results("Bo+Chen").replace("Bo Chen", "Cy Diaz"), results("Cy+Diaz"), "a child reads as a death does");
    let nobody = results("Ana");
    assert!(nobody.contains("No news here yet"));
    site.write("desk", "report 'Ana Ruiz' --set withheld:=true");
    assert_eq!(results("Ana+Ruiz"), nobody);

    assert!(!ask("GET /?name=Bo+Chen&q=Bo+Chen", &host, "").contains("Bo Chen"));
    assert!(ask("GET /", &format!("{host}\r\nAccept-Language: ar-EG"), "").contains("dir=\"rtl\""));
    for (reply, expected) in [
        (ask("GET /v1/status", &host, ""), "404"),
        (ask("GET /", "Host: other.test", ""), "421"),
        (search("+"), "400"),
        (search(&"x".repeat(121)), "400"),
    ] {
        assert_eq!(status(&reply), expected);
    }
    site.run("desk", "token revoke for-search");
    assert_eq!(status(&search("Bo+Chen")), "503");
    site.signal("desk", "KILL");
    assert_eq!(status(&search("Bo+Chen")), "503");
    assert!(!site.log("web").contains("Chen"));

    // The count starts again each minute, which may be now.
    let forged = |n| ask("POST /", &format!("{host}\r\nX-Forwarded-For: 192.0.2.{n}"), "name=Bo+Chen");
    assert!((0..16).any(|n| status(&forged(n)) == "429"), "a caller's own header is believed");
}

#[test]
fn a_site_reads_its_own_name_as_it_reads_a_requests() {
    let (site, line) = shelter();
    let line = format!("{line} --proxy 127.0.0.1 --host");
    let web = start(&site, &format!("{line} Find.test:8443"));
    let answer = |host| send(TcpStream::connect(web.1).unwrap(), "GET /", &format!("Host: {host}"), "");
    let answers = ["find.test:8443", "find.test", "other.test:8443"].map(answer);
    assert_eq!(answers.each_ref().map(|it| status(it)), ["200", "200", "421"]);
    site.refuses("none", &format!("{line} https://find.test/"), "give only the name");
}

#[test]
fn behind_a_proxy_each_caller_has_a_ration_and_nobody_else_is_served() {
    let (site, line) = shelter();
    let search = |web: &Web, caller: &str| {
        let headers = format!("Host: {HOST}\r\nX-Forwarded-For: {caller}");
        status(&send(TcpStream::connect(web.1).unwrap(), "POST /", &headers, "name=Ana+Ruiz")).to_owned()
    };
    let web = start(&site, &format!("{line} --proxy 127.0.0.1 --searches-per-minute 2"));
    assert!((0..6).any(|n| search(&web, &format!("198.51.100.{n}, 192.0.2.1")) == "429"));
    assert_eq!(search(&web, "192.0.2.2"), "200");
    drop(web);
    assert_eq!(search(&start(&site, &format!("{line} --proxy 192.0.2.0/24")), "192.0.2.2"), "403");

    site.refuses("none", &line, "--certificate");
    let (without_token, everything) = (line.split(" --token").next().unwrap(), site.folder("desk").token().unwrap());
    site.refuses("desk", &format!("{without_token} --proxy 127.0.0.1 --token {everything}"), "scope `search`");
    site.refuses("desk", &format!("{without_token} --proxy 127.0.0.1"), "token create");
}
