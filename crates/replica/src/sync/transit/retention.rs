//! Whether a copy in transit may be dropped.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use floodline_fleet::Role;
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use super::Key;
use crate::custody::Holders;
use crate::custody::anchor::{Anchor, Anchors};
use crate::custody::copies::Reached;
use crate::custody::holdings::{BodyRange, Lane};
use crate::custody::release::{Grounds, Release, permit};
use crate::custody::sheltered::Sheltered;
use crate::gossip::state::{Content, GossipState, Topic};
use crate::log::{Form, Log, Sealed};
use crate::membership::Membership;
use crate::version::{Span, VersionVector};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Retention {
    /// Custody is not confirmed, so the copy stays, and the carrier refuses new work instead.
    Pinned,
    /// It is custodied without this copy.
    Spare(Release<Key>),
}

impl Retention {
    pub(super) fn of(release: Option<Release<Key>>) -> Self {
        release.map_or(Self::Pinned, Self::Spare)
    }

    pub(super) fn release(self) -> Option<Release<Key>> {
        if let Self::Spare(release) = self { Some(release) } else { None }
    }
}

/// How far each peer that this carrier has met had got, in the streams that are in transit. Receipts speak only of the
/// positions whose bodies a device has, which can be days behind, and never of a core.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct PeerLogs(pub BTreeMap<DeviceId, VersionVector>);

/// What a core or an edition says of where else its summaries are.
pub(super) struct Origin {
    /// They had the whole segments.
    vouchers: Vec<DeviceId>,
    cut: Vec<Span>,
}

impl Origin {
    pub fn of(sealed: &Sealed) -> Option<Self> {
        match &sealed.form {
            Form::Whole | Form::Endorsed(_) | Form::Vouched(_) => None,
            Form::Core(vouchers) => Some(Self { vouchers: vouchers.devices.into(), cut: vec![sealed.span] }),
            Form::Edition(imprint) => Some(Self { vouchers: vec![imprint.witness], cut: imprint.cut.clone() }),
        }
    }
}

/// What a carrier knows of other devices' copies.
pub(crate) struct Elsewhere<'a> {
    me: DeviceId,
    pub(super) membership: &'a Membership,
    gossip: &'a GossipState,
    /// The positions that this device's own log has, or does without because three other disks have them.
    logged: &'a VersionVector,
    /// The log itself, and what three shelters have of it.
    log: Option<(&'a Log, &'a Sheltered)>,
    anchors: OnceCell<Anchors>,
}

impl<'a> Elsewhere<'a> {
    pub fn new(me: DeviceId, membership: &'a Membership, gossip: &'a GossipState, logged: &'a VersionVector) -> Self {
        Self { me, membership, gossip, logged, log: None, anchors: OnceCell::new() }
    }

    /// Lets the device's own log free a segment in transit.
    pub fn beside(self, log: &'a Log, sheltered: &'a Sheltered) -> Self {
        Self { log: Some((log, sheltered)), ..self }
    }

    pub fn retention_of_bundle(&self, body_range: BodyRange) -> Retention {
        Retention::of(self.release_bodies(Key::Bundle(body_range), body_range, None))
    }

    /// For a `copy` of these bodies that this device has not pledged. The peers that it has `met` have said that they have.
    pub fn release_bodies<T>(
        &self,
        copy: T,
        body_range: BodyRange,
        met: impl IntoIterator<Item = DeviceId>,
    ) -> Option<Release<T>> {
        if body_range.lane == Lane::Remains {
            permit(copy, Grounds::Derived)
        } else {
            self.release(copy, self.holders(body_range).chain(met))
        }
    }

    /// For a segment that this device has not pledged.
    pub fn release_summaries(&self, span: Span) -> Option<Release<Span>> {
        self.release(span, self.segment_holders(span))
    }

    /// How far a write in the log of `reporter` has got. `is_sheltered` says that three shelters have its segment.
    pub fn reached(&self, write: BodyRange, reporter: DeviceId, is_sheltered: bool) -> Reached {
        let others = Holders::new(self.membership, self.gossip.holders(write).filter(|&holder| holder != self.me));
        if others.is_custodied() {
            return Reached::Custody;
        }
        let is_summary_custodied = is_sheltered || self.release_summaries(write.span).is_some();
        Reached::Log { has_text: self.gossip.holders(write).any(|holder| holder == reporter), is_summary_custodied }
    }

