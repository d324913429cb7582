//! What a row does to the guest or the supply that it is about.
//!
//! A cell is *news* unless the entry has it already, or the row's export had it, or an import has brought it before. News
//! replaces a value only if it is provably later, or the person has said so. Otherwise it is written beside that value,
//! and the two are a dispute.

use std::collections::BTreeSet;

use floodline_api::{Edit, RecordView, UpdateId, ValueView, WITHHELD, WITHHELD_AS};
use floodline_sheets::{comparable, is_a_placeholder};
use serde_json::Value;

use super::Context;
use super::cells::Cell::{self, *};
use super::cells::{GUEST_PARTS, Version, digest, has_become_a_date, is_same_note, note_parts};
use super::matching::{is_export_of, was_made_from};
use super::rows::Row;
use super::stored::{Mark, Stored, cell_text, details};
use super::twins::{is_a_twins, notes_for_a_count};
use crate::entry::{LEFT_BY, NOTES, SINCE, check_in_note};
use crate::fields::values_here;
use crate::presence::{PRESENCE_NOTES, Presence, noted_cell};
use crate::words::term;

/// A supply's date in an export is worked out from an age in whole seconds, so it can be a little out.
const EXPORT_DATE_SLACK_S: i64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Order {
    Earlier,
    Unknown,
    Later,
}

/// The edit that a row makes, and what to tell the person. Each list has texts such as `Bed: 1 → 7`.
#[derive(Debug, Default)]
pub struct Merged {
    pub edit: Edit,
    pub replaced: Vec<String>,
    pub disputed: Vec<String>,
    /// Cells that differ from the entry's, and are old news.
    pub passed_over: Vec<String>,
}

struct Merge<'a> {
    stored: &'a Stored<'a>,
    row: &'a Row,
    replace: bool,
    /// The row as it was exported, if that was from this entry.
    exported: Option<&'a Version>,
    merged: Merged,
    /// The writers of the values that are replaced, and of those that must stay.
    replaces: BTreeSet<UpdateId>,
    keeps: BTreeSet<UpdateId>,
}

/// Ages, beds and counts are stored as numbers where they can be.
pub fn value_of(row: &Row, cell: Cell) -> Value {
    let text = &row.texts[cell];
    let number = text.parse::<i64>().ok().filter(|it| matches!(cell, Age | Bed | Quantity) && it.to_string() == *text);
    number.map_or_else(|| text.clone().into(), Value::from)
}

/// The marks that keep a guest off the kiosk.
pub fn withholding(row: &Row) -> [(String, Value); 2] {
    [(WITHHELD.into(), true.into()), (WITHHELD_AS.into(), vec![row.texts[Name].clone()].into())]
}

/// Whether the field `mark` says "do not disclose" now.
pub fn is_marked(view: &RecordView, mark: &str) -> bool {
    view.withheld.contains_key(mark) || view.values(mark).any(|it| it.value == true)
}

/// `note_fields` are those of all the file's columns, since a blank cell under a heading takes its note away.
pub fn merge(stored: &Stored, row: &Row, note_fields: &[String], context: &Context) -> Merged {
    let exported = row.version.as_ref().filter(|_| is_export_of(stored, row));
    let (replace, (merged, replaces, keeps)) = (context.options.replace, Default::default());
    let mut merge = Merge { stored, row, replace, exported, merged, replaces, keeps };
    match stored.id.guest_field() {
        Some(field) if row.left_by.is_some() => merge.check_out(&field),
        Some(field) => merge.guest(&field),
        None => merge.supply(),
    }
    merge.notes(note_fields);
    merge.withhold();
    let is_noted = exported.is_some() || merge.is_noted();
    let Merge { mut merged, replaces, keeps, .. } = merge;
    // An edit replaces all that an update wrote in its fields, or none of it.
    if !replaces.is_disjoint(&keeps) {
        merged.disputed.append(&mut merged.replaced);
    }
    merged.edit.seen = Some(replaces.difference(&keeps).copied().collect());
    if !is_noted || !merged.edit.set.is_empty() || !merged.edit.unset.is_empty() {
        let (mark, value) = Mark::of(row);
        merged.edit.set.insert(stored.id.mark(&mark), value);
    }
    merged
}

