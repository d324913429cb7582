//! Which imported text is understood. Everything else is [`Unread`].
//!
//! Each test here lists what is allowed, so a language or a wording that nobody foresaw waits for a person. The one
//! exception is a name, which may be any short run of words: known words for a death or for secrecy narrow that further.

use std::collections::BTreeSet;

use floodline_names::fold;
use floodline_sheets::{Flaw, Row, Sheet, Usage, ascii_digits, comparable, is_part_of_a_date};

use super::pfif::{Element, SEXES};
use super::sheets::{Exported, MAX_SHORT_NOTE_CHARS, is_alarming, is_withheld, is_yes_or_no, status_called};
use crate::age::Age;
use crate::presence::Presence;
use crate::unread::Unread;

/// The labels of texts that are in no column.
const TITLES: &str = "titles";
const SHEET_NAME: &str = "sheet name";
const OTHER_SHEETS: &str = "other sheets";
const COMMENTS: &str = "cell comments";

/// Whether a label is of text that is the whole file's, and no one person's.
pub fn is_around_the_rows(label: &str) -> bool {
    [TITLES, SHEET_NAME, OTHER_SHEETS, COMMENTS].contains(&label)
}

/// Words that a title, a total or a sheet's name can have and still say nothing of anybody.
const PLAIN_TITLE: &str = "sheet hoja feuil feuille tabelle planilha foglio лист data export page of the and as at for \
    guest guests resident residents evacuees people persons name names list roster register registration intake \
    shelter camp total totals subtotal grand";
/// Words that may stand beside a bed's number.
const PLAIN_BED: &str = "bed cot mat room tent row block bay floor no cama lit";
/// Headings under which a number is a phone's, a row's or a household's size.
const PLAIN_NUMBERS: &str = "phone|phone number|telephone|tel|mobile|no|number|#|s/n|row|household size|family size";
/// A heading's group, as in `guest/name`, that says nothing of the people under it.
const PLAIN_GROUP: &str = "name full first last given family person personal details info group demographics";
const MAX_NAME_WORDS: usize = 7;
/// "de la" is part of a name, and "do not show" is not.
const MAX_PARTICLES: usize = 2;

fn is_in(list: &str, word: &str) -> bool {
    list.split_whitespace().any(|it| it == word)
}

fn words(text: &str) -> Vec<String> {
    let text = comparable(text);
    let is_a_gap = |it: char| it.is_whitespace() || " .,:;-_/()#".contains(it);
    text.split(is_a_gap).filter(|word| !word.is_empty()).map(String::from).collect()
}

/// Words with no more punctuation than a name or an address has. Brackets, dashes between words and signs such as † are
/// how people add a remark.
fn is_bare(text: &str, punctuation: &str) -> bool {
    let is_a_sign = |it: char| {
        it.is_ascii_punctuation()
            || matches!(it, '\n' | '¡'..='¿' | '×' | '\u{2010}'..='\u{2bff}' | '\u{3001}'..='\u{3004}')
            || matches!(it, '\u{3008}'..='\u{301f}' | '\u{ff01}'..='\u{ff20}' | '\u{1f000}'..='\u{1faff}')
    };
    let is_allowed = |it: char| !is_a_sign(it) || punctuation.contains(it) || ".,-'`‘’‐·".contains(it);
    text.chars().all(is_allowed) && !text.contains(" -") && !text.contains("- ") && !is_alarming(text)
}

fn is_a_place(text: &str) -> bool {
    is_bare(text, "#/&°º")
}

fn is_a_name(text: &str) -> bool {
    let case = |word: &str| (word.starts_with(char::is_uppercase), word.contains(char::is_lowercase));
    let cases = Vec::from_iter(text.split_whitespace().filter(|it| it.chars().count() > 1).map(case));
    let runs = cases.chunk_by(PartialEq::eq).filter(|run| run[0] != (true, true) && run.len() < cases.len());
    is_bare(text, "")
        && text.matches(',').count() < 2
        && cases.len() <= MAX_NAME_WORDS
        && runs.map(<[_]>::len).all(|words| words <= MAX_PARTICLES)
}

