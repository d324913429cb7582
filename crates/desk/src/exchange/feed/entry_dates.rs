//! The `entry_date` of each person in the PFIF feed: when the feed first had them as they are now.
//!
//! A run compares the hash of each person whom it builds with the hashes that the last run left. If the file of hashes is
//! lost or old, people are dated anew, and nobody is skipped.
//!
//! An old file can agree with an old store, and then no hash differs. What gives it away is a follower's date that this
//! ledger never issued, in the gap between its last date and the restart.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use axum::http::StatusCode;
use floodline_api::RecordId;
use floodline_node::{PFIF_DATES, PFIF_RECENT, stamped};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OwnedMutexGuard};

use super::dependencies::Dependencies;
use crate::entry::rfc_3339;
use crate::exchange::download::Omission;
use crate::exchange::pfif::Element;
use crate::problem::{Outcome, Problem};
use crate::seen::FUTURE_S;

const KIND: &str = "PFIF entry dates";
const RECENT_KIND: &str = "recent PFIF entry dates";
/// The whole ledger is written again once one in so many of its dates has changed. Until then only those are.
const REWRITE_AT_ONE_IN: usize = 16;
/// Stands for no date. A real one is later than the `latest` of an empty ledger.
const NEVER: i64 = 0;

/// Of a person's elements.
type Hash = [u8; 12];

#[derive(Clone, Default, Serialize, Deserialize)]
struct Ledger {
    /// No date in the ledger, or in any earlier one, is later.
    latest: i64,
    dates: Vec<(Hash, i64)>,
    /// Every date that a run has given out.
    issued: BTreeSet<i64>,
    /// The first and the last of the dates that a lost, later ledger may have given out, for each time that this one was
    /// found on the disk after a restart.
    gaps: Vec<(i64, i64)>,
}

impl Ledger {
    /// Tells it from the ledgers before it. Dates only go unless `latest` rises.
    fn identity(&self) -> (i64, usize) {
        (self.latest, self.dates.len())
    }

    /// Whether a follower that asks from this date may have had people as this ledger never had them.
    fn may_be_behind(&self, min_entry_date: i64) -> bool {
        let last_read = min_entry_date - 1;
        !self.issued.contains(&last_read) && self.gaps.iter().any(|&(first, last)| (first..=last).contains(&last_read))
    }
}

/// What the last run that built one report or sighting made of it.
#[derive(Clone, Copy, Default, PartialEq)]
struct Slot {
    hash: Hash,
    /// `NEVER` if no elements begin at this record.
    date: i64,
    /// How many of each of `Omission::ALL` there are.
    omissions: [u8; 4],
}

/// The ledger as this process has it, once a run has built everybody.
struct Resident {
    /// Its dates are in `slots`.
    ledger: Ledger,
    slots: BTreeMap<RecordId, Slot>,
    /// The dates that differ from those of the whole ledger on the disk, with `NEVER` for those that have gone.
    recent: HashMap<Hash, i64>,
    /// The `identity` of that ledger. Nothing if it must be written again.
    written: Option<(i64, usize)>,
    is_saved: bool,
}

struct Shelf {
    folder: PathBuf,
    resident: Option<Resident>,
    /// The size and the time of each file, as this process left it.
    left_as: [Option<(u64, SystemTime)>; 2],
    dependencies: Dependencies,
}

fn look_at(folder: &Path) -> [Option<(u64, SystemTime)>; 2] {
    let look = |name| folder.join(name).metadata().and_then(|it| Ok((it.len(), it.modified()?))).ok();
    [PFIF_DATES, PFIF_RECENT].map(look)
}

/// The ledger, with its dates apart. Recent dates that were written over another ledger are ignored.
fn read(folder: &Path) -> (Ledger, HashMap<Hash, i64>) {
    let mut ledger: Ledger = stamped::read(&folder.join(PFIF_DATES), KIND).unwrap_or_default();
    let recent = stamped::read::<((i64, usize), Ledger)>(&folder.join(PFIF_RECENT), RECENT_KIND).ok();
    let recent = recent.filter(|(over, _)| *over == ledger.identity());
    let mut dates = HashMap::from_iter(std::mem::take(&mut ledger.dates));
    if let Some((_, recent)) = recent {
        ledger = recent;
        dates.extend(std::mem::take(&mut ledger.dates));
        dates.retain(|_, date| *date != NEVER);
    }
    (ledger, dates)
}

