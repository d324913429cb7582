//! What a sheet's rows say of guests and supplies.

use std::collections::BTreeMap;

use floodline_api::{EntryId, Kind};
use floodline_sheets::{Flaw, Heading, Period, Sex, Sheet, Usage, ascii_digits, comparable, one_line, pairs_taken_for};
use serde_json::Value;

use super::cells::Cell::{self, *};
use super::cells::{Cells, Digests, Version, digest};
use super::columns::{ARRIVED, DIED};
use super::{accounting, stay, wording};
use crate::age;
use crate::entry::NOTES;
use crate::ids::fingerprint;
use crate::presence::{PRESENCE_NOTES, Presence};
use crate::unread::Unread;

/// Lists of what a cell may say, with bars between the texts.
pub const YES: &str = "yes|y|true|1|x|si|sí|oui";
pub const NO: &str = "no|n|false|0|non";
/// What a list of beds has for a name where a bed is free.
const NOBODY: &str = "vacant|empty|unoccupied";
/// The columns that a row's name, age and other details are made of. A cell in any other is kept as a note.
const DETAILS: &str = "place|camp|name|given name|middle name|family name|second family name|bed|item|quantity|unit|\
    id|updated|notes";
/// These are acted on, and are notes too.
const ALWAYS_NOTED: [&str; 5] = ["born", "left", "status", "do not disclose", "consent"];
/// An arrival, a departure or a sighting with an earlier year has a slip in it, is a spreadsheet's first day (1/1/00 or
/// 1/1/04), or is dated by another calendar.
pub const FIRST_YEAR: i16 = 2005;
/// A spreadsheet shows a year that is typed into a column of dates as a day of 1905. Nobody alive was born so early.
const FIRST_YEAR_OF_BIRTH: i16 = 1906;
/// Leaves room in a field's name for the guest's id.
const MAX_HEADING_BYTES: usize = 60;
/// A longer text is not in its record's summary, which is all that a search has.
pub const MAX_SHORT_NOTE_CHARS: usize = 40;

/// When a row was true, by its cell under `updated`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AsOf {
    /// The first second and the last that the date could mean, which is no later than the import.
    pub first: i64,
    pub last: i64,
}

#[derive(Clone, Debug, Default)]
pub struct Row {
    pub line: u64,
    /// Names this row of this file, on every device and however the file was saved.
    pub key: String,
    /// Stands for the row's cells, whatever their columns are taken for.
    pub source: [u32; 2],
    /// The row as release 0.2.0 read it, if that release read the file differently.
    pub literal: Option<Box<Row>>,
    /// Empty if the file does not say.
    pub camp: String,
    pub names_its_camp: bool,
    pub texts: Cells<String>,
    pub digests: Digests,
    /// Each note that is not blank, after the field that it goes in.
    pub notes: Vec<(String, String)>,
    /// The fields of the notes whose cells cannot be read, and which therefore stay as they are.
    pub unread_notes: Vec<String>,
    /// Nothing if the date is missing, unreadable or in the future.
    pub as_of: Option<AsOf>,
    /// For a row of some fleet's export: its `version`, and its cell under `disputed`.
    pub version: Option<Version>,
    pub disputed: String,
    /// When the guest was checked in, if the row says. The error is a cell that is no date in the past.
    pub arrived: Option<Result<i64, String>>,
    /// The latest time at which the guest can have left, if the row says that they have.
    pub left_by: Option<i64>,
    /// The row asks for the mark "do not disclose".
    pub is_withheld: bool,
    /// The row says that its guest has died.
    pub is_dead: bool,
    pub unread: Unread,
}

#[derive(Debug, Default)]
pub struct Rows {
    pub good: Vec<Row>,
    /// The line of each row that cannot be used, and why.
    pub bad: Vec<(u64, String)>,
    /// The field of each column that is kept as a note.
    pub note_fields: Vec<String>,
    /// Stands for the file's contents. Every row's key begins with it.
    pub file: String,
}

