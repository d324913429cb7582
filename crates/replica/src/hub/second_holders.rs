//! Choosing the neighbour that keeps a write which nobody has room to pledge.

use floodline_record::DeviceId;

use super::Hub;
use crate::LinkId;
use crate::custody::COPIES;
use crate::custody::copies::{Rank, Unpledged};

impl Hub {
    /// Whether a write with these holders is short of copies, and this device or a member might keep another.
    pub(super) fn may_find_holder(&self, holders: &[DeviceId]) -> bool {
        (1..COPIES).contains(&holders.len()) && self.members.values().any(|it| !holders.contains(&it.device))
    }

    /// The next member to ask. A fixed order keeps a writer's copies together, so that one pass can place them all.
    pub(super) fn next_holder(&self, copy: &Unpledged) -> Option<LinkId> {
        let holders = self.neighbours().filter(|(_, it)| {
            !copy.holders.contains(&it.device) && it.smallest_refused.is_none_or(|refused| demand(copy) < refused)
        });
        holders.max_by_key(|(_, it)| (it.free_mb, it.device)).map(|(link, _)| link)
    }

    pub(super) fn note_refusal(&mut self, from: LinkId, copy: &Unpledged) {
        if let Some(member) = self.members.get_mut(&from) {
            member.smallest_refused = member.smallest_refused.into_iter().chain([demand(copy)]).min();
        }
    }
}

/// Orders copies by how hard it is to find room for them.
fn demand(copy: &Unpledged) -> (Rank, u64) {
    (copy.rank(), copy.handed.write.bytes())
}
