# One flipped bit lost everything after the capacity had been raised

Status: fixed

**How it showed.** An independent test of disk faults gave a handheld 1 GB and flipped a bit in its first page. It lost 30 of 30 writes.

**Cause.** With the first page damaged, the page size was taken from the capacity.

**Fix.** The page size is the one at which some page passes its checksum.

**Test.** `the_first_page_is_mended_whatever_the_capacity_has_become` in `crates/store/tests/store.rs`.
