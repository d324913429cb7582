//! One copy in memory of each large value, however many disks hold it. Each disk is still charged in full.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

/// Below this, a shared entry would cost about as much as it saves.
const SHARED_FROM_BYTES: usize = 64;
const SHARDS: usize = 256;

/// A value this short takes no more room in its row than a pointer would.
const INLINE_BYTES: usize = 22;

#[derive(Clone)]
pub enum Value {
    Inline(u8, [u8; INLINE_BYTES]),
    Allocated(Arc<[u8]>),
}

impl From<&[u8]> for Value {
    fn from(value: &[u8]) -> Self {
        let mut bytes = [0; INLINE_BYTES];
        let Some(start) = bytes.get_mut(..value.len()) else { return Self::Allocated(value.into()) };
        start.copy_from_slice(value);
        Self::Inline(value.len() as u8, bytes)
    }
}

impl std::ops::Deref for Value {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Inline(length, bytes) => &bytes[..usize::from(*length)],
            Self::Allocated(bytes) => bytes,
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
    pub fn share(&self, value: &[u8]) -> Value {
        if value.len() < SHARED_FROM_BYTES {
            return value.into();
        }
        let hash = xxh3_64(value);
        let mut shard = self.0[hash as usize % SHARDS].lock();
        if let Some(shared) = shard.values.get(&hash).filter(|shared| ***shared == *value) {
            return Value::Allocated(shared.clone());
        }
        if shard.added > shard.kept / 4 + (64 << 10) {
            shard.values.retain(|_, shared| Arc::strong_count(shared) > 1);
            (shard.kept, shard.added) = (shard.values.values().map(|shared| shared.len()).sum(), 0);
        }
        shard.added += value.len();
        Value::Allocated(shard.values.entry(hash).insert_entry(value.into()).get().clone())
    }
}
