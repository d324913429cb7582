//! Text reduced to plain letters, for sorting and filtering lists in the way that the search reads names.

use any_ascii::any_ascii_char;

use crate::normal::normal_letters;
use crate::spelling::parts_words;

/// Lower-case ASCII words with one space between them: "Zoë O'Brien-Müller" becomes "zoe obrien muller".
pub fn fold(text: &str) -> String {
    let (mut folded, mut has_parted) = (String::with_capacity(text.len()), false);
    for letter in normal_letters(text).chars() {
        if !letter.is_ascii_alphanumeric() && parts_words(letter) {
            has_parted = !folded.is_empty();
            continue;
        }
        for plain in any_ascii_char(letter).bytes().filter(u8::is_ascii_alphanumeric) {
            folded.extend(std::mem::take(&mut has_parted).then_some(' '));
            folded.push(plain.to_ascii_lowercase().into());
        }
    }
    folded
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accents_case_script_and_punctuation_are_folded_away() {
        let texts = ["Zoë O'Brien-Müller", "Zoe\u{308}  O’BRIEN müller", "Łukasz Straße", "Иван Петров", "?"];
        assert_eq!(texts.map(fold), ["zoe obrien muller", "zoe obrien muller", "lukasz strasse", "ivan petrov", ""]);
        assert_eq!(["مُحَمَّد", "דָוִד"].map(fold), ["محمد", "דוד"].map(fold));
    }
}
