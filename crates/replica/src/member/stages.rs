//! How far this device's writes have got, and letting them leave the outbox once they are settled.

use std::collections::BTreeSet;

use floodline_fleet::Role;
use floodline_record::DeviceId;

use super::releases::{Due, RELEASES_A_STEP};
use super::{Cache, Outbox, ReleasedSubjects};
use crate::context::Context;
use crate::custody::anchor::Anchors;
use crate::custody::holdings::BodyRange;
use crate::custody::release::{Grounds, permit};
use crate::custody::{COPIES, Holders, Standing, is_bar_lowered};
use crate::gossip::state::Content;
use crate::link::fault::Fault;
use crate::link::message::{Answer, Evidence, ToMember};
use crate::log::Write;
use crate::storage::budget::Room;
use crate::sync::placed;
use crate::timers::Timer;
use crate::{Action, Millis, Replica};

impl Outbox {
    pub(crate) fn clear_soon(&mut self, cx: &mut Context) {
        if self.has_leaving() {
            cx.timers.set(Timer::ClearOutbox, cx.now + Millis(1));
        }
    }
}

impl Replica {
    /// A write's stage rests on signatures that this device checks itself.
    pub(super) fn weigh(&mut self, mut evidence: Evidence) -> Result<(), Fault> {
        let (mut pledges, mut anchors) = (Vec::new(), Anchors::new());
        for receipt in evidence.receipts {
            receipt.verify(&self.membership)?;
            pledges.push((receipt.holder, receipt.holdings));
        }
        for notice in evidence.notices {
            match notice.verify(&self.membership)? {
                Content::Holdings(holdings) => pledges.push((notice.pin.1, holdings)),
                Content::Anchor(anchor) if notice.pin.1 != self.me.device => _ = anchors.insert(notice.pin.1, anchor),
                _ => {}
            }
        }
        let (hub, mut attested) = (self.links.hub_device().unwrap_or(self.me.device), BTreeSet::new());
        for attestation in evidence.attestations.iter().filter(|it| it.witness != hub) {
            attestation.verify(&self.membership)?;
            attested.extend(attestation.writes.iter().copied());
        }
        let is_seconded =
            |&(id, position): &_| self.outbox.get(id).is_some_and(|it| it.tellers().suffice_with(hub, position));
        attested.extend(evidence.writes.iter().copied().filter(is_seconded));
        let unsure = evidence.writes.iter().filter(|claim| claim.1.stream != self.stream || !attested.contains(claim));
        let in_log = placed::check(&*self.cx.disk, &self.log, unsure.copied());
        let keeps_own_copies = self.has_cache() && self.room == Room::Ample && is_bar_lowered(&self.membership);
        let furthest = if keeps_own_copies { Standing::Lasting } else { Standing::Settled };
        // One write's mark may rest on the one before.
        evidence.writes.sort_by_cached_key(|&(id, _)| self.outbox.get(id).map(|own| own.number));
        for (id, position) in evidence.writes {
            if self.membership.is_divided() {
                self.waiting.release_settled(&mut *self.cx.disk, (id, position), |body_range| {
                    let holders = pledges.iter().filter(|(it, held)| *it != self.me.device && held.covers(body_range));
                    let (holders, membership) = (&Vec::from_iter(holders.map(|&(holder, _)| holder)), &self.membership);
                    let standing = Holders::new(membership, holders.iter().copied()).standing();
                    (standing, permit(id, Grounds::Carried { membership, carrier: self.me.device, holders }))
                });
            }
            let Some(body_range) = self.outbox.get(id).map(|own| BodyRange { lane: own.lane, span: position.into() })
            else {
                continue;
            };
            match in_log.get(&(id, position)) {
                Some(false) => {
                    // Whoever named that position lied, so the write may have none.
                    self.heed(ToMember::Resend(vec![id]))?;
                    continue;
                }
                None if !attested.contains(&(id, position)) => continue,
                _ => self.outbox.confirm_position(&mut *self.cx.disk, id, position),
            }
            // A pledge of its own may be from before it lost its disk.
            let stands = |holder: &DeviceId| *holder != self.me.device || self.body_store.held().covers(body_range);
            let holders = pledges.iter().filter(|(_, holdings)| holdings.covers(body_range)).map(|&(holder, _)| holder);
            let holders = Vec::from_iter(holders.filter(stands).collect::<BTreeSet<_>>());
            let mut standing = Holders::new(&self.membership, holders.iter().copied()).standing().min(furthest);
            if standing == Standing::Saved && holders.len() == COPIES - 1 {
                standing = self.anchored_standing(id, body_range, &holders, &mut anchors);
            }
            let included = if self.has_cache() { &self.cache.cut.heads } else { self.log.heads() };
            if self.outbox.advance(&mut *self.cx.disk, id, standing, included) {
                anchors.entry(self.me.device).and_modify(|own| own.marked.add(id));
                self.cx.actions.push(Action::Staged { update: id, stage: standing.stage() });
            }
        }
        self.publish_anchor();
        self.outbox.clear_soon(&mut self.cx);
        Ok(())
    }

