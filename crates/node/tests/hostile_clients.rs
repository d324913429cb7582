//! Whatever arrives at the HTTP API, the device answers or hangs up, and what it has acknowledged stays as it was.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::time::Duration;

use floodline_fleet::{Applicant, Authority, Role};
use floodline_node::{Config, Folder, Node, Setup, wall_clock};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

struct Shelter {
    api: SocketAddr,
    token: String,
    node: Node,
    _home: tempfile::TempDir,
}

impl Shelter {
    fn start() -> Self {
        let applicant = Applicant { name: "s0".into(), role: Role::Shelter, camp: Some("north".into()), seed: [1; 32] };
        let enrolment = Authority::found("test", wall_clock(), [2; 32]).enrol([applicant]).remove(0);
        let home = tempfile::tempdir().unwrap();
        let folder = Folder::create(home.path().join("s0"), &enrolment, 1 << 30).unwrap();
        let token = folder.token().unwrap();
        let mut setup = Setup::new(folder).unwrap();
        setup.config = Config::on_loopback(None);
        let node = setup.start().unwrap();
        Self { api: node.addresses().api.unwrap(), token, node, _home: home }
    }

    fn request(&self, route: &str, session: &str, body: &str) -> Vec<u8> {
        let (token, length) = (&self.token, body.len());
        let head = format!(
            "Host: localhost\r\nAuthorization: Bearer {token}\r\nConnection: close\r\nFloodline-Session: {session}"
        );
        format!(
            "{route} HTTP/1.1\r\n{head}\r\nContent-Type: application/json\r\nContent-Length: {length}\r\n\r\n{body}"
        )
        .into()
    }

    /// The status, or 0 if it only hung up, and the body.
    fn exchange(&self, bytes: &[u8], hang_up: bool) -> (u16, Value) {
        let mut stream = TcpStream::connect(self.api).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        // It may well hang up on a bad request before the end of it.
        _ = stream.write_all(bytes);
        if hang_up {
            _ = stream.shutdown(Shutdown::Write);
        }
        let mut reply = Vec::new();
        _ = stream.read_to_end(&mut reply);
        let reply = String::from_utf8_lossy(&reply);
        let body = reply.split_once("\r\n\r\n").and_then(|(_, body)| serde_json::from_str(body).ok());
        (reply.get(9..12).and_then(|status| status.parse().ok()).unwrap_or(0), body.unwrap_or_default())
    }

    fn ask(&self, route: &str, body: &Value) -> Value {
        let (status, reply) = self.exchange(&self.request(route, "", &body.to_string()), false);
        assert_eq!(status, 200, "{route}: {reply}");
        reply
    }

    fn create(&self, name: &str) -> String {
        let created = self.ask("POST /v1/records", &json!({"kind": "person", "fields": {"name": name, "quantity": 1}}));
        created["record"].as_str().unwrap().into()
    }
}

fn text(rng: &mut ChaCha8Rng) -> String {
    let pieces = [
        "", " ", "name", "guest/", "quantity", "Ana", "\0", "\u{202e}", "\u{fdfa}", "e\u{301}", "𓀀", "\"", "\\", "%",
        "-", "1-0-1",
    ];
    let word: String = (0..rng.gen_range(0..4)).map(|_| *pieces.choose(rng).unwrap()).collect();
    word.repeat(*[1, 1, 1, 1, 1, 30, 300, 30_000].choose(rng).unwrap())
}

fn number(rng: &mut ChaCha8Rng) -> Value {
    let edges = [
        json!(0),
        json!(-1),
        json!(20),
        json!(i64::MAX),
        json!(i64::MIN),
        json!(u64::MAX),
        json!(u32::MAX),
        json!(1e308),
        json!(-0.0),
    ];
    edges.choose(rng).unwrap().clone()
}

fn object(rng: &mut ChaCha8Rng, value: fn(&mut ChaCha8Rng) -> Value) -> Value {
    let key = |rng: &mut ChaCha8Rng| {
        ["name", "quantity", "guest/1"].get(rng.gen_range(0..4)).map_or_else(|| text(rng), |key| key.to_string())
    };
    (0..rng.gen_range(0..3)).map(|_| (key(rng), value(rng))).collect()
}

