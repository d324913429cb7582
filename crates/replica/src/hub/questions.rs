//! Answering members' questions.
//!
//! Every answer follows a refresh. So whatever a member shows of the hub's, the records in its own
//! cache are at least as new as that depends on, and it can go on showing them when it is alone.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{EntryId, Links, MAX_LINKS_ASKED, Scope, Search};
use floodline_disk::Disk;
use floodline_record::{Record, RecordId, UpdateId};

use super::subscription::{MAX_WATCHED, Subscription};
use crate::bodies::FetchRequests;
use crate::client::unread::texts_in;
use crate::client::{Known, NO_REQUEST, marks};
use crate::context::Context;
use crate::index::{MAX_ABOUT_DEPTH, MAX_ANSWER_BYTES};
use crate::link::LOCAL;
use crate::link::fault::Fault;
use crate::link::message::{Answer, Answered, Query, ToMember};
use crate::log::indexed::IndexedLog;
use crate::storage::rows::encode;
use crate::version::HighWaterMarks;
use crate::{LinkId, Replica};

/// A page for a member takes about half a second at 2 Mbps, so that it arrives while the member is still waiting.
const MAX_SENT_PAGE_BYTES: usize = 128 << 10;

/// A member repeats a search that it has sent out, perhaps through another hub. It wants no matches, but only to
/// know whether a shelter has answered, which a scope of every record tells it.
fn take_repeated_search(
    cx: &mut Context,
    log: &IndexedLog,
    fetch_requests: &mut FetchRequests,
    search: &Search,
) -> Answer {
    let is_answered = log.index().is_complete() || fetch_requests.is_answered(&search.name, cx.now);
    Answer::Matches {
        search: crate::storage::rows::fingerprint(search),
        matches: Vec::new(),
        scope: if is_answered { Scope::AllArrived } else { log.index().scope() },
        more: true,
        sent_out: !is_answered && fetch_requests.inquire_after_name(cx, &search.name),
    }
}

/// What a record is about, and so on, as far as one that has been `met`. A long trail ends once it would fill a page,
/// or the answer would come too late to be shown at all.
fn subjects_beyond(
    disk: &dyn Disk,
    log: &IndexedLog,
    record: &Record,
    met: &mut BTreeSet<RecordId>,
) -> Vec<(RecordId, Record)> {
    let (mut subjects, mut next, mut bytes) = (Vec::new(), record.subject(), 0);
    while (subjects.len() < MAX_ABOUT_DEPTH || bytes < MAX_SENT_PAGE_BYTES)
        && let Some(id) = next.filter(|&id| met.insert(id))
        && let Some(subject) = log.index().exact(disk, log, id)
    {
        (next, bytes) = (subject.subject(), bytes + encode(&subject).len());
        subjects.push((id, subject));
    }
    subjects
}

/// The updates that made those links, or that have since set or unset them.
pub(crate) fn sources_of(disk: &dyn Disk, log: &IndexedLog, links: &Links) -> Vec<UpdateId> {
    let pairs: BTreeSet<_> =
        links.pairs.iter().flat_map(|(a, b)| [(a.record, b.record), (b.record, a.record)]).collect();
    let mut sources = HighWaterMarks::default();
    for id in BTreeSet::from_iter(pairs.iter().map(|&(id, _)| id)) {
        let Some(record) = log.index().get(disk, id) else { continue };
        let is_listed = |other| pairs.contains(&(id, other));
        let is_link = |name: &str| EntryId::linked_by(id, name).is_some_and(|(_, other)| is_listed(other.record));
        let marks = record.fields.iter().filter(|(name, _)| is_link(name)).flat_map(|(_, field)| &field.values);
        let is_about = record.origin.and_then(|origin| origin.about).is_some_and(|about| is_listed(about.record));
        marks.map(|value| value.by).chain(record.founder(id).filter(|_| is_about)).for_each(|by| sources.add(by));
    }
    sources.lasts().collect()
}

