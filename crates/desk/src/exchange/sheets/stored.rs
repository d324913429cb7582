//! A guest or a supply as the device has it, in the terms of a sheet.

use std::collections::BTreeSet;

pub use floodline_api::rows::IMPORTED;
use floodline_api::rows::row_in_mark;
use floodline_api::{EntryId, GUEST, Kind, Place, RecordView, UpdateId, ValueView};
use floodline_sheets::{normalise, one_line};
use serde_json::{Map, Value, json};

use super::cells::{Cell, Cells, Digests, GUEST_PARTS, digest};
use super::rows::{AsOf, Row};
use crate::entry::{CHECKED_OUT, Entry, LEFT_BY, NOTES, SAME, WITHHELD};
use crate::fields::{field, text, values_here};
use crate::unscreened::SCREENED;
use crate::words::term;

/// What an import notes of a row, so that the same cells are not taken for news again.
#[derive(Debug)]
pub struct Mark<'a> {
    /// The row's key. Marks that the first importer left have none.
    pub key: Option<&'a str>,
    /// The update that wrote the mark, and with it the row's values.
    pub by: Option<UpdateId>,
    pub digests: Digests,
    pub as_of: Option<AsOf>,
    /// For a row of an export, how many updates its record had there.
    pub updates: Option<u32>,
    /// The two halves of the row's `source`. Marks from earlier releases have neither, or only the first.
    pub source: Option<u32>,
    rest_of_source: Option<u32>,
}

impl<'a> Mark<'a> {
    /// The name and the value of a row's mark. It is a list, because a summary has room for a longer list than text.
    pub fn of(row: &Row) -> (String, Value) {
        let (as_of, updates) = (row.as_of, row.version.as_ref().and_then(|version| version.updates));
        let (first, last) = (as_of.map(|it| it.first), as_of.map(|it| it.last));
        let value = json!([row.digests.to_string(), first, last, updates, row.source[0], row.source[1], SCREENED]);
        (format!("{IMPORTED}/{}", row.key), value)
    }

    pub fn read(field: &'a str, stored: &ValueView) -> Option<Self> {
        let (key, digests) = row_in_mark(field, &stored.value)?;
        let first = stored.value[1].as_i64().filter(|_| digests[Cell::Updated] != 0);
        Some(Self {
            key,
            by: stored.by,
            // The first importer noted only the start of a date, which may have been a whole day.
            as_of: first.map(|first| AsOf { first, last: stored.value[2].as_i64().unwrap_or(first + 86_399) }),
            updates: stored.value[3].as_u64().and_then(|updates| updates.try_into().ok()),
            source: stored.value[4].as_u64().and_then(|source| source.try_into().ok()),
            rest_of_source: stored.value[5].as_u64().and_then(|rest| rest.try_into().ok()),
            digests,
        })
    }

    /// Whether its row had the same cells as this one. Among 80,000 rows, two are likely to share half of a `source`.
    pub fn has_source_of(&self, row: &Row) -> bool {
        let shares_a_cell = || [Cell::Place, Cell::Name].iter().any(|&cell| self.digests[cell] == row.digests[cell]);
        self.source == Some(row.source[0]) && self.rest_of_source.map_or_else(shares_a_cell, |it| it == row.source[1])
    }
}

#[derive(Debug)]
pub struct Stored<'a> {
    pub id: EntryId,
    pub view: &'a RecordView,
    pub place: Place,
    /// What an export has for it, but for `Cell::Updated`. For a guest who has left, it is who they were.
    pub texts: Cells<String>,
    pub digests: Digests,
    pub marks: Vec<Mark<'a>>,
    /// When it last changed, in seconds since 1970.
    pub changed_at: i64,
}

/// A guest's value as an object. It may have been written as a name alone.
pub fn details(value: &Value) -> Map<String, Value> {
    value.as_object().cloned().unwrap_or_else(|| Map::from_iter([("name".into(), value.clone())]))
}

