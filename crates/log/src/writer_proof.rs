//! Proof that an update is its writer's, for a device that knows the update only from a core.
//!
//! A core has neither its writers' signatures nor its bodies' digests, so a body that is fetched brings this.

use std::sync::Arc;

use floodline_context::Checks;
use floodline_context::rows::{Rows, encode};
use floodline_context::version::Position;
use floodline_disk::{Disk, Table};
use floodline_fleet::{Certificate, PublicKey, SecretKey};
use floodline_membership::Membership;
use floodline_record::{
    Action, Body, Change, Digest, Record, RecordId, Slot, Target, Timestamp, Update, UpdateId, pack_adaptive, unpack,
};
use serde::{Deserialize, Serialize};

use super::entry::PreviousHash;
use super::segment::Runs;
use super::signed_past::WriterSignature;
use super::{Chain, Checkpoints, Log, Proof, Sealed, Segment, Write};

const RESTATEMENT: &str = "restatement";

#[derive(Debug, Serialize, Deserialize)]
pub struct WriterProof {
    /// The update, and those after it in its writer's run, up to the one that is signed.
    #[serde(with = "serde_bytes")]
    pub packed: Vec<u8>,
    pub run: Proof,
    /// Left out if every device has had it from the start.
    certificate: Option<Certificate>,
}

/// A [`WriterProof`] without its updates, for a peer that has their segment or its core.
#[derive(Serialize, Deserialize)]
pub struct ShortProof {
    /// The update's index in the segment.
    index: u32,
    /// The digests of the later updates, which a core lacks. The update's own follows from its body.
    later: Vec<Option<Digest>>,
    run: Proof,
    certificate: Option<Certificate>,
}

impl ShortProof {
    /// The update's id and its proof, which has yet to be verified.
    pub fn restore(self, checks: &Checks, segment: &Segment, body: &Body) -> Option<(UpdateId, WriterProof)> {
        let from_there = segment.updates.get(self.index as usize..)?;
        let id = from_there.first()?.id;
        let digests = [Some(body.digest(id))].into_iter().chain(self.later);
        let run = from_there.iter().filter(|update| update.id.writer == id.writer).zip(digests);
        // A digest goes only where the summary announces a body, so that every update can be packed.
        let with = |(update, digest): (&Arc<Update>, _)| Update {
            body: update.body.and(digest).or(update.body),
            ..Update::clone(update)
        };
        let updates = Vec::from_iter(run.map(with));
        let packed = packed(checks, &Vec::from_iter(&updates));
        Some((id, WriterProof { packed, run: self.run, certificate: self.certificate }))
    }
}

fn head_of<'a>(run: &Proof, first: &Update, rest: impl IntoIterator<Item = &'a Update>) -> Chain {
    rest.into_iter().fold(run.before.written(first), |head, it| head.as_previous().written(it))
}

/// Every holder of a segment makes the same proofs from it, so replicas in one process code each once between them.
fn packed(checks: &Checks, updates: &[&Update]) -> Vec<u8> {
    let pack = || pack_adaptive(updates.iter().copied());
    if !checks.is_shared() {
        return pack();
    }
    let input = [&b"packed run"[..], &encode(updates)];
    let Ok(packed) = checks.once(&input, || Ok::<_, std::convert::Infallible>(pack()));
    Vec::clone(&packed)
}

fn unpacked(checks: &Checks, packed: &[u8]) -> Option<Arc<Vec<Update>>> {
    checks.once(&[b"run", packed], || unpack(packed)).ok()
}

impl WriterProof {
    fn new(membership: &Membership, updates: &[&Update], run: Proof) -> Self {
        let device = updates[0].id.writer.device;
        let certificate = membership.certificate(device).filter(|_| !membership.is_founder(device)).cloned();
        let run = Proof { signature: run.signature.without_names(), ..run };
        Self { packed: packed(&membership.checks, updates), run, certificate }
    }

    pub fn of_write(membership: &Membership, write: &Write) -> Self {
        Self::new(membership, &[&write.update], write.proof.clone())
    }

    /// A writer keeps no signature once its write is settled. So it signs a restatement: the digest of the body, and those
    /// of the update's values that are still in its copy of the record. No log would take that for a write.
    pub fn restating(
        membership: &Membership,
        secret: &SecretKey,
        (record_id, record): (RecordId, &Record),
        (id, body): (UpdateId, &Body),
    ) -> Option<Self> {
        let changes = record.fields.iter().filter_map(|(name, field)| {
            let action = match &field.values.iter().find(|value| value.by == id)?.slot {
                Slot::Short(value) => Action::Set(value.clone()),
                Slot::Long { name, .. } => Action::SetLong(name.clone()),
                _ => return None,
            };
            Some(Change { field: (**name).into(), action, absorbed: 0 })
        });
        let (target, body) = (Target::Edit(record_id), Some(body.digest(id)));
        let update = Update { id, at: Timestamp(0), target, changes: changes.collect(), replaces: Vec::new(), body };
        let before = PreviousHash::default();
        let bare = secret.sign(RESTATEMENT, &encode(&(id, before.written(&update))));
        let signature = WriterSignature { bare, past: None };
        update.is_well_formed().then(|| Self::new(membership, &[&update], Proof { before, signature }))
    }

