//! Undoing damage where it is, when that can be done exactly. It takes no room, and the device forgets nothing.

use std::collections::BTreeSet;
use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::engine::first_page;
use crate::folder::{LIVE, lock};
use crate::pages::{each_page, page_is_sound, unflip};
use crate::plan::Plan;
use crate::stripes::{AREA, STRIPED_PAGE_BYTES, Survey};
use crate::{OpenError, Settings, drive_error, log};

/// Puts back each page that has one flipped bit, or that parity can rebuild, and returns how many there were.
///
/// Other damage may remain, so [`crate::Store::verify`] must follow. It may be interrupted and run again.
pub fn mend(folder: &Path, settings: Settings) -> Result<usize, OpenError> {
    let _lock = lock(folder)?;
    let path = folder.join(LIVE).with_extension("db");
    if !path.exists() {
        return Ok(0);
    }
    let page_size = first_page(&path).map_or(Plan::new(settings.cap, 0)?.page_size() as usize, |page| page.len());
    log::mend(&log::path_beside(&path)).map_err(drive_error)?;
    let logged = log::pages(&log::path_beside(&path), page_size);
    let database = OpenOptions::new().read(true).write(true).open(path);
    Ok(database.and_then(|database| mend_pages(&database, page_size, &logged)).map_err(drive_error)?)
}

fn mend_pages(database: &File, page_size: usize, logged: &BTreeSet<u64>) -> io::Result<usize> {
    let (is_striped, mut mended) = (page_size == STRIPED_PAGE_BYTES, 0);
    each_page(database, page_size, |page, offset| {
        if page_is_sound(page, offset) {
            return Ok(());
        }
        unflip(page, offset);
        if is_striped && AREA.contains(&offset) && !page_is_sound(page, offset) {
            // The next start works the parity out again.
            page.fill(0);
        }
        if page_is_sound(page, offset) {
            database.write_all_at(page, offset)?;
            mended += 1;
        }
        Ok(())
    })?;
    if is_striped {
        for (offset, page) in Survey::of(database, logged)?.rebuilt {
            database.write_all_at(&page, offset)?;
            mended += 1;
        }
    }
    database.sync_data().map(|()| mended)
}
