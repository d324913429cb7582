//! Links that go through a repeater.
//!
//! A repeater copies the bytes of a neighbour's connection, a *pipe*, to and from its hub, in messages on its own link.
//! At the hub they make a link like any other, so the handshake and the encryption are from end to end, and a repeater
//! can neither read nor alter anything. Its own link may go through another repeater in turn.
//!
//! A repeater cannot slow either end down, so the ends do that themselves: each sends bulk only while the other has
//! acknowledged nearly all that came before.

use std::collections::{BTreeMap, VecDeque};

use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use super::message::{Bond, Message};
use super::{FRAME_BYTES, Link, Links, MAX_QUEUED_BYTES};
use crate::camp::election;
use crate::context::Context;
use crate::link::fault::Fault;
use crate::{Action, Address, LinkId, Replica, Wire};

/// Half a second of the radio. More would only queue at the repeater, ahead of whatever is more urgent.
const WINDOW_BYTES: u64 = 128 << 10;
const ACKNOWLEDGE_EVERY: u64 = 16 << 10;
/// Bounds the links that go through one relay, each of which has buffers.
const MAX_PIPES: usize = 256;
/// The most that a repeater holds for all its pipes: the longest message, and some windows.
const MAX_BUFFERED_BYTES: usize = MAX_QUEUED_BYTES + (4 << 20);
/// A hub sends a stranger fewer bytes than this.
const STRANGERS_BYTES: u64 = 8;
/// Stands for the address of a link that a repeater has dialled for its hub.
const THROUGH_A_MEMBER: Address = Address(u64::MAX);

/// Each names a pipe by the repeater's number for it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Tunnel {
    /// A neighbour has dialled the repeater.
    Accepted(LinkId),
    /// The repeater has dialled another hub or its repeater, so its own hub must begin the handshake.
    Dialled(LinkId),
    Bytes(LinkId, #[serde(with = "serde_bytes")] Vec<u8>),
    Closed(LinkId),
    /// The repeater pays for this pipe. Once this many bytes have crossed it, the rest of its budget is kept for news.
    Metered(LinkId, u64),
}

#[derive(Default)]
struct Pipe {
    dialled: Option<Address>,
    to_hub: VecDeque<u8>,
    from_hub: VecDeque<u8>,
    /// All that has come from the hub.
    answered: u64,
    /// All that has come from the other end.
    received: u64,
    /// The device whose beacon was dialled.
    callee: Option<DeviceId>,
    /// What the hub was last told in `Tunnel::Metered`.
    limit: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Tunnels {
    /// On a repeater.
    pipes: BTreeMap<LinkId, Pipe>,
    /// On a hub: the link that each repeater's pipe makes, by the repeater's link and its number for the pipe.
    links: BTreeMap<(LinkId, LinkId), LinkId>,
    /// On a hub: the last `Tunnel::Metered` for each of those links that has had one.
    limits: BTreeMap<LinkId, u64>,
}

/// How much of a relayed link's bytes each end has acknowledged.
#[derive(Default)]
pub(super) struct Window {
    by_peer: u64,
    to_peer: u64,
}

impl Link {
    pub fn is_relayed(&self) -> bool {
        self.window.is_some()
    }

    pub(super) fn has_room_for_bulk(&self) -> bool {
        self.window.as_ref().is_none_or(|window| self.sent - window.by_peer < WINDOW_BYTES)
    }

    /// A tunnel or a pipe that this link carries has bytes to send.
    fn note_ready(&mut self, carried: LinkId) {
        if !self.ready.contains(&carried) {
            self.ready.push_back(carried);
        }
    }
}

fn take_front(bytes: &mut VecDeque<u8>, most: usize) -> Vec<u8> {
    let front = bytes.drain(..most.min(bytes.len())).collect();
    if bytes.is_empty() {
        bytes.shrink_to(0);
    }
    front
}

// The repeater's part.
impl Tunnels {
    pub(crate) fn has_pipes(&self) -> bool {
        !self.pipes.is_empty()
    }

    pub(super) fn pipe_from_hub(&mut self, id: LinkId, room: usize) -> Option<Vec<u8>> {
        Some(take_front(&mut self.pipes.get_mut(&id)?.from_hub, room))
    }

    fn through(&self, repeater: LinkId) -> impl Iterator<Item = LinkId> {
        self.links.range((repeater, LinkId(0))..=(repeater, LinkId(u64::MAX))).map(|(_, &id)| id)
    }

    /// The last of a pass still reaches the hub after the vehicle has gone.
    pub(crate) fn forget_pipe(&mut self, cx: &mut Context, links: &mut Links, id: LinkId) {
        let Some(mut pipe) = self.pipes.remove(&id) else { return };
        if !pipe.to_hub.is_empty() {
            links.tell_hub_of_pipe(cx, Tunnel::Bytes(id, take_front(&mut pipe.to_hub, WINDOW_BYTES as usize)));
        }
        links.tell_hub_of_pipe(cx, Tunnel::Closed(id));
        links.sendable.remove(&id);
        election::reconsider(cx);
    }

