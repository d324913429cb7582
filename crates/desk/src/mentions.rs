//! Finding people's names inside other text, such as "Tent 12, with Ana Ruiz".

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use floodline_names::{Agreement, Lookalikes, Name, fold};
use icu_properties::props::Script;
use icu_properties::script::ScriptWithExtensions;
use unicode_normalization::char::is_combining_mark;

/// A name is looked for as a run of at most this many words.
const MAX_WORDS: usize = 3;
/// What is remembered of words is forgotten at this many, which take about 2 MB.
const MAX_REMEMBERED: usize = 30_000;
/// These join the parts of one word of a name, as in "Mary-Jane O'Brien".
const JOINERS: [char; 4] = ['-', '‐', '\'', '’'];
/// The one-letter words that Arabic and Hebrew join to the next word, as in "وفاطمة" for "and Fatima".
const PROCLITICS: [char; 12] = ['و', 'ف', 'ب', 'ل', 'ك', 'ו', 'ב', 'ל', 'כ', 'מ', 'ש', 'ה'];
const MAX_PROCLITICS: usize = 2;

/// Names that can be looked up whole, or looked for in a text.
pub struct NameSet<K> {
    /// Each name once, with all its keys.
    names: Vec<(Arc<str>, Vec<K>)>,
    /// The rest of the fields give positions in `names`.
    alike: Lookalikes<usize>,
    /// Each name folded, and without its spaces.
    squeezed: HashMap<String, Vec<usize>>,
    /// Each name in a script that does not set a name off by spaces, without its own.
    unspaced: BTreeMap<String, Vec<usize>>,
    /// For a word that has been met, the names that have a word like it.
    with_word: HashMap<String, Vec<usize>>,
}

/// A name that has been found in a text.
pub struct Mention<K> {
    pub of: K,
    /// As it was added.
    pub name: Arc<str>,
    /// Where it is in the text, in bytes.
    pub at: Range<usize>,
}

impl<K> Default for NameSet<K> {
    fn default() -> Self {
        let (names, squeezed, unspaced, with_word) = Default::default();
        Self { names, alike: Lookalikes::for_marks(), squeezed, unspaced, with_word }
    }
}

impl<K: Clone> NameSet<K> {
    /// A name that is given in two scripts, as in "王建国 Wang Jianguo", is looked for in each of them too.
    pub fn add(&mut self, name: &str, key: K) {
        let letters = |text: &str| String::from_iter(text.chars().filter(|&it| is_in_a_word(it)));
        for form in other_forms(name).iter().filter(|form| letters(form) != letters(name)).map(|it| &**it).chain([name])
        {
            self.add_form(form, key.clone());
        }
    }

    fn add_form(&mut self, name: &str, key: K) {
        let (position, spelt_alike) = (self.names.len(), self.squeezed.entry(squeeze(&[name])).or_default());
        if let Some(&known) = spelt_alike.iter().find(|&&known| *self.names[known].0 == *name) {
            return self.names[known].1.push(key);
        }
        spelt_alike.push(position);
        self.alike.add(name, position);
        let letters = String::from_iter(name.chars().filter(|&it| is_in_a_word(it)));
        if letters.chars().all(is_unspaced) && letters.chars().count() > 1 {
            self.unspaced.entry(letters).or_default().push(position);
        }
        self.names.push((name.into(), vec![key]));
        self.with_word.clear();
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Arc<str>, &K)> {
        self.names.iter().flat_map(|(name, keys)| keys.iter().map(move |key| (name, key)))
    }

    /// The names on which a mark would cover this one.
    pub fn like(&mut self, name: &str) -> Vec<Mention<K>> {
        let found = self.alike.of(name).into_iter().map(|(&position, _)| (position, 0..name.len())).collect();
        self.with_keys(found)
    }

    fn with_keys(&self, found: Vec<(usize, Range<usize>)>) -> Vec<Mention<K>> {
        let mut mentions = Vec::new();
        for (position, at) in found {
            let (name, keys) = &self.names[position];
            mentions.extend(keys.iter().map(|key| Mention { of: key.clone(), name: name.clone(), at: at.clone() }));
        }
        mentions
    }

