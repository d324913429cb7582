//! No edit is silently discarded, and no search claims more than it did.

use std::collections::BTreeSet;

use floodline_api::{
    CampNews, Create, Edit, Found, Kind, Reading, RecordId, Refusal, Reply, Request, Scope, Search, Written,
};
use floodline_lab::{Simulator, Story, Time, Valley};
use serde_json::{Value, json};

struct Played(Valley);

impl Played {
    /// Plays the story's first minutes.
    fn until(minute: i64, story: &str) -> Self {
        let mut played = Self(story.parse::<Story>().unwrap().begin(&Simulator).unwrap());
        played.wait(minute);
        played
    }

    fn wait(&mut self, minutes: i64) {
        self.0.run_until(self.0.now() + Time::minutes(minutes)).unwrap();
    }

    fn ask(&mut self, device: &str, request: Request) -> Result<Reply, Refusal> {
        self.0.ask(self.0.device(device).unwrap(), request).unwrap().unwrap().result
    }

    fn edit(&mut self, device: &str, record: RecordId, edit: Value) -> Result<Written, Refusal> {
        let edit: Edit = serde_json::from_value(edit).unwrap();
        let Reply::Written(written) = self.ask(device, Request::Edit(record, edit))? else { panic!("not a write") };
        Ok(written)
    }

    fn values(&mut self, device: &str, record: RecordId, field: &str) -> Value {
        let Ok(Reply::Reading(reading)) = self.ask(device, Request::Read(record)) else { panic!("no reading") };
        reading.view().unwrap().fields.get(field).into_iter().flatten().map(|one| one.value.clone()).collect()
    }

    fn search_with(&mut self, device: &str, name: &str, limit: u32, send_out: bool) -> Found {
        match self.ask(device, Request::Search(Search { name: name.into(), limit, send_out, ..Search::default() })) {
            Ok(Reply::Found(found)) => found,
            other => panic!("{device} answers {other:?}"),
        }
    }

    fn search(&mut self, device: &str, name: &str) -> Found {
        self.search_with(device, name, 20, false)
    }

    fn finds(&mut self, device: &str, name: &str) -> bool {
        self.search(device, name).hits.iter().any(|hit| hit.name == name && hit.summary.is_some())
    }

    fn news(&mut self, device: &str, camp: &str) -> CampNews {
        self.search(device, "Nobody").coverage.news.into_iter().find(|news| news.camp == camp).unwrap()
    }
}

const CAMP: &str = "camp north s0 h0 h1 h2 h3\nwait 1m";

fn guests(batch: usize, count: usize, guest: impl Fn(usize) -> Value) -> serde_json::Map<String, Value> {
    (0..count).map(|n| (format!("guest/{batch}-{n}"), guest(batch * count + n))).collect()
}

#[test]
fn a_hand_out_shows_beside_a_count_that_has_become_text() {
    let story = format!(
        "{CAMP}\ncreate s0 water supply quantity=200\nwait 1m\nread h3 water\nwait 1m\nmove h3\nwait 1m
         edit h3 water quantity+=-37\nedit s0 water quantity=plenty\nwait 1m\nmove h3 north\nwait 1h"
    );
    let mut valley = Played::until(30, &story);
    assert_eq!(valley.values("s0", valley.0.record("water").unwrap(), "quantity"), json!(["plenty", -37]));
}

/// The answer to a retry of the first of many deliveries, and the count after that.
fn late_retry(deliveries: usize, per_minute: usize) -> (Result<Written, Refusal>, Value) {
    let mut valley =
        Played::until(5, "camp north s0 h0 h1\ncapacity 4MB h0\nwait 1m\ncreate h0 rice supply quantity=0\nwait 1d");
    let rice = valley.0.record("rice").unwrap();
    let delivery = |slip: usize| json!({"add": {"quantity": 1}, "key": format!("slip {slip}")});
    for slip in 0..deliveries {
        valley.edit("h0", rice, delivery(slip)).unwrap();
        if (slip + 1) % per_minute == 0 {
            valley.wait(1);
        }
    }
    (valley.edit("h0", rice, delivery(0)), valley.values("h0", rice, "quantity"))
}

