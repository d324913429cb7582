# An upgrade leaves a nearly full phone read-only

Status: open

**How it showed.** In an independent test of upgrades from 0.1.0, a 2 MB phone had 4,200 edited reports, and 16% of its disk free. It then refused writes, even
after a restart.

**Cause.** From reading the code: `run` in `crates/replica/src/storage/migrations/mod.rs` migrates in one batch, with no check of room. That batch fails at each
opening, before anything can be evicted.

**Fix.** None has been tried.

**Test.** The repository has no test for this.
