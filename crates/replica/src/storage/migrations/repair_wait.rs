//! Converts the wait of a device that was still catching up after a repair. In format 9 it had a deadline, and two rows.

use floodline_disk::{Disk, Table};
use floodline_fleet::Claims;
use serde::Deserialize;

use crate::Millis;
use crate::client::Seen;
use crate::repair::{AloneSince, Awaited};
use crate::storage::rows::Rows;

const ROLLBACK: &[u8] = b"view rolled back";
const EVIDENCE: &[u8] = b"view evidence";

#[derive(Deserialize)]
struct Rollback {
    past: Option<Seen>,
    _has_met_neighbour: bool,
    deadline: Option<Millis>,
}

#[derive(Default, Deserialize)]
struct Evidence {
    /// The part of the past that intact rows named, if `Rollback::past` was not known.
    at_least: Seen,
    alone_since: Option<AloneSince>,
}

pub(super) fn convert_repair_wait(disk: &mut dyn Disk, _: &Claims) {
    let Some(Rollback { past, deadline, .. }) = disk.load(Table::Retries, ROLLBACK) else { return };
    let Evidence { at_least, alone_since } = disk.load(Table::Retries, EVIDENCE).unwrap_or_default();
    // Once the deadline had passed, the device was showing its records again.
    if deadline.is_none_or(|deadline| crate::running_time(disk) < deadline) {
        let (needs_neighbour, has_met_carrier) = (past.is_none(), deadline.is_some());
        Awaited { past: past.unwrap_or(at_least), needs_neighbour, has_met_carrier, alone_since }.save(disk);
    }
    disk.delete(Table::Retries, ROLLBACK);
    disk.delete(Table::Retries, EVIDENCE);
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use floodline_record::UpdateId;

    use super::*;
    use crate::repair::RepairWait;
    use crate::storage::migrations::tests::phone;

    #[test]
    fn a_device_that_was_waiting_goes_on_waiting_for_the_same_updates() {
        let mut shown = Seen::default();
        shown.updates.add(UpdateId { seq: 5, ..UpdateId::default() });
        for (past, deadline) in [(Some(&shown), None), (None, None), (Some(&shown), Some(Millis::hours(12)))] {
            let mut disk = MemoryDisk::new(1 << 20);
            disk.save(Table::Retries, ROLLBACK, &(past, false, deadline));
            disk.save(Table::Retries, EVIDENCE, &(past.map_or(shown.clone(), |_| Seen::default()), None::<()>));
            convert_repair_wait(&mut disk, &phone().certificate.claims);
            let wait = RepairWait::open(&disk);
            assert_eq!((wait.past(), wait.needs_carrier()), (Some(&shown), deadline.is_none()));
            assert_eq!(disk.keys(Table::Retries, &[]).len(), 1);
        }
    }
}
