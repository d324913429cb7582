//! Compressing bodies, and opening whatever has been compressed.

use std::cell::RefCell;
use std::io::Write;

use floodline_meter::{Work, count};
use zstd::bulk::{Compressor, Decompressor};
use zstd::stream::raw::{CParameter, DParameter, Decoder, Operation};
use zstd::stream::write::Encoder;
use zstd::zstd_safe::get_frame_content_size;

use crate::Malformed;

/// Input up to this size shares one compressor, whose tables then stay under about 100 KB.
const SHORT_BYTES: usize = 4 << 10;
/// Longer input has enough repeats to be worth a thorough search.
const QUICK_BYTES: usize = 8 << 10;
/// A stream refers back by at most 2^18 bytes. Its two ends then take about 1.2 MB and 0.5 MB.
const STREAM_WINDOW_LOG: u32 = 18;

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

/// Compresses a sequence of messages, each against those before it. An [`Inflater`] must be given them all, in order.
pub struct Deflater(Encoder<'static, Vec<u8>>);

pub struct Inflater(Decoder<'static>);

impl Default for Deflater {
    fn default() -> Self {
        let mut encoder = Encoder::new(Vec::new(), 9).expect("the level is valid");
        for size in [CParameter::WindowLog(STREAM_WINDOW_LOG), CParameter::HashLog(16), CParameter::MinMatch(4)] {
            encoder.set_parameter(size).expect("the size is valid");
        }
        Self(encoder)
    }
}

impl Deflater {
    pub fn deflate(&mut self, message: &[u8]) -> Vec<u8> {
        count(Work::CompressedByte, message.len());
        self.0.write_all(message).and_then(|()| self.0.flush()).expect("compressing in memory cannot fail");
        std::mem::take(self.0.get_mut())
    }
}

impl Default for Inflater {
    fn default() -> Self {
        let mut decoder = Decoder::new().expect("a decoder needs only memory");
        decoder.set_parameter(DParameter::WindowLogMax(STREAM_WINDOW_LOG)).expect("the size is valid");
        Self(decoder)
    }
}

impl Inflater {
    /// It is safe on any bytes. After an error it is of no further use.
    pub fn inflate(&mut self, mut packed: &[u8], max_bytes: usize) -> Result<Vec<u8>, Malformed> {
        let (mut message, mut buffer) = (Vec::new(), [0; SHORT_BYTES]);
        while message.len() <= max_bytes {
            let status = self.0.run_on_buffers(packed, &mut buffer).map_err(|_| Malformed)?;
            if status.bytes_read + status.bytes_written == 0 {
                return if packed.is_empty() { Ok(message) } else { Err(Malformed) };
            }
            message.extend(&buffer[..status.bytes_written]);
            packed = &packed[status.bytes_read..];
        }
        Err(Malformed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_sends_a_repeat_in_a_few_bytes_and_is_held_to_its_bound() {
        let mut message = vec![0; 20_000];
        blake3::Hasher::new().finalize_xof().fill(&mut message);
        let (mut deflater, mut inflater) = (Deflater::default(), Inflater::default());
        let [first, nothing, second, third] = [&message[..], &[], &message, &message].map(|it| deflater.deflate(it));
        assert!(first.len() > message.len() && second.len() < 50);
        for (packed, plain) in [(first, &message[..]), (nothing, &[]), (second, &message)] {
            assert_eq!(inflater.inflate(&packed, message.len()).unwrap(), plain);
        }
        assert!(inflater.inflate(&third, message.len() - 1).is_err());
    }
}
