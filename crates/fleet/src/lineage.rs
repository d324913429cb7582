//! Merging the district maps that different copies of the fleet's key have issued.
//!
//! A copy builds its next map on the last one that it knows, so the latest map may lack another copy's changes. Each map
//! therefore says at which version each of its facts last changed, and the fleet goes by the latest version of each fact.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::{CampId, DistrictId, DistrictMap, MappedCamp, PUBLISHERS, Position, SignedMap, are_alike};

/// Signed maps hold this encoding, so new kinds go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Subject {
    Camp(CampId),
    Position(CampId),
    Vehicle(DeviceId),
    Publisher(DeviceId),
}

/// Districts go by name, since two copies can give one number to two new ones.
#[derive(Clone, Copy, PartialEq)]
enum Fact<'a> {
    /// A border carrier has no district.
    In(Option<&'a str>),
    At(Position),
    /// A district and a rank there, which a former publisher does not have.
    Publishes(Option<(&'a str, usize)>),
}

/// The version at which each fact of a map last changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// That of every fact which is not listed.
    base: u64,
    changed: BTreeMap<Subject, u64>,
}

type DatedFacts<'a> = BTreeMap<Subject, (u64, Fact<'a>)>;

fn facts(map: &DistrictMap) -> BTreeMap<Subject, Fact<'_>> {
    let name = |id| map.district(id).map(|district| &*district.name);
    let mut facts = BTreeMap::new();
    for (&id, camp) in &map.camps {
        facts.insert(Subject::Camp(id), Fact::In(name(camp.district)));
        facts.extend(camp.position.map(|at| (Subject::Position(id), Fact::At(at))));
    }
    facts.extend(map.vehicles.iter().map(|(&id, district)| (Subject::Vehicle(id), Fact::In(district.and_then(name)))));
    let former = map.districts.iter().flat_map(|district| &district.former_publishers);
    facts.extend(former.map(|&device| (Subject::Publisher(device), Fact::Publishes(None))));
    for district in &map.districts {
        for (rank, &device) in district.publishers.iter().enumerate() {
            facts.insert(Subject::Publisher(device), Fact::Publishes(Some((&district.name, rank))));
        }
    }
    facts
}

impl Lineage {
    pub(crate) fn of_first(map: &DistrictMap) -> Self {
        Self { base: map.version, changed: BTreeMap::new() }
    }

    /// That of a map which was made by changing the `last` one.
    pub(crate) fn of(map: &DistrictMap, last: &SignedMap) -> Self {
        let (mut lineage, before) = (last.lineage(), facts(last));
        let changed = facts(map).into_iter().filter(|(subject, fact)| before.get(subject) != Some(fact));
        lineage.changed.extend(changed.map(|(subject, _)| (subject, map.version)));
        lineage
    }
}

impl SignedMap {
    /// A first map has none of its own, and nor has one of an earlier release. Their facts are as old as they are.
    fn lineage(&self) -> Lineage {
        self.lineage.0.clone().unwrap_or_else(|| Lineage::of_first(self))
    }

    /// Once a fleet `is_divided`, a map of one district tells only where the camps are.
    fn dated_facts(&self, is_divided: bool) -> DatedFacts<'_> {
        let Lineage { base, changed } = self.lineage();
        let counts = |subject: &Subject| self.is_divided() || !is_divided || matches!(subject, Subject::Position(_));
        let facts = facts(self).into_iter().filter(|(subject, _)| counts(subject));
        facts.map(|(subject, fact)| (subject, (changed.get(&subject).copied().unwrap_or(base), fact))).collect()
    }

    /// Whether this map has a change that the other's copy of the key had not heard of.
    pub fn has_news_for(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|map| map.dated_facts(self.is_divided() || other.is_divided()));
        ours.iter().any(|(subject, (version, _))| theirs.get(subject).is_none_or(|(known, _)| known < version))
            || self.headquarters().has_news_for(other.headquarters())
    }

    /// The map that has the latest change to each fact in this map and in `others`, and its lineage. The order of `others`
    /// does not matter.
    pub fn merged_with<'a>(&'a self, others: impl IntoIterator<Item = &'a Self>) -> (DistrictMap, Lineage) {
        let mut maps = Vec::from_iter(others.into_iter().filter(|other| other.has_news_for(self)));
        if maps.is_empty() {
            return (self.map.clone(), self.lineage());
        }
        maps.push(self);
        maps.sort_by_cached_key(|map| (map.version, postcard::to_stdvec(&map.signature).ok()));
        let is_divided = maps.iter().any(|map| map.is_divided());
        let mut latest = DatedFacts::new();
        for (subject, dated) in maps.iter().flat_map(|map| map.dated_facts(is_divided)) {
            if latest.get(&subject).is_none_or(|known| known.0 <= dated.0) {
                latest.insert(subject, dated);
            }
        }
        let base = self.lineage().base;
        let changed = latest.iter().map(|(&subject, dated)| (subject, dated.0)).filter(|&(_, version)| version != base);
        (assemble(&maps, &latest), Lineage { base, changed: changed.collect() })
    }
}

