//! An adaptive range coder for batches of updates. See journal/edition-coding.md and journal/priming-the-coder.md for
//! what each part gains.
//!
//! The model starts empty, and learns field names, words and habits from the updates themselves. A batch is either a
//! *key frame*, which decodes alone, or continues the model of the batches since the last key frame. Only key frames are
//! stored.
//!
//! Every constant, context and rule in the modules below is part of the stored format. To change one, add a new tag
//! and keep the old model for reading. The test `stored_bytes_still_open` guards this.

mod authors;
mod channel;
mod clock;
mod counters;
mod forms;
mod history;
mod logistic;
mod model;
mod notes;
mod spelling;
mod symbols;
mod tally;
mod values;

use floodline_meter::{Work, count};
use serde::{Deserialize, Serialize};

use self::channel::Channel;
pub use self::channel::Costs;
use self::model::Model;
use crate::pack::unpack_columns;
use crate::{Malformed, Update, pack};

/// The most memory that a decoder's model may take for a key frame. A handheld must have room for that.
const MAX_KEY_FRAME_BYTES: usize = 3 << 20;
/// The same once it is continued. It is enough for about 250,000 updates of a hundred camps.
const MAX_MODEL_BYTES: usize = 14 << 20;

/// Whether a batch holds the digests of its updates' bodies, which take 12 bytes each and do not compress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Digests {
    Kept,
    /// Each decodes as [`crate::Digest::OMITTED`].
    Omitted,
}

/// The first byte of a batch from this coder, which names its model. A batch of columns is a zstd frame, whose first byte is 0x28.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
enum Tag {
    /// Earlier releases stored these.
    WithoutNotes = 1,
    /// It also predicts what [`notes`] does.
    Current = 2,
}

impl From<Tag> for u8 {
    fn from(tag: Tag) -> Self {
        tag as u8
    }
}

impl TryFrom<u8> for Tag {
    type Error = Malformed;

    fn try_from(byte: u8) -> Result<Self, Malformed> {
        [Self::WithoutNotes, Self::Current].into_iter().find(|&tag| tag as u8 == byte).ok_or(Malformed)
    }
}

#[derive(Serialize, Deserialize)]
struct Header {
    tag: Tag,
    digests: Digests,
    /// How many batches the model has coded, modulo 256. Missing in a key frame.
    follows: Option<u8>,
}

/// Encodes or decodes a sequence of batches. Both sides must see the same batches in the same order from a key frame.
#[derive(Clone, Default)]
pub struct Coder(Option<(u8, Box<Model>)>);

/// Packs updates as a key frame, which [`crate::unpack`] opens. The limits are those of [`pack`].
pub fn pack_adaptive<'a>(updates: impl IntoIterator<Item = &'a Update>) -> Vec<u8> {
    Coder::default().encode(updates, Digests::Kept)
}

/// Counts the work of encoding or decoding these updates.
pub fn count_coding<'a>(updates: impl IntoIterator<Item = &'a Update>) {
    for update in updates {
        count(Work::Coded, 1);
        count(Work::CodedByte, update.changes.iter().map(|change| change.text().len()).sum());
    }
}

fn header(batch: &[u8]) -> Option<(Header, &[u8])> {
    postcard::take_from_bytes::<Header>(batch).ok()
}

impl Coder {
    /// Whether the batch decodes without any before it.
    pub fn is_key_frame(batch: &[u8]) -> bool {
        header(batch).is_none_or(|(header, _)| header.follows.is_none())
    }

    /// What the batch does with digests, unless it is packed as columns.
    pub fn digests_of(batch: &[u8]) -> Option<Digests> {
        header(batch).map(|(header, _)| header.digests)
    }

    /// About how much memory it takes as a decoder.
    pub fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |(_, model)| model.bytes())
    }

    /// Encodes the next batch, whose limits are those of [`pack`]. It is a key frame if the coder is new or its model
    /// is full. Updates that are too bulky even for an empty model are packed as columns, which is a key frame too.
    pub fn encode<'a>(&mut self, updates: impl IntoIterator<Item = &'a Update>, digests: Digests) -> Vec<u8> {
        self.measure(updates, digests, None)
    }

    /// As [`Self::encode`], and adds the bits of each part of the updates to `costs`.
    pub fn measure<'a>(
        &mut self,
        updates: impl IntoIterator<Item = &'a Update>,
        digests: Digests,
        mut costs: Option<&mut Costs>,
    ) -> Vec<u8> {
        let updates: Vec<_> = updates.into_iter().collect();
        count_coding(updates.iter().copied());
        for state in self.0.take().map(Some).into_iter().chain([None]) {
            let (follows, model) = state.unzip();
            let mut model = model.unwrap_or_else(|| Box::new(Model::new(Tag::Current)));
            let mut new_costs = costs.as_deref().cloned();
            let mut channel = Channel::encoding(new_costs.as_mut());
            if let Ok(coded) = model.code(&mut channel, digests, Some(&updates)).and_then(|_| channel.finish()) {
                let mut batch =
                    postcard::to_stdvec(&Header { tag: model.tag(), digests, follows }).expect("a header encodes");
                batch.extend(coded);
                self.0 = Some((follows.unwrap_or(0).wrapping_add(1), model));
                if let Some((costs, new_costs)) = costs.take().zip(new_costs) {
                    *costs = new_costs;
                }
                return batch;
            }
        }
        pack(updates.into_iter())
    }

    /// Decodes a key frame, or the batch after the last one. It is safe on any bytes, and returns only well-formed
    /// updates. After an error it can only go on from a key frame.
    pub fn decode(&mut self, batch: &[u8]) -> Result<Vec<Update>, Malformed> {
        self.decode_uncounted(batch).inspect(|updates| count_coding(updates))
    }

    fn decode_uncounted(&mut self, batch: &[u8]) -> Result<Vec<Update>, Malformed> {
        let state = self.0.take();
        let Some((header, coded)) = header(batch) else { return unpack_columns(batch) };
        let mut model = match (
            header.follows,
            state.filter(|(last, model)| header.follows == Some(*last) && header.tag == model.tag()),
        ) {
            (None, _) => Box::new(Model::new(header.tag)),
            (Some(_), Some((_, model))) => model,
            (Some(_), None) => return Err(Malformed),
        };
        let mut channel = Channel::decoding(coded)?;
        let updates = model.code(&mut channel, header.digests, None)?;
        channel.finish()?;
        self.0 = Some((header.follows.unwrap_or(0).wrapping_add(1), model));
        Ok(updates)
    }
}
