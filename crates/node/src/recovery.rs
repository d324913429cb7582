//! Getting a usable store out of a data folder, whatever has happened to it.

use std::path::PathBuf;

use floodline_disk::{Damage, Disk, DiskError, Table};
use floodline_fleet::Enrolment;
use floodline_replica::{Now, Options, Replica};
use floodline_store::{IntactRows, OpenError, Rescued, Settings, Store, Unreadable};

use crate::DeskRows;
use crate::unsaved::keep_flag;

/// A device's store, while it is not open.
#[derive(Clone)]
pub struct StoreFolder {
    pub path: PathBuf,
    pub settings: Settings,
    pub enrolment: Enrolment,
}

/// Damage that has come back after this many checks in a row found nothing is in something that they cannot see.
const FRUITLESS_CHECKS: u32 = 3;

/// Half of the memory that is free. Where the system does not say, that is taken to be 2 GB.
fn memory_to_spare() -> u64 {
    let text = std::fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let available = text.lines().find_map(|line| line.strip_prefix("MemAvailable:")?.strip_suffix("kB"));
    available.and_then(|kib| kib.trim().parse::<u64>().ok()).map_or(2 << 30, |kib| kib << 10) / 2
}

impl StoreFolder {
    /// Recovers the store first, if it cannot be opened as it is.
    pub fn open(&self) -> Result<Store, OpenError> {
        match self.open_as_it_is() {
            Err(OpenError::Disk(failure @ (DiskError::Damaged(_) | DiskError::Failed(_)))) => {
                self.recover_from(&failure, Unreadable::Keep)?;
                self.open_as_it_is()
            }
            opened => opened,
        }
    }

    pub fn open_read_only(&self) -> Result<Store, OpenError> {
        self.claim(Store::open_read_only(&self.path, self.settings)?)
    }

    /// Repairs the store in memory, and changes nothing in the folder. The result is only for reading.
    pub fn repair_in_memory(&self) -> Result<IntactRows, OpenError> {
        self.repair_within(memory_to_spare())
    }

    /// Most of the `memory` is for a shelter's index. If that does not fit, it has only the earlier part of the log, and
    /// the replica knows that it is behind.
    fn repair_within(&self, memory: u64) -> Result<IntactRows, OpenError> {
        let (mut disk, damage) =
            floodline_store::read_intact_rows(&self.path, self.settings, &self.tables(), &self.owner(), memory / 4)?;
        self.rebuild(&mut disk, &damage);
        let options = Options { is_read_only: true, ..Options::default() };
        let now = Now { wall: crate::wall_clock(), ..Now::default() };
        let mut replica = Replica::open(self.enrolment.clone(), Box::new(disk.clone()), options, crate::random(), now)?;
        replica.reclaim_while(|| disk.memory_bytes() < memory)?;
        Ok(disk)
    }

    /// Changes nothing, and returns how many rows there are.
    pub fn verify(&self) -> Result<u64, OpenError> {
        Ok(self.open_to_verify()?.verify()?)
    }

    pub fn open_to_verify(&self) -> Result<Store, OpenError> {
        self.claim(Store::open_to_verify(&self.path, self.settings)?)
    }

    /// Opens the store again after it has failed. A large store is not read through when it is opened, so damage that
    /// has been met must be repaired unasked. Only a failure that `is_persistent` is worth losing anything to end.
    /// `fruitless` counts the checks in a row that have found no cause for a run of failures.
    pub fn reopen(&self, failure: &DiskError, is_persistent: bool, fruitless: &mut u32) -> Result<Store, OpenError> {
        let unreadable = if is_persistent { Unreadable::GiveUp } else { Unreadable::Keep };
        match failure {
            DiskError::Damaged(_) if is_persistent || *fruitless >= FRUITLESS_CHECKS => {
                tracing::error!(%failure, "the damage keeps coming back, so the store is being rebuilt");
                *fruitless = 0;
                self.recover(unreadable)?;
                self.salvage()?;
            }
            DiskError::Damaged(_) => {
                *fruitless = if self.recover_from(failure, unreadable)?.was_sound { *fruitless + 1 } else { 0 };
            }
            DiskError::Failed(_) if is_persistent => _ = self.recover_from(failure, unreadable)?,
            DiskError::Failed(_) | DiskError::Full => return self.open(),
        }
        self.open_as_it_is()
    }

    /// Puts the store back just as it was if that can be done, and otherwise starts again from what is intact.
    pub fn recover(&self, unreadable: Unreadable) -> Result<Rescued, OpenError> {
        #[cfg(test)]
        slow_repair_tests::pause(&self.path);
        keep_flag(&self.path);
        floodline_store::recover(&self.path, self.settings, unreadable, &self.tables(), |disk, damage| {
            self.rebuild(disk, damage)
        })
    }

    fn salvage(&self) -> Result<Rescued, OpenError> {
        floodline_store::repair(&self.path, self.settings, &self.tables(), |disk, damage| self.rebuild(disk, damage))
    }

