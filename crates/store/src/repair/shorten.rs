//! Giving back the room of a damaged store's pages, once their rows are safe in the fresh store.
//!
//! The pages that are still needed move from the end of the file into the places of those that are not, and the end is
//! cut off. Each is on the drive in its new place, and the list of moves too, before its old place goes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use super::btree::Page;
use super::rescue::Work;
use crate::drive::{Drive, DriveFile, Layout};
use crate::folder::{LIVE, REPAIRED};
use crate::pages::{PageNumbers, each_page, page_is_summed};

/// The endings of the two copies of the list of moves. Each is replaced in one step, and no page moves between the two
/// steps, so either copy will do.
pub const LISTS: [&str; 2] = ["moves", "moves-copy"];

/// The place of a page that has been given up.
const NOWHERE: u32 = u32::MAX;

/// What a repair must remember of a damaged store once it has begun to shorten it.
pub struct Remains {
    pub layout: Layout,
    pub work: Work,
}

impl Remains {
    /// The most that both lists and a draft can take. No more than half of a file's pages are ever out of place.
    pub fn room(&self) -> u64 {
        (self.layout.length / self.layout.page_size + (self.work.pages.len() + 2 * self.work.keyless.len()) as u64) * 12
            + 8192
    }

    /// How much to copy in one commit.
    pub fn step_bytes(&self) -> usize {
        (self.layout.length / 32).clamp(8 << 10, 1 << 20) as usize
    }

    /// The fresh store may fill the drive, so the room for saving this is taken first, as a draft.
    pub fn keep_room(&self, drive: &Drive) -> io::Result<()> {
        let [first, second] = LISTS.map(|ending| drive.length_of(&REPAIRED.with(ending)));
        let missing = self.room().saturating_sub(first? + second?);
        let draft = drive.open(&REPAIRED.with("draft"))?;
        draft.write(&vec![0xff; missing as usize], 0)?;
        draft.set_length(missing)?;
        draft.flush()
    }

    /// Whether the repair has begun to shorten the damaged store.
    pub fn exist(drive: &Drive) -> io::Result<bool> {
        LISTS.into_iter().try_fold(false, |found, ending| Ok(found || drive.find(&REPAIRED.with(ending))?.is_some()))
    }

    /// Nothing if there is no list that is intact.
    pub fn read(drive: &Drive) -> io::Result<Option<Self>> {
        let mut found = Ok(None);
        for ending in LISTS {
            let Some(file) = drive.find(&REPAIRED.with(ending))? else { continue };
            let mut bytes = vec![0; file.length() as usize];
            match file.read(&mut bytes, 0).map(|()| Self::decode(&bytes)) {
                Ok(Some(remains)) => return Ok(Some(remains)),
                Ok(None) => {}
                Err(error) => found = Err(error),
            }
        }
        found
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (summed, _) =
            bytes.split_last_chunk().filter(|(rest, sum)| crc32fast::hash(rest).to_le_bytes() == **sum)?;
        let words: Vec<_> = summed.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word)).collect();
        let (&[page_size, high, low, pages, keyless], rest) = words.split_first_chunk()?;
        let (pages, rest) = rest.split_at_checked(pages as usize)?;
        let (keyless, moves) = rest.split_at_checked(2 * keyless as usize)?;
        let moved = moves.as_chunks().0.iter().map(|&[page, place]| (page, place)).collect();
        let layout = Layout { page_size: page_size.into(), length: u64::from(high) << 32 | u64::from(low), moved };
        Some(Self { layout, work: Work { pages: pages.to_vec(), keyless: keyless.as_chunks().0.to_vec() } })
    }

    fn save(&self, drive: &Drive) -> io::Result<()> {
        let Layout { page_size, length, moved } = &self.layout;
        let Work { pages, keyless } = &self.work;
        let head = [*page_size as u32, (length >> 32) as u32, *length as u32, pages.len() as u32, keyless.len() as u32];
        let moves = moved.iter().flat_map(|(page, place)| [page, place]);
        let words = head.iter().chain(pages).chain(keyless.as_flattened()).chain(moves);
        let mut bytes: Vec<u8> = words.flat_map(|word| word.to_le_bytes()).collect();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        for ending in LISTS {
            drive.remove(&REPAIRED.with("draft"))?;
            let draft = drive.open(&REPAIRED.with("draft"))?;
            draft.write(&bytes, 0)?;
            draft.sync()?;
            drive.rename(&REPAIRED.with("draft"), &REPAIRED.with(ending))?;
            drive.sync()?;
        }
        Ok(())
    }
}

/// Works out where the pages have moved from their own checksums, for when both lists are destroyed.
/// If the first page does not say how long the file was, it was no longer than `cap`.
pub fn find_layout(database: &DriveFile, page_size: u64, cap: u64) -> io::Result<Layout> {
    let (numbers, mut places) = (PageNumbers::for_size(page_size), BTreeMap::new());
    let mut most_pages = cap / page_size;
    each_page(database, page_size as usize, |page, offset| {
        if offset == 0 && page_is_summed(page, 0) {
            most_pages = Page { bytes: page.to_vec(), is_sound: true }.page_count().into();
        }
        let (number, place) = (numbers.of(page), (offset / page_size) as u32);
        // Pages only move towards the start. Of two copies, the later one is the original, which is sure to be synced.
        if number == place || (number > place && u64::from(number) < most_pages) {
            places.insert(number, place);
        }
    })?;
    let length = places.last_key_value().map_or(0, |(&last, _)| (u64::from(last) + 1) * page_size);
    places.retain(|number, place| number != place);
    let mut moved: BTreeMap<_, _> = places.values().map(|&place| (place, NOWHERE)).collect();
    moved.append(&mut places);
    Ok(Layout { page_size, length: length.max(database.length()), moved })
}

/// Leaves only the `needed` pages in the damaged store's file. Returns whether that made it shorter.
pub fn shorten(drive: &Drive, remains: &mut Remains, needed: &BTreeSet<u32>) -> io::Result<bool> {
    let (database, size) = (drive.open(&LIVE.database())?, remains.layout.page_size);
    let end = needed.len() as u32;
    if u64::from(end) * size >= database.length() {
        return Ok(false);
    }
    remains.layout.moved.retain(|page, _| needed.contains(page));
    // From here on the fresh store has the only copy of some rows, which the list's presence says. It also puts on the
    // drive any list that an interrupted repair had not synced, and which the moves below rely on.
    remains.save(drive)?;

    let place_of = |page: &u32| *remains.layout.moved.get(page).unwrap_or(page);
    let taken: BTreeSet<u32> = needed.iter().map(place_of).collect();
    let free = (0..end).filter(|place| !taken.contains(place));
    let moves: Vec<_> = needed.iter().copied().filter(|page| place_of(page) >= end).zip(free).collect();
    let mut bytes = vec![0; size as usize];
    for (page, place) in &moves {
        database.read(&mut bytes, u64::from(place_of(page)) * size)?;
        database.write(&bytes, u64::from(*place) * size)?;
    }
    database.sync()?;
    remains.layout.moved.extend(moves);
    remains.save(drive)?;
    database.set_length(u64::from(end) * size)?;
    database.sync().map(|()| true)
}
