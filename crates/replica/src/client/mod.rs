//! Clients' requests. Most take a question to the hub first, and none waits long for it.

pub(crate) mod authority;
mod carrying_on;
mod counts;
pub(crate) mod device_notes;
mod feed;
mod forgotten;
mod gathered;
#[cfg(test)]
mod hidden_write_tests;
mod hidden_writes;
mod history;
mod last_copy;
pub(crate) mod marks;
mod news;
mod old_answers;
mod paging;
#[cfg(test)]
mod past_tests;
mod pending;
mod read;
mod retries;
pub(crate) mod rewritten;
mod ring;
mod sent_for;
mod session;
mod shown;
mod shown_copies;
mod sights;
mod status;
#[cfg(test)]
mod stocktake_tests;
mod stranded;
mod told;
pub(crate) mod unread;
mod values;
mod view;
mod write;

use std::cell::RefCell;
use std::collections::BTreeMap;

use floodline_api::{HeldBack, MAX_LINKS_ASKED, Refusal, Reply, Request, Response, Session, Stage};
pub(crate) use floodline_log::seen::{self, Seen};
use floodline_record::{RecordId, UpdateId};
use rand_chacha::rand_core::RngCore;

pub(crate) use self::carrying_on::Loss;
use self::gathered::Gathered;
use self::hidden_writes::HiddenWrites;
pub(crate) use self::history::History;
use self::history::{Recorder, Viewpoint};
use self::paging::Paging;
pub use self::retries::key_prefix;
pub(crate) use self::sent_for::SentFor;
pub(crate) use self::session::Sessions;
use self::session::Token;
pub(crate) use self::shown::Known;
use self::shown_copies::ShownCopies;
pub(crate) use self::sights::Moment;
pub(crate) use self::status::Tally;
pub(crate) use self::stranded::StrandedWrites;
use self::unread::unread;
pub(crate) use self::view::Presenter;
use crate::custody::Standing;
use crate::encounters::overview::Sources;
use crate::encounters::positions::Positions;
use crate::erasure::{Clerk, Screen};
use crate::gossip::state::Topic;
use crate::hub::questions::sources_of;
use crate::link::LOCAL;
use crate::link::message::{Answer, Query, ToHub};
use crate::member::{Cache, ReleasedSubjects, Settled, Subjects, recovery};
use crate::repair::restored_writes;
use crate::storage::eviction::Use;
use crate::storage::rows::encode;
use crate::timers::Timer;

use crate::{Action, Millis, Replica, Ticket};

/// After this long without a neighbour's answer, the device answers from its own disk.
pub(crate) const PATIENCE: Millis = Millis::seconds(3);
/// A shelter that has just started gives its camp this long to say whether its disk is old.
const FIRST_WORD: Millis = Millis(1200);
/// The number of a query that no client is waiting on. Tickets count from 1.
pub(crate) const NO_REQUEST: u64 = 0;
/// Further requests are refused as busy, so that clients cannot use up the memory.
const MAX_PENDING: usize = 1024;
/// Far more than any name needs. The cost of a search grows with its length.
const MAX_NAME_BYTES: usize = 1024;

#[derive(Default)]
pub(crate) struct Clients {
    last_ticket: u64,
    pending: BTreeMap<u64, Pending>,
    /// A hub has answered since this start, so an old disk would have been noticed.
    vouched_for: bool,
    shown_copies: ShownCopies,
    gathered: Gathered,
    /// What came with the hub's answer that is being dealt with.
    pub held_back_at_hub: Option<HeldBack>,
    paging: Paging,
    pub subjects: RefCell<Subjects>,
    news: news::RecentNews,
}

struct Pending {
    request: Request,
    is_screened: bool,
    token: Option<Token>,
    deadline: Millis,
    /// The hub was told not to send the record, since the cache had it.
    was_kept: Option<RecordId>,
}

