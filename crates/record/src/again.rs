//! Writing an update again, by a person's ruling, so that its amounts count once even if the original turns up.
//!
//! The new update, a *stand-in*, is an ordinary one with marker fields that name the original. It does not add the
//! original's amounts. Each is the value of a marker instead, and counts only while the record lacks the original.
//!
//! An original and its stand-ins are *twins*. Their values in a field stand or fall together: an edit that replaces one
//! replaces them all, including those that arrive after it.
//!
//! A record keeps no history, so from its first stand-in on it keeps *notes* of whether the original has arrived, and
//! of which fields the stand-ins wrote. A note is an empty field whose name no write can have.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use serde_json::{Value as JsonValue, json};

use crate::{Action, BadWrite, Field, Json, Record, RecordId, Slot, Timestamp, Update, UpdateId};

/// The marker `again/ID` has the original's time, and each `again/ID/N` has one of its amounts or stocktakes.
pub const AGAIN: &str = "again/";
const NOTE: &str = "again\0";
/// Set in the marker `again/ID` if the writer's copy gave reason to think that a record may be unable to tell whether it
/// has the original. Such a stand-in is nobody's twin, since replicas could disagree on whether its values stand.
const UNSURE: &str = "unsure";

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
                _ if change.absorbed != 0 => absorbed.push((change.field.clone(), change.absorbed)),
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

/// Makes a stand-in mean what its original did: old news stays old, and a stocktake absorbs the same amounts.
/// Refuses one that would give a wrong count in `current`, the record as its writer sees it.
pub(crate) fn restate(update: &mut Update, current: &Record) -> Result<(), BadWrite> {
    let markers = update.changes.iter().filter_map(|change| match &change.action {
        Action::Set(json) if original_in(&change.field).is_some() => Some(json.parse()),
        _ => None,
    });
    for marker in markers.collect::<Vec<_>>() {
        if let Some(at) = marker["at"].as_i64() {
            update.at = update.at.min(Timestamp(at));
        }
        let Some(field) = marker["field"].as_str() else { continue };
        if marker["add"].is_i64() && current.last_edits().is_none() {
            return Err(BadWrite::MayCountTwice(field.into()));
        }
        let stocktake = update.changes.iter_mut().find(|change| *change.field == *field);
        if let (Some(change), Some(sum)) = (stocktake, marker["absorbed"].as_i64()) {
            // Sums do not tell amounts that are missing here from amounts that came after the stocktake.
            if sum != 0 && sum != change.absorbed {
                return Err(BadWrite::OtherAmounts(field.into()));
            }
            change.absorbed = sum;
        }
    }
    let record = update.record();
    for change in &mut update.changes {
        if let (Some(original), Action::Set(json)) = (flagged_by(&change.field), &mut change.action)
            && current.may_lose_track_of(record, original)
            && let JsonValue::Object(mut marker) = json.parse()
        {
            marker.insert(UNSURE.into(), true.into());
            *json = Json::new(&marker.into());
        }
    }
    Ok(())
}

/// Whether a record's field is one of its own notes, which no client is shown.
pub fn is_note(field: &str) -> bool {
    field.starts_with(NOTE)
}

fn arrival_note(original: UpdateId) -> Box<str> {
    format!("{NOTE}{original}").into()
}

fn field_note(original: UpdateId, field: &str) -> Box<str> {
    format!("{NOTE}{original}/{field}").into()
}

fn is_sure(marker: &Json) -> bool {
    marker.parse()[UNSURE].is_null()
}

/// The original, if this is the marker `again/ID` itself.
fn flagged_by(field: &str) -> Option<UpdateId> {
    field.strip_prefix(AGAIN)?.parse().ok()
}

pub(crate) fn is_marker(field: &str) -> bool {
    original_in(field).is_some()
}

