//! Presents [`Files`] to SQLite as a virtual file system. All of the crate's unsafe code is here.
//!
//! There is no locking and no shared memory: the folder is locked as a whole, and has one connection.
//!
//! Every callback relies on SQLite's contract: pointers are valid for the stated lengths, a file's methods
//! are called only between a successful `open` and `close`, and never from two threads at once.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::sync::Arc;
use std::{io, ptr, slice};

use rusqlite::{Connection, ffi};

use crate::files::{Files, OpenFile, Purpose};
use crate::pages::PAGE_SUM_BYTES;

/// Registered with SQLite for as long as it lives. It must outlive the connection that uses it.
pub struct Vfs {
    table: *mut ffi::sqlite3_vfs,
    name: CString,
    files: Arc<Files>,
}

// SAFETY: `table` is owned by this value, and SQLite guards its own list of file systems with a mutex.
unsafe impl Send for Vfs {}

impl Vfs {
    pub fn register(files: Arc<Files>) -> Self {
        let name = CString::new(format!("floodline-{files:p}")).expect("an address has no zero bytes");
        // SAFETY: the default file system always exists. Its time and randomness keep no state in the
        // table, so they work in a copy. The name and the data are on the heap, and live until `drop`.
        let table = unsafe {
            let table = Box::into_raw(Box::new(ffi::sqlite3_vfs {
                szOsFile: size_of::<Slot>() as c_int,
                pNext: ptr::null_mut(),
                zName: name.as_ptr(),
                pAppData: Arc::as_ptr(&files).cast_mut().cast(),
                xOpen: Some(open),
                xDelete: Some(delete),
                xAccess: Some(access),
                xFullPathname: Some(full_name),
                ..*ffi::sqlite3_vfs_find(ptr::null())
            }));
            ffi::sqlite3_vfs_register(table, 0);
            table
        };
        Self { table, name, files }
    }

    pub fn name(&self) -> &CStr {
        &self.name
    }

    pub fn files(&self) -> &Files {
        &self.files
    }
}

impl Drop for Vfs {
    fn drop(&mut self) {
        // SAFETY: `table` came from `Box::into_raw`, and no connection uses it any more.
        unsafe {
            ffi::sqlite3_vfs_unregister(self.table);
            drop(Box::from_raw(self.table));
        }
    }
}

/// Has a database that is still empty leave room in each page for its checksum.
pub fn reserve_page_sums(connection: &Connection) {
    let mut bytes = PAGE_SUM_BYTES as c_int;
    // SAFETY: the connection is open, and this control takes a pointer to one int.
    unsafe {
        let bytes = ptr::from_mut(&mut bytes).cast();
        ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), ffi::SQLITE_FCNTL_RESERVE_BYTES, bytes);
    }
}

/// The memory that SQLite sets aside for each open file.
#[repr(C)]
struct Slot {
    base: ffi::sqlite3_file,
    file: *mut OpenFile,
}

static METHODS: ffi::sqlite3_io_methods = ffi::sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close),
    xRead: Some(read),
    xWrite: Some(write),
    xTruncate: Some(truncate),
    xSync: Some(sync),
    xFileSize: Some(file_size),
    xLock: Some(lock),
    xUnlock: Some(lock),
    xCheckReservedLock: Some(check_lock),
    xFileControl: Some(control),
    xSectorSize: Some(sector_size),
    xDeviceCharacteristics: Some(characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

fn code(result: io::Result<()>, otherwise: c_int) -> c_int {
    match result {
        Ok(()) => ffi::SQLITE_OK,
        Err(error) if crate::is_full(&error) => ffi::SQLITE_FULL,
        Err(error) if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof) => {
            ffi::SQLITE_IOERR_DATA
        }
        Err(_) => otherwise,
    }
}

unsafe fn named<'a>(vfs: *mut ffi::sqlite3_vfs, name: *const c_char) -> (&'a Files, &'a str) {
    unsafe { (&*(*vfs).pAppData.cast(), CStr::from_ptr(name).to_str().expect("the store names its own files")) }
}

unsafe fn opened<'a>(slot: *mut ffi::sqlite3_file) -> &'a mut OpenFile {
    unsafe { &mut *(*slot.cast::<Slot>()).file }
}

