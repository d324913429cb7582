//! What can be shown of a field while the body of one of its values is missing.
//!
//! Summaries travel ahead of bodies, so a body can be lost with its writer after its summary has spread everywhere.

use std::collections::BTreeMap;

use floodline_api::{AwaitedValue, PendingValues};
use floodline_record::{Body, DeviceId, Field, Record, RecordId, Slot, UpdateId, Value};

use super::values;
use crate::member::Outdated;
use crate::membership::Membership;
use crate::membership::undoing::credit_first_writer;

fn awaited_value(membership: &Membership, value: &Value) -> AwaitedValue {
    let device = value.by.writer.device;
    AwaitedValue { by: value.by, device: membership.name(device), at: value.at.0, lost: membership.is_lost(device) }
}

/// The fields that lack a body. A field that is known to have changed in a later version shows only own values.
pub(super) fn pending_values(
    membership: &Membership,
    outdated: &Outdated,
    me: DeviceId,
    id: RecordId,
    record: &Record,
    bodies: &BTreeMap<UpdateId, Body>,
) -> BTreeMap<String, PendingValues> {
    let is_missing = |value: &Value| matches!(value.slot, Slot::Long { .. }) && !bodies.contains_key(&value.by);
    let mut pending = BTreeMap::new();
    for (name, field) in record.fields.iter().filter(|(_, field)| field.values.iter().any(is_missing)) {
        let (mut awaited, mut values): (Vec<_>, Vec<_>) = field.values.iter().cloned().partition(is_missing);
        awaited.retain(|value| values::twin_with_body(membership, record, field, value, bodies).is_none());
        if awaited.is_empty() {
            continue;
        }
        if outdated.fields(id).is_some_and(|stale| stale.contains(name)) {
            values.retain(|value| value.by.writer.device == me);
        }
        let rest = (!values.is_empty()).then_some(Field { values, added: field.added });
        let mut here = rest.and_then(|rest| values::values(membership, record, &rest, bodies)).unwrap_or_default();
        here.iter_mut().for_each(|value| credit_first_writer(membership, record, name, value));
        let awaited = awaited.iter().map(|value| awaited_value(membership, value)).collect();
        pending.insert(name.to_string(), PendingValues { here, awaited });
    }
    pending
}

#[cfg(test)]
mod tests {
    use floodline_api::{RecordId, Request};
    use floodline_fleet::Role::{Handheld, Shelter};
    use floodline_record::Timestamp;
    use serde_json::{Value, json};

    use crate::Undoing;
    use crate::testbed::{Testbed, noise};

    const DESK: usize = 0;
    const PHONE: usize = 1;

    /// The phone replaces a report's text, and is lost after a contact that took only the summary of that edit.
    fn lose_a_body(meanwhile: impl Fn(&mut Testbed, RecordId)) -> (Testbed, RecordId) {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let report = bed.create(DESK, json!({"name": "Ana Ruiz", "text": noise(0, 100)}));
        bed.meet(PHONE, DESK);
        bed.read(PHONE, report).unwrap();
        let lost = bed.edit(PHONE, report, json!({"set": {"text": noise(1, 30_000), "place": "Mill"}})).update;
        meanwhile(&mut bed, report);
        bed.meet_until(PHONE, DESK, |devices| devices[DESK].log.heads().has(lost));
        bed.ask(DESK, Request::DeclareLost(lost.writer.device));
        (bed, report)
    }

    fn texts(values: &[floodline_api::ValueView]) -> Vec<Value> {
        values.iter().map(|one| one.value.clone()).collect()
    }

    #[test]
    fn a_lost_body_hides_no_other_value_and_can_be_replaced_by_name() {
        let (mut bed, report) =
            lose_a_body(|bed, report| drop(bed.edit(DESK, report, json!({"set": {"text": noise(2, 100)}}))));
        let view = bed.read(DESK, report).unwrap();
        let values = &view.pending_values["text"];
        assert_eq!((&view.pending[..], texts(&values.here)), (&["text".to_owned()][..], vec![noise(2, 100)]));
        assert!(matches!(&values.awaited[..], [only] if only.lost && only.device == "handheld-1"));

        bed.edit(DESK, report, json!({"set": {"text": noise(3, 100)}, "seen": [values.here[0].by]}));
        let values = bed.read(DESK, report).unwrap().pending_values.remove("text").unwrap();
        assert_eq!((texts(&values.here), values.awaited.len()), (vec![noise(3, 100)], 1));

        let seen = [values.here[0].by, Some(values.awaited[0].by)];
        bed.edit(DESK, report, json!({"set": {"text": noise(3, 100)}, "seen": seen}));
        let view = bed.read(DESK, report).unwrap();
        assert!(view.pending.is_empty() && view.pending_values.is_empty());
        assert_eq!(texts(&view.fields["text"]), [noise(3, 100)]);
    }

