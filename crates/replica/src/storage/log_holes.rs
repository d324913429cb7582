//! The holes in a log: segments that a device read, and had no room to keep.
//!
//! A receipt says that an update could be shown from this disk if two others were lost. That is not so of
//! anything that comes after a hole, until what fell through it is on three other disks, or is fetched again.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::Millis;
use crate::context::Context;
use crate::custody::COPIES;
use crate::custody::holdings::{BodyRange, Holdings};
use crate::custody::sheltered::Sheltered;
use crate::gossip::state::{Content, GossipState, Topic};
use crate::log::Log;
use crate::log::indexed::IndexedLog;
use crate::membership::Membership;
use crate::storage::eviction::Room;
use crate::storage::rows::Rows;
use crate::version::{HighWaterMarks, Span, VersionVector};
use crate::waits::{self, Elapsed, Wait};

pub(crate) const KEY: &[u8] = b"hollow";
/// A full hub that has been behind for this long stops waiting for room. News that frees it takes about a day to come.
const PASS_OVER_AFTER: Millis = Millis::hours(24);

#[derive(Serialize, Deserialize)]
struct LogHoles {
    /// As much of the log as is known to depend on no hole.
    sound: VersionVector,
    heads: HighWaterMarks,
    holes: BTreeSet<Span>,
}

/// A log that has no holes has no row.
#[derive(Default)]
pub(crate) struct Holes(Option<LogHoles>);

impl Holes {
    pub fn open(disk: &dyn Disk) -> Self {
        Self(disk.load(Table::State, KEY))
    }

    pub fn has_any(&self) -> bool {
        self.0.is_some()
    }

    pub(crate) fn spans(&self) -> impl Iterator<Item = Span> + '_ {
        self.0.iter().flat_map(|log_holes| log_holes.holes.iter().copied())
    }

    /// As much of the log as is on this disk, or safe elsewhere.
    pub(crate) fn sound_vector<'a>(&'a self, log: &'a IndexedLog) -> &'a VersionVector {
        self.0.as_ref().map_or(log.vector(), |log_holes| &log_holes.sound)
    }

    pub(crate) fn sound_heads<'a>(&'a self, log: &'a IndexedLog) -> &'a HighWaterMarks {
        self.0.as_ref().map_or(log.heads(), |log_holes| &log_holes.heads)
    }

    /// The part of `held` that a receipt may speak of: the summaries are here too, and so is their past.
    pub(crate) fn pledgeable(&self, log: &IndexedLog, held: &Holdings) -> Holdings {
        let sound = self.sound_vector(log);
        let cut = |span: Span| Span { last: span.last.min(sound.get(span.stream)), ..span };
        whole(log, held)
            .body_ranges()
            .map(|body_range| BodyRange { span: cut(body_range.span), ..body_range })
            .filter(|body_range| body_range.span.first <= body_range.span.last)
            .collect()
    }

    /// `span` is about to be read and not kept, though it is not safe to forget.
    pub(crate) fn note_hole(&mut self, disk: &mut dyn Disk, log: &IndexedLog, span: Span) {
        let (sound, heads) = (log.vector(), log.heads());
        let log_holes = self.0.get_or_insert_with(|| LogHoles {
            sound: sound.clone(),
            heads: heads.clone(),
            holes: BTreeSet::new(),
        });
        log_holes.holes.insert(span);
        disk.save(Table::State, KEY, log_holes);
    }

    /// Forgets the holes that are filled, or that it `may_forget`. Returns whether its receipts can now cover more.
    pub(crate) fn close(&mut self, disk: &mut dyn Disk, log: &Log, may_forget: impl Fn(Span) -> bool) -> bool {
        let Some(mut log_holes) = self.0.take() else { return false };
        let (holes, sound) = (log_holes.holes.len(), log_holes.sound.total());
        log_holes.holes.retain(|&span| !log.has_summaries(span) && !may_forget(span));
        let now_sound = log.without(log_holes.holes.iter().copied());
        if log_holes.holes.is_empty() {
            disk.delete(Table::State, KEY);
        } else {
            log_holes.heads.merge(&log.heads_within(disk, &now_sound, &log_holes.sound));
            log_holes.sound.merge(&now_sound.beyond(&log_holes.sound));
            let is_same = log_holes.holes.len() == holes && log_holes.sound.total() == sound;
            let log_holes = self.0.insert(log_holes);
            if is_same {
                return false;
            }
            disk.save(Table::State, KEY, log_holes);
        }
        true
    }
}

