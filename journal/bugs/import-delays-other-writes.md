# A large import delayed other writes for seconds

Status: fixed

**How it showed.** In [three alternating runs](../timing-a-release.md), a write's p99 beside an import of 30,000 guests was 2.9 s at `11d7417a`, and 1.5 s at `c3f2551`. The target is 50 ms. The import itself took 12 s, against 8.
The same runs show about 30% fewer reads and writes a second at a large shelter, and 25 to 100% more CPU for a backlog. A later profile put the first at 10 to 18%, with no single cause. Neither is a part of this bug.

**Cause.** At 2 MB of loose entries the replica's thread sealed them all, with several trial codings for each segment. One turn also took up to 128 of the import's writes, and each new segment was then decoded to look for texts in an empty bundle.

**Fix.** [A worker codes the segments, and a turn has a budget](../long-jobs-in-steps.md). An empty bundle's segment is not decoded.

**What it cost.** Entries stay loose for as long as their coding takes, and a restart meanwhile repeats it. A contact that begins during a bulky seal is sent nothing until it ends, as before.

**Test.** `a_laptop_and_its_keepers_seal_bulky_entries_in_short_steps_and_make_the_same_bytes` in `crates/replica/src/tests/work.rs`, and `an_import_has_one_large_write_in_a_turn_and_holds_up_no_check_in_or_search` in `crates/node/src/turns.rs`. `tools/benchmark.py` measures the wait.
