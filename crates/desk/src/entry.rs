//! An entry is what one record says of one person: a report, a sighting, or a guest on a roster.
//!
//! The desk's marks on an entry are ordinary fields, so they spread like any update:
//! `withheld`, and `same/ENTRY` for each entry that somebody has judged to be, or not to be, the same person.
//! A guest's marks are fields of the roster, under `of/GUEST/`, where a change of bed cannot overwrite them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use floodline_api::{GUEST, Hit, Kind, RecordId, RecordView, ValueView};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::device::Device;
use crate::fields::{field, is_disputed, text};
use crate::problem::{Outcome, Problem};

pub const WITHHELD: &str = "withheld";
pub const SAME: &str = "same/";
/// The time, in RFC 3339, after which a record is hidden.
pub const EXPIRES: &str = "expires";
/// When the original of an imported record was written, in RFC 3339.
pub const SOURCE_DATE: &str = "source_date";

/// Written as the record's id, followed for a guest by a dot and the guest's.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct EntryId {
    pub record: RecordId,
    pub guest: Option<String>,
}

impl EntryId {
    pub fn of_field(record: RecordId, field: &str) -> Self {
        Self { record, guest: field.strip_prefix(GUEST).map(String::from) }
    }

    pub fn guest_field(&self) -> Option<String> {
        self.guest.as_ref().map(|guest| format!("{GUEST}{guest}"))
    }

