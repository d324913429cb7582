//! Which entries are the same person. Nothing is ever merged: entries are only shown together.
//!
//! A `Graph` reads entries, and `floodline_api::People` sorts them into people. Erased entries take part in that like any
//! others, and are hidden afterwards, so that erasing somebody changes nothing about anybody else.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError};

use floodline_api::{MAX_LINKS_ASKED, MAX_LINKS_LISTED, People, RecordId, RecordView, UpdateId, Written};

use crate::device::{Device, READS_AT_ONCE};
use crate::entry::{Entry, EntryId, Link, SAME, Source, Verdict, check_in_note};
use crate::exchange::{TwinGuest, Twins};
use crate::fields::setting;
use crate::imported::Imported;
use crate::news::Person;
use crate::problem::{Outcome, Problem};

/// A match is offered to a volunteer with ages this far apart, since a responder can only guess at one.
pub const YEARS_OUT_FOR_A_STRANGER: u32 = 12;
/// How many entries may be read by following links: so many in any case, and so many more for each that is added.
const MAX_FOLLOWED: (usize, usize) = (5000, 100);
/// A shelter has the memory for so many more, which is enough for one entry with all the links that a reply can list.
const MORE_FOR_A_SHELTER: usize = MAX_LINKS_LISTED;

/// Some entries, and all that they are linked to by any route, whichever record the link is written on.
pub struct Graph {
    now: i64,
    /// Expired and erased entries are here too. Nothing stands for one that is linked to, and is not available on this device.
    entries: BTreeMap<EntryId, Option<Entry>>,
    /// The imported entries that have expired, by their keys. Only these can withdraw a twin.
    withdrawn: BTreeMap<String, BTreeSet<EntryId>>,
    /// The guests who have twins, on the rosters that have been looked into.
    twins: BTreeMap<EntryId, TwinGuest>,
    rosters: BTreeSet<RecordId>,
    /// The people who have been worked out since the graph last changed, under each of their entries.
    people: Mutex<BTreeMap<EntryId, Arc<Person>>>,
    /// What each entry has ever been linked to. An entry that is missing here has not been looked into.
    neighbours: BTreeMap<EntryId, BTreeSet<EntryId>>,
    /// Some links could not be followed, so there may be entries that this lacks.
    pub cut_short: bool,
}

impl Graph {
    pub fn new(now: i64) -> Self {
        let (entries, withdrawn, twins, rosters, people, neighbours) = Default::default();
        Self { now, entries, withdrawn, twins, rosters, people, neighbours, cut_short: false }
    }

    #[cfg(test)]
    pub fn of(entry: Entry) -> Self {
        Self { entries: [(entry.id.clone(), Some(entry))].into(), ..Self::new(0) }
    }

    /// These entries, with the links that they have written.
    #[cfg(test)]
    pub fn linking(entries: Vec<Entry>) -> Self {
        let mut graph = Self::new(0);
        entries.into_iter().for_each(|entry| graph.insert(entry));
        for id in Vec::from_iter(graph.entries.keys().cloned()) {
            for other in graph.own_links(&id) {
                graph.neighbours.entry(id.clone()).or_default().insert(other.clone());
                graph.neighbours.entry(other).or_default().insert(id.clone());
            }
        }
        graph
    }

    pub async fn around(device: &Device, entries: Vec<Entry>, now: i64) -> Outcome<Self> {
        let mut graph = Self::new(now);
        graph.add(device, entries).await?;
        Ok(graph)
    }

    /// Adds these entries, and follows their links. Many at once take no more requests than one, unless they have links.
    pub async fn add(&mut self, device: &Device, entries: Vec<Entry>) -> Outcome<()> {
        let ids = entries.iter().map(|entry| entry.id.clone()).collect();
        entries.into_iter().for_each(|entry| self.insert(entry));
        self.look_up(device, ids).await
    }

