//! Founding a fleet, and what each device is given when it joins.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodline_record::{DeviceId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::delegation::SHARES;
use crate::{CampId, Certificate, Claims, Delegation, DelegationError, PublicKey, Role, SecretKey, Signature};

/// The numbers of devices that are enrolled after the founders. Volunteers have the numbers above these.
const LATER_NUMBERS: std::ops::Range<u32> = 1 << 20..1 << 31;
/// Marks a share that is free. No device has this number.
const NOBODY: DeviceId = DeviceId(0);

/// What every member knows of its fleet.
#[derive(Clone, Serialize, Deserialize)]
pub struct Fleet {
    pub name: String,
    /// No honest clock reads earlier than this.
    pub founded: Timestamp,
    pub root: PublicKey,
    /// Keeps strangers from even starting a handshake. Nothing else rests on it.
    pub password: [u8; 32],
    pub camps: Vec<String>,
    /// The devices enrolled so far. Later ones are announced by notice.
    pub members: BTreeMap<DeviceId, Certificate>,
    /// How many were enrolled first, together. Every device knows of those.
    pub founders: u32,
}

impl Fleet {
    pub fn member_named(&self, name: &str) -> Option<&Claims> {
        self.members.values().map(|certificate| &certificate.claims).find(|claims| claims.name == name)
    }
}

/// All that a device needs to take part.
#[derive(Clone, Serialize, Deserialize)]
pub struct Enrolment {
    pub fleet: Arc<Fleet>,
    pub certificate: Certificate,
    pub secret: SecretKey,
}

/// The coordinator's side: the fleet and its root key.
#[derive(Serialize, Deserialize)]
pub struct Authority {
    pub fleet: Fleet,
    secret: SecretKey,
    /// Each one's place in this list is its share of the device numbers. Founding shelters are no longer added to it.
    delegates: Vec<DeviceId>,
}

pub struct Applicant {
    pub name: String,
    pub role: Role,
    pub camp: Option<String>,
    /// Random bytes that become the device's keys.
    pub seed: [u8; 32],
}

impl Authority {
    pub fn found(name: &str, founded: Timestamp, seed: [u8; 32]) -> Self {
        let secret = SecretKey::from(seed);
        let fleet = Fleet {
            name: name.into(),
            founded,
            root: secret.signing_key(),
            password: blake3::derive_key("floodline 1 fleet password", &seed),
            camps: Vec::new(),
            members: BTreeMap::new(),
            founders: 0,
        };
        Self { fleet, secret, delegates: Vec::new() }
    }

    /// The first devices to be enrolled are numbered in order, from 1. Later ones get random numbers, since an older
    /// copy of this key would count up to numbers that are in use. Those enrolled together know of each other.
    pub fn enrol(&mut self, applicants: impl IntoIterator<Item = Applicant>) -> Vec<Enrolment> {
        let admitted: Vec<_> = applicants.into_iter().map(|applicant| self.admit(applicant)).collect();
        if self.fleet.founders == 0 {
            self.fleet.founders = admitted.len() as u32;
        }
        let fleet = Arc::new(self.fleet.clone());
        admitted
            .into_iter()
            .map(|(certificate, secret)| Enrolment { fleet: fleet.clone(), certificate, secret })
            .collect()
    }

    /// Lets a shelter enrol handhelds in its own camp. Asking again gives the same delegation.
    pub fn delegate(&mut self, shelter: DeviceId) -> Result<Delegation, DelegationError> {
        let claims = &self.fleet.members.get(&shelter).ok_or(DelegationError::NotAShelter)?.claims;
        let known = self.delegates.iter().position(|delegate| *delegate == shelter);
        // Every copy of this key knows the founders, so it gives them the same shares, counting down from the last.
        let shelters = self.fleet.members.values().filter(|it| it.claims.role == Role::Shelter);
        let mut founders =
            shelters.map(|it| it.claims.device).filter(|it| it.0 <= self.fleet.founders).take(SHARES / 2);
        if let Some(rank) = founders.position(|it| it == shelter).filter(|_| known.is_none()) {
            return Delegation::grant(claims, SHARES - 1 - rank, &self.secret);
        }
        // No copy knows whom another has enrolled, so any other shelter's share is drawn from its own random number.
        let candidates = (0..SHARES / 2).map(|step| (shelter.0 as usize + step) % (SHARES / 2));
        let mut free = candidates.filter(|&share| self.delegates.get(share).is_none_or(|&holder| holder == NOBODY));
        let share = known.or_else(|| free.next()).ok_or(DelegationError::TooMany)?;
        let delegation = Delegation::grant(claims, share, &self.secret)?;
        self.delegates.resize(self.delegates.len().max(share + 1), NOBODY);
        self.delegates[share] = shelter;
        Ok(delegation)
    }

    /// Learns of the devices and camps that a later copy of this key has enrolled. Returns how many devices were new.
    pub fn catch_up(&mut self, later: &Fleet) -> usize {
        let before = self.fleet.members.len();
        for (&device, certificate) in later.members.iter().filter(|(_, it)| it.is_issued_by(&self.fleet.root)) {
            self.fleet.members.entry(device).or_insert_with(|| certificate.clone());
        }
        self.fleet.camps.extend(later.camps.iter().skip(self.fleet.camps.len()).cloned());
        if self.fleet.founders == 0 {
            self.fleet.founders = later.founders;
        }
        self.fleet.members.len() - before
    }

    /// The coordinator's own word, which any device can check against the fleet's root.
    pub fn sign(&self, purpose: &str, message: &[u8]) -> Signature {
        self.secret.sign(purpose, message)
    }

    /// The secret that the root's [`PublicKey::exchange_key`] shares with another key.
    pub fn agree(&self, other: &[u8; 32]) -> [u8; 32] {
        self.secret.agree_as_signer(other)
    }

    fn free_number(&self, seed: &[u8; 32]) -> DeviceId {
        if self.fleet.founders == 0 {
            return DeviceId(self.fleet.members.len() as u32 + 1);
        }
        let mut draws = blake3::Hasher::new_derive_key("floodline 1 device number").update(seed).finalize_xof();
        loop {
            let mut bytes = [0; 4];
            draws.fill(&mut bytes);
            let device = DeviceId(u32::from_le_bytes(bytes));
            if LATER_NUMBERS.contains(&device.0) && !self.fleet.members.contains_key(&device) {
                return device;
            }
        }
    }

    fn admit(&mut self, applicant: Applicant) -> (Certificate, SecretKey) {
        let secret = SecretKey::from(applicant.seed);
        let claims = Claims {
            device: self.free_number(&applicant.seed),
            name: applicant.name,
            role: applicant.role,
            camp: applicant.camp.map(|camp| self.camp(camp)),
            signing_key: secret.signing_key(),
            link_key: secret.link_key(),
        };
        let certificate = Certificate::issue(claims, &self.secret, None);
        self.fleet.members.insert(certificate.claims.device, certificate.clone());
        (certificate, secret)
    }

    fn camp(&mut self, name: String) -> CampId {
        let camps = &mut self.fleet.camps;
        let index = camps.iter().position(|camp| *camp == name).unwrap_or_else(|| {
            camps.push(name);
            camps.len() - 1
        });
        CampId(index as u16)
    }
}
