//! Codes an item by how often it has occurred, with an escape for one that has not.

use std::collections::BTreeMap;
use std::ops::Range;

use super::counters::Context;
use super::symbols::{Symbols, bit_length};
use crate::Malformed;

/// Counting stops here, which keeps the sum of the weights within the range coder's precision.
const MAX_OCCURRENCES: u32 = 1 << 20;

/// How unequal the items' frequencies are expected to be.
#[derive(Clone, Copy)]
pub(super) enum Skew {
    /// A few items that are all common, such as a camp's devices.
    Flat,
    /// A few common items and many rare ones, such as surnames.
    LongTail,
}

impl Skew {
    /// The total weight of so many items with so many occurrences among them.
    fn weight(self, items: u32, occurrences: u32) -> u32 {
        match self {
            Self::Flat => occurrences + 2 * items,
            Self::LongTail => 2 * occurrences - items,
        }
    }
}

/// The counts of items that are numbered in order of first occurrence, as a Fenwick tree.
#[derive(Clone, Default)]
struct Counts {
    tree: Vec<u32>,
    total: u32,
    /// How many items have occurred once. By the Good-Turing estimate, it gives the chance of a new item.
    singles: u32,
}

impl Counts {
    fn before(&self, mut index: usize) -> u32 {
        let mut sum = 0;
        while index > 0 {
            sum += self.tree[index - 1];
            index &= index - 1;
        }
        sum
    }

    fn share(&self, skew: Skew, index: usize) -> Range<u32> {
        let edge = |index| skew.weight(index as u32, self.before(index));
        edge(index)..edge(index + 1)
    }

    /// The item whose share holds `point`.
    fn find(&self, skew: Skew, mut point: u32) -> usize {
        let (mut index, mut step) = (0, self.tree.len().next_power_of_two());
        while step > 0 {
            if let Some(&count) = self.tree.get(index + step - 1)
                && let Some(rest) = point.checked_sub(skew.weight(step as u32, count))
            {
                (index, point) = (index + step, rest);
            }
            step /= 2;
        }
        index
    }

    fn push(&mut self) {
        let index = self.tree.len();
        self.tree.push(1 + self.total - self.before(index & (index + 1)));
        self.total += 1;
        self.singles += 1;
    }

    fn raise(&mut self, mut index: usize) {
        if self.total >= MAX_OCCURRENCES {
            return;
        }
        self.singles -= u32::from(self.before(index + 1) - self.before(index) == 1);
        self.total += 1;
        while let Some(count) = self.tree.get_mut(index) {
            *count += 1;
            index |= index + 1;
        }
    }

    /// Codes an item's number, or that it is new. `habit` is an item that may be likelier than its count says.
    fn code(
        &mut self,
        out: &mut Symbols,
        context: Context,
        skew: Skew,
        habit: Option<usize>,
        given: Option<Option<usize>>,
    ) -> Result<Option<usize>, Malformed> {
        let escape = context.with(bit_length(self.total.into()).min(10) / 2).with(self.singles.min(1));
        if self.tree.is_empty()
            || out.estimated(escape, 4 * self.singles + 1, 4 * self.total + 4, given.map(|it| it.is_none()))?
        {
            return Ok(None);
        }
        let index = self.choose(out, context, skew, habit, given.flatten())?;
        self.raise(index);
        Ok(Some(index))
    }

    fn choose(
        &self,
        out: &mut Symbols,
        context: Context,
        skew: Skew,
        habit: Option<usize>,
        given: Option<usize>,
    ) -> Result<usize, Malformed> {
        if self.tree.len() == 1 {
            return Ok(0);
        }
        let (total, mut excluded) = (skew.weight(self.tree.len() as u32, self.total), 0..0);
        if let Some(habit) = habit {
            excluded = self.share(skew, habit);
            if out.estimated(context, excluded.len() as u32, total, given.map(|index| index == habit))? {
                return Ok(habit);
            }
        }
        let gap = |point| if point >= excluded.start { excluded.len() as u32 } else { 0 };
        let share = |index| {
            let Range { start, end } = self.share(skew, index);
            (index as u32, start - gap(start)..end - gap(start))
        };
        let find = |point| share(self.find(skew, point + gap(point)));
        Ok(out.channel.weighted(total - gap(total), given.map(share), find)? as usize)
    }
}

