//! What the totals need beyond reports and rosters, so that each person counts once: the dead whom nobody has reported,
//! and the guests on a roster who have died or are on another roster too.

use std::collections::BTreeMap;

use floodline_api::EntryId;

use super::Sums;
use super::reports::is_a_report;
use crate::news::{Fate, Person};

struct Stay {
    guest: EntryId,
    /// The `Place::key` of its roster.
    place: (String, String),
}

/// How one person differs from what their reports and rosters alone would add to the totals.
struct Correction {
    /// The camp and the fate of a death that no report counts.
    death: Option<(String, Fate)>,
    is_dead: bool,
    /// Each roster that still has them, the latest first.
    stays: Vec<Stay>,
    entries: Vec<EntryId>,
}

/// Keyed by the first of each person's entries. Nearly everybody needs no correction.
#[derive(Default)]
pub struct Corrections(BTreeMap<EntryId, Correction>);

impl Corrections {
    /// Counts an entry's person again, and returns whether they are now kept under this entry.
    pub fn count(&mut self, entry: &EntryId, person: Option<&Person>) -> bool {
        self.0.remove(entry);
        let Some(person) = person.filter(|it| it.entries.iter().all(|other| other.id >= *entry)) else { return false };
        let (fate, is_reported) = (person.fate(), person.entries.iter().any(is_a_report));
        let death = fate.filter(|fate| matches!(fate, Fate::Dead | Fate::Disputed) && !is_reported);
        let correction = Correction {
            death: death.map(|fate| (person.latest()[0].place.key().0, fate)),
            is_dead: person.is_dead(),
            stays: person.stays().map(|it| Stay { guest: it.id.clone(), place: it.place.key() }).collect(),
            entries: person.entries.iter().map(|it| it.id.clone()).collect(),
        };
        let is_needed = correction.death.is_some() || correction.stays.len() > usize::from(!correction.is_dead);
        self.0.extend(is_needed.then(|| (entry.clone(), correction)));
        is_needed
    }

    /// A guest `is_repeated` if another import of the same sheet has them too, and counts in their place.
    pub fn apply(&self, sums: &mut Sums, is_repeated: impl Fn(&EntryId) -> bool) {
        for Correction { death, is_dead, stays, entries } in self.0.values() {
            if let Some((camp, fate)) = death.as_ref().filter(|_| !entries.iter().all(&is_repeated)) {
                sums.fates.entry(camp.clone()).or_default()[*fate as usize] += 1;
            }
            let has_its_twin = |stay: &Stay| stays.iter().any(|it| it.place == stay.place && !is_repeated(&it.guest));
            let counted = stays
                .iter()
                .filter(|stay| !is_repeated(&stay.guest) || (!has_its_twin(stay) && !entries.iter().all(&is_repeated)));
            for stay in counted.skip(usize::from(!is_dead)) {
                sums.guests.get_mut(&*stay.place.0).into_iter().for_each(|guests| *guests = (*guests - 1).max(0));
            }
        }
    }
}
