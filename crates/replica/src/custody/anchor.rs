//! Counting a writer's own copy as the third, in a fleet that has no room for another.
//!
//! That copy is only as good as the write's past: were the other two holders lost, all that it depends on would
//! have to be on some disk still. So a device that is too full to take bodies says which summaries it has, and
//! shelters then say which writes are as safe as that.

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use floodline_custody::anchor::Anchor;
use floodline_fleet::Role;
use floodline_record::{DeviceId, UpdateId};

use crate::Replica;
use crate::custody::holdings::BodyRange;
use crate::custody::{COPIES, Holders, Standing};
use crate::gossip::state::{Content, Topic};
use crate::log::Handed;
use crate::log::indexed::IndexedLog;
use crate::member::Outbox;
use crate::storage::eviction::Room;
use crate::storage::log_holes::{self, Holes};
use crate::version::{HighWaterMarks, Position, Span, VersionVector};

pub(crate) type Anchors = BTreeMap<DeviceId, Anchor>;

/// What a shelter has found to be on three disks with all its past, by position and by update.
#[derive(Default)]
pub(crate) struct OnThreeDisks {
    positions: VersionVector,
    heads: HighWaterMarks,
}

impl OnThreeDisks {
    /// The part of a device's own anchor that can vouch for a write's past. The rest takes a walk through its log and hold.
    fn anchor_for_pasts(&self, role: Role, outbox: &Outbox, log: &IndexedLog, holes: &Holes) -> Anchor {
        let mut marked = outbox.write_cursor.written.clone();
        marked.retain(|writer, _| outbox.writes_by(writer).next().is_none());
        outbox.ids_from(Standing::Custodied).for_each(|id| marked.add(id));
        marked.merge(&outbox.anchored);
        marked.merge(&self.heads);
        if role == Role::Shelter {
            return Anchor { marked, ..Anchor::default() };
        }
        let (vector, heads) = (holes.sound_vector(log).clone(), holes.sound_heads(log).clone());
        Anchor { vector, heads, marked, ..Anchor::default() }
    }
}

impl Replica {
    pub(crate) fn anchor(&self) -> Anchor {
        let for_pasts = self.on_three_disks.anchor_for_pasts(self.me.role, &self.outbox, &self.log, &self.log_holes);
        if self.me.role == Role::Shelter {
            // Its receipts say the rest.
            return for_pasts;
        }
        let further = self
            .log
            .items_from(0)
            .map(|(_, item)| item.span)
            .filter(|&span| !self.log_holes.sound_vector(&self.log).has(span));
        let aside = self.waiting.placed().map(|(_, body_range)| body_range).chain(self.orphans.whole());
        Anchor {
            further: further.chain(self.orphans.spans()).flat_map(BodyRange::both).collect(),
            held: log_holes::whole(&self.log, self.body_store.held()).body_ranges().chain(aside).collect(),
            ..for_pasts
        }
    }

    pub(crate) fn publish_anchor(&mut self) {
        let is_needed = match self.me.role {
            Role::Shelter => self.gossip.on(Topic::Anchor).next().is_some(),
            // No receipt speaks of the summaries that it has in cores.
            Role::Truck if self.membership.is_divided() && self.gossip.on(Topic::Anchor).next().is_some() => true,
            _ => self.room != Room::Ample || self.log_holes.has_any(),
        };
        if is_needed && self.membership.has_few_shelters() {
            self.publish(Topic::Anchor, &self.anchor());
        }
    }

    /// A shelter's part. It has every summary, so it can tell which updates are on three disks with all their past,
    /// even if their writer has lost the disk that said so, and even if no one other device has all of them.
    pub(crate) fn review_anchored(&mut self) {
        if self.me.role != Role::Shelter || !self.membership.has_few_shelters() {
            return;
        }
        let mut others = Anchors::new();
        for notice in self.gossip.on(Topic::Anchor) {
            if let Some(Content::Anchor(anchor)) = notice.read() {
                others.insert(notice.pin.1, anchor);
            }
        }
        if others.is_empty() {
            return;
        }
        // A receipt for a position says that much of the stream up to it.
        for (&holder, holdings) in self.gossip.holdings() {
            others.entry(holder).or_default().vector.merge(&holdings.ends());
        }
        others.retain(|&device, _| device != self.me.device && !self.membership.is_lost(device));
        let is_scarce = |&span: &Span| {
            let is_scarce = |n| {
                let has_it = |other: &&Anchor| other.has_summary_at(Position { stream: span.stream, n });
                others.values().filter(has_it).count() < COPIES - 1
            };
            if others.values().filter(|other| other.vector.has(span)).count() >= COPIES - 1
                || !(span.first..=span.last).any(is_scarce)
            {
                return false;
            }
            // The third copy may be in its writer's outbox, of which only that writer's mark speaks.
            let mut has_unmarked = false;
            let is_read = self.log.visit_stubs(&*self.cx.disk, span, |n, stub| {
                has_unmarked |= is_scarce(n) && !others.values().any(|other| other.marked.has(stub.id));
            });
            has_unmarked || !is_read
        };
        let safe = self.log.without(self.log.items_from(0).map(|(_, item)| item.span).filter(is_scarce));
        let OnThreeDisks { positions, heads } = &mut self.on_three_disks;
        if !positions.covers(&safe) {
            heads.merge(&self.log.heads_within(&*self.cx.disk, &safe, positions));
            positions.merge(&safe);
            self.publish_anchor();
            self.hub.review_all_awaited(&mut self.cx, &mut self.links, &mut self.exchanges);
        }
    }

