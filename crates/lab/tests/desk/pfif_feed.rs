//! The PFIF feed builds only some people at each request. Its followers must still have what a whole export gives.

use std::collections::BTreeMap;

use floodline_api::{EntryId, Kind, RecordId};
use jiff::{SignedDuration, Timestamp};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::erasing_one::make_final;
use crate::exchange::import;
use crate::laptop::Laptop;
use crate::until;
use crate::visitors::send;

const NAMES: [&str; 7] =
    ["Kwame Mensah", "Tomas Keller", "Thomas Keller", "Olga Petrova", "Fatima Noor", "Helen Brandt", "Yusuf Demir"];
const ACTS: usize = 160;

fn between<'a>(text: &'a str, tag: &str) -> Option<&'a str> {
    text.split_once(&format!("<pfif:{tag}>"))?.1.split('<').next()
}

/// One answer: its elements by their ids, without their entry dates, the latest of those, and how the export ended.
struct Answer {
    elements: BTreeMap<String, String>,
    latest: Option<Timestamp>,
    outcome: Value,
}

fn ask(desk: &Laptop, query: &str) -> Answer {
    let file = desk.page(&format!("/exchange/people?ticket=test{query}")).source;
    assert!(file.trim_end().ends_with("</pfif:pfif>"), "{file}");
    let mut outcome = Value::Null;
    until("the export has ended", || {
        outcome = serde_json::from_str(&desk.page("/exchange/exported?ticket=test").source).unwrap_or_default();
        !outcome.is_null()
    });
    let (mut elements, mut latest) = (BTreeMap::new(), None);
    for element in file.split("\n  <pfif:").skip(1).map(|it| it.split("\n  </pfif:").next().unwrap()) {
        let id = between(element, "note_record_id").or(between(element, "person_record_id")).unwrap();
        let date = between(element, "entry_date").unwrap();
        latest = latest.max(date.parse().ok());
        let element = element.replace(&format!("<pfif:entry_date>{date}"), "");
        assert_eq!(elements.insert(format!("{} {id}", &element[..4]), element), None, "{id} comes twice");
    }
    Answer { elements, latest, outcome }
}

/// What another desk orders two exports of an element by.
fn version(element: &str) -> (Option<i64>, Option<u64>) {
    let extra = element.split_once("<?floodline ").unwrap().1.split_once("?>").unwrap().0;
    let extra: Value = serde_json::from_str(extra).unwrap();
    (extra["revised"].as_i64(), extra["edition"]["updates"].as_u64())
}

#[derive(Default)]
struct Follower {
    since: Timestamp,
    elements: BTreeMap<String, String>,
}

impl Follower {
    fn poll(&mut self, desk: &Laptop) -> Value {
        let Answer { elements, latest, outcome } = ask(desk, &format!("&min_entry_date={}", self.since));
        self.since = latest.map_or(self.since, |latest| latest + SignedDuration::from_secs(1));
        for (id, element) in elements {
            let before = self.elements.insert(id, element.clone());
            assert!(before.iter().all(|it| version(it) <= version(&element)), "{before:?} came before {element}");
        }
        outcome
    }

    /// Returns how many records the feed built for it, and how many a whole export does.
    fn catch_up(&mut self, desk: &Laptop, history: &[String]) -> [u64; 2] {
        let (outcome, whole) = (self.poll(desk), ask(desk, ""));
        for (id, element) in &whole.elements {
            assert_eq!(self.elements.get(id), Some(element), "after {history:#?}");
        }
        let left_out = |it: &Value| json!([it["withheld"], it["waiting"], it["lacks"]]);
        assert_eq!(left_out(&outcome), left_out(&whole.outcome), "after {history:#?}");
        [outcome, whole.outcome].map(|it| it["built"].as_u64().unwrap())
    }
}

