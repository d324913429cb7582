//! The part of a hub's report that says whether the hub itself is failing. It takes 5 bytes while nothing is wrong.

use floodline_api::{Alarm, HubHealth, TimeEstimate};
use floodline_fleet::Role;
use serde::{Deserialize, Serialize};

use super::reports::{DAY, Minutes};
use crate::client::Tally;
use crate::context::Context;
use crate::custody::Standing;
use crate::member::Outbox;

const OWN_VERSION: &str = env!("CARGO_PKG_VERSION");
const DISK_STEP_PERCENT: u64 = 5;
/// A hub looks at itself at most this often, which also bounds how often a wavering alarm makes a report.
const LOOK_EVERY: Minutes = 10;

/// What a hub's health is read from.
#[derive(Clone, Copy)]
pub(crate) struct Vitals<'a> {
    pub tally: &'a Tally,
    pub outbox: &'a Outbox,
    pub time: TimeEstimate,
    pub is_read_only: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Health {
    disk_percent: u8,
    version: [u16; 3],
    trouble: Option<Trouble>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Trouble {
    refused_writes: u32,
    unsafe_writes: u32,
    clock_off_h: i32,
}

impl Health {
    pub fn describe(self, role: Role) -> HubHealth {
        let Trouble { refused_writes, unsafe_writes, clock_off_h } = self.trouble.unwrap_or_default();
        let (disk_percent, version) = (self.disk_percent.into(), self.version.map(|it| it.to_string()).join("."));
        HubHealth { disk_percent, refused_writes, unsafe_writes, clock_off_h, version, alarms: Vec::new() }
            .judged(role == Role::Shelter, OWN_VERSION)
    }

    pub fn alarms(self, role: Role) -> Vec<Alarm> {
        self.describe(role).alarms
    }
}

/// Takes this device's own health.
#[derive(Default)]
pub(super) struct Checkup {
    last_look: Option<Minutes>,
    /// The count of refusals since this start, and when it was first seen to be so high.
    refusals: (u64, Minutes),
    /// Those that came before the last whole day with none.
    past_refusals: u64,
}

impl Checkup {
    pub fn is_due(&self, now: Minutes) -> bool {
        self.last_look.is_none_or(|last| now.saturating_sub(last) >= LOOK_EVERY)
    }

    pub fn take(&mut self, cx: &Context, role: Role, vitals: Vitals, now: Minutes) -> Health {
        let Vitals { tally, outbox, time, is_read_only } = vitals;
        self.last_look = Some(now);
        // A handheld declines other camps' data as a matter of course.
        let refused = tally.refused_writes + if role == Role::Shelter { tally.refused_carries } else { 0 };
        if refused > self.refusals.0 {
            self.refusals = (refused, now);
        } else if now.saturating_sub(self.refusals.1) >= DAY {
            self.past_refusals = refused;
        }
        // A write that damage has stranded is never custodied. The status has those, with what to do.
        let saved = outbox.writes().filter(|own| own.standing() == Standing::Saved && !outbox.is_unplaced(own.number));
        let overdue = saved.filter(|own| cx.wall.0.saturating_sub(own.at.0) > i64::from(DAY) * 60).count();
        let trouble = Trouble {
            refused_writes: (refused - self.past_refusals).try_into().unwrap_or(u32::MAX),
            unsafe_writes: overdue.try_into().unwrap_or(u32::MAX),
            clock_off_h: (time.clock.saturating_sub(time.best) / 3600).try_into().unwrap_or(i32::MAX),
        };
        let capacity = cx.disk.capacity().max(1);
        let used = capacity.saturating_sub(cx.disk.room()).saturating_mul(100) / capacity;
        let version =
            [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
        Health {
            disk_percent: if is_read_only { 100 } else { (used.min(99) / DISK_STEP_PERCENT * DISK_STEP_PERCENT) as u8 },
            version: version.map(|part| part.parse().expect("each part of a version is a small number")),
            trouble: Some(trouble).filter(|trouble| *trouble != Trouble::default()),
        }
    }
}