/// How long a device has been behind for want of room: from the first segment that it could not keep until it has caught up.
/// Progress does not restart this wait, since a hub that gains one segment a day may still fall weeks behind.
pub(crate) struct Backlog(Option<Behind>);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Behind {
    since: Elapsed,
    /// The peer whose segment it first had no room for, unless that was on a drive.
    source: Option<DeviceId>,
}

impl Backlog {
    const NAME: &str = "room for segments";

    pub fn open(disk: &dyn Disk) -> Self {
        Self(waits::load(disk, Self::NAME))
    }

    /// How long the device has been behind, or has had no segment at all, whichever is longer.
    pub fn waited(&self, cx: &Context, last_segment: &Wait) -> Millis {
        self.0.map_or(Millis(0), |behind| cx.elapsed() - behind.since).max(last_segment.waited(cx))
    }

    pub fn note_no_room(&mut self, cx: &mut Context, source: Option<DeviceId>) {
        self.set(cx, self.0.or(Some(Behind { since: cx.elapsed(), source })));
    }

    /// The log has all that `peer` brought. That proves little of any other peer, which may simply have had no news.
    pub fn note_caught_up(&mut self, cx: &mut Context, peer: Option<DeviceId>, room: Room) {
        self.set(cx, self.0.filter(|behind| behind.source != peer));
        self.note_room(cx, room);
    }

    /// Ample room ends the wait too, since the source may never come back.
    pub fn note_room(&mut self, cx: &mut Context, room: Room) {
        self.set(cx, self.0.filter(|_| room != Room::Ample));
    }

    fn set(&mut self, cx: &mut Context, behind: Option<Behind>) {
        if std::mem::replace(&mut self.0, behind) != behind {
            waits::store(cx, Self::NAME, behind.as_ref());
        }
    }
}

/// A small device may keep a bundle after it has let go of the segment.
pub(crate) fn whole(log: &IndexedLog, held: &Holdings) -> Holdings {
    held.body_ranges()
        .flat_map(|body_range| log.retained(body_range.span).map(move |span| BodyRange { span, ..body_range }))
        .collect()
}

/// The summaries that three others have, with all their past. A receipt for a position says that much of the stream
/// up to it, and so does an anchor. None of the three lets go until firmer holders have taken over.
pub(crate) fn on_three_other_disks(
    gossip: &GossipState,
    me: DeviceId,
    membership: &Membership,
    log: &IndexedLog,
) -> VersionVector {
    let mut logs: BTreeMap<_, _> = gossip.holdings().iter().map(|(&holder, it)| (holder, it.ends())).collect();
    for notice in gossip.on(Topic::Anchor) {
        if let Some(Content::Anchor(anchor)) = notice.read() {
            logs.entry(notice.pin.1).or_default().merge(&anchor.vector);
        }
    }
    logs.retain(|&holder, _| holder != me && !membership.is_lost(holder));
    log.vector().reached_by(COPIES, &logs.into_values().collect::<Vec<_>>())
}

pub(crate) fn may_forget(
    role: Role,
    membership: &Membership,
    gossip: &GossipState,
    sheltered: &Sheltered,
    span: Span,
) -> bool {
    sheltered.has(span) || gossip.is_safe_elsewhere(membership, span, role)
}

/// A handheld hub with no room for a segment would leave its camp's caches stale for good, so it may read the segment
/// without keeping it. Unless the segment is safe elsewhere, that leaves a hole, and nothing after a hole can be pledged
/// or passed on. So the hub must first have `waited` for room, if shelters will bring it any.
pub(crate) fn may_pass_over(
    role: Role,
    membership: &Membership,
    gossip: &GossipState,
    waited: Millis,
    span: Span,
) -> bool {
    let is_stuck = membership.has_few_shelters() || waited >= PASS_OVER_AFTER;
    role == Role::Handheld && (is_stuck || gossip.is_safe_elsewhere(membership, span, role))
}

/// While the device's own cache is ahead of the log, it would miss what is passed over. That can come at a later contact.
pub(crate) fn cache_would_miss(log: &Log, cache: &VersionVector, span: Span) -> bool {
    !log.meets(cache) && cache.get(span.stream) < span.first
}

/// With room again, and few shelters to leave them to, it fills its holes, and fetches the summaries of bodies
/// that need another holder.
pub(crate) fn wants_again(
    role: Role,
    membership: &Membership,
    gossip: &GossipState,
    log: &IndexedLog,
    room: Room,
    span: Span,
) -> bool {
    let is_short =
        || room == Room::Ample && membership.has_few_shelters() && !gossip.is_safe_elsewhere(membership, span, role);
    log.vector().has(span) && !log.has_summaries(span) && is_short()
}
