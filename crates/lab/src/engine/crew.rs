//! Plays spells on many threads, each as soon as the spells before it have ended.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::island::Island;
use super::labels::Label;
use super::plan::Spell;
use super::shared::Shared;
use super::station::Station;
use crate::LabError;

const LOOK_EVERY: Duration = Duration::from_millis(1);

struct Board<'a> {
    /// A device is missing while its spell is being played.
    stations: Vec<Option<Station>>,
    waits_for: Vec<usize>,
    /// Earliest first, which keeps the camps close in time, and the longest chain moving.
    ready: BTreeSet<usize>,
    /// Spells that have stopped until another camp has made a record that they refer to.
    parked: BTreeMap<usize, (Island<'a>, &'a Label)>,
    is_watched: bool,
    unfinished: BTreeSet<usize>,
    error: Option<LabError>,
}

struct Crew<'a> {
    shared: &'a Shared,
    spells: &'a [Spell],
    board: Mutex<Board<'a>>,
    changed: Condvar,
}

pub fn play(shared: &Shared, spells: &[Spell], stations: Vec<Station>) -> Result<Vec<Station>, LabError> {
    let board = Board {
        stations: stations.into_iter().map(Some).collect(),
        waits_for: spells.iter().map(|spell| spell.waits_for).collect(),
        ready: (0..spells.len()).filter(|&index| spells[index].waits_for == 0).collect(),
        parked: BTreeMap::new(),
        is_watched: false,
        unfinished: (0..spells.len()).collect(),
        error: None,
    };
    let threads = shared.settings.threads.min(board.ready.len());
    let crew = Crew { shared, spells, board: Mutex::new(board), changed: Condvar::new() };
    std::thread::scope(|scope| {
        for _ in 1..threads {
            scope.spawn(|| crew.work());
        }
        crew.work();
    });
    let board = crew.board.into_inner();
    board.error.map_or_else(|| Ok(board.stations.into_iter().flatten().collect()), Err)
}

impl<'a> Crew<'a> {
    fn work(&self) {
        let mut board = self.board.lock();
        while board.error.is_none() && !board.unfinished.is_empty() {
            let Some((index, mut island)) = self.next(&mut board) else {
                self.idle(&mut board);
                continue;
            };
            // Another thread may have to take over the looking, or more spells may be ready.
            self.changed.notify_one();
            // A panic must reach the board, or the other threads would wait for ever.
            let played = MutexGuard::unlocked(&mut board, || catch_unwind(AssertUnwindSafe(|| island.play())));
            match played.unwrap_or_else(|panic| Err(island.panicked(&*panic))) {
                Ok(Some(label)) => drop(board.parked.insert(index, (island, label))),
                Ok(None) => self.finish(&mut board, index, island),
                Err(error) => drop(board.error.get_or_insert(error)),
            }
        }
        self.changed.notify_all();
    }

    /// A record is made in the middle of a spell, which tells nobody. So one idle thread keeps looking.
    fn idle(&self, board: &mut MutexGuard<'_, Board<'a>>) {
        if board.parked.is_empty() || std::mem::replace(&mut board.is_watched, true) {
            return self.changed.wait(board);
        }
        self.changed.wait_for(board, LOOK_EVERY);
        board.is_watched = false;
    }

    fn next(&self, board: &mut Board<'a>) -> Option<(usize, Island<'a>)> {
        if let Some((&index, _)) = board.parked.iter().find(|(_, (_, label))| label.is_decided()) {
            return board.parked.remove(&index).map(|(island, _)| (index, island));
        }
        let index = board.ready.pop_first()?;
        let spell = &self.spells[index];
        let stations = spell.devices.iter().map(|&(device, _)| board.stations[device].take());
        let stations = stations.collect::<Option<_>>().expect("a device is in one spell at a time");
        Some((index, Island::new(self.shared, spell, stations)))
    }

    fn finish(&self, board: &mut Board<'a>, index: usize, island: Island<'a>) {
        for station in island.stations {
            let index = station.index;
            board.stations[index] = Some(station);
        }
        for &follower in &self.spells[index].followers {
            board.waits_for[follower] -= 1;
            if board.waits_for[follower] == 0 {
                board.ready.insert(follower);
            }
        }
        board.unfinished.remove(&index);
        let slowest = board.unfinished.first().map_or(self.spells[index].to, |&spell| self.spells[spell].from);
        self.shared.settings.progress.reach(slowest);
    }
}
