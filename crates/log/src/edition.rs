//! An edition: the summaries of many of one district's segments, packed together for the other districts.
//!
//! It is sealed, stored and sent like a segment, in a stream of its own. It has no writers' signatures. Its publisher and a
//! witness sign it instead, each having built it from the segments on its own disk. Its packed bytes are a function of its
//! cut, so a device that has those segments needs only the header. See journal/editions.md.

use std::sync::Arc;

use floodline_context::fault::Fault;
use floodline_context::rows::{decode, encode};
use floodline_context::trailing::Trailing;
use floodline_context::version::{Position, Span, VersionVector};
use floodline_disk::Disk;
use floodline_fleet::{DistrictId, SecretKey, Signature};
use floodline_membership::Membership;
use floodline_record::{Coder, DeviceId, Digests, MAX_PACKED, MAX_PACKED_WEIGHT, Update, unpack};
use serde::{Deserialize, Serialize};

use super::{Chain, Log, Proof, Sealed, Segment};

const WITNESS: &str = "edition witness";
/// Keeps a header to about 20 KB, so that it is one message.
pub const MAX_CUT_SPANS: usize = 2048;

/// What an edition has beyond the fields of a segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Imprint {
    pub district: DistrictId,
    /// The spans of camp streams whose updates the edition has, in the order in which it has them.
    pub cut: Vec<Span>,
    pub witness: DeviceId,
    pub countersignature: Signature,
}

/// An edition that nobody has signed yet, without its packed updates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Draft {
    pub span: Span,
    /// The editions that come before it, and any segments from before the fleet was divided. It never needs its own cut.
    pub needs: VersionVector,
    /// The hash of the previous edition in its stream.
    pub before: Chain,
    pub district: DistrictId,
    pub cut: Vec<Span>,
}

/// What the witness signs. It is long because a dishonest publisher would gain from any collision.
pub type EditionHash = [u8; 32];

/// A shelter can enrol devices of its own, so only one that the fleet's key certified counts as a second device.
pub fn may_witness(membership: &Membership, witness: DeviceId, publisher: DeviceId) -> bool {
    witness != publisher && membership.certificate(witness).is_some_and(|it| it.sponsor().is_none())
}

fn length(span: Span) -> Option<usize> {
    span.last.checked_sub(span.first).filter(|_| span.first > 0).map(|gap| gap as usize + 1)
}

impl Draft {
    fn is_well_formed(&self) -> bool {
        let count = length(self.span).filter(|&count| count <= MAX_PACKED);
        count.is_some()
            && self.cut.len() <= MAX_CUT_SPANS
            && self.cut.iter().map(|&span| length(span)).sum::<Option<usize>>() == count
    }

    /// Nothing, unless a map certifies the stream's owner as a publisher of the draft's district.
    pub fn publisher(&self, membership: &Membership) -> Option<DeviceId> {
        membership.maps().find_map(|map| map.district(self.district)?.publisher_numbered(self.span.stream.0.device))
    }

    pub fn hash(&self, packed: &[u8]) -> EditionHash {
        *blake3::Hasher::new().update(&encode(self)).update(packed).finalize().as_bytes()
    }

    pub fn countersign(&self, packed: &[u8], secret: &SecretKey) -> Signature {
        secret.sign(WITNESS, &self.hash(packed))
    }

    pub fn is_countersigned(
        &self,
        membership: &Membership,
        packed: &[u8],
        witness: DeviceId,
        signature: &Signature,
    ) -> bool {
        membership.verify(witness, WITNESS, &self.hash(packed), signature).is_ok()
    }

    /// Returns the sealed edition and the hash that the next one goes on from. The publisher signs last, so a witness
    /// cannot complete a draft that was abandoned.
    pub fn seal(self, packed: Vec<u8>, witnessed: (DeviceId, Signature), secret: &SecretKey) -> (Vec<u8>, Chain) {
        let (witness, countersignature) = witnessed;
        let head = Chain::of(&(self.hash(&packed), witness));
        let Self { span, needs, before, district, cut } = self;
        let imprint = Trailing(Some(Imprint { district, cut, witness, countersignature }));
        let proof = Proof::of_positions(secret, before, span.end(), head);
        (encode(&Sealed { span, needs, proof, runs: Vec::new(), packed, imprint }), head)
    }
}

impl Sealed {
    fn draft(&self) -> Option<Draft> {
        let Imprint { district, cut, .. } = self.imprint.0.clone()?;
        let draft = Draft { span: self.span, needs: self.needs.clone(), before: self.proof.before, district, cut };
        (draft.is_well_formed() && self.runs.is_empty()).then_some(draft)
    }

