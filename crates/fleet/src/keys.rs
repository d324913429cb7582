//! Signing and link keys.

use std::sync::Arc;

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

/// A seed, from which a signing key and a link key are derived.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "[u8; 32]", into = "[u8; 32]")]
pub struct SecretKey {
    seed: [u8; 32],
    signing: SigningKey,
    listener: Option<Arc<Listener>>,
}

/// Is given the purpose, the message and the signature.
type Listener = dyn Fn(&str, &[u8], &Signature) + Send + Sync;

/// `purpose` is signed along with the message, so that a signature on one kind of thing is never good for another.
fn statement(purpose: &str, message: &[u8]) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    hasher.update(purpose.as_bytes()).update(&[0]).update(message).finalize()
}

impl SecretKey {
    pub fn sign(&self, purpose: &str, message: &[u8]) -> Signature {
        let signature = self.signing.sign(statement(purpose, message).as_bytes());
        let signature = Signature([*signature.r_bytes(), *signature.s_bytes()]);
        if let Some(listener) = &self.listener {
            listener(purpose, message, &signature);
        }
        signature
    }

    /// Calls `listener` with every signature that this key, or a clone of it, makes from now on.
    pub fn on_signing(&mut self, listener: impl Fn(&str, &[u8], &Signature) + Send + Sync + 'static) {
        self.listener = Some(Arc::new(listener));
    }

    /// A short message authentication code, for what this device alone will check.
    pub fn tag(&self, purpose: &str, message: &[u8]) -> [u8; 8] {
        let key = blake3::derive_key("floodline 1 tag key", &self.seed);
        let tag = blake3::keyed_hash(&key, statement(purpose, message).as_bytes());
        std::array::from_fn(|at| tag.as_bytes()[at])
    }

    pub fn signing_key(&self) -> PublicKey {
        PublicKey(self.signing.verifying_key().to_bytes())
    }

    pub fn link_secret(&self) -> [u8; 32] {
        blake3::derive_key("floodline 1 link key", &self.seed)
    }

    pub fn link_key(&self) -> [u8; 32] {
        x25519_dalek::x25519(self.link_secret(), x25519_dalek::X25519_BASEPOINT_BYTES)
    }

    /// The secret that this key's link key shares with another, by Diffie-Hellman.
    pub fn agree(&self, other: &[u8; 32]) -> [u8; 32] {
        x25519_dalek::x25519(self.link_secret(), *other)
    }

    /// The same for its signing key's [`PublicKey::exchange_key`]. Devices know no other key of the fleet's root.
    pub(crate) fn agree_as_signer(&self, other: &[u8; 32]) -> [u8; 32] {
        x25519_dalek::x25519(self.signing.to_scalar_bytes(), *other)
    }
}

impl From<[u8; 32]> for SecretKey {
    fn from(seed: [u8; 32]) -> Self {
        let signing = SigningKey::from_bytes(&blake3::derive_key("floodline 1 signing key", &seed));
        Self { seed, signing, listener: None }
    }
}

impl From<SecretKey> for [u8; 32] {
    fn from(key: SecretKey) -> Self {
        key.seed
    }
}

impl PublicKey {
    /// The same point as a key for Diffie-Hellman. Nothing if it is not a valid key.
    pub fn exchange_key(&self) -> Option<[u8; 32]> {
        Some(VerifyingKey::from_bytes(&self.0).ok()?.to_montgomery().to_bytes())
    }

    pub fn verifies(&self, purpose: &str, message: &[u8], signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_components(signature.0[0], signature.0[1]);
        VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| key.verify_strict(statement(purpose, message).as_bytes(), &signature).is_ok())
    }
}
