//! A hub's part in copying writes: it serves each writer's window of requests, and the writers take turns.
//!
//! The log gets a short time to make the copies. After that the relay sends the write, whole, to just enough holders.
//!
//! The relay moves a backlog at a third of the log's speed, and takes the radio from the log to do so. So when the whole
//! camp has a burst, the writers with the most are left to the log, for as long as it gets on with them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use floodline_record::{DeviceId, UpdateId};

use super::{BULK_BYTES, Copying, Due, FRESH_FOR, LONGEST_PAUSE, WINDOW_BYTES, Wanted, cost};
use crate::context::Context;
use crate::custody::COPIES;
use crate::link::LOCAL;
use crate::log::Handed;
use crate::timers::Timer;
use crate::version::Position;
use crate::{LinkId, Millis};

/// How long the log gets to copy an urgent write, and any other. A relayed write may cross the radio again with the log.
const LOG_FIRST: (Millis, Millis) = (Millis::seconds(10), Millis::seconds(30));
/// An urgent write that is still being relayed at this age shows that the radio is congested.
const LATE_AFTER: Millis = Millis::seconds(15);
/// Each late byte that is relayed pauses bulk traffic for the time that it takes at this rate, which is a fifteenth
/// of the slowest radio's. So a peer can pause its camp only by sending real writes.
const PAUSING_BYTES_PER_MS: u64 = 2;
/// A pause ends early once there has been no urgent request for this long. A writer may be between two windows, or
/// restarting, and once bulk has resumed its next request would be slow to arrive.
const RESUME_AFTER: Millis = Millis::seconds(10);
/// A holder that has not answered in this long is not counted on.
const ANSWER_WITHIN: Millis = Millis::seconds(20);
/// More than an honest writer's two windows can have.
const MAX_REQUESTS_A_WRITER: usize = 2 * (WINDOW_BYTES / cost(0)) as usize + 2;
/// Twice the writes that a writer hands in before it must hear of their positions.
const MAX_RECENT_POSITIONS: usize = 64;
/// The writes that are kept in memory, for all writers. Any other is fetched from its writer when its turn comes.
const MAX_KEPT_BYTES: u64 = 4 << 20;
/// A write is fetched only when less than this is ahead of it in turn, so the next ones come while the last are sent on.
const FETCH_AHEAD_BYTES: u64 = 4 * WINDOW_BYTES;

/// A device that could take a copy.
#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub link: LinkId,
    pub device: DeviceId,
    /// It is another camp's hub, and finds holders among its own members for this device's writes.
    pub can_relay: bool,
    /// It has room only for a few urgent writes that have their positions.
    pub is_full: bool,
}

struct Request {
    write: Wanted,
    /// When it began to wait for its copies.
    since: Millis,
    is_urgent: bool,
    /// As its writer signed it. The log cannot supply that, since sealing drops the signature.
    whole: Option<Box<Handed>>,
    /// Its writer is sending it.
    is_coming: bool,
    /// When its writer was asked for it. Room is set aside for it from then on.
    fetched: Option<Millis>,
    /// How many holders it had at the last review.
    holders: usize,
    /// The devices that have answered, and whether each has the write.
    answers: BTreeMap<DeviceId, bool>,
    /// The hubs that have been asked to relay it, each with when, unless it has answered.
    forwarded: BTreeMap<LinkId, Option<Millis>>,
}

impl Request {
    fn due(&self, is_log_paused: bool, log_progress: Millis) -> Millis {
        match self.is_urgent {
            true if is_log_paused => self.since,
            true => self.since + LOG_FIRST.0,
            false => self.since.max(log_progress) + LOG_FIRST.1,
        }
    }

    /// When the pause of bulk traffic ends, now that this write has crossed the radio.
    fn extend_pause(&self, until: Millis, now: Millis) -> Millis {
        if !self.is_urgent || now - self.since < LATE_AFTER {
            return until;
        }
        (until.max(now) + Millis(cost(self.write.bytes.into()) / PAUSING_BYTES_PER_MS)).min(now + LONGEST_PAUSE)
    }

    /// How far serving it puts its writer back in the order of turns. A write's weight is the square of its age, so the
    /// writer that is nearest its deadline gets most of the radio, and no writer gets none.
    fn turn_length(&self, now: Millis) -> u64 {
        let age = if self.is_urgent { (now - self.since).clamp(LOG_FIRST.0, FRESH_FOR) } else { LOG_FIRST.0 };
        cost(self.write.bytes.into()) * FRESH_FOR.0.pow(2) / age.0.pow(2)
    }
}

