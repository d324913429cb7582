//! Searches and marks cover all that they claim to, on every kind of device.

use floodline_api::{Found, Reply, Request, Search};
use floodline_disk::Table;
use floodline_fleet::Role::{Handheld, Shelter, Truck};
use serde_json::{Map, json};

use crate::Replica;
use crate::storage::rows::Rows;
use crate::testbed::Testbed;

fn for_name(name: &str) -> Search {
    Search { name: name.into(), limit: 20, ..Search::default() }
}

fn find(bed: &mut Testbed, device: usize, search: Search) -> Found {
    let Reply::Found(found) = bed.ask(device, Request::Search(search)) else { panic!("not a search's reply") };
    found
}

fn in_index(bed: &Testbed, device: usize, name: &str) -> Vec<floodline_index::Match> {
    let Replica { log, cx, .. } = &bed.devices[device];
    log.index().search(&*cx.disk, log, &for_name(name)).0
}

fn marked_names(bed: &Testbed, device: usize) -> Vec<String> {
    bed.devices[device].log.index().marks().into_iter().flat_map(|it| it.names).collect()
}

fn check_in(bed: &mut Testbed, name: &str, count: usize) -> floodline_api::RecordId {
    bed.create(0, Map::from_iter((0..count).map(|n| (format!("guest/{n}"), json!(name)))).into())
}

fn is_found_behind(hundreds_of_strangers: usize) -> bool {
    let mut bed = Testbed::new(&[Shelter]);
    let sighting = bed.create(0, json!({"name": "Michael Morris"}));
    (0..hundreds_of_strangers).for_each(|_| _ = check_in(&mut bed, "Michael Okafor", 100));
    find(&mut bed, 0, for_name("Michael Morison")).hits.iter().any(|hit| hit.record == sighting)
}

#[test]
fn a_likely_match_is_found_behind_strangers() {
    assert!(is_found_behind(3));
}

#[test]
fn a_likely_match_is_found_behind_thousands_of_strangers() {
    assert!(is_found_behind(20), "the first page lacks the match");
}

#[test]
fn a_short_page_is_not_taken_for_the_last() {
    let mut bed = Testbed::new(&[Shelter]);
    let sighting = bed.create(0, json!({"name": "Will Morris"}));
    check_in(&mut bed, "William Okafor", 100);
    let found = find(&mut bed, 0, for_name("Bill Morison"));
    assert!(found.hits.iter().any(|hit| hit.record == sighting));
}

#[test]
fn a_check_out_between_two_pages_hides_nobody() {
    let mut bed = Testbed::new(&[Shelter]);
    let roster = check_in(&mut bed, "Maria Silva", 30);
    let first = find(&mut bed, 0, for_name("Maria Silva"));
    bed.edit(0, roster, json!({"unset": [first.hits[0].field]}));
    let second = find(&mut bed, 0, Search { skip: first.next, ..for_name("Maria Silva") });
    assert_eq!((first.hits.len(), second.hits.len(), second.more), (20, 10, false));
}

#[test]
fn a_report_with_many_fields_is_not_called_abridged() {
    let mut bed = Testbed::new(&[Shelter]);
    let details = (0..30).map(|n| (format!("detail{n}"), json!("x")));
    bed.create(0, Map::from_iter(details.chain([("name".into(), json!("Ana Ruiz"))])).into());
    assert!(!in_index(&bed, 0, "Ana Ruiz")[0].abridged);
}

#[test]
fn a_mark_covers_a_name_that_was_replaced_before_it_came_also_after_an_upgrade() {
    let mut bed = Testbed::new(&[Shelter]);
    let sighting = bed.create(0, json!({"name": "Helen Brandt"}));
    bed.edit(0, sighting, json!({"set": {"name": "Carla Dunn"}}));
    bed.edit(0, sighting, json!({"set": {"withheld": true}}));
    assert_eq!(marked_names(&bed, 0), ["Carla Dunn", "Helen Brandt"]);

    let Replica { log, cx, .. } = &mut bed.devices[0];
    log.fold_all(cx);
    [b"f", b"i", b"m"].into_iter().for_each(|letter| cx.disk.clear(Table::Names, letter));
    crate::storage::migrations::mark_outdated(&mut *cx.disk);
    cx.disk.commit().unwrap();
    bed.restart(0, false);
    assert_eq!(marked_names(&bed, 0), ["Carla Dunn", "Helen Brandt"]);
}

