//! Erasing a person, with real processes: every page, feed and export, and every way of importing them again.

use std::io::Read;

use floodline_api::{Kind, RecordId};
use serde_json::{Value, json};

use crate::browser::Browser;
use crate::laptop::{Laptop, PASSWORD};
use crate::until;
use crate::visitors_drafts::ENTER;

const NAME: &str = "Zubeida Quillfeather";
/// Begins each of her long texts.
const MARKER: &str = "Xylophagous";
const PEOPLE: &str = "name,age,status,place,notes\nZubeida Quillfeather,41,dead,Weir,Xylophagous row of a list that another agency sent. It is longer than any value that a summary has room for even when that is a list. So it travels as a text and can be destroyed\n";
const GUESTS: &str = "place,name,age\nMill school,Zubeida Quillfeather,41\nMill school,Bo Chen,50\n";

fn text(what: &str) -> String {
    format!("{MARKER} {what}, which is long enough to travel apart from the summary")
}

pub fn json_of(device: &Laptop, arguments: &[&str]) -> Value {
    serde_json::from_str(&device.says(&[arguments, &["--json"]].concat())).unwrap()
}

fn file(device: &Laptop, path: &str) -> String {
    let mut bytes = Vec::new();
    device.download(path).read_to_end(&mut bytes).unwrap();
    String::from_utf8_lossy(&bytes).into()
}

/// Without the list of camps, whose order changes.
fn kiosk(device: &Laptop, name: &str) -> String {
    device.kiosk(name).split("How fresh").next().unwrap().into()
}

struct Case {
    report: RecordId,
    roster: RecordId,
    /// Her entries.
    entries: Vec<String>,
}

/// A report with a message, a sighting, an imported row and a stay, all linked. Bo Chen is on the same roster.
fn case(desk: &Laptop) -> Case {
    let report = desk.report(&[("name", NAME), ("age", "41"), ("description", &text("description"))]);
    desk.sighting_of(report, &[("name", NAME), ("status", "alive"), ("place", "Weir"), ("text", &text("notes"))]);
    desk.says(&["import", "people", &desk.file("people.csv", PEOPLE)]);
    desk.says(&["import", "rosters", &desk.file("guests.csv", GUESTS)]);
    desk.clear_imports();
    let hits = json_of(desk, &["search", NAME]);
    let entry = |hit: &Value| {
        floodline_api::EntryId::of_field(
            hit["record"].as_str().unwrap().parse().unwrap(),
            hit["field"].as_str().unwrap(),
        )
    };
    let entries = Vec::from_iter(hits["hits"].as_array().unwrap().iter().map(entry));
    assert_eq!(entries.len(), 4);
    for other in entries.iter().filter(|other| other.record != report) {
        desk.edit(report, json!({ "set": { format!("same/{other}"): true } }));
    }
    let guest = entries.iter().find(|entry| entry.guest.is_some()).unwrap();
    desk.edit(guest.record, json!({ "set": { guest.mark("notes"): text("note on a guest") } }));
    desk.edit(report, json!({ "set": { "message/1": [text("message").repeat(3)] } }));
    Case { report, roster: guest.record, entries: entries.iter().map(ToString::to_string).collect() }
}

/// The outputs in which she is named or quoted.
fn showing(device: &Laptop, Case { roster, entries, .. }: &Case) -> Vec<String> {
    let mut paths = Vec::from(
        ["/waiting", "/missing", "/missing/print", "/messages", "/sent", "/rosters", "/news", "/overview"]
            .map(String::from),
    );
    paths.extend(["person", "sighting", "roster"].map(|kind| format!("/v1/records?kind={kind}")));
    paths.extend(["", "/print"].map(|page| format!("/rosters/{roster}{page}")));
    for entry in entries {
        paths.extend(["", "/history", "/edit", "/photo"].map(|page| format!("/records/{entry}{page}")));
        paths.push(format!("/v1/records/{}", entry.split('.').next().unwrap()));
    }
    let mut outputs = Vec::from_iter(paths.into_iter().map(|path| (device.page(&path).source, path)));
    outputs
        .extend(["people", "rosters"].map(|subject| (file(device, &format!("/exchange/{subject}")), subject.into())));
    outputs.push((device.says(&["search", "Zubayda Quilfeather"]), "search".into()));
    outputs.push((device.client().post::<Value>("/v1/changes", &json!({})).unwrap().to_string(), "feed".into()));
    let showing = outputs.into_iter().filter(|(text, _)| text.contains("Quillfeather") || text.contains(MARKER));
    showing.map(|(_, output)| output).collect()
}

