//! The waiting writes, with a queue for each thing that can fall due among them.
//!
//! A posted phone's writes may wait for days, in tens of thousands. Meanwhile every new entry, core, contact and tidying asks
//! what is due, so each question must cost only as much as its answer, or one look for each writer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeBounds};

use floodline_record::UpdateId;

use super::Wait;
use crate::Millis;
use crate::version::HighWaterMarks;

#[derive(Default)]
pub(super) struct Queues {
    writes: BTreeMap<UpdateId, Wait>,
    /// Those that have a position.
    placed: BTreeSet<UpdateId>,
    /// The others, by how many had been taken in before each.
    arrivals: BTreeSet<(u64, UpdateId)>,
    /// Those with no position that are not deferred.
    placeable: BTreeSet<UpdateId>,
    /// Those that are deferred, by when that ends.
    deferred: BTreeSet<(Millis, UpdateId)>,
    #[cfg(test)]
    pub looks: std::cell::Cell<usize>,
}

fn set<T: Ord>(queue: &mut BTreeSet<T>, entry: Option<T>, is_listed: bool) {
    match entry {
        Some(entry) if is_listed => _ = queue.insert(entry),
        Some(entry) => _ = queue.remove(&entry),
        None => {}
    }
}

/// The entries of a queue that are within `heads`, and after each writer's the first that is not.
fn through_heads<'a>(queue: &'a BTreeSet<UpdateId>, heads: &'a HighWaterMarks) -> impl Iterator<Item = UpdateId> + 'a {
    let mut rest = queue.range(..);
    std::iter::from_fn(move || {
        let &id = rest.next()?;
        if !heads.has(id) {
            rest = queue.range((Bound::Excluded(UpdateId { seq: u32::MAX, ..id }), Bound::Unbounded));
        }
        Some(id)
    })
}

impl Queues {
    /// This alone decides which queues a write is in.
    fn list(&mut self, id: UpdateId, wait: &Wait, is_listed: bool) {
        let (is_unplaced, is_deferred) = (wait.position.is_none(), wait.deferred_until.is_some());
        set(&mut self.placed, (!is_unplaced).then_some(id), is_listed);
        set(&mut self.arrivals, is_unplaced.then_some((wait.number, id)), is_listed);
        set(&mut self.placeable, (is_unplaced && !is_deferred).then_some(id), is_listed);
        set(&mut self.deferred, wait.deferred_until.map(|until| (until, id)), is_listed);
    }

    /// The write must not be here yet.
    pub fn insert(&mut self, id: UpdateId, wait: Wait) {
        self.list(id, &wait, true);
        assert!(self.writes.insert(id, wait).is_none(), "a waiting write was listed twice");
    }

    pub fn remove(&mut self, id: UpdateId) -> Option<Wait> {
        self.count_look();
        self.writes.remove(&id).inspect(|wait| self.list(id, wait, false))
    }

    pub fn change(&mut self, id: UpdateId, change: impl FnOnce(&mut Wait)) {
        if let Some(mut wait) = self.remove(id) {
            change(&mut wait);
            self.insert(id, wait);
        }
    }

    fn count_look(&self) {
        #[cfg(test)]
        self.looks.set(self.looks.get() + 1);
    }

    pub fn len(&self) -> usize {
        self.writes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn get(&self, id: UpdateId) -> Option<&Wait> {
        self.count_look();
        self.writes.get(&id)
    }

    fn listed(&self, id: UpdateId) -> (UpdateId, &Wait) {
        (id, self.get(id).expect("a write leaves its queues as it leaves"))
    }

    /// Those in a range that have no position, deferred or not.
    pub fn unplaced(&self, ids: impl RangeBounds<UpdateId>) -> impl DoubleEndedIterator<Item = (UpdateId, &Wait)> {
        let writes = self.writes.range(ids).inspect(|_| self.count_look());
        writes.filter(|(_, wait)| wait.position.is_none()).map(|(&id, wait)| (id, wait))
    }

    pub fn placed(&self) -> impl Iterator<Item = (UpdateId, &Wait)> {
        self.placed.iter().map(|&id| self.listed(id))
    }

    /// Those with no position that came after `count` others had been taken in.
    pub fn arrived_since(&self, count: u64) -> impl Iterator<Item = (UpdateId, &Wait)> {
        self.arrivals.range((count, UpdateId::default())..).map(|&(_, id)| self.listed(id))
    }

    /// Those that could be placed next in a log with these `heads`. It must have a writer's earlier writes first.
    pub fn next_in_turn<'a>(&'a self, heads: &'a HighWaterMarks) -> impl Iterator<Item = (UpdateId, &'a Wait)> {
        through_heads(&self.placeable, heads).map(|id| self.listed(id))
    }

    pub fn count_unplaced(&self) -> usize {
        self.arrivals.len()
    }

    /// Returns the writes whose deferrals have ended.
    pub fn end_deferrals(&mut self, now: Millis) -> BTreeSet<UpdateId> {
        let mut ended = BTreeSet::new();
        while let Some(&(_, id)) = self.deferred.first().filter(|(until, _)| *until <= now) {
            self.change(id, |wait| wait.deferred_until = None);
            ended.insert(id);
        }
        ended
    }
}
