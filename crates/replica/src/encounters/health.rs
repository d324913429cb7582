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
/// Only a device whose drive takes no writes says this.
const READ_ONLY_PERCENT: u8 = 100;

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

    /// Whether it has an alarm other than its release, which is one only for a reader that runs another.
    pub fn is_failing(self, role: Role) -> bool {
        self.alarms(role).iter().any(|&alarm| alarm != Alarm::Version)
    }

    pub fn is_read_only(self) -> bool {
        self.disk_percent == READ_ONLY_PERCENT
    }
}

/// Takes this device's own health.
#[derive(Default)]
pub(super) struct Checkup {
    /// The count of refusals since the process started, and when it was first seen to be so high.
    refusals: (u64, Minutes),
}

/// A handheld declines other camps' data as a matter of course.
fn count_refusals(tally: &Tally, role: Role) -> u64 {
    tally.refusals.writes() + if role == Role::Shelter { tally.refusals.carries() } else { 0 }
}

impl Checkup {
    /// Whether there has been a refusal since the last look, and no recent one before that.
    pub fn has_begun_to_refuse(&self, tally: &Tally, role: Role) -> bool {
        let forgiven = tally.refusals.forgiven();
        self.refusals.0 <= forgiven && count_refusals(tally, role) > forgiven
    }

    /// The refusals since the last whole day with none.
    pub fn recent_refusals(&mut self, tally: &Tally, role: Role, now: Minutes) -> u64 {
        let refused = count_refusals(tally, role);
        if refused > self.refusals.0 {
            self.refusals = (refused, now);
        } else if now.saturating_sub(self.refusals.1) >= DAY {
            tally.refusals.forgive(refused);
        }
        refused - tally.refusals.forgiven()
    }

    pub fn take(&mut self, cx: &Context, role: Role, vitals: Vitals, now: Minutes) -> Health {
        let Vitals { tally, outbox, time, is_read_only } = vitals;
        // A write that damage has stranded is never custodied. The status has those, with what to do.
        let may_be_stranded = |number| outbox.has_salvaged() && outbox.is_unplaced(number);
        let saved = outbox.writes().filter(|own| own.standing() == Standing::Saved && !may_be_stranded(own.number));
        let overdue = saved.filter(|own| cx.wall.0.saturating_sub(own.at.0) > i64::from(DAY) * 60).count();
        let trouble = Trouble {
            refused_writes: self.recent_refusals(tally, role, now).try_into().unwrap_or(u32::MAX),
            unsafe_writes: overdue.try_into().unwrap_or(u32::MAX),
            clock_off_h: (time.clock.saturating_sub(time.best) / 3600).try_into().unwrap_or(i32::MAX),
        };
        let capacity = cx.disk.capacity().max(1);
        let used = capacity.saturating_sub(cx.disk.room()).saturating_mul(100) / capacity;
        let version =
            [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
        Health {
            disk_percent: if is_read_only {
                READ_ONLY_PERCENT
            } else {
                (used.min(99) / DISK_STEP_PERCENT * DISK_STEP_PERCENT) as u8
            },
            version: version.map(|part| part.parse().expect("each part of a version is a small number")),
            trouble: Some(trouble).filter(|trouble| *trouble != Trouble::default()),
        }
    }
}
