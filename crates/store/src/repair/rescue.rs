//! Reading the intact rows of a damaged store, a step at a time, without changing it.
//!
//! It goes by pages, and not by searching the trees, so a damaged page costs only the rows that were in it. Each row
//! has a checksum of its own, which says whether it is intact.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use floodline_disk::{KEYLESS, Table};

use super::btree::{Cell, Column, Page, Tree, columns, is_long_value};
use crate::cipher::{Cipher, Key};
use crate::conversion::cipher_of;
use crate::drive::{Drive, DriveFile, Layout};
use crate::engine::{Engine, row_sum};
use crate::files::Purpose;
use crate::folder::Names;
use crate::free_list::FreeList;
use crate::log::{self, Commits, HEAD_BYTES};
use crate::mark::Mark;
use crate::pages::{page_is_summed, unflip};
use crate::store::{TALLY_KEY, Tally};
use crate::{OpenError, Unreadable};

/// The roots of `rows` and of `pending`, which are the same in every store. Pending changes replace rows.
const ROOTS: [(u32, Tree); 2] = [(1, Tree::Index), (4, Tree::Table)];
/// The replica finds places for values without keys in one commit, which is held in memory.
const MAX_KEYLESS_BYTES: usize = 256 << 20;
/// The log's dropped frames count as further pages, numbered from here.
const FIRST_DROPPED: u32 = 1 << 31;
const PAGES_A_READ: usize = 64;

pub struct Row {
    /// It starts with its table's number.
    pub key: Vec<u8>,
    /// No value means a removal.
    pub value: Option<Vec<u8>>,
    /// The page and the cell from which it can be read again. A value with no key of its own has none.
    pub source: Option<[u32; 2]>,
}

impl Row {
    fn bytes(&self) -> usize {
        self.key.len() + self.value.as_ref().map_or(0, Vec::len)
    }
}

/// What there is to rescue, in order.
#[derive(Default)]
pub struct Work {
    /// The pages that have rows.
    pub pages: Vec<u32>,
    /// The long values to which no row leads, each as a page and one of its cells. A page has the keys of many.
    pub keyless: Vec<[u32; 2]>,
}

impl Work {
    /// The same work, to follow an earlier list that is lost, and of which a rescue has done this much. The first page
    /// has no rows, and stands for each entry that is done.
    fn after(self, done: &Cursor) -> Self {
        Self { pages: std::iter::repeat_n(0, done.pages as usize + 1).chain(self.pages).collect(), ..self }
    }

    /// Whether it follows a list that is lost. It may then have pages that were free, or whose rows have been replaced.
    pub fn is_second_list(&self) -> bool {
        self.pages.first() == Some(&0)
    }
}

/// How far a rescue has got.
#[derive(Clone, Default)]
pub struct Cursor {
    /// How many of the pages, and then of the keyless values, are done, and how many cells of the next page.
    pub pages: u64,
    pub cells: u64,
    pub rows: u64,
    pub gaps: u64,
    /// The damaged store's tally, or nothing if that has not been found.
    pub tally: Vec<u8>,
}

pub struct Rescue {
    names: Names,
    cipher: Cipher,
    database: DriveFile,
    log: Option<DriveFile>,
    /// Where the log has its pages, by their offsets in the database.
    logged: BTreeMap<u64, u64>,
    /// The frames that follow damage to the log, each as its page and its offset. Their intact rows are newer still.
    dropped: Vec<(u32, u64)>,
    /// The damaged store is known to have made at least this many.
    pub commits: u64,
    page_size: u64,
    page_count: u32,
    /// The first byte of each table's keys.
    tables: Vec<u8>,
    /// Each id of `long` or `apart` with a page that has it, in order. Free pages are among them, and do no harm.
    long_values: Vec<(i64, u32)>,
    /// The pages that have been of use.
    used: BTreeSet<u32>,
}

/// The ids of the long values that a page's rows lead to.
fn long_ids(page: &Page) -> impl Iterator<Item = i64> {
    page.cells().filter_map(|cell| match columns(cell.local)[..] {
        [Column::Blob(_), _, Column::Integer(id)] => Some(id),
        _ => None,
    })
}