    /// Each run of words that is likely to be one of the names, and that leaves `spare` other words in the text.
    /// A single word must be the very name, or ordinary places would be taken for people.
    pub fn mentions(&mut self, text: &str, spare: usize) -> Vec<Mention<K>> {
        if self.names.is_empty() {
            return Vec::new();
        }
        let mut found = self.unspaced_mentions(text, spare);
        let ways = [words(text, &JOINERS), words(text, &[])];
        let longest = MAX_WORDS.min(
            (ways[0].len() + usize::from(has_a_sign_for_a_word(text)) + usize::from(text.contains(char::is_numeric)))
                .saturating_sub(spare),
        );
        let ways = if ways[0] == ways[1] { &ways[..1] } else { &ways[..] };
        let mut runs = Vec::from_iter(ways.iter().flat_map(|words| (1..=longest).flat_map(|it| words.windows(it))));
        if ways.len() > 1 {
            runs.sort_unstable();
            runs.dedup();
        }
        for run in runs {
            let at = run[0].0..run[run.len() - 1].1;
            // Ids and digests have stray words between their digits, such as "ada".
            if run.len() == 1
                && (text[..at.start].ends_with(char::is_numeric) || text[at.end..].starts_with(char::is_numeric))
            {
                continue;
            }
            let mut parts = Vec::from_iter(run.iter().map(|&(start, end)| &text[start..end]));
            for _ in 0..=MAX_PROCLITICS {
                found.extend(self.named_by(&parts).into_iter().map(|position| (position, at.clone())));
                let Some(rest) = parts[0].strip_prefix(PROCLITICS).filter(|it| !it.is_empty()) else { break };
                parts[0] = rest;
            }
        }
        self.with_keys(found)
    }

    /// Most runs share no word with any name, and are never taken apart as names are.
    fn named_by(&mut self, run: &[&str]) -> BTreeSet<usize> {
        let squeezed = self.squeezed.get(&squeeze(run));
        let mut candidates = BTreeSet::from_iter(squeezed.into_iter().flatten().copied());
        if self.with_word.len() >= MAX_REMEMBERED {
            self.with_word.clear();
        }
        for &word in run {
            if let Some(known) = self.with_word.get(word) {
                candidates.extend(known);
            } else {
                let agreeing = self.alike.of(word).into_iter().filter(|it| it.1 > Agreement::Different);
                candidates.extend(&*self.with_word.entry(word.into()).or_insert(agreeing.map(|it| *it.0).collect()));
            }
        }
        if !candidates.is_empty() {
            let (name, least) =
                (Name::new(&run.join(" ")), if run.len() == 1 { Agreement::Same } else { Agreement::Likely });
            candidates.retain(|&position| name.compare(&Name::new(&self.names[position].0)) >= least);
        }
        candidates
    }

    /// Where no space shows where a name begins, only its exact letters are found. A word counts as two letters.
    fn unspaced_mentions(&self, text: &str, spare: usize) -> Vec<(usize, Range<usize>)> {
        let mut found = Vec::new();
        if self.unspaced.is_empty() || !text.contains(is_unspaced) {
            return found;
        }
        let letters = Vec::from_iter(text.char_indices().filter(|it| is_in_a_word(it.1)));
        for start in 0..letters.len() {
            let mut run = String::new();
            for (count, &(offset, letter)) in (1..).zip(&letters[start..]) {
                run.push(letter);
                let next = self.unspaced.range(run.clone()..).next().filter(|(name, _)| name.starts_with(&run));
                let Some((name, positions)) = next.filter(|_| count + 2 * spare <= letters.len()) else { break };
                let at = letters[start].0..offset + letter.len_utf8();
                found.extend(positions.iter().filter(|_| *name == run).map(|&position| (position, at.clone())));
            }
        }
        found
    }
}

/// Some words folded, and without their spaces. Plain letters need only be put in lower case, which is much quicker.
fn squeeze(words: &[&str]) -> String {
    let mut joined = words.concat();
    if !joined.bytes().all(|byte| byte.is_ascii_alphabetic()) {
        return fold(&words.join(" ")).replace(' ', "");
    }
    joined.make_ascii_lowercase();
    joined
}

fn is_in_a_word(letter: char) -> bool {
    letter.is_alphabetic() || is_combining_mark(letter)
}