    /// One of those disks may just have been declared lost.
    pub(crate) fn recount_anchored(&mut self) {
        let own = std::mem::take(&mut self.outbox.anchored);
        if !std::mem::take(&mut self.on_three_disks).positions.is_empty() || !own.is_empty() {
            self.review_anchored();
            self.publish_anchor();
        }
    }

    /// How far an own write has got that has just two receipts, counting this disk and the anchored copies.
    pub(crate) fn anchored_standing(
        &mut self,
        id: UpdateId,
        body_range: BodyRange,
        holders: &[DeviceId],
        anchors: &mut Anchors,
    ) -> Standing {
        // This device counts as a holder in any case.
        let own = || self.on_three_disks.anchor_for_pasts(self.me.role, &self.outbox, &self.log, &self.log_holes);
        anchors.entry(self.me.device).or_insert_with(own);
        let Some((own, wanted)) = self.outbox.get(id).zip(self.outbox.wanted(id)) else { return Standing::Saved };
        let with = |has: &dyn Fn(&Anchor) -> bool| {
            let others = anchors.iter().filter(|(_, anchor)| has(anchor)).map(|(&other, _)| other);
            Holders::new(&self.membership, holders.iter().copied().chain(others).chain([self.me.device]))
        };
        // These copies never count towards letting its own go.
        let holds = |anchor: &Anchor| anchor.holds(&self.membership, wanted.has_body, body_range);
        let standing = with(&holds).standing().min(Standing::Lasting);
        let is_anchored = with(&|anchor| anchor.has_summary(body_range)).count() >= COPIES;
        // A hub names these writes again at every new receipt, so a write is read only if it stands to gain.
        let may_gain = standing > own.standing() || (is_anchored && !self.outbox.anchored.has(id));
        let read = || self.outbox.handed(&*self.cx.disk, id);
        if !may_gain || !read().is_some_and(|handed| self.past_outlives(&handed, holders, anchors)) {
            return Standing::Saved;
        }
        if is_anchored {
            self.outbox.anchored.add(id);
            anchors.entry(self.me.device).and_modify(|own| own.marked.add(id));
        }
        standing
    }

