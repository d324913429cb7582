use floodline_fleet::Role::{Shelter, Truck};
use floodline_record::RecordId;
use serde_json::json;

use super::*;
use crate::testbed::{Testbed, noise};

const SLOW: LinkClass = LinkClass { bits_per_s: 300, bytes_per_day: None };

fn chain(class: LinkClass) -> Testbed {
    let mut bed = Testbed::new(&[Shelter, Shelter, Shelter]);
    bed.connect_thin(0, 1, class);
    bed.connect_thin(1, 2, class);
    bed.wait(Millis::minutes(1));
    bed
}

fn log_sighting(bed: &mut Testbed, device: usize, seed: usize) -> RecordId {
    bed.create(device, json!({"name": noise(seed, 30), "notes": noise(seed, 3000)}))
}

fn has_summary(bed: &Testbed, device: usize, record: RecordId) -> bool {
    bed.devices[device].log.heads().has(record)
}

/// The bytes that have crossed a device's links, in both directions.
fn crossed(bed: &Testbed, device: usize) -> u64 {
    bed.devices[device].links.values().map(|link| link.sent + link.received).sum()
}

#[test]
fn a_summary_crosses_a_chain_and_its_body_follows_only_when_asked_for() {
    let mut bed = chain(SLOW);
    let before = crossed(&bed, 0);
    let record = log_sighting(&mut bed, 0, 1);
    bed.wait(Millis::minutes(3));
    assert!(has_summary(&bed, 2, record));
    assert!(crossed(&bed, 0) - before < 600);

    let has_notes =
        |bed: &mut Testbed| json!(bed.read(2, record)).to_string().contains(noise(1, 3000).as_str().unwrap());
    assert!(!has_notes(&mut bed));
    let far = &mut bed.devices[2];
    far.fetch_requests.request_fetch(&mut far.cx, record);
    bed.wait(Millis::minutes(5));
    assert!(has_notes(&mut bed));
}

#[test]
fn a_mark_does_not_wait_for_a_busy_shelters_seal() {
    let mut bed = chain(SLOW);
    for seed in 0..8 {
        log_sighting(&mut bed, 1, seed);
        bed.wait(Millis::seconds(20));
    }
    let report = bed.create(0, json!({"name": "Ana Ruiz", "withheld": true}));
    bed.wait(Millis::minutes(1));
    assert!(has_summary(&bed, 2, report));
    assert_eq!(bed.devices[1].log.index().marks().len(), 1);
}

#[test]
fn a_busy_shelter_passes_segments_on_at_once_and_adds_them_when_it_seals() {
    let mut bed = chain(SLOW);
    for seed in 0..6 {
        log_sighting(&mut bed, 1, seed);
        bed.wait(Millis::seconds(20));
    }
    let records = [10, 11, 12].map(|seed| {
        let records = [log_sighting(&mut bed, 0, seed), log_sighting(&mut bed, 1, seed)];
        bed.wait(Millis::minutes(1));
        records
    });
    assert!(records.iter().all(|&[passing, own]| has_summary(&bed, 2, passing) && !has_summary(&bed, 2, own)));
    let segments = bed.devices[2].log.items_from(0).count();
    bed.wait(SLOW.seal_every(3));
    assert!(records.iter().all(|&[passing, own]| has_summary(&bed, 1, passing) && has_summary(&bed, 2, own)));
    assert_eq!(bed.devices[2].log.items_from(0).count(), segments + 1);
}

#[test]
fn a_backlog_at_both_ends_keeps_to_the_daily_budget() {
    let mut bed = Testbed::new(&[Shelter, Shelter]);
    (0..1200).for_each(|seed| _ = bed.create(seed % 2, json!({"name": noise(seed, 60)})));
    bed.connect_thin(0, 1, LinkClass { bits_per_s: 9600, bytes_per_day: Some(144 * 20_000) });
    bed.wait(Millis::minutes(10));
    assert!((18_000..21_000).contains(&crossed(&bed, 0)), "{}", crossed(&bed, 0));
}

#[test]
fn a_link_that_keeps_reconnecting_keeps_to_the_daily_budget() {
    const BUDGET_FOR_TEN_MINUTES: u64 = 1000;
    let (mut bed, mut total) = (Testbed::new(&[Shelter, Shelter]), 0);
    for _ in 0..20 {
        let link =
            bed.connect_thin(0, 1, LinkClass { bits_per_s: 9600, bytes_per_day: Some(144 * BUDGET_FOR_TEN_MINUTES) });
        bed.wait(Millis::seconds(30));
        total += crossed(&bed, 0);
        bed.cut(link);
    }
    assert!(total < 2 * BUDGET_FOR_TEN_MINUTES, "{total} bytes are over the budget");
}

#[test]
fn an_idle_link_carries_under_one_bit_a_second() {
    let mut bed = chain(SLOW);
    let before = crossed(&bed, 0);
    bed.wait(Millis::hours(1));
    assert!(before > 0 && crossed(&bed, 0) - before < 3600 / 8);
}

#[test]
fn only_shelters_keep_a_thin_link() {
    let mut bed = Testbed::new(&[Truck, Shelter]);
    bed.connect_thin(0, 1, SLOW);
    bed.wait(Millis::seconds(5));
    assert!(bed.devices[1].links.is_empty());
}
