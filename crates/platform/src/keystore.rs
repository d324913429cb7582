//! The platform's keystore: something outside the data folder that guards a key, and that a copy of the folder lacks.

use std::io;

/// The Android app sets it, from the phone's keystore. A service manager or a container's runtime can too.
const GIVEN: &str = "FLOODLINE_KEYSTORE_KEY";
/// 128 bits, in hexadecimal.
const LEAST_GIVEN_BYTES: usize = 32;

pub struct Keystore(Kind);

enum Kind {
    Given(Vec<u8>),
    /// The TPM on Linux, and DPAPI on Windows.
    System,
}

impl Keystore {
    pub fn find() -> Option<Self> {
        match std::env::var_os(GIVEN).filter(|key| !key.is_empty()) {
            Some(key) => Some(Self(Kind::Given(key.into_encoded_bytes()))),
            None => crate::system::keystore::exists().then_some(Self(Kind::System)),
        }
    }

    /// Takes fresh random bytes, and returns a handle that is no secret. The handle always gives back the same key.
    pub fn keep(&self, fresh: [u8; 32]) -> io::Result<Vec<u8>> {
        match &self.0 {
            Kind::Given(_) => Ok(fresh.into()),
            Kind::System => crate::system::keystore::seal(&fresh),
        }
    }

    pub fn give_back(&self, handle: &[u8]) -> io::Result<[u8; 32]> {
        match &self.0 {
            Kind::Given(key) if key.len() < LEAST_GIVEN_BYTES => {
                Err(io::Error::other(format!("{GIVEN} must be at least {LEAST_GIVEN_BYTES} random characters")))
            }
            Kind::Given(key) => {
                Ok(*blake3::keyed_hash(&blake3::derive_key("floodline 1 given key", key), handle).as_bytes())
            }
            Kind::System => {
                let key = crate::system::keystore::unseal(handle)?;
                key.try_into().map_err(|_| io::Error::other("the keystore gave back something else"))
            }
        }
    }
}
