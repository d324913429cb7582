//! The sorted map behind version vectors and high-water marks.
//!
//! A province's have tens of thousands of entries, and are copied far more often than they change. So the entries are in
//! pages that copies share until one of them changes a page.

use std::fmt;
use std::sync::Arc;

use serde::de::{MapAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A new key copies its page, which at this size costs about as much as finding the page.
const PAGE_ENTRIES: usize = 64;

type Page<K> = Arc<[(K, u32)]>;

/// For each key, everything up to a number. It is encoded as a map.
#[derive(Clone)]
pub struct Prefixes<K> {
    /// In order, each with its last key. None is empty.
    pages: Vec<(K, Page<K>)>,
}

impl<K> Default for Prefixes<K> {
    fn default() -> Self {
        Self { pages: Vec::new() }
    }
}

fn page_of<K: Copy>(entries: &[(K, u32)]) -> (K, Page<K>) {
    (entries[entries.len() - 1].0, entries.into())
}

impl<K: Ord + Copy> Prefixes<K> {
    /// The page where the key is or belongs, and its index there. Nothing if there are no pages.
    fn find(&self, key: K) -> Option<(usize, Result<usize, usize>)> {
        let page = self.pages.split_last()?.1.partition_point(|(last, _)| *last < key);
        Some((page, self.pages[page].1.binary_search_by_key(&key, |entry| entry.0)))
    }

    pub fn get(&self, key: K) -> u32 {
        match self.find(key) {
            Some((page, Ok(index))) => self.pages[page].1[index].1,
            _ => 0,
        }
    }

    pub fn raise(&mut self, key: K, to: u32) {
        match self.find(key) {
            Some((page, Ok(index))) if self.pages[page].1[index].1 >= to => {}
            Some((page, Ok(index))) => Arc::make_mut(&mut self.pages[page].1)[index].1 = to,
            Some((page, Err(index))) => self.insert(page, index, (key, to)),
            None => *self = Self { pages: vec![page_of(&[(key, to)])] },
        }
    }

    fn insert(&mut self, page: usize, index: usize, entry: (K, u32)) {
        let (old, mut entries) = (&self.pages[page].1, [entry; PAGE_ENTRIES + 1]);
        let entries = &mut entries[..=old.len()];
        entries[..index].copy_from_slice(&old[..index]);
        entries[index + 1..].copy_from_slice(&old[index..]);
        if entries.len() > PAGE_ENTRIES {
            let (lower, upper) = entries.split_at(PAGE_ENTRIES / 2);
            self.pages.splice(page..=page, [page_of(lower), page_of(upper)]);
        } else {
            self.pages[page] = page_of(entries);
        }
    }

    pub fn lower(&mut self, key: K, to: u32) {
        if let Some((page, Ok(index))) = self.find(key)
            && self.pages[page].1[index].1 > to
        {
            Arc::make_mut(&mut self.pages[page].1)[index].1 = to;
        }
    }

    /// Its entries, apart from pages that `other` is known to have too.
    fn differing_from<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (K, u32)> + 'a {
        let is_common = |(last, page): &(K, Page<K>)| {
            let theirs = other.pages.binary_search_by_key(last, |(last, _)| *last).map(|index| &other.pages[index].1);
            theirs.is_ok_and(|theirs| Arc::ptr_eq(page, theirs) || page == theirs)
        };
        self.pages.iter().filter(move |page| !is_common(page)).flat_map(|(_, page)| page.iter().copied())
    }

    pub fn merge(&mut self, other: &Self) {
        if self.is_empty() {
            self.clone_from(other);
        } else if other.pages.len() == 1 {
            other.iter().for_each(|(key, n)| self.raise(key, n));
        } else {
            Vec::from_iter(other.differing_from(self)).into_iter().for_each(|(key, n)| self.raise(key, n));
        }
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.differing_from(self).all(|(key, n)| self.get(key) >= n)
    }

    /// The entries that are ahead of `other`'s.
    pub fn beyond(&self, other: &Self) -> Self {
        self.differing_from(other).filter(|&(key, n)| n > other.get(key)).collect()
    }

    pub fn retain(&mut self, mut keep: impl FnMut(K, u32) -> bool) {
        self.pages.retain_mut(|page| {
            let Some(dropped) = page.1.iter().position(|&(key, n)| !keep(key, n)) else { return true };
            let rest = page.1[dropped + 1..].iter().filter(|&&(key, n)| keep(key, n));
            let kept: Vec<_> = page.1[..dropped].iter().chain(rest).copied().collect();
            if !kept.is_empty() {
                *page = page_of(&kept);
            }
            !kept.is_empty()
        });
    }

    pub fn iter(&self) -> impl Iterator<Item = (K, u32)> + '_ {
        self.pages.iter().flat_map(|(_, page)| page.iter().copied())
    }

    pub(super) fn iter_from(&self, first: K) -> impl Iterator<Item = (K, u32)> + '_ {
        let pages = &self.pages[self.pages.partition_point(|(last, _)| *last < first)..];
        pages.iter().flat_map(|(_, page)| page.iter().copied()).skip_while(move |(key, _)| *key < first)
    }

    /// Grows whenever any entry does.
    pub fn total(&self) -> u64 {
        self.iter().map(|(_, n)| u64::from(n)).sum()
    }

    pub fn len(&self) -> usize {
        self.pages.iter().map(|(_, page)| page.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// Adds entries, which is quickest if they are in order and follow all the others.
    fn append(&mut self, entries: &[(K, u32)]) {
        let keys = self.pages.last().map(|(last, _)| *last).into_iter().chain(entries.iter().map(|entry| entry.0));
        if keys.is_sorted_by(|one, next| one < next) {
            if self.pages.is_empty() {
                // Most have one page, and a log keeps one for each of its items.
                self.pages.reserve_exact(entries.len().div_ceil(PAGE_ENTRIES));
            }
            self.pages.extend(entries.chunks(PAGE_ENTRIES).map(page_of));
        } else {
            entries.iter().for_each(|&(key, n)| self.raise(key, n));
        }
    }
}

/// Of two entries with one key, the later counts.
impl<K: Ord + Copy> FromIterator<(K, u32)> for Prefixes<K> {
    fn from_iter<I: IntoIterator<Item = (K, u32)>>(entries: I) -> Self {
        let (mut entries, mut prefixes) = (Vec::from_iter(entries), Self::default());
        entries.sort_by_key(|entry| entry.0);
        entries.reverse();
        entries.dedup_by_key(|entry| entry.0);
        entries.reverse();
        prefixes.append(&entries);
        prefixes
    }
}

impl<K: Ord + Copy> PartialEq for Prefixes<K> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<K: Ord + Copy> Eq for Prefixes<K> {}

impl<K: fmt::Debug> fmt::Debug for Prefixes<K> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_map().entries(self.pages.iter().flat_map(|(_, page)| &**page).map(|(key, n)| (key, n))).finish()
    }
}

