//! Every word that the desk shows comes from `words.toml`, or from a translation of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{LazyLock, OnceLock};

use floodline_api::Doubt;

/// The file to translate.
pub const ENGLISH: &str = include_str!("../words.toml");

type Wording = BTreeMap<String, String>;

static ORIGINAL: LazyLock<Wording> = LazyLock::new(|| parse(ENGLISH).expect("words.toml is valid"));
static TRANSLATION: OnceLock<Wording> = OnceLock::new();

/// The wording for a key, with its `{blanks}` filled. A blank named `n` picks between `KEY.one` and `KEY.other`.
macro_rules! say {
    ($key:literal $(, $blank:ident = $value:expr)* $(,)?) => {
        $crate::words::fill($key, &[$((stringify!($blank), $value.to_string())),*])
    };
}

#[derive(Debug, thiserror::Error)]
#[error("it is not valid TOML: {0}")]
pub struct BadWording(#[from] toml::de::Error);

/// Puts this process's desk into another language. What the translation leaves out stays in English.
pub fn translate(text: &str) -> Result<(), BadWording> {
    let (wording, unusable) = usable(parse(text)?);
    if !unusable.is_empty() {
        let keys = unusable.into_keys().collect::<Vec<_>>().join(", ");
        tracing::warn!(
            "words.toml has keys or {{blanks}} that `floodline words` does not print, and these are not used: {keys}"
        );
    }
    TRANSLATION.get_or_init(|| wording);
    Ok(())
}

/// Splits off the entries that do not fit the desk's wording. They must not stop the device, because a translation that
/// was made for an earlier release has some.
fn usable(wording: Wording) -> (Wording, Wording) {
    let fits = |text: &str, original: &str| blanks(text).difference(&blanks(original)).all(|blank| *blank == "n");
    wording.into_iter().partition(|(key, text)| ORIGINAL.get(key).is_some_and(|original| fits(text, original)))
}

fn parse(text: &str) -> Result<Wording, toml::de::Error> {
    fn flatten(prefix: &str, table: toml::Table, into: &mut Wording) {
        for (key, value) in table {
            match value {
                toml::Value::Table(inner) => flatten(&format!("{prefix}{key}."), inner, into),
                other => drop(into.insert(format!("{prefix}{key}"), other.as_str().unwrap_or_default().into())),
            }
        }
    }
    let mut wording = Wording::new();
    flatten("", text.parse()?, &mut wording);
    Ok(wording)
}

fn blanks(text: &str) -> BTreeSet<&str> {
    text.split('{').skip(1).filter_map(|rest| Some(rest.split_once('}')?.0)).collect()
}

fn look_up(key: &str) -> Option<&'static str> {
    TRANSLATION.get().and_then(|wording| wording.get(key)).or_else(|| ORIGINAL.get(key)).map(String::as_str)
}

pub fn fill(key: &str, values: &[(&str, String)]) -> String {
    let value = |blank: &str| values.iter().find(|value| value.0 == blank).map(|value| value.1.clone());
    let plural = || look_up(&format!("{key}.{}", if value("n")? == "1" { "one" } else { "other" }));
    let mut pieces = look_up(key).or_else(plural).unwrap_or(key).split('{');
    let mut text = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let (blank, rest) = piece.split_once('}').unwrap_or(("", piece));
        match value(blank).unwrap_or_default() {
            value if value.is_ascii() => text += &value,
            // Isolated, so that a right-to-left name does not reorder the sentence around it.
            value => text += &format!("\u{2068}{value}\u{2069}"),
        }
        text += rest;
    }
    text
}

/// The wording for a value out of a record, such as a status. One that has none is shown as it is.
pub fn term(group: &str, value: &str) -> String {
    look_up(&format!("{group}.{value}")).unwrap_or(value).to_owned()
}

/// Why a device may lack a mark of "do not disclose", and what to do about it.
pub fn doubt(doubt: Doubt) -> String {
    match doubt {
        Doubt::Repaired => say!("doubt.repaired"),
        Doubt::Restoring => say!("doubt.restoring"),
        Doubt::PartOfADrive => say!("doubt.part_of_a_drive"),
        Doubt::ReadOnly => say!("doubt.read_only"),
        Doubt::NeedsUpgrade => say!("doubt.needs_upgrade"),
        Doubt::Trimmed => say!("doubt.trimmed"),
        Doubt::NoAnswer => say!("doubt.no_answer"),
    }
}

pub fn duration(seconds: u64) -> String {
    match seconds {
        0..90 => say!("time.seconds", n = seconds),
        90..5400 => say!("time.minutes", n = (seconds + 30) / 60),
        5400..172_800 => say!("time.hours", n = (seconds + 1800) / 3600),
        _ => say!("time.days", n = seconds / 86_400),
    }
}

pub fn ago(seconds: u64) -> String {
    if seconds < 90 { say!("time.just_now") } else { say!("time.ago", duration = duration(seconds)) }
}

/// How long ago another device's clock read `at`. It may be wrong, and then this says so where it can tell.
pub fn since(at: i64, now: i64) -> String {
    match now.saturating_sub(at) {
        ..-600 => say!("time.clock_wrong"),
        seconds => ago(seconds.max(0) as u64),
    }
}

pub fn bytes(count: u64) -> String {
    match count as f64 {
        count @ ..1e6 => say!("size.kb", amount = (count / 1e3).ceil()),
        count @ ..1e9 => say!("size.mb", amount = format!("{:.1}", count / 1e6)),
        count => say!("size.gb", amount = format!("{:.1}", count / 1e9)),
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    fn source(folder: &Path) -> String {
        let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        paths.map(|path| if path.is_dir() { source(&path) } else { std::fs::read_to_string(path).unwrap() }).collect()
    }

    #[test]
    fn everything_said_has_wording() {
        let source = source(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));
        let keys = source.split(concat!("say", "!(")).skip(1).filter_map(|call| call.split('"').nth(1));
        let missing: Vec<_> = keys.filter(|key| fill(key, &[("n", "2".into())]) == *key).collect();
        assert!(missing.is_empty(), "{missing:?}");
    }

    #[test]
    fn a_name_cannot_fill_a_blank_or_turn_the_sentence_round() {
        assert_eq!(say!("time.ago", duration = "{duration}"), "{duration} ago");
        assert_eq!(say!("time.ago", duration = "يوم"), "\u{2068}يوم\u{2069} ago");
    }

    #[test]
    fn what_does_not_fit_in_a_translation_is_set_aside_and_the_rest_is_used() {
        let (used, unused) =
            usable(parse("time.agoo = 'x'\ntime.ago = 'hace {tiempo}'\ntime.just_now = 'ahora'").unwrap());
        assert_eq!(Vec::from_iter(used.keys()), ["time.just_now"]);
        assert_eq!(Vec::from_iter(unused.keys()), ["time.ago", "time.agoo"]);
        assert!(translate("damaged").is_err());
    }
}
