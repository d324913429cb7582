//! Recording what is asked and said about erasures. Only those of whole records are judged.

use std::time::Duration;

use floodline_api::{DeviceId, Erasure, ErasureId, ErasureRuling, ErasureState, RecordId, Reply, Response};
use floodline_replica::audit::Step;

use super::{Recorder, lock, reduce};
use crate::history::{Decision, What};

fn records(erasure: &Erasure) -> Vec<RecordId> {
    erasure.entries.iter().filter(|it| it.entry.guest.is_none()).map(|it| it.entry.record).collect()
}

impl Recorder {
    fn decision_in(&self, ruling: &ErasureRuling) -> (Decision, Vec<RecordId>) {
        let of = |id| lock(&self.erasures).get(id).cloned().unwrap_or_default();
        match ruling {
            ErasureRuling::Order(erase) => (Decision::Order, erase.entries.iter().map(|entry| entry.record).collect()),
            ErasureRuling::Undo(id, _) => (Decision::Undo, of(id)),
            ErasureRuling::Confirm(id, _) => (Decision::Confirm, of(id)),
        }
    }

    pub(super) fn asked_to_decide(&self, at: Duration, device: DeviceId, ruling: &ErasureRuling) {
        let (decision, records) = self.decision_in(ruling);
        records.into_iter().for_each(|record| self.note(at, device, What::AskedToDecide(record, decision)));
    }

    pub(super) fn decided(&self, at: Duration, device: DeviceId, ruling: &ErasureRuling, response: &Response) {
        let (decision, records) = self.decision_in(ruling);
        let erasure = match &response.result {
            Ok(Reply::Erasure(it)) if decision != Decision::Confirm || it.state == ErasureState::Confirmed => {
                Some(it.id.0)
            }
            _ => None,
        };
        records.into_iter().for_each(|record| self.note(at, device, What::Decided(record, decision, erasure)));
    }

    /// Some notices that a disk has gained together. Its undos are noted first, since it knew them when it committed.
    pub(super) fn stored_steps(&self, at: Duration, device: DeviceId, steps: &[(ErasureId, Step, DeviceId)]) {
        let undos = steps.iter().filter(|it| it.1 == Step::Undone).map(|it| What::StoredUndo(it.0.0));
        let finals = steps.iter().filter(|it| (it.1, it.2) == (Step::Final, device)).map(|it| What::Witnessed(it.0.0));
        undos.chain(finals).for_each(|what| self.note(at, device, what));
    }

    pub(super) fn note_erasures(&self, at: Duration, device: DeviceId, reply: &Reply) {
        let erasures = match reply {
            Reply::Erasure(erasure) => std::slice::from_ref(erasure),
            Reply::Erasures(list) => &list.erasures[..],
            _ => return,
        };
        for erasure in erasures {
            lock(&self.erasures).insert(erasure.id, records(erasure));
            let is_final = erasure.state == ErasureState::Final;
            for record in records(erasure) {
                let what = match erasure.state {
                    ErasureState::Undone => What::CalledUndone(record, erasure.id.0),
                    _ => What::CalledErased { record, is_final, erasure: Some(erasure.id.0) },
                };
                self.note(at, device, what);
            }
        }
        if matches!(reply, Reply::Erasures(_)) {
            let states = erasures.iter().map(|it| reduce::hash(format!("{} {:?}", it.id, it.state).as_bytes()));
            self.note(at, device, What::ListedErasures(states.fold(0, u64::wrapping_add)));
        }
    }
}
