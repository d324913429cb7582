//! The links that are open or being opened, and which of them have something to send.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Deref, DerefMut};

use floodline_fleet::Role;
use floodline_record::DeviceId;

use super::{Link, Peer};
use crate::link::message::{Bond, Message};
use crate::thin::Debts;
use crate::{Address, LinkClass, LinkId, Millis};

#[derive(Default)]
pub(crate) struct Links {
    pub(super) open: BTreeMap<LinkId, Link>,
    /// The links that others dialled, and whose peers have yet to prove who they are.
    pub(super) unproven: BTreeSet<LinkId>,
    /// The links whose peers have.
    by_peer: BTreeSet<(DeviceId, LinkId)>,
    /// How many links and pipes there have been in this run.
    count: u64,
    /// The link to this device's hub, which is [`LOCAL`](super::LOCAL) while it serves itself.
    pub upstream: Option<LinkId>,
    /// When that hub was last handed a write.
    pub(super) last_handed: Millis,
    /// Messages that this device has sent to itself. The next poll deals with them first.
    pub loopback: VecDeque<Message>,
    /// The links that have bytes to send, of which the next poll tells the host.
    pub sendable: BTreeSet<LinkId>,
    pub(super) debts: Debts,
}

impl Deref for Links {
    type Target = BTreeMap<LinkId, Link>;

    fn deref(&self) -> &Self::Target {
        &self.open
    }
}

impl DerefMut for Links {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.open
    }
}

impl Links {
    pub fn new(now: Millis) -> Self {
        Self { last_handed: now, ..Self::default() }
    }

    /// The peer on a link has proved who it is.
    pub(super) fn certify(&mut self, id: LinkId, device: DeviceId, role: Role) -> Option<&mut Link> {
        let link = self.open.get_mut(&id)?;
        link.certified = Some((device, role));
        self.unproven.remove(&id);
        self.by_peer.insert((device, id));
        Some(link)
    }

    pub(super) fn forget(&mut self, id: LinkId) -> Option<Link> {
        let link = self.open.remove(&id)?;
        self.unproven.remove(&id);
        if let Some((device, _)) = link.certified {
            self.by_peer.remove(&(device, id));
        }
        Some(link)
    }

    /// The links on which this device has proved itself, oldest first.
    pub fn with(&self, device: DeviceId) -> impl DoubleEndedIterator<Item = (LinkId, &Link)> {
        let ids = self.by_peer.range((device, LinkId(0))..=(device, LinkId(u64::MAX)));
        ids.filter_map(|&(_, id)| Some((id, self.get(&id)?)))
    }

    /// When a peer will have left a ping unanswered for this long, if one is unanswered now.
    pub fn silent_from(&self, id: LinkId, span: Millis) -> Option<Millis> {
        Some(self.get(&id)?.pinged? + span)
    }

    /// Whether a peer has left a ping unanswered for this long.
    pub fn is_silent(&self, now: Millis, id: LinkId, span: Millis) -> bool {
        self.silent_from(id, span).is_some_and(|from| now >= from)
    }

    /// Whether a link that was dialled at this address is open, or is being opened.
    pub fn is_dialling(&self, address: Address) -> bool {
        self.values().any(|link| link.address == Some(address))
    }

    /// What the host declared of a link, if it is thin.
    pub fn class(&self, id: LinkId) -> Option<LinkClass> {
        Some(self.get(&id)?.pacer.as_ref()?.class)
    }

    pub fn peer(&self, link: LinkId) -> Option<&Peer> {
        self.get(&link)?.peer.as_ref()
    }

    /// Nothing while this device is its own hub.
    pub fn hub_device(&self) -> Option<DeviceId> {
        Some(self.peer(self.upstream?)?.device)
    }

    /// Whether the peer has been sent every certificate that it lacked. Nothing that others have signed goes before.
    pub fn has_compared_memberships(&self, link: LinkId) -> bool {
        self.peer(link).is_some_and(|peer| peer.membership_versions.is_some())
    }

    pub fn is_to_another_camp(&self, id: LinkId) -> bool {
        self.peer(id).is_some_and(|peer| peer.bond == Bond::Far && !peer.role.is_vehicle())
    }

    /// Whether neither end of a link is a vehicle. Someone who has just walked into a camp may still be a hub.
    pub fn is_on_foot(&self, role: Role, id: LinkId) -> bool {
        !role.is_vehicle() && self.peer(id).is_some_and(|peer| !peer.role.is_vehicle())
    }

    pub(super) fn next_id(&mut self) -> LinkId {
        self.count += 1;
        LinkId(self.count)
    }
}
