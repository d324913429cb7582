//! Publishing this device's notices, and passing on everyone's.

mod later_shelters;
#[cfg(test)]
mod map_tests;
mod redundancy;

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;

pub(crate) use floodline_custody::notices as state;
use floodline_fleet::{Certificate, Role};
use floodline_membership::erasures::Step;
use rand_chacha::rand_core::RngCore;
use serde::Serialize;

use crate::camp::election;
use crate::custody::holdings::Holdings;
use crate::custody::volumes;
use crate::custody::volumes::Volume;
use crate::districts::Addressed;
use crate::erasure::Knowledge;
use crate::gossip::state::{Content, GossipState, MAP, Notice, NoticeKey, Topic, Versions};
use crate::hub::asking_writers;
use crate::link::fault::Fault;
use crate::link::message::{Bond, Message, SyncMessage};
use crate::link::refusal;
use crate::membership::rulings::Ruling;
use crate::repair::spare_certificates;
use crate::storage::eviction::Use;
use crate::sync::placed::Attestation;
use crate::timers::Timer;
use crate::{LinkId, Millis, Replica, extensions};

/// Receipts come in bursts, and are looked at together.
const EVIDENCE_DELAY: Millis = Millis::seconds(5);
/// A device with no room on its disk still takes notices up to this size in all, so that it can learn what to evict.
const MAX_UNSAVED_BYTES: usize = 2 << 20;

impl Replica {
    /// Pins a notice of this device's, unless the last one says the same.
    pub(crate) fn publish(&mut self, topic: Topic, content: &impl Serialize) {
        let pin = (topic, self.me.device);
        if let Topic::Erasure(id, Step::Ordered) = topic {
            self.witness.note_order(id);
        }
        let addressed = Addressed(content, self.scoping.audiences(&self.districts, topic, self.cx.now));
        if !self.gossip.get(pin).is_some_and(|notice| notice.says(&addressed)) {
            self.publish_above(self.gossip.version(pin), topic, content);
        }
    }

    fn publish_above(&mut self, mut version: u64, topic: Topic, content: &impl Serialize) {
        if let Topic::Holdings(volume) = topic {
            // Others ignore a receipt that is below this device's last retraction.
            version = version.max(self.gossip.version((Topic::Retracted(volume), self.me.device)));
        }
        // The random low bits keep a device with an old disk from giving one version to two notices.
        let version = (version | 0xffff).saturating_add(1 + u64::from(self.cx.rng.next_u32() as u16));
        let addressed = Addressed(content, self.scoping.audiences(&self.districts, topic, self.cx.now));
        let notice = Notice::sign(&self.enrolment.secret, (topic, self.me.device), version, &addressed);
        let notice = Arc::new(notice).shared(&self.membership.checks);
        if let Some(content) = notice.read() {
            self.pin(notice, content);
        }
    }

    pub(crate) fn publish_holdings(&mut self) {
        self.cx.timers.cancel(Timer::PublishHoldings);
        self.publish_anchor();
        let published = self.gossip.volumes_of(self.me.device).map(|((topic, _), _)| (topic, Holdings::default()));
        let pledged = self.pledged_volumes().into_iter().filter(|(_, holdings)| holdings.streams().next().is_some());
        let volumes: BTreeMap<_, _> =
            published.chain(pledged.map(|(volume, it)| (Topic::Holdings(volume), it))).collect();
        volumes.into_iter().for_each(|(topic, holdings)| self.publish(topic, &holdings));
        let (disk, held) = (&*self.cx.disk, self.body_store.held());
        if let Some(attestations) =
            Attestation::to_publish(disk, &self.enrolment, &self.log, held, (&self.gossip, &self.membership))
        {
            self.publish(Topic::Attestations, &attestations);
        }
    }

    /// A device that joined after the fleet set out tells everyone, since they must verify its writes.
    pub(crate) fn announce_self(&mut self) {
        let certificates = later_shelters::to_announce(&self.membership, &self.enrolment.certificate);
        if !certificates.is_empty() {
            self.publish(Topic::Enrolled, &self.gossip.certificates_with(self.me.device, certificates));
        }
        let forgotten = spare_certificates::review(&mut *self.cx.disk, self.me.role, &self.membership, &self.gossip);
        if !forgotten.is_empty() {
            self.publish(Topic::Enrolled, &self.gossip.certificates_with(self.me.device, forgotten));
        }
        if let Some(name) = self.membership.camp_name_to_announce(&self.me) {
            self.publish(Topic::CampName, &name);
        }
        if let Some(topic) = extensions::rehearsed_topic(self.cx.wire, self.me.role) {
            self.publish(topic, &"rehearsal");
        }
    }

