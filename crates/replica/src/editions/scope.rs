//! Which items of its log a device of a divided fleet feeds to a peer.
//!
//! Districts limit forwarding, and never validity: a log takes any item that it admits.

use floodline_disk::{Disk, Table};
use floodline_fleet::DistrictId;
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::Millis;
use crate::log::{Cuts, Offset};
use crate::storage::rows::Rows;
use crate::version::Span;

const KEY: &[u8] = b"arrivals";
/// A segment that no edition has covered for this long is offered in every district. It is well above the longest round
/// trip to a publisher, and the time that two standbys take to start.
pub(super) const OVERDUE_AFTER: Millis = Millis::hours(10 * 24);
/// The precision of the ages that are measured in days.
const MARK_EVERY: Millis = Millis::hours(3);

/// From this offset of the log on, items were taken in this district, or by a border carrier.
type Stay = (Offset, Option<DistrictId>);

/// Where and about when the items of the log arrived. Those before the first stay are from before the division.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Arrivals {
    stays: Vec<Stay>,
    /// Running times, each with the end of the log then. One at most is older than `OVERDUE_AFTER`.
    marks: Vec<(Millis, Offset)>,
}

impl Arrivals {
    pub fn open(disk: &dyn Disk) -> Self {
        disk.load(Table::State, KEY).unwrap_or_default()
    }

    pub fn is_in(&self, district: Option<DistrictId>) -> bool {
        self.stays.last().is_some_and(|&(_, last)| last == district)
    }

    pub fn begin_stay(&mut self, disk: &mut dyn Disk, end: Offset, district: Option<DistrictId>) {
        self.stays.pop_if(|&mut (from, _)| from == end);
        if !self.is_in(district) {
            self.stays.push((end, district));
        }
        disk.save(Table::State, KEY, self);
    }

    /// An item from before the division counts as taken in every district.
    pub fn was_taken_in(&self, district: DistrictId, offset: Offset) -> bool {
        self.stays.iter().rfind(|&&(from, _)| from <= offset).is_none_or(|&(_, then)| then == Some(district))
    }

    /// The first offset that was filled after the fleet was divided.
    pub fn divided_from(&self) -> Offset {
        self.stays.first().map_or(Offset::MAX, |&(from, _)| from)
    }

    pub fn mark(&mut self, disk: &mut dyn Disk, end: Offset, now: Millis) {
        if self.marks.last().is_none_or(|&(then, marked)| marked < end && now - then >= MARK_EVERY) {
            let overdue = self.marks.iter().take_while(|&&(then, _)| now - then >= OVERDUE_AFTER).count();
            self.marks.drain(..overdue.saturating_sub(1));
            self.marks.push((now, end));
            disk.save(Table::State, KEY, self);
        }
    }

    /// The items before this offset have been here for at least `age`.
    pub fn older_than(&self, age: Millis, now: Millis) -> Offset {
        self.marks.iter().rfind(|&&(then, _)| now - then >= age).map_or(0, |&(_, end)| end)
    }

    /// `uncovered_before` is the offset up to which the peer is also given any segment that no edition covers.
    pub fn scope(&self, me: DeviceId, peer: Option<DistrictId>, uncovered_before: Offset, cuts: &Cuts) -> Scope {
        Scope {
            stays: self.stays.clone(),
            me,
            peer,
            uncovered_before,
            common: cuts.common().total(),
            shares_own: false,
        }
    }
}

/// The items that go to one peer. The default is all of them.
#[derive(Default, PartialEq)]
pub(crate) struct Scope {
    stays: Vec<Stay>,
    me: DeviceId,
    peer: Option<DistrictId>,
    uncovered_before: Offset,
    /// Changes when more segments turn out to be from before the division.
    common: u64,
    /// This device's own uncovered segments go to the peer, whatever its district.
    shares_own: bool,
}

impl Scope {
    /// Whether the peer is outside this device's district, so that neither expects the other's segments.
    pub fn is_foreign(&self) -> bool {
        self.stays.last().is_some_and(|&(_, own)| own.is_none() || own != self.peer)
    }

    /// Whether the peer is left to learn of this district's news from its editions.
    pub fn keeps_news_home(&self) -> bool {
        let has_a_home = self.stays.last().is_some_and(|&(_, own)| own.is_some());
        self.is_foreign() && has_a_home && self.uncovered_before < Offset::MAX
    }

    pub fn sharing_own_if(self, shares_own: bool) -> Self {
        Self { shares_own, ..self }
    }

    /// Whether this device keeps its own segments from the peer.
    pub fn withholds_own(&self) -> bool {
        self.is_foreign() && !self.shares_own
    }

    pub fn includes(&self, cuts: &Cuts, offset: Offset, span: Span) -> bool {
        let Some(&(_, taken_in)) = self.stays.iter().rfind(|&&(from, _)| from <= offset) else { return true };
        if cuts.is_of_editions(span.stream) || cuts.common().has(span) {
            return true;
        }
        let (is_own, is_uncovered) = (span.stream.0.device == self.me, cuts.covered(span.stream) < span.last);
        match taken_in {
            // A border carrier has no publisher of its own, and the bodies that it has placed need shelters.
            None => is_own || is_uncovered,
            Some(_) if taken_in == self.peer => true,
            // A hub that has moved may have the only copies of its last segments.
            Some(_) => {
                is_uncovered && (offset < self.uncovered_before || (is_own && (self.shares_own || !self.is_foreign())))
            }
        }
    }
}
