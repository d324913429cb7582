//! What shelters have found wrong with news that came without its writers' signatures.

use std::collections::{BTreeMap, BTreeSet};

use floodline_context::version::{Span, Stream};
use floodline_record::{UpdateId, Writer};
use serde::{Deserialize, Serialize};

use super::Membership;

/// A hash of the updates at some positions, which is the same for a core and for its whole segment.
pub type Fingerprint = [u8; 16];

/// One shelter's findings. They count for nothing once that shelter is revoked.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Disputes {
    /// For each writer, the first and last of its updates for which only revoked devices have vouched.
    pub unproved: BTreeMap<Writer, (u32, u32)>,
    /// The cores that brought those updates.
    pub cores: BTreeSet<(Span, Fingerprint)>,
    /// Such cores, from any shelter's findings, whose updates it holds with their writers' signatures.
    pub confirmed: BTreeSet<Fingerprint>,
    /// The streams of which it has been given two histories, at least one of them as cores.
    pub forked: BTreeSet<Stream>,
}

impl Disputes {
    pub fn add_unproved(&mut self, UpdateId { writer, seq }: UpdateId) {
        let (first, last) = self.unproved.entry(writer).or_insert((seq, seq));
        (*first, *last) = (seq.min(*first), seq.max(*last));
    }

    fn has_unproved(&self, writer: Writer, (first, last): (u32, u32)) -> bool {
        self.unproved.get(&writer).is_some_and(|&(from, to)| from <= first && last <= to)
    }
}

impl Membership {
    fn disputes_in_force(&self) -> impl Iterator<Item = &Disputes> {
        self.disputes.iter().filter(|&(&author, _)| !self.is_revoked(author)).map(|(_, disputes)| disputes)
    }

    /// Whether the update may be a forgery by two devices that have since been revoked.
    pub fn is_unproved(&self, id: UpdateId) -> bool {
        let names_it = |disputes: &Disputes| disputes.has_unproved(id.writer, (id.seq, id.seq));
        self.own_disputes.as_ref().map_or_else(|| self.disputes_in_force().any(names_it), names_it)
    }

    pub fn disputed_cores(&self) -> impl Iterator<Item = (Span, Fingerprint)> {
        self.disputes_in_force().flat_map(|it| it.cores.iter().copied())
    }

    /// Whether some shelter has announced that a disputed core is genuine.
    pub fn is_confirmed(&self, core: &Fingerprint) -> bool {
        self.disputes_in_force().any(|it| it.confirmed.contains(core))
    }

    pub fn disputed_streams(&self) -> impl Iterator<Item = Stream> {
        self.disputes_in_force().flat_map(|it| it.forked.iter().copied())
    }

    /// Whether some shelter has announced each of these findings.
    pub fn knows_of(&self, found: &Disputes) -> bool {
        let is_known = |(&writer, &range)| self.disputes_in_force().any(|it| it.has_unproved(writer, range));
        found.unproved.iter().all(is_known)
            && found.cores.is_subset(&self.disputed_cores().collect())
            && found.confirmed.iter().all(|core| self.is_confirmed(core))
            && found.forked.is_subset(&self.disputed_streams().collect())
    }
}
