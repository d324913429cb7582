//! Which standing searches must run, and in what order.
//!
//! A search runs again only when a write touches an entry that its last run looked at, or brings a name that agrees
//! with one of its own. So the work follows the news, and not the number of searches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_api::{EntryId, RecordId};
use floodline_names::Lookalikes;

type Id = Arc<str>;

/// The greater goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// The first run for an imported report. A file can bring tens of thousands at once.
    Imported,
    ImportedHasNews,
    /// Any other first run.
    New,
    HasNews,
}

/// What a run looked for, and what it looked at.
#[derive(Default)]
pub struct Interests {
    pub names: Vec<String>,
    pub entries: BTreeSet<EntryId>,
    pub is_imported: bool,
}

#[derive(Default)]
pub struct Schedule {
    interests: BTreeMap<Id, Interests>,
    /// A name stays listed after it has been corrected, which costs at most a needless run.
    names: Lookalikes<Id>,
    watchers: BTreeSet<(EntryId, Id)>,
    queue: BTreeMap<(Urgency, i64), Id>,
    queued: BTreeMap<Id, (Urgency, i64)>,
    turns: i64,
}

impl Schedule {
    /// Searches with news take turns. Of the first runs the latest goes first, since its family may still be at the desk.
    pub fn queue(&mut self, id: &str, urgency: Urgency) {
        match self.queued.get(id) {
            Some(turn) if turn.0 >= urgency => return,
            Some(turn) => _ = self.queue.remove(turn),
            None => {}
        }
        self.turns += 1;
        let is_first_run = matches!(urgency, Urgency::New | Urgency::Imported);
        let (id, turn) = (Id::from(id), (urgency, if is_first_run { self.turns } else { -self.turns }));
        self.queue.insert(turn, id.clone());
        self.queued.insert(id, turn);
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn next(&mut self) -> Option<(Id, Urgency)> {
        let ((urgency, _), id) = self.queue.pop_last()?;
        self.queued.remove(&id);
        Some((id, urgency))
    }

    /// Replaces what the search's last run looked at.
    pub fn ran(&mut self, id: Id, interests: Interests) {
        let old = self.interests.remove(&id).unwrap_or_default();
        for entry in old.entries {
            self.watchers.remove(&(entry, id.clone()));
        }
        self.watchers.extend(interests.entries.iter().map(|entry| (entry.clone(), id.clone())));
        for name in interests.names.iter().filter(|name| !old.names.contains(name)) {
            self.names.add(name, id.clone());
        }
        self.interests.insert(id, interests);
    }

    pub fn name_arrived(&mut self, name: &str) {
        let ids = self.seeking(name);
        self.wake(ids);
    }

    /// Another family's report is no news yet, but any answer to it may be.
    pub fn report_arrived(&mut self, name: &str, report: RecordId) {
        for id in self.seeking(name) {
            self.interests.entry(id.clone()).or_default().entries.insert(report.into());
            self.watchers.insert((report.into(), id));
        }
    }

    pub fn entry_changed(&mut self, entry: &EntryId) {
        let ids = self.watching(entry.clone(), |other| other == entry);
        self.wake(ids);
    }

    /// Something has changed that all of a record's entries share, such as a roster's place.
    pub fn record_changed(&mut self, record: RecordId) {
        let ids = self.watching(record.into(), |other| other.record == record);
        self.wake(ids);
    }

    fn seeking(&mut self, name: &str) -> Vec<Id> {
        self.names.of(name).into_iter().map(|(id, _)| id.clone()).collect()
    }

    fn watching(&self, first: EntryId, is_wanted: impl Fn(&EntryId) -> bool) -> Vec<Id> {
        let watchers = self.watchers.range((first, Id::default())..).take_while(|(entry, _)| is_wanted(entry));
        watchers.map(|(_, id)| id.clone()).collect()
    }

    fn wake(&mut self, ids: Vec<Id>) {
        for id in ids {
            let is_imported = self.interests.get(&id).is_some_and(|it| it.is_imported);
            self.queue(&id, if is_imported { Urgency::ImportedHasNews } else { Urgency::HasNews });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn due(schedule: &mut Schedule) -> Vec<String> {
        std::iter::from_fn(|| schedule.next()).map(|(id, _)| id.to_string()).collect()
    }

    fn interests(name: &str, entries: &[&str]) -> Interests {
        let entries = entries.iter().map(|entry| entry.parse().unwrap()).collect();
        Interests { names: vec![name.into()], entries, is_imported: false }
    }

    #[test]
    fn among_thousands_of_searches_only_those_that_a_write_concerns_are_run() {
        let (mut schedule, roster) = (Schedule::default(), "1-00000001-7".parse().unwrap());
        (0..5000).for_each(|n| schedule.ran(n.to_string().into(), interests(&format!("Guest {n}"), &[])));
        schedule.ran("walsh".into(), interests("Katherine Walsh", &["1-00000001-7.a"]));
        schedule.ran("ruiz".into(), interests("Ana Ruiz", &["1-00000001-7.b"]));

        ["Kathy Walsh", "Tom Walsh", "Kathy Walsh"].iter().for_each(|name| schedule.name_arrived(name));
        assert_eq!(due(&mut schedule), ["walsh"]);
        schedule.entry_changed(&"1-00000001-7.b".parse().unwrap());
        assert_eq!(due(&mut schedule), ["ruiz"]);
        schedule.record_changed(roster);
        assert_eq!(due(&mut schedule), ["walsh", "ruiz"]);

        schedule.ran("ruiz".into(), interests("Ana Ruiz", &[]));
        schedule.record_changed(roster);
        assert_eq!(due(&mut schedule), ["walsh"]);
    }

    #[test]
    fn a_namesakes_report_runs_a_search_only_once_it_is_answered() {
        let (mut schedule, report) = (Schedule::default(), "1-00000001-7".parse().unwrap());
        schedule.ran("ruiz".into(), interests("Ana Ruiz", &[]));
        schedule.report_arrived("Anna Ruiz", report);
        assert!(schedule.is_idle());
        schedule.entry_changed(&report.into());
        assert_eq!(due(&mut schedule), ["ruiz"]);
    }

    #[test]
    fn a_family_at_the_desk_does_not_wait_behind_an_import() {
        let mut schedule = Schedule::default();
        let turns = [("a", Urgency::Imported), ("b", Urgency::New), ("c", Urgency::Imported), ("d", Urgency::New)];
        turns.iter().for_each(|(id, urgency)| schedule.queue(id, *urgency));
        ["a", "e", "a"].iter().for_each(|id| schedule.queue(id, Urgency::HasNews));
        assert_eq!(due(&mut schedule), ["a", "e", "d", "b", "c"]);
    }
}
