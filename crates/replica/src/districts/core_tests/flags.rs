//! What the revocation of two vouchers does to the genuine news that they vouched for.

use floodline_api::Request;

use super::*;
use crate::gossip::state::Topic;
use crate::link::LOCAL;
use crate::log::{Form, Sealed};
use crate::storage::rows::Rows;

/// The second district has a genuine sighting from two vouchers, and has revoked both.
fn disputed_sighting() -> (Testbed, RecordId) {
    let mut bed = province();
    let sighting = sighting_in_town(&mut bed);
    // Without its hub's word, as when that hub may not vouch, the segment's vouchers are the two at the border.
    let (disk, key) = (&mut *bed.devices[TOWN[0]].cx.disk, 0_u64.to_be_bytes());
    let sealed: Sealed = disk.load(Table::Segments, &key).unwrap();
    disk.save(Table::Segments, &key, &Sealed { form: Form::Whole, ..sealed });
    tour(&mut bed, TRUNK[0], &[TOWN[0], TOWN[1]]);
    for voucher in [TOWN[0], TRUNK[0]].map(|it| bed.devices[it].me.device) {
        bed.ask(TOWN[1], Request::Revoke(voucher));
    }
    bed.wait(Millis::minutes(1));
    assert!(bed.read(TOWN[1], sighting).unwrap().revoked, "a core of two revoked vouchers is trusted");
    (bed, sighting)
}

#[test]
fn a_shelter_does_not_flag_its_own_report_because_others_vouched_for_it_abroad() {
    let (mut bed, sighting) = disputed_sighting();
    tour(&mut bed, TRUNK[1], &[TOWN[1], CAMP]);
    assert!(!bed.read(CAMP, sighting).unwrap().revoked, "its own report is flagged");
}

#[test]
fn a_shelter_that_holds_a_report_whole_lifts_its_flag_everywhere_until_that_shelter_is_revoked() {
    let (mut bed, sighting) = disputed_sighting();
    let flags = |bed: &mut Testbed| {
        bed.wait(Millis::minutes(1));
        bed.meet(PHONE, TOWN[1]);
        bed.restart(TOWN[1], false);
        [TOWN[1], PHONE].map(|reader| bed.read(reader, sighting).unwrap().revoked)
    };
    assert_eq!(flags(&mut bed), [true; 2]);
    // Only the notices travel. A truck would also export the whole segment, which is not yet on three shelters.
    for (from, to) in [(TOWN[1], CAMP), (CAMP, TOWN[1])] {
        let notice = bed.devices[from].gossip.get((Topic::Disputes, bed.devices[from].me.device)).unwrap().clone();
        bed.devices[to].take_notice(LOCAL, notice).unwrap();
        bed.wait(Millis::minutes(1));
    }
    assert_eq!(flags(&mut bed), [false; 2]);
    assert_eq!(cores(&bed, TOWN[1]), [true]);

    let (town, witness) = (&bed.devices[TOWN[1]], bed.devices[CAMP].me.device);
    assert_eq!(town.membership.disputed_cores().count(), 0);
    bed.ask(TOWN[1], Request::Revoke(witness));
    bed.wait(Millis::minutes(1));
    assert!(bed.devices[TOWN[1]].membership.is_unproved(sighting));
}
