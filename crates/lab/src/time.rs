//! The scenario's clock.

use std::fmt;
use std::ops::{Add, Sub};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Microseconds from the scenario's start, or a span of them. In files it is a number of seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub i64);

/// A thousand years, which leaves room to add times without overflow.
const MAX_SECONDS: f64 = 3.2e10;

impl Time {
    pub const ZERO: Self = Self(0);
    pub const HOUR: Self = Self::hours(1);
    pub const DAY: Self = Self::hours(24);

    pub const fn millis(millis: i64) -> Self {
        Self(millis * 1000)
    }

    pub const fn seconds(seconds: i64) -> Self {
        Self::millis(seconds * 1000)
    }

    pub const fn minutes(minutes: i64) -> Self {
        Self::seconds(minutes * 60)
    }

    pub const fn hours(hours: i64) -> Self {
        Self::minutes(hours * 60)
    }

    pub fn from_seconds(seconds: f64) -> Self {
        Self((seconds * 1e6).round() as i64)
    }

    pub fn as_seconds(self) -> f64 {
        self.0 as f64 / 1e6
    }

    pub fn as_hours(self) -> f64 {
        self.as_seconds() / 3600.0
    }
}

impl Add for Time {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl Sub for Time {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0)
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} s", self.as_seconds())
    }
}

impl Serialize for Time {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_f64(self.as_seconds())
    }
}

impl<'de> Deserialize<'de> for Time {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match f64::deserialize(deserializer)? {
            seconds if seconds.abs() <= MAX_SECONDS => Ok(Self::from_seconds(seconds)),
            seconds => Err(serde::de::Error::custom(format!("{seconds} is not a sensible number of seconds"))),
        }
    }
}
