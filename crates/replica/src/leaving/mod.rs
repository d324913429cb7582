//! Whether a device may leave its fleet for good, taking all that it holds with it.
//!
//! That is every copy in its inventory, every record that it can show, and its rulings. All of it is read from before the
//! erasures' screen. Either other devices must hold each [`Item`], or the coordinator's archive must have it.

mod archived;
mod held_elsewhere;
#[cfg(test)]
mod tests;
pub(crate) mod word_from_peers;

use std::collections::BTreeSet;
use std::fmt;

use floodline_api::ErasureId;
use floodline_fleet::{Claims, Role};
use floodline_record::{DeviceId, RecordId, UpdateId};

pub use self::archived::{Archived, ArchivedRulings};
use crate::audit::Contents;
use crate::bodies::Bundle;
use crate::client::StrandedWrites;
use crate::inventory::{Content, Inventory};
use crate::member::{Cache, Outbox};
use crate::storage::rows::decode;

/// A search for objections ends once it has more than this many to name.
const MAX_NAMED: usize = 10;

/// Proof that nothing is lost if this device's store is destroyed. Only [`Leaving::permit`] makes one.
#[derive(Debug)]
pub struct Dispensable(());

/// Something that a device may be the last to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Item {
    /// A signed write to this record.
    Write(RecordId),
    Text(UpdateId),
    /// A merged copy, which no other device can take from this one.
    Shown(RecordId),
    Erasure(ErasureId),
    RulingOn(DeviceId),
    /// Any other ruling, such as one that undoes some.
    Ruling,
    Undecodable,
}

impl fmt::Display for Item {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Write(record) => write!(out, "a write to record {record}"),
            Self::Text(update) => write!(out, "the text of update {update}"),
            Self::Shown(record) => write!(out, "its copy of record {record}"),
            Self::Erasure(id) => write!(out, "erasure {id}"),
            Self::RulingOn(device) => write!(out, "a ruling on device {device}"),
            Self::Ruling => write!(out, "a ruling that reinstates a device"),
            Self::Undecodable => write!(out, "a row that cannot be decoded"),
        }
    }
}

/// The first few of some items.
#[derive(Debug, Default, PartialEq)]
pub struct Items {
    pub named: BTreeSet<Item>,
    pub has_more: bool,
}

impl FromIterator<Item> for Items {
    fn from_iter<I: IntoIterator<Item = Item>>(items: I) -> Self {
        let mut named = BTreeSet::new();
        for item in items {
            if named.len() == MAX_NAMED && !named.contains(&item) {
                return Self { named, has_more: true };
            }
            named.insert(item);
        }
        Self { named, has_more: false }
    }
}

/// One item a line.
impl fmt::Display for Items {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.named.iter().try_for_each(|item| write!(out, "\n  {item}"))?;
        if self.has_more { write!(out, "\n  and more") } else { Ok(()) }
    }
}

#[derive(Debug, PartialEq)]
pub enum Objection {
    /// Other devices may still let go of their copies because this one has given a receipt.
    CountedOn,
    NotHeldElsewhere(Items),
    NotArchived(Items),
}

pub struct Leaving<'a> {
    pub(crate) me: &'a Claims,
    pub(crate) inventory: Inventory<'a>,
    pub(crate) outbox: &'a Outbox,
    pub(crate) cache: &'a Cache,
    pub(crate) stranded: StrandedWrites<'a>,
}

/// Unlike an audit, it counts the texts in remains, which no receipt speaks of. Nothing if the copy does not decode.
fn contents_of(content: Content) -> Option<Contents> {
    let mut contents = match content {
        Content::Bundle(_, bytes) => Contents { bodies: decode::<Bundle>(&bytes)?.open()?, ..Contents::default() },
        other => Contents::of(other)?,
    };
    contents.bodies.retain(|(_, body)| !body.is_tombstone());
    Some(contents)
}

impl Leaving<'_> {
    /// With no archive, other devices must hold it all.
    pub fn permit(&self, archived: Option<&Archived>) -> Result<Dispensable, Objection> {
        let is_counted_on = self.me.role != Role::Handheld && !self.inventory.membership.is_lost(self.me.device);
        let (items, objection): (_, fn(_) -> _) = match archived {
            Some(archived) => (self.not_in(archived), Objection::NotArchived),
            None if is_counted_on => return Err(Objection::CountedOn),
            None => (self.not_held_elsewhere(), Objection::NotHeldElsewhere),
        };
        if items.named.is_empty() { Ok(Dispensable(())) } else { Err(objection(items)) }
    }
}
