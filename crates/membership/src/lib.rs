//! Who is in the fleet, and who no longer is.

pub mod condemned;
mod disputes;
pub mod erasures;
pub mod rulings;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_context::Checks;
use floodline_context::fault::Fault;
use floodline_context::time::ClockDoubts;
use floodline_context::version::Stream;
use floodline_fleet::{
    CampId, Certificate, Claims, DistrictId, DistrictMap, Enrolment, Fleet, Headquarters, PublicKey, Role, Signature,
    SignedMap, are_alike, edition_alias, is_drawn_from, is_good_name, later_camp_number, letters,
};
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

pub use crate::disputes::{Disputes, Fingerprint};
use crate::rulings::{Annulment, Ruled, Ruling, Verdicts};

/// How many devices must hold an update whole.
pub const COPIES: usize = 3;

/// Where one flood could take everything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Site {
    Camp(CampId),
    Alone(DeviceId),
}

impl Site {
    pub fn of(device: &Claims) -> Self {
        device.camp.map_or(Self::Alone(device.device), Self::Camp)
    }
}

pub struct Membership {
    pub fleet: Arc<Fleet>,
    pub checks: Checks,
    /// The district map that is in force. It merges the latest one with the superseded ones.
    pub map: Option<Arc<DistrictMap>>,
    pub latest_map: Option<Arc<SignedMap>>,
    /// Earlier maps with a change or a publisher that their successors left out, by the numbers in their pins.
    pub superseded_maps: BTreeMap<DeviceId, Arc<SignedMap>>,
    /// The latest that any of those maps says of each.
    headquarters: Headquarters,
    /// What devices have announced of their own clocks.
    clock_doubts: BTreeMap<DeviceId, ClockDoubts>,
    /// What each shelter has found wrong with its cores.
    pub disputes: BTreeMap<DeviceId, Disputes>,
    /// This device's findings, if it is a shelter. Its log shows who vouched for each update, so it flags by these alone.
    pub own_disputes: Option<Disputes>,
    /// The streams that are proved to have two histories.
    pub forked: BTreeSet<Stream>,
    /// The camps of the devices in `fleet`.
    camps: BTreeSet<CampId>,
    /// The name that each device of a later camp has announced for it.
    announced_camps: BTreeMap<DeviceId, String>,
    /// The names of later camps, from those and from `fleet`.
    camp_names: BTreeMap<CampId, String>,
    /// From a camp's later numbers to its first. A copy of the fleet's key that has not heard of a camp which an earlier
    /// release added gives it a second number.
    camp_aliases: BTreeMap<CampId, CampId>,
    /// Devices enrolled after this one.
    later: BTreeMap<DeviceId, Certificate>,
    /// Devices that were given a number that another has, by an old copy of the fleet's key.
    twins: BTreeMap<DeviceId, Vec<Claims>>,
    /// Volunteers whose names are like that of a device that the coordinator enrolled.
    namesakes: BTreeSet<DeviceId>,
    /// Every device, by a fingerprint of its name's letters. It is empty until the first volunteer joins.
    by_name: BTreeSet<([u8; 8], DeviceId)>,
    pub verdicts: Verdicts,
    pub erasures: erasures::Erasures,
    /// How many rulings, camps' names and doubts about clocks it has been given.
    pub revision: u64,
    /// How many of those were steps of erasures.
    pub erasure_revision: u64,
    /// The shelters that are not lost.
    shelters: Vec<DeviceId>,
    /// The sites that still have a shelter.
    shelter_sites: BTreeSet<Site>,
    /// The device that a camp is taken to be with: its first shelter, or its only device.
    centres: BTreeMap<CampId, Option<DeviceId>>,
}

impl Membership {
    pub fn new(enrolment: &Enrolment, checks: Checks) -> Self {
        let mut membership = Self {
            fleet: enrolment.fleet.clone(),
            checks,
            map: None,
            latest_map: None,
            superseded_maps: BTreeMap::new(),
            headquarters: Headquarters::default(),
            camps: enrolment.fleet.camp_numbers(),
            camp_names: BTreeMap::new(),
            clock_doubts: BTreeMap::new(),
            disputes: BTreeMap::new(),
            own_disputes: None,
            forked: BTreeSet::new(),
            announced_camps: BTreeMap::new(),
            camp_aliases: BTreeMap::new(),
            later: BTreeMap::new(),
            twins: BTreeMap::new(),
            namesakes: BTreeSet::new(),
            by_name: BTreeSet::new(),
            verdicts: Verdicts::default(),
            erasures: erasures::Erasures::default(),
            revision: 0,
            erasure_revision: 0,
            shelters: Vec::new(),
            shelter_sites: BTreeSet::new(),
            centres: BTreeMap::new(),
        };
        membership.admit(&enrolment.certificate);
        membership.count_sites();
        membership
    }

