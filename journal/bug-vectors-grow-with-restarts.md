# Vectors grow with every restart of a hub

Status: open, not tried

**How it showed.** Two laptops restarted 40 times in each of eight months. The bookkeeping of one contact grew from 706 to 4,344
bytes, in a straight line, and a keeper's from 4 KB to 36 KB. It was found by an independent check of the promises.

**Cause.** Each start of a hub is a new stream, so that a disk which has been put back can never reuse a place. No stream is ever
retired.

**Fix.** None. Retiring a stream safely needs every device to agree that it has ended, and [changes every comparison of
vectors](forgetting.md#what-still-grows). No data or answer is at risk at this rate, so we did not try.

**Test.** `known_bug_a_shelters_bookkeeping_does_not_grow_with_its_restarts` in `crates/lab/tests/requests.rs`.
