//! PFIF 1.4 as XML: people, and notes on them. Earlier versions' names for the same fields are read too.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, Read};

use floodline_api::EntryId;
use quick_xml::escape::{escape, resolve_xml_entity};
use quick_xml::events::Event;
use serde::{Deserialize, Serialize};

use super::{Parsed, stopped_at};
use crate::device::Device;
use crate::entry::{CHECKED_OUT, OR};
use crate::ids::fingerprint;
use crate::imported::Edition;
use crate::problem::{Outcome, Problem};
use crate::screened::Prose;

pub const HEAD: &str =
    "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<pfif:pfif xmlns:pfif=\"http://zesty.ca/pfif/1.4\">\n";
pub const FOOT: &str = "</pfif:pfif>\n";

/// The domain of the ids that we make. A record's own id is unique without any help from it.
pub const OUR_DOMAIN: &str = "floodline.invalid/";
/// In a note's id, between the entry that it is made from and the person that it is filed under.
pub const ON: &str = ".on.";
/// The record's field for a foreign id. Its fingerprint, which is short enough to travel in a summary, is `IMPORT_KEY`.
pub const FOREIGN_ID: &str = "pfif/id";

/// Each element's fields, in the standard's order.
const PERSON: &str = "person_record_id entry_date expiry_date author_name author_email author_phone source_name \
    source_date source_url full_name given_name family_name alternate_names description sex date_of_birth age \
    home_street home_neighborhood home_city home_state home_postal_code home_country photo_url profile_urls";
const NOTE: &str = "note_record_id person_record_id linked_person_record_id entry_date author_name author_email \
    author_phone source_date author_made_contact status email_of_found_person phone_of_found_person \
    last_known_location text photo_url";
const RENAMED: [(&str, &str); 5] = [
    ("home_zip", "home_postal_code"),
    ("first_name", "given_name"),
    ("last_name", "family_name"),
    ("other", "description"),
    ("found", "author_made_contact"),
];

pub const SEXES: [(&str, &str); 3] = [("female", "f"), ("male", "m"), ("other", "x")];
/// Theirs and ours. Where one has several of the other, the first counts.
const STATUSES: [(&str, &str); 8] = [
    ("believed_alive", "alive"),
    ("believed_alive", "injured"),
    ("believed_alive", "reunited"),
    ("believed_alive", CHECKED_OUT),
    ("is_note_author", "alive"),
    ("believed_missing", "missing"),
    ("information_sought", "missing"),
    ("believed_dead", "dead"),
];

/// The status of a guest whose check-out is in dispute.
pub const MAY_HAVE_LEFT: &str = "alive or checked_out";

/// No tag or text of an honest file is this long, and the parser would hold all of it in memory.
const MAX_TEXT_BYTES: usize = 1 << 20;
/// No write may be larger, so neither need a person or a note be.
const MAX_ELEMENT_BYTES: usize = 64 << 10;
/// The notes inside a person wait for the person's end, until there are this many bytes of them.
const MAX_NESTED_BYTES: usize = 1 << 20;
/// What an element, or one of its fields, takes in memory besides its text.
const OVERHEAD_BYTES: usize = 200;
const MAX_DEPTH: usize = 32;
const MAX_TAG_BYTES: usize = 4096;
const MAX_UNKNOWN_FIELDS: usize = 50;
const INSTRUCTION: &str = "floodline";

pub fn is_a_status(theirs: &str) -> bool {
    our_status(theirs) != "unknown"
}

pub fn our_status(theirs: &str) -> &'static str {
    STATUSES.iter().find(|status| status.0 == theirs).map_or("unknown", |status| status.1)
}

/// A death that is in dispute is never given as a death.
pub fn their_status(ours: &str, is_disputed: bool) -> &'static str {
    match ours.contains(OR) || (is_disputed && ours == "dead") {
        true if ours == MAY_HAVE_LEFT => "believed_alive",
        true => "information_sought",
        false => STATUSES.iter().find(|status| status.1 == ours).map_or("", |status| status.0),
    }
}

/// The entry that an id of ours was made from. It may be another fleet's.
pub fn source_of(id: &str) -> Option<EntryId> {
    let id = id.strip_prefix(OUR_DOMAIN)?;
    id.rsplit_once(ON).map_or(id.split('.').next()?, |(source, _)| source).parse().ok()
}