/// The original that a field names, if the field is a marker.
pub fn original_in(field: &str) -> Option<UpdateId> {
    field.strip_prefix(AGAIN)?.split('/').next()?.parse().ok()
}

fn amount_in(marker: &Field) -> Option<(String, i64)> {
    let Slot::Short(json) = &marker.values.first()?.slot else { return None };
    parse_amount(json)
}

fn parse_amount(json: &Json) -> Option<(String, i64)> {
    let value = json.parse();
    Some((value.get("field")?.as_str()?.into(), value.get("add")?.as_i64()?))
}

impl Update {
    /// The updates that this one is a stand-in for. One may be named several times.
    pub fn stands_for(&self) -> impl Iterator<Item = UpdateId> + '_ {
        self.changes.iter().filter_map(|change| original_in(&change.field))
    }

    /// The amounts in its markers, each with its field.
    pub fn amounts_written_again(&self) -> impl Iterator<Item = (String, i64)> + '_ {
        self.changes.iter().filter_map(|change| match &change.action {
            Action::Set(json) if is_marker(&change.field) => parse_amount(json),
            _ => None,
        })
    }

    /// The fields that a stand-in for this update sets besides its values, and in place of its amounts.
    /// If it is a stand-in itself, the new one has its markers already, and is a twin of the first original.
    pub fn markers(&self) -> BTreeMap<String, JsonValue> {
        if self.changes.iter().any(|change| flagged_by(&change.field).is_some()) {
            return [(format!("{AGAIN}{}/via", self.id), true.into())].into();
        }
        Original::of(self).markers()
    }

    /// The id that it shares with its twins, which is the original's.
    pub(crate) fn twin_id(&self) -> UpdateId {
        let original = self.changes.iter().find_map(|change| match &change.action {
            Action::Set(json) => flagged_by(&change.field).filter(|_| is_sure(json)),
            _ => None,
        });
        original.unwrap_or(self.id)
    }

    fn rewritten_fields(&self) -> impl Iterator<Item = &str> {
        let rewrites = self.changes.iter().filter(|change| !matches!(change.action, Action::Add(_)));
        rewrites.map(|change| &*change.field).filter(|field| !is_marker(field))
    }
}

impl Record {
    fn marker_fields(&self) -> impl Iterator<Item = (&str, &Field)> {
        let from = self.fields.range::<str, _>((Bound::Included(AGAIN), Bound::Unbounded));
        from.take_while(|(name, _)| name.starts_with(AGAIN)).map(|(name, field)| (&**name, field))
    }

    fn markers(&self) -> impl Iterator<Item = (UpdateId, &Field)> {
        self.marker_fields().filter_map(|(name, field)| Some((original_in(name)?, field)))
    }

    /// The originals that an update in the record has flagged, each with the value of its marker.
    fn flags_of(&self, id: UpdateId) -> impl Iterator<Item = (UpdateId, &Slot)> {
        self.marker_fields().filter_map(move |(name, marker)| {
            let value = marker.values.iter().find(|value| value.by == id)?;
            Some((flagged_by(name)?, &value.slot))
        })
    }

    /// The update that `id` is a stand-in for, or else itself.
    pub fn original(&self, id: UpdateId) -> UpdateId {
        self.flags_of(id).next().map_or(id, |(original, _)| original)
    }

    /// As `Update::twin_id`, for an update that is in the record.
    pub(crate) fn twin_id(&self, id: UpdateId) -> UpdateId {
        let sure = self.flags_of(id).find(|(_, slot)| matches!(slot, Slot::Short(json) if is_sure(json)));
        sure.map_or(id, |(original, _)| original)
    }

    /// Whether some stand-in has that update's amounts.
    pub fn has_amounts_of(&self, original: UpdateId) -> bool {
        self.markers().any(|(marked, marker)| marked == original && amount_in(marker).is_some())
    }