fn anything(rng: &mut ChaCha8Rng) -> Value {
    match rng.gen_range(0..7) {
        0 => Value::Null,
        1 => number(rng),
        2 => object(rng, anything),
        3 => (0..rng.gen_range(1..140)).fold(json!(1), |inner, _| json!([inner])),
        _ => text(rng).into(),
    }
}

/// Mostly of the right shape, so that it gets past the parser.
fn odd_request(rng: &mut ChaCha8Rng, record: &str) -> (String, Value) {
    let id = *[record, record, record, "1-0-1", "4294967295-ffffffff-4294967295", "0-0-0", "%00", "..%2f"]
        .choose(rng)
        .unwrap();
    let kind = *["person", "roster", "supply", "sighting", "ghost"].choose(rng).unwrap();
    match rng.gen_range(0..12) {
        0..3 => (
            "POST /v1/records".into(),
            json!({"kind": kind, "about": id, "fields": object(rng, anything), "key": text(rng)}),
        ),
        3..5 => (
            format!("PATCH /v1/records/{id}"),
            json!({"set": object(rng, anything), "unset": [text(rng)], "seen": [id]}),
        ),
        5 => (format!("PATCH /v1/records/{id}"), json!({"add": object(rng, number)})),
        6 => (format!("PATCH /v1/records/{id}"), json!({"set": object(rng, number)})),
        7 => ("POST /v1/search".into(), json!({"name": text(rng), "limit": number(rng), "send_out": true})),
        8 => (format!("GET /v1/records?kind={kind}&after={id}&limit={}", number(rng)), Value::Null),
        9 => (format!("POST /v1/records/{id}/{}", ["fetch", "release"].choose(rng).unwrap()), anything(rng)),
        10 => (format!("POST /v1/devices/{}/lost", number(rng)), Value::Null),
        _ => (
            [format!("GET /v1/records/{id}"), format!("GET /v1/updates/{id}/stage")].choose(rng).unwrap().clone(),
            Value::Null,
        ),
    }
}

#[test]
fn odd_and_broken_requests_harm_nothing() {
    let (shelter, mut rng) = (Shelter::start(), ChaCha8Rng::seed_from_u64(1));
    let (kept, victim) = (shelter.create("Omar Haddad"), shelter.create("Mei Lin"));
    let read = || shelter.ask(&format!("GET /v1/records/{kept}"), &Value::Null);
    let (before, mut accepted) = (read(), 0);
    for _ in 0..4000 {
        let (route, body) = odd_request(&mut rng, &victim);
        let mut session = before["session"].as_str().unwrap().to_string();
        if rng.gen_bool(0.2) {
            session.truncate(rng.gen_range(0..session.len()));
            session.extend((0..rng.gen_range(0..30)).map(|_| rng.gen_range('A'..='z')));
        }
        let mut bytes = shelter.request(&route, &session, &body.to_string());
        let is_broken = rng.gen_bool(0.2);
        if is_broken {
            let at = rng.gen_range(0..bytes.len());
            bytes.splice(at..bytes.len().min(at + rng.gen_range(0..9)), [rng.r#gen()]);
        }
        let (status, reply) = shelter.exchange(&bytes, is_broken);
        let is_clear = status == 200 || (400..500).contains(&status) || reply["error"] == "catching_up";
        assert!(
            is_clear || (status == 0 && (is_broken || bytes.len() > 64_000)),
            "{:.600}\n{status} {reply}",
            String::from_utf8_lossy(&bytes)
        );
        accepted += u32::from(status == 200);
    }
    assert!(accepted > 500, "only {accepted} requests got as far as the device");
    assert!(before["fields"].is_object() && read()["fields"] == before["fields"]);
}

#[test]
fn clients_that_stall_hold_up_nobody() {
    let shelter = Shelter::start();
    let request = shelter.request("POST /v1/search", "", r#"{"name": "Ana", "limit": 1}"#);
    let stall = |sent: usize| {
        let mut stream = TcpStream::connect(shelter.api).unwrap();
        stream.write_all(&request[..sent % request.len()]).unwrap();
        stream
    };
    let _stalled: Vec<_> = (0..300).map(stall).collect();
    shelter.create("Ana Ruiz");
}

#[test]
fn the_device_stops_if_a_task_that_it_needs_panics() {
    let Shelter { node, .. } = &Shelter::start();
    node.block_on(async {
        node.handle().spawn_vital(async { panic!("a fault in a task") });
        tokio::time::timeout(Duration::from_secs(90), node.handle().stopped()).await.unwrap();
    });
}
