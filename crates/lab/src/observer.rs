//! Watching a run from outside the devices.

use std::sync::Arc;

use floodline_api::{Create, DeviceId, RecordId, Request, Response, Session, Stage, UpdateId};
use floodline_disk::{Disk, DiskError, Table};
use floodline_replica::Ticket;
use floodline_replica::meter::Step;

use crate::Time;
use crate::scenario::FaultKind;

/// Calls come from many threads. They are in order for each device, but one camp may run hours ahead
/// of another. A cause on one device is always earlier, by `at`, than its effect on another.
pub trait Observer: Send + Sync {
    fn observe(&self, at: Time, device: DeviceId, happening: Happening<'_>);

    /// Whether to be told of every commit. Only simulated disks can tell.
    fn wants_commits(&self) -> bool {
        false
    }

    /// Whether to be shown this device's whole disk now.
    fn wants_disk(&self, _at: Time, _device: DeviceId, _occasion: Occasion) -> bool {
        false
    }
}

#[derive(Clone, Copy)]
pub enum Happening<'a> {
    /// One of the records that exist at the start, and the device that made it.
    Existing {
        record: RecordId,
        create: &'a Create,
    },
    /// The device is running: at first, or again after a fault.
    Started,
    /// The device is now in this camp, or on its own.
    Moved(Option<&'a str>),
    /// A client's request. Tickets are never reused on one device. A fault may leave it unanswered.
    Request {
        ticket: Ticket,
        request: &'a Request,
        session: Option<&'a Session>,
        asker: Asker,
    },
    Response {
        ticket: Ticket,
        response: &'a Response,
    },
    /// The device says, unasked, that one of its writes has reached a stage.
    Staged {
        update: UpdateId,
        stage: Stage,
    },
    /// The costliest thing that a simulated device has just done in one go.
    Worked(&'a Step),
    /// A fault is about to strike. Whatever it does to the disk comes with no `Commit`.
    Fault {
        kind: FaultKind,
        span: Time,
    },
    /// The device stopped because of its disk, and will be started again.
    DiskFailed(&'a DiskError),
    /// Rows that have just been synced, in order, and the bytes that the device now has on disk.
    Commit {
        rows: &'a [RowChange<'a>],
        bytes: u64,
    },
    /// What is durably on the disk, and the size of all the device's files.
    Disk {
        occasion: Occasion,
        disk: &'a dyn Disk,
        bytes: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    /// Someone in the scenario.
    Person,
    /// The lab, taking a measurement.
    Lab,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    /// Before the device first starts.
    Start,
    Hourly,
    BeforeFault,
    /// After a fault, or after starting again on a disk that had failed.
    AfterFault,
    End,
}

#[derive(Clone, Copy, Debug)]
pub struct RowChange<'a> {
    pub table: Table,
    pub key: &'a [u8],
    /// Missing for a delete.
    pub value: Option<&'a [u8]>,
}

/// Each is shown whatever either wants.
impl<A: Observer, B: Observer> Observer for (Arc<A>, Arc<B>) {
    fn observe(&self, at: Time, device: DeviceId, happening: Happening<'_>) {
        self.0.observe(at, device, happening);
        self.1.observe(at, device, happening);
    }

    fn wants_commits(&self) -> bool {
        self.0.wants_commits() || self.1.wants_commits()
    }

    fn wants_disk(&self, at: Time, device: DeviceId, occasion: Occasion) -> bool {
        self.0.wants_disk(at, device, occasion) || self.1.wants_disk(at, device, occasion)
    }
}