    pub(crate) fn close_pipe(&mut self, cx: &mut Context, links: &mut Links, id: LinkId) {
        if self.pipes.contains_key(&id) {
            cx.actions.push(Action::Close(id));
            self.forget_pipe(cx, links, id);
        }
    }

    pub(crate) fn close_pipes(&mut self, cx: &mut Context, links: &mut Links) {
        self.pipes.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.close_pipe(cx, links, id));
    }

    fn limit_buffers(&mut self, cx: &mut Context, links: &mut Links) {
        let sizes = || self.pipes.iter().map(|(&id, pipe)| (pipe.to_hub.len() + pipe.from_hub.len(), id));
        if sizes().map(|(bytes, _)| bytes).sum::<usize>() > MAX_BUFFERED_BYTES
            && let Some((_, fullest)) = sizes().max()
        {
            self.close_pipe(cx, links, fullest);
        }
    }

    fn open_pipe(&mut self, cx: &mut Context, links: &mut Links, dialled: Option<Address>) -> LinkId {
        let id = links.next_id();
        self.pipes.insert(id, Pipe { dialled, ..Pipe::default() });
        links.tell_hub_of_pipe(cx, if dialled.is_some() { Tunnel::Dialled(id) } else { Tunnel::Accepted(id) });
        if self.pipes.len() > MAX_PIPES {
            let unproven = self.pipes.iter().find(|(_, pipe)| pipe.answered < STRANGERS_BYTES);
            self.close_pipe(cx, links, unproven.map_or(id, |(&oldest, _)| oldest));
        }
        id
    }

    pub(crate) fn accept_for_hub(&mut self, cx: &mut Context, links: &mut Links) -> LinkId {
        links.check_on_hub(cx);
        self.open_pipe(cx, links, None)
    }

    pub(crate) fn dial_for_hub(
        &mut self,
        cx: &mut Context,
        links: &mut Links,
        address: Address,
        callee: Option<DeviceId>,
    ) {
        if self.pipes.values().all(|pipe| pipe.dialled != Some(address)) {
            let link = self.open_pipe(cx, links, Some(address));
            self.pipes.entry(link).and_modify(|pipe| pipe.callee = callee);
            cx.actions.push(Action::Dial { link, address });
        }
    }

    /// The pipes that this device has dialled, each with the device that it called and the bytes that have crossed.
    pub(crate) fn calls(&self) -> impl Iterator<Item = (LinkId, DeviceId, u64)> {
        self.pipes.iter().filter_map(|(&id, pipe)| Some((id, pipe.callee?, pipe.answered + pipe.received)))
    }

    /// Tells the hub a pipe's limit, unless that is within `slack` of what it was last told. Returns whether it is a pipe.
    pub(crate) fn limit_pipe(
        &mut self,
        cx: &mut Context,
        links: &mut Links,
        id: LinkId,
        limit: u64,
        slack: u64,
    ) -> bool {
        let Some(pipe) = self.pipes.get_mut(&id) else { return false };
        let is_understood = links.upstream.and_then(|hub| links.get(&hub)).is_some_and(|it| it.wire() >= Wire(19));
        if is_understood && pipe.limit.is_none_or(|told| told.abs_diff(limit) > slack) {
            pipe.limit = Some(limit);
            links.tell_hub_of_pipe(cx, Tunnel::Metered(id, limit));
        }
        true
    }

    /// On a hub, the limits that repeaters have set on its links.
    pub(crate) fn limits(&self) -> BTreeMap<LinkId, u64> {
        self.limits.clone()
    }

    /// Returns whether it is a pipe.
    pub(super) fn pipe_to_hub(&mut self, cx: &mut Context, links: &mut Links, id: LinkId, bytes: &[u8]) -> bool {
        let Some(pipe) = self.pipes.get_mut(&id) else { return false };
        pipe.to_hub.extend(bytes);
        pipe.received += bytes.len() as u64;
        if let Some((hub, link)) = links.upstream.and_then(|hub| Some((hub, links.get_mut(&hub)?))) {
            link.note_ready(id);
            links.sendable.insert(hub);
        }
        self.limit_buffers(cx, links);
        true
    }

    fn take_from_hub(&mut self, cx: &mut Context, links: &mut Links, message: Tunnel) -> Result<(), Fault> {
        match message {
            Tunnel::Bytes(id, bytes) => {
                if let Some(pipe) = self.pipes.get_mut(&id) {
                    pipe.answered += bytes.len() as u64;
                    pipe.from_hub.extend(bytes);
                    links.sendable.insert(id);
                    self.limit_buffers(cx, links);
                }
            }
            Tunnel::Closed(id) => self.close_pipe(cx, links, id),
            Tunnel::Accepted(_) | Tunnel::Dialled(_) | Tunnel::Metered(..) => return Err(Fault::OutOfTurn),
        }
        Ok(())
    }
}