#[derive(Default)]
struct Writer {
    requests: BTreeMap<UpdateId, Request>,
    /// The writer with the lowest is served next.
    turn: u64,
    /// It had more than its share of a burst. None of its writes is urgent until it has no requests left.
    is_bulk: bool,
}

impl Writer {
    fn urgent_cost(&self) -> u64 {
        self.requests.values().filter(|it| it.is_urgent).map(|it| cost(it.write.bytes.into())).sum()
    }
}

/// What a review found to do.
#[derive(Default)]
pub(crate) struct Review {
    pub messages: Vec<(LinkId, Copying)>,
    /// The holders that are overdue with an answer that a write is waiting for.
    pub silent: BTreeSet<LinkId>,
    /// Bulk traffic should leave the radio to the relay for this long from now. Zero ends a pause.
    pub pause: Option<Millis>,
    pub again_at: Option<Millis>,
}

impl Review {
    fn again_by(&mut self, at: Millis) {
        self.again_at = Some(self.again_at.map_or(at, |sooner| sooner.min(at)));
    }
}

#[derive(Default)]
pub(crate) struct Relay {
    writers: BTreeMap<LinkId, Writer>,
    /// The turn that was served last. A writer that has been idle starts from here.
    turn: u64,
    /// What holders have been sent and have not answered for, with when, and its cost.
    unanswered: BTreeMap<(LinkId, UpdateId), (Millis, u64)>,
    kept_bytes: u64,
    /// The positions of each writer's last writes that came with no request. It may ask before it has heard of them.
    recent_positions: BTreeMap<LinkId, VecDeque<(UpdateId, Position)>>,
    /// The writers that have been told that some write could not get its copies, and the candidates at that time.
    turned_down: BTreeSet<LinkId>,
    known_candidates: BTreeSet<LinkId>,
    /// The peers that have refused a write since they last said that they had room.
    refusing: BTreeSet<LinkId>,
    /// When the log last gave another holder to a write that had waited in a backlog.
    log_progress: Millis,
    paused_until: Millis,
    last_urgent: Millis,
    next_review: Millis,
}

impl Relay {
    pub fn has_requests(&self) -> bool {
        !self.writers.is_empty()
    }

    /// Whether no writer is waiting for copies, or for a new candidate.
    pub fn is_idle(&self) -> bool {
        !self.has_requests() && self.turned_down.is_empty()
    }

    /// Call this when requests, holders or candidates may have changed. Reviews are spaced by the work that they take.
    pub fn review_soon(&self, cx: &mut Context) {
        if !self.is_idle() {
            cx.timers.set(Timer::Copies, self.next_review.max(cx.now));
        }
    }

    /// Requests beyond the writer's windows are ignored, which harms only a writer that breaks the protocol.
    pub fn take_request(&mut self, from: LinkId, mut write: Wanted, due: Due, now: Millis) {
        let mut recent = self.recent_positions.get(&from).into_iter().flatten();
        write.position = recent.find(|(id, _)| *id == write.id).map(|&(_, position)| position).or(write.position);
        let Writer { requests, is_bulk, .. } = self.writers.entry(from).or_default();
        if requests.len() < MAX_REQUESTS_A_WRITER {
            requests.entry(write.id).or_insert(Request {
                write,
                since: now - due.waited.min(FRESH_FOR),
                is_urgent: due.is_urgent && !*is_bulk,
                whole: None,
                fetched: None,
                holders: 0,
                is_coming: due.is_coming,
                answers: BTreeMap::new(),
                forwarded: BTreeMap::new(),
            });
        }
    }

    /// Keeps a write that has been requested, if there is memory to spare. It must be verified before the next review.
    pub fn take_whole(&mut self, from: LinkId, handed: &Handed, now: Millis) {
        let request = self.writers.get_mut(&from).and_then(|writer| writer.requests.get_mut(&handed.write.update.id));
        let Some(request) = request.filter(|request| request.whole.is_none()) else { return };
        (request.write, request.is_coming) = (Wanted::of(&handed.write, request.write.position), false);
        if self.kept_bytes < MAX_KEPT_BYTES || request.fetched.is_some() {
            self.kept_bytes += u64::from(request.write.bytes);
            request.whole = Some(Box::new(handed.clone()));
        }
        if from != LOCAL {
            self.paused_until = request.extend_pause(self.paused_until, now);
        }
    }

