//! What every part of a replica is given and shares: the disk's typed rows and its budget, time, timers and positions.
//!
//! This is the replica's lowest layer. It knows nothing of what a log holds, or of what peers say to each other.

pub mod budget;
mod checks;
mod context;
pub mod fault;
pub use floodline_meter as meter;
pub mod port;
pub mod release;
pub mod rows;
pub mod time;
pub mod timers;
pub use floodline_record::trailing;
pub mod version;
pub mod waits;
pub mod workers;

pub use crate::checks::Checks;
pub use crate::context::Context;
pub use crate::port::{LinkId, Millis};