    /// Admits a device. Two that have one number also have one position on the gossip state, where only one certificate can
    /// stay. So the first device to see both announces both.
    pub(crate) fn admit(&mut self, certificate: &Certificate) -> bool {
        let device = certificate.claims.device;
        let is_new = self.membership.all_numbered(device).all(|known| *known != certificate.claims);
        let twin = self.membership.certificate(device).filter(|_| is_new).cloned();
        let is_good = self.membership.admit(certificate);
        if let Some(twin) = twin.filter(|_| is_good) {
            tracing::warn!(device = device.0, "two devices have been given this number: see `floodline status`");
            self.publish(
                Topic::Enrolled,
                &self.gossip.certificates_with(self.me.device, vec![twin, certificate.clone()]),
            );
        }
        is_good
    }

    /// A certificate proves itself, and a notice's own author may be known by no other.
    pub(crate) fn admit_author(&mut self, notice: &Notice) {
        if let (Topic::Enrolled, author) = notice.pin
            && let Some(Content::Enrolled(certificates)) = notice.read()
        {
            certificates.iter().filter(|it| it.claims.device == author).for_each(|it| _ = self.admit(it));
        }
    }

    pub(crate) fn take_notice(&mut self, from: LinkId, notice: Arc<Notice>) -> Result<(), Fault> {
        let (pin @ (topic, author), version) = (notice.pin, notice.version);
        self.note_peer_has(from, pin, version);
        self.admit_author(&notice);
        if version <= self.gossip.version(pin) || (author != self.me.device && self.gossip.is_retracted(pin, version)) {
            // The newer notice follows the older one, even beyond its own audience.
            if let Some(exchange) = self.exchanges.get_mut(&from).filter(|_| self.districts.is_divided()) {
                exchange.notices_due.insert(pin);
            }
            let traffic = self.traffic(from);
            let bytes = traffic.receipts.min(notice.bytes() as u64);
            (traffic.receipts, traffic.duplicates) = (traffic.receipts - bytes, traffic.duplicates + bytes);
            return Ok(());
        }
        let notice = notice.shared(&self.membership.checks);
        let content = match notice.verify(&self.membership) {
            Err(Fault::UnknownSigner) => return Ok(()),
            verdict => verdict?,
        };
        if let Some(exchange) = self.exchanges.get_mut(&from).filter(|_| topic == Topic::Asks) {
            exchange.note_new_ask();
        }
        if topic.is_an_undone_confirmation(&self.membership) {
            return Ok(());
        } else if let Topic::Erasure(id, Step::Confirmed) = topic {
            self.witness.note_confirmation(id, from, &self.exchanges);
        }
        if author == self.me.device && matches!(content, Content::Retracted) {
            self.witness.note_loss(&mut *self.cx.disk, &self.membership);
            // It is from a disk that has since been lost too, and voids what this one has pledged at lower versions.
            self.pin(notice, content);
            self.publish_holdings();
        } else if author == self.me.device && !matches!(content, Content::Extension) {
            // Two devices with one number would outbid each other for ever.
            if notice.is_signed_with(&self.me.signing_key) {
                if let Content::Holdings(old) = &content {
                    self.past.learn_of_past(&mut self.cx, self.me.role, &self.log, &old.ends());
                }
                self.outbid(topic, version, content);
            }
        } else if topic.is_about_the_membership()
            || ((topic.is_durable() || !self.membership.is_revoked(author))
                && volumes::has_use_for(
                    &self.membership,
                    &self.gossip,
                    &self.log,
                    self.duty,
                    self.keeper || self.links.upstream.is_some_and(|hub| self.exchanges.is_with_a_walker(hub)),
                    pin,
                    &content,
                )
                && self.has_room_to_pin(&notice))
        {
            self.pin(notice, content);
        }
        Ok(())
    }

    /// A full disk is drained by receipts, so it must go on hearing of them, if only in memory.
    fn has_room_to_pin(&self, notice: &Notice) -> bool {
        self.fits(Use::Notice, notice.bytes() as u64) || self.gossip.bytes() + notice.bytes() <= MAX_UNSAVED_BYTES
    }

