//! Which release of Floodline a peer runs. It is only shown to people: the wire version decides whether two devices link.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The first byte of every link and every beacon.
pub const WIRE_VERSION: u8 = 18;

/// Shelters store this encoding, so new kinds go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Release {
    /// Its major, minor and patch numbers.
    Numbered([u16; 3]),
    /// Only the wire version is known of a device that this one cannot link to.
    OtherWire(u8),
}

impl Release {
    pub fn own() -> Self {
        Self::Numbered(own_number())
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Numbered([major, minor, patch]) => write!(f, "{major}.{minor}.{patch}"),
            Self::OtherWire(wire) if wire < WIRE_VERSION => write!(f, "older (wire version {wire})"),
            Self::OtherWire(wire) => write!(f, "newer (wire version {wire})"),
        }
    }
}

pub fn own_number() -> [u16; 3] {
    [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")]
        .map(|part| part.parse().expect("each part of the version is a small number"))
}
