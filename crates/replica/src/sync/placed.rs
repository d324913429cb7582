//! A passing device's word that it has given a write a position.
//!
//! Receipts speak of positions, and nothing in them names the write. A writer that believed a false position would take the
//! receipts for another write as its own, so the word is refused wherever this device can tell that it is false: when it
//! comes, and again before each mark, since the log may have gained the position meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::Disk;
use floodline_record::UpdateId;

use crate::log::indexed::IndexedLog;
use crate::version::{Position, Span};

/// Somebody's word that this write has this position.
type Claim = (UpdateId, Position);

/// Those of the claims at whose positions the log has another write.
pub(crate) fn false_positions(
    disk: &dyn Disk,
    log: &IndexedLog,
    claims: impl Iterator<Item = Claim>,
) -> BTreeSet<Claim> {
    let mut claims: Vec<_> = claims.filter(|&(write, position)| log.loose_position(write) != Some(position)).collect();
    claims.sort_by_key(|&(_, position)| position);
    let mut false_positions = BTreeSet::new();
    for run in claims.chunk_by(|(_, a), (_, b)| a.stream == b.stream && b.n - a.n <= 1) {
        let span = Span { last: run[run.len() - 1].1.n, ..run[0].1.into() };
        let mut found = BTreeMap::new();
        for part in log.retained(span).collect::<Vec<_>>() {
            log.visit_stubs(disk, part, |n, stub| _ = found.insert(n, stub.id));
        }
        false_positions
            .extend(run.iter().filter(|(write, position)| found.get(&position.n).is_some_and(|it| it != write)));
    }
    false_positions
}

#[cfg(test)]
mod tests {
    use floodline_api::{Reply, Request, Stage};
    use floodline_fleet::Role::{Handheld, Shelter, Truck};
    use serde_json::json;

    use super::*;
    use crate::Millis;
    use crate::Replica;
    use crate::custody::Receipt;
    use crate::link::fault::Fault;
    use crate::link::message::{Evidence, ToMember};
    use crate::testbed::Testbed;

    fn stage(bed: &mut Testbed, device: usize, write: UpdateId) -> Stage {
        let Reply::Stage(stage) = bed.ask(device, Request::Stage(write)) else { panic!("not a stage") };
        stage
    }

    /// A truck tells a lone phone that its report has the position of another write, which then gets its three copies.
    fn stage_after_a_lie(has_the_position_come: bool) -> Stage {
        let (laptop, liar, honest, phone) = (0, 1, 2, 3);
        let mut bed = Testbed::new(&[Shelter, Truck, Truck, Handheld]);
        bed.create(laptop, json!({"status": "seen"}));
        let position = Position { stream: bed.devices[laptop].stream, n: 1 };
        let report = bed.create(phone, json!({"status": "missing"}));
        if has_the_position_come {
            bed.meet(liar, laptop);
        }

        let contact = bed.connect(liar, phone);
        bed.run(contact, Millis::seconds(15), |_| false);
        let _ = bed.devices[phone].take_placed(contact.0[1].1, report, position);
        bed.cut(contact);

        bed.meet(honest, laptop);
        bed.meet(honest, phone);
        let after_the_lie = stage(&mut bed, phone, report);

        for _ in 0..2 {
            bed.meet(honest, laptop);
            bed.meet(honest, phone);
        }
        assert!(bed.read(laptop, report).is_some());
        assert_eq!(stage(&mut bed, phone, report), Stage::Lasting, "it is never marked at its true place");
        after_the_lie
    }

    #[test]
    fn a_false_place_that_the_log_has_marks_nothing() {
        assert_eq!(stage_after_a_lie(true), Stage::Saved);
    }

    #[test]
    fn a_false_place_that_the_log_gains_later_marks_nothing() {
        assert_eq!(stage_after_a_lie(false), Stage::Saved, "the lie was believed");
    }

    #[test]
    fn a_place_that_the_writer_has_yet_to_give_out_itself_is_refused() {
        let mut bed = Testbed::new(&[Handheld, Truck]);
        let report = bed.create(0, json!({"status": "missing"}));
        let contact = bed.connect(0, 1);
        bed.run(contact, Millis::seconds(5), |_| false);
        let position = Position { stream: bed.devices[0].stream, n: 2 };
        assert_eq!(bed.devices[0].take_placed(contact.0[0].1, report, position), Err(Fault::Forged));
    }

    /// A hub sends a member that keeps no log the true receipts for another write's position.
    #[test]
    #[should_panic(expected = "the lie was believed")]
    fn known_bug_a_false_place_that_the_log_never_has_marks_nothing() {
        let (laptop, phone) = (0, 3);
        let mut bed = Testbed::new(&[Shelter, Truck, Truck, Handheld]);
        bed.create(laptop, json!({"status": "seen"}));
        [1, 2].into_iter().for_each(|truck| bed.meet(truck, laptop));
        let position = Position { stream: bed.devices[laptop].stream, n: 1 };
        let report = bed.create(phone, json!({"status": "missing"}));
        let receipt = |it: &Replica| Receipt::sign(&it.enrolment.secret, it.me.device, it.body_store.held().clone());
        let receipts = bed.devices[..phone].iter().map(receipt).collect();
        let evidence = Evidence { writes: vec![(report, position)], receipts, ..Evidence::default() };
        bed.devices[phone].heed(ToMember::Evidence(evidence)).unwrap();
        assert_eq!(stage(&mut bed, phone, report), Stage::Saved, "the lie was believed");
    }
}
