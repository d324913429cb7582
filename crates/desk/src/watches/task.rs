//! The task that finds this desk's standing searches, and runs each when it is due.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use floodline_api::{ALIAS, DeviceId, EntryId, IMPORT_KEY, Kind, PLACE, RELATIVES, RecordId, RecordView};
use floodline_fleet::Role;
use floodline_names::Person;
use floodline_node::{Change, Changes};
use tokio::sync::broadcast::error::{RecvError, TryRecvError};
use tokio::time::{Instant, sleep_until};

use super::schedule::{Schedule, Urgency};
use super::search::{is_searched_for, stands_here};
use super::sweep::{Progress, Sweep};
use super::{Cards, Search, Sought, WATCH, Watch, arrivals};
use crate::device::Device;
use crate::entry::Entry;
use crate::erased::Erased;
use crate::imported::BORN;
use crate::problem::Outcome;

/// A handheld hears no news unless it asks its hub, and a run that failed has to be made again.
const ASK_ANYWAY: Duration = Duration::from_secs(20);
/// The page is incomplete until the reports have been read, so that is tried again sooner.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// The searches take at most one part in this many of the device's time.
const SHARE_OF_TIME: u32 = 4;
/// And second looks take at most one part in this many.
const SECOND_LOOKS_SHARE: u32 = 30;
/// A run that was slow has mostly waited for other work, and news must not then wait three times as long again.
const MAX_REST: Duration = Duration::from_secs(1);
/// Changes are matched for this long at a time, so that runs and pages are not held up.
const MATCHING_STEP: Duration = Duration::from_millis(10);
/// With more changes waiting than this, which is about 50 MB of them, they are dropped and every search runs instead.
const MAX_CHANGES: usize = 200_000;
/// From this many first runs, which take some seconds, a sweep may be quicker.
const SWEEP_FROM: usize = 300;
/// A correction of one of these can make an entry a likely match.
const MATCHED_FIELDS: [&str; 7] = ["name", "status", "age", BORN, "sex", PLACE, RELATIVES];
/// So many changed records are read at once.
const READS_A_STEP: usize = 32;

struct Task {
    device: Device,
    cards: Arc<Cards>,
    is_shelter: bool,
    schedule: Schedule,
    changes: VecDeque<Change>,
    /// For each device that has filed a report, whether its reports stand here.
    is_local: BTreeMap<DeviceId, bool>,
    /// The camps of those devices.
    known_camps: BTreeSet<Option<String>>,
    /// Changes may have been missed, so the rows and the reports must be read again.
    must_read_all: bool,
    /// The searches that failed, or that have matches still to send for.
    unfinished: BTreeSet<Arc<str>>,
    rests_until: Instant,
    /// Reports and sightings that were edited or answered, and so may now be news for a search that had passed them by.
    unread: VecDeque<(RecordId, Urgency)>,
    /// The people from a file or a whole roster, who are matched whenever no other change waits.
    unmatched: VecDeque<Person>,
    sweep: Option<Sweep>,
    /// A sweep could not stand in for the first runs that are queued now.
    has_sweep_failed: bool,
    /// Nobody knows whether the sweep or the runs will finish sooner, so each gets half of the time. These are their totals.
    swept_for: Duration,
    ran_for: Duration,
    next_second_look: Instant,
}

/// Runs until the device stops.
pub async fn stand(device: Device, cards: Arc<Cards>) {
    let handle = device.handle.clone();
    let (mut feed, mut asks_at) = (handle.follow_changes(), Instant::now() + ASK_ANYWAY);
    let mut looked_at = handle.now().0;
    let mut task = Task {
        is_shelter: handle.claims().role == Role::Shelter,
        device,
        cards: cards.clone(),
        schedule: Schedule::default(),
        changes: VecDeque::new(),
        is_local: BTreeMap::new(),
        known_camps: BTreeSet::new(),
        must_read_all: true,
        unfinished: BTreeSet::new(),
        rests_until: Instant::now(),
        unread: VecDeque::new(),
        unmatched: VecDeque::new(),
        sweep: None,
        has_sweep_failed: false,
        swept_for: Duration::ZERO,
        ran_for: Duration::ZERO,
        next_second_look: Instant::now(),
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
            task.must_read_all |= task.adopt_camps().await.unwrap_or(false);
            std::mem::take(&mut task.unfinished).iter().for_each(|id| task.schedule.queue(id, Urgency::New));
            if task.next_second_look <= Instant::now() {
                task.next_second_look = Instant::now();
                task.schedule.queue_second_looks();
            }
        }
        // A session would outlive a repair of the disk, and nobody is here to give up one that is left ahead of it.
        task.step(&task.device.new_session()).await;
        tokio::task::yield_now().await;
    }
}