    pub fn get(&self, device: DeviceId) -> Option<&Claims> {
        self.fleet.members.get(&device).or_else(|| self.later.get(&device)).map(|certificate| &certificate.claims)
    }

    pub fn clock_doubts(&self, device: DeviceId) -> Option<&ClockDoubts> {
        self.clock_doubts.get(&device)
    }

    pub fn doubt_clock_of(&mut self, device: DeviceId, doubts: ClockDoubts) {
        self.clock_doubts.insert(device, doubts);
        self.revision += 1;
    }

    /// How many certificates it has admitted. It only rises.
    pub fn admitted(&self) -> u64 {
        (self.later.len() + self.twins.values().map(Vec::len).sum::<usize>()) as u64
    }

    /// Whether every member has known of this device from the start.
    pub fn is_founder(&self, device: DeviceId) -> bool {
        device.0 <= self.fleet.founders && self.fleet.members.contains_key(&device)
    }

    /// Every device that has this number. There is one at most, unless the coordinator has given it out twice.
    pub fn all_numbered(&self, device: DeviceId) -> impl Iterator<Item = &Claims> {
        self.get(device).into_iter().chain(self.twins.get(&device).into_iter().flatten())
    }

    pub fn certificates(&self) -> impl Iterator<Item = &Certificate> {
        self.fleet.members.values().chain(self.later.values())
    }

    pub fn certificate(&self, device: DeviceId) -> Option<&Certificate> {
        self.fleet.members.get(&device).or_else(|| self.later.get(&device))
    }

    pub fn shared_numbers(&self) -> impl Iterator<Item = DeviceId> {
        self.twins.keys().copied()
    }

    /// Whether the certificate is good. If so, its device is known from now on.
    pub fn admit(&mut self, certificate: &Certificate) -> bool {
        let claims = &certificate.claims;
        if self.all_numbered(claims.device).any(|known| known == claims) {
            return true;
        }
        // A shelter could give out a number twice on purpose, to write in a volunteer's name.
        let is_twin = self.get(claims.device).is_some();
        if (is_twin && certificate.sponsor().is_some()) || !certificate.is_issued_by(&self.fleet.root) {
            return false;
        }
        if is_twin {
            self.twins.entry(claims.device).or_default().push(claims.clone());
        } else {
            self.note_namesakes(certificate);
            self.later.insert(claims.device, certificate.clone());
        }
        if is_twin || claims.role == Role::Shelter {
            self.count_sites();
        } else if let Some(camp) = claims.camp.filter(|_| !claims.role.is_vehicle() && !self.is_lost(claims.device)) {
            // Counting afresh would read the whole roll for each phone that joins.
            match self.centres.get(&camp).map(|centre| centre.and_then(|centre| self.get(centre))) {
                None => _ = self.centres.insert(camp, Some(claims.device)),
                Some(Some(centre)) if centre.role == Role::Shelter => {}
                Some(_) => _ = self.centres.insert(camp, None),
            }
        }
        true
    }

    fn note_namesakes(&mut self, new: &Certificate) {
        let key = |claims: &Claims| {
            (floodline_context::rows::fingerprint(&String::from_iter(letters(&claims.name))), claims.device)
        };
        if self.by_name.is_empty() {
            if new.sponsor().is_none() {
                return;
            }
            self.by_name = self.certificates().map(|known| key(&known.claims)).collect();
        }
        let (name, device) = key(&new.claims);
        self.by_name.insert((name, device));
        let candidates = self.by_name.range((name, DeviceId(0))..=(name, DeviceId(u32::MAX)));
        let candidates = candidates.filter_map(|&(_, known)| self.certificate(known));
        let is_other_kind = |known: &&Certificate| known.sponsor().is_some() != new.sponsor().is_some();
        let alike = candidates.filter(is_other_kind).filter(|known| are_alike(&known.claims.name, &new.claims.name));
        let volunteers = alike.map(|known| if new.sponsor().is_some() { new } else { known }.claims.device);
        let volunteers: Vec<_> = volunteers.collect();
        self.namesakes.extend(volunteers);
    }

    pub fn apply(&mut self, ruling: Ruling, by: DeviceId) {
        self.verdicts.add(Ruled { ruling, by });
        self.revision += 1;
        self.count_sites();
    }

    pub fn annul(&mut self, annulment: Annulment) {
        self.verdicts.annul(annulment);
        self.revision += 1;
        self.count_sites();
    }

