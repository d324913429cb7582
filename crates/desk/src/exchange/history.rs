//! Every row that has been imported for a guest or a supply, and the one rule for files that arrive out of order.
//!
//! A row is compared with the last one that was imported, and not with the current values. That tells a change in the
//! file from a change at the desk, so that importing again undoes nobody's work.
//!
//! A cell *goes back* if it has a value that an earlier row had, and that a later import replaced. Its file may be an
//! older one, or a second person's copy, or somebody may have put the value back on purpose. The row alone cannot
//! say which. So it is applied only if another of the file's rows shows that the file was made from the later one.

use std::collections::BTreeSet;

use floodline_api::{DeviceId, Edit, EntryId, RecordView, ValueView};
use serde_json::{Value, json};

use super::Import;
use super::digests::{Digests, digest};
use super::sheet::Row;
use crate::fields::{text, values_here};
use crate::fingerprint;
use crate::imported::{Edition, Version};

/// The mark that holds the last row of a sheet that was imported for a guest or a supply. Each earlier row is in a
/// mark of its own, which is named after this one.
pub const IMPORTED: &str = "imported";
/// The same for rows of this fleet's own exports. They are kept apart, so that importing an export does not make the
/// desk forget what a sheet said.
pub const EDITED: &str = "imported-export";

/// In a guest's `version`, it comes before the numbers of an `Export`, which dots separate.
pub const ROSTER_UPDATES: &str = "-u";
/// Two files that were saved within this time are in no known order.
pub const SAVED_SLACK_S: i64 = 60;

/// Whether a supply's field is part of its history of imports.
pub fn is_history(field: &str) -> bool {
    [IMPORTED, EDITED].contains(&field.split('/').next().unwrap_or_default())
}

/// What orders the exports of a guest. It changes with other guests too, so it is no part of a row's digests.
#[derive(Clone, Copy, Default)]
struct Export {
    /// How many updates the guest's roster had.
    updates: Option<u64>,
    /// When the guest had last changed.
    changed_at: Option<i64>,
    /// For a shelter's export: its device, and the time of its `Edition`.
    device: Option<u32>,
    at: Option<i64>,
}

impl Export {
    fn is_after(self, other: Self) -> bool {
        let version = |it: Self| {
            let edition = Edition { fleet: 0, device: DeviceId(it.device?), at: it.at?, updates: it.updates? };
            Some(Version { date: None, revised: it.changed_at, edition: Some(edition) })
        };
        match version(self).zip(version(other)).filter(|_| self.device == other.device) {
            Some((ours, theirs)) => ours.compare(theirs).is_gt(),
            // The number also falls when a fleet goes back to a backup, so a guest who has changed since is not held to it.
            None => other.updates.is_some() && self.updates > other.updates && self.changed_at >= other.changed_at,
        }
    }
}

/// The digest of a row's `version`, and what that says of its export.
fn version(row: &Row) -> (String, Export) {
    let version = row.get("version");
    let (own, rest) = version.split_once(ROSTER_UPDATES).unwrap_or((version, ""));
    let number = |nth: usize| rest.split('.').nth(nth).unwrap_or_default();
    let (updates, changed_at) = (number(0).parse().ok(), number(1).parse().ok());
    (digest(own), Export { updates, changed_at, device: number(2).parse().ok(), at: number(3).parse().ok() })
}

/// A row as it is remembered. An earlier release stored only the cells.
#[derive(Clone)]
struct Past<const N: usize> {
    cells: Digests<N>,
    /// The id of the import that brought it.
    import: Option<String>,
    /// The digest of its `version`, which is empty unless it came from some fleet's export.
    version: Option<String>,
    /// The layout of its sheet.
    columns: Option<String>,
    /// For a guest of another fleet's export.
    export: Export,
    /// For a sheet that is no export: when its file was last saved.
    saved_at: Option<i64>,
}

