//! Standing searches: which families are waiting at this desk, and what has come for them.
//!
//! At a shelter, every open report of its camp, of no camp, or of a camp of its district that has no shelter, is a
//! standing search. Nothing is stored to make it one.
//! A `Watch` row holds only what this desk alone knows: the matches that it has offered, what staff have read, and the
//! whole of a search that has no report. A phone or a vehicle has a row for each report that its own form filed.
//!
//! `task` follows the device's changes, `schedule` decides which searches those may affect, `search` runs one, `known`
//! decides what is announced, and `cards` holds what the pages list. `sweep` stands in for the first runs of a great many reports.

mod arrivals;
mod cards;
mod erased;
mod known;
mod schedule;
mod search;
mod sweep;
mod task;

use std::collections::BTreeSet;
use std::sync::Arc;

use floodline_api::RecordId;
use floodline_names::Person;
use serde::{Deserialize, Serialize};

pub use self::cards::{Card, Cards, Ending, Sought};
pub use self::erased::Hidden;
pub use self::known::news_of;
pub use self::task::stand;
use crate::age::Age;
use crate::device::Device;
use crate::entry::EntryId;
use crate::problem::Outcome;

/// A common name has many matches at once, and passes are too short to send for them all.
const FETCHES_A_ROUND: usize = 10;

/// Followed by the report's id, or for a search with no report by the key of the form that started it.
const WATCH: &str = "watch/";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Watch {
    pub report: Option<RecordId>,
    /// These six describe a search that has no report.
    pub name: String,
    /// The lowest, if a range was given.
    pub age: Option<u32>,
    pub highest_age: Option<u32>,
    pub sex: String,
    /// Who is waiting, and how to reach them.
    pub family: String,
    pub since: i64,
    /// The latest to arrive first.
    pub matches: Vec<Match>,
    /// Staff have stopped the search for this report, at this desk.
    pub is_stopped: bool,
    /// Staff have read that the search has ended. It is cleared if the search goes on.
    #[serde(alias = "is_reunited")]
    pub is_end_noted: bool,
    /// The names that have been put to a shelter, or sent out to one, for the news from before it began.
    pub asked_names: BTreeSet<String>,
    /// What the last run knew of the whole person, as `known::Whole` has it.
    pub whole: Option<String>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Match {
    pub entry: EntryId,
    pub verdict: Option<bool>,
    /// The entry's last `Entry::news`. A row from an earlier release has only the `gist` with which that begins.
    #[serde(default)]
    pub news: Option<String>,
    /// It is one of the entries of the person sought, whether or not staff here have confirmed it.
    #[serde(default)]
    pub is_linked: bool,
    /// It differs from what staff were last shown. Only `Match::learn` sets this.
    #[serde(default)]
    pub is_unread: bool,
    #[serde(default)]
    pub record: Sending,
    /// That it is of the person sought, as it was when the entry was found by its name.
    #[serde(default)]
    pub probability: Option<f32>,
    /// Set while an erasure hides the entry. No run changes such a match.
    #[serde(default)]
    pub erased: Option<Hidden>,
}

/// How far a match's whole record has got.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Sending {
    #[default]
    NotAsked,
    Asked,
    Whole,
}

impl Match {
    fn new(entry: EntryId) -> Self {
        Self {
            entry,
            verdict: None,
            news: None,
            is_linked: false,
            is_unread: false,
            record: Sending::NotAsked,
            probability: None,
            erased: None,
        }
    }

    /// A search that has ended asks for no verdict on what it had offered.
    pub fn needs_attention(&self, is_open: bool) -> bool {
        match self.erased {
            Some(hidden) => hidden == Hidden::Unread,
            None => self.is_unread || (is_open && self.verdict.is_none()),
        }
    }
}

impl Watch {
    pub fn ages(&self) -> Age {
        self.age.map_or(Age::Unknown, |lowest| Age::Years(lowest, self.highest_age.unwrap_or(lowest)))
    }

    /// Whom it is for, if it has no report.
    pub fn person(&self) -> Person {
        crate::matching::person(vec![self.name.clone()], self.ages(), &self.sex, "", "")
    }

    /// The matches that no erasure hides.
    pub fn shown(&self) -> impl Iterator<Item = &Match> {
        self.matches.iter().filter(|found| found.erased.is_none())
    }

    /// Whether staff have confirmed any entry but the report itself.
    pub fn has_confirmed(&self) -> bool {
        self.shown().any(|found| found.verdict == Some(true) && Some(found.entry.record) != self.report)
    }

    /// A search goes on if staff stopped looking because of a match that no longer stands.
    fn resume_if_unconfirmed(&mut self, had_confirmed: bool) {
        self.is_stopped &= self.has_confirmed() || !had_confirmed;
    }

    /// The matches whose turn it is to be sent for.
    fn awaited(&self) -> impl Iterator<Item = &Match> {
        let is_wanted = |found: &&Match| found.record != Sending::Whole && found.verdict != Some(false);
        self.shown().filter(is_wanted).take(FETCHES_A_ROUND)
    }
}

/// One standing search, as the pages and the task change it.
pub struct Search<'a> {
    pub cards: &'a Arc<Cards>,
    pub device: &'a Device,
    pub id: &'a str,
}