/// A value as it would come back from a sheet.
pub fn cell_text(value: &Value) -> String {
    one_line(&normalise(&text(value)))
}

/// The fields whose names begin so.
fn fields_under(view: &RecordView, prefix: String) -> impl Iterator<Item = (&String, &Vec<ValueView>)> {
    view.fields.range(prefix.clone()..).take_while(move |(field, _)| field.starts_with(&prefix))
}

impl<'a> Stored<'a> {
    /// A supply, or everybody who is or has been on a roster.
    pub fn all_in(view: &'a RecordView, now: i64) -> Vec<Self> {
        let fields = view.fields.keys().chain(&view.pending).chain(view.departed.keys());
        let ids: BTreeSet<_> = match view.kind {
            Some(Kind::Supply) => [view.id.into()].into(),
            _ => fields.filter(|it| it.starts_with(GUEST)).map(|field| EntryId::of_field(view.id, field)).collect(),
        };
        let place = Place::of(view);
        ids.into_iter().map(|id| Self::new(id, view, place.clone(), now)).collect()
    }

    fn new(id: EntryId, view: &'a RecordView, place: Place, now: i64) -> Self {
        let marks = fields_under(view, id.mark(IMPORTED));
        let marks =
            marks.flat_map(|(field, values)| values.iter().filter_map(|value| Mark::read(field, value))).collect();
        let changed_at = now.saturating_sub_unsigned(view.age.seconds);
        let mut stored =
            Self { id, view, place, texts: Cells::default(), digests: Digests::default(), marks, changed_at };
        let mut notes: Vec<_> =
            stored.note_fields().flat_map(|field| stored.values(field)).map(|it| cell_text(&it.value)).collect();
        let mut texts = Cells::<String>::default();
        if let Some(value) = stored.guest() {
            let notes_at = stored.note_fields().flat_map(|field| stored.values(field)).map(|note| note.at);
            stored.changed_at = notes_at.fold(value.at, i64::max);
            let mut details = details(&value.value);
            GUEST_PARTS
                .into_iter()
                .for_each(|(cell, part)| texts[cell] = cell_text(&details.remove(part).unwrap_or_default()));
            notes.extend(details.iter().map(|(part, value)| format!("{part}: {}", cell_text(value))));
        } else if stored.id.guest.is_none() {
            for (cell, name) in [(Cell::Name, "item"), (Cell::Unit, "unit"), (Cell::Quantity, "quantity")] {
                texts[cell] = cell_text(&field(view, name).into());
            }
        } else if let Some(entry) = Entry::even_if_expired(stored.id.clone(), view, now) {
            (texts[Cell::Name], texts[Cell::Age], texts[Cell::Sex]) = (entry.name, entry.ages.to_text(), entry.sex);
        }
        notes.retain(|note| !note.is_empty());
        notes.dedup();
        (texts[Cell::Id], texts[Cell::Notes]) = (stored.id.to_string(), notes.join("; "));
        texts[Cell::Place] = cell_text(&stored.place.name.clone().into());
        (stored.digests, stored.texts) = (texts.digests(), texts);
        stored
    }

    /// A field's values that have arrived, other than removals.
    pub fn values(&self, field: &str) -> impl Iterator<Item = &'a ValueView> + Clone + use<'a> {
        values_here(self.view, field).iter().filter(|value| !value.removed)
    }

