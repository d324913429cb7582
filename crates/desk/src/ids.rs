//! Short texts that identify something.

pub use floodline_api::fingerprint;

/// 128 bits that nobody can guess, as text.
pub fn random_text() -> String {
    format!("{:032x}", u128::from_le_bytes(floodline_node::random()))
}
