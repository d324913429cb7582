//! A family's camp is told of every difference between what it was shown of a case and what is known now.

use floodline_api::RecordId;

use crate::laptop::Laptop;
use crate::latest::NAME;

const RULED_OUT: &str = "ruled out as somebody else. If the family was told";

/// Staff are alerted on every page, read these words on the card, and are then left in peace.
#[track_caller]
fn is_told(laptop: &Laptop, words: &str) {
    // An open card shows a confirmed match as it is now, which can be a moment before the search has raised its alert.
    laptop.comes_to_say("/news", NAME);
    laptop.comes_to_say("/waiting", words);
    assert!(laptop.page("/news").source.contains(NAME));
    let card = laptop.page("/waiting").parts("section").find(|it| it.text().contains(words)).unwrap();
    card.send("/decide", &[("same", if words == RULED_OUT { "no" } else { "yes" })]);
    assert!(!laptop.page("/waiting").text().contains(RULED_OUT));
}

/// North's report, and South's sighting, which North has confirmed on the family's card.
fn confirmed(north: &mut Laptop, south: &Laptop) -> (RecordId, RecordId) {
    let (report, sighting) = (north.reports(), south.sees("", "alive", "Clinic", &[]));
    north.exchange_with(south);
    is_told(north, "Clinic");
    north.exchange_with(south);
    (report, sighting)
}

#[test]
fn d1_a_link_that_is_made_and_undone_while_the_camps_are_apart_is_announced() {
    for is_direct in [true, false] {
        let (mut north, mut south) = Laptop::two_camps();
        let (report, sighting) = confirmed(&mut north, &south);
        let mistake = |south: &Laptop| {
            let linked = if is_direct { report } else { sighting };
            let body = south.sees(linked, "dead", "Morgue", &[]);
            south.record(body).send("/message", &[("message", "He has died")]);
            south.record(linked).judge(body, false);
        };
        Laptop::apart([&mut north, &mut south], |_| {}, mistake);
        north.comes_to_say("/messages", "He has died");
        assert!(north.page("/messages").text().contains("has been ruled out"));
        is_told(&north, RULED_OUT);
    }
}

#[test]
fn d2_an_alert_that_another_camp_rules_out_does_not_just_disappear() {
    for is_linked in [true, false] {
        let (mut north, south) = Laptop::two_camps();
        let (report, body) = (north.reports(), south.sees("", "dead", "Morgue", &[]));
        north.exchange_with(&south);
        if is_linked {
            north.record(report).judge(body, true);
        }
        north.comes_to_say("/waiting", "Morgue");
        north.exchange_with(&south);
        south.record(body).judge(report, false);
        north.exchange_with(&south);
        is_told(&north, RULED_OUT);
    }
}

#[test]
fn d3_a_link_that_is_undone_after_the_search_has_ended_is_announced() {
    for ending in ["/reunite", "/stop"] {
        let (mut north, south) = Laptop::two_camps();
        let (report, sighting) = confirmed(&mut north, &south);
        north.page("/waiting").send(ending, &[]);
        north.comes_to_say("/waiting", "Nobody is waiting");
        south.record(sighting).judge(report, false);
        north.exchange_with(&south);
        north.comes_to_say("/waiting", RULED_OUT);
        if ending == "/reunite" {
            north.page("/waiting").send("/undo-reunion", &[]);
        }
        is_told(&north, RULED_OUT);
        north.comes_to_say("/waiting", "Still looking");
    }
}

#[test]
fn d3_a_death_after_the_search_has_ended_is_announced() {
    for (ending, is_an_edit) in [("/reunite", true), ("/reunite", false), ("/stop", true), ("/stop", false)] {
        let (mut north, south) = Laptop::two_camps();
        let (_, sighting) = confirmed(&mut north, &south);
        north.page("/waiting").send(ending, &[]);
        north.exchange_with(&south);
        match is_an_edit {
            true => _ = south.form(sighting).send("/edit", &[("status", "dead"), ("place", "Morgue")]),
            false => _ = south.sees(sighting, "dead", "Morgue", &[]),
        }
        north.exchange_with(&south);
        is_told(&north, "Morgue");
        north.comes_to_say("/waiting", "Nobody is waiting");
    }
}

