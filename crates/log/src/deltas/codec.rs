//! Turns a sealed segment into its delta and back, given what the segments before it in its stream have taught.

use std::collections::BTreeMap;

use floodline_context::rows::{decode, encode, fingerprint};
use floodline_record::{Coder, Digest, Update, Writer, unpack};
use serde::{Deserialize, Serialize};

use crate::segment::Runs;
use crate::signed_past::WriterSignature;
use crate::{PreviousHash, Proof, Sealed};

#[derive(Serialize, Deserialize)]
pub(super) struct Delta {
    /// The fingerprint of the segment's stored bytes.
    pub restores: [u8; 8],
    pub parts: Parts,
    /// The segment without those parts, and with its updates coded by the stream's model.
    pub sealed: Sealed,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Parts {
    Runs {
        /// The signature of each run.
        signatures: Vec<WriterSignature>,
        /// The hash that a run starts from, by the run's number, unless that is where its writer's last run ended.
        ties: BTreeMap<usize, PreviousHash>,
    },
    /// The delta is of the segment's skeleton, which lacks these. See [`super::skeleton`].
    Digests(Vec<Digest>),
}

impl Default for Parts {
    fn default() -> Self {
        Self::Runs { signatures: Vec::new(), ties: BTreeMap::new() }
    }
}

/// A segment's stored bytes, which are not verified yet.
pub struct Restored {
    pub bytes: Vec<u8>,
    /// What those bytes decode to, if that is known already.
    pub updates: Option<Vec<Update>>,
}

#[derive(Default)]
pub(super) struct Codec {
    coder: Coder,
    /// The head of each writer's hash chain.
    ties: BTreeMap<Writer, PreviousHash>,
}

impl Codec {
    /// About how much memory it takes. An encoder also has an index of its words, which the half covers.
    pub fn bytes(&self) -> usize {
        self.coder.bytes() * 3 / 2 + 40 * self.ties.len()
    }

    /// A segment that is packed as columns has an empty delta, which is never sent, and leaves the codec as it was.
    /// The segment is decoded only if its `updates` are not given.
    pub fn compress(&mut self, segment: &[u8], updates: Option<&[&Update]>) -> Option<Vec<u8>> {
        let mut sealed: Sealed = decode(segment)?;
        let Some(digests) = Coder::digests_of(&sealed.packed) else { return Some(Vec::new()) };
        let Some(updates) = updates else {
            return self.compress(segment, Some(&Vec::from_iter(&unpack(&sealed.packed).ok()?)));
        };
        let runs = std::mem::take(&mut sealed.runs);
        sealed.packed = self.coder.encode(updates.iter().copied(), digests);
        let mut ties = BTreeMap::new();
        self.follow_runs(updates.iter().copied(), runs.len(), |run, expected| {
            if runs[run].before != expected {
                ties.insert(run, runs[run].before);
            }
            runs[run].before
        })?;
        let signatures = runs.into_iter().map(|run| run.signature).collect();
        Some(encode(&Delta { restores: fingerprint(segment), parts: Parts::Runs { signatures, ties }, sealed }))
    }

    /// After a failure the codec is of no further use.
    pub fn restore(&mut self, delta: &[u8]) -> Option<Restored> {
        let (Delta { restores, mut sealed, .. }, updates) = self.learn(delta)?;
        sealed.packed = Coder::default().encode(&updates, Coder::digests_of(&sealed.packed)?);
        let bytes = Some(encode(&sealed)).filter(|segment| fingerprint(&segment[..]) == restores)?;
        // The adaptive coder checks that its bytes decode to just what it was given. Packing as columns does not.
        Some(Restored { bytes, updates: Coder::digests_of(&sealed.packed).map(|_| updates) })
    }

    /// Decodes a delta, and puts back its segment's runs.
    pub fn learn(&mut self, delta: &[u8]) -> Option<(Delta, Vec<Update>)> {
        let mut delta: Delta = decode(delta)?;
        let updates = self.coder.decode(&delta.sealed.packed).ok()?;
        let Parts::Runs { signatures, ties } = &delta.parts else { return None };
        self.follow_runs(&updates, signatures.len(), |run, expected| {
            let before = ties.get(&run).copied().unwrap_or(expected);
            delta.sealed.runs.push(Proof { before, signature: signatures[run].clone() });
            before
        })?;
        Some((delta, updates))
    }

    /// Extends each writer's hash chain. `start` is given each run's number and expected start, and returns the true one.
    /// A skeleton has no runs.
    fn follow_runs<'a>(
        &mut self,
        updates: impl IntoIterator<Item = &'a Update>,
        runs: usize,
        mut start: impl FnMut(usize, PreviousHash) -> PreviousHash,
    ) -> Option<()> {
        let (mut numbers, mut begun) = (Runs::default(), 0);
        for update in updates.into_iter().filter(|_| runs > 0) {
            let as_previous = self.ties.entry(update.id.writer).or_default();
            if numbers.of(update.id) == begun {
                *as_previous = (begun < runs).then(|| start(begun, *as_previous))?;
                begun += 1;
            }
            *as_previous = as_previous.written(update).as_previous();
        }
        Some(())
    }
}
