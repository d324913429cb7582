//! A phone's past is what it has written or shown, and it can go on showing that.

use floodline_api::{Create, Kind, List, Reply, Request, Search};
use floodline_fleet::Role::{Handheld, Shelter};
use floodline_record::{RecordId, UpdateId};
use serde_json::json;

use crate::Millis;
use crate::link::message::{Lack, ToMember};
use crate::member::Cache;
use crate::storage::eviction::Room;
use crate::testbed::Testbed;

const DESK: usize = 0;
const PHONE: usize = 1;

fn create_about(bed: &mut Testbed, device: usize, subject: RecordId) -> RecordId {
    let fields = [("status".into(), json!("alive"))].into();
    match bed.ask(device, Request::Create(Create { kind: Kind::Person, about: Some(subject), fields, key: None })) {
        Reply::Written(written) => written.record,
        other => panic!("not a write: {other:?}"),
    }
}

fn camp() -> Testbed {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    bed.gather();
    bed.wait(Millis::seconds(30));
    bed
}

/// Leaves the phone with no hub but itself, and with no records but its cache.
fn leave(bed: &mut Testbed) {
    bed.scatter();
    bed.wait(Millis::seconds(30));
    let phone = &mut bed.devices[PHONE];
    while !phone.log.trim_records(&mut phone.cx, 0, |_| false) {}
}

#[test]
fn a_write_depends_on_a_bare_name_that_a_search_has_shown() {
    let mut bed = Testbed::new(&[Shelter, Handheld, Shelter]);
    let ana = bed.create(DESK, json!({"name": "Ana Ruiz"}));
    bed.meet(PHONE, DESK);
    leave(&mut bed);
    let search = Search { name: "Ana Ruiz".into(), limit: 5, ..Search::default() };
    let Reply::Found(found) = bed.ask(PHONE, Request::Search(search)) else { panic!("not a search") };
    assert_eq!((found.hits[0].record, &found.hits[0].summary), (ana, &None));
    let (unrelated, report) = (bed.create(PHONE, json!({"name": "Bo Chen"})), create_about(&mut bed, PHONE, ana));
    let phone = &bed.devices[PHONE];
    let handed = |id| phone.outbox.handed(&*phone.cx.disk, id).unwrap();
    assert_eq!([DESK, 2].map(|shelter| handed(unrelated).seen.is_in(&bed.devices[shelter].log)), [true, false]);
    assert_eq!(handed(report).write.update.subject(), Some(ana));
}

#[test]
fn a_past_has_an_amount_that_a_device_added_after_it_had_lost_its_disk() {
    const GIVER: usize = 2;
    const FAR: usize = 3;
    let mut bed = Testbed::new(&[Shelter, Handheld, Handheld, Shelter]);
    let water = bed.create(DESK, json!({"quantity": 1000}));
    for _ in 0..13 {
        bed.restart(GIVER, false);
        bed.wait(Millis::minutes(1));
        bed.edit(GIVER, water, json!({"add": {"quantity": -1}}));
    }
    [(GIVER, DESK), (DESK, FAR)].into_iter().for_each(|(from, to)| bed.meet(from, to));
    bed.wipe(GIVER);
    bed.edit(GIVER, water, json!({"add": {"quantity": -100}}));
    [(GIVER, DESK), (PHONE, DESK)].into_iter().for_each(|(from, to)| bed.meet(from, to));
    for reader in [DESK, PHONE] {
        assert_eq!(bed.read(reader, water).unwrap().value("quantity"), Some(&json!(887)));
        assert_eq!([DESK, FAR].map(|it| bed.devices[reader].history.seen().is_in(&bed.devices[it].log)), [true, false]);
    }
}

