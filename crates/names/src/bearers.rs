//! The postings by word, which is how a search reads them. The blocks have them by age, which suits the disk.
//!
//! Most of a query's spellings are rare words, so looking for each in every block would cost more than reading them.

use foldhash::fast::FixedState;
use hashbrown::HashMap;

use crate::postings::Block;
use crate::spelling::MAX_WORDS;
use crate::vocabulary::Term;

type Lists = HashMap<Term, Vec<Posting>, FixedState>;

/// A mention, with how many different words it has. Looking that up apart would cost a cache miss for each.
#[derive(Clone, Copy)]
pub(crate) struct Posting(u32);

impl Posting {
    const WORD_BITS: u32 = 4;

    fn new(mention: u32, words: u8) -> Self {
        const { assert!(MAX_WORDS < 1 << Self::WORD_BITS) };
        assert!(mention.leading_zeros() >= Self::WORD_BITS, "an index has under 268 million mentions");
        Self((mention << Self::WORD_BITS) | (u32::from(words) % (1 << Self::WORD_BITS)))
    }

    pub fn mention(self) -> u32 {
        self.0 >> Self::WORD_BITS
    }

    pub fn words(self) -> u8 {
        self.0 as u8 % (1 << Self::WORD_BITS)
    }
}

/// Mentions are counted from `start`, and each list is in order.
pub(crate) struct Bearers {
    pub start: u32,
    count: u32,
    /// Names of one word are apart, since a search can often skip all the longer names that share only one word.
    alone: Lists,
    with_others: Lists,
}

impl Bearers {
    /// Those in these blocks, which are in order. It has every term, unless `only` some are wanted.
    pub fn of(blocks: &[&Block], only: Option<&[Term]>) -> Self {
        let start = blocks.first().map_or(0, |block| block.start);
        let mut bearers = Self { start, count: 0, alone: Lists::default(), with_others: Lists::default() };
        for block in blocks {
            // A lost block leaves a gap.
            let offset = block.start - start;
            bearers.count = block.end() - start;
            let posting = |member: u16| Posting::new(offset + u32::from(member), block.lengths[usize::from(member)]);
            let mut add = |term, members: &[[u8; 2]]| {
                let is_alone = |member: &u16| block.lengths[usize::from(*member)] == 1;
                for (lists, alone) in [(&mut bearers.alone, true), (&mut bearers.with_others, false)] {
                    let members = members.iter().map(|&member| u16::from_le_bytes(member));
                    let mut members = members.filter(|member| is_alone(member) == alone).peekable();
                    if members.peek().is_some() {
                        lists.entry(term).or_default().extend(members.map(posting));
                    }
                }
            };
            match only {
                Some(terms) => terms.iter().for_each(|&term| add(term, block.members(term))),
                None => block.runs().for_each(|(term, members)| add(term, members)),
            }
        }
        if only.is_none() {
            bearers.with_others.values_mut().for_each(Vec::shrink_to_fit);
        }
        bearers
    }

    pub fn push(&mut self, terms: &[Term]) {
        let lists = if terms.len() == 1 { &mut self.alone } else { &mut self.with_others };
        for &term in terms {
            let list = lists.entry(term).or_default();
            // Doubling would leave a third of all this memory unused.
            if list.len() == list.capacity() {
                list.reserve_exact(list.len() / 4 + 2);
            }
            list.push(Posting::new(self.count, terms.len() as u8));
        }
        self.count += 1;
    }

    /// The mentions that have only this word, and those that have others too.
    pub fn of_term(&self, term: Term) -> [&[Posting]; 2] {
        [&self.alone, &self.with_others].map(|lists| lists.get(&term).map_or(&[][..], Vec::as_slice))
    }
}

/// A set of mentions, at one bit each, so that millions fit in the processor's cache.
pub(crate) struct MentionSet(Vec<u64>);

impl MentionSet {
    pub fn for_all_of(bearers: &Bearers) -> Self {
        Self(vec![0; bearers.count.div_ceil(64) as usize])
    }

    pub fn clear(&mut self) {
        self.0.fill(0);
    }

    #[inline]
    pub fn contains(&self, mention: u32) -> bool {
        self.0[mention as usize / 64] >> (mention % 64) & 1 == 1
    }

    /// Returns whether it is new.
    #[inline]
    pub fn insert(&mut self, mention: u32) -> bool {
        let (word, bit) = (&mut self.0[mention as usize / 64], 1 << (mention % 64));
        std::mem::replace(word, *word | bit) & bit == 0
    }
}
