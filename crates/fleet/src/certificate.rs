//! A device's identity, as its fleet vouches for it.

use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::{Delegation, PublicKey, SecretKey, Signature};

/// In rising order of how firmly a device holds what it is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Handheld,
    Drone,
    Truck,
    Shelter,
}

impl Role {
    pub fn is_vehicle(self) -> bool {
        matches!(self, Self::Drone | Self::Truck)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Handheld => "handheld",
            Self::Drone => "drone",
            Self::Truck => "truck",
            Self::Shelter => "shelter",
        }
    }
}

impl std::str::FromStr for Role {
    type Err = UnknownRole;

    fn from_str(text: &str) -> Result<Self, UnknownRole> {
        let roles = [Self::Handheld, Self::Drone, Self::Truck, Self::Shelter];
        roles.into_iter().find(|role| text.eq_ignore_ascii_case(role.name())).ok_or(UnknownRole)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a role is handheld, shelter, truck or drone")]
pub struct UnknownRole;

/// A founding camp's index in the fleet's list of camps. A later camp's number is drawn from its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CampId(pub u32);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    pub device: DeviceId,
    pub name: String,
    pub role: Role,
    /// The camp that the device calls home.
    pub camp: Option<CampId>,
    pub signing_key: PublicKey,
    pub link_key: [u8; 32],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    pub claims: Claims,
    signature: Signature,
    /// Missing if the fleet's root key signed it.
    delegation: Option<Box<Delegation>>,
}

const PURPOSE: &str = "certificate";

/// Names are shown beside values and sent in every handshake, so they are short, and plain text.
pub fn is_good_name(name: &str) -> bool {
    (1..=64).contains(&name.len()) && name.trim() == name && !name.chars().any(char::is_control)
}

/// Whether a reader could take one name for the other, because they differ only in case, spacing or punctuation.
pub fn are_alike(one: &str, other: &str) -> bool {
    letters(one).eq(letters(other))
}

/// What is left of a name without its case, spacing and punctuation.
pub fn letters(name: &str) -> impl Iterator<Item = char> {
    name.chars().filter(|letter| letter.is_alphanumeric()).flat_map(char::to_lowercase)
}

impl Claims {
    fn bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("claims always encode")
    }
}

impl Certificate {
    pub(crate) fn issue(claims: Claims, issuer: &SecretKey, delegation: Option<Delegation>) -> Self {
        Self { signature: issuer.sign(PURPOSE, &claims.bytes()), claims, delegation: delegation.map(Box::new) }
    }

    /// Whether the fleet with this root key vouches for it, itself or through a shelter that it delegated.
    pub fn is_issued_by(&self, root: &PublicKey) -> bool {
        let signer = match &self.delegation {
            None => Some(root),
            Some(delegation) => delegation.signer_of(&self.claims, root),
        };
        signer.is_some_and(|signer| signer.verifies(PURPOSE, &self.claims.bytes(), &self.signature))
    }

    /// The shelter that enrolled this device, if the coordinator did not.
    pub fn sponsor(&self) -> Option<DeviceId> {
        self.delegation.as_ref().map(|delegation| delegation.shelter())
    }
}
