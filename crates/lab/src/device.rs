//! All that the engine needs of a device, be it simulated or a real process.

use floodline_api::{Request, Response, Session, Stage, UpdateId};
use floodline_disk::{Disk, DiskError};
use floodline_replica::{Address, Heard, LinkId, Now, Ticket};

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
    fn step(&mut self, at: Time, now: Now, inputs: Vec<Input>) -> Result<Turn, Trouble>;

    /// Kills it. With `power`, what was not synced is lost.
    fn stop(&mut self, power: bool);

    /// Only `KeepImage` is done to a device that is running.
    fn tamper(&mut self, tampering: Tampering) -> Result<(), Trouble>;

    fn disk_use(&mut self) -> DiskUse;

    /// Shows what is durably on the disk.
    fn inspect(&mut self, visit: &mut dyn FnMut(&dyn Disk)) -> Result<(), Trouble>;
}

/// The most that a device hands over for one link at a time, as a socket's buffer would allow.
pub const SEND_BUFFER_BYTES: usize = 16 * 1024;

/// The engine numbers the links that a device accepts, from here up. The device numbers those that it dials.
pub const FIRST_ACCEPTED_LINK: u64 = 1 << 63;

#[derive(Debug)]
pub enum Input {
    Hear(Vec<Heard>),
    Accept(LinkId),
    Receive(LinkId, Vec<u8>),
    /// The link's last `Send`, which had `more`, has all gone out.
    Drained(LinkId),
    Closed(LinkId),
    Request {
        ticket: Ticket,
        request: Request,
        session: Option<Session>,
    },
}

#[derive(Debug)]
pub enum Output {
    Beacon(Option<Vec<u8>>),
    Dial {
        link: LinkId,
        address: Address,
    },
    /// With `more`, the buffer is full, and the device sends nothing else on the link until it is `Drained`.
    Send {
        link: LinkId,
        bytes: Vec<u8>,
        more: bool,
    },
    Close(LinkId),
    Respond {
        ticket: Ticket,
        response: Response,
    },
    Staged {
        update: UpdateId,
        stage: Stage,
    },
    News,
}

#[derive(Debug, Default)]
pub struct Turn {
    pub outputs: Vec<Output>,
    /// When it next wants a step, on its steady clock.
    pub wake: Option<floodline_replica::Millis>,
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
