//! Cuts a story down to the few lines that it needs to break a clause.

use floodline_check::Clause;
use rayon::prelude::*;

use super::verdict_on;

/// Takes out ever smaller runs of lines, for as long as the clause stays broken.
pub fn shrink(story: &str, clause: Clause) -> String {
    let breaks = |lines: &[&str]| {
        verdict_on(&lines.join("\n")).is_ok_and(|verdict| verdict.violated().any(|(broken, _)| broken == clause))
    };
    let mut lines: Vec<_> = story.lines().collect();
    loop {
        let before = lines.len();
        for run in (0..=lines.len().max(1).ilog2()).rev().map(|power| 1 << power) {
            let mut from = 0;
            loop {
                let without = |at: usize| [&lines[..at], &lines[(at + run).min(lines.len())..]].concat();
                let starts: Vec<_> = (from..lines.len()).step_by(run).collect();
                let mut batches = starts.chunks(rayon::current_num_threads());
                let Some(&at) = batches.find_map(|batch| batch.par_iter().find_first(|at| breaks(&without(**at))))
                else {
                    break;
                };
                (lines, from) = (without(at), at);
            }
        }
        if lines.len() == before {
            return lines.join("\n") + "\n";
        }
    }
}
