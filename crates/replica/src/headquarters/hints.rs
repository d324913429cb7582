//! Hints: the names in news that is waiting for a seal, so that a search can hurry it.
//!
//! Vehicles carry every segment that an online hub seals, so the hub seals seldom, and what comes down its link waits for
//! its next seal too. Meanwhile it sends the headquarters just the names, which go on to every other online hub. A search
//! that matches one sends a request to seal back along the same path. A small segment is therefore made only when
//! somebody is looking for what is in it. This is the lazy push of Plumtree. See journal/headquarters.md.
//!
//! A hint is unsigned, is never shown, and is only in memory. A false one can cause a seal and delay a search by `WAIT`.
//! A lost one leaves its news to the next routine seal.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::Disk;
use floodline_names::{LIKELY, Mention, NameList};
use floodline_record::{RecordId, Update};
use serde::{Deserialize, Serialize};

use crate::camp::sealing::URGENT_SEAL;
use crate::context::Context;
use crate::link::message::SyncMessage;
use crate::link::{LOCAL, Links};
use crate::log::indexed::IndexedLog;
use crate::log::{Offset, Segment};
use crate::timers::Timer;
use crate::version::{Position, VersionVector};
use crate::{LinkId, Millis};

/// How long a shelter's search waits for the news that it has hurried. It is two round trips by satellite, with some slack.
const WAIT: Millis = Millis(2500);
/// For this long after a request, segments do not wait for a seal. A search that still matches then asks again.
const HURRY_FOR: Millis = Millis::seconds(30);
/// About two hours of the names in a province, if a third of it is online. The oldest make way.
const MAX_HINTS: usize = 1 << 14;
/// Longer names are not hinted, which bounds the memory that hints take.
const MAX_NAME_BYTES: usize = 256;
/// A search hurries only its best matches, so a common name does not make every hub seal.
const MAX_HURRIED: usize = 8;
const HINTS_A_MESSAGE: usize = 1 << 10;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Hint {
    name: String,
    position: Position,
}

struct Held {
    hint: Hint,
    /// `LOCAL` for this hub's own loose entry.
    from: LinkId,
    /// When it was last hurried.
    asked: Option<Millis>,
}

/// How many of this run's hints a link has been given, or has had no need of.
#[derive(Clone, Copy, Default)]
pub(crate) struct HintsSent(u64);

#[derive(Default)]
pub(crate) struct Hints {
    /// In the order in which they came.
    held: BTreeMap<u64, Held>,
    count: u64,
    numbers: BTreeMap<Hint, u64>,
    /// It may also have the names of hints that have gone.
    names: NameList,
    /// The log's version and end when it was last looked at.
    reviewed: (u64, Offset),
    /// The positions that a search, here or elsewhere, is waiting for, and until when.
    hurried: (VersionVector, Millis),
}

/// The names under which a search would show this update: those that it sets, or else its record's if it sets the status.
fn names_in(disk: &dyn Disk, log: &IndexedLog, update: &Update) -> Vec<String> {
    let names = Vec::from_iter(update.names().map(|(_, name)| name));
    if !names.is_empty() || !update.changes.iter().any(|change| &*change.field == "status") {
        return names;
    }
    log.index().get(disk, update.record()).map_or(names, |record| record.names_in("name").collect())
}

fn is_sealed(log: &IndexedLog, position: Position) -> bool {
    log.vector().has(position.into()) && !log.is_loose(position)
}

fn mention(hint: &Hint) -> Mention {
    Mention { record: RecordId::default(), field: String::new(), name: hint.name.clone() }
}

impl Hints {
    /// Keeps those that are new.
    pub fn take(&mut self, log: &IndexedLog, from: LinkId, hints: impl IntoIterator<Item = Hint>) {
        for hint in hints {
            if hint.name.len() > MAX_NAME_BYTES || is_sealed(log, hint.position) {
                continue;
            }
            if let Some(held) = self.numbers.get(&hint).and_then(|number| self.held.get_mut(number)) {
                // Its hub has linked again.
                held.from = if held.from == LOCAL { LOCAL } else { from };
                continue;
            }
            self.names.add(mention(&hint));
            self.numbers.insert(hint.clone(), self.count);
            self.held.insert(self.count, Held { hint, from, asked: None });
            self.count += 1;
            if self.held.len() > MAX_HINTS
                && let Some((_, oldest)) = self.held.pop_first()
            {
                self.numbers.remove(&oldest.hint);
            }
        }
        if self.names.count() > 2 * self.held.len() + HINTS_A_MESSAGE {
            self.names = NameList::default();
            self.held.values().for_each(|held| self.names.add(mention(&held.hint)));
        }
    }

    /// Notes the names in a segment or an entry that is waiting here for a seal.
    pub fn take_names(&mut self, disk: &dyn Disk, log: &IndexedLog, from: LinkId, segment: &Segment) {
        for (n, update) in segment.entries() {
            let position = Position { stream: segment.span.stream, n };
            self.take(log, from, names_in(disk, log, update).into_iter().map(|name| Hint { name, position }));
        }
    }

