//! What an erasure does to other people's searches, to the list of writes and to an import, and what its undo puts back.

use std::fmt::Display;

use floodline_api::{Kind, RecordId};
use serde_json::{Value, json};

use crate::laptop::Laptop;
use crate::latest::NAME;
use crate::until;

const ERASED: &str = "A match has been erased";

impl Laptop {
    /// Orders the erasure of this entry alone, and gives the erasure's id.
    pub fn erase_only(&self, entry: impl Display) -> String {
        let erasure = self.says(&["erase", &entry.to_string(), "--only", "--yes", "--json"]);
        serde_json::from_str::<Value>(&erasure).unwrap()["id"].as_str().unwrap().into()
    }

    pub fn undo_erasure(&self, erasure: &str) {
        self.says(&["erasures", "undo", erasure, "--yes"]);
    }

    pub fn make_final(&self, erasure: &str) {
        self.says(&["erasures", "confirm", erasure, "--with-fleet-key", "--yes"]);
    }

    fn leaves_a_search(&self) {
        self.page("/waiting?name=").send("/waiting", &[("name", NAME), ("age", "58"), ("contact", "Wife, tent 4")]);
    }

    fn decides(&self, entry: RecordId, same: &str) {
        let form = format!("name=\"entry\" value=\"{entry}\"");
        self.comes_to_say("/waiting", &form);
        self.page("/waiting").send(&form, &[("same", same)]);
    }

    /// Imports a roster, whatever becomes of its rows, and gives the report.
    pub fn imports(&self, subject: &str, text: impl AsRef<[u8]>, more: &[&str]) -> Value {
        let file = self.file("rows.csv", "");
        std::fs::write(&file, text).unwrap();
        serde_json::from_slice(&self.run(&[&["import", subject, &file, "--json"], more].concat()).stdout).unwrap()
    }

    /// The entry of the guest with this name whose value has that text.
    fn guest(&self, name: &str, text: &str) -> String {
        let rosters: Value = serde_json::from_str(&self.page("/v1/records?kind=roster").source).unwrap();
        let roster = &rosters["records"][0];
        let guests = roster["fields"].as_object().unwrap().iter().map(|(field, values)| (field, &values[0]["value"]));
        let mut theirs = guests.filter(|(_, guest)| guest["name"] == name && guest.to_string().contains(text));
        format!("{}.{}", roster["id"].as_str().unwrap(), &theirs.next().unwrap().0["guest/".len()..])
    }
}

#[test]
fn a_family_whose_confirmed_match_is_erased_is_told_so_with_no_name_and_its_stopped_search_goes_on() {
    let desk = Laptop::start();
    let (report, wrong) = (desk.reports(), desk.sees("", "alive", "Clinic", &[]));
    desk.decides(wrong, "yes");
    desk.page("/waiting").send(&format!("{report}/stop"), &[]);
    desk.comes_to_say("/waiting", "Nobody is waiting");
    desk.sees("", "alive", "Stadium", &[]);

    let erasure = desk.erase_only(wrong);
    desk.comes_to_say("/news", NAME);
    desk.comes_to_say("/waiting", ERASED);
    desk.comes_to_say("/waiting", "Stadium");
    assert!(!desk.page("/waiting").text().contains("Clinic"));
    desk.page("/waiting").send("name=\"erased\"", &[]);
    assert!(!desk.page("/waiting").text().contains(ERASED));

    desk.undo_erasure(&erasure);
    desk.comes_to_say("/waiting", "Confirmed, and has news");
}

#[test]
fn a_search_with_no_report_outlives_the_final_erasure_of_one_of_its_matches() {
    let desk = Laptop::start();
    let alive = desk.sees("", "alive", "Clinic", &[]);
    let body = desk.sees(alive, "dead", "Morgue", &[]);
    desk.leaves_a_search();
    [alive, body].into_iter().for_each(|entry| desk.decides(entry, "yes"));
    desk.make_final(&desk.erase_only(body));
    desk.comes_to_say("/waiting", ERASED);
    let card = desk.page("/waiting").text();
    assert!(card.contains("Wife, tent 4") && card.contains("Clinic") && !card.contains("Morgue"), "{card}");
}

#[test]
fn the_slip_of_a_search_for_somebody_who_is_erased_does_not_open() {
    let desk = Laptop::start();
    let seen = desk.sees("", "alive", "Clinic", &[]);
    desk.leaves_a_search();
    desk.decides(seen, "yes");
    let page = desk.page("/waiting").source;
    let slip = page.split('"').find(|it| it.starts_with("/waiting/") && it.ends_with("/print")).unwrap();
    assert!(desk.page(slip).source.contains(NAME));
    let erasure = desk.erase_only(seen);
    assert!(!desk.page(slip).source.contains(NAME));
    desk.undo_erasure(&erasure);
    assert!(desk.page(slip).source.contains(NAME));
}