impl Row {
    /// The entry that the row's id names, if it is one of the desk's ids.
    pub fn entry_id(&self) -> Option<EntryId> {
        self.texts[Id].parse().ok()
    }

    /// The latest time at which the row's guest can have been there, by its dates.
    pub fn there_until(&self) -> Option<i64> {
        self.left_by.filter(|&at| at != i64::MIN).into_iter().chain(self.as_of.map(|as_of| as_of.last)).min()
    }

    /// The value for `LEFT_BY`.
    pub fn check_out_mark(&self) -> Value {
        self.there_until().map_or(true.into(), Value::from)
    }

    /// Puts back what an export had in a cell, if `written` is a placeholder that it had, or the date that a spreadsheet
    /// has made of it. Returns whether it did.
    fn restore(&mut self, cell: Cell, written: &str) -> bool {
        let exported = self.version.as_ref().map(|version| version.digests[cell]);
        let Some(exported) = exported.filter(|&it| it != 0 && it != digest(&self.texts[cell])) else { return false };
        let placeholder = self.texts[cell].is_empty().then(|| one_line(written));
        let original = pairs_taken_for(written).into_iter().chain(placeholder).find(|it| digest(it) == exported);
        original.map(|original| self.texts[cell] = original).is_some()
    }

    /// An export has all of a guest's notes in one cell. This puts an injury back in the field that the desk reads.
    fn separate_injury(&mut self) {
        let has_status = self.notes.iter().any(|(field, _)| field == PRESENCE_NOTES[0]);
        let Some(at) = self.notes.iter().position(|(field, _)| field == NOTES && !has_status) else { return };
        let is_an_injury = |note: &&str| matches!(&*comparable(note), "status: injured" | "left: injured");
        let (injuries, rest): (Vec<_>, Vec<_>) = self.notes[at].1.split("; ").partition(is_an_injury);
        if let Some(&injury) = injuries.first() {
            let notes = [(NOTES.to_owned(), rest.join("; ")), (PRESENCE_NOTES[0].into(), injury.into())];
            self.notes.splice(at..=at, notes.into_iter().filter(|(_, note)| !note.is_empty()));
        }
    }

    /// Gives a long status a short form, so that it reaches every search. The cell itself becomes a further note.
    fn shorten_presence(&mut self) {
        let mut in_full = Vec::new();
        for (field, note) in self.notes.iter_mut().filter(|(field, _)| PRESENCE_NOTES.contains(&&**field)) {
            if note.chars().count() > MAX_SHORT_NOTE_CHARS
                && let Some((heading, cell)) = note.split_once(": ")
                && let Some(presence) = Presence::read(cell)
            {
                in_full.push((format!("{field} in full"), format!("{heading} in full: {cell}")));
                *note = format!("{heading}: {}", presence.in_short());
            }
        }
        self.notes.extend(in_full);
    }

    pub fn place_key(&self) -> String {
        comparable(&self.texts[Place])
    }
}

impl Rows {
    /// Parts that each have all the rows of some places, and at least `least` rows if there are so many left.
    pub fn split_by_place(self, least: usize) -> Vec<Self> {
        let (mut part_of, mut sizes, mut size) = (BTreeMap::new(), BTreeMap::<_, usize>::new(), 0);
        self.good.iter().for_each(|row| *sizes.entry(row.place_key()).or_default() += 1);
        let part = |bad| Self { good: Vec::new(), bad, note_fields: self.note_fields.clone(), file: self.file.clone() };
        let mut parts = vec![part(self.bad)];
        for (place, rows) in sizes {
            if size >= least {
                parts.push(part(Vec::new()));
                size = 0;
            }
            size += rows;
            part_of.insert(place, parts.len() - 1);
        }
        self.good.into_iter().for_each(|row| parts[part_of[&row.place_key()]].good.push(row));
        parts
    }
}

