//! What each device has written or shown, and all that those depend on.

use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use floodline_api::DeviceId;
use foldhash::HashMap;

use super::ledger::{Author, Entry, Ledger, WriteNo};
use crate::history::index;

/// A write that a device made or showed, and when.
pub type Learnt = (WriteNo, Duration);

/// One write in so many has a snapshot that they take about this much for each write.
const SNAPSHOT_BYTES_A_WRITE: usize = 2048;

/// A write's whole past. Every device comes to learn nearly every write, and this saves it walking through them.
struct Snapshot {
    counts: Box<[u32]>,
    has_perished: bool,
}

pub struct Pasts {
    /// For each write that has been acknowledged so far.
    snapshots: Vec<Option<Snapshot>>,
    authors: Vec<Author>,
    devices: Vec<Past>,
    /// For each write, what its device had learnt since its previous write, and that write.
    depends_on: Vec<Vec<Learnt>>,
    /// The write has perished, or depends on one that has.
    pub stranded: Vec<bool>,
}

#[derive(Clone, Default)]
struct Past {
    /// For each writer, how many of its writes. A write depends on its writer's earlier ones, so these are the first.
    counts: Vec<u32>,
    /// What the device's next write will depend on directly.
    lately: Vec<Learnt>,
    has_perished: bool,
    /// It met a write that had not been acknowledged yet, so it may lack what that turned out to depend on.
    has_gaps: bool,
}

impl Pasts {
    pub fn new(ledger: &Ledger, devices: usize) -> Self {
        Self {
            snapshots: Vec::new(),
            authors: ledger.entries.iter().map(Entry::author).collect(),
            devices: (0..devices)
                .map(|_| Past { counts: vec![0; ledger.by_writer.len()], ..Past::default() })
                .collect(),
            depends_on: vec![Vec::new(); ledger.entries.len()],
            stranded: ledger.entries.iter().map(|entry| entry.perished).collect(),
        }
    }

    pub fn includes(&self, device: DeviceId, entry: &Entry) -> bool {
        self.of(device)(entry.author())
    }

    /// As `includes`, for asking about many writes.
    pub fn of(&self, device: DeviceId) -> impl Fn(Author) -> bool {
        let counts = &self.devices[index(device)].counts[..];
        move |author| counts[author.writer as usize] >= author.place
    }

    pub fn wrote(&mut self, ledger: &Ledger, number: WriteNo) {
        let entry = &ledger.entries[number];
        let past = &mut self.devices[index(entry.device)];
        self.depends_on[number] = std::mem::take(&mut past.lately);
        self.stranded[number] |= past.has_perished;
        assert_eq!(number, self.snapshots.len(), "writes are numbered as they are acknowledged");
        self.snapshots.push(None);
        self.learn(ledger, entry.device, number, entry.at);
        let Past { counts, has_perished, has_gaps, .. } = &self.devices[index(entry.device)];
        if !has_gaps && number.is_multiple_of(size_of_val(&counts[..]).div_ceil(SNAPSHOT_BYTES_A_WRITE)) {
            self.snapshots[number] = Some(Snapshot { counts: counts[..].into(), has_perished: *has_perished });
        }
    }

    /// From now on, the write depends only on what has survived.
    pub fn wrote_again(&mut self, ledger: &Ledger, number: WriteNo) {
        self.depends_on[number].retain(|&(earlier, _)| !self.stranded[earlier]);
        self.stranded[number] = ledger.entries[number].perished;
        self.snapshots[number] = None;
    }

    pub fn learn(&mut self, ledger: &Ledger, device: DeviceId, number: WriteNo, at: Duration) {
        if self.includes(device, &ledger.entries[number]) {
            return;
        }
        let past = &mut self.devices[index(device)];
        past.lately.push((number, at));
        // The latest first, since a late snapshot covers most of the rest.
        let mut left = BinaryHeap::from([number]);
        while let Some(next) = left.pop() {
            let Author { writer, place, .. } = self.authors[next];
            let (writer, is_new) =
                (writer as usize, |counts: &[u32], it: Author| counts[it.writer as usize] < it.place);
            let unknown = ledger.by_writer[writer].get(past.counts[writer] as usize..place as usize);
            past.counts[writer] = past.counts[writer].max(place);
            for &new in unknown.unwrap_or_default().iter().rev() {
                if let Some(Some(snapshot)) = self.snapshots.get(new) {
                    past.counts
                        .iter_mut()
                        .zip(&snapshot.counts)
                        .for_each(|(ours, theirs)| *ours = (*ours).max(*theirs));
                    past.has_perished |= snapshot.has_perished;
                    break;
                }
                past.has_gaps |= new >= self.snapshots.len();
                past.has_perished |= ledger.entries[new].perished;
                let direct = self.depends_on[new].iter().map(|(earlier, _)| *earlier);
                left.extend(direct.filter(|&earlier| is_new(&past.counts, self.authors[earlier])));
            }
        }
    }