#[test]
fn a_past_has_such_an_amount_if_it_arrived_before_those_from_the_lost_disk_and_after_a_restart() {
    const GIVER: usize = 1;
    const FAR: usize = 2;
    let mut bed = Testbed::new(&[Shelter, Handheld, Shelter]);
    let water = bed.create(DESK, json!({"quantity": 1000}));
    bed.meet(DESK, FAR);
    for _ in 0..13 {
        bed.restart(GIVER, false);
        bed.wait(Millis::minutes(1));
        bed.edit(GIVER, water, json!({"add": {"quantity": -1}}));
    }
    bed.meet(GIVER, FAR);
    assert_eq!(bed.read(FAR, water).unwrap().value("quantity"), Some(&json!(987)));
    assert!(bed.devices[FAR].history.seen().base.is_empty(), "one chain of writers is named by its last");
    bed.wipe(GIVER);
    bed.edit(GIVER, water, json!({"add": {"quantity": -100}}));
    bed.meet(GIVER, DESK);
    let drive = bed.fill_drive(FAR);
    bed.take_drive(DESK, &drive, crate::Source::Trusted);
    bed.restart(DESK, false);
    assert_eq!(bed.read(DESK, water).unwrap().value("quantity"), Some(&json!(887)));
    assert!(!bed.devices[DESK].history.seen().is_in(&bed.devices[FAR].log));
}

#[test]
fn a_phone_that_forgets_old_writers_keeps_the_one_that_a_wiped_device_writes_with() {
    let mut bed = Testbed::new(&[Handheld, Handheld]);
    for _ in 0..10 {
        bed.restart(PHONE, false);
        bed.wait(Millis::minutes(1));
        bed.create(PHONE, json!({"name": "Ana Ruiz"}));
    }
    bed.meet(PHONE, 0);
    bed.wipe(PHONE);
    let since_the_wipe = bed.create(PHONE, json!({"name": "Bo Chen"}));
    bed.meet(PHONE, 0);
    for _ in 0..2 {
        bed.create(0, json!({"name": "Cy Dunn"}));
        bed.devices[0].seal_all();
        let crate::Replica { log, cx, .. } = &mut bed.devices[0];
        let offsets = Vec::from_iter(log.items_from(0).map(|(offset, _)| offset));
        log.drop_segments(cx, &crate::testbed::released(&offsets));
        assert!(log.writers().has_forgotten_any());
        assert!(log.heads().has(since_the_wipe), "the wiped phone's next write could not be placed here");
    }
}

#[test]
fn a_stocktake_from_a_read_at_a_device_that_is_ahead_is_refused() {
    let mut bed = Testbed::new(&[Shelter, Shelter]);
    let create = serde_json::from_value(json!({"kind": "supply", "fields": {"quantity": 100}})).unwrap();
    let Reply::Written(rice) = bed.ask(0, Request::Create(create)) else { panic!("not a write") };
    bed.meet(0, 1);
    bed.edit(0, rice.record, json!({"add": {"quantity": -30}}));
    let version = bed.read(0, rice.record).unwrap().version;
    let edit = json!({"set": {"quantity": 65}, "seen": [rice.record], "version": version});
    let stocktake = Request::Edit(rice.record, serde_json::from_value(edit).unwrap());
    assert!(bed.try_to_ask(1, stocktake.clone()).is_err(), "the hand-out would be taken off the new count");
    bed.meet(0, 1);
    bed.ask(1, stocktake);
    assert_eq!(bed.read(1, rice.record).unwrap().value("quantity"), Some(&json!(65)));
}

#[test]
fn an_own_text_that_a_phone_has_lost_is_not_listed_as_a_removal() {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    let draft =
        floodline_record::Draft { set: [("text".into(), crate::testbed::noise(1, 300))].into(), ..Default::default() };
    let (id, mut record) = (bed.create(DESK, json!({"name": "Ana Ruiz"})), floodline_record::Record::default());
    let (update, _) = draft.into_update(id, Default::default(), floodline_record::Target::Edit(id), &record).unwrap();
    record.apply(&update);
    assert_eq!(
        super::values::as_edit(&bed.devices[PHONE].membership, &record, &Default::default()),
        Default::default()
    );
}

