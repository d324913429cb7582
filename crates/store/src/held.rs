//! Writes that are held in memory: until a sync, for the lab's power cuts, or for good, on a read-only drive.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::ops::Range;

use crate::drive::{Reader, read_below};
use crate::pages::BLOCK_BYTES;
use crate::system::SystemFile;

pub struct Held {
    blocks: BTreeMap<u64, Vec<u8>>,
    /// How much of the real file there is to read.
    intact: u64,
}

/// Splits a range at each multiple of `size`: each piece's multiple, the range from there, and the range within the whole.
pub fn pieces(offset: u64, length: usize, size: u64) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let end = offset + length as u64;
    (offset / size..end.div_ceil(size)).map(move |number| {
        let start = number * size;
        let (from, to) = (offset.max(start), end.min(start + size));
        (start, (from - start) as usize..(to - start) as usize, (from - offset) as usize..(to - offset) as usize)
    })
}

impl Held {
    pub fn over(length: u64) -> Self {
        Self { blocks: BTreeMap::new(), intact: length }
    }

    pub fn read(&self, file: &mut Reader, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.blocks.is_empty() {
            return read_below(file, self.intact, buffer, offset);
        }
        for (block, inside, part) in pieces(offset, buffer.len(), BLOCK_BYTES) {
            match self.blocks.get(&block) {
                Some(bytes) => buffer[part].copy_from_slice(&bytes[inside]),
                None => read_below(file, self.intact, &mut buffer[part], block + inside.start as u64)?,
            }
        }
        Ok(())
    }

    pub fn write(&mut self, file: &mut Reader, bytes: &[u8], offset: u64) -> io::Result<()> {
        for (block, inside, part) in pieces(offset, bytes.len(), BLOCK_BYTES) {
            let held = match self.blocks.entry(block) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let mut old = vec![0; BLOCK_BYTES as usize];
                    if inside.len() < old.len() {
                        read_below(file, self.intact, &mut old, block)?;
                    }
                    entry.insert(old)
                }
            };
            held[inside].copy_from_slice(&bytes[part]);
        }
        Ok(())
    }

    pub fn cut(&mut self, length: u64) {
        self.intact = self.intact.min(length);
        self.blocks.retain(|block, bytes| {
            bytes[length.saturating_sub(*block).min(BLOCK_BYTES) as usize..].fill(0);
            *block < length
        });
    }

    pub fn release(&mut self, file: &SystemFile, length: u64) -> io::Result<()> {
        for (block, bytes) in &self.blocks {
            file.write(&bytes[..(length - block).min(BLOCK_BYTES) as usize], *block)?;
        }
        self.blocks.clear();
        self.intact = length;
        Ok(())
    }
}
