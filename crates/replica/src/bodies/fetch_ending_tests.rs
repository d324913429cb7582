//! A fetch that has been accepted goes on until its text is kept, or until status lists it as unanswered.

use floodline_api::{Reply, Request};
use floodline_fleet::Role::{Handheld, Shelter, Truck};
use floodline_record::RecordId;
use serde_json::json;

use crate::testbed::{Testbed, noise};
use crate::{LinkClass, Millis};

const HOLDER: usize = 0;
const ASKER: usize = 1;
const BYSTANDER: usize = 2;

/// Only summaries and what is asked for cross a thin link.
fn link_to(bed: &mut Testbed, peer: usize, seconds: u64) {
    let link = bed.connect_thin(ASKER, peer, LinkClass { bits_per_s: 256_000, bytes_per_day: None });
    bed.wait(Millis::seconds(seconds));
    bed.cut(link);
}

/// The asker has heard of these sightings, and has fetched them since the link went down.
fn fetched(count: usize) -> (Testbed, Vec<RecordId>) {
    let mut bed = Testbed::new(&[Shelter; 3]);
    let records = Vec::from_iter((0..count).map(|n| bed.create(HOLDER, json!({"text": noise(n, 300)}))));
    link_to(&mut bed, HOLDER, 30);
    records.iter().for_each(|&record| drop(bed.ask(ASKER, Request::Fetch(record))));
    bed.wait(Millis::seconds(1));
    (bed, records)
}

fn is_whole(bed: &mut Testbed, record: RecordId) -> bool {
    bed.read(ASKER, record).unwrap().pending.is_empty()
}

fn ask_in_vain(bed: &mut Testbed, days: u64) {
    for _ in 0..days {
        bed.skip(Millis::hours(24));
        link_to(bed, BYSTANDER, 5);
    }
}

fn unanswered(bed: &mut Testbed) -> Vec<RecordId> {
    let Reply::Status(status) = bed.ask(ASKER, Request::Status) else { panic!("not a status") };
    status.unanswered_fetches
}

#[test]
fn fetches_beyond_one_notice_wait_their_turn_across_a_restart() {
    let (mut bed, records) = fetched(1100);
    bed.restart(ASKER, false);
    bed.wait(Millis::minutes(1));
    link_to(&mut bed, HOLDER, 90);
    assert_eq!(records.iter().filter(|&&record| !is_whole(&mut bed, record)).count(), 0);
}

#[test]
fn a_fetch_outlasts_a_road_that_is_closed_for_a_month() {
    let (mut bed, records) = fetched(1);
    bed.skip(Millis::hours(30 * 24));
    link_to(&mut bed, HOLDER, 30);
    assert!(is_whole(&mut bed, records[0]));
}

#[test]
fn status_lists_a_search_that_no_shelter_has_answered_until_it_is_sent_out_again() {
    let mut bed = Testbed::new(&[Handheld, Truck]);
    let send_out = |bed: &mut Testbed| {
        let phone = &mut bed.devices[0];
        assert!(phone.fetch_requests.inquire_after_name(&mut phone.cx, "Ana Ruiz"));
    };
    let listed_after = |bed: &mut Testbed, days| {
        for _ in 0..days {
            bed.skip(Millis::hours(24));
            bed.meet(1, 0);
        }
        let Reply::Status(status) = bed.ask(0, Request::Status) else { panic!("not a status") };
        status.unanswered_searches
    };
    send_out(&mut bed);
    assert!(listed_after(&mut bed, 13).is_empty());
    assert_eq!(listed_after(&mut bed, 4), ["Ana Ruiz"]);
    bed.restart(0, false);
    bed.wait(Millis::minutes(1));
    assert_eq!(listed_after(&mut bed, 0), ["Ana Ruiz"]);
    send_out(&mut bed);
    assert!(listed_after(&mut bed, 0).is_empty());
}

#[test]
fn a_repeated_fetch_starts_its_time_again() {
    let (mut bed, records) = fetched(1);
    ask_in_vain(&mut bed, 13);
    bed.ask(ASKER, Request::Fetch(records[0]));
    ask_in_vain(&mut bed, 3);
    link_to(&mut bed, HOLDER, 30);
    assert!(is_whole(&mut bed, records[0]));
}

#[test]
fn status_lists_a_fetch_that_is_given_up_until_it_is_made_again() {
    let (mut bed, records) = fetched(1);
    ask_in_vain(&mut bed, 13);
    assert_eq!(unanswered(&mut bed), []);
    ask_in_vain(&mut bed, 3);
    assert_eq!(unanswered(&mut bed), records);
    assert_eq!(bed.devices[ASKER].fetch_requests.asks(), Default::default());
    bed.ask(ASKER, Request::Fetch(records[0]));
    assert_eq!(unanswered(&mut bed), []);
}
