//! What peers have shown that they hold, where no receipt says so. It is on the disk, because a device is asked whether it
//! may leave only once it has stopped.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::DeviceId;

use crate::gossip::state::{Topic, Versions};
use crate::inventory::Inventory;
use crate::membership::Membership;
use crate::storage::rows::Rows;

const AWAITS_REFRESH: &[u8] = b"awaits refresh";
/// Each of this device's rulings that a peer has listed, with that peer.
const RULINGS: &[u8] = b"holders of rulings";

/// Whether the hub that this device last joined has not refreshed its cache. A hub does so only if it has all that the
/// cache has.
pub(super) fn awaits_refresh(disk: &dyn Disk) -> bool {
    disk.get(Table::State, AWAITS_REFRESH).is_some()
}

pub(crate) fn set_awaits_refresh(disk: &mut dyn Disk, awaits: bool) {
    match (awaits_refresh(disk), awaits) {
        (false, true) => disk.save(Table::State, AWAITS_REFRESH, &true),
        (true, false) => disk.delete(Table::State, AWAITS_REFRESH),
        _ => {}
    }
}

fn own_rulings(versions: &Versions, me: DeviceId) -> impl Iterator<Item = Topic> {
    let own = versions.keys().filter(move |&&(_, author)| author == me).map(|&(topic, _)| topic);
    own.filter(|topic| matches!(topic, Topic::Ruling(_) | Topic::Erasure(..)))
}

fn holders(disk: &dyn Disk, membership: &Membership) -> BTreeMap<Topic, DeviceId> {
    let mut holders: BTreeMap<Topic, DeviceId> = disk.load(Table::State, RULINGS).unwrap_or_default();
    holders.retain(|_, holder| !membership.is_lost(*holder));
    holders
}

/// A peer has listed the notices that it has. A handheld's word does not count, since it may leave at any time.
pub(crate) fn confirm_rulings(
    disk: &mut dyn Disk,
    membership: &Membership,
    me: DeviceId,
    peer: DeviceId,
    theirs: &Versions,
) {
    let counts = membership.get(peer).is_some_and(|it| it.role != Role::Handheld) && !membership.is_lost(peer);
    let mut theirs = own_rulings(theirs, me).peekable();
    if counts && theirs.peek().is_some() {
        let mut holders = holders(disk, membership);
        let before = holders.len();
        theirs.for_each(|topic| _ = holders.entry(topic).or_insert(peer));
        if holders.len() > before {
            disk.save(Table::State, RULINGS, &holders);
        }
    }
}

/// This device's rulings that no surviving shelter or vehicle has listed.
pub(super) fn unconfirmed_rulings(inventory: Inventory, me: DeviceId) -> Vec<Topic> {
    let holders = holders(inventory.disk, inventory.membership);
    own_rulings(&inventory.gossip.versions(true), me).filter(|topic| !holders.contains_key(topic)).collect()
}
