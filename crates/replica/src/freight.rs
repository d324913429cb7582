//! Freight: what a contact would carry, in a form that can be put on a drive.
//!
//! Each piece proves itself, and is checked as a peer's would be. A drive makes no pledge, so neither loading one
//! nor losing one changes what is custodied.

use std::ops::{AddAssign, Bound};
use std::sync::Arc;

use floodline_api::Doubt;
use floodline_disk::Table;
use floodline_fleet::Role;
use serde::{Deserialize, Serialize};

use crate::board::Notice;
use crate::cargo::{Hold, Provenance};
use crate::client::{raise_doubt, settle_doubt};
use crate::fault::Fault;
use crate::holdings::Lot;
use crate::link::LOCAL;
use crate::link::message::{Load, Offer, Urgency};
use crate::log::{Position, Slice};
use crate::room::Use;
use crate::rows::{decode, encode};
use crate::timers::Timer;
use crate::vector::Span;
use crate::{Millis, Replica};

/// About how much one call loads.
const LOAD_BYTES: usize = 512 << 10;

/// One piece. The same thing makes the same bytes on every device.
#[derive(Clone, Serialize, Deserialize)]
pub struct Freight(#[serde(with = "serde_bytes")] Vec<u8>);

impl Freight {
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }
}

#[derive(Serialize, Deserialize)]
enum Piece {
    Notice(Arc<Notice>),
    Slice(Span, #[serde(with = "serde_bytes")] Vec<u8>),
    Parcel(Lot, #[serde(with = "serde_bytes")] Vec<u8>),
}

impl From<Piece> for Freight {
    fn from(piece: Piece) -> Self {
        Self(encode(&piece))
    }
}

/// How far loading has got. The default is the start.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Bookmark(Next);

/// In the order in which they can be taken in.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
enum Next {
    #[default]
    Roll,
    SliceFrom(Position),
    ParcelAfter(Option<Lot>),
    Receipts,
}

#[derive(Serialize, Deserialize)]
pub struct Loaded {
    pub freight: Vec<Freight>,
    pub next: Option<Bookmark>,
}

/// What became of some pieces. Those that the device already had are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unloaded {
    pub new: u64,
    /// They depend on something that has not come.
    pub early: u64,
    pub no_room: u64,
    /// They were garbled, or falsely signed.
    pub refused: u64,
}

impl AddAssign for Unloaded {
    fn add_assign(&mut self, more: Self) {
        self.new += more.new;
        self.early += more.early;
        self.no_room += more.no_room;
        self.refused += more.refused;
    }
}

enum Outcome {
    New,
    Had,
    Early,
    NoRoom,
}

impl Replica {
    /// Some of what this device holds. Use it only after the next `poll` has succeeded.
    pub fn load(&mut self, from: Bookmark) -> Loaded {
        let (mut freight, mut bytes, mut next) = (Vec::new(), 0, Some(from.0));
        while let Some(at) = next.filter(|_| bytes < LOAD_BYTES) {
            let before = freight.len();
            next = self.load_next(at, &mut freight);
            bytes += freight[before..].iter().map(|piece| piece.0.len()).sum::<usize>();
        }
        Loaded { freight, next: next.map(Bookmark) }
    }

