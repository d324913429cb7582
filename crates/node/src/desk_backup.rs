//! The desk's rows that go on a drive: the standing searches, and the staff list.

use floodline_disk::DiskError;
use serde::{Deserialize, Serialize};

use crate::DeskRows;

/// The latest backup that this store has made.
const EDITION: &[u8] = b"\0backup/edition";
/// With the id of each backup that this store has made or restored. These rows are backed up too, so a backup says
/// which older ones it has absorbed.
const ABSORBED: &[u8] = b"\0backup/absorbed/";
const SEARCH: &[u8] = b"watch/";
const STAFF: &[u8] = b"staff/";
const SHARED: [&[u8]; 2] = [SEARCH, b"alert/"];
const PRIVATE: [&[u8]; 2] = [STAFF, b"\0volunteer/"];

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Edition {
    id: [u8; 8],
    digest: [u8; 32],
}

#[derive(Serialize, Deserialize)]
pub struct DeskBackup {
    edition: Edition,
    absorbed: Rows,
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
            Some(last) if last.digest == digest => last,
            _ => {
                let new = Edition { id: crate::random(), digest };
                rows.put_reserved(&[ABSORBED, &new.id].concat(), &[0])?;
                rows.put_reserved(EDITION, &encode(&new))?;
                new
            }
        };
        Ok(Some(Self { edition, absorbed: under(rows, &[ABSORBED]), shared, private }))
    }

    pub fn searches(&self) -> u64 {
        self.shared.iter().filter(|(key, _)| key.starts_with(SEARCH)).count() as u64
    }

    /// Adds the rows that the desk lacks, and returns how many standing searches and staff accounts those were.
    /// It does nothing if the store has absorbed this backup, so nothing comes back that has been removed since.
    pub(crate) fn restore(self, rows: &mut DeskRows) -> Result<(u64, u64), DiskError> {
        if rows.get(&[ABSORBED, &self.edition.id].concat()).is_some() {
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
        for (key, _) in self.absorbed.iter().filter(|(key, _)| key.starts_with(ABSORBED)) {
            rows.put_reserved(key, &[0])?;
        }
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
