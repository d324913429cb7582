//! A shelter's requests to rule on other devices, and its list of them.

use std::collections::BTreeSet;

use floodline_api::{Edit, Refusal, Reply};
use floodline_fleet::{Certificate, Claims, Role};
pub(crate) use floodline_membership::rulings::*;
use floodline_record::{DeviceId, RecordId};
use rand_chacha::rand_core::RngCore;
use serde::{Deserialize, Serialize};

use super::undoing::{LostTexts, Undoer, Undoing, add_to_count};
use crate::Replica;
use crate::gossip::state::{NoticeKey, Topic};
use crate::link::message::{Answer, Bond};
use crate::storage::rows::{decode, fingerprint};

/// How many rounds each ruling draws. An earlier ruling has drawn the same ones once in 32,640 times.
const ROUNDS_DRAWN: usize = 2;
/// Repeats of a ruling stop drawing once they hold one part in this many of the rounds that have not been annulled.
const SHARE_OF_ROUNDS: usize = 4;

/// Whether a row of `Table::Notices` is a ruling or an annulment.
pub fn is_key_of_a_ruling(key: &[u8]) -> bool {
    matches!(decode::<NoticeKey>(key), Some((Topic::Ruling(_), _)))
}

/// A device, as this one knows of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enrolled {
    pub device: DeviceId,
    pub name: String,
    pub role: Role,
    /// The camp in which it was enrolled.
    pub camp: Option<String>,
    /// The shelter that enrolled it, if it is a volunteer's.
    pub sponsor: Option<DeviceId>,
    /// The shelters, other than revoked ones, that have enrolled or readmitted it. A volunteer needs one.
    pub vouched_by: BTreeSet<DeviceId>,
    pub lost: bool,
    pub revoked: bool,
}

impl Enrolled {
    /// Whether revoking that shelter would cut this volunteer off.
    pub fn depends_on(&self, shelter: DeviceId) -> bool {
        !self.revoked && self.vouched_by == [shelter].into()
    }
}

/// Who may read what this device puts on a drive.
#[derive(Serialize, Deserialize)]
pub struct Readers {
    pub keys: Vec<[u8; 32]>,
    pub refused: BTreeSet<DeviceId>,
}

impl Replica {
    /// Every device that this one knows of.
    pub fn devices(&self) -> Vec<Enrolled> {
        let certificates = self.membership.certificates();
        let devices = certificates.flat_map(|certificate| {
            let known = self.standing_of(certificate);
            self.membership.all_numbered(known.device).map(move |it| Enrolled {
                name: it.name.clone(),
                role: it.role,
                camp: it.camp.map(|camp| self.membership.camp_name(camp)),
                ..known.clone()
            })
        });
        devices.collect()
    }

    /// The link key of each device that this one knows of and does not refuse, and the numbers of those that it refuses.
    pub fn readers(&self) -> Readers {
        let known = self.membership.certificates().map(|certificate| certificate.claims.device);
        let (refused, accepted): (Vec<_>, Vec<_>) = known.partition(|&device| self.membership.is_revoked(device));
        let keys = accepted.into_iter().flat_map(|device| self.membership.all_numbered(device)).map(|it| it.link_key);
        Readers {
            keys: keys.collect(),
            refused: self.membership.verdicts.revoked().iter().copied().chain(refused).collect(),
        }
    }

    /// What is known of the holder of a genuine certificate, whether or not it has been met.
    pub fn standing_of(&self, certificate: &Certificate) -> Enrolled {
        let Claims { device, role, .. } = certificate.claims;
        let (name, sponsor) = (certificate.claims.name.clone(), certificate.sponsor());
        let revoked = self.membership.verdicts.is_revoked(device) || self.membership.is_cut_off(certificate);
        let vouched_by = self.membership.verdicts.vouchers(certificate).collect();
        let camp = certificate.claims.camp.map(|camp| self.membership.camp_name(camp));
        Enrolled {
            device,
            name,
            role,
            camp,
            sponsor,
            vouched_by,
            lost: revoked || self.membership.is_lost(device),
            revoked,
        }
    }

