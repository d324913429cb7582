//! One body as it is sent in answer to an ask, and how it is checked.
//!
//! In a fleet of several districts it comes with its writer's proof, since the asker's summary may have no digest.

use floodline_disk::Disk;
use floodline_record::{Action, Body, Digest, MAX_WRITE_BYTES, Record, Slot, Update, UpdateId, deflate, inflate};
use serde::{Deserialize, Serialize};

use super::BodyStore;
use crate::log::indexed::IndexedLog;
use crate::log::{Log, WriterProof};
use crate::membership::Membership;
use crate::storage::rows::{decode, encode};
use crate::storage::trailing::Trailing;
use crate::version::Position;

#[derive(Serialize, Deserialize)]
pub(super) struct SentBody {
    body: Body,
    proof: Trailing<WriterProof>,
}

fn needs_proof(membership: &Membership) -> bool {
    membership.map.as_ref().is_some_and(|map| map.is_divided())
}

fn find_proof(disk: &dyn Disk, log: &Log, membership: &Membership, id: UpdateId) -> Option<WriterProof> {
    let proof_at = |position| log.writer_proof(disk, membership, position);
    BodyStore::place_of(disk, id).and_then(proof_at).or_else(|| {
        let mut before = log.heads().of(id.writer.device);
        before.lower(id.writer, id.seq.saturating_sub(1));
        let positions = log.positions_of_writes(disk, id.writer.device, &before, |update| update.id == id);
        positions.into_iter().find_map(|(.., position)| proof_at(position))
    })
}

/// Whether the record gives the update a short value other than the one that its writer signed.
fn misquotes(record: &Record, signed: &Update) -> bool {
    signed.changes.iter().any(|change| {
        let mut values = record.fields.get(&change.field).into_iter().flat_map(|field| &field.values);
        values.any(|value| match (&value.slot, &change.action) {
            (Slot::Short(shown), Action::Set(written)) => value.by == signed.id && shown != written,
            _ => false,
        })
    })
}

impl SentBody {
    /// The compressed form in which a body is sent and kept. Nothing if it needs a proof that this log cannot give.
    pub fn pack(disk: &dyn Disk, log: &Log, membership: &Membership, id: UpdateId, body: Body) -> Option<Vec<u8>> {
        let proof = if needs_proof(membership) { Some(find_proof(disk, log, membership, id)?) } else { None };
        Some(deflate(&encode(&Self { body, proof: Trailing(proof) })))
    }

    pub fn unpack(bytes: &[u8]) -> Option<Self> {
        decode(&inflate(bytes, 4 * MAX_WRITE_BYTES).ok()?)
    }

    /// For a peer that has the segment, and can take the proof from that.
    pub fn without_proof(self) -> Self {
        Self { proof: Trailing(None), ..self }
    }

    /// Undoes that, if the log retains `position`. The result has yet to be verified.
    pub fn with_proof_at(
        self,
        disk: &dyn Disk,
        log: &Log,
        membership: &Membership,
        position: Option<Position>,
    ) -> Self {
        let proof = self.proof.0.or_else(|| log.writer_proof(disk, membership, position?));
        Self { proof: Trailing(proof), ..self }
    }

    /// The body, if it is the one that the update `id` announced. A device that lacks the summary has no `digest`, and
    /// takes the body on trust unless it should have a proof.
    pub fn verify(
        self,
        disk: &dyn Disk,
        log: &IndexedLog,
        membership: &Membership,
        id: UpdateId,
        digest: Option<Digest>,
    ) -> Option<Body> {
        let digest = match digest {
            None if !needs_proof(membership) => return Some(self.body),
            // It was fetched before the fleet was divided, so its summary goes everywhere with its digest.
            None if self.proof.0.is_none() => {
                let mut announced = None;
                log.visit_originals(disk, [id].into(), |_, update| announced = update.body);
                announced?
            }
            None | Some(Digest::OMITTED) => {
                let signed = self.proof.0?.verify(membership).filter(|signed| signed.id == id)?;
                let record = digest.and_then(|_| log.index().get(disk, signed.record()));
                signed.body.filter(|_| !record.is_some_and(|record| misquotes(&record, &signed)))?
            }
            Some(digest) => digest,
        };
        (self.body.digest(id) == digest).then_some(self.body)
    }
}

