//! A postcard decoder that notes the names of what it reads. In place of reading bytes, it can draw values at random.

use std::collections::BTreeSet;
use std::fmt::{Debug, Write};

use floodline_context::rows::{decode, encode};
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use serde::de::value::Error;
use serde::de::{
    self, DeserializeOwned, DeserializeSeed, EnumAccess, Error as _, MapAccess, SeqAccess, VariantAccess, Visitor,
};
use serde::{Deserializer, Serialize};

/// It is also a valid id of a record, which some strings must be.
const TEXT: &str = "1-0000000a-2";
/// Most are 1, the tag of a trailing field. The rest are the tags of a segment's forms, and a signature's flag.
const BYTES: [u8; 8] = [1, 1, 1, 1, 2, 3, 4, 0x81];

/// An enum's name with one of its variants, or a struct's name alone.
pub type Shape = (&'static str, &'static str);

#[derive(Default)]
pub struct Reader {
    unread: Vec<u8>,
    /// Every option and collection that it draws has something in it.
    rng: Option<ChaCha8Rng>,
    /// The variants that it draws whenever it meets their enums.
    chosen: Vec<Shape>,
    pub text: String,
    pub shapes: BTreeSet<Shape>,
    /// Every variant of every enum that it has met.
    pub variants: BTreeSet<Shape>,
}

impl Reader {
    pub fn drawing(seed: u64, chosen: &[Shape]) -> Self {
        Self { rng: Some(ChaCha8Rng::seed_from_u64(seed)), chosen: chosen.to_vec(), ..Self::default() }
    }

    /// Nothing unless the bytes are exactly the encoding of a `T`.
    pub fn read<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<Self> {
        decode(bytes).filter(|value: &T| encode(value) == bytes)?;
        let mut reader = Self { unread: bytes.to_vec(), ..Self::default() };
        T::deserialize(&mut reader).ok().map(|_| reader)
    }

    fn next<T: DeserializeOwned>(&mut self, draw: impl FnOnce(u32) -> T) -> Result<T, Error> {
        if let Some(rng) = &mut self.rng {
            return Ok(draw(rng.next_u32()));
        }
        let (value, rest) = postcard::take_from_bytes(&self.unread).map_err(Error::custom)?;
        self.unread = rest.to_vec();
        Ok(value)
    }

    fn leaf<T: DeserializeOwned + Debug>(&mut self, draw: impl FnOnce(u32) -> T) -> Result<T, Error> {
        let value = self.next(draw)?;
        if self.rng.is_none() {
            let _ = write!(self.text, "{value:?}");
        }
        Ok(value)
    }

    fn length(&mut self) -> Result<usize, Error> {
        self.next(|random| if random % 8 == 0 { 2 } else { 1 })
    }

    /// Reads so many parts between brackets.
    fn group<T>(
        &mut self,
        [open, close]: [char; 2],
        count: usize,
        names: &'static [&'static str],
        visit: impl FnOnce(Parts) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.text.push(open);
        let value = visit(Parts { reader: self, done: 0, count, names });
        self.text.push(close);
        value
    }
}

macro_rules! leaves {
    ($($method:ident $visit:ident $draw:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.leaf($draw)?)
        }
    )*};
}

/// It takes two bytes, so that a change to or from a single byte shows.
fn wide(random: u32) -> u16 {
    128 + (random % 800) as u16
}

impl<'de> Deserializer<'de> for &mut Reader {
    type Error = Error;

    leaves! {
        deserialize_bool visit_bool |_| true;
        deserialize_u8 visit_u8 |random| BYTES[random as usize % BYTES.len()];
        deserialize_u16 visit_u16 wide;
        deserialize_u32 visit_u32 |random| wide(random).into();
        deserialize_u64 visit_u64 |random| wide(random).into();
        deserialize_i8 visit_i8 |_| -3;
        deserialize_i16 visit_i16 |random| -(wide(random) as i16);
        deserialize_i32 visit_i32 |random| -i32::from(wide(random));
        deserialize_i64 visit_i64 |random| -i64::from(wide(random));
        deserialize_f32 visit_f32 |_| 0.5;
        deserialize_f64 visit_f64 |_| 0.25;
        deserialize_char visit_char |_| 'é';
        deserialize_str visit_string |_| TEXT.into();
        deserialize_string visit_string |_| TEXT.into();
        deserialize_bytes visit_byte_buf |_| vec![7, 8];
        deserialize_byte_buf visit_byte_buf |_| vec![7, 8];
    }

    serde::forward_to_deserialize_any! { identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("postcard does not describe itself"))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let is_some = self.next(|_| true)?;
        self.text += if is_some { "Some " } else { "None" };
        if is_some { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = self.length()?;
        self.group(['[', ']'], count, &[], |parts| visitor.visit_seq(parts))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = self.length()?;
        self.group(['[', ']'], count, &[], |parts| visitor.visit_map(parts))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        let start = self.text.len();
        let value = self.group(['(', ')'], count, &[], |parts| visitor.visit_seq(parts));
        // Keys, hashes and signatures would fill the lines.
        if count >= 8 {
            self.text.truncate(start);
            let _ = write!(self.text, "<{count}>");
        }
        value
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.shapes.insert((name, ""));
        self.group(['{', '}'], fields.len(), fields, |parts| visitor.visit_seq(parts))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if self.variants.insert((name, variants[0])) {
            self.variants.extend(variants.iter().map(|&variant| (name, variant)));
        }
        let chosen = variants.iter().position(|&variant| self.chosen.contains(&(name, variant)));
        let index = self.next(|random| chosen.unwrap_or(random as usize % variants.len()) as u32)?;
        let variant = variants.get(index as usize).ok_or(Error::custom("no such variant"))?;
        self.shapes.insert((name, variant));
        self.text += variant;
        visitor.visit_enum(Variant(self, index))
    }
}

struct Parts<'a> {
    reader: &'a mut Reader,
    done: usize,
    count: usize,
    /// Of a struct's fields.
    names: &'static [&'static str],
}

impl<'de> SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        if self.done == self.count {
            return Ok(None);
        }
        self.reader.text += if self.done > 0 { " " } else { "" };
        self.reader.text.extend(self.names.get(self.done).into_iter().flat_map(|&name| [name, ":"]));
        self.done += 1;
        seed.deserialize(&mut *self.reader).map(Some)
    }
}

impl<'de> MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        self.reader.text.push('=');
        seed.deserialize(&mut *self.reader)
    }
}

struct Variant<'a>(&'a mut Reader, u32);

impl<'de> EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize(de::value::U32Deserializer::<Error>::new(self.1))?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        self.0.group(['(', ')'], 1, &[], |parts| seed.deserialize(parts.reader))
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.0.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [&'static str], visitor: V) -> Result<V::Value, Error> {
        self.0.group(['{', '}'], fields.len(), fields, |parts| visitor.visit_seq(parts))
    }
}
