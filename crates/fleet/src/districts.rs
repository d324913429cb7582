//! The district map: which district each camp is in, where it is, and which shelters sum up each district for the others' overviews.
//!
//! The fleet's key signs the map apart from the certificates, so a running fleet can be divided without enrolling again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use floodline_record::DeviceId;
use floodline_record::trailing::Trailing;
use serde::{Deserialize, Serialize};

use crate::{CampId, Claims, Headquarters, Lineage, PublicKey, Role, SecretKey, Signature};

const PURPOSE: &str = "district map";
/// So that a district's summary still reaches the others' overviews after any two losses.
pub const PUBLISHERS: usize = 3;
const EARTH_RADIUS_KM: f64 = 6371.0;

/// An index into the map's districts. A later map only appends to them, so a number never changes its meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DistrictId(pub u8);

/// The number under which a publisher of an earlier release named its streams of editions. It lies between the founders' numbers and those of
/// later devices, so no device has it, and nobody can sign an ordinary segment in such a stream.
pub fn edition_alias(publisher: DeviceId) -> DeviceId {
    const FIRST: u32 = 1 << 19;
    DeviceId(FIRST + publisher.0 % FIRST)
}

/// A point on the earth, in millionths of a degree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    latitude: i32,
    longitude: i32,
}

impl Position {
    /// Returns `None` if either number is out of range.
    pub fn from_degrees(latitude: f64, longitude: f64) -> Option<Self> {
        let [north, east] = [latitude, longitude].map(|degrees| (degrees * 1e6).round() as i32);
        (latitude.abs() <= 90.0 && longitude.abs() <= 180.0).then_some(Self { latitude: north, longitude: east })
    }

    /// A point of a flat map whose origin is put on the equator, where distances are least distorted.
    pub fn from_km(east: f64, north: f64) -> Option<Self> {
        Self::from_degrees((north / EARTH_RADIUS_KM).to_degrees(), (east / EARTH_RADIUS_KM).to_degrees())
    }

    /// The latitude and the longitude.
    pub fn degrees(self) -> (f64, f64) {
        (f64::from(self.latitude) / 1e6, f64::from(self.longitude) / 1e6)
    }

