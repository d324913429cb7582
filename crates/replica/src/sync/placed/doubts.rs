//! A hub's search for a second device's word on the positions that its members await.
//!
//! It looks in its own log, and asks each peer that has the position. A hub with no room for summaries may meet nobody but
//! the vehicle that named it, so what stays in doubt goes into a notice, which the shelters that hold the write answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodline_record::{DeviceId, UpdateId};

use super::attestation::{MAX_ATTESTED, MAX_DOUBTED};
use super::{Attestation, can_second, check, spans_of};
use crate::context::Context;
use crate::gossip::state::{Content, GossipState, Topic};
use crate::link::fault::Fault;
use crate::link::message::SyncMessage;
use crate::link::{LOCAL, Links};
use crate::log::Log;
use crate::membership::Membership;
use crate::sync::Exchanges;
use crate::timers::Timer;
use crate::version::{Position, Span, Stream, VersionVector};
use crate::{LinkId, Millis};

/// Time for a peer to answer, or for a vehicle to seal and send what it has just placed.
const PUBLISH_AFTER: Millis = Millis::seconds(5);

/// A position, the member that awaits it, and the write that is said to be there.
type Key = (Position, LinkId, UpdateId);

struct Doubt {
    teller: DeviceId,
    /// The hub's own log has the write there.
    is_true: bool,
    /// Since when the hub's log has been unable to tell, or a mark has been waiting for a witness.
    pressing_since: Option<Millis>,
}

/// How a doubt has ended.
pub(crate) struct Verdict {
    pub write: UpdateId,
    pub position: Position,
    pub writer: LinkId,
    pub is_true: bool,
}

#[derive(Default)]
pub(crate) struct Doubts {
    open: BTreeMap<Key, Doubt>,
    /// For each peer, the positions up to which it has been asked about every doubt. `LOCAL` is for the hub's own log.
    asked: BTreeMap<LinkId, VersionVector>,
    /// For each peer, the total of its vector when it was last asked, unless a doubt has been added since.
    asked_at: BTreeMap<LinkId, u64>,
    /// The attestations that writers are to be sent with their next evidence.
    proofs: BTreeMap<Key, Arc<Attestation>>,
    verdicts: Vec<Verdict>,
    /// The shelters' notices may answer a doubt.
    should_read_notices: bool,
}

impl Doubts {
    fn starting_at(&self, position: Position) -> impl Iterator<Item = (Key, &Doubt)> {
        self.open.range((position, LinkId(0), UpdateId::default())..).map(|(&key, doubt)| (key, doubt))
    }

    fn within(&self, span: Span) -> impl Iterator<Item = (Key, &Doubt)> {
        self.starting_at(Position { n: span.first, ..span.end() }).take_while(move |(key, _)| key.0 <= span.end())
    }

    pub fn add(&mut self, writer: LinkId, write: UpdateId, position: Position, teller: DeviceId) {
        self.open.insert((position, writer, write), Doubt { teller, is_true: false, pressing_since: None });
        self.asked_at.clear();
        self.asked.values_mut().for_each(|asked| asked.lower(position.stream, position.n.saturating_sub(1)));
    }

    pub fn forget(&mut self, member: LinkId) {
        self.open.retain(|&(_, writer, _), _| writer != member);
        self.proofs.retain(|&(_, writer, _), _| writer != member);
        self.verdicts.retain(|verdict| verdict.writer != member);
    }

    /// Whether a mark that is otherwise due must wait.
    pub fn holds_up(&mut self, cx: &mut Context, key: Key) -> bool {
        let Some(doubt) = self.open.get_mut(&key) else { return false };
        doubt.press(cx);
        true
    }

    pub fn take_proof(&mut self, key: Key) -> Option<Arc<Attestation>> {
        self.proofs.remove(&key)
    }

    pub fn read_notices_soon(&mut self) {
        self.should_read_notices = true;
    }

    fn close(&mut self, key @ (position, writer, write): Key, is_true: bool) {
        self.verdicts.extend(self.open.remove(&key).map(|_| Verdict { write, position, writer, is_true }));
    }

    pub fn take_attestation(&mut self, membership: &Membership, attestation: Attestation) -> Result<(), Fault> {
        let mut ended = Vec::new();
        for &(write, position) in &attestation.writes {
            let doubts = self.within(position.into()).filter(|(_, doubt)| doubt.teller != attestation.witness);
            let heeded = doubts.filter(|&((.., claimed), doubt)| claimed == write || !doubt.is_true);
            ended.extend(heeded.map(|(key @ (.., claimed), _)| (key, claimed == write)));
        }
        if !ended.is_empty() {
            attestation.verify(membership)?;
        }
        let attestation = Arc::new(attestation);
        for (key, is_true) in ended {
            self.proofs.extend(is_true.then(|| (key, attestation.clone())));
            self.close(key, is_true);
        }
        Ok(())
    }

    fn streams(&self) -> impl Iterator<Item = Stream> {
        let after = |&stream: &Stream| {
            self.starting_at(Position { stream, n: u32::MAX })
                .map(|((position, ..), _)| position.stream)
                .find(|&next| next != stream)
        };
        std::iter::successors(self.open.keys().next().map(|(position, ..)| position.stream), after)
    }

