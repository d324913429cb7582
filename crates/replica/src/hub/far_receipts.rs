//! Receipts from another camp's keepers.
//!
//! A handheld's receipts go only to its own hub. A vehicle that is parked in a camp, or a laptop that is visiting it,
//! is a hub itself, and its writes are held by that camp. So it asks the camp's hub to pass those receipts on.

use std::collections::BTreeMap;

use floodline_record::DeviceId;

use super::evidence::MAX_RECEIPTS;
use super::{Hub, ReceiptSigner};
use crate::context::Context;
use crate::custody::Receipt;
use crate::link::Links;
use crate::link::fault::Fault;
use crate::link::message::SyncMessage;
use crate::membership::Membership;
use crate::sync::Exchanges;
use crate::timers::Timer;
use crate::version::{Position, Stream};
use crate::{LinkId, Millis};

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

    pub(super) fn ask_for_receipts(&self, cx: &mut Context, links: &mut Links, exchanges: &mut Exchanges) {
        for id in exchanges.keys().copied().filter(|&id| links.is_to_another_camp(id)).collect::<Vec<_>>() {
            let Some(exchange) = exchanges.get_mut(&id) else { continue };
            let unmarked = self.ledger.unmarked().map(|position| position.stream);
            let asked = &mut exchange.receipts_asked;
            let streams: Vec<_> =
                unmarked.filter(|&stream| asked.len() < MAX_RECEIPTS && asked.insert(stream)).collect();
            if !streams.is_empty() {
                links.send(cx, id, SyncMessage::WantReceipts(streams));
            }
        }
    }

    pub(crate) fn share_receipts(
        &self,
        receipt_signer: ReceiptSigner,
        cx: &mut Context,
        links: &mut Links,
        exchanges: &mut Exchanges,
        id: LinkId,
        streams: Vec<Stream>,
    ) -> Result<(), Fault> {
        for stream in streams {
            let wanted = &mut exchanges.get_mut(&id).ok_or(Fault::OutOfTurn)?.receipts_wanted;
            if wanted.len() >= MAX_RECEIPTS {
                return Err(Fault::Overloaded);
            }
            if wanted.insert(stream) {
                let mut receipts: Vec<_> = self.ledger.receipts_for(stream).cloned().collect();
                receipts.push(receipt_signer.sign(stream));
                receipts.into_iter().for_each(|receipt| links.send(cx, id, SyncMessage::Receipt(receipt)));
            }
        }
        Ok(())
    }

    pub(crate) fn take_far_receipt(
        &mut self,
        membership: &Membership,
        exchanges: &Exchanges,
        from: LinkId,
        receipt: Receipt,
    ) -> Result<(), Fault> {
        let is_asked = |stream: &Stream| exchanges.get(&from).is_some_and(|it| it.receipts_asked.contains(stream));
        let Some(stream) = receipt.holdings.streams().next().filter(is_asked) else { return Ok(()) };
        receipt.verify(membership)?;
        self.far_receipts.0.insert((stream, receipt.holder), (from, receipt));
        self.ledger.review_from(Position { stream, n: 0 });
        Ok(())
    }
}

impl Exchanges {
    pub(super) fn wanting_receipts(&self, stream: Stream) -> Vec<LinkId> {
        let wanting = self.iter().filter(|(_, exchange)| exchange.receipts_wanted.contains(&stream));
        wanting.map(|(&id, _)| id).collect()
    }

    pub(super) fn pass_on_receipt(&self, cx: &mut Context, links: &mut Links, stream: Stream, receipt: &Receipt) {
        self.wanting_receipts(stream)
            .into_iter()
            .for_each(|id| links.send(cx, id, SyncMessage::Receipt(receipt.clone())));
    }
}
