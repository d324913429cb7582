//! Writing again a held-back write of which this device may not show, or cannot read, some part.

use std::collections::BTreeMap;

use floodline_api::{Create, EntryId, Kind, Refusal, Reply, Request, StrandedWrite};
use floodline_disk::Table;
use floodline_fleet::Role::{Handheld, Shelter};
use floodline_record::RecordId;
use serde_json::{Value, json};

use crate::Millis;
use crate::testbed::{Testbed, noise};

const DESK: usize = 0;
const PHONE: usize = 1;

fn settle(bed: &mut Testbed) {
    bed.gather();
    bed.wait(Millis::minutes(2));
    bed.scatter();
    bed.wait(Millis::minutes(1));
}

fn create(bed: &mut Testbed, device: usize, kind: Kind, about: Option<RecordId>, fields: Value) -> RecordId {
    let create = Create { kind, about, fields: serde_json::from_value(fields).unwrap(), key: None };
    let Reply::Written(written) = bed.ask(device, Request::Create(create)) else { panic!("not a write") };
    written.record
}

/// The phone makes its `writes` after one that it then loses, so the desk holds them back. They are given a roster and a
/// report that both devices have.
fn held_back(
    is_phone_upgraded: bool,
    writes: impl FnOnce(&mut Testbed, RecordId, RecordId),
) -> (Testbed, RecordId, RecordId) {
    let mut bed = Testbed::divided(&[(Shelter, Some(0)), (Handheld, Some(0))]);
    if is_phone_upgraded {
        bed.upgrade(PHONE);
    }
    let roster = create(&mut bed, DESK, Kind::Roster, None, json!({"guest/ana": {"name": "Ana Ruiz"}}));
    let report = create(&mut bed, DESK, Kind::Person, None, json!({"name": "Cy Dunn"}));
    settle(&mut bed);
    let lost = bed.create(PHONE, json!({"name": "Lost One"}));
    writes(&mut bed, roster, report);
    let row = bed.devices[PHONE].outbox.get(lost).unwrap().number.to_be_bytes();
    let other_copies = [Table::Parity, Table::Loose, Table::Segments, Table::Pasts];
    bed.repair(PHONE, |table, key| other_copies.contains(&table) || (table == Table::Outbox && key == row));
    settle(&mut bed);
    (bed, roster, report)
}

fn listed(bed: &mut Testbed) -> Vec<StrandedWrite> {
    let Reply::Stranded(list) = bed.ask(DESK, Request::HeldBack { from: 0 }) else { panic!("no list") };
    list.writes
}

fn write_again(bed: &mut Testbed, write: StrandedWrite) -> Result<Reply, Refusal> {
    bed.try_to_ask(DESK, write.into_request(&BTreeMap::new()))
}

fn two_guests(bed: &mut Testbed, roster: RecordId, _: RecordId) {
    let (ana, bo) = (json!({"name": "Ana Ruiz", "bed": "Blue tent"}), json!({"name": "Bo Chen"}));
    bed.edit(PHONE, roster, json!({"set": {"guest/ana": ana, "guest/bo": bo}}));
}

fn guests(bed: &mut Testbed, roster: RecordId) -> String {
    json!(bed.read(DESK, roster).unwrap().fields).to_string()
}

#[test]
fn an_order_hides_a_guests_part_of_a_write_that_is_written_again_and_an_undo_shows_it() {
    let (mut bed, roster, _) = held_back(false, two_guests);
    let erasure = bed.erase(DESK, &[EntryId::of_field(roster, "guest/ana")]);
    let write = listed(&mut bed).remove(0);
    assert!(write.hidden && !json!(write).to_string().contains("Ana"));
    write_again(&mut bed, write).unwrap();
    assert!(guests(&mut bed, roster).contains("Bo Chen") && !guests(&mut bed, roster).contains("Blue tent"));
    bed.undo(DESK, erasure).unwrap();
    assert!(guests(&mut bed, roster).contains("Blue tent"));
}

