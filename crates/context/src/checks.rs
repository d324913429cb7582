//! Lets replicas in one process do each costly check once between them. Each is still charged for its work.

use std::any::Any;
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use floodline_fleet::SecretKey;

use crate::meter::{self, Counts, Work};
use crate::rows::encode;

type Key = [u8; 32];

/// Results of checks on immutable bytes: signatures, segments and bundles. All who share one must be of one fleet.
#[derive(Clone, Default)]
pub struct Checks(Option<Arc<[Mutex<Shard>]>>);

const SHARDS: usize = 64;
/// A write that waits for its past is checked by each new holder, for days. This keeps half a million or more in all.
const RECENT_SIGNATURES: usize = 7 << 10;

#[derive(Default)]
struct Shard {
    passed: BTreeMap<Key, Arc<dyn Any + Send + Sync>>,
    /// The keys of `passed`, oldest first, and how many it may have.
    order: VecDeque<Key>,
    most: usize,
    /// The latest signatures that have passed, and those before them.
    signatures: [HashSet<Key>; 2],
    in_use: BTreeMap<Key, Weak<dyn Any + Send + Sync>>,
    /// How many of those were left by the last sweep for the ones that are no longer in use.
    swept_to: usize,
}

/// The input's hash, and the shard that it belongs to.
fn find<'a>(shards: &'a [Mutex<Shard>], input: &[&[u8]]) -> (Key, impl Fn() -> MutexGuard<'a, Shard> + use<'a>) {
    let mut hasher = blake3::Hasher::new();
    for part in input {
        hasher.update(&part.len().to_le_bytes()).update(part);
    }
    let key = *hasher.finalize().as_bytes();
    (key, move || shards[key[0] as usize % SHARDS].lock().expect("a replica panicked"))
}

impl Checks {
    /// Remembers what has passed. The default remembers nothing.
    pub fn remembering() -> Self {
        Self::remembering_latest(usize::MAX)
    }

    /// Remembers only about the latest `count` segments and bundles.
    pub fn remembering_latest(count: usize) -> Self {
        let shard = |_| Mutex::new(Shard { most: count.div_ceil(SHARDS), ..Shard::default() });
        Self(Some((0..SHARDS).map(shard).collect()))
    }

    pub fn is_shared(&self) -> bool {
        self.0.is_some()
    }

    /// Runs `check`, unless it has passed before on the same `input`.
    pub fn once<T: Any + Send + Sync, E>(
        &self,
        input: &[&[u8]],
        check: impl FnOnce() -> Result<T, E>,
    ) -> Result<Arc<T>, E> {
        if let Some(passed) = self.recall::<(Arc<T>, Counts)>(input) {
            passed.1.charge();
            return Ok(passed.0.clone());
        }
        let (passed, work) = meter::counting(check);
        Ok(self.remember(input, (Arc::new(passed?), work)).0.clone())
    }

    /// What `remember` was given. The caller must count the work that it is spared.
    pub fn recall<T: Any + Send + Sync>(&self, input: &[&[u8]]) -> Option<Arc<T>> {
        let (key, shard) = find(self.0.as_ref()?, input);
        shard().passed.get(&key)?.clone().downcast().ok()
    }

    pub fn remember<T: Any + Send + Sync>(&self, input: &[&[u8]], passed: T) -> Arc<T> {
        let passed = Arc::new(passed);
        if let Some(shards) = &self.0 {
            let (key, shard) = find(shards, input);
            let shard = &mut *shard();
            if shard.passed.insert(key, passed.clone()).is_none() {
                shard.order.push_back(key);
            }
            if shard.order.len() > shard.most
                && let Some(oldest) = shard.order.pop_front()
            {
                shard.passed.remove(&oldest);
            }
        }
        passed
    }

    /// The value that another replica made from the same `input` and still has, or else a new one.
    pub fn while_in_use<T: Any + Send + Sync>(&self, input: &[&[u8]], make: impl FnOnce() -> Arc<T>) -> Arc<T> {
        let Some(shards) = &self.0 else { return make() };
        let (key, shard) = find(shards, input);
        if let Some(shared) = shard().in_use.get(&key).and_then(|value| value.upgrade()?.downcast().ok()) {
            return shared;
        }
        let (value, mut shard) = (make(), shard());
        if shard.in_use.len() > 2 * shard.swept_to {
            shard.in_use.retain(|_, value| value.strong_count() > 0);
            shard.swept_to = shard.in_use.len();
        }
        shard.in_use.insert(key, Arc::<T>::downgrade(&value));
        value
    }

    /// Runs `verify`, unless it has passed lately on the same `input`: a key, a purpose, a message and a signature.
    pub fn signature(&self, input: &[&[u8]; 4], verify: impl FnOnce() -> bool) -> bool {
        meter::count(Work::Signature, 1);
        let Some(shards) = &self.0 else { return verify() };
        let (key, shard) = find(shards, input);
        if shard().signatures.iter().any(|passed| passed.contains(&key)) {
            return true;
        }
        let good = verify();
        if good {
            let [latest, earlier] = &mut shard().signatures;
            if latest.len() == RECENT_SIGNATURES {
                *earlier = std::mem::take(latest);
            }
            latest.insert(key);
        }
        good
    }

    /// Counts each signature that `secret` makes as checked, for exactly that key, purpose and message.
    pub fn vouch_for(&self, secret: &mut SecretKey) {
        let (checks, key) = (self.clone(), secret.signing_key());
        secret.on_signing(move |purpose, message, signature| {
            checks.signature(&[&key.0, purpose.as_bytes(), message, &encode(signature)], || true);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_that_is_spared_a_check_is_charged_for_it() {
        let (checks, mut runs) = (Checks::remembering(), 0);
        for _ in 0..2 {
            let check = || {
                runs += 1;
                meter::count(Work::Coded, 7);
                Ok::<_, ()>(())
            };
            assert_eq!(meter::counting(|| checks.once(&[b"same"], check)).1[Work::Coded], 7);
        }
        assert_eq!(runs, 1);
    }

    #[test]
    fn vouching_covers_only_what_the_key_has_signed() {
        let (checks, mut secret) = (Checks::remembering(), SecretKey::from([1; 32]));
        checks.vouch_for(&mut secret);
        let (key, signature) = (secret.signing_key().0, encode(&secret.sign("write", b"alive")));
        let signed = [&key[..], b"write", b"alive", &signature];
        assert!(checks.signature(&signed, || false));
        for part in 0..signed.len() {
            let mut altered = signed;
            altered[part] = b"other";
            assert!(!checks.signature(&altered, || false));
        }
    }
}
