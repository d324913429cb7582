//! Works out which updates a version stands for, from its count and digest.
//!
//! That is a subset sum, so it takes guesses. A guess proves itself by matching the digest: a bad one costs
//! time, and cannot sway the verdict.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use floodline_api::{DeviceId, RecordId, VersionView};
use foldhash::HashMap;

use super::Judge;
use super::ledger::{Chronicle, Entry, Ledger, WriteNo};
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
    /// The least and the most that the latest timestamp among them can be. Nothing if there can be none.
    pub latest_stamp: Option<(i64, i64)>,
    /// Each camp's latest write that is surely among them.
    latest_by_camp: Rc<[(usize, Duration)]>,
}

impl Bounds {
    fn new(ledger: &Ledger, record: &Chronicle, surely: Rc<Set>, perhaps: Rc<Set>) -> Self {
        let entries = || ledger.entries_of(record).map(|(_, entry)| entry);
        let earliest = entries().filter(|entry| surely[entry.slot]).map(|entry| entry.clock.0).max();
        let latest = entries().filter(|entry| perhaps[entry.slot]).map(|entry| entry.clock.1).max();
        let mut is_met = vec![false; ledger.camps];
        let lasts =
            entries().rev().filter(|it| surely[it.slot] && !std::mem::replace(&mut is_met[it.camp_number], true));
        Self {
            latest_stamp: latest.map(|latest| (earliest.unwrap_or(i64::MIN / 2), latest)),
            latest_by_camp: lasts.map(|entry| (entry.camp_number, entry.at)).collect(),
            surely,
            perhaps,
        }
    }
}

#[derive(Default)]
pub struct Versions {
    resolved: HashMap<(RecordId, u32, u32), Bounds>,
    /// The latest write from each camp that each device's copies have included. Only for guessing.
    heard: HashMap<DeviceId, Vec<Option<Duration>>>,
    pub exact: u64,
    pub bounded: u64,
}

impl Versions {
    pub fn heard(&mut self, ledger: &Ledger, device: DeviceId, bounds: &Bounds) {
        let latest = self.heard.entry(device).or_insert_with(|| vec![None; ledger.camps]);
        for &(camp, at) in bounds.latest_by_camp.iter() {
            latest[camp] = latest[camp].max(Some(at));
        }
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
        let exactly = |set: Rc<Set>| Bounds::new(self.ledger, record, set.clone(), set);
        let bounds = match known.map_or_else(|| self.solve(device, record, view).map(exactly), Ok) {
            Ok(bounds) => bounds,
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
        self.versions.resolved.insert((view.record, updates, digest), bounds.clone());
        verdict.held(Clause::Version);
        Some(bounds)
    }

    /// The exact updates of a version; or else bounds on them, unless it is certainly wrong.
    fn solve(&self, device: DeviceId, record: &Chronicle, view: &View) -> Result<Rc<Set>, Option<Bounds>> {
        let source = view.copy_of.unwrap_or(device);
        let writes: Vec<_> = self.ledger.entries_of(record).map(|(_, entry)| entry).collect();
        let set = |is_in: &dyn Fn(WriteNo, &Entry) -> bool| -> Set {
            self.ledger.entries_of(record).map(|(number, entry)| is_in(number, entry)).collect()
        };
        let made = set(&|_, entry| entry.asked <= self.now);
        let puzzle = Puzzle { writes: &writes, version: view.version, made: &made };

        if puzzle.is_solved_by(&made) {
            return Ok(Rc::new(made));
        }
        let is_in_past = self.pasts.of(device);
        let mut owed: Set =
            record.authors.iter().zip(&made).map(|(author, made)| *made && is_in_past(*author)).collect();
        let named = view.fields.iter().flat_map(|(_, values)| values).filter_map(|value| value.by);
        for entry in named.filter_map(|id| Some(&self.ledger.entries[*self.ledger.by_id.get(&id)?])) {
            if entry.write.record == view.record {
                owed[entry.slot] = made[entry.slot];
            }
        }
        let on_disk = set(&|number, entry| owed[entry.slot] || self.copies.has_summary(number, source));
        if puzzle.is_solved_by(&on_disk) {
            return Ok(Rc::new(on_disk));
        }
        // News from one camp mostly arrives in the order in which it was written.
        let heard = self.versions.heard.get(&source);
        let is_old_news = |entry: &Entry| heard.is_some_and(|latest| Some(entry.at) <= latest[entry.camp_number]);
        let old_news = set(&|_, entry| owed[entry.slot] || is_old_news(entry));
        let local =
            set(&|_, entry| old_news[entry.slot] || (made[entry.slot] && entry.camp == self.standing(source).camp));
        for base in [&local, &old_news, &owed] {
            if let Attempt::Found(set) = puzzle.search(base, |entry| entry.camp) {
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
            (Attempt::GaveUp, _) => Err(Some(Bounds::new(self.ledger, record, Rc::new(owed), Rc::new(made)))),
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

impl<'a> Puzzle<'a> {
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
    fn search<Lane: Ord>(&self, base: &[bool], lane: impl Fn(&Entry<'a>) -> Lane) -> Attempt {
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
