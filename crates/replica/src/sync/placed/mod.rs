//! Establishing that a write has the position that some device has named for it.
//!
//! Receipts speak of positions. A writer that believed a false position would take the receipts for another write as its
//! own, and let go of the only copy. So no mark rests on one device's word: a second device must have found the write at
//! that position in its own log. That is the writer itself, or a hub that did not name the position, or else a witness
//! that signs an [`Attestation`].

mod attestation;
mod doubts;
mod tellers;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::Disk;
use floodline_record::{DeviceId, UpdateId};

pub(crate) use self::attestation::Attestation;
pub(crate) use self::doubts::{Doubts, Verdict};
pub(crate) use self::tellers::Tellers;
use crate::log::Log;
use crate::version::{Position, Span};

/// Somebody's word that this write has this position.
type Claim = (UpdateId, Position);

/// Whether a hub's word for a position adds to that of `teller`, who named it. A carrier may only have repeated what the
/// stream's owner told it.
fn can_second(hub: DeviceId, teller: DeviceId, position: Position) -> bool {
    hub != teller && hub != position.stream.0.device
}

fn spans_of(positions: impl IntoIterator<Item = Position>) -> Vec<Span> {
    let positions = Vec::from_iter(BTreeSet::from_iter(positions));
    let runs = positions.chunk_by(|one, next| one.stream == next.stream && next.n - one.n == 1);
    runs.map(|run| Span { last: run[run.len() - 1].n, ..run[0].into() }).collect()
}

/// The writes at those of these positions whose summaries the log retains.
fn writes_at(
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
pub(crate) fn check(disk: &dyn Disk, log: &Log, claims: impl IntoIterator<Item = Claim>) -> BTreeMap<Claim, bool> {
    let (loose, others): (Vec<_>, Vec<_>) =
        claims.into_iter().partition(|&(write, position)| log.loose_position(write) == Some(position));
    let found = writes_at(disk, log, others.iter().map(|&(_, position)| position));
    let checked = others.into_iter().filter_map(|claim| Some((claim, *found.get(&claim.1)? == claim.0)));
    checked.chain(loose.into_iter().map(|claim| (claim, true))).collect()
}

pub(crate) fn is_false(disk: &dyn Disk, log: &Log, claim: Claim) -> bool {
    check(disk, log, [claim]).get(&claim) == Some(&false)
}
