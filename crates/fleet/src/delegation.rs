//! A shelter's licence to enrol volunteers' handhelds in its own camp.
//!
//! A certificate that a shelter issues carries the licence with it, so any device can check it from the root key alone.

use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::{CampId, Certificate, Claims, PublicKey, Role, SecretKey, Signature};

const PURPOSE: &str = "delegation";

/// A volunteer's number is this bit, its shelter's share, and 21 bits that the shelter picks. So a shelter can
/// never give out a number that the coordinator or another shelter has.
const VOLUNTEER: u32 = 1 << 31;
const PICKED_BITS: u32 = 21;
pub(crate) const SHARES: usize = 1 << (31 - PICKED_BITS);
/// A province has more shelters than that, so the upper half of the shares can each be split into this many narrow ones,
/// of 131,072 numbers. Narrow shares are numbered on from `SHARES`.
pub(crate) const SPLIT: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegation {
    terms: Terms,
    signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Terms {
    shelter: DeviceId,
    key: PublicKey,
    camp: Option<CampId>,
    share: u16,
}

impl Terms {
    fn bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("terms always encode")
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DelegationError {
    #[error("only one of the fleet's shelters can be delegated to enrol devices")]
    NotAShelter,
    #[error("the fleet has no device numbers left for another shelter to give out")]
    TooMany,
}

/// What a handheld says of itself when it asks to join. Its secret key never leaves it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Volunteer {
    pub name: String,
    pub signing_key: PublicKey,
    pub link_key: [u8; 32],
}

impl Delegation {
    pub(crate) fn grant(shelter: &Claims, share: usize, root: &SecretKey) -> Result<Self, DelegationError> {
        if shelter.role != Role::Shelter {
            return Err(DelegationError::NotAShelter);
        }
        if share >= SHARES + SHARES * SPLIT {
            return Err(DelegationError::TooMany);
        }
        let terms =
            Terms { shelter: shelter.device, key: shelter.signing_key, camp: shelter.camp, share: share as u16 };
        Ok(Self { signature: root.sign(PURPOSE, &terms.bytes()), terms })
    }

    pub fn shelter(&self) -> DeviceId {
        self.terms.shelter
    }

    /// Whether the fleet with this root key gave it to that device.
    pub fn is_for(&self, shelter: &Claims, root: &PublicKey) -> bool {
        self.terms.key == shelter.signing_key && root.verifies(PURPOSE, &self.terms.bytes(), &self.signature)
    }

    /// A device number within this shelter's share. Counting up would repeat numbers after a restore from backup.
    pub fn number(&self, random: u32) -> DeviceId {
        let (share, picked_bits) = match self.terms.share.checked_sub(SHARES as u16) {
            Some(narrow) => (narrow, PICKED_BITS - SPLIT.ilog2()),
            None => (self.terms.share, PICKED_BITS),
        };
        DeviceId(VOLUNTEER | u32::from(share) << picked_bits | random & ((1 << picked_bits) - 1))
    }

    /// `device` is a `number` that has not been used, and `shelter` is the shelter's own key.
    pub fn enrol(&self, volunteer: Volunteer, device: DeviceId, shelter: &SecretKey) -> Certificate {
        let Volunteer { name, signing_key, link_key } = volunteer;
        let claims = Claims { device, name, role: Role::Handheld, camp: self.terms.camp, signing_key, link_key };
        Certificate::issue(claims, shelter, Some(self.clone()))
    }

    /// The key that may sign these claims, if the delegation is genuine and covers them.
    pub(crate) fn signer_of(&self, claims: &Claims, root: &PublicKey) -> Option<&PublicKey> {
        let covered = claims.role == Role::Handheld
            && claims.camp == self.terms.camp
            && claims.device == self.number(claims.device.0)
            && crate::is_good_name(&claims.name);
        (covered && root.verifies(PURPOSE, &self.terms.bytes(), &self.signature)).then_some(&self.terms.key)
    }
}

#[cfg(test)]
mod tests {
    use floodline_record::Timestamp;

    use super::*;
    use crate::{Applicant, Authority};

    #[test]
    fn two_copies_of_the_fleets_key_give_two_founding_shelters_different_numbers() {
        let copy = || {
            let mut authority = Authority::found("valley", Timestamp(0), [1; 32]);
            authority.enrol([2, 3].map(|n| Applicant {
                name: n.to_string(),
                role: Role::Shelter,
                camp: None,
                seed: [n; 32],
            }));
            authority
        };
        let [north, south] = [1, 2].map(|device| copy().delegate(DeviceId(device)).unwrap());
        assert_ne!(north.number(7), south.number(7));
    }

    #[test]
    fn two_copies_of_the_fleets_key_give_two_later_shelters_different_numbers() {
        let shelter = |n: u8| Applicant { name: n.to_string(), role: Role::Shelter, camp: None, seed: [n; 32] };
        let [north, south] = [3, 4].map(|n| {
            let mut copy = Authority::found("valley", Timestamp(0), [1; 32]);
            copy.enrol([shelter(2)]);
            let later = copy.enrol([shelter(n)])[0].certificate.claims.device;
            copy.delegate(later).unwrap()
        });
        assert_ne!(north.shelter(), south.shelter());
        assert_ne!(north.number(7), south.number(7), "two shelters share a range of numbers");
    }

    #[test]
    fn one_copy_of_the_key_gives_each_later_shelter_a_lasting_range_of_its_own() {
        let shelter = |n: usize| {
            let seed = *blake3::hash(&n.to_le_bytes()).as_bytes();
            Applicant { name: n.to_string(), role: Role::Shelter, camp: None, seed }
        };
        for founders in [1, 256, 1600] {
            let mut authority = Authority::found("province", Timestamp(0), [1; 32]);
            let mut shelters = authority.enrol((0..founders).map(shelter));
            shelters.extend(authority.enrol((founders..2200).map(shelter)));
            let mut delegate = |it: &crate::Enrolment| authority.delegate(it.certificate.claims.device).unwrap();
            let delegations: Vec<_> = shelters.iter().map(&mut delegate).collect();
            let mut ranges: Vec<_> = delegations.iter().map(|it| (it.number(0), it.number(u32::MAX))).collect();
            ranges.sort();
            assert!(ranges.windows(2).all(|pair| pair[0].1 < pair[1].0), "two shelters share a number");
            assert!([9, 2199].into_iter().all(|again| delegate(&shelters[again]) == delegations[again]));
        }
    }

    #[test]
    fn a_shelter_can_enrol_only_handhelds_of_its_own_camp_with_its_own_numbers() {
        let mut authority = Authority::found("valley", Timestamp(0), [1; 32]);
        let applicant = |seed, role, camp: &str| Applicant { name: camp.into(), role, camp: Some(camp.into()), seed };
        let devices = authority.enrol([
            applicant([2; 32], Role::Shelter, "north"),
            applicant([3; 32], Role::Shelter, "south"),
            applicant([4; 32], Role::Handheld, "south"),
        ]);
        let (root, shelter) = (authority.fleet.root, &devices[0].secret);
        let [north, south] = [1, 2].map(|device| authority.delegate(DeviceId(device)).unwrap());
        assert_eq!(authority.delegate(DeviceId(1)).as_ref(), Ok(&north));
        assert_eq!(authority.delegate(DeviceId(3)), Err(DelegationError::NotAShelter));

        let key = SecretKey::from([5; 32]);
        let volunteer = Volunteer { name: "Ana".into(), signing_key: key.signing_key(), link_key: key.link_key() };
        let honest = north.enrol(volunteer.clone(), north.number(7), shelter);
        assert!(honest.is_issued_by(&root) && honest.sponsor() == Some(DeviceId(1)));
        assert!(!honest.is_issued_by(&key.signing_key()));

        let claims = || honest.claims.clone();
        for overreach in [
            Claims { role: Role::Shelter, ..claims() },
            Claims { role: Role::Truck, ..claims() },
            Claims { camp: Some(CampId(1)), ..claims() },
            Claims { device: DeviceId(3), ..claims() },
            Claims { device: south.number(7), ..claims() },
        ] {
            assert!(!Certificate::issue(overreach, shelter, Some(north.clone())).is_issued_by(&root));
        }
        assert!(!south.enrol(volunteer.clone(), south.number(7), shelter).is_issued_by(&root));
        assert!(!Certificate::issue(claims(), shelter, None).is_issued_by(&root));
        let self_made = Delegation::grant(&devices[0].certificate.claims, 0, shelter).unwrap();
        assert!(!self_made.enrol(volunteer, north.number(7), shelter).is_issued_by(&root));
    }
}