    #[test]
    fn the_text_that_a_lost_body_replaced_can_be_restored_without_undoing_the_rest_of_its_edit() {
        let (mut bed, report) = lose_a_body(|_, _| {});
        assert!(bed.read(DESK, report).unwrap().pending_values["text"].here.is_empty());
        let mut search = Undoing::new(bed.devices[PHONE].me.device, Timestamp(i64::MIN));
        while bed.devices[DESK].go_on_undoing(&mut search) {}
        search.undone.edits.into_iter().for_each(|(record, edit)| drop(bed.ask(DESK, Request::Edit(record, edit))));
        let view = bed.read(DESK, report).unwrap();
        assert_eq!(
            (texts(&view.fields["text"]), texts(&view.fields["place"])),
            (vec![noise(0, 100)], vec![json!("Mill")])
        );
    }

    #[test]
    fn restoring_keeps_the_names_and_short_values_that_came_without_their_bodies() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let roster = bed.create(DESK, json!({"contact": "Tent 4"}));
        bed.meet(PHONE, DESK);
        bed.read(PHONE, roster).unwrap();
        let guest = json!({"name": "Maria Santos", "notes": noise(0, 30_000)});
        bed.edit(PHONE, roster, json!({"set": {"contact": "Tent 9", "guest/1": guest}}));
        let lost = bed.edit(PHONE, roster, json!({"set": {"contact": noise(1, 30_000)}})).update;
        bed.meet_until(PHONE, DESK, |devices| devices[DESK].log.heads().has(lost));
        bed.ask(DESK, Request::DeclareLost(lost.writer.device));
        for edits in [2, 0] {
            let mut search = Undoing::new(lost.writer.device, Timestamp(i64::MIN));
            while bed.devices[DESK].go_on_undoing(&mut search) {}
            assert_eq!(search.undone.edits.len(), edits);
            search.undone.edits.into_iter().for_each(|(record, edit)| drop(bed.ask(DESK, Request::Edit(record, edit))));
        }
        let view = bed.read(DESK, roster).unwrap();
        assert_eq!(texts(&view.fields["contact"]), ["Tent 9"]);
        assert_eq!(texts(&view.fields["guest/1"]), [json!({"name": "Maria Santos"})]);
    }

    #[test]
    fn a_text_is_whole_with_the_body_of_either_its_original_or_a_ruling() {
        let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
        let report = bed.create(DESK, json!({"name": "Ana Ruiz"}));
        let set: std::collections::BTreeMap<_, _> = [("text".to_owned(), noise(0, 100))].into();
        let id = bed.edit(PHONE, report, json!({"set": set})).update;
        let mut edit = floodline_api::Edit { set, ..Default::default() };
        let original = floodline_record::Original { id, at: Timestamp(0), amounts: Vec::new(), absorbed: Vec::new() };
        edit.set.extend(original.markers());
        let mut write_again = |device: usize| {
            let answer = crate::link::message::Answer::Nothing;
            bed.devices[device].edit(report, edit.clone(), &answer).unwrap().update
        };
        let (ruling, forgery) = (write_again(DESK), write_again(2));
        let mut is_whole_with = |device: usize, body: floodline_record::UpdateId| {
            bed.meet(device, DESK);
            let desk = &mut bed.devices[DESK];
            let record = desk.local().own_copy(report).unwrap();
            let bodies = [(body, desk.bodies().get(body, record.bodies()[&body]).unwrap())].into();
            let is_pending =
                !super::pending_values(&desk.membership, &desk.outdated, desk.me.device, report, &record, &bodies)
                    .is_empty();
            assert_eq!(
                desk.view(&desk.presenter().news().latest(None), report, &record, &bodies, None)
                    .fields
                    .contains_key("text"),
                !is_pending
            );
            !is_pending
        };
        assert!(is_whole_with(PHONE, id) && is_whole_with(PHONE, ruling));
        assert!(!is_whole_with(2, forgery), "any device can write a marker");
    }

    #[test]
    fn the_order_of_values_does_not_depend_on_which_twins_body_is_here() {
        let (east, phone) = (1, 2);
        let mut bed = Testbed::new(&[Shelter, Shelter, Handheld]);
        let report = bed.create(DESK, json!({"name": "Ana Ruiz"}));
        let set: std::collections::BTreeMap<_, _> = [("text".to_owned(), noise(0, 100))].into();
        let id = bed.edit(phone, report, json!({"set": set})).update;
        bed.edit(east, report, json!({"set": {"text": "East"}}));
        let mut edit = floodline_api::Edit { set, ..Default::default() };
        let original = floodline_record::Original { id, at: Timestamp(0), amounts: Vec::new(), absorbed: Vec::new() };
        edit.set.extend(original.markers());
        let ruling = bed.devices[DESK].edit(report, edit, &crate::link::message::Answer::Nothing).unwrap().update;
        [east, phone].into_iter().for_each(|device| bed.meet(device, DESK));
        let desk = &mut bed.devices[DESK];
        let record = desk.local().own_copy(report).unwrap();
        for here in [&[id, ruling][..], &[ruling], &[id]] {
            let bodies = here.iter().map(|&id| (id, desk.bodies().get(id, record.bodies()[&id]).unwrap())).collect();
            let view = desk.view(&desk.presenter().news().latest(None), report, &record, &bodies, None);
            assert_eq!(texts(&view.fields["text"]), [noise(0, 100), json!("East")], "with the bodies of {here:?}");
        }
    }
}