impl Rescue {
    pub fn open(folder: &Path, names: Names, layout: &Layout, tables: &[u8], key: Key) -> Result<Self, OpenError> {
        let (drive, page_size) = (Drive::read_only(folder), layout.page_size);
        let database = drive.open(&names.database())?;
        database.follow(layout.clone());
        let cipher = cipher_of(&drive, names, page_size, key, Unreadable::Keep)?;
        if drive.length_of(&names.with("db-journal"))? > 0 {
            Engine::roll_back(&drive, names, page_size, cipher.clone())?;
        }
        let used = database.pages_read();
        let log = drive.find(&names.log())?;
        log.iter().try_for_each(|log| log::mend(log, Unreadable::Keep))?;
        let found = Commits::of(log.as_ref(), page_size as usize, &cipher)?;
        let commits = if found.is_damaged() { u64::MAX } else { Mark::open(&drive, names)?.read()?.commits };
        let (logged, dropped) = (found.pages, found.dropped);
        let length = database.length().max(logged.last_key_value().map_or(0, |(offset, _)| offset + 1));
        let page_count = length.div_ceil(page_size) as u32;
        let mut rescue = Self {
            names,
            cipher,
            database,
            log,
            logged,
            dropped,
            commits,
            page_size,
            page_count,
            tables: tables.to_vec(),
            long_values: Vec::new(),
            used,
        };
        for first in (0..page_count).step_by(PAGES_A_READ) {
            let mut bytes = vec![0; PAGES_A_READ * page_size as usize];
            rescue.database.read(&mut bytes, u64::from(first) * page_size)?;
            for (bytes, number) in bytes.chunks(page_size as usize).zip(first..page_count) {
                rescue.note_long_values(&rescue.page_from(bytes.to_vec(), number)?, number);
            }
        }
        for number in rescue.dropped_pages() {
            rescue.note_long_values(&rescue.page(number)?, number);
        }
        rescue.long_values.sort_unstable();
        Ok(rescue)
    }

    fn note_long_values(&mut self, page: &Page, number: u32) {
        let values = page.cells().filter(|cell| cell.rowid > 0 && is_long_value(cell.local));
        self.long_values.extend(values.map(|cell| (cell.rowid, number)));
    }

    fn dropped_pages(&self) -> std::ops::Range<u32> {
        FIRST_DROPPED..FIRST_DROPPED + self.dropped.len() as u32
    }

    /// Which page a chain goes on to, if it starts in `origin`. A commit's frames are next to each other.
    fn follow(&self, origin: u32, next: u32) -> u32 {
        let frames = self.dropped_pages().zip(&self.dropped).filter(|(_, (page, _))| *page == next);
        let nearest = || frames.map(|(number, _)| number).min_by_key(|number| number.abs_diff(origin));
        (origin >= FIRST_DROPPED).then(nearest).flatten().unwrap_or(next)
    }

    /// Whether it may find an older value of a row whose newest is lost: beneath a pending change, or in a free page.
    pub fn may_find_old_rows(&mut self) -> io::Result<bool> {
        let (first, pending) = (self.use_page(0)?, self.use_page(ROOTS[1].0)?);
        Ok(!first.is_sound || !pending.is_sound || pending.cells().next().is_some() || !pending.children().is_empty())
    }

    /// The pages that the steps so far have needed.
    pub fn into_used_pages(self) -> BTreeSet<u32> {
        self.used
    }

    fn page(&self, number: u32) -> io::Result<Page> {
        let mut bytes = vec![0; self.page_size as usize];
        if let Some(log) = self.log.as_ref().filter(|_| self.dropped_pages().contains(&number)) {
            self.read_logged(log, &mut bytes, self.dropped[(number - FIRST_DROPPED) as usize].1)?;
            return Ok(Page { bytes, is_sound: false });
        }
        self.database.read(&mut bytes, u64::from(number) * self.page_size)?;
        self.page_from(bytes, number)
    }

    /// `bytes` are what the database's file has for it.
    fn page_from(&self, mut bytes: Vec<u8>, number: u32) -> io::Result<Page> {
        let offset = u64::from(number) * self.page_size;
        if let Some((log, &at)) = self.log.as_ref().zip(self.logged.get(&offset)) {
            return self.read_logged(log, &mut bytes, at).map(|()| Page { bytes, is_sound: true });
        }
        if !page_is_summed(&bytes, offset) {
            unflip(&mut bytes, offset);
        }
        let is_sound = page_is_summed(&bytes, offset);
        self.cipher.decrypt(&mut bytes, Purpose::Database, offset);
        Ok(Page { bytes, is_sound })
    }

    fn read_logged(&self, log: &DriveFile, page: &mut [u8], at: u64) -> io::Result<()> {
        log.read(page, at).map(|()| self.cipher.decrypt(page, Purpose::Log, at - HEAD_BYTES))
    }

    fn use_page(&mut self, number: u32) -> io::Result<Page> {
        if number < self.page_count && !self.logged.contains_key(&(u64::from(number) * self.page_size)) {
            self.used.insert(number);
        }
        self.page(number)
    }

