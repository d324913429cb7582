//! Mends the copies that release 0.3.0 kept as exact after it had told the hub to stop watching them.
//!
//! Nothing on the disk says which those are. Each was once a lease, so the cache asks its hub for a new copy of every record
//! that it keeps for good, but for those that the device created and nobody has edited, and of any that it
//! has released.

use floodline_disk::Disk;
use floodline_fleet::Claims;
use floodline_record::{RecordId, UpdateId};

use crate::member::{Cache, Pinning};

pub(super) fn await_copies_of_former_leases(disk: &mut dyn Disk, me: &Claims) {
    let cache = Cache::open(disk, me.device);
    let may_be_stale = |&id: &RecordId| {
        let Some(record) = cache.get(disk, id) else { return false };
        let is_own = |update: &UpdateId| update.writer.device == me.device;
        match cache.pinning(id) {
            // Only a record that the device has written to can have been released.
            Some(Pinning::Lent) => record.last_edits().is_none_or(|edits| edits.iter().any(is_own)),
            _ => cache.keeps(id) && (!is_own(&id) || record.version.updates > 1),
        }
    };
    super::remerge::await_copies_of(cache.with_leases().filter(may_be_stale).collect(), disk);
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Handheld, Shelter};
    use serde_json::json;

    use super::super::{STEPS, derived::CURRENT, save_progress};
    use crate::Millis;
    use crate::member::Pinning;
    use crate::testbed::Testbed;

    const DESK: usize = 0;
    const PHONE: usize = 1;
    const STEPS_OF_0_3_0: usize = 10;

    #[test]
    fn a_copy_that_went_stale_before_the_upgrade_is_replaced() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let rice = bed.create(DESK, json!({"quantity": 100}));
        let stale = bed.devices[DESK].local().own_copy(rice).unwrap();
        bed.edit(DESK, rice, json!({"add": {"quantity": -3}}));
        bed.gather();
        bed.wait(Millis::minutes(1));
        bed.read(PHONE, rice).unwrap();

        let [desk, phone] = &mut bed.devices[..] else { unreachable!() };
        phone.cache.replace(&mut *phone.cx.disk, rice, Pinning::Exact, &stale);
        assert_eq!(phone.watching().find_unwatched(&desk.watching(), 10), None);
        let never_lent = floodline_record::RecordId { seq: 99, ..rice };
        phone.cache.keep(&mut *phone.cx.disk, never_lent, Pinning::Exact, &stale);
        assert_eq!(phone.watching().find_unwatched(&desk.watching(), 10), Some(never_lent));
        phone.cache.release(&mut *phone.cx.disk, vec![never_lent]);

        assert!(STEPS.len() > STEPS_OF_0_3_0);
        save_progress(&mut *phone.cx.disk, STEPS_OF_0_3_0, Some(*CURRENT));
        bed.scatter();
        bed.restart(PHONE, false);
        bed.gather();
        bed.wait(Millis::minutes(1));
        assert_eq!(bed.read(PHONE, rice).unwrap().value("quantity"), Some(&json!(97)));
    }
}
