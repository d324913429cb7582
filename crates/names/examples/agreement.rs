//! Measures `compare` on labelled pairs of names, which `tools/name-pairs.py` writes.
//!
//! For each set it prints the share of pairs that a mark would cover, that would alert a family, and that the kiosk
//! would answer. High is good for true pairs, and low for false ones.

use std::collections::BTreeMap;

use floodline_names::{Agreement, Name, compare, mark_covers};

fn main() -> std::io::Result<()> {
    let text = std::fs::read_to_string(std::env::args().nth(1).expect("give a file of pairs"))?;
    let mut sets = BTreeMap::<_, Vec<_>>::new();
    for line in text.lines() {
        let [set, is_true, one, other] = line.split('\t').collect::<Vec<_>>()[..] else { panic!("not a pair: {line}") };
        sets.entry((set, is_true))
            .or_default()
            .push((compare(one, other), mark_covers(&Name::new(one), &Name::new(other))));
    }
    println!("| set | one person | pairs | mark | alert | kiosk |\n|{}", " --- |".repeat(6));
    for ((set, is_true), found) in sets {
        let share = |least| found.iter().filter(|it| it.0 >= least).count() as f64 / found.len() as f64;
        let mark = found.iter().filter(|it| it.1).count() as f64 / found.len() as f64;
        let [alert, kiosk] = [Agreement::Possible, Agreement::Likely].map(share);
        println!("| {set} | {is_true} | {} | {mark:.3} | {alert:.3} | {kiosk:.3} |", found.len());
    }
    Ok(())
}
