//! What every part of a replica needs from its host: the disk, the clocks, randomness, timers and the outgoing actions.
//!
//! A part borrows this beside its own state. It writes to the timers and actions at once, so their order is that of the calls.

use floodline_disk::Disk;
use floodline_record::Timestamp;
use rand_chacha::ChaCha20Rng;

use crate::port::{Action, Millis};
use crate::timers::Timers;

pub(crate) struct Context {
    pub disk: Box<dyn Disk>,
    /// The time of day. Nothing that is promised depends on it.
    pub wall: Timestamp,
    /// Time that this device has been running, over all its starts.
    pub now: Millis,
    pub rng: ChaCha20Rng,
    pub timers: Timers,
    /// What the next poll will return.
    pub actions: Vec<Action>,
}