    /// The doubts within `vector` that have yet to be put to this peer.
    fn take_unasked(&mut self, peer: LinkId, vector: &VersionVector) -> Vec<Key> {
        if self.open.is_empty() || self.asked_at.insert(peer, vector.total()) == Some(vector.total()) {
            return Vec::new();
        }
        let asked = |stream| self.asked.get(&peer).map_or(0, |asked| asked.get(stream));
        let grown = self.streams().filter(|&stream| asked(stream) < vector.get(stream));
        let spans = Vec::from_iter(grown.map(|it| Span { stream: it, first: asked(it) + 1, last: vector.get(it) }));
        spans.iter().for_each(|span| self.asked.entry(peer).or_default().raise(span.stream, span.last));
        spans.into_iter().flat_map(|span| self.within(span)).map(|(key, _)| key).collect()
    }

    fn consult_log(&mut self, cx: &mut Context, me: DeviceId, log: &Log) {
        let keys = self.take_unasked(LOCAL, log.vector());
        let checked = check(&*cx.disk, log, keys.iter().map(|&(position, _, write)| (write, position)));
        for key @ (position, writer, write) in keys {
            let Some(doubt) = self.open.get_mut(&key) else { continue };
            match checked.get(&(write, position)) {
                Some(true) if writer != LOCAL && !can_second(me, doubt.teller, position) => doubt.is_true = true,
                Some(&is_true) => self.close(key, is_true),
                None => {}
            }
        }
    }

    fn read_notices(&mut self, cx: &mut Context, me: DeviceId, membership: &Membership, gossip: &GossipState) {
        for notice in gossip.on(Topic::Attestations) {
            let Some(Content::Attestations(attestations)) = notice.read() else { continue };
            for attestation in attestations.into_iter().filter(|it| it.witness != me) {
                // A false one is its author's fault, and not that of whoever passed the notice on.
                _ = self.take_attestation(membership, attestation);
            }
        }
        self.open.values_mut().filter(|doubt| !doubt.is_true).for_each(|doubt| doubt.press(cx));
    }

    /// Ends the doubts that this device can end by itself. Returns all that have ended since the last call.
    pub fn review(
        &mut self,
        cx: &mut Context,
        me: DeviceId,
        membership: &Membership,
        gossip: &GossipState,
        log: &Log,
    ) -> Vec<Verdict> {
        self.consult_log(cx, me, log);
        if std::mem::take(&mut self.should_read_notices) && !self.open.is_empty() {
            self.read_notices(cx, me, membership, gossip);
        }
        // The notice may be from an earlier run, or name the writes of a member that has left.
        let is_stale = || gossip.get((Topic::Doubts, me)).is_some_and(|notice| !notice.says(&Vec::<Span>::new()));
        if (self.open.is_empty() || !self.verdicts.is_empty()) && is_stale() {
            cx.timers.set(Timer::PublishDoubts, cx.now + PUBLISH_AFTER);
        }
        std::mem::take(&mut self.verdicts)
    }

    pub fn ask_peers(&mut self, cx: &mut Context, links: &mut Links, exchanges: &Exchanges) {
        if self.open.is_empty() {
            return self.asked.clear();
        }
        self.asked_at.retain(|peer, _| *peer == LOCAL || exchanges.contains_key(peer));
        self.asked.retain(|peer, _| *peer == LOCAL || exchanges.contains_key(peer));
        for (&peer, exchange) in exchanges.iter().filter(|&(&peer, _)| !exchanges.is_thin(peer)) {
            let (mut keys, device) =
                (self.take_unasked(peer, &exchange.confirmed), links.peer(peer).map(|it| it.device));
            keys.retain(|key| Some(self.open[key].teller) != device);
            keys.sort_by_key(|&(_, writer, _)| writer);
            for keys in keys.chunks(MAX_ATTESTED) {
                links.send(cx, peer, SyncMessage::Attest(keys.iter().map(|&(position, ..)| position).collect()));
            }
        }
    }

    /// What this device's notice of doubts should say. Nothing if it has never needed one.
    pub fn to_publish(&self, cx: &mut Context, me: DeviceId, gossip: &GossipState) -> Option<Vec<Span>> {
        let mut positions = Vec::new();
        for (&(position, ..), doubt) in &self.open {
            match doubt.pressing_since.map(|since| since + PUBLISH_AFTER) {
                Some(due) if due > cx.now => cx.timers.set(Timer::PublishDoubts, due),
                Some(_) if positions.len() < MAX_DOUBTED => positions.push(position),
                _ => {}
            }
        }
        (!positions.is_empty() || gossip.get((Topic::Doubts, me)).is_some()).then(|| spans_of(positions))
    }
}

impl Doubt {
    fn press(&mut self, cx: &mut Context) {
        if self.pressing_since.is_none() {
            self.pressing_since = Some(cx.now);
            cx.timers.set(Timer::PublishDoubts, cx.now + PUBLISH_AFTER);
        }
    }
}
