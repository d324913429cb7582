//! Looking a body up on this disk, in a bundle or among the answers to fetch requests.

use std::collections::BTreeMap;

use floodline_disk::Disk;
use floodline_record::{Body, Digest, Record, UpdateId};

use super::sent_body::SentBody;
use super::{Answers, BodyStore};
use crate::log::indexed::IndexedLog;
use crate::membership::Membership;

#[derive(Clone, Copy)]
pub(crate) struct BodyReader<'a> {
    pub disk: &'a dyn Disk,
    pub log: &'a IndexedLog,
    pub membership: &'a Membership,
    pub body_store: &'a BodyStore,
    pub answers: &'a Answers,
}

impl BodyReader<'_> {
    pub fn get(&self, id: UpdateId, digest: Digest) -> Option<Body> {
        // Nobody need ask for it, or wait for it.
        if self.membership.erasures.condemned.get().takes_text(id) {
            return Some(Body::TOMBSTONE);
        }
        // A body in the hold was checked against its writer's own summary when it came.
        let disk = self.disk;
        match self.body_store.body(disk, self.log, id) {
            Some(body) => digest.allows(id, &body).then_some(body),
            None => self.answers.verified_body(disk, self.log, self.membership, id, digest),
        }
    }

    /// A body in the hold, in the form in which an answer is sent and kept.
    pub fn pack(self, id: UpdateId) -> Option<Vec<u8>> {
        SentBody::pack(self, id, self.body_store.body(self.disk, self.log, id)?, None)
    }

    /// The record's bodies that are here, but for those in `except`.
    pub fn of_record(&self, record: &Record, except: &[UpdateId]) -> BTreeMap<UpdateId, Body> {
        let needed = record.bodies().into_iter().filter(|(id, _)| !except.contains(id));
        needed.filter_map(|(id, digest)| Some((id, self.get(id, digest)?))).collect()
    }
}
