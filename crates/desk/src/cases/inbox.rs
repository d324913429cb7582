//! Finds the records on which other camps have left notices that nobody here has read.
//!
//! The records say what is unread. A shelter finds them by following its changes. Whenever it may have missed one, as at
//! a start, it reads every record, since a notice for this camp can be on any camp's. A large shelter notes how far it has
//! followed its log, so that a start reads only what has changed since.
//! Most phones hear of no changes, so each looks at the entries that were lately written at its desk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use floodline_api::{DeviceId, EntryId, IMPORT_KEY, Kind, RecordId, RecordView};
use floodline_node::{Change, Changes};
use serde::{Deserialize, Serialize};
use tokio::sync::broadcast::error::{RecvError, TryRecvError};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::notices::{Notice, concerns};
use super::{Case, next_step, status};
use crate::device::Device;
use crate::fields::says_where;
use crate::people::Graph;
use crate::problem::Outcome;
use crate::sent;

/// How often a phone looks, and how soon a look that failed is made again.
const LOOK_EVERY: Duration = Duration::from_secs(20);
/// A page waits this long for an inbox that is not complete.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// The cases of so many entries are read together.
const ENTRIES_A_STEP: usize = 50;
/// The records with unread notices. A start would not find those of another district again, nor a phone its older ones.
const ROW: &str = "inbox";
const CHECKPOINT_ROW: &str = "checkpoint-of-inbox";
const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// A checkpoint's cursor is stored this long after it was taken, by when the feed has told of all that is before it.
const CHECKPOINT_DELAY: Duration = Duration::from_secs(3);
/// A cursor grows with the fleet, so one is stored no more often than this.
const CHECKPOINT_EVERY: Duration = Duration::from_secs(60);
/// The records of a shorter log are read in under a second.
const FEWEST_ENTRIES_FOR_A_CHECKPOINT: u64 = 20_000;

/// How far one device's log has been followed. Another release may find other notices in it.
#[derive(Serialize, Deserialize)]
struct Checkpoint {
    release: String,
    device: DeviceId,
    cursor: String,
    /// The records that had unread notices.
    unread: Vec<RecordId>,
}

#[derive(Default)]
pub struct Inbox {
    /// How many unread notices each entry has.
    unread: Mutex<BTreeMap<EntryId, usize>>,
    /// False from a start, an erasure or a gap in the feed until the records have been read again.
    is_complete: watch::Sender<bool>,
}

impl Inbox {
    fn unread(&self) -> MutexGuard<'_, BTreeMap<EntryId, usize>> {
        self.unread.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether it has every unread notice. It waits a moment for that, which is enough on a small device.
    pub async fn is_complete(&self) -> bool {
        timeout(LONGEST_WAIT, self.is_complete.subscribe().wait_for(|&it| it)).await.is_ok()
    }

    pub fn count(&self) -> usize {
        self.unread().values().sum()
    }

    pub fn entries(&self) -> Vec<EntryId> {
        self.unread().keys().cloned().collect()
    }

    /// Brings the counts of these entries' cases up to date, and gives their unread notices.
    pub async fn review(&self, device: &Device, graph: &mut Graph, entries: BTreeSet<EntryId>) -> Outcome<Vec<Notice>> {
        graph.look_up(device, entries.clone()).await?;
        let (people, mut notices) = (graph.people(&entries), Vec::new());
        for (person, case) in people.iter().zip(Case::read_all(device, &people).await?) {
            let written = case.messages(device.camp()).into_iter().chain(case.verdicts(graph));
            notices.extend(written.filter(|notice| notice.is_unread_at(&device.reader())));
            notices.extend(case.changed_status(person, &device.reader()));
        }
        let mut unread = self.unread();
        let reviewed = people.iter().flat_map(|person| &person.entries).map(|entry| &entry.id).chain(&entries);
        reviewed.for_each(|entry| _ = unread.remove(entry));
        notices.iter().for_each(|notice| *unread.entry(notice.entry.clone()).or_default() += 1);
        Ok(notices)
    }
}

/// Those of a record's entries that have a notice, or are linked to an entry that may have one.
fn entries_in_cases(view: &RecordView) -> impl Iterator<Item = EntryId> {
    // A file brings thousands of notes at once, each in the same camp as its person. Only a death is passed on.
    let is_only_imported = view.version.updates == 1
        && view.fields.contains_key(IMPORT_KEY)
        && view.values("status").all(|it| it.value != "dead");
    let marked = view.fields.keys().filter_map(|field| owner_if_concerned(view.id, field));
    let is_in_a_case = view.about.is_some() || status::is_changed_elsewhere(view);
    marked.chain(is_in_a_case.then(|| view.id.into())).filter(move |_| !is_only_imported)
}

fn owner_if_concerned(record: RecordId, field: &str) -> Option<EntryId> {
    field.contains('/').then(|| EntryId::owning(record, field)).filter(|entry| concerns(entry, field))
}