    /// Whether it names no editors, or has later edits from the original's device that do not follow the original.
    fn may_lose_track_of(&self, id: RecordId, original: UpdateId) -> bool {
        let is_later = |last: &UpdateId| last.writer.device == original.writer.device && last.seq >= original.seq;
        self.includes(id, original) != Some(true) && self.last_edits().is_none_or(|lasts| lasts.iter().any(is_later))
    }

    /// The originals whose markers may count differently once this update is applied.
    pub(crate) fn originals_affected_by(&self, update: &Update) -> BTreeSet<UpdateId> {
        let itself = self.markers().map(|(original, _)| original).find(|&original| original == update.id);
        update.stands_for().chain(itself).collect()
    }

    /// Applies an update that is a stand-in, or that has one here. `originals` are those that it affects.
    pub(crate) fn apply_twin(&mut self, update: &Update, originals: &BTreeSet<UpdateId>) {
        let twin_id = update.twin_id();
        for &original in originals {
            if self.markers().any(|(marked, _)| marked == original) {
                continue;
            }
            match self.includes(update.record(), original) {
                Some(true) => self.note_arrival(original),
                // The record names only later runs of the original's device, and a device's edits follow its earlier ones.
                None if twin_id == original && self.last_edits().is_some() => self.note(arrival_note(original)),
                _ => {}
            }
        }
        let replaced: Vec<_> = update.rewritten_fields().filter(|field| self.has_replaced(twin_id, field)).collect();
        self.count_markers(originals, -1);
        self.merge(update);
        for name in replaced {
            // Only a false marker could leave a field with no value, and so with no sign of who had emptied it.
            if let Some(field) = self.fields.get_mut(name).filter(|field| field.values.len() > 1) {
                field.values.retain(|value| value.by != update.id);
            }
        }
        if twin_id != update.id {
            update.rewritten_fields().for_each(|field| self.note(field_note(twin_id, field)));
        }
        if originals.contains(&update.id) {
            self.note_arrival(update.id);
        }
        self.count_markers(originals, 1);
    }

    fn note(&mut self, name: Box<str>) {
        self.fields.entry(name).or_default();
    }

    /// The original's values may go without any edit having named it, so the record has to name it.
    fn note_arrival(&mut self, original: UpdateId) {
        self.note(arrival_note(original));
        self.note_valueless(original);
    }

    fn has_arrived(&self, original: UpdateId) -> bool {
        self.fields.contains_key(&arrival_note(original))
    }

    /// Whether one of those twins has written the field, and an edit has since replaced its value.
    fn has_replaced(&self, twin_id: UpdateId, name: &str) -> bool {
        let was_written = self.has_arrived(twin_id) || self.fields.contains_key(&field_note(twin_id, name));
        let is_gone = |field: &Field| field.values.iter().all(|value| self.twin_id(value.by) != twin_id);
        was_written && self.fields.get(name).is_some_and(|field| !field.values.is_empty() && is_gone(field))
    }

    /// Adds `sign` times the amounts in the markers of those originals that have not arrived.
    fn count_markers(&mut self, originals: &BTreeSet<UpdateId>, sign: i64) {
        let due = self.markers().filter(|(original, _)| originals.contains(original) && !self.has_arrived(*original));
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

    /// A hand-out of 10 in one run of device 2.
    fn hand_out_in_run(run: u32) -> Update {
        let draft = Draft { add: [("quantity".into(), -10)].into(), ..Draft::default() };
        let id = UpdateId { writer: Writer { device: DeviceId(2), incarnation: run }, seq: run };
        Update { id, ..update(2, Target::Edit(UpdateId::default()), draft) }
    }

    fn stand_in(original: &Update, current: &Record) -> Result<Update, BadWrite> {
        let id = UpdateId { writer: Writer { device: DeviceId(5000), incarnation: 0 }, ..original.id };
        let draft = Draft { set: original.markers(), ..Draft::default() };
        Ok(draft.into_update(id, Timestamp(0), original.target, current)?.0)
    }

    fn merged<'a>(updates: impl IntoIterator<Item = &'a Update>) -> Record {
        let mut record = Record::default();
        updates.into_iter().for_each(|update| record.apply(update));
        record
    }