#[test]
fn d4_a_confirmed_match_is_shown_with_a_death_that_was_logged_from_its_page() {
    let [mut north, south, mut east] = Laptop::three_camps();
    let (_, sighting) = (north.reports(), south.sees("", "alive", "Clinic", &[]));
    east.exchange_with(&south);
    east.sees(sighting, "dead", "Morgue", &[]);
    north.exchange_with(&east);
    north.comes_to_say("/waiting", "Clinic");
    north.page("/waiting").send(&format!("name=\"entry\" value=\"{sighting}\""), &[("same", "yes")]);
    north.comes_to_say("/waiting", "Linked to another of this person");
    let confirmed = north.page("/waiting").parts("section").find(|it| it.text().contains("Confirmed")).unwrap().text();
    assert!(confirmed.contains("Dead Morgue"), "{confirmed}");
}

#[test]
fn d5_a_message_that_no_camp_gets_is_not_called_sent() {
    let (mut north, south) = Laptop::two_camps();
    let (report, sighting) = (north.reports(), south.sees("", "alive", "Clinic", &[]));
    north.exchange_with(&south);
    north.record(report).send("/message", &[("message", "Has he a scar?")]);
    assert!(!north.page("/sent").text().contains("Sent a message"));
    assert!(north.record(report).text().contains("No other camp gets this message"));
    north.record(report).judge(sighting, true);
    assert!(!north.record(report).text().contains("No other camp gets this message"));
}

#[test]
fn a_search_with_no_report_is_told_that_its_confirmed_matches_are_two_people() {
    let laptop = Laptop::start();
    let first = laptop.sees("", "alive", "Clinic", &[]);
    let second = laptop.sees(first, "dead", "Morgue", &[]);
    laptop.page("/waiting?name=").send("action=\"/waiting\"", &[("name", NAME)]);
    for entry in [first, second] {
        let form = format!("name=\"entry\" value=\"{entry}\"");
        laptop.comes_to_say("/waiting", &form);
        laptop.page("/waiting").send(&form, &[("same", "yes")]);
    }
    laptop.record(first).judge(second, false);
    laptop.comes_to_say("/news", NAME);
}

#[test]
fn a_camp_that_has_only_a_sighting_is_told_of_each_change_of_status() {
    const CHANGED: &str = "Their status has changed";
    let reads = |south: &Laptop, status: &str| {
        south.comes_to_say("/messages", &format!("name=\"status\" value=\"{status}\""));
        south.page("/messages").send("name=\"status\"", &[]);
        assert!(!south.page("/messages").text().contains(CHANGED));
    };
    let (mut north, mut south) = Laptop::two_camps();
    let (report, sighting) = confirmed(&mut north, &south);
    south.comes_to_say("/messages", "Their family is looking");
    assert!(!south.page("/messages").text().contains(CHANGED));

    let body = north.sees(report, "dead", "Morgue", &[]);
    south.comes_to_say("/messages", CHANGED);
    south.start_again();
    north.exchange_with(&south);
    reads(&south, "dead");
    north.record(report).judge(body, false);
    reads(&south, "alive");
    north.form(sighting).send("/edit", &[("status", "injured")]);
    reads(&south, "injured");
    assert!(!north.page("/messages").text().contains(CHANGED));
}

#[test]
fn a_reunion_that_another_camp_undoes_is_announced() {
    for is_marked_here in [true, false] {
        let (mut north, south) = Laptop::two_camps();
        let report = north.reports();
        north.exchange_with(&south);
        if is_marked_here { &north } else { &south }.record(report).send("/reunite", &[]);
        north.comes_to_say("/waiting?ended=", "marked as reunited");
        north.exchange_with(&south);
        north.comes_to_say("/waiting?ended=", "marked as reunited");
        south.record(report).send("/undo-reunion", &[]);
        is_told(&north, "News on the report");
    }
}

#[test]
fn a_death_that_becomes_the_latest_news_again_is_announced_though_no_entry_reads_differently() {
    let (mut north, mut south) = Laptop::two_camps();
    let report = north.reports();
    north.form(report).send("/edit", &[("status", "dead")]);
    is_told(&north, "News on the report");
    north.sees(report, "alive", "Clinic", &[]);
    is_told(&north, "Clinic");
    north.exchange_with(&south);
    let edits = |south: &Laptop| _ = ["alive", "dead"].map(|it| south.form(report).send("/edit", &[("status", it)]));
    Laptop::apart([&mut north, &mut south], |_| {}, edits);
    north.comes_to_say("/waiting", "There is news for 1 family");
}

#[test]
fn a_corrected_age_of_a_confirmed_match_is_announced() {
    let (mut north, south) = Laptop::two_camps();
    let (_, sighting) = confirmed(&mut north, &south);
    south.form(sighting).send("/edit", &[("age", "19")]);
    is_told(&north, "Confirmed, and has news");
}
