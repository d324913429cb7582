//! Establishing that a write has the position that some device has named for it.
//!
//! Receipts speak of positions. A writer that believed a false position would take the receipts for another write as its
//! own, and let go of the only copy. So no mark rests on one device's word: a second device must have found the write at
//! that position in its own log. That is the writer itself, or a hub that did not name the position, or else a witness
//! that signs an [`Attestation`]. The writer is told at once, and stores that the position is confirmed, so no later hub asks again.

#[cfg(test)]
mod crowd_tests;
mod doubts;
mod questions;
mod tellers;
#[cfg(test)]
mod tests;

pub(crate) use floodline_custody::claims::*;
pub(crate) use floodline_custody::notices::attestation;
pub(crate) use floodline_custody::notices::attestation::Attestation;
use floodline_record::DeviceId;

pub(crate) use self::doubts::{Doubts, Verdict};
pub(crate) use self::questions::Questions;
pub(crate) use self::tellers::Tellers;
use crate::version::Position;

/// Whether a hub's word for a position adds to that of `teller`, who named it. A carrier may only have repeated what the
/// stream's owner told it.
fn can_second(hub: DeviceId, teller: DeviceId, position: Position) -> bool {
    hub != teller && hub != position.stream.0.device
}
