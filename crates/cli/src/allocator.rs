//! The memory allocator, which is chosen by the device's role where the C library is glibc.
//!
//! glibc's own takes a third of a large shelter's CPU, so a shelter uses mimalloc. That keeps megabytes more in reserve,
//! which a handheld cannot spare. See journal/simulating-a-province.md.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering};

use floodline_fleet::Role;
use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: ByRole = ByRole { is_fast: AtomicBool::new(false) };

struct ByRole {
    /// Once set, it stays set.
    is_fast: AtomicBool,
}

/// Call it before any other thread has started.
pub fn choose_for(role: Role) {
    match role {
        Role::Shelter => {
            // mimalloc asks for huge pages, each of which is 2 MB once touched. A small shelter took 86 MB with them, and 39 without.
            // SAFETY: the call takes only numbers.
            unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 1_usize, 0_usize, 0_usize, 0_usize) };
            ALLOCATOR.is_fast.store(true, Ordering::Relaxed);
        }
        // glibc keeps a heap for each thread, and once it has freed one large block, it keeps all later ones of that size.
        // That costs a handheld several megabytes. Setting the threshold, even to the usual figure, stops the second.
        // SAFETY: each call takes two numbers, and no other thread has started.
        Role::Handheld => unsafe {
            libc::mallopt(libc::M_ARENA_MAX, 1);
            libc::mallopt(libc::M_MMAP_THRESHOLD, 128 << 10);
        },
        Role::Truck | Role::Drone => {}
    }
}

impl ByRole {
    #[inline]
    fn current(&self) -> &'static dyn GlobalAlloc {
        if self.is_fast.load(Ordering::Relaxed) { &MiMalloc } else { &System }
    }

    /// Some blocks date from before the choice.
    #[inline]
    fn owner_of(&self, block: *mut u8) -> &'static dyn GlobalAlloc {
        // SAFETY: the function only looks the address up, and takes any.
        let is_mimallocs = || unsafe { libmimalloc_sys::mi_is_in_heap_region(block.cast()) };
        if self.is_fast.load(Ordering::Relaxed) && is_mimallocs() { &MiMalloc } else { &System }
    }
}

// SAFETY: each call is passed on unchanged, and a block always goes back to the allocator that made it.
unsafe impl GlobalAlloc for ByRole {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { self.current().alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { self.current().alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe { self.owner_of(block).realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { self.owner_of(block).dealloc(block, layout) }
    }
}
