//! Answering an ask with a body that only its writer has nearby.
//!
//! A camp's keepers let go of a body once it is safe at three shelters, and those may all be days away from the asker.
//! Its writer still has it, but members do not hear asks, so the hub passes on those that are theirs to answer.

use std::collections::{BTreeMap, BTreeSet};

use floodline_fleet::SecretKey;
use floodline_record::{Body, UpdateId};

use crate::LinkId;
use crate::context::Context;
use crate::gossip::state::GossipState;
use crate::hub::Hub;
use crate::link::Links;
use crate::link::fault::Fault;
use crate::link::message::ToMember;
use crate::log::WriterProof;
use crate::member::{Cache, LocalView, Outbox};
use crate::membership::Membership;
use crate::timers::Timer;

/// A member has one request at a time, so that its fresh writes do not queue behind many bodies.
const BODIES_A_REQUEST: usize = 8;

/// In a divided fleet each comes with a proof, since the hub may have only a core of its summary.
pub(crate) type WritersBodies = BTreeMap<UpdateId, (Body, Option<WriterProof>)>;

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

impl Hub {
    pub(crate) fn ask_writers(&mut self, cx: &mut Context, links: &mut Links, unanswered: Vec<UpdateId>) {
        let mut by_writer = BTreeMap::<_, BTreeSet<_>>::new();
        for id in unanswered {
            by_writer.entry(id.writer.device).or_default().insert(id);
        }
        let mut requests = Vec::new();
        for (&link, member) in self.members.iter_mut().filter(|(_, member)| !member.asked.is_unanswered) {
            let (wanted, asked) = (by_writer.remove(&member.device).unwrap_or_default(), &mut member.asked);
            asked.bodies.retain(|id| wanted.contains(id));
            let next: Vec<_> = wanted.difference(&asked.bodies).copied().take(BODIES_A_REQUEST).collect();
            asked.bodies.extend(&next);
            asked.is_unanswered = !next.is_empty();
            requests.extend(asked.is_unanswered.then_some((link, next)));
        }
        for (link, wanted) in requests {
            links.send(cx, link, ToMember::WantBodies(wanted));
        }
    }

    /// A member has answered. Only the bodies that it was asked for are left.
    pub(super) fn sift_asked_bodies(&mut self, link: LinkId, bodies: &mut WritersBodies) {
        let Some(member) = self.members.get_mut(&link) else { return };
        member.asked.is_unanswered = false;
        bodies.retain(|id, _| member.asked.bodies.contains(id));
    }
}

/// The member's part.
pub(crate) fn asked_bodies(
    LocalView { disk, cache, outbox, .. }: LocalView,
    membership: &Membership,
    secret: &SecretKey,
    wanted: &[UpdateId],
) -> Result<WritersBodies, Fault> {
    if wanted.len() > BODIES_A_REQUEST {
        return Err(Fault::Overloaded);
    }
    let mut bodies = Cache::find_bodies(disk, wanted);
    bodies.extend(wanted.iter().filter_map(|&id| Some((id, outbox.body(disk, id)?))));
    let prove = |id, body: &Body| {
        if let Some(row) = outbox.get(id).and_then(|own| Outbox::row(disk, own.number)) {
            return Some(WriterProof::of_write(membership, &row.write));
        }
        let record = std::iter::once(id).chain(cache.records()).find(|&it| Cache::body(disk, it, id).is_some())?;
        WriterProof::restating(membership, secret, (record, &cache.get(disk, record)?), (id, body))
    };
    let proved = bodies.into_iter().map(|(id, body)| {
        let proof = membership.is_divided().then(|| prove(id, &body)).flatten();
        (id, (body, proof))
    });
    Ok(proved.collect())
}
