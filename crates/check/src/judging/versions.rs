//! Works out which updates a version stands for, from its count and digest.
//!
//! That is a subset sum, so it takes guesses. A guess proves itself by matching the digest: a bad one costs
//! time, and cannot sway the verdict.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::rc::Rc;
use std::time::Duration;

use floodline_api::{DeviceId, RecordId, VersionView};

use super::Judge;
use super::ledger::{Chronicle, Entry, WriteNo};
use crate::history::View;
use crate::{Clause, Verdict};

/// Steps for one search. It also keeps the chance that a wrong set matches 32 bits negligible.
const MOST_STEPS: u32 = 30_000;

/// For each of a record's writes, whether it is in.
pub type Set = Vec<bool>;

/// The updates that a view certainly includes, and those that it may. They are the same once it is resolved.
#[derive(Clone)]
pub struct Bounds {
    pub surely: Rc<Set>,
    pub perhaps: Rc<Set>,
}

#[derive(Default)]
pub struct Versions<'h> {
    resolved: HashMap<(RecordId, u32, u32), Rc<Set>>,
    /// The latest write from each camp that each device's copies have included. Only for guessing.
    heard: HashMap<(DeviceId, Option<&'h str>), Duration>,
    pub exact: u64,
    pub bounded: u64,
}

impl<'h> Versions<'h> {
    pub fn heard(&mut self, device: DeviceId, entry: &Entry<'h>) {
        let latest = self.heard.entry((device, entry.camp)).or_default();
        *latest = entry.at.max(*latest);
    }
}

impl Judge<'_> {
    pub(super) fn resolve(
        &mut self,
        device: DeviceId,
        record: &Chronicle,
        view: &View,
        verdict: &mut Verdict,
    ) -> Option<Bounds> {
        let VersionView { updates, digest } = view.version;
        let known = self.versions.resolved.get(&(view.record, updates, digest)).cloned();
        let set = match known.map_or_else(|| self.solve(device, record, view), Ok) {
            Ok(set) => set,
            Err(Some(bounds)) => {
                self.versions.bounded += 1;
                verdict.held(Clause::Version);
                return Some(bounds);
            }
            Err(None) => {
                let complaint = ", which is no set of its updates that includes the device's past";
                verdict.broken(Clause::Version, || vec![self.tell_view(self.now, device, view, complaint)]);
                return None;
            }
        };
        self.versions.exact += 1;
        self.versions.resolved.insert((view.record, updates, digest), set.clone());
        verdict.held(Clause::Version);
        Some(Bounds { surely: set.clone(), perhaps: set })
    }

    /// The exact updates of a version; or else bounds on them, unless it is certainly wrong.
    fn solve(&self, device: DeviceId, record: &Chronicle, view: &View) -> Result<Rc<Set>, Option<Bounds>> {
        let source = view.copy_of.unwrap_or(device);
        let writes: Vec<_> = self.ledger.entries_of(record).map(|(_, entry)| entry).collect();
        let set = |is_in: &dyn Fn(WriteNo, &Entry) -> bool| -> Set {
            self.ledger.entries_of(record).map(|(number, entry)| is_in(number, entry)).collect()
        };
        let made = set(&|number, _| self.is_made(number));
        let puzzle = Puzzle { writes: &writes, version: view.version, made: &made };

        let named: HashSet<_> =
            view.fields.iter().flat_map(|(_, values)| values).filter_map(|value| value.by).collect();
        let owed =
            set(&|number, entry| made[entry.slot] && (self.is_owed(device, number) || named.contains(&entry.write.id)));
        let on_disk = set(&|number, entry| owed[entry.slot] || self.holders.has_summary(source, number));
        if let Some(guess) = [&made, &on_disk].into_iter().find(|guess| puzzle.is_solved_by(guess)) {
            return Ok(Rc::new(guess.clone()));
        }
        // News from one camp mostly arrives in the order in which it was written.
        let heard = &self.versions.heard;
        let is_old_news = |entry: &Entry| heard.get(&(source, entry.camp)).is_some_and(|latest| entry.at <= *latest);
        let old_news = set(&|_, entry| owed[entry.slot] || is_old_news(entry));
        let local =
            set(&|_, entry| old_news[entry.slot] || (made[entry.slot] && entry.camp == self.standing(source).camp));
        for base in [&local, &old_news, &owed] {
            if let Attempt::Found(set) = puzzle.search(base, |entry| entry.camp.map(String::from)) {
                return Ok(Rc::new(set));
            }
        }
        // Every true version has the first few of each writer's updates, so this search misses nothing.
        let with_past = puzzle.search(&owed, |entry| entry.writer);
        if let Attempt::Found(set) = with_past {
            return Ok(Rc::new(set));
        }
        match (with_past, puzzle.search(&vec![false; writes.len()], |entry| entry.writer)) {
            (_, Attempt::Found(set)) => Ok(Rc::new(set)),
            (Attempt::GaveUp, _) => Err(Some(Bounds { surely: Rc::new(owed), perhaps: Rc::new(made) })),
            _ => Err(None),
        }
    }
}

