//! The desk's rows that go on a drive: the standing searches, the tray, the staff list and the access log.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{DiskError, Table};
use serde::{Deserialize, Serialize};

use crate::{DeskRows, access_log, desk_decisions, desk_tombstones};

/// The latest backup that this store has made.
const EDITION: &[u8] = b"\0backup/edition";
/// With the id of each backup that this store has made or restored. These rows are backed up too, so a backup says
/// which older ones it has absorbed. The value is `WHOLE` or `SHARED_PART`.
const ABSORBED: &[u8] = b"\0backup/absorbed/";
const WHOLE: &[u8] = &[0];
/// The backup came without its private rows.
const SHARED_PART: &[u8] = &[1];
/// With the key of each row that a backup has restored. The value is the `Edition` of that row alone.
const RESTORED: &[u8] = b"\0backup/restored/";
/// With a backup's id and a search's key. The value is the decisions which that backup added to the row here.
const MERGED: &[u8] = b"\0backup/merged/";
pub(crate) const SIGN_IN: &[u8] = b"sign-in/";
pub(crate) const SEARCH: &[u8] = b"watch/";
pub(crate) const STAFF: &[u8] = b"staff/";
const PRIVATE: [&[u8]; 2] = [STAFF, b"\0volunteer/"];
/// What visitors have handed in, and which of their drafts have been dealt with.
const TRAY: [&[u8]; 3] = [IN_TRAY, b"tray/latest/", DeskBackup::RESTORED_TRAY.as_bytes()];
const IN_TRAY: &[u8] = b"tray/waiting/";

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
    /// Followed by a backup's id and the key of one of its tray's rows. The desk merges these into its own tray.
    pub const RESTORED_TRAY: &str = "tray/restored/";

    /// Nothing, if the desk has never had such a row.
    pub(crate) fn make(rows: &mut DeskRows) -> Result<Option<Self>, DiskError> {
        let (shared, private) = (under(rows, &[SEARCH]), under(rows, &PRIVATE));
        let shared = [
            shared,
            under(rows, &[desk_tombstones::OF_SEARCHES, desk_tombstones::OF_DECISIONS]),
            under(rows, &TRAY),
            under(rows, &[access_log::EVENTS]),
        ]
        .concat();
        let private = [private, under(rows, &[desk_tombstones::OF_STAFF])].concat();
        let digest = digest(&shared, &private);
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

    /// The store may have lost rows, so it no longer has all of any backup, and its next must not claim to.
    pub(crate) fn forget_absorbed(rows: &mut DeskRows) {
        under(rows, &[ABSORBED, EDITION]).iter().for_each(|(key, _)| rows.delete(key));
    }

    pub fn searches(&self) -> u64 {
        self.shared.iter().filter(|(key, _)| key.starts_with(SEARCH)).count() as u64
    }

    pub(crate) fn has_drafts_in(rows: &DeskRows) -> bool {
        let restored = under(rows, &[Self::RESTORED_TRAY.as_bytes()]);
        !under(rows, &[IN_TRAY]).is_empty() || !restored.is_empty()
    }

    pub fn has_drafts(&self) -> bool {
        self.shared.iter().any(|(key, _)| key.starts_with(IN_TRAY))
    }

    /// Adds the rows that the desk lacks, and returns how many standing searches and staff accounts those were. It also
    /// corrects what an earlier backup, which this one has absorbed, restored.
    /// It skips each part that the store has absorbed, so nothing comes back that has been removed since.
    pub(crate) fn restore(mut self, rows: &mut DeskRows) -> Result<(u64, u64), DiskError> {
        rows.merge_log(&self.shared)?;
        // A backup comes without its private rows if it is another laptop's, or if they may be out of date.
        let is_whole = digest(&self.shared, &self.private) == self.edition.digest || !self.private.is_empty();
        let absorbed = rows.get(&[ABSORBED, &self.edition.id].concat());
        match absorbed.as_deref() {
            None => {}
            Some(SHARED_PART) if is_whole => self.shared.clear(),
            // An earlier release may have absorbed it without its tray. The desk keeps out whatever it has dealt with.
            Some(_) => return self.set_tray_down(rows).map(|()| (0, 0)),
        }
        let speaks_for = |key: &[u8]| match PRIVATE.iter().any(|prefix| key.starts_with(prefix)) {
            true => !self.private.is_empty(),
            false => absorbed.is_none(),
        };
        let seen_to = self.correct_earlier(rows, speaks_for)?;
        let keys = self.shared.iter().chain(&self.private).map(|(key, _)| &key[..]);
        let tombstones: BTreeSet<_> = keys.filter(|key| desk_tombstones::is_tombstone(key)).collect();
        self.correct_retired_accounts(rows, &tombstones)?;
        let has_later_tombstone = |rows: &DeskRows, prefix: &[u8]| {
            under(rows, &[prefix]).iter().any(|(tombstone, _)| !tombstones.contains(&tombstone[..]))
        };
        let was_removed_since = |rows: &DeskRows, key: &[u8]| {
            desk_tombstones::prefix(key).is_some_and(|prefix| has_later_tombstone(rows, &prefix))
        };
        if absorbed.is_none() {
            self.correct_merged(rows, |rows, key| {
                has_later_tombstone(rows, &desk_tombstones::prefix_of_decisions(key))
            })?;
        }
        let (mut searches, mut staff) = (0, 0);
        for (key, value) in self.shared.iter().chain(&self.private) {
            let is_wanted = [SEARCH].iter().chain(&PRIVATE).any(|prefix| key.starts_with(prefix));
            if is_wanted && rows.get(key).is_none() && !seen_to.contains(key) && !was_removed_since(rows, key) {
                self.put(rows, key, value)?;
                searches += u64::from(key.starts_with(SEARCH));
                staff += u64::from(key.starts_with(STAFF));
            } else if key.starts_with(SEARCH)
                && let Some(merged) = rows.get(key).and_then(|here| desk_decisions::merged(&here, value))
                && !has_later_tombstone(rows, &desk_tombstones::prefix_of_decisions(key))
            {
                self.put_merged(rows, key, &merged)?;
                searches += 1;
            }
        }
        for tombstone in tombstones {
            rows.put_reserved(tombstone, &[0])?;
        }
        self.set_tray_down(rows)?;
        for (key, part) in self.absorbed.iter().filter(|(key, _)| key.starts_with(ABSORBED)) {
            if rows.get(key).as_deref() != Some(WHOLE) {
                rows.put_reserved(key, if is_whole { part } else { SHARED_PART })?;
            }
        }
        Ok((searches, staff))
    }

    fn set_tray_down(&self, rows: &mut DeskRows) -> Result<(), DiskError> {
        let beside = format!("{}{:016x}/", Self::RESTORED_TRAY, u64::from_le_bytes(self.edition.id));
        for (key, value) in self.shared.iter().filter(|(key, _)| TRAY.iter().any(|prefix| key.starts_with(prefix))) {
            if rows.get(key).as_ref() != Some(value) {
                rows.put(&[beside.as_bytes(), key].concat(), value)?;
            }
        }
        Ok(())
    }

    /// A later backup may replace the merged row, unless some of its decisions were made here.
    fn put_merged(&self, rows: &mut DeskRows, key: &[u8], merged: &[u8]) -> Result<(), DiskError> {
        let here = rows.get(key).unwrap_or_default();
        rows.put_reserved(&[MERGED, &self.edition.id, key].concat(), &desk_decisions::only_in(merged, &here))?;
        match desk_decisions::has_any(&here) {
            true => rows.put(key, merged),
            false => self.put(rows, key, merged),
        }
    }

    /// Takes back the decisions that an earlier backup added and that this one lacks, unless staff here have `reconsidered`.
    fn correct_merged(
        &self,
        rows: &mut DeskRows,
        reconsidered: impl Fn(&DeskRows, &[u8]) -> bool,
    ) -> Result<(), DiskError> {
        let later: BTreeMap<_, _> = self.shared.iter().map(|(key, row)| (&key[..], row)).collect();
        let mut notes = under(rows, &[MERGED]);
        let key_at = MERGED.len() + self.edition.id.len();
        notes.retain(|(note, _)| {
            let is_absorbed = self.absorbed.iter().any(|(id, _)| id.ends_with(&note[MERGED.len()..key_at]));
            is_absorbed && !reconsidered(rows, &note[key_at..])
        });
        for (note, added) in notes {
            let key = &note[key_at..];
            let Some(taken_back) = later.get(key).map(|later| desk_decisions::only_in(&added, later)) else { continue };
            if let Some(row) = rows.get(key).and_then(|here| desk_decisions::without(&here, &taken_back)) {
                rows.put(key, &row)?;
            }
            // If staff decide the same again, the decision is theirs.
            if let Some(rest) = desk_decisions::without(&added, &taken_back) {
                rows.put_reserved(&note, &rest)?;
            }
        }
        Ok(())
    }

    /// Replaces or removes each account that this backup knows to be out of date. Its salt makes each password's row unique.
    fn correct_retired_accounts(&self, rows: &mut DeskRows, tombstones: &BTreeSet<&[u8]>) -> Result<(), DiskError> {
        for (key, here) in under(rows, &[STAFF]) {
            if desk_tombstones::key(&key, &here).is_some_and(|it| tombstones.contains(&it[..])) {
                match self.private.iter().find(|(later, _)| *later == key) {
                    Some((_, value)) => self.put(rows, &key, value)?,
                    None => rows.delete(&key),
                }
                sign_everybody_out(rows);
            }
        }
        Ok(())
    }

    fn put(&self, rows: &mut DeskRows, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        rows.put(key, value)?;
        let restored = Edition { id: self.edition.id, digest: *blake3::hash(value).as_bytes() };
        rows.put_reserved(&[RESTORED, key].concat(), &encode(&restored))
    }

    /// Replaces or removes each row that a backup which this one has absorbed restored, unless somebody has changed or
    /// removed it here since. Returns the keys of all such rows.
    fn correct_earlier(
        &self,
        rows: &mut DeskRows,
        speaks_for: impl Fn(&[u8]) -> bool,
    ) -> Result<BTreeSet<Vec<u8>>, DiskError> {
        let later: BTreeMap<_, _> = self.shared.iter().chain(&self.private).map(|(key, it)| (&key[..], it)).collect();
        let absorbed: BTreeSet<_> = self.absorbed.iter().filter_map(|(key, _)| key.strip_prefix(ABSORBED)).collect();
        let mut seen_to = BTreeSet::new();
        for (note, restored) in under(rows, &[RESTORED]) {
            let (key, Ok(restored)) = (&note[RESTORED.len()..], postcard::from_bytes::<Edition>(&restored)) else {
                continue;
            };
            // After a repair, a row may be absent though nobody removed it.
            let (here, later) = (rows.get(key), later.get(key).copied());
            if !speaks_for(key) || !absorbed.contains(&restored.id[..]) || (here.is_none() && rows.may_have_lost_some())
            {
                continue;
            }
            seen_to.insert(key.to_vec());
            if here.as_ref().is_none_or(|here| blake3::hash(here) != restored.digest) {
                continue;
            }
            match later {
                Some(value) => self.put(rows, key, value)?,
                // Its tombstone is the backup's. One made here could differ, and pass for a later removal.
                None => [key, &note].into_iter().for_each(|key| rows.0.delete(Table::Desk, key)),
            }
            if key.starts_with(STAFF) && later != here.as_ref() {
                sign_everybody_out(rows);
            }
        }
        Ok(seen_to)
    }
}

