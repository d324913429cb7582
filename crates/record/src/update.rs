//! An update: a change to some fields of one record, split into a summary and a body.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Record, RecordId, Timestamp, UpdateId};

/// The most that one write may hold, names and values together.
pub const MAX_WRITE_BYTES: usize = 64 * 1024;
/// The most fields that one write may touch.
pub const MAX_FIELDS: usize = 512;
const MAX_FIELD_NAME_BYTES: usize = 96;

/// Text up to this many characters is a short value. More is prose, and travels in the body.
const SHORT_TEXT_CHARS: usize = 40;
/// The same for objects and lists, such as a roster's guest, as JSON.
const SHORT_OBJECT_CHARS: usize = 160;
/// What a search result shows must be in the summary, so these fields may be longer.
const HEADLINE_FIELDS: [&str; 3] = ["name", "status", "place"];
const HEADLINE_CHARS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A missing-person report.
    Person,
    Sighting,
    Roster,
    Supply,
}

/// A JSON value as compact text with sorted keys, so that equal values are equal bytes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Json(pub(crate) Box<str>);

impl Json {
    pub fn new(value: &serde_json::Value) -> Self {
        Self(value.to_string().into())
    }

    /// Text that is not JSON can only come from a faulty writer, and reads as null everywhere.
    pub fn parse(&self) -> serde_json::Value {
        serde_json::from_str(&self.0).unwrap_or_default()
    }

    pub fn as_integer(&self) -> Option<i64> {
        self.0.parse().ok()
    }
}

/// Binds a body to its summary. It is salted with the update's id, so a forger faces 96 bits for each body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub [u8; 12]);

/// An update's long values, in the order of its changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Body(pub Vec<Json>);

