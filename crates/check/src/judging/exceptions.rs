//! The two cases in which a handheld or a vehicle may give less than its own record whole, and the limits of each.

use std::collections::BTreeMap;
use std::time::Duration;

use floodline_api::{DeviceId, RecordId};

use super::Judge;
use super::ledger::{Chronicle, Entry, WriteNo};
use super::versions::Bounds;
use crate::history::{Change, OwnWrite, View};
use crate::{Clause, Verdict};

/// A shelter in range sends a copy of a record that was edited blind within this long.
const COPY_DUE: Duration = Duration::from_secs(120);

impl Judge<'_> {
    /// A device that has no copy of a record answers "unavailable here" from the first, so only a shelter may show a
    /// version that has nothing but its own edits. A copy from the device's own disk ends the exception.
    pub(super) fn check_is_a_copy(
        &mut self,
        device: DeviceId,
        record: &Chronicle,
        view: &View,
        bounds: &Bounds,
        verdict: &mut Verdict,
    ) {
        let has_others = self.ledger.entries_of(record).any(|(_, it)| it.device != device && bounds.perhaps[it.slot]);
        verdict.expect(Clause::Availability, self.is_shelter(device) || view.kind.is_some() || has_others, || {
            vec![self.tell_view(self.now, device, view, ", which has only its own edits and so is no copy")]
        });
        if view.kind.is_some() && view.copy_of.is_none() {
            self.standing_mut(device).uncopied.remove(&view.record);
        }
    }

    /// The exception to reading one's own writes: a handheld or a vehicle edited a record that it had no copy of, and
    /// no shelter has yet had the time to send one.
    pub(super) fn may_await_a_copy(&self, device: DeviceId, id: RecordId) -> bool {
        let standing = self.standing(device);
        // A lost disk does not end the duty to keep a record that it created. Only a release or a new session does.
        let is_its_own = id.writer.device == device
            && !standing.released.contains(&id)
            && self.ledger.by_id.get(&id).is_some_and(|&create| self.is_owed(device, create));
        let edited = standing.uncopied.get(&id);
        !self.is_shelter(device)
            && !is_its_own
            && edited.is_some_and(|&edited| !self.is_copy_overdue(device, id, edited))
    }

    /// Whether an "unavailable here" lists each of the device's writes to the record that it must keep readable.
    pub(super) fn lists_all_own_writes(&self, device: DeviceId, id: RecordId, listed: &[OwnWrite]) -> bool {
        let entries = self.ledger.records.get(&id).into_iter().flat_map(|record| self.ledger.entries_of(record));
        let mut own = entries
            .filter(|&(number, entry)| entry.device == device && entry.event <= self.event && self.must_keep(number));
        own.all(|(_, entry)| listed.iter().any(|it| it.id == entry.write.id))
    }

    /// An edit that comes with "unavailable here" is the device's own, with its age and with the changes that it made.
    /// A value may be left out only once a later edit of the device's has replaced it, or after a lost disk.
    pub(super) fn check_listed(&self, device: DeviceId, id: RecordId, listed: &OwnWrite, verdict: &mut Verdict) {
        let ending =
            |words: &str| self.line(self.now, device, format!("lists {} as its edit to {id}{words}", listed.id));
        let is_its_own = |&number: &WriteNo| {
            let entry = &self.ledger.entries[number];
            (entry.device, entry.write.record) == (device, id) && self.is_made(number)
        };
        let Some(number) = self.ledger.by_id.get(&listed.id).copied().filter(is_its_own) else {
            let was_unanswered = listed.id.writer.device == device
                && self.ledger.interrupted.contains(&listed.id)
                && self.ledger.records.get(&id).is_some_and(|record| record.uncertain);
            return verdict.expect(Clause::OwnWrites, was_unanswered, || vec![ending(", which it never made")]);
        };
        let (entry, record) = (&self.ledger.entries[number], &self.ledger.records[&id]);
        let is_replaced = |field: &str| {
            let touches = record.fields[field].iter().filter(|touch| touch.slot == entry.slot);
            let mut later = touches.flat_map(|touch| &touch.replaced_by).map(|&slot| record.writes[slot]);
            record.uncertain || later.any(|by| is_its_own(&by))
        };
        let may_be_left_out = |(field, change): &(Box<str>, Change)| {
            !self.must_keep(number) || (matches!(change, Change::Set(..)) && is_replaced(field))
        };
        let is_exact = listed.changes.iter().all(|change| entry.write.changes.contains(change))
            && entry.write.changes.iter().all(|change| listed.changes.contains(change) || may_be_left_out(change));
        verdict.expect(Clause::OwnWrites, is_exact, || vec![self.tell_write(number), ending(", with other changes")]);
        verdict.expect(Clause::Age, self.is_honest_age(listed.age, entry.clock, &[device], [device]), || {
            vec![self.tell_write(number), ending(&format!(", with {:?}", listed.age))]
        });
    }

    /// The run has ended within reach of a shelter that may show the record, or the device has had 2 minutes beside
    /// one that has the record, the past of its create, and the device's past.
    pub(super) fn is_copy_overdue(&self, device: DeviceId, id: RecordId, edited: Duration) -> bool {
        let Some(&create) = self.ledger.by_id.get(&id) else { return false };
        let could_send = |shelter: DeviceId| {
            let (ours, theirs) = (self.standing(device), self.standing(shelter));
            let is_beside = ours.camp.is_some() && ours.camp == theirs.camp && !theirs.down;
            let is_due = |&number: &WriteNo| number == create || self.is_owed(device, number);
            let has_it = |number: WriteNo| self.copies.has_summary_since(number, shelter, self.now - COPY_DUE);
            is_beside
                && self.now - edited.max(ours.steady_since).max(theirs.steady_since) >= COPY_DUE
                && !self.is_ruled_out(device)
                && !self.is_ruled_out(shelter)
                && (0..self.ledger.entries.len()).filter(is_due).all(has_it)
                // A shelter also has on its disk the writes that it must hold back.
                && !self.pasts.resting_on(|earlier| !has_it(earlier))[create]
                && !self.lacks_unsampled_past(shelter, device, is_due)
        };
        self.shelters.iter().any(|&shelter| could_send(shelter)) || self.is_showable_in_the_end(device, create)
    }

    /// What the device had learnt before it lost a disk is left out, since a new session may have ended that past.
    fn lacks_unsampled_past(&self, shelter: DeviceId, device: DeviceId, is_due: impl Fn(&WriteNo) -> bool) -> bool {
        // Each write that is due brings all that its own device had learnt by then.
        let due = (0..self.ledger.entries.len()).filter(is_due).map(|number| &self.ledger.entries[number]);
        let mut until = due.map(|entry| (entry.device, entry.at)).chain([(device, self.now)]).collect();
        let since = |device| self.standing(device).disk_lost_at.unwrap_or_default();
        let direct = BTreeMap::clone(&until);
        self.unsampled.widen(since, &mut until);
        // An update outside the sample may in turn depend on one within it.
        let lacks = |number| !self.copies.has_summary_since(number, shelter, self.now - COPY_DUE);
        let waits = self.pasts.resting_on(lacks);
        for (&writer, &written) in until.iter().filter(|&(writer, written)| direct.get(writer) != Some(written)) {
            let mut learnt = self.pasts.learnt_by(self.ledger, writer).into_iter();
            if learnt.any(|(number, at)| at < written && (lacks(number) || waits[number])) {
                let [shelter, writer] = [shelter, writer].map(|it| &self.history.device(it).name);
                let words = format!("awaits a copy while {shelter} lacks what {writer} had seen");
                self.unsampled_waits.borrow_mut().extend([self.line(self.now, device, words)]);
                return true;
            }
        }
        let lacking = until.into_iter().find_map(|(device, until)| {
            self.unsampled.find_lacking((device, since(device)..until), (shelter, self.now - COPY_DUE))
        });
        let remark = |(record, owed)| {
            let shelter = &self.history.device(shelter).name;
            self.line(self.now, device, format!("awaits a copy while {shelter} lacks {owed:?} of {record}"))
        };
        self.unsampled_waits.borrow_mut().extend(lacking.map(remark));
        lacking.is_some()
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
