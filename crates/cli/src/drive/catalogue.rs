//! Finding the boxes on a drive, whatever another computer has done to their names.
//!
//! A merge of two drives gives `000001 (2).box` or a second folder, and some systems copy `000001.box` as `000001.BOX`.
//! So a file's heading says what it is. Its name only gives its order, and which list goes with which box.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use super::folder::{DRAFT, DriveFolder};

/// At a few megabytes each, more than any drive holds. It keeps a stray file's name from being taken for a number.
pub const MAX_BOXES: u32 = 999_999;
const DIGITS: usize = 6;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Box,
    /// A box whose plain text is a lock, and an ordinary box's plain text under that lock's key.
    Locked,
    List,
}

impl Kind {
    pub fn label(self) -> &'static str {
        match self {
            Self::Box => "box",
            Self::Locked => "locked box",
            Self::List => "list",
        }
    }

    /// The name that a fill gives.
    pub fn name(self, number: u32) -> String {
        match self {
            Self::Box | Self::Locked => format!("{number:06}.box"),
            Self::List => format!("{number:06}-list"),
        }
    }

    /// What a file that starts with these bytes says that it is.
    pub fn of(start: &[u8]) -> Option<Self> {
        let has_heading = |kind: &Self| start.starts_with(format!("floodline {} ", kind.label()).as_bytes());
        [Self::Box, Self::Locked, Self::List].into_iter().find(has_heading)
    }

    /// What a file with no heading must have been before it was damaged, if its name is like one that a fill gives.
    fn by_name(lower_case: &str) -> Option<Self> {
        let rest = lower_case.strip_prefix(&format!("{:06}", number_in(lower_case)?))?;
        if rest.ends_with(".box") { Some(Self::Box) } else { rest.starts_with("-list").then_some(Self::List) }
    }
}

fn number_in(name: &str) -> Option<u32> {
    let digits = name.split(|it: char| !it.is_ascii_digit()).find(|digits| digits.len() == DIGITS)?;
    digits.parse().ok().filter(|number| (1..=MAX_BOXES).contains(number))
}

/// A box and its list. Either may be missing.
#[derive(Clone, Default)]
pub struct Entry {
    /// The position of its folder among the drive's.
    pub folder: usize,
    pub number: Option<u32>,
    pub contents: Option<String>,
    pub list: Option<String>,
}

/// What one folder has.
pub struct Catalogue {
    /// In the order in which they were filled, as far as their names tell.
    pub entries: Vec<Entry>,
    /// Those of the entries, and those that were claimed by a fill which stopped before its box was in place.
    pub numbers: BTreeSet<u32>,
}

impl Catalogue {
    pub fn of(folder: &DriveFolder, position: usize) -> io::Result<Self> {
        let (mut pairs, mut entries) = (BTreeMap::<String, Entry>::new(), Vec::new());
        for name in folder.names()? {
            let lower_case = name.to_lowercase();
            let by_heading = || folder.start_of(&name).ok().and_then(|start| Kind::of(&start));
            let is_draft = lower_case.ends_with(DRAFT);
            let Some(kind) = by_heading().or_else(|| Kind::by_name(&lower_case)).filter(|_| !is_draft) else {
                continue;
            };
            let blank = Entry { folder: position, number: number_in(&name), ..Entry::default() };
            let pair = pairs.entry(lower_case.replace(".box", "").replace("-list", "")).or_insert(blank.clone());
            if pair.file(kind).is_some() {
                entries.push(std::mem::replace(pair, blank));
            }
            *if kind == Kind::List { &mut pair.list } else { &mut pair.contents } = Some(name);
        }
        entries.extend(pairs.into_values());
        let numbers = entries.iter().filter_map(|entry| entry.number).collect();
        let is_empty = |name: &String| matches!(folder.read(name, 0), Ok(Some(_)));
        entries.retain(|entry| entry.contents.is_some() || !entry.list.iter().all(is_empty));
        // A list that has been parted from its box goes first, since only a later box can make up for a desk's backup.
        entries.sort_by_key(|entry| {
            (entry.number.or(entry.contents.as_ref().map(|_| u32::MAX)), entry.contents.is_some())
        });
        Ok(Self { entries, numbers })
    }

    /// How many boxes are gone without trace, of those that came before the one with this number.
    pub fn missing_before(&self, number: u32) -> usize {
        let unnumbered = self.entries.iter().filter(|entry| entry.number.is_none() && entry.contents.is_some());
        (1..number).filter(|number| !self.numbers.contains(number)).count().saturating_sub(unnumbered.count())
    }
}

impl Entry {
    pub fn file(&self, kind: Kind) -> Option<&str> {
        if kind == Kind::List { &self.list } else { &self.contents }.as_deref()
    }
}
