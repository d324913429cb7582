//! Room for the access log on a full drive.
//!
//! A file is written while there is room, and is then overwritten in place, which takes no new block. It holds the events
//! that the store could not take, so that nobody is shown a protected person by an event that a restart would lose.

use std::fs::{self, OpenOptions};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use floodline_disk::{Disk, DiskError};
use floodline_store::Key;
use floodline_vault::Sealed;

use crate::{AccessEvent, Act, DeskRows};

const FILE: &str = "store-log-reserve";
const PURPOSE: &str = "floodline 2027 reserve of the access log";
/// An event takes about 130 bytes.
const MAX_BYTES: usize = 128 << 10;
/// The file counts towards the device's capacity, of which it takes at most this part.
const SHARE: u64 = 128;
/// These are refused if they cannot be kept. Staff must still sign in and search, so any other may wait in memory alone.
const ESSENTIAL: [Act; 2] = [Act::SawProtected, Act::UsedApi];

/// An event's key and value.
type Row = (Vec<u8>, Vec<u8>);

/// The file has sealed rows, one after another, and then zeros.
pub struct LogReserve {
    path: PathBuf,
    key: Key,
    rows: Vec<Row>,
    used: usize,
    /// Zero if the file cannot be read.
    length: usize,
    /// The length that suits the device's capacity. The second half is kept for the acts that are `ESSENTIAL`.
    wanted_length: usize,
}

impl LogReserve {
    pub fn in_folder(folder: &Path, key: Key, capacity: u64) -> Self {
        let path = folder.join(FILE);
        let file = fs::read(&path).unwrap_or_default();
        let (mut rows, mut rest) = (Vec::new(), &file[..]);
        while let Ok((sealed, after)) = postcard::take_from_bytes::<Sealed>(rest)
            && let Some(row) = sealed.open(PURPOSE, &key.0)
        {
            rows.push(row);
            rest = after;
        }
        let wanted_length = (capacity / SHARE).min(MAX_BYTES as u64) as usize;
        Self { path, key, rows, used: file.len() - rest.len(), length: file.len(), wanted_length }
    }

    /// Adds its events to the log, unless they are there.
    pub fn restore(&self, disk: &mut dyn Disk) -> Result<(), DiskError> {
        DeskRows(disk).merge_log(&self.rows)
    }

    /// Makes the file, or empties it once the store has committed its events.
    pub fn renew(&mut self) {
        if self.used == 0 && self.length >= self.wanted_length {
            return;
        }
        let length = self.wanted_length.max(self.length);
        let synced = || self.path.parent().map_or(Ok(()), floodline_platform::sync_folder);
        match self.write_at(0, &vec![0; length]).and_then(|()| synced()) {
            Ok(()) => (self.rows, self.used, self.length) = (Vec::new(), 0, length),
            Err(error) => tracing::warn!(%error, "if the drive fills, staff will not be shown protected people"),
        }
    }

    /// Syncs these events. It fails only if an essential one could not be kept.
    pub fn keep(&mut self, rows: Vec<Row>) -> Result<(), DiskError> {
        let (mut bytes, mut has_an_essential) = (Vec::new(), false);
        for row in rows {
            let event = postcard::from_bytes::<AccessEvent>(&row.1);
            let is_essential = event.is_ok_and(|event| ESSENTIAL.iter().any(|act| act.name() == event.act));
            has_an_essential |= is_essential;
            if is_essential || self.used + bytes.len() < self.length / 2 {
                bytes.extend(
                    postcard::to_stdvec(&Sealed::new(PURPOSE, &self.key.0, &row)).expect("bytes always encode"),
                );
            }
        }
        if bytes.is_empty() || (self.used + bytes.len() <= self.length && self.write_at(self.used, &bytes).is_ok()) {
            self.used += bytes.len();
        } else if has_an_essential {
            return Err(DiskError::Full);
        }
        Ok(())
    }

    fn write_at(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let mut file = OpenOptions::new().write(true).create(true).truncate(false).open(&self.path)?;
        file.seek(SeekFrom::Start(offset as u64))?;
        file.write_all(bytes)?;
        file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;

    use super::*;
    use crate::Actor;
    use crate::access_log::EVENTS;

    fn event(act: Act, place: u128) -> Vec<Row> {
        let by = Actor { at: 0, device: "desk".into(), name: "Noor".into(), address: [127, 0, 0, 1].into() };
        vec![([EVENTS, &place.to_be_bytes()].concat(), postcard::to_stdvec(&by.did(act, "1.2.3")).unwrap())]
    }

    #[test]
    fn a_view_of_a_protected_person_is_kept_or_refused_and_other_acts_are_never_refused() {
        let folder = tempfile::tempdir().unwrap();
        let open = || LogReserve::in_folder(folder.path(), Key([7; 32]), 1 << 30);
        let mut reserve = open();
        assert!(reserve.keep(event(Act::SawProtected, 0)).is_err() && reserve.keep(event(Act::SignedIn, 0)).is_ok());

        reserve.renew();
        reserve.keep((0..5000).flat_map(|place| event(Act::SawUnscreened, place)).collect()).unwrap();
        let batch = |nth: u128| (0..50).flat_map(|place| event(Act::SawProtected, (nth << 32) + place)).collect();
        let kept = 50 * (1..).take_while(|&nth| reserve.keep(batch(nth)).is_ok()).count();
        assert!(kept >= 400 && reserve.keep(event(Act::SignedIn, 1)).is_ok(), "{kept}");

        let mut disk = MemoryDisk::new(1 << 30);
        (0..2).for_each(|_| open().restore(&mut disk).unwrap());
        let events = DeskRows(&mut disk).events(0, usize::MAX);
        assert_eq!(events.iter().filter(|it| it.1.as_ref().unwrap().act == "saw_protected").count(), kept);
        assert!(!fs::read(folder.path().join(FILE)).unwrap().windows(4).any(|it| it == b"Noor"));
        open().renew();
        assert_eq!((open().used, open().length), (0, MAX_BYTES));
    }
}
