//! Taking turns to join a hub when many hubs come in range of each other at once.
//!
//! Every phone that is alone becomes a hub, so an access point that restarts brings back as many hubs as there are
//! phones. Their beacons alone can fill a slow radio, and their handshakes then time out together. So each device in
//! such a crowd takes a turn by its hub's rank, and a hub with no members sends no beacon until its turn has passed.
//! See journal/phones-that-return-together.md.

use crate::Millis;

/// A hub with no members listens this long before it dials a better one. Beacons are repeated every 400 ms, so it
/// then knows the best hub in range, and the size of the crowd.
pub(crate) const LISTEN_FOR: Millis = Millis(500);
/// This many hubs take 2 seconds to join at 250 kbps, so they can all dial at once and be answered in time.
const MAX_UNQUEUED_HUBS: usize = 16;
/// Joining a hub and handing it a write take about 4 KB, which is 130 ms at 250 kbps.
const TURN: Millis = Millis(150);
/// A device that has not joined this long after its turn acts as if there were no crowd. It covers a whole greeting.
const JOIN_WITHIN: Millis = Millis::seconds(20);

/// The other hubs that a device hears directly.
#[derive(Clone, Copy)]
pub(crate) struct Crowd {
    pub hubs: usize,
    /// How many of them outrank this device's present hub.
    pub ahead: usize,
}

impl Crowd {
    fn is_large(self) -> bool {
        self.hubs > MAX_UNQUEUED_HUBS
    }

    /// How long all of these hubs need to take their turns.
    pub fn time_to_clear(self) -> Millis {
        Millis(if self.is_large() { TURN.0 * self.hubs as u64 } else { 0 })
    }
}

#[derive(Default)]
pub(crate) struct JoinQueue {
    turn: Option<Millis>,
}

impl JoinQueue {
    /// `crowd` is given only while this device has a better hub to join. The device queues once in each such spell,
    /// so a crowd that never clears cannot keep it silent.
    pub fn review(&mut self, now: Millis, crowd: Option<Crowd>) {
        self.turn = crowd.and_then(|crowd| {
            let new_turn = crowd.is_large().then(|| now + Millis(TURN.0 * crowd.ahead as u64));
            self.turn.or(new_turn)
        });
    }

    /// The earliest time at which this device may dial a better hub.
    pub fn turn(&self) -> Millis {
        self.turn.unwrap_or_default()
    }

    /// Whether a hub with no members should send no beacon. Once its turn has come it stays silent only if no vehicle
    /// is passing, since the hub that it is dialling may be asleep, and the vehicle may be its writes' only way out.
    pub fn calls_for_silence(&self, now: Millis, hears_a_vehicle: bool) -> bool {
        self.queued_until(now).is_some() && (now < self.turn() || !hears_a_vehicle)
    }

    /// While this device is in the queue, the time at which it will have left it.
    pub fn queued_until(&self, now: Millis) -> Option<Millis> {
        self.turn.map(|turn| turn + JOIN_WITHIN).filter(|&until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Millis = Millis::minutes(1);

    fn queue_in(crowd: Crowd) -> JoinQueue {
        let mut queue = JoinQueue::default();
        queue.review(NOW, Some(crowd));
        queue
    }

    #[test]
    fn a_few_hubs_do_not_queue() {
        let queue = queue_in(Crowd { hubs: MAX_UNQUEUED_HUBS, ahead: MAX_UNQUEUED_HUBS });
        assert!(queue.turn() <= NOW && queue.queued_until(NOW).is_none());
    }

    #[test]
    fn a_turn_is_kept_when_the_crowd_falls_silent() {
        let mut queue = queue_in(Crowd { hubs: 200, ahead: 100 });
        queue.review(NOW + TURN, Some(Crowd { hubs: 1, ahead: 1 }));
        assert_eq!(queue.turn(), NOW + Millis(100 * TURN.0));
    }

    #[test]
    fn a_hub_whose_turn_has_come_lets_a_vehicle_hear_it() {
        let queue = queue_in(Crowd { hubs: 200, ahead: 100 });
        assert!(queue.calls_for_silence(NOW, true) && queue.calls_for_silence(queue.turn(), false));
        assert!(!queue.calls_for_silence(queue.turn(), true));
    }

    #[test]
    fn a_device_leaves_the_queue_when_the_better_hub_goes_or_never_answers() {
        let crowd = Crowd { hubs: 20, ahead: 10 };
        let mut queue = queue_in(crowd);
        let until = queue.queued_until(NOW).unwrap();
        queue.review(until, Some(crowd));
        assert_eq!(queue.queued_until(until), None);

        let mut queue = queue_in(crowd);
        queue.review(NOW, None);
        assert_eq!(queue.queued_until(NOW), None);
    }
}
