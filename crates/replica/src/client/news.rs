//! How old the news from each camp is, and which device that age rests on.
//!
//! No device knows where it is, so a hub that has left its camp can make that camp's news look fresh. The hub is therefore
//! always named: "the last word from north-desk is 3 hours old" is true wherever that laptop has gone.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_api::CampNews;
use floodline_fleet::{CampId, DistrictId, DistrictMap};
use floodline_record::{DeviceId, Timestamp};

use super::Presenter;
use crate::log::{UNDATED, is_in_the_future};
use crate::membership::Membership;
use crate::version::Stream;

fn silent(camp: String) -> CampNews {
    CampNews { camp, district: false, age_s: None, device: None, clock_suspect: false }
}

pub(super) struct News<'a> {
    membership: &'a Membership,
    wall: Timestamp,
    /// When each hub's stream was last written to.
    written: &'a BTreeMap<Stream, Timestamp>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Hub(DeviceId),
    Camp(CampId),
    /// Any but this device's own.
    District(DistrictId),
}

/// The age of the latest news from each source, and its hub. It is worked out once for all the records of a reply.
pub(super) struct Latest(BTreeMap<Source, (u64, DeviceId)>);

impl Latest {
    /// The age of the latest news from a device or from its camp, and the name of the hub that it came from. Outside
    /// this device's own district, the news of the writer's district counts too.
    pub fn near(&self, membership: &Membership, writer: DeviceId) -> Option<(u64, String)> {
        let (camp, district) = (membership.camp_of(writer), membership.first_district(writer));
        let sources = [Some(Source::Hub(writer)), camp.map(Source::Camp), district.map(Source::District)];
        let &(age, hub) = sources.iter().flatten().filter_map(|source| self.0.get(source)).min()?;
        Some((age, membership.name(hub)))
    }
}

/// What a shelter last said of its news. A province has thousands of streams, and going through them costs as much as the
/// rest of a search.
#[derive(Default)]
pub(super) struct RecentNews(RefCell<Said>);

#[derive(Default)]
struct Said {
    /// The time, the device's district and its counts of rulings and of certificates, from which the rest was worked out.
    as_of: (Timestamp, Option<DistrictId>, [u64; 2]),
    map: Option<Arc<DistrictMap>>,
    written: BTreeMap<Stream, Timestamp>,
    latest: Option<Arc<Latest>>,
    by_camp_or_district: Option<Vec<CampNews>>,
}

impl RecentNews {
    /// Nothing on a phone, which has few requests and little memory.
    fn said(&self, presenter: &Presenter, own: Option<DistrictId>) -> Option<RefMut<'_, Said>> {
        if presenter.local.has_cache() {
            return None;
        }
        let (News { membership, wall, written }, mut said) = (presenter.news(), self.0.borrow_mut());
        let as_of = (wall, own, [membership.revision, membership.admitted()]);
        let is_same_map = said.map.as_ref().map(Arc::as_ptr) == membership.map.as_ref().map(Arc::as_ptr);
        let is_same_news = said.written == *written;
        if !is_same_news {
            said.written.clone_from(written);
        }
        if said.as_of != as_of || !is_same_map || !is_same_news {
            (said.as_of, said.map, said.latest, said.by_camp_or_district) = (as_of, membership.map.clone(), None, None);
        }
        Some(said)
    }

    /// As `News::latest`.
    pub fn latest(&self, presenter: &Presenter, own: Option<DistrictId>) -> Arc<Latest> {
        let work_out = || Arc::new(presenter.news().latest(own));
        self.said(presenter, own).map_or_else(work_out, |mut said| said.latest.get_or_insert_with(work_out).clone())
    }

    /// As `News::by_camp_or_district`.
    pub fn by_camp_or_district(&self, presenter: &Presenter, own: Option<DistrictId>) -> Vec<CampNews> {
        let work_out = || presenter.news().by_camp_or_district(own);
        let remembered = |mut said: RefMut<Said>| said.by_camp_or_district.get_or_insert_with(work_out).clone();
        self.said(presenter, own).map_or_else(work_out, remembered)
    }
}

impl<'a> News<'a> {
    pub fn new(membership: &'a Membership, wall: Timestamp, written: &'a BTreeMap<Stream, Timestamp>) -> Self {
        Self { membership, wall, written }
    }

    /// Each hub with the age in seconds of its latest stream. It comes with no age too, if the clock that dated any of its
    /// streams is evidently wrong.
    fn ages(&self) -> Vec<(DeviceId, Option<u64>)> {
        let (mut ages, mut undated) = (Vec::<(DeviceId, Option<u64>)>::new(), Vec::new());
        for (stream, &at) in self.written.iter().filter(|(_, at)| **at != Timestamp::default()) {
            let (hub, age) = (self.membership.signer_of(*stream), Some(self.wall.0.saturating_sub(at.0).max(0) as u64));
            match ages.last_mut() {
                _ if at == UNDATED || is_in_the_future(at, self.wall) => undated.push((hub, None)),
                Some((last, least)) if *last == hub => *least = age.min(*least),
                _ => ages.push((hub, age)),
            }
        }
        ages.append(&mut undated);
        ages
    }

    /// For a device in the district `own`.
    pub fn latest(&self, own: Option<DistrictId>) -> Latest {
        let mut latest = BTreeMap::new();
        for (hub, age) in self.ages() {
            let Some(news) = age.map(|age| (age, hub)) else { continue };
            let camp = self.membership.camp_served_by(hub).map(Source::Camp);
            let abroad = self.speaks_for(hub).filter(|&its| self.membership.is_divided() && Some(its) != own);
            for source in [Some(Source::Hub(hub)), camp, abroad.map(Source::District)].into_iter().flatten() {
                latest.entry(source).and_modify(|least| *least = news.min(*least)).or_insert(news);
            }
        }
        Latest(latest)
    }

