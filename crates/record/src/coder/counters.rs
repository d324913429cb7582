//! Adaptive probabilities of bits, in a hash table of fixed size.

use super::logistic::error;

/// The learning rate after so many half observations, in units of 2^-14. A table is faster than dividing.
static RATES: [i32; 768] = {
    let (mut table, mut at) = ([0; 768], 0);
    while at < table.len() {
        table[at] = (2 << 14) / (at as i32 + 2);
        at += 1;
    }
    table
};

/// A hash of what is being coded and of the facts that predict it.
#[derive(Clone, Copy)]
pub(super) struct Context(u64);

impl Context {
    /// The name is hashed, and so is part of the format.
    pub const fn named(name: &str) -> Self {
        let (mut context, mut at) = (Self(0), 0);
        while at < name.len() {
            context = context.with(name.as_bytes()[at] as u32);
            at += 1;
        }
        context
    }

    #[inline]
    pub const fn with(self, fact: u32) -> Self {
        Self((self.0.rotate_left(29) ^ (fact as u64 + 1)).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }
}

#[derive(Clone, Copy)]
pub(super) struct Counter {
    pub chance: u16,
    /// How many bits it has seen. It stops at 255, after which old bits fade.
    pub seen: u8,
    /// More bits of its context's hash, to detect collisions.
    check: u8,
}

impl Counter {
    const UNUSED: Self = Self { chance: 1 << 15, seen: 0, check: 0 };

    /// `inertia` is the weight of the first guess of one half, in half observations.
    #[inline]
    pub fn learn(&mut self, bit: bool, inertia: u8) {
        let step = error(self.chance, bit) * RATES[2 * usize::from(self.seen) + usize::from(inertia)] / (1 << 14);
        self.shift(step + 2 * i32::from(bit) - 1);
    }

    #[inline]
    pub fn shift(&mut self, step: i32) {
        self.chance = (i32::from(self.chance) + step).clamp(8, 65528) as u16;
        self.seen = self.seen.saturating_add(1);
    }
}

/// Each context may be in either counter of one pair. A new context takes over the less used of the two.
#[derive(Clone)]
pub(super) struct Counters(Vec<Counter>);

impl Counters {
    pub fn new(count: usize) -> Self {
        assert!(count.is_power_of_two() && (2..=1 << 24).contains(&count));
        Self(vec![Counter::UNUSED; count])
    }

    /// The index of the context's counter.
    #[inline]
    pub fn find(&mut self, context: Context) -> usize {
        let (first, check) = ((context.0 >> 32) as usize & (self.0.len() - 1), (context.0 >> 56) as u8);
        let second = first ^ 1;
        let found = first ^ usize::from(self.0[first].check != check);
        if self.0[found].check == check {
            return found;
        }
        let index = if self.0[first].seen <= self.0[second].seen { first } else { second };
        self.0[index] = Counter { check, ..Counter::UNUSED };
        index
    }

    #[inline]
    pub fn at(&mut self, index: usize) -> &mut Counter {
        &mut self.0[index]
    }

    #[inline]
    pub fn of(&mut self, context: Context) -> &mut Counter {
        let index = self.find(context);
        self.at(index)
    }
}
