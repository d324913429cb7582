//! The PFIF feed, which gives a follower the people who have changed since its date.
//!
//! `entry_dates` decides who has changed, by comparing hashes of what has been built. This file decides whom a run
//! builds: everybody at first, and afterwards the cases that `dependencies` cannot rule out, and those that the follower
//! has yet to get. Building somebody needlessly costs only time. See journal/pfif-feed-follows-changes.md.

mod dependencies;
mod entry_dates;

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{EntryId, Erasure, MAX_LINKS_ASKED, RecordId, RecordView};

use self::dependencies::{Cause, Circumstances, Dependencies};
pub(crate) use self::entry_dates::{EntryDates, Run};
use super::Twins;
use super::download::{Download, Omission};
use super::pfif::Element;
use super::sheets::is_keyless;
use crate::device::Device;
use crate::entry::Entry;
use crate::imported::Version;
use crate::people::Graph;
use crate::privacy::Screen;
use crate::problem::Outcome;

/// So many changes are traced together.
const CHANGES_A_STEP: usize = 250;

pub(super) struct Feed {
    run: Run,
    /// That of the screen's names, when they were last noted.
    generation: u64,
    /// The latest that the time may have been when the run began.
    latest: i64,
}

impl Feed {
    /// Call it before reading anything else for the run, so that whatever changes afterwards is left for the next.
    pub async fn begin(device: &Device, mut run: Run) -> Outcome<Self> {
        let (status, devices) = (device.status().await?, device.handle.enrolled().await?);
        let membership_revision = status.membership_revision - status.erasure_revision;
        let (touched, now, latest) = (device.handle.take_touched(), device.now(), device.handle.time().latest);
        run.dependencies().note_circumstances(Circumstances { touched, membership_revision, devices, now, latest });
        Ok(Self { run, generation: 0, latest })
    }

    pub fn now(&mut self) -> i64 {
        self.run.dependencies().now()
    }

    /// The records whose cases must be built. Nothing if everybody must.
    pub async fn plan(
        &mut self,
        device: &Device,
        screen: &Screen,
        erasures: &[Erasure],
    ) -> Outcome<Option<Vec<RecordId>>> {
        let (is_narrow, wanted) = (device.gaps().await?.is_narrow, self.run.wanted());
        self.generation = screen.names.generation();
        let dependencies = self.run.dependencies();
        dependencies.note_erasures(erasures);
        dependencies.note_protections(screen.names.protections());
        dependencies.begin(is_narrow);
        while wanted.is_some() && dependencies.is_complete() && !dependencies.changed.is_empty() {
            let batch = Vec::from_iter(dependencies.changed.iter().take(CHANGES_A_STEP).copied());
            trace(device, &batch, screen.names.listed(), dependencies).await?;
            batch.iter().for_each(|record| _ = dependencies.changed.remove(record));
        }
        let Some(wanted) = wanted.filter(|_| dependencies.is_complete()) else {
            dependencies.start_over();
            self.run.cover_everybody();
            return Ok(None);
        };
        Ok(Some(
            BTreeSet::from_iter(wanted.into_iter().chain(dependencies.stale.iter().copied())).into_iter().collect(),
        ))
    }

    /// Call it after each time that the screen has read the marks again.
    pub fn follow(&mut self, screen: &Screen) {
        if std::mem::replace(&mut self.generation, screen.names.generation()) != self.generation {
            self.run.dependencies().note_protections(screen.names.protections());
        }
    }

    /// Has the next run build everybody, whose fuller pages may follow more links.
    pub fn give_up(&mut self) {
        self.run.dependencies().give_up();
    }

    /// Call it for each report and sighting of a case, before dating any of them.
    pub fn reopen(&mut self, record: RecordId) {
        self.run.reopen(record);
    }

    pub fn date(&mut self, record: RecordId, elements: Vec<Element>) -> Vec<Element> {
        self.run.date(record, elements)
    }

    pub fn omit(&mut self, record: RecordId, omission: Omission) {
        self.run.omit(record, omission);
    }

