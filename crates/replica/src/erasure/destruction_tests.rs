//! Plants marker strings, erases their person, and looks for them in every row of every device.

use floodline_api::{Create, EntryId, Kind, Reading, Reply, Request, Search, Stage};
use floodline_disk::{Disk, Table};
use floodline_fleet::Role::{Shelter, Truck};
use floodline_record::{Body, Draft, Record, RecordId, Target, UpdateId, deflate, inflate};
use serde_json::{Value, json};

use super::tests::{EAST, NORTH, PHONE, SOUTH, TRUCK, valley};
use crate::bodies::{BodyStore, Bundle, unchecked_body};
use crate::gossip::state::Topic;
use crate::inventory::CopyKind;
use crate::link::fault::Fault;
use crate::link::message::Load;
use crate::log::{Handed, Write};
use crate::member::Outbox;
use crate::storage::rows::{Rows, decode, encode};
use crate::sync::drives::segment_in;
use crate::testbed::{Testbed, copy_of, noise};
use crate::{Consignment, Millis, Source};

const NAME: &str = "Zubeida Quillfeather";
const TEXT: &str = "Xylophagous";

fn text(marker: &str, seed: usize) -> Value {
    json!(format!("{marker} {}", noise(seed, 300).as_str().unwrap()))
}

/// The row, and whatever is compressed inside it. It knows nothing of any row's layout.
fn unpacked(row: &[u8]) -> Vec<u8> {
    let starts = (0..row.len()).filter(|&at| row[at..].starts_with(&[0x28, 0xb5, 0x2f, 0xfd]));
    let frames = starts.filter_map(|at| (at + 5..=row.len()).find_map(|end| inflate(&row[at..end], 1 << 20).ok()));
    [row.to_vec(), frames.flat_map(|frame| unpacked(&frame)).collect()].concat()
}

fn has(bytes: &[u8], marker: &str) -> bool {
    unpacked(bytes).to_ascii_lowercase().windows(marker.len()).any(|it| it == marker.to_lowercase().as_bytes())
}

/// Each device and table in which the marker is.
fn places(bed: &Testbed, marker: &str) -> Vec<(usize, Table)> {
    let mut places = Vec::new();
    for (device, table) in (0..bed.devices.len()).flat_map(|device| Table::ALL.map(|table| (device, table))) {
        bed.devices[device].cx.disk.scan(table, &[], &mut |key, row| {
            places.extend((has(key, marker) || has(row, marker)).then_some((device, table)));
            true
        });
    }
    places.dedup();
    places
}

#[track_caller]
fn assert_destroyed(bed: &Testbed) {
    assert_eq!(places(bed, TEXT), []);
    let is_signed = |&(_, table): &(usize, Table)| CopyKind::ALL.iter().any(|kind| kind.table() == table);
    assert_eq!(Vec::from_iter(places(bed, "Quillfeather").into_iter().filter(|it| !is_signed(it))), []);
}

struct Case {
    entries: Vec<EntryId>,
    /// These share her bundles.
    neighbour: RecordId,
    roster: RecordId,
}

/// A phone has written her sighting, an edit that replaces its text, and her stay, among another person's writes.
fn case(bed: &mut Testbed) -> Case {
    let sighting = bed.create(PHONE, json!({"name": "Zubeida Quillfeathers", "text": text(TEXT, 1)}));
    let neighbour = bed.create(PHONE, json!({"name": "Bo Chen", "text": text("Kept", 2)}));
    bed.edit(PHONE, sighting, json!({"set": {"name": NAME, "text": text(TEXT, 3)}}));
    bed.edit(PHONE, neighbour, json!({"set": {"notes": text("Kept", 4)}}));
    let fields = [("guest/1".into(), json!({"name": NAME})), ("guest/2".into(), json!({"name": "Cy Dunn"}))].into();
    let create = Request::Create(Create { kind: Kind::Roster, about: None, fields, key: None });
    let Reply::Written(roster) = bed.ask(PHONE, create) else { panic!("not written") };
    let roster = roster.record;
    bed.edit(PHONE, roster, json!({"set": {"of/1/notes": text(TEXT, 5)}}));
    bed.edit(PHONE, roster, json!({"set": {"of/2/notes": text("Kept", 6)}}));
    bed.edit(PHONE, roster, json!({"unset": ["guest/1"]}));
    bed.meet(TRUCK, PHONE);
    Case { entries: vec![sighting.into(), EntryId::of_field(roster, "guest/1")], neighbour, roster }
}

