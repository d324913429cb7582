//! Sending a member the bodies that it wrote on a disk that it has lost.

use std::collections::{BTreeMap, BTreeSet};

use floodline_record::{Digest, RecordId, UpdateId};

use crate::link::fault::Fault;
use crate::link::message::ToMember;
use crate::member::BODIES_A_REQUEST;
use crate::{LinkId, Replica};

/// The most that are remembered for one member. It asks for any others in its next round.
const MAX_AWAITED: usize = 1024;

pub(super) type AwaitedBodies = BTreeMap<UpdateId, (RecordId, Digest)>;

impl Replica {
    pub(super) fn send_bodies(&mut self, id: LinkId, wanted: &[(RecordId, UpdateId, Digest)]) -> Result<(), Fault> {
        if wanted.len() > BODIES_A_REQUEST {
            return Err(Fault::Overloaded);
        }
        let mut bodies = Vec::new();
        for &(record, by, digest) in wanted {
            if let Some(body) = self.bodies().get(by, digest) {
                bodies.push((record, by, body));
                continue;
            }
            self.fetch_requests.request_fetch(&mut self.cx, record);
            if let Some(member) = self.hub.members.get_mut(&id).filter(|it| it.awaited_bodies.len() < MAX_AWAITED) {
                member.awaited_bodies.insert(by, (record, digest));
            }
        }
        self.send(id, ToMember::Bodies(bodies));
        Ok(())
    }

    /// Tells each member which of the bodies that it awaits have come, since it may walk off at any moment.
    pub(crate) fn announce_bodies(&mut self) {
        let waiting = self.hub.members.iter().filter(|(_, member)| !member.awaited_bodies.is_empty());
        for id in waiting.map(|(&id, _)| id).collect::<Vec<_>>() {
            let awaited = self.hub.members[&id].awaited_bodies.iter();
            let (come, rest): (AwaitedBodies, _) = awaited
                .map(|(&by, &wanted)| (by, wanted))
                .partition(|&(by, (_, digest))| self.bodies().get(by, digest).is_some());
            self.hub.members.entry(id).and_modify(|member| member.awaited_bodies = rest);
            let records: BTreeSet<_> = come.into_values().map(|(record, _)| record).collect();
            if !records.is_empty() {
                self.send(id, ToMember::BodiesCame(records.into_iter().collect()));
            }
        }
    }
}
