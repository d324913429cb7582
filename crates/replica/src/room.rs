//! Staying inside the disk's cap: what may be let go, and what is refused.
//!
//! As the disk fills, spare copies are refused first, then carrying, then summaries. The last of the
//! room is kept for the device's own writes.

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;

use crate::custody::{COPIES, Holders};
use crate::holdings::{Lane, Lot};
use crate::link::message::{Load, Offer, ToHub, Urgency};
use crate::timers::Timer;
use crate::vector::Span;
use crate::{Millis, Replica};

/// Percentages of the capacity that must stay free after taking each kind of thing.
const FREE_AFTER_SPARE: u64 = 40;
const FREE_AFTER_CARRY: u64 = 24;
const FREE_AFTER_SUMMARIES: u64 = 18;
const FREE_AFTER_THIRD_SUMMARY: u64 = 12;
const FREE_AFTER_NOTICE: u64 = 8;
const FREE_AFTER_OWN_WRITE: u64 = 3;
const FREE_AFTER_REFRESH: u64 = 1;
/// A log may take this much however full the disk is, or a device full of its own writes would never hear of others'.
const LEAST_LOG_SHARE: u64 = 4;
const EMPTY_PARCEL_BYTES: u64 = 32;
/// With less free, everything that is safe elsewhere is let go.
const LOW: u64 = 32;
/// A device is full below the first of these, and until it is above the second again.
const FULL: (u64, u64) = (27, 30);
/// What a small device could get again, in the order in which it is given up: the most of the disk that each
/// may take, and the least that it is squeezed to. Slices go last, because a vehicle that lacks one which this
/// device has dropped can be given nothing that came after it, not even the camp's own news.
const SHARES: [(Table, u64, u64); 3] = [(Table::Records, 14, 3), (Table::Names, 16, 4), (Table::Slices, 38, 0)];

pub(crate) fn has_room_to_index(disk: &dyn Disk, bytes: u64) -> bool {
    disk.room() >= disk.capacity() / 100 * FREE_AFTER_CARRY + bytes
}

impl Replica {
    fn share(&self, percent: u64) -> u64 {
        self.disk.capacity() / 100 * percent
    }

    fn leaves(&self, percent: u64, bytes: u64) -> bool {
        self.leaves_with(percent, bytes, 0)
    }

    fn leaves_with(&self, percent: u64, bytes: u64, freed: u64) -> bool {
        // Own writes cannot leave the outbox until the pocket has had room for them.
        let promised = if self.has_pocket() && percent > FREE_AFTER_REFRESH { self.outbox.beyond_bytes() } else { 0 };
        self.disk.room() + freed >= (self.share(percent) + promised).saturating_add(bytes)
    }

    /// As `leaves`, but lets go of what it may before saying no.
    fn can_leave(&mut self, percent: u64, bytes: u64) -> bool {
        // Looking for something to let go is slow, and finds nothing new until receipts have come.
        if !self.leaves(percent, bytes) && self.room_made != Some(self.now) {
            self.evict(true);
        }
        self.leaves(percent, bytes)
    }

    pub(crate) fn has_room_for(&mut self, offer: Offer, promised: u64) -> bool {
        let bytes = u64::from(offer.bytes);
        match offer.urgency {
            // It is for the records that this device and its camp have written.
            _ if matches!(offer.load, Load::Report(asker, _) if asker == self.me.device) => {
                self.has_room_to_write(bytes)
            }
            // Without a lot's empty parcel, no receipt can be given for its updates that have no body.
            _ if bytes <= EMPTY_PARCEL_BYTES => self.has_room_for_summaries(bytes),
            Urgency::Spare | Urgency::Spread => self.leaves(FREE_AFTER_SPARE, bytes + promised),
            _ => self.has_room_to_carry(bytes + promised),
        }
    }

    pub(crate) fn has_room_to_carry(&mut self, bytes: u64) -> bool {
        self.can_leave(FREE_AFTER_CARRY, bytes)
    }

    pub(crate) fn has_room_for_summaries(&mut self, bytes: u64) -> bool {
        let is_small = self.disk.bytes(Table::Slices) + bytes < self.share(LEAST_LOG_SHARE);
        // With few shelters, a write can be custodied only once some handheld has its past too.
        let is_needed = self.roll.shelter_sites().len() < COPIES;
        let free = if is_needed { FREE_AFTER_THIRD_SUMMARY } else { FREE_AFTER_SUMMARIES };
        let free = if is_small { 2 * FREE_AFTER_REFRESH } else { free };
        // Even the last of the index is worth less than that, but it goes only if that is enough.
        let index = self.disk.bytes(Table::Records);
        if !self.can_leave(free, bytes) && is_needed && self.has_pocket() && self.leaves_with(free, bytes, index) {
            self.shrink(Table::Records, 0, true);
        }
        self.leaves(free, bytes)
    }