    /// Whether a write's past would outlive its other `holders`, going by this device's anchor and some others.
    fn past_outlives(&self, write: &Handed, holders: &[DeviceId], anchors: &Anchors) -> bool {
        let is_third = |device: &DeviceId| !self.membership.is_lost(*device) && !holders.contains(device);
        let thirds = || anchors.iter().filter(|(device, _)| is_third(device)).map(|(_, anchor)| anchor);
        let logs = || thirds().map(|anchor| &anchor.vector).chain([&self.on_three_disks.positions]);
        let has_positions =
            |positions: &VersionVector| positions.iter().all(|(stream, n)| logs().any(|log| log.get(stream) >= n));
        // A lost device's marks counted on its own disk.
        let marks =
            || anchors.iter().filter(|(device, _)| !self.membership.is_lost(**device)).map(|(_, it)| &it.marked);
        let has_update =
            |id: UpdateId| thirds().any(|anchor| anchor.heads.has(id)) || marks().any(|marked| marked.has(id));
        let is_witnessed = write.witnesses.iter().any(|witness| *witness != self.me.device && is_third(witness));
        // A frontier leaves out the device's own latest writes, which count only if this disk is the third.
        let has_own = is_third(&self.me.device) || write.after.is_none_or(has_update);
        if has_own && (is_witnessed || has_positions(&write.needs)) {
            return true;
        }
        // An update that no anchor speaks for may be among the writes that this disk keeps whole. Then this disk is
        // its third, and the question passes to its own dependencies.
        let kept: BTreeSet<_> = self.waiting.placed().map(|(id, _)| id).filter(|_| is_third(&self.me.device)).collect();
        let (mut unproved, mut visited) = (Vec::new(), BTreeSet::new());
        let mut follow = |write: &Handed, unproved: &mut Vec<UpdateId>| {
            let dependencies = write.seen.updates.lasts().chain(write.after);
            unproved.extend(dependencies.filter(|&id| !has_update(id) && visited.insert(id)));
            has_positions(&write.seen.base)
        };
        let mut outlives = follow(write, &mut unproved);
        while outlives && let Some(id) = unproved.pop() {
            outlives = kept.contains(&id)
                && self.waiting.load(&*self.cx.disk, id).is_some_and(|earlier| follow(&earlier, &mut unproved));
        }
        outlives
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use floodline_fleet::Role::{Handheld, Shelter};
    use serde_json::json;

    use super::*;
    use crate::Millis;
    use crate::gossip::state::Notice;
    use crate::link::LOCAL;
    use crate::membership::rulings::Ruling;
    use crate::testbed::Testbed;

    #[test]
    fn a_past_is_no_longer_on_three_disks_once_one_of_them_is_declared_lost() {
        let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
        bed.wait(Millis::seconds(1));
        let write = bed.create(0, json!({"status": "seen"}));
        let anchor = Anchor { vector: bed.devices[0].log.vector().clone(), ..Anchor::default() };
        for phone in 1..=2 {
            let phone = &bed.devices[phone];
            let notice = Notice::sign(&phone.enrolment.secret, (Topic::Anchor, phone.me.device), 1, &anchor);
            bed.devices[0].take_notice(LOCAL, Arc::new(notice)).unwrap();
        }
        let lost = bed.devices[2].me.device;
        let laptop = &mut bed.devices[0];
        laptop.review_anchored();
        assert!(laptop.anchor().marked.has(write));
        laptop.publish(Topic::Ruling(Ruling::Lost(lost)), &());
        assert!(!laptop.anchor().marked.has(write));
    }

    #[test]
    fn in_a_divided_fleet_an_anchors_summary_is_no_third_copy_of_a_write_with_no_body() {
        let divided = Testbed::divided(&[(Shelter, Some(0)), (Handheld, Some(0)), (Handheld, Some(1))]);
        let undivided = Testbed::new(&[Shelter, Handheld, Handheld]);
        for (mut bed, summary_counts) in [(undivided, true), (divided, false)] {
            bed.wait(Millis::seconds(1));
            let write = bed.create(0, json!({"status": "seen"}));
            let [writer, second, third] = [0, 1, 2].map(|it| bed.devices[it].me.device);
            let laptop = &mut bed.devices[0];
            let span = Span { stream: laptop.stream, first: 1, last: 1 };
            let body_range = BodyRange { lane: laptop.outbox.get(write).unwrap().lane, span };
            let summary = Anchor { vector: laptop.log.vector().clone(), ..Anchor::default() };
            let whole = Anchor { held: [body_range].into_iter().collect(), ..summary.clone() };
            for (anchor, counts) in [(summary, summary_counts), (whole, true)] {
                let mut anchors = Anchors::from([(third, anchor)]);
                let standing = laptop.anchored_standing(write, body_range, &[writer, second], &mut anchors);
                assert_eq!(standing >= Standing::Custodied, counts);
            }
        }
    }

    /// The first phone has two writes, and the laptop and the second phone hold the second.
    fn with_two_writes() -> (Testbed, UpdateId, Handed, [DeviceId; 2]) {
        let mut bed = Testbed::new(&[Handheld, Shelter, Handheld, Handheld]);
        let [first, second] = [(); 2].map(|()| bed.create(0, json!({"status": "seen"})));
        let phone = &bed.devices[0];
        let handed = phone.outbox.handed(&*phone.cx.disk, second).unwrap();
        let holders = [1, 2].map(|holder| bed.devices[holder].me.device);
        (bed, first, handed, holders)
    }

    #[test]
    fn a_lost_devices_anchor_does_not_vouch_for_a_past() {
        let (mut bed, first, mut second, holders) = with_two_writes();
        // Nothing but the anchor speaks for the first write.
        second.needs.raise(Default::default(), 1);
        let (lost, mut anchor) = (bed.devices[3].me.device, Anchor::default());
        anchor.marked.add(first);
        let anchors = Anchors::from([(lost, anchor)]);
        assert!(bed.devices[0].past_outlives(&second, &holders, &anchors));
        declare_lost(&mut bed, lost);
        assert!(!bed.devices[0].past_outlives(&second, &holders, &anchors));
    }

    #[test]
    fn a_writer_counts_its_own_writes_again_once_a_device_is_declared_lost() {
        let (mut bed, first, _, [_, lost]) = with_two_writes();
        bed.devices[0].outbox.anchored.add(first);
        assert!(bed.devices[0].anchor().marked.has(first));
        declare_lost(&mut bed, lost);
        assert!(!bed.devices[0].anchor().marked.has(first));
    }

    /// The laptop rules, and the first phone hears of it.
    fn declare_lost(bed: &mut Testbed, lost: DeviceId) {
        let laptop = &bed.devices[1];
        let notice =
            Notice::sign(&laptop.enrolment.secret, (Topic::Ruling(Ruling::Lost(lost)), laptop.me.device), 1, &());
        bed.devices[0].take_notice(LOCAL, Arc::new(notice)).unwrap();
    }
}