impl Replica {
    pub(super) fn query(&mut self, id: LinkId, number: u64, query: &Query) -> Result<(), Fault> {
        if self.hub.replays.queued.contains(&id) {
            // Somebody is waiting now.
            self.retry_parked(true);
        }
        if self.hub.replays.hold(id, number, query) {
            return Ok(());
        }
        let live = matches!(self.hub.subscription(id)?, Subscription::Live(_));
        if let (NO_REQUEST, Query::Search(search)) = (number, query) {
            let answer = take_repeated_search(&mut self.cx, &self.log, &mut self.fetch_requests, search);
            self.send(id, ToMember::Answer(Answered { number, answer, ..Answered::default() }));
            return Ok(());
        }
        let held_back = matches!(query, Query::Search(_) | Query::List(_))
            .then(|| self.waiting.held_back(&self.log, &self.stand_ins, &self.membership))
            .flatten();
        if !live || self.past.is_behind(self.log.vector()) {
            self.send(id, ToMember::Answer(Answered { number, held_back, ..Answered::default() }));
            return Ok(());
        }
        match query {
            Query::Keep { record, .. } if !self.local().is_an_edit(*record) => self.hub.watch(id, *record)?,
            Query::Vouch(seen) if !seen.is_in(&self.log) => return Ok(()),
            // A member's answers must stay in order, so this one does not wait. The member's next search has the news.
            Query::Search(search) => _ = self.hints.hurry_name(&mut self.cx, &self.log, &mut self.links, &search.name),
            _ => {}
        }
        self.refresh(id);
        let is_too_large = matches!(query, Query::Marks { .. }) && !marks::can_send_marks(&self.log);
        let mut answer = if is_too_large { Answer::Nothing } else { self.answer(query) };
        answer.copies_mut().into_iter().for_each(|copy| self.log.vouch_for_editors(copy));
        let mut counted = BTreeSet::new();
        let mut answer = shortened(answer, MAX_SENT_PAGE_BYTES, |record| {
            subjects_beyond(&*self.cx.disk, &self.log, record, &mut counted)
                .iter()
                .map(|(_, copy)| encode(copy).len())
                .sum()
        });
        if let (Query::Read { record, .. }, Answer::Copy { bodies, .. }) = (query, &mut answer)
            && let Some(member) = self.hub.members.get(&id).filter(|_| id != LOCAL && bodies.len() > 1)
            && let Some(record) = self.log.index().get(&*self.cx.disk, *record)
        {
            member.outgoing.trim(bodies, &record);
        }
        if let (Answer::Marks(marks), Some(link)) = (&mut answer, self.links.get(&id)) {
            crate::extensions::doubt_marks(&*self.cx.disk, link.wire(), marks);
        }
        if let Answer::Links(links, sources) = &mut answer {
            *sources = sources_of(&*self.cx.disk, &self.log, links);
        }
        self.lend(id, Answered { number, answer, subjects: Vec::new(), held_back })
    }

    fn lend(&mut self, id: LinkId, mut answered: Answered) -> Result<(), Fault> {
        let Some(Subscription::Live(feed)) = self.hub.members.get_mut(&id).map(|member| &mut member.subscription)
        else {
            return Ok(());
        };
        let (leases, mut subjects, mut met) = (answered.leases(), BTreeMap::new(), BTreeSet::new());
        let is_sent = |record| leases.iter().any(|&(lent, _)| lent == record);
        for (_, record) in &leases {
            for (subject, copy) in subjects_beyond(&*self.cx.disk, &self.log, record, &mut met) {
                if !is_sent(subject) {
                    subjects.insert(subject, copy);
                }
            }
        }
        answered.subjects = subjects.into_iter().collect();
        for (record, _) in answered.leases() {
            feed.lent.insert(record, answered.number);
            self.hub.watchers.insert((record, id));
        }
        self.tell(id, ToMember::Answer(answered));
        self.recall_if_crowded(id);
        if self.hub.watchers.len() > MAX_WATCHED { Err(Fault::Overloaded) } else { Ok(()) }
    }

