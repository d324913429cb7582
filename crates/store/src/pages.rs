//! The checksum at the end of each page, which notices damage and can undo the least of it.

use std::io;

use crate::drive::DriveFile;

/// The least that a drive loses at once.
pub const BLOCK_BYTES: u64 = 4096;
/// How much is read at once when a file is read through.
pub const STRIDE_BYTES: u64 = 16 * BLOCK_BYTES;
/// SQLite is told to leave this much free at the end of each page.
pub const PAGE_SUM_BYTES: usize = 4;
/// CRC-32's, with its lowest power first.
const POLYNOMIAL: u32 = 0xedb8_8320;

/// The offset is summed too, so that a page written to the wrong place is caught.
pub fn page_sum(page: &[u8], offset: u64) -> [u8; PAGE_SUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&offset.to_le_bytes());
    hasher.update(&page[..page.len() - PAGE_SUM_BYTES]);
    hasher.finalize().to_le_bytes()
}

/// The page, with its sum in place.
pub fn summed(page: &[u8], offset: u64) -> Vec<u8> {
    [&page[..page.len() - PAGE_SUM_BYTES], &page_sum(page, offset)].concat()
}

pub fn page_is_summed(page: &[u8], offset: u64) -> bool {
    page.ends_with(&page_sum(page, offset))
}

/// A free page may never have been written. Only [`crate::free_list::FreeList`] can tell that from a zeroed page.
pub fn page_is_summed_or_blank(page: &[u8], offset: u64) -> bool {
    page_is_summed(page, offset) || page.iter().all(|byte| *byte == 0)
}

/// Zeroes the unused middle of a page of a tree, in a database of that many `pages`. SQLite leaves copies of the rows there
/// that it has moved to another page, and those would outlast the rows.
pub fn zero_gap(page: &mut [u8], pages: u64) {
    // Any other page in use begins with a page's number, whose first byte is 0 below this, or with the file's header.
    let header = match page[0] {
        _ if pages >= 1 << 24 => return,
        2 | 5 => 12,
        10 | 13 => 8,
        _ => return,
    };
    let number = |at: usize| usize::from(u16::from_be_bytes([page[at], page[at + 1]]));
    let gap = header + 2 * number(3)..number(5);
    page.get_mut(gap).unwrap_or_default().fill(0);
}

/// Visits each whole page of a file, with its offset. Those in lost blocks come as pages that are not sound.
pub fn each_page(file: &DriveFile, size: usize, mut visit: impl FnMut(&mut [u8], u64)) -> io::Result<()> {
    let (length, mut stride) = (file.length(), vec![0; STRIDE_BYTES as usize]);
    for start in (0..length).step_by(stride.len()) {
        let stride = &mut stride[..STRIDE_BYTES.min(length - start) as usize];
        file.read_around_lost_blocks(stride, start)?;
        stride.chunks_exact_mut(size).zip((start..).step_by(size)).for_each(|(page, offset)| visit(page, offset));
    }
    Ok(())
}

/// Puts back a single flipped bit, which in one of the tree's inner pages could hide all the rows beneath it.
///
/// Each bit of a page changes the sum in a way of its own, and no two bits together change it as one does. Heavier
/// damage is taken for one bit about once in 130,000 times at worst, and the rows' own sums still catch that.
pub fn unflip(page: &mut [u8], offset: u64) {
    let Some(stored) = page.last_chunk() else { return };
    let difference = u32::from_le_bytes(*stored) ^ u32::from_le_bytes(page_sum(page, offset));
    // What each bit does to the sum, from the page's last backwards.
    let effects = std::iter::successors(Some(1 << 31), |effect| Some((effect >> 1) ^ ((effect & 1) * POLYNOMIAL)));
    if let Some((bit, _)) = (0..8 * page.len()).rev().zip(effects).find(|&(_, effect)| effect == difference) {
        page[bit / 8] ^= 1 << (bit % 8);
    }
}

/// Tells from a sound page's sum which page of its file it is, wherever it now lies.
///
/// The sum is linear in the offset, so each bit of the difference from the sum at offset zero stands for fixed bits of
/// the page's number. Every sum gives some number, and a damaged page's is almost always far beyond the file's end.
pub struct PageNumbers([u32; 32]);

impl PageNumbers {
    pub fn for_size(page_size: u64) -> Self {
        let step_back = |sum: u32| if sum >> 31 == 1 { (sum ^ POLYNOMIAL) << 1 | 1 } else { sum << 1 };
        // The bits that are summed from the number's lowest on.
        let steps = 8 * (size_of::<u64>() + page_size as usize - PAGE_SUM_BYTES) - page_size.ilog2() as usize;
        Self(std::array::from_fn(|bit| (0..steps).fold(1 << bit, |sum, _| step_back(sum))))
    }

    pub fn of(&self, page: &[u8]) -> u32 {
        let stored = page.last_chunk().copied().unwrap_or_default();
        let difference = u32::from_le_bytes(stored) ^ u32::from_le_bytes(page_sum(page, 0));
        (0..32).filter(|bit| difference >> bit & 1 == 1).fold(0, |number, bit| number ^ self.0[bit])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::PAGE_SIZES;

    #[test]
    fn a_page_tells_its_own_number() {
        for size in PAGE_SIZES {
            let (numbers, page) =
                (PageNumbers::for_size(size), Vec::from_iter((0..size).map(|at| (at * at / 7) as u8)));
            for number in [0, 1, 77, 1 << 20, u32::MAX] {
                assert_eq!(numbers.of(&summed(&page, u64::from(number) * size)), number);
            }
        }
    }

    #[test]
    fn any_one_bit_is_put_back_and_two_are_not_guessed_at() {
        for size in PAGE_SIZES.map(|size| size as usize) {
            let mut sound: Vec<_> = (0..size).map(|at| (at * at / 7) as u8).collect();
            let sum = page_sum(&sound, 8192);
            sound[size - PAGE_SUM_BYTES..].copy_from_slice(&sum);
            let flipped = |bits: &[usize]| {
                let mut page = sound.clone();
                bits.iter().for_each(|bit| page[bit / 8] ^= 1 << (bit % 8));
                page
            };
            for bit in 0..8 * size {
                let pair = [bit, (5 * bit + 1) % (8 * size)];
                let (mut one, mut two) = (flipped(&[bit]), flipped(&pair));
                unflip(&mut one, 8192);
                unflip(&mut two, 8192);
                assert!(one == sound && two == flipped(&pair), "bit {bit} of {size} bytes");
            }
        }
    }
}
