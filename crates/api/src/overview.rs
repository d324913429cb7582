//! What a device has heard of the camps and of the vehicles that pass them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A point on the earth, in degrees (WGS 84).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Coordinates {
    /// North is positive.
    #[schema(minimum = -90, maximum = 90)]
    pub latitude: f64,
    /// East is positive.
    #[schema(minimum = -180, maximum = 180)]
    pub longitude: f64,
}

impl Coordinates {
    /// The length of a degree of latitude.
    pub const KM_PER_DEGREE: f64 = 111.195;
    /// What to tell a person whose position is not valid.
    pub const LIMITS: &str = "a latitude is from -90 to 90 degrees, and a longitude from -180 to 180";

    /// The point that lies so far east and north of where the equator meets the prime meridian.
    pub fn from_km(east: f64, north: f64) -> Self {
        Self { latitude: north / Self::KM_PER_DEGREE, longitude: east / Self::KM_PER_DEGREE }
    }

    pub fn is_valid(self) -> bool {
        self.latitude.abs() <= 90.0 && self.longitude.abs() <= 180.0
    }

    /// Kilometres east and north of `origin`. The earth is taken as flat between the two, which suits a province.
    pub fn km_from(self, origin: Self) -> (f64, f64) {
        let east = (self.longitude - origin.longitude + 180.0).rem_euclid(360.0) - 180.0;
        let narrowing = self.latitude.midpoint(origin.latitude).to_radians().cos();
        (east * narrowing * Self::KM_PER_DEGREE, (self.latitude - origin.latitude) * Self::KM_PER_DEGREE)
    }

    /// The distance in a straight line.
    pub fn km_to(self, other: Self) -> f64 {
        let (east, north) = other.km_from(self);
        east.hypot(north)
    }
}

/// Ages are added up by the devices that carried each report, so they do not need any two clocks to agree.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// The district that this device is in. Null in a fleet of one district, and on a vehicle between districts.
    pub district: Option<String>,
    /// Every camp of the fleet, by name.
    pub camps: Vec<CampOverview>,
    /// The vehicles that have been heard of: this district's, and those that go between districts.
    pub vehicles: Vec<VehicleOverview>,
    /// Empty in a fleet of one district.
    pub districts: Vec<DistrictOverview>,
    /// The devices whose data folders a thief could read: this one, and any that said so when it last linked to them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unprotected: Vec<String>,
}

impl Overview {
    /// The camps that a vehicle could visit.
    pub fn places(&self) -> impl Iterator<Item = &CampOverview> {
        self.camps.iter().filter(|camp| !camp.is_headquarters)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CampOverview {
    pub name: String,
    pub district: Option<String>,
    pub position: Option<Coordinates>,
    /// Where a shelter that has since been revoked put the camp, until another shelter sets a later position. A thief
    /// may have set it, so plans ignore it.
    #[serde(default)]
    pub unconfirmed_position: Option<Coordinates>,
    /// The devices that are enrolled there, and have not been declared lost.
    pub shelters: u32,
    pub handhelds: u32,
    /// It is where a headquarters is enrolled. No vehicle goes there, so plans and maps leave it out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_headquarters: bool,
    /// The age of the latest write that has come from there. Unlike the other ages, it is by the writer's clock.
    pub news_age_s: Option<u64>,
    /// Its writes that have arrived here, and are not known to be at three shelters. Only a shelter counts them, and
    /// only for its own district.
    pub not_lasting: Option<u64>,
    /// Its hub's latest report. Only those of this district arrive.
    pub report: Option<HubReport>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HubReport {
    pub hub: String,
    pub age_s: u64,
    /// How many of the hub's latest passes it reports on, and how many of those ended before all summaries had crossed.
    pub passes: u32,
    pub short_passes: u32,
    /// The camps with which it has a standing link.
    pub uplinks: Vec<String>,
    /// How many of the camp's devices had not been in the hub's range for a day.
    pub silent: u32,
    /// The first few of those.
    pub silent_devices: Vec<SilentDevice>,
    /// Null if the hub ran an earlier release.
    #[serde(default)]
    pub health: Option<crate::HubHealth>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SilentDevice {
    pub name: String,
    pub last_seen_s_ago: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VehicleOverview {
    pub name: String,
    pub role: String,
    /// Up to a week of passes, oldest first. The last is listed however old it is.
    pub passes: Vec<PassOverview>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PassOverview {
    pub camp: String,
    pub age_s: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DistrictOverview {
    pub name: String,
    /// The latest from any of its publishers.
    pub report: Option<DistrictReport>,
}

/// Sums over the reports that one of a district's publishers had heard.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DistrictReport {
    pub age_s: u64,
    pub vehicles: u32,
    /// By the district's own vehicles.
    pub passes_per_day: u32,
    pub camps_with_short_passes: u32,
    pub silent: u32,
    /// The camps whose hubs have an alarm. Null if the publisher ran an earlier release.
    #[serde(default)]
    pub failing_camps: Option<u32>,
}

/// Gives a camp a position, or corrects it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Locate {
    pub camp: String,
    pub position: Coordinates,
}
