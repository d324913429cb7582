//! The rows in which a device keeps its own texts: whole writes in the outbox, and bodies in the cache.
//!
//! A text is stored as it is, and compressed only once the device needs the room. So a write costs no more time for it.

use floodline_record::{Body, MAX_WRITE_BYTES, deflate_quickly, inflate};
use serde::de::Error;
use serde::{Deserialize, Deserializer};
use serde_bytes::ByteBuf;

use crate::log::Handed;
use crate::storage::rows::{decode, encode};
use crate::storage::trailing::Trailing;

/// A shorter text gains too little from compression.
const SHORTEST_COMPRESSED: usize = 256;

/// Nothing if that would not be shorter.
fn compressed(body: &Body) -> Option<ByteBuf> {
    let plain = Some(encode(body)).filter(|plain| plain.len() >= SHORTEST_COMPRESSED)?;
    Some(ByteBuf::from(deflate_quickly(&plain))).filter(|packed| packed.len() + 8 < plain.len())
}

fn decompressed<E: Error>(packed: &[u8]) -> Result<Body, E> {
    let body = inflate(packed, 4 * MAX_WRITE_BYTES).ok().and_then(|plain| decode(&plain));
    body.ok_or_else(|| E::custom("the text cannot be decompressed"))
}

/// The row is the body, or else an empty one and then the compressed body.
pub(crate) struct StoredBody(pub Body);

impl StoredBody {
    pub fn compressed_row(body: &Body) -> Vec<u8> {
        compressed(body).map_or_else(|| encode(body), |packed| encode(&(Body(Vec::new()), Trailing(Some(packed)))))
    }
}

impl<'de> Deserialize<'de> for StoredBody {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (plain, Trailing(packed)): (Body, Trailing<ByteBuf>) = Deserialize::deserialize(deserializer)?;
        packed.map_or(Ok(plain), |packed| decompressed(&packed)).map(Self)
    }
}

/// The row is the whole write, or from format 17, the write without its text and then the compressed text.
/// The flag says which.
pub(crate) struct StoredWrite(pub Handed, pub bool);

impl StoredWrite {
    /// Leaves the write as it was.
    pub fn compressed_row(handed: &mut Handed) -> Vec<u8> {
        let Some(packed) = handed.write.body.as_ref().and_then(compressed) else { return encode(handed) };
        let body = handed.write.body.take();
        let row = encode(&(&*handed, Trailing(Some(packed))));
        handed.write.body = body;
        row
    }

    /// The row with its write changed, if `change` says that it has changed it.
    pub fn rewritten(row: &[u8], change: impl FnOnce(&mut Handed) -> bool) -> Option<Vec<u8>> {
        let Self(mut handed, _) = decode(row)?;
        change(&mut handed).then(|| Self::compressed_row(&mut handed))
    }
}

impl<'de> Deserialize<'de> for StoredWrite {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (mut handed, Trailing(packed)): (Handed, Trailing<ByteBuf>) = Deserialize::deserialize(deserializer)?;
        if let Some(packed) = &packed {
            handed.write.body = Some(decompressed(packed)?);
        }
        Ok(Self(handed, packed.is_some()))
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::Table;
    use floodline_fleet::Role::Handheld;
    use serde_json::json;

    use super::*;
    use crate::testbed::Testbed;

    fn prose(n: usize) -> serde_json::Value {
        json!({"name": "Ana Ruiz", "text": format!("Seen at mill {n}. ").repeat(1000)})
    }

    #[test]
    fn a_phone_compresses_its_texts_before_it_refuses_a_write() {
        let mut bed = Testbed::new(&[Handheld]);
        bed.devices[0].cx.disk = Box::new(floodline_disk::MemoryDisk::new(1_000_000));
        bed.restart(0, false);
        let ids = Vec::from_iter((0..150).map(|n| bed.create(0, prose(n))));
        assert!(bed.devices[0].cx.disk.get(Table::Outbox, &0_u64.to_be_bytes()).unwrap().len() < 600);
        bed.restart(0, false);
        assert_eq!(bed.read(0, ids[0]).unwrap().fields["text"][0].value, prose(0)["text"]);
    }

    #[test]
    fn parity_rebuilds_a_row_that_has_been_compressed() {
        let mut bed = Testbed::new(&[Handheld]);
        bed.restart(0, false);
        // It is still looking for a hub, so the write has no position, and parity covers it.
        let id = bed.create(0, prose(0));
        let crate::Replica { outbox, cx, .. } = &mut bed.devices[0];
        let (whole, key) = (outbox.handed(&*cx.disk, id).unwrap(), 0_u64.to_be_bytes());
        assert!(cx.disk.bytes(Table::Parity) > 15_000 && outbox.compress_next(&mut *cx.disk));
        cx.disk.delete(Table::Outbox, &key);
        crate::member::Outbox::rebuild_rows(&mut *cx.disk);
        assert!(cx.disk.get(Table::Outbox, &key).unwrap().len() < 600);
        assert_eq!(outbox.handed(&*cx.disk, id), Some(whole));
    }

    #[test]
    fn a_cached_text_is_read_whether_or_not_it_was_stored_compressed() {
        let body = Body(vec![floodline_record::Json::new(&json!("Seen at the mill. ".repeat(200)))]);
        assert!(StoredBody::compressed_row(&body).len() < 100);
        for row in [StoredBody::compressed_row(&body), encode(&body)] {
            assert_eq!(decode::<StoredBody>(&row).unwrap().0, body);
        }
    }

    #[test]
    fn a_row_whose_text_is_damaged_does_not_pass_for_a_write_without_one() {
        let mut bed = Testbed::new(&[Handheld]);
        let id = bed.create(0, prose(0));
        let row = StoredWrite::compressed_row(&mut bed.devices[0].outbox.handed(&*bed.devices[0].cx.disk, id).unwrap());
        let mut garbled = row.clone();
        garbled[row.len() - 20..].fill(0xff);
        assert!(decode::<StoredWrite>(&garbled).is_none() && decode::<StoredWrite>(&row[..row.len() - 1]).is_none());
    }
}
