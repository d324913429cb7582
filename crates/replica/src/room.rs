//! Staying inside the disk's cap: what may be let go, and what is refused.
//!
//! Everything that takes room is a [`Use`]. As the disk fills they are refused in order, spare copies first, and the
//! last of the room is kept for the device's own writes.

use floodline_disk::{Disk, Table};
use floodline_fleet::{Claims, Role};
use serde::{Deserialize, Serialize};

use crate::custody::COPIES;
use crate::holdings::Lot;
use crate::link::message::{Load, Offer, ToHub, Urgency};
use crate::timers::Timer;
use crate::vector::Span;
use crate::{Millis, Replica};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Use {
    /// A copy that may make things quicker.
    Spare,
    /// A body that needs this device, or a row of a small device's index.
    Carry,
    Summaries,
    Notice,
    /// What slices leave out. It has a small share of its own.
    Pasts,
    OwnWrite,
    /// Bringing the pocket up to date, without which own writes cannot leave the outbox.
    Refresh,
}

impl Use {
    /// The percentage of the disk that must stay free after it.
    fn leaves(self) -> u64 {
        match self {
            Self::Spare => 40,
            Self::Carry => 24,
            Self::Summaries => 22,
            Self::Notice => 8,
            Self::Pasts | Self::OwnWrite => 3,
            Self::Refresh => 1,
        }
    }

    /// A table that may have this percentage however full the disk is, or a device full of its own writes
    /// would never hear of anything.
    fn least(self) -> Option<(Table, u64)> {
        match self {
            Self::Summaries => Some((Table::Slices, 4)),
            Self::Notice => Some((Table::Notices, 2)),
            _ => None,
        }
    }
}

/// How a device stands, as it tells its hub.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Room {
    /// It would take a spare copy.
    #[default]
    Ample,
    Tight,
    Full,
}

const EMPTY_PARCEL_BYTES: u64 = 32;
/// With less free, everything that is safe elsewhere is let go.
const LOW: u64 = 32;
/// A device is full below the first of these, and until it is above the second again.
const FULL: (u64, u64) = (27, 30);
/// With no more than this set aside, a device whose files take half of its capacity is not full. The store keeps an
/// eighth of that capacity for itself.
const MOST_WITHHELD: u64 = 10;
/// The most of a handheld's disk that parcels on their way from one vehicle to another can claim.
const PASSING_THROUGH: u64 = 5;
/// What a small device could get again, in the order in which it is given up: the most of the disk that each
/// may take, and the least that it is squeezed to. Slices go last, because a vehicle that lacks one which this
/// device has dropped can be given nothing that came after it, not even the camp's own news.
/// Names keep room for all that one full pass can bring, or some would be forgotten before anyone could search.
const SHARES: [(Table, u64, u64); 3] = [(Table::Records, 14, 3), (Table::Names, 16, 10), (Table::Slices, 38, 0)];

fn share(disk: &dyn Disk, percent: u64) -> u64 {
    disk.capacity() / 100 * percent
}

pub(crate) fn has_room_to_index(disk: &dyn Disk, bytes: u64) -> bool {
    disk.room() >= share(disk, Use::Carry.leaves()) + bytes
}

pub(crate) fn has_room_for_names(disk: &dyn Disk) -> bool {
    disk.room() >= share(disk, Use::Notice.leaves())
}

impl Replica {
    fn share(&self, percent: u64) -> u64 {
        share(&*self.cx.disk, percent)
    }

    /// The room that own writes will take in the pocket.
    fn promised(&self) -> u64 {
        if self.has_pocket() { self.outbox.beyond_bytes() } else { 0 }
    }

    /// What other devices' writes must leave, so as to leave `percent` of the disk besides the room that is promised.
    /// Own writes that have no place cannot enter the pocket yet, so their room is lent meanwhile, if there are enough
    /// shelters and vehicles to take the copies back.
    fn leaving_for_others(&self, percent: u64) -> u64 {
        let can_be_relieved = |weakest: Role| {
            let is_firm = |it: &&Claims| it.role > self.me.role && it.role >= weakest && !self.roll.is_lost(it.device);
            self.roll.certificates().map(|it| &it.claims).filter(is_firm).count() >= COPIES
        };
        let (promised, most) = (self.promised(), self.share(MOST_WITHHELD));
        if promised <= most || self.outbox.unplaced().next().is_none() || !can_be_relieved(Role::Drone) {
            self.share(percent) + promised
        } else if can_be_relieved(Role::Truck) {
            self.share(percent) + most
        } else {
            // A drone may be full for good, so it lends only what the pocket can do without.
            (self.share(percent) + most).max(self.share(Use::OwnWrite.leaves()) + promised)
        }
    }

