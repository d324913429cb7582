//! Where a device's time, beacons and links come from. It is all that differs between the field and the lab.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::Duration;

use floodline_disk::DiskError;
use floodline_replica::{Action, Millis, Now, Replica};

/// Each turn of the device's loop calls `deliver`, hands the replica its clients' requests, syncs, calls `act` for
/// each action, and then `transmit` and `patience`. All calls are on the replica's thread.
pub trait Surroundings: Send {
    /// The time at which to open a replica.
    fn now(&mut self) -> Now;

    /// Whether `now` may be asked at any time. The lab's clock moves only with its orders.
    fn has_own_clock(&self) -> bool {
        true
    }

    /// How many seconds this device's clock is ahead of the computer's. Only the lab's ever is.
    fn clock_ahead(&self) -> i64 {
        0
    }

    /// Sets the replica's clock, and gives it the beacons, links and bytes that have come since the last turn.
    fn deliver(&mut self, replica: &mut Replica);

    /// Clients are waiting. Returns whether they may have this turn to themselves, with no call to `deliver`. The
    /// replica's clock then stands still, so none of its own work comes due ahead of their answers.
    fn gives_way(&mut self) -> bool {
        false
    }

    /// Whether `act` does nothing with `Staged` and `News`. A turn that has no other output then needs no sync.
    fn ignores_events(&self) -> bool {
        false
    }

    /// The disk beats it whenever it has read or written a row.
    fn pulse(&self) -> Pulse {
        Pulse::default()
    }

    /// How many numbered calls this turn must wait for. Only the lab numbers its calls.
    fn calls_due(&self) -> usize {
        0
    }

    /// A numbered call has had its answer.
    fn answered(&mut self, _call: u64) {}

    /// Is shown every action but responses. `Staged` and `News` have already gone to subscribers.
    fn act(&mut self, action: Action);

    /// Takes from the replica as much as each link has room for.
    fn transmit(&mut self, replica: &mut Replica) -> Result<(), DiskError>;

    /// How long the loop may sleep, if the replica's next timer is at `wake`. None is until the [`Bell`] rings.
    fn patience(&mut self, wake: Option<Millis>) -> Option<Duration>;

    /// The disk has failed, and the replica with it. Its links and its beacon are void, and the one that is
    /// opened next has heard nothing.
    fn reset(&mut self, failure: &DiskError);
}

/// Shows other threads that a long turn is getting on with its work. Clones share their count.
#[derive(Clone, Default)]
pub struct Pulse(Arc<AtomicU64>);

impl Pulse {
    pub(crate) fn beat(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    pub(crate) fn count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// Has the loop take another turn.
#[derive(Clone, Default)]
pub struct Bell(Arc<(Mutex<bool>, Condvar)>);

impl Bell {
    pub fn ring(&self) {
        *self.0.0.lock().unwrap_or_else(PoisonError::into_inner) = true;
        self.0.1.notify_one();
    }

    pub(crate) fn has_rung(&self) -> bool {
        *self.0.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn wait(&self, patience: Option<Duration>) {
        let rung = self.0.0.lock().unwrap_or_else(PoisonError::into_inner);
        let waited = self.0.1.wait_timeout_while(rung, patience.unwrap_or(Duration::MAX), |rung| !*rung);
        *waited.unwrap_or_else(PoisonError::into_inner).0 = false;
    }
}
