//! Adaptive codes for flags and numbers, and the account of the model's memory.

use super::channel::Channel;
use super::counters::{Context, Counters};
use super::logistic::{chance, error, log_odds};
use super::spelling::Speller;
use crate::Malformed;

/// Most flags are nearly always the same, so their counters learn fast.
const FLAG_INERTIA: u8 = 1;
const LENGTH_INERTIA: u8 = 3;
/// For each digit of a number after its leading one. Later digits are mostly noise, so their counters learn slowly.
/// Any digits beyond these are not predicted.
const DIGIT_INERTIA: [u8; 8] = [8, 16, 24, 32, 48, 64, 64, 64];

/// What every part of the model codes through, for the length of one batch.
pub(super) struct Symbols<'a, 'c> {
    pub channel: &'a mut Channel<'c>,
    pub counters: &'a mut Counters,
    pub speller: &'a mut Speller,
    /// How many more bytes of memory the model may take.
    pub room: &'a mut usize,
}

pub(super) fn bit_length(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

impl Symbols<'_, '_> {
    /// Accounts for memory that the model is about to take. The sizes are fixed estimates rather than `size_of`, so
    /// that every processor reaches the limit at the same point.
    pub fn allocate(&mut self, bytes: usize) -> Result<(), Malformed> {
        *self.room = self.room.checked_sub(bytes).ok_or(Malformed)?;
        Ok(())
    }

    fn counted(&mut self, context: Context, inertia: u8, bit: Option<bool>) -> Result<bool, Malformed> {
        let counter = self.counters.of(context);
        let bit = self.channel.bit(counter.chance, bit)?;
        counter.learn(bit, inertia);
        Ok(bit)
    }

    pub fn flag(&mut self, context: Context, flag: Option<bool>) -> Result<bool, Malformed> {
        self.counted(context, FLAG_INERTIA, flag)
    }

    /// Codes a flag whose probability is estimated at `part / whole`. The context learns a correction to the log odds.
    pub fn estimated(
        &mut self,
        context: Context,
        part: u32,
        whole: u32,
        flag: Option<bool>,
    ) -> Result<bool, Malformed> {
        let estimate = ((u64::from(part) << 16) / u64::from(whole)).min(65535) as u16;
        let correction = self.counters.of(context);
        let chance = chance(log_odds(estimate) + (i32::from(correction.chance) - (1 << 15)) / 16);
        let flag = self.channel.bit(chance, flag)?;
        correction.shift(error(chance, flag) / (20 + 2 * i32::from(correction.seen)));
        Ok(flag)
    }

    /// Codes a bit length in unary, outwards from `usual`.
    fn length(&mut self, context: Context, usual: u32, given: Option<u32>) -> Result<u32, Malformed> {
        let is_shorter = usual > 0 && self.counted(context, LENGTH_INERTIA, given.map(|given| given < usual))?;
        let (mut length, step, end) = if is_shorter { (usual - 1, -1, 0) } else { (usual, 1, u64::BITS) };
        while length != end {
            let context = context.with(length.wrapping_sub(usual));
            if self.counted(context, LENGTH_INERTIA, given.map(|given| given == length))? {
                break;
            }
            length = length.wrapping_add_signed(step);
        }
        Ok(length)
    }

    /// Codes a number's bit length relative to `usual`, and then its digits, of which the first `predicted` are learnt.
    pub fn scaled(
        &mut self,
        context: Context,
        usual: u32,
        predicted: usize,
        given: Option<u64>,
    ) -> Result<u64, Malformed> {
        let length = self.length(context, usual, given.map(bit_length))?;
        let Some(mut left) = length.checked_sub(1) else { return Ok(0) };
        let (context, mut number) = (context.with(length.wrapping_sub(usual)), 1);
        for &inertia in DIGIT_INERTIA.iter().take(predicted.min(left as usize)) {
            left -= 1;
            let digit =
                self.counted(context.with(number as u32), inertia, given.map(|given| given >> left & 1 == 1))?;
            number = number << 1 | u64::from(digit);
        }
        while left > 0 {
            let count = left.min(16);
            left -= count;
            let digits = given.map(|given| (given >> left) as usize & ((1 << count) - 1));
            number = number << count | self.channel.uniform(1 << count, digits)? as u64;
        }
        Ok(number)
    }

    /// Codes a number of which only the rough size is predictable. `usual` is a first guess at its bit length.
    pub fn number(&mut self, context: Context, usual: u32, number: Option<u64>) -> Result<u64, Malformed> {
        self.scaled(context, usual, 2, number)
    }

    /// Codes a number whose exact values may recur, such as an age or a round amount.
    pub fn quantity(&mut self, context: Context, usual: u32, number: Option<u64>) -> Result<u64, Malformed> {
        self.scaled(context, usual, DIGIT_INERTIA.len(), number)
    }

    pub fn count(&mut self, context: Context, most: usize, count: Option<usize>) -> Result<usize, Malformed> {
        let count = self.number(context, 0, count.map(|count| count as u64))?;
        usize::try_from(count).ok().filter(|&count| count <= most).ok_or(Malformed)
    }

    /// Codes a number by its distance from `base`.
    pub fn near(&mut self, context: Context, usual: u32, base: i64, number: Option<i64>) -> Result<i64, Malformed> {
        let distance = number.map(|number| number.wrapping_sub(base));
        let size = self.number(context.with(0), usual, distance.map(i64::unsigned_abs))?;
        let is_below = size > 0 && self.counted(context.with(1), LENGTH_INERTIA, distance.map(i64::is_negative))?;
        Ok(if is_below { base.wrapping_sub_unsigned(size) } else { base.wrapping_add_unsigned(size) })
    }

    /// Codes text that has not been seen before, which may resemble `previous`.
    pub fn spell(&mut self, context: Context, previous: &str, text: Option<&str>) -> Result<String, Malformed> {
        self.speller.code(self.channel, context, previous, text)
    }
}
