//! An ordered map for what a device remembers about each of a great many things, such as its own unsettled writes.
//!
//! Entries are kept in short runs. The runs that have changed lately are plain, so a small map costs about what a
//! `BTreeMap` does. The others are encoded as rows are, which takes about a tenth of the memory.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::storage::rows::encode;

/// Looking a key up in a packed run decodes the whole run.
const RUN_ENTRIES: usize = 32;
const MAX_PLAIN_RUNS: usize = 64;

pub(crate) trait Packable: Clone + Serialize + DeserializeOwned {}
impl<T: Clone + Serialize + DeserializeOwned> Packable for T {}

type Entries<K, V> = Vec<(K, V)>;

/// Never empty, and sorted by key.
enum Run<K, V> {
    Plain(Entries<K, V>),
    Packed(Box<[u8]>),
}

impl<K: Packable, V: Packable> Run<K, V> {
    fn entries(&self) -> impl Iterator<Item = (K, Cow<'_, V>)> {
        let (plain, mut packed): (&[(K, V)], &[u8]) = match self {
            Self::Plain(entries) => (entries, &[]),
            Self::Packed(bytes) => (&[], bytes),
        };
        let unpacked = std::iter::from_fn(move || {
            (!packed.is_empty()).then(|| {
                let ((key, value), rest) = postcard::take_from_bytes(packed).expect("it was encoded in this run");
                packed = rest;
                (key, Cow::Owned(value))
            })
        });
        plain.iter().map(|(key, value)| (key.clone(), Cow::Borrowed(value))).chain(unpacked)
    }

    fn pack(&mut self) {
        if let Self::Plain(entries) = self {
            *self = Self::Packed(entries.iter().flat_map(encode).collect());
        }
    }
}

pub(crate) struct PackedMap<K, V> {
    /// Each under a key that is at most its first, and above those of the run before.
    runs: BTreeMap<K, Run<K, V>>,
    /// The runs that were made plain last. Some may have gone since.
    plain: VecDeque<K>,
    /// The packed run that was read last, with its key, since look-ups mostly come in order.
    last_read: RefCell<(Option<K>, Entries<K, V>)>,
}

impl<K, V> Default for PackedMap<K, V> {
    fn default() -> Self {
        Self { runs: BTreeMap::new(), plain: VecDeque::new(), last_read: RefCell::new((None, Vec::new())) }
    }
}

impl<K: Packable + Ord + Copy, V: Packable> PackedMap<K, V> {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    fn run_for(&self, key: K) -> Option<K> {
        self.runs.range(..=key).next_back().map(|(&start, _)| start)
    }

