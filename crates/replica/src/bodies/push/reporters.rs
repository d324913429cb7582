//! The camps in which a missing-person report was made, which is where its family waits.
//!
//! That is usually the camp in which its writer was enrolled, so only the exceptions are stored: reports that another
//! camp's hub has placed, because the phone had moved.

use floodline_disk::{Disk, Table};
use floodline_fleet::CampId;
use floodline_record::{DeviceId, RecordId};

use super::camp_of;
use super::store::MAX_CAMPS;
use crate::inventory::SharedKey;
use crate::membership::Membership;
use crate::storage::rows::Rows;

fn key(report: RecordId) -> Vec<u8> {
    SharedKey::Reporters(report).bytes()
}

/// A report that had to wait for its past may be placed in several camps, and nothing says which of them it was made in.
pub(super) fn note_placed(disk: &mut dyn Disk, membership: &Membership, report: RecordId, hub: DeviceId) {
    let Some(camp) = membership.camp_served_by(hub) else { return };
    let mut camps: Vec<CampId> = disk.load(Table::Answers, &key(report)).unwrap_or_default();
    let is_usual = camps.is_empty() && camp_of(membership, report.writer.device) == Some(camp);
    if !is_usual && !camps.contains(&camp) && camps.len() < MAX_CAMPS {
        camps.push(camp);
        disk.save(Table::Answers, &key(report), &camps);
    }
}

pub(super) fn waiting_camps(disk: &dyn Disk, membership: &Membership, report: RecordId) -> Vec<CampId> {
    disk.load(Table::Answers, &key(report)).unwrap_or_else(|| Vec::from_iter(camp_of(membership, report.writer.device)))
}
