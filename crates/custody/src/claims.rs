//! Checking, in a device's own log, somebody's word that a write has some position.

use std::collections::{BTreeMap, BTreeSet};

use floodline_context::version::{Position, Span};
use floodline_disk::Disk;
use floodline_log::Log;
use floodline_record::UpdateId;

/// Somebody's word that this write has this position.
pub type Claim = (UpdateId, Position);

pub fn spans_of(positions: impl IntoIterator<Item = Position>) -> Vec<Span> {
    let positions = Vec::from_iter(BTreeSet::from_iter(positions));
    let runs = positions.chunk_by(|one, next| one.stream == next.stream && next.n - one.n == 1);
    runs.map(|run| Span { last: run[run.len() - 1].n, ..run[0].into() }).collect()
}

/// The work that one step of a replica may still do in looking up positions, counted in summaries decoded.
pub struct Effort(usize);

impl Effort {
    /// Some tens of milliseconds. A step that is nearly spent may still decode one more segment.
    pub fn step() -> Self {
        Self(2048)
    }

    pub fn is_spent(&self) -> bool {
        self.0 == 0
    }

    /// Nothing if the log does not retain the summary at that position.
    pub fn write_at(&mut self, disk: &dyn Disk, log: &Log, position: Position) -> Option<UpdateId> {
        let (write, decoded) = log.id_at(disk, position);
        self.0 = self.0.saturating_sub(1 + decoded);
        write
    }

    /// Whether the claim is true. Nothing if the log cannot tell.
    pub fn check(&mut self, disk: &dyn Disk, log: &Log, (write, position): Claim) -> Option<bool> {
        if log.loose_position(write) == Some(position) {
            return Some(true);
        }
        Some(self.write_at(disk, log, position)? == write)
    }
}

/// The writes at those of these positions whose summaries the log retains.
pub fn writes_at(disk: &dyn Disk, log: &Log, positions: impl IntoIterator<Item = Position>) -> Vec<Claim> {
    let in_order = BTreeSet::from_iter(positions).into_iter();
    in_order.filter_map(|position| Some((log.id_at(disk, position).0?, position))).collect()
}

/// Whether each claim is true, for those on which the log can tell.
pub fn check(disk: &dyn Disk, log: &Log, claims: impl IntoIterator<Item = Claim>) -> BTreeMap<Claim, bool> {
    let mut claims = Vec::from_iter(claims);
    claims.sort_unstable_by_key(|&(_, position)| position);
    claims.into_iter().filter_map(|claim| Some((claim, Effort::step().check(disk, log, claim)?))).collect()
}

pub fn is_false(disk: &dyn Disk, log: &Log, claim: Claim) -> bool {
    check(disk, log, [claim]).get(&claim) == Some(&false)
}
