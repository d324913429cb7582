//! Proof that an update is its writer's, for a device that knows the update only from an edition.
//!
//! An edition has neither its writers' signatures nor its bodies' digests, so a body that is fetched brings this.

use floodline_disk::{Disk, Table};
use floodline_fleet::{Certificate, PublicKey};
use floodline_record::{Update, pack_adaptive, unpack};
use serde::{Deserialize, Serialize};

use super::segment::Runs;
use super::{Log, Proof, Sealed};
use crate::membership::Membership;
use crate::storage::rows::{Rows, encode};
use crate::version::Position;

#[derive(Serialize, Deserialize)]
pub(crate) struct WriterProof {
    /// The update, and those after it in its writer's run. A segment keeps only the signature on a run's last update.
    #[serde(with = "serde_bytes")]
    packed: Vec<u8>,
    run: Proof,
    /// Left out if every device has had it from the start.
    certificate: Option<Certificate>,
}

impl WriterProof {
    /// The update, if its writer signed it.
    pub fn verify(&self, membership: &Membership) -> Option<Update> {
        let updates = membership.checks.once(&[b"run", &self.packed], || unpack(&self.packed)).ok()?;
        let ((first, rest), last) = (updates.split_first()?, updates.last()?.id);
        let is_signed_with = |key: PublicKey| {
            let check = || {
                let head = rest.iter().fold(self.run.before.written(first), |head, it| head.as_previous().written(it));
                self.run.is_on_writes(key, last, head).then_some(()).ok_or(())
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
    /// The proof of the update at a position of a camp's stream, if the log retains it.
    pub fn writer_proof(&self, disk: &dyn Disk, membership: &Membership, position: Position) -> Option<WriterProof> {
        let (offset, _) = self.overlapping(position.into()).next()?;
        let segment = self.contents(disk, offset)?;
        let runs = match self.items[&offset].sealed {
            true => disk.load::<Sealed>(Table::Segments, &offset.to_be_bytes())?.runs,
            false => vec![self.entry(disk, position)?.write.proof],
        };
        let mut numbers = Runs::default();
        let numbered: Vec<_> = segment.entries().map(|(n, update)| (numbers.of(update.id), n, update)).collect();
        let &(number, _, update) = numbered.iter().find(|&&(_, n, _)| n == position.n)?;
        let (mut run, mut from_there) = (*runs.get(number)?, Vec::new());
        for &(_, n, update) in numbered.iter().filter(|&&(run, ..)| run == number) {
            if n < position.n {
                run.before = run.before.written(update).as_previous();
            } else {
                from_there.push(update);
            }
        }
        let device = update.id.writer.device;
        let certificate = membership.certificate(device).filter(|_| !membership.is_founder(device)).cloned();
        Some(WriterProof { packed: pack_adaptive(from_there), run, certificate })
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::Shelter;
    use floodline_record::{Action, Json, UpdateId};
    use serde_json::json;

    use super::*;
    use crate::testbed::Testbed;

    #[test]
    fn each_update_of_a_run_is_proved_and_no_changed_one_is() {
        let mut bed = Testbed::new(&[Shelter, Shelter]);
        let ids = ["Ana", "Bo", "Cy"].map(|name| bed.create(0, json!({"name": name})));
        for is_sealed in [false, true] {
            if is_sealed {
                bed.devices[0].seal_all();
            }
            let [writer, other] = &bed.devices[..] else { unreachable!() };
            for (id, n) in ids.into_iter().zip(1..) {
                let position = Position { stream: writer.stream, n };
                let mut proof = writer.log.writer_proof(&*writer.cx.disk, &writer.membership, position).unwrap();
                assert_eq!(proof.verify(&other.membership).map(|update| update.id), Some(id));

                let mut updates = unpack(&proof.packed).unwrap();
                updates[0].changes[0].action = Action::Set(Json::new(&json!("Di")));
                proof.packed = pack_adaptive(&updates);
                assert_eq!(proof.verify(&other.membership), None);

                // Another device goes on from the changed update, and signs that run as its own.
                let own = Update { id: UpdateId { writer: other.writer, seq: 9 }, ..updates[0].clone() };
                let head = proof.run.before.written(&updates[0]).as_previous().written(&own);
                proof.run = Proof::of_writes(&other.enrolment.secret, proof.run.before, own.id, head);
                proof.packed = pack_adaptive([&updates[0], &own]);
                assert_eq!(proof.verify(&other.membership), None);
            }
        }
    }
}