impl Replica {
    /// For noting what the device shows, as of its present view.
    pub(crate) fn recorder(&mut self) -> Recorder<'_> {
        let from = Viewpoint {
            frontier: self.local().frontier().clone(),
            written: &self.outbox.write_cursor.written,
            cache: self.has_cache().then_some(&self.cache),
            log: Some(&*self.log).filter(|log| !self.has_cache() || log.meets(&self.cache.cut.frontier)),
            run: (!self.is_read_only).then_some(self.writer),
            now: self.cx.now,
        };
        self.history.recorder(&mut *self.cx.disk, from)
    }

    /// The disk takes writes again after it was read-only. If what was shown meanwhile `is_recorded`, it is all in
    /// this commit. Otherwise later writes depend on all that could have been shown.
    pub fn resume_writing(&mut self, is_recorded: bool) {
        self.recorder().resume_writing(is_recorded);
    }

    /// A client goes on from an earlier disk, or the hub has writes that one made. The view has all that the client
    /// was shown there, and all that those writes depend on, so the hub's log has too.
    pub(crate) fn note_forgotten_records(&mut self, request: u64) {
        if self.has_cache() {
            self.recorder().note_lost_disk(request);
            self.links.tell_hub(&mut self.cx, ToHub::Query(request, Query::Known));
        }
    }

    pub(crate) fn take_request(&mut self, request: Request, session: Option<&Session>) -> Ticket {
        self.clients.last_ticket += 1;
        let number = self.clients.last_ticket;
        let (request, is_screened) = match request {
            Request::Unscreened(request) => (*request, false),
            request => (request, true),
        };
        let token = session
            .filter(|session| !session.0.is_empty())
            .map(|session| Token::parse(session, &self.enrolment.secret))
            .transpose();
        let admitted = token.and_then(|token| match &request {
            _ if self.clients.pending.len() >= MAX_PENDING => Err(Refusal::Busy),
            Request::Search(search) if search.name.len() > MAX_NAME_BYTES => {
                Err(Refusal::TooLarge(format!("a name to search for may be {MAX_NAME_BYTES} bytes at most")))
            }
            Request::Links(entries)
                if entries.len() > MAX_LINKS_ASKED || encode(entries).len() > MAX_LINKS_ASKED * 128 =>
            {
                Err(Refusal::TooLarge(format!("ask for the links of {MAX_LINKS_ASKED} entries at most")))
            }
            _ => Ok(token),
        });
        match admitted {
            Ok(token) => {
                self.clients.pending.insert(
                    number,
                    Pending { request, is_screened, token, deadline: self.cx.now + PATIENCE, was_kept: None },
                );
                self.pursue(number);
            }
            Err(refusal) => {
                let session =
                    session.cloned().unwrap_or_else(|| self.sessions().token().session(&self.enrolment.secret));
                self.cx.actions.push(Action::Respond {
                    ticket: Ticket(number),
                    response: Response { session, result: Err(refusal) },
                });
            }
        }
        Ticket(number)
    }

    /// Answers a request if that can be done now, and otherwise sets about it.
    fn pursue(&mut self, number: u64) {
        let Some(pending) = self.clients.pending.get(&number) else { return };
        let _part = crate::meter::part(&pending.request);
        let (query, behind) = (self.query_for(&pending.request), self.sessions().is_behind(pending.token.as_ref()));
        let (deadline, doubt) =
            (pending.deadline, pending.token.as_ref().and_then(|token| self.sessions().unproven(token)));
        if !self.has_cache() {
            let first_word = self.started + FIRST_WORD;
            let is_local = matches!(
                pending.request,
                Request::Status | Request::Overview | Request::Erasures | Request::DeclareLost(_) | Request::Revoke(_)
            );
            let behind = behind
                || (self.past.is_behind(self.log.vector())
                    && !self.withholding().is_about_new_records(&pending.request));
            let doubt = behind || self.past.is_suspect(self.log.vector(), self.cx.now);
            if !is_local && self.cx.now < deadline && (doubt || self.cx.now < first_word) {
                return self.cx.timers.set(Timer::Requests, if doubt { deadline } else { first_word });
            }
            if let Request::Search(search) = &pending.request
                && let Some(until) = self.hints.hurry_name(&mut self.cx, &self.log, &mut self.links, &search.name)
                && self.cx.now < deadline
            {
                return self.cx.timers.set(Timer::Requests, until.min(deadline));
            }
            let answer = query.filter(|_| !behind).map(|query| self.answer(&query));
            return self.respond(number, answer.unwrap_or_default());
        }
        let unsure = !matches!(pending.request, Request::Status | Request::Overview | Request::Erasures)
            && (behind || !self.clients.vouched_for);
        // A hub that has already been silent for as long as a request would wait is not waited for again.
        let is_hub_silent = self.links.upstream.is_some_and(|hub| self.links.is_silent(self.cx.now, hub, PATIENCE));
        match (query.or(unsure.then_some(Query::Nothing)), self.links.upstream) {
            (Some(query), hub) if self.cx.now < deadline && self.subscribed && !is_hub_silent => {
                let was_kept =
                    if let Query::Read { record, kept_with: Some(_), .. } = query { Some(record) } else { None };
                self.clients.pending.entry(number).and_modify(|pending| pending.was_kept = was_kept);
                for query in doubt.map(Query::Vouch).into_iter().chain([query]) {
                    hub.into_iter().for_each(|hub| self.send(hub, ToHub::Query(number, query.clone())));
                }
                self.cx.timers.set(Timer::Requests, deadline);
            }
            _ => self.respond(number, Answer::Nothing),
        }
    }

    fn query_for(&self, request: &Request) -> Option<Query> {
        let keep = |record, overwritten: Vec<String>| {
            let lacks_copy = !self.cache.owns(record) && !self.cache.has_lease_of(&self.cx, record);
            (lacks_copy || unread!(self).lacks_text_in(record, &overwritten))
                .then_some(Query::Keep { record, overwritten })
        };
        match request {
            Request::Create(_) | Request::Edit(..) if !self.has_cache() => None,
            Request::Create(create) => create.about.and_then(|subject| keep(subject, Vec::new())),
            Request::Edit(record, edit) => keep(*record, unread::overwritten_fields(edit)),
            &(Request::Read(record) | Request::Fetch(record)) => {
                let kept_with = self.cache.keeps(record).then(|| {
                    self.cache
                        .body_ids(&*self.cx.disk, record)
                        .into_iter()
                        .chain(self.outbox.writes_to(record))
                        .collect()
                });
                let gathered = self.clients.gathered.ids(record);
                Some(Query::Read { record, kept_with, gathered, fetch: matches!(request, Request::Fetch(_)) })
            }
            Request::Search(search) => Some(Query::Search(read::for_the_hub(search))),
            Request::List(list) => Some(Query::List(list.clone())),
            Request::Links(entries) => Some(Query::Links(entries.clone())),
            &Request::Release(record) if self.local().may_have_forgotten_writes_to(record) => {
                Some(Query::Custody { record, writer: self.me.device, known: self.outbox.write_cursor.written.clone() })
            }
            // Every answer follows a refresh, which lets the release take effect at once.
            &Request::Release(record) if self.outbox.beyond_to(record).next().is_some() => Some(Query::Nothing),
            &Request::Stage(id) if self.outbox.get(id).is_some_and(|own| self.outbox.is_unplaced(own.number)) => {
                rewritten::stage_query(&*self.cx.disk, id, self.stranded().stand_in_for(id))
            }
            &Request::Marks { known } => Some(Query::Marks { known }),
            _ => None,
        }
    }

    /// The hub has changed.
    pub(crate) fn ask_again(&mut self) {
        self.sent_for.fetch_again(&mut self.cx, self.duty, &mut self.links);
        self.sent_for.send_out_again(&mut self.cx, self.is_read_only, self.duty, &mut self.links);
        self.clients.pending.keys().copied().collect::<Vec<_>>().into_iter().for_each(|number| self.pursue(number));
    }

    pub(crate) fn expire_requests(&mut self) {
        for (number, deadline) in
            self.clients.pending.iter().map(|(&n, pending)| (n, pending.deadline)).collect::<Vec<_>>()
        {
            if deadline <= self.cx.now {
                self.links.check_on_hub(&mut self.cx);
            }
            if deadline <= self.cx.now || !self.has_cache() {
                self.pursue(number);
            } else {
                self.cx.timers.set(Timer::Requests, deadline);
            }
        }
    }

    pub(crate) fn take_reply(&mut self, number: u64, mut answer: Answer) {
        if let (NO_REQUEST, &Answer::Matches { search, scope, .. }) = (number, &answer) {
            return self.sent_for.take_reply_to_repeat(&mut self.cx, self.is_read_only, search, scope);
        }
        if let (NO_REQUEST, &Answer::Stage { original, stage }) = (number, &answer) {
            if self.outbox.get(original).is_some() {
                rewritten::note_stage(&mut *self.cx.disk, original, stage);
            }
            return;
        }
        self.clients.vouched_for |= self.links.upstream != Some(LOCAL);
        if let Answer::Known(known) = &answer {
            if self.history.has_asked(number) && self.make_room_for(Use::Notice, encode(known).len() as u64) {
                self.recorder().take_known(known);
            }
            return;
        }
        if let Answer::Vouched = answer {
            if number == NO_REQUEST && self.subscribed {
                self.note_past_restored();
            }
            let token = self.clients.pending.get_mut(&number).and_then(|pending| pending.token.as_mut());
            return token.filter(|_| self.subscribed).into_iter().for_each(Token::vouch);
        }
        let was_kept = self.clients.pending.get(&number).and_then(|pending| pending.was_kept);
        if let Answer::Copy { record, bodies } = &mut answer
            && let Some(id) = record.as_ref().map(|&(id, _)| id).or(was_kept)
        {
            self.clients.gathered.pool(id, record.as_ref().map(|(_, record)| record), bodies);
        }
        if was_kept.is_some_and(|id| !self.cache.keeps(id)) {
            // It has been released meanwhile.
            return self.pursue(number);
        }
        // An answer may be shown only if the refresh before it was taken.
        self.respond(number, if self.subscribed { answer } else { Answer::Nothing });
    }

    fn respond(&mut self, number: u64, answer: Answer) {
        let Some(Pending { mut request, is_screened, token, .. }) = self.clients.pending.remove(&number) else {
            return;
        };
        if self.clients.pending.is_empty() {
            self.cx.timers.cancel(Timer::Requests);
        }
        let behind = self.sessions().is_behind(token.as_ref());
        let recovering = token.as_ref().is_some_and(|token| self.sessions().awaits_recovery(token));
        if recovering {
            recovery::hurry_recovery(&mut self.cx);
        }
        let asked = match request {
            Request::Read(record) | Request::Fetch(record) => Some(record),
            _ => None,
        };
        let fetch = matches!(request, Request::Fetch(_));
        let shown_copies = self.local().shown_copies_in(&answer);
        token.iter().filter(|_| !behind).for_each(|token| self.inherit(token, number));
        let presenter = self.presenter();
        let mut screen = Screen::new(&presenter, is_screened);
        let preempted = match HiddenWrites::new(self.stranded(), &mut screen).complete(&mut request) {
            Ok(true) => None,
            // A write that was made before an erasure stands, and its retry must say so.
            Ok(false) if retries::Retries::is_a_retry(&*self.cx.disk, &request) => None,
            Ok(false) => screen.preempt(&request),
            Err(refusal) => Some(Err(refusal)),
        };
        let result = match request {
            _ if let Some(result) = preempted => result,
            Request::Erasures => Ok(Reply::Erasures(Clerk(self.presenter()).list())),
            Request::Status => Ok(Reply::Status(Box::new(
                self.status(behind || recovering || self.recovery.is_listing_own_records(self.local())),
            ))),
            Request::Overview => {
                let news =
                    news::News::new(&self.membership, self.cx.wall, &view::heard(&self.log, &self.cache)).by_camp();
                let around = crate::encounters::surroundings!(self);
                let own = self.encounters.look_at_camp(&self.cx, &self.links, around);
                let Self { membership, districts, gossip, log, .. } = &*self;
                let sources = Sources { membership, districts, gossip, log, news, own, wall: self.cx.wall };
                Ok(Reply::Overview(self.encounters.overview(self.cx.now, &sources)))
            }
            Request::Locate(locate) => {
                Positions::after(&locate, &self.me, self.cx.wall, &self.gossip, &self.membership).map(|positions| {
                    self.publish(Topic::Positions, &positions);
                    Reply::Done
                })
            }
            // A client that made those writes finds the device behind for good.
            Request::Stranded { from } | Request::HeldBack { from } => {
                let (stranded, presenter) = (self.stranded(), self.presenter());
                let is_own = matches!(request, Request::Stranded { .. });
                let page = if is_own { Ok(stranded.list(from)) } else { stranded.list_held_back(from) };
                page.map(|page| {
                    Reply::Stranded(HiddenWrites::new(stranded, &mut Screen::new(&presenter, true)).screen(page))
                })
            }
            // A ruling shows nothing and depends on nothing, and it is after a flood that one is needed.
            Request::DeclareLost(device) => self.declare(device, false),
            Request::Revoke(device) => self.declare(device, true),
            Request::CarryOn if self.past.is_behind(self.log.vector()) => self.carry_on(),
            _ if behind => Err(Refusal::CatchingUp),
            _ if self.past.is_behind(self.log.vector()) && !self.withholding().is_about_new_records(&request) => {
                Err(Refusal::CatchingUp)
            }
            Request::Create(create) => self
                .stranded()
                .check_markers_of_create(&create)
                .and_then(|()| self.create(create, &answer))
                .map(Reply::Written),
            Request::Edit(record, edit) => self
                .stranded()
                .check_markers(record, &edit)
                .and_then(|()| self.edit(record, edit, &answer))
                .map(Reply::Written),
            Request::Read(record) | Request::Fetch(record) => self.read(record, answer, recovering).map(Reply::Reading),
            Request::Search(search) => {
                let found = self.search(&search, answer);
                self.withholding().without_older_hits(found).map(Reply::Found)
            }
            Request::Changes(follow) => self.changes(&follow).map(Reply::Changes),
            Request::List(list) => self.list(&list, answer).map(Reply::Listing),
            Request::Links(entries) => {
                if let Answer::Links(links, sources) = &answer {
                    // A shelter has answered itself.
                    let own = (!self.has_cache()).then(|| sources_of(&*self.cx.disk, &self.log, links));
                    self.recorder().note_updates(Some(sources.iter().copied().chain(own.into_iter().flatten())));
                }
                let mut links = self.local().links(&entries, answer);
                links.cut_short |= self.withholding().is_rolled_back();
                Ok(Reply::Links(links))
            }
            Request::Marks { .. } => Ok(Reply::Marks(self.local().marks(answer))),
            Request::AcceptMarks => {
                marks::accept_marks(&mut self.cx, &mut self.log);
                Ok(Reply::Done)
            }
            Request::Stage(update) => {
                if let (Answer::Stage { stage, .. }, false) = (answer, self.is_read_only) {
                    rewritten::note_stage(&mut *self.cx.disk, update, stage);
                }
                self.stage(update).map(Reply::Stage)
            }
            Request::Release(record) => {
                self.clients.subjects.borrow_mut().review(self.local());
                self.release(record, &answer).inspect(|_| self.release_due())
            }
            Request::CarryOn => self.carry_on(),
            Request::Unscreened(_) => Err(Refusal::Invalid("only a plain request can be unscreened".into())),
            Request::Erasure(ruling) => {
                let nonce = self.cx.rng.next_u64();
                Clerk(self.presenter()).rule(&self.enrolment.secret, nonce, ruling).and_then(|(id, step)| {
                    step.into_iter().for_each(|(step, dossier)| self.publish(Topic::Erasure(id, step), &dossier));
                    Clerk(self.presenter()).describe(id).map(Reply::Erasure)
                })
            }
        };
        let result = result.map(|reply| Screen::new(&self.presenter(), is_screened).reply(asked, reply));
        if let Ok(reply) = &result {
            for record in self.clients.shown_copies.note_shown(&mut self.cx, &mut self.cache, shown_copies, reply) {
                self.recorder().note_unkept(record);
            }
            asked.into_iter().for_each(|record| {
                self.sent_for.note_fetching(self.has_cache(), &mut self.cx, self.is_read_only, record, fetch, reply)
            });
        }
        let token = match token {
            Some(token) if behind => token,
            token => self.sessions().next_token(token, recovering),
        };
        if !self.is_read_only {
            self.recent_changes.save(&mut *self.cx.disk, self.history.moment());
        }
        let session = token.session(&self.enrolment.secret);
        self.cx.actions.push(Action::Respond { ticket: Ticket(number), response: Response { session, result } });
    }

    fn stage(&self, id: UpdateId) -> Result<Stage, Refusal> {
        match self.outbox.get(id) {
            Some(own)
                if own.standing() == Standing::Saved
                    && (self.outbox.has_salvaged() || self.outbox.is_unplaced(own.number)) =>
            {
                // A write that has been written again is as safe as its stand-in.
                let stand_in = self.stranded().stand_in_for(id).filter(|&stand_in| stand_in != id);
                Ok(stand_in
                    .and_then(|stand_in| self.stage(stand_in).ok())
                    .unwrap_or_else(|| rewritten::noted_stage(&*self.cx.disk, id)))
            }
            Some(own) => Ok(own.standing().stage()),
            None if Settled::has(&*self.cx.disk, id) => Ok(Stage::Lasting),
            None => {
                let (lane, position) = restored_writes::place_of(self.local(), id).ok_or(Refusal::NotWrittenHere)?;
                Ok(self.holders_at(lane, position).0.standing().stage())
            }
        }
    }

    /// `Subjects::review` must have been called since the cache last gained a record.
    pub(crate) fn release(&mut self, record: RecordId, answer: &Answer) -> Result<Reply, Refusal> {
        if self.local().may_have_forgotten_writes_to(record) && !matches!(answer, Answer::Custodied) {
            return Err(Refusal::NotCustodied);
        }
        let rewritten = rewritten::numbers(&*self.cx.disk, &self.outbox, self.local().heads(), |id| {
            self.stranded().stand_in_for(id)
        });
        let is_at_risk = |number, standing| standing < Standing::Custodied && !rewritten.contains(&number);
        if self
            .outbox
            .writes_to(record)
            .filter_map(|id| self.outbox.get(id))
            .any(|own| is_at_risk(own.number, own.standing()))
        {
            return Err(Refusal::NotCustodied);
        }
        let uncached = self.outbox.beyond_to(record).last();
        if let Some(last_write) = uncached.filter(|_| self.has_cache()) {
            self.releases.add(&mut *self.cx.disk, record, last_write.id);
            return Ok(Reply::Done);
        }
        if self.clients.subjects.borrow().has(self.local(), record) {
            // Its summary must stay visible for as long as that record is.
            Cache::drop_bodies(&mut *self.cx.disk, record);
            ReleasedSubjects::add(&mut *self.cx.disk, record);
        } else if self.cache.owns(record) {
            let copy = self.local().own_copy(record).unwrap_or_default();
            let subject = copy.subject();
            counts::Counts::note_released(&mut *self.cx.disk, record, &copy);
            self.recorder().note_unkept(record);
            crate::repair::RecentChanges::note_release(&mut *self.cx.disk);
            if self.cache.give_up(&mut self.cx, record) {
                self.cache.return_overdue_leases(self.budget(), &mut self.cx, self.room, &mut self.links);
            }
            if let Some(subject) = subject.filter(|&subject| self.cache.owns(subject)) {
                self.releases.note_freed(&mut *self.cx.disk, subject);
            }
        } else if self.local().own_copy(record).is_none()
            // Releasing a record a second time is no mistake.
            && !self.outbox.write_cursor.written.has(record)
            && !self.history.may_have_shown(&*self.cx.disk, record)
        {
            return Err(Refusal::Invalid(format!("this device keeps no record {record}: check the id")));
        }
        self.recovery.note_released(&mut self.cx, record);
        Ok(Reply::Done)
    }

    /// What a client saw before the device lost its disk, the device has shown too, and its next write depends on.
    fn inherit(&mut self, token: &Token, request: u64) {
        if self.sessions().has_forgotten(token) {
            self.note_forgotten_records(request);
        }
        if self.sessions().must_inherit(token) {
            if !self.is_read_only && token.may_have_newer_counts() {
                counts::Counts::forget(&mut *self.cx.disk);
            }
            token.record_past(self.recorder());
        }
    }
}
