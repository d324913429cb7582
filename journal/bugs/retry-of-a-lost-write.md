# A retry was told that a lost write existed

Status: fixed

**How it showed.** An independent test of disk faults damaged an imported person. Importing the file again succeeded, and she was nowhere.

**Cause.** Retry keys outlive a repair, even when their writes do not.

**Fix.** A retry whose first write is lost is made as a new write. One that adds amounts is refused with an explanation, since the first may yet come back from another device and would count twice.

**Test.** `a_lost_write_is_reported_and_its_retry_is_not_told_that_it_exists` in `crates/replica/src/salvage/tests.rs`.
