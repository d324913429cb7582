//! The device, as one visitor asks things of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use floodline_api::{
    ChangedRecords, Create, Doubt, Edit, EntryId, Follow, Found, Kind, KnownHits, Links, List, Listing, Locate,
    MAX_RESULTS, MarkedEntry, Marks, Overview, Reading, RecordId, RecordView, Refusal, Reply, Request, Scope, Search,
    Session, SortKey, Stage, Status, UpdateId, Window, Written,
};
use floodline_fleet::Role;
use floodline_names::{Agreement, LIKELY, Name, THRESHOLD};
use floodline_node::Handle;
use futures_util::future::try_join_all;
use serde_json::Value;
use tokio::time::Instant;

use crate::cases::history;
use crate::cases::notices::Reader;
use crate::exchange::{Keyless, is_a_spent_stand_in};
use crate::marked_names::KnownNames;
use crate::on_screen::OnScreen;
use crate::problem::{Outcome, Problem};
use crate::rows::Rows;
use crate::seen::Seen;
use crate::targets::Target;

/// Small enough that reading a page does not hold up the device's other work.
const LIST_PAGE: u32 = 250;
/// A rare name costs only a search of the first size, and most others one of the second.
const FIRST_TRIES: [u32; 2] = [30, 250];
/// A name of which another has only one part scores at least this much.
const ONE_PART: f32 = 0.6;
/// So many reads share a turn of the device, and leave room in it for other clients.
pub const READS_AT_ONCE: usize = 32;
const MAX_PAGES_OF_HITS: usize = 16;
/// A search ranks its candidates by an estimate, so a name that agrees can come after others that score only this much.
const LOOK_DOWN_TO: f32 = 0.55;
/// No more of a name is searched for. A device refuses a search for much more.
const MAX_NAME_CHARS: usize = 256;

/// The last list of marks that the device gave, with its version, so that it need not be sent again.
type KnownMarks = Arc<Mutex<Option<(u32, Arc<Vec<MarkedEntry>>)>>>;

/// The lists of a reply of `Marks`.
#[derive(Default)]
pub struct MarkLists {
    pub entries: Arc<Vec<MarkedEntry>>,
    pub own: Vec<MarkedEntry>,
    pub held_back: Vec<MarkedEntry>,
}

/// How far down its hits a search for a person goes.
#[derive(Clone, Copy)]
pub enum Depth {
    Thorough,
    /// As thorough among the best 250 hits, and beyond those it reads only exact namesakes. It is for a page that offers
    /// a few suggestions: among millions of people, a common name has thousands of near misses.
    Best,
    /// It stops after a page that ends in different names. It is for searching for thousands of people at once, and it
    /// may miss a name in a very different form among many near misses.
    Quick,
}

/// How many of a name's hits are read, the best first. Among millions of people, a common name has thousands.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Extent {
    First,
    Hundreds,
    /// As many as one page has.
    Thousands,
    All,
}

impl Extent {
    /// Each of these takes one search.
    pub const IN_TURN: [Self; 3] = [Self::First, Self::Hundreds, Self::Thousands];
}

/// What the hits that agree with a name are for.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Showing,
    /// They decide what may be said of somebody. Such a search is quicker, and looks further, so it also finds more of the
    /// far-fetched names that agree only by chance.
    Screening,
}

#[derive(Clone)]
pub struct Device {
    pub handle: Handle,
    /// What this visitor has been shown, so that a device on an old disk knows not to show less.
    session: Arc<Mutex<Option<Session>>>,
    known_marks: KnownMarks,
    pub marked_names: Arc<KnownNames>,
    pub keyless: Arc<Keyless>,
    /// Held by a PFIF export while it reads some people and gives them their versions.
    pub versions_turn: Arc<tokio::sync::Mutex<()>>,
    /// The member of staff whom the history of a person names for these writes.
    pub author: Option<String>,
    is_screened: bool,
}

macro_rules! ask {
    ($device:expr, $request:expr, $reply:ident) => {
        match $device.request($request).await? {
            Ok(Reply::$reply(reply)) => Ok(reply),
            Ok(_) => unreachable!("each request has one kind of reply"),
            Err(refusal) => Err(refusal.into()),
        }
    };
}