    /// Others remember a notice of this device's that its disk does not. What is true now must replace it.
    pub(crate) fn outbid(&mut self, topic: Topic, version: u64, remembered: Content) {
        match remembered {
            Content::Enrolled(old) => {
                self.publish_above(version, topic, &self.gossip.certificates_with(self.me.device, old))
            }
            Content::Ruling(_, stamp) => {
                match stamp.max(self.gossip.get((topic, self.me.device)).and_then(|own| own.stamp())) {
                    Some(later) => self.publish_above(version, topic, &later),
                    None => self.publish_above(version, topic, &()),
                }
            }
            Content::CampName(name) => self.publish_above(version, topic, &name),
            Content::Positions(old) => {
                self.publish_above(version, topic, &old.with_those_of(self.me.device, &self.gossip))
            }
            Content::BorderCalls => {}
            Content::Disputes(old) => {
                self.publish_above(version, topic, &old);
                crate::log::forks::review_soon(&mut self.cx);
            }
            Content::Clock(old) => {
                let all = self.membership.clock_doubts(self.me.device).map_or(old.clone(), |own| own.with(&old));
                self.publish_above(version, topic, &all)
            }
            Content::Map | Content::Retracted | Content::Extension => {}
            Content::Found => self.publish_above(version, topic, &()),
            Content::Annulment(annulment) => self.publish_above(version, topic, &annulment),
            Content::Erasure(dossier) => self.publish_above(version, topic, &dossier),
            Content::Asks(_) => self.publish_above(version, topic, &self.fetch_requests.asks()),
            Content::Fork(proof) => self.publish_above(version, topic, &proof),
            Content::Doubts(old) => {
                self.publish_above(version, topic, &old);
                self.cx.timers.set(Timer::PublishDoubts, self.cx.now);
            }
            Content::Attestations(old) => {
                self.publish_above(version, topic, &old);
                self.cx.timers.set(Timer::PublishHoldings, self.cx.now);
            }
            Content::Anchor(_) => self.publish_above(version, topic, &self.anchor()),
            Content::Holdings(_) => {
                let pledged = self.pledged_volumes().into_iter().find(|&(volume, _)| Topic::Holdings(volume) == topic);
                self.publish_above(version, topic, &pledged.unwrap_or_default().1);
                if let Topic::Holdings(volume) = topic
                    && self.districts.is_divided()
                    && !self.gossip.is_retracted((topic, self.me.device), version)
                {
                    self.publish_above(version, Topic::Retracted(volume), &());
                }
            }
        }
        // An anchor is not always saved.
        if topic != Topic::Anchor {
            self.witness.note_loss(&mut *self.cx.disk, &self.membership);
        }
    }

