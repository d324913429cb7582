//! Reads what a disk holds, for those who would not take a device's word for it.

use std::sync::Arc;

use floodline_disk::Table;
use floodline_record::{Body, Update, UpdateId};

use crate::bodies::Bundle;
use crate::custody::holdings::Lane;
use crate::hub::Waiting;
use crate::log::{Entry, Handed, Segment, Write};
use crate::storage::rows::decode;

#[derive(Default)]
pub struct Contents {
    pub summaries: Vec<Update>,
    pub bodies: Vec<(UpdateId, Body)>,
    /// The summaries have their publishers' signatures, and not their writers'.
    pub is_edition: bool,
}

/// The tables in which a device holds updates. The others are indexes and spare copies.
pub const HOLDING: [Table; 5] = [Table::Outbox, Table::Waiting, Table::Loose, Table::Segments, Table::Bundles];

/// If the row with that key is a segment or a bundle in transit, the table to decode it as. No receipt speaks of such a copy.
pub fn in_transit(table: Table, key: &[u8]) -> Option<Table> {
    (table == Table::Answers).then(|| crate::sync::transit::layout_of(key))?
}

/// Decodes one row. A device holds an update if it has its summary and, where that names one, its body.
pub fn row(table: Table, value: &[u8]) -> Option<Contents> {
    let whole = |Write { update, body, .. }| Contents {
        bodies: body.map(|body| (update.id, body)).into_iter().collect(),
        summaries: vec![update],
        is_edition: false,
    };
    match table {
        Table::Outbox => decode::<Handed>(value).map(|handed| whole(handed.write)),
        Table::Waiting => Waiting::decode(value).map(|handed| whole(handed.write)),
        Table::Loose => decode::<Entry>(value).map(|entry| whole(entry.write)),
        Table::Segments => {
            let Segment { updates, cut, .. } = Segment::reopen(value)?;
            let summaries = updates.into_iter().map(Arc::unwrap_or_clone).collect();
            Some(Contents { summaries, bodies: Vec::new(), is_edition: !cut.is_empty() })
        }
        Table::Bundles => match decode::<Bundle>(value)? {
            spare if spare.body_range.lane == Lane::Remains => Some(Contents::default()),
            bundle => Some(Contents { bodies: bundle.open()?, ..Contents::default() }),
        },
        _ => None,
    }
}
