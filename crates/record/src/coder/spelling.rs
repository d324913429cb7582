//! Codes new words bit by bit, by logistic mixing of what the preceding bytes predict. It starts with no alphabet.

use super::channel::Channel;
use super::counters::{Context, Counters};
use super::logistic::{chance, error, log_odds};
use crate::{MAX_WRITE_BYTES, Malformed};

const COUNTERS: usize = 1 << 16;
/// The memory that a speller takes.
pub(super) const SPELLER_BYTES: usize = 4 * COUNTERS;
const INPUTS: usize = 5;
/// An input has a weight for each bit length of the number of bits that its counter has seen.
const CONFIDENCES: usize = 9;
/// A template can be somewhat longer than the write that it comes from.
const MAX_BYTES: usize = 2 * MAX_WRITE_BYTES;

#[derive(Clone)]
pub(super) struct Speller {
    counters: Counters,
    /// In units of 2^-16.
    weights: [[i32; CONFIDENCES]; INPUTS],
}

impl Speller {
    pub fn new() -> Self {
        Self { counters: Counters::new(COUNTERS), weights: [[18_000; CONFIDENCES]; INPUTS] }
    }

    /// `given` must not hold a zero byte, which marks the end.
    pub fn code(
        &mut self,
        channel: &mut Channel,
        column: Context,
        previous: &str,
        given: Option<&str>,
    ) -> Result<String, Malformed> {
        // `recent` is the last four bytes, `matched` is how many in a row were as in `previous`, and `owed` is how many
        // more the current UTF-8 character has.
        let (mut bytes, mut recent, mut matched, mut owed) = (Vec::new(), 0_u32, 1, 0);
        while bytes.len() <= MAX_BYTES {
            let byte_of = |text: &str| text.as_bytes().get(bytes.len()).copied().unwrap_or(0);
            let above = byte_of(previous);
            let contexts = [
                const { Context::named("order 0") }.with(owed).with(recent & 0xe0),
                const { Context::named("order 1") }.with(owed).with(recent & 0xff),
                const { Context::named("order 2") }.with(recent & 0xffff),
                column.with(bytes.len().min(40) as u32).with(recent & 0x80),
                column.with(64 + matched.min(3)).with(if matched > 0 { above.into() } else { owed }),
            ];
            let byte = self.byte(channel, contexts, given.map(byte_of))?;
            if byte == 0 {
                return String::from_utf8(bytes).map_err(|_| Malformed);
            }
            bytes.push(byte);
            recent = recent << 8 | u32::from(byte);
            matched = if byte == above { matched + 1 } else { 0 };
            owed = if byte >= 0xc0 { byte.leading_ones() - 1 } else { owed.saturating_sub(1) };
        }
        Err(Malformed)
    }

    fn byte(&mut self, channel: &mut Channel, contexts: [Context; INPUTS], given: Option<u8>) -> Result<u8, Malformed> {
        let mut so_far = 1;
        for place in (0..8).rev() {
            let (mut inputs, mut sum) = ([(0, 0, 0); INPUTS], 0);
            for ((input, context), weights) in inputs.iter_mut().zip(contexts).zip(&self.weights) {
                let index = self.counters.find(context.with(so_far));
                let counter = self.counters.at(index);
                let (confidence, odds) = (8 - counter.seen.leading_zeros() as usize, log_odds(counter.chance));
                sum += i64::from(weights[confidence]) * i64::from(odds);
                *input = (index, confidence, odds);
            }
            let chance = chance((sum >> 16) as i32);
            let bit = channel.bit(chance, given.map(|byte| byte >> place & 1 == 1))?;
            let error = error(chance, bit);
            for ((index, confidence, odds), weights) in inputs.into_iter().zip(&mut self.weights) {
                let step = (odds * error + (1 << 14)) >> 15;
                weights[confidence] = (weights[confidence] + step).clamp(-1 << 20, 1 << 20);
                self.counters.at(index).learn(bit, 1);
            }
            so_far = so_far << 1 | u32::from(bit);
        }
        Ok(so_far as u8)
    }
}