/// Adds the entries whose cases a change may concern, and the records that must be read to tell.
fn note_change(change: &Change, is_shelter: bool, changed: &mut BTreeSet<EntryId>, unread: &mut BTreeSet<RecordId>) {
    let record = change.record();
    changed.extend(change.fields().filter_map(|field| owner_if_concerned(record, field)));
    // What a phone reads takes the place of the records that its owner has read, and its next write depends on it.
    if is_shelter {
        changed.extend(change.about().map(|_| record.into()));
        let edited = change.fields().filter(|_| change.created().is_none());
        let edited = edited.map(|field| (EntryId::owning(record, field), field));
        changed.extend(edited.filter(|(entry, field)| status::concerns(entry, field)).map(|(entry, _)| entry));
        unread.extend((change.created().is_none() && change.fields().any(says_where)).then_some(record));
    }
}

struct Collector {
    device: Device,
    inbox: Arc<Inbox>,
    changed: BTreeSet<EntryId>,
    /// Records that must be read, to tell which of their entries are in a case.
    unread: BTreeSet<RecordId>,
    /// Changes may have been missed.
    must_read_all: bool,
    /// An erasure may have hidden an entry, or been undone, which no record's change tells.
    must_read_erasures: bool,
    stored: Vec<RecordId>,
    /// Nothing has been missed but what came before the start.
    may_resume: bool,
    needs_a_checkpoint: bool,
    /// The cursor for the next checkpoint.
    cursor: Option<String>,
}

/// Runs until the device stops.
pub async fn collect(device: Device, inbox: Arc<Inbox>) {
    let handle = device.handle.clone();
    let (mut feed, mut looks) = (handle.follow_changes(), interval(LOOK_EVERY));
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut collector = Collector {
        device,
        inbox,
        changed: BTreeSet::new(),
        unread: BTreeSet::new(),
        must_read_all: true,
        must_read_erasures: true,
        stored: Vec::new(),
        may_resume: true,
        needs_a_checkpoint: true,
        cursor: None,
    };
    let mut checkpoints = interval(CHECKPOINT_DELAY);
    checkpoints.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let is_routine = tokio::select! {
            biased;
            () = handle.stopped() => return,
            _ = looks.tick() => true,
            received = feed.recv() => match received {
                Err(RecvError::Closed) => return,
                received if collector.take(received.as_ref().ok()) => false,
                _ => continue,
            },
            _ = checkpoints.tick(), if collector.is_checkpoint_due() => {
                // A failure costs only time at the next start.
                let _ = collector.make_checkpoint().await;
                checkpoints.reset_after(if collector.cursor.is_some() { CHECKPOINT_DELAY } else { CHECKPOINT_EVERY });
                continue;
            }
        };
        // All that has come during the last look takes one more.
        loop {
            match feed.try_recv() {
                Err(TryRecvError::Empty | TryRecvError::Closed) => break,
                received => _ = collector.take(received.as_ref().ok()),
            }
        }
        if let Err(problem) = collector.look(is_routine).await {
            tracing::debug!(status = %problem.status, "the desk will look for messages again");
        }
    }
}

impl Collector {
    /// Returns whether there is anything to read at once. `changes` is missing if the feed has skipped some.
    fn take(&mut self, changes: Option<&Changes>) -> bool {
        self.needs_a_checkpoint = true;
        let changes = match changes {
            Some(Changes::Written(changes)) => changes,
            Some(Changes::Erasures) => {
                self.inbox.is_complete.send_replace(false);
                self.must_read_erasures = true;
                return true;
            }
            Some(Changes::DeskRestored | Changes::Missed) | None => {
                self.inbox.is_complete.send_replace(false);
                (self.must_read_all, self.may_resume, self.cursor) = (true, false, None);
                return false;
            }
        };
        let is_only_imported = |change: &&Change| {
            change.created().is_some()
                && change.fields().any(|field| field == IMPORT_KEY)
                && change.value("status").is_none_or(|status| status != "dead")
        };
        for change in changes.iter().filter(|change| !is_only_imported(change)) {
            note_change(change, self.device.is_shelter(), &mut self.changed, &mut self.unread);
        }
        !self.changed.is_empty() || !self.unread.is_empty()
    }

    fn is_checkpoint_due(&self) -> bool {
        (self.needs_a_checkpoint || self.cursor.is_some()) && !self.must_read_all && self.device.is_shelter()
    }

    /// One call takes a cursor, and a later one stores it.
    async fn make_checkpoint(&mut self) -> Outcome<()> {
        let device = self.device.new_session();
        if self.cursor.is_none() {
            if device.status().await?.entries >= FEWEST_ENTRIES_FOR_A_CHECKPOINT {
                self.cursor = Some(device.changes(None).await?.cursor);
            }
            self.needs_a_checkpoint = false;
        } else if let Some(cursor) = self.cursor.take_if(|_| self.changed.is_empty() && self.unread.is_empty()) {
            let unread = Vec::from_iter(self.inbox.entries().into_iter().map(|entry| entry.record));
            let checkpoint =
                Checkpoint { release: RELEASE.into(), device: device.handle.claims().device, cursor, unread };
            device.rows(move |rows| rows.put(CHECKPOINT_ROW, &checkpoint)).await?;
        }
        Ok(())
    }

