//! How a device's disk is shared out. These are pure sums: nothing here reads a row, or drops one.
//!
//! Everything that takes room is a [`Use`], and each must leave some of the disk free. The variants are the one order of
//! claims on a disk: as it fills, they are refused from first to last. Until the device's own writes have taken
//! the room that is promised to them, summaries and second copies leave that too. Free room is counted as the store
//! counts it, with its overhead.

use floodline_disk::{Disk, Table};
use floodline_record::MAX_WRITE_BYTES;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// A copy that may make things quicker.
    Spare,
    /// A body that needs this device, or a row of a small device's index.
    Carry,
    /// The third copy of a write that has just been made. It has a little room that no backlog of bodies can take.
    FreshCopy,
    Summaries,
    Notice,
    /// The only other copy of a neighbour's text. See [`Budget::left_by_second_copy`].
    SecondCopy,
    /// The same for its summary alone, so that a family still finds the name.
    SecondSummary,
    /// What segments leave out. It has a small share of its own.
    Pasts,
    OwnWrite,
    /// Bringing the cache up to date, without which own writes cannot leave the outbox.
    Refresh,
}

impl Use {
    /// The percentage of the disk that must stay free after it.
    fn leaves(self) -> u64 {
        match self {
            Self::Spare => 40,
            Self::Carry => 24,
            Self::FreshCopy | Self::Summaries => 22,
            Self::Notice => 8,
            Self::SecondCopy | Self::SecondSummary => 6,
            Self::Pasts | Self::OwnWrite => 3,
            Self::Refresh => 1,
        }
    }
}

/// How a device stands, as it tells its hub.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Room {
    /// It would take a spare copy.
    #[default]
    Ample,
    Tight,
    Full,
}

/// With this percentage free, a vehicle pledges even what it can never let go of, since that brings marks sooner.
const NEARLY_EMPTY: u64 = 99;
/// With less than this percentage free, everything that is safe elsewhere is let go.
const LOW: u64 = 32;
/// A device becomes full with less than this percentage free, a little before it has to refuse a pledged copy.
const FULL_BELOW: u64 = 27;
/// It stays full until it has this much again, so that its camp does not change keepers with every write.
const FULL_UNTIL: u64 = 30;
/// Bodies leave room for a small device's segments to grow to this percentage. A hub that has no room for summaries cannot
/// keep its camp up to date, or pass on what the camp has written since.
const LOG_SHARE: u64 = 22;
/// The most of the room that is set aside for the cache and the log that also counts against the thresholds above. With
/// no more than this, a device whose files take half of its capacity is not full. The store keeps an eighth of that capacity.
const MOST_WITHHELD: u64 = 10;
/// The most that own writes may be waiting to take in the cache, unless that room can be lent. With more, a device that
/// is only half full would have no room for a neighbour's third copy.
const MOST_PROMISED: u64 = 38;
/// The percentages that segments and notices may have however full the disk is, or a device that is full of its own writes
/// would never hear of anything.
const LEAST_SEGMENTS: u64 = 4;
const LEAST_NOTICES: u64 = 2;
/// On a phone of 64 MB, that is about 40,000 names.
const LEAST_NAMES: u64 = 1;
/// The percentage that even own writes leave for copies in transit, and the most that those may take of what is unused.
/// The first is enough for the largest bundle on a disk of 8 MB.
const TRANSIT: (u64, u64) = (3, 25);
/// What a sixteenth of a disk in own writes takes in the outbox and the cache together, with what they must leave free.
pub const OWN_PERCENT: u64 = 18;
/// A segment is split above 64 KB, unless it is a single update.
pub const LARGEST_SEGMENT_BYTES: u64 = (64 << 10) + MAX_WRITE_BYTES as u64;
/// The most that the summaries of unpledged copies may take before no further third copy is kept.
const THIRD_SUMMARIES: u64 = 2;
/// A second copy of a text leaves room for this many of its size, up to this percentage, so that long texts cannot
/// use up the room for short ones and for summaries.
const TEXT_MARGIN: (u64, u64) = (64, 2);
/// With less than this percentage free, a hub takes a second copy of text only if no member can, since the camp
/// depends on its room for the names that vehicles bring. See journal/full-camps.md.
const HUB_TEXT_LEAVES: u64 = 20;
/// The row of a report or a sighting is within this. A few bulky rows would use up the room that is left for those.
const SMALL_ROW_BYTES: u64 = 1024;