    fn request(&mut self, id: UpdateId) -> Option<&mut Request> {
        self.writers.values_mut().find_map(|writer| writer.requests.get_mut(&id))
    }

    pub fn note_placed(&mut self, writer: LinkId, id: UpdateId, position: Position) {
        if let Some(request) = self.writers.get_mut(&writer).and_then(|writer| writer.requests.get_mut(&id)) {
            request.write.position = Some(position);
            return;
        }
        let recent = self.recent_positions.entry(writer).or_default();
        recent.truncate(MAX_RECENT_POSITIONS - 1);
        recent.push_front((id, position));
    }

    /// A device has said whether it has a write. Returns whether the relay had sent it that write.
    pub fn note_held(&mut self, from: LinkId, device: DeviceId, id: UpdateId, has_it: bool) -> bool {
        if let Some(request) = self.request(id) {
            request.answers.insert(device, has_it);
        }
        self.refusing.extend((!has_it).then_some(from));
        self.unanswered.remove(&(from, id)).is_some()
    }

    /// Another hub has answered a request that was forwarded to it.
    pub fn note_relayed(&mut self, from: LinkId, id: UpdateId, holders: &[DeviceId]) {
        if let Some(request) = self.request(id)
            && let Some(pending) = request.forwarded.get_mut(&from)
        {
            *pending = None;
            request.answers.extend(holders.iter().take(COPIES).map(|&holder| (holder, true)));
        }
    }

    /// A peer may take now what it refused, or may have found holders.
    pub fn note_room(&mut self, link: LinkId, device: DeviceId) {
        self.known_candidates.remove(&link);
        self.refusing.remove(&link);
        for request in self.writers.values_mut().flat_map(|writer| writer.requests.values_mut()) {
            request.answers.retain(|&other, has_it| *has_it || other != device);
            request.forwarded.retain(|&other, pending| other != link || pending.is_some());
        }
    }

    /// Returns whether the writer had such a request.
    pub fn withdraw(&mut self, link: LinkId, id: UpdateId) -> bool {
        let Some(writer) = self.writers.get_mut(&link) else { return false };
        let Some(request) = writer.requests.remove(&id) else { return false };
        self.kept_bytes -= request.whole.map_or(0, |_| request.write.bytes.into());
        if writer.requests.is_empty() {
            self.writers.remove(&link);
        }
        true
    }

    /// A writer that comes back makes its requests again.
    pub fn forget(&mut self, link: LinkId) {
        self.unanswered.retain(|&(to, _), _| to != link);
        self.turned_down.remove(&link);
        self.refusing.remove(&link);
        self.recent_positions.remove(&link);
        let requests = self.writers.remove(&link).into_iter().flat_map(|writer| writer.requests.into_values());
        self.kept_bytes -= requests.filter(|it| it.whole.is_some()).map(|it| u64::from(it.write.bytes)).sum::<u64>();
    }

