//! Short names for the streams or the writers that a link has mentioned.

use std::collections::BTreeMap;

use floodline_context::rows::encode;
use floodline_context::version::Prefixes;
use serde::{Deserialize, Serialize};

/// Each key that has been mentioned, numbered from zero, with the count that it was last mentioned at.
#[derive(Default)]
pub(super) struct Names<K> {
    numbers: BTreeMap<K, u32>,
    latest: Vec<(K, u32)>,
}

/// Entries of a vector, each as its key's number and the distance from its latest count. That takes 2 or 3 bytes, against 9.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Shortened(Vec<(u32, i32)>);

impl<K: Ord + Copy + Serialize> Names<K> {
    pub fn len(&self) -> usize {
        self.latest.len()
    }

    pub fn note(&mut self, key: K, n: u32) {
        let number = *self.numbers.entry(key).or_insert(self.latest.len() as u32) as usize;
        match self.latest.get_mut(number) {
            Some(latest) => latest.1 = n,
            None => self.latest.push((key, n)),
        }
    }

    /// Takes the known keys out of `vector`. Nothing if it would not come back the same: the receiver would blame this
    /// device for an odd vector that another has signed.
    pub fn shorten(&self, vector: &mut Prefixes<K>) -> Option<Shortened> {
        let (before, mut known) = (encode(vector), Shortened::default());
        vector.retain(|key, n| {
            let number = self.numbers.get(&key).filter(|_| n > 0);
            known.0.extend(number.map(|&number| (number, n.wrapping_sub(self.latest[number as usize].1) as i32)));
            number.is_none()
        });
        let mut restored = vector.clone();
        self.restore(&known, &mut restored)?;
        (encode(&restored) == before).then_some(known)
    }

    /// Undoes [`Self::shorten`]. It is safe on any input.
    pub fn restore(&self, known: &Shortened, vector: &mut Prefixes<K>) -> Option<()> {
        let entry = |&(number, distance): &(u32, i32)| {
            let (key, n) = *self.latest.get(number as usize)?;
            Some((key, n.wrapping_add_signed(distance)))
        };
        vector.merge(&known.0.iter().map(entry).collect::<Option<_>>()?);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn known(keys: u32) -> Names<u64> {
        let mut names = Names::default();
        (0..keys).for_each(|key| names.note(u64::MAX - u64::from(key), 70_000));
        names
    }

    #[test]
    fn known_keys_take_two_bytes_each_and_the_others_stay() {
        let names = known(20);
        let whole = Prefixes::from_iter((0..21).map(|key| (u64::MAX - key, 70_000 + key as u32)));
        let mut rest = whole.clone();
        let shortened = names.shorten(&mut rest).unwrap();
        assert_eq!((encode(&shortened).len(), rest.len()), (1 + 2 * 20, 1));
        names.restore(&shortened, &mut rest).unwrap();
        assert_eq!(rest, whole);
    }

    #[test]
    fn a_number_that_names_no_key_is_refused() {
        assert_eq!(known(3).restore(&Shortened(vec![(3, 0)]), &mut Prefixes::default()), None);
    }
}