impl<const N: usize> Past<N> {
    fn parse(stored: &ValueView) -> Option<Self> {
        let part = |at: usize| stored.value[at].as_str().map(String::from);
        let (device, at) = (stored.value[8].as_u64().and_then(|it| it.try_into().ok()), stored.value[7].as_i64());
        Some(Self {
            cells: Digests::parse(&part(0)?)?,
            version: part(1).or(part(2)),
            import: part(3),
            columns: part(4),
            export: Export { updates: stored.value[5].as_u64(), changed_at: stored.value[6].as_i64(), device, at },
            saved_at: at.filter(|_| device.is_none()),
        })
    }

    fn has_version_of(&self, row: &Row) -> bool {
        self.version.as_ref().is_none_or(|own| *own == version(row).0)
    }
}

/// The rows that one sheet, or the copies of one export, have had for a guest or a supply.
#[derive(Clone)]
pub struct History<const N: usize> {
    /// There are several if devices imported at the same time.
    last: Vec<Past<N>>,
    earlier: Vec<Past<N>>,
}

impl<const N: usize> History<N> {
    pub fn of_sheets(view: &RecordView, id: &EntryId) -> Self {
        let mark = id.mark(IMPORTED);
        let prefix = format!("{mark}/");
        let earlier = view.fields.range(prefix.clone()..).take_while(|(field, _)| field.starts_with(&prefix));
        Self {
            last: values_here(view, &mark).iter().filter_map(Past::parse).collect(),
            earlier: earlier.flat_map(|(_, values)| values).filter_map(Past::parse).collect(),
        }
    }

    /// The history of the export that `row` is from. It starts with the row as it was exported.
    pub fn of_export(view: &RecordView, id: &EntryId, row: &Row, exported: &Digests<N>) -> Self {
        let mark = id.mark(EDITED);
        let of_this_export = |stored: &ValueView| Past::parse(stored).filter(|past| past.has_version_of(row));
        let prefix = format!("{mark}/");
        let fields = view.fields.range(prefix.clone()..).take_while(|(field, _)| field.starts_with(&prefix));
        let mut replaced: Vec<_> = fields.flat_map(|(_, values)| values).collect();
        replaced.sort_by_key(|stored| (stored.at, stored.by));

        let mut earlier = vec![Past {
            cells: exported.clone(),
            import: None,
            version: None,
            columns: None,
            export: Export::default(),
            saved_at: None,
        }];
        earlier.extend(replaced.into_iter().filter_map(of_this_export));
        let mut last: Vec<_> = values_here(view, &mark).iter().filter_map(of_this_export).collect();
        if last.is_empty() {
            last.extend(earlier.pop());
        }
        Self { last, earlier }
    }

    pub fn last(&self) -> impl Iterator<Item = &Digests<N>> {
        self.last.iter().map(|past| &past.cells)
    }

    pub fn all(&self) -> impl Iterator<Item = &Digests<N>> {
        self.last.iter().chain(&self.earlier).map(|past| &past.cells)
    }

    pub fn is_empty(&self) -> bool {
        self.last.is_empty()
    }

    /// Whether the last row was from a sheet with other columns, so that its having the same notes says nothing.
    pub fn has_other_columns_than(&self, row: &Row) -> bool {
        !row.is_exported() && self.last.iter().any(|past| past.columns.as_ref().is_some_and(|it| *it != row.layout()))
    }

    pub fn is_from_an_earlier_release(&self) -> bool {
        self.last.iter().any(|past| past.import.is_none())
    }

    pub fn has_version_of(&self, row: &Row) -> bool {
        self.last.iter().any(|past| past.has_version_of(row))
    }

    /// Whether a row is from an earlier export of another fleet's roster than the last one was.
    pub fn is_after(&self, row: &Row) -> bool {
        self.last.iter().any(|past| past.export.is_after(version(row).1))
    }

