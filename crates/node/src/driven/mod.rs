//! The lab's surroundings: the clock, the beacons and every link come over one socket, in lockstep.
//!
//! The lab sends an [`Order`], the device takes exactly one turn, and it sends back one [`Report`]. So the lab
//! knows when a camp has gone quiet, and can skip to whatever is next. Clients still use the HTTP API. The
//! lab numbers its own calls in a header, and its order says how many belong to the turn.

mod switchboard;

use std::io::{self, BufReader, Read, Write};
use std::time::Duration;

use floodline_disk::DiskError;
use floodline_platform::LocalSocket;
use floodline_replica::{Action, Millis, Now, Replica};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use switchboard::{FIRST_ACCEPTED_LINK, Input, Output, SEND_BUFFER_BYTES, Switchboard};

use crate::Surroundings;

pub const CALL_HEADER: &str = "floodline-call";

/// The first order only opens the replica, as does the first after a [`Report::Failed`].
#[derive(Default, Serialize, Deserialize)]
pub struct Order {
    pub now: Now,
    pub inputs: Vec<Input>,
    /// How many numbered calls the lab has just made.
    pub calls: usize,
}

#[derive(Serialize, Deserialize)]
pub enum Report {
    /// `answered` are the numbers of the calls whose responses can now be read.
    Turn {
        outputs: Vec<Output>,
        answered: Vec<u64>,
        wake: Option<Millis>,
    },
    Failed(DiskError),
}

/// One end of the socket between the lab and a device.
pub struct Tether(BufReader<LocalSocket>);

impl Tether {
    pub fn new(socket: LocalSocket) -> Self {
        Self(BufReader::with_capacity(2 * SEND_BUFFER_BYTES, socket))
    }

    pub fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let mut frame = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
        let length = frame.len() as u32 - 4;
        frame[..4].copy_from_slice(&length.to_le_bytes());
        self.0.get_mut().write_all(&frame)
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length)?;
        let mut frame = vec![0; u32::from_le_bytes(length) as usize];
        self.0.read_exact(&mut frame)?;
        postcard::from_bytes(&frame).map_err(io::Error::other)
    }
}

pub struct Driven {
    tether: Tether,
    switchboard: Switchboard,
    calls: usize,
    answered: Vec<u64>,
    owes_report: bool,
    clock_ahead: i64,
}

impl Driven {
    /// The process ends when the socket closes, so that none outlives its lab.
    pub fn new(socket: LocalSocket) -> Self {
        let (switchboard, calls, answered, owes_report) = Default::default();
        Self { tether: Tether::new(socket), switchboard, calls, answered, owes_report, clock_ahead: 0 }
    }

    fn next_order(&mut self) -> Order {
        self.owes_report = true;
        self.tether.receive().unwrap_or_else(|_| std::process::exit(0))
    }

    fn report(&mut self, report: Report) {
        if std::mem::take(&mut self.owes_report) && self.tether.send(&report).is_err() {
            std::process::exit(0);
        }
    }

    fn report_turn(&mut self, wake: Option<Millis>) {
        let (outputs, answered) = (self.switchboard.outputs(), std::mem::take(&mut self.answered));
        self.report(Report::Turn { outputs, answered, wake });
    }
}

impl Surroundings for Driven {
    fn now(&mut self) -> Now {
        self.next_order().now
    }

    fn has_own_clock(&self) -> bool {
        false
    }

    fn deliver(&mut self, replica: &mut Replica) {
        // The order that opened the replica has yet to be answered.
        self.report_turn(None);
        let order = self.next_order();
        self.calls = order.calls;
        self.clock_ahead = order.now.wall.0 - crate::wall_clock().0;
        self.switchboard.deliver(replica, order.now, order.inputs);
    }

    fn clock_ahead(&self) -> i64 {
        self.clock_ahead
    }

    fn calls_due(&self) -> usize {
        self.calls
    }

    fn answered(&mut self, call: u64) {
        self.answered.push(call);
    }

    fn act(&mut self, action: Action) {
        self.switchboard.act(action);
    }

    fn transmit(&mut self, replica: &mut Replica) -> Result<(), DiskError> {
        self.switchboard.transmit(replica, SEND_BUFFER_BYTES)
    }

    /// The waiting is done in `deliver`.
    fn patience(&mut self, wake: Option<Millis>) -> Option<Duration> {
        self.report_turn(wake);
        Some(Duration::ZERO)
    }

    fn reset(&mut self, failure: &DiskError) {
        (self.switchboard, self.answered) = Default::default();
        self.report(Report::Failed(failure.clone()));
    }
}
