//! Running totals of people and stock for each camp.
//!
//! The first request starts a task, which counts every record once and then follows the feed of changes. So a later
//! request reads only what has changed. A large shelter stores its sums, to show while it counts after a start. See journal/sorted-lists.md.

mod guests_and_dead;
mod holdings;
mod reports;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use floodline_api::{EntryId, Kind, RecordId};
use floodline_node::{Changes, Unavailable};
use serde::{Deserialize, Serialize};
use tokio::sync::broadcast::error::{RecvError, TryRecvError};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use self::holdings::Holdings;
pub use self::holdings::Stock;
pub use self::reports::Fates;
use self::reports::Reports;
use crate::device::Device;
use crate::problem::Outcome;
use crate::rows::Rows;

/// So many changed entries are counted again in one step, which then takes about 10 ms.
const CHANGES_A_STEP: usize = 100;
/// With more changed entries waiting than this, which is about 30 MB of them, every record is counted again instead.
const MAX_CHANGED: usize = 400_000;
/// A page waits until so many records have been counted, which takes under a second.
const RECORDS_WAITED_FOR: usize = 10_000;
/// Beyond that it waits only for so many steps.
const STEPS_WAITED_FOR: usize = 3;
/// Nothing tells when a writer's certificate arrives after its records. So a request has every record counted again, in
/// the background, if the last count ended this long ago, and this many times as long ago as it took.
const RECOUNT_AFTER: (Duration, u32) = (Duration::from_secs(600), 20);
const ROW: &str = "totals-as-last-counted";
/// They can take a megabyte, so the sums are stored no more often than this.
const STORE_EVERY: Duration = Duration::from_secs(600);

/// Camps are named as `Place::key` does.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sums {
    pub fates: BTreeMap<String, Fates>,
    pub guests: BTreeMap<Arc<str>, i64>,
    /// One for each item in each camp, in the order of their first records.
    pub stock: Vec<(Arc<str>, Stock)>,
    /// Parts of some records have not arrived.
    pub is_incomplete: bool,
    /// Some records or changes have yet to be counted.
    pub is_counting: bool,
    /// They are from before the start, and were right at this time.
    pub stored_at: Option<i64>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Wait {
    Briefly,
    UntilCounted,
}

struct Asker {
    wait: Wait,
    steps: usize,
    answer: oneshot::Sender<Outcome<Sums>>,
}

/// The way to the task, once it runs.
#[derive(Default)]
pub struct Tally(OnceLock<mpsc::UnboundedSender<Asker>>);

pub async fn sums(tally: &Tally, device: &Device, wait: Wait) -> Outcome<Sums> {
    let askers = tally.0.get_or_init(|| {
        let (askers, asked) = mpsc::unbounded_channel();
        device.handle.spawn_vital(count(device.new_session(), asked));
        askers
    });
    let (answer, answered) = oneshot::channel();
    _ = askers.send(Asker { wait, steps: 0, answer });
    answered.await.map_err(|_| Unavailable::Stopped)?
}