/// The numbers that have occurred in one context.
#[derive(Clone, Default)]
pub(super) struct Tally {
    items: Vec<u32>,
    counts: Counts,
}

impl Tally {
    /// It is searched linearly, so it takes no more items than this.
    const MAX_ITEMS: usize = 2048;

    /// Returns nothing for a new item, which the caller must code in some other way, and may then [`Self::add`].
    pub fn code(
        &mut self,
        out: &mut Symbols,
        context: Context,
        skew: Skew,
        habit: Option<u32>,
        given: Option<Option<u32>>,
    ) -> Result<Option<u32>, Malformed> {
        let index = |item: Option<u32>| item.and_then(|item| self.items.iter().position(|&it| it == item));
        Ok(self.counts.code(out, context, skew, index(habit), given.map(index))?.map(|index| self.items[index]))
    }

    pub fn add(&mut self, out: &mut Symbols, item: u32) -> Result<(), Malformed> {
        if self.items.len() < Self::MAX_ITEMS {
            out.allocate(if self.items.is_empty() { 160 } else { 12 })?;
            self.items.push(item);
            self.counts.push();
        }
        Ok(())
    }
}

/// The texts that have occurred in one context, numbered from zero.
#[derive(Clone, Default)]
pub(super) struct Dictionary {
    texts: String,
    ends: Vec<u32>,
    counts: Counts,
    /// Built by [`Self::find`], so a decoder never pays for it. It covers the first `indexed` texts.
    numbers: BTreeMap<Box<str>, u32>,
    indexed: u32,
}

impl Dictionary {
    pub fn len(&self) -> u32 {
        self.ends.len() as u32
    }

    pub fn text(&self, number: u32) -> &str {
        let start = number.checked_sub(1).map_or(0, |before| self.ends[before as usize]);
        &self.texts[start as usize..self.ends[number as usize] as usize]
    }

    pub fn find(&mut self, text: &str) -> Option<u32> {
        for number in self.indexed..self.len() {
            self.numbers.insert(self.text(number).into(), number);
        }
        self.indexed = self.len();
        self.numbers.get(text).copied()
    }

    /// Codes a text's number, or that it has none.
    pub fn code(
        &mut self,
        out: &mut Symbols,
        context: Context,
        given: Option<Option<u32>>,
    ) -> Result<Option<u32>, Malformed> {
        let given = given.map(|number| number.map(|number| number as usize));
        Ok(self.counts.code(out, context, Skew::LongTail, None, given)?.map(|index| index as u32))
    }

    pub fn add(&mut self, out: &mut Symbols, text: &str) -> Result<u32, Malformed> {
        out.allocate(12 + text.len() * 3 / 2)?;
        self.texts.push_str(text);
        self.ends.push(self.texts.len() as u32);
        self.counts.push();
        Ok(self.len() - 1)
    }

    /// Codes a text by its number if it has one, and otherwise spells it and adds it.
    pub fn code_or_spell(&mut self, out: &mut Symbols, context: Context, text: Option<&str>) -> Result<u32, Malformed> {
        let given = text.map(|text| self.find(text));
        if let Some(number) = self.code(out, context, given)? {
            return Ok(number);
        }
        let text = out.spell(context, self.len().checked_sub(1).map_or("", |last| self.text(last)), text)?;
        self.add(out, &text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_tile_the_total_and_each_point_finds_its_item() {
        let (mut counts, mut plain) = (Counts::default(), Vec::new());
        for step in 0..37 {
            counts.push();
            plain.push(1);
            counts.raise(step / 3);
            plain[step / 3] += 1;
            assert_eq!(counts.singles as usize, plain.iter().filter(|&&count| count == 1).count());
            for skew in [Skew::Flat, Skew::LongTail] {
                let mut start = 0;
                for (index, &count) in plain.iter().enumerate() {
                    let end = start + skew.weight(1, count);
                    assert_eq!(counts.share(skew, index), start..end);
                    assert!((start..end).all(|point| counts.find(skew, point) == index));
                    start = end;
                }
            }
        }
    }
}
