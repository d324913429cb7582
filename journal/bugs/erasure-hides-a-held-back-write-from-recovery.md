# An erasure hid held-back writes from the tools that recover them

Status: fixed

**How it showed.** One edit checked in two guests, and one of them was erased. The other's check-in could not be written again. A held-back edit of an erased person was in no list and no archive, so `destroy-key` refused even at the archive's own shelter. Both were found by an independent tester, a model.

**Cause.** The lists passed through the erasures' screen, and the stripped copy was then compared with the whole original.

**Fix.** A hidden write is listed by its id and its markers. When a client sends that back, the device adds the hidden part, less what a final erasure has destroyed. The new write is hidden as its original would have been.

**What it cost.** The lists now show that a write to an erased record exists, which a read of that record also shows.

**Test.** The first three tests in `crates/replica/src/client/hidden_write_tests.rs`.
