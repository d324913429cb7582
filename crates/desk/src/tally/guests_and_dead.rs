//! What the totals need beyond reports and rosters, so that each person counts once: the dead whom nobody has reported,
//! and the guests on a roster who have died or are on another roster too.

use std::collections::BTreeMap;

use floodline_api::EntryId;

use super::Sums;
use super::reports::is_a_report;
use crate::news::{Fate, Person};

/// How one person differs from what their reports and rosters alone would add to the totals.
struct Correction {
    /// The camp and the fate of a death that no report counts.
    death: Option<(String, Fate)>,
    /// The camp of each roster that still lists them, and where they are not.
    stale_stays: Vec<String>,
}

/// Keyed by one of each person's entries. Nearly everybody needs no correction.
#[derive(Default)]
pub struct Corrections(BTreeMap<EntryId, Correction>);

impl Corrections {
    /// Call it for each of a person's entries before counting the person again.
    pub fn forget(&mut self, entry: &EntryId) {
        self.0.remove(entry);
    }

    /// Returns whether the person needs a correction.
    pub fn count(&mut self, person: &Person) -> bool {
        let is_reported = person.entries.iter().any(is_a_report);
        let death = person.fate().filter(|fate| matches!(fate, Fate::Dead | Fate::Disputed) && !is_reported);
        let correction = Correction {
            death: death.map(|fate| (person.latest()[0].place.key().0, fate)),
            stale_stays: person.stays().skip(usize::from(!person.is_dead())).map(|it| it.place.key().0).collect(),
        };
        let is_needed = correction.death.is_some() || !correction.stale_stays.is_empty();
        self.0.extend(is_needed.then(|| (person.entries[0].id.clone(), correction)));
        is_needed
    }

    pub fn apply(&self, sums: &mut Sums) {
        for Correction { death, stale_stays } in self.0.values() {
            if let Some((camp, fate)) = death {
                sums.fates.entry(camp.clone()).or_default()[*fate as usize] += 1;
            }
            for camp in stale_stays {
                sums.guests.get_mut(&**camp).into_iter().for_each(|guests| *guests = (*guests - 1).max(0));
            }
        }
    }
}