    /// A core or an edition has an `origin`.
    pub(super) fn retention_of_segment(&self, span: Span, origin: Option<&Origin>, peers: &PeerLogs) -> Retention {
        let key = Key::Segment(span);
        let met = || peers.0.iter().filter(move |(_, has)| has.has(span)).map(|(&device, _)| device);
        let is_shelter = |device| self.membership.get(device).is_some_and(|it| it.role == Role::Shelter);
        // A log also counts a segment that it has passed over, once any three others have it. None need be a shelter.
        let is_here_or_at_a_shelter = || {
            let mut holders = met().chain([self.membership.signer_of(span.stream)]).chain(self.segment_holders(span));
            self.log.is_some_and(|(log, sheltered)| log.retains(span) || sheltered.has(span))
                || holders.any(|holder| is_shelter(holder) && !self.membership.is_lost(holder))
        };
        // In a divided fleet, a vector also counts segments that the log has never had, and that may be safe nowhere.
        if self.logged.has(span) && !self.membership.is_divided() && is_here_or_at_a_shelter() {
            return Retention::of(permit(key, Grounds::Duplicate));
        }
        let Some(Origin { vouchers, cut }) = origin else {
            // Any other device may have only the core.
            let has_it_whole = |&device: &DeviceId| {
                let district = |device| self.membership.first_district(device);
                !self.membership.is_divided()
                    || (is_shelter(device) && district(device) == district(span.stream.0.device))
            };
            return Retention::of(self.release(key, self.segment_holders(span).chain(met().filter(has_it_whole))));
        };
        let known = || met().chain([self.membership.signer_of(span.stream)]).chain(vouchers.iter().copied());
        let by_receipts = || {
            let releases = cut.iter().map(|&part| self.release(key, self.summary_holders(part).chain(known())));
            releases.collect::<Option<Vec<_>>>()?.pop()
        };
        Retention::of(self.release(key, known()).or_else(by_receipts))
    }

    /// Those that have said that they hold these updates whole.
    pub(super) fn holders(&self, body_range: BodyRange) -> impl Iterator<Item = DeviceId> {
        self.gossip.holders(body_range).chain(self.anchored(move |anchor| anchor.held.covers(body_range)))
    }

    /// Those that have the summaries in any form. A receipt for a position also speaks for the summaries before it.
    fn summary_holders(&self, span: Span) -> impl Iterator<Item = DeviceId> {
        self.pledgers_up_to(span, u32::MAX)
    }

    /// Those that have them with their writers' signatures. In a divided fleet, what comes before a receipt may be cores.
    fn segment_holders(&self, span: Span) -> impl Iterator<Item = DeviceId> {
        self.pledgers_up_to(span, if self.membership.is_divided() { span.last } else { u32::MAX })
    }

    fn pledgers_up_to(&self, span: Span, last: u32) -> impl Iterator<Item = DeviceId> {
        let rest = BodyRange::both(Span { first: span.last, last, ..span });
        let pledgers = self.gossip.holdings().iter().filter(move |(_, held)| rest.iter().any(|&it| held.touches(it)));
        let anchored = self.anchored(move |anchor| anchor.vector.has(span) && !self.membership.is_divided());
        pledgers.map(|(&device, _)| device).chain(anchored)
    }

    /// Among few shelters, a device that is short of room says what it has beyond its receipts.
    fn anchored(&self, has_it: impl Fn(&Anchor) -> bool) -> impl Iterator<Item = DeviceId> {
        let anchors = self.anchors.get_or_init(|| {
            let anchors = self.gossip.on(Topic::Anchor).filter_map(|notice| match notice.read()? {
                Content::Anchor(anchor) => Some((notice.pin.1, anchor)),
                _ => None,
            });
            anchors.collect()
        });
        anchors.iter().filter(move |(_, anchor)| has_it(anchor)).map(|(&device, _)| device)
    }

    pub(super) fn release<T>(&self, copy: T, holders: impl Iterator<Item = DeviceId>) -> Option<Release<T>> {
        let holders = Vec::from_iter(holders);
        permit(copy, Grounds::Carried { membership: self.membership, carrier: self.me, holders: &holders })
    }
}
