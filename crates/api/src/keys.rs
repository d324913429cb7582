//! Retry keys that have an order.
//!
//! A finite disk must forget old keys. If a key is just any text, the device cannot tell one that it has forgotten from
//! a new one, and a very late retry counts twice. A key that begins with the device's count of keyed writes, as the
//! client last saw it, says how old it can be, so the device can refuse it instead.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Unlike anything that a person would type as a key.
const MARK: &str = "flk_";
/// A larger number is no count, and could overflow the device's.
const MAX_COUNT: u64 = 1 << 62;

/// What a new retry key should begin with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyPrefix {
    /// Put it before any text that no other write's key has. It can be used for any number of keys, until a write is
    /// refused with `key_expired`.
    pub key_prefix: String,
}

impl KeyPrefix {
    pub fn new(count: u64) -> Self {
        Self { key_prefix: format!("{MARK}{count}_") }
    }

    /// The count that a key begins with. Nothing if the key is free text.
    pub fn count_in(key: &str) -> Option<u64> {
        let (count, _) = key.strip_prefix(MARK)?.split_once('_')?;
        count.parse().ok().filter(|&count| count < MAX_COUNT)
    }

    pub fn key(&self, text: &str) -> String {
        format!("{}{text}", self.key_prefix)
    }
}

/// 96 bits that stand for these parts, as text.
pub fn fingerprint<'a>(parts: impl IntoIterator<Item = &'a str>) -> String {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part.as_bytes());
    }
    hasher.finalize().to_hex()[..24].to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_key_that_was_made_with_a_prefix_has_a_count() {
        assert_eq!(KeyPrefix::count_in(&KeyPrefix::new(81).key("7_slip")), Some(81));
        for text in ["81-slip", "81_slip", "flk_81", "flk__slip", "flk_-1_slip", "flk_18446744073709551615_slip", ""] {
            assert_eq!(KeyPrefix::count_in(text), None, "{text}");
        }
    }
}
