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

/// The writes at those of these positions whose summaries the log retains.
pub fn writes_at(
    disk: &dyn Disk,
    log: &Log,
    positions: impl IntoIterator<Item = Position>,
) -> BTreeMap<Position, UpdateId> {
    let mut found = BTreeMap::new();
    for part in spans_of(positions).into_iter().flat_map(|span| log.retained(span)) {
        log.visit_stubs(disk, part, |n, stub| _ = found.insert(Position { stream: part.stream, n }, stub.id));
    }
    found
}

/// Whether each claim is true, for those on which the log can tell.
pub fn check(disk: &dyn Disk, log: &Log, claims: impl IntoIterator<Item = Claim>) -> BTreeMap<Claim, bool> {
    let (loose, others): (Vec<_>, Vec<_>) =
        claims.into_iter().partition(|&(write, position)| log.loose_position(write) == Some(position));
    let found = writes_at(disk, log, others.iter().map(|&(_, position)| position));
    let checked = others.into_iter().filter_map(|claim| Some((claim, *found.get(&claim.1)? == claim.0)));
    checked.chain(loose.into_iter().map(|claim| (claim, true))).collect()
}

pub fn is_false(disk: &dyn Disk, log: &Log, claim: Claim) -> bool {
    check(disk, log, [claim]).get(&claim) == Some(&false)
}
