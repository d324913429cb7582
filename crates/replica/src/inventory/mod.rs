//! What a device holds: every copy of a write, or of a part of one, that another device could take from it.
//!
//! Any of them may be the last. So drives, handovers, repairs and audits keep no lists of their own, and walk this one.
//! A new table, or a new key of the table that several parts share, does not compile until it says whether it holds copies.
//! A load that is still arriving is no copy, since its sender has not been told that it came.

mod kinds;
mod possession;
mod shared_key;
#[cfg(test)]
mod tests;

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::UpdateId;
use serde::{Deserialize, Serialize};

pub(crate) use self::kinds::Content;
pub use self::kinds::CopyKind;
pub(crate) use self::possession::{Label, Possession};
pub(crate) use self::shared_key::SharedKey;
use crate::bodies::{Answers, BodyStore};
use crate::gossip::state::GossipState;
use crate::hub::Waiting;
use crate::link::message::Load;
use crate::log::{Log, Sealed};
use crate::membership::Membership;
use crate::repair::Orphans;
use crate::storage::log_holes::Holes;
use crate::storage::rows::{decode, encode};
use crate::sync::MemoryRelay;
use crate::sync::transit::Transit;
use crate::version::VersionVector;

/// Where a copy is, or where a walk goes on from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Location {
    pub kind: CopyKind,
    pub key: Vec<u8>,
}

impl Location {
    pub const START: Self = Self::first(CopyKind::ALL[0]);

    const fn first(kind: CopyKind) -> Self {
        Self { kind, key: Vec::new() }
    }

    /// The least location that is greater.
    pub fn successor(mut self) -> Self {
        self.key.push(0);
        self
    }
}

/// A copy, without its bytes.
pub(crate) struct Listed {
    pub location: Location,
    pub label: Label,
    /// For summaries, the positions that they depend on.
    pub needs: VersionVector,
}

#[derive(Clone, Copy)]
pub(crate) struct Inventory<'a> {
    pub disk: &'a dyn Disk,
    pub role: Role,
    pub membership: &'a Membership,
    pub gossip: &'a GossipState,
    pub log: &'a Log,
    pub holes: &'a Holes,
    pub body_store: &'a BodyStore,
    pub orphans: &'a Orphans,
    pub waiting: &'a Waiting,
    pub transit: &'a Transit,
    pub memory_relay: &'a MemoryRelay,
    pub answers: &'a Answers,
}

impl<'a> Inventory<'a> {
    /// The copies that a restart would lose, as the rows that they would be on the disk.
    pub fn in_memory(self) -> impl Iterator<Item = (Location, &'a [u8])> {
        self.transit.in_memory().chain(self.memory_relay.copies()).chain(self.answers.in_memory()).filter_map(
            |(load, row)| {
                let key = SharedKey::of_carried(load);
                Some((Location { kind: key.kind()?, key: key.bytes() }, row))
            },
        )
    }

    /// The first row of the same kind that is not before `from`.
    fn row_from(self, from: &Location) -> Option<(Vec<u8>, Vec<u8>)> {
        let (table, mut on_disk) = (from.kind.table(), None);
        self.disk.scan(table, &from.key, &mut |key, row| {
            on_disk = (CopyKind::of_row(table, key) == Some(from.kind)).then(|| (key.to_vec(), row.to_vec()));
            on_disk.is_none()
        });
        let in_memory = self.in_memory().filter(|(at, _)| at.kind == from.kind && at.key >= from.key);
        let in_memory = in_memory.map(|(at, row)| (at.key, row)).min().map(|(key, row)| (key, row.to_vec()));
        on_disk.into_iter().chain(in_memory).min_by(|(a, _), (b, _)| a.cmp(b))
    }

    /// The copies of one kind, from `from` on.
    fn copies_from(self, mut from: Location) -> impl Iterator<Item = (Location, Content)> {
        let kind = from.kind;
        let rows = std::iter::from_fn(move || {
            let (key, row) = self.row_from(&from)?;
            from = Location { kind, key: key.clone() }.successor();
            Some((key, row))
        });
        rows.filter_map(move |(key, row)| kind.open(&key, &row).map(|content| (Location { kind, key }, content)))
    }

    /// The first copy that is not before `from`. The device may have worked since the last call.
    pub fn next(self, from: Location) -> Option<(Location, Content)> {
        let later = CopyKind::ALL.iter().filter(|&&kind| kind > from.kind).map(|&kind| Location::first(kind));
        std::iter::once(from.clone()).chain(later).find_map(|from| self.copies_from(from).next())
    }

    pub fn get(self, location: &Location) -> Option<Content> {
        self.copies_from(location.clone()).next().filter(|(found, _)| found == location).map(|(_, content)| content)
    }

    fn has_text(self, id: UpdateId) -> bool {
        self.disk.get(CopyKind::Text.table(), &SharedKey::Answer(Load::Body(id)).bytes()).is_some()
    }

    /// Every copy. The log comes first and in its own order. It and the hold are listed without being read.
    pub fn list(self) -> Vec<Listed> {
        let logged = self.log.items_from(0).map(|(offset, item)| {
            let label = if item.is_core() { Label::Core(item.span) } else { Label::Summaries(item.span) };
            (if item.sealed { CopyKind::Segment } else { CopyKind::LooseEntry }, offset, label, &item.needs)
        });
        let orphans = self.orphans.with_needs().map(|(offset, span, needs)| {
            let row = self.disk.get(Table::Segments, &offset.to_be_bytes()).unwrap_or_default();
            (CopyKind::Segment, offset, Label::of_segment(span, &row), needs)
        });
        let summaries = logged.chain(orphans).map(|(kind, offset, label, needs)| Listed {
            location: Location { kind, key: offset.to_be_bytes().into() },
            label,
            needs: needs.clone(),
        });
        let bundles = self.body_store.bundles.keys().chain(self.orphans.bundles()).map(|&body_range| Listed {
            location: Location { kind: CopyKind::Bundle, key: encode(&body_range) },
            label: Label::Bundle(body_range),
            needs: VersionVector::default(),
        });
        let is_listed = |kind| matches!(kind, CopyKind::LooseEntry | CopyKind::Segment | CopyKind::Bundle);
        let other_kinds = CopyKind::ALL.iter().filter(|&&kind| !is_listed(kind));
        let others =
            other_kinds.flat_map(|&kind| self.copies_from(Location::first(kind))).map(|(location, content)| {
                let sealed = if let Content::Segment(_, bytes) = &content { decode::<Sealed>(bytes) } else { None };
                Listed { location, label: Label::from(&content), needs: sealed.map(|it| it.needs).unwrap_or_default() }
            });
        summaries.chain(bundles).chain(others).collect()
    }
}
