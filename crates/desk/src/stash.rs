//! Keeps names out of addresses. Staff and the public share a browser, and its history keeps every address.
//!
//! An address carries a token in place of what was typed. The values stay in this process's memory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::ids::{fingerprint, random_text};

/// The name of the token in an address.
pub const TOKEN: &str = "s";
const MAX_KEPT: usize = 2048;
const MAX_VALUES: usize = 8;
const MAX_CHARS: usize = 256;

type Values = BTreeMap<String, String>;

pub struct Stash {
    /// Without it, a token could be tested against a list of names.
    salt: String,
    /// The one that was used last comes first.
    kept: Mutex<VecDeque<(String, Values)>>,
}

impl Stash {
    pub fn new() -> Self {
        Self { salt: random_text(), kept: Mutex::default() }
    }

    fn kept(&self) -> MutexGuard<'_, VecDeque<(String, Values)>> {
        self.kept.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The same values get the same token, so a page that is refreshed every few seconds takes no more room.
    pub fn put(&self, values: &[(&str, &str)]) -> String {
        let token = fingerprint(values.iter().flat_map(|&(name, text)| [name, text]).chain([&*self.salt]));
        self.put_under(token, values)
    }

    /// The token tells nothing, even to somebody who searches for the same name and compares the two.
    pub fn put_unlinkable(&self, values: &[(&str, &str)]) -> String {
        self.put_under(random_text(), values)
    }

    fn put_under(&self, token: String, values: &[(&str, &str)]) -> String {
        let short = |&(name, text): &(&str, &str)| (name.to_owned(), text.chars().take(MAX_CHARS).collect());
        self.take(&token);
        let mut kept = self.kept();
        kept.push_front((token.clone(), values.iter().take(MAX_VALUES).map(short).collect()));
        kept.truncate(MAX_KEPT);
        token
    }

    pub fn get(&self, token: &str) -> Option<Values> {
        let values = self.take(token)?;
        self.kept().push_front((token.into(), values.clone()));
        Some(values)
    }

    /// After this the token stands for nothing.
    pub fn take(&self, token: &str) -> Option<Values> {
        let mut kept = self.kept();
        let at = kept.iter().position(|(other, _)| other == token)?;
        kept.remove(at).map(|(_, values)| values)
    }
}
