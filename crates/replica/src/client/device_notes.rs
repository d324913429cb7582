//! What a device adds to a client's edit, so that readers can tell what the merge would otherwise forget.
//!
//! A note is a field of the same update, so it travels with the value that it describes and is replaced with it. No
//! client sees it as a field: a view gives it as the value's `after` or `since`, or it decides whether a count
//! is flagged as a revoked device's. Most edits need none.

use floodline_api::{ACCOUNT, EntryId, GUEST, Kind, RESTORED, RecordId, SINCE, Stamp};
pub(crate) use floodline_index::notes::annotate;
use floodline_index::notes::{note_on, noted};
use floodline_names::{Agreement, compare};
use floodline_record::{Action, Body, Draft, Record, Slot, Update, UpdateId, Value, Version};
use serde_json::json;

/// A stocktake names the last edits of at most so many other writers, so that it stays short.
const MAX_EDITS_NAMED: usize = 16;

/// Stands for an edit in a stocktake's note.
fn short_name(edit: UpdateId) -> u32 {
    Version::default().with(edit).digest
}

/// Whether the stocktake that wrote this value may have been made without `edit`, which is its writer's last.
/// The sum that a stocktake absorbs cannot tell, since later amounts may cancel out.
pub(super) fn may_have_missed(id: RecordId, record: &Record, field: &str, value: &Value, edit: UpdateId) -> bool {
    match noted::<serde_json::Value>(id, record, field, value.by) {
        Some(serde_json::Value::Array(named)) => !named.contains(&short_name(edit).into()),
        // It had too many editors to name, and only the sums are left to go by.
        Some(_) => false,
        None => true,
    }
}

fn standing<'a>(record: &'a Record, field: &str) -> impl Iterator<Item = &'a Value> + use<'a> {
    record.fields.get(field).into_iter().flat_map(|it| &it.values).filter(|value| value.slot != Slot::Removed)
}

/// The values that the writer of an edit knew of.
pub(super) struct Sight<'a> {
    copy: &'a Record,
    /// Without a list, the writer knew all of the copy.
    seen: Option<Vec<UpdateId>>,
}

impl<'a> Sight<'a> {
    pub fn of(draft: &Draft, copy: &'a Record) -> Self {
        Self { copy, seen: draft.seen.clone().filter(|_| draft.version != Some(copy.version)) }
    }

    /// A value that is written again or put back is old news, which says nothing of this copy.
    pub fn add_notes(&self, update: &mut Update, body: Option<&Body>) {
        if update.stands_for().next().is_some() || update.changes.iter().any(|it| it.field.starts_with(RESTORED)) {
            return;
        }
        let after = self.rest_of_account(update);
        let set = update.changes.iter().filter(|it| matches!(it.action, Action::Set(_) | Action::SetLong(_)));
        let accounts =
            set.filter(|it| ACCOUNT.contains(&&*it.field)).filter_map(|it| Some((&*it.field, json!(after.as_ref()?))));
        let guests =
            update.names().filter_map(|(field, name)| Some((field, json!(self.check_in(update, field, &name)?))));
        let recounted = update.changes.iter().filter(|it| {
            matches!(&it.action, Action::Set(json) if json.as_integer().is_some())
                && self.copy.has_amounts_in(&it.field)
        });
        let stocktakes = recounted.filter_map(|it| Some((&*it.field, self.others_edits(update)?)));
        // A field can be a part of an account and also a count. It then has the account's note alone, and without its
        // own note a stocktake is taken to have missed any edit.
        let notes = accounts.chain(guests).chain(stocktakes);
        let notes = notes.filter_map(|(field, note)| Some((note_on(update.record(), field)?, note))).collect();
        update.add_device_notes(notes, body);
    }

    /// The last edit of each other device's writers, whose amounts a stocktake absorbs. Nothing if there are none.
    fn others_edits(&self, update: &Update) -> Option<serde_json::Value> {
        let others = self.copy.last_edits()?.iter().filter(|edit| edit.writer.device != update.id.writer.device);
        let names = Vec::from_iter(others.map(|&edit| short_name(edit)));
        (!names.is_empty()).then(|| if names.len() <= MAX_EDITS_NAMED { json!(names) } else { json!(true) })
    }

    /// Of the edits behind the parts of a person's account that this one leaves alone, those that its writer knew of.
    /// Nothing if there are no such edits, known or not.
    fn rest_of_account(&self, update: &Update) -> Option<Vec<UpdateId>> {
        self.copy.origin.filter(|origin| matches!(origin.kind, Kind::Person | Kind::Sighting))?;
        let untouched = ACCOUNT.into_iter().filter(|&field| update.changes.iter().all(|it| *it.field != *field));
        let values = untouched.flat_map(|field| standing(self.copy, field));
        let mut edits = Vec::from_iter(values.map(|value| value.by).filter(|&by| by != update.record()));
        edits.sort();
        edits.dedup();
        let is_known = |by: &UpdateId| self.seen.as_ref().is_none_or(|seen| seen.contains(by));
        (!edits.is_empty()).then(|| edits.into_iter().filter(is_known).collect())
    }

