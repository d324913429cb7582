//! What shelters rule about other devices, and how a ruling is taken back.
//!
//! Rulings only ever accumulate, and their effect does not depend on their order, so all devices come to agree.

use std::collections::BTreeSet;

use floodline_context::rows::{encode, fingerprint};
use floodline_fleet::{Authority, Certificate, Claims, PublicKey, Signature};
use floodline_record::{DeviceId, Timestamp};
use serde::{Deserialize, Serialize};

const ANNULMENT: &str = "annulment";

/// Stores hold this encoding, so new kinds go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ruling {
    Lost(DeviceId),
    Revoked(DeviceId),
    /// One of those two, in a form that an annulment of the shelter's earlier rulings on the device does not cover.
    Renewed {
        device: DeviceId,
        revoked: bool,
        round: u8,
    },
    /// The volunteer with this number and key stays in the fleet, even if the shelter that enrolled it is revoked.
    Readmitted(DeviceId, KeyPrint),
    /// The notice holds an [`Annulment`] with this fingerprint. Any device may post it.
    Annulled([u8; 8]),
    /// A repeat that could draw no round. It has no notice of its own: the notice of the first form holds the stamp.
    Repeated {
        device: DeviceId,
        revoked: bool,
        stamp: Stamp,
    },
}

/// Tells one repeat of a ruling from every other. The time only chooses between two when a restored shelter has both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub Timestamp, pub u32);

pub type KeyPrint = [u8; 8];

pub fn key_print(claims: &Claims) -> KeyPrint {
    fingerprint(&claims.signing_key)
}

impl Ruling {
    /// The device that it declares lost, and whether it also revokes it.
    pub fn against(self) -> Option<(DeviceId, bool)> {
        match self {
            Self::Lost(device) => Some((device, false)),
            Self::Revoked(device) => Some((device, true)),
            Self::Renewed { device, revoked, .. } | Self::Repeated { device, revoked, .. } => Some((device, revoked)),
            Self::Readmitted(..) | Self::Annulled(_) => None,
        }
    }

    /// The form whose notice holds this one.
    pub fn first_form(self) -> Self {
        match self {
            Self::Repeated { device, revoked: true, .. } => Self::Revoked(device),
            Self::Repeated { device, revoked: false, .. } => Self::Lost(device),
            _ => self,
        }
    }

    /// The form that this ruling's notice gives it, if that holds a stamp.
    pub fn with(self, stamp: Option<Stamp>) -> Self {
        match (self, stamp) {
            (Self::Lost(device), Some(stamp)) => Self::Repeated { device, revoked: false, stamp },
            (Self::Revoked(device), Some(stamp)) => Self::Repeated { device, revoked: true, stamp },
            _ => self,
        }
    }
}

/// A ruling, and the shelter that made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ruled {
    pub ruling: Ruling,
    pub by: DeviceId,
}

impl Ruled {
    /// The device that it declares lost or revokes.
    pub fn against(&self) -> Option<DeviceId> {
        self.ruling.against().map(|(device, _)| device)
    }

    /// How an annulment names it. A repeat is named by its fingerprint, in a form that older programs can read.
    pub fn name(self) -> Self {
        match self.ruling {
            Ruling::Repeated { .. } => Self { ruling: Ruling::Annulled(fingerprint(&self.ruling)), ..self },
            _ => self,
        }
    }
}

/// The coordinator's word that some rulings are void.
#[derive(Clone, Serialize, Deserialize)]
pub struct Annulment {
    pub rulings: Vec<Ruled>,
    signature: Signature,
}

impl Annulment {
    /// So that one fits in a notice.
    pub const MAX_RULINGS: usize = 1024;

    pub fn sign(authority: &Authority, rulings: &[Ruled]) -> Self {
        let rulings: Vec<_> = rulings.iter().copied().map(Ruled::name).collect();
        Self { signature: authority.sign(ANNULMENT, &encode(&rulings)), rulings }
    }

    pub fn is_genuine(&self, root: &PublicKey) -> bool {
        self.rulings.len() <= Self::MAX_RULINGS && root.verifies(ANNULMENT, &encode(&self.rulings), &self.signature)
    }
}

/// The rulings that a device has heard, and their effect.
#[derive(Default)]
pub struct Verdicts {
    standing: BTreeSet<Ruled>,
    annulled: BTreeSet<Ruled>,
    lost: BTreeSet<DeviceId>,
    revoked: BTreeSet<DeviceId>,
}

impl Verdicts {
    pub fn add(&mut self, ruled: Ruled) {
        if self.annulled.contains(&ruled.name()) {
            return;
        }
        self.standing.insert(ruled);
        if let Some((device, revoked)) = ruled.ruling.against() {
            self.lost.insert(device);
            self.revoked.extend(revoked.then_some(device));
        }
    }

    pub fn annul(&mut self, annulment: Annulment) {
        self.annulled.extend(annulment.rulings);
        self.recount();
    }

    /// Forgets a repeat whose notice has been replaced, since a device that hears only the later one cannot annul it.
    pub fn withdraw(&mut self, repeat: Ruled) {
        self.standing.remove(&repeat);
        self.recount();
    }

    fn recount(&mut self) {
        (self.lost, self.revoked) = Default::default();
        std::mem::take(&mut self.standing).into_iter().for_each(|ruled| self.add(ruled));
    }

    pub fn knows(&self, ruled: Ruled) -> bool {
        self.standing.contains(&ruled) || self.annulled.contains(&ruled)
    }

    /// The rulings that have not been annulled.
    pub fn standing(&self) -> &BTreeSet<Ruled> {
        &self.standing
    }

    pub fn annulled(&self) -> &BTreeSet<Ruled> {
        &self.annulled
    }

    pub fn revoked(&self) -> &BTreeSet<DeviceId> {
        &self.revoked
    }

    pub fn is_lost(&self, device: DeviceId) -> bool {
        self.lost.contains(&device)
    }

    pub fn has_revocations(&self) -> bool {
        !self.revoked.is_empty()
    }

    pub fn is_revoked(&self, device: DeviceId) -> bool {
        self.revoked.contains(&device)
    }

    /// The shelters on whose word a volunteer is in the fleet: the one that enrolled it, and any that readmitted it.
    /// A revoked shelter's word does not count, or a thief could readmit the handhelds that it has enrolled.
    pub fn vouchers(&self, certificate: &Certificate) -> impl Iterator<Item = DeviceId> {
        let readmitters = std::iter::once(&certificate.claims).flat_map(|claims| {
            let ruling = Ruling::Readmitted(claims.device, key_print(claims));
            let by = |shelter| Ruled { ruling, by: DeviceId(shelter) };
            self.standing.range(by(0)..=by(u32::MAX)).map(|ruled| ruled.by)
        });
        certificate.sponsor().into_iter().chain(readmitters).filter(|&shelter| !self.is_revoked(shelter))
    }
}