    /// Those that have not been annulled, with any against this device that a peer has only shown it.
    pub fn rulings(&self) -> Vec<Ruled> {
        let own = super::own_revocation::own_revocations(&*self.cx.disk);
        self.membership.verdicts.standing().union(&own).copied().collect()
    }

    /// The device need not be known here: one that was enrolled later may be stolen before it has met anybody.
    pub(crate) fn declare(&mut self, device: DeviceId, revoked: bool) -> Result<Reply, Refusal> {
        if self.me.role != Role::Shelter {
            return Err(Refusal::NotAShelter);
        }
        if device == self.me.device || device.0 == 0 {
            return Err(Refusal::Invalid(format!("no other device of this fleet has the number {device}")));
        }
        // An annulment names a ruling by its form, and this disk may not know of one: it may have been restored, or not
        // have heard yet. So the ruling is also made in forms that are drawn at random, and stands while any of them does.
        let is_unused = |&ruling: &Ruling| !self.membership.verdicts.knows(Ruled { ruling, by: self.me.device });
        let first = if revoked { Ruling::Revoked(device) } else { Ruling::Lost(device) };
        let mut forms = Vec::from_iter(Some(first).filter(is_unused));
        let rounds = (0..=u8::MAX).map(|round| Ruling::Renewed { device, revoked, round });
        let is_standing =
            |&ruling: &Ruling| self.membership.verdicts.standing().contains(&Ruled { ruling, by: self.me.device });
        let standing = rounds.clone().filter(is_standing).count();
        let mut unused: Vec<_> = rounds.filter(is_unused).collect();
        // One annulment voids every round that stands, so repeats must leave rounds for the rulings after it.
        let drawn = if standing * SHARE_OF_ROUNDS < standing + unused.len() { ROUNDS_DRAWN } else { 0 };
        for _ in 0..drawn.min(unused.len()) {
            forms.push(unused.swap_remove(self.cx.rng.next_u32() as usize % unused.len()));
        }
        if forms.is_empty() {
            let stamp = Stamp(self.cx.wall, self.cx.rng.next_u32());
            self.publish(Topic::Ruling(first), &stamp);
        }
        forms.into_iter().for_each(|ruling| self.publish(Topic::Ruling(ruling), &()));
        Ok(Reply::Done)
    }

    /// At a shelter: vouches for a volunteer, so that it does not share the fate of the shelter that enrolled it.
    pub fn readmit(&mut self, certificate: &Certificate) -> Result<(), Refusal> {
        let device = certificate.claims.device;
        if self.me.role != Role::Shelter {
            return Err(Refusal::NotAShelter);
        }
        if certificate.sponsor().is_none() || !self.admit(certificate) || self.membership.verdicts.is_revoked(device) {
            return Err(Refusal::Invalid(format!("only the fleet's key can reinstate device {device}")));
        }
        // The ruling names only a number and a key. If the volunteer's own announcement has not arrived, nothing else
        // would put its certificate on this disk, or carry it to other devices.
        if self.gossip.get((Topic::Enrolled, device)).is_none() {
            self.publish(Topic::Enrolled, &self.gossip.certificates_with(self.me.device, vec![certificate.clone()]));
        }
        self.publish(Topic::Ruling(Ruling::Readmitted(device, key_print(&certificate.claims))), &());
        Ok(())
    }

    /// As `readmit`, for a volunteer that is known here.
    pub fn readmit_known(&mut self, device: DeviceId) -> Result<(), Refusal> {
        let unknown = || Refusal::Invalid(format!("device {device} is not known here: have it join again with a code"));
        self.readmit(&self.membership.certificate(device).cloned().ok_or_else(unknown)?)
    }

