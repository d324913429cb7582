//! Keeping false bundles out of a carrier's room for transit.
//!
//! A carrier checks what it can when a bundle comes. Without the summaries that is only its form. So a device that has them,
//! and finds the bundle false, sends the carrier the segments that prove it. The carrier checks those itself, since one
//! device's refusal must not evict a true bundle.

pub(crate) use floodline_custody::disproof::Disproof;
use floodline_disk::Disk;

use crate::bodies::{BodyStore, Bundle};
use crate::custody::holdings::BodyRange;
use crate::link::fault::Fault;
use crate::log::Log;
use crate::membership::Membership;
use crate::storage::rows::decode;

/// Checks a bundle that is about to go into transit.
pub(super) fn check(
    disk: &dyn Disk,
    log: &Log,
    membership: &Membership,
    range: BodyRange,
    bytes: &[u8],
) -> Result<(), Fault> {
    if log.retains(range.span) && !membership.forked.contains(&range.span.stream) {
        return BodyStore::verify(disk, log, membership, range, bytes).map(drop);
    }
    decode::<Bundle>(bytes).filter(|it| it.body_range == range).and_then(|it| it.open()).map(drop).ok_or(Fault::Garbled)
}

#[cfg(test)]
mod tests {
    use floodline_disk::Table;
    use floodline_fleet::Role::{Drone, Shelter};
    use floodline_record::{Body, Json, RecordId};
    use serde_json::json;

    use super::*;
    use crate::Millis;
    use crate::custody::holdings::Lane;
    use crate::link::message::SyncMessage;
    use crate::storage::rows::encode;
    use crate::sync::transit::Retention;
    use crate::testbed::{Testbed, noise};
    use crate::version::Position;

    const NORTH: usize = 0;
    const SOUTH: usize = 1;
    const DRONE: usize = 3;

    /// The north has a text, and the south only its summary. Also returns the true bundle and a false one.
    fn valley() -> (Testbed, RecordId, BodyRange, [Vec<u8>; 2]) {
        let mut bed = Testbed::new(&[Shelter, Shelter, Shelter, Drone]);
        let report = bed.create(NORTH, json!({"text": noise(1, 2000)}));
        let north = &mut bed.devices[NORTH];
        north.seal_all();
        let range = BodyRange { lane: Lane::Creates, span: Position { stream: north.stream, n: 1 }.into() };
        let bundles = [
            north.cx.disk.get(Table::Bundles, &encode(&range)).unwrap(),
            encode(&Bundle::new(range, &[(report, &Body(vec![Json::new(&noise(2, 2000))]))])),
        ];
        let segment = Disproof::of(&*north.cx.disk, &north.log, range).segments.remove(0).into_vec();
        bed.take_drive(SOUTH, &[crate::Freight::of_segment(range.span, segment)], crate::Source::Own);
        (bed, report, range, bundles)
    }

    fn pin(bed: &mut Testbed, range: BodyRange, bundle: &[u8]) {
        let (source, drone) = (bed.devices[NORTH].me.device, &mut bed.devices[DRONE]);
        drone.transit.put_bundle(&mut drone.cx, range, bundle, (source, 1.0), Retention::Pinned);
    }

    #[test]
    fn a_false_bundle_leaves_its_carrier_at_the_first_shelter_and_ends_no_contact() {
        let (mut bed, report, range, [_, false_bundle]) = valley();
        pin(&mut bed, range, &false_bundle);
        bed.meet(DRONE, SOUTH);
        assert!(!bed.devices[DRONE].transit.has_bundle(range));
        [NORTH, SOUTH].into_iter().for_each(|shelter| bed.meet(DRONE, shelter));
        assert!(bed.devices[SOUTH].body_store.has_body(&*bed.devices[SOUTH].cx.disk, report));
    }

    #[test]
    fn no_refusal_evicts_a_true_bundle() {
        let (mut bed, _, range, [bundle, _]) = valley();
        pin(&mut bed, range, &bundle);
        let (contact, south) = (bed.connect(2, DRONE), &bed.devices[SOUTH]);
        for lie in [Disproof::of(&*south.cx.disk, &south.log, range), Disproof { range, segments: Vec::new() }] {
            bed.run(contact, Millis::seconds(5), |_| false);
            bed.devices[2].send(contact.0[0].1, SyncMessage::Disproof(lie));
        }
        bed.run(contact, Millis::seconds(5), |_| false);
        assert!(bed.devices[DRONE].transit.has_bundle(range));
    }

    #[test]
    fn a_carrier_checks_as_much_of_a_bundle_as_its_log_allows() {
        let (bed, _, range, [bundle, false_bundle]) = valley();
        let verdicts = [SOUTH, DRONE].map(|it| &bed.devices[it]).map(|it| {
            [&bundle[..], &false_bundle, &bundle[..500]]
                .map(|bytes| check(&*it.cx.disk, &it.log, &it.membership, range, bytes).is_ok())
        });
        assert_eq!(verdicts, [[true, false, false], [true, true, false]]);
    }
}
