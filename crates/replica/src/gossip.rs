//! Publishing this device's notices, and passing on everyone's.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodline_fleet::Certificate;
use rand_chacha::rand_core::RngCore;
use serde::Serialize;

use crate::board::{Board, Content, Notice, Pin, Topic, Versions};
use crate::fault::Fault;
use crate::holdings::Holdings;
use crate::link::message::Message;
use crate::room::Use;
use crate::timers::Timer;
use crate::{LinkId, Millis, Replica};

/// Receipts come in bursts, and are looked at together.
const EVIDENCE_DELAY: Millis = Millis::seconds(5);
const MAX_UNSAVED_BYTES: usize = 2 << 20;

impl Replica {
    /// Pins a notice of this device's, unless the last one says the same.
    pub(crate) fn publish(&mut self, topic: Topic, content: &impl Serialize) {
        let pin = (topic, self.me.device);
        if !self.board.get(pin).is_some_and(|notice| notice.says(content)) {
            self.publish_above(self.board.version(pin), topic, content);
        }
    }

    fn publish_above(&mut self, version: u64, topic: Topic, content: &impl Serialize) {
        // The random low bits keep a device with an old disk from giving one version to two notices.
        let version = (version | 0xffff).saturating_add(1 + u64::from(self.rng.next_u32() as u16));
        let notice = Notice::sign(&self.enrolment.secret, (topic, self.me.device), version, content);
        if let Some(content) = notice.read() {
            self.pin(Arc::new(notice), content);
        }
    }

    pub(crate) fn publish_holdings(&mut self) {
        self.timers.cancel(Timer::PublishHoldings);
        self.publish_anchor();
        let published = self.board.volumes_of(self.me.device).map(|((topic, _), _)| (topic, Holdings::default()));
        let pledged = self.pledged_volumes().into_iter().filter(|(_, holdings)| holdings.streams().next().is_some());
        let volumes: BTreeMap<_, _> =
            published.chain(pledged.map(|(volume, it)| (Topic::Holdings(volume), it))).collect();
        volumes.into_iter().for_each(|(topic, holdings)| self.publish(topic, &holdings));
    }

    fn own(&self, topic: Topic) -> Option<Content> {
        self.board.get((topic, self.me.device))?.read()
    }

    /// The certificates that this device has announced, and `more`.
    fn certificates_with(&self, mut more: Vec<Certificate>) -> Vec<Certificate> {
        if let Some(Content::Enrolled(own)) = self.own(Topic::Enrolled) {
            more.extend(own);
        }
        more.sort_by_key(|certificate| certificate.claims.device);
        more.dedup();
        more
    }

    /// A device that joined after the fleet set out tells everyone, since they must verify its writes.
    pub(crate) fn announce_self(&mut self) {
        if !self.roll.is_founder(self.me.device) {
            self.publish(Topic::Enrolled, &self.certificates_with(vec![self.enrolment.certificate.clone()]));
        }
    }

    pub(crate) fn take_notice(&mut self, from: LinkId, notice: Arc<Notice>) -> Result<(), Fault> {
        let (pin @ (topic, author), version) = (notice.pin, notice.version);
        self.note_peer_has(from, pin, version);
        if version <= self.board.version(pin) {
            let traffic = self.traffic(from);
            let bytes = traffic.receipts.min(notice.bytes() as u64);
            (traffic.receipts, traffic.duplicates) = (traffic.receipts - bytes, traffic.duplicates + bytes);
            return Ok(());
        }
        if let (Topic::Enrolled, Some(Content::Enrolled(certificates))) = (topic, notice.read()) {
            // A certificate proves itself, and the notice's own author may be known by no other.
            certificates.iter().filter(|c| c.claims.device == author).for_each(|c| _ = self.roll.admit(c));
        }
        let content = match notice.verify(&self.roll) {
            Err(Fault::UnknownSigner) => return Ok(()),
            verdict => verdict?,
        };
        if author == self.me.device {
            self.outbid(topic, version, content);
        } else if topic.is_about_the_roll()
            || (!self.roll.is_revoked(author) && self.has_use_for(pin, &content) && self.has_room_to_pin(&notice))
        {
            self.pin(notice, content);
        }
        Ok(())
    }

    /// A full disk is drained by receipts, so it must go on hearing of them, if only in memory.
    fn has_room_to_pin(&self, notice: &Notice) -> bool {
        self.fits(Use::Notice, notice.bytes() as u64) || self.board.bytes() + notice.bytes() <= MAX_UNSAVED_BYTES
    }

