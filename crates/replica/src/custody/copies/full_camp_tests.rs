//! Who gets a disk's room in a camp whose phones are too full to pledge.

use floodline_api::{Reply, Request, Search};
use floodline_disk::Table;
use floodline_fleet::Role::Handheld;
use floodline_record::UpdateId;
use serde_json::json;

use crate::Millis;
use crate::camp::election::Duty;
use crate::storage::eviction::Use;
use crate::testbed::{Testbed, noise};

const CAPACITY: u64 = 1_000_000;

fn camp(phones: usize, percent_free: u64) -> Testbed {
    let mut bed = Testbed::new(&vec![Handheld; phones]);
    (0..phones).for_each(|phone| bed.shrink_disk(phone, CAPACITY, percent_free));
    bed.gather();
    bed.wait(Millis::minutes(2));
    bed
}

fn hub(bed: &Testbed) -> usize {
    bed.devices.iter().position(|it| it.duty == Duty::Hub).unwrap()
}

fn write(bed: &mut Testbed, writer: usize) -> UpdateId {
    let id = bed.create(writer, json!({"name": "Ana Ruiz", "text": noise(1, 3000)}));
    bed.wait(Millis::minutes(2));
    id
}

fn second_holders(bed: &Testbed, id: UpdateId) -> usize {
    bed.devices.iter().filter(|it| it.second_copies.is_whole(&*it.cx.disk, id)).count()
}

fn only_here(bed: &mut Testbed, writer: usize) -> u64 {
    let Reply::Status(status) = bed.ask(writer, Request::Status) else { panic!("not a status") };
    status.only_here
}

#[test]
fn a_new_write_gets_a_third_copy_until_the_room_is_needed_for_second_ones() {
    for (percent_free, copies) in [(29, 2), (22, 1)] {
        let mut bed = camp(5, percent_free);
        let writer = (hub(&bed) + 1) % 5;
        let id = write(&mut bed, writer);
        assert_eq!(second_holders(&bed, id), copies, "with {percent_free}% free");
    }
}

#[test]
fn a_hub_gives_up_its_room_for_news_if_nobody_else_can_keep_the_text() {
    let mut bed = camp(2, 18);
    let writer = 1 - hub(&bed);
    let id = write(&mut bed, writer);
    assert_eq!(second_holders(&bed, id), 1);
}

#[test]
fn texts_that_were_refused_get_second_copies_once_a_full_neighbour_has_some_room() {
    for is_hub_the_writer in [true, false] {
        let mut bed = camp(2, 18);
        let writer = if is_hub_the_writer { hub(&bed) } else { 1 - hub(&bed) };
        bed.shrink_disk(1 - writer, CAPACITY, 7);
        let ids = [(); 3].map(|()| write(&mut bed, writer));
        assert_eq!(ids.map(|id| second_holders(&bed, id)), [0; 3]);
        assert_eq!(only_here(&mut bed, writer), 3);
        bed.shrink_disk(1 - writer, CAPACITY, 18);
        bed.devices[1 - writer].make_room();
        bed.wait(Millis::minutes(2));
        assert_eq!(ids.map(|id| second_holders(&bed, id)), [1; 3]);
        assert_eq!(only_here(&mut bed, writer), 0);
    }
}

#[test]
fn a_new_hub_makes_no_further_second_copy() {
    let mut bed = camp(3, 18);
    let (hub, writer) = (hub(&bed), (hub(&bed) + 1) % 3);
    let id = write(&mut bed, writer);
    bed.shrink_disk(hub, CAPACITY, 22);
    let phone = &mut bed.devices[writer];
    phone.outbox.backlog.change_hub(phone.cx.now);
    phone.hand_in();
    bed.wait(Millis::minutes(2));
    assert_eq!(second_holders(&bed, id), 1);
}

#[test]
fn a_keeper_stores_each_body_once_though_its_hub_cuts_the_bundles_differently() {
    let mut bed = camp(3, 99);
    for n in 0..60 {
        bed.create(0, json!({"text": noise(n, 3000)}));
        bed.wait(Millis::seconds(2));
    }
    bed.wait(Millis::minutes(1));
    let at_hub = bed.devices[hub(&bed)].cx.disk.bytes(Table::Bundles);
    assert!(at_hub > 0);
    for phone in &bed.devices {
        assert!(phone.cx.disk.bytes(Table::Bundles) <= at_hub + at_hub / 10);
    }
}

#[test]
fn a_phone_that_has_no_room_for_a_second_copy_still_finds_its_camps_names() {
    let mut bed = camp(2, 99);
    let (hub, keeper) = (hub(&bed), 1 - hub(&bed));
    write(&mut bed, hub);
    bed.shrink_disk(keeper, CAPACITY, 10);
    assert!(!bed.devices[keeper].make_room_for(Use::SecondCopy, 60_000));
    bed.scatter();
    bed.wait(Millis::minutes(2));
    let search = Search { name: "Ana Ruiz".into(), limit: 20, ..Search::default() };
    let Reply::Found(found) = bed.ask(keeper, Request::Search(search)) else { panic!("not a search's reply") };
    assert_eq!(found.hits.len(), 1);
}
