//! Writing an update again, by a person's ruling, so that its amounts count once even if the original turns up.
//!
//! The new update, a *stand-in*, is an ordinary one with marker fields that name the original. It does not add the
//! original's amounts. Each is the value of a marker instead, and counts only while the record lacks the original.
//! That depends only on which updates the record has, so any order of arrival gives the same count.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use serde_json::{Value as JsonValue, json};

use crate::{Action, Field, Record, Slot, Timestamp, Update, UpdateId};

/// The marker `again/ID` has the original's time, and each `again/ID/N` has one of its amounts or stocktakes.
pub const AGAIN: &str = "again/";

/// What a stand-in must say of the update that it stands for.
pub struct Original {
    pub id: UpdateId,
    pub at: Timestamp,
    /// In the order of their fields.
    pub amounts: Vec<(Box<str>, i64)>,
    /// For each field that it sets, the sum of the amounts that its writer had seen.
    pub absorbed: Vec<(Box<str>, i64)>,
}

impl Original {
    pub fn of(update: &Update) -> Self {
        let (mut amounts, mut absorbed) = (Vec::new(), Vec::new());
        for change in &update.changes {
            match &change.action {
                Action::Add(amount) => amounts.push((change.field.clone(), *amount)),
                Action::Set(json) if json.as_integer().is_some() && !update.is_create() => {
                    absorbed.push((change.field.clone(), change.absorbed));
                }
                _ => {}
            }
        }
        Self { id: update.id, at: update.at, amounts, absorbed }
    }

    /// The fields that a stand-in sets besides the original's values, and in place of its amounts.
    pub fn markers(&self) -> BTreeMap<String, JsonValue> {
        let amounts = self.amounts.iter().map(|(field, amount)| json!({"field": field, "add": amount}));
        let absorbed = self.absorbed.iter().map(|(field, sum)| json!({"field": field, "absorbed": sum}));
        let numbered = amounts.chain(absorbed).enumerate().map(|(n, it)| (format!("{AGAIN}{}/{n}", self.id), it));
        numbered.chain([(format!("{AGAIN}{}", self.id), json!({"at": self.at.0}))]).collect()
    }
}

/// Makes a stand-in mean what its original did: old news stays old, and a stocktake absorbs no amount that came later.
pub(crate) fn restate(update: &mut Update) {
    let markers = update.changes.iter().filter_map(|change| match &change.action {
        Action::Set(json) if change.field.starts_with(AGAIN) => Some(json.parse()),
        _ => None,
    });
    for marker in markers.collect::<Vec<_>>() {
        if let Some(at) = marker["at"].as_i64() {
            update.at = update.at.min(Timestamp(at));
        }
        let stocktake = update.changes.iter_mut().find(|change| marker["field"].as_str() == Some(&change.field));
        // If the field has no amounts now, any that the original had absorbed are among what was lost.
        if let (Some(change), Some(sum)) = (stocktake.filter(|it| it.absorbed != 0), marker["absorbed"].as_i64()) {
            change.absorbed = sum;
        }
    }
}

fn original_in(field: &str) -> Option<UpdateId> {
    field.strip_prefix(AGAIN)?.split('/').next()?.parse().ok()
}

fn amount_in(marker: &Field) -> Option<(String, i64)> {
    let Slot::Short(json) = &marker.values.first()?.slot else { return None };
    let value = json.parse();
    Some((value.get("field")?.as_str()?.into(), value.get("add")?.as_i64()?))
}

impl Update {
    /// The updates that this one is a stand-in for. One may be named several times.
    pub fn stands_for(&self) -> impl Iterator<Item = UpdateId> + '_ {
        self.changes.iter().filter_map(|change| original_in(&change.field))
    }
}

impl Record {
    fn markers(&self) -> impl Iterator<Item = (UpdateId, &Field)> {
        let from = self.fields.range::<str, _>((Bound::Included(AGAIN), Bound::Unbounded));
        from.take_while(|(name, _)| name.starts_with(AGAIN)).filter_map(|(name, it)| Some((original_in(name)?, it)))
    }

    /// The update that `id` is a stand-in for, or else itself.
    pub fn original(&self, id: UpdateId) -> UpdateId {
        let mut markers = self.markers();
        markers
            .find(|(_, marker)| marker.values.iter().any(|value| value.by == id))
            .map_or(id, |(original, _)| original)
    }

    /// Whether some stand-in has that update's amounts.
    pub fn has_amounts_of(&self, original: UpdateId) -> bool {
        self.markers().any(|(marked, marker)| marked == original && amount_in(marker).is_some())
    }

    /// The originals whose markers may count differently once this update is applied.
    pub(crate) fn originals_affected_by(&self, update: &Update) -> BTreeSet<UpdateId> {
        let itself = self.markers().map(|(original, _)| original).find(|&original| original == update.id);
        update.stands_for().chain(itself).collect()
    }

    /// Adds `sign` times the amounts in those originals' markers.
    pub(crate) fn count_markers(&mut self, originals: &BTreeSet<UpdateId>, sign: i64) {
        if originals.is_empty() {
            return;
        }
        let due = self.markers().filter(|(original, _)| originals.contains(original));
        for (name, amount) in due.filter_map(|(_, marker)| amount_in(marker)).collect::<Vec<_>>() {
            let field = self.fields.entry(name.as_str().into()).or_default();
            field.added = field.added.wrapping_add(amount.wrapping_mul(sign));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DeviceId, Draft, Kind, Target, Writer};

    fn update(device: u32, target: Target, draft: Draft) -> Update {
        let id = UpdateId { writer: Writer { device: DeviceId(device), incarnation: 0 }, seq: 1 };
        draft.into_update(id, Timestamp(0), target, &Record::default()).unwrap().0
    }

    #[test]
    fn an_amount_and_its_stand_ins_count_once_in_any_order() {
        let set = [("quantity".into(), json!(100))].into();
        let create = update(1, Target::Create { kind: Kind::Supply, about: None }, Draft { set, ..Draft::default() });
        let edit = Target::Edit(create.id);
        let original = update(2, edit, Draft { add: [("quantity".into(), -30)].into(), ..Draft::default() });
        let stand_in =
            |device| update(device, edit, Draft { set: Original::of(&original).markers(), ..Draft::default() });
        let updates = [original.clone(), stand_in(3), stand_in(4)];
        let merged = [[0, 1, 2], [1, 0, 2], [2, 1, 0]].map(|order| {
            let mut record = Record::default();
            record.apply(&create);
            for at in order {
                record.apply(&updates[at]);
                assert_eq!(record.fields["quantity"].added, -30, "in the order {order:?}");
            }
            record
        });
        assert!(merged.iter().all(|record| *record == merged[0]));
        assert_eq!(merged[0].original(updates[1].id), original.id);
    }

    #[test]
    fn a_stand_in_keeps_its_originals_time_and_absorbs_no_later_amount() {
        let edit = Target::Edit(UpdateId::default());
        let recount = Draft { set: [("quantity".into(), json!(80))].into(), ..Draft::default() };
        let original = update(1, edit, recount.clone());
        let mut record = Record::default();
        record.apply(&update(2, edit, Draft { add: [("quantity".into(), -30)].into(), ..Draft::default() }));

        let again =
            Draft { set: recount.set.into_iter().chain(Original::of(&original).markers()).collect(), ..recount };
        let (stand_in, _) =
            again.into_update(UpdateId { seq: 2, ..original.id }, Timestamp(900), edit, &record).unwrap();
        record.apply(&stand_in);
        let count = &record.fields["quantity"];
        assert_eq!((count.count(&count.values[0]), stand_in.at), (Some(50), original.at));
    }
}
