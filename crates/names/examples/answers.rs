//! Prints every answer of the index to a set's queries, so that two builds can be compared with `cmp`.
//!
//!     cargo run --release -p floodline-names --example answers -- SET.tsv LIMIT [MIN_SCORE [agreeing]] > answers.txt
//!
//! `recall.rs` describes a set. The mean time of a search goes to standard error.

#![allow(clippy::disallowed_methods, reason = "a measurement, not part of a device")]

use std::error::Error;
use std::io::Write;
use std::time::{Duration, Instant};

use floodline_disk::{Disk, MemoryDisk};
use floodline_names::{Mention, NameIndex, Query, THRESHOLD};
use floodline_record::RecordId;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args());
    let [_, path, limit, rest @ ..] = &arguments[..] else { return Err("give a set and a limit".into()) };
    let min_score = rest.first().map_or(Ok(THRESHOLD), |score| score.parse())?;
    let only_agreeing = rest.get(1).is_some_and(|word| word == "agreeing");
    let (text, limit) = (std::fs::read_to_string(path)?, limit.parse()?);
    let lines = |kind| text.lines().filter_map(move |line| Some(line.strip_prefix(kind)?.split_once('\t')?.1));
    let mut disk = MemoryDisk::new(u64::MAX);
    let mut index = NameIndex::open(&disk);
    for (name, seq) in lines("name\t").zip(0..) {
        index.add(Mention { record: RecordId { seq, ..Default::default() }, field: "name".into(), name: name.into() });
    }
    index.flush(&mut disk);
    disk.commit()?;
    let _in_memory = index.searcher(&disk);
    let (mut out, mut taken) = (std::io::BufWriter::new(std::io::stdout()), Duration::ZERO);
    for query in lines("query\t") {
        let began = Instant::now();
        let (found, has_more) =
            index.search_some(&disk, &Query { name: query.into(), limit, min_score, only_agreeing });
        taken += began.elapsed();
        let hits = found.iter().map(|(it, like)| (it.record.seq, like.score, like.probability, like.is_likely));
        writeln!(out, "{query}\t{has_more}\t{:?}", Vec::from_iter(hits))?;
    }
    eprintln!("{:.2} ms a search", taken.as_secs_f64() * 1e3 / lines("query\t").count() as f64);
    Ok(())
}
