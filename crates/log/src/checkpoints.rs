//! Writers' signatures from the middle of their runs, which keep the proof of each body short.
//!
//! A segment keeps only the last signature of a run, and a body's proof has every update from its own to a signed one.
//! Checkpoints travel in bundles, since only a holder of the body needs them, and summaries cannot spare the bytes.

use std::collections::BTreeMap;

use floodline_record::{UpdateId, Writer};
use serde::{Deserialize, Serialize};

use super::Write;
use super::signed_past::WriterSignature;

/// The most updates that a proof has after its own, and their most weight.
const MAX_TAIL: (usize, usize) = (64, 16 << 10);

#[derive(Default, Serialize, Deserialize)]
pub struct Checkpoints(BTreeMap<UpdateId, WriterSignature>);

impl Checkpoints {
    /// For the writes of one segment, in order.
    pub fn of<'a>(writes: impl IntoIterator<Item = &'a Write>) -> Self {
        // For each writer: its latest write, and the count and weight of those after its first body with no checkpoint.
        let (mut tails, mut checkpoints) = (BTreeMap::<Writer, (&Write, usize, usize)>::new(), BTreeMap::new());
        for write in writes {
            let (writer, weight) = (write.update.id.writer, write.update.weight());
            if let Some((last, count, before)) = tails.remove(&writer) {
                if count < MAX_TAIL.0 && before + weight <= MAX_TAIL.1 {
                    tails.insert(writer, (write, count + 1, before + weight));
                    continue;
                }
                checkpoints.insert(last.update.id, last.proof.signature.without_names());
            }
            tails.extend(write.body.is_some().then_some((writer, (write, 0, 0))));
        }
        Self(checkpoints)
    }

    /// The first at or after that update.
    pub fn after(&self, id: UpdateId) -> Option<(UpdateId, WriterSignature)> {
        self.0.range(id..=UpdateId { seq: u32::MAX, ..id }).next().map(|(&id, signature)| (id, signature.clone()))
    }

    /// Those that these bodies need, if any.
    pub fn needed_by(&self, bodies: impl Iterator<Item = UpdateId>) -> Option<Self> {
        Some(Self(bodies.filter_map(|id| self.after(id)).collect())).filter(|needed| needed.count() > 0)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }
}

impl FromIterator<(UpdateId, WriterSignature)> for Checkpoints {
    fn from_iter<I: IntoIterator<Item = (UpdateId, WriterSignature)>>(checkpoints: I) -> Self {
        Self(checkpoints.into_iter().collect())
    }
}