/// How many bytes may be in transit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransitRoom {
    pub total: u64,
    /// The part of that which may be pinned, and so cannot be won back for the device's own writes.
    pub pinned: u64,
    /// What one more pinned segment may take all the same, where news has no other way. It leaves own writes no slack.
    pub last_resort: u64,
}

/// The bytes of the two parts of a second copy, or of several.
#[derive(Clone, Copy, Debug, Default)]
pub struct CopySize {
    pub summary: u64,
    pub text: u64,
}

/// A disk's figures at one moment, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Budget {
    capacity: u64,
    free: u64,
    /// What own writes will take in the cache, once they are in this device's view.
    promised: u64,
    /// Others' writes may borrow that room.
    is_lending: bool,
    is_handheld: bool,
    /// The part of [`LOG_SHARE`] that segments have yet to take.
    for_the_log: u64,
    /// What the index has in memory, and has yet to store.
    owed: u64,
    /// Copies in transit that may not be dropped.
    pinned: u64,
    outbox: u64,
    cache: u64,
    parity: u64,
    segments: u64,
    notices: u64,
}

impl Budget {
    pub fn of(disk: &dyn Disk) -> Self {
        Self {
            capacity: disk.capacity(),
            free: disk.room(),
            promised: 0,
            is_lending: false,
            is_handheld: false,
            for_the_log: 0,
            owed: 0,
            pinned: 0,
            outbox: disk.bytes(Table::Outbox),
            cache: disk.bytes(Table::Cache),
            parity: disk.bytes(Table::Parity),
            segments: disk.bytes(Table::Segments),
            notices: disk.bytes(Table::Notices),
        }
    }

    /// Sets aside the room that the cache and the index are going to need.
    pub fn owing(self, cache: u64, index: u64) -> Self {
        Self { promised: cache, owed: index, ..self }
    }

    /// Lends the cache's room to other devices' writes, if `will_get_it_back`. That is asked only when it matters.
    pub fn lending_if(self, will_get_it_back: impl FnOnce() -> bool) -> Self {
        Self { is_lending: self.promised > self.share(MOST_WITHHELD) && will_get_it_back(), ..self }
    }

    /// The room of `droppable` copies in transit counts as free. A disk with no room may be overdrawn by its uncommitted
    /// changes, and does not say how far, so then nothing counts as free until something has been dropped.
    pub fn with_transit(self, droppable: u64, pinned: u64) -> Self {
        Self { free: if self.free == 0 { 0 } else { self.free + droppable }, pinned, ..self }
    }

    pub fn for_transit(&self) -> TransitRoom {
        // A handheld's index goes by what is really free.
        let spares = self.share(if self.is_handheld { FULL_BELOW } else { Use::Notice.leaves() });
        let beyond = |kept: u64| (self.free + self.pinned).saturating_sub(kept + self.promised + self.owed);
        let least = self.share(TRANSIT.0).min(beyond(self.share(Use::Refresh.leaves())));
        let total = beyond(spares).clamp(least, self.share(TRANSIT.1));
        let pinned = beyond(self.share(Use::Summaries.leaves() - TRANSIT.0)).clamp(least, total);
        let due = self.share(OWN_PERCENT).saturating_sub(self.outbox).max(self.share(Use::Refresh.leaves()));
        TransitRoom { total, pinned, last_resort: beyond(due).saturating_sub(self.pinned) }
    }

    pub fn after_freeing(self, bytes: u64) -> Self {
        Self { free: self.free + bytes, ..self }
    }

    /// Sets aside the log's share.
    pub fn on_a_handheld(self) -> Self {
        Self { is_handheld: true, for_the_log: self.share(LOG_SHARE).saturating_sub(self.segments), ..self }
    }

    /// For deciding how many segments to drop, since dropping them only to set their room aside would gain nothing.
    pub fn without_log_share(self) -> Self {
        Self { for_the_log: 0, ..self }
    }

    /// What a body must leave free on top of its threshold.
    fn set_aside(&self) -> u64 {
        self.promised.max((self.promised + self.for_the_log).min(self.share(MOST_WITHHELD)))
    }

    /// That percentage of the disk.
    pub fn share(&self, percent: u64) -> u64 {
        self.capacity / 100 * percent
    }

    /// What other devices' writes must leave free, for a threshold of `percent`.
    fn left_by_others(&self, percent: u64) -> u64 {
        let for_the_cache = self.share(Use::OwnWrite.leaves()) + if self.is_lending { 0 } else { self.promised };
        for_the_cache.max(self.share(percent) + self.promised.min(self.share(MOST_WITHHELD)))
    }

