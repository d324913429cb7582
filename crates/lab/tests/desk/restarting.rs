//! What a large shelter's desk keeps, so that a start need not read every record.

use floodline_api::{Create, Kind, Request};
use floodline_disk::{Disk, Table};
use serde_json::json;

use crate::laptop::Laptop;
use crate::until;

/// Stops the laptop.
fn desk_row(laptop: &mut Laptop, key: &str) -> Option<Vec<u8>> {
    laptop.kill();
    floodline_store::Store::open(&laptop.folder(), laptop.store_settings()).unwrap().get(Table::Desk, key.as_bytes())
}

#[test]
fn a_large_shelter_announces_what_came_after_its_checkpoint_and_shows_its_last_totals() {
    let (north, mut south) = Laptop::two_camps();
    let write = |hall: u32| {
        let mut client = south.client();
        for shelf in 0..500 {
            let fields = json!({"item": "rice", "quantity": 1, "place": format!("Hall {hall}, shelf {shelf}")});
            let fields = serde_json::from_value(fields).unwrap();
            let create = Request::Create(Create { kind: Kind::Supply, about: None, fields, key: None });
            client.ask(&create).unwrap().result.unwrap();
        }
    };
    std::thread::scope(|scope| (0..40).for_each(|hall| _ = scope.spawn(move || write(hall))));
    until("the desk has stored both", || {
        south.start_again();
        assert!(south.page("/overview/stock-totals.csv").source.contains("20000"));
        std::thread::sleep(std::time::Duration::from_secs(4));
        ["checkpoint-of-inbox", "totals-as-last-counted"].iter().all(|key| desk_row(&mut south, key).is_some())
    });

    south.start_again();
    let sighting = north.create(Kind::Sighting, json!({"name": "Ana Ruiz", "place": "Gym", "camp": "south"}));
    north.record(sighting).send("/message", &[("message", "Keep her there")]);
    south.take_unseen_by_the_desk(&north);
    let totals = south.page("/overview/totals").text();
    assert!(totals.contains("before this shelter was restarted") && totals.contains("20000"), "{totals}");
    until("the message is announced", || south.page("/messages").text().contains("Keep her there"));
    until("the totals are counted again", || !south.page("/overview/totals").text().contains("restarted"));
}

#[test]
fn a_shelter_that_has_just_started_never_says_that_it_has_no_unread_messages_when_it_has_one() {
    let (north, mut south) = Laptop::two_camps();
    // Reading these through takes longer than the first page does.
    for hall in 0..20 {
        let guests = (0..400).map(|bed| (format!("guest/{bed}"), json!({"name": format!("Guest {hall} {bed}")})));
        south.create(Kind::Roster, guests.collect());
    }
    let sighting = north.create(Kind::Sighting, json!({"name": "Ana Ruiz", "place": "Gym", "camp": "south"}));
    north.record(sighting).send("/message", &[("message", "Keep her there")]);
    south.take_unseen_by_the_desk(&north);
    until("the message is announced", || {
        let page = south.page("/messages").text();
        assert!(!page.contains("no unread messages"), "{page}");
        page.contains("Keep her there")
    });
}
