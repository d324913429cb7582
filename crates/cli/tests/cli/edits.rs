//! A write is stored as it was sent or refused, and a command says what it replaced or left out.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use floodline_client::{Call, Client};
use serde_json::{Value, json};

use crate::site::Site;

fn shelter() -> Site {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve("desk");
    site
}

fn quantity(site: &Site, supply: &str) -> Value {
    site.json("desk", &format!("read {supply}"))["fields"]["quantity"][0]["value"].clone()
}

#[test]
fn a_field_that_is_given_twice_is_refused() {
    let site = shelter();
    let water = site.write("desk", "supply create water 100");
    site.refuses("desk", &format!("edit {water} --add quantity=-5 --add quantity=-3"), "given twice");
    site.refuses("desk", &format!("edit {water} --set place=A --set place=B"), "given twice");
    site.refuses("desk", &format!("edit {water} --set tag:=89441000301234567891"), "send it as text");
    assert_eq!(quantity(&site, &water), 100);
}

#[test]
fn the_api_refuses_json_that_it_could_not_store_exactly() {
    let site = shelter();
    let water = site.write("desk", "supply create water 100");
    let url = format!("http://{}", site.addresses("desk").api.unwrap());
    let client = Client::new(&url, &site.folder("desk").token().unwrap());
    let deep = format!(r#"{{"set": {{"a": {}{}}}}}"#, "[".repeat(124), "]".repeat(124));
    for body in [
        r#"{"add": {"quantity": -5, "quantity": -3}}"#,
        r#"{"add": {"quantity": 9223372036854775807}}"#,
        r#"{"set": {"tag": 89441000301234567891}}"#,
        r#"{"set": {"tag": {"$serde_json::private::RawValue": "1"}}}"#,
        &deep,
    ] {
        let reply = client.call(Call { method: "PATCH", path: format!("/v1/records/{water}"), body: body.into() });
        assert_eq!(serde_json::from_slice::<Value>(&reply.unwrap()).unwrap()["error"], "invalid", "{body}");
    }
    site.shows("desk", &format!("read {water}"), &["version 1"]);
}

#[test]
fn a_key_answers_only_the_write_that_it_was_used_for() {
    let site = shelter();
    let roster = site.write("desk", "roster create Hall");
    let check_in = |name| format!("roster check-in {roster} '{name}' --key form-81");
    site.shows("desk", &check_in("Ana Ruiz"), &["Saved"]);
    site.shows("desk", &check_in("Ana Ruiz"), &["Already saved"]);
    site.refuses("desk", &check_in("Bo Chen"), "a different write");
    site.shows("desk", "list roster", &["1 guest"]);
}

#[test]
fn a_check_out_by_name_can_be_sent_again() {
    let site = shelter();
    let roster = site.write("desk", "roster create Hall");
    site.write("desk", &format!("roster check-in {roster} 'Ana Ruiz' --key form-81"));
    site.refuses("desk", &format!("roster check-out {roster} 'Ana Ruis' --key form-81"), "nobody of that name");
    let check_out = format!("roster check-out {roster} 'Ana Ruiz' --key form-82");
    site.shows("desk", &check_out, &["Saved"]);
    site.shows("desk", &check_out, &["Already saved"]);
}

#[test]
fn a_search_shows_that_a_guests_check_out_is_in_dispute() {
    let site = shelter();
    let roster = site.write("desk", "roster create Hall");
    let guest = |bed| format!(r#"edit {roster} --set 'guest/a:={{"name": "Ana Ruiz", "bed": {bed}}}'"#);
    let came = site.json("desk", &guest(1))["update"].clone();
    site.write("desk", &format!("roster check-out {roster} guest/a"));
    site.write("desk", &format!("{} --seen {came}", guest(2)));
    site.shows("desk", "search Ana Ruiz", &["on a roster or checked out"]);
}

#[test]
fn an_edit_says_what_it_replaced_and_what_it_left() {
    let site = shelter();
    let report = site.write("desk", "report 'Ana Ruiz'");
    site.write("desk", &format!("edit {report} --set status=alive"));
    site.shows("desk", &format!("edit {report} --set status=injured --seen {report}"), &["stay beside it", "alive"]);
    site.shows("desk", &format!("edit {report} --set status=dead"), &["It replaced", "alive", "injured"]);
}

#[test]
fn unknown_ids_are_not_released_or_checked_out() {
    let site = shelter();
    let roster = site.write("desk", "roster create Hall");
    site.refuses("desk", "release 9-00000001-1", "check the id");
    site.refuses("desk", &format!("roster check-out {roster} guest/nobody"), "nobody of that name");
}

#[test]
fn a_search_and_a_list_say_what_they_leave_out() {
    let site = shelter();
    for _ in 0..3 {
        site.write("desk", "sighting 'Maria Garcia'");
    }
    site.shows("desk", "search Maria Garcia --limit 2", &["more than these 2"]);
    assert_eq!(site.json("desk", "search Maria Garcia --limit 3")["more"], json!(false));
    site.write("desk", &format!("supply create '{}' 1", "water ".repeat(10)));
    site.shows("desk", "list supply", &["read the record"]);
}

/// Says whether some bytes may pass.
type Gate = Box<dyn Fn(&[u8]) -> bool + Send>;

/// A relay to `device` that hangs up on the answers to as many edits as `to_lose` says.
fn lossy_relay(device: SocketAddr, to_lose: Arc<AtomicUsize>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let pump = |mut from: TcpStream, mut to: TcpStream, passes: Gate| {
        std::thread::spawn(move || {
            let mut buffer = [0; 4096];
            while let Ok(length @ 1..) = from.read(&mut buffer)
                && passes(&buffer[..length])
                && to.write_all(&buffer[..length]).is_ok()
            {}
            _ = to.shutdown(Shutdown::Both);
        })
    };
    std::thread::spawn(move || {
        for client in listener.incoming().map(Result::unwrap) {
            let (server, to_lose) = (TcpStream::connect(device).unwrap(), to_lose.clone());
            let is_doomed = Arc::new(AtomicBool::new(false));
            let doom = is_doomed.clone();
            let note_edit = move |bytes: &[u8]| {
                if bytes.starts_with(b"PATCH") && to_lose.load(Ordering::SeqCst) > 0 {
                    to_lose.fetch_sub(1, Ordering::SeqCst);
                    doom.store(true, Ordering::SeqCst);
                }
                true
            };
            pump(client.try_clone().unwrap(), server.try_clone().unwrap(), Box::new(note_edit));
            pump(server, client, Box::new(move |_| !is_doomed.load(Ordering::SeqCst)));
        }
    });
    address
}

#[test]
fn a_hand_out_whose_answer_is_lost_counts_once() {
    let site = shelter();
    let water = site.write("desk", "supply create water 100");
    let to_lose = Arc::new(AtomicUsize::new(1));
    let relay = lossy_relay(site.addresses("desk").api.unwrap(), to_lose.clone());
    let hand_out = format!("--url http://{relay} supply hand-out {water} 12");
    site.run("desk", &hand_out);
    assert_eq!(quantity(&site, &water), 88);

    to_lose.store(usize::MAX, Ordering::SeqCst);
    let complaint: Value =
        serde_json::from_str(&site.attempt("desk", &format!("{hand_out} --json")).unwrap_err()).unwrap();
    to_lose.store(0, Ordering::SeqCst);
    site.shows("desk", &format!("{hand_out} --key {}", complaint["key"]), &["Already saved"]);
    assert_eq!(quantity(&site, &water), 76);

    // The command's keys have an order, and the device has counted the three that it has had.
    let url = format!("http://{}", site.addresses("desk").api.unwrap());
    let next = Client::new(&url, &site.folder("desk").token().unwrap()).fresh_key().unwrap();
    let counts = [complaint["key"].as_str().unwrap(), &next].map(floodline_api::KeyPrefix::count_in);
    assert_eq!(counts, [Some(0), Some(3)]);
}

#[test]
fn a_check_out_whose_answer_is_lost_never_takes_a_namesake() {
    let site = shelter();
    let roster = site.write("desk", "roster create Hall");
    let check_in = |age: u32| site.write("desk", &format!("roster check-in {roster} 'Ana Ruiz' --age {age}"));
    check_in(34);
    let relay = lossy_relay(site.addresses("desk").api.unwrap(), Arc::new(AtomicUsize::new(usize::MAX)));
    let check_out = format!("roster check-out {roster} 'Ana Ruiz'");
    let complaint = site.attempt("desk", &format!("--url http://{relay} {check_out} --json")).unwrap_err();
    let key = &serde_json::from_str::<Value>(&complaint).unwrap()["key"];
    check_in(71);
    site.shows("desk", &format!("{check_out} --key {key}"), &["Already saved"]);
    site.shows("desk", "list roster", &["1 guest"]);
}

#[test]
fn a_check_out_that_is_run_again_and_gets_no_answer_says_so() {
    let site = shelter();
    let roster = site.write("desk", "roster create Hall");
    site.write("desk", &format!("roster check-in {roster} 'Ana Ruiz'"));
    let check_out = format!("roster check-out {roster} 'Ana Ruiz' --key k");
    site.write("desk", &check_out);
    let relay = lossy_relay(site.addresses("desk").api.unwrap(), Arc::new(AtomicUsize::new(usize::MAX)));
    site.refuses("desk", &format!("--url http://{relay} {check_out}"), "may or may not have been made");
}

#[test]
fn a_check_out_notes_when_the_guest_came() {
    let site = shelter();
    let roster = site.write("desk", "roster create Hall");
    site.write("desk", &format!("roster check-in {roster} 'Ana Ruiz'"));
    let field = |suffix: fn(&str) -> bool| {
        let fields = site.json("desk", &format!("read {roster}"))["fields"].clone();
        fields.as_object().unwrap().iter().find(|(name, _)| suffix(name)).map(|(_, values)| values[0].clone())
    };
    let guest = field(|name| name.starts_with("guest/")).unwrap();
    site.write("desk", &format!("roster check-out {roster} 'Ana Ruiz'"));
    let since = field(|name| name.ends_with("/since")).expect("the desk orders a guest's stays by this");
    assert_eq!((&since["value"]["by"], &since["value"]["at"]), (&guest["by"], &guest["at"]));
}

#[test]
fn a_check_out_by_name_counts_the_guests_whose_details_have_not_arrived() {
    let mut site = Site::with(&["desk,shelter,North", "a,handheld,North", "b,handheld,North", "c,handheld,North"]);
    site.tune(&["desk", "a", "b", "c"], crate::site::radio());
    ["desk", "a", "b"].into_iter().for_each(|device| site.serve(device));
    let roster = site.write("desk", "roster create Hall");
    site.run("desk", &format!("stage {roster} --until custodied --wait 90"));
    let old = json!({"name": "Li Na", "notes": "Needs insulin twice a day. ".repeat(6)});
    site.write("desk", &format!(r#"edit {roster} --set 'guest/old:={old}' --set 'guest/young:={{"name": "Li Na"}}'"#));
    site.serve("c");
    site.run("c", &format!("fetch {roster} --wait 90"));
    crate::site::until("it has both guests", || site.run("c", &format!("read {roster}")).contains("guest/young"));
    ["desk", "a", "b"].into_iter().for_each(|device| _ = site.signal(device, "KILL"));
    site.refuses("c", &format!("roster check-out {roster} 'Li Na'"), "guest/young");
}

#[test]
fn a_camp_that_was_added_later_is_listed() {
    let mut site = shelter();
    site.enrol_late_shelter("east", "East");
    site.configure("east", &format!("discovery = false\npeers = ['{}']", site.addresses("desk").links.unwrap()));
    site.serve("east");
    site.write("east", "sighting 'Ana Ruiz'");
    crate::site::until("the sighting arrives", || site.finds("desk", "Ana Ruiz"));
    assert!(site.json("desk", "status")["news"][1]["age_s"].is_u64());
}
