//! Entries, the links between them, and the mark "do not disclose".
//!
//! An entry is what one record says of one person: a report, a sighting, or a guest on a roster. Links and marks are
//! ordinary fields, so they spread like any update. A guest's are fields of the roster, under `of/GUEST/`, where a
//! change of bed cannot overwrite them. Devices index both, so that neither has to be found through a search by name.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use floodline_record::{BadId, DeviceId, Writer};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{GUEST, RecordId, RecordView, UpdateId, ValueView};

/// The mark "do not disclose".
pub const WITHHELD: &str = "withheld";
/// A list that holds the name under which an entry was marked, for devices that no longer have its record.
pub const WITHHELD_AS: &str = "withheld/as";
/// A guest's mark, which earlier releases wrote at a check-out: who they were, as a `LeftAs`. One that is written after a
/// check-out corrects what the roster has kept.
pub const LEFT_AS: &str = "left-as";
/// Followed by another entry's id: whether that entry is the same person.
pub const SAME: &str = "same/";
/// Followed by the message's id, a slash and the entry from whose page it was sent: a list that holds its text. Each camp
/// that it is for has a copy, on one of its entries. Releases up to 0.3.0 wrote only the id.
pub const MESSAGE: &str = "message/";
/// Followed by the update that wrote a message or a verdict: the name of a camp whose staff have read it.
pub const READ: &str = "read/";
/// Begins the note of who made an edit, which a desk adds to each of its own.
pub const HISTORY: &str = "history/";
/// Followed by the name of a field that the same update puts back: the `Stamp` of the value's first writing.
pub const RESTORED: &str = "restored/";
/// Followed by `status` or `place`. Written when an edit writes that value again: the `Stamp` of its first writing.
pub const KEPT: &str = "kept/";
/// The fields whose time is that of some news, which settling a dispute must not change.
pub const DATED: [&str; 2] = ["status", "place"];
/// When the original of an imported record was written, in RFC 3339.
pub const SOURCE_DATE: &str = "source_date";
/// Written with a status: when the person was seen, if not just now. It is a time in RFC 3339, or a day as YYYY-MM-DD.
pub const SEEN_AT: &str = "seen_at";
/// The fingerprint of the id under which a record was imported. Entries with the same one count as linked.
pub const IMPORT_KEY: &str = "pfif/key";
/// The most entries whose links one request may ask for.
pub const MAX_LINKS_ASKED: usize = 500;
/// The most links that a hub lists in one reply, so that it fits in a message.
pub const MAX_LINKS_LISTED: usize = 10_000;

pub const OF_GUEST: &str = "of/";
/// No device writes this much, so no record has this id.
const NO_RECORD: RecordId = RecordId { writer: Writer { device: DeviceId(0), incarnation: 0 }, seq: u32::MAX };

/// A value of `LEFT_AS`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct LeftAs {
    pub names: Vec<String>,
    pub age: String,
    pub sex: String,
}

/// Written as the record's id, followed for a guest by a dot and the guest's.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct EntryId {
    pub record: RecordId,
    pub guest: Option<String>,
}

impl EntryId {
    /// The entry whose name is in this field.
    pub fn of_field(record: RecordId, field: &str) -> Self {
        Self { record, guest: field.strip_prefix(GUEST).map(String::from) }
    }

    /// The entry whose value or mark this field is.
    pub fn owning(record: RecordId, field: &str) -> Self {
        let guest = field.strip_prefix(GUEST).or_else(|| Some(field.strip_prefix(OF_GUEST)?.split_once('/')?.0));
        Self { record, guest: guest.map(String::from) }
    }

    /// As `owning`, and then each guest with a slash in their id whose mark this field would be.
    pub fn possible_owners(record: RecordId, field: &str) -> impl Iterator<Item = Self> {
        let marked = field.strip_prefix(OF_GUEST).unwrap_or_default();
        let longer =
            marked.match_indices('/').skip(1).map(move |(at, _)| Self { record, guest: Some(marked[..at].into()) });
        [Self::owning(record, field)].into_iter().chain(longer)
    }

    /// Stands for an `IMPORT_KEY`: its links are the entries that have that key.
    pub fn imported_as(key: &str) -> Self {
        Self { record: NO_RECORD, guest: Some(key.into()) }
    }

