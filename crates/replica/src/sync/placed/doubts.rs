//! A hub's search for a second device's word on the positions that its members await.
//!
//! It looks in its own log, and then asks one peer that has the position. Another is asked only if that one does not answer.
//! A hub with no room for summaries may meet nobody but the vehicle that named the position, so what stays in doubt goes
//! into a notice, which the shelters that hold the write answer.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use floodline_record::{DeviceId, UpdateId};

use super::attestation::{MAX_ATTESTED, MAX_DOUBTED};
use super::{Attestation, Effort, can_second, spans_of};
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
/// A peer that has answered nothing for this long is not counted on for the questions that it has.
const ANSWER_WITHIN: Millis = Millis::seconds(5);
/// The positions that one peer may have been asked about and not answered for. Their answers take about 12 KB. Positions
/// that the peer has only just gained may take as many again, so that a new write's mark never waits behind a backlog.
const WINDOW: usize = 512;

/// A position, the member that awaits it, and the write that is said to be there.
type Key = (Position, LinkId, UpdateId);

struct Doubt {
    teller: DeviceId,
    /// The hub's own log has the write there.
    is_true: bool,
    /// Since when the hub's log has been unable to tell, or a mark has been waiting for a witness.
    pressing_since: Option<Millis>,
    /// Its key in `Doubts::queue`. Nothing while a peer is being asked.
    turn: Option<u64>,
    /// The peers that have been asked, and have not settled it.
    tried: Vec<LinkId>,
}