    /// As `add`, but it keeps those entries that it has already.
    pub async fn add_new(&mut self, device: &Device, entries: impl IntoIterator<Item = &Entry>) -> Outcome<()> {
        let mut ids = BTreeSet::new();
        for entry in entries {
            if self.known(&entry.id).is_none() {
                self.insert(entry.clone());
            }
            ids.insert(entry.id.clone());
        }
        self.look_up(device, ids).await
    }

    fn insert(&mut self, mut entry: Entry) {
        if let Some(twin) = self.twins.get(&entry.id) {
            twin.copies.iter().for_each(|copy| entry.links.entry(copy.clone()).or_default().is_copy = true);
            entry.twin = twin.clone();
        }
        if let Some(imported) = entry.imported.as_ref().filter(|_| entry.expired) {
            self.withdrawn.entry(imported.key.clone()).or_default().insert(entry.id.clone());
        }
        self.entries.insert(entry.id.clone(), Some(entry));
        self.forget_people();
    }

    fn forget_people(&mut self) {
        self.people.get_mut().unwrap_or_else(PoisonError::into_inner).clear();
    }

    fn note_twins(&mut self, twins: BTreeMap<EntryId, TwinGuest>) {
        for (guest, twin) in twins {
            self.rosters.insert(guest.record);
            self.twins.insert(guest.clone(), twin);
            self.entries.get_mut(&guest).and_then(Option::take).into_iter().for_each(|entry| self.insert(entry));
        }
    }

    /// As `add`, for entries that have not been read yet.
    pub async fn look_up(&mut self, device: &Device, mut next: BTreeSet<EntryId>) -> Outcome<()> {
        let in_any_case = MAX_FOLLOWED.0 + if device.is_shelter() { MORE_FOR_A_SHELTER } else { 0 };
        let most = self.entries.len() + in_any_case + MAX_FOLLOWED.1 * next.len();
        let device = &device.unscreened();
        loop {
            next.retain(|id| !self.neighbours.contains_key(id));
            if next.is_empty() {
                self.hide_stragglers(device);
                return Ok(());
            }
            self.forget_people();
            let ids: Vec<_> = std::mem::take(&mut next).into_iter().collect();
            self.read(device, ids.iter().collect()).await?;
            let guests = ids.iter().filter(|id| id.guest.is_some() && !id.is_a_key());
            let rosters = guests.map(|guest| guest.record).filter(|&roster| self.rosters.insert(roster)).collect();
            self.note_twins(Twins::of_guests_on(device, rosters).await?);
            let mut found: BTreeMap<_, _> = ids.iter().map(|id| (id.clone(), self.own_links(id))).collect();
            let mut batches: Vec<_> = ids.chunks(MAX_LINKS_ASKED).collect();
            while let Some(batch) = batches.pop() {
                let links = device.links(batch.to_vec()).await?;
                if links.cut_short && links.pairs.len() >= MAX_LINKS_LISTED && batch.len() > 1 {
                    batches.extend(batch.chunks(batch.len().div_ceil(2)));
                    continue;
                }
                self.cut_short |= links.cut_short;
                for (id, other) in links.pairs {
                    found.entry(id).or_default().insert(other);
                }
            }
            let unread: BTreeSet<_> = found.values().flatten().filter(|id| !self.entries.contains_key(id)).collect();
            let room = most.saturating_sub(self.entries.len());
            self.cut_short |= unread.len() > room;
            self.read(device, unread.into_iter().take(room).collect()).await?;
            for (id, others) in &found {
                let followed =
                    others.iter().filter(|other| self.known(other).is_some() && !self.are_ruled_apart(id, other));
                next.extend(followed.cloned());
            }
            self.neighbours.extend(found);
        }
    }

    /// Also follows the links that shelters have rejected, and those beyond them.
    pub async fn follow_every_link(&mut self, device: &Device) -> Outcome<()> {
        loop {
            let unfollowed = self.all_known().map(|entry| &entry.id).filter(|id| !self.neighbours.contains_key(id));
            match BTreeSet::from_iter(unfollowed.cloned()) {
                next if next.is_empty() => return Ok(()),
                next => self.look_up(device, next).await?,
            }
        }
    }

