//! Copies in transit, held to the promise that nothing is evicted before it is custodied elsewhere.

use floodline_disk::MemoryDisk;
use floodline_record::Writer;

use super::*;
use crate::holdings::Lane;
use crate::vector::Stream;

const NOW: Millis = Millis(0);

fn lot(n: u32) -> Lot {
    let stream = Stream(Writer { device: DeviceId(1), incarnation: 0 });
    Lot { lane: Lane::Creates, span: Place { stream, n }.into() }
}

/// A carrier with one parcel of 100 bytes, which it has delivered nowhere.
fn carrier() -> (Transit, MemoryDisk) {
    let (mut transit, mut disk) = (Transit::default(), MemoryDisk::new(1 << 20));
    transit.put_parcel(&mut disk, lot(1), &[0; 100], (DeviceId(1), 0.5), NOW);
    (transit, disk)
}

#[test]
#[should_panic(expected = "an undelivered parcel has been evicted")]
fn known_bug_a_full_carrier_refuses_a_new_parcel_instead_of_dropping_an_undelivered_one() {
    let (mut transit, mut disk) = carrier();
    if transit.has_room_for_parcel(100, 0.9, 100) {
        transit.put_parcel(&mut disk, lot(2), &[0; 100], (DeviceId(1), 0.9), NOW);
    }
    transit.trim(&mut disk, &Log::default(), 100);
    assert!(transit.has_parcel(lot(1)), "an undelivered parcel has been evicted");
}

#[test]
#[should_panic(expected = "an undelivered parcel has been evicted")]
fn known_bug_a_parcel_in_transit_is_not_dropped_for_its_age() {
    let (mut transit, mut disk) = carrier();
    transit.review(&mut disk, &Log::default(), KEEP_FOR, |_| false);
    assert!(transit.has_parcel(lot(1)), "an undelivered parcel has been evicted");
}
