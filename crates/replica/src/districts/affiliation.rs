//! How a device learns and changes its district, from nothing but the peers that it meets.
//!
//! A district only limits forwarding, so a wrong guess costs time or bytes, and never an answer.
//! See journal/districts.md.

use floodline_fleet::DistrictId;
use serde::{Deserialize, Serialize};

use crate::Millis;
use crate::membership::Site;

/// A device that has met only another district for this long joins it. Most camps see a vehicle at least daily.
const JOIN_AFTER: Millis = Millis::hours(24);
/// The same for a hub that meets only border carriers. It is longer, because such a hub is usually just waiting for
/// its own district's vehicles, and a border carrier that it draws into a district has less room for cores.
const JOIN_THROUGH_BORDER_AFTER: Millis = Millis::hours(72);
/// A vehicle's district is the one that has most of the last camps that it visited. This is about two rounds of a beat.
const CAMPS_REMEMBERED: usize = 8;

/// What a device of a divided fleet says of itself when a link opens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Affiliation {
    In(DistrictId),
    /// It has no district. It names the district of the last camp that it visited.
    Border(Option<DistrictId>),
}

impl Affiliation {
    pub fn district(self) -> Option<DistrictId> {
        match self {
            Self::In(district) => Some(district),
            Self::Border(_) => None,
        }
    }
}

/// A device's district, and the recent encounters that could change it. It is stored as one row.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Learner {
    /// What the map says of this device, if anything. A map that says something else starts the learning again.
    mapped: Option<Affiliation>,
    current: Option<DistrictId>,
    /// When `current` last changed.
    pub moved_at: Millis,
    /// The district that a hub goes back to as soon as it meets it again.
    home: Option<DistrictId>,
    /// For a vehicle, the only district that it has met lately, and since when. For a hub, since when it has met only others.
    streak: Option<(DistrictId, Millis)>,
    /// The last different camps that a vehicle has visited, oldest first.
    visits: Vec<(Site, DistrictId)>,
}

impl Learner {
    pub fn new(mapped: Option<Affiliation>) -> Self {
        let first = mapped.and_then(Affiliation::district);
        Self { mapped, current: first, home: first, ..Self::default() }
    }

    /// A new map says something else of this device.
    pub fn remap(&mut self, mapped: Option<Affiliation>, now: Millis) {
        let was_in_divided_fleet = *self != Self::default();
        let before = std::mem::replace(self, Self::new(mapped));
        self.moved_at = if was_in_divided_fleet && self.current != before.current { now } else { before.moved_at };
    }

    pub fn mapped(&self) -> Option<Affiliation> {
        self.mapped
    }

    pub fn affiliation(&self) -> Affiliation {
        self.current.map_or(Affiliation::Border(self.visits.last().map(|&(_, district)| district)), Affiliation::In)
    }

    /// Its district, or if it has none, those that it visits.
    pub fn served(&self) -> impl Iterator<Item = DistrictId> {
        let visited = self.visits.iter().filter(|_| self.current.is_none()).map(|&(_, district)| district);
        self.current.into_iter().chain(visited)
    }

    /// Whether a hub has long met vehicles, and none of its own district's.
    pub fn is_cut_off(&self, now: Millis) -> bool {
        self.streak.is_some_and(|(_, since)| now - since >= JOIN_AFTER)
    }

    /// A member takes its hub's district.
    pub fn follow(&mut self, district: DistrictId) {
        if self.current != Some(district) {
            (self.current, self.home) = (Some(district), Some(district));
        }
        self.streak = None;
    }

    /// A hub has met a vehicle or another hub.
    pub fn hub_meets(&mut self, peer: Affiliation, now: Millis) {
        let (district, wait) = match peer {
            Affiliation::In(district) if [self.current, self.home].contains(&Some(district)) => (district, Millis(0)),
            Affiliation::In(district) => (district, JOIN_AFTER),
            Affiliation::Border(Some(district)) if self.current != Some(district) => {
                (district, JOIN_THROUGH_BORDER_AFTER)
            }
            Affiliation::Border(_) => {
                self.streak = self.streak.or(self.current.zip(Some(now)));
                return;
            }
        };
        // Several foreign districts may take turns, and the hub must still join one of them.
        let since = self.streak.get_or_insert((district, now)).1;
        if self.current.is_none() || now - since >= wait {
            (self.current, self.streak) = (Some(district), None);
        }
    }

