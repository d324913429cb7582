//! CSV in and out. `csv-core` splits the text, and this module confines a stray quotation mark to its own row.

use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

use crate::table::{RawRow, Table};
use crate::{Flaw, MAX_COLUMNS, MAX_ROW_BYTES, Unreadable};

pub const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// Each stray quotation mark can cost a read of `MAX_ROW_BYTES`, so their number bounds the time that a file takes.
const MAX_STRAY_QUOTES: usize = 1000;
/// What a spreadsheet takes for the start of a formula.
const FORMULA: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

/// Takes the place of a whole cell that is not UTF-8, so that no half-read text is ever matched, stored or quoted.
pub const UNDECODED: &str = "(not UTF-8)";

/// Splits off at most `most` rows. If `has_bad_bytes`, a replacement character marks where decoding failed.
pub fn split(text: &str, delimiter: u8, has_bad_bytes: bool, most: usize) -> Result<Table, Unreadable> {
    let mut splitter = Splitter {
        reader: ReaderBuilder::new().delimiter(delimiter).build(),
        delimiter: delimiter.into(),
        buffer: vec![0; MAX_ROW_BYTES],
    };
    let (mut table, mut rest, mut line, mut stray_quotes) = (Table::default(), text, 1, 0);
    while table.rows.len() < most {
        let start = rest.trim_start_matches(['\r', '\n']);
        line += line_ends(&rest[..rest.len() - start.len()]);
        if start.is_empty() {
            break;
        }
        let (row, length) = match splitter.record(start) {
            Ok((cells, length)) => {
                let raw = &start[..length];
                let flaw = if has_bad_bytes && raw.contains(char::REPLACEMENT_CHARACTER) {
                    Some(Flaw::NotUtf8)
                } else {
                    let last_line = line + line_ends(raw);
                    splitter.holds_further_rows(raw).then_some(Flaw::SwallowsRows { last_line })
                };
                let is_undecoded =
                    |cell: &str| flaw == Some(Flaw::NotUtf8) && cell.contains(char::REPLACEMENT_CHARACTER);
                let cells = cells.iter().map(|cell| if is_undecoded(cell) { UNDECODED } else { without_guard(cell) });
                (RawRow::new(line, cells, flaw), length)
            }
            Err(flaw) => {
                stray_quotes += usize::from(flaw == Flaw::StrayQuote);
                (RawRow::flawed(line, flaw), first_line(start).len())
            }
        };
        if stray_quotes > MAX_STRAY_QUOTES {
            return Err(Unreadable::StrayQuotes);
        }
        line += line_ends(&start[..length]);
        table.push(row, line)?;
        rest = &start[length..];
    }
    Ok(table)
}

fn first_line(text: &str) -> &str {
    text.split(['\r', '\n']).next().unwrap_or_default()
}

/// A line ends with LF, CR or both.
fn line_ends(text: &str) -> u64 {
    (text.matches(['\r', '\n']).count() - text.matches("\r\n").count()) as u64
}

struct Splitter {
    reader: Reader,
    delimiter: char,
    buffer: Vec<u8>,
}

impl Splitter {
    /// The cells of the record that `text` begins with, and its length without its line end.
    fn record(&mut self, text: &str) -> Result<(Vec<String>, usize), Flaw> {
        let window = &text[..text.floor_char_boundary(MAX_ROW_BYTES)];
        let (mut cells, mut rest) = (Vec::new(), window);
        self.reader.reset();
        loop {
            // People type a space after a separator, also before a quoted cell.
            rest = rest.trim_start_matches(' ');
            let (result, read, written) = self.reader.read_field(rest.as_bytes(), &mut self.buffer);
            let cell = String::from_utf8_lossy(&self.buffer[..written]).into_owned();
            let has_ended = matches!(result, ReadFieldResult::Field { .. });
            let raw = rest.get(..read - usize::from(has_ended)).ok_or(Flaw::TooLong)?;
            if is_left_open(raw) {
                return Err(if first_line(text).len() < MAX_ROW_BYTES { Flaw::StrayQuote } else { Flaw::TooLong });
            }
            if cells.len() == MAX_COLUMNS || (!has_ended && window.len() < text.len()) {
                return Err(Flaw::TooLong);
            }
            cells.push(cell);
            if result != (ReadFieldResult::Field { record_end: false }) {
                return Ok((cells, window.len() - rest.len() + raw.len()));
            }
            rest = &rest[read..];
            if rest.trim_start_matches(' ').is_empty() && window.len() == text.len() {
                return Ok((cells, window.len()));
            }
        }
    }

