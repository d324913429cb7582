//! Getting a usable store out of a data folder, whatever has happened to it.

use std::path::Path;

use floodline_disk::{DiskError, Table};
use floodline_store::{OpenError, Rescued, Settings, Store};

/// What a repair keeps, most precious first. All else is rebuilt from it, or fetched again.
pub const IRREPLACEABLE: [Table; 9] = [
    Table::Outbox,
    Table::Parity,
    Table::Retries,
    Table::Desk,
    Table::Waiting,
    Table::Loose,
    Table::Parcels,
    Table::Slices,
    Table::Pasts,
];

/// Puts the store back just as it was if that can be done, and otherwise starts again from what is intact.
pub fn repair(folder: &Path, settings: Settings) -> Result<Rescued, OpenError> {
    if floodline_store::mend(folder, settings)? > 0 {
        match Store::open(folder, settings).and_then(|store| Ok(store.verify()?)) {
            Err(OpenError::Disk(DiskError::Damaged(_))) => {}
            verified => return verified.map(|rows| Rescued { rows, gaps: 0 }),
        }
    }
    salvage(folder, settings)
}

fn salvage(folder: &Path, settings: Settings) -> Result<Rescued, OpenError> {
    floodline_store::repair(folder, settings, &IRREPLACEABLE, floodline_replica::salvage)
}

pub fn open(folder: &Path, settings: Settings) -> Result<Store, OpenError> {
    match Store::open(folder, settings) {
        Err(OpenError::Disk(failure @ DiskError::Damaged(_))) => reopen(folder, settings, &failure),
        opened => opened,
    }
}

/// A large store is not read through when it is opened, so damage that has been met must be repaired unasked.
pub fn reopen(folder: &Path, settings: Settings, failure: &DiskError) -> Result<Store, OpenError> {
    let DiskError::Damaged(damage) = failure else { return open(folder, settings) };
    tracing::error!(damage, "the store is damaged, and is being repaired");
    let Rescued { rows, gaps } = repair(folder, settings)?;
    tracing::warn!(rows, gaps, "the store is repaired; other holders will supply anything that is missing");
    Store::open(folder, settings)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::fs;

    use floodline_api::{Create, Kind, Request};
    use floodline_disk::Disk;
    use floodline_fleet::{Applicant, Authority, Role};
    use floodline_replica::{Now, Options, Replica};
    use floodline_store::Syncing;

    use super::*;

    const SETTINGS: Settings = Settings { cap: 64_000_000, syncing: Syncing::Simulated };
    const PAGE_BYTES: usize = 1024;
    const BLOCK_BYTES: usize = 4096;
    /// Every key hangs from the first of these pages, and every long value from the second.
    const ROOTS: [usize; 2] = [1, 2];

    fn outbox(folder: &Path) -> Vec<Vec<u8>> {
        let mut rows = Vec::new();
        open(folder, SETTINGS).unwrap().scan(Table::Outbox, &[], &mut |_, row| {
            rows.push(row.to_vec());
            true
        });
        rows
    }

    /// Its clock stands still, so it is still listening for a hub, and has given no write a place.
    fn write_alone(folder: &Path, count: usize) {
        let applicant = Applicant { name: "phone".into(), role: Role::Handheld, camp: None, seed: [1; 32] };
        let enrolment = Authority::found("valley", Default::default(), [2; 32]).enrol([applicant]).remove(0);
        let store = Box::new(open(folder, SETTINGS).unwrap());
        let mut phone = Replica::open(enrolment, store, Options::default(), [3; 32], Now::default()).unwrap();
        for number in 0..count {
            let fields = [("text".into(), "seen ".repeat(number * 7 % 300).into())].into();
            phone.request(Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: None }), None);
            phone.poll().unwrap();
        }
        drop(phone);
        open(folder, SETTINGS).unwrap().close().unwrap();
    }

    #[test]
    fn writes_that_are_on_one_disk_only_outlive_the_loss_of_any_page_but_a_root() {
        let original = tempfile::tempdir().unwrap();
        write_alone(original.path(), 80);
        let (written, sound) = (outbox(original.path()), fs::read(original.path().join("store.db")).unwrap());
        assert_eq!(written.len(), 80);

        for page in (0..sound.len() / PAGE_BYTES).filter(|page| !ROOTS.contains(page)) {
            let (folder, mut damaged) = (tempfile::tempdir().unwrap(), sound.clone());
            damaged[page * PAGE_BYTES..][..PAGE_BYTES].fill(0xaa);
            fs::write(folder.path().join("store.db"), damaged).unwrap();
            // As if the damage were more than can be mended.
            salvage(folder.path(), SETTINGS).unwrap();
            assert!(outbox(folder.path()) == written, "page {page}");
        }
    }

    /// So the device shows what it showed, and knows what it knew, though it is alone.
    #[test]
    fn no_row_of_any_table_is_lost_with_a_block() {
        let all_rows = |folder: &Path| {
            let (store, mut rows) = (open(folder, SETTINGS).unwrap(), BTreeMap::new());
            for table in Table::ALL {
                store.scan(table, &[], &mut |key, row| rows.insert((table, key.to_vec()), row.to_vec()).is_none());
            }
            rows
        };
        let original = tempfile::tempdir().unwrap();
        write_alone(original.path(), 80);
        let (written, sound) = (all_rows(original.path()), fs::read(original.path().join("store.db")).unwrap());

        for block in 0..sound.len() / BLOCK_BYTES {
            let (folder, mut damaged) = (tempfile::tempdir().unwrap(), sound.clone());
            damaged[block * BLOCK_BYTES..][..BLOCK_BYTES].fill(0xaa);
            fs::write(folder.path().join("store.db"), damaged).unwrap();
            assert!(all_rows(folder.path()) == written, "block {block}");
        }
    }
}