    /// As `known`.
    pub fn all_known(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values().flatten()
    }

    /// Every `known` entry that has been linked to this one by any route, whatever was said since, in the order of their ids.
    pub fn ever_linked<'a>(&'a self, id: &'a EntryId) -> impl Iterator<Item = &'a Entry> {
        self.reach(id, |_, other| self.known(other).is_some()).into_iter().filter_map(|id| self.known(id))
    }

    /// A shelter has flagged every straggler. Another device may have lacked the entries between one and the erased entry,
    /// until they were read here.
    fn hide_stragglers(&mut self, device: &Device) {
        if device.is_shelter() || !self.entries.values().flatten().any(|entry| entry.is_erased) {
            return;
        }
        let stragglers = self.sort(self.entries.values().flatten().collect()).stragglers(|id| self.is_erased(id));
        for id in Vec::from_iter(stragglers.into_keys().cloned()) {
            self.entries.get_mut(&id).into_iter().flatten().for_each(|entry| entry.is_erased = true);
            self.forget_people();
        }
    }

    fn own_links(&self, id: &EntryId) -> BTreeSet<EntryId> {
        let links = self.known(id).into_iter().flat_map(|entry| &entry.links);
        links.filter(|(other, link)| link.ties() && !other.is_a_key()).map(|(other, _)| other.clone()).collect()
    }

    /// `ids` are in order, so the guests of one roster take one read.
    async fn read(&mut self, device: &Device, mut ids: Vec<&EntryId>) -> Outcome<()> {
        ids.retain(|id| !self.entries.contains_key(id));
        for batch in Vec::from_iter(ids.chunk_by(|one, other| one.record == other.record)).chunks(READS_AT_ONCE) {
            let views = device.read_all(&Vec::from_iter(batch.iter().map(|ids| ids[0].record))).await?;
            for (ids, mut view) in batch.iter().zip(views) {
                if let Some(read) = view.take() {
                    let (read, twins) = Twins::allow_for(device, read).await?;
                    self.note_twins(twins.guests);
                    view = Some(read);
                }
                self.rosters.extend(ids[0].guest.is_some().then_some(ids[0].record));
                for &id in *ids {
                    match view.as_ref().and_then(|view| Entry::even_if_expired(id.clone(), view, self.now)) {
                        Some(entry) => self.insert(entry),
                        None => _ = self.entries.insert(id.clone(), None),
                    }
                }
            }
        }
        Ok(())
    }

    /// It may have expired, but has not been erased.
    pub fn get(&self, id: &EntryId) -> Option<&Entry> {
        self.known(id).filter(|entry| !entry.is_erased)
    }

    /// As `get`, but it may have been erased too. It is for deciding what to show of others, and never for showing.
    pub fn known(&self, id: &EntryId) -> Option<&Entry> {
        self.entries.get(id)?.as_ref()
    }

    pub fn is_erased(&self, id: &EntryId) -> bool {
        self.known(id).is_some_and(|entry| entry.is_erased)
    }

    /// Nothing if it has been erased, has expired, or is a note about somebody who has expired.
    pub fn shown(&self, id: &EntryId) -> Option<&Entry> {
        self.current(id).filter(|entry| !entry.is_erased)
    }

    /// Nothing if it has expired, or is a note about somebody who has.
    fn current(&self, id: &EntryId) -> Option<&Entry> {
        let entry = self.known(id).filter(|entry| !self.has_expired(entry))?;
        let mut subjects = self.subject(entry).into_iter().chain(self.filed_under(entry));
        let Some(subject) = subjects.find(|subject| self.has_expired(subject)) else { return Some(entry) };
        // An export that withdraws an entry after a verdict does not withdraw what staff here have logged about it.
        let is_own_news =
            !entry.is_as_imported() && self.is_withdrawn_as(subject, |it| it.is_merged || it.is_retracted);
        let is_confirmed_for = |other: &Entry| {
            other.source != Source::Sighting
                && !self.has_expired(other)
                && entry.verdict_on(other) == Some(Verdict::Same)
                && !entry.is_as_imported()
        };
        (is_own_news || self.tied_to(id).filter_map(|id| self.known(id)).any(is_confirmed_for)).then_some(entry)
    }

