//! People as PFIF: later versions, several shelters, and what another fleet makes of an export.

use floodline_api::{Kind, RecordId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::exchange::import;
use crate::laptop::Laptop;
use crate::telling::next_second;
use crate::until;

fn element(tag: &str, day: u32, fields: &[(&str, &str)]) -> String {
    let fields: String = fields.iter().map(|(name, text)| format!("<{name}>{text}</{name}>")).collect();
    format!("<{tag}><source_date>2024-03-{day:02}T12:00:00Z</source_date>{fields}</{tag}>\n")
}

fn person(id: &str, day: u32, fields: &[(&str, &str)]) -> String {
    element("person", day, &[&[("person_record_id", id)], fields].concat())
}

fn adult(id: &str, day: u32, name: &str) -> String {
    person(id, day, &[("full_name", name), ("age", "34")])
}

fn withdrawal(id: &str, day: u32) -> String {
    person(id, day, &[("expiry_date", "2024-03-01T00:00:00Z")])
}

fn note(id: &str, on: &str, day: u32, status: &str, place: &str) -> String {
    let ids = [("note_record_id", id), ("person_record_id", on)];
    element("note", day, &[&ids[..], &[("status", status), ("last_known_location", place)]].concat())
}

/// New, changed and already here, for a file with no bad rows.
#[track_caller]
fn load_file(laptop: &Laptop, file: &str) -> Value {
    let (counts, bad) = import(laptop, "people", file);
    assert_eq!(bad, [] as [Value; 0], "{file}");
    counts
}

#[track_caller]
fn load(laptop: &Laptop, elements: &[String]) -> Value {
    load_file(laptop, &format!("<pfif>{}</pfif>", elements.concat()))
}

fn export(laptop: &Laptop) -> String {
    laptop.says(&["export", "people"])
}

/// Whether any element with this id has more than a placeholder may: an id, dates, and an empty name.
pub fn tells_of(export: &str, id: &str) -> bool {
    let allowed = ["person>", "person_record_id>", "entry_date>", "expiry_date>", "source_date>", "full_name/>"];
    let is_bare =
        |element: &str| element.split("<pfif:").skip(1).all(|tag| allowed.iter().any(|it| tag.starts_with(it)));
    export
        .split("\n  </pfif:")
        .any(|element| element.contains(id) && !is_bare(element.rsplit("1.4\">").next().unwrap()))
}

pub fn record_of(laptop: &Laptop, name: &str, kind: &str) -> RecordId {
    let found: Value = serde_json::from_str(&laptop.says(&["search", name, "--json"])).unwrap();
    let hit = found["hits"].as_array().unwrap().iter().find(|hit| hit["summary"]["kind"] == kind).unwrap();
    hit["record"].as_str().unwrap().parse().unwrap()
}

fn correct(laptop: &Laptop, record: RecordId, typed: &[(&str, &str)]) {
    laptop.page(&format!("/records/{record}/edit")).send("/edit", typed);
}

fn judge(laptop: &Laptop, one: impl ToString, other: impl ToString, same: bool) {
    let (one, other) = (one.to_string(), other.to_string());
    let page = laptop.record(&one);
    if page.source.contains(&format!("name=\"other\" value=\"{other}\"")) {
        page.judge(other, same);
    } else {
        let form =
            [("key", &*floodline_client::fresh_key()), ("other", &other), ("same", if same { "yes" } else { "no" })];
        laptop.client().submit(&format!("/records/{one}/link"), form).unwrap();
    }
}

#[test]
fn a_later_version_replaces_what_the_file_changed_and_is_no_news_of_its_person() {
    let laptop = Laptop::start();
    let first = [("full_name", "Ana Ruis"), ("age", "41"), ("sex", "male"), ("author_phone", "555 0101")];
    load(&laptop, &[person("p", 1, &first), note("n", "p", 2, "believed_alive", "Stadium")]);
    let ana = record_of(&laptop, "Ana Ruis", "person");
    correct(&laptop, ana, &[("age", "43")]);
    assert_eq!(load(&laptop, &[person("p", 3, &[("full_name", "Ana Ruiz"), ("age", "41")])]), json!([0, 1, 0]));
    let now = ["name", "age", "sex", "contact"].map(|field| laptop.values(ana, field));
    assert_eq!(json!(now), json!([["Ana Ruiz"], [43], [], []]));
    assert!(laptop.kiosk("Ana Ruiz").contains("Stadium") && !laptop.lists_as_missing("Ana"));
    assert!(export(&laptop).contains("<pfif:age>43<"));

    // A note's new status stands beside a volunteer's correction.
    let seen = record_of(&laptop, "Ana Ruis", "sighting");
    correct(&laptop, seen, &[("status", "injured")]);
    assert_eq!(load(&laptop, &[note("n", "p", 9, "believed_dead", "Stadium")]), json!([0, 1, 0]));
    let statuses = laptop.values(seen, "status");
    assert!(statuses.contains(&"dead".into()) && statuses.contains(&"injured".into()), "{statuses:?}");
}

#[test]
fn a_person_with_no_date_is_exported_with_that_of_their_import() {
    let laptop = Laptop::start();
    load(&laptop, &["<person><person_record_id>p</person_record_id><full_name>Ana</full_name></person>".into()]);
    assert!(export(&laptop).contains("<pfif:source_date>2"));
}

#[test]
fn every_name_of_a_person_finds_them_and_is_exported() {
    let laptop = Laptop::start();
    load(
        &laptop,
        &[person("p", 1, &[("full_name", "Helen Brandt\nWanjiru Kamau"), ("alternate_names", "Posy Okafor")])],
    );
    for name in ["Helen Brandt", "Wanjiru Kamau", "Posy Okafor"] {
        assert!(laptop.page(&format!("/?q={name}")).text().contains("1 person Helen Brandt"), "{name}");
        assert_eq!(export(&laptop).matches(name).count(), 1, "{name}");
    }
    load(&laptop, &[adult("p", 2, "Helen Brandt")]);
    assert_eq!(laptop.hits("Posy Okafor"), 0);
}

#[test]
fn a_note_takes_its_person_off_the_list_with_one_write_so_no_interruption_can_come_between() {
    let laptop = Laptop::start();
    load(&laptop, &[adult("p", 1, "Ana Ruiz"), note("n", "p", 2, "believed_alive", "Stadium")]);
    assert!(!laptop.lists_as_missing("Ana"));
    let report = laptop.page(&format!("/v1/records/{}", record_of(&laptop, "Ana Ruiz", "person"))).source;
    assert_eq!(serde_json::from_str::<Value>(&report).unwrap()["version"]["updates"], 1);
}

#[test]
fn a_withdrawn_person_stays_hidden_in_whichever_order_the_files_come() {
    let laptop = Laptop::start();
    let old = |id: &str, name| [adult(id, 1, name), note(&format!("{id}.{name}"), id, 2, "believed_alive", "Refuge")];
    load(&laptop, &[withdrawal("p", 5)]);
    load(&laptop, &old("p", "Ana Ruiz"));
    load(&laptop, &old("q", "Helen Brandt"));
    load(&laptop, &[withdrawal("q", 5)]);
    load(&laptop, &[adult("q", 1, "Helen Brandt"), note("further", "q", 3, "believed_alive", "Refuge")]);
    laptop.clear_imports();
    assert!(["Ana Ruiz", "Helen Brandt"].iter().all(|name| !laptop.kiosk(name).contains("Refuge")));
    load(&laptop, &[adult("q", 6, "Helen Brandt")]);
    laptop.clear_imports();
    assert!(laptop.kiosk("Helen Brandt").contains("Refuge"));
}

#[test]
fn a_retracted_note_stays_hidden_when_an_older_file_comes_after_it() {
    let laptop = Laptop::start();
    let version = |day: u32, status, place, is_retracted: bool| {
        let extra = json!({ "revised": 1_709_294_400 + day * 86_400, "is_retracted": is_retracted });
        note("n", "p", day, status, place).replace("</note>", &format!("<?floodline {extra}?></note>"))
    };
    load(&laptop, &[adult("p", 1, "Helen Brandt"), version(5, "", "", true)]);
    load(&laptop, &[version(2, "believed_dead", "The weir", false)]);
    let page = laptop.page("/?q=Helen Brandt").text();
    assert!(!page.contains("The weir") && laptop.lists_as_missing("Helen"), "{page}");
    load(&laptop, &[version(6, "believed_alive", "Stadium", false)]);
    assert!(laptop.kiosk("Helen Brandt").contains("Stadium"));
}

#[test]
fn a_note_follows_its_persons_name_and_age_unless_a_volunteer_has_corrected_it() {
    let laptop = Laptop::start();
    load(&laptop, &[adult("p", 1, "Ana Ruiz"), note("n", "p", 2, "believed_alive", "Stadium")]);
    let seen = record_of(&laptop, "Ana Ruiz", "sighting");
    let now = || json!(["name", "age"].map(|field| laptop.values(seen, field)));
    load(&laptop, &[person("p", 3, &[("full_name", "Helen Brandt"), ("age", "14")])]);
    assert_eq!(now(), json!([["Helen Brandt"], [14]]));
    correct(&laptop, seen, &[("age", "15")]);
    load(&laptop, &[adult("p", 4, "Li Na")]);
    assert_eq!(now(), json!([["Li Na"], [15]]));
}

#[test]
fn an_id_is_one_person_at_every_shelter_even_if_two_imported_it_before_they_met() {
    let (north, mut south) = Laptop::two_camps();
    let both =
        [adult("a", 1, "Ana Ruiz"), adult("h", 1, "Helen Brandt"), note("n", "h", 2, "believed_alive", "Refuge")];
    load(&north, &both);
    load(&south, &both);
    load(&north, &[withdrawal("h", 5), note("m", "a", 4, "believed_alive", "Stadium")]);
    load(&north, &[adult("k", 1, "Kwame Mensah"), adult("t", 1, "Tomas Keller")]);
    south.meet(&north);
    until("the imports have crossed", || south.hits("Tomas Keller") == 1);
    assert!(!south.lists_as_missing("Ana"), "{}", south.page("/?q=Ana Ruiz").text());
    let told = south.kiosk("Helen Brandt");
    assert!(!told.contains("Refuge"), "{told}");
    assert_eq!(load(&south, &[adult("k", 2, "Yaw Boateng"), withdrawal("t", 2)]), json!([0, 2, 0]));
    let exported = export(&south);
    let counts = ["Ana Ruiz", "Helen", "Kwame", "Yaw Boateng", "Tomas"].map(|name| exported.matches(name).count());
    assert_eq!(counts, [1, 0, 0, 1, 0], "{exported}");
}

#[test]
fn an_export_that_comes_ahead_of_its_records_gives_way_to_them() {
    let (north, mut south) = Laptop::two_camps();
    let ana = north.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    assert_eq!(load_file(&south, &export(&north)), json!([2, 0, 0]));
    assert!(south.lists_as_missing("Ana"));
    north.record(ana).send("/reunite", &[]);
    south.meet(&north);
    until("the report has crossed", || south.values(ana, "status") == ["reunited"]);
    assert!(!south.lists_as_missing("Ana"));
    assert_eq!(export(&south).matches("<pfif:person>").count(), 1);
}

#[test]
fn an_export_gives_no_disputed_death_no_flooded_place_and_takes_back_a_mistake() {
    let laptop = Laptop::start();
    let disputed = laptop.create(Kind::Person, json!({ "name": "Ana Ruiz", "status": "dead" }));
    laptop.edit(disputed, json!({ "set": { "status": "alive" }, "seen": [] }));
    let found = laptop.report(&[("name", "Li Na"), ("place", "Mill road")]);
    laptop.record(found).send("/reunite", &[]);
    load(&laptop, &[adult("p", 1, "Helen Brandt")]);
    let mistaken = record_of(&laptop, "Helen Brandt", "person");
    correct(&laptop, mistaken, &[("status", "dead")]);
    assert_eq!(export(&laptop).matches("believed_dead").count(), 1);
    correct(&laptop, mistaken, &[("status", "missing")]);
    let exported = export(&laptop);
    let counts = ["believed_dead", "believed_missing", "Mill road"].map(|text| exported.matches(text).count());
    assert_eq!(counts, [0, 1, 0], "{exported}");
}

#[test]
fn text_that_an_export_lacked_is_made_good_by_a_whole_one_and_never_erased() {
    let (here, there) = (Laptop::start(), Laptop::start());
    here.create(Kind::Sighting, json!({ "name": "Ana Ruiz", "status": "alive", "text": "Needs insulin" }));
    let whole = export(&here);
    let partial = whole.replace("Needs insulin", "").replace("{\"revised\"", "{\"is_partial\":true,\"revised\"");
    for (file, has_text) in [(&partial, false), (&whole, true), (&partial, true)] {
        load_file(&there, file);
        assert_eq!(export(&there).contains("Needs insulin"), has_text);
    }
}

/// Unlike enough that a search for one finds no other.
const NAMES: [&str; 4] = ["Ana Ruiz", "Helen Brandt", "Kwame Mensah", "Tomas Keller"];

/// What a desk says of the person of a report: whether they are listed as missing, and unless accounts differ,
/// their latest status, with the place if they were found there.
fn news(laptop: &Laptop, name: &str) -> (bool, String) {
    let page = laptop.page(&format!("/?q={name}")).source;
    // A card is headed by the name on one of its reports, and gives any other beside that report.
    let is_theirs = |card: &&str| {
        let is_headed = card.contains(&format!("<h3><bdi>{name}<"));
        let mut reports =
            card.split("class=\"entry\"").filter(|entry| entry.contains("Reported") && !entry.contains("Not known"));
        reports.any(|report| report.contains(name) || (is_headed && !report.contains("<small>")))
    };
    let card = page.split("<article").skip(1).map(|card| card.split("</article>").next().unwrap());
    let card = card.into_iter().find(is_theirs).unwrap_or_else(|| panic!("{page}"));
    let between = |text: &str, start, end| Some(text.split_once(start)?.1.split_once(end)?.0.to_owned());
    let latest = card.split("class=\"entry\"").nth(1).unwrap();
    let status = between(latest, "data-status=\"", "\"").unwrap_or_default().replace("sheltered", "alive");
    let place = between(latest, "<bdi>", "<").filter(|place| place.starts_with("Camp")).unwrap_or_default();
    // Another fleet has the camp as part of the place's name.
    let place = place.trim_end_matches(" (North)");
    (
        laptop.lists_as_missing(name),
        if card.contains("notice") { "accounts differ".into() } else { format!("{status} {place}") },
    )
}

/// Plays a random history at one desk, and takes an export to another after every few steps.
fn round_trip(seed: u64) {
    let (here, there, mut dice) = (Laptop::start(), Laptop::start(), ChaCha8Rng::seed_from_u64(seed));
    load(
        &here,
        &[adult("example.org/1", 1, NAMES[0]), note("example.org/2", "example.org/1", 2, "believed_alive", "Camp 0")],
    );
    let mut reports = vec![record_of(&here, NAMES[0], "person")];
    reports.extend(NAMES[1..].iter().map(|name| here.report(&[("name", name), ("age", "34"), ("place", "Mill road")])));
    let mut sightings = vec![record_of(&here, NAMES[0], "sighting")];
    for step in 1..=24 {
        let (report, sighting) =
            (reports[dice.gen_range(0..reports.len())], sightings[dice.gen_range(0..sightings.len())]);
        let (place, status) = (format!("Camp {step}"), ["alive", "injured", "dead"][dice.gen_range(0..3)]);
        let seen = [("name", "Unknown adult"), ("status", status), ("place", &place)];
        match dice.gen_range(0..11) {
            0 => sightings.push(here.sighting_of(report, &seen)),
            1 => sightings.push(here.sighting_of(sighting, &seen)),
            2 => sightings.push(here.sighting_of("", &seen)),
            3 | 4 => judge(&here, report, sighting, true),
            5 => judge(&here, report, sighting, false),
            6 => correct(&here, sighting, &[("place", &place)]),
            7 => correct(&here, sighting, &[("status", status), ("text", &place)]),
            8 => correct(&here, report, &[("status", ["missing", "reunited", "dead"][dice.gen_range(0..3)])]),
            9 => here.edit(sighting, json!({ "set": { "status": status }, "seen": [] })),
            _ => {
                let roster = here.create(Kind::Roster, json!({ "place": place, "guest/1": { "name": "Guest" } }));
                judge(&here, report, format!("{roster}.1"), true);
            }
        }
        if step % 4 == 0 {
            let exported = export(&here);
            load_file(&there, &exported);
            assert_agree(&here, &there, &format!("seed {seed}, step {step}:\n{exported}"));
        }
    }
    let (exported, fresh) = (export(&here), Laptop::start());
    for laptop in [&here, &there] {
        assert_eq!(load_file(laptop, &exported).as_array().unwrap()[..2], [0, 0], "seed {seed}");
    }
    load_file(&fresh, &export(&there));
    assert_agree(&here, &fresh, &format!("seed {seed}, at second hand"));
}

fn assert_agree(here: &Laptop, there: &Laptop, context: &str) {
    for name in NAMES {
        let pages = || [here, there].map(|laptop| laptop.page(&format!("/?q={name}")).text());
        assert_eq!(news(here, name), news(there, name), "{name}: {:#?}, {context}", pages());
    }
}

#[test]
fn random_histories_give_each_person_the_same_status_and_place_in_another_fleet() {
    (0..8).for_each(round_trip);
}

#[test]
fn a_later_version_replaces_an_imported_value_that_was_put_back_after_vandalism() {
    let (laptop, phone) = Laptop::with_phone();
    let version = |day, status| [adult("p", 1, "Ana Ruiz"), note("n", "p", day, status, "Stadium")];
    load(&laptop, &version(2, "believed_dead"));
    let sighting = record_of(&laptop, "Ana Ruiz", "sighting");
    laptop.takes_edit_from(&phone, sighting, json!({ "set": { "status": "injured" } }));
    laptop.revoke_and_undo(&phone);
    assert_eq!(laptop.values(sighting, "status"), ["dead"]);
    load(&laptop, &version(4, "believed_alive"));
    assert_eq!(laptop.values(sighting, "status"), ["alive"]);
}

/// A version of the note `n` as a desk exports it: a death, or else the retraction of it.
fn death(day: u32, is_retracted: bool) -> String {
    let extra = json!({ "revised": 1_709_294_400 + day * 86_400, "is_retracted": is_retracted });
    let (status, place) = if is_retracted { ("", "") } else { ("believed_dead", "The weir") };
    note("n", "p", day, status, place).replace("</note>", &format!("<?floodline {extra}?></note>"))
}

#[test]
fn a_retraction_is_remembered_if_its_person_is_withdrawn_at_the_time() {
    let laptop = Laptop::start();
    load(&laptop, &[withdrawal("p", 5), death(5, true)]);
    load(&laptop, &[adult("p", 7, "Helen Brandt")]);
    load(&laptop, &[adult("p", 1, "Helen Brandt"), death(2, false)]);
    assert!(!laptop.page("/?q=Helen Brandt").text().contains("The weir"), "the retracted death is shown");
}

#[test]
fn a_retraction_outlasts_a_persons_expiry_of_1970() {
    let laptop = Laptop::start();
    load(&laptop, &[adult("p", 1, "Helen Brandt"), death(2, false)]);
    load(&laptop, &[person("p", 5, &[("expiry_date", "1970-01-01T00:00:00Z")]), death(5, true)]);
    load(&laptop, &[adult("p", 7, "Helen Brandt")]);
    let page = laptop.page("/?q=Helen Brandt").text();
    assert!(!page.contains("The weir"), "the retracted note has come back with its person");
}

/// The id of the first record of a kind.
pub fn first(laptop: &Laptop, kind: &str) -> RecordId {
    let listing: Value = serde_json::from_str(&laptop.page(&format!("/v1/records?kind={kind}")).source).unwrap();
    listing["records"][0]["id"].as_str().unwrap().parse().unwrap()
}

const AT_THE_HOSPITAL: &[(&str, &str)] =
    &[("name", "Ana Ruiz"), ("age", "34"), ("status", "alive"), ("place", "Hospital")];

#[test]
fn a_notes_later_news_is_not_answered_by_what_answered_its_first_version() {
    let (here, there) = (Laptop::start(), Laptop::start());
    let report = here.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    load_file(&there, &export(&here));
    there.sighting_of(first(&there, "person"), AT_THE_HOSPITAL);
    here.edit(report, json!({ "set": { "description": "Red coat" } }));
    load_file(&there, &export(&here));
    there.clear_imports();
    assert!(!there.lists_as_missing("Ana Ruiz") && there.kiosk("Ana Ruiz").contains("Alive Hospital"));

    next_second();
    here.edit(report, json!({ "set": { "status": "alive", "place": "Stadium" } }));
    load_file(&there, &export(&here));
    assert!(there.kiosk("Ana Ruiz").contains("Stadium"));
    there.sighting_of(first(&there, "person"), AT_THE_HOSPITAL);
    assert!(!there.kiosk("Ana Ruiz").contains("Stadium"));
}

#[test]
fn a_later_export_counts_though_its_latest_value_has_been_removed() {
    let (here, there) = (Laptop::start(), Laptop::start());
    let roster = here.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Ana Ruiz", "age": 34 } }));
    let report = here.create(Kind::Person, json!({ "name": "Ana Ruiz", "age": 34, "status": "missing" }));
    here.record(report).judge(format!("{roster}.1"), true);
    next_second();
    here.edit(roster, json!({ "set": { "guest/1": { "name": "Ana Ruiz", "age": 34, "bed": 7 } } }));
    here.edit(report, json!({ "set": { "description": "Red coat" } }));
    let older = export(&here);
    load_file(&there, &older);
    here.edit(report, json!({ "unset": ["description"] }));
    load_file(&there, &export(&here));
    assert!(!export(&there).contains("Red coat"));

    here.edit(roster, json!({ "unset": ["guest/1"] }));
    for file in [export(&here), older] {
        load_file(&there, &file);
        assert!(!there.kiosk("Ana Ruiz").contains("Gym") && !export(&there).contains("Red coat"));
    }
}

#[test]
fn a_verdict_at_the_source_keeps_the_importers_own_news_with_its_person() {
    let (here, there) = (Laptop::start(), Laptop::start());
    let fields = json!({ "name": "Ana Ruiz", "age": 34, "status": "alive", "place": "The bridge" });
    let report = here.create(Kind::Person, json!({ "name": "Ana Ruiz", "age": 34, "status": "missing" }));
    let seen = here.create(Kind::Sighting, fields);
    load_file(&there, &export(&here));
    next_second();
    let found: Value = serde_json::from_str(&there.says(&["search", "Ana Ruiz", "--json"])).unwrap();
    let is_at_the_bridge = |hit: &&Value| hit["summary"]["fields"]["place"][0]["value"] == "The bridge (North)";
    let note = found["hits"].as_array().unwrap().iter().find(is_at_the_bridge).unwrap();
    there.sighting_of(note["record"].as_str().unwrap(), AT_THE_HOSPITAL);
    for (same, is_missing) in [(true, false), (false, true)] {
        here.edit(report, json!({ "set": { format!("same/{seen}"): same } }));
        load_file(&there, &export(&here));
        let told = there.kiosk("Ana Ruiz");
        assert!(told.contains("Hospital") && told.contains(if same { "1 person" } else { "2 people" }), "{told}");
        assert_eq!(there.lists_as_missing("Ana Ruiz"), is_missing);
    }
}

#[test]
fn a_stay_answers_a_report_that_was_filed_in_another_system() {
    let (here, there) = (Laptop::start(), Laptop::start());
    there.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    load_file(&here, &export(&there));
    let roster = here.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Ana Ruiz", "age": 34 } }));
    here.record(first(&here, "person")).judge(format!("{roster}.1"), true);
    assert!(!here.lists_as_missing("Ana Ruiz") && here.kiosk("Ana Ruiz").contains("Alive Gym"));
}

#[test]
fn a_verdict_or_a_correction_on_one_shelters_import_holds_for_the_other() {
    let (north, mut south) = Laptop::two_camps();
    let file = [adult("x/1", 1, "Ana Ruiz"), note("x/n", "x/1", 2, "believed_dead", "The weir")];
    for laptop in [&north, &south] {
        load(laptop, &file);
    }
    north.record(first(&north, "person")).judge(first(&north, "sighting"), false);
    south.edit(first(&south, "person"), json!({ "set": { "age": 4 } }));
    let at_north = first(&north, "person");
    south.meet(&north);
    until("South has both imports, and the verdict", || {
        south.hits("Ana Ruiz") == 4 && south.page("/v1/records?kind=person").source.contains("same/")
    });
    assert!(south.page("/missing").text().contains("Ana Ruiz 4 "));
    assert!(export(&south).contains("<pfif:age>4<"));
    south.edit(at_north, json!({ "set": { "description": "Needs insulin" } }));
    assert!(["<pfif:age>4<", "Needs insulin"].iter().all(|it| export(&south).contains(it)));
}

#[test]
fn a_new_version_of_a_person_does_not_make_their_home_their_place() {
    let laptop = Laptop::start();
    let version = |day| [person("x/1", day, &[("full_name", "Ana Ruiz"), ("age", "34"), ("home_city", "Millbrook")])];
    load(&laptop, &version(1));
    laptop.edit(first(&laptop, "person"), json!({ "set": { "status": "alive" } }));
    load(&laptop, &version(2));
    assert!(laptop.kiosk("Ana Ruiz").contains("Ana Ruiz Ask at the desk"));
}

#[test]
fn a_date_of_birth_shows_who_is_a_child() {
    let laptop = Laptop::start();
    let year = 1970 + std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 31_556_952;
    load(&laptop, &[person("x/1", 1, &[("full_name", "Ana Ruiz"), ("date_of_birth", &(year - 15).to_string())])]);
    assert!(!export(&laptop).contains("<pfif:age>"));
    laptop.sighting_of(first(&laptop, "person"), AT_THE_HOSPITAL);
    assert!(laptop.kiosk("Ana Ruiz").contains("Ana Ruiz Ask at the desk"));
}

#[test]
fn an_export_has_a_sex_that_was_spelt_out_and_a_check_out_that_is_in_dispute() {
    let (here, there) = (Laptop::start(), Laptop::start());
    let report =
        here.create(Kind::Person, json!({ "name": "Ana Ruiz", "age": 34, "sex": "Female", "status": "missing" }));
    let roster = here.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Ana Ruiz", "age": 34 } }));
    here.record(report).judge(format!("{roster}.1"), true);
    here.edit(roster, json!({ "unset": ["guest/1"], "seen": [] }));
    assert!(export(&here).contains("<pfif:sex>female<"));
    load_file(&there, &export(&here));
    for laptop in [&here, &there] {
        assert!(!laptop.lists_as_missing("Ana Ruiz") && laptop.kiosk("Ana Ruiz").contains("Ana Ruiz Ask at the desk"));
    }
}

#[test]
fn a_respelt_place_at_the_source_does_not_undo_the_importers_news() {
    for kind in [Kind::Person, Kind::Sighting] {
        let (here, there) = (Laptop::start(), Laptop::start());
        let status = if kind == Kind::Person { "missing" } else { "injured" };
        let entry = here.create(kind, json!({ "name": "Ana Ruiz", "age": 34, "status": status, "place": "Mil road" }));
        load_file(&there, &export(&here));
        there.sighting_of(first(&there, "person"), AT_THE_HOSPITAL);
        next_second();
        here.edit(entry, json!({ "set": { "place": "Mill road" } }));
        load_file(&there, &export(&here));
        assert!(!there.lists_as_missing("Ana Ruiz") && there.kiosk("Ana Ruiz").contains("Alive Hospital"));
    }
}

#[test]
fn news_that_is_written_on_an_older_disk_reaches_an_importer() {
    let (mut here, there) = (Laptop::start(), Laptop::start());
    let report = here.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    here.copy_store(false);
    here.start_again();
    here.edit(report, json!({ "set": { "description": "Red coat" } }));
    next_second();
    here.edit(report, json!({ "set": { "status": "alive", "place": "Stadium" } }));
    load_file(&there, &export(&here));
    here.copy_store(true);
    here.start_again();
    here.says(&["--new-session", "search", "Ana"]);
    next_second();
    load_file(&there, &export(&here));
    there.clear_imports();
    assert!(there.kiosk("Ana Ruiz").contains("Stadium"));
    here.edit(report, json!({ "set": { "status": "alive", "place": "Hospital" } }));
    load_file(&there, &export(&here));
    there.clear_imports();
    assert!(there.kiosk("Ana Ruiz").contains("Hospital"));
}

#[test]
fn the_later_of_two_versions_of_a_note_is_the_news_though_two_shelters_imported_them_apart() {
    let (mut north, mut south) = Laptop::two_camps();
    let version = |laptop: &Laptop, day, status, place| {
        load(laptop, &[adult("a", 1, "Ana Ruiz"), note("n", "a", day, status, place)]);
    };
    version(&north, 2, "believed_missing", "Gym");
    south.exchange_with(&north);
    let (first, second) = (
        |it: &Laptop| version(it, 3, "believed_missing", "Mill"),
        |it: &Laptop| version(it, 4, "believed_alive", "Harbour"),
    );
    Laptop::apart([&mut north, &mut south], first, second);
    let told = north.kiosk("Ana Ruiz");
    assert!(told.contains("Harbour") && !told.contains("Mill"), "{told}");
}

#[test]
fn the_later_of_two_versions_that_two_shelters_imported_apart_decides_the_expiry_and_settles_the_rest() {
    let version = |day: u32, expiry: &str, place: &str| {
        let age = (30 + day).to_string();
        let mut fields = vec![("full_name", "Ana Ruiz"), ("age", &age)];
        fields.extend((!expiry.is_empty()).then_some(("expiry_date", expiry)));
        [person("a", day, &fields), note("n", "a", day.min(3), "believed_alive", place)]
    };
    let (past, future) = ("2020-01-01T00:00:00Z", "2999-01-01T00:00:00Z");
    for (second, third, north_has_the_third) in [(past, future, true), (past, "", false), (future, past, true)] {
        let (mut north, mut south) = Laptop::two_camps();
        load(&north, &version(2, future, "Gym"));
        south.exchange_with(&north);
        let mut files = [version(3, second, "Harbour"), version(4, third, "Harbour")];
        files.rotate_left(north_has_the_third.into());
        Laptop::apart([&mut north, &mut south], |it| _ = load(it, &files[0]), |it| _ = load(it, &files[1]));
        let is_shown = third != past;
        assert_eq!(north.page("/?q=Ana Ruiz").text().contains("Harbour"), is_shown, "{second}, then {third}");
        load(&north, &version(4, third, "Harbour"));
        assert_eq!(north.kiosk("Ana Ruiz").contains("Harbour"), is_shown, "{second}, then {third}");
    }
}

#[test]
fn a_person_whose_expiry_another_shelter_has_lifted_keeps_her_notes() {
    let version = |day: u32, more: &[(&str, &str)]| {
        let fields = [&[("full_name", "Ana Ruiz"), ("age", "34")], more].concat();
        [person("a", day, &fields), note("n", "a", 2, "believed_alive", "Mill")]
    };
    let (mut north, mut south) = Laptop::two_camps();
    load(&north, &version(2, &[]));
    south.exchange_with(&north);
    assert!(south.kiosk("Ana Ruiz").contains("Mill"));
    let files = [version(3, &[("expiry_date", "2020-01-01T00:00:00Z")]), version(4, &[("sex", "female")])];
    Laptop::apart([&mut north, &mut south], |it| _ = load(it, &files[0]), |it| _ = load(it, &files[1]));
    assert!(north.kiosk("Ana Ruiz").contains("Mill"), "her note is still hidden");
}

#[test]
fn an_expired_persons_notes_are_hidden_on_every_page_and_are_not_written_to() {
    let laptop = Laptop::start();
    load(&laptop, &[adult("p", 1, "Ana Ruiz"), note("n", "p", 2, "believed_alive", "Refuge")]);
    let seen = first(&laptop, "sighting");
    load(&laptop, &[withdrawal("p", 5)]);
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    laptop.create(Kind::Sighting, json!({ "name": "Ana Ruiz", "status": "alive", "place": "Stadium" }));
    until("the search has run", || laptop.page("/waiting").text().contains("Stadium"));
    let paths = ["/waiting".into(), "/?q=Ana Ruiz".into(), format!("/records/{report}"), format!("/records/{seen}")];
    for path in paths.into_iter().chain([format!("/records/{seen}/edit")]) {
        assert!(!laptop.page(&path).source.contains("Refuge"), "{path}");
    }
    assert!(laptop.values(seen, "expires").is_empty());
}

#[test]
fn a_link_joins_two_people_whichever_file_comes_first_until_it_is_taken_back() {
    let link = |day, to: &str| {
        element("note", day, &[("note_record_id", "x/l"), ("person_record_id", "x/1"), ("linked_person_record_id", to)])
    };
    let sought = [adult("x/1", 1, "Margaret Olsen"), link(3, "x/2")];
    let found = [adult("x/2", 1, "Peggy Brandt"), note("x/n", "x/2", 2, "believed_alive", "Ferry hall")];
    for files in [[&sought, &found], [&found, &sought]] {
        let laptop = Laptop::start();
        files.iter().for_each(|file| _ = load(&laptop, *file));
        let her_page = || laptop.record(record_of(&laptop, "Margaret Olsen", "person")).text();
        assert!(!laptop.lists_as_missing("Margaret") && her_page().contains("Ferry hall"), "{}", her_page());
        assert_eq!(load(&laptop, &sought), json!([0, 0, 2]));
        assert!(export(&laptop).contains("<pfif:linked_person_record_id>x/2<"));
        load(&laptop, &[link(4, "")]);
        assert!(
            laptop.lists_as_missing("Margaret") && !laptop.page("/?q=Margaret Olsen").text().contains("Ferry hall")
        );
    }
}

#[test]
fn name_parts_and_older_statuses_are_read_and_an_unknown_status_is_remarked_on() {
    let laptop = Laptop::start();
    let says =
        |id: &str, field, text| element("note", 2, &[("note_record_id", id), ("person_record_id", id), (field, text)]);
    let file = [
        person(
            "a",
            1,
            &[("full_name", "森川 春樹"), ("given_name", "Haruki"), ("family_name", "Morikawa"), ("sex", "M")],
        ),
        person("b", 1, &[("first_name", "OWEN"), ("last_name", "PRICE")]),
        says("b", "found", "True"),
        adult("c", 1, "Ana Ruiz"),
        says("c", "status", "Believed Alive"),
        adult("d", 1, "Helen Brandt"),
        says("d", "status", "on the ward"),
    ];
    let said =
        laptop.says(&["import", "people", &laptop.file("people.xml", &format!("<pfif>{}</pfif>", file.concat()))]);
    assert!(said.contains("on the ward"), "{said}");
    assert!(laptop.kiosk("Haruki Morikawa").contains("森川 春樹"));
    assert_eq!(laptop.values(first(&laptop, "person"), "sex"), ["m"]);
    assert_eq!(["OWEN", "Ana", "Helen"].map(|name| laptop.lists_as_missing(name)), [false, false, true]);
    assert_eq!(load(&laptop, &file), json!([0, 0, 7]));
}

#[test]
fn a_mark_withdraws_a_person_from_an_importer_until_it_is_lifted_in_whichever_order_the_files_come() {
    for is_imported in [false, true] {
        let (here, there) = (Laptop::start(), Laptop::start());
        if is_imported {
            load(&here, &[adult("x/1", 1, "Kathy Walsh"), note("x/n", "x/1", 2, "believed_alive", "Refuge")]);
        } else {
            here.create(
                Kind::Sighting,
                json!({ "name": "Kathy Walsh", "age": 34, "status": "alive", "place": "Refuge" }),
            );
        }
        let is_shown_after = |laptop: &Laptop, file: &str| {
            load_file(laptop, file);
            laptop.kiosk("Kathy Walsh").contains("Refuge")
        };
        let before = export(&here);
        assert!(is_shown_after(&there, &before));
        let mark =
            here.create(Kind::Person, json!({ "name": "Katherine Walsh", "status": "missing", "withheld": true }));
        let marked = export(&here);
        assert!(["Walsh", "Refuge", "pfif:age", "withheld"].iter().all(|text| !marked.contains(text)), "{marked}");
        assert!(!is_shown_after(&there, &marked) && !is_shown_after(&there, &before));

        // A fleet's own placeholders do not outlast its mark.
        load_file(&here, &marked);
        here.edit(mark, json!({ "set": { "withheld": false } }));
        assert!(here.kiosk("Kathy Walsh").contains("Refuge"));
        assert!(is_shown_after(&there, &export(&here)) && is_shown_after(&there, &marked));
    }
}

#[test]
fn a_mark_withdraws_a_sighting_that_went_out_alone_and_was_linked_again() {
    let (here, there) = (Laptop::start(), Laptop::start());
    let report = here.create(Kind::Person, json!({ "name": "Kathy Walsh", "age": 34, "status": "missing" }));
    let seen =
        here.create_about(report, json!({ "name": "Kathy Walsh", "age": 34, "status": "alive", "place": "Refuge" }));
    judge(&here, report, seen, false);
    load_file(&there, &export(&here));
    assert!(there.kiosk("Kathy Walsh").contains("Refuge"));
    for (one, other) in [(report, seen), (seen, report)] {
        here.edit(one, json!({ "set": { format!("same/{other}"): true, "withheld": true } }));
    }
    load_file(&there, &export(&here));
    assert!(!there.kiosk("Kathy Walsh").contains("Refuge"));
}

#[test]
fn a_deletion_at_the_source_is_passed_on() {
    let (here, there) = (Laptop::start(), Laptop::start());
    load(&here, &[adult("x/1", 1, "Nora Quist"), note("x/n", "x/1", 2, "believed_alive", "Refuge")]);
    load_file(&there, &export(&here));
    load(&here, &[withdrawal("x/1", 5)]);
    let exported = export(&here);
    assert!(exported.contains("<pfif:full_name/>") && !exported.contains("Nora"), "{exported}");
    load_file(&there, &exported);
    assert!(there.kiosk("Nora Quist").contains("No match"));
}

#[test]
fn an_export_is_valid_whatever_was_written_and_another_desk_reads_the_same_back() {
    let (here, there) = (Laptop::start(), Laptop::start());
    let odd =
        json!({ "name": "Bo Chen", "age": "fortyish", "status": "missing", "expires": "2090-06-01T00:00:00+05:30" });
    here.create(Kind::Person, odd);
    here.create(Kind::Sighting, json!({ "status": "alive", "place": "Clinic", "seen_at": "2024-03-01T10:00:00Z" }));
    let exported = export(&here);
    let expected = [
        "<pfif:description>age: fortyish<",
        "<pfif:expiry_date>2090-05-31T18:30:00Z<",
        "<pfif:last_known_location>Clinic (North)<",
        "<pfif:source_date>2024-03-01T10:00:00Z<",
    ];
    assert!(expected.iter().all(|text| exported.contains(text)) && !exported.contains("<pfif:age>"), "{exported}");
    assert_eq!(exported.matches("<pfif:full_name>").count(), 2);
    load_file(&there, &exported);
    let bo = record_of(&there, "Bo Chen", "person");
    assert_eq!(json!(["age", "description"].map(|field| there.values(bo, field))), json!([["fortyish"], []]));
}

#[test]
fn a_later_export_counts_after_a_fast_clock_is_put_right_though_the_store_remembers_no_export() {
    for kind in [Kind::Sighting, Kind::Person] {
        let (mut here, there) = (Laptop::start(), Laptop::start());
        let entry = here.create(kind, json!({ "name": "Li Na", "age": 50, "status": "missing" }));
        here.set_clock_ahead(7200);
        here.edit(entry, json!({ "set": { "status": "alive", "place": "Mill" } }));
        here.copy_store(false);
        here.start_again();
        let first = export(&here);
        load_file(&there, &first);
        here.copy_store(true);
        here.set_clock_ahead(0);
        here.says(&["--new-session", "search", "Li"]);
        here.edit(entry, json!({ "set": { "status": "alive", "place": "Bakery" } }));
        for file in [export(&here), first] {
            load_file(&there, &file);
            let told = there.page("/?q=Li Na").text();
            assert!(told.contains("Bakery") && !told.contains("Mill"), "{told}");
        }
    }
}

#[test]
fn a_childs_date_of_birth_outweighs_an_adults_age() {
    let laptop = Laptop::start();
    let year = (1960 + std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 31_556_952).to_string();
    let fields = [("full_name", "Ana Ruiz"), ("age", "35"), ("date_of_birth", &year)];
    load(&laptop, &[person("x/1", 1, &fields), note("x/n", "x/1", 2, "believed_alive", "Refuge")]);
    assert!(laptop.kiosk("Ana Ruiz").contains("Ana Ruiz Ask at the desk"));
}

#[test]
fn another_fleet_shows_when_a_person_was_seen_though_their_note_was_dated_later() {
    let (here, there) = (Laptop::start(), Laptop::start());
    let report = here.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    let slip = [("name", "Ana Ruiz"), ("status", "dead"), ("place", "Weir"), ("seen_day", "2024-03-02")];
    let death = here.sighting_of(report, &slip);
    here.sighting_of("", &[("name", "Bo Chen"), ("age", "40"), ("status", "alive"), slip[2], slip[3]]);
    let file = export(&here);
    assert!(file.contains("Dead (Seen on 2024-03-02)"), "{file}");
    load_file(&there, &file);
    let page = there.page("/?q=Ana Ruiz").text();
    assert!(page.contains("Dead Weir (North) Seen on 2024-03-02") && page.matches("Seen ").count() == 1, "{page}");
    assert!(!there.lists_as_missing("Ana Ruiz") && there.kiosk("Bo Chen").contains("Seen on 2024-03-02"));

    correct(&here, death, &[("seen_day", "2024-03-01"), ("seen_time", "14:30")]);
    load_file(&there, &export(&here));
    assert!(there.page("/?q=Ana Ruiz").text().contains("Seen on 2024-03-01 14:30"));
    assert!(export(&there).contains("Dead (Seen on 2024-03-0"));
}

#[test]
fn a_waiting_person_who_is_found_under_another_id_and_name_is_news() {
    let link = |from, to| {
        element("note", 3, &[("note_record_id", "x/l"), ("person_record_id", from), ("linked_person_record_id", to)])
    };
    for (earlier, later) in [(link("x/1", "x/2"), String::new()), (String::new(), link("x/2", "x/1"))] {
        let laptop = Laptop::start();
        load(&laptop, &[adult("x/1", 1, "Ana Ruiz"), earlier]);
        laptop.comes_to_say("/waiting", "Still looking");
        load(&laptop, &[adult("x/2", 1, "Peggy Brandt"), note("x/n", "x/2", 4, "believed_alive", "Ferry hall"), later]);
        laptop.comes_to_say("/news", "Ana Ruiz");
    }
}

#[test]
fn a_withdrawal_outlasts_the_revocation_of_the_shelter_that_imported_it() {
    let (mut north, south) = Laptop::two_camps();
    load(&south, &[adult("x/1", 1, "Ana Ruiz")]);
    load(&south, &[withdrawal("x/1", 2)]);
    north.exchange_with(&south);
    assert!(!north.lists_as_missing("Ana Ruiz"));
    north.says(&["revoke", "south", "--yes"]);
    assert!(!north.lists_as_missing("Ana Ruiz"), "she is listed again");
    north.says(&["revoke", "south", "--yes", "--undo-since", "always"]);
    assert!(north.lists_as_missing("Ana Ruiz"), "a thief's withdrawal cannot be undone");
}

fn is_at_the_mill(laptop: &Laptop, name: &str) -> bool {
    laptop.kiosk(name).contains("Mill")
}

fn at_the_mill(name: &str) -> Value {
    json!({ "name": name, "age": 34, "status": "alive", "place": "Mill" })
}

#[test]
fn an_erasure_withdraws_a_person_from_an_importer_and_its_undo_brings_them_back() {
    let (here, there) = (Laptop::start(), Laptop::start());
    let seen = here.create(Kind::Sighting, at_the_mill("Kathy Walsh"));
    let before = export(&here);
    load_file(&there, &before);
    assert!(is_at_the_mill(&there, "Kathy Walsh"));
    let erasure = here.erase_only(seen);
    let erased = export(&here);
    assert!(erased.contains(&seen.to_string()) && !tells_of(&erased, &seen.to_string()), "{erased}");
    for file in [&erased, &before] {
        load_file(&there, file);
        assert!(!is_at_the_mill(&there, "Kathy Walsh"));
    }
    here.undo_erasure(&erasure);
    load_file(&there, &export(&here));
    assert!(is_at_the_mill(&there, "Kathy Walsh"));
    here.make_final(&here.erase_only(seen));
    load_file(&there, &export(&here));
    assert!(!is_at_the_mill(&there, "Kathy Walsh"));
}

#[test]
fn an_earlier_export_does_not_undo_a_placeholder_that_no_write_has_caused() {
    let (here, there) = (Laptop::start(), Laptop::start());
    here.create(Kind::Sighting, at_the_mill("Kathy Walsh"));
    let before = export(&here);
    load_file(&there, &before);
    let card = [("form", "safe"), ("name", "Kathy Walsh"), ("place", "Church"), ("withheld", "yes")];
    crate::plain::agent().post(format!("{}/visit", here.url)).header("origin", &here.url).send_form(card).unwrap();
    for file in [export(&here), before] {
        load_file(&there, &file);
        assert!(!is_at_the_mill(&there, "Kathy Walsh"));
    }
}

#[test]
fn a_sighting_that_went_out_ahead_of_its_report_is_withdrawn_by_a_mark() {
    let ((mut north, mut south), there) = (Laptop::two_camps(), Laptop::start());
    north.exchange_with(&south);
    let report = std::cell::Cell::default();
    Laptop::apart(
        [&mut north, &mut south],
        |north| report.set(north.create(Kind::Person, json!({ "name": "Kathy Walsh", "status": "missing" }))),
        |south| {
            south.create_about(report.get(), at_the_mill("Kathy Walsh"));
            load_file(&there, &export(south));
        },
    );
    assert!(is_at_the_mill(&there, "Kathy Walsh"));
    south.edit(report.get(), json!({ "set": { "withheld": true } }));
    load_file(&there, &export(&south));
    assert!(!is_at_the_mill(&there, "Kathy Walsh"));
}

#[test]
fn the_feed_refuses_to_be_paged() {
    let laptop = Laptop::start();
    assert_eq!(laptop.page("/exchange/people?min_entry_date=1970-01-01T00:00:00Z&skip=2").status, 422);
}
