//! Remarks on the rows that add somebody who is likely to be counted twice. An import never joins two people by itself.

use std::collections::{BTreeMap, BTreeSet};

use floodline_sheets::Row;

use super::left_out::Facts;
use super::rows;
use crate::exchange::Import;
use crate::problem::Outcome;

/// So that a file of many doubles does not crowd the other remarks out of the report.
const MAX_REMARKS: usize = 100;

/// For each row that has the same cells as an earlier one, its line and that one's.
pub fn repeated_rows<'a>(all: impl Iterator<Item = Row<'a>>) -> BTreeMap<u64, u64> {
    let mut firsts = BTreeMap::new();
    let lines = all.map(|row| (row.line(), *firsts.entry(rows::source(row)).or_insert(row.line())));
    lines.filter(|(line, first)| line != first).collect()
}

/// `added` has the lines of the rows that make new entries. Call it before they are written.
pub async fn remark(
    import: &Import,
    mut repeats: BTreeMap<u64, u64>,
    all: &[Facts],
    added: &BTreeSet<u64>,
) -> Outcome<()> {
    let mut remarks = BTreeMap::new();
    let deaths = BTreeMap::from_iter(all.iter().filter(|it| it.is_dead).map(|it| (it.line, it)));
    for facts in deaths.values().filter(|it| added.contains(&it.line)) {
        if let Some(&other) = facts.namesakes.iter().find(|&line| *line != facts.line && deaths.contains_key(line)) {
            repeats.entry(facts.line).or_insert(other);
        } else if facts.entries(&import.device).await?.iter().any(|(entry, _)| entry.says("dead")) {
            remarks.insert(facts.line, say!("exchange.dead_already", name = facts.name));
        }
    }
    let repeats = repeats.into_iter().filter(|(line, _)| added.contains(line));
    remarks.extend(repeats.map(|(line, other)| (line, say!("exchange.may_be_a_double", line = other))));
    let more = remarks.len().saturating_sub(MAX_REMARKS);
    for (nth, (line, remark)) in remarks.into_iter().take(MAX_REMARKS + 1).enumerate() {
        import.remark(line, if nth < MAX_REMARKS { remark } else { say!("exchange.more_doubles", count = more) });
    }
    Ok(())
}
