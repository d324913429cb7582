//! What a roster keeps of a guest who has been checked out.
//!
//! A check-out unsets the guest's field, and a record keeps no value that has been replaced. But a guest who has left
//! must still be found by name, and still be known to be a child. So the merge keeps, in a note, each value of a guest
//! that only unsets have replaced. The notes depend on which updates the record has, and not on their order.
//!
//! A modified program's unset can [claim](crate::claims) values that have yet to come. A note with no value stands for
//! those meanwhile, and later edits pass it on or remove it like any other.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value as JsonValue, json};

use crate::update::name_in;
use crate::{Action, GUEST, Json, Record, Slot, Update, UpdateId};

/// A note is this, and then its parts with a NUL between them: the field, the writer of the value, the update that
/// unset it, and the value.
const DEPARTED: &str = "again\0<";

/// How the names of the notes on this guest begin.
pub fn departed_notes(field: &str) -> String {
    [DEPARTED, field, "\0"].concat()
}

/// The writer, the unset and the value in a note.
fn parts(note: &str) -> Option<[&str; 3]> {
    let mut parts = note.strip_prefix(DEPARTED)?.splitn(4, '\0').skip(1);
    Some([parts.next()?, parts.next()?, parts.next()?])
}

/// The field of the guest that a note is about, if it is such a note.
pub fn departed_guest(note: &str) -> Option<&str> {
    note.get(DEPARTED.len()..DEPARTED.len() + guest_in(note.as_bytes())?.len())
}

/// The same, for a name that has not been decoded.
pub(crate) fn guest_in(note: &[u8]) -> Option<&[u8]> {
    let parts = note.strip_prefix(DEPARTED.as_bytes()).filter(|it| it.last() != Some(&0))?;
    Some(&parts[..parts.iter().position(|&byte| byte == 0)?])
}

/// The writer in the notes that stand for the values which that unset awaits.
fn awaited_by(unset: UpdateId) -> String {
    format!("?{unset}")
}

/// A long value is in its update's body, which is let go once it has been replaced. Its summary has the name, the age
/// and the sex. One from an earlier release has only the name, so the age is given as one that cannot be read, which
/// clients take for a child's.
fn kept(slot: &Slot) -> Option<Json> {
    match slot {
        Slot::Short(json) => Some(json.clone()),
        Slot::Long { name: Some(headline), .. } if headline.parse().is_object() => Some(headline.clone()),
        Slot::Long { name, .. } => Some(Json::new(&json!({ "name": name.as_ref().map(Json::parse), "age": "?" }))),
        Slot::Removed | Slot::Restarted => None,
    }
}

impl Record {
    /// Call it before the values that `update` replaces are dropped.
    pub(crate) fn note_departures(&mut self, update: &Update) {
        for change in update.changes.iter().filter(|change| change.field.starts_with(GUEST) && !change.is_amount()) {
            let (field, prefix) = (&*change.field, departed_notes(&change.field));
            // An update and its stand-ins count as one.
            if change.action != Action::Unset && self.fields_under(&prefix).next().is_none() {
                continue;
            }
            let own = update.twin_id().to_string();
            let named = update.replaces_in(field).into_iter().map(|id| self.twin_id(id).to_string());
            let named: BTreeSet<_> = named.filter(|id| *id != own).collect();
            let notes = self.fields_under(&prefix).filter_map(|(note, _)| parts(note));
            let noted = notes.filter(|[writer, unset, _]| named.contains(*writer) || named.contains(*unset));
            let mut values: Vec<_> = noted.map(|[writer, _, value]| (writer.to_owned(), value.to_owned())).collect();

            if change.action == Action::Unset {
                for value in self.fields.get(field).into_iter().flat_map(|field| &field.values) {
                    let writer = self.twin_id(value.by).to_string();
                    values
                        .extend(kept(&value.slot).filter(|_| named.contains(&writer)).map(|it| (writer, it.0.into())));
                }
                for (writer, value) in values {
                    self.note(format!("{prefix}{writer}\0{own}\0{value}").into());
                }
            } else {
                // The guest has been corrected, or is back, or the field is now somebody else's.
                values.iter().for_each(|(writer, _)| self.remove_departures(field, writer));
            }
        }
    }

