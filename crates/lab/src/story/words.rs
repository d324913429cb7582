//! The small words of a story: spans of time, sizes, kinds, and changes to fields.

use std::io::{BufReader, Read};

use floodline_api::Kind;
use floodline_fleet::Role;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::Time;
use crate::scenario::Fields;

/// As in `250us`, `1.5s`, `2m`, `-3h` or `400d`.
pub fn span(word: &str) -> Result<Time, String> {
    let units = [("us", 1e-6), ("ms", 1e-3), ("s", 1.0), ("m", 60.0), ("h", 3600.0), ("d", 86_400.0)];
    let seconds =
        units.iter().find_map(|(unit, seconds)| Some(word.strip_suffix(unit)?.parse::<f64>().ok()? * seconds));
    let sensible = seconds.filter(|seconds| seconds.abs() < 1e10);
    sensible.map(Time::from_seconds).ok_or_else(|| format!("{word:?} is not a span of time, such as 30s or 2h"))
}

/// As in `300B`, `64KB` or `7.5MB`.
pub fn size(word: &str) -> Result<u64, String> {
    let units = [("KB", 1e3), ("MB", 1e6), ("GB", 1e9), ("B", 1.0)];
    let bytes = units.iter().find_map(|(unit, bytes)| Some(word.strip_suffix(unit)?.parse::<f64>().ok()? * bytes));
    bytes.map(|bytes| bytes as u64).ok_or_else(|| format!("{word:?} is not a size, such as 300B or 64MB"))
}

pub fn kind(word: &str) -> Result<Kind, String> {
    variant(word).ok_or_else(|| format!("{word:?} is not person, sighting, roster or supply"))
}

/// The case of an enum that has this name in JSON.
pub fn variant<T: DeserializeOwned>(word: &str) -> Option<T> {
    serde_json::from_value(word.into()).ok()
}

/// A device's first letter gives its role.
pub fn role(device: &str) -> Result<Role, String> {
    match device.chars().next() {
        Some('h') => Ok(Role::Handheld),
        Some('d') => Ok(Role::Drone),
        Some('t') => Ok(Role::Truck),
        Some('s') => Ok(Role::Shelter),
        _ => Err(format!("{device:?} must begin with h, d, t or s, for handheld, drone, truck or shelter")),
    }
}

#[derive(Default)]
pub struct Changes {
    pub about: Option<String>,
    pub set: Fields,
    pub unset: Vec<String>,
    pub add: Vec<(String, i64)>,
}

/// `field=value`, `stem*times=value`, `-field`, `field+=amount` and `about=label`.
pub fn changes(words: &[&str], line: &str) -> Result<Changes, String> {
    let (mut changes, mut set) = (Changes::default(), Vec::new());
    for word in words {
        if let Some(field) = word.strip_prefix('-') {
            changes.unset.push(field.into());
        } else if let Some(label) = word.strip_prefix("about=") {
            changes.about = Some(label.into());
        } else if let Some((field, amount)) = word.split_once("+=") {
            changes.add.push((field.into(), amount.parse().map_err(|_| format!("{amount:?} is not a whole number"))?));
        } else {
            let (field, text) = word.split_once('=').ok_or_else(|| format!("{word:?} is not a change to a field"))?;
            let fields = match field.split_once('*').and_then(|(stem, times)| Some((stem, times.parse::<u16>().ok()?)))
            {
                Some((stem, times)) => (0..times).map(|number| format!("{stem}{number}")).collect(),
                None => vec![field.to_string()],
            };
            set.extend(fields.into_iter().map(|field| (field.clone(), value(&field, text, line))));
        }
    }
    Ok(Changes { set: set.into_iter().collect(), ..changes })
}

/// About that many bytes of characters of one to three bytes, so mixed that each byte's values are about equally common.
fn dense_text(mut random: impl Iterator<Item = u8>, length: usize) -> String {
    let leads: Vec<u8> = (b'#'..=b'~').filter(|&byte| byte != b'\\').chain(0xc3..=0xdf).chain(0xe3..=0xec).collect();
    let mut bytes = Vec::new();
    while bytes.len() < length {
        let lead = random.find_map(|pick| leads.get(usize::from(pick))).expect("the bytes never end");
        bytes.push(*lead);
        let continuations = lead.leading_ones().saturating_sub(1) as usize;
        bytes.extend(random.by_ref().take(continuations).map(|pick| 0x80 | (pick & 0x3f)));
    }
    String::from_utf8(bytes).expect("each lead byte has its continuations")
}

/// `~900` is that many random characters, which compress by about a quarter. `^900` is that many bytes of text that
/// hardly compresses. Both are the same whenever the line is.
fn value(field: &str, text: &str, line: &str) -> Value {
    let length_after = |sign| text.strip_prefix(sign).and_then(|length: &str| length.parse::<u16>().ok());
    let noise = || blake3::Hasher::new().update(line.as_bytes()).update(field.as_bytes()).finalize_xof();
    let random = || BufReader::with_capacity(256, noise()).bytes().map_while(Result::ok);
    if let Some(length) = length_after('~') {
        return random().take(length.into()).map(|byte| char::from(b'(' + byte % 52)).collect::<String>().into();
    }
    if let Some(length) = length_after('^') {
        return dense_text(random(), length.into()).into();
    }
    let words = text.replace('_', " ");
    match text.parse::<i64>() {
        Ok(number) => number.into(),
        Err(_) if field.starts_with("guest/") => json!({ "name": words }),
        Err(_) => words.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dense_text_hardly_compresses() {
        let text = value("text", "^30000", "a line");
        let packed = zstd::encode_all(text.as_str().unwrap().as_bytes(), 19).unwrap();
        assert!(packed.len() > 28_000, "{} bytes", packed.len());
    }
}