    fn is_free(&self, percent: u64) -> bool {
        self.cx.disk.room() >= self.share(percent) + self.promised()
    }

    /// Whether there is room as things are.
    pub(crate) fn fits(&self, what: Use, bytes: u64) -> bool {
        let is_least = what.least().is_some_and(|(table, least)| self.cx.disk.bytes(table) + bytes < self.share(least));
        let bytes = bytes.saturating_add(self.log.index().owed_bytes());
        let may_borrow = !matches!(what, Use::OwnWrite | Use::Spare);
        let leaving = |what: Use| {
            let percent = if is_least { Use::OwnWrite } else { what }.leaves();
            if may_borrow { self.leaving_for_others(percent) } else { self.share(percent) + self.promised() }
        };
        let kept = match what {
            Use::Refresh => self.share(what.leaves()),
            // Parity costs them nothing. It lives in what they leave, and is trimmed to that.
            Use::OwnWrite => return self.cx.disk.room() + self.cx.disk.bytes(Table::Parity) >= leaving(what) + bytes,
            // Most of what summaries leave is for own writes, and some of those may be here already.
            Use::Summaries => {
                let settled = if is_least { self.cx.disk.bytes(Table::Pocket) } else { 0 };
                let own = self.cx.disk.bytes(Table::Outbox) + settled;
                leaving(Use::Notice).max(self.share(what.leaves()).saturating_sub(own))
            }
            _ => leaving(what),
        };
        self.cx.disk.room() >= kept.saturating_add(bytes)
    }

    /// The room that it tries to have, so as not to be full and to take a load.
    fn wanted_for(&self, bytes: u64) -> u64 {
        self.share(FULL.1).max(self.share(Use::Carry.leaves()).saturating_add(bytes))
    }

    /// Gives up parity until `bytes` more would leave the pocket its room.
    pub(crate) fn trim_parity(&mut self, bytes: u64) {
        let needed = bytes.saturating_add(self.share(Use::Refresh.leaves()) + self.promised());
        while self.cx.disk.room() < needed && self.outbox.parity.give_up_a_stripe(&mut *self.cx.disk) {}
    }

    /// As `fits`, but lets go of what it may before saying no.
    pub(crate) fn has_room(&mut self, what: Use, bytes: u64) -> bool {
        if what != Use::Spare && !self.fits(what, bytes) && self.log.index().owed_bytes() > 0 {
            // What the index owes is only an estimate, and a generous one.
            self.log.fold_all(&mut self.cx);
        }
        // Looking for something to let go is slow, and finds nothing new until receipts have come.
        let has_looked =
            self.room_made.is_some_and(|(when, wanted)| when == self.cx.now && wanted >= self.wanted_for(bytes));
        if what != Use::Spare && !self.fits(what, bytes) && !has_looked {
            self.evict(true, self.wanted_for(bytes));
        }
        let fits = self.fits(what, bytes);
        if fits && what == Use::OwnWrite {
            // It counted on the room that parity takes.
            self.trim_parity(bytes);
        }
        fits
    }

    pub(crate) fn has_room_for(&mut self, offer: Offer, expected: u64) -> bool {
        let bytes = u64::from(offer.bytes);
        match offer.urgency {
            // It is for the records that this device and its camp have written.
            _ if matches!(offer.load, Load::Report(asker, _) if asker == self.me.device) => {
                self.has_room(Use::Refresh, bytes)
            }
            // Without a lot's empty parcel, no receipt can be given for its updates that have no body.
            _ if bytes <= EMPTY_PARCEL_BYTES => self.has_room(Use::Notice, bytes),
            Urgency::Spread if self.can_pass_through(bytes + expected) => true,
            Urgency::Spare | Urgency::Spread => self.has_room(Use::Spare, bytes + expected),
            _ => self.has_room(Use::Carry, bytes + expected),
        }
    }

    /// A busy handheld hub never has room for spare copies, and may be the only way from one route to another.
    fn can_pass_through(&self, bytes: u64) -> bool {
        let passing = self.hold.parcels.values().filter(|manifest| manifest.is_passing_through(self.cx.now));
        self.me.role == Role::Handheld
            && self.cx.disk.room() >= self.share(FULL.0) + self.promised() + self.log.index().owed_bytes() + bytes
            && passing.map(|manifest| u64::from(manifest.bytes)).sum::<u64>() + bytes <= self.share(PASSING_THROUGH)
    }

    /// Whether there is room for what is only nice to have.
    pub(crate) fn has_room_to_spare(&self) -> bool {
        self.is_free(LOW)
    }

