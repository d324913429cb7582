//! Measurements in real time: plain `floodline` processes with their own clocks, discovery, TCP and syncs, in two
//! network namespaces that are joined now and then by a radio with a rate, a delay and losses.

mod air;
mod backlog;
mod crowd;
mod latency;
mod network;
mod pass;
mod plain;
mod trial;
mod uses;

pub use air::Radio;
pub use backlog::Backlog;
pub use crowd::{Crowd, CrowdReport};
pub use latency::{Latencies, Latency};
pub use pass::{Pass, PassReport};
pub use trial::{Trial, TrialReport};
