//! One body as it is sent in answer to an ask, and how it is checked.
//!
//! In a fleet of several districts it comes with its writer's proof, since the asker's summary may have no digest.

use floodline_disk::Disk;
use floodline_record::{Action, Body, Digest, MAX_WRITE_BYTES, Record, Slot, Update, UpdateId, deflate, inflate};
use serde::{Deserialize, Serialize};

use super::{BodyReader, BodyStore};
use crate::log::indexed::IndexedLog;
use crate::log::{Checkpoints, Log, WriterProof};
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

fn find_proof(BodyReader { disk, log, membership, body_store, .. }: BodyReader, id: UpdateId) -> Option<WriterProof> {
    let checkpoints = body_store.checkpoints(disk, id);
    let proof_at = |position| log.writer_proof(disk, membership, position, &checkpoints);
    BodyStore::place_of(disk, id)
        .and_then(proof_at)
        .or_else(|| log.stubs_of(disk, [id]).into_iter().find_map(|(position, _)| proof_at(position)))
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
    /// Nothing if it needs a proof that neither this log nor the writer has given.
    pub fn new(held: BodyReader, id: UpdateId, body: Body, writers: Option<WriterProof>) -> Option<Self> {
        let proof = if needs_proof(held.membership) { Some(writers.or_else(|| find_proof(held, id))?) } else { None };
        Some(Self { body, proof: Trailing(proof) })
    }

    /// The compressed form in which a body is sent and kept.
    pub fn pack(held: BodyReader, id: UpdateId, body: Body, writers: Option<WriterProof>) -> Option<Vec<u8>> {
        Some(deflate(&encode(&Self::new(held, id, body, writers)?)))
    }

    pub fn unpack(bytes: &[u8]) -> Option<Self> {
        decode(&inflate(bytes, 4 * MAX_WRITE_BYTES).ok()?)
    }

    /// For a peer that has the segment. It can make the proof from that, and from the checkpoint that is returned.
    pub fn without_proof(self, disk: &dyn Disk, log: &Log, position: Position) -> (Self, Checkpoints) {
        let checkpoint = self.proof.0.as_ref().and_then(|proof| log.checkpoint_of(disk, proof, position));
        (Self { proof: Trailing(None), ..self }, Checkpoints::from_iter(checkpoint))
    }

    /// Undoes that, if the log retains `position`. The result has yet to be verified.
    pub fn with_proof_at(
        self,
        disk: &dyn Disk,
        log: &Log,
        membership: &Membership,
        position: Option<Position>,
        checkpoints: &Checkpoints,
    ) -> Self {
        let proof = self.proof.0.or_else(|| log.writer_proof(disk, membership, position?, checkpoints));
        Self { proof: Trailing(proof), ..self }
    }

    pub fn with_proof(body: Body, proof: WriterProof) -> Self {
        Self { body, proof: Trailing(Some(proof)) }
    }

    /// Nothing if it has no proof.
    pub fn split(self) -> Option<(Body, WriterProof)> {
        Some((self.body, self.proof.0?))
    }

    pub fn claimed_update(&self) -> Option<Update> {
        self.proof.0.as_ref()?.claimed()
    }

    /// For one that has been verified before.
    pub fn into_body(self) -> Body {
        self.body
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
            None if self.proof.0.is_none() => log.digest_of(disk, id)?,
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

/// The update whose text a packed `SentBody` claims to be, if it has a proof.
pub(crate) fn claimed_update(bytes: &[u8]) -> Option<Update> {
    SentBody::unpack(bytes)?.claimed_update()
}

/// The body in a packed `SentBody`, for an audit, which checks it by its own means.
pub(crate) fn unchecked_body(bytes: &[u8]) -> Option<Body> {
    SentBody::unpack(bytes).map(SentBody::into_body)
}

#[cfg(test)]
mod tests {
    use floodline_api::Request;
    use floodline_fleet::Role::{Shelter, Truck};
    use floodline_record::{Json, RecordId};
    use serde_json::json;

    use super::*;
    use crate::gossip::state::{Asks, Notice, Topic};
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
    fn a_record_from_a_core_has_no_digest_and_opens_by_its_writers_proof() {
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
            let proof = proved.map(|id| find_proof(home.bodies(), id).unwrap());
            deflate(&encode(&SentBody { body: Body(vec![Json::new(&noise(2, 300))]), proof: Trailing(proof) }))
        });
        for (lie, device) in lies.iter().flat_map(|lie| [(lie, ABROAD), (lie, TRUNK)]) {
            bed.devices[device].take_answer(Load::Body(sighting), lie).unwrap();
            assert!(!bed.devices[device].answers.has_body(sighting));
        }
        assert_eq!(text(&mut bed, sighting), None);
    }

    /// In a fleet of one district, a truck that carries an ask is given a false answer.
    fn relay_keeps_a_lie(has_the_summary: bool) -> bool {
        let (mut bed, truck) = (Testbed::new(&[Shelter, Shelter, Truck]), 2);
        let sighting = bed.create(HOME, json!({"text": noise(1, 300)}));
        let home = &mut bed.devices[HOME];
        home.seal_all();
        let (offset, item) = home.log.items_from(0).next().unwrap();
        let segment = home.cx.disk.get(floodline_disk::Table::Segments, &offset.to_be_bytes()).unwrap();
        let drive = [crate::Freight::of_segment(item.span, segment)];
        if has_the_summary {
            bed.take_drive(truck, &drive, crate::Source::Own);
        }
        let (asker, asks) = (&bed.devices[ABROAD], Asks { bodies: [sighting].into(), ..Asks::default() });
        let notice = Notice::sign(&asker.enrolment.secret, (Topic::Asks, asker.me.device), 1, &asks);
        bed.devices[truck].take_notice(crate::link::LOCAL, notice.into()).unwrap();
        let [kept_the_lie, has_a_text] = [2, 1].map(|seed| {
            let sent = SentBody { body: Body(vec![Json::new(&noise(seed, 300))]), proof: Trailing(None) };
            bed.devices[truck].take_answer(Load::Body(sighting), &deflate(&encode(&sent))).unwrap();
            bed.devices[truck].answers.has_body(sighting)
        });
        assert!(has_a_text, "the true text was refused");
        kept_the_lie
    }

    #[test]
    fn a_relay_with_the_summary_keeps_no_false_text() {
        assert!(!relay_keeps_a_lie(true));
    }

    #[test]
    #[should_panic(expected = "it was taken on trust")]
    fn known_bug_a_relay_without_the_summary_keeps_no_false_text() {
        assert!(!relay_keeps_a_lie(false), "it was taken on trust");
    }

    #[test]
    fn a_proof_stays_short_in_a_long_run_and_a_false_checkpoint_is_passed_over() {
        let (mut bed, _) = sent_for();
        let run = Vec::from_iter((0..300).map(|n| bed.create(HOME, json!({"text": noise(n, 300)}))));
        bed.devices[HOME].seal_all();
        let home = &bed.devices[HOME];
        for &id in &run {
            let proof = find_proof(home.bodies(), id).unwrap();
            assert!(encode(&proof).len() < 1500);
            assert_eq!(proof.verify(&home.membership).map(|update| update.id), Some(id));
        }
        let (disk, first) = (&*home.cx.disk, run[0]);
        let forged = Checkpoints::from_iter([(
            run[5],
            crate::log::WriterSignature { bare: home.enrolment.secret.sign("write", b""), past: None },
        )]);
        let proof = home.log.writer_proof(disk, &home.membership, BodyStore::place_of(disk, first).unwrap(), &forged);
        assert_eq!(proof.unwrap().verify(&home.membership).map(|update| update.id), Some(first));
    }

    #[test]
    fn only_its_writer_can_restate_an_update() {
        let (bed, [sighting, _]) = sent_for();
        let (abroad, body) = (bed.devices[ABROAD].bodies(), Body(vec![Json::new(&noise(1, 300))]));
        let record = abroad.log.index().get(abroad.disk, sighting).unwrap();
        for signer in [HOME, WITNESS] {
            let secret = &bed.devices[signer].enrolment.secret;
            let proof = WriterProof::restating(abroad.membership, secret, (sighting, &record), (sighting, &body));
            let sent = SentBody { body: body.clone(), proof: Trailing(proof) };
            let shown = sent.verify(abroad.disk, abroad.log, abroad.membership, sighting, Some(Digest::OMITTED));
            assert_eq!(shown.is_some(), signer == HOME);
        }
    }

    #[test]
    fn a_summary_that_differs_from_the_signed_one_is_noticed() {
        let (bed, [sighting, _]) = sent_for();
        let home = &bed.devices[HOME];
        let signed = find_proof(home.bodies(), sighting).unwrap().verify(&home.membership).unwrap();
        for (status, is_false) in [("alive", false), ("dead", true)] {
            let (mut published, mut record) = (signed.clone(), Record::default());
            let change = published.changes.iter_mut().find(|change| &*change.field == "status").unwrap();
            change.action = Action::Set(Json::new(&json!(status)));
            record.apply(&published);
            assert_eq!(misquotes(&record, &signed), is_false);
        }
    }
}