#[test]
fn a_retry_counts_once_after_its_key_has_left_the_ring() {
    let (answer, count) = late_retry(600, 1);
    assert!(answer.unwrap().retried);
    assert_eq!(count, json!([600]));

    // Past 4,096 later keys, only the key's fingerprint is left.
    let (answer, count) = late_retry(4500, 10);
    assert!(answer.unwrap_err().to_string().contains("its write was made then"));
    assert_eq!(count, json!([4500]));
}

#[test]
fn a_wiped_phone_releases_a_report_only_once_it_is_custodied() {
    let story = "camp hill h0 h1 h2 h3\ncamp south s0\nwait 1m\ncreate h3 ana person name=Ana text=~400\nwait 1m
         wipe h3 5s\nwait 20m\nmove s0 hill\nwait 1h";
    let mut valley = Played::until(10, story);
    let ana = valley.0.record("ana").unwrap();
    assert_eq!(valley.values("h3", ana, "name"), json!(["Ana"]));
    assert_eq!(valley.ask("h3", Request::Release(ana)), Err(Refusal::NotCustodied));
    valley.wait(30);
    assert_eq!(valley.ask("h3", Request::Release(ana)), Ok(Reply::Done));
}

#[test]
fn a_phone_that_is_wiped_twice_does_not_show_its_own_text_as_pending() {
    check_own_text_after_two_losses("wipe h4 5s", "wipe h4 5s");
}

#[test]
fn a_phone_that_is_restored_twice_does_not_show_its_own_text_as_pending() {
    check_own_text_after_two_losses("rollback h4 30m", "rollback h4 90m");
}

fn check_own_text_after_two_losses(first: &str, second: &str) {
    let passes = "pass t0 north\npass t0 south\npass t0 east\n".repeat(3);
    let story = format!(
        "camp north s0 h0 h1 h4\ncamp south s1\ncamp east s2\ncamp hill h2 h3\nalone t0\nwait 1m
         create h4 bo person name=Bo_Chen\nwait 20m\ncreate h4 ana person name=Ana_Ruiz text=~60000\nwait 1m
         {passes}{first}\nwait 1h\nmove h4 hill\n{second}\nwait 1m\npass t0 hill\nwait 3h"
    );
    let mut valley = Played::until(50, &story);
    let ana = valley.0.record("ana").unwrap();
    assert!(matches!(valley.ask("h4", Request::Read(ana)), Ok(Reply::Reading(Reading::Whole(_)))));
    valley.ask("h4", Request::Status).unwrap();
    valley.wait(60);
    let reply = valley.ask("h4", Request::Read(ana));
    assert_eq!(reply, Err(Refusal::CatchingUp));
}

#[test]
fn a_few_reads_bring_a_phone_all_of_a_very_long_record() {
    let notes = |record, count| (0..count).map(move |n| format!("edit s0 {record} note{n}=~60000\n"));
    let edits: String =
        notes("hall", 40).chain(["create s0 gym roster place=Gym\n".into()]).chain(notes("gym", 3)).collect();
    let mut valley = Played::until(30, &format!("{CAMP}\ncreate s0 hall roster place=Hall\n{edits}wait 1h"));
    let hall = valley.0.record("hall").unwrap();
    let is_whole = |_| {
        valley.wait(1);
        valley.ask("h3", Request::Read(valley.0.record("gym").unwrap())).unwrap();
        matches!(valley.ask("h3", Request::Fetch(hall)), Ok(Reply::Reading(Reading::Whole(_))))
    };
    assert!((0..12).any(is_whole));
}

