//! The delivery score for bodies that have a destination: the expected hours from this device to each one.
//!
//! It is a distance vector on two levels. A device keeps an entry for each camp of its own district and one for each
//! district, so its table and its greeting do not grow with the fleet. A hand-over costs a fixed time, and an entry
//! worsens while no encounter confirms it, which is how a route that has ended is forgotten.
//!
//! That takes weeks, and a camp that changes district ends a route at once. So, as in RIP, a district's entry also follows
//! the peer that it was learnt from when that peer's has worsened. A phone that has been posted to a far camp would never
//! take its word back, so a camp learns the way to a district only from a phone that has come before.

use std::collections::BTreeMap;

use floodline_fleet::{CampId, DistrictId, DistrictMap};
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::Millis;
use crate::storage::trailing::Trailing;

/// About how long a body waits for the right vehicle, or in it for the right camp. Measured gaps did no better.
const HOURS_PER_HAND_OVER: f32 = 10.0;
/// The hours that an entry worsens by in each hour, so that three days of silence count as one more hand-over.
const AGEING: f32 = 0.15;
/// The first guess at a camp's delay, from the map, before any vehicle has brought word of it.
const HOURS_PER_KM: f32 = 1.0;
/// The delays that stand for "no route known". An entry that reaches one is forgotten. Together they fit in a byte.
const UNKNOWN_CAMP: u8 = 100;
const UNKNOWN_DISTRICT: u8 = 155;
/// The nearest goals that are kept. That is enough for the largest district and all the others, in under 2 KB.
const MAX_GOALS: usize = 384;
/// A phone has come back if it was first met this long ago. A newcomer has joined the camp by then, and says no more.
const RETURNS_WITHIN: std::ops::Range<Millis> = Millis::hours(1)..Millis::hours(14 * 24);

// PRoPHETv2's constants, from RFC 6693. A predictability p is kept as -10 ln p "hours", so both rules share one table.
const PROPHET_ENCOUNTER: f32 = 0.7;
const PROPHET_TRANSITIVE: f32 = 0.9;
const PROPHET_SCALE: f32 = 10.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Goal {
    District(DistrictId),
    Camp(CampId),
}

impl Goal {
    fn unknown(self) -> u8 {
        match self {
            Self::District(_) => UNKNOWN_DISTRICT,
            Self::Camp(_) => UNKNOWN_CAMP,
        }
    }
}

/// Delays as a peer is told them, in whole hours. A device's own camp and district are at zero.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Advert(BTreeMap<Goal, u8>);

impl Advert {
    pub fn is_too_long(&self) -> bool {
        self.0.len() > MAX_GOALS + 2
    }

    /// What the peer that sent this will know once it has learnt from `own`.
    pub(super) fn after_learning(&self, own: &Self, is_same_district: bool, rule: Rule) -> Self {
        let hours = self.0.iter().map(|(&goal, &hours)| (goal, hours.into())).collect();
        let mut theirs = Delays { hours, ..Delays::default() };
        theirs.learn(own, is_same_district, rule);
        Self(theirs.hours.into_iter().map(|(goal, hours)| (goal, hours.round() as u8)).collect())
    }

