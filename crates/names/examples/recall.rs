//! Measures the index on labelled name sets, beside padded trigrams ranked by BM25.
//!
//! Each set is a file of tab-separated lines: `name`, a label and a name, or `query`, a label and
//! what was typed. `tools/name-sets.py` and `tools/linkage-sets.py` make some.
//! A query is recalled if the name with its label, or
//! an exact namesake, is among the first 10. It alerts if that name is likely, and has a false alert if any other is.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "a measurement, not part of a device")]

use std::collections::HashMap;
use std::time::Instant;

use floodline_disk::{Disk, MemoryDisk, Table};
use floodline_names::{Linker, Mention, NameIndex, Person};
use floodline_record::RecordId;

const FIRST: usize = 10;
/// A linker is for open reports, so it is given no more names than this.
const MAX_LINKED: usize = 200_000;
const BANDS: [f32; 8] = [0.0, 0.001, 0.01, 0.1, 0.3, 0.5, 0.9, 0.99];

/// For each band of probability: its hits, the sum of their probabilities, and how many of them are true.
type Calibration = [[f64; 3]; BANDS.len()];

fn main() -> std::io::Result<()> {
    println!(
        "| set | names | queries | index | BM25 | BM25, romanised | alerts | false alerts | log loss | mean ms | p99 ms | open ms | worst flush ms | bytes a name | linker alerts | linker ms |"
    );
    println!("|{}", " --- |".repeat(16));
    let mut calibration = Calibration::default();
    for path in std::env::args().skip(1) {
        let text = std::fs::read_to_string(&path)?;
        let lines = |kind| -> Vec<(&str, &str)> {
            text.lines().filter_map(|line| line.strip_prefix(kind)?.split_once('\t')).collect()
        };
        let set = std::path::Path::new(&path).file_stem().unwrap_or_default().to_string_lossy();
        measure(&set, &lines("name\t"), &lines("query\t"), &mut calibration);
    }
    println!("\n| probability from | hits | mean probability | share that are true |\n|{}", " --- |".repeat(4));
    for (from, [hits, predicted, true_ones]) in BANDS.iter().zip(calibration) {
        println!("| {from} | {hits} | {:.4} | {:.4} |", predicted / hits, true_ones / hits);
    }
    Ok(())
}

