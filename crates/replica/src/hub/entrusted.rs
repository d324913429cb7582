//! How long a hub counts on holders outside its camp, which may be gone with nobody knowing.

use std::collections::BTreeSet;

use floodline_disk::Disk;

use super::other_positions::OtherPositions;
use crate::Millis;
use crate::context::Context;
use crate::member::STUCK_AFTER;
use crate::version::Position;
use crate::waits::{Elapsed, Wait, Waits};

pub(crate) struct Entrusted {
    /// The positions that have been left to such holders.
    positions: Waits<Position>,
    /// The start of the longest of those waits that the last roundup still depended on.
    oldest: Option<Elapsed>,
    /// Since a contact last brought all the receipts that it had. Time counts against a holder only up to then, because a
    /// camp that is cut off cannot tell what the holder has done.
    news: Wait,
    pub other_positions: OtherPositions,
}

impl Entrusted {
    pub fn open(disk: &dyn Disk) -> Self {
        Self {
            positions: Waits::open(disk, "holders"),
            oldest: None,
            news: Wait::open(disk, "receipts"),
            other_positions: OtherPositions::open(disk),
        }
    }

    pub fn note_news(&mut self, cx: &mut Context) {
        self.news.restart(cx);
    }

    pub fn age_of_news(&self, cx: &Context) -> Option<Millis> {
        self.news.since().map(|since| cx.elapsed() - since)
    }

    pub fn has_recent_news(&self, cx: &Context) -> bool {
        self.age_of_news(cx).is_some_and(|age| age < STUCK_AFTER)
    }

    fn is_overdue(&self, since: Option<Elapsed>) -> bool {
        self.news.since().zip(since).is_some_and(|(news, since)| news - since >= STUCK_AFTER)
    }

    pub(super) fn still_trusts(&self, position: Position) -> bool {
        !self.is_overdue(self.positions.since(position))
    }

    /// Whether vehicles have long brought all their news, and some write is still left to holders that may be gone.
    pub fn has_trusted_too_long(&self) -> bool {
        self.is_overdue(self.oldest)
    }

    /// A roundup has found that these depend on such holders. It knows nothing of the writes of members that are away.
    pub(super) fn note_roundup(&mut self, cx: &mut Context, positions: &BTreeSet<Position>) {
        self.positions.include(cx, positions.iter().copied());
        self.oldest = positions.iter().filter_map(|&position| self.positions.since(position)).min();
    }
}
