//! A holder's signed word on who has a text. It travels with the text, since receipts stay in their district.
//!
//! It lets a relay drop its own copy, and no mark rests on it. So a false one does no more harm than withholding the text.

use floodline_disk::Table;
use floodline_fleet::{SecretKey, Signature};
use floodline_record::{DeviceId, UpdateId};
use serde::{Deserialize, Serialize};

use super::BodyReader;
use crate::custody::Holders;
use crate::custody::holdings::Lane;
use crate::link::fault::Fault;
use crate::link::message::Load;
use crate::membership::Membership;
use crate::storage::rows::{Rows, decode, encode};
use crate::version::Position;

const CUSTODY: &str = "custody";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CustodyProof {
    by: DeviceId,
    pub(super) holders: Vec<DeviceId>,
    signature: Signature,
}

impl CustodyProof {
    pub(super) fn is_genuine(&self, membership: &Membership, id: UpdateId) -> bool {
        membership.verify(self.by, CUSTODY, &encode(&(id, &self.holders)), &self.signature).is_ok()
    }

    /// A ruling may have come since it was signed.
    pub(super) fn still_holds(&self, membership: &Membership) -> bool {
        !membership.is_revoked(self.by) && Holders::new(membership, self.holders.iter().copied()).is_custodied()
    }
}

/// An answer as it crosses a link: its row, any proof of custody, and the length of that. A transfer that another peer
/// finishes can then spoil only that proof.
pub(super) fn append(mut row: Vec<u8>, custody_proof: Option<&CustodyProof>) -> Vec<u8> {
    let tail = custody_proof.map(encode).unwrap_or_default();
    row.extend(&tail);
    row.push(tail.len().try_into().expect("a proof of custody names few holders, or came in this form"));
    row
}

pub(crate) fn split(bytes: &[u8]) -> Result<(&[u8], Option<CustodyProof>), Fault> {
    let (&length, rest) = bytes.split_last().ok_or(Fault::Garbled)?;
    let (row, tail) = rest.split_at(rest.len().checked_sub(length.into()).ok_or(Fault::Garbled)?);
    Ok((row, decode(tail)))
}

/// Packs a device's answers, and vouches for those in its hold.
pub(crate) struct Sender<'a> {
    pub held: BodyReader<'a>,
    pub me: DeviceId,
    pub secret: &'a SecretKey,
    /// Those whose receipts this device has.
    pub holders_at: &'a dyn Fn(Lane, Position) -> Holders<'a>,
}

impl Sender<'_> {
    /// The holders of a text in the hold, if they are enough.
    fn custodians(&self, id: UpdateId) -> Option<Vec<DeviceId>> {
        let (lane, position) = self.held.disk.load(Table::BodyIndex, &id.to_key())?;
        // Another shelter's remains may leave it out.
        let holders = (self.holders_at)(if lane == Lane::Remains { Lane::Edits } else { lane }, position);
        holders.is_custodied().then(|| holders.witnesses().into_iter().collect())
    }

    pub fn can_prove_custody(&self, id: UpdateId) -> bool {
        self.held.has_custody_proof(id) || self.custodians(id).is_some()
    }

    pub fn pack(&self, load: Load) -> Option<Vec<u8>> {
        let BodyReader { disk, answers, .. } = self.held;
        let Load::Body(id) = load else { return Some(append(answers.row(disk, load)?, None)) };
        let own = self.custodians(id).map(|holders| {
            let signature = self.secret.sign(CUSTODY, &encode(&(id, &holders)));
            CustodyProof { by: self.me, holders, signature }
        });
        let row = self.held.pack(id).or_else(|| answers.row(disk, load))?;
        Some(append(row, own.as_ref().or(answers.custody_proof(load))))
    }
}

impl BodyReader<'_> {
    pub fn has_custody_proof(self, id: UpdateId) -> bool {
        self.answers.custody_proof(Load::Body(id)).is_some_and(|it| it.still_holds(self.membership))
    }

    /// Whether this is a text that is here only as an answer, with no word of its custody. It is worth taking again with that.
    pub fn lacks_custody_proof(self, load: Load) -> bool {
        matches!(load, Load::Body(id) if self.answers.has(load) && !self.has_custody_proof(id) && !self.body_store.has_body(self.disk, id))
    }
}

macro_rules! sender {
    ($replica:expr) => {
        $crate::bodies::custody_proof::Sender {
            held: $replica.bodies(),
            me: $replica.me.device,
            secret: &$replica.enrolment.secret,
            holders_at: &|lane, position| $replica.holders_at(lane, position).0,
        }
    };
}
pub(crate) use sender;

#[cfg(test)]
mod golden {
    use super::*;

    #[test]
    fn a_signed_proof_still_verifies() {
        let bed = crate::tests::golden::fleet();
        let (signer, id) = (&bed.devices[0], crate::tests::golden::write_id(&bed));
        let (by, holders) = (signer.me.device, vec![signer.me.device]);
        let signature = signer.enrolment.secret.sign(CUSTODY, &encode(&(id, &holders)));
        let answer = || vec![append(b"row".into(), Some(&CustodyProof { by, holders, signature }))];
        for answer in floodline_golden::recorded("signed-custody-proof", answer).concat() {
            let (row, proof) = split(&answer).unwrap();
            assert!(row == b"row" && proof.unwrap().is_genuine(&signer.membership, id));
        }
    }
}
