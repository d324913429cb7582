//! What an entry says of the PFIF person or note that it was imported from.
//!
//! One person or note can have several records: twins, made by shelters that imported it before they met, and a copy
//! of one of this fleet's own records, made from an export that came ahead of it. They are one person, and only one of
//! them counts as news.

use std::borrow::Cow;
use std::cmp::{Ordering, Reverse};

pub use floodline_api::COPY_OF;
use floodline_api::{EntryId, IMPORT_KEY, Kind, RESTORED, RecordView, UpdateId, ValueView};
use serde::{Deserialize, Serialize};

use crate::entry::{EXPIRES, Entry, SOURCE_DATE, Source, first_writer, instant};
use crate::fields::field;
use crate::tray::SAME_TIME_WITHIN_S;

/// The `source_date` of a person's latest version. That of the first stays as the time of "missing".
pub const LATEST_DATE: &str = "pfif/date";
/// For what a Floodline desk exported: when anything about the person had last changed, in seconds since 1970.
pub const REVISED: &str = "pfif/revised";
/// For what a shelter exported: its `Edition`.
pub const EDITION: &str = "pfif/edition";
/// Stands for the last version of a note that brought other news. The first version has none.
pub const NEWS: &str = "pfif/news";
/// On each note: whether it came in a later file than the one that first brought its person.
pub const CAME_LATER: &str = "pfif/later";
/// Written with the status of a note that says only that its author has no news yet.
pub const AS_FILED: &str = "pfif/filed";
/// Written with the status of a note that a desk exported: when the person was seen, as in `SEEN_AT`. It is only shown.
/// The note's `source_date` orders it, since an export moves that to keep an order that times alone do not give.
pub const FOREIGN_SEEN: &str = "pfif/seen";
/// The `Digests` of the version that was last imported.
pub const DIGESTS: &str = "pfif/digests";
/// For a note: its person's foreign id.
pub const FOREIGN_PERSON: &str = "pfif/person";
/// A person's `date_of_birth`, which stands for their age if they have none.
pub const BORN: &str = "pfif/born";
/// The fields that the desk has no use for, as one object, so that an export gives them back.
pub const FOREIGN_REST: &str = "pfif/rest";
/// The fields that a volunteer can correct, each with a digest of its own. They are stored, so their order cannot
/// change. One more digest stands for all the rest.
pub const CORRECTABLE: [&str; 9] = ["name", "age", "sex", "place", "status", "description", "text", "contact", EXPIRES];
/// The position of an entry's own expiry among its digests.
const EXPIRY_DIGEST: usize = 8;

/// Orders two exports of one fleet whose latest writes have the same time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Edition {
    pub fleet: u64,
    /// How many updates the person's records had. It falls only if a shelter loses some with its disk.
    pub updates: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Version {
    pub date: Option<i64>,
    pub revised: Option<i64>,
    pub edition: Option<Edition>,
}

impl Version {
    pub fn of(view: &RecordView) -> Self {
        Self::of_values(view, |_| true)
    }

    fn of_values(view: &RecordView, is_wanted: impl Fn(&&ValueView) -> bool) -> Self {
        let values = |name| view.fields.get(name).into_iter().flatten().filter(&is_wanted).map(|value| &value.value);
        let date = |name| values(name).filter_map(|date| instant(date.as_str()?)).max();
        Self {
            date: date(LATEST_DATE).or(date(SOURCE_DATE)),
            revised: values(REVISED).filter_map(|it| it.as_i64()).max(),
            edition: values(EDITION).filter_map(|it| Edition::deserialize(it).ok()).max_by_key(|it| it.updates),
        }
    }

    /// A note's date is that of its news, which a correction or a verdict does not change. So `revised` comes first.
    /// Neither that nor the count of updates can fall while a fleet only adds to what it has, whatever its clocks do.
    pub fn compare(self, other: Self) -> Ordering {
        let by_updates =
            self.editions(other).map_or(Ordering::Equal, |(ours, theirs)| ours.updates.cmp(&theirs.updates));
        match (self.revised, other.revised) {
            (Some(ours), Some(theirs)) => ours.cmp(&theirs).then(by_updates),
            _ => (self.date, self.revised).cmp(&(other.date, other.revised)),
        }
    }

    /// Both editions, if they are from one fleet.
    pub fn editions(self, other: Self) -> Option<(Edition, Edition)> {
        self.edition.zip(other.edition).filter(|(ours, theirs)| ours.fleet == theirs.fleet)
    }