    /// A vehicle has met the hub of a camp.
    pub fn vehicle_visits(&mut self, camp: Site, district: DistrictId, now: Millis) {
        let since = self.streak.filter(|&(only, _)| only == district).map_or(now, |(_, since)| since);
        self.streak = Some((district, since));
        let has_settled = now - since >= JOIN_AFTER;
        self.visits.retain(|&(other, its)| other != camp && (its == district || !has_settled));
        self.visits.push((camp, district));
        if self.visits.len() > CAMPS_REMEMBERED {
            self.visits.remove(0);
        }
        // One camp is too little to overrule the map.
        if self.visits.len() > 1 || has_settled || self.mapped.is_none() {
            let districts = || self.visits.iter().map(|&(_, district)| district);
            self.current = districts().find(|&one| 2 * districts().filter(|&it| it == one).count() > self.visits.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::CampId;

    use super::Affiliation::{Border, In};
    use super::*;

    const NORTH: DistrictId = DistrictId(0);
    const SOUTH: DistrictId = DistrictId(1);
    const EAST: DistrictId = DistrictId(2);

    /// The vehicle's district after each visit. A camp's district is its tens digit, and visits are ten hours apart.
    fn drive(mapped: Option<Affiliation>, camps: &[u16]) -> Vec<Option<u8>> {
        let mut vehicle = Learner::new(mapped);
        let visit = |(&camp, turn): (&u16, u64)| {
            vehicle.vehicle_visits(
                Site::Camp(CampId(camp.into())),
                DistrictId(camp as u8 / 10),
                Millis::hours(10 * turn),
            );
            vehicle.affiliation().district().map(|it| it.0)
        };
        camps.iter().zip(0..).map(visit).collect()
    }

    #[test]
    fn a_vehicle_belongs_where_most_of_its_camps_are() {
        assert_eq!(drive(None, &[1, 2, 11, 1, 11]), [Some(0); 5], "one camp is over the border");
        assert_eq!(drive(None, &[1, 11, 1, 11]), [Some(0), None, None, None], "a shuttle");
        assert_eq!(drive(None, &[1, 11, 21, 21, 11]), [Some(0), None, None, None, None], "a trunk road");
        assert_eq!(drive(Some(Border(None)), &[1, 11, 1]), [None; 3]);
    }

    #[test]
    fn a_vehicle_that_is_sent_elsewhere_joins_within_a_day() {
        assert_eq!(drive(None, &[1, 2, 3, 4, 11, 11, 11, 11])[6..], [Some(0), Some(1)]);
        assert_eq!(drive(Some(Border(None)), &[1, 1, 1, 1]), [None, None, None, Some(0)]);
    }

    fn wait(meetings: &[(u64, Affiliation)]) -> Affiliation {
        let mut hub = Learner::new(Some(In(NORTH)));
        meetings.iter().for_each(|&(hour, peer)| hub.hub_meets(peer, Millis::hours(hour)));
        hub.affiliation()
    }

    #[test]
    fn a_hub_joins_the_district_that_serves_it_until_its_own_comes_back() {
        assert_eq!(wait(&[(0, In(SOUTH)), (23, In(SOUTH))]), In(NORTH));
        assert_eq!(wait(&[(0, In(SOUTH)), (12, In(NORTH)), (24, In(SOUTH))]), In(NORTH));
        assert_eq!(wait(&[(0, In(SOUTH)), (24, In(SOUTH))]), In(SOUTH));
        assert_eq!(wait(&[(0, In(SOUTH)), (12, In(EAST)), (24, In(SOUTH))]), In(SOUTH));
        assert_eq!(wait(&[(0, In(SOUTH)), (24, In(SOUTH)), (25, In(NORTH))]), In(NORTH));
    }

    #[test]
    fn a_hub_that_only_a_border_carrier_serves_joins_the_other_side() {
        assert_eq!(wait(&[(0, Border(Some(SOUTH))), (48, Border(Some(SOUTH)))]), In(NORTH));
        assert_eq!(wait(&[(0, Border(Some(SOUTH))), (72, Border(Some(SOUTH)))]), In(SOUTH));
    }
}
