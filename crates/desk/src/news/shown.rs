//! Which accounts each account's writer had been shown, directly or through others.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use super::components::Components;

pub struct Shown {
    /// For each account, those that it names.
    listed: Vec<BTreeSet<usize>>,
    /// For each account, those that name it.
    listers: Vec<Vec<usize>>,
    /// A dated account may be older than what its writer saw, so an answer to it is no answer to those.
    is_dated: Vec<bool>,
    components: Components,
    /// For each account, one bit for every account. A long chain of answers would need a row for each, so a row is
    /// worked out only when `components` cannot tell.
    reached: Vec<OnceCell<Vec<u64>>>,
}

impl Shown {
    /// `oldest_first` has every account. Any order gives the same answers, and that one gives them soonest.
    pub fn new(listed: Vec<BTreeSet<usize>>, is_dated: Vec<bool>, oldest_first: impl Iterator<Item = usize>) -> Self {
        let (mut listers, mut components) = (vec![Vec::new(); listed.len()], Components::new(listed.len()));
        for account in oldest_first {
            listed[account].iter().for_each(|&named| listers[named].push(account));
            components.explore(account, |at| listed[at].iter().copied(), |_, _| true);
        }
        Self { reached: vec![OnceCell::new(); listed.len()], listed, listers, is_dated, components }
    }

    pub fn lists(&self, one: usize, other: usize) -> bool {
        self.listed[one].contains(&other)
    }

    pub fn listers(&self, account: usize) -> impl Iterator<Item = usize> {
        self.listers[account].iter().copied()
    }

    /// Whether `one` names `other`, or names an account that answers it in turn.
    pub fn reaches(&self, one: usize, other: usize) -> bool {
        if self.listers[other].is_empty() || self.components.of(other) > self.components.of(one) {
            return false;
        }
        self.lists(one, other) || self.reached[one].get_or_init(|| self.walk(one))[other / 64] >> (other % 64) & 1 == 1
    }

    fn walk(&self, start: usize) -> Vec<u64> {
        let (mut reached, mut next) = (vec![0; self.listed.len().div_ceil(64)], vec![start]);
        while let Some(at) = next.pop() {
            for &earlier in &self.listed[at] {
                let (word, bit) = (&mut reached[earlier / 64], 1 << (earlier % 64));
                next.extend((*word & bit == 0 && !self.is_dated[earlier]).then_some(earlier));
                *word |= bit;
            }
        }
        reached
    }

    #[cfg(test)]
    pub fn rows_worked_out(&self) -> usize {
        self.reached.iter().filter(|row| row.get().is_some()).count()
    }
}
