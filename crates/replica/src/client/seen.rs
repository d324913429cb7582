//! What a device has shown since its last write, by the updates' own ids.
//!
//! A frontier names the same past in fewer bytes, but by places, and takes in all that a hub had. Places can be
//! lost with a few disks while every update that was shown survives. Ids let a write or a client go on then.

use floodline_disk::Table;
use floodline_record::{Record, UpdateId};
use serde::{Deserialize, Serialize};

use crate::Replica;
use crate::rows::Rows;
use crate::vector::{Heads, Vector};

const KEY: &[u8] = b"seen";
/// Beyond this many writers it is not worth the bytes, in each write that is handed in and each session token.
const MAX_WRITERS: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seen {
    /// The device's frontier when it last showed something that it could not name.
    pub base: Vector,
    /// What it has shown since.
    pub updates: Heads,
}

impl Seen {
    fn everything_in(frontier: &Vector) -> Self {
        Self { base: frontier.clone(), updates: Heads::default() }
    }
}

impl Replica {
    /// As of the end of its last run. A shelter does not slow each read with a sync, and so cannot say.
    pub(crate) fn seen_before(&self) -> Seen {
        match self.has_pocket() {
            true => self.disk.load(Table::State, KEY).unwrap_or_default(),
            false => Seen::everything_in(self.view_frontier()),
        }
    }

    pub(super) fn save_seen(&mut self, before: &Seen) {
        if self.has_pocket() && self.clients.seen != *before {
            self.disk.save(Table::State, KEY, &self.clients.seen);
        }
    }

    /// The next write will depend on these updates, or if they cannot be named, on the whole view.
    pub(super) fn note_seen(&mut self, updates: Option<impl IntoIterator<Item = UpdateId>>) {
        let seen = &mut self.clients.seen.updates;
        let named = updates.map(|updates| {
            // Its last write implies its earlier ones.
            updates.into_iter().filter(|&id| !self.outbox.pen.written.has(id)).for_each(|id| seen.add(id))
        });
        if named.is_none() || seen.len() > MAX_WRITERS {
            self.clients.seen = Seen::everything_in(self.view_frontier());
        }
    }

    pub(super) fn note_record_seen(&mut self, id: UpdateId, record: &Record) {
        self.note_seen(record.newest().map(|newest| newest.chain(record.origin.map(|_| id))));
    }

    /// Whether the log has all that some device had shown.
    pub(crate) fn has_all(&self, seen: &Seen) -> bool {
        self.meets(&seen.base) && self.log.heads().covers(&seen.updates)
    }
}
