use floodline_api::{Reply, Request, Search};
use floodline_fleet::{Applicant, Authority, Role};
use floodline_record::{RecordId, Timestamp};
use serde_json::json;

use super::Dialling;
use crate::Millis;
use crate::testbed::{Testbed, noise};

const NORTH: usize = 0;
const SOUTH: usize = 1;
const BASE: usize = 2;

fn two_shelters_and_a_headquarters() -> Testbed {
    shelters_and_a_headquarters(3, 3)
}

/// Only the first of those that are `enrolled` are `running`.
fn shelters_and_a_headquarters(enrolled: u8, running: usize) -> Testbed {
    let mut key = Authority::found("valley", Timestamp(0), [255; 32]);
    let mut enrolments = key.enrol((0..enrolled).map(|n| Applicant {
        name: format!("desk-{n}"),
        role: Role::Shelter,
        camp: Some(format!("camp-{n}")),
        seed: [n; 32],
    }));
    key.list_headquarters(enrolments[BASE].certificate.claims.device, vec!["base:7351".into()], 0);
    key.bring_up_to_date(&mut enrolments);
    enrolments.truncate(running);
    Testbed::of(enrolments)
}

fn set_budget(bed: &mut Testbed, device: usize, bytes: u64) {
    bed.devices[device].dialling = Dialling::open(&*bed.devices[device].cx.disk, Some(bytes));
}

#[test]
fn a_headquarters_does_not_raise_the_number_of_shelters_that_a_write_must_reach() {
    let bed = two_shelters_and_a_headquarters();
    assert!(bed.devices.iter().all(|it| it.membership.shelter_sites().len() == 2));
}

#[test]
fn two_camps_that_write_all_the_time_do_not_cut_each_others_segments_into_fragments() {
    let mut bed = two_shelters_and_a_headquarters();
    let contacts = [NORTH, SOUTH].map(|camp| bed.connect(camp, BASE));
    let mut last = Vec::new();
    for second in 0..120 {
        last = Vec::from_iter([NORTH, SOUTH].map(|camp| bed.create(camp, json!({"name": format!("Ana {second}")}))));
        contacts.iter().for_each(|&contact| bed.run(contact, Millis(500), |_| false));
    }
    (0..60).for_each(|_| contacts.iter().for_each(|&contact| bed.run(contact, Millis(500), |_| false)));
    assert!(bed.devices.iter().all(|device| last.iter().all(|&write| device.log.heads().has(write))));
    let segments = bed.devices[BASE].log.items_from(0).count();
    assert!(segments <= 40, "240 writes took {segments} segments");
}

#[test]
fn a_link_that_comes_and_goes_does_not_seal_each_time() {
    let mut bed = two_shelters_and_a_headquarters();
    for second in 0..40 {
        bed.create(NORTH, json!({"name": format!("Ana {second}")}));
        let contact = bed.connect(NORTH, BASE);
        bed.run(contact, Millis::seconds(1), |_| false);
        bed.cut(contact);
    }
    let segments = bed.devices[BASE].log.items_from(0).count();
    assert!((4..=8).contains(&segments), "40 links brought {segments} segments");
}

#[test]
fn half_of_a_budget_is_kept_for_names_and_a_restart_does_not_renew_it() {
    const BUDGET: u64 = 60_000;
    let mut bed = two_shelters_and_a_headquarters();
    set_budget(&mut bed, NORTH, BUDGET);
    let contact = bed.connect(NORTH, BASE);
    let write = |bed: &mut Testbed, n| {
        let record = bed.create(NORTH, json!({"name": "Ana Ruiz", "text": noise(n, 8000)}));
        bed.run(contact, Millis::seconds(20), |_| false);
        let base = &bed.devices[BASE];
        (base.log.heads().has(record), base.body_store.has_body(&*base.cx.disk, record))
    };
    let arrived = Vec::from_iter((0..10).map(|n| write(&mut bed, n)));
    assert_eq!((arrived[0], arrived[9]), ((true, true), (true, false)), "{arrived:?}");
    bed.cut(contact);

    bed.restart(NORTH, false);
    set_budget(&mut bed, NORTH, BUDGET / 3);
    bed.gather();
    bed.wait(Millis::minutes(1));
    let base = bed.devices[BASE].me.device;
    let is_linked =
        |bed: &Testbed| bed.devices[NORTH].links.values().any(|it| it.certified == Some((base, Role::Shelter)));
    assert!(!is_linked(&bed) && bed.devices[NORTH].dialling.addresses.is_empty());
    bed.scatter();
    bed.skip(Millis::hours(24));
    bed.gather();
    bed.wait(Millis::minutes(1));
    assert!(is_linked(&bed) && bed.devices[NORTH].dialling.addresses == ["base:7351"]);
}

fn create_a_backlog(bed: &mut Testbed, device: usize) -> Vec<RecordId> {
    let create = |n| {
        let record = bed.create(device, json!({"text": noise(n, 20_000)}));
        bed.devices[device].seal_all();
        record
    };
    (0..60).map(create).collect()
}

