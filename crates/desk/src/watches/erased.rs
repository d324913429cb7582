//! What an erasure does to the standing searches.
//!
//! The search for an erased person leaves the desk, and its row is deleted once the erasure is final. Any other search
//! keeps its erased matches with their verdicts, and shows in their place at most a notice with no name.

use std::sync::Arc;

use floodline_api::EntryId;
use serde::{Deserialize, Serialize};

use super::{Cards, Match, WATCH, Watch};
use crate::device::Device;
use crate::erased::{Destroyed, Erased};
use crate::problem::Outcome;
use crate::rows::Rows;

/// The state of a match that an erasure hides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hidden {
    /// The match was only possible, or had been ruled out, so the family has nothing to hear.
    Silently,
    /// The family may have been told of the match, and staff have yet to read that it is gone.
    Unread,
    Noted,
}

impl Match {
    fn is_of_the_case(&self) -> bool {
        self.verdict.unwrap_or(self.is_linked)
    }

    fn follow_erasure(&mut self, is_hidden: bool) {
        match (self.erased, is_hidden) {
            // A match that is unread may have been ruled out since the family heard of it.
            (None, true) if self.is_of_the_case() || self.is_unread => self.erased = Some(Hidden::Unread),
            (None, true) => self.erased = Some(Hidden::Silently),
            (Some(was), false) => (self.erased, self.is_unread) = (None, self.is_unread || was == Hidden::Noted),
            (None, false) | (Some(_), true) => {}
        }
    }
}

impl Watch {
    /// The entries of the person sought, whether or not they are erased.
    fn sought_entries(&self) -> Vec<EntryId> {
        let matches = self.matches.iter().filter(|found| found.is_of_the_case()).map(|found| found.entry.clone());
        self.report.map_or_else(|| matches.collect(), |report| vec![report.into()])
    }

    /// Whether the person sought has been erased whole. While any of their entries remains, so does the search.
    ///
    /// A search with no report is for nobody in particular until staff confirm a match, and again once it has outlived
    /// the erasure of all its confirmed matches.
    pub fn is_for_the_erased(&self, erased: &Erased) -> bool {
        let is_for_somebody = self.report.is_some() || self.has_confirmed();
        is_for_somebody && self.sought_entries().iter().all(|entry| erased.hides(entry))
    }

    /// Gives the proof if every erasure that takes the person sought is final.
    fn is_for_the_destroyed(&self, erased: &Erased) -> Option<Destroyed> {
        erased.destroys(&self.sought_entries()).filter(|_| self.is_for_the_erased(erased))
    }

    /// Hides the matches that are erased, and shows those again that no longer are.
    pub(super) fn follow_erasures(&mut self, erased: &Erased) {
        let had_confirmed = self.has_confirmed();
        self.matches.iter_mut().for_each(|found| found.follow_erasure(erased.hides(&found.entry)));
        self.resume_if_unconfirmed(had_confirmed);
    }
}

fn delete(rows: &mut Rows, id: &str, _: Destroyed) {
    rows.delete(&format!("{WATCH}{id}"));
}

/// Brings every row and card up to date with the erasures.
pub(super) async fn follow(device: &Device, cards: &Arc<Cards>, erased: Erased) -> Outcome<()> {
    let cards = cards.clone();
    let work = device.rows(move |rows| {
        let mut unlisted = Vec::from_iter(erased.hidden().map(EntryId::to_string));
        for (id, before) in rows.all::<Watch>(WATCH) {
            if let Some(proof) = before.is_for_the_destroyed(&erased) {
                delete(rows, &id, proof);
            }
            if before.is_for_the_erased(&erased) {
                unlisted.push(id);
                continue;
            }
            let mut watch = before.clone();
            watch.follow_erasures(&erased);
            if watch != before {
                rows.put(&format!("{WATCH}{id}"), &watch)?;
            }
        }
        cards.set_erased(unlisted.into_iter().collect());
        Ok(())
    });
    work.await
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(number: u32) -> EntryId {
        format!("1-00000001-{number}").parse().unwrap()
    }

    fn search(verdicts: &[Option<bool>]) -> Watch {
        let matches = (1..).zip(verdicts).map(|(number, &verdict)| Match { verdict, ..Match::new(entry(number)) });
        Watch { matches: matches.collect(), ..Watch::default() }
    }

    #[test]
    fn an_erasure_that_is_undone_before_anybody_reads_of_it_leaves_the_row_as_it_was() {
        let before = search(&[Some(true), Some(false), None, Some(true)]);
        let mut watch = before.clone();
        watch.follow_erasures(&Erased::with(&[&entry(1), &entry(2), &entry(3)], &[]));
        let states = Vec::from_iter(watch.matches.iter().map(|found| found.erased));
        assert_eq!(states, [Some(Hidden::Unread), Some(Hidden::Silently), Some(Hidden::Silently), None]);
        watch.follow_erasures(&Erased::default());
        assert!(watch == before);
    }

    #[test]
    fn a_search_with_no_report_goes_only_with_all_of_its_person() {
        let mut watch = search(&[Some(true), None, Some(false)]);
        let first = Erased::with(&[], &[&entry(1)]);
        assert!(watch.is_for_the_erased(&first) && watch.is_for_the_destroyed(&first).is_some());

        watch.matches[1].is_linked = true;
        assert!(!watch.is_for_the_erased(&first) && watch.is_for_the_destroyed(&first).is_none());
        // The search has outlived its confirmed match, whatever becomes of the link.
        watch.follow_erasures(&first);
        watch.matches[1].is_linked = false;
        assert!(!watch.is_for_the_erased(&first) && watch.is_for_the_destroyed(&first).is_none());
    }

    #[test]
    fn a_search_is_not_deleted_while_the_erasure_of_an_earlier_match_can_be_undone_or_has_been() {
        let mut watch = search(&[Some(true), Some(true)]);
        watch.follow_erasures(&Erased::with(&[&entry(1)], &[]));
        let (ordered, undone) = (Erased::with(&[&entry(1)], &[&entry(2)]), Erased::with(&[], &[&entry(2)]));
        assert!(watch.is_for_the_erased(&ordered) && watch.is_for_the_destroyed(&ordered).is_none());
        assert!(!watch.is_for_the_erased(&undone) && watch.is_for_the_destroyed(&undone).is_none());
    }
}
