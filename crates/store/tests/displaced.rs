//! Another program moves, replaces or deletes the files of an open store. Windows forbids most of that.
#![cfg(unix)]

use std::fs;
use std::path::{Path, PathBuf};

use floodline_disk::{Disk, DiskError, Table};
use floodline_store::{Key, OpenError, Settings, Store};
use tempfile::{TempDir, tempdir};

const FILES: [&str; 3] = ["store.db", "store.db-wal", "store.mark"];

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    FILES.iter().for_each(|name| _ = fs::copy(from.join(name), to.join(name)).unwrap());
}

fn write(store: &mut Store, key: u8) -> Result<(), DiskError> {
    store.put(Table::Outbox, &[key], &[key; 3000]);
    store.commit()
}

/// The folders `live`, with rows 0 to 2 and open; `exact`, a copy of it; and `older`, a copy from when it had row 0.
struct Site {
    home: TempDir,
    settings: Settings,
}

impl Site {
    fn new(cap: u64) -> (Self, Store) {
        let site = Self { home: tempdir().unwrap(), settings: Settings::capped(cap, Key([1; 32])) };
        fs::create_dir(site.path("live")).unwrap();
        let mut store = site.open();
        write(&mut store, 0).unwrap();
        copy_folder(&site.path("live"), &site.path("older"));
        write(&mut store, 1).unwrap();
        drop(store);
        let mut store = site.open();
        write(&mut store, 2).unwrap();
        copy_folder(&site.path("live"), &site.path("exact"));
        (site, store)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    fn open(&self) -> Store {
        Store::open(&self.path("live"), self.settings).unwrap()
    }

    fn rename(&self, from: &str, to: &str) {
        fs::rename(self.path(from), self.path(to)).unwrap();
    }

    fn assert_whole(&self) {
        let store = self.open();
        store.verify().unwrap();
        assert!((0..3).all(|key| store.get(Table::Outbox, &[key]) == Some(vec![key; 3000])));
    }
}

#[test]
fn no_commit_is_answered_into_a_displaced_file_and_none_before_it_is_lost() {
    let names = FILES.map(|name| format!("/{name}")).into_iter().chain([String::new()]);
    for (name, cap) in names.flat_map(|name| [(name.clone(), 1 << 26), (name, 1 << 30)]) {
        for (replacement, writes) in
            [None, Some("exact"), Some("older")].into_iter().flat_map(|it| [(it, true), (it, false)])
        {
            let ((site, mut store), live) = (Site::new(cap), format!("live{name}"));
            let files = store.open_files();
            site.rename(&live, "away");
            replacement.iter().for_each(|copy| site.rename(&format!("{copy}{name}"), &live));
            assert!(!writes || matches!(write(&mut store, 3), Err(DiskError::Failed(_))), "{name} {replacement:?}");
            drop(store);
            fs::remove_file(site.path("away")).or_else(|_| fs::remove_dir_all(site.path("away"))).unwrap();
            if name.is_empty() && replacement.is_none() {
                assert!(matches!(files.put_back(), Err(OpenError::Gone(_))) && !site.path("live").exists());
                site.rename("older", "live");
            }
            files.put_back().unwrap();
            site.assert_whole();
        }
    }
}

#[test]
fn a_different_file_is_set_aside_and_an_exact_copy_takes_no_more_room() {
    for (copy, is_set_aside) in [("older", true), ("exact", false)] {
        let (site, store) = Site::new(1 << 26);
        let (files, bytes) = (store.open_files(), fs::read(site.path(copy).join("store.db")).unwrap());
        site.rename(&format!("{copy}/store.db"), "live/store.db");
        drop(store);
        files.put_back().unwrap();
        assert_eq!(fs::read(site.path("live/store.db.set-aside")).ok(), is_set_aside.then_some(bytes));
    }
}

#[test]
fn no_commit_is_answered_on_top_of_an_older_copy_that_was_written_over_a_file() {
    for (name, cap) in FILES[..2].iter().flat_map(|name| [(name, 1 << 26), (name, 1 << 30)]) {
        let (site, mut store) = Site::new(cap);
        fs::copy(site.path("exact").join(name), site.path("live").join(name)).unwrap();
        write(&mut store, 3).unwrap();
        fs::copy(site.path("older").join(name), site.path("live").join(name)).unwrap();
        assert!(matches!(write(&mut store, 4), Err(DiskError::Damaged(_))), "{name}");
    }
}