    pub(crate) fn is_full(&self) -> bool {
        self.room == Room::Full
    }

    /// How much may move from one table to another in one commit, which needs room for both copies.
    pub(crate) fn movable_bytes(&self) -> u64 {
        (self.cx.disk.capacity() / 32).min(256 << 10)
    }

    pub(crate) fn refuse_carry(&mut self) {
        self.tally.refused_carries += 1;
        self.set_room(Room::Full);
        self.cx.timers.set(Timer::MakeRoom, self.cx.now + Millis::minutes(1));
    }

    fn set_room(&mut self, room: Room) {
        if std::mem::replace(&mut self.room, room) != room {
            self.tell_hub(ToHub::Room(room));
            self.reconsider();
        }
    }

    /// Whether a device of that role could let go of the whole of this span.
    pub(crate) fn is_safe_elsewhere(&self, span: Span, role: Role) -> bool {
        Lot::both(span).into_iter().all(|lot| self.holders_of(lot).relieve(role))
    }

    pub(crate) fn make_room(&mut self) {
        self.evict(!self.is_free(LOW), self.wanted_for(0));
        let needed = self.leaving_for_others(if self.is_full() { FULL.1 } else { FULL.0 });
        self.set_room(match self.cx.disk.room() >= needed {
            true if self.fits(Use::Spare, 0) => Room::Ample,
            true => Room::Tight,
            false => Room::Full,
        });
        if self.is_full() {
            self.restore_own_writes();
        }
        self.publish_anchor();
        let resumable: Vec<_> = self.exchanges.keys().copied().filter(|&id| self.may_resume(id)).collect();
        resumable.into_iter().for_each(|id| self.review_following(id));
        if !self.is_full() {
            self.invite_refused();
            self.invite_offers();
        }
    }

    fn evict(&mut self, low: bool, wanted: u64) {
        self.room_made = low.then_some((self.cx.now, wanted));
        self.drop_answers(low || self.me.role.is_vehicle());
        if self.me.role == Role::Shelter {
            return;
        }
        self.evict_parcels(low);
        self.drop_backfilled();
        for (table, most, least) in SHARES {
            let (used, wanted) = (self.cx.disk.bytes(table), wanted.saturating_add(self.promised()));
            let squeezed = self.cx.disk.room() < wanted;
            let short = wanted.saturating_add(self.share(1)).saturating_sub(self.cx.disk.room());
            let limit = if squeezed { self.share(least).max(used.saturating_sub(short)) } else { u64::MAX }
                .min(self.share(most));
            if used > limit && !self.shrink(table, limit / 10 * 9, low) {
                // What comes later in the list is worth more than what is left of this.
                self.cx.timers.set(Timer::MakeRoom, self.cx.now + Millis(1));
                break;
            }
        }
        self.drop_relieved_waiting();
        self.review_old_volumes();
    }

    /// Returns whether it has finished.
    fn shrink(&mut self, table: Table, bytes: u64, low: bool) -> bool {
        let role = self.me.role;
        match table {
            Table::Records => {
                let local = |id: floodline_record::RecordId| self.roll.camp_of(id.writer.device) == self.me.camp;
                return self.log.trim_records(&mut self.cx, bytes, local);
            }
            Table::Names => self.log.trim_names(&mut *self.cx.disk, bytes),
            _ if role == Role::Truck && !low => {}
            _ => {
                // Members whose pockets are behind would have to be sent copies of everything once the floor passed them.
                self.refresh_members(true);
                let spare = self.spare_slices(bytes);
                self.log.drop_slices(&mut self.cx, &spare);
            }
        }
        true
    }

    /// A keeper holds on to its camp's bodies while it has room and their summaries, so that the camp can read them.
    /// A vehicle holds on to those that it spreads.
    fn evict_parcels(&mut self, low: bool) {
        let role = self.me.role;
        let unneeded = |lot: &Lot| {
            let is_read = self.keeper && !self.log.floor().has(lot.span);
            let useful = if role.is_vehicle() { self.hold.parcels[lot].spreads(*lot) } else { is_read };
            let must_stay = self.hold.parcels[lot].is_passing_through(self.cx.now) && !self.is_full();
            !must_stay && (low || !useful) && {
                let holders = self.holders_of(*lot);
                holders.relieve(role) && (holders.is_spread() || (low && !role.is_vehicle()))
            }
        };
        let lots: Vec<_> = self.hold.parcels.keys().copied().filter(unneeded).chain(self.delivered()).collect();
        self.hold.evict(&mut *self.cx.disk, &self.log, &lots);
    }
}
