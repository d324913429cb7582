//! An upgraded, a repaired and a restored shelter each answer as one with the same writes that met no such event.
//!
//! Each starts from a full folder that an earlier release wrote. `tests/releases/README.md` describes those.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use floodline_api::{RecordId, Request};
use serde_json::{Value, json};

use crate::site::{Site, until};
use crate::strangers::{AMY, browse, is_staff, sign_in};
use crate::upgrades::copy_files;

/// Current, former and departed names, and Latin spellings of those in other scripts.
const NAMES: [&str; 10] = [
    "Ana Ruiz",
    "Maria Ivanova",
    "Mohammed Alhassan",
    "Lucia Ferreira",
    "Wanda Kowalczyk",
    "Selma Okoye",
    "Ife Okoro",
    "Tomas Berg",
    "Omar Haddad",
    "Graciela Montenegro",
];

/// By question.
type Answers = BTreeMap<String, Value>;

/// Lists where two answers differ, but for the ages of records and news, which depend on who is asked and when.
fn compare(path: &str, answer: &Value, control: &Value, differences: &mut Vec<String>) {
    match (answer, control) {
        (Value::Object(ours), Value::Object(theirs)) => {
            for key in BTreeSet::from_iter(ours.keys().chain(theirs.keys()))
                .into_iter()
                .filter(|&key| key != "seconds" && !key.starts_with("news"))
            {
                compare(&format!("{path}/{key}"), &answer[key], &control[key], differences);
            }
        }
        (Value::Array(ours), Value::Array(theirs)) if ours.len() == theirs.len() => {
            (0..ours.len()).for_each(|at| compare(&format!("{path}/{at}"), &ours[at], &theirs[at], differences));
        }
        _ if answer == control => {}
        _ => differences.push(format!("{path} is {answer}\n  and not {control}")),
    }
}

/// The words of each card on a page, without its ages. The control's standing search is the newer, so the order of the
/// cards is left out.
fn words(page: &str) -> Value {
    let (_, main) = page.split_once("<main").unwrap();
    let words_of = |card: &str| {
        let parts = card.split('<').filter_map(|piece| Some(piece.split_once('>')?.1));
        let parts = parts.filter(|part| !part.contains(" ago") && !part.contains("just now"));
        Vec::from_iter(parts.flat_map(str::split_whitespace)).join(" ")
    };
    let mut cards = Vec::from_iter(main.split("<article").flat_map(|it| it.split("</article")).map(words_of));
    cards.sort();
    json!(cards)
}

struct Casework {
    site: Site,
    records: Vec<RecordId>,
}

impl Casework {
    fn of_format(format: u32) -> Self {
        let release = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/releases/casework-{format}"));
        let mut site = Site::with(&["other,handheld,North"]);
        for (device, capacity) in [("desk", "500 KB"), ("control", "50 MB")] {
            copy_files(&release.join(device), &site.path(&format!("devices/{device}")));
            site.configure(device, &format!("discovery = false\ncapacity = '{capacity}'"));
            site.serve(device);
        }
        let ids = fs::read_to_string(release.join("records")).unwrap();
        Self { site, records: ids.lines().map(|id| id.parse().unwrap()).collect() }
    }

    fn ask(&self, device: &str, request: Request) -> Value {
        json!(self.site.api(device).ask(&request).unwrap().result)
    }