/// A number or a code, such as `12`, `B-4` or `Cot 7`.
fn is_a_code(text: &str) -> bool {
    let text = ascii_digits(text);
    let is_part = |word: &String| {
        word.chars().all(|it| it.is_ascii_alphanumeric())
            && (word.len() < 3 || word.contains(char::is_numeric) || is_in(PLAIN_BED, word))
    };
    let is_one_token =
        text.contains(char::is_numeric) && text.chars().all(|it| it.is_ascii_alphanumeric() || "-_./".contains(it));
    (is_one_token || words(&text).iter().all(is_part)) && !is_alarming(&text)
}

fn is_a_number(text: &str) -> bool {
    text.contains(char::is_numeric) && text.chars().all(|it| it.is_numeric() || " +-()./".contains(it))
}

/// A phone number, or an address on the internet.
fn is_an_address(text: &str) -> bool {
    is_a_number(text) || (!text.contains(char::is_whitespace) && (text.contains('@') || text.contains("://")))
}

/// Whether all that a note says is that its person has been seen, or is safe.
fn is_good_news(text: &str) -> bool {
    Presence::read(text) == Some(Presence::Here) || status_called(text) == Some("alive") || comparable(text) == "seen"
}

fn is_an_age(text: &str) -> bool {
    Age::of([text.into()].iter()) != Age::Unclear || !text.contains(char::is_alphabetic)
}

/// For a stored name, bed, place, contact or note. A note from a sheet has a line for each cell, after its heading.
pub fn is_understood_as_stored(field: &str, text: &str) -> bool {
    let is_plain = |line: &str| match line.split_once(": ") {
        Some((heading, cell)) if is_a_number(cell) => {
            let is_a_date_or_a_phone = cell.matches(char::is_numeric).count() >= 5;
            let is_a_count = PLAIN_NUMBERS.split('|').chain(["id"]).any(|it| it == comparable(heading));
            (is_a_date_or_a_phone || is_a_count) && !is_alarming(heading)
        }
        _ => is_good_news(line),
    };
    match field {
        "name" => is_a_name(text),
        "bed" => is_a_code(text),
        "place" => is_a_place(text),
        "contact" => is_an_address(text),
        // A search lacks long values, and must come to the same answer.
        _ => text.chars().count() <= MAX_SHORT_NOTE_CHARS && text.lines().all(is_plain),
    }
}

