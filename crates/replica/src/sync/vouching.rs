//! Turning a segment into a core as it crosses a border. It takes no message of its own: the sender adds its word to the
//! whole segment, and the receiver adds its own and keeps only the core.

use std::sync::Arc;

use floodline_fleet::{DistrictId, Enrolment};
use floodline_record::DeviceId;

use crate::link::fault::Fault;
use crate::log::{Segment, may_vouch};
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
    /// The bytes to send for a stored segment of which the `peer` should keep only the core. If the two may not vouch
    /// together, the segment goes on whole, and a later pair makes the core.
    pub fn send(self, peer: DeviceId, home: Option<DistrictId>, stored: Vec<u8>) -> Vec<u8> {
        let may_vouch = may_vouch(self.membership, [self.enrolment.certificate.claims.device, peer]);
        let segment = may_vouch.then(|| Segment::reopen_whole(&stored, &self.membership.checks)).flatten();
        segment.and_then(|segment| segment.vouch(&stored, self.enrolment, home)).unwrap_or(stored)
    }

    /// What to keep of a verified segment that a peer has sent: its core if the peer has vouched for it, or else itself.
    pub fn take(self, segment: Arc<Segment>, bytes: &mut Vec<u8>) -> Result<Arc<Segment>, Fault> {
        let Some(core) = segment.countersign(bytes, self.enrolment) else { return Ok(segment) };
        *bytes = core;
        segment.verify_own_core(bytes, self.membership)
    }
}
