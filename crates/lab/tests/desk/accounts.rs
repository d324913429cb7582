//! A status, its date, a place and its camp are written, disputed and settled together.

use floodline_api::RecordId;
use serde_json::json;

use crate::laptop::Laptop;
use crate::latest::NAME;
use crate::plain::{Page, Values};
use crate::seen::hours_ago;
use crate::telling::next_second;

impl Laptop {
    pub fn form(&self, entry: RecordId) -> Page<'_> {
        self.page(&format!("/records/{entry}/edit"))
    }
}

/// North and then South edit an entry while they are apart. Gives North's laptop once it has both edits.
fn edited_apart(make: fn(&Laptop) -> RecordId, first: Values, second: Values) -> (Laptop, RecordId) {
    let (mut north, mut south) = Laptop::two_camps();
    let entry = make(&north);
    south.exchange_with(&north);
    let edit = |laptop: &Laptop, typed| {
        next_second();
        laptop.form(entry).send("/edit", typed);
    };
    Laptop::apart([&mut north, &mut south], |north| edit(north, first), |south| edit(south, second));
    assert!(north.card(entry).contains("Accounts differ"), "{}", north.card(entry));
    (north, entry)
}

fn injured(laptop: &Laptop) -> RecordId {
    laptop.sees("", "injured", "The ford", &[])
}

/// Keeps the account that has these words, and gives the person's card.
fn keep(laptop: &Laptop, entry: RecordId, words: &str) -> String {
    laptop.record(entry).send(words, &[]);
    assert!(!laptop.record(entry).text().contains("Accounts differ"), "{}", laptop.record(entry).text());
    laptop.card(entry)
}

#[test]
fn a_status_is_kept_with_its_own_date_and_place() {
    let day = hours_ago(72, "%F");
    for (kept, shown) in
        [("Alive", "Alive The ford (North) Seen".into()), ("Dead", format!("Dead Morgue (South) Seen on {day}"))]
    {
        let death = [("status", "dead"), ("seen_day", &day), ("place", "Morgue")];
        let (north, entry) = edited_apart(injured, &[("status", "alive")], &death);
        assert_eq!(north.card(entry).matches("Seen ").count(), 2, "each account has its own time");
        let card = keep(&north, entry, kept);
        assert!(card.contains::<&str>(&shown) && card.contains(&day) == (kept == "Dead"), "{card}");
    }
}

#[test]
fn a_rejected_death_takes_its_morgue_with_it() {
    let (north, report) =
        edited_apart(Laptop::reports, &[("status", "alive")], &[("status", "dead"), ("place", "Morgue")]);
    assert!(keep(&north, report, "Alive").contains("Alive Had last been seen at Lake (North)"));
}

#[test]
fn a_place_is_kept_with_its_own_camp() {
    let (north, entry) = edited_apart(injured, &[("place", "Ward")], &[("place", "Clinic"), ("camp", "East")]);
    keep(&north, entry, "Ward");
    assert!(north.card(entry).contains("Injured Ward (North)"));
}

#[test]
fn a_corrected_camp_does_not_move_a_place_that_was_written_meanwhile() {
    let (north, report) =
        edited_apart(Laptop::reports, &[("status", "injured"), ("place", "Hospital")], &[("camp", "East")]);
    assert!(north.card(report).contains("Lake (East)"));
    assert!(keep(&north, report, "Hospital").contains("Injured Hospital (North)"));
}

#[test]
fn a_death_is_not_given_a_place_or_a_date_that_was_written_for_the_living() {
    for other in [("place", "Ward"), ("seen_day", &hours_ago(72, "%F"))] {
        let (north, entry) = edited_apart(injured, &[("status", "dead")], &[other]);
        let card = keep(&north, entry, "desk, ");
        assert!(card.contains("Dead The ford (North)") && !card.contains(other.1), "{card}");
    }
}

#[test]
fn a_new_status_on_a_dated_sighting_asks_when_it_was_seen() {
    let day = hours_ago(72, "%F");
    for (answer, is_latest) in [("now", true), ("then", false)] {
        let laptop = Laptop::start();
        let first = laptop.sees("", "alive", "Clinic", &[("seen_day", &day)]);
        laptop.sees(first, "alive", "Ward", &[]);
        let question = laptop.form(first).question("/edit", &[("status", "dead")]);
        assert_eq!(laptop.values(first, "status"), ["alive"]);
        assert_eq!([(); 2].map(|()| question.send("/edit", &[("answer", answer)]))[1], first.to_string());
        assert_eq!(laptop.values(first, "status"), ["dead"]);
        assert_eq!(laptop.values(first, "seen_at"), Vec::from_iter((!is_latest).then_some(&*day)));
        assert_eq!(laptop.card(first).contains("years old Dead"), is_latest);
    }
}

