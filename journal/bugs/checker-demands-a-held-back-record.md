# The checker demands a copy of a record that is held back

Status: open

**How it showed.** A long simulated run broke `OwnWrites`, though the store was right. A phone had edited a record whose create its shelter was holding back,
and so could get no copy.

**Cause.** `is_copy_overdue` in `crates/check/src/judging/exceptions.rs` asks whether the shelter has the create and the editor's past. It does not ask for the
create's own past.

**Fix.** None has been tried.

**Test.** `crates/lab/tests/stories/open/checker-demands-a-held-back-record.story` is expected to fail.
