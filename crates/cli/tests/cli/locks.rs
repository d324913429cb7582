//! A thief with a protected or a revoked device reads nothing, and its owners lose nothing.

use std::io::Write;
use std::process::{Command, Stdio};

use serde_json::json;

use crate::secrets::{SIGHTING, Secrets, WORDS};
use crate::site::{Site, radio, until};
use crate::strangers::{AMY, browse};
use crate::upgrades::copy_files;

const NAME: &str = "Zenobia Quillfeather";

impl Site {
    pub fn typing(&self, mut command: Command, input: &str) -> Result<(), String> {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let _ = writeln!(child.stdin.take().unwrap(), "{input}");
        let output = child.wait_with_output().unwrap();
        if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
    }

    pub fn with_password(&self, device: &str, line: &str, password: &str) -> Result<(), String> {
        self.typing(self.command(device, line), password)
    }

    fn protection(&self, device: &str) -> String {
        self.json(device, "status")["protection"].as_str().unwrap().into()
    }

    fn browse(&self, device: &str, route: &str, form: &str) -> String {
        browse(self.addresses(device).api.unwrap(), route, "", form)
    }

    #[track_caller]
    fn assert_locked(&self, device: &str) {
        self.refuses(device, "search Zenobia", "is locked");
        self.refuses(device, "export people", "is locked");
        self.refuses(device, "sighting Ana", "is locked");
        assert!(self.browse(device, "GET /?q=Zenobia", "").starts_with("HTTP/1.1 423"));
    }

    /// It takes the device's place, and waits for its key.
    fn restart_locked(&mut self, device: &str) {
        self.signal(device, "KILL");
        self.serve_logging_to(device, "serve", Stdio::null());
        assert_eq!(self.json(device, "status")["duty"], "locked");
        self.assert_locked(device);
    }

    /// As a thief would, on another computer, with no key of the fleet's.
    fn assert_copy_is_useless(&mut self, device: &str) {
        let _ = std::fs::remove_dir_all(self.path("devices/copy"));
        copy_files(self.folder(device).path(), &self.path("devices/copy"));
        self.configure("copy", "discovery = false");
        self.refuses("copy", "verify --in-clear --fleet none", "is locked");
        self.serve_logging_to("copy", "serve", Stdio::null());
        // Until it has recorded its own address, commands in its folder reach the original.
        let api = |device| self.folder(device).addresses().and_then(|addresses| addresses.api);
        until("the copy serves", || api("copy").is_some() && api("copy") != api(device));
        self.assert_locked("copy");
        self.signal("copy", "KILL");
    }
}

