//! The latest report of each vehicle and hub, and how an author tells a peer of its own.
//!
//! A report is sent with its age, and the receiver turns that into a time on its own clock.

use std::collections::BTreeMap;

use floodline_fleet::CampId;
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use super::health::Health;
use crate::storage::rows::encode;

/// A time on this device's clock, or in a message, an age.
pub(crate) type Minutes = u32;

pub(super) const DAY: Minutes = 24 * 60;
/// Older reports are not passed on. News takes up to three days to cross a district, which leaves four to plan from.
pub(super) const WINDOW: Minutes = 7 * DAY;
/// Enough for a few rounds of a ferry that calls at every camp of a valley.
const MAX_PASSES: usize = 128;
/// Several times the vehicles and hubs of the largest district.
pub(super) const MAX_REPORTS: usize = 1024;
/// The most uplinks, and the most silent devices, that a hub names.
pub(super) const MAX_NAMED: usize = 8;
/// Each carrier rounds ages to a minute, so two routes can disagree by about this much.
const ROUNDING: Minutes = 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    /// It grows by one with each pass of a vehicle, and by at least one with each report of a hub.
    pub version: u32,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Content {
    /// A vehicle's latest passes, oldest first. A message has only those that its receiver lacks.
    Trail(Vec<Pass>),
    Camp(Minutes, CampState),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Pass {
    pub camp: CampId,
    pub at: Minutes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CampState {
    pub camp: CampId,
    pub passes: u8,
    pub short_passes: u8,
    pub uplinks: Vec<CampId>,
    pub silent: u16,
    /// Some of those, each with the hours since it was last in range.
    pub silent_devices: Vec<(DeviceId, u16)>,
    pub extras: Extras,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "PackedExtras", into = "PackedExtras")]
pub(crate) struct Extras {
    /// A report that an earlier release stored has none.
    pub health: Option<Health>,
    /// Only a district's publishers give these two.
    pub district: Option<DistrictState>,
    pub failing_camps: Option<u32>,
}

/// The first two are encoded as an `Option<DistrictState>`, which stored reports have here, under their signatures.
#[derive(Serialize, Deserialize)]
enum PackedExtras {
    Nothing,
    District(DistrictState),
    Hub(Health),
    Publisher(Health, DistrictState, u32),
}

impl From<PackedExtras> for Extras {
    fn from(packed: PackedExtras) -> Self {
        let (health, district, failing_camps) = match packed {
            PackedExtras::Nothing => (None, None, None),
            PackedExtras::District(district) => (None, Some(district), None),
            PackedExtras::Hub(health) => (Some(health), None, None),
            PackedExtras::Publisher(health, district, failing) => (Some(health), Some(district), Some(failing)),
        };
        Self { health, district, failing_camps }
    }
}

impl From<Extras> for PackedExtras {
    fn from(Extras { health, district, failing_camps }: Extras) -> Self {
        match (health, district) {
            (None, None) => Self::Nothing,
            (None, Some(district)) => Self::District(district),
            (Some(health), None) => Self::Hub(health),
            (Some(health), Some(district)) => Self::Publisher(health, district, failing_camps.unwrap_or(0)),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DistrictState {
    pub vehicles: u32,
    pub passes_per_day: u32,
    pub camps_with_short_passes: u32,
    pub silent: u32,
}

pub(crate) type Versions = BTreeMap<DeviceId, u32>;

impl Content {
    /// The time of the latest thing in it.
    pub fn at(&self) -> Minutes {
        match self {
            Self::Trail(passes) => passes.last().map_or(0, |pass| pass.at),
            Self::Camp(at, _) => *at,
        }
    }

    /// Turns times into ages, or ages into times.
    pub(super) fn flip(&mut self, now: Minutes) {
        match self {
            Self::Trail(passes) => passes.iter_mut().for_each(|pass| pass.at = now.saturating_sub(pass.at)),
            Self::Camp(at, _) => *at = now.saturating_sub(*at),
        }
    }

    pub(super) fn is_within_bounds(&self) -> bool {
        match self {
            Self::Trail(passes) => (1..=MAX_PASSES).contains(&passes.len()) && passes.is_sorted_by_key(|pass| pass.at),
            Self::Camp(_, state) => state.uplinks.len().max(state.silent_devices.len()) <= MAX_NAMED,
        }
    }
}

pub(super) type CampReport<'a> = (DeviceId, Minutes, &'a CampState);

/// The later report speaks for a camp. But a device that is read-only has had to hand over to another hub, and for a day
/// that hub's good health does not hide it.
pub(super) fn precedence((_, at, state): CampReport) -> Minutes {
    at.saturating_add(if state.extras.health.is_some_and(Health::is_read_only) { DAY } else { 0 })
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Reports(BTreeMap<DeviceId, Report>);

impl Reports {
    pub fn iter(&self) -> impl Iterator<Item = (DeviceId, &Content)> {
        self.0.iter().map(|(&author, report)| (author, &report.content))
    }

    pub fn get(&self, author: DeviceId) -> Option<&Content> {
        self.0.get(&author).map(|report| &report.content)
    }

    pub fn report(&self, author: DeviceId) -> Option<&Report> {
        self.0.get(&author)
    }

    /// The report that speaks for each camp, with its hub and its time. A camp may have had several hubs.
    pub fn by_camp(&self) -> BTreeMap<CampId, CampReport<'_>> {
        let mut latest = BTreeMap::new();
        for (hub, content) in self.iter() {
            if let &Content::Camp(at, ref state) = content
                && latest.get(&state.camp).is_none_or(|&other| precedence(other) < precedence((hub, at, state)))
            {
                latest.insert(state.camp, (hub, at, state));
            }
        }
        latest
    }

    pub fn retain(&mut self, keep: impl Fn(DeviceId, &Content) -> bool) {
        self.0.retain(|&author, report| keep(author, &report.content));
    }

    /// Adds one pass to this device's trail, or replaces its report on its camp.
    pub fn record(&mut self, me: DeviceId, content: Content) {
        let version = self.0.get(&me).map_or(1, |own| own.version.saturating_add(1));
        self.insert(me, Report { version, content });
    }

    /// Numbers this device's present report no lower than `least`.
    pub fn skip_to(&mut self, me: DeviceId, least: u32) {
        self.0.entry(me).and_modify(|own| own.version = own.version.max(least));
    }

    /// A peer has this version of this device's report. If that is from a lost disk, the present one is numbered after it.
    pub fn outbid(&mut self, me: DeviceId, remembered: u32) {
        let empty = || Report { version: 0, content: Content::Trail(Vec::new()) };
        let own = self.0.entry(me).or_insert_with(empty);
        if remembered > own.version {
            let new = if let Content::Trail(passes) = &own.content { passes.len() as u32 } else { 1 };
            own.version = remembered.saturating_add(new);
        }
    }

    fn recent(&self, now: Minutes) -> impl Iterator<Item = (DeviceId, &Report)> {
        self.0.iter().filter(move |(_, it)| is_recent(it.content.at(), now)).map(|(&author, it)| (author, it))
    }

    #[cfg(test)]
    fn versions(&self, now: Minutes, is_shared: impl Fn(&Content) -> bool) -> Versions {
        self.recent(now).filter(|(_, it)| is_shared(&it.content)).map(|(author, it)| (author, it.version)).collect()
    }

    /// What a peer with these versions lacks of this device's own report, if that fits in `room` bytes.
    pub fn news(&self, me: DeviceId, theirs: &Versions, now: Minutes, room: usize) -> Vec<(DeviceId, Report)> {
        let own = self.recent(now).filter(|&(author, _)| author == me).filter_map(|(_, own)| {
            let lead = own.version.checked_sub(*theirs.get(&me)?).filter(|&lead| lead > 0)?;
            let mut report = own.clone();
            if let Content::Trail(passes) = &mut report.content {
                passes.drain(..passes.len().saturating_sub(lead as usize));
            }
            report.content.flip(now);
            Some((me, report))
        });
        own.filter(|news| encode(news).len() <= room).collect()
    }

    /// Takes a report as its author sent it. Returns whether it was news. One with a lower version is from a new disk.
    pub fn take(&mut self, author: DeviceId, mut report: Report, now: Minutes) -> bool {
        report.content.flip(now);
        let is_news = report.content.is_within_bounds() && self.recent_version(author, now) != Some(report.version);
        if is_news {
            self.insert(author, report);
        }
        is_news
    }

    /// Takes a whole report whose signature has been checked, unless its author has told of a later one.
    pub fn take_signed(&mut self, author: DeviceId, report: Report, now: Minutes) {
        if self.recent_version(author, now) <= Some(report.version) {
            self.0.remove(&author);
            self.insert(author, report);
        }
    }

    fn recent_version(&self, author: DeviceId, now: Minutes) -> Option<u32> {
        self.0.get(&author).filter(|held| is_recent(held.content.at(), now)).map(|held| held.version)
    }

    fn insert(&mut self, author: DeviceId, mut report: Report) {
        let held = self.0.remove(&author);
        if let Content::Trail(new) = &mut report.content {
            let follows = |version: u32| version.saturating_add(new.len() as u32) >= report.version;
            let (earlier, repeats) = match held {
                Some(Report { version, content: Content::Trail(old) })
                    if version < report.version && follows(version) =>
                {
                    (old, new.len() - (report.version - version) as usize)
                }
                _ => (Vec::new(), 0),
            };
            *new = extended(earlier, &new[repeats..]);
        }
        if self.0.len() >= MAX_REPORTS
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|(_, it)| it.content.at())
        {
            self.0.remove(&oldest);
        }
        self.0.insert(author, report);
    }
}

pub(super) fn is_recent(at: Minutes, now: Minutes) -> bool {
    now.saturating_sub(at) < WINDOW
}

/// The trail with more passes, in order and within its bounds.
pub(super) fn extended(mut trail: Vec<Pass>, more: &[Pass]) -> Vec<Pass> {
    for &Pass { camp, at } in more {
        let latest = trail.last().map_or(0, |pass| pass.at);
        // A vehicle whose disk was rolled back sends its old passes again, under new numbers.
        if at.saturating_add(ROUNDING) < latest {
            trail.retain(|pass| pass.at.saturating_add(ROUNDING) < at);
            trail.push(Pass { camp, at });
        } else {
            trail.push(Pass { camp, at: at.max(latest) });
        }
    }
    let latest = trail.last().map_or(0, |pass| pass.at);
    trail.retain(|pass| is_recent(pass.at, latest));
    trail.split_off(trail.len().saturating_sub(MAX_PASSES))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUCK: DeviceId = DeviceId(1);
    const START: Minutes = 100_000;

    fn drive(truck: &mut Reports, passes: impl IntoIterator<Item = (u32, Minutes)>) {
        for (camp, minute) in passes {
            truck.record(TRUCK, Content::Trail(vec![Pass { camp: CampId(camp), at: START + minute }]));
        }
    }

    /// Returns the bytes that were sent. Each side has a clock of its own.
    fn tell((from, then): (&Reports, Minutes), (to, now): (&mut Reports, Minutes)) -> usize {
        let version = to.versions(START + now, |_| true).get(&TRUCK).copied().unwrap_or(0);
        let news = from.news(TRUCK, &[(TRUCK, version)].into(), START + then, usize::MAX);
        news.iter().for_each(|(author, report)| assert!(to.take(*author, report.clone(), START + now)));
        encode(&news).len()
    }

    fn trail(reports: &Reports) -> Vec<(u32, Minutes)> {
        let Some(Content::Trail(passes)) = reports.get(TRUCK) else { return Vec::new() };
        passes.iter().map(|pass| (pass.camp.0, pass.at - START)).collect()
    }

    #[test]
    fn a_report_that_was_stored_without_health_keeps_its_bytes() {
        for district in [None, Some(DistrictState { vehicles: 300, ..DistrictState::default() })] {
            let extras: Extras = crate::storage::rows::decode(&encode(&district)).unwrap();
            assert_eq!((extras.district, extras.health, encode(&extras)), (district, None, encode(&district)));
        }
    }

    #[test]
    fn only_new_passes_are_sent_and_they_keep_their_ages_on_another_clock() {
        let (mut truck, mut camp) = (Reports::default(), Reports::default());
        drive(&mut truck, [(1, 0), (2, 60)]);
        tell((&truck, 100), (&mut camp, 5100));
        drive(&mut truck, [(3, 200)]);
        assert!(tell((&truck, 210), (&mut camp, 5210)) <= 8);
        assert_eq!(trail(&camp), [(1, 5000), (2, 5060), (3, 5200)]);
    }

    #[test]
    fn a_trail_is_bounded_and_an_old_one_is_kept_but_not_passed_on() {
        let (mut truck, mut camp) = (Reports::default(), Reports::default());
        drive(&mut truck, (0..1000).map(|minute| (1, minute)));
        assert_eq!(trail(&truck).len(), MAX_PASSES);
        assert!(truck.news(TRUCK, &[(TRUCK, 0)].into(), START + 1000, 100).is_empty());
        tell((&truck, 1000 + WINDOW), (&mut camp, 0));
        assert_eq!(trail(&camp), []);
    }

    #[test]
    fn a_vehicle_with_an_old_disk_is_heard_again_once_it_has_been_reminded() {
        let (mut truck, mut camp) = (Reports::default(), Reports::default());
        drive(&mut truck, [(1, 0), (2, 60), (3, 120)]);
        tell((&truck, 120), (&mut camp, 120));
        let mut truck = Reports::default();
        drive(&mut truck, [(1, 0), (4, 300)]);
        truck.outbid(TRUCK, 3);
        tell((&truck, 300), (&mut camp, 300));
        assert_eq!(trail(&camp), [(1, 0), (4, 300)]);
    }
}