struct World {
    dice: ChaCha8Rng,
    entries: Vec<(EntryId, &'static str)>,
    rosters: Vec<RecordId>,
    erasures: Vec<String>,
    imports: u32,
}

impl World {
    /// Does nothing if the entry has been erased.
    fn set(&self, desk: &Laptop, entry: &EntryId, field: &str, value: Value) {
        let edit = serde_json::from_value(json!({ "set": { entry.mark(field): value } })).unwrap();
        desk.client().ask(&floodline_api::Request::Edit(entry.record, edit)).unwrap();
    }

    fn create(&mut self, desk: &Laptop, kind: Kind, about: Option<RecordId>, name: &'static str) {
        let other = *NAMES.choose(&mut self.dice).unwrap();
        let status = if kind == Kind::Person { "missing" } else { ["alive", "dead"][self.dice.gen_range(0..2)] };
        let mut fields = json!({ "name": name, "age": ([30, 70][self.dice.gen_range(0..2)]), "status": status });
        match self.dice.gen_range(0..8) {
            0 => fields["place"] = json!(format!("Tent 4 with {other}")),
            1 => fields["relatives"] = json!(format!("her aunt {other}")),
            2 => fields["text"] = json!(format!("{}\nShe came with {other}.", "It rained. ".repeat(40))),
            _ => {}
        }
        let create = serde_json::from_value(json!({ "kind": kind, "about": about, "fields": fields })).unwrap();
        let written = desk.client().ask(&floodline_api::Request::Create(create)).unwrap().result;
        if let Ok(floodline_api::Reply::Written(written)) = written {
            self.entries.push((written.record.into(), name));
        }
    }

    fn act(&mut self, desk: &Laptop, follower: &mut Follower) -> String {
        let (name, choice) = (*NAMES.choose(&mut self.dice).unwrap(), self.dice.gen_range(0..32));
        let [(one, their_name), (other, _)] = [(); 2].map(|()| self.entries.choose(&mut self.dice).unwrap().clone());
        let roster = *self.rosters.choose(&mut self.dice).unwrap();
        match choice {
            0..4 => self.create(desk, [Kind::Person, Kind::Sighting][choice % 2], None, name),
            4..7 if one.guest.is_none() => self.create(desk, Kind::Sighting, Some(one.record), their_name),
            4..9 => {
                let guest = format!("guest/g{}", self.entries.len());
                desk.edit(roster, json!({ "set": { &guest: { "name": name, "age": 30 } } }));
                self.entries.push((EntryId::of_field(roster, &guest), name));
            }
            9..13 => self.set(desk, &one, &format!("same/{other}"), json!(choice < 11)),
            13 => desk.edit(roster, json!({ "set": { "place": format!("Hall {}", self.entries.len()) } })),
            14..16 => self.set(desk, &one, "withheld", json!(true)),
            16..18 => self.entries.iter().for_each(|(entry, _)| {
                if entry.record.seq % 2 == choice as u32 % 2 && desk.is_marked(entry) {
                    self.set(desk, entry, "withheld", json!(false));
                }
            }),
            18 if one.guest.is_none() => self.set(desk, &one, "name", json!(name)),
            19 if one.guest.is_none() => self.set(desk, &one, "age", json!(30 + 40 * (self.entries.len() % 2))),
            20 if one.guest.is_none() => {
                let soon = Timestamp::from_second(Timestamp::now().as_second() + 2).unwrap();
                self.set(desk, &one, "expires", json!(soon.to_string()));
                follower.poll(desk);
                until("the entry has expired", || Timestamp::now() > soon + SignedDuration::from_secs(1));
            }
            21..23 => {
                let erased = desk.run(&["erase", &one.to_string(), "--yes", "--json"]).stdout;
                let erasure: Value = serde_json::from_slice(&erased).unwrap_or_default();
                self.erasures.extend(erasure["id"].as_str().map(String::from));
            }
            23 => self.erasures.pop().iter().for_each(|id| drop(desk.says(&["erasures", "undo", id, "--yes"]))),
            24 => {
                if let Some(id) = self.erasures.pop() {
                    make_final(desk, &id);
                    follower.poll(desk);
                    until("it has been destroyed", || desk.has_destroyed(&id));
                }
            }
            25 => {
                let key = self.dice.r#gen::<u32>().to_string();
                send(desk, &[("form", "safe"), ("key", &key), ("name", name), ("place", "Gym"), ("withheld", "yes")]);
            }
            26..28 if desk.page("/tray").source.contains("/drop") => drop(desk.page("/tray").send("/drop", &[])),
            28 => drop(import(desk, "rosters", &format!("place,name,age\nSchool,{name},30\n"))),
            _ => {
                self.imports += 1;
                let (id, date) = (
                    self.dice.gen_range(0..3),
                    Timestamp::from_second(1_700_000_000 + i64::from(self.imports)).unwrap(),
                );
                let expiry = if choice == 31 { "<expiry_date>2020-01-01T00:00:00Z</expiry_date>" } else { "" };
                let head = format!("<person_record_id>p{id}</person_record_id><source_date>{date}</source_date>");
                let note = format!(
                    "<note>{head}<note_record_id>n{date}</note_record_id><text>With {their_name}</text></note>"
                );
                let file = format!("<pfif><person>{head}{expiry}<full_name>{name}</full_name></person>{note}</pfif>");
                desk.run(&["import", "people", &desk.file("people.xml", &file)]);
            }
        }
        format!("{choice}: {name}, {one}, {other}")
    }
}

impl Laptop {
    fn is_marked(&self, entry: &EntryId) -> bool {
        let reading = self.client().ask(&floodline_api::Request::Read(entry.record)).unwrap().result;
        let Ok(floodline_api::Reply::Reading(reading)) = reading else { return false };
        reading.view().is_some_and(|view| view.withheld.contains_key(&entry.mark("withheld")))
    }