impl Task {
    /// `changes` is missing if the feed has skipped some.
    fn take(&mut self, changes: Option<Changes>) {
        if let Some(Changes::Erasures) = changes {
            self.rests_until = Instant::now();
        }
        match changes {
            // Such a device has few searches, and its feed does not tell of every record that it can read.
            Some(Changes::Written(_)) if !self.is_shelter => {
                self.cards.ids().iter().for_each(|id| self.schedule.queue(id, Urgency::HasNews));
            }
            Some(Changes::Written(changes))
                if self.changes.len() + self.unmatched.len() + changes.len() <= MAX_CHANGES =>
            {
                self.changes.extend(changes.iter().cloned());
            }
            _ => {
                self.cards.set_complete(false);
                (self.must_read_all, self.changes, self.unmatched) = (true, VecDeque::new(), VecDeque::new());
            }
        }
    }

    fn next_work(&self) -> Option<Instant> {
        let is_due = self.must_read_all || !self.schedule.is_idle();
        if self.changes.is_empty() && self.unread.is_empty() && self.unmatched.is_empty() {
            is_due.then_some(self.rests_until)
        } else {
            Some(Instant::now())
        }
    }

    async fn step(&mut self, device: &Device) {
        let began = Instant::now();
        while began.elapsed() < MATCHING_STEP
            && let Some(change) = self.changes.pop_front()
        {
            self.must_read_all |= self.note(device, &change).await.is_err();
        }
        while began.elapsed() < MATCHING_STEP
            && let Some(person) = self.unmatched.pop_front()
        {
            self.schedule.person_arrived(&person, Urgency::BulkNews);
        }
        self.must_read_all |= self.read_changed(device).await.is_err();
        let began = Instant::now();
        if began < self.rests_until {
            return;
        }
        if self.must_read_all {
            self.sweep = None;
            self.must_read_all = self.read_all(device).await.is_err();
            self.rests_until = if self.must_read_all { Instant::now() + READ_AGAIN_AFTER } else { began };
            return;
        }
        if self.schedule.first_runs() == 0 {
            (self.sweep, self.has_sweep_failed) = (None, false);
        } else if self.is_shelter
            && self.schedule.first_runs() >= SWEEP_FROM
            && self.sweep.is_none()
            && !self.has_sweep_failed
        {
            (self.sweep, self.swept_for) = (Some(Sweep::new(&self.schedule)), self.ran_for);
        }
        if self.swept_for < self.ran_for
            && !self.schedule.has_urgent_news()
            && let Some(mut sweep) = self.sweep.take()
        {
            match sweep.step(device, &self.cards, &mut self.schedule).await {
                Ok(Progress::Going) => self.sweep = Some(sweep),
                Ok(Progress::Finished) => {}
                Ok(Progress::Incomplete) | Err(_) => self.has_sweep_failed = true,
            }
            self.swept_for += began.elapsed();
        } else if let Some((id, urgency)) = self.schedule.next() {
            let search = Search { cards: &self.cards, device, id: &id };
            let is_finished = match search.run(urgency).await {
                Ok(interests) => {
                    let sends_for_matches = !interests.is_imported && !interests.person.names.is_empty();
                    self.schedule.watch(id.clone(), interests);
                    !sends_for_matches || search.send_for_matches().await.unwrap_or(false)
                }
                Err(problem) => {
                    tracing::debug!(status = %problem.status, "a standing search will be tried again");
                    false
                }
            };
            self.unfinished.extend((!is_finished).then_some(id));
            self.ran_for += began.elapsed();
            if urgency == Urgency::SecondLook {
                self.next_second_look += began.elapsed().min(MAX_REST) * SECOND_LOOKS_SHARE;
            }
        } else {
            return;
        }
        self.rests_until = Instant::now() + (began.elapsed() * (SHARE_OF_TIME - 1)).min(MAX_REST);
    }

