//! Taking turns to join a hub when many hubs come in range of each other at once.
//!
//! Every phone that is alone becomes a hub, so an access point that restarts brings back as many hubs as there are
//! phones. Their beacons alone can fill a slow radio, and their handshakes then time out together. So a device in such
//! a crowd dials only the best hub, one dial at a time, with randomised exponential backoff. Meanwhile a hub with no
//! members sends no beacon. See journal/phones-that-return-together.md.

use rand_chacha::rand_core::RngCore;

use crate::Millis;

/// A hub with no members listens this long before it dials a better one. Beacons are repeated every 400 ms, so it
/// then knows the best hub in range, and whether there is a crowd.
pub(crate) const LISTEN_FOR: Millis = Millis(500);
/// This many hubs can all dial at once, even on a slow radio, and be answered before their dials are given up.
const MAX_UNQUEUED_HUBS: usize = 16;
/// Joining a hub and having a write custodied take about 18 KB of a radio, which is this long at 250 kbps.
const TIME_PER_JOIN: Millis = Millis(600);
/// A crowd jams its own beacons, so a device may count only a part of it. No window is shorter than this.
const MIN_WINDOW: Millis = Millis::seconds(20);
/// The last to join must still have time to put its writes on three disks within 2 minutes.
const MAX_WINDOW: Millis = Millis::seconds(75);
/// After this long a device acts as if there were no crowd, since the best hub may have hung. That leaves time to put
/// a write on three disks within 2 minutes.
const QUEUE_FOR: Millis = Millis::seconds(100);

/// How long that many hubs need to take their turns, if they are a crowd.
pub(crate) fn time_to_clear(hubs: usize) -> Option<Millis> {
    (hubs > MAX_UNQUEUED_HUBS).then(|| Millis(TIME_PER_JOIN.0 * hubs as u64).clamp(MIN_WINDOW, MAX_WINDOW))
}

struct Position {
    turn: Millis,
    /// The span from which `turn` was drawn.
    window: Millis,
    has_dialled: bool,
    until: Millis,
}

#[derive(Default)]
pub(crate) struct JoinQueue(Option<Position>);

fn random_part_of(window: Millis, rng: &mut impl RngCore) -> Millis {
    Millis(rng.next_u64() % window.0)
}

impl JoinQueue {
    /// `hubs` is how many are heard, and is given only while this device has a better hub to join. The device queues
    /// once in each such spell, so a crowd that never clears cannot keep it silent.
    pub fn review(&mut self, now: Millis, hubs: Option<usize>, rng: &mut impl RngCore) {
        self.0.take_if(|position| hubs.is_none() && now >= position.until);
        if let (None, Some(window)) = (&self.0, hubs.and_then(time_to_clear)) {
            let turn = now + random_part_of(window, rng);
            self.0 = Some(Position { turn, window, has_dialled: false, until: now + QUEUE_FOR });
        }
    }

    /// This device is dialling a hub. If that fails, its next turn is drawn from a window twice as long.
    pub fn note_dial(&mut self, now: Millis, rng: &mut impl RngCore) {
        if let Some(position) = &mut self.0 {
            position.window = (position.window + position.window).min(MAX_WINDOW);
            (position.turn, position.has_dialled) = (now + random_part_of(position.window, rng), true);
        }
    }

    /// The earliest time at which this device may dial a hub.
    pub fn turn(&self) -> Millis {
        self.0.as_ref().map_or(Millis(0), |position| position.turn.min(position.until))
    }

    /// While this device is in the queue, the time at which it will have left it.
    pub fn queued_until(&self, now: Millis) -> Option<Millis> {
        self.0.as_ref().map(|position| position.until).filter(|&until| now < until)
    }

    /// Whether a hub with no members, and a better hub to join, should send no beacon. After its first turn it lets a
    /// vehicle hear it, since the hub that it dialled may be asleep, and the vehicle may be its writes' only way out.
    pub fn calls_for_silence(&self, now: Millis, hears_a_vehicle: bool) -> bool {
        self.0.as_ref().is_some_and(|position| now < position.until && !(position.has_dialled && hears_a_vehicle))
    }
}

#[cfg(test)]
mod tests {
    use rand_chacha::ChaCha20Rng;
    use rand_chacha::rand_core::SeedableRng;

    use super::*;

    const NOW: Millis = Millis::minutes(1);

    fn queue_among(hubs: usize, seed: u64) -> (JoinQueue, ChaCha20Rng) {
        let (mut queue, mut rng) = (JoinQueue::default(), ChaCha20Rng::seed_from_u64(seed));
        queue.review(NOW, Some(hubs), &mut rng);
        (queue, rng)
    }

    #[test]
    fn a_few_hubs_do_not_queue() {
        let (queue, _) = queue_among(MAX_UNQUEUED_HUBS, 0);
        assert!(queue.turn() <= NOW && !queue.calls_for_silence(NOW, false));
    }

    #[test]
    fn dials_are_spread_out_even_if_few_of_the_crowd_were_heard_and_more_so_after_a_failure() {
        let busiest_second = |failures| {
            let mut dials = std::collections::BTreeMap::<u64, usize>::new();
            for (mut queue, mut rng) in (0..200).map(|seed| queue_among(MAX_UNQUEUED_HUBS + 1, seed)) {
                (0..failures).for_each(|_| queue.note_dial(NOW, &mut rng));
                *dials.entry(queue.turn().as_seconds()).or_default() += 1;
            }
            dials.into_values().max().unwrap()
        };
        assert!(busiest_second(0) <= 20 && busiest_second(2) < busiest_second(0));
    }

    #[test]
    fn a_turn_is_kept_when_the_crowd_falls_silent() {
        let (mut queue, mut rng) = queue_among(200, 0);
        let turn = queue.turn();
        for hubs in [None, Some(1)] {
            queue.review(NOW + LISTEN_FOR, hubs, &mut rng);
            assert_eq!(queue.turn(), turn);
        }
    }

    #[test]
    fn a_hub_that_has_had_a_turn_lets_a_vehicle_hear_it() {
        let (mut queue, mut rng) = queue_among(200, 0);
        assert!(queue.calls_for_silence(NOW, true));
        queue.note_dial(NOW, &mut rng);
        assert!(queue.calls_for_silence(NOW, false) && !queue.calls_for_silence(NOW, true));
    }

    #[test]
    fn a_crowd_that_never_clears_is_queued_in_only_once() {
        let (mut queue, mut rng) = queue_among(200, 0);
        let until = queue.queued_until(NOW).unwrap();
        queue.review(until, Some(200), &mut rng);
        assert!(queue.turn() <= until && !queue.calls_for_silence(until, false));
    }
}
