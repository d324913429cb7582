//! Reads what a disk holds, for those who would not take a device's word for it.

use std::sync::Arc;

use floodline_api::ErasureId;
use floodline_disk::Table;
pub use floodline_membership::erasures::Step;
use floodline_record::{Body, DeviceId, Update, UpdateId};

use crate::bodies::{Bundle, unchecked_body};
use crate::custody::holdings::Lane;
use crate::gossip::state::Topic;
use crate::inventory::Content;
pub use crate::inventory::CopyKind;
use crate::log::{Segment, Write};
use crate::storage::rows::decode;

#[derive(Default)]
pub struct Contents {
    pub summaries: Vec<Update>,
    pub bodies: Vec<(UpdateId, Body)>,
    /// The summaries are in a core or an edition, which lacks their writers' signatures.
    pub is_edition: bool,
}

/// The tables of the copies that a device answers for. It only carries the other kinds, and no receipt speaks of those.
pub const HOLDING: [Table; 5] = [Table::Outbox, Table::Waiting, Table::Loose, Table::Segments, Table::Bundles];

/// The step of an erasure that a row is the notice of, with that erasure and the notice's author.
pub fn erasure_step(table: Table, key: &[u8]) -> Option<(ErasureId, Step, DeviceId)> {
    match (table == Table::Notices).then(|| decode(key))?? {
        (Topic::Erasure(id, step), author) => Some((id, step, author)),
        _ => None,
    }
}

/// Decodes one row of a table in `HOLDING`.
pub fn row(table: Table, value: &[u8]) -> Option<Contents> {
    contents(CopyKind::of_row(table, &[])?, &[], value)
}

/// Decodes a copy of any kind. A device holds an update if it has its summary and, where that names one, its body.
pub fn contents(kind: CopyKind, key: &[u8], value: &[u8]) -> Option<Contents> {
    Contents::of(kind.open(key, value)?)
}

impl Contents {
    pub(crate) fn of(content: Content) -> Option<Self> {
        let whole = |Write { update, body, .. }| Contents {
            bodies: body.map(|body| (update.id, body)).into_iter().collect(),
            summaries: vec![update],
            is_edition: false,
        };
        Some(match content {
            Content::Write(handed) => whole(handed.write),
            Content::Entry(entry) => whole(entry.write),
            Content::Segment(_, bytes) => {
                let Segment { updates, cut, .. } = Segment::reopen(&bytes)?;
                let summaries = updates.into_iter().map(Arc::unwrap_or_clone).collect();
                Contents { summaries, bodies: Vec::new(), is_edition: !cut.is_empty() }
            }
            Content::Bundle(spare, _) if spare.lane == Lane::Remains => Contents::default(),
            Content::Bundle(_, bytes) => Contents { bodies: decode::<Bundle>(&bytes)?.open()?, ..Contents::default() },
            Content::Text(id, bytes) => Contents { bodies: vec![(id, unchecked_body(&bytes)?)], ..Contents::default() },
        })
    }
}