    #[test]
    fn amounts_from_many_runs_of_a_device_count_once_in_every_causal_order() {
        let originals: Vec<_> = (1..=7).map(hand_out_in_run).collect();
        let stand_ins: Vec<_> = originals.iter().map(|it| stand_in(it, &Record::default()).unwrap()).collect();
        // Each bit says whether the next to arrive is an original or a stand-in.
        for order in (0..1_u32 << 14).filter(|order| order.count_ones() == 7) {
            let (mut record, mut had) = (Record::default(), [0, 0]);
            for which in (0..14).map(|bit| (order >> bit & 1) as usize) {
                record.apply(&[&originals, &stand_ins][which][had[which]]);
                had[which] += 1;
                assert_eq!(record.fields["quantity"].added, -10 * had[0].max(had[1]) as i64, "in order {order:b}");
            }
        }
    }

    #[test]
    fn a_stranded_amount_counts_once_though_its_device_has_gone_on_without_it() {
        let (original, later) = (hand_out_in_run(1), Vec::from_iter((2..=6).map(hand_out_in_run)));
        let mut record = merged(&later);
        for update in [stand_in(&original, &merged(&later[..1])).unwrap(), original] {
            record.apply(&update);
            assert_eq!(record.fields["quantity"].added, -60);
        }
    }

    #[test]
    fn a_false_marker_cannot_remove_a_value_without_leaving_its_own() {
        let status = |text: &str| Draft { set: [("status".into(), json!(text))].into(), ..Draft::default() };
        let (unrelated, mut forged) = (hand_out_in_run(1), status("dead"));
        let mut record = merged([&unrelated, &update(1, unrelated.target, status("alive"))]);
        forged.set.extend(unrelated.markers());
        let id = UpdateId { seq: 1, ..UpdateId::default() };
        record.apply(&forged.into_update(id, Timestamp(0), unrelated.target, &record).unwrap().0);
        assert_eq!(Vec::from_iter(record.fields["status"].values.iter().map(|value| value.by)), [id]);
    }

    #[test]
    fn an_amount_is_not_written_again_in_a_record_that_names_no_editors() {
        let record = Record { editors: None, ..merged([&hand_out_in_run(1)]) };
        assert_eq!(stand_in(&hand_out_in_run(2), &record), Err(BadWrite::MayCountTwice("quantity".into())));
    }

    #[test]
    #[should_panic(expected = "the record takes the later runs to follow the original")]
    fn known_bug_a_stand_in_is_not_counted_after_four_runs_that_do_not_follow_its_original() {
        let mut record = merged(&Vec::from_iter((2..=5).map(hand_out_in_run)));
        record.apply(&stand_in(&hand_out_in_run(1), &Record::default()).unwrap());
        assert_eq!(record.fields["quantity"].added, -50, "the record takes the later runs to follow the original");
    }

    #[test]
    #[should_panic(expected = "the amount has counted twice")]
    fn known_bug_a_stand_in_counts_beside_an_original_that_four_later_runs_have_hidden() {
        let (original, later) = (hand_out_in_run(1), Vec::from_iter((2..=5).map(hand_out_in_run)));
        // The ruling device has seen the original's device go on without it.
        let again = stand_in(&original, &merged(&later[..1])).unwrap();
        let added = |record: Record| record.fields["quantity"].added;
        assert_eq!(added(merged([&later[0], &again, &original].into_iter().chain(&later[1..]))), -50);
        let stand_in_last = merged([&original].into_iter().chain(&later).chain([&again]));
        assert_eq!(added(stand_in_last), -50, "the amount has counted twice");
    }