    /// When the guest in `field` was checked in, if this edit only corrects them, and the roster has no other note of it.
    fn check_in(&self, update: &Update, field: &str, name: &str) -> Option<Stamp> {
        let id = update.record();
        let own_note = field.starts_with(GUEST).then(|| EntryId::of_field(id, field).mark(SINCE))?;
        let is_noted =
            standing(self.copy, &own_note).next().is_some() || update.changes.iter().any(|it| *it.field == own_note);
        if is_noted || self.copy.names_in(field).all(|old| compare(&old, name) == Agreement::Different) {
            return None;
        }
        let first = |it: &Value| noted(id, self.copy, field, it.by).unwrap_or(Stamp { at: it.at.0, by: it.by });
        standing(self.copy, field).map(first).min_by_key(|stamp| stamp.at)
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::{PLACE, Request, STATUS};
    use floodline_fleet::Role::Shelter;
    use floodline_record::RecordId;

    use super::*;
    use crate::testbed::Testbed;

    #[test]
    fn a_view_tells_whether_a_status_and_a_place_were_written_apart_and_shows_no_note_as_a_field() {
        for meets_between in [false, true] {
            let mut bed = Testbed::new(&[Shelter, Shelter]);
            let ana = bed.create(0, json!({ "name": "Ana Ruiz", "status": "injured", "place": "The ford" }));
            bed.meet(0, 1);
            bed.edit(0, ana, json!({ "set": { "status": "dead" } }));
            if meets_between {
                bed.meet(0, 1);
            }
            bed.edit(1, ana, json!({ "set": { "place": "Ward" } }));
            bed.meet(0, 1);
            let view = bed.read(0, ana).unwrap();
            let [status, place] = [STATUS, PLACE].map(|field| (field, &view.fields[field][0]));
            assert_eq!(view.are_written_apart(status, place), !meets_between);
            assert_eq!(Vec::from_iter(view.fields.keys()), ["name", "place", "status"]);
        }
    }

    #[test]
    fn a_check_in_outlasts_corrections_but_not_a_check_out_or_another_guest() {
        let mut bed = Testbed::new(&[Shelter]);
        let roster = bed.create(0, json!({ "guest/1": "Ana Ruiz", "guest/2": "Ana Ruiz" }));
        let since_after = |bed: &mut Testbed, field: &str, name: &str| {
            bed.edit(0, roster, json!({ "set": { field: { "name": name } } }));
            bed.read(0, roster).unwrap().fields[field][0].since.map(|stamp| stamp.by)
        };
        let stamps = ["Anna Ruiz", "Ana Ruiz", "Bo Chen"].map(|name| since_after(&mut bed, "guest/1", name));
        assert_eq!(stamps, [Some(roster), Some(roster), None]);
        bed.edit(0, roster, json!({ "unset": ["guest/2"] }));
        assert_eq!(since_after(&mut bed, "guest/2", "Ana Ruiz"), None);
    }

    #[test]
    fn a_field_that_is_both_a_part_of_an_account_and_a_count_can_be_set() {
        for field in ACCOUNT {
            let (mut bed, other) = (Testbed::new(&[Shelter, Shelter]), if field == STATUS { PLACE } else { STATUS });
            let ana = bed.create(0, json!({ "name": "Ana Ruiz", other: "injured", field: 7 }));
            let moved = bed.edit(0, ana, json!({ "set": { other: "alive" }, "add": { field: 1 } })).update;
            bed.meet(0, 1);
            bed.edit(1, ana, json!({ "set": { field: 9 } }));
            bed.meet(0, 1);
            let value = &bed.read(0, ana).unwrap().fields[field][0];
            assert_eq!((&value.value, &value.after), (&json!(9), &Some(vec![moved])));
        }
    }

    #[test]
    fn the_notes_of_values_that_have_been_replaced_do_not_pile_up() {
        let mut bed = Testbed::new(&[Shelter, Shelter]);
        let ana = bed.create(0, json!({ "name": "Ana Ruiz", "status": "injured", "place": "The ford" }));
        for _ in 0..20 {
            let both = bed.edit(0, ana, json!({ "set": { "status": "injured", "place": "Ward" } })).update;
            assert_eq!(bed.edit(0, ana, json!({ "set": { "status": "alive" } })).replaced, [both]);
        }
        bed.meet(0, 1);
        let [ours, theirs] = [0, 1].map(|device| bed.devices[device].local().own_copy(ana).unwrap());
        assert_eq!(ours.fields.values().map(|field| field.values.len()).max(), Some(1));
        assert_eq!(ours, theirs);
    }

    #[test]
    fn a_client_cannot_write_a_field_that_would_be_hidden() {
        let create =
            json!({ "kind": "person", "fields": { note_on(RecordId::default(), STATUS).unwrap().as_str(): 1 } });
        let request = Request::Create(serde_json::from_value(create).unwrap());
        assert!(Testbed::new(&[Shelter]).try_to_ask(0, request).is_err());
    }

    #[test]
    #[should_panic(expected = "edits that were made in turn are disputed")]
    fn known_bug_edits_that_an_earlier_release_made_in_turn_are_not_disputed() {
        let mut bed = Testbed::new(&[Shelter, Shelter]);
        let ana = bed.create(0, json!({ "name": "Ana Ruiz", "status": "injured", "place": "The ford" }));
        bed.edit(0, ana, json!({ "set": { "status": "alive" } }));
        bed.meet(0, 1);
        bed.edit(1, ana, json!({ "set": { "place": "School" } }));
        let mut view = bed.read(1, ana).unwrap();
        // An earlier release wrote no notes.
        view.fields.values_mut().flatten().for_each(|value| value.after = None);
        let [status, place] = [STATUS, PLACE].map(|field| (field, &view.fields[field][0]));
        assert!(!view.are_written_apart(status, place), "edits that were made in turn are disputed");
    }
}
