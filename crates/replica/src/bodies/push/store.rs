//! The labels that this device holds: which bodies are on their way to which camps. The bodies are kept with the answers.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::CampId;
use floodline_record::{DeviceId, UpdateId};
use serde::{Deserialize, Serialize};

use crate::Millis;
use crate::inventory::SharedKey;
use crate::storage::rows::{Rows, decode};
use crate::version::Position;

/// A common name matches reports from most camps. Its body goes only to this many, and the others have to ask.
pub(super) const MAX_CAMPS: usize = 8;

/// A device meets only a few others in a label's life.
const MAX_HOLDERS: usize = 32;

/// One destination of one body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Label {
    pub camp: CampId,
    /// How improbable the match is: the whole number of powers of ten by which its probability is below one.
    pub doubt: u8,
    /// The least expected delay of the carriers that this copy has come through or been handed to.
    pub best_delay: u8,
    /// For spraying: the copies that this one may yet be split into.
    pub copies: u8,
    /// The longest chain of hand-overs that this copy has heard of. It grows as the body spreads.
    pub hand_overs: u8,
    /// The camp has the body. The label stays, so that it is not taken again.
    pub is_delivered: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Addressed {
    pub expires: Millis,
    pub labels: Vec<Label>,
    /// This device has a use of its own for the body, which therefore outlasts the labels.
    pub is_kept: bool,
    /// The number of the change that last added a label.
    #[serde(skip)]
    change: u64,
    /// Where its update was placed, if that is known. A peer that has the segment there is not sent the writer's proof.
    #[serde(skip)]
    pub position: Option<Position>,
    /// The labels that peers are known to hold, which are not offered to them again.
    #[serde(skip)]
    held_by: Vec<(CampId, DeviceId)>,
}

impl Addressed {
    pub fn is_held_by(&self, peer: DeviceId, camp: CampId) -> bool {
        self.held_by.contains(&(camp, peer))
    }

    pub fn is_under_way(&self) -> bool {
        self.labels.iter().any(|label| !label.is_delivered)
    }
}

#[derive(Default)]
pub(super) struct Labels {
    bodies: BTreeMap<UpdateId, Addressed>,
    /// The bodies that are under way, by their last change, so that a link need look only at what is new to it.
    changes: BTreeMap<u64, UpdateId>,
    last_change: u64,
    expiries: BTreeSet<(Millis, UpdateId)>,
}

fn key(id: UpdateId) -> Vec<u8> {
    SharedKey::Labels(id).bytes()
}

impl Labels {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut labels = Self::default();
        disk.each(Table::Answers, SharedKey::LABELS, |key, addressed: Addressed| {
            if let Some(id) = decode(key) {
                labels.last_change += 1;
                labels.changes.insert(labels.last_change, id);
                labels.expiries.insert((addressed.expires, id));
                labels.bodies.insert(id, Addressed { change: labels.last_change, ..addressed });
            }
        });
        labels
    }

    pub fn of(&self, id: UpdateId) -> Option<&Addressed> {
        self.bodies.get(&id)
    }

    pub fn get(&self, id: UpdateId, camp: CampId) -> Option<Label> {
        self.of(id)?.labels.iter().copied().find(|label| label.camp == camp)
    }

    pub fn would_add(&self, id: UpdateId, camp: CampId) -> bool {
        self.get(id, camp).is_none() && self.of(id).is_none_or(|it| it.labels.len() < MAX_CAMPS)
    }

    pub fn add(&mut self, disk: &mut dyn Disk, id: UpdateId, label: Label, expires: Millis, is_kept: bool) {
        if !self.would_add(id, label.camp) && !is_kept {
            return;
        }
        let is_new = self.would_add(id, label.camp);
        let addressed = self.bodies.entry(id).or_insert(Addressed {
            expires,
            labels: Vec::new(),
            is_kept,
            change: 0,
            position: None,
            held_by: Vec::new(),
        });
        self.expiries.remove(&(addressed.expires, id));
        self.changes.remove(&addressed.change);
        self.last_change += 1;
        addressed.labels.extend(is_new.then_some(label));
        addressed.expires = addressed.expires.max(expires);
        addressed.is_kept |= is_kept;
        addressed.change = self.last_change;
        self.expiries.insert((addressed.expires, id));
        if addressed.is_under_way() {
            self.changes.insert(addressed.change, id);
        }
        disk.save(Table::Answers, &key(id), addressed);
    }

    pub fn update(&mut self, disk: &mut dyn Disk, id: UpdateId, camp: CampId, change: impl FnOnce(&mut Label)) {
        let Some(addressed) = self.bodies.get_mut(&id) else { return };
        let Some(label) = addressed.labels.iter_mut().find(|label| label.camp == camp) else { return };
        let before = *label;
        change(label);
        if *label != before {
            disk.save(Table::Answers, &key(id), addressed);
        }
        if !addressed.is_under_way() {
            self.changes.remove(&addressed.change);
        }
    }

    pub fn note_held_by(&mut self, id: UpdateId, camp: CampId, peer: DeviceId) {
        if let Some(it) =
            self.bodies.get_mut(&id).filter(|it| it.held_by.len() < MAX_HOLDERS && !it.is_held_by(peer, camp))
        {
            it.held_by.push((camp, peer));
        }
    }

    pub fn note_position(&mut self, id: UpdateId, position: Option<Position>) {
        self.bodies.entry(id).and_modify(|addressed| addressed.position = position);
    }

    pub fn keep(&mut self, disk: &mut dyn Disk, id: UpdateId) {
        if let Some(addressed) = self.bodies.get_mut(&id).filter(|it| !it.is_kept) {
            addressed.is_kept = true;
            disk.save(Table::Answers, &key(id), addressed);
        }
    }

    pub fn last_change(&self) -> u64 {
        self.last_change
    }

    /// The bodies that are under way and have gained a label since that change.
    pub fn changed_since(&self, change: u64) -> impl Iterator<Item = (UpdateId, &Addressed)> {
        // A new link needs them all, which is much quicker without looking each one up.
        let all = (change == 0).then(|| self.bodies.iter().filter(|(_, it)| it.is_under_way()));
        let later = (change > 0).then(|| self.changes.range(change + 1..).map(|(_, id)| (id, &self.bodies[id])));
        all.into_iter().flatten().chain(later.into_iter().flatten()).map(|(&id, addressed)| (id, addressed))
    }

    /// Removes the labels of the body that expires first, if that is no later than `by`.
    pub fn pop_expiring(&mut self, disk: &mut dyn Disk, by: Millis) -> Option<(UpdateId, Addressed)> {
        let &(expires, id) = self.expiries.first().filter(|&&(expires, _)| expires <= by)?;
        self.expiries.remove(&(expires, id));
        let addressed = self.bodies.remove(&id).expect("every expiry is of a body that has labels");
        self.changes.remove(&addressed.change);
        disk.delete(Table::Answers, &key(id));
        Some((id, addressed))
    }
}
