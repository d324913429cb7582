//! What is promised of a write when it is made, or refused.

use std::time::Duration;

use floodline_api::DeviceId;

use super::Judge;
use super::ledger::WriteNo;
use super::sights::Sight;
use crate::history::{Change, Write};
use crate::{Clause, Verdict};

/// An edit this soon after a read is taken to be of the copy that was read.
const SAME_SITTING: Duration = Duration::from_secs(10);
/// A device has room for its own writes up to at least this share of its disk.
const OWN_SHARE: u64 = 16;

/// What a write's device had been shown when it was made.
#[derive(Clone, Copy, Default)]
pub struct Origin {
    /// It had been shown the record that this one is about.
    pub knew_subject: bool,
    /// And it still had a copy of that: it had shown it lately, or nothing has befallen anyone since it did.
    pub had_subject: bool,
}

impl<'h> Judge<'h> {
    pub(super) fn wrote(&mut self, device: DeviceId, write: &'h Write, verdict: &mut Verdict) {
        let number = self.ledger.by_id[&write.id];
        self.check_id(device, write, number, verdict);
        if self.ledger.entries[number].event != self.event {
            return;
        }
        self.resume(device, verdict);
        let knew = |record| self.sights.has_shown_create(device, record);
        let origin = Origin {
            knew_subject: write.about.is_some_and(knew),
            had_subject: write.about.and_then(|subject| self.sights.last(device, subject)).is_some_and(|sight| {
                self.is_fresh(sight) || self.is_on_loan(sight) || (!sight.withdrawn && self.last_upset < sight.at)
            }),
        };
        self.origins[number] = origin;

        let sight = self.sights.last(device, write.record).filter(|sight| self.is_fresh(sight)).cloned();
        self.check_replaced(number, sight.as_ref(), verdict);
        self.bound_stocktakes(number, sight.as_ref());
        for earlier in write.replaced.iter().filter_map(|id| self.ledger.by_id.get(id)) {
            self.pasts.learn(self.ledger, device, *earlier, self.now);
        }
        self.pasts.wrote(self.ledger, number);
        self.repairs.wrote(device, number);
        if write.kind.is_some() {
            self.sights.created(device, write.record);
        }
        if write.asked.is_some() {
            self.holders.acknowledged(number, self.now);
        }

        let is_kept = self.sights.last(device, write.record).is_some_and(|sight| self.is_kept_for_an_edit(sight));
        let now = self.now;
        let standing = self.standing_mut(device);
        standing.bytes_written += u64::from(write.bytes);
        let had_copy = write.kind.is_some() || sight.is_some() || is_kept || standing.keeps.contains_key(&write.record);
        if !had_copy {
            standing.uncopied.insert(write.record, now);
        }
        standing.keeps.entry(write.record).or_insert(number);
    }

    /// Its device has neither released its record nor lost its disk since.
    pub(super) fn must_keep(&self, number: WriteNo) -> bool {
        let entry = &self.ledger.entries[number];
        self.standing(entry.device).keeps.get(&entry.write.record).is_some_and(|since| *since <= number)
    }

    fn is_fresh(&self, sight: &Sight) -> bool {
        !sight.withdrawn && self.now - sight.at <= SAME_SITTING && self.standing(sight.device).steady_since <= sight.at
    }

    fn check_id(&mut self, device: DeviceId, write: &Write, number: WriteNo, verdict: &mut Verdict) {
        let first = &self.ledger.entries[number];
        let is_repeat = first.event != self.event;
        let is_retry = write.retried && write.key.is_some() && write.key == first.write.key;
        let story = |judge: &Self, earlier, words: &str| {
            vec![judge.tell_write(earlier), judge.line(judge.now, device, format!("{words} {}", write.id))]
        };
        let fresh = write.id.writer.device == device && (!is_repeat || is_retry);
        verdict.expect(Clause::FreshIds, fresh, || story(self, number, "gives another write the id"));
        if let Some(key) = write.key {
            let earlier = *self.standing_mut(device).keys.entry(key).or_insert(write.id);
            let words = "is sent the same key again, and writes";
            verdict.expect(Clause::FreshIds, earlier == write.id, || story(self, self.ledger.by_id[&earlier], words));
        }
    }

    /// An edit takes the place of the values that it saw, and of no others.
    fn check_replaced(&self, number: WriteNo, sight: Option<&Sight>, verdict: &mut Verdict) {
        let (entry, write) = (&self.ledger.entries[number], self.ledger.entries[number].write);
        let record = &self.ledger.records[&write.record];
        if record.uncertain {
            return;
        }
        let fields =
            || write.changes.iter().filter(|(_, change)| !matches!(change, Change::Add(_))).map(|(field, _)| &**field);
        let touches = |field| record.fields[field].iter().take_while(|touch| touch.slot < entry.slot);
        let id_of = |slot: usize| self.ledger.entries[record.writes[slot]].write.id;
        let saw = |id| write.seen.as_ref().is_none_or(|seen| seen.contains(&id));

        for &id in &write.replaced {
            // A removal that stands alone is not shown, so it cannot be named as seen.
            let mut changes = fields().flat_map(touches).filter(|touch| id_of(touch.slot) == id);
            let fair = changes.any(|touch| saw(id) || touch.change == Change::Unset);
            let complaint = || format!("it replaces {id}, which is no value that its client had seen there");
            verdict.expect(Clause::Concurrent, fair, || vec![self.tell_write(number), complaint()]);
        }
        let Some(sight) = sight else { return };
        for (field, values) in sight.view.fields.iter().filter(|(field, _)| fields().any(|set| set == &**field)) {
            for id in values.iter().filter_map(|value| value.by).filter(|id| saw(*id)) {
                let gone = touches(field).any(|touch| id_of(touch.slot) == id && !touch.replaced_by.is_empty());
                verdict.expect(Clause::Concurrent, gone, || {
                    let shown = self.tell_view(sight.at, entry.device, sight.view, format!(", with {field} by {id}"));
                    vec![shown, self.tell_write(number), format!("it does not replace {id}")]
                });
            }
        }
    }

    pub(super) fn refused_as_full(&self, device: DeviceId, bytes: u32, verdict: &mut Verdict) {
        let written = self.standing(device).bytes_written * u64::from(self.history.one_record_in);
        let capacity = self.history.device(device).capacity_bytes;
        verdict.expect(Clause::OwnRoom, written + u64::from(bytes) >= capacity / OWN_SHARE, || {
            let words = format!("refuses {bytes} bytes as full, having written {written} to a disk of {capacity}");
            vec![self.line(self.now, device, words)]
        });
    }
}
