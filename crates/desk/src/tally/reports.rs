//! How many of the people who have been reported missing are still missing, found or dead, in each camp.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{EntryId, Kind, MAX_LINKS_ASKED, RecordId, RecordView};

use super::guests_and_dead::Corrections;
use crate::device::Device;
use crate::entry::{Entry, Source};
use crate::exchange::Twins;
use crate::fields::says_where;
use crate::news::{Fate, Person};
use crate::people::Graph;
use crate::presence::PRESENCE_NOTES;
use crate::problem::Outcome;
use crate::seen::FUTURE_S;

/// How many have each `Fate`, in its order.
pub type Fates = [i64; 4];

#[derive(Default)]
pub struct Reports {
    /// Every report, with the camp and the fate that it counts towards. Of one person's reports only the first counts.
    counted: BTreeMap<RecordId, Option<(u32, Fate)>>,
    /// Each camp's position in `sums`.
    camps: BTreeMap<String, u32>,
    sums: Vec<Fates>,
    /// The entries that will expire, or stop being dated in the future, by when.
    due: BTreeSet<(i64, EntryId)>,
    /// The reports of which some links could not be followed.
    unsure: BTreeSet<RecordId>,
    /// The reports of whose person some place is still on its way.
    pending: BTreeSet<RecordId>,
    pub corrections: Corrections,
}

impl Reports {
    pub fn len(&self) -> usize {
        self.counted.len()
    }

    /// It counts from the next `count_around` that reaches it.
    pub fn add(&mut self, report: RecordId) {
        self.counted.entry(report).or_default();
    }

    pub fn by_camp(&self) -> BTreeMap<String, Fates> {
        let sums = self.camps.iter().map(|(camp, &at)| (camp.clone(), self.sums[at as usize]));
        sums.filter(|(_, fates)| *fates != Fates::default()).collect()
    }

    pub fn is_incomplete(&self) -> bool {
        !self.unsure.is_empty() || !self.pending.is_empty()
    }

    pub fn pending(&self) -> impl Iterator<Item = EntryId> {
        self.pending.iter().map(|&report| report.into())
    }

    pub fn take_due(&mut self, now: i64) -> impl Iterator<Item = EntryId> {
        std::iter::from_fn(move || {
            self.due.first().filter(|(at, _)| *at <= now)?;
            self.due.pop_first().map(|(_, entry)| entry)
        })
    }

    pub async fn count_listed(&mut self, device: &Device, reports: Vec<RecordView>) -> Outcome<()> {
        let (now, ids, mut entries) = (device.now(), Vec::from_iter(reports.iter().map(|it| it.id)), Vec::new());
        for summary in reports {
            entries.extend(Entry::new(summary.id.into(), &device.filled_in(summary, says_where).await?, now));
        }
        let graph = Graph::around(device, entries, now).await?;
        let (ids, mut counted) = (BTreeSet::from_iter(ids.into_iter().map(EntryId::from)), BTreeSet::new());
        for circle in graph.circles(&ids) {
            let reports = circle.iter().copied().filter(|&it| ids.contains(it) && counted.insert(it));
            self.count(reports.collect(), &circle, &graph);
        }
        Ok(())
    }

    /// Counts those of the listed sightings or guests who can need a correction: the dead, and guests who have links or
    /// are listed together with a twin.
    pub async fn count_unreported(&mut self, device: &Device, records: &[RecordView]) -> Outcome<()> {
        let (mut wanted, mut guests) = (BTreeSet::new(), Vec::new());
        for view in records {
            let is_sighting = view.kind == Some(Kind::Sighting);
            let own = Vec::from_iter(view.guests_ever().into_iter().chain(is_sighting.then(|| view.id.into())));
            let has_notes = |id: &EntryId| {
                let is_there = |field: String| view.fields.contains_key(&field) || view.pending.contains(&field);
                PRESENCE_NOTES.into_iter().any(|note| is_there(id.mark(note)))
            };
            let may_be_dead = |id: &&EntryId| {
                (is_sighting || has_notes(id))
                    && Entry::new((*id).clone(), view, device.now())
                        .is_some_and(|it| it.says("dead") || it.may_have_bad_news)
            };
            wanted.extend(own.iter().filter(may_be_dead).cloned());
            guests.extend(own.into_iter().filter(|id| id.guest.is_some()));
        }
        let twins = Twins::of_guests_on(device, guests.iter().map(|guest| guest.record).collect()).await?;
        let is_listed = |guest: &&EntryId| twins.get(guest).is_some_and(|twin| !twin.is_redundant);
        wanted.extend(
            guests.iter().filter(is_listed).filter(|it| twins[it].copies.iter().any(|it| is_listed(&it))).cloned(),
        );
        for batch in guests.chunks(MAX_LINKS_ASKED) {
            let links = device.links(batch.to_vec()).await?;
            wanted.extend(links.pairs.into_iter().map(|(guest, _)| guest));
            wanted.extend(batch.iter().filter(|_| links.cut_short).cloned());
        }
        self.count_starting_at(device, wanted).await.map(drop)
    }

