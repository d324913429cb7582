//! Which districts lie between this device and each other district: a path-vector protocol.
//!
//! For each district, a device remembers the chain of contacts that left it most recently, and the districts that the
//! chain crossed. A link that fails is replaced as soon as a later chain arrives by another. Ages are relative, so no two
//! clocks need agree.

use std::collections::{BTreeMap, BTreeSet};

use floodline_fleet::DistrictId;
use serde::{Deserialize, Serialize};

use super::Audience;
use crate::Millis;

const MINUTE: Millis = Millis::minutes(1);
/// A chain that crosses a thin link or a headquarters counts as this much older, which is more than any road takes.
const LINK_HANDICAP_MINUTES: u32 = 10 * 24 * 60;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Route {
    age_minutes: u32,
    via: BTreeSet<DistrictId>,
}

/// The routes that a device tells a peer of, at about six bytes a district.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Routes(BTreeMap<DistrictId, Route>);

impl Routes {
    /// For a link that may fail at any moment. Asks cross it anyway, and should also take the road if there is one.
    pub fn into_last_resort(mut self) -> Self {
        self.0.values_mut().for_each(|it| it.age_minutes = it.age_minutes.saturating_add(LINK_HANDICAP_MINUTES));
        self
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct RouteTable {
    routes: Routes,
    /// The running time as of which the ages are given.
    as_of: Millis,
}

impl RouteTable {
    fn aged(&self, now: Millis) -> Routes {
        let minutes = (now.0 / MINUTE.0).saturating_sub(self.as_of.0 / MINUTE.0).try_into().unwrap_or(u32::MAX);
        let mut routes = self.routes.clone();
        routes.0.values_mut().for_each(|route| route.age_minutes = route.age_minutes.saturating_add(minutes));
        routes
    }

    pub fn advertise(&self, own: Option<DistrictId>, now: Millis) -> Routes {
        let mut routes = self.aged(now);
        routes.0.extend(own.map(|own| (own, Route::default())));
        routes
    }

    pub fn learn(&mut self, theirs: Routes, peer: Option<DistrictId>, own: Option<DistrictId>, now: Millis) {
        (self.routes, self.as_of) = (self.aged(now), now);
        for (source, mut route) in theirs.0.into_iter().filter(|&(source, _)| Some(source) != own) {
            route.via.extend(peer);
            route.via.retain(|&between| between != source && Some(between) != own);
            if self.routes.0.get(&source).is_none_or(|known| route.age_minutes < known.age_minutes) {
                self.routes.0.insert(source, route);
            }
        }
    }

    /// The two districts and those between them. While no route is known, as when only drives come, any may be between.
    pub fn audience(&self, own: Option<DistrictId>, other: DistrictId) -> Audience {
        if own == Some(other) {
            return Audience::District(other);
        }
        let Some(route) = self.routes.0.get(&other) else { return Audience::Fleet };
        Audience::Across(route.via.iter().copied().chain(own).chain([other]).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_route_is_that_of_the_latest_chain_of_contacts() {
        // Devices 0 to 3 are in the districts with those numbers, and device 4 is a border carrier.
        let district = |device: usize| (device < 4).then_some(DistrictId(device as u8));
        let mut tables: [RouteTable; 5] = Default::default();
        let mut after = |contacts: &[(usize, usize, u64)]| {
            for &(from, to, hour) in contacts {
                let routes = tables[from].advertise(district(from), Millis::hours(hour));
                tables[to].learn(routes, district(from), district(to), Millis::hours(hour));
            }
            tables[3].audience(district(3), DistrictId(0))
        };
        let across = |districts: &[u8]| Audience::Across(districts.iter().copied().map(DistrictId).collect());
        assert_eq!(after(&[]), Audience::Fleet);
        assert_eq!(after(&[(0, 1, 1), (1, 2, 5), (2, 3, 9)]), across(&[0, 1, 2, 3]));
        assert_eq!(after(&[(0, 4, 10), (4, 3, 12)]), across(&[0, 3]));
        assert_eq!(after(&[(2, 3, 20)]), across(&[0, 3]), "that chain left earlier");
    }
}
