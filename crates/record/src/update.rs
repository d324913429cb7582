//! An update: a change to some fields of one record, split into a summary and a body.

use serde::{Deserialize, Serialize};

use crate::json::{has_reserved_key, is_storable};
use crate::{BadWrite, RecordId, Timestamp, UpdateId};

/// The most that one write may hold, names and values together.
pub const MAX_WRITE_BYTES: usize = 64 * 1024;
/// The most fields that one write may touch.
pub const MAX_FIELDS: usize = 512;
/// Those limits leave out a stand-in's markers, or a write near them could not be written again. These two include the
/// markers: one for each count, and a few that name the original.
pub(crate) const MAX_CHANGES: usize = 2 * MAX_FIELDS + 16;
pub(crate) const MAX_SUMMARY_BYTES: usize = 2 * MAX_WRITE_BYTES;
/// Begins each field that holds a further name of a record's person. A search finds them by any of their names.
pub const ALIAS: &str = "name/";
pub const MAX_FIELD_NAME_BYTES: usize = 96;
/// An edit resolves at most this many concurrent updates. Any beyond it stay for the next edit.
pub(crate) const MAX_REPLACED: usize = 4096;
/// A roster has a field for each guest, whose name starts with this.
pub const GUEST: &str = "guest/";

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

    /// A value that a write would now be refused for can only come from a faulty or older writer. It reads everywhere
    /// as a string of its JSON text, so that it loses nothing and every client can still decode the reply.
    pub fn parse(&self) -> serde_json::Value {
        let is_plain = !self.0.starts_with(['{', '[']) || !has_reserved_key(&self.0);
        let value = serde_json::from_str(&self.0).ok().filter(|value| is_plain && is_storable(value));
        value.unwrap_or_else(|| self.0.to_string().into())
    }

    pub fn as_integer(&self) -> Option<i64> {
        self.0.parse().ok()
    }
}

/// Binds a body to its summary. It is salted with the update's id, so a forger faces 96 bits for each body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub [u8; 12]);

impl Digest {
    /// Stands for a digest that was left out of a batch. No body has it.
    pub const OMITTED: Self = Self([0; 12]);

    /// Whether `body` may be that of the update `id`. An omitted digest allows any, so the body must then come from a
    /// source that has checked it, such as the hub that supplied the record.
    pub fn allows(self, id: UpdateId, body: &Body) -> bool {
        self == Self::OMITTED || self == body.digest(id)
    }
}

/// An update's long values, in the order of its changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Body(pub Vec<Json>);

impl Body {
    /// Stands for a text that an erasure has destroyed. It matches no digest, so it is taken only on an erasure's word.
    pub const TOMBSTONE: Self = Self(Vec::new());

    pub fn is_tombstone(&self) -> bool {
        self.0.is_empty()
    }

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
    /// The value is in the body. If it has a `name`, that stays here to be found, with a guest's age and sex.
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
    /// An amount absorbs nothing, and here names the removal that it follows, if any.
    pub absorbed: i64,
}

impl Change {
    pub fn is_amount(&self) -> bool {
        matches!(self.action, Action::Add(_))
    }