    /// The same for other devices' bodies, which also leave the log its share.
    fn left_by_bodies(&self, percent: u64) -> u64 {
        self.left_by_others(percent).max(self.share(percent) + self.set_aside().min(self.share(MOST_WITHHELD)))
    }

    /// The part of the room for own writes that they have yet to take. A device promises them a sixteenth of its
    /// capacity, and a write with many fields takes over twice its size in the outbox and the cache together.
    fn due_to_own_writes(&self) -> u64 {
        self.share(Use::Summaries.leaves()).saturating_sub(self.outbox)
    }

    /// What a second copy of that size must leave free. On a phone of 64 MB that has written nothing, that is 24% for a
    /// text of 30 KB, and just over 22% for one of 3 KB. On a busy phone it is 8% and just over 6%.
    fn left_by_second_copy(&self, what: Use, bytes: u64) -> u64 {
        let margin = bytes.saturating_mul(TEXT_MARGIN.0).min(self.share(TEXT_MARGIN.1));
        let floor = self.left_by_others(what.leaves()).max(self.due_to_own_writes());
        floor + if what == Use::SecondCopy { margin } else { 0 }
    }

    pub fn fits(&self, what: Use, bytes: u64) -> bool {
        let least = |used: u64, percent| used.saturating_add(bytes) < self.share(percent);
        let last_of_the_room = self.left_by_others(Use::OwnWrite.leaves());
        let (free, kept) = match what {
            Use::Refresh => (self.free, self.share(what.leaves())),
            Use::OwnWrite if self.promised > self.share(MOST_PROMISED) && !self.is_lending => return false,
            Use::OwnWrite => return !self.is_too_full_to_write(bytes),
            Use::Spare => (self.free, self.share(what.leaves()) + self.promised),
            Use::Carry | Use::FreshCopy => (self.free, self.left_by_bodies(what.leaves())),
            // Most of what summaries leave is for own writes, and some of those may be here already.
            Use::Summaries if least(self.segments, LEAST_SEGMENTS) => {
                (self.free, last_of_the_room.max(self.share(what.leaves()).saturating_sub(self.outbox + self.cache)))
            }
            Use::Summaries => (self.free, self.left_by_others(Use::Notice.leaves()).max(self.due_to_own_writes())),
            Use::SecondCopy | Use::SecondSummary => (self.free, self.left_by_second_copy(what, bytes)),
            Use::Notice if least(self.notices, LEAST_NOTICES) => (self.free, last_of_the_room),
            Use::Notice | Use::Pasts => (self.free, self.left_by_others(what.leaves())),
        };
        free >= kept.saturating_add(bytes).saturating_add(self.owed)
    }

    /// Whether an own write of that size lacks free room. Parity costs it nothing: that lives in what own writes leave.
    pub fn is_too_full_to_write(&self, bytes: u64) -> bool {
        let for_transit = self.share(TRANSIT.0).saturating_sub(self.pinned);
        let kept = self.share(Use::Refresh.leaves()) + for_transit + self.promised + self.owed;
        self.free + self.parity < kept.saturating_add(bytes)
    }

    pub fn has_room_for_second_copy(&self, copy: CopySize) -> bool {
        self.fits(if copy.text == 0 { Use::SecondSummary } else { Use::SecondCopy }, copy.summary + copy.text)
    }

    /// Whether an unpledged third copy may be kept beside the copies that have `used` so much. It may have the log's
    /// share, since what the log would put there is on other disks.
    pub fn has_room_for_third_copy(&self, used: CopySize, copy: CopySize) -> bool {
        used.summary + copy.summary <= self.share(THIRD_SUMMARIES)
            && self.without_log_share().fits(Use::Carry, copy.summary + copy.text)
    }

    /// Whether a hub should keep the text of a second copy without first asking its members.
    pub fn hub_can_spare_room(&self) -> bool {
        self.free >= self.share(HUB_TEXT_LEAVES).max(self.due_to_own_writes() + self.share(LEAST_SEGMENTS))
    }

    pub fn is_nearly_empty(&self) -> bool {
        self.free >= self.share(NEARLY_EMPTY)
    }

    /// Whether there is room for what is only nice to have.
    pub fn has_room_to_spare(&self) -> bool {
        self.free >= self.share(LOW) + self.promised
    }

    /// Whether everything that is safe elsewhere should be let go.
    pub fn is_low(&self) -> bool {
        !self.has_room_to_spare() || self.shortfall(0) > 0
    }

