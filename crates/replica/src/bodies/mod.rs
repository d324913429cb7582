//! Bodies: how they are packed and held, where they should go, and how one is sent for.

pub(crate) mod addenda;
#[cfg(test)]
mod addenda_tests;
mod answer_store;
mod answerable;
pub(crate) mod answers;
mod bulk_fetch;
pub(crate) mod camp_backlog;
pub(crate) mod custody_proof;
mod drive_reports;
#[cfg(test)]
mod fetch_ending_tests;
mod fetch_ledger;
mod fetch_requests;
#[cfg(test)]
mod fetch_tests;
mod gaps;
mod offer_queue;
pub(crate) mod parts;
mod peer_copies;
pub(crate) mod push;
mod reader;
mod relay_share;
#[cfg(test)]
mod relay_tests;
pub(crate) mod remains;
mod report;
mod reuniting;
mod routing;
pub(crate) mod score;
mod sent_body;

use floodline_custody::{body_store, bundle};

pub(crate) use self::addenda::Addenda;
pub(crate) use self::answer_store::Answers;
pub(crate) use self::answerable::Answerable;
pub(crate) use self::body_store::{BodyStore, Manifest, Provenance, is_light};
pub use self::bulk_fetch::MAX_BULK_TEXTS;
pub(crate) use self::bundle::Bundle;
pub(crate) use self::fetch_requests::{FetchRequests, GIVE_UP_AFTER};
pub(crate) use self::offer_queue::OfferQueue;
pub(crate) use self::peer_copies::PeerCopies;
pub(crate) use self::reader::BodyReader;
pub(crate) use self::relay_share::RelayShare;
pub(crate) use self::routing::{is_due_somewhere, is_surplus};
pub(crate) use self::sent_body::{claimed_update, unchecked_body};
