//! Keeps all that a thin link sends, overhead included, within its daily budget.
//!
//! The replica paces its own bytes, but cannot see packets, framing or keepalives. So each end also counts what crosses
//! in both directions, and takes nothing more from its replica until its last send has been paid for.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use floodline_replica::LinkClass;
use tokio::time::{Instant, sleep_until};

/// So that a handshake is not held up.
const BURST_BYTES: usize = 2048;

pub(super) struct Meter {
    class: LinkClass,
    debt: Mutex<Debt>,
}

struct Debt {
    paid_at: Instant,
    /// It moves only when this end sends, so a peer that never stops sending cannot put it off.
    next_turn: Instant,
}

impl Meter {
    pub fn new(class: LinkClass) -> Self {
        Self { class, debt: Mutex::new(Debt { paid_at: Instant::now(), next_turn: Instant::now() }) }
    }

    pub fn class(&self) -> LinkClass {
        self.class
    }

    fn debt(&self) -> MutexGuard<'_, Debt> {
        self.debt.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn time_for(&self, bytes: usize) -> Duration {
        let day = Duration::from_secs(24 * 60 * 60);
        self.class.bytes_per_day.map_or(Duration::ZERO, |budget| day.mul_f64(bytes as f64 / budget.max(1) as f64))
    }

    /// That many bytes have crossed, in either direction.
    pub fn count(&self, bytes: usize) {
        let mut debt = self.debt();
        debt.paid_at = debt.paid_at.max(Instant::now()) + self.time_for(bytes);
    }

    /// This end has sent something that could have waited. The next such thing waits until all so far is paid for.
    pub fn end_turn(&self) {
        let (mut debt, now) = (self.debt(), Instant::now());
        debt.next_turn = now + (debt.paid_at - now).saturating_sub(self.time_for(BURST_BYTES));
    }

    pub async fn next_turn(&self) {
        let turn = self.debt().next_turn;
        if turn > Instant::now() {
            sleep_until(turn).await;
        }
    }
}
