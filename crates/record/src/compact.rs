//! A record's fields as they are stored. Most values were written by the same update as the one
//! before, and leaving that unsaid makes a typical record a quarter smaller.

use std::fmt::{self, Formatter};

use serde::de::{DeserializeSeed, Error, SeqAccess, Visitor};
use serde::{Deserializer, Serializer};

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

/// Nothing if it is the record's first value, and has no author.
fn attribute((author, slot, absorbed): (Author, Slot, i64), last: &mut Author) -> Option<Value> {
    *last = author.or(*last);
    last.map(|(by, at)| Value { by, at, slot, absorbed })
}

pub(crate) fn load((name, added, stored): Stored<Box<str>, Slot>, last: &mut Author) -> Option<(Box<str>, Field)> {
    let values = stored.into_iter().map(|value| attribute(value, last)).collect::<Option<_>>()?;
    Some((name, Field { values, added }))
}

pub(crate) fn serialize<S: Serializer>(fields: &Fields, serializer: S) -> Result<S::Ok, S::Error> {
    let mut last = None;
    serializer.collect_seq(fields.iter().map(|(name, field)| store(name, field, &mut last)))
}

/// Reads [`Stored`] fields straight into their places. Every read of a roster decodes hundreds.
pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Fields, D::Error> {
    deserializer.deserialize_seq(AllFields)
}

/// A false length must not take memory.
const MOST_RESERVED: usize = 4096;

struct AllFields;
/// Each has the author of the value before.
struct OneField<'a>(&'a mut Author);
struct Values<'a>(&'a mut Author);

impl<'de> Visitor<'de> for AllFields {
    type Value = Fields;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("a record's fields")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut stored: A) -> Result<Fields, A::Error> {
        let (mut fields, mut last) = (Vec::with_capacity(stored.size_hint().unwrap_or(0).min(MOST_RESERVED)), None);
        while let Some(field) = stored.next_element_seed(OneField(&mut last))? {
            fields.push(field);
        }
        Ok(Fields::from_iter(fields))
    }
}

impl<'de> DeserializeSeed<'de> for OneField<'_> {
    type Value = (Box<str>, Field);

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_tuple(3, self)
    }
}

impl<'de> Visitor<'de> for OneField<'_> {
    type Value = (Box<str>, Field);

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("a field's name, sum and values")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Self::Value, A::Error> {
        let (name, added) = (parts.next_element()?, parts.next_element()?);
        match (name, added, parts.next_element_seed(Values(self.0))?) {
            (Some(name), Some(added), Some(values)) => Ok((name, Field { values, added })),
            _ => Err(A::Error::custom("a field is cut short")),
        }
    }
}

impl<'de> DeserializeSeed<'de> for Values<'_> {
    type Value = Vec<Value>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Vec<Value>, D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for Values<'_> {
    type Value = Vec<Value>;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("a field's values")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut stored: A) -> Result<Vec<Value>, A::Error> {
        let mut values = Vec::with_capacity(stored.size_hint().unwrap_or(0).min(MOST_RESERVED));
        while let Some(value) = stored.next_element()? {
            values.push(attribute(value, self.0).ok_or_else(|| A::Error::custom("the first value has no author"))?);
        }
        Ok(values)
    }
}