impl Body {
    pub fn digest(&self, id: UpdateId) -> Digest {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&id.to_key());
        for value in &self.0 {
            hasher.update(&(value.0.len() as u64).to_le_bytes()).update(value.0.as_bytes());
        }
        let mut digest = [0; 12];
        hasher.finalize_xof().fill(&mut digest);
        Digest(digest)
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|value| value.0.len()).sum()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct About {
    pub record: RecordId,
    /// The writer had been shown that record, so it must be visible wherever this one is.
    pub seen: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    Create { kind: Kind, about: Option<About> },
    Edit(RecordId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Set(Json),
    /// The value is in the body. If it has a `name`, that stays here to be found.
    SetLong(Option<Json>),
    Unset,
    Add(i64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub field: Box<str>,
    pub action: Action,
    /// The sum of the amounts that the writer had seen added to this field. A new value, such as a
    /// stocktake, takes their place; amounts that it had not seen still count on top of it.
    pub absorbed: i64,
}

impl Change {
    fn text(&self) -> &str {
        match &self.action {
            Action::Set(json) | Action::SetLong(Some(json)) => &json.0,
            _ => "",
        }
    }
}

/// An update's summary: all of it but the long values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    pub id: UpdateId,
    pub at: Timestamp,
    pub target: Target,
    pub changes: Vec<Change>,
    /// The updates whose values, in the fields that this one sets or unsets, it has seen and takes the place of.
    pub replaces: Vec<UpdateId>,
    pub body: Option<Digest>,
}

impl Update {
    pub fn record(&self) -> RecordId {
        match self.target {
            Target::Create { .. } => self.id,
            Target::Edit(record) => record,
        }
    }

    pub fn is_create(&self) -> bool {
        matches!(self.target, Target::Create { .. })
    }

    /// Whether `body` is the one that this summary announces.
    pub fn matches(&self, body: Option<&Body>) -> bool {
        self.body == body.map(|body| body.digest(self.id))
    }

    /// Whether an honest writer could have made this. Only such updates can be packed.
    pub fn is_well_formed(&self) -> bool {
        let mut bytes = 0;
        let sound = self.changes.iter().all(|change| {
            bytes += change.field.len() + change.text().len();
            is_field_name(&change.field) && !change.text().bytes().any(|byte| byte < b' ')
        });
        let has_long = self.changes.iter().any(|change| matches!(change.action, Action::SetLong(_)));
        sound
            && self.id.seq > 0
            && bytes <= MAX_WRITE_BYTES
            && self.changes.len() <= MAX_FIELDS
            && self.replaces.len() <= MAX_REPLACED
            && self.changes.is_sorted_by(|a, b| a.field < b.field)
            && has_long == self.body.is_some()
    }

    /// Roughly the bytes that it takes in memory.
    pub fn weight(&self) -> usize {
        let changes: usize = self.changes.iter().map(|change| 64 + change.field.len() + change.text().len()).sum();
        128 + 16 * self.replaces.len() + changes
    }

    /// The names of people that this update brings, each with its field.
    pub fn names(&self) -> impl Iterator<Item = (&str, String)> {
        self.changes.iter().filter_map(|change| match &change.action {
            Action::Set(json) | Action::SetLong(Some(json)) => Some((&*change.field, name_in(&change.field, json)?)),
            _ => None,
        })
    }
}

/// An edit resolves at most this many concurrent updates. Any beyond it stay for the next edit.
pub(crate) const MAX_REPLACED: usize = 4096;

/// The name of the person that this value of this field stands for, if it does.
pub(crate) fn name_in(field: &str, json: &Json) -> Option<String> {
    if field != "name" && !field.starts_with("guest/") {
        return None;
    }
    match json.parse() {
        serde_json::Value::String(name) => Some(name),
        other => other.get("name")?.as_str().map(String::from),
    }
}

fn is_field_name(name: &str) -> bool {
    (1..=MAX_FIELD_NAME_BYTES).contains(&name.len()) && !name.chars().any(char::is_control)
}

/// What a person wants changed.
#[derive(Clone, Debug, Default)]
pub struct Draft {
    pub set: BTreeMap<String, serde_json::Value>,
    pub unset: Vec<String>,
    pub add: BTreeMap<String, i64>,
    /// If given, only values written by these updates are replaced.
    pub seen: Option<Vec<UpdateId>>,
}

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum BadWrite {
    #[error("the write changes nothing: give at least one field")]
    Empty,
    #[error("the write holds {0} bytes, and the most is {MAX_WRITE_BYTES}: shorten it or split it")]
    TooLarge(usize),
    #[error("the write touches {0} fields, and the most is {MAX_FIELDS}: split it")]
    TooManyFields(usize),
    #[error("a field's name must be 1 to {MAX_FIELD_NAME_BYTES} bytes, with no control characters")]
    FieldName,
    #[error("field {0:?} is changed twice: set it, unset it or add to it, but only one of those")]
    Twice(String),
    #[error("field {0:?} does not hold a whole number, so nothing can be added to it: set it instead")]
    NotACount(String),
}

impl Draft {
    /// Makes the update, given the record as its writer sees it.
    pub fn into_update(
        self,
        id: UpdateId,
        at: Timestamp,
        target: Target,
        current: &Record,
    ) -> Result<(Update, Option<Body>), BadWrite> {
        let sets = self.set.into_iter().map(|(field, value)| (field, Action::Set(Json::new(&value))));
        let unsets = self.unset.into_iter().map(|field| (field, Action::Unset));
        let adds = self.add.into_iter().map(|(field, amount)| (field, Action::Add(amount)));
        let mut actions: Vec<_> = sets.chain(unsets).chain(adds).collect();
        actions.sort_by(|a, b| a.0.cmp(&b.0));
        check(&actions, current)?;

        let (mut changes, mut long, mut replaces) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (field, mut action) in actions {
            let mut absorbed = 0;
            if let Some(old) = current.fields.get(&*field).filter(|_| !matches!(action, Action::Add(_))) {
                let writers = old.values.iter().map(|value| value.by);
                // A removal that stands alone is not shown as a value, so nobody can name it as seen.
                replaces
                    .extend(writers.filter(|by| old.is_gone() || self.seen.as_ref().is_none_or(|s| s.contains(by))));
                absorbed = old.added;
            }
            if let Action::Set(json) = &action
                && is_long(&field, json)
            {
                let name = name_in(&field, json).map(|name| name.chars().take(HEADLINE_CHARS).collect::<String>());
                long.push(json.clone());
                action = Action::SetLong(name.map(|name| Json::new(&name.into())));
            }
            changes.push(Change { field: field.into(), action, absorbed });
        }
        let body = (!long.is_empty()).then_some(Body(long));
        let digest = body.as_ref().map(|body| body.digest(id));
        let replaces = replaces.into_iter().take(MAX_REPLACED).collect();
        Ok((Update { id, at, target, changes, replaces, body: digest }, body))
    }
}

fn check(actions: &[(String, Action)], current: &Record) -> Result<(), BadWrite> {
    let mut bytes = 0;
    for (field, action) in actions {
        if !is_field_name(field) {
            return Err(BadWrite::FieldName);
        }
        bytes += field.len();
        match action {
            Action::Set(json) => bytes += json.0.len(),
            Action::Add(_) if current.fields.get(&**field).is_some_and(|old| !old.takes_amounts()) => {
                return Err(BadWrite::NotACount(field.clone()));
            }
            _ => {}
        }
    }
    if let Some(pair) = actions.windows(2).find(|pair| pair[0].0 == pair[1].0) {
        return Err(BadWrite::Twice(pair[0].0.clone()));
    }
    match actions.len() {
        0 => Err(BadWrite::Empty),
        fields if fields > MAX_FIELDS => Err(BadWrite::TooManyFields(fields)),
        _ if bytes > MAX_WRITE_BYTES => Err(BadWrite::TooLarge(bytes)),
        _ => Ok(()),
    }
}

fn is_long(field: &str, json: &Json) -> bool {
    let limit = match json.0.as_bytes().first() {
        _ if HEADLINE_FIELDS.contains(&field) => HEADLINE_CHARS,
        Some(b'"') => SHORT_TEXT_CHARS + 2,
        _ => SHORT_OBJECT_CHARS,
    };
    json.0.chars().nth(limit).is_some()
}