impl Device {
    pub(crate) fn new(handle: Handle) -> Self {
        let (session, known_marks, marked_names, keyless, versions_turn) = Default::default();
        Self { handle, session, known_marks, marked_names, keyless, versions_turn, author: None, is_screened: true }
    }

    /// The same device, for somebody who has been shown nothing yet.
    pub(crate) fn new_session(&self) -> Self {
        Self { session: Arc::default(), author: None, ..self.clone() }
    }

    /// The same visitor's device, whose reads, lists and links keep what erasures hide. Ask `RecordView::has_erased` before
    /// showing anything from it.
    pub(crate) fn unscreened(&self) -> Self {
        Self { is_screened: false, ..self.clone() }
    }

    pub fn session(&self) -> MutexGuard<'_, Option<Session>> {
        self.session.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn request(&self, request: Request) -> Outcome<Result<Reply, Refusal>> {
        let session = self.session().clone();
        let request = match request {
            Request::Read(_) | Request::List(_) | Request::Links(_) if !self.is_screened => {
                Request::Unscreened(Box::new(request))
            }
            request => request,
        };
        let response = self.handle.request(request, session).await?;
        if response.result.is_ok() {
            *self.session() = Some(response.session);
        }
        Ok(response.result)
    }

    pub async fn carry_on(&self) -> Outcome<()> {
        Ok(self.request(Request::CarryOn).await?.map(drop)?)
    }

    /// The name of the camp in which this device is enrolled. A vehicle's may be empty.
    pub fn camp(&self) -> &str {
        self.handle.claims().camp.and_then(|camp| self.handle.fleet().camp_name(camp)).map_or("", String::as_str)
    }

    pub fn is_shelter(&self) -> bool {
        self.handle.claims().role == Role::Shelter
    }

