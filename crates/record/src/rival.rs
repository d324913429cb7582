//! Writing again an update whose id its writer has also given to another update, its *rival*.
//!
//! The stand-in's marker names an id that is made from the update's contents. So stand-ins that different shelters write for
//! one update are twins, those for rivals stand side by side, and none has more say than the device that signed the rivals.

use crate::again::is_marker;
use crate::{AGAIN, Action, Body, Change, Draft, Original, Record, Update, UpdateId, Writer};

/// An update's short values, or its long ones. A shelter may have only the summary, so they are written again apart.
pub struct Rival<'a> {
    update: &'a Update,
    is_long: bool,
}

impl<'a> Rival<'a> {
    pub fn parts_of(update: &'a Update) -> impl Iterator<Item = Self> {
        let parts = [false, true].map(|is_long| Self { update, is_long });
        parts.into_iter().filter(|part| part.changes().next().is_some())
    }

    fn changes(&self) -> impl Iterator<Item = &Change> {
        self.update.changes.iter().filter(|change| self.has(change))
    }

    fn has(&self, change: &Change) -> bool {
        !change.is_amount()
            && !is_marker(&change.field)
            && !crate::is_device_note(&change.field)
            && matches!(change.action, Action::SetLong(_)) == self.is_long
    }

    /// The id that names these contents.
    pub fn id(&self) -> UpdateId {
        let Update { id, at, replaces, body, .. } = self.update;
        // A core leaves the body's digest out, so the id of the short values must not depend on it.
        let contents = (id, at, replaces, Vec::from_iter(self.changes()), body.filter(|_| self.is_long));
        let [a, b, c, d, ..] = *blake3::hash(&postcard::to_stdvec(&contents).expect("an update encodes")).as_bytes();
        UpdateId { writer: Writer { incarnation: u32::from_le_bytes([a, b, c, d]), ..id.writer }, ..*id }
    }

    /// A marker that the rivals' own device has written does not count.
    pub fn is_written_again_in(&self, record: &Record) -> bool {
        let marker = record.fields.get(&*format!("{AGAIN}{}", self.id()));
        marker.is_some_and(|it| it.values.iter().any(|value| value.by.writer.device != self.update.id.writer.device))
    }

    /// The stand-in, which is an edit to the update's record. `has` says whether its writer has an update. Nothing if it
    /// needs the body, and that is not the one given.
    pub fn stand_in(&self, body: Option<&Body>, has: impl Fn(UpdateId) -> bool) -> Option<Draft> {
        let mut long = body.filter(|body| self.update.matches(Some(body))).into_iter().flat_map(|body| &body.0);
        let (mut draft, mut absorbed) = (Draft { seen: Some(Vec::new()), ..Draft::default() }, Vec::new());
        for change in &self.update.changes {
            let value = match &change.action {
                Action::Set(json) => Some(json),
                Action::SetLong(_) if self.is_long => Some(long.next()?),
                _ => None,
            };
            if !self.has(change) {
                continue;
            }
            // A count is given as it stood before every amount, so that the stand-in absorbs none that have come since.
            let count = value.and_then(|json| json.as_integer()?.checked_sub(change.absorbed));
            absorbed.extend((count.is_some() || change.absorbed == 0).then(|| (change.field.clone(), 0)));
            match value {
                Some(json) => {
                    _ = draft.set.insert(change.field.to_string(), count.map_or_else(|| json.parse(), Into::into))
                }
                None => draft.unset.push(change.field.to_string()),
            }
        }
        draft.set.extend(Original { id: self.id(), at: self.update.at, amounts: Vec::new(), absorbed }.markers());
        let replaced = std::iter::once(self.update.id).chain(self.update.replaces_everywhere());
        draft.seen_elsewhere = replaced.filter(|&id| has(id)).collect();
        Some(draft)
    }
}
