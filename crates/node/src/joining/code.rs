//! A code that is read out or scanned, and admits a stated number of devices.

use std::fmt;
use std::str::FromStr;

/// Crockford's base 32, which has no letters that look like digits.
const ALPHABET: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const LINK_PREFIX: &str = "floodline://join/";

/// Sixty bits. An eavesdropper can test guesses at leisure, so it must be too many to try before the code expires.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Code([u8; 12]);

#[derive(Debug, thiserror::Error)]
#[error("a code has twelve letters and digits, as in 7K3M-9QXA-T2BD")]
pub struct BadCode;

impl Code {
    pub(super) fn draw() -> Self {
        Self(crate::random().map(|byte: u8| ALPHABET[usize::from(byte % 32)]))
    }

    /// What a QR code says. The Android app opens such links.
    pub fn link(self) -> String {
        format!("{LINK_PREFIX}{self}")
    }

    /// May be said in the open.
    pub(super) fn name(self) -> [u8; 32] {
        blake3::derive_key("floodline 1 code name", &self.0)
    }

    pub(super) fn secret(self) -> [u8; 32] {
        blake3::derive_key("floodline 1 code secret", &self.0)
    }
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.chunks(4).map(String::from_utf8_lossy).collect::<Vec<_>>().join("-").fmt(f)
    }
}

impl FromStr for Code {
    type Err = BadCode;

    fn from_str(text: &str) -> Result<Self, BadCode> {
        let text = text.to_ascii_lowercase().trim().trim_start_matches(LINK_PREFIX).to_ascii_uppercase();
        let meant = text.bytes().filter_map(|typed| match typed {
            b'-' | b' ' => None,
            b'O' => Some(b'0'),
            b'I' | b'L' => Some(b'1'),
            other => Some(other),
        });
        let symbols: [u8; 12] = meant.collect::<Vec<_>>().try_into().map_err(|_| BadCode)?;
        symbols.iter().all(|symbol| ALPHABET.contains(symbol)).then_some(Self(symbols)).ok_or(BadCode)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_survives_being_typed_carelessly() {
        let code: Code = "7K3M-0Q1A-T2BD".parse().unwrap();
        for typed in ["7k3m oqla t2bd", "7K3M0QIAT2BD", &code.link(), &code.to_string()] {
            assert!(typed.parse::<Code>().unwrap() == code);
        }
        assert!(["7K3M-0Q1A", "7K3M-0Q1A-T2B!", ""].iter().all(|typed| typed.parse::<Code>().is_err()));
    }
}