    /// Queues the searches that a write may concern, and a new one if it files a report that stands here.
    async fn note(&mut self, device: &Device, change: &Change) -> Outcome<()> {
        let record = change.record();
        // A verdict may have freed a straggler.
        self.must_read_all |= self.cards.is_erased(&record.to_string());
        let (is_missing, is_imported) = (says_missing(change), is_import(change));
        let is_new_report = change.created() == Some(Kind::Person);
        let (person, urgency) = wake_searches(change, &mut self.schedule, &mut self.unmatched, &mut self.unread);
        // An imported note names the person whom it links to by their key.
        let linked = change.fields().filter_map(|field| EntryId::linked_by(record, field));
        let keys = Vec::from_iter(linked.map(|(_, other)| other).filter(EntryId::is_a_key));
        if !keys.is_empty() {
            device.links(keys).await?.pairs.iter().for_each(|(_, entry)| self.schedule.entry_changed(entry, urgency));
        }
        if (is_new_report || (is_missing && change.created().is_none())) && self.is_local(device, record).await? {
            match (is_new_report, if is_imported { Urgency::Imported } else { Urgency::New }) {
                (true, first_run) => self.schedule.add_report(record, person.unwrap_or_default(), first_run),
                (false, _) => self.schedule.queue(&record.to_string(), urgency),
            }
        }
        Ok(())
    }

    async fn read_changed(&mut self, device: &Device) -> Outcome<()> {
        let batch: Vec<_> = self.unread.drain(..self.unread.len().min(READS_A_STEP)).collect();
        let read = |record: RecordId| async move { Entry::read(device, &record.into(), device.now()).await };
        let entries = futures_util::future::try_join_all(batch.iter().map(|it| read(it.0))).await?;
        for (entry, (_, urgency)) in entries.iter().zip(batch) {
            if let Some(entry) = entry {
                self.schedule.person_arrived(&entry.person(), urgency);
            }
        }
        Ok(())
    }

    async fn is_local(&mut self, device: &Device, record: RecordId) -> Outcome<bool> {
        let writer = record.writer.device;
        if !self.is_local.contains_key(&writer)
            && let Some(view) = device.read(record).await?
        {
            if self.known_camps.insert(view.camp.clone()) {
                self.must_read_all |= self.adopt_camps().await?;
            }
            self.is_local.insert(writer, stands_here(device, &self.cards, &view));
        }
        Ok(self.is_local.get(&writer) == Some(&true))
    }

    /// At a shelter, takes on the reports of the district's camps that have none. Returns whether those have changed.
    async fn adopt_camps(&mut self) -> Outcome<bool> {
        if !self.is_shelter {
            return Ok(false);
        }
        let camps = self.device.new_session().status().await?.camps_without_a_shelter;
        let has_changed = *self.cards.adopted_camps() != camps;
        if has_changed {
            *self.cards.adopted_camps() = camps;
            self.is_local.clear();
        }
        Ok(has_changed)
    }

    /// Makes a card for every row and every open report that stands here, and queues them all.
    async fn read_all(&mut self, device: &Device) -> Outcome<()> {
        super::erased::follow(device, &self.cards, Erased::read(device).await?).await?;
        self.adopt_camps().await?;
        let cards = self.cards.clone();
        let read_rows = device.rows(move |rows| {
            rows.all::<Watch>(WATCH).iter().for_each(|(id, watch)| cards.follow_row(id, Some(watch)));
            Ok(())
        });
        read_rows.await?;
        let (cards, me, schedule) = (&self.cards, device.handle.claims().device, &mut self.schedule);
        let mut unlisted = BTreeSet::from_iter(cards.ids());
        let mut described = Vec::new();
        let mut take = |view: &RecordView| {
            let Some(report) = Entry::even_if_expired(view.id.into(), view, device.now()) else { return };
            // Only a run or a sweep can tell whether an imported person is still missing.
            if report.imported.is_some() {
                schedule.add_report(view.id, report.person(), Urgency::Imported);
                unlisted.remove(&view.id.to_string());
            } else if is_searched_for(&report) {
                described.push((view.id.to_string(), Sought::of_report(view, &report, me)));
                schedule.add_report(view.id, report.person(), Urgency::Restarted);
            }
        };
        if self.is_shelter {
            let camps: BTreeSet<_> = cards.adopted_camps().iter().cloned().chain([device.camp().into()]).collect();
            for camp in camps {
                device.each_of_camp(&camp, Kind::Person, &mut take).await?;
            }
        }
        unlisted.iter().for_each(|id| schedule.queue(id, Urgency::Restarted));
        cards.describe_all(described);
        cards.set_complete(true);
        Ok(())
    }
}

