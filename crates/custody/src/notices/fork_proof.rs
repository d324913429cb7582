//! Proof, which any device can check, that a hub has signed two histories of one stream.

use floodline_context::fault::Fault;
use floodline_context::rows::Rows;
use floodline_context::version::{Position, Stream, VersionVector};
use floodline_disk::{Disk, Table};
use floodline_log::{Chain, Log, Sealed, Segment, StreamProof};
use floodline_membership::Membership;
use serde::{Deserialize, Serialize};

/// What a hub signed for one segment, with a hash in place of each update.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    pub end: Position,
    needs: VersionVector,
    proof: StreamProof,
    writes: Vec<Chain>,
}

/// Two histories that give the stream's chain different values at one position.
#[derive(Clone, Serialize, Deserialize)]
pub struct ForkProof([History; 2]);

impl History {
    /// For a camp's segment that has been verified.
    pub fn of(sealed: &Sealed, segment: &Segment) -> Self {
        let writes = sealed.writers_heads(segment);
        Self { end: sealed.span.end(), needs: sealed.needs.clone(), proof: sealed.proof, writes }
    }

    /// Of the log's segment that ends at that position, if that is whole.
    pub fn ending_at(disk: &dyn Disk, log: &Log, end: Position) -> Option<Self> {
        let offset = log.camp_segment_ending_at(end)?;
        Some(Self::of(&disk.load(Table::Segments, &offset.to_be_bytes())?, &*log.contents(disk, offset)?))
    }

    /// The same writes, as they would be signed at other positions.
    pub fn head_after(&self, before: Chain, needs: &VersionVector) -> Chain {
        before.after(needs, &self.writes)
    }

    /// Nothing outside the segment and the position before it.
    fn chain_at(&self, n: u32) -> Option<Chain> {
        let count = self.writes.len().checked_sub(self.end.n.checked_sub(n)? as usize)?;
        Some(self.proof.before.after(&self.needs, &self.writes[..count]))
    }

    /// Returns the stream's chain at its end.
    pub fn verify(&self, membership: &Membership) -> Result<Chain, Fault> {
        let head = self.head_after(self.proof.before, &self.needs);
        self.proof.verify_positions(membership, self.end, head).map(|()| head)
    }
}

impl ForkProof {
    /// Nothing if the two agree. It does not check their signatures.
    pub fn of(one: History, other: History) -> Option<Self> {
        Some(Self([one, other])).filter(Self::disagrees)
    }

    pub fn stream(&self) -> Stream {
        self.0[0].end.stream
    }

    fn disagrees(&self) -> bool {
        let Self([one, other]) = self;
        let n = one.end.n.min(other.end.n);
        one.end.stream == other.end.stream && one.chain_at(n).zip(other.chain_at(n)).is_some_and(|(a, b)| a != b)
    }

    pub fn verify(&self, membership: &Membership) -> Result<(), Fault> {
        if !self.disagrees() {
            return Err(Fault::Forged);
        }
        self.0.iter().try_for_each(|history| history.verify(membership).map(drop))
    }
}
