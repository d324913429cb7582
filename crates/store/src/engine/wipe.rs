//! Overwriting the pages that deleted rows have left behind.
//!
//! SQLite zeroes whatever it frees, but not in a staged commit, and it did not in earlier releases. So a wipe takes every
//! free page for a filler, and deletes that. Each step is an ordinary transaction, so the parity and the checksums stay in step.

use floodline_disk::DiskError;

use super::{Engine, Folding};

/// Begins a filler's key, and is no table's number. A filler is the pending removal of a row that does not exist, so a
/// start after a power cut deletes it.
const FILLER: u8 = 0xfc;
/// How many pages one transaction takes, if the log has room for that many.
const PAGES_A_STEP: u64 = 1024;

impl Engine {
    pub fn wipe_free_pages(&self) -> Result<(), DiskError> {
        let filled = self.fill_free_pages();
        let wiped = self.work_off_pending().and(filled);
        // The log has earlier versions of pages, and those in memory have not had their gaps zeroed.
        self.run("PRAGMA shrink_memory")?;
        wiped.and_then(|()| self.fold(Folding::Emptying))
    }

    fn fill_free_pages(&self) -> Result<(), DiskError> {
        let most = (self.plan.log_limit() / self.page_size / 4).clamp(1, PAGES_A_STEP);
        while let free @ 1.. = self.number("SELECT freelist_count FROM pragma_freelist_count")? {
            // Half a page at least, so that the last fillers take one page each and the file does not grow.
            let mut key = vec![0; ((free - 1).min(most) * (self.page_size - 8) + self.page_size / 2) as usize];
            key[0] = FILLER;
            self.transact(self.plan.last_resort(), || self.execute("INSERT INTO pending (key) VALUES (?)", [&key]))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::{Disk, Table};
    use rand::{Rng, SeedableRng};

    use crate::{Key, Settings, Store, Syncing};

    /// Rows of every size come, move and go, and those with the marker are then deleted.
    #[test]
    fn no_file_has_anything_of_a_deleted_row_after_a_wipe() {
        const MARKER: &[u8] = b"Xylophagous";
        for (cap, seed) in [(16 << 20, 1), (16 << 20, 2), (1 << 30, 3), (1 << 30, 4)] {
            let (folder, mut rng) = (tempfile::tempdir().unwrap(), rand_chacha::ChaCha8Rng::seed_from_u64(seed));
            let settings = Settings { cap, syncing: Syncing::Simulated, key: Key([7; 32]) };
            let mut store = Store::open(folder.path(), settings).unwrap();
            for turn in 0..12_000 {
                let (key, length) = (rng.gen_range(0..3000_u32), 1 << rng.gen_range(1..9));
                let value = if key % 3 == 0 { MARKER } else { b"Somebody else" }.repeat(rng.gen_range(1..=length));
                match rng.gen_bool(0.8) {
                    true => store.put(Table::Bundles, &key.to_be_bytes(), &value),
                    false => store.delete(Table::Bundles, &key.to_be_bytes()),
                }
                if turn % 50 == 0 {
                    store.commit().unwrap();
                }
            }
            // As a staged commit does.
            store.engine.run("PRAGMA secure_delete = FAST").unwrap();
            (0..3000_u32).step_by(3).for_each(|key| store.delete(Table::Bundles, &key.to_be_bytes()));
            store.commit().unwrap();
            store.engine.run("PRAGMA secure_delete = ON").unwrap();
            let (rows, found) = (store.verify().unwrap(), || {
                let files = crate::decrypted_files(folder.path(), settings.key).unwrap();
                files.windows(MARKER.len()).filter(|bytes| *bytes == MARKER).count()
            });
            assert!(found() > 0);
            store.wipe_freed_space();
            store.commit().unwrap();
            assert_eq!((found(), store.verify().unwrap()), (0, rows), "seed {seed}");
        }
    }
}
