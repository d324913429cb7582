//! A library to preload, under which no file can be synced. `Laptop` builds it on its own.

use std::ffi::c_int;

const EIO: c_int = 5;

unsafe extern "C" {
    fn __errno_location() -> *mut c_int;
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fsync(_file: c_int) -> c_int {
    unsafe { *__errno_location() = EIO };
    -1
}
