//! The device's own writes that damage has taken, and that another disk is known to have had.
//!
//! The device's later writes depend on these, since they will arrive. They do not depend on any other lost write, which may
//! be on no disk: all that followed it would then wait for a person.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, UpdateId};
use serde::{Deserialize, Serialize};

use crate::custody::holdings::BodyRange;
use crate::gossip::state::{Content, Notice};
use crate::member::Outbox;
use crate::membership::Membership;
use crate::storage::rows::Rows;

/// In `Table::Retries`, for as long as the wait after a repair.
const KEY: &[u8] = b"held elsewhere";

/// Each write, with the devices that placed it or gave a receipt for it.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct HeldElsewhere(BTreeMap<UpdateId, BTreeSet<DeviceId>>);

impl HeldElsewhere {
    pub fn open(disk: &dyn Disk) -> Self {
        disk.load(Table::Retries, KEY).unwrap_or_default()
    }

    /// Adds those that this repair has found missing. It must come before the repair drops the receipts.
    pub fn note(disk: &mut dyn Disk, me: DeviceId) {
        let (mut held, placed) = (Self::open(disk), Outbox::absent_and_placed(disk));
        let mut add = |write, holder| {
            if holder != me {
                held.0.entry(write).or_default().insert(holder);
            }
        };
        placed.iter().for_each(|&(write, position)| add(write, position.stream.0.device));
        disk.each(Table::Notices, &[], |_, notice: Notice| {
            let Some(Content::Holdings(holdings)) = notice.read() else { return };
            for &(write, position) in &placed {
                if BodyRange::both(position).into_iter().any(|it| holdings.covers(it)) {
                    add(write, notice.pin.1);
                }
            }
        });
        if !held.0.is_empty() {
            disk.save(Table::Retries, KEY, &held);
        }
    }

    /// Those with a holder that has not been declared lost.
    pub fn writes(&self, membership: &Membership) -> impl Iterator<Item = UpdateId> {
        let survives = |holders: &BTreeSet<DeviceId>| holders.iter().any(|&holder| !membership.is_lost(holder));
        self.0.iter().filter(move |(_, holders)| survives(holders)).map(|(&write, _)| write)
    }

    pub fn clear(&mut self, disk: &mut dyn Disk) {
        if !std::mem::take(&mut self.0).is_empty() {
            disk.delete(Table::Retries, KEY);
        }
    }
}