    /// Whether two stray quotation marks have made one well-formed cell of the rows between them. A later line is taken
    /// for a row if it has as many cells as the first, and is like it in some column. A line of an address is not.
    fn holds_further_rows(&self, record: &str) -> bool {
        let mut lines = record.split(['\r', '\n']).map(|line| line.split(self.delimiter).map(str::trim));
        let Some(first) = lines.next() else { return false };
        let is_number = |cell: &str| cell.parse::<f64>().is_ok();
        let are_alike = |(a, b): (&str, &str)| (a == b && !a.is_empty()) || (is_number(a) && is_number(b));
        lines.any(|line| line.clone().count() >= first.clone().count() && first.clone().zip(line).any(are_alike))
    }
}

/// Whether a cell's opening quotation mark is never closed, or is closed only by one that opens a cell in a later row.
fn is_left_open(raw: &str) -> bool {
    let Some(inside) = raw.strip_prefix('"') else { return false };
    match inside.replace("\"\"", "").split_once('"') {
        None => true,
        Some((quoted, after)) => quoted.contains(['\r', '\n']) && !after.trim().is_empty(),
    }
}

/// One line of CSV. Text is always quoted, so that no other choice of separator can split a formula off it. A cell that
/// a spreadsheet would run gets an apostrophe before it, which reading takes off again.
pub fn csv_line(cells: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    let quoted = |cell: &str| match cell.parse::<i64>() {
        Ok(number) if number.to_string() == cell => cell.to_owned(),
        _ => format!("\"{}{}\"", if would_run(cell) { "'" } else { "" }, cell.replace('"', "\"\"")),
    };
    cells.into_iter().map(|cell| quoted(cell.as_ref())).collect::<Vec<_>>().join(",") + "\r\n"
}

fn would_run(cell: &str) -> bool {
    cell.starts_with(['\t', '\r', '\n']) || cell.trim_start().trim_start_matches('\'').starts_with(FORMULA)
}

/// Takes off the apostrophe that `csv_line` and other careful programs put before a formula.
pub fn without_guard(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|rest| would_run(rest)).unwrap_or(cell)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each row as its line and its cells, or its flaw.
    fn rows(text: &str) -> Vec<String> {
        let describe = |row: &RawRow| match row.flaw {
            Some(flaw) => format!("{} {flaw:?}", row.line),
            None => format!("{} {}", row.line, row.cells().collect::<Vec<_>>().join("|")),
        };
        split(text, b',', false, usize::MAX).unwrap().rows.iter().map(describe).collect()
    }

    #[test]
    fn lines_are_numbered_alike_however_they_end() {
        for end in ["\n", "\r", "\r\n"] {
            let text = ["a,b", "", "c, \"d, e\" ", "  ", ",", "f,\"g", "h\"", "i,"].join(end);
            assert_eq!(rows(&text), ["1 a|b", "3 c|d, e", "6 f|g\nh", "8 i"]);
            assert_eq!(rows(&(text + end + " ")).len(), 4);
        }
    }

    #[test]
    fn a_stray_quotation_mark_spoils_only_its_own_row() {
        assert_eq!(rows("A,\"Rice,1\nA,Oil,2\nA,Tea,3"), ["1 StrayQuote", "2 A|Oil|2", "3 A|Tea|3"]);
        assert_eq!(rows("A,\"Rice,1\nA,Oil,2\nA,\"Tea\",3\n"), ["1 StrayQuote", "2 A|Oil|2", "3 A|Tea|3"]);
        assert_eq!(rows("A,Pipe 2\",1\nA,\"Tea, \"\"green\"\"\",\"\"\n"), ["1 A|Pipe 2\"|1", "2 A|Tea, \"green\""]);
    }

    #[test]
    fn rows_between_two_stray_marks_are_named_but_an_address_of_two_lines_is_kept() {
        assert_eq!(rows("A,\"Rice,1\nA,Oil,2\nA,Pipe 2\",3\n"), ["1 SwallowsRows { last_line: 3 }"]);
        let address = rows("Hall,Ana,34,\"Rose Cottage\nMill Road, Ward 3, Elm Ford, East\"");
        assert_eq!(address, ["1 Hall|Ana|34|Rose Cottage\nMill Road, Ward 3, Elm Ford, East"]);
    }

    #[test]
    fn a_row_of_any_length_spoils_only_itself() {
        for filler in [",", "é", "x,\"y\""] {
            assert_eq!(rows(&format!("A,{}\nA,Oil", filler.repeat(100_000))), ["1 TooLong", "2 A|Oil"]);
        }
    }

    #[test]
    fn no_cell_would_run_and_every_cell_reads_back() {
        for hostile in ["=1+1", "+1+1", "-1+1", "@SUM(A1)", "＝1", "'=1", "=\"a\",\"b\""] {
            let written = csv_line(["here", hostile, "-5"]);
            assert!(written.starts_with("\"here\",\"'") && written.ends_with(",-5\r\n"), "{written}");
            assert_eq!(rows(&written), [format!("1 here|{hostile}|-5")]);
        }
    }
}
