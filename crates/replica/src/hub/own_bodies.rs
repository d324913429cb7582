//! Sending a member the bodies that it wrote on a disk that it has lost.

use std::collections::{BTreeMap, BTreeSet};

use floodline_record::{Digest, RecordId, UpdateId};

use crate::LinkId;
use crate::bodies::BodyReader;
use crate::hub::Hub;
use crate::link::fault::Fault;
use crate::link::message::ToMember;
use crate::member::BODIES_A_REQUEST;

/// The most that are remembered for one member. It asks for any others in its next round.
const MAX_AWAITED: usize = 1024;

pub(super) type AwaitedBodies = BTreeMap<UpdateId, (RecordId, Digest)>;

impl Hub {
    /// The answer to a member's request, and the records to fetch for the bodies that are not held here.
    pub(super) fn find_own_bodies(
        &mut self,
        held: BodyReader,
        id: LinkId,
        wanted: &[(RecordId, UpdateId, Digest)],
    ) -> Result<(ToMember, Vec<RecordId>), Fault> {
        if wanted.len() > BODIES_A_REQUEST {
            return Err(Fault::Overloaded);
        }
        let (mut bodies, mut to_fetch) = (Vec::new(), Vec::new());
        for &(record, by, digest) in wanted {
            if let Some(body) = held.get(by, digest) {
                bodies.push((record, by, body));
                continue;
            }
            to_fetch.push(record);
            if let Some(member) = self.members.get_mut(&id).filter(|it| it.awaited_bodies.len() < MAX_AWAITED) {
                member.awaited_bodies.insert(by, (record, digest));
            }
        }
        Ok((ToMember::Bodies(bodies), to_fetch))
    }

    /// A message for each member whose awaited bodies have come, since it may walk off at any moment.
    pub(crate) fn take_arrived_bodies(&mut self, held: BodyReader) -> Vec<(LinkId, ToMember)> {
        let mut messages = Vec::new();
        for (&id, member) in &mut self.members {
            let come = member.awaited_bodies.extract_if(.., |&by, (_, digest)| held.get(by, *digest).is_some());
            let records: BTreeSet<_> = come.map(|(_, (record, _))| record).collect();
            if !records.is_empty() {
                messages.push((id, ToMember::BodiesCame(records.into_iter().collect())));
            }
        }
        messages
    }
}
