//! The kinds of copy that a device can hold, and the rows in which each is kept.

use floodline_disk::Table;
use floodline_record::UpdateId;
use serde::{Deserialize, Serialize};

use super::SharedKey;
use crate::custody::copies::SecondCopies;
use crate::custody::holdings::BodyRange;
use crate::hub::Waiting;
use crate::link::message::Load;
use crate::log::{Entry, Handed, Sealed};
use crate::storage::rows::decode;
use crate::storage::stored_write::StoredWrite;
use crate::version::Span;

/// Declares the enum together with the list of its variants, so that no walk can leave one out.
macro_rules! copy_kinds {
    ($($(#[$doc:meta])* $kind:ident,)*) => {
        /// A way in which a device holds a write, or a part of one.
        ///
        /// A write that moves within a device moves to a later kind. A walk in this order may therefore meet it twice, but
        /// does not miss it.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum CopyKind {
            $($(#[$doc])* $kind,)*
        }

        impl CopyKind {
            pub const ALL: &[Self] = &[$(Self::$kind),*];
        }
    };
}

copy_kinds! {
    /// This device's own write, in its outbox.
    OwnWrite,
    /// A neighbour's write that no other device had room for. It may be without its body.
    SecondCopy,
    WriteInTransit,
    /// Another device's write that has no position here.
    WaitingWrite,
    LooseEntry,
    /// A segment or an edition of the log, or an orphan that a repair has set aside.
    Segment,
    /// A bundle of the hold, or an orphan.
    Bundle,
    SegmentInTransit,
    BundleInTransit,
    /// One body that was fetched or pushed.
    Text,
}

/// A copy, in the form in which another device can take it.
pub(crate) enum Content {
    Write(Box<Handed>),
    Entry(Box<Entry>),
    Segment(Span, Vec<u8>),
    Bundle(BodyRange, Vec<u8>),
    Text(UpdateId, Vec<u8>),
}

impl CopyKind {
    /// What the row with that key is a copy of, if anything.
    pub fn of_row(table: Table, key: &[u8]) -> Option<Self> {
        match table {
            Table::Outbox => Some(Self::OwnWrite),
            Table::Waiting => Some(Self::WaitingWrite),
            Table::Loose => Some(Self::LooseEntry),
            Table::Segments => Some(Self::Segment),
            Table::Bundles => Some(Self::Bundle),
            Table::Answers => SharedKey::parse(key)?.kind(),
            // Merged records have no signatures, so no other device could take them.
            Table::Cache | Table::CacheJournal | Table::CacheBodies | Table::Records | Table::Names => None,
            // These describe or protect the rows above.
            Table::Items | Table::Manifest | Table::BodyIndex | Table::Parity | Table::Pasts => None,
            Table::State | Table::Retries | Table::Notices | Table::Desk => None,
        }
    }

    pub fn table(self) -> Table {
        match self {
            Self::OwnWrite => Table::Outbox,
            Self::WaitingWrite => Table::Waiting,
            Self::LooseEntry => Table::Loose,
            Self::Segment => Table::Segments,
            Self::Bundle => Table::Bundles,
            Self::SecondCopy | Self::WriteInTransit | Self::SegmentInTransit | Self::BundleInTransit | Self::Text => {
                Table::Answers
            }
        }
    }

    /// Decodes a row of this kind.
    pub(crate) fn open(self, key: &[u8], row: &[u8]) -> Option<Content> {
        Some(match self {
            Self::OwnWrite => Content::Write(Box::new(decode::<StoredWrite>(row)?.0)),
            Self::WriteInTransit => Content::Write(decode(row)?),
            Self::SecondCopy => Content::Write(Box::new(SecondCopies::decode(row)?)),
            Self::WaitingWrite => Content::Write(Box::new(Waiting::decode(row)?)),
            Self::LooseEntry => Content::Entry(decode(row)?),
            Self::Segment | Self::SegmentInTransit => Content::Segment(decode::<Sealed>(row)?.span, row.to_vec()),
            Self::Bundle | Self::BundleInTransit => {
                Content::Bundle(decode::<crate::bodies::Bundle>(row)?.body_range, row.to_vec())
            }
            Self::Text => match SharedKey::parse(key)? {
                SharedKey::Answer(Load::Body(id)) => Content::Text(id, row.to_vec()),
                _ => return None,
            },
        })
    }
}