#[test]
fn the_id_of_an_edit_is_refused_where_a_records_is_wanted() {
    let mut valley = Played::until(5, &format!("{CAMP}\ncreate h3 ana person name=Ana\nwait 1h\nmove h3\nwait 1h"));
    let edit = valley.edit("h3", valley.0.record("ana").unwrap(), json!({"set": {"place": "Mill"}})).unwrap().update;
    // The writer knows at once. Then a shelter knows and tells its camp, and the writer still knows when it is alone.
    for (minutes, device) in [(0, "h3"), (10, "s0"), (0, "h2"), (60, "h3")] {
        valley.wait(minutes);
        let refusal = valley.edit(device, edit, json!({"set": {"status": "alive"}})).unwrap_err();
        assert!(refusal.to_string().contains("the id of an edit"), "{device}: {refusal}");
        let fields = [("name".into(), json!("Ana"))].into();
        let sighting = Create { kind: Kind::Sighting, about: Some(edit), fields, key: None };
        assert_eq!(valley.ask(device, Request::Create(sighting)), Err(refusal));
    }
}

#[test]
fn an_edit_replaces_a_value_that_was_shown_though_the_device_has_no_copy_of_it() {
    let story =
        format!("{CAMP}\ncreate s0 hall roster place=Hall\nwait 20m\nmove h3\nwait 20m\nmove h3 north\nwait 1h");
    let mut valley = Played::until(5, &story);
    let hall = valley.0.record("hall").unwrap();
    valley.edit("s0", hall, json!({"set": guests(0, 30, |n| json!({"name": format!("Guest {n}")}))})).unwrap();
    let mut shown = Vec::new();
    for (field, name) in [("guest/ana", "Ana Ruiz"), ("guest/bo", "Bo Chen")] {
        let update = valley.edit("s0", hall, json!({"set": {field: {"name": name}}})).unwrap().update;
        valley.wait(1);
        assert!(valley.finds("h3", name));
        shown.push((field, update));
    }
    valley.wait(20);
    for (field, update) in shown.into_iter().rev() {
        // The second id is one that nobody made, which must not hold the write back.
        let edit = json!({"unset": [field], "seen": [update, "1-00000000-9"]});
        assert_eq!(valley.edit("h3", hall, edit).unwrap().replaced, [update]);
    }
    valley.wait(30);
    assert!(!valley.finds("s0", "Ana Ruiz") && !valley.finds("s0", "Bo Chen"));
}

/// A search shows the phone a count of 163 on a long roster, and a later one 143. At minute 27 it is out of range, and
/// has had this fault.
fn with_no_copy_of_a_count(fault: &str) -> (Played, RecordId) {
    let story = format!(
        "{CAMP}\ncapacity 4MB h3\ncreate s0 hall roster cots=200\nwait 1m\nedit s0 hall cots+=-37\nwait 13m
         edit s0 hall cots+=-20\nwait 5m\n{fault}\nwait 5m\nmove h3\ncrash h3 1s\nwait 20m\nmove h3 north\nwait 1h"
    );
    let mut valley = Played::until(5, &story);
    let hall = valley.0.record("hall").unwrap();
    valley.edit("s0", hall, json!({"set": guests(0, 30, |n| json!({"name": odd_name(n)}))})).unwrap();
    for minutes in [1, 11] {
        valley.wait(minutes);
        assert!(valley.finds("h3", &odd_name(0)));
    }
    valley.wait(6);
    valley.search("h3", "Nobody");
    valley.wait(4);
    (valley, hall)
}

/// Each of the edits has seen the last.
fn count_after_edits_with_no_copy(edits: &[Value]) -> Value {
    let (mut valley, hall) = with_no_copy_of_a_count("");
    let mut seen = hall;
    for mut edit in edits.iter().cloned() {
        edit["seen"] = json!([seen]);
        let update = valley.edit("h3", hall, edit.clone()).unwrap().update;
        seen = edit.get("set").map_or(seen, |_| update);
    }
    valley.wait(30);
    valley.values("s0", hall, "cots")
}

#[test]
fn a_stocktake_with_no_copy_replaces_the_count_that_was_shown() {
    assert_eq!(count_after_edits_with_no_copy(&[json!({"set": {"cots": 150}})]), json!([150]));
}