    pub fn reader(&self) -> Reader<'_> {
        Reader { camp: self.camp(), device: self.handle.claims().device }
    }

    /// The device's best estimate of the time, in seconds since 1970. What the public may see goes by `Handle::time`.
    pub fn now(&self) -> i64 {
        self.handle.now().0
    }

    pub async fn create(
        &self,
        kind: Kind,
        about: Option<RecordId>,
        mut fields: BTreeMap<String, Value>,
        key: String,
    ) -> Outcome<Written> {
        let author = self.author.as_ref().filter(|_| matches!(kind, Kind::Person | Kind::Sighting));
        fields.extend(author.map(|staff| history::first_note(staff)));
        fields.extend(Seen::zone_note(&fields));
        ask!(self, Request::Create(Create { kind, about, fields, key: Some(key) }), Written)
    }

    /// Replaces only the values in `seen`, so that nothing is overwritten unseen.
    pub async fn edit(
        &self,
        target: impl Into<Target>,
        mut edit: Edit,
        seen: impl Into<OnScreen>,
        key: String,
    ) -> Outcome<Written> {
        let (record, OnScreen { updates: seen, unread }) = (target.into().check(self).await?, seen.into());
        let note =
            self.author.as_ref().and_then(|staff| history::note_of(record, &edit, !seen.is_empty(), staff, &key));
        edit.set.extend(note);
        ask!(self, Request::Edit(record, Edit { seen: Some(seen), unread, key: Some(key), ..edit }), Written)
    }

    /// Whether this device has already made or edited the record with this key, so that a form is being sent again.
    pub async fn has_written(&self, record: RecordId, key: String) -> bool {
        // An edit that changes nothing only asks what became of its key.
        let inquiry = Request::Edit(record, Edit { key: Some(key), ..Edit::default() });
        matches!(self.request(inquiry).await, Ok(Ok(_)))
    }

    /// Hands the device these creates and edits at once, so that they share a commit. Each succeeds or fails by itself.
    pub async fn write_all(&self, writes: Vec<Request>) -> Vec<Outcome<Written>> {
        futures_util::future::join_all(writes.into_iter().map(|write| async move { ask!(self, write, Written) })).await
    }

    pub async fn read(&self, record: RecordId) -> Outcome<Option<RecordView>> {
        let reading: Outcome<Reading> = ask!(self, Request::Read(record), Reading);
        Ok(reading?.into_view())
    }

    /// As `read` for each, in the same order. A phone reads them in turn, since each may take the place of another.
    pub async fn read_all(&self, records: &[RecordId]) -> Outcome<Vec<Option<RecordView>>> {
        let mut views = Vec::new();
        for batch in records.chunks(if self.is_shelter() { READS_AT_ONCE } else { 1 }) {
            views.extend(try_join_all(batch.iter().map(|&record| self.read(record))).await?);
        }
        Ok(views)
    }

    /// As `read`, for an entry's record, but it fails if the entry has been erased.
    pub async fn read_unless_erased(&self, entry: &EntryId) -> Outcome<Option<RecordView>> {
        let reading: Outcome<Reading> = ask!(self, Request::Read(entry.record), Reading);
        match reading? {
            reading if reading == Reading::Erased || reading.view().is_some_and(|view| view.has_erased(entry)) => {
                Err(Refusal::Erased.into())
            }
            reading => Ok(reading.view().cloned()),
        }
    }

    pub async fn erasures(&self) -> Outcome<Vec<floodline_api::Erasure>> {
        let list: Outcome<floodline_api::Erasures> = ask!(self, Request::Erasures, Erasures);
        Ok(list?.erasures)
    }

    pub async fn rule_on_erasure(&self, ruling: floodline_api::ErasureRuling) -> Outcome<()> {
        self.request(Request::Erasure(ruling)).await??;
        // Whoever has undone an erasure must find its person with what was held for them. `erased::follow` tries again.
        _ = crate::exchange::settle_held_rows(self).await;
        Ok(())
    }

    /// A listed record, with those of its long values that are here, if any that is `needed` is long.
    pub async fn filled_in(&self, summary: RecordView, needed: impl Fn(&str) -> bool) -> Outcome<RecordView> {
        match summary.pending.iter().any(|field| needed(field)) {
            true => Ok(self.read(summary.id).await?.unwrap_or(summary)),
            false => Ok(summary),
        }
    }

    /// As `filled_in` for each, with all their long values.
    pub async fn all_filled_in(&self, mut summaries: Vec<RecordView>) -> Outcome<Vec<RecordView>> {
        let partial = Vec::from_iter(summaries.iter_mut().filter(|summary| !summary.pending.is_empty()));
        let read = self.read_all(&Vec::from_iter(partial.iter().map(|summary| summary.id))).await?;
        for (summary, whole) in partial.into_iter().zip(read) {
            whole.into_iter().for_each(|whole| *summary = whole);
        }
        Ok(summaries)
    }

    /// The inner error says why the record can never be sent to this device.
    pub async fn fetch(&self, record: RecordId) -> Outcome<Result<Reading, String>> {
        match self.request(Request::Fetch(record)).await? {
            Ok(Reply::Reading(reading)) => Ok(Ok(reading)),
            Ok(_) => unreachable!("each request has one kind of reply"),
            Err(Refusal::TooLarge(reason)) => Ok(Err(reason)),
            Err(refusal) => Err(refusal.into()),
        }
    }

    pub async fn search(&self, name: &str, limit: u32, send_out: bool) -> Outcome<Found> {
        self.search_for(Search { name: name.into(), limit, send_out, ..Search::default() }).await
    }

    pub async fn search_for(&self, search: Search) -> Outcome<Found> {
        let mut found = self.search_with_twins(search).await?;
        self.leave_out_twins(&mut found).await?;
        Ok(found)
    }

    async fn leave_out_twins(&self, found: &mut Found) -> Outcome<()> {
        found.hits.retain(|hit| !hit.summary.as_ref().is_some_and(|it| is_a_spent_stand_in(it, self.now())));
        let summaries = found.hits.iter().filter_map(|hit| hit.summary.as_ref()).collect();
        let (twins, redundant) = crate::exchange::Twins::around(self, summaries).await?;
        found.hits.retain(|hit| !redundant.contains(&EntryId::of_field(hit.record, &hit.field)));
        found.hits.iter_mut().filter_map(|hit| hit.summary.as_mut()).for_each(|it| twins.add_notes(it, self.now()));
        Ok(())
    }

    async fn search_with_twins(&self, search: Search) -> Outcome<Found> {
        let name = search.name.chars().take(MAX_NAME_CHARS).collect();
        ask!(self, Request::Search(Search { name, ..search }), Found)
    }

    /// Every hit that could be of the person with this name, even if they have checked out.
    pub async fn matches(&self, name: &str) -> Outcome<Found> {
        self.agreeing(name, worth_offering(name), Extent::All, Purpose::Showing).await
    }

    /// The hits whose names agree with this one at `least` so well, even if they have checked out.
    pub async fn agreeing(&self, name: &str, least: Agreement, extent: Extent, purpose: Purpose) -> Outcome<Found> {
        self.agreeing_beyond(KnownHits::default(), (name, least), extent, purpose).await
    }

    /// The same, but a shelter gives no summaries for the hits that are `known`.
    pub async fn agreeing_beyond(
        &self,
        known: KnownHits,
        (name, least): (&str, Agreement),
        extent: Extent,
        purpose: Purpose,
    ) -> Outcome<Found> {
        let min_score = if least == Agreement::OnePart { ONE_PART } else { LIKELY };
        let only_agreeing = purpose == Purpose::Screening;
        let search = Search { name: name.into(), departed: true, min_score, only_agreeing, known, ..Search::default() };
        let mut found = match extent {
            Extent::First => self.search_for(Search { limit: FIRST_TRIES[0], ..search }).await?,
            Extent::Hundreds => self.search_for(Search { limit: FIRST_TRIES[1], ..search }).await?,
            Extent::Thousands => self.search_for(Search { limit: MAX_RESULTS, ..search }).await?,
            Extent::All => {
                let search = Search { limit: MAX_RESULTS, ..search };
                let first = self.search_with_twins(search.clone()).await?;
                self.with_later_pages(Search { skip: first.next, ..search }, first, min_score).await?
            }
        };
        let (sought, mut agrees) = (Name::new(name), BTreeMap::new());
        let decide = |theirs: &String| sought.compare(&Name::new(theirs)) >= least;
        found.hits.retain(|hit| *agrees.entry(hit.name.clone()).or_insert_with_key(decide));
        Ok(found)
    }

    /// The hits that could be of the person with this name, among others that are only like it.
    pub async fn alike(&self, name: &str, depth: Depth) -> Outcome<Found> {
        let floor = match depth {
            Depth::Quick => LIKELY,
            _ if Name::new(name).is_one_word() => THRESHOLD,
            _ => LOOK_DOWN_TO,
        };
        let search = Search { name: name.into(), departed: true, ..Search::default() };
        self.search_pages(search, [floor, if matches!(depth, Depth::Best) { 1.0 } else { floor }]).await
    }

    /// Fails if the device has lost some of what this visitor was shown. Every request for records does so anyway.
    pub async fn check_session(&self) -> Outcome<()> {
        self.links(Vec::new()).await.map(drop)
    }

    /// Every hit that scores at least `floor`, however many pages that takes. `more` says if it could not get them all.
    pub async fn search_all(&self, name: &str, floor: f32, departed: bool) -> Outcome<Found> {
        let search = Search { name: name.into(), departed, min_score: floor, ..Search::default() };
        self.search_pages(search, [floor; 2]).await
    }

    /// It stops after a page that ends below its floor. The first floor is for the first page.
    async fn search_pages(&self, search: Search, [first_floor, floor]: [f32; 2]) -> Outcome<Found> {
        let mut found = self.search_with_twins(Search { limit: FIRST_TRIES[0], ..search.clone() }).await?;
        if goes_on(&found, first_floor) {
            let larger = self.search_with_twins(Search { limit: FIRST_TRIES[1], ..search.clone() }).await?;
            found = if larger.coverage.scope == found.coverage.scope { larger } else { found };
        }
        self.with_later_pages(Search { limit: MAX_RESULTS, ..search }, found, floor).await
    }

    /// Unless `found` ends below `floor`, it adds the pages of this search until one does.
    async fn with_later_pages(&self, search: Search, mut found: Found, floor: f32) -> Outcome<Found> {
        let (mut more, mut skip, mut pages) = (goes_on(&found, floor), search.skip, 0);
        while more && pages < MAX_PAGES_OF_HITS {
            let page = self.search_with_twins(Search { skip, ..search.clone() }).await?;
            if page.coverage.scope != found.coverage.scope {
                // The hub did not answer in time.
                break;
            }
            (more, pages) = (goes_on(&page, floor), pages + 1);
            found.hits.extend(page.hits);
            match page.next {
                next if next > skip => skip = next,
                _ => break,
            }
        }
        let mut listed = BTreeSet::new();
        found.hits.retain(|hit| listed.insert((hit.record, hit.field.clone())));
        self.leave_out_twins(&mut found).await?;
        found.hits.sort_by(|a, b| b.score.total_cmp(&a.score));
        Ok(Found { more, ..found })
    }

    pub async fn links(&self, entries: Vec<EntryId>) -> Outcome<Links> {
        ask!(self, Request::Links(entries), Links)
    }

    /// The entries that "do not disclose" may cover, or why this device may lack some.
    pub async fn marks(&self) -> Outcome<Result<MarkLists, Doubt>> {
        let (lists, doubt) = self.known_marks().await?;
        Ok(doubt.map_or(Ok(lists), Err))
    }

    /// The marks that this device knows of, and why it may lack others. With no hub, they are those that one last gave.
    pub async fn known_marks(&self) -> Outcome<(MarkLists, Option<Doubt>)> {
        let kept = || self.known_marks.lock().unwrap_or_else(PoisonError::into_inner);
        let known = kept().clone();
        let marks: Outcome<Marks> = ask!(self, Request::Marks { known: known.as_ref().map(|known| known.0) }, Marks);
        let Marks { version, entries, own, held_back, doubt } = marks?;
        let entries = entries.filter(|entries| doubt.is_none() || !entries.is_empty());
        let entries = entries.map(Arc::new).or(known.map(|known| known.1));
        if let (None, Some(entries)) = (doubt, &entries) {
            *kept() = Some((version, entries.clone()));
        }
        let doubt = doubt.or(entries.is_none().then_some(Doubt::NoAnswer));
        Ok((MarkLists { entries: entries.unwrap_or_default(), own, held_back }, doubt))
    }

    pub async fn accept_marks(&self) -> Outcome<()> {
        Ok(self.request(Request::AcceptMarks).await?.map(drop)?)
    }

    pub async fn list(&self, kind: Kind, after: Option<RecordId>) -> Outcome<Listing> {
        ask!(self, Request::List(List { kind, after, limit: LIST_PAGE, window: None, camp: None }), Listing)
    }

    /// The first `limit` records in the window, out of one part of the device's records. It may give others too.
    pub async fn list_sorted(
        &self,
        kind: Kind,
        after: Option<RecordId>,
        window: &Window,
        limit: usize,
    ) -> Outcome<Listing> {
        let window = Some(Box::new(window.clone()));
        ask!(self, Request::List(List { kind, after, limit: limit as u32, window, camp: None }), Listing)
    }

    /// A shelter builds its index for sorted lists when it is first asked for one. Asking at the start, with pauses for
    /// other work, spares the first visitor that wait.
    pub async fn prepare_lists(self) {
        let mut nothing = Window::default();
        nothing.before = Some(SortKey { text: String::new(), record: RecordId::default() });
        while self.is_shelter() {
            let began = Instant::now();
            if !self.list_sorted(Kind::Supply, None, &nothing, 1).await.is_ok_and(|listing| listing.next.is_some()) {
                return;
            }
            tokio::time::sleep(began.elapsed()).await;
        }
    }

    /// What any list would lack now.
    pub async fn gaps(&self) -> Outcome<Gaps> {
        let mut last = RecordId::default();
        (last.writer.device.0, last.writer.incarnation, last.seq) = (u32::MAX, u32::MAX, u32::MAX);
        let coverage = self.list(Kind::Person, Some(last)).await?.coverage;
        Ok(Gaps { is_narrow: coverage.scope != Scope::AllArrived, has_held_back: coverage.held_back.is_some() })
    }

    /// Every record of a kind, a page at a time. It fails if the hub does not answer.
    pub fn every(&self, kind: Kind) -> Every<'_> {
        Every { device: self, kind, page: Vec::new().into_iter(), after: None, ended: false, gaps: Gaps::default() }
    }

    /// Visits the summary of every record of a kind that was made by a device of that camp. Those that were made by a
    /// device with no camp count as this camp's.
    pub async fn each_of_camp(&self, camp: &str, kind: Kind, mut visit: impl FnMut(&RecordView)) -> Outcome<()> {
        let is_ours = |view: &&RecordView| view.camp.as_deref().unwrap_or(self.camp()) == camp;
        let mut next = Some(None);
        while let Some(after) = next {
            let list = List { kind, after, limit: LIST_PAGE, window: None, camp: Some(camp.into()) };
            let listing: Outcome<Listing> = ask!(self, Request::List(list), Listing);
            let listing = listing?;
            listing.records.iter().filter(is_ours).for_each(&mut visit);
            next = listing.next.map(Some);
        }
        Ok(())
    }

    /// The next page of the feed of changes, or without a cursor only the cursor of its present end.
    pub async fn changes(&self, cursor: Option<String>) -> Outcome<ChangedRecords> {
        ask!(self, Request::Changes(Follow { cursor, limit: Some(LIST_PAGE), from_now: true }), Changes)
    }

    pub async fn stage(&self, update: UpdateId) -> Outcome<Stage> {
        ask!(self, Request::Stage(update), Stage)
    }

    pub async fn status(&self) -> Outcome<Box<Status>> {
        ask!(self, Request::Status, Status)
    }

    pub async fn overview(&self) -> Outcome<Overview> {
        ask!(self, Request::Overview, Overview)
    }

    pub async fn locate(&self, locate: Locate) -> Outcome<()> {
        Ok(self.request(Request::Locate(locate)).await?.map(drop)?)
    }

    /// Works on the rows that the desk keeps on this device alone, atomically.
    pub async fn rows<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Rows) -> Outcome<T> + Send + 'static,
    ) -> Outcome<T> {
        self.handle.desk(|rows| work(&mut Rows(rows))).await?
    }
}

