//! Receipts come in volumes, one for each week in which their holder took bundles in.
//!
//! A shelter's receipt grows for as long as the fleet runs. In volumes, only the latest changes and is sent again, and
//! a handheld can forget those that speak of nothing that it still has.

use std::collections::BTreeMap;

use floodline_fleet::Role;
use serde::{Deserialize, Serialize};

use crate::camp::election::Duty;
use crate::custody::holdings::{BodyRange, Holdings, Lane};
use crate::custody::{COPIES, Standing};
use crate::gossip::state::{Content, MAX_NOTICE_BYTES, NoticeKey, Topic, Versions};
use crate::link::message::SyncMessage;
use crate::storage::log_holes;
use crate::{Millis, Replica};

const WEEK: Millis = Millis::hours(7 * 24);
/// A lot takes at most 23 bytes, if it is the only one of its stream.
const MAX_BODY_RANGES: usize = MAX_NOTICE_BYTES / 24;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Volume(u16);

impl Volume {
    fn at(time: Millis) -> Self {
        Self((time.0 / WEEK.0) as u16)
    }
}

/// Moves what would not fit in one notice on to the next volume.
fn bounded(mut volumes: BTreeMap<Volume, Holdings>) -> BTreeMap<Volume, Holdings> {
    let mut fitting = BTreeMap::new();
    while let Some((volume, mut held)) = volumes.pop_first() {
        if let Some(next) = volume.0.checked_add(1).filter(|_| held.body_ranges().nth(MAX_BODY_RANGES).is_some()) {
            let next = volumes.entry(Volume(next)).or_default();
            *next = held.body_ranges().skip(MAX_BODY_RANGES).chain(next.body_ranges()).collect();
            held = held.body_ranges().take(MAX_BODY_RANGES).collect();
        }
        fitting.insert(volume, held);
    }
    fitting
}

impl Replica {
    /// What this device pledges to the whole valley.
    pub(crate) fn pledged_volumes(&self) -> BTreeMap<Volume, Holdings> {
        if self.me.role == Role::Handheld {
            return bounded([(Volume::default(), self.stopgaps())].into());
        }
        let bundles = self.body_store.bundles.iter().map(|(&body_range, manifest)| (manifest.arrived, body_range));
        let loose = self.log.loose_spans().flat_map(BodyRange::both).map(|body_range| (self.cx.now, body_range));
        let mut volumes = BTreeMap::<_, Vec<_>>::new();
        bundles
            .chain(loose)
            .for_each(|(arrived, body_range)| volumes.entry(Volume::at(arrived)).or_default().push(body_range));
        let whole = |held| log_holes::whole(&self.log, &Holdings::from_iter(held));
        bounded(volumes.into_iter().map(|(volume, held)| (volume, whole(held))).collect())
    }

    /// A handheld forgets the volumes that are wholly below its floor, and vehicles' that shelters have taken over. If
    /// something down there needs them after all, as with a writer that has long been away, it has them sent again.
    pub(crate) fn review_old_volumes(&mut self) {
        let floor = self.log.floor();
        if self.me.role != Role::Handheld || !self.gossip.has_old_volumes() {
            return;
        }
        let summaries = self.log.items_from(0).flat_map(|(_, item)| BodyRange::both(item.span));
        let here = summaries.chain(self.body_store.bundles.keys().copied()).chain(self.hub.awaited());
        let here: Vec<_> = here
            .filter(|body_range| {
                body_range.lane != Lane::Remains && floor.get(body_range.span.stream) >= body_range.span.first
            })
            .collect();
        let is_settled = |&body_range: &BodyRange| {
            self.gossip.holders_of(&self.membership, body_range).standing() == Standing::Settled
        };
        if self.log_holes.has_any() || self.membership.has_few_shelters() || !here.iter().all(is_settled) {
            if self.gossip.recall_volumes(&mut *self.cx.disk) {
                self.ask_for_volumes();
            }
            return;
        }
        let is_vehicle = |device| self.membership.get(device).is_some_and(|claims| claims.role.is_vehicle());
        let is_at_shelters =
            |body_range: BodyRange| self.gossip.holders_of(&self.membership, body_range).sites().len() >= COPIES;
        let useless = self.gossip.old_volumes().filter(|&(author, _, volume, later)| {
            let is_needed_below_floor = here.iter().any(|&body_range| volume.touches(body_range));
            let is_behind = volume.body_ranges().all(|body_range| floor.has(body_range.span)) && !is_needed_below_floor;
            // The shelters' receipts for what is below the floor may have been forgotten already.
            let needed_part = |mut body_range: BodyRange| {
                if !is_needed_below_floor {
                    body_range.span.first =
                        body_range.span.first.max(floor.get(body_range.span.stream).saturating_add(1));
                }
                (body_range.span.first <= body_range.span.last && body_range.lane != Lane::Remains)
                    .then_some(body_range)
            };
            // Looking is slow, so it waits until the answer is nearly sure to be yes.
            let is_superseded = || volume.body_ranges().filter_map(needed_part).all(is_at_shelters);
            is_behind || (is_vehicle(author) && later > 1 && is_superseded())
        });
        for (author, volume) in useless.map(|(author, volume, ..)| (author, volume)).collect::<Vec<_>>() {
            self.gossip.forget_volume(&mut *self.cx.disk, author, volume);
        }
    }

    /// The log of a member that was once a keeper stands still, and it begins no volume that is wholly beyond that.
    pub(crate) fn has_use_for(&self, pin @ (_, author): NoticeKey, content: &Content) -> bool {
        let Content::Holdings(volume) = content else { return true };
        // A handheld pledges only a few bundles, so a further volume of its own could only be padding.
        if pin.0 != Topic::Holdings(Volume::default())
            && self.membership.get(author).is_some_and(|it| it.role == Role::Handheld)
        {
            return false;
        }
        let is_idle = matches!(self.duty, Duty::Member { .. }) && !self.keeper;
        let is_further = self.gossip.version(pin) == 0 && self.gossip.volumes_of(author).next().is_some();
        !(is_idle && is_further)
            || volume
                .body_ranges()
                .any(|body_range| self.log.vector().get(body_range.span.stream) >= body_range.span.first)
    }

    /// Has peers send what they believe this device to have, and it does not.
    pub(crate) fn ask_for_volumes(&mut self) {
        let lacks = |theirs: &Versions| theirs.keys().any(|&pin| self.gossip.version(pin) == 0);
        let ahead = self.exchanges.iter().filter(|(_, it)| it.their_notices.as_ref().is_some_and(lacks));
        for id in ahead.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.send(id, SyncMessage::Recall(self.districts.versions(&self.gossip, self.links.peer(id))));
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_record::{DeviceId, Writer};

    use super::*;
    use crate::storage::rows::encode;
    use crate::version::{Span, Stream};

    #[test]
    fn a_week_of_very_many_streams_is_pledged_whole_in_notices_that_peers_accept() {
        let body_range = |n| {
            let stream = Stream(Writer { device: DeviceId(u32::MAX - n), incarnation: u32::MAX });
            BodyRange { lane: Lane::Edits, span: Span { stream, first: 1 << 29, last: 1 << 30 } }
        };
        let weeks = [
            (Volume(3), (0..70_000).map(body_range).collect()),
            (Volume(4), (70_000..70_010).map(body_range).collect()),
        ];
        let volumes = bounded(weeks.into());
        assert!(volumes.values().all(|volume| encode(volume).len() <= MAX_NOTICE_BYTES));
        assert_eq!(
            volumes.values().flat_map(Holdings::body_ranges).collect::<Holdings>(),
            (0..70_010).map(body_range).collect()
        );
    }
}