/// Runs until the device stops.
async fn count(device: Device, mut asked: mpsc::UnboundedReceiver<Asker>) {
    let (mut feed, mut askers) = (device.handle.follow_changes(), Vec::new());
    // There is none after a failure, until somebody asks again.
    let mut running: Option<Counter> = None;
    let mut stored: Option<Sums> = device.rows(|rows| Ok(rows.get(ROW))).await.ok().flatten();
    let mut stores_at = Instant::now();
    loop {
        let has_work = running.as_ref().is_some_and(|it| it.sweep.is_some() || it.is_behind());
        tokio::select! {
            biased;
            () = device.handle.stopped() => return,
            Some(asker) = asked.recv() => {
                askers.push(asker);
                running.get_or_insert_default();
            }
            received = feed.recv() => match received {
                Err(RecvError::Closed) => return,
                received => running.iter_mut().for_each(|counter| counter.take(received.as_ref().ok())),
            },
            () = tokio::task::yield_now(), if has_work => {}
        }
        let Some(counter) = &mut running else { continue };
        askers.extend(std::iter::from_fn(|| asked.try_recv().ok()));
        loop {
            match feed.try_recv() {
                Err(TryRecvError::Empty | TryRecvError::Closed) => break,
                received => counter.take(received.as_ref().ok()),
            }
        }
        let is_asked = askers.iter().any(|asker| asker.steps == 0);
        if let Err(problem) = counter.step(&device.new_session(), is_asked).await {
            askers.drain(..).for_each(|asker| _ = asker.answer.send(Err(problem.clone())));
            running = None;
            continue;
        }
        stored.take_if(|_| counter.recount_at.is_some());
        let is_large = counter.reports.len() + counter.holdings.len() > RECORDS_WAITED_FOR;
        let is_due = |asker: &mut Asker| {
            asker.steps += 1;
            let has_waited = stored.is_some() || (is_large && asker.steps >= STEPS_WAITED_FOR);
            !counter.is_behind() || (asker.wait == Wait::Briefly && has_waited)
        };
        let mut sums = None;
        for asker in askers.extract_if(.., is_due) {
            let sums = sums.get_or_insert_with(|| stored.clone().unwrap_or_else(|| counter.sums()));
            _ = asker.answer.send(Ok(sums.clone()));
        }
        if is_large && !counter.is_behind() && stores_at <= Instant::now() {
            stores_at = Instant::now() + STORE_EVERY;
            // A failure costs only these sums after the next start.
            let _ = store(&device, Sums { stored_at: Some(device.now()), is_counting: true, ..counter.sums() }).await;
        }
    }
}

async fn store(device: &Device, sums: Sums) -> Outcome<()> {
    let put = move |rows: &mut Rows| {
        rows.put(ROW, &sums)?;
        if !rows.0.has_room_to_spare() {
            rows.delete(ROW);
        }
        Ok(())
    };
    device.rows(put).await
}

/// One pass over every record.
struct Sweep {
    began: Instant,
    /// The last is being read, from the record after `after`.
    kinds: Vec<Kind>,
    after: Option<RecordId>,
}

impl Sweep {
    fn new() -> Self {
        Self {
            began: Instant::now(),
            kinds: vec![Kind::Supply, Kind::Roster, Kind::Sighting, Kind::Person],
            after: None,
        }
    }
}

#[derive(Default)]
struct Counter {
    reports: Reports,
    holdings: Holdings,
    changed: BTreeSet<EntryId>,
    sweep: Option<Sweep>,
    /// When the next sweep is due. Nothing if none has ended since changes were last missed.
    recount_at: Option<Instant>,
    /// As of the last request.
    membership_revision: u64,
    /// No sweep has begun yet, or a ruling or a camp's name has arrived since the last one did.
    is_outdated: bool,
}

impl Counter {
    /// Somebody has asked for the sums.
    async fn refresh(&mut self, device: &Device) -> Outcome<()> {
        let revision = device.status().await?.membership_revision;
        self.is_outdated |= std::mem::replace(&mut self.membership_revision, revision) != revision;
        self.is_outdated |= self.sweep.is_none() && self.recount_at.is_none();
        if self.recount_at.is_some_and(|at| at <= Instant::now()) && !self.is_outdated {
            self.sweep.get_or_insert_with(Sweep::new);
        }
        // The feed does not tell when a long value arrives.
        self.holdings.retry_pending();
        self.changed.extend(self.reports.pending());
        Ok(())
    }