    fn rebuild(&self, disk: &mut dyn Disk, damage: &Damage) {
        DeskRows(disk).note_repair(damage);
        floodline_replica::salvage(disk, &self.enrolment, damage);
    }

    fn tables(&self) -> Vec<Table> {
        floodline_replica::tables_to_salvage(self.enrolment.certificate.claims.role)
    }

    fn recover_from(&self, failure: &DiskError, unreadable: Unreadable) -> Result<Rescued, OpenError> {
        tracing::error!(%failure, "the store is being checked, and repaired if need be");
        let rescued @ Rescued { rows, gaps, .. } = self.recover(unreadable)?;
        tracing::warn!(rows, gaps, "the store is repaired; other holders will supply anything that is missing");
        Ok(rescued)
    }

    /// A store that an earlier release left in clear is encrypted first, once it is known to be this device's.
    fn open_as_it_is(&self) -> Result<Store, OpenError> {
        let open = || self.claim(Store::open(&self.path, self.settings)?);
        let store = open()?;
        if store.is_encrypted() {
            return Ok(store);
        }
        tracing::info!("the store is being encrypted");
        store.encrypt(self.settings)?;
        open()
    }

    /// Another fleet's store would take writes that no peer accepts.
    fn claim(&self, mut store: Store) -> Result<Store, OpenError> {
        // A store of format 7 does not say whose it is.
        if !store.has_owner()? && floodline_replica::is_another_devices(&store, &self.enrolment) {
            return Err(OpenError::ForeignStore(self.path.clone()));
        }
        store.claim(&self.owner())?;
        Ok(store)
    }

    fn owner(&self) -> Vec<u8> {
        let (fleet, device) = (&self.enrolment.fleet.root.0, self.enrolment.certificate.claims.device.0);
        [&fleet[..], &device.to_be_bytes()].concat()
    }
}