    /// The free pages, which still have rows that were removed or replaced. Nothing if some cannot be told.
    fn free_pages(&self) -> io::Result<Option<BTreeSet<u32>>> {
        if !self.page(0)?.is_sound {
            return self.listed_in_trunks().map(Some);
        }
        Ok(FreeList::walk(|number| self.page(number))?.map(FreeList::into_pages))
    }

    /// A page that only looks like a trunk can do no more than hide a page that has lost its parent.
    fn listed_in_trunks(&self) -> io::Result<BTreeSet<u32>> {
        let mut free = BTreeSet::new();
        for number in 1..self.page_count {
            free.extend(self.page(number)?.as_trunk(self.page_count).into_iter().flat_map(|(_, listed)| listed));
        }
        Ok(free)
    }

    /// Also returns how many pages of the trees are damaged. It must be asked while the damaged store is still whole.
    pub fn survey(&self) -> io::Result<(Work, u64)> {
        self.survey_without(self.free_pages()?)
    }

    /// Finds the work that is left in a store that has been shortened, and has given up most of its trees' pages.
    pub fn survey_again(&self, done: &Cursor) -> io::Result<Work> {
        let free = self.free_pages()?.map_or_else(|| self.listed_in_trunks(), Ok)?;
        Ok(self.survey_without(Some(free))?.0.after(done))
    }

    fn survey_without(&self, free: Option<BTreeSet<u32>>) -> io::Result<(Work, u64)> {
        let (mut keyed, mut pages, mut gaps) = (BTreeSet::new(), Vec::new(), 0);
        let is_free = |number| free.as_ref().is_some_and(|free| free.contains(&number));
        for (root, tree) in ROOTS {
            let (mut reached, mut ahead, gaps_before) = (BTreeSet::new(), vec![root], gaps);
            while let Some(number) = ahead.pop() {
                let page = self.page(number)?;
                gaps += u64::from(!page.is_sound);
                if page.tree() == Some(tree) && reached.insert(number) {
                    pages.extend(self.has_rows(&page).then_some(number));
                    keyed.extend(long_ids(&page));
                    ahead.extend(page.children().into_iter().rev().filter(|&child| page.is_sound || !is_free(child)));
                }
            }
            // Any page of this kind that is not free is in the tree, beneath a damaged one.
            for number in (1..self.page_count).filter(|_| gaps > gaps_before && free.is_some()) {
                if !reached.contains(&number) && !is_free(number) {
                    let page = self.page(number)?;
                    if page.tree() == Some(tree) {
                        pages.extend(self.has_rows(&page).then_some(number));
                        keyed.extend(long_ids(&page));
                    }
                }
            }
        }
        for number in self.dropped_pages() {
            let page = self.page(number)?;
            pages.extend((page.tree() == Some(Tree::Index) && self.has_rows(&page)).then_some(number));
        }
        let (mut keyless, mut bytes) = (Vec::new(), 0);
        if gaps > 0 && free.is_some() && self.tables.contains(&(Table::State as u8)) {
            for &(id, number) in self
                .long_values
                .iter()
                .filter(|(id, number)| !keyed.contains(id) && !is_free(*number) && *number < FIRST_DROPPED)
            {
                for (cell, at) in self.page(number)?.cells().zip(0..).filter(|(cell, _)| cell.rowid == id) {
                    bytes += cell.length;
                    keyless.extend((bytes <= MAX_KEYLESS_BYTES).then_some([number, at]));
                }
            }
        }
        Ok((Work { pages, keyless }, gaps))
    }

    fn is_wanted(&self, key: &[u8]) -> bool {
        key == TALLY_KEY || key.first().is_some_and(|table| self.tables.contains(table))
    }

    fn is_independent(&self, key: &[u8]) -> bool {
        let table = key.first().and_then(|&number| Table::ALL.get(usize::from(number)));
        self.is_wanted(key) && table.is_some_and(|table| table.has_independent_rows())
    }

    /// Whether a cell may be a row of a table that is being rescued.
    fn may_be_wanted(&self, cell: &Cell) -> bool {
        match columns(cell.local).first() {
            Some(Column::Blob(key)) => self.is_wanted(key),
            // A long key runs on into another page.
            first => first.is_none() && cell.overflow.is_some(),
        }
    }

    fn has_rows(&self, page: &Page) -> bool {
        page.cells().any(|cell| self.may_be_wanted(&cell))
    }

