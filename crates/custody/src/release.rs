//! The one rule for letting go of a copy of an update.
//!
//! Whatever deletes a copy, from a table or from memory, takes a [`Release`], and only [`permit`] makes one. Neither age
//! nor lack of room is among its grounds: a device that is full refuses new work.

use floodline_context::version::Span;
use floodline_fleet::Role;
use floodline_membership::Membership;
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use super::sheltered::Sheltered;
use super::{COPIES, Holders, Standing};
use crate::backing::Backing;
use crate::disproof::Disproof;
use crate::holdings::BodyRange;
use crate::notices::GossipState;

/// Proof that this device may delete its copy of `T`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Release<T>(T);

impl<T> Release<T> {
    pub fn copy(self) -> T {
        self.0
    }
}

/// How far a write has got without the second copy, as a vehicle or a shelter knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reached {
    NoLog,
    /// Its log has the summary. Only its own copy of the text counts, since any other holder may have been destroyed.
    Log {
        has_text: bool,
        is_summary_custodied: bool,
    },
    /// Its log has let go of the summary, which is therefore safe. It can no longer tell who holds the text.
    BelowFloor,
    /// Its log has let go of the summary in a divided fleet, where a core is dropped whether or not it is safe.
    Dropped,
    Custody,
}

/// What a device knows of the other copies.
pub enum Grounds<'a> {
    /// A device of this role has pledged its copy, so others may be counting on it. It may count only on firmer roles.
    Pledged(Role, &'a Holders<'a>),
    /// The copy is the writer's own, and the write has got this far.
    Written(Standing),
    /// No receipt speaks of the `carrier`'s copy, so it may count on `holders` of any role.
    Carried { membership: &'a Membership, carrier: DeviceId, holders: &'a [DeviceId] },
    /// Another device has counted the holders for one that keeps a second copy, and no receipts.
    Reported { reached: Reached, has_text: bool },
    /// The copy has only the summaries of this span, which may go once three shelters have them.
    Summaries { sheltered: &'a Sheltered, gossip: &'a GossipState, membership: &'a Membership, span: Span },
    /// The same disk keeps a pledged copy.
    Duplicate,
    /// It was made from a copy that others answer for: a report, the remains of a bundle, or a core.
    Derived,
    /// A device of this role has a text to show or to pass to a reader. On a shelter, it makes a record whole.
    Cached(Role),
    /// A peer says that this bundle is a copy of nothing.
    False { membership: &'a Membership, disproof: &'a Disproof, bundle: &'a [u8] },
}

pub fn permit<T>(copy: T, grounds: Grounds) -> Option<Release<T>> {
    let is_safe = match grounds {
        Grounds::Pledged(role, holders) => holders.relieve(role),
        Grounds::Written(standing) => standing == Standing::Settled,
        Grounds::Carried { membership, carrier, holders } => {
            let others = Holders::new(membership, holders.iter().copied().filter(|&holder| holder != carrier));
            // In a fleet of three devices, the other two are all the custody that there can be.
            let fleet = membership.certificates().map(|it| it.claims.device);
            let needed = fleet.filter(|&device| device != carrier && !membership.is_lost(device)).take(COPIES).count();
            others.has_shelter() && others.count() >= needed
        }
        Grounds::Reported { reached, has_text } => match reached {
            Reached::NoLog | Reached::Dropped => false,
            Reached::Log { is_summary_custodied, .. } => is_summary_custodied && !has_text,
            Reached::BelowFloor => !has_text,
            Reached::Custody => true,
        },
        Grounds::Summaries { sheltered, gossip, membership, span } => sheltered.has_segment(gossip, membership, span),
        Grounds::Duplicate | Grounds::Derived => true,
        Grounds::Cached(role) => role != Role::Shelter,
        Grounds::False { membership, disproof, bundle } => disproof.disproves(membership, bundle),
    };
    is_safe.then_some(Release(copy))
}

impl GossipState {
    /// Whether a device of that role could let go of the whole of this span.
    pub fn is_safe_elsewhere(&self, membership: &Membership, span: Span, role: Role) -> bool {
        self.release_span((), membership, span, role).is_some()
    }

    /// For a `copy` of that span which a device of that role has pledged.
    pub fn release_span<T: Copy>(
        &self,
        copy: T,
        membership: &Membership,
        span: Span,
        role: Role,
    ) -> Option<Release<T>> {
        let ([creates, edits], mut backing) = (BodyRange::both(span), self.backing(membership));
        let release = |lane| permit(copy, Grounds::Pledged(role, &Holders::sufficient(membership, self.holders(lane))));
        // Backings are remembered, and so are far quicker than counting.
        if backing(creates) < Backing::Firm || backing(edits) < Backing::Firm {
            return None;
        }
        release(creates).and_then(|_| release(edits))
    }
}
