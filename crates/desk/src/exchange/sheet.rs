//! CSV as spreadsheets write and read it, with HXL hashtags.

use std::collections::BTreeMap;
use std::io::BufRead;

use super::csv::{Flaw, RawRow, Reader};
use super::digests::{is_a_version, resembles_a_version};
use super::{Parsed, stopped_at};
use crate::entry::EntryId;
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
/// Columns that are not known are added to this one.
const NOTES: Column = column("notes", false, &["#description+notes"]);
/// In an export: the accounts that differ from the row's.
const DISPUTED: Column = column("disputed", false, &["#status+disputed"]);
/// In an export: the row's `Digests`, so that an import can tell which cells were changed in the file.
const VERSION: Column = column("version", false, &["#meta+version"]);

pub const GUESTS: &[Column] = &[
    PLACE,
    column("name", true, &["#beneficiary+name", "#affected+name", "full name", "guest", "#contact+name", "#name"]),
    column("age", false, &["#beneficiary+age", "#affected+age", "#indicator+age", "#age"]),
    column("sex", false, &["#beneficiary+sex", "#affected+sex", "#indicator+sex", "#sex", "gender"]),
    column("bed", false, &["#loc+bed", "#beneficiary+bed"]),
    column("id", false, &["#meta+id", "#beneficiary+id"]),
    NOTES,
    DISPUTED,
    VERSION,
];

pub const SUPPLIES: &[Column] = &[
    PLACE,
    column("item", true, &["#item+name", "supply", "#item"]),
    column("quantity", true, &["#item+num", "#item+quantity", "#quantity", "amount", "count", "#capacity"]),
    column("unit", false, &["#item+unit"]),
    column("updated", false, &["#date+updated", "#date"]),
    column("id", false, &["#meta+id", "#item+id"]),
    NOTES,
    DISPUTED,
    VERSION,
];

/// Titles and blank lines may come before the headings, for as many rows as HXL allows.
const MAX_PREAMBLE: usize = 25;
const MAX_HEADING_CHARS: usize = 100;
const DELIMITERS: [u8; 3] = [b',', b';', b'\t'];
/// What a spreadsheet takes for the start of a formula.
const FORMULA: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

pub struct Row {
    pub line: u64,
    cells: BTreeMap<&'static str, String>,
    /// How the notes from each of the file's unknown columns begin. It is empty for the column of notes itself.
    note_labels: Vec<String>,
    flaw: Option<String>,
}

impl Row {
    pub fn get(&self, column: &str) -> &str {
        self.cells.get(column).map_or("", String::as_str)
    }

    /// Whether the file has this column. One that it lacks says nothing, where a blank cell says "none".
    pub fn has(&self, column: &str) -> bool {
        self.cells.contains_key(column)
    }

    pub fn is_exported(&self) -> bool {
        !self.get("version").is_empty()
    }

    pub fn set(&mut self, column: &'static str, text: String) {
        self.cells.insert(column, text);
    }

    /// Keeps a cell that has no place of its own.
    pub fn add_note(&mut self, heading: &str, cell: &str) {
        let notes = self.cells.entry("notes").or_default();
        if !cell.is_empty() {
            *notes += &format!("{}{heading}: {cell}", if notes.is_empty() { "" } else { "; " });
        }
    }

    /// The headings under which this row's file can have notes. That of the column of notes itself is empty.
    pub fn note_headings(&self) -> impl Iterator<Item = &str> {
        let headings = self.note_labels.iter().map(|label| label.split(": ").next().unwrap_or_default());
        headings.chain(self.has("sex").then_some("sex"))
    }

    /// Stands for all of the file's columns, which are all that tells one sheet from another.
    pub fn layout(&self) -> String {
        self.layout_without(&[])
    }

    /// The layouts that this sheet may have had, since staff are advised to add dates and ids.
    pub fn former_layouts(&self) -> [String; 3] {
        [&["updated"][..], &["id"], &["id", "updated"]].map(|added| self.layout_without(added))
    }

    fn layout_without(&self, added: &[&str]) -> String {
        let columns = self.cells.keys().copied().chain(self.note_labels.iter().map(String::as_str));
        let was_there = |column: &&str| !added.contains(&&*column.trim_end_matches(": ").to_lowercase());
        crate::fingerprint(columns.filter(was_there))[..4].into()
    }