unsafe extern "C" fn open(
    vfs: *mut ffi::sqlite3_vfs,
    name: *const c_char,
    slot: *mut ffi::sqlite3_file,
    flags: c_int,
    granted: *mut c_int,
) -> c_int {
    unsafe {
        (*slot).pMethods = ptr::null();
        // A temporary file would be outside the cap.
        if name.is_null() {
            return ffi::SQLITE_CANTOPEN;
        }
        let (files, name) = named(vfs, name);
        let purpose = match flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_WAL) {
            ffi::SQLITE_OPEN_MAIN_DB => Purpose::Database,
            ffi::SQLITE_OPEN_WAL => Purpose::Log,
            _ => Purpose::Journal,
        };
        let result = files.open(name, purpose).map(|file| {
            let base = ffi::sqlite3_file { pMethods: &METHODS };
            slot.cast::<Slot>().write(Slot { base, file: Box::into_raw(Box::new(file)) });
            if !granted.is_null() {
                *granted = flags;
            }
        });
        code(result, ffi::SQLITE_CANTOPEN)
    }
}

unsafe extern "C" fn delete(vfs: *mut ffi::sqlite3_vfs, name: *const c_char, _sync: c_int) -> c_int {
    let (files, name) = unsafe { named(vfs, name) };
    code(files.remove(name), ffi::SQLITE_IOERR_DELETE)
}

/// SQLite's own would take an error for a journal that is absent. An empty file counts as absent there too.
unsafe extern "C" fn access(vfs: *mut ffi::sqlite3_vfs, name: *const c_char, _: c_int, exists: *mut c_int) -> c_int {
    unsafe {
        let (files, name) = named(vfs, name);
        code(files.drive.length_of(name).map(|length| *exists = c_int::from(length > 0)), ffi::SQLITE_IOERR_ACCESS)
    }
}

/// Names are within the drive's folder, and far shorter than the buffer.
unsafe extern "C" fn full_name(_: *mut ffi::sqlite3_vfs, name: *const c_char, _: c_int, full: *mut c_char) -> c_int {
    unsafe { ptr::copy_nonoverlapping(name, full, CStr::from_ptr(name).count_bytes() + 1) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn close(slot: *mut ffi::sqlite3_file) -> c_int {
    drop(unsafe { Box::from_raw((*slot.cast::<Slot>()).file) });
    ffi::SQLITE_OK
}

unsafe extern "C" fn read(slot: *mut ffi::sqlite3_file, buffer: *mut c_void, length: c_int, offset: i64) -> c_int {
    match unsafe { opened(slot).read(slice::from_raw_parts_mut(buffer.cast(), length as usize), offset as u64) } {
        Ok(false) => ffi::SQLITE_IOERR_SHORT_READ,
        result => code(result.map(drop), ffi::SQLITE_IOERR_READ),
    }
}

unsafe extern "C" fn write(slot: *mut ffi::sqlite3_file, bytes: *const c_void, length: c_int, offset: i64) -> c_int {
    let result = unsafe { opened(slot).write(slice::from_raw_parts(bytes.cast(), length as usize), offset as u64) };
    code(result, ffi::SQLITE_IOERR_WRITE)
}

unsafe extern "C" fn truncate(slot: *mut ffi::sqlite3_file, length: i64) -> c_int {
    code(unsafe { opened(slot) }.set_length(length as u64), ffi::SQLITE_IOERR_TRUNCATE)
}

unsafe extern "C" fn sync(slot: *mut ffi::sqlite3_file, _flags: c_int) -> c_int {
    code(unsafe { opened(slot) }.sync(), ffi::SQLITE_IOERR_FSYNC)
}

unsafe extern "C" fn file_size(slot: *mut ffi::sqlite3_file, size: *mut i64) -> c_int {
    unsafe { *size = opened(slot).length() as i64 };
    ffi::SQLITE_OK
}

unsafe extern "C" fn check_lock(_: *mut ffi::sqlite3_file, held_by_another: *mut c_int) -> c_int {
    unsafe { *held_by_another = 0 };
    ffi::SQLITE_OK
}

extern "C" fn lock(_: *mut ffi::sqlite3_file, _level: c_int) -> c_int {
    ffi::SQLITE_OK
}

extern "C" fn control(_: *mut ffi::sqlite3_file, _operation: c_int, _argument: *mut c_void) -> c_int {
    ffi::SQLITE_NOTFOUND
}

extern "C" fn sector_size(_: *mut ffi::sqlite3_file) -> c_int {
    4096
}

/// The same as SQLite's own file system assumes.
extern "C" fn characteristics(_: *mut ffi::sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}
