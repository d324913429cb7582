//! Thousands of names, each of which is compared with millions of others.

use std::collections::{BTreeMap, BTreeSet};

use crate::evidence::{Population, is_evidence, weigh};
use crate::name::{Agreement, Name};
use crate::part::{Fit, Part};
use crate::sounds::Script;
use crate::spelling::Word;

/// What is remembered of words that have been looked up is forgotten at this many, which take about 5 MB.
const MAX_REMEMBERED: usize = 30_000;

/// Names that `compare` finds different are likely in a search from a probability of 0.5, and a mark must cover at least
/// those. Below a third, a name could qualify with only one word in its favour. `journal/comparing-names.md` has the figures.
const PROTECTED_FROM: f32 = 1.0 / 3.0;

/// Whether a mark of "do not disclose" on one name covers the other. Every word is taken to be rare, which gives the
/// highest probability that a search could. So the answer is the same on every device, whatever other names it has.
pub fn mark_covers(one: &Name, other: &Name) -> bool {
    one.compare(other) > Agreement::Different || weigh([one, other], &Population::UNKNOWN).probability >= PROTECTED_FROM
}

type Spelling = (Word, Script, bool);

fn spelling(part: &Part) -> Spelling {
    (part.spelt.clone(), part.script, part.is_joined)
}

/// Finds, for any name, those of its own that agree with it. It gives what comparing every pair would, but compares
/// only the names that have like words.
pub struct Lookalikes<K> {
    /// It also finds the names that are `Different`, if `mark_covers` them.
    is_for_marks: bool,
    /// Names are kept as text, which takes a tenth of the memory of a `Name`.
    names: Vec<Listed<K>>,
    /// Each word of those names, with the positions of the names that have it. Joined words are in the second list.
    words: [Vec<(Part, Vec<u32>)>; 2],
    positions: BTreeMap<Spelling, usize>,
    /// The positions of the names that have each [`Name::as_one_run`].
    runs: BTreeMap<Word, Vec<usize>>,
    /// For a word that has been looked up, and for each list: how much of it has been searched, and what fitted.
    remembered: BTreeMap<Spelling, [(usize, Vec<u32>); 2]>,
}

struct Listed<K> {
    text: Box<str>,
    is_brief: bool,
    key: K,
}

impl<K> Default for Lookalikes<K> {
    fn default() -> Self {
        Self {
            is_for_marks: false,
            names: Vec::new(),
            words: Default::default(),
            positions: BTreeMap::new(),
            runs: BTreeMap::new(),
            remembered: BTreeMap::new(),
        }
    }
}

impl<K> Lookalikes<K> {
    pub fn for_marks() -> Self {
        Self { is_for_marks: true, ..Self::default() }
    }

    pub fn add(&mut self, text: &str, key: K) {
        let name = Name::new(text);
        for part in name.pieces() {
            let list = &mut self.words[usize::from(part.is_joined)];
            let at = *self.positions.entry(spelling(part)).or_insert_with(|| {
                list.push((part.clone(), Vec::new()));
                list.len() - 1
            });
            list[at].1.push(self.names.len() as u32);
        }
        if let Some(run) = name.as_one_run() {
            self.runs.entry(run).or_default().push(self.names.len());
        }
        self.names.push(Listed { text: text.into(), is_brief: name.is_brief(), key });
    }

