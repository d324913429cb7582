//! This device's receipts for what it holds, which go to its hub and to any other camp's hub that has asked.

use std::collections::BTreeSet;

use floodline_fleet::Enrolment;

use crate::bodies::BodyStore;
use crate::context::Context;
use crate::custody::Receipt;
use crate::link::message::{SyncMessage, ToHub};
use crate::link::{LOCAL, Links};
use crate::log::indexed::IndexedLog;
use crate::storage::log_holes::Holes;
use crate::sync::Exchanges;
use crate::version::{Span, Stream};

/// Every run of a hub leaves a stream for good, so a member that joins gives receipts for only this many unasked.
const MAX_UNASKED: usize = 1 << 10;

#[derive(Clone, Copy)]
pub(crate) struct ReceiptSigner<'a> {
    pub enrolment: &'a Enrolment,
    pub log: &'a IndexedLog,
    pub log_holes: &'a Holes,
    pub body_store: &'a BodyStore,
}

/// Borrows a [`ReceiptSigner`] field by field, which leaves the replica's links free to send with.
macro_rules! signer {
    ($replica:expr) => {
        $crate::hub::ReceiptSigner {
            enrolment: &$replica.enrolment,
            log: &$replica.log,
            log_holes: &$replica.log_holes,
            body_store: &$replica.body_store,
        }
    };
}
pub(crate) use signer;

impl ReceiptSigner<'_> {
    pub fn sign(&self, stream: Stream) -> Receipt {
        let holdings = self.log_holes.pledgeable(self.log, &self.body_store.held().within(stream));
        Receipt::sign(&self.enrolment.secret, self.enrolment.certificate.claims.device, holdings)
    }

    /// A member's part: a receipt for each stream of which it now holds more.
    pub(crate) fn give_receipts(
        &self,
        cx: &mut Context,
        links: &mut Links,
        exchanges: &Exchanges,
        streams: BTreeSet<Stream>,
    ) {
        self.pass_on_own_receipts(cx, links, exchanges, &streams);
        if let Some(hub) = links.upstream.filter(|&hub| hub != LOCAL) {
            for stream in streams {
                links.send(cx, hub, ToHub::Receipt(self.sign(stream)));
            }
        }
    }

    /// A member's receipts for the latest streams that it holds. Its hub asks for any other that a writer awaits.
    pub(crate) fn give_latest_receipts(&self, cx: &mut Context, links: &mut Links, exchanges: &Exchanges) {
        let mut streams: BTreeSet<_> = self.body_store.held().streams().collect();
        if streams.len() > MAX_UNASKED {
            let (held, mut latest_first) = (std::mem::take(&mut streams), self.log.items_from(0).rev());
            while streams.len() < MAX_UNASKED
                && let Some((_, item)) = latest_first.next()
            {
                streams.extend(held.get(&item.span.stream));
            }
            drop(latest_first);
            links.tell_hub(cx, ToHub::MoreReceipts);
        }
        self.give_receipts(cx, links, exchanges, streams);
    }

    pub(crate) fn give_asked_receipts(
        &self,
        cx: &mut Context,
        links: &mut Links,
        exchanges: &Exchanges,
        streams: Vec<Stream>,
    ) {
        let is_held = |&stream: &Stream| self.body_store.has_any_of(Span { stream, first: 1, last: u32::MAX });
        self.give_receipts(cx, links, exchanges, streams.into_iter().filter(is_held).collect());
    }

    pub(super) fn pass_on_own_receipts(
        &self,
        cx: &mut Context,
        links: &mut Links,
        exchanges: &Exchanges,
        streams: &BTreeSet<Stream>,
    ) {
        for &stream in streams {
            for id in exchanges.wanting_receipts(stream) {
                links.send(cx, id, SyncMessage::Receipt(self.sign(stream)));
            }
        }
    }
}
