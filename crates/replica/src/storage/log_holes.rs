//! The holes in a log: slices that a device read, and had no room to keep.
//!
//! A receipt says that an update could be shown from this disk if two others were lost. That is not so of
//! anything that comes after a hole, until what fell through it is on three other disks, or is fetched again.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::Replica;
use crate::custody::COPIES;
use crate::custody::holdings::{Holdings, Lot};
use crate::gossip::state::{Board, Content, Topic};
use crate::log::Slice;
use crate::log::indexed::IndexedLog;
use crate::membership::Roll;
use crate::storage::eviction::{Room, Use};
use crate::storage::rows::Rows;
use crate::version::{Heads, Place, Span, Vector};

pub(crate) const KEY: &[u8] = b"hollow";

#[derive(Serialize, Deserialize)]
struct Hollow {
    /// As much of the log as is known to depend on no hole.
    sound: Vector,
    heads: Heads,
    holes: BTreeSet<Span>,
}

/// A log that has no holes has no row.
#[derive(Default)]
pub(crate) struct Holes(Option<Hollow>);

impl Holes {
    pub fn open(disk: &dyn Disk) -> Self {
        Self(disk.load(Table::State, KEY))
    }

    pub fn has_any(&self) -> bool {
        self.0.is_some()
    }

    pub(crate) fn spans(&self) -> impl Iterator<Item = Span> + '_ {
        self.0.iter().flat_map(|hollow| hollow.holes.iter().copied())
    }

    /// As much of the log as is on this disk, or safe elsewhere.
    pub(crate) fn sound_vector<'a>(&'a self, log: &'a IndexedLog) -> &'a Vector {
        self.0.as_ref().map_or(log.vector(), |hollow| &hollow.sound)
    }

    pub(crate) fn sound_heads<'a>(&'a self, log: &'a IndexedLog) -> &'a Heads {
        self.0.as_ref().map_or(log.heads(), |hollow| &hollow.heads)
    }

    /// The part of `held` that a receipt may speak of: the summaries are here too, and so is their past.
    pub(crate) fn pledgeable(&self, log: &IndexedLog, held: &Holdings) -> Holdings {
        let sound = self.sound_vector(log);
        let cut = |span: Span| Span { last: span.last.min(sound.get(span.stream)), ..span };
        whole(log, held)
            .lots()
            .map(|lot| Lot { span: cut(lot.span), ..lot })
            .filter(|lot| lot.span.first <= lot.span.last)
            .collect()
    }
}

/// A small device may keep a parcel after it has let go of the slice.
pub(crate) fn whole(log: &IndexedLog, held: &Holdings) -> Holdings {
    held.lots().flat_map(|lot| log.retained(lot.span).map(move |span| Lot { span, ..lot })).collect()
}

/// The summaries that three others have, with all their past. A receipt for a place says that much of the stream
/// up to it, and so does an anchor. None of the three lets go until firmer holders have taken over.
fn on_three_other_disks(board: &Board, me: DeviceId, roll: &Roll, log: &IndexedLog) -> Vector {
    let mut logs: BTreeMap<_, _> = board.holdings().iter().map(|(&holder, it)| (holder, it.ends())).collect();
    for notice in board.on(Topic::Anchor) {
        if let Some(Content::Anchor(anchor)) = notice.read() {
            logs.entry(notice.pin.1).or_default().merge(&anchor.vector);
        }
    }
    logs.retain(|&holder, _| holder != me && !roll.is_lost(holder));
    log.vector().reached_by(COPIES, &logs.into_values().collect::<Vec<_>>())
}

impl Replica {
    /// `span` is about to be read and not kept.
    pub(crate) fn note_hole(&mut self, span: Span) {
        if !self.may_forget(span) {
            let (sound, heads) = (self.log.vector(), self.log.heads());
            let hollow = self.hollow.0.get_or_insert_with(|| Hollow {
                sound: sound.clone(),
                heads: heads.clone(),
                holes: BTreeSet::new(),
            });
            hollow.holes.insert(span);
            self.cx.disk.save(Table::State, KEY, hollow);
        }
    }

    fn may_forget(&self, span: Span) -> bool {
        self.sheltered.has(span) || self.board.is_safe_elsewhere(&self.roll, span, self.me.role)
    }

    pub(crate) fn review_holes(&mut self) {
        let Some(mut hollow) = self.hollow.0.take() else { return };
        let (holes, sound) = (hollow.holes.len(), hollow.sound.total());
        self.sheltered.find(&self.board, &self.roll, &self.log);
        let elsewhere = on_three_other_disks(&self.board, self.me.device, &self.roll, &self.log);
        hollow.holes.retain(|&span| !self.log.retains(span) && !elsewhere.has(span) && !self.may_forget(span));
        let now_sound = self.log.without(hollow.holes.iter().copied());
        if hollow.holes.is_empty() {
            self.cx.disk.delete(Table::State, KEY);
        } else {
            hollow.heads.merge(&self.log.heads_within(&*self.cx.disk, &now_sound, &hollow.sound));
            hollow.sound.merge(&now_sound.beyond(&hollow.sound));
            let is_same = hollow.holes.len() == holes && hollow.sound.total() == sound;
            let hollow = self.hollow.0.insert(hollow);
            if is_same {
                return;
            }
            self.cx.disk.save(Table::State, KEY, hollow);
        }
        self.give_latest_receipts();
        self.review_all_awaited();
        self.publish_holdings();
    }

    /// The first place in each stream whose slice it wants again.
    pub(crate) fn wanted_again(&self) -> Vec<Place> {
        let gaps = self.gaps().filter_map(|gap| self.log.first_missing(gap)).map(Span::from);
        let wanted: BTreeSet<_> = self.hollow.spans().chain(gaps).filter(|&span| self.wants_again(span)).collect();
        let mut firsts: Vec<_> = wanted.into_iter().map(|span| Place { stream: span.stream, n: span.first }).collect();
        firsts.dedup_by_key(|place| place.stream);
        firsts
    }

    /// With room again, and few shelters to leave them to, it fills its holes, and fetches the summaries of bodies
    /// that need another holder.
    pub(crate) fn wants_again(&self, span: Span) -> bool {
        let is_short = || {
            self.room == Room::Ample
                && self.roll.has_few_shelters()
                && !self.board.is_safe_elsewhere(&self.roll, span, self.me.role)
        };
        self.log.vector().has(span) && !self.log.retains(span) && is_short()
    }

    /// Returns whether there was room.
    pub(crate) fn keep_again(&mut self, slice: &Slice, bytes: &[u8]) -> bool {
        let length = bytes.len() as u64;
        let fits = self.make_room_for(Use::Summaries, length);
        if fits {
            self.log.put_back(&mut *self.cx.disk, slice, bytes);
            self.review_holes();
        }
        fits
    }
}
