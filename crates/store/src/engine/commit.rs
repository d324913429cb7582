//! Making a batch durable, however little room there is to do it in.
//!
//! The usual way is one transaction in the write-ahead log, which takes one sync. But the log must hold every page
//! that is touched, and a batch may fill the disk, or change one row in each of its pages. Such a batch is *staged*:
//! one transaction appends it to the table `pending`, and is the commit. That goes through a rollback journal, which
//! does not copy new pages. Many small transactions then move the rows into place, after a power cut if need be.

use floodline_disk::{DiskError, Table};
use rusqlite::params;

use super::{Batch, Engine, Folding, row_sum};

/// How many pending rows to move at once, if the log has room for that many.
const ROWS_A_STEP: u64 = 1024;

#[derive(Clone, Copy)]
struct Statements {
    remove: &'static str,
    put: &'static str,
}

const IN_PLACE: Statements =
    Statements { remove: "DELETE FROM rows WHERE key = ?", put: "REPLACE INTO rows VALUES (?, ?, ?)" };
const STAGED: Statements =
    Statements { remove: "INSERT INTO pending (key) VALUES (?)", put: "INSERT INTO pending VALUES (?, ?, ?)" };

impl Engine {
    /// `estimate` is of the bytes of pages that will be in use afterwards.
    pub fn commit(&self, batch: &Batch, estimate: u64) -> Result<(), DiskError> {
        let limit = self.plan.database_limit();
        match self.transact(limit, || self.apply(batch, IN_PLACE)) {
            // A batch that has been staged cannot be refused any more, so it must be sure to fit.
            Err(DiskError::Full) if estimate <= limit => {}
            // A log that is far longer than usual would leave a repair no room.
            Ok(()) if self.vfs.files().logged_bytes() > 2 * self.plan.log_limit() => {
                return self.fold_if_there_is_room(Folding::Emptying);
            }
            done => return done,
        }
        self.fold(Folding::Emptying)?;
        self.set_journal_mode("truncate")?;
        // The journal would need room for a copy of each page that is zeroed. A wipe sees to those.
        self.run("PRAGMA secure_delete = FAST")?;
        let staged = self.transact(limit, || self.apply(batch, STAGED));
        self.run("PRAGMA secure_delete = ON").and(staged)?;
        self.set_journal_mode("wal")?;
        self.work_off_pending()
    }

    pub fn work_off_pending(&self) -> Result<(), DiskError> {
        let mut rows = ROWS_A_STEP;
        while let first @ 1.. = self.number("SELECT ifnull(min(rowid), 0) FROM pending")? {
            let step = || {
                [
                    "DELETE FROM rows WHERE key IN (SELECT key FROM pending WHERE rowid < ? AND value IS NULL)",
                    "REPLACE INTO rows SELECT * FROM pending WHERE rowid < ? AND value IS NOT NULL",
                    "DELETE FROM pending WHERE rowid < ?",
                ]
                .iter()
                .try_for_each(|sql| self.execute(sql, [(first + rows) as i64]))
            };
            match self.transact(self.plan.last_resort(), step) {
                Err(DiskError::Full) if rows > 1 => {
                    rows /= 2;
                    self.fold(Folding::Emptying)?;
                }
                done => done?,
            }
        }
        Ok(())
    }

    /// On a drive that is nearly full, the log may still take commits.
    fn fold_if_there_is_room(&self, folding: Folding) -> Result<(), DiskError> {
        match self.fold(folding) {
            Err(DiskError::Full) => Ok(()),
            done => done,
        }
    }

    /// Fails as full if `work` grows the database past `limit`, or the journal past the cap.
    pub(super) fn transact(&self, limit: u64, work: impl FnOnce() -> Result<(), DiskError>) -> Result<(), DiskError> {
        if self.vfs.files().logged_bytes() > self.plan.log_limit() && !self.is_folded.get() {
            self.fold_if_there_is_room(Folding::InPlace)?;
        }
        let before = self.length()?;
        let attempt = || {
            self.execute("BEGIN", [])?;
            if self.is_folded.get() {
                self.begin_epoch()?;
            }
            work()?;
            let after = self.length()?;
            if after > limit.max(before) || !self.vfs.files().promise(after) {
                return Err(DiskError::Full);
            }
            self.execute("COMMIT", [])
        };
        let done = attempt();
        if done.is_ok() {
            self.is_folded.set(false);
        } else {
            self.vfs.files().promise(before);
            if !self.connection.is_autocommit() {
                self.run("ROLLBACK")?;
            }
        }
        done
    }

    /// Makes these rows fail their checksums, so that a repair treats them like any other damaged row.
    pub fn invalidate_checksums<'a>(&self, keys: impl IntoIterator<Item = &'a Vec<u8>>) -> Result<(), DiskError> {
        let flip_a_bit = "UPDATE rows SET sum = (sum | 1) - (sum & 1) WHERE key = ?";
        self.transact(self.plan.database_limit(), || {
            keys.into_iter().try_for_each(|key| self.execute(flip_a_bit, [key]).map(drop))
        })?;
        self.fold(Folding::Emptying)
    }

    fn apply(&self, batch: &Batch, statements: Statements) -> Result<(), DiskError> {
        // What goes, goes first, so that its pages can be used again.
        for (key, change) in batch {
            let Some(old) = change.old else { continue };
            if let Some(id) = old.long {
                let sql = if id < 0 { "DELETE FROM apart WHERE id = -?" } else { "DELETE FROM long WHERE id = ?" };
                self.execute(sql, [id])?;
            }
            if change.new.is_none() {
                self.execute(statements.remove, [key])?;
            }
        }
        // The most that SQLite keeps of a row inside a page of keys, less the row's header.
        let short = self.page_size as usize / 4 - 40;
        for (key, change) in batch {
            let Some(value) = &change.new else { continue };
            let sum = row_sum(key, value);
            if key.len() + value.len() <= short {
                self.execute(statements.put, params![key, sum, value])?;
            } else if key.first() == Some(&(Table::Parity as u8)) {
                self.execute("INSERT INTO apart (value) VALUES (?)", [value])?;
                self.execute(statements.put, params![key, sum, -self.connection.last_insert_rowid()])?;
            } else {
                self.execute("INSERT INTO long (value) VALUES (?)", [value])?;
                self.execute(statements.put, params![key, sum, self.connection.last_insert_rowid()])?;
            }
        }
        Ok(())
    }
}
