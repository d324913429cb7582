//! Emptying a guest's field of void values.
//!
//! A roster takes an unset for a check-out, and keeps the value that it replaced as a past stay. So a set must replace the
//! void values first, with the details that the roster is to keep. Until the unset follows, that set is itself void, so a
//! run that is cut short between the two can be repeated.

use std::collections::BTreeSet;

use floodline_api::{Edit, GUEST};
use floodline_record::{Action, Record, Update, UpdateId, Value};
use serde_json::{Value as JsonValue, json};

use super::{FieldPlan, stamp_in};
use crate::client::authority::is_by_shelter;
use crate::membership::Membership;

/// With no name at all, a search would list the stay under every name that the field has had.
fn nameless() -> JsonValue {
    json!({ "name": "" })
}

fn action_on<'a>(update: &'a Update, field: &str) -> Option<&'a Action> {
    update.changes.iter().find(|change| &*change.field == field).map(|change| &change.action)
}

/// Whether the update is one of the sets that [`edits`] puts before an unset.
pub(super) fn is_interim(
    membership: &Membership,
    record: &Record,
    history: &[Update],
    update: &Update,
    field: &str,
) -> bool {
    let Some(Action::Set(details)) = action_on(update, field).filter(|_| field.starts_with(GUEST)) else {
        return false;
    };
    match stamp_in(membership, record, update, field) {
        Some(first) => history.iter().any(|it| it.id == first.by && action_on(it, field) == Some(&Action::Unset)),
        None => is_by_shelter(membership, record, update.id) && details.parse() == nameless(),
    }
}

/// The interim sets since the thief's first edit of the field. One that still stands was left by a run that was cut short.
pub(super) fn unfinished(
    membership: &Membership,
    record: &Record,
    history: &[Update],
    field: &str,
    is_thiefs: impl Fn(UpdateId) -> bool,
) -> BTreeSet<UpdateId> {
    let since = history.iter().filter(|it| action_on(it, field).is_some()).skip_while(|it| !is_thiefs(it.id));
    since.filter(|it| is_interim(membership, record, history, it, field)).map(|it| it.id).collect()
}

/// The guest's details as of a check-out. Nothing if a thief wrote some that cannot be taken out.
fn details_at(plan: &FieldPlan, check_out: &Value) -> Option<Vec<JsonValue>> {
    if let Some(untainted) = plan.tainted.and_then(|tainted| tainted.get(&check_out.by)) {
        return Some(vec![untainted.clone()?]);
    }
    let (mut record, last) = (Record::default(), plan.history.iter().position(|update| update.id == check_out.by)?);
    plan.history[..=last].iter().for_each(|update| record.apply(update));
    Some(record.departed_values(plan.name))
}

