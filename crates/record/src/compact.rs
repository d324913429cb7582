//! A record's fields as they are stored. Most values were written by the same update as the one
//! before, and leaving that unsaid makes a typical record a quarter smaller.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};

use crate::{Field, Fields, Slot, Timestamp, UpdateId, Value};

pub(crate) type Author = Option<(UpdateId, Timestamp)>;

/// A field as it is stored, with its name and its slots in whichever types the reader needs.
pub(crate) type Stored<Name, Slots> = (Name, i64, Vec<(Author, Slots, i64)>);

/// `last` is the author of the value before.
pub(crate) fn store<'a>(name: &'a str, field: &'a Field, last: &mut Author) -> Stored<&'a str, &'a Slot> {
    let values = field.values.iter().map(|value| {
        let author = Some((value.by, value.at));
        (author.filter(|_| std::mem::replace(last, author) != author), &value.slot, value.absorbed)
    });
    (name, field.added, values.collect())
}

/// Nothing if the record's first value has no author.
pub(crate) fn load((name, added, stored): Stored<Box<str>, Slot>, last: &mut Author) -> Option<(Box<str>, Field)> {
    let mut values = Vec::with_capacity(stored.len());
    for (author, slot, absorbed) in stored {
        *last = author.or(*last);
        values.push(last.map(|(by, at)| Value { by, at, slot, absorbed })?);
    }
    Some((name, Field { values, added }))
}

pub(crate) fn serialize<S: Serializer>(fields: &Fields, serializer: S) -> Result<S::Ok, S::Error> {
    let mut last = None;
    serializer.collect_seq(fields.iter().map(|(name, field)| store(name, field, &mut last)))
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Fields, D::Error> {
    let (stored, mut last) = (Vec::deserialize(deserializer)?, None);
    let mut fields = Vec::with_capacity(stored.len());
    for field in stored {
        fields.push(load(field, &mut last).ok_or_else(|| D::Error::custom("the first value has no author"))?);
    }
    Ok(Fields::from_iter(fields))
}