#[test]
fn a_truck_finds_what_it_sent_for_its_departed_guest_and_its_own_link() {
    let mut bed = Testbed::new(&[Shelter, Truck]);
    let [report, sighting] = ["Ana Ruiz", "Bo Chen"].map(|name| bed.create(0, json!({ "name": name })));
    let roster = bed.create(1, json!({"guest/1": {"name": "Wanda Pilecki"}}));
    bed.edit(1, roster, json!({"unset": ["guest/1"]}));
    bed.edit(1, sighting, json!({"set": {format!("same/{report}"): true}}));
    assert!(find(&mut bed, 1, Search { send_out: true, ..for_name("Ana Ruiz") }).sent_out);
    (0..3).for_each(|_| bed.meet(1, 0));
    assert_eq!(find(&mut bed, 1, for_name("Ana Ruiz")).hits.len(), 1);
    let hits = find(&mut bed, 1, Search { departed: true, ..for_name("Wanda Pilecki") }).hits;
    assert_eq!(Vec::from_iter(hits.iter().filter(|hit| hit.likely).map(|hit| hit.record)), [roster]);
    let Reply::Links(links) = bed.ask(1, Request::Links(vec![report.into()])) else { panic!("not links") };
    assert!(links.pairs.contains(&(report.into(), sighting.into())));
}

#[test]
fn a_trucks_pages_give_the_best_hits_first() {
    let mut bed = Testbed::new(&[Shelter, Truck]);
    (0..12).for_each(|_| _ = bed.create(0, json!({"name": "Maria Garcia"})));
    assert!(find(&mut bed, 1, Search { send_out: true, ..for_name("Maria Garcia") }).sent_out);
    (0..12).for_each(|_| _ = bed.create(1, json!({"name": "Pedro Garcia"})));
    (0..3).for_each(|_| bed.meet(1, 0));
    let (mut names, mut next) = (Vec::new(), Some(0));
    while let Some(skip) = next {
        let page = find(&mut bed, 1, Search { limit: 3, skip, ..for_name("Maria Garcia") });
        names.extend(page.hits.into_iter().map(|hit| hit.name));
        next = page.more.then_some(page.next);
    }
    assert!(names.len() > 15 && names.is_sorted(), "{names:?}");
}

#[test]
fn a_corrected_alias_is_no_lead() {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    let sighting = bed.create(0, json!({"name": "Xiu Zhou", "name/2": "Helen Brandt"}));
    bed.edit(0, sighting, json!({"set": {"name/2": "Ines Moreau"}}));
    bed.meet(1, 0);
    let Replica { log, cx, .. } = &mut bed.devices[1];
    while !log.trim_records(cx, 0, |_| false) {}
    assert_eq!(["Helen Brandt", "Ines Moreau"].map(|name| in_index(&bed, 1, name).len()), [0, 1]);
}

#[test]
fn a_name_lasts_as_long_as_its_record() {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    let report = bed.create(1, json!({"name": "Ana Ruiz"}));
    (0..20).for_each(|_| _ = check_in(&mut bed, "Bo Chen", 100));
    bed.meet(1, 0);
    let Replica { log, cx, .. } = &mut bed.devices[1];
    while !log.trim_records(cx, 1000, |id| id == report) {}
    let half = cx.disk.bytes(Table::Names) / 2;
    log.trim_names(&mut *cx.disk, half, |id| id == report);
    assert!(cx.disk.bytes(Table::Names) <= half);
    assert_eq!(in_index(&bed, 1, "Ana Ruiz").len(), 1, "the report is not found");
}
