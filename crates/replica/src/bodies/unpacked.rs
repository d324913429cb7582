//! The bodies that were lately taken out of bundles. Reading one means decompressing all of its bundle, and a camp
//! reads its few busy records over and over.

use std::collections::BTreeMap;

use floodline_record::{Body, UpdateId};

/// A device keeps a byte for every so many of its disk, which is 32 KB on a handheld, and at most this many.
const DISK_BYTES_A_BYTE: u64 = 2048;
const MAX_BYTES: u64 = 8 << 20;
/// About what a body, and each value in it, takes in memory besides its text.
const OVERHEAD_BYTES: usize = 64;

/// When `newer` has half the bytes, it takes the place of `older`.
#[derive(Default)]
pub(super) struct Unpacked {
    newer: BTreeMap<UpdateId, Body>,
    older: BTreeMap<UpdateId, Body>,
    newer_bytes: u64,
}

impl Unpacked {
    pub fn get_or(&mut self, id: UpdateId, disk_bytes: u64, unpack: impl FnOnce() -> Option<Body>) -> Option<Body> {
        if let Some(body) = self.newer.get(&id) {
            return Some(body.clone());
        }
        let body = self.older.remove(&id).or_else(unpack)?;
        let bytes = (body.bytes() + OVERHEAD_BYTES * (1 + body.0.len())) as u64;
        let half = (disk_bytes / DISK_BYTES_A_BYTE).min(MAX_BYTES) / 2;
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
    use floodline_record::Json;

    use super::*;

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
