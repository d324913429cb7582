//! A shelter's in-memory index for sorted and filtered lists, and for searches by description.
//!
//! It has a row of about 60 bytes for each record, so a page scans memory and then reads only its own records. A row is
//! added whenever a listed field changes, and none is removed: every candidate is checked against its record, so a stale
//! row costs only a read. Requests for lists build it, or load its `stored` copy, a step each.
//! See journal/sorted-lists.md.

mod stored;
mod table;
#[cfg(test)]
mod tests;
mod texts;

use std::cell::RefCell;
use std::collections::BTreeMap;

use floodline_api::{Facets, Window};
use floodline_disk::Disk;
use floodline_membership::Membership;
use floodline_record::{AGAIN, DeviceId, Kind, Record, RecordId, Update, is_note};
use serde::{Deserialize, Serialize};

use self::stored::{Change, Progress, Stored};
use self::table::Table;
use super::records::Records;
use super::sorted::{First, MAX_SORTED, outline};

/// One step of building reads this much of the records, which takes a few milliseconds.
const BYTES_A_STEP: usize = 128 << 10;
/// A step of folding stores no more records than this, so the catalogue keeps pace with it.
const CHANGES_A_STEP: usize = 96;
/// A request for a page does so many such steps, in about 10 ms.
const STEPS_A_PAGE: usize = 8;

/// Some records, and the id to go on from if there may be more.
pub(super) type Page = (Vec<(RecordId, Record)>, Option<RecordId>);

#[derive(Clone, Copy, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
enum Extent {
    #[default]
    Nothing,
    Through(RecordId),
    Everything,
}

#[derive(Default)]
pub(super) struct Catalogue {
    progress: Progress,
    stored: Stored,
    tables: BTreeMap<Kind, Table>,
    /// For each device whose camp has no known name yet: what stands for the name, and the records whose rows have that.
    provisional: Provisional,
}

type Provisional = BTreeMap<DeviceId, (Option<String>, Vec<RecordId>)>;

fn apply(tables: &mut BTreeMap<Kind, Table>, provisional: &mut Provisional, change: Change) {
    match change {
        Change::Row(kind, row, guesses) => {
            for (device, camp) in guesses {
                provisional.entry(device).or_insert((camp, Vec::new())).1.push(row.record);
            }
            tables.entry(kind).or_default().push(row);
        }
        Change::Renamed(device) => _ = provisional.remove(&device),
    }
}

/// What the catalogue is derived from.
#[derive(Clone, Copy)]
pub(super) struct Sources<'a> {
    pub disk: &'a dyn Disk,
    pub records: &'a Records,
    pub membership: &'a Membership,
}

fn may_change_a_row(update: &Update) -> bool {
    let matters = |field: &str| Facets::reads(field) || field.starts_with(AGAIN) || is_note(field);
    update.origin().is_some() || update.changes.iter().any(|change| matters(&change.field))
}

impl Catalogue {
    pub fn open(disk: &dyn Disk, records: &Records) -> Self {
        let (stored, progress) = Stored::open(disk, records);
        Self { stored, progress, ..Self::default() }
    }

    /// It must be called whenever the records begin a batch.
    pub fn save(&mut self, disk: &mut dyn Disk, records: &Records) {
        if !self.stored.save(disk, records, &self.progress) {
            *self = Self::default();
        }
    }

    /// The records have changed in ways that it has not been told of.
    pub fn discard(&mut self, disk: &mut dyn Disk, records: &Records) {
        *self = Self { stored: Stored::void(), ..Self::default() };
        self.save(disk, records);
    }

    pub fn note(&mut self, update: &Update) {
        if Extent::Through(update.record()) <= self.progress.extent && may_change_a_row(update) {
            let is_new = self.progress.changed.insert(update.record());
            self.progress.outdated += u64::from(is_new && !update.is_create());
        }
    }

    /// Whether more records have changed than a page should have to wait for, or many rows are unsaved.
    pub fn has_work(&self) -> bool {
        self.progress.changed.len() > CHANGES_A_STEP || self.stored.is_due()
    }