    /// Takes up the records that had unread notices at the checkpoint, and those that have changed since. Returns whether
    /// it could.
    async fn resume(&mut self, device: &Device) -> Outcome<bool> {
        let checkpoint = device.rows(|rows| Ok(rows.get::<Checkpoint>(CHECKPOINT_ROW))).await?;
        let is_ours = |it: &Checkpoint| it.release == RELEASE && it.device == device.handle.claims().device;
        let Some(Checkpoint { mut cursor, unread, .. }) = checkpoint.filter(|it| self.may_resume && is_ours(it)) else {
            return Ok(false);
        };
        self.unread.extend(unread);
        while let Some(page) = device.changes(Some(cursor)).await.ok().filter(|page| page.rewound == 0) {
            self.changed.extend(page.records.iter().flat_map(entries_in_cases));
            if !page.more {
                return Ok(true);
            }
            cursor = page.cursor;
        }
        Ok(false)
    }

    async fn read_all(&mut self, device: &Device) -> Outcome<()> {
        self.stored = device.rows(|rows| Ok(rows.get(ROW).unwrap_or_default())).await?;
        self.unread.extend(&self.stored);
        self.changed.extend(self.inbox.entries());
        // The notices that were known before need not wait for the rest.
        self.review_changed(device).await?;
        let must_scan = device.is_shelter() && !self.resume(device).await?;
        for kind in [Kind::Person, Kind::Sighting, Kind::Roster].into_iter().filter(|_| must_scan) {
            let mut records = device.every(kind);
            while let Some(view) = records.next().await? {
                self.changed.extend(entries_in_cases(&view));
            }
        }
        self.must_read_all = false;
        Ok(())
    }

    async fn review_changed(&mut self, device: &Device) -> Outcome<()> {
        while let Some(&record) = self.unread.first() {
            self.changed.extend(device.read(record).await?.iter().flat_map(entries_in_cases));
            self.unread.remove(&record);
        }
        while !self.changed.is_empty() {
            let batch = next_step(&self.changed, ENTRIES_A_STEP);
            let mut graph = Graph::new(device.now());
            self.inbox.review(device, &mut graph, batch.clone()).await?;
            // The rest of their people's entries have been reviewed with them.
            let reviewed = graph.people(&batch).into_iter().flat_map(|person| person.entries).map(|entry| entry.id);
            reviewed.chain(batch).for_each(|entry| _ = self.changed.remove(&entry));
        }
        Ok(())
    }

    async fn look(&mut self, is_routine: bool) -> Outcome<()> {
        let device = &self.device.new_session();
        if is_routine && self.must_read_all {
            self.read_all(device).await?;
        }
        if (is_routine || self.must_read_erasures) && !device.is_shelter() {
            self.unread.extend(sent::recent(device).await?.iter().map(|sent| sent.entry.record));
            self.changed.extend(self.inbox.entries());
        }
        if self.must_read_erasures {
            // A phone reads only what was lately written at its desk, as above.
            for erasure in device.erasures().await?.iter().filter(|_| device.is_shelter()) {
                let stragglers = erasure.stragglers.iter().map(|it| it.entry.record);
                self.unread.extend(erasure.entries.iter().map(|it| it.entry.record).chain(stragglers));
            }
            self.changed.extend(self.inbox.entries());
            self.must_read_erasures = false;
        }
        self.review_changed(device).await?;
        self.inbox.is_complete.send_replace(!self.must_read_all);
        let mut records = Vec::from_iter(self.inbox.entries().into_iter().map(|entry| entry.record));
        records.dedup();
        if records != self.stored && !self.must_read_all {
            self.stored = device.rows(move |rows| rows.put(ROW, &records).map(|()| records)).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use floodline_record::{About, Draft, Record, Target, Timestamp};

    use super::*;

    #[test]
    fn a_phone_reads_no_record_for_a_sighting_or_a_move_that_it_only_carries() {
        let (report, id) = ("1-00000001-1".parse().unwrap(), "2-00000001-1".parse().unwrap());
        let sighting = Target::Create { kind: Kind::Sighting, about: Some(About { record: report, seen: true }) };
        for target in [sighting, Target::Edit(report)] {
            let draft = Draft { set: [("place".into(), "Mill".into())].into(), ..Draft::default() };
            let change = Arc::new(draft.into_update(id, Timestamp(0), target, &Record::default()).unwrap().0).into();
            let reads = [true, false].map(|is_shelter| {
                let (mut changed, mut unread) = Default::default();
                note_change(&change, is_shelter, &mut changed, &mut unread);
                changed.len() + unread.len()
            });
            assert_eq!(reads, [1, 0]);
        }
    }
}
