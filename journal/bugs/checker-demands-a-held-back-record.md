# The checker demands a copy of a record that is held back

Status: fixed

**How it showed.** A long simulated run broke `OwnWrites`, though the store was right. A phone had edited a record whose create its shelter was holding back,
and so could get no copy.

**Cause.** `is_copy_overdue` asked whether the shelter had the create and the editor's past on its disk. It did not ask for the create's own past.

**Fix.** It asks for that too. The promise of order forbids a shelter to show a create without its past.

**Test.** `crates/lab/tests/stories/mended/checker-demands-a-held-back-record.story`.