    /// The entry that this one was logged in answer to, unless a verdict has overruled that.
    fn subject(&self, entry: &Entry) -> Option<&Entry> {
        self.known(&entry.about?.into()).filter(|subject| entry.verdict_on(subject) == Some(Verdict::Same))
    }

    /// The person whom an imported note's file puts it under. It expires with them, whatever staff make of it.
    fn filed_under(&self, note: &Entry) -> Option<&Entry> {
        let key = note.imported.as_ref()?.person_key.as_ref()?;
        let is_its_person = |other: &&Entry| other.imported.as_ref().is_some_and(|it| it.key == *key);
        self.tied_to(&note.id)
            .filter_map(|id| self.known(id))
            .filter(is_its_person)
            .max_by_key(|it| it.imported.as_ref().map(|it| it.version.time()))
    }

    /// The time for which its entries were read.
    pub fn now(&self) -> i64 {
        self.now
    }

    fn withdrawing<'a>(&'a self, entry: &'a Entry) -> impl Iterator<Item = &'a Entry> {
        let twins = entry.imported.iter().filter_map(|imported| self.withdrawn.get(&imported.key)).flatten();
        twins.filter_map(|id| self.known(id)).filter(|twin| twin.withdraws(entry))
    }

    fn has_expired(&self, entry: &Entry) -> bool {
        entry.expired || self.withdrawing(entry).next().is_some()
    }

    /// Whether an entry, or a twin that withdraws it, was withdrawn in this way.
    fn is_withdrawn_as(&self, entry: &Entry, way: fn(&Imported) -> bool) -> bool {
        self.withdrawing(entry).chain([entry]).filter_map(|it| it.imported.as_ref()).any(way)
    }

    /// An entry whose links make one person. One that is erased, or that its source has merged into another, is hidden but
    /// still joins.
    fn joining(&self, id: &EntryId) -> Option<&Entry> {
        let is_merged = |entry: &Entry| self.is_withdrawn_as(entry, |it| it.is_merged);
        let joins = |it: &&Entry| is_merged(it) || (!self.has_expired(it) && self.subject(it).is_some_and(is_merged));
        self.current(id).or_else(|| self.known(id).filter(joins))
    }

    pub fn tied_to(&self, id: &EntryId) -> impl Iterator<Item = &EntryId> {
        self.neighbours.get(id).into_iter().flatten()
    }

    /// The entries that this one is, or once was, directly linked to, but for those that have been erased.
    pub fn neighbours(&self, id: &EntryId) -> impl Iterator<Item = &EntryId> {
        self.tied_to(id).filter(|other| !self.is_erased(other))
    }

    /// Whether a shelter has said that these are two people.
    pub fn are_ruled_apart(&self, one: &EntryId, other: &EntryId) -> bool {
        self.trusted_verdict(one, other) == Some(Verdict::Different)
    }

    fn trusted_verdict(&self, one: &EntryId, other: &EntryId) -> Option<Verdict> {
        self.known(one)?.trusted_verdict_on(self.known(other)?)
    }

    fn reach<'a>(&'a self, start: &'a EntryId, joins: impl Fn(&EntryId, &EntryId) -> bool) -> BTreeSet<&'a EntryId> {
        let (mut reached, mut next) = (BTreeSet::from([start]), vec![start]);
        while let Some(id) = next.pop() {
            for other in self.tied_to(id) {
                if !reached.contains(other) && joins(id, other) {
                    reached.insert(other);
                    next.push(other);
                }
            }
        }
        reached
    }

    /// The widest view of who an entry may be: every link that was ever made counts, until a shelter has rejected it.
    /// Entries that have expired, have been erased, or are not available here, are among them.
    pub fn circle<'a>(&'a self, id: &'a EntryId) -> BTreeSet<&'a EntryId> {
        self.reach(id, |one, other| !self.are_ruled_apart(one, other))
    }

