//! What twins show of each other. The one that is kept gains the others' notes. A guest who is left out can still be
//! reached by a link or an address, and then says what the one that is kept says.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{RecordId, RecordView, Stamp, ValueView};
use serde_json::Value;

use super::super::cells::Cell;
use super::super::stored::{Stored, cell_text};
use super::{Twins, is_later};
use crate::entry::{LEFT_BY, NOTES};

pub(super) struct Twin {
    is_redundant: bool,
    /// By the name of each mark. A note that has not arrived has no values.
    notes: BTreeMap<String, Vec<ValueView>>,
    /// The digest of the notes of each of its rows, and the last second of their dates.
    imported_notes: Vec<u32>,
    as_of: Option<i64>,
    /// A guest's values, or else their check-out and who they were.
    guest: Option<Vec<ValueView>>,
    left: Option<Stamp>,
    left_as: Option<Vec<Value>>,
    left_by: Option<Vec<ValueView>>,
}

impl Twin {
    fn of(stored: &Stored, is_redundant: bool) -> Self {
        let (view, guest, marks) = (stored.view, stored.id.guest_field().unwrap_or_default(), stored.id.mark(""));
        let all_notes = stored.id.mark(NOTES);
        let notes = stored.note_fields().chain(view.pending.iter().filter(|field| field.starts_with(&all_notes)));
        Self {
            is_redundant,
            notes: notes.map(|field| (field[marks.len()..].into(), stored.values(field).cloned().collect())).collect(),
            imported_notes: stored.marks.iter().map(|mark| mark.digests[Cell::Notes]).collect(),
            as_of: stored.marks.iter().filter_map(|mark| Some(mark.as_of?.last)).max(),
            guest: view.fields.get(&guest).cloned(),
            left: view.departed.get(&guest).copied(),
            left_as: view.left_as.get(&guest).cloned(),
            left_by: view.fields.get(&stored.id.mark(LEFT_BY)).cloned(),
        }
    }

    /// The notes that `kept` has neither had nor replaced, after their fields there.
    fn notes_lacking_from(&self, kept: &Stored) -> Vec<(String, Vec<ValueView>)> {
        if self.imported_notes.iter().all(|&notes| kept.marks.iter().any(|mark| mark.digests[Cell::Notes] == notes)) {
            return Vec::new();
        }
        let all_notes = format!("; {}; ", kept.texts[Cell::Notes]);
        let lacking = |(name, values): (&String, &Vec<ValueView>)| {
            let field = kept.id.mark(name);
            let is_news = |note: &&ValueView| {
                let replaces_it = |own: &ValueView| match kept.marks.iter().find(|mark| mark.by == own.by) {
                    Some(mark) => is_later(mark, self.as_of),
                    None => own.at >= note.at,
                };
                !all_notes.contains(&format!("; {}; ", cell_text(&note.value))) && !kept.values(&field).any(replaces_it)
            };
            let news = Vec::from_iter(values.iter().filter(is_news).cloned());
            (values.is_empty() || !news.is_empty()).then_some((field, news))
        };
        self.notes.iter().filter_map(lacking).collect()
    }
}

/// With no values, the note is one that has not arrived.
fn add_note(view: &mut RecordView, field: String, values: Vec<ValueView>) {
    if values.is_empty() && !view.pending.contains(&field) {
        view.pending.push(field.clone());
    }
    for value in values {
        let own = view.fields.entry(field.clone()).or_default();
        if own.iter().all(|own| own.value != value.value) {
            own.push(value);
        }
    }
}

impl Twins {
    /// The records that have an entry with a twin.
    pub(in super::super) fn records(&self) -> BTreeSet<RecordId> {
        (self.groups.values())
            .flat_map(|group| group.others.iter().chain([&group.kept.id]))
            .map(|id| id.record)
            .chain(self.stocks.with_twins())
            .collect()
    }

    /// Call it once every entry has been noted.
    pub(in super::super) fn note_copy(&mut self, stored: &Stored) {
        let is_a_twin_stock = !self.stocks.twins_of(stored.id.record).is_empty();
        if is_a_twin_stock || self.groups_of(stored).next().is_some() {
            self.copies.insert(stored.id.clone(), Twin::of(stored, self.is_redundant(stored)));
        }
    }

    /// Gives each entry that is kept the notes which only its redundant twins have.
    pub fn add_notes(&self, view: &mut RecordView, now: i64) {
        if self.copies.is_empty() {
            return;
        }
        let mut notes = Vec::new();
        for kept in Stored::all_in(view, now) {
            let own = self.groups_of(&kept).filter(|group| group.kept.id == kept.id);
            let stock = Some(self.stocks.twins_of(view.id)).filter(|all| all.first() == Some(&view.id));
            let stock = stock.into_iter().flatten().map(Into::into);
            let others: BTreeSet<_> = own.flat_map(|group| group.others.clone()).chain(stock).collect();
            let copies = others.iter().filter_map(|id| self.copies.get(id)).filter(|copy| copy.is_redundant);
            notes.extend(copies.flat_map(|copy| copy.notes_lacking_from(&kept)));
        }
        notes.into_iter().for_each(|(field, values)| add_note(view, field, values));
    }

    /// Makes each redundant guest say what the one that is kept says.
    pub(super) fn follow_the_kept(&self, view: &mut RecordView, now: i64) {
        if self.copies.is_empty() {
            return;
        }
        let mut followers = Vec::new();
        for stored in Stored::all_in(view, now).iter().filter(|it| !view.has_erased(&it.id) && self.is_redundant(it)) {
            let kept = self.groups_of(stored).map(|group| &group.kept).min().map(|kept| kept.id.clone());
            followers.extend(kept.and_then(|kept| self.copies.get(&kept)).map(|kept| (stored.id.clone(), kept)));
        }
        for (id, kept) in followers.into_iter().filter(|(_, kept)| kept.guest.is_some() || kept.left.is_some()) {
            let Some(guest) = id.guest_field() else { continue };
            view.fields.remove(&guest);
            view.fields.extend(kept.guest.clone().map(|values| (guest.clone(), values)));
            view.departed.extend(kept.left.map(|left| (guest.clone(), left)));
            view.left_as.extend(kept.left_as.clone().map(|values| (guest, values)));
            view.fields.extend(kept.left_by.clone().map(|values| (id.mark(LEFT_BY), values)));
            for (name, values) in &kept.notes {
                // What a check-out says has taken the place of what the list said before.
                if kept.left.is_some() {
                    view.fields.remove(&id.mark(name));
                }
                add_note(view, id.mark(name), values.clone());
            }
        }
    }
}