#[test]
fn a_fuller_name_for_a_place_in_another_camp_asks_which_camp_is_meant() {
    let laptop = Laptop::start();
    for (answer, place) in [("there", "Ward 3 (South)"), ("here", "Ward 3 (North)")] {
        let sighting = laptop.sees("", "alive", "Ward", &[("camp", "South")]);
        laptop.form(sighting).question("/edit", &[("place", "Ward 3")]).send("/edit", &[("answer", answer)]);
        assert!(laptop.card(sighting).contains(place));
    }
}

#[test]
fn the_answers_to_two_questions_are_both_saved() {
    let (laptop, day) = (Laptop::start(), hours_ago(72, "%F"));
    let sighting = laptop.sees("", "alive", "Ward", &[("camp", "South"), ("seen_day", &day)]);
    let first = laptop.form(sighting).question("/edit", &[("place", "Ward 3"), ("status", "injured")]);
    first.question("/edit", &[("answer", "then")]).send("/edit", &[("answer", "there")]);
    assert!(laptop.card(sighting).contains(&format!("Injured Ward 3 (South) Seen on {day}")));
}

#[test]
fn undoing_a_reunion_puts_the_person_back_as_they_were() {
    for edited in [None, Some("dead")] {
        let laptop = Laptop::start();
        let report = laptop.reports();
        laptop.sees(report, "alive", "Stadium", &[]);
        edited.map(|status| laptop.form(report).send("/edit", &[("status", status)]));
        let before = (laptop.fates(), laptop.values(report, "status"));
        laptop.record(report).send("/reunite", &[("answer", "yes")]);
        let page = laptop.record(report);
        (0..2).for_each(|_| _ = page.send("/undo-reunion", &[]));
        assert_eq!((laptop.fates(), laptop.values(report, "status")), before);
        assert!(!laptop.lists_as_missing(NAME));
        laptop.comes_to_say("/waiting", "Stadium");
    }
}

#[test]
fn an_answer_does_not_outdate_a_death_that_has_since_been_given_a_later_date() {
    let laptop = Laptop::start();
    let body = laptop.sees("", "dead", "The weir", &[("seen_day", &hours_ago(240, "%F"))]);
    laptop.sees(body, "alive", "Market", &[]);
    assert!(!laptop.card(body).contains("not known which"));
    laptop.form(body).send("/edit", &[("seen_day", &hours_ago(0, "%F"))]);
    assert!(laptop.card(body).contains("not known which"));
}

#[test]
fn a_status_and_a_place_that_api_clients_write_apart_are_not_mixed() {
    let laptop = Laptop::start();
    let sighting = injured(&laptop);
    for change in [json!({ "status": "dead" }), json!({ "place": "Ward" })] {
        laptop.edit(sighting, json!({ "set": change, "seen": [sighting] }));
    }
    assert!(!laptop.card(sighting).contains("Dead Ward"), "nobody wrote this");
}

#[test]
fn a_camp_and_a_date_that_a_client_of_another_device_corrects_alone_count() {
    let ((laptop, phone), day) = (Laptop::with_phone(), hours_ago(72, "%F"));
    let sighting = injured(&laptop);
    laptop.edit(sighting, json!({ "set": { "status": "alive", "place": "Clinic" } }));
    next_second();
    laptop.takes_edit_from(&phone, sighting, json!({ "set": { "camp": "East", "seen_at": day } }));
    assert!(laptop.card(sighting).contains(&format!("Alive Clinic (East) Seen on {day}")));
}

#[test]
fn commands_that_set_a_status_and_a_place_apart_make_a_dispute_with_three_answers() {
    let (mut north, mut south) = Laptop::two_camps();
    let entries = [(); 3].map(|()| injured(&north));
    south.exchange_with(&north);
    let set =
        |laptop: &Laptop, it| entries.iter().for_each(|id| _ = laptop.says(&["edit", &id.to_string(), "--set", it]));
    Laptop::apart([&mut north, &mut south], |north| set(north, "status=dead"), |south| set(south, "place=Ward"));
    let answers: [(_, &[&str], &[&str]); 3] =
        [("Dead", &["dead"], &[]), ("Ward", &[], &["Ward"]), ("both accounts", &["dead"], &["Ward"])];
    for (entry, (words, status, place)) in entries.into_iter().zip(answers) {
        assert!(north.card(entry).contains("Another account gives the place as Ward"), "{}", north.card(entry));
        north.record(entry).send(words, &[]);
        assert!(!north.card(entry).contains("ccount"), "{}", north.card(entry));
        assert_eq!([north.values(entry, "status"), north.values(entry, "place")], [status, place]);
    }
}