#[test]
fn a_backlog_of_texts_takes_only_the_first_half_of_each_days_budget_in_either_direction() {
    const BUDGET: u64 = 400_000;
    for writer in [NORTH, BASE] {
        let mut bed = two_shelters_and_a_headquarters();
        let backlog = create_a_backlog(&mut bed, writer);
        let crossed = |bed: &Testbed| backlog.iter().filter(|&&it| has_text(bed, NORTH + BASE - writer, it)).count();
        set_budget(&mut bed, NORTH, BUDGET);
        let contact = bed.connect(NORTH, BASE);
        bed.run(contact, Millis::minutes(1), |_| false);
        let (link, first_day) = (&bed.devices[NORTH].links[&contact.0[0].1], crossed(&bed));
        assert!((BUDGET * 4 / 10..BUDGET * 6 / 10).contains(&(link.sent + link.received)), "{first_day} texts");
        let news = bed.create(BASE, json!({"name": "Grace Achebe"}));
        bed.run(contact, Millis::minutes(1), |_| false);
        assert!(bed.devices[NORTH].log.heads().has(news));
        bed.skip(Millis::hours(24));
        bed.run(contact, Millis::minutes(1), |_| false);
        assert!((first_day + 10..first_day + 16).contains(&crossed(&bed)), "{first_day}, then {}", crossed(&bed));
    }
}

#[test]
fn a_phone_that_puts_its_hub_through_keeps_to_its_own_budget() {
    const BUDGET: u64 = 200_000;
    const PHONE: usize = 1;
    let mut key = Authority::found("valley", Timestamp(0), [255; 32]);
    let cast = [(Role::Shelter, "north"), (Role::Handheld, "north"), (Role::Shelter, "base")].into_iter().zip(0..);
    let mut enrolments = key.enrol(cast.map(|((role, camp), n)| Applicant {
        name: format!("device-{n}"),
        role,
        camp: Some(camp.into()),
        seed: [n; 32],
    }));
    key.list_headquarters(enrolments[BASE].certificate.claims.device, vec!["base:7351".into()], 0);
    key.bring_up_to_date(&mut enrolments);
    let mut bed = Testbed::of(enrolments);
    create_a_backlog(&mut bed, NORTH);
    set_budget(&mut bed, PHONE, BUDGET);
    bed.apart.push([NORTH as u64, BASE as u64]);
    bed.gather();
    bed.wait(Millis::minutes(3));
    let paid_for = |bed: &Testbed| bed.devices[BASE].links.values().map(|it| it.sent + it.received).sum::<u64>();
    assert!((BUDGET * 4 / 10..BUDGET * 6 / 10).contains(&paid_for(&bed)), "{}", paid_for(&bed));

    let news = bed.create(NORTH, json!({"name": "Grace Achebe"}));
    bed.wait(Millis::minutes(1));
    assert!(bed.devices[BASE].log.heads().has(news));
    for n in 0..80 {
        bed.create(NORTH, (0..100).map(|field| (format!("f{field}"), noise(100 * n + field, 36))).collect());
    }
    bed.wait(Millis::minutes(3));
    assert!(bed.devices[PHONE].dialling.addresses.is_empty(), "{}", paid_for(&bed));
    assert!(bed.devices[BASE].links.is_empty());
}

#[test]
fn a_headquarters_is_no_place_for_a_vehicle() {
    let mut bed = two_shelters_and_a_headquarters();
    let Reply::Overview(overview) = bed.ask(NORTH, Request::Overview) else { panic!("not an overview") };
    assert_eq!(Vec::from_iter(overview.places().map(|it| &it.name)), ["camp-0", "camp-1"]);
}

/// The first two shelters have just sealed, and have each written again. Their links are too new to take second copies of
/// writes, which a headquarters would place itself.
fn two_busy_shelters_of_a_large_fleet() -> Testbed {
    let mut bed = shelters_and_a_headquarters(40, 3);
    for camp in [NORTH, SOUTH] {
        bed.create(camp, json!({"name": "Moses Okello"}));
        bed.stay_linked(camp, BASE);
    }
    bed.wait(Millis::seconds(5));
    [NORTH, SOUTH].into_iter().for_each(|camp| _ = bed.create(camp, json!({"name": "Moses Okello"})));
    bed
}

fn finds(bed: &mut Testbed, device: usize, name: &str, record: RecordId) -> bool {
    let search = Search { name: name.into(), limit: 10, ..Search::default() };
    let Reply::Found(found) = bed.ask(device, Request::Search(search)) else { panic!("not a search") };
    found.hits.iter().any(|hit| hit.record == record)
}

