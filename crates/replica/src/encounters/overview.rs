//! The answer to `Request::Overview`: the reports that have been heard, joined with what the membership and the gossip state say.

use std::collections::BTreeMap;

use floodline_api::{
    CampNews, CampOverview, Coordinates, DistrictOverview, DistrictReport, HubReport, Overview, PassOverview,
    SilentDevice, VehicleOverview,
};
use floodline_fleet::{CampId, DistrictId, Role};
use floodline_record::{DeviceId, Timestamp};

use super::Encounters;
use super::positions::Positions;
use super::reports::{CampState, Content, DistrictState, Minutes, is_recent, precedence};
use crate::Millis;
use crate::custody::Holders;
use crate::custody::holdings::BodyRange;
use crate::districts::Districts;
use crate::gossip::state::GossipState;
use crate::log::Log;
use crate::membership::{Membership, Site};
use crate::version::{Position, Stream};

/// What the overview is made from, besides the reports.
pub(crate) struct Sources<'a> {
    pub membership: &'a Membership,
    pub districts: &'a Districts,
    pub gossip: &'a GossipState,
    pub log: &'a Log,
    pub news: Vec<CampNews>,
    /// How this device's camp is now, if the device speaks for it.
    pub own: Option<CampState>,
    pub wall: Timestamp,
}

fn age_s(at: Minutes, now: Minutes) -> u64 {
    u64::from(now.saturating_sub(at)) * 60
}

impl Encounters {
    pub fn overview(&self, now: Millis, sources: &Sources) -> Overview {
        let (now, districts) = (self.clock(now), sources.districts);
        let numbered = districts.map().filter(|map| map.is_divided()).into_iter().flat_map(|map| map.numbered());
        let report = |district| self.district_report(district, districts, now);
        Overview {
            district: district_name(districts, districts.own()),
            camps: self.camps(sources, now),
            vehicles: self.vehicles(sources.membership, now),
            unprotected: Vec::new(),
            districts: numbered
                .map(|(id, it)| DistrictOverview { name: it.name.clone(), report: report(id) })
                .collect(),
        }
    }

    fn camps(&self, sources: &Sources, now: Minutes) -> Vec<CampOverview> {
        let &Sources { membership, districts, gossip, log, .. } = sources;
        let (positions, mut reports) = (Positions::of_all(gossip, membership), self.state.reports.by_camp());
        if let Some(own @ (me, _, state)) = sources.own.as_ref().map(|state| (self.me.device, now, state))
            && reports.get(&state.camp).is_none_or(|&other| other.0 == me || precedence(other) <= precedence(own))
        {
            reports.insert(state.camp, own);
        }
        let news: BTreeMap<_, _> = sources.news.iter().map(|news| (&news.camp, news.age_s)).collect();
        let unconfirmed = Positions::unconfirmed(gossip, membership, sources.wall);
        let coordinates = |position: floodline_fleet::Position| {
            let (latitude, longitude) = position.degrees();
            Coordinates { latitude, longitude }
        };
        let servers =
            Vec::from_iter(membership.headquarters().iter().filter_map(|(it, _)| membership.camp_served_by(it)));
        let describe = |camp: CampId| {
            let position = positions.get(camp).or_else(|| districts.map()?.camps.get(&camp)?.position);
            let (name, district) = (membership.camp_name(camp), districts.of_camp(camp));
            CampOverview {
                district: district_name(districts, district),
                is_headquarters: servers.contains(&camp) && !membership.shelter_sites().contains(&Site::Camp(camp)),
                position: position.map(coordinates),
                unconfirmed_position: unconfirmed.get(camp).map(coordinates),
                news_age_s: news.get(&name).copied().flatten(),
                not_lasting: (self.me.role == Role::Shelter && district == districts.own()).then_some(0),
                report: reports.get(&camp).map(|&(hub, at, state)| hub_report(hub, age_s(at, now), state, membership)),
                name,
                ..CampOverview::default()
            }
        };
        let mut camps: BTreeMap<_, _> =
            membership.camps().into_iter().map(describe).map(|it| (it.name.clone(), it)).collect();
        let devices = membership.certificates().map(|it| &it.claims).filter(|it| !membership.is_lost(it.device));
        let mut roles = Vec::from_iter(devices.filter_map(|device| Some((device.camp?, device.role))));
        roles.sort_by_key(|&(camp, _)| camp);
        for roles in roles.chunk_by(|one, next| one.0 == next.0) {
            if let Some(camp) = camps.get_mut(&membership.camp_name(roles[0].0)) {
                camp.shelters += roles.iter().filter(|it| it.1 == Role::Shelter).count() as u32;
                camp.handhelds += roles.iter().filter(|it| it.1 == Role::Handheld).count() as u32;
            }
        }
        // A publisher's editions have a stream too, but they are not its camp's writes.
        for (stream, length) in log.vector().iter().filter(|&(stream, _)| !log.cuts().is_of_editions(stream)) {
            let camp = membership.home_camp(membership.signer_of(stream)).and_then(|name| camps.get_mut(&name));
            if let Some(count) = camp.and_then(|camp| camp.not_lasting.as_mut()) {
                *count += not_lasting(stream, length, gossip, membership);
            }
        }
        camps.into_values().collect()
    }