    /// Whether taking `bytes` more would leave the device short of full.
    pub fn stays_below_full(&self, bytes: u64) -> bool {
        self.free >= self.share(FULL_BELOW) + self.set_aside() + self.owed + bytes
    }

    /// How the device stands now, if it stood so `before`.
    pub fn room(&self, before: Room) -> Room {
        match self.free >= self.left_by_bodies(if before == Room::Full { FULL_UNTIL } else { FULL_BELOW }) {
            true if self.fits(Use::Spare, 0) => Room::Ample,
            true => Room::Tight,
            false => Room::Full,
        }
    }

    /// How much would have to go, for the device not to be full and to take a load of `bytes`.
    pub fn shortfall(&self, bytes: u64) -> u64 {
        let wanted = self.share(FULL_UNTIL).max(self.share(Use::Carry.leaves()).saturating_add(bytes));
        wanted.saturating_add(self.set_aside()).saturating_sub(self.free)
    }

    /// Whether `bytes` more would leave the cache its room, with the parity that there is.
    pub fn has_room_beside_parity(&self, bytes: u64) -> bool {
        self.free >= bytes.saturating_add(self.share(Use::Refresh.leaves()) + self.promised)
    }

    /// Whether a small device's index may store a record or a link of that size. A small one may take the disk a
    /// little below the threshold of summaries, so that a person in a segment that only just fitted can still be shown.
    pub fn has_room_to_index(&self, bytes: u64) -> bool {
        let percent = if bytes <= SMALL_ROW_BYTES { Use::Summaries.leaves() - 1 } else { Use::Carry.leaves() };
        self.free >= self.share(percent) + bytes
    }

    /// What a handheld's names keep even when its own writes are refused, once those have had the room that is promised to
    /// them. It may be its camp's hub, and sightings that no neighbour can find are of little use.
    pub fn least_names(&self) -> u64 {
        if self.is_handheld && self.outbox + self.cache >= self.share(OWN_PERCENT) {
            self.share(LEAST_NAMES)
        } else {
            0
        }
    }

    pub fn has_room_for_names(&self) -> bool {
        self.free >= self.share(Use::Notice.leaves())
    }

