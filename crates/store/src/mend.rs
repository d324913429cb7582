//! Undoing damage where it is, when that can be done exactly. It takes no room, and the device forgets nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use crate::conversion::cipher_of;
use crate::drive::{Drive, DriveFile};
use crate::engine::{check_format, page_size_of};
use crate::folder::{LIVE, Names, lock};
use crate::log::{self, Commits};
use crate::pages::{BLOCK_BYTES, each_page, page_is_summed, page_is_summed_or_blank, summed, unflip};
use crate::plan::Plan;
use crate::stripes::{AREA, STRIPED_PAGE_BYTES, Survey, is_parity};
use crate::{OpenError, Settings};

/// What to do about a block that the drive cannot read, and that parity cannot rebuild.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    /// Stop with an error. The drive may read it again later.
    Keep,
    /// Treat it as damaged, and lose what was in it.
    GiveUp,
}

impl Unreadable {
    /// Deals with the lost blocks that `file` still has.
    pub(crate) fn settle(self, file: &DriveFile) -> io::Result<()> {
        if self == Self::Keep && !file.lost_blocks().is_empty() {
            return Err(io::Error::other(
                "a block of the store cannot be read, and `floodline verify --repair` would give it up",
            ));
        }
        file.give_up_lost_blocks()
    }
}

/// Puts back each page that has one flipped bit, or that parity can rebuild, and returns how many there were.
///
/// Other damage may remain, so [`crate::Store::verify`] must follow. It may be interrupted and run again.
pub fn mend(folder: &Path, settings: Settings) -> Result<usize, OpenError> {
    let _lock = lock(folder)?;
    mend_locked(folder, LIVE, settings, Unreadable::Keep)
}

pub fn mend_locked(
    folder: &Path,
    names: Names,
    settings: Settings,
    unreadable: Unreadable,
) -> Result<usize, OpenError> {
    let drive = Drive::writable(folder, settings.syncing);
    let Some(database) = drive.find(&names.database())? else { return Ok(0) };
    check_format(&database)?;
    let page_size = page_size_of(&database)?.unwrap_or(Plan::page_size_for(settings.cap)) as usize;
    let cipher = cipher_of(&drive, names, page_size as u64, settings.key, unreadable)?;
    let log = drive.find(&names.log())?;
    log.iter().try_for_each(|log| log::mend(log, unreadable))?;
    let logged = Commits::of(log.as_ref(), page_size, &cipher)?.offsets();

    let mended = mended_pages(&database, page_size, &logged)?;
    let length = database.length().max(mended.last_key_value().map_or(0, |(offset, _)| offset + page_size as u64));
    for block in mended.keys().map(|offset| offset / BLOCK_BYTES * BLOCK_BYTES).collect::<BTreeSet<_>>() {
        // A lost block can only be written whole.
        let mut bytes = vec![0; BLOCK_BYTES.min(length - block) as usize];
        let pages = mended.range(block..block + BLOCK_BYTES);
        if pages.clone().count() * page_size < bytes.len() && database.lost_blocks().contains(&block) {
            continue;
        }
        database.read_around_lost_blocks(&mut bytes, block)?;
        pages.for_each(|(offset, page)| bytes[(offset - block) as usize..][..page_size].copy_from_slice(page));
        database.write(&bytes, block)?;
    }
    unreadable.settle(&database)?;
    database.sync()?;
    Ok(mended.len())
}

/// What belongs in place of the damaged pages, by their offsets. Each has passed its old checksum or its stripe's.
fn mended_pages(database: &DriveFile, page_size: usize, logged: &BTreeSet<u64>) -> io::Result<BTreeMap<u64, Vec<u8>>> {
    let (mut mended, mut unmended) = (BTreeMap::new(), BTreeSet::new());
    each_page(database, page_size, |page, offset| {
        let is_sound = if is_parity(page_size, offset) { page_is_summed } else { page_is_summed_or_blank };
        if !is_sound(page, offset) {
            unflip(page, offset);
            if is_sound(page, offset) {
                mended.insert(offset, page.to_vec());
            } else {
                unmended.insert(offset);
            }
        }
    })?;
    if page_size == STRIPED_PAGE_BYTES {
        mended.extend(Survey::past_the_end(database, logged)?.rebuilt);
        unmended.retain(|offset| !mended.contains_key(offset) && !logged.contains(offset));
        // The next start works the parity out again. Until then, even a damaged page of it may have sound stripes.
        if unmended.iter().all(|offset| AREA.contains(offset)) {
            mended.extend(unmended.into_iter().map(|offset| (offset, summed(&vec![0; page_size], offset))));
        }
    }
    Ok(mended)
}
