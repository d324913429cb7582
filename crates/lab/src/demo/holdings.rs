//! Which sightings a disk holds, read from its rows and not from what its device says.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Kind, RecordId};
use floodline_disk::Disk;
use floodline_record::{Target, Timestamp};
use floodline_replica::audit;

use super::scene::Hold;

#[derive(Default)]
pub struct Holdings {
    /// Each one's time and name.
    pub sightings: BTreeMap<RecordId, (Timestamp, String)>,
    whole: BTreeSet<RecordId>,
    /// The sightings that it has as a core.
    pub in_cores: BTreeSet<RecordId>,
}

impl Holdings {
    pub fn read(disk: &dyn Disk) -> Self {
        let mut holdings = Self::default();
        for table in audit::HOLDING {
            disk.scan(table, &[], &mut |_, value| {
                let contents = audit::row(table, value).unwrap_or_default();
                holdings.whole.extend(contents.bodies.iter().map(|(update, _)| update));
                for update in &contents.summaries {
                    if let (Target::Create { kind: Kind::Sighting, .. }, Some((_, name))) =
                        (update.target, update.names().next())
                    {
                        holdings.sightings.insert(update.id, (update.at, name));
                        holdings.in_cores.extend(contents.is_edition.then_some(update.id));
                        holdings.whole.extend(update.body.is_none().then_some(update.id));
                    }
                }
                true
            });
        }
        holdings
    }

    pub fn of(&self, record: RecordId) -> Hold {
        match (self.sightings.contains_key(&record), self.whole.contains(&record)) {
            (false, _) => Hold::Nothing,
            (true, false) => Hold::Summary,
            (true, true) => Hold::Whole,
        }
    }
}
