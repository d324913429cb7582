//! Reading an edition: the summaries of many of one district's segments, which an earlier release packed together.
//!
//! Cores have replaced editions, but stored segments depend on the stored ones, so those are still verified and passed on.
//! An edition is sealed like a segment, in a stream of its own. Its publisher and a witness signed it in place of its writers.

use floodline_context::fault::Fault;
use floodline_context::rows::encode;
use floodline_context::version::{Position, Span};
use floodline_fleet::{DistrictId, Signature};
use floodline_membership::Membership;
use floodline_record::{DeviceId, MAX_PACKED, Update};
use serde::{Deserialize, Serialize};

use super::{Chain, Sealed, Segment};

const WITNESS: &str = "edition witness";
const MAX_CUT_SPANS: usize = 2048;

/// What an edition has beyond the fields of a segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Imprint {
    pub district: DistrictId,
    /// The spans of camp streams whose updates the edition has, in the order in which it has them.
    pub cut: Vec<Span>,
    pub witness: DeviceId,
    pub countersignature: Signature,
}

impl Imprint {
    /// Nothing, unless a map certifies the owner of the edition's stream as a publisher of its district.
    pub fn publisher(&self, edition: Span, membership: &Membership) -> Option<DeviceId> {
        membership.maps().find_map(|map| map.district(self.district)?.publisher_numbered(edition.stream.0.device))
    }

    pub(super) fn verify(&self, sealed: &Sealed, membership: &Membership) -> Result<(), Fault> {
        let Sealed { span, ref needs, proof, ref runs, ref packed, .. } = *sealed;
        let count = span.length().filter(|&count| count <= MAX_PACKED);
        let covered = self.cut.iter().map(|span| span.length()).sum::<Option<usize>>();
        if count.is_none() || covered != count || self.cut.len() > MAX_CUT_SPANS || !runs.is_empty() {
            return Err(Fault::Garbled);
        }
        let draft = encode(&(span, needs, proof.before, self.district, &self.cut));
        let hash = *blake3::Hasher::new().update(&draft).update(packed).finalize().as_bytes();
        // The map that certifies it may still be on its way.
        let publisher = self.publisher(span, membership).ok_or(Fault::UnknownSigner)?;
        proof.verify_positions_by(publisher, membership, span.end(), Chain::of(&(hash, self.witness)))?;
        membership.verify(self.witness, WITNESS, &hash, &self.countersignature)?;
        // A shelter can enrol devices of its own, so only one that the fleet's key certified counts as a second device.
        let is_certified = membership.certificate(self.witness).is_some_and(|it| it.sponsor().is_none());
        if is_certified && self.witness != publisher { Ok(()) } else { Err(Fault::Forged) }
    }

    pub(super) fn open(&self, sealed: &Sealed, updates: Vec<Update>) -> Option<Segment> {
        (sealed.span.length() == Some(updates.len()))
            .then(|| Segment { cut: self.cut.clone(), ..Segment::new(sealed.span, sealed.needs.clone(), &[], updates) })
    }
}

impl Segment {
    /// The position that each update has in its camp's stream.
    pub fn camp_positions(&self) -> impl Iterator<Item = Position> {
        let spans = if self.cut.is_empty() { std::slice::from_ref(&self.span) } else { &self.cut };
        spans.iter().flat_map(|span| (span.first..=span.last).map(|n| Position { stream: span.stream, n }))
    }
}
