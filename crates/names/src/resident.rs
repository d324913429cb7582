//! A copy of the mentions in memory, for threads that search without the disk. It takes about 30 bytes for each.

use std::collections::VecDeque;

use crate::pages::Saved;

/// Growing a chunk copies little, and the oldest is simply dropped.
const CHUNK_MENTIONS: u32 = 1 << 12;

#[derive(Default)]
struct Chunk {
    bytes: Vec<u8>,
    /// Where each mention ends. One that has been lost is empty.
    ends: Vec<u32>,
}

#[derive(Default)]
pub(crate) struct Resident {
    chunks: VecDeque<Chunk>,
    /// How many chunks there would be before those.
    dropped: u32,
}

impl Resident {
    /// Numbers must rise.
    pub fn push(&mut self, number: u32, saved: Saved) {
        if self.chunks.is_empty() {
            self.dropped = number / CHUNK_MENTIONS;
        }
        let nth = (number / CHUNK_MENTIONS - self.dropped) as usize;
        self.chunks.resize_with(nth + 1, Chunk::default);
        let chunk = &mut self.chunks[nth];
        chunk.ends.resize((number % CHUNK_MENTIONS) as usize, chunk.bytes.len() as u32);
        chunk.bytes = postcard::to_extend(&saved, std::mem::take(&mut chunk.bytes)).expect("a Vec takes anything");
        chunk.ends.push(chunk.bytes.len() as u32);
        if chunk.ends.len() == CHUNK_MENTIONS as usize {
            chunk.bytes.shrink_to_fit();
        }
    }

    fn saved(&self, number: u32) -> &[u8] {
        let (nth, at) = ((number / CHUNK_MENTIONS).wrapping_sub(self.dropped), (number % CHUNK_MENTIONS) as usize);
        let Some(chunk) = self.chunks.get(nth as usize).filter(|chunk| at < chunk.ends.len()) else { return &[] };
        let start = at.checked_sub(1).map_or(0, |before| chunk.ends[before]);
        &chunk.bytes[start as usize..chunk.ends[at] as usize]
    }

    pub fn visit(&self, number: u32, visit: &mut dyn FnMut(Saved)) {
        postcard::from_bytes(self.saved(number)).into_iter().for_each(visit);
    }

    /// Brings these mentions into the processor's cache. It then waits for them together, and not for each in turn.
    pub fn prefetch(&self, numbers: impl Iterator<Item = u32>) {
        let all = Vec::from_iter(numbers.map(|number| self.saved(number)));
        std::hint::black_box(all.iter().flat_map(|it| [it.first(), it.last()]).flatten().fold(0, |all, it| all ^ it));
    }

    pub fn drop_before(&mut self, number: u32) {
        while self.dropped < number / CHUNK_MENTIONS && self.chunks.pop_front().is_some() {
            self.dropped += 1;
        }
    }
}