#[test]
fn a_phone_counts_its_amounts_once_though_its_hub_has_forgotten_their_writers() {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    let rice = bed.create(PHONE, json!({"quantity": 100}));
    bed.meet(PHONE, DESK);
    bed.read(PHONE, rice).unwrap();
    let hand_outs = [(); 3].map(|()| {
        // It has no hub yet, not even itself.
        bed.restart(PHONE, false);
        let edit = serde_json::from_value(json!({"add": {"quantity": -10}})).unwrap();
        bed.devices[PHONE].edit(rice, edit, &Default::default()).unwrap().update
    });
    let phone = &mut bed.devices[PHONE];
    let refresh = crate::link::message::Refresh {
        updates: phone.outbox.beyond().map(std::sync::Arc::new).collect(),
        heads: [(hand_outs[2].writer, hand_outs[2].seq)].into_iter().collect(),
        frontier: phone.cache.cut.frontier.clone(),
        ..Default::default()
    };
    assert_eq!(refresh.updates.len(), 3);
    phone.subscribed = true;
    phone.heed(ToMember::Refresh(refresh)).unwrap();
    assert_eq!(
        (phone.local().own_copy(rice).unwrap().fields["quantity"].added, phone.outbox.beyond().count()),
        (-30, 0)
    );
}

#[test]
fn a_link_that_a_shelter_has_listed_is_in_its_past() {
    let mut bed = camp();
    let report = bed.create(PHONE, json!({"name": "Ana Ruiz"}));
    let sighting = create_about(&mut bed, PHONE, report);
    bed.wait(Millis::seconds(10));
    bed.ask(DESK, Request::Links(vec![report.into()]));
    assert!(bed.devices[DESK].history.seen().updates.has(sighting));
}

#[test]
fn a_link_that_a_phone_has_listed_is_in_its_past() {
    let mut bed = camp();
    let report = bed.create(DESK, json!({"name": "Ana Ruiz"}));
    let sighting = create_about(&mut bed, DESK, report);
    let unrelated = bed.create(DESK, json!({"name": "Bo Chen"}));
    bed.ask(PHONE, Request::Links(vec![report.into()]));
    assert_eq!([sighting, unrelated].map(|id| bed.devices[PHONE].history.seen().updates.has(id)), [true, false]);
}

#[test]
fn a_lone_phone_reads_all_that_it_has_listed_with_its_subjects() {
    let mut bed = camp();
    for _ in 0..12 {
        let subject = bed.create(DESK, (0..200).map(|n| (format!("bed {n}"), json!("x".repeat(40)))).collect());
        create_about(&mut bed, DESK, subject);
    }
    bed.wait(Millis::seconds(10));
    let list: List = serde_json::from_value(json!({"kind": "person", "limit": 500})).unwrap();
    let Reply::Listing(listing) = bed.ask(PHONE, Request::List(list)) else { panic!("not a list") };
    assert!(listing.records.len() >= 10);
    leave(&mut bed);
    for view in listing.records {
        assert!(bed.read(PHONE, view.id).is_some() && bed.read(PHONE, view.about.unwrap()).is_some());
    }
}

#[test]
fn a_lone_phone_reads_every_hit_of_a_search_with_its_subject() {
    let mut bed = camp();
    for _ in 0..14 {
        let subject = bed.create(DESK, (0..200).map(|n| (format!("bed {n}"), json!("x".repeat(40)))).collect());
        let report = create_about(&mut bed, DESK, subject);
        bed.edit(DESK, report, json!({"set": {"name": "Ana Ruiz"}}));
    }
    bed.wait(Millis::seconds(10));
    let (mut hits, mut next) = (Vec::new(), Some(0));
    while let Some(skip) = next {
        let search = Search { name: "Ana Ruiz".into(), limit: 20, skip, ..Search::default() };
        let Reply::Found(found) = bed.ask(PHONE, Request::Search(search)) else { panic!("not a search") };
        hits.extend(found.hits.into_iter().filter_map(|hit| hit.summary));
        next = found.more.then_some(found.next);
    }
    assert_eq!(hits.len(), 14);
    leave(&mut bed);
    for view in hits {
        assert!(bed.read(PHONE, view.id).is_some() && bed.read(PHONE, view.about.unwrap()).is_some());
    }
}

