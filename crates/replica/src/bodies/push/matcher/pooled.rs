//! The matcher of a simulated shelter whose index is pooled. The pool has compared the names already.

use std::collections::BTreeSet;

use floodline_disk::Disk;
use floodline_record::{Kind, RecordId, UpdateId};

use super::{Arrival, MAX_GUESTS, MAX_MATCHES, Match, is_missing, is_open_report};
use crate::bodies::BodyStore;
use crate::index::{Index, Pool};

#[derive(Default)]
pub(super) struct Pooled {
    /// The sightings whose bodies have come since the start.
    held: BTreeSet<UpdateId>,
}

/// A body, with the names in its summary and the report that it is about.
type Seen = (UpdateId, Vec<String>, Option<RecordId>);

fn seen_in(disk: &dyn Disk, index: &Index, id: RecordId) -> Option<Seen> {
    let record = index.get(disk, id)?;
    let is_of_a_person = |kind| kind == Kind::Sighting || (kind == Kind::Person && !is_missing(&record));
    let origin = record.origin.filter(|origin| is_of_a_person(origin.kind))?;
    Some((id, record.names().map(|(_, name)| name).take(MAX_GUESTS).collect(), origin.about.map(|about| about.record)))
}

impl Pooled {
    pub fn match_all(
        &mut self,
        disk: &dyn Disk,
        (index, pool): (&Index, &Pool),
        body_store: &BodyStore,
        arrivals: impl Iterator<Item = Arrival>,
    ) -> Vec<Match> {
        let is_open = |report| index.get(disk, report).is_some_and(|it| is_open_report(&it));
        let mut matches = Vec::new();
        for arrival in arrivals {
            let (report, seen) = match arrival {
                Arrival::Report(id) => (Some(id), None),
                Arrival::Body { record, .. } => (None, seen_in(disk, index, record)),
                Arrival::CheckIn { update, guests } => (None, Some((update, guests, None))),
                Arrival::Correction(id) => {
                    (Some(id), body_store.has_body(disk, id).then(|| seen_in(disk, index, id)).flatten())
                }
            };
            if let Some(report) = report {
                let found = pool.namesakes.sightings_of(report, |sighting| self.held.contains(&sighting));
                if !found.is_empty() && is_open(report) {
                    matches.extend(found.into_iter().map(|(sighting, probability)| Match {
                        sighting,
                        report,
                        probability,
                    }));
                }
            }
            if let Some((sighting, names, about)) = seen {
                let found =
                    about.map(|report| (report, 1.0)).into_iter().chain(pool.namesakes.reports_of(sighting, &names));
                let open = found.filter(|&(report, _)| is_open(report)).take(MAX_MATCHES);
                matches.extend(open.map(|(report, probability)| Match { sighting, report, probability }));
                self.held.insert(sighting);
            }
        }
        matches.retain(|it| it.report != it.sighting);
        matches
    }
}