fn erase_everywhere(bed: &mut Testbed, case: &Case) {
    let id = bed.erase(NORTH, &case.entries);
    bed.tour();
    bed.confirm(SOUTH, id).unwrap();
    bed.tour();
    bed.meet(TRUCK, PHONE);
}

#[track_caller]
fn assert_others_are_whole(bed: &mut Testbed, device: usize, Case { neighbour, roster, .. }: &Case) {
    for (record, field, seed) in [(neighbour, "text", 2), (neighbour, "notes", 4), (roster, "of/2/notes", 6)] {
        let Reply::Reading(Reading::Whole(view)) = bed.ask(device, Request::Read(*record)) else {
            panic!("{field} is not whole on device {device}")
        };
        assert_eq!(view.value(field), Some(&text("Kept", seed)));
    }
    let search = Request::Search(Search { name: "Bo Chen".into(), limit: 9, ..Search::default() });
    assert!(matches!(bed.ask(device, search), Reply::Found(found) if found.hits.len() == 1));
}

#[test]
fn nothing_is_destroyed_until_it_is_confirmed_and_then_only_what_is_hers() {
    let mut bed = valley();
    let case = case(&mut bed);
    bed.tour();
    let (before, id) = (places(&bed, TEXT), bed.erase(NORTH, &case.entries));
    assert!((0..=PHONE).filter(|&device| before.iter().any(|it| it.0 == device)).count() >= 4, "{before:?}");
    bed.tour();
    bed.skip(Millis::hours(24 * 30));
    assert!([NORTH, SOUTH, EAST].iter().all(|&shelter| places(&bed, TEXT).contains(&(shelter, Table::Bundles))));

    bed.confirm(SOUTH, id).unwrap();
    bed.tour();
    bed.meet(TRUCK, PHONE);
    assert_destroyed(&bed);
    for device in [NORTH, SOUTH, EAST, PHONE] {
        bed.restart(device, false);
        bed.wait(Millis::minutes(1));
        assert_others_are_whole(&mut bed, device, &case);
    }
    assert_eq!(bed.ask(PHONE, Request::Stage(case.neighbour)), Reply::Stage(Stage::Lasting));
    assert_destroyed(&bed);
}

#[test]
fn no_old_disk_drive_or_repair_brings_her_back_and_an_empty_shelter_still_gets_the_others() {
    let mut bed = valley();
    let case = case(&mut bed);
    bed.tour();
    let (old_disk, old_drive) = (copy_of(&*bed.devices[SOUTH].cx.disk), bed.fill_drive(SOUTH));
    assert!(old_drive.iter().any(|piece| has(piece.bytes(), TEXT)));
    erase_everywhere(&mut bed, &case);
    let new_drive = bed.fill_drive(NORTH);
    assert!(new_drive.iter().all(|piece| !has(piece.bytes(), TEXT)));

    bed.wipe(EAST);
    let rulings = Vec::from_iter(new_drive.iter().filter(|piece| piece.is_about_the_membership()).cloned());
    for drive in [&rulings, &old_drive] {
        assert_eq!(bed.take_drive(EAST, drive, Source::Trusted).refused, 0);
        assert_destroyed(&bed);
    }
    assert_others_are_whole(&mut bed, EAST, &case);
    bed.wipe(EAST);
    assert_eq!(bed.take_drive(EAST, &new_drive, Source::Trusted).refused, 0);
    assert_others_are_whole(&mut bed, EAST, &case);

    bed.devices[SOUTH].cx.disk = old_disk;
    bed.restart(SOUTH, false);
    bed.wipe(EAST);
    bed.repair(NORTH, |table, _| table == Table::State);
    bed.wait(Millis::minutes(1));
    bed.tour();
    bed.tour();
    assert_destroyed(&bed);
    [NORTH, SOUTH, EAST].into_iter().for_each(|shelter| assert_others_are_whole(&mut bed, shelter, &case));
}

