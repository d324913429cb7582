//! What becomes of requests that are not answered soon: which wait for room in the notice, and when each is given up.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use floodline_disk::{Disk, Table};
use floodline_record::RecordId;
use serde::{Deserialize, Serialize};

use super::GIVE_UP_AFTER;
use crate::Millis;
use crate::storage::rows::{Rows, encode};
use crate::storage::trailing::Trailing;

const KEY: &[u8] = b"fetch ledger";
/// No answer can come while the road is closed, so a time with no contact counts for no more than this.
const LONGEST_GAP: Millis = Millis::hours(24);
/// The clock moves in steps, so that a contact which goes on does not keep rewriting the row.
const CLOCK_STEP: Millis = Millis::hours(1);
/// The queue has one entry for this much of the disk, of which it then takes about a 400th.
const DISK_BYTES_AN_ENTRY: u64 = 4 << 10;
/// The queue is in one row, which is rewritten when it changes.
const MAX_QUEUED: u64 = 1 << 14;
const MAX_GIVEN_UP: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Ask {
    Fetch(RecordId),
    Inquiry(u32),
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct FetchLedger {
    /// The time in which answers could have come.
    clock: Millis,
    last_contact: Millis,
    /// The clock's reading when each request that is out was last made.
    asked: BTreeMap<Ask, Millis>,
    /// The fetches for which the notice has no room yet, the next first.
    queued: VecDeque<RecordId>,
    /// The fetches that have ended with no answer, each with when. The latest are last.
    given_up: VecDeque<(RecordId, Millis)>,
    /// The same for the names that were sent out.
    names_given_up: Trailing<Vec<(String, Millis)>>,
}

impl FetchLedger {
    pub fn open(disk: &dyn Disk) -> Self {
        disk.load(Table::State, KEY).unwrap_or_default()
    }

    pub fn save_if_changed(&self, disk: &mut dyn Disk) {
        let is_empty = self.asked.is_empty() && self.queued.is_empty() && !self.has_given_up();
        let row = (!is_empty).then(|| encode(self));
        if disk.get(Table::State, KEY) != row {
            match row {
                Some(row) => disk.put(Table::State, KEY, &row),
                None => disk.delete(Table::State, KEY),
            }
        }
    }

    /// A peer is in range that could bring an answer.
    pub fn note_contact(&mut self, now: Millis) {
        if self.reading(now) > self.clock {
            (self.clock, self.last_contact) = (self.reading(now), now);
        }
    }

    /// What the clock would read after a contact at that time.
    fn reading(&self, now: Millis) -> Millis {
        let gap = Millis(now.0.abs_diff(self.last_contact.0));
        if gap < CLOCK_STEP { self.clock } else { self.clock + gap.min(LONGEST_GAP) }
    }

    /// The fetch is out, and its time starts again.
    pub fn renew(&mut self, record: RecordId, now: Millis) {
        self.forget(record);
        self.asked.insert(Ask::Fetch(record), self.reading(now));
    }

    pub fn forget(&mut self, record: RecordId) {
        if self.asked.remove(&Ask::Fetch(record)).is_none() {
            self.queued.retain(|&other| other != record);
            self.given_up.retain(|&(other, _)| other != record);
        }
    }

    pub fn last_asked(&self, record: RecordId) -> Option<Millis> {
        self.asked.get(&Ask::Fetch(record)).copied()
    }

    /// Follows the requests that are `out`, and returns those whose time is up.
    pub fn overdue(&mut self, out: impl Iterator<Item = Ask>, now: Millis) -> BTreeSet<Ask> {
        self.asked = out.map(|ask| (ask, self.asked.get(&ask).copied().unwrap_or(self.reading(now)))).collect();
        self.asked.extract_if(.., |_, since| self.clock >= *since + GIVE_UP_AFTER).map(|(ask, _)| ask).collect()
    }

    pub fn enqueue(&mut self, record: RecordId, capacity: u64, now: Millis) {
        self.forget(record);
        if (self.queued.len() as u64) < MAX_QUEUED.min(capacity / DISK_BYTES_AN_ENTRY) {
            self.queued.push_back(record);
        } else {
            self.give_up(record, now);
        }
    }

    pub fn dequeue(&mut self) -> Option<RecordId> {
        self.queued.pop_front()
    }

    pub fn queued(&self) -> usize {
        self.queued.len()
    }

    pub fn give_up(&mut self, record: RecordId, now: Millis) {
        if self.given_up.len() == MAX_GIVEN_UP {
            self.given_up.pop_front();
        }
        self.given_up.push_back((record, now));
    }

    pub fn given_up(&self) -> impl Iterator<Item = RecordId> {
        self.given_up.iter().map(|&(record, _)| record)
    }

    pub fn give_up_names(&mut self, names: impl IntoIterator<Item = String>, now: Millis) {
        let listed = self.names_given_up.0.get_or_insert_default();
        listed.extend(names.into_iter().map(|name| (name, now)));
        listed.drain(..listed.len().saturating_sub(MAX_GIVEN_UP));
    }

    /// The name has been sent out again.
    pub fn forget_name(&mut self, name: &str) {
        self.names_given_up.0.iter_mut().for_each(|listed| listed.retain(|(other, _)| other != name));
    }

    pub fn names_given_up(&self) -> impl Iterator<Item = &String> {
        self.names_given_up.0.iter().flatten().map(|(name, _)| name)
    }

    pub fn has_given_up(&self) -> bool {
        !self.given_up.is_empty() || self.names_given_up().next().is_some()
    }

    /// Stops listing the names and records that were given up long ago, or have come after all.
    pub fn review_given_up(&mut self, now: Millis, is_whole: impl Fn(RecordId) -> bool) {
        self.given_up.retain(|&(record, when)| now - when < GIVE_UP_AFTER && !is_whole(record));
        self.names_given_up.0.iter_mut().for_each(|listed| listed.retain(|&(_, when)| now - when < GIVE_UP_AFTER));
    }
}