#[test]
fn a_phone_whose_hub_lacks_its_past_ends_no_lease_to_make_room() {
    let mut bed = camp();
    let records: Vec<_> = (0..300).map(|age| bed.create(DESK, json!({"age": age}))).collect();
    records.iter().for_each(|&id| assert!(bed.read(PHONE, id).is_some()));
    let phone = &mut bed.devices[PHONE];
    phone.heed(ToMember::Unserved(Lack::Past)).unwrap();
    phone.cache = Cache::open(&*phone.cx.disk, phone.me.device);
    phone.cache.return_overdue_leases(phone.budget(), &mut phone.cx, Room::Full, &mut phone.links);
    phone.cache.return_all_leases(&mut phone.cx, &mut phone.links);
    assert_eq!(phone.cache.with_leases().count(), records.len());
}

#[test]
fn a_subject_that_no_log_has_hides_nothing() {
    let mut bed = camp();
    let typo = UpdateId { seq: 99, ..UpdateId::default() };
    // As when the list of the records that a device has shown is full.
    bed.devices[DESK].recorder().note_unkept(typo);
    let [read, unread] = [(); 2].map(|()| create_about(&mut bed, DESK, typo));
    bed.wait(Millis::seconds(10));
    assert!(bed.read(PHONE, read).is_some());
    bed.scatter();
    bed.wait(Millis::minutes(3));
    assert!(bed.read(PHONE, unread).is_some(), "a handheld hub does not show it");
    leave(&mut bed);
    assert!(bed.read(PHONE, read).is_some() && bed.read(PHONE, typo).is_none());
}

#[test]
fn a_restart_keeps_the_order_in_which_records_were_last_read() {
    let mut bed = camp();
    let records: Vec<_> = (0..40).map(|age| bed.create(DESK, json!({"age": age}))).collect();
    records.iter().for_each(|&id| assert!(bed.read(PHONE, id).is_some()));
    leave(&mut bed);
    assert!(bed.read(PHONE, records[0]).is_some());
    bed.restart(PHONE, false);
    assert_eq!(bed.devices[PHONE].cache.subscription().lent[0], records[0]);
}

/// The ages in three records that a phone has just read, once a handheld hub has taken its cache back. Only the hub has an
/// edit to the second, and only the cache had one to the third.
fn ages_after_going_back(is_by_a_new_writer: bool) -> [Option<serde_json::Value>; 3] {
    let other = 2;
    let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
    let [unchanged, edited_here, edited_there] = [1, 2, 3].map(|age| bed.create(DESK, json!({"age": age})));
    [PHONE, other].into_iter().for_each(|phone| bed.meet(phone, DESK));
    [unchanged, edited_here, edited_there].into_iter().for_each(|id| assert!(bed.read(PHONE, id).is_some()));
    if is_by_a_new_writer {
        bed.restart(DESK, false);
        bed.wait(Millis::minutes(1));
    }
    // The cache takes an edit from the shelter, and the phone's own log does not.
    let unshown = bed.edit(DESK, edited_there, json!({"set": {"age": 9}})).update;
    let (desk, cut) = (&bed.devices[DESK], &bed.devices[PHONE].cache.cut);
    let mut refresh = crate::hub::subscription::refresh_from(
        &desk.log,
        &desk.log_holes,
        desk.me.device,
        &cut.vector,
        Default::default(),
    );
    refresh.updates.push(desk.outbox.handed(&*desk.cx.disk, unshown).unwrap().write.update.into());
    leave(&mut bed);
    let phone = &mut bed.devices[PHONE];
    phone.cache.refresh(&mut *phone.cx.disk, refresh);
    // Further refreshes fill the journal, which is then folded into the records.
    let journal_bytes = |phone: &crate::Replica| phone.cx.disk.bytes(floodline_disk::Table::CacheJournal);
    while journal_bytes(phone) < 64 << 10 {
        let (frontier, witnesses) = (phone.cache.cut.frontier.clone(), phone.cache.cut.witnesses.clone());
        let empty = crate::link::message::Refresh { frontier, witnesses, ..Default::default() };
        phone.cache.refresh(&mut *phone.cx.disk, empty);
    }
    phone.cache.tidy(&mut *phone.cx.disk, |_| false);
    assert!(journal_bytes(phone) < 1 << 10);
    bed.restart(PHONE, false);
    bed.edit(other, edited_here, json!({"add": {"age": 5}}));
    bed.wait(Millis::seconds(30));
    bed.meet(PHONE, other);
    bed.wait(Millis::minutes(3));
    let mut age = |id| bed.read(PHONE, id).map(|view| view.fields["age"][0].value.clone());
    [age(unchanged), age(edited_here), age(edited_there)]
}