/// A peer, or the hub's own log, as a source of answers. It looks at each doubt once when the doubt joins the queue, and once
/// more if it gains the position only later.
#[derive(Default)]
struct Source {
    /// The first turn in the queue that it has yet to look at.
    next_turn: u64,
    /// Its positions at the last look.
    vector: VersionVector,
    /// The doubts whose positions it has gained since it became a source.
    gained: VecDeque<Key>,
    unanswered: VecDeque<Vec<Key>>,
    /// When it last answered, or was asked after it had answered everything.
    active: Millis,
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
    /// The open doubts that no peer is being asked about, in the order in which they came. A returning member's are then
    /// together, which matters because a writer is sent the whole of each attestation that names one of its writes.
    queue: BTreeMap<u64, Key>,
    turns: u64,
    /// `LOCAL` is the hub's own log.
    sources: BTreeMap<LinkId, Source>,
    /// The hub has yet to look up some doubts in its own log, which may spare asking anybody.
    is_consulting_log: bool,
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
        let key = (position, writer, write);
        if let Entry::Vacant(entry) = self.open.entry(key) {
            entry.insert(Doubt { teller, is_true: false, pressing_since: None, turn: None, tried: Vec::new() });
            self.enqueue(key, None);
        }
    }

    /// Puts a doubt that is still open at the end of the queue, unless it is in the queue already.
    fn enqueue(&mut self, key: Key, tried: Option<LinkId>) {
        if let Some(doubt) = self.open.get_mut(&key).filter(|doubt| doubt.turn.is_none()) {
            doubt.tried.extend(tried);
            doubt.turn = Some(self.turns);
            self.queue.insert(self.turns, key);
            self.turns += 1;
        }
    }

    pub fn forget(&mut self, member: LinkId) {
        self.open.retain(|&(_, writer, _), _| writer != member);
        self.queue.retain(|_, &mut (_, writer, _)| writer != member);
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
        let Some(doubt) = self.open.remove(&key) else { return };
        if let Some(turn) = doubt.turn {
            self.queue.remove(&turn);
        }
        self.verdicts.push(Verdict { write, position, writer, is_true });
    }

    /// A peer answers its questions in order. One of release 0.3.0 skips those on which it has nothing to say.
    pub fn take_answer(
        &mut self,
        cx: &Context,
        membership: &Membership,
        from: LinkId,
        attestation: Attestation,
    ) -> Result<(), Fault> {
        let mut answered = Vec::new();
        if let Some(source) = self.sources.get_mut(&from) {
            let named = attestation.writes.first().map(|&(_, position)| position);
            let is_answered = |question: &Vec<Key>| named.is_none_or(|it| question.iter().any(|key| key.0 == it));
            let count = source.unanswered.iter().position(is_answered).map_or(0, |index| index + 1);
            answered.extend(source.unanswered.drain(..count).flatten());
            source.active = cx.now;
        }
        let taken = self.take_attestation(membership, attestation);
        answered.into_iter().for_each(|key| self.enqueue(key, Some(from)));
        taken
    }

    fn take_attestation(&mut self, membership: &Membership, attestation: Attestation) -> Result<(), Fault> {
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

    /// Takes a source out of the table, brought up to date with the positions that it has now.
    fn take_source(&mut self, link: LinkId, vector: &VersionVector) -> Source {
        let Some(mut source) = self.sources.remove(&link) else {
            return Source { vector: vector.clone(), ..Source::default() };
        };
        if source.vector != *vector {
            let gain = |stream| Span { stream, first: source.vector.get(stream) + 1, last: vector.get(stream) };
            let spans = self.streams().filter(|&stream| source.vector.get(stream) < vector.get(stream)).map(gain);
            let mut keys = Vec::from_iter(spans.flat_map(|span| self.within(span)).map(|(key, _)| key));
            keys.sort_by_key(|&(_, writer, _)| writer);
            source.gained.extend(keys);
            source.vector.clone_from(vector);
        }
        source
    }

    /// The next doubt in the queue whose position the source has.
    fn next_queued(&self, source: &mut Source) -> Option<Key> {
        let next = self.queue.range(source.next_turn..).find(|(_, key)| source.vector.has(key.0.into()));
        source.next_turn = next.map_or(self.turns, |(turn, _)| turn + 1);
        next.map(|(_, &key)| key)
    }

    fn consult_log(&mut self, cx: &mut Context, me: DeviceId, log: &Log) {
        let (mut source, mut effort) = (self.take_source(LOCAL, log.vector()), Effort::step());
        while !effort.is_spent()
            && let Some(key @ (position, writer, write)) =
                source.gained.pop_front().or_else(|| self.next_queued(&mut source))
        {
            let Some(doubt) = self.open.get_mut(&key).filter(|doubt| !doubt.is_true) else { continue };
            match effort.check(&*cx.disk, log, (write, position)) {
                Some(true) if writer != LOCAL && !can_second(me, doubt.teller, position) => doubt.is_true = true,
                Some(is_true) => self.close(key, is_true),
                None => {}
            }
        }
        self.sources.insert(LOCAL, source);
        self.is_consulting_log = effort.is_spent();
        if self.is_consulting_log {
            cx.timers.set(Timer::Offer, cx.now + Millis(1));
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
        if self.open.is_empty() {
            (self.should_read_notices, self.is_consulting_log) = (false, false);
        } else {
            self.consult_log(cx, me, log);
            if !self.is_consulting_log && std::mem::take(&mut self.should_read_notices) {
                self.read_notices(cx, me, membership, gossip);
            }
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
            return self.sources.clear();
        }
        let mut abandoned = Vec::new();
        self.sources.retain(|&peer, source| {
            let is_linked = peer == LOCAL || exchanges.contains_key(&peer);
            if !is_linked || cx.now - source.active >= ANSWER_WITHIN {
                abandoned.extend(source.unanswered.drain(..).flatten().map(|key| (key, is_linked.then_some(peer))));
            }
            is_linked
        });
        abandoned.into_iter().for_each(|(key, tried)| self.enqueue(key, tried));
        if self.is_consulting_log {
            return;
        }
        for (&peer, exchange) in exchanges.iter().filter(|&(&peer, _)| !exchanges.is_thin(peer)) {
            let Some(device) = links.peer(peer).map(|it| it.device) else { continue };
            let mut source = self.take_source(peer, &exchange.confirmed);
            while let question @ [_, ..] = &self.next_question(peer, device, &mut source)[..] {
                if source.unanswered.is_empty() {
                    source.active = cx.now;
                }
                source.unanswered.push_back(question.to_vec());
                links.send(cx, peer, SyncMessage::Attest(question.iter().map(|&(position, ..)| position).collect()));
            }
            if !source.unanswered.is_empty() {
                cx.timers.set(Timer::Offer, source.active + ANSWER_WITHIN);
            }
            self.sources.insert(peer, source);
        }
    }

    /// Takes out of the queue the next doubts to put to a peer. There are none if its window is full.
    fn next_question(&mut self, peer: LinkId, device: DeviceId, source: &mut Source) -> Vec<Key> {
        let (mut question, unanswered) = (Vec::new(), source.unanswered.iter().map(Vec::len).sum::<usize>());
        while question.len() < MAX_ATTESTED && unanswered < 2 * WINDOW {
            let queued = |source| if unanswered < WINDOW { self.next_queued(source) } else { None };
            let Some(key) = source.gained.pop_front().or_else(|| queued(source)) else { break };
            let doubt = self.open.get_mut(&key).filter(|it| it.teller != device && !it.tried.contains(&peer));
            if let Some(turn) = doubt.and_then(|doubt| doubt.turn.take()) {
                self.queue.remove(&turn);
                question.push(key);
            }
        }
        question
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