#[test]
fn an_erased_person_is_in_no_page_feed_or_export_until_that_is_undone() {
    let (north, mut south) = Laptop::two_camps();
    let case = case(&north);
    south.exchange_with(&north);
    until("her family's search is listed", || north.page("/waiting").source.contains(NAME));
    let before = showing(&north, &case);
    for output in ["/waiting", "/sent", "people", "rosters", "search", "feed", &format!("/rosters/{}", case.roster)] {
        assert!(before.iter().any(|it| it == output), "{output} never showed her: {before:?}");
    }
    let on_kiosk = kiosk(&north, NAME);
    let pfif = north.file("own.pfif", &file(&north, "/exchange/people"));
    let own_sheet = north.file("own.csv", &file(&north, "/exchange/rosters"));

    let erasure = json_of(&north, &["erase", &case.report.to_string(), "--staff", "Noor", "--yes"]);
    assert_eq!(erasure["entries"].as_array().unwrap().len(), 4, "{erasure}");
    for device in [&north, &south] {
        until("she is hidden", || showing(device, &case).is_empty());
        assert_eq!(kiosk(device, NAME), kiosk(device, "Nobody Known").replace("Nobody Known", NAME));
        assert!(device.says(&["read", &case.report.to_string()]).starts_with("Erased"));
        assert!(device.record(case.report).text().contains("has been erased"));
        assert!(device.page(&format!("/rosters/{}", case.roster)).text().contains("Bo Chen"));
    }
    assert_ne!(on_kiosk, kiosk(&north, NAME));

    let (people, guests) =
        (north.file("people.csv", PEOPLE), north.file("more.csv", &format!("{GUESTS}Mill school,Cy Dunn,9\n")));
    // A list with no camp is of the importer's own.
    let imports = [
        (&south, "people", &people),
        (&south, "people", &pfif),
        (&north, "rosters", &guests),
        (&north, "rosters", &own_sheet),
    ];
    for (desk, subject, path) in imports {
        let progress = json_of(desk, &["import", subject, path]);
        assert!(progress["erased"] != 0 && progress["bad"] == 0, "{path}: {progress}");
        assert_eq!(showing(desk, &case), [""; 0], "after importing {path}");
    }
    assert_eq!(north.hits("Cy Dunn"), 1);

    south.says(&["erasures", "undo", erasure["id"].as_str().unwrap(), "--yes"]);
    until("she is back everywhere", || north.hits(NAME) == 4 && north.page("/waiting").source.contains(NAME));
    assert_eq!(north.values(case.report, "description"), [text("description")]);
    assert_eq!(kiosk(&north, NAME), on_kiosk);
}

#[test]
fn an_erasure_does_not_lift_the_protection_of_an_entry_that_nobody_has_linked() {
    let desk = Laptop::start();
    let report = desk.create(Kind::Person, json!({ "name": NAME, "status": "missing", "withheld": true }));
    desk.create(Kind::Sighting, json!({ "name": NAME, "status": "alive", "place": "Safe house" }));
    desk.says(&["erase", &report.to_string(), "--yes"]);
    assert_eq!(desk.hits(NAME), 1);
    assert!(!desk.kiosk(NAME).contains("Safe house") && !file(&desk, "/exchange/people").contains("Safe house"));
}

#[test]
fn staff_erase_at_one_desk_and_confirm_at_another_each_with_their_own_password() {
    let (north, mut south) = Laptop::two_camps();
    let case = case(&north);
    south.exchange_with(&north);
    let (first, second) = (north.sign_in(Browser::laptop()), south.sign_in(Browser::phone()));
    first.go(&format!("{}/records/{}", north.url, case.report));
    first.press("Erase this person");
    first.sees("These 4 entries will be erased");
    first.fill(&[("Your own password", "not hers")]);
    first.press("Erase on every device");
    first.sees("do not go together");
    assert_eq!(north.hits(NAME), 4);
    first.fill(&[("Your own password", PASSWORD)]);
    first.press("Erase on every device");
    first.sees("this camp ordered that erasure");

    until("the other camp has heard", || south.hits(NAME) == 0);
    second.go(&format!("{}/erasures", south.url));
    second.sees("Noor, desk");
    second.picture("erasure-to-confirm-on-a-phone");
    second.fill(&[("Your own password", PASSWORD)]);
    second.press("Confirm, and destroy");
    second.agree();
    until("it is final", || json_of(&north, &["erasures"])[0]["state"] == "final");
    assert!(!north.page("/erasures").source.contains(NAME));
    let id = json_of(&north, &["erasures"])[0]["id"].as_str().unwrap().to_owned();
    assert!(
        String::from_utf8_lossy(&north.run(&["erasures", "undo", &id, "--yes"]).stderr).contains("cannot be undone")
    );
}

