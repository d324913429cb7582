//! The recorder, which the lab tells of everything that happens in a run.

mod clients;
mod closing;
mod disks;
mod reduce;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, RwLock, atomic::Ordering};

use floodline_api::{DeviceId, RecordId, UpdateId};
use floodline_record::Timestamp;
use floodline_replica::Millis;

pub use self::clients::Call;
use crate::history::{Device, Event, Fate, History, What, index};

/// Beyond this many writes, only a sample of the records is followed.
const MOST_WRITES_FOLLOWED: u64 = 150_000;

/// Clones write to the same history, from any thread. Events are ordered by their time, and then as they were told.
#[derive(Clone, Default)]
pub struct Recorder(Option<Arc<Recording>>);

struct Recording {
    start: Timestamp,
    one_record_in: u32,
    devices: Vec<Device>,
    by_name: HashMap<String, DeviceId>,
    /// The updates of the followed records.
    followed: RwLock<HashSet<UpdateId>>,
    events: Mutex<Vec<Event>>,
    next_call: AtomicU64,
    /// Writes that are not yet answered, by call.
    open_writes: Mutex<BTreeMap<u64, Event>>,
    rows: Mutex<disks::Rows>,
    disks: Vec<Mutex<disks::Known>>,
    clocks: Vec<AtomicU64>,
    every_commit: AtomicBool,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    // A device's panic is itself worth recording, so the history must outlive it.
    mutex.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
}

impl Recorder {
    /// `devices` are in the order of their ids. `writes` is about how many there will be, staged ones included.
    pub fn new(devices: Vec<Device>, start: Timestamp, writes: u64) -> Self {
        Self(Some(Arc::new(Recording {
            start,
            one_record_in: writes.div_ceil(MOST_WRITES_FOLLOWED).max(1) as u32,
            by_name: devices.iter().zip(1..).map(|(device, id)| (device.name.clone(), DeviceId(id))).collect(),
            followed: RwLock::default(),
            events: Mutex::default(),
            next_call: AtomicU64::default(),
            open_writes: Mutex::default(),
            rows: Mutex::default(),
            disks: devices.iter().map(|_| Mutex::default()).collect(),
            clocks: devices.iter().map(|_| AtomicU64::default()).collect(),
            every_commit: AtomicBool::default(),
            devices,
        })))
    }

    /// A recorder that keeps nothing.
    pub fn off() -> Self {
        Self(None)
    }

    pub fn befell(&self, at: Millis, device: DeviceId, fate: Fate) {
        let Some(recording) = &self.0 else { return };
        if matches!(fate, Fate::DiskLost | Fate::Destroyed) {
            *lock(&recording.disks[index(device)]) = disks::Known::default();
        }
        recording.note(at, device, What::Befell(fate));
    }

    /// Two devices, and with them their camps, have come in range of each other.
    pub fn met(&self, at: Millis, a: DeviceId, b: DeviceId) {
        if let Some(recording) = &self.0 {
            recording.note(at, a, What::Met(b));
        }
    }

    /// Takes the history. A recorder that is off gives an empty one.
    pub fn finish(&self) -> History {
        let Some(recording) = &self.0 else { return History::default() };
        let mut events = std::mem::take(&mut *lock(&recording.events));
        events.extend(std::mem::take(&mut *lock(&recording.open_writes)).into_values());
        events.sort_by_key(|event| event.at);
        History {
            start: recording.start.0,
            one_record_in: recording.one_record_in,
            every_commit: recording.every_commit.load(Ordering::Relaxed),
            devices: recording.devices.clone(),
            rows: std::mem::take(&mut *lock(&recording.rows)).pieces,
            events,
        }
    }
}

impl Recording {
    fn note(&self, at: Millis, device: DeviceId, what: What) {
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