    pub fn is_save_due(&self) -> bool {
        self.stored.is_due()
    }

    /// Loads some stored rows, or if there are no more, adds rows for a few of the records that have changed.
    pub fn refresh_some(&mut self, from: Sources) {
        if !self.stored.is_loaded() {
            if !self.stored.load_some(from.disk, |change| apply(&mut self.tables, &mut self.provisional, change)) {
                *self = Self { stored: Stored::void(), ..Self::default() };
            }
            return;
        }
        for _ in 0..CHANGES_A_STEP {
            let Some(id) = self.progress.changed.pop_first() else { return };
            if let Some(record) = from.records.get(from.disk, id) {
                self.add(from.membership, id, &record);
            }
        }
    }

    fn add(&mut self, membership: &Membership, id: RecordId, record: &Record) {
        let Some(origin) = record.origin else { return };
        let guesses = RefCell::new(BTreeMap::new());
        let home_camp = |device| {
            let camp = membership.home_camp(device);
            if !membership.knows_home_camp(device) {
                guesses.borrow_mut().insert(device, camp.clone());
            }
            camp
        };
        let facets = Facets::of(&outline(|_, field| Facets::reads(field), id, record, home_camp));
        let mut text = String::new();
        let row = self.tables.entry(origin.kind).or_default().row_for(id, &facets, &mut text);
        self.progress.rows += 1;
        self.make(Change::Row(origin.kind, row, guesses.take().into_iter().collect()));
    }

    fn make(&mut self, change: Change) {
        self.stored.note(&change);
        apply(&mut self.tables, &mut self.provisional, change);
    }

    /// Has new rows made for the records whose camps were guessed at wrongly.
    fn note_renamed_camps(&mut self, membership: &Membership) {
        let renamed = self.provisional.iter().filter(|&(&device, (camp, _))| *camp != membership.home_camp(device));
        for device in Vec::from_iter(renamed.map(|(&device, _)| device)) {
            self.progress.changed.extend(&self.provisional[&device].1);
            self.make(Change::Renamed(device));
        }
    }

    /// The first `limit` records in the window, among those after `after`. Until the catalogue is whole, it gives an
    /// empty page that must be asked for again. It gives nothing if finding them would take too many reads.
    pub fn page(
        &mut self,
        from: Sources,
        kind: Kind,
        window: &Window,
        after: Option<RecordId>,
        limit: usize,
    ) -> Option<Page> {
        let was_loaded = self.stored.is_loaded();
        if was_loaded {
            self.note_renamed_camps(from.membership);
        }
        (0..STEPS_A_PAGE).for_each(|_| self.refresh_some(from));
        if !was_loaded || !self.build_some(from) || !self.progress.changed.is_empty() {
            return Some((Vec::new(), Some(after.unwrap_or_default())));
        }

        let table = self.tables.entry(kind).or_default();
        [2 * limit, 2 * MAX_SORTED].into_iter().find_map(|count| {
            let (candidates, mut first) = (table.first(window, after, count), First::new(window, limit));
            for candidate in &candidates {
                if first.ends_before(candidate) {
                    return Some((first.into_records(), None));
                }
                if let Some(record) = from.records.get(from.disk, candidate.record) {
                    first.offer(candidate.record, record, |device| from.membership.home_camp(device));
                }
            }
            (candidates.len() < count).then(|| (first.into_records(), None))
        })
    }

    /// Returns whether it has every record.
    fn build_some(&mut self, from: Sources) -> bool {
        let after = match self.progress.extent {
            Extent::Nothing => None,
            Extent::Through(id) => Some(id),
            Extent::Everything => return true,
        };
        let add = |id, record: Record| self.add(from.membership, id, &record);
        let through = from.records.each_after(from.disk, after, BYTES_A_STEP, add);
        self.progress.extent = through.map_or(Extent::Everything, Extent::Through);
        through.is_none()
    }
}
