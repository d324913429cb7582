//! The hits that the earlier pages of recent searches have given.
//!
//! A search merges the hub's matches with the device's own. Both lists can have the same match on different pages,
//! not least because the device keeps copies of what it has shown.

use std::collections::{BTreeSet, VecDeque};

use floodline_api::Search;

use crate::storage::rows::fingerprint;

/// The most pages that are remembered, and the most hits for all of them together.
const MAX_PAGES: usize = 256;
const MAX_HITS: usize = 1 << 16;

/// The fingerprints of hits.
pub(super) type Given = BTreeSet<[u8; 8]>;

/// The fingerprint of each search for a later page, with what came before that page. The latest come first.
#[derive(Default)]
pub(super) struct Paging(VecDeque<([u8; 8], Given)>);

fn key(search: &Search, skip: u32) -> [u8; 8] {
    fingerprint(&(&search.name, search.limit, search.departed, search.min_score, search.only_agreeing, skip))
}

impl Paging {
    pub fn given_before(&self, search: &Search) -> Given {
        let key = key(search, search.skip);
        self.0.iter().find(|(other, _)| *other == key).map(|(_, given)| given.clone()).unwrap_or_default()
    }

    /// Two clients can come to the same page by different hits. Only what both have had may then be left out.
    pub fn note(&mut self, search: &Search, next: u32, mut given: Given) {
        let key = key(search, next);
        if let Some((_, other)) = self.0.iter().position(|(other, _)| *other == key).and_then(|at| self.0.remove(at)) {
            given.retain(|hit| other.contains(hit));
        }
        self.0.push_front((key, given));
        while self.0.len() > MAX_PAGES || self.0.iter().map(|(_, given)| given.len()).sum::<usize>() > MAX_HITS {
            self.0.pop_back();
        }
    }
}
