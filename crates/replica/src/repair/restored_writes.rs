//! This device's own writes that a drive has brought back, until receipts show that they are lasting.
//!
//! They are in its log and not in its outbox. A drive pledges nothing, so they may be on no other device.

use floodline_disk::{Disk, Table};
use floodline_record::{Timestamp, Update, UpdateId};

use crate::bodies::BodyStore;
use crate::custody::Standing;
use crate::custody::holdings::{BodyRange, Lane};
use crate::gossip::state::GossipState;
use crate::log::Segment;
use crate::member::{LocalView, Settled};
use crate::membership::Membership;
use crate::storage::rows::Rows;
use crate::version::Position;

/// In `Table::Retries`, which outlives a repair. The write's id follows.
const PREFIX: &[u8] = b"brought back ";

/// Notes the updates of a camp's segment that are `untracked`.
pub(crate) fn note(disk: &mut dyn Disk, segment: &Segment, untracked: impl Fn(&Update) -> bool) {
    for (n, update) in segment.entries().filter(|(_, update)| segment.cut.is_empty() && untracked(update)) {
        let place = BodyRange { lane: Lane::of(update), span: Position { stream: segment.span.stream, n }.into() };
        disk.save(Table::Retries, &[PREFIX, &update.id.to_key()].concat(), &(place, update.at));
    }
}

/// When each was written, and how far receipts show that it has got.
pub(crate) fn standings(
    disk: &dyn Disk,
    standing_at: impl Fn(Lane, Position) -> Standing,
) -> Vec<(Timestamp, Standing)> {
    let mut standings = Vec::new();
    disk.each(Table::Retries, PREFIX, |_, (place, at): (BodyRange, Timestamp)| {
        standings.push((at, standing_at(place.lane, Position { stream: place.span.stream, n: place.span.first })));
    });
    standings
}

/// Where one of them is in the log. One that had no position on the drive has been given a new one since.
pub(crate) fn place_of(local: LocalView, write: UpdateId) -> Option<(Lane, Position)> {
    let noted: Option<(BodyRange, Timestamp)> = local.disk.load(Table::Retries, &[PREFIX, &write.to_key()].concat());
    if let Some((place, _)) = noted {
        return Some((place.lane, place.span.end()));
    }
    if local.has_cache() || write.writer.device != local.me.device {
        return None;
    }
    let position = local.log.loose_position(write).or_else(|| BodyStore::place_of(local.disk, write))?;
    let mut place = None;
    local.log.visit(local.disk, position.into(), |_, update| {
        place = place.or((update.id == write).then(|| (Lane::of(update), position)));
    });
    place
}

pub(crate) fn forget_lasting(disk: &mut dyn Disk, gossip: &GossipState, membership: &Membership) {
    let mut lasting = Vec::new();
    disk.each(Table::Retries, PREFIX, |id, (place, _): (BodyRange, Timestamp)| {
        let is_lasting = gossip.holders_of(membership, place).standing() >= Standing::Lasting;
        lasting.extend(UpdateId::from_key(id).filter(|_| is_lasting));
    });
    for write in lasting {
        disk.delete(Table::Retries, &[PREFIX, &write.to_key()].concat());
        Settled::note(disk, write.seq, write);
    }
}
