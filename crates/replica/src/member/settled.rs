//! Which of this device's writes have left the outbox.
//!
//! After a repair, a write that is not in the outbox may have been lost from it. So this is kept apart from the write cursor,
//! in rows that a repair keeps. Writes settle nearly in order, so a writer's are a few ranges.

use floodline_disk::{Disk, Table};
use floodline_record::{UpdateId, Writer};

use crate::custody::holdings::Ranges;
use crate::storage::rows::{Rows, decode, encode};
use crate::version::HighWaterMarks;

pub(crate) struct Settled;

impl Settled {
    fn key(writer: Writer) -> Vec<u8> {
        [&b"s"[..], &encode(&writer)].concat()
    }

    fn of(disk: &dyn Disk, writer: Writer) -> Ranges {
        disk.load(Table::Retries, &Self::key(writer)).unwrap_or_default()
    }

    pub fn has(disk: &dyn Disk, id: UpdateId) -> bool {
        Self::of(disk, id.writer).has(id.seq)
    }

    /// The last of each writer's.
    pub fn lasts(disk: &dyn Disk) -> HighWaterMarks {
        let mut lasts = HighWaterMarks::default();
        disk.each(Table::Retries, b"s", |writer, settled: Ranges| {
            decode(writer).zip(settled.last()).into_iter().for_each(|(writer, seq)| lasts.raise(writer, seq));
        });
        lasts
    }

    /// Its writer's writes from `first` up to this one.
    pub fn note(disk: &mut dyn Disk, first: u32, last: UpdateId) {
        let mut settled = Self::of(disk, last.writer);
        settled.insert(first, last.seq);
        disk.save(Table::Retries, &Self::key(last.writer), &settled);
    }
}
