//! The second half of a search: scoring the mentions on the shortlist.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};

use crate::Mention;
use crate::evidence::Population;
use crate::likeness::{AGREEING_RANK, Likeness, Sought, THRESHOLD};
use crate::pages::{Saved, mention_in};
use crate::query::{Reach, SAME_WORDS};
use crate::shortlist::{Frequencies, InvertedIndex};
use crate::spelling::words;
use crate::strangers::Strangers;

/// Estimates ignore word order and accents, so this many more mentions are scored than were asked for.
const SPARE_CANDIDATES: usize = 40;
/// The postings cannot tell every likely name from a stranger's that shares one word with the query. So a search that
/// has found too few names that agree looks at up to this many further candidates.
const MAX_FURTHER_CANDIDATES: usize = 1000;
/// So many candidates are fetched from memory at once.
const PREFETCHED: usize = 128;

/// Shows the mention with that number to a visitor, unless it has been lost.
pub(crate) type Reader<'a> = &'a dyn Fn(u32, &mut dyn FnMut(Saved));

#[derive(Clone)]
struct Found {
    rank: f32,
    number: u32,
    mention: Mention,
    likeness: Likeness,
}

/// The answer to one search.
pub(crate) struct Ranking {
    pub query: String,
    pub limit: usize,
    /// The mentions that it was drawn from.
    pub among: Range<u32>,
    /// The best first, and at most `limit`.
    found: Vec<Found>,
    has_more: bool,
    frequencies: Frequencies,
}

/// Scores each distinct mention once, and each distinct name once.
struct Scorer<'a> {
    sought: &'a Sought,
    frequencies: &'a Frequencies,
    listed: HashSet<(floodline_record::RecordId, String, String), FixedState>,
    scores: HashMap<String, (Likeness, f32), FixedState>,
    found: Vec<Found>,
    namesakes: usize,
    agreeing: usize,
}

impl<'a> Scorer<'a> {
    fn new(sought: &'a Sought, frequencies: &'a Frequencies) -> Self {
        let (listed, scores) = Default::default();
        Self { sought, frequencies, listed, scores, found: Vec::new(), namesakes: 0, agreeing: 0 }
    }

    fn score(&mut self, number: u32, mention: Mention) {
        if !self.listed.insert((mention.record, mention.field.clone(), mention.name.clone())) {
            return;
        }
        let bearers = |term| self.frequencies.bearers_of(term);
        let population = Population { names: self.frequencies.names, bearers: &bearers };
        let known = self.scores.entry_ref(&mention.name);
        let (likeness, rank) = *known.or_insert_with(|| self.sought.likeness(&mention.name, &population));
        self.namesakes += usize::from(likeness.score == 1.0);
        self.agreeing += usize::from(rank >= AGREEING_RANK);
        self.found.extend((likeness.score >= THRESHOLD).then_some(Found { rank, number, mention, likeness }));
    }

    /// The best, and whether there were others.
    fn into_best(mut self, limit: usize) -> (Vec<Found>, bool) {
        let has_others = self.found.len() > limit;
        self.found.sort_by(|a, b| b.rank.total_cmp(&a.rank).then(b.number.cmp(&a.number)));
        self.found.truncate(limit);
        (self.found, has_others)
    }
}

impl Ranking {
    pub fn new(inverted: &InvertedIndex, read: Reader, query: &str, limit: usize) -> Self {
        let enough = limit.saturating_add(SPARE_CANDIDATES);
        let mut room = enough.saturating_mul(4).saturating_add(MAX_FURTHER_CANDIDATES);
        let (mut candidates, frequencies) = inverted.shortlist(query, room, Reach::BySound);
        let sought = Sought::new(query, words(query), frequencies.weights.clone());
        let (mut scorer, mut strangers) = (Scorer::new(&sought, &frequencies), Strangers::new(query, sought.name()));
        let (mut numbers, mut passed_over) = <(HashSet<u32, FixedState>, HashSet<u64, FixedState>)>::default();
        numbers.reserve(candidates.len());
        passed_over.reserve(candidates.len());
        // Repeated mentions can use up the candidates. Then there is another round, with room for more.
        let has_unread = 'rounds: loop {
            for (at, &(estimate, number)) in candidates.iter().enumerate() {
                if let Some(resident) = inverted.resident.as_ref().filter(|_| at % PREFETCHED == 0) {
                    resident.prefetch(candidates[at..].iter().take(PREFETCHED).map(|candidate| candidate.1));
                }
                if !numbers.insert(number) {
                    continue;
                }
                let met = scorer.listed.len() + passed_over.len();
                let is_further = met >= enough && estimate != SAME_WORDS;
                let is_done = scorer.agreeing >= limit || met >= enough.saturating_add(MAX_FURTHER_CANDIDATES);
                if scorer.namesakes >= limit || (is_further && is_done) {
                    break 'rounds true;
                }
                read(number, &mut |saved| {
                    if is_further && str::from_utf8(saved.2).is_ok_and(|name| strangers.has_fewer_in_common(name, 2)) {
                        passed_over.insert(FixedState::default().hash_one(saved));
                    } else {
                        scorer.score(number, mention_in(saved));
                    }
                });
            }
            if candidates.len() < room {
                break false;
            }
            room = room.saturating_mul(16);
            candidates = inverted.shortlist(query, room, Reach::BySound).0;
        };
        let (found, has_others) = scorer.into_best(limit);
        let has_more = has_unread || has_others || !passed_over.is_empty();
        Self { query: query.into(), limit, among: inverted.among(), found, has_more, frequencies }
    }

    /// The hits, with those among the mentions that have been added since, up to number `end`.
    /// It also says whether a higher limit could give others.
    pub fn hits(&self, read: Reader, end: u32) -> (Vec<(Mention, Likeness)>, bool) {
        let (found, has_others) = if self.among.end < end {
            let sought = Sought::new(&self.query, words(&self.query), self.frequencies.weights.clone());
            let mut scorer = Scorer::new(&sought, &self.frequencies);
            let mut strangers = Strangers::new(&self.query, sought.name());
            for number in (self.among.end..end).rev() {
                read(number, &mut |saved| {
                    if !strangers.has_fewer_in_common(&String::from_utf8_lossy(saved.2), 1) {
                        scorer.score(number, mention_in(saved));
                    }
                });
            }
            let key = |it: &Mention| (it.record, it.field.clone(), it.name.clone());
            scorer.found.extend(self.found.iter().filter(|it| !scorer.listed.contains(&key(&it.mention))).cloned());
            scorer.into_best(self.limit)
        } else {
            (self.found.clone(), false)
        };
        (found.into_iter().map(|it| (it.mention, it.likeness)).collect(), self.has_more || has_others)
    }
}
