//! The replica's estimate of the time, for other threads to read without waiting for a turn.

use std::sync::{Arc, Mutex, PoisonError};

use floodline_api::TimeEstimate;

/// The estimate at the replica's last turn, and by how many seconds the replica's clock was ahead of the computer's.
#[derive(Clone, Default)]
pub(crate) struct SharedTime(Arc<Mutex<(TimeEstimate, i64)>>);

impl SharedTime {
    pub fn set(&self, estimate: TimeEstimate, clock_ahead: i64) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = (estimate, clock_ahead);
    }

    pub fn now(&self) -> TimeEstimate {
        let (estimate, clock_ahead) = *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        estimate.at(crate::wall_clock().0 + clock_ahead)
    }
}
