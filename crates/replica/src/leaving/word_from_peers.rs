//! What peers have shown that they hold, where no receipt says so. It is on the disk, because a device is asked whether it
//! may leave only once it has stopped.

use std::collections::BTreeSet;

use floodline_disk::{Disk, Table};
use floodline_record::DeviceId;

use crate::gossip::state::{GossipState, Topic, Versions};
use crate::storage::rows::Rows;

const AWAITS_REFRESH: &[u8] = b"awaits refresh";
const RULINGS: &[u8] = b"confirmed rulings";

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

/// A shelter or a vehicle has listed the notices that it has.
pub(crate) fn confirm_rulings(disk: &mut dyn Disk, theirs: &Versions, me: DeviceId) {
    let mut theirs = own_rulings(theirs, me).peekable();
    if theirs.peek().is_some() {
        let mut confirmed: BTreeSet<Topic> = disk.load(Table::State, RULINGS).unwrap_or_default();
        let before = confirmed.len();
        confirmed.extend(theirs);
        if confirmed.len() > before {
            disk.save(Table::State, RULINGS, &confirmed);
        }
    }
}

/// This device's rulings that no other shelter or vehicle has listed.
pub(super) fn unconfirmed_rulings(disk: &dyn Disk, gossip: &GossipState, me: DeviceId) -> impl Iterator<Item = Topic> {
    let confirmed: BTreeSet<Topic> = disk.load(Table::State, RULINGS).unwrap_or_default();
    let own = Vec::from_iter(own_rulings(&gossip.versions(true), me));
    own.into_iter().filter(move |topic| !confirmed.contains(topic))
}
