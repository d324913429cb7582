//! A family's card announces whatever staff have not seen, and a message reaches each camp of its case.

use floodline_api::RecordId;
use serde_json::json;

use crate::exchange::import;
use crate::laptop::Laptop;
use crate::latest::NAME;
use crate::seen::hours_ago;

const NEWS: &str = "News for the family of";

#[track_caller]
fn note_the_news(laptop: &Laptop, banner: &str) {
    laptop.comes_to_say("/news", banner);
    laptop.page("/waiting").send("/decide", &[("same", "yes")]);
    assert!(!laptop.page("/news").source.contains(NAME));
}

#[test]
fn a_confirmed_matchs_new_camp_date_or_name_is_news_and_so_is_its_rejection() {
    let laptop = Laptop::start();
    let (report, sighting) = (laptop.reports(), laptop.sees("", "alive", "Clinic", &[]));
    note_the_news(&laptop, "Possible match for");
    for change in [("camp", "East"), ("seen_day", &hours_ago(72, "%F")), ("name", "Omar Said")] {
        laptop.form(sighting).send("/edit", &[change]);
        note_the_news(&laptop, NEWS);
    }
    laptop.record(report).judge(sighting, false);
    laptop.comes_to_say("/news", NEWS);
}

#[test]
fn a_confirmed_match_that_is_withdrawn_is_news() {
    let laptop = Laptop::start();
    let (_, sighting) = (laptop.reports(), laptop.sees("", "alive", "Clinic", &[]));
    note_the_news(&laptop, "Possible match for");
    laptop.edit(sighting, json!({ "set": { "expires": "2001-01-01T00:00:00Z" } }));
    note_the_news(&laptop, NEWS);
}

#[test]
fn a_new_place_on_a_report_is_news_while_it_says_missing() {
    let laptop = Laptop::start();
    laptop.edit(laptop.reports(), json!({ "set": { "place": "The ferry" } }));
    laptop.comes_to_say("/waiting", "The ferry");
    note_the_news(&laptop, NEWS);
}

#[test]
fn a_corrected_place_can_make_a_match() {
    let laptop = Laptop::start();
    laptop.report(&[("name", "Samira Haddad"), ("place", "Kings ford")]);
    let sighting = laptop.sighting_of("", &[("name", "Samira"), ("status", "alive"), ("place", "Hall")]);
    // Once a later search has had its match, the first has run too.
    laptop.sees(laptop.reports(), "alive", "Clinic", &[]);
    note_the_news(&laptop, "Possible match for");
    assert!(!laptop.page("/waiting").text().contains("Hall"));
    laptop.edit(sighting, json!({ "set": { "place": "Kings ford" } }));
    laptop.comes_to_say("/news", "Possible match for Samira");
}

fn say(laptop: &Laptop, entry: RecordId, words: &str) {
    laptop.record(entry).send("/message", &[("message", words)]);
}

fn read_all(laptop: &Laptop, words: &str) {
    laptop.comes_to_say("/messages", words);
    while laptop.page("/messages").source.contains("Mark as read") {
        laptop.page("/messages").send("/read", &[]);
    }
}

#[test]
fn one_camps_receipt_does_not_silence_a_message_in_another() {
    let [mut north, mut south, mut east] = Laptop::three_camps();
    let sighting = south.sees("", "alive", "The ford", &[("camp", "East")]);
    north.exchange_with(&south);
    south.kill();
    say(&north, sighting, "He needs insulin");
    east.exchange_with(&north);
    read_all(&east, "insulin");
    south.start_again();
    south.exchange_with(&east);
    assert!(south.record(sighting).text().contains("Read in East"));
    read_all(&south, "insulin");
}

#[test]
fn a_message_reaches_a_camp_that_is_linked_later_and_is_then_read_whatever_that_camp_was_called() {
    let (mut north, south) = Laptop::two_camps();
    let (report, sighting) = (north.reports(), south.sees("", "alive", "Clinic", &[("camp", "South camp")]));
    say(&north, report, "He needs insulin");
    north.exchange_with(&south);
    north.record(report).judge(sighting, true);
    assert!(north.record(report).text().contains("No word yet that it has been read in South"));
    north.exchange_with(&south);
    read_all(&south, "insulin");
    north.exchange_with(&south);
    let page = north.record(report).text();
    assert!(page.contains("Read in South") && !page.contains("No word"), "{page}");
}

