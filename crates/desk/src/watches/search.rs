//! One run of one standing search: it finds what may be news for the family, and adds that to their card.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Reading, RecordView, Scope};
use floodline_fleet::Role;
use floodline_names::Person;

use super::known::{Known, WITHDRAWN, Whole, news_of};
use super::schedule::{Interests, Urgency};
use super::{Cards, Ending, Match, Search, Sending, Sought, Watch};
use crate::device::{Depth, Device};
use crate::entry::{Entry, EntryId, Source, Verdict, is_a_void_stay};
use crate::erased::Erased;
use crate::matching::{Candidate, candidates};
use crate::people::{Graph, YEARS_OUT_FOR_A_STRANGER, without_hidden_notes};
use crate::problem::Outcome;

/// Whether this is a shelter that searches for the reports of the record's writer. A writer with no camp, such as a
/// vehicle, could have met the family anywhere, so every shelter searches for its reports.
pub fn stands_here(device: &Device, cards: &Cards, view: &RecordView) -> bool {
    let is_served = |camp: &String| camp == device.camp() || cards.adopted_camps().contains(camp);
    device.is_shelter() && view.camp.as_ref().is_none_or(is_served)
}

/// Whether a record is a report of somebody who is missing, or was when it was filed. A report that was imported is
/// forgotten when its source withdraws it.
pub fn is_searched_for(report: &Entry) -> bool {
    report.is_a_familys_report() && !(report.expired && report.imported.is_some())
}

/// What a run has found.
#[derive(Default)]
struct Findings {
    /// The entries to offer, in order.
    offered: Vec<EntryId>,
    /// Those of them that were linked to the person, and have been ruled out since.
    undone: BTreeSet<EntryId>,
    known: BTreeMap<EntryId, Known>,
    /// The undecided matches that have proved to be made up.
    void: BTreeSet<EntryId>,
    /// Every entry that was linked or had a likely name, whether or not it was offered.
    looked_at: BTreeSet<EntryId>,
    /// Nothing while no entry of the person is here.
    whole: Option<Whole>,
}

impl Findings {
    fn of(&mut self, entry: &EntryId) -> &mut Known {
        self.known.entry(entry.clone()).or_default()
    }

    fn has_read(&self, entry: &EntryId) -> bool {
        self.known.get(entry).is_some_and(|known| known.news.is_some())
    }

    fn offer(&mut self, entry: &Entry) {
        self.of(&entry.id).news.get_or_insert_with(|| news_of(entry, false));
        self.offered.push(entry.id.clone());
    }

    /// Nothing real that has been offered leaves the card. `before` is the row as the run began, so that no verdict
    /// which staff have given meanwhile is overruled.
    fn add_to(&self, watch: &mut Watch, before: &[Match], is_reunited: bool) {
        let is_open = !watch.is_stopped && !is_reunited;
        let (had_confirmed, until_now) = (watch.has_confirmed(), watch.matches.clone());
        watch.matches.retain(|found| found.verdict.is_some() || !self.void.contains(&found.entry));
        let mut listed: BTreeSet<_> = watch.matches.iter().map(|found| found.entry.clone()).collect();
        let arrivals = self.offered.iter().filter(|&entry| listed.insert(entry.clone()));
        // A link may have been made and undone before either write arrived, and the family may have heard of it.
        let arrival = |entry: &EntryId| Match { is_linked: self.undone.contains(entry), ..Match::new(entry.clone()) };
        watch.matches.splice(0..0, arrivals.map(arrival));
        let before: BTreeMap<_, _> = before.iter().map(|found| (&found.entry, found.verdict)).collect();
        // The ending itself tells of a report that is marked as reunited.
        let reunion = watch.report.filter(|_| is_reunited).map(EntryId::from);
        let is_as_read = |it: &Match| before.get(&it.entry).is_none_or(|was| *was == it.verdict);
        let is_all_as_read = watch.matches.iter().all(is_as_read);
        for found in watch.matches.iter_mut().filter(|it| it.erased.is_none() && is_as_read(it)) {
            if let Some(known) = self.known.get(&found.entry).filter(|_| Some(&found.entry) != reunion.as_ref()) {
                found.learn(known, is_open);
            }
        }
        if let Some(whole) = self.whole.as_ref().filter(|_| is_all_as_read) {
            watch.learn(whole, &until_now, is_open);
        }
        watch.resume_if_unconfirmed(had_confirmed);
        watch.is_end_noted &= is_reunited;
    }
}