    pub(crate) fn text(&self) -> &str {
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
    /// A few edits make exceptions: see [`Update::replaces_in`].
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

    /// Whether it sets or unsets that field, and so replaces values there.
    pub fn rewrites(&self, field: &str) -> bool {
        self.changes.iter().any(|change| *change.field == *field && !matches!(change.action, Action::Add(_)))
    }

    /// The record that a create, or a stand-in for one, is about, if its writer had been shown that.
    pub fn subject(&self) -> Option<RecordId> {
        self.origin()?.about.filter(|about| about.seen).map(|about| about.record)
    }

    /// Whether `body` is the one that this summary announces.
    pub fn matches(&self, body: Option<&Body>) -> bool {
        self.body == body.map(|body| body.digest(self.id))
    }

    /// Whether it is `original`, perhaps with its digest omitted.
    pub fn is_copy_of(&self, original: &Self) -> bool {
        let Self { id, at, target, changes, replaces, body } = original;
        (&self.id, &self.at, &self.target, &self.changes, &self.replaces) == (id, at, target, changes, replaces)
            && (self.body == *body || self.body == body.and(Some(Digest::OMITTED)))
    }

    /// Whether a receiver takes it, and a writer may sign it. Only such updates can be packed.
    pub fn is_well_formed(&self) -> bool {
        let sound = self
            .changes
            .iter()
            .all(|change| is_field_name(&change.field) && !change.text().bytes().any(|byte| byte < b' '));
        let has_long = self.changes.iter().any(|change| matches!(change.action, Action::SetLong(_)));
        sound
            && self.id.seq > 0
            && check_size(self.changes.iter().map(|change| (&*change.field, change.text().len()))).is_ok()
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

/// Applies the limits of one write to its fields, each given with the length of its value.
pub(crate) fn check_size<'a>(fields: impl Iterator<Item = (&'a str, usize)> + Clone) -> Result<(), BadWrite> {
    for (with_markers, most_fields, most_bytes) in
        [(false, MAX_FIELDS, MAX_WRITE_BYTES), (true, MAX_CHANGES, MAX_SUMMARY_BYTES)]
    {
        let counted = fields.clone().filter(|(name, _)| with_markers || !crate::again::is_marker(name));
        let (count, bytes) =
            counted.fold((0, 0), |(count, bytes), (name, value)| (count + 1, bytes + name.len() + value));
        if count > most_fields {
            return Err(BadWrite::TooManyFields(count));
        }
        if bytes > most_bytes {
            return Err(BadWrite::TooLarge(bytes));
        }
    }
    Ok(())
}

/// The name of the person that this value of this field stands for, if it does.
pub(crate) fn name_in(field: &str, json: &Json) -> Option<String> {
    if field != "name" && !field.starts_with(ALIAS) && !field.starts_with(GUEST) {
        return None;
    }
    if let Some(name) = plain_name(&json.0) {
        return Some(name.into());
    }
    match json.parse() {
        serde_json::Value::String(name) => Some(name),
        other => other.get("name")?.as_str().map(String::from),
    }
}

/// The name in a string or in a flat object, if there are no escapes. Every log finds each name several times, so these
/// usual forms are read without building the whole value.
fn plain_name(json: &str) -> Option<&str> {
    if json.bytes().skip(1).fold(false, |found, byte| found | matches!(byte, b'{' | b'[' | b'$' | b'\\')) {
        return None;
    }
    let mut pieces = json.split('"');
    if json.starts_with('{') {
        // With no escapes, the pieces are outside and inside strings in turn.
        while !(pieces.next()?.ends_with(['{', ',']) & (pieces.next()? == "name")) {}
    }
    let (before, name, _) = (pieces.next()?, pieces.next()?, pieces.next()?);
    matches!(before, "" | ":").then_some(name)
}

pub(crate) fn is_field_name(name: &str) -> bool {
    (1..=MAX_FIELD_NAME_BYTES).contains(&name.len()) && !name.chars().any(char::is_control)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_name_is_found_only_under_its_own_key() {
        for (value, name) in [
            (json!("Ana, {the elder}"), Some("Ana, {the elder}")),
            (json!("name"), Some("name")),
            (json!({"age": 3, "alias": "name", "bed": "1,", "name": "Ana", "note": ":"}), Some("Ana")),
            (json!({"kin": {"name": "Bo"}, "name": "Ana \"Nita\""}), Some("Ana \"Nita\"")),
            (json!({"name": 7, "note": "Ana"}), None),
            (json!({"alias": "name", "note": "Ana"}), None),
            (json!(["Ana"]), None),
            (json!(7), None),
        ] {
            assert_eq!(name_in("guest/1", &Json::new(&value)).as_deref(), name, "{value}");
        }
    }
}
