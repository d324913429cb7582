//! Columns of numbers and text, compressed so that each gets its own entropy tables.

use std::io::Write;

use zstd::stream::raw::CParameter;

use crate::{Malformed, inflate};

/// The most that a set of columns may expand to.
const MAX_BYTES: usize = 8 << 20;
const MAX_COLUMNS: u64 = 1 << 20;
/// A shorter column does not repay tables of its own.
const OWN_TABLES_BYTES: usize = 160;

/// A number's first byte and its later ones follow different laws, so each column has two parts.
#[derive(Default)]
pub(crate) struct ColumnWriter {
    parts: Vec<Vec<u8>>,
}

impl ColumnWriter {
    fn part(&mut self, index: usize) -> &mut Vec<u8> {
        if self.parts.len() <= index {
            self.parts.resize_with(index + 1, Vec::new);
        }
        &mut self.parts[index]
    }

    pub fn number(&mut self, column: usize, number: u64) {
        let more = number > 0x7f;
        self.part(2 * column).push(number as u8 & 0x7f | u8::from(more) << 7);
        if more {
            put_varint(self.part(2 * column + 1), number >> 7);
        }
    }

    pub fn signed(&mut self, column: usize, number: i64) {
        self.number(column, (number << 1 ^ number >> 63) as u64);
    }

    pub fn bytes(&mut self, column: usize, bytes: &[u8]) {
        self.part(2 * column).extend(bytes);
    }

    /// `text` must not hold a zero byte.
    pub fn text(&mut self, column: usize, text: &str) {
        self.bytes(column, text.as_bytes());
        self.bytes(column, &[0]);
    }

    pub fn finish(self) -> Vec<u8> {
        self.compress().expect("compressing in memory cannot fail")
    }

    fn compress(self) -> std::io::Result<Vec<u8>> {
        let mut lengths = Vec::new();
        put_varint(&mut lengths, self.parts.len() as u64);
        self.parts.iter().for_each(|part| put_varint(&mut lengths, part.len() as u64));
        let total = lengths.len() + self.parts.iter().map(Vec::len).sum::<usize>();

        // A high level with small tables, which a handheld can afford.
        let mut encoder = zstd::Encoder::new(Vec::new(), 17)?;
        for parameter in [CParameter::WindowLog(18), CParameter::HashLog(16), CParameter::ChainLog(16)] {
            encoder.set_parameter(parameter)?;
        }
        encoder.set_pledged_src_size(Some(total as u64))?;
        encoder.write_all(&lengths)?;
        let (long, short): (Vec<_>, Vec<_>) = self.parts.iter().partition(|part| part.len() >= OWN_TABLES_BYTES);
        for part in short {
            encoder.write_all(part)?;
        }
        for part in long {
            encoder.flush()?;
            encoder.write_all(part)?;
        }
        encoder.finish()
    }
}

pub(crate) struct ColumnReader {
    bytes: Vec<u8>,
    unread: Vec<std::ops::Range<usize>>,
}

impl ColumnReader {
    pub fn new(packed: &[u8]) -> Result<Self, Malformed> {
        let bytes = inflate(packed, MAX_BYTES)?;
        let mut rest = &*bytes;
        let count = take_varint(&mut rest).filter(|&count| count <= MAX_COLUMNS).ok_or(Malformed)?;
        let lengths = (0..count).map(|_| take_varint(&mut rest).map(|length| length.min(u32::MAX.into()) as u32));
        let lengths: Vec<_> = lengths.collect::<Option<_>>().ok_or(Malformed)?;
        let (mut at, mut unread) = (bytes.len() - rest.len(), vec![0..0; lengths.len()]);
        for long in [false, true] {
            for (range, length) in unread.iter_mut().zip(lengths.iter().map(|&length| length as usize)) {
                if (length >= OWN_TABLES_BYTES) == long {
                    *range = at..at.checked_add(length).ok_or(Malformed)?;
                    at = range.end;
                }
            }
        }
        if at == bytes.len() { Ok(Self { bytes, unread }) } else { Err(Malformed) }
    }

    /// Lets `take` consume the front of a part.
    fn read<'a, T>(&'a mut self, part: usize, take: impl FnOnce(&mut &'a [u8]) -> Option<T>) -> Result<T, Malformed> {
        let range = self.unread.get_mut(part).ok_or(Malformed)?;
        let mut rest = &self.bytes[range.clone()];
        let taken = take(&mut rest).ok_or(Malformed)?;
        range.start = range.end - rest.len();
        Ok(taken)
    }

    pub fn number(&mut self, column: usize) -> Result<u64, Malformed> {
        let [first] = self.bytes(column)?;
        let high = if first > 0x7f { self.read(2 * column + 1, take_varint)? } else { 0 };
        Ok(high << 7 | u64::from(first & 0x7f))
    }

    pub fn signed(&mut self, column: usize) -> Result<i64, Malformed> {
        self.number(column).map(|number| (number >> 1) as i64 ^ -((number & 1) as i64))
    }

    pub fn bytes<const N: usize>(&mut self, column: usize) -> Result<[u8; N], Malformed> {
        self.read(2 * column, |rest| rest.split_off(..N)?.try_into().ok())
    }

    pub fn text(&mut self, column: usize) -> Result<&str, Malformed> {
        self.read(2 * column, |rest| {
            let length = rest.iter().position(|&byte| byte == 0)?;
            std::str::from_utf8(&rest.split_off(..=length)?[..length]).ok()
        })
    }
}

fn put_varint(bytes: &mut Vec<u8>, number: u64) {
    bytes.extend(&*postcard::to_slice(&number, &mut [0; 10]).expect("ten bytes hold any number"));
}

fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let (number, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(number)
}
