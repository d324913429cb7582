//! The one normal form of a name. Search, alerts, marks and the kiosk all take names apart from this form.
//!
//! Two texts have the same form if a reader could not tell them apart, or if writers of their script use them
//! interchangeably. For example, "นางบัว คำดี" and "บัว คําดี" both become "บัว คำดี".

use std::borrow::Cow;
use std::sync::LazyLock;

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use crate::characters::Character;
use crate::spelling::begins_with;

/// Titles that Thai, Lao, Burmese and Khmer put before a name, usually with no space. The list is model-made, and each
/// entry comes before any that it begins with. A title that is not listed still gives a loose fit: see `Part::ends`.
const TITLES_BEFORE: &str = "นางสาว น.ส. นาง นาย เด็กชาย เด็กหญิง ด.ช. ด.ญ. คุณ ดร. ນາງສາວ ນາງ ທ້າວ ທ່ານ \
    ဦး ဒေါ် မောင် ကို မ លោកស្រី លោក អ្នកស្រី អ្នកនាង កញ្ញា";
/// Titles that Japanese, Chinese and Korean put after a name, with the fewest letters that the name must then have.
/// Those that need three are also the last letter of some given names. The list is model-made.
const TITLES_AFTER: [(&str, usize); 2] =
    [("さん さま ちゃん くん 様 先生 女士 小姐 太太 선생님 씨 님", 1), ("君 氏 殿 양 군", 3)];

/// A name in its normal form.
pub(crate) fn normal_form(name: &str) -> Cow<'_, str> {
    if name.is_ascii() {
        return name.into();
    }
    let letters = normal_letters(name);
    // Only the scripts from Thai on have titles, and only Burmese needs spaces.
    if let Cow::Borrowed(letters) = letters
        && !letters.contains(|letter| matches!(letter, '\u{1000}'..='\u{102a}'))
    {
        let may_have_titles = letters.contains(|letter| letter >= '\u{e00}');
        return if may_have_titles { without_titles(letters.trim()) } else { letters.trim() }.into();
    }
    let (name, mut form) = (without_titles(letters.trim()), String::with_capacity(letters.len()));
    // A Burmese name is written with a space between any of its syllables, or with none.
    for (at, letter) in name.char_indices() {
        let is_burmese_base = matches!(letter, '\u{1000}'..='\u{102a}');
        let follows_a_syllable =
            form.ends_with(|last| matches!(last, '\u{1000}'..='\u{1038}' | '\u{103a}'..='\u{103f}'));
        if is_burmese_base && follows_a_syllable && starts_a_syllable(&name[at..]) {
            form.push(' ');
        }
        form.push(letter);
    }
    form.into()
}

/// Any text with one encoding for each letter, and without the marks that one writer gives and the next does not.
pub(crate) fn normal_letters(text: &str) -> Cow<'_, str> {
    if text.is_ascii() || has_normal_letters(text) {
        return text.into();
    }
    let mut letters = String::with_capacity(text.len());
    // NFKC would turn an acute accent that was typed for an apostrophe into a space.
    let typed = text.chars().filter(|&letter| !is_unseen(letter)).map(|it| if it == '´' { '\'' } else { it });
    for letter in typed.nfkc().filter(|&letter| !is_vowel_point(letter)).map(usual_letter) {
        push_composing(&mut letters, letter);
    }
    letters.into()
}

/// A quick test that most names pass, and only those that `normal_letters` would leave as they are.
fn has_normal_letters(text: &str) -> bool {
    let (mut last, mut last_class) = (' ', 0);
    text.chars().all(|letter| {
        let Character { is_nfkc, combining_class: class, .. } = Character::of(letter);
        let is_in_order = class == 0 || last_class <= class;
        let may_be_composed =
            matches!((last, letter), (_, '\u{e4d}' | '\u{ecd}') | ('\u{e40}', '\u{e40}') | ('\u{ec0}', '\u{ec0}'));
        let is_changed = is_unseen(letter) || is_vowel_point(letter) || usual_letter(letter) != letter;
        (last, last_class) = (letter, class);
        is_nfkc && is_in_order && !may_be_composed && !is_changed
    })
}

/// Han and Hangul.
pub(crate) fn is_syllable(letter: char) -> bool {
    matches!(letter, '\u{3005}' | '\u{3400}'..='\u{9fff}' | '\u{ac00}'..='\u{d7af}')
}

