//! Erasing a person: the requests, and what a device says of each erasure.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use crate::schema::Entry;
use crate::{EntryId, RecordId};

/// The most entries in one erasure. Every device of the fleet keeps the list.
pub const MAX_ERASED_ENTRIES: usize = 256;
/// The longest name of a member of staff that an erasure logs.
pub const MAX_STAFF_BYTES: usize = 128;

/// Names an erasure. People and JSON see it as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ErasureId(pub u64);

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[error("not an erasure's id: one looks like 3f9a01c47b2e5d68, and `floodline erasures` lists them")]
pub struct BadErasureId;

impl fmt::Display for ErasureId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for ErasureId {
    type Err = BadErasureId;

    fn from_str(text: &str) -> Result<Self, BadErasureId> {
        let is_hex = text.len() == 16 && text.bytes().all(|digit| digit.is_ascii_hexdigit());
        u64::from_str_radix(text, 16).ok().filter(|_| is_hex).map(Self).ok_or(BadErasureId)
    }
}

impl Serialize for ErasureId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() { serializer.collect_str(self) } else { self.0.serialize(serializer) }
    }
}

impl<'de> Deserialize<'de> for ErasureId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
        } else {
            u64::deserialize(deserializer).map(Self)
        }
    }
}

/// A decision about an erasure. Only a shelter takes one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErasureRuling {
    Order(Erase),
    Undo(ErasureId, Undo),
    Confirm(ErasureId, Confirm),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Erase {
    /// The person's reports, sightings and stays. `GET /records/ENTRY/person` lists them.
    #[schema(value_type = Vec<Entry>, min_items = 1, max_items = 256)]
    pub entries: Vec<EntryId>,
    /// Who has decided it, for the log. At most 128 bytes.
    #[serde(default)]
    pub staff: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Undo {
    /// Who has decided it, for the log. At most 128 bytes.
    pub staff: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Confirm {
    /// Who has decided it, for the log. At most 128 bytes.
    pub staff: String,
    /// The signature of the fleet's key on the erasure's `digest`, as `floodline erasures confirm --with-fleet-key` makes
    /// it. Without one, this shelter confirms the erasure itself.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Vec<u8>>>)]
    pub fleet_signature: Option<[[u8; 32]; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErasureState {
    /// The entries are hidden, and nothing has been destroyed.
    Ordered,
    /// A shelter has confirmed it. It becomes final when a vehicle or another shelter that knows of no undo hears of that.
    Confirmed,
    /// It cannot be undone, and each device that hears of it destroys what it has of the entries.
    Final,
    Undone,
}

/// Who took one step of an erasure.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ErasureAct {
    /// The shelter's name.
    pub device: String,
    pub camp: Option<String>,
    pub staff: String,
    /// Seconds since 1970, by the shelter's clock.
    pub at: i64,
    /// The shelter has since been revoked.
    pub revoked: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ErasedEntry {
    #[schema(value_type = Entry)]
    pub entry: EntryId,
    /// Only a shelter gives these, and only while the erasure awaits a decision, so that staff know whom it is of.
    pub names: Vec<String>,
}

/// An entry that was logged or imported as an erased person's, and that no erasure names. It is hidden too, but is
/// destroyed only by an erasure of its own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Straggler {
    #[schema(value_type = Entry)]
    pub entry: EntryId,
    pub names: Vec<String>,
    /// The erased entry, or the other straggler, that it was made as. Setting its field `same/OF` to false shows it again.
    #[schema(value_type = String)]
    pub of: EntryId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Erasure {
    #[schema(value_type = String)]
    pub id: ErasureId,
    /// The hash of the order, which a confirmation signs.
    pub digest: String,
    pub state: ErasureState,
    pub entries: Vec<ErasedEntry>,
    /// Only a shelter lists these.
    pub stragglers: Vec<Straggler>,
    pub ordered: ErasureAct,
    pub confirmed: Option<ErasureAct>,
    /// The fleet's key made that confirmation.
    pub by_fleet_key: bool,
    pub undone: Option<ErasureAct>,
    /// It has been undone, but another erasure hides some of its entries.
    #[serde(default)]
    pub still_hidden: bool,
    /// Why this device cannot confirm it now, unless it can.
    pub cannot_confirm: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Erasures {
    /// The latest first.
    pub erasures: Vec<Erasure>,
}

/// Stands for an erased guest's name on one roster, so that an import can leave their row out.
pub fn name_print(roster: RecordId, name: &str) -> String {
    let words = Vec::from_iter(name.split_whitespace().map(str::to_lowercase));
    blake3::hash(format!("{roster} {}", words.join(" ")).as_bytes()).to_hex()[..12].into()
}
