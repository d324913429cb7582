//! From a query to the mentions that are worth reading, by the postings alone.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use foldhash::fast::FixedState;
use hashbrown::HashMap;

use crate::bearers::{Bearers, MentionSet, Posting};
use crate::likeness::{QUERY_SHARE, THRESHOLD};
use crate::name::Name;
use crate::spelling::{Word, assimilated, divisions, written_words};
use crate::spellings::{Spellings, Wanted};
use crate::vocabulary::{BY_SOUND, Term, Vocabulary, term};

/// A longer query is narrowed down by its longest words, and the rest count when mentions are read.
const MAX_PARTS: usize = 4;
/// How many spellings of each word are looked up: fewer where there are more blocks, and so more bearers of each.
const SPELLINGS: (usize, usize) = (48, 256);
const LOOKUPS_A_WORD: usize = 2048;
/// The most other ways of putting spaces in a query that are tried.
const MAX_RESPACINGS: usize = 4;

/// The resemblance of a word to itself, in the postings' arithmetic.
const SAME: u8 = 255;
/// The estimate for a mention with the same words as the query. Every exact namesake has it.
pub(crate) const SAME_WORDS: u32 = u32::MAX;

/// A mention's estimated likeness, then its number: the greater is the better.
pub(crate) type Candidate = (u32, u32);

/// Which loose spellings are looked up.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Reach {
    /// Only those that are spelt alike, or are transliterations.
    Spelling,
    /// Short forms and initials too.
    Usual,
    /// And every word that agrees by its sound.
    BySound,
}

/// One way to divide the query into words.
pub(crate) struct Reading {
    parts: Vec<Word>,
    /// Each term stands for the one part that it most resembles, so that one word cannot answer for two.
    spellings: Vec<(Term, (usize, u8))>,
    /// A respaced query is a guess, which counts only where all of it is borne out.
    guessed: bool,
}

impl Reading {
    /// The query as it was typed, then its own words if it has titles or a relative's name besides, and then the query
    /// with a space taken out or put in.
    pub fn all(
        query: &str,
        vocabulary: &Vocabulary,
        spellings_of: &dyn Fn(Wanted) -> Spellings,
        blocks: usize,
        reach: Reach,
    ) -> Vec<Self> {
        let (words, writings): (Vec<_>, Vec<_>) = written_words(query).into_iter().unzip();
        let (words, own) = (&words[..], Name::new(query).own_words());
        let writing_of = |part: &Word| writings[words.iter().position(|word| word == part).unwrap_or(0)];
        let most = (LOOKUPS_A_WORD / (blocks + 1)).clamp(SPELLINGS.0, SPELLINGS.1);
        let mut known: BTreeMap<Word, Spellings> = BTreeMap::new();
        let mut read = |mut parts: Vec<Word>, guessed| {
            parts.sort_by(|a, b| b.len().cmp(&a.len()).then(a.cmp(b)));
            parts.dedup();
            parts.truncate(MAX_PARTS);
            let mut spellings = Vec::new();
            for (at, part) in parts.iter().enumerate() {
                let alike = known.entry(part.clone()).or_insert_with(|| match guessed && vocabulary.knows(part) {
                    true => [(term(part), 1.0)].into(),
                    false => {
                        let reach = if guessed { Reach::Spelling } else { reach };
                        spellings_of(Wanted { word: part.clone(), writing: writing_of(part), most, reach })
                    }
                });
                spellings.extend(alike.iter().map(|&(term, alike)| (term, (at, (alike * SAME as f32) as u8))));
            }
            spellings.sort_unstable_by_key(|&(term, (at, alike))| (term, Reverse(alike), at));
            spellings.dedup_by_key(|spelling| spelling.0);
            Self { parts, spellings, guessed }
        };
        let mut readings = vec![read(words.to_vec(), false)];
        if (1..words.len()).contains(&own.len()) {
            readings.push(read(own, false));
        }
        for division in divisions(query) {
            let is_a_guess = division.len() == 2;
            readings.push(read(division, is_a_guess));
        }
        if query.contains('-') {
            readings.push(read(crate::spelling::words(&query.replace('-', "")), true));
        }
        readings.extend(respacings(words, vocabulary).into_iter().map(|parts| read(parts, true)));
        readings
    }

    pub fn terms(&self) -> impl Iterator<Item = Term> {
        self.spellings.iter().map(|spelling| spelling.0)
    }

