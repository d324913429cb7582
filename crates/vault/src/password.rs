//! Turning a password into a key, slowly (Argon2id), since a thief with the disk can guess without limit.

use argon2::{Algorithm, Argon2, Params, Version};
use serde::{Deserialize, Serialize};

/// A salt and a cost. They are stored, so that a later release can raise the cost.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretching {
    salt: [u8; 16],
    kibibytes: u32,
    passes: u32,
}

impl Stretching {
    /// RFC 9106's second recommendation.
    pub fn for_a_computer() -> Self {
        Self { salt: crate::random(), kibibytes: 64 << 10, passes: 3 }
    }

    /// Less memory, and more passes.
    pub fn for_a_handheld() -> Self {
        Self { salt: crate::random(), kibibytes: 16 << 10, passes: 6 }
    }

    /// Nothing if the stored cost is not one that Argon2 allows.
    pub fn key(&self, password: &[u8]) -> Option<[u8; 32]> {
        let (params, mut key) = (Params::new(self.kibibytes, self.passes, 1, None).ok()?, [0; 32]);
        let argon = Argon2::new(Algorithm::Argon2id, Version::V0x13, params);
        argon.hash_password_into(password, &self.salt, &mut key).ok().map(|()| key)
    }
}
