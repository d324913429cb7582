//! Which release of Floodline a device runs, and which wire version two devices speak. See docs/formats.md.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::fault::Fault;

/// The newest wire version that this release speaks.
pub const WIRE_VERSION: u8 = 19;

/// A wire version. A device speaks every version from [`Wire::BASE`] to its own, which is the first byte of its links and
/// its beacons.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Wire(pub u8);

impl Wire {
    /// The version of release 0.3.0. It is frozen, and every later release must speak it. Never raise it.
    pub const BASE: Self = Self(18);
    /// Stands in for the next release, so that an upgrade can be rehearsed before that release exists. It differs in each
    /// way that a release may: see docs/upgrading.md.
    pub const REHEARSAL: Self = Self(WIRE_VERSION + 1);

    /// The version of a link with a peer whose own is `theirs`.
    pub fn agree(self, theirs: Self) -> Result<Self, Fault> {
        if theirs < Self::BASE { Err(Fault::Version(theirs.0)) } else { Ok(self.min(theirs)) }
    }

    pub fn is_rehearsal(self) -> bool {
        self == Self::REHEARSAL
    }
}

impl Default for Wire {
    fn default() -> Self {
        Self(WIRE_VERSION)
    }
}

/// It is only shown to people. Shelters store this encoding, so new kinds go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Release {
    /// Its major, minor and patch numbers.
    Numbered([u16; 3]),
    /// Only the wire version is known of a device from before [`Wire::BASE`], which this one cannot link to.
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
            Self::OtherWire(wire) => write!(f, "older (wire version {wire})"),
        }
    }
}

pub fn own_number() -> [u16; 3] {
    [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")]
        .map(|part| part.parse().expect("each part of the version is a small number"))
}
