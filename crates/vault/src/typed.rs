//! The one rule for which typed names and passwords are the same.
//!
//! Keyboards differ in whether an accent is a character of its own, and a file from Windows may add a byte-order mark and
//! a carriage return. Whatever is locked now is locked under the normal spelling. Earlier releases used the bytes as they
//! came, so opening tries each spelling that the same words can have had.

use unicode_normalization::UnicodeNormalization;

const BYTE_ORDER_MARK: char = '\u{feff}';

/// Unicode's composed form (NFC), without what a file adds around a line.
pub fn normal(typed: &str) -> String {
    typed.trim_start_matches(BYTE_ORDER_MARK).trim_end_matches(['\r', '\n']).nfc().collect()
}

/// Each way in which a name and a password may have been stored, the normal way first. Both came from one keyboard, and
/// only the password can have come from a file.
pub fn spellings_with_name(name: &str, password: &str) -> Vec<(String, String)> {
    let composed = (normal(name), normal(password));
    let decomposed = (composed.0.nfd().collect(), composed.1.nfd().collect());
    let marked = |(name, password): &(String, String)| (name.clone(), format!("{BYTE_ORDER_MARK}{password}"));
    let from_files = [marked(&composed), marked(&decomposed)];
    let mut distinct = Vec::new();
    for spelling in [composed, (name.into(), password.into()), decomposed].into_iter().chain(from_files) {
        if !distinct.contains(&spelling) {
            distinct.push(spelling);
        }
    }
    distinct
}

/// The same for a passphrase or a name by itself.
pub fn spellings(typed: &str) -> impl Iterator<Item = String> + use<> {
    spellings_with_name("", typed).into_iter().map(|(_, spelling)| spelling)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAME_WORDS: [&str; 4] = ["el río", "el ri\u{301}o", "\u{feff}el río", "\u{feff}el ri\u{301}o"];

    #[test]
    fn each_way_of_typing_some_words_opens_what_any_other_has_locked() {
        for typed in SAME_WORDS.into_iter().chain(["\u{feff}el río\r"]) {
            let tried = Vec::from_iter(spellings(typed));
            assert_eq!(tried[0], SAME_WORDS[0]);
            assert!(SAME_WORDS.iter().chain([&typed]).all(|it| tried.iter().any(|tried| tried == it)), "{tried:?}");
        }
    }

    #[test]
    fn case_spaces_and_accents_still_count() {
        for other in ["El río", "el río ", "el rio"] {
            assert!(spellings(other).all(|tried| !SAME_WORDS.contains(&&*tried)), "{other}");
        }
        assert_eq!(spellings("plain words").count(), 2);
    }
}
