//! Whether this disk may have lost a mark of "do not disclose". While it may, the public is shown nobody.
//!
//! A doubt ends on evidence, or when a person overrules it. Catching up with one peer is no evidence, because that peer
//! may never have had the mark.
//!
//! | loss | the evidence that ends the doubt |
//! | --- | --- |
//! | Damage that spared the [`Ledger`] | The log has every update that the ledger lists |
//! | An older or empty disk, of which a peer has told the device | The log has every position that the peer remembers |
//! | An older or empty disk, beside a [`Memento`] that lists more | The device has every update that the memento lists |
//! | Part of a drive | The same drive has been taken in whole |
//! | Any loss, unless a listed update is still missing | The log has caught up with every other surviving device |

mod ledger;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use floodline_api::Doubt;
use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::DeviceId;

pub(crate) use self::ledger::Ledger;
use crate::context::Context;
use crate::log::Log;
use crate::membership::Membership;
use crate::storage::rows::{Rows, decode, encode};
use crate::sync::drives::BoxId;
use crate::version::{HighWaterMarks, VersionVector};
use crate::{Action, Memento, Mementos};

/// Rows are kept in both tables, which seldom share a page. A repair empties the first.
pub(crate) const COPIES: [Table; 2] = [Table::State, Table::Retries];
/// Followed by a `Doubt`, and for one about a drive, by the id of that drive's last box.
const DOUBT: &[u8] = b"may lack marks ";
/// In `Table::Retries`: the positions that an earlier disk of this device had.
const FORGOTTEN: &[u8] = b"marks forgotten";
/// In `Table::Retries`: the updates of a memento that this disk did not have.
const REMEMBERED: &[u8] = b"marks remembered";
/// In `Table::State`: the devices that the log has caught up with since the last loss.
const WITNESSES: &[u8] = b"marks witnesses";

fn key(doubt: Doubt) -> Vec<u8> {
    [DOUBT, &encode(&doubt)].concat()
}

fn rows(disk: &dyn Disk, prefix: &[u8]) -> BTreeSet<Vec<u8>> {
    COPIES.into_iter().flat_map(|table| disk.keys(table, prefix)).collect()
}

fn remove(disk: &mut dyn Disk, prefix: &[u8]) {
    COPIES.into_iter().for_each(|table| disk.clear(table, prefix));
}

fn note_loss(disk: &mut dyn Disk, row: &[u8]) {
    COPIES.into_iter().for_each(|table| disk.put(table, row, &[0]));
    remove(disk, WITNESSES);
}

fn is_raised(disk: &dyn Disk, doubt: Doubt) -> bool {
    !rows(disk, &key(doubt)).is_empty()
}

fn lacks_what_it_forgot(disk: &dyn Disk, log: &Log) -> bool {
    disk.load(Table::Retries, FORGOTTEN).is_some_and(|had| !log.had(&had).covers(&had))
}

/// Whether neither the log nor the ledger, which also lists held-back marks, has one of these updates.
fn lacks_any(disk: &dyn Disk, log: &Log, updates: &HighWaterMarks) -> bool {
    let mut unlogged = updates.lasts().filter(|&id| !log.heads().has(id)).peekable();
    unlogged.peek().is_some() && {
        let ledger = Ledger::load(disk).unwrap_or_default();
        unlogged.any(|id| !ledger.updates().has(id))
    }
}

fn lacks_what_is_remembered(disk: &dyn Disk, log: &Log) -> bool {
    disk.load(Table::Retries, REMEMBERED).is_some_and(|updates| lacks_any(disk, log, &updates))
}

fn memento(disk: &dyn Disk) -> HighWaterMarks {
    let mut updates: HighWaterMarks = disk.load(Table::Retries, REMEMBERED).unwrap_or_default();
    updates.merge(Ledger::load(disk).unwrap_or_default().updates());
    updates
}

/// The ledger has changed, so the host must remember that too.
pub(crate) fn renew_memento(cx: &mut Context) {
    cx.actions.push(Action::Remember(Memento::Marks, encode(&memento(&*cx.disk))));
}

/// At a start, finds out whether this disk is older than what its host remembers.
pub(crate) fn compare_memento(cx: &mut Context, log: &Log, mementos: &Mementos) {
    let remembered: HighWaterMarks = mementos.get(&Memento::Marks).and_then(|it| decode(it)).unwrap_or_default();
    if lacks_any(&*cx.disk, log, &remembered) {
        tracing::warn!("this data folder is older than one that has run here, and lacks some of its marks");
        let mut all = memento(&*cx.disk);
        all.merge(&remembered);
        cx.disk.save(Table::Retries, REMEMBERED, &all);
    }
    if !remembered.covers(&memento(&*cx.disk)) {
        renew_memento(cx);
    }
}

/// Whether a drive is being taken in, or some of one has been left out.
pub(crate) fn lacks_part_of_a_drive(disk: &dyn Disk) -> bool {
    is_raised(disk, Doubt::Restoring) || is_raised(disk, Doubt::PartOfADrive)
}

