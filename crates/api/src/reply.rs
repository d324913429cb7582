//! What a device answers.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::schema::{Id, KindName};
use crate::{Create, Edit, GUEST, Kind, Links, Marks, RecordId, Request, Session, Stamp, Status, UpdateId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Response {
    pub session: Session,
    pub result: Result<Reply, Refusal>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(clippy::large_enum_variant, reason = "a request has one reply, so few are ever held")]
pub enum Reply {
    Written(Written),
    Reading(Reading),
    Found(Found),
    Listing(Listing),
    Links(Links),
    Marks(Marks),
    Stage(Stage),
    Stranded(Stranded),
    Status(Box<Status>),
    Overview(crate::Overview),
    Done,
    Changes(crate::ChangedRecords),
    Erasure(crate::Erasure),
    Erasures(crate::Erasures),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    TooLarge(String),
    #[error("this device is full, and nothing was written: bring it in range of a shelter or a vehicle, and try again")]
    Full,
    #[error("this device is catching up with what it knew before: try again once it has met its camp or a vehicle")]
    CatchingUp,
    #[error("this device did not make that write: ask the device that did. One forgets what it has lost with its disk")]
    NotWrittenHere,
    #[error("a write to that record is not yet safe elsewhere: release it later")]
    NotCustodied,
    #[error("only a shelter can do that")]
    NotAShelter,
    #[error("this device has too many requests under way: try again shortly")]
    Busy,
    #[error("that key was used for a different write, and nothing was written: give each write a key of its own")]
    KeyReused,
    #[error(
        "that key is older than any that this device remembers, and nothing was written now: if it was sent before, \
         check whether that write was made, and use a new key"
    )]
    KeyExpired,
    #[error("that person has been erased, and nothing was written: if this is somebody else, enter them afresh")]
    Erased,
}

impl Refusal {
    /// Its name, for programs.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Invalid(_) => "invalid",
            Self::TooLarge(_) => "too_large",
            Self::Full => "full",
            Self::CatchingUp => "catching_up",
            Self::NotWrittenHere => "not_written_here",
            Self::NotCustodied => "not_custodied",
            Self::NotAShelter => "not_a_shelter",
            Self::Busy => "busy",
            Self::KeyReused => "key_reused",
            Self::KeyExpired => "key_expired",
            Self::Erased => "erased",
        }
    }

    pub fn from_code(code: &str, message: &str) -> Option<Self> {
        let worded = [Self::Invalid(message.into()), Self::TooLarge(message.into())];
        let fixed = [
            Self::Full,
            Self::CatchingUp,
            Self::NotWrittenHere,
            Self::NotCustodied,
            Self::NotAShelter,
            Self::Busy,
            Self::KeyReused,
            Self::KeyExpired,
            Self::Erased,
        ];
        worded.into_iter().chain(fixed).find(|refusal| refusal.code() == code)
    }
}

/// How safe a write is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// On the writer's disk.
    Saved,
    /// Whole on 3 disks, one of them a shelter's.
    Custodied,
    /// Whole at 3 shelters in different camps, or in all the camps that have one.
    Lasting,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Written {
    #[schema(value_type = Id)]
    pub record: RecordId,
    #[schema(value_type = Id)]
    pub update: UpdateId,
    /// The updates whose values this one took the place of. Where the device has no copy of those values, these are
    /// the updates in `seen` that it knows itself to have shown.
    #[schema(value_type = Vec<Id>)]
    pub replaced: Vec<UpdateId>,
    /// By field, the updates whose texts stay there, because this device does not know them to have been read.
    /// Such an update is in `replaced` too if the write took its place in another field.
    #[serde(default)]
    #[schema(value_type = std::collections::BTreeMap<String, Vec<Id>>)]
    pub spared: floodline_record::Spared,
    /// The key had been used for the same write: this is the earlier write, and nothing new was written.
    pub retried: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "availability", rename_all = "snake_case")]
pub enum Reading {
    Whole(RecordView),
    /// Some fields, or the record's create, are still on their way.
    Partial(RecordView),
    /// Says nothing of whether the record exists.
    UnavailableHere {
        /// What this device's own edits did, if it has no copy to show them on. They are saved, but are no version
        /// of the record: it may have shown a fuller one before.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        own_edits: Option<Edit>,
        /// Each of those edits, the earliest first.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        own_writes: Vec<OwnWrite>,
    },
    /// Staff have erased its person. It is shown again only if that is undone.
    Erased,
}

