//! The importer's check on itself: no filled cell of a row that it takes may vanish.

use std::collections::BTreeSet;

use floodline_sheets::{Row, comparable, one_line};

use super::rows::plain;

/// Checks that each of a row's cells is in one of the texts that are `kept` of it, unless its column `is_converted` to
/// another form. The reader has remarked on placeholders and faulty cells, and the plan lists a form's own columns.
///
/// A failure is a bug. It stops a debug build, and in a release it leaves the row out, so that nothing is lost unseen.
pub fn check<'a>(
    row: Row,
    kept: impl Iterator<Item = &'a str>,
    is_converted: impl Fn(&str) -> bool,
) -> Result<(), String> {
    if row.is_literal() {
        return Ok(());
    }
    let lines: BTreeSet<_> = kept.flat_map(str::lines).collect();
    let has = |text: &str| lines.contains(text) || lines.iter().any(|line| line.contains(text));
    // A part of a name is not repeated if the whole name has it, in whatever case.
    let has_words =
        |cell: &str| comparable(cell).split(' ').all(|word| lines.iter().any(|it| comparable(it).contains(word)));
    let is_kept = |&(column, cell): &(&str, &str)| {
        is_converted(column)
            || cell.lines().all(has)
            || has(&plain(row, column))
            || (column.ends_with("name") && has_words(cell))
            || (column == "age" && plain(row, column) == "0")
    };
    let other = row.others().find(|(heading, cell)| !has(&format!("{heading}: {}", one_line(cell))));
    let lost = other.or_else(|| row.wanted().find(|cell| !is_kept(cell))).map(|(heading, _)| heading);
    debug_assert_eq!(lost, None, "every cell of line {} is stored", row.line());
    lost.map_or(Ok(()), |heading| Err(say!("exchange.cell_has_no_place", heading = heading)))
}
