//! Short texts that identify something.

/// 128 bits that nobody can guess, as text.
pub fn random_text() -> String {
    format!("{:032x}", u128::from_le_bytes(floodline_node::random()))
}

/// 96 bits that stand for these parts, as text.
pub fn fingerprint<'a>(parts: impl IntoIterator<Item = &'a str>) -> String {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part.as_bytes());
    }
    hasher.finalize().to_hex()[..24].to_owned()
}
