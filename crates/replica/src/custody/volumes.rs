//! Receipts come in volumes, one for each week in which their holder took bundles in.
//!
//! A shelter's receipt grows for as long as the fleet runs. In volumes, only the latest changes and is sent again, and
//! a handheld can forget those that speak of nothing that it still has.

use std::collections::BTreeMap;

pub(crate) use floodline_custody::volume::{Volume, bounded};
use floodline_disk::Disk;
use floodline_fleet::Role;

use crate::Millis;
use crate::bodies::BodyStore;
use crate::camp::election::Duty;
use crate::custody::holdings::{BodyRange, Holdings, Lane};
use crate::custody::{COPIES, Standing};
use crate::gossip::state::{Content, GossipState, NoticeKey, Topic};
use crate::hub::Hub;
use crate::log::indexed::IndexedLog;
use crate::membership::Membership;
use crate::storage::log_holes;
use crate::storage::log_holes::Holes;

/// All that a shelter or a vehicle holds.
pub(crate) fn of_all_held(now: Millis, log: &IndexedLog, body_store: &BodyStore) -> BTreeMap<Volume, Holdings> {
    let (mut volumes, loose) = (body_store.by_volume().clone(), Vec::from_iter(log.loose_spans()));
    if !loose.is_empty() {
        let latest = volumes.entry(Volume::at(now)).or_default();
        let in_lane = |lane| loose.iter().map(move |&span| BodyRange { lane, span });
        *latest = latest.body_ranges().chain(Lane::BOTH.into_iter().flat_map(in_lane)).collect();
    }
    bounded(volumes.into_iter().map(|(volume, held)| (volume, log_holes::whole(log, &held))).collect())
}

/// A handheld forgets the volumes that are wholly below its floor, and vehicles' that shelters have taken over. If
/// something down there needs them after all, as with a writer that has long been away, this returns true,
/// and the caller has them sent again.
pub(crate) fn review_old(
    disk: &mut dyn Disk,
    membership: &Membership,
    gossip: &mut GossipState,
    log: &IndexedLog,
    log_holes: &Holes,
    body_store: &BodyStore,
    hub: &Hub,
) -> bool {
    let floor = log.floor();
    if !gossip.has_old_volumes() {
        return false;
    }
    let summaries = log.signed_items().flat_map(|(_, item)| BodyRange::both(item.span));
    let here = summaries.chain(body_store.bundles.keys().copied()).chain(hub.awaited());
    let here: Vec<_> = here
        .filter(|body_range| {
            body_range.lane != Lane::Remains && floor.get(body_range.span.stream) >= body_range.span.first
        })
        .collect();
    let is_settled =
        |&body_range: &BodyRange| gossip.holders_of(membership, body_range).standing() == Standing::Settled;
    if log_holes.has_any() || membership.has_few_shelters() || !here.iter().all(is_settled) {
        return gossip.recall_volumes(disk);
    }
    let is_vehicle = |device| membership.get(device).is_some_and(|claims| claims.role.is_vehicle());
    let is_at_shelters = |body_range: BodyRange| gossip.holders_of(membership, body_range).sites().len() >= COPIES;
    let useless = gossip.old_volumes().filter(|&(author, _, volume, later)| {
        let is_needed_below_floor = here.iter().any(|&body_range| volume.touches(body_range));
        let is_behind = volume.body_ranges().all(|body_range| floor.has(body_range.span)) && !is_needed_below_floor;
        // The shelters' receipts for what is below the floor may have been forgotten already.
        let needed_part = |mut body_range: BodyRange| {
            if !is_needed_below_floor {
                body_range.span.first = body_range.span.first.max(floor.get(body_range.span.stream).saturating_add(1));
            }
            (body_range.span.first <= body_range.span.last && body_range.lane != Lane::Remains).then_some(body_range)
        };
        // Looking is slow, so it waits until the answer is nearly sure to be yes.
        let is_superseded = || volume.body_ranges().filter_map(needed_part).all(is_at_shelters);
        is_behind || (is_vehicle(author) && later > 1 && is_superseded())
    });
    for (author, volume) in useless.map(|(author, volume, ..)| (author, volume)).collect::<Vec<_>>() {
        gossip.forget_volume(disk, author, volume);
    }
    false
}

/// The log of a member that was once a keeper stands still, and it begins no volume that is wholly beyond that.
/// A keeper `passes_on` receipts, and so does a phone that walks between camps, however full it is.
pub(crate) fn has_use_for(
    membership: &Membership,
    gossip: &GossipState,
    log: &IndexedLog,
    duty: Duty,
    passes_on: bool,
    pin @ (_, author): NoticeKey,
    content: &Content,
) -> bool {
    let Content::Holdings(volume) = content else { return true };
    // A handheld pledges only a few bundles, so a further volume of its own could only be padding.
    if pin.0 != Topic::Holdings(Volume::default()) && membership.get(author).is_some_and(|it| it.role == Role::Handheld)
    {
        return false;
    }
    let is_idle = matches!(duty, Duty::Member { .. }) && !passes_on;
    let is_further = gossip.version(pin) == 0 && gossip.volumes_of(author).next().is_some();
    !(is_idle && is_further)
        || volume.body_ranges().any(|body_range| log.vector().get(body_range.span.stream) >= body_range.span.first)
}