    pub(crate) fn has_room_for_notice(&self, bytes: usize) -> bool {
        self.leaves(FREE_AFTER_NOTICE, bytes as u64)
            || (self.leaves(1, bytes as u64) && self.disk.bytes(Table::Notices) < self.share(2))
    }

    pub(crate) fn has_room_to_write(&mut self, bytes: u64) -> bool {
        self.can_leave(FREE_AFTER_OWN_WRITE, bytes)
    }

    pub(crate) fn has_room_to_refresh(&mut self, bytes: u64) -> bool {
        self.can_leave(FREE_AFTER_REFRESH, bytes)
    }

    /// Whether there is room for what is only nice to have.
    pub(crate) fn has_room_to_spare(&self) -> bool {
        self.leaves(LOW, 0)
    }

    /// How much may move from one table to another in one commit, which needs room for both copies.
    pub(crate) fn movable_bytes(&self) -> u64 {
        (self.disk.capacity() / 32).min(256 << 10)
    }

    pub(crate) fn refuse_carry(&mut self) {
        self.tally.refused_carries += 1;
        self.set_full(true);
        self.timers.set(Timer::MakeRoom, self.now + Millis::minutes(1));
    }

    fn set_full(&mut self, full: bool) {
        if std::mem::replace(&mut self.full, full) != full {
            if let Some(hub) = self.upstream {
                self.send(hub, ToHub::Full(full));
            }
            self.reconsider();
        }
    }

    /// Whether a device of that role could let go of the whole of this span.
    pub(crate) fn is_safe_elsewhere(&self, span: Span, role: Role) -> bool {
        Lane::BOTH
            .into_iter()
            .all(|lane| Holders::new(&self.roll, self.board.holders(Lot { lane, span })).relieve(role))
    }

    pub(crate) fn make_room(&mut self) {
        self.evict(!self.leaves(LOW, 0));
        self.set_full(!self.leaves(if self.full { FULL.1 } else { FULL.0 }, 0));
        if !self.full {
            self.exchanges.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.review_following(id));
            self.invite_refused();
            self.invite_offers();
        }
    }

    fn evict(&mut self, low: bool) {
        self.room_made = low.then_some(self.now);
        self.drop_answers(low || self.me.role.is_vehicle());
        if self.me.role == Role::Shelter {
            return;
        }
        self.evict_parcels(low);
        for (table, most, least) in SHARES {
            let (used, squeezed) = (self.disk.bytes(table), !self.leaves(FULL.1, 0));
            let short = self.share(FULL.1 + 1).saturating_sub(self.disk.room());
            let limit = if squeezed { self.share(least).max(used.saturating_sub(short)) } else { u64::MAX }
                .min(self.share(most));
            if used > limit {
                self.shrink(table, limit / 10 * 9, low);
            }
        }
        self.drop_relieved_waiting();
    }

    fn shrink(&mut self, table: Table, bytes: u64, low: bool) {
        let role = self.me.role;
        match table {
            Table::Records => {
                let local = |id: floodline_record::RecordId| self.roll.camp_of(id.writer.device) == self.me.camp;
                self.index.trim(&mut *self.disk, &self.log, bytes, local, self.now);
            }
            Table::Names => self.index.trim_names(&mut *self.disk, bytes),
            _ if role == Role::Truck && !low => {}
            _ => {
                // Members whose pockets are behind would have to be sent copies of everything once the floor passed them.
                self.refresh_guests(true);
                let end = self.log.prefix(bytes, |item| item.sealed, |item| self.is_safe_elsewhere(item.span, role));
                self.index.fold_all(&mut *self.disk, &self.log, self.now);
                self.log.drop_before(&mut *self.disk, end);
            }
        }
    }

    /// A keeper holds on to its camp's bodies while it has room, so that the camp can read them. A vehicle
    /// holds on to edits' bodies, which it spreads.
    fn evict_parcels(&mut self, low: bool) {
        let role = self.me.role;
        let unneeded = |lot: &Lot| {
            let useful = if role.is_vehicle() { lot.lane == Lane::Edits } else { self.keeper };
            (low || !useful) && {
                let holders = Holders::new(&self.roll, self.board.holders(*lot));
                holders.relieve(role) && (holders.is_spread() || (low && !role.is_vehicle()))
            }
        };
        let lots: Vec<_> = self.hold.parcels.keys().copied().filter(unneeded).collect();
        self.hold.evict(&mut *self.disk, &self.log, &lots);
    }
}