    /// Whether a stored layout is this sheet's. An earlier release stored only the columns that notes are made from.
    pub fn has_layout(&self, layout: &str) -> bool {
        self.layout() == layout || crate::fingerprint(self.note_labels.iter().map(String::as_str))[..4] == *layout
    }

    pub fn bytes(&self) -> usize {
        self.cells.values().chain(&self.note_labels).map(|cell| cell.len() + 100).sum()
    }

    pub fn check(&self) -> Outcome<()> {
        self.flaw.clone().map_or(Ok(()), |flaw| Err(Problem::invalid(flaw)))
    }
}

/// Which of a file's columns is which.
struct Layout {
    columns: &'static [Column],
    delimiter: u8,
    headings: Vec<String>,
    hashtags: Vec<String>,
    /// The position of each known column.
    positions: BTreeMap<&'static str, usize>,
    /// Up to the last column that has a heading or a hashtag.
    width: usize,
}

impl Layout {
    /// Nothing if a required column is lacking. Of several that fit, the closest is taken, wherever it is.
    fn new(columns: &'static [Column], delimiter: u8, headings: &[String], hashtags: &[String]) -> Option<Self> {
        let width = |cells: &[String]| cells.iter().rposition(|cell| !cell.is_empty()).map_or(0, |last| last + 1);
        let width = width(headings).max(width(hashtags));
        let fit = |at: usize| {
            let hashtag = hashtags.get(at).filter(|hashtag| !hashtag.is_empty());
            let by_hashtag = hashtag.and_then(|hashtag| recognise(columns, hashtag));
            let (name, distance) = by_hashtag.or_else(|| recognise(columns, headings.get(at)?))?;
            let is_contradicted = hashtag.is_some() && by_hashtag.is_none();
            Some(((is_contradicted, distance, hashtag.is_none(), at), name))
        };
        let fits: BTreeMap<_, _> = (0..width).filter_map(fit).collect();
        let positions: BTreeMap<_, _> = fits.into_iter().rev().map(|((.., at), name)| (name, at)).collect();
        let is_complete = columns.iter().all(|column| !column.required || positions.contains_key(column.name));
        let (headings, hashtags) = (headings.to_vec(), hashtags.to_vec());
        is_complete.then_some(Self { columns, delimiter, headings, hashtags, positions, width })
    }

    /// The position and the heading of each column that is not known.
    fn others(&self) -> Vec<(usize, String)> {
        let heading = |at: usize| {
            let named =
                [&self.headings, &self.hashtags].into_iter().find_map(|row| row.get(at).filter(|it| !it.is_empty()));
            named.map_or_else(|| (at + 1).to_string(), |heading| heading.chars().take(MAX_HEADING_CHARS).collect())
        };
        (0..self.width)
            .filter(|at| self.positions.values().all(|known| known != at))
            .map(|at| (at, heading(at)))
            .collect()
    }

    fn row(&self, raw: &RawRow, others: &[(usize, String)]) -> Row {
        let cell = |at: usize| raw.cells.get(at).map_or("", |cell| disarmed(cell));
        let cells = self.positions.iter().map(|(name, at)| (*name, cell(*at).to_owned())).collect();
        let labels = others.iter().map(|(_, heading)| format!("{heading}: "));
        let note_labels = labels.chain(self.positions.contains_key("notes").then(String::new)).collect();
        let mut row = Row { line: raw.first_line, cells, note_labels, flaw: None };
        for (at, heading) in others {
            row.add_note(heading, cell(*at));
        }
        // Another system's sheet may have a column of its own with this heading.
        let was_edited = row.get("id").parse::<EntryId>().is_ok() && resembles_a_version(row.get("version"));
        if row.is_exported() && !is_a_version(row.get("version")) && !was_edited {
            let version = row.cells.insert("version", String::new()).unwrap_or_default();
            row.add_note("version", &version);
        }
        row.flaw = self.flaw(raw, &row);
        row
    }

