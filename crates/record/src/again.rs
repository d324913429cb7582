//! Writing an update again, by a person's ruling, so that its amounts count once even if the original turns up.
//!
//! The new update, a *stand-in*, is an ordinary one with marker fields that name the original. It does not add the
//! original's amounts. Each is the value of a marker instead, and counts only while the record lacks the original.
//!
//! A stand-in for a create is an edit to the record that the create names, and its marker has the record's kind. So
//! there is one record, however many devices write it again. `twins` has the rules by which they merge.

mod sums;
mod superseded;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value as JsonValue, json};

pub use self::sums::{EditRange, LostSum, TurnedUp};
pub use self::superseded::Superseded;
use crate::merge::tag;
use crate::update::is_field_name;
use crate::{
    About, Action, BadWrite, Change, Json, Kind, Origin, Record, RecordId, Target, Timestamp, Update, UpdateId,
};

/// The marker `again/ID` has the original's time, and each `again/ID/N` has one of its amounts or stocktakes.
pub const AGAIN: &str = "again/";
/// Set in the marker `again/ID` if the writer's copy gave reason to think that a record may be unable to tell whether it
/// has the original. A record that cannot tell, and gets no advice, then takes the original to be missing.
const DOUBTFUL: &str = "doubtful";
/// What an earlier release wrote in its place. That release did not treat such a stand-in's values as twins of the
/// original's, and its stored records lack the notes for that, so every replica must go on as it did.
const UNSURE: &str = "unsure";

/// Ends the name of a *late marker*, which says that an earlier update is the stand-in. The first release set no markers.
const LATE: &str = "/as";

/// What the marker of a stand-in for a create says besides.
#[derive(Serialize, Deserialize)]
struct Founding {
    kind: Kind,
    #[serde(skip_serializing_if = "Option::is_none")]
    about: Option<About>,
}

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
            if sum != 0 && sum != change.absorbed {
                return Err(BadWrite::OtherAmounts(field.into()));
            }
            change.absorbed = sum;
        }
    }
    let (record, is_founding) = (update.record(), update.origin().is_some());
    for change in &mut update.changes {
        if is_founding {
            // A create comes before every amount.
            change.absorbed = 0;
        }
        if let (Some(original), Action::Set(json)) = (flagged_by(&change.field), &mut change.action)
            && current.may_lose_track_of(record, original)
            && let JsonValue::Object(mut marker) = json.parse()
        {
            marker.insert(DOUBTFUL.into(), true.into());
            *json = Json::new(&marker.into());
        }
    }
    Ok(())
}

/// Makes the fields of a stand-in for the create `original` say what that did of the record. It is written as an edit.
pub fn add_origin(fields: &mut BTreeMap<String, JsonValue>, original: RecordId, kind: Kind, about: Option<About>) {
    if let Some((_, marker)) = fields.iter_mut().find(|(name, _)| original_in(name) == Some(original)) {
        let mut founding = json!(Founding { kind, about });
        marker.as_object().into_iter().flatten().for_each(|(key, value)| founding[key] = value.clone());
        *marker = founding;
    }
}

/// The only field of an edit that says that `stand_in`, which has no markers, was written in place of `original`.
/// It changes nothing else in its record.
pub fn late_marker(original: &Update, stand_in: UpdateId) -> (String, JsonValue) {
    (format!("{AGAIN}{}{LATE}", original.id), json!({"at": original.at.0, "as": stand_in.to_string()}))
}

pub fn is_late_marker(field: &str) -> bool {
    is_marker(field) && field.ends_with(LATE)
}

pub(crate) fn origin_in(marker: &Json, at: Timestamp) -> Option<Origin> {
    let Founding { kind, about } = Founding::deserialize(marker.parse()).ok()?;
    Some(Origin { kind, about, at })
}

pub(crate) fn is_unsure(stand_in: &Update) -> bool {
    let mut flags = stand_in.changes.iter().filter(|change| flagged_by(&change.field).is_some());
    flags.any(
        |flag| matches!(&flag.action, Action::Set(json) if !json.parse()[DOUBTFUL].is_null() || stands_apart(json)),
    )
}

/// Whether the values of the stand-in with this marker are nobody's twins.
pub(crate) fn stands_apart(marker: &Json) -> bool {
    !marker.parse()[UNSURE].is_null()
}

/// The original, if this is the marker `again/ID` itself.
pub(crate) fn flagged_by(field: &str) -> Option<UpdateId> {
    field.strip_prefix(AGAIN)?.parse().ok()
}

pub(crate) fn is_marker(field: &str) -> bool {
    original_in(field).is_some()
}

