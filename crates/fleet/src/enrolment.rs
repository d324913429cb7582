//! Founding a fleet, and what each device is given when it joins.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use floodline_record::{DeviceId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::delegation::{SHARES, SPLIT};
use crate::{
    CampId, Certificate, Claims, Delegation, DelegationError, DistrictMap, Members, PublicKey, Role, SecretKey,
    Signature, SignedMap, witness_tag,
};

/// The numbers of devices that are enrolled after the founders. Volunteers have the numbers above these.
const LATER_NUMBERS: Range<u32> = 1 << 20..1 << 31;
/// How many numbers a later device passes over because their witness tags are taken. A huge fleet may have no tag free.
const DRAWS_FOR_A_TAG: usize = 64;
/// The least number of a camp that is added after the founders' camps.
const FIRST_LATER_CAMP: u16 = 1 << 12;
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
    /// A founding camp's number is its position here. The rest come after those, with their [`later_camp_number`]s.
    pub camps: Vec<String>,
    /// The devices enrolled so far. Later ones are announced by notice.
    pub members: Members,
    /// How many were enrolled first, together. Every device knows of those.
    pub founders: u32,
    /// The district map at the time of enrolment. It is kept in a file of its own, so the layout of this one is unchanged.
    #[serde(skip)]
    pub map: Option<Arc<SignedMap>>,
}

impl Fleet {
    pub fn member_named(&self, name: &str) -> Option<&Claims> {
        self.members.values().map(|certificate| &certificate.claims).find(|claims| claims.name == name)
    }

    pub fn camp_numbers(&self) -> BTreeSet<CampId> {
        self.members.values().filter_map(|certificate| certificate.claims.camp).collect()
    }

    pub fn is_founding_camp(&self, camp: CampId) -> bool {
        let mut founders = self.members.values().take_while(|member| member.claims.device.0 <= self.founders);
        founders.any(|founder| founder.claims.camp == Some(camp))
    }

    /// Whether this is the number of a camp that was added after the founders, and was numbered by its position.
    pub fn is_later_position(&self, camp: CampId) -> bool {
        camp.0 < FIRST_LATER_CAMP && !self.is_founding_camp(camp)
    }

    /// Those camps, as far as this list has devices in them, with their names.
    pub fn later_camps_numbered_by_position(&self) -> BTreeMap<CampId, String> {
        let later = self.members.values().filter(|it| it.claims.device.0 > self.founders);
        let camps: BTreeSet<_> = later.filter_map(|it| it.claims.camp).collect();
        let positional = camps.into_iter().filter(|&camp| self.is_later_position(camp));
        positional.filter_map(|camp| Some((camp, self.camp_name(camp)?.clone()))).collect()
    }

    pub fn camp_name(&self, camp: CampId) -> Option<&String> {
        let drawn = || drawn_camp_numbers(&self.camps).find(|&(number, _)| number == camp).map(|(_, name)| name);
        self.camps.get(usize::from(camp.0)).or_else(drawn)
    }
}

/// The number of a camp that is added after the first enrolment. It is drawn from the name, so that every copy of the
/// fleet's key gives the same one, whichever other camps it knows of.
pub fn later_camp_number(name: &str) -> CampId {
    later_camp_numbers(name)[0]
}

/// That number, and then the others that the name falls back on if it is taken.
pub fn later_camp_numbers(name: &str) -> [CampId; 8] {
    let hash = blake3::derive_key("floodline 1 camp number", name.to_lowercase().as_bytes());
    let (draws, _) = hash.as_chunks();
    std::array::from_fn(|at| {
        CampId(FIRST_LATER_CAMP + (u32::from_le_bytes(draws[at]) % u32::from(u16::MAX - FIRST_LATER_CAMP)) as u16)
    })
}

