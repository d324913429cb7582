//! The device's own writes that damage has taken, so that it can say so.

use std::collections::BTreeSet;

use floodline_api::Refusal;
use floodline_disk::{Damage, Disk, Table};
use floodline_record::{Draft, UpdateId};
use serde::{Deserialize, Serialize};

use crate::member::{LocalView, Outbox, Settled};
use crate::storage::rows::Rows;

/// In `Table::Retries`, which outlives the next repair too.
const KEY: &[u8] = b"lost";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LostWrites {
    /// The last of each run of lost writes. Another device may have them, and bring them back.
    ids: BTreeSet<UpdateId>,
    /// The damage may have taken the newest writes along with all that named them.
    pub are_uncounted: bool,
}

impl LostWrites {
    pub fn open(disk: &dyn Disk) -> Self {
        disk.load(Table::Retries, KEY).unwrap_or_default()
    }

    /// Each write names the one before it, and the write cursor names the last. The outbox must have been rebuilt from its parity.
    pub fn note(disk: &mut dyn Disk, damage: &Damage) {
        let (mut lost, last) = (Self::open(disk), Outbox::last_written(disk));
        if !damage.has_spared(disk, Table::Outbox) {
            lost.ids.extend(Outbox::named_and_absent(disk).into_iter().filter(|&id| !Settled::has(disk, id)));
            lost.are_uncounted |= damage.took_commits || (last.is_none() && !damage.has_spared(disk, Table::State));
        }
        if lost.are_uncounted || !lost.ids.is_empty() {
            disk.save(Table::Retries, KEY, &lost);
        }
    }
}

impl LocalView<'_> {
    /// Whether a write of this device's is neither on its disk nor known to be on another.
    fn has_lost(&self, id: UpdateId) -> bool {
        let is_logged = self.heads().has(id) || self.log.heads().has(id);
        self.outbox.get(id).is_none() && !is_logged && !Settled::has(self.disk, id)
    }

    /// Whether a retry may be answered with the write that first had its key. If that is lost, the retry is a new write.
    pub fn still_stands(&self, first: UpdateId, retry: &Draft) -> Result<bool, Refusal> {
        let is_lost = self.has_lost(first) && self.disk.get(Table::Retries, KEY).is_some();
        if is_lost && !retry.add.is_empty() {
            return Err(Refusal::Invalid(format!(
                "damage to this device's disk took the write {first}, which had this key. Another device may yet bring \
                 it back, and its amounts would then count twice: check the count, and use a new key"
            )));
        }
        Ok(!is_lost)
    }

    /// At least this many have not come back.
    pub fn count_lost(&self, lost: &LostWrites) -> u64 {
        lost.ids.iter().filter(|&&id| self.has_lost(id)).count() as u64
    }
}