    pub fn get(&self, key: K) -> Option<Cow<'_, V>> {
        let (&start, run) = self.runs.range(..=key).next_back()?;
        let find = |entries: &[(K, V)]| entries.binary_search_by_key(&key, |it| it.0).ok();
        if let Run::Plain(entries) = run {
            return Some(Cow::Borrowed(&entries[find(entries)?].1));
        }
        let (read, entries) = &mut *self.last_read.borrow_mut();
        if read.replace(start) != Some(start) {
            *entries = run.entries().map(|(key, value)| (key, value.into_owned())).collect();
        }
        Some(Cow::Owned(entries[find(entries)?].1.clone()))
    }

    pub fn contains_key(&self, key: K) -> bool {
        self.get(key).is_some()
    }

    pub fn iter(&self) -> impl Iterator<Item = (K, Cow<'_, V>)> {
        self.runs.values().flat_map(Run::entries)
    }

    /// The entries from that key on.
    pub fn iter_from(&self, key: K) -> impl Iterator<Item = (K, Cow<'_, V>)> {
        let runs = self.runs.range(self.run_for(key).unwrap_or(key)..);
        runs.flat_map(|(_, run)| run.entries()).skip_while(move |(found, _)| *found < key)
    }

    pub fn keys(&self) -> impl Iterator<Item = K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = Cow<'_, V>> {
        self.iter().map(|(_, value)| value)
    }

    pub fn last(&self) -> Option<(K, Cow<'_, V>)> {
        self.runs.values().next_back()?.entries().last()
    }

    /// Makes a run plain, or starts one.
    fn open(&mut self, start: K) -> &mut Entries<K, V> {
        if !matches!(self.runs.get(&start), Some(Run::Plain(_))) {
            if self.plain.len() == MAX_PLAIN_RUNS
                && let Some(oldest) = self.plain.pop_front().and_then(|oldest| self.runs.get_mut(&oldest))
            {
                oldest.pack();
            }
            self.plain.push_back(start);
            self.last_read.get_mut().0.take_if(|read| *read == start);
            let entries = self.runs.get(&start).into_iter().flat_map(Run::entries);
            let entries = entries.map(|(key, value)| (key, value.into_owned())).collect();
            self.runs.insert(start, Run::Plain(entries));
        }
        match self.runs.get_mut(&start) {
            Some(Run::Plain(entries)) => entries,
            _ => unreachable!("it has just been made plain"),
        }
    }

    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        let entries = self.open(self.run_for(key)?);
        let at = entries.binary_search_by_key(&key, |it| it.0).ok()?;
        Some(&mut entries[at].1)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let start = self.run_for(key).unwrap_or(key);
        let entries = self.open(start);
        match entries.binary_search_by_key(&key, |it| it.0) {
            Ok(at) => return Some(std::mem::replace(&mut entries[at].1, value)),
            // Keys mostly come in order, and then every run is full.
            Err(RUN_ENTRIES) => self.open(key).push((key, value)),
            Err(at) => {
                entries.insert(at, (key, value));
                if entries.len() > RUN_ENTRIES {
                    let later = entries.split_off(RUN_ENTRIES / 2);
                    let start = later[0].0;
                    *self.open(start) = later;
                }
            }
        }
        None
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        let start = self.run_for(key)?;
        let entries = self.open(start);
        let (_, value) = entries.remove(entries.binary_search_by_key(&key, |it| it.0).ok()?);
        if entries.is_empty() {
            self.runs.remove(&start);
        }
        Some(value)
    }

    pub fn pop_first(&mut self) -> Option<(K, V)> {
        let first = self.keys().next()?;
        Some((first, self.remove(first)?))
    }
}

impl<K: Packable + Ord + Copy, V: Packable> Extend<(K, V)> for PackedMap<K, V> {
    fn extend<I: IntoIterator<Item = (K, V)>>(&mut self, entries: I) {
        entries.into_iter().for_each(|(key, value)| _ = self.insert(key, value));
    }
}

impl<K: Packable + Ord + Copy, V: Packable> FromIterator<(K, V)> for PackedMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut map = Self::default();
        map.extend(entries);
        map
    }
}

#[cfg(test)]
mod tests {
    use rand_chacha::ChaCha8Rng;
    use rand_chacha::rand_core::{RngCore, SeedableRng};

    use super::*;

    #[test]
    fn it_behaves_as_a_btree_map_does() {
        let (mut random, mut packed, mut plain) = (ChaCha8Rng::seed_from_u64(1), PackedMap::default(), BTreeMap::new());
        for step in 0..60_000_u32 {
            let key = random.next_u32() % 8000;
            match random.next_u32() % if step < 30_000 { 8 } else { 24 } {
                0..4 => assert_eq!(packed.insert(key, step), plain.insert(key, step)),
                4 => assert_eq!(packed.get(key).as_deref(), plain.get(&key)),
                5 => {
                    let replace = |value: &mut u32| std::mem::replace(value, step);
                    assert_eq!(packed.get_mut(key).map(replace), plain.get_mut(&key).map(replace));
                }
                6 => assert!(
                    packed.iter_from(key).map(|it| it.0).take(40).eq(plain.range(key..).map(|it| *it.0).take(40))
                ),
                7 if step % 8 == 0 => assert_eq!(packed.pop_first(), plain.pop_first()),
                _ => assert_eq!(packed.remove(key), plain.remove(&key)),
            }
            assert_eq!(packed.last().map(|it| it.0), plain.keys().next_back().copied());
        }
        assert!(packed.iter().map(|(key, value)| (key, *value)).eq(plain));
    }

    #[test]
    fn a_large_map_has_few_plain_runs_and_full_packed_ones() {
        let mut map = PackedMap::from_iter((0..100_000_u64).map(|key| (key, 0_u64)));
        (0..100_000).step_by(7).for_each(|key| *map.get_mut(key).unwrap() = 1);
        assert_eq!(map.runs.len(), 100_000 / RUN_ENTRIES);
        assert!(map.runs.values().filter(|run| matches!(run, Run::Plain(_))).count() <= MAX_PLAIN_RUNS);
    }
}
