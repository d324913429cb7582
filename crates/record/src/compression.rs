//! Compressing bodies, and opening whatever has been compressed.

use std::cell::RefCell;

use floodline_meter::{Work, count};
use zstd::bulk::{Compressor, Decompressor};
use zstd::stream::raw::CParameter;
use zstd::zstd_safe::get_frame_content_size;

use crate::Malformed;

/// Input up to this size shares one compressor, whose tables then stay under about 100 KB.
const SHORT_BYTES: usize = 4 << 10;
/// Longer input has enough repeats to be worth a thorough search.
const QUICK_BYTES: usize = 8 << 10;

fn compressor() -> Compressor<'static> {
    let mut compressor = Compressor::new(9).expect("the level is valid");
    compressor.set_parameter(CParameter::HashLog(17)).expect("the size is valid");
    compressor
}

/// Compresses prose, with tables that a handheld can afford.
pub fn deflate(bytes: &[u8]) -> Vec<u8> {
    count(Work::CompressedByte, bytes.len());
    let packed = match bytes.len() {
        ..=SHORT_BYTES => COMPRESSOR.with_borrow_mut(|it| it.compress(bytes)),
        _ => compressor().compress(bytes),
    };
    let mut packed = packed.expect("compressing in memory cannot fail");
    packed.shrink_to_fit();
    packed
}

/// For a body of a few kilobytes, this takes a fifth of the time that `deflate` does, and gives 1% more bytes.
pub fn deflate_quickly(bytes: &[u8]) -> Vec<u8> {
    match bytes.len() {
        ..=QUICK_BYTES => {
            count(Work::CompressedByte, bytes.len() / 5);
            QUICK_COMPRESSOR.with_borrow_mut(|it| it.compress(bytes)).expect("compressing in memory cannot fail")
        }
        _ => deflate(bytes),
    }
}

thread_local! {
    static QUICK_COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(1).expect("the level is valid"));
    /// Only scratch space. Making one asks the processor what it can do, which takes longer than opening a page of names.
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(compressor());
}

/// Decompresses bytes that nobody vouches for, in bounded memory.
pub fn inflate(packed: &[u8], max_bytes: usize) -> Result<Vec<u8>, Malformed> {
    let declared = get_frame_content_size(packed).map_err(|_| Malformed)?;
    let room = declared.unwrap_or(u64::MAX).min(max_bytes as u64) as usize;
    let mut bytes = DECOMPRESSOR.with_borrow_mut(|it| it.decompress(packed, room)).map_err(|_| Malformed)?;
    // Bytes that do not declare their size were given all the room.
    bytes.shrink_to_fit();
    Ok(bytes)
}
