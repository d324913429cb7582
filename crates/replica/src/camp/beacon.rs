//! Beacons. Hubs and vehicles send one. A member sends one only while it is a repeater, so a camp of 200 costs the radio
//! little more than a camp of one.

use floodline_fleet::{CampId, Claims, Fleet, Role};
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::Wire;
use crate::storage::rows::{decode, encode};

const TAG_BYTES: usize = 12;

/// Devices of every version hear the same beacon, so a later version may only append to these fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Beacon {
    /// It is first in the wire versions before the base too, so this release can name their senders.
    pub device: DeviceId,
    pub role: Role,
    pub camp: Option<CampId>,
    /// It has room, and has caught up.
    pub fit: bool,
    /// Others are using it as their hub, or, among vehicles, as the one that they all link to.
    pub attended: bool,
    /// A hub in range that has been revoked. It and its camp may have no other way to hear of that.
    pub shuns: Option<DeviceId>,
    /// A hub whose camp is too small to put a write on three disks.
    pub short_handed: bool,
    /// Its disk takes no writes, so it is no hub. It waits to hand its data to a peer that it cannot dial.
    pub is_read_only: bool,
    /// The other hubs that it has a link to, or is about to have. Their members need not repeat them for it.
    /// A vehicle also lists the vehicles that it has dialled.
    pub linked: Vec<DeviceId>,
    /// How many repeaters it has come through. Whoever dials the sender reaches `device` through them all.
    pub hops: u8,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Unreadable {
    Noise,
    /// It is from this device of the fleet, whose wire version is this one from before the base.
    OtherVersion(DeviceId, u8),
}

fn tag(fleet: &Fleet, plain: &[u8]) -> [u8; TAG_BYTES] {
    let mut tag = [0; TAG_BYTES];
    blake3::Hasher::new_keyed(&fleet.password).update(b"beacon tag").update(plain).finalize_xof().fill(&mut tag);
    tag
}

fn mask(fleet: &Fleet, tag: &[u8], bytes: &[u8]) -> Vec<u8> {
    let mut stream = vec![0; bytes.len()];
    blake3::Hasher::new_keyed(&fleet.password).update(b"beacon mask").update(tag).finalize_xof().fill(&mut stream);
    stream.iter().zip(bytes).map(|(mask, byte)| mask ^ byte).collect()
}

impl Beacon {
    /// A stranger can neither read it nor make one. It is only a hint: the handshake proves who is there.
    pub fn seal(&self, fleet: &Fleet, own: Wire) -> Vec<u8> {
        let plain = if own.is_rehearsal() { encode(&(self, own.0)) } else { encode(self) };
        let tag = tag(fleet, &plain);
        [&[own.0][..], &tag, &mask(fleet, &tag, &plain)].concat()
    }

    pub fn open(fleet: &Fleet, bytes: &[u8]) -> Result<Self, Unreadable> {
        let (&version, rest) = bytes.split_first().ok_or(Unreadable::Noise)?;
        let (given, masked) = rest.split_at_checked(TAG_BYTES).ok_or(Unreadable::Noise)?;
        let plain = mask(fleet, given, masked);
        if tag(fleet, &plain) != given {
            return Err(Unreadable::Noise);
        }
        if Wire(version) < Wire::BASE {
            let (device, _) = postcard::take_from_bytes(&plain).map_err(|_| Unreadable::Noise)?;
            return Err(Unreadable::OtherVersion(device, version));
        }
        // Decoding ignores whatever a later version has appended.
        decode(&plain).ok_or(Unreadable::Noise)
    }

    /// The beacon of a device whose disk takes no writes.
    pub fn of_a_giver(me: &Claims) -> Self {
        Self {
            device: me.device,
            role: me.role,
            camp: me.camp,
            fit: false,
            attended: false,
            shuns: None,
            short_handed: false,
            is_read_only: true,
            linked: Vec::new(),
            hops: 0,
        }
    }

    /// Whether it says of its device what the certificate does.
    pub fn agrees_with(&self, claims: &Claims) -> bool {
        (self.device, self.role, self.camp) == (claims.device, claims.role, claims.camp)
    }

    /// Whether a device may become a member of this hub. A shelter stays with its own camp.
    pub fn admits(&self, role: Role, camp: Option<CampId>) -> bool {
        !self.role.is_vehicle() && (role != Role::Shelter || (camp.is_some() && camp == self.camp))
    }

    /// What makes a keeper take over from its hub.
    pub fn merit(&self) -> (bool, bool) {
        (self.fit, self.role == Role::Shelter)
    }

    /// A device of that camp joins the hub that has the most.
    pub fn suitability(&self, camp: Option<CampId>) -> impl Ord + use<> {
        (self.camp == camp, self.rank(), std::cmp::Reverse(self.hops))
    }

    /// Of two hubs that hear each other, the one with less steps down.
    pub fn rank(&self) -> impl Ord + use<> {
        (self.merit(), self.attended, std::cmp::Reverse(self.device))
    }
}
