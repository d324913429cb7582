//! Turning what a person wants changed into an update: what is refused, what is long, and what it replaces.

use std::collections::{BTreeMap, BTreeSet};

use crate::again::is_marker;
use crate::json::{MAX_DEPTH, is_storable};
use crate::update::{MAX_FIELD_NAME_BYTES, MAX_REPLACED, check_size, is_field_name, name_in};
use crate::{
    Action, Body, Change, Field, GUEST, Json, Kind, MAX_FIELDS, MAX_WRITE_BYTES, Record, Target, Timestamp, Update,
    UpdateId, Version,
};

/// Text up to this many characters is a short value. More is prose, and travels in the body.
const SHORT_TEXT_CHARS: usize = 40;
/// The same for objects and lists, such as a roster's guest, as JSON.
pub const SHORT_OBJECT_CHARS: usize = 160;
/// What a search result shows must be in the summary, so these fields may be longer.
pub const HEADLINE_FIELDS: [&str; 4] = ["name", "status", "place", "camp"];
const HEADLINE_CHARS: usize = 256;
/// The largest amount. Nine million of these would have to be added together to overflow a count.
pub const MAX_AMOUNT: i64 = 1_000_000_000_000;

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
    /// Those of `seen` whose values the writer's copy may lack, though the updates are certainly in the writer's past.
    pub seen_elsewhere: Vec<UpdateId>,
    /// These values are not replaced, whatever else it says.
    pub spared: crate::Spared,
    /// The version that the writer read, if it says. Nothing that was written since then is replaced.
    pub version: Option<Version>,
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
    #[error("field {0:?} has an ending that is reserved for the device's own notes: give it another name")]
    Reserved(String),
    #[error("field {0:?} is changed twice: set it, unset it or add to it, but only one of those")]
    Twice(String),
    #[error("field {0:?} has no such count to keep: read the record again")]
    NothingToKeep(String),
    #[error("field {0:?} does not hold a whole number, so nothing can be added to it: set it instead")]
    NotACount(String),
    #[error("the amount for field {0:?} is out of range: the most is {MAX_AMOUNT}, and the count must fit in 64 bits")]
    Amount(String),
    #[error("field {0:?} is nested more than {MAX_DEPTH} deep, or has a key that starts with `$serde_json::`")]
    Unstorable(String),
    #[error(
        "field {0:?} was counted after other amounts than this device has, so the count could be wrong: count again"
    )]
    OtherAmounts(String),
    #[error("the record has had too many editors to tell if the amount for field {0:?} counts already: count again")]
    MayCountTwice(String),
    #[error("the record has changed since that version, and field {0:?} may have had new amounts: read it again")]
    MayHaveNewAmounts(String),
    #[error(
        "this device has forgotten which amounts it showed for field {0:?}, and would take them off the new count again: \
         read the record again, in range of a camp"
    )]
    ForgottenAmounts(String),
}

impl Draft {
    /// The fields that it sets or unsets and that may be counts.
    pub fn recounted(&self) -> impl Iterator<Item = &str> {
        let set = self.set.iter().filter(|(_, value)| value.is_i64()).map(|(field, _)| field);
        set.chain(self.unset.iter().filter(|field| !field.starts_with(GUEST))).map(String::as_str)
    }

    /// Whether it sets or unsets a field that may have had amounts which `copy` lacks. Nothing can be added to text.
    pub fn may_recount(&self, copy: &Record) -> bool {
        let holds_no_number = |name| copy.fields.get(name).is_some_and(|it| !it.is_gone() && it.total().is_none());
        self.recounted().any(|name| {
            let is_no_count = !self.set.contains_key(name) && holds_no_number(name);
            !is_no_count || copy.has_amounts_in(name)
        })
    }