    pub fn time(self) -> Option<i64> {
        self.date.max(self.revised)
    }
}

#[derive(Clone, Debug)]
pub struct Imported {
    pub key: String,
    pub version: Version,
    /// A shelter imported it. For PFIF, that outlasts the shelter's revocation, as its expiry does.
    pub may_withdraw_twins: bool,
    /// It came from PFIF. Otherwise it came from a row of a sheet, and is exported as if it had been entered here.
    pub is_pfif: bool,
    /// Somebody has changed its status or its place since.
    pub is_corrected: bool,
    /// Somebody has changed any of what its file said.
    pub is_edited: bool,
    /// A later file than its person's first brought this note, or other news in it.
    pub came_later: bool,
    /// For a note: the key of the person whom its file put it under, unless their id is too long to be here.
    pub person_key: Option<String>,
    pub copy_of: Option<EntryId>,
    /// A Floodline desk has withdrawn this person, because they proved to be another.
    pub is_merged: bool,
    /// A Floodline desk has withdrawn this note, because it proved to be about somebody else.
    pub is_retracted: bool,
}

impl Imported {
    pub fn of(view: &RecordView) -> Option<Self> {
        // An export dates what it withdraws at the start of 1970. A note may only have inherited that from its person.
        let is_withdrawn = view.fields.contains_key(REVISED) && instant(&field(view, EXPIRES)) == Some(0);
        let has_own_expiry = view.value(DIGESTS).is_some_and(names_an_expiry);
        let is_retracted = is_withdrawn && view.kind == Some(Kind::Sighting) && has_own_expiry;
        let (keys, imports) = (view.fields.get(IMPORT_KEY)?, imports_of(view));
        Some(Self {
            is_merged: is_withdrawn && view.kind != Some(Kind::Sighting),
            is_retracted,
            may_withdraw_twins: keys
                .iter()
                .all(|key| key.by_shelter || (key.by_revoked_shelter && was_created_from_pfif(view))),
            is_pfif: is_pfif(view),
            key: field(view, IMPORT_KEY),
            version: Version::of(view),
            is_corrected: !is_only_by(view, "status", &imports) || !is_only_by(view, "place", &imports),
            is_edited: CORRECTABLE.iter().any(|field| !is_only_by(view, field, &imports)),
            came_later: view.fields.contains_key(NEWS) || view.value(CAME_LATER).is_some_and(|it| *it == true),
            person_key: view.value(FOREIGN_PERSON).and_then(|id| Some(import_key(false, id.as_str()?))),
            copy_of: view.value(COPY_OF).and_then(|copy_of| copy_of[0].as_str()?.parse().ok()),
        })
    }
}

fn is_pfif(view: &RecordView) -> bool {
    view.fields.keys().chain(&view.pending).any(|field| field.starts_with("pfif/") && field != IMPORT_KEY)
}

/// Unlike `is_pfif`, no edit can make this true of a report that was entered in the fleet.
pub fn was_created_from_pfif(view: &RecordView) -> bool {
    let fields = view.fields.iter().filter(|(field, _)| field.starts_with("pfif/") && *field != IMPORT_KEY);
    fields.flat_map(|(_, values)| values).any(|value| value.by == Some(view.id))
}

fn names_an_expiry(digests: &serde_json::Value) -> bool {
    let digests = digests[0].as_str().unwrap_or_default();
    digests.split('.').nth(EXPIRY_DIGEST).is_some_and(|digest| !digest.is_empty())
}

/// Whether any expiry on this record is a copy of its person's, which releases before `CAME_LATER` put on imported notes.
pub fn has_copied_expiry(view: &RecordView) -> bool {
    let is_copied = |all: &Vec<ValueView>| !all.iter().any(|digests| names_an_expiry(&digests.value));
    view.about.is_some() && !view.fields.contains_key(CAME_LATER) && view.fields.get(DIGESTS).is_some_and(is_copied)
}

/// The `IMPORT_KEY` of the person or the note with this id.
pub fn import_key(is_note: bool, id: &str) -> String {
    crate::ids::fingerprint([if is_note { "note" } else { "person" }, id])
}

/// Whether an import wrote this value while a shelter that had not heard of it imported a later version.
pub fn is_from_a_superseded_import(view: &RecordView, value: &ValueView) -> bool {
    let version = |by| Version::of_values(view, |it| it.by == by);
    let imports = || view.fields.get(IMPORT_KEY).into_iter().flatten();
    imports().any(|import| import.by == value.by)
        && imports().any(|other| other.by_shelter && version(other.by).compare(version(value.by)).is_gt())
}

