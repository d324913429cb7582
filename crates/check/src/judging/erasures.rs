//! Erasures: only a ruling hides a record, an undo shows it again, and only a confirmation from another camp destroys it.
//!
//! Rulings are judged by their outcomes: one that was refused allows nothing. Where every commit is seen, a text may be
//! destroyed only once a witness has made its erasure final, and [`Judge::check_witness`] says who may be one.
//!
//! A tombstone counts as its write's body for every other clause, so an erased write's custody is judged like any other's.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{DeviceId, RecordId};
use floodline_fleet::Role;

use super::Judge;
use crate::history::{Decision, Fate, Part, Piece, TOMBSTONE, View, What};
use crate::{Clause, Verdict};

#[derive(Default)]
pub struct Erasures {
    /// How many requests for each decision a shelter has yet to answer. It may have taken any of them.
    unanswered: BTreeMap<(RecordId, Decision, DeviceId), usize>,
    /// The decisions that shelters have taken, each with its erasure.
    taken: BTreeSet<(RecordId, Decision, DeviceId, u64)>,
    /// The records of each erasure that any device has named.
    records: BTreeMap<u64, BTreeSet<RecordId>>,
    /// The devices that have ever stored each erasure's undo, and whether their present disks have it.
    undos: BTreeMap<(u64, DeviceId), bool>,
    /// The devices that have made each erasure final.
    witnesses: BTreeSet<(u64, DeviceId)>,
    destroyed_devices: BTreeSet<DeviceId>,
    /// What each device has said is erased since it last lost its disk, and whether it called that final.
    told: BTreeMap<(DeviceId, RecordId), bool>,
    /// The erasures of each record that a device has called undone since it last lost its disk.
    undone: BTreeMap<(DeviceId, RecordId), BTreeSet<u64>>,
    /// How many copies of each row a disk has.
    rows: BTreeMap<(DeviceId, u32), u32>,
    /// Each device's list of erasures at the end.
    lists: BTreeMap<DeviceId, u64>,
    /// The records of the erasures in those lists that are not undone.
    listed_in_the_end: BTreeSet<(DeviceId, RecordId)>,
    /// The last reads that said "erased".
    hidden_in_the_end: BTreeSet<(DeviceId, RecordId)>,
}

impl Erasures {
    /// Each shelter that has taken that decision or may have, with the erasure if it has answered.
    fn decisions(&self, record: RecordId, decision: Decision) -> impl Iterator<Item = (DeviceId, Option<u64>)> {
        let (first, last) = (DeviceId(0), DeviceId(u32::MAX));
        let taken = self.taken.range((record, decision, first, 0)..=(record, decision, last, u64::MAX));
        let unanswered = self.unanswered.range((record, decision, first)..=(record, decision, last));
        let unanswered = unanswered.flat_map(|(&(.., device), &count)| std::iter::repeat_n((device, None), count));
        taken.map(|&(.., device, erasure)| (device, Some(erasure))).chain(unanswered)
    }

    fn may_be_undone(&self, record: RecordId) -> bool {
        self.decisions(record, Decision::Undo).next().is_some()
    }

    /// The shelters that have confirmed this erasure, or may have.
    fn confirmers(&self, erasure: u64) -> BTreeSet<DeviceId> {
        let records = self.records.get(&erasure).into_iter().flatten();
        let confirmations = records.flat_map(|&record| self.decisions(record, Decision::Confirm));
        confirmations.filter(|(_, of)| of.is_none_or(|of| of == erasure)).map(|(device, _)| device).collect()
    }

    fn is_witnessed(&self, record: RecordId) -> bool {
        self.witnesses.iter().any(|(erasure, _)| self.records.get(erasure).is_some_and(|it| it.contains(&record)))
    }

    pub fn is_called_erased(&self, devices: &[DeviceId], record: RecordId) -> bool {
        devices.iter().any(|&device| self.listed_in_the_end.contains(&(device, record)))
    }
}

