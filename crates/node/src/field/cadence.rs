//! How often this device repeats its beacon.
//!
//! Every broadcast wakes every phone in range. So, as in Trickle (RFC 6206), a beacon is repeated quickly only for a
//! while after something has happened, and otherwise the device *rests*. See journal/battery.md.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

use super::announcement::Pace;

/// Often enough that a device is heard within a second even if an announcement is lost.
pub const QUICK_INTERVAL: Duration = Duration::from_millis(400);
/// A third of the 60 packets a minute that an idle handheld may get. With a longer one, a camp could not both notice
/// that its hub has failed and elect another within 10 seconds.
pub const RESTING_INTERVAL: Duration = Duration::from_secs(3);
/// On an interface that has IPv4, one resting beacon in this many is sent by IPv6 too, which keeps that route known.
const IPV6_EVERY: u64 = 3;
/// After a probe by IPv6, every beacon is sent that way for this long. Its sender probably has no IPv4.
const IPV6_NEEDED_FOR: Duration = Duration::from_secs(300);
/// A vehicle that hears nobody is in nobody's way, and its next pass may be only seconds long.
const SEEKING_INTERVAL: Duration = Duration::from_millis(100);
/// How long a quick beacon may go unheard. Radios lose broadcasts in runs, and a hub that seems to vanish costs its
/// camp an election.
pub const QUICK_SILENCE: Duration = Duration::from_secs(4);
/// Links that carry this much within one resting interval, which is 64 kbit/s, may be crowding a slow radio.
const BUSY_BYTES: usize = 24 << 10;

/// A reason to repeat the beacon quickly.
#[derive(Clone, Copy)]
pub enum Event {
    BeaconChanged,
    /// A device has come in range or has started. It needs to hear only one of the next three announcements.
    Newcomer,
    /// A vehicle is in range, and must soon notice when it has driven on.
    Vehicle,
    /// A crowded radio could lose a resting beacon and delay the probes for it.
    Traffic,
}

impl Event {
    fn quick_for(self) -> Duration {
        match self {
            Self::Newcomer => 2 * QUICK_INTERVAL,
            Self::BeaconChanged | Self::Vehicle | Self::Traffic => Duration::from_secs(10),
        }
    }
}

/// Clones share their state.
#[derive(Clone)]
pub struct Cadence {
    /// A vehicle never rests, because it cannot tell that it is about to pass a camp.
    is_vehicle: bool,
    quick_until: watch::Sender<Instant>,
    ipv6_needed_until: watch::Sender<Instant>,
}

impl Cadence {
    pub fn new(is_vehicle: bool, now: Instant) -> Self {
        Self { is_vehicle, quick_until: watch::Sender::new(now), ipv6_needed_until: watch::Sender::new(now) }
    }

    pub fn note(&self, event: Event, now: Instant) {
        self.quick_until.send_if_modified(|until| {
            let was_resting = !self.is_vehicle && *until <= now;
            *until = (*until).max(now + event.quick_for());
            was_resting
        });
    }

    pub fn note_ipv6_probe(&self, now: Instant) {
        self.ipv6_needed_until.send_replace(now + IPV6_NEEDED_FOR);
    }

    /// Whether the announcement with that number is sent by IPv6 even where it is sent by IPv4.
    pub fn uses_both_families(&self, number: u64, now: Instant) -> bool {
        number.is_multiple_of(IPV6_EVERY) || !self.is_resting(now) || now < *self.ipv6_needed_until.borrow()
    }

    fn is_resting(&self, now: Instant) -> bool {
        !self.is_vehicle && *self.quick_until.borrow() <= now
    }

    /// Changes whenever a rest is cut short.
    pub fn interruptions(&self) -> watch::Receiver<Instant> {
        self.quick_until.subscribe()
    }

    /// The wait before the next announcement.
    pub fn interval(&self, is_alone: bool, now: Instant) -> Duration {
        match self.is_vehicle {
            true if is_alone => SEEKING_INTERVAL,
            false if self.is_resting(now) => RESTING_INTERVAL,
            _ => QUICK_INTERVAL,
        }
    }

    /// A rest is announced well ahead, so that a listener that misses the last quick beacons still expects it.
    pub fn pace(&self, now: Instant) -> Pace {
        if self.is_vehicle {
            Pace::Vehicle
        } else if now + QUICK_SILENCE < *self.quick_until.borrow() {
            Pace::Quick
        } else {
            Pace::Resting
        }
    }
}

/// Counts the bytes on all of a device's links, and reports `Event::Traffic` when they are many.
pub struct TrafficMeter {
    cadence: Cadence,
    since: Instant,
    bytes: usize,
}

impl TrafficMeter {
    pub fn new(cadence: Cadence) -> Self {
        Self { cadence, since: Instant::now(), bytes: 0 }
    }

    pub fn count(&mut self, bytes: usize) {
        let now = Instant::now();
        if now - self.since > RESTING_INTERVAL {
            (self.since, self.bytes) = (now, 0);
        }
        self.bytes += bytes;
        if self.bytes >= BUSY_BYTES {
            (self.since, self.bytes) = (now, 0);
            self.cadence.note(Event::Traffic, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hub_rests_ten_seconds_after_a_change_and_says_so_beforehand() {
        let start = Instant::now();
        let cadence = Cadence::new(false, start);
        cadence.note(Event::BeaconChanged, start);
        cadence.note(Event::Newcomer, start);
        let after = |seconds| {
            let now = start + Duration::from_secs(seconds);
            (cadence.interval(true, now), cadence.pace(now))
        };
        assert_eq!(after(5), (QUICK_INTERVAL, Pace::Quick));
        assert_eq!(after(6), (QUICK_INTERVAL, Pace::Resting));
        assert_eq!(after(10), (RESTING_INTERVAL, Pace::Resting));
    }

    #[test]
    fn a_crowd_of_newcomers_interrupts_a_rest_once() {
        let now = Instant::now();
        let cadence = Cadence::new(false, now);
        let mut interruptions = cadence.interruptions();
        let interrupts = |_: &i32| {
            cadence.note(Event::Newcomer, now);
            interruptions.borrow_and_update().has_changed()
        };
        assert_eq!((0..200).filter(interrupts).count(), 1);
    }

    #[test]
    fn a_resting_hub_sends_few_beacons_by_both_families_unless_it_is_probed_by_ipv6() {
        let now = Instant::now();
        let cadence = Cadence::new(false, now);
        let doubled = |now| (0..9).filter(|&number| cadence.uses_both_families(number, now)).count();
        assert_eq!(doubled(now), 3);
        cadence.note_ipv6_probe(now);
        assert_eq!((doubled(now), doubled(now + IPV6_NEEDED_FOR)), (9, 3));
    }

    #[test]
    fn a_vehicle_never_rests() {
        let start = Instant::now();
        let (cadence, later) = (Cadence::new(true, start), start + Duration::from_secs(3600));
        assert_eq!([true, false].map(|is_alone| cadence.interval(is_alone, later)), [SEEKING_INTERVAL, QUICK_INTERVAL]);
    }

    #[tokio::test(start_paused = true)]
    async fn only_heavy_traffic_ends_a_rest() {
        let cadence = Cadence::new(false, Instant::now());
        let mut meter = TrafficMeter::new(cadence.clone());
        for _ in 0..100 {
            meter.count(BUSY_BYTES / 8);
            assert_eq!(cadence.pace(Instant::now()), Pace::Resting);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        meter.count(BUSY_BYTES);
        assert_eq!(cadence.pace(Instant::now()), Pace::Quick);
    }
}
