//! PFIF 1.4's schema: which fields are required, and what form each value has.
//!
//! Records may hold any text, so an element is made to fit as it is written. Nothing is lost by that. A value that does
//! not fit is given in words in the description or the text, and in `Extra::unfit`, from which a desk restores it.

use super::pfif::{Element, SEXES, is_a_status};
use crate::entry::{instant, rfc_3339};

/// Stands for the domain of an id that came without one.
const NO_DOMAIN: &str = "unknown.invalid/";

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Whether there is text on both sides of some `mark`, all on one line.
fn has_inside(text: &str, mark: char) -> bool {
    !text.contains('\n') && text.match_indices(mark).any(|(at, _)| at > 0 && at + 1 < text.len())
}

fn fits(field: &str, text: &str) -> bool {
    let is_number_of = |(part, digits): (&str, usize)| is_digits(part) && part.len() == digits;
    match field {
        _ if field.ends_with("_record_id") => has_inside(text, '/'),
        "author_email" | "email_of_found_person" => has_inside(text, '@'),
        "author_phone" | "phone_of_found_person" => text.chars().all(|it| it.is_ascii_digit() || "-+() ".contains(it)),
        "age" => text.split('-').count() <= 2 && text.split('-').all(is_digits),
        "date_of_birth" => text.split('-').count() <= 3 && text.split('-').zip([4, 2, 2]).all(is_number_of),
        "home_country" => text.len() == 2 && text.bytes().all(|byte| byte.is_ascii_uppercase()),
        "sex" => SEXES.iter().any(|sex| sex.0 == text),
        "author_made_contact" => ["true", "false"].contains(&text),
        "status" => is_a_status(text),
        _ => true,
    }
}

impl Element {
    fn prose_field(&self) -> &'static str {
        if self.is_note { "text" } else { "description" }
    }

    /// The values that did not fit, for a person to read.
    fn unfit_in_words(&self) -> String {
        let unfit = self.extra.unfit.iter().filter(|(field, text)| !text.is_empty() && !field.ends_with("_record_id"));
        unfit.map(|(field, text)| format!("\n{field}: {text}")).collect()
    }

    /// Makes it valid. A placeholder has an empty `full_name`, which `into_xml` writes.
    pub(super) fn conform(&mut self) {
        for (field, text) in std::mem::take(&mut self.fields) {
            let text = text.trim().to_owned();
            if field.ends_with("_date") {
                // The schema's years have four digits.
                self.fields.extend(instant(&text).map(|time| (field, rfc_3339(time.max(0)))));
            } else if text.is_empty() || fits(&field, &text) {
                self.set(&field, text);
            } else {
                if field.ends_with("_record_id") {
                    self.set(&field, format!("{NO_DOMAIN}{}", text.replace('\n', " ")));
                }
                self.extra.unfit.insert(field, text);
            }
        }
        let (prose, words) = (self.prose_field(), self.unfit_in_words());
        self.set(prose, format!("{}{words}", self.get(prose)).trim());
        let required = match self.is_note {
            true => vec![("author_name", say!("product")), ("text", say!("status.unknown"))],
            false if self.is_placeholder => Vec::new(),
            false => vec![("full_name", say!("person.name_unknown"))],
        };
        for (field, stand_in) in
            required.into_iter().filter(|(field, _)| self.get(field).is_empty()).collect::<Vec<_>>()
        {
            self.set(field, stand_in);
            self.extra.unfit.insert(field.into(), String::new());
        }
    }

    /// Undoes `conform`.
    pub(super) fn restore_unfit(&mut self) {
        let (prose, words) = (self.prose_field(), self.unfit_in_words());
        if let Some(own) = self.get(prose).strip_suffix(words.trim()).map(str::trim).map(String::from) {
            self.fields.remove(prose);
            self.set(prose, own);
        }
        for (field, text) in std::mem::take(&mut self.extra.unfit) {
            self.fields.remove(&field);
            self.set(&field, text);
        }
    }

    /// Puts the values that come from a list into the schema's spelling.
    pub(super) fn respell(&mut self) {
        for field in ["status", "sex", "author_made_contact"] {
            let spelt = self.get(field).to_lowercase().replace([' ', '-'], "_");
            let spelt = SEXES.iter().find(|sex| field == "sex" && sex.1 == spelt).map_or(&*spelt, |sex| sex.0);
            if fits(field, spelt) {
                self.set(field, spelt);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn element(is_note: bool, fields: &[(&str, &str)]) -> Element {
        let fields = fields.iter().map(|&(field, text)| (field.into(), text.into())).collect();
        Element { is_note, fields, ..Element::default() }
    }

    #[test]
    fn what_does_not_fit_is_given_in_words_and_reads_back() {
        let person = [
            ("person_record_id", "17"),
            ("age", "about 40"),
            ("author_phone", "555 0101 ext. 2"),
            ("home_country", "Kenya"),
            ("date_of_birth", "1984-3"),
            ("description", "Red coat"),
        ];
        let note = [("note_record_id", "a/1"), ("status", "in hospital"), ("author_email", "none")];
        for original in [element(false, &person), element(true, &note), element(true, &note[..1])] {
            let mut written = original.clone();
            written.conform();
            assert!(written.fields.iter().all(|(field, text)| fits(field, text)), "{written:?}");
            let required: &[_] = if written.is_note { &["author_name", "text"] } else { &["full_name"] };
            assert!(required.iter().all(|field| !written.get(field).is_empty()), "{written:?}");
            let all: String = written.fields.values().cloned().collect();
            assert!(original.fields.values().all(|text| all.contains(text)), "{written:?}");
            written.restore_unfit();
            assert_eq!(written.fields, original.fields);
        }
    }

    #[test]
    fn times_are_written_in_utc() {
        let mut person = element(false, &[("expiry_date", "2090-06-01T00:00:00+05:30"), ("entry_date", "soon")]);
        person.is_placeholder = true;
        person.conform();
        assert_eq!(Vec::from_iter(person.fields.values()), ["2090-05-31T18:30:00Z"]);
    }
}
