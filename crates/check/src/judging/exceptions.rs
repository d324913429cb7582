//! The two cases in which a handheld may give less than its own record whole, and the limits of each.

use std::collections::HashMap;
use std::time::Duration;

use floodline_api::{DeviceId, RecordId};

use super::Judge;
use super::ledger::{Chronicle, Entry, WriteNo};
use super::versions::Bounds;
use crate::history::View;
use crate::{Clause, Verdict};

/// A shelter in range sends a copy of a record that was edited blind within this long.
const COPY_DUE: Duration = Duration::from_secs(120);
/// After showing something new, a handheld needs its hub for this long, to learn which records are newer than that.
const HORIZON_DUE: Duration = Duration::from_secs(10);

/// What bears on one device's edits to records that it has no copy of.
#[derive(Clone, Default)]
pub struct Uncopied {
    /// Each record that it edited without having been shown it, and when, until it shows a copy from its own disk.
    pub records: HashMap<RecordId, Duration>,
    /// When it last showed another device's update.
    shown_others: Option<Duration>,
    /// That came from a hub, and nothing befell anyone just afterwards.
    knows_horizon: bool,
}

impl Uncopied {
    pub fn note_others_shown(&mut self, now: Duration, is_from_a_hub: bool) {
        (self.shown_others, self.knows_horizon) = (Some(now), is_from_a_hub);
    }

    pub fn note_upset(&mut self, now: Duration) {
        self.knows_horizon &= self.shown_others.is_some_and(|at| now - at > HORIZON_DUE);
    }
}

impl Judge<'_> {
    pub(super) fn note_copy_shown(&mut self, device: DeviceId, record: &Chronicle, view: &View, bounds: &Bounds) {
        let has_others = self.ledger.entries_of(record).any(|(_, it)| it.device != device && bounds.perhaps[it.slot]);
        let (now, has_room) = (self.now, self.has_room(device));
        let uncopied = &mut self.standing_mut(device).uncopied;
        if has_others {
            uncopied.note_others_shown(now, view.copy_of.is_some() && has_room);
        }
        if view.kind.is_some() && view.copy_of.is_none() {
            uncopied.records.remove(&view.record);
        }
    }

    /// The exception to reading one's own writes: a handheld edited a record that it had no copy of, and its past may
    /// include others' updates to that.
    pub(super) fn may_await_a_copy(&self, device: DeviceId, id: RecordId) -> bool {
        let uncopied = &self.standing(device).uncopied;
        let (Some(&edited), Some(record)) = (uncopied.records.get(&id), self.ledger.records.get(&id)) else {
            return false;
        };
        let mut firsts = self.ledger.by_writer.iter().filter_map(|writes| Some(&self.ledger.entries[*writes.first()?]));
        let has_others = uncopied.shown_others.is_some()
            || firsts.any(|first| first.device != device && self.pasts.includes(device, first));
        let is_newer_than_its_past = uncopied.knows_horizon
            && uncopied.shown_others.is_some_and(|shown| {
                let is_later = |entry: &Entry| entry.write.asked.is_some_and(|asked| asked > shown + HORIZON_DUE);
                self.ledger.entries_of(record).all(|(_, entry)| is_later(entry))
            });
        !self.is_shelter(device) && has_others && !is_newer_than_its_past && !self.is_copy_overdue(device, id, edited)
    }

    /// The run has ended within reach of a shelter, or it has had 2 minutes beside one that has the record and its past.
    fn is_copy_overdue(&self, device: DeviceId, id: RecordId, edited: Duration) -> bool {
        let Some(&create) = self.ledger.by_id.get(&id) else { return false };
        let since = edited.max(self.last_upset);
        let could_send = |shelter: DeviceId| {
            let (ours, theirs) = (self.standing(device), self.standing(shelter));
            let is_beside = ours.camp.is_some() && ours.camp == theirs.camp && !theirs.down;
            let is_due = |&number: &WriteNo| number == create || self.is_owed(device, number);
            let has_it = |number: WriteNo| self.holders.has_summary_since(number, shelter, self.now - COPY_DUE);
            is_beside
                && self.now - since >= COPY_DUE
                && self.has_room(device)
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
