//! Fits `data/transliteration.txt` by expectation maximisation, from the `train.tsv` of `tools/linkage-sets.py`.
//!
//!     cargo run -p floodline-names --example train < OUT/train.tsv > transliteration.txt

use std::collections::BTreeMap;

use floodline_names::training::{SLOTS, SYMBOLS, Writing, contexts, symbol, written_words};

/// The first rounds ignore a letter's neighbours, so that every context starts from the same alignment.
const ROUNDS: (usize, usize) = (5, 5);
/// A context's counts are added to this many observations' worth of its shorter context.
const SMOOTHING: f64 = 8.0;
/// Of each writing's longer contexts, only so many of the most informative are kept.
const MAX_CONTEXTS: usize = 600;
/// The share of pairs that are no transliteration of each other, such as those whose words are in another order.
const OUTLIERS: f64 = 0.2;

type Slots = [[f64; SYMBOLS]; SLOTS];
/// A context is a letter, or that with the next, or those with the one before.
type Table = BTreeMap<Vec<usize>, Slots>;
/// A word, its Latin spelling, and the weight of the pair.
type Pairs = BTreeMap<(Vec<u8>, Vec<u8>), f64>;

fn main() {
    let mut all = BTreeMap::<Writing, Pairs>::new();
    for line in std::io::stdin().lines().map_while(Result::ok) {
        let (latin, other) = line.split_once('\t').expect("a line has two names");
        let (latin, other) = (written_words(latin), written_words(other));
        for (latin, (word, writing)) in [(&latin[0], &other[0]), (&latin[latin.len() - 1], &other[other.len() - 1])] {
            let is_plain = word.iter().chain(&latin.0).all(u8::is_ascii_alphabetic);
            if is_plain && (*writing != Writing::Latin || *word != latin.0) {
                *all.entry(*writing).or_default().entry((word.to_vec(), latin.0.to_vec())).or_default() += 1.0;
            }
        }
    }
    // Common names count for more, but must not drown the others.
    all.values_mut().flat_map(|pairs| pairs.values_mut()).for_each(|weight| *weight = weight.powf(0.7));
    let mut letters = [[0.0; SYMBOLS]; SYMBOLS];
    for ((_, latin), weight) in all.values().flatten() {
        contexts(latin).for_each(|[_, letter, after]| letters[letter][after] += weight);
    }
    let letters = letters.map(normalised);
    println!("# Written by examples/train.rs. Fitted to Wikidata's names (CC0), as collected by Merhav and Ash and by");
    println!("# OpenSanctions. A line has a letter in its context, and then what each of its slots writes, by shares.");
    println!("= Letters");
    letters.iter().enumerate().for_each(|(letter, next)| print_line(&[letter], &[*next]));
    for (writing, pairs) in &all {
        println!("= {writing:?}");
        let (table, counts) = fit(pairs, &letters);
        most_informative(&table, &counts).into_iter().for_each(|context| print_line(context, &table[context]));
    }
}

fn normalised(counts: [f64; SYMBOLS]) -> [f64; SYMBOLS] {
    let total: f64 = counts.iter().sum();
    counts.map(|count| count / total)
}

fn shorter(context: &[usize]) -> &[usize] {
    if context.len() == 3 { &context[1..] } else { &context[..context.len() - 1] }
}

/// A letter mostly writes itself, and then nothing.
fn first_guess(letter: usize) -> Slots {
    let mostly = |usual| normalised(std::array::from_fn(|symbol| if symbol == usual { 100.0 } else { 1.0 }));
    std::array::from_fn(|slot| mostly(if slot == 0 { letter } else { 0 }))
}

