//! Codes that carry an unlocking by voice or by message, to a device that the fleet's key cannot be brought to.
//!
//! The device shows its *lock code*, which is its public key. The coordinator answers with its folder's key.

use floodline_fleet::Authority;

use crate::{FolderKey, Label};

const CHECK_BYTES: usize = 2;

/// Hexadecimal in groups of four, with a last group that catches typing mistakes.
fn write(kind: &str, bytes: &[u8; 32]) -> String {
    let checked = [&bytes[..], &blake3::derive_key(kind, bytes)[..CHECK_BYTES]].concat();
    Vec::from_iter(checked.as_chunks().0.iter().map(|&pair| format!("{:04x}", u16::from_be_bytes(pair)))).join(" ")
}

fn read(kind: &str, text: &str) -> Option<[u8; 32]> {
    let digits = |text: &str| String::from_iter(text.chars().filter(char::is_ascii_alphanumeric)).to_lowercase();
    let bytes = *blake3::Hash::from_hex(digits(text).get(..64)?).ok()?.as_bytes();
    (digits(&write(kind, &bytes)) == digits(text)).then_some(bytes)
}

const LOCK: &str = "floodline 1 lock code";
const UNLOCK: &str = "floodline 1 unlock code";

impl Label {
    pub fn lock_code(&self) -> String {
        write(LOCK, &self.link_key)
    }
}

/// The link key of the device that shows `lock_code`, and the code that unlocks it. Nothing if it was mistyped.
pub fn answer_lock_code(authority: &Authority, lock_code: &str) -> Option<([u8; 32], String)> {
    let link_key = read(LOCK, lock_code)?;
    Some((link_key, write(UNLOCK, &FolderKey::from_shared(authority.agree(&link_key)).0)))
}

impl FolderKey {
    pub fn from_unlock_code(code: &str) -> Option<Self> {
        read(UNLOCK, code).map(Self)
    }
}
