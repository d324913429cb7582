//! A second row for the certificate of each device that was enrolled late.
//!
//! No peer takes a segment until it has the certificates of all its writers, and a device may be destroyed before it has
//! met anybody else. One damaged notice would then strand its writes. A certificate proves itself, so whoever has the spare
//! can announce it again.

use floodline_disk::{Disk, Table};
use floodline_fleet::{Certificate, Role};

use crate::gossip::state::{Content, GossipState, Topic};
use crate::membership::Membership;
use crate::storage::rows::{Rows, encode};

/// In `Table::Retries`, of which a repair keeps every intact row.
const PREFIX: &[u8] = b"certificate ";

/// A handheld has no room to spare for them.
pub(crate) fn keep(disk: &mut dyn Disk, role: Role, membership: &Membership, certificates: &[Certificate]) {
    for certificate in certificates.iter().filter(|_| role != Role::Handheld) {
        let (device, key) = (certificate.claims.device, [PREFIX, &encode(&certificate.claims.device)].concat());
        if membership.certificate(device) == Some(certificate) && disk.get(Table::Retries, &key).is_none() {
            disk.save(Table::Retries, &key, certificate);
        }
    }
}

/// Writes any spare that is missing. Returns the certificates of which only the spare is left.
pub(crate) fn review(
    disk: &mut dyn Disk,
    role: Role,
    membership: &Membership,
    gossip: &GossipState,
) -> Vec<Certificate> {
    for notice in gossip.on(Topic::Enrolled) {
        if let Some(Content::Enrolled(certificates)) = notice.read() {
            keep(disk, role, membership, &certificates);
        }
    }
    let mut forgotten = Vec::new();
    disk.each(Table::Retries, PREFIX, |_, spare: Certificate| {
        forgotten.extend(membership.get(spare.claims.device).is_none().then_some(spare));
    });
    forgotten
}
