//! What a device knows of its own revocation, for which its host locks it.
//!
//! Only a shelter's signed ruling counts, or any stolen phone could lock every device that it meets. The rulings are kept
//! apart from the device's notices, so the replica itself behaves as before, and can still hear that they are annulled.

use std::collections::BTreeSet;
use std::sync::Arc;

use floodline_disk::{Disk, Table};
use floodline_fleet::Certificate;
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use super::Membership;
use super::rulings::Ruled;
use crate::gossip::state::{Content, GossipState, Notice, Topic};
use crate::storage::rows::Rows;

const KEY: &[u8] = b"revoked by";
/// A revocation has three forms, and few devices are revoked by more than a few shelters.
const MOST_SHOWN: usize = 16;

/// Whether this device is revoked. Nothing if it has never known that it was, and false once it has been reinstated.
pub fn knows_itself_revoked(disk: &dyn Disk) -> Option<bool> {
    disk.load(Table::State, KEY).map(|rulings: BTreeSet<Ruled>| !rulings.is_empty())
}

pub(crate) fn own_revocations(disk: &dyn Disk) -> BTreeSet<Ruled> {
    disk.load(Table::State, KEY).unwrap_or_default()
}

fn revokes(ruled: &Ruled, device: DeviceId) -> bool {
    ruled.ruling.against() == Some((device, true))
}

/// The notices that revoke a device. There are none for a volunteer that is only cut off by its shelter's revocation.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Proof {
    /// Those of their authors that the device may not have heard of.
    pub certificates: Vec<Certificate>,
    notices: Vec<Arc<Notice>>,
}

impl Proof {
    pub fn against(device: DeviceId, membership: &Membership, gossip: &GossipState) -> Self {
        let standing = membership.verdicts.standing().iter().filter(|ruled| revokes(ruled, device));
        // A repeat is in the notice of its first form.
        let pins = standing.map(|ruled| (Topic::Ruling(ruled.ruling.first_form()), ruled.by));
        let pins = BTreeSet::from_iter(pins.take(MOST_SHOWN));
        let later = BTreeSet::from_iter(pins.iter().map(|pin| pin.1).filter(|&by| !membership.is_founder(by)));
        Self {
            certificates: later.into_iter().filter_map(|by| membership.certificate(by).cloned()).collect(),
            notices: pins.into_iter().filter_map(|pin| gossip.get(pin).cloned()).collect(),
        }
    }

    pub fn is_within_bounds(&self) -> bool {
        self.certificates.len().max(self.notices.len()) <= MOST_SHOWN
    }

    /// The rulings whose signatures hold.
    pub fn rulings(&self, membership: &Membership) -> Vec<Ruled> {
        let forms = self.notices.iter().filter_map(|notice| match notice.verify(membership) {
            Ok(Content::Ruling(first, stamp)) => {
                Some([first, first.with(stamp)].map(|ruling| Ruled { ruling, by: notice.pin.1 }))
            }
            _ => None,
        });
        forms.flatten().collect()
    }
}

/// Takes in the rulings that a peer has `shown` and those among this device's notices, and drops any that are annulled.
/// A shelter that is known to be revoked locks nobody, but revoking a shelter unlocks nobody either.
pub(crate) fn review(disk: &mut dyn Disk, me: DeviceId, membership: &Membership, shown: &[Ruled]) {
    let (known, verdicts) = (own_revocations(disk), &membership.verdicts);
    let heard = verdicts.standing().iter().chain(shown).filter(|it| revokes(it, me) && !membership.is_revoked(it.by));
    let standing = known.iter().chain(heard).filter(|ruled| !verdicts.annulled().contains(&ruled.name()));
    let standing = BTreeSet::from_iter(standing.copied());
    if standing != known {
        disk.save(Table::State, KEY, &standing);
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::Request;
    use floodline_fleet::Role::{Handheld, Shelter, Truck};

    use super::super::rulings::Ruling;
    use super::*;
    use crate::Millis;
    use crate::testbed::Testbed;

    #[test]
    fn a_revoked_phone_is_shown_the_ruling_by_a_passing_truck() {
        let mut bed = Testbed::new(&[Handheld, Truck, Shelter]);
        let phone = bed.devices[0].me.device;
        bed.ask(2, Request::Revoke(phone));
        bed.meet(1, 2);
        let shelter = bed.devices.pop().unwrap();
        bed.gather();
        bed.wait(Millis::seconds(30));
        assert_eq!([0, 1].map(|device| knows_itself_revoked(bed.devices[device].disk())), [Some(true), None]);
        assert_eq!(bed.devices[0].rulings(), shelter.rulings());
    }

    #[test]
    fn a_ruling_that_no_shelter_has_signed_locks_nobody() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let (shelter, thief) = (bed.devices[0].me.device, &mut bed.devices[1]);
        let topic = Topic::Ruling(Ruling::Revoked(shelter));
        thief.publish(topic, &());
        let notices = vec![thief.gossip.get((topic, thief.me.device)).unwrap().clone()];
        assert_eq!(Proof { certificates: Vec::new(), notices }.rulings(&bed.devices[0].membership), []);
    }
}
