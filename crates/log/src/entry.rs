//! An update as its writer signed it, and as a hub placed it.
//!
//! Both sign the head of a hash chain, so the last signature of any run vouches for the whole run,
//! and the others can be left out when it is sealed.

use floodline_context::fault::Fault;
use floodline_context::rows::encode;
use floodline_context::trailing::Trailing;
use floodline_context::version::{Position, VersionVector};
use floodline_fleet::{PublicKey, SecretKey, Signature};
use floodline_membership::Membership;
use floodline_record::{Body, DeviceId, Update, UpdateId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::signed_past::{ShownChain, SignedPast, WriterSignature};
use super::well_formed::{WellFormed, check_body, check_summary};
use crate::seen::Seen;

const WRITE: &str = "write";
const PLACE: &str = "place";

/// The head of a chain, which is what is signed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain([u8; 16]);

/// What a writer's next update is chained to. A segment has one for each writer in it, so it is no longer than a body's
/// digest. A writer that could make two of them collide would gain nothing, since its hub signs every head whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreviousHash([u8; 12]);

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

    /// The same, one segment further. Only a segment's first entry has needs.
    pub fn after(self, needs: &VersionVector, writers_chains: &[Chain]) -> Self {
        let nothing = VersionVector::default();
        let needs = std::iter::once(needs).chain(std::iter::repeat(&nothing));
        needs.zip(writers_chains).fold(self, |chain, (needs, &write)| chain.placed(needs, write))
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
pub struct Proof<Start = PreviousHash, Signed = WriterSignature> {
    pub before: Start,
    pub signature: Signed,
}

pub type StreamProof = Proof<Chain, Signature>;

fn signed_bytes(last: UpdateId, head: Chain, past: Option<&SignedPast>) -> Vec<u8> {
    encode(&(last, head, Trailing(past.map(SignedPast::hashes))))
}

impl Proof {
    pub fn of_writes(
        secret: &SecretKey,
        before: PreviousHash,
        (last, head): (UpdateId, Chain),
        past: Option<SignedPast>,
    ) -> Self {
        let bare = secret.sign(WRITE, &signed_bytes(last, head, past.as_ref()));
        Self { before, signature: WriterSignature { bare, past: past.map(Box::new) } }
    }

    pub fn past(&self) -> Option<&SignedPast> {
        self.signature.past.as_deref()
    }

    /// As `verify_writes`, for a writer that is not on the membership.
    pub fn is_on_writes(&self, key: PublicKey, last: UpdateId, head: Chain) -> bool {
        key.verifies(WRITE, &signed_bytes(last, head, self.past()), &self.signature.bare)
    }

    pub fn verify_writes(&self, membership: &Membership, last: UpdateId, head: Chain) -> Result<(), Fault> {
        membership.verify(last.writer.device, WRITE, &signed_bytes(last, head, self.past()), &self.signature.bare)
    }
}

impl StreamProof {
    pub fn of_positions(secret: &SecretKey, before: Chain, last: Position, head: Chain) -> Self {
        Self { before, signature: secret.sign(PLACE, &encode(&(last, head))) }
    }

    pub(super) fn is_on_positions(&self, key: PublicKey, last: Position, head: Chain) -> bool {
        key.verifies(PLACE, &encode(&(last, head)), &self.signature)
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
pub struct Write {
    pub update: Update,
    pub body: Option<Body>,
    pub proof: Proof,
}

impl Write {
    /// With no past and no checks, as an earlier release or a modified program would sign. Only tests call it.
    pub fn sign(secret: &SecretKey, before: PreviousHash, update: Update, body: Option<Body>) -> Self {
        Self { proof: Proof::of_writes(secret, before, (update.id, before.written(&update)), None), update, body }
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
        self.verify_summary(membership)?;
        check_body(&self.update, self.body.as_ref(), membership)
    }

    pub fn verify_summary(&self, membership: &Membership) -> Result<(), Fault> {
        if self.proof.past().is_some_and(|past| past.of_one_write().is_none()) {
            return Err(Fault::Garbled);
        }
        check_summary(&self.update, membership)?;
        self.proof.verify_writes(membership, self.update.id, self.head())
    }
}

/// A write on its way to a hub, with what must be in a log before it.
#[derive(Clone, Debug, PartialEq)]
pub struct Handed {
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

impl Handed {
    /// Takes `needs`, `seen` and `after` from the writer's signature, if that covers them.
    pub fn with_signed_past(self) -> Self {
        let Some((needs, seen, follows)) = self.write.proof.past().and_then(SignedPast::of_one_write) else {
            return self;
        };
        let previous = UpdateId { seq: self.write.update.id.seq.saturating_sub(1), ..self.write.update.id };
        Self { needs, seen, after: if self.write.is_first() { follows } else { Some(previous) }, ..self }
    }

    /// Signs a write with its past. `before` and `shown` are as the device's previous write, `after`, left them.
    pub fn sign(
        secret: &SecretKey,
        (after, before, shown): (Option<UpdateId>, PreviousHash, &ShownChain),
        write: WellFormed,
        (needs, witnesses, seen): (VersionVector, Vec<DeviceId>, Seen),
    ) -> Self {
        let (update, body) = write.into_parts();
        let shown = if before.is_start() { &ShownChain::following(after) } else { shown };
        let past = SignedPast::new(shown, needs.clone(), seen.clone());
        let proof = Proof::of_writes(secret, before, (update.id, before.written(&update)), Some(past));
        Self { write: Write { update, body, proof }, needs, witnesses, seen, after }
    }
}

/// A past that the signature has is not stored or sent twice.
impl Serialize for Handed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { write, needs, witnesses, seen, after } = self;
        match write.proof.past() {
            Some(_) => {
                (write, VersionVector::default(), witnesses, Seen::default(), None::<UpdateId>).serialize(serializer)
            }
            None => (write, needs, witnesses, seen, after).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Handed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (write, needs, witnesses, seen, after) = Deserialize::deserialize(deserializer)?;
        Ok(Self { write, needs, witnesses, seen, after }.with_signed_past())
    }
}

/// A write at its position in a stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub write: Write,
    pub position: Position,
    /// With the entries before it, implies everything that the hub had. Empty unless news came since the last entry.
    pub needs: VersionVector,
    pub proof: StreamProof,
    /// Just what the write depends on, in case the positions before it are lost. A segment leaves this out.
    /// It is empty if the writer's signature has it.
    pub past: Seen,
}

impl Entry {
    pub fn sign(secret: &SecretKey, before: Chain, position: Position, needs: VersionVector, handed: Handed) -> Self {
        let Handed { write, seen: mut past, after, .. } = handed;
        after.into_iter().for_each(|id| past.updates.add(id));
        let past = if write.proof.past().is_some() { Seen::default() } else { past };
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
