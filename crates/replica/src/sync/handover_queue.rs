//! The order in which a device whose disk takes no writes offers its inventory.

use std::collections::{BTreeSet, VecDeque};

use floodline_fleet::Role;

use super::SealedWrites;
use crate::bodies::answers::is_asked_for;
use crate::custody::Standing;
use crate::custody::holdings::{BodyRange, Holdings};
use crate::inventory::{Content, CopyKind, Inventory, Label, Listed, Location};
use crate::link::message::Load;
use crate::log::{Handed, write_proofs};
use crate::member::Outbox;
use crate::storage::rows::number_in;
use crate::version::VersionVector;

pub(super) enum Queued {
    Stored(Location, Label),
    /// It was read out of an orphan that the receiver cannot take.
    Unsealed(Box<Handed>),
}

impl From<Listed> for Queued {
    fn from(listed: Listed) -> Self {
        Self::Stored(listed.location, listed.label)
    }
}

impl Queued {
    pub fn label(&self) -> Label {
        match self {
            Self::Stored(_, label) => *label,
            Self::Unsealed(handed) => handed.as_ref().into(),
        }
    }

    pub fn content(self, inventory: Inventory) -> Option<Content> {
        match self {
            Self::Stored(location, _) => inventory.get(&location),
            Self::Unsealed(handed) => Some(Content::Write(handed)),
        }
    }
}

/// Takes out of `listed` the summaries that are news to a log with `theirs`, in an order in which it admits them.
pub(super) fn take_news(inventory: Inventory, listed: &mut Vec<Listed>, theirs: &mut VersionVector) -> Vec<Listed> {
    let mut news = Vec::new();
    loop {
        let before = news.len();
        news.extend(listed.extract_if(.., |it| {
            let (Label::Summaries(span) | Label::Core(span)) = it.label else { return false };
            let is_next = !theirs.has(span) && inventory.log.peer_admits(theirs, span, &it.needs);
            if is_next {
                theirs.raise(span.stream, span.last);
            }
            is_next
        }));
        if news.len() == before {
            return news;
        }
    }
}

/// After the news. Writes that have no position have the fewest copies. Those that have one go whole only if their
/// segments and bundles have not done.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Unplaced,
    /// The receiver has had its updates, but may lack the segment, without which it cannot take a bundle.
    SegmentOfABundle,
    Bundle,
    Placed,
    Text,
}

/// All that a receiver with that role and that vector may need.
pub(super) fn queue_for(
    inventory: Inventory,
    outbox: &Outbox,
    sealed: &SealedWrites,
    receiver: Role,
    mut theirs: VersionVector,
) -> VecDeque<Queued> {
    let Inventory { disk, gossip, membership, .. } = inventory;
    let mut listed = inventory.list();
    listed.retain(|it| match it.label {
        // A handheld has no room for the valley's history.
        Label::Summaries(span) | Label::Core(span) => {
            receiver > Role::Handheld || !gossip.is_safe_elsewhere(membership, span, Role::Handheld)
        }
        Label::Bundle(body_range) => gossip.holders_of(membership, body_range).standing() < Standing::Lasting,
        Label::Text(id) => receiver == Role::Shelter || is_asked_for(gossip, Load::Body(id)),
        // A summary without its body is placed only on the way out of its camp, where the whole write may still be.
        Label::Write { has_body, .. } => {
            has_body || it.location.kind != CopyKind::SecondCopy || receiver > Role::Handheld
        }
    });
    let mut queue: VecDeque<_> = take_news(inventory, &mut listed, &mut theirs).into_iter().map(Queued::from).collect();

    // A pass is short, and a custodied write has other holders that can give it to a vehicle.
    let enough = if receiver.is_vehicle() { Standing::Custodied } else { Standing::Lasting };
    let short: BTreeSet<_> = outbox.writes().filter(|own| own.standing() < enough).map(|own| own.number).collect();
    let bundles: Holdings =
        listed.iter().filter_map(|it| if let Label::Bundle(range) = it.label { Some(range) } else { None }).collect();
    let mut rest = Vec::new();
    for it in listed {
        let (kind, number) = (it.location.kind, number_in(&it.location.key));
        let turn = match it.label {
            Label::Core(_) => None,
            Label::Summaries(span) if theirs.has(span) => {
                let has_bundle = BodyRange::both(span).into_iter().any(|range| bundles.touches(range));
                has_bundle.then_some(Turn::SegmentOfABundle)
            }
            Label::Summaries(span) => {
                let segment = (kind == CopyKind::Segment && sealed.should_hand_over(span))
                    .then(|| write_proofs::segment_at(disk, number));
                let writes = segment.flatten().into_iter().flat_map(|segment| {
                    sealed.pasts.unseal(disk, membership, sealed.body_store, sealed.orphans, segment)
                });
                let whole = writes.filter(|handed| !handed.write.lacks_its_body());
                rest.extend(whole.map(|handed| (Turn::Placed, Queued::Unsealed(Box::new(handed)))));
                None
            }
            Label::Bundle(body_range) => theirs.has(body_range.span).then_some(Turn::Bundle),
            Label::Write { .. } if kind == CopyKind::OwnWrite && !outbox.is_unplaced(number) => {
                short.contains(&number).then_some(Turn::Placed)
            }
            Label::Write { .. } if kind == CopyKind::WaitingWrite => Some(Turn::Placed),
            Label::Write { .. } => Some(Turn::Unplaced),
            Label::Text(_) => Some(Turn::Text),
        };
        rest.extend(turn.map(|turn| (turn, it.into())));
    }
    rest.sort_by(|(a, _), (b, _)| a.cmp(b));
    queue.extend(rest.into_iter().map(|(_, queued)| queued));
    queue
}