    /// Looks up every spelling, among so many `mentions`.
    pub fn look_up<'a>(&'a self, bearers: &'a Bearers, mentions: usize) -> Lookup<'a> {
        let run = |&(term, (part, alike)): &(Term, (usize, u8))| {
            let [alone, with_others] = bearers.of_term(term);
            Run { term, part, alike, alone, with_others }
        };
        let mut runs = Vec::from_iter(self.spellings.iter().map(run).filter(|run| run.len() > 0));
        runs.sort_by_key(|run| Reverse(run.alike));
        let mut counts = [0.0; MAX_PARTS];
        for run in &runs {
            counts[run.part] +=
                run.len() as f32 * (0..4).fold(run.alike as f32 / SAME as f32, |power, _| power * power);
        }
        // A rare word says more about who is meant. The logarithm is a whole one, to be the same on every processor.
        let weights = counts.map(|count| 16.0 + ((mentions as f32 / (count + 1.0)) as u64 + 1).pow(2).ilog2() as f32);
        Lookup { reading: self, bearers, runs, weights }
    }
}

/// A word that somebody has is respaced only into other such words. One that nobody has must be a
/// slip, so there the search goes further.
fn respacings(words: &[Word], vocabulary: &Vocabulary) -> Vec<Vec<Word>> {
    let mut found = Vec::new();
    let mut replace = |at: usize, count: usize, with: &[&[u8]]| {
        let known = with.iter().filter(|word| vocabulary.knows(word)).map(|word| word.len()).sum::<usize>();
        let unknown = with.iter().map(|word| word.len()).sum::<usize>() - known;
        let slipped = words[at..at + count].iter().any(|word| word.len() < 3 || !vocabulary.knows(word));
        if unknown == 0 || (slipped && (count == 2 || known >= 3)) {
            let with = with.iter().map(|word| Word::from_slice(word)).collect::<Vec<_>>();
            found.push((unknown > 0, Reverse(known), [&words[..at], &with, &words[at + count..]].concat()));
        }
    };
    for (at, pair) in words.windows(2).enumerate() {
        replace(at, 2, &[&[&pair[0][..], &pair[1]].concat()]);
        if let Some(joined) = assimilated(&pair[0], &pair[1]) {
            replace(at, 2, &[&joined]);
            if at > 0 {
                replace(at - 1, 3, &[&[&words[at - 1][..], &joined].concat()]);
            }
        }
    }
    for (at, word) in words.iter().enumerate() {
        let misspelt = !vocabulary.knows(word);
        // A doubled letter may end an article, which is a word of its own or the end of the first.
        for end in (2..word.len()).filter(|&end| word[end - 1] == word[end]) {
            for start in BTreeSet::from([0, end - 2]) {
                let (first, second) = ([&word[start..end - 1], b"l"].concat(), &word[end..]);
                if assimilated(&first, second).is_some() {
                    replace(at, 1, &[&word[..start], &first, second][usize::from(start == 0)..]);
                }
            }
        }
        // Another letter may have been typed for the space.
        for gap in 0..=misspelt as usize {
            for end in 2..word.len().saturating_sub(1 + gap) {
                let halves = [&word[..end], &word[end + gap..]];
                let fits = |half: &&[u8]| vocabulary.knows(half) || (gap == 0 && half.len() >= 3);
                if halves.iter().all(fits) {
                    replace(at, 1, &halves);
                }
            }
        }
    }
    found.sort();
    found.into_iter().take(MAX_RESPACINGS).map(|found| found.2).collect()
}

/// The mentions with one spelling of a part.
struct Run<'a> {
    term: Term,
    part: usize,
    alike: u8,
    alone: &'a [Posting],
    with_others: &'a [Posting],
}

impl Run<'_> {
    fn len(&self) -> usize {
        self.alone.len() + self.with_others.len()
    }
}

pub(crate) struct Lookup<'a> {
    reading: &'a Reading,
    bearers: &'a Bearers,
    /// The most alike first.
    runs: Vec<Run<'a>>,
    weights: [f32; MAX_PARTS],
}

