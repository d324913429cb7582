//! Listing the salvaged writes that follow a lost one, so that a person can have them written again.
//!
//! They do not count as shown, or the device's next write would wait for them too.

use floodline_api::{Edit, Stranded, StrandedWrite};
use floodline_record::Record;

use super::retries::Retries;
use crate::Replica;
use crate::log::Write;
use crate::member::Outbox;

/// A megabyte, if each is as large as a write may be.
const PAGE: usize = 16;

impl Replica {
    pub(super) fn stranded(&self, from: u64) -> Stranded {
        let mut numbers = self.outbox.stranded(self.view_heads()).split_off(&from).into_iter();
        let rows = numbers.by_ref().take(PAGE).filter_map(|number| Outbox::row(&*self.disk, number));
        Stranded { writes: rows.map(|handed| self.describe(handed.write)).collect(), next: numbers.next() }
    }

    fn describe(&self, Write { mut update, body, .. }: Write) -> StrandedWrite {
        // Taken alone, it has no earlier amounts to absorb.
        update.changes.iter_mut().for_each(|change| change.absorbed = 0);
        let mut alone = Record::default();
        alone.apply(&update);
        let changes = self.as_edit(&alone, &body.map(|body| (update.id, body)).into_iter().collect());
        let key = format!("stranded {}", update.id);
        StrandedWrite {
            update: update.id,
            record: update.record(),
            kind: alone.origin.map(|origin| origin.kind),
            about: alone.origin.and_then(|origin| origin.about).map(|about| about.record),
            at: update.at.0,
            written_again: Retries::earlier(&*self.disk, &key).map(|written| written.update),
            changes: Edit { seen: Some(update.replaces), key: Some(key), ..changes },
        }
    }
}