    /// Answers the requests that are finished, and sends on those that the log has had time for.
    /// `candidates` has the best first. `holders` names the devices that have a write by way of the log.
    pub fn review(
        &mut self,
        candidates: &[Candidate],
        holders: impl Fn(Wanted, bool) -> BTreeSet<DeviceId>,
        now: Millis,
    ) -> Review {
        let mut review = Review::default();
        let overdue = self.unanswered.iter().filter(|(_, (sent, _))| now - *sent >= ANSWER_WITHIN);
        let silent: BTreeSet<_> = overdue.map(|(&(to, _), _)| to).collect();
        let is_able = |it: &Candidate| !(silent.contains(&it.link) || (it.is_full && self.refusing.contains(&it.link)));
        let candidates: Vec<_> = candidates.iter().copied().filter(is_able).collect();
        self.invite_retries(&candidates, &mut review);
        self.demote_burst();

        let (mut ready, mut finished, mut count) = (Vec::new(), Vec::new(), 0);
        for (&link, writer) in &mut self.writers {
            let mut turn = writer.turn.max(self.turn);
            let mut requests: Vec<_> = writer.requests.values_mut().collect();
            requests.sort_by_key(|request| !request.is_urgent);
            for request in requests {
                count += 1;
                if request.is_urgent {
                    self.last_urgent = now;
                }
                let mut holders = holders(request.write, request.is_urgent);
                let has_gained = (1..holders.len()).contains(&std::mem::replace(&mut request.holders, holders.len()));
                let is_logs_work = request.answers.is_empty() && !request.is_urgent;
                if has_gained && is_logs_work && now - request.since >= LOG_FIRST.0 {
                    self.log_progress = now;
                }
                let (id, due) = (request.write.id, request.due(now < self.paused_until, self.log_progress));
                holders.extend(request.answers.iter().filter(|(_, has_it)| **has_it).map(|(&device, _)| device));
                if holders.len() >= COPIES {
                    finished.push((link, id, holders));
                    continue;
                } else if now < due {
                    review.again_by(due);
                    continue;
                }
                review.silent.clone_from(&silent);
                let is_sent = |it: &Candidate| self.unanswered.contains_key(&(it.link, id));
                match next_step(request, link == LOCAL, &holders, &candidates, is_sent, now) {
                    Step::GiveUp => finished.push((link, id, holders)),
                    Step::Wait => review.again_by(now + LOG_FIRST.0),
                    Step::Forward(hub) => {
                        request.forwarded.insert(hub, Some(now));
                        let due = Due { waited: now - request.since, is_urgent: request.is_urgent, is_coming: false };
                        review.messages.push((hub, Copying::Request(request.write, due)));
                        review.again_by(now + ANSWER_WITHIN);
                    }
                    Step::Send(to) => {
                        ready.push((turn, link, id, to));
                        turn += request.turn_length(now);
                    }
                }
            }
        }
        finished.into_iter().for_each(|(link, id, holders)| self.answer(link, id, holders, &candidates, &mut review));
        ready.sort_by_key(|&(turn, link, ..)| (turn, link));
        self.send_in_turn(ready, &silent, now, &mut review);
        self.review_pause(now, &mut review);
        // A review takes a few microseconds for each request.
        self.next_review = now + Millis(count / 32);
        review
    }

    /// The rule that makes one writer's burst bulk, for the whole camp. A writer with a few sightings keeps its urgency.
    fn demote_burst(&mut self) {
        let total: u64 = self.writers.values().map(|it| if it.is_bulk { BULK_BYTES } else { it.urgent_cost() }).sum();
        if total >= BULK_BYTES {
            let share = BULK_BYTES / 4 / self.writers.len() as u64;
            for writer in self.writers.values_mut().filter(|it| it.requests.len() > 1 && it.urgent_cost() > share) {
                writer.is_bulk = true;
                writer.requests.values_mut().for_each(|request| request.is_urgent = false);
            }
        }
    }

    fn review_pause(&mut self, now: Millis, review: &mut Review) {
        if now < self.paused_until {
            if now - self.last_urgent >= RESUME_AFTER {
                self.paused_until = now;
            }
            review.pause = Some(self.paused_until - now);
            review.again_by((self.last_urgent + RESUME_AFTER).max(now + Millis::seconds(1)));
        }
    }

    fn invite_retries(&mut self, candidates: &[Candidate], review: &mut Review) {
        let known = std::mem::replace(&mut self.known_candidates, candidates.iter().map(|it| it.link).collect());
        if !self.known_candidates.is_subset(&known) {
            review.messages.extend(std::mem::take(&mut self.turned_down).into_iter().map(|to| (to, Copying::Retry)));
        }
    }

    fn answer(
        &mut self,
        link: LinkId,
        id: UpdateId,
        holders: BTreeSet<DeviceId>,
        candidates: &[Candidate],
        review: &mut Review,
    ) {
        assert!(self.withdraw(link, id), "a request is answered once");
        if holders.len() < COPIES {
            self.turned_down.insert(link);
        }
        let mut others = candidates.iter().filter(|it| it.device != id.writer.device);
        let has_room = others.any(|it| !it.is_full && !self.refusing.contains(&it.link));
        let holders = holders.into_iter().take(COPIES).collect();
        review.messages.push((link, Copying::Done { id, holders, has_room }));
    }