/// The body in a packed `SentBody`, for an audit, which checks it by its own means.
pub(crate) fn unchecked_body(bytes: &[u8]) -> Option<Body> {
    SentBody::unpack(bytes).map(|sent| sent.body)
}

#[cfg(test)]
mod tests {
    use floodline_api::Request;
    use floodline_fleet::Role::{Shelter, Truck};
    use floodline_record::{Json, RecordId};
    use serde_json::json;

    use super::*;
    use crate::link::message::Load;
    use crate::testbed::{Testbed, noise};

    const HOME: usize = 0;
    const ABROAD: usize = 1;
    const WITNESS: usize = 2;
    const TRUNK: usize = 3;

    /// A shelter has heard of two sightings in another district, and has sent for the first.
    fn sent_for() -> (Testbed, [RecordId; 2]) {
        let cast = [(Shelter, Some(0)), (Shelter, Some(1)), (Truck, Some(0)), (Truck, None)];
        // A district with fewer than three shelters would export its segments.
        let mut bed = Testbed::divided(&[cast, [0, 0, 1, 1].map(|district| (Shelter, Some(district)))].concat());
        let sightings = [1, 2].map(|n| bed.create(HOME, json!({"status": "alive", "text": noise(n, 300)})));
        [(WITNESS, HOME), (TRUNK, HOME), (TRUNK, ABROAD)].into_iter().for_each(|(truck, town)| bed.meet(truck, town));
        bed.ask(ABROAD, Request::Fetch(sightings[0]));
        (bed, sightings)
    }

    fn text(bed: &mut Testbed, sighting: RecordId) -> Option<serde_json::Value> {
        bed.read(ABROAD, sighting).unwrap().value("text").cloned()
    }

    #[test]
    fn a_record_from_an_edition_has_no_digest_and_opens_by_its_writers_proof() {
        let (mut bed, [sighting, _]) = sent_for();
        let abroad = &bed.devices[ABROAD];
        assert_eq!(abroad.log.index().get(&*abroad.cx.disk, sighting).unwrap().bodies()[&sighting], Digest::OMITTED);
        [ABROAD, HOME, ABROAD].into_iter().for_each(|town| bed.meet(TRUNK, town));
        bed.restart(ABROAD, false);
        assert_eq!(text(&mut bed, sighting), Some(noise(1, 300)));
    }

    #[test]
    fn a_false_body_is_neither_shown_nor_carried() {
        let (mut bed, [sighting, other]) = sent_for();
        let home = &bed.devices[HOME];
        let lies = [None, Some(sighting), Some(other)].map(|proved| {
            let proof = proved.map(|id| find_proof(&*home.cx.disk, &home.log, &home.membership, id).unwrap());
            deflate(&encode(&SentBody { body: Body(vec![Json::new(&noise(2, 300))]), proof: Trailing(proof) }))
        });
        for (lie, device) in lies.iter().flat_map(|lie| [(lie, ABROAD), (lie, TRUNK)]) {
            bed.devices[device].take_answer(Load::Body(sighting), lie).unwrap();
            assert!(!bed.devices[device].answers.has_body(sighting));
        }
        assert_eq!(text(&mut bed, sighting), None);
    }

    #[test]
    fn a_summary_that_differs_from_the_signed_one_is_noticed() {
        let (bed, [sighting, _]) = sent_for();
        let home = &bed.devices[HOME];
        let signed = find_proof(&*home.cx.disk, &home.log, &home.membership, sighting)
            .unwrap()
            .verify(&home.membership)
            .unwrap();
        for (status, is_false) in [("alive", false), ("dead", true)] {
            let (mut published, mut record) = (signed.clone(), Record::default());
            let change = published.changes.iter_mut().find(|change| &*change.field == "status").unwrap();
            change.action = Action::Set(Json::new(&json!(status)));
            record.apply(&published);
            assert_eq!(misquotes(&record, &signed), is_false);
        }
    }
}
