//! A record's fields, which its clones share until one of them is changed.
//!
//! One request passes a record through several hands, and a busy roster has thousands of fields.

use std::collections::{BTreeMap, btree_map};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use crate::Field;

type Map = BTreeMap<Box<str>, Field>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fields(Arc<Map>);

impl Deref for Fields {
    type Target = Map;

    #[inline]
    fn deref(&self) -> &Map {
        &self.0
    }
}

impl DerefMut for Fields {
    #[inline]
    fn deref_mut(&mut self) -> &mut Map {
        Arc::make_mut(&mut self.0)
    }
}

impl From<Map> for Fields {
    fn from(map: Map) -> Self {
        Self(Arc::new(map))
    }
}

impl FromIterator<(Box<str>, Field)> for Fields {
    fn from_iter<I: IntoIterator<Item = (Box<str>, Field)>>(fields: I) -> Self {
        Map::from_iter(fields).into()
    }
}

impl IntoIterator for Fields {
    type Item = (Box<str>, Field);
    type IntoIter = btree_map::IntoIter<Box<str>, Field>;

    fn into_iter(self) -> Self::IntoIter {
        Arc::unwrap_or_clone(self.0).into_iter()
    }
}

impl<'a> IntoIterator for &'a Fields {
    type Item = (&'a Box<str>, &'a Field);
    type IntoIter = btree_map::Iter<'a, Box<str>, Field>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter()
    }
}
