//! SQLite's list of free pages, which alone says where a page of zeros is not damage.
//!
//! The list is a chain of *trunk* pages, each of which names many *leaves*. SQLite need not write a leaf, so one may be
//! all zeros. It has written every other page, and the store has summed it.

use std::collections::BTreeSet;
use std::io;

use crate::cipher::Cipher;
use crate::files::Purpose;
use crate::pages::page_is_summed;
use crate::repair::btree::Page;

/// SQLite keeps the page at this offset for file locks, and never writes it.
const LOCK_PAGE_OFFSET: u64 = 1 << 30;

/// Pages are numbered from zero.
#[derive(Default)]
pub struct FreeList {
    trunks: BTreeSet<u32>,
    leaves: BTreeSet<u32>,
    /// The file may be longer than the database.
    page_count: Option<u32>,
}

impl FreeList {
    /// Returns nothing if the list is damaged.
    pub fn walk(page: impl Fn(u32) -> io::Result<Page>) -> io::Result<Option<Self>> {
        let first = page(0)?;
        if !first.is_sound {
            return Ok(None);
        }
        let ((mut next, count), mut list) = (first.free_list(), Self::default());
        list.page_count = Some(first.page_count());
        while let Some(trunk) = next.filter(|&trunk| list.trunks.insert(trunk)) {
            let Some((after, leaves)) = page(trunk)?.as_trunk(u32::MAX) else { return Ok(None) };
            list.leaves.extend(leaves);
            next = after;
        }
        Ok((list.trunks.union(&list.leaves).count() == count).then_some(list))
    }

    /// As `walk`, for a database whose log has been folded into its file.
    pub fn read(
        page_size: usize,
        cipher: &Cipher,
        read: impl Fn(&mut [u8], u64) -> io::Result<()>,
    ) -> io::Result<Option<Self>> {
        Self::walk(|number| {
            let (mut bytes, offset) = (vec![0; page_size], u64::from(number) * page_size as u64);
            read(&mut bytes, offset)?;
            let is_sound = page_is_summed(&bytes, offset);
            cipher.decrypt(&mut bytes, Purpose::Database, offset);
            Ok(Page { bytes, is_sound })
        })
    }

    pub fn into_pages(mut self) -> BTreeSet<u32> {
        self.leaves.append(&mut self.trunks);
        self.leaves
    }

    /// Whether the page passes its checksum, or is one that SQLite has had no cause to write.
    pub fn is_sound(&self, page: &[u8], offset: u64) -> bool {
        let number = (offset / page.len() as u64) as u32;
        let may_be_blank = || {
            self.leaves.contains(&number)
                || offset == LOCK_PAGE_OFFSET
                || self.page_count.is_some_and(|count| number >= count)
        };
        page_is_summed(page, offset) || (may_be_blank() && page.iter().all(|byte| *byte == 0))
    }
}
