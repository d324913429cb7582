//! Golden bytes: what each wire version wrote, kept in `data/VERSION`, so that a test fails if a later commit reads or
//! writes it differently. See docs/formats.md.
//!
//! With `FLOODLINE_GOLDEN=write`, the tests first write the files of the newest wire version. They never write an older one's.

mod reader;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use floodline_context::release::{WIRE_VERSION, Wire};
use floodline_context::rows::{decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::reader::{Reader, Shape};

/// Many draws fail, since some types accept only some values.
const SEEDS: u64 = 4000;
const ADVICE: &str = "A released wire version must never change: see docs/formats.md";

fn file(version: u8, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("data/{version}/{name}.txt"))
}

fn to_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn from_hex(line: &str) -> Vec<u8> {
    let byte = |at| u8::from_str_radix(&line[at..at + 2], 16).expect("a golden line is hexadecimal");
    (0..line.len()).step_by(2).map(byte).collect()
}

/// The text of each version's file, oldest first. A format that came with a later version has no earlier files.
fn texts(name: &str, make: impl FnOnce() -> String) -> Vec<String> {
    let newest = file(WIRE_VERSION, name);
    if std::env::var_os("FLOODLINE_GOLDEN").is_some_and(|it| it == "write") {
        fs::create_dir_all(newest.parent().expect("it is in a folder")).unwrap();
        fs::write(&newest, make()).unwrap();
    }
    assert!(newest.exists(), "there is no {}: write it with scripts/golden", newest.display());
    (Wire::BASE.0..=WIRE_VERSION).filter_map(|version| fs::read_to_string(file(version, name)).ok()).collect()
}

/// The values that `make` gave in each wire version. The caller checks that they still verify, and mean what they meant.
pub fn recorded(name: &str, make: impl FnOnce() -> Vec<Vec<u8>>) -> Vec<Vec<Vec<u8>>> {
    let texts = texts(name, || make().iter().map(|value| to_hex(value) + "\n").collect());
    assert!(texts.iter().all(|text| !text.is_empty()), "nothing is recorded as {name}");
    texts.iter().map(|text| text.lines().map(from_hex).collect()).collect()
}

/// The same for one value, which must also still be encoded as it was.
pub fn recorded_value<T: Serialize + DeserializeOwned>(name: &str, make: impl FnOnce() -> T) -> Vec<T> {
    let versions = recorded(name, || vec![encode(&make())]);
    let value = |bytes: &Vec<u8>| decode(bytes).filter(|value: &T| encode(value) == *bytes);
    versions
        .iter()
        .flatten()
        .map(|bytes| value(bytes).unwrap_or_else(|| panic!("{name} has changed. {ADVICE}")))
        .collect()
}

/// Values of `T` that between them have every struct in it, and every variant of every enum.
fn samples<T: Serialize + DeserializeOwned>() -> (Vec<Vec<u8>>, BTreeSet<Shape>) {
    let (mut samples, mut covered, mut variants) = (Vec::<Vec<u8>>::new(), BTreeSet::new(), BTreeSet::new());
    let mut draws = Vec::from_iter((0..SEEDS).rev().map(|seed| (seed, Vec::<Shape>::new())));
    while let Some((seed, chosen)) = draws.pop() {
        if chosen.last().is_some_and(|sought| covered.contains(sought)) {
            continue;
        }
        let mut drawing = Reader::drawing(seed, &chosen);
        let value = T::deserialize(&mut drawing);
        // Chance would seldom reach a deep variant, so the same draw is made again with each that it has passed by.
        let passed = drawing.variants.difference(&covered).filter(|it| chosen.iter().all(|other| other.0 != it.0));
        draws.extend(passed.map(|&variant| (seed, [&chosen[..], &[variant]].concat())));
        variants.append(&mut drawing.variants);
        let is_new = |shapes: &BTreeSet<Shape>| samples.is_empty() || !shapes.is_subset(&covered);
        let Some(value) = value.ok().filter(|_| is_new(&drawing.shapes)) else { continue };
        // A type may put what was drawn in order, or drop some of it.
        let bytes = encode(&value);
        if let Some(read) = Reader::read::<T>(&bytes).filter(|read| is_new(&read.shapes)) {
            covered.extend(read.shapes);
            // A shorter value is one whose trailing field is absent.
            let prefixes = (0..=bytes.len()).map(|length| bytes[..length].to_vec());
            samples.extend(prefixes.filter(|prefix| Reader::read::<T>(prefix).is_some()));
        }
    }
    let missed = Vec::from_iter(variants.difference(&covered));
    assert!(missed.is_empty() && !samples.is_empty(), "the sampler made no value with {missed:?}");
    (samples, variants)
}

/// Holds the layout of `T`, and of every type in it, to the golden bytes. Each is kept below its *reading*, which names its
/// variants and fields, so that two fields of one type cannot change places unnoticed.
pub fn assert_layout<T: Serialize + DeserializeOwned>(name: &str) {
    let (samples, variants) = samples::<T>();
    let entry = |bytes: &Vec<u8>| (Reader::read::<T>(bytes).expect("it was just read").text, to_hex(bytes));
    let write = || BTreeSet::from_iter(samples.iter().map(entry)).iter().map(|(a, b)| format!("{a}\n{b}\n")).collect();
    let mut covered = BTreeSet::new();
    for text in texts(name, write) {
        covered.clear();
        for pair in Vec::from_iter(text.lines()).chunks(2) {
            let read = Reader::read::<T>(&from_hex(pair[1]));
            let read =
                read.unwrap_or_else(|| panic!("this {name} is no longer coded as it was: {}\n{ADVICE}", pair[0]));
            assert_eq!(read.text, pair[0], "a {name} is now read differently. {ADVICE}");
            covered.extend(read.shapes);
        }
    }
    let added = Vec::from_iter(variants.difference(&covered));
    assert!(added.is_empty(), "a {name} of wire version {WIRE_VERSION} has no {added:?}. {ADVICE}");
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Serialize, Deserialize)]
    enum Before {
        Ping,
        Span { first: u32, last: u32 },
    }

    /// Whether each sample of `Before` is the same to a `T`.
    fn reads_alike<T: Serialize + DeserializeOwned>() -> bool {
        let text = |read: Option<Reader>| read.map(|read| read.text);
        samples::<Before>().0.iter().all(|it| text(Reader::read::<T>(it)) == text(Reader::read::<Before>(it)))
    }

    #[test]
    fn golden_bytes_show_every_change_but_a_variant_at_the_end() {
        #[derive(Serialize, Deserialize)]
        enum Appended {
            Ping,
            Span { first: u32, last: u32 },
            Pong,
        }
        #[derive(Serialize, Deserialize)]
        enum Inserted {
            Pong,
            Ping,
            Span { first: u32, last: u32 },
        }
        #[derive(Serialize, Deserialize)]
        enum Swapped {
            Ping,
            Span { last: u32, first: u32 },
        }
        #[derive(Serialize, Deserialize)]
        enum Narrowed {
            Ping,
            Span { first: u32, last: u8 },
        }
        #[derive(Serialize, Deserialize)]
        enum Shortened {
            Ping,
            Span { first: u32 },
        }
        assert!(reads_alike::<Appended>());
        assert_eq!(samples::<Appended>().1.len(), 3);
        let changed =
            [reads_alike::<Inserted>, reads_alike::<Swapped>, reads_alike::<Narrowed>, reads_alike::<Shortened>];
        assert_eq!(changed.map(|reads_alike| reads_alike()), [false; 4]);
    }
}