/// The whole names that a name has in it, if it is in a script without spaces and adds another spelling. A sign parts no
/// name, since one stands between the parts of "ルーシー・スミス", and a single word in brackets is a remark.
fn other_forms(name: &str) -> BTreeSet<String> {
    let mut forms = BTreeSet::new();
    let is_unspaced_letter = |it| is_in_a_word(it) && is_unspaced(it);
    for (nth, part) in name.split(['(', ')', '（', '）']).enumerate().filter(|_| name.contains(is_unspaced_letter)) {
        let unspaced = String::from_iter(part.chars().filter(|&it| is_unspaced(it) || it.is_whitespace()));
        let spaced = part.replace(is_unspaced, " ");
        let (has_unspaced, spaced_words) =
            (unspaced.chars().filter(|&it| is_in_a_word(it)).count() > 1, words(&spaced, &JOINERS).len());
        let is_a_remark = nth > 0 && part.split_whitespace().count() == 1;
        forms.extend((has_unspaced && spaced_words != 1 && !is_a_remark).then(|| unspaced.trim().to_owned()));
        forms.extend((spaced_words > 1).then(|| spaced.trim().to_owned()));
    }
    forms
}

/// Whether a text has what no single name has: a sign such as that of "Pedro & Ana Ruiz", or a possessive.
fn has_a_sign_for_a_word(text: &str) -> bool {
    let is_a_sign = |it: char| {
        !(it.is_alphanumeric() || is_in_a_word(it) || is_invisible(it) || JOINERS.contains(&it) || ".,".contains(it))
    };
    let is_a_possessive = |word: &str| word.strip_suffix(['s', 'S']).unwrap_or(word).ends_with(['\'', '’', 'ʼ']);
    text.split_whitespace()
        .any(|word| word.contains(is_a_sign) || is_a_possessive(word) || word.chars().all(|it| JOINERS.contains(&it)))
}

/// A letter of a script that sets no spaces between words, or that joins particles to a name, as Korean does.
fn is_unspaced(letter: char) -> bool {
    use Script as S;
    const SCRIPTS: [Script; 16] = [
        S::Han,
        S::Hiragana,
        S::Katakana,
        S::Bopomofo,
        S::Hangul,
        S::Yi,
        S::Thai,
        S::Lao,
        S::Khmer,
        S::Myanmar,
        S::Tibetan,
        S::TaiLe,
        S::NewTaiLue,
        S::TaiTham,
        S::TaiViet,
        S::Javanese,
    ];
    // Some Latin accents and signs are also used with those scripts.
    letter >= '\u{e00}'
        && ScriptWithExtensions::new().get_script_extensions_val(letter).iter().any(|it| SCRIPTS.contains(&it))
}

fn is_invisible(letter: char) -> bool {
    matches!(letter, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}')
}

/// Where each word starts and ends. Anything but a letter parts two words, unless it is one of the `joiners` or cannot be
/// seen. With no joiners, so does a capital after a small letter.
fn words(text: &str, joiners: &[char]) -> Vec<(usize, usize)> {
    let (mut words, mut last) = (Vec::<(usize, usize)>::new(), None::<char>);
    for (offset, letter) in text.char_indices() {
        if !is_in_a_word(letter) {
            last = last.filter(|_| joiners.contains(&letter) || (!joiners.is_empty() && is_invisible(letter)));
            continue;
        }
        let goes_on = last.is_some_and(|last| {
            is_unspaced(last) == is_unspaced(letter)
                && !(joiners.is_empty() && last.is_lowercase() && letter.is_uppercase())
        });
        let end = offset + letter.len_utf8();
        match words.last_mut() {
            Some(word) if goes_on => word.1 = end,
            _ => words.push((offset, end)),
        }
        last = Some(letter);
    }
    words
}

#[cfg(test)]
mod tests {
    use super::*;

