# A stocktake on a phone with no copy ignores its version

Status: fixed

**How it showed.** An independent test of counts on real processes took 5 beds off a roster that a search had shown, and then sent a stocktake from the search's version. The 5 vanished.

**Cause.** A version counted as old only if the copy had at least as many updates. A phone with no copy has only its own.

**Fix.** Any version that differs from the copy's is old. The counts that a phone remembers are now stored with the version that they are of, so a stocktake from that version still replaces them.

**Cost.** About 6 bytes a remembered record. The row of a record that has amounts is written whenever a new version is shown.

**Test.** `a_stocktake_with_no_copy_leaves_the_phones_own_later_amount` in `crates/replica/src/client/stocktake_tests.rs`.
