//! No file has a row in clear, and a store that had is encrypted whatever interrupts that.

use super::*;

const MARKER: &[u8] = b"Safe house of Ana";
const NOTES: &str = "store.encrypting";

/// Both keys and values have the marker. Some values are long.
fn marked(count: u16) -> Rows {
    let row = |key: u16| ([MARKER, &key.to_be_bytes()].concat(), MARKER.repeat(1 + usize::from(key % 5) * 60));
    (0..count).map(row).collect()
}

fn with_marker(files: &Files) -> Vec<&OsStr> {
    let has_it = |bytes: &[u8]| bytes.windows(8).any(|window| window == &MARKER[..8]);
    files.iter().filter(|(_, bytes)| has_it(bytes)).map(|(name, _)| name.as_os_str()).collect()
}

/// As an earlier release would have left it, with its parity.
fn clear_store(cap: u64, batches: &[Rows]) -> Files {
    let folder = folder_with(&[("store.db".into(), in_clear(&prepared(cap, batches, true), "store.db"))].into());
    assert!(!Store::open(folder.path(), settings(cap)).unwrap().is_encrypted());
    files_of(folder.path())
}

fn encrypt(folder: &Path, cap: u64) -> Result<(), OpenError> {
    Store::open(folder, settings(cap))?.encrypt(settings(cap))
}

/// The files that a kill leaves at each call of a conversion.
fn killed_conversions(files: &Files, cap: u64) -> impl Iterator<Item = Files> {
    (1..).map_while(move |call| {
        let folder = folder_with(files);
        let watch = Watch::begin(folder.path(), Some(Fault::Error(call, call)), 0);
        let _ = encrypt(folder.path(), cap);
        watch.has_failed().then(|| files_of(folder.path()))
    })
}

#[test]
fn no_file_has_a_key_or_a_value_in_clear_during_a_commit() {
    // The second batch changes more pages than the log has room for, so it goes through the rollback journal.
    let (earlier, mut later) = (marked(72), marked(72));
    later.values_mut().for_each(|value| value.push(0));
    let (files, mut has_had_a_journal) = (prepared(SMALL, &[earlier], false), false);
    for call in (1..).step_by(7) {
        let folder = folder_with(&files);
        let watch = Watch::begin(folder.path(), Some(Fault::Error(call, call)), 0);
        if let Ok(mut store) = Store::open(folder.path(), settings(SMALL)) {
            later.iter().for_each(|(key, value)| store.put(Table::Outbox, key, value));
            let _ = store.commit();
        }
        let left = files_of(folder.path());
        assert!(with_marker(&left).is_empty(), "killed at call {call}");
        has_had_a_journal |= left.get(OsStr::new("store.db-journal")).is_some_and(|journal| journal.len() > 2048);
        if !watch.has_failed() {
            break;
        }
    }
    assert!(has_had_a_journal);
}

#[test]
fn encrypting_a_store_that_was_in_clear() {
    for (cap, count) in [(SMALL, 20), (LARGE, 10)] {
        let (files, batches) = (clear_store(cap, &[marked(count)]), vec![batch(0, 1, 100)]);
        assert!(Scenario { cap, files, batches, is_rebuilt: false }.sweep() == marked(count));
    }
}

#[test]
fn a_store_whose_encryption_was_interrupted_can_be_read_and_then_has_nothing_in_clear() {
    let (all, mut halfway) = (marked(30), 0);
    let files = clear_store(SMALL, std::slice::from_ref(&all));
    assert_eq!(with_marker(&files), ["store.db"]);
    for left in killed_conversions(&files, SMALL) {
        let folder = folder_with(&left);
        let read_only = Store::open_read_only(folder.path(), settings(SMALL)).unwrap();
        assert!(rows(&read_only) == all && read_only.verify().is_ok() && files_of(folder.path()) == left);
        drop(read_only);
        assert!(rows(&start(folder.path(), SMALL).unwrap()) == all);
        let after = files_of(folder.path());
        assert!(with_marker(&after).is_empty() && !after.contains_key(OsStr::new(NOTES)));

        // A kill tears no page, so the pages themselves can say how far it had got.
        let mut left = left;
        if left.remove(OsStr::new(NOTES)).is_some() {
            assert!(rows(&start(folder_with(&left).path(), SMALL).unwrap()) == all);
            halfway += 1;
        }
    }
    assert!(halfway > 30, "{halfway}");
}

#[test]
fn a_store_is_encrypted_on_a_drive_that_is_nearly_full() {
    let files = clear_store(LARGE, &[marked(200)]);
    let (folder, held) = (folder_with(&files), files.values().map(Vec::len).sum::<usize>() as u64);
    let watch = Watch::begin(folder.path(), Some(Fault::Quota(held + 40_000)), 0);
    assert!(rows(&start(folder.path(), LARGE).unwrap()) == marked(200) && watch.has_failed());
    assert!(with_marker(&files_of(folder.path())).is_empty());
}

#[test]
fn a_store_whose_first_page_is_lost_is_still_known_to_be_in_clear_or_to_have_another_key() {
    let all = marked(30);
    let encrypted = prepared(LARGE, std::slice::from_ref(&all), true);
    for (mut files, is_encrypted) in [(clear_store(LARGE, std::slice::from_ref(&all)), false), (encrypted, true)] {
        spoil(&mut files, "store.db", 0..4096);
        let folder = folder_with(&files);
        if is_encrypted {
            let other = Settings { key: Key([2; 32]), ..settings(LARGE) };
            let refused = recover(folder.path(), other, Unreadable::GiveUp, &[Table::Outbox], |_, _| {});
            assert!(matches!(refused, Err(OpenError::ForeignStore(_))) && files_of(folder.path()) == files);
        }
        assert!(rows(&start(folder.path(), LARGE).unwrap()) == all && with_marker(&files_of(folder.path())).is_empty());
    }
}

#[test]
fn a_backup_in_clear_is_refused_beside_an_encrypted_log() {
    let mut files = prepared(SMALL, &[marked(5), marked(10)], false);
    files.extend(clear_store(SMALL, &[marked(5)]).remove_entry(OsStr::new("store.db")));
    let folder = folder_with(&files);
    assert!(matches!(start(folder.path(), SMALL), Err(OpenError::ForeignLog(_))) && files_of(folder.path()) == files);
}
