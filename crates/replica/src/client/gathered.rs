//! The bodies of the last long record that was read from a hub.
//!
//! One answer brings only as many bodies as the link can carry while a client waits, and a loan keeps none. These stay in
//! memory, so that each read of the record asks only for the rest.

use std::collections::BTreeMap;

use floodline_record::{Body, Record, RecordId, UpdateId};

/// A record with fewer bytes of bodies comes whole in one answer.
const LONG_BYTES: usize = 128 << 10;
const MAX_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Gathered {
    record: RecordId,
    bodies: BTreeMap<UpdateId, Body>,
}

fn bytes(bodies: &BTreeMap<UpdateId, Body>) -> usize {
    bodies.values().map(Body::bytes).sum()
}

impl Gathered {
    pub fn ids(&self, record: RecordId) -> Vec<UpdateId> {
        self.bodies.keys().copied().filter(|_| record == self.record).collect()
    }

    /// Keeps the bodies of an answer, even of one that has come too late, and adds those of earlier answers to it.
    pub fn pool(&mut self, id: RecordId, record: Option<&Record>, bodies: &mut BTreeMap<UpdateId, Body>) {
        if id != self.record && bytes(bodies) < LONG_BYTES {
            return;
        }
        if id == self.record {
            bodies.append(&mut self.bodies);
        }
        if let Some(needed) = record.map(Record::bodies) {
            bodies.retain(|by, body| needed.get(by) == Some(&body.digest(*by)));
        }
        *self = if bytes(bodies) <= MAX_BYTES { Self { record: id, bodies: bodies.clone() } } else { Self::default() };
    }
}
