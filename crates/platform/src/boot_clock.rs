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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::Command;

    use super::*;

    /// The test runs itself again in a time namespace, where the computer seems to have slept for 30 years.
    #[test]
    fn the_boot_clock_counts_sleep() -> std::io::Result<()> {
        const SLEPT_S: u64 = 1_000_000_000;
        if std::env::var_os("FLOODLINE_HAS_SLEPT").is_some() {
            assert!(boot_clock().as_secs() >= SLEPT_S);
            return Ok(());
        }
        let after_a_sleep = || {
            let mut command = Command::new("unshare");
            command.args(["-r", "-T", "--boottime", &SLEPT_S.to_string(), "--fork"]).env("FLOODLINE_HAS_SLEPT", "1");
            command
        };
        let trial = after_a_sleep().arg("true").output()?;
        assert!(trial.status.success(), "this test needs a time namespace: {trial:?}");
        let output = after_a_sleep().arg(std::env::current_exe()?).arg("the_boot_clock_counts_sleep").output()?;
        assert!(output.status.success(), "{output:?}");
        Ok(())
    }
}
