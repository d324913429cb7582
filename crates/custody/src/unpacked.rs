//! The bodies that were lately taken out of bundles. Reading one means decompressing all of its bundle, and a camp
//! reads its few busy records over and over. An export reads a bundle's bodies one after another.

use std::collections::BTreeMap;

use floodline_context::rows::decode;
use floodline_record::{Body, UpdateId};

use super::bundle::{Bundle, Inflated};

/// A device keeps a byte for every so many of its disk, which is 32 KB on a handheld, and at most this many.
const DISK_BYTES_A_BYTE: u64 = 2048;
const MAX_BYTES: u64 = 8 << 20;
/// About what a body, and each value in it, takes in memory besides its text.
const OVERHEAD_BYTES: usize = 64;

/// When `newer` has half the bytes, it takes the place of `older`.
#[derive(Default)]
pub struct Unpacked {
    newer: BTreeMap<UpdateId, Body>,
    older: BTreeMap<UpdateId, Body>,
    newer_bytes: u64,
    /// The row that was decompressed last, on a device with the memory for it.
    last: Option<(Vec<u8>, Inflated)>,
}

fn budget(disk_bytes: u64) -> u64 {
    (disk_bytes / DISK_BYTES_A_BYTE).min(MAX_BYTES)
}

impl Unpacked {
    /// One body of the bundle that is stored as `row`.
    pub fn body_in(&mut self, row: Vec<u8>, id: UpdateId, disk_bytes: u64) -> Option<Body> {
        let mut last = self.last.take();
        let body = self.get_or(id, disk_bytes, || {
            if last.as_ref().is_none_or(|(opened, _)| *opened != row) {
                last = decode::<Bundle>(&row)?.inflate().map(|inflated| (row, inflated));
            }
            last.as_ref()?.1.body(id)
        });
        self.last = last.filter(|(row, inflated)| (row.len() + inflated.bytes()) as u64 <= budget(disk_bytes) / 2);
        body
    }

    fn get_or(&mut self, id: UpdateId, disk_bytes: u64, unpack: impl FnOnce() -> Option<Body>) -> Option<Body> {
        if let Some(body) = self.newer.get(&id) {
            return Some(body.clone());
        }
        let body = self.older.remove(&id).or_else(unpack)?;
        let bytes = (body.bytes() + OVERHEAD_BYTES * (1 + body.0.len())) as u64;
        let half = budget(disk_bytes) / 2;
        if bytes <= half {
            if self.newer_bytes + bytes > half {
                (self.older, self.newer_bytes) = (std::mem::take(&mut self.newer), 0);
            }
            self.newer.insert(id, body.clone());
            self.newer_bytes += bytes;
        }
        Some(body)
    }
}

#[cfg(test)]
mod tests {
    use floodline_context::rows::encode;
    use floodline_context::version::{Span, Stream};
    use floodline_record::Json;

    use super::*;
    use crate::holdings::{BodyRange, Lane};

    #[test]
    fn a_large_device_decompresses_a_bundle_once_for_all_its_bodies() {
        let id = |seq| UpdateId { seq, ..UpdateId::default() };
        let body = |seq| Body(vec![Json::new(&format!("{seq:20000}").into())]);
        let range = BodyRange { lane: Lane::Creates, span: Span { stream: Stream::default(), first: 1, last: 2 } };
        let row = |first| encode(&Bundle::new(range, &[(id(first), &body(first)), (id(first + 1), &body(first + 1))]));
        for (disk_bytes, is_kept) in [(1 << 30, true), (64 << 20, false)] {
            let mut unpacked = Unpacked::default();
            assert_eq!(unpacked.body_in(row(1), id(1), disk_bytes), Some(body(1)));
            assert_eq!(unpacked.body_in(row(3), id(3), disk_bytes), Some(body(3)));
            // An empty row cannot be decompressed, so it gives a body only if that is not tried.
            unpacked.last.iter_mut().for_each(|(row, _)| row.clear());
            assert_eq!(unpacked.body_in(Vec::new(), id(4), disk_bytes), is_kept.then(|| body(4)));
        }
    }

    #[test]
    fn a_busy_body_stays_while_others_pass_through() {
        let (mut unpacked, disk_bytes) = (Unpacked::default(), 64 << 20);
        let id = |seq| UpdateId { seq, ..UpdateId::default() };
        let body = |seq| Some(Body(vec![Json::new(&format!("{seq:1000}").into())]));
        unpacked.get_or(id(0), disk_bytes, || body(0));
        for seq in 1..1000 {
            assert_eq!(unpacked.get_or(id(seq), disk_bytes, || body(seq)), body(seq));
            assert_eq!(unpacked.get_or(id(0), disk_bytes, || None), body(0));
        }
        assert!(unpacked.newer.len() + unpacked.older.len() <= 32);
    }
}
