//! One device's folder that runs on two devices at once.

use floodline_disk::{Disk, MemoryDisk, Table};
use floodline_fleet::Role::{Handheld, Shelter};
use serde_json::json;

use crate::testbed::Testbed;
use crate::{Millis, Now, Options, Replica};

const LAPTOP: usize = 0;
const READER: usize = 1;
const PHONE: usize = 2;
const COPY: usize = 3;

/// The seed gives the copy its random numbers, and says for how long the two have been displacing each other at the hub.
fn camp_with_a_copied_phone(seed: u8) -> Testbed {
    let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
    bed.gather();
    bed.wait(Millis::seconds(20));
    bed.create(PHONE, json!({ "name": "Ana Ruiz" }));
    bed.wait(Millis::seconds(2));
    bed.scatter();
    let (phone, mut disk) = (&bed.devices[PHONE], MemoryDisk::new(1 << 30));
    for table in Table::ALL {
        phone.cx.disk.scan(table, &[], &mut |key, value| {
            disk.put(table, key, value);
            true
        });
    }
    let now = Now { wall: phone.cx.wall, steady: phone.cx.now };
    let copy = Replica::open(phone.enrolment.clone(), Box::new(disk), Options::default(), [100 + seed; 32], now);
    bed.devices.push(copy.unwrap());
    bed.restart(PHONE, false);
    bed.gather();
    bed.wait(Millis(u64::from(seed) * 130));
    bed
}

#[test]
fn two_devices_with_one_folder_hold_up_no_other_phone_and_lose_no_write() {
    for seed in 0..24 {
        let (mut bed, mut written) = (camp_with_a_copied_phone(seed), Vec::new());
        for round in 0..4 {
            for device in [PHONE, COPY] {
                written.push(bed.create(device, json!({ "name": format!("Guest {device} {round}") })));
            }
            bed.wait(Millis::seconds(5));
        }
        for _ in 0..10 {
            let ivo = bed.create(LAPTOP, json!({ "name": "Ivo Brandt" }));
            bed.wait(Millis::seconds(10));
            assert!(bed.shown(READER, ivo).is_some(), "the third phone cannot read, with seed {seed}");
            let laptop = &bed.devices[LAPTOP];
            assert!(laptop.hub.neighbours().all(|(id, _)| laptop.links.contains_key(&id)), "a member has no link");
        }
        assert!(written.into_iter().all(|id| bed.read(LAPTOP, id).is_some()), "a write is missing, with seed {seed}");
    }
}
