//! The writes that members have mentioned and been asked for, and have not sent.
//!
//! A mention costs a few bytes, and the hub may hush the camp for it. So a member's word counts only while it
//! delivers. This outlasts the mentions and the link, both of which the member can end at will.

use std::collections::{BTreeMap, BTreeSet};

use floodline_record::{DeviceId, UpdateId};

use crate::Millis;
use crate::link::message::Fresh;

/// An honest writer may be left owing, if it restarts or finds that the write is no longer fresh.
const FORGIVEN_AFTER: Millis = Millis::minutes(10);
const MAX_DEBTS_EACH: usize = 4096;

/// When each was first asked for, and the bytes that it was said to have.
#[derive(Default)]
pub(super) struct Debts(BTreeMap<DeviceId, BTreeMap<UpdateId, (Millis, u32)>>);

impl Debts {
    pub fn note_asked(&mut self, write: Fresh, now: Millis) {
        let owed = self.0.entry(write.id.writer.device).or_default();
        if owed.len() < MAX_DEBTS_EACH {
            owed.entry(write.id).or_insert((now, write.bytes));
        }
    }

    /// It must have been verified. One that is lighter than was said pays nothing.
    pub fn note_sent(&mut self, write: Fresh) {
        if let Some(owed) = self.0.get_mut(&write.id.writer.device)
            && owed.get(&write.id).is_some_and(|&(_, bytes)| write.bytes >= bytes)
        {
            owed.remove(&write.id);
        }
    }

    /// Those that have owed a write for this long.
    pub fn defaulters(&mut self, grace: Millis, now: Millis) -> BTreeSet<DeviceId> {
        self.0.retain(|_, owed| {
            owed.retain(|_, (asked, _)| now - *asked < FORGIVEN_AFTER);
            !owed.is_empty()
        });
        let overdue = self.0.iter().filter(|(_, owed)| owed.values().any(|&(asked, _)| now - asked >= grace));
        overdue.map(|(&device, _)| device).collect()
    }
}