/// The record without the values that a later version has replaced, if two shelters imported two before they met.
pub fn as_last_imported(view: &RecordView) -> Cow<'_, RecordView> {
    if view.fields.get(IMPORT_KEY).is_none_or(|imports| imports.len() < 2) {
        return Cow::Borrowed(view);
    }
    let mut latest = view.clone();
    for values in latest.fields.values_mut() {
        if values.iter().any(|value| !value.removed && !is_from_a_superseded_import(view, value)) {
            values.retain(|value| !is_from_a_superseded_import(view, value));
        }
    }
    Cow::Owned(latest)
}

/// The updates of an imported record that are imports: the first and the latest. Each writes its key.
/// An update that puts one of their values back after vandalism counts with them.
pub fn imports_of(view: &RecordView) -> Vec<UpdateId> {
    let keys = view.fields.get(IMPORT_KEY).into_iter().flatten();
    let mut imports: Vec<_> = keys.filter_map(|key| first_writer(view, IMPORT_KEY, key)).chain([view.id]).collect();
    imports.extend(&view.created_again);
    let keys = view.fields.get(IMPORT_KEY).into_iter().flatten();
    imports.extend(keys.filter(|key| key.stands_for.is_some()).filter_map(|key| key.by));
    for name in view.fields.keys().filter_map(|name| name.strip_prefix(RESTORED)) {
        for value in view.fields.get(name).into_iter().flatten() {
            let is_imported = first_writer(view, name, value).is_some_and(|by| imports.contains(&by));
            imports.extend(value.by.filter(|by| is_imported && !imports.contains(by)));
        }
    }
    imports
}

/// Whether an import wrote all of this field's values.
pub fn is_as_imported(view: &RecordView, field: &str) -> bool {
    view.fields.contains_key(IMPORT_KEY) && is_only_by(view, field, &imports_of(view))
}

fn is_only_by(view: &RecordView, field: &str, updates: &[UpdateId]) -> bool {
    view.fields.get(field).into_iter().flatten().filter_map(|value| value.by).all(|by| updates.contains(&by))
}

impl Entry {
    pub fn is_twin_of(&self, other: &Self) -> bool {
        self.ties().is_twin_of(other.ties())
    }

    pub fn is_copy_of(&self, other: &Self) -> bool {
        self.imported.as_ref().is_some_and(|it| it.copy_of.as_ref() == Some(&other.id))
    }

    pub fn is_from_pfif(&self) -> bool {
        self.imported.as_ref().is_some_and(|imported| imported.is_pfif)
    }

    /// Whether it says only what its file said.
    pub fn is_as_imported(&self) -> bool {
        self.imported.as_ref().is_some_and(|imported| !imported.is_corrected)
    }

    /// Whether it says only what the file that first brought its person said.
    pub fn is_as_first_imported(&self) -> bool {
        self.is_as_imported() && self.imported.as_ref().is_some_and(|imported| !imported.came_later)
    }

    /// Whether the other entry adds nothing to this one.
    pub fn supersedes(&self, other: &Self) -> bool {
        let rank = |entry: &Self| {
            entry
                .imported
                .as_ref()
                .map(|it| (it.version.time(), it.is_corrected, it.is_edited, Reverse(entry.id.record)))
        };
        if other.source == Source::Guest {
            return other.twin.adds_nothing() && !self.twin.adds_nothing() && other.twin.copies.contains(&self.id);
        } else if self.ties().shares_a_draft_with(other.ties()) {
            // A visitor may have corrected only the day of a sighting.
            let is_of_one_time = other.is_as_filed || self.at.abs_diff(other.at) <= SAME_TIME_WITHIN_S;
            return is_of_one_time
                && other.is_as_first_written()
                && (self.id < other.id || !self.is_as_first_written());
        }
        other.is_as_imported() && (other.is_copy_of(self) || (self.is_twin_of(other) && rank(self) > rank(other)))
    }

    /// Whether this is a twin of the other that has had their withdrawal, at a shelter.
    pub fn withdraws(&self, other: &Self) -> bool {
        let is_later = |(ours, theirs): (&Imported, &Imported)| {
            ours.may_withdraw_twins && ours.version.time() >= theirs.version.time()
        };
        self.expired
            && self.is_twin_of(other)
            && self.imported.as_ref().zip(other.imported.as_ref()).is_some_and(is_later)
    }
}
