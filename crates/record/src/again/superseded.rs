//! Keeping out the lost values that a restored value had replaced.
//!
//! A phone that restores a value from its merged copy cannot name what that value replaced. It knows only which edits the
//! copy had, and which of them still had values. So its stand-in says that, and in the stand-in's fields the values of
//! all the other edits are dropped, whether they come before or after it, and as originals or as stand-ins.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_json::{Value as JsonValue, json};

use super::AGAIN;
use crate::{Field, Record, RecordId, Slot, Update, UpdateId};

const SUPERSEDES: &str = "again\0>";
/// So many of the longest ids still make a short value.
const IDS_A_MARKER: usize = 7;
/// With these, the largest stand-in is still within the limits of a write.
const MAX_MARKERS: usize = 200;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Marker {
    After(Vec<UpdateId>),
    Beside(Vec<UpdateId>),
}

/// The edits that a copy had, and that had no value left in some of its fields.
#[derive(Default)]
pub struct Superseded {
    /// Each writer's last edit.
    lasts: Vec<UpdateId>,
    /// Those that did have a value there.
    standing: Vec<UpdateId>,
}

fn marker_prefix(original: UpdateId) -> String {
    format!("{AGAIN}{original}/after")
}

/// Followed by an original, a NUL, and a stand-in for it that has markers and has written that field.
fn note_prefix(field: &str) -> String {
    format!("{SUPERSEDES}{field}\0")
}

impl Superseded {
    pub fn last_edits(&self) -> &[UpdateId] {
        &self.lasts
    }

    /// The fields by which a stand-in for `original` says this.
    pub fn markers(&self, original: UpdateId) -> BTreeMap<String, JsonValue> {
        let standing = Vec::from_iter(self.standing.iter().copied().filter(|&id| id != original));
        let after = self.lasts.chunks(IDS_A_MARKER).map(|ids| Marker::After(ids.to_vec()));
        let beside = standing.chunks(IDS_A_MARKER).map(|ids| Marker::Beside(ids.to_vec()));
        // To leave out a last edit is safe, so those come second.
        let markers = beside.filter(|_| !self.lasts.is_empty()).chain(after).take(MAX_MARKERS);
        markers.enumerate().map(|(n, marker)| (format!("{}{n}", marker_prefix(original)), json!(marker))).collect()
    }

    fn parse<'a>(markers: impl Iterator<Item = (&'a str, &'a Field)>, is_wanted: impl Fn(UpdateId) -> bool) -> Self {
        let mut parsed = Self::default();
        for value in markers.flat_map(|(_, marker)| &marker.values).filter(|value| is_wanted(value.by)) {
            let Slot::Short(json) = &value.slot else { continue };
            match Marker::deserialize(json.parse()) {
                Ok(Marker::After(ids)) => parsed.lasts.extend(ids),
                Ok(Marker::Beside(ids)) => parsed.standing.extend(ids),
                Err(_) => {}
            }
        }
        parsed
    }

    fn has(&self, edit: UpdateId) -> bool {
        self.lasts.iter().any(|last| last.writer == edit.writer && edit.seq <= last.seq)
            && !self.standing.contains(&edit)
    }
}