    /// `changes` is missing if the feed has skipped some.
    fn take(&mut self, changes: Option<&Changes>) {
        let changes = match changes {
            Some(Changes::DeskRestored) => return,
            // A sweep corrects only the records that are listed, and an erased one is not. What was missed may be an erasure.
            Some(Changes::Erasures | Changes::Missed) | None => {
                let (sweep, membership_revision) = (Some(Sweep::new()), self.membership_revision);
                return *self = Self { sweep, membership_revision, ..Self::default() };
            }
            Some(Changes::Written(changes)) if self.changed.len() < MAX_CHANGED => changes,
            Some(Changes::Written(_)) => {
                return (self.changed, self.sweep, self.recount_at) = (BTreeSet::new(), Some(Sweep::new()), None);
            }
        };
        for change in changes.iter() {
            let record = change.record();
            match change.created() {
                Some(Kind::Person) => self.reports.add(record),
                Some(Kind::Roster | Kind::Supply) => self.holdings.note_change(record),
                _ if self.holdings.has(record) => self.holdings.note_change(record),
                _ => {}
            }
            self.changed.extend(change.created().map(|_| record.into()));
            self.changed.extend(change.fields().map(|field| EntryId::owning(record, field)));
        }
    }

    fn is_behind(&self) -> bool {
        self.recount_at.is_none() || self.is_outdated || !self.changed.is_empty() || self.holdings.has_work()
    }

    async fn step(&mut self, device: &Device, is_asked: bool) -> Outcome<()> {
        if is_asked {
            self.refresh(device).await?;
        }
        // A sweep that is under way is left to end, so that frequent rulings cannot keep the last records from being read.
        if self.is_outdated && self.sweep.is_none() {
            (self.sweep, self.recount_at, self.is_outdated) = (Some(Sweep::new()), None, false);
        }
        self.sweep_some(device).await?;
        self.changed.extend(self.reports.take_due(device.now()));
        let mut changed = Vec::from_iter(crate::cases::next_step(&self.changed, CHANGES_A_STEP));
        changed.iter().for_each(|entry| _ = self.changed.remove(entry));
        // A roster's place is that of all its guests.
        for roster in changed.iter().filter(|it| it.guest.is_none() && self.holdings.is_roster(it.record)) {
            let Some(view) = device.read(roster.record).await? else { continue };
            self.changed.extend(view.guests_ever());
        }
        changed.retain(|it| it.guest.is_some() || !self.holdings.knows(it.record));
        for entry in self.reports.count_around(device, changed).await? {
            self.changed.remove(&entry);
        }
        self.holdings.count_some(device, self.sweep.is_none() || self.recount_at.is_some()).await
    }

    async fn sweep_some(&mut self, device: &Device) -> Outcome<()> {
        let Some(sweep) = &mut self.sweep else { return Ok(()) };
        let kind = *sweep.kinds.last().expect("a sweep ends with its last kind");
        let listing = device.list(kind, sweep.after).await?;
        match kind {
            Kind::Person => self.reports.count_listed(device, listing.records).await?,
            Kind::Sighting => self.reports.count_unreported(device, &listing.records).await?,
            Kind::Roster | Kind::Supply => {
                self.reports.count_unreported(device, &listing.records).await?;
                self.holdings.count_listed(device, listing.records).await?;
            }
        }
        sweep.after = listing.next;
        sweep.kinds.pop_if(|_| listing.next.is_none());
        if let Some(ended) = self.sweep.take_if(|sweep| sweep.kinds.is_empty()) {
            self.recount_at = Some(Instant::now() + RECOUNT_AFTER.0.max(ended.began.elapsed() * RECOUNT_AFTER.1));
        }
        Ok(())
    }

    fn sums(&self) -> Sums {
        let mut sums = Sums {
            fates: self.reports.by_camp(),
            guests: self.holdings.guests(),
            stock: self.holdings.stock(),
            is_incomplete: self.reports.is_incomplete() || self.holdings.is_incomplete(),
            is_counting: self.is_behind(),
            stored_at: None,
        };
        self.reports.corrections.apply(&mut sums);
        sums
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_stays_counted_after_an_erasure_or_a_gap_in_the_feed_that_may_hide_one() {
        for changes in [Some(Changes::Erasures), Some(Changes::Missed), None] {
            let mut counter = Counter { recount_at: Some(Instant::now()), ..Counter::default() };
            counter.reports.add(RecordId::default());
            counter.take(changes.as_ref());
            assert_eq!(counter.reports.len(), 0, "{changes:?}");
            assert!(counter.sweep.is_some() && counter.sums().is_counting);
        }
    }
}