    pub fn annul(&mut self, annulment: &Annulment) -> Result<(), Refusal> {
        if !annulment.is_genuine(&self.membership.fleet.root) {
            return Err(Refusal::Invalid("that is not this fleet's key".into()));
        }
        self.publish(Topic::Ruling(Ruling::Annulled(fingerprint(annulment))), annulment);
        Ok(())
    }

    /// Makes one of an undoing's edits, even to an entry that an erasure hides, since that erasure may be undone. For a
    /// count, `sum` is what the amounts in `field` came to when the edit was worked out. The new count absorbs any that have
    /// come since, so they are added to it.
    pub fn put_back(&mut self, id: RecordId, mut edit: Edit, field: &str, sum: Option<i64>) -> Result<(), Refusal> {
        if self.has_cache() {
            return Err(Refusal::NotAShelter);
        }
        if self.membership.erasures.condemned.get().takes_field(id, field) {
            return Err(Refusal::Erased);
        }
        if self.past.is_behind(self.log.vector()) {
            return Err(Refusal::CatchingUp);
        }
        if let Some(sum) = sum {
            let added = self.local().own_copy(id).and_then(|record| Some(record.fields.get(field)?.added));
            add_to_count(&mut edit, field, added.unwrap_or(sum).wrapping_sub(sum));
        }
        self.stranded().check_markers(id, &edit)?;
        self.edit(id, edit, &Answer::Nothing).map(drop)
    }