fn goes_on(page: &Found, floor: f32) -> bool {
    page.more && page.hits.last().is_none_or(|last| last.score >= floor)
}

/// How well another name must agree with this one to be offered. Somebody who is known by a single word could be anybody
/// who has it.
pub fn worth_offering(name: &str) -> Agreement {
    if Name::new(name).is_one_word() { Agreement::OnePart } else { Agreement::Possible }
}

/// Why a list, as far as it has been read, may lack some of what has reached the camp.
#[derive(Clone, Copy, Default)]
pub struct Gaps {
    /// This device, or its hub, keeps only some records.
    pub is_narrow: bool,
    pub has_held_back: bool,
}

pub struct Every<'a> {
    device: &'a Device,
    kind: Kind,
    page: std::vec::IntoIter<RecordView>,
    after: Option<RecordId>,
    ended: bool,
    pub gaps: Gaps,
}

impl Every<'_> {
    pub async fn next(&mut self) -> Outcome<Option<RecordView>> {
        while self.page.len() == 0 && !self.ended {
            let listing = self.device.list(self.kind, self.after).await?;
            match listing.coverage.scope {
                Scope::AllArrived => {}
                // A vehicle never lists more than its own records.
                Scope::OwnRecords if !self.device.handle.claims().role.is_vehicle() => return Err(Problem::no_answer()),
                _ => self.gaps.is_narrow = true,
            }
            self.gaps.has_held_back |= listing.coverage.held_back.is_some();
            (self.page, self.after, self.ended) = (listing.records.into_iter(), listing.next, listing.next.is_none());
        }
        Ok(self.page.next())
    }

    /// The rest of a page, `filled_in` wherever a field that is `needed` is long.
    pub async fn next_page(&mut self, needed: fn(&str) -> bool) -> Outcome<Option<BTreeMap<RecordId, RecordView>>> {
        let Some(first) = self.next().await? else { return Ok(None) };
        let mut page = BTreeMap::new();
        for summary in [first].into_iter().chain(std::mem::take(&mut self.page)) {
            page.insert(summary.id, self.device.filled_in(summary, needed).await?);
        }
        Ok(Some(page))
    }
}