#[test]
fn a_device_that_is_killed_at_any_step_of_the_sweep_finishes_it() {
    for steps in 0..4 {
        let mut bed = valley();
        let case = case(&mut bed);
        bed.tour();
        let id = bed.erase(NORTH, &case.entries);
        let digest = bed.devices[NORTH].membership.erasures.get(id).unwrap().dossier().digest();
        let key = floodline_fleet::Authority::found("province", floodline_record::Timestamp(0), [255; 32]);
        let fleet_signature = Some(crate::confirm_as_fleet(&key, &digest).0);
        let confirm = floodline_api::Confirm { fleet_signature, ..Default::default() };
        bed.devices[NORTH].request(Request::Erasure(floodline_api::ErasureRuling::Confirm(id, confirm)), None);
        (0..steps).for_each(|_| _ = bed.devices[NORTH].poll().unwrap());
        bed.restart(NORTH, false);
        bed.wait(Millis::seconds(1));
        assert!(places(&bed, TEXT).iter().all(|&(device, _)| device != NORTH), "after {steps} steps");
    }
}

#[test]
fn a_kill_just_after_a_late_edits_summary_forgets_nothing_about_its_text() {
    for has_south_heard in [false, true] {
        let mut bed = valley();
        let [ana, bo] = [NAME, "Bo Chen"].map(|name| bed.create(NORTH, json!({"name": name})));
        bed.tour();
        let id = bed.erase(NORTH, &[ana.into()]);
        bed.confirm_with_key(NORTH, id, 255).unwrap();
        bed.edit(SOUTH, ana, json!({"set": {"text": text(TEXT, 1)}}));
        bed.edit(SOUTH, bo, json!({"set": {"text": text("Kept", 2)}}));
        if has_south_heard {
            let drive = bed.fill_drive(NORTH);
            bed.take_drive(SOUTH, &drive, Source::Trusted);
        }
        let drive = bed.fill_drive(SOUTH);
        let is_a_segment = |piece: &&_| segment_in(&bed.devices[NORTH].membership, piece).is_some();
        let freight = drive.iter().filter(is_a_segment).cloned().collect();
        let summaries = Consignment { freight, source: Source::Trusted, after_segments: false, last_box: [1; 16] };
        bed.devices[NORTH].unload(&summaries);
        bed.devices[NORTH].poll().unwrap();
        bed.devices[NORTH].cx.disk = copy_of(&*bed.devices[NORTH].cx.disk);
        bed.restart(NORTH, false);

        assert_eq!(bed.take_drive(NORTH, &drive, Source::Trusted).refused, 0);
        assert_eq!(bed.read(NORTH, bo).unwrap().value("text"), Some(&text("Kept", 2)));
        assert!(places(&bed, TEXT).iter().all(|&(device, _)| device != NORTH));
    }
}

#[test]
fn an_upgrade_destroys_a_text_that_an_earlier_releases_sweep_left() {
    let mut bed = valley();
    let case = case(&mut bed);
    bed.tour();
    let before = copy_of(&*bed.devices[NORTH].cx.disk);
    erase_everywhere(&mut bed, &case);
    let mut disk = copy_of(&*bed.devices[NORTH].cx.disk);
    for key in before.keys(Table::Bundles, &[]) {
        disk.put(Table::Bundles, &key, &before.get(Table::Bundles, &key).unwrap());
    }
    crate::storage::migrations::mark_outdated(&mut *disk);
    bed.devices[NORTH].cx.disk = disk;
    assert_eq!(places(&bed, TEXT), [(NORTH, Table::Bundles)]);
    bed.restart(NORTH, false);
    bed.wait(Millis::minutes(1));
    assert_destroyed(&bed);
}

#[test]
fn a_repair_that_loses_the_notices_still_hides_what_was_destroyed() {
    let mut bed = valley();
    let case = case(&mut bed);
    bed.tour();
    erase_everywhere(&mut bed, &case);
    bed.repair(NORTH, |table, key| table == Table::Notices || (table == Table::State && key != b"condemned"));
    bed.wait(Millis::minutes(1));
    bed.try_to_ask(NORTH, Request::CarryOn).ok();
    assert!(bed.is_erased(NORTH, case.entries[0].record));
    assert_eq!(Vec::from_iter(bed.read(NORTH, case.roster).unwrap().erased.into_keys()), ["guest/1"]);
    assert_others_are_whole(&mut bed, NORTH, &case);
    assert_destroyed(&bed);
}

