//! Looking for damage in a store that is too large to read through at a start.
//!
//! Most of a shelter's pages are seldom read, and its receipts say that it holds them. So a thread reads them all,
//! slowly, once a day. It may catch a page halfway through being written, so it only reports suspicions.

use std::fs::File;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::Duration;
use std::{io, thread};

use crate::cipher::Cipher;
use crate::free_list::FreeList;

/// Together, 4 MB a second: a valley's shelter in a quarter of an hour, unnoticed.
const STRIDE_BYTES: usize = 256 << 10;
const BETWEEN_STRIDES: Duration = Duration::from_millis(64);
const BETWEEN_ROUNDS: Duration = Duration::from_secs(24 * 3600);

/// Dropping it ends the thread.
pub struct Scrub {
    suspects: Receiver<u64>,
    _alive: SyncSender<()>,
}

impl Scrub {
    pub fn start(database: File, page_size: usize, cipher: Cipher) -> io::Result<Self> {
        let ((report, suspects), (alive, stopped)) = (sync_channel(1), sync_channel(0));
        thread::Builder::new()
            .name("scrub".into())
            .spawn(move || scrub(&database, page_size, &cipher, &report, &stopped))?;
        Ok(Self { suspects, _alive: alive })
    }

    /// The offset of a page that failed its checksum.
    pub fn suspect(&self) -> Option<u64> {
        self.suspects.try_recv().ok()
    }
}

fn scrub(database: &File, page_size: usize, cipher: &Cipher, report: &SyncSender<u64>, stopped: &Receiver<()>) {
    let (mut stride, mut offset, mut pause) = (vec![0; STRIDE_BYTES], 0, BETWEEN_STRIDES);
    let mut free = FreeList::default();
    while stopped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
        let pages = floodline_platform::read_at(database, &mut stride, offset)
            .map(|length| stride[..length].chunks_exact(page_size));
        let suspects: Vec<_> = match &pages {
            Ok(pages) => {
                let placed = pages.clone().zip((offset..).step_by(page_size));
                if placed.clone().any(|(page, at)| !free.is_sound(page, at)) {
                    let read = |page: &mut [u8], at| floodline_platform::read_exact_at(database, page, at);
                    free = FreeList::read(page_size, cipher, read).ok().flatten().unwrap_or_default();
                }
                placed.filter(|(page, at)| !free.is_sound(page, *at)).map(|(_, at)| at).collect()
            }
            Err(_) => (offset..).step_by(page_size).take(STRIDE_BYTES / page_size).collect(),
        };
        if suspects.into_iter().any(|at| report.send(at).is_err()) {
            return;
        }
        (offset, pause) = match pages.map_or(STRIDE_BYTES, |pages| pages.len() * page_size) {
            0 => {
                free = FreeList::default();
                (0, BETWEEN_ROUNDS)
            }
            length => (offset + length as u64, BETWEEN_STRIDES),
        };
    }
}
