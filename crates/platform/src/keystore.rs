//! The platform's keystore: something outside the data folder that guards a key, and that a copy of the folder lacks.

use std::io;
use std::sync::{Mutex, PoisonError, mpsc};
use std::time::Duration;

/// The Android app sets it, from the phone's keystore. A service manager or a container's runtime can too.
const GIVEN: &str = "FLOODLINE_KEYSTORE_KEY";
/// 128 bits, in hexadecimal.
const LEAST_GIVEN_BYTES: usize = 32;

/// A TPM can take some seconds to make a key. A call that takes longer than this has failed.
pub(crate) const PATIENCE: Duration = Duration::from_secs(30);

/// Why the last call failed, unless it succeeded. A process has one keystore.
static FAILURE: Mutex<Option<String>> = Mutex::new(None);

pub(crate) fn timed_out() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("it did not answer in {} seconds", PATIENCE.as_secs()))
}

/// A call that hangs in the kernel cannot be ended, so it is left to its thread.
fn with_patience(call: fn(&[u8]) -> io::Result<Vec<u8>>, input: &[u8]) -> io::Result<Vec<u8>> {
    let ((answer, answered), input) = (mpsc::channel(), input.to_owned());
    std::thread::Builder::new().spawn(move || answer.send(call(&input)))?;
    answered.recv_timeout(PATIENCE).unwrap_or_else(|_| Err(timed_out()))
}

fn noted<T>(outcome: io::Result<T>) -> io::Result<T> {
    *FAILURE.lock().unwrap_or_else(PoisonError::into_inner) = outcome.as_ref().err().map(ToString::to_string);
    outcome
}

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
            Kind::System => noted(with_patience(crate::system::keystore::seal, &fresh)),
        }
    }

    pub fn give_back(&self, handle: &[u8]) -> io::Result<[u8; 32]> {
        noted(match &self.0 {
            Kind::Given(key) if key.len() < LEAST_GIVEN_BYTES => {
                Err(io::Error::other(format!("{GIVEN} must be at least {LEAST_GIVEN_BYTES} random characters")))
            }
            Kind::Given(key) => {
                Ok(*blake3::keyed_hash(&blake3::derive_key("floodline 1 given key", key), handle).as_bytes())
            }
            Kind::System => with_patience(crate::system::keystore::unseal, handle)
                .and_then(|key| key.try_into().map_err(|_| io::Error::other("the keystore gave back something else"))),
        })
    }

    /// Why this process's last call to its keystore failed, if it did.
    pub fn failure() -> Option<String> {
        FAILURE.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}
