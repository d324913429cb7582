//! The `entry_date` of each person in the PFIF feed: when the feed first had them as they are now.
//!
//! A person's elements change with their records, but also with a namesake's mark, a card in the tray, an expiry, a
//! ruling or a text's arrival. So nothing here predicts a change. Each run makes every person's elements, and compares
//! their hash with the last run's. If the file of hashes is lost or old, people are dated anew, and nobody is skipped.
//!
//! An old file can agree with an old store, and then no hash differs. What gives it away is a follower's date that this
//! ledger never issued, in the gap between its last date and the restart.

use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::Arc;

use axum::http::StatusCode;
use floodline_node::stamped;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OwnedMutexGuard};

use super::pfif::Element;
use crate::entry::rfc_3339;
use crate::problem::{Outcome, Problem};
use crate::seen::FUTURE_S;

const KIND: &str = "PFIF entry dates";

#[derive(Default, Serialize, Deserialize)]
struct Ledger {
    /// No date in the ledger, or in any earlier one, is later.
    latest: i64,
    /// By the hash of a person's elements.
    dates: HashMap<[u8; 12], i64>,
    /// Every date that a run has given out.
    issued: BTreeSet<i64>,
    /// The first and the last of the dates that a lost, later ledger may have given out, for each time that this one was
    /// found on the disk after a restart.
    gaps: Vec<(i64, i64)>,
}

impl Ledger {
    /// Whether a follower that asks from this date may have had people as this ledger never had them.
    fn may_be_behind(&self, min_entry_date: i64) -> bool {
        let last_read = min_entry_date - 1;
        !self.issued.contains(&last_read) && self.gaps.iter().any(|&(first, last)| (first..=last).contains(&last_read))
    }
}

struct LedgerFile {
    path: PathBuf,
    /// The `latest` of the ledger as this process left it.
    left_at: Option<i64>,
}

/// Runs take turns, so that dates rise in the order in which followers can get them.
pub(crate) struct EntryDates(Arc<Mutex<LedgerFile>>);

/// One run of the feed.
pub(crate) struct Run {
    file: OwnedMutexGuard<LedgerFile>,
    min_entry_date: i64,
    /// This follower gets everybody under the new date. Their dates stay as they are for the others.
    gives_everybody: bool,
    /// The date of whatever has changed.
    stamp: i64,
    before: Ledger,
    after: Ledger,
}

impl EntryDates {
    pub fn in_folder(folder: &std::path::Path) -> Self {
        Self(Arc::new(Mutex::new(LedgerFile { path: folder.join(floodline_node::PFIF_DATES), left_at: None })))
    }

    pub async fn begin(&self, min_entry_date: i64, now: impl Fn() -> i64) -> Outcome<Run> {
        let file = self.0.clone().lock_owned().await;
        let path = file.path.clone();
        let read = tokio::task::spawn_blocking(move || stamped::read::<Ledger>(&path, KIND).ok());
        let (mut before, now): (Ledger, _) = (read.await.ok().flatten().unwrap_or_default(), now());
        let next = now.max(before.latest + 1);
        // Changes dated before what is asked for would never reach this follower.
        if min_entry_date > next.max(now + FUTURE_S) {
            return Err(Problem::invalid(say!("exchange.entry_date_in_future", now = rfc_3339(now))));
        }
        if file.left_at != Some(before.latest) {
            before.gaps.retain(|&(first, _)| first <= before.latest);
            before.gaps.push((before.latest + 1, next.max(now + FUTURE_S)));
        }
        let gives_everybody = before.may_be_behind(min_entry_date);
        let (issued, gaps) = (std::mem::take(&mut before.issued), std::mem::take(&mut before.gaps));
        let after = Ledger { latest: before.latest, issued, gaps, dates: HashMap::new() };
        Ok(Run { file, min_entry_date, gives_everybody, stamp: next.max(min_entry_date), before, after })
    }
}

impl Run {
    /// Dates one person's elements. Returns none if the follower has them already.
    pub fn date(&mut self, mut elements: Vec<Element>) -> Vec<Element> {
        let mut hasher = blake3::Hasher::new();
        for element in &mut elements {
            element.fields.remove("entry_date");
            hasher.update(element.clone().into_xml().as_bytes());
        }
        let mut hash = [0; 12];
        hasher.finalize_xof().fill(&mut hash);
        let date = *self.after.dates.entry(hash).or_insert(self.before.dates.remove(&hash).unwrap_or(self.stamp));
        let date = if self.gives_everybody { self.stamp } else { date };
        self.after.latest = self.after.latest.max(date);
        self.after.issued.insert(date);
        elements.retain(|_| date >= self.min_entry_date);
        elements.iter_mut().for_each(|element| element.set("entry_date", rfc_3339(date)));
        elements
    }

    /// It must come before the end of the download, so that the dates in any whole file are on the disk.
    pub async fn finish(self) -> Outcome<()> {
        let Self { mut file, before, after, .. } = self;
        if before.dates.is_empty() && after.latest == before.latest && file.left_at == Some(after.latest) {
            return Ok(());
        }
        let save = move || stamped::write(&file.path, KIND, &after).map(|()| file.left_at = Some(after.latest));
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

    /// The date of each name that a follower is given.
    async fn run(dates: &EntryDates, names: &[&str], min_entry_date: i64, now: i64) -> Outcome<Vec<i64>> {
        let mut run = dates.begin(min_entry_date, || now).await?;
        let person =
            |name: &&str| Element { fields: [("full_name".into(), (*name).into())].into(), ..Element::default() };
        let given = Vec::from_iter(names.iter().flat_map(|name| run.date(vec![person(name)])));
        run.finish().await?;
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