/// Tells this fleet's exports from others'.
pub fn fleet_mark(device: &Device) -> String {
    fingerprint([&*format!("{:?}", device.handle.fleet().root)])[..12].into()
}

/// What PFIF has no field for. It is written as a processing instruction, which other systems pass over.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Extra {
    /// When anything about the person last changed, in seconds since 1970.
    pub revised: Option<i64>,
    /// Only a shelter gives one, since any other device may drop records.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub edition: Option<Edition>,
    /// The mark of the fleet that exported it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fleet: Option<String>,
    /// That fleet had imported it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_relayed: bool,
    /// A note's status, where PFIF's would be read back as another.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub status: Option<String>,
    /// The first line of a note's text, if the export added it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub heading: Option<String>,
    /// A note's name, age and sex, where they are not its person's.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub seen_as: BTreeMap<String, String>,
    /// When a note's person was seen, as a day or in RFC 3339, if its writer said.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seen_at: Option<String>,
    /// Some of its text had not reached the exporting device.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_partial: bool,
    /// A note that has proved to be about somebody else.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_retracted: bool,
    /// A note that stands for a report as it was filed.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_as_filed: bool,
    /// For a person who is withdrawn because they have proved to be another: that other's id.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub merged_into: Option<String>,
    /// A person whom nobody has reported missing.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_only_seen: bool,
    /// The true values of the fields that the schema does not allow as they are.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub unfit: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Default)]
pub struct Element {
    pub line: u64,
    pub is_note: bool,
    /// It is being exported only to withdraw a person, and has nothing but an id and dates.
    pub is_placeholder: bool,
    pub fields: BTreeMap<String, String>,
    /// What its file says of it outside PFIF's fields. It is not imported, but somebody must read it.
    pub unknown: BTreeMap<String, String>,
    pub extra: Extra,
    /// Roughly what it takes in memory, if it was parsed.
    pub bytes: usize,
    pub flaw: Option<String>,
}

fn is_allowed_in_xml(letter: &char) -> bool {
    matches!(letter, '\t' | '\n' | ' '..='\u{fffd}' | '\u{10000}'..)
}

/// An id is left as it is, since whoever reads the file knows the record by it.
impl Prose for Vec<Element> {
    fn texts_mut(&mut self) -> Vec<&mut String> {
        let is_text = |field: &str| {
            !field.ends_with("_record_id") && !["entry_date", "source_date", "expiry_date"].contains(&field)
        };
        let mut texts = Vec::new();
        for Element { fields, extra: Extra { status, heading, seen_as, unfit, .. }, .. } in self {
            texts.extend(fields.iter_mut().filter(|(field, _)| is_text(field)).map(|(_, text)| text));
            texts.extend(status.iter_mut().chain(heading).chain(seen_as.values_mut()).chain(unfit.values_mut()));
        }
        texts
    }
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

    /// The field that has this name, now or in an earlier version of PFIF.
    pub fn known_as(&self, name: &str) -> Option<&'static str> {
        let name = RENAMED.iter().find(|old| old.0 == name).map_or(name, |old| old.1);
        self.known().find(|known| *known == name)
    }

    fn append_unknown(&mut self, name: &str, text: &str) {
        if self.unknown.len() < MAX_UNKNOWN_FIELDS || self.unknown.contains_key(name) {
            let known = self.unknown.entry(name.into()).or_default();
            let text = &text[..text.floor_char_boundary(MAX_TAG_BYTES.saturating_sub(known.len()))];
            *known += text;
            self.bytes += text.len();
        }
    }

    fn append(&mut self, field: &str, text: Option<&str>) {
        self.bytes += text.map_or(0, str::len);
        match text {
            Some(text) if self.bytes <= MAX_ELEMENT_BYTES => *self.fields.entry(field.into()).or_default() += text,
            _ => self.flaw = Some(say!("exchange.unreadable", field = field)),
        }
    }

    pub fn into_xml(mut self) -> String {
        self.fields.values_mut().for_each(|text| text.retain(|letter| is_allowed_in_xml(&letter)));
        self.conform();
        let tag = if self.is_note { "note" } else { "person" };
        let mut xml = format!("  <pfif:{tag}>\n");
        for field in self.known().filter(|field| !self.get(field).is_empty()) {
            xml += &format!("    <pfif:{field}>{}</pfif:{field}>\n", escape(self.get(field)));
        }
        if self.is_placeholder {
            xml += "    <pfif:full_name/>\n";
        }
        let extra = serde_json::to_string(&self.extra).expect("it is plain data");
        let extra: String =
            extra.replace('<', "\\u003c").replace('>', "\\u003e").chars().filter(is_allowed_in_xml).collect();
        xml + &format!("    <?{INSTRUCTION} {extra}?>\n  </pfif:{tag}>\n")
    }
}

