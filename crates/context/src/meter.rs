//! Counts the costly work that a simulator cannot see from outside a replica, so that it can charge time for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

#[derive(Clone, Copy)]
pub enum Work {
    /// Of the index, for a client or a member.
    Search,
    Read,
    /// Each summary of a stored segment that is opened again.
    Decoding,
    /// Each position whose write is looked up in the log.
    Position,
}

/// Clones share their counts. The default counts nothing.
#[derive(Clone, Default)]
pub struct Meter(Option<Arc<[AtomicUsize; 4]>>);

impl Meter {
    pub fn counting() -> Self {
        Self(Some(Arc::default()))
    }

    pub fn add(&self, work: Work, count: usize) {
        if let Some(counts) = &self.0 {
            counts[work as usize].fetch_add(count, Relaxed);
        }
    }

    /// The count since it was last taken.
    pub fn take(&self, work: Work) -> usize {
        self.0.as_ref().map_or(0, |counts| counts[work as usize].swap(0, Relaxed))
    }
}