#[test]
fn stocktakes_and_hand_outs_with_no_copy_build_on_each_other() {
    let (count, take) = (|n: i64| json!({"set": {"cots": n}}), |n: i64| json!({"add": {"cots": -n}}));
    assert_eq!(count_after_edits_with_no_copy(&[count(150), count(140)]), json!([140]));
    assert_eq!(count_after_edits_with_no_copy(&[take(3), count(150), take(5), count(140), take(1)]), json!([139]));
}

#[test]
fn a_count_that_a_backup_remembers_is_not_believed() {
    let (mut valley, hall) = with_no_copy_of_a_count("rollback h3 10m");
    let before = valley.values("s0", hall, "cots");
    let stocktake = json!({"set": {"cots": 150}, "seen": [hall]});
    let refusal = valley.edit("h3", hall, stocktake.clone()).unwrap_err();
    assert!(refusal.to_string().contains("has forgotten which amounts"), "{refusal}");
    valley.wait(30);
    assert_eq!(valley.values("s0", hall, "cots"), before);

    // The phone is back in range by now.
    valley.edit("h3", hall, stocktake).unwrap();
    valley.wait(30);
    assert_eq!(valley.values("s0", hall, "cots"), json!([150]));
}

#[test]
fn a_full_phone_with_no_copy_builds_on_its_own_stocktake() {
    let (mut valley, hall) = with_no_copy_of_a_count("");
    let first = valley.edit("h3", hall, json!({"set": {"cots": 150}, "seen": [hall]})).unwrap().update;
    let Ok(Reply::Reading(Reading::UnavailableHere { own_edits, .. })) = valley.ask("h3", Request::Read(hall)) else {
        panic!("it has a copy")
    };
    assert_eq!(own_edits.unwrap().set["cots"], 150);
    // A text that compressed well would take thousands of writes to fill the phone, and hours to hand in.
    let random = std::iter::successors(Some(1_u32), |n| Some(n.wrapping_mul(1_664_525).wrapping_add(1_013_904_223)));
    let text = String::from_iter(random.map(|n| char::from(b'(' + ((n >> 16) % 52) as u8)).take(30_000));
    let fields = [("text".into(), json!(text))].into();
    let filler = Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: None });
    while valley.ask("h3", filler.clone()).is_ok() {}
    valley.edit("h3", hall, json!({"add": {"cots": -5}})).unwrap();
    valley.edit("h3", hall, json!({"set": {"cots": 140}, "seen": [first]})).unwrap();
    valley.wait(30);
    assert_eq!(valley.values("s0", hall, "cots"), json!([140]));
}

#[test]
fn an_edit_that_names_its_version_does_not_undo_a_later_removal() {
    let mut valley = Played::until(5, &format!("{CAMP}\ncreate s0 ana person name=Ana contact=555\nwait 1h"));
    let ana = valley.0.record("ana").unwrap();
    let fill_in = |valley: &mut Played, contact: &str| {
        let Ok(Reply::Reading(reading)) = valley.ask("s0", Request::Read(ana)) else { panic!("no reading") };
        let view = reading.view().unwrap();
        let seen: Vec<_> = view.fields.values().flatten().map(|value| value.by).collect();
        json!({"set": {"contact": contact}, "seen": seen, "version": view.version})
    };
    let stale = fill_in(&mut valley, "556");
    valley.edit("s0", ana, json!({"unset": ["contact"]})).unwrap();
    valley.edit("s0", ana, stale).unwrap();
    assert_eq!(valley.values("s0", ana, "contact"), json!(["556", null]));

    valley.edit("s0", ana, json!({"unset": ["contact"]})).unwrap();
    let fresh = fill_in(&mut valley, "557");
    valley.edit("s0", ana, fresh).unwrap();
    assert_eq!(valley.values("s0", ana, "contact"), json!(["557"]));
}

