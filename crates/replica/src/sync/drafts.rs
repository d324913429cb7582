//! Feeding a keeper that takes segments only, without sealing the hub's log.
//!
//! Members are shown only what the keepers have, so a full keeper must be sent each write within a moment. Were the hub to
//! seal for that, a busy camp would make a segment of every write or two, and each segment costs about 200 bytes on every
//! link of a province. So the hub packs its latest entries as a *draft*, which is a segment to the keeper, and leaves them
//! loose. Vehicles take the longer segments that the hub seals later. See journal/one-position-for-a-write.md.

use floodline_disk::Disk;

use crate::Millis;
use crate::camp::sealing::LEAN_SEAL;
use crate::context::Context;
use crate::log::{Log, Offset, Segment};
use crate::timers::Timer;
use crate::version::Span;

/// Bounds the entries, with their bodies, that are read for one draft.
const MAX_LOADED_BYTES: u32 = 256 << 10;

/// How much of the log one keeper may be sent in drafts.
#[derive(Default)]
pub(super) struct Drafts {
    end: Offset,
    next: Millis,
}

impl Drafts {
    pub fn reach(&self, offset: Offset) -> bool {
        offset < self.end
    }

    /// Takes in the latest entries, unless that was done only a moment ago. Returns whether there were any.
    pub fn extend(&mut self, cx: &mut Context, log: &Log) -> bool {
        if self.end == log.end() {
            return false;
        } else if cx.now < self.next {
            cx.timers.set(Timer::Offer, self.next);
            return false;
        }
        (self.end, self.next) = (log.end(), cx.now + LEAN_SEAL);
        true
    }
}

/// The draft that begins with the loose entry at that offset.
pub(super) fn draft(disk: &dyn Disk, log: &Log, offset: Offset) -> Option<(Span, Vec<u8>)> {
    let (mut entries, mut bytes) = (Vec::new(), 0);
    let first = log.items_from(offset).next()?.1.span;
    for (index, (_, item)) in (0..).zip(log.items_from(offset)) {
        let follows = item.span.stream == first.stream && (index == 0 || item.needs.is_empty());
        if !follows || item.sealed || bytes >= MAX_LOADED_BYTES {
            break;
        }
        entries.push(log.entry(disk, item.span.end())?);
        bytes += item.bytes;
    }
    let (count, bytes) = (!entries.is_empty()).then(|| Segment::seal_next(&entries))?;
    Some((Span { last: entries[count - 1].position.n, ..first }, bytes))
}
