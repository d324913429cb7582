//! The languages that a visitor can choose. Their wording is in the Fluent files in `locales/`.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use fluent_bundle::{FluentBundle, FluentResource};
use fluent_syntax::ast::Entry;
use serde::Serialize;

/// Each language's code, direction and wording. The first is the original.
const SOURCES: [(&str, &str, &str); 4] = [
    ("en", "ltr", include_str!("../../../locales/en.ftl")),
    ("es", "ltr", include_str!("../../../locales/es.ftl")),
    ("fr", "ltr", include_str!("../../../locales/fr.ftl")),
    ("ar", "rtl", include_str!("../../../locales/ar.ftl")),
];

pub static LANGUAGES: LazyLock<[Language; SOURCES.len()]> = LazyLock::new(|| SOURCES.map(Language::load));

#[derive(Serialize)]
pub struct Language {
    pub code: &'static str,
    pub direction: &'static str,
    /// Every message is formatted in advance, so that a page can change its language with no shelter in range.
    messages: BTreeMap<String, String>,
}

impl Language {
    pub fn load((code, direction, source): (&'static str, &'static str, &str)) -> Self {
        let resource = FluentResource::try_new(source.into()).expect("the files in locales/ are valid Fluent");
        let mut bundle = FluentBundle::new(vec![code.parse().expect("the language's code is valid")]);
        bundle.add_resource(&resource).expect("no message is defined twice");
        let mut messages = BTreeMap::new();
        for entry in resource.entries() {
            if let Entry::Message(message) = entry
                && let Some(pattern) = &message.value
            {
                let mut errors = Vec::new();
                messages.insert(message.id.name.into(), bundle.format_pattern(pattern, None, &mut errors).into());
                assert!(errors.is_empty(), "{code}.ftl: {errors:?}");
            }
        }
        Self { code, direction, messages }
    }

    /// The language with this code, or else English.
    pub fn of(code: &str) -> &'static Self {
        LANGUAGES.iter().find(|language| language.code == code).unwrap_or(&LANGUAGES[0])
    }

    pub fn has(&self, message: &str) -> bool {
        self.messages.contains_key(message)
    }

    pub fn text(&self, message: &str) -> &str {
        self.messages.get(message).unwrap_or_else(|| panic!("{}.ftl has no message called {message}", self.code))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_language_has_every_message() {
        for language in &*LANGUAGES {
            assert!(language.messages.keys().eq(LANGUAGES[0].messages.keys()), "{}", language.code);
        }
    }

    #[test]
    fn nothing_is_called_saved() {
        for (code, saved) in [("en", "save"), ("es", "guardad"), ("fr", "enregistr"), ("ar", "حفظ")] {
            assert!(Language::of(code).messages.values().all(|text| !text.to_lowercase().contains(saved)), "{code}");
        }
    }
}
