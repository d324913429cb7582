//! Where a notice goes in a divided fleet.
//!
//! Its author signs that after the content, so a notice from before the division keeps its layout and stays valid.

use floodline_context::trailing::Trailing;
use floodline_fleet::DistrictId;
use serde::{Deserialize, Serialize, Serializer};

use crate::holdings::BodyRange;

/// One bit for each district. In a fleet of over 64, districts share bits, and so carry some of each other's asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DistrictSet(u64);

impl DistrictSet {
    fn contains(self, district: DistrictId) -> bool {
        self.0 & Self::from_iter([district]).0 != 0
    }
}

impl FromIterator<DistrictId> for DistrictSet {
    fn from_iter<I: IntoIterator<Item = DistrictId>>(districts: I) -> Self {
        Self(districts.into_iter().fold(0, |bits, district| bits | 1 << (district.0 % 64)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Audience {
    /// Only the peers that the author itself meets.
    Neighbours,
    District(DistrictId),
    /// These districts, and the border carriers that join them.
    Across(DistrictSet),
    Fleet,
}

impl Audience {
    /// The least audience that includes both.
    pub fn with(self, other: Self) -> Self {
        let districts = |audience| match audience {
            Self::District(only) => DistrictSet::from_iter([only]).0,
            Self::Across(districts) => districts.0,
            Self::Neighbours | Self::Fleet => 0,
        };
        match (self, other) {
            (one, other) if one == other => one,
            (Self::Fleet, _) | (_, Self::Fleet) => Self::Fleet,
            (one, other) => Self::Across(DistrictSet(districts(one) | districts(other))),
        }
    }

    /// Whether it includes a device of that district, or with `None`, a border carrier.
    pub fn reaches(&self, district: Option<DistrictId>) -> bool {
        match self {
            Self::Neighbours => false,
            Self::District(only) => district == Some(*only),
            Self::Across(districts) => district.is_none_or(|district| districts.contains(district)),
            Self::Fleet => true,
        }
    }
}

/// A notice goes to all of these audiences.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Audiences {
    /// For a notice of asks, this is where its inquiries and their reports go.
    pub general: Audience,
    /// For a notice of asks, where each body goes, in the order of their ids.
    pub bodies: Vec<Audience>,
    pub details: Trailing<AskDetails>,
}

/// What a notice of asks says beside its bodies and inquiries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AskDetails {
    /// In the order of their ids, whether each body is only to complete a shelter's record, so that nobody is waiting for it.
    pub unhurried: Vec<bool>,
    /// The positions whose receipts are wanted, and where each ask goes.
    pub receipts: Vec<(BodyRange, Audience)>,
}

impl AskDetails {
    pub fn is_empty(&self) -> bool {
        !self.unhurried.contains(&true) && self.receipts.is_empty()
    }
}

impl From<Audience> for Audiences {
    fn from(general: Audience) -> Self {
        Self { general, bodies: Vec::new(), details: Trailing(None) }
    }
}

impl Audiences {
    pub fn reach(&self, district: Option<DistrictId>) -> bool {
        self.general.reaches(district)
            || self.bodies.iter().any(|audience| audience.reaches(district))
            || self.receipts_wanted_in(district).next().is_some()
    }

    pub fn receipts_wanted_in(&self, district: Option<DistrictId>) -> impl Iterator<Item = BodyRange> {
        let receipts = self.details.0.iter().flat_map(|details| &details.receipts);
        receipts.filter(move |(_, audience)| audience.reaches(district)).map(|&(body_range, _)| body_range)
    }
}

/// What a notice of asks says of each. A body is named by its index, in the order of their ids.
#[derive(Clone, Copy)]
pub struct AskTerms<'a>(pub(super) Option<&'a Audiences>);

impl AskTerms<'_> {
    /// A notice from before the division has no audiences for its bodies.
    pub fn body_reaches(self, index: usize, district: Option<DistrictId>) -> bool {
        self.0.is_none_or(|it| it.bodies.get(index).unwrap_or(&it.general).reaches(district))
    }

    pub fn inquiries_reach(self, district: Option<DistrictId>) -> bool {
        self.0.is_none_or(|it| it.general.reaches(district))
    }

    /// Whether the body is only to complete a shelter's record.
    pub fn is_unhurried(self, index: usize) -> bool {
        self.0.and_then(|it| it.details.0.as_ref()?.unhurried.get(index)) == Some(&true)
    }
}

/// A notice's content, followed by its audiences. A fleet of one district seldom has any, and they then take no bytes.
pub struct Addressed<'a, T>(pub &'a T, pub Option<Audiences>);

impl<T: Serialize> Serialize for Addressed<'_, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.1 {
            Some(audiences) => (self.0, audiences).serialize(serializer),
            None => self.0.serialize(serializer),
        }
    }
}
