//! Who exists, who can hear whom when, and what people do. `docs/lab.md` describes the files.

mod busiest;
mod events;
mod files;
mod generate;
mod headquarters;
pub(crate) mod words;

pub use events::{Event, Events, Fields, Op};
pub(crate) use files::{read_csv, write_csv};
use floodline_fleet::Role;
pub use generate::Recipe;
use serde::{Deserialize, Serialize};

use crate::Time;

/// How long a vehicle is in range of a camp, and the rate of their radios.
pub const PASS: Time = Time::seconds(30);
pub const RADIO_BITS_PER_S: f64 = 2e6;

#[derive(Clone, Debug, Default)]
pub struct Scenario {
    pub heading: Heading,
    /// The n-th is enrolled as `DeviceId(n)`, counting from 1.
    pub devices: Vec<DeviceSpec>,
    /// It may leave out any camp.
    pub camps: Vec<CampSpec>,
    pub moves: Vec<Move>,
    pub contacts: Vec<Contact>,
    pub faults: Vec<Fault>,
    pub events: Events,
    pub probes: Vec<Probe>,
    /// The shelters, by index, that are set up as headquarters. The files do not say, so `read` works it out.
    pub headquarters: std::collections::BTreeSet<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heading {
    pub name: String,
    #[serde(default)]
    pub about: String,
    pub start: jiff::Timestamp,
    #[serde(rename = "writes_end_s")]
    pub writes_end: Time,
    #[serde(rename = "end_s")]
    pub end: Time,
    pub camp_bits_per_s: f64,
}

impl Default for Heading {
    fn default() -> Self {
        Self {
            name: "unnamed".into(),
            about: String::new(),
            start: jiff::Timestamp::constant(1_800_000_000, 0),
            writes_end: Time::ZERO,
            end: Time::ZERO,
            camp_bits_per_s: RADIO_BITS_PER_S,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeviceSpec {
    pub device: String,
    pub role: Role,
    pub capacity_bytes: u64,
    /// Where it starts, and its home. Missing for a device on its own.
    pub camp: Option<String>,
}

impl DeviceSpec {
    /// With as much room as such a device has in the valley.
    pub fn usual(device: &str, role: Role, camp: Option<String>) -> Self {
        let megabytes = match role {
            Role::Handheld => 64,
            Role::Drone => 512,
            Role::Truck => 8000,
            Role::Shelter => 32_000,
        };
        Self { device: device.into(), role, capacity_bytes: megabytes * 1_000_000, camp }
    }
}

impl From<&DeviceSpec> for floodline_check::Device {
    fn from(spec: &DeviceSpec) -> Self {
        let DeviceSpec { device: name, role, capacity_bytes, camp } = spec.clone();
        Self { name, role, capacity_bytes, camp, is_headquarters: false }
    }
}

/// What is known of a camp at enrolment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CampSpec {
    pub camp: String,
    pub x_km: f64,
    pub y_km: f64,
    /// Missing in a fleet of one district.
    #[serde(default)]
    pub district: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    pub t: Time,
    pub device: String,
    pub camp: Option<String>,
}

/// `a` and `b` each name a device or a camp.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contact {
    #[serde(rename = "start_s")]
    pub start: Time,
    #[serde(rename = "end_s")]
    pub end: Time,
    pub a: String,
    pub b: String,
    pub bits_per_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub t: Time,
    pub device: String,
    #[serde(rename = "fault")]
    pub kind: FaultKind,
    #[serde(rename = "seconds")]
    pub span: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// Killed, and started again after the span.
    Crash,
    /// The same, and what was not synced is lost.
    Power,
    /// Frozen for the span.
    Pause,
    /// Killed, and started after the span with an empty store.
    Wipe,
    /// Killed, and started at once on its disk as it was a span earlier.
    Rollback,
    /// Its clock is off by the span from now on.
    Skew,
    /// Gone for good, with its disk.
    Lose,
    /// Killed, and started after the span with one bit of its disk flipped.
    Flip,
    /// Killed, and started after the span with the end of its data cut off.
    Truncate,
    /// Frozen for the span, with its beacon still on and its links still open.
    Hang,
}

/// A sighting that is timed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Probe {
    pub t: Time,
    pub device: String,
    pub record: String,
    /// What the family types.
    pub name: String,
    /// The shelter that asks for the whole record.
    pub open_at: String,
}