    /// Counts again every person whom a change to these entries can affect. Returns the entries for which that has now
    /// been done, which may be many more.
    pub async fn count_around(&mut self, device: &Device, changed: Vec<EntryId>) -> Outcome<Vec<EntryId>> {
        if changed.is_empty() {
            return Ok(Vec::new());
        }
        let pairs = device.links(changed.clone()).await?.pairs;
        self.count_starting_at(device, changed.into_iter().chain(pairs.into_iter().map(|(_, other)| other)).collect())
            .await
    }

    async fn count_starting_at(&mut self, device: &Device, starts: BTreeSet<EntryId>) -> Outcome<Vec<EntryId>> {
        let now = device.now();
        let (mut graph, mut counted) = (Graph::new(now), BTreeSet::new());
        graph.look_up(device, starts.clone()).await?;
        for circle in graph.circles(&starts) {
            circle.iter().for_each(|entry| self.corrections.forget(entry));
            let people = graph.people(circle.iter().copied());
            let corrected = people.iter().filter(|person| self.corrections.count(person)).count();
            if corrected > 0 || circle.len() > 1 {
                self.note_due(&circle, &graph, now);
            }
            let reports = circle.iter().filter(|it| it.guest.is_none() && self.counted.contains_key(&it.record));
            self.count(reports.copied().collect(), &circle, &graph);
            counted.extend(circle);
        }
        let is_done = |id: &&&EntryId| graph.known(id).is_some() && graph.tied_to(id).all(|it| counted.contains(it));
        Ok(counted.iter().filter(is_done).filter(|_| !graph.cut_short).map(|&id| id.clone()).collect())
    }

    fn note_due(&mut self, linked: &BTreeSet<&EntryId>, graph: &Graph, now: i64) {
        for entry in linked.iter().filter_map(|id| graph.get(id)) {
            // A date matters only against another entry's.
            let times = entry.expires.into_iter().chain((linked.len() > 1).then(|| entry.at.saturating_sub(FUTURE_S)));
            self.due.extend(times.filter(|&at| at > now).map(|at| (at, entry.id.clone())));
        }
    }

    /// Counts some of the reports in one circle.
    fn count(&mut self, reports: Vec<&EntryId>, circle: &BTreeSet<&EntryId>, graph: &Graph) {
        if reports.is_empty() {
            return;
        }
        let linked = circle.iter().copied().filter(|id| !graph.is_erased(id)).collect();
        self.note_due(&linked, graph, graph.now());
        let is_pending = linked.iter().filter_map(|id| graph.get(id)).any(|entry| entry.awaits_place);
        let mut news = BTreeMap::from_iter(graph.people(reports.iter().copied()).iter().filter_map(latest_news));
        for id in reports {
            _ = if graph.cut_short { self.unsure.insert(id.record) } else { self.unsure.remove(&id.record) };
            _ = if is_pending { self.pending.insert(id.record) } else { self.pending.remove(&id.record) };
            self.set(id.record, news.remove(id));
        }
    }

    fn set(&mut self, report: RecordId, news: Option<(String, Fate)>) {
        let new = news.map(|(camp, fate)| {
            let at = *self.camps.entry(camp).or_insert(self.sums.len() as u32);
            self.sums.resize(self.camps.len(), Fates::default());
            (at, fate)
        });
        for (counted, change) in [(self.counted.insert(report, new).flatten(), -1), (new, 1)] {
            if let Some((camp, fate)) = counted {
                self.sums[camp as usize][fate as usize] += change;
            }
        }
    }
}

/// A file gives a person with no status for somebody who was only seen, and whom nobody has reported.
pub fn is_a_report(entry: &Entry) -> bool {
    entry.source == Source::Report && !(entry.is_as_imported() && entry.status() == "unknown")
}

/// The first of a person's reports, with the camp and the fate that it counts towards.
fn latest_news(person: &Person) -> Option<(EntryId, (String, Fate))> {
    let first = person.entries.iter().filter(|it| is_a_report(it)).map(|entry| &entry.id).min()?;
    Some((first.clone(), (person.latest()[0].place.key().0, person.fate()?)))
}