impl Lookup<'_> {
    pub fn weight(&self, word: &Word) -> f32 {
        self.reading.parts.iter().position(|part| part == word).map_or(16.0, |at| self.weights[at])
    }

    /// How many mentions have each spelling. Those that agree only by sound are left out, since counting their bearers
    /// would rank such names below strangers who share one word.
    pub fn bearers(&self) -> impl Iterator<Item = (Term, usize)> {
        self.runs.iter().filter(|run| run.alike != (BY_SOUND * SAME as f32) as u8).map(|run| (run.term, run.len()))
    }

    /// The mentions that have spellings of several parts, and perhaps some others, with how alike each part is and how
    /// many words they have.
    /// It leaves them in `listed`, and overwrites `seen`.
    fn intersect(&self, [seen, listed]: &mut [MentionSet; 2]) -> HashMap<u32, ([u8; MAX_PARTS], u8), FixedState> {
        let mut postings = [0; MAX_PARTS];
        self.runs.iter().for_each(|run| postings[run.part] += run.with_others.len());
        // Most postings are of the commonest part, and those are read only once.
        let commonest = (0..MAX_PARTS).max_by_key(|&part| postings[part]).unwrap_or(0);
        let rarer = || self.runs.iter().filter(|run| run.part != commonest);
        let mut found = HashMap::default();
        let mut note = |posting: Posting, run: &Run| {
            let alike = &mut found.entry(posting.mention()).or_insert(([0; MAX_PARTS], posting.words())).0[run.part];
            *alike = run.alike.max(*alike);
        };
        listed.clear();
        if rarer().next().is_some() {
            seen.clear();
            for run in rarer() {
                let mentions = run.with_others.iter().map(|it| it.mention());
                mentions.filter(|&it| !seen.insert(it)).for_each(|it| _ = listed.insert(it));
            }
            for run in self.runs.iter().filter(|run| run.part == commonest) {
                for &posting in run.with_others.iter().filter(|it| seen.contains(it.mention())) {
                    listed.insert(posting.mention());
                    note(posting, run);
                }
            }
            for run in rarer() {
                run.with_others.iter().filter(|it| listed.contains(it.mention())).for_each(|&it| note(it, run));
            }
        }
        found
    }

    /// Offers every mention that has any of the spellings, and may be among the best. It overwrites the sets.
    pub fn offer(&self, best: &mut Best, sets: &mut [MentionSet; 2]) {
        let parts = self.reading.parts.len();
        let total = self.weights[..parts].iter().sum::<f32>() * SAME as f32;
        let shares = self.weights.map(|weight| QUERY_SHARE * weight / total);
        let per_word: [f32; 16] =
            std::array::from_fn(|words| (1.0 - QUERY_SHARE) / (words.max(1) as f32 * SAME as f32));
        let all_same: [u8; MAX_PARTS] = std::array::from_fn(|at| if at < parts { SAME } else { 0 });

        // The bits of positive floats sort as the floats do.
        let estimate = |alike: [u8; MAX_PARTS], words: usize| {
            let per_word = per_word[words % 16];
            let sum: f32 = alike.iter().zip(shares).map(|(&alike, share)| alike as f32 * (share + per_word)).sum();
            match self.reading.guessed {
                true if alike[..parts].contains(&0) => 0,
                true => (sum * 0.97).to_bits(),
                false if alike == all_same && words.min(MAX_PARTS) == parts => SAME_WORDS,
                false => sum.to_bits(),
            }
        };
        let start = self.bearers.start;
        for (mention, (alike, words)) in self.intersect(sets) {
            best.offer((estimate(alike, words.into()), start + mention));
        }
        // Each of the rest has one part. Its estimate is highest if its name is short, and newer ones win ties.
        let [_, listed] = sets;
        for run in &self.runs {
            let alike = std::array::from_fn(|at| if at == run.part { run.alike } else { 0 });
            for (postings, fewest_words) in [(run.alone, 1), (run.with_others, 2)] {
                let highest = estimate(alike, fewest_words);
                for &posting in postings.iter().rev() {
                    if !best.has_room_for((highest, start + posting.mention())) {
                        break;
                    }
                    if listed.insert(posting.mention()) {
                        best.offer((estimate(alike, posting.words().into()), start + posting.mention()));
                    }
                }
            }
        }
    }
}

/// The best candidates so far.
pub(crate) struct Best {
    room: usize,
    /// Mentions before this number are gone.
    first: u32,
    floor: u64,
    kept: Vec<u64>,
}

/// One number sorts much faster than a pair does.
fn packed((estimate, number): Candidate) -> u64 {
    u64::from(estimate) << 32 | u64::from(number)
}

impl Best {
    pub fn new(room: usize, first: u32) -> Self {
        Self { room, first, floor: packed((THRESHOLD.to_bits(), 0)), kept: Vec::new() }
    }

    #[inline]
    fn has_room_for(&self, candidate: Candidate) -> bool {
        packed(candidate) >= self.floor
    }

    #[inline]
    fn offer(&mut self, candidate: Candidate) {
        if self.has_room_for(candidate) && candidate.1 >= self.first {
            self.kept.push(packed(candidate));
            if self.kept.len() / 2 > self.room {
                self.drop_the_worst();
            }
        }
    }

    fn drop_the_worst(&mut self) {
        self.floor = *self.kept.select_nth_unstable_by_key(self.room, |&it| Reverse(it)).1;
        self.kept.truncate(self.room);
    }

    /// Best first.
    pub fn into_sorted(mut self) -> Vec<Candidate> {
        if self.kept.len() > self.room {
            self.drop_the_worst();
        }
        self.kept.sort_unstable_by_key(|&it| Reverse(it));
        self.kept.into_iter().map(|it| ((it >> 32) as u32, it as u32)).collect()
    }
}