    /// Sends as much as one window has room for, and fetches the writes that are not in memory.
    fn send_in_turn(
        &mut self,
        ready: Vec<(u64, LinkId, UpdateId, Vec<LinkId>)>,
        silent: &BTreeSet<LinkId>,
        now: Millis,
        review: &mut Review,
    ) {
        let in_flight = self.unanswered.iter().filter(|((to, _), _)| !silent.contains(to));
        let mut in_flight: u64 = in_flight.map(|(_, &(_, cost))| cost).sum();
        let mut ahead = 0;
        for (turn, link, id, holders) in ready {
            review.again_by(now + LOG_FIRST.0);
            let writer = self.writers.get_mut(&link).expect("a request that is ready is not finished");
            let request = writer.requests.get_mut(&id).expect("a request that is ready is not finished");
            let cost = cost(request.write.bytes.into());
            match &request.whole {
                // A writer that has hung does not hold up the others.
                None if request.is_coming && request.fetched.is_none_or(|at| now - at >= ANSWER_WITHIN) => {}
                None if !request.is_coming && ahead < FETCH_AHEAD_BYTES && self.kept_bytes < 2 * MAX_KEPT_BYTES => {
                    (request.is_coming, request.fetched, ahead) = (true, Some(now), ahead + cost);
                    review.messages.push((link, Copying::Fetch(id)));
                }
                None => ahead += cost,
                Some(_) if in_flight >= WINDOW_BYTES => ahead += cost,
                Some(whole) => {
                    for to in holders {
                        in_flight += cost;
                        self.unanswered.insert((to, id), (now, cost));
                        review.messages.push((
                            to,
                            Copying::BodyStore {
                                handed: whole.clone(),
                                position: request.write.position,
                                is_urgent: request.is_urgent,
                            },
                        ));
                    }
                    (self.turn, writer.turn) = (self.turn.max(turn), turn + request.turn_length(now));
                    self.paused_until = request.extend_pause(self.paused_until, now);
                }
            }
        }
    }
}

enum Step {
    Send(Vec<LinkId>),
    /// Ask this hub to relay it.
    Forward(LinkId),
    Wait,
    /// Nobody else can take it.
    GiveUp,
}

/// What to do for a write that is short of copies. Only a device's own writes are forwarded, so none goes round in a loop.
fn next_step(
    request: &Request,
    is_own: bool,
    holders: &BTreeSet<DeviceId>,
    candidates: &[Candidate],
    is_sent: impl Fn(&Candidate) -> bool,
    now: Millis,
) -> Step {
    let is_relay = |it: &&Candidate| is_own && it.can_relay;
    let is_new = |it: &&Candidate| !holders.contains(&it.device) && !request.answers.contains_key(&it.device);
    let has_room = |it: &&Candidate| !it.is_full || (request.is_urgent && request.write.position.is_some());
    let others = || candidates.iter().filter(|it| !is_relay(it)).filter(is_new).filter(has_room);
    let missing = COPIES.saturating_sub(holders.len() + others().filter(|it| is_sent(it)).count());
    let unsent: Vec<_> = others().filter(|it| !is_sent(it)).take(missing).map(|it| it.link).collect();
    let mut relays = candidates.iter().filter(is_relay).map(|it| (it.link, request.forwarded.get(&it.link)));
    let is_pending = |asked: Option<&Option<Millis>>, within| matches!(asked, Some(&Some(at)) if now - at < within);
    if !unsent.is_empty() {
        Step::Send(unsent)
    } else if missing == 0 || relays.clone().any(|(_, asked)| is_pending(asked, ANSWER_WITHIN)) {
        Step::Wait
    } else if let Some((hub, _)) = relays.clone().find(|(_, asked)| asked.is_none()) {
        Step::Forward(hub)
    } else if others().next().is_some() || relays.any(|(_, asked)| matches!(asked, Some(Some(_)))) {
        Step::Wait
    } else {
        Step::GiveUp
    }
}

#[cfg(test)]
mod tests {
    use floodline_record::{Target, Timestamp, Update};

    use super::*;
    use crate::log::Write;

    const HUB: DeviceId = DeviceId(100);
    const HOLDER: Candidate = Candidate { link: LinkId(101), device: DeviceId(101), can_relay: false, is_full: false };
    const NOW: Millis = Millis::minutes(10);

    /// Each writer's link has the number of its device.
    fn write(device: u32, seq: u32) -> Handed {
        let id = UpdateId { writer: floodline_record::Writer { device: DeviceId(device), incarnation: 0 }, seq };
        let target = Target::Edit(UpdateId::default());
        let update = Update { id, at: Timestamp(0), target, changes: vec![], replaces: vec![], body: None };
        let (needs, witnesses, seen) = Default::default();
        let write = Write::sign(&[0; 32].into(), Default::default(), update, None);
        Handed { write, needs, witnesses, seen, after: None }
    }