/// The chances, and the counts behind them.
fn fit(pairs: &Pairs, letters: &[[f64; SYMBOLS]; SYMBOLS]) -> (Table, Table) {
    let mut table: Table = (0..SYMBOLS).map(|letter| (vec![letter], first_guess(letter))).collect();
    let mut counts = Table::new();
    for round in 0..ROUNDS.0 + ROUNDS.1 {
        counts.clear();
        for ((word, latin), weight) in pairs {
            let by_chance: f64 = contexts(latin).map(|[_, letter, after]| letters[letter][after]).product();
            count(&table, word, latin, *weight, by_chance * OUTLIERS, &mut counts);
        }
        for length in [3, 2] {
            for (context, own) in counts.clone().iter().filter(|(context, _)| context.len() == length) {
                let sums = counts.entry(shorter(context).to_vec()).or_default().as_flattened_mut();
                sums.iter_mut().zip(own.as_flattened()).for_each(|(sum, count)| *sum += count);
            }
        }
        for length in 1..=if round < ROUNDS.0 { 1 } else { 3 } {
            for (context, own) in counts.iter().filter(|(context, _)| context.len() == length) {
                let prior = table.get(shorter(context)).copied().unwrap_or_else(|| first_guess(context[0]));
                let slot = |at: usize| normalised(std::array::from_fn(|it| own[at][it] + SMOOTHING * prior[at][it]));
                table.insert(context.clone(), std::array::from_fn(slot));
            }
        }
    }
    (table, counts)
}

/// Adds how often each slot is expected to have written each letter of `latin`, by the forward-backward algorithm.
fn count(table: &Table, word: &[u8], latin: &[u8], weight: f64, as_outlier: f64, counts: &mut Table) {
    let longest = |it: [usize; 3]| table.get(&it[..]).or(table.get(&it[1..])).unwrap_or(&table[&it[1..2]]);
    let slots: Vec<_> = contexts(word).flat_map(longest).collect();
    let latin: Vec<_> = latin.iter().map(|&letter| symbol(letter)).collect();
    let mut forward = vec![vec![0.0; latin.len() + 1]; slots.len() + 1];
    let mut backward = forward.clone();
    (forward[0][0], backward[slots.len()][latin.len()]) = (1.0, 1.0);
    // From so many letters written, to so many, by writing this symbol.
    let steps = || (0..=latin.len()).map(|at| (at, at, 0)).chain((0..latin.len()).map(|at| (at, at + 1, latin[at])));
    for (slot, from_end) in (0..slots.len()).zip((0..slots.len()).rev()) {
        for (from, to, symbol) in steps() {
            forward[slot + 1][to] += forward[slot][from] * slots[slot][symbol];
            backward[from_end][from] += backward[from_end + 1][to] * slots[from_end][symbol];
        }
    }
    let scale = weight / (backward[0][0] + as_outlier);
    for (nth, context) in contexts(word).enumerate() {
        for (counts, slot) in counts.entry(context.to_vec()).or_default().iter_mut().zip(nth * SLOTS..) {
            for (from, to, symbol) in steps() {
                counts[symbol] += scale * forward[slot][from] * slots[slot][symbol] * backward[slot + 1][to];
            }
        }
    }
}

/// Every single letter, and the longer contexts that add most to the likelihood. The shorter come first.
fn most_informative<'a>(table: &'a Table, counts: &Table) -> Vec<&'a Vec<usize>> {
    let gain = |context: &[usize]| -> f64 {
        let Some(prior) = table.get(shorter(context)) else { return f64::INFINITY };
        let ratios = table[context].as_flattened().iter().zip(prior.as_flattened()).map(|(own, prior)| own / prior);
        counts[context].as_flattened().iter().zip(ratios).map(|(count, ratio)| count * ratio.ln()).sum()
    };
    let mut kept: Vec<_> = table.keys().collect();
    kept.sort_by_cached_key(|context| std::cmp::Reverse(gain(context) as u64));
    kept.truncate(SYMBOLS + MAX_CONTEXTS);
    kept.sort_by_key(|context| (context.len(), *context));
    kept
}

/// A single letter's shares are in thousandths. A longer context falls back on those, so fiftieths are enough for it.
fn print_line(context: &[usize], slots: &[[f64; SYMBOLS]]) {
    let letter = |symbol: usize| char::from(b"_abcdefghijklmnopqrstuvwxyz"[symbol]);
    let scale = if context.len() == 1 { 1000.0 } else { 50.0 };
    let list = |chances: &[f64; SYMBOLS]| -> String {
        let shares = chances.iter().map(|chance| (chance * scale).round()).enumerate().filter(|it| it.1 > 0.0);
        shares.map(|(symbol, share)| format!("{}{share}", letter(symbol))).collect()
    };
    let context: String = context.iter().map(|&symbol| letter(symbol)).collect();
    println!("{context} {}", slots.iter().map(list).collect::<Vec<_>>().join(" "));
}
