//! Whether a cell is a value, stands for a blank, or cannot be read.

use crate::columns::Holds;
use crate::date;

/// What people and programs write where there is no value, in lower case.
const PLACEHOLDERS: [&str; 7] = ["n/a", "n.a.", "n.a", "n\\a", "<na>", "(blank)", "not applicable"];
/// The same, but each of these is also a name or a place when it is spelt like one, as "Na" and "Nan" are.
const PLACEHOLDERS_LIKE_NAMES: [&str; 8] = ["NA", "na", "NULL", "null", "NaN", "nan", "NIL", "nil"];
/// The short forms of `#N/A` in spreadsheets' languages. Any other such cell, as the bed `#A/B` is, is a value.
const NOT_AVAILABLE: [&str; 9] = ["N/A", "N/D", "N/B", "N/V", "NV", "I/T", "YOK", "Н/Д", "Δ/Υ"];

/// Why a cell that is not blank has no value that can be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("is a spreadsheet's error, such as #REF!")]
    Error,
    #[error("is a formula that has not been calculated: open the workbook in a spreadsheet, and save it")]
    Uncalculated,
    #[error("is struck through: delete it, or take the line off")]
    Struck,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Kind {
    /// The text says all that there is to know.
    #[default]
    Text,
    /// A workbook's number, whose text has a fraction or a format.
    Number(f64),
    /// It reads as blank.
    Placeholder,
    Faulty(Fault),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Cell<'a> {
    /// What a person sees in it.
    pub text: &'a str,
    pub kind: Kind,
}

impl<'a> Cell<'a> {
    /// Blank unless the cell has a value.
    pub fn value(self) -> &'a str {
        if matches!(self.kind, Kind::Text | Kind::Number(_)) { self.text } else { "" }
    }

    /// Its kind in a column that `holds` this. `could_be_a_name` is whether the rest of its name is in the same case.
    pub fn kind_in(self, holds: Holds, could_be_a_name: impl Fn() -> bool) -> Kind {
        let text = self.text;
        let is_placeholder = || {
            let has_no_letter = !text.contains(char::is_alphanumeric);
            let is_a_word = PLACEHOLDERS_LIKE_NAMES.contains(&text);
            let is_none = text.eq_ignore_ascii_case("none");
            PLACEHOLDERS.iter().any(|it| it.eq_ignore_ascii_case(text))
                || is_a_dash(text)
                || match holds {
                    // "Allergies: none" and "Consent: nil" are answers.
                    Holds::Words => is_a_word && !text.eq_ignore_ascii_case("nil"),
                    Holds::Name => has_no_letter || is_none || (is_a_word && !could_be_a_name()),
                    Holds::Place => has_no_letter || is_none || is_a_word,
                    Holds::Date => is_none || is_a_word || date::is_day_zero(text),
                    Holds::Text | Holds::Status | Holds::Count | Holds::Sex => is_none || is_a_word,
                }
        };
        match self.kind {
            Kind::Text if is_an_error(text) => Kind::Faulty(Fault::Error),
            Kind::Text if !text.is_empty() && is_placeholder() => Kind::Placeholder,
            kind => kind,
        }
    }
}

/// Whether a cell stands for a blank in any column.
pub fn is_a_placeholder(text: &str) -> bool {
    Cell { text, kind: Kind::Text }.kind_in(Holds::Words, || false) == Kind::Placeholder
}

pub fn is_a_dash(text: &str) -> bool {
    !text.is_empty() && text.chars().all(|letter| matches!(letter, '-' | '‐'..='―' | '−'))
}

/// CSV has an error as the text that the spreadsheet showed, in the spreadsheet's language, so it is known by its shape:
/// `#REF!`, `#NAME?`, `#N/A`, `#¡VALOR!`, `#ЗНАЧ!`, `#N/D`, `#NV`, `Err:502`, or `####` for a column that was too narrow.
fn is_an_error(text: &str) -> bool {
    let Some(code) = text.strip_prefix('#') else {
        return text.strip_prefix("Err:").is_some_and(|number| number.parse::<u16>().is_ok());
    };
    let letters = code.matches(char::is_alphabetic).count();
    let is_bare = !code.contains(|it: char| it.is_numeric() || it == ' ');
    let is_a_code = code.ends_with(['!', '?'])
        || (is_bare && (NOT_AVAILABLE.contains(&code) || (letters > 3 && !code.contains('/'))));
    (letters > 1 && is_a_code && !code.contains(char::is_lowercase))
        || (code.len() > 1 && code.bytes().all(|it| it == b'#'))
}