/// The original that a field names, if the field is a marker.
pub fn original_in(field: &str) -> Option<UpdateId> {
    field.strip_prefix(AGAIN)?.split('/').next()?.parse().ok()
}

pub(crate) fn parse_amount(json: &Json) -> Option<(String, i64)> {
    let value = json.parse();
    Some((value.get("field")?.as_str().filter(|field| is_field_name(field))?.into(), value.get("add")?.as_i64()?))
}

impl Update {
    /// The updates that this one is a stand-in for. One may be named several times.
    pub fn stands_for(&self) -> impl Iterator<Item = UpdateId> + '_ {
        self.changes.iter().filter_map(|change| original_in(&change.field))
    }

    /// The stand-in for one of those: this update, unless it has a late marker that names one by the original's device.
    pub fn stand_in_for(&self, original: UpdateId) -> UpdateId {
        let late = self.changes.iter().find(|it| is_late_marker(&it.field) && original_in(&it.field) == Some(original));
        let named = late.and_then(|marker| match &marker.action {
            Action::Set(json) => json.parse()["as"].as_str()?.parse::<UpdateId>().ok(),
            _ => None,
        });
        named.filter(|named| named.writer.device == original.writer.device).unwrap_or(self.id)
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

    /// Makes the values of a stand-in absorb the same amounts as those of its `original`. Markers say that only of counts.
    pub fn absorb_as(&mut self, original: &Update) {
        for change in self.changes.iter_mut().filter(|change| !change.is_amount()) {
            let same = original.changes.iter().find(|it| it.field == change.field && !it.is_amount());
            change.absorbed = same.map_or(change.absorbed, |same| same.absorbed);
        }
    }

    /// What it says of its record, if it is a create or a stand-in for one.
    pub fn origin(&self) -> Option<Origin> {
        match self.target {
            Target::Create { kind, about } => Some(Origin { kind, about, at: self.at }),
            Target::Edit(record) => self.changes.iter().find_map(|change| match &change.action {
                Action::Set(json) if original_in(&change.field) == Some(record) => origin_in(json, self.at),
                _ => None,
            }),
        }
    }
}

impl Record {
    /// Refuses to write a stocktake again if this copy has amounts that could pass for those that it absorbed. Equal
    /// sums do not show that they are the same amounts. `had` says whether the original's writer certainly had an
    /// update, and `may_have_had` whether it may have had that one or an earlier edit by the same writer.
    pub fn check_amounts_absorbed_by(
        &self,
        original: &Update,
        had: impl Fn(UpdateId) -> bool,
        may_have_had: impl Fn(UpdateId) -> bool,
    ) -> Result<(), BadWrite> {
        let had = |id| [id, self.original(id)].iter().any(|&it| it == original.record() || had(it));
        let may_have_had = |&id: &UpdateId| may_have_had(id) || may_have_had(self.original(id));
        let has_only_earlier = self.newest().is_some_and(|mut newest| newest.all(had));
        let has_only_later = self.last_edits().is_some_and(|edits| !edits.iter().any(may_have_had));
        let rewrites = original.changes.iter().filter(|it| !original.is_create() && !it.is_amount());
        for change in rewrites {
            let (added, sum) = (self.fields.get(&change.field).map_or(0, |field| field.added), change.absorbed);
            let is_sound = (added == sum && has_only_earlier)
                || (sum == 0 && (has_only_later || !self.may_have_amounts_for(change)));
            if !is_sound {
                return Err(BadWrite::OtherAmounts(change.field.to_string()));
            }
        }
        Ok(())
    }

    /// Whether the field that a change sets or unsets may have had amounts. A record that an earlier release stored has
    /// no note of amounts that cancel out, so a supply's counts are always taken to have had some.
    pub fn may_have_amounts_for(&self, change: &Change) -> bool {
        let is_supply = self.origin.is_none_or(|origin| origin.kind == Kind::Supply);
        let is_count = matches!(&change.action, Action::Set(json) if json.as_integer().is_some());
        !change.is_amount() && (self.has_amounts_in(&change.field) || (is_supply && is_count))
    }

    /// The fields that hold a number, or nothing, and are not known to have had amounts.
    pub fn numbers_with_no_amounts(&self) -> impl Iterator<Item = &str> {
        let may_be_count = |name: &str| !crate::is_note(name) && !name.starts_with(crate::GUEST);
        let numbers = self.fields.iter().filter(move |(name, field)| may_be_count(name) && field.total().is_some());
        numbers.map(|(name, _)| &**name).filter(|name| !self.has_amounts_in(name))
    }

