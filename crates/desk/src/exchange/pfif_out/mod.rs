//! Each report becomes a PFIF person, with a note for every entry that the desk takes to be the same person. Somebody
//! who has no report is a person under the id of their first sighting.
//!
//! A reader of PFIF goes by the dates of notes, so the latest news is dated last, and accounts whose order is not known
//! share a date. An id is made of an entry and the person that it is filed under, and never changes. What a verdict
//! has undone is withdrawn under the id that it had, since it may have been exported before. So is anybody who has
//! expired, is withheld or is erased, by a placeholder that has only their id.

mod case;
mod dossier;
mod versions;

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Kind, RecordId, RecordView};

use self::case::{Case, ErasureActs, Views, read_into};
use self::dossier::Dossier;
use super::download::{Download, Omission};
use super::feed::{Feed, Run, Sources};
use super::pfif::{Element, FOOT, HEAD};
use crate::device::{Device, Gaps};
use crate::entry::{Entry, Source};
use crate::people::Graph;
use crate::privacy::Screen;
use crate::problem::{Outcome, Problem};
use crate::protected_names::Consulted;
use crate::screened::Screened;
use crate::unread::Wait;

/// A placeholder's expiry, which is in the past by any clock. The second before it is for those who have been merged.
pub(super) const LONG_AGO: i64 = 1;
/// A follower that stops reading for this long is cut off, since the others wait for their turn.
const FOLLOWERS_PATIENCE: std::time::Duration = std::time::Duration::from_secs(60);
/// How many whole records, with their photos, a shelter holds at a time, and any other device.
const RECORDS_A_PAGE: (usize, usize) = (250, 25);

/// With a `run` of the feed, it gives only the people who have changed since the follower's date.
pub async fn export(device: &Device, download: &mut Download, run: Option<Run>) -> Outcome<()> {
    let mut feed = match run {
        Some(run) => Some(Feed::begin(device, run).await?),
        None => None,
    };
    let (screen, erasures) = (Screen::open(device).await?.passing_on(Wait::Prose), device.erasures().await?);
    let (now, due) = match &mut feed {
        Some(feed) => (feed.now(), feed.plan(device, &screen, &erasures).await?),
        None => (device.now(), None),
    };
    download.begin_with(HEAD.into());
    let screen = screen.noting_what_it_consults();
    let (erasures, (met, written, withdrawn)) = (ErasureActs::of(&erasures), Default::default());
    let device = &device.unscreened();
    let mut export = Export { device, download, screen, erasures, now, feed, met, written, withdrawn };
    let gaps = match due {
        Some(records) => {
            export.records(records).await?;
            vec![device.gaps().await?]
        }
        None => export.everybody().await?,
    };
    export.download.built = export.met.len() as u64;
    if let Some(feed) = export.feed {
        feed.finish(download).await?;
    }
    download.end(&gaps, |lack| format!("  <!-- {} -->\n", lack.replace("--", "- -")), FOOT).await
}

struct Export<'a> {
    /// Erased entries count in working out people, and get placeholders.
    device: &'a Device,
    download: &'a mut Download,
    screen: Screen,
    erasures: ErasureActs,
    now: i64,
    feed: Option<Feed>,
    /// Links can change while this runs, so it keeps track of the records that it has dealt with, of those that it has
    /// written, and of the ids that it has withdrawn.
    met: BTreeSet<RecordId>,
    written: BTreeSet<RecordId>,
    withdrawn: BTreeSet<String>,
}

