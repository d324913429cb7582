//! Whose elements must be built again, after something that they were built from has changed.
//!
//! A *case* is all the entries that have ever been linked, by any route. It is built as a whole, and any of its records
//! stands for it here. Links only grow, so a change to one of its own records leads back to it with no note. Everything
//! else that it was built from is noted as a [`Cause`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_api::{DeviceId, EntryId, Erasure, ErasureId, ErasureState, RecordId};
use floodline_node::{Enrolled, Touched};

use crate::protected_names::Protection;

/// The estimate of the time can step back a little. The feed's own time then stands still, for at most so long.
const MAX_STEP_BACK_S: i64 = 60;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// The time at which something in the case expires or ages. `NEXT_RUN` is for a case that may differ at any time.
    Time(i64),
    /// A roster, a record of a marked namesake, a record that has yet to arrive, or the text of an edit.
    Record(RecordId),
    /// A protected name that is like one of the case's, or is in one of its texts.
    Name(Arc<str>),
    /// A writer whose certificate has yet to arrive.
    Writer(DeviceId),
}

impl Cause {
    pub const NEXT_RUN: Self = Self::Time(i64::MIN);
}

/// What the device said at the start of a run, beside its records and its marks.
pub struct Circumstances {
    pub touched: Option<Touched>,
    /// Without the steps of erasures.
    pub membership_revision: u64,
    pub devices: Vec<Enrolled>,
    pub now: i64,
    /// The latest that the time may really be.
    pub latest: i64,
}

/// Its state, whom it hides, and when it was ordered and undone.
type ErasureAsSeen = (ErasureState, BTreeSet<EntryId>, [Option<i64>; 2]);

#[derive(Default)]
pub struct Dependencies {
    /// Every case has been built, and nothing has happened since whose reach is unknown.
    is_complete: bool,
    /// Such a thing has happened during this run, so the run does not make it complete.
    is_overtaken: bool,
    dependents: BTreeSet<(Cause, RecordId)>,
    /// The records whose changes have yet to be traced to cases.
    pub changed: BTreeSet<RecordId>,
    /// The cases that are due, or that a run has failed to finish.
    pub stale: BTreeSet<RecordId>,
    /// The protections that have come or gone since the last run began.
    shifted: BTreeSet<Protection>,
    protections: BTreeSet<Protection>,
    erasures: BTreeMap<ErasureId, ErasureAsSeen>,
    devices: BTreeSet<DeviceId>,
    /// How many of the devices the coordinator enrolled.
    not_volunteers: usize,
    membership_revision: u64,
    now: i64,
}

fn name_in(protection: &Protection) -> Option<&Arc<str>> {
    match protection {
        Protection::Name { name, .. } | Protection::Card { name, .. } => Some(name),
        Protection::Listed(_) | Protection::HeldBack(_) => None,
    }
}

impl Dependencies {
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// The time for which this run builds people.
    pub fn now(&self) -> i64 {
        self.now
    }

    pub fn knows(&self, writer: DeviceId) -> bool {
        self.devices.contains(&writer)
    }

    pub fn add(&mut self, cause: Cause, case: RecordId) {
        self.dependents.insert((cause, case));
    }

    /// A case notes its causes again as it is built.
    pub fn fire(&mut self, cause: Cause) {
        let from = (cause.clone(), RecordId::default());
        self.fire_from(from, |other| *other == cause);
    }

    fn fire_from(&mut self, first: (Cause, RecordId), is_due: impl Fn(&Cause) -> bool) {
        for due in Vec::from_iter(self.dependents.range(first..).take_while(|it| is_due(&it.0)).cloned()) {
            self.dependents.remove(&due);
            self.stale.insert(due.1);
        }
    }

    pub fn note_circumstances(&mut self, found: Circumstances) {
        // A later device of the coordinator's can be a shelter, and can change how a volunteer is named.
        let not_volunteers = found.devices.iter().filter(|it| it.sponsor.is_none()).count();
        let has_same_members = (std::mem::replace(&mut self.not_volunteers, not_volunteers) == not_volunteers)
            & (std::mem::replace(&mut self.membership_revision, found.membership_revision)
                == found.membership_revision);
        let has_gone_back = found.now < self.now.saturating_sub(MAX_STEP_BACK_S);
        self.is_complete &= has_same_members && !has_gone_back && found.touched.is_some();
        self.now = if has_gone_back { found.now } else { self.now.max(found.now) };

        for device in found.devices.iter().map(|it| it.device) {
            if self.devices.insert(device) {
                self.fire(Cause::Writer(device));
            }
        }
        let until = Cause::Time(self.now.max(found.latest));
        self.fire_from((Cause::NEXT_RUN, RecordId::default()), |cause| *cause <= until);
        let Touched { mut ids, has_destroyed } = found.touched.unwrap_or_default();
        self.changed.append(&mut ids);
        let erased = self.erasures.values().filter(|(state, ..)| has_destroyed && *state == ErasureState::Final);
        self.changed.extend(erased.flat_map(|(_, entries, _)| entries).map(|entry| entry.record));
    }

    pub fn note_erasures(&mut self, erasures: &[Erasure]) {
        let summary = |erasure: &Erasure| {
            let stragglers = erasure.stragglers.iter().map(|it| it.entry.clone());
            let entries = erasure.entries.iter().map(|it| it.entry.clone()).chain(stragglers).collect();
            (erasure.id, (erasure.state, entries, [Some(erasure.ordered.at), erasure.undone.as_ref().map(|it| it.at)]))
        };
        let before = std::mem::replace(&mut self.erasures, erasures.iter().map(summary).collect());
        for (id, erasure) in before.iter().chain(&self.erasures) {
            if before.get(id) != self.erasures.get(id) {
                self.changed.extend(erasure.1.iter().map(|entry| entry.record));
                // An erasure also hides the copies of a guest's row, on whichever rosters they are.
                self.is_complete &= erasure.1.iter().all(|entry| entry.guest.is_none());
            }
        }
    }

    /// Call it whenever the screen's have changed. A name that is new could be in anybody's text.
    pub fn note_protections(&mut self, protections: BTreeSet<Protection>) {
        let known = BTreeSet::from_iter(self.protections.iter().filter_map(name_in));
        if !protections.iter().filter_map(name_in).all(|name| known.contains(name)) {
            (self.is_complete, self.is_overtaken) = (false, true);
        }
        self.shifted.extend(protections.symmetric_difference(&self.protections).cloned());
        self.protections = protections;
    }

    /// Call it once all the above have been noted for a run, and before it builds anybody. A device whose lists
    /// leave some records out does not say when that ends.
    pub fn begin(&mut self, is_narrow: bool) {
        (self.is_complete, self.is_overtaken) = (self.is_complete && !is_narrow, is_narrow);
        for protection in std::mem::take(&mut self.shifted) {
            name_in(&protection).into_iter().for_each(|name| self.fire(Cause::Name(name.clone())));
            if let Protection::Listed(entry) | Protection::HeldBack(entry) = protection {
                self.changed.insert(entry.record);
            }
        }
    }

    /// A change could not be traced.
    pub fn give_up(&mut self) {
        self.is_complete = false;
    }

    /// Everybody is about to be built.
    pub fn start_over(&mut self) {
        if !self.is_complete {
            (self.dependents, self.changed, self.stale) = Default::default();
        }
    }

    /// The run has built everybody, or else every case that was stale.
    pub fn finish(&mut self) {
        (self.is_complete, self.changed, self.stale) = (!self.is_overtaken, BTreeSet::new(), BTreeSet::new());
    }
}
