//! The clock of long waits, which also counts the time that a device is switched off.

use std::ops::{Add, Sub};

use floodline_disk::{Disk, Table};
use floodline_record::Timestamp;
use serde::{Deserialize, Serialize};

use crate::Millis;
use crate::rows::Rows;

const KEY: &[u8] = b"downtime";
/// The save with the latest time of day from which the clock has since gone back.
const BEFORE_SETBACK: &[u8] = b"downtime before setback";
/// No wait is longer than this, so a longer gap would add nothing.
const LONGEST_GAP: Millis = Millis::hours(14 * 24);

/// A time, counted from the device's first start. It includes downtime, which only the time of day can measure. Setting
/// that forward while the device is off ends a wait early, so use this only where an early end costs nothing but work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Elapsed(Millis);

impl Add<Millis> for Elapsed {
    type Output = Self;

    fn add(self, span: Millis) -> Self {
        Self(self.0 + span)
    }
}

impl Sub for Elapsed {
    type Output = Millis;

    fn sub(self, earlier: Self) -> Millis {
        self.0 - earlier.0
    }
}

/// One moment, by both clocks.
type Save = (Elapsed, Timestamp);

/// All the time that the device's running time leaves out.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Downtime(Millis);

impl Downtime {
    /// Adds the time since the last `save`, apart from what `running` counts. A clock that has gone back adds nothing.
    pub fn open(disk: &dyn Disk, running: Millis, wall: Timestamp) -> Self {
        let (Elapsed(then), gap) = Self::last_save(disk, wall);
        Self(then + gap - running)
    }

    /// When the last `save` was, and how long ago by the time of day. A clock that went back, and is now nearer to its
    /// reading from before that, has been put right. The gap is then measured from that reading.
    pub fn last_save(disk: &dyn Disk, wall: Timestamp) -> (Elapsed, Millis) {
        let last @ (then, wall_then): Save = disk.load(Table::State, KEY).unwrap_or((Elapsed::default(), wall));
        let is_put_right = |&(_, old): &Save| old > wall_then && wall.0.abs_diff(old.0) < wall.0.abs_diff(wall_then.0);
        let (from, wall_from) = disk.load(Table::State, BEFORE_SETBACK).filter(is_put_right).unwrap_or(last);
        let longest = (then - from + LONGEST_GAP).as_seconds() as i64;
        let since = Millis::seconds(wall.0.saturating_sub(wall_from.0).clamp(0, longest) as u64);
        (then, (from + since).max(then) - then)
    }

    /// Call it whenever the running time is saved.
    pub fn save(self, disk: &mut dyn Disk, running: Millis, wall: Timestamp) {
        if let Some(last) = disk.load(Table::State, KEY).filter(|last: &Save| last.1 > wall)
            && disk.load(Table::State, BEFORE_SETBACK).is_none_or(|old: Save| old.1 < last.1)
        {
            disk.save(Table::State, BEFORE_SETBACK, &last);
        }
        disk.save(Table::State, KEY, &(self.after(running), wall));
    }

    pub fn after(self, running: Millis) -> Elapsed {
        Elapsed(self.0 + running)
    }
}