    /// The field that holds one of this entry's marks.
    pub fn mark(&self, mark: &str) -> String {
        self.guest.as_ref().map_or(mark.into(), |guest| format!("of/{guest}/{mark}"))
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
    type Err = Problem;

    fn from_str(text: &str) -> Outcome<Self> {
        let (record, guest) = text.split_once('.').map_or((text, None), |(record, guest)| (record, Some(guest.into())));
        Ok(Self { record: record.parse().map_err(|_| Problem::invalid(say!("problem.bad_link")))?, guest })
    }
}

impl From<EntryId> for String {
    fn from(id: EntryId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for EntryId {
    type Error = Problem;

    fn try_from(text: String) -> Outcome<Self> {
        text.parse()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Report,
    Sighting,
    Guest,
}

#[derive(Clone, Debug)]
pub struct Entry {
    pub id: EntryId,
    pub source: Source,
    pub name: String,
    /// Every concurrent status. A guest's is `sheltered`.
    pub statuses: Vec<String>,
    pub place: String,
    /// The lowest, where there is a range or a disagreement, so that a child is never taken for an adult.
    pub age: Option<u32>,
    pub sex: String,
    /// When the status was written.
    pub at: i64,
    pub disputed: bool,
    pub withheld: bool,
    /// Entries that are the same person (true), or are known not to be (false).
    pub links: BTreeMap<EntryId, bool>,
}

impl Entry {
    /// Nothing if the record names no such person, or has expired.
    pub fn new(id: EntryId, view: &RecordView, now: i64) -> Option<Self> {
        if has_expired(view, now) {
            return None;
        }
        let values = |field: &str| view.fields.get(field).into_iter().flatten().filter(|value| !value.removed);
        // Any one value is enough, which is how "do not disclose" wins over a concurrent edit.
        let is_marked = |field: &str| values(field).any(|value| value.value == true);
        let same = id.mark(SAME);
        let judged =
            view.fields.keys().filter_map(|field| Some((field.strip_prefix(&same)?.parse().ok()?, is_marked(field))));
        let links = view.about.map(|about| (about.into(), true)).into_iter().chain(judged).collect();
        let (place, withheld) = (field(view, "place"), is_marked(&id.mark(WITHHELD)));

        if let Some(guest) = id.guest_field() {
            let first = values(&guest).next()?;
            return Some(Self {
                source: Source::Guest,
                name: text(first.value.get("name").unwrap_or(&first.value)),
                statuses: vec!["sheltered".into()],
                age: values(&guest).filter_map(|value| years(&value.value["age"])).min(),
                sex: text(&first.value["sex"]),
                at: first.at,
                disputed: is_disputed(view, &guest),
                place,
                withheld,
                links,
                id,
            });
        }
        let source = match view.kind {
            Some(Kind::Sighting) => Source::Sighting,
            Some(Kind::Person) | None => Source::Report,
            Some(Kind::Roster | Kind::Supply) => return None,
        };
        let dated = values("status").chain(values("name")).next()?;
        let imported = view.fields.get(SOURCE_DATE).and_then(|dates| dates.iter().find(|date| date.by == dated.by));
        Some(Self {
            source,
            name: field(view, "name"),
            statuses: values("status").map(|value| text(&value.value)).collect(),
            age: values("age").filter_map(|value| years(&value.value)).min(),
            sex: field(view, "sex"),
            at: imported.and_then(|date| instant(&text(&date.value))).unwrap_or(dated.at),
            disputed: ["name", "status", "place", "age", "sex"].iter().any(|field| is_disputed(view, field)),
            place,
            withheld,
            links,
            id,
        })
    }

    pub fn of_hit(hit: &Hit, now: i64) -> Option<Self> {
        let mut view = Cow::Borrowed(hit.summary.as_ref()?);
        // A guest with long notes travels as a body, but their name has come ahead of it.
        if view.pending.contains(&hit.field) {
            let (value, at) = (hit.name.clone().into(), now - view.age.seconds as i64);
            let named = ValueView { value, removed: false, by: None, device: None, at, revoked: false };
            view.to_mut().fields.insert(hit.field.clone(), vec![named]);
        }
        Self::new(EntryId::of_field(hit.record, &hit.field), &view, now)
    }

    /// Everyone in a record.
    pub fn all_in(view: &RecordView, now: i64) -> Vec<Self> {
        let guests = view.fields.keys().filter(|field| field.starts_with(GUEST));
        let ids = guests.map(|field| EntryId::of_field(view.id, field)).chain([view.id.into()]);
        ids.filter_map(|id| Self::new(id, view, now)).collect()
    }

    pub async fn read(device: &Device, id: &EntryId, now: i64) -> Outcome<Option<Self>> {
        Ok(device.read(id.record).await?.and_then(|view| Self::new(id.clone(), &view, now)))
    }

    /// With the record that it is in, for a page that can do nothing without it.
    pub async fn open(device: &Device, id: &EntryId) -> Outcome<(RecordView, Self)> {
        let view = device.read(id.record).await?.ok_or_else(Problem::not_here)?;
        let entry = Self::new(id.clone(), &view, device.now()).ok_or_else(Problem::not_here)?;
        Ok((view, entry))
    }

    /// A sighting may have no name, and neither has a record whose create is still on its way.
    pub fn title(&self) -> String {
        if self.name.is_empty() { say!("person.name_unknown") } else { self.name.clone() }
    }

    pub fn status(&self) -> &str {
        self.statuses.first().map_or("unknown", String::as_str)
    }

    pub fn confirmed(&self) -> impl Iterator<Item = &EntryId> {
        self.links.iter().filter(|link| *link.1).map(|link| link.0)
    }

    /// Whether somebody has judged these two to be the same person, if anybody has judged.
    pub fn verdict_on(&self, other: &Self) -> Option<bool> {
        // A sighting's `about` cannot be edited, so a later "not the same" on either side overrules it.
        [self.links.get(&other.id), other.links.get(&self.id)].into_iter().flatten().copied().min()
    }

    /// Whether nothing that is known of age or sex rules this person out.
    pub fn could_be(&self, age: Option<u32>, sex: &str, years_out: u32) -> bool {
        self.age.zip(age).is_none_or(|(ours, theirs)| ours.abs_diff(theirs) <= years_out)
            && !matches!((&*self.sex, sex), ("f", "m") | ("m", "f"))
    }
}

/// An age such as `34`, `"34"` or `"30-35"`.
pub fn years(value: &Value) -> Option<u32> {
    text(value).trim().split(|letter: char| !letter.is_ascii_digit()).next()?.parse().ok()
}

pub fn instant(rfc_3339: &str) -> Option<i64> {
    rfc_3339.parse::<jiff::Timestamp>().ok().map(|time| time.as_second())
}

pub fn rfc_3339(seconds: i64) -> String {
    jiff::Timestamp::from_second(seconds).unwrap_or_default().to_string()
}

pub fn has_expired(view: &RecordView, now: i64) -> bool {
    view.fields.get(EXPIRES).into_iter().flatten().filter_map(|date| instant(&text(&date.value))).any(|at| at <= now)
}
