//! The one place where a cell's text is normalised.

use unicode_normalization::UnicodeNormalization;

/// The zero of each run of ten decimal digits that is in everyday use, from Unicode's category Nd.
const ZEROS: [char; 21] =
    ['٠', '۰', '߀', '०', '০', '੦', '૦', '୦', '௦', '౦', '೦', '൦', '෦', '๐', '໐', '༠', '၀', '០', '᠐', '᱐', '０'];

/// Control characters, soft hyphens, zero-width spaces and direction marks, which come along with pasted text.
fn is_invisible(letter: char) -> bool {
    let is_format = matches!(
        letter,
        '\u{ad}' | '\u{61c}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}'
    );
    is_format || (letter.is_control() && !letter.is_whitespace())
}

/// East Asian keyboards can type Latin letters and digits at full width.
fn narrow(letter: char) -> char {
    let is_wide = matches!(letter, '０'..='９' | 'Ａ'..='Ｚ' | 'ａ'..='ｚ');
    if is_wide { letter.nfkc().next().unwrap_or(letter) } else { letter }
}

/// Text as it is stored: composed (NFC), with nothing invisible, single plain spaces, and no blank lines.
pub fn normalise(text: &str) -> String {
    let visible: String = text.chars().filter(|&letter| !is_invisible(letter)).map(narrow).nfc().collect();
    let lines: Vec<_> = visible.split(['\r', '\n']).map(one_line).filter(|line| !line.is_empty()).collect();
    lines.join("\n")
}

/// Replaces each run of white space, line breaks included, with one space.
pub fn one_line(text: &str) -> String {
    text.split_whitespace().collect::<Vec<_>>().join(" ")
}

/// A form in which two texts are equal if they differ only in case, spacing, width, digits' script, the style of an
/// apostrophe or a dash, or a full stop at the end. Accents still count.
pub fn comparable(text: &str) -> String {
    let plain = |letter| match letter {
        '‘' | '’' | 'ʼ' => '\'',
        '‐'..='―' => '-',
        other => ascii_digit(other),
    };
    let visible = text.chars().filter(|&letter| !is_invisible(letter) && !matches!(letter, '\u{200c}' | '\u{200d}'));
    let folded: String = match text.is_ascii() {
        true => visible.map(|letter| letter.to_ascii_lowercase()).collect(),
        false => visible.nfkc().map(plain).flat_map(char::to_lowercase).collect(),
    };
    one_line(folded.trim_end().trim_end_matches('.'))
}

/// Writes the digits of any script as 0 to 9.
pub fn ascii_digits(text: &str) -> String {
    text.chars().map(ascii_digit).collect()
}

fn ascii_digit(letter: char) -> char {
    if letter.is_ascii() {
        return letter;
    }
    let value = |zero: &char| char::from_digit(u32::from(letter).checked_sub(u32::from(*zero))?, 10);
    ZEROS.iter().find_map(value).unwrap_or(letter)
}

/// The words of a heading, in lower case and without Latin accents, so that `Âge_(ans)` is `age` and `ans`.
pub fn words(text: &str) -> Vec<String> {
    let unaccented: String = comparable(text).nfd().filter(|mark| !('\u{300}'..='\u{36f}').contains(mark)).collect();
    let is_separator = |letter: char| letter.is_ascii() && !letter.is_ascii_alphanumeric();
    unaccented.split(is_separator).filter(|word| !word.is_empty()).map(|word| word.nfc().collect()).collect()
}

/// Whether a cell is a label, or begins with one, as "Prepared by:" and "Total missing: 2" do.
pub fn is_a_label(cell: &str) -> bool {
    cell.ends_with(':') || cell.contains(": ") || cell.contains('：')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_that_looks_the_same_is_stored_the_same() {
        for pasted in ["Joa\u{303}o Ｓｉｌｖａ", " João\u{a0}Silva\0", "\u{200e}João \t Sil\u{ad}va\u{200b}\r\n"]
        {
            assert_eq!(normalise(pasted), "João Silva");
        }
        assert_eq!(normalise("72 ℃\r\n\r\n👩\u{200d}🔬"), "72 ℃\n👩\u{200d}🔬");
    }

    #[test]
    fn comparing_ignores_how_a_name_was_typed_but_not_its_accents() {
        assert_eq!(comparable("ＳＴ  Mary’s hall ३."), comparable("St Mary's Hall 3"));
        assert_ne!(comparable("Peña"), comparable("Pena"));
    }

    #[test]
    fn every_listed_zero_begins_ten_digits() {
        for zero in ZEROS {
            let digits: String = (zero..).take(10).collect();
            assert!(digits.chars().all(char::is_numeric), "{digits}");
            assert_eq!(ascii_digits(&digits), "0123456789");
        }
    }
}
