//! The index as its owner sees it.

use std::sync::Arc;

use floodline_disk::{Disk, Table};
use floodline_record::RecordId;

use crate::likeness::Likeness;
use crate::pages::{Pages, mention_in};
use crate::postings::{Block, Tail};
use crate::query::Reach;
use crate::ranking::{Query, Ranking, Reader};
use crate::resident::Resident;
use crate::shared::{Searcher, Shared};
use crate::shortlist::InvertedIndex;
use crate::superseded::{EVERY_FIELD, Superseded};
use crate::vocabulary::Vocabulary;
use crate::{Mention, Row, is_small};

/// On a small device and on a large one. Large blocks are quicker to search, and take megabytes of memory to make.
const BLOCK_MENTIONS: (usize, usize) = (1 << 14, 1 << 16);
/// The estimate for a name that shares just one of two words with the query is below this.
const NEAR: f32 = 0.6;

/// Keeps all its rows in `Table::Names`: about 35 bytes a mention, of which 9 are in memory too, or 22 on a
/// large device.
pub struct NameIndex {
    pages: Pages,
    superseded: Superseded,
    /// It lacks the latest of the `pages` while other threads are searching it, so that adding never waits for them.
    shared: Arc<Shared>,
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
        let caches = (!is_small(disk)).then(Default::default);
        let mut inverted = InvertedIndex { vocabulary, blocks, tail, block_mentions, first: 0, caches, resident: None };
        pages.names_from(disk, start, |name| inverted.post_name(name));
        let shared = Shared::new(InvertedIndex { first: pages.first(), ..inverted });
        Self { pages, superseded: Superseded::default(), shared, saved_blocks, saved_text }
    }

    /// Makes the words and the postings again from the mentions, as this release divides and spells them.
    pub fn rebuild(disk: &mut dyn Disk) {
        if disk.get(Table::Names, &Row::Words.key(0)).is_some() {
            Row::Words.delete_all(disk);
            Row::Block.delete_all(disk);
            Self::open(disk).flush(disk);
        }
    }

    /// Blanks the mentions in the fields that are erased, and makes the words and the postings again if there were any.
    /// Returns whether it did. A [`Searcher`] from before then does nothing.
    pub fn forget(&mut self, disk: &mut dyn Disk, is_erased: impl Fn(RecordId, &str) -> bool) -> bool {
        self.flush(disk);
        let has_changed = self.pages.blank(disk, is_erased);
        if has_changed {
            Row::Words.delete_all(disk);
            Row::Block.delete_all(disk);
            *self = Self::open(disk);
            self.flush(disk);
        }
        has_changed
    }

    /// The words and the postings that this release stores for these names.
    pub fn stored_form(names: &[&str]) -> Vec<u8> {
        let mut inverted = InvertedIndex { block_mentions: names.len(), ..InvertedIndex::default() };
        names.iter().for_each(|name| inverted.post_name(name));
        postcard::to_stdvec(&(inverted.vocabulary.text(), &inverted.blocks)).expect("a Vec takes anything")
    }

    /// From now on it keeps every mention in memory, so that other threads can search.
    pub fn searcher(&self, disk: &dyn Disk) -> Searcher {
        let mut resident = Resident::default();
        self.pages.each(disk, |number, saved| resident.push(number, saved));
        self.shared.write().resident = Some(resident);
        Searcher(Arc::downgrade(&self.shared))
    }

    /// Searchable at once, and on disk after the next `flush`.
    pub fn add(&mut self, mention: Mention) {
        self.shared.add(&mention);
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

    pub fn flush(&mut self, disk: &mut dyn Disk) {
        self.pages.flush(disk);
        self.superseded.flush(disk, self.pages.end());
        drop(self.shared.try_write());
        let inverted = self.shared.read();
        if self.saved_blocks < inverted.blocks.len() {
            for block in &inverted.blocks[self.saved_blocks..] {
                let row = postcard::to_stdvec(block).expect("a Vec takes anything");
                disk.put(Table::Names, &Row::Block.key(block.start), &row);
            }
            self.saved_blocks = inverted.blocks.len();
            self.saved_text = save_words(disk, &inverted.vocabulary, self.saved_text);
        }
    }

    /// Forgets the oldest mentions until the table holds at most `bytes`, or none is left. It flushes first.
    pub fn trim(&mut self, disk: &mut dyn Disk, bytes: u64) {
        self.drop_pages(disk, bytes, |_, _| {});
    }

    /// As `trim`, but a mention that `is_wanted` is added again as if it were new. No more than a quarter of all mentions
    /// are, so that they cannot push out the latest. `is_wanted` is also told whether the mention has been superseded.
    pub fn trim_keeping(
        &mut self,
        disk: &mut dyn Disk,
        bytes: u64,
        mut is_wanted: impl FnMut(&dyn Disk, &Mention, bool) -> bool,
    ) {
        let end = self.pages.end();
        let mut most = (end - self.pages.first()) as usize / 4;
        loop {
            let mut kept = Vec::new();
            self.drop_pages(disk, bytes, |disk, pages| {
                if pages.first() < end {
                    let oldest = pages.oldest(disk);
                    // Every tombstone has been flushed by now.
                    let superseded = Superseded::default().hides(disk, &Vec::from_iter(&oldest), false);
                    let wanted = oldest.into_iter().zip(superseded).filter(|it| is_wanted(disk, &it.0, it.1));
                    kept.extend(wanted.map(|(mention, _)| mention).take(most - kept.len()));
                }
            });
            if kept.is_empty() {
                return;
            }
            most -= kept.len();
            kept.into_iter().for_each(|mention| self.add(mention));
        }
    }

    fn drop_pages(&mut self, disk: &mut dyn Disk, bytes: u64, mut before_each: impl FnMut(&dyn Disk, &Pages)) {
        drop(self.shared.write());
        self.flush(disk);
        Superseded::drop_before(disk, self.pages.first());
        let mut inverted = self.shared.write();
        while disk.bytes(Table::Names) > bytes {
            before_each(disk, &self.pages);
            if !self.pages.drop_oldest(disk) {
                break;
            }
            let first = self.pages.first();
            inverted.first = first;
            inverted.resident.iter_mut().for_each(|resident| resident.drop_before(first));
            Superseded::drop_before(disk, first);
            if first >= inverted.tail.end() {
                inverted.tail = Tail::starting_at(self.pages.end());
                inverted.clear_caches();
            }
            if inverted.blocks.first().is_some_and(|oldest| oldest.end() <= first) {
                disk.delete(Table::Names, &Row::Block.key(inverted.blocks.remove(0).start));
                self.saved_blocks -= 1;
                self.saved_text = forget_unused_words(disk, &mut inverted);
            }
        }
    }

    /// At most `limit` mentions whose words are about the query's, going by the postings alone. It is much quicker
    /// than a search, and leaves it to the caller to compare the names.
    pub fn near(&self, disk: &dyn Disk, query: &str, limit: usize) -> Vec<Mention> {
        let (candidates, _) = self.shared.read_all_but(0).shortlist(query, limit, Reach::Usual);
        let mut near = Vec::new();
        for (_, number) in candidates.into_iter().take_while(|(estimate, _)| *estimate >= NEAR.to_bits()) {
            self.pages.visit(disk, number, &mut |saved| near.push(mention_in(saved)));
        }
        near
    }

    /// Best first by the rank that `Sought::likeness` gives, and last added first among equals. A mention that was added twice is listed once.
    ///
    /// A score is as `similarity` gives it, except that the query's rarer words count for more.
    pub fn search(&self, disk: &dyn Disk, query: &str, limit: usize) -> Vec<(Mention, Likeness)> {
        self.search_some(disk, &Query::best(query, limit)).0
    }

    /// As `search`. It also says whether a higher limit could give other mentions, however few this one gave.
    pub fn search_some(&self, disk: &dyn Disk, query: &Query) -> (Vec<(Mention, Likeness)>, bool) {
        let from_disk: Reader = &|number, visit| self.pages.visit(disk, number, visit);
        let ranking = self.shared.prepared(query, self.pages.first()..self.pages.end()).unwrap_or_else(|| {
            let inverted = self.shared.read_all_but(0);
            Arc::new(match &inverted.resident {
                Some(resident) => Ranking::new(&inverted, &|number, visit| resident.visit(number, visit), query),
                None => Ranking::new(&inverted, from_disk, query),
            })
        });
        ranking.hits(from_disk, self.pages.end(), query.limit)
    }
}

