//! The index as its owner sees it.

use std::collections::BTreeSet;

use floodline_disk::{Disk, Table};
use floodline_record::RecordId;

use crate::evidence::Population;
use crate::likeness::{Likeness, Sought, THRESHOLD};
use crate::pages::Pages;
use crate::postings::{Block, Tail};
use crate::query::{Best, Reading, SAME_WORDS};
use crate::spelling::{words, written_words};
use crate::superseded::{EVERY_FIELD, Superseded};
use crate::vocabulary::{Vocabulary, term};
use crate::{Mention, Row, is_small};

/// Estimates ignore word order and accents, so this many more mentions are read than were asked for.
const SPARE_CANDIDATES: usize = 40;

/// On a small device and on a large one. Large blocks are quicker to search, and take megabytes of memory to make.
const BLOCK_MENTIONS: (usize, usize) = (1 << 14, 1 << 16);

/// Keeps all its rows in `Table::Names`: about 35 bytes a mention, of which 9 are in memory too.
pub struct NameIndex {
    pages: Pages,
    superseded: Superseded,
    vocabulary: Vocabulary,
    blocks: Vec<Block>,
    tail: Tail,
    block_mentions: usize,
    /// How many of the blocks, and how much of the vocabulary's text, are on disk.
    saved_blocks: usize,
    saved_text: usize,
}

impl NameIndex {
    pub fn open(disk: &dyn Disk) -> Self {
        let pages = Pages::open(disk);
        let (mut vocabulary, mut blocks) = (Vocabulary::default(), Vec::<Block>::new());
        Row::Words.each(disk, |_, text| vocabulary.learn_text(text));
        Row::Block.each(disk, |_, block| blocks.extend(postcard::from_bytes::<Block>(block).ok()));
        let start = blocks.last().map_or(0, Block::end).max(pages.first());
        let (saved_blocks, saved_text) = (blocks.len(), vocabulary.text().len());
        let tail = Tail::starting_at(start);
        let block_mentions = if is_small(disk) { BLOCK_MENTIONS.0 } else { BLOCK_MENTIONS.1 };
        let superseded = Superseded::default();
        let mut index = Self {
            pages: Pages::default(),
            superseded,
            vocabulary,
            blocks,
            tail,
            block_mentions,
            saved_blocks,
            saved_text,
        };
        pages.names_from(disk, start, |name| index.post(name));
        Self { pages, ..index }
    }

    /// Searchable at once, and on disk after the next `flush`.
    pub fn add(&mut self, mention: Mention) {
        self.post(&mention.name);
        self.pages.push(mention);
    }

    /// The field now holds `name`, or no name, in place of what it held before.
    pub fn supersede(&mut self, record: RecordId, field: &str, name: Option<&str>) {
        self.superseded.add(record, field, name);
    }

    /// Any of the record's names may have been replaced.
    pub fn supersede_all(&mut self, record: RecordId) {
        self.superseded.add(record, EVERY_FIELD, None);
    }

    /// For each mention, whether its field has since been given another name, or none. With `departed`, a guest who
    /// has left keeps their last name.
    pub fn are_superseded(&self, disk: &dyn Disk, mentions: &[&Mention], departed: bool) -> Vec<bool> {
        self.superseded.hides(disk, mentions, departed)
    }

    fn post(&mut self, name: &str) {
        let mut words = written_words(name);
        words.sort_unstable();
        words.dedup_by(|one, other| one.0 == other.0);
        words.iter().for_each(|(word, writing)| self.vocabulary.learn(word, *writing));
        self.tail.push(&words.iter().map(|(word, _)| term(word)).collect::<Vec<_>>());
        if self.tail.len() >= self.block_mentions {
            self.blocks.push(self.tail.to_block(self.pages.first(), |_| true));
            self.tail = Tail::starting_at(self.tail.end());
        }
    }

    pub fn flush(&mut self, disk: &mut dyn Disk) {
        self.pages.flush(disk);
        self.superseded.flush(disk, self.pages.end());
        if self.saved_blocks < self.blocks.len() {
            for block in &self.blocks[self.saved_blocks..] {
                let row = postcard::to_stdvec(block).expect("a Vec takes anything");
                disk.put(Table::Names, &Row::Block.key(block.start), &row);
            }
            self.saved_blocks = self.blocks.len();
            self.save_words(disk);
        }
    }