    /// The `circle` of each of these entries, each circle once.
    pub fn circles<'a>(&'a self, ids: impl IntoIterator<Item = &'a EntryId>) -> Vec<BTreeSet<&'a EntryId>> {
        let (mut circles, mut placed) = (Vec::new(), BTreeSet::new());
        for id in ids {
            if !placed.contains(id) {
                let circle = self.circle(id);
                placed.extend(circle.iter().copied());
                circles.push(circle);
            }
        }
        circles
    }

    /// An entry's `circle`, but for the entries that have been erased.
    pub fn possibly<'a>(&'a self, id: &'a EntryId) -> BTreeSet<&'a EntryId> {
        self.circle(id).into_iter().filter(|id| !self.is_erased(id)).collect()
    }

    /// The narrowest view: only the links that shelters have made. Erased entries are among them.
    pub fn certainly<'a>(&'a self, id: &'a EntryId) -> BTreeSet<&'a EntryId> {
        self.reach(id, |one, other| self.trusted_verdict(one, other) == Some(Verdict::Same))
    }

    /// The person whose entry this is, unless the entry may not be shown.
    pub fn person(&self, id: &EntryId) -> Option<Person> {
        Some(self.whole_person(id)?.with_only(|entry| entry.id == *id || !self.is_idle(entry)))
    }

    /// Whether this is a spare copy of a guest's row that nobody has used. A person's pages would only repeat themselves.
    fn is_idle(&self, entry: &Entry) -> bool {
        let is_a_copy = |other| entry.twin.copies.contains(other);
        entry.twin.adds_nothing() && !entry.has_casework && self.tied_to(&entry.id).all(is_a_copy)
    }

    /// With every copy of their rows. Each person is worked out once, however many entries they have.
    pub fn whole_person(&self, id: &EntryId) -> Option<Arc<Person>> {
        self.shown(id)?;
        let mut people = self.people.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(person) = people.get(id) {
            return Some(person.clone());
        }
        let shown = self.group(id, Self::joining).into_iter().filter_map(|entry| self.shown(&entry.id));
        let own = BTreeMap::from_iter(shown.map(|entry| (&entry.id, entry)));
        let mut person = Person::new(own.values().copied().cloned().collect(), self.now);
        person.is_contested = own.values().any(|entry| {
            let left_out = self.neighbours(&entry.id).filter(|id| !own.contains_key(id));
            left_out.filter_map(|id| self.shown(id)).any(|other| self.is_contested(entry, other, &person))
        });
        let person = Arc::new(person);
        people.extend(own.into_keys().map(|id| (id.clone(), person.clone())));
        Some(person)
    }

    /// Whether staff have yet to settle a link from one of a person's entries to one that is not theirs.
    /// A "Not them" on the person's report settles any link but another report's.
    fn is_contested(&self, own: &Entry, other: &Entry, person: &Person) -> bool {
        let twins = self.neighbours(&other.id).filter_map(|id| self.get(id));
        let is_a_twin = |it: &&Entry| it.is_twin_of(other) || other.twin.copies.contains(&it.id);
        let imports = Vec::from_iter(twins.filter(is_a_twin).chain([other]));
        let settles_it = |report: &Entry| {
            report.source == Source::Report
                && (own.source != Source::Report || own.id == report.id || own.is_twin_of(report))
                && imports.iter().any(|it| report.verdict_on(it) == Some(Verdict::Different))
        };
        matches!(own.verdict_on(other), Some(Verdict::Same | Verdict::Disputed))
            && !person.entries.iter().any(settles_it)
    }

    /// The same person's entries, with those that have expired, and with every copy of their rows.
    pub fn person_even_if_expired(&self, id: &EntryId) -> Vec<&Entry> {
        self.group(id, Self::known).into_iter().filter(|entry| !entry.is_erased).collect()
    }

    fn sort<'a>(&'a self, entries: Vec<&'a Entry>) -> People<'a> {
        let pairs = entries.iter().flat_map(|entry| self.tied_to(&entry.id).map(|other| (&entry.id, other)));
        People::sort(entries.iter().map(|entry| entry.ties()), pairs)
    }