    fn answers(&self, device: &str) -> Answers {
        let (site, mut answers) = (&self.site, Answers::new());
        until("it has caught up", || site.json(device, "status --new-session")["catching_up"] == false);
        let desk = site.addresses(device).api.unwrap();
        for &id in &self.records {
            answers.insert(format!("read {id}"), self.ask(device, Request::Read(id)));
        }
        for kind in ["person", "sighting", "roster", "supply"] {
            let list = serde_json::from_value(json!({ "kind": kind, "limit": 100 })).unwrap();
            answers.insert(format!("list {kind}"), self.ask(device, Request::List(list)));
        }
        for name in NAMES {
            for departed in [false, true] {
                let search = serde_json::from_value(json!({ "name": name, "limit": 20, "departed": departed }));
                answers.insert(format!("search {name} {departed}"), self.ask(device, Request::Search(search.unwrap())));
            }
            let kiosk = browse(desk, &format!("GET /?q={}", name.replace(' ', "+")), "", "");
            answers.insert(format!("kiosk {name}"), words(&kiosk));
        }
        answers.insert(
            "links".into(),
            self.ask(device, Request::Links(self.records.iter().map(|&id| id.into()).collect())),
        );
        answers.insert("marks".into(), self.ask(device, Request::Marks { known: None }));
        until("the standing searches have run", || site.page(device, "/waiting").contains("news for 2 families"));
        for page in ["/overview/totals", "/supplies", "/rosters", "/missing", "/waiting", "/staff"] {
            answers.insert(page.into(), words(&site.page(device, page)));
        }
        answers.insert("sign in".into(), json!(sign_in(desk, AMY).is_some_and(|cookie| is_staff(desk, &cookie))));
        answers
    }

    /// What a new shelter answers once it has the desk's writes, and the same staff and standing search.
    fn control(&self) -> Answers {
        self.site.plug_in("usb");
        self.site.run("desk", "drive fill usb");
        self.site.run("control", "drive take usb");
        let api = self.site.api("control");
        api.submit("/staff", [("name", "amy"), ("password", "high ground")]).unwrap();
        api.submit("/waiting", [("name", "Ana Ruiz"), ("contact", "Her brother, tent 4")]).unwrap();

        let answers = self.answers("control");
        let says = |question: &str, words: &str| answers[question].to_string().contains(words);
        assert!(self.records.len() > 15 && self.records.iter().all(|id| says(&format!("read {id}"), "whole")));
        assert!(says("search Maria Ivanova false", "Мария Иванова") && says("search Tomas Berg true", "Tomas Berg"));
        assert!(["Lucia Ferreira", "Wanda Kowalczyk", "Selma Okoye"].iter().all(|name| says("marks", name)));
        assert!(says("kiosk Omar Haddad", "Church hall") && !says("kiosk Lucia Ferreira", "Clinic"));
        assert!(says("/supplies", "480") && says("sign in", "true"));
        answers
    }

    fn assert_answers_as(&self, control: &Answers, event: &str) {
        let mut differences = Vec::new();
        compare("", &json!(self.answers("desk")), &json!(control), &mut differences);
        assert!(differences.is_empty(), "after {event}:\n{}", differences.join("\n"));
        // No other device has given a receipt for any of its writes.
        for &id in &self.records {
            assert_eq!(self.ask("desk", Request::Stage(id)), json!({ "Ok": { "stage": "saved" } }), "after {event}");
        }
    }
}

fn check(format: u32) {
    let mut camp = Casework::of_format(format);
    let control = camp.control();
    camp.assert_answers_as(&control, "the upgrade");

    // The damage is more than can be mended in place, and takes nothing of the log.
    camp.site.signal("desk", "TERM");
    let path = camp.site.path("devices/desk/store.db");
    let mut bytes = fs::read(&path).unwrap();
    bytes[8 << 10..24 << 10].fill(0xaa);
    bytes.last_chunk_mut::<2>().unwrap().iter_mut().for_each(|byte| *byte ^= 0xff);
    fs::write(path, bytes).unwrap();
    camp.site.serve("desk");
    assert!(camp.site.log("desk").contains("the store is repaired"));
    // A lone shelter may say that it lacks marks after a repair, until a person accepts those that it has.
    camp.ask("desk", Request::AcceptMarks);
    camp.assert_answers_as(&control, "the repair");

    camp.site.empty("desk");
    camp.site.run("desk", "drive take usb");
    camp.assert_answers_as(&control, "the restore");
}

#[test]
fn a_shelter_of_format_7_answers_alike_after_each_event() {
    check(7);
}

#[test]
fn a_shelter_of_format_9_answers_alike_after_each_event() {
    check(9);
}

#[test]
fn a_shelter_of_format_11_answers_alike_after_each_event() {
    check(11);
}

#[test]
fn a_shelter_of_format_13_answers_alike_after_each_event() {
    check(13);
}