    /// Nothing if its update is not in that segment.
    pub fn shorten(self, checks: &Checks, segment: &Segment) -> Option<ShortProof> {
        let updates = unpacked(checks, &self.packed)?;
        let (first, later) = updates.split_first()?;
        let index = segment.updates.iter().position(|update| update.id == first.id)? as u32;
        let later = later.iter().map(|update| update.body).collect();
        Some(ShortProof { index, later, run: self.run, certificate: self.certificate })
    }

    /// The update that it claims to prove. That is enough for dropping a spare copy of its text.
    pub fn claimed(&self) -> Option<Update> {
        unpack(&self.packed).ok()?.into_iter().next()
    }

    /// The update, if its writer signed it.
    pub fn verify(&self, membership: &Membership) -> Option<Update> {
        let updates = unpacked(&membership.checks, &self.packed)?;
        let ((first, rest), last) = (updates.split_first()?, updates.last()?.id);
        let is_signed_with = |key: PublicKey| {
            let check = || {
                let head = head_of(&self.run, first, rest);
                let is_restated = || key.verifies(RESTATEMENT, &encode(&(last, head)), &self.run.signature.bare);
                (self.run.is_on_writes(key, last, head) || is_restated()).then_some(()).ok_or(())
            };
            // Every carrier of a pushed body checks the same proof.
            membership.checks.once(&[b"proof", &key.0, &self.packed, &encode(&self.run)], check).is_ok()
        };
        let certified = self.certificate.as_ref().filter(|it| it.is_issued_by(&membership.fleet.root));
        let is_signed = match certified.filter(|_| membership.get(last.writer.device).is_none()) {
            Some(Certificate { claims, .. }) => {
                claims.device == last.writer.device && is_signed_with(claims.signing_key)
            }
            None => membership.all_numbered(last.writer.device).any(|claims| is_signed_with(claims.signing_key)),
        };
        (is_signed && first.id.writer == last.writer).then(|| first.clone())
    }
}

impl Log {
    /// The segment or the core that has that position.
    pub fn summaries_at(&self, disk: &dyn Disk, position: Position) -> Option<Arc<Segment>> {
        self.contents(disk, self.holder_of(position)?.0)
    }

    /// Where a proof of the update at that position ends, unless this log's segment has the same signature.
    pub fn checkpoint_of(
        &self,
        disk: &dyn Disk,
        proof: &WriterProof,
        position: Position,
    ) -> Option<(UpdateId, WriterSignature)> {
        let offset = self.overlapping(position.into()).next().map(|(offset, _)| offset);
        let sealed = offset.and_then(|offset| disk.load::<Sealed>(Table::Segments, &offset.to_be_bytes()));
        if sealed.is_some_and(|sealed| sealed.runs.iter().any(|run| run.signature.bare == proof.run.signature.bare)) {
            return None;
        }
        Some((unpacked(&self.checks, &proof.packed)?.last()?.id, proof.run.signature.without_names()))
    }

    /// The proof of the update at a position of a camp's stream, if the log retains it. It ends at the first of the
    /// `checkpoints` if that is genuine, and otherwise with the run.
    pub fn writer_proof(
        &self,
        disk: &dyn Disk,
        membership: &Membership,
        position: Position,
        checkpoints: &Checkpoints,
    ) -> Option<WriterProof> {
        let (offset, _) = self.overlapping(position.into()).next()?;
        let segment = self.contents(disk, offset)?;
        let runs = match self.items[&offset].sealed {
            true => disk.load::<Sealed>(Table::Segments, &offset.to_be_bytes())?.runs,
            false => vec![self.entry(disk, position)?.write.proof],
        };
        let mut numbers = Runs::default();
        let numbered: Vec<_> = segment.entries().map(|(n, update)| (numbers.of(update.id), n, update)).collect();
        let &(number, _, update) = numbered.iter().find(|&&(_, n, _)| n == position.n)?;
        let (mut run, mut from_there) = (runs.get(number)?.clone(), Vec::new());
        for &(_, n, update) in numbered.iter().filter(|&&(run, ..)| run == number) {
            if n < position.n {
                run.before = run.before.written(update).as_previous();
            } else {
                from_there.push(update);
            }
        }
        if let Some((last, signature)) = checkpoints.after(update.id)
            && let Some(end) = from_there.iter().position(|it| it.id == last)
            && let (shorter, head) =
                (Proof { signature, ..run }, head_of(&run, update, from_there[1..=end].iter().copied()))
            && shorter.verify_writes(membership, last, head).is_ok()
        {
            run = shorter;
            from_there.truncate(end + 1);
        }
        Some(WriterProof::new(membership, &from_there, run))
    }
}
