//! Looking for some bytes in a store's files, as somebody who has its key could. Tests of erasure use it.

use std::path::Path;

use crate::cipher::{Cipher, Key};
use crate::drive::Drive;
use crate::engine::page_size_of;
use crate::files::Purpose;
use crate::folder::LIVE;
use crate::log::{FRAME_HEADER_BYTES, HEAD_BYTES, HEADER_BYTES};
use crate::{OpenError, pages};

/// Every page of the database and of its log, decrypted, whether or not it is in use.
pub fn decrypted_files(folder: &Path, key: Key) -> Result<Vec<u8>, OpenError> {
    let (drive, cipher, mut all) = (Drive::read_only(folder), Cipher::new(key), Vec::new());
    let database = drive.open(&LIVE.database())?;
    let Some(size) = page_size_of(&database)?.map(|size| size as usize) else { return Ok(all) };
    pages::each_page(&database, size, |page, offset| {
        cipher.decrypt(page, Purpose::Database, offset);
        all.extend_from_slice(page);
    })?;
    let log = drive.open(&LIVE.log())?;
    let mut frame = vec![0; FRAME_HEADER_BYTES + size];
    for offset in (HEADER_BYTES as u64..log.length().saturating_sub(HEAD_BYTES)).step_by(frame.len()) {
        log.read(&mut frame, HEAD_BYTES + offset)?;
        cipher.decrypt_frame(&mut frame, offset);
        all.extend_from_slice(&frame);
    }
    Ok(all)
}
