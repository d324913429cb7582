//! Which segments a device of a divided fleet sends whole, and which it turns into cores.
//!
//! Every summary goes to every peer. A segment stays whole only in the district in which this device took it, since its
//! bodies and receipts stay there too.

use floodline_disk::{Disk, Table};
use floodline_fleet::DistrictId;
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use super::homes::Homes;
use super::{Districts, Surroundings};
use crate::context::Context;
use crate::link::message::Bond;
use crate::link::{Links, Peer};
use crate::log::Offset;
use crate::storage::rows::Rows;
use crate::sync::Exchanges;
use crate::timers::Timer;
use crate::version::Span;
use crate::{LinkId, Millis};

const KEY: &[u8] = b"arrivals";
/// The greatest age that is told apart from greater ones.
const OLDEST: Millis = Millis::hours(10 * 24);
/// The precision of the ages that are measured in days.
const MARK_EVERY: Millis = Millis::hours(3);

/// From this offset of the log on, items were taken in this district, or by a border carrier.
type Stay = (Offset, Option<DistrictId>);

/// Where the item at that offset was taken. Nothing if that was before the fleet was divided.
fn stay_at(stays: &[Stay], offset: Offset) -> Option<Option<DistrictId>> {
    stays.iter().rfind(|&&(from, _)| from <= offset).map(|&(_, district)| district)
}

/// Where and about when the items of the log arrived.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Stays {
    stays: Vec<Stay>,
    /// Running times, each with the end of the log then. One at most is older than `OLDEST`.
    marks: Vec<(Millis, Offset)>,
    #[serde(skip)]
    homes: Homes,
}

impl Stays {
    pub fn open(disk: &dyn Disk) -> Self {
        Self { homes: Homes::open(disk), ..disk.load(Table::State, KEY).unwrap_or_default() }
    }

    /// A peer has sent a segment whole.
    pub fn note_whole(&mut self, disk: &mut dyn Disk, around: Surroundings, peer: Option<&Peer>, span: Span) {
        if around.districts.is_headquarters() && around.districts.is_divided() {
            let home = peer.and_then(|peer| peer.district);
            let home =
                home.or_else(|| self.homes.of(span)).or_else(|| around.membership.first_district(span.stream.0.device));
            home.into_iter().for_each(|home| self.homes.note(disk, span, home));
        }
    }

    /// At a headquarters, the district that a segment came from.
    pub(super) fn home_of(&self, span: Span) -> Option<DistrictId> {
        self.homes.of(span)
    }

    /// Follows the device's district. It is called in every poll.
    pub fn advance(&mut self, cx: &mut Context, Surroundings { log, districts, .. }: Surroundings) {
        if !districts.is_divided() {
            return;
        }
        if !self.is_in(districts.own()) {
            self.begin_stay(&mut *cx.disk, log.end(), districts.own());
            // One segment must not have entries of two stays.
            cx.timers.set(Timer::Seal, cx.now);
        }
        self.mark(&mut *cx.disk, log.end(), cx.now);
    }

    /// Brings an exchange's scope up to date.
    pub fn set_scope(&self, districts: &Districts, links: &Links, exchanges: &mut Exchanges, id: LinkId) {
        if districts.is_divided() {
            exchanges.set_scope(id, self.scope(districts, links.peer(id)));
        }
    }

    /// The log's last item came from a drive. Another district's segment is passed on only as a core, since one drive would
    /// otherwise flood this district with all the other's signatures.
    pub fn note_unloaded(&mut self, disk: &mut dyn Disk, Surroundings { log, membership, districts }: Surroundings) {
        let (Some(own), Some((offset, item))) = (districts.own(), log.items_from(0).next_back()) else { return };
        let origin = membership.camp_of(item.span.stream.0.device).and_then(|camp| districts.of_camp(camp));
        if !item.is_core() && origin.is_some_and(|origin| origin != own) {
            self.begin_stay(disk, offset, origin);
            self.begin_stay(disk, log.end(), Some(own));
        }
    }

    fn is_in(&self, district: Option<DistrictId>) -> bool {
        self.stays.last().is_some_and(|&(_, last)| last == district)
    }

    fn begin_stay(&mut self, disk: &mut dyn Disk, end: Offset, district: Option<DistrictId>) {
        self.stays.pop_if(|&mut (from, _)| from == end);
        if !self.is_in(district) {
            self.stays.push((end, district));
        }
        disk.save(Table::State, KEY, self);
    }

    /// An item from before the division counts as taken in every district.
    pub fn was_taken_in(&self, district: DistrictId, offset: Offset) -> bool {
        stay_at(&self.stays, offset).is_none_or(|then| then == Some(district))
    }

    fn mark(&mut self, disk: &mut dyn Disk, end: Offset, now: Millis) {
        if self.marks.last().is_none_or(|&(then, marked)| marked < end && now - then >= MARK_EVERY) {
            let old = self.marks.iter().take_while(|&&(then, _)| now - then >= OLDEST).count();
            self.marks.drain(..old.saturating_sub(1));
            self.marks.push((now, end));
            disk.save(Table::State, KEY, self);
        }
    }

    /// The items before this offset have been here for at least `age`, which is at most ten days.
    pub fn older_than(&self, age: Millis, now: Millis) -> Offset {
        self.marks.iter().rfind(|&&(then, _)| now - then >= age).map_or(0, |&(_, end)| end)
    }

    pub fn scope(&self, districts: &Districts, peer: Option<&Peer>) -> Scope {
        let Some(peer) = peer else { return Scope::default() };
        let (me, is_in_camp) = (districts.me.device, peer.bond == Bond::Camp);
        if districts.is_headquarters() && districts.headquarters.contains(peer.device) {
            return Scope::default();
        }
        Scope { stays: self.stays.clone(), homes: self.homes.clone(), me, peer: peer.district, is_in_camp }
    }
}

/// The segments that go whole to one peer. The default is all of them.
#[derive(Default, PartialEq)]
pub(crate) struct Scope {
    stays: Vec<Stay>,
    homes: Homes,
    me: DeviceId,
    peer: Option<DistrictId>,
    is_in_camp: bool,
}

impl Scope {
    /// Whether the peer is outside this device's district, so that neither expects the other's whole segments.
    pub fn is_foreign(&self) -> bool {
        self.stays.last().is_some_and(|&(_, own)| own.is_none() || own != self.peer)
    }

    /// The district that keeps the segment at that offset, or without one, a segment that this device has in transit.
    pub fn home_of(&self, logged: Option<(Offset, Span)>) -> Option<DistrictId> {
        let taken_in = stay_at(&self.stays, logged.map_or(Offset::MAX, |(offset, _)| offset)).flatten();
        taken_in.or_else(|| self.homes.of(logged?.1))
    }

    pub fn sends_whole(&self, offset: Offset, span: Span) -> bool {
        // A hub that has moved may have the only copies of its last segments, and its keepers must hold what it places.
        let is_own = span.stream.0.device == self.me && (self.is_in_camp || !self.is_foreign());
        is_own
            || stay_at(&self.stays, offset).is_none_or(|taken_in| {
                taken_in.or_else(|| self.homes.of(span)).is_some_and(|home| Some(home) == self.peer)
            })
    }

    /// Whether that holds for every segment, as it does in a fleet of one district.
    pub fn sends_all_whole(&self) -> bool {
        self.stays.is_empty()
    }
}