    /// Stands for the guests who have this one's id on any roster, as copies of one imported row have.
    pub fn on_any_roster(&self) -> Option<Self> {
        self.guest_field().map(|guest| Self::imported_as(&guest))
    }

    pub fn is_a_key(&self) -> bool {
        self.record == NO_RECORD
    }

    /// The entry that has this field as its `mark`, if the field is such a mark.
    pub fn with_mark(record: RecordId, field: &str, mark: &str) -> Option<Self> {
        match field.strip_suffix(mark)? {
            "" => Some(record.into()),
            owner => Some(Self { record, guest: Some(owner.strip_prefix(OF_GUEST)?.strip_suffix('/')?.into()) }),
        }
    }

    /// The two entries that this field links, if it is a link. The one in `record` comes first.
    pub fn linked_by(record: RecordId, field: &str) -> Option<(Self, Self)> {
        field.match_indices(SAME).find_map(|(at, _)| {
            let (prefix, other) = field.split_at(at + SAME.len());
            Some((Self::with_mark(record, prefix, SAME)?, other.parse().ok()?))
        })
    }

    /// The entry from whose page a message was sent, if this field of any record holds a message that says so.
    pub fn sending(field: &str) -> Option<Self> {
        let mark = field.strip_prefix(OF_GUEST).map_or(Some(field), |rest| Some(rest.split_once('/')?.1))?;
        mark.strip_prefix(MESSAGE)?.split_once('/')?.1.parse().ok()
    }

    pub fn guest_field(&self) -> Option<String> {
        self.guest.as_ref().map(|guest| format!("{GUEST}{guest}"))
    }

    /// The field that holds one of this entry's marks.
    pub fn mark(&self, mark: &str) -> String {
        self.guest.as_ref().map_or(mark.into(), |guest| format!("{OF_GUEST}{guest}/{mark}"))
    }
}

impl From<RecordId> for EntryId {
    fn from(record: RecordId) -> Self {
        Self { record, guest: None }
    }
}

impl fmt::Display for EntryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.record.fmt(f)?;
        self.guest.iter().try_for_each(|guest| write!(f, ".{guest}"))
    }
}

impl FromStr for EntryId {
    type Err = BadId;

    fn from_str(text: &str) -> Result<Self, BadId> {
        let (record, guest) = text.split_once('.').map_or((text, None), |(record, guest)| (record, Some(guest.into())));
        Ok(Self { record: record.parse()?, guest })
    }
}

impl From<EntryId> for String {
    fn from(id: EntryId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for EntryId {
    type Error = BadId;

    fn try_from(text: String) -> Result<Self, BadId> {
        text.parse()
    }
}

/// When something was written, and by which update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stamp {
    /// Seconds since 1970, by the writer's clock.
    pub at: i64,
    #[schema(value_type = String)]
    pub by: UpdateId,
}

impl RecordView {
    /// A field's concurrent values, without its removals.
    pub fn values<'a>(&'a self, field: &str) -> impl Iterator<Item = &'a ValueView> + use<'a> {
        self.fields.get(field).into_iter().flatten().filter(|value| !value.removed)
    }

    /// When a value was written. If it has been put back after vandalism, or kept in a dispute, that is when it was
    /// first written. One that was written again goes by its original, which is what other entries name.
    pub fn stamp(&self, field: &str, value: &ValueView) -> Option<Stamp> {
        self.writing(field, value).first
    }

    /// The notes on a field that begin with this prefix. Most records have none, and looking allocates nothing.
    fn notes_on(&self, prefix: &str, field: &str) -> &[ValueView] {
        let from = (std::ops::Bound::Included(prefix), std::ops::Bound::Unbounded);
        match self.fields.range::<str, _>(from).next().filter(|(name, _)| name.starts_with(prefix)) {
            Some(_) => self.fields.get(&format!("{prefix}{field}")).map_or(&[], Vec::as_slice),
            None => &[],
        }
    }

    pub(crate) fn writing<'a>(&'a self, field: &str, value: &'a ValueView) -> Writing<'a> {
        self.tracer(field)(value)
    }

