# Enrolments and reconnections overran the daily budget

Status: fixed

**How it showed.** Starting 258 new phones spent 121 kB of a daily 108 kB. It was found by an independent test of the links, on real processes.

**Cause.** Only bulk waited for the pacer, and each connection had a new one.

**Fix.** Every byte waits for the pacer, and a new link takes over the debt of the last. Phones' certificates queue apart, so that a revocation overtakes them.
The transport's own overhead was [a separate fault](thin-budget-leaves-out-overhead.md).

**Cost.** A greeting of over 512 bytes now crosses at the budgeted rate, and a ruling waits behind it. The delay was not measured.

**Test.** `new_phones_are_announced_within_the_budget_and_a_revocation_overtakes_them` in `crates/replica/src/thin/fault_tests.rs`. `a_link_that_keeps_reconnecting_keeps_to_the_daily_budget` is in `tests.rs` beside it.
