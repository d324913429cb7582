//! Finding people by name, however it was spelt.
//!
//! Millions of names are made of a few hundred thousand words. So a search first asks the
//! `vocabulary` which words resemble the query's, then asks the `postings` who has those words, and
//! reads only the most promising mentions from the `pages` to give each its `likeness`.
//! The options that were tried are in `journal/name-search.md`.
//!
//! A score only ranks. Whether two names could be one person's is decided by `compare`, in `name`. How probable
//! it is comes from `evidence` for the names and `person` for the rest, which `linkage` combines. Privacy rests on
//! `mark_covers`, which accepts a name by either test.

mod age;
mod bearers;
mod characters;
mod evidence;
mod folding;
mod index;
mod lexicon;
mod likeness;
mod linkage;
mod linker;
mod list;
mod lookalikes;
mod name;
mod normal;
mod outline;
mod pages;
mod part;
mod person;
mod postings;
mod query;
mod ranking;
mod resident;
mod shared;
mod shortlist;
mod sounds;
mod spelling;
mod spellings;
mod strangers;
mod superseded;
mod transliteration;
mod vocabulary;
mod words;
mod writing;

use floodline_record::RecordId;

pub use age::parse_age;
pub use folding::fold;
pub use index::NameIndex;
pub use likeness::{LIKELY, Likeness, THRESHOLD, similarity};
pub use linkage::Linkage;
pub use linker::Linker;
pub use list::NameList;
pub use lookalikes::{Lookalikes, mark_covers};
pub use name::{Agreement, Name, compare};
pub use person::{Clue, Person, Sex};
pub use ranking::Query;
pub use shared::Searcher;

/// What `examples/train.rs` must do just as the crate does.
#[doc(hidden)]
pub mod training {
    pub use crate::spelling::written_words;
    pub use crate::transliteration::{SLOTS, SYMBOLS, contexts, symbol};
    pub use crate::writing::Writing;
}

/// A place where a name appears.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mention {
    pub record: RecordId,
    pub field: String,
    pub name: String,
}

/// The kinds of row in `Table::Names`. The numbers are part of the disk format. Keys that start with a letter are
/// left to the table's owner.
#[derive(Clone, Copy)]
enum Row {
    /// The numbers of the oldest mention and of the next.
    Extent = 0,
    Words = 1,
    Block = 2,
    Page = 3,
    Superseded = 4,
}

impl Row {
    fn key(self, number: u32) -> [u8; 5] {
        let [a, b, c, d] = number.to_be_bytes();
        [self as u8, a, b, c, d]
    }

    fn number_in(self, key: &[u8]) -> Option<u32> {
        key.strip_prefix(&[self as u8])?.try_into().ok().map(u32::from_be_bytes)
    }

    fn delete_all(self, disk: &mut dyn floodline_disk::Disk) {
        let mut keys = Vec::new();
        self.each(disk, |key, _| keys.push(key.to_vec()));
        keys.iter().for_each(|key| disk.delete(floodline_disk::Table::Names, key));
    }

    /// Visits every row of this kind, in order.
    fn each(self, disk: &dyn floodline_disk::Disk, mut visit: impl FnMut(&[u8], &[u8])) {
        disk.scan(floodline_disk::Table::Names, &self.key(0), &mut |key, value| {
            let ours = key.first() == Some(&(self as u8));
            if ours {
                visit(key, value);
            }
            ours
        });
    }
}

/// A device with so little disk has little memory too.
fn is_small(disk: &dyn floodline_disk::Disk) -> bool {
    disk.capacity() <= 256 << 20
}