/// The devices that could have a mark which this one lacks.
pub(crate) fn others(membership: &Membership, me: DeviceId) -> impl Iterator<Item = DeviceId> {
    membership.certificates().map(|it| it.claims.device).filter(move |&it| it != me && !membership.is_lost(it))
}

/// One reason why this disk may have lost a mark, if there is any.
pub(crate) fn current(disk: &dyn Disk, log: &Log) -> Option<Doubt> {
    let noted = rows(disk, DOUBT).first().and_then(|row| decode(&row[DOUBT.len()..]));
    noted
        .or_else(|| (lacks_what_it_forgot(disk, log) || lacks_what_is_remembered(disk, log)).then_some(Doubt::Repaired))
}

/// A repair has left out some rows. [`Ledger::salvage`] must have seen the disk first. A vehicle never vouches for its marks.
pub(crate) fn note_repair(disk: &mut dyn Disk, role: Role) {
    if !role.is_vehicle() {
        note_loss(disk, &key(Doubt::Repaired));
    }
}

/// The log has skipped ahead. A repair starts the log again, and so ends this doubt.
pub(crate) fn note_skip(disk: &mut dyn Disk) {
    disk.put(Table::State, &key(Doubt::Trimmed), &[0]);
}

/// A peer remembers that this device `had` these positions, and its disk does not.
pub(crate) fn note_older_disk(disk: &mut dyn Disk, log: &Log, had: &VersionVector) {
    let mut forgotten: VersionVector = disk.load(Table::Retries, FORGOTTEN).unwrap_or_default();
    if !forgotten.covers(had) && !log.had(had).covers(had) {
        forgotten.merge(had);
        disk.save(Table::Retries, FORGOTTEN, &forgotten);
    }
}

/// Part of a drive has been taken in, and the rest may have a mark on somebody whom that part has brought.
pub(crate) fn note_drive_begun(disk: &mut dyn Disk, last_box: &BoxId) {
    note_loss(disk, &[&key(Doubt::Restoring)[..], last_box].concat());
}

/// No drive is being taken in any more. A doubt about one ends only if its last box is among those of a drive that was
/// taken `whole`. A doubt from before they named a box ends with any such drive.
pub(crate) fn note_drive_ended(disk: &mut dyn Disk, whole: Option<&[BoxId]>) {
    for prefix in [Doubt::PartOfADrive, Doubt::Restoring].map(key) {
        let doubted = rows(disk, &prefix);
        remove(disk, &prefix);
        for last_box in doubted.iter().map(|row| &row[prefix.len()..]) {
            if !whole.is_some_and(|boxes| last_box.is_empty() || boxes.iter().any(|id| id == last_box)) {
                note_loss(disk, &[&key(Doubt::PartOfADrive), last_box].concat());
            }
        }
    }
}

/// The log has all that a `peer`'s has, or with none a whole drive, and all that a repair set aside. It `is_rolled_back` if it still lacks
/// something that the device had shown.
pub(crate) fn note_caught_up(
    disk: &mut dyn Disk,
    log: &Log,
    membership: &Membership,
    me: DeviceId,
    peer: Option<DeviceId>,
    is_rolled_back: bool,
) {
    if !lacks_what_is_remembered(disk, log) {
        remove(disk, REMEMBERED);
    }
    if !lacks_what_it_forgot(disk, log) {
        remove(disk, FORGOTTEN);
        if !is_raised(disk, Doubt::Repaired) && !is_raised(disk, Doubt::PartOfADrive) {
            return remove(disk, WITNESSES);
        }
    }
    let mut witnesses: BTreeSet<DeviceId> = disk.load(Table::State, WITNESSES).unwrap_or_default();
    if peer.is_some_and(|peer| witnesses.insert(peer)) {
        disk.save(Table::State, WITNESSES, &witnesses);
    }
    let has_met_all = others(membership, me).all(|it| witnesses.contains(&it));
    if has_met_all {
        remove(disk, &key(Doubt::PartOfADrive));
        remove(disk, FORGOTTEN);
    }
    let ledger = Ledger::load(disk).unwrap_or_default();
    let has_every_mark = ledger.is_within(log) && (ledger.is_complete() || has_met_all);
    if has_every_mark && !is_rolled_back && is_raised(disk, Doubt::Repaired) {
        remove(disk, &key(Doubt::Repaired));
        ledger.mark_complete(disk);
    }
}

/// A person has decided that the marks which this device has are all that it will get.
pub(crate) fn overrule(cx: &mut Context, log: &Log) {
    let disk = &mut *cx.disk;
    [DOUBT, FORGOTTEN, REMEMBERED, WITNESSES].into_iter().for_each(|prefix| remove(disk, prefix));
    if let Some(ledger) = Ledger::load(disk) {
        ledger.limited_to(log).mark_complete(disk);
    }
    renew_memento(cx);
}