    /// The great-circle distance, by the haversine formula.
    pub fn km_to(self, other: Self) -> f64 {
        let ((from_north, from_east), (to_north, to_east)) = (self.degrees(), other.degrees());
        let haversine = |degrees: f64| (degrees.to_radians() / 2.0).sin().powi(2);
        let narrowing = from_north.to_radians().cos() * to_north.to_radians().cos();
        let sum = haversine(to_north - from_north) + narrowing * haversine(to_east - from_east);
        2.0 * EARTH_RADIUS_KM * sum.sqrt().min(1.0).asin()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct District {
    pub name: String,
    /// The shelters that publish the district's summary for other districts' overviews. In earlier releases they also
    /// published its news, as editions.
    pub publishers: Vec<DeviceId>,
    /// Publishers under earlier maps, whose editions remain valid.
    pub former_publishers: BTreeSet<DeviceId>,
}

impl District {
    /// The present or former publisher that has this number or this [`edition_alias`].
    pub fn publisher_numbered(&self, number: DeviceId) -> Option<DeviceId> {
        let mut certified = self.publishers.iter().chain(&self.former_publishers).copied();
        certified.find(|&publisher| publisher == number || edition_alias(publisher) == number)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MappedCamp {
    pub name: String,
    pub district: DistrictId,
    pub position: Option<Position>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DistrictMap {
    /// Of two changes to one camp or vehicle, that of the map with the higher version stands.
    pub version: u64,
    pub districts: Vec<District>,
    pub camps: BTreeMap<CampId, MappedCamp>,
    /// Each listed vehicle's first district, or `None` for a border carrier. Other vehicles learn theirs on the road.
    pub vehicles: BTreeMap<DeviceId, Option<DistrictId>>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a fleet can have at most 256 districts")]
pub struct TooManyDistricts;

impl DistrictMap {
    /// A map of one district only says where the camps are.
    pub fn is_divided(&self) -> bool {
        self.districts.len() > 1
    }

    pub fn district(&self, district: DistrictId) -> Option<&District> {
        self.districts.get(usize::from(district.0))
    }

    pub fn numbered(&self) -> impl Iterator<Item = (DistrictId, &District)> {
        (0..=u8::MAX).map(DistrictId).zip(&self.districts)
    }

    /// The number of the district with this name, which is added if it is new.
    pub fn find_or_add(&mut self, name: &str) -> Result<DistrictId, TooManyDistricts> {
        if let Some((known, _)) = self.numbered().find(|(_, district)| district.name == name) {
            return Ok(known);
        }
        let next = u8::try_from(self.districts.len()).map_err(|_| TooManyDistricts)?;
        self.districts.push(District { name: name.into(), ..District::default() });
        Ok(DistrictId(next))
    }

    pub fn of_camp(&self, camp: CampId) -> Option<DistrictId> {
        self.camps.get(&camp).map(|camp| camp.district)
    }

    /// The district in which a device starts. It may since have joined another.
    pub fn first_district(&self, device: &Claims) -> Option<DistrictId> {
        self.vehicles.get(&device.device).copied().unwrap_or_else(|| self.of_camp(device.camp?))
    }

    /// The district that a shelter publishes, and its rank there, counting from 0.
    pub fn rank_of(&self, device: DeviceId) -> Option<(DistrictId, usize)> {
        self.numbered().find_map(|(id, it)| Some((id, it.publishers.iter().position(|&other| other == device)?)))
    }

    /// Whether this map or an earlier one made the device a publisher of the district.
    pub fn is_certified(&self, device: DeviceId, district: DistrictId) -> bool {
        self.district(district)
            .is_some_and(|it| it.publishers.contains(&device) || it.former_publishers.contains(&device))
    }

    pub fn certifies_all_of(&self, earlier: &Self) -> bool {
        earlier.numbered().all(|(id, district)| {
            district.publishers.iter().chain(&district.former_publishers).all(|&device| self.is_certified(device, id))
        })
    }

    /// Gives each district its first three shelters among `candidates`, which are in order of preference. Two in one
    /// camp could be lost together, so a camp's second shelter is taken only if the district has too few camps.
    pub fn appoint_publishers<'a>(&mut self, candidates: impl IntoIterator<Item = &'a Claims>) {
        let (mut devices, mut camps) = (BTreeSet::new(), BTreeSet::new());
        let shelters = candidates.into_iter().filter(|it| it.role == Role::Shelter && devices.insert(it.device));
        let (firsts, seconds): (Vec<_>, Vec<_>) = shelters.partition(|it| camps.insert(it.camp));
        for district in &mut self.districts {
            district.former_publishers.extend(district.publishers.drain(..));
        }
        for shelter in firsts.into_iter().chain(seconds) {
            let district = self.first_district(shelter).and_then(|it| self.districts.get_mut(usize::from(it.0)));
            if let Some(district) = district.filter(|it| it.publishers.len() < PUBLISHERS) {
                district.publishers.push(shelter.device);
                district.former_publishers.remove(&shelter.device);
            }
        }
    }
}

/// A map with the signature of the fleet's key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedMap {
    pub map: DistrictMap,
    pub signature: Signature,
    pub lineage: Trailing<Lineage>,
    /// Only a map that has a lineage can have this.
    pub headquarters: Trailing<Headquarters>,
}

fn bytes(map: &DistrictMap, lineage: &Trailing<Lineage>, headquarters: &Trailing<Headquarters>) -> Vec<u8> {
    postcard::to_stdvec(&(map, lineage, headquarters)).expect("a map always encodes")
}

impl SignedMap {
    pub(crate) fn sign(
        map: DistrictMap,
        lineage: Option<Lineage>,
        headquarters: Headquarters,
        root: &SecretKey,
    ) -> Self {
        let headquarters = Trailing(Some(headquarters).filter(|it| !it.is_empty()));
        let lineage = Trailing(lineage.or_else(|| headquarters.0.as_ref().map(|_| Lineage::of_first(&map))));
        Self { signature: root.sign(PURPOSE, &bytes(&map, &lineage, &headquarters)), map, lineage, headquarters }
    }

    pub fn headquarters(&self) -> &Headquarters {
        self.headquarters.0.as_ref().unwrap_or(Headquarters::NONE)
    }

    pub fn is_issued_by(&self, root: &PublicKey) -> bool {
        root.verifies(PURPOSE, &bytes(&self.map, &self.lineage, &self.headquarters), &self.signature)
    }
}

impl Deref for SignedMap {
    type Target = DistrictMap;

    fn deref(&self) -> &DistrictMap {
        &self.map
    }
}

#[cfg(test)]
mod tests {
    use floodline_record::Timestamp;

    use super::*;
    use crate::{Applicant, Authority};

    /// Shelters 1 and 2 share a camp. Camps 0 to 3 are in the north, and camp 4 is in the south.
    fn province() -> (Authority, DistrictMap) {
        let mut authority = Authority::found("province", Timestamp(0), [1; 32]);
        authority.enrol([0, 0, 1, 2, 3, 4, 4].into_iter().zip(1_u8..).map(|(camp, n)| Applicant {
            name: n.to_string(),
            role: Role::Shelter,
            camp: Some(format!("camp {camp}")),
            seed: [n; 32],
        }));
        let mut map = DistrictMap::default();
        for camp in 0..5 {
            let district = map.find_or_add(if camp < 4 { "north" } else { "south" }).unwrap();
            map.camps.insert(CampId(camp), MappedCamp { name: format!("camp {camp}"), district, position: None });
        }
        (authority, map)
    }

    #[test]
    fn publishers_are_in_different_camps_where_possible_and_former_ones_stay_certified() {
        let (authority, mut map) = province();
        let shelters = || authority.fleet.members.values().map(|it| &it.claims);
        map.appoint_publishers(shelters());
        assert_eq!(map.districts[0].publishers, [1, 3, 4].map(DeviceId));
        assert_eq!(map.districts[1].publishers, [6, 7].map(DeviceId));

        map.appoint_publishers(shelters().rev());
        assert_eq!(map.rank_of(DeviceId(5)), Some((DistrictId(0), 0)));
        assert_eq!(map.rank_of(DeviceId(1)), None);
        assert!(map.is_certified(DeviceId(1), DistrictId(0)) && !map.is_certified(DeviceId(1), DistrictId(1)));
    }

    #[test]
    fn each_map_has_a_higher_version_and_cannot_be_altered() {
        let (mut authority, map) = province();
        let [first, second] = [map.clone(), map].map(|map| authority.issue_map(map));
        assert!(0 < first.version && first.version < second.version);
        assert!(second.is_issued_by(&authority.fleet.root));
        let mut altered = SignedMap::clone(&second);
        altered.map.districts[0].publishers.push(DeviceId(2));
        assert!(!altered.is_issued_by(&authority.fleet.root));
    }

    #[test]
    fn distances_agree_with_a_flat_map_and_bad_degrees_are_refused() {
        let [a, b] = [(10.0, 20.0), (40.0, 60.0)].map(|(east, north)| Position::from_km(east, north).unwrap());
        assert!((a.km_to(b) - 50.0).abs() < 0.01);
        for (latitude, longitude) in [(91.0, 0.0), (0.0, -181.0), (f64::NAN, 0.0)] {
            assert_eq!(Position::from_degrees(latitude, longitude), None);
        }
    }
}