/// Soft hyphens, joiners, marks of direction, variation selectors, and the Arabic stroke that only stretches a word.
fn is_unseen(letter: char) -> bool {
    matches!(letter, '\u{ad}' | '\u{34f}' | '\u{61c}' | '\u{640}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}'
        | '\u{2060}'..='\u{2069}' | '\u{fe00}'..='\u{fe0f}' | '\u{feff}' | '\u{e0100}'..='\u{e01ef}')
}

/// The vowel marks of Hebrew and Arabic. Like accents, one writer gives them and the next does not.
fn is_vowel_point(letter: char) -> bool {
    matches!(letter, '\u{5b0}'..='\u{5bd}' | '\u{5bf}' | '\u{5c1}'..='\u{5c2}' | '\u{64b}'..='\u{65f}' | '\u{670}')
}

/// One letter for those that Arabic, Persian and Urdu keyboards give for each other.
fn usual_letter(letter: char) -> char {
    match letter {
        'ى' | 'ی' => 'ي',
        'أ' | 'إ' | 'آ' | 'ٱ' => 'ا',
        'ک' => 'ك',
        'ة' | 'ۃ' | 'ہ' | 'ۀ' => 'ه',
        _ => letter,
    }
}

/// Adds a letter, and composes the Thai and Lao vowels that can be typed as two. A tone mark may come between those.
fn push_composing(letters: &mut String, letter: char) {
    let (first, whole) = match letter {
        '\u{e32}' => ('\u{e4d}', '\u{e33}'),
        '\u{eb2}' => ('\u{ecd}', '\u{eb3}'),
        '\u{e40}' => (letter, '\u{e41}'),
        '\u{ec0}' => (letter, '\u{ec1}'),
        _ => return letters.push(letter),
    };
    let is_tone = |mark| first != letter && matches!(mark, '\u{e48}'..='\u{e4b}' | '\u{ec8}'..='\u{ecb}');
    match letters.trim_end_matches(is_tone).strip_suffix(first).map(str::len) {
        Some(at) => {
            letters.remove(at);
            letters.push(whole);
        }
        None => letters.push(letter),
    }
}

fn without_titles(mut name: &str) -> &str {
    while let Some(rest) = after_a_title(name).or_else(|| before_a_title(name)) {
        name = rest;
    }
    name
}

fn after_a_title(name: &str) -> Option<&str> {
    static TITLES: LazyLock<Vec<&str>> = LazyLock::new(|| TITLES_BEFORE.split_whitespace().collect());
    let rest = TITLES
        .iter()
        .find_map(|title| begins_with(name.as_bytes(), title.as_bytes()).then(|| &name[title.len()..]))?
        .trim_start();
    (starts_a_syllable(rest) && rest.chars().count() > 1).then_some(rest)
}

fn before_a_title(name: &str) -> Option<&str> {
    static TITLES: LazyLock<Vec<(&str, usize)>> = LazyLock::new(|| {
        TITLES_AFTER.iter().flat_map(|&(titles, fewest)| titles.split(' ').map(move |it| (it, fewest))).collect()
    });
    let mut titles = TITLES.iter().filter(|(title, _)| title.as_bytes().last() == name.as_bytes().last());
    let (rest, fewest) = titles.find_map(|&(title, fewest)| Some((name.strip_suffix(title)?.trim_end(), fewest)))?;
    (rest.chars().filter(|letter| letter.is_alphabetic()).count() >= fewest).then_some(rest)
}

/// Whether a name could start here. It could not if a letter belongs to the syllable before, as in the Thai name
/// คุณากร or the Burmese မင်း, which only begin like titles.
fn starts_a_syllable(text: &str) -> bool {
    let mut letters = text.chars();
    let Some(first) = letters.next() else { return false };
    let is_trailing_vowel = matches!(first, '\u{e30}'..='\u{e33}' | '\u{eb0}'..='\u{eb3}');
    let is_closed = matches!(letters.find(|&mark| mark != '\u{1037}'), Some('\u{1039}' | '\u{103a}'));
    first.is_alphabetic() && !is_combining_mark(first) && !is_trailing_vowel && !is_closed
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_only_begins_or_ends_like_a_title_is_left_whole() {
        for name in ["คุณากร ทองสุข", "မင်း", "မြ မြ", "李麗君", "김태양", "นาง", "さん"]
        {
            assert_eq!(normal_form(name), name);
        }
    }

    #[test]
    fn a_normal_form_is_its_own_normal_form() {
        for name in ["ဦးမောင်မောင်", "นางสาว น\u{e4d}\u{e49}าฝน", "田中 太郎 さん", "ﾀﾅｶ ﾊﾅｺ", "مُصْطَفَى", "O´Brien"]
        {
            let form = normal_form(name);
            assert_eq!(normal_form(&form), form);
        }
    }
}
