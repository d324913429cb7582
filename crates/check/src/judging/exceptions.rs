//! The two cases in which a handheld may give less than its own record whole, and the limits of each.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use floodline_api::{DeviceId, RecordId, UpdateId};

use super::ledger::{Chronicle, Entry, WriteNo};
use super::versions::Bounds;
use super::{Judge, Standing};
use crate::history::View;
use crate::{Clause, Verdict};

/// A shelter in range sends a copy of a record that was edited blind within this long.
const COPY_DUE: Duration = Duration::from_secs(120);

/// What bears on one device's edits to records that it has no copy of.
#[derive(Clone, Default)]
pub struct Uncopied {
    /// Each record that it edited with no copy that it must have had, and when, until it shows a copy from its own disk.
    pub records: HashMap<RecordId, Duration>,
    /// The records that it created, and that a person has since released.
    released: HashSet<RecordId>,
    /// When it last showed another device's update.
    shown_others: Option<Duration>,
}

impl Uncopied {
    pub fn note_released(&mut self, device: DeviceId, record: RecordId) {
        self.released.extend((record.writer.device == device).then_some(record));
    }

    pub fn note_others_shown(&mut self, at: Duration) {
        self.shown_others = self.shown_others.max(Some(at));
    }
}

impl Judge<'_> {
    pub(super) fn note_copy_shown(&mut self, device: DeviceId, record: &Chronicle, view: &View, bounds: &Bounds) {
        let has_others = self.ledger.entries_of(record).any(|(_, it)| it.device != device && bounds.perhaps[it.slot]);
        let now = self.now;
        let uncopied = &mut self.standing_mut(device).uncopied;
        if has_others {
            uncopied.note_others_shown(now);
        }
        if view.kind.is_some() && view.copy_of.is_none() {
            uncopied.records.remove(&view.record);
        }
    }

    /// The exception to reading one's own writes: a handheld edited a record that it had no copy of, and its past may
    /// include updates to that which it lacks. It cannot, if the device has lost no disk, and has shown nothing from
    /// others since the record was created, unless it has let go of its own create by a release.
    pub(super) fn may_await_a_copy(&self, device: DeviceId, id: RecordId) -> bool {
        let Standing { uncopied, disk_lost_at, .. } = self.standing(device);
        let Some(&edited) = uncopied.records.get(&id) else { return false };
        let created = self.ledger.by_id.get(&id).and_then(|&create| self.ledger.entries[create].write.asked);
        let has_shown_since = uncopied.shown_others.is_some_and(|shown| created.is_none_or(|created| created <= shown));
        let may_lack_its_past = has_shown_since || disk_lost_at.is_some() || uncopied.released.contains(&id);
        !self.is_shelter(device) && may_lack_its_past && !self.is_copy_overdue(device, id, edited)
    }

    /// Whether an "unavailable here" lists each of the device's writes to the record that it must keep readable.
    pub(super) fn lists_all_own_writes(&self, device: DeviceId, id: RecordId, listed: &[UpdateId]) -> bool {
        let entries = self.ledger.records.get(&id).into_iter().flat_map(|record| self.ledger.entries_of(record));
        let mut own = entries
            .filter(|&(number, entry)| entry.device == device && entry.event <= self.event && self.must_keep(number));
        own.all(|(_, entry)| listed.contains(&entry.write.id))
    }

    /// The run has ended within reach of a shelter, or it has had 2 minutes beside one that has the record and its past.
    fn is_copy_overdue(&self, device: DeviceId, id: RecordId, edited: Duration) -> bool {
        let Some(&create) = self.ledger.by_id.get(&id) else { return false };
        let could_send = |shelter: DeviceId| {
            let (ours, theirs) = (self.standing(device), self.standing(shelter));
            let is_beside = ours.camp.is_some() && ours.camp == theirs.camp && !theirs.down;
            let is_due = |&number: &WriteNo| number == create || self.is_owed(device, number);
            let has_it = |number: WriteNo| self.holders.has_summary_since(number, shelter, self.now - COPY_DUE);
            is_beside
                && self.now - edited.max(ours.steady_since).max(theirs.steady_since) >= COPY_DUE
                && !self.is_ruled_out(device)
                && !self.is_ruled_out(shelter)
                && (0..self.ledger.entries.len()).filter(is_due).all(has_it)
        };
        let is_reachable = |shelter: DeviceId| self.are_connected(device, shelter) && !self.pasts.stranded[create];
        self.shelters.iter().any(|&shelter| is_reachable(shelter) || could_send(shelter))
    }

    /// A view may be called outdated only by a handheld that lacks another's write to it, and has no room for the news.
    pub(super) fn check_outdated(
        &self,
        device: DeviceId,
        record: &Chronicle,
        view: &View,
        bounds: &Bounds,
        verdict: &mut Verdict,
    ) {
        if !view.outdated {
            return;
        }
        let is_news = |number: WriteNo, entry: &Entry| entry.device != device && self.is_made(number);
        let lacks_some =
            self.ledger.entries_of(record).any(|(n, entry)| is_news(n, entry) && !bounds.surely[entry.slot]);
        let kept = self.standing(device).keeps.keys().filter_map(|id| self.ledger.records.get(id));
        let unshown = kept
            .flat_map(|record| self.ledger.entries_of(record))
            .filter(|&(number, entry)| is_news(number, entry) && !self.pasts.includes(device, entry));
        let needed = self.standing(device).disk_bytes + unshown.map(|(_, it)| u64::from(it.write.bytes)).sum::<u64>();
        let is_honest =
            !self.is_shelter(device) && lacks_some && needed >= self.history.device(device).capacity_bytes / 2;
        verdict.expect(Clause::Availability, is_honest, || {
            vec![self.tell_view(self.now, device, view, " as outdated, though it lacks nothing or has room for it")]
        });
    }
}