    /// Others remember a notice of this device's that its disk does not. What is true now must replace it.
    fn outbid(&mut self, topic: Topic, version: u64, remembered: Content) {
        match remembered {
            Content::Enrolled(old) => self.publish_above(version, topic, &self.certificates_with(old)),
            Content::Ruling(_) => self.publish_above(version, topic, &()),
            Content::Asks(_) => self.publish_above(version, topic, &self.wishes.asks()),
            Content::Anchor(_) => self.publish_above(version, topic, &self.anchor()),
            Content::Holdings(old) => {
                self.learn_of_past(&old);
                let pledged = self.pledged_volumes().into_iter().find(|&(volume, _)| Topic::Holdings(volume) == topic);
                self.publish_above(version, topic, &pledged.unwrap_or_default().1);
            }
        }
    }

    fn pin(&mut self, notice: Arc<Notice>, content: Content) {
        let pin = notice.pin;
        self.sheltered.take_if(|_| pin.0 != Topic::Asks);
        let is_own = pin.1 == self.me.device && pin.0 != Topic::Anchor;
        if is_own || pin.0.is_about_the_roll() || self.fits(Use::Notice, notice.bytes() as u64) {
            Board::save(&mut *self.disk, &notice);
        }
        let is_setback = self.board.pin(&mut self.roll, notice, content);
        if is_setback {
            self.hold.note_setback(&mut *self.disk);
        }
        if is_setback || pin.0.is_about_the_roll() {
            // Some writer may now have the only copy.
            self.timers.set(Timer::Roundup, self.now + Millis::minutes(1));
        }
        if pin.0.is_about_the_roll() {
            for link in self.links.keys().copied().collect::<Vec<_>>() {
                match self.links.get(&link).and_then(|link| link.certified) {
                    Some((device, _)) if self.roll.is_revoked(device) => self.drop_link(link, Fault::Revoked),
                    _ => self.tell_of_roll(link, pin),
                }
            }
        } else {
            self.exchanges.values_mut().for_each(|exchange| _ = exchange.notices_due.insert(pin));
        }
        if pin.0 == Topic::Enrolled {
            self.retry_skipped();
        }
        if let Topic::Ruling(_) = pin.0 {
            self.await_again();
            self.replace_lost_keepers();
        }
        self.cargo_changed();
        if pin.0 != Topic::Asks {
            self.timers.set(Timer::Evidence, self.now + EVIDENCE_DELAY);
            self.timers
                .set(Timer::MakeRoom, self.now + if self.is_full() { EVIDENCE_DELAY } else { Millis::minutes(1) });
        }
    }

    pub(crate) fn compare_rolls(&mut self, id: LinkId, theirs: Versions) {
        let ours = self.board.versions(true);
        let lacks_a_ruling = ours.keys().any(|pin| matches!(pin.0, Topic::Ruling(_)) && !theirs.contains_key(pin));
        if let Some(peer) = self.links.get_mut(&id).and_then(|link| link.peer.as_mut()) {
            peer.roll_versions = Some(theirs);
        }
        ours.into_keys().for_each(|pin| self.tell_of_roll(id, pin));
        if lacks_a_ruling && self.upstream == Some(id) {
            // Until now the hub has counted on a lost device, and may think that it has proved more than it has.
            self.await_again();
        }
    }

    /// Notices about the roll go at once, ahead of all bulk.
    fn tell_of_roll(&mut self, id: LinkId, pin: Pin) {
        let theirs = self.peer(id).and_then(|peer| peer.roll_versions.as_ref());
        if let (Some(theirs), Some(notice)) = (theirs, self.board.get(pin).cloned())
            && theirs.get(&pin).is_none_or(|&version| version < notice.version)
        {
            self.note_peer_has(id, pin, notice.version);
            self.send(id, Message::Notice(notice));
        }
    }

    /// A peer that has forgotten its own receipt has an old disk, and should know that before anything else.
    pub(crate) fn remind_of_pledge(&mut self, id: LinkId) {
        let Some(peer) = self.peer(id) else { return };
        let theirs = |pin| self.exchanges.get(&id)?.their_notices.as_ref()?.get(&pin).copied();
        let volumes = self.board.volumes_of(peer.device).filter_map(|(pin, _)| self.board.get(pin));
        for notice in volumes.filter(|volume| Some(volume.version) > theirs(volume.pin)).cloned().collect::<Vec<_>>() {
            self.note_peer_has(id, notice.pin, notice.version);
            self.send(id, Message::Notice(notice));
        }
    }

    fn note_peer_has(&mut self, id: LinkId, pin: Pin, version: u64) {
        let versions = if pin.0.is_about_the_roll() {
            self.links.get_mut(&id).and_then(|link| link.peer.as_mut()?.roll_versions.as_mut())
        } else {
            self.exchanges.get_mut(&id).and_then(|exchange| exchange.their_notices.as_mut())
        };
        if let Some(versions) = versions.filter(|_| self.roll.get(pin.1).is_some()) {
            let known = versions.entry(pin).or_default();
            *known = version.max(*known);
        }
    }
}