/// Saves the vocabulary's text from byte `saved` on. Returns how much is then on disk.
fn save_words(disk: &mut dyn Disk, vocabulary: &Vocabulary, saved: usize) -> usize {
    let unsaved = &vocabulary.text()[saved..];
    if !unsaved.is_empty() {
        disk.put(Table::Names, &Row::Words.key(saved as u32), unsaved);
    }
    vocabulary.text().len()
}

/// Returns how much of the vocabulary's text is then on disk.
fn forget_unused_words(disk: &mut dyn Disk, inverted: &mut InvertedIndex) -> usize {
    inverted.clear_caches();
    let InvertedIndex { vocabulary, blocks, tail, first, .. } = inverted;
    let tail = tail.to_block(*first, |_| true);
    vocabulary.retain(|term| blocks.iter().chain([&tail]).any(|block| !block.members(term).is_empty()));
    Row::Words.delete_all(disk);
    if blocks.is_empty() { 0 } else { save_words(disk, vocabulary, 0) }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;

    use super::*;

    #[test]
    fn a_search_that_was_prepared_finds_the_names_that_were_added_while_other_threads_searched() {
        let mut disk = MemoryDisk::new(1 << 30);
        let (mut index, mut records) = (NameIndex::open(&disk), 1..);
        let mut add = |index: &mut NameIndex, name: &str| {
            let record = RecordId { seq: records.next().unwrap(), ..RecordId::default() };
            index.add(Mention { record, field: "name".into(), name: name.into() });
        };
        let query = Query::best("Ana Ruiz", 9);
        add(&mut index, "Ana Ruiz");
        for (strangers, expected) in [(3, 3), (600, 5)] {
            index.searcher(&disk).prepare(&query);
            let shared = index.shared.clone();
            let searching = shared.read();
            add(&mut index, "Anna Ruiz");
            (0..strangers).for_each(|_| add(&mut index, "Bo Chen"));
            index.flush(&mut disk);
            drop(searching);
            add(&mut index, "Ana Ruis");
            assert_eq!(shared.prepared(&query, 0..index.pages.end()).is_some(), strangers == 3);
            assert_eq!(index.search(&disk, "Ana Ruiz", 9).len(), expected);
        }
        assert_eq!(index.search(&disk, "Bo Chen", 900).len(), 603);
    }

    #[test]
    fn a_prepared_search_that_found_all_there_is_serves_any_higher_limit() {
        let query = |limit| Query { min_score: crate::LIKELY, only_agreeing: true, ..Query::best("Ana Ruiz", limit) };
        // With a limit of 5, a search stops once it has 45.
        for (namesakes, is_served) in [(30, true), (60, false)] {
            let disk = MemoryDisk::new(1 << 30);
            let mut index = NameIndex::open(&disk);
            let searcher = index.searcher(&disk);
            for (seq, name) in (0..namesakes).zip(["Anna Ruiz", "Ana Ruis"].into_iter().cycle()) {
                let record = RecordId { seq, ..RecordId::default() };
                index.add(Mention { record, field: "name".into(), name: name.into() });
            }
            let answers = || [5, 20, 100].map(|limit| index.search_some(&disk, &query(limit)));
            let unprepared = answers();
            searcher.prepare(&query(5));
            assert_eq!(index.shared.prepared(&query(100), 0..namesakes).is_some(), is_served);
            assert_eq!(answers(), unprepared);
        }
    }
}
