//! The bundles that eviction has yet to find short of holders.
//!
//! A device that is short of room looks for something to let go every few seconds, and may hold tens of thousands of
//! bundles. One that lacks holders goes on lacking them until a receipt speaks of it, or the membership changes.

use std::collections::BTreeMap;

use floodline_context::meter::{self, Work};
use floodline_context::version::{Span, Stream};

use crate::body_store::Manifest;
use crate::holdings::{BodyRange, Lane};

pub(crate) struct Unjudged {
    /// Each with its size.
    pub bundles: BTreeMap<BodyRange, u32>,
    /// For each lane of each stream, the first position that has gained a holder since `bundles` was brought up to date.
    gained_from: BTreeMap<(Lane, Stream), u32>,
    /// The revision of the membership by which the other bundles were judged.
    pub membership: u64,
}

impl Unjudged {
    pub fn all_of(bundles: &BTreeMap<BodyRange, Manifest>, membership: u64) -> Self {
        let bundles = bundles.iter().map(|(&body_range, manifest)| (body_range, manifest.bytes)).collect();
        Self { bundles, gained_from: BTreeMap::new(), membership }
    }

    pub fn note_holder(&mut self, BodyRange { lane, span }: BodyRange) {
        let from = self.gained_from.entry((lane, span.stream)).or_insert(span.first);
        *from = span.first.min(*from);
    }

    pub fn catch_up(&mut self, bundles: &BTreeMap<BodyRange, Manifest>) {
        for ((lane, stream), from) in std::mem::take(&mut self.gained_from) {
            let at = |n| BodyRange { lane, span: Span { stream, first: n, last: n } };
            let in_lane = bundles.range(at(0)..=at(u32::MAX)).inspect(|_| meter::count(Work::Item, 1));
            let gained = in_lane.filter(|(body_range, _)| body_range.span.last >= from);
            self.bundles.extend(gained.map(|(&body_range, manifest)| (body_range, manifest.bytes)));
        }
    }
}
