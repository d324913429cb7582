//! The keys of `Table::Answers`, which several parts share.

use floodline_record::{RecordId, UpdateId};

use super::CopyKind;
use crate::bodies::addenda::Address;
use crate::link::message::Load;
use crate::storage::rows::{decode, encode};
use crate::sync::transit;

/// Every key of the table is one of these, and each says here whether its row is a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SharedKey {
    Answer(Load),
    /// What is known of an answer that is being relayed.
    Passage(Load),
    SecondCopy(UpdateId),
    /// The camps in which a missing-person report was made.
    Reporters(RecordId),
    /// The camps to which a body is being pushed.
    Labels(UpdateId),
    Transit(transit::Key),
    Addendum(Address),
}

impl SharedKey {
    pub const ADDENDA: &[u8] = &[0xfb];
    pub const PASSAGES: &[u8] = &[0xfc];
    /// `Reporters` start with this too. One of those can be as long as a second copy's key, but its row does not decode as one.
    pub const SECOND_COPIES: &[u8] = &[0xfd];
    pub const LABELS: &[u8] = &[0xfe];
    pub const TRANSIT: &[u8] = &[0xff];

    pub fn bytes(self) -> Vec<u8> {
        match self {
            Self::Answer(load) => encode(&load),
            Self::Passage(load) => [Self::PASSAGES, &encode(&load)].concat(),
            Self::SecondCopy(id) => [Self::SECOND_COPIES, &id.to_key()].concat(),
            Self::Reporters(report) => [Self::SECOND_COPIES, &encode(&report)].concat(),
            Self::Labels(id) => [Self::LABELS, &encode(&id)].concat(),
            Self::Addendum(address) => [Self::ADDENDA, &encode(&address)].concat(),
            Self::Transit(key) => [Self::TRANSIT, &encode(&key)].concat(),
        }
    }

    pub fn parse(key: &[u8]) -> Option<Self> {
        match key.split_at_checked(1)? {
            (Self::SECOND_COPIES, rest) => match UpdateId::from_key(rest).filter(|id| id.to_key() == rest) {
                Some(id) => Some(Self::SecondCopy(id)),
                None => decode(rest).map(Self::Reporters),
            },
            (Self::PASSAGES, rest) => decode(rest).map(Self::Passage),
            (Self::ADDENDA, rest) => decode(rest).map(Self::Addendum),
            (Self::LABELS, rest) => decode(rest).map(Self::Labels),
            (Self::TRANSIT, rest) => decode(rest).map(Self::Transit),
            _ => decode(key).map(Self::Answer),
        }
    }

    /// The key that a load which is carried in memory would have on the disk.
    pub(super) fn of_carried(load: Load) -> Self {
        match load {
            Load::Segment(span) => Self::Transit(transit::Key::Segment(span)),
            Load::Bundle(body_range) => Self::Transit(transit::Key::Bundle(body_range)),
            answer => Self::Answer(answer),
        }
    }

    pub(super) fn kind(self) -> Option<CopyKind> {
        match self {
            Self::Answer(load) => match load {
                Load::Body(_) => Some(CopyKind::Text),
                // A report has merged records, and any shelter can make it again.
                Load::Report(..) => None,
                // These are never kept as answers.
                Load::Segment(_)
                | Load::Bundle(_)
                | Load::Relayed(_)
                | Load::Pushed(_)
                | Load::Delta(_)
                | Load::Short(_)
                | Load::Annex(_) => None,
                Load::Addendum(_) => None,
            },
            Self::SecondCopy(_) => Some(CopyKind::SecondCopy),
            Self::Transit(key) => match key {
                transit::Key::Segment(_) => Some(CopyKind::SegmentInTransit),
                transit::Key::Bundle(_) => Some(CopyKind::BundleInTransit),
                transit::Key::Write(_) => Some(CopyKind::WriteInTransit),
                transit::Key::Placed(_)
                | transit::Key::Needs
                | transit::Key::PeerLogs
                | transit::Key::Whereabouts(_)
                | transit::Key::Holders(_) => None,
            },
            // A shelter made it from a bundle that it keeps for good.
            Self::Addendum(_) => None,
            Self::Passage(_) | Self::Reporters(_) | Self::Labels(_) => None,
        }
    }
}
