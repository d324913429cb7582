//! What a device has refused for lack of room, since its process started.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Clones share their counts. A full drive costs the host its replica, and the host then refuses writes itself, so the
/// counts must outlast any one replica.
#[derive(Clone, Default)]
pub struct Refusals(Arc<Counts>);

#[derive(Default)]
struct Counts {
    writes: AtomicU64,
    carries: AtomicU64,
    forgiven: AtomicU64,
}

impl Refusals {
    /// One of the device's own writes has been refused.
    pub fn note_write(&self) {
        self.0.writes.fetch_add(1, Relaxed);
    }

    pub(crate) fn note_carries(&self, count: u64) {
        self.0.carries.fetch_add(count, Relaxed);
    }

    pub fn writes(&self) -> u64 {
        self.0.writes.load(Relaxed)
    }

    pub(crate) fn carries(&self) -> u64 {
        self.0.carries.load(Relaxed)
    }

    /// How many of them are too long ago to raise an alarm.
    pub(crate) fn forgiven(&self) -> u64 {
        self.0.forgiven.load(Relaxed)
    }

    pub(crate) fn forgive(&self, count: u64) {
        self.0.forgiven.store(count, Relaxed);
    }
}
