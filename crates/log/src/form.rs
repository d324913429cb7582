//! Whose signatures a sealed segment rests on.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::cores::{Voucher, Vouchers};
use super::edition::Imprint;

/// A whole segment's form takes no bytes, so nothing may follow this field in a row or a message.
#[derive(Clone, Debug, Default)]
pub enum Form {
    /// It has its hub's signature and its writers'.
    #[default]
    Whole,
    /// The same, with a first voucher's word. Whoever holds it can then make its core, if it is of another camp.
    Endorsed(Voucher),
    /// The same, while it crosses the link at whose end it becomes a core.
    Vouched(Voucher),
    Core(Vouchers),
    /// Only earlier releases made these.
    Edition(Imprint),
}

const EDITION: u8 = 1;
const CORE: u8 = 2;
const VOUCHED: u8 = 3;
const ENDORSED: u8 = 4;

impl Form {
    /// Whether it has its writers' signatures and its bodies' digests.
    pub fn is_whole(&self) -> bool {
        matches!(self, Self::Whole | Self::Endorsed(_) | Self::Vouched(_))
    }
}

impl Serialize for Form {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Whole => serializer.serialize_unit(),
            Self::Endorsed(voucher) => (ENDORSED, voucher).serialize(serializer),
            Self::Vouched(voucher) => (VOUCHED, voucher).serialize(serializer),
            Self::Core(vouchers) => (CORE, vouchers).serialize(serializer),
            Self::Edition(imprint) => (EDITION, imprint).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Form {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, Tagged)
    }
}

struct Tagged;

impl<'de> Visitor<'de> for Tagged {
    type Value = Form;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("the end of the input, or a tagged form")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Form, A::Error> {
        // Reading one byte can fail only at the end of the input.
        let form = match parts.next_element::<u8>() {
            Err(_) | Ok(None) => Some(Form::Whole),
            Ok(Some(ENDORSED)) => parts.next_element()?.map(Form::Endorsed),
            Ok(Some(VOUCHED)) => parts.next_element()?.map(Form::Vouched),
            Ok(Some(CORE)) => parts.next_element()?.map(Form::Core),
            Ok(Some(EDITION)) => parts.next_element()?.map(Form::Edition),
            Ok(Some(_)) => None,
        };
        form.ok_or_else(|| A::Error::custom("unknown form"))
    }
}
