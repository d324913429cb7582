//! Answering an ask with a body that only its writer has nearby.
//!
//! A camp's keepers let go of a body once it is safe at three shelters, and those may all be days away from the asker.
//! Its writer still has it, but members do not hear asks, so the hub passes on those that are theirs to answer.

use std::collections::{BTreeMap, BTreeSet};

use floodline_record::{Body, UpdateId};

use crate::context::Context;
use crate::gossip::state::GossipState;
use crate::link::fault::Fault;
use crate::link::message::{ToHub, ToMember};
use crate::member::Cache;
use crate::timers::Timer;
use crate::{LinkId, Replica};

/// A member has one request at a time, so that its fresh writes do not queue behind many bodies.
const BODIES_A_REQUEST: usize = 8;

/// The bodies that a member has been asked for on its present link, and that are still wanted.
#[derive(Default)]
pub(super) struct AskedOfWriter {
    bodies: BTreeSet<UpdateId>,
    is_unanswered: bool,
}

/// An ask or a member has come.
pub(crate) fn ask_writers_soon(cx: &mut Context, gossip: &GossipState) {
    if gossip.asks().values().any(|asks| !asks.bodies.is_empty()) {
        cx.timers.set(Timer::AskWriters, cx.now);
    }
}

impl Replica {
    pub(crate) fn ask_writers(&mut self) {
        let mut by_writer = BTreeMap::<_, BTreeSet<_>>::new();
        for id in self.unanswered_bodies() {
            by_writer.entry(id.writer.device).or_default().insert(id);
        }
        let mut requests = Vec::new();
        for (&link, member) in self.hub.members.iter_mut().filter(|(_, member)| !member.asked.is_unanswered) {
            let (wanted, asked) = (by_writer.remove(&member.device).unwrap_or_default(), &mut member.asked);
            asked.bodies.retain(|id| wanted.contains(id));
            let next: Vec<_> = wanted.difference(&asked.bodies).copied().take(BODIES_A_REQUEST).collect();
            asked.bodies.extend(&next);
            asked.is_unanswered = !next.is_empty();
            requests.extend(asked.is_unanswered.then_some((link, next)));
        }
        for (link, wanted) in requests {
            self.send(link, ToMember::WantBodies(wanted));
        }
    }

    /// The member's part.
    pub(crate) fn give_asked_bodies(&mut self, wanted: &[UpdateId]) -> Result<(), Fault> {
        if wanted.len() > BODIES_A_REQUEST {
            return Err(Fault::Overloaded);
        }
        let disk = &*self.cx.disk;
        let mut bodies = Cache::find_bodies(disk, wanted);
        bodies.extend(wanted.iter().filter_map(|&id| Some((id, self.outbox.body(disk, id)?))));
        self.links.tell_hub(&mut self.cx, ToHub::Bodies(bodies));
        Ok(())
    }

    pub(super) fn take_asked_bodies(&mut self, link: LinkId, mut bodies: BTreeMap<UpdateId, Body>) {
        let Some(member) = self.hub.members.get_mut(&link) else { return };
        member.asked.is_unanswered = false;
        bodies.retain(|id, _| member.asked.bodies.contains(id));
        for (id, body) in bodies {
            self.keep_as_answer(id, &body);
        }
        ask_writers_soon(&mut self.cx, &self.gossip);
    }
}
