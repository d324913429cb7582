//! The desk's rows that go on a drive: the standing searches, and the staff list.

use floodline_disk::DiskError;
use serde::{Deserialize, Serialize};

use crate::DeskRows;

/// Says which store this is, and how often its backup has changed.
const EDITION: &[u8] = b"\0backup/edition";
/// With another store's id, the last of its editions that has been restored here. These rows are backed up too, so a
/// backup says which older ones it has absorbed.
const RESTORED: &[u8] = b"\0backup/restored/";
const SEARCH: &[u8] = b"watch/";
const STAFF: &[u8] = b"staff/";
const SHARED: [&[u8]; 3] = [RESTORED, SEARCH, b"alert/"];
const PRIVATE: [&[u8]; 2] = [STAFF, b"\0volunteer/"];

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Edition {
    store: [u8; 16],
    number: u64,
    digest: [u8; 32],
}

#[derive(Serialize, Deserialize)]
pub struct DeskBackup {
    edition: Edition,
    /// For this device, or for the laptop that replaces it.
    shared: Rows,
    /// For this device alone, since they include the hashes of passwords.
    pub private: Rows,
}

impl DeskBackup {
    /// The most that a drive takes.
    pub const MAX_BYTES: usize = 32 << 20;

    /// Nothing, if the desk has never had such a row.
    pub(crate) fn make(rows: &mut DeskRows) -> Result<Option<Self>, DiskError> {
        let (shared, private) = (under(rows, &SHARED), under(rows, &PRIVATE));
        let digest = *blake3::hash(&encode(&(&shared, &private))).as_bytes();
        let edition = match edition(rows) {
            None if shared.is_empty() && private.is_empty() => return Ok(None),
            None => Edition { store: crate::random(), number: 1, digest },
            Some(last) if last.digest == digest => return Ok(Some(Self { edition: last, shared, private })),
            Some(last) => Edition { number: last.number + 1, digest, ..last },
        };
        rows.put_reserved(EDITION, &encode(&edition))?;
        Ok(Some(Self { edition, shared, private }))
    }

    pub fn searches(&self) -> u64 {
        self.shared.iter().filter(|(key, _)| key.starts_with(SEARCH)).count() as u64
    }

    /// Adds the rows that the desk lacks, and returns how many standing searches and staff accounts those were.
    /// It does so once, and never from this store's own backup, so nothing comes back that has been removed since.
    pub(crate) fn restore(self, rows: &mut DeskRows) -> Result<(u64, u64), DiskError> {
        let (marker, number) = ([RESTORED, &self.edition.store].concat(), self.edition.number.to_be_bytes());
        let is_own = edition(rows).is_some_and(|own| own.store == self.edition.store);
        if is_own || rows.get(&marker).is_some_and(|restored| restored[..] >= number[..]) {
            return Ok((0, 0));
        }
        let (mut searches, mut staff) = (0, 0);
        for (key, value) in self.shared.iter().chain(&self.private) {
            let is_wanted = SHARED.iter().chain(&PRIVATE).any(|prefix| key.starts_with(prefix));
            if is_wanted && rows.get(key).is_none() {
                rows.put(key, value)?;
                searches += u64::from(key.starts_with(SEARCH));
                staff += u64::from(key.starts_with(STAFF));
            }
        }
        rows.put_reserved(&marker, &number)?;
        Ok((searches, staff))
    }
}

fn edition(rows: &DeskRows) -> Option<Edition> {
    postcard::from_bytes(&rows.get(EDITION)?).ok()
}

fn under(rows: &DeskRows, prefixes: &[&[u8]]) -> Rows {
    let mut found = Vec::new();
    for prefix in prefixes {
        rows.scan(prefix, |key, value| {
            found.push((key.to_vec(), value.to_vec()));
            true
        });
    }
    found
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("rows always encode")
}
