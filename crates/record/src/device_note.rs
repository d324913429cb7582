//! The fields that a writer's device adds to a client's write.
//!
//! A note on a client's field is named after that field. Names that begin with `~` are the device's alone: they hold
//! [extensions](crate::Extension) and the list of [spared](crate::Spared) values.

use std::collections::{BTreeMap, BTreeSet};

use crate::update::{MAX_REPLACED, check_size, is_field_name};
use crate::{Action, Body, Change, Extension, Json, Record, Update};

/// Ends the name of a field that the writer's device has added to an edit. Clients can neither write nor read one.
pub const DEVICE_NOTE: &str = "/~device";

pub fn is_device_note(field: &str) -> bool {
    field.ends_with(DEVICE_NOTE)
}

/// The name of a note. No two of the constructors can give the same one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NoteName(Box<str>);

impl NoteName {
    /// A client's field whose name begins with `~` has no note. Every reader of a note has a safe answer without one.
    pub fn on(field: &str) -> Option<Self> {
        (!field.starts_with('~')).then(|| Self(format!("{field}{DEVICE_NOTE}").into()))
    }

    pub fn of_extension(extension: Extension, name: &str) -> Self {
        Self(extension.field(name).into())
    }

    pub(crate) fn of_spared() -> Self {
        Self(crate::spared::NOTE.into())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl Update {
    /// Adds notes, unless they would make the update too large. Of several notes under one name, the first stays.
    pub fn add_device_notes(&mut self, notes: Vec<(NoteName, serde_json::Value)>, body: Option<&Body>) {
        if notes.is_empty() {
            return;
        }
        let mut changes = BTreeMap::from_iter(self.changes.iter().map(|it| (it.field.clone(), it.clone())));
        for (NoteName(field), value) in notes.into_iter().filter(|(name, _)| is_field_name(&name.0)) {
            let note = Change { field: field.clone(), action: Action::Set(Json::new(&value)), absorbed: 0 };
            changes.entry(field).or_insert(note);
        }
        let sizes = changes.values().map(|change| (&*change.field, change.text().len()));
        if check_size(sizes.chain(body.map(|body| ("", body.bytes())))).is_ok() {
            self.changes = changes.into_values().collect();
        }
    }

    /// Has a new edit of `copy` also replace the earlier notes under its own notes' names, whose values have gone.
    ///
    /// An edit that needs no note leaves the last one in place, and no later edit would name that note's update, so notes
    /// would pile up. This does nothing unless the edit names every value in its fields: only then is each of those notes
    /// sure to be in its past, and no value is lost by naming the note's update.
    pub fn replace_stale_notes(&mut self, copy: &Record) {
        let (notes, fields): (Vec<_>, Vec<_>) = self.rewritten_fields().partition(|name| is_device_note(name));
        let writers_in = |names: Vec<&str>| {
            let values = names.into_iter().filter_map(|name| copy.fields.get(name)).flat_map(|field| &field.values);
            BTreeSet::from_iter(values.map(|value| value.by))
        };
        let stale = writers_in(notes.into_iter().filter(|name| !name.starts_with('~')).collect());
        let mut replaces = BTreeSet::from_iter(self.replaces.iter().copied());
        if !stale.is_subset(&replaces) && writers_in(fields).is_subset(&replaces) {
            let room = MAX_REPLACED.saturating_sub(replaces.len());
            replaces.extend(stale.into_iter().take(room));
            self.replaces = replaces.into_iter().collect();
        }
    }

    /// Release 0.3.0 could sign an update with two notes under one name, which no other device takes. This is that
    /// update with only the first of each. Nothing if no name is repeated, or if the update has some other fault.
    pub fn without_repeated_notes(&self) -> Option<Self> {
        let is_repeat = |next: &Change, first: &Change| next.field == first.field && is_device_note(&first.field);
        self.changes.windows(2).find(|pair| is_repeat(&pair[1], &pair[0]))?;
        let mut update = self.clone();
        update.changes.dedup_by(|next, first| is_repeat(next, first));
        update.is_well_formed().then_some(update)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::{Draft, Target, Timestamp, UpdateId};

    fn edit_of_place() -> Update {
        let draft = Draft { set: [("place".into(), json!(9))].into(), ..Draft::default() };
        let id = UpdateId { seq: 2, ..UpdateId::default() };
        draft.into_update(id, Timestamp(0), Target::Edit(UpdateId::default()), &Record::default()).unwrap().0
    }

    #[test]
    fn an_update_has_one_note_under_each_name_however_many_it_is_given() {
        let (mut update, name) = (edit_of_place(), NoteName::on("place").unwrap());
        update.add_device_notes(vec![(name.clone(), json!(1)), (name.clone(), json!(2))], None);
        update.add_device_notes(vec![(name, json!(3))], None);
        assert_eq!(Vec::from_iter(update.changes.iter().map(Change::text)), ["9", "1"]);
        assert!(update.is_well_formed() && update.without_repeated_notes().is_none());
    }

    #[test]
    fn no_field_has_a_note_that_is_named_as_the_devices_own_are() {
        assert_eq!(["~spared", "~19/crates", "~19!/crates"].map(NoteName::on), [None, None, None]);
    }

    #[test]
    fn only_a_repeated_note_is_dropped_from_a_malformed_update() {
        let mut sound = edit_of_place();
        sound.add_device_notes(vec![(NoteName::on("place").unwrap(), json!(1))], None);
        let with_repeated = |at: usize| {
            let mut update = sound.clone();
            let repeat = Change { action: Action::Set(Json::new(&json!(2))), ..update.changes[at].clone() };
            update.changes.insert(at + 1, repeat);
            update.without_repeated_notes()
        };
        assert_eq!([with_repeated(0), with_repeated(1)], [None, Some(sound.clone())]);
    }
}
