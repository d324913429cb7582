# A second repair waits for a write that the first knew to be gone

Status: open, not tried

**How it showed.** An independent test of [another fix](empty-truck-ends-the-wait-for-an-own-edit.md), on real processes, twice damaged a write that a phone had made alone. After the second repair, the phone said "catching up" at its own camp.
By the code, that lasts for 12 hours or until `floodline carry-on`. Nothing more is lost.

**Cause.** A stranded write stays in the outbox and names the first lost write, so each later repair counts that among what the device has shown. `leave_out_unshared` knows only of the latest time alone.

**Fix.** None yet. Forgetting the whole of that earlier run would also stop the wait for its writes that did leave the device, which could show an older version. We kept the other fix, since a bounded refusal is better than a wrong answer.

**Cost.** None.

**Test.** `known_bug_a_second_repair_does_not_wait_for_a_write_that_the_first_knew_to_be_gone` in `crates/replica/src/salvage/rollback.rs` is expected to fail.