#[test]
fn an_undo_brings_back_a_searchs_verdict_and_the_lines_on_sent() {
    let desk = Laptop::start();
    let (stranger, confirmed) = (desk.sees("", "alive", "Clinic", &[]), desk.sees("", "alive", "Stadium", &[]));
    desk.leaves_a_search();
    desk.decides(stranger, "no");
    let line = format!("/records/{stranger}\"");
    let erasure = desk.erase_only(stranger);
    assert!(!desk.page("/sent").source.contains(&line));
    until("the search has heard", || !desk.page("/waiting").source.contains("/reconsider"));
    desk.decides(confirmed, "yes");

    desk.undo_erasure(&erasure);
    assert!(desk.page("/sent").source.contains(&line));
    desk.comes_to_say("/waiting", "/reconsider");
    assert!(!desk.page("/waiting").text().contains("Clinic"));
}

#[test]
fn a_death_and_a_mark_that_are_imported_during_an_erasure_count_once_it_is_undone() {
    let (mut north, south) = Laptop::two_camps();
    let rows = |status, mark| {
        format!(
            "place,name,age,status,do not disclose\nBarn,{NAME},58,{status},\nBarn,Ana Ruiz,40,,{mark}\nBarn,Bo Chen,30,,\n"
        )
    };
    north.imports("rosters", rows("", ""), &[]);
    // The next list still has the age that staff have corrected.
    north.page(&format!("/records/{}/edit", north.guest(NAME, ""))).send("/edit", &[("age", "85")]);
    let erasures = [NAME, "Ana Ruiz", "Bo Chen"].map(|name| north.erase_only(north.guest(name, "")));
    assert_eq!(north.imports("rosters", rows("dead", "yes"), &[])["erased"], 3);
    assert_eq!(north.hits(NAME) + north.hits("Ana Ruiz"), 0);

    // The facts outlast a restart, and an undo that comes from another camp.
    north.exchange_with(&south);
    erasures.iter().for_each(|erasure| south.undo_erasure(erasure));
    until("the third is back", || north.kiosk("Bo Chen").contains("Barn"));
    for desk in [&north, &south] {
        until("the first two are not given", || {
            desk.hits(NAME) == 1 && !(desk.kiosk(NAME) + &desk.kiosk("Ana Ruiz")).contains("Barn")
        });
    }
}

#[test]
fn an_erased_guests_row_does_not_fall_to_his_namesake() {
    let desk = Laptop::start();
    desk.imports("rosters", format!("place,name,age,bed\nBarn,{NAME},58,31\nBarn,{NAME},58,77\n"), &[]);
    let (erased, living) = (desk.guest(NAME, "31"), desk.guest(NAME, "77"));
    desk.erase_only(erased);
    let news = |bed| format!("place,name,age,bed,status,notes\nBarn,{NAME},58,{bed},dead,Had cholera\n");
    for bed in ["31", ""] {
        let report = desk.imports("rosters", news(bed), &[]);
        assert!(report["bad"] == 1 && report["changed"] == 0, "{report}");
        let roster = desk.page(&format!("/v1/records/{}", living.split('.').next().unwrap())).source;
        assert!(!roster.contains("cholera") && !desk.card(&living).contains("Dead"), "{roster}");
    }
    assert_eq!(desk.imports("rosters", news("77"), &[])["changed"], 1);
}

#[test]
fn the_long_note_of_an_imported_guest_is_destroyed_beside_other_guests_notes() {
    let mut desk = Laptop::start();
    let note = |word| format!("{word} is the first word of a note that is too long to travel in a summary");
    let rows = format!("place,name,notes\nBarn,{NAME},{}\nBarn,Bo Chen,{}\n", note("Xylophagous"), note("Quixotic"));
    desk.imports("rosters", rows, &[]);
    let has = |desk: &Laptop, word: &str| {
        let files = floodline_store::decrypted_files(&desk.folder(), desk.store_settings().key).unwrap();
        files.windows(word.len()).any(|bytes| bytes == word.as_bytes())
    };
    assert!(has(&desk, "Xylophagous"));
    desk.make_final(&desk.erase_only(desk.guest(NAME, "")));
    desk.start_again();
    until("his note has gone", || !has(&desk, "Xylophagous"));
    assert!(desk.record(desk.guest("Bo Chen", "")).text().contains("Quixotic"));
}

#[test]
fn a_check_out_from_a_page_that_is_out_of_date_is_refused() {
    let desk = Laptop::start();
    let roster = desk.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": NAME, "bed": "1" } }));
    let path = format!("/rosters/{roster}");
    let stale = desk.page(&path);
    desk.edit(roster, json!({ "set": { "guest/1": { "name": NAME, "bed": "2" } } }));
    assert!(stale.question("/check-out", &[]).text().contains("has not been checked out"));
    let fresh = desk.page(&path);
    // A form that is sent twice is answered as the first time.
    _ = [(); 2].map(|()| fresh.send("/check-out", &[]));
    assert!(desk.values(roster, "guest/1").is_empty());
}
