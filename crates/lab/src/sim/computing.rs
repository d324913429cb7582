//! How long a simulated device's step would take on its own hardware. It goes by counted work, so a seed still replays a run.
//!
//! The rates are the CPU times of release programs on one core of a server. See journal/charging-for-computing.md.

use floodline_fleet::Role;
use floodline_replica::meter::{self, Work};

use crate::Time;

/// All rates are in microseconds. A shelter's write takes 900 alone, and 320 among 128 that share their syncs.
const WRITE: f64 = 320.0;
const SYNC: f64 = 580.0;
const READ: f64 = 420.0;
/// Among 20,000 records.
const SEARCH: f64 = 14_000.0;
const DECODING_A_SUMMARY: f64 = 5.5;
const SENDING_A_BYTE: f64 = 0.0067;

/// What one step did, as seen from outside the replica.
#[derive(Default)]
pub struct Counts {
    /// Single writes that were signed, placed, copied or kept waiting.
    pub writes: usize,
    pub syncs: usize,
    /// Updates that were new to the log.
    pub news: usize,
    pub bytes_received: usize,
    pub bytes_sent: usize,
    pub metered: meter::Counts,
}

pub fn time_for(role: Role, counts: &Counts) -> Time {
    // A shelter also indexes every update, and matches the names that come with bodies.
    let (an_update, a_byte, slowness) = match role {
        Role::Shelter => (41.0, 0.300, 1.0),
        Role::Truck => (20.0, 0.046, 1.0),
        Role::Drone => (20.0, 0.046, 5.0),
        Role::Handheld => (34.0, 0.056, 5.0),
    };
    let work = [
        (counts.writes, WRITE),
        (counts.syncs, SYNC),
        (counts.news, an_update),
        (counts.bytes_received, a_byte),
        (counts.bytes_sent, SENDING_A_BYTE),
        (counts.metered[Work::Read] as usize, READ),
        (counts.metered[Work::Search] as usize, SEARCH),
        (counts.metered[Work::Decoding] as usize, DECODING_A_SUMMARY),
    ];
    Time((slowness * work.into_iter().map(|(count, rate)| count as f64 * rate).sum::<f64>()) as i64)
}