#[test]
fn a_death_does_not_take_a_date_that_an_api_client_wrote_for_the_living() {
    let (laptop, day) = (Laptop::start(), hours_ago(72, "%F"));
    let sighting = injured(&laptop);
    for change in [json!({ "status": "dead" }), json!({ "seen_at": day })] {
        laptop.edit(sighting, json!({ "set": change, "seen": [sighting] }));
    }
    assert!(!laptop.card(sighting).contains(&day), "{}", laptop.card(sighting));
}

#[test]
fn d6_a_place_that_is_kept_brings_back_the_status_that_it_was_written_with() {
    for (make, status) in [(injured as fn(&Laptop) -> RecordId, "injured"), (Laptop::reports, "missing")] {
        for change in [("place", "Market"), ("camp", "East")] {
            let (north, entry) = edited_apart(make, &[change], &[("status", "dead"), ("place", "Morgue")]);
            assert!(north.record(entry).text().contains("Dead Morgue"), "{}", north.record(entry).text());
            assert!(!keep(&north, entry, change.1).contains("Dead"));
            assert_eq!(north.values(entry, "status"), [status]);
        }
    }
}

#[test]
fn d6_a_place_that_a_client_wrote_alone_is_not_given_its_rivals_status() {
    let laptop = Laptop::start();
    let sighting = injured(&laptop);
    for change in [json!({ "place": "Market" }), json!({ "status": "dead", "place": "Morgue" })] {
        laptop.edit(sighting, json!({ "set": change, "seen": [sighting] }));
    }
    assert!(laptop.record(sighting).text().contains("Dead Morgue"));
    assert!(!keep(&laptop, sighting, "Market").contains("Dead"));
}

#[test]
fn d7_two_desks_that_settle_a_dispute_in_the_same_way_make_no_new_one() {
    let (mut north, mut south) = Laptop::two_camps();
    let day = hours_ago(72, "%F");
    let alive: [Values; 3] = [
        &[("status", "alive"), ("place", "Market")],
        &[("status", "alive"), ("place", "Market"), ("camp", "East"), ("seen_day", &day)],
        &[("place", "Market")],
    ];
    let entries = alive.map(|_| injured(&north));
    south.exchange_with(&north);
    Laptop::apart(
        [&mut north, &mut south],
        |north| entries.iter().zip(alive).for_each(|(it, typed)| _ = north.form(*it).send("/edit", typed)),
        |south| {
            entries.iter().for_each(|it| _ = south.form(*it).send("/edit", &[("status", "dead"), ("place", "Morgue")]))
        },
    );
    south.exchange_with(&north);
    let settle = |laptop: &Laptop| entries.iter().for_each(|it| _ = laptop.record(it).send("Market", &[]));
    Laptop::apart([&mut north, &mut south], settle, settle);
    for entry in entries {
        assert_eq!(north.values(entry, "status").len(), 2, "both settlements are here");
        let page = north.record(entry).text();
        assert!(!page.contains("ccount") && !page.contains(") or ") && !page.contains(" / "), "{page}");
    }
}

#[test]
fn d8_a_reunion_in_a_dispute_is_asked_about_and_undoing_it_brings_the_dispute_back_whole() {
    for (kept, shown) in [("Market", "Alive Market (North)"), ("Morgue", "Dead Morgue (South)")] {
        let [alive, dead] = [[("status", "alive"), ("place", "Market")], [("status", "dead"), ("place", "Morgue")]];
        let (north, report) = edited_apart(Laptop::reports, &alive, &dead);
        north.record(report).question("/reunite", &[]).send("/reunite", &[("answer", "yes")]);
        assert_eq!(north.values(report, "status"), ["reunited"]);
        north.record(report).send("/undo-reunion", &[]);
        assert_eq!(north.record(report).text().matches("Keep this one").count(), 2);
        let card = keep(&north, report, kept);
        assert!(card.contains(shown), "{card}");
    }
}

#[test]
fn d8_a_reunion_with_somebody_who_was_seen_dead_is_asked_about() {
    let laptop = Laptop::start();
    let report = laptop.reports();
    laptop.sees(report, "dead", "Morgue", &[]);
    assert!(laptop.record(report).question("/reunite", &[]).text().contains("is dead"));
    assert!(laptop.form(report).question("/edit", &[("status", "reunited")]).text().contains("is dead"));
    assert_eq!(laptop.values(report, "status"), ["missing"]);
}
