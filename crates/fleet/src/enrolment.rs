//! Founding a fleet, and what each device is given when it joins.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use floodline_record::{DeviceId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::delegation::{SHARES, SPLIT};
use crate::{
    CampId, Certificate, Claims, Delegation, DelegationError, DistrictMap, Headquarters, Lineage, Members, PublicKey,
    Role, SecretKey, Signature, SignedMap,
};

/// The numbers of devices that are enrolled after the founders. Volunteers have the numbers above these.
const LATER_NUMBERS: Range<u32> = 1 << 20..1 << 31;
/// The numbers of camps that are added after the founders' camps.
const LATER_CAMPS: Range<u32> = 1 << 16..u32::MAX;
/// Those that earlier releases drew for them.
const SHORT_CAMPS: Range<u32> = 1 << 12..(1 << 16) - 1;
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
    /// As of its map.
    pub fn headquarters(&self) -> &Headquarters {
        self.map.as_ref().map_or(Headquarters::NONE, |map| map.headquarters())
    }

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
        camp.0 < SHORT_CAMPS.start && !self.is_founding_camp(camp)
    }

    /// Whether this is the number of a camp that an earlier release added after the founders.
    pub fn is_added_by_earlier_release(&self, camp: CampId) -> bool {
        camp.0 < LATER_CAMPS.start && !self.is_founding_camp(camp)
    }

    /// Those camps, as far as this list has devices in them, with their names.
    pub fn camps_added_by_earlier_releases(&self) -> BTreeMap<CampId, String> {
        let later = self.members.values().filter(|it| it.claims.device.0 > self.founders);
        let camps: BTreeSet<_> = later.filter_map(|it| it.claims.camp).collect();
        let added = camps.into_iter().filter(|&camp| self.is_added_by_earlier_release(camp));
        added.filter_map(|camp| Some((camp, self.camp_name(camp)?.clone()))).collect()
    }

    pub fn camp_name(&self, camp: CampId) -> Option<&String> {
        let draws = if LATER_CAMPS.contains(&camp.0) { long_draws } else { short_draws };
        let drawn = || drawn_camp_numbers(&self.camps, draws).find(|&(number, _)| number == camp).map(|(_, name)| name);
        self.camps.get(camp.0 as usize).or_else(drawn)
    }
}

/// The number of a camp that is added after the first enrolment. It is drawn from the name, so that every copy of the
/// fleet's key gives the same one, whichever other camps it knows of. Two names draw one number once in four billion times.
pub fn later_camp_number(name: &str) -> CampId {
    long_draws(name)[0]
}

/// Whether this release or an earlier one may have drawn that number from the name.
pub fn is_drawn_from(camp: CampId, name: &str) -> bool {
    long_draws(name).contains(&camp) || short_draws(name).contains(&camp)
}

/// A name's number, and then the others that it falls back on if that is taken.
type Draws = [CampId; 8];

fn draws(context: &str, name: &str, among: Range<u32>) -> Draws {
    let hash = blake3::derive_key(context, name.to_lowercase().as_bytes());
    let (draws, _) = hash.as_chunks();
    std::array::from_fn(|at| CampId(among.start + u32::from_le_bytes(draws[at]) % (among.end - among.start)))
}

fn long_draws(name: &str) -> Draws {
    draws("floodline 2 camp number", name, LATER_CAMPS)
}

fn short_draws(name: &str) -> Draws {
    draws("floodline 1 camp number", name, SHORT_CAMPS)
}

