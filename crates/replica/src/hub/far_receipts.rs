//! Receipts from another camp's keepers.
//!
//! A handheld's receipts go only to its own hub. A vehicle that is parked in a camp, or a laptop that is visiting it,
//! is a hub itself, and its writes are held by that camp. So it asks the camp's hub to pass those receipts on.

use std::collections::{BTreeMap, BTreeSet};

use floodline_record::DeviceId;

use super::Hub;
use super::evidence::MAX_RECEIPTS;
use crate::context::Context;
use crate::custody::Receipt;
use crate::link::Links;
use crate::link::fault::Fault;
use crate::link::message::SyncMessage;
use crate::sync::Exchanges;
use crate::timers::Timer;
use crate::version::{Position, Stream};
use crate::{LinkId, Millis, Replica};

/// Each holder's latest receipt for each stream, with the link that it came by.
#[derive(Default)]
pub(super) struct FarReceipts(BTreeMap<(Stream, DeviceId), (LinkId, Receipt)>);

impl FarReceipts {
    pub fn of(&self, stream: Stream) -> impl Iterator<Item = &Receipt> {
        self.0.range((stream, DeviceId(0))..=(stream, DeviceId(u32::MAX))).map(|(_, (_, receipt))| receipt)
    }
}

impl Hub {
    pub fn forget_far_receipts(&mut self, link: LinkId) {
        self.far_receipts.0.retain(|_, (from, _)| *from != link);
    }

    /// A peer may now hold writes that this device awaits.
    pub(crate) fn ask_for_receipts_soon(&mut self, cx: &mut Context, links: &Links, id: LinkId) {
        if links.is_to_another_camp(id) && self.awaited().next().is_some() {
            cx.timers.set(Timer::Evidence, cx.now + Millis::seconds(1));
        }
    }
}

impl Exchanges {
    fn wanting_receipts(&self, stream: Stream) -> Vec<LinkId> {
        let wanting = self.iter().filter(|(_, exchange)| exchange.receipts_wanted.contains(&stream));
        wanting.map(|(&id, _)| id).collect()
    }
}

impl Replica {
    pub(super) fn ask_for_receipts(&mut self) {
        for id in self.exchanges.keys().copied().filter(|&id| self.links.is_to_another_camp(id)).collect::<Vec<_>>() {
            let Some(exchange) = self.exchanges.get_mut(&id) else { continue };
            let unmarked = self.hub.ledger.unmarked().map(|position| position.stream);
            let asked = &mut exchange.receipts_asked;
            let streams: Vec<_> =
                unmarked.filter(|&stream| asked.len() < MAX_RECEIPTS && asked.insert(stream)).collect();
            if !streams.is_empty() {
                self.send(id, SyncMessage::WantReceipts(streams));
            }
        }
    }

    pub(crate) fn share_receipts(&mut self, id: LinkId, streams: Vec<Stream>) -> Result<(), Fault> {
        for stream in streams {
            let wanted = &mut self.exchanges.get_mut(&id).ok_or(Fault::OutOfTurn)?.receipts_wanted;
            if wanted.len() >= MAX_RECEIPTS {
                return Err(Fault::Overloaded);
            }
            if wanted.insert(stream) {
                let mut receipts: Vec<_> = self.hub.ledger.receipts_for(stream).cloned().collect();
                receipts.push(self.own_receipt(stream));
                receipts.into_iter().for_each(|receipt| self.send(id, SyncMessage::Receipt(receipt)));
            }
        }
        Ok(())
    }

    pub(super) fn pass_on_receipt(&mut self, stream: Stream, receipt: &Receipt) {
        self.exchanges
            .wanting_receipts(stream)
            .into_iter()
            .for_each(|id| self.send(id, SyncMessage::Receipt(receipt.clone())));
    }

    pub(super) fn pass_on_own_receipts(&mut self, streams: &BTreeSet<Stream>) {
        for &stream in streams {
            for id in self.exchanges.wanting_receipts(stream) {
                self.send(id, SyncMessage::Receipt(self.own_receipt(stream)));
            }
        }
    }

    pub(crate) fn take_far_receipt(&mut self, from: LinkId, receipt: Receipt) -> Result<(), Fault> {
        let is_asked = |stream: &Stream| self.exchanges.get(&from).is_some_and(|it| it.receipts_asked.contains(stream));
        let Some(stream) = receipt.holdings.streams().next().filter(is_asked) else { return Ok(()) };
        receipt.verify(&self.membership)?;
        self.hub.far_receipts.0.insert((stream, receipt.holder), (from, receipt));
        self.hub.ledger.review_from(Position { stream, n: 0 });
        Ok(())
    }
}