impl Merge<'_> {
    /// The mark of the dated row that wrote a value, if one did.
    fn dated_source(&self, value: &ValueView) -> Option<&Mark<'_>> {
        self.stored.marks.iter().find(|mark| mark.by == value.by && mark.as_of.is_some())
    }

    /// How the row's date compares with the time at which a value was true.
    fn order(&self, value: &ValueView) -> Order {
        let source = self.dated_source(value);
        let same_record = source.filter(|mark| mark.digests[Id] == self.row.digests[Id]);
        let updates = self.row.version.as_ref().and_then(|it| it.updates).zip(same_record.and_then(|it| it.updates));
        let row = match self.row.as_of {
            _ if self.exported.is_some() => return Order::Unknown,
            Some(as_of) => as_of,
            // A fast clock has dated the export, which leaves only its count of updates.
            None if updates.is_some_and(|(ours, theirs)| ours < theirs) => return Order::Earlier,
            None => return Order::Unknown,
        };
        let (first, last) = source.and_then(|mark| mark.as_of).map_or((i64::MIN, value.at), |it| (it.first, it.last));
        let order = match updates {
            // Two exports of one record are in order if its clock and its count of updates agree. After a restore from
            // a backup, or once a fast clock has been put right, they do not.
            Some((ours, theirs)) if ours > theirs && row.first + EXPORT_DATE_SLACK_S >= last => Order::Later,
            Some((ours, theirs)) if ours < theirs && row.last <= first + EXPORT_DATE_SLACK_S => Order::Earlier,
            Some(_) => Order::Unknown,
            None if row.first > last => Order::Later,
            None if row.last < first => Order::Earlier,
            None => Order::Unknown,
        };
        // A record does not say when an amount was last added, only when it last changed at all.
        let may_predate_an_amount = value.counted.is_some() && row.first <= self.stored.changed_at;
        let is_as_late =
            |mark: &Mark| mark.as_of.is_some_and(|it| it.last >= row.first) && mark.key != Some(&self.row.key);
        let may_be_outdated = updates.is_none() && self.stored.marks.iter().any(is_as_late);
        if order == Order::Later && (may_predate_an_amount || may_be_outdated) { Order::Unknown } else { order }
    }

    /// Whether a mark is of a row with this one's date, or from an export of the same version of the same record.
    fn is_of_same_time(&self, mark: &Mark) -> bool {
        let updates = self.row.version.as_ref().and_then(|version| version.updates);
        mark.digests[Updated] == self.row.digests[Updated]
            || mark.as_of.zip(self.row.as_of).is_some_and(|(theirs, ours)| are_one_time(theirs.first, ours.first))
            || (updates.is_some() && mark.updates == updates && mark.digests[Id] == self.row.digests[Id])
    }

    /// Whether an import has brought this cell before. A count with another date is another stocktake, and so is an
    /// edit of another export.
    fn was_imported(&self, cell: Cell) -> bool {
        let is_same_occasion = |mark: &Mark| match self.exported {
            Some(exported) => mark.updates == exported.updates,
            // With no date, only the file tells one stocktake from another.
            None if cell == Quantity && self.row.digests[Updated] == 0 => {
                mark.digests[Updated] == 0 && mark.key.is_none_or(|key| key == self.row.key)
            }
            None => cell != Quantity || self.is_of_same_time(mark),
        };
        let has_cell = |mark: &Mark| mark.digests[cell] == self.row.digests[cell] && is_same_occasion(mark);
        self.stored.marks.iter().any(has_cell) || (matches!(cell, Name | Age) && was_made_from(self.stored, self.row))
    }

    /// Whether the row tells of a death that no import has brought before. Dates can dispute that, and cannot drop it.
    fn brings_a_death(&self) -> bool {
        self.row.is_dead && !self.was_imported(Notes)
    }

    fn is_presence(&self, field: &str) -> bool {
        PRESENCE_NOTES.iter().any(|note| self.stored.id.mark(note) == field)
    }

    /// Whether the entry's marks say all that this row's would.
    fn is_noted(&self) -> bool {
        let cells = [Id, Name, Age, Sex, Bed, Notes, Unit, Quantity];
        cells.iter().all(|&cell| self.row.digests[cell] == 0 || self.was_imported(cell))
            && (self.row.as_of.is_none() || self.stored.marks.iter().any(|mark| self.is_of_same_time(mark)))
    }

    /// Whether the row says something in this cell that must be weighed against `current`. Only in an export is a blank
    /// cell a statement.
    fn is_news(&mut self, cell: Cell, label: &str, current: Option<&ValueView>) -> bool {
        let (ours, theirs) = (&self.row.texts[cell], &self.stored.texts[cell]);
        let is_silent = match self.exported {
            Some(exported) => exported.digests[cell] == self.row.digests[cell],
            None => ours.is_empty() && self.row.version.is_none() && cell != Notes,
        };
        // A value can come round again, but only dates can show that it has.
        let has_come_round =
            current.is_some_and(|it| self.dated_source(it).is_some() && self.order(it) == Order::Later);
        let is_old = !self.replace && !has_come_round && self.was_imported(cell);
        if is_old && !is_silent && cell != Notes && comparable(ours) != comparable(theirs) {
            self.merged.passed_over.push(change(label, theirs, ours));
        }
        !is_silent && !is_old
    }

    /// Whether the row's export showed what the entry now has in these cells, and this value among them.
    fn has_shown(&self, cells: &[Cell], field: &str, value: &ValueView) -> bool {
        let is_current = |exported: &Version| cells.iter().all(|&it| exported.digests[it] == self.stored.digests[it]);
        let is_first = values_here(self.stored.view, field)[0].value == value.value;
        self.exported.is_some_and(is_current)
            && (is_first || cells == [Notes] || self.row.disputed == self.stored.other_accounts())
    }

    /// Sets a field, or unsets it. The new value replaces those that are `superseded`, and stands beside any others.
    fn write(&mut self, field: &str, new: Option<Value>, what: String, superseded: impl Fn(&Self, &ValueView) -> bool) {
        let values = values_here(self.stored.view, field);
        let is_new_value = |value: &&ValueView| value.value == new.clone().unwrap_or_default();
        let (gone, stay): (Vec<_>, Vec<_>) = values.iter().partition(|it| self.replace || superseded(self, it));
        let is_known = values.iter().any(|it| is_new_value(&it)) || (values.is_empty() && new.is_none());
        if is_known && (gone.is_empty() || (field != "quantity" && gone.iter().all(is_new_value))) {
            return;
        }
        let is_the_death = self.brings_a_death()
            && (self.is_presence(field) || self.stored.id.guest_field().as_deref() == Some(field));
        if gone.is_empty() && stay.iter().any(|value| self.order(value) == Order::Earlier) && !is_the_death {
            return self.merged.passed_over.push(what);
        }
        if !stay.iter().all(is_new_value) {
            self.merged.disputed.push(what);
        } else if !is_known || !gone.iter().all(is_new_value) {
            self.merged.replaced.push(what);
        }
        self.replaces.extend(gone.iter().filter(|it| !is_a_twins(self.stored.view, it)).filter_map(|value| value.by));
        self.keeps.extend(stay.iter().filter_map(|value| value.by));
        match new {
            Some(new) => _ = self.merged.edit.set.insert(field.into(), new),
            None => self.merged.edit.unset.push(field.into()),
        }
    }

    fn guest(&mut self, field: &str) {
        let (stored, row, first) = (self.stored, self.row, self.stored.guest());
        let (mut new, mut cells, mut what) =
            (first.map(|it| details(&it.value)).unwrap_or_default(), Vec::new(), Vec::new());
        for (cell, part) in GUEST_PARTS {
            let (ours, theirs) = (&row.texts[cell], &stored.texts[cell]);
            let is_same = digest(ours) == digest(theirs)
                || has_become_a_date(theirs, ours)
                || (self.exported.is_none() && comparable(ours) == comparable(theirs));
            // A roster does not keep the bed of a guest who has left.
            let is_forgotten = first.is_none() && theirs.is_empty() && self.exported.is_none();
            if !is_same && !is_forgotten && self.is_news(cell, part, first) {
                _ = if ours.is_empty() { new.remove(part) } else { new.insert(part.into(), value_of(row, cell)) };
                cells.push(cell);
                what.push(change(part, theirs, ours));
            }
        }
        let fills_blanks = cells.iter().all(|&cell| stored.texts[cell].is_empty());
        // A person's word also settles a dispute in favour of the account that is shown first.
        if !cells.is_empty() || (self.replace && self.exported.is_none() && first.is_some()) {
            self.write(field, Some(new.into()), what.join(", "), |merge, value| {
                let loses_nothing = fills_blanks && first.is_some_and(|first| first.value == value.value);
                loses_nothing || merge.has_shown(&cells, field, value) || merge.order(value) == Order::Later
            });
            self.keep_check_in(field);
        }
    }

    /// A request that an import has brought before does not undo a decision to lift the mark, unless it is dated after that.
    fn withhold(&mut self) {
        let (stored, row, mark) = (self.stored, self.row, self.stored.id.mark(WITHHELD));
        if !row.is_withheld || is_marked(stored.view, &mark) {
            return;
        }
        let is_imported = |value: &ValueView| stored.marks.iter().any(|mark| mark.by == value.by);
        let was_lifted = stored.view.fields.contains_key(&stored.id.mark(WITHHELD_AS));
        let is_old = stored.values(&stored.id.mark(WITHHELD_AS)).any(is_imported) || self.was_imported(Notes);
        let is_later = row.as_of.is_some_and(|as_of| Some(as_of.first) > stored.last_marked_at());
        if !was_lifted || !is_old || is_later || self.replace {
            self.replaces.extend(values_here(stored.view, &mark).iter().filter_map(|lift| lift.by));
            self.merged.edit.set.extend(withholding(row).map(|(mark, value)| (stored.id.mark(&mark), value)));
            self.merged.replaced.push(say!("record.withheld"));
        }
    }

    /// A sheet's check-out is later than a sheet's check-in, unless their dates say otherwise. It is disputed if the desk
    /// has written the guest since. An import that was stopped between a row's check-in and its check-out is finished.
    fn check_out(&mut self, field: &str) {
        let mark = self.stored.id.mark(LEFT_BY);
        let is_half_done = |merge: &Self, guest: &ValueView| {
            merge.stored.values(&mark).any(|it| it.by == guest.by)
                || merge.stored.marks.iter().any(|it| it.by == guest.by && it.key == Some(&merge.row.key))
        };
        let is_new =
            !self.stored.view.fields.contains_key(&mark) || self.stored.values(field).all(|it| is_half_done(self, it));
        if self.stored.guest().is_some() && (self.replace || is_new || self.brings_a_death()) {
            let dates = || self.stored.marks.iter().filter_map(|mark| Some(mark.as_of?.first));
            if !self.replace
                && !self.brings_a_death()
                && self.row.as_of.is_some_and(|as_of| dates().any(|listed| listed > as_of.last))
            {
                return self.merged.passed_over.push(say!("exchange.checks_out"));
            }
            let arrived = self.stored.values(&self.stored.id.mark(SINCE)).filter_map(|it| it.value.as_i64());
            let was_here_later =
                self.row.there_until().is_some_and(|until| dates().chain(arrived).any(|at| at > until));
            self.write(field, None, say!("exchange.checks_out"), |merge, value| {
                let is_imported = merge.stored.marks.iter().any(|mark| mark.by == value.by);
                (is_imported && (!was_here_later || merge.order(value) == Order::Later))
                    || merge.row.left_by >= Some(value.at)
                    || (merge.row.left_by == Some(i64::MIN) && merge.order(value) == Order::Later)
                    || is_half_done(merge, value)
            });
            self.merged.edit.set.insert(mark, self.row.check_out_mark());
            self.keep_check_in(field);
        }
    }

    fn keep_check_in(&mut self, field: &str) {
        let edit = &mut self.merged.edit;
        if edit.set.contains_key(field) || edit.unset.iter().any(|unset| unset == field) {
            let note = check_in_note(self.stored.view, &self.stored.id);
            edit.set.extend(note.map(|(field, check_in)| (field, serde_json::json!(check_in))));
        }
    }

    fn supply(&mut self) {
        let (stored, row) = (self.stored, self.row);
        for (cell, field) in [(Quantity, "quantity"), (Unit, "unit")] {
            let (new, what) = (value_of(row, cell), change(field, &stored.texts[cell], &row.texts[cell]));
            let is_same_unit = cell == Unit && comparable(&row.texts[Unit]) == comparable(&stored.texts[Unit]);
            if is_same_unit || !self.is_news(cell, field, stored.values(field).next()) {
                continue;
            }
            self.write(field, Some(new).filter(|new| new != ""), what, |merge, value| {
                merge.has_shown(&[cell], field, value) || merge.order(value) == Order::Later
            });
        }
        if self.merged.edit.set.contains_key("quantity") {
            self.merged.edit.set.extend(notes_for_a_count(stored.view, &self.keeps));
        }
    }

    fn notes(&mut self, note_fields: &[String]) {
        let (stored, row) = (self.stored, self.row);
        let first = stored.note_fields().flat_map(|field| stored.values(field)).next();
        let all_notes = format!("; {}; ", stored.texts[Notes]);
        let is_here = |note: &str| {
            all_notes.contains(&format!("; {note}; ")) || all_notes.split("; ").any(|it| is_same_note(it, note))
        };
        if stored.digests[Notes] == row.digests[Notes] || !self.is_news(Notes, NOTES, first) {
            let gone = row.notes.iter().filter(|(_, note)| self.exported.is_none() && !is_here(note));
            return self.merged.passed_over.extend(gone.map(|(_, note)| note.clone()));
        }
        // An export has all of the notes in one cell, so it speaks for every field of them.
        let is_whole =
            |it: &Version| self.exported.is_none() || self.replace || it.digests[Notes] == stored.digests[Notes];
        let spoken_for = stored.note_fields().filter(|_| row.version.as_ref().is_some_and(is_whole)).cloned();
        let named = row.notes.iter().map(|(field, _)| field).chain(note_fields).map(|field| stored.id.mark(field));
        for field in named.chain(spoken_for).collect::<BTreeSet<_>>() {
            let new = row.notes.iter().find(|(own, _)| stored.id.mark(own) == field).map(|(_, note)| note.as_str());
            let old = stored.values(&field).next().map(|value| cell_text(&value.value));
            let is_presence = self.is_presence(&field);
            let is_unchanged = match (&old, new) {
                // However an export's notes were edited, an injury stands while they still mention it.
                (Some(old), None) if is_presence && Presence::read(noted_cell(old)) == Some(Presence::Injured) => {
                    comparable(&row.texts[Notes]).contains(Presence::Injured.in_short())
                }
                (None, Some(new)) => row.version.is_none() && is_here(new),
                (Some(old), Some(new)) => old != new && is_same_note(old, new),
                (Some(old), None) => self.exported.is_none() && is_a_placeholder(note_parts(old).1),
                (None, None) => false,
            };
            if is_unchanged || row.unread_notes.iter().any(|unread| stored.id.mark(unread) == field) {
                continue;
            }
            let what = change(NOTES, &old.unwrap_or_default(), new.unwrap_or_default());
            self.write(&field, new.map(Value::from), what, |merge, value| {
                // Notes from two sheets are not versions of one fact, so a date counts only against another row's date.
                let is_later = merge.dated_source(value).is_some() && merge.order(value) == Order::Later;
                // The cell that checks a guest out takes the place of the one that checked them in.
                let is_the_check_out =
                    merge.replaces.iter().any(|by| Some(*by) == value.by) && row.left_by.is_some() && is_presence;
                // Only a person takes a death back.
                let is_a_death =
                    is_presence && Presence::read(noted_cell(&cell_text(&value.value))) == Some(Presence::Dead);
                ((is_later || is_the_check_out) && (!is_a_death || row.is_dead))
                    || merge.has_shown(&[Notes], &field, value)
            });
        }
    }
}

/// Whether two times are the same, or a spreadsheet has made one of the other by dropping its seconds.
fn are_one_time(a: i64, b: i64) -> bool {
    a == b || a == b - b.rem_euclid(60) || b == a - a.rem_euclid(60)
}

fn change(field: &str, from: &str, to: &str) -> String {
    let shown = |text: &str| if text.is_empty() { say!("exchange.blank") } else { text.into() };
    say!("exchange.change", field = term("field", field), from = shown(from), to = shown(to))
}
