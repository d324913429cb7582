//! Waits outlast the restarts of a whole device.

use floodline_fleet::Role::Handheld;
use serde_json::json;

use crate::Millis;
use crate::link::LOCAL;
use crate::testbed::Testbed;

#[test]
fn a_held_back_write_spreads_from_a_phone_that_never_runs_for_long() {
    let (writer, holder) = (0, 1);
    let mut bed = Testbed::new(&[Handheld, Handheld]);
    let [_, second] = [0, 1].map(|_| bed.create(writer, json!({"status": "missing"})));
    let handed = bed.devices[writer].outbox.handed(&*bed.devices[writer].cx.disk, second).unwrap();
    assert_eq!(bed.devices[holder].take_handed(LOCAL, handed), Ok(true));
    let spreads = |bed: &mut Testbed| {
        let phone = &mut bed.devices[holder];
        phone.waiting.note_carried(second);
        phone.waiting.to_be_carried(0, false, false, phone.cx.elapsed()).eq([second])
    };
    assert!(!spreads(&mut bed));
    for _ in 0..3 * 25 {
        bed.restart(holder, false);
        bed.skip(Millis::minutes(20));
    }
    assert!(spreads(&mut bed));
}
