//! Which entries are the same person. Nothing is ever merged: entries are only shown together.
//!
//! Only a link that somebody has made joins two entries. A like name and age never does.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{MAX_LINKS_ASKED, MAX_LINKS_LISTED, RecordId, RecordView, UpdateId, Written};

use crate::device::Device;
use crate::entry::{Entry, EntryId, Link, SAME, Source, Verdict, check_in_note};
use crate::exchange::Twins;
use crate::fields::setting;
use crate::imported::Imported;
use crate::news::Person;
use crate::problem::{Outcome, Problem};

/// A match is offered to a volunteer with ages this far apart, since a responder can only guess at one.
pub const YEARS_OUT_FOR_A_STRANGER: u32 = 12;
/// How many entries may be read by following links: so many in any case, and so many more for each that is added.
const MAX_FOLLOWED: (usize, usize) = (5000, 100);

/// Some entries, and all that they are linked to by any route, whichever record the link is written on.
pub struct Graph {
    now: i64,
    /// Expired entries are here too. Nothing stands for one that is linked to, and is not available on this device.
    entries: BTreeMap<EntryId, Option<Entry>>,
    /// What each entry has ever been linked to. An entry that is missing here has not been looked into.
    neighbours: BTreeMap<EntryId, BTreeSet<EntryId>>,
    /// Some links could not be followed, so there may be entries that this lacks.
    pub cut_short: bool,
}

impl Graph {
    pub fn new(now: i64) -> Self {
        Self { now, entries: BTreeMap::new(), neighbours: BTreeMap::new(), cut_short: false }
    }

    #[cfg(test)]
    pub fn of(entry: Entry) -> Self {
        Self { entries: [(entry.id.clone(), Some(entry))].into(), ..Self::new(0) }
    }

    pub async fn around(device: &Device, entries: Vec<Entry>, now: i64) -> Outcome<Self> {
        let mut graph = Self::new(now);
        graph.add(device, entries).await?;
        Ok(graph)
    }

    /// Adds these entries, and follows their links. Many at once take no more requests than one, unless they have links.
    pub async fn add(&mut self, device: &Device, entries: Vec<Entry>) -> Outcome<()> {
        let ids = entries.iter().map(|entry| entry.id.clone()).collect();
        self.entries.extend(entries.into_iter().map(|entry| (entry.id.clone(), Some(entry))));
        self.look_up(device, ids).await
    }

    /// As `add`, but it keeps those entries that it has already.
    pub async fn add_new(&mut self, device: &Device, entries: impl IntoIterator<Item = &Entry>) -> Outcome<()> {
        let mut ids = BTreeSet::new();
        for entry in entries {
            self.entries.entry(entry.id.clone()).or_default().get_or_insert_with(|| entry.clone());
            ids.insert(entry.id.clone());
        }
        self.look_up(device, ids).await
    }

