//! What every part of a replica needs from its host: the disk, the clocks, randomness, timers and the outgoing actions.
//!
//! A part borrows this beside its own state. It writes to the timers and actions at once, so their order is that of the calls.

use floodline_disk::Disk;
use floodline_record::Timestamp;
use rand_chacha::ChaCha20Rng;

use crate::meter::Meter;
use crate::port::{Action, Millis};
use crate::release::Wire;
use crate::timers::Timers;
use crate::waits::{Downtime, Elapsed};
use crate::workers::Workers;

pub struct Context {
    pub disk: Box<dyn Disk>,
    /// The disk takes no writes in this run.
    pub is_read_only: bool,
    /// The newest wire version that this device speaks.
    pub wire: Wire,
    /// The time of day. Nothing that is promised depends on it.
    pub wall: Timestamp,
    /// Time that this device has been running or asleep, over all its starts.
    pub now: Millis,
    pub downtime: Downtime,
    pub rng: ChaCha20Rng,
    pub timers: Timers,
    /// What the next poll will return.
    pub actions: Vec<Action>,
    pub workers: Workers,
    pub meter: Meter,
}

impl Context {
    pub fn elapsed(&self) -> Elapsed {
        self.downtime.after(self.now)
    }

    /// An empty disk of 1 MB, at time zero, for testing a part by itself.
    pub fn in_memory() -> Self {
        let (disk, rng) = (
            Box::new(floodline_disk::MemoryDisk::new(1 << 20)),
            rand_chacha::rand_core::SeedableRng::from_seed([0; 32]),
        );
        Self {
            disk,
            is_read_only: false,
            wire: Wire::default(),
            wall: Timestamp(0),
            now: Millis(0),
            downtime: Downtime::default(),
            rng,
            timers: Timers::default(),
            actions: Vec::new(),
            workers: Workers::default(),
            meter: Meter::default(),
        }
    }
}
