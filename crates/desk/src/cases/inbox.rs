//! Finds the records on which other camps have left notices that nobody here has read.
//!
//! The records say what is unread. A shelter finds them by following its changes, and after a start by reading its own
//! camp's records. A phone hears of no changes, so it looks at the entries that were lately written at its desk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use floodline_api::{EntryId, Kind, RecordId, RecordView};
use floodline_fleet::Role;
use floodline_node::Changes;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{MissedTickBehavior, interval};

use super::notices::{Notice, concerns};
use crate::device::Device;
use crate::entry::has_expired;
use crate::problem::Outcome;
use crate::sent;

/// How often a phone looks, and how soon a look that failed is made again.
const LOOK_EVERY: Duration = Duration::from_secs(20);
/// The records with unread notices. Some were made by other camps' devices, so a start would not find them again.
const ROW: &str = "inbox";

/// How many unread notices each record has.
#[derive(Default)]
pub struct Inbox(Mutex<BTreeMap<RecordId, usize>>);

impl Inbox {
    fn unread(&self) -> MutexGuard<'_, BTreeMap<RecordId, usize>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn count(&self) -> usize {
        self.unread().values().sum()
    }

    pub fn records(&self) -> Vec<RecordId> {
        self.unread().keys().copied().collect()
    }

    /// Brings the count of a record up to date, and gives its unread notices.
    pub fn review(&self, device: &Device, view: &RecordView) -> Vec<Notice> {
        let (mut notices, reader) = (Notice::all_in(view), device.reader());
        notices.retain(|notice| notice.is_unread_at(&reader, view) && !has_expired(view, device.now()));
        match notices.len() {
            0 => self.unread().remove(&view.id),
            count => self.unread().insert(view.id, count),
        };
        notices
    }
}

struct Collector {
    device: Device,
    inbox: Arc<Inbox>,
    changed: BTreeSet<RecordId>,
    /// Changes may have been missed.
    must_read_all: bool,
    stored: Vec<RecordId>,
}

/// Runs until the device stops.
pub async fn collect(device: Device, inbox: Arc<Inbox>) {
    let handle = device.handle.clone();
    let (mut feed, mut looks) = (handle.follow_changes(), interval(LOOK_EVERY));
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut collector = Collector { device, inbox, changed: BTreeSet::new(), must_read_all: true, stored: Vec::new() };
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
        };
        if let Err(problem) = collector.look(is_routine).await {
            tracing::debug!(status = %problem.status, "the desk will look for messages again");
        }
    }
}

impl Collector {
    /// Returns whether there is anything to read at once. `changes` is missing if the feed has skipped some.
    fn take(&mut self, changes: Option<&Changes>) -> bool {
        let Some(Changes::Written(changes)) = changes else {
            self.must_read_all = true;
            return false;
        };
        let before = self.changed.len();
        for change in changes.iter() {
            let record = change.record();
            if change.fields().any(|field| field.contains('/') && concerns(&EntryId::owning(record, field), field)) {
                self.changed.insert(record);
            }
        }
        self.changed.len() > before
    }

    async fn look(&mut self, is_routine: bool) -> Outcome<()> {
        let (device, inbox) = (&self.device.new_session(), &self.inbox);
        let is_shelter = device.handle.claims().role == Role::Shelter;
        if is_routine && self.must_read_all {
            self.stored = device.rows(|rows| Ok(rows.get(ROW).unwrap_or_default())).await?;
            self.changed.extend(&self.stored);
            for kind in [Kind::Person, Kind::Sighting, Kind::Roster].into_iter().filter(|_| is_shelter) {
                device.each_of_camp(device.camp(), kind, |view| _ = inbox.review(device, view)).await?;
            }
            self.must_read_all = false;
        }
        if is_routine && !is_shelter {
            self.changed.extend(sent::recent(device).await?.iter().map(|sent| sent.entry.record));
            self.changed.extend(inbox.records());
        }
        while let Some(&record) = self.changed.first() {
            device.read(record).await?.iter().for_each(|view| _ = inbox.review(device, view));
            self.changed.remove(&record);
        }
        let records = inbox.records();
        if records != self.stored && !self.must_read_all {
            self.stored = device.rows(move |rows| rows.put(ROW, &records).map(|()| records)).await?;
        }
        Ok(())
    }
}
