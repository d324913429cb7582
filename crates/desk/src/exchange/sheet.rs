//! CSV as spreadsheets write and read it, with HXL hashtags.

use std::collections::BTreeMap;
use std::io::BufRead;

use super::stopped_at;
use crate::problem::{Outcome, Problem};

pub struct Column {
    /// Its heading.
    pub name: &'static str,
    /// The hashtag that is written, and then other hashtags and headings that are accepted.
    also: &'static [&'static str],
    required: bool,
}

const fn column(name: &'static str, required: bool, also: &'static [&'static str]) -> Column {
    Column { name, also, required }
}

const PLACE: Column = column("place", true, &["#loc+name", "#loc+shelter", "#loc", "shelter", "location", "site"]);

pub const GUESTS: &[Column] = &[
    PLACE,
    column("name", true, &["#beneficiary+name", "#contact+name", "#affected+name", "#name", "guest", "full name"]),
    column("age", false, &["#beneficiary+age", "#affected+age", "#indicator+age", "#age"]),
    column("sex", false, &["#beneficiary+sex", "#affected+sex", "#indicator+sex", "#sex", "gender"]),
    column("bed", false, &["#loc+bed", "#beneficiary+bed"]),
    column("id", false, &["#meta+id", "#beneficiary+id"]),
];

pub const SUPPLIES: &[Column] = &[
    PLACE,
    column("item", true, &["#item+name", "#item", "supply"]),
    column("quantity", true, &["#item+num", "#item+quantity", "#capacity", "#quantity", "amount", "count"]),
    column("unit", false, &["#item+unit"]),
    column("updated", false, &["#date+updated", "#date"]),
    column("id", false, &["#meta+id", "#item+id"]),
];

/// Titles and blank lines may come before the headings, for as many rows as HXL allows.
const MAX_PREAMBLE: usize = 25;
/// What a spreadsheet takes for the start of a formula.
const FORMULA: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

pub struct Row {
    pub line: u64,
    cells: BTreeMap<&'static str, String>,
    flaw: Option<String>,
}

impl Row {
    pub fn get(&self, column: &str) -> &str {
        self.cells.get(column).map_or("", String::as_str)
    }

    pub fn check(&self) -> Outcome<()> {
        self.flaw.clone().map_or(Ok(()), |flaw| Err(Problem::invalid(flaw)))
    }
}

pub fn parse_guests(file: &mut dyn BufRead, emit: &mut dyn FnMut(Row) -> bool) -> Outcome<()> {
    parse(GUESTS, file, emit)
}

pub fn parse_supplies(file: &mut dyn BufRead, emit: &mut dyn FnMut(Row) -> bool) -> Outcome<()> {
    parse(SUPPLIES, file, emit)
}

fn parse(columns: &'static [Column], file: &mut dyn BufRead, emit: &mut dyn FnMut(Row) -> bool) -> Outcome<()> {
    let start = file.fill_buf().map_err(|error| stopped_at(1, error))?;
    let delimiter =
        b"\t;,".iter().copied().max_by_key(|mark| start.iter().take(400).filter(|byte| *byte == mark).count());
    let mut reader = csv::ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .delimiter(delimiter.unwrap_or(b','))
        // Left to itself, the reader puts a row that follows CRLF or a blank line on the line before.
        .terminator(csv::Terminator::Any(b'\n'))
        .from_reader(file);
    let (mut places, mut record) = (BTreeMap::new(), csv::ByteRecord::new());
    let (mut headed, mut any_data) = (false, false);
    for number in 0.. {
        let before = reader.position().line();
        if !reader.read_byte_record(&mut record).map_err(|error| stopped_at(before, error))? {
            break;
        }
        let breaks = record.as_slice().iter().filter(|&&byte| byte == b'\n').count() as u64;
        let line = reader.position().line().saturating_sub(1 + breaks).max(before);
        let cells: Vec<String> = record.iter().map(|cell| String::from_utf8_lossy(cell).trim().to_owned()).collect();
        if cells.iter().all(String::is_empty) {
            continue;
        }
        let is_hashtags = !any_data && cells.iter().all(|cell| cell.is_empty() || cell.starts_with('#'));
        if is_hashtags || (!headed && number < MAX_PREAMBLE) {
            if !is_hashtags {
                places.clear();
            }
            let named: Vec<_> =
                cells.iter().enumerate().filter_map(|(at, cell)| Some((recognise(columns, cell)?, at))).collect();
            places.extend(named.into_iter().rev());
            headed = columns.iter().all(|column| !column.required || places.contains_key(column.name));
            continue;
        }
        if !headed {
            break;
        }
        any_data = true;
        let cell = |at: &usize| cells.get(*at).map_or("", |cell| disarmed(cell)).to_owned();
        let mut row = Row { line, cells: places.iter().map(|(name, at)| (*name, cell(at))).collect(), flaw: None };
        let lacking = columns.iter().find(|column| column.required && row.get(column.name).is_empty());
        row.flaw = match std::str::from_utf8(record.as_slice()) {
            Ok(_) => lacking.map(|column| say!("exchange.lacks", field = column.name)),
            Err(_) => Some(say!("exchange.not_utf8")),
        };
        if !emit(row) {
            break;
        }
    }
    let required: Vec<_> = columns.iter().filter(|column| column.required).map(|column| column.name).collect();
    if headed { Ok(()) } else { Err(Problem::invalid(say!("exchange.no_headings", columns = required.join(", ")))) }
}

/// A hashtag may have further attributes, in any order. The closest fit counts.
fn recognise(columns: &[Column], heading: &str) -> Option<&'static str> {
    let heading = heading.to_lowercase();
    let parts: Vec<&str> = heading.split('+').map(str::trim).collect();
    let fits = |known: &&str| known.split('+').all(|part| parts.contains(&part));
    let closeness = |column: &Column| column.also.iter().copied().chain([column.name]).filter(fits).map(str::len).max();
    columns.iter().filter_map(|column| Some((closeness(column)?, column.name))).max().map(|best| best.1)
}

