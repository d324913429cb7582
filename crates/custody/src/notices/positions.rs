//! Positions that staff have given camps. Each shelter publishes those that were set there, and they override the map's.

use std::collections::BTreeMap;

use floodline_api::{Coordinates, Locate, Refusal};
use floodline_fleet::{CampId, Claims, Position, Role};
use floodline_membership::Membership;
use floodline_record::{DeviceId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::notices::{Content, GossipState, Topic};

/// Each position has a revision, and the highest wins. That is the time at which it was set, in seconds since 1970, or
/// one more than any that its shelter had heard of.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Positions(BTreeMap<CampId, (u32, Position)>);

impl Positions {
    /// Those of every shelter that is not revoked. Of two with one revision, that of the higher-numbered shelter is taken.
    pub fn of_all(gossip: &GossipState, membership: &Membership) -> Self {
        Self::of(gossip, |shelter| !membership.is_revoked(shelter))
    }

    /// Those of revoked shelters that no other shelter has replaced. Either staff or a thief set them.
    pub fn unconfirmed(gossip: &GossipState, membership: &Membership, now: Timestamp) -> Self {
        Self::of(gossip, |shelter| membership.is_revoked(shelter)).ahead_of(&Self::of_all(gossip, membership), now)
    }

    /// The requests that would set again what a revoked shelter had set before it was `stolen`, by its own clock.
    pub fn before_theft(
        shelter: DeviceId,
        stolen: Timestamp,
        gossip: &GossipState,
        membership: &Membership,
    ) -> Vec<Locate> {
        let its = Self::default().with_those_of(shelter, gossip).ahead_of(&Self::of_all(gossip, membership), stolen);
        let earlier = its.0.into_iter().filter(|&(_, (revision, _))| i64::from(revision) < stolen.0);
        let request = |(camp, (_, position)): (CampId, (u32, Position))| {
            let (latitude, longitude) = position.degrees();
            Locate { camp: membership.camp_name(camp), position: Coordinates { latitude, longitude } }
        };
        let camps = membership.camps();
        earlier.filter(|(camp, _)| membership.is_revoked(shelter) && camps.contains(camp)).map(request).collect()
    }

    /// Leaves out what a `sound` position replaces. A revision from after `now` may be a thief's, and outranks none.
    fn ahead_of(mut self, sound: &Self, now: Timestamp) -> Self {
        self.0.retain(|camp, &mut (revision, position)| {
            let is_ahead = |&(other, at): &(u32, Position)| other < revision && at != position;
            sound.0.get(camp).is_none_or(|other| is_ahead(other) && i64::from(revision) <= now.0)
        });
        self
    }

    fn of(gossip: &GossipState, is_included: impl Fn(DeviceId) -> bool) -> Self {
        let shelters = gossip.on(Topic::Positions).map(|notice| notice.pin.1).filter(|&it| is_included(it));
        shelters.fold(Self::default(), |all, shelter| all.with_those_of(shelter, gossip))
    }

    pub fn with_those_of(mut self, shelter: DeviceId, gossip: &GossipState) -> Self {
        if let Some(Content::Positions(published)) = gossip.content_of(shelter, Topic::Positions) {
            for (camp, new) in published.0 {
                if self.0.get(&camp).is_none_or(|old| old.0 <= new.0) {
                    self.0.insert(camp, new);
                }
            }
        }
        self
    }

    pub fn get(&self, camp: CampId) -> Option<Position> {
        self.0.get(&camp).map(|&(_, position)| position)
    }

    /// What this device must publish to carry out the request.
    pub fn after(
        request: &Locate,
        me: &Claims,
        now: Timestamp,
        gossip: &GossipState,
        membership: &Membership,
    ) -> Result<Self, Refusal> {
        if me.role != Role::Shelter {
            return Err(Refusal::NotAShelter);
        }
        let position = Position::from_degrees(request.position.latitude, request.position.longitude)
            .ok_or_else(|| Refusal::Invalid(Coordinates::LIMITS.into()))?;
        let camp = membership.camps().into_iter().find(|&camp| membership.camp_name(camp) == request.camp);
        let camp =
            camp.ok_or_else(|| Refusal::Invalid("no camp has that name: `floodline overview` lists them".into()))?;
        let latest = Self::of_all(gossip, membership).0.get(&camp).map_or(0, |&(revision, _)| revision);
        let mut own = Self::default().with_those_of(me.device, gossip);
        own.0.insert(camp, (latest.saturating_add(1).max(now.0.try_into().unwrap_or(0)), position));
        Ok(own)
    }
}
