//! The lab's own measurements.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use floodline_api::{DeviceId, Request};
use floodline_fleet::Role;
use floodline_lab::observer::{Asker, Happening, Observer};
use floodline_lab::outcome::Sort;
use floodline_lab::scenario::{CampSpec, Contact, Recipe};
use floodline_lab::{Scenario, Settings, Simulator, Time, Valley};

fn small() -> Scenario {
    Recipe { existing: 20, writes: 200, probes: 20, ..Recipe::default() }.scenario("small")
}

/// Counts the lab's searches on handhelds.
struct Searches(Vec<Role>, AtomicUsize);

impl Observer for Searches {
    fn observe(&self, _: Time, device: DeviceId, happening: Happening<'_>) {
        let is_search = matches!(happening, Happening::Request { request: Request::Search(_), asker: Asker::Lab, .. });
        self.1.fetch_add(usize::from(is_search && self.0[device.0 as usize - 1] == Role::Handheld), Relaxed);
    }
}

#[test]
fn a_handheld_is_not_searched_for_a_name_that_its_camp_cannot_have() {
    let scenario = small();
    let searches = Arc::new(Searches(scenario.devices.iter().map(|spec| spec.role).collect(), AtomicUsize::new(0)));
    let settings = Settings { observer: Some(searches.clone()), ..Settings::default() };
    let found = Valley::new(&scenario, &Simulator, settings).unwrap().finish().unwrap().summary().find_without_laptop;
    assert!(found.measured.count > 0 && found.measured.never == 0, "{found}");
    // Each probe takes one search to find it, and one more when the run ends.
    let searches = searches.1.load(Relaxed);
    assert!(searches <= 2 * scenario.probes.len(), "{searches} searches");
}

#[test]
fn a_standing_link_between_two_parts_of_a_camp_is_camp_traffic() {
    let mut scenario = small();
    let passes = scenario.contacts.len();
    let phone = scenario.devices.iter_mut().rfind(|spec| spec.role == Role::Handheld).unwrap();
    let (a, b) = (phone.device.clone(), phone.camp.replace("far-field".into()).unwrap());
    scenario.contacts.push(Contact { start: Time::ZERO, end: scenario.heading.end, a, b, bits_per_s: 2e6 });
    let outcome = Valley::new(&scenario, &Simulator, Settings::default()).unwrap().finish().unwrap();
    let (summary, standing) = (outcome.summary(), outcome.contact_bytes[passes]);
    assert!(standing > 0);
    assert_eq!((summary.contacts, summary.contact_bytes), (passes, outcome.contact_bytes[..passes].iter().sum()));
    assert_eq!(summary.camp_bytes, outcome.camp_bytes + standing);
}

#[test]
fn each_district_has_its_own_time_to_find() {
    let (folder, mut scenario) = (tempfile::tempdir().unwrap(), small());
    let camps = BTreeSet::from_iter(scenario.devices.iter().filter_map(|spec| spec.camp.clone()));
    let districts = ["lower", "upper"].into_iter().cycle().map(|district| Some(district.into()));
    let spec = |(camp, district)| CampSpec { camp, x_km: 1.5, y_km: -2.0, district };
    scenario.camps = camps.into_iter().zip(districts).map(spec).collect();
    scenario.write(folder.path()).unwrap();

    let read = Scenario::read(folder.path()).unwrap();
    assert_eq!(read.camps, scenario.camps);
    let summary = Valley::new(&read, &Simulator, Settings::default()).unwrap().finish().unwrap().summary();
    let [lower, upper] = ["lower", "upper"].map(|district| summary.find_by_district[district].measured.count);
    assert!(lower > 0 && upper > 0);
    assert_eq!(lower + upper, summary.find[&Sort::Probe].measured.count);
    assert!(summary.to_string().contains("  in upper"));
}
