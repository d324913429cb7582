//! A record's fields as they are stored. Most values were written by the same update as the one
//! before, and leaving that unsaid makes a typical record a quarter smaller.

use std::collections::BTreeMap;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};

use crate::{Field, Slot, Timestamp, UpdateId, Value};

type Fields = BTreeMap<Box<str>, Field>;
type Author = Option<(UpdateId, Timestamp)>;

pub(crate) fn serialize<S: Serializer>(fields: &Fields, serializer: S) -> Result<S::Ok, S::Error> {
    let mut last: Author = None;
    serializer.collect_seq(fields.iter().map(|(name, field)| {
        let values = field.values.iter().map(|value| {
            let author = Some((value.by, value.at));
            (author.filter(|_| std::mem::replace(&mut last, author) != author), &value.slot, value.absorbed)
        });
        (name, field.added, values.collect::<Vec<_>>())
    }))
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Fields, D::Error> {
    let mut last: Author = None;
    let mut value = |(author, slot, absorbed): (Author, Slot, i64)| {
        last = author.or(last);
        last.map(|(by, at)| Value { by, at, slot, absorbed })
    };
    let stored = Vec::<(Box<str>, i64, Vec<_>)>::deserialize(deserializer)?;
    let fields = stored.into_iter().map(|(name, added, values)| {
        Some((name, Field { values: values.into_iter().map(&mut value).collect::<Option<_>>()?, added }))
    });
    fields.collect::<Option<_>>().ok_or_else(|| D::Error::custom("the first value has no author"))
}
