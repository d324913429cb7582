//! Which standing searches must run, and in what order.
//!
//! A search runs again only when a write touches an entry that its last run looked at, or brings somebody who is
//! likely to be its person. So the work follows the news, and not the number of searches.
//!
//! The matcher that decides this is quicker than a search, and misses some names that one finds. So when there is nothing
//! else to do, families' searches get a second look.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_api::{EntryId, RecordId};
use floodline_names::{Linker, Person};

type Id = Arc<str>;
/// Counts the searches that have been queued.
pub type Turn = i64;

/// The greater goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Somebody has arrived who woke no such search, though the index may yet call them likely.
    SecondLook,
    /// The first run for an imported report. A file can bring tens of thousands at once.
    Imported,
    BulkNewsForImported,
    /// Any other first run after a start.
    Restarted,
    /// A write of many people, or a sweep, has brought news.
    BulkNews,
    /// The first run for a report that has just been filed.
    New,
    HasNews,
}

impl Urgency {
    fn is_first_run(self) -> bool {
        matches!(self, Self::Imported | Self::Restarted | Self::New)
    }
}

/// What a run looked for, and what it looked at.
#[derive(Default)]
pub struct Interests {
    pub person: Person,
    pub entries: Vec<EntryId>,
    pub is_imported: bool,
}

struct Watched {
    entries: Vec<EntryId>,
    is_imported: bool,
}

#[derive(Default)]
pub struct Schedule {
    interests: BTreeMap<Id, Watched>,
    sought: Linker<Id>,
    watchers: BTreeSet<(EntryId, Id)>,
    queue: BTreeMap<(Urgency, i64), Id>,
    queued: BTreeMap<Id, (Urgency, i64)>,
    turns: Turn,
    first_runs: usize,
    /// Somebody has arrived since the last second look.
    has_arrivals: bool,
}

