//! What members have mentioned and been asked for, and have not sent.
//!
//! A mention costs a few bytes, and the hub may hush the camp for it. So a member's word counts only while it
//! delivers. This outlasts the mentions and the link, both of which the member can end at will.
//!
//! An honest writer is left owing whenever a request is lost with a link, or comes when the write is no longer fresh.
//! So a debt is one of bytes, and any write of the member's counts towards it.

use std::collections::{BTreeMap, BTreeSet};

use floodline_record::DeviceId;

use crate::Millis;
use crate::link::message::Fresh;

/// A debt is forgotten once its member has been asked for nothing in this long.
const FORGIVEN_AFTER: Millis = Millis::minutes(10);
/// A member that has sent this much is given time again for the rest.
const INSTALMENT_BYTES: u64 = 16 << 10;

#[derive(Default)]
pub(super) struct Debts(BTreeMap<DeviceId, Debt>);

struct Debt {
    bytes: u64,
    last_asked: Millis,
    /// When it arose or had its last instalment, and what has been sent since.
    since: Millis,
    paid: u64,
}

impl Debts {
    pub fn note_asked(&mut self, write: Fresh, now: Millis) {
        let debt = Debt { bytes: 0, last_asked: now, since: now, paid: 0 };
        let debt = self.0.entry(write.id.writer.device).or_insert(debt);
        (debt.bytes, debt.last_asked) = (debt.bytes + u64::from(write.bytes), now);
    }

    /// It must have been verified.
    pub fn note_sent(&mut self, write: Fresh, now: Millis) {
        let (device, bytes) = (write.id.writer.device, u64::from(write.bytes));
        let Some(debt) = self.0.get_mut(&device) else { return };
        (debt.bytes, debt.paid) = (debt.bytes.saturating_sub(bytes), debt.paid + bytes);
        if debt.bytes == 0 {
            self.0.remove(&device);
        } else if debt.paid >= INSTALMENT_BYTES {
            (debt.since, debt.paid) = (now, 0);
        }
    }

    /// Those that have been in debt for this long, with no instalment.
    pub fn defaulters(&mut self, grace: Millis, now: Millis) -> BTreeSet<DeviceId> {
        self.0.retain(|_, debt| now - debt.last_asked < FORGIVEN_AFTER);
        self.0.iter().filter(|(_, debt)| now - debt.since >= grace).map(|(&device, _)| device).collect()
    }
}

#[cfg(test)]
mod tests {
    use floodline_record::UpdateId;

    use super::*;
    use crate::holdings::Lane;

    const GRACE: Millis = Millis::seconds(20);

    fn write(seq: u32, bytes: u32) -> Fresh {
        Fresh { id: UpdateId { seq, ..UpdateId::default() }, lane: Lane::Creates, place: None, has_body: true, bytes }
    }

    #[test]
    fn other_writes_pay_for_a_request_that_was_lost_once_they_come_to_as_much() {
        let mut debts = Debts::default();
        debts.note_asked(write(1, 4000), Millis(0));
        debts.note_sent(write(2, 3000), GRACE);
        assert_eq!(debts.defaulters(GRACE, GRACE).len(), 1);
        debts.note_sent(write(3, 1000), GRACE);
        assert!(debts.defaulters(GRACE, GRACE).is_empty());
    }

    #[test]
    fn a_member_that_is_far_behind_is_trusted_only_while_it_keeps_sending_heavy_writes() {
        let mut debts = Debts::default();
        (1..=5).for_each(|seq| debts.note_asked(write(seq, 30_000), Millis(0)));
        debts.note_sent(write(6, 30_000), GRACE);
        assert!(debts.defaulters(GRACE, GRACE).is_empty());
        debts.note_sent(write(7, 100), GRACE + GRACE);
        assert_eq!(debts.defaulters(GRACE, GRACE + GRACE).len(), 1);
    }
}
