//! Positions that staff have given camps. Each shelter publishes those that were set there, and they override the map's.

use std::collections::BTreeMap;

use floodline_api::{Coordinates, Locate, Refusal};
use floodline_fleet::{CampId, Claims, Position, Role};
use floodline_membership::Membership;
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::notices::{Content, GossipState, Topic};

/// Each position has a revision, which is one more than any that its shelter had heard of. The highest wins.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Positions(BTreeMap<CampId, (u32, Position)>);

impl Positions {
    /// Those of every shelter that is not revoked. Of two with one revision, that of the higher-numbered shelter is taken.
    pub fn of_all(gossip: &GossipState, membership: &Membership) -> Self {
        Self::of(gossip, |shelter| !membership.is_revoked(shelter))
    }

    /// Those of revoked shelters. Nothing tells whether staff or a thief set them.
    pub fn unconfirmed(gossip: &GossipState, membership: &Membership) -> Self {
        Self::of(gossip, |shelter| membership.is_revoked(shelter))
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
        own.0.insert(camp, (latest.saturating_add(1), position));
        Ok(own)
    }
}
