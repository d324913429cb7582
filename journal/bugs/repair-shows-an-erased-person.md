# A repair showed an erased person again

Status: fixed

**How it showed.** An independent tester, a model, damaged the block with a final erasure's notices. After the repair she read as whole, with a null text.

**Cause.** Only the notices hid her, and the repair deleted the intact list of destroyed entries with the rest of the state.

**Fix.** A repair keeps that list and has the disk swept again. Whatever the list names is hidden, with or without its notices.

**Cost.** A repaired device that knows of a final erasure reads its log through once more.

**Test.** `a_repair_that_loses_the_notices_still_hides_what_was_destroyed` in `crates/replica/src/erasure/destruction_tests.rs`.