/// Each column has a field of its own, so that one sheet's notes never take the place of another's.
pub fn note_field(heading: &str) -> String {
    let heading = comparable(heading).replace('/', " ");
    match heading.len() {
        ..=MAX_HEADING_BYTES => format!("{NOTES}/{heading}"),
        _ => format!("{NOTES}/{}", fingerprint([&*heading])),
    }
}

/// An arrival and a death are notes as well, since exports have no columns for them.
fn is_a_note(heading: &Heading) -> bool {
    heading.usage == Usage::Other
        || matches!(&heading.usage, Usage::As(column) if [ARRIVED.name, DIED.name].contains(&&**column))
}

/// `fleet` is this fleet's mark.
pub fn read(sheet: &Sheet, kind: Kind, fleet: &str, now: i64) -> Rows {
    let mut rows = read_rows(sheet, kind, fleet, now);
    let has_parts = ["given name", "family name", "born", "age in months", "age unit"].iter().any(|it| sheet.has(it));
    if has_parts || !sheet.is_plain() {
        let literal = read_rows(&sheet.literal(), kind, fleet, now);
        for former in literal.good.into_iter().filter(|_| literal.file != rows.file) {
            if let Ok(at) = rows.good.binary_search_by_key(&former.line, |row| row.line) {
                rows.good[at].literal = Some(former.into());
            }
        }
    }
    rows
}

fn read_rows(sheet: &Sheet, kind: Kind, fleet: &str, now: i64) -> Rows {
    let (mut rows, mut hasher) = (Rows::default(), blake3::Hasher::new());
    let others = sheet.headings().iter().filter(|heading| is_a_note(heading));
    rows.note_fields = others.map(|heading| note_field(&heading.text)).collect();
    rows.note_fields.sort();
    let no_notes = digest(&rows.note_fields.concat());
    for row in sheet.rows() {
        match row.flaw().map_or_else(|| read_row(row, kind, fleet, now), |flaw| Err(wording::flaw(flaw))) {
            Ok(mut row) => {
                // Blank cells under one heading do not say the same as blank cells under another.
                if row.notes.is_empty() && row.version.is_none() {
                    row.digests[Notes] = no_notes;
                }
                // A date counts as the time that it stands for, since spreadsheets write it back in their own way.
                let mut digests = row.digests.clone();
                digests[Updated] = row.as_of.map_or(digests[Updated], |as_of| as_of.first as u32);
                hasher.update(format!("{digests} {} {:?}\n", row.camp, row.version).as_bytes());
                rows.good.push(row);
            }
            Err(reason) => rows.bad.push((row.line(), reason)),
        }
    }
    rows.file = hasher.finalize().to_hex()[..10].into();
    for (nth, row) in rows.good.iter_mut().enumerate() {
        row.key = format!("{}.{nth}", rows.file);
    }
    rows
}