impl Judge<'_> {
    /// Whether the record can have an erasure that the device has not called undone, or one that outran its undo.
    pub(super) fn may_hide(&self, device: DeviceId, record: RecordId) -> bool {
        let undone = || self.erasures.undone.get(&(device, record)).map_or(0, BTreeSet::len);
        let orders = self.erasures.decisions(record, Decision::Order).count();
        orders > 0 && (orders > undone() || self.may_be_destroyed(record))
    }

    fn check_called_erased(
        &self,
        device: DeviceId,
        record: RecordId,
        is_final: bool,
        erasure: Option<u64>,
        verdict: &mut Verdict,
    ) {
        let undone = self.erasures.undone.get(&(device, record));
        let is_revived = erasure.zip(undone).is_some_and(|(erasure, undone)| undone.contains(&erasure));
        let holds = if is_final { self.may_be_destroyed(record) } else { self.may_hide(device, record) && !is_revived };
        verdict.expect(Clause::Hidden, holds, || {
            let why = if undone.is_some() { "it has called that undone" } else { "nobody entitled has ruled so" };
            vec![self.line(self.now, device, format!("calls {record} erased, though {why}"))]
        });
    }

    fn may_be_destroyed(&self, record: RecordId) -> bool {
        let camp = |device| &self.history.device(device).camp;
        let has_another_camps_order = |(confirmer, confirmed): (DeviceId, Option<u64>)| {
            self.erasures.decisions(record, Decision::Order).any(|(orderer, ordered)| {
                camp(orderer) != camp(confirmer) && ordered.zip(confirmed).is_none_or(|(one, other)| one == other)
            })
        };
        self.erasures.decisions(record, Decision::Confirm).any(has_another_camps_order)
            && (!self.history.every_commit || self.erasures.is_witnessed(record))
    }

    /// A witness is no handheld, is not the confirmer, and does not have the undo. If an earlier disk of its own had the
    /// undo, that must have yet to reach some other device which could be the witness.
    fn check_witness(&self, device: DeviceId, erasure: u64, verdict: &mut Verdict) {
        let (Erasures { undos, destroyed_devices, .. }, confirmers) =
            (&self.erasures, self.erasures.confirmers(erasure));
        let could_witness = |device: DeviceId| {
            self.history.device(device).role != Role::Handheld
                && confirmers.iter().any(|&confirmer| confirmer != device)
                && undos.get(&(erasure, device)) != Some(&true)
        };
        let mut others = self.history.device_ids().filter(|it| *it != device && !destroyed_devices.contains(it));
        let has_had_the_undo = undos.contains_key(&(erasure, device));
        verdict.expect(
            Clause::Destroyed,
            could_witness(device) && (!has_had_the_undo || others.any(could_witness)),
            || {
                let why = if has_had_the_undo { "its undo had reached it" } else { "it is not entitled to" };
                vec![self.line(self.now, device, format!("makes erasure {erasure:016x} final, though {why}"))]
            },
        );
    }

    fn record_of(&self, piece: &Piece) -> Option<RecordId> {
        Some(self.ledger.entries[*self.ledger.by_id.get(&piece.id)?].write.record)
    }

    pub(super) fn may_destroy(&self, piece: &Piece) -> bool {
        self.record_of(piece).is_some_and(|record| self.may_be_destroyed(record))
    }

    fn check_not_erased<'v>(&self, device: DeviceId, views: impl IntoIterator<Item = &'v View>, verdict: &mut Verdict) {
        let is_ordered = |&record: &RecordId| self.erasures.decisions(record, Decision::Order).next().is_some();
        for record in views.into_iter().map(|view| view.record).filter(is_ordered) {
            let may_be_undone = || self.erasures.may_be_undone(record);
            let holds = self.erasures.told.get(&(device, record)).is_none_or(|&is_final| !is_final && may_be_undone());
            verdict.expect(Clause::Hidden, holds, || {
                vec![self.line(self.now, device, format!("shows {record}, which it has called erased"))]
            });
        }
    }

    pub(super) fn consider_for_erasures(&mut self, device: DeviceId, what: &What, verdict: &mut Verdict) {
        match what {
            &What::AskedToDecide(record, decision) => {
                *self.erasures.unanswered.entry((record, decision, device)).or_default() += 1;
            }
            &What::Decided(record, decision, erasure) => {
                let unanswered = self.erasures.unanswered.entry((record, decision, device)).or_default();
                *unanswered = unanswered.saturating_sub(1);
                if let Some(erasure) = erasure {
                    self.erasures.taken.insert((record, decision, device, erasure));
                    self.erasures.records.entry(erasure).or_default().insert(record);
                }
            }
            &What::StoredUndo(erasure) => _ = self.erasures.undos.insert((erasure, device), true),
            // Peers give a device that has lost its disk its own notices back.
            &What::Witnessed(erasure) if self.erasures.witnesses.insert((erasure, device)) => {
                self.check_witness(device, erasure, verdict)
            }
            &What::CalledErased { record, is_final, erasure } => {
                if let Some(erasure) = erasure {
                    self.erasures.records.entry(erasure).or_default().insert(record);
                }
                self.check_called_erased(device, record, is_final, erasure, verdict);
                let Erasures { told, listed_in_the_end, hidden_in_the_end, .. } = &mut self.erasures;
                *told.entry((device, record)).or_default() |= is_final;
                let in_the_end = if erasure.is_some() { listed_in_the_end } else { hidden_in_the_end };
                in_the_end.extend(self.closing.is_some().then_some((device, record)));
            }
            &What::CalledUndone(record, erasure) => {
                let was_asked = self.erasures.may_be_undone(record);
                verdict.expect(Clause::Hidden, was_asked, || {
                    vec![self.line(
                        self.now,
                        device,
                        format!("calls an erasure of {record} undone, which no shelter has ruled"),
                    )]
                });
                self.erasures.undone.entry((device, record)).or_default().insert(erasure);
            }
            &What::ListedErasures(list) if self.closing.is_some() => _ = self.erasures.lists.insert(device, list),
            What::Read { view, .. } => self.check_not_erased(device, view.as_deref(), verdict),
            What::Searched(search) => self.check_not_erased(device, &search.views, verdict),
            What::Listed(views) => self.check_not_erased(device, views, verdict),
            What::Befell(fate @ (Fate::DiskLost | Fate::Salvaged | Fate::Destroyed)) => {
                self.erasures.destroyed_devices.extend((*fate == Fate::Destroyed).then_some(device));
                let undos = self.erasures.undos.iter_mut().filter(|((_, holder), _)| *holder == device);
                undos.for_each(|(_, is_on_its_disk)| *is_on_its_disk = false);
                self.erasures.told.retain(|&(holder, _), _| holder != device);
                self.erasures.undone.retain(|&(holder, _), _| holder != device);
                self.erasures.rows.retain(|&(holder, _), _| holder != device);
            }
            What::Disk { gained, dropped, .. } | What::Carried { gained, dropped, .. } => {
                self.note_texts(device, gained, dropped, verdict)
            }
            _ => {}
        }
    }

    fn note_texts(&mut self, device: DeviceId, gained: &[u32], dropped: &[u32], verdict: &mut Verdict) {
        for piece in gained.iter().flat_map(|&row| &self.history.rows[row as usize]).filter(|it| it.mark == TOMBSTONE) {
            verdict.expect(Clause::Destroyed, self.may_destroy(piece), || {
                vec![self.line(
                    self.now,
                    device,
                    format!("has destroyed the text of {} with no final erasure", piece.id),
                )]
            });
        }
        if !self.has_erasures {
            return;
        }
        gained.iter().for_each(|&row| *self.erasures.rows.entry((device, row)).or_default() += 1);
        for &row in dropped {
            self.erasures.rows.entry((device, row)).and_modify(|copies| *copies = copies.saturating_sub(1));
        }
    }

    /// Caution must not keep an erasure open for ever. Its orderer can always witness it, unless that has lost a disk.
    fn check_confirmed_are_final(&self, verdict: &mut Verdict) {
        let Erasures { taken, lists, told, .. } = &self.erasures;
        let is_sound = |device| lists.contains_key(&device) && !self.losses.contains(&device);
        let is_sound = |device| is_sound(device) && self.rulings.iter().all(|ruling| ruling.on != device);
        for &(record, _, confirmer, erasure) in taken.iter().filter(|it| it.1 == Decision::Confirm) {
            let orders = self.erasures.decisions(record, Decision::Order).filter(|it| it.1 == Some(erasure));
            for (orderer, _) in orders.filter(|_| !self.erasures.may_be_undone(record)) {
                if is_sound(orderer) && is_sound(confirmer) && self.are_connected(orderer, confirmer) {
                    verdict.expect(Clause::Destroyed, told.get(&(orderer, record)) == Some(&true), || {
                        vec![self.line(
                            self.now,
                            orderer,
                            format!("never calls the confirmed erasure of {record} final"),
                        )]
                    });
                }
            }
        }
    }

    pub(super) fn check_erasures_in_the_end(&self, verdict: &mut Verdict) {
        self.check_confirmed_are_final(verdict);
        for (&device, list) in &self.erasures.lists {
            for (&other, theirs) in self.erasures.lists.range(..device).filter(|it| self.are_connected(device, *it.0)) {
                verdict.expect(Clause::Hidden, list == theirs, || {
                    let words = format!("lists other erasures than {} in the end", self.names([other].into_iter()));
                    vec![self.line(self.now, device, words)]
                });
            }
        }
        for &(device, record) in
            self.erasures.hidden_in_the_end.iter().filter(|it| self.erasures.lists.contains_key(&it.0))
        {
            verdict.expect(Clause::Hidden, self.erasures.is_called_erased(&[device], record), || {
                let words = format!("calls {record} erased in the end, and lists no erasure of it that stands");
                vec![self.line(self.now, device, words)]
            });
        }
        let finals = self.erasures.told.iter().filter(|&(_, &is_final)| is_final && self.closing.is_some());
        for (&(device, record), _) in finals {
            let rows = self.erasures.rows.range((device, 0)..=(device, u32::MAX)).filter(|&(_, &copies)| copies > 0);
            let mut pieces = rows.flat_map(|(&(_, row), _)| &self.history.rows[row as usize]);
            let text =
                pieces.find(|it| it.part == Part::Body && it.mark != TOMBSTONE && self.record_of(it) == Some(record));
            verdict.expect(Clause::Destroyed, text.is_none(), || {
                let id = text.map(|piece| piece.id).unwrap_or_default();
                vec![self.line(
                    self.now,
                    device,
                    format!("calls the erasure of {record} final, and has the text of {id}"),
                )]
            });
        }
    }
}
