//! Giving a member a laptop's own writes that it is about to show, when no other log has room for them.
//!
//! A cache has only merged records, which nobody has signed. If the laptop were lost or revoked, its member would go on
//! showing a value that no shelter could take from it. So the member keeps the signed writes too, as ones that wait.

use std::collections::BTreeSet;

use floodline_disk::{Disk, Table};
use floodline_record::RecordId;

use crate::LinkId;
use crate::context::Context;
use crate::custody::Standing;
use crate::hub::{Hub, Waiting};
use crate::link::fault::Fault;
use crate::link::message::{Refresh, ToMember};
use crate::link::{LOCAL, Links};
use crate::log::Handed;
use crate::log::indexed::IndexedLog;
use crate::member::Outbox;
use crate::membership::Membership;
use crate::storage::budget::Budget;
use crate::storage::eviction::Use;
use crate::sync::Exchanges;
use crate::version::Position;

/// The most that one member is sent with a refresh. A write is no use without its writer's earlier ones, so if those
/// are more than this, none is sent.
const MAX_BYTES: u64 = 128 << 10;
/// A member takes them only while the writes that wait there have less than this part of its disk.
const SHARE: u64 = 32;

impl Hub {
    pub(super) fn send_last_copies(
        &mut self,
        cx: &mut Context,
        outbox: &Outbox,
        links: &mut Links,
        exchanges: &Exchanges,
        id: LinkId,
        refresh: &Refresh,
    ) {
        let has_follower = self.keepers.iter().any(|&keeper| exchanges.follows_lean(keeper).is_some());
        if id == LOCAL || has_follower || !self.members[&id].is_full() {
            return;
        }
        let updated = refresh.updates.iter().map(|update| update.record());
        let records: BTreeSet<RecordId> = updated.chain(refresh.copies.iter().map(|&(record, _)| record)).collect();
        let mut writes = outbox.awaited();
        writes.retain(|write| {
            write.standing == Standing::Saved
                && !self.exported.has(write.position.into())
                && !self.members[&id].last_copies.has(write.id)
        });
        writes.sort_by_key(|write| write.id.seq);
        let is_shown = |id| outbox.get(id).is_some_and(|own| records.contains(&own.record));
        writes.truncate(writes.iter().rposition(|write| is_shown(write.id)).map_or(0, |last| last + 1));

        let (mut copies, mut bytes) = (Vec::new(), 0);
        for write in writes {
            let Some(handed) = outbox.handed(&*cx.disk, write.id).filter(|_| bytes < MAX_BYTES) else {
                return;
            };
            bytes += handed.write.bytes();
            copies.push((handed, write.position));
        }
        if let Some(member) = self.members.get_mut(&id).filter(|_| !copies.is_empty()) {
            copies.iter().for_each(|(handed, _)| member.last_copies.add(handed.write.update.id));
            links.send(cx, id, ToMember::LastCopies(copies));
        }
    }
}

impl Waiting {
    /// The member's part. It lets go of a copy like any placed write that it holds, once that is safe elsewhere.
    /// Returns whether there was room.
    pub(crate) fn take_last_copy(
        &mut self,
        budget: Budget,
        disk: &mut dyn Disk,
        membership: &Membership,
        log: &IndexedLog,
        (handed, position): (Handed, Position),
    ) -> Result<bool, Fault> {
        let (id, bytes) = (handed.write.update.id, handed.write.bytes());
        if disk.bytes(Table::Waiting) + bytes > disk.capacity() / SHARE || !budget.fits(Use::Notice, bytes) {
            return Ok(false);
        }
        handed.write.verify(membership)?;
        if !log.heads().has(id) && !self.has_unplaced(id) {
            self.put(disk, handed, Some(position));
        }
        Ok(true)
    }
}
