//! Which of a scenario's shelters its coordinator would set up as a headquarters.

use std::collections::{BTreeMap, BTreeSet};

use floodline_fleet::Role;

use super::Scenario;

impl Scenario {
    /// The shelters, by index, whose camps no vehicle or walker reaches, and which several other camps reach by links that
    /// come and go. A contact that lasts the whole run joins two parts of one camp, and so does not count.
    pub(super) fn likely_headquarters(&self) -> BTreeSet<usize> {
        let camps: BTreeSet<&str> = self.devices.iter().filter_map(|device| device.camp.as_deref()).collect();
        let mut visitors = BTreeMap::<&str, BTreeSet<&str>>::new();
        for contact in self.contacts.iter().filter(|it| it.start > crate::Time::ZERO || it.end < self.heading.end) {
            visitors.entry(&contact.a).or_default().insert(&contact.b);
            visitors.entry(&contact.b).or_default().insert(&contact.a);
        }
        let vehicles = BTreeSet::from_iter(self.devices.iter().filter(|it| it.role.is_vehicle()).map(|it| &*it.device));
        let walked_to = BTreeSet::from_iter(self.moves.iter().filter_map(|step| step.camp.as_deref()));
        let mut linked = BTreeSet::from_iter(camps.into_iter().filter(|camp| {
            !walked_to.contains(camp)
                && visitors.get(camp).is_some_and(|its| its.len() > 1 && its.is_disjoint(&vehicles))
        }));
        let shelters = self.devices.iter().enumerate().filter(|(_, device)| device.role == Role::Shelter);
        shelters
            .filter(|(_, it)| it.camp.as_deref().is_some_and(|camp| linked.remove(camp)))
            .map(|(at, _)| at)
            .collect()
    }
}