/// The mark at the start tells spreadsheets that the file is UTF-8.
pub fn headings(columns: &[Column]) -> String {
    let row = |cell: fn(&Column) -> &'static str| line(columns.iter().map(|column| cell(column).to_owned()));
    format!("\u{feff}{}{}", row(|column| column.name), row(|column| column.also[0]))
}

/// Text is always quoted, so that no other choice of separator can split a formula off it.
pub fn line(cells: impl IntoIterator<Item = String>) -> String {
    let quoted = |cell: String| match cell.parse::<i64>() {
        Ok(number) if number.to_string() == cell => cell,
        _ => format!("\"{}{}\"", if is_armed(&cell) { "'" } else { "" }, cell.replace('"', "\"\"")),
    };
    cells.into_iter().map(quoted).collect::<Vec<_>>().join(",") + "\r\n"
}

fn is_armed(cell: &str) -> bool {
    cell.starts_with(['\t', '\r', '\n']) || cell.trim_start().trim_start_matches('\'').starts_with(FORMULA)
}

/// Takes off the apostrophe that `line` put on.
fn disarmed(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|rest| is_armed(rest)).unwrap_or(cell)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows(text: &str) -> Outcome<Vec<Row>> {
        let mut rows = Vec::new();
        parse_supplies(&mut text.as_bytes(), &mut |row| {
            rows.push(row);
            true
        })?;
        Ok(rows)
    }

    #[test]
    fn hashtags_name_the_columns_whatever_the_headings_say() {
        let text = "Inventario;;\r\nCantidad;Artículo;Lugar\r\n#item +num;#Item+es+name;#loc\r\n\r\n\n5;\"agua\npura\";Norte\r\n7;;Sur";
        let rows = rows(text).unwrap();
        assert_eq!((rows[0].line, rows[0].get("item"), rows[0].get("quantity")), (6, "agua\npura", "5"));
        assert_eq!((rows[1].line, rows[1].get("place"), rows[1].check().is_ok()), (8, "Sur", false));
        assert!(self::rows("a,b\n1,2\n").is_err());
    }

    #[test]
    fn no_cell_would_run_and_every_cell_reads_back() {
        for hostile in ["=1+1", "+1+1", "-1+1", "@SUM(A1)", "＝1", "'=1", "=\"a\",\"b\""] {
            let written = line(["here", hostile, "-5"].map(String::from));
            assert!(written.starts_with("\"here\",\"'") && written.ends_with(",-5\r\n"), "{written}");
            let rows = rows(&(headings(SUPPLIES) + &written)).unwrap();
            assert_eq!((rows[0].get("item"), rows[0].get("quantity")), (hostile, "-5"));
        }
    }
}