    /// A device refuses such an edit from a client, so it takes a modified program to sign one.
    #[test]
    #[should_panic(expected = "the same updates give different values")]
    fn known_bug_a_false_marker_makes_replicas_differ() {
        let place = |text: &str| Draft { set: [("place".into(), json!(text))].into(), ..Draft::default() };
        let (unrelated, mut forged) = (hand_out_in_run(1), place("Weir"));
        forged.set.extend(Original { amounts: Vec::new(), ..Original::of(&unrelated) }.markers());
        let (honest, forged) = (update(1, unrelated.target, place("Hall")), update(3, unrelated.target, forged));
        let (one, other) = (merged([&unrelated, &honest, &forged]), merged([&unrelated, &forged, &honest]));
        assert_eq!(one.version, other.version);
        assert_eq!(one.fields["place"], other.fields["place"], "the same updates give different values");
    }

    #[test]
    #[should_panic(expected = "the stocktake has absorbed an amount that came after it")]
    fn known_bug_a_later_amount_that_equals_a_missing_one_passes_for_it() {
        let (missing, later) = (hand_out_in_run(1), hand_out_in_run(2));
        let mut draft = Draft { set: [("quantity".into(), json!(80))].into(), ..Draft::default() };
        let id = UpdateId { seq: 1, ..UpdateId::default() };
        let (original, _) = draft.clone().into_update(id, Timestamp(0), later.target, &merged([&missing])).unwrap();
        draft.set.extend(original.markers());
        let again = draft.into_update(UpdateId { seq: 2, ..id }, Timestamp(0), later.target, &merged([&later]));
        let count = &merged([&later, &again.unwrap().0]).fields["quantity"];
        assert_eq!(count.count(&count.values[0]), Some(70), "the stocktake has absorbed an amount that came after it");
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

    fn hand_out(amount: i64) -> Draft {
        Draft { add: [("quantity".into(), -amount)].into(), ..Draft::default() }
    }

    #[test]
    fn a_stand_in_that_comes_many_restarts_after_its_original_does_not_count_again() {
        let (edit, mut record) = (Target::Edit(UpdateId::default()), Record::default());
        let original = update(1, edit, hand_out(30));
        record.apply(&original);
        for run in 1..=4 {
            let id = UpdateId { writer: Writer { incarnation: run, ..original.id.writer }, seq: 1 + run };
            record.apply(&Update { id, ..update(1, edit, hand_out(1)) });
        }
        record.apply(&update(2, edit, Draft { set: Original::of(&original).markers(), ..Draft::default() }));
        assert_eq!(record.fields["quantity"].added, -34, "the record has forgotten that it has the original");
    }

    #[test]
    fn a_recount_that_absorbed_a_lost_amount_is_not_written_again() {
        let (edit, mut record) = (Target::Edit(UpdateId::default()), Record::default());
        record.apply(&update(1, edit, hand_out(5)));
        let (mut with_lost, id) = (record.clone(), update(3, edit, hand_out(1)).id);
        with_lost.apply(&update(2, edit, hand_out(10)));
        let mut recount = Draft { set: [("quantity".into(), json!(80))].into(), ..Draft::default() };
        let (original, _) = recount.clone().into_update(id, Timestamp(0), edit, &with_lost).unwrap();

        recount.set.extend(Original::of(&original).markers());
        let again = recount.into_update(UpdateId { seq: 2, ..id }, Timestamp(0), edit, &record);
        assert_eq!(again, Err(crate::BadWrite::OtherAmounts("quantity".into())));
    }

    #[test]
    #[should_panic(expected = "it cannot tell which edits it has")]
    fn known_bug_a_record_with_over_a_thousand_editors_cannot_name_them() {
        let (edit, mut record) = (Target::Edit(UpdateId::default()), Record::default());
        (0..1025).for_each(|device| record.apply(&update(device, edit, hand_out(1))));
        assert!(record.last_edits().is_some(), "it cannot tell which edits it has");
    }
}
