//! The range coder, behind one interface for both directions.
//!
//! Every coding function in this module tree takes an `Option` of its value, which is `Some` when encoding and `None`
//! when decoding, and returns the value. The model is therefore written once, and the two sides cannot drift apart.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;

use constriction::UnwrapInfallible;
use constriction::stream::model::{DecoderModel, EncoderModel, EntropyModel};
use constriction::stream::queue::{DefaultRangeDecoder, DefaultRangeEncoder};
use constriction::stream::{Decode, Encode};

use crate::Malformed;

/// The range coder's probabilities are in units of 2^-24.
const PRECISION: usize = 24;
/// The most symbols in one batch, which bounds the time that any bytes take to decode. A full batch of ordinary updates
/// has about a tenth as many.
const MAX_SYMBOLS: u32 = 4 << 20;

/// The bits that each part of the updates took. They are only reported, and never affect the bytes.
pub type Costs = BTreeMap<String, f64>;

enum Direction {
    Encoding(DefaultRangeEncoder),
    Decoding(DefaultRangeDecoder),
}

pub(super) struct Channel<'a> {
    direction: Direction,
    symbols_left: u32,
    costs: Option<&'a mut Costs>,
    unreported_bits: f64,
}

/// A symbol's share of the range, as a model that can encode only that symbol.
struct Share(Range<u32>);

/// Finds the symbol whose share holds a point of the range.
struct Lookup<F>(F);

impl Share {
    fn width(&self) -> NonZeroU32 {
        NonZeroU32::new(self.0.end - self.0.start).expect("every symbol has some probability")
    }
}

impl EntropyModel<PRECISION> for Share {
    type Symbol = ();
    type Probability = u32;
}

impl EncoderModel<PRECISION> for Share {
    fn left_cumulative_and_probability(&self, _: impl Borrow<()>) -> Option<(u32, NonZeroU32)> {
        Some((self.0.start, self.width()))
    }
}

impl<F> EntropyModel<PRECISION> for Lookup<F> {
    type Symbol = u32;
    type Probability = u32;
}

impl<F: Fn(u32) -> (u32, Share)> DecoderModel<PRECISION> for Lookup<F> {
    fn quantile_function(&self, quantile: u32) -> (u32, u32, NonZeroU32) {
        let (symbol, share) = self.0(quantile);
        (symbol, share.0.start, share.width())
    }
}

impl<'a> Channel<'a> {
    pub fn encoding(costs: Option<&'a mut Costs>) -> Self {
        let direction = Direction::Encoding(DefaultRangeEncoder::new());
        Self { direction, symbols_left: MAX_SYMBOLS, costs, unreported_bits: 0.0 }
    }

    pub fn decoding(bytes: &[u8]) -> Result<Self, Malformed> {
        let (words, []) = bytes.as_chunks() else { return Err(Malformed) };
        let words: Vec<_> = words.iter().copied().map(u32::from_be_bytes).collect();
        let direction = Direction::Decoding(DefaultRangeDecoder::from_compressed(words).unwrap_infallible());
        Ok(Self { direction, symbols_left: MAX_SYMBOLS, costs: None, unreported_bits: 0.0 })
    }

    /// Returns what was encoded. When decoding, it checks that no bytes are left over, and returns none.
    pub fn finish(self) -> Result<Vec<u8>, Malformed> {
        match self.direction {
            Direction::Encoding(encoder) => Ok(Vec::from(encoder).into_iter().flat_map(u32::to_be_bytes).collect()),
            Direction::Decoding(decoder) => decoder.maybe_exhausted().then(Vec::new).ok_or(Malformed),
        }
    }

    /// Reports the bits since the last call as the cost of `part`.
    pub fn report(&mut self, part: &str) {
        if let Some(costs) = &mut self.costs {
            *costs.entry(part.into()).or_default() += std::mem::take(&mut self.unreported_bits);
        }
    }

    fn code(&mut self, given: Option<(u32, Share)>, find: impl Fn(u32) -> (u32, Share)) -> Result<u32, Malformed> {
        self.symbols_left = self.symbols_left.checked_sub(1).ok_or(Malformed)?;
        match &mut self.direction {
            Direction::Decoding(decoder) => decoder.decode_symbol(Lookup(find)).map_err(|_| Malformed),
            Direction::Encoding(encoder) => {
                let (symbol, share) = given.expect("an encoder is given every value");
                if self.costs.is_some() {
                    self.unreported_bits += PRECISION as f64 - f64::from(share.width().get()).log2();
                }
                encoder.encode_symbol((), share).map(|()| symbol).map_err(|_| Malformed)
            }
        }
    }

    /// Codes a bit that is set with a probability of `chance` in 65,536.
    pub fn bit(&mut self, chance: u16, bit: Option<bool>) -> Result<bool, Malformed> {
        let edge = u32::from(chance.max(1)) << (PRECISION - 16);
        let share = |bit: bool| (u32::from(bit), Share(if bit { 0..edge } else { edge..1 << PRECISION }));
        Ok(self.code(bit.map(share), |point| share(point < edge))? == 1)
    }

    /// Codes one of several symbols, which divide `0..total` among them. `find` gives the one that holds a point.
    pub fn weighted(
        &mut self,
        total: u32,
        given: Option<(u32, Range<u32>)>,
        find: impl Fn(u32) -> (u32, Range<u32>),
    ) -> Result<u32, Malformed> {
        if !(1..=1 << PRECISION).contains(&total) {
            return Err(Malformed);
        }
        let edge = |weight: u32| ((u64::from(weight) << PRECISION) / u64::from(total)) as u32;
        let scale = |(symbol, range): (u32, Range<u32>)| (symbol, Share(edge(range.start)..edge(range.end)));
        let unscale = |point: u32| (((u64::from(point) + 1) * u64::from(total) - 1) >> PRECISION) as u32;
        self.code(given.map(scale), |point| scale(find(unscale(point))))
    }

    /// Codes one of `count` equally likely numbers.
    pub fn uniform(&mut self, count: usize, number: Option<usize>) -> Result<usize, Malformed> {
        let share = |number: u32| (number, number..number + 1);
        let count = u32::try_from(count).map_err(|_| Malformed)?;
        Ok(self.weighted(count, number.map(|number| share(number as u32)), share)? as usize)
    }

    /// Codes bytes that cannot be predicted.
    pub fn raw<const N: usize>(&mut self, given: Option<[u8; N]>) -> Result<[u8; N], Malformed> {
        let mut bytes = [0; N];
        for (at, byte) in bytes.iter_mut().enumerate() {
            *byte = self.uniform(256, given.map(|given| given[at].into()))? as u8;
        }
        Ok(bytes)
    }
}
