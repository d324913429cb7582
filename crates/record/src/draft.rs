//! Turning what a person wants changed into an update: what is refused, what is long, and what it replaces.

use std::collections::{BTreeMap, BTreeSet};

use crate::update::{MAX_FIELD_NAME_BYTES, MAX_REPLACED, is_field_name, name_in};
use crate::{Action, Body, Change, Json, MAX_FIELDS, MAX_WRITE_BYTES, Record, Target, Timestamp, Update, UpdateId};

/// Text up to this many characters is a short value. More is prose, and travels in the body.
const SHORT_TEXT_CHARS: usize = 40;
/// The same for objects and lists, such as a roster's guest, as JSON.
const SHORT_OBJECT_CHARS: usize = 160;
/// What a search result shows must be in the summary, so these fields may be longer.
const HEADLINE_FIELDS: [&str; 3] = ["name", "status", "place"];
const HEADLINE_CHARS: usize = 256;

/// What a person wants changed.
#[derive(Clone, Debug, Default)]
pub struct Draft {
    pub set: BTreeMap<String, serde_json::Value>,
    pub unset: Vec<String>,
    pub add: BTreeMap<String, i64>,
    /// Each of these fields is set to the count that this update's value now stands for.
    pub keep: BTreeMap<String, UpdateId>,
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
    #[error("field {0:?} has no such count to keep: read the record again")]
    NothingToKeep(String),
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
        for (name, by) in self.keep {
            let count = current.fields.get(&*name).and_then(|old| old.count(old.values.iter().find(|it| it.by == by)?));
            let count = count.ok_or_else(|| BadWrite::NothingToKeep(name.clone()))?;
            actions.push((name, Action::Set(Json::new(&count.into()))));
        }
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
