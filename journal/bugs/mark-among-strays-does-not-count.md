# A mark among many held-back writes did not count

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. A posted phone had 100 held-back writes, one of which marked somebody. A keeper walked them to the next camp, whose kiosk gave her place. With 40 writes it did not. `held-back` listed none of them.

**Cause.** Over 64 such writes are deferred as strays, and the list of held-back writes skipped whatever was deferred.

**Fix.** A deferral now only puts off placing a write. The marks and the list both read all the writes that have no position. A story cannot show this, since stories have no claim about marks.

**Test.** `a_stray_that_is_held_back_is_listed_and_its_mark_counts` in `crates/replica/src/hub/waiting.rs`.