#[test]
fn a_write_that_was_still_on_its_phone_is_destroyed_there_and_the_writes_after_it_arrive() {
    let mut bed = valley();
    let sighting = bed.create(NORTH, json!({"name": NAME}));
    bed.edit(PHONE, sighting, json!({"set": {"text": text(TEXT, 1)}}));
    let later = bed.create(PHONE, json!({"name": "Bo Chen", "text": text("Kept", 2)}));
    let id = bed.erase(NORTH, &[sighting.into()]);
    bed.confirm_with_key(NORTH, id, 255).unwrap();
    bed.meet(TRUCK, NORTH);
    bed.meet(TRUCK, PHONE);
    bed.tour();
    assert_destroyed(&bed);
    assert_eq!(bed.read(EAST, later).unwrap().value("text"), Some(&text("Kept", 2)));
    let mut damaged = copy_of(&*bed.devices[PHONE].cx.disk);
    damaged.delete(Table::Outbox, &0_u64.to_be_bytes());
    Outbox::rebuild_rows(&mut *damaged);
    assert!(!has(&damaged.get(Table::Outbox, &0_u64.to_be_bytes()).unwrap_or_default(), TEXT));
}

#[test]
fn a_tombstone_that_no_final_erasure_allows_is_a_forgery() {
    let mut bed = valley();
    let [ana, bo] = [1, 2].map(|seed| bed.create(NORTH, json!({"text": text("Kept", seed)})));
    let mut write = Outbox::row(&*bed.devices[NORTH].cx.disk, 0).unwrap().write;
    write.body = Some(Body::TOMBSTONE);
    let id = bed.erase(NORTH, &[ana.into()]);
    bed.devices[NORTH].seal_all();
    let range = *bed.devices[NORTH].body_store.bundles.keys().next().unwrap();
    let row = bed.devices[NORTH].cx.disk.get(Table::Bundles, &encode(&range)).unwrap();
    let verdicts = |bed: &Testbed| {
        let north = &bed.devices[NORTH];
        let without = |text| {
            let mut bundle: Bundle = decode(&row).unwrap();
            assert!(bundle.entomb(|id| id == text));
            BodyStore::verify(&*north.cx.disk, &north.log, &north.membership, range, &encode(&bundle)).map(drop)
        };
        [write.verify(&north.membership), without(ana), without(bo)]
    };
    assert_eq!(verdicts(&bed), [Err(Fault::Forged), Err(Fault::Forged), Err(Fault::Forged)]);
    bed.confirm_with_key(NORTH, id, 255).unwrap();
    assert_eq!(verdicts(&bed), [Ok(()), Ok(()), Err(Fault::Forged)]);
}

#[test]
fn a_text_that_was_fetched_into_another_district_is_destroyed_and_its_neighbour_is_still_proved() {
    let (home, abroad, witness, trunk) = (0, 1, 2, 3);
    let cast = [(Shelter, Some(0)), (Shelter, Some(1)), (Truck, Some(0)), (Truck, None)];
    let mut bed = Testbed::divided(&[cast, [0, 0, 1, 1].map(|district| (Shelter, Some(district)))].concat());
    let [hers, other] = [(TEXT, 1), ("Kept", 2)].map(|(marker, n)| bed.create(home, json!({"text": text(marker, n)})));
    [(witness, home), (trunk, home), (trunk, abroad)].into_iter().for_each(|(truck, town)| bed.meet(truck, town));
    let fetch = |bed: &mut Testbed, record| {
        bed.ask(abroad, Request::Fetch(record));
        [abroad, home, abroad].into_iter().for_each(|town| bed.meet(trunk, town));
    };
    fetch(&mut bed, hers);
    assert!(places(&bed, TEXT).contains(&(abroad, Table::Answers)));
    let id = bed.erase(abroad, &[hers.into()]);
    bed.confirm_with_key(abroad, id, 255).unwrap();
    [(trunk, abroad), (trunk, home), (witness, home)].into_iter().for_each(|(truck, town)| bed.meet(truck, town));
    assert_eq!(places(&bed, TEXT), []);
    fetch(&mut bed, other);
    assert_eq!(bed.read(abroad, other).unwrap().value("text"), Some(&text("Kept", 2)));
}