#[test]
fn a_search_gets_past_namesakes_who_have_left_and_says_when_it_stops_short() {
    let story =
        format!("{CAMP}\ncreate s0 maria sighting name=Maria_Garcia\ncreate s0 hall roster place=Hall\nwait 1h");
    let mut valley = Played::until(5, &story);
    let (maria, hall) = (valley.0.record("maria").unwrap(), valley.0.record("hall").unwrap());
    for batch in 0..4 {
        let guests = guests(batch, 400, |_| json!({"name": "Maria Garcia"}));
        valley.edit("s0", hall, json!({"set": guests})).unwrap();
        valley.wait(1);
        assert!(valley.search("s0", "Maria Garcia").more && valley.search("h3", "Maria Garcia").more);
        valley.edit("s0", hall, json!({"unset": guests.keys().collect::<Vec<_>>()})).unwrap();
    }
    let found = valley.search("s0", "Maria Garcia");
    assert_eq!((found.hits.iter().map(|hit| hit.record).collect(), found.more), (vec![maria], false));
}

#[test]
fn the_pages_of_a_search_reach_every_namesake_with_no_laptop_and_with_no_hub() {
    let writes: String = (0..30).map(|n| format!("create h{} r{n} sighting name=Maria_Garcia\n", 1 + n % 2)).collect();
    let mut valley = Played::until(5, &format!("camp hill h0 h1 h2 h3\nwait 1m\n{writes}wait 10m\nmove h2\nwait 1h"));
    for (minutes, device, namesakes) in [(0, "h3", 30), (0, "h1", 30), (20, "h2", 15)] {
        valley.wait(minutes);
        let (mut skip, mut records) = (0, BTreeSet::new());
        let has_ended = (0..10).any(|_| {
            let search = Search { name: "Maria Garcia".into(), limit: 10, skip, ..Search::default() };
            let Ok(Reply::Found(found)) = valley.ask(device, Request::Search(search)) else { panic!("no answer") };
            records.extend(found.hits.iter().map(|hit| hit.record));
            skip = found.next;
            !found.more
        });
        assert!(has_ended && records.len() >= namesakes, "{device} finds {}", records.len());
    }
}

#[test]
fn a_swollen_roster_is_not_copied_into_every_hit() {
    let mut valley = Played::until(5, &format!("{CAMP}\ncreate s0 hall roster place=Hall\nwait 1h"));
    let hall = valley.0.record("hall").unwrap();
    valley.edit("s0", hall, json!({"set": guests(0, 100, |_| json!({"name": "Maria Garcia"}))})).unwrap();
    valley.edit("s0", hall, json!({"set": {"of/0-7/withheld": true}})).unwrap();
    for batch in 0..4 {
        let padding: serde_json::Map<_, _> = (0..512).map(|n| (format!("{batch}-{n}"), json!(0))).collect();
        valley.edit("s0", hall, json!({"set": padding})).unwrap();
    }
    let hits = valley.search_with("s0", "Maria Garcia", 200, false).hits;
    assert_eq!(hits.len(), 100);
    for hit in hits {
        let mark = (hit.field == "guest/0-7").then_some("of/0-7/withheld");
        let expected: Vec<_> = [&*hit.field].into_iter().chain(mark).chain(["place"]).collect();
        assert_eq!(hit.summary.unwrap().fields.into_keys().collect::<Vec<_>>(), expected);
    }
}

#[test]
fn a_truck_does_not_claim_to_search_what_it_carries() {
    let story = format!("{CAMP}\nalone t0\ncreate s0 ana sighting name=Ana_Ruiz\nwait 1m\npass t0 north\nwait 1h");
    let found = Played::until(10, &story).search("t0", "Ana Ruiz");
    assert_eq!((found.hits.len(), found.coverage.scope), (0, Scope::OwnRecords));
}

/// A handheld of the north writes on the road and walks into the south. Nothing else leaves the north.
fn news_after_a_stray_phone(north: &str) -> CampNews {
    let story = format!(
        "camp north {north} h9\ncamp south s1\nwait 1m\ncreate h0 ana sighting name=Ana_Ruiz\nmove h9\nwait 1h
         create h9 bo sighting name=Bo_Chen\nwait 1m\nmove h9 south\nwait 1h"
    );
    let mut valley = Played::until(70, &story);
    assert!(valley.finds("s1", "Bo Chen") && !valley.finds("s1", "Ana Ruiz"));
    valley.news("s1", "north")
}

