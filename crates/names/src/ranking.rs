//! The second half of a search: scoring the mentions on the shortlist.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};

use crate::Mention;
use crate::evidence::Population;
use crate::likeness::{AGREEING_RANK, LIKELY, Likeness, Sought, THRESHOLD};
use crate::name::{Agreement, Name};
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

/// A search with a `min_score` scores at most this many candidates before it begins to pass over strangers.
const ALWAYS_SCORED: usize = 100;
/// It looks at so many further candidates for each name that scores this much, up to so many of those.
const FURTHER_FOR_A_NEAR_MISS: usize = 12;
const NEAR_MISS: f32 = 0.55;
const MAX_NEAR_MISSES: usize = 250;
/// Its first shortlist has room for this many, which is enough for most names.
const ROOM_FOR_ALL: usize = 6000;
/// It looks at no more candidates than this.
const MAX_CANDIDATES: usize = 1 << 16;

/// What a search asks for.
#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    pub name: String,
    pub limit: usize,
    /// Above `THRESHOLD`, the search is for all that score this much, and looks further as long as it finds any.
    pub min_score: f32,
    /// Leave out the names that `compare` finds different, however they would score. They are most of a search's work.
    pub only_agreeing: bool,
}

impl Query {
    /// The best, however unlike they are.
    pub fn best(name: &str, limit: usize) -> Self {
        Self { name: name.into(), limit, min_score: THRESHOLD, only_agreeing: false }
    }
}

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
    query: Query,
    /// The mentions that it was drawn from.
    pub among: Range<u32>,
    /// The best first.
    found: Vec<Found>,
    has_more: bool,
    /// No higher limit would have made it look further, so it has all that it found, and serves any such limit.
    is_exhausted: bool,
    frequencies: Frequencies,
}

/// Scores each distinct mention once, and each distinct name once.
struct Scorer<'a> {
    sought: &'a Sought,
    frequencies: &'a Frequencies,
    min_score: f32,
    only_agreeing: bool,
    listed: HashSet<(floodline_record::RecordId, String, String), FixedState>,
    scores: HashMap<String, (Likeness, f32), FixedState>,
    found: Vec<Found>,
    namesakes: usize,
    agreeing: usize,
    near_misses: usize,
}

impl<'a> Scorer<'a> {
    fn new(sought: &'a Sought, frequencies: &'a Frequencies, query: &Query) -> Self {
        let ((listed, scores), min_score) = (Default::default(), query.min_score.max(THRESHOLD));
        Self {
            sought,
            frequencies,
            min_score,
            only_agreeing: query.only_agreeing,
            listed,
            scores,
            found: Vec::new(),
            namesakes: 0,
            agreeing: 0,
            near_misses: 0,
        }
    }

    /// Whether the search is not for this name, whatever its score.
    fn leaves_out(&self, name: &str) -> bool {
        self.only_agreeing
            && !self.scores.contains_key(name)
            && self.sought.name().compare(&Name::new(name)) == Agreement::Different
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
        self.near_misses += usize::from(likeness.score >= NEAR_MISS);
        self.found.extend((likeness.score >= self.min_score).then_some(Found { rank, number, mention, likeness }));
    }

    /// The best, and whether there were others.
    fn into_best(mut self, limit: usize) -> (Vec<Found>, bool) {
        let has_others = self.found.len() > limit;
        self.found.sort_by(|a, b| b.rank.total_cmp(&a.rank).then(b.number.cmp(&a.number)));
        self.found.truncate(limit);
        (self.found, has_others)
    }
}

/// What a search does with its next candidate.
enum Next {
    Score,
    /// Score it unless it is plainly a stranger's.
    Sift,
    /// Score it only if it may be one word with a title, which the postings cannot tell from a longer name.
    SiftForOneWord,
    Stop(End),
}

/// Why a search ends.
#[derive(Clone, Copy, PartialEq)]
enum End {
    /// It has done enough for its limit.
    Enough,
    /// It has looked as far as any search does.
    TooMany,
    NoMore,
}

/// How far a search has got.
#[derive(Default)]
struct Progress {
    /// The distinct mentions that it has scored or passed over.
    met: usize,
    /// How many of those it had met when it last found one.
    met_at_last_hit: usize,
}

impl Scorer<'_> {
    /// How many candidates in a row may fail to score enough. A name with many near misses has its hits further apart.
    fn patience(&self) -> usize {
        // A search that does not score near misses cannot count them, and so assumes the most.
        let near_misses = if self.only_agreeing { MAX_NEAR_MISSES } else { self.near_misses.min(MAX_NEAR_MISSES) };
        ALWAYS_SCORED + MAX_FURTHER_CANDIDATES + FURTHER_FOR_A_NEAR_MISS * near_misses
    }

    fn next(&self, Progress { met, met_at_last_hit }: &Progress, limit: usize, has_same_words: bool) -> Next {
        let enough = limit.saturating_add(SPARE_CANDIDATES);
        if self.namesakes >= limit {
            Next::Stop(End::Enough)
        } else if has_same_words {
            Next::Score
        } else if self.min_score == THRESHOLD {
            match met.checked_sub(enough) {
                None => Next::Score,
                Some(further) if self.agreeing < limit && further < MAX_FURTHER_CANDIDATES => Next::Sift,
                Some(_) => Next::Stop(End::Enough),
            }
        } else if self.found.len() >= enough {
            Next::Stop(End::Enough)
        } else if *met >= MAX_CANDIDATES {
            Next::Stop(End::TooMany)
        } else if *met < ALWAYS_SCORED {
            Next::Score
        } else if met - met_at_last_hit < self.patience() {
            Next::Sift
        } else if self.sought.name().is_one_word() {
            // Below `LIKELY`, every longer name that has the word is wanted too.
            if self.only_agreeing && self.min_score < LIKELY { Next::Sift } else { Next::SiftForOneWord }
        } else {
            Next::Stop(End::NoMore)
        }
    }
}

