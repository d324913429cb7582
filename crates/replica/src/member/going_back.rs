//! Keeping leases when a hub takes the cache back to its own vector, and has no copies of them to send.
//!
//! The cache is then ahead of the hub only by updates that the device has not shown. A leased copy that has none of those
//! is exact as of the hub's vector once it has the updates that it missed. Only the member can tell which copies those are.

use std::collections::BTreeMap;

use floodline_disk::Disk;
use floodline_record::{Record, RecordId, Update};
use serde::{Deserialize, Serialize};

use super::{Cache, Pinning};
use crate::client::Loss;
use crate::context::Context;
use crate::link::Links;
use crate::link::message::Refresh;
use crate::version::HighWaterMarks;

/// What a hub or a vehicle knows of the leases that its first refresh will list as lapsed.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Missed {
    /// Every update that the hub's log is sure to have.
    pub heads: HighWaterMarks,
    /// Those to the leased records that are at positions which the cache lacks. Nothing if the log cannot give them all.
    pub updates: Option<Vec<Update>>,
}

/// Nothing if the copy may have an update that is not in `heads`, or cannot tell whether it has one of `missed`.
fn as_of(heads: &HighWaterMarks, id: RecordId, mut copy: Record, missed: &[Update]) -> Option<Record> {
    let is_within = copy.last_edits()?.iter().all(|&edit| heads.has(edit))
        && (heads.has(id) || !copy.has_create())
        && copy.horizons().next().is_none();
    for update in missed {
        if !update.is_well_formed() || update.stands_for().next().is_some() {
            return None;
        }
        // The cache may have had it from a position that the hub lacks.
        if !copy.includes(id, update.id)? {
            copy.apply(update);
        }
    }
    is_within.then_some(copy)
}

/// A lease without those of the journal's edits that the hub lacks. The hub has all that the device has shown, so it has
/// shown none of them. Nothing if the hub may have such an edit from a writer that it no longer names.
fn without_unshown(heads: &HighWaterMarks, cache: &Cache, disk: &dyn Disk, id: RecordId) -> Option<Record> {
    let mut copy = Cache::folded(disk, id)?;
    for update in cache.unfolded(id) {
        if heads.get(update.id.writer) == 0 || update.stands_for().next().is_some() {
            return None;
        }
        if heads.has(update.id) {
            copy.apply(update);
        }
    }
    Some(copy)
}

impl Missed {
    /// Call it before the refresh is taken.
    pub(super) fn take(
        self,
        cx: &mut Context,
        links: &mut Links,
        cache: &mut Cache,
        loss: &mut Loss,
        refresh: &mut Refresh,
    ) {
        if loss.is_accepted() {
            cache.keep_last_copies(cx, links, &refresh.lapsed, &self.heads);
            loss.missed.clone_from(&self.updates);
        }
        self.keep_leases(cache, &*cx.disk, refresh);
    }

    /// Gives the refresh a copy in place of each lapsed lease that can be brought to the hub's vector.
    fn keep_leases(self, cache: &Cache, disk: &dyn Disk, refresh: &mut Refresh) {
        let mut by_record = BTreeMap::<_, Vec<_>>::new();
        let Some(updates) = self.updates else { return };
        for update in updates {
            by_record.entry(update.record()).or_default().push(update);
        }
        for id in std::mem::take(&mut refresh.lapsed) {
            let is_exact = matches!(cache.pinning(id), Some(Pinning::Lent | Pinning::Exact));
            let missed = by_record.remove(&id).unwrap_or_default();
            let at_hub = |copy: Option<Record>| as_of(&self.heads, id, copy.filter(|_| is_exact)?, &missed);
            match at_hub(cache.get(disk, id)).or_else(|| at_hub(without_unshown(&self.heads, cache, disk, id))) {
                Some(copy) => {
                    refresh.derived.insert(id);
                    refresh.copies.push((id, copy));
                }
                None => refresh.lapsed.push(id),
            }
        }
    }
}