    fn save_words(&mut self, disk: &mut dyn Disk) {
        let unsaved = &self.vocabulary.text()[self.saved_text..];
        if !unsaved.is_empty() {
            disk.put(Table::Names, &Row::Words.key(self.saved_text as u32), unsaved);
            self.saved_text += unsaved.len();
        }
    }

    /// Forgets the oldest mentions until the table holds at most `bytes`, or none is left. It flushes first.
    pub fn trim(&mut self, disk: &mut dyn Disk, bytes: u64) {
        self.flush(disk);
        Superseded::drop_before(disk, self.pages.first());
        while disk.bytes(Table::Names) > bytes && self.pages.drop_oldest(disk) {
            let first = self.pages.first();
            Superseded::drop_before(disk, first);
            if first >= self.tail.end() {
                self.tail = Tail::starting_at(self.pages.end());
            }
            if self.blocks.first().is_some_and(|oldest| oldest.end() <= first) {
                disk.delete(Table::Names, &Row::Block.key(self.blocks.remove(0).start));
                self.saved_blocks -= 1;
                self.forget_unused_words(disk);
            }
        }
    }

    fn forget_unused_words(&mut self, disk: &mut dyn Disk) {
        let tail = self.tail.to_block(self.pages.first(), |_| true);
        self.vocabulary.retain(|term| self.blocks.iter().chain([&tail]).any(|block| !block.members(term).is_empty()));
        let mut rows = Vec::new();
        Row::Words.each(disk, |key, _| rows.push(key.to_vec()));
        rows.iter().for_each(|key| disk.delete(Table::Names, key));
        self.saved_text = 0;
        if !self.blocks.is_empty() {
            self.save_words(disk);
        }
    }

    /// Best first by the rank that `Sought::likeness` gives, and last added first among equals. A mention that was added twice is listed once.
    ///
    /// A score is as `similarity` gives it, except that the query's rarer words count for more.
    pub fn search(&self, disk: &dyn Disk, query: &str, limit: usize) -> Vec<(Mention, Likeness)> {
        let words = words(query);
        let readings = Reading::all(query, &self.vocabulary, self.blocks.len());
        let mut wanted = vec![false; 1 << 14];
        readings.iter().flat_map(Reading::terms).for_each(|term| wanted[term as usize % (1 << 14)] = true);
        let tail = self.tail.to_block(self.pages.first(), |term| wanted[term as usize % (1 << 14)]);
        let blocks: Vec<&Block> = self.blocks.iter().chain([&tail]).collect();
        let lookups: Vec<_> = readings.iter().map(|reading| reading.look_up(&blocks)).collect();
        let weights = words.iter().map(|word| lookups[0].weight(word)).collect();
        let sought = Sought::new(query, words, weights);
        let bearers = |term| lookups.iter().find_map(|lookup| lookup.bearers(term)).unwrap_or(0);
        let population = Population { names: blocks.iter().map(|it| it.lengths.len()).sum(), bearers: &bearers };

        let enough = limit.saturating_add(SPARE_CANDIDATES);
        let (mut found, mut listed, mut namesakes) = (Vec::new(), BTreeSet::new(), 0);
        let (mut room, mut read) = (enough.saturating_mul(4), 0);
        // Repeated mentions can use up the candidates. Then there is another round, with room for more.
        'rounds: loop {
            let mut best = Best::new(room, self.pages.first());
            lookups.iter().for_each(|lookup| lookup.offer(&mut best));
            let candidates = best.into_sorted();
            for &(estimate, number) in &candidates[read..] {
                if namesakes >= limit || (listed.len() >= enough && estimate != SAME_WORDS) {
                    break 'rounds;
                }
                let Some(mention) = self.pages.get(disk, number) else { continue };
                if listed.insert((mention.record, mention.field.clone(), mention.name.clone())) {
                    let (likeness, rank) = sought.likeness(&mention.name, &population);
                    namesakes += (likeness.score == 1.0) as usize;
                    found.extend((likeness.score >= THRESHOLD).then_some((rank, number, mention, likeness)));
                }
            }
            if candidates.len() < room {
                break;
            }
            (read, room) = (room, room.saturating_mul(16));
        }
        found.sort_by(|a, b| b.0.total_cmp(&a.0).then(b.1.cmp(&a.1)));
        found.into_iter().take(limit).map(|(_, _, mention, likeness)| (mention, likeness)).collect()
    }
}
