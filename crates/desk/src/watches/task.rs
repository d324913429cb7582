//! The task that finds this desk's standing searches, and runs each when it is due.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use floodline_api::{DeviceId, EntryId, GUEST, IMPORT_KEY, Kind, RecordId};
use floodline_fleet::Role;
use floodline_node::{Change, Changes};
use tokio::sync::broadcast::error::{RecvError, TryRecvError};
use tokio::time::{Instant, sleep_until};

use super::schedule::{Schedule, Urgency};
use super::search::{is_searched_for, stands_here};
use super::{Search, Sought, WATCH, Watch};
use crate::Desk;
use crate::device::Device;
use crate::entry::Entry;
use crate::problem::Outcome;

/// A handheld hears no news unless it asks its hub, and a run that failed has to be made again.
const ASK_ANYWAY: Duration = Duration::from_secs(20);
/// The page is incomplete until the reports have been read, so that is tried again sooner.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// The searches take at most one part in this many of the device's time.
const SHARE_OF_TIME: u32 = 4;
/// A run that was slow has mostly waited for other work, and news must not then wait three times as long again.
const MAX_REST: Duration = Duration::from_secs(1);
/// Changes are matched for this long at a time, so that runs and pages are not held up.
const MATCHING_STEP: Duration = Duration::from_millis(10);
/// With more changes waiting than this, which is about 50 MB of them, they are dropped and every search runs instead.
const MAX_CHANGES: usize = 200_000;

struct Task {
    desk: Arc<Desk>,
    is_shelter: bool,
    schedule: Schedule,
    changes: VecDeque<Change>,
    /// For each device that has filed a report, whether its reports stand here.
    is_local: BTreeMap<DeviceId, bool>,
    /// Changes may have been missed, so the rows and the reports must be read again.
    must_read_all: bool,
    /// The searches that failed, or that have matches still to send for.
    unfinished: BTreeSet<Arc<str>>,
    rests_until: Instant,
}

/// Runs until the device stops.
pub async fn stand(desk: Arc<Desk>) {
    let (handle, cards) = (desk.handle.clone(), desk.cards.clone());
    let (mut feed, mut asks_at) = (handle.follow_changes(), Instant::now() + ASK_ANYWAY);
    let mut looked_at = handle.now().0;
    let mut task = Task {
        is_shelter: handle.claims().role == Role::Shelter,
        desk,
        schedule: Schedule::default(),
        changes: VecDeque::new(),
        is_local: BTreeMap::new(),
        must_read_all: true,
        unfinished: BTreeSet::new(),
        rests_until: Instant::now(),
    };
    loop {
        tokio::select! {
            biased;
            () = handle.stopped() => return,
            () = cards.requested.notified() => task.rests_until = Instant::now(),
            received = feed.recv() => match received {
                Err(RecvError::Closed) => return,
                received => task.take(received.ok()),
            },
            () = sleep_until(task.next_work().map_or(asks_at, |at| at.min(asks_at))) => {}
        }
        loop {
            match feed.try_recv() {
                Err(TryRecvError::Empty | TryRecvError::Closed) => break,
                received => task.take(received.ok()),
            }
        }
        cards.take_requests().iter().for_each(|id| task.schedule.queue(id, Urgency::HasNews));
        if asks_at <= Instant::now() {
            asks_at = Instant::now() + ASK_ANYWAY;
            let since = std::mem::replace(&mut looked_at, handle.now().0);
            cards.expiring(since..=looked_at).iter().for_each(|id| task.schedule.queue(id, Urgency::HasNews));
            task.must_read_all |= !task.is_shelter && !cards.ids().is_empty();
            std::mem::take(&mut task.unfinished).iter().for_each(|id| task.schedule.queue(id, Urgency::New));
        }
        // A session would outlive a repair of the disk, and nobody is here to give up one that is left ahead of it.
        task.step(&Device::new(&task.desk)).await;
        tokio::task::yield_now().await;
    }
}

impl Task {
    /// `changes` is missing if the feed has skipped some.
    fn take(&mut self, changes: Option<Changes>) {
        match changes {
            // Such a device has few searches, and its feed does not tell of every record that it can read.
            Some(Changes::Written(_)) if !self.is_shelter => {
                self.desk.cards.ids().iter().for_each(|id| self.schedule.queue(id, Urgency::HasNews));
            }
            Some(Changes::Written(changes)) if self.changes.len() + changes.len() <= MAX_CHANGES => {
                self.changes.extend(changes.iter().cloned());
            }
            _ => (self.must_read_all, self.changes) = (true, VecDeque::new()),
        }
    }

    fn next_work(&self) -> Option<Instant> {
        let is_due = self.must_read_all || !self.schedule.is_idle();
        if self.changes.is_empty() { is_due.then_some(self.rests_until) } else { Some(Instant::now()) }
    }

