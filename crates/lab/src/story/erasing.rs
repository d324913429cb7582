//! The steps `erase`, `unerase` and `confirm`.

use floodline_api::{Confirm, DeviceId, Erase, ErasureRuling, ErasureState, Reply, Request, Undo};
use floodline_check::history::Decision;

use crate::{LabError, Time, Valley};

pub(super) struct Erasing {
    pub at: Time,
    pub shelter: DeviceId,
    pub decision: Decision,
    /// Its label.
    pub record: String,
}

impl Erasing {
    /// As a person would, it does nothing if the shelter is down, or has not heard of the record or of its erasure.
    pub fn play(&self, valley: &mut Valley) -> Result<(), LabError> {
        valley.run_until(self.at)?;
        let Some(record) = valley.record(&self.record) else { return Ok(()) };
        let ruling = if self.decision == Decision::Order {
            ErasureRuling::Order(Erase { entries: vec![record.into()], ..Erase::default() })
        } else {
            let answer = valley.ask(self.shelter, Request::Erasures)?.map(|response| response.result);
            let Some(Ok(Reply::Erasures(list))) = answer else { return Ok(()) };
            let mut open = list.erasures.into_iter().filter(|erasure| erasure.state != ErasureState::Undone);
            match (open.find(|erasure| erasure.entries[0].entry.record == record), self.decision) {
                (None, _) => return Ok(()),
                (Some(erasure), Decision::Undo) => ErasureRuling::Undo(erasure.id, Undo::default()),
                (Some(erasure), _) => ErasureRuling::Confirm(erasure.id, Confirm::default()),
            }
        };
        valley.ask(self.shelter, Request::Erasure(ruling)).map(drop)
    }
}