    /// Devices that were enrolled earlier know only the number of a later camp. So each of its devices announces the name,
    /// unless it has heard another do so. Any one that was chosen might never be switched on.
    pub fn camp_name_to_announce(&self, me: &Claims) -> Option<String> {
        let camp = me.camp.filter(|&camp| !self.fleet.is_founding_camp(camp))?;
        let is_announced = || self.announced_camps.keys().any(|&author| self.word_on_camp(author) == Some(camp));
        self.fleet.camp_name(camp).filter(|_| me.role == Role::Shelter || !is_announced()).cloned()
    }

    /// A device has announced the name of its camp. Returns whether two sites may have become one.
    pub fn name_camp_of(&mut self, author: DeviceId, name: String) -> bool {
        let Some(camp) = self.camp_of(author).filter(|_| is_good_name(&name)) else { return false };
        if !is_drawn_from(camp, &name) && !self.fleet.is_later_position(camp) {
            return false;
        }
        self.revision += 1;
        self.announced_camps.insert(author, name);
        let aliases = self.camp_aliases.clone();
        self.count_sites();
        self.camp_aliases != aliases
    }

    /// The camp for which this device's announcement counts. Nothing proves the name of a camp that is numbered by
    /// position, so a revoked device's word is not taken for one.
    fn word_on_camp(&self, author: DeviceId) -> Option<CampId> {
        self.camp_of(author).filter(|&camp| !(self.is_revoked(author) && self.fleet.is_later_position(camp)))
    }

    /// Camps with one name are one camp. The coordinator's list goes ahead of a shelter's word, and that of any other.
    fn name_camps(&mut self) {
        let mut words = Vec::from_iter(&self.announced_camps);
        words.sort_by_key(|&(&author, _)| (self.get(author).map(|it| it.role == Role::Shelter), Reverse(author)));
        let words = words.into_iter().filter_map(|(&author, name)| Some((self.word_on_camp(author)?, name.clone())));
        let names: BTreeMap<_, _> = words.chain(self.fleet.camps_added_by_earlier_releases()).collect();
        self.camp_aliases.clear();
        for (&camp, name) in names.iter().filter(|&(&camp, _)| self.fleet.is_added_by_earlier_release(camp)) {
            let first = *self.camp_aliases.entry(later_camp_number(name)).or_insert(camp);
            self.camp_aliases.extend((first != camp).then_some((camp, first)));
        }
        self.camp_names = names;
    }

    fn first_number(&self, camp: CampId) -> CampId {
        self.camp_aliases.get(&camp).copied().unwrap_or(camp)
    }

    /// Unlike [`Site::of`], it knows a camp that has two numbers for one site.
    pub fn site_of(&self, device: &Claims) -> Site {
        device.camp.map_or(Site::Alone(device.device), |camp| Site::Camp(self.first_number(camp)))
    }

    fn count_sites(&mut self) {
        self.name_camps();
        let everyone = self.certificates().map(|certificate| &certificate.claims);
        let (shelters, others): (Vec<_>, Vec<_>) =
            everyone.filter(|device| !self.is_lost(device.device)).partition(|device| device.role == Role::Shelter);
        let mut centres = BTreeMap::new();
        for device in others.iter().filter(|device| !device.role.is_vehicle()) {
            let Some(camp) = device.camp else { continue };
            centres.entry(camp).and_modify(|centre| *centre = None).or_insert(Some(device.device));
        }
        let latest_first: BTreeSet<_> = shelters.iter().map(|device| (Reverse(device.device), device.camp)).collect();
        centres.extend(latest_first.into_iter().filter_map(|(device, camp)| Some((camp?, Some(device.0)))));
        let in_the_field = shelters.into_iter().filter(|it| !self.is_headquarters(it.device));
        (self.shelters, self.shelter_sites) = in_the_field.map(|it| (it.device, self.site_of(it))).unzip();
        self.centres = centres;
    }

    /// The camp that a hub's stream is news from. Where a camp has a shelter, a handheld that numbers its own stream is
    /// out of the shelter's range, and may be anywhere.
    pub fn camp_served_by(&self, hub: DeviceId) -> Option<CampId> {
        let hub = self.get(hub)?;
        hub.camp
            .map(|camp| self.first_number(camp))
            .filter(|&camp| hub.role == Role::Shelter || !self.shelter_sites.contains(&Site::Camp(camp)))
    }

