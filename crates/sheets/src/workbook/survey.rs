//! A first pass over a workbook's XML, in little memory. It refuses a workbook that would cost too much to read, and notes
//! what calamine does not report: hidden rows, formulas with no value, and text that is partly struck through.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, BufReader, Cursor, Read};

use quick_xml::XmlVersion;
use quick_xml::events::{BytesStart, Event};

use super::unreadable;
use crate::cell::Fault;
use crate::{MAX_COLUMNS, MAX_FILE_BYTES, Unreadable, container};

/// The most memory that a workbook's styles, strings and other lists may take, besides their text.
const MAX_OVERHEAD_BYTES: usize = 192 << 20;
/// About what calamine or this module keeps for one entry of a list, and for one style, name or part.
const ENTRY_BYTES: usize = 48;
const STYLE_BYTES: usize = 512;
const MAX_SHEETS: usize = 1000;

/// A row and a column, from 0.
type Position = (u32, u32);

#[derive(Default)]
pub struct SheetNotes {
    pub hidden_lines: BTreeSet<u64>,
    pub hidden_columns: BTreeSet<usize>,
    pub has_cells: bool,
    faults: BTreeMap<Position, Fault>,
    zero_formulas: BTreeSet<Position>,
    bytes: u64,
}

#[derive(Default)]
pub struct Survey {
    /// By the part's name, in lower case.
    parts: BTreeMap<String, SheetNotes>,
    /// Each sheet's name and relationship, and the part that each relationship is with.
    sheets: Vec<(String, String)>,
    targets: BTreeMap<String, String>,
    struck_strings: BTreeSet<usize>,
    /// A program that cannot calculate writes 0 for every formula, and asks the spreadsheet to do it.
    asks_to_be_calculated: bool,
    pub has_comments: bool,
    overhead: usize,
}

/// The cell that is being read.
#[derive(Default)]
struct OpenCell {
    kind: String,
    has_formula: bool,
    is_struck: bool,
    value: Option<String>,
}

fn attribute(tag: &BytesStart, name: &str) -> Option<String> {
    let found = tag.attributes().with_checks(false).flatten().find(|it| it.key.local_name().as_ref() == name)?;
    Some(found.normalized_value(XmlVersion::Implicit1_0).ok()?.into())
}

fn is_set(tag: &BytesStart, name: &str) -> bool {
    matches!(attribute(tag, name).as_deref(), Some("1" | "true"))
}

fn number(tag: &BytesStart, name: &str) -> Option<u32> {
    attribute(tag, name)?.parse().ok()
}

/// The position that a reference such as `AB12` stands for.
fn position(reference: &str) -> Option<Position> {
    let (letters, row) = reference.split_at(reference.find(|it: char| it.is_ascii_digit())?);
    let add = |sum: u32, letter: char| sum.checked_mul(26)?.checked_add(letter.to_digit(36)? - 9);
    Some((row.parse::<u32>().ok()?.checked_sub(1)?, letters.chars().try_fold(0, add)?.checked_sub(1)?))
}

