//! Counts what a device exchanges with any headquarters against its daily budget. A restart does not renew the budget.

use std::collections::BTreeMap;

use floodline_context::waits::Elapsed;
use floodline_disk::{Disk, Table};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::storage::rows::Rows;
use crate::timers::Timer;
use crate::{LinkId, Millis};

const KEY: &[u8] = b"headquarters meter";
const DAY: Millis = Millis::hours(24);
/// The count is saved this many times on its way to the budget, so a restart forgets at most one such part.
const SAVES: u64 = 64;

/// A day begins with the first byte after the last day has ended.
#[derive(Serialize, Deserialize)]
struct Day {
    began: Elapsed,
    spent: u64,
}

pub(super) struct Meter {
    budget: u64,
    day: Option<Day>,
    /// The bytes of each open link that have been charged.
    charged: BTreeMap<LinkId, u64>,
}

impl Meter {
    pub fn open(disk: &dyn Disk, budget: u64) -> Self {
        Self { budget, day: disk.load(Table::State, KEY), charged: BTreeMap::new() }
    }

    /// `links` has the bytes that have crossed each open link since it was opened.
    pub fn charge(&mut self, cx: &mut Context, links: &[(LinkId, u64)]) {
        let now = cx.elapsed();
        self.day.take_if(|day| now - day.began >= DAY);
        let before = std::mem::replace(&mut self.charged, links.iter().copied().collect());
        let bytes: u64 = links.iter().map(|(id, total)| total.saturating_sub(*before.get(id).unwrap_or(&0))).sum();
        if bytes > 0 {
            let day = self.day.get_or_insert(Day { began: now, spent: 0 });
            let part = |spent: u64| spent.saturating_mul(SAVES) / self.budget.max(1);
            day.spent += bytes;
            if part(day.spent) > part(day.spent - bytes) {
                cx.disk.save(Table::State, KEY, day);
            }
        }
        if let Some(day) = &self.day {
            cx.timers.set(Timer::Duty, cx.now + (DAY - (now - day.began)));
        }
    }

    fn spent(&self) -> u64 {
        self.day.as_ref().map_or(0, |day| day.spent)
    }

    /// What is left of the first half. The second is kept for names, and for the texts that somebody has asked for.
    pub fn routine_bytes_left(&self) -> u64 {
        (self.budget / 2).saturating_sub(self.spent())
    }

    /// A change of this many bytes is too small to pass on.
    pub fn precision(&self) -> u64 {
        self.budget / SAVES
    }

    pub fn is_spent(&self) -> bool {
        self.spent() >= self.budget
    }
}