    fn named_in(text: &str, spare: usize) -> BTreeSet<&'static str> {
        let mut names = NameSet::default();
        for name in
            ["Ana Ruiz", "Fatima Khalil", "Sean O'Brien", "Abdulrahman", "Ada", "山田 花子", "สมชาย ใจดี", "שרה כהן"]
        {
            names.add(name, name);
        }
        names.mentions(text, spare).into_iter().map(|mention| mention.of).collect()
    }

    #[test]
    fn a_name_is_found_whatever_is_joined_to_it() {
        let signs = "Tent 9 with:Ana Ruiz|with-Ana Ruiz's son|[Ana Ruiz]|bed2Ana Ruiz|withAna Ruiz|«Anna Ruiz»|RUIZ, ana|Ana\nRuiz|\
            {\"with\":\"Ana Ruiz\"}|ana.ruiz@example.org|A\u{ad}na Ru\u{301}iz|AnaRuiz|Ана Руис здесь";
        let others = [
            ("خيمة 4 مع علي وفاطمة خليل", "Fatima Khalil"),
            ("for Sean O’Brien.", "Sean O'Brien"),
            ("beside Abdul Rahman", "Abdulrahman"),
            ("テント3で山田花子さんと一緒", "山田 花子"),
            ("อยู่กับสมชาย ใจดีที่วัด", "สมชาย ใจดี"),
            ("אוהל עם דוד ושרה כהן", "שרה כהן"),
        ];
        for (text, name) in signs.split('|').map(|text| (text, "Ana Ruiz")).chain(others) {
            assert_eq!(named_in(text, 0), [name].into(), "{text}");
        }
    }

    #[test]
    fn a_name_is_found_in_any_unspaced_script_and_in_each_script_that_its_mark_gives() {
        for (name, texts) in [
            ("佐々木 花子", &["with 佐々木 花子", "佐々木花子さんと一緒"][..]),
            ("𠮷田 花", &["𠮷田花さんと一緒"]),
            ("ﾔﾏﾀﾞ ﾊﾅｺ", &["ﾔﾏﾀﾞﾊﾅｺさんと"]),
            ("ルーシー スミス", &["ルーシースミスさんと"]),
            ("王建国 Wang Jianguo", &["和王建国在一起", "with Wang Jianguo"]),
            ("山田 花子 (やまだ はなこ)", &["山田花子さんと", "やまだはなこさんと"]),
            ("김민수 (Kim Min-su)", &["김민수와 함께", "with Kim Min-su"]),
        ] {
            let mut names = NameSet::default();
            names.add(name, ());
            texts.iter().for_each(|text| assert!(!names.mentions(text, 0).is_empty(), "{text}"));
            assert!(names.mentions("山田小学校 Wang farm", 0).is_empty(), "{name}");
        }
    }

    #[test]
    fn plain_words_are_squeezed_as_any_others_are() {
        use rand::{Rng, SeedableRng};
        let mut dice = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let letters = Vec::from_iter(('a'..='z').chain('A'..='Z').chain(['é', '-', 'И']));
        for _ in 0..5000 {
            let words = [3, 1, 6].map(|n| String::from_iter((0..n).map(|_| letters[dice.gen_range(0..letters.len())])));
            assert_eq!(squeeze(&words.each_ref().map(String::as_str)), fold(&words.join(" ")).replace(' ', ""));
        }
    }

    #[test]
    fn a_part_of_a_name_between_signs_is_no_name() {
        for (name, text) in [
            ("ルーシー・スミス", "ジョン・スミス"),
            ("买买提·艾力", "买买提·吐尔逊"),
            ("བསྟན་འཛིན་ཆོས་སྒྲོན", "བསྟན་འཛིན་རྒྱ་མཚོ"),
            ("佐藤, 花子", "佐藤小学校"),
            ("田中 美咲（女性）", "女性避難所"),
            ("Anna 山田", "山田小学校"),
        ] {
            let mut names = NameSet::default();
            names.add(name, ());
            assert!(names.mentions(text, 0).is_empty() && !names.mentions(name, 0).is_empty(), "{name}");
        }
    }

    #[test]
    fn ordinary_places_and_other_people_are_not_taken_for_a_name() {
        for text in
            ["Santa Ana school", "Ruiz farm", "with Omar Khalil", "banana ruins", "山田小学校", "", "12 - 3", "07ada3f"]
        {
            assert_eq!(named_in(text, 0), [].into(), "{text}");
        }
    }

    #[test]
    fn a_longer_form_of_a_name_leaves_no_words_to_spare() {
        for name in ["Ana Ruiz Lopez", "Ana Ruiz-Lopez O'Neil", "山田花子"] {
            assert_eq!(named_in(name, 2), [].into(), "{name}");
        }
        for name in [
            "Bo Chen+Ana Ruiz",
            "Pedro & Ana Ruiz",
            "Ana Ruiz's baby",
            "Ana Ruiz (husband)",
            "Ana Ruiz - son",
            "Ana Ruiz' son",
            "Ana Ruizʼs son",
            "Ana Ruiz + 1",
        ] {
            assert_eq!(named_in(name, 2), ["Ana Ruiz"].into(), "{name}");
        }
    }
}