    fn has_destroyed(&self, erasure: &str) -> bool {
        let all = crate::erasing::json_of(self, &["erasures"]);
        all.as_array().unwrap().iter().any(|it| it["id"] == erasure && it["state"] == "final")
    }
}

fn play(seed: u64) {
    let desk = Laptop::start();
    let rosters = Vec::from_iter((0..2).map(|_| desk.create(Kind::Roster, json!({ "place": "Hall" }))));
    let dice = ChaCha8Rng::seed_from_u64(seed);
    let mut world = World { dice, entries: Vec::new(), rosters, erasures: Vec::new(), imports: 0 };
    NAMES.into_iter().for_each(|name| world.create(&desk, Kind::Person, None, name));
    let (mut eager, mut slow) = (Follower::default(), Follower::default());
    let (mut history, mut shortcuts) = (vec![format!("seed {seed}")], 0);
    for act in 0..ACTS {
        history.push(world.act(&desk, &mut eager));
        let [built, all] = eager.catch_up(&desk, &history);
        shortcuts += usize::from(built < all);
        if act % 9 == 8 {
            slow.catch_up(&desk, &history);
        }
    }
    assert!(shortcuts > ACTS / 2, "only {shortcuts} requests built fewer than everybody");
}

/// `CASEWORK_SEED` plays another history.
#[test]
fn followers_have_what_a_whole_export_gives_under_marks_cards_erasures_undos_and_expiries() {
    play(std::env::var("CASEWORK_SEED").map_or(1, |seed| seed.parse().unwrap()));
}

#[test]
fn a_request_builds_only_who_has_changed_and_the_namesakes_of_a_mark_that_has() {
    let (desk, mut follower) = (Laptop::start(), Follower::default());
    let person = |name: &str| desk.create(Kind::Person, json!({ "name": name, "status": "missing" }));
    (0..30).for_each(|_| _ = person("Helen Brandt"));
    let [marked, _, other] = ["Kwame Mensah", "Kwame Mensah", "Olga Petrova"].map(person);
    let mut built = || follower.catch_up(&desk, &[])[0];
    assert_eq!([built(), built()], [33, 0]);
    desk.create_about(other, json!({ "name": "Olga Petrova", "status": "alive" }));
    assert_eq!([built(), built()], [2, 0]);
    desk.edit(marked, json!({ "set": { "withheld": true } }));
    assert_eq!([built(), built()], [34, 0], "a name that has never been marked could be in anybody's text");
    desk.edit(marked, json!({ "set": { "withheld": false } }));
    assert_eq!([built(), built()], [2, 0]);
    crate::erasing_one::erase(&desk, other);
    assert_eq!([built(), built()], [2, 0]);
}

fn pass_on(desk: &Laptop, partner: &Laptop) {
    assert_eq!(import(partner, "people", &desk.says(&["export", "people"])).1, [] as [Value; 0]);
    partner.clear_imports();
}

#[test]
fn a_partner_takes_a_change_from_afar_that_ends_a_match_with_a_later_mark() {
    let ((mut north, south), partner) = (Laptop::two_camps(), Laptop::start());
    let sighting = |name: &str, place: &str, text: &str| {
        south
            .create(Kind::Sighting, json!({ "name": name, "age": 40, "status": "alive", "place": place, "text": text }))
    };
    let (bo, cy) = (sighting("Bo Chen", "Mill", "Came with Ana Ruiz"), sighting("Carl Weber", "Tent of Ana Ruiz", ""));
    north.exchange_with(&south);
    north.start_again_with("");
    make_final(&south, &crate::erasing_one::erase(&south, bo));
    south.edit(cy, json!({ "set": { "place": "Clinic" } }));
    crate::telling::next_second();
    north.create(Kind::Person, json!({ "name": "Ana Ruiz", "withheld": true }));
    let shown = || [partner.kiosk("Bo Chen").contains("Mill"), partner.kiosk("Carl Weber").contains("Clinic")];
    pass_on(&north, &partner);
    assert_eq!(shown(), [true, false]);
    north.exchange_with(&south);
    until("the erasure has come", || north.hits("Bo Chen") == 0);
    pass_on(&north, &partner);
    assert_eq!(shown(), [false, true]);
}

#[test]
fn the_note_that_an_imported_person_is_missing_is_withdrawn_when_their_news_comes_back() {
    let (desk, partner) = (Laptop::start(), Laptop::start());
    let head = "<person_record_id>a.org/1</person_record_id><source_date>2024-03-01T12:00:00Z</source_date>";
    let news = "<status>believed_alive</status><last_known_location>Mill</last_known_location>";
    let person = format!("<person>{head}<full_name>Bo Chen</full_name><age>40</age></person>");
    import(
        &desk,
        "people",
        &format!("<pfif>{person}<note>{head}<note_record_id>a.org/n</note_record_id>{news}</note></pfif>"),
    );
    desk.clear_imports();
    let is_missing_there = || {
        pass_on(&desk, &partner);
        partner.kiosk("Bo Chen").contains("Someone is looking for them")
    };
    assert!(!is_missing_there());
    let note = crate::pfif::record_of(&desk, "Bo Chen", "sighting");
    let order = json!({ "entries": [note], "staff": "Rosa" });
    let erasure: Value = desk.client().post("/v1/erasures", &order).unwrap();
    assert!(is_missing_there());
    desk.says(&["erasures", "undo", erasure["id"].as_str().unwrap(), "--yes"]);
    assert!(!is_missing_there() && partner.kiosk("Bo Chen").contains("Mill"));
}

#[test]
#[should_panic(expected = "is not withdrawn")]
fn known_bug_a_mark_withdraws_a_report_that_was_linked_before_it_arrived() {
    let (north, south) = Laptop::two_camps();
    let kofi = north.create(Kind::Person, json!({ "name": "Kofi Lindqvist", "status": "missing" }));
    north.create_about(kofi, json!({ "name": "Kofi Lindqvist", "status": "alive", "place": "Clinic" }));
    let absent = south.create(Kind::Person, json!({ "name": "K. Lindqvist", "status": "missing" }));
    north.edit(absent, json!({ "set": { format!("same/{kofi}"): true } }));
    let before = ask(&north, "").elements;
    north.edit(kofi, json!({ "set": { "withheld": true } }));
    let after = ask(&north, "").elements;
    assert!(!after.is_empty());
    before
        .keys()
        .filter(|id| id.starts_with("pers"))
        .for_each(|id| assert!(after.contains_key(id), "{id} is not withdrawn"));
}
