//! Waits that outlast a restart.
//!
//! Many devices are switched off every night, so a wait of hours that is kept only in memory never ends. Any wait of more
//! than a few minutes is a [`Wait`] or one of [`Waits`], unless its start is in a row that is saved anyway.

mod clock;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::{UpdateId, Writer};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::clock::{Downtime, Elapsed};
use crate::Millis;
use crate::context::Context;
use crate::rows::{Rows, encode};
use crate::version::Position;

/// A wait that keeps starting again is saved this often, so after a restart it may end this much early.
const SAVE_EVERY: Millis = Millis::minutes(5);
/// One row of [`Waits`] may have a range for this much of the disk's capacity. A range takes about 25 bytes.
const CAPACITY_PER_RANGE: u64 = 16 << 10;
const MAX_RANGES: u64 = 1024;

fn key(name: &str) -> Vec<u8> {
    [b"wait for ", name.as_bytes()].concat()
}

/// The saved state of the wait with this name.
pub fn load<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> Option<T> {
    disk.load(Table::State, &key(name))
}

/// Saves or deletes a wait's state. On a disk that can take nothing more, the wait goes on in memory.
pub fn store<T: Serialize>(cx: &mut Context, name: &str, state: Option<&T>) {
    match state.map(encode) {
        _ if cx.is_read_only => {}
        Some(row) if row.len() as u64 + cx.disk.capacity() / 200 > cx.disk.room() => {}
        Some(row) => cx.disk.put(Table::State, &key(name), &row),
        None => cx.disk.delete(Table::State, &key(name)),
    }
}

/// One wait, which may not have begun.
pub struct Wait {
    name: &'static str,
    since: Option<Elapsed>,
    saved: Option<Elapsed>,
}

impl Wait {
    /// The name is part of the stored format.
    pub fn open(disk: &dyn Disk, name: &'static str) -> Self {
        let since = load(disk, name);
        Self { name, since, saved: since }
    }

    pub fn since(&self) -> Option<Elapsed> {
        self.since
    }

    /// Zero if it has not begun.
    pub fn waited(&self, cx: &Context) -> Millis {
        self.since.map_or(Millis(0), |since| cx.elapsed() - since)
    }

    /// A wait that has begun already goes on.
    pub fn begin(&mut self, cx: &mut Context) {
        if self.since.is_none() {
            self.restart(cx);
        }
    }

    pub fn restart(&mut self, cx: &mut Context) {
        self.since = Some(cx.elapsed());
        if self.saved.is_none_or(|saved| cx.elapsed() - saved >= SAVE_EVERY) {
            self.save(cx);
        }
    }

    pub fn end(&mut self, cx: &mut Context) {
        if self.since.take().is_some() {
            self.save(cx);
        }
    }

    fn save(&mut self, cx: &mut Context) {
        self.saved = self.since;
        store(cx, self.name, self.since.as_ref());
    }
}

/// What one of [`Waits`] is for.
pub trait Subject: Copy + Ord + Serialize + DeserializeOwned {
    /// Whether the two are numbered in one series, so that a range can stand for both and for all between them.
    fn shares_series(self, other: Self) -> bool;
}

impl Subject for Position {
    fn shares_series(self, other: Self) -> bool {
        self.stream == other.stream
    }
}

impl Subject for UpdateId {
    fn shares_series(self, other: Self) -> bool {
        self.writer == other.writer
    }
}

impl Subject for Writer {
    fn shares_series(self, _: Self) -> bool {
        false
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Range<S> {
    first: S,
    last: S,
    since: Elapsed,
}

/// A wait for each of many subjects. Those of one series that began together are kept as a range, so that a backlog
/// takes little room. A subject that later turns up inside a range shares its start.
pub struct Waits<S> {
    name: &'static str,
    /// By their last subjects. They do not overlap.
    ranges: BTreeMap<S, Range<S>>,
}

impl<S: Subject> Waits<S> {
    /// The name is part of the stored format.
    pub fn open(disk: &dyn Disk, name: &'static str) -> Self {
        let ranges: Vec<Range<S>> = load(disk, name).unwrap_or_default();
        Self { name, ranges: ranges.into_iter().map(|range| (range.last, range)).collect() }
    }

    pub fn since(&self, subject: S) -> Option<Elapsed> {
        let (_, range) = self.ranges.range(subject..).next()?;
        (range.first <= subject).then_some(range.since)
    }

    /// Zero if it has not begun.
    pub fn waited(&self, subject: S, now: Elapsed) -> Millis {
        self.since(subject).map_or(Millis(0), |since| now - since)
    }

    /// Begins a wait for each of these that has none, and ends all the others.
    pub fn keep_only(&mut self, cx: &mut Context, subjects: impl IntoIterator<Item = S>) {
        let named = self.ranges_of(subjects, cx.elapsed());
        self.replace(cx, named);
    }

    /// As `keep_only`, for a caller that may not know of all its subjects yet, as a hub does not until its members have
    /// joined. The latest of the other waits go on too, as far as there is room.
    pub fn include(&mut self, cx: &mut Context, subjects: impl IntoIterator<Item = S>) {
        let subjects = BTreeSet::from_iter(subjects);
        let is_named = |range: &Range<S>| subjects.range(range.first..=range.last).next().is_some();
        let ends = self.ranges.values().flat_map(|range| [range.first, range.last]);
        let all = self.ranges_of(ends.chain(subjects.iter().copied()), cx.elapsed());
        let (mut kept, mut others): (Vec<_>, Vec<_>) = all.into_iter().partition(is_named);
        others.sort_by_key(|range| Reverse(range.since));
        others.truncate(most_ranges(cx).saturating_sub(kept.len()));
        kept.extend(others);
        self.replace(cx, kept);
    }

    /// The fewest ranges that give each of these its start, the oldest first.
    fn ranges_of(&self, subjects: impl IntoIterator<Item = S>, now: Elapsed) -> Vec<Range<S>> {
        let mut ranges: Vec<Range<S>> = Vec::new();
        for subject in BTreeSet::from_iter(subjects) {
            let since = self.since(subject).unwrap_or(now);
            match ranges.last_mut() {
                Some(range) if range.since == since && range.last.shares_series(subject) => range.last = subject,
                _ => ranges.push(Range { first: subject, last: subject, since }),
            }
        }
        ranges.sort_by_key(|range| range.since);
        ranges
    }

    /// If the row cannot have them all, it has the first. The rest take their places as those end.
    fn replace(&mut self, cx: &mut Context, mut ranges: Vec<Range<S>>) {
        let by_last = ranges.iter().map(|&range| (range.last, range)).collect();
        if self.ranges != by_last {
            self.ranges = by_last;
            ranges.truncate(most_ranges(cx));
            store(cx, self.name, Some(&ranges).filter(|ranges| !ranges.is_empty()));
        }
    }
}

fn most_ranges(cx: &Context) -> usize {
    (cx.disk.capacity() / CAPACITY_PER_RANGE).min(MAX_RANGES) as usize
}