impl Survey {
    pub fn of(file: &[u8]) -> Result<Self, Unreadable> {
        let mut archive = zip::ZipArchive::new(Cursor::new(file)).map_err(unreadable)?;
        let (mut survey, mut room) = (Self::default(), MAX_FILE_BYTES as u64);
        survey.spend(archive.len() * STYLE_BYTES)?;
        let mut parts = Vec::new();
        for at in 0..archive.len() {
            let part = archive.by_index_raw(at).map_err(unreadable)?;
            let name = String::from_utf8_lossy(part.name_raw()).to_lowercase().replace('\\', "/");
            if let Some(format) = container::format_with_part(&name) {
                return Err(Unreadable::OtherFormat(format));
            }
            survey.has_comments |= name.contains("comment") && name.ends_with(".xml");
            parts.push((name, at));
        }
        parts.sort_by_key(|(name, _)| !name.ends_with("sharedstrings.xml"));
        for (name, at) in parts {
            // An archive can understate the sizes of its parts, so they are measured.
            let mut part = BufReader::new(archive.by_index(at).map_err(unreadable)?.take(room + 1));
            let notes = survey.read_part(&mut part, name.ends_with("styles.xml"))?;
            let unparsed = io::copy(&mut part, &mut io::sink()).map_err(unreadable)?;
            let bytes = room + 1 - part.get_ref().limit();
            room = room.checked_sub(bytes).ok_or(Unreadable::TooLarge)?;
            if name.ends_with(".xml") || name.ends_with(".rels") {
                // Calamine reads other encodings too, so the rest is taken to be as costly as XML can be.
                survey.spend((unparsed as usize).saturating_mul(STYLE_BYTES))?;
            }
            survey.parts.extend(notes.map(|notes| (name, SheetNotes { bytes, ..notes })));
        }
        if survey.sheets.is_empty() {
            return Err(Unreadable::OtherFormat("ZIP"));
        }
        // Several sheets can name one part, which is then read for each.
        let read = || survey.sheets.iter().filter_map(|(name, _)| survey.notes(name)).map(|it| it.bytes).sum::<u64>();
        if survey.sheets.len() > MAX_SHEETS || read() > MAX_FILE_BYTES as u64 {
            return Err(Unreadable::TooComplex);
        }
        Ok(survey)
    }

    fn spend(&mut self, bytes: usize) -> Result<(), Unreadable> {
        self.overhead = self.overhead.saturating_add(bytes);
        if self.overhead > MAX_OVERHEAD_BYTES { Err(Unreadable::TooComplex) } else { Ok(()) }
    }

    /// Nothing if the part is not XML in UTF-8.
    fn read_part(&mut self, part: impl BufRead, is_styles: bool) -> Result<Option<SheetNotes>, Unreadable> {
        let (mut reader, mut buffer) = (quick_xml::Reader::from_reader(part), Vec::new());
        let config = reader.config_mut();
        (config.expand_empty_elements, config.check_end_names, config.allow_dangling_amp) = (true, false, true);
        let (mut notes, mut cell, mut at) = (SheetNotes::default(), OpenCell::default(), (0_u32, 0_u32));
        let (mut strings, mut longest_value, mut depth, mut deepest, mut is_in_value) = (0, 0, 0_usize, 0, false);
        loop {
            buffer.clear();
            match reader.read_event_into(&mut buffer) {
                Ok(Event::Start(tag)) => {
                    depth += 1;
                    let mut cost = if depth > deepest { STYLE_BYTES } else { 0 };
                    (deepest, is_in_value) = (deepest.max(depth), false);
                    match tag.local_name().as_ref() {
                        // Each style has its own copy of its font's name and of its number format.
                        "xf" => cost += STYLE_BYTES + 2 * longest_value,
                        "name" | "numFmt" if is_styles => {
                            (cost, longest_value) = (cost + STYLE_BYTES, longest_value.max(tag.len()));
                        }
                        "font" | "fill" | "border" | "definedName" | "mergeCell" => cost += STYLE_BYTES,
                        _ if is_styles => cost += ENTRY_BYTES,
                        "c" => {
                            at = attribute(&tag, "r").as_deref().and_then(position).unwrap_or(at);
                            cell = OpenCell { kind: attribute(&tag, "t").unwrap_or_default(), ..OpenCell::default() };
                        }
                        "v" => (cell.value, is_in_value, notes.has_cells) = (Some(String::new()), true, true),
                        "is" => (cell.value, notes.has_cells) = (Some(String::new()), true),
                        "f" => cell.has_formula = true,
                        "strike" => cell.is_struck |= attribute(&tag, "val").is_none() || is_set(&tag, "val"),
                        "si" => (cell, cost) = (OpenCell::default(), cost + ENTRY_BYTES),
                        "row" => {
                            at = (number(&tag, "r").map_or(at.0, |line| line.saturating_sub(1)), 0);
                            if is_set(&tag, "hidden") && notes.hidden_lines.insert(u64::from(at.0) + 1) {
                                cost += ENTRY_BYTES;
                            }
                        }
                        "col" if is_set(&tag, "hidden") => {
                            let [first, last] = ["min", "max"].map(|it| number(&tag, it).unwrap_or(1) as usize);
                            notes.hidden_columns.extend(first.saturating_sub(1)..last.min(MAX_COLUMNS));
                            cost += last.min(MAX_COLUMNS).saturating_sub(first) * ENTRY_BYTES;
                        }
                        _ => cost += self.note_structure(&tag),
                    }
                    self.spend(cost)?;
                }
                Ok(Event::Text(text)) if is_in_value => cell.value = Some(text.trim().chars().take(20).collect()),
                Ok(Event::GeneralRef(_) | Event::CData(_)) if is_in_value => cell.value = Some("text".into()),
                Ok(Event::End(tag)) => {
                    (depth, is_in_value) = (depth.saturating_sub(1), false);
                    match tag.local_name().as_ref() {
                        "c" => {
                            self.note_cell(&cell, at, &mut notes)?;
                            at.1 = at.1.saturating_add(1);
                        }
                        "row" => at = (at.0.saturating_add(1), 0),
                        "si" => {
                            self.struck_strings.extend(cell.is_struck.then_some(strings));
                            strings += 1;
                        }
                        _ => {}
                    }
                }
                Ok(Event::Eof) => return Ok(Some(notes)),
                Ok(_) => {}
                Err(_) => return Ok(None),
            }
        }
    }