fn read_row(from: floodline_sheets::Row, kind: Kind, fleet: &str, now: i64) -> Result<Row, String> {
    let text = |column| one_line(from.text(column));
    let mut row =
        Row { line: from.line(), camp: text("camp"), version: Version::parse(&text("version")), ..Row::default() };
    (row.texts[Id], row.texts[Place], row.texts[Updated]) = (plain(from, "id"), text("place"), text("updated"));
    row.names_its_camp = !row.camp.is_empty() || row.version.is_some();
    let date = recent_date(from, "updated").filter(|date| date.first <= now);
    row.as_of = date.map(|date| AsOf { first: date.first, last: date.last.min(now) });
    let noted = from.cells().filter(|(heading, _)| is_a_note(heading));
    let mut noted: Vec<_> = noted.map(|(heading, cell)| (&*heading.text, one_line(cell))).collect();
    let mut keep_as_note = |column| noted.push((column, text(column)));
    let mut restated = Vec::new();

    if kind == Kind::Supply {
        let count = from.count("quantity").ok_or_else(|| say!("exchange.not_a_count", cell = text("quantity")))?;
        (row.texts[Name], row.texts[Unit], row.texts[Quantity]) = (text("item"), text("unit"), count.to_string());
    } else {
        (row.texts[Name], row.texts[Age], row.texts[Bed]) = (name(from)?, age(from, now), plain(from, "bed"));
        row.texts[Sex] = sex(from).into();
        let arrived = arrival(from, now);
        row.arrived = Some(text(ARRIVED.name)).filter(|cell| !cell.is_empty()).map(|cell| arrived.ok_or(cell));
        let stay = stay::read(from, arrived, now).map_err(|doubt| doubt.reason(from))?;
        (row.left_by, row.is_dead, restated) = (stay.left_by, stay.is_dead, stay.restated);
        row.is_withheld = is_withheld(from);
        let unread_sex = sex(from).is_empty().then_some("sex");
        ALWAYS_NOTED.into_iter().chain(unread_sex).for_each(&mut keep_as_note);
    }
    let is_own_export = row.version.as_ref().is_some_and(|version| version.fleet == fleet);
    if kind == Kind::Roster && !is_own_export {
        keep_as_note("unread");
    }
    match &row.version {
        // Another system's sheet may have columns of its own with these headings.
        None => ["version", "disputed"].into_iter().for_each(keep_as_note),
        Some(version) if version.fleet == fleet => row.disputed = text("disputed"),
        Some(_) => {
            keep_as_note("disputed");
            row.texts[Age] = age_in_dispute(&row.texts[Age], &text("disputed"));
        }
    }
    let spare = spare_cells(from, &row.texts[Age]).filter(|(column, _)| {
        let is_kept = [ARRIVED.name, DIED.name, "sex", "version", "disputed", "unread"].contains(column)
            || ALWAYS_NOTED.contains(column);
        !is_kept && !is_among(DETAILS, column)
    });
    noted.extend(spare.map(|(column, cell)| (column, one_line(cell))));
    for (column, presence) in restated {
        let in_full = if column == "left" { "left in full" } else { "status in full" };
        noted.iter_mut().filter(|(heading, _)| *heading == column).for_each(|(heading, _)| *heading = in_full);
        noted.push((column, presence.in_short().into()));
    }
    row.unread_notes = from.unreadable().map(note_field).collect();
    row.source = source(from);
    row.notes.extend(Some((NOTES.into(), text("notes"))).filter(|(_, note)| !note.is_empty()));
    for (heading, cell) in noted.into_iter().filter(|(_, cell)| !cell.is_empty()) {
        let (field, note) = (note_field(heading), format!("{heading}: {cell}"));
        match row.notes.iter_mut().find(|(other, _)| *other == field) {
            Some((_, first)) => *first += &format!("; {note}"),
            None => row.notes.push((field, note)),
        }
    }
    row.texts[Notes] = row.notes.iter().map(|(_, note)| &**note).collect::<Vec<_>>().join("; ");
    let rewritable: &[_] = if kind == Kind::Supply { &[(Unit, "unit")] } else { &[(Age, "age"), (Bed, "bed")] };
    for &(cell, column) in rewritable.iter().chain(&[(Place, "place")]) {
        row.restore(cell, from.written(column));
    }
    if row.restore(Notes, from.written("notes")) {
        row.notes.retain(|(field, _)| field != NOTES);
        row.notes.insert(0, (NOTES.into(), row.texts[Notes].clone()));
        row.texts[Notes] = row.notes.iter().map(|(_, note)| &**note).collect::<Vec<_>>().join("; ");
    }
    row.digests = row.texts.digests();
    let details = [Id, Place, Name, Age, Bed, Unit, Updated].map(|cell| &row.texts[cell]);
    let kept = details.into_iter().chain([&row.camp, &row.disputed]).chain(row.notes.iter().map(|(_, note)| note));
    accounting::check(from, kept.map(String::as_str), |column| match column {
        "quantity" => !row.texts[Quantity].is_empty(),
        "unread" => is_own_export,
        "sex" => !row.texts[Sex].is_empty(),
        // `restore` may have put back what the export had.
        "version" | "place" | "unit" | "age" | "bed" | "notes" => row.version.is_some(),
        _ => false,
    })?;
    if kind == Kind::Roster {
        row.separate_injury();
        row.shorten_presence();
    }
    if kind == Kind::Roster
        && text("age").is_empty()
        && row.texts[Age] != "?"
        && let Some(born) = from.date("born")
    {
        // The row says the same after the guest's birthday.
        row.digests[Age] = digest(&born.day.to_string());
    }
    Ok(row)
}

