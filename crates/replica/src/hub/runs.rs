//! The writes that wait for positions, summed up for each writer.
//!
//! A notice of held-back writes says how many there are, and whose news they wait for. From these sums it costs the same
//! however long the backlog is, and a hub can tell whose notices may have changed.

use std::collections::{BTreeMap, BTreeSet};

use floodline_record::{DeviceId, Update, UpdateId, Writer};

use super::waiting::Wait;
use crate::client::Seen;
use crate::version::HighWaterMarks;

#[derive(Default)]
pub(super) struct Run {
    pub count: u64,
    /// All that its writes name as their past, apart from each other. It may still have that of some which have left.
    pub past: Seen,
}

#[derive(Default)]
pub(super) struct Runs {
    /// None is empty.
    runs: BTreeMap<Writer, Run>,
    /// The updates that any run has named.
    named: HighWaterMarks,
    /// The devices whose notices may have changed, or nothing if anybody's may have.
    changed: Option<BTreeSet<DeviceId>>,
    /// How much news the log had when that was last asked.
    news: u64,
}

impl Runs {
    pub fn get(&self, writer: Writer) -> Option<&Run> {
        self.runs.get(&writer)
    }

    /// Of one device, or of all.
    pub fn writers(&self, device: Option<DeviceId>) -> impl Iterator<Item = Writer> {
        let first = Writer { device: device.unwrap_or(DeviceId(0)), incarnation: 0 };
        self.runs.range(first..).map(|(&writer, _)| writer).take_while(move |it| device.is_none_or(|d| it.device == d))
    }

    pub fn add(&mut self, id: UpdateId, wait: &Wait) {
        if self.named.has(id) {
            // Whoever waited for this write now waits for its past instead.
            self.changed = None;
        }
        self.note_change(id.writer.device);
        let run = self.runs.entry(id.writer).or_default();
        run.count += 1;
        run.past.base.merge(&wait.seen.base);
        let named = wait.seen.updates.lasts().chain(wait.after).chain(wait.replaces.iter().copied());
        for past in named.filter(|past| past.writer != id.writer) {
            run.past.updates.add(past);
            self.named.add(past);
        }
    }

    pub fn remove(&mut self, id: UpdateId) {
        self.changed = None;
        match self.runs.get_mut(&id.writer) {
            Some(Run { count: count @ 2.., .. }) => *count -= 1,
            _ => _ = self.runs.remove(&id.writer),
        }
    }

    pub fn note_change(&mut self, device: DeviceId) {
        self.changed.iter_mut().for_each(|changed| _ = changed.insert(device));
    }

    pub fn note_change_to_all(&mut self) {
        self.changed = None;
    }

    /// The log has gained these updates. A stand-in or a part of some run's past may change any notice.
    pub fn note_updates<'a>(&mut self, mut updates: impl Iterator<Item = &'a Update>) {
        let matters = |it: &Update| {
            self.named.has(it.id) || self.runs.contains_key(&it.id.writer) || it.stands_for().next().is_some()
        };
        if updates.any(matters) {
            self.changed = None;
        }
    }

    /// The devices whose notices may have changed since the last call, or nothing if anybody's may have. `news` counts the
    /// log's positions in other devices' streams.
    pub fn take_changed(&mut self, news: u64) -> Option<BTreeSet<DeviceId>> {
        let has_news = std::mem::replace(&mut self.news, news) != news;
        self.changed.replace(BTreeSet::new()).filter(|_| !has_news)
    }
}