#[test]
fn a_stray_phone_brings_no_news_from_a_camp_with_a_shelter() {
    assert_eq!(news_after_a_stray_phone("s0 h0").age_s, None);
}

#[test]
fn a_stray_phone_brings_no_news_from_a_camp_with_no_shelter() {
    assert!(news_after_a_stray_phone("h0 h1").age_s.is_none_or(|age| age > 3600), "the news is said to be fresh");
}

#[test]
fn a_camp_with_no_shelter_has_news() {
    let story = "camp north h0 h1\ncamp south s1\nalone t0\nwait 1m\ncreate h0 ana sighting name=Ana_Ruiz
         create h1 bo sighting name=Bo_Chen\nwait 1m\npass t0 north\npass t0 south\nwait 1h";
    assert!(Played::until(10, story).news("s1", "north").age_s.is_some_and(|age| (500..560).contains(&age)));
}

#[test]
fn a_second_laptop_that_has_left_its_camp_brings_no_news_from_it() {
    assert!(news_after_a_laptop_leaves("s2", "s0").age_s.is_none_or(|age| age > 3600), "the news is said to be fresh");
}

#[test]
fn the_news_of_a_first_laptop_that_has_left_its_camp_is_given_in_its_name() {
    let news = news_after_a_laptop_leaves("s0", "s2");
    assert_eq!(news.device.as_deref(), Some("s0"));
    assert!(news.age_s.is_some_and(|age| (400..=500).contains(&age)), "that is not when s0 last wrote: {news:?}");
}

#[test]
fn a_truck_that_nobody_has_read_says_whose_news_it_carries() {
    let story = format!("{CAMP}\nalone t0\ncreate s0 ana sighting name=Ana_Ruiz\nwait 1m\npass t0 north\nwait 1h");
    let Ok(Reply::Status(status)) = Played::until(5, &story).ask("t0", Request::Status) else { panic!("no status") };
    assert_eq!(status.news[0].device.as_deref(), Some("s0"), "{:?}", status.news);
}

#[test]
#[should_panic(expected = "the bookkeeping still grows")]
fn known_bug_a_shelters_bookkeeping_does_not_grow_with_its_restarts() {
    let day = "crash s0 5s\nwait 1m\nedit s0 water quantity+=1\nwait 1m\n";
    let story = format!("camp north s0 h0 h1\nwait 1m\ncreate s0 water supply quantity=0\n{}wait 1h", day.repeat(150));
    let mut valley = Played::until(2, &story);
    let [first, second, third] = [(); 3].map(|()| {
        valley.wait(100);
        let Ok(Reply::Status(status)) = valley.ask("s0", Request::Status) else { panic!("no status") };
        status.disk["vectors, scores and receipts"]
    });
    assert!(third < second + 100, "the bookkeeping still grows: {first}, {second} and {third} bytes");
}

fn news_after_a_laptop_leaves(leaves: &str, stays: &str) -> CampNews {
    let story = format!(
        "camp north s0 s2\ncamp south s1\nwait 1m\nmove {leaves}\nwait 1m\ncreate {stays} ana sighting name=Ana_Ruiz
         wait 1h\nmove {leaves} south\ncreate {leaves} bo sighting name=Bo_Chen\nwait 1h"
    );
    let mut valley = Played::until(70, &story);
    assert!(valley.finds("s1", "Bo Chen") && !valley.finds("s1", "Ana Ruiz"));
    valley.news("s1", "north")
}

#[test]
fn a_fast_clock_does_not_freshen_a_silent_camp() {
    let story = "camp north s0\ncamp south s1\nalone t0\nskew s1 12h\nwait 1m\ncreate s1 ana sighting name=Ana_Ruiz
         wait 1m\npass t0 south\npass t0 north\nwait 1d";
    let mut valley = Played::until(10, story);
    assert!(valley.finds("s0", "Ana Ruiz"));
    // The second look is just after the time that the fast clock gave the sighting.
    for minutes in [60, 11 * 60] {
        valley.wait(minutes);
        let news = valley.news("s0", "south");
        assert_eq!((news.age_s, news.clock_suspect), (None, true));
    }
}