    fn pin(&mut self, notice: Arc<Notice>, content: Content) {
        let pin = notice.pin;
        self.sheltered.note_notice(pin, &self.membership, &self.log);
        let is_own = pin.1 == self.me.device && pin.0 != Topic::Anchor;
        if is_own || pin.0.is_about_the_membership() || self.fits(Use::Notice, notice.bytes() as u64) {
            GossipState::save(&mut *self.cx.disk, &notice);
        }
        extensions::note_notice(&mut *self.cx.disk, &self.membership, pin);
        let mut receipts = None;
        if let Content::Holdings(after) = &content
            && pin.1 != self.me.device
        {
            let before = self.gossip.volumes_of(pin.1).find(|&(volume, _)| volume == pin);
            let before = before.map_or_else(Holdings::default, |(_, before)| before.clone());
            self.body_store.note_receipt(&before, after);
            receipts = Some((before, after.clone()));
        } else if pin.0.is_about_the_membership() {
            self.body_store.note_all_changed();
        }
        let is_setback = self.gossip.pin(&mut self.membership, notice, content);
        if is_setback {
            self.body_store.note_setback(&mut *self.cx.disk);
        }
        if is_setback || pin.0.is_about_the_membership() {
            // Some writer may now have the only copy.
            self.cx.timers.set(Timer::Roundup, self.cx.now + Millis::minutes(1));
        }
        if pin.0.is_about_the_membership() {
            for link in self.links.keys().copied().collect::<Vec<_>>() {
                match self.links.get(&link).and_then(|link| link.certified) {
                    Some((device, _)) if self.membership.is_revoked(device) => self.drop_link(link, Fault::Revoked),
                    _ => self.tell_of_membership(link, pin),
                }
            }
        } else {
            let can_wait = LazyCell::new(|| {
                receipts.is_some_and(|(before, after)| {
                    redundancy::proves_nothing_new(&self.gossip, &self.membership, pin.1, &before, &after)
                })
            });
            for (&id, exchange) in self.exchanges.iter_mut() {
                let is_remote = self.links.peer(id).is_some_and(|it| it.role == Role::Shelter && it.bond == Bond::Far);
                if is_remote && self.me.role == Role::Shelter && *can_wait {
                    exchange.has_receipts_withheld = true;
                } else {
                    exchange.notices_due.insert(pin);
                }
            }
        }
        for exchange in self.exchanges.values_mut().filter(|_| is_setback) {
            if std::mem::take(&mut exchange.has_receipts_withheld) {
                exchange.notices_due.extend(self.gossip.versions(false).into_keys());
            }
        }
        if pin.0.is_about_the_membership() && self.waits_after_repair() {
            // The device that it was waiting for may have been declared lost.
            self.review_past();
        }
        if pin.0 == Topic::Map {
            self.districts.adopt(&mut self.cx, &self.membership);
        }
        if pin == MAP {
            for superseded in Vec::from_iter(self.gossip.on(Topic::Map).filter(|it| it.pin != MAP).cloned()) {
                self.pin(superseded, Content::Map);
            }
        }
        if matches!(pin.0, Topic::Enrolled | Topic::Map) {
            if let Some(Content::Enrolled(certificates)) = self.gossip.content_of(pin.1, pin.0) {
                spare_certificates::keep(&mut *self.cx.disk, self.me.role, &self.membership, &certificates);
            }
            self.retry_skipped();
            self.orphans.reclaim_soon(&mut self.cx);
        }
        if let Topic::Ruling(ruling) = pin.0 {
            refusal::review_refusal(&mut *self.cx.disk, self.me.device, &self.membership, ruling);
            if !self.is_read_only {
                self.announce_self();
            }
            self.recount_anchored();
            self.await_again();
            self.fetch_requests.review_soon(&mut self.cx);
            self.hub.replace_lost_keepers(&mut self.cx, &self.membership);
        }
        if let Topic::Erasure(id, step) = pin.0 {
            if step == Step::Undone {
                self.witness.remember_undos(&mut self.cx, [id]);
            }
            self.gossip.drop_undone_confirmations(&mut *self.cx.disk, &self.membership, id);
            self.cx.actions.push(crate::Action::Erasures);
        }
        if let Topic::Erasure(_, Step::Confirmed) | Topic::Ruling(Ruling::Annulled(_)) = pin.0 {
            self.witness.look_again();
        }
        if let Topic::Ruling(Ruling::Readmitted(..) | Ruling::Annulled(_)) = pin.0 {
            // A device that has been ignored until now may be in range.
            election::reconsider(&mut self.cx);
        }
        let is_about_cores = self.membership.is_divided() && matches!(pin.0, Topic::Ruling(_) | Topic::Disputes);
        if is_about_cores || matches!(pin.0, Topic::Fork(_)) {
            crate::log::forks::review_soon(&mut self.cx);
        }
        if pin.0 == Topic::Doubts && self.me.role != Role::Handheld {
            self.cx.timers.set(Timer::PublishHoldings, self.cx.now + Millis::seconds(1));
        }
        self.exchanges.invalidate_offers();
        if pin.0 == Topic::Asks {
            asking_writers::ask_writers_soon(&mut self.cx, &self.gossip);
        } else {
            self.cx.timers.set(Timer::Evidence, self.cx.now + EVIDENCE_DELAY);
            self.cx
                .timers
                .set(Timer::MakeRoom, self.cx.now + if self.is_full() { EVIDENCE_DELAY } else { Millis::minutes(1) });
        }
    }

    /// Call it after all the inputs of a poll, since any of them may have an undo.
    pub(crate) fn witness_erasures(&mut self) {
        if !self.witness.has_news() || self.is_read_only || self.past.is_behind(self.log.vector()) {
            return;
        }
        let Self { cx, membership, gossip, links, exchanges, witness, .. } = self;
        for informed in witness.informed(Knowledge { cx, membership, gossip, links, exchanges }) {
            let (topic, dossier) = informed.into_notice();
            self.publish(topic, &dossier);
        }
    }

