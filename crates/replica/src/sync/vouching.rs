//! Turning a segment into a core. It takes no message of its own.
//!
//! A segment that leaves its camp carries its sender's word, so any device of another camp that holds it can make the core by
//! adding its own. Where the sender cannot, as with a hub's own segments, the receiver does.

use std::sync::Arc;

use floodline_fleet::{DistrictId, Enrolment};
use floodline_record::DeviceId;

use crate::link::fault::Fault;
use crate::log::{Form, Segment, endorser_of, may_vouch};
use crate::membership::Membership;

/// This device, as a voucher.
#[derive(Clone, Copy)]
pub(crate) struct Voucher<'a> {
    pub enrolment: &'a Enrolment,
    pub membership: &'a Membership,
}

/// Borrows only the fields that it needs.
macro_rules! voucher {
    ($replica:expr) => {
        $crate::sync::vouching::Voucher { enrolment: &$replica.enrolment, membership: &$replica.membership }
    };
}
pub(super) use voucher;

impl Voucher<'_> {
    fn device(self) -> DeviceId {
        self.enrolment.certificate.claims.device
    }

    /// The device whose word a stored segment carries, if that word is of use for a segment that `home` keeps.
    fn endorser(self, home: Option<DistrictId>, stored: &[u8]) -> Option<DeviceId> {
        endorser_of(stored, home).filter(|&device| !self.membership.is_revoked(device))
    }

    /// A stored segment with a word on it: the one that it has, or else this device's.
    pub fn endorse(self, peer: DeviceId, home: Option<DistrictId>, stored: Vec<u8>) -> Vec<u8> {
        let is_due = home.is_some() && self.endorser(home, &stored).is_none();
        if is_due { self.add_word(peer, home, stored, Form::Endorsed) } else { stored }
    }

    /// The core of a stored segment, if this device can make it alone.
    pub fn make_core(self, home: Option<DistrictId>, stored: &[u8]) -> Option<Vec<u8>> {
        self.endorser(home, stored).filter(|&first| may_vouch(self.membership, [first, self.device()]))?;
        Segment::reopen_whole(stored, &self.membership.checks)?.countersign(stored, self.enrolment, self.membership)
    }

    /// The bytes to send for a stored segment of which the `peer` should keep only the core. If no two devices here may vouch
    /// together, the segment goes on whole, and a later pair makes the core.
    pub fn send(self, peer: DeviceId, home: Option<DistrictId>, stored: Vec<u8>) -> Vec<u8> {
        self.make_core(home, &stored).unwrap_or_else(|| self.add_word(peer, home, stored, Form::Vouched))
    }

    fn add_word(
        self,
        peer: DeviceId,
        home: Option<DistrictId>,
        stored: Vec<u8>,
        form: fn(floodline_log::Voucher) -> Form,
    ) -> Vec<u8> {
        let may_vouch = may_vouch(self.membership, [self.device(), peer]);
        let segment = may_vouch.then(|| Segment::reopen_whole(&stored, &self.membership.checks)).flatten();
        segment.and_then(|segment| segment.vouch(&stored, self.enrolment, home, form)).unwrap_or(stored)
    }

    /// What to keep of a verified segment that a peer has sent: its core if the peer has asked for that, or else itself.
    pub fn take(self, segment: Arc<Segment>, bytes: &mut Vec<u8>) -> Result<Arc<Segment>, Fault> {
        if !segment.is_vouched(bytes) {
            return Ok(segment);
        }
        *bytes = segment.countersign(bytes, self.enrolment, self.membership).ok_or(Fault::Forged)?;
        segment.verify_own_core(bytes, self.membership)
    }
}
