//! An update as its writer signed it, and as a hub placed it.
//!
//! Both sign the head of a hash chain, so the last signature of any run vouches for the whole run,
//! and the others can be left out when it is sealed.

use floodline_fleet::{PublicKey, SecretKey, Signature};
use floodline_record::{Body, DeviceId, MAX_WRITE_BYTES, Update, UpdateId};
use serde::{Deserialize, Serialize};

use crate::client::Seen;
use crate::link::fault::Fault;
use crate::membership::Membership;
use crate::storage::rows::encode;
use crate::version::{Position, VersionVector};

const WRITE: &str = "write";
const PLACE: &str = "place";

/// The head of a chain, which is what is signed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Chain([u8; 16]);

/// What a writer's next update is chained to. A segment has one for each writer in it, so it is no longer than a body's
/// digest. A writer that could make two of them collide would gain nothing, since its hub signs every head whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PreviousHash([u8; 12]);

impl Chain {
    pub(super) fn of(contents: &impl Serialize) -> Self {
        let hash = blake3::hash(&encode(contents));
        Self(std::array::from_fn(|at| hash.as_bytes()[at]))
    }

    pub fn as_previous(self) -> PreviousHash {
        PreviousHash(std::array::from_fn(|at| self.0[at]))
    }

    /// A stream's chain, one entry further.
    pub fn placed(self, needs: &VersionVector, writers_chain: Chain) -> Self {
        Self::of(&(self, needs, writers_chain))
    }
}

impl PreviousHash {
    pub fn is_start(self) -> bool {
        self == Self::default()
    }

    /// A writer's chain, one update further.
    pub fn written(self, update: &Update) -> Chain {
        Chain::of(&(self, update))
    }
}

/// A signature on a run of a writer's chain or a stream's, with the hash that the run starts from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Proof<Start = PreviousHash> {
    pub before: Start,
    pub signature: Signature,
}

impl Proof {
    pub fn of_writes(secret: &SecretKey, before: PreviousHash, last: UpdateId, head: Chain) -> Self {
        Self { before, signature: secret.sign(WRITE, &encode(&(last, head))) }
    }

    /// As `verify_writes`, for a writer that is not on the membership.
    pub fn is_on_writes(&self, key: PublicKey, last: UpdateId, head: Chain) -> bool {
        key.verifies(WRITE, &encode(&(last, head)), &self.signature)
    }

    pub fn verify_writes(&self, membership: &Membership, last: UpdateId, head: Chain) -> Result<(), Fault> {
        membership.verify(last.writer.device, WRITE, &encode(&(last, head)), &self.signature)
    }
}

impl Proof<Chain> {
    pub fn of_positions(secret: &SecretKey, before: Chain, last: Position, head: Chain) -> Self {
        Self { before, signature: secret.sign(PLACE, &encode(&(last, head))) }
    }

    pub fn verify_positions(&self, membership: &Membership, last: Position, head: Chain) -> Result<(), Fault> {
        self.verify_positions_by(last.stream.0.device, membership, last, head)
    }

    pub fn verify_positions_by(
        &self,
        signer: DeviceId,
        membership: &Membership,
        last: Position,
        head: Chain,
    ) -> Result<(), Fault> {
        membership.verify(signer, PLACE, &encode(&(last, head)), &self.signature)
    }
}

/// A whole update, signed by its writer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Write {
    pub update: Update,
    pub body: Option<Body>,
    pub proof: Proof,
}

impl Write {
    pub fn sign(secret: &SecretKey, before: PreviousHash, update: Update, body: Option<Body>) -> Self {
        Self { proof: Proof::of_writes(secret, before, update.id, before.written(&update)), update, body }
    }

    /// Whether it is its writer's first, which its number does not tell.
    pub fn is_first(&self) -> bool {
        self.proof.before.is_start()
    }

    pub fn lacks_its_body(&self) -> bool {
        self.body.is_none() && self.update.body.is_some()
    }

    pub fn head(&self) -> Chain {
        self.proof.before.written(&self.update)
    }

    pub fn bytes(&self) -> u64 {
        (self.update.weight() + self.body.as_ref().map_or(0, Body::bytes)) as u64
    }

    pub fn verify(&self, membership: &Membership) -> Result<(), Fault> {
        let fits = self.body.as_ref().is_none_or(|body| body.bytes() + body.0.len() <= 2 * MAX_WRITE_BYTES);
        if !fits {
            return Err(Fault::Garbled);
        }
        self.verify_summary(membership)?;
        if self.update.matches(self.body.as_ref()) { Ok(()) } else { Err(Fault::Forged) }
    }

    pub fn verify_summary(&self, membership: &Membership) -> Result<(), Fault> {
        if !self.update.is_well_formed() {
            return Err(Fault::Garbled);
        }
        self.proof.verify_writes(membership, self.update.id, self.head())
    }
}

/// A write on its way to a hub, with what must be in a log before it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Handed {
    pub write: Write,
    /// Implies everything that the writer had been shown.
    pub needs: VersionVector,
    /// The devices that had all that on disk then.
    pub witnesses: Vec<DeviceId>,
    /// Just what it had been shown since its previous write, which will do in place of `needs`.
    pub seen: Seen,
    /// The device's previous write, which may be of an earlier incarnation.
    pub after: Option<UpdateId>,
}

/// A write at its position in a stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub write: Write,
    pub position: Position,
    /// With the entries before it, implies everything that the hub had. Empty unless news came since the last entry.
    pub needs: VersionVector,
    pub proof: Proof<Chain>,
    /// Just what the write depends on, in case the positions before it are lost. A segment leaves this out.
    pub past: Seen,
}

impl Entry {
    pub fn sign(secret: &SecretKey, before: Chain, position: Position, needs: VersionVector, handed: Handed) -> Self {
        let Handed { write, seen: mut past, after, .. } = handed;
        after.into_iter().for_each(|id| past.updates.add(id));
        let proof = Proof::of_positions(secret, before, position, before.placed(&needs, write.head()));
        Self { write, position, needs, proof, past }
    }

    pub fn head(&self) -> Chain {
        self.proof.before.placed(&self.needs, self.write.head())
    }

    pub fn verify(&self, membership: &Membership) -> Result<(), Fault> {
        self.write.verify(membership)?;
        self.proof.verify_positions(membership, self.position, self.head())
    }
}
