//! An *annex* is what a core lacks of its segment: the hub's signature, the writers' signatures and the bodies' digests.
//!
//! It exists only on a link. The receiver joins it to its core, and verifies the result as it would any whole segment.

use floodline_context::Checks;
use floodline_context::rows::{Rows, decode, encode};
use floodline_context::version::{Position, Span};
use floodline_disk::{Disk, Table};
use floodline_fleet::{DistrictId, Signature};
use floodline_record::{Digest, Update, pack_adaptive};
use serde::{Deserialize, Serialize};

use crate::{Form, Log, Offset, Proof, Sealed, Segment};

#[derive(Serialize, Deserialize)]
struct Annex {
    signature: Signature,
    runs: Vec<Proof>,
    digests: Vec<Digest>,
}

/// The annex of a stored segment. Nothing unless that is whole.
pub fn annex_of(stored: &[u8], checks: &Checks) -> Option<Vec<u8>> {
    let (Sealed { proof, runs, .. }, segment) = (decode(stored)?, Segment::reopen_whole(stored, checks)?);
    let digests = segment.updates.iter().filter_map(|update| update.body).collect();
    Some(encode(&Annex { signature: proof.signature, runs, digests }))
}

impl Log {
    /// The cores whose segments are kept by that district, in the order of their ends.
    pub fn cores_of(&self, district: DistrictId) -> impl Iterator<Item = (Offset, Span)> + '_ {
        let offsets = self.core_homes.get(&district).into_iter().flatten().filter_map(|end| self.cores.get(end));
        offsets.map(|offset| (*offset, self.items[offset].span))
    }

    /// Whether the core that ends there is one of those.
    pub fn is_core_of(&self, district: DistrictId, end: Position) -> bool {
        self.core_homes.get(&district).is_some_and(|ends| ends.contains(&end))
    }

    /// The bytes of the segment that the log's core of this span makes with a peer's `annex`. They are not verified.
    pub fn join_annex(&self, disk: &dyn Disk, span: Span, annex: &[u8]) -> Option<Vec<u8>> {
        let offset = self.core_ending_at(span.end()).filter(|offset| self.items[offset].span == span)?;
        let (Annex { signature, runs, digests }, core) = (decode(annex)?, self.contents(disk, offset)?);
        let sealed: Sealed = disk.load(Table::Segments, &offset.to_be_bytes())?;
        let Form::Core(vouchers) = &sealed.form else { return None };

        let pack = || {
            let mut updates = Vec::from_iter(core.updates.iter().map(|update| Update::clone(update)));
            let slots = Vec::from_iter(updates.iter_mut().filter_map(|update| update.body.as_mut()));
            if slots.len() != digests.len() {
                return Err(());
            }
            slots.into_iter().zip(&digests).for_each(|(slot, &digest)| *slot = digest);
            Ok(pack_adaptive(&updates))
        };
        let packed = self.checks.once(&[b"with digests", &sealed.packed, &encode(&digests)], pack).ok()?.to_vec();
        let form = Form::Endorsed(vouchers.first(sealed.proof.signature));
        Some(encode(&Sealed { proof: Proof { before: sealed.proof.before, signature }, runs, packed, form, ..sealed }))
    }
}

#[cfg(test)]
mod golden {
    use super::*;

    #[test]
    fn an_annex_keeps_its_layout() {
        floodline_golden::assert_layout::<Annex>("annex");
    }
}