impl Schedule {
    /// Searches with news take turns. Of the first runs the latest goes first, since its family may still be at the desk.
    pub fn queue(&mut self, id: &str, urgency: Urgency) {
        if self
            .queued
            .get(id)
            .is_some_and(|turn| turn.0 >= urgency && (urgency.is_first_run() || !turn.0.is_first_run()))
        {
            return;
        }
        self.unqueue(id);
        self.turns += 1;
        let is_first_run = urgency.is_first_run();
        self.first_runs += usize::from(is_first_run);
        let (id, turn) = (Id::from(id), (urgency, if is_first_run { self.turns } else { -self.turns }));
        self.queue.insert(turn, id.clone());
        self.queued.insert(id, turn);
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    fn unqueue(&mut self, id: &str) {
        if let Some(turn) = self.queued.remove(id) {
            self.queue.remove(&turn);
            self.first_runs -= usize::from(turn.0.is_first_run());
        }
    }

    pub fn turn(&self) -> Turn {
        self.turns
    }

    /// How many of the queued searches are not known to have any news.
    pub fn first_runs(&self) -> usize {
        self.first_runs
    }

    /// Takes a search off the queue, if it has waited for its first run since `turn` and nothing has woken it.
    pub fn skip_first_run(&mut self, id: &str, turn: Turn) {
        if self.queued.get(id).is_some_and(|queued| queued.0.is_first_run() && queued.1 <= turn) {
            self.unqueue(id);
        }
    }

    pub fn has_urgent_news(&self) -> bool {
        self.queue.last_key_value().is_some_and(|(turn, _)| turn.0 == Urgency::HasNews)
    }

    pub fn next(&mut self) -> Option<(Id, Urgency)> {
        let (id, urgency) = self.queue.last_key_value().map(|(turn, id)| (id.clone(), turn.0))?;
        self.unqueue(&id);
        Some((id, urgency))
    }

    /// Replaces what wakes a search.
    pub fn watch(&mut self, id: Id, Interests { person, entries, is_imported }: Interests) {
        for entry in self.interests.remove(&id).into_iter().flat_map(|old| old.entries) {
            self.watchers.remove(&(entry, id.clone()));
        }
        self.watchers.extend(entries.iter().map(|entry| (entry.clone(), id.clone())));
        match person.names.is_empty() {
            true => self.sought.remove(&id),
            false => self.sought.insert(id.clone(), person),
        }
        self.interests.insert(id, Watched { entries, is_imported });
    }

    /// Queues a report's first run. News wakes it from now on, however long that run has to wait.
    pub fn add_report(&mut self, report: RecordId, person: Person, urgency: Urgency) {
        let id = Id::from(report.to_string());
        self.queue(&id, urgency);
        self.watch(id, Interests { person, entries: vec![report.into()], is_imported: urgency == Urgency::Imported });
    }

    pub fn person_arrived(&mut self, person: &Person, urgency: Urgency) {
        self.has_arrivals = true;
        self.sought.matches(person).iter().for_each(|(id, _)| self.wake(id, urgency));
    }

    /// Imported reports get none, since there may be a hundred thousand of them.
    pub fn queue_second_looks(&mut self) {
        if self.is_idle() && std::mem::take(&mut self.has_arrivals) {
            let open = self.interests.iter().filter(|(id, it)| !it.is_imported && self.sought.contains(id));
            Vec::from_iter(open.map(|(id, _)| id.clone())).iter().for_each(|id| self.queue(id, Urgency::SecondLook));
        }
    }

    pub fn entry_changed(&mut self, entry: &EntryId, urgency: Urgency) {
        self.watching(entry.clone(), |other| other == entry).iter().for_each(|id| self.wake(id, urgency));
    }

    /// Something has changed that all of a record's entries share, such as a roster's place.
    pub fn record_changed(&mut self, record: RecordId, urgency: Urgency) {
        self.watching(record.into(), |other| other.record == record).iter().for_each(|id| self.wake(id, urgency));
    }

    fn watching(&self, first: EntryId, is_wanted: impl Fn(&EntryId) -> bool) -> Vec<Id> {
        let watchers = self.watchers.range((first, Id::default())..).take_while(|(entry, _)| is_wanted(entry));
        watchers.map(|(_, id)| id.clone()).collect()
    }

    /// A family that came to a desk goes ahead of an imported report, even if both have news from one file.
    fn wake(&mut self, id: &str, urgency: Urgency) {
        let is_imported = self.interests.get(id).is_some_and(|it| it.is_imported);
        self.queue(
            id,
            if is_imported && urgency == Urgency::BulkNews { Urgency::BulkNewsForImported } else { urgency },
        );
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
        Interests { person: Person::named(name), entries, is_imported: false }
    }

    #[test]
    fn among_thousands_of_searches_only_those_that_a_write_concerns_are_run() {
        let (mut schedule, roster) = (Schedule::default(), "1-00000001-7".parse().unwrap());
        (0..5000).for_each(|n| schedule.watch(n.to_string().into(), interests(&format!("Guest {n}"), &[])));
        schedule.watch("walsh".into(), interests("Katherine Walsh", &["1-00000001-7.a"]));
        schedule.watch("ruiz".into(), interests("Ana Ruiz", &["1-00000001-7.b"]));

        ["Kathy Walsh", "Tom Walsh", "Kathy Walsh"]
            .iter()
            .for_each(|name| schedule.person_arrived(&Person::named(name), Urgency::HasNews));
        assert_eq!(due(&mut schedule), ["walsh"]);
        schedule.entry_changed(&"1-00000001-7.b".parse().unwrap(), Urgency::HasNews);
        assert_eq!(due(&mut schedule), ["ruiz"]);
        schedule.record_changed(roster, Urgency::HasNews);
        assert_eq!(due(&mut schedule), ["walsh", "ruiz"]);

        schedule.watch("ruiz".into(), interests("Ana Ruiz", &[]));
        schedule.record_changed(roster, Urgency::HasNews);
        assert_eq!(due(&mut schedule), ["walsh"]);
    }

    #[test]
    fn a_sweep_spares_only_the_searches_that_waited_throughout_it_with_no_news() {
        let mut schedule = Schedule::default();
        let ids = ["1-00000001-1", "1-00000001-2", "1-00000001-3"];
        schedule.add_report(ids[0].parse().unwrap(), Person::named("Ana Ruiz"), Urgency::New);
        schedule.add_report(ids[1].parse().unwrap(), Person::named("Tom Walsh"), Urgency::New);
        let began = schedule.turn();
        schedule.add_report(ids[2].parse().unwrap(), Person::named("Amos Banda"), Urgency::New);
        schedule.person_arrived(&Person::named("Anna Ruiz"), Urgency::BulkNews);
        ids.iter().for_each(|id| schedule.skip_first_run(id, began));
        assert_eq!(due(&mut schedule), [ids[2], ids[0]]);
        assert_eq!(schedule.first_runs(), 0);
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
