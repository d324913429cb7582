//! One pass over every entry on the device, which spares most of a great many searches their first run.
//!
//! A run costs milliseconds, and matching an entry against all the searches at once costs about a hundredth of that.
//! The pass wakes each search that an entry is likely to answer. The other plain reports would have found nothing.

use floodline_api::{ALIAS, GUEST, Kind, RecordId, RecordView, Scope};
use floodline_names::Person;

use super::schedule::{Schedule, Turn, Urgency};
use super::search::{is_news, is_searched_for, stands_here};
use super::{Cards, Sought, arrivals};
use crate::device::Device;
use crate::entry::Entry;
use crate::people::Graph;
use crate::problem::Outcome;

/// So many are matched in one step, which then takes about as long as reading a page does.
const PEOPLE_A_STEP: usize = 50;

pub struct Sweep {
    /// It says nothing of the searches that were queued after this.
    began: Turn,
    /// The last is being read, from the record after `after`.
    kinds: Vec<Kind>,
    after: Option<RecordId>,
    unmatched: Vec<Person>,
    /// The open reports that have no news, no link and no row.
    plain: Vec<RecordId>,
}

pub enum Progress {
    Going,
    Finished,
    /// The search index has names that the lists do not give, so every search must run.
    Incomplete,
}

fn holds_a_name(field: &str) -> bool {
    field == "name" || field.starts_with(ALIAS) || field.starts_with(GUEST)
}

impl Sweep {
    pub fn new(schedule: &Schedule) -> Self {
        let kinds = vec![Kind::Roster, Kind::Sighting, Kind::Person];
        Self { began: schedule.turn(), kinds, after: None, unmatched: Vec::new(), plain: Vec::new() }
    }

    pub async fn step(&mut self, device: &Device, cards: &Cards, schedule: &mut Schedule) -> Outcome<Progress> {
        if !self.unmatched.is_empty() {
            let people = self.unmatched.drain(self.unmatched.len().saturating_sub(PEOPLE_A_STEP)..);
            people.for_each(|person| schedule.person_arrived(&person, Urgency::BulkNews));
            return Ok(Progress::Going);
        }
        let Some(&kind) = self.kinds.last() else {
            self.plain.iter().for_each(|report| schedule.skip_first_run(&report.to_string(), self.began));
            return Ok(Progress::Finished);
        };
        let (listing, mut views) = (device.list(kind, self.after).await?, Vec::new());
        for view in listing.records {
            views.push(device.filled_in(view, holds_a_name).await?);
        }
        let lacks_a_name = views.iter().flat_map(|view| &view.pending).any(|field| holds_a_name(field));
        if lacks_a_name || listing.coverage.scope != Scope::AllArrived {
            return Ok(Progress::Incomplete);
        }
        let entry = |view: &RecordView| Entry::new(view.id.into(), view, device.now());
        match kind {
            Kind::Person => {
                let graph = Graph::around(device, views.iter().filter_map(entry).collect(), device.now()).await?;
                views.iter().for_each(|view| self.take_report(view, &graph, device, cards));
            }
            Kind::Roster => match views.iter().map(arrivals::on_roster).collect::<Option<Vec<_>>>() {
                Some(rosters) => self.unmatched = rosters.concat(),
                None => return Ok(Progress::Incomplete),
            },
            _ => self.unmatched.extend(views.iter().filter_map(entry).map(|sighting| sighting.person())),
        }
        self.after = listing.next;
        if self.after.is_none() {
            self.kinds.pop();
        }
        Ok(Progress::Going)
    }

    fn take_report(&mut self, view: &RecordView, graph: &Graph, device: &Device, cards: &Cards) {
        let Some(report) = graph.get(&view.id.into()) else { return };
        let is_linked = graph.cut_short || graph.neighbours(&report.id).any(|id| *id != report.id);
        let id = view.id.to_string();
        if is_linked || is_news(report) || !report.moved_on.is_empty() {
            self.unmatched.push(report.person());
        } else if report.says("missing")
            && stands_here(device, cards, view)
            && is_searched_for(report)
            && !cards.has_row(&id)
        {
            cards.describe(&id, Sought::of_report(view, report, device.handle.claims().device));
            self.plain.push(view.id);
        }
    }
}