    /// Whether a write in a hub's stream dates that stream's news. No device knows where it is, so a hub is taken to be
    /// in its camp only if it is the camp's centre, or has the write from another device of that camp.
    pub fn dates_news(&self, hub: DeviceId, writer: DeviceId) -> bool {
        self.camp_served_by(hub).is_none_or(|camp| {
            self.centres.get(&camp) == Some(&Some(hub)) || (writer != hub && self.camp_of(writer) == Some(camp))
        })
    }

    pub fn is_divided(&self) -> bool {
        self.map.as_ref().is_some_and(|map| map.is_divided())
    }

    /// The device's district on the map. It may since have joined another.
    pub fn first_district(&self, device: DeviceId) -> Option<DistrictId> {
        self.map.as_ref()?.first_district(self.get(device)?)
    }

    /// Every map on whose word an edition is valid, the latest first.
    pub fn maps(&self) -> impl Iterator<Item = &Arc<SignedMap>> {
        self.latest_map.iter().chain(self.superseded_maps.values())
    }

    /// Works out the map that is in force, after a change to those.
    pub fn merge_maps(&mut self) {
        let Some(latest) = &self.latest_map else { return };
        let signatures = floodline_context::rows::encode(&Vec::from_iter(self.maps().map(|map| map.signature)));
        let merge = || Arc::new(latest.merged_with(self.superseded_maps.values().map(|map| &**map)).0);
        self.map = Some(self.checks.while_in_use(&[b"merged map", &signatures], merge));
        let headquarters = Headquarters::merged(self.maps().map(|map| map.headquarters()));
        if headquarters != self.headquarters {
            self.headquarters = headquarters;
            self.revision += 1;
            self.count_sites();
        }
    }

    pub fn headquarters(&self) -> &Headquarters {
        &self.headquarters
    }

    pub fn is_headquarters(&self, device: DeviceId) -> bool {
        self.headquarters.contains(device)
    }

    /// The site at which this device's copy counts towards *lasting*. A headquarters has none, since one loss would
    /// otherwise set back every write of the fleet.
    pub fn lasting_site(&self, device: &Claims) -> Option<Site> {
        (device.role == Role::Shelter && !self.is_headquarters(device.device)).then(|| self.site_of(device))
    }

    /// The hub of a camp's stream, or the publisher of a stream of editions.
    pub fn signer_of(&self, stream: Stream) -> DeviceId {
        let number = stream.0.device;
        let mut districts = self.maps().filter(|_| edition_alias(number) == number).flat_map(|map| &map.districts);
        districts.find_map(|district| district.publisher_numbered(number)).unwrap_or(number)
    }

    /// The shelters that are not lost, without any headquarters.
    pub fn shelters(&self) -> impl Iterator<Item = &Claims> {
        self.shelters.iter().filter_map(|&shelter| self.get(shelter))
    }

    pub fn shelter_sites(&self) -> &BTreeSet<Site> {
        &self.shelter_sites
    }

    /// Then vehicles and handhelds must make up the number of lasting copies.
    pub fn has_few_shelters(&self) -> bool {
        self.shelter_sites().len() < COPIES
    }

    pub fn counts_towards_lasting(&self, device: DeviceId) -> bool {
        self.has_few_shelters() || self.get(device).and_then(|device| self.lasting_site(device)).is_some()
    }

    /// A revoked device is lost too. So is a number that two devices have, unless both are handhelds: one's receipt
    /// could be taken for that of the other, which may be firmer or in another camp.
    pub fn is_lost(&self, device: DeviceId) -> bool {
        let is_ambiguous =
            self.twins.contains_key(&device) && self.all_numbered(device).any(|twin| twin.role != Role::Handheld);
        self.verdicts.is_lost(device) || is_ambiguous || self.is_revoked(device)
    }

    /// By a ruling that says only that. A revoked device is not counted.
    pub fn is_declared_lost(&self, device: DeviceId) -> bool {
        self.verdicts.is_lost(device) && !self.is_revoked(device)
    }

    pub fn is_revoked(&self, device: DeviceId) -> bool {
        self.verdicts.has_revocations()
            && (self.verdicts.is_revoked(device) || self.later.get(&device).is_some_and(|it| self.is_cut_off(it)))
    }

    /// Whoever has a revoked shelter can enrol any number of handhelds. So those that it enrolled are refused too,
    /// until another shelter readmits them.
    pub fn is_cut_off(&self, certificate: &Certificate) -> bool {
        certificate.sponsor().is_some() && self.verdicts.vouchers(certificate).next().is_none()
    }

    pub fn name(&self, device: DeviceId) -> String {
        match self.get(device) {
            None => format!("device {device}"),
            Some(claims) if self.namesakes.contains(&device) => format!("volunteer {device} ({})", claims.name),
            Some(claims) if !self.twins.contains_key(&device) => claims.name.clone(),
            Some(_) => {
                let mut names: Vec<_> = self.all_numbered(device).map(|twin| twin.name.as_str()).collect();
                names.sort_unstable();
                names.join(" or ")
            }
        }
    }

