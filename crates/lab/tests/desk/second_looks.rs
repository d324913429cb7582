//! Forms and pages that must take account of what was written before.

use floodline_api::Kind;
use serde_json::json;

use crate::laptop::Laptop;
use crate::latest::NAME;

#[test]
fn a_form_that_is_sent_again_with_a_change_asks_whether_it_corrects_its_record() {
    let laptop = Laptop::start();
    let forms =
        [("/report", "Ana Ruiz", "correction"), ("/report", "Bo Chen", "another"), ("/sighting", NAME, "correction")];
    for (path, name, answer) in forms {
        let (form, typed) = (laptop.page(path), [("name", name), ("status", "alive"), ("place", "Mill")]);
        let first = form.send(path, &[&typed[..], &[("age", "40")]].concat());
        let question = form.question(path, &[&typed[..], &[("contact", "Tent 4"), ("withheld", "on")]].concat());
        let [second, retried] = [(); 2].map(|()| question.send(path, &[("answer", answer)]));
        assert_eq!((second == first, &retried), (answer == "correction", &second));
        let saved = ["contact", "withheld", "age"].map(|field| laptop.values(second.parse().unwrap(), field));
        assert_eq!(saved, [vec![json!("Tent 4")], vec![json!(true)], vec![]]);
        let next_person = form.send(path, &[("name", "Lina Haddad"), typed[1], typed[2]]);
        assert!(next_person != first && next_person != second);
    }
}

#[test]
fn linking_a_person_asks_about_a_sighting_of_theirs_that_was_ruled_out() {
    for (answer, has_both) in [("all", true), ("one", false)] {
        let laptop = Laptop::start();
        let (report, first) = (laptop.reports(), laptop.sees("", "alive", "Market", &[]));
        laptop.sees(first, "injured", "Field hospital", &[]);
        laptop.edit(report, json!({ "set": { format!("same/{first}"): false } }));
        let question = laptop.page(&format!("/?q={NAME}&link={report}")).question("/link", &[("same", "yes")]);
        assert!(question.text().contains("Market"), "{}", question.text());
        question.send("/link", &[("answer", answer)]);
        let card = laptop.card(report);
        assert_eq!((card.contains("Field hospital"), card.contains("Market")), (true, has_both), "{card}");
    }
}

#[test]
fn a_search_from_a_report_looks_for_the_words_of_its_description() {
    let laptop = Laptop::start();
    for (age, looks) in [(6, "Grey blanket"), (5, "Pink raincoat"), (6, "Blue shorts")] {
        laptop.create(Kind::Sighting, json!({ "age": age, "status": "alive", "looks": [looks] }));
    }
    let report = laptop.report(&[("name", "Lina Haddad"), ("age", "6"), ("description", "She wore a pink raincoat")]);
    let best = laptop.page(&format!("/describe?link={report}")).parts("article").next().unwrap();
    assert!(best.text().contains("raincoat"), "{}", best.text());
}

#[test]
fn two_counts_of_one_item_at_one_place_are_flagged() {
    let laptop = Laptop::start();
    for (place, item) in [("Depot", "Blankets"), ("Depot", "blanket"), ("Depot", "Rice"), ("Gym", "Rice")] {
        laptop.create(Kind::Supply, json!({ "place": place, "item": item, "quantity": 100 }));
    }
    assert_eq!(laptop.page("/supplies").text().matches("Listed more than once").count(), 2);
}

#[test]
fn a_family_is_told_of_a_later_sighting_that_only_a_search_finds() {
    let laptop = Laptop::start();
    laptop.report(&[("name", "Michael Morison"), ("age", "40")]);
    for surname in "Okafor Banda Silva Chen Haddad Walsh Kolb Ruiz Demirci Nguyen".split(' ') {
        laptop.report(&[("name", &format!("Michael {surname}")), ("age", "40")]);
    }
    for (name, place) in [("Michael Morison", "Stadium"), ("Michael Morris", "Hill chapel")] {
        laptop.create(Kind::Sighting, json!({ "name": name, "age": 40, "status": "alive", "place": place }));
        laptop.comes_to_say("/waiting", place);
    }
}

#[test]
fn a_correction_from_a_resent_form_keeps_a_colleagues_edit() {
    let laptop = Laptop::start();
    let form = laptop.page("/sighting");
    let send = |status, age| {
        let typed = [("name", NAME), ("status", status), ("place", "Clinic"), ("age", age), ("answer", "correction")];
        form.send("/sighting", &typed).parse().unwrap()
    };
    let record = send("injured", "58");
    laptop.edit(record, json!({ "set": { "status": "dead", "place": "Morgue" } }));
    assert_eq!(send("injured", "59"), record);
    let saved = ["status", "place", "age"].map(|field| laptop.values(record, field));
    assert_eq!(saved, [[json!("dead")], [json!("Morgue")], [json!(59)]]);
    send("alive", "59");
    let statuses = laptop.values(record, "status");
    assert!(statuses.contains(&json!("dead")) && statuses.contains(&json!("alive")), "{statuses:?}");
}

#[test]
fn a_form_can_be_corrected_back_to_any_earlier_wording() {
    let laptop = Laptop::start();
    let (form, typed) = (laptop.page("/sighting"), |status| [("name", NAME), ("status", status), ("place", "Clinic")]);
    let record = form.send("/sighting", &typed("alive"));
    for status in ["dead", "alive", "dead", "alive"] {
        let question = form.question("/sighting", &typed(status));
        for _ in 0..2 {
            assert_eq!(question.send("/sighting", &[("answer", "correction")]), record);
            assert_eq!(laptop.values(record.parse().unwrap(), "status"), [status]);
        }
    }
}
