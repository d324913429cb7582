//! The *short form* in which a small bundle or addendum crosses a pass in a divided fleet.
//!
//! A few texts compress badly by themselves, and nearly half of each note's proof is a summary that the peer has already.
//! So the short form leaves those summaries out, and is compressed against the loads that went before it on the link.
//! It exists only on a link. The receiver rebuilds the stored bytes, and checks them as if they had come that way.
//! See journal/short-forms.md.

use floodline_disk::Disk;
use floodline_record::{Deflater, Inflater};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::Wire;
use crate::bodies::Bundle;
use crate::bodies::addenda::{self, Address};
use crate::custody::holdings::BodyRange;
use crate::link::fault::Fault;
use crate::link::message::{Load, Offer, Prefix};
use crate::log::Log;
use crate::storage::rows::{decode, encode};

const SINCE: Wire = Wire(19);
/// A larger load compresses well enough as it is stored, and can then be finished by another carrier if it is cut.
const MAX_STORED_BYTES: usize = 24 << 10;
/// The most that one load holds before compression. It bounds the work of rebuilding it.
const MAX_PLAIN_BYTES: usize = 4 * MAX_STORED_BYTES;

/// The loads that have a short form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Shortened {
    Bundle(BodyRange),
    Addendum(Address),
}

/// Signatures are compressed apart from texts, whose letters' frequencies they would blur.
#[derive(Serialize, Deserialize)]
struct ShortForm {
    /// Of the stored bytes. The receiver may have another history of the stream, or another version of the compressor.
    fingerprint: [u8; 8],
    signatures: ByteBuf,
    texts: ByteBuf,
}

/// One device's end of a link, in both directions. Each compressor is made when it is first needed.
pub(super) struct ShortForms {
    is_in_wire_version: bool,
    is_worth_sending: bool,
    /// A load could not be rebuilt, so all later ones are asked for as they are stored.
    has_failed: bool,
    sent: Option<Deflater>,
    received: Option<Inflater>,
}

impl From<Shortened> for Load {
    fn from(shortened: Shortened) -> Self {
        match shortened {
            Shortened::Bundle(body_range) => Self::Bundle(body_range),
            Shortened::Addendum(address) => Self::Addendum(address),
        }
    }
}

impl Shortened {
    fn of(load: Load) -> Option<Self> {
        match load {
            Load::Bundle(body_range) => Some(Self::Bundle(body_range)),
            Load::Addendum(address) => Some(Self::Addendum(address)),
            _ => None,
        }
    }

    /// The load's encoded signatures, and its texts.
    fn split(self, (disk, log): (&dyn Disk, &Log), stored: &[u8]) -> Option<[Vec<u8>; 2]> {
        match self {
            Self::Bundle(_) => {
                let (signatures, texts) = decode::<Bundle>(stored)?.split(MAX_PLAIN_BYTES)?;
                Some([encode(&signatures), texts])
            }
            Self::Addendum(Address { span, .. }) => {
                let segment = log.summaries_at(disk, span.end())?;
                let (proofs, texts) = addenda::split(stored, &log.checks, &segment, MAX_PLAIN_BYTES)?;
                Some([encode(&proofs), texts])
            }
        }
    }

    fn join(self, (disk, log): (&dyn Disk, &Log), [signatures, texts]: &[Vec<u8>; 2]) -> Option<Vec<u8>> {
        match self {
            Self::Bundle(body_range) => Some(encode(&Bundle::join(body_range, decode(signatures)?, texts))),
            Self::Addendum(Address { span, .. }) => {
                let segment = log.summaries_at(disk, span.end())?;
                addenda::join(decode(signatures)?, texts, &log.checks, &segment, MAX_PLAIN_BYTES)
            }
        }
    }
}

impl ShortForms {
    pub fn new(wire: Wire, is_worth_sending: bool) -> Self {
        Self { is_in_wire_version: wire >= SINCE, is_worth_sending, has_failed: false, sent: None, received: None }
    }

    /// The empty prefix that asks for an offered load as it is stored, if this device could not rebuild that.
    pub fn decline(&self, log: &Log, offer: Offer) -> Option<Prefix> {
        let lacks_summaries = matches!(offer.load, Load::Addendum(it) if !log.has_summaries(it.span));
        let may_come_short = self.is_in_wire_version && Shortened::of(offer.load).is_some();
        (may_come_short && (self.has_failed || lacks_summaries)).then(|| Prefix::of(&[]))
    }

    /// Nothing if the load should go as it is `stored`. Otherwise all of the result must be sent next.
    pub fn shorten(&mut self, held: (&dyn Disk, &Log), load: Load, stored: &[u8]) -> Option<(Shortened, Vec<u8>)> {
        let is_due = self.is_in_wire_version && self.is_worth_sending && stored.len() <= MAX_STORED_BYTES;
        let shortened = Shortened::of(load).filter(|_| is_due)?;
        // What this device cannot rebuild, as when another build compressed it, the peer would not rebuild either.
        let parts =
            shortened.split(held, stored).filter(|parts| shortened.join(held, parts).is_some_and(|it| it == stored))?;
        let stream = self.sent.get_or_insert_default();
        let [signatures, texts] = parts.map(|part| stream.deflate(&part).into());
        Some((shortened, encode(&ShortForm { fingerprint: Prefix::of(stored).fingerprint, signatures, texts })))
    }

    /// The load's stored bytes, which are not verified yet. Nothing if it must be asked for again.
    pub fn restore(
        &mut self,
        held: (&dyn Disk, &Log),
        shortened: Shortened,
        bytes: &[u8],
    ) -> Result<Option<Vec<u8>>, Fault> {
        let form: ShortForm = decode(bytes).filter(|_| self.is_in_wire_version).ok_or(Fault::Garbled)?;
        let stream = self.received.get_or_insert_default();
        let mut inflate = |packed: &[u8]| stream.inflate(packed, MAX_PLAIN_BYTES).map_err(|_| Fault::Garbled);
        let parts = [inflate(&form.signatures)?, inflate(&form.texts)?];
        let stored = shortened.join(held, &parts).filter(|it| Prefix::of(it).fingerprint == form.fingerprint);
        self.has_failed |= stored.is_none();
        Ok(stored)
    }
}

#[cfg(test)]
mod golden {
    use super::*;

    #[test]
    fn a_short_form_keeps_its_layout() {
        floodline_golden::assert_layout::<ShortForm>("short-form");
        floodline_golden::assert_layout::<addenda::Proofs>("short-addendum");
        floodline_golden::assert_layout::<floodline_custody::bundle::Signatures>("short-bundle");
    }
}