/// A name of random letters, unlike any other.
fn odd_name(n: usize) -> String {
    let mut state = n as u64 + 1;
    let mut letter = |at| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        if at == 8 { ' ' } else { char::from(b'a' + ((state >> 33) % 26) as u8) }
    };
    (0..17).map(&mut letter).collect()
}

/// The shelter has a long roster, a sighting of Ana Ruiz, and then more names than a phone keeps. The story goes on at minute 30.
fn shelter_of_many_names(camps: &str, rest: &str) -> Played {
    let rosters = "repeat 60\ncreate s0 hall.$ roster place=Hall\nend";
    let mut valley =
        Played::until(5, &format!("{camps}\nalone t0\ncapacity 8MB h9\nwait 1m\n{rosters}\nwait 29m\n{rest}"));
    for batch in 0..610 {
        let hall = valley.0.record(&format!("hall.{}", (batch / 10).max(1) - 1)).unwrap();
        let guests = guests(batch, 100, |n| json!({"name": odd_name(n), "age": 30, "bed": format!("B{n}")}));
        valley.edit("s0", hall, json!({"set": guests})).unwrap();
        if batch == 19 {
            let fields = [("name".into(), json!("Ana Ruiz"))].into();
            valley.ask("s0", Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: None })).unwrap();
        }
    }
    valley.0.run_until(Time::minutes(29)).unwrap();
    valley
}

const ROUND_TRIPS: &str = "repeat 4\npass t0 north\npass t0 h9\nend";

#[test]
fn a_search_that_is_sent_out_is_not_crowded_out_by_one_roster() {
    let mut valley = shelter_of_many_names(
        "camp north s0\ncamp east h9",
        &format!("{ROUND_TRIPS}\nwait 1h\n{ROUND_TRIPS}\nwait 1h"),
    );
    valley.wait(40);
    assert!(!valley.finds("h9", "Ana Ruiz"));
    for name in (0..10).map(odd_name).chain(["Ana Ruiz".into()]) {
        assert!(valley.search_with("h9", &name, 10, true).sent_out);
    }
    valley.wait(70);
    assert!(valley.finds("h9", &odd_name(0)) && valley.finds("h9", "Ana Ruiz"));
}

#[test]
fn a_search_for_a_name_that_is_less_alike_comes_back_beside_a_long_roster() {
    let rest = format!("{ROUND_TRIPS}\nwait 1h\n{ROUND_TRIPS}\nwait 1h");
    let mut valley = shelter_of_many_names("camp north s0\ncamp east h9", &rest);
    valley.wait(40);
    for name in [&*odd_name(0), &odd_name(2000), "Ana Maria Ruiz Delgado"] {
        assert!(valley.search_with("h9", name, 10, true).sent_out);
    }
    valley.wait(70);
    assert!(valley.finds("h9", "Ana Ruiz"));
}

#[test]
fn a_phone_that_has_just_left_its_laptop_sends_a_search_out() {
    let mut valley = shelter_of_many_names(
        "camp north s0 h0 h1 h2 h9",
        &format!("wait 10m\nmove h9\nwait 10m\n{ROUND_TRIPS}\nwait 1h"),
    );
    assert!(valley.finds("h9", &odd_name(60_000)));
    valley.wait(16);
    assert!(valley.search_with("h9", "Ana Ruiz", 10, true).sent_out);
    valley.wait(40);
    assert!(valley.finds("h9", "Ana Ruiz"));
}