/// Finds the unread text of each of a sheet's rows.
pub struct Reader {
    pub import: String,
    fleet: String,
    /// The unread text that is outside the rows, and that could be about any of them.
    around: Vec<(&'static str, String)>,
}

impl Reader {
    /// `import` is the import's code, and `fleet` is this fleet's mark.
    pub fn new(sheet: &Sheet, import: &str, fleet: &str) -> Self {
        let cells = sheet.rows().filter(|row| row.flaw().is_none()).flat_map(Row::wanted);
        let places = BTreeSet::from_iter(cells.filter(|it| ["place", "camp"].contains(&it.0)).map(|it| it.1));
        let places = BTreeSet::from_iter(places.into_iter().flat_map(words));
        let is_plain = |word: &String| {
            let word = ascii_digits(word);
            places.contains(&word)
                || is_part_of_a_date(&word)
                || is_in(PLAIN_TITLE, word.trim_end_matches(char::is_numeric))
        };
        let says_something = |text: &&str| !words(text).iter().all(is_plain) || is_alarming(text);

        let is_of_people = sheet.wants("sex");
        // A row that names nobody is a title or a footnote, whatever has been made of it, unless it describes one person.
        let describes_somebody = |row: &Row| {
            let has = |column, is_one: fn(&str) -> bool| {
                row.text(column).contains(char::is_numeric) && is_one(row.text(column))
            };
            is_of_people
                && row.cells().count() > 1
                && (has("age", is_an_age) || (sheet.wants("bed") && has("bed", is_a_code)) || row.sex("sex").is_some())
        };
        let may_be_a_title = |row: &Row| match row.flaw() {
            Some(Flaw::Lacks("name" | "given name")) => !describes_somebody(row),
            Some(flaw) => flaw.is_a_doubt() || row.cells().count() == 1,
            None => row.cells().count() == 1 && row.cells().any(|(_, cell)| is_alarming(cell)),
        };
        let strays = sheet.rows().filter(may_be_a_title);
        let quoted = |row: Row| match is_of_people && is_withheld(row) && row.cells().count() > 1 {
            true => say!("unread.withheld_row", line = row.line()),
            false => Vec::from_iter(row.cells().map(|it| it.1)).join(", "),
        };
        let strays = Vec::from_iter(strays.map(quoted));
        let titles = sheet.titles().iter().chain(&strays).map(String::as_str).filter(says_something);
        let groups =
            sheet.headings().iter().filter(|it| matches!(&it.usage, Usage::As(name) if name.ends_with("name")));
        let groups = groups.map(|it| &*it.text).filter(|heading| {
            let group = heading.rsplit_once('/').map_or("", |it| it.0);
            is_alarming(heading) || !words(group).iter().all(|word| is_plain(word) || is_in(PLAIN_GROUP, word))
        });
        let around = [
            (TITLES, Vec::from_iter(titles.chain(groups)).join("; ")),
            (SHEET_NAME, sheet.answers().sheet.as_deref().filter(says_something).unwrap_or_default().into()),
            (OTHER_SHEETS, sheet.unread_sheets().join("; ")),
            (COMMENTS, if sheet.has_comments() { say!("unread.comments") } else { String::new() }),
        ];
        Self {
            import: import.into(),
            fleet: fleet.into(),
            around: around.into_iter().filter(|it| !it.1.is_empty()).collect(),
        }
    }

    pub fn around(&self) -> impl Iterator<Item = (&str, &str)> {
        self.around.iter().map(|(label, text)| (*label, &**text))
    }