impl Resident {
    fn save(&mut self, folder: &Path) -> Result<(), stamped::FileError> {
        match self.written.filter(|_| self.recent.len() * REWRITE_AT_ONE_IN < self.slots.len()) {
            Some(over) => {
                let dates = self.recent.iter().map(|(&hash, &date)| (hash, date)).collect();
                stamped::write(
                    &folder.join(PFIF_RECENT),
                    RECENT_KIND,
                    &(over, Ledger { dates, ..self.ledger.clone() }),
                )?;
            }
            None => {
                let dates = self.slots.values().filter(|it| it.date != NEVER).map(|it| (it.hash, it.date)).collect();
                let whole = Ledger { dates, ..self.ledger.clone() };
                self.written = None;
                stamped::write(&folder.join(PFIF_DATES), KIND, &whole)?;
                // If it stays, it is over another ledger.
                let _ = std::fs::remove_file(folder.join(PFIF_RECENT));
                (self.written, self.recent) = (Some(whole.identity()), HashMap::new());
            }
        }
        self.is_saved = true;
        Ok(())
    }
}

/// Runs take turns, so that dates rise in the order in which followers can get them.
pub(crate) struct EntryDates(Arc<Mutex<Shelf>>);

/// One run of the feed.
pub(crate) struct Run {
    shelf: OwnedMutexGuard<Shelf>,
    min_entry_date: i64,
    /// This follower gets everybody under the new date. Their dates stay as they are for the others.
    gives_everybody: bool,
    builds_everybody: bool,
    /// The date of whatever has changed.
    stamp: i64,
    /// The dates of the people who are being built again.
    before: HashMap<Hash, i64>,
    after: BTreeMap<RecordId, Slot>,
    ledger: Ledger,
}

impl EntryDates {
    pub fn in_folder(folder: &Path) -> Self {
        let (left_as, dependencies) = Default::default();
        Self(Arc::new(Mutex::new(Shelf { folder: folder.into(), resident: None, left_as, dependencies })))
    }

    pub async fn begin(&self, min_entry_date: i64, now: impl Fn() -> i64) -> Outcome<Run> {
        let mut shelf = self.0.clone().lock_owned().await;
        if look_at(&shelf.folder) != shelf.left_as {
            shelf.resident = None;
        }
        let (mut ledger, before) = match (&shelf.resident, shelf.folder.clone()) {
            (Some(resident), _) => (resident.ledger.clone(), HashMap::new()),
            (None, folder) => tokio::task::spawn_blocking(move || read(&folder)).await.unwrap_or_default(),
        };
        let now = now();
        let next = now.max(ledger.latest + 1);
        // Changes dated before what is asked for would never reach this follower.
        if min_entry_date > next.max(now + FUTURE_S) {
            return Err(Problem::invalid(say!("exchange.entry_date_in_future", now = rfc_3339(now))));
        }
        if shelf.resident.is_none() {
            ledger.gaps.retain(|&(first, _)| first <= ledger.latest);
            ledger.gaps.push((ledger.latest + 1, next.max(now + FUTURE_S)));
        }
        let (gives_everybody, stamp) = (ledger.may_be_behind(min_entry_date), next.max(min_entry_date));
        let (builds_everybody, after) = (shelf.resident.is_none(), BTreeMap::new());
        Ok(Run { shelf, min_entry_date, gives_everybody, builds_everybody, stamp, before, after, ledger })
    }
}

impl Run {
    pub(super) fn dependencies(&mut self) -> &mut Dependencies {
        &mut self.shelf.dependencies
    }

    fn slots(&self) -> impl Iterator<Item = (&RecordId, &Slot)> {
        self.shelf.resident.iter().flat_map(|resident| &resident.slots)
    }

    /// The records whose people earlier runs have dated, and this follower lacks. Nothing if it is to get everybody.
    pub(super) fn wanted(&self) -> Option<Vec<RecordId>> {
        let wanted = self.slots().filter(|(_, slot)| slot.date >= self.min_entry_date.max(NEVER + 1));
        let is_for_some = !self.builds_everybody && !self.gives_everybody && self.min_entry_date > NEVER;
        is_for_some.then(|| wanted.map(|(&record, _)| record).collect())
    }