    /// For an update that claims to replace some that have yet to come, in those fields.
    pub(crate) fn await_departures(&mut self, update: &Update, fields: &[&str]) {
        let unsets = update.changes.iter().filter(|it| it.field.starts_with(GUEST) && it.action == Action::Unset);
        for change in unsets.filter(|it| fields.contains(&&*it.field)) {
            let (prefix, writer) = (departed_notes(&change.field), awaited_by(update.id));
            self.note(format!("{prefix}{writer}\0{}\0", update.twin_id()).into());
        }
    }

    /// The update `id` has just been merged, and the earlier `claimants` replace it in that field. Call it before its
    /// value is dropped.
    pub(crate) fn note_late_departure(&mut self, field: &str, id: UpdateId, claimants: &[UpdateId]) {
        let (notes, own) = (self.departure_notes(field), self.twin_id(id).to_string());
        let standing = self.fields.get(field).into_iter().flat_map(|it| &it.values).filter(|value| value.by == id);
        let standing = standing.filter_map(|value| Some((own.clone(), kept(&value.slot)?.0.into_string())));
        let unset =
            notes.iter().filter(|[_, unset, _]| *unset == own).map(|[by, _, value]| (by.clone(), value.clone()));
        let values = Vec::from_iter(standing.chain(unset));
        let heirs = |&claimant: &UpdateId| notes.iter().filter(move |[writer, ..]| *writer == awaited_by(claimant));
        if claimants.iter().any(|claimant| heirs(claimant).next().is_none()) {
            return values.iter().for_each(|(writer, _)| self.remove_departures(field, writer));
        }
        for [_, unset, _] in claimants.iter().flat_map(heirs) {
            for (writer, value) in &values {
                self.note(format!("{}{writer}\0{unset}\0{value}", departed_notes(field)).into());
            }
        }
    }

    /// All that `claimant` replaces has come.
    pub(crate) fn stop_awaiting_departures(&mut self, field: &str, claimant: UpdateId) {
        self.remove_departures(field, &awaited_by(claimant));
    }

    pub(crate) fn remove_departures(&mut self, field: &str, writer: &str) {
        let prefix = format!("{}{writer}\0", departed_notes(field));
        for note in Vec::from_iter(self.fields_under(&prefix).map(|(note, _)| note.to_owned())) {
            self.fields.remove(&*note);
        }
    }

    fn departure_notes(&self, field: &str) -> Vec<[String; 3]> {
        self.fields_under(&departed_notes(field)).filter_map(|(note, _)| Some(parts(note)?.map(String::from))).collect()
    }

    fn departed_json(&self, field: &str) -> BTreeSet<Json> {
        let prefix = departed_notes(field);
        let values = self.fields_under(&prefix).filter_map(|(note, _)| parts(note)).map(|[.., value]| value);
        values.filter(|value| !value.is_empty()).map(|value| Json(value.into())).collect()
    }

    /// The values that a guest had when they were checked out. There are several if those were in dispute.
    pub fn departed_values(&self, field: &str) -> Vec<JsonValue> {
        self.departed_json(field).iter().map(Json::parse).collect()
    }

    /// Those values, by the updates that set them.
    pub fn departed_check_ins(&self, field: &str) -> BTreeMap<UpdateId, JsonValue> {
        let prefix = departed_notes(field);
        let notes = self.fields_under(&prefix).filter_map(|(note, _)| parts(note));
        notes.filter_map(|[writer, _, value]| Some((writer.parse().ok()?, Json(value.into()).parse()))).collect()
    }