    /// For a row of a roster or of a list of people.
    pub fn unread(&self, row: Row) -> Unread {
        let exported = Exported::of(row, &self.fleet);
        let is_understood = |column: &str, cell: &str| match column {
            _ if exported.as_ref().is_some_and(|it| it.had(column, cell)) => true,
            "place" | "camp" => is_a_place(cell),
            name if name.ends_with("name") => is_a_name(cell),
            "age" | "age in months" => is_an_age(cell),
            "age unit" => is_an_age(&format!("1 {cell}")),
            "sex" => row.sex(column).is_some() || matches!(&*comparable(cell), "unknown" | "u" | "?"),
            "bed" | "id" => is_a_code(cell),
            "born" | "arrived" | "updated" | "seen" => row.date(column).is_some() || is_a_number(cell),
            "status" | "left" | "died" => {
                let is_a_word = Presence::read(cell).is_some() || status_called(cell).is_some() || is_yes_or_no(cell);
                // Any other status leaves its row out until a person has said what it means.
                is_a_word || row.date(column).is_some() || row.meaning(column).is_some()
            }
            // Whatever is not plainly permission sets the mark.
            "do not disclose" | "consent" => true,
            "version" => Exported::is_a_version(cell),
            "contact" => is_an_address(cell),
            "notes" => is_good_news(cell),
            _ => false,
        };
        let wanted = row.wanted().filter(|&(column, cell)| !is_understood(column, cell));
        let wanted = wanted.map(|(column, cell)| (row.heading(column).unwrap_or(column), cell));
        let others = row.cells().filter(|(heading, cell)| match heading.usage {
            Usage::As(_) => false,
            Usage::FormMetadata => ["notes", "tags"].iter().any(|it| heading.text.ends_with(it)) && *cell != "[]",
            _ => !(is_a_number(cell) && PLAIN_NUMBERS.split('|').any(|it| it == comparable(&heading.text))),
        });
        let faulty = say!("unread.faulty_cell");
        let cells = wanted.chain(others.map(|(heading, cell)| (&*heading.text, cell)));
        let cells = cells.chain(row.unreadable().map(|heading| (heading, &*faulty)));
        Unread::new(&self.import, row.line(), self.around().chain(cells))
    }
}

/// For a PFIF person or note. `prose` is a note's text without the line that a desk's export has added.
pub fn unread_in(element: &Element, prose: &str, import: &str) -> Unread {
    let is_understood = |field: &str, text: &str| match field {
        name if name.ends_with("_record_id") || name.ends_with("_date") || name.ends_with("_url") => {
            !text.contains(char::is_whitespace)
        }
        "full_name" | "given_name" | "family_name" | "alternate_names" => text.lines().all(|it| is_a_name(it.trim())),
        "author_name" | "source_name" => is_a_name(text) || is_an_address(text),
        // A desk's export gives each place with its camp, as "Clinic (North)".
        "last_known_location" if element.extra.revised.is_some() => is_a_place(&text.replace(['(', ')'], "")),
        home if home.starts_with("home_") || home == "last_known_location" => is_a_place(text),
        "age" => is_an_age(text),
        "date_of_birth" => is_a_number(text),
        "sex" => SEXES.iter().any(|it| it.0 == text),
        "status" => super::pfif::is_a_status(text),
        "author_made_contact" => matches!(text, "true" | "false"),
        "description" => false,
        "text" => is_good_news(text),
        _ => text.lines().all(|it| is_an_address(it.trim())),
    };
    let fields =
        element.fields.keys().map(|field| (&**field, if field == "text" { prose } else { element.get(field) }));
    let fields = Vec::from_iter(fields.filter(|&(field, text)| !text.is_empty() && !is_understood(field, text)));
    // With no status, "alive" is this desk's own inference, and not something that the file has said.
    let is_inferred = element.get("status").is_empty() && element.get("author_made_contact") == "true";
    let unknown = element.unknown.iter().map(|(field, text)| (&**field, text.trim()));
    let unread = Unread::new(import, element.line, fields.into_iter().chain(unknown));
    if element.unknown.is_empty() && !is_inferred { unread.into_prose() } else { unread }
}

/// Whether a text has a word that begins with one of these stems. A stem that ends with a space is a whole word.
pub fn has_a_stem(text: &str, stems: &[&str]) -> bool {
    let (folded, written) = (format!(" {} ", fold(text)), comparable(text));
    let begins_a_word = |stem: &str| folded.match_indices(stem).any(|(at, _)| folded[..at].ends_with(' '));
    stems.iter().any(|stem| if stem.is_ascii() { begins_a_word(stem) } else { written.contains(stem) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_understood_unless_something_has_been_added_to_it() {
        for name in [
            "Ana Ruiz",
            "RUIZ, Ana",
            "María de la Cruz",
            "Jean-Luc O’Neil Jr.",
            "王伟",
            "عبد الرحمن",
            "ana maria ruiz soto",
            "सीता देवी",
        ] {
            assert!(is_a_name(name), "{name}");
        }
        for name in [
            "Ana Ruiz (kuollut)",
            "Ana Ruiz †",
            "Ana Ruiz - vainaja",
            "Ana Ruiz*",
            "王伟（已故）",
            "Ana Ruiz ÄLÄ KERRO KENELLEKÄÄN",
            "Ana Ruiz deceased",
        ] {
            assert!(!is_a_name(name), "{name}");
        }
    }

    #[test]
    fn a_bed_is_understood_only_as_a_code() {
        assert!(["12", "B-4", "Cot 7", "A", "३"].into_iter().all(is_a_code));
        assert!(!["kuollut", "12 vainaja", "4†", "已故", "DND"].into_iter().any(is_a_code));
    }
}