    /// Makes the update, given the record as its writer sees it.
    pub fn into_update(
        self,
        id: UpdateId,
        at: Timestamp,
        target: Target,
        current: &Record,
    ) -> Result<(Update, Option<Body>), BadWrite> {
        if let Some((field, _)) = self.set.iter().find(|(_, value)| !is_storable(value)) {
            return Err(BadWrite::Unstorable(field.clone()));
        }
        // The writer may have seen amounts that this copy lacks, and those would be taken off the new count again.
        let is_ahead = |read: Version| read.updates >= current.version.updates && read != current.version;
        let is_supply = current.origin.is_some_and(|origin| origin.kind == Kind::Supply);
        let mut counts =
            self.set.iter().filter(|(name, value)| value.is_i64() && (is_supply || current.has_amounts_in(name)));
        if let Some((field, _)) = counts.next().filter(|_| current.has_create() && self.version.is_some_and(is_ahead)) {
            return Err(BadWrite::OtherAmounts(field.clone()));
        }
        let sets = self.set.into_iter().map(|(field, value)| (field, Action::Set(Json::new(&value))));
        let unsets = self.unset.into_iter().map(|field| (field, Action::Unset));
        let adds = self.add.into_iter().map(|(field, amount)| (field, Action::Add(amount)));
        let mut actions: Vec<_> = sets.chain(unsets).chain(adds).collect();
        // An amount leaves a count's writer as it was, so only a version can tell that one may have been added since.
        let is_stale = self.version.is_some_and(|it| it != current.version);
        let seen = self.seen.or_else(|| self.version.filter(|_| is_stale).map(|it| current.writers_within(it)));
        let recounted: Vec<_> = match is_stale {
            true => actions.iter().filter(|it| !matches!(it.1, Action::Add(_))).map(|it| it.0.clone()).collect(),
            false => Vec::new(),
        };
        for (name, by) in self.keep {
            let count = current.fields.get(&*name).and_then(|old| old.count(old.values.iter().find(|it| it.by == by)?));
            let count = count.ok_or_else(|| BadWrite::NothingToKeep(name.clone()))?;
            actions.push((name, Action::Set(Json::new(&count.into()))));
        }
        actions.sort_by(|a, b| a.0.cmp(&b.0));
        check(&actions, current)?;

        let rewritten: Vec<_> = actions.iter().filter(|(_, action)| !matches!(action, Action::Add(_))).collect();
        let old_fields: Vec<_> =
            rewritten.iter().filter_map(|(field, _)| Some((&**field, current.fields.get(&**field)?))).collect();
        let mut replaces = replaced(&old_fields, seen.as_deref(), self.version, current);
        let unspared = old_fields.iter().flat_map(|(name, field)| {
            let spared = self.spared.get(*name);
            field.values.iter().map(|value| value.by).filter(move |by| spared.is_none_or(|it| !it.contains(by)))
        });
        let is_replaced_somewhere = |by: &UpdateId| {
            rewritten.iter().any(|(name, _)| self.spared.get(name).is_none_or(|spared| !spared.contains(by)))
        };
        let elsewhere = self.seen_elsewhere.iter().copied().filter(is_replaced_somewhere);
        let unspared = BTreeSet::from_iter(unspared.chain(elsewhere));
        // A stand-in is old news, so a removal that its original had not seen may well have come after it.
        if let Some(seen) = seen.as_ref().filter(|_| actions.iter().any(|(field, _)| is_marker(field))) {
            replaces.retain(|by| seen.contains(by));
        }
        if !rewritten.is_empty() {
            replaces.extend(self.seen_elsewhere);
        }
        for count in recounted.into_iter().filter(|name| current.has_amounts_in(name)) {
            let kept = counts_to_keep(&count, &old_fields).ok_or(BadWrite::MayHaveNewAmounts(count))?;
            replaces.retain(|by| !kept.contains(by));
        }

        let (mut changes, mut long) = (Vec::new(), Vec::new());
        for (field, mut action) in actions {
            let absorbed = match current.fields.get(&*field) {
                Some(old) if matches!(action, Action::Add(_)) => old.removal_tag(),
                old => old.map_or(0, |old| old.added),
            };
            if let Action::Set(json) = &action
                && is_long(&field, json)
            {
                long.push(json.clone());
                action = Action::SetLong(headline(&field, json));
            }
            changes.push(Change { field: field.into(), action, absorbed });
        }
        let body = (!long.is_empty()).then_some(Body(long));
        let digest = body.as_ref().map(|body| body.digest(id));
        let replaces = replaces.into_iter().take(MAX_REPLACED).collect();
        let mut update = Update { id, at, target, changes, replaces, body: digest };
        update.spare(self.spared, body.as_ref(), |by| unspared.contains(&by));
        crate::again::restate(&mut update, current)?;
        Ok((update, body))
    }
}

