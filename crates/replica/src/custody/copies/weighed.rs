//! What is known of the second copies that have lately been offered to this device.
//!
//! In a full camp a copy goes from neighbour to neighbour, and comes back to the hub after each refusal. Verifying and
//! compressing it costs a hundred times what recognising it does.

use std::collections::BTreeMap;

use crate::link::fault::Fault;
use crate::log::Handed;
use crate::membership::Membership;
use crate::storage::budget::CopySize;
use crate::storage::rows::encode;

/// A camp has fewer copies than this on their way at once. They take about 50 KB.
const MAX_WEIGHED: usize = 512;

#[derive(Default)]
struct Known {
    /// The revision of the membership under which it was verified. Its writer may have been revoked since.
    verified_at: Option<u64>,
    size: Option<CopySize>,
}

/// By a hash of the whole copy, since a neighbour may have altered the one that it refuses.
#[derive(Default)]
pub(crate) struct Weighed(BTreeMap<[u8; 32], Known>);

impl Weighed {
    fn known(&mut self, handed: &Handed) -> &mut Known {
        let hash = *blake3::hash(&encode(handed)).as_bytes();
        if self.0.len() == MAX_WEIGHED && !self.0.contains_key(&hash) {
            self.0.clear();
        }
        self.0.entry(hash).or_default()
    }

    /// The copy may be whole, or have only the summary.
    pub fn verify(&mut self, handed: &Handed, membership: &Membership) -> Result<(), Fault> {
        let (known, write) = (self.known(handed), &handed.write);
        if known.verified_at != Some(membership.revision) {
            if write.lacks_its_body() { write.verify_summary(membership) } else { write.verify(membership) }?;
            known.verified_at = Some(membership.revision);
        }
        Ok(())
    }

    pub(super) fn size(&mut self, handed: &Handed, measure: impl FnOnce() -> CopySize) -> CopySize {
        *self.known(handed).size.get_or_insert_with(measure)
    }
}
