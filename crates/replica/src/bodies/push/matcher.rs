//! Finding the camps that are waiting for a sighting whose body this shelter holds.
//!
//! A report and its sighting may arrive in either order, so the latest of both are kept in memory, and each new one is
//! looked for among the others. A restart forgets them, which costs only some pushes: a family can always ask.

mod pooled;

use std::collections::VecDeque;

use floodline_disk::Disk;
use floodline_names::{Linker, Person};
use floodline_record::{ALIAS, Action, Change, GUEST, Kind, Record, RecordId, Slot, Target, Update, UpdateId};

use crate::bodies::BodyStore;
use crate::index::Index;

/// How many reports and how many sightings are remembered. It is two days of a valley's reports, in a few megabytes.
const MAX_RECENT: usize = 24_000;
/// How many of the nearest names in the index are looked through for older reports.
const SEARCHED: usize = 48;
/// A sighting is matched with this many reports at most.
const MAX_MATCHES: usize = 24;
/// A family is checked in together. The body of a longer list is mostly about strangers, so it is not pushed.
const MAX_GUESTS: usize = 16;
/// Work is counted in reports that are only remembered. A search takes about a millisecond.
const WORK_OF_A_SEARCH: usize = 16;
/// The host serves its clients between steps.
const WORK_PER_STEP: usize = 4 * WORK_OF_A_SEARCH;

/// The latest entries of one kind.
#[derive(Default)]
struct Recent {
    linker: Linker<RecordId>,
    order: VecDeque<RecordId>,
    /// The index has none besides these.
    is_complete: bool,
}

impl Recent {
    fn insert(&mut self, id: RecordId, person: Person) {
        self.linker.insert(id, person);
        if self.linker.len() > self.order.len() {
            self.order.push_back(id);
        }
        if self.order.len() > MAX_RECENT
            && let Some(oldest) = self.order.pop_front()
        {
            self.linker.remove(&oldest);
            self.is_complete = false;
        }
    }
}

pub(super) enum Arrival {
    /// A missing-person report has entered the log.
    Report(RecordId),
    /// The body of this record's create is now held. If this is the first shelter to have it, the whole index is searched.
    Body { record: RecordId, is_first_shelter: bool },
    /// The body of an update that checks these guests in is now held, and this is the first shelter to have it.
    CheckIn { update: UpdateId, guests: Vec<String> },
    /// An edit has given this record another name, or says that its person is missing after all.
    Correction(RecordId),
}

impl Arrival {
    /// What the body of an update that was written in this camp, or handed in here, calls for.
    pub fn of_body(update: &Update) -> Option<Self> {
        update.body?;
        if created_kind(update).is_some() {
            return Some(Self::Body { record: update.id, is_first_shelter: true });
        }
        let guests = Vec::from_iter(update.names().filter(|(field, _)| field.starts_with(GUEST)).map(|(_, name)| name));
        (1..=MAX_GUESTS).contains(&guests.len()).then_some(Self::CheckIn { update: update.id, guests })
    }

    /// What an update that has entered the log calls for, if anything.
    pub fn of(update: &Update) -> Option<Self> {
        if update.is_create() {
            return (created_kind(update) == Some(Kind::Person)).then_some(Self::Report(update.id));
        }
        let corrects = |change: &Change| match &change.action {
            Action::Set(json) if &*change.field == "status" => json.parse() == "missing",
            _ => &*change.field == "name" || change.field.starts_with(ALIAS),
        };
        update.changes.iter().any(corrects).then(|| Self::Correction(update.record()))
    }
}

pub(super) struct Match {
    pub sighting: RecordId,
    pub report: RecordId,
    pub probability: f32,
}

#[derive(Default)]
pub(super) struct Matcher {
    reports: Recent,
    sightings: Recent,
    arrivals: VecDeque<Arrival>,
    pooled: pooled::Pooled,
}

/// Only names are compared. A family opens a namesake's sighting even if a stranger guessed another age for them, and a
/// wrong push costs only bytes.
fn person(record: &Record) -> Person {
    Person { names: record.names().map(|(_, name)| name).collect(), ..Person::default() }
}

/// Whether any of the record's concurrent statuses is this one.
fn says(record: &Record, status: &str) -> bool {
    let mut values = record.fields.get("status").into_iter().flat_map(|field| &field.values);
    values.any(|it| matches!(&it.slot, Slot::Short(json) if json.parse() == status))
}

fn is_missing(record: &Record) -> bool {
    !record.fields.contains_key("status") || says(record, "missing")
}

/// As at the desk, a family that has heard that somebody is alive still waits for news, until they are reunited.
fn is_open_report(record: &Record) -> bool {
    let may_have_been_missing = record.version.updates > 1;
    record.origin.is_some_and(|origin| origin.kind == Kind::Person)
        && (is_missing(record) || (may_have_been_missing && !says(record, "reunited")))
}

/// Whether the update creates a record of one person.
pub(super) fn created_kind(update: &Update) -> Option<Kind> {
    match update.target {
        Target::Create { kind: kind @ (Kind::Person | Kind::Sighting), .. } => Some(kind),
        _ => None,
    }
}

impl Matcher {
    pub fn new(is_index_empty: bool) -> Self {
        Self { reports: Recent { is_complete: is_index_empty, ..Recent::default() }, ..Self::default() }
    }