fn says_missing(change: &Change) -> bool {
    change.value("status").is_some_and(|status| status == "missing")
}

fn is_import(change: &Change) -> bool {
    change.fields().any(|field| field == IMPORT_KEY)
}

/// Queues the searches that a write concerns, and lists what must first be matched or read to tell.
/// Returns the last person whom the write names, and how urgent it is.
fn wake_searches(
    change: &Change,
    schedule: &mut Schedule,
    unmatched: &mut VecDeque<Person>,
    unread: &mut VecDeque<(RecordId, Urgency)>,
) -> (Option<Person>, Urgency) {
    let (record, mut people) = (change.record(), arrivals::in_change(change));
    let urgency = if is_import(change) || people.len() > 1 { Urgency::BulkNews } else { Urgency::HasNews };
    // Another family's report is no news until it is answered.
    if !(change.created() == Some(Kind::Person) && says_missing(change)) {
        match urgency {
            Urgency::HasNews => people.iter().for_each(|person| schedule.person_arrived(person, urgency)),
            _ => unmatched.extend(people.iter().cloned()),
        }
    }
    let (mut own, mut others) = (BTreeSet::new(), BTreeSet::from_iter(change.about().map(EntryId::from)));
    for field in change.fields() {
        own.insert(EntryId::owning(record, field));
        others.extend(EntryId::linked_by(record, field).map(|(_, other)| other));
    }
    others.extend(change.value(IMPORT_KEY).and_then(|key| key.as_str().map(EntryId::imported_as)));
    if own.contains(&record.into()) {
        schedule.record_changed(record, urgency);
    }
    own.iter().chain(&others).for_each(|entry| schedule.entry_changed(entry, urgency));
    own.iter().filter_map(EntryId::on_any_roster).for_each(|copies| schedule.entry_changed(&copies, urgency));
    let is_corrected = change.created().is_none()
        && change.fields().any(|field| MATCHED_FIELDS.contains(&field) || field.starts_with(ALIAS));
    if is_corrected || (others.iter().any(|other| !other.is_a_key()) && change.created() != Some(Kind::Sighting)) {
        others.extend(own);
    }
    for entry in others.iter().filter(|entry| entry.guest.is_none()) {
        let read = (entry.record, urgency);
        match urgency {
            // One reading serves a run of edits to a record.
            Urgency::HasNews if unread.front() == Some(&read) => {}
            Urgency::HasNews => unread.push_front(read),
            _ => unread.push_back(read),
        }
    }
    (people.pop(), urgency)
}

#[cfg(test)]
mod tests {
    use floodline_record::{Draft, Record, Target, Timestamp};
    use serde_json::json;

    use super::*;

    fn change(id: &str, target: Target, fields: serde_json::Value) -> Change {
        let draft = Draft { set: serde_json::from_value(fields).unwrap(), ..Draft::default() };
        Arc::new(draft.into_update(id.parse().unwrap(), Timestamp(0), target, &Record::default()).unwrap().0).into()
    }

    #[test]
    fn a_namesakes_report_runs_a_search_only_once_it_is_answered() {
        let (mut schedule, mut unmatched, mut unread) = (Schedule::default(), VecDeque::new(), VecDeque::new());
        let (ours, theirs) = ("1-00000001-1", "1-00000001-7");
        schedule.add_report(ours.parse().unwrap(), Person::named("Ana Ruiz"), Urgency::New);
        assert!(schedule.next().is_some());

        let filing = Target::Create { kind: Kind::Person, about: None };
        let filed = change(theirs, filing, json!({"name": "Anna Ruiz", "status": "missing"}));
        let (namesake, _) = wake_searches(&filed, &mut schedule, &mut unmatched, &mut unread);
        assert!(schedule.is_idle() && unmatched.is_empty() && unread.is_empty());

        let answered = change("1-00000001-8", Target::Edit(filed.record()), json!({"status": "alive"}));
        wake_searches(&answered, &mut schedule, &mut unmatched, &mut unread);
        wake_searches(&answered, &mut schedule, &mut unmatched, &mut unread);
        assert_eq!(unread, [(filed.record(), Urgency::HasNews)]);
        // This is what reading that report does.
        schedule.person_arrived(&namesake.unwrap(), Urgency::HasNews);
        assert_eq!(schedule.next(), Some((ours.into(), Urgency::HasNews)));
    }
}
