//! One table of a simulated disk: a sorted map whose pages take only the memory that they use.
//!
//! A province's disks have a billion rows between them, and the nodes of a `BTreeMap` are nearly half empty.

use std::collections::BTreeMap;

use super::key::Key;

/// An insertion moves half a page on average, which at this size costs less than finding the page.
const PAGE_ROWS: usize = 32;
/// A page grows by this many rows at a time.
const SPARE_ROWS: usize = 3;

/// Each page is under a key that none of its rows is below, and none of the previous page's reaches.
#[derive(Clone)]
pub struct Rows<T>(BTreeMap<Key, Vec<(Key, T)>>);

impl<T> Default for Rows<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

/// A page is rarely in the processor's cache, and reading it in order lets the misses overlap.
fn position<T>(page: &[(Key, T)], key: &Key) -> Result<usize, usize> {
    let index = page.iter().position(|(other, _)| other >= key).ok_or(page.len())?;
    if page[index].0 == *key { Ok(index) } else { Err(index) }
}

impl<T> Rows<T> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, key: &Key) -> Option<&T> {
        let (_, page) = self.0.range(..=key).next_back()?;
        Some(&page[position(page, key).ok()?].1)
    }

    pub fn insert(&mut self, key: Key, value: T) -> Option<T> {
        let Some((_, page)) = self.0.range_mut(..=&key).next_back() else {
            self.0.insert(Key::new(&[]), vec![(key, value)]);
            return None;
        };
        let index = match position(page, &key) {
            Ok(index) => return Some(std::mem::replace(&mut page[index].1, value)),
            Err(index) => index,
        };
        if page.len() == page.capacity() {
            page.reserve_exact(SPARE_ROWS);
        }
        page.insert(index, (key, value));
        if page.len() > PAGE_ROWS {
            let mut rows = std::mem::take(page).into_iter();
            *page = rows.by_ref().take(PAGE_ROWS / 2).collect();
            let upper: Vec<_> = rows.by_ref().collect();
            self.0.insert(upper[0].0.clone(), upper);
        }
        None
    }

    pub fn remove(&mut self, key: &Key) -> Option<T> {
        let (bound, page) = self.0.range_mut(..=key).next_back()?;
        let (_, value) = page.remove(position(page, key).ok()?);
        if page.is_empty() {
            let bound = bound.clone();
            self.0.remove(&bound);
        } else if page.capacity() > 2 * page.len() + SPARE_ROWS {
            page.shrink_to_fit();
        }
        Some(value)
    }

    pub fn iter_from(&self, from: Key) -> impl Iterator<Item = (&Key, &T)> {
        let first = self.0.range(..=&from).next_back().map_or(&from, |(bound, _)| bound);
        let rows = self.0.range(first..).flat_map(|(_, page)| page);
        rows.skip_while(move |(key, _)| *key < from).map(|(key, value)| (key, value))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_behaves_as_a_map_while_it_fills_and_empties() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut rows, mut map) = (Rows::default(), BTreeMap::new());
        for step in 0..12_000 {
            let key = Key::new(&rng.gen_range(0..300_u16).to_be_bytes());
            match step / 2000 % 2 {
                0 => assert_eq!(rows.insert(key.clone(), step), map.insert(key, step)),
                _ => assert_eq!(rows.remove(&key), map.remove(&key)),
            }
            let asked = Key::new(&rng.gen_range(0..300_u16).to_be_bytes());
            assert_eq!(rows.get(&asked), map.get(&asked));
            assert!(rows.iter_from(asked.clone()).eq(map.range(asked..)));
        }
    }
}