impl Links {
    /// The host knows nothing of tunnels, so it is told of the links that carry them.
    pub(crate) fn take_sendable(&mut self) -> Vec<LinkId> {
        let mut sendable = Vec::new();
        // A tunnel is always newer than the link that carries it.
        while let Some(id) = self.sendable.pop_last() {
            match self.get(&id).and_then(|link| link.tunnel) {
                Some((repeater, _)) => {
                    self.entry(repeater).and_modify(|link| link.note_ready(id));
                    self.sendable.insert(repeater);
                }
                None => sendable.push(id),
            }
        }
        sendable.reverse();
        sendable
    }

    /// Bytes have come on a link.
    pub(super) fn acknowledge(&mut self, cx: &mut Context, id: LinkId) {
        if let Some(Link { window: Some(window), received, greeted: true, .. }) = self.get_mut(&id)
            && *received - window.to_peer >= ACKNOWLEDGE_EVERY
        {
            window.to_peer = *received;
            let message = Message::Received(*received);
            self.send(cx, id, message);
        }
    }

    pub(super) fn take_acknowledgement(&mut self, id: LinkId, received: u64) {
        if let Some(link) = self.get_mut(&id) {
            // A peer that acknowledges also waits for acknowledgements, even if this end knows of no repeater.
            let window = link.window.get_or_insert_default();
            window.by_peer = received.clamp(window.by_peer, link.sent);
            self.sendable.insert(id);
        }
    }

    fn tell_hub_of_pipe(&mut self, cx: &mut Context, message: Tunnel) {
        if let Some(hub) = self.upstream.filter(|hub| self.contains_key(hub)) {
            self.send(cx, hub, Message::Tunnel(message));
        }
    }
}

// The hub's part, and what both share.
impl Replica {
    pub(super) fn take_tunnelled(&mut self, from: LinkId, message: Tunnel) -> Result<(), Fault> {
        if self.links.upstream == Some(from) {
            return self.tunnels.take_from_hub(&mut self.cx, &mut self.links, message);
        } else if !self.hub.has_member(from) {
            return Err(Fault::OutOfTurn);
        }
        match message {
            Tunnel::Accepted(pipe) => self.open_tunnel(from, pipe, None)?,
            Tunnel::Dialled(pipe) => self.open_tunnel(from, pipe, Some((THROUGH_A_MEMBER, Bond::Far)))?,
            // Bytes may cross the word that the link has been closed.
            Tunnel::Bytes(pipe, bytes) => {
                if let Some(&id) = self.tunnels.links.get(&(from, pipe))
                    && let Err(fault) = self.take_bytes(id, &bytes)
                {
                    self.drop_link(id, fault);
                }
            }
            Tunnel::Closed(pipe) => {
                if let Some(&id) = self.tunnels.links.get(&(from, pipe)) {
                    self.forget_link(id);
                }
            }
            Tunnel::Metered(pipe, limit) => {
                self.tunnels.limits.extend(self.tunnels.links.get(&(from, pipe)).map(|&id| (id, limit)));
            }
        }
        Ok(())
    }

    fn open_tunnel(&mut self, repeater: LinkId, pipe: LinkId, dial: Option<(Address, Bond)>) -> Result<(), Fault> {
        if self.tunnels.links.contains_key(&(repeater, pipe)) || self.tunnels.through(repeater).count() > MAX_PIPES {
            return Err(Fault::Overloaded);
        }
        let id = self.add_link(dial, Some((repeater, pipe)));
        if self.links.contains_key(&id) {
            self.tunnels.links.insert((repeater, pipe), id);
        }
        Ok(())
    }

    /// A link has ended, and so have all those that went through it.
    pub(super) fn end_tunnels(&mut self, id: LinkId, link: &Link) {
        if let Some(tunnel) = link.tunnel {
            self.tunnels.links.remove(&tunnel);
            self.tunnels.limits.remove(&id);
        }
        self.tunnels.through(id).collect::<Vec<_>>().into_iter().for_each(|carried| self.forget_link(carried));
    }

    /// A piece from the next in turn of the tunnels or pipes that a link carries.
    pub(super) fn next_tunnelled(&mut self, id: LinkId) -> Option<Message> {
        loop {
            let carried = self.links.get_mut(&id)?.ready.pop_front()?;
            let (pipe, bytes) = match (self.tunnels.pipes.get_mut(&carried), self.links.get(&carried)) {
                (Some(pipe), _) => (carried, take_front(&mut pipe.to_hub, FRAME_BYTES / 2)),
                (_, Some(&Link { tunnel: Some((_, pipe)), .. })) => (pipe, self.fill(carried, FRAME_BYTES / 2)),
                _ => continue,
            };
            if !bytes.is_empty() {
                self.links.get_mut(&id)?.ready.push_back(carried);
                return Some(Message::Tunnel(Tunnel::Bytes(pipe, bytes)));
            }
        }
    }
}