/// Gives each name the first of its numbers that no earlier name in the list has. Founding camps take part, though they
/// use their positions, so that the result depends on nothing but the list.
fn drawn_camp_numbers(camps: &[String]) -> impl Iterator<Item = (CampId, &String)> {
    let mut taken = BTreeSet::new();
    camps.iter().map(move |name| {
        let draws = later_camp_numbers(name);
        (draws.into_iter().find(|&draw| taken.insert(draw)).unwrap_or(draws[0]), name)
    })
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
            members: Members::default(),
            founders: 0,
            map: None,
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

    /// Signs a map, with its version raised above the last one's if need be. Devices enrolled from now on start with it.
    pub fn issue_map(&mut self, mut map: DistrictMap) -> Arc<SignedMap> {
        map.version = map.version.max(self.fleet.map.as_ref().map_or(0, |last| last.version) + 1);
        self.fleet.map.insert(Arc::new(SignedMap::sign(map, &self.secret))).clone()
    }

    /// Issues a map, and gives it to devices that have just been enrolled together.
    pub fn issue_map_to(&mut self, map: DistrictMap, enrolled: &mut [Enrolment]) {
        self.issue_map(map);
        let fleet = Arc::new(self.fleet.clone());
        enrolled.iter_mut().for_each(|enrolment| enrolment.fleet = fleet.clone());
    }

    /// Lets a shelter enrol handhelds in its own camp. Asking again gives the same delegation.
    pub fn delegate(&mut self, shelter: DeviceId) -> Result<Delegation, DelegationError> {
        let claims = &self.fleet.members.get(&shelter).ok_or(DelegationError::NotAShelter)?.claims;
        let known = self.delegates.iter().position(|delegate| *delegate == shelter);
        // Every copy of this key knows the founders, so it gives them the same shares, counting down from the last.
        let shelters = self.fleet.members.values().filter(|it| it.claims.role == Role::Shelter);
        let founders: Vec<_> =
            shelters.map(|it| it.claims.device).take_while(|it| it.0 <= self.fleet.founders).collect();
        let (are_narrow, narrow) = (founders.len() > SHARES / 4, SHARES + SHARES / 2 * SPLIT..SHARES + SHARES * SPLIT);
        if let Some(rank) = founders.iter().position(|&it| it == shelter).filter(|_| known.is_none()) {
            let share = if are_narrow { narrow } else { SHARES / 2..SHARES }.nth_back(rank);
            return Delegation::grant(claims, share.ok_or(DelegationError::TooMany)?, &self.secret);
        }
        // No copy knows whom another has enrolled, so any other shelter's share is drawn from its own random number.
        let drawn = |shares: Range<usize>| {
            (0..shares.len()).map(move |step| shares.start + (shelter.0 as usize + step) % shares.len())
        };
        let left_by_founders =
            narrow.start..narrow.end.saturating_sub(founders.len() * if are_narrow { 1 } else { SPLIT });
        let candidates = drawn(0..SHARES / 2).chain(drawn(left_by_founders));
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
        // Drawn numbers depend on the order of the list, so those camps stay in the order in which they were added.
        let (mut by_position, mut drawn) = (BTreeMap::new(), Vec::new());
        for fleet in [later, &self.fleet] {
            let (numbers, names) = (fleet.camp_numbers(), (0..).map(CampId).zip(&fleet.camps));
            by_position.extend(names.filter(|(position, _)| numbers.contains(position)));
            for (_, name) in drawn_camp_numbers(&fleet.camps).filter(|(number, _)| numbers.contains(number)) {
                drawn.extend((!drawn.contains(&name)).then_some(name));
            }
        }
        self.fleet.camps = by_position.into_values().chain(drawn).cloned().collect();
        for certificate in later.members.values().filter(|it| it.is_issued_by(&self.fleet.root)) {
            if !self.fleet.members.contains_key(&certificate.claims.device) {
                self.fleet.members.insert(certificate.clone());
            }
        }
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
        let numbers = std::iter::repeat_with(|| {
            let mut bytes = [0; 4];
            draws.fill(&mut bytes);
            DeviceId(u32::from_le_bytes(bytes))
        });
        let members = &self.fleet.members;
        let mut free = numbers.filter(|it| LATER_NUMBERS.contains(&it.0) && !members.contains_key(it)).enumerate();
        let has_own_tag = |device| members.keys().all(|&member| witness_tag(member) != witness_tag(device));
        free.find(|&(draw, device)| draw == DRAWS_FOR_A_TAG || has_own_tag(device)).expect("the draws never end").1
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
        self.fleet.members.insert(certificate.clone());
        (certificate, secret)
    }

    fn camp(&mut self, name: String) -> CampId {
        let camps = &mut self.fleet.camps;
        let index = camps.iter().position(|camp| *camp == name).unwrap_or_else(|| {
            camps.push(name);
            camps.len() - 1
        });
        // Earlier releases numbered later camps by their positions too.
        let position = CampId(index as u16);
        let is_in_use = || self.fleet.members.values().any(|member| member.claims.camp == Some(position));
        if self.fleet.founders == 0 || is_in_use() {
            position
        } else {
            drawn_camp_numbers(&self.fleet.camps).nth(index).expect("the camp is in the list").0
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn devices_that_one_key_enrols_later_have_different_witness_tags() {
        let truck = |n: u32| {
            let seed = *blake3::hash(&n.to_le_bytes()).as_bytes();
            Applicant { name: format!("truck-{n}"), role: Role::Truck, camp: None, seed }
        };
        let mut authority = Authority::found("valley", Timestamp(0), [255; 32]);
        authority.enrol((0..400).map(truck));
        authority.enrol((400..1000).map(truck));
        assert_eq!(BTreeSet::from_iter(authority.fleet.members.keys().copied().map(witness_tag)).len(), 1000);
    }

    #[test]
    #[should_panic(expected = "two camps have one number")]
    fn known_bug_two_copies_of_the_key_give_two_new_camps_different_numbers() {
        let mut names = BTreeMap::new();
        let clash = |name: String| Some([names.insert(later_camp_number(&name), name.clone())?, name]);
        let [one, other] = (0..u16::MAX).map(|n| format!("Ford {n}")).find_map(clash).unwrap().map(|camp| {
            let laptop = |camp: &str| Applicant {
                name: camp.into(),
                role: Role::Shelter,
                camp: Some(camp.into()),
                seed: [camp.len() as u8; 32],
            };
            let mut copy = Authority::found("valley", Timestamp(0), [255; 32]);
            copy.enrol([laptop("Weir")]);
            copy.enrol([laptop(&camp)])[0].certificate.claims.camp
        });
        assert_ne!(one, other, "two camps have one number");
    }
}