    /// As `add`, for entries that have not been read yet.
    pub async fn look_up(&mut self, device: &Device, mut next: BTreeSet<EntryId>) -> Outcome<()> {
        let most = self.entries.len() + MAX_FOLLOWED.0 + MAX_FOLLOWED.1 * next.len();
        loop {
            next.retain(|id| !self.neighbours.contains_key(id));
            if next.is_empty() {
                return Ok(());
            }
            let ids: Vec<_> = std::mem::take(&mut next).into_iter().collect();
            self.read(device, ids.iter().collect()).await?;
            let mut found: BTreeMap<_, _> = ids.iter().map(|id| (id.clone(), self.own_links(id))).collect();
            for (id, twin) in self.link_twin_guests(device, &ids).await? {
                found.entry(id).or_default().insert(twin);
            }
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
                    others.iter().filter(|other| self.get(other).is_some() && !self.are_ruled_apart(id, other));
                next.extend(followed.cloned());
            }
            self.neighbours.extend(found);
        }
    }

    /// Pairs each of these guests with the others that were made from the same row, whatever has become of them since.
    /// Those that are both listed are one person, as if one had been logged in answer to the other.
    async fn link_twin_guests(&mut self, device: &Device, ids: &[EntryId]) -> Outcome<Vec<(EntryId, EntryId)>> {
        let mut pairs = Vec::new();
        for (id, twin, are_both_listed) in Twins::of_guests(device, ids).await? {
            if let Some(Some(entry)) = self.entries.get_mut(&id).filter(|_| are_both_listed) {
                entry.links.entry(twin.clone()).or_default().is_answer = true;
            }
            pairs.push((id, twin));
        }
        Ok(pairs)
    }

    fn own_links(&self, id: &EntryId) -> BTreeSet<EntryId> {
        let links = self.get(id).into_iter().flat_map(|entry| &entry.links);
        links
            .filter(|(other, link)| (link.is_answer || link.says_same) && !other.is_a_key())
            .map(|(other, _)| other.clone())
            .collect()
    }

    /// `ids` are in order, so the guests of one roster take one read.
    async fn read(&mut self, device: &Device, ids: Vec<&EntryId>) -> Outcome<()> {
        let mut last: Option<(RecordId, Option<RecordView>)> = None;
        for id in ids {
            if self.entries.contains_key(id) {
                continue;
            }
            if last.as_ref().is_none_or(|(record, _)| *record != id.record) {
                last = Some((id.record, Twins::read(device, id.record).await?));
            }
            let view = last.as_ref().and_then(|(_, view)| view.as_ref());
            self.entries.insert(id.clone(), view.and_then(|view| Entry::even_if_expired(id.clone(), view, self.now)));
        }
        Ok(())
    }

    /// It may have expired.
    pub fn get(&self, id: &EntryId) -> Option<&Entry> {
        self.entries.get(id)?.as_ref()
    }

    /// Nothing if it has expired, or is a note about somebody who has.
    pub fn shown(&self, id: &EntryId) -> Option<&Entry> {
        let entry = self.get(id).filter(|entry| !self.has_expired(entry))?;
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
        (is_own_news || self.neighbours(id).filter_map(|id| self.get(id)).any(is_confirmed_for)).then_some(entry)
    }

    /// The entry that this one was logged in answer to, unless a verdict has overruled that.
    fn subject(&self, entry: &Entry) -> Option<&Entry> {
        self.get(&entry.about?.into()).filter(|subject| entry.verdict_on(subject) == Some(Verdict::Same))
    }

    /// The person whom an imported note's file puts it under. It expires with them, whatever staff make of it.
    fn filed_under(&self, note: &Entry) -> Option<&Entry> {
        let key = note.imported.as_ref()?.person_key.as_ref()?;
        let is_its_person = |other: &&Entry| other.imported.as_ref().is_some_and(|it| it.key == *key);
        self.neighbours(&note.id)
            .filter_map(|id| self.get(id))
            .filter(is_its_person)
            .max_by_key(|it| it.imported.as_ref().map(|it| it.version.time()))
    }

    /// The time for which its entries were read.
    pub fn now(&self) -> i64 {
        self.now
    }

    fn has_expired(&self, entry: &Entry) -> bool {
        entry.expired || self.neighbours(&entry.id).filter_map(|id| self.get(id)).any(|twin| twin.withdraws(entry))
    }

    /// Whether an entry, or a twin that withdraws it, was withdrawn in this way.
    fn is_withdrawn_as(&self, entry: &Entry, way: fn(&Imported) -> bool) -> bool {
        let twins = self.neighbours(&entry.id).filter_map(|id| self.get(id)).filter(|twin| twin.withdraws(entry));
        twins.chain([entry]).filter_map(|it| it.imported.as_ref()).any(way)
    }

    /// An entry whose links make one person. One that its source has merged into another is hidden, but still joins.
    fn joining(&self, id: &EntryId) -> Option<&Entry> {
        let is_merged = |entry: &Entry| self.is_withdrawn_as(entry, |it| it.is_merged);
        let joins = |it: &&Entry| is_merged(it) || (!self.has_expired(it) && self.subject(it).is_some_and(is_merged));
        self.shown(id).or_else(|| self.get(id).filter(joins))
    }

    /// The entries that this one is, or once was, directly linked to.
    pub fn neighbours(&self, id: &EntryId) -> impl Iterator<Item = &EntryId> {
        self.neighbours.get(id).into_iter().flatten()
    }

    /// Whether a shelter has said that these are two people.
    pub fn are_ruled_apart(&self, one: &EntryId, other: &EntryId) -> bool {
        self.get(one).zip(self.get(other)).is_some_and(|(a, b)| a.trusted_verdict_on(b) == Some(Verdict::Different))
    }

    fn reach<'a>(&'a self, start: &'a EntryId, joins: impl Fn(&EntryId, &EntryId) -> bool) -> BTreeSet<&'a EntryId> {
        let (mut reached, mut next) = (BTreeSet::from([start]), vec![start]);
        while let Some(id) = next.pop() {
            next.extend(self.neighbours(id).filter(|other| joins(id, other) && reached.insert(other)));
        }
        reached
    }

    /// The widest view of who an entry may be: every link that was ever made counts, until a shelter has rejected it.
    /// Entries that have expired, or are not available here, are among them.
    pub fn possibly<'a>(&'a self, id: &'a EntryId) -> BTreeSet<&'a EntryId> {
        self.reach(id, |one, other| !self.are_ruled_apart(one, other))
    }

    /// The narrowest view: only the links that shelters have made.
    pub fn certainly<'a>(&'a self, id: &'a EntryId) -> BTreeSet<&'a EntryId> {
        let verdict = |one: &EntryId, other: &EntryId| self.get(one)?.trusted_verdict_on(self.get(other)?);
        self.reach(id, |one, other| verdict(one, other) == Some(Verdict::Same))
    }

    /// The person whose entry this is, unless the entry may not be shown.
    ///
    /// Two entries that somebody has called different people are never in one person, by any route. Some link on the
    /// route then gives way: one that was only logged before one that was judged, and a report's own last.
    /// If a report has equally good links to both, neither is its person's.
    pub fn person(&self, id: &EntryId) -> Option<Person> {
        self.shown(id)?;
        let shown = self.group(id, Self::joining)?.into_iter().filter_map(|entry| self.shown(&entry.id));
        let own = BTreeMap::from_iter(shown.map(|entry| (&entry.id, entry)));
        let mut person = Person::new(own.values().copied().cloned().collect(), self.now);
        person.is_contested = own.values().any(|entry| {
            let left_out = self.neighbours(&entry.id).filter(|id| !own.contains_key(id));
            left_out.filter_map(|id| self.shown(id)).any(|other| self.is_contested(entry, other, &person))
        });
        Some(person)
    }

    /// Whether staff have yet to settle a link from one of a person's entries to one that is not theirs.
    /// A "Not them" on the person's report settles any link but another report's.
    fn is_contested(&self, own: &Entry, other: &Entry, person: &Person) -> bool {
        let twins = self.neighbours(&other.id).filter_map(|id| self.get(id)).filter(|it| it.is_twin_of(other));
        let imports = Vec::from_iter(twins.chain([other]));
        let settles_it = |report: &Entry| {
            report.source == Source::Report
                && (own.source != Source::Report || own.id == report.id || own.is_twin_of(report))
                && imports.iter().any(|it| report.verdict_on(it) == Some(Verdict::Different))
        };
        matches!(own.verdict_on(other), Some(Verdict::Same | Verdict::Disputed))
            && !person.entries.iter().any(settles_it)
    }

    /// The same person's entries, with those that have expired.
    pub fn person_even_if_expired(&self, id: &EntryId) -> Vec<&Entry> {
        self.group(id, Self::get).unwrap_or_default()
    }

    /// Joins the entries that `member` gives.
    fn group<'a>(
        &'a self,
        id: &EntryId,
        member: fn(&'a Self, &EntryId) -> Option<&'a Entry>,
    ) -> Option<Vec<&'a Entry>> {
        let pair = |one: &EntryId, other: &EntryId| {
            member(self, one).zip(member(self, other)).filter(|(a, b)| a.verdict_on(b) == Some(Verdict::Same))
        };
        let linked = self.reach(id, |one, other| pair(one, other).is_some());
        let pairs = linked.iter().flat_map(|one| self.neighbours(one).filter_map(|other| pair(one, other)));
        let mut pairs: Vec<_> = pairs.collect();
        let weakness = |a: &Entry, b: &Entry| {
            let is_judged = a.links_with(b).any(|link| link.says_same);
            // A verdict on one import of a person or a note then holds for every other.
            let is_one_entry = a.is_twin_of(b) || a.is_copy_of(b) || b.is_copy_of(a);
            (!is_one_entry, !is_judged, a.source != Source::Report && b.source != Source::Report)
        };
        let mut tied = BTreeSet::new();
        for &(report, one) in pairs.iter().filter(|(report, _)| report.source == Source::Report) {
            let rivals = one.links.iter().filter(|(_, link)| link.says_different);
            for (_, rival) in rivals.filter_map(|(rival, _)| pair(&report.id, rival)) {
                if weakness(report, one) == weakness(report, rival) {
                    tied.extend([(&report.id, &one.id), (&report.id, &rival.id)]);
                }
            }
        }
        pairs.retain(|(a, b)| !tied.contains(&(&a.id, &b.id)) && !tied.contains(&(&b.id, &a.id)));
        pairs.sort_by_key(|&(a, b)| (weakness(a, b), &a.id, &b.id));

        let mut groups: Vec<Vec<&Entry>> = linked.iter().filter_map(|id| Some(vec![self.get(id)?])).collect();
        let position = |groups: &[Vec<&Entry>], id| groups.iter().position(|group| group.iter().any(|it| it.id == id));
        for (one, other) in pairs {
            let (ours, theirs) = (position(&groups, one.id.clone())?, position(&groups, other.id.clone())?);
            let is_apart =
                |a: &&Entry| groups[theirs].iter().any(|b| a.verdict_on(b).is_some_and(|it| it != Verdict::Same));
            if ours != theirs && !groups[ours].iter().any(is_apart) {
                let joined = std::mem::take(&mut groups[theirs]);
                groups[ours].extend(joined);
            }
        }
        let own = position(&groups, id.clone())?;
        Some(groups.swap_remove(own))
    }

    /// Whether an entry's person is dead, whatever the entry itself says.
    pub fn is_dead(&self, id: &EntryId) -> bool {
        self.person(id).is_some_and(|person| person.is_dead())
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
                && self.get(id).is_none_or(|it| it.lacks_create)
        };
        links.filter(is_absent).map(|(_, (id, _))| id).collect()
    }

    /// The people of these entries, once each, in the order of their first entries.
    pub fn people<'a>(&self, ids: impl IntoIterator<Item = &'a EntryId>) -> Vec<Person> {
        let (mut people, mut placed) = (Vec::new(), BTreeSet::new());
        for id in ids {
            if !placed.contains(id)
                && let Some(person) = self.person(id)
            {
                placed.extend(person.entries.iter().map(|entry| entry.id.clone()));
                people.push(person);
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
    device.edit(one.record, setting(field, same), seen.to_vec(), key).await
}

/// Notes when a guest was checked in, unless that has been done. Call it before a guest's value is replaced.
pub async fn keep_check_in(device: &Device, entry: &EntryId) -> Outcome<()> {
    if entry.guest.is_some()
        && let Some(view) = device.read(entry.record).await?
        && let Some((field, check_in)) = check_in_note(&view, entry)
    {
        let key = crate::ids::fingerprint([&*entry.to_string(), &check_in.by.to_string()]);
        device.edit(entry.record, setting(field, serde_json::json!(check_in)), Vec::new(), key).await?;
    }
    Ok(())
}

impl Person {
    /// Whether all of the latest news says so.
    pub fn is_dead(&self) -> bool {
        self.status() == "dead"
    }

    /// Their entries on rosters from which they have not been checked out, the latest first.
    pub fn stays(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| entry.source == Source::Guest && !entry.has_left())
    }
}

impl Entry {
    pub async fn read(device: &Device, id: &EntryId, now: i64) -> Outcome<Option<Self>> {
        Ok(Twins::read(device, id.record).await?.and_then(|view| Self::new(id.clone(), &view, now)))
    }

    /// With the record that it is in, for a page that can do nothing without it.
    pub async fn open(device: &Device, id: &EntryId) -> Outcome<(RecordView, Self)> {
        let view = device.read(id.record).await?.ok_or_else(Problem::not_here)?;
        let entry = Self::new(id.clone(), &view, device.now()).ok_or_else(Problem::not_here)?;
        let shown = without_hidden_notes(device, vec![entry]).await?.pop();
        Ok((view, shown.ok_or_else(Problem::not_here)?))
    }
}
