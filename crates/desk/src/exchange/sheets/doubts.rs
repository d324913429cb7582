//! Cells whose meaning only a person can give. Their rows are left out until then, and the rest of the file is imported.

use std::collections::{BTreeMap, BTreeSet};

use floodline_sheets::{DATA, Row, SKIP, Sheet, comparable, one_line};
use serde::{Deserialize, Serialize};

use super::{people, rows, stay};
use crate::exchange::Subject;
use crate::problem::{Outcome, Problem};

/// Answers travel in the address of a request, so only this many cells are asked about at a time,
const MAX_ASKED: usize = 50;
/// and none that is longer than this.
const MAX_CELL_BYTES: usize = 300;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnclearCell {
    /// The first line that has it.
    pub line: u64,
    pub cell: String,
    /// What it could mean.
    pub meanings: Vec<String>,
    pub answer: Option<String>,
}

fn statuses(subject: Subject) -> Vec<&'static str> {
    match subject {
        Subject::Rosters => stay::MEANINGS.map(|(word, _)| word).into(),
        Subject::People => people::STATUSES.map(|(word, _)| word).into(),
        Subject::Supplies => Vec::new(),
    }
}

/// A person's answers, as the reader takes them.
pub fn answers(means: &BTreeMap<String, String>, subject: Subject) -> Outcome<BTreeMap<String, String>> {
    let words = [statuses(subject), vec![DATA, SKIP]].concat();
    let answer = |(cell, meaning): (&String, &String)| match comparable(cell) {
        key if !key.is_empty() && words.contains(&&**meaning) => Ok((key, meaning.clone())),
        _ => Err(Problem::invalid(say!("exchange.no_such_meaning", cell = cell, meanings = words.join(", ")))),
    };
    means.iter().map(answer).collect()
}

/// The cells that have been answered, and the first of those that have yet to be.
pub fn list(sheet: &Sheet, subject: Subject, now: i64) -> Vec<UnclearCell> {
    let unclear_column = |row: Row| match subject {
        _ if row.flaw().is_some() => None,
        Subject::Rosters => match stay::read(row, rows::arrival(row, now), now) {
            Err(stay::Doubt::Unclear(column)) => Some(column),
            _ => None,
        },
        Subject::People => people::status(row, now).err(),
        Subject::Supplies => None,
    };
    let (means, mut cells, mut listed, mut asked) = (&sheet.answers().means, Vec::new(), BTreeSet::new(), 0);
    let mut add = |line, cell: &str, is_a_status: bool| {
        let answer = means.get(&comparable(cell)).cloned();
        if (answer.is_some() || (asked < MAX_ASKED && cell.len() <= MAX_CELL_BYTES)) && listed.insert(comparable(cell))
        {
            let meanings = if is_a_status { statuses(subject) } else { vec![DATA, SKIP] };
            let answer = answer.filter(|answer| meanings.contains(&&**answer));
            asked += usize::from(answer.is_none());
            cells.push(UnclearCell {
                line,
                cell: one_line(cell),
                meanings: meanings.into_iter().map(Into::into).collect(),
                answer,
            });
        }
    };
    let is_a_status = |meaning: &str| ![DATA, SKIP].contains(&meaning);
    for row in sheet.rows() {
        row.cell_in_doubt().into_iter().for_each(|cell| add(row.line(), cell, false));
        unclear_column(row).into_iter().for_each(|column| add(row.line(), row.text(column), true));
        for (_, cell) in row.cells().take_while(|_| !means.is_empty()) {
            means.get(&comparable(cell)).into_iter().for_each(|meaning| add(row.line(), cell, is_a_status(meaning)));
        }
    }
    sheet.skipped().iter().for_each(|(line, cell)| add(*line, cell, false));
    cells.sort_by_key(|cell| cell.line);
    cells
}