#[test]
fn a_reply_reaches_the_camp_that_asked() {
    let (mut north, mut south) = Laptop::two_camps();
    let sighting = south.sees("", "alive", "Clinic", &[]);
    north.exchange_with(&south);
    say(&north, sighting, "Has he a scar?");
    north.exchange_with(&south);
    say(&south, sighting, "Yes, on his chin");
    south.exchange_with(&north);
    read_all(&north, "on his chin");
}

#[test]
fn a_camp_is_told_that_another_family_has_reported_its_person_and_that_this_was_a_mistake() {
    let (mut north, south) = Laptop::two_camps();
    let (ours, theirs) = (north.reports(), south.reports());
    north.exchange_with(&south);
    for (same, words) in [(true, "Their family is looking"), (false, "has now been ruled out")] {
        north.record(ours).judge(theirs, same);
        north.exchange_with(&south);
        read_all(&south, words);
    }
}

#[test]
fn a_disputed_match_is_not_announced_as_confirmed() {
    let (mut north, mut south) = Laptop::two_camps();
    let (report, sighting) = (north.reports(), south.sees("", "alive", "Clinic", &[]));
    south.exchange_with(&north);
    let judge = |same| move |laptop: &Laptop| laptop.record(report).judge(sighting, same);
    Laptop::apart([&mut north, &mut south], judge(true), judge(false));
    south.comes_to_say("/messages", "kept apart");
    assert!(!south.page("/messages").text().contains("confirmed"));
}

#[test]
fn a_match_comes_back_when_a_thiefs_verdict_is_undone() {
    let (laptop, phone) = Laptop::with_phone();
    let (report, sighting) = (laptop.reports(), laptop.sees("", "alive", "Clinic", &[]));
    laptop.comes_to_say("/waiting", "Clinic");
    laptop.takes_edit_from(&phone, report, json!({ "set": { format!("same/{sighting}"): false } }));
    laptop.comes_to_say("/waiting", "has been ruled out");
    laptop.revoke_and_undo(&phone);
    laptop.comes_to_say("/waiting", "Clinic");
}

#[test]
fn an_imported_sighting_that_is_linked_to_an_imported_report_is_news() {
    let (laptop, mut second) = Laptop::with_neighbour("second", &["--role", "shelter", "--camp", "North"]);
    second.kill();
    for status in ["missing", "alive"] {
        import(&laptop, "people", &format!("name,age,status,place\n{NAME},58,{status},Stadium\n"));
    }
    let [report, sighting] = ["person", "sighting"].map(|kind| crate::pfif::first(&laptop, kind));
    // A second shelter of the camp first hears of the two when they are linked already.
    laptop.record(report).judge(sighting, true);
    second.start_again();
    second.exchange_with(&laptop);
    second.comes_to_say("/waiting", "Confirmed on another page");
}

#[test]
fn a_guest_whom_a_thief_made_up_leaves_the_card_when_that_is_undone() {
    let (laptop, phone) = Laptop::with_phone();
    let (_, roster) = (laptop.reports(), laptop.create(floodline_api::Kind::Roster, json!({ "place": "Hall" })));
    laptop.takes_edit_from(&phone, roster, json!({ "set": { "guest/1": { "name": NAME } } }));
    laptop.comes_to_say("/waiting", "Hall");
    laptop.revoke_and_undo(&phone);
    laptop.comes_to_say("/waiting", "Still looking");
}

#[test]
fn a_place_that_staff_correct_at_the_familys_desk_is_no_news_and_nor_is_an_undone_reunion() {
    let laptop = Laptop::start();
    let report = laptop.report(&[("name", "Ana Ruiz"), ("place", "Old brige"), ("camp", "East")]);
    laptop.form(report).send("/edit", &[("place", "Old bridge")]);
    laptop.record(report).send("/reunite", &[]);
    laptop.record(report).send("/undo-reunion", &[]);
    laptop.comes_to_say("/waiting", "Ana Ruiz");
    // Once a later search has had its match, the first has run too.
    laptop.sees(laptop.reports(), "alive", "Clinic", &[]);
    note_the_news(&laptop, "Possible match for");
    assert!(!laptop.page("/waiting").text().contains("There is news"));
}
