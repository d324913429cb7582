//! Makes the planner's input from what a device has heard.

use std::collections::BTreeMap;

use floodline_api::{CampOverview, Overview};

use crate::{Camp, MAX_CAMPS, Network, Pass, Region};

/// Until a district reports its traffic, each of its camps is taken to have this many passes a day.
const ASSUMED_PASSES_PER_DAY: f64 = 3.0;

impl Network {
    /// A fleet with more than [`MAX_CAMPS`] camps is planned one district at a time, each at a shelter of its own.
    ///
    /// A camp is taken to write in proportion to its devices. Counting its writes would understate the far camps, whose
    /// latest writes have not arrived.
    pub fn from_overview(overview: &Overview) -> Self {
        let is_local = |camp: &CampOverview| camp.district == overview.district;
        let is_small = overview.places().count() <= MAX_CAMPS;
        let camps = Vec::from_iter(overview.places().filter(|it| is_small || is_local(it)));
        let numbers: BTreeMap<_, _> = camps.iter().map(|camp| &camp.name).zip(0..).collect();
        let mut network = Self::default();
        for (number, camp) in camps.iter().enumerate() {
            let writes = f64::from(camp.handhelds) + f64::from(camp.shelters);
            network.camps.push(Camp {
                name: camp.name.clone(),
                position: camp.position,
                writes,
                shelters: camp.shelters,
            });
            let linked = camp.report.iter().flat_map(|report| &report.uplinks).filter_map(|other| numbers.get(other));
            network.uplinks.extend(linked.map(|&other| (number, other)));
        }
        for vehicle in &overview.vehicles {
            let passes = vehicle.passes.iter().filter_map(|pass| {
                Some(Pass { camp: *numbers.get(&pass.camp)?, hours_ago: pass.age_s as f64 / 3600.0 })
            });
            network.trails.push(passes.collect());
        }
        for district in overview.districts.iter().filter(|it| Some(&it.name) != overview.district.as_ref()) {
            let camps =
                Vec::from_iter((0..camps.len()).filter(|&it| camps[it].district.as_ref() == Some(&district.name)));
            let reported = district.report.filter(|it| it.vehicles > 0).map(|it| f64::from(it.passes_per_day));
            let passes_per_day = reported.unwrap_or(ASSUMED_PASSES_PER_DAY * camps.len() as f64);
            network.regions.push(Region { camps, passes_per_day });
        }
        network
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_headquarters_is_no_camp() {
        let camp = |(name, is_headquarters): (&str, _)| CampOverview {
            name: name.into(),
            is_headquarters,
            ..Default::default()
        };
        let overview = Overview { camps: [("base", true), ("North", false)].map(camp).into(), ..Overview::default() };
        assert_eq!(Vec::from_iter(Network::from_overview(&overview).camps.into_iter().map(|it| it.name)), ["North"]);
    }
}
