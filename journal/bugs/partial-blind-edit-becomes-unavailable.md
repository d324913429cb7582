# A lone phone's partial record can become unavailable

Status: fixed

**How it showed.** `valley-1000 --sprawl --seed 1` breaks `Availability` once in the simulator, among 1.6 million cases at `4a7cbb1`. Its first 5,000 seconds do the same at `0c8ce50`.
A phone showed its edit of a record that it had no copy of as partial, and 15 minutes later answered "unavailable here". Nothing is lost, and no value is wrong.

**Cause.** A phone with no hub may show such an edit as a version while it has shown nothing that could depend on the record (`may_lack_its_past`). Once it shows another device's write that could, the edit alone
might be older than its past, so it stops showing it. That keeps the order, and breaks the promise that a record which was just read can be read again.

**Fix.** The phone answers "unavailable here" from the first, because [an edit with no copy is never shown as a version](../edits-with-no-copy.md).

**Test.** The story `blind-edit-is-unavailable-from-the-first` in `crates/lab/tests/stories/mended`.