    /// An entry's person, among the entries that `member` gives.
    fn group<'a>(&'a self, id: &EntryId, member: fn(&'a Self, &EntryId) -> Option<&'a Entry>) -> Vec<&'a Entry> {
        let verdict = |one: &EntryId, other: &EntryId| member(self, one)?.verdict_on(member(self, other)?);
        let tied = self.reach(id, |one, other| verdict(one, other) == Some(Verdict::Same));
        let people = self.sort(tied.into_iter().filter_map(|id| member(self, id)).collect());
        let own = people.iter().find(|(other, _)| *other == id).map(|(_, person)| person);
        people.iter().filter(|&(_, person)| Some(person) == own).filter_map(|(id, _)| self.known(id)).collect()
    }

    /// Whether an entry's person is dead, whatever the entry itself says.
    pub fn is_dead(&self, id: &EntryId) -> bool {
        self.whole_person(id).is_some_and(|person| person.is_dead())
    }

    /// The links from a person's entries that have been undone: the person's own entry, and the one that was ruled out.
    pub fn undone<'a>(&'a self, person: &'a Person) -> impl Iterator<Item = (&'a Entry, &'a Entry)> {
        let others = |own: &'a Entry| self.neighbours(&own.id).filter_map(|id| self.shown(id)).map(move |it| (own, it));
        person.entries.iter().flat_map(others).filter(|(own, other)| own.verdict_on(other) == Some(Verdict::Different))
    }

    /// The entries that a person's own are linked to, and that are not on this device. They may have later news.
    pub fn absent<'a>(&self, person: &'a Person) -> BTreeSet<&'a EntryId> {
        let links = person.entries.iter().flat_map(|entry| entry.links.iter().map(move |link| (entry, link)));
        let is_absent = |(entry, (id, link)): &(&Entry, (&EntryId, &Link))| {
            let is_its_original = entry.imported.as_ref().is_some_and(|it| it.copy_of.as_ref() == Some(*id));
            link.says_same
                && !link.says_different
                && !is_its_original
                && !id.is_a_key()
                && self.known(id).is_none_or(|it| it.lacks_create && !it.is_erased)
        };
        links.filter(is_absent).map(|(_, (id, _))| id).collect()
    }

    /// The people of these entries, once each, in the order of their first entries.
    pub fn people<'a>(&self, ids: impl IntoIterator<Item = &'a EntryId>) -> Vec<Person> {
        let ids = Vec::from_iter(ids);
        let (asked, mut people, mut placed) = (BTreeSet::from_iter(ids.iter().copied()), Vec::new(), BTreeSet::new());
        for id in ids {
            if !placed.contains(id)
                && let Some(person) = self.whole_person(id)
            {
                placed.extend(person.entries.iter().map(|entry| entry.id.clone()));
                let is_asked_for = person.entries.iter().any(|entry| asked.contains(&entry.id) && !self.is_idle(entry));
                people.push(person.with_only(|entry| !self.is_idle(entry) || (entry.id == *id && !is_asked_for)));
            }
        }
        people
    }
}

/// Leaves out the imported notes whose people have expired, which the notes' own records do not tell.
pub async fn without_hidden_notes(device: &Device, mut entries: Vec<Entry>) -> Outcome<Vec<Entry>> {
    let is_a_note = |entry: &Entry| entry.imported.is_some() && entry.about.is_some();
    let graph =
        Graph::around(device, entries.iter().filter(|it| is_a_note(it)).cloned().collect(), device.now()).await?;
    entries.retain(|entry| !is_a_note(entry) || graph.shown(&entry.id).is_some());
    Ok(entries)
}

/// The updates behind the verdicts on two entries, for a form that shows those verdicts.
pub fn verdicts_seen(one: &Entry, other: &Entry) -> Vec<UpdateId> {
    one.links_with(other).flat_map(|link| link.seen.iter().copied()).collect()
}