    /// The names in those values.
    pub fn departed_names(&self, field: &str) -> Vec<String> {
        self.departed_json(field).iter().filter_map(|json| name_in(field, json)).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Change, DeviceId, Target, Timestamp, Writer};

    const FIELD: &str = "guest/1";

    fn id(number: usize) -> UpdateId {
        UpdateId { writer: Writer { device: DeviceId(number as u32), incarnation: 0 }, seq: 1 }
    }

    /// Sets the guest to a name, or with none checks them out.
    fn update(number: usize, name: Option<&str>, replaces: Vec<UpdateId>) -> Update {
        let action = name.map_or(Action::Unset, |name| Action::Set(Json::new(&json!({ "name": name }))));
        let changes = vec![Change { field: FIELD.into(), action, absorbed: 0 }];
        Update { id: id(number), at: Timestamp(0), target: Target::Edit(id(99)), changes, replaces, body: None }
    }

    #[test]
    fn a_guest_is_kept_as_they_left_until_the_field_is_used_again() {
        let mut record = Record::default();
        let steps =
            [(Some("Ana"), ""), (Some("Anna"), ""), (None, "Anna"), (None, "Anna"), (Some("Bo"), ""), (None, "Bo")];
        for (number, (name, expected)) in steps.into_iter().enumerate() {
            record.apply(&update(number, name, number.checked_sub(1).map(id).into_iter().collect()));
            assert_eq!(record.departed_names(FIELD).concat(), expected, "after step {number}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 2000, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        /// Each step claims to replace any of the others, as a modified program could.
        #[test]
        fn whatever_edits_claim_to_replace_every_order_keeps_the_same_guests(
            steps in prop::collection::vec((any::<bool>(), any::<u8>(), any::<u8>(), any::<u8>()), 1..7),
        ) {
            let merged = |order: &[usize]| {
                let mut record = Record::default();
                for &number in order {
                    let (is_set, some, others, _) = steps[number];
                    let claimed = (0..8).filter(|it| (some & others) >> it & 1 == 1).map(id).collect();
                    record.apply(&update(number, is_set.then(|| number.to_string()).as_deref(), claimed));
                }
                record
            };
            let mut order = Vec::from_iter(0..steps.len());
            let first = merged(&order);
            order.sort_by_key(|&number| steps[number].3);
            prop_assert_eq!(merged(&order), first);
        }

        /// Each step replaces the values that stand after some of the earlier steps.
        #[test]
        fn every_causal_order_keeps_the_same_guests(
            steps in prop::collection::vec((any::<bool>(), any::<u8>(), any::<u8>()), 1..8),
        ) {
            let (mut updates, mut pasts) = (Vec::<Update>::new(), Vec::<BTreeSet<usize>>::new());
            let merged = |updates: &[Update], order: &mut dyn Iterator<Item = usize>| {
                let mut record = Record::default();
                order.for_each(|number| record.apply(&updates[number]));
                record
            };
            for (number, &(is_set, had, _)) in steps.iter().enumerate() {
                let picked = (0..number).filter(|earlier| had >> earlier & 1 == 1);
                let past: BTreeSet<_> = picked.flat_map(|it| pasts[it].iter().copied().chain([it])).collect();
                let seen = merged(&updates, &mut past.iter().copied()).fields.remove(FIELD).unwrap_or_default();
                let name = is_set.then(|| number.to_string());
                updates.push(update(number, name.as_deref(), seen.values.iter().map(|value| value.by).collect()));
                pasts.push(past);
            }
            let mut order = Vec::new();
            while let Some(next) = (0..steps.len())
                .filter(|next| !order.contains(next) && pasts[*next].iter().all(|it| order.contains(it)))
                .min_by_key(|&next| steps[next].2)
            {
                order.push(next);
            }
            prop_assert_eq!(merged(&updates, &mut order.into_iter()), merged(&updates, &mut (0..steps.len())));
        }
    }
}