    /// Whether a file that was saved after this one is a version of this sheet, or was the first to give `cell` its value.
    /// Copying can make a file look newer than it is, so this is only ever a reason to change less. A time in the future
    /// holds up no file.
    pub fn was_saved_after(&self, import: &Import, row: &Row, cell: Option<usize>) -> bool {
        let Some(own) = import.saved_at.filter(|_| !row.is_exported()) else { return false };
        let is_later = |past: &Past<N>| past.saved_at.is_some_and(|at| own + SAVED_SLACK_S <= at && at <= import.now);
        let all = || self.last.iter().chain(&self.earlier);
        let came_later = |at: usize, last: &Past<N>| {
            let (same, other): (Vec<_>, Vec<_>) = all().partition(|it| it.cells.0[at] == last.cells.0[at]);
            let changed_at = other.iter().map(|it| it.saved_at).max().flatten();
            is_later(last) && same.into_iter().filter(|it| it.saved_at >= changed_at).all(is_later)
        };
        all().any(|past| is_later(past) && past.columns.as_ref().is_some_and(|it| row.has_layout(it)))
            || cell.is_some_and(|at| self.last.iter().any(|last| !last.cells.0[at].is_empty() && came_later(at, last)))
    }

    /// The earlier rows that the file of `row` could have had. Another fleet's export has new versions for new rows.
    /// Blank notes from other columns say something else than this row's would, so they are left out `for_notes`.
    pub fn earlier<'a>(&'a self, row: &'a Row, for_notes: bool) -> impl Iterator<Item = &'a Digests<N>> {
        let is_comparable = move |past: &&Past<N>| {
            !for_notes || !row.get("notes").is_empty() || past.columns.as_ref().is_none_or(|it| row.has_layout(it))
        };
        self.earlier.iter().filter(|past| past.has_version_of(row)).filter(is_comparable).map(|past| &past.cells)
    }
}

/// The imports whose files the present one has been shown to be made from.
#[derive(Default)]
pub struct Ancestors(BTreeSet<String>);

impl Ancestors {
    /// A file that repeats a row which one import was the first to bring was made from that import's file.
    pub fn learn<const N: usize>(&mut self, history: &History<N>, repeats: impl Fn(&Digests<N>) -> bool) {
        if !history.earlier.iter().any(|past| repeats(&past.cells)) {
            self.0.extend(history.last.iter().filter(|past| repeats(&past.cells)).filter_map(|it| it.import.clone()));
        }
    }

    /// Whether the file's author had seen the last row of this history, and so may take its cells back.
    pub fn have_seen<const N: usize>(&self, history: &History<N>) -> bool {
        history.last.iter().all(|past| past.import.as_ref().is_some_and(|import| self.0.contains(import)))
    }
}

/// How a row is stored: as a list, because a summary has room for a longer list than text. `date` is a stocktake's.
pub fn stored<const N: usize>(row: &Row, cells: &Digests<N>, import: &Import, mark: &str, date: Option<i64>) -> Value {
    let (version, Export { updates, changed_at, device, at }) = version(row);
    let at = if row.is_exported() { at } else { import.saved_at };
    match mark.ends_with(EDITED) {
        true => json!([cells.to_text(), version, null, import.id]),
        false => json!([cells.to_text(), date, version, import.id, row.layout(), updates, changed_at, at, device]),
    }
}

/// Makes a row the last one in a mark. The rows that it replaces there become earlier ones.
pub fn remember(edit: &mut Edit, view: Option<&RecordView>, mark: &str, stored: Value) {
    for last in view.map_or(&[][..], |view| values_here(view, mark)).iter().filter(|last| !last.removed) {
        let parts = [0, 1, 2, 4].map(|at| text(&last.value[at]));
        edit.set.insert(format!("{mark}/{}", &fingerprint(parts.iter().map(String::as_str))[..8]), last.value.clone());
    }
    edit.set.insert(mark.into(), stored);
}
