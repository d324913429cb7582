//! The visitors' three forms: what each asks, and the record that its answers would make.

use std::collections::BTreeMap;

use floodline_api::{Kind, SEEN_AT};
use serde_json::Value;

use crate::entry::{SOURCE_DATE, TOLD_BY, WITHHELD, rfc_3339};
use crate::pages::form::{
    AGE, CONTACT, DESCRIPTION, Input, LOOKS, NAME, NAME_IF_KNOWN, NOTES, PLACE, RELATIVES, SEEN_AS, SEEN_DAY, SEX,
    Typed,
};
use crate::seen::Seen;

/// A form with this much prose fits in `MAX_PUBLIC_FORM_BYTES`, unless its other inputs are nearly full too.
pub const MAX_PROSE: usize = 1000;

pub struct Form {
    /// Its title is the message `form-NAME`.
    pub name: &'static str,
    pub kind: Kind,
    /// Each is labelled with a message of `locales/en.ftl`.
    pub inputs: &'static [Input],
    /// Missing if the visitor chooses the status, and can then say on which day it held.
    pub status: Option<&'static str>,
    pub is_about_self: bool,
}

pub const FORMS: [Form; 3] = [
    Form {
        name: "safe",
        kind: Kind::Sighting,
        inputs: &[
            NAME.labelled("your-name"),
            PLACE.labelled("your-place").required(),
            AGE.labelled("your-age"),
            SEX,
            RELATIVES,
            NOTES.labelled("message"),
            CONTACT,
        ],
        status: Some("alive"),
        is_about_self: true,
    },
    Form {
        name: "missing",
        kind: Kind::Person,
        inputs: &[
            NAME.labelled("their-name"),
            AGE,
            SEX,
            PLACE.labelled("last-seen"),
            LOOKS,
            RELATIVES,
            DESCRIPTION.labelled("notes"),
            // Staff have not met this family, and could not otherwise tell them of a match.
            CONTACT.required(),
        ],
        status: Some("missing"),
        is_about_self: false,
    },
    Form {
        name: "sighting",
        kind: Kind::Sighting,
        inputs: &[
            NAME_IF_KNOWN.labelled("name-if-known"),
            LOOKS,
            SEEN_AS.labelled("seen-as"),
            PLACE.labelled("seen-where").required(),
            AGE,
            SEX,
            NOTES.labelled("notes"),
            CONTACT,
        ],
        status: None,
        is_about_self: false,
    },
];

impl Form {
    pub fn named(name: &str) -> Option<&'static Self> {
        FORMS.iter().find(|form| form.name == name)
    }

    /// The record's fields, or else the name of the first input that is wrong. Anything else that was sent is ignored.
    pub fn read(&self, typed: &Typed, written_at: i64, now: i64) -> Result<BTreeMap<String, Value>, &'static str> {
        let mut fields = BTreeMap::new();
        for input in self.inputs {
            let text = typed.get(input.field);
            if text.chars().filter(|letter| *letter != '\r').count() > MAX_PROSE {
                return Err(input.field);
            }
            fields.extend(input.read(text).map_err(|_| input.field)?.map(|value| (input.field.to_owned(), value)));
        }
        if !fields.contains_key(NAME.field) && !fields.contains_key(LOOKS.field) {
            return Err(NAME.field);
        }
        // A draft can be days old by the time that staff accept it, and must not then outrank later news.
        if self.kind == Kind::Sighting {
            let given = typed.seen_at(now).map_err(|_| SEEN_DAY)?;
            fields.insert(SEEN_AT.into(), given.unwrap_or_else(|| Seen::stored_time(written_at)).into());
        } else {
            fields.insert(SOURCE_DATE.into(), rfc_3339(written_at).into());
        }
        fields.extend(self.status.map(|status| ("status".into(), status.into())));
        fields.extend(typed.withholds().then(|| (WITHHELD.into(), true.into())));
        fields.insert(TOLD_BY.into(), if self.is_about_self { "self" } else { "visitor" }.into());
        Ok(fields)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_is_dated_when_it_was_written() {
        let typed = Typed([("name".into(), "Ana Ruiz".into()), ("contact".into(), "Tent 4".into())].into());
        let form = FORMS.iter().find(|form| form.kind == Kind::Person).unwrap();
        assert_eq!(form.read(&typed, 86_400, 4 * 86_400).unwrap()[SOURCE_DATE], "1970-01-02T00:00:00Z");
    }
}