    /// Every camp of the fleet, whether or not it has been heard from.
    pub fn by_camp(&self) -> Vec<CampNews> {
        self.of_camps(|_| true)
    }

    /// Each camp of this device's `own` district, and then each other district as a whole.
    pub fn by_camp_or_district(&self, own: Option<DistrictId>) -> Vec<CampNews> {
        let Some(map) = self.membership.map.as_ref().filter(|map| map.is_divided()) else { return self.by_camp() };
        let has_camps = |district| map.camps.values().any(|camp| camp.district == district);
        let others = map.numbered().filter(|&(district, _)| Some(district) != own && has_camps(district));
        let others =
            others.map(|(id, it)| (id, CampNews { district: true, ..silent(format!("{} (district)", it.name)) }));
        let mut news = self.of_camps(|camp| map.of_camp(camp).is_none_or(|district| Some(district) == own));
        news.extend(self.dated(others.collect(), |hub| self.speaks_for(hub)));
        news
    }

    /// The district that a hub's streams date. A vehicle may be in any, so it dates none.
    fn speaks_for(&self, hub: DeviceId) -> Option<DistrictId> {
        self.membership.map.as_ref()?.of_camp(self.membership.camp_served_by(hub)?)
    }

    fn of_camps(&self, is_listed: impl Fn(CampId) -> bool) -> Vec<CampNews> {
        // A headquarters' camp is only its address, unless somebody has written there.
        let bases = self.membership.headquarters().iter().filter_map(|(device, _)| self.membership.camp_of(device));
        let mut unused = BTreeSet::from_iter(bases);
        for camp in self.ages().into_iter().filter_map(|(hub, _)| self.membership.camp_served_by(hub)) {
            unused.remove(&camp);
        }
        let camps = self.membership.camps().into_iter().filter(|&camp| is_listed(camp) && !unused.contains(&camp));
        self.dated(camps.map(|camp| (camp, silent(self.membership.camp_name(camp)))).collect(), |hub| {
            self.membership.camp_served_by(hub)
        })
    }

    /// Dates each entry by the latest stream whose hub is its `source`.
    fn dated<K: Ord>(&self, mut camps: BTreeMap<K, CampNews>, source: impl Fn(DeviceId) -> Option<K>) -> Vec<CampNews> {
        for (hub, age) in self.ages() {
            let Some(news) = source(hub).and_then(|camp| camps.get_mut(&camp)) else { continue };
            match age {
                Some(age) if news.age_s.is_some_and(|least| least <= age) => {}
                Some(age) => (news.age_s, news.device) = (Some(age), Some(self.membership.name(hub))),
                None => news.clock_suspect = true,
            }
        }
        camps.into_values().collect()
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Handheld, Shelter};
    use floodline_fleet::{Applicant, Authority, District, DistrictMap, MappedCamp};
    use floodline_record::Writer;

    use super::*;

    const NOW: Timestamp = Timestamp(1_000_000);

    #[test]
    fn a_district_that_has_no_camps_left_is_not_listed() {
        let authority = || Authority::found("valley", Timestamp(0), [255; 32]);
        let desk = Applicant { name: "desk".into(), role: Shelter, camp: Some("North".into()), seed: [0; 32] };
        let enrolment = authority().enrol([desk]).remove(0);
        let north = enrolment.certificate.claims.camp.unwrap();
        let districts = ["Hills", "Coast"].map(|name| District { name: name.into(), ..District::default() }).into();
        let camps = [(north, MappedCamp { name: "North".into(), district: DistrictId(0), position: None })].into();
        let map = authority().issue_map(DistrictMap { districts, camps, ..DistrictMap::default() });

        let (mut membership, written) = (Membership::new(&enrolment, Default::default()), BTreeMap::new());
        membership.map = Some(map.map.clone().into());
        let listed = News::new(&membership, NOW, &written).by_camp_or_district(None);
        assert_eq!(Vec::from_iter(listed.into_iter().map(|it| it.camp)), ["Hills (district)"]);
    }

    #[test]
    fn each_age_names_the_hub_that_it_rests_on() {
        let fleet = [
            ("desk", Shelter, "North"),
            ("ana", Handheld, "North"),
            ("bo", Handheld, "Isle"),
            ("che", Handheld, "Isle"),
        ];
        let applicants = fleet.into_iter().zip(0..).map(|((name, role, camp), n)| Applicant {
            name: name.into(),
            role,
            camp: Some(camp.into()),
            seed: [n; 32],
        });
        let enrolments = Authority::found("valley", Timestamp(0), [255; 32]).enrol(applicants);
        let id = |n: usize| enrolments[n].certificate.claims.device;
        let stream =
            |(n, age): (usize, i64)| (Stream(Writer { device: id(n), incarnation: 0 }), Timestamp(NOW.0 - age));
        let (membership, written) = (
            Membership::new(&enrolments[0], Default::default()),
            [(0, 900), (1, 5), (2, 600), (3, 60)].map(stream).into(),
        );
        let news = News::new(&membership, NOW, &written);

        let said: BTreeMap<_, _> = news.by_camp().into_iter().map(|it| (it.camp, it.age_s.zip(it.device))).collect();
        assert_eq!(said["North"], Some((900, "desk".into())), "a phone that is its own hub has left its camp's laptop");
        assert_eq!(said["Isle"], Some((60, "che".into())));
        assert_eq!(news.latest(None).near(&membership, id(2)), Some((60, "che".into())));
        assert_eq!(news.latest(None).near(&membership, id(1)), Some((5, "ana".into())));
    }
}