    /// Does a short step of the search for what a device overwrote. Returns whether there is more to do.
    pub fn go_on_undoing(&mut self, search: &mut Undoing) -> bool {
        let Self { cx, membership, gossip, fetch_requests, .. } = &*self;
        let is_carrier = |id| self.links.peer(id).is_some_and(|it| it.role > Role::Handheld && it.bond == Bond::Far);
        let has_news_now = self.exchanges.iter().any(|(&id, exchange)| exchange.peer_drained && is_carrier(id));
        let last_news =
            if has_news_now { Some(cx.now) } else { self.entrusted.age_of_news(cx).map(|age| cx.now - age) };
        let lost_texts = LostTexts { me: self.me.device, membership, gossip, fetch_requests, last_news };
        let has_more = Undoer { local: self.local(), bodies: self.bodies(), membership, lost_texts }.step(search);
        if !has_more {
            search.send_for_texts(&mut self.cx, &mut self.fetch_requests);
        }
        has_more
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::Request;
    use floodline_disk::{Disk, MemoryDisk, Table};
    use floodline_fleet::{Authority, SecretKey, Volunteer};
    use floodline_record::Timestamp;

    use super::*;
    use crate::Millis;
    use crate::testbed::Testbed;

    #[test]
    fn a_revocation_that_was_repeated_by_a_script_and_annulled_can_be_made_again() {
        let mut bed = Testbed::new(&[Role::Shelter, Role::Handheld]);
        let (phone, desk) = (bed.devices[1].me.device, &mut bed.devices[0]);
        let authority = Authority::found("valley", Timestamp(0), [255; 32]);
        for _ in 0..10 {
            (0..200).for_each(|_| assert_eq!(desk.declare(phone, true), Ok(Reply::Done)));
            assert!(desk.membership.is_revoked(phone));
            desk.annul(&Annulment::sign(&authority, &desk.rulings())).unwrap();
            assert!(!desk.membership.is_revoked(phone));
        }
    }

    const NORTH: usize = 0;
    const SOUTH: usize = 1;
    const PHONE: usize = 2;

    fn revoke(bed: &mut Testbed, times: usize) {
        let phone = bed.devices[PHONE].me.device;
        (0..times).for_each(|_| assert_eq!(bed.devices[NORTH].declare(phone, true), Ok(Reply::Done)));
    }

    fn reinstate(bed: &mut Testbed) {
        let (authority, south) = (Authority::found("valley", Timestamp(0), [255; 32]), &mut bed.devices[SOUTH]);
        south.annul(&Annulment::sign(&authority, &south.rulings())).unwrap();
    }

    /// Whether the phone is revoked once the shelters have met. They must agree, also after a restart.
    fn is_revoked_after_meeting(bed: &mut Testbed) -> bool {
        // A device that has just started is not yet a hub.
        bed.wait(Millis::seconds(30));
        bed.meet(NORTH, SOUTH);
        let phone = bed.devices[PHONE].me.device;
        let is_revoked = bed.devices[NORTH].membership.is_revoked(phone);
        assert_eq!(bed.devices[SOUTH].membership.is_revoked(phone), is_revoked);
        for shelter in [NORTH, SOUTH] {
            bed.restart(shelter, false);
            assert_eq!(bed.devices[shelter].membership.is_revoked(phone), is_revoked);
        }
        is_revoked
    }

    #[test]
    fn a_revocation_outlasts_an_annulment_that_had_not_heard_of_it_however_often_it_was_made_before() {
        let mut bed = Testbed::new(&[Role::Shelter, Role::Shelter, Role::Handheld]);
        // That is enough to use up every round.
        for _ in 0..25 {
            revoke(&mut bed, 40);
            assert!(is_revoked_after_meeting(&mut bed));
            reinstate(&mut bed);
            revoke(&mut bed, 1);
            assert!(is_revoked_after_meeting(&mut bed), "the last revocation did nothing");
            reinstate(&mut bed);
            assert!(!is_revoked_after_meeting(&mut bed));
        }
    }

    #[test]
    fn a_restored_shelter_keeps_the_later_of_its_own_repeat_and_a_forgotten_one() {
        for revokes_again in [false, true] {
            let mut bed = Testbed::new(&[Role::Shelter, Role::Shelter, Role::Handheld]);
            revoke(&mut bed, 40);
            let mut backup = MemoryDisk::new(1 << 30);
            for table in Table::ALL {
                bed.devices[NORTH].cx.disk.scan(table, &[], &mut |key, value| {
                    backup.put(table, key, value);
                    true
                });
            }
            bed.wait(Millis::seconds(5));
            revoke(&mut bed, 5);
            assert!(is_revoked_after_meeting(&mut bed));
            reinstate(&mut bed);

            bed.devices[NORTH].cx.disk = Box::new(backup);
            bed.restart(NORTH, false);
            revoke(&mut bed, revokes_again.into());
            assert_eq!(is_revoked_after_meeting(&mut bed), revokes_again);
        }
    }

    /// The volunteer's own announcement has not arrived, as when its link is cut just after the handshake.
    #[test]
    fn a_shelter_passes_on_the_certificate_of_a_volunteer_that_it_has_readmitted() {
        const EAST: usize = 2;
        let mut bed = Testbed::new(&[Role::Shelter; 3]);
        let (north, south) = (bed.devices[NORTH].me.device, bed.devices[SOUTH].me.device);
        let mut authority = Authority::found("valley", Timestamp(0), [255; 32]);
        authority.catch_up(&bed.devices[NORTH].membership.fleet);
        let (delegation, key) = (authority.delegate(north).unwrap(), SecretKey::from([9; 32]));
        let ana = Volunteer { name: "Ana".into(), signing_key: key.signing_key(), link_key: key.link_key() };
        let certificate = delegation.enrol(ana, delegation.number(7), &bed.devices[NORTH].enrolment.secret);

        bed.ask(SOUTH, Request::Revoke(north));
        bed.devices[SOUTH].readmit(&certificate).unwrap();
        bed.meet(SOUTH, EAST);
        for shelter in [SOUTH, EAST] {
            bed.restart(shelter, false);
            let dependants = bed.devices[shelter].devices().into_iter().filter(|it| it.depends_on(south));
            assert_eq!(dependants.map(|it| it.name).collect::<Vec<_>>(), ["Ana"]);
        }
    }
}