#[test]
fn what_a_final_erasure_has_destroyed_is_not_written_again_and_the_rest_is() {
    let (mut bed, roster, report) = held_back(false, |bed, roster, report| {
        two_guests(bed, roster, report);
        bed.edit(PHONE, report, json!({"set": {"place": "Old quarry", "text": noise(1, 900)}}));
    });
    let erasure = bed.erase(DESK, &[EntryId::of_field(roster, "guest/ana"), report.into()]);
    bed.confirm_with_key(DESK, erasure, 255).unwrap();
    let writes = listed(&mut bed);
    assert_eq!(Vec::from_iter(writes.iter().map(|it| (it.record, it.hidden))), [(roster, false), (report, false)]);
    for write in writes {
        let Reply::Written(written) = write_again(&mut bed, write).unwrap() else { panic!("not a write") };
        let desk = &bed.devices[DESK];
        let number = desk.outbox.get(written.update).unwrap().number;
        let signed = format!("{:?}", crate::member::Outbox::row(&*desk.cx.disk, number).unwrap().write.update);
        assert!(!signed.contains("guest/ana") && !signed.contains("\"place"), "{signed}");
    }
    assert!(guests(&mut bed, roster).contains("Bo Chen"));
    assert!(listed(&mut bed).iter().all(|write| write.written_again.is_some()));
}

#[test]
fn a_held_back_sighting_of_an_erased_person_becomes_a_straggler_and_no_other_write_gets_past() {
    let (mut bed, _, report) = held_back(false, |bed, _, report| {
        create(bed, PHONE, Kind::Sighting, Some(report), json!({"name": "Cy Dunn", "place": "Pier"}));
    });
    let erasure = bed.erase(DESK, &[report.into()]);
    bed.confirm_with_key(DESK, erasure, 255).unwrap();
    let write = listed(&mut bed).remove(0);
    assert!(write.hidden && !json!(write).to_string().contains("Dunn"));
    let (sighting, mut altered) = (write.record, write.clone());
    altered.again.set.insert("place".into(), json!("Mill"));
    assert_eq!(write_again(&mut bed, altered), Err(Refusal::Erased));

    write_again(&mut bed, write).unwrap();
    assert!(bed.is_erased(DESK, sighting));
    let Reply::Erasures(log) = bed.ask(DESK, Request::Erasures) else { panic!("no log") };
    assert_eq!(Vec::from_iter(log.erasures[0].stragglers.iter().map(|it| it.entry.record)), [sighting]);
}

#[test]
fn a_write_with_a_later_releases_extension_is_written_again_only_after_an_upgrade() {
    let (mut bed, ..) = held_back(true, |bed, _, _| _ = bed.create(PHONE, json!({"name": "Di Eze"})));
    let write = listed(&mut bed).remove(0);
    assert!(write.needs_upgrade);
    assert!(matches!(write_again(&mut bed, write), Err(Refusal::Invalid(advice)) if advice.contains("upgrade")));
    bed.upgrade(DESK);
    let write = listed(&mut bed).remove(0);
    write_again(&mut bed, write).unwrap();
}

#[test]
fn what_follows_a_held_back_sighting_of_an_erased_person_is_hidden_with_it() {
    let (mut bed, _, report) = held_back(false, |bed, _, report| {
        let first = create(bed, PHONE, Kind::Sighting, Some(report), json!({"name": "Cy Dun"}));
        bed.edit(PHONE, first, json!({"set": {"name": "Cy Dunn", "place": "Safe house"}}));
        create(bed, PHONE, Kind::Sighting, Some(first), json!({"name": "Cy Dunn", "place": "Pier"}));
    });
    let erasure = bed.erase(DESK, &[report.into()]);
    bed.confirm_with_key(DESK, erasure, 255).unwrap();
    let writes = listed(&mut bed);
    assert!(writes.len() == 3 && !json!(writes).to_string().contains("Dun"), "{writes:?}");
    for later in &writes[1..] {
        assert!(
            matches!(write_again(&mut bed, later.clone()), Err(Refusal::Invalid(advice)) if advice.contains("first"))
        );
    }
    for write in writes {
        let record = write.record;
        write_again(&mut bed, write).unwrap();
        assert!(bed.is_erased(DESK, record) && !json!(listed(&mut bed)).to_string().contains("Dun"));
    }
}