    pub fn camp_of(&self, device: DeviceId) -> Option<CampId> {
        self.get(device)?.camp
    }

    /// Every camp that this device knows of, including those that were added after it was enrolled.
    pub fn camps(&self) -> BTreeSet<CampId> {
        let later = self.later.values().filter_map(|certificate| certificate.claims.camp);
        self.camps.iter().copied().chain(later).map(|camp| self.first_number(camp)).collect()
    }

    /// The names of the camps that have no shelter left, apart from those of other districts than this one.
    pub fn camps_without_a_shelter(&self, district: Option<DistrictId>) -> Vec<String> {
        let map = self.map.as_ref().filter(|map| map.is_divided());
        let is_near = |camp| map.and_then(|map| map.of_camp(camp)).is_none_or(|its| Some(its) == district);
        let has_headquarters = |camp| self.headquarters.iter().any(|(it, _)| self.camp_of(it) == Some(camp));
        let has_shelter = |camp| self.shelter_sites.contains(&Site::Camp(camp)) || has_headquarters(camp);
        let camps = self.camps().into_iter().filter(|&camp| !has_shelter(camp));
        camps.filter(|&camp| is_near(camp)).map(|camp| self.camp_name(camp)).collect()
    }

    fn known_name(&self, camp: CampId) -> Option<&String> {
        self.camp_names.get(&self.first_number(camp)).or_else(|| self.fleet.camp_name(camp))
    }

    pub fn camp_name(&self, camp: CampId) -> String {
        self.known_name(camp).cloned().unwrap_or_else(|| format!("camp {}", camp.0))
    }

    /// Whether no later notice can change what `home_camp` says of this device.
    pub fn knows_home_camp(&self, device: DeviceId) -> bool {
        self.get(device).is_some_and(|claims| claims.camp.is_none_or(|camp| self.known_name(camp).is_some()))
    }

    /// The name of the camp in which a device is enrolled.
    pub fn home_camp(&self, device: DeviceId) -> Option<String> {
        self.camp_of(device).map(|camp| self.camp_name(camp))
    }

    pub fn verify(&self, signer: DeviceId, purpose: &str, message: &[u8], signature: &Signature) -> Result<(), Fault> {
        self.get(signer).ok_or(Fault::UnknownSigner)?;
        let is_its = |key: PublicKey| {
            let input = [&key.0, purpose.as_bytes(), message, &floodline_context::rows::encode(signature)];
            self.checks.signature(&input, || key.verifies(purpose, message, signature))
        };
        if self.all_numbered(signer).any(|claims| is_its(claims.signing_key)) { Ok(()) } else { Err(Fault::Forged) }
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::{Applicant, Authority, SecretKey, Volunteer};
    use floodline_record::Timestamp;

    use super::*;

    #[test]
    fn admitting_devices_one_by_one_agrees_with_counting_afresh_and_finds_namesakes() {
        let applicant = |(name, role, camp): (&str, Role, &str)| {
            let seed = *blake3::hash(name.as_bytes()).as_bytes();
            Applicant { name: name.into(), role, camp: Some(camp.into()), seed }
        };
        let mut authority = Authority::found("valley", Timestamp(0), [255; 32]);
        let desk = authority.enrol([applicant(("North desk", Role::Shelter, "North"))]).remove(0);
        let (delegation, key) = (authority.delegate(DeviceId(1)).unwrap(), SecretKey::from([1; 32]));
        let volunteers = [("north-desk", 1), ("ANA", 2), ("Zoe", 3)].map(|(name, number)| {
            let volunteer = Volunteer { name: name.into(), signing_key: key.signing_key(), link_key: key.link_key() };
            delegation.enrol(volunteer, delegation.number(number), &desk.secret)
        });
        let phones =
            [("Ana", "Isle"), ("Bo", "Isle"), ("Che", "Ford")].map(|(name, camp)| (name, Role::Handheld, camp));
        let later = authority.enrol(phones.map(applicant)).into_iter().map(|it| it.certificate);

        let mut membership = Membership::new(&desk, Checks::default());
        for certificate in volunteers.iter().cloned().chain(later) {
            assert!(membership.admit(&certificate));
            let centres = membership.centres.clone();
            membership.count_sites();
            assert_eq!(centres, membership.centres);
        }
        assert_eq!(membership.namesakes, [1, 2].map(|number| delegation.number(number)).into());
    }
}
