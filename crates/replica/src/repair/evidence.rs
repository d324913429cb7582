//! What the intact rows of a damaged disk say that its device had shown.

use std::collections::BTreeSet;

use floodline_disk::{Damage, Disk, Table};
use floodline_fleet::{Claims, Role};
use floodline_record::{DeviceId, Record, UpdateId};
use serde::de::DeserializeOwned;

use super::recent::LastChanges;
use super::unshared::{AloneSince, last_recoverable};
use crate::client::{History, Seen};
use crate::gossip::state::{Content, Notice};
use crate::log::{Entry, Handed, Sealed};
use crate::member::{Cache, Outbox, Settled};
use crate::storage::rows::{Rows, decode};
use crate::storage::stored_write::StoredWrite;
use crate::version::{HighWaterMarks, VersionVector};

pub(super) struct Evidence {
    pub past: Seen,
    /// The device can have shown nothing else, apart from the writes in its outbox.
    pub is_complete: bool,
    pub last_changes: Option<LastChanges>,
}

impl Evidence {
    /// The disk must still have all its intact rows.
    pub fn gather(disk: &dyn Disk, me: &Claims, damage: &Damage, damaged: &BTreeSet<Table>) -> Self {
        // Any contact leaves a trace in both of these tables, so a lack of traces counts only if one of them is whole.
        // If the damage took the tables' sizes, nothing can prove that, and one that still has rows must do. Otherwise a
        // laptop that has never met another device would withhold its intact records until a person told it to carry on.
        let would_have_trace = [Table::State, Table::Notices]
            .iter()
            .any(|table| !damaged.contains(table) || (damage.bytes_before.is_empty() && disk.bytes(*table) > 0));
        if would_have_trace && !has_trace_of_others(disk, me.device) {
            // It has shown only its own writes, and its outbox has all of those that are left.
            return Self { past: Seen::default(), is_complete: true, last_changes: None };
        }
        match past_shown(disk, me, damage, damaged) {
            Some(past) => {
                let last_changes = LastChanges::recover(disk, me).filter(|_| !damaged.contains(&Table::State));
                Self { past, is_complete: true, last_changes }
            }
            None => Self { past: part_of_past_shown(disk, me), is_complete: false, last_changes: None },
        }
    }
}

fn any_row<T: DeserializeOwned>(disk: &dyn Disk, table: Table, test: impl Fn(T) -> bool) -> bool {
    let mut is_found = false;
    disk.scan(table, &[], &mut |_, row| {
        is_found = decode(row).is_some_and(&test);
        !is_found
    });
    is_found
}

/// Whether any intact row shows that the device has ever had news of another.
fn has_trace_of_others(disk: &dyn Disk, me: DeviceId) -> bool {
    let is_anothers = |id: UpdateId| id.writer.device != me;
    let has_anothers = |seen: &Seen| {
        seen.updates.lasts().any(is_anothers) || seen.base.iter().any(|(stream, _)| stream.0.device != me)
    };
    let cache = Cache::open(disk, me);
    let has_anothers_edit = |copy: Record| copy.last_edits().is_none_or(|edits| edits.iter().copied().any(is_anothers));
    has_anothers(&Seen::everything_in(&cache.cut.vector))
        || has_anothers(History::open(disk, None).seen())
        || Settled::lasts(disk).lasts().next().is_some()
        || any_row(disk, Table::Notices, |notice: Notice| notice.pin.1 != me)
        || any_row(disk, Table::Segments, |segment: Sealed| segment.span.stream.0.device != me)
        || any_row(disk, Table::Loose, |it: Entry| it.position.stream.0.device != me || is_anothers(it.write.update.id))
        || any_row(disk, Table::Outbox, |StoredWrite(Handed { needs, seen, .. }, _)| {
            has_anothers(&seen) || has_anothers(&Seen::everything_in(&needs))
        })
        || cache
            .with_leases()
            .filter_map(|id| Some((id, cache.get(disk, id)?)))
            .any(|(id, copy)| (is_anothers(id) && copy.has_create()) || has_anothers_edit(copy))
}

/// At least all that the device has shown, if the intact rows can tell.
fn past_shown(disk: &dyn Disk, me: &Claims, damage: &Damage, damaged: &BTreeSet<Table>) -> Option<Seen> {
    let (cut, is_spared) = (Cache::open(disk, me.device).cut, |table| !damaged.contains(&table));
    let mut past = Seen::default();
    if is_spared(Table::State) {
        past = noted_as_shown(disk, &cut.heads);
    } else if me.role == Role::Shelter {
        (is_spared(Table::Segments) && is_spared(Table::Loose)).then_some(())?;
        past.base = ends_of_log(disk);
    } else {
        // Each page of the journal has the whole frontier.
        let has_frontier = disk.bytes(Table::CacheJournal) > 0 || (Cache::has_cut(disk) && !damage.may_leave_old_rows);
        (is_spared(Table::CacheJournal) && has_frontier).then_some(())?;
        past.base = cut.frontier;
    }
    if !is_spared(Table::Outbox) && !is_spared(Table::State) {
        // Nothing may name its last writes.
        return None;
    }
    past.updates.merge(&absent_own_writes(disk));
    Some(past)
}

/// What the intact rows name, if they cannot tell all that the device has shown.
fn part_of_past_shown(disk: &dyn Disk, me: &Claims) -> Seen {
    let mut past = noted_as_shown(disk, &Cache::open(disk, me.device).cut.heads);
    past.updates.merge(&absent_own_writes(disk));
    if me.role == Role::Shelter {
        // It may have shown all that is left of its log, and all that it had given receipts for.
        let mut logged = ends_of_log(disk);
        disk.each(Table::Notices, &[], |_, notice: Notice| {
            if notice.pin.1 == me.device
                && let Some(Content::Holdings(holdings)) = notice.read()
            {
                logged.merge(&holdings.ends());
            }
        });
        // No other device has the positions that it gave while it was alone.
        let was_alone = AloneSince::open(disk).is_some();
        logged.retain(|stream, _| stream.0.device != me.device || !was_alone);
        past.base.merge(&logged);
    }
    past
}

/// `included` has the device's own writes that its cache includes.
fn noted_as_shown(disk: &dyn Disk, included: &HighWaterMarks) -> Seen {
    let (mut past, outbox) = (History::open(disk, None).seen().clone(), Outbox::open(disk, included));
    outbox.pasts().for_each(|more| past.merge(more));
    past.updates.merge(&included.beyond(&outbox.write_cursor.written));
    past
}

fn ends_of_log(disk: &dyn Disk) -> VersionVector {
    let mut ends = VersionVector::default();
    disk.each(Table::Segments, &[], |_, Sealed { span, .. }| ends.raise(span.stream, span.last));
    disk.each(Table::Loose, &[], |_, Entry { position, .. }| ends.raise(position.stream, position.n));
    ends
}

/// The device's writes that have left the outbox, or have been lost from it.
fn absent_own_writes(disk: &dyn Disk) -> HighWaterMarks {
    let mut writes = Settled::lasts(disk);
    Outbox::named_and_absent(disk)
        .into_iter()
        .filter_map(|id| last_recoverable(disk, id))
        .for_each(|id| writes.add(id));
    writes
}
