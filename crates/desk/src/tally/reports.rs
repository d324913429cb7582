//! How many of the people who have been reported missing are still missing, found or dead, in each camp.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{EntryId, RecordId, RecordView};

use crate::device::Device;
use crate::entry::{Entry, Source};
use crate::fields::says_where;
use crate::news::Fate;
use crate::people::Graph;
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
        ids.into_iter().for_each(|report| self.count(report, &graph, now));
        Ok(())
    }

    /// Counts again every report that a change to these entries can affect.
    pub async fn count_around(&mut self, device: &Device, changed: Vec<EntryId>) -> Outcome<()> {
        if changed.is_empty() {
            return Ok(());
        }
        let (now, links) = (device.now(), device.links(changed.clone()).await?);
        let is_report = |entry: &EntryId| entry.guest.is_none() && self.counted.contains_key(&entry.record);
        let mut starts = BTreeSet::from_iter(changed.into_iter().filter(|it| links.cut_short || is_report(it)));
        starts.extend(links.pairs.into_iter().flat_map(|(one, other)| [one, other]));
        let (mut graph, mut reached) = (Graph::new(now), BTreeSet::new());
        graph.look_up(device, starts.clone()).await?;
        for start in &starts {
            if !reached.contains(start) {
                reached.extend(graph.possibly(start));
            }
        }
        reached.retain(|entry| is_report(entry));
        reached.into_iter().for_each(|report| self.count(report.record, &graph, now));
        Ok(())
    }

    fn count(&mut self, report: RecordId, graph: &Graph, now: i64) {
        let id = EntryId::from(report);
        let linked = graph.possibly(&id);
        for entry in linked.iter().filter_map(|id| graph.get(id)) {
            // A date matters only against another entry's.
            let times = entry.expires.into_iter().chain((linked.len() > 1).then(|| entry.at.saturating_sub(FUTURE_S)));
            self.due.extend(times.filter(|&at| at > now).map(|at| (at, entry.id.clone())));
        }
        _ = if graph.cut_short { self.unsure.insert(report) } else { self.unsure.remove(&report) };
        let is_pending = linked.iter().filter_map(|id| graph.get(id)).any(|entry| entry.awaits_place);
        _ = if is_pending { self.pending.insert(report) } else { self.pending.remove(&report) };
        let new = latest_news(&id, graph).map(|(camp, fate)| {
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

/// The camp and the fate of a report's person, unless an earlier report is theirs too.
fn latest_news(report: &EntryId, graph: &Graph) -> Option<(String, Fate)> {
    let person = graph.person(report)?;
    // A file gives a person with no status for somebody who was only seen, and whom nobody has reported.
    let is_a_report = |it: &&Entry| it.source == Source::Report && !(it.is_as_imported() && it.status() == "unknown");
    if person.entries.iter().filter(is_a_report).map(|entry| &entry.id).min() != Some(report) {
        return None;
    }
    Some((person.latest()[0].place.key().0, person.fate()?))
}
