//! The recorder, which the lab tells of everything that happens in a run.

mod clients;
mod closing;
mod disks;
mod erasures;
pub mod reduce;
mod stand_ins;
mod unsampled;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, RwLock};
use std::time::Duration;

use floodline_api::{DeviceId, RecordId, UpdateId};
use floodline_meter::Step;
use floodline_record::Timestamp;

use crate::MAX_STEP;
use crate::history::{Device, Event, Fate, History, Steps, Unsampled, What, index};

/// Beyond this many writes, only a sample of the records is followed.
const MOST_WRITES_FOLLOWED: u64 = 150_000;
/// Nor are more than this many search hits kept, each of which takes about half a kilobyte.
const MOST_HITS_FOLLOWED: u64 = 24_000_000;

/// Any thread may tell it things. Events are ordered by their time from the start, and then as they were told.
pub struct Recorder {
    start: Timestamp,
    one_record_in: u32,
    devices: Vec<Device>,
    by_name: HashMap<String, DeviceId>,
    /// The updates of the followed records.
    followed: RwLock<HashSet<UpdateId>>,
    events: Mutex<Vec<Event>>,
    /// For each device, its unanswered requests by ticket.
    open: Vec<Mutex<HashMap<u64, clients::Asked>>>,
    censuses: Mutex<BTreeSet<Duration>>,
    contacts: Mutex<Vec<(Duration, String, String)>>,
    rows: Mutex<disks::Rows>,
    disks: Vec<Mutex<disks::Known>>,
    steps: Vec<Mutex<Steps>>,
    stand_ins: Mutex<stand_ins::StandIns>,
    /// The records of each erasure.
    erasures: Mutex<std::collections::BTreeMap<floodline_api::ErasureId, Vec<RecordId>>>,
    /// The devices that change camp, and the shelters of their camps.
    movers: HashSet<DeviceId>,
    hosts: HashSet<DeviceId>,
    unsampled: Mutex<Unsampled>,
    every_commit: AtomicBool,
    partial: AtomicBool,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    // A device's panic is itself worth recording, so the history must outlive it.
    mutex.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
}

impl Recorder {
    /// `devices` are in the order of their ids. `writes` is about how many there will be, staged ones included.
    pub fn new(devices: Vec<Device>, start: Timestamp, writes: u64) -> Self {
        Self {
            start,
            one_record_in: writes.div_ceil(MOST_WRITES_FOLLOWED).max(1) as u32,
            by_name: devices.iter().zip(1..).map(|(device, id)| (device.name.clone(), DeviceId(id))).collect(),
            followed: RwLock::default(),
            events: Mutex::default(),
            open: devices.iter().map(|_| Mutex::default()).collect(),
            censuses: Mutex::default(),
            contacts: Mutex::default(),
            rows: Mutex::default(),
            disks: devices.iter().map(|_| Mutex::default()).collect(),
            steps: devices.iter().map(|_| Mutex::default()).collect(),
            stand_ins: Mutex::default(),
            erasures: Mutex::default(),
            movers: HashSet::new(),
            hosts: HashSet::new(),
            unsampled: Mutex::default(),
            every_commit: AtomicBool::default(),
            partial: AtomicBool::default(),
            devices,
        }
    }

    /// Searches will list up to this many records in all, which may call for a smaller sample.
    pub fn expect_hits(&mut self, hits: u64) {
        self.follow_at_most(hits.div_ceil(MOST_HITS_FOLLOWED) as u32);
    }

    pub fn follow_at_most(&mut self, one_record_in: u32) {
        self.one_record_in = self.one_record_in.max(one_record_in);
    }

    /// It will be told of only some devices, and its history will be merged with the others'.
    pub fn expect_only_a_part(&self) {
        self.partial.store(true, Ordering::Relaxed);
    }

    pub fn befell(&self, at: Duration, device: DeviceId, fate: Fate) {
        if matches!(fate, Fate::DiskLost | Fate::Salvaged | Fate::Destroyed) {
            *lock(&self.disks[index(device)]) = disks::Known::default();
        }
        self.note(at, device, What::Befell(fate));
    }

    pub fn worked(&self, at: Duration, device: DeviceId, step: &Step) {
        let (Steps { count, costly }, cost) = (&mut *lock(&self.steps[index(device)]), step.work.cost());
        *count += 1;
        if cost > MAX_STEP / 10 || costly.last().is_none_or(|(_, last)| last.work.cost() < cost) {
            costly.pop_if(|(_, last)| last.work.cost() <= MAX_STEP / 10);
            costly.push((at, step.clone()));
        }
    }

    /// A contact begins. Each side is a device or a camp.
    pub fn met(&self, at: Duration, a: &str, b: &str) {
        lock(&self.contacts).push((at, a.into(), b.into()));
    }

    /// Takes the history.
    pub fn finish(&self) -> History {
        let mut events = std::mem::take(&mut *lock(&self.events));
        events.extend(self.unanswered());
        events.extend(lock(&self.censuses).iter().map(|&at| Event { at, device: DeviceId(1), what: What::Census }));
        events.sort_by_key(|event| event.at);
        let steps = (1..).map(DeviceId).zip(self.steps.iter().map(|steps| std::mem::take(&mut *lock(steps))));
        let mut history = History {
            steps: steps.filter(|(_, steps)| steps.count > 0).collect(),
            unsampled: self.take_unsampled(),
            start: self.start.0,
            one_record_in: self.one_record_in,
            every_commit: self.every_commit.load(Ordering::Relaxed),
            devices: self.devices.clone(),
            rows: std::mem::take(&mut *lock(&self.rows)).pieces,
            events,
            contacts: std::mem::take(&mut *lock(&self.contacts)),
        };
        lock(&self.stand_ins).translate_rest(&mut history);
        history
    }

    fn note(&self, at: Duration, device: DeviceId, what: What) {
        lock(&self.events).push(Event { at, device, what });
    }

    fn follows(&self, record: RecordId) -> bool {
        reduce::hash(&record.to_key()).is_multiple_of(self.one_record_in.into())
    }

    fn follow(&self, update: UpdateId) {
        if self.one_record_in > 1 {
            self.followed.write().expect("no panic while held").insert(update);
        }
    }

    fn follows_update(&self, update: UpdateId) -> bool {
        self.one_record_in == 1 || self.followed.read().expect("no panic while held").contains(&update)
    }
}
