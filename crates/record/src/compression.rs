//! Compressing bodies, and opening whatever has been compressed.

use std::io::Read;

use zstd::stream::raw::CParameter;

use crate::Malformed;

/// Compresses prose, with tables that a handheld can afford.
pub fn deflate(bytes: &[u8]) -> Vec<u8> {
    let compress = || {
        let mut compressor = zstd::bulk::Compressor::new(9)?;
        compressor.set_parameter(CParameter::HashLog(17))?;
        compressor.compress(bytes)
    };
    let mut packed = compress().expect("compressing in memory cannot fail");
    packed.shrink_to_fit();
    packed
}

/// Decompresses bytes that nobody vouches for, in bounded memory.
pub fn inflate(packed: &[u8], max_bytes: usize) -> Result<Vec<u8>, Malformed> {
    let mut bytes = Vec::new();
    let mut decoder = zstd::Decoder::with_buffer(packed).map_err(|_| Malformed)?;
    decoder.window_log_max(21).map_err(|_| Malformed)?;
    decoder.take(max_bytes as u64 + 1).read_to_end(&mut bytes).map_err(|_| Malformed)?;
    if bytes.len() <= max_bytes { Ok(bytes) } else { Err(Malformed) }
}