    pub(crate) fn note_view_moved(&mut self) {
        let included = if self.has_cache() { &self.cache.cut.heads } else { self.log.heads() };
        self.outbox.note_included(included);
        self.release_due();
        self.review_rollback();
        self.recover();
        self.outbox.clear_soon(&mut self.cx);
    }

    /// Carries out a few of the releases that are due.
    pub(crate) fn release_due(&mut self) {
        for done in 0..RELEASES_A_STEP {
            let included = if self.has_cache() { &self.cache.cut.heads } else { self.log.heads() };
            let (record, is_released) = match self.releases.take_due(&mut *self.cx.disk, |write| included.has(write)) {
                None => return,
                Some(Due::Cached(record, last_write)) => {
                    // Release 0.3.0 left the row in place when a later write to the record cancelled its release.
                    let number = |&id: &_| self.outbox.get(id).map(|own| own.number);
                    (record, self.outbox.writes_to(record).max_by_key(number).is_none_or(|it| it == last_write))
                }
                Some(Due::Freed(subject)) => {
                    let is_released = self.cache.owns(subject)
                        && (ReleasedSubjects::remove(&mut *self.cx.disk, subject)
                            || (self.cache.keeps(subject) && !self.local().may_have_written_to(subject)));
                    (subject, is_released)
                }
            };
            if done == 0 {
                self.clients.subjects.borrow_mut().review(self.local());
            }
            if is_released && let Err(refusal) = self.release(record, &Answer::Custodied) {
                tracing::warn!(%record, "a record that was released is still kept: {refusal}");
            }
        }
        self.releases.go_on_soon(&mut self.cx);
    }

    /// A settled write leaves the outbox. Its body stays, for as long as its record is kept and shows it.
    pub(crate) fn clear_outbox(&mut self) {
        self.release_due();
        let mut moved = 0;
        while moved < self.budget().movable_bytes()
            && let Some((write, position)) = self.outbox.take_settled(&mut *self.cx.disk)
        {
            moved += write.bytes();
            let Write { update, body, .. } = write;
            let record = update.record();
            // Its own receipt may be among those that settled it, so it reads that copy: damage stops the commit.
            let is_firm = self.me.role != Role::Handheld;
            position
                .filter(|_| is_firm)
                .into_iter()
                .for_each(|it| _ = self.log.visit(&*self.cx.disk, it.into(), |_, _| {}));
            let is_held = is_firm && self.body_store.body(&*self.cx.disk, &self.log, update.id).is_some();
            let needed = || {
                self.local().own_copy(record).is_some_and(|copy| copy.bodies().contains_key(&update.id))
                    || super::replaced_bodies::list(&*self.cx.disk, record).contains(&update.id)
            };
            // A record that has been released is at most leased, and its texts went with the release.
            let is_kept = if self.has_cache() { self.cache.owns(record) } else { !is_held };
            if let Some(body) = body.filter(|_| is_kept && needed()) {
                let put = if self.outbox.has_compressed() { Cache::put_compressed_body } else { Cache::put_body };
                put(&mut *self.cx.disk, record, update.id, &body);
            }
        }
        if !self.has_cache() {
            self.outbox.shorten_left(&mut *self.cx.disk, self.log.basis());
        }
        if self.is_full() {
            self.cx.timers.set(Timer::MakeRoom, self.cx.now + Millis::seconds(1));
        }
        self.outbox.clear_soon(&mut self.cx);
    }
}
