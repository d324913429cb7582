//! Who is in the fleet, and who no longer is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_fleet::{CampId, Certificate, Claims, Enrolment, Fleet, Role, Signature};
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::fault::Fault;
use crate::{Checks, Replica};

/// A shelter's word on a device. It is never taken back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Ruling {
    Lost(DeviceId),
    Revoked(DeviceId),
}

/// Where one flood could take everything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Site {
    Camp(CampId),
    Alone(DeviceId),
}

impl Site {
    pub fn of(device: &Claims) -> Self {
        device.camp.map_or(Self::Alone(device.device), Self::Camp)
    }
}

pub(crate) struct Roll {
    pub fleet: Arc<Fleet>,
    pub checks: Checks,
    /// Devices enrolled after this one.
    later: BTreeMap<DeviceId, Certificate>,
    lost: BTreeSet<DeviceId>,
    revoked: BTreeSet<DeviceId>,
    /// The sites that still have a shelter.
    shelter_sites: BTreeSet<Site>,
}

impl Roll {
    pub fn new(enrolment: &Enrolment, checks: Checks) -> Self {
        let mut roll = Self {
            fleet: enrolment.fleet.clone(),
            checks,
            later: BTreeMap::new(),
            lost: BTreeSet::new(),
            revoked: BTreeSet::new(),
            shelter_sites: BTreeSet::new(),
        };
        roll.admit(&enrolment.certificate);
        roll.count_sites();
        roll
    }

    pub fn get(&self, device: DeviceId) -> Option<&Claims> {
        self.fleet.members.get(&device).or_else(|| self.later.get(&device)).map(|certificate| &certificate.claims)
    }

    /// Whether every member has known of this device from the start.
    pub fn is_founder(&self, device: DeviceId) -> bool {
        device.0 <= self.fleet.founders && self.fleet.members.contains_key(&device)
    }

    /// Whether the certificate is good. If so, its device is known from now on.
    pub fn admit(&mut self, certificate: &Certificate) -> bool {
        if let Some(known) = self.get(certificate.claims.device) {
            return *known == certificate.claims;
        }
        let good = certificate.is_issued_by(&self.fleet.root);
        if good {
            self.later.insert(certificate.claims.device, certificate.clone());
            self.count_sites();
        }
        good
    }

    pub fn apply(&mut self, ruling: Ruling) {
        let (Ruling::Lost(device) | Ruling::Revoked(device)) = ruling;
        self.lost.insert(device);
        self.revoked.extend((ruling == Ruling::Revoked(device)).then_some(device));
        self.count_sites();
    }

    fn count_sites(&mut self) {
        let everyone = self.fleet.members.values().chain(self.later.values()).map(|certificate| &certificate.claims);
        let shelters = everyone.filter(|device| device.role == Role::Shelter && !self.is_lost(device.device));
        self.shelter_sites = shelters.map(Site::of).collect();
    }

    pub fn shelter_sites(&self) -> &BTreeSet<Site> {
        &self.shelter_sites
    }

    /// Then vehicles and handhelds must make up the number of lasting copies.
    pub fn has_few_shelters(&self) -> bool {
        self.shelter_sites().len() < crate::custody::COPIES
    }

    pub fn counts_towards_lasting(&self, device: DeviceId) -> bool {
        self.has_few_shelters() || self.get(device).is_some_and(|device| device.role == Role::Shelter)
    }

    /// A revoked device is lost too.
    pub fn is_lost(&self, device: DeviceId) -> bool {
        self.lost.contains(&device) || self.is_revoked(device)
    }

    /// Whoever has a revoked shelter can enrol any number of handhelds, so those that it enrolled are revoked too.
    pub fn is_revoked(&self, device: DeviceId) -> bool {
        let revoked = &self.revoked;
        let sponsor = || self.later.get(&device)?.sponsor();
        !revoked.is_empty()
            && (revoked.contains(&device) || sponsor().is_some_and(|shelter| revoked.contains(&shelter)))
    }

    pub fn name(&self, device: DeviceId) -> String {
        self.get(device).map_or_else(|| format!("device {device}"), |claims| claims.name.clone())
    }

    pub fn camp_of(&self, device: DeviceId) -> Option<CampId> {
        self.get(device)?.camp
    }

    /// Every camp that this device knows of, including those that were added after it was enrolled.
    pub fn camps(&self) -> BTreeSet<CampId> {
        let later = self.later.values().filter_map(|certificate| certificate.claims.camp);
        self.fleet.camps.iter().zip(0..).map(|(_, camp)| CampId(camp)).chain(later).collect()
    }

    pub fn camp_name(&self, camp: CampId) -> String {
        self.fleet.camps.get(camp.0 as usize).cloned().unwrap_or_else(|| format!("camp {}", camp.0))
    }

    pub fn verify(&self, signer: DeviceId, purpose: &str, message: &[u8], signature: &Signature) -> Result<(), Fault> {
        let key = self.get(signer).ok_or(Fault::UnknownSigner)?.signing_key;
        let input = [&key.0, purpose.as_bytes(), message, &crate::rows::encode(signature)];
        if self.checks.signature(&input, || key.verifies(purpose, message, signature)) {
            Ok(())
        } else {
            Err(Fault::Forged)
        }
    }
}

/// A device, as this one knows of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enrolled {
    pub device: DeviceId,
    pub name: String,
    pub role: Role,
    /// The shelter that enrolled it, if it is a volunteer's.
    pub sponsor: Option<DeviceId>,
    pub lost: bool,
    pub revoked: bool,
}

impl Roll {
    fn describe(&self, certificate: &Certificate) -> Enrolled {
        let Claims { device, role, .. } = certificate.claims;
        let (name, sponsor) = (certificate.claims.name.clone(), certificate.sponsor());
        let revoked =
            self.is_revoked(device) || (self.get(device).is_none() && sponsor.is_some_and(|it| self.is_revoked(it)));
        Enrolled { device, name, role, sponsor, lost: revoked || self.is_lost(device), revoked }
    }
}

impl Replica {
    /// Every device that this one knows of.
    pub fn devices(&self) -> Vec<Enrolled> {
        let everyone = self.roll.fleet.members.values().chain(self.roll.later.values());
        everyone.map(|certificate| self.roll.describe(certificate)).collect()
    }

    /// What is known of the holder of a genuine certificate, whether or not it has been met.
    pub fn standing_of(&self, certificate: &Certificate) -> Enrolled {
        self.roll.describe(certificate)
    }
}
