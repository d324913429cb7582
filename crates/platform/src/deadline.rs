//! A timer for a deadline that is usually postponed before it comes.
//!
//! Tokio's timing wheel wakes the thread once on the way to any deadline that is some seconds off. For the deadline of
//! a hub's next beacon, that was 15 of an idle phone's wake-ups a minute. Linux's own timers have no such cost.

use std::io;

use tokio::time::Instant;

#[cfg(any(target_os = "linux", target_os = "android"))]
pub struct DeadlineTimer(tokio::io::unix::AsyncFd<std::os::fd::OwnedFd>);

#[cfg(any(target_os = "linux", target_os = "android"))]
impl DeadlineTimer {
    pub fn new() -> io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};

        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` keeps its one descriptor open until it is dropped.
        Ok(Self(unsafe { tokio::io::unix::AsyncFd::register(timer) }?))
    }

    /// Waits until the deadline, or for ever if there is none. It replaces the deadline of any earlier call.
    pub async fn wait(&mut self, deadline: Option<Instant>) {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};

        loop {
            let left = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
            if left.is_some_and(|left| left.is_zero()) {
                return;
            }
            // A time of zero stops the timer.
            let it_value = left.unwrap_or_default().try_into().expect("the time to an `Instant` fits a timespec");
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once).expect("the timer and the time are valid");
            match self.0.readable().await {
                Ok(mut readiness) => readiness.clear_ready(),
                // The runtime is shutting down.
                Err(_) => std::future::pending().await,
            }
        }
    }
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
pub struct DeadlineTimer;

#[cfg(not(any(target_os = "linux", target_os = "android")))]
impl DeadlineTimer {
    pub fn new() -> io::Result<Self> {
        Ok(Self)
    }

    pub async fn wait(&mut self, deadline: Option<Instant>) {
        match deadline {
            Some(deadline) => tokio::time::sleep_until(deadline).await,
            None => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn a_deadline_that_was_abandoned_does_not_end_the_next_wait() {
        let mut timer = DeadlineTimer::new().unwrap();
        let [first, second] = [5, 50].map(|millis| Instant::now() + Duration::from_millis(millis));
        let _ = tokio::time::timeout(Duration::ZERO, timer.wait(Some(first))).await;
        tokio::time::sleep_until(first).await;
        timer.wait(Some(second)).await;
        assert!(Instant::now() >= second);
    }
}
