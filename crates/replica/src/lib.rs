//! One device's decisions, with no sockets, clock or runtime: inputs go in, and actions come out.
#![allow(unused)]

mod port;

use floodline_api::{Request, Session};
use floodline_disk::{Disk, DiskError};
use floodline_fleet::Enrolment;
pub use port::*;

#[derive(Clone, Default)]
pub struct Checks;

impl Checks {
    /// Remembers what it has checked. The default remembers nothing.
    pub fn remembering() -> Self {
        Self
    }
}

pub struct Replica;

impl Replica {
    /// `seed` must be fresh randomness at every start.
    pub fn open(
        enrolment: Enrolment,
        disk: Box<dyn Disk>,
        options: Options,
        seed: [u8; 32],
        now: Now,
    ) -> Result<Self, DiskError> {
        todo!()
    }
    /// Sets the clock. Call it before any other input, and at `next_wake`. Then `poll`.
    pub fn tick(&mut self, now: Now) {
        todo!()
    }
    /// When a timer is next due, on the steady clock. Valid after `poll`.
    pub fn next_wake(&self) -> Option<Millis> {
        todo!()
    }
    /// Every beacon that can be heard now, whenever that changes.
    pub fn hear(&mut self, heard: Vec<Heard>) {
        todo!()
    }
    /// A neighbour has connected.
    pub fn accept(&mut self) -> LinkId {
        todo!()
    }
    pub fn receive(&mut self, link: LinkId, bytes: &[u8]) {
        todo!()
    }
    pub fn closed(&mut self, link: LinkId) {
        todo!()
    }
    /// Always answered by one `Action::Respond`, within a few seconds.
    pub fn request(&mut self, request: Request, session: Option<&Session>) -> Ticket {
        todo!()
    }
    /// Acts on the inputs so far, syncs the disk, and only then says what to do. After an error, drop the replica.
    pub fn poll(&mut self) -> Result<Vec<Action>, DiskError> {
        todo!()
    }
    /// Up to `room` bytes for the link, most urgent first. Empty when there is nothing to send.
    /// Call it only after `poll`, with no input in between. It needs no `poll` after it.
    pub fn transmit(&mut self, link: LinkId, room: usize) -> Result<Vec<u8>, DiskError> {
        todo!()
    }
    /// For rows of `Table::Desk`. The next `poll` syncs them.
    pub fn disk(&mut self) -> &mut dyn Disk {
        todo!()
    }
}

/// Reads what a disk holds, for those who would not take a device's word for it.
pub mod audit {
    use floodline_disk::Table;
    use floodline_record::{Body, Update, UpdateId};

    #[derive(Default)]
    pub struct Contents {
        pub summaries: Vec<Update>,
        pub bodies: Vec<(UpdateId, Body)>,
    }

    /// The tables in which a device holds updates. The others are indexes and spare copies.
    pub const HOLDING: [Table; 5] = [Table::Outbox, Table::Waiting, Table::Loose, Table::Slices, Table::Parcels];

    /// Decodes one row. A device holds an update if it has its summary and, where that names one, its body.
    pub fn row(table: Table, value: &[u8]) -> Option<Contents> {
        todo!()
    }
}

/// A shortcut to the state of a fleet that made its first records together, at one site.
pub mod staging {
    use floodline_api::{Create, RecordId};
    use floodline_disk::Disk;
    use floodline_fleet::Enrolment;
    use floodline_record::{DeviceId, Timestamp};

    /// The records that one camp's devices made.
    pub struct Batch;

    impl Batch {
        /// `creates` have no `about`. Batches can be made in parallel; a camp may have several, each with its own `number`.
        /// `members` is the whole fleet, in order. Returns each create's id too.
        pub fn new(
            members: &[Enrolment],
            number: u32,
            at: Timestamp,
            creates: Vec<(DeviceId, Create)>,
        ) -> (Self, Vec<RecordId>) {
            todo!()
        }
    }

    pub struct Staging;

    impl Staging {
        pub fn new(members: &[Enrolment], batches: Vec<Batch>) -> Self {
            todo!()
        }
        /// Writes and commits the rows that every shelter has alike, so that they can be copied or shared.
        pub fn fill_common_to_shelters(&self, disk: &mut dyn Disk) {
            todo!()
        }
        /// Writes and commits one device's rows. A shelter's disk must already have the common ones.
        pub fn fill(&self, device: &Enrolment, disk: &mut dyn Disk) {
            todo!()
        }
    }
}