pub fn is_news(entry: &Entry) -> bool {
    entry.source != Source::Report || entry.statuses.iter().any(|status| status != "missing")
}

/// The notes that an imported person came with, which are no news. If those say that the person had been found, nor is
/// anything else as it was first imported.
fn imported_history<'a>(report: &'a Entry, graph: &'a Graph, now: i64) -> BTreeSet<&'a EntryId> {
    if !report.is_as_imported() {
        return BTreeSet::new();
    }
    let linked = graph.possibly(&report.id).into_iter().filter_map(|id| graph.shown(id));
    let imported = Vec::from_iter(linked.filter(|entry| entry.is_as_first_imported()));
    let notes = imported.iter().copied().filter(|entry| entry.about == Some(report.id.record));
    let own = crate::news::Person::new(notes.chain([report]).cloned().collect(), now);
    let is_own = |entry: &Entry| {
        own.entries.iter().any(|it| it.id == entry.id || (it.is_twin_of(entry) && it.gist() == entry.gist()))
    };
    imported.into_iter().filter(|entry| !own.is_missing() || is_own(entry)).map(|entry| &entry.id).collect()
}

impl Search<'_> {
    /// Brings the card and the row up to date. A search that has ended still follows its links, but looks for no names.
    pub(super) async fn run(&self, urgency: Urgency) -> Outcome<Interests> {
        let (device, row) = (self.device, self.change(|_| {}).await?);
        let Some(watch) = row.clone().or_else(|| self.blank()) else {
            self.cards.remove(self.id);
            return Ok(Interests::default());
        };
        let view = match watch.report {
            Some(report) => device.read(report).await?,
            None => None,
        };
        let report = view.as_ref().and_then(|view| Entry::even_if_expired(view.id.into(), view, device.now()));
        let mut findings =
            Findings { looked_at: watch.report.map(EntryId::from).into_iter().collect(), ..Findings::default() };
        let sought = match view.as_ref().zip(report.as_ref()) {
            Some((view, report))
                if row.is_some() || (stands_here(device, self.cards, view) && is_searched_for(report)) =>
            {
                Some(Sought::of_report(view, report, device.handle.claims().device))
            }
            _ => row.as_ref().map(Sought::of_row),
        };
        let is_imported = sought.as_ref().is_some_and(|sought| sought.is_imported);
        let is_open = sought.as_ref().is_some_and(|sought| sought.ending.is_none()) && !watch.is_stopped;
        let is_followed = sought.as_ref().is_some_and(|sought| sought.ending != Some(Ending::Expired));
        let is_reunited = is_followed && sought.as_ref().is_some_and(|sought| sought.ending.is_some());
        // A status that is put back keeps its first writer's stamp, so this goes by the update that wrote the value.
        let mut writers = view.iter().flat_map(|view| view.values("status")).filter_map(|status| status.by);
        let is_status_from_here = writers.all(|by| by.writer.device == device.handle.claims().device);
        let is_missing =
            !is_followed || self.follow_links(&watch, report.as_ref(), is_status_from_here, &mut findings).await?;
        if is_reunited {
            let is_news = |id: &EntryId| findings.known.get(id).is_some_and(|known| !known.is_outdated);
            findings.offered.retain(|id| is_news(id) && Some(id) != report.as_ref().map(|report| &report.id));
        }
        match sought.filter(|_| is_missing || is_reunited || row.is_some() || !findings.offered.is_empty()) {
            Some(sought) => self.cards.describe(self.id, sought),
            None => self.cards.remove(self.id),
        }
        let mut person = Person::default();
        if is_open && is_missing {
            person = report.as_ref().map_or_else(|| watch.person(), Entry::person);
            self.send_out(&watch, &person.names).await?;
            self.match_names(&person, &watch, report.as_ref(), urgency, &mut findings).await?;
        }
        let may_be_void = |it: &&Match| is_open && it.verdict.is_none() && it.entry.guest.is_some();
        for Match { entry, .. } in watch.shown().filter(may_be_void) {
            if !findings.has_read(entry)
                && device.read(entry.record).await?.is_some_and(|it| is_a_void_stay(&it, entry))
            {
                findings.void.insert(entry.clone());
            }
        }
        let entries = std::mem::take(&mut findings.looked_at).into_iter().collect();
        // A reunion gets a row, so that its undoing is a difference.
        if is_followed && (row.is_some() || !findings.offered.is_empty() || (is_reunited && !is_imported)) {
            self.keep(findings, watch, is_reunited).await?;
        }
        Ok(Interests { person, entries, is_imported })
    }

    /// Adds the findings to the row, which was `before` as the run began.
    async fn keep(&self, findings: Findings, before: Watch, is_reunited: bool) -> Outcome<()> {
        let mut after = before.clone();
        findings.add_to(&mut after, &before.matches, is_reunited);
        if after == before {
            return Ok(());
        }
        // An erasure may have come during the run, and what it hid must not be taken for news.
        let erased = Erased::read(self.device).await?;
        let keep = move |row: &mut Watch| {
            if !row.is_for_the_erased(&erased) {
                row.follow_erasures(&erased);
                findings.add_to(row, &before.matches, is_reunited);
            }
        };
        self.edit(keep).await.map(drop)
    }

    /// Offers whatever is linked to the report, or to a confirmed match, under any name. It returns false for an
    /// imported person who had been found by the time that they were imported.
    async fn follow_links(
        &self,
        watch: &Watch,
        report: Option<&Entry>,
        is_status_from_here: bool,
        findings: &mut Findings,
    ) -> Outcome<bool> {
        let mut graph = Graph::around(self.device, report.into_iter().cloned().collect(), self.device.now()).await?;
        let confirmed = watch.shown().filter(|found| found.verdict == Some(true));
        let confirmed: BTreeSet<_> = confirmed.map(|found| found.entry.clone()).collect();
        graph.look_up(self.device, confirmed.clone()).await?;
        let roots = report.map_or_else(|| confirmed.iter().collect(), |report| vec![&report.id]);
        let people = graph.people(roots.iter().copied());
        let here = self.device.handle.claims().device;
        let undone = people.iter().flat_map(|person| graph.undone(person));
        let undone = BTreeMap::from_iter(undone.map(|(own, other)| (&other.id, (own, other))));
        for id in watch.shown().map(|found| &found.entry).chain(undone.keys().copied()) {
            findings.looked_at.insert(id.clone());
            let Some(report) = report else {
                // With no report, the verdicts are this desk's own. Two that are now known to be two people need another look.
                findings.of(id).verdict =
                    (confirmed.contains(id) && undone.contains_key(id)).then_some(Verdict::Disputed);
                continue;
            };
            let (known, entry) = (findings.of(id), graph.get(id));
            let direct = match entry {
                Some(entry) => report.verdict_on(entry),
                // Links that only ever said "Not them" are not followed.
                None => report.links.get(id).filter(|link| link.says_different).map(|_| Verdict::Different),
            };
            known.verdict = direct.or(undone.get(id).map(|_| Verdict::Different));
            known.is_unjudged = known.verdict.is_none()
                && report.id != *id
                && !report.links.contains_key(id)
                && report.has_every_verdict;
            let links: Vec<_> = match undone.get(id) {
                Some((own, other)) => own.links_with(other).collect(),
                None => report.links.get(id).into_iter().collect(),
            };
            known.is_ruled_out_here = links.iter().flat_map(|link| &link.seen).all(|by| by.writer.device == here);
        }
        for (id, (_, entry)) in undone.iter().filter(|(_, (_, entry))| is_news(entry) && !entry.is_as_imported()) {
            let known = findings.of(id);
            if known.verdict == Some(Verdict::Different) && !known.is_ruled_out_here {
                findings.undone.insert(entry.id.clone());
                findings.offered.push(entry.id.clone());
            }
        }
        for person in &people {
            let is_reunited = report.is_some_and(|report| report.status() == "reunited");
            for entry in &person.entries {
                let known = findings.of(&entry.id);
                (known.is_linked, known.is_outdated) = (true, is_reunited && !person.is_latest(&entry.id));
            }
        }
        let is_rejected = |entry: &Entry| report.is_some_and(|it| it.verdict_on(entry) == Some(Verdict::Different));
        let history = report.map(|report| imported_history(report, &graph, self.device.now())).unwrap_or_default();
        let is_history = |entry: &Entry| history.contains(&entry.id);
        let is_contested = people.iter().any(|person| person.is_contested);
        // A reunion has its own notice, and staff know whom they have called missing at this desk.
        let is_no_news = |entry: &Entry| {
            let is_the_report = report.is_some_and(|report| report.id == entry.id);
            is_history(entry)
                || (is_the_report && entry.status() == "reunited")
                || (is_the_report && entry.status() == "missing" && is_status_from_here)
        };
        findings.whole = (!people.is_empty()).then(|| Whole::of(&people, is_no_news));
        let linked = roots.into_iter().flat_map(|id| graph.possibly(id)).collect::<BTreeSet<_>>();
        // A card has one copy of a guest's row: the one that staff have dealt with, or else the one that is listed.
        let is_dealt_with = |entry: &Entry| {
            report.is_some_and(|it| it.verdict_on(entry).is_some()) || watch.shown().any(|it| it.entry == entry.id)
        };
        let is_spare = |entry: &Entry| {
            let mut copies = entry.twin.copies.iter().filter_map(|copy| graph.shown(copy));
            (entry.twin.adds_nothing() || copies.any(|copy| copy.twin.is_redundant && is_dealt_with(copy)))
                && !is_dealt_with(entry)
        };
        for id in linked.iter().copied().chain(&confirmed) {
            findings.looked_at.insert(id.clone());
            let Some(entry) = graph.shown(id) else {
                findings.of(id).news = graph.get(id).map(|_| WITHDRAWN.into());
                continue;
            };
            findings.of(id).news = Some(news_of(entry, is_contested));
            findings.looked_at.extend(entry.links.keys().filter(|other| other.is_a_key()).cloned());
            // Another shelter's copy of a guest's row may arrive with news.
            findings.looked_at.extend(id.on_any_roster());
            // Staff have seen what they typed at this desk.
            let has_moved = entry.moved_on.iter().any(|desk| *desk != Some(here)) && !entry.is_as_imported();
            let is_new = !is_rejected(entry) && !is_history(entry) && !is_spare(entry);
            if linked.contains(id) && (is_news(entry) || has_moved) && is_new {
                findings.offer(entry);
            }
        }
        findings.offered.extend(people.iter().flat_map(|person| graph.absent(person)).cloned());
        let was_found = |entries: &[Entry]| entries.iter().all(|entry| is_history(entry) && !entry.says("missing"));
        Ok(!people.first().is_some_and(|person| was_found(person.latest())))
    }

    /// Offers the entries that are likely to be of this person.
    async fn match_names(
        &self,
        sought: &Person,
        watch: &Watch,
        report: Option<&Entry>,
        urgency: Urgency,
        findings: &mut Findings,
    ) -> Outcome<()> {
        let (device, now) = (self.device, self.device.now());
        let (ages, sex) = report.map_or((watch.ages(), &watch.sex), |report| (report.ages, &report.sex));
        let could_be = |entry: &Entry| match report.and_then(|report| report.verdict_on(entry)) {
            Some(verdict) => verdict != Verdict::Different,
            None => entry.could_be(ages, sex, YEARS_OUT_FOR_A_STRANGER),
        };
        // Links have been followed already. One that has come since then will bring another run.
        let followed = BTreeSet::from_iter(findings.known.keys().filter(|id| findings.has_read(id)).cloned());
        let is_linked = |entry: &Entry| {
            followed.contains(&entry.id)
                || report.is_some_and(|it| it.id == entry.id || it.verdict_on(entry) == Some(Verdict::Same))
        };
        let (mut fitting, mut other_reports, mut leads) = (Vec::new(), Vec::new(), Vec::new());
        let depth = if urgency == Urgency::Imported { Depth::Quick } else { Depth::Thorough };
        for Candidate { hit, entry, linkage } in candidates(device, sought, depth).await? {
            let id = EntryId::of_field(hit.record, &hit.field);
            findings.looked_at.insert(id.clone());
            if !linkage.is_likely {
                continue;
            }
            findings.of(&id).probability.get_or_insert(linkage.probability);
            match entry.filter(|it| !it.expired && could_be(it) && !is_linked(it)) {
                Some(entry) if is_news(&entry) => fitting.push(entry),
                Some(entry) => other_reports.push(entry),
                // Of a lead only the name is known, and the name fits.
                None => leads.extend(hit.summary.is_none().then_some(id)),
            }
        }
        // Somebody else's report of the person may have been answered under another of their names.
        let ids: Vec<_> = other_reports.iter().map(|entry| entry.id.clone()).collect();
        let graph = Graph::around(device, other_reports, now).await?;
        for entry in graph.people(&ids).into_iter().flat_map(|person| person.entries) {
            findings.looked_at.insert(entry.id.clone());
            fitting.extend((is_news(&entry) && could_be(&entry) && !is_linked(&entry)).then_some(entry));
        }
        without_hidden_notes(device, fitting).await?.iter().for_each(|entry| findings.offer(entry));
        findings.offered.extend(leads);
        Ok(())
    }

    /// Away from a shelter, puts each name to one once, for the news from before the search began.
    async fn send_out(&self, watch: &Watch, names: &[String]) -> Outcome<()> {
        let is_shelter = self.device.handle.claims().role == Role::Shelter;
        for name in names.iter().filter(|name| !is_shelter && !watch.asked_names.contains(*name)).cloned() {
            let found = self.device.search(&name, 1, true).await?;
            if found.sent_out || found.coverage.scope == Scope::AllArrived {
                self.edit(move |watch| _ = watch.asked_names.insert(name)).await?;
            }
        }
        Ok(())
    }

    /// Sends for the records of the matches, the latest first. As each arrives or is rejected, another takes its turn.
    /// Returns whether all have been sent for.
    pub(super) async fn send_for_matches(&self) -> Outcome<bool> {
        let (device, watch, mut steps) = (self.device, self.watch().await?, BTreeMap::new());
        for found in watch.iter().flat_map(Watch::awaited) {
            let record = found.entry.record;
            let is_whole = match found.record {
                Sending::NotAsked => matches!(device.fetch(record).await?, Ok(Reading::Whole(_))),
                _ => device.read(record).await?.is_some_and(|it| it.kind.is_some() && it.pending.is_empty()),
            };
            steps.insert(found.entry.clone(), if is_whole { Sending::Whole } else { Sending::Asked });
        }
        if steps.is_empty() {
            return Ok(true);
        }
        let note = move |watch: &mut Watch| {
            for found in &mut watch.matches {
                found.record = steps.get(&found.entry).copied().unwrap_or(found.record);
            }
        };
        let matches = self.edit(note).await?.unwrap_or_default().matches;
        Ok(matches.iter().all(|found| found.record != Sending::NotAsked || found.verdict == Some(false)))
    }
}
