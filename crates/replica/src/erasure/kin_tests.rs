//! Whom an erasure covers, and whom it leaves alone.

use floodline_api::{Create, EntryId, Erase, ErasureRuling, Kind, Refusal, Reply, Request, Search};
use floodline_record::RecordId;
use serde_json::{Value, json};

use super::tests::{NORTH, PHONE, SOUTH, TRUCK, valley};
use crate::testbed::Testbed;

impl Testbed {
    fn try_to_make(
        &mut self,
        device: usize,
        kind: Kind,
        about: Option<RecordId>,
        fields: Value,
    ) -> Result<RecordId, Refusal> {
        let create = Create { kind, about, fields: serde_json::from_value(fields).unwrap(), key: None };
        let Reply::Written(written) = self.try_to_ask(device, Request::Create(create))? else { panic!("not written") };
        Ok(written.record)
    }

    fn report(&mut self, device: usize) -> RecordId {
        self.try_to_make(device, Kind::Person, None, json!({"name": "Ana Ruiz", "age": 30})).unwrap()
    }

    fn sighting_of(&mut self, device: usize, subject: RecordId) -> RecordId {
        self.try_to_make(device, Kind::Sighting, Some(subject), json!({"name": "Ana Ruiz"})).unwrap()
    }

    fn judge(&mut self, device: usize, one: RecordId, other: RecordId, same: bool) {
        self.edit(device, one, json!({"set": {format!("same/{other}"): same}}));
    }

    fn stragglers(&mut self, device: usize) -> Vec<EntryId> {
        let Reply::Erasures(list) = self.ask(device, Request::Erasures) else { panic!("no list") };
        list.erasures.into_iter().flat_map(|erasure| erasure.stragglers).map(|it| it.entry).collect()
    }
}

#[test]
fn an_order_is_refused_if_a_verdict_keeps_two_of_its_entries_apart_by_any_route() {
    let mut bed = valley();
    let [ours, theirs] = [NORTH; 2].map(|device| bed.report(device));
    let seen = bed.sighting_of(NORTH, ours);
    bed.judge(NORTH, seen, theirs, true);
    bed.judge(NORTH, ours, theirs, false);
    for entries in [[ours, theirs], [ours, seen]] {
        let order = ErasureRuling::Order(Erase { entries: entries.map(EntryId::from).into(), ..Erase::default() });
        let refusal = bed.try_to_ask(NORTH, Request::Erasure(order)).unwrap_err();
        assert!(refusal.to_string().contains("different people"), "{refusal}");
    }
    bed.erase(NORTH, &[ours.into()]);
    assert!(!bed.is_erased(NORTH, seen), "another family's sighting was taken for a straggler");
}

#[test]
fn a_verdict_that_crosses_an_order_keeps_it_from_being_confirmed_even_with_the_fleets_key() {
    let mut bed = valley();
    let report = bed.report(SOUTH);
    let seen = bed.sighting_of(SOUTH, report);
    bed.tour();
    bed.judge(SOUTH, report, seen, false);
    let id = bed.erase(NORTH, &[report.into(), seen.into()]);
    bed.tour();
    for refusal in [bed.confirm(SOUTH, id), bed.confirm_with_key(NORTH, id, 255)].map(Result::unwrap_err) {
        assert!(refusal.to_string().contains("different people"), "{refusal}");
    }
}

#[test]
fn a_stragglers_straggler_is_hidden_and_listed_unless_it_was_ruled_apart_from_any_of_the_persons_entries() {
    let mut bed = valley();
    let report = bed.report(NORTH);
    bed.tour();
    let id = bed.erase(NORTH, &[report.into()]);
    let first = bed.sighting_of(SOUTH, report);
    let [second, other] = [first; 2].map(|subject| bed.sighting_of(SOUTH, subject));
    bed.judge(SOUTH, report, other, false);
    bed.tour();
    for is_final in [false, true] {
        if is_final {
            bed.confirm(SOUTH, id).unwrap();
            bed.tour();
        }
        assert_eq!([first, second, other].map(|it| bed.is_erased(NORTH, it)), [true, true, false]);
        assert_eq!(bed.stragglers(NORTH), [first.into(), second.into()]);
        let third = bed.try_to_make(NORTH, Kind::Sighting, Some(second), json!({"name": "Ana Ruiz"}));
        assert_eq!(third, Err(Refusal::Erased));
    }
}

#[test]
fn a_phone_hides_a_stragglers_straggler_that_its_hub_gives_it() {
    let mut bed = Testbed::new(&[floodline_fleet::Role::Shelter, floodline_fleet::Role::Handheld]);
    let report = bed.report(0);
    let first = bed.sighting_of(0, report);
    let second = bed.sighting_of(0, first);
    bed.erase(0, &[report.into()]);
    let other = bed.create(0, json!({"name": "Ana Ruiz"}));
    bed.gather();
    bed.wait(crate::Millis::minutes(1));
    assert!(bed.is_erased(1, second));
    let search = Request::Search(Search { name: "Ana Ruiz".into(), limit: 9, ..Search::default() });
    let Reply::Found(found) = bed.ask(1, search) else { panic!("no hits") };
    assert_eq!(Vec::from_iter(found.hits.iter().map(|hit| hit.record)), [other]);
}