    fn load_next(&mut self, at: Next, freight: &mut Vec<Freight>) -> Option<Next> {
        match at {
            Next::Roll => {
                self.seal_all();
                self.publish_holdings();
                freight.extend(self.notices(true));
                Some(Next::SliceFrom(0))
            }
            Next::SliceFrom(from) => {
                let Some((position, item)) = self.log.items_from(from).find(|(_, item)| item.sealed) else {
                    return Some(Next::ParcelAfter(None));
                };
                let bytes = self.disk.get(Table::Slices, &position.to_be_bytes());
                freight.extend(bytes.map(|bytes| Piece::Slice(item.span, bytes).into()));
                Some(Next::SliceFrom(position + 1))
            }
            Next::ParcelAfter(last) => {
                let rest = (last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
                let Some((&lot, _)) = self.hold.parcels.range(rest).next() else { return Some(Next::Receipts) };
                freight
                    .extend(self.disk.get(Table::Parcels, &encode(&lot)).map(|bytes| Piece::Parcel(lot, bytes).into()));
                Some(Next::ParcelAfter(Some(lot)))
            }
            Next::Receipts => {
                freight.extend(self.notices(false));
                None
            }
        }
    }

    fn notices(&self, about_the_roll: bool) -> impl Iterator<Item = Freight> {
        let pins = self.board.versions(about_the_roll).into_keys();
        pins.filter_map(|pin| Some(Piece::Notice(self.board.get(pin)?.clone()).into()))
    }

    /// Takes in what it lacks and has room for. Nothing, if this is a handheld that keeps no log.
    pub fn unload(&mut self, freight: &[Freight]) -> Option<Unloaded> {
        if self.me.role == Role::Handheld && !self.keeper {
            return None;
        }
        let mut unloaded = Unloaded::default();
        for piece in freight {
            let outcome = match decode(&piece.0) {
                Some(Piece::Notice(notice)) => self.unload_notice(notice),
                Some(Piece::Slice(span, bytes)) => self.unload_slice(span, &bytes),
                Some(Piece::Parcel(lot, bytes)) => self.unload_parcel(lot, &bytes),
                None => Err(Fault::Garbled),
            };
            match outcome {
                Ok(Outcome::Had) => {}
                Ok(Outcome::New) => unloaded.new += 1,
                Ok(Outcome::Early) | Err(Fault::UnknownSigner) => unloaded.early += 1,
                Ok(Outcome::NoRoom) => unloaded.no_room += 1,
                Err(_) => unloaded.refused += 1,
            }
        }
        if unloaded.new > 0 {
            // The rest of the drive may have a mark of "do not disclose" on somebody whom this part has brought.
            raise_doubt(&mut *self.disk, Doubt::Restoring);
            self.cargo_changed();
            self.review_wishes();
            self.timers.set(Timer::PublishHoldings, self.now + Millis::seconds(1));
        }
        Some(unloaded)
    }

    /// Every piece of a drive has been through `unload`.
    pub fn finish_unloading(&mut self) {
        settle_doubt(&mut *self.disk, Doubt::Restoring);
    }

    fn unload_notice(&mut self, notice: Arc<Notice>) -> Result<Outcome, Fault> {
        let (pin, version) = (notice.pin, notice.version);
        if version <= self.board.version(pin) {
            return Ok(Outcome::Had);
        }
        self.take_notice(LOCAL, notice)?;
        Ok(match self.roll.get(pin.1) {
            None => Outcome::Early,
            Some(_) if self.board.version(pin) >= version => Outcome::New,
            Some(_) => Outcome::Had,
        })
    }

    fn unload_slice(&mut self, span: Span, bytes: &[u8]) -> Result<Outcome, Fault> {
        if self.log.vector().has(span) {
            return Ok(Outcome::Had);
        }
        let slice = Slice::verify(bytes, &self.roll)?;
        if slice.span != span {
            return Err(Fault::Garbled);
        }
        if !self.log.vector().admits(span, &slice.needs) {
            return Ok(Outcome::Early);
        }
        if !self.has_room(Use::Summaries, slice.bytes_on_disk(bytes, self.index.is_complete())) {
            return Ok(Outcome::NoRoom);
        }
        let new = self.log.add_slice(&mut *self.disk, &slice, bytes)?;
        self.last_slice = self.now;
        self.log_grew(&new);
        Ok(Outcome::New)
    }

    fn unload_parcel(&mut self, lot: Lot, bytes: &[u8]) -> Result<Outcome, Fault> {
        if !self.log.vector().has(lot.span) {
            return Ok(Outcome::Early);
        }
        if !self.log.retains(lot.span) || self.hold.held().covers(lot) {
            return Ok(Outcome::Had);
        }
        if !self.has_room_for(Offer::new(Urgency::Spare, Load::Parcel(lot), bytes.len() as u32), 0) {
            return Ok(Outcome::NoRoom);
        }
        let bodies = Hold::verify(&*self.disk, &mut self.log, &self.roll, lot, bytes)?;
        self.hold.stow(&mut *self.disk, lot, bytes, &bodies, Provenance::Spare, self.now);
        Ok(Outcome::New)
    }
}
