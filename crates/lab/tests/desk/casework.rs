//! Cases that are less tidy: a sighting that one camp logs in another, a guessed age, no name, and work that is done twice.

use floodline_api::Kind;
use serde_json::json;

use crate::exchange::import;
use crate::laptop::Laptop;
use crate::until;

#[test]
fn a_message_stays_unread_where_the_person_is_when_the_camp_that_logged_them_reads_it() {
    let [mut north, mut south, east] = Laptop::three_camps();
    let sighting = east.create(Kind::Sighting, json!({"name": "Ana Ruiz", "place": "Gym", "camp": "south"}));
    north.exchange_with(&east);
    north.record(sighting).send("/message", &[("message", "Keep her there")]);
    let read_at = |laptop: &Laptop| {
        until("the message is announced", || laptop.page("/messages").text().contains("Keep her there"));
        laptop.page("/messages").send("/read", &[]);
        assert!(!laptop.page("/messages").text().contains("Keep her there"));
        laptop.comes_to_say("/messages", "no unread messages");
    };
    north.exchange_with(&east);
    read_at(&east);
    north.exchange_with(&east);
    let page = north.record(sighting).text();
    assert!(page.contains("Read in East") && page.contains("No word yet that it has been read in south"), "{page}");

    south.exchange_with(&east);
    south.exchange_with(&north);
    read_at(&south);
    south.exchange_with(&north);
    let page = north.record(sighting).text();
    assert!(page.contains("Read in South") && !page.contains("No word yet"), "{page}");
}

#[test]
fn a_message_on_another_camps_record_is_announced_though_the_desk_did_not_see_it_arrive() {
    let (north, mut south) = Laptop::two_camps();
    let sighting = north.create(Kind::Sighting, json!({"name": "Ana Ruiz", "place": "Gym", "camp": "south"}));
    north.record(sighting).send("/message", &[("message", "Keep her there")]);
    south.take_unseen_by_the_desk(&north);
    until("the message is announced", || south.page("/messages").text().contains("Keep her there"));
}

#[test]
fn a_reply_that_the_desk_did_not_see_arrive_is_announced_to_a_camp_that_has_only_written() {
    let (mut north, mut south) = Laptop::two_camps();
    let report = north.report(&[("name", "Ana Ruiz")]);
    south.take_unseen_by_the_desk(&north);
    south.record(report).send("/message", &[("message", "Does she wear glasses?")]);
    north.take_unseen_by_the_desk(&south);
    north.record(report).send("/message", &[("message", "Yes, red ones")]);
    south.take_unseen_by_the_desk(&north);
    until("the reply is announced", || south.page("/messages").text().contains("Yes, red ones"));
}

#[test]
fn a_message_goes_to_a_camp_that_logged_the_person_in_the_senders_own() {
    let (mut north, south) = Laptop::two_camps();
    let report = north.report(&[("name", "Ana Ruiz")]);
    north.exchange_with(&south);
    south.sighting_of(report, &[("name", "Ana Ruiz"), ("status", "alive"), ("place", "Gym"), ("camp", "North")]);
    north.exchange_with(&south);
    north.record(report).send("/message", &[("message", "Which gym?")]);
    north.exchange_with(&south);
    until("the message is announced", || south.page("/messages").text().contains("Which gym?"));
}

#[test]
fn the_kiosk_gives_a_guessed_age_as_its_range() {
    let laptop = Laptop::start();
    laptop.create(Kind::Sighting, json!({"name": "Omar Haddad", "age": "30-50", "status": "alive", "place": "Gym"}));
    let kiosk = laptop.kiosk("Omar Haddad");
    assert!(kiosk.contains("30 to 50 years old"), "{kiosk}");
}

#[test]
fn a_correction_cannot_leave_a_sighting_with_neither_a_name_nor_a_description() {
    let laptop = Laptop::start();
    let sighting = laptop.create(Kind::Sighting, json!({"looks": ["red coat"], "status": "alive", "place": "Gym"}));
    let response = laptop.page(&format!("/records/{sighting}/edit")).post("/edit", &[("looks", "")]);
    assert_eq!(response.status(), 422);
    assert_eq!(laptop.values(sighting, "looks"), [json!(["red coat"])]);
}

#[test]
fn two_photos_that_were_added_apart_can_both_be_seen_before_one_is_kept() {
    let laptop = Laptop::start();
    let sighting = laptop.create(Kind::Sighting, json!({"name": "Ana Ruiz"}));
    for photo in ["b25l", "dHdv"] {
        laptop.edit(sighting, json!({"set": {"photo": format!("data:image/jpeg;base64,{photo}")}, "seen": []}));
    }
    let page = laptop.record(sighting).source;
    let addresses = page.split('"').filter(|text| text.starts_with(&format!("/records/{sighting}/photo")));
    let mut photos = Vec::from_iter(addresses.map(|address| laptop.page(address).source));
    photos.sort();
    assert_eq!(photos, ["one", "two"]);
}

#[test]
fn a_guest_whom_two_shelters_imported_is_one_person_in_the_staffs_search() {
    let (mut north, south) = Laptop::two_camps();
    for laptop in [&north, &south] {
        import(laptop, "rosters", "camp,place,name,age\nSouth,Gym,Ana Ruiz,30\n");
    }
    north.exchange_with(&south);
    let found = north.page("/?q=Ana Ruiz").text();
    assert!(found.contains("1 person"), "{found}");
}

#[test]
fn a_note_from_a_phone_that_was_enrolled_later_is_not_announced_in_its_own_camp() {
    let (laptop, phone) = Laptop::with_phone();
    let report = phone.report(&[("name", "Ana Ruiz")]);
    phone.record(report).send("/message", &[("message", "Ask again at noon")]);
    until("the laptop has it", || laptop.record(report).text().contains("Ask again at noon"));
    assert!(!laptop.record(report).text().contains("Mark as read"), "announced as another camp's");
}

#[test]
fn a_contact_that_was_replaced_is_still_in_the_history() {
    let laptop = Laptop::start();
    let report = laptop.reports();
    for contact in ["Sister, 555 0202", "Son, 555 0101"] {
        laptop.form(report).send("/edit", &[("contact", contact)]);
    }
    assert!(laptop.page(&format!("/records/{report}/history")).text().contains("555 0202"));
}

#[test]
fn whoever_prints_a_roster_is_told_how_many_it_leaves_out() {
    let laptop = Laptop::start();
    let roster = laptop.create(Kind::Roster, json!({"place": "Gym"}));
    laptop.page(&format!("/rosters/{roster}")).send(&roster.to_string(), &[("name", "Ana Ruiz"), ("withheld", "yes")]);
    assert!(laptop.page(&format!("/rosters/{roster}/print")).text().contains("1 guest is left out"));
}

#[test]
fn a_new_member_of_staff_does_not_take_over_an_account_whose_name_differs_in_case() {
    let laptop = Laptop::start();
    let add = |name| laptop.page("/staff").post("action=\"/staff\"", &[("name", name), ("password", "correct horse")]);
    assert_eq!(["Omar", "omar", "Omar"].map(|name| add(name).status()), [303, 422, 303]);
}