    /// Each of a field's `values`.
    pub(crate) fn writings<'a>(&'a self, field: &str) -> impl Iterator<Item = Writing<'a>> + use<'a> {
        self.values(field).map(self.tracer(field))
    }

    fn tracer<'a>(&'a self, field: &str) -> impl Fn(&'a ValueView) -> Writing<'a> + use<'a> {
        let kept = if DATED.contains(&field) { self.notes_on(KEPT, field) } else { &[] };
        let restored = self.notes_on(RESTORED, field);
        move |value| {
            let noted = |note: &ValueView| Stamp::deserialize(&note.value).ok();
            let restored = restored.iter().find(|it| it.by == value.by && it.by_shelter && !it.removed);
            let own = restored.and_then(noted).or(value.by.map(|by| Stamp { at: value.at, by }));
            let kept = own.and_then(|own| kept.iter().find(|it| it.by == Some(own.by) && !it.removed)).and_then(noted);
            let credited = |Stamp { at, by }| {
                let original = value.stands_for.filter(|&original| value.by == Some(by) && original != self.id);
                Stamp { at, by: if self.is_create(by) { self.id } else { original.unwrap_or(by) } }
            };
            Writing { value, first: kept.or(own).map(credited), last: own.map(credited) }
        }
    }
}

/// A value, and when it was written.
#[derive(Clone, Copy)]
pub(crate) struct Writing<'a> {
    pub value: &'a ValueView,
    /// Its `stamp`.
    pub first: Option<Stamp>,
    /// The same, but a value that was kept goes by the edit that kept it.
    pub last: Option<Stamp>,
}

/// Whether a value of a link or a mark says "no". The command line writes it as text.
pub fn is_explicit_false(value: &serde_json::Value) -> bool {
    *value == false || *value == "false"
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Links {
    /// Each entry that was asked for, paired with each entry that either of the two has ever been `about`, or
    /// called the same person. The records say whether that still stands.
    #[schema(value_type = Vec<Vec<String>>)]
    pub pairs: BTreeSet<(EntryId, EntryId)>,
    /// No hub answered, or there were too many links to list.
    pub cut_short: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Marks {
    /// Changes whenever `entries` would. Send it back as `known`.
    pub version: u32,
    /// Every entry that has ever been marked, or linked by any route to one that has. The records say whether the
    /// mark still stands. Missing if the version is the one that the client knows.
    pub entries: Option<Vec<MarkedEntry>>,
    /// Entries that this device has marked, and that its hub does not have yet.
    pub own: Vec<MarkedEntry>,
    /// Entries that are marked by writes which are held back, and those that are linked to them. The records do not
    /// show these marks yet, and they count all the same.
    #[serde(default)]
    pub held_back: Vec<MarkedEntry>,
    /// Why this device may lack a mark. While there is a reason, nobody's place may be made public.
    pub doubt: Option<Doubt>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MarkedEntry {
    #[schema(value_type = String)]
    pub entry: EntryId,
    /// The names that it has had since it came to be listed.
    pub names: BTreeSet<String>,
}

/// Devices store these, so new ones go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// The store was damaged or replaced, and the device cannot tell that it has all its marks back.
    Repaired,
    /// A drive is being taken in, or that was interrupted.
    Restoring,
    /// Some of a drive could not be taken in, and the device cannot tell that it has the rest.
    PartOfADrive,
    /// This handheld has skipped some of the valley's news, or has no room for every mark.
    Trimmed,
    /// No device that indexes marks answered, or the one that did is still catching up.
    NoAnswer,
    /// Its drive is full, so no new mark can reach it.
    ReadOnly,
    /// A later release has sent what may be a mark or an erasure, and this device or its hub cannot interpret that.
    NeedsUpgrade,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_field_is_traced_to_its_entry_whatever_the_guest_is_called() {
        let record: RecordId = "1-0000000a-2".parse().unwrap();
        let other: EntryId = "3-0000000b-4.same/x".parse().unwrap();
        for guest in [None, Some("7"), Some("a/same/b"), Some("withheld")] {
            let entry = EntryId { record, guest: guest.map(String::from) };
            assert_eq!(EntryId::with_mark(record, &entry.mark(WITHHELD), WITHHELD), Some(entry.clone()));
            let link = entry.mark(&format!("{SAME}{other}"));
            assert_eq!(EntryId::linked_by(record, &link), Some((entry, other.clone())));
        }
        assert_eq!(EntryId::with_mark(record, "not withheld", WITHHELD), None);
    }
}
