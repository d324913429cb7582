//! Small values under authenticated encryption (XChaCha20-Poly1305).

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    nonce: [u8; 24],
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

/// Each `purpose` has a key of its own, so a value of one kind never opens as another.
fn cipher(purpose: &str, key: &[u8; 32]) -> XChaCha20Poly1305 {
    XChaCha20Poly1305::new(&blake3::derive_key(purpose, key).into())
}

impl Sealed {
    pub fn new(purpose: &str, key: &[u8; 32], value: &impl Serialize) -> Self {
        let (nonce, clear) = (crate::random::<24>(), postcard::to_stdvec(value).expect("values always encode"));
        let bytes = cipher(purpose, key).encrypt(&nonce.into(), &clear[..]).expect("the value is not too long");
        Self { nonce, bytes }
    }

    /// Nothing if the key is wrong, or the value has been changed.
    pub fn open<T: DeserializeOwned>(&self, purpose: &str, key: &[u8; 32]) -> Option<T> {
        postcard::from_bytes(&cipher(purpose, key).decrypt(&self.nonce.into(), &self.bytes[..]).ok()?).ok()
    }
}