    pub fn note(&mut self, arrival: Arrival) {
        self.arrivals.push_back(arrival);
        // A shelter that is catching up on months of news would forget these again at once.
        if self.arrivals.len() > 2 * MAX_RECENT {
            self.arrivals.pop_front();
            self.reports.is_complete = false;
        }
    }

    pub fn has_work(&self) -> bool {
        !self.arrivals.is_empty()
    }

    /// Matches as many arrivals as one step has time for.
    pub fn match_some(&mut self, disk: &dyn Disk, index: &Index, body_store: &BodyStore) -> Vec<Match> {
        if let Some(pool) = index.pool() {
            return self.pooled.match_all(disk, (index, pool), body_store, self.arrivals.drain(..));
        }
        let (mut matches, mut work) = (Vec::new(), 0);
        while let Some(next) = self.arrivals.front().filter(|_| work < WORK_PER_STEP) {
            work += match next {
                Arrival::Report(_) => 1 + WORK_OF_A_SEARCH * self.sightings.order.len() / MAX_RECENT,
                Arrival::Body { .. } | Arrival::Correction(_) => WORK_OF_A_SEARCH,
                Arrival::CheckIn { guests, .. } => WORK_OF_A_SEARCH * guests.len(),
            };
            // A report that has become news of its person is among both kinds.
            matches.extend(self.match_next(disk, index, body_store).into_iter().filter(|it| it.report != it.sighting));
        }
        matches
    }

    /// Looks for the next arrival among the others. The most probable matches come first.
    fn match_next(&mut self, disk: &dyn Disk, index: &Index, body_store: &BodyStore) -> Vec<Match> {
        match self.arrivals.pop_front() {
            Some(Arrival::Report(id)) => index.get(disk, id).map(|it| self.match_report(id, &it)),
            Some(Arrival::Body { record, is_first_shelter }) => {
                index.get(disk, record).map(|it| self.match_sighting(disk, index, (record, &it), is_first_shelter))
            }
            Some(Arrival::Correction(id)) => index.get(disk, id).map(|record| {
                let mut matches = self.match_report(id, &record);
                if body_store.has_body(disk, id) {
                    matches.extend(self.match_sighting(disk, index, (id, &record), true));
                }
                matches
            }),
            Some(Arrival::CheckIn { update, guests }) => {
                Some(self.match_body(disk, index, (update, Person { names: guests, ..Person::default() }), None, true))
            }
            None => None,
        }
        .unwrap_or_default()
    }

    fn match_report(&mut self, report: RecordId, record: &Record) -> Vec<Match> {
        if !is_open_report(record) {
            return Vec::new();
        }
        let person = person(record);
        let found = self.sightings.linker.matches(&person);
        self.reports.insert(report, person);
        found.into_iter().map(|(sighting, it)| Match { sighting, report, probability: it.probability }).collect()
    }

    /// Brings back from the index the open reports that may be of somebody with this name.
    fn recall_reports(&mut self, disk: &dyn Disk, index: &Index, name: &str) {
        for found in index.names_near(disk, name, SEARCHED) {
            if !found.field.starts_with(GUEST)
                && !self.reports.linker.contains(&found.record)
                && let Some(report) = index.get(disk, found.record).filter(is_open_report)
            {
                self.reports.insert(found.record, person(&report));
            }
        }
    }

    fn match_sighting(
        &mut self,
        disk: &dyn Disk,
        index: &Index,
        (sighting, record): (RecordId, &Record),
        searches_index: bool,
    ) -> Vec<Match> {
        let is_of_a_person = |kind| kind == Kind::Sighting || (kind == Kind::Person && !is_missing(record));
        let Some(origin) = record.origin.filter(|origin| is_of_a_person(origin.kind)) else { return Vec::new() };
        let about = origin.about.map(|about| about.record);
        self.match_body(disk, index, (sighting, person(record)), about, searches_index)
    }

    /// The open reports of whoever was `seen` in the update `sighting`.
    fn match_body(
        &mut self,
        disk: &dyn Disk,
        index: &Index,
        (sighting, seen): (UpdateId, Person),
        about: Option<RecordId>,
        searches_index: bool,
    ) -> Vec<Match> {
        if searches_index && !self.reports.is_complete {
            seen.names.iter().take(MAX_GUESTS).for_each(|name| self.recall_reports(disk, index, name));
        }
        let alike = self.reports.linker.matches(&seen).into_iter().map(|(report, it)| (report, it.probability));
        let found = about.map(|report| (report, 1.0)).into_iter().chain(alike);
        let open = found.filter(|&(report, _)| index.get(disk, report).is_some_and(|it| is_open_report(&it)));
        let matches = open.take(MAX_MATCHES).map(|(report, probability)| Match { sighting, report, probability });
        let matches = matches.collect();
        self.sightings.insert(sighting, seen);
        matches
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_index_is_searched_again_once_a_report_has_been_forgotten() {
        let ids = |count: usize| (0..=count as u32).map(|seq| RecordId { seq, ..RecordId::default() });
        let (mut busy, mut full) = (Matcher::new(true), Matcher::new(true));
        assert!(busy.reports.is_complete);
        ids(2 * MAX_RECENT).for_each(|id| busy.note(Arrival::Report(id)));
        ids(MAX_RECENT).for_each(|id| full.reports.insert(id, Person::default()));
        assert!(!busy.reports.is_complete && !full.reports.is_complete);
    }
}