    fn vehicles(&self, membership: &Membership, now: Minutes) -> Vec<VehicleOverview> {
        let describe = |(device, content): (DeviceId, &Content)| {
            let Content::Trail(passes) = content else { return None };
            let first = passes.partition_point(|pass| !is_recent(pass.at, now)).min(passes.len().checked_sub(1)?);
            let passes = passes[first..]
                .iter()
                .map(|pass| PassOverview { camp: membership.camp_name(pass.camp), age_s: age_s(pass.at, now) });
            let role = membership.get(device).filter(|_| !membership.is_lost(device))?.role.name().into();
            Some(VehicleOverview { name: membership.name(device), role, passes: passes.collect() })
        };
        self.state.reports.iter().filter_map(describe).collect()
    }

    fn district_report(&self, district: DistrictId, districts: &Districts, now: Minutes) -> Option<DistrictReport> {
        let reported = |&publisher| match self.state.reports.get(publisher)? {
            Content::Camp(at, state) => Some((*at, state.extras.district?, state.extras.failing_camps)),
            Content::Trail(_) => None,
        };
        let publishers = &districts.map()?.district(district)?.publishers;
        let (at, state, failing_camps) = publishers.iter().filter_map(reported).max_by_key(|&(at, ..)| at)?;
        let DistrictState { vehicles, passes_per_day, camps_with_short_passes, silent } = state;
        Some(DistrictReport {
            age_s: age_s(at, now),
            vehicles,
            passes_per_day,
            camps_with_short_passes,
            silent,
            failing_camps,
        })
    }
}

fn district_name(districts: &Districts, district: Option<DistrictId>) -> Option<String> {
    Some(districts.map()?.district(district?)?.name.clone())
}

fn hub_report(hub: DeviceId, age_s: u64, state: &CampState, membership: &Membership) -> HubReport {
    let silent = |&(device, hours): &(DeviceId, u16)| SilentDevice {
        name: membership.name(device),
        last_seen_s_ago: age_s + u64::from(hours) * 3600,
    };
    HubReport {
        hub: membership.name(hub),
        age_s,
        passes: state.passes.into(),
        short_passes: state.short_passes.into(),
        uplinks: state.uplinks.iter().map(|&camp| membership.camp_name(camp)).collect(),
        silent: state.silent.into(),
        silent_devices: state.silent_devices.iter().map(silent).collect(),
        health: state.extras.health.zip(membership.get(hub)).map(|(health, hub)| health.describe(hub.role)),
    }
}

/// How many of a stream's first `length` positions lack receipts from enough shelters.
fn not_lasting(stream: Stream, length: u32, gossip: &GossipState, membership: &Membership) -> u64 {
    let receipts = Vec::from_iter(gossip.holdings().iter().filter(|(_, it)| it.streams().any(|other| other == stream)));
    let (mut done, mut count) = (0, 0);
    while done < length {
        let body_ranges = BodyRange::both(Position { stream, n: done + 1 });
        let changes =
            receipts.iter().flat_map(|(_, holdings)| body_ranges.map(|body_range| holdings.alike_until(body_range)));
        let alike_until = changes.fold(length, u32::min);
        let holders = |body_range| {
            Holders::new(
                membership,
                receipts.iter().filter(|(_, it)| it.covers(body_range)).map(|(holder, _)| **holder),
            )
        };
        if !body_ranges.into_iter().all(|body_range| holders(body_range).is_spread()) {
            count += u64::from(alike_until - done);
        }
        done = alike_until;
    }
    count
}