#[test]
fn a_hub_that_lacks_unshown_news_ends_no_recent_lease() {
    assert_eq!(ages_after_going_back(false), [Some(json!(1)), Some(json!(7)), Some(json!(3))]);
}

#[test]
#[should_panic(expected = "a record that was just read is unavailable")]
fn known_bug_a_hub_that_lacks_a_new_writers_unshown_edit_ends_no_recent_lease() {
    assert_eq!(ages_after_going_back(true)[2], Some(json!(3)), "a record that was just read is unavailable");
}

#[test]
fn a_lone_phone_reads_the_last_of_a_long_trail() {
    let mut bed = camp();
    let first = bed.create(DESK, json!({"name": "Ana Ruiz"}));
    let last = (0..70).fold(first, |subject, _| create_about(&mut bed, DESK, subject));
    assert!(bed.read(PHONE, last).is_some());
    leave(&mut bed);
    assert!(bed.read(PHONE, last).is_some(), "the last record that it read is unavailable");
}

#[test]
fn an_edit_with_no_seen_does_not_depend_on_a_record_that_was_never_shown() {
    let mut bed = camp();
    let bo = bed.create(DESK, json!({"status": "missing"}));
    let edit = bed.edit(PHONE, bo, json!({"set": {"status": "reunited"}})).update;
    let phone = &bed.devices[PHONE];
    let seen = phone.outbox.handed(&*phone.cx.disk, edit).unwrap().seen;
    assert!(!seen.updates.has(bo), "it depends on a record that was never shown");
}

#[test]
fn a_small_full_phone_keeps_the_last_records_that_it_read() {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    bed.devices[PHONE].cx.disk = Box::new(floodline_disk::MemoryDisk::new(700_000));
    bed.restart(PHONE, false);
    bed.gather();
    bed.wait(Millis::seconds(30));
    let roster = || (0..15).map(|n| (format!("bed {n}"), json!("x".repeat(40)))).collect();
    let records: Vec<_> = (0..32).map(|_| bed.create(DESK, roster())).collect();
    records.iter().for_each(|&id| assert!(bed.read(PHONE, id).is_some()));
    bed.wait(Millis::minutes(1));
    let phone = &mut bed.devices[PHONE];
    phone.cache.return_overdue_leases(phone.budget(), &mut phone.cx, Room::Full, &mut phone.links);
    assert_eq!(phone.cache.with_leases().count(), records.len());
    phone.cache.give_way_to_a_write(phone.budget(), &mut phone.cx, &mut phone.links);
    assert!(phone.cache.with_leases().count() < records.len());
}

#[test]
#[should_panic(expected = "the record that it has edited is unavailable")]
fn known_bug_a_lone_full_phone_reads_its_edit_of_a_record_that_it_showed_long_ago() {
    let mut bed = camp();
    let records: Vec<_> = (0..300).map(|age| bed.create(DESK, json!({"age": age}))).collect();
    records.iter().for_each(|&id| assert!(bed.read(PHONE, id).is_some()));
    leave(&mut bed);
    let phone = &mut bed.devices[PHONE];
    phone.cache.return_overdue_leases(phone.budget(), &mut phone.cx, Room::Full, &mut phone.links);
    bed.edit(PHONE, records[0], json!({"set": {"status": "alive"}}));
    assert!(bed.read(PHONE, records[0]).is_some(), "the record that it has edited is unavailable");
}
