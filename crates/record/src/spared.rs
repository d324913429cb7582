//! Edits that replace an update's value in one field, and leave its value in another.
//!
//! A status may have been read while the text that was written with it has yet to arrive. An edit of both must replace
//! the status and leave the text. `Update::replaces` has no fields, so such an edit lists the exceptions in a device note.
//! An update without the note, which is nearly every one, replaces the same updates in all of its fields.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Update, UpdateId};

/// For each field, the updates whose values an edit leaves there.
pub type Spared = BTreeMap<String, BTreeSet<UpdateId>>;

/// It ends in [`crate::DEVICE_NOTE`].
pub(crate) const NOTE: &str = "~spared/~device";

impl Update {
    /// Those of `replaces` that it leaves in some field. A note that does not decode spares nothing.
    pub fn spared(&self) -> Spared {
        let note = self.changes.iter().rfind(|change| *change.field == *NOTE);
        note.and_then(|note| serde_json::from_str(note.text()).ok()).unwrap_or_default()
    }

    /// The updates whose values it replaces in that field, if it sets or unsets it.
    pub fn replaces_in(&self, field: &str) -> Vec<UpdateId> {
        self.replaces_but(self.spared().get(field).into_iter().flatten())
    }

    /// The updates that it replaces in all of its fields.
    pub fn replaces_everywhere(&self) -> Vec<UpdateId> {
        self.replaces_but(self.spared().values().flatten())
    }

    fn replaces_but<'a>(&self, spared: impl Iterator<Item = &'a UpdateId>) -> Vec<UpdateId> {
        let spared = BTreeSet::from_iter(spared);
        self.replaces.iter().copied().filter(|id| !spared.contains(id)).collect()
    }

    /// The fields that it sets or unsets, grouped by the updates that it replaces in them.
    pub(crate) fn replacements(&self) -> impl Iterator<Item = (Vec<&str>, Vec<UpdateId>)> {
        let (spared, mut groups) = (self.spared(), BTreeMap::<_, Vec<_>>::new());
        self.rewritten_fields().for_each(|field| groups.entry(spared.get(field)).or_default().push(field));
        let replaced =
            |(spared, fields): (Option<&BTreeSet<_>>, _)| (fields, self.replaces_but(spared.into_iter().flatten()));
        Vec::from_iter(groups.into_iter().map(replaced)).into_iter()
    }

    /// Makes a new edit leave those values. `is_replaced` says whether it still takes the place of any value of an update.
    pub(crate) fn spare(
        &mut self,
        mut spared: Spared,
        body: Option<&crate::Body>,
        is_replaced: impl Fn(UpdateId) -> bool,
    ) {
        let all = BTreeSet::from_iter(spared.values().flatten().copied());
        self.replaces.retain(|&id| !all.contains(&id) || is_replaced(id));
        spared.values_mut().for_each(|ids| ids.retain(|id| self.replaces.contains(id)));
        spared.retain(|_, ids| !ids.is_empty());
        if !spared.is_empty() {
            self.add_device_notes(vec![(crate::NoteName::of_spared(), serde_json::json!(spared))], body);
            if self.spared() != spared {
                // The write is too large for the note. A dispute can be settled, but an erased value cannot be read.
                self.replaces.retain(|id| !all.contains(id));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::{DeviceId, Draft, Record, Target, Timestamp, Writer};

    fn edit(device: u32, copy: &Record, text: &str, spared: Spared) -> Update {
        let id = |device| UpdateId { writer: Writer { device: DeviceId(device), incarnation: 0 }, seq: 1 };
        let set = [("status".into(), json!(device)), ("text".into(), json!(text))].into();
        let draft = Draft { set, spared, ..Draft::default() };
        draft.into_update(id(device), Timestamp(0), Target::Edit(id(9)), copy).unwrap().0
    }

    fn merged<'a>(updates: impl IntoIterator<Item = &'a Update>) -> Record {
        let mut record = Record::default();
        updates.into_iter().for_each(|update| record.apply(update));
        record
    }

    #[test]
    fn a_value_is_spared_in_its_field_alone_whichever_update_arrives_first() {
        let first = edit(1, &Record::default(), "Needs insulin", Spared::new());
        let second = edit(2, &merged([&first]), "Gone home", [("text".into(), [first.id].into())].into());
        let record = merged([&first, &second]);
        assert_eq!(["status", "text"].map(|field| record.fields[field].values.len()), [1, 2]);
        assert_eq!(record, merged([&second, &first]));
    }

    #[test]
    fn an_edit_needs_no_note_to_spare_all_of_an_update_and_does_that_if_the_note_does_not_fit() {
        let first = edit(1, &Record::default(), "Needs insulin", Spared::new());
        let longest = "x".repeat(crate::MAX_WRITE_BYTES - 20);
        for (text, fields) in [("Gone home", &["status", "text"][..]), (&longest, &["text"])] {
            let spared = fields.iter().map(|&field| (field.into(), [first.id].into())).collect();
            let second = edit(2, &merged([&first]), text, spared);
            assert_eq!((second.replaces.len(), second.changes.len()), (0, 2));
        }
    }
}
