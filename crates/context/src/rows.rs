//! Typed rows on a disk of bytes.

use floodline_disk::{Disk, Table};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // Most keys, rows and messages fit in this much, and are then allocated only once.
    postcard::to_extend(value, Vec::with_capacity(96)).expect("our own types always encode")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}

/// A short fingerprint, for telling whether two devices have the same thing.
pub fn fingerprint<T: Serialize + ?Sized>(value: &T) -> [u8; 8] {
    let mut fingerprint = [0; 8];
    blake3::Hasher::new().update(&encode(value)).finalize_xof().fill(&mut fingerprint);
    fingerprint
}

pub trait Rows: Disk {
    /// A row that does not decode is damage. It reads as absent only until the next commit, which fails.
    fn decode_row<T: DeserializeOwned>(&self, table: Table, key: &[u8], row: &[u8]) -> Option<T> {
        let value = decode(row);
        if value.is_none() {
            self.report_undecodable(table, key);
        }
        value
    }

    fn load<T: DeserializeOwned>(&self, table: Table, key: &[u8]) -> Option<T> {
        self.decode_row(table, key, &self.get(table, key)?)
    }

    fn save<T: Serialize + ?Sized>(&mut self, table: Table, key: &[u8], value: &T) {
        self.put(table, key, &encode(value));
    }

    /// Visits every row whose key starts with `prefix`, with the rest of its key.
    fn each<T: DeserializeOwned>(&self, table: Table, prefix: &[u8], mut visit: impl FnMut(&[u8], T)) {
        let mut undecodable = Vec::new();
        self.scan(table, prefix, &mut |key, value| {
            let Some(rest) = key.strip_prefix(prefix) else { return false };
            match decode(value) {
                Some(value) => visit(rest, value),
                None => undecodable.push(key.to_vec()),
            }
            true
        });
        undecodable.iter().for_each(|key| self.report_undecodable(table, key));
    }

    fn keys(&self, table: Table, prefix: &[u8]) -> Vec<Vec<u8>> {
        let mut keys = Vec::new();
        self.scan(table, prefix, &mut |key, _| {
            keys.extend(key.starts_with(prefix).then(|| key.to_vec()));
            key.starts_with(prefix)
        });
        keys
    }

    fn clear(&mut self, table: Table, prefix: &[u8]) {
        for key in self.keys(table, prefix) {
            self.delete(table, &key);
        }
    }
}

impl<D: Disk + ?Sized> Rows for D {}

/// Reads a key that is a big-endian number.
pub fn number_in(key: &[u8]) -> u64 {
    key.try_into().map_or(0, u64::from_be_bytes)
}