    /// Forgets the hints whose news the log now has in segments, and lets the searches that waited for it go on.
    pub fn review(&mut self, cx: &mut Context, log: &IndexedLog) {
        if self.held.is_empty() || std::mem::replace(&mut self.reviewed.0, log.version()) == log.version() {
            return;
        }
        for (_, held) in self.held.extract_if(.., |_, held| is_sealed(log, held.hint.position)) {
            self.numbers.remove(&held.hint);
            if held.asked.is_some() {
                cx.timers.set(Timer::Requests, cx.now);
            }
        }
    }

    /// Notes the names in the loose entries that have been added since the last call.
    pub fn take_loose(&mut self, disk: &dyn Disk, log: &IndexedLog) {
        let from = std::mem::replace(&mut self.reviewed.1, log.end());
        for (offset, _) in log.items_from(from).filter(|(_, item)| !item.sealed) {
            log.contents(disk, offset).into_iter().for_each(|entry| self.take_names(disk, log, LOCAL, &entry));
        }
    }

    /// The next hints for a link. Only a headquarters passes on those of others.
    pub fn next_for(&self, id: LinkId, sent: &mut HintsSent, passes_on: bool) -> Option<SyncMessage> {
        let is_due = |held: &Held| held.from == LOCAL || (passes_on && held.from != id);
        let due = Vec::from_iter(self.held.range(sent.0..).filter(|(_, it)| is_due(it)).take(HINTS_A_MESSAGE));
        sent.0 = due.get(HINTS_A_MESSAGE - 1).map_or(self.count, |&(number, _)| number + 1);
        let hints = Vec::from_iter(due.into_iter().map(|(_, held)| held.hint.clone()));
        (!hints.is_empty()).then_some(SyncMessage::Hints(hints))
    }

    /// Hurries the news that a search for this name would show. Returns until when the search should wait for it.
    pub fn hurry_name(&mut self, cx: &mut Context, log: &IndexedLog, links: &mut Links, name: &str) -> Option<Millis> {
        if self.held.is_empty() {
            return None;
        }
        let mut found = self.names.search(name);
        found.retain(|(_, likeness)| likeness.score >= LIKELY);
        found.sort_by(|(_, one), (_, other)| other.score.total_cmp(&one.score));
        let numbers = found.into_iter().flat_map(|(Mention { name, .. }, _)| {
            let first = Hint { name: name.clone(), position: Position { stream: Default::default(), n: 0 } };
            self.numbers.range(first..).take_while(move |(hint, _)| hint.name == name)
        });
        let lacked = numbers.filter(|(hint, _)| !log.vector().has(hint.position.into()));
        let numbers = Vec::from_iter(lacked.map(|(_, &number)| number).take(MAX_HURRIED));
        self.hurry(cx, links, &numbers);
        let asked = numbers.iter().filter_map(|number| self.held[number].asked).max()?;
        Some(asked + WAIT).filter(|&until| cx.now < until)
    }

    /// A peer has asked for these positions to be sealed.
    pub fn hurry_positions(&mut self, cx: &mut Context, links: &mut Links, through: &VersionVector) {
        let is_meant = |position: Position| through.get(position.stream) == position.n;
        let numbers = self.held.iter().filter(|(_, held)| is_meant(held.hint.position)).map(|(&number, _)| number);
        self.hurry(cx, links, &Vec::from_iter(numbers));
    }

    /// Seals here, since the news may be in this device's loose entries or its batch, and asks whoever gave the hints to seal.
    fn hurry(&mut self, cx: &mut Context, links: &mut Links, numbers: &[u64]) {
        let mut requests = BTreeMap::<LinkId, VersionVector>::new();
        for number in BTreeSet::from_iter(numbers) {
            let is_due = |held: &&mut Held| held.asked.is_none_or(|asked| cx.now - asked >= HURRY_FOR);
            if let Some(Held { hint, from, asked }) = self.held.get_mut(number).filter(is_due) {
                *asked = Some(cx.now);
                requests.entry(*from).or_default().raise(hint.position.stream, hint.position.n);
            }
        }
        for (from, through) in requests {
            let (wanted, until) = &mut self.hurried;
            if cx.now >= *until {
                *wanted = VersionVector::default();
            }
            // The last hurried seal was at least this long ago, however many requests come.
            cx.timers.set(Timer::Seal, cx.now.max(*until - HURRY_FOR + URGENT_SEAL));
            wanted.merge(&through);
            *until = cx.now + HURRY_FOR;
            if from != LOCAL {
                links.send(cx, from, SyncMessage::Sealed(through));
            }
        }
    }

    /// Whether a search is waiting for a segment, so that none may wait for a seal. It may depend on any that come first.
    pub fn is_in_a_hurry(&self, now: Millis, log: &IndexedLog) -> bool {
        now < self.hurried.1 && !log.meets(&self.hurried.0)
    }
}