/// An edit that this device made to a record of which it has no copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OwnWrite {
    #[schema(value_type = Id)]
    pub update: UpdateId,
    pub age: Age,
    /// What it set, unset and added. A long value may be left out once a later edit of this device's has replaced it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edit: Option<Edit>,
}

impl Reading {
    pub fn of(view: RecordView) -> Self {
        let is_whole = view.kind.is_some() && view.pending.is_empty() && !view.outdated;
        if is_whole { Self::Whole(view) } else { Self::Partial(view) }
    }

    pub fn view(&self) -> Option<&RecordView> {
        match self {
            Self::Whole(view) | Self::Partial(view) => Some(view),
            Self::UnavailableHere { .. } | Self::Erased => None,
        }
    }

    pub fn into_view(self) -> Option<RecordView> {
        match self {
            Self::Whole(view) | Self::Partial(view) => Some(view),
            Self::UnavailableHere { .. } | Self::Erased => None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RecordView {
    #[schema(value_type = Id)]
    pub id: RecordId,
    /// Missing until the record's create has arrived.
    #[schema(value_type = Option<KindName>)]
    pub kind: Option<Kind>,
    #[schema(value_type = Option<Id>)]
    pub about: Option<RecordId>,
    /// Its writer had not been shown the record that it is about, so it may arrive first. Only a node's own desk is told.
    #[serde(skip)]
    pub may_precede_its_subject: bool,
    /// The home camp of the device that made the record. A vehicle may have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub camp: Option<String>,
    pub version: VersionView,
    pub age: Age,
    /// The updates that were stamped while their device's clock was disputed, each with the seconds by which its time
    /// may be out, either way.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub clock_doubts: BTreeMap<UpdateId, u64>,
    /// Seconds since the latest news from the camp of the version's writer, if there has been any.
    pub news_age_s: Option<u64>,
    /// The device that this news came from. It may have left that camp.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub news_from: Option<String>,
    /// The neighbour whose copy this is. Missing when it is from this device's own disk.
    pub copy_of: Option<String>,
    /// Each field's values. There are several where writers disagreed, in the same order everywhere.
    pub fields: BTreeMap<String, Vec<ValueView>>,
    /// Fields with a value still on its way. They are left out of `fields`.
    pub pending: Vec<String>,
    /// In a read, the values of each field that is `pending` only because some long value has not arrived.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub pending_values: BTreeMap<String, PendingValues>,
    /// The fields whose mark of "do not disclose" is in force, each with the updates that a shelter must name as
    /// `seen` to lift it. A mark that a handheld has overwritten or unset is still in force.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, Vec<Id>>)]
    pub withheld: BTreeMap<String, Vec<UpdateId>>,
    /// The fields of guests who have checked out, each with the update that unset it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub departed: BTreeMap<String, Stamp>,
    /// The values that those guests had when they checked out. Of a long value only the name is kept, with an age of "?".
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub left_as: BTreeMap<String, Vec<Value>>,
    /// The fields of guests who have been erased, each with hashes of their names and rows, by which an import leaves them out.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub erased: BTreeMap<String, BTreeSet<String>>,
    /// An erasure hides the whole record. Only the reply to `Request::Unscreened` has such a view.
    #[serde(skip)]
    pub is_erased: bool,
    /// The updates that stand in for the record's create, if that has been written again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Id>)]
    pub created_again: Vec<UpdateId>,
    /// A neighbour has a later version, for which this device has no room until some record is released.
    /// The fields that have changed are `pending`, unless this device wrote their values.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub outdated: bool,
    /// A device that has since been revoked wrote one of its values, removed a field, or may have changed a count.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub revoked: bool,
}

impl RecordView {
    /// The first value of a field.
    pub fn value(&self, field: &str) -> Option<&Value> {
        self.fields.get(field)?.first().map(|first| &first.value)
    }

    /// By how many seconds the time of one of its updates may be out, beyond the usual difference between clocks.
    pub fn clock_doubt_s(&self, update: UpdateId) -> i64 {
        self.clock_doubts.get(&update).map_or(0, |&seconds| seconds.try_into().unwrap_or(i64::MAX))
    }

    /// Whether an update is the record's create, or stands in for it.
    pub fn is_create(&self, update: UpdateId) -> bool {
        update == self.id || self.created_again.contains(&update)
    }

    /// Whether an erasure hides this entry of the record.
    pub fn has_erased(&self, entry: &crate::EntryId) -> bool {
        self.is_erased || entry.guest_field().is_some_and(|guest| self.erased.contains_key(&guest))
    }

    /// Whether a roster has or had the guest in this field.
    pub fn has_guest(&self, field: &str) -> bool {
        self.fields.contains_key(field)
            || self.departed.contains_key(field)
            || self.pending.iter().any(|it| it == field)
    }

    /// Every guest that a roster has or had.
    pub fn guests_ever(&self) -> BTreeSet<crate::EntryId> {
        let fields = self.fields.keys().chain(self.departed.keys()).chain(&self.pending);
        fields.filter(|field| field.starts_with(GUEST)).map(|field| crate::EntryId::of_field(self.id, field)).collect()
    }

    /// How many a roster has, counting those whose details are `pending`.
    pub fn guests(&self) -> usize {
        self.fields.keys().chain(&self.pending).filter(|field| field.starts_with(GUEST)).count()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionView {
    /// How many updates it includes. It never falls on one device.
    pub updates: u32,
    /// Tells apart versions with as many updates: the wrapping sum, over the updates' ids, of the first
    /// four bytes (little-endian) of the BLAKE3 hash of the id's three numbers as big-endian 32-bit words.
    pub digest: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Age {
    /// Since the latest timestamp among the version's updates.
    pub seconds: u64,
    /// That timestamp, in seconds since 1970. It never falls as updates are added, and it may be in the future.
    #[serde(default)]
    pub at: i64,
    /// A writer's clock, or this device's, is evidently wrong.
    pub clock_suspect: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ValueView {
    /// For a count, with every amount added. Null for a removal.
    pub value: Value,
    /// For a count that amounts have changed: the number that it was set to, or 0 if it was unset.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub counted: Option<i64>,
    /// For a count: the sum of every amount that its field has had, before it was set or since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub added: Option<i64>,
    /// The field was unset, concurrently with its other values.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub removed: bool,
    /// The update that set it. Null for a sum of amounts that has no number to be added to: the field has only been
    /// added to, or its other values are not whole numbers.
    #[schema(value_type = Option<Id>)]
    pub by: Option<UpdateId>,
    /// The update that `by` wrote again, if a shelter or that update's own device did so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Id>)]
    pub stands_for: Option<UpdateId>,
    /// The name of that update's device.
    pub device: Option<String>,
    /// For a value of `place`: the camp that the place is in, if that is known. For one of `message/`, `same/` or `read/`:
    /// the camp in which its device is enrolled.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub camp: Option<String>,
    /// Seconds since 1970, by that device's clock.
    pub at: i64,
    /// That device has since been revoked.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub revoked: bool,
    /// That device is a shelter, and has not been revoked.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub by_shelter: bool,
    /// That device is a shelter, and has been revoked.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub by_revoked_shelter: bool,
    /// For a person's `status`, `seen_at`, `place` or `camp` that was written without some of the others: the edits
    /// behind those that its writer had seen. Missing if its device knew of no such edit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Id>>)]
    pub after: Option<Vec<UpdateId>>,
    /// For a guest whose details have been edited: when they were checked in, unless `of/GUEST/since` says so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since: Option<Stamp>,
}

/// The concurrent values of a field that cannot be shown whole. A missing value may never come, so it hides no other.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PendingValues {
    pub here: Vec<ValueView>,
    pub awaited: Vec<AwaitedValue>,
}

/// A long value of which only the summary has arrived. An edit that names it in `seen` replaces it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AwaitedValue {
    #[schema(value_type = String)]
    pub by: UpdateId,
    /// The name of that update's device.
    pub device: String,
    /// Seconds since 1970, by that device's clock.
    pub at: i64,
    /// That device has been declared lost or revoked, so the value comes only if another device has a copy.
    pub lost: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Found {
    /// Best first, and newest first among equals.
    pub hits: Vec<Hit>,
    /// The search stopped short, so other names may match as well as the last hit does. Ask with a higher `limit`.
    #[serde(default)]
    pub more: bool,
    /// `send_out` was asked for, and the search will ride to a shelter. If it was asked for, this is false, and the
    /// scope is not `all_arrived`, the device could not send it out just now: ask again later.
    #[serde(default)]
    pub sent_out: bool,
    /// The `skip` that gives the hits after these. A page may repeat hits of earlier ones.
    #[serde(default)]
    pub next: u32,
    pub coverage: Coverage,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Hit {
    #[schema(value_type = Id)]
    pub record: RecordId,
    /// `name`, or a roster's `guest/ID`.
    pub field: String,
    pub name: String,
    /// 1 for the same name, and towards 0 for less alike.
    pub score: f32,
    /// The probability that this is the person sought, from the two names and how common their parts are on the device.
    pub probability: f32,
    /// Whether a family who were waiting for this name would be alerted, if nothing else were known of the two.
    pub likely: bool,
    /// The record's short values; of a roster's guests, only this one. Long values are `pending`.
    /// Missing for a lead: the name has passed by, but the record must be fetched.
    pub summary: Option<RecordView>,
}

/// How much a search or a list covered, so that "no match" is not taken for "not found anywhere".
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Coverage {
    pub scope: Scope,
    /// The neighbour that answered, if one did.
    pub copy_of: Option<String>,
    pub news: Vec<CampNews>,
    /// Missing when nothing is held back. It does not depend on what was asked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held_back: Option<HeldBack>,
}

/// Writes that have arrived and are not shown, because something that they depend on has not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeldBack {
    pub writes: u64,
    /// The devices whose news they wait for, or the first few.
    pub waits_for: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Every record that has reached this camp.
    AllArrived,
    /// Recent records, and this camp's own.
    Recent,
    /// Only records that this device wrote, or has shown in the last day and still keeps.
    OwnRecords,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CampNews {
    pub camp: String,
    /// The entry is for the whole of another district, and `camp` is its name followed by "(district)". Its age is that of
    /// the latest news that has come from the district, so some of its camps' news will be older.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub district: bool,
    /// Seconds since the latest news from it was written. Null if none has arrived, or none can be dated.
    pub age_s: Option<u64>,
    /// The device that this news came from: the camp's laptop, or if it has none, the phone that was its hub. No device
    /// knows where it is, so the age is the camp's only if that device was there. Missing when `age_s` is null.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub device: Option<String>,
    /// News has arrived from it with a date in the future, so that camp's clock or this device's is wrong.
    #[serde(default)]
    pub clock_suspect: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Listing {
    /// Short values only: long ones are `pending`. A page may be short, or empty, before the end.
    pub records: Vec<RecordView>,
    /// Where the next page starts, unless this is the last.
    #[schema(value_type = Option<Id>)]
    pub next: Option<RecordId>,
    pub coverage: Coverage,
}

/// Writes that nobody shows, because something that they depend on is missing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Stranded {
    /// Oldest first.
    pub writes: Vec<StrandedWrite>,
    /// Where the next page starts, unless this is the last.
    pub next: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StrandedWrite {
    #[schema(value_type = Id)]
    pub update: UpdateId,
    #[schema(value_type = Id)]
    pub record: RecordId,
    /// Missing for an edit.
    #[schema(value_type = Option<KindName>)]
    pub kind: Option<Kind>,
    #[schema(value_type = Option<Id>)]
    pub about: Option<RecordId>,
    /// Seconds since 1970, by its writer's clock.
    pub at: i64,
    /// All that it did, long values included. `seen` is what it replaced.
    pub changes: Edit,
    /// What to send, to write it again. It has `again/` fields that name this write, in place of its amounts, so that
    /// those count once if this write is ever shown.
    pub again: Edit,
    /// Its writer has been revoked. If it is written again, its values are flagged as that writer's are.
    #[serde(default)]
    pub revoked: bool,
    /// The write that stands in for it, if this device knows of one.
    #[schema(value_type = Option<Id>)]
    pub written_again: Option<UpdateId>,
    /// An erasure hides some or all of it, so `changes` and `again` leave that out. Sending `again` still writes all that
    /// no final erasure has destroyed, and the hidden part stays hidden.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hidden: bool,
    /// Its long values are not on this device, so `changes` and `again` leave them out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_text: bool,
    /// A later release has added something to it that this device cannot read, so it cannot be written again here.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_upgrade: bool,
}

impl StrandedWrite {
    /// The request that writes it again. `renamed` has the new ids of the writes that were written again before it.
    /// A record keeps its id.
    pub fn into_request(self, renamed: &BTreeMap<UpdateId, UpdateId>) -> Request {
        let Self { record, kind, about, again, .. } = self;
        let rename = |id| renamed.get(&id).copied().unwrap_or(id);
        match kind {
            Some(kind) => Request::Create(Create { kind, about, fields: again.set, key: again.key }),
            None => {
                let seen = again.seen.map(|seen| seen.into_iter().map(rename).collect());
                Request::Edit(record, Edit { seen, ..again })
            }
        }
    }
}
