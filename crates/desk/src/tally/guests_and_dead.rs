//! What the totals need beyond reports and rosters, so that each person counts once: the dead whom nobody has reported,
//! and the guests on a roster who have died or are on another roster too.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::EntryId;

use super::Sums;
use super::reports::is_a_report;
use crate::entry::Entry;
use crate::ids::fingerprint;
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
    /// Stands for each row of a sheet that they were, by which another import of that sheet is known for the same death.
    rows: Vec<String>,
    is_only_a_guest: bool,
}

/// An import names a guest after their row, so the same row has the same name on every roster that it is imported to.
fn row_of(guest: &Entry) -> Option<String> {
    let (camp, place) = guest.place.key();
    Some(fingerprint([guest.id.guest.as_deref()?, &camp, &place, &guest.name]))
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
            rows: person.entries.iter().filter_map(row_of).collect(),
            is_only_a_guest: person.entries.len() == 1,
        };
        let is_needed = correction.death.is_some()
            || correction.stays.len() > 1
            || (correction.is_dead && !correction.rows.is_empty());
        self.0.extend(is_needed.then(|| (entry.clone(), correction)));
        is_needed
    }

    /// A guest `is_repeated` if another import of the same sheet has them too, and counts in their place.
    pub fn apply(&self, sums: &mut Sums, is_repeated: impl Fn(&EntryId) -> bool) {
        let reported = self.0.values().filter(|it| it.is_dead && it.death.is_none());
        let mut counted_rows = BTreeSet::from_iter(reported.flat_map(|it| &it.rows));
        for Correction { death, is_dead, stays, rows, is_only_a_guest } in self.0.values() {
            if let Some((camp, fate)) = death.as_ref().filter(|_| rows.iter().all(|row| !counted_rows.contains(row))) {
                sums.fates.entry(camp.clone()).or_default()[*fate as usize] += 1;
                counted_rows.extend(rows);
            }
            let has_its_twin = |stay: &Stay| stays.iter().any(|it| it.place == stay.place && !is_repeated(&it.guest));
            let counted =
                stays.iter().filter(|stay| !is_repeated(&stay.guest) || (!has_its_twin(stay) && !is_only_a_guest));
            for stay in counted.skip(usize::from(!is_dead)) {
                sums.guests.get_mut(&*stay.place.0).into_iter().for_each(|guests| *guests = (*guests - 1).max(0));
            }
        }
    }
}
