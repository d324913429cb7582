//! How a scenario is played.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};

use floodline_replica::{Policy, PushPolicy};
use rayon::prelude::*;

use crate::observer::Observer;
use crate::{Share, Time};

#[derive(Clone)]
pub struct Settings {
    /// Decides every key and every random choice. The number of threads decides nothing.
    pub seed: u64,
    /// With 1, everything happens on the calling thread.
    pub threads: usize,
    pub policy: Policy,
    /// Only simulated devices can be given another than the default.
    pub push: PushPolicy,
    /// One way, on every link.
    pub latency: Time,
    /// Simulated devices hand over their bytes in small pieces of random sizes. That tests framing, and the gain was
    /// not measured. It is off because real links do not behave so. Turn it on in fault tests (journal/the-lab.md).
    pub ragged: bool,
    /// A simulated `rollback` puts back only the data folder, and leaves the mementos outside it. It is off because an older
    /// image of the whole disk is the harsher fault. Turn it on to test mementos (journal/witnessing-an-erasure.md).
    pub keeps_mementos: bool,
    /// An edit names the values that its person read, and replaces only those. That tests `seen`, and the gain was not
    /// measured. It is off because the scenarios' edits name nothing. Turn it on to test disputes (journal/the-lab.md).
    pub careful_edits: bool,
    /// The devices, by index, that were enrolled after the fleet set out, so that no other knows of them at first.
    pub latecomers: BTreeSet<usize>,
    /// The devices, by index, that are given the next release, each with the time. A device runs it from its next start.
    pub upgrades: BTreeMap<usize, Time>,
    /// The fleet is founded as one district, whatever the scenario's camps say. That gives the figures to compare a
    /// divided fleet with. It is off because it is slower on any province (journal/districts.md).
    pub one_district: bool,
    /// The first districts of some vehicles, by index, with `None` for a border carrier. The others learn theirs.
    pub vehicle_districts: BTreeMap<usize, Option<String>>,
    /// Shelters, by index and in rank order, that are preferred as publishers to the first in the list of devices.
    pub publishers: Vec<usize>,
    /// Pairs of devices, by index, of which the first does not hear the second, even in one camp or contact. Each has
    /// the time at which that ends, if it does.
    pub deaf: BTreeMap<(usize, usize), Option<Time>>,
    /// How many writes of each sort to time on their way to every shelter, besides the probes.
    pub samples: usize,
    /// Devices are asked for their counters as each pass of under 2 seconds begins and ends. That shows where
    /// such a pass's bytes go. It is off because it adds requests, at a cost that was not measured. Turn it on to study
    /// short passes (journal/short-contacts.md).
    pub meters_short_passes: bool,
    /// Only one camp in this many keeps real indexes, and the other simulated devices read their records from one pool. It is
    /// off because those camps make no searches. Turn it on to play a province. journal/pooled-indexes.md has what it gains.
    pub index_one_in: Option<NonZeroUsize>,
    /// Simulated devices take time to compute, which shows a hub that falls behind and a phone that cannot keep up with its
    /// radio. It is off because its rates are one computer's. Turn it on to study load (journal/charging-for-computing.md).
    pub charges_for_computing: bool,
    pub observer: Option<Arc<dyn Observer>>,
    pub progress: Arc<Progress>,
    /// Other hosts play the rest of the devices.
    pub share: Option<Share>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            seed: 1,
            threads: std::thread::available_parallelism().map_or(1, usize::from),
            policy: Policy::default(),
            push: PushPolicy::default(),
            latency: Time::ZERO,
            ragged: false,
            keeps_mementos: false,
            careful_edits: false,
            latecomers: BTreeSet::new(),
            upgrades: BTreeMap::new(),
            one_district: false,
            vehicle_districts: BTreeMap::new(),
            publishers: Vec::new(),
            deaf: BTreeMap::new(),
            samples: 0,
            meters_short_passes: false,
            index_one_in: None,
            charges_for_computing: false,
            observer: None,
            progress: Arc::default(),
            share: None,
        }
    }
}

impl Settings {
    /// Random bytes that depend only on the seed, the purpose and the number.
    pub(crate) fn draw(&self, purpose: &str, number: usize) -> [u8; 32] {
        *blake3::hash(format!("{} {purpose} {number}", self.seed).as_bytes()).as_bytes()
    }

    /// Maps in order, in parallel if that is allowed.
    pub(crate) fn map<T: Sync, U: Send>(&self, items: &[T], make: impl Fn(&T) -> U + Sync + Send) -> Vec<U> {
        if self.threads > 1 { items.par_iter().map(make).collect() } else { items.iter().map(make).collect() }
    }
}

/// Lets another thread follow a run, and stop it.
#[derive(Default)]
pub struct Progress {
    reached: AtomicI64,
    /// The scenario's events, and how many have been started.
    pub(crate) events: AtomicU64,
    pub(crate) played: AtomicU64,
    interrupted: AtomicBool,
}

impl Progress {
    /// The time that the slowest camp has reached.
    pub fn reached(&self) -> Time {
        Time(self.reached.load(Relaxed))
    }

    /// Of the scenario's events, from 0 to 1. While people write, this is the better guide to how long is left.
    pub fn played(&self) -> f64 {
        (self.played.load(Relaxed) as f64 / self.events.load(Relaxed).max(1) as f64).min(1.0)
    }

    pub(crate) fn reach(&self, time: Time) {
        self.reached.store(time.0, Relaxed);
    }

    pub fn interrupt(&self) {
        self.interrupted.store(true, Relaxed);
    }

    pub fn is_interrupted(&self) -> bool {
        self.interrupted.load(Relaxed)
    }
}