    fn flaw(&self, raw: &RawRow, row: &Row) -> Option<String> {
        // Two stray quotation marks can make a well-formed cell of the rows between them.
        let is_like_a_row = |line: &str| line.split(char::from(self.delimiter)).count() >= self.width;
        let holds_rows = raw.cells.iter().any(|cell| cell.lines().skip(1).any(is_like_a_row));
        let lacking = self.columns.iter().find(|column| column.required && row.get(column.name).is_empty());
        Some(match raw.flaw {
            Some(Flaw::TooLong) => say!("exchange.row_too_long"),
            Some(Flaw::StrayQuote) => say!("exchange.stray_quote"),
            Some(Flaw::NotUtf8) => say!("exchange.not_utf8"),
            None if holds_rows => say!("exchange.swallowed_rows", last = raw.last_line),
            None if raw.cells == self.headings || raw.cells == self.hashtags => say!("exchange.headings_again"),
            None if raw.cells.iter().skip(self.width).any(|cell| !cell.is_empty()) => say!("exchange.extra_cells"),
            None => say!("exchange.lacks", field = lacking?.name),
        })
    }
}

pub fn parse_guests(file: &mut dyn BufRead, emit: &mut dyn FnMut(Parsed<Row>) -> bool) -> Outcome<()> {
    parse(GUESTS, file, emit)
}

pub fn parse_supplies(file: &mut dyn BufRead, emit: &mut dyn FnMut(Parsed<Row>) -> bool) -> Outcome<()> {
    parse(SUPPLIES, file, emit)
}

fn parse(columns: &'static [Column], file: &mut dyn BufRead, emit: &mut dyn FnMut(Parsed<Row>) -> bool) -> Outcome<()> {
    let mut reader = Reader::new(file);
    let Some(layout) = find_layout(columns, &mut reader, emit)? else {
        let required: Vec<_> = columns.iter().filter(|column| column.required).map(|column| column.name).collect();
        return Err(Problem::invalid(say!("exchange.no_headings", columns = required.join(", "))));
    };
    let others = layout.others();
    if !others.is_empty() {
        let headings: Vec<_> = others.iter().map(|(_, heading)| &**heading).collect();
        emit(Parsed::Remark(reader.lines_used, say!("exchange.kept_as_notes", columns = headings.join(", "))));
    }
    while let Some(raw) = peek(&mut reader, layout.delimiter)? {
        reader.advance(&raw);
        if !emit(Parsed::Row(layout.row(&raw, &others))) {
            break;
        }
    }
    Ok(())
}

/// The next row that is not blank.
fn peek(reader: &mut Reader, delimiter: u8) -> Outcome<Option<RawRow>> {
    loop {
        match reader.peek(delimiter).map_err(|error| stopped_at(reader.lines_used + 1, error))? {
            Some(row) if row.flaw.is_none() && row.cells.iter().all(String::is_empty) => reader.advance(&row),
            row => return Ok(row),
        }
    }
}

fn is_hashtags(row: &RawRow) -> bool {
    !row.cells.is_empty() && row.cells.iter().all(|cell| cell.is_empty() || cell.starts_with('#'))
}

/// Reads as far as the headings and hashtags. The delimiter is whichever gives the required columns.
fn find_layout(
    columns: &'static [Column],
    reader: &mut Reader,
    emit: &mut dyn FnMut(Parsed<Row>) -> bool,
) -> Outcome<Option<Layout>> {
    // The row before, as each delimiter splits it.
    let mut before: Vec<RawRow> = Vec::new();
    let mut pass_over = |before: &[RawRow]| {
        if let Some(row) = before.first() {
            emit(Parsed::Remark(row.first_line, say!("exchange.before_headings")));
        }
    };
    for _ in 0..MAX_PREAMBLE {
        let mut splits = Vec::new();
        for (nth, delimiter) in DELIMITERS.into_iter().enumerate() {
            let Some(row) = peek(reader, delimiter)? else { return Ok(None) };
            let headings = before.get(nth).map_or(&[][..], |before| &before.cells);
            if let Some(layout) = Layout::new(columns, delimiter, headings, &row.cells).filter(|_| is_hashtags(&row)) {
                reader.advance(&row);
                return Ok(Some(layout));
            }
            if let Some(layout) = Layout::new(columns, delimiter, &row.cells, &[]) {
                pass_over(&before);
                reader.advance(&row);
                let Some(hashtags) = peek(reader, delimiter)?.filter(is_hashtags) else { return Ok(Some(layout)) };
                reader.advance(&hashtags);
                return Ok(Layout::new(columns, delimiter, &row.cells, &hashtags.cells));
            }
            splits.push(row);
        }
        pass_over(&before);
        let shortest = splits.iter().filter(|row| row.last_line > reader.lines_used).min_by_key(|row| row.last_line);
        reader.advance(shortest.expect("the last split is of a row that has not been used"));
        before = splits;
    }
    Ok(None)
}