/// Makes a map of facts that come from `maps`, which are in order of version.
fn assemble(maps: &[&SignedMap], facts: &DatedFacts) -> DistrictMap {
    let mut merged = DistrictMap { version: maps[maps.len() - 1].version, ..DistrictMap::default() };
    // The map with the most districts keeps its numbers. Of two with as many, the earlier has been in use for longer.
    let mut sources = Vec::from_iter(maps.iter().filter(|map| map.is_divided()));
    sources.sort_by_key(|map| Reverse(map.districts.len()));
    let is_divided = !sources.is_empty();
    sources.extend(maps.last().filter(|_| !is_divided));
    let number = |merged: &DistrictMap, name: &str| {
        let mut districts = merged.numbered().filter(|(_, district)| !is_divided || are_alike(&district.name, name));
        let exact = merged.numbered().find(|(_, district)| district.name == name);
        exact.or_else(|| districts.next()).map(|(id, _)| id)
    };
    for (nth, source) in sources.into_iter().enumerate() {
        for district in &source.districts {
            let known = number(&merged, &district.name).filter(|_| nth > 0);
            let Some(DistrictId(id)) = known.or_else(|| merged.find_or_add(&district.name).ok()) else { continue };
            let former = &mut merged.districts[usize::from(id)].former_publishers;
            former.extend(district.publishers.iter().chain(&district.former_publishers));
        }
    }
    let mut publishers = Vec::new();
    for (&subject, &(version, fact)) in facts {
        match (subject, fact) {
            (Subject::Camp(id), Fact::In(Some(name))) => {
                let camp = maps.iter().rev().find_map(|map| map.camps.get(&id)).zip(number(&merged, name));
                merged.camps.extend(camp.map(|(camp, district)| (id, MappedCamp { district, ..camp.clone() })));
            }
            // Every camp sorts before every position.
            (Subject::Position(id), Fact::At(at)) => {
                merged.camps.entry(id).and_modify(|camp| camp.position = Some(at));
            }
            (Subject::Vehicle(id), Fact::In(name)) => {
                merged.vehicles.insert(id, name.and_then(|name| number(&merged, name)));
            }
            (Subject::Publisher(device), Fact::Publishes(Some((name, rank)))) => {
                publishers.extend(number(&merged, name).map(|district| (district, rank, Reverse(version), device)));
            }
            _ => {}
        }
    }
    publishers.sort();
    for (DistrictId(id), .., device) in publishers {
        let district = &mut merged.districts[usize::from(id)];
        if district.publishers.len() < PUBLISHERS {
            district.publishers.push(device);
            district.former_publishers.remove(&device);
        }
    }
    merged
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use floodline_record::Timestamp;

    use super::*;
    use crate::Authority;

    fn key() -> Authority {
        Authority::found("province", Timestamp(0), [1; 32])
    }

    /// Issues the key's last map again, with these camps in these districts.
    fn place(key: &mut Authority, version: u64, camps: &[(u8, &str)]) -> Arc<SignedMap> {
        let mut map = key.fleet.map.as_ref().map(|last| last.map.clone()).unwrap_or_default();
        for &(camp, district) in camps {
            let (district, position) = (map.find_or_add(district).unwrap(), Position::from_km(camp.into(), 0.0));
            map.camps.insert(CampId(camp.into()), MappedCamp { name: camp.to_string(), district, position });
        }
        key.issue_map(DistrictMap { version, ..map })
    }

    fn two_copies() -> [Authority; 2] {
        let mut copies = [key(), key()];
        copies.iter_mut().for_each(|key| _ = place(key, 10, &[(0, "Hills"), (1, "Hills"), (2, "Coast")]));
        copies
    }

    fn districts(map: &DistrictMap) -> Vec<&str> {
        map.camps.values().map(|camp| &*map.district(camp.district).unwrap().name).collect()
    }

    #[test]
    fn a_map_that_builds_on_another_needs_nothing_from_it() {
        let [mut key, _] = two_copies();
        let [moved, back] = [(20, "Coast"), (30, "Hills")].map(|(version, to)| place(&mut key, version, &[(1, to)]));
        assert!(back.has_news_for(&moved) && !moved.has_news_for(&back));
        assert_eq!(back.merged_with([&*moved]).0, back.map);
    }

    #[test]
    fn each_copys_changes_stand_and_the_later_of_two_to_one_camp_wins() {
        let [mut one, mut other] = two_copies();
        let earlier = place(&mut one, 20, &[(0, "Coast"), (1, "Delta")]);
        let later = place(&mut other, 30, &[(0, "Isles"), (3, "delta")]);
        let (merged, _) = later.merged_with([&*earlier]);
        assert_eq!(districts(&merged), ["Isles", "delta", "Coast", "delta"]);
        assert_eq!(earlier.merged_with([&*later]).0, merged);

        // The first copy goes on, and has still not heard of the other's map.
        let last = place(&mut one, 40, &[(2, "Hills")]);
        assert_eq!(districts(&last.merged_with([&*later, &*earlier]).0), ["Isles", "delta", "Hills", "delta"]);
    }

    #[test]
    fn a_change_in_a_map_of_an_earlier_release_stands() {
        let [mut one, mut other] = two_copies();
        let without_lineage = key().issue_map(place(&mut one, 20, &[(1, "Coast")]).map.clone());
        let later = place(&mut other, 30, &[(3, "Hills")]);
        assert_eq!(districts(&later.merged_with([&*without_lineage]).0), ["Hills", "Coast", "Coast", "Hills"]);
    }

    #[test]
    fn a_copy_from_before_the_division_does_not_undo_it() {
        let [divided, _] = two_copies().map(|key| key.fleet.map.unwrap());
        let later = place(&mut key(), 30, &[(0, "province"), (1, "province"), (2, "province")]);
        let (merged, _) = later.merged_with([&*divided]);
        assert_eq!((&merged.districts, &merged.camps), (&divided.districts, &divided.camps));
    }

    #[test]
    fn a_key_that_catches_up_keeps_its_own_changes_and_can_overrule_the_others() {
        let [mut one, mut other] = two_copies();
        let maps = [place(&mut one, 20, &[(1, "Coast")]), place(&mut other, 30, &[(3, "Hills")])];
        other.learn_map(maps[0].clone());
        let caught_up = other.fleet.map.clone().unwrap();
        assert_eq!(districts(&caught_up), ["Hills", "Coast", "Coast", "Hills"]);
        assert!(caught_up.is_issued_by(&other.fleet.root) && !maps.iter().any(|map| map.has_news_for(&caught_up)));
        let last = place(&mut other, 40, &[(1, "Hills")]);
        assert_eq!(districts(&last.merged_with([&*maps[0]]).0), ["Hills", "Hills", "Coast", "Hills"]);
    }

    #[test]
    fn a_lineage_cannot_be_altered_or_removed() {
        let [mut key, _] = two_copies();
        let mut stripped = SignedMap::clone(&place(&mut key, 20, &[(1, "Coast")]));
        stripped.lineage.0 = None;
        assert!(!stripped.is_issued_by(&key.fleet.root));
    }
}
