//! Proof that an update is its writer's, for a device that knows the update only from an edition.
//!
//! An edition has neither its writers' signatures nor its bodies' digests, so a body that is fetched brings this.

use floodline_disk::{Disk, Table};
use floodline_fleet::Certificate;
use floodline_record::{Update, pack_adaptive, unpack};
use serde::{Deserialize, Serialize};

use super::slice::Runs;
use super::{Log, Proof, Sealed};
use crate::membership::Roll;
use crate::storage::rows::Rows;
use crate::version::Place;

#[derive(Serialize, Deserialize)]
pub(crate) struct WriterProof {
    /// The update, and those after it in its writer's run. A slice keeps only the signature on a run's last update.
    #[serde(with = "serde_bytes")]
    packed: Vec<u8>,
    run: Proof,
    /// Left out if every device has had it from the start.
    certificate: Option<Certificate>,
}

impl WriterProof {
    /// The update, if its writer signed it.
    pub fn verify(&self, roll: &Roll) -> Option<Update> {
        let updates = unpack(&self.packed).ok()?;
        let ((first, rest), last) = (updates.split_first()?, updates.last()?.id);
        let head = rest.iter().fold(self.run.before.written(first), |head, update| head.tie().written(update));
        let certified = self.certificate.as_ref().filter(|it| it.is_issued_by(&roll.fleet.root));
        let is_signed = match certified.filter(|_| roll.get(last.writer.device).is_none()) {
            Some(Certificate { claims, .. }) => {
                claims.device == last.writer.device && self.run.is_on_writes(claims.signing_key, last, head)
            }
            None => self.run.verify_writes(roll, last, head).is_ok(),
        };
        (is_signed && first.id.writer == last.writer).then(|| first.clone())
    }
}

impl Log {
    /// The proof of the update at a place of a camp's stream, if the log retains it.
    pub fn writer_proof(&self, disk: &dyn Disk, roll: &Roll, place: Place) -> Option<WriterProof> {
        let (position, _) = self.overlapping(place.into()).next()?;
        let slice = self.contents(disk, position)?;
        let runs = match self.items[&position].sealed {
            true => disk.load::<Sealed>(Table::Slices, &position.to_be_bytes())?.runs,
            false => vec![self.entry(disk, place)?.write.proof],
        };
        let mut numbers = Runs::default();
        let numbered: Vec<_> = slice.entries().map(|(n, update)| (numbers.of(update.id), n, update)).collect();
        let &(number, _, update) = numbered.iter().find(|&&(_, n, _)| n == place.n)?;
        let (mut run, mut from_there) = (*runs.get(number)?, Vec::new());
        for &(_, n, update) in numbered.iter().filter(|&&(run, ..)| run == number) {
            if n < place.n {
                run.before = run.before.written(update).tie();
            } else {
                from_there.push(update);
            }
        }
        let device = update.id.writer.device;
        let certificate = roll.certificate(device).filter(|_| !roll.is_founder(device)).cloned();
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
                let place = Place { stream: writer.stream, n };
                let mut proof = writer.log.writer_proof(&*writer.cx.disk, &writer.roll, place).unwrap();
                assert_eq!(proof.verify(&other.roll).map(|update| update.id), Some(id));

                let mut updates = unpack(&proof.packed).unwrap();
                updates[0].changes[0].action = Action::Set(Json::new(&json!("Di")));
                proof.packed = pack_adaptive(&updates);
                assert_eq!(proof.verify(&other.roll), None);

                // Another device goes on from the changed update, and signs that run as its own.
                let own = Update { id: UpdateId { writer: other.writer, seq: 9 }, ..updates[0].clone() };
                let head = proof.run.before.written(&updates[0]).tie().written(&own);
                proof.run = Proof::of_writes(&other.enrolment.secret, proof.run.before, own.id, head);
                proof.packed = pack_adaptive([&updates[0], &own]);
                assert_eq!(proof.verify(&other.roll), None);
            }
        }
    }
}
