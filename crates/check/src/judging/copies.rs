//! Which devices have which parts of each write on disk.
//!
//! A row with thousands of writes reaches thousands of disks. So this notes who has each row, and works out a write's
//! holders from its few rows only when it is asked.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use floodline_api::DeviceId;
use floodline_fleet::Role;
use foldhash::HashMap;

use super::ledger::{Ledger, WriteNo};
use crate::history::{History, Part, Piece, index};

/// A set of the parts below.
type Parts = u8;
const SUMMARY: Parts = 1;
const BODY: Parts = 2;
const WHOLE: Parts = SUMMARY | BODY;
const IN_EDITION: Parts = 4;
/// What the device held when it lost a disk.
const LOST_WHOLE: Parts = 8;
const LOST_SUMMARY: Parts = 16;
const LOST_EDITION: Parts = 32;

fn parts_of(piece: &Piece) -> Parts {
    match piece.part {
        _ if piece.in_edition => IN_EDITION,
        Part::Whole => WHOLE,
        Part::Summary => SUMMARY,
        Part::Body => BODY,
    }
}

/// What one device has of one write.
#[derive(Clone, Copy)]
pub struct Hold {
    parts: Parts,
}

impl Hold {
    pub fn is_whole(&self) -> bool {
        self.parts & WHOLE == WHOLE
    }

    pub fn has_summary(&self) -> bool {
        self.parts & (SUMMARY | IN_EDITION) != 0
    }

    /// An edition lacks the writer's signature and the digest of the body, so no body can be pledged with it.
    pub fn has_signed_summary(&self) -> bool {
        self.parts & SUMMARY != 0
    }

    /// It holds the write, or did when it lost a disk. Nobody else need know yet, so its receipt may still be relied on.
    pub fn is_counted(&self) -> bool {
        self.is_whole() || self.parts & LOST_WHOLE != 0
    }
}

/// Shelters sort first, because most questions about a write's holders are settled by the first three of those.
type Rank = (bool, DeviceId);

struct Row {
    writes: Vec<(WriteNo, Parts)>,
    /// All that it has of any write.
    parts: Parts,
    /// How many of each device's keys have it, and since when.
    holders: BTreeMap<Rank, (u32, Duration)>,
}

pub struct Copies {
    ranks: Vec<Rank>,
    rows: Vec<Row>,
    /// For each write, the rows that have a part of it.
    rows_of: Vec<Vec<(u32, Parts)>>,
    /// For each write, what went with each device's lost disks.
    lost: Vec<BTreeMap<Rank, Parts>>,
    /// When a shelter came to have a summary, if that was in a row that it has since replaced.
    held_since: HashMap<(WriteNo, DeviceId), Duration>,
}

impl Copies {
    pub fn new(history: &History, ledger: &Ledger) -> Self {
        let mut rows_of = vec![Vec::new(); ledger.entries.len()];
        let rows = history.rows.iter().zip(0..).map(|(pieces, row)| {
            let writes = pieces.iter().filter_map(|piece| Some((*ledger.by_id.get(&piece.id)?, parts_of(piece))));
            let writes: Vec<_> = writes.collect();
            writes.iter().for_each(|&(number, parts)| rows_of[number].push((row, parts)));
            Row { parts: writes.iter().fold(0, |all, (_, parts)| all | parts), writes, holders: BTreeMap::new() }
        });
        Self {
            ranks: history.device_ids().map(|id| (history.device(id).role != Role::Shelter, id)).collect(),
            rows: rows.collect(),
            rows_of,
            lost: vec![BTreeMap::new(); ledger.entries.len()],
            held_since: HashMap::default(),
        }
    }

    pub fn gain(&mut self, device: DeviceId, row: u32, now: Duration) {
        let row = &mut self.rows[row as usize];
        if !row.writes.is_empty() {
            row.holders.entry(self.ranks[index(device)]).or_insert((0, now)).0 += 1;
        }
    }

    /// Returns the writes that the device held whole, and no longer does.
    pub fn drop(&mut self, device: DeviceId, row: u32) -> Vec<WriteNo> {
        let (rank @ (is_not_shelter, _), mut given_up) = (self.ranks[index(device)], Vec::new());
        let Some((keys, since)) = self.rows[row as usize].holders.remove(&rank) else { return given_up };
        if keys > 1 {
            self.rows[row as usize].holders.insert(rank, (keys - 1, since));
            return given_up;
        }
        let (dropped, row) = (row, &self.rows[row as usize]);
        if is_not_shelter && row.parts & WHOLE == 0 {
            return given_up;
        }
        for &(number, _) in &row.writes {
            let after = self.hold(number, device);
            let in_row = self.rows_of[number].iter().filter(|(row, _)| *row == dropped);
            let before = Hold { parts: in_row.fold(after.parts, |all, (_, parts)| all | parts) };
            if before.is_whole() && !after.is_whole() {
                given_up.push(number);
            }
            if is_not_shelter {
                continue;
            } else if !after.has_summary() {
                self.held_since.remove(&(number, device));
            } else if row.parts != BODY {
                let earliest = self.held_since.entry((number, device)).or_insert(since);
                *earliest = since.min(*earliest);
            }
        }
        // A row can have two pieces of one write.
        given_up.sort_unstable();
        given_up.dedup();
        given_up
    }