/// How often the marker is in the device's store, once that is decrypted. It reads free pages and the log too.
fn marks_in_store(device: &Laptop) -> usize {
    let files = floodline_store::decrypted_files(&device.folder(), device.store_settings().key).unwrap();
    files.windows(MARKER.len()).filter(|bytes| *bytes == MARKER.as_bytes()).count()
}

#[test]
fn her_texts_leave_every_page_of_the_store_and_no_kill_repair_or_old_backup_brings_them_back() {
    let mut desk = Laptop::start();
    let case = case(&desk);
    let other = desk.create(
        Kind::Sighting,
        json!({ "name": "Bo Chen", "text": "He came in with the ferry, and is asking after his two sisters" }),
    );
    assert!(marks_in_store(&desk) > 0);
    let drive = tempfile::tempdir().unwrap();
    let drive = drive.path().to_str().unwrap();
    desk.says(&["drive", "fill", drive]);

    let erasure = json_of(&desk, &["erase", &case.report.to_string(), "--yes"]);
    let id = erasure["id"].as_str().unwrap();
    assert!(!desk.run(&["erasures", "confirm", id, "--yes"]).status.success());
    desk.says(&["erasures", "confirm", id, "--with-fleet-key", "--yes"]);
    desk.start_again();
    until("the store has nothing of her texts", || marks_in_store(&desk) == 0);

    desk.kill();
    desk.salvage();
    desk.start_again();
    desk.says(&["drive", "take", drive]);
    until("the others are back", || !desk.values(other, "text").is_empty());
    until("the desk shows nothing of her", || showing(&desk, &case).is_empty());
    desk.kill();
    assert_eq!(marks_in_store(&desk), 0);
}

#[test]
fn the_totals_of_a_running_shelter_stop_counting_an_erased_person() {
    let desk = Laptop::start();
    let report = desk.report(&[("name", NAME), ("age", "41")]);
    desk.report(&[("name", "Bo Chen"), ("age", "50")]);
    until("both are counted as missing", || desk.fates() == [2, 0, 0, 0]);
    desk.says(&["erase", &report.to_string(), "--yes"]);
    until("only one is", || desk.fates() == [1, 0, 0, 0]);
}

#[test]
fn an_unread_message_is_back_as_soon_as_its_persons_erasure_is_undone() {
    let (north, mut south) = Laptop::two_camps();
    let sighting = north.create(Kind::Sighting, json!({"name": NAME, "place": "Gym", "camp": "south"}));
    north.record(sighting).send("/message", &[("message", "Keep her there")]);
    south.exchange_with(&north);
    until("the message is announced", || south.page("/messages").text().contains("Keep her there"));
    let erasure = json_of(&south, &["erase", &sighting.to_string(), "--yes"]);
    until("it is hidden", || south.page("/messages").text().contains("no unread messages"));
    south.says(&["erasures", "undo", erasure["id"].as_str().unwrap(), "--yes"]);
    until("it is back", || {
        let page = south.page("/messages").text();
        assert!(!page.contains("no unread messages"), "{page}");
        page.contains("Keep her there")
    });
}

#[test]
fn enter_in_the_log_decides_nothing_and_an_undone_erasure_still_says_whom_it_was_for() {
    let (north, mut south) = Laptop::two_camps();
    let report = north.report(&[("name", NAME)]);
    north.says(&["erase", &report.to_string(), "--yes"]);
    south.exchange_with(&north);
    let desk = south.sign_in(Browser::laptop());
    desk.go(&format!("{}/erasures", south.url));
    desk.sees("Confirm, and destroy");
    // A form is submitted before the key's press returns, so the count needs no wait.
    desk.run("window.submitted = 0; addEventListener('submit', () => window.submitted++, true)");
    desk.fill(&[("Your own password", &format!("{PASSWORD}{ENTER}"))]);
    assert_eq!(desk.run("return window.submitted"), 0);
    assert_eq!(json_of(&south, &["erasures"])[0]["state"], "ordered");
    desk.picture("erasure-to-confirm");
    desk.press("Undo");
    desk.sees("They are shown again");
    desk.sees(NAME);
}
