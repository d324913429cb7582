# An upgrade leaves a nearly full phone read-only

Status: fixed

**How it showed.** In an independent test of upgrades from 0.1.0, a 2 MB phone had 4,200 edited reports, and 16% of its disk free. It then refused writes, even
after a restart.

**Cause.** `run` in `crates/replica/src/storage/migrations/mod.rs` migrates in one batch, with no check of room. That batch fails at each
opening, before anything can be evicted.

**Fix.** Each step of a migration has its own commit. The step that enlarges records rewrites at most a thirty-second of the disk in one, and finds its place again after a power cut.
The first start after an upgrade takes a few more syncs, and reads the records once for each part. That was not measured. A repair still migrates in one batch, since it is committed whole.

**Test.** `a_nearly_full_phone_is_converted_in_small_commits_whichever_a_power_cut_takes` in `crates/replica/src/storage/migrations/cancelled_amounts.rs`.