/// Records a verdict on both entries, in place of those that were `seen`. Any other stays beside it.
pub async fn judge(
    device: &Device,
    [one, other]: [&EntryId; 2],
    same: bool,
    seen: &[UpdateId],
    key: &str,
) -> Outcome<Written> {
    link(device, [other, one], same, seen, key).await?;
    link(device, [one, other], same, seen, key).await
}

/// Records a verdict on the first entry alone.
pub async fn link(
    device: &Device,
    [one, other]: [&EntryId; 2],
    same: bool,
    seen: &[UpdateId],
    key: &str,
) -> Outcome<Written> {
    keep_check_in(device, one).await?;
    let field = one.mark(&format!("{SAME}{other}"));
    let key = crate::ids::fingerprint([key, &one.record.to_string(), &field]);
    device.edit(one, setting(field, same), seen.to_vec(), key).await
}

/// Notes when a guest was checked in, unless that has been done. Call it before a guest's value is replaced.
pub async fn keep_check_in(device: &Device, entry: &EntryId) -> Outcome<()> {
    if entry.guest.is_some()
        && let Some(view) = device.read(entry.record).await?
        && let Some((field, check_in)) = check_in_note(&view, entry)
    {
        let key = crate::ids::fingerprint([&*entry.to_string(), &check_in.by.to_string()]);
        device.edit(entry, setting(field, serde_json::json!(check_in)), Vec::new(), key).await?;
    }
    Ok(())
}

impl Person {
    /// Whether all of the latest news says so.
    pub fn is_dead(&self) -> bool {
        self.status() == "dead"
    }

    /// Their entries on rosters from which they have not been checked out, the latest first. A row counts once.
    pub fn stays(&self) -> impl Iterator<Item = &Entry> {
        self.entries
            .iter()
            .filter(|entry| entry.source == Source::Guest && !entry.has_left() && !entry.twin.is_redundant)
    }
}

impl Entry {
    pub async fn read(device: &Device, id: &EntryId, now: i64) -> Outcome<Option<Self>> {
        Ok(Twins::read(device, id.record).await?.and_then(|view| Self::new(id.clone(), &view, now)))
    }

    /// With the record that it is in, for a page that is about it. The access log takes that page to show it.
    pub async fn open(device: &Device, id: &EntryId) -> Outcome<(RecordView, Self)> {
        let view = device.read(id.record).await?.ok_or_else(Problem::not_here)?;
        let entry = Self::new(id.clone(), &view, device.now()).ok_or_else(Problem::not_here)?;
        let shown = without_hidden_notes(device, vec![entry]).await?.pop();
        crate::witness::shows(id);
        Ok((view, shown.ok_or_else(Problem::not_here)?))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::entry::tests::sighting;

    #[test]
    fn a_person_is_worked_out_once_for_all_their_entries_and_again_after_a_change() {
        let first = sighting(json!({}));
        let answer = |seq| {
            let view = RecordView { id: RecordId { seq, ..first.id }, about: Some(first.id), ..first.clone() };
            Entry::new(view.id.into(), &view, 0).unwrap()
        };
        let (mut graph, subject) =
            (Graph::of(Entry::new(first.id.into(), &first, 0).unwrap()), EntryId::from(first.id));
        let add = |graph: &mut Graph, entry: Entry| {
            graph.neighbours.entry(subject.clone()).or_default().insert(entry.id.clone());
            graph.neighbours.insert(entry.id.clone(), [subject.clone()].into());
            graph.insert(entry);
        };
        (2..=1000).for_each(|seq| add(&mut graph, answer(seq)));
        let person = graph.whole_person(&subject).unwrap();
        assert_eq!((person.entries.len(), graph.circles(graph.entries.keys()).len()), (1000, 1));
        assert!(graph.entries.keys().all(|id| Arc::ptr_eq(&graph.whole_person(id).unwrap(), &person)));
        add(&mut graph, answer(1001));
        assert_eq!(graph.person(&subject).unwrap().entries.len(), 1001);
    }
}
