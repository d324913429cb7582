//! The part of a shelter's lost log that its peers remember, and that was on another disk too.
//!
//! `catch_up` waits only for what the devices in range can give. This part may be on one that is far away, so the shelter
//! waits for it as it does after a repair: until it is back, or until a person says to carry on. It need not have shown any
//! of it, so it also stops once every device that is known to have had it has turned up without it, or been declared lost.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::gossip::state::GossipState;
use crate::membership::Membership;
use crate::storage::rows::Rows;
use crate::version::{HighWaterMarks, VersionVector};

/// In `Table::Retries`, for as long as the wait.
const KEY: &[u8] = b"peers remember";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Remembered {
    pub positions: VersionVector,
    /// The device's writes that an older copy of its disk came with. The lost log may have had edits to their records.
    pub inherited: HighWaterMarks,
    /// The lacking positions that each peer's log was seen to have.
    pub in_logs: BTreeMap<DeviceId, VersionVector>,
    /// The peers that have since given all that they have.
    pub drained: BTreeSet<DeviceId>,
}

impl Remembered {
    pub fn open(disk: &dyn Disk) -> Self {
        disk.load(Table::Retries, KEY).unwrap_or_default()
    }

    pub fn save(&self, disk: &mut dyn Disk) {
        disk.save(Table::Retries, KEY, self);
    }

    pub fn clear(&mut self, disk: &mut dyn Disk) {
        if !std::mem::take(self).positions.is_empty() {
            disk.delete(Table::Retries, KEY);
        }
    }

    /// The part of `lost` that another disk may still have: what its device numbered, has given a receipt for, or was seen
    /// to have. The rest may have gone with this device's disk, and its writers will then hand it in again.
    pub fn on_other_disks(&self, lost: &VersionVector, Others { me, gossip, membership }: Others) -> VersionVector {
        let counts = |device| device != me && !self.drained.contains(&device) && !membership.is_lost(device);
        let mut shared = VersionVector::default();
        for (stream, last) in lost.iter() {
            let receipts = gossip.holdings().iter().filter(|&(&holder, it)| it.has_any_of(stream) && counts(holder));
            let pledged = receipts.map(|(_, holdings)| holdings.within(stream).ends().get(stream));
            let seen = self.in_logs.iter().filter(|&(&peer, _)| counts(peer)).map(|(_, log)| log.get(stream));
            let known = pledged.chain(seen).chain(counts(stream.0.device).then_some(last)).max();
            known.filter(|&n| n > 0).into_iter().for_each(|n| shared.raise(stream, n.min(last)));
        }
        shared
    }
}

/// What a device knows of the others.
#[derive(Clone, Copy)]
pub(crate) struct Others<'a> {
    pub me: DeviceId,
    pub gossip: &'a GossipState,
    pub membership: &'a Membership,
}