#[test]
fn a_laptop_that_is_set_up_at_its_desk_starts_only_with_a_password_or_the_fleets_key() {
    let mut site = Site::with(&["desk,shelter,North"]);
    let secrets = Secrets::of(&site, "desk", &WORDS).and_its_folder_key();
    site.serve("desk");
    site.shows("desk", "status", &["UNPROTECTED"]);
    assert!(site.browse("desk", "GET /sign-in", "").contains(r#"name="protect" value="yes" checked"#));
    assert!(site.browse("desk", "POST /sign-in", &format!("{AMY}&protect=yes")).starts_with("HTTP/1.1 303"));
    site.with_password("desk", "staff Bo --role caseworker", "another password").unwrap();
    site.run("desk", SIGHTING);
    assert_eq!(site.protection("desk"), "password");
    secrets.assert_hidden();
    site.assert_copy_is_useless("desk");

    site.restart_locked("desk");
    assert!(site.browse("desk", "POST /unlock", "name=amy&password=low+ground").contains("do not unlock"));
    site.assert_locked("desk");
    assert!(site.browse("desk", "POST /unlock", AMY).starts_with("HTTP/1.1 307"));
    until("it starts", || site.finds("desk", NAME));

    site.restart_locked("desk");
    assert!(site.with_password("desk", "unlock Bo", "high ground").unwrap_err().contains("does not unlock"));
    site.with_password("desk", "unlock Bo", "another password").unwrap();
    assert!(site.finds("desk", NAME));

    // Everybody has forgotten their password.
    site.restart_locked("desk");
    site.run("", "fleet create Other --fleet other.key");
    site.refuses("desk", "unlock --fleet other.key", "does not unlock");
    site.run("desk", "unlock");
    assert!(site.finds("desk", NAME));
    site.with_password("desk", "staff Bo", "a third password").unwrap();
    site.signal("desk", "TERM");
    secrets.assert_hidden();
    assert!(site.with_password("desk", "verify --unlock-as Bo", "another password").is_err());
    site.with_password("desk", "verify --unlock-as Bo", "a third password").unwrap();

    site.run("desk", "protect --off");
    site.serve("desk");
    assert!(site.protection("desk") == "unprotected" && site.finds("desk", NAME));
}

#[test]
fn a_desk_that_already_has_staff_is_protected_from_its_page_and_follows_their_accounts() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve("desk");
    site.with_password("desk", "staff amy", "high ground").unwrap();
    site.with_password("desk", "staff bo --role admin", "another password").unwrap();
    let signed_in = site.browse("desk", "POST /sign-in", AMY);
    let cookie = signed_in.lines().find_map(|line| line.strip_prefix("set-cookie: ")?.split(';').next()).unwrap();
    let as_amy = |route, form| browse(site.addresses("desk").api.unwrap(), route, cookie, form);
    let opens = |name: &str, password| {
        site.with_password("desk", &format!("verify --in-clear --unlock-as {name}"), password).is_ok()
    };
    assert!(as_amy("GET /staff", "").contains("/staff/protect"));
    as_amy("POST /staff/protect", "own_password=low+ground");
    assert_eq!(site.protection("desk"), "unprotected");
    as_amy("POST /staff/protect", "own_password=high+ground");
    assert!(opens("amy", "high ground") && !opens("bo", "another password"));
    assert!(as_amy("POST /staff/remove", "name=amy&own_password=high+ground").contains("sign in once"));

    site.browse("desk", "POST /sign-in", "name=bo&password=another+password");
    as_amy("POST /staff/remove", "name=amy&own_password=high+ground");
    assert!(!opens("amy", "high ground") && opens("bo", "another password"));
}

#[test]
fn a_kill_between_the_two_copies_of_the_key_leaves_no_open_copy_after_the_next_start() {
    let mut site = Site::with(&["desk,shelter,North"]);
    let secrets = Secrets::of(&site, "desk", &WORDS).and_its_folder_key();
    let open = std::fs::read(site.path("devices/desk/device.key")).unwrap();
    site.with_password("desk", "protect amy", "high ground").unwrap();
    secrets.assert_hidden();
    std::fs::write(site.path("devices/desk/spare.key"), open).unwrap();
    assert_eq!(secrets.found(), ["spare.key"]);
    site.serve_logging_to("desk", "serve", Stdio::null());
    secrets.assert_hidden();
}

#[test]
fn a_camp_works_on_while_its_laptop_is_locked() {
    let mut site = Site::with(&["desk,shelter,North", "one,handheld,North", "two,handheld,North"]);
    site.tune(&["desk", "one", "two"], radio());
    site.with_password("desk", "protect amy", "high ground").unwrap();
    site.serve_logging_to("desk", "serve", Stdio::null());
    ["one", "two"].iter().for_each(|phone| site.serve(phone));
    site.run("one", SIGHTING);
    until("the other phone finds it", || site.finds("two", NAME));
    site.with_password("desk", "unlock amy", "high ground").unwrap();
    until("the laptop finds it", || site.finds("desk", NAME));
    until("the laptop lists the phones", || site.json("desk", "overview")["unprotected"] == json!(["one", "two"]));
}

#[test]
fn a_device_with_a_keystore_protects_itself_and_restarts_by_itself() {
    let mut site = Site::with(&["truck,truck,"]);
    let secrets = Secrets::of(&site, "truck", &WORDS).and_its_folder_key();
    let serve = |site: &mut Site| {
        let mut command = site.command("truck", "serve");
        command.env("FLOODLINE_KEYSTORE_KEY", "0123456789abcdef".repeat(4));
        site.serve_by("truck", command);
    };
    serve(&mut site);
    site.run("truck", SIGHTING);
    site.signal("truck", "KILL");
    secrets.assert_hidden();
    site.assert_copy_is_useless("truck");

    // The keystore is out of order for one start.
    serve(&mut site);
    site.restart_locked("truck");
    site.run("truck", "unlock");
    site.signal("truck", "KILL");
    serve(&mut site);
    assert_eq!(site.protection("truck"), "keystore");
    until("it has the report", || site.finds("truck", NAME));
}

/// A phone that has read a report, and has then been revoked.
fn with_a_revoked_phone() -> (Site, Secrets) {
    let mut site = Site::with(&["desk,shelter,North", "phone,handheld,North"]);
    let secrets = Secrets::of(&site, "phone", &WORDS).and_its_folder_key();
    site.tune(&["desk", "phone"], radio());
    ["desk", "phone"].iter().for_each(|device| site.serve(device));
    site.run("desk", SIGHTING);
    site.run("phone", "sighting 'Ana Ruiz'");
    until("each has the other's", || site.finds("phone", NAME) && site.finds("desk", "Ana Ruiz"));
    site.run("desk", "revoke phone --yes");
    until("it has heard", || site.protection("phone") == "revoked");
    (site, secrets)
}

#[test]
fn a_revoked_phone_locks_itself_and_is_restored_when_it_hears_that_it_is_reinstated() {
    let (mut site, secrets) = with_a_revoked_phone();
    site.assert_locked("phone");
    until("it has forgotten its key", || secrets.found().is_empty());
    site.assert_copy_is_useless("phone");
    let held = site.json("desk", "held-by phone");
    let held = held["records"].as_array().unwrap().iter().map(|held| json!([held["name"], held["reason"]]));
    assert_eq!(Vec::from_iter(held), [json!(["Ana Ruiz", "wrote"]), json!([NAME, "own_camp"])]);

    site.run("desk", "reinstate phone --yes");
    until("it is restored", || site.finds("phone", NAME));
    site.signal("phone", "KILL");
    site.serve("phone");
    until("it has its own report", || site.finds("phone", "Ana Ruiz"));
}

#[test]
fn a_revoked_phone_that_has_been_restarted_is_restored_by_the_fleets_key() {
    let (mut site, secrets) = with_a_revoked_phone();
    until("it has forgotten its key", || secrets.found().is_empty());
    site.restart_locked("phone");
    site.refuses("phone", "reinstate phone --yes --fleet none", "has been revoked");
    // The desk still refuses it, with rulings that it now knows to be void.
    site.run("phone", "reinstate phone --yes");
    until("it has its own report", || site.finds("phone", "Ana Ruiz"));
    site.run("phone", "sighting 'Bo Chen'");
    site.run("desk", "reinstate phone --yes");
    until("the desk takes its writes", || site.finds("desk", "Bo Chen"));
    assert_eq!(site.protection("phone"), "unprotected");
}

/// As a phone's app must be, since that cannot be given the fleet's key.
#[test]
fn a_revoked_phone_that_has_been_restarted_is_restored_by_a_code_from_the_coordinator() {
    let (mut site, secrets) = with_a_revoked_phone();
    until("it has forgotten its key", || secrets.found().is_empty());
    site.restart_locked("phone");
    let page = site.browse("phone", "GET /", "");
    let lock_code = page.split("id=\"lock-code\"").nth(1).unwrap().split(['>', '<']).nth(1).unwrap();
    site.refuses("", &format!("fleet unlock-code {}", &lock_code[5..]), "not a lock code");
    let answer = site.json("", &format!("fleet unlock-code {lock_code}"));
    assert_eq!(answer["name"], "phone");
    let send = |code: &str| site.browse("phone", "POST /unlock", &format!("code={}", code.replace(' ', "+")));
    assert!(send(lock_code).contains("Check how it is typed"));
    assert!(send(&answer["code"].as_str().unwrap().to_uppercase()).starts_with("HTTP/1.1 303"));
    until("it has started", || {
        site.attempt("phone", "status --json").is_ok_and(|it| it.contains("\"name\":\"phone\""))
    });
    site.assert_locked("phone");
    site.run("desk", "reinstate phone --yes");
    until("it is restored", || site.finds("phone", NAME));
}

#[test]
fn a_volunteer_who_is_cut_off_by_their_shelters_revocation_keeps_their_key() {
    let mut site = Site::with(&["north,shelter,North", "spare,shelter,North"]);
    site.run("", "delegate north");
    site.tune(&["north", "spare", "ife"], radio());
    ["north", "spare"].iter().for_each(|device| site.serve(device));
    let code = site.json("north", "invite")["code"].as_str().unwrap().to_owned();
    site.run("ife", &format!("join {code} --name Ife"));
    site.serve("ife");
    site.run("ife", SIGHTING);
    until("the second laptop has it", || site.finds("spare", NAME));
    site.run("spare", "revoke north --yes");
    until("the laptop is locked", || site.protection("north") == "revoked");
    site.signal("north", "KILL");
    until("the volunteer is told", || site.json("ife", "status")["turned_away_by"].is_string());
    site.signal("ife", "KILL");
    site.serve("ife");
    until("the volunteer still has it", || site.finds("ife", NAME));
}

#[test]
fn the_fleets_key_keeps_its_passphrase_through_every_change() {
    let site = Site::with(&["desk,shelter,North"]);
    let knowing = |line: &str, passphrase: &str| {
        let mut command = site.command("", line);
        command.env("FLOODLINE_PASSPHRASE", passphrase);
        site.typing(command, "the second passphrase")
    };
    site.with_password("", "fleet create Other --passphrase --fleet new.key", "the first passphrase").unwrap();
    knowing("fleet passphrase --fleet new.key", "the first passphrase").unwrap();
    knowing("enrol far --role truck --fleet new.key", "the second passphrase").unwrap();
    site.refuses("", "fleet list --fleet new.key", "has a passphrase");
    assert!(knowing("fleet list --fleet new.key", "the first passphrase").unwrap_err().contains("not the passphrase"));
    let password = site.folder("far").enrolment().unwrap().fleet.password;
    assert!(!std::fs::read(site.path("new.key")).unwrap().windows(32).any(|window| window == password));

    assert!(site.with_password("", "fleet passphrase", "short").unwrap_err().contains("at least 8"));
    knowing("fleet passphrase --remove --fleet new.key", "the second passphrase").unwrap();
    site.shows("", "fleet list --fleet new.key", &["far"]);
}
