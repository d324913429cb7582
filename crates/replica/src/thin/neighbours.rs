//! What each shelter at the other end of a thin link has said that its log has.
//!
//! A shelter learns that its disk is old or empty from what its neighbours remember of it. Elsewhere that is its own
//! receipt, but a thin link carries none. So each end keeps the other's version vector, which it is told in any case.

use std::collections::BTreeSet;

use floodline_disk::{Disk, Table};
use floodline_fleet::Claims;
use floodline_record::DeviceId;

use crate::gossip::state::GossipState;
use crate::log::indexed::IndexedLog;
use crate::membership::Membership;
use crate::storage::budget::Budget;
use crate::storage::eviction::Use;
use crate::storage::rows::{Rows, encode};
use crate::version::VersionVector;

/// In `Table::State`. The neighbour's number follows.
const PREFIX: &[u8] = b"neighbour had ";
/// In `Table::Retries`, which outlives a repair: every shelter that has been at the other end of a thin link.
const NEIGHBOURS: &[u8] = b"thin neighbours";
/// In `Table::State`, which a repair empties: those of them that this shelter has caught up with.
const CAUGHT_UP: &[u8] = b"thin neighbours caught up with";

fn devices_in(disk: &dyn Disk, table: Table, key: &[u8]) -> BTreeSet<DeviceId> {
    disk.load(table, key).unwrap_or_default()
}

fn add_device(disk: &mut dyn Disk, table: Table, key: &[u8], device: DeviceId) {
    let mut devices = devices_in(disk, table, key);
    if devices.insert(device) {
        disk.save(table, key, &devices);
    }
}

fn key(neighbour: DeviceId) -> Vec<u8> {
    [PREFIX, &neighbour.0.to_be_bytes()].concat()
}

fn remembered(disk: &dyn Disk, neighbour: DeviceId) -> VersionVector {
    disk.load(Table::State, &key(neighbour)).unwrap_or_default()
}

/// The neighbour has said that these positions are on its disk.
pub(crate) fn note_had(disk: &mut dyn Disk, budget: Budget, neighbour: DeviceId, positions: &VersionVector) {
    add_device(disk, Table::Retries, NEIGHBOURS, neighbour);
    let mut had = remembered(disk, neighbour);
    if !had.covers(positions) {
        had.merge(positions);
        if budget.fits(Use::Notice, encode(&had).len() as u64) {
            disk.save(Table::State, &key(neighbour), &had);
        }
    }
}

/// What the neighbour once had beyond the log that it has now.
pub(crate) fn forgotten_by(disk: &dyn Disk, neighbour: DeviceId, its_log: &VersionVector) -> VersionVector {
    remembered(disk, neighbour).beyond(its_log)
}

/// The neighbour has saved what it was reminded of. A second reminder would undo a person's decision to carry on.
pub(crate) fn note_reminded(disk: &mut dyn Disk, neighbour: DeviceId) {
    disk.delete(Table::State, &key(neighbour));
}

pub(crate) fn note_caught_up(disk: &mut dyn Disk, neighbour: DeviceId) {
    add_device(disk, Table::State, CAUGHT_UP, neighbour);
}

/// Whether a repaired shelter that has caught up over a thin link has nobody else to wait for. The neighbour may be hours
/// behind what the shelter had, so it cannot speak for the shelter's camp, for another neighbour, or for a device whose
/// receipt names more.
pub(crate) fn is_only_witness(
    disk: &dyn Disk,
    me: &Claims,
    membership: &Membership,
    gossip: &GossipState,
    log: &IndexedLog,
) -> bool {
    let caught_up = devices_in(disk, Table::State, CAUGHT_UP);
    let is_awaited = |device| device != me.device && !caught_up.contains(&device) && !membership.is_lost(device);
    let mut others = membership.certificates().map(|it| &it.claims).filter(|it| is_awaited(it.device));
    let receipts = gossip.holdings().iter().filter(|&(&holder, _)| is_awaited(holder));
    others.all(|other| other.camp != me.camp)
        && !devices_in(disk, Table::Retries, NEIGHBOURS).into_iter().any(is_awaited)
        && receipts.map(|(_, holdings)| holdings.ends()).all(|ends| log.had(&ends).covers(&ends))
}