    /// The key of each name that agrees with this one, in the order in which they were added.
    pub fn of(&mut self, text: &str) -> Vec<(&K, Agreement)> {
        if self.names.is_empty() {
            return Vec::new();
        }
        if self.remembered.len() >= MAX_REMEMBERED {
            self.remembered.clear();
        }
        let (name, mut candidates) = (Name::new(text), BTreeSet::new());
        candidates.extend(name.as_one_run().and_then(|run| self.runs.get(&run)).into_iter().flatten());
        // For each name, the first of the query's words that it has. A second makes it a candidate.
        let mut first_shared = vec![u8::MAX; self.names.len()];
        for (nth, part) in name.pieces().enumerate() {
            // A joined word seldom comes again, so it is not worth remembering.
            let mut once = Default::default();
            let found = if part.is_joined { &mut once } else { self.remembered.entry(spelling(part)).or_default() };
            for (list, (searched, fitting)) in self.words.iter().zip(found).take(if part.is_joined { 1 } else { 2 }) {
                let fits = |&at: &usize| {
                    part.fit(&list[at].0) > Some(Fit::Initial) || (self.is_for_marks && is_evidence(part, &list[at].0))
                };
                fitting.extend((*searched..list.len()).filter(fits).map(|at| at as u32));
                *searched = list.len();
                for (word, bearers) in fitting.iter().map(|&at| &list[at as usize]) {
                    let is_enough = part.is_joined || word.is_joined || name.is_brief();
                    for at in bearers.iter().map(|&at| at as usize) {
                        first_shared[at] = first_shared[at].min(nth as u8);
                        if is_enough || self.names[at].is_brief || first_shared[at] != nth as u8 {
                            candidates.insert(at);
                        }
                    }
                }
            }
        }
        let candidates = candidates.into_iter().map(|at| &self.names[at]);
        let agreeing = candidates.filter_map(|listed| {
            let theirs = Name::new(&listed.text);
            let agreement = name.compare(&theirs);
            let agrees = agreement > Agreement::Different || (self.is_for_marks && mark_covers(&theirs, &name));
            agrees.then_some((&listed.key, agreement))
        });
        agreeing.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::compare;

    #[test]
    fn a_mark_covers_every_name_that_a_search_calls_likely() {
        let given = "Dolores|Lola|Ousmane|Usman|Wojciech|Wojtek|George|ジョージ|Charles|Чарльз|Fatima|Karim|كريم|D.|";
        let family =
            ["Etxeberria", "Echeverria", "Diallo", "Jalloh", "Wright", "ライト", "Hughes", "Хьюз", "Khan", "خان"];
        let names = Vec::from_iter(given.split('|').flat_map(|given| family.map(|family| format!("{given} {family}"))));
        let mut marks = Lookalikes::for_marks();
        names.iter().for_each(|name| marks.add(name, name));
        for name in &names {
            let found: Vec<_> = marks.of(name).into_iter().map(|(marked, _)| *marked).collect();
            for marked in &names {
                let is_likely = crate::similarity(marked, name) >= crate::LIKELY;
                let is_covered = mark_covers(&Name::new(marked), &Name::new(name));
                assert!(found.contains(&marked) == is_covered && (is_covered || !is_likely), "{marked} and {name}");
            }
        }
    }

    #[test]
    fn the_shortcut_finds_exactly_what_comparing_every_pair_does() {
        let given = "Ana|Anna Maria|Muhammad|Md.|Abd al Rahman|Abdalrahman|Иван|Ivan|Bill|William|W.|Mrs|محمد|K P|";
        let family = ["Ruiz", "Ruis", "Qasim", "Kassem", "Carvalho Duarte", "Duarte", "Li", "w/o Ivan Li", "قاسم", ""];
        let names = given.split('|').flat_map(|given| family.map(|family| format!("{given} {family}")));
        let names: Vec<_> =
            names.chain(["山田 花", "山田花", "สมชาย ใจดี", "พันเอกสมชาย ใจดี"].map(String::from)).collect();
        let mut lookalikes = Lookalikes::default();
        // Adding in two halves checks what is remembered between them.
        for added in [0..names.len() / 2, names.len() / 2..names.len()] {
            added.clone().for_each(|at| lookalikes.add(&names[at], at));
            for name in &names {
                let expected = (0..added.end).map(|at| (at, compare(name, &names[at])));
                let expected: Vec<_> = expected.filter(|(_, it)| *it > Agreement::Different).collect();
                let found: Vec<_> = lookalikes.of(name).into_iter().map(|(at, it)| (*at, it)).collect();
                assert_eq!(found, expected, "{name}");
            }
        }
    }
}