    /// Notes what a case has been built from. `sources` are its own entries, those that they are linked to, and the
    /// circles of the protected entries that its screening has met. `views` has the records of those that the graph has.
    pub fn note_sources(&mut self, device: &Device, case: RecordId, sources: Sources) {
        let Sources { graph, views, own, others, names } = sources;
        let latest = self.latest.max(device.handle.time().latest);
        let (now, dependencies) = (graph.now(), self.run.dependencies());
        let mut causes = BTreeSet::from_iter(names.into_iter().map(Cause::Name));
        causes.extend(own.iter().filter(|id| id.guest.is_some()).chain(others).map(|id| Cause::Record(id.record)));
        let entries = Vec::from_iter(own.iter().chain(others).filter_map(|id| graph.known(id)));
        for entry in &entries {
            let times = entry.expires.into_iter().chain(entry.next_birthday(now));
            causes.extend(times.map(|at| if at <= latest { Cause::NEXT_RUN } else { Cause::Time(at) }));
            causes.extend(is_dated_ahead(entry, now).then_some(Cause::NEXT_RUN));
        }
        for view in BTreeSet::from_iter(entries.iter().map(|entry| entry.id.record)).iter().map(|id| &views[id]) {
            // An export gives no date in the future, and no change says when a roster gains a keyless twin.
            let is_unsettled = view.age.at.max(Version::of(view).time().unwrap_or_default()) > now || is_keyless(view);
            causes.extend(is_unsettled.then_some(Cause::NEXT_RUN));
            let awaited = view.pending_values.values().flat_map(|it| &it.awaited).map(|it| it.by);
            causes.extend(awaited.filter(|&by| by != view.id).map(Cause::Record));
            let writers = view.fields.values().flatten().filter_map(|value| value.by).chain([view.id]);
            causes.extend(writers.map(|by| by.writer.device).filter(|&it| !dependencies.knows(it)).map(Cause::Writer));
        }
        causes.into_iter().for_each(|cause| dependencies.add(cause, case));
    }

    /// For a case that has a date in the future which is in none of its records.
    pub fn build_again(&mut self, case: RecordId) {
        self.run.dependencies().add(Cause::NEXT_RUN, case);
    }

    /// Tells the download what the whole export leaves out, as if everybody had been built.
    pub async fn finish(mut self, download: &mut Download) -> Outcome<()> {
        self.run.commit();
        self.run.dependencies().finish();
        self.run.omissions().for_each(|(record, omission)| download.omit(record, omission));
        self.run.save().await
    }
}

pub(super) struct Sources<'a> {
    pub graph: &'a Graph,
    pub views: &'a BTreeMap<RecordId, RecordView>,
    pub own: &'a BTreeSet<EntryId>,
    pub others: &'a BTreeSet<EntryId>,
    pub names: BTreeSet<std::sync::Arc<str>>,
}

fn is_dated_ahead(entry: &Entry, now: i64) -> bool {
    let spans = entry.timings.iter().map(|timing| timing.span().from);
    spans.chain(entry.last_listed).chain([entry.at]).any(|at| at > now)
}

/// Makes stale the cases that these records are in, and those that were built from any of their records.
async fn trace(
    device: &Device,
    changed: &[RecordId],
    listed: &BTreeSet<EntryId>,
    dependencies: &mut Dependencies,
) -> Outcome<()> {
    let (device, mut graph) = (&device.unscreened(), Graph::new(dependencies.now()));
    let (mut entries, mut guests) = (Vec::new(), BTreeSet::new());
    for (&record, view) in changed.iter().zip(device.read_all(changed).await?) {
        dependencies.fire(Cause::Record(record));
        let Some(view) = view else { continue };
        entries.extend(Entry::even_if_expired(record.into(), &view, graph.now()));
        let own = Vec::from_iter(view.guests_ever());
        for batch in own.chunks(MAX_LINKS_ASKED) {
            let links = device.links(batch.to_vec()).await?;
            guests.extend(links.pairs.into_iter().map(|(guest, _)| guest));
            guests.extend(batch.iter().filter(|_| links.cut_short).cloned());
        }
        if !own.is_empty() {
            // It may have become a twin of a roster that some case was built from.
            let mut twins = Twins::allow_for(device, view).await?.1.guests;
            twins.extend(Twins::of_guests_on(device, [record].into()).await?);
            twins.keys().for_each(|twin| dependencies.fire(Cause::Record(twin.record)));
        }
    }
    graph.add(device, entries).await?;
    graph.look_up(device, guests).await?;
    graph.follow_every_link(device).await?;
    if graph.cut_short {
        dependencies.give_up();
    }
    for id in graph.all_known().map(|entry| &entry.id) {
        dependencies.stale.extend(id.guest.is_none().then_some(id.record));
        if id.guest.is_none() || listed.contains(id) || graph.tied_to(id).any(|other| other.guest.is_some()) {
            dependencies.fire(Cause::Record(id.record));
        }
    }
    Ok(())
}
