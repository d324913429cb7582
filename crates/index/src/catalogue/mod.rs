//! A shelter's in-memory index for sorted and filtered lists, and for searches by description.
//!
//! It has a row of about 60 bytes for each record, so a page scans memory and then reads only its own records. A row is
//! added whenever a listed field changes, and none is removed: every candidate is checked against its record, so a stale
//! row costs only a read. Nothing is stored. Requests for lists build it, a step each. See journal/sorted-lists.md.

mod table;
#[cfg(test)]
mod tests;
mod texts;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Facets, Window};
use floodline_disk::Disk;
use floodline_membership::Membership;
use floodline_record::{AGAIN, DeviceId, Kind, Record, RecordId, Update, is_note};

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

#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
enum Extent {
    #[default]
    Nothing,
    Through(RecordId),
    Everything,
}

#[derive(Default)]
pub(super) struct Catalogue {
    extent: Extent,
    tables: BTreeMap<Kind, Table>,
    /// The records within the extent that need a new row.
    changed: BTreeSet<RecordId>,
    /// For each device whose camp has no known name yet: what stands for the name, and the records whose rows have that.
    provisional: BTreeMap<DeviceId, (Option<String>, BTreeSet<RecordId>)>,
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
    pub fn note(&mut self, update: &Update) {
        if Extent::Through(update.record()) <= self.extent && may_change_a_row(update) {
            self.changed.insert(update.record());
        }
    }

    /// Whether more records have changed than a page should have to wait for.
    pub fn has_work(&self) -> bool {
        self.changed.len() > CHANGES_A_STEP
    }

    /// Adds rows for a few of the records that have changed.
    pub fn refresh_some(&mut self, from: Sources) {
        for _ in 0..CHANGES_A_STEP {
            let Some(id) = self.changed.pop_first() else { return };
            if let Some(record) = from.records.get(from.disk, id) {
                self.add(from.membership, id, &record);
            }
        }
    }

    fn add(&mut self, membership: &Membership, id: RecordId, record: &Record) {
        let Some(origin) = record.origin else { return };
        let provisional = RefCell::new(&mut self.provisional);
        let home_camp = |device| {
            let camp = membership.home_camp(device);
            if !membership.knows_home_camp(device) {
                provisional.borrow_mut().entry(device).or_insert_with(|| (camp.clone(), BTreeSet::new())).1.insert(id);
            }
            camp
        };
        let facets = Facets::of(&outline(|_, field| Facets::reads(field), id, record, home_camp));
        self.tables.entry(origin.kind).or_default().push(id, facets);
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
        let renamed = self.provisional.extract_if(.., |&device, (camp, _)| *camp != from.membership.home_camp(device));
        self.changed.extend(renamed.flat_map(|(_, (_, records))| records));
        (0..STEPS_A_PAGE).for_each(|_| self.refresh_some(from));
        if !self.build_some(from) || !self.changed.is_empty() {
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
        let after = match self.extent {
            Extent::Nothing => None,
            Extent::Through(id) => Some(id),
            Extent::Everything => return true,
        };
        let add = |id, record: Record| self.add(from.membership, id, &record);
        let through = from.records.each_after(from.disk, after, BYTES_A_STEP, add);
        self.extent = through.map_or(Extent::Everything, Extent::Through);
        through.is_none()
    }
}