    pub(super) fn verify_signers(&self, membership: &Membership) -> Result<(), Fault> {
        let (draft, imprint) = self.draft().zip(self.imprint.0.as_ref()).ok_or(Fault::Garbled)?;
        let hash = draft.hash(&self.packed);
        // The map that certifies it may still be on its way.
        let publisher = draft.publisher(membership).ok_or(Fault::UnknownSigner)?;
        self.proof.verify_positions_by(publisher, membership, self.span.end(), Chain::of(&(hash, imprint.witness)))?;
        membership.verify(imprint.witness, WITNESS, &hash, &imprint.countersignature)?;
        if may_witness(membership, imprint.witness, publisher) { Ok(()) } else { Err(Fault::Forged) }
    }

    /// The only position where an edition is decoded.
    pub(super) fn open_edition(self) -> Option<Segment> {
        let updates = unpack(&self.packed).ok().filter(|updates| Some(updates.len()) == length(self.span))?;
        Some(Segment { cut: self.imprint.0?.cut, ..Segment::new(self.span, self.needs, &[], updates) })
    }
}

/// The edition without its packed updates, if a peer with that vector has had all its segments.
pub fn header_for(edition: &[u8], theirs: &VersionVector) -> Option<Vec<u8>> {
    let sealed: Sealed = decode(edition)?;
    let has_cut = sealed.imprint.0.as_ref()?.cut.iter().all(|&span| theirs.has(span));
    has_cut.then(|| encode(&Sealed { packed: Vec::new(), ..sealed }))
}

impl Segment {
    /// The position that each update has in its camp's stream.
    pub fn camp_positions(&self) -> impl Iterator<Item = Position> {
        let spans = if self.cut.is_empty() { std::slice::from_ref(&self.span) } else { &self.cut };
        spans.iter().flat_map(|span| (span.first..=span.last).map(|n| Position { stream: span.stream, n }))
    }
}

impl Log {
    /// The packed updates of a draft, if the log retains its segments and they fit in one edition. This is the only position
    /// where an edition is encoded.
    pub fn pack_edition(&self, disk: &dyn Disk, draft: &Draft) -> Option<Vec<u8>> {
        if !draft.is_well_formed() {
            return None;
        }
        let (mut updates, mut weight) = (Vec::<Update>::new(), 0);
        for &span in &draft.cut {
            let is_whole = self.visit(disk, span, |_, update| {
                weight += update.weight();
                updates.extend((weight <= MAX_PACKED_WEIGHT).then(|| update.clone()));
            });
            if !is_whole || weight > MAX_PACKED_WEIGHT {
                return None;
            }
        }
        self.close_segment();
        Some(Coder::default().encode(&updates, Digests::Omitted))
    }

    pub fn admits_header(&self, header: &[u8]) -> Result<bool, Fault> {
        decode(header).map(|Sealed { span, needs, .. }| self.admits(span, &needs)).ok_or(Fault::Garbled)
    }

    /// Makes a whole edition from its header and the segments in this log, if they give the bytes that were signed.
    pub fn rebuild_edition(&self, disk: &dyn Disk, membership: &Membership, header: &[u8]) -> Option<Arc<Vec<u8>>> {
        let sealed: Sealed = decode(header)?;
        let draft = sealed.draft().filter(|draft| draft.cut.iter().all(|&span| self.retains(span)))?;
        let rebuild = || {
            let whole = Sealed { packed: self.pack_edition(disk, &draft).ok_or(Fault::Garbled)?, ..sealed };
            whole.verify_signers(membership).map(|()| encode(&whole))
        };
        self.checks.once(&[b"edition header", header], rebuild).ok()
    }

    /// Whether every log that admits this draft would have the whole past of each of its updates before that update.
    pub fn is_causally_closed(&self, draft: &Draft) -> bool {
        let mut before = draft.needs.clone();
        before.raise(draft.span.stream, draft.span.first.saturating_sub(1));
        // The check below counts on this log's cuts, so the draft must depend on all the editions that they come from.
        if !before.covers(self.cuts.frontier()) {
            return false;
        }
        let last = self.known(draft.span.stream);
        if draft.span.first.checked_sub(1) != Some(last) || (last > 0 && !self.cuts.is_of_editions(draft.span.stream)) {
            return false;
        }
        draft.cut.iter().all(|&span| {
            let has = |(stream, n)| n <= before.get(stream).max(self.cuts.published(stream));
            let is_met = |need: (_, _)| self.cuts.is_of_editions(need.0) || has(need);
            let is_next = !self.cuts.is_of_editions(span.stream)
                && has((span.stream, span.first.saturating_sub(1)))
                && self.retains(span)
                && self.overlapping(span).all(|(offset, _)| self.items[&offset].needs.iter().all(is_met));
            before.raise(span.stream, span.last);
            is_next
        })
    }
}