    /// Whoever this run does not build is then forgotten.
    pub(super) fn cover_everybody(&mut self) {
        if !std::mem::replace(&mut self.builds_everybody, true) {
            self.before = self.slots().filter(|(_, it)| it.date != NEVER).map(|(_, it)| (it.hash, it.date)).collect();
        }
    }

    /// What earlier runs made of this record no longer stands, unless this one makes the same.
    pub(super) fn reopen(&mut self, record: RecordId) {
        let resident = self.shelf.resident.as_ref().filter(|_| !self.builds_everybody);
        if let Some(slot) = resident.and_then(|resident| resident.slots.get(&record)) {
            self.before.extend((slot.date != NEVER).then_some((slot.hash, slot.date)));
            self.after.entry(record).or_default();
        }
    }

    /// Dates the elements of the person who begins at this record. Returns none if the follower has them already.
    pub(super) fn date(&mut self, record: RecordId, mut elements: Vec<Element>) -> Vec<Element> {
        let mut hasher = blake3::Hasher::new();
        for element in &mut elements {
            element.fields.remove("entry_date");
            hasher.update(element.clone().into_xml().as_bytes());
        }
        let slot = self.after.entry(record).or_default();
        hasher.finalize_xof().fill(&mut slot.hash);
        slot.date = self.before.get(&slot.hash).copied().unwrap_or(self.stamp);
        let date = if self.gives_everybody { self.stamp } else { slot.date };
        self.ledger.latest = self.ledger.latest.max(date);
        self.ledger.issued.insert(date);
        elements.retain(|_| date >= self.min_entry_date);
        elements.iter_mut().for_each(|element| element.set("entry_date", rfc_3339(date)));
        elements
    }

    pub(super) fn omit(&mut self, record: RecordId, omission: Omission) {
        let counts = Omission::ALL.iter().zip(&mut self.after.entry(record).or_default().omissions);
        counts.filter(|(kind, _)| **kind == omission).for_each(|(_, count)| *count = count.saturating_add(1));
    }

    /// Keeps what the run has made, in memory.
    pub(super) fn commit(&mut self) {
        let (ledger, after, before) =
            (self.ledger.clone(), std::mem::take(&mut self.after), std::mem::take(&mut self.before));
        let dated = || after.values().filter(|slot| slot.date != NEVER);
        let added = Vec::from_iter(dated().filter(|it| !before.contains_key(&it.hash)).map(|it| (it.hash, it.date)));
        let has_changed = !added.is_empty() || dated().count() != before.len();
        let is_saved = self
            .shelf
            .resident
            .as_ref()
            .is_some_and(|it| it.is_saved && !has_changed && it.ledger.latest == ledger.latest);
        match &mut self.shelf.resident {
            Some(resident) if !self.builds_everybody => {
                let kept = BTreeSet::from_iter(dated().map(|slot| slot.hash));
                resident
                    .recent
                    .extend(before.into_keys().filter(|hash| !kept.contains(hash)).map(|hash| (hash, NEVER)));
                resident.recent.extend(added);
                resident.slots.extend(after);
                (resident.ledger, resident.is_saved) = (ledger, is_saved);
            }
            // Collecting a map again packs it, which halves its memory.
            resident => {
                let slots = after.into_iter().collect();
                *resident = Some(Resident { ledger, slots, recent: HashMap::new(), written: None, is_saved });
            }
        }
    }

    /// All that the export leaves out, as of the last `commit`.
    pub(super) fn omissions(&self) -> impl Iterator<Item = (RecordId, Omission)> {
        self.slots().filter(|(_, slot)| slot.omissions != [0; 4]).flat_map(|(&record, slot)| {
            let counts = Omission::ALL.into_iter().zip(slot.omissions);
            counts.flat_map(move |(omission, count)| std::iter::repeat_n((record, omission), count.into()))
        })
    }

