//! Which missing-person reports each sighting may be of, worked out once for all the shelters in a process.
//!
//! How likely two names are to be one person's depends on the names around them. So every reported name is listed before
//! the run, and no answer depends on which thread asks first.

use std::sync::{Arc, Mutex, RwLock};

use floodline_names::{Linker, Person};
use floodline_record::{Kind, RecordId, Target, Update, UpdateId};
use foldhash::fast::FixedState;
use hashbrown::HashMap;

use super::UNPOISONED;

/// A shelter's own matcher weighs a name among this many reports.
const NAMES_A_LINKER: usize = 24_000;

/// The number of a reported name, with the probability that its bearer is the person who was seen.
type Alike = Arc<[(u32, f32)]>;

pub struct Namesakes {
    numbers: HashMap<String, u32, FixedState>,
    linkers: Vec<Mutex<Linker<u32>>>,
    pairs: RwLock<Pairs>,
}

#[derive(Default)]
struct Pairs {
    /// By a name that has been seen.
    alike: HashMap<String, Alike, FixedState>,
    name_of: HashMap<RecordId, u32, FixedState>,
    /// These two are by the number of a reported name.
    reports: Vec<Vec<RecordId>>,
    sightings: Vec<Vec<(UpdateId, f32)>>,
    /// The sightings that have been listed, each with the names under which it has been.
    listed: HashMap<UpdateId, Vec<String>, FixedState>,
}

/// The most probable first, and then the latest of each writer's. Each id is listed once.
fn ranked(mut found: Vec<(UpdateId, f32)>) -> Vec<(UpdateId, f32)> {
    found.sort_by(|a, b| b.0.cmp(&a.0).then(b.1.total_cmp(&a.1)));
    found.dedup_by_key(|(id, _)| *id);
    found.sort_by(|a, b| b.1.total_cmp(&a.1));
    found
}

impl Namesakes {
    pub(super) fn new(reported: Vec<String>) -> Self {
        let (mut numbers, mut linkers) = (HashMap::default(), Vec::<Linker<u32>>::new());
        for name in reported {
            if !numbers.contains_key(&name) {
                let number = numbers.len();
                linkers.resize_with(number / NAMES_A_LINKER + 1, Linker::default);
                linkers[number / NAMES_A_LINKER].insert(number as u32, Person::named(&name));
                numbers.insert(name, number as u32);
            }
        }
        let (reports, sightings) = (vec![Vec::new(); numbers.len()], vec![Vec::new(); numbers.len()]);
        let pairs = RwLock::new(Pairs { reports, sightings, ..Pairs::default() });
        Self { numbers, linkers: linkers.into_iter().map(Mutex::new).collect(), pairs }
    }

    /// A report is matched by the name with which it was created.
    pub(super) fn note(&self, update: &Update) {
        if matches!(update.target, Target::Create { kind: Kind::Person, .. })
            && let Some((_, name)) = update.names().find(|(field, _)| *field == "name")
            && let Some(&number) = self.numbers.get(&name)
        {
            let pairs = &mut *self.pairs.write().expect(UNPOISONED);
            pairs.name_of.insert(update.id, number);
            pairs.reports[number as usize].push(update.id);
        }
    }

    fn alike(&self, name: &str) -> Alike {
        if let Some(alike) = self.pairs.read().expect(UNPOISONED).alike.get(name) {
            return alike.clone();
        }
        let seen = Person::named(name);
        let found = self.linkers.iter().flat_map(|linker| linker.lock().expect(UNPOISONED).matches(&seen));
        let alike: Alike = found.map(|(number, linkage)| (number, linkage.probability)).collect();
        self.pairs.write().expect(UNPOISONED).alike.insert(name.into(), alike.clone());
        alike
    }

    /// The reports that may be of somebody who was seen under these names, with the probability. Some of them the asker's
    /// log will not have. From now on, the sighting is listed for those reports in turn.
    pub fn reports_of(&self, sighting: UpdateId, names: &[String]) -> Vec<(RecordId, f32)> {
        let mut found = Vec::new();
        for name in names {
            let alike = self.alike(name);
            let Pairs { reports, sightings, listed, .. } = &mut *self.pairs.write().expect(UNPOISONED);
            let listed = listed.entry(sighting).or_default();
            let is_new = !listed.contains(name);
            listed.extend(is_new.then(|| name.clone()));
            for &(number, probability) in alike.iter() {
                found.extend(reports[number as usize].iter().map(|&report| (report, probability)));
                sightings[number as usize].extend(is_new.then_some((sighting, probability)));
            }
        }
        ranked(found)
    }

    /// The sightings that are `held` and may be of the person in that report, with the probability.
    pub fn sightings_of(&self, report: RecordId, is_held: impl Fn(UpdateId) -> bool) -> Vec<(UpdateId, f32)> {
        let pairs = self.pairs.read().expect(UNPOISONED);
        let listed = pairs.name_of.get(&report).into_iter().flat_map(|&number| &pairs.sightings[number as usize]);
        ranked(listed.copied().filter(|&(sighting, _)| is_held(sighting)).collect())
    }
}