enum Attempt {
    Found(Set),
    NoneExists,
    GaveUp,
}

struct Puzzle<'a> {
    writes: &'a [&'a Entry<'a>],
    version: VersionView,
    /// The writes that had been made by then.
    made: &'a [bool],
}

struct Walk<'a> {
    writes: &'a [&'a Entry<'a>],
    set: Set,
    steps: u32,
}

impl Puzzle<'_> {
    /// The count and digest that `set` falls short by.
    fn shortfall(&self, set: &[bool]) -> Option<(usize, u32)> {
        let mut members = self.writes.iter().zip(set).filter(|(_, is_in)| **is_in);
        members.try_fold((self.version.updates as usize, self.version.digest), |(count, digest), (entry, _)| {
            Some((count.checked_sub(1)?, digest.wrapping_sub(entry.digest)))
        })
    }

    fn is_solved_by(&self, set: &[bool]) -> bool {
        self.shortfall(set) == Some((0, 0))
    }

    /// Tries `base` with the first few of each lane's other writes.
    fn search<Lane: Ord>(&self, base: &[bool], lane: impl Fn(&Entry) -> Lane) -> Attempt {
        let Some((count, digest)) = self.shortfall(base) else { return Attempt::NoneExists };
        let mut lanes = BTreeMap::<Lane, Vec<usize>>::new();
        for slot in (0..base.len()).filter(|&slot| self.made[slot] && !base[slot]) {
            lanes.entry(lane(self.writes[slot])).or_default().push(slot);
        }
        let mut lanes: Vec<_> = lanes.into_values().collect();
        lanes.sort_by_key(Vec::len);
        let spare = lanes.iter().map(Vec::len).sum();
        let mut walk = Walk { writes: self.writes, set: base.to_vec(), steps: 0 };
        match walk.take(&lanes, spare, count, digest) {
            true => Attempt::Found(walk.set),
            false if walk.steps < MOST_STEPS => Attempt::NoneExists,
            false => Attempt::GaveUp,
        }
    }
}

impl Walk<'_> {
    /// Takes `count` of the `spare` writes in `lanes`, so that they sum to `digest`.
    fn take(&mut self, lanes: &[Vec<usize>], spare: usize, count: usize, mut digest: u32) -> bool {
        self.steps += 1;
        if count == 0 || count > spare || self.steps >= MOST_STEPS {
            return count == 0 && digest == 0;
        }
        let (lane, rest) = (&lanes[0], &lanes[1..]);
        let (spare, most) = (spare - lane.len(), lane.len().min(count));
        for taken in 0..=most {
            if count - taken <= spare && self.take(rest, spare, count - taken, digest) {
                lane[..taken].iter().for_each(|slot| self.set[*slot] = true);
                return true;
            }
            digest = digest.wrapping_sub(lane.get(taken).map_or(0, |slot| self.writes[*slot].digest));
        }
        false
    }
}