    /// It must come before the end of the download, so that the dates in any whole file are on the disk.
    pub(super) async fn save(self) -> Outcome<()> {
        let mut shelf = self.shelf;
        let save = move || {
            let Shelf { folder, resident, left_as, .. } = &mut *shelf;
            let saved = resident.iter_mut().filter(|it| !it.is_saved).try_for_each(|resident| resident.save(folder));
            *left_as = look_at(folder);
            saved
        };
        let saved = tokio::task::spawn_blocking(save).await;
        let failed = |reason: String| {
            Problem::new(StatusCode::SERVICE_UNAVAILABLE, say!("problem.unavailable", reason = reason))
        };
        saved.map_err(|error| failed(error.to_string()))?.map_err(|error| failed(error.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::instant;

    fn record(seq: u32) -> RecordId {
        RecordId { seq, ..RecordId::default() }
    }

    /// The date of each name that a follower is given.
    async fn run(dates: &EntryDates, names: &[&str], min_entry_date: i64, now: i64) -> Outcome<Vec<i64>> {
        let mut run = dates.begin(min_entry_date, || now).await?;
        let person =
            |name: &&str| Element { fields: [("full_name".into(), (*name).into())].into(), ..Element::default() };
        run.cover_everybody();
        let given = Vec::from_iter((0..).zip(names).flat_map(|(seq, name)| run.date(record(seq), vec![person(name)])));
        run.commit();
        run.save().await?;
        Ok(given.iter().map(|element| instant(element.get("entry_date")).unwrap()).collect())
    }

    #[tokio::test]
    async fn no_change_is_skipped_when_the_clock_goes_back_or_the_dates_are_lost() {
        let folder = tempfile::tempdir().unwrap();
        let dates = EntryDates::in_folder(folder.path());
        assert_eq!(run(&dates, &["Ana", "Bo"], 0, 9000).await.unwrap(), [9000, 9000]);
        assert_eq!(run(&dates, &["Ana", "Cy"], 9001, 5000).await.unwrap(), [9001], "the clock went back");
        assert_eq!(run(&dates, &["Ana", "Bo"], 9002, 9500).await.unwrap(), [9500], "Bo is as he was at first");

        std::fs::write(folder.path().join("pfif-dates"), "damaged").unwrap();
        assert!(run(&dates, &["Ana", "Bo"], 9501, 5000).await.is_err());
        assert_eq!(run(&dates, &["Ana", "Bo"], 9501, 9400).await.unwrap(), [9501, 9501]);
    }

    #[tokio::test]
    async fn a_few_changes_are_saved_apart_and_outlast_a_restart_and_their_loss_skips_nobody() {
        for is_lost in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let (dates, names) =
                (EntryDates::in_folder(folder.path()), Vec::from_iter((0..100).map(|n| n.to_string())));
            let names = Vec::from_iter(names.iter().map(String::as_str));
            run(&dates, &names, 0, 9000).await.unwrap();
            let whole = std::fs::read(folder.path().join(PFIF_DATES)).unwrap();

            let mut one = dates.begin(9001, || 9100).await.unwrap();
            assert_eq!(one.wanted(), Some(Vec::new()));
            one.reopen(record(7));
            assert_eq!(one.date(record(7), vec![Element::default()]).len(), 1);
            one.commit();
            one.save().await.unwrap();
            assert!(std::fs::read(folder.path().join(PFIF_DATES)).unwrap() == whole);
            assert_eq!(dates.begin(9001, || 9100).await.unwrap().wanted(), Some(vec![record(7)]));

            if is_lost {
                std::fs::remove_file(folder.path().join(PFIF_RECENT)).unwrap();
            }
            let given = run(&EntryDates::in_folder(folder.path()), &names, 9101, 9200).await.unwrap();
            assert_eq!(given, vec![9200; if is_lost { 100 } else { 1 }], "the seventh is as at first");
        }
    }

    #[tokio::test]
    async fn a_follower_that_has_read_past_an_old_file_gets_everybody_even_after_another_has_asked() {
        let folder = tempfile::tempdir().unwrap();
        let (dates, path) = (EntryDates::in_folder(folder.path()), folder.path().join("pfif-dates"));
        run(&dates, &["Ana withdrawn"], 0, 9000).await.unwrap();
        let old = std::fs::read(&path).unwrap();
        assert_eq!(run(&dates, &["Ana"], 9001, 9100).await.unwrap(), [9100]);

        std::fs::write(&path, old).unwrap();
        let (dates, people) = (EntryDates::in_folder(folder.path()), ["Ana withdrawn", "Bo"]);
        assert_eq!(run(&dates, &people, 9001, 9200).await.unwrap(), [9200], "the other follower has Ana withdrawn");
        assert_eq!(run(&dates, &people, 9101, 9300).await.unwrap(), [9300, 9300]);
        assert_eq!(run(&dates, &people, 9301, 9400).await.unwrap(), [0; 0]);
    }
}
