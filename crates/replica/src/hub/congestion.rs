//! Keeping a congested radio for the copies that count.
//!
//! A hub sends each write to all its keepers, and it or they send it to any vehicle that is parked in the camp. So a
//! write may cross the radio five times or more. While writes are coming in late, the hub feeds only the two keepers
//! that are furthest ahead, and nobody feeds a parked vehicle. The others catch up afterwards.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use floodline_record::{DeviceId, Timestamp, Update};

use crate::custody::COPIES;
use crate::link::message::Bond;
use crate::{LinkId, Millis, Replica};

/// A write that has been this long on its way is late, and the radio counts as congested for as long again.
const LATE: Millis = Millis::seconds(15);
/// A writer that is late for longer than this is taken to have a clock that was set back.
const LONGEST: Millis = Millis::minutes(3);
/// A vehicle that has been in range for less may be gone before it could catch up.
const PARKED_AFTER: Millis = Millis::seconds(45);

#[derive(Default)]
pub(super) struct Congestion {
    until: Millis,
    fed: Vec<LinkId>,
    lags: BTreeMap<DeviceId, Lag>,
}

/// How far a writer's stamps are behind this device's steady clock, in seconds, when its writes come at once.
/// Only the gaps between its stamps matter, so its clock need not be right.
struct Lag {
    least: i64,
    /// When a write last came on time.
    punctual: Millis,
}

impl Lag {
    fn of(stamp: Timestamp, now: Millis) -> Self {
        Self { least: (now.as_seconds() as i64).saturating_sub(stamp.0), punctual: now }
    }

    fn is_late(&mut self, stamp: Timestamp, now: Millis) -> bool {
        let latest = Self::of(stamp, now);
        if latest.least < self.least || now - self.punctual > LONGEST {
            *self = latest;
            return false;
        }
        let is_late = latest.least.abs_diff(self.least) >= LATE.as_seconds();
        self.punctual = if is_late { self.punctual } else { now };
        is_late
    }
}

impl Replica {
    /// A hub or a keeper has taken a write whole.
    pub(crate) fn note_arrival(&mut self, update: &Update) {
        let hub = &mut self.hub;
        let lag = hub.congestion.lags.entry(update.id.writer.device).or_insert(Lag::of(update.at, self.now));
        if !lag.is_late(update.at, self.now) {
            return;
        }
        let able = hub.keepers.iter().filter(|id| !hub.members[id].is_full() && !hub.muster.stalled.contains(id));
        let mut fed: Vec<_> = able.copied().collect();
        fed.sort_by_key(|id| Reverse(self.exchanges.get(id).map(|keeper| keeper.confirmed.total())));
        fed.truncate(COPIES - 1);
        (hub.congestion.until, hub.congestion.fed) = (self.now + LATE, fed);
    }

    /// Until when a peer is sent no bulk, if it must wait. None does while the camp needs it to make up three copies.
    pub(crate) fn waits_until(&self, id: LinkId) -> Option<Millis> {
        let Congestion { until, fed, .. } = Some(&self.hub.congestion).filter(|it| self.now < it.until)?;
        let is_able = |id: &&LinkId| self.hub.is_keeper(**id) && !self.hub.members[id].is_full();
        let has_enough = fed.iter().filter(is_able).count() == COPIES - 1;
        let waits = match self.peer(id)?.bond {
            Bond::Camp => has_enough && !fed.contains(&id),
            _ => (has_enough || !self.is_sequencing()) && self.now - self.links[&id].opened >= PARKED_AFTER,
        };
        waits.then_some(*until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each write is its stamp and the second at which it came.
    fn late(writes: &[(i64, u64)]) -> Vec<u64> {
        let mut lag = Lag::of(Timestamp(writes[0].0), Millis::seconds(writes[0].1));
        let late = writes.iter().filter(|&&(at, now)| lag.is_late(Timestamp(at), Millis::seconds(now)));
        late.map(|&(_, now)| now).collect()
    }

    #[test]
    fn a_queue_is_late_and_an_old_backlog_is_not() {
        assert_eq!(late(&[(9000, 10), (9002, 15), (9004, 50)]), [50]);
        assert_eq!(late(&[(100, 10), (700, 10), (5000, 11)]), [0; 0]);
    }

    #[test]
    fn a_clock_that_is_set_back_is_late_only_for_a_while() {
        assert_eq!(late(&[(9000, 0), (5500, 100), (5600, 200), (5700, 300)]), [100]);
        assert_eq!(late(&[(i64::MIN, 10), (i64::MAX, 11), (i64::MIN, 12)]), [12]);
    }
}
