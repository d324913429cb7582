//! Codes the numbers and texts that fill the holes of templates. Holes with the same label share a column.

use std::collections::BTreeMap;

use super::counters::Context;
use super::symbols::{Symbols, bit_length};
use super::tally::{Dictionary, Skew, Tally};
use crate::{MAX_WRITE_BYTES, Malformed};

/// A column with no more texts than this, such as a status, is not worth learning again for each camp.
const FEW_TEXTS: u32 = 12;
/// After this many texts, a column in which hardly any recur, such as full names, remembers only their words.
const TRIAL_TEXTS: u32 = 256;

#[derive(Clone)]
pub(super) struct Column {
    pub label: Box<str>,
    context: Context,
    /// The bit length of its first number.
    usual_length: Option<u32>,
    last_number: u64,
    /// A moving sum of the bits that coding each number's distance from the last would have saved.
    saved_by_distance: i32,
    texts: Dictionary,
    repeats: u32,
    /// The numbers of the texts that each camp has used, and of its latest.
    texts_by_camp: BTreeMap<u32, (Tally, u32)>,
    /// The words before a text's last, and the last words.
    words: [Dictionary; 2],
}

impl Column {
    pub fn new(label: &str) -> Self {
        Self {
            label: label.into(),
            context: Context::named(label).with(0),
            usual_length: None,
            last_number: 0,
            saved_by_distance: 0,
            texts: Dictionary::default(),
            repeats: 0,
            texts_by_camp: BTreeMap::new(),
            words: Default::default(),
        }
    }

    pub fn number(&mut self, out: &mut Symbols, given: Option<u64>) -> Result<u64, Malformed> {
        let last = self.last_number as i64;
        let number = match self.usual_length {
            None => out.number(const { Context::named("first number") }, 6, given)?,
            Some(_) if self.saved_by_distance > 0 => {
                out.near(self.context.with(0), 4, last, given.map(|it| it as i64))? as u64
            }
            Some(usual) => out.quantity(self.context.with(1), usual, given)?,
        };
        // The margin of three bits covers the sign, and keeps independent numbers from switching by chance.
        let distance = (number as i64).wrapping_sub(last).unsigned_abs();
        self.saved_by_distance +=
            bit_length(number) as i32 - bit_length(distance) as i32 - 3 - self.saved_by_distance / 32;
        self.usual_length.get_or_insert(bit_length(number));
        self.last_number = number;
        Ok(number)
    }

    /// Codes a text as one that this camp has used, or else that any camp has, or else by its words.
    pub fn text(&mut self, out: &mut Symbols, camp: u32, given: Option<&str>) -> Result<String, Malformed> {
        let wanted = given.map(|text| self.texts.find(text));
        if self.texts.len() > FEW_TEXTS
            && let Some((tally, latest)) = self.texts_by_camp.get_mut(&camp)
            && let Some(number) = tally.code(out, self.context.with(2), Skew::Flat, Some(*latest), wanted)?
        {
            (*latest, self.repeats) = (number, self.repeats.saturating_add(1));
            return Ok(self.texts.text(number).into());
        }
        let number = if let Some(number) = self.texts.code(out, self.context.with(3), wanted)? {
            self.repeats = self.repeats.saturating_add(1);
            number
        } else {
            let text = self.by_words(out, given)?;
            if self.texts.len().saturating_sub(TRIAL_TEXTS) / 32 > self.repeats {
                return Ok(text);
            }
            self.texts.add(out, &text)?
        };
        if self.texts.len() > FEW_TEXTS {
            let (tally, latest) = self.texts_by_camp.entry(camp).or_default();
            tally.add(out, number)?;
            *latest = number;
        }
        Ok(self.texts.text(number).into())
    }

    fn by_words(&mut self, out: &mut Symbols, given: Option<&str>) -> Result<String, Malformed> {
        let spaces = out.count(self.context.with(4), MAX_WRITE_BYTES, given.map(|text| text.matches(' ').count()))?;
        let (mut given, mut text) = (given.map(|text| text.split(' ')), String::new());
        for left in (0..=spaces).rev() {
            let is_last = left == 0;
            let (words, context) = (&mut self.words[usize::from(is_last)], self.context.with(5 + u32::from(is_last)));
            let number = words.code_or_spell(out, context, given.as_mut().and_then(Iterator::next))?;
            text.extend([words.text(number), if is_last { "" } else { " " }]);
            if text.len() > MAX_WRITE_BYTES {
                return Err(Malformed);
            }
        }
        Ok(text)
    }
}
