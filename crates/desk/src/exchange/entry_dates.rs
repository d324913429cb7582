//! The `entry_date` of each person in the PFIF feed: when the feed first had them as they are now.
//!
//! A person's elements change with their records, but also with a namesake's mark, a card in the tray, an expiry, a
//! ruling or a text's arrival. So nothing here predicts a change. Each run makes every person's elements, and compares
//! their hash with the last run's. If the file of hashes is lost or old, people are dated anew, and nobody is skipped.

use std::collections::HashMap;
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
}

/// Runs take turns, so that dates rise in the order in which followers can get them.
pub(crate) struct EntryDates(Arc<Mutex<PathBuf>>);

/// One run of the feed.
pub(crate) struct Run {
    file: OwnedMutexGuard<PathBuf>,
    min_entry_date: i64,
    /// The date of whatever has changed.
    stamp: i64,
    before: Ledger,
    after: Ledger,
}

impl EntryDates {
    pub fn in_folder(folder: &std::path::Path) -> Self {
        Self(Arc::new(Mutex::new(folder.join(floodline_node::PFIF_DATES))))
    }

    pub async fn begin(&self, min_entry_date: i64, now: impl Fn() -> i64) -> Outcome<Run> {
        let file = self.0.clone().lock_owned().await;
        let path = file.clone();
        let read = tokio::task::spawn_blocking(move || stamped::read::<Ledger>(&path, KIND).ok());
        let (before, now) = (read.await.ok().flatten().unwrap_or_default(), now());
        let next = now.max(before.latest + 1);
        // Changes dated before what is asked for would never reach this follower.
        if min_entry_date > next.max(now + FUTURE_S) {
            return Err(Problem::invalid(say!("exchange.entry_date_in_future", now = rfc_3339(now))));
        }
        let after = Ledger { latest: before.latest, ..Ledger::default() };
        Ok(Run { file, min_entry_date, stamp: next.max(min_entry_date), before, after })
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
        self.after.latest = self.after.latest.max(date);
        elements.retain(|_| date >= self.min_entry_date);
        elements.iter_mut().for_each(|element| element.set("entry_date", rfc_3339(date)));
        elements
    }

    /// It must come before the end of the download, so that the dates in any whole file are on the disk.
    pub async fn finish(self) -> Outcome<()> {
        let Self { file, before, after, .. } = self;
        if before.dates.is_empty() && after.latest == before.latest {
            return Ok(());
        }
        let saved = tokio::task::spawn_blocking(move || stamped::write(&file, KIND, &after)).await;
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
}
