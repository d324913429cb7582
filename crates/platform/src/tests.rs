//! What callers rely on, whatever the system.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Read, Write};

use tempfile::tempdir;

use super::*;

#[test]
fn positioned_writes_read_back_and_a_short_file_is_an_error() {
    let folder = tempdir().unwrap();
    let file = private_file_options().read(true).write(true).create_new(true).open(folder.path().join("a")).unwrap();
    write_all_at(&file, b"line", 5).unwrap();
    write_all_at(&file, b"flood", 0).unwrap();
    let mut bytes = [0; 6];
    read_exact_at(&file, &mut bytes, 3).unwrap();
    assert_eq!(&bytes, b"odline");
    assert_eq!(read_at(&file, &mut bytes, 7).unwrap(), 2);
    assert_eq!(read_exact_at(&file, &mut bytes, 4).unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

#[test]
fn a_folder_has_one_lock() {
    let folder = tempdir().unwrap();
    let [first, second] = [(); 2].map(|()| open_folder_lock(folder.path()).unwrap());
    first.try_lock().unwrap();
    assert!(matches!(second.try_lock(), Err(TryLockError::WouldBlock)));
    drop(first);
    second.try_lock().unwrap();
}

#[test]
fn a_file_keeps_its_id_when_renamed_and_its_copy_gets_another() {
    let folder = tempdir().unwrap();
    let [original, renamed, copy] = ["original", "renamed", "copy"].map(|name| folder.path().join(name));
    create_private_file(&original).unwrap();
    assert_eq!(create_private_file(&original).unwrap_err().kind(), ErrorKind::AlreadyExists);
    let id = file_id(&original).unwrap();
    fs::copy(&original, &copy).unwrap();
    fs::rename(&original, &renamed).unwrap();
    sync_parent_folder(&renamed).unwrap();
    assert_eq!(file_id(&renamed).unwrap(), id);
    assert_ne!(file_id(&copy).unwrap(), id);
}

#[test]
fn a_pinned_folder_lists_and_reads_what_it_wrote_and_replaces_nothing() {
    let drive = tempdir().unwrap();
    assert_eq!(PinnedFolder::open(drive.path(), "boxes", false).err().unwrap().kind(), ErrorKind::NotFound);
    let folder = PinnedFolder::open(drive.path(), "boxes", true).unwrap();
    folder.create_file("draft").unwrap().write_all(b"news").unwrap();
    folder.rename("draft", "1").unwrap();
    folder.sync().unwrap();
    assert_eq!(folder.create_file("1").unwrap_err().kind(), ErrorKind::AlreadyExists);
    assert_eq!(folder.names().unwrap().flatten().filter(|name| !name.starts_with('.')).collect::<Vec<_>>(), ["1"]);
    let mut text = String::new();
    folder.open_file("1").unwrap().read_to_string(&mut text).unwrap();
    assert_eq!((text.as_str(), folder.file_length("1").unwrap()), ("news", Some(4)));

    create_private_folder(&drive.path().join("boxes/inner")).unwrap();
    assert_eq!(folder.file_length("inner").unwrap(), None);
    assert_eq!(folder.file_length("draft").unwrap_err().kind(), ErrorKind::NotFound);
    assert!(folder.is_in_place().unwrap());
}

#[test]
fn the_owner_can_still_use_what_is_made_private() {
    let folder = tempdir().unwrap();
    let key = folder.path().join("key");
    File::create(&key).unwrap();
    make_private(&key).and(make_private(folder.path())).unwrap();
    fs::write(&key, "secret").unwrap();
    assert_eq!(fs::read(&key).unwrap(), b"secret");
    #[cfg(unix)]
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&key.metadata().unwrap()) & 0o777, 0o600);
}
