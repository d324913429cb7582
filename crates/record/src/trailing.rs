//! An optional last field that can be added to a stored or signed layout without changing the bytes of older values.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Precedes the value. A later layout of the value can use another tag.
const TAG: u8 = 1;

/// `None` takes no bytes, so nothing may follow this field in a row or a message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trailing<T>(pub Option<T>);

impl<T> Default for Trailing<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: Serialize> Serialize for Trailing<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Some(value) => (TAG, value).serialize(serializer),
            None => serializer.serialize_unit(),
        }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Trailing<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, Tagged(PhantomData))
    }
}

struct Tagged<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Tagged<T> {
    type Value = Trailing<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("the end of the input, or a tagged value")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Self::Value, A::Error> {
        // Reading one byte can fail only at the end of the input.
        match parts.next_element::<u8>() {
            Err(_) | Ok(None) => Ok(Trailing(None)),
            Ok(Some(TAG)) => parts.next_element().map(Trailing),
            Ok(Some(_)) => Err(A::Error::custom("unknown tag")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode(value: &impl Serialize) -> Vec<u8> {
        postcard::to_stdvec(value).unwrap()
    }

    fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
        postcard::from_bytes(bytes).ok()
    }

    type Row = (u32, Trailing<String>);

    #[test]
    fn older_rows_keep_their_bytes_and_a_damaged_field_is_not_taken_for_an_absent_one() {
        let (old, new): (Row, Row) = ((300, Trailing(None)), (300, Trailing(Some("cut".into()))));
        assert_eq!(encode(&old), encode(&300_u32));
        assert_eq!(decode(&encode(&300_u32)), Some(old));
        let bytes = encode(&new);
        assert_eq!(decode(&bytes), Some(new));
        assert_eq!(decode::<Row>(&bytes[..bytes.len() - 1]), None);
    }
}