/// Stands for a row's cells, whatever their columns are taken for.
pub fn source(row: floodline_sheets::Row) -> [u32; 2] {
    let cells = row.cells().map(|(_, cell)| cell).collect::<Vec<_>>().join("\t");
    [digest(&cells), digest(&(cells + "\t"))]
}

/// A name that may be spread over several columns. A part that the column `name` has already is not repeated.
pub fn name(row: floodline_sheets::Row) -> Result<String, String> {
    let whole = if row.is_one_column(["name", "given name"]) && !row.is_literal() { "" } else { row.text("name") };
    // Beside only one of these, `name` can be the other, and the two can be alike, as in Hassan Hassan.
    let may_be_a_part = row.heading("given name").is_some() != row.heading("family name").is_some();
    let mut unmatched = format!(" {} ", one_line(&comparable(whole).replace(',', " ")));
    let [given, middle, family, second] =
        ["given name", "middle name", "family name", "second family name"].map(|column| {
            let part = format!(" {} ", comparable(row.text(column)));
            if row.is_literal() {
                return if unmatched.contains(&part) && column != "second family name" { "" } else { row.text(column) };
            } else if !unmatched.contains(&part) || (may_be_a_part && part.trim() == comparable(whole)) {
                return row.text(column);
            }
            unmatched = unmatched.replacen(&part, " ", 1);
            ""
        });
    // With a given name beside it, the column `name` has the family name, as in "Prénom, Nom".
    let parts =
        if given.is_empty() { [given, whole, middle, family, second] } else { [given, middle, whole, family, second] };
    let name = one_line(&parts.join(" "));
    if name.contains(char::is_alphanumeric) && !is_among(NOBODY, &comparable(&name)) {
        Ok(name)
    } else {
        Err(wording::flaw(Flaw::Lacks("name")))
    }
}

/// Each wanted column that has a value, but for the parts of an age that are in `age`. The caller keeps as a note whichever
/// of them it has no other use for, so no cell is dropped by default.
pub fn spare_cells<'a>(row: floodline_sheets::Row<'a>, age: &str) -> impl Iterator<Item = (&'static str, &'a str)> {
    row.wanted().filter(move |&(column, _)| match column {
        "age in months" | "age unit" | "do not disclose" | "consent" if row.is_literal() => false,
        "age in months" => !matches!(&*plain(row, "age"), "" | "0") || !age.starts_with(&plain(row, column)),
        // A date of birth can take its place.
        "age" => !row.is_literal() && !age.contains(&plain(row, column)) && plain(row, column) != "0",
        "age unit" => !age.ends_with(&plain(row, column)),
        _ => true,
    })
}

/// A cell that may be a number, without the `.0` or the exponent that some programs write after a small one.
pub fn plain(row: floodline_sheets::Row, column: &str) -> String {
    let text = ascii_digits(&one_line(row.text(column)));
    if let Some(number) = text.parse::<f64>().ok().filter(|it| text.contains("E+") && *it < 1e6) {
        return number.to_string();
    }
    let whole = text
        .split_once(['.', ','])
        .filter(|(whole, zeros)| whole.parse::<u64>().is_ok() && matches!(*zeros, "0" | "00"));
    whole.map_or(text.clone(), |(whole, _)| whole.into())
}

