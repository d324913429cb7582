//! A device's identity, as its fleet vouches for it.

use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::{PublicKey, SecretKey, Signature};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
/// In rising order of how firmly a device holds what it is given.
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

/// An index into the fleet's list of camps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CampId(pub u16);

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
}

const PURPOSE: &str = "certificate";

impl Claims {
    fn bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("claims always encode")
    }
}

impl Certificate {
    pub(crate) fn issue(claims: Claims, issuer: &SecretKey) -> Self {
        Self { signature: issuer.sign(PURPOSE, &claims.bytes()), claims }
    }

    pub fn is_issued_by(&self, issuer: &PublicKey) -> bool {
        issuer.verifies(PURPOSE, &self.claims.bytes(), &self.signature)
    }
}
