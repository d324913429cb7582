//! Destroying what a disk already held when an erasure became final.
//!
//! It reads the log through, in steps, to learn which edits have the person's texts. It then stores each row that has
//! anything of theirs again, which [`super::disk`] makes harmless, and has the store overwrite what that freed. The work
//! is marked as done only after all that, so a device that is killed on the way starts again.

use std::collections::BTreeSet;

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_membership::condemned::{Condemned, SharedCondemned};
use floodline_record::RecordId;

use super::disk::remains;
use crate::Millis;
use crate::bodies::{Answers, BodyStore};
use crate::context::Context;
use crate::gossip::state::GossipState;
use crate::index::SearchAhead;
use crate::log::indexed::IndexedLog;
use crate::member::{Cache, Outbox};
use crate::repair::Orphans;
use crate::storage::rows::{encode, number_in};
use crate::timers::Timer;
use crate::version::VersionVector;

/// How many summaries are read between two turns of the host.
const UPDATES_A_STEP: u32 = 4096;
/// These are small, or are on small devices, so every row is looked at. Bundles are found through their index.
const READ_THROUGH: [Table; 7] = [
    Table::Outbox,
    Table::Waiting,
    Table::Loose,
    Table::Answers,
    Table::Cache,
    Table::CacheJournal,
    Table::CacheBodies,
];

/// The parts of a replica that keep rows which a sweep rewrites.
pub(crate) struct Holders<'a> {
    pub cx: &'a mut Context,
    pub log: &'a mut IndexedLog,
    pub body_store: &'a mut BodyStore,
    pub outbox: &'a mut Outbox,
    pub cache: &'a mut Cache,
    pub orphans: &'a Orphans,
    pub answers: &'a mut Answers,
    pub gossip: &'a GossipState,
    pub role: Role,
}

pub(crate) struct Sweep {
    condemned: SharedCondemned,
    search_ahead: SearchAhead,
    /// How many entries and edits were condemned at the last sweep, which the next commit makes durable.
    swept: (usize, usize),
    /// How far the log has been read for that many entries.
    read: (usize, VersionVector),
    is_wiping: bool,
}

impl Sweep {
    /// Call it before any erasure is read from the disk, so that one which the last run never dealt with counts as new.
    pub fn new(condemned: &SharedCondemned, search_ahead: SearchAhead) -> Self {
        let (entries, edits, is_destroyed) = condemned.progress();
        let swept = if is_destroyed { (entries, edits) } else { (0, 0) };
        Self { condemned: condemned.clone(), search_ahead, swept, read: Default::default(), is_wiping: false }
    }

    /// Does a step, if there is anything to do. Call it once before each commit.
    pub fn advance(&mut self, parts: Holders) {
        let (entries, edits, _) = self.condemned.progress();
        if parts.cx.is_read_only || ((entries, edits) == self.swept && !self.is_wiping) {
            return;
        }
        parts.cx.timers.set(Timer::Fold, parts.cx.now + Millis(1));
        if (entries, edits) == self.swept {
            self.is_wiping = false;
            return self.condemned.note_destroyed();
        }
        let has_new_entries = entries != self.swept.0;
        if has_new_entries && !self.read_some(&*parts.cx.disk, parts.log, entries) {
            return;
        }
        let (entries, edits, _) = self.condemned.progress();
        let condemned = self.condemned.get().clone();
        (self.swept, self.is_wiping) = ((entries, edits), true);
        if has_new_entries {
            parts.log.destroy(parts.cx, &condemned, &self.search_ahead);
        }
        destroy_copies(parts, &condemned);
    }

    /// Returns whether it has read the whole log.
    fn read_some(&mut self, disk: &dyn Disk, log: &IndexedLog, entries: usize) -> bool {
        if self.read.0 != entries {
            self.read = (entries, VersionVector::default());
        }
        let (read, mut room) = (&mut self.read.1, UPDATES_A_STEP);
        for (_, item) in log.items_from(0) {
            if read.has(item.span) {
                continue;
            } else if room == 0 {
                return false;
            }
            log.visit(disk, item.span, |_, update| _ = self.condemned.note([update]));
            read.raise(item.span.stream, item.span.last);
            room = room.saturating_sub(item.span.last + 1 - item.span.first);
        }
        true
    }
}

fn destroy_copies(parts: Holders, condemned: &Condemned) {
    let Holders { cx, log, body_store, outbox, cache, orphans, answers, gossip, role } = parts;
    let disk = &mut *cx.disk;
    answers.drop_untraceable(disk, log, gossip, role);
    // With no log, only a cached roster can tell which of its texts are the erased guest's, and only until it is stripped.
    for id in condemned.records() {
        drop_unneeded_texts(disk, cache, outbox, condemned, id);
    }
    let held = body_store.bundles_with(disk, log, condemned.texts().collect()).into_iter();
    let bundles = BTreeSet::from_iter(held.chain(orphans.bundles().copied()));
    let mut due = Vec::from_iter(bundles.iter().map(|body_range| (Table::Bundles, encode(body_range))));
    due.retain(|(table, key)| disk.get(*table, key).is_some_and(|row| remains(condemned, *table, key, &row).is_some()));
    for table in READ_THROUGH {
        disk.scan(table, &[], &mut |key, row| {
            due.extend(remains(condemned, table, key, row).map(|_| (table, key.to_vec())));
            true
        });
    }
    for (table, key) in due {
        let store_again =
            |disk: &mut dyn Disk| disk.get(table, &key).into_iter().for_each(|it| disk.put(table, &key, &it));
        match table {
            Table::Outbox => outbox.parity.around_a_change(disk, number_in(&key), store_again),
            _ => store_again(disk),
        }
    }
    body_store.forget_unpacked();
    disk.wipe_freed_space();
}

fn drop_unneeded_texts(disk: &mut dyn Disk, cache: &Cache, outbox: &Outbox, condemned: &Condemned, id: RecordId) {
    let Some(mut copy) = cache.get(disk, id) else { return };
    condemned.strip(id, &mut copy);
    let is_needed = |text: &_| copy.bodies().contains_key(text) || outbox.beyond_to(id).any(|own| own.id == *text);
    for text in cache.body_ids(disk, id).into_iter().filter(|text| !is_needed(text)) {
        Cache::drop_body(disk, id, text);
    }
}