#[test]
fn a_final_erasure_takes_the_copies_of_a_persons_messages_and_spares_only_what_protects_others() {
    let mut bed = valley();
    let report = bed.report(NORTH);
    let namesake = bed.sighting_of(NORTH, report);
    bed.edit(NORTH, report, json!({"set": {"withheld": true, "place": "Mill"}}));
    let message = format!("message/1/{report}");
    bed.edit(NORTH, namesake, json!({"set": {&message: ["She needs insulin"], "message/2": ["He is well"]}}));
    bed.judge(NORTH, report, namesake, false);
    let id = bed.erase(NORTH, &[report.into()]);
    let shown = bed.read(NORTH, namesake).unwrap().fields;
    assert!(!shown.contains_key(&message) && shown.contains_key("message/2"));
    bed.confirm_with_key(NORTH, id, 255).unwrap();
    bed.tour();
    bed.meet(TRUCK, PHONE);
    for device in [NORTH, SOUTH] {
        let stored = |id| {
            Vec::from_iter(bed.devices[device].local().own_copy(id).unwrap().fields.keys().map(|it| it.to_string()))
        };
        let mut kept = stored(report);
        kept.retain(|field| !floodline_record::is_note(field) && !floodline_record::is_device_note(field));
        assert_eq!(kept, ["age", &format!("same/{namesake}"), "withheld"]);
        assert!(!stored(namesake).contains(&message));
    }
}

#[test]
fn a_slash_in_a_guests_id_neither_leaves_their_marks_nor_gives_them_to_another_guest() {
    let mut bed = valley();
    let guests = json!({
        "guest/B": {"name": "Bo Chen"}, "of/B/notes": "Has a dog",
        "guest/B/12": {"name": "Ana Ruiz"}, "of/B/12/notes": "Needs insulin",
    });
    let roster = bed.try_to_make(NORTH, Kind::Roster, None, guests).unwrap();
    let [bo, ana] = ["guest/B", "guest/B/12"].map(|field| EntryId::of_field(roster, field));
    let order = ErasureRuling::Order(Erase { entries: vec![bo], ..Erase::default() });
    assert!(matches!(bed.try_to_ask(NORTH, Request::Erasure(order)), Err(Refusal::Invalid(_))));
    let id = bed.erase(NORTH, &[ana]);
    assert_eq!(Vec::from_iter(bed.read(NORTH, roster).unwrap().fields.into_keys()), ["guest/B", "of/B/notes"]);
    bed.confirm_with_key(NORTH, id, 255).unwrap();
    bed.tour();
    let stored = bed.devices[NORTH].local().own_copy(roster).unwrap().fields;
    assert!(stored.contains_key("of/B/notes") && !stored.contains_key("of/B/12/notes"));
}

#[test]
#[should_panic(expected = "the text is still stored")]
fn known_bug_the_long_note_of_a_guest_with_a_slash_in_their_id_is_destroyed() {
    let mut bed = valley();
    let roster = bed.try_to_make(NORTH, Kind::Roster, None, json!({"guest/B/12": {"name": "Ana Ruiz"}})).unwrap();
    let note = bed.edit(NORTH, roster, json!({"set": {"of/B/12/notes": crate::testbed::noise(1, 300)}})).update;
    let id = bed.erase(NORTH, &[EntryId::of_field(roster, "guest/B/12")]);
    bed.confirm_with_key(NORTH, id, 255).unwrap();
    bed.tour();
    assert!(bed.devices[NORTH].membership.erasures.condemned.get().takes_text(note), "the text is still stored");
}

/// No order of release 0.3.0 has copy keys. This one has none because it is made before the guest's row arrives.
#[test]
fn an_order_without_copy_keys_lists_a_guests_copy_as_hidden_only_if_it_is() {
    let mut bed = valley();
    let roster =
        json!({"place": "Gym", floodline_api::IMPORT_KEY: "0123456789abcdef", "guest/x": {"name": "Ana Ruiz"}});
    let [ours, theirs] = [NORTH, SOUTH].map(|at| bed.try_to_make(at, Kind::Roster, None, roster.clone()).unwrap());
    bed.tour();
    let [guest, copy] = [ours, theirs].map(|roster| EntryId::of_field(roster, "guest/x"));
    let (mark, row) = (guest.mark(floodline_api::rows::IMPORTED) + "a.b", floodline_api::rows::Digests::default());
    for roster in [ours, theirs] {
        bed.edit(SOUTH, roster, json!({"set": {&mark: [row.to_string()]}}));
    }
    bed.erase(NORTH, &[guest]);
    bed.tour();
    let is_hidden = !bed.read(NORTH, theirs).unwrap().fields.contains_key("guest/x");
    assert_eq!(bed.stragglers(NORTH).contains(&copy), is_hidden);
}