fn measure(set: &str, names: &[(&str, &str)], queries: &[(&str, &str)], calibration: &mut Calibration) {
    let milliseconds = |since: Instant| since.elapsed().as_secs_f64() * 1e3;
    let mut disk = MemoryDisk::new(u64::MAX);
    let mut index = NameIndex::open(&disk);
    let mut worst_flush = 0f64;
    for (batch, start) in names.chunks(1000).zip((0..).step_by(1000)) {
        let began = Instant::now();
        for (&(_, name), seq) in batch.iter().zip(start..) {
            index.add(Mention {
                record: RecordId { seq, ..Default::default() },
                field: "name".into(),
                name: name.into(),
            });
        }
        index.flush(&mut disk);
        worst_flush = worst_flush.max(milliseconds(began));
        disk.commit().expect("the disk has no cap");
    }
    let began = Instant::now();
    let index = NameIndex::open(&disk);
    let open = milliseconds(began);

    let by_label: HashMap<&str, &str> = names.iter().copied().collect();
    let recall = |search: &mut dyn FnMut(&str) -> Vec<usize>| {
        let recalled =
            queries.iter().filter(|(label, typed)| search(typed).iter().any(|&at| names[at].1 == by_label[label]));
        recalled.count() as f64 / queries.len() as f64
    };
    let mut times = Vec::new();
    let (mut alerts, mut false_alerts, mut loss, mut labels) = (0, 0, 0.0, queries.iter().map(|query| query.0));
    let ours = recall(&mut |typed| {
        let began = Instant::now();
        let found = index.search(&disk, typed, FIRST);
        times.push(milliseconds(began));
        let label = labels.next().expect("each query is asked once");
        let likely = || found.iter().filter(|hit| hit.1.is_likely).map(|hit| hit.0.name == by_label[label]);
        alerts += usize::from(likely().any(|is_true| is_true));
        false_alerts += usize::from(likely().any(|is_true| !is_true));
        let mut of_the_truth = 0.0;
        for (mention, likeness) in &found {
            let (is_true, probability) =
                (names[mention.record.seq as usize].0 == label, f64::from(likeness.probability));
            let band = &mut calibration[BANDS.partition_point(|&from| from <= likeness.probability) - 1];
            *band = [band[0] + 1.0, band[1] + probability, band[2] + f64::from(is_true)];
            match is_true {
                true => of_the_truth = probability,
                false => loss -= (1.0 - probability).ln(),
            }
        }
        loss -= of_the_truth.max(1.0 / names.len() as f64).ln();
        found.iter().map(|found| found.0.record.seq as usize).collect()
    });
    let [plain, romanised] = [str::to_lowercase, |name: &str| any_ascii::any_ascii(name).to_lowercase()].map(|fold| {
        let trigrams = Trigrams::new(names.iter().map(|name| fold(name.1)));
        recall(&mut |typed| trigrams.search(&fold(typed)))
    });
    let mut linker = Linker::default();
    names.iter().enumerate().take(MAX_LINKED).for_each(|(at, name)| linker.insert(at, Person::named(name.1)));
    let began = Instant::now();
    let linked = recall(&mut |typed| linker.matches(&Person::named(typed)).iter().map(|found| found.0).collect());
    let linking = milliseconds(began) / queries.len() as f64;
    times.sort_by(f64::total_cmp);
    println!(
        "| {set} | {} | {} | {ours:.3} | {plain:.3} | {romanised:.3} | {:.3} | {:.3} | {:.3} | {:.2} | {:.2} | {open:.0} | {worst_flush:.0} | {:.1} | {linked:.3} | {linking:.3} |",
        names.len(),
        queries.len(),
        alerts as f64 / queries.len() as f64,
        false_alerts as f64 / queries.len() as f64,
        loss / queries.len() as f64,
        times.iter().sum::<f64>() / times.len() as f64,
        times[times.len() * 99 / 100],
        disk.bytes(Table::Names) as f64 / names.len() as f64,
    );
}

/// The baseline.
struct Trigrams {
    postings: HashMap<[char; 3], Vec<(u32, f32)>>,
    lengths: Vec<f32>,
    mean_length: f32,
}

impl Trigrams {
    const K1: f32 = 1.2;
    const B: f32 = 0.75;

    /// Sorted, with each word padded by two spaces before and one after.
    fn of(name: &str) -> Vec<[char; 3]> {
        let mut all = Vec::new();
        for word in name.split_whitespace() {
            let padded: Vec<char> = format!("  {word} ").chars().collect();
            all.extend(padded.windows(3).map(|three| [three[0], three[1], three[2]]));
        }
        all.sort_unstable();
        all
    }

    fn new(names: impl Iterator<Item = String>) -> Self {
        let (mut postings, mut lengths) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        for (name, at) in names.zip(0..) {
            let trigrams = Self::of(&name);
            for same in trigrams.chunk_by(|a, b| a == b) {
                postings.entry(same[0]).or_default().push((at, same.len() as f32));
            }
            lengths.push(trigrams.len() as f32);
        }
        let mean_length = (lengths.iter().map(|&length| length as f64).sum::<f64>() / lengths.len() as f64) as f32;
        Self { postings, lengths, mean_length }
    }

    fn search(&self, typed: &str) -> Vec<usize> {
        let mut scores = vec![0f32; self.lengths.len()];
        for postings in Self::of(typed).iter().filter_map(|trigram| self.postings.get(trigram)) {
            let rarity = (1.0 + ((scores.len() - postings.len()) as f32 + 0.5) / (postings.len() as f32 + 0.5)).ln();
            for &(at, count) in postings {
                let norm = 1.0 - Self::B + Self::B * self.lengths[at as usize] / self.mean_length;
                scores[at as usize] += rarity * count * (Self::K1 + 1.0) / (count + Self::K1 * norm);
            }
        }
        let mut found: Vec<usize> = (0..scores.len()).filter(|&at| scores[at] > 0.0).collect();
        if found.len() > FIRST {
            found.select_nth_unstable_by(FIRST, |&a, &b| scores[b].total_cmp(&scores[a]).then(b.cmp(&a)));
            found.truncate(FIRST);
        }
        found
    }
}
