//! AES-256 in XTS mode (IEEE 1619), the usual cipher for disks.
//!
//! The `xts-mode` crate gives the `aes` crate one block at a time, which is over ten times slower than giving it a whole
//! page. So the masks are applied here, and a test holds the result against that crate's.

use aes::Aes256;
use aes::cipher::{Array, BlockCipherDecrypt, BlockCipherEncrypt, KeyInit};

const BLOCK: usize = 16;
/// How many blocks AES is given at once.
const BATCH: usize = 64;

pub struct Xts {
    data: Aes256,
    tweak: Aes256,
}

/// The next block's mask: the product with x in GF(2^128).
fn double(mask: u128) -> u128 {
    (mask << 1) ^ ((mask >> 127) * 0x87)
}

/// Runs `cipher` on masked blocks, and returns the mask of the block that would follow them.
fn masked(bytes: &mut [u8], mut mask: u128, cipher: impl Fn(&mut [aes::Block])) -> u128 {
    let mut masks = [0; BATCH];
    for batch in bytes.as_chunks_mut::<BLOCK>().0.chunks_mut(BATCH) {
        for (block, kept) in batch.iter_mut().zip(&mut masks) {
            (*block, *kept, mask) = ((u128::from_le_bytes(*block) ^ mask).to_le_bytes(), mask, double(mask));
        }
        cipher(Array::cast_slice_from_core_mut(batch));
        batch
            .iter_mut()
            .zip(&masks)
            .for_each(|(block, mask)| *block = (u128::from_le_bytes(*block) ^ mask).to_le_bytes());
    }
    mask
}

impl Xts {
    pub fn new(data_key: [u8; 32], tweak_key: [u8; 32]) -> Self {
        Self { data: Aes256::new(&data_key.into()), tweak: Aes256::new(&tweak_key.into()) }
    }

    fn first_mask(&self, tweak: u128) -> u128 {
        let mut block = tweak.to_le_bytes().into();
        self.tweak.encrypt_block(&mut block);
        u128::from_le_bytes(block.into())
    }

    /// `bytes` must have at least 16 bytes. A last, shorter block takes ciphertext from the one before it.
    pub fn encrypt(&self, bytes: &mut [u8], tweak: u128) {
        let cipher = |blocks: &mut [aes::Block]| self.data.encrypt_blocks(blocks);
        let (whole, rest) = bytes.split_at_mut(bytes.len() / BLOCK * BLOCK);
        let mask = masked(whole, self.first_mask(tweak), cipher);
        if !rest.is_empty() {
            let last = whole.last_chunk_mut::<BLOCK>().expect("there is a whole block");
            last[..rest.len()].swap_with_slice(rest);
            masked(last, mask, cipher);
        }
    }

    pub fn decrypt(&self, bytes: &mut [u8], tweak: u128) {
        let cipher = |blocks: &mut [aes::Block]| self.data.decrypt_blocks(blocks);
        let (whole, rest) = bytes.split_at_mut(bytes.len() / BLOCK * BLOCK);
        let (early, last) = whole.split_last_chunk_mut::<BLOCK>().expect("there is a whole block");
        let mask = masked(early, self.first_mask(tweak), cipher);
        if !rest.is_empty() {
            masked(last, double(mask), cipher);
            last[..rest.len()].swap_with_slice(rest);
        }
        masked(last, mask, cipher);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_another_implementation_at_every_length() {
        let ours = Xts::new([1; 32], [2; 32]);
        let theirs = xts_mode::Xts128::new(Aes256::new(&[1; 32].into()), Aes256::new(&[2; 32].into()));
        for length in (BLOCK..1100).chain([4092, 4096]) {
            let (clear, tweak) =
                (Vec::from_iter((0..length).map(|at| (at * at / 7) as u8)), (length as u128) << 60 | 5);
            let (mut bytes, mut expected) = (clear.clone(), clear.clone());
            ours.encrypt(&mut bytes, tweak);
            theirs.encrypt_sector(&mut expected, tweak.to_le_bytes().into());
            assert_eq!(bytes, expected, "{length} bytes");
            ours.decrypt(&mut bytes, tweak);
            assert_eq!(bytes, clear, "{length} bytes");
        }
    }
}