/// The updates whose values an edit takes the place of, given the fields that it sets or unsets.
///
/// An update that is named loses its value in every one of those fields. So one may be named only if the writer saw it,
/// or if all that it would lose are removals that the writer knew of. A removal that stands alone is not among a
/// record's values, so a writer does not list it in `seen`.
fn replaced(
    fields: &[(&str, &Field)],
    seen: Option<&[UpdateId]>,
    version: Option<Version>,
    current: &Record,
) -> BTreeSet<UpdateId> {
    fn writers<'a>(fields: impl Iterator<Item = &'a Field>) -> BTreeSet<UpdateId> {
        fields.flat_map(|field| &field.values).map(|value| value.by).collect()
    }
    let mut replaced = writers(fields.iter().map(|&(_, field)| field));
    let Some(seen) = seen else { return replaced };
    let seen: BTreeSet<_> = seen.iter().copied().collect();
    // An edit from before a removal looks just like one from after it, so only a version can tell them apart. A writer
    // that saw no value at all cannot be bringing one back.
    let knew_of_removals = version.map_or(seen.is_empty(), |version| version == current.version);
    let must_be_named = fields.iter().filter(|(_, field)| !(field.is_gone() && knew_of_removals));
    let must_be_named = writers(must_be_named.map(|&(_, field)| field));
    replaced.retain(|by| seen.contains(by) || !must_be_named.contains(by));
    replaced
}

/// The writers of the values of the field `count`, which has had amounts. Those values show the amounts, so an edit that may
/// not have seen them all leaves the values beside its own. Nothing if an edit of `fields` cannot do that: no value
/// shows the amounts, or leaving its update would leave another field's value too.
fn counts_to_keep(count: &str, fields: &[(&str, &Field)]) -> Option<BTreeSet<UpdateId>> {
    let (_, old) = fields.iter().find(|(name, _)| *name == count)?;
    let kept: BTreeSet<_> = old.values.iter().map(|value| value.by).collect();
    let mut others = fields.iter().filter(|(name, _)| *name != count).flat_map(|(_, field)| &field.values);
    let shows_amounts = !kept.is_empty() && old.uncounted().is_empty();
    (shows_amounts && others.all(|value| !kept.contains(&value.by))).then_some(kept)
}

fn check(actions: &[(String, Action)], current: &Record) -> Result<(), BadWrite> {
    for (field, action) in actions {
        if !is_field_name(field) {
            return Err(BadWrite::FieldName);
        }
        if crate::is_device_note(field) {
            return Err(BadWrite::Reserved(field.clone()));
        }
        if let Action::Add(amount) = action {
            let total = current.fields.get(&**field).map_or(Some(0), Field::total);
            let total = total.ok_or_else(|| BadWrite::NotACount(field.clone()))?;
            if !(-MAX_AMOUNT..=MAX_AMOUNT).contains(amount) || total.checked_add(*amount).is_none() {
                return Err(BadWrite::Amount(field.clone()));
            }
        }
    }
    if let Some(pair) = actions.windows(2).find(|pair| pair[0].0 == pair[1].0) {
        return Err(BadWrite::Twice(pair[0].0.clone()));
    }
    if actions.is_empty() {
        return Err(BadWrite::Empty);
    }
    check_size(
        actions.iter().map(|(field, action)| (&**field, if let Action::Set(json) = action { json.0.len() } else { 0 })),
    )
}

/// What a summary has of a long value: the name in it. For a guest, that is an object with their age and sex too, since
/// the rest is let go when they are checked out.
fn headline(field: &str, json: &Json) -> Option<Json> {
    let name: String = name_in(field, json)?.chars().take(HEADLINE_CHARS).collect();
    let guest = json.parse();
    // A headline is never longer than its value, so a write that is within `MAX_WRITE_BYTES` stays so.
    if !field.starts_with(GUEST) || !guest.is_object() {
        return Some(Json::new(&name.into()));
    }
    let mut headline = serde_json::json!({ "name": name });
    for part in ["age", "sex"] {
        if let Some(value) = guest.get(part) {
            let is_short = value.to_string().chars().count() <= SHORT_TEXT_CHARS;
            headline[part] = if is_short { value.clone() } else { "?".into() };
        }
    }
    Some(Json::new(&headline))
}

/// Whether a value would travel in its update's body, and not in the summary.
pub fn is_long_value(field: &str, value: &serde_json::Value) -> bool {
    is_long(field, &Json::new(value))
}

fn is_long(field: &str, json: &Json) -> bool {
    let limit = match json.0.as_bytes().first() {
        _ if HEADLINE_FIELDS.contains(&field) || field.starts_with(crate::AGAIN) => HEADLINE_CHARS,
        Some(b'"') => SHORT_TEXT_CHARS + 2,
        _ => SHORT_OBJECT_CHARS,
    };
    json.0.chars().nth(limit).is_some()
}
