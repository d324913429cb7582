//! What a hub reports of its own condition, and the one rule for when that is cause for alarm.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A shelter never evicts, so from here it needs a larger disk soon.
const SHELTER_NEARLY_FULL_PERCENT: u32 = 90;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HubHealth {
    /// How much of its store's capacity is used, rounded down to a multiple of 5. It is 100 while the hub is read-only.
    pub disk_percent: u32,
    /// The writes that it has refused for lack of room, since it last went a day with no refusal or was started.
    pub refused_writes: u32,
    /// Its own writes that are over a day old, and are not yet custodied.
    pub unsafe_writes: u32,
    /// How far its clock is ahead of its estimate of the time. It is 0 within 14 hours.
    #[schema(value_type = i64)]
    pub clock_off_h: i32,
    /// The release that it runs, such as `0.2.0`.
    pub version: String,
    pub alarms: Vec<Alarm>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Alarm {
    RefusedWrites,
    Disk,
    UnsafeWrites,
    Clock,
    /// It runs another release than the device that is asked.
    Version,
}

impl Alarm {
    /// The gravest first.
    pub const ALL: [Self; 5] = [Self::RefusedWrites, Self::Disk, Self::UnsafeWrites, Self::Clock, Self::Version];

    pub fn name(self) -> &'static str {
        match self {
            Self::RefusedWrites => "refused_writes",
            Self::Disk => "disk",
            Self::UnsafeWrites => "unsafe_writes",
            Self::Clock => "clock",
            Self::Version => "version",
        }
    }
}

impl HubHealth {
    /// Fills in `alarms`. A handheld keeps its disk nearly full of what it can evict, so there only 100% is an alarm.
    pub fn judged(self, is_a_shelter: bool, own_version: &str) -> Self {
        let is_raised = |alarm: &Alarm| match alarm {
            Alarm::RefusedWrites => self.refused_writes > 0,
            Alarm::Disk => self.disk_percent >= if is_a_shelter { SHELTER_NEARLY_FULL_PERCENT } else { 100 },
            Alarm::UnsafeWrites => self.unsafe_writes > 0,
            Alarm::Clock => self.clock_off_h != 0,
            Alarm::Version => self.version != own_version,
        };
        Self { alarms: Alarm::ALL.into_iter().filter(is_raised).collect(), ..self }
    }
}