/// An age as the desk stores it, from years, or else months, or else a date of birth.
pub fn age(row: floodline_sheets::Row, now: i64) -> String {
    let plain = |column| plain(row, column);
    let age_if_born = |date: &str| age::Age::born_while_in_doubt(date, row.earliest_now().unwrap_or(now), now);
    // A birthday with no year gives no age.
    let has_year = plain("born").matches(char::is_numeric).count() > 2;
    let born = row.date("born").filter(|_| has_year).map(|born| match born.day.year() {
        ..FIRST_YEAR_OF_BIRTH if !row.is_literal() => age::Age::Unclear,
        _ => age_if_born(&born.day.to_string()),
    });
    match (plain("age"), plain("age in months")) {
        (years, months) if matches!(&*years, "" | "0") && months.ends_with(char::is_numeric) => {
            format!("{months} months")
        }
        (number, _) if !number.is_empty() && !plain("age unit").is_empty() => format!("{number} {}", plain("age unit")),
        (years, months) if years.is_empty() && !months.is_empty() => months,
        (years, _) if years.is_empty() => born.unwrap_or_else(|| age_if_born(&plain("born"))).to_text(),
        (years, _) if row.is_literal() => years,
        (years, _) => younger_if_a_child(&years, born.map(|age| age.to_text().into())),
    }
}

/// The cells of an age that cannot be read, and that the desk therefore takes for a child's.
pub fn unclear_age(row: floodline_sheets::Row, now: i64) -> Option<String> {
    let cells = || one_line(&["age", "age unit", "age in months", "born"].map(|column| row.text(column)).join(" "));
    (age::Age::of([age(row, now).into()].iter()) == age::Age::Unclear).then(cells)
}

pub fn sex(row: floodline_sheets::Row) -> &'static str {
    match row.sex("sex") {
        Some(Sex::Female) => "f",
        Some(Sex::Male) => "m",
        Some(Sex::Other) => "x",
        None => "",
    }
}

pub fn is_among(list: &str, text: &str) -> bool {
    list.split('|').any(|listed| listed == text)
}

pub fn is_yes_or_no(cell: &str) -> bool {
    [YES, NO].iter().any(|list| is_among(list, &comparable(cell)))
}

/// Whatever is not plainly permission counts as a refusal, since a mark can be lifted and a disclosure cannot.
pub fn is_withheld(row: floodline_sheets::Row) -> bool {
    let says_other_than = |cell: &str, list| !cell.is_empty() && !is_among(list, &comparable(cell));
    // Not even "n/a" is consent.
    says_other_than(row.text("do not disclose"), NO) || says_other_than(row.written("consent"), YES)
}

pub fn arrival(row: floodline_sheets::Row, now: i64) -> Option<i64> {
    recent_date(row, ARRIVED.name).map(|date| date.first).filter(|&first| first <= now)
}

/// Nothing for a date that is too early to be that of any news.
pub fn recent_date(row: floodline_sheets::Row, column: &str) -> Option<Period> {
    row.date(column).filter(|date| date.day.year() >= FIRST_YEAR)
}

/// A guest who is a child by another fleet's other account gets an age that says so, which keeps them off the kiosk.
fn age_in_dispute(age: &str, accounts: &str) -> String {
    let others = accounts.split("; ").filter_map(|it| serde_json::from_str::<Value>(it).ok()?.get("age").cloned());
    younger_if_a_child(age, others)
}

/// An age that allows for the others, if one of those is a child's and it is not.
fn younger_if_a_child(age: &str, others: impl IntoIterator<Item = Value>) -> String {
    let ages: Vec<_> = [age.into()].into_iter().chain(others).collect();
    let (all, own) = (age::Age::of(ages.iter()), age::Age::of(ages[..1].iter()));
    if all.suggests_a_child() && !own.suggests_a_child() { all.to_text() } else { age.into() }
}