impl Record {
    /// The edits to the record `id` that `surviving` lacks, and that this copy has seen replaced in all those `fields`.
    pub fn superseded_in<'a>(
        &self,
        id: RecordId,
        surviving: &Self,
        fields: impl IntoIterator<Item = &'a str>,
    ) -> Superseded {
        let lasts = self.last_edits().unwrap_or_default().iter().copied().chain(self.has_create().then_some(id));
        let mut standing = BTreeSet::new();
        for name in fields {
            let values = self.fields.get(name).into_iter().flat_map(|field| &field.values);
            standing.extend(values.map(|value| self.twin_id(value.by)));
            standing.extend(self.departed_check_ins(name).into_keys());
        }
        Superseded {
            lasts: lasts.filter(|&last| surviving.includes(id, last) != Some(true)).collect(),
            standing: standing.into_iter().collect(),
        }
    }

    /// Whether a stand-in for `original` has said what that had replaced in the field.
    pub fn knows_what_was_replaced_by(&self, original: UpdateId, field: &str) -> bool {
        self.superseding(field).iter().any(|(by, _)| *by == original)
    }

    /// Whether a stand-in has said that this edit's value in the field had been replaced.
    pub fn is_superseded(&self, edit: UpdateId, field: &str) -> bool {
        self.superseding(field).iter().any(|(by, superseded)| *by != edit && superseded.has(edit))
    }

    /// A modified program can name edits that have yet to be written.
    pub(crate) fn may_supersede(&self, edit: UpdateId) -> bool {
        Superseded { standing: Vec::new(), ..Superseded::parse(self.fields_under(AGAIN), |_| true) }.has(edit)
    }

    /// What each stand-in has said of a field, with its original.
    fn superseding(&self, field: &str) -> Vec<(UpdateId, Superseded)> {
        let prefix = note_prefix(field);
        let said = self.fields_under(&prefix).filter_map(|(note, _)| {
            let (original, stand_in) = note[prefix.len()..].split_once('\0')?;
            let (original, stand_in) = (original.parse().ok()?, stand_in.parse().ok()?);
            Some((original, Superseded::parse(self.fields_under(&marker_prefix(original)), |by| by == stand_in)))
        });
        said.collect()
    }

    /// Call it once `update` has been merged. No other fields than its own can have gained a value or a marker.
    pub(crate) fn drop_superseded(&mut self, update: &Update) {
        let (original, prefix) = (update.twin_id(), marker_prefix(update.twin_id()));
        let has_markers = original != update.id && update.changes.iter().any(|it| it.field.starts_with(&prefix));
        for name in update.rewritten_fields() {
            if has_markers {
                self.note(format!("{}{original}\0{}", note_prefix(name), update.id).into());
            }
            let values = self.fields.get(name).into_iter().flat_map(|field| &field.values);
            let mut dropped = Vec::from_iter(values.map(|value| value.by));
            dropped.retain(|&by| self.is_superseded(self.twin_id(by), name));
            self.fields.entry(name.into()).and_modify(|field| field.values.retain(|it| !dropped.contains(&it.by)));
            for check_in in self.departed_check_ins(name).into_keys() {
                if self.is_superseded(check_in, name) {
                    self.remove_departures(name, &check_in.to_string());
                }
            }
        }
    }

    /// Whether values may have been dropped by an update that does not follow them.
    pub(crate) fn may_have_superseded(&self) -> bool {
        self.fields_under(SUPERSEDES).next().is_some()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{DeviceId, Draft, Kind, Target, Timestamp, Writer};

    fn id(device: u32, seq: u32) -> UpdateId {
        UpdateId { writer: Writer { device: DeviceId(device), incarnation: 0 }, seq }
    }

    fn bed(number: u32) -> Draft {
        Draft { set: [("guest/1".into(), json!({"name": "Ana", "bed": number}))].into(), ..Draft::default() }
    }

    fn roster<'a>(edits: impl IntoIterator<Item = &'a Update>) -> Record {
        let (mut record, target) = (Record::default(), Target::Create { kind: Kind::Roster, about: None });
        record.apply(&bed(1).into_update(id(1, 1), Timestamp(0), target, &record).unwrap().0);
        edits.into_iter().for_each(|edit| record.apply(edit));
        record
    }

    fn edit(by: UpdateId, draft: Draft, copy: &Record) -> Update {
        draft.into_update(by, Timestamp(0), Target::Edit(id(1, 1)), copy).unwrap().0
    }

    /// What a device with that `copy` writes for `original`, which had set that bed.
    fn stand_in(device: u32, original: &Update, number: u32, copy: &Record) -> Update {
        let mut draft = bed(number);
        draft.set.extend(original.markers());
        draft.set.extend(copy.superseded_in(id(1, 1), &roster([]), ["guest/1"]).markers(original.id));
        edit(id(device, 1), draft, &roster([]))
    }

    #[test]
    fn a_writer_can_tell_that_a_false_marker_names_its_next_edit() {
        let future = edit(id(2, 900), bed(2), &roster([]));
        assert!(roster([&stand_in(5, &future, 2, &roster([&future]))]).has_claim_on(id(2, 7)));
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 300, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        /// Bed 2 was corrected to 3, while another device wrote 4. A shelter that had only a staler phone's word checked
        /// the guest out of bed 2.
        #[test]
        fn a_corrected_value_stays_out_in_any_order(order in Just(vec![0, 0, 1, 2, 2, 3]).prop_shuffle()) {
            let (wrong, rival) = (edit(id(2, 1), bed(2), &roster([])), edit(id(3, 1), bed(4), &roster([])));
            let right = edit(id(2, 2), bed(3), &roster([&wrong]));
            let stale = stand_in(4, &wrong, 2, &roster([&wrong]));
            let fresh = stand_in(5, &right, 3, &roster([&wrong, &right, &rival]));
            let check_out = Draft { unset: vec!["guest/1".into()], ..Draft::default() };
            let check_out = edit(id(6, 1), check_out, &roster([&stale]));
            let chains = [vec![&wrong, &right], vec![&rival], vec![&stale, &check_out], vec![&fresh]];
            let (mut record, mut had) = (roster([]), [0; 4]);
            for chain in order {
                let chain: usize = chain;
                record.apply(chains[chain][had[chain]]);
                had[chain] += 1;
                let values = &record.fields["guest/1"].values;
                let stands = |id| values.iter().any(|value| record.original(value.by) == id);
                prop_assert!(had[3] == 0 || (stands(right.id) && !stands(wrong.id)));
                prop_assert_eq!(stands(rival.id), had[1] == 1);
            }
            prop_assert_eq!(record, roster(chains.concat()));
        }
    }
}