/// The edits that leave the field as those `check_outs` did, ending with `unset`. With none, the stay has no name.
pub(super) fn edits(plan: &FieldPlan, check_outs: &[Value], unset: Edit) -> Option<Vec<Edit>> {
    let mut details = check_outs.iter().map(|it| details_at(plan, it)).collect::<Option<Vec<_>>>()?.concat();
    if details.is_empty() {
        details.push(nameless());
    }
    let standing = Vec::from_iter(plan.void.iter().chain(&plan.sound).map(|value| value.by));
    let set = |guest| {
        let mut edit = Edit { unset: Vec::new(), seen: Some(standing.clone()), ..unset.clone() };
        edit.set.insert(plan.name.into(), guest);
        edit
    };
    let mut edits = Vec::from_iter(details.into_iter().map(set));
    edits.push(Edit { seen: None, ..unset });
    Some(edits)
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Handheld, Shelter};

    use super::super::tests::{DESK, PHONE, plan, undo, vandalised};
    use super::*;
    use crate::testbed::Testbed;

    #[test]
    fn a_guest_whom_a_thief_made_up_leaves_no_name_behind() {
        let (mut bed, roster) = vandalised(json!({"place": "Hall"}), json!({"set": {"guest/1": {"name": "Ana Ruiz"}}}));
        undo(&mut bed, PHONE);
        let view = serde_json::to_string(&bed.read(DESK, roster).unwrap()).unwrap();
        assert!(!view.contains("Ana Ruiz"), "{view}");
        let record = bed.devices[DESK].local().own_copy(roster).unwrap();
        assert!(!crate::index::is_listed(&record, "guest/1", "Ana Ruiz", true));
        assert!(plan(&mut bed, PHONE).edits.is_empty());
    }

    #[test]
    fn a_guest_whom_a_thief_checked_in_and_out_leaves_no_stay_and_nothing_to_correct() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let roster = bed.create(DESK, json!({"place": "Hall"}));
        bed.meet(PHONE, DESK);
        bed.edit(PHONE, roster, json!({"set": {"guest/1": {"name": "Ana Ruiz"}}}));
        bed.edit(PHONE, roster, json!({"unset": ["guest/1"]}));
        bed.meet(PHONE, DESK);
        undo(&mut bed, PHONE);
        let record = bed.devices[DESK].local().own_copy(roster).unwrap();
        assert!(!crate::index::is_listed(&record, "guest/1", "Ana Ruiz", true));
        let again = plan(&mut bed, PHONE);
        assert_eq!((again.edits.len(), again.by_hand), (0, vec![]));
    }

    #[test]
    fn a_past_stay_that_a_thief_wrote_over_comes_back() {
        let (mut bed, ana) = (Testbed::new(&[Shelter, Handheld]), json!({"name": "Ana Ruiz", "age": 34}));
        let roster = bed.create(DESK, json!({"guest/1": ana}));
        bed.edit(DESK, roster, json!({"unset": ["guest/1"]}));
        bed.meet(PHONE, DESK);
        bed.edit(PHONE, roster, json!({"set": {"guest/1": {"name": "Zed Quill"}}}));
        bed.meet(PHONE, DESK);
        undo(&mut bed, PHONE);
        let view = bed.read(DESK, roster).unwrap();
        assert_eq!((view.value("guest/1"), &view.left_as["guest/1"]), (None, &vec![ana]));
        assert!(plan(&mut bed, PHONE).edits.is_empty());
    }

    #[test]
    fn an_undo_that_is_cut_short_before_a_check_out_is_finished_by_the_next() {
        let (mut bed, ana) = (Testbed::new(&[Shelter, Handheld]), json!({"name": "Ana Ruiz", "age": 34}));
        let roster = bed.create(DESK, json!({"guest/1": ana}));
        bed.edit(DESK, roster, json!({"unset": ["guest/1"]}));
        bed.meet(PHONE, DESK);
        bed.edit(PHONE, roster, json!({"set": {"guest/1": {"name": "Zed Quill"}, "guest/2": {"name": "Bo Chen"}}}));
        bed.meet(PHONE, DESK);
        for _ in 0..2 {
            for (_, set) in plan(&mut bed, PHONE).edits.into_iter().filter(|(_, edit)| edit.unset.is_empty()) {
                bed.ask(DESK, floodline_api::Request::Edit(roster, set));
            }
        }
        undo(&mut bed, PHONE);
        let view = bed.read(DESK, roster).unwrap();
        assert_eq!((view.guests(), view.left_as.get("guest/1")), (0, Some(&vec![ana])));
        assert!(plan(&mut bed, PHONE).edits.is_empty());
    }

    #[test]
    fn a_check_out_that_is_put_back_keeps_its_time() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let roster = bed.create(DESK, json!({"guest/1": {"name": "Ana Ruiz"}}));
        bed.edit(DESK, roster, json!({"unset": ["guest/1"]}));
        let before = bed.read(DESK, roster).unwrap().departed;
        bed.meet(PHONE, DESK);
        bed.edit(PHONE, roster, json!({"set": {"guest/1": {"name": "Zed Quill"}}}));
        bed.meet(PHONE, DESK);
        undo(&mut bed, PHONE);
        assert_eq!(bed.read(DESK, roster).unwrap().departed, before);
    }
}