    async fn step(&mut self, device: &Device) {
        let began = Instant::now();
        while began.elapsed() < MATCHING_STEP
            && let Some(change) = self.changes.pop_front()
        {
            self.must_read_all |= self.note(device, &change).await.is_err();
        }
        let began = Instant::now();
        if began < self.rests_until {
            return;
        }
        if self.must_read_all {
            self.must_read_all = self.read_all(device).await.is_err();
            self.rests_until = if self.must_read_all { Instant::now() + READ_AGAIN_AFTER } else { began };
        } else if let Some((id, urgency)) = self.schedule.next() {
            let search = Search { cards: &self.desk.cards, device, id: &id };
            let is_finished = match search.run(urgency).await {
                Ok(interests) => {
                    let sends_for_matches = !interests.is_imported && !interests.names.is_empty();
                    self.schedule.ran(id.clone(), interests);
                    !sends_for_matches || search.send_for_matches().await.unwrap_or(false)
                }
                Err(problem) => {
                    tracing::debug!(status = %problem.status, "a standing search will be tried again");
                    false
                }
            };
            self.unfinished.extend((!is_finished).then_some(id));
            self.rests_until = Instant::now() + (began.elapsed() * (SHARE_OF_TIME - 1)).min(MAX_REST);
        }
    }

    /// Queues the searches that a write may concern, and a new one if it files a report that stands here.
    async fn note(&mut self, device: &Device, change: &Change) -> Outcome<()> {
        let record = change.record();
        let is_missing = change.value("status").is_some_and(|status| status == "missing");
        let is_new_report = change.created() == Some(Kind::Person);
        for name in change.names() {
            match is_new_report && is_missing {
                true => self.schedule.report_arrived(&name, record),
                false => self.schedule.name_arrived(&name),
            }
        }
        change.about().iter().for_each(|&about| self.schedule.entry_changed(&about.into()));
        for field in change.fields() {
            EntryId::linked_by(record, field).iter().for_each(|(_, other)| self.schedule.entry_changed(other));
            match guest_of(record, field) {
                Some(guest) => self.schedule.entry_changed(&guest),
                // A search may be waiting for a linked record, but it has only just taken an interest in a new report.
                None if !(is_new_report && is_missing) => self.schedule.record_changed(record),
                None => {}
            }
        }
        if (is_new_report || (is_missing && change.created().is_none())) && self.is_local(device, record).await? {
            let is_imported = change.fields().any(|field| field == IMPORT_KEY);
            self.schedule.queue(&record.to_string(), if is_imported { Urgency::Imported } else { Urgency::New });
        }
        Ok(())
    }

    async fn is_local(&mut self, device: &Device, record: RecordId) -> Outcome<bool> {
        let writer = record.writer.device;
        if !self.is_local.contains_key(&writer)
            && let Some(view) = device.read(record).await?
        {
            self.is_local.insert(writer, stands_here(device, &view));
        }
        Ok(self.is_local.get(&writer) == Some(&true))
    }

    /// Makes a card for every row and every open report that stands here, and queues them all.
    async fn read_all(&mut self, device: &Device) -> Outcome<()> {
        let cards = self.desk.cards.clone();
        let read_rows = device.rows(move |rows| {
            rows.all::<Watch>(WATCH).iter().for_each(|(id, watch)| cards.follow_row(id, Some(watch)));
            Ok(())
        });
        read_rows.await?;
        let (cards, me, mut imported) = (&self.desk.cards, device.handle.claims().device, BTreeSet::new());
        let mut next = self.is_shelter.then_some(None);
        while let Some(after) = next {
            let listing = device.list(Kind::Person, after).await?;
            for view in listing.records.iter().filter(|view| stands_here(device, view)) {
                let Some(report) = Entry::even_if_expired(view.id.into(), view, device.now()) else { continue };
                // Only a run can tell whether an imported person is still missing.
                if report.imported.is_some() {
                    imported.insert(view.id.to_string());
                } else if is_searched_for(view, &report) {
                    cards.describe(&view.id.to_string(), Sought::of_report(view, &report, me));
                }
            }
            // Records are listed by their writers, so the rest of another camp's device can be skipped.
            let foreign = listing.records.last().filter(|last| !stands_here(device, last));
            next = listing.next.map(|next| Some(next).max(foreign.map(|last| last_of_device(last.id))));
        }
        imported.iter().for_each(|id| self.schedule.queue(id, Urgency::Imported));
        cards.ids().iter().filter(|id| !imported.contains(*id)).for_each(|id| self.schedule.queue(id, Urgency::New));
        cards.set_complete();
        Ok(())
    }
}

fn last_of_device(mut record: RecordId) -> RecordId {
    (record.writer.incarnation, record.seq) = (u32::MAX, u32::MAX);
    record
}

/// The guest whose value or mark this field of a roster is.
fn guest_of(record: RecordId, field: &str) -> Option<EntryId> {
    let guest = field.strip_prefix(GUEST).or_else(|| Some(field.strip_prefix("of/")?.split_once('/')?.0))?;
    Some(EntryId { record, guest: Some(guest.into()) })
}