#[cfg(test)]
mod slow_repair_tests;

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::fs;
    use std::path::Path;

    use floodline_api::{Create, Kind, Reading, Reply, Request};
    use floodline_fleet::{Applicant, Authority, Role};
    use floodline_replica::{Action, Millis};
    use floodline_store::Syncing;

    use super::*;

    const PAGE_BYTES: usize = 1024;
    const BLOCK_BYTES: usize = 4096;

    pub(super) fn phone(folder: &Path) -> StoreFolder {
        device(folder, Role::Handheld)
    }

    fn device(folder: &Path, role: Role) -> StoreFolder {
        let camp = (role == Role::Shelter).then(|| "north".into());
        let applicant = Applicant { name: role.name().into(), role, camp, seed: [1; 32] };
        let enrolment = Authority::found("valley", Default::default(), [2; 32]).enrol([applicant]).remove(0);
        let settings = Settings { cap: 64_000_000, syncing: Syncing::Simulated, key: crate::store_key(&enrolment) };
        StoreFolder { path: folder.to_owned(), settings, enrolment }
    }

    fn outbox(folder: &Path) -> Vec<Vec<u8>> {
        let mut rows = Vec::new();
        phone(folder).open().unwrap().scan(Table::Outbox, &[], &mut |_, row| {
            rows.push(row.to_vec());
            true
        });
        rows
    }

    /// Its clock stands still, so it is still listening for a hub, and has given no write a place.
    pub(super) fn write_alone(folder: &Path, count: usize) {
        let enrolment = phone(folder).enrolment;
        let store = Box::new(phone(folder).open().unwrap());
        let mut replica = Replica::open(enrolment, store, Options::default(), [3; 32], Now::default()).unwrap();
        for number in 0..count {
            let fields = [("text".into(), "seen ".repeat(number * 7 % 300).into())].into();
            replica.request(Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: None }), None);
            replica.poll().unwrap();
        }
        drop(replica);
        phone(folder).open().unwrap().close().unwrap();
    }

    #[test]
    fn a_write_that_does_not_decode_is_damage_and_is_rebuilt_from_parity() {
        let folder = tempfile::tempdir().unwrap();
        write_alone(folder.path(), 20);
        let (phone, before, mut first) = (phone(folder.path()), outbox(folder.path()), Vec::new());
        let mut store = phone.open().unwrap();
        store.scan(Table::Outbox, &[], &mut |key, _| {
            first = key.to_vec();
            false
        });
        store.put(Table::Outbox, &first, &[0xff; 3]);
        store.commit().unwrap();

        let start = |store| {
            Replica::open(phone.enrolment.clone(), Box::new(store), Options::default(), [4; 32], Now::default())
        };
        let failure = start(store).err().expect("the row was taken to be absent");
        assert!(matches!(failure, DiskError::Damaged(_)), "{failure}");
        drop(start(phone.reopen(&failure, false, &mut 0).unwrap()).unwrap());
        assert_eq!(outbox(folder.path()), before);
    }

    #[test]
    fn damage_that_comes_back_after_every_check_forces_a_rebuild() {
        let folder = tempfile::tempdir().unwrap();
        write_alone(folder.path(), 20);
        let (before, path, mut fruitless) = (outbox(folder.path()), folder.path().join("store.db"), 0);
        let rebuilt = [(); 5].map(|()| {
            let old = fs::File::open(&path).unwrap();
            phone(folder.path()).reopen(&DiskError::Damaged("unseen".into()), false, &mut fruitless).unwrap();
            floodline_platform::open_file_id(&old).unwrap() != floodline_platform::file_id(&path).unwrap()
        });
        assert_eq!((rebuilt, outbox(folder.path())), ([false, false, false, true, false], before));
    }

    #[test]
    fn writes_that_are_on_one_disk_only_outlive_the_loss_of_any_page() {
        let original = tempfile::tempdir().unwrap();
        write_alone(original.path(), 80);
        let (written, sound) = (outbox(original.path()), fs::read(original.path().join("store.db")).unwrap());
        assert_eq!(written.len(), 80);

        for page in 0..sound.len() / PAGE_BYTES {
            let (folder, mut damaged) = (tempfile::tempdir().unwrap(), sound.clone());
            damaged[page * PAGE_BYTES..][..PAGE_BYTES].fill(0xaa);
            fs::write(folder.path().join("store.db"), damaged).unwrap();
            // As if the damage were more than can be mended.
            phone(folder.path()).salvage().unwrap();
            assert!(outbox(folder.path()) == written, "page {page}");
        }
    }

    /// The damage is more than parity can mend, and takes no row.
    #[test]
    fn a_handheld_forgets_nothing_in_a_repair_that_finds_every_row_intact() {
        let folder = tempfile::tempdir().unwrap();
        write_alone(folder.path(), 20);
        let (written, path) = (all_rows(folder.path()), folder.path().join("store.db"));
        let mut bytes = fs::read(&path).unwrap();
        bytes[8 << 10..24 << 10].fill(0xaa);
        bytes.last_chunk_mut::<2>().unwrap().iter_mut().for_each(|byte| *byte ^= 0xff);
        fs::write(&path, bytes).unwrap();
        assert!(phone(folder.path()).verify().is_err() && all_rows(folder.path()) == written);
    }

    #[test]
    fn a_shelter_that_awaits_its_repair_shows_more_text_than_it_has_memory_for() {
        const MEMORY: u64 = 300_000;
        let folder = tempfile::tempdir().unwrap();
        let shelter = device(folder.path(), Role::Shelter);
        let open = |disk: Box<dyn Disk>, is_read_only| {
            let options = Options { is_read_only, ..Options::default() };
            Replica::open(shelter.enrolment.clone(), disk, options, crate::random(), Now::default()).unwrap()
        };
        let (mut replica, mut now) = (open(Box::new(shelter.open().unwrap()), false), Now::default());
        let mut ask = |replica: &mut Replica, request| {
            replica.request(request, None);
            loop {
                now.steady = now.steady + Millis::minutes(1);
                replica.tick(now);
                let mut actions = replica.poll().unwrap().into_iter();
                if let Some(Action::Respond { response, .. }) = actions.find(|it| matches!(it, Action::Respond { .. }))
                {
                    return response.result.unwrap();
                }
            }
        };
        let mut records = Vec::new();
        for _ in 0..40 {
            let text: String =
                (0..500).flat_map(|_| crate::random::<32>()).map(|byte| char::from(b'0' + byte % 40)).collect();
            let create =
                Create { kind: Kind::Sighting, about: None, fields: [("text".into(), text.into())].into(), key: None };
            let Reply::Written(written) = ask(&mut replica, Request::Create(create)) else { panic!("not a write") };
            records.push(written.record);
        }
        drop(replica);
        // This seals the entries, as a shelter with so much more than its memory would have done long ago.
        shelter.salvage().unwrap();

        let rows = shelter.repair_within(MEMORY).unwrap();
        assert!(rows.capacity() - rows.room() > 2 * MEMORY && rows.memory_bytes() < MEMORY, "{}", rows.memory_bytes());
        let mut replica = open(Box::new(rows), true);
        for record in records {
            assert!(matches!(ask(&mut replica, Request::Read(record)), Reply::Reading(Reading::Whole(_))));
        }
    }

    fn all_rows(folder: &Path) -> BTreeMap<(Table, Vec<u8>), Vec<u8>> {
        let (store, mut rows) = (phone(folder).open().unwrap(), BTreeMap::new());
        for table in Table::ALL {
            store.scan(table, &[], &mut |key, row| rows.insert((table, key.to_vec()), row.to_vec()).is_none());
        }
        rows
    }

    /// So the device shows what it showed, and knows what it knew, though it is alone.
    #[test]
    fn no_row_of_any_table_is_lost_with_a_block() {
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