#[test]
fn a_fetched_note_goes_though_its_summary_has_left_the_log_and_another_persons_stays() {
    let mut bed = valley();
    let [ana, bo] = [NAME, "Bo Chen"].map(|name| bed.create(NORTH, json!({"name": name})));
    let notes = [(ana, TEXT), (bo, "Kept")].map(|(id, it)| bed.edit(NORTH, id, json!({"set": {"notes": text(it, 1)}})));
    [NORTH, PHONE].into_iter().for_each(|device| bed.meet(TRUCK, device));
    for note in notes {
        let row = bed.devices[NORTH].bodies().pack(note.update).unwrap();
        // A fleet of one district sends a text with no proof, and the proof comes last.
        let bare = deflate(&encode(&unchecked_body(&row).unwrap()));
        let phone = &mut bed.devices[PHONE];
        phone.cx.disk.put(Table::Answers, &encode(&Load::Body(note.update)), &bare);
    }
    let phone = &mut bed.devices[PHONE];
    phone.log.fold_all(&mut phone.cx);
    let records = [ana, bo].map(|id| (id, phone.log.index().get(&*phone.cx.disk, id).unwrap()));
    phone.log.clear(&mut *phone.cx.disk);
    [Table::Segments, Table::Bundles, Table::Manifest].into_iter().for_each(|it| phone.cx.disk.clear(it, &[]));
    phone.log.adopt_records(&mut phone.cx, records.into(), Millis::hours(1));
    bed.restart(PHONE, false);

    let id = bed.erase(NORTH, &[ana.into()]);
    bed.confirm_with_key(NORTH, id, 255).unwrap();
    let final_notice = Topic::Erasure(id, floodline_membership::erasures::Step::Final);
    let notice = bed.devices[NORTH].gossip.on(final_notice).next().unwrap().clone();
    bed.devices[PHONE].take_notice(crate::link::LOCAL, notice).unwrap();
    bed.wait(Millis::seconds(1));
    let is_on_phone = |marker| places(&bed, marker).contains(&(PHONE, Table::Answers));
    assert_eq!([TEXT, "Kept"].map(is_on_phone), [false, true]);
}

#[test]
fn no_write_puts_a_guests_long_value_in_one_text_with_anybody_elses() {
    let mut bed = valley();
    let roster = bed.create(NORTH, json!({"guest/1": NAME, "guest/2": "Cy Dunn"}));
    for (other, value, is_refused) in [
        ("of/2/notes", text("Kept", 2), true),
        ("guest/2", json!({"name": "Cy Dunn", "notes": text("Kept", 2)}), true),
        ("notes", text("Kept", 2), true),
        ("of/2/notes", json!("short"), false),
        ("of/1/photo", text(TEXT, 2), false),
    ] {
        let fields = json!({"of/1/notes": text(TEXT, 1), other: value});
        let edit = Request::Edit(roster, serde_json::from_value(json!({"set": fields})).unwrap());
        let fields = serde_json::from_value(fields).unwrap();
        for request in [edit, Request::Create(Create { kind: Kind::Roster, about: None, fields, key: None })] {
            assert_eq!(bed.try_to_ask(NORTH, request).is_err(), is_refused, "{other}");
        }
    }
}

/// That release took an edit with several guests' long values.
fn edit_as_0_3_0(bed: &mut Testbed, record: RecordId, set: Value) {
    let north = &mut bed.devices[NORTH];
    let (last, draft) =
        (north.outbox.write_cursor.last, Draft { set: serde_json::from_value(set).unwrap(), ..Draft::default() });
    let id = last.map(|last| UpdateId { seq: last.seq + 1, ..last }).unwrap();
    let (update, body) = draft.into_update(id, north.cx.wall, Target::Edit(record), &Record::default()).unwrap();
    let write = Write::sign(&north.enrolment.secret, north.outbox.chain, update, body);
    let (needs, witnesses, seen) = (north.local().frontier().clone(), Vec::new(), Default::default());
    north.outbox.add(&mut *north.cx.disk, Handed { write, needs, witnesses, seen, after: last }, north.cx.now);
    north.hand_in();
    bed.wait(Millis::seconds(1));
}

#[test]
#[should_panic(expected = "her text is still stored")]
fn known_bug_a_text_that_was_written_together_with_another_guests_is_destroyed() {
    let mut bed = valley();
    let roster = bed.create(NORTH, json!({"guest/1": NAME, "guest/2": "Cy Dunn"}));
    edit_as_0_3_0(&mut bed, roster, json!({"of/1/notes": text(TEXT, 1), "of/2/notes": text("Kept", 2)}));
    let id = bed.erase(NORTH, &[EntryId::of_field(roster, "guest/1")]);
    bed.confirm_with_key(NORTH, id, 255).unwrap();
    let Reply::Reading(Reading::Whole(view)) = bed.ask(NORTH, Request::Read(roster)) else { panic!("not whole") };
    assert_eq!((view.value("of/1/notes"), view.value("of/2/notes")), (None, Some(&text("Kept", 2))));
    assert!(places(&bed, TEXT).is_empty(), "her text is still stored");
}