impl<K: Ord + Copy + Serialize> Serialize for Prefixes<K> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len()))?;
        self.iter().try_for_each(|(key, n)| map.serialize_entry(&key, &n))?;
        map.end()
    }
}

impl<'de, K: Ord + Copy + Deserialize<'de>> Deserialize<'de> for Prefixes<K> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de, K: Ord + Copy + Deserialize<'de>> Visitor<'de> for Prefixes<K> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a map of numbers")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<Self, A::Error> {
        let mut page = Vec::with_capacity(entries.size_hint().unwrap_or(0).min(PAGE_ENTRIES));
        while let Some(entry) = entries.next_entry()? {
            page.push(entry);
            if page.len() == PAGE_ENTRIES {
                self.append(&page);
                page.clear();
            }
        }
        self.append(&page);
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand_chacha::ChaCha8Rng;
    use rand_chacha::rand_core::{RngCore, SeedableRng};

    use super::*;
    use crate::rows::{decode, encode};

    #[test]
    fn it_behaves_and_is_encoded_as_a_map_and_its_copies_do_not_change() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let (mut prefixes, mut map) = (Prefixes::<u32>::default(), BTreeMap::<u32, u32>::new());
        let (mut earlier, mut earlier_map) = (prefixes.clone(), map.clone());
        for _ in 0..3000 {
            let (key, n) = (rng.next_u32() % 600, rng.next_u32() % 50);
            match rng.next_u32() % 100 {
                0 => {
                    prefixes.retain(|other, _| other.abs_diff(key) > n);
                    map.retain(|other, _| other.abs_diff(key) > n);
                }
                1..4 => (earlier, earlier_map) = (prefixes.clone(), map.clone()),
                4..7 => {
                    prefixes.merge(&earlier);
                    for (&key, &n) in &earlier_map {
                        map.entry(key).and_modify(|had| *had = n.max(*had)).or_insert(n);
                    }
                }
                7 => prefixes = decode(&encode(&Vec::from_iter(map.iter().rev()))).unwrap(),
                8..25 => {
                    prefixes.lower(key, n);
                    map.entry(key).and_modify(|had| *had = n.min(*had));
                }
                _ => {
                    prefixes.raise(key, n);
                    map.entry(key).and_modify(|had| *had = n.max(*had)).or_insert(n);
                }
            }
            assert_eq!((encode(&prefixes), encode(&earlier)), (encode(&map), encode(&earlier_map)));
            assert_eq!(decode(&encode(&map)), Some(prefixes.clone()));
            assert!(prefixes.iter_from(key).eq(map.range(key..).map(|(&key, &n)| (key, n))));
            let ahead = map.iter().filter(|&(key, n)| n > earlier_map.get(key).unwrap_or(&0));
            assert_eq!(earlier.covers(&prefixes), ahead.clone().count() == 0);
            assert!(prefixes.beyond(&earlier).iter().eq(ahead.map(|(&key, &n)| (key, n))));
        }
    }
}