    /// How much may move from one table to another in one commit, which needs room for both copies.
    pub fn movable_bytes(&self) -> u64 {
        (self.capacity / 32).min(256 << 10)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: u64 = 7_000_000;
    const PERCENT: u64 = CAPACITY / 100;

    fn with_free(percent: u64) -> Budget {
        Budget {
            capacity: CAPACITY,
            free: percent * PERCENT,
            segments: 10 * PERCENT,
            notices: 2 * PERCENT,
            ..Budget::default()
        }
    }

    #[test]
    fn uses_are_refused_in_order_as_the_disk_fills() {
        use Use::*;
        let order = [Spare, Carry, FreshCopy, Summaries, Notice, SecondCopy, SecondSummary, OwnWrite, Refresh];
        for percent in 0..=100 {
            let busy = Budget { outbox: 22 * PERCENT, ..with_free(percent) };
            let fitting = order.map(|what| busy.fits(what, 1000));
            assert!(fitting.is_sorted(), "with {percent}% free: {fitting:?}");
            let quiet =
                [Spare, Carry, Summaries, Notice, OwnWrite, Refresh].map(|it| with_free(percent).fits(it, 1000));
            assert!(quiet.is_sorted(), "with {percent}% free: {quiet:?}");
        }
    }

    #[test]
    fn a_half_full_device_takes_a_third_copy_whatever_it_has_written() {
        // Half of the device's cap, of which the store keeps an eighth.
        let half_full = Budget { free: CAPACITY - CAPACITY * 4 / 7, ..with_free(0) };
        for promised in (0..=MOST_PROMISED).map(|percent| percent * PERCENT) {
            let budget = half_full.owing(promised, 0);
            assert!(budget.fits(Use::Carry, 100 << 10));
            assert_ne!(budget.room(Room::Full), Room::Full);
        }
        assert!(!with_free(60).owing((MOST_PROMISED + 1) * PERCENT, 0).fits(Use::OwnWrite, 1));
    }

    #[test]
    fn no_other_devices_write_takes_the_caches_room_unless_that_is_lent() {
        for (free, promised) in (0..=100).flat_map(|free| (0..=MOST_PROMISED).map(move |promised| (free, promised))) {
            let budget = Budget { segments: 0, ..with_free(free) }.owing(promised * PERCENT, 0);
            let is_taken = [Use::Spare, Use::Carry, Use::Summaries, Use::Notice, Use::Pasts]
                .into_iter()
                .any(|what| budget.fits(what, PERCENT));
            let after = Budget { free: budget.free.saturating_sub(PERCENT), ..budget };
            assert!(!is_taken || after.fits(Use::Refresh, promised * PERCENT));
        }
    }

    #[test]
    fn bodies_leave_the_log_its_share_until_segments_have_taken_it() {
        let young = Budget { segments: (LOG_SHARE - 6) * PERCENT, ..with_free(29) }.on_a_handheld();
        assert!(!young.fits(Use::Carry, 1) && young.fits(Use::Summaries, 6 * PERCENT));
        assert!(Budget { segments: LOG_SHARE * PERCENT, ..young }.on_a_handheld().fits(Use::Carry, PERCENT));
    }

    #[test]
    fn own_writes_and_pledged_copies_always_leave_room_for_transit() {
        for budget in (0..=100).map(with_free).flat_map(|budget| [budget, budget.on_a_handheld()]) {
            let is_taken = budget.fits(Use::OwnWrite, PERCENT) || budget.fits(Use::Carry, PERCENT);
            let after = Budget { free: budget.free.saturating_sub(PERCENT), ..budget };
            assert!(!is_taken || after.for_transit().pinned >= 200_000);
            assert!(budget.for_transit().total <= budget.free);
        }
    }

    #[test]
    fn copies_in_transit_do_not_hide_that_a_disk_may_be_overdrawn() {
        let overdrawn = with_free(0).with_transit(10 * PERCENT, 0);
        assert!(!overdrawn.has_room_beside_parity(0));
        assert_eq!(overdrawn.for_transit().total, 0);
        assert!(with_free(1).with_transit(10 * PERCENT, 0).fits(Use::OwnWrite, PERCENT));
    }

    #[test]
    fn a_device_that_is_full_of_its_own_writes_still_takes_a_few_summaries() {
        let full = Budget { outbox: 90 * PERCENT, ..with_free(6) };
        assert!(Budget { segments: PERCENT, ..full }.fits(Use::Summaries, PERCENT));
        assert!(!Budget { segments: LEAST_SEGMENTS * PERCENT, ..full }.fits(Use::Summaries, PERCENT));
    }

    #[test]
    fn a_full_device_stays_full_until_it_has_made_the_room_that_it_was_short_of() {
        let full = with_free(FULL_BELOW - 1);
        assert_eq!(full.room(Room::Tight), Room::Full);
        let almost = Budget { free: full.free + full.shortfall(0) - 1, ..full };
        assert_eq!((almost.room(Room::Full), almost.room(Room::Tight)), (Room::Full, Room::Tight));
        assert_eq!(Budget { free: almost.free + 1, ..full }.room(Room::Full), Room::Tight);
    }

    /// Keeps second copies with that much text until one is refused. Returns how many there were.
    fn fill(budget: &mut Budget, text: u64) -> u64 {
        let (copy, before) = (CopySize { summary: 200, text }, budget.free);
        while budget.has_room_for_second_copy(copy) {
            budget.free -= copy.summary + copy.text;
        }
        (before - budget.free) / (copy.summary + copy.text)
    }

    #[test]
    fn second_copies_leave_only_room_for_shorter_ones_and_for_own_writes() {
        for (written, left_by_long_texts) in [(0, 24), (10, 14), (30, 8)] {
            let mut budget = Budget { outbox: written * PERCENT, ..with_free(FULL_BELOW) };
            fill(&mut budget, 30_000);
            assert_eq!(budget.free / PERCENT, left_by_long_texts);
            let floor = (left_by_long_texts - TEXT_MARGIN.1) * PERCENT;
            assert!(fill(&mut budget, 1000) >= 50);
            assert!((0..1200).contains(&(budget.free - floor - 1200 * TEXT_MARGIN.0)));
            assert!(fill(&mut budget, 0) >= 50);
            assert!((0..200).contains(&(budget.free - floor)));
            let hubs_floor = (26 - written.min(6)) * PERCENT;
            let can_spare = |free| Budget { free, ..budget }.hub_can_spare_room();
            assert_eq!([hubs_floor - 1, hubs_floor].map(can_spare), [false, true]);
            assert!(budget.fits(Use::OwnWrite, 18_u64.saturating_sub(written).max(2) * PERCENT));
        }
    }
}