    /// Notes that a field has had amounts, for a record that an earlier release stored without such notes.
    pub fn note_amounts_in(&mut self, name: &str) {
        if self.fields.contains_key(name) {
            self.add(name, 0);
        }
    }

    /// The fields in which an amount of `original` followed a removal that stands here, or a stand-in for one that does.
    /// A marker cannot name a removal, so a stand-in for `original` adds zero to each.
    pub fn counts_restarted_by<'a>(&'a self, original: &'a Update) -> impl Iterator<Item = &'a str> {
        let restarts = original.changes.iter().filter(|change| change.is_amount()).filter(|amount| {
            let is_named = |by| [by, self.original(by)].map(tag).contains(&amount.absorbed);
            let field = self.fields.get(&amount.field).filter(|field| field.removal_tag() != 0);
            field.is_some_and(|field| field.values.iter().any(|value| is_named(value.by)))
        });
        restarts.map(|amount| &*amount.field)
    }

    /// Whether it names no editors, or has later edits from the original's device that do not follow the original.
    fn may_lose_track_of(&self, id: RecordId, original: UpdateId) -> bool {
        let is_later = |last: &UpdateId| last.writer.device == original.writer.device && last.seq >= original.seq;
        self.includes(id, original) != Some(true) && self.last_edits().is_none_or(|lasts| lasts.iter().any(is_later))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DeviceId, Draft, Writer};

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
    fn a_stand_in_is_counted_after_four_runs_that_do_not_follow_its_original() {
        let mut record = merged(&Vec::from_iter((2..=5).map(hand_out_in_run)));
        record.apply(&stand_in(&hand_out_in_run(1), &Record::default()).unwrap().with_advice(false));
        assert_eq!(record.fields["quantity"].added, -50, "the record takes the later runs to follow the original");
    }

    #[test]
    fn a_record_needs_advice_on_a_stand_in_only_after_four_later_runs() {
        let again = stand_in(&hand_out_in_run(1), &Record::default()).unwrap();
        let [three, four] = [4, 5].map(|last| merged(&Vec::from_iter((2..=last).map(hand_out_in_run))));
        assert!(four.needs_advice_on(&again));
        assert!(!three.needs_advice_on(&again) && !four.needs_advice_on(&again.with_advice(false)));
    }

    #[test]
    fn a_record_that_an_earlier_release_stored_with_an_unsure_stand_in_merges_like_a_fresh_one() {
        let (edit, status) = (Target::Edit(UpdateId::default()), |text| [("status".into(), json!(text))].into());
        let original = update(2, edit, Draft { set: status("dead"), ..Draft::default() });
        let mut again = Draft { set: status("dead"), ..Draft::default() };
        again.set.insert(format!("{AGAIN}{}", original.id), json!({"at": 0, UNSURE: true}));
        let again = update(3, edit, again);
        let correction = Update {
            replaces: vec![again.id],
            ..update(4, edit, Draft { set: status("reunited"), ..Draft::default() })
        };

        let mut stored = merged([&again, &correction]);
        stored.fields.retain(|name, _| !crate::is_note(name));
        stored.apply(&original);
        assert_eq!(stored, merged([&original, &again, &correction]));
    }

    #[test]
    fn a_stand_in_does_not_count_beside_an_original_that_four_later_runs_have_hidden() {
        let (original, later) = (hand_out_in_run(1), Vec::from_iter((2..=5).map(hand_out_in_run)));
        // The ruling device has seen the original's device go on without it.
        let again = stand_in(&original, &merged(&later[..1])).unwrap();
        let added = |record: Record| record.fields["quantity"].added;
        assert_eq!(added(merged([&later[0], &again, &original].into_iter().chain(&later[1..]))), -50);
        let again = again.with_advice(true);
        let stand_in_last = merged([&original].into_iter().chain(&later).chain([&again]));
        assert_eq!(added(stand_in_last), -50, "the amount has counted twice");
    }

    /// A device refuses such an edit from a client, so it takes a modified program to sign one.
    #[test]
    fn a_false_marker_has_the_same_effect_in_either_order() {
        let place = |text: &str| Draft { set: [("place".into(), json!(text))].into(), ..Draft::default() };
        let (unrelated, mut forged) = (hand_out_in_run(1), place("Weir"));
        forged.set.extend(Original { amounts: Vec::new(), ..Original::of(&unrelated) }.markers());
        let (honest, forged) = (update(1, unrelated.target, place("Hall")), update(3, unrelated.target, forged));
        let (one, other) = (merged([&unrelated, &honest, &forged]), merged([&unrelated, &forged, &honest]));
        assert_eq!(one.version, other.version);
        assert_eq!(one.fields["place"], other.fields["place"], "the same updates give different values");
    }

