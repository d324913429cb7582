# Search pages skipped a namesake

Status: fixed

**How it showed.** A check-out between two pages hid another guest. It was found by an independent test of the clients.

**Cause.** `skip` counted the hits that were still listed.

**Fix.** It counts the names in the index, which a check-out does not remove. The desk's pages no longer overlap.

**Test.** `a_check_out_between_two_pages_hides_nobody` in `crates/replica/src/index/coverage_tests.rs`.
