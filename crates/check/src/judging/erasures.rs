//! Erasures: only a ruling hides a record, an undo shows it again, and only a confirmation from another camp destroys it.
//!
//! A tombstone counts as its write's body for every other clause, so an erased write's custody is judged like any other's.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{DeviceId, RecordId};

use super::Judge;
use crate::history::{Decision, Fate, Part, Piece, TOMBSTONE, View, What};
use crate::{Clause, Verdict};

#[derive(Default)]
pub struct Erasures {
    /// What shelters have been asked to decide, whether or not they answered.
    asked: BTreeSet<(RecordId, Decision, DeviceId)>,
    /// What each device has said is erased since it last lost its disk, and whether it called that final.
    told: BTreeMap<(DeviceId, RecordId), bool>,
    /// How often shelters have been asked to erase each record. It has no more erasures than that.
    orders: BTreeMap<RecordId, usize>,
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
    fn deciders(&self, record: RecordId, decision: Decision) -> impl Iterator<Item = DeviceId> {
        self.asked.range((record, decision, DeviceId(0))..=(record, decision, DeviceId(u32::MAX))).map(|it| it.2)
    }

    pub fn is_called_erased(&self, devices: &[DeviceId], record: RecordId) -> bool {
        devices.iter().any(|&device| self.listed_in_the_end.contains(&(device, record)))
    }
}

impl Judge<'_> {
    /// Whether the record can have an erasure that the device has not called undone, or one that outran its undo.
    pub(super) fn may_hide(&self, device: DeviceId, record: RecordId) -> bool {
        let undone = || self.erasures.undone.get(&(device, record)).map_or(0, BTreeSet::len);
        self.erasures.orders.get(&record).is_some_and(|&orders| orders > undone() || self.may_be_destroyed(record))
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
        let has_another_camps_order =
            |confirmer| self.erasures.deciders(record, Decision::Order).any(|it| camp(it) != camp(confirmer));
        self.erasures.deciders(record, Decision::Confirm).any(has_another_camps_order)
    }

    fn record_of(&self, piece: &Piece) -> Option<RecordId> {
        Some(self.ledger.entries[*self.ledger.by_id.get(&piece.id)?].write.record)
    }

    pub(super) fn may_destroy(&self, piece: &Piece) -> bool {
        self.record_of(piece).is_some_and(|record| self.may_be_destroyed(record))
    }

    fn check_not_erased<'v>(&self, device: DeviceId, views: impl IntoIterator<Item = &'v View>, verdict: &mut Verdict) {
        for record in
            views.into_iter().map(|view| view.record).filter(|record| self.erasures.orders.contains_key(record))
        {
            let may_be_undone = || self.erasures.deciders(record, Decision::Undo).next().is_some();
            let holds = self.erasures.told.get(&(device, record)).is_none_or(|&is_final| !is_final && may_be_undone());
            verdict.expect(Clause::Hidden, holds, || {
                vec![self.line(self.now, device, format!("shows {record}, which it has called erased"))]
            });
        }
    }

    pub(super) fn consider_for_erasures(&mut self, device: DeviceId, what: &What, verdict: &mut Verdict) {
        match what {
            &What::AskedToDecide(record, decision) => {
                self.erasures.asked.insert((record, decision, device));
                if decision == Decision::Order {
                    *self.erasures.orders.entry(record).or_default() += 1;
                }
            }
            &What::CalledErased { record, is_final, erasure } => {
                self.check_called_erased(device, record, is_final, erasure, verdict);
                let Erasures { told, listed_in_the_end, hidden_in_the_end, .. } = &mut self.erasures;
                *told.entry((device, record)).or_default() |= is_final;
                let in_the_end = if erasure.is_some() { listed_in_the_end } else { hidden_in_the_end };
                in_the_end.extend(self.closing.is_some().then_some((device, record)));
            }
            &What::CalledUndone(record, erasure) => {
                let was_asked = self.erasures.deciders(record, Decision::Undo).next().is_some();
                verdict.expect(Clause::Hidden, was_asked, || {
                    vec![self.line(
                        self.now,
                        device,
                        format!("calls an erasure of {record} undone, which nobody asked for"),
                    )]
                });
                self.erasures.undone.entry((device, record)).or_default().insert(erasure);
            }
            &What::ListedErasures(list) if self.closing.is_some() => _ = self.erasures.lists.insert(device, list),
            What::Read { view, .. } => self.check_not_erased(device, view.as_deref(), verdict),
            What::Searched(search) => self.check_not_erased(device, &search.views, verdict),
            What::Listed(views) => self.check_not_erased(device, views, verdict),
            What::Befell(Fate::DiskLost | Fate::Salvaged | Fate::Destroyed) => {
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
                    format!("has destroyed the text of {} with no confirmation", piece.id),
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

    pub(super) fn check_erasures_in_the_end(&self, verdict: &mut Verdict) {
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
