//! Withdraws the beacon of a device whose replica hangs, as it does on a drive that has stopped answering.
//!
//! Members cannot tell such a hub from a crowded radio, so they would wait over 20 seconds for it. The hub itself can tell.
//! A turn that still reads or writes rows is only busy, and an election would add to its work.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::Pulse;

/// With the election that follows, a camp's searches are then back within 10 seconds.
const LONGEST_TURN: Duration = Duration::from_secs(5);
/// A turn goes on past that while its disk is heard from this often.
const BEAT_WITHIN: Duration = Duration::from_secs(3);
/// By then the members that were waiting for it have given up too.
const LONGEST_BUSY_TURN: Duration = Duration::from_secs(20);

pub type Beacon = Option<Vec<u8>>;

pub struct Watchdog {
    stopwatch: Stopwatch,
    pub pulse: Pulse,
    /// What the replica has asked to be announced.
    wanted: Beacon,
}

/// Any thread that has work for the replica starts it, so a turn that never begins is noticed too.
#[derive(Clone, Default)]
pub struct Stopwatch {
    announced: watch::Sender<Beacon>,
    /// Since when the present turn has been due.
    turn: watch::Sender<Option<Instant>>,
}

impl Stopwatch {
    /// A turn must follow. A device with no beacon, as most phones are, is spared the wake-up.
    pub fn start(&self) {
        if self.announced.borrow().is_some() {
            self.turn.send_if_modified(|turn| turn.replace(turn.unwrap_or_else(Instant::now)).is_none());
        }
    }
}

/// Returns whether the turn that `began` then is still going on, and there was a beacon to withdraw.
fn withdraw_during(
    began: Instant,
    turns: &watch::Receiver<Option<Instant>>,
    announced: &watch::Sender<Beacon>,
) -> bool {
    // The turn cannot end while this is borrowed.
    let present = turns.borrow();
    *present == Some(began) && announced.send_replace(None).is_some()
}

impl Watchdog {
    /// Also returns its task, which must run on another thread than the replica's.
    pub fn new(announced: watch::Sender<Beacon>) -> (Self, impl Future<Output = ()>) {
        let (turn, mut turns) = watch::channel(None::<Instant>);
        let (stopwatch, pulse) = (Stopwatch { announced: announced.clone(), turn }, Pulse::default());
        let watchdog = Self { stopwatch, pulse: pulse.clone(), wanted: None };
        let task = async move {
            while let Ok(Some(began)) = turns.wait_for(Option::is_some).await.map(|began| *began) {
                let mut due = began + LONGEST_TURN - BEAT_WITHIN;
                sleep_until(due).await;
                let mut beats = None;
                while *turns.borrow() == Some(began)
                    && beats.replace(pulse.count()) != beats
                    && due < began + LONGEST_BUSY_TURN
                {
                    due += BEAT_WITHIN;
                    sleep_until(due).await;
                }
                if withdraw_during(began, &turns, &announced) {
                    tracing::warn!("this device has been busy for {:?}, and its drive may be failing", due - began);
                }
                if turns.wait_for(|&turn| turn != Some(began)).await.is_err() {
                    break;
                }
            }
        };
        (watchdog, task)
    }

    pub fn announce(&mut self, beacon: Beacon) {
        self.stopwatch.announced.send_replace(beacon.clone());
        self.wanted = beacon;
    }

    pub fn stopwatch(&self) -> &Stopwatch {
        &self.stopwatch
    }

    pub fn end_turn(&self) {
        self.stopwatch.turn.send_if_modified(|turn| turn.take().is_some());
        if *self.stopwatch.announced.borrow() != self.wanted {
            self.stopwatch.announced.send_replace(self.wanted.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_beacon_is_withdrawn_only_while_one_turn_lasts_too_long() {
        let (sender, announced) = watch::channel(None);
        let (mut watchdog, task) = Watchdog::new(sender);
        tokio::spawn(task);
        watchdog.announce(Some(vec![7]));
        for seconds in [3, 3, 60, 3, 6] {
            watchdog.stopwatch().start();
            sleep(Duration::from_secs(seconds)).await;
            assert_eq!(announced.borrow().is_some(), seconds == 3);
            watchdog.end_turn();
            assert_eq!(*announced.borrow(), Some(vec![7]));
        }
        sleep(Duration::from_secs(60)).await;
        assert!(announced.borrow().is_some(), "an idle device has gone silent");
    }

    #[tokio::test(start_paused = true)]
    async fn a_turn_that_keeps_using_its_disk_is_taken_for_a_hang_only_when_it_stops_or_lasts_twenty_seconds() {
        for (busy_s, expected_s) in [(0, 5), (9, 14), (60, 20)] {
            let (sender, announced) = watch::channel(None);
            let (mut watchdog, task) = Watchdog::new(sender);
            tokio::spawn(task);
            watchdog.announce(Some(vec![7]));
            watchdog.stopwatch().start();
            let mut second = 0;
            sleep(Duration::from_millis(500)).await;
            while announced.borrow().is_some() {
                if second < busy_s {
                    watchdog.pulse.beat();
                }
                sleep(Duration::from_secs(1)).await;
                second += 1;
            }
            assert_eq!(second, expected_s);
        }
    }
}