    pub(crate) fn compare_memberships(&mut self, id: LinkId, theirs: Versions) {
        let ours = self.gossip.versions(true);
        let lacks_a_ruling = ours.keys().any(|pin| matches!(pin.0, Topic::Ruling(_)) && !theirs.contains_key(pin));
        // The peer's later notice may be that of another device with the same number, and lack this one's certificate.
        let outdated = self.gossip.on(Topic::Enrolled).filter(|it| theirs.get(&it.pin) > Some(&it.version));
        outdated.cloned().collect::<Vec<_>>().into_iter().for_each(|notice| self.send(id, Message::Notice(notice)));
        if let Some(peer) = self.links.get_mut(&id).and_then(|link| link.peer.as_mut()) {
            if !self.is_read_only {
                let (disk, me) = (&mut *self.cx.disk, self.me.device);
                crate::leaving::word_from_peers::confirm_rulings(disk, &self.membership, me, peer.device, &theirs);
            }
            peer.membership_versions = Some(theirs);
            self.hub.relay.review_soon(&mut self.cx);
        }
        let mut pins = Vec::from_iter(ours.into_keys());
        pins.sort_by_key(|&(topic, _)| match topic {
            // A peer that heard of a revocation before it heard that it no longer applies might hang up on this device.
            Topic::Ruling(ruling) if ruling.against().is_some() => 1,
            // The peer passes a confirmation on at once, so it must first have every revocation that could stop it.
            Topic::Erasure(_, Step::Confirmed) => 2,
            _ => 0,
        });
        pins.into_iter().for_each(|pin| self.tell_of_membership(id, pin));
        if lacks_a_ruling && self.links.upstream == Some(id) {
            // Until now the hub has counted on a lost device, and may think that it has proved more than it has.
            self.await_again();
        }
    }

    /// Notices about the membership go ahead of all bulk. On a thin link, a camp's new phones can take a day to
    /// announce, so theirs wait for any others, such as a revocation.
    fn tell_of_membership(&mut self, id: LinkId, pin: NoticeKey) {
        let theirs = self.links.peer(id).and_then(|peer| peer.membership_versions.as_ref());
        if let (Some(theirs), Some(notice)) = (theirs, self.gossip.get(pin).cloned())
            && theirs.get(&pin).is_none_or(|&version| version < notice.version)
        {
            self.note_peer_has(id, pin, notice.version);
            let may_wait =
                pin.0 == Topic::Enrolled && self.membership.get(pin.1).is_some_and(|it| it.role == Role::Handheld);
            match self.links.get_mut(&id).filter(|link| may_wait && link.pacer.is_some()) {
                Some(link) => {
                    link.enrolments_due.push_back(notice);
                    self.links.sendable.insert(id);
                }
                None => self.send(id, Message::Notice(notice)),
            }
        }
    }

    /// A peer that has forgotten its own receipt has an old disk, and should know that before anything else.
    pub(crate) fn remind_of_pledge(&mut self, id: LinkId) {
        let Some(peer) = self.links.peer(id) else { return };
        let theirs = |pin| self.exchanges.get(&id)?.their_notices.as_ref()?.get(&pin).copied();
        let volumes = self.gossip.volumes_of(peer.device).filter_map(|(pin, _)| self.gossip.get(pin));
        for notice in volumes.filter(|volume| Some(volume.version) > theirs(volume.pin)).cloned().collect::<Vec<_>>() {
            self.note_peer_has(id, notice.pin, notice.version);
            self.send(id, Message::Notice(notice));
        }
    }

    fn note_peer_has(&mut self, id: LinkId, pin: NoticeKey, version: u64) {
        let versions = if pin.0.is_about_the_membership() {
            self.links.get_mut(&id).and_then(|link| link.peer.as_mut()?.membership_versions.as_mut())
        } else {
            self.exchanges.get_mut(&id).and_then(|exchange| exchange.their_notices.as_mut())
        };
        if let Some(versions) =
            versions.filter(|_| pin == MAP || self.gossip.get(pin).is_some() || self.membership.get(pin.1).is_some())
        {
            let known = versions.entry(pin).or_default();
            *known = version.max(*known);
        }
    }

    /// Has peers send what they believe this device to have, and it does not.
    pub(crate) fn ask_for_volumes(&mut self) {
        let lacks = |theirs: &Versions| theirs.keys().any(|&pin| self.gossip.version(pin) == 0);
        let ahead = self.exchanges.iter().filter(|(_, it)| it.their_notices.as_ref().is_some_and(lacks));
        for id in ahead.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.send(id, SyncMessage::Recall(self.districts.versions(&self.gossip, self.links.peer(id))));
        }
    }

    /// What this device pledges to the whole valley.
    pub(crate) fn pledged_volumes(&self) -> BTreeMap<Volume, Holdings> {
        match self.me.role {
            Role::Handheld => volumes::bounded([(Volume::default(), self.stopgaps())].into()),
            _ => volumes::of_all_held(self.cx.now, &self.log, &self.body_store),
        }
    }
}
