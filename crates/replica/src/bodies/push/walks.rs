//! Whether a phone walks a round between camps, as a porter's does, and so can be counted on like a vehicle.
//!
//! Only the phone can know. To a hub, one that has been posted to the camp for good looks the same, and would draw the
//! camp's texts towards a place that it never goes back to.

use floodline_fleet::CampId;
use serde::{Deserialize, Serialize};

use crate::Millis;

/// This is two rounds of four camps.
const MAX_ARRIVALS: usize = 8;
/// A phone that meets another camp's hub sooner than this has not gone anywhere, as during an election.
const SHORTEST_WALK: Millis = Millis::minutes(20);
/// A walker may rest this long, or for two of its rounds if that is longer.
const LONGEST_REST: Millis = Millis::hours(48);
/// After that it still tells its delays for this long, so that its hubs forget the routes that went through it.
const TAKES_BACK_FOR: Millis = Millis::hours(14 * 24);

/// The last camps that this phone has come to, each with when. The latest is last.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Walks(Vec<(CampId, Millis)>);

impl Walks {
    /// The phone has met a camp's hub. Returns whether it has come from another camp.
    pub fn note(&mut self, camp: CampId, now: Millis) -> bool {
        let is_new = self.0.last().is_none_or(|&(last, came)| last != camp && now - came >= SHORTEST_WALK);
        if is_new {
            self.0.push((camp, now));
            self.0.drain(..self.0.len().saturating_sub(MAX_ARRIVALS));
        }
        is_new
    }

    /// When the phone stops counting as a walker, if it has made the same trip twice.
    fn ends(&self) -> Option<Millis> {
        let trips = Vec::from_iter(self.0.windows(2).map(|pair| ((pair[0].0, pair[1].0), pair[1].1)));
        let round = trips.iter().enumerate().rev().find_map(|(index, &(trip, again))| {
            trips[..index].iter().rfind(|&&(earlier, _)| earlier == trip).map(|&(_, first)| again - first)
        })?;
        Some(self.0.last()?.1 + LONGEST_REST.max(round + round))
    }

    pub fn go_on(&self, now: Millis) -> bool {
        self.ends().is_some_and(|end| now < end)
    }

    pub fn are_recent(&self, now: Millis) -> bool {
        self.ends().is_some_and(|end| now < end + TAKES_BACK_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(camps: &[u32], minutes_apart: u64) -> (Walks, Millis) {
        let (mut walks, mut now) = (Walks::default(), Millis(0));
        for &camp in camps {
            now = now + Millis::minutes(minutes_apart);
            walks.note(CampId(camp), now);
        }
        (walks, now)
    }

    #[test]
    fn a_phone_is_a_walker_from_its_second_round_until_it_stays_somewhere() {
        for (camps, is_walker) in [(&[1, 2, 1][..], false), (&[1, 2, 3, 4, 5], false), (&[1, 2, 3, 1, 2], true)] {
            let (walks, now) = after(camps, 600);
            assert_eq!(walks.go_on(now), is_walker, "{camps:?}");
        }
        let (walks, now) = after(&[1, 2, 1, 2], 600);
        assert!(walks.go_on(now) && !walks.go_on(now + LONGEST_REST) && walks.are_recent(now + LONGEST_REST));
        let (walks, now) = after(&[1, 2, 1, 2, 1, 2], 1);
        assert!(!walks.go_on(now), "two hubs of one place have only taken turns");
    }
}
