//! All that the engine needs of a device, be it simulated or a real process.

use floodline_api::{RecordId, Request, Response, Session};
use floodline_disk::{Disk, DiskError};
pub use floodline_node::driven::{Input, Output};
use floodline_replica::meter::Step;
use floodline_replica::{Millis, Now, Replica, Ticket};

use crate::{Founding, LabError, Settings, Time};

/// Makes a scenario's devices, in order, stopped, with the existing records on their disks.
pub trait Host {
    fn devices(&self, founding: &Founding, settings: &Settings) -> Result<Vec<Box<dyn Device>>, LabError>;

    /// Whether its disks can tell an observer of each commit.
    fn reports_commits(&self) -> bool {
        false
    }
}

/// A device moves in lockstep with the engine: it does nothing between steps.
pub trait Device: Send {
    fn start(&mut self, at: Time, now: Now, seed: [u8; 32]) -> Result<(), Trouble>;

    /// Gives the device the time and its inputs, and returns once it has done all that it can.
    fn step(&mut self, at: Time, now: Now, inputs: Vec<Input>, calls: Vec<Call>) -> Result<Turn, Trouble>;

    /// How long its last step would have taken. Its outputs are held back until then, and so is its next step.
    fn computing_time(&mut self) -> Time {
        Time::ZERO
    }

    /// The costliest call of its replica in its last step, if its work is counted.
    fn take_worst_step(&mut self) -> Option<Step> {
        None
    }

    /// Kills it, and loses what was not synced.
    fn stop(&mut self);

    /// Only `KeepImage` is done to a device that is running.
    fn tamper(&mut self, tampering: Tampering) -> Result<(), Trouble>;

    /// False only if the record has certainly not reached this device's log. It spares the lab a search that must fail.
    fn may_have(&self, _record: RecordId) -> bool {
        true
    }

    /// Its replica, if that is running in this process.
    fn replica(&mut self) -> Option<&mut Replica> {
        None
    }

    /// What its cache keeps and what it watches for others, if its replica is running in this process.
    fn watching(&self) -> Option<floodline_replica::Watching<'_>> {
        None
    }

    fn disk_use(&mut self) -> DiskUse;

    /// The most that its process has had resident since it last started. Zero if it has no process, or that is not known.
    fn peak_memory_bytes(&self) -> u64 {
        0
    }

    /// Shows what is durably on the disk.
    fn inspect(&mut self, visit: &mut dyn FnMut(&dyn Disk)) -> Result<(), Trouble>;
}

/// A client's request.
#[derive(Debug)]
pub struct Call {
    pub ticket: Ticket,
    pub request: Request,
    pub session: Option<Session>,
}

#[derive(Debug, Default)]
pub struct Turn {
    pub outputs: Vec<Output>,
    /// To this step's calls, or earlier ones.
    pub responses: Vec<(Ticket, Response)>,
    /// When it next wants a step, on its steady clock.
    pub wake: Option<Millis>,
}

#[derive(Clone, Copy, Debug)]
pub enum Tampering {
    Wipe,
    /// Remembers the disk as it is, under a number.
    KeepImage(u32),
    RestoreImage(u32),
    /// The number picks the bit.
    FlipBit(u64),
    /// The number picks where the file ends.
    Truncate(u64),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct DiskUse {
    pub bytes: u64,
    pub peak_bytes: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum Trouble {
    /// The device has stopped as it should, and may be started again.
    #[error(transparent)]
    Disk(#[from] DiskError),
    /// Ends the run.
    #[error("{0}")]
    Breakdown(String),
}
