//! The reports that this device can pass on, each with its author's signature.
//!
//! No two clocks need agree, so the signature is on the times between a report's events, and not on its age. A carrier can
//! therefore make a true report seem older or newer, and change nothing else.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use floodline_fleet::{SecretKey, Signature};
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use super::reports::{Content, MAX_REPORTS, Minutes, Pass, Report, Versions, extended, is_recent};
use crate::membership::Membership;
use crate::storage::rows::encode;

const REPORT: &str = "encounters";

/// In a message its times are ages, and a trail may begin with the last pass that its receiver has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Signed {
    pub author: DeviceId,
    pub report: Report,
    /// It is on the whole trail.
    signature: Signature,
}

fn signed_bytes(report: &Report) -> Vec<u8> {
    let mut ageless = report.clone();
    ageless.content.flip(report.content.at());
    encode(&ageless)
}

/// The whole trail, if `part` begins with the last pass of `held`.
fn joined(held: &Report, part: &Report) -> Option<Report> {
    let (Content::Trail(old), Content::Trail(new)) = (&held.content, &part.content) else { return None };
    let (last, (first, more)) = (old.last()?, new.split_first()?);
    // Ages are rounded on the way, so the two may differ on when that pass was.
    let moved = |pass: &Pass| Pass { at: first.at.saturating_sub(last.at.saturating_sub(pass.at)), ..*pass };
    Some(Report { version: part.version, content: Content::Trail(extended(old.iter().map(moved).collect(), more)) })
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct SignedReports(BTreeMap<DeviceId, Signed>);

impl SignedReports {
    pub fn sign(&mut self, secret: &SecretKey, author: DeviceId, report: Report) {
        self.0.insert(author, Signed { author, signature: secret.sign(REPORT, &signed_bytes(&report)), report });
    }

    pub fn retain(&mut self, keep: impl Fn(DeviceId, &Content) -> bool) {
        self.0.retain(|&author, signed| keep(author, &signed.report.content));
    }

    fn recent(&self, now: Minutes) -> impl Iterator<Item = &Signed> {
        self.0.values().filter(move |it| is_recent(it.report.content.at(), now))
    }

    pub fn versions(&self, now: Minutes, is_shared: impl Fn(&Content) -> bool) -> Versions {
        self.recent(now).filter(|it| is_shared(&it.report.content)).map(|it| (it.author, it.report.version)).collect()
    }

    /// The reports that a peer with these versions lacks, or is that far behind on. The furthest behind go first.
    pub fn news(&self, theirs: &Versions, now: Minutes, least_lead: u32) -> Vec<Signed> {
        let lead = |it: &Signed| {
            it.report
                .version
                .checked_sub(*theirs.get(&it.author)?)
                .filter(|&lead| lead >= least_lead.min(it.report.version).max(1))
        };
        let mut due = Vec::from_iter(self.recent(now).filter_map(|it| Some((lead(it)?, it.clone()))));
        due.sort_by_key(|&(lead, _)| Reverse(lead));
        let shortened = due.into_iter().map(|(lead, mut signed)| {
            if let Content::Trail(passes) = &mut signed.report.content {
                passes.drain(..passes.len().saturating_sub(lead as usize).saturating_sub(1));
            }
            signed.report.content.flip(now);
            signed
        });
        shortened.collect()
    }

    /// The recent reports that pass a test, ready to send.
    pub fn select(&self, now: Minutes, test: impl Fn(&Signed) -> bool) -> impl Iterator<Item = Signed> {
        self.recent(now).filter(move |it| test(it)).cloned().map(move |mut signed| {
            signed.report.content.flip(now);
            signed
        })
    }

    /// Takes a report as it was sent. Returns the whole of it, if it is news and its author has signed it.
    pub fn take(&mut self, membership: &Membership, sent: Signed, now: Minutes) -> Option<Report> {
        let Signed { author, mut report, signature } = sent;
        report.content.flip(now);
        self.retain(|_, content| is_recent(content.at(), now));
        let held = self.0.get(&author).map(|held| &held.report);
        if !report.content.is_within_bounds() || held.is_some_and(|held| held.version >= report.version) {
            return None;
        }
        let is_signed = |it: &Report| membership.verify(author, REPORT, &signed_bytes(it), &signature).is_ok();
        let whole = [held.and_then(|held| joined(held, &report)), Some(report)].into_iter().flatten().find(is_signed);
        // The trail of a vehicle that has lost its disk does not go on from the one here. With none, it is sent whole.
        self.0.remove(&author);
        let kept = whole.clone().filter(|_| self.0.len() < MAX_REPORTS);
        self.0.extend(kept.map(|report| (author, Signed { author, report, signature })));
        whole
    }
}

#[cfg(test)]
mod golden {
    use super::*;

    #[test]
    fn a_signed_report_still_verifies() {
        let bed = crate::tests::golden::fleet();
        let (truck, mut reports) = (&bed.devices[2], SignedReports::default());
        reports.sign(
            &truck.enrolment.secret,
            truck.me.device,
            Report { version: 300, content: Content::Trail(Vec::new()) },
        );
        let signed = || reports.0[&truck.me.device].clone();
        for Signed { author, report, signature } in floodline_golden::recorded_value("signed-encounters", signed) {
            assert_eq!(truck.membership.verify(author, REPORT, &signed_bytes(&report), &signature), Ok(()));
        }
    }
}