    /// The first of a guest's values, unless they have left or their details have not arrived.
    pub fn guest(&self) -> Option<&'a ValueView> {
        self.values(&self.id.guest_field()?).next()
    }

    /// When a guest left: by the date that their sheet gave, or else when they were checked out.
    pub fn left_at(&self) -> Option<i64> {
        let left = self.view.departed.get(&self.id.guest_field()?)?;
        let dates = self.values(&self.id.mark(LEFT_BY)).filter(|date| date.by == Some(left.by));
        Some(dates.filter_map(|date| date.value.as_i64()).fold(left.at, i64::min))
    }

    /// When any of a guest's marks or notes was last written.
    pub fn last_marked_at(&self) -> Option<i64> {
        fields_under(self.view, self.id.mark("")).flat_map(|(_, values)| values).map(|value| value.at).max()
    }

    pub fn note_fields(&self) -> impl Iterator<Item = &'a String> + use<'a> {
        fields_under(self.view, self.id.mark(NOTES)).map(|(field, _)| field)
    }

    /// Whether some long value of it, or of its place, has not arrived.
    pub fn is_incomplete(&self) -> bool {
        let (notes, guest) = (self.id.mark(NOTES), self.id.guest_field());
        let is_own = |field: &String| guest.as_ref().is_none_or(|guest| field == guest || field == "place");
        self.view.pending.iter().any(|field| is_own(field) || field.starts_with(&notes))
    }

    /// Whether it has this text in that cell, or an import has brought it.
    pub fn has_had(&self, cell: Cell, row: &Row) -> bool {
        let is_imported = || self.marks.iter().any(|mark| mark.digests[cell] == row.digests[cell]);
        self.digests[cell] == row.digests[cell] || self.digests[cell] == digest(&row.texts[cell]) || is_imported()
    }

    /// The accounts that differ from `texts`, as an export has them under `disputed`.
    pub fn other_accounts(&self) -> String {
        let fields =
            self.id.guest_field().map_or(vec!["item".into(), "quantity".into(), "unit".into()], |guest| vec![guest]);
        let others = fields.iter().map(String::as_str).chain(["place"]).flat_map(|field| {
            let values = values_here(self.view, field);
            values.iter().filter(|value| value.value != values[0].value)
        });
        let account = |it: &ValueView| if it.removed { term("status", CHECKED_OUT) } else { cell_text(&it.value) };
        others.map(account).collect::<Vec<_>>().join("; ")
    }

    pub fn has_a_verdict(&self) -> bool {
        fields_under(self.view, self.id.mark(SAME)).next().is_some()
    }

    fn is_imported(&self, value: &ValueView) -> bool {
        self.marks.iter().any(|mark| mark.by == value.by) && self.marks.iter().all(|mark| mark.key.is_some())
    }

    /// Whether it is a guest whom nobody has corrected or checked out, though they may have verdicts, messages or a mark.
    pub fn is_as_listed(&self) -> bool {
        let Some(guest) = self.id.guest_field().filter(|_| self.guest().is_some()) else { return false };
        let notes = fields_under(self.view, self.id.mark(NOTES)).flat_map(|(_, values)| values);
        notes.chain(values_here(self.view, &guest)).all(|value| self.is_imported(value))
    }

    /// Whether it is a guest of whom imports alone have said anything, even if one has checked them out.
    pub fn is_only_imported(&self) -> bool {
        let Some(left) = self.id.guest_field().and_then(|guest| self.view.departed.get(&guest)) else {
            return self.is_as_listed();
        };
        let mut notes = fields_under(self.view, self.id.mark(NOTES)).flat_map(|(_, values)| values);
        self.values(&self.id.mark(LEFT_BY)).any(|mark| mark.by == Some(left.by)) && notes.all(|it| self.is_imported(it))
    }

    /// Whether it is a guest to whom nothing but imports and casework has happened.
    pub fn is_untouched(&self) -> bool {
        let mut marks = fields_under(self.view, self.id.mark(WITHHELD)).flat_map(|(_, values)| values);
        self.is_as_listed() && marks.all(|value| self.is_imported(value))
    }
}

/// The date of the row that the update `by` imported for this entry, if the row had one.
pub fn date_of_row(view: &RecordView, id: &EntryId, by: UpdateId) -> Option<crate::Seen> {
    let values = fields_under(view, id.mark(IMPORTED)).flat_map(|(field, all)| all.iter().map(move |it| (field, it)));
    let as_of = values.filter(|(_, it)| it.by == Some(by)).find_map(|(field, it)| Mark::read(field, it)?.as_of)?;
    Some(crate::Seen::between(as_of.first, as_of.last))
}