    /// Whether a stocktake that was made after the amounts `before` may be written again on those that are `here`.
    fn may_write_stocktake_again(before: &[&Update], here: &[&Update]) -> bool {
        let draft = Draft { set: [("quantity".into(), json!(80))].into(), ..Draft::default() };
        let (id, copy) = (UpdateId { seq: 1, ..UpdateId::default() }, merged(before.iter().copied()));
        let (original, _) = draft.into_update(id, Timestamp(0), here[0].target, &copy).unwrap();
        let had = |id| before.iter().any(|update| update.id == id);
        merged(here.iter().copied()).check_amounts_absorbed_by(&original, had, had).is_ok()
    }

    #[test]
    fn a_later_amount_that_equals_a_missing_one_does_not_pass_for_it() {
        let (first, second) = (hand_out_in_run(1), hand_out_in_run(2));
        assert!(!may_write_stocktake_again(&[&first], &[&second]), "it would absorb an amount that came after it");
        assert!(may_write_stocktake_again(&[&first], &[&first]));
        assert!(may_write_stocktake_again(&[], &[&second]));

        let missing = update(3, first.target, hand_out(-10));
        assert!(!may_write_stocktake_again(&[&first, &missing], &[&first]), "it would count an earlier amount again");
        let noted = Draft { set: [("text".into(), json!("from the depot"))].into(), ..hand_out(10) };
        let (noted, later) = (update(4, first.target, noted), update(5, first.target, hand_out(-10)));
        assert!(!may_write_stocktake_again(&[&noted, &missing], &[&noted]), "an amount can come with a value");
        assert!(!may_write_stocktake_again(&[&first, &missing], &[&first, &later]), "amounts can cancel out here too");
    }

    #[test]
    fn a_stocktake_on_a_roster_is_not_written_again_without_amounts_that_cancelled() {
        let create = Draft { set: [("quantity".into(), json!(100))].into(), ..Draft::default() };
        let create = update(1, Target::Create { kind: Kind::Roster, about: None }, create);
        let [here, missing, later] = [(2, 10), (3, -10), (4, -10)]
            .map(|(device, amount)| update(device, Target::Edit(create.id), hand_out(amount)));
        let may_write = may_write_stocktake_again(&[&here, &missing], &[&here, &create, &later]);
        assert!(!may_write, "the stocktake would absorb none of them");
    }

    #[test]
    fn a_stocktake_on_a_roster_is_not_written_again_without_amounts_that_cancelled_before_the_upgrade() {
        let count = |n| Draft { set: [("quantity".into(), json!(n))].into(), ..Draft::default() };
        let create = update(1, Target::Create { kind: Kind::Roster, about: None }, count(100));
        let [here, missing, concurrent] = [(2, 10), (3, -10), (4, -10)].map(|(device, amount)| {
            let noted = Draft { set: [("text".into(), json!("from the depot"))].into(), ..hand_out(amount) };
            update(device, Target::Edit(create.id), noted)
        });
        // Its writer had `here` and `missing`, so it absorbed a sum of zero.
        let stocktake = update(5, Target::Edit(create.id), count(80));
        let had = |id| id == here.id || id == missing.id;
        let mut stored = merged([&create, &here, &concurrent]);
        assert_eq!(stored.check_amounts_absorbed_by(&stocktake, had, had).ok(), None);
        stored.fields.retain(|name, _| !crate::is_note(name));
        assert_eq!(Vec::from_iter(stored.numbers_with_no_amounts()), ["quantity"]);
        stored.note_amounts_in("quantity");
        let may_write = stored.check_amounts_absorbed_by(&stocktake, had, had).is_ok();
        assert!(!may_write, "the stocktake would absorb none of them");
    }

    #[test]
    fn a_stand_in_for_a_create_that_an_earlier_release_merged_gives_its_record_a_kind() {
        let name = |text| Draft { set: [("name".into(), json!(text))].into(), ..Draft::default() };
        let create = update(1, Target::Create { kind: Kind::Person, about: None }, name("Ana"));
        let mut again = name("Ana");
        again.set.extend(create.markers());
        add_origin(&mut again.set, create.id, Kind::Person, None);
        let fresh = merged([&update(2, Target::Edit(create.id), again)]);
        assert!(fresh.origin.is_some());
        // That release took it for an ordinary edit.
        let mut stored = Record { origin: None, ..fresh };
        stored.apply(&update(3, Target::Edit(create.id), name("Anna")));
        assert!(stored.origin.is_some(), "the record is still partial");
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
