//! A shelter can prove each update of a run by its writer's signature.

use floodline_fleet::Role::Shelter;
use floodline_record::{Action, Json, Update, UpdateId, pack_adaptive, unpack};
use serde_json::json;

use crate::log::{Checkpoints, Proof};
use crate::testbed::Testbed;
use crate::version::Position;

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
            let mut proof = writer
                .log
                .writer_proof(&*writer.cx.disk, &writer.membership, position, &Checkpoints::default())
                .unwrap();
            assert_eq!(proof.verify(&other.membership).map(|update| update.id), Some(id));

            let mut updates = unpack(&proof.packed).unwrap();
            updates[0].changes[0].action = Action::Set(Json::new(&json!("Di")));
            proof.packed = pack_adaptive(&updates);
            assert_eq!(proof.verify(&other.membership), None);

            // Another device goes on from the changed update, and signs that run as its own.
            let own = Update { id: UpdateId { writer: other.writer, seq: 9 }, ..updates[0].clone() };
            let head = proof.run.before.written(&updates[0]).as_previous().written(&own);
            proof.run = Proof::of_writes(&other.enrolment.secret, proof.run.before, (own.id, head), None);
            proof.packed = pack_adaptive([&updates[0], &own]);
            assert_eq!(proof.verify(&other.membership), None);
        }
    }
}
