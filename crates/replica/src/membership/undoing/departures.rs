//! Emptying a guest's field of void values.
//!
//! A roster takes an unset for a check-out, and keeps the value that it replaced as a past stay. So a set must replace the
//! void values first, with the details that the roster is to keep.

use floodline_api::Edit;
use floodline_record::{Record, Value};
use serde_json::{Value as JsonValue, json};

use super::FieldPlan;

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
        // With no name at all, a search would list the stay under every name that the field has had.
        details.push(json!({"name": ""}));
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
}
