//! A library to preload, which makes the time of day `CLOCK_AHEAD` seconds fast. `Laptop` builds it on its own.

use std::ffi::{c_char, c_int, c_long, c_void};

const CLOCK_REALTIME: c_int = 0;
const RTLD_NEXT: isize = -1;

type Clock = unsafe extern "C" fn(c_int, *mut c_long) -> c_int;

unsafe extern "C" {
    fn dlsym(handle: isize, name: *const c_char) -> *mut c_void;
}

/// `seconds` points to a `timespec`, which starts with its seconds.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn clock_gettime(clock: c_int, seconds: *mut c_long) -> c_int {
    unsafe {
        let real: Clock = std::mem::transmute(dlsym(RTLD_NEXT, c"clock_gettime".as_ptr()));
        let status = real(clock, seconds);
        if status == 0 && clock == CLOCK_REALTIME {
            *seconds += env!("CLOCK_AHEAD").parse::<c_long>().unwrap();
        }
        status
    }
}
