//! What clients ask.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::schema::{Id, KindName};
use crate::{DeviceId, EntryId, Kind, Locate, RecordId, UpdateId, VersionView, Window};

/// Names what a client has seen of a device. Every reply carries one, and the client sends the
/// latest back, so that a device restored from an old disk can tell that it is behind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Session(pub String);

/// The HTTP header that carries it.
pub const SESSION_HEADER: &str = "floodline-session";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Answered by `Written`.
    Create(Create),
    /// Answered by `Written`.
    Edit(RecordId, Edit),
    /// Answered by `Reading`. It sends for nothing.
    Read(RecordId),
    /// As `Read`, but whatever is missing is sent for.
    Fetch(RecordId),
    /// Answered by `Found`.
    Search(Search),
    /// Answered by `Listing`.
    List(List),
    /// What these entries are linked to. At most `MAX_LINKS_ASKED`. Answered by `Links`.
    Links(Vec<EntryId>),
    /// Who may be covered by "do not disclose". `known` is the `version` of an earlier reply. Answered by `Marks`.
    Marks { known: Option<u32> },
    /// Stop doubting this device's marks for what has happened to it so far. Answered by `Done`.
    AcceptMarks,
    /// Answered by `Stage`.
    Stage(UpdateId),
    /// Stop keeping a record that this device wrote. Answered by `Done`.
    Release(RecordId),
    /// Go on without the updates that this device has shown and its hub has given up for lost, though records may then
    /// be older than it has shown them. Values that only it still has are written again. Answered by `Done`.
    CarryOn,
    /// At a shelter: that device is gone for good, so its copies must be made again. Answered by `Done`.
    DeclareLost(DeviceId),
    /// At a shelter: as `DeclareLost`, and its links and receipts are refused. Answered by `Done`.
    Revoke(DeviceId),
    /// A page of this device's stranded writes. `from` is 0, or the `next` of the page before. Answered by `Stranded`.
    Stranded { from: u64 },
    /// At a shelter: a page of the writes that it holds back, for a person to rule on.
    HeldBack { from: u64 },
    /// Answered by `Status`.
    Status,
    /// Answered by `Overview`.
    Overview,
    /// At a shelter: set a camp's position. Answered by `Done`.
    Locate(Locate),
    /// At a shelter: a page of the feed of changes. Answered by `Changes`.
    Changes(crate::Follow),
    /// Answered by `Erasures`.
    Erasures,
    /// At a shelter: order, undo or confirm an erasure. Answered by `Erasure`.
    Erasure(crate::ErasureRuling),
    /// A `Read`, a `List` or `Links` whose reply keeps what erasures hide, and flags it in `RecordView::is_erased` and
    /// `RecordView::erased`. It lets the desk work out people and marks before it hides anybody. The HTTP API has no
    /// route for it.
    Unscreened(Box<Request>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Create {
    /// `person`, `sighting`, `roster` or `supply`.
    #[schema(value_type = KindName)]
    pub kind: Kind,
    /// The record that this one refers to.
    #[serde(default)]
    #[schema(value_type = Option<Id>)]
    pub about: Option<RecordId>,
    pub fields: BTreeMap<String, Value>,
    /// Any text that the client picks, best after the prefix from `/v1/key`. A retry with the same key does not apply twice.
    #[serde(default)]
    pub key: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Edit {
    pub set: BTreeMap<String, Value>,
    pub unset: Vec<String>,
    pub add: BTreeMap<String, i64>,
    /// Settles counts that differ: for each field, the `by` of the one to keep. Unlike setting it to the number that was
    /// read, this loses no amount that is added in between.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, Id>)]
    pub keep: BTreeMap<String, UpdateId>,
    /// The `by` of each value that the person saw. Any other value stays beside the new one.
    /// So does a value that this device has never shown or received. The reply lists what was replaced.
    /// Without it, the edit replaces the values that the device has now, but not a text that has yet to arrive. On a phone
    /// or a vehicle that has never shown the record, only a stocktake replaces another device's value.
    #[schema(value_type = Option<Vec<Id>>)]
    pub seen: Option<Vec<UpdateId>>,
    /// For each field, those of `seen` whose value in it was not shown, and so stays. Only the desk's forms give it.
    #[serde(skip)]
    pub unread: BTreeMap<String, std::collections::BTreeSet<UpdateId>>,
    /// The `version` of the read that `seen` is from. With it, a field that has been unset since that read stays
    /// unset beside the new value, as a disagreement. Without it, so does one that was unset before, unless `seen` is empty.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<VersionView>,
    /// Any text that the client picks, best after the prefix from `/v1/key`. A retry with the same key does not apply twice.
    pub key: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Search {
    /// At most 1,024 bytes.
    #[schema(max_length = 1024)]
    pub name: String,
    /// A page has from 1 to 2,000 hits (`MAX_RESULTS`), and any other limit is taken as the nearer of those.
    pub limit: u32,
    /// Where no shelter is in range, also send the search out to one. Its results join later searches.
    #[serde(default)]
    pub send_out: bool,
    /// Where the page starts: 0, or the `next` of a reply to the same search with the same `limit`.
    #[serde(default)]
    pub skip: u32,
    /// Also list guests who have checked out. Their summaries have the roster, and no value for the guest. It is off
    /// unless asked for, because a hit is otherwise somebody who is there now. Turn it on to trace where somebody has been.
    #[serde(default)]
    pub departed: bool,
    /// Leave out the hits that score less. Their records are then not read, and `more` is only about those that would count.
    /// At 0.76, the hits are the names that could be one person's.
    #[serde(default)]
    pub min_score: f32,
    /// With this, the hits may leave out the names that `compare` finds different from this one, which saves work.
    /// The desk uses it. Neither the HTTP API nor a link carries it.
    #[serde(skip)]
    pub only_agreeing: bool,
    /// A shelter lists these without reading their records, and so with no summaries. Neither the HTTP API nor a link
    /// carries them.
    #[serde(skip)]
    pub known: KnownHits,
}

/// The hits that a caller has just been given by other searches, which had the same `departed`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct KnownHits(std::sync::Arc<BTreeMap<RecordId, BTreeMap<String, Vec<String>>>>);

impl KnownHits {
    pub fn add(&mut self, hit: &crate::Hit) {
        let fields = std::sync::Arc::make_mut(&mut self.0).entry(hit.record).or_default();
        fields.entry(hit.field.clone()).or_default().push(hit.name.clone());
    }

    pub fn has(&self, record: RecordId, field: &str, name: &str) -> bool {
        self.0.get(&record).and_then(|it| it.get(field)).is_some_and(|names| names.iter().any(|it| it == name))
    }
}

pub const MAX_RESULTS: u32 = 2000;
/// A search's pages come from two lists, the hub's and the device's own. `skip` counts the hub's matches in ones, and the
/// device's own in these.
pub const OWN_STEP: u32 = 1 << 18;

/// A page of the records of one kind, in id order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct List {
    pub kind: Kind,
    pub after: Option<RecordId>,
    /// At most `MAX_RESULTS`.
    pub limit: u32,
    /// With this, the page may leave out any record that is not among its first `limit` in the window. The desk uses
    /// it, and the HTTP API does not carry it.
    #[serde(default)]
    pub window: Option<Box<Window>>,
    /// With this, the page may leave out the records that were made by devices of any other camp. It too is only for
    /// the desk.
    #[serde(default)]
    pub camp: Option<String>,
}
