//! Which entries a waiting family is offered, and what the desk says of why. The names are model-made.

use floodline_api::Kind;
use serde_json::json;

use crate::laptop::Laptop;
use crate::until;

#[track_caller]
fn comes_to_say(laptop: &Laptop, words: &str) {
    until(&format!("the waiting page says {words}"), || laptop.page("/waiting").text().contains(words));
}

#[test]
fn the_desk_says_why_it_suggests_a_match() {
    let laptop = Laptop::start();
    let report =
        json!({ "name": "Sunita Sharma", "age": 40, "status": "missing", "relatives": ["Om Sharma; Anil Rao"] });
    laptop.create(Kind::Person, report);
    laptop.create(Kind::Person, json!({ "name": "Farida Noor", "age": 6, "sex": "f", "status": "missing" }));
    comes_to_say(&laptop, "Farida Noor");

    laptop.create(
        Kind::Sighting,
        json!({ "name": "सुनीता शर्मा", "age": 42, "status": "alive", "relatives": ["Anil Rao"] }),
    );
    comes_to_say(&laptop, "The name sounds alike in another script. The ages are 2 years apart. Both name the same");
    laptop.create(Kind::Sighting, json!({ "name": "Farida", "status": "alive", "place": "Bus depot" }));
    laptop.create(Kind::Sighting, json!({ "name": "Farida", "age": "5-7", "sex": "f", "status": "alive" }));
    comes_to_say(&laptop, "Only one part of the name is known, and it fits. The ages agree. Same sex.");
    assert!(!laptop.page("/waiting").text().contains("Bus depot"));
}

#[test]
fn age_and_sex_rule_out_a_guest_with_long_notes() {
    let laptop = Laptop::start();
    for (place, age, sex) in [("Stadium", 70, "m"), ("Town hall", 6, "f")] {
        let guest = json!({ "name": "Sam Okafor", "age": age, "sex": sex, "needs": "Insulin twice a day. ".repeat(9) });
        laptop.create(Kind::Roster, json!({ "place": place, "guest/1": guest }));
    }
    laptop.create(Kind::Person, json!({ "name": "Sam Okafor", "age": 6, "sex": "f", "status": "missing" }));
    comes_to_say(&laptop, "Town hall");
    assert!(!laptop.page("/waiting").text().contains("Stadium"));
}

#[test]
fn among_too_many_reports_to_search_for_one_by_one_each_gets_the_news_that_came_before_it() {
    let laptop = Laptop::start();
    laptop.create(Kind::Sighting, json!({ "name": "Kathryn Mwangy", "status": "alive", "place": "Field clinic" }));
    laptop.create(Kind::Roster, json!({ "place": "Town hall", "guest/1": { "name": "Bill Okafor" } }));
    laptop.create(Kind::Person, json!({ "name": "Ana Ruiz", "status": "alive", "place": "Stadium" }));
    let others = (0..3000).map(|number| format!("Unknown {number}"));
    let names = ["Catherine Mwangi", "William Okafor", "Anna Ruiz"].map(String::from).into_iter().chain(others);
    let people = names.enumerate().map(|(id, name)| {
        format!(
            "<person><person_record_id>finder.example/{id}</person_record_id>\
             <source_date>2020-01-01T00:00:00Z</source_date><full_name>{name}</full_name></person>"
        )
    });
    let people: String = people.collect();
    laptop.says(&["import", "people", &laptop.file("people.xml", &format!("<pfif>{people}</pfif>"))]);
    ["Field clinic", "Town hall", "Stadium", "news for 3 families"].iter().for_each(|it| comes_to_say(&laptop, it));

    laptop.create(Kind::Sighting, json!({ "name": "Unknown 17", "status": "alive", "place": "Bus depot" }));
    comes_to_say(&laptop, "Bus depot");
}