#[test]
fn the_pages_of_a_search_give_each_match_once_in_a_camp_with_no_laptop() {
    let story = "camp north h0 h1 h2 h3\nwait 1m\nrepeat 30\ncreate h1 r$ sighting name=Ana_Ruiz\nend\nwait 1h";
    let mut valley = Played::until(5, story);
    // The second time, each phone has copies of them all from the start.
    for phone in ["h0", "h1", "h2", "h3"].repeat(2) {
        let (mut hits, mut skip, mut more) = (Vec::new(), 0, true);
        while more {
            let search = Request::Search(Search { name: "Ana Ruiz".into(), limit: 7, skip, ..Search::default() });
            let [first, again] = [(); 2].map(|()| match valley.ask(phone, search.clone()) {
                Ok(Reply::Found(found)) => found,
                other => panic!("{other:?}"),
            });
            assert_eq!(first.hits.len(), again.hits.len(), "a page that is asked for again has its hits again");
            hits.extend(first.hits.iter().map(|hit| hit.record));
            (skip, more) = (first.next, first.more);
        }
        assert_eq!((hits.len(), BTreeSet::from_iter(&hits).len()), (30, 30), "{phone}");
    }
}

/// A page may repeat the hits of earlier ones, and after a restart it does.
#[test]
fn a_restart_between_two_pages_of_a_search_loses_no_match() {
    let story = "camp north h0 h1 h2 h3\nwait 1m\nrepeat 30\ncreate h1 r$ sighting name=Ana_Ruiz\nend\nwait 5m";
    for phone in ["h0", "h1", "h2", "h3"] {
        let mut valley = Played::until(5, &format!("{story}\ncrash {phone} 5s\nwait 1h"));
        let (mut hits, mut skip, mut more) = (BTreeSet::new(), 0, true);
        while more {
            let search = Request::Search(Search { name: "Ana Ruiz".into(), limit: 7, skip, ..Search::default() });
            let Ok(Reply::Found(found)) = valley.ask(phone, search) else { panic!("no page") };
            hits.extend(found.hits.iter().map(|hit| hit.record));
            valley.wait(if skip == 0 { 5 } else { 0 });
            (skip, more) = (found.next, found.more);
        }
        assert_eq!(hits.len(), 30, "{phone}");
    }
}

#[test]
fn a_phone_lists_hundreds_of_rosters_in_pages_that_its_radio_carries_in_time() {
    let mut valley = Played::until(5, &format!("{CAMP}\nwait 1h"));
    for batch in 0..300 {
        let guests = guests(batch, 50, |n| json!({"name": format!("Guest Number {n}"), "age": 30, "bed": n}));
        let roster = Create { kind: Kind::Roster, about: None, fields: guests.into_iter().collect(), key: None };
        valley.ask("s0", Request::Create(roster)).unwrap();
    }
    valley.wait(10);
    let (mut listed, mut after) = (0, None);
    loop {
        let list = floodline_api::List { kind: Kind::Roster, after, limit: 250, window: None, camp: None };
        let Ok(Reply::Listing(page)) = valley.ask("h3", Request::List(list)) else { panic!("no listing") };
        // A roster has over 3 KB, and 2 Mbps carries 250 KB in a second.
        assert!(page.coverage.scope == Scope::AllArrived && page.records.len() < 80, "{}", page.records.len());
        (listed, after) = (listed + page.records.len(), page.next);
        if after.is_none() {
            break;
        }
    }
    assert_eq!(listed, 300);
}

#[test]
fn a_member_whose_hub_does_not_answer_says_that_it_may_lack_marks() {
    let story = format!("{CAMP}\ncreate s0 her person name=Ana_Ruiz withheld=yes\nwait 5m\nhang s0 10m\nwait 1h");
    let mut valley = Played::until(3, &story);
    let marks = |valley: &mut Played| match valley.ask("h3", Request::Marks { known: None }) {
        Ok(Reply::Marks(marks)) => (marks.entries.unwrap().len(), marks.doubt),
        other => panic!("{other:?}"),
    };
    assert_eq!(marks(&mut valley), (1, None));
    valley.0.run_until(Time::seconds(6 * 60 + 1)).unwrap();
    assert_eq!(marks(&mut valley), (0, Some(floodline_api::Doubt::NoAnswer)));
}
