# A second repair waits for a write that the first knew to be gone

Status: fixed

**How it showed.** An independent test of [another fix](empty-truck-ends-the-wait-for-an-own-edit.md), on real processes, twice damaged a write that a phone had made alone. After the second repair, the phone said "catching up" at its own camp.
By the code, that lasts for 12 hours or until `floodline carry-on`. Nothing more is lost.

**Cause.** A stranded write stays in the outbox and names the first lost write, so each later repair counts that among what the device has shown. `leave_out_unshared` knows only of the latest time alone.

**Fix.** A repair keeps a small row for each lost write that it knows never left the device (`crates/replica/src/salvage/unshared.rs`). Later repairs wait instead for the last write before it that may have left.

**Test.** `a_second_repair_does_not_wait_for_a_write_that_the_first_knew_to_be_gone` in `crates/replica/src/salvage/wait/tests.rs`.
