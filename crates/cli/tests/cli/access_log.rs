//! The log of sign-ins, exports, changes of accounts and views of protected people.

use serde_json::json;

use crate::scopes::token;
use crate::secrets::Secrets;
use crate::site::Site;
use crate::strangers::browse;

/// Each event's who, act, subject and detail, oldest first.
pub fn events(site: &Site, device: &str) -> Vec<String> {
    let file = site.run(device, "access-log");
    let event = |line: &str| {
        let cells = Vec::from_iter(line.trim_matches('"').split("\",\"").chain([""; 3]));
        [cells[2], cells[4], cells[5], cells[6]].join(" ").trim_end_matches([' ', '"', ',']).trim().to_owned()
    };
    Vec::from_iter(file.lines().skip(1)).into_iter().rev().map(event).collect()
}

fn protected(site: &Site, name: &str) -> String {
    let sighting = json!({ "kind": "sighting", "fields": { "name": name, "place": "Loft", "withheld": true } });
    let written: serde_json::Value = site.api("desk").post("/v1/records", &sighting).unwrap();
    written["record"].as_str().unwrap().into()
}

#[test]
fn the_log_has_each_act_once_outlasts_a_kill_and_keeps_text_as_text() {
    let mut site = Site::staffed(&[]);
    let [found, edited] = ["Zenobia Quill", "Odalys Wren"].map(|name| protected(&site, name));
    let other = site.write("desk", "sighting 'Ana Ruiz'");
    for form in ["name=ADMIN&password=a+guess", "name=my+secret+password&password=x"] {
        browse(site.addresses("desk").api.unwrap(), "POST /sign-in", "", form);
    }
    let [admin, caseworker, volunteer] = ["admin", "caseworker", "volunteer"].map(|name| site.sign_in("desk", name));
    volunteer.page("/?q=Zenobia+Quill");
    assert!(volunteer.ask("GET /exchange/people", "").starts_with("HTTP/1.1 403"));
    let pages = [
        "/?q=Zenobia+Quill".into(),
        format!("/records/{found}"),
        format!("/records/{edited}/edit"),
        format!("/records/{other}"),
    ];
    for path in pages.iter().map(String::as_str).chain(["/exchange/people", "/exchange/people", "/missing/print"]) {
        caseworker.page(path);
    }
    admin.send("/staff", "name=%3DSUM(A1)&password=high+ground&role_if_new=volunteer");
    admin.send("/staff/role", "name=volunteer&role=caseworker");
    admin.send("/staff/remove", "name=volunteer");
    caseworker.send("/password", "password=high+ground");
    let reader = token(&site, "desk", "read");
    for _ in 0..2 {
        browse(
            site.addresses("desk").api.unwrap(),
            &format!("GET /v1/records/{found}"),
            &format!("\r\nAuthorization: Bearer {reader}"),
            "",
        );
    }
    assert!(admin.page("/staff/log").contains("Zenobia Quill"));

    site.signal("desk", "KILL");
    site.serve("desk");
    let expected = [
        "Command line added_account admin admin",
        "Command line added_account caseworker caseworker",
        "Command line added_account volunteer volunteer",
        "wrong_password admin",
        "wrong_password",
        "admin signed_in",
        "caseworker signed_in",
        "volunteer signed_in",
        &format!("caseworker saw_protected {found}"),
        &format!("caseworker saw_protected {edited}"),
        "caseworker exported /exchange/people",
        "caseworker exported /exchange/people",
        "caseworker printed /missing/print",
        "admin added_account '=SUM(A1) volunteer",
        "admin set_role volunteer caseworker",
        "admin removed_account volunteer",
        "caseworker set_password caseworker",
        "Token for-read used_api GET /v1/records/{id}",
        // The log's own page names them.
        &format!("admin saw_protected {found}"),
        &format!("admin saw_protected {edited}"),
    ];
    assert_eq!(events(&site, "desk"), expected);
    assert_eq!(events(&site, "desk").last().unwrap(), "Command line exported /staff/log.csv");
    Secrets::of(&site, "desk", &["saw_protected", "SUM(A1)"]).assert_hidden();
}

#[cfg(target_os = "linux")]
#[test]
fn on_a_full_drive_a_protected_person_is_shown_only_if_the_event_will_outlast_a_kill() {
    use crate::store::{limit_files, serve_limited};
    let mut site = Site::staffed(&[]);
    let [shown, refused] = ["Zenobia Quill", "Odalys Wren"].map(|name| protected(&site, name));
    let other = site.write("desk", "sighting 'Ana Ruiz'");
    site.signal("desk", "TERM");
    let pid = serve_limited(&mut site, "desk", "unlimited");
    limit_files(&pid, 12_288);
    site.refuses("desk", "sighting 'Bo Chen'", "the disk is full");
    let caseworker = site.sign_in("desk", "caseworker");
    assert!(caseworker.page(&format!("/records/{shown}")).contains("Loft"));

    // Now not even the reserve can be written.
    limit_files(&pid, 1);
    assert!(!caseworker.ask(&format!("GET /records/{refused}"), "").contains("Loft"));
    assert!(caseworker.page(&format!("/records/{other}")).contains("Ana Ruiz"));

    site.signal("desk", "KILL");
    site.serve("desk");
    let logged = events(&site, "desk");
    assert_eq!(logged.iter().filter(|it| **it == format!("caseworker saw_protected {shown}")).count(), 1, "{logged:?}");
}

#[test]
fn a_replacement_laptop_gets_the_log_from_a_drive_and_neither_has_an_erased_name() {
    let mut site = Site::staffed(&["spare,shelter,North"]);
    let (entry, admin) = (protected(&site, "Zenobia Quill"), site.sign_in("desk", "admin"));
    admin.page(&format!("/records/{entry}"));
    assert!(admin.page("/staff/log").contains("Zenobia Quill"));
    admin.send("/erasures", &format!("entries=[\"{entry}\"]"));
    site.plug_in("usb");
    site.run("desk", "drive fill usb");

    site.serve("spare");
    site.run("spare", "drive take usb");
    assert_eq!(events(&site, "spare"), [""; 0]);
    site.run("spare", "lost desk --yes");
    (0..2).for_each(|_| drop(site.run("spare", "drive take usb")));
    for device in ["desk", "spare"] {
        let viewed = events(&site, device).into_iter().filter(|event| *event == format!("admin saw_protected {entry}"));
        assert_eq!(viewed.count(), 1, "{device}");
        let page = site.page(device, "/staff/log");
        assert!(page.contains(&entry) && !page.contains("Zenobia"), "{page}");
    }
}