    /// Answers from this device's own index.
    pub(crate) fn answer(&mut self, query: &Query) -> Answer {
        let (disk, scope) = (&*self.cx.disk, self.log.index().scope());
        match query {
            Query::Keep { record, .. } if self.local().is_an_edit(*record) => Answer::IsAnEdit,
            Query::Keep { record, overwritten } if !overwritten.is_empty() => {
                let mut texts = texts_in(&self.log.index().get(disk, *record).unwrap_or_default(), overwritten);
                texts.retain(|&by, &mut digest| self.bodies().get(by, digest).is_some());
                Answer::Texts(texts.into_keys().collect())
            }
            Query::Nothing | Query::Keep { .. } => Answer::Nothing,
            Query::Vouch(_) => Answer::Vouched,
            Query::Known => Answer::Known(Known::by(&self.log)),
            Query::Read { record: id, kept_with, gathered, fetch } => {
                let record = self.log.index().showable(disk, &self.log, *id);
                if *fetch && record.is_none() && self.fetch_requests.is_refused(disk, *id) {
                    return Answer::TooLargeToFetch;
                }
                let except = &[kept_with.as_deref().unwrap_or_default(), gathered].concat();
                let bodies = record.as_ref().map(|record| self.bodies().of_record(record, except)).unwrap_or_default();
                let lacks =
                    |record: &Record| record.bodies().keys().any(|id| !bodies.contains_key(id) && !except.contains(id));
                if *fetch && record.as_ref().is_none_or(|record| record.origin.is_none() || lacks(record)) {
                    self.fetch_requests.request_fetch(&mut self.cx, *id);
                } else if *fetch {
                    bodies.keys().for_each(|&body| self.pushes.keep(&mut self.cx, body));
                }
                Answer::Copy { record: record.filter(|_| kept_with.is_none()).map(|record| (*id, record)), bodies }
            }
            Query::Search(search) => {
                let (matches, more) = self.log.index().search(disk, &self.log, search);
                let sent_out = search.send_out
                    && !self.log.index().is_complete()
                    && self.fetch_requests.inquire_after_name(&mut self.cx, &search.name);
                Answer::Matches { search: crate::storage::rows::fingerprint(search), matches, scope, more, sent_out }
            }
            Query::Links(entries) => Answer::Links(
                marks::links_in_index(&*self.cx.disk, &self.log, &entries[..entries.len().min(MAX_LINKS_ASKED)]),
                Vec::new(),
            ),
            Query::Marks { known } => {
                let can_vouch = !self.me.role.is_vehicle() && !self.past.is_suspect(self.log.vector(), self.cx.now);
                let mut marks = marks::marks_in_index(
                    &mut self.cx,
                    &self.log,
                    &self.waiting,
                    &self.stand_ins,
                    &mut self.fetch_requests,
                    can_vouch,
                    *known,
                );
                if self.is_read_only && crate::doubts::others(&self.membership, self.me.device).next().is_some() {
                    marks.doubt = Some(floodline_api::Doubt::ReadOnly);
                }
                Answer::Marks(marks)
            }
            Query::Custody { record, writer, known } => {
                if self.are_custodied(*record, *writer, known) {
                    Answer::Custodied
                } else {
                    self.scoping.send_for_receipts(&mut self.cx, &self.gossip, &self.membership, |disk| {
                        self.log.positions_of_writes(disk, *writer, known, |it| it.record() == *record)
                    });
                    Answer::Nothing
                }
            }
            Query::Stage { original, stand_in: id } => {
                let stubs = self.log.stubs_of(disk, [*id]).into_iter();
                let standings = stubs.map(|(position, stub)| self.holders_at(stub.lane, position).0.standing());
                Answer::Stage { original: *original, stage: standings.max().unwrap_or_default().stage() }
            }
            Query::List(list) => {
                let (records, next) = self.log.list(disk, list, &self.membership);
                if list.window.is_some() && self.log.index().has_lists_to_save() && !self.is_read_only {
                    self.log.fold_soon(&mut self.cx);
                }
                shortened(Answer::Page { records, next, scope }, MAX_ANSWER_BYTES, |_| 0)
            }
        }
    }
}

/// Ends a page with the record that takes it past `most` bytes, counting what each `brings` besides. The index has
/// bounded a search's own copies, so there only what they bring is counted. Any other answer is left as it is.
fn shortened(mut answer: Answer, most: usize, mut brings: impl FnMut(&Record) -> usize) -> Answer {
    if let Answer::Matches { matches, more, .. } = &mut answer {
        let (mut in_order_of_pages, mut bytes) = (Vec::from_iter(matches.iter()), 0);
        in_order_of_pages.sort_by_key(|found| found.resume_at);
        let left_out = in_order_of_pages.into_iter().find(|found| {
            let is_full = bytes >= most;
            bytes += found.copy.as_ref().filter(|_| !found.abridged).map_or(0, &mut brings);
            is_full
        });
        if let Some(first) = left_out.map(|found| found.resume_at) {
            matches.retain(|found| found.resume_at < first);
            *more = true;
        }
    }
    if let Answer::Page { records, next, .. } = &mut answer {
        let mut bytes = 0;
        let fits = |(_, record): &&(RecordId, Record)| {
            let fits = bytes < most;
            bytes += encode(record).len() + brings(record);
            fits
        };
        let fit = records.iter().take_while(fits).count();
        if fit < records.len() {
            records.truncate(fit);
            *next = records.last().map(|&(id, _)| id);
        }
    }
    answer
}