#[test]
fn busy_camps_seal_only_for_a_search_that_matches_and_it_finds_at_the_first_try() {
    let mut bed = two_busy_shelters_of_a_large_fleet();
    let loose = |bed: &Testbed| [NORTH, SOUTH].map(|camp| bed.devices[camp].log.loose_spans().count());
    let record = bed.create(NORTH, json!({"name": "Grace Achebe"}));
    bed.wait(Millis::seconds(13));
    assert!(!finds(&mut bed, SOUTH, "Tomas Lindqvist", record));
    assert_eq!(loose(&bed), [2, 1]);
    assert!(finds(&mut bed, SOUTH, "Grace Achebbe", record));
    assert_eq!(loose(&bed), [0, 0]);

    bed.create(SOUTH, json!({"name": "Moses Okello"}));
    let edit = bed.edit(NORTH, record, json!({"set": {"status": "reunited"}})).update;
    bed.wait(Millis::seconds(5));
    assert!(finds(&mut bed, SOUTH, "Grace Achebe", record) && bed.devices[SOUTH].log.heads().has(edit));
}

#[test]
fn a_search_finds_what_has_come_down_and_is_waiting_for_a_seal() {
    let mut bed = two_busy_shelters_of_a_large_fleet();
    let record = bed.create(NORTH, json!({"name": "Grace Achebe"}));
    // As when a vehicle comes.
    bed.devices[NORTH].seal_all();
    bed.wait(Millis::seconds(5));
    assert!(!bed.devices[SOUTH].log.heads().has(record));
    assert!(finds(&mut bed, SOUTH, "Grace Achebe", record));
}

fn has_text(bed: &Testbed, device: usize, record: RecordId) -> bool {
    let device = &bed.devices[device];
    device.body_store.has_body(&*device.cx.disk, record) || device.answers.has_body(record)
}

#[test]
fn a_text_that_was_declined_while_its_segment_waited_for_a_seal_is_offered_again_on_the_same_link() {
    let mut bed = two_busy_shelters_of_a_large_fleet();
    let record = bed.create(NORTH, json!({"name": "Grace Achebe", "text": noise(1, 900)}));
    bed.devices[NORTH].seal_all();
    bed.wait(Millis::seconds(20));
    assert!(has_text(&bed, BASE, record) && !bed.devices[SOUTH].log.heads().has(record));
    bed.devices[SOUTH].seal_all();
    bed.wait(Millis::seconds(20));
    assert!(has_text(&bed, SOUTH, record));
}

#[test]
fn a_hint_whose_hub_has_gone_offline_shows_nothing_and_holds_up_one_search() {
    let mut bed = two_busy_shelters_of_a_large_fleet();
    let record = bed.create(NORTH, json!({"name": "Grace Achebe"}));
    bed.wait(Millis::seconds(5));
    bed.devices[NORTH].hang_up_all();
    let start = bed.devices[SOUTH].cx.now;
    assert!((0..5).all(|_| !finds(&mut bed, SOUTH, "Grace Achebe", record)));
    assert!(bed.devices[SOUTH].cx.now - start < Millis::seconds(3));
}

#[test]
fn news_and_texts_reach_links_that_a_crowded_headquarters_has_no_input_from() {
    let mut bed = shelters_and_a_headquarters(40, 40);
    (0..40).filter(|&camp| camp != BASE).for_each(|camp| bed.stay_linked(camp, BASE));
    bed.wait(Millis::seconds(5));
    let record = bed.create(NORTH, json!({"name": "Grace Achebe", "text": noise(1, 900)}));
    bed.wait(Millis::seconds(20));
    assert!(bed.devices.iter().all(|device| device.log.heads().has(record)));
    assert!(bed.devices.iter().filter(|it| it.body_store.has_body(&*it.cx.disk, record)).count() > 3);
}

#[test]
fn a_headquarters_is_listed_among_the_camps_only_once_somebody_has_written_there() {
    let mut bed = two_shelters_and_a_headquarters();
    let camps = |bed: &mut Testbed| {
        let Reply::Status(status) = bed.ask(BASE, Request::Status) else { panic!("not a status") };
        Vec::from_iter(status.news.into_iter().map(|news| news.camp))
    };
    assert_eq!(camps(&mut bed), ["camp-0", "camp-1"]);
    bed.create(BASE, json!({"name": "Grace Achebe"}));
    bed.wait(Millis::seconds(5));
    assert_eq!(camps(&mut bed), ["camp-0", "camp-1", "camp-2"]);
}

#[test]
fn a_mark_that_was_made_during_an_outage_leaves_with_the_next_link() {
    for is_restarted in [false, true] {
        let mut bed = shelters_and_a_headquarters(40, 3);
        let ana = bed.create(NORTH, json!({"name": "Ana Ruiz"}));
        bed.meet(NORTH, BASE);
        let mark = bed.edit(NORTH, ana, json!({"set": {"withheld": true}})).update;
        if is_restarted {
            bed.restart(NORTH, false);
            bed.wait(Millis::minutes(1));
        }
        bed.meet_until(NORTH, BASE, |devices| devices[NORTH].links.values().any(|link| link.greeted));
        assert!(bed.devices[NORTH].log.loose_position(mark).is_none(), "restarted: {is_restarted}");
    }
}
