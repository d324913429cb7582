//! One copy in memory of each large value, however many disks hold it. Each disk is still charged in full.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

/// Below this, a shared entry would cost about as much as it saves.
const SHARED_FROM_BYTES: usize = 64;
const SHARDS: usize = 256;

/// A value this short takes no more room in its row than a pointer would.
const INLINE_BYTES: usize = 22;
/// The longest that a `u32` can be as a varint.
const HOUR_BYTES: usize = 5;

#[derive(Clone)]
pub enum Value {
    Inline(u8, [u8; INLINE_BYTES]),
    Allocated(Arc<[u8]>),
    /// See [`Values::share_dated`].
    Dated(u8, [u8; HOUR_BYTES], Arc<[u8]>),
}

impl From<&[u8]> for Value {
    fn from(value: &[u8]) -> Self {
        let mut bytes = [0; INLINE_BYTES];
        let Some(start) = bytes.get_mut(..value.len()) else { return Self::Allocated(value.into()) };
        start.copy_from_slice(value);
        Self::Inline(value.len() as u8, bytes)
    }
}

impl Value {
    fn parts(&self) -> (&[u8], &[u8]) {
        match self {
            Self::Inline(length, bytes) => (&[], &bytes[..usize::from(*length)]),
            Self::Allocated(bytes) => (&[], bytes),
            Self::Dated(length, hour, rest) => (&hour[..usize::from(*length)], rest),
        }
    }

    pub fn len(&self) -> usize {
        let (start, rest) = self.parts();
        start.len() + rest.len()
    }

    pub fn bytes(&self) -> Cow<'_, [u8]> {
        match self.parts() {
            ([], whole) => whole.into(),
            (start, rest) => [start, rest].concat().into(),
        }
    }
}

pub struct Values(Vec<Mutex<Shard>>);

#[derive(Default)]
struct Shard {
    values: HashMap<u64, Arc<[u8]>>,
    /// Bytes kept at the last sweep, and added since.
    kept: usize,
    added: usize,
}

impl Default for Values {
    fn default() -> Self {
        Self((0..SHARDS).map(|_| Mutex::default()).collect())
    }
}

impl Values {
    /// For a row of the index, which starts with the hour at which its device last changed it. Shelters get the same news
    /// at different hours, and the rest of their rows is the same.
    pub fn share_dated(&self, value: &[u8]) -> Value {
        let Ok((_, rest)) = postcard::take_from_bytes::<u32>(value) else { return self.share(value) };
        let Value::Allocated(shared) = self.share(rest) else { return value.into() };
        let (length, mut hour) = (value.len() - rest.len(), [0; HOUR_BYTES]);
        hour[..length].copy_from_slice(&value[..length]);
        Value::Dated(length as u8, hour, shared)
    }

    pub fn share(&self, value: &[u8]) -> Value {
        if value.len() < SHARED_FROM_BYTES {
            return value.into();
        }
        let hash = xxh3_64(value);
        let mut shard = self.0[hash as usize % SHARDS].lock();
        if let Some(shared) = shard.values.get(&hash).filter(|shared| ***shared == *value) {
            return Value::Allocated(shared.clone());
        }
        if shard.added > shard.kept / 8 + (64 << 10) {
            shard.values.retain(|_, shared| Arc::strong_count(shared) > 1);
            (shard.kept, shard.added) = (shard.values.values().map(|shared| shared.len()).sum(), 0);
        }
        shard.added += value.len();
        Value::Allocated(shard.values.entry(hash).insert_entry(value.into()).get().clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_that_differ_only_in_their_hour_are_kept_once_and_take_no_more_room_in_a_page() {
        let (values, record) = (Values::default(), [7; 200]);
        let rows = [0_u32, 300, u32::MAX].map(|hour| [&postcard::to_stdvec(&hour).unwrap()[..], &record].concat());
        let shared = rows.each_ref().map(|row| values.share_dated(row));
        for (value, row) in shared.iter().zip(&rows) {
            assert_eq!((&*value.bytes(), value.len()), (&row[..], row.len()));
            assert!(std::ptr::eq(value.parts().1, shared[0].parts().1));
        }
        assert_eq!(size_of::<Value>(), 24);
    }
}