    /// Notes which sheets there are, and where. Returns what the tag costs.
    fn note_structure(&mut self, tag: &BytesStart) -> usize {
        match tag.local_name().as_ref() {
            "sheet" => self.sheets.extend(attribute(tag, "name").zip(attribute(tag, "id"))),
            "calcPr" => self.asks_to_be_calculated = is_set(tag, "fullCalcOnLoad"),
            "Relationship" if attribute(tag, "Type").is_some_and(|it| it.ends_with("/worksheet")) => {
                let target = attribute(tag, "Target").map(|it| it.trim_start_matches('/').to_lowercase());
                self.targets.extend(attribute(tag, "Id").zip(target));
            }
            "Relationship" => {}
            _ => return 0,
        }
        STYLE_BYTES
    }

    fn note_cell(&mut self, cell: &OpenCell, at: Position, notes: &mut SheetNotes) -> Result<(), Unreadable> {
        let (value, is_text) = (cell.value.as_deref(), matches!(&*cell.kind, "str" | "inlineStr"));
        let string = value.filter(|_| cell.kind == "s").and_then(|number| number.parse().ok());
        if cell.is_struck || string.is_some_and(|string| self.struck_strings.contains(&string)) {
            notes.faults.insert(at, Fault::Struck);
        } else if cell.has_formula && value.is_none_or(|value| value.is_empty() && !is_text) {
            notes.faults.insert(at, Fault::Uncalculated);
        } else if cell.has_formula && value == Some("0") && matches!(&*cell.kind, "" | "n") {
            notes.zero_formulas.insert(at);
        } else {
            return Ok(());
        }
        self.spend(ENTRY_BYTES)
    }

    pub fn notes(&self, sheet: &str) -> Option<&SheetNotes> {
        let (_, relationship) = self.sheets.iter().find(|(name, _)| name == sheet)?;
        let target = self.targets.get(relationship)?;
        self.parts.get(&format!("xl/{target}")).or_else(|| self.parts.get(target))
    }

    pub fn fault(&self, notes: &SheetNotes, at: Position) -> Option<Fault> {
        let is_a_stand_in = self.asks_to_be_calculated && notes.zero_formulas.contains(&at);
        notes.faults.get(&at).copied().or(is_a_stand_in.then_some(Fault::Uncalculated))
    }
}