impl Export<'_> {
    fn page_size(&self) -> usize {
        if self.device.is_shelter() { RECORDS_A_PAGE.0 } else { RECORDS_A_PAGE.1 }
    }

    async fn everybody(&mut self) -> Outcome<Vec<Gaps>> {
        let (mut gaps, mut page) = (Vec::new(), Vec::new());
        for kind in [Kind::Person, Kind::Sighting] {
            let mut records = self.device.every(kind);
            while let Some(summary) = records.next().await? {
                page.extend((!self.met.contains(&summary.id)).then_some(summary));
                if page.len() == self.page_size() {
                    self.page(self.device.all_filled_in(std::mem::take(&mut page)).await?).await?;
                }
            }
            gaps.push(records.gaps);
        }
        self.page(self.device.all_filled_in(page).await?).await?;
        // A list may lack an erased entry, but an earlier export may have had it.
        self.records(self.erasures.hidden.iter().map(|id| id.record).collect()).await?;
        Ok(gaps)
    }

    async fn records(&mut self, records: Vec<RecordId>) -> Outcome<()> {
        for batch in records.chunks(self.page_size()) {
            let unmet = Vec::from_iter(batch.iter().copied().filter(|record| !self.met.contains(record)));
            self.page(self.device.read_all(&unmet).await?.into_iter().flatten().collect()).await?;
        }
        Ok(())
    }

    /// Writes the cases of these whole records.
    async fn page(&mut self, views: Vec<RecordView>) -> Outcome<()> {
        let entry = |view: &RecordView| Entry::even_if_expired(view.id.into(), view, self.now);
        let entries = Vec::from_iter(views.iter().filter_map(entry));
        let ids = Vec::from_iter(entries.iter().map(|entry| entry.id.clone()));
        if ids.is_empty() {
            return Ok(());
        }
        // Exports take turns here, so that the one which has read later marks gives the later version.
        let turn = self.device.versions_turn.lock().await;
        let mut graph = Graph::around(self.device, entries, self.now).await?;
        graph.follow_every_link(self.device).await?;
        if graph.cut_short {
            self.feed.iter_mut().for_each(Feed::give_up);
        }
        // The marks are read after the entries, so they are at least as new.
        self.screen.refresh(self.device).await?;
        self.feed.iter_mut().for_each(|feed| feed.follow(&self.screen));
        let mut views = BTreeMap::from_iter(views.into_iter().map(|view| (view.id, view)));
        let (mut cases, mut read) = (Vec::new(), BTreeSet::new());
        for id in ids {
            if !read.contains(&id) {
                let case =
                    Case::read(self.device, &mut graph, &mut self.screen, &self.erasures, &mut views, &id).await?;
                read.extend(case.entries.iter().map(|entry| entry.id.clone()));
                cases.push((id.record, case, self.screen.names.take_consulted()));
            }
        }
        versions::raise(self.device, &mut Vec::from_iter(cases.iter_mut().map(|it| &mut it.1)), &views).await?;
        drop(turn);
        for (record, case, consulted) in cases {
            self.case(&mut graph, &views, &case).await?;
            self.note_sources(&mut graph, &mut views, (record, &case), consulted).await?;
        }
        Ok(())
    }

    /// Writes each of a case's people, or their placeholders.
    async fn case(&mut self, graph: &mut Graph, views: &Views, case: &Case) -> Outcome<()> {
        let is_due = |it: &&Entry| if it.is_erased { self.erasures.hidden.contains(&it.id) } else { !it.lacks_create };
        let mut due = Vec::from_iter(case.entries.iter().filter(|it| it.id.guest.is_none()).filter(is_due));
        due.retain(|entry| self.met.insert(entry.id.record));
        due.sort_by_key(|entry| (entry.is_erased, entry.source != Source::Report));
        self.feed.iter_mut().for_each(|feed| due.iter().for_each(|entry| feed.reopen(entry.id.record)));
        let ids = due.iter().filter(|entry| !entry.is_erased).map(|entry| entry.id.clone()).collect();
        let public = self.screen.let_out_as_read(self.device, graph, ids).await?;

        let mut counted = BTreeSet::new();
        for entry in due {
            let (record, mut elements, mut names) = (entry.id.record, Vec::new(), BTreeSet::new());
            if self.written.contains(&record) {
                continue;
            }
            let (mut omissions, is_waiting) = (Vec::new(), self.screen.is_waiting(&entry.id));
            let mut person = (!counted.contains(&entry.id)).then(|| graph.person(&entry.id)).flatten();
            if let Some(person) = person.take_if(|_| public.contains(&entry.id)) {
                let records = Vec::from_iter(person.entries.iter().map(|it| it.id.record));
                // A person comes whole. One who has gained an entry during this run comes at the next.
                let is_whole =
                    person.entries.iter().all(|it| it.id.guest.is_some() || !self.written.contains(&it.id.record));
                names.extend(person.entries.iter().flat_map(|entry| entry.names.clone()));
                if self.feed.is_none() || is_whole {
                    elements = Dossier::of_person(case, graph, views, person).elements(&self.written, &mut omissions);
                }
                self.written.extend(records);
            } else {
                let omission = if is_waiting { Omission::Waiting } else { Omission::Withheld };
                omissions.extend(person.is_some().then_some((record, omission)));
                counted.extend(person.into_iter().flat_map(|it| it.entries).map(|entry| entry.id));
                // Nobody has said yet that one who waits should be withdrawn.
                if !is_waiting && may_have_gone_out_as_a_person(graph, entry, &views[&record]) {
                    let placeholder = Dossier::placeholder(case, views, entry, &mut omissions);
                    elements.extend(placeholder.filter(|it| self.withdrawn.insert(it.get("person_record_id").into())));
                }
            }
            for (lacking, omission) in omissions {
                match &mut self.feed {
                    // A roster is in many cases, so it is counted under the person's record.
                    Some(feed) if views[&lacking].guests_ever().is_empty() => feed.omit(lacking, omission),
                    Some(feed) => feed.omit(record, omission),
                    None => self.download.omit(lacking, omission),
                }
            }
            let elements = self.screen.redact(self.device, graph, elements, &Vec::from_iter(names)).await?;
            self.send(record, elements).await?;
        }
        Ok(())
    }

    async fn note_sources(
        &mut self,
        graph: &mut Graph,
        views: &mut Views,
        (record, case): (RecordId, &Case),
        mut consulted: Consulted,
    ) -> Outcome<()> {
        let Some(feed) = &mut self.feed else { return Ok(()) };
        let Consulted { names, entries } = self.screen.names.take_consulted();
        consulted.names.extend(names);
        consulted.entries.extend(entries);
        graph.look_up(self.device, consulted.entries.clone()).await?;
        let own = BTreeSet::from_iter(case.entries.iter().map(|entry| entry.id.clone()));
        let linked =
            own.iter().flat_map(|id| graph.tied_to(id)).chain(graph.circles(&consulted.entries).into_iter().flatten());
        let others = BTreeSet::from_iter(linked.filter(|id| !own.contains(id)).cloned());
        read_into(views, self.device, others.iter().filter(|id| graph.known(id).is_some())).await?;
        feed.note_sources(
            self.device,
            record,
            Sources { graph, views, own: &own, others: &others, names: consulted.names },
        );
        if case.revised > self.now {
            feed.build_again(record);
        }
        Ok(())
    }

    /// Writes one person's elements, unless the follower has them already.
    async fn send(&mut self, record: RecordId, mut elements: Screened<Vec<Element>>) -> Outcome<()> {
        if let Some(feed) = self.feed.as_mut().filter(|_| !elements.is_empty()) {
            elements = elements.map(|elements| feed.date(record, elements));
        }
        if elements.is_empty() {
            return Ok(());
        }
        let sent = self.download.write(elements.map(|all| all.into_iter().map(Element::into_xml).collect()));
        match self.feed {
            Some(_) => tokio::time::timeout(FOLLOWERS_PATIENCE, sent).await.map_err(|_| Problem::no_answer())?,
            None => sent.await,
        }
    }
}

/// An import that is not shown gives way to another of the same id that is.
fn gives_way(graph: &Graph, entry: &Entry) -> bool {
    let mut others = graph.neighbours(&entry.id).filter_map(|id| graph.shown(id));
    graph.shown(&entry.id).is_none() && others.any(|it| it.is_twin_of(entry) || entry.is_copy_of(it))
}

/// Whether an entry that is left out needs a placeholder. Only a note that was imported with its person, and that nobody
/// has judged, is sure never to have gone out as a person. An erasure may have destroyed the verdicts.
fn may_have_gone_out_as_a_person(graph: &Graph, entry: &Entry, view: &RecordView) -> bool {
    // A verdict of "same" may have replaced a "not them", under which the answer went out as a person.
    let is_only_a_note =
        entry.about.is_some() && entry.links.values().all(|link| !link.says_different && !link.says_same);
    let is_sure = is_only_a_note && entry.is_from_pfif() && !view.may_precede_its_subject && !entry.is_erased;
    (entry.source == Source::Report || !is_sure) && !gives_way(graph, entry)
}
