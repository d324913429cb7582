# A laptop's sleep counted as no time

Status: fixed

**How it showed.** In an independent test of the links, a laptop that had slept for ten hours said that the evening's truck had passed a minute ago. Every wait stood still in the same way.

**Cause.** The replica's clock was `Instant`, which stops in a sleep on Unix.

**Fix.** It is now `boot_clock` in the platform crate, which is `CLOCK_BOOTTIME` on Linux. A timer that falls due in a sleep rings at the first event after it. The versions for macOS and Windows have not been run.

**Test.** `the_boot_clock_counts_sleep` in `crates/platform/src/boot_clock.rs`, which needs a time namespace. The original test, which moves the boot clock of a real process, now passes.