    /// Returns about `bytes` more of the rows, or nothing at their end.
    pub fn step(&mut self, work: &Work, cursor: &mut Cursor, bytes: usize) -> io::Result<Option<Vec<Row>>> {
        let (mut rows, mut taken) = (Vec::new(), 0);
        while let Some(&number) = work.pages.get(cursor.pages as usize) {
            let page = self.use_page(number)?;
            for cell in page.cells().skip(cursor.cells as usize) {
                if taken >= bytes {
                    return Ok(Some(rows));
                }
                cursor.cells += 1;
                if !self.may_be_wanted(&cell) {
                    continue;
                }
                match self.row([number, cursor.cells as u32 - 1], &cell, page.is_sound)? {
                    row if number >= FIRST_DROPPED => {
                        // If no commit is missing, these frames were never acknowledged.
                        let is_due = Tally::decode(&cursor.tally).commits < self.commits;
                        if let Some(row) = row.filter(|it| is_due && it.value.is_some() && self.is_independent(&it.key))
                        {
                            taken += row.bytes();
                            rows.push(row);
                        }
                    }
                    Some(row) if row.key == TALLY_KEY => cursor.tally = row.value.unwrap_or_default(),
                    Some(row) if self.is_wanted(&row.key) => {
                        cursor.rows += u64::from(row.value.is_some());
                        taken += row.bytes();
                        rows.push(row);
                    }
                    Some(_) => {}
                    None => cursor.gaps += 1,
                }
            }
            (cursor.pages, cursor.cells) = (cursor.pages + 1, 0);
        }
        while let Some(&[number, at]) =
            work.keyless.get(cursor.pages as usize - work.pages.len()).filter(|_| taken < bytes)
        {
            cursor.pages += 1;
            let page = self.use_page(number)?;
            let Some(cell) = page.cells().nth(at as usize) else { continue };
            // With no key there is no row's checksum, so each of its pages must pass its own.
            if let (record, true) = self.record(number, &cell)?
                && let [Column::Null, Column::Blob(value)] = columns(&record)[..]
                && page.is_sound
            {
                taken += value.len();
                let key = [&[Table::State as u8], KEYLESS, self.names.0.as_bytes(), &cursor.pages.to_be_bytes()];
                rows.push(Row { key: key.concat(), value: Some(value.to_vec()), source: None });
            }
        }
        Ok(Some(rows).filter(|rows| !rows.is_empty()))
    }

    /// Reads a row again. Nothing if it has been damaged since.
    pub fn row_at(&mut self, source: [u32; 2]) -> io::Result<Option<Row>> {
        let page = self.page(source[0])?;
        page.cells().nth(source[1] as usize).map_or(Ok(None), |cell| self.row(source, &cell, page.is_sound))
    }

    /// Nothing if it is damaged.
    fn row(&mut self, source: [u32; 2], cell: &Cell, is_sound: bool) -> io::Result<Option<Row>> {
        let (record, _) = self.record(source[0], cell)?;
        let row = |key: &[u8], value: Option<&[u8]>| Row {
            key: key.to_vec(),
            value: value.map(Vec::from),
            source: Some(source),
        };
        let (key, sum, value) = match columns(&record)[..] {
            [Column::Blob(key), Column::Integer(sum), value] => (key, sum, value),
            // A pending removal has no checksum but its page's.
            [Column::Blob(key), Column::Null, Column::Null] if is_sound => return Ok(Some(row(key, None))),
            _ => return Ok(None),
        };
        let intact = |value: &[u8]| (i64::from(row_sum(key, value)) == sum).then(|| row(key, Some(value)));
        let id = match value {
            Column::Blob(value) => return Ok(intact(value)),
            Column::Integer(id) => id.wrapping_abs(),
            Column::Null => return Ok(None),
        };
        let first = self.long_values.partition_point(|&(other, _)| other < id);
        let holders: Vec<_> = self.long_values[first..].iter().take_while(|(other, _)| *other == id).copied().collect();
        for (_, number) in holders {
            for cell in self.use_page(number)?.cells().filter(|cell| cell.rowid == id) {
                if let [_, Column::Blob(value)] = columns(&self.record(number, &cell)?.0)[..]
                    && let Some(row) = intact(value)
                {
                    return Ok(Some(row));
                }
            }
        }
        Ok(None)
    }

    /// Also says whether all the further pages that it lies in are sound.
    fn record(&mut self, origin: u32, cell: &Cell) -> io::Result<(Vec<u8>, bool)> {
        let mut is_sound = true;
        let (mut record, mut next, mut seen) = (cell.local.to_vec(), cell.overflow, BTreeSet::new());
        while let Some(number) = next.filter(|&number| record.len() < cell.length && seen.insert(number)) {
            let page = self.use_page(self.follow(origin, number))?;
            let (after, part) = page.as_overflow();
            record.extend(&part[..part.len().min(cell.length - record.len())]);
            (next, is_sound) = (after, is_sound && page.is_sound);
        }
        Ok((record, is_sound))
    }
}