    pub fn forget(&mut self, device: DeviceId) {
        let past = &mut self.devices[index(device)];
        *past = Past { counts: vec![0; past.counts.len()], ..Past::default() };
    }

    /// For each write, whether it depends, however indirectly, on one that is `frail`.
    pub fn resting_on(&self, frail: impl Fn(WriteNo) -> bool) -> Vec<bool> {
        // Many writes depend directly on the same one, and `frail` searches the disks.
        let (mut resting, mut known) = (vec![false; self.depends_on.len()], vec![None; self.depends_on.len()]);
        let mut frail = |number: WriteNo| *known[number].get_or_insert_with(|| frail(number));
        for (number, direct) in self.depends_on.iter().enumerate() {
            resting[number] = direct.iter().any(|&(earlier, _)| resting[earlier] || frail(earlier));
        }
        resting
    }

    /// The same, but a write also rests on all that its device wrote before, even if a new session has ended that past.
    /// The device may have taken those writes back, and it then counts them among the dependencies of its next.
    pub fn perhaps_resting_on(&self, ledger: &Ledger, frail: impl Fn(WriteNo) -> bool) -> Vec<bool> {
        let (mut resting, mut latest) = (vec![false; self.depends_on.len()], vec![None; self.devices.len()]);
        for (number, direct) in self.depends_on.iter().enumerate() {
            let previous = latest[index(ledger.entries[number].device)].replace(number);
            let mut earlier = direct.iter().map(|&(earlier, _)| earlier).chain(previous);
            resting[number] = earlier.any(|earlier| resting[earlier] || frail(earlier));
        }
        resting
    }

    /// The writes that a device has made or shown itself, which imply the rest of its past.
    pub fn learnt_by(&self, ledger: &Ledger, device: DeviceId) -> Vec<Learnt> {
        self.all_learnt(ledger, device, &self.devices[index(device)].lately)
    }

    /// What a device had learnt lately, and before each of its earlier writes.
    fn all_learnt<'a>(&'a self, ledger: &Ledger, device: DeviceId, mut lately: &'a [Learnt]) -> Vec<Learnt> {
        let mut all = lately.to_vec();
        while let Some((own, _)) = lately.first().filter(|(own, _)| ledger.entries[*own].device == device) {
            lately = &self.depends_on[*own];
            all.extend_from_slice(lately);
        }
        all
    }

    /// The shortest way in which `target` came into a device's past: who learnt what and when, oldest first.
    pub fn explain(&self, ledger: &Ledger, device: DeviceId, target: WriteNo) -> Vec<(DeviceId, Learnt)> {
        let mut reached = HashMap::<WriteNo, (DeviceId, Duration, Option<WriteNo>)>::default();
        let mut queue = VecDeque::from([None]);
        while let Some(from) = queue.pop_front().filter(|_| !reached.contains_key(&target)) {
            let (who, lately) = match from {
                None => (device, &self.devices[index(device)].lately),
                Some(number) => (ledger.entries[number as WriteNo].device, &self.depends_on[number]),
            };
            for (number, at) in self.all_learnt(ledger, who, lately).into_iter().filter(|(number, _)| *number >= target)
            {
                reached.entry(number).or_insert_with(|| {
                    queue.push_back(Some(number));
                    (who, at, from)
                });
            }
        }
        let (mut steps, mut next) = (Vec::new(), Some(target));
        while let Some((number, &(who, at, from))) = next.and_then(|number| Some((number, reached.get(&number)?))) {
            steps.push((who, (number, at)));
            next = from;
        }
        steps
    }
}