    /// The expected hours to a camp. Any device that knows a way to the camp beats any that knows only its district.
    pub fn delay(&self, camp: CampId, district: Option<DistrictId>) -> u8 {
        let known = |goal: Goal| self.0.get(&goal).map(|&hours| hours.min(goal.unknown()));
        let to_district = || district.map_or(0, |it| known(Goal::District(it)).unwrap_or(UNKNOWN_DISTRICT));
        known(Goal::Camp(camp)).unwrap_or_else(|| UNKNOWN_CAMP + to_district())
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Delays {
    hours: BTreeMap<Goal, f32>,
    aged: Millis,
    /// The district whose camps are in the table.
    district: Option<DistrictId>,
    sources: Trailing<Sources>,
}

/// Whose word the districts' entries rest on.
#[derive(Default, Serialize, Deserialize)]
struct Sources {
    /// The peer that each entry was learnt from.
    next_hops: BTreeMap<DistrictId, DeviceId>,
    /// When each phone from outside the camp was first met.
    visitors: BTreeMap<DeviceId, Millis>,
}

/// How an encounter changes the table.
#[derive(Clone, Copy)]
pub(super) enum Rule {
    Delay,
    Prophet,
}

impl Delays {
    /// Guesses from the map how far the district's other camps are, if nothing has been learnt yet.
    pub fn seed(&mut self, map: &DistrictMap, camp: CampId, now: Millis) {
        let Some(here) = map.camps.get(&camp).filter(|_| self.aged == Millis(0)) else { return };
        for (&other, there) in map.camps.iter().filter(|(_, it)| it.district == here.district) {
            if let Some((here, there)) = here.position.zip(there.position) {
                self.hours.insert(Goal::Camp(other), HOURS_PER_HAND_OVER + here.km_to(there) as f32 * HOURS_PER_KM);
            }
        }
        (self.aged, self.district) = (now, map.is_divided().then_some(here.district));
    }

    /// Ages the table up to now, for a device that is now in `district`.
    pub fn age(&mut self, now: Millis, district: Option<DistrictId>) {
        let before = std::mem::replace(&mut self.district, district);
        if before != district {
            self.hours.retain(|&goal, _| matches!(goal, Goal::District(it) if Some(it) != before));
        }
        let elapsed = (now - self.aged).0 as f32 / Millis::hours(1).0 as f32;
        self.hours.values_mut().for_each(|hours| *hours += elapsed * AGEING);
        self.aged = now;
        self.trim();
    }

    fn trim(&mut self) {
        self.hours.retain(|goal, hours| *hours < goal.unknown().into());
        if self.hours.len() > MAX_GOALS {
            let mut nearest = Vec::from_iter(std::mem::take(&mut self.hours));
            nearest.sort_by_key(|&(goal, hours)| (matches!(goal, Goal::Camp(_)), hours as u8));
            self.hours = nearest.into_iter().take(MAX_GOALS).collect();
        }
    }

    /// Forgets every route if the device has changed district, as a phone does by being taken there.
    pub fn forget_unless_in(&mut self, district: Option<DistrictId>) {
        if self.district != district {
            self.forget();
        }
    }

    pub fn forget(&mut self) {
        self.hours.clear();
    }

    /// A walker keeps its routes when it changes district, and is itself the way back.
    pub fn walk_into(&mut self, district: Option<DistrictId>, now: Millis) {
        let before = self.district;
        self.age(now, district);
        if let Some(left) = before.filter(|_| before != district) {
            self.hours.insert(Goal::District(left), HOURS_PER_HAND_OVER);
            self.sources.0.get_or_insert_default().next_hops.remove(&left);
        }
    }

    /// As much of a visiting phone's advert as a camp can count on.
    pub fn vet_visitor(&mut self, phone: DeviceId, advert: &Advert, now: Millis) -> Advert {
        let visitors = &mut self.sources.0.get_or_insert_default().visitors;
        visitors.retain(|_, first_met| now - *first_met < RETURNS_WITHIN.end);
        let has_returned = RETURNS_WITHIN.contains(&(now - *visitors.entry(phone).or_insert(now)));
        let mut advert = advert.clone();
        advert.0.retain(|goal, _| has_returned || matches!(goal, Goal::Camp(_)));
        advert
    }

    /// Learns from a peer, whose word replaces whatever it has said of districts before.
    pub fn learn_from(&mut self, device: DeviceId, peer: &Advert, is_same_district: bool, rule: Rule) {
        let next_hops = &self.sources.0.get_or_insert_default().next_hops;
        self.hours.retain(|goal, _| !matches!(goal, Goal::District(it) if next_hops.get(it) == Some(&device)));
        let before = self.hours.clone();
        self.learn(peer, is_same_district, rule);
        for (goal, hours) in &self.hours {
            if let Goal::District(district) = *goal
                && before.get(goal) != Some(hours)
            {
                self.sources.0.get_or_insert_default().next_hops.insert(district, device);
            }
        }
    }

    /// Learns from a peer that this device can hand things to. Camps are learnt only from a peer of the same district.
    fn learn(&mut self, peer: &Advert, is_same_district: bool, rule: Rule) {
        let predictability = |hours: f32| (-hours / PROPHET_SCALE).exp();
        let as_hours = |predictability: f32| -PROPHET_SCALE * predictability.ln();
        for (&goal, &theirs) in peer.0.iter().filter(|(goal, _)| is_same_district || matches!(goal, Goal::District(_)))
        {
            let own = self.hours.entry(goal).or_insert(f32::INFINITY);
            *own = match rule {
                Rule::Delay => own.min(f32::from(theirs) + HOURS_PER_HAND_OVER),
                Rule::Prophet if theirs == 0 => {
                    as_hours(1.0 - (1.0 - predictability(*own)) * (1.0 - PROPHET_ENCOUNTER))
                }
                Rule::Prophet => own.min(f32::from(theirs) + as_hours(PROPHET_ENCOUNTER * PROPHET_TRANSITIVE)),
            };
        }
        self.trim();
    }

    /// The hours in which a peer expects to reach a district, if that is sooner than this device does.
    pub fn shorter_delay(&self, peer: &Advert, district: DistrictId) -> Option<u8> {
        let goal = Goal::District(district);
        let own = self.hours.get(&goal).map_or(u8::MAX, |hours| hours.round() as u8);
        peer.0.get(&goal).copied().filter(|&theirs| self.district != Some(district) && theirs < own)
    }

    /// Whether this device is outside a district, and expects to reach it sooner than a peer does.
    pub fn is_nearer_than(&self, peer: &Advert, district: DistrictId) -> bool {
        let goal = Goal::District(district);
        let is_sooner = |own: &f32| peer.0.get(&goal).is_none_or(|&theirs| (own.round() as u8) < theirs);
        self.district != Some(district) && self.hours.get(&goal).is_some_and(is_sooner)
    }

    /// Whether a peer expects to reach some camp, other than this one, sooner than this device does.
    pub fn has_nearer_camp(&self, peer: &Advert) -> bool {
        let is_sooner = |goal, theirs| self.hours.get(goal).is_none_or(|own| theirs < own.round() as u8);
        peer.0.iter().any(|(goal, &theirs)| matches!(goal, Goal::Camp(_)) && is_sooner(goal, theirs))
    }

    /// Whether this device is outside a district, and more than one carrier away from it. Nearer than that, every carrier
    /// that could help is known to go there.
    pub fn is_far_from(&self, district: DistrictId) -> bool {
        let is_far = |&hours: &f32| hours >= 4.0 * HOURS_PER_HAND_OVER;
        self.district != Some(district) && self.hours.get(&Goal::District(district)).is_none_or(is_far)
    }

    /// `camp` is the one that this device is the hub of, if any.
    pub fn advert(&self, camp: Option<CampId>) -> Advert {
        let learnt = self.hours.iter().map(|(&goal, hours)| (goal, (hours.round() as u8).max(1)));
        let own = [camp.map(Goal::Camp), self.district.map(Goal::District)];
        Advert(learnt.chain(own.into_iter().flatten().map(|goal| (goal, 0))).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::rows::encode;

    const NORTH: CampId = CampId(0);

    fn hub_of(camp: CampId) -> Advert {
        Delays::default().advert(Some(camp))
    }

    fn after_meeting(peer: &Advert, rule: Rule) -> Delays {
        let mut delays = Delays::default();
        delays.learn(peer, true, rule);
        delays
    }

    #[test]
    fn each_hand_over_is_worse_than_the_last_along_a_long_path() {
        for rule in [Rule::Delay, Rule::Prophet] {
            let mut advert = hub_of(NORTH);
            for _ in 0..9 {
                let next = after_meeting(&advert, rule).advert(None);
                assert!((advert.delay(NORTH, None) + 1..UNKNOWN_CAMP).contains(&next.delay(NORTH, None)));
                advert = next;
            }
        }
    }

    #[test]
    fn two_devices_do_not_keep_an_ended_route_alive_between_them() {
        let mut pair = [after_meeting(&hub_of(NORTH), Rule::Delay), Delays::default()];
        for day in 1..30 {
            pair.iter_mut().for_each(|it| it.age(Millis::hours(24 * day), None));
            let adverts = [pair[1].advert(None), pair[0].advert(None)];
            pair.iter_mut().zip(adverts).for_each(|(it, peer)| it.learn(&peer, true, Rule::Delay));
        }
        assert!(pair.iter().all(|it| it.hours.is_empty()));
    }

    #[test]
    fn a_camp_that_has_left_a_district_soon_stops_drawing_its_traffic() {
        let (left, goal) = (DistrictId(1), Goal::District(DistrictId(1)));
        let [mut camp, mut truck] = [(); 2].map(|()| Delays::default());
        let meet = |camp: &mut Delays, truck: &mut Delays| {
            let adverts = [camp.advert(None), truck.advert(None)];
            truck.learn_from(DeviceId(1), &adverts[0], true, Rule::Delay);
            camp.learn_from(DeviceId(2), &adverts[1], true, Rule::Delay);
        };
        camp.age(Millis(0), Some(left));
        (0..2).for_each(|_| meet(&mut camp, &mut truck));
        assert_eq!(truck.hours[&goal], HOURS_PER_HAND_OVER);
        camp.age(Millis(0), Some(DistrictId(2)));
        (0..5).for_each(|_| meet(&mut camp, &mut truck));
        let way_out = Advert([(goal, 50)].into());
        assert_eq!([&camp, &truck].map(|it| it.shorter_delay(&way_out, left)), [Some(50); 2]);
    }

    #[test]
    fn a_camp_learns_the_way_to_a_district_from_a_walker_but_not_from_a_newcomer() {
        let (afar, mut camp) = (Advert([(Goal::District(DistrictId(1)), 0)].into()), Delays::default());
        let knows_a_way = [0, 10, 12 * 60].map(|minutes| {
            let vetted = camp.vet_visitor(DeviceId(7), &afar, Millis::minutes(minutes));
            camp.learn_from(DeviceId(7), &vetted, false, Rule::Delay);
            // A laptop may be switched off between visits.
            camp = crate::storage::rows::decode(&encode(&camp)).unwrap();
            !camp.hours.is_empty()
        });
        assert_eq!(knows_a_way, [false, false, true]);
    }

    #[test]
    fn a_carrier_that_meets_two_thousand_camps_keeps_its_own_districts_and_the_districts() {
        let (mut carrier, mut undivided) = (Delays::default(), Delays::default());
        carrier.age(Millis(0), Some(DistrictId(3)));
        for camp in 0..2000 {
            let mut hub = Delays::default();
            hub.age(Millis(0), Some(DistrictId((camp / 100) as u8)));
            carrier.learn(&hub.advert(Some(CampId(camp))), camp / 100 == 3, Rule::Delay);
            undivided.learn(&hub_of(CampId(camp)), true, Rule::Delay);
        }
        let advert = carrier.advert(None);
        assert_eq!(advert.0.len(), 100 + 20);
        assert!(encode(&advert).len() < 500 && encode(&undivided.advert(None)).len() < 2000);
        assert!(advert.delay(CampId(350), Some(DistrictId(3))) < advert.delay(CampId(450), Some(DistrictId(4))));
        assert!(advert.delay(CampId(450), Some(DistrictId(4))) < advert.delay(CampId(2500), Some(DistrictId(25))));
    }
}
