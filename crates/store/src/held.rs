//! The lab's power cuts: writes that have not been synced are held in memory, and die with the process.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use crate::files::read_below;

const BLOCK: u64 = 4096;

pub struct Held {
    blocks: BTreeMap<u64, Vec<u8>>,
    /// How much of the real file there is to read.
    intact: u64,
}

/// Splits a range at the edges of blocks: each block's offset, the range within it, and the range within the whole.
fn pieces(offset: u64, length: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let end = offset + length as u64;
    (offset / BLOCK..end.div_ceil(BLOCK)).map(move |number| {
        let block = number * BLOCK;
        let (from, to) = (offset.max(block), end.min(block + BLOCK));
        (block, (from - block) as usize..(to - block) as usize, (from - offset) as usize..(to - offset) as usize)
    })
}

impl Held {
    pub fn over(length: u64) -> Self {
        Self { blocks: BTreeMap::new(), intact: length }
    }

    pub fn read(&self, file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        for (block, inside, part) in pieces(offset, buffer.len()) {
            match self.blocks.get(&block) {
                Some(bytes) => buffer[part].copy_from_slice(&bytes[inside]),
                None => read_below(file, self.intact, &mut buffer[part], block + inside.start as u64)?,
            }
        }
        Ok(())
    }

    pub fn write(&mut self, file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
        for (block, inside, part) in pieces(offset, bytes.len()) {
            let held = match self.blocks.entry(block) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let mut old = vec![0; BLOCK as usize];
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
        self.intact = length;
        self.blocks.retain(|block, bytes| {
            bytes[length.saturating_sub(*block).min(BLOCK) as usize..].fill(0);
            *block < length
        });
    }

    pub fn release(&mut self, file: &File, length: u64) -> io::Result<()> {
        for (block, bytes) in &self.blocks {
            file.write_all_at(&bytes[..(length - block).min(BLOCK) as usize], *block)?;
        }
        self.blocks.clear();
        self.intact = length;
        Ok(())
    }
}