/// Gives each name the first of its numbers that no earlier name in the list has. Founding camps take part, though they
/// use their positions, so that the result depends on nothing but the list.
fn drawn_camp_numbers(camps: &[String], draws: fn(&str) -> Draws) -> impl Iterator<Item = (CampId, &String)> {
    let mut taken = BTreeSet::new();
    camps.iter().map(move |name| {
        let draws = draws(name);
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
    pub fn issue_map(&mut self, map: DistrictMap) -> Arc<SignedMap> {
        self.issue(map, |_, _| {})
    }

    /// Issues the last map again, with at least that `version`, and with these addresses for a headquarters.
    pub fn list_headquarters(&mut self, device: DeviceId, addresses: Vec<String>, version: u64) -> Arc<SignedMap> {
        let last = self.fleet.map.as_ref().map(|last| last.map.clone()).unwrap_or_default();
        self.issue(DistrictMap { version, ..last }, |list, version| list.set(device, addresses, version))
    }

    fn issue(&mut self, mut map: DistrictMap, amend: impl FnOnce(&mut Headquarters, u64)) -> Arc<SignedMap> {
        map.version = map.version.max(self.fleet.map.as_ref().map_or(0, |last| last.version) + 1);
        let lineage = self.fleet.map.as_ref().map(|last| Lineage::of(&map, last));
        let mut headquarters = self.fleet.headquarters().clone();
        amend(&mut headquarters, map.version);
        self.fleet.map.insert(Arc::new(SignedMap::sign(map, lineage, headquarters, &self.secret))).clone()
    }

    /// Takes in the changes in a map that another copy of this key has issued.
    pub fn learn_map(&mut self, other: Arc<SignedMap>) {
        let own = self.fleet.map.take().unwrap_or_else(|| other.clone());
        let (earlier, later) = if own.version < other.version { (own, other) } else { (other, own) };
        self.fleet.map = Some(if earlier.has_news_for(&later) {
            let (map, lineage) = later.merged_with([&*earlier]);
            let headquarters = Headquarters::merged([earlier.headquarters(), later.headquarters()]);
            let map = DistrictMap { version: map.version + 1, ..map };
            Arc::new(SignedMap::sign(map, Some(lineage), headquarters, &self.secret))
        } else {
            later
        });
    }

    /// Issues a map, and gives it to devices that have just been enrolled together.
    pub fn issue_map_to(&mut self, map: DistrictMap, enrolled: &mut [Enrolment]) {
        self.issue_map(map);
        self.bring_up_to_date(enrolled);
    }

    /// Gives the latest map to devices that have just been enrolled together.
    pub fn bring_up_to_date(&self, enrolled: &mut [Enrolment]) {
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
        let fleets = [later, &self.fleet].map(|fleet| (fleet.camp_numbers(), &fleet.camps));
        for (numbers, camps) in &fleets {
            by_position.extend((0..).map(CampId).zip(*camps).filter(|(position, _)| numbers.contains(position)));
        }
        for draws in [short_draws, long_draws] {
            for (numbers, camps) in &fleets {
                for (_, name) in drawn_camp_numbers(camps, draws).filter(|(number, _)| numbers.contains(number)) {
                    drawn.extend((!drawn.contains(&name)).then_some(name));
                }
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
        let mut numbers = std::iter::repeat_with(|| {
            let mut bytes = [0; 4];
            draws.fill(&mut bytes);
            DeviceId(u32::from_le_bytes(bytes))
        });
        let members = &self.fleet.members;
        numbers.find(|it| LATER_NUMBERS.contains(&it.0) && !members.contains_key(it)).expect("the draws never end")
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
        // A camp that an earlier release added keeps its position, or its short number.
        let position = CampId(index as u32);
        if self.fleet.founders == 0 {
            return position;
        }
        let [short, long] = [short_draws, long_draws]
            .map(|draws| drawn_camp_numbers(camps, draws).nth(index).expect("the camp is in the list").0);
        let is_in_use = |&camp: &CampId| self.fleet.members.values().any(|member| member.claims.camp == Some(camp));
        [position, short].into_iter().find(is_in_use).unwrap_or(long)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn laptop(camp: &str) -> Applicant {
        let seed = *blake3::hash(camp.as_bytes()).as_bytes();
        Applicant { name: camp.into(), role: Role::Shelter, camp: Some(camp.into()), seed }
    }

    fn founded() -> Authority {
        let mut key = Authority::found("valley", Timestamp(0), [255; 32]);
        key.enrol([laptop("Weir")]);
        key
    }

    fn add(key: &mut Authority, camp: &str) -> CampId {
        key.enrol([laptop(camp)])[0].certificate.claims.camp.unwrap()
    }

    fn names_with_one_short_number() -> [String; 2] {
        let mut names = BTreeMap::new();
        let clash = |name: String| Some([names.insert(short_draws(&name)[0], name.clone())?, name]);
        (0..u16::MAX).map(|n| format!("Ford {n}")).find_map(clash).unwrap()
    }

    #[test]
    fn two_copies_of_the_key_give_two_new_camps_different_numbers() {
        let [one, other] = names_with_one_short_number().map(|camp| add(&mut founded(), &camp));
        assert_ne!(one, other, "two camps have one number");
        let numbers = BTreeSet::from_iter((0..5000).map(|n| later_camp_number(&format!("Ford {n}"))));
        assert_eq!(numbers.len(), 5000);
    }

    #[test]
    fn a_camp_with_a_short_number_keeps_it_in_a_key_that_has_added_others() {
        let ([old, new], mut earlier, mut stale) = (names_with_one_short_number(), founded(), founded());
        let short = short_draws(&old)[0];
        let mut claims = earlier.enrol([laptop(&old)]).remove(0).certificate.claims;
        claims.camp = Some(short);
        earlier.fleet.members.insert(Certificate::issue(claims, &earlier.secret, None));

        let long = add(&mut stale, &new);
        earlier.catch_up(&stale.fleet);
        stale.catch_up(&earlier.fleet);
        for mut key in [earlier, stale] {
            assert_eq!([add(&mut key, &old), add(&mut key, &new)], [short, long]);
            assert_eq!([short, long].map(|camp| key.fleet.camp_name(camp)), [Some(&old), Some(&new)]);
        }
    }
}