    pub fn lose_disk(&mut self, device: DeviceId) {
        let rank = self.ranks[index(device)];
        for number in 0..self.rows_of.len() {
            let hold = self.hold(number, device);
            if hold.has_summary() {
                let summary = if hold.has_signed_summary() { LOST_SUMMARY } else { LOST_EDITION };
                *self.lost[number].entry(rank).or_default() |= summary | if hold.is_whole() { LOST_WHOLE } else { 0 };
            }
        }
        self.rows.iter_mut().for_each(|row| _ = row.holders.remove(&rank));
        self.held_since.retain(|&(_, holder), _| holder != device);
    }

    /// The holders of each row that has any of those parts of the write, with the parts that it has.
    fn rows_with(
        &self,
        number: WriteNo,
        wanted: Parts,
    ) -> impl Iterator<Item = (&BTreeMap<Rank, (u32, Duration)>, Parts)> {
        let rows = self.rows_of[number].iter().filter(move |(_, parts)| parts & wanted != 0);
        rows.map(|&(row, parts)| (&self.rows[row as usize].holders, parts))
    }

    pub fn hold(&self, number: WriteNo, device: DeviceId) -> Hold {
        let rank = &self.ranks[index(device)];
        let held = self.rows_with(number, Parts::MAX).filter(|(holders, _)| holders.contains_key(rank));
        let lost = self.lost[number].get(rank).copied().unwrap_or(0);
        Hold { parts: held.fold(lost, |all, (_, parts)| all | parts) }
    }

    /// Each row that has a part of the write, with all that it has of it.
    pub fn rows_of(&self, number: WriteNo) -> impl Iterator<Item = (u32, Hold)> {
        let rows = self.rows_of[number].chunk_by(|(a, _), (b, _)| a == b);
        rows.map(|pieces| (pieces[0].0, Hold { parts: pieces.iter().fold(0, |all, (_, parts)| all | parts) }))
    }

    pub fn has_summary(&self, number: WriteNo, device: DeviceId) -> bool {
        self.rows_with(number, SUMMARY | IN_EDITION)
            .any(|(holders, _)| holders.contains_key(&self.ranks[index(device)]))
    }

    /// Whether the shelter has had the summary without a break since then.
    pub fn has_summary_since(&self, number: WriteNo, shelter: DeviceId, then: Duration) -> bool {
        let rank = &self.ranks[index(shelter)];
        let rows = self.rows_with(number, SUMMARY | IN_EDITION).filter_map(|(holders, _)| Some(&holders.get(rank)?.1));
        rows.chain(self.held_since.get(&(number, shelter))).any(|since| *since <= then)
    }

    /// The devices that have any of those parts, shelters first.
    fn having(&self, number: WriteNo, wanted: Parts) -> impl Iterator<Item = DeviceId> + Clone {
        let mut after = Unbounded;
        std::iter::from_fn(move || {
            let firsts =
                self.rows_with(number, wanted).filter_map(|(holders, _)| holders.range((after, Unbounded)).next());
            let lost = self.lost[number].range((after, Unbounded)).find(|(_, parts)| *parts & wanted != 0);
            let next: Rank = *firsts.map(|(rank, _)| rank).chain(lost.map(|(rank, _)| rank)).min()?;
            after = Excluded(next);
            Some(next.1)
        })
    }

    pub fn summary_holders(&self, number: WriteNo) -> impl Iterator<Item = DeviceId> + Clone {
        self.having(number, SUMMARY | IN_EDITION)
    }

    /// Whether any of the `summary_holders` is among those devices. It is far quicker than listing them in order.
    pub fn has_summary_among(&self, number: WriteNo, devices: &BTreeSet<DeviceId>) -> bool {
        let mut holders = self.rows_with(number, SUMMARY | IN_EDITION).flat_map(|(holders, _)| holders.keys());
        holders.any(|(_, holder)| devices.contains(holder))
    }

    /// Those who have the summary, or would but for the loss of their disk.
    pub fn counted_for_summary(&self, number: WriteNo) -> impl Iterator<Item = DeviceId> + Clone {
        self.having(number, SUMMARY | IN_EDITION | LOST_SUMMARY | LOST_EDITION)
    }

    /// The same, but an edition does not count.
    pub fn counted_for_signed_summary(&self, number: WriteNo) -> impl Iterator<Item = DeviceId> + Clone {
        self.having(number, SUMMARY | LOST_SUMMARY)
    }

    pub fn whole_holders(&self, number: WriteNo) -> impl Iterator<Item = DeviceId> + Clone {
        self.having(number, BODY).filter(move |&device| self.hold(number, device).is_whole())
    }

    /// Those who hold it whole, or would but for the loss of their disk.
    pub fn counted(&self, number: WriteNo) -> impl Iterator<Item = DeviceId> + Clone {
        self.having(number, BODY | LOST_WHOLE).filter(move |&device| self.hold(number, device).is_counted())
    }
}