/// Somebody may have signed in with an old password.
fn sign_everybody_out(rows: &mut DeskRows) {
    under(rows, &[SIGN_IN]).iter().for_each(|(sign_in, _)| rows.delete(sign_in));
}

fn digest(shared: &Rows, private: &Rows) -> [u8; 32] {
    *blake3::hash(&encode(&(shared, private))).as_bytes()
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

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;

    use super::*;

    #[test]
    fn private_rows_that_were_withheld_are_restored_later_and_nothing_else_comes_back() {
        let [mut lost, mut new] = [(); 2].map(|()| MemoryDisk::new(1 << 20));
        let (lost, new) = (&mut DeskRows(&mut lost), &mut DeskRows(&mut new));
        ["staff/noor", "watch/1", "watch/2"].iter().for_each(|key| lost.put(key.as_bytes(), b"old").unwrap());
        let [mut first, second, third] = [(); 3].map(|()| DeskBackup::make(lost).unwrap().unwrap());
        first.private.clear();
        assert_eq!(first.restore(new), Ok((2, 0)));
        new.delete(b"watch/1");
        assert_eq!(second.restore(new), Ok((0, 1)));
        assert!(new.get(b"watch/1").is_none() && new.get(b"watch/2").is_some());
        new.delete(b"staff/noor");
        assert_eq!(third.restore(new), Ok((0, 0)));
    }

    fn search(is_stopped: bool, verdicts: [Option<bool>; 2]) -> Vec<u8> {
        let matches = [0, 1].map(|entry| serde_json::json!({ "entry": entry, "verdict": verdicts[entry] }));
        serde_json::json!({ "is_stopped": is_stopped, "matches": matches }).to_string().into_bytes()
    }

    #[test]
    fn a_backups_decisions_join_those_of_a_search_that_was_made_again() {
        let [mut lost, mut new] = [(); 2].map(|()| MemoryDisk::new(1 << 20));
        let (lost, new) = (&mut DeskRows(&mut lost), &mut DeskRows(&mut new));
        lost.put(b"watch/1", &search(true, [Some(false); 2])).unwrap();
        new.put(b"watch/1", &search(false, [None, Some(true)])).unwrap();
        DeskBackup::make(lost).unwrap().unwrap().restore(new).unwrap();
        assert_eq!(new.get(b"watch/1"), Some(search(true, [Some(false), Some(true)])));
    }

    #[test]
    fn a_later_backup_starts_a_search_that_an_earlier_one_stopped_and_keeps_the_verdict_given_here() {
        let [mut lost, mut new] = [(); 2].map(|()| MemoryDisk::new(1 << 20));
        let (lost, new) = (&mut DeskRows(&mut lost), &mut DeskRows(&mut new));
        let here = search(false, [None, Some(false)]);
        new.put(b"watch/1", &here).unwrap();
        for is_stopped in [true, false] {
            lost.put(b"watch/1", &search(is_stopped, [None; 2])).unwrap();
            DeskBackup::make(lost).unwrap().unwrap().restore(new).unwrap();
        }
        assert_eq!(new.get(b"watch/1"), Some(here));
    }

    #[test]
    fn a_backup_that_was_absorbed_without_its_tray_still_gives_it() {
        let [mut lost, mut new] = [(); 2].map(|()| MemoryDisk::new(1 << 20));
        let (lost, new) = (&mut DeskRows(&mut lost), &mut DeskRows(&mut new));
        lost.put(b"tray/waiting/1", b"Ana Ruiz").unwrap();
        let backup = DeskBackup::make(lost).unwrap().unwrap();
        new.put_reserved(&[ABSORBED, &backup.edition.id].concat(), WHOLE).unwrap();
        backup.restore(new).unwrap();
        assert_eq!(under(new, &[DeskBackup::RESTORED_TRAY.as_bytes()]).len(), 1);
    }

    #[test]
    fn an_older_backup_does_not_stop_a_search_that_staff_have_started_again() {
        let mut disk = MemoryDisk::new(1 << 20);
        let (rows, [open, stopped]) = (&mut DeskRows(&mut disk), [false, true].map(|it| search(it, [None; 2])));
        [&stopped, &open, &stopped].iter().for_each(|row| rows.put(b"watch/1", row).unwrap());
        let older = DeskBackup::make(rows).unwrap().unwrap();
        rows.put(b"watch/1", &open).unwrap();
        rows.note_repair(&floodline_disk::Damage::default());
        older.restore(rows).unwrap();
        assert_eq!(rows.get(b"watch/1"), Some(open));
    }

    #[test]
    fn a_later_backup_corrects_the_accounts_on_an_older_disk() {
        let mut disk = MemoryDisk::new(1 << 20);
        let keys = [&b"staff/leaked"[..], b"staff/sacked"];
        keys.iter().for_each(|key| DeskRows(&mut disk).put(key, b"old").unwrap());
        DeskBackup::make(&mut DeskRows(&mut disk)).unwrap();
        let mut copy = MemoryDisk::new(1 << 20);
        let (later, older) = (&mut DeskRows(&mut disk), &mut DeskRows(&mut copy));
        under(later, &[b""]).iter().for_each(|(key, value)| older.put_reserved(key, value).unwrap());
        later.put(keys[0], b"new").unwrap();
        later.delete(keys[1]);
        DeskBackup::make(later).unwrap().unwrap().restore(older).unwrap();
        assert_eq!(keys.map(|key| older.get(key)), [Some(b"new".to_vec()), None]);
    }

    #[test]
    fn a_backup_restores_what_a_repair_has_lost_even_after_the_next_backup() {
        let [mut repaired, mut new] = [(); 2].map(|()| MemoryDisk::new(1 << 20));
        let (repaired, new) = (&mut DeskRows(&mut repaired), &mut DeskRows(&mut new));
        [b"watch/1", b"watch/2"].iter().for_each(|&key| repaired.put(key, b"Ana Ruiz").unwrap());
        let [good, same] = [(); 2].map(|()| DeskBackup::make(repaired).unwrap().unwrap());
        repaired.0.delete(Table::Desk, b"watch/1");
        repaired.note_repair(&floodline_disk::Damage::default());
        DeskBackup::make(repaired).unwrap().unwrap().restore(new).unwrap();
        assert_eq!([good.restore(repaired), same.restore(new)], [Ok((1, 0)), Ok((1, 0))]);
    }

    #[test]
    fn a_later_backup_corrects_what_an_earlier_one_restored_unless_that_has_been_changed_since() {
        let [mut lost, mut new] = [(); 2].map(|()| MemoryDisk::new(1 << 20));
        let (lost, new) = (&mut DeskRows(&mut lost), &mut DeskRows(&mut new));
        let keys = ["staff/leaked", "staff/sacked", "staff/changed here", "staff/removed here", "watch/stopped"];
        keys.iter().for_each(|key| lost.put(key.as_bytes(), b"old").unwrap());
        let monday = DeskBackup::make(lost).unwrap().unwrap();
        [keys[0], keys[2]].iter().for_each(|key| lost.put(key.as_bytes(), b"later").unwrap());
        [keys[1], keys[4]].iter().for_each(|key| lost.delete(key.as_bytes()));
        let tuesday = DeskBackup::make(lost).unwrap().unwrap();

        monday.restore(new).unwrap();
        new.put(keys[2].as_bytes(), b"here").unwrap();
        new.delete(keys[3].as_bytes());
        new.put(b"sign-in/token", b"leaked").unwrap();
        tuesday.restore(new).unwrap();
        assert_eq!(new.get(b"sign-in/token"), None);
        let values = keys.map(|key| new.get(key.as_bytes()));
        assert_eq!(values, [Some(b"later".to_vec()), None, Some(b"here".to_vec()), None, None]);
    }

    #[test]
    fn what_was_removed_stays_out_after_a_repair() {
        let [mut repaired, mut new] = [(); 2].map(|()| MemoryDisk::new(1 << 20));
        let (repaired, new) = (&mut DeskRows(&mut repaired), &mut DeskRows(&mut new));
        let keys = ["staff/before", "staff/after", "watch/stopped", "staff/lost"].map(str::as_bytes);
        keys.iter().for_each(|key| repaired.put(key, b"old").unwrap());
        let [early, same] = [(); 2].map(|()| DeskBackup::make(repaired).unwrap().unwrap());
        repaired.delete(keys[0]);
        repaired.0.delete(Table::Desk, keys[3]);
        repaired.note_repair(&floodline_disk::Damage::default());
        keys[1..3].iter().for_each(|key| repaired.delete(key));
        DeskBackup::make(repaired).unwrap().unwrap().restore(new).unwrap();
        assert_eq!([early.restore(repaired), same.restore(new)], [Ok((0, 1)), Ok((0, 1))]);
        assert!(repaired.get(keys[3]).is_some() && new.get(keys[3]).is_some());
    }

    #[test]
    fn a_backup_corrects_the_accounts_on_a_disk_that_was_copied_before_any_backup() {
        let [mut later, mut older] = [(); 2].map(|()| MemoryDisk::new(1 << 20));
        let (later, older) = (&mut DeskRows(&mut later), &mut DeskRows(&mut older));
        let keys = ["staff/leaked", "staff/sacked", "staff/back again"].map(str::as_bytes);
        keys.iter().for_each(|key| later.put(key, b"old").unwrap());
        later.delete(keys[2]);
        under(later, &[b""]).iter().for_each(|(key, value)| older.put_reserved(key, value).unwrap());
        [keys[0], keys[2]].iter().for_each(|key| later.put(key, b"new").unwrap());
        later.delete(keys[1]);
        DeskBackup::make(later).unwrap().unwrap().restore(older).unwrap();
        assert_eq!(keys.map(|key| older.get(key)), [Some(b"new".to_vec()), None, Some(b"new".to_vec())]);
    }
}
