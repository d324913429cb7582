//! The camps in which a missing-person report was made, which is where its family waits.
//!
//! That is usually the camp in which its writer was enrolled, so only the exceptions are stored: reports that another
//! camp's hub has placed, because the phone had moved.

use floodline_disk::{Disk, Table};
use floodline_fleet::CampId;
use floodline_record::{DeviceId, RecordId};

use super::camp_of;
use super::store::MAX_CAMPS;
use crate::districts::Districts;
use crate::inventory::SharedKey;
use crate::membership::{Membership, Site};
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

/// A vehicle's crew may have met the family anywhere on its rounds, so its report is for its district's shelters.
pub(super) fn waiting_camps(
    disk: &dyn Disk,
    membership: &Membership,
    districts: &Districts,
    report: RecordId,
) -> Vec<CampId> {
    let writer = report.writer.device;
    let known = disk.load(Table::Answers, &key(report)).or_else(|| Some(vec![camp_of(membership, writer)?]));
    known.unwrap_or_else(|| {
        let home = membership.first_district(writer);
        let on_its_rounds = |site: &Site| match *site {
            Site::Camp(camp) if districts.of_camp(camp).zip(home).is_none_or(|(its, home)| its == home) => Some(camp),
            _ => None,
        };
        membership.shelter_sites().iter().filter_map(on_its_rounds).take(MAX_CAMPS).collect()
    })
}
