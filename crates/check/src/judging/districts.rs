//! What a fleet of several districts promises besides the other clauses: that waiting is explained, and that it ends.

use std::time::Duration;

use floodline_api::{DeviceId, RecordId, Stage};

use super::Judge;
use super::ages::SLACK_SECONDS;
use crate::history::View;
use crate::{Clause, Verdict};

/// A phone has found its hub and handed in its writes by then, since they must be on three disks.
const HANDED_IN_WITHIN: Duration = Duration::from_mins(2);
/// An ask goes to the whole fleet after four days, so this leaves it six more.
const FETCHED_WITHIN: Duration = Duration::from_hours(10 * 24);
/// Writes and faults that come this soon after a fetch are still part of the run's busy time.
const LAST_BURST: Duration = Duration::from_hours(24);

impl Judge<'_> {
    /// A phone's own status must name what its writes wait for, if its camp's shelter lacks some of their past.
    pub(super) fn named_awaited(&self, device: DeviceId, named: usize, verdict: &mut Verdict) {
        let Some(camp) = self.standing(device).camp.filter(|_| self.history.every_commit) else { return };
        let is_settled_in = |other: DeviceId| {
            let standing = self.standing(other);
            !standing.down
                && standing.steady_since + HANDED_IN_WITHIN <= self.now
                && standing.disk_lost_at.is_none()
                && self.has_room(other)
                && !self.is_ruled_out(other)
        };
        let shelters: Vec<_> =
            self.shelters.iter().filter(|shelter| self.standing(**shelter).camp == Some(camp)).collect();
        let [&hub] = shelters[..] else { return };
        let has_editions = || self.history.rows.iter().any(|row| row.first().is_some_and(|piece| piece.in_edition));
        if hub == device || !is_settled_in(hub) || !is_settled_in(device) || !has_editions() {
            return;
        }
        let waits = self.pasts.resting_on(|earlier| !self.copies.has_summary(earlier, hub));
        let held_back = self.ledger.entries.iter().enumerate().find(|&(number, entry)| {
            let is_unmarked = self.holders.stages[number] == Stage::Saved;
            entry.device == device && waits[number] && is_unmarked && entry.at + HANDED_IN_WITHIN <= self.now
        });
        if let Some((number, _)) = held_back.filter(|&(number, _)| self.copies.has_summary(number, hub)) {
            verdict.expect(Clause::Coverage, named > 0, || {
                self.tell_travels(number, device, "has a status that does not name what it waits for")
            });
        }
    }

    /// Whether by camp or by district, a shelter's news cannot be younger than the latest write that it has.
    pub(super) fn check_news_age(&self, device: DeviceId, view: &View, verdict: &mut Verdict) {
        let is_judged = self.is_shelter(device) && self.history.every_commit && self.history.one_record_in == 1;
        let Some(age) = view.news_age_s.filter(|_| is_judged && self.ledger.interrupted.is_empty()) else { return };
        if self.devices.iter().any(|standing| standing.ever_skewed || standing.was_told_to_carry_on) {
            return;
        }
        let dated = self.history.start + self.now.as_secs() as i64 - age as i64;
        let made = self.ledger.entries.partition_point(|entry| entry.at <= self.now + HANDED_IN_WITHIN);
        let is_backed = (0..made).rev().any(|number| {
            self.ledger.entries[number].clock.1 + SLACK_SECONDS >= dated && self.copies.has_summary(number, device)
        });
        verdict.expect(Clause::Age, is_backed || self.standing(device).disk_lost_at.is_some(), || {
            vec![self.tell_view(
                self.now,
                device,
                view,
                format!(", with news {age} s old, and has no write that recent"),
            )]
        });
    }

    /// Whether a shelter sent for a record once writes had stopped, and the run has gone on long enough for an answer.
    pub(super) fn is_owed_whole(&self, shelter: DeviceId, record: RecordId) -> bool {
        let standing = self.standing(shelter);
        standing.fetched.get(&record).is_some_and(|&at| {
            at + FETCHED_WITHIN <= self.now
                && standing.disk_lost_at.is_none_or(|lost| lost < at)
                && self.ledger.entries.last().is_none_or(|last| last.at <= at + LAST_BURST)
                && self.ledger.records[&record].writes.iter().all(|&number| self.ledger.entries[number].at < at)
                && self.ledger.records[&record]
                    .writes
                    .iter()
                    .skip(1)
                    .all(|&it| self.copies.has_summary_since(it, shelter, at))
        })
    }
}
