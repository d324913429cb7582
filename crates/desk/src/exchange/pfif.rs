//! PFIF 1.4 as XML: people, and notes on them. Earlier versions' names for the same fields are read too.

use std::collections::BTreeMap;
use std::io::{self, BufRead, Read};

use quick_xml::escape::{escape, resolve_xml_entity};
use quick_xml::events::Event;

use super::{Parsed, stopped_at};
use crate::problem::{Outcome, Problem};

pub const HEAD: &str =
    "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<pfif:pfif xmlns:pfif=\"http://zesty.ca/pfif/1.4\">\n";
pub const FOOT: &str = "</pfif:pfif>\n";

/// The domain of the ids that we make. A record's own id is unique without any help from it.
pub const OUR_DOMAIN: &str = "floodline.invalid/";
/// The record's fields for a foreign id, and for its fingerprint, which is short enough to travel in a summary.
pub const FOREIGN_ID: &str = "pfif/id";
pub const FOREIGN_KEY: &str = "pfif/key";
/// For a note: its person's foreign id.
pub const FOREIGN_PERSON: &str = "pfif/person";
/// The fields that the desk has no use for, as one object, so that an export gives them back.
pub const FOREIGN_REST: &str = "pfif/rest";

/// Each element's fields, in the standard's order.
const PERSON: &str = "person_record_id entry_date expiry_date author_name author_email author_phone source_name \
    source_date source_url full_name given_name family_name alternate_names description sex date_of_birth age \
    home_street home_neighborhood home_city home_state home_postal_code home_country photo_url profile_urls";
const NOTE: &str = "note_record_id person_record_id linked_person_record_id entry_date author_name author_email \
    author_phone source_date author_made_contact status email_of_found_person phone_of_found_person \
    last_known_location text photo_url";
const RENAMED: [(&str, &str); 4] = [
    ("first_name", "given_name"),
    ("last_name", "family_name"),
    ("other", "description"),
    ("found", "author_made_contact"),
];

pub const SEXES: [(&str, &str); 3] = [("female", "f"), ("male", "m"), ("other", "x")];
/// Theirs and ours. Where one has several of the other, the first counts.
pub const STATUSES: [(&str, &str); 7] = [
    ("believed_alive", "alive"),
    ("believed_alive", "injured"),
    ("believed_alive", "reunited"),
    ("is_note_author", "alive"),
    ("believed_missing", "missing"),
    ("information_sought", "missing"),
    ("believed_dead", "dead"),
];

/// No field of an honest file is this long, and the parser would hold all of it in memory.
const MAX_TEXT_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Default)]
pub struct Element {
    pub line: u64,
    pub is_note: bool,
    pub fields: BTreeMap<String, String>,
    /// The notes inside a person.
    pub notes: Vec<Element>,
    pub flaw: Option<String>,
}

impl Element {
    pub fn get(&self, field: &str) -> &str {
        self.fields.get(field).map_or("", |text| text.trim())
    }

    pub fn set(&mut self, field: &str, text: impl Into<String>) {
        self.fields.extend(Some((field.into(), text.into())).filter(|field| !field.1.is_empty()));
    }

    fn known(&self) -> impl Iterator<Item = &'static str> + use<> {
        if self.is_note { NOTE } else { PERSON }.split_whitespace()
    }

    pub fn to_xml(&self) -> String {
        let tag = if self.is_note { "note" } else { "person" };
        let mut xml = format!("  <pfif:{tag}>\n");
        for field in self.known().filter(|field| self.fields.contains_key(*field)) {
            let allowed = |letter: &char| matches!(letter, '\t' | '\n' | ' '..='\u{fffd}' | '\u{10000}'..);
            let text: String = self.get(field).chars().filter(allowed).collect();
            xml += &format!("    <pfif:{field}>{}</pfif:{field}>\n", escape(text));
        }
        xml + &format!("  </pfif:{tag}>\n")
    }
}

/// Finds people and notes at any depth, so that Atom and RSS feeds of them are read too. No entity is ever expanded.
pub fn parse(file: &mut dyn BufRead, emit: &mut dyn FnMut(Parsed<Element>) -> bool) -> Outcome<()> {
    let mut reader = quick_xml::Reader::from_reader(Lines { file, line: 1, unparsed: 0 });
    reader.config_mut().allow_dangling_amp = true;
    let (mut open, mut field) = (Vec::<Element>::new(), None::<&str>);
    let (mut buffer, mut is_pfif) = (Vec::new(), false);
    loop {
        buffer.clear();
        reader.get_mut().unparsed = 0;
        let line = reader.get_ref().line;
        let event = reader.read_event_into(&mut buffer).map_err(|error| stopped_at(line, error))?;
        let text = match &event {
            Event::Start(tag) | Event::Empty(tag) if tag.local_name().as_ref() == "pfif" => {
                is_pfif = true;
                continue;
            }
            Event::Start(tag) => {
                let name = tag.local_name();
                let name = RENAMED.iter().find(|old| old.0 == name.as_ref()).map_or(name.as_ref(), |old| old.1);
                field = open.last().and_then(|element| element.known().find(|known| *known == name));
                if matches!(name, "person" | "note") {
                    if open.len() > 1 {
                        return Err(stopped_at(line, say!("exchange.not_pfif")));
                    }
                    is_pfif = true;
                    open.push(Element { line, is_note: name == "note", ..Element::default() });
                }
                continue;
            }
            Event::End(tag) => {
                field = None;
                if matches!(tag.local_name().as_ref(), "person" | "note") {
                    match (open.pop(), open.last_mut()) {
                        (Some(note), Some(person)) => person.notes.push(note),
                        (Some(element), None) => {
                            if !emit(Parsed::Row(element)) {
                                return Ok(());
                            }
                        }
                        (None, _) => {}
                    }
                }
                continue;
            }
            Event::Text(text) => Some(text.xml10_content().into_owned()),
            Event::CData(text) => Some(text.xml10_content().into_owned()),
            Event::GeneralRef(entity) => match entity.resolve_char_ref() {
                Ok(Some(letter)) => Some(letter.into()),
                _ => resolve_xml_entity(entity).map(String::from),
            },
            Event::Eof if !open.is_empty() => return Err(stopped_at(line, say!("exchange.cut_short"))),
            Event::Eof if !is_pfif => return Err(Problem::invalid(say!("exchange.not_pfif"))),
            Event::Eof => return Ok(()),
            _ => continue,
        };
        if let (Some(element), Some(field)) = (open.last_mut(), field) {
            let so_far = element.fields.entry(field.into()).or_default();
            match text {
                Some(text) if so_far.len() < MAX_TEXT_BYTES => *so_far += &text,
                _ => element.flaw = Some(say!("exchange.unreadable", field = field)),
            }
        }
    }
}

/// Counts lines, and refuses a tag or a text that never ends.
struct Lines<'a> {
    file: &'a mut dyn BufRead,
    line: u64,
    unparsed: usize,
}

impl Read for Lines<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = self.fill_buf()?.read(into)?;
        self.consume(count);
        Ok(count)
    }
}

impl BufRead for Lines<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.unparsed > MAX_TEXT_BYTES {
            Err(io::Error::other(say!("problem.too_large")))
        } else {
            self.file.fill_buf()
        }
    }

    fn consume(&mut self, count: usize) {
        if count > 0 {
            let read = self.file.fill_buf().unwrap_or_default();
            self.line += read.iter().take(count).filter(|&&byte| byte == b'\n').count() as u64;
            self.unparsed += count;
            self.file.consume(count);
        }
    }
}
