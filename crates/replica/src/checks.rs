//! Lets replicas in one process do each costly check once between them.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

type Passed = BTreeMap<[u8; 32], Arc<dyn Any + Send + Sync>>;

/// Results of checks on immutable bytes: signatures, slices and parcels. All who share one must be of one fleet.
#[derive(Clone, Default)]
pub struct Checks(Option<Arc<[Mutex<Passed>]>>);

const SHARDS: usize = 64;

impl Checks {
    /// Remembers what has passed. The default remembers nothing.
    pub fn remembering() -> Self {
        Self(Some((0..SHARDS).map(|_| Mutex::default()).collect()))
    }

    /// Runs `check`, unless it has passed before on the same `input`.
    pub(crate) fn once<T: Any + Send + Sync, E>(
        &self,
        input: &[&[u8]],
        check: impl FnOnce() -> Result<T, E>,
    ) -> Result<Arc<T>, E> {
        let Some(shards) = &self.0 else { return check().map(Arc::new) };
        let mut hasher = blake3::Hasher::new();
        for part in input {
            hasher.update(&part.len().to_le_bytes()).update(part);
        }
        let key = *hasher.finalize().as_bytes();
        let shard = || shards[key[0] as usize % SHARDS].lock().expect("a replica panicked");
        if let Some(passed) = shard().get(&key).and_then(|passed| passed.clone().downcast().ok()) {
            return Ok(passed);
        }
        let passed = Arc::new(check()?);
        shard().insert(key, passed.clone());
        Ok(passed)
    }
}