impl Ranking {
    pub fn new(inverted: &InvertedIndex, read: Reader, query: &Query) -> Self {
        let (name, limit, is_for_all) = (&query.name, query.limit, query.min_score > THRESHOLD);
        let mut room = match is_for_all {
            true => ROOM_FOR_ALL,
            false => limit.saturating_add(SPARE_CANDIDATES).saturating_mul(4).saturating_add(MAX_FURTHER_CANDIDATES),
        };
        let (mut candidates, frequencies) = inverted.shortlist(name, room, Reach::BySound);
        let sought = Sought::new(name, words(name), frequencies.weights.clone());
        let (mut scorer, mut strangers) =
            (Scorer::new(&sought, &frequencies, query), Strangers::new(name, sought.name(), query.only_agreeing));
        let (mut numbers, mut passed_over) = <(HashSet<u32, FixedState>, HashSet<u64, FixedState>)>::default();
        numbers.reserve(candidates.len());
        passed_over.reserve(candidates.len());
        // A name of one word agrees with any that has it.
        let (least_shared, mut progress) = (if sought.name().is_one_word() { 1 } else { 2 }, Progress::default());
        // Repeated mentions can use up the candidates. Then there is another round, with room for more.
        let end = 'rounds: loop {
            for (at, &(estimate, number)) in candidates.iter().enumerate() {
                if let Some(resident) = inverted.resident.as_ref().filter(|_| at % PREFETCHED == 0) {
                    resident.prefetch(candidates[at..].iter().take(PREFETCHED).map(|candidate| candidate.1));
                }
                if !numbers.insert(number) {
                    continue;
                }
                let least = match scorer.next(&progress, limit, estimate == SAME_WORDS) {
                    Next::Score => None,
                    Next::Sift => Some(least_shared),
                    Next::SiftForOneWord => Some(usize::MAX),
                    Next::Stop(end) => break 'rounds end,
                };
                let hits = scorer.found.len();
                read(number, &mut |saved| {
                    let name = String::from_utf8_lossy(saved.2);
                    let is_a_stranger = least.is_some_and(|least| strangers.has_fewer_in_common(&name, least));
                    if is_a_stranger || scorer.leaves_out(&name) {
                        passed_over.insert(FixedState::default().hash_one(saved));
                    } else {
                        scorer.score(number, mention_in(saved));
                    }
                });
                progress.met = scorer.listed.len() + passed_over.len();
                if scorer.found.len() > hits {
                    progress.met_at_last_hit = progress.met;
                }
            }
            if candidates.len() < room {
                break End::NoMore;
            }
            room = room.saturating_mul(4);
            candidates = inverted.shortlist(name, room, Reach::BySound).0;
        };
        let is_exhausted = is_for_all && end != End::Enough;
        let (found, has_others) = scorer.into_best(if is_exhausted { usize::MAX } else { limit });
        let has_more = end != End::NoMore || has_others || !(is_for_all || passed_over.is_empty());
        Self { query: query.clone(), among: inverted.among(), found, has_more, is_exhausted, frequencies }
    }

    /// Whether it has the answer to this query.
    pub fn serves(&self, Query { name, limit, min_score, only_agreeing }: &Query) -> bool {
        let own = &self.query;
        (&own.name, own.min_score, own.only_agreeing) == (name, *min_score, *only_agreeing)
            && (own.limit == *limit || (self.is_exhausted && own.limit < *limit))
    }

    /// The best `limit` hits, with those among the mentions that have been added since, up to number `end`.
    /// It also says whether a higher limit could give others.
    pub fn hits(&self, read: Reader, end: u32, limit: usize) -> (Vec<(Mention, Likeness)>, bool) {
        let (found, has_others) = if self.among.end < end {
            let name = &self.query.name;
            let sought = Sought::new(name, words(name), self.frequencies.weights.clone());
            let mut scorer = Scorer::new(&sought, &self.frequencies, &self.query);
            let mut strangers = Strangers::new(name, sought.name(), self.query.only_agreeing);
            for number in (self.among.end..end).rev() {
                read(number, &mut |saved| {
                    let name = String::from_utf8_lossy(saved.2);
                    if !strangers.has_fewer_in_common(&name, 1) && !scorer.leaves_out(&name) {
                        scorer.score(number, mention_in(saved));
                    }
                });
            }
            let key = |it: &Mention| (it.record, it.field.clone(), it.name.clone());
            scorer.found.extend(self.found.iter().filter(|it| !scorer.listed.contains(&key(&it.mention))).cloned());
            scorer.into_best(limit)
        } else {
            (self.found.iter().take(limit).cloned().collect(), self.found.len() > limit)
        };
        (found.into_iter().map(|it| (it.mention, it.likeness)).collect(), self.has_more || has_others)
    }
}
