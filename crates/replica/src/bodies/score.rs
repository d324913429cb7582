//! The delivery score: how likely this device is to get something to each camp soon.
//!
//! It follows PRoPHETv2 (RFC 6693), with camps as the destinations and hours as the unit of ageing.

use std::collections::BTreeMap;

use floodline_fleet::CampId;
use serde::{Deserialize, Serialize};

use crate::Millis;

/// The share of the remaining doubt that one encounter removes.
const ENCOUNTER: f32 = 0.5;
/// Encounters closer together than this count for less, so that a stay or a flapping link is one encounter.
const TYPICAL_GAP: Millis = Millis::hours(2);
/// How much a carrier's score counts for a device that can only hand things to it.
const TRANSITIVE: f32 = 0.5;
/// A score outlasts several rounds of a vehicle, and fades within days of a change of route.
const HALF_LIFE: Millis = Millis::hours(36);
const FORGOTTEN: f32 = 0.01;

/// Scores as a peer is told them, in 255ths.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reach(BTreeMap<CampId, u8>);

impl Reach {
    pub fn to(&self, camp: CampId) -> f32 {
        self.0.get(&camp).map_or(0.0, |&score| f32::from(score) / 255.0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (CampId, f32)> + '_ {
        self.0.keys().map(|&camp| (camp, self.to(camp)))
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Scores {
    scores: BTreeMap<CampId, f32>,
    last_met: BTreeMap<CampId, Millis>,
    aged: Millis,
}

impl Scores {
    fn decay(&self, now: Millis) -> f32 {
        0.5_f32.powf((now - self.aged).0 as f32 / HALF_LIFE.0 as f32)
    }

    fn age(&mut self, now: Millis) {
        let decay = self.decay(now);
        self.scores.values_mut().for_each(|score| *score *= decay);
        self.scores.retain(|_, score| *score >= FORGOTTEN);
        self.aged = now;
    }

    /// This device is in touch with a camp's hub.
    pub fn meet(&mut self, camp: CampId, now: Millis) {
        self.age(now);
        let gap = self.last_met.insert(camp, now).map_or(TYPICAL_GAP, |last| TYPICAL_GAP.min(now - last));
        let score = self.scores.entry(camp).or_default();
        *score += (1.0 - *score) * ENCOUNTER * gap.0 as f32 / TYPICAL_GAP.0 as f32;
    }

    /// This device can hand things to one with that reach.
    pub fn learn(&mut self, peer: &Reach, now: Millis) {
        self.age(now);
        for (camp, theirs) in peer.iter() {
            let score = self.scores.entry(camp).or_default();
            *score = score.max(theirs * TRANSITIVE);
        }
    }

    pub fn reach(&self, now: Millis) -> Reach {
        let decay = self.decay(now);
        let rounded = self.scores.iter().map(|(&camp, score)| (camp, (score * decay * 255.0) as u8));
        Reach(rounded.filter(|&(_, score)| score > 0).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NORTH: CampId = CampId(0);
    const SOUTH: CampId = CampId(1);

    fn after_meetings(meetings: impl IntoIterator<Item = (CampId, Millis)>) -> Scores {
        let mut scores = Scores::default();
        meetings.into_iter().for_each(|(camp, at)| scores.meet(camp, at));
        scores
    }

    #[test]
    fn a_flapping_link_is_one_encounter() {
        let flapping = after_meetings((0..30).map(|second| (NORTH, Millis::seconds(second))));
        let returning = after_meetings([(NORTH, Millis(0)), (NORTH, Millis::hours(3))]);
        assert!(flapping.reach(Millis::minutes(1)).to(NORTH) < 0.51);
        assert!(returning.reach(Millis::hours(3)).to(NORTH) > 0.7);
    }

    #[test]
    fn a_new_route_overtakes_an_old_one_within_a_day() {
        let passes = (0..24).map(|pass| (if pass < 20 { NORTH } else { SOUTH }, Millis::hours(6 * pass)));
        let reach = after_meetings(passes).reach(Millis::hours(6 * 23));
        assert!(reach.to(SOUTH) > reach.to(NORTH) && reach.to(NORTH) > 0.0);
    }

    #[test]
    fn a_carrier_outscores_the_camp_that_hands_to_it() {
        let truck = after_meetings([(NORTH, Millis(0))]).reach(Millis(0));
        let mut hub = Scores::default();
        hub.learn(&truck, Millis(0));
        assert!((0.1..truck.to(NORTH)).contains(&hub.reach(Millis(0)).to(NORTH)));
    }
}