    fn request(relay: &mut Relay, handed: &Handed, seconds_old: u64) {
        let due = Due { waited: Millis::seconds(seconds_old), is_urgent: true, is_coming: true };
        let link = LinkId(handed.write.update.id.writer.device.0.into());
        relay.take_request(link, Wanted::of(&handed.write, None), due, NOW);
    }

    fn hand_in(relay: &mut Relay, device: u32, count: u32, seconds_old: u64) {
        for handed in (0..count).map(|seq| write(device, seq)) {
            request(relay, &handed, seconds_old);
            relay.take_whole(LinkId(device.into()), &handed, NOW);
        }
    }

    fn review(relay: &mut Relay, candidates: &[Candidate], now: Millis) -> Review {
        relay.review(candidates, |write, _| [write.id.writer.device, HUB].into(), now)
    }

    fn sent(review: &Review) -> Vec<UpdateId> {
        let id = |(_, message): &(_, Copying)| match message {
            Copying::BodyStore { handed, .. } => Some(handed.write.update.id),
            _ => None,
        };
        review.messages.iter().filter_map(id).collect()
    }

    #[test]
    fn a_write_is_left_to_the_log_at_first_and_then_sent_to_one_holder_and_answered() {
        let (mut relay, other) = (Relay::default(), Candidate { link: LinkId(102), device: DeviceId(102), ..HOLDER });
        hand_in(&mut relay, 1, 1, 0);
        let first = review(&mut relay, &[HOLDER, other], NOW);
        assert_eq!((first.messages.len(), first.again_at), (0, Some(NOW + LOG_FIRST.0)));
        let [id] = sent(&review(&mut relay, &[HOLDER, other], NOW + LOG_FIRST.0))[..] else { panic!("one copy") };
        assert!(relay.note_held(HOLDER.link, HOLDER.device, id, true));
        let last = review(&mut relay, &[HOLDER, other], NOW + LOG_FIRST.0);
        assert!(matches!(&last.messages[..], [(LinkId(1), Copying::Done { holders, .. })] if holders.len() == COPIES));
        assert!(relay.is_idle() && relay.kept_bytes == 0);
    }

    #[test]
    fn the_oldest_writes_get_most_of_a_window_and_every_writer_gets_some() {
        let mut relay = Relay::default();
        hand_in(&mut relay, 1, 250, 100);
        hand_in(&mut relay, 2, 250, 20);
        let sent = sent(&review(&mut relay, &[HOLDER], NOW));
        let younger = sent.iter().filter(|id| id.writer.device == DeviceId(2)).count();
        assert!(sent.len() < 250 && (1..sent.len() / 10).contains(&younger), "{younger} of {}", sent.len());
    }

    #[test]
    fn requests_for_writes_that_never_come_pause_nothing_and_displace_nobody() {
        let mut relay = Relay::default();
        hand_in(&mut relay, 2, 1, 10);
        (0..2000).for_each(|seq| request(&mut relay, &write(1, seq), 100));
        let review = review(&mut relay, &[HOLDER], NOW);
        assert_eq!((sent(&review), review.pause), (vec![write(2, 0).write.update.id], None));
        assert_eq!(relay.writers[&LinkId(1)].requests.len(), MAX_REQUESTS_A_WRITER);
    }

    #[test]
    fn a_writer_that_was_turned_down_is_told_when_a_candidate_comes() {
        let mut relay = Relay::default();
        hand_in(&mut relay, 1, 1, 10);
        let answers = review(&mut relay, &[], NOW).messages;
        assert!(matches!(&answers[..], [(LinkId(1), Copying::Done { holders, .. })] if holders.len() < COPIES));
        assert!(review(&mut relay, &[], NOW).messages.is_empty());
        assert!(matches!(review(&mut relay, &[HOLDER], NOW).messages[..], [(LinkId(1), Copying::Retry)]));
    }

    #[test]
    fn a_holder_that_does_not_answer_is_replaced() {
        let (mut relay, other) = (Relay::default(), Candidate { link: LinkId(102), device: DeviceId(102), ..HOLDER });
        hand_in(&mut relay, 1, 1, 10);
        assert_eq!(review(&mut relay, &[HOLDER, other], NOW).messages[0].0, HOLDER.link);
        let later = review(&mut relay, &[HOLDER, other], NOW + ANSWER_WITHIN);
        assert_eq!((later.messages[0].0, later.silent), (other.link, [HOLDER.link].into()));
    }
}
