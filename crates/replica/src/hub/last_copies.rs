//! Giving a member a laptop's own writes that it is about to show, when no other log has room for them.
//!
//! A cache has only merged records, which nobody has signed. If the laptop were lost or revoked, its member would go on
//! showing a value that no shelter could take from it. So the member keeps the signed writes too, as ones that wait.

use std::collections::BTreeSet;

use floodline_disk::Table;
use floodline_record::RecordId;

use crate::custody::Standing;
use crate::link::LOCAL;
use crate::link::fault::Fault;
use crate::link::message::{Refresh, ToMember};
use crate::log::Handed;
use crate::storage::eviction::Use;
use crate::version::Position;
use crate::{LinkId, Replica};

/// The most that one member is sent with a refresh. A write is no use without its writer's earlier ones, so if those
/// are more than this, none is sent.
const MAX_BYTES: u64 = 128 << 10;
/// A member takes them only while the writes that wait there have less than this part of its disk.
const SHARE: u64 = 32;

impl Replica {
    pub(super) fn send_last_copies(&mut self, id: LinkId, refresh: &Refresh) {
        let has_follower = self.hub.keepers.iter().any(|&keeper| self.exchanges.follows_lean(keeper).is_some());
        if id == LOCAL || self.has_cache() || has_follower || !self.hub.members[&id].is_full() {
            return;
        }
        let updated = refresh.updates.iter().map(|update| update.record());
        let records: BTreeSet<RecordId> = updated.chain(refresh.copies.iter().map(|&(record, _)| record)).collect();
        let mut writes = self.outbox.awaited();
        writes.retain(|write| {
            write.standing == Standing::Saved
                && !self.hub.exported.has(write.position.into())
                && !self.hub.members[&id].last_copies.has(write.id)
        });
        writes.sort_by_key(|write| write.id.seq);
        let is_shown = |id| self.outbox.get(id).is_some_and(|own| records.contains(&own.record));
        writes.truncate(writes.iter().rposition(|write| is_shown(write.id)).map_or(0, |last| last + 1));

        let (mut copies, mut bytes) = (Vec::new(), 0);
        for write in writes {
            let Some(handed) = self.outbox.handed(&*self.cx.disk, write.id).filter(|_| bytes < MAX_BYTES) else {
                return;
            };
            bytes += handed.write.bytes();
            copies.push((handed, write.position));
        }
        if let Some(member) = self.hub.members.get_mut(&id).filter(|_| !copies.is_empty()) {
            copies.iter().for_each(|(handed, _)| member.last_copies.add(handed.write.update.id));
            self.send(id, ToMember::LastCopies(copies));
        }
    }

    /// The member's part. It lets go of them like any placed write that it holds, once they are safe elsewhere.
    pub(crate) fn take_last_copies(&mut self, copies: Vec<(Handed, Position)>) -> Result<(), Fault> {
        for (handed, position) in copies {
            let (id, bytes) = (handed.write.update.id, handed.write.bytes());
            if self.cx.disk.bytes(Table::Waiting) + bytes > self.cx.disk.capacity() / SHARE
                || !self.fits(Use::Notice, bytes)
            {
                break;
            }
            handed.write.verify(&self.membership)?;
            if !self.log.heads().has(id) && !self.waiting.has_unplaced(id) {
                self.waiting.put(&mut *self.cx.disk, handed, Some(position));
            }
        }
        Ok(())
    }
}
