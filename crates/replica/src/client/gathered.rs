//! The bodies of the last few long records that were read from a hub.
//!
//! One answer brings only as many bodies as the link can carry while a client waits, and a lease keeps none. These stay in
//! memory, so that each read of a record asks only for the rest.

use std::collections::{BTreeMap, VecDeque};

use floodline_record::{Body, Record, RecordId, UpdateId};

/// A record with fewer bytes of bodies comes whole in one answer.
const LONG_BYTES: usize = 128 << 10;
/// These bound the memory of half-finished reads. The oldest is dropped first.
const MAX_BYTES: usize = 16 << 20;
const MAX_RECORDS: usize = 8;

type Bodies = BTreeMap<UpdateId, Body>;

/// The latest first.
#[derive(Default)]
pub(super) struct Gathered(VecDeque<(RecordId, Bodies)>);

fn bytes(bodies: &Bodies) -> usize {
    bodies.values().map(Body::bytes).sum()
}

impl Gathered {
    pub fn ids(&self, record: RecordId) -> Vec<UpdateId> {
        self.0.iter().filter(|(id, _)| *id == record).flat_map(|(_, bodies)| bodies.keys().copied()).collect()
    }

    /// Keeps the bodies of an answer, even of one that has come too late, and adds those of earlier answers to it.
    pub fn pool(&mut self, id: RecordId, record: Option<&Record>, bodies: &mut Bodies) {
        let earlier = self.0.iter().position(|(other, _)| *other == id).and_then(|at| self.0.remove(at));
        bodies.extend(earlier.into_iter().flat_map(|(_, bodies)| bodies));
        if bytes(bodies) < LONG_BYTES {
            return;
        }
        if let Some(needed) = record.map(Record::bodies) {
            bodies.retain(|by, body| needed.get(by).is_some_and(|digest| digest.allows(*by, body)));
        }
        self.0.push_front((id, bodies.clone()));
        while self.0.len() > MAX_RECORDS || self.0.iter().map(|(_, bodies)| bytes(bodies)).sum::<usize>() > MAX_BYTES {
            self.0.pop_back();
        }
    }
}
