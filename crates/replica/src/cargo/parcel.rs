//! A parcel: the bodies of one lot, compressed together.

use floodline_record::{Body, Digest, MAX_WRITE_BYTES, UpdateId, inflate};
use serde::{Deserialize, Serialize};

use crate::holdings::{Lane, Lot};
use crate::log::Entry;
use crate::rows::{decode, encode};
use crate::vector::Span;

/// A parcel is closed at this size before compression. More compresses better, but is slower to read one body from.
const FULL_BYTES: usize = 128 << 10;
const MAX_BYTES: usize = 2 * FULL_BYTES + 4 * MAX_WRITE_BYTES;
const LEVEL: i32 = 9;

#[derive(Serialize, Deserialize)]
pub(crate) struct Parcel {
    pub lot: Lot,
    #[serde(with = "serde_bytes")]
    packed: Vec<u8>,
}

impl Parcel {
    /// Parcels that between them cover `span` in both lanes. `bodies` are in order, each with its place's number.
    pub fn wrap(span: Span, bodies: &[(u32, Lane, UpdateId, &Body)]) -> Vec<Self> {
        let mut parcels = Vec::new();
        for lane in Lane::BOTH {
            let (mut first, mut batch, mut bytes) = (span.first, Vec::new(), 0);
            for &(n, _, id, body) in bodies.iter().filter(|body| body.1 == lane) {
                if bytes >= FULL_BYTES {
                    parcels.push(Self::new(Lot { lane, span: Span { first, last: n - 1, ..span } }, &batch));
                    (first, batch, bytes) = (n, Vec::new(), 0);
                }
                bytes += body.bytes() + 3 * body.0.len() + 16;
                batch.push((id, body));
            }
            parcels.push(Self::new(Lot { lane, span: Span { first, ..span } }, &batch));
        }
        parcels
    }

    /// The same for one slice's entries.
    pub fn wrap_entries(entries: &[Entry]) -> Vec<Self> {
        let (first, last) = (entries[0].place, entries[entries.len() - 1].place);
        let with_body = entries.iter().filter_map(|Entry { write, place, .. }| {
            Some((place.n, Lane::of(&write.update), write.update.id, write.body.as_ref()?))
        });
        Self::wrap(Span { stream: first.stream, first: first.n, last: last.n }, &with_body.collect::<Vec<_>>())
    }

    pub fn new(lot: Lot, bodies: &[(UpdateId, &Body)]) -> Self {
        let packed = match bodies {
            [] => Vec::new(),
            _ => zstd::bulk::compress(&encode(bodies), LEVEL).expect("compressing in memory cannot fail"),
        };
        Self { lot, packed }
    }

    pub fn open(&self) -> Option<Vec<(UpdateId, Body)>> {
        if self.packed.is_empty() { Some(Vec::new()) } else { decode(&inflate(&self.packed, MAX_BYTES).ok()?) }
    }

    /// Whether it has exactly the bodies that its lot's summaries announce.
    pub fn has(&self, announced: &[(UpdateId, Digest)]) -> bool {
        let same = |bodies: Vec<(UpdateId, Body)>| {
            bodies.iter().map(|(id, body)| (*id, body.digest(*id))).eq(announced.iter().copied())
        };
        self.open().is_some_and(same)
    }
}