impl Search<'_> {
    /// Starting the same one again changes nothing.
    pub async fn start(&self, sought: Sought, row: Option<Watch>) -> Outcome<()> {
        self.change(|old| *old = old.take().or(row)).await?;
        self.cards.describe(self.id, sought);
        self.cards.request_run(self.id);
        Ok(())
    }

    /// A report's search can be started again. One with no report is forgotten.
    pub async fn stop(&self) -> Outcome<()> {
        self.edit(|watch| watch.is_stopped = true).await?;
        if self.change(|watch| _ = watch.take_if(|it| it.report.is_none())).await?.is_none() {
            self.cards.remove(self.id);
        }
        Ok(())
    }

    pub async fn resume(&self) -> Outcome<()> {
        self.edit_and_run(|watch| watch.is_stopped = false).await
    }

    pub async fn note_ending(&self) -> Outcome<()> {
        self.edit_and_run(|watch| watch.is_end_noted = true).await
    }

    /// `shown` is the entry's news as the deciding page had it. Any that has come since calls for attention again.
    pub async fn decide(&self, entry: EntryId, same: bool, shown: Option<String>) -> Outcome<()> {
        let decide = move |watch: &mut Watch| {
            for found in watch.matches.iter_mut().filter(|found| found.entry == entry) {
                if found.erased.is_none() {
                    (found.verdict, found.is_unread) = (Some(same), false);
                    found.news = shown.clone().or(found.news.take());
                }
            }
        };
        self.edit_and_run(decide).await
    }

    /// Staff have read that this match has been erased.
    pub async fn note_erasure(&self, entry: EntryId) -> Outcome<()> {
        let note = move |watch: &mut Watch| {
            for found in watch.matches.iter_mut().filter(|it| it.entry == entry && it.erased == Some(Hidden::Unread)) {
                found.erased = Some(Hidden::Noted);
            }
        };
        self.edit_and_run(note).await
    }

    /// Puts the matches that were rejected before staff again.
    pub async fn reconsider(&self) -> Outcome<()> {
        let reconsider = |watch: &mut Watch| {
            let rejected = watch.matches.iter_mut().filter(|it| it.verdict == Some(false) && it.erased.is_none());
            rejected.for_each(|it| it.verdict = None);
        };
        self.edit_and_run(reconsider).await
    }

    /// Its row, or the empty one of a report that has needed none yet. Nothing if there is no such search.
    pub async fn watch(&self) -> Outcome<Option<Watch>> {
        Ok(self.change(|_| {}).await?.or_else(|| self.blank()))
    }

    fn blank(&self) -> Option<Watch> {
        Some(Watch { report: Some(self.id.parse().ok()?), ..Watch::default() })
    }

    async fn edit_and_run(&self, edit: impl FnOnce(&mut Watch) + Send + 'static) -> Outcome<()> {
        self.edit(edit).await?;
        self.cards.request_run(self.id);
        Ok(())
    }

    /// A report gets its row from the first edit that changes anything.
    async fn edit(&self, edit: impl FnOnce(&mut Watch) + Send + 'static) -> Outcome<Option<Watch>> {
        let blank = self.blank();
        let change = move |row: &mut Option<Watch>| {
            let mut watch = row.clone().or(blank.clone());
            if let Some(watch) = &mut watch {
                edit(watch);
            }
            if row.is_some() || watch != blank {
                *row = watch;
            }
        };
        self.change(change).await
    }

    /// Changes the row atomically, and returns it. The card is updated in the same step, so it never goes back.
    async fn change(&self, change: impl FnOnce(&mut Option<Watch>) + Send + 'static) -> Outcome<Option<Watch>> {
        let (id, cards) = (self.id.to_owned(), self.cards.clone());
        let work = self.device.rows(move |rows| {
            let key = format!("{WATCH}{id}");
            let before: Option<Watch> = rows.get(&key);
            let mut watch = before.clone();
            change(&mut watch);
            match &watch {
                _ if watch == before => {}
                Some(watch) => rows.put(&key, watch)?,
                None => rows.delete(&key),
            }
            cards.follow_row(&id, watch.as_ref());
            Ok(watch)
        });
        work.await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_match_has_its_turn_to_be_sent_for() {
        let found = |n: usize| {
            let entry = format!("1-00000001-{}", n + 1).parse().unwrap();
            Match { verdict: (n == 3).then_some(false), ..Match::new(entry) }
        };
        let mut watch = Watch { matches: (0..25).map(found).collect(), ..Watch::default() };
        let turns = [(); 4].map(|()| {
            let awaited: Vec<_> = watch.awaited().map(|found| found.entry.clone()).collect();
            watch.matches.iter_mut().filter(|it| awaited.contains(&it.entry)).for_each(|it| it.record = Sending::Whole);
            awaited.len()
        });
        assert_eq!(turns, [10, 10, 4, 0]);
    }

    #[test]
    fn a_row_from_an_earlier_release_keeps_its_verdicts_and_raises_no_new_alert() {
        let row = r#"{"name": "Ana", "age": null, "sex": "", "report": "1-00000001-1", "family": "", "since": 5,
            "matches": [{"entry": "1-00000001-2", "verdict": true}], "is_reunited": true}"#;
        let watch: Watch = serde_json::from_str(row).unwrap();
        assert!(
            watch.is_end_noted && watch.matches[0].verdict == Some(true) && !watch.matches[0].needs_attention(true)
        );
    }
}
