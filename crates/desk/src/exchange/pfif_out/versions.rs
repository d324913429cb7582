//! Keeps a shelter from giving a person an earlier version than it has given them before.
//!
//! A version is worked out from the person's records, which only gain updates, and from those of the marks that their
//! names and texts match. A correction or an erasure can end such a match, and the result would then fall. Another desk
//! would ignore the newer export, even if it withdrew somebody. So a shelter remembers each version that rests on a mark.

use floodline_api::RecordId;
use serde::{Deserialize, Serialize};

use super::case::{Case, Views};
use crate::device::Device;
use crate::problem::Outcome;
use crate::rows::Rows;

/// Followed by the id of a report or a sighting.
const ROW: &str = "pfif-version/";

/// The time of the latest change, and the number of updates.
type Version = (i64, u64);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Given {
    version: Version,
    /// What it was worked out as, before it was raised.
    basis: Basis,
    /// How many updates this one record had.
    updates: u32,
}

/// A version, and how many of its updates are to the case's own records.
type Basis = (Version, u64);

struct Due {
    /// Each of the case's reports and sightings, with the number of its updates.
    records: Vec<(RecordId, u32)>,
    basis: Basis,
    may_fall: bool,
}

/// The version stays as it is while its basis does, and is later than all that were given once that changes.
fn raised(basis: Basis, given: &[Given]) -> Version {
    let above = |it: &Given| (it.version.0, it.version.1 + u64::from(it.basis != basis));
    given.iter().map(above).fold(basis.0, |one, other| (one.0.max(other.0), one.1.max(other.1)))
}

fn settle(rows: &mut Rows, Due { records, basis, may_fall }: &Due) -> Version {
    let given = Vec::from_iter(records.iter().map(|(record, _)| rows.get::<Given>(&format!("{ROW}{record}"))));
    // Another export has read one of the records since this one did.
    if given.iter().zip(records).any(|(given, (_, updates))| given.is_some_and(|it| it.updates > *updates)) {
        return basis.0;
    }
    let version = raised(*basis, &Vec::from_iter(given.iter().flatten().copied()));
    let is_needed = *may_fall || given.iter().any(Option::is_some);
    for (old, &(record, updates)) in given.iter().zip(records).filter(|_| is_needed) {
        let new = Given { version, basis: *basis, updates };
        if *old != Some(new) && (old.is_some() || rows.0.has_room_to_spare()) {
            // A full disk must not stop an export.
            let _ = rows.put(&format!("{ROW}{record}"), &new);
        }
    }
    version
}

/// Gives each case its final version, and returns once that is on the disk. Only a shelter's exports have editions.
pub async fn raise(device: &Device, cases: &mut [&mut Case], views: &Views) -> Outcome<()> {
    let due = |case: &&mut Case| {
        let records = case.entries.iter().filter(|entry| entry.id.guest.is_none()).map(|entry| entry.id.record);
        let records = records.map(|record| (record, views[&record].version.updates)).collect();
        Some(Due { records, basis: ((case.revised, case.edition?.updates), case.own_updates), may_fall: case.may_fall })
    };
    let Some(due) = Option::<Vec<_>>::from_iter(cases.iter().map(due)) else { return Ok(()) };
    let versions = device.rows(move |rows| Ok(Vec::from_iter(due.iter().map(|due| settle(rows, due))))).await?;
    for (case, (revised, updates)) in cases.iter_mut().zip(versions) {
        case.revised = revised;
        case.edition.iter_mut().for_each(|edition| edition.updates = updates);
    }
    Ok(())
}
