//! A clock that nobody can set, and that goes on while the computer sleeps. On Unix, `Instant` stops in a sleep.

use std::time::Duration;

/// The time since some moment before the first call.
#[cfg(any(target_os = "linux", target_os = "android"))]
pub fn boot_clock() -> Duration {
    nix::time::ClockId::CLOCK_BOOTTIME.now().expect("Linux has had this clock since 2.6.39").into()
}

/// The time since some moment before the first call.
#[cfg(all(unix, not(any(target_os = "linux", target_os = "android"))))]
pub fn boot_clock() -> Duration {
    // On macOS this one counts sleep.
    rustix::time::clock_gettime(rustix::time::ClockId::Monotonic).try_into().expect("the clock is not negative")
}

/// The time since some moment before the first call.
#[cfg(windows)]
pub fn boot_clock() -> Duration {
    static ORIGIN: std::sync::LazyLock<std::time::Instant> = std::sync::LazyLock::new(std::time::Instant::now);
    ORIGIN.elapsed()
}
