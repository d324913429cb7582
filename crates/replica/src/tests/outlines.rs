//! Outlines spare a device from decoding its segments again.

use floodline_disk::{Disk, MemoryDisk};
use floodline_fleet::Role;
use serde_json::json;

use crate::Millis;
use crate::testbed::Testbed;
use crate::version::Span;

#[test]
fn stubs_match_the_updates_and_no_segment_is_decoded_twice_for_them() {
    let mut bed = Testbed::new(&[Role::Shelter]);
    bed.wait(Millis::seconds(5));
    let mut written = Vec::new();
    for _ in 0..3 {
        written.extend([(); 2].map(|()| bed.create(0, json!({"status": "seen"}))));
        bed.devices[0].seal_all();
    }
    let (log, disk) = (&bed.devices[0].log, &*bed.devices[0].cx.disk);
    let ids = |disk: &dyn Disk, last| {
        let (span, mut ids) = (Span { stream: bed.devices[0].stream, first: 2, last }, Vec::new());
        log.visit_stubs(disk, span, |_, stub| ids.push(stub.id)).then_some(ids)
    };
    let empty = MemoryDisk::new(disk.capacity());
    log.close_segments();
    assert_eq!(ids(&empty, 5), None);
    assert_eq!(ids(disk, 5).unwrap(), written[1..5]);
    assert_eq!(ids(&empty, 5).unwrap(), written[1..5]);
    assert_eq!(ids(disk, 7), None);
}