/// The elements that have been opened and not yet handed over.
#[derive(Default)]
struct Open {
    elements: Vec<Element>,
    /// The notes inside the open person.
    nested: Vec<Element>,
    nested_bytes: usize,
}

impl Open {
    /// Closes the innermost element, and gives those that are ready. A person comes before the notes inside them.
    fn close(&mut self) -> Vec<Element> {
        let Some(mut closed) = self.elements.pop() else { return Vec::new() };
        closed.restore_unfit();
        let (mut ready, id) = match self.elements.last() {
            Some(person) => {
                self.nested_bytes += closed.bytes + OVERHEAD_BYTES * (1 + closed.fields.len());
                self.nested.push(closed);
                if self.nested_bytes < MAX_NESTED_BYTES {
                    return Vec::new();
                }
                (Vec::new(), person.get("person_record_id").to_owned())
            }
            None => {
                let id = closed.get("person_record_id").to_owned();
                (vec![closed], id)
            }
        };
        self.nested_bytes = 0;
        for mut note in std::mem::take(&mut self.nested) {
            note.set("person_record_id", &id);
            ready.push(note);
        }
        ready.iter_mut().for_each(|element| element.bytes += OVERHEAD_BYTES * (1 + element.fields.len()));
        ready
    }
}

/// Finds people and notes at any depth, so that Atom and RSS feeds of them are read too. No entity is ever expanded.
pub fn parse(file: &mut dyn BufRead, emit: &mut dyn FnMut(Parsed<Element>) -> bool) -> Outcome<()> {
    let mut reader = quick_xml::Reader::from_reader(Lines { file, line: 1, unparsed: 0 });
    reader.config_mut().allow_dangling_amp = true;
    // The field that is being read, with the depth of its tag. Markup inside it is passed over, and its text is kept.
    let (mut open, mut field) = (Open::default(), None::<(&str, usize)>);
    let (mut buffer, mut is_pfif, mut depth, mut unknown) = (Vec::new(), false, 0, BTreeSet::new());
    // The innermost tag that is none of PFIF's, while it is open.
    let mut stranger = None::<String>;
    loop {
        buffer.clear();
        reader.get_mut().unparsed = 0;
        let line = reader.get_ref().line;
        let event = reader.read_event_into(&mut buffer).map_err(|error| match error {
            quick_xml::Error::Encoding(_) => stopped_at(line, say!("exchange.xml_not_utf8")),
            error => stopped_at(line, error),
        })?;
        let text = match &event {
            Event::Empty(tag) => {
                is_pfif |= tag.local_name().as_ref() == "pfif";
                let name = tag.local_name();
                if let Some(element) = open.elements.last_mut().filter(|_| field.is_none())
                    && element.known_as(name.as_ref()).is_none()
                    && name.as_ref() != "note"
                {
                    element.append_unknown(name.as_ref(), "");
                }
                continue;
            }
            Event::Start(tag) => {
                depth += 1;
                let name = tag.local_name();
                let name = RENAMED.iter().find(|old| old.0 == name.as_ref()).map_or(name.as_ref(), |old| old.1);
                let is_element = field.is_none() && matches!(name, "person" | "note");
                let is_misplaced =
                    is_element && open.elements.last().is_some_and(|outer| outer.is_note || name == "person");
                if depth > MAX_DEPTH || name.len() > MAX_TAG_BYTES || is_misplaced {
                    return Err(stopped_at(line, say!("exchange.not_pfif")));
                }
                is_pfif |= is_element || name == "pfif";
                if is_element {
                    open.elements.push(Element { line, is_note: name == "note", ..Element::default() });
                } else if let Some(element) = open.elements.last_mut().filter(|_| field.is_none()) {
                    field = element.known().find(|known| *known == name).map(|known| (known, depth));
                    stranger = field.is_none().then(|| name.into());
                    stranger.iter().for_each(|name| element.append_unknown(name, ""));
                    if element.fields.contains_key(name) {
                        element.append(name, Some("\n"));
                    } else if field.is_none() && unknown.len() < MAX_UNKNOWN_FIELDS && unknown.insert(name.to_owned()) {
                        emit(Parsed::Remark(line, say!("exchange.unknown_field", field = name)));
                    }
                }
                continue;
            }
            Event::End(tag) => {
                let is_element = field.is_none() && matches!(tag.local_name().as_ref(), "person" | "note");
                field = field.filter(|&(_, its_depth)| its_depth < depth);
                (depth, stranger) = (depth.saturating_sub(1), None);
                if is_element && !open.close().into_iter().all(|element| emit(Parsed::Row(element))) {
                    return Ok(());
                }
                continue;
            }
            Event::PI(instruction) if instruction.target() == INSTRUCTION => {
                if let Some(element) = open.elements.last_mut().filter(|_| instruction.len() <= MAX_ELEMENT_BYTES) {
                    element.bytes += instruction.len();
                    element.extra = serde_json::from_str(instruction.content()).unwrap_or_default();
                }
                continue;
            }
            Event::Text(text) => Some(text.xml10_content().into_owned()),
            Event::CData(text) => Some(text.xml10_content().into_owned()),
            Event::GeneralRef(entity) => match entity.resolve_char_ref() {
                Ok(Some(letter)) => Some(letter.into()),
                _ => resolve_xml_entity(entity).map(String::from),
            },
            Event::Eof if !is_pfif => return Err(Problem::invalid(say!("exchange.not_pfif"))),
            Event::Eof if depth > 0 => return Err(stopped_at(line, say!("exchange.cut_short"))),
            Event::Eof => return Ok(()),
            _ => continue,
        };
        if let (Some(element), Some((field, _))) = (open.elements.last_mut(), field) {
            element.append(field, text.as_deref());
        } else if let Some((element, text)) = open.elements.last_mut().zip(text.filter(|it| !it.trim().is_empty())) {
            element.append_unknown(stranger.as_deref().unwrap_or("text"), &text);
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

#[cfg(test)]
mod tests {
    use super::*;

    fn elements(text: &str) -> Outcome<Vec<Element>> {
        let mut elements = Vec::new();
        parse(&mut text.as_bytes(), &mut |parsed| {
            if let Parsed::Row(element) = parsed {
                elements.push(element);
            }
            true
        })?;
        Ok(elements)
    }

    #[test]
    fn a_file_that_is_cut_anywhere_is_not_taken_for_a_whole_one() {
        let whole = "<pfif><person><full_name>A</full_name></person><person><note></note></person></pfif>";
        assert_eq!(elements(whole).unwrap().len(), 3);
        assert!((0..whole.len()).all(|end| elements(&whole[..end]).is_err()));
    }

    #[test]
    fn no_element_takes_unbounded_memory() {
        let long = "x&amp;".repeat(MAX_ELEMENT_BYTES);
        let person = &elements(&format!("<person><description>{long}</description></person>")).unwrap()[0];
        assert!(person.flaw.is_some() && person.get("description").len() <= MAX_ELEMENT_BYTES);
        assert!(elements(&format!("<pfif>{}{}</pfif>", "<a>".repeat(100), "</a>".repeat(100))).is_err());
        let notes = "<note><text>x</text></note>".repeat(10_000);
        let all = elements(&format!("<person><person_record_id>p</person_record_id>{notes}</person>")).unwrap();
        assert!(all.len() == 10_001 && all[0].is_note && all.iter().all(|it| it.get("person_record_id") == "p"));
    }

    #[test]
    fn what_pfif_has_no_field_for_reads_back_whatever_it_holds() {
        let mut note = Element { is_note: true, ..Element::default() };
        note.extra.seen_as.insert("name".into(), "?></pfif:note>".into());
        assert_eq!(elements(&note.clone().into_xml()).unwrap()[0].extra.seen_as, note.extra.seen_as);
    }
}
