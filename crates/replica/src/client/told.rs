//! The rulings that a follower of the feed has been told of.
//!
//! An erasure or a revocation changes what records show, and has no position in the log. So the cursor names those that
//! were in force at its last page, and the next page compares them with its shelter's.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{ErasureId, ErasureState};
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::membership::Membership;
use crate::storage::rows::fingerprint;

/// Tells one erasure from a few thousand others.
type ShortId = [u8; 5];

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Told {
    /// Each with whether it had been undone.
    erasures: BTreeMap<ShortId, bool>,
    revoked: BTreeSet<DeviceId>,
    /// A print of the updates for which only revoked devices had vouched, if there were any.
    unproved: Option<[u8; 8]>,
}

fn short_id(id: ErasureId) -> ShortId {
    let [a, b, c, d, e, ..] = fingerprint(&id);
    [a, b, c, d, e]
}

fn standing(membership: &Membership) -> impl Iterator<Item = (ErasureId, bool)> {
    membership.erasures.iter().map(|(id, case)| (id, case.state() == ErasureState::Undone))
}

/// All that a cursor of release 0.3.0 says of the erasures. A shelter that runs that release reads it in ours too.
pub(super) fn print_of_erasures(membership: &Membership) -> Option<[u8; 8]> {
    (!membership.erasures.is_empty()).then(|| fingerprint(&Vec::from_iter(standing(membership))))
}

impl Told {
    pub fn of(membership: &Membership) -> Self {
        let enrolled = membership.certificates().map(|certificate| certificate.claims.device);
        let revoked = membership.verdicts.has_revocations().then(|| enrolled.filter(|&it| membership.is_revoked(it)));
        let unproved = membership.own_disputes.as_ref().map(|it| &it.unproved).filter(|it| !it.is_empty());
        Self {
            erasures: standing(membership).map(|(id, is_undone)| (short_id(id), is_undone)).collect(),
            revoked: revoked.into_iter().flatten().collect(),
            unproved: unproved.map(fingerprint),
        }
    }

    /// For a cursor of release 0.3.0, whose follower was told of no revocation.
    pub fn of_print(print: Option<[u8; 8]>, membership: &Membership) -> Self {
        let is_current = print == print_of_erasures(membership);
        Self { erasures: if is_current { Self::of(membership).erasures } else { BTreeMap::new() }, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// How many erasures the follower has acted on that the shelter has never heard of.
    pub fn erasures_missing_from(&self, now: &Self) -> u64 {
        self.erasures.iter().filter(|&(id, &is_undone)| !is_undone && !now.erasures.contains_key(id)).count() as u64
    }

    /// Whether that erasure has been ordered or undone since. Who may rule depends on the revocations.
    pub fn is_news(&self, now: &Self, id: ErasureId) -> bool {
        self.erasures.get(&short_id(id)) != now.erasures.get(&short_id(id)) || self.revoked != now.revoked
    }

    /// The devices that have been revoked or reinstated since. Nothing if no record's flag can have changed.
    pub fn changed_devices(&self, now: &Self) -> Option<BTreeSet<DeviceId>> {
        (self.revoked != now.revoked || self.unproved != now.unproved).then(|| &self.revoked ^ &now.revoked)
    }
}
