# Status called a restored write safe, though no other device had it

Status: fixed

**How it showed.** In an independent test of the desk, a lone laptop counted no uncustodied writes once it had been restored from its drive.

**Cause.** Status counted only the outbox, and a restore puts writes in the log.

**Fix.** A shelter or a vehicle notes its own writes in the segments that its drive brings back, and counts each until receipts show that it is lasting. A handheld does not, since it keeps too few receipts, and nor is a write counted that had no position at the backup.

**Cost.** One small row for each such write, until it is lasting.

**Test.** `a_restored_write_is_uncustodied_until_receipts_say_otherwise` in `crates/replica/src/repair/kept_tests.rs`.