/// The column that a heading or a hashtag names, and how far it is from that column's own.
/// A hashtag may have further attributes, in any order.
fn recognise(columns: &[Column], heading: &str) -> Option<(&'static str, (usize, usize))> {
    let heading = heading.to_lowercase();
    let parts: Vec<&str> = heading.split('+').map(str::trim).collect();
    let accepted = columns.iter().flat_map(|column| {
        let ranked = column.also.iter().copied().enumerate().chain([(0, column.name)]);
        ranked.map(|(rank, known)| (known, column.name, rank))
    });
    let fitting = accepted.filter(|(known, ..)| known.split('+').all(|part| parts.contains(&part)));
    fitting.max_by_key(|(known, ..)| known.len()).map(|(_, name, rank)| (name, (rank, parts.len())))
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
        // A small buffer puts line ends and quotation marks at its edges.
        parse_supplies(&mut std::io::BufReader::with_capacity(3, text.as_bytes()), &mut |parsed| {
            if let Parsed::Row(row) = parsed {
                rows.push(row);
            }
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

    /// Each row's line, with its item if the row is good.
    fn items(text: &str) -> Vec<(u64, String)> {
        let item = |row: &Row| if row.check().is_ok() { row.get("item").into() } else { "bad".into() };
        rows(text).unwrap().iter().map(|row| (row.line, item(row))).collect()
    }

    fn lines<const N: usize>(items: [&str; N]) -> Vec<(u64, String)> {
        (2..).zip(items.map(String::from)).collect()
    }

    #[test]
    fn the_closest_hashtag_wins_wherever_it_is_and_other_columns_become_notes() {
        let rows = rows("#loc+code,#loc+name,#item+type,#item+name,#item+num\nM1,Mill,Food,Rice,200\n").unwrap();
        assert_eq!(
            ["place", "item", "notes"].map(|it| rows[0].get(it)),
            ["Mill", "Rice", "#loc+code: M1; #item+type: Food"]
        );
    }

    #[test]
    fn a_stray_quotation_mark_spoils_only_its_own_row() {
        let file = |rows: &str| items(&format!("place,item,quantity\n{rows}"));
        assert_eq!(file("A,\"Rice,1\nA,Oil,2\nA,Tea,3"), lines(["bad", "Oil", "Tea"]));
        assert_eq!(file("A,\"Rice,1\nA,Oil,2\nA,\"Tea\",3\n"), lines(["bad", "Oil", "Tea"]));
        assert_eq!(file("A,Pipe 2\",1\nA,\"Tea, \"\"green\"\"\",3\n"), lines(["Pipe 2\"", "Tea, \"green\""]));
        let swallowed = rows("place,item,quantity\nA,\"Rice,1\nA,Oil,2\nA,Pipe 2\",3\n").unwrap();
        assert!(swallowed[0].check().unwrap_err().advice.contains("line 4"));
    }

    #[test]
    fn lines_may_end_in_any_way() {
        for end in ["\n", "\r", "\r\n"] {
            assert_eq!(items(&["place,item,quantity", "A,Rice,1", "A,Oil,2", ""].join(end)), lines(["Rice", "Oil"]));
        }
    }

    #[test]
    fn a_row_with_more_cells_than_headings_is_bad() {
        assert_eq!(items("place,item,quantity,\nA,Water,1,200\nA,Oil,2,,\n"), lines(["bad", "Oil"]));
    }

    #[test]
    fn a_row_of_any_length_is_bad_and_is_never_held_in_memory() {
        let text = format!("place,item,quantity\nA,Rice,1{}\nA,Oil,2\n", ",".repeat(100_000));
        assert_eq!(items(&text), lines(["bad", "Oil"]));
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
